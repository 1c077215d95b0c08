//! The route through a relay, which forwards requests that it can neither read nor alter.
//!
//! [`GatewayKey`] describes the encryption. The relay picks the validator, and cannot tell whether
//! that one lies. So this route checks each answer, and has the relay skip to the next validator.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::{Certified, Digest, Epoch, GatewayKey, Genesis, Network, Transaction};

use crate::{Route, work};

/// Seals every request before it goes over the route to a relay.
pub struct Oblivious<Relay> {
    relay: Relay,
    keys: GatewayKeys,
}

/// The newest gateway key that any relay has shown. Clones share it.
#[derive(Clone)]
pub struct GatewayKeys {
    network: Network,
    known: Arc<Mutex<Known>>,
}

#[derive(Default)]
struct Known {
    key: Option<GatewayKey>,
    /// The latest that any certificate has named. A validator that has left may know older keys.
    epoch: Epoch,
}

impl GatewayKeys {
    /// None yet.
    pub fn new(network: Network) -> Self {
        Self { network, known: Arc::default() }
    }

    /// Wraps a route that carries bytes to a relay's ledger service.
    pub fn through<Relay: Route>(&self, relay: Relay) -> Oblivious<Relay> {
        Oblivious { relay, keys: self.clone() }
    }

    /// Takes up a key, if it is genuine and current.
    pub fn learn(&self, key: &Certified<GatewayKey>) {
        let Ok(key) = key.verify(&self.network) else { return };
        let mut known = self.known.lock();
        if key.is_current(known.epoch) {
            *known = Known { key: Some(key.clone()), epoch: known.epoch.max(key.from) };
        }
    }

    /// Takes no key from before this epoch, which the ledger is known to have reached.
    pub fn observe(&self, epoch: Epoch) {
        let mut known = self.known.lock();
        known.epoch = known.epoch.max(epoch);
    }

    /// The latest that it knows of, for the next start.
    pub fn epoch(&self) -> Epoch {
        self.known.lock().epoch
    }

    fn current(&self) -> Option<GatewayKey> {
        let known = self.known.lock();
        known.key.clone().filter(|key| key.is_current(known.epoch))
    }

    /// Whether a response's certificate holds, and its outcome is that of the transaction sent.
    /// Other kinds of response are left to the uplink.
    fn check(&self, response: &Response, transaction: Option<Digest>) -> bool {
        let checkpoint = match (response, transaction) {
            (Response::Proof(proof), _) => match proof.verify(&self.network) {
                Ok((outcome, block)) if Some(outcome.transaction) == transaction => Some(block),
                _ => None,
            },
            (Response::Tip(tip), None) => tip.verify(&self.network).ok(),
            (_, transaction) => return transaction.is_none(),
        };
        let Some(checkpoint) = checkpoint else { return false };
        self.observe(checkpoint.epoch);
        true
    }
}

impl<Relay: Route> Oblivious<Relay> {
    async fn ask_relay(&self, request: &Request) -> Reply {
        let reply = self.relay.exchange(rpc::encode(request).into()).await?;
        match rpc::decode_reply(&reply) {
            // Validators seal their refusals, so the relay has made these up.
            Ok(Err(RpcError::NotAdmitted(_) | RpcError::NotFound)) | Err(_) => {
                Err(RpcError::Unreachable)
            }
            Ok(reply) => reply,
        }
    }

    async fn fetch_key(&self) -> Result<GatewayKey, RpcError> {
        if let Response::GatewayKey(key) = self.ask_relay(&Request::GatewayKey).await? {
            self.keys.learn(&key);
        }
        self.keys.current().ok_or(RpcError::Unreachable)
    }

    /// One validator's encoded reply, which is empty if what came back does not open.
    async fn ask_validator(&self, request: Bytes, skip: u8) -> Result<Bytes, RpcError> {
        let send = async |key: GatewayKey| {
            let (sealed, opener) = key.seal(&request, skip).ok_or(RpcError::Unreachable)?;
            Ok(match self.ask_relay(&Request::Sealed(sealed)).await? {
                Response::Sealed(ciphertext) => opener.open(&ciphertext).unwrap_or_default().into(),
                _ => Bytes::new(),
            })
        };
        if let Some(key) = self.keys.current() {
            match send(key).await {
                Err(RpcError::StaleKey) => {}
                reply => return reply,
            }
        }
        send(self.fetch_key().await?).await
    }

    /// Asks one validator after another, from the one `first` places on, until an answer holds.
    async fn ask_from(&self, first: u8, request: Bytes) -> Result<Bytes, RpcError> {
        let transaction = match rpc::decode_request(&request) {
            // The relay answers this itself, and the network's identity is the hash of the answer.
            Ok(Request::Network) => return self.relay.exchange(request).await,
            Ok(request) => request.transaction().map(Transaction::digest),
            Err(error) => return Err(RpcError::Malformed(error.to_string())),
        };
        let mut denial = None;
        for skip in first..Genesis::MAX_VALIDATORS as u8 {
            let send = |request| self.ask_validator(request, skip);
            let reply = match work::send_and_pay(request.clone(), send).await {
                Ok(reply) => reply,
                Err(RpcError::WorkRequired(_)) => continue,
                Err(error) => return Err(denial.unwrap_or(error)),
            };
            match rpc::decode_reply(&reply) {
                Ok(Ok(response)) if self.keys.check(&response, transaction) => return Ok(reply),
                Ok(Err(error)) => denial = Some(error),
                Ok(Ok(_)) | Err(_) => {}
            }
        }
        Err(denial.unwrap_or(RpcError::Unreachable))
    }
}

#[async_trait]
impl<Relay: Route> Route for Oblivious<Relay> {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        self.ask_from(0, request).await
    }

    async fn exchange_after(&self, skip: u8, request: Bytes) -> Option<Result<Bytes, RpcError>> {
        Some(self.ask_from(skip, request).await)
    }
}
