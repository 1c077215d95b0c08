//! What is said inside the tunnel.
//!
//! Each stream begins with a [`Request`] and has an [`Answer`]. A session's control stream then carries
//! [`FromClient`] and [`FromRelay`] messages, each after a 4-byte length.
//!
//! A later protocol version only adds requests and messages. The relay names its newest in each answer,
//! and the client then uses only what both know. The client never names its own, so a relay sends a later
//! message only to a client that has used one. Nothing outside TLS depends on either's version.

use std::marker::PhantomData;
use std::net::{Ipv6Addr, SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes, BytesMut};
use tollgate_protocol::codec::{self, DecodeError};
use tollgate_protocol::{
    ByteCount, ChannelId, Contact, Delivery, PriorityClaim, Proof, Receipt, Signature, Signed,
    Statement, Version,
};

/// The most that UDP can carry at once.
pub const MAX_DATAGRAM_BYTES: usize = u16::MAX as usize;
/// The longest control message.
pub const MAX_MESSAGE_BYTES: usize = 32 << 10;
/// The longest ledger request that a relay forwards.
pub const MAX_LEDGER_REQUEST_BYTES: usize = 128 << 10;
/// The longest answer that it brings back. A user needs rows, never whole tables.
pub const MAX_LEDGER_REPLY_BYTES: usize = 2 << 20;
/// The most channels with money left on one connection.
pub const MAX_CHANNELS: usize = 8;
/// The most streams on one connection.
pub const MAX_STREAMS: u32 = 256;
/// The same for a session that has attached a channel.
pub const MAX_PAID_STREAMS: u32 = 768;
/// The longest name of a destination (RFC 1035, section 2.3.4).
pub const MAX_HOST_BYTES: usize = 255;

/// What a stream is for.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
#[allow(clippy::large_enum_variant, reason = "a request lives only while its stream is opened")]
pub enum Request {
    /// On the control stream: a client's messages.
    Session,
    /// A metered stream.
    Connect(Target),
    /// One request to the validators.
    Ledger,
    /// A sink's messages in a census, answered with the bytes that it counts.
    Census,
    /// On the control stream: keeps a relay that is behind NAT on call.
    Standby,
    /// Passes a call on to such a relay.
    Call,
    /// Tries to connect to the asker, to see whether anyone can.
    Callback,
    /// Asks for a lane on UDP.
    Udp,
    /// Says, through a first hop, that the client cannot reach the relay directly.
    Complaint,
    /// Has a first hop make that complaint to this relay, for free.
    PassComplaint(Contact),
    /// The same, but the first hop only shakes hands with that relay, which shows that it is up.
    CheckRelay(Contact),
}

/// The newest protocol version that the relay knows, or why it will not do what was asked.
pub type Answer = Result<Version, Denial>;

/// Where a stream goes.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
#[allow(clippy::large_enum_variant, reason = "a target lives only while its stream is opened")]
pub enum Target {
    /// The open internet, which only an exit will reach.
    Host {
        /// A name, which the relay resolves, or an address.
        host: String,
        /// The TCP port.
        port: u16,
    },
    /// The same, over UDP. The stream carries [`datagram`]s.
    Datagrams {
        /// A name or an address.
        host: String,
        /// The UDP port.
        port: u16,
    },
    /// Another relay, for a second hop.
    Relay(Contact),
}

impl Target {
    /// Checks that its host could be a name or an address, and takes the brackets off an IPv6 one.
    pub fn checked(mut self) -> Result<Self, Denial> {
        if let Self::Host { host, .. } | Self::Datagrams { host, .. } = &mut self {
            *host = host.trim_matches(['[', ']']).to_owned();
            let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~".contains(&byte);
            let is_name = (1..=MAX_HOST_BYTES).contains(&host.len()) && host.bytes().all(is_plain);
            if !is_name && host.parse::<Ipv6Addr>().is_err() {
                return Err(Denial::BadTarget);
            }
        }
        Ok(self)
    }
}

impl From<SocketAddr> for Target {
    fn from(address: SocketAddr) -> Self {
        Self::Host { host: address.ip().to_string(), port: address.port() }
    }
}

/// A datagram as it goes in a stream: its length in two bytes, big-endian, and its payload (as in
/// RFC 4571). The length is metered too.
///
/// # Panics
/// If the payload is longer than [`MAX_DATAGRAM_BYTES`].
pub fn datagram(payload: &[u8]) -> Bytes {
    let length = u16::try_from(payload.len()).expect("UDP's own length has 16 bits");
    [&length.to_be_bytes(), payload].concat().into()
}

/// The payload of the first [`datagram`] in some bytes and what follows it, if all of it is there.
pub fn split_datagram(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    rest.split_at_checked(u16::from_be_bytes(*length).into())
}

/// A secret exported from one TLS connection. A channel's key signs it, so that whoever sees the
/// signature cannot use the channel elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Binding(pub [u8; 32]);

impl Statement for Binding {
    const DOMAIN: &'static str = "tollgate/attach/1";
}

/// What a client says on the control stream.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub enum FromClient {
    /// Offers a channel, to be used after those already attached.
    Attach(Box<Attach>),
    /// Pays.
    Payment(Payment),
    /// Gives a channel up. The relay closes it, which frees the change.
    Release(ChannelId),
    /// Asks for a [`FromRelay::Pong`], which comes after the answers to all that was said before.
    Ping,
    /// Answers a [`FromRelay::Revoke`]: nothing more is signed on this channel until it is returned.
    Yield(ChannelId),
    /// Only a prober says this, and only when its probe reads low. It has no answer.
    Priority(Signed<PriorityClaim>),
}

/// A channel's credentials.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub struct Attach {
    /// Which channel.
    pub channel: ChannelId,
    /// That the ledger has it.
    pub proof: Proof,
    /// By its key, over the connection's [`Binding`].
    pub signature: Signature,
    /// The highest total that the client remembers, in case the relay has lost it.
    pub receipt: Option<Receipt>,
}

/// New totals, and what they are for.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub struct Payment {
    /// More than one only when a channel runs out and its successor begins.
    pub receipts: Vec<Receipt>,
    /// What the application took from each stream since the last payment. It earns no credit, and
    /// only steers the credit to the streams that are being read.
    pub taken: Vec<(u32, ByteCount)>,
}

/// What a relay says on the control stream.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub enum FromRelay {
    /// Answers each [`FromClient::Attach`], in order.
    Attached(Result<Highest, Rejection>),
    /// All the client's payload that has been passed on over this connection.
    Forwarded(ByteCount),
    /// Whether streams are stuck for want of credit, which another channel would bring.
    CreditBlocked(bool),
    /// The relay is stopping: open streams may finish, and new ones should go elsewhere.
    Draining,
    /// Answers each [`FromClient::Ping`].
    Pong,
    /// The last word.
    Ended(Ending),
    /// Another copy of the wallet needs a turn with a channel.
    Revoke(Revoke),
    /// Answers each [`FromClient::Yield`], when it is this connection's turn again.
    Returned(ChannelId, Result<Highest, Rejection>),
    /// Whether its link is overloaded, so that everything may be late. It is said before any pong.
    Overloaded(bool),
    /// How much it has sent, for a client that must prove that it made a probe.
    Delivered(Signed<Delivery>),
}

/// Asks for a [`FromClient::Yield`].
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
pub struct Revoke {
    /// Which channel.
    pub channel: ChannelId,
    /// A newer connection has it, so this one should get another when it can. If both did, copies
    /// of one wallet would spend the same notes, and share the next channel too.
    pub superseded: bool,
}

/// The relay's evidence for the total from which a channel resumes.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub enum Highest {
    /// It knows of no more than the client said.
    AsOffered,
    /// The client has forgotten that it signed this.
    Signed(Receipt),
    /// Both have forgotten, and the ledger has not.
    Saved(Box<Proof>),
}

/// Why a relay will not take a channel. The connection stays open.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
    thiserror::Error,
)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Rejection {
    #[error("no quorum of this network certified the channel")]
    BadProof,
    #[error("the channel pays another relay")]
    OtherRelay,
    #[error("the channel's key did not sign for this connection")]
    NotOwner,
    #[error("the receipt that came with the channel is forged, or is over its deposit")]
    BadReceipt,
    #[error("the channel has expired")]
    Expired,
    #[error("the channel is closed or spent")]
    Closed,
    #[error("the channel is already on this connection, or too many are")]
    TooMany,
    #[error("the relay has all the users that it can serve")]
    Full,
    #[error("the relay is stopping, or is outside its hours or quota")]
    Resting,
}

/// Why a relay ended a session.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
    thiserror::Error,
)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Ending {
    #[error("a receipt's signature is forged")]
    ForgedReceipt,
    #[error("a receipt repeats the total before it")]
    ReplayedReceipt,
    #[error("a receipt is for less than the one before it")]
    FallingReceipt,
    #[error("a receipt is for more than the channel's deposit")]
    OverflowingReceipt,
    #[error("a receipt is for a channel that is not on this connection")]
    MisdirectedReceipt,
    #[error("a message is malformed")]
    MalformedMessage,
    #[error("a message is oversized")]
    OversizedMessage,
    #[error("channel {0:.12} is shared by too many newer connections")]
    Superseded(ChannelId),
    #[error("channel {0:.12} has expired or is closed")]
    Expired(ChannelId),
    #[error("the connection was idle for too long")]
    Idle,
    #[error("the relay has stopped")]
    Stopped,
}

/// Why a relay turned a request down. The connection stays open.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
    thiserror::Error,
)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Denial {
    #[error("the destination is not a host and port")]
    BadTarget,
    #[error("no channel with money left is attached")]
    Unpaid,
    #[error("its exit policy forbids that destination")]
    Forbidden,
    #[error("it is not an exit, and forwards only to other relays")]
    NotAnExit,
    #[error("the name does not resolve")]
    NoSuchHost,
    #[error("the request is too long")]
    Oversized,
    #[error("too many requests; try again shortly")]
    Busy,
    #[error("the destination refused the connection, or cannot be reached")]
    Refused,
    #[error("it is stopping, or is outside its hours or quota")]
    Resting,
    #[error("the destination did not answer in time")]
    TimedOut,
}

/// A control message with its length in front.
pub fn frame<T: BorshSerialize>(message: &T) -> Bytes {
    codec::encode(&codec::encode(message)).into()
}

/// Cuts a control stream into messages.
///
/// ```
/// use tollgate_session::wire::{self, Deframer, FromRelay};
///
/// let bytes = wire::frame(&FromRelay::Pong);
/// let mut messages = Deframer::<FromRelay>::default();
/// messages.push(&bytes[..2]);
/// assert_eq!(messages.pop(), Ok(None));
/// messages.push(&bytes[2..]);
/// assert_eq!(messages.pop(), Ok(Some(FromRelay::Pong)));
/// ```
#[derive(Debug)]
pub struct Deframer<T> {
    buffer: BytesMut,
    message: PhantomData<fn() -> T>,
}

impl<T> Default for Deframer<T> {
    fn default() -> Self {
        Self { buffer: BytesMut::new(), message: PhantomData }
    }
}

impl<T: borsh::BorshDeserializeBounded> Deframer<T> {
    /// Takes more of the stream. Call [`Self::pop`] until it is empty before pushing again.
    pub fn push(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// The next whole message. An oversized one is refused as soon as its length is known.
    pub fn pop(&mut self) -> Result<Option<T>, DecodeError> {
        let Some((length, rest)) = self.buffer.split_first_chunk() else { return Ok(None) };
        let size = u32::from_le_bytes(*length) as usize;
        if size > MAX_MESSAGE_BYTES {
            return Err(DecodeError::Oversized { size, limit: MAX_MESSAGE_BYTES });
        }
        let Some(body) = rest.get(..size) else { return Ok(None) };
        let message = codec::decode(body, MAX_MESSAGE_BYTES)?;
        self.buffer.advance(length.len() + size);
        Ok(Some(message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_survive_arriving_a_byte_at_a_time() {
        let sent = [FromRelay::Forwarded(ByteCount(7)), FromRelay::Ended(Ending::Idle)];
        let mut deframer = Deframer::<FromRelay>::default();
        let mut got = Vec::new();
        for byte in sent.iter().flat_map(frame) {
            deframer.push(&[byte]);
            got.extend(deframer.pop().unwrap());
        }
        assert_eq!(got, sent);
    }

    #[test]
    fn an_oversized_message_is_refused_before_its_body_arrives() {
        let mut deframer = Deframer::<FromClient>::default();
        deframer.push(&[255; 4]);
        assert!(matches!(deframer.pop(), Err(DecodeError::Oversized { .. })));
    }

    #[test]
    fn a_host_must_be_a_name_or_an_address() {
        let checked = |host: &str| Target::Host { host: host.into(), port: 443 }.checked();
        for host in ["example.com", "_dmarc.a-b.example.", "192.0.2.1", "::1"] {
            assert_eq!(checked(host), Ok(Target::Host { host: host.into(), port: 443 }));
        }
        assert_eq!(checked("[::1]"), checked("::1"));
        for host in ["", "a b", "user@host", "a/b", "a:1", "é", &"a".repeat(MAX_HOST_BYTES + 1)] {
            assert_eq!(checked(host), Err(Denial::BadTarget), "{host}");
        }
    }
}
