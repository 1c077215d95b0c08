//! Asking a network file's seeds where validators are.
//!
//! Seeds speak plain HTTP, so anyone on the path can answer for them. What they name is only
//! somewhere to ask for a certified list.

use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper_util::rt::TokioIo;
use tokio::time::timeout;
use tollgate_protocol::{Endpoint, Genesis};

const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ANSWER_BYTES: usize = 64 << 10;

/// Up to a committee's worth of endpoints from each seed.
pub async fn ask_seeds(seeds: &[String], source: Option<IpAddr>) -> Vec<Endpoint> {
    let ask = async |seed: &String| match timeout(TIMEOUT, fetch(seed, source)).await {
        Ok(Ok(endpoints)) => endpoints,
        failure => {
            tracing::debug!(seed, ?failure, "a seed did not answer");
            Vec::new()
        }
    };
    let answers = futures::future::join_all(seeds.iter().map(ask)).await;
    answers.into_iter().flat_map(|named| named.into_iter().take(Genesis::MAX_VALIDATORS)).collect()
}

async fn fetch(
    seed: &str,
    source: Option<IpAddr>,
) -> Result<Vec<Endpoint>, Box<dyn std::error::Error + Send + Sync>> {
    let stream = tollgate_runtime::net::connect_to_host(seed, source).await?;
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    let request = hyper::Request::get("/v1/endpoints")
        .header(hyper::header::HOST, seed)
        // The answer is only a hint, and a validator that ends a halt may need it.
        .header(hyper::header::CACHE_CONTROL, "max-stale")
        .header(hyper::header::CONNECTION, "close")
        .body(Empty::<Bytes>::new())?;
    let answer = async move {
        let body = sender.send_request(request).await?.into_body();
        Limited::new(body, MAX_ANSWER_BYTES).collect().await
    };
    let (body, _) = tokio::join!(answer, connection);
    Ok(serde_json::from_slice(&body?.to_bytes())?)
}
