//! Reaching a relay that is behind NAT, with WebRTC's ICE and any reachable relay as the go-between.
//!
//! ```text
//!   caller                 meeting point                 relay behind NAT
//!     │                          │◀──────── Standby ──────────│   once, and kept open
//!     │── STUN: which port? ────▶│                            │
//!     │── Call ─────────────────▶│──────── Ring ─────────────▶│
//!     │                          │◀─── STUN: which port? ─────│
//!     │◀──────────────── port ───│◀─────── PickUp ────────────│
//!     │◀═══════════ ICE checks, both ways at once ═══════════▶│
//!     │════════════ QUIC, with one stream in it ═════════════▶│   then the usual tunnel
//! ```
//!
//! Nobody names an address, only a port. The meeting point says where the caller is, and the contact
//! says where the relay is, so neither can be turned on a third party. A call must prove that the
//! caller knows the relay's knock, or knowing a meeting point would reveal all who stand by there.

#[allow(clippy::disallowed_types, reason = "quinn hands its controllers its own time")]
mod congestion;
mod ice;
mod quic;
mod socket;
pub mod stun;

use std::io;
use std::net::{IpAddr, SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::net::UdpSocket;
use tollgate_protocol::{
    BridgeSecret, Contact, Digest, RelayId, Rendezvous, Signature, Statement, codec,
};
use tollgate_runtime::net;

use crate::monitor::Socket;
use crate::tls::{Identity, Pinned};
use crate::wire::{self, Binding};
use crate::{Link, Transport, TunnelError};

/// The body of a `POST` to [`wire::CALL_PATH`]. The answer is the relay's port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    /// Who is wanted.
    pub relay: RelayId,
    /// The caller's port, as seen from outside.
    pub port: u16,
    /// Makes this call's ICE credentials its own.
    pub nonce: u128,
    /// Shows that the caller knows the relay's knock.
    pub ticket: Digest,
}

impl Call {
    /// Whether the caller knew this knock.
    pub fn knows(&self, bridge_secret: BridgeSecret) -> bool {
        self.ticket == ticket(bridge_secret, self.nonce)
    }
}

/// What a relay says on its stream to [`wire::STANDBY_PATH`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToMeeting {
    /// First, who it is, with its signature over [`OnCall`].
    Standby(RelayId, Signature),
    /// Its port for the call with this number.
    PickUp(u64, u16),
    /// Keeps the NAT's mapping alive.
    Ping,
}

/// What the meeting point says back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FromMeeting {
    /// Answers [`ToMeeting::Standby`] and [`ToMeeting::Ping`].
    Ready,
    /// A numbered call, and where it comes from.
    Ring(u64, Call, IpAddr),
}

/// A relay's word that this connection is the one to ring it on.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct OnCall(pub Binding);

impl Statement for OnCall {
    const DOMAIN: &'static str = "tollgate/standby/1";
}

/// The body of a `POST` to [`wire::CALLBACK_PATH`]: connect to this port of mine, and find this relay.
pub type Callback = (u16, Digest, BridgeSecret);

/// A UDP socket that is ready for one call.
#[derive(Debug)]
pub struct Hole {
    socket: UdpSocket,
    /// Its port, as seen from outside.
    pub port: u16,
}

impl Hole {
    /// Opens a socket, and asks the meeting point what its port looks like. With no answer it guesses
    /// that the port is unchanged, as most routers leave it.
    pub async fn open(meeting: Rendezvous, source: Option<IpAddr>) -> io::Result<Self> {
        let socket = bind_toward(meeting.address, source).await?;
        let seen = stun::ask(&socket, meeting).await;
        Ok(Self { port: seen.unwrap_or(socket.local_addr()?).port(), socket })
    }

    /// Answers a call.
    pub async fn answer(
        self,
        call: &Call,
        caller: IpAddr,
        identity: &Identity,
    ) -> io::Result<impl Socket + use<>> {
        let caller = SocketAddr::new(caller, call.port);
        ice::punch(&self.socket, ice::Side::Relay, caller, identity.bridge_secret, call.nonce)
            .await?;
        quic::accept(self.socket, identity).await
    }
}

/// A UDP socket on the local address that leads to `peer`.
pub async fn bind_toward(peer: SocketAddr, source: Option<IpAddr>) -> io::Result<UdpSocket> {
    let local = match source.filter(|source| source.is_ipv4() == peer.is_ipv4()) {
        Some(source) => source,
        None => net::local_ip_towards(peer)?,
    };
    net::bind_udp(SocketAddr::new(local, 0)).await
}

pub(crate) async fn call(
    contact: &Contact,
    meeting: Rendezvous,
    source: Option<IpAddr>,
) -> Result<Box<dyn Transport>, TunnelError> {
    let unreachable = |error: &dyn std::error::Error| TunnelError::Unreachable(error.to_string());
    let (link, hole) = tokio::join!(Link::meet(meeting, source), Hole::open(meeting, source));
    let Hole { socket, port } = hole.map_err(|it| unreachable(&it))?;
    let nonce = tollgate_runtime::random();
    let call =
        Call { relay: contact.relay, port, nonce, ticket: ticket(contact.bridge_secret, nonce) };
    let answer = link?.exchange(wire::CALL_PATH, codec::encode(&call).into()).await;
    let port = codec::decode(&answer.map_err(|it| unreachable(&it))?, size_of::<u16>())?;
    let connect = async {
        let relay = SocketAddr::new(contact.address.ip(), port);
        let relay =
            ice::punch(&socket, ice::Side::Caller, relay, contact.bridge_secret, nonce).await?;
        quic::connect(
            socket,
            relay,
            Pinned { pin: contact.pin, bridge_secret: Some(contact.bridge_secret) },
        )
        .await
    };
    Ok(Box::new(connect.await.map_err(|it| unreachable(&it))?))
}

fn ticket(bridge_secret: BridgeSecret, nonce: u128) -> Digest {
    Digest::of("tollgate/ticket/1", &(bridge_secret, nonce))
}
