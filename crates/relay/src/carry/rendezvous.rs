//! The rendezvous (signalling) service for relays behind NAT. [`tollgate_transport::punch`] has the protocol.
//!
//! It passes on a few dozen bytes for each call and is not paid, so everything here is rate-limited.

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use borsh::BorshDeserializeBounded;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;
use tollgate_limit::connections::ConnectionCap;
use tollgate_protocol::{RelayId, Role, codec};
use tollgate_runtime::net::TcpStream;
use tollgate_transport::punch::{
    Callback, FromRendezvous, PunchAnswer, PunchRequest, Registration, ToRendezvous,
};
use tollgate_transport::wire::{self, Deframer};
use tollgate_transport::{Denial, RawStream, tls};
use tollgate_uplink::Uplink;

use super::server::{Peer, read_body};
use super::{AddressGuard, LedgerProxy};
use crate::Config;
use crate::budget::Budget;
use crate::status::Status;
use crate::timers;

/// Five times a fair share, if only one relay in fifty can be reached.
const MAX_STANDBYS: usize = 256;
/// For each standby relay. An evicted caller is forgotten a moment later, so more offers may be pending.
const MAX_CALLERS: usize = 128;
const MAX_PENDING_OFFERS: usize = 2 * MAX_CALLERS;
const LONGEST_REQUEST: usize = 256;
/// What a call costs of its connection's rate limit on requests.
const CALL_COST: f64 = 20.0;

/// A call, the caller's address, and where to send the callee's answer.
type Offer = (PunchRequest, IpAddr, oneshot::Sender<PunchAnswer>);

/// The relays that stand by here, and who is calling each.
#[derive(Default)]
struct StandbyTable(Mutex<HashMap<RelayId, (mpsc::Sender<Offer>, ConnectionCap)>>);

/// Serves relays behind NAT, and their callers.
pub(crate) struct RendezvousService {
    config: Arc<Config>,
    guard: Arc<AddressGuard>,
    uplink: Uplink,
    ledger: Arc<LedgerProxy>,
    status: watch::Receiver<Status>,
    standbys: StandbyTable,
    callbacks: ConnectionCap,
}

impl RendezvousService {
    pub fn new(
        config: Arc<Config>,
        guard: Arc<AddressGuard>,
        uplink: Uplink,
        ledger: Arc<LedgerProxy>,
        status: watch::Receiver<Status>,
    ) -> Self {
        let callbacks = ConnectionCap::new(Budget::CALLBACKS);
        Self { config, guard, uplink, ledger, status, standbys: StandbyTable::default(), callbacks }
    }

    /// Passes a caller's offer to a relay, and returns that relay's answer.
    pub(super) async fn call(&self, peer: &Peer, body: RawStream) -> Result<Vec<u8>, Denial> {
        let call: PunchRequest = admit(peer, body).await?;
        let standby = self.standbys.0.lock().get(&call.relay).cloned();
        let (answer, answered) = oneshot::channel();
        let offer = (call, peer.address.to_canonical(), answer);
        let (offers, callers) =
            standby.filter(|(offers, _)| !offers.is_closed()).ok_or(Denial::Refused)?;
        let permit = callers.enter(peer.address);
        offers.try_send(offer).map_err(|_| Denial::Busy)?;
        let answer =
            permit.during(timeout(timers::RENDEZVOUS_STEP, answered)).await.ok_or(Denial::Busy)?;
        let answer = answer.map_err(|_| Denial::TimedOut)?;
        Ok(codec::encode(&answer.map_err(|_| Denial::Refused)?))
    }

    /// Tries the asker's own port, and no other.
    pub(super) async fn call_back(&self, peer: &Peer, body: RawStream) -> Result<Vec<u8>, Denial> {
        let (port, server): Callback = admit(peer, body).await?;
        let address = SocketAddr::new(peer.address.to_canonical(), port);
        self.guard.check(address.ip()).await?;
        let handshake = async {
            let stream = TcpStream::connect(address, self.config.source).await.ok()?;
            tls::connect(stream, server).await.ok()
        };
        let permit = self.callbacks.enter(peer.address);
        let connected = permit
            .during(timeout(timers::RENDEZVOUS_STEP / 2, handshake))
            .await
            .ok_or(Denial::Busy)?;
        let connected = connected.ok().flatten();
        connected.map(|_| Vec::new()).ok_or(Denial::Refused)
    }

    /// Keeps a relay on call, for as long as its stream lasts.
    pub(super) async fn stand_by(&self, peer: &Peer, stream: RawStream) -> Option<()> {
        let mut messages = Deframer::default();
        stream.grant();
        let mut next_message =
            async || tollgate_transport::next_message(&mut messages, &stream).await.ok();
        let ToRendezvous::Register(id, signature) =
            timeout(timers::RENDEZVOUS_STEP, next_message()).await.ok()??
        else {
            return None;
        };
        id.key()
            .verify(self.uplink.network().id(), &Registration(peer.binding), &signature)
            .ok()?;
        if !self.is_bonded(peer, id).await {
            return None;
        }
        let mut calls = self.standbys.join(id)?;

        let mut pending = HashMap::<u64, oneshot::Sender<PunchAnswer>>::new();
        let mut last_number = 0;
        let mut outgoing = Some(FromRendezvous::Ready);
        let mut status = self.status.clone();
        loop {
            if let Some(outgoing) = outgoing {
                timeout(timers::RENDEZVOUS_STEP, poll_fn(|cx| stream.poll_room(cx)))
                    .await
                    .ok()?
                    .ok()?;
                stream.write(wire::frame(&outgoing));
            }
            outgoing = tokio::select! {
                message = timeout(timers::SILENT_STANDBY, next_message()) => match message.ok()?? {
                    ToRendezvous::Answer(number, answer) => {
                        if let Some(caller) = pending.remove(&number) {
                            let _ = caller.send(answer);
                        }
                        None
                    }
                    ToRendezvous::Ping => Some(FromRendezvous::Ready),
                    ToRendezvous::Register(..) => return None,
                },
                call = calls.recv() => {
                    let (call, from, answer) = call?;
                    pending.retain(|_, caller| !caller.is_closed());
                    if pending.len() < MAX_PENDING_OFFERS {
                        last_number += 1;
                        pending.insert(last_number, answer);
                        Some(FromRendezvous::Offer(last_number, call, from))
                    } else {
                        None
                    }
                }
                _ = status.wait_for(|status| status.drain_reason.is_some()) => return None,
            };
        }
    }

    /// Keys are free and standby slots are not, so a slot takes a stake. Without the ledger, all are believed.
    async fn is_bonded(&self, peer: &Peer, id: RelayId) -> bool {
        if !self.ledger.admit(peer) {
            return false;
        }
        let account =
            timeout(timers::RENDEZVOUS_STEP / 2, self.uplink.account(id.account())).await.ok();
        account
            .and_then(Result::ok)
            .is_none_or(|account| account.bonds.iter().any(|bond| bond.role == Role::Relay))
    }
}

impl StandbyTable {
    /// A relay's newer connection replaces its older.
    fn join(&self, relay: RelayId) -> Option<mpsc::Receiver<Offer>> {
        let mut standbys = self.0.lock();
        let (offers, calls) = mpsc::channel(MAX_PENDING_OFFERS);
        standbys.retain(|id, (offers, _)| *id != relay && !offers.is_closed());
        if standbys.len() >= MAX_STANDBYS {
            return None;
        }
        standbys.insert(relay, (offers, ConnectionCap::new(MAX_CALLERS)));
        Some(calls)
    }
}

async fn admit<T: BorshDeserializeBounded>(peer: &Peer, body: RawStream) -> Result<T, Denial> {
    if !peer.requests.lock().is_open(peer.age()) {
        return Err(Denial::Busy);
    }
    peer.requests.lock().charge(CALL_COST);
    codec::decode(&read_body(body, LONGEST_REQUEST).await?, LONGEST_REQUEST)
        .map_err(|_| Denial::BadTarget)
}
