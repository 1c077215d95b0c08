//! `tollgate verify`: checks every settled epoch from the network file alone.

mod audit;
mod books;
#[cfg(test)]
mod histories;
mod sources;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use serde::Serialize;
use tollgate_app::output::Output;
use tollgate_config::network_file::Contents;
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{
    Amount, ByteCount, Digest, Epoch, EpochSummary, EraNumber, EraProof, Rivals, Transaction,
    Version,
};
use tollgate_uplink::{Backoff, Uplink, sitting_validators};

use self::audit::Audit;
use self::sources::{Sources, Tables};

/// Driftway's take 50 MB each.
const EPOCHS_AT_ONCE: usize = 8;

/// Check the settled epochs, trusting no validator.
///
/// Every epoch must be certified by the sitting validators or taken over by their era, have the root that the ledger has for it, and follow from the one before. Every
/// committee is drawn again and every score worked out again. No score may exceed what its majority measured, no pay may exceed its
/// cap or what was signed, none may be held or burned against the rules, and the money must add up.
/// Of epochs whose rows the validators have pruned, only the summaries are checked. If every validator
/// has lost an epoch, it checks the rest, and then fails.
/// Unless a quorum confirms where the epochs end, it checks those that it finds, and then fails.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tollgate verify --network devnet/network.toml")]
pub struct Arguments {
    /// The network file.
    #[arg(long, value_name = "FILE", default_value = "network.toml")]
    network: PathBuf,
    /// Then write a network file that names the present era and validators, to hand on to others.
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Succeed though these epochs are lost.
    // Off by default, since validators could hide cooked books so. Give it for a loss that is known and explained.
    // It has no gain to measure. See journal/bugs/bug-manual-1.31-verify-passes-a-lost-epoch.md.
    #[arg(long, value_name = "EPOCHS", value_delimiter = ',')]
    accept_lost: Vec<u64>,
}

#[derive(Default, Serialize)]
struct Verdict {
    era: EraNumber,
    /// What each restart declared lost.
    declared_losses: Vec<String>,
    epochs: u64,
    /// Of those, how many had no rows left to check.
    pruned_epochs: u64,
    last_pruned: Option<Epoch>,
    /// Those that had not even a summary.
    lost_epochs: Vec<Epoch>,
    /// How many did not say which epochs they have.
    silent_validators: usize,
    scores: usize,
    payouts: usize,
    paid_bytes: ByteCount,
    amount: Amount,
    root: Option<Digest>,
}

pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let (network, endpoints) = tollgate_uplink::find_validators(&arguments.network, None).await?;
    let uplink = Uplink::direct(network.clone(), &endpoints, None);
    let offered = offered_epochs(&uplink).await;
    if let Some(rivals) = network.rivals() {
        bail!("{rivals} {}", Rivals::ADVICE);
    }
    let offered = offered?;
    let mut roots = certified_roots(&uplink).await;
    let epochs = roots.as_ref().map_or(offered, |roots| roots.len() as u64);
    // The file may be old, and it takes `f + 1` of those who sit now to say that rows are pruned.
    let last_settled = Epoch(epochs.saturating_sub(1));
    let (endpoints, max_liars) = sitting_validators(&network, &endpoints, last_settled).await;
    let sources = Sources::new(&network, &endpoints, max_liars).await;
    trace_missing_roots(&sources, roots.as_deref_mut().unwrap_or_default()).await?;
    let root = |epoch| Some(roots.as_ref()?[epoch as usize]).filter(|root| *root != Digest::ZERO);
    let fetches = stream::iter(0..epochs).map(|epoch| fetch(&sources, Epoch(epoch), root(epoch)));
    let mut fetches = stream::iter((0..).map(Epoch)).zip(fetches.buffered(EPOCHS_AT_ONCE));
    let mut audit = Audit::new(network.clone());
    let mut verdict = Verdict { epochs, ..Verdict::default() };
    let progress = ProgressBar::new(epochs);
    while let Some((epoch, fetched)) = fetches.next().await {
        progress.inc(1);
        let broken = || format!("epoch {epoch} is certified, but breaks a rule");
        let Some((summary, tables)) = fetched? else {
            audit.pass_over(epoch);
            verdict.lost_epochs.push(epoch);
            verdict.root = root(epoch.0);
            continue;
        };
        verdict.root = Some(summary.root());
        let Some(Tables { payouts, measurements, draw }) = tables else {
            audit.skip(&summary).with_context(broken)?;
            if sources.are_rows_lost(epoch) {
                verdict.lost_epochs.push(epoch);
            } else {
                verdict.pruned_epochs += 1;
                verdict.last_pruned = Some(epoch);
            }
            continue;
        };
        audit.enter(&summary, &payouts, &measurements, draw.as_ref()).with_context(broken)?;
        verdict.scores += payouts.iter().filter(|row| row.capacity_bps.is_some()).count();
        verdict.payouts += payouts.len();
        verdict.paid_bytes += payouts.iter().map(|row| row.paid_bytes).sum();
        verdict.amount += payouts.iter().map(|row| row.amount).sum();
    }
    progress.finish_and_clear();
    verdict.silent_validators = sources.silent();
    ensure!(
        roots.is_some(),
        "the first {epochs} epochs are sound, but no quorum confirmed that they are the last: \
         the ledger has halted, or this machine is cut off from it"
    );
    if let Some(epoch) = verdict.lost_epochs.first() {
        ensure!(
            verdict.silent_validators == 0,
            "no validator that answered has epoch {epoch}, and {} did not answer; every epoch that was found is sound",
            verdict.silent_validators
        );
    }
    let eras = network.saved_eras().proofs;
    let declared = |EraProof { era, .. }: &EraProof| Some(era.restart?.lost?.describe(&era.start));
    verdict.declared_losses = eras.iter().filter_map(declared).collect();
    verdict.era = network.era();
    if let Some(path) = &arguments.save {
        let mut old: Contents = tollgate_config::load(&arguments.network)?;
        if network.origin().restart.is_some() {
            old.witnesses = network.origin().witnesses.clone();
        }
        tollgate_config::save_public(path, &Contents { eras, endpoints, ..old })?;
    }
    output.show(&verdict, verdict.text())?;
    let lost = Vec::from_iter(verdict.lost_epochs.iter().map(Epoch::to_string)).join(",");
    ensure!(
        verdict.lost_epochs.iter().all(|epoch| arguments.accept_lost.contains(&epoch.0)),
        "some epochs are lost, so the books cannot be checked in full; if that loss is known, add --accept-lost {lost}"
    );
    Ok(())
}

impl Verdict {
    fn text(&self) -> String {
        let Self { epochs, pruned_epochs, scores, payouts, paid_bytes, silent_validators, .. } =
            self;
        let verified = epochs - self.lost_epochs.len() as u64;
        let mut text = match self.root {
            None => "No epoch has settled yet.".to_owned(),
            Some(root) => format!(
                "Verified {verified} epochs: {scores} scores, {payouts} payout rows, {paid_bytes} paid for.\n\
                 The newest root is {root}."
            ),
        };
        for loss in &self.declared_losses {
            text += &format!("\n{loss}");
        }
        if *pruned_epochs > 0 {
            text += &format!(
                "\nThe rows of {pruned_epochs} epochs are pruned, so only their summaries were checked."
            );
        }
        if !self.lost_epochs.is_empty() {
            let lost = Vec::from_iter(self.lost_epochs.iter().map(Epoch::to_string)).join(", ");
            text += &format!("\nThese epochs are lost, and their rows were not checked: {lost}.");
        }
        if let Some(last) = self.last_pruned.max(self.lost_epochs.last().copied()) {
            text += &format!(
                " Every epoch after {last} was checked in full, except that what each relay brought into them was taken on trust."
            );
            if *silent_validators > 0 {
                text += &format!(
                    "\n{silent_validators} of the validators did not answer, and may have kept more."
                );
            }
        }
        text
    }
}

/// The ledger lacks some roots of epochs that the upgrade from format 1 found lost. Each summary names the one before.
async fn trace_missing_roots(sources: &Sources, roots: &mut [Digest]) -> anyhow::Result<()> {
    for next in (1..roots.len()).rev() {
        if roots[next - 1] == Digest::ZERO
            && roots[next] != Digest::ZERO
            && let Some(summary) = sources.summary(Epoch(next as u64), Some(roots[next])).await?
        {
            roots[next - 1] = summary.previous;
        }
    }
    Ok(())
}

/// As much of an epoch as is still to be had.
async fn fetch(
    sources: &Sources,
    epoch: Epoch,
    root: Option<Digest>,
) -> anyhow::Result<Option<(EpochSummary, Option<Tables>)>> {
    let Some(summary) = sources.summary(epoch, root).await? else { return Ok(None) };
    // The rows of an unknown version would look like broken rules.
    summary.version.check_known(Version::NEWEST).with_context(|| {
        format!("the epochs before {epoch} are sound, and the rest cannot be checked")
    })?;
    let tables = sources.tables(&summary).await?;
    Ok(Some((summary, tables)))
}

/// The most that any validator within reach knows of. A certificate does not show that it is the newest.
async fn offered_epochs(uplink: &Uplink) -> anyhow::Result<u64> {
    const ADVICE: &str = "no validator of this network answered; check the file's endpoints";
    let tips = uplink.ask_all(&Request::Tip).await.context(ADVICE)?;
    let counts = tips.iter().filter_map(|response| {
        let Response::Tip(tip) = response else { return None };
        Some(tip.verify(uplink.network()).ok()?.settled.map_or(0, |epoch| epoch.next().0))
    });
    counts.max().context(ADVICE)
}

/// The root of each epoch that had settled at some moment during this call: a quorum certifies the query's random nonce.
async fn certified_roots(uplink: &Uplink) -> Option<Vec<Digest>> {
    const TIMEOUT: Duration = Duration::from_secs(30);
    let mut roots = Vec::new();
    loop {
        let read = async {
            let mut backoff = Backoff::default();
            loop {
                match uplink.roots(Epoch(roots.len() as u64)).await {
                    Ok(page) => return page,
                    Err(_) => backoff.pause().await,
                }
            }
        };
        let page = tokio::time::timeout(TIMEOUT, read).await.ok()?;
        roots.extend(&page);
        if page.len() < Transaction::MAX_ITEMS {
            return Some(roots);
        }
    }
}
