//! Validators' own word on how they are doing, from their JSON API. Nothing certifies it.

use std::time::Duration;

use bytes::Bytes;
use futures::future::select_ok;
use http_body_util::{BodyExt, Empty};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tollgate_protocol::{Endpoint, Epoch, Timestamp, ValidatorId};

const TIMEOUT: Duration = Duration::from_secs(3);

/// What a validator says of itself.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    /// Whether it answers.
    pub caught_up: bool,
    /// Whether it still lacks old history.
    #[serde(default)]
    pub backfilling: bool,
    /// The epoch in which traffic now falls.
    pub epoch: Epoch,
    /// When that is due to end.
    pub epoch_ends_ms: Timestamp,
    /// Who is making the next block.
    pub leader: Option<ValidatorId>,
}

/// What a validator says of itself, if it answers.
pub async fn status(validator: &Endpoint) -> Option<Status> {
    get(validator, "/v1/status").await
}

/// The place of the validator that is leading, by the first one to say.
pub async fn leader(validators: &[Endpoint]) -> Option<usize> {
    let ask = |validator| {
        Box::pin(async move {
            let leader =
                status(validator).await.filter(|status| status.caught_up).ok_or(())?.leader;
            validators.iter().position(|validator| Some(validator.id) == leader).ok_or(())
        })
    };
    Some(select_ok(validators.iter().map(ask)).await.ok()?.0)
}

/// The JSON at one of a validator's paths, if it answers.
pub async fn get<T: DeserializeOwned>(validator: &Endpoint, path: &str) -> Option<T> {
    let client = Client::builder(TokioExecutor::new()).build_http::<Empty<Bytes>>();
    let fetch = async {
        let address = format!("http://{}{path}", validator.api).parse().ok()?;
        let body = client.get(address).await.ok()?.into_body().collect().await.ok()?;
        serde_json::from_slice(&body.to_bytes()).ok()
    };
    tokio::time::timeout(TIMEOUT, fetch).await.ok()?
}
