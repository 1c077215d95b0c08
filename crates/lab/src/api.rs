//! Validators' own word on how they are doing, from their JSON API. Nothing certifies it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::select_ok;
use http_body_util::{BodyExt, Empty};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tollgate_protocol::{Endpoint, Epoch, Timestamp, ValidatorId};

use crate::libc_shim::true_time;
use crate::scenario::Target;

const TIMEOUT: Duration = Duration::from_secs(3);

/// What a validator says of itself.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// Whether it answers.
    pub caught_up: bool,
    /// Whether it still lacks old history.
    #[serde(default)]
    pub backfilling: bool,
    /// The newest epoch that it can show.
    pub settled_epoch: Option<Epoch>,
    /// The epoch in which traffic now falls.
    pub epoch: Epoch,
    /// When that is due to end.
    pub epoch_ends_ms: Timestamp,
    /// Who is making the next block.
    pub leader: Option<ValidatorId>,
    /// Who votes, in the order in which they lead.
    pub committee: Vec<ValidatorId>,
    /// The last block executed.
    pub height: u64,
    /// That block's time.
    pub time_ms: Timestamp,
    /// Those that are appointed.
    pub witnesses: Vec<WitnessStatus>,
}

/// A witness, as a validator sees it.
#[derive(Clone, Debug, Deserialize)]
pub struct WitnessStatus {
    /// The last block that it has cosigned.
    pub height: Option<u64>,
}

/// A validator's metrics, without their prefix. Each is summed over its labels.
#[derive(Clone, Debug, Default)]
pub struct Metrics(BTreeMap<String, f64>);

impl Metrics {
    pub fn parse(text: &str) -> Self {
        let mut sums = BTreeMap::new();
        for line in text.lines().filter_map(|line| line.strip_prefix("tollgate_validator_")) {
            let name = line.split(['{', ' ']).next();
            let value = line.rsplit(' ').next().and_then(|value| value.parse::<f64>().ok());
            if let Some((name, value)) = name.zip(value) {
                *sums.entry(name.to_owned()).or_default() += value;
            }
        }
        Self(sums)
    }

    /// One that has counted nothing yet may be missing, and is 0.
    pub fn get(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or_default()
    }
}

impl Status {
    /// Who will lead first after this epoch's end, if blocks keep the pace that they have had since `zero`.
    fn next_leader(&self, zero: Timestamp, now: Timestamp) -> Option<ValidatorId> {
        let place = self.committee.iter().position(|member| Some(*member) == self.leader)?;
        let block_ms = self.time_ms.ms_since(zero).max(1) as f64 / self.height.max(1) as f64;
        // The present turn is half over, on average.
        let turns = (self.epoch_ends_ms.ms_since(now) as f64 / block_ms + 0.5).ceil() as usize;
        Some(self.committee[(place + turns) % self.committee.len()])
    }
}

/// What a validator says of itself, if it answers.
pub async fn status(validator: &Endpoint) -> Option<Status> {
    get(validator, "/v1/status").await
}

/// The place of the validator that is leading, by the first one to say.
pub async fn leader(validators: &[Endpoint]) -> Option<usize> {
    first_to_name(validators, |status| status.leader).await
}

/// The same for the leader that a target names, in a log that began at `zero`.
pub async fn leader_for(validators: &[Endpoint], target: Target, zero: Timestamp) -> Option<usize> {
    if target != Target::NextLeader {
        return leader(validators).await;
    }
    first_to_name(validators, move |status| status.next_leader(zero, true_time())).await
}

async fn first_to_name(
    validators: &[Endpoint],
    pick: impl Fn(Status) -> Option<ValidatorId> + Copy,
) -> Option<usize> {
    let ask = |validator| {
        Box::pin(async move {
            let leader = pick(status(validator).await.filter(|status| status.caught_up).ok_or(())?);
            validators.iter().position(|validator| Some(validator.id) == leader).ok_or(())
        })
    };
    Some(select_ok(validators.iter().map(ask)).await.ok()?.0)
}

/// The JSON at one of a validator's paths, if it answers.
pub async fn get<T: DeserializeOwned>(validator: &Endpoint, path: &str) -> Option<T> {
    serde_json::from_slice(&fetch(validator, path).await?).ok()
}

/// What a validator has counted, if it answers.
pub async fn metrics(validator: &Endpoint) -> Option<Metrics> {
    let metrics = Metrics::parse(str::from_utf8(&fetch(validator, "/metrics").await?).ok()?);
    Some(metrics).filter(|metrics| !metrics.0.is_empty())
}

async fn fetch(validator: &Endpoint, path: &str) -> Option<Bytes> {
    let client = Client::builder(TokioExecutor::new()).build_http::<Empty<Bytes>>();
    let fetch = async {
        let address = format!("http://{}{path}", validator.api).parse().ok()?;
        let body = client.get(address).await.ok()?.into_body().collect().await.ok()?;
        Some(body.to_bytes())
    };
    tokio::time::timeout(TIMEOUT, fetch).await.ok()?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_leader_is_as_many_turns_on_as_blocks_fit_before_the_end() {
        let committee: Vec<_> = (0..31).map(|byte| ValidatorId([byte; 32])).collect();
        let status = Status {
            caught_up: true,
            backfilling: false,
            settled_epoch: None,
            epoch: Epoch(0),
            epoch_ends_ms: Timestamp(61_000),
            leader: Some(committee[28]),
            committee: committee.clone(),
            height: 300,
            time_ms: Timestamp(60_000),
            witnesses: Vec::new(),
        };
        let next_at = |now_ms| status.next_leader(Timestamp(0), Timestamp(now_ms));
        assert_eq!(next_at(60_000), Some(committee[3]));
        assert_eq!(next_at(61_000), Some(committee[29]));
    }
}
