//! What is said inside the tunnel.
//!
//! | Request | Purpose |
//! | --- | --- |
//! | `POST` [`SESSION_PATH`] | [`FromClient`] and [`FromRelay`] messages, each after a 4-byte length |
//! | `POST` [`LEDGER_PATH`] | One ledger request, forwarded |
//! | `POST` [`CENSUS_PATH`] | A sink's messages, answered with the bytes that it counts |
//! | `CONNECT host:port` | A metered stream; with [`CONTACT_HEADER`], to another relay; with [`UDP_HEADER`], of datagrams |
//! | `POST` [`STANDBY_PATH`], [`CALL_PATH`], [`CALLBACK_PATH`] | For relays behind NAT: see the tunnel crate's `punch` |
//!
//! A request that is turned down has a [`Denial`] as its status.
//!
//! A later protocol version only adds messages. The relay names its newest in [`VERSION_HEADER`], and
//! the client then uses only what both know. The client never names its own, so a relay sends a later
//! message only to a client that has used one. Nothing outside TLS depends on either's version.

use std::marker::PhantomData;
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes, BytesMut};
use http::StatusCode;
use tollgate_protocol::codec::{self, DecodeError};
use tollgate_protocol::{
    ByteCount, ChannelId, Contact, Delivery, PriorityClaim, Proof, Receipt, Signature, Signed,
    Statement, Version,
};

/// The control stream.
pub const SESSION_PATH: &str = "/v5/session";
/// On the answer to [`SESSION_PATH`], the newest protocol version that the relay knows.
pub const VERSION_HEADER: &str = "version";
/// Forwards a request to the validators.
pub const LEDGER_PATH: &str = "/v1/ledger";
/// Keeps a relay that is behind NAT on call.
pub const STANDBY_PATH: &str = "/v2/standby";
/// Passes a call on to such a relay.
pub const CALL_PATH: &str = "/v2/call";
/// Tries to connect to the asker, to see whether anyone can.
pub const CALLBACK_PATH: &str = "/v1/callback";
/// A prober's stream in a census.
pub const CENSUS_PATH: &str = "/v1/census";
/// On a `CONNECT`, the [`Contact`] of the relay that is said to be there, in hexadecimal.
pub const CONTACT_HEADER: &str = "next-hop";
/// On a `CONNECT`, says that the destination is a UDP port. The stream then carries [`datagram`]s.
pub const UDP_HEADER: &str = "udp";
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
/// The largest HTTP/2 frame that a client takes. Each frame is one write to the relay's socket, which
/// the kernel cuts into units of just under 64 KiB and paces one by one. With its header and TLS's, a
/// frame of this size fills two. One of 128 KiB leaves a third with almost nothing, at half as much CPU again.
pub const FRAME_BYTES: u32 = 127 << 10;

/// Where a stream goes.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "a target lives only while its stream is opened")]
pub enum Target {
    /// The open internet, which only an exit will reach.
    Host {
        /// A name, which the relay resolves, or an address.
        host: String,
        /// The TCP port.
        port: u16,
    },
    /// The same, over UDP.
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
    /// What a `CONNECT` asks for.
    pub fn of<Body>(request: &http::Request<Body>) -> Result<Self, Denial> {
        let parse = || match request.headers().get(CONTACT_HEADER) {
            Some(contact) => {
                codec::decode(&hex::decode(contact).ok()?, MAX_MESSAGE_BYTES).ok().map(Self::Relay)
            }
            None => {
                let host = request.uri().host()?.trim_matches(['[', ']']).to_owned();
                let port = request.uri().port_u16()?;
                if request.headers().contains_key(UDP_HEADER) {
                    return Some(Self::Datagrams { host, port });
                }
                Some(Self::Host { host, port })
            }
        };
        parse().ok_or(Denial::BadTarget)
    }
}

impl From<SocketAddr> for Target {
    fn from(address: SocketAddr) -> Self {
        Self::Host { host: address.ip().to_string(), port: address.port() }
    }
}

/// The answer that opens a control stream. Its version is two hexadecimal digits, which HPACK's Huffman
/// code (RFC 7541, appendix B) always packs into two bytes. So its length is the same in every release.
pub fn session_answer(newest: Version) -> http::Response<()> {
    let answer = http::Response::builder().header(VERSION_HEADER, hex::encode([newest.0]));
    answer.body(()).expect("hexadecimal digits are a valid header")
}

/// The newest version that both a relay, by its [`session_answer`], and a client that knows `own` speak.
pub fn common_version<Body>(answer: &http::Response<Body>, own: Version) -> Version {
    let header = answer.headers().get(VERSION_HEADER);
    let named = header.and_then(|digits| hex::FromHex::from_hex(digits).ok());
    named.map_or(Version::FIRST, |[newest]: [u8; 1]| Version(newest)).clamp(Version::FIRST, own)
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
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
    /// Asks how far this stream's upload has come.
    Track(u32),
}

/// A channel's credentials.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    /// More than one only when a channel runs out and its successor begins.
    pub receipts: Vec<Receipt>,
    /// What the application took from each stream since the last payment. It earns no credit, and
    /// only steers the credit to the streams that are being read.
    pub taken: Vec<(u32, ByteCount)>,
}

/// What a relay says on the control stream.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
    /// This stream's destination has gone. Its end or its reset says so only after the rest of its download.
    Gone(u32),
    /// All of this stream's upload has left, and its end, so a reset would cut none of it. It is said
    /// before a pong, of streams that are still open.
    UploadEnded(u32),
    /// Answers each [`FromClient::Track`], in order, with how much has been passed on. It is `None` once
    /// no more will be: the upload's end has left, or its stream or its destination has gone.
    Tracked(Option<ByteCount>),
}

/// Asks for a [`FromClient::Yield`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revoke {
    /// Which channel.
    pub channel: ChannelId,
    /// A newer connection has it, so this one should get another when it can. If both did, copies
    /// of one wallet would spend the same notes, and share the next channel too.
    pub superseded: bool,
}

/// The relay's evidence for the total from which a channel resumes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Highest {
    /// It knows of no more than the client said.
    AsOffered,
    /// The client has forgotten that it signed this.
    Signed(Receipt),
    /// Both have forgotten, and the ledger has not.
    Saved(Box<Proof>),
}

/// Why a relay will not take a channel. The connection stays open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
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

impl Denial {
    const ALL: [Self; 10] = [
        Self::BadTarget,
        Self::Unpaid,
        Self::Forbidden,
        Self::NotAnExit,
        Self::NoSuchHost,
        Self::Oversized,
        Self::Busy,
        Self::Refused,
        Self::Resting,
        Self::TimedOut,
    ];

    /// How it is sent.
    pub fn status(self) -> StatusCode {
        match self {
            Self::BadTarget => StatusCode::UNPROCESSABLE_ENTITY,
            Self::Unpaid => StatusCode::PAYMENT_REQUIRED,
            Self::Forbidden => StatusCode::FORBIDDEN,
            Self::NotAnExit => StatusCode::MISDIRECTED_REQUEST,
            Self::NoSuchHost => StatusCode::GONE,
            Self::Oversized => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Busy => StatusCode::TOO_MANY_REQUESTS,
            Self::Refused => StatusCode::BAD_GATEWAY,
            Self::Resting => StatusCode::SERVICE_UNAVAILABLE,
            Self::TimedOut => StatusCode::GATEWAY_TIMEOUT,
        }
    }

    /// The denial that a status stands for, if any does.
    pub fn from_status(status: StatusCode) -> Option<Self> {
        Self::ALL.into_iter().find(|denial| denial.status() == status)
    }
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

impl<T: BorshDeserialize> Deframer<T> {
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
    fn a_session_speaks_the_older_ends_version() {
        for (relay, client, common) in [(2, 3, 2), (3, 2, 2), (3, 3, 3), (255, 17, 17), (0, 3, 2)] {
            let answer = session_answer(Version(relay));
            assert_eq!(answer.headers()[VERSION_HEADER].len(), 2);
            assert_eq!(common_version(&answer, Version(client)), Version(common));
        }
    }

    #[test]
    fn each_denial_has_a_status_of_its_own() {
        for denial in Denial::ALL {
            assert_eq!(Denial::from_status(denial.status()), Some(denial));
        }
    }
}
