//! A validator's own word on how it is doing.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use serde::Deserialize;
use tollgate_protocol::ValidatorId;

/// The part of `/v1/status` that the lab reads.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Status {
    /// Whether it answers questions.
    pub caught_up: bool,
    /// Who it thinks is leading.
    pub leader: Option<ValidatorId>,
}

/// Asks the validator at `host:port`.
pub async fn status(api: &str) -> anyhow::Result<Status> {
    let client = Client::builder(TokioExecutor::new()).build_http::<Empty<Bytes>>();
    let ask = async {
        let response = client.get(format!("http://{api}/v1/status").parse()?).await?;
        Ok(serde_json::from_slice(&response.into_body().collect().await?.to_bytes())?)
    };
    tokio::time::timeout(Duration::from_secs(2), ask).await?
}
