//! Reading the ledger from outside, with every answer verified and put on the checker's record.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tollgate_checker::Recorder;
use tollgate_protocol::{
    Digest, Endpoint, Epoch, EpochSummary, Measurement, Network, Payout, Timestamp,
};
use tollgate_uplink::{CallError, Direct, Route, Uplink};

use crate::population::Member;

/// How long a question may go unanswered, outages included.
const TIMEOUT: Duration = Duration::from_secs(60);

/// A settled epoch, whole.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settled {
    /// What was certified.
    pub summary: EpochSummary,
    /// When it began. The lab can set the validators' clocks ahead, and this takes that out.
    pub began: Timestamp,
    /// When it ended, likewise.
    pub ended: Timestamp,
    /// Who was paid what.
    pub payouts: Vec<Payout>,
    /// Who measured what.
    pub measurements: Vec<Measurement>,
}

/// Reads so many epochs afresh, and says how many there were or what was wrong. It asks some validators,
/// and the others only if those fail it. The checker sees it all too, and holds it to the promises.
pub async fn audit(
    network: &Network,
    endpoints: &[Endpoint],
    asked: &[Member],
    recorder: &Recorder,
    epochs: u64,
) -> Result<u64, String> {
    let places = (0..endpoints.len()).filter(|&place| asked.contains(&Member::Validator(place)));
    let first: Vec<_> = places.map(|place| endpoints[place].clone()).collect();
    let read = |endpoints| verify_epochs(recorded_uplink(network, endpoints, recorder), epochs);
    match read(&first).await {
        Err(_) if first.len() < endpoints.len() => read(endpoints).await,
        verdict => verdict,
    }
}

/// Routes straight to the validators, on which all that passes is recorded.
pub fn recorded_routes(
    network: &Network,
    endpoints: &[Endpoint],
    source: Option<std::net::IpAddr>,
    recorder: &Recorder,
) -> Vec<Arc<dyn Route>> {
    endpoints
        .iter()
        .map(|endpoint| {
            recorder.tap(network, Arc::new(Direct::new(network.id(), endpoint, source)))
        })
        .collect()
}

/// An uplink over those.
pub fn recorded_uplink(network: &Network, endpoints: &[Endpoint], recorder: &Recorder) -> Uplink {
    Uplink::new(network.clone(), recorded_routes(network, endpoints, None, recorder))
}

/// A settled epoch, once there is one.
pub async fn fetch(uplink: &Uplink, epoch: Epoch) -> Result<Settled, CallError> {
    uplink.epoch(epoch).await?;
    // The tables of a large network take seconds to send.
    let hedge_ms = (uplink.network().params().epoch_ms / 30).max(1_500);
    let uplink = uplink.with_hedge_delay(Duration::from_millis(hedge_ms));
    let ((payouts, summary), (measurements, _)) =
        tokio::try_join!(uplink.payouts(epoch), uplink.measurements(epoch))?;
    Ok(Settled { began: summary.start_ms, ended: summary.end_ms, summary, payouts, measurements })
}

/// Tries until it succeeds, for longer than an outage.
pub async fn retry<T, E, F: Future<Output = Result<T, E>>>(
    attempt: impl Fn() -> F,
) -> Result<T, E> {
    let began = tokio::time::Instant::now();
    loop {
        match attempt().await {
            Err(_) if began.elapsed() < TIMEOUT => {
                tokio::time::sleep(Duration::from_millis(50)).await
            }
            outcome => return outcome,
        }
    }
}

async fn verify_epochs(uplink: Uplink, epochs: u64) -> Result<u64, String> {
    let mut previous = Digest::ZERO;
    for epoch in (0..epochs).map(Epoch) {
        let unproved = |error| format!("no validator proves epoch {epoch}: {error}");
        let settled = retry(|| fetch(&uplink, epoch)).await.map_err(unproved)?;
        if settled.summary.previous != previous {
            return Err(format!("epoch {epoch} does not follow from the one before"));
        }
        if settled.measurements.iter().any(|row| !row.committee.is_empty()) {
            retry(|| uplink.draw(epoch)).await.map_err(unproved)?;
        }
        previous = settled.summary.root();
    }
    Ok(epochs)
}
