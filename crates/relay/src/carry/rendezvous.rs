//! Being the meeting point for relays behind NAT. [`tollgate_transport::punch`] has the protocol.
//!
//! It passes on a few dozen bytes for each call and is not paid, so everything here is rationed.

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use h2::RecvStream;
use h2::server::SendResponse;
use http::Response;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;
use tollgate_limit::connections::ConnectionCap;
use tollgate_protocol::{BridgeSecret, RelayId, Role, codec};
use tollgate_runtime::net::{self, TcpStream};
use tollgate_transport::punch::{Call, Callback, FromMeeting, OnCall, ToMeeting, stun};
use tollgate_transport::wire::{self, Deframer};
use tollgate_transport::{Denial, poll_drained, tls};
use tollgate_uplink::Uplink;

use super::LedgerProxy;
use super::server::{Peer, read_body};
use crate::Config;
use crate::status::Status;

/// Five times a fair share, if only one relay in fifty can be reached.
const MAX_STANDBYS: usize = 256;
/// For each of them. One who has been pushed out is forgotten a moment later, so more may be ringing.
const MAX_CALLERS: usize = 128;
const MAX_RINGING: usize = 2 * MAX_CALLERS;
const PATIENCE: Duration = Duration::from_secs(4);
const SILENCE: Duration = Duration::from_secs(75);
const LONGEST_REQUEST: usize = 256;
/// What a call costs of its connection's ration of requests.
const CALL_COST: f64 = 20.0;

type Ringing = (Call, IpAddr, oneshot::Sender<u16>);

/// The relays that stand by here, and who is calling each.
#[derive(Default)]
struct Switchboard(Mutex<HashMap<RelayId, (mpsc::Sender<Ringing>, ConnectionCap)>>);

/// Tells callers how their UDP ports look, on the same port number as the relay's TCP.
pub(crate) async fn reflect(bridge_secret: BridgeSecret, address: SocketAddr) {
    let Ok(socket) = net::bind_udp(address).await else {
        return tracing::warn!(
            "UDP port {} is taken, so this relay is a poor meeting point",
            address.port()
        );
    };
    let mut datagram = [0; stun::LONGEST_MESSAGE];
    loop {
        if let Ok((size, from)) = socket.recv_from(&mut datagram).await
            && let Some(answer) = stun::answer(&datagram[..size], from, bridge_secret)
        {
            let _ = socket.send_to(&answer, from).await;
        }
    }
}

/// Serves relays behind NAT, and their callers.
pub(crate) struct Rendezvous {
    config: Arc<Config>,
    uplink: Uplink,
    ledger: Arc<LedgerProxy>,
    status: watch::Receiver<Status>,
    switchboard: Switchboard,
}

impl Rendezvous {
    pub fn new(
        config: Arc<Config>,
        uplink: Uplink,
        ledger: Arc<LedgerProxy>,
        status: watch::Receiver<Status>,
    ) -> Self {
        Self { config, uplink, ledger, status, switchboard: Switchboard::default() }
    }

    /// Rings a relay for a caller, and brings back its port.
    pub(super) async fn call(&self, peer: &Peer, body: RecvStream) -> Result<Vec<u8>, Denial> {
        let call: Call = admit(peer, body).await?;
        let line = self.switchboard.0.lock().get(&call.relay).cloned();
        let (pick_up, port) = oneshot::channel();
        let ringing = (call, peer.address.to_canonical(), pick_up);
        let (line, callers) = line.filter(|(line, _)| !line.is_closed()).ok_or(Denial::Refused)?;
        let spot = callers.enter(peer.address);
        line.try_send(ringing).map_err(|_| Denial::Busy)?;
        let port = spot.during(timeout(PATIENCE, port)).await.ok_or(Denial::Busy)?;
        let port = port.map_err(|_| Denial::TimedOut)?;
        Ok(codec::encode(&port.map_err(|_| Denial::Refused)?))
    }

    /// Tries the asker's own door, and no other.
    pub(super) async fn call_back(&self, peer: &Peer, body: RecvStream) -> Result<Vec<u8>, Denial> {
        let (port, pin, bridge_secret): Callback = admit(peer, body).await?;
        let door = SocketAddr::new(peer.address.to_canonical(), port);
        let config = &self.config;
        if !config.exit.may_contact(door.ip()) {
            return Err(Denial::Forbidden);
        }
        let greeting = async {
            let stream = TcpStream::connect(door, config.source).await.ok()?;
            tls::connect_to_relay(stream, pin, bridge_secret).await.ok()
        };
        let greeted = timeout(PATIENCE / 2, greeting).await.ok().flatten();
        greeted.map(|_| Vec::new()).ok_or(Denial::Refused)
    }

    /// Keeps a relay on call, for as long as its stream lasts.
    pub(super) async fn stand_by(
        &self,
        peer: &Peer,
        mut receive: RecvStream,
        mut respond: SendResponse<Bytes>,
    ) -> Option<()> {
        let mut messages = Deframer::default();
        let mut send = respond.send_response(Response::new(()), false).ok()?;
        let mut hear =
            async || tollgate_transport::next_message(&mut messages, &mut receive).await.ok();
        let ToMeeting::Standby(id, signature) = timeout(PATIENCE, hear()).await.ok()?? else {
            return None;
        };
        id.key().verify(self.uplink.network().id(), &OnCall(peer.binding), &signature).ok()?;
        if !self.is_bonded(peer, id).await {
            return None;
        }
        let mut calls = self.switchboard.join(id)?;

        let (mut ringing, mut rung) = (HashMap::<u64, oneshot::Sender<u16>>::new(), 0);
        let mut word = Some(FromMeeting::Ready);
        let mut status = self.status.clone();
        loop {
            if let Some(word) = word {
                timeout(PATIENCE, poll_fn(|cx| poll_drained(&mut send, cx))).await.ok()?.ok()?;
                send.send_data(wire::frame(&word), false).ok()?;
            }
            word = tokio::select! {
                message = timeout(SILENCE, hear()) => match message.ok()?? {
                    ToMeeting::PickUp(number, port) => {
                        let _ = ringing.remove(&number).map(|caller| caller.send(port));
                        None
                    }
                    ToMeeting::Ping => Some(FromMeeting::Ready),
                    ToMeeting::Standby(..) => return None,
                },
                call = calls.recv() => {
                    let (call, from, pick_up) = call?;
                    ringing.retain(|_, caller| !caller.is_closed());
                    (ringing.len() < MAX_RINGING).then(|| {
                        rung += 1;
                        ringing.insert(rung, pick_up);
                        FromMeeting::Ring(rung, call, from)
                    })
                }
                _ = status.wait_for(|status| status.drain_reason.is_some()) => return None,
            };
        }
    }

    /// Keys are free and places are not, so a place takes a stake. Without the ledger, all are believed.
    async fn is_bonded(&self, peer: &Peer, id: RelayId) -> bool {
        if !self.ledger.admit(peer) {
            return false;
        }
        let account = timeout(PATIENCE / 2, self.uplink.account(id.account())).await.ok();
        account
            .and_then(Result::ok)
            .is_none_or(|account| account.bonds.iter().any(|bond| bond.role == Role::Relay))
    }
}

impl Switchboard {
    /// A relay's newer connection replaces its older.
    fn join(&self, relay: RelayId) -> Option<mpsc::Receiver<Ringing>> {
        let mut lines = self.0.lock();
        let (line, calls) = mpsc::channel(MAX_RINGING);
        lines.retain(|id, (line, _)| *id != relay && !line.is_closed());
        (lines.len() < MAX_STANDBYS)
            .then(|| lines.insert(relay, (line, ConnectionCap::new(MAX_CALLERS))))?;
        Some(calls)
    }
}

async fn admit<T: BorshDeserialize>(peer: &Peer, body: RecvStream) -> Result<T, Denial> {
    if !peer.requests.lock().is_open(peer.age()) {
        return Err(Denial::Busy);
    }
    peer.requests.lock().charge(CALL_COST);
    codec::decode(&read_body(body, LONGEST_REQUEST).await?, LONGEST_REQUEST)
        .map_err(|_| Denial::BadTarget)
}
