//! `tollgate status`, for whichever node is set up in the current folder.

use std::fmt::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use tollgate_app::output::Output;
use tollgate_app::status::{self, Arguments, Found};
use tollgate_protocol::{
    AccountId, AccountState, ChainAddress, Epoch, Rivals, Role, UpgradeNotice, ValidatorId,
    Version, WitnessId,
};
use tollgate_uplink::WentBack;

use crate::relay::report;
use crate::{mirror, mirror_health};

/// What is shown of a prober's `/v1/status`.
#[derive(Deserialize)]
struct ProberStatus {
    problem: Option<String>,
    account: Option<AccountState>,
}

/// What is shown of a validator's.
#[derive(Deserialize)]
struct ValidatorStatus {
    id: ValidatorId,
    standing: String,
    problem: Option<String>,
    cosigned_height: u64,
    witnesses: Vec<Cosigner>,
    height: u64,
    epoch: Epoch,
    committee: Vec<ValidatorId>,
    reachable: Vec<ValidatorId>,
    version: Version,
    known_version: Version,
    upgrade_at: Option<Epoch>,
}

#[derive(Deserialize)]
struct Cosigner {
    height: u64,
}

/// What is shown of a witness's.
#[derive(Deserialize)]
struct WitnessStatus {
    id: WitnessId,
    problem: Option<String>,
    height: Option<u64>,
    validators: usize,
}

/// What is shown of an exchange's.
#[derive(Deserialize)]
struct ExchangeStatus {
    account: AccountId,
    address: ChainAddress,
    problem: Option<String>,
    unpaid_orders: usize,
    open_swaps: usize,
}

/// More than are on their way to a witness and back at once.
const LAG_BLOCKS: u64 = 8;

pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let is_here = |file: &str| !arguments.names_client() && Path::new(file).exists();
    if is_here("relay.toml") {
        report::status(&tollgate_relay::Config::load(Path::new("relay.toml"))?, output).await
    } else if is_here("prober.toml") {
        show("prober", describe_prober, output).await
    } else if is_here("validator.toml") {
        show("validator", describe_validator, output).await
    } else if is_here("witness.toml") {
        show("witness", describe_witness, output).await
    } else if is_here("exchange.toml") {
        show("exchange", describe_exchange, output).await
    } else if is_here(mirror::DATA) && !is_here("client.toml") {
        mirror_health::show(Path::new(mirror::DATA), output).await
    } else {
        status::of_client(arguments, output).await
    }
}

async fn show<Status: for<'de> Deserialize<'de>>(
    role: &str,
    describe: fn(Status) -> String,
    output: Output,
) -> anyhow::Result<()> {
    #[derive(Deserialize)]
    struct Settings {
        api: Option<SocketAddr>,
        key: Option<PathBuf>,
        data: Option<PathBuf>,
    }
    let Settings { api, key, data } = tollgate_config::load(Path::new(&format!("{role}.toml")))?;
    let key = key.unwrap_or_else(|| format!("{role}.key").into());
    let data = data.unwrap_or_else(|| "data".into());
    let Found { status, json: value, .. } = status::find(role, &key, &data, api).await?;
    let mut text = describe(status);
    if let Ok(notice) = UpgradeNotice::deserialize(&value["upgrade"]) {
        write!(text, "\n\n{notice}")?;
    }
    if let Ok(rivals) = Rivals::deserialize(&value["rivals"]) {
        write!(text, "\n\n{rivals} {}", Rivals::ADVICE)?;
    }
    if let Ok(loss) = WentBack::deserialize(&value["went_back"]) {
        write!(text, "\n\n{loss} {}", WentBack::ADVICE)?;
    }
    output.show(&value, text)
}

fn describe_prober(ProberStatus { problem, account }: ProberStatus) -> String {
    let mut bonds = account.iter().flat_map(|account| &account.bonds);
    match (problem, bonds.find(|bond| bond.role == Role::Prober)) {
        (Some(problem), _) => format!("state   not measuring\n\n{problem}"),
        (None, None) => "state   bonding".into(),
        (None, Some(bond)) => format!(
            "state   {}\nstake   {}\nearned  {}, which counts as stake until collected",
            if bond.returns.is_some() { "leaving" } else { "measuring" },
            bond.stake,
            bond.earned,
        ),
    }
}

fn describe_witness(WitnessStatus { id, problem, height, validators }: WitnessStatus) -> String {
    format!(
        "witness     {id}\nstate       {}\nhead        block {}\nvalidators  {validators} in touch",
        problem.as_deref().unwrap_or("cosigning"),
        height.unwrap_or_default(),
    )
}

fn describe_exchange(status: ExchangeStatus) -> String {
    let ExchangeStatus { account, address, problem, unpaid_orders, open_swaps } = status;
    format!(
        "state    {}\n\
         credit   at {}\n\
         tokens   at {address}, with its gas\n\
         swaps    {open_swaps} under way (unpaid orders: {unpaid_orders})",
        problem.as_deref().unwrap_or("open"),
        account.to_bech32m(),
    )
}

fn describe_validator(status: ValidatorStatus) -> String {
    let ValidatorStatus { id, height, epoch, version, known_version, .. } = status;
    let state = status.problem.as_ref().unwrap_or(&status.standing);
    let is_current =
        |witness: &&Cosigner| witness.height > 0 && witness.height + LAG_BLOCKS >= height;
    let witnesses = match status.witnesses.len() {
        0 if height == 0 => "unknown until it has caught up".into(),
        0 => "none is appointed".into(),
        all => format!(
            "{} of {all} keep up, and a quorum has cosigned block {}",
            status.witnesses.iter().filter(is_current).count(),
            status.cosigned_height
        ),
    };
    let is_in_touch = |member: &&ValidatorId| **member == id || status.reachable.contains(member);
    let announced = status.upgrade_at.map(|epoch| format!("; the next is due in epoch {epoch}"));
    format!(
        "validator  {id}\n\
         state      {state}\n\
         ledger     block {height}, in epoch {epoch}\n\
         committee  {} of {} in touch\n\
         witnesses  {witnesses}\n\
         protocol   version {version}, and it knows up to {known_version}{}",
        status.committee.iter().filter(is_in_touch).count(),
        status.committee.len(),
        announced.unwrap_or_default(),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_validator_with_no_block_does_not_say_that_no_witness_is_appointed() {
        let said = |height: u64| {
            let status = serde_json::json!({
                "id": ValidatorId([1; 32]), "standing": "catching up", "height": height, "epoch": 0,
                "witnesses": [], "cosigned_height": 0, "committee": [], "reachable": [],
                "version": 1, "known_version": 1,
            });
            describe_validator(serde_json::from_value(status).unwrap())
        };
        assert!(said(0).contains("witnesses  unknown"));
        assert!(said(9).contains("witnesses  none is appointed"));
    }
}
