//! Floods the last seconds of each epoch with receipts, a share of them forged.
//!
//! They are for a real channel and above its saved total, so that nothing short of checking the
//! signature can turn them away. The forgeries are well formed and spread evenly, which is the worst
//! for a verifier that halves a failed batch. Each transaction goes to every validator.

use std::time::Duration;

use tokio::task::JoinSet;
use tollgate_protocol::{ByteCount, Receipt, Transaction};

use super::Attacker;

const BATCH: usize = Transaction::MAX_ITEMS / 4;

/// `volume_factor` is the group's receipts over those that honest relays submit in an epoch.
pub(super) async fn round(
    attacker: &Attacker,
    volume_factor: Option<f64>,
    invalid_share: Option<f64>,
    last_s: Option<f64>,
) -> anyhow::Result<()> {
    let volume = volume_factor.unwrap_or(10.0) * attacker.honest_receipts as f64;
    let batches = (volume as usize).div_ceil(attacker.accomplices * BATCH).max(1);
    let share = invalid_share.unwrap_or(0.5).clamp(0.0, 1.0);
    let window =
        Duration::from_secs_f64(last_s.unwrap_or(5.0).max(0.1)).min(attacker.epoch_length() / 2);
    let channel = attacker.open(attacker.victim()?.id, 1 << 20).await?;
    let signed: Vec<_> = (1..=BATCH as u64).map(|total| attacker.sign(&channel, total)).collect();

    attacker.before_epoch_ends(window).await?;
    let mut pace = tokio::time::interval((window / batches as u32).max(Duration::from_micros(1)));
    let mut sent = JoinSet::new();
    for _ in 0..batches {
        pace.tick().await;
        let spoil = |(place, receipt): (usize, &Receipt)| {
            let forged = ((place + 1) as f64 * share).ceil() > (place as f64 * share).ceil();
            let total = ByteCount(rand::random_range(BATCH as u64 + 1..1 << 20));
            if forged { Receipt { total, ..*receipt } } else { *receipt }
        };
        let claims = attacker.claims(signed.iter().enumerate().map(spoil).collect());
        let attacker = attacker.clone();
        sent.spawn(async move { attacker.broadcast(&claims).await });
    }
    (attacker.tell)(attacker.flooded(batches * BATCH));
    sent.join_all().await;
    let saved = attacker.read(channel.terms.id).await?.saved;
    attacker.tried("saving a forged receipt", saved.0 > BATCH as u64);
    Ok(())
}
