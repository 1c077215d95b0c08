//! `tollgate found`: the key ceremony that starts a network, with no dealer.

mod restart;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tollgate_app::output::{Output, error_line};
use tollgate_config::address::{check_dialable, is_loopback};
use tollgate_config::network_file::Contents;
use tollgate_engine::{Ceremony, CeremonyError, Founding};
use tollgate_platform::files;
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    Allocation, Digest, Endpoint, Genesis, Network, NetworkId, Params, Policy, ValidatorId,
    Witnesses,
};
use tollgate_validator::{LifecycleFile, Restart, ceremony_digest, had_to_choose_witnesses};

/// The files are public, and a founder opens its shares from them. So one that missed the end has lost nothing.
const IF_FINISHED: &str = "If another founder has finished, copy its network.toml and founding.bin, \
                           and compare the network's id with the rest.";

const NAME_WITNESSES: &str = "the plan has no `witnesses`, without whom a restore from backups can undo payments; \
    add `witnesses = [\"ID\", …]` above its tables, with the ids that four or seven people get from `tollgate witness init`; or, \
    for a test network only, add `witnesses = []`";

/// Each invited user downloads the genesis through a relay, which sends no reply of over 2 MiB. This many take 400 kB.
const MAX_ACCOUNTS: usize = 10_000;

/// Found a network together with its other first validators.
///
/// Every founder runs this at about the same time, with the same plan. They make the network's key
/// and the mint's keys between them, so that nobody ever holds one whole. Each ends with the same
/// two public files: `network.toml` for every node, and `founding.bin` for validators.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// This validator's key file, which is made if there is none. Keep it safe: it opens the shares.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// What the founders have agreed. Without it, this only prints the id to put in a plan.
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
    /// Where to listen. By default, every interface at this founder's port in the plan.
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// Where to write the two files.
    #[arg(long, value_name = "FOLDER", default_value = ".")]
    out: PathBuf,
    /// How long to wait for the others.
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    wait: Duration,
}

const EXAMPLES: &str = r#"Examples:
  tollgate found --key validator.key                    Print this founder's id
  tollgate found --key validator.key --plan plan.toml   Hold the ceremony

A plan:
  name = "driftway"
  epoch_ms = 600000       # or a [params] table, with this and any of a network file's
  founders = [
    { id = "3b6a…", peers = "v1.example.org:7000", api = "v1.example.org:7001" },
    …
  ]
  witnesses = ["91c4…", …]   # from `tollgate witness init`: 4 or 7 of them, or [] for a test
  accounts = [{ account = "tollgate1ns0…", amount = "1PB" }]

  [policy]                # optional; validators can change it with `tollgate wallet vote`
  entry = "any_relay"     # volunteers earn without being exits, and users pay for two hops
  census = true           # false once probers cannot take all relays' traffic at once
  probers = "approved"    # or "any"

To restart a network that has lost its quorum, in place of epoch_ms and accounts:
  restart_from = "handover.bin"    # from `tollgate validator export`"#;

/// What the founders agree on beforehand.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub name: String,
    /// For the usual rules, with epochs this long.
    pub epoch_ms: Option<u64>,
    /// Any of [`Params`]' fields. The rest are as usual for its `epoch_ms`.
    pub params: Option<toml::Table>,
    /// How relays are dealt and who measures them, until the validators vote otherwise.
    #[serde(default, skip_serializing_if = "Policy::is_default")]
    pub policy: Policy,
    pub founders: Vec<Endpoint>,
    /// Who cosigns the log, until the validators appoint others. A plan must say, and an empty list is only for tests.
    pub witnesses: Option<Witnesses>,
    #[serde(default)]
    pub accounts: Vec<Allocation>,
    /// Where nodes look when every validator that they know has left.
    #[serde(default)]
    pub seeds: Vec<String>,
    /// Copied to the network file.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mirrors: Vec<tollgate_protocol::Mirror>,
    /// For a restart: the file from `tollgate validator export`, which fixes the rules and the money.
    pub restart_from: Option<PathBuf>,
}

#[derive(Serialize)]
struct Founded {
    network: NetworkId,
    network_file: PathBuf,
    founding_file: PathBuf,
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let Arguments { key, plan, listen, out, wait } = arguments;
    // A plan names keys that exist already, so a new one could only come of a mistyped name.
    let identity = if plan.is_some() {
        files::read_key(&key)
            .context("give --key the file that you made for your id in the plan")?
    } else {
        let is_new = !key.exists();
        let identity = files::read_or_create_key(&key)?;
        if is_new {
            // It may become a user's wallet.
            tollgate_client::start_dial_log(&key, identity.id())?;
        }
        identity
    };
    let me: ValidatorId = identity.id();
    let Some(plan) = plan else {
        if !output.json {
            // Standard output has the id alone, for scripts.
            error_line(format_args!(
                "This key's account: {}\nIts id, for a validator's line in the plan:",
                me.account().to_bech32m()
            ));
        }
        return output.show(&serde_json::json!({ "id": me }), me);
    };
    let plan = Plan::load(&plan)?;
    let (draft, restart) = plan.draft()?;
    let lifecycle = LifecycleFile::beside(&key);
    let mut declaration = None;
    if let Some(restart) = &restart {
        declaration = restart::own_declaration(restart, &lifecycle)?;
        let has_opted_out = restart.has_opted_out(declaration.as_ref());
        ensure!(plan.witnesses.is_some() || has_opted_out, NAME_WITNESSES);
    }
    let network_file = out.join("network.toml");
    let founding_file = out.join("founding.bin");
    for file in [&network_file, &founding_file] {
        ensure!(!file.exists(), "{} exists, and would be replaced", file.display());
    }
    files::create_folder(&out)?;

    let witnesses = plan.witnesses.clone().unwrap_or_default();
    if witnesses.is_empty() {
        tracing::warn!(
            "the plan names no witnesses, so a restore from backups can undo payments: use this network only for tests"
        );
        if !had_to_choose_witnesses(&draft) {
            error_line(
                "This network is from an earlier release, so each validator.toml needs `witnesses = []` too.",
            );
        }
    }
    for (name, is_empty) in [("seeds", plan.seeds.is_empty()), ("mirrors", plan.mirrors.is_empty())]
    {
        if restart.is_some() && is_empty {
            error_line(format_args!(
                "The plan has no `{name}`. If the old network file has that line, copy it to the top of the new one."
            ));
        }
    }
    let founders = Vec::from_iter(plan.founders.iter().map(|founder| founder.id));
    let era = restart.as_ref().map(Restart::draft);
    let label = Digest::of("tollgate/plan/4", &(&draft, &witnesses, era));
    let mut ceremony = Ceremony::new(identity.clone(), &founders, label)?;
    if let Some((restart, declaration)) = restart.clone().zip(declaration) {
        ceremony = restart::join(ceremony, restart, declaration, identity);
    }
    let listen = listen.map_or_else(|| plan.listen_address(me), Ok)?;
    let scratch = tempfile::tempdir_in(&out)?;
    let mut reported = Vec::new();
    // Not at the ceremony's end, since a founder that misses that only copies the files.
    let record = |founding: &Founding| {
        let ceremony = ceremony_digest(&founding.to_bytes());
        lifecycle.update(|record| record.founded(ceremony)).map_err(std::io::Error::other)
    };
    let founded = ceremony.hold(listen, &plan.founders, scratch.path(), wait, record, |awaited| {
        if !awaited.is_empty() && reported != awaited {
            if std::mem::replace(&mut reported, awaited.to_vec()).is_empty() {
                error_line(IF_FINISHED);
            }
            error_line(format_args!("Waiting for {}.", plan.describe(awaited)));
        }
    });
    let founded = match founded {
        Err(CeremonyError::Absent(absent)) => anyhow::bail!(
            "gave up waiting for {}. {IF_FINISHED} Otherwise check that they are running, reachable, and have the same plan",
            plan.describe(&absent)
        ),
        Err(error @ CeremonyError::Spoiled(_)) => anyhow::bail!("{error}. {IF_FINISHED}"),
        founded => founded?,
    };

    let founding = &founded.founding;
    let (genesis, eras, advice) = match &restart {
        Some(restart) => {
            let (eras, advice) = restart::conclude(restart, &founded);
            (draft, eras, advice)
        }
        None => {
            let advice = "Give the first to every other node too.".to_owned();
            (Genesis { key: founding.key(), mint: founding.mint(), ..draft }, Vec::new(), advice)
        }
    };
    let network = Network::with_eras(genesis.clone(), &eras)?.log();
    files::write_public(&founding_file, &founding.to_bytes())?;
    tollgate_config::save_public(
        &network_file,
        &Contents {
            seeds: plan.seeds,
            mirrors: plan.mirrors,
            witnesses,
            genesis,
            eras,
            endpoints: plan.founders,
        },
    )?;
    let text = format!(
        "Founded network {network}.\nGive {} and {} to every validator. {advice}",
        network_file.display(),
        founding_file.display(),
    );
    output.show(&Founded { network, network_file, founding_file }, text)
}

/// The usual rules with these changes. Plans written for earlier versions keep working.
fn complete(mut given: toml::Table) -> anyhow::Result<Params> {
    if let Some(length) = given.remove("turn_ms") {
        given.entry("probe_ms").or_insert(length);
    }
    for retired in ["audit_ms", "starter_bps"] {
        if given.remove(retired).is_some() {
            tracing::warn!("the plan's {retired} is ignored: no rule uses it any more");
        }
    }
    let epoch_ms = given.get("epoch_ms").context("it has no epoch_ms")?.clone().try_into()?;
    let mut params = toml::Table::try_from(Params::for_epoch_ms(epoch_ms))?;
    params.extend(given);
    Ok(params.try_into()?)
}

impl Plan {
    fn load(path: &Path) -> anyhow::Result<Self> {
        let mut plan: Self = tollgate_config::load(path)?;
        tollgate_config::anchor(path, &mut plan.restart_from);
        Ok(plan)
    }

    /// The genesis, which has stand-in keys unless it is a restart's. It is checked now, so that no ceremony is held
    /// for a bad one.
    fn draft(&self) -> anyhow::Result<(Genesis, Option<Restart>)> {
        let most = tollgate_protocol::Mirror::MAX_LISTED;
        ensure!(self.mirrors.len() <= most, "it has over {most} mirrors");
        self.check_addresses()?;
        if let Some(witnesses) = &self.witnesses {
            let founders = self.founders.iter().map(|founder| founder.id);
            crate::witness_list::check(witnesses, founders, "the plan")?;
        }
        let Some(file) = &self.restart_from else {
            ensure!(self.witnesses.is_some(), NAME_WITNESSES);
            let genesis = self.fresh()?;
            Network::new(genesis.clone())?;
            return Ok((genesis, None));
        };
        ensure!(
            self.epoch_ms.is_none() && self.params.is_none() && self.accounts.is_empty(),
            "a restart keeps the rules and the money, so leave out epoch_ms, [params] and accounts"
        );
        ensure!(
            self.policy.is_default(),
            "a restart keeps the policy, so leave out [policy], and change it afterwards with `tollgate wallet vote`"
        );
        let restart = restart::read(file, self.witnesses.clone().unwrap_or_default())?;
        Ok((restart.network().genesis().clone(), Some(restart)))
    }

    /// They go in the network file, for other machines to dial.
    fn check_addresses(&self) -> anyhow::Result<()> {
        let of_founders = self.founders.iter().flat_map(|founder| [&founder.peers, &founder.api]);
        let of_founders = Vec::from_iter(of_founders);
        for address in of_founders.iter().copied().chain(&self.seeds) {
            check_dialable(address).context("bad address in the plan")?;
        }
        let (local, remote): (Vec<&String>, Vec<_>) =
            of_founders.iter().partition(|address| is_loopback(address));
        if let (Some(local), Some(remote)) = (local.first(), remote.first()) {
            tracing::warn!(
                "the plan has `{local}` beside `{remote}`, and no other machine can reach the first"
            );
        }
        let mut seen = BTreeSet::new();
        if let Some(repeated) =
            of_founders.iter().find(|address| !seen.insert(address.to_lowercase()))
        {
            tracing::warn!("the plan has `{repeated}` twice, and only one port can answer there");
        }
        Ok(())
    }

    fn fresh(&self) -> anyhow::Result<Genesis> {
        ensure!(
            self.accounts.len() <= MAX_ACCOUNTS,
            "the plan has over {MAX_ACCOUNTS} accounts, and every invited user would have to download them; fund one, \
             and pay the others from it with `tollgate wallet send-list`"
        );
        ensure!(
            self.policy.approved_exits.len() + self.policy.approved_probers.len() <= MAX_ACCOUNTS,
            "the plan approves over {MAX_ACCOUNTS} exits and probers; approve the rest by vote"
        );
        let params = match (self.epoch_ms, &self.params) {
            (Some(epoch_ms), None) => Params::for_epoch_ms(epoch_ms),
            (None, Some(given)) => complete(given.clone()).context("bad [params] in the plan")?,
            _ => anyhow::bail!("the plan must have either epoch_ms or [params]"),
        };
        let genesis = Genesis {
            name: self.name.clone(),
            params,
            validators: self.founders.iter().map(|founder| founder.id).collect(),
            accounts: self.accounts.clone(),
            policy: self.policy.clone(),
            ..Authority::default().network().genesis().clone()
        };
        Ok(genesis.with_witnesses(&self.witnesses.clone().unwrap_or_default()))
    }

    /// Some founders, by the names that people know them by.
    fn describe(&self, ids: &[ValidatorId]) -> String {
        let founders = self.founders.iter().filter(|founder| ids.contains(&founder.id));
        let names: Vec<_> =
            founders.map(|founder| format!("{} ({:.8})", founder.peers, founder.id)).collect();
        names.join(", ")
    }

    fn listen_address(&self, me: ValidatorId) -> anyhow::Result<SocketAddr> {
        let peers =
            self.founders.iter().find(|founder| founder.id == me).map(|founder| &founder.peers[..]);
        let (host, port) = peers.and_then(|peers| peers.rsplit_once(':')).unwrap_or_default();
        let any = if host.starts_with('[') { "[::]" } else { "0.0.0.0" };
        format!("{any}:{port}").parse().context("this founder's `peers` must be host:port")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plan_may_give_only_some_rules_and_use_their_old_names() {
        let given = "epoch_ms = 10000\nfee_ppm = 5\nturn_ms = 250\naudit_ms = 500\nstarter_bps = 9";
        let expected = Params { fee_ppm: 5, probe_ms: 250, ..Params::for_epoch_ms(10_000) };
        assert_eq!(complete(given.parse().unwrap()).unwrap(), expected);
        assert!(complete("epoch_ms = 10000\nfee = 5".parse().unwrap()).is_err());
    }

    #[test]
    fn a_plan_whose_genesis_would_be_too_long_for_invited_users_is_refused() {
        let mut plan: Plan = toml::from_str("name = 'a'\nepoch_ms = 10000\nfounders = []").unwrap();
        let account = Authority::validator_key().id();
        let funds = Allocation { account, amount: tollgate_protocol::Amount(1) };
        plan.accounts = vec![funds; MAX_ACCOUNTS];
        assert!(plan.fresh().is_ok());
        plan.accounts.push(funds);
        assert!(plan.fresh().is_err_and(|refusal| refusal.to_string().contains("send-list")));
    }
}
