//! Doing the proof of work that a validator asks for.

use bytes::Bytes;
use tollgate_protocol::rpc::{self, RpcError};
use tollgate_protocol::{Challenge, ProofOfWork};

use crate::Route;

/// A proof goes stale if the validator restarts, or if the price rises while it is made.
const PROOFS_PER_REQUEST: usize = 2;
/// About 8 ms. A search stops this soon after its caller has been answered by somebody else.
const NONCES_AT_ONCE: u64 = 1 << 18;

/// Sends an encoded request to one validator, and again with a proof of work if it asks for no more
/// than the request can cost. A demand that is not met comes back as an error.
pub(crate) async fn send_and_pay<Sent: Future<Output = Result<Bytes, RpcError>>>(
    route: &dyn Route,
    request: Bytes,
    send: impl Fn(Bytes) -> Sent,
) -> Result<Bytes, RpcError> {
    let mut reply = send(request.clone()).await?;
    let mut proofs = 0;
    while let Some(challenge) = rpc::challenge_in(&reply) {
        let max_hashes = rpc::decode_request(&request).map_or(0, |request| request.max_hashes());
        if challenge.hashes > max_hashes || proofs == PROOFS_PER_REQUEST {
            return Err(RpcError::WorkRequired(challenge));
        }
        proofs += 1;
        reply = send(rpc::with_proof(&request, route.solve(challenge).await).into()).await?;
    }
    Ok(reply)
}

/// Searches on another thread.
pub(crate) async fn solve(challenge: Challenge) -> ProofOfWork {
    loop {
        // Others get the same challenge, and each solution is taken only once.
        let first = tollgate_runtime::random::<u64>() / 2;
        let search = move || challenge.search(first..first + NONCES_AT_ONCE);
        if let Ok(Some(proof)) = tollgate_runtime::spawn_blocking(search).await {
            return proof;
        }
    }
}
