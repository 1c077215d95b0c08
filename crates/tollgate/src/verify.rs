//! `tollgate verify`: checks every settled epoch from the network file alone.

mod audit;
mod books;
#[cfg(test)]
mod histories;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use indicatif::ProgressBar;
use serde::Serialize;
use tollgate_app::output::Output;
use tollgate_protocol::rpc::{Request, Response, RpcError};
use tollgate_protocol::{
    Amount, ByteCount, Checkpoint, Digest, Epoch, Query, Transaction, Version,
};
use tollgate_uplink::{Backoff, CallError, Uplink, sitting_validators};

use self::audit::Audit;

/// Check the settled epochs, trusting no validator.
///
/// Every epoch must be certified by the network's key and follow from the one before. Every
/// committee is drawn again and every score worked out again. No score may exceed what its majority measured, no pay may exceed its
/// cap or what was signed, none may be held or burned against the rules, and the money must add up.
/// Of epochs whose rows the validators have pruned, only the summaries are checked.
/// Unless a quorum confirms where the epochs end, it checks those that it finds, and then fails.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tollgate verify --network devnet/network.toml")]
pub struct Arguments {
    /// The network file.
    #[arg(long, value_name = "FILE", default_value = "network.toml")]
    network: PathBuf,
}

#[derive(Default, Serialize)]
struct Verdict {
    epochs: u64,
    /// Of those, how many had no rows left to check.
    pruned_epochs: u64,
    last_pruned: Option<Epoch>,
    scores: usize,
    payouts: usize,
    paid_bytes: ByteCount,
    amount: Amount,
    root: Option<Digest>,
}

pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let (network, endpoints) = tollgate_uplink::find_validators(&arguments.network, None).await?;
    let uplink = Uplink::direct(network.clone(), &endpoints, None);
    let offered = offered_epochs(&uplink).await?;
    let confirmed = confirmed_epochs(&uplink).await;
    let epochs = confirmed.unwrap_or(offered);
    // The file may be old, and it takes `f + 1` of those who sit now to say that rows are pruned.
    let last_settled = Epoch(epochs.saturating_sub(1));
    let (endpoints, max_liars) = sitting_validators(&network, &endpoints, last_settled).await;
    let uplink = Uplink::direct(network.clone(), &endpoints, None);
    let alone = |endpoint| Uplink::direct(network.clone(), std::slice::from_ref(endpoint), None);
    let each: Vec<_> = endpoints.iter().map(alone).collect();
    let mut audit = Audit::new(network.clone());
    let mut verdict = Verdict { epochs, ..Verdict::default() };
    let progress = ProgressBar::new(epochs);
    for epoch in (0..epochs).map(Epoch) {
        let missing = || format!("no validator could prove epoch {epoch}");
        // The rows of an unknown version would look like broken rules.
        let summary = match uplink.epoch(epoch).await {
            Err(CallError::Unanswered(RpcError::Pruned)) => {
                anyhow::bail!("{}: one says that a restart has lost its file", missing())
            }
            summary => summary.with_context(missing)?,
        };
        summary.version.check_known(Version::NEWEST).with_context(|| {
            format!("the epochs before {epoch} are sound, and the rest cannot be checked")
        })?;
        let broken = || format!("epoch {epoch} is certified, but breaks a rule");
        verdict.root = Some(summary.root());
        progress.inc(1);
        let rows = tokio::try_join!(uplink.payouts(epoch), uplink.measurements(epoch));
        if rows.is_err() && is_pruned(&each, max_liars, epoch).await {
            audit.skip(&summary).with_context(broken)?;
            verdict.pruned_epochs += 1;
            verdict.last_pruned = Some(epoch);
            continue;
        }
        let ((payouts, summary), (measurements, _)) = rows.with_context(missing)?;
        let draw = if measurements.iter().any(|row| !row.committee.is_empty()) {
            Some(uplink.draw(epoch).await.with_context(missing)?)
        } else {
            None
        };
        let draw = draw.map(|proof| proof.verify(&network)).transpose()?;
        let entered = audit.enter(&summary, &payouts, &measurements, draw.as_ref());
        entered.with_context(broken)?;

        verdict.scores += payouts.iter().filter(|row| row.capacity_bps.is_some()).count();
        verdict.payouts += payouts.len();
        verdict.paid_bytes += payouts.iter().map(|row| row.paid_bytes).sum();
        verdict.amount += payouts.iter().map(|row| row.amount).sum();
    }
    progress.finish_and_clear();
    ensure!(
        confirmed.is_some(),
        "the first {epochs} epochs are sound, but no quorum confirmed that they are the last: \
         the ledger has halted, or this machine is cut off from it"
    );
    let mut text = match verdict {
        Verdict { root: Some(root), scores, payouts, paid_bytes, .. } => format!(
            "Verified {epochs} epochs: {scores} scores, {payouts} payout rows, {paid_bytes} paid for.\n\
             The newest root is {root}."
        ),
        Verdict { root: None, .. } => "No epoch has settled yet.".to_owned(),
    };
    if let Verdict { pruned_epochs, last_pruned: Some(last), .. } = verdict {
        text += &format!(
            "\nThe rows of {pruned_epochs} epochs are pruned, so only their summaries were checked. \
             Every epoch after {last} was checked in full."
        );
    }
    output.show(&verdict, text)
}

/// Whether an honest validator has pruned an epoch's rows. One liar must not get them left unchecked.
async fn is_pruned(validators: &[Uplink], max_liars: usize, epoch: Epoch) -> bool {
    const PRUNED: CallError = CallError::Unanswered(RpcError::Pruned);
    let ask = async |validator: &Uplink| validator.payouts(epoch).await.err() == Some(PRUNED);
    let answers: FuturesUnordered<_> = validators.iter().map(ask).collect();
    answers
        .filter(|&is_pruned| std::future::ready(is_pruned))
        .skip(max_liars)
        .next()
        .await
        .is_some()
}

/// The most that any validator within reach knows of. A certificate does not show that it is the newest.
async fn offered_epochs(uplink: &Uplink) -> anyhow::Result<u64> {
    const ADVICE: &str = "no validator of this network answered; check the file's endpoints";
    let tips = uplink.ask_all(&Request::Tip).await.context(ADVICE)?;
    let counts = tips.iter().filter_map(|response| {
        let Response::Tip(tip) = response else { return None };
        Some(settled_by(tip.verify(uplink.network()).ok()?))
    });
    counts.max().context(ADVICE)
}

/// How many had settled at some moment during this call: a quorum certifies the query's random nonce.
async fn confirmed_epochs(uplink: &Uplink) -> Option<u64> {
    const TIMEOUT: Duration = Duration::from_secs(30);
    let read = async {
        let mut backoff = Backoff::default();
        loop {
            match uplink.submit(Transaction::query(Query::Accounts(Vec::new()))).await {
                Ok(answer) => return settled_by(&answer.checkpoint),
                Err(_) => backoff.pause().await,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, read).await.ok()
}

fn settled_by(checkpoint: &Checkpoint) -> u64 {
    checkpoint.settled.map_or(0, |epoch| epoch.next().0)
}
