//! The route through a relay, which forwards requests that it can neither read nor alter.
//!
//! [`GatewayKey`] describes the encryption. The relay picks the validator, and cannot tell whether
//! that one lies. So this route checks each answer, and has the relay skip to the next validator.
//!
//! A validator that has left still has the keys of its time, and may run the relay. Certificates never
//! expire, so this route seals a request only while it has a recent one, which shows what key is due.
//!
//! Neither the directory nor a halt can be certified. For those, it takes the signatures of more validators than
//! there can be liars.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_platform::clock;
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::{
    Certified, Checkpoint, Digest, Epoch, GatewayKey, Genesis, Inquiry, Network, Query, Timestamp,
    Transaction, Witness,
};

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
    /// The time of the latest checkpoint.
    time: Timestamp,
    /// How far the ledger's clock has been found to be ahead of this device's.
    lead_ms: i128,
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
            known.key = Some(key.clone());
            known.epoch = known.epoch.max(key.from);
        }
    }

    /// Takes no key from before this epoch, which the ledger is known to have reached.
    pub fn observe(&self, epoch: Epoch) {
        let mut known = self.known.lock();
        known.epoch = known.epoch.max(epoch);
    }

    /// The same for a checkpoint that the caller has verified. A recent one shows that no newer key is due.
    pub fn observe_checkpoint(&self, checkpoint: &Checkpoint) {
        let mut known = self.known.lock();
        known.epoch = known.epoch.max(checkpoint.epoch);
        known.time = known.time.max(checkpoint.time);
    }

    /// The latest that it knows of, for the next start.
    pub fn epoch(&self) -> Epoch {
        self.known.lock().epoch
    }

    fn current(&self) -> Option<GatewayKey> {
        let known = self.known.lock();
        known.key.clone().filter(|key| key.era == self.network.era() && key.is_current(known.epoch))
    }

    /// Whether the latest checkpoint is within one key's life of the present.
    fn is_up_to_date(&self) -> bool {
        let known = self.known.lock();
        let age_ms = i128::from(clock::now().0) + known.lead_ms - i128::from(known.time.0);
        age_ms.unsigned_abs() <= u128::from(GatewayKey::EPOCHS * self.network.params().epoch_ms)
    }

    /// The latest checkpoint is known to be of this moment, whatever the device's clock says.
    fn set_clock(&self) {
        let mut known = self.known.lock();
        known.lead_ms = i128::from(known.time.0) - i128::from(clock::now().0);
    }

    /// Whether a response's certificate holds, and its outcome is that of the transaction sent.
    /// Other kinds of response are left to the uplink.
    fn check(&self, response: &Response, transaction: Option<Digest>) -> bool {
        let checkpoint = match (response, transaction) {
            (Response::Proof(proof) | Response::Withdrawn(proof, _), _) => {
                match proof.verify(&self.network) {
                    Ok((outcome, block)) if Some(outcome.transaction) == transaction => Some(block),
                    _ => None,
                }
            }
            (Response::Tip(tip), None) => tip.verify(&self.network).ok(),
            (_, transaction) => return transaction.is_none(),
        };
        let Some(checkpoint) = checkpoint else { return false };
        self.observe_checkpoint(checkpoint);
        true
    }
}

impl<Relay: Route> Oblivious<Relay> {
    /// Shows that the relay reaches an honest validator just now, even in a halt. Returns the latest epoch that any
    /// of those who answered claims.
    pub async fn confirm_reach(&self) -> Result<Epoch, RpcError> {
        self.attested_epoch(0).await
    }

    async fn ask_relay(&self, request: &Request) -> Reply {
        let reply = self.relay.exchange(rpc::encode(request).into()).await?;
        let era = self.keys.network.era();
        match rpc::decode_reply(&reply) {
            // Validators seal their refusals, so the relay has made these up.
            Ok(Err(RpcError::NotAdmitted(_) | RpcError::NotFound)) | Err(_) => {
                Err(RpcError::Unreachable)
            }
            // The uplink fetches the era, and asks again.
            Ok(Ok(response)) if response.era() > era => Err(RpcError::LacksEras(era)),
            Ok(reply) => reply,
        }
    }

    async fn fetch_tip(&self) -> Reply {
        let tip = self.ask_relay(&Request::Tip).await?;
        let is_genuine = matches!(tip, Response::Tip(_)) && self.keys.check(&tip, None);
        is_genuine.then_some(tip).ok_or(RpcError::Unreachable)
    }

    async fn fetch_key(&self) -> Result<GatewayKey, RpcError> {
        if let Response::GatewayKey(key) = self.ask_relay(&Request::GatewayKey).await? {
            self.keys.learn(&key);
        }
        self.keys.current().ok_or(RpcError::Unreachable)
    }

    /// One validator's encoded reply, which is empty if what came back does not open.
    async fn ask_validator(&self, request: Bytes, skip: u8) -> Result<Bytes, RpcError> {
        let proof = rpc::decode_with_proof(&request).ok().and_then(|(_, proof)| proof);
        let send = async |key: GatewayKey| {
            let (mut sealed, opener) = key.seal(&request, skip).ok_or(RpcError::Unreachable)?;
            sealed.setter = proof.map(|proof| proof.challenge.setter());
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

    /// Asks from the validator `first` places on, once the key is known not to be an old one.
    async fn ask_from(&self, first: u8, encoded: Bytes) -> Result<Bytes, RpcError> {
        let request = match rpc::decode_request(&encoded) {
            // The relay answers these itself, and the answers prove themselves.
            Ok(Request::Network | Request::Eras(_)) => return self.relay.exchange(encoded).await,
            Ok(request) => request,
            Err(error) => return Err(RpcError::Malformed(error.to_string())),
        };
        if !self.keys.is_up_to_date() {
            match (&request, self.fetch_tip().await) {
                // A halted ledger has no recent checkpoint, and none at all once its validators have restarted.
                // A relay that has moved must still be found.
                (Request::Discover(_) | Request::Inquire(_), Err(RpcError::CatchingUp)) => {
                    self.confirm_key(first).await?
                }
                (_, Err(error)) => return Err(error),
                (Request::Tip, tip) => return Ok(rpc::encode(&tip).into()),
                _ if self.keys.is_up_to_date() => {}
                (Request::Discover(_) | Request::Inquire(_), _) => self.confirm_key(first).await?,
                _ => self.challenge(first).await?,
            }
        }
        if let Request::Inquire(inquiry) = request {
            let is_confirmed = |response| {
                let Response::Attested(answer) = response else { return false };
                inquiry.is_confirmed(&self.keys.network, &answer, self.keys.epoch())
            };
            return self.ask_in_turn(first, encoded, is_confirmed).await;
        }
        let transaction = request.transaction().map(Transaction::digest);
        self.ask_in_turn(first, encoded, |response| self.keys.check(&response, transaction)).await
    }

    /// Has more validators than can be liars say that they still take the key. That needs no quorum.
    async fn confirm_key(&self, first: u8) -> Result<(), RpcError> {
        self.attested_epoch(first).await.map(drop)
    }

    async fn attested_epoch(&self, first: u8) -> Result<Epoch, RpcError> {
        let inquiry = Inquiry::new(None);
        let request = rpc::encode(&Request::Inquire(inquiry.clone().into())).into();
        let mut witnesses = Vec::new();
        let is_confirmed = |response| {
            let Response::Attested(answer) = response else { return false };
            // Whoever has an old key can put the inquiry to the sitting validators.
            let retired = GatewayKey::period(self.keys.epoch()).plus(2 * GatewayKey::EPOCHS);
            let signers = inquiry.witnesses(&self.keys.network, &answer);
            witnesses.extend(signers.into_iter().filter(|witness| witness.epoch < retired));
            Witness::are_enough(&witnesses)
        };
        self.ask_in_turn(first, request, is_confirmed).await?;
        witnesses.iter().map(|witness| witness.epoch).max().ok_or(RpcError::Unreachable)
    }

    /// The relay's checkpoint may be old, or the device's clock wrong. An empty query tells nothing to
    /// whoever opens it, and the proof of its random nonce cannot be old.
    async fn challenge(&self, first: u8) -> Result<(), RpcError> {
        let query = Transaction::query(Query::Notes(Vec::new()));
        let digest = query.digest();
        let request = rpc::encode(&Request::Submit(query)).into();
        self.ask_in_turn(first, request, |response| self.keys.check(&response, Some(digest)))
            .await?;
        self.keys.set_clock();
        Ok(())
    }

    /// Asks one validator after another until `accept` takes a response, and returns that reply.
    async fn ask_in_turn(
        &self,
        first: u8,
        request: Bytes,
        mut accept: impl FnMut(Response) -> bool,
    ) -> Result<Bytes, RpcError> {
        let mut denial = None;
        let mut skips = first..Genesis::MAX_VALIDATORS as u8;
        while let Some(skip) = skips.next() {
            let send = |request| self.ask_validator(request, skip);
            let reply = match work::send_and_pay(&self.relay, request.clone(), send).await {
                Ok(reply) => reply,
                Err(RpcError::WorkRequired(_)) => continue,
                Err(error) => return Err(denial.unwrap_or(error)),
            };
            match rpc::decode_reply(&reply).map(|reply| reply.map(&mut accept)) {
                Ok(Ok(true)) => return Ok(reply),
                // Every validator signs every note, so only a liar is further behind than the next. Two are asked on
                // average, at doubling distances, so that a run of liars is passed in the end.
                Ok(Err(RpcError::MintBehind)) if tollgate_runtime::random_range(0..2) == 0 => {
                    return Ok(reply);
                }
                Ok(Err(RpcError::MintBehind)) => {
                    denial = Some(RpcError::MintBehind);
                    skips.start += skip - first;
                }
                Ok(Err(error)) => denial = Some(error),
                Ok(Ok(false)) | Err(_) => {}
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
