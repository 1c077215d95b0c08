//! QUIC's long headers and numbers (RFC 9000, sections 16 and 17).

use quinn_proto::VarInt;
use quinn_proto::coding::Codec;

pub(super) const VERSION: [u8; 4] = [0, 0, 0, 1];
const LONG: u8 = 0x80;
pub(super) const FIXED: u8 = 0x40;
const LONGEST_ID: usize = 20;

/// What a packet with a long header is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names are QUIC's")]
pub enum Kind {
    Initial,
    ZeroRtt,
    Handshake,
    Retry,
    VersionNegotiation,
}

/// What anyone can read of a packet with a long header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LongHeader {
    /// Its type.
    pub kind: Kind,
    /// Its receiver's connection id.
    pub destination: Vec<u8>,
    /// Its sender's.
    pub source: Vec<u8>,
    /// Where its packet number begins, or whatever follows the ids if it has none.
    pub number_at: usize,
    /// Where it ends. Another packet may follow.
    pub end: usize,
}

/// Whether this begins as a packet with a short header does.
pub fn is_short(packet: &[u8]) -> bool {
    packet.first().is_some_and(|first| first & (LONG | FIXED) == FIXED)
}

impl LongHeader {
    /// Reads the first packet's, if it is of QUIC version 1.
    pub fn read(datagram: &[u8]) -> Option<Self> {
        let (&first, rest) = datagram.split_first().filter(|(first, _)| *first & LONG != 0)?;
        let (&version, mut rest) = rest.split_first_chunk()?;
        let kinds = [Kind::Initial, Kind::ZeroRtt, Kind::Handshake, Kind::Retry];
        let kind = match version {
            [0, 0, 0, 0] => Kind::VersionNegotiation,
            VERSION => kinds[usize::from(first >> 4 & 3)],
            _ => return None,
        };
        let destination = take_id(&mut rest)?;
        let source = take_id(&mut rest)?;
        if kind == Kind::Initial {
            let _token = take_counted(&mut rest)?;
        }
        let length = match kind {
            Kind::Retry | Kind::VersionNegotiation => std::mem::take(&mut rest).len(),
            _ => take_counted(&mut rest)?.len(),
        };
        let end = datagram.len() - rest.len();
        Some(Self { kind, destination, source, number_at: end - length, end })
    }

    /// Begins a packet whose number has `number_bytes`. Its length is to follow.
    pub(super) fn begin(kind: Kind, number_bytes: usize, ids: [&[u8]; 2], token: &[u8]) -> Vec<u8> {
        let mut header = vec![LONG | FIXED | (kind as u8) << 4 | (number_bytes as u8 - 1)];
        header.extend(VERSION);
        for id in ids {
            put_counted(&mut header, id);
        }
        if kind == Kind::Initial {
            put_counted(&mut header, token);
        }
        header
    }
}

fn take_id(bytes: &mut &[u8]) -> Option<Vec<u8>> {
    let length = usize::from(*bytes.split_off_first()?);
    Some(bytes.split_off(..length).filter(|_| length <= LONGEST_ID)?.to_vec())
}

pub(super) fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    VarInt::decode(bytes).ok().map(VarInt::into_inner)
}

pub(super) fn take_counted<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(take_varint(bytes)?).ok()?;
    bytes.split_off(..length)
}

pub(super) fn put_varint(out: &mut Vec<u8>, number: u64) {
    VarInt::from_u64(number).expect("it has at most 62 bits").encode(out);
}

pub(super) fn put_counted(out: &mut Vec<u8>, bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}
