//! Ways to a [`Chain`] within one process, from 127.0.0.1.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::sleep;
use tollgate_protocol::Refusal;
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_uplink::{Route, Uplink};

use super::Chain;

/// Each way takes time, so that calls interleave and can be cut off on either side of the log.
const ONE_WAY: Duration = Duration::from_millis(2);

/// What a way to the ledger does with one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Passes it on, and its answer back.
    Answer,
    /// Loses it on its way there.
    LoseRequest,
    /// Passes it on, and loses its answer.
    LoseAnswer,
    /// Says that no note was ever paid for.
    HideNotes,
    /// Keeps it out of the log, and says so.
    Deny,
    /// Refuses it as one too many.
    Busy,
}

impl Chain {
    /// A node's uplink to it, as to one validator.
    pub fn uplink(self: &Arc<Self>) -> Uplink {
        self.uplink_with(|_| Fate::Answer)
    }

    /// The same, over a way that gives each request its fate.
    pub fn uplink_with(
        self: &Arc<Self>,
        fate: impl Fn(&Request) -> Fate + Send + Sync + 'static,
    ) -> Uplink {
        self.uplink_over(vec![Arc::new(Way { chain: self.clone(), fate: Box::new(fate) })])
    }

    /// The same, over any routes.
    pub fn uplink_over(&self, routes: Vec<Arc<dyn Route>>) -> Uplink {
        let uplink = Uplink::new(self.network().clone(), routes);
        uplink.set_validators([Authority::validator_key().id()]);
        uplink
    }
}

/// A way that takes no time.
#[async_trait]
impl Route for Chain {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        if self.is_cut.load(SeqCst) {
            return Err(RpcError::Unreachable);
        }
        let reply = self.reply(decode(&request)?, Ipv4Addr::LOCALHOST.into()).await;
        Ok(rpc::encode(&reply).into())
    }
}

struct Way {
    chain: Arc<Chain>,
    fate: Box<dyn Fn(&Request) -> Fate + Send + Sync>,
}

#[async_trait]
impl Route for Way {
    async fn exchange(&self, bytes: Bytes) -> Result<Bytes, RpcError> {
        let request = decode(&bytes)?;
        sleep(ONE_WAY).await;
        let fate = (self.fate)(&request);
        let say = |reply: Reply| rpc::encode(&reply).into();
        let answer = match (fate, request) {
            (Fate::LoseRequest, _) => return Err(RpcError::Unreachable),
            (Fate::Busy, _) => return Err(RpcError::Busy),
            (Fate::Deny, _) => say(Err(RpcError::NotAdmitted(Refusal::Malformed))),
            (Fate::HideNotes, Request::Mint(_, asked)) => {
                say(Ok(Response::Minted(vec![None; asked.len()])))
            }
            (Fate::HideNotes, Request::Withdraw(_)) => {
                match rpc::decode_reply(&self.chain.exchange(bytes).await?) {
                    Ok(Ok(Response::Withdrawn(proof, _))) => {
                        say(Ok(Response::Withdrawn(proof, Vec::new())))
                    }
                    _ => return Err(RpcError::Unreachable),
                }
            }
            _ => self.chain.exchange(bytes).await?,
        };
        sleep(ONE_WAY).await;
        if fate == Fate::LoseAnswer { Err(RpcError::Unreachable) } else { Ok(answer) }
    }
}

fn decode(request: &[u8]) -> Result<Request, RpcError> {
    rpc::decode_request(request).map_err(|error| RpcError::Malformed(error.to_string()))
}
