//! Finding validators again when all of those that a machine knows have left.
//!
//! A seed cannot forge an answer of the ledger's, but it could name a false validator, to which
//! relays would announce their addresses. So an endpoint counts only if most of the seeds name it.

use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper_util::rt::TokioIo;
use tokio::time::timeout;
use tollgate_node::files::FileError;
use tollgate_node::network_file::LocalNetwork;
use tollgate_protocol::{Endpoint, Network};

use crate::Uplink;
use crate::follow::joined;

const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ANSWER_BYTES: usize = 64 << 10;

/// Reads a network file. If it lists seeds and none of its validators answers, it asks the seeds for
/// others, and saves them beside the file.
pub async fn find_validators(
    path: &Path,
    source: Option<IpAddr>,
) -> Result<(Network, Vec<Endpoint>), FileError> {
    let file = LocalNetwork::load(path, None)?;
    if file.seeds.is_empty() {
        return Ok((file.network, file.endpoints));
    }
    let uplink = Uplink::direct(file.network.clone(), &file.endpoints, source);
    if let Ok(Ok(_)) = timeout(TIMEOUT, uplink.tip()).await {
        return Ok((file.network, file.endpoints));
    }
    let endpoints = joined(ask_seeds(&file.seeds, source).await, file.endpoints.clone());
    if endpoints != file.endpoints
        && let Err(error) = file.save_endpoints(&endpoints)
    {
        tracing::warn!(%error, "the new validators' addresses were not saved");
    }
    Ok((file.network, endpoints))
}

/// The endpoints that over half of all the seeds name.
pub(crate) async fn ask_seeds(seeds: &[String], source: Option<IpAddr>) -> Vec<Endpoint> {
    let ask = async |seed: &String| match timeout(TIMEOUT, fetch(seed, source)).await {
        Ok(Ok(endpoints)) => endpoints,
        failure => {
            tracing::debug!(seed, ?failure, "a seed did not answer");
            Vec::new()
        }
    };
    named_by_most(&futures::future::join_all(seeds.iter().map(ask)).await)
}

fn named_by_most<T: Clone + PartialEq>(answers: &[Vec<T>]) -> Vec<T> {
    let votes = |entry: &T| answers.iter().filter(|answer| answer.contains(entry)).count();
    let named = answers.iter().flatten().filter(|entry| 2 * votes(entry) > answers.len());
    joined(Vec::new(), named.cloned().collect())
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
        .header(hyper::header::CONNECTION, "close")
        .body(Empty::<Bytes>::new())?;
    let answer = async move {
        let body = sender.send_request(request).await?.into_body();
        Limited::new(body, MAX_ANSWER_BYTES).collect().await
    };
    let (body, _) = tokio::join!(answer, connection);
    Ok(serde_json::from_slice(&body?.to_bytes())?)
}

#[cfg(test)]
mod tests {
    use super::named_by_most;

    #[test]
    fn one_seed_of_three_cannot_add_a_validator_even_when_the_others_are_down() {
        assert_eq!(named_by_most(&[vec!['a', 'b'], vec!['b', 'a'], vec!['x', 'x']]), ['a', 'b']);
        assert_eq!(named_by_most(&[vec![], vec![], vec!['x', 'x']]), []);
    }
}
