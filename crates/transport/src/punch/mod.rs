//! Reaching a relay that is behind NAT, with WebRTC's ICE and any reachable relay as the go-between.
//!
//! ```text
//!   caller                rendezvous relay               relay behind NAT
//!     │                          │◀──────── Register ─────────│   once, and kept open
//!     │── STUN: which port? ────▶│                            │
//!     │── PunchRequest ─────────▶│──────── Offer ────────────▶│
//!     │                          │◀─── STUN: which port? ─────│
//!     │◀──────────────── port ───│◀─────── Answer ────────────│
//!     │◀═══════════ ICE checks, both ways at once ═══════════▶│
//!     │════════════ QUIC, with one stream in it ═════════════▶│   then the usual tunnel
//! ```
//!
//! Every datagram is masked, so an observer sees neither STUN nor QUIC.
//!
//! A call must prove that the caller knows the relay's bridge secret, or knowing a rendezvous relay would
//! reveal all who are registered there. A first hop calls for clients, who may make up both the contact
//! and its rendezvous, so it takes the care of a [`Forwarder`].

#[allow(clippy::disallowed_types, reason = "quinn hands its controllers its own time")]
mod congestion;
mod datagram;
mod ice;
mod quic;
mod socket;
pub mod stun;
mod window;

use std::io;
use std::net::{IpAddr, SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::net::UdpSocket;
use tollgate_protocol::{
    BridgeSecret, Contact, Digest, IpPrefix, NetworkId, RelayId, Rendezvous, Sighting, Signature,
    Signed, Statement, ValidatorId,
};
use tollgate_runtime::net;
use tollgate_session::wire::Binding;

pub use self::window::WindowPool;
use crate::io::Transport;
use crate::monitor::Socket;
use crate::tls::{ServerInfo, TlsIdentity};

/// The body of a [`Call`](tollgate_session::wire::Request::Call). It gets a [`PunchAnswer`].
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub struct PunchRequest {
    /// Who is wanted.
    pub relay: RelayId,
    /// The caller's port, as seen from outside.
    pub port: u16,
    /// Makes this call's ICE credentials its own.
    pub nonce: u128,
    /// Shows that the caller knows the relay's bridge secret.
    pub proof: Digest,
}

impl PunchRequest {
    /// Whether the caller knew this bridge secret.
    pub fn knows(&self, bridge_secret: BridgeSecret) -> bool {
        self.proof == proof(bridge_secret, self.nonce)
    }
}

/// How a relay behind NAT takes a call.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub struct PunchAnswer {
    /// Its port, as seen from outside.
    pub port: u16,
    /// Its signature over this [`Acceptance`].
    pub signature: Signature,
    /// Validators' word for its address.
    pub sightings: Vec<Signed<Sighting>>,
}

/// A relay's word that it awaits this call at this port.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct Acceptance(pub PunchRequest, pub u16);

impl Statement for Acceptance {
    const DOMAIN: &'static str = "tollgate/acceptance/1";
}

/// What a relay needs to call other relays for its clients.
///
/// It sends no datagram to a rendezvous that has not shaken hands as a relay, nor to a port whose
/// owner has not asked for it. The sighting that vouches for an address may be old, so checks are also
/// rate-limited.
pub struct Forwarder<'a> {
    /// The relay's network.
    pub network: NetworkId,
    /// Whose word it takes for an address.
    pub validators: Vec<ValidatorId>,
    /// All that next hops can make it buffer.
    pub windows: &'a WindowPool,
    /// Whether a check may go unasked to the next hop's address.
    pub may_check: &'a (dyn Fn() -> bool + Sync),
}

impl Forwarder<'_> {
    /// Whether the relay that is called gave this answer, and validators have seen it at this address.
    pub(crate) async fn may_punch(
        &self,
        request: PunchRequest,
        answer: PunchAnswer,
        address: IpAddr,
    ) -> bool {
        let network = self.network;
        let validators = self.validators.clone();
        let sighting = Sighting { relay: request.relay, address: IpPrefix::of(address) };
        let check = move || {
            let acceptance = Acceptance(request, answer.port);
            request.relay.key().verify(network, &acceptance, &answer.signature).is_ok()
                && sighting.is_among(&answer.sightings, network, &validators)
        };
        tollgate_runtime::spawn_blocking(check).await.unwrap_or(false)
    }
}

/// What a relay says on its [`Standby`](tollgate_session::wire::Request::Standby) stream.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub enum ToRendezvous {
    /// First, who it is, with its signature over [`Registration`].
    Register(RelayId, Signature),
    /// It takes the call with this number.
    Answer(u64, PunchAnswer),
    /// Keeps the NAT's mapping alive.
    Ping,
}

/// What the rendezvous relay says back.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub enum FromRendezvous {
    /// Answers [`ToRendezvous::Register`] and [`ToRendezvous::Ping`].
    Ready,
    /// A numbered call, and where it comes from.
    Offer(u64, PunchRequest, IpAddr),
}

/// A relay's word that this connection is the one to send it offers on.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct Registration(pub Binding);

impl Statement for Registration {
    const DOMAIN: &'static str = "tollgate/standby/1";
}

/// The body of a [`Callback`](tollgate_session::wire::Request::Callback): connect to this port of mine, and find this relay.
pub type Callback = (u16, ServerInfo);

/// A UDP socket that is ready for one call.
#[derive(Debug)]
pub struct PunchSocket {
    socket: UdpSocket,
    /// Its port, as seen from outside.
    pub port: u16,
}

impl PunchSocket {
    /// Opens a socket, and asks the rendezvous relay what its port looks like. With no answer it guesses
    /// that the port is unchanged, as most routers leave it.
    pub async fn open(rendezvous: Rendezvous, source: Option<IpAddr>) -> io::Result<Self> {
        let socket = bind_toward(rendezvous.address, source).await?;
        let seen = stun::ask(&socket, rendezvous).await;
        Ok(Self { port: seen.unwrap_or(socket.local_addr()?).port(), socket })
    }

    /// A request that the relay answer at this socket.
    pub(crate) fn request(&self, contact: &Contact) -> PunchRequest {
        let nonce = tollgate_runtime::random();
        let proof = proof(contact.bridge_secret, nonce);
        PunchRequest { relay: contact.relay, port: self.port, nonce, proof }
    }

    /// Calls the relay, which has answered the request with this port.
    pub(crate) async fn call(
        self,
        request: &PunchRequest,
        contact: &Contact,
        port: u16,
        forwarder: Option<&Forwarder<'_>>,
    ) -> io::Result<impl Transport + use<>> {
        let may_check = || forwarder.is_none_or(|forwarder| (forwarder.may_check)());
        let pool = forwarder.map(|forwarder| forwarder.windows);
        let relay = SocketAddr::new(contact.address.ip(), port);
        let secret = contact.bridge_secret;
        let relay =
            ice::punch(&self.socket, ice::Side::Caller, relay, secret, request.nonce, may_check)
                .await?;
        quic::connect(self.socket, relay, contact.into(), pool).await
    }

    /// Answers a call. Only the rendezvous vouches for `caller`, so each check that is sent there
    /// unasked needs `may_check`'s leave, but for one short one that opens the NAT.
    pub async fn answer(
        self,
        call: &PunchRequest,
        caller: IpAddr,
        identity: &TlsIdentity,
        pool: &WindowPool,
        may_check: &(dyn Fn() -> bool + Sync),
    ) -> io::Result<impl Socket + use<>> {
        let caller = SocketAddr::new(caller, call.port);
        ice::punch(
            &self.socket,
            ice::Side::Relay,
            caller,
            identity.info.bridge_secret,
            call.nonce,
            may_check,
        )
        .await?;
        quic::accept(self.socket, identity, pool).await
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

fn proof(bridge_secret: BridgeSecret, nonce: u128) -> Digest {
    Digest::of("tollgate/ticket/1", &(bridge_secret, nonce))
}
