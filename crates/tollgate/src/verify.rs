//! `tollgate verify`: checks every settled epoch from the network file alone.

mod audit;

use std::path::PathBuf;

use anyhow::Context;
use indicatif::ProgressBar;
use serde::Serialize;
use tollgate_app::output::Output;
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{Amount, ByteCount, Digest, Epoch, Version};
use tollgate_uplink::Uplink;

use self::audit::Audit;

/// Check the settled epochs, trusting no validator.
///
/// Every epoch must be certified by the network's key and follow from the one before. Every
/// committee is drawn again and every score worked out again. No score may exceed what its majority measured, no pay may exceed its
/// cap or what was signed, and the money must add up.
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
    scores: usize,
    payouts: usize,
    paid_bytes: ByteCount,
    amount: Amount,
    root: Option<Digest>,
}

pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let (network, endpoints) = tollgate_uplink::find_validators(&arguments.network, None).await?;
    let uplink = Uplink::direct(network.clone(), &endpoints, None);
    let epochs = settled_epochs(&uplink).await?;
    let mut audit = Audit::new(network.clone());
    let mut verdict = Verdict { epochs, ..Verdict::default() };
    let progress = ProgressBar::new(epochs);
    for epoch in (0..epochs).map(Epoch) {
        let missing = || format!("no validator could prove epoch {epoch}");
        // The rows of an unknown version would look like broken rules.
        let known =
            uplink.epoch(epoch).await.with_context(missing)?.version.check_known(Version::NEWEST);
        known.with_context(|| {
            format!("the epochs before {epoch} are sound, and the rest cannot be checked")
        })?;
        let ((payouts, summary), (measurements, _)) =
            tokio::try_join!(uplink.payouts(epoch), uplink.measurements(epoch))
                .with_context(missing)?;
        let draw = if measurements.iter().any(|row| !row.committee.is_empty()) {
            Some(uplink.draw(epoch).await.with_context(missing)?)
        } else {
            None
        };
        let draw = draw.map(|proof| proof.verify(&network)).transpose()?;
        let entered = audit.enter(&summary, &payouts, &measurements, draw.as_ref());
        entered.with_context(|| format!("epoch {epoch} is certified, but breaks a rule"))?;

        verdict.scores += payouts.iter().filter(|row| row.capacity_bps.is_some()).count();
        verdict.payouts += payouts.len();
        verdict.paid_bytes += payouts.iter().map(|row| row.paid_bytes).sum();
        verdict.amount += payouts.iter().map(|row| row.amount).sum();
        verdict.root = Some(summary.root());
        progress.inc(1);
    }
    progress.finish_and_clear();
    let text = match verdict {
        Verdict { root: Some(root), scores, payouts, paid_bytes, .. } => format!(
            "Verified {epochs} epochs: {scores} scores, {payouts} payout rows, {paid_bytes} paid for.\n\
             The newest root is {root}."
        ),
        Verdict { root: None, .. } => "No epoch has settled yet.".to_owned(),
    };
    output.show(&verdict, text)
}

/// Asks every validator, so that one cannot hide the newest epochs behind an old checkpoint.
async fn settled_epochs(uplink: &Uplink) -> anyhow::Result<u64> {
    const ADVICE: &str = "no validator of this network answered; check the file's endpoints";
    let tips = uplink.ask_all(&Request::Tip).await.context(ADVICE)?;
    let counts = tips.iter().filter_map(|response| {
        let Response::Tip(tip) = response else { return None };
        Some(tip.verify(uplink.network()).ok()?.settled.map_or(0, |epoch| epoch.next().0))
    });
    counts.max().context(ADVICE)
}
