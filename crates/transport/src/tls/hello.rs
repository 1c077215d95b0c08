//! Reads and writes TLS's two plaintext messages (RFC 8446, section 4.1).

use super::records::{HEADER_BYTES, counted};

/// The first record from a client claims to be of TLS 1.0.
pub const FIRST_RECORD: [u8; 3] = [22, 3, 1];
pub const HANDSHAKE: [u8; 3] = [22, 3, 3];
pub const CLIENT_HELLO: u8 = 1;
pub const SERVER_HELLO: u8 = 2;
/// After a hello's type, length, version and random.
const SESSION_ID_AT: usize = 4 + 2 + 32;

pub const SUPPORTED_VERSIONS: u16 = 0x2b;
pub const KEY_SHARE: u16 = 0x33;
pub const X25519: u16 = 0x1d;
pub const X25519_MLKEM768: u16 = 0x11ec;

/// An extension's type and body. A key share has the same form, with its group as the type.
pub type Extension = (u16, Vec<u8>);

/// A `ClientHello` of TLS 1.3 in middlebox compatibility mode, in one record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientHello {
    pub random: [u8; 32],
    pub session_id: [u8; 32],
    pub suites: Vec<u8>,
    pub extensions: Vec<Extension>,
}

/// The parts of a [`ClientHello`] that the key exchange depends on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientShares {
    pub random: [u8; 32],
    pub hybrid: Vec<u8>,
    pub x25519: Vec<u8>,
}

impl ClientHello {
    pub fn encode(&self) -> Vec<u8> {
        let no_compression = [1, 0];
        let rest = [&counted(&self.suites), &no_compression[..], &encode_list(&self.extensions)];
        encode_hello(FIRST_RECORD, CLIENT_HELLO, self.random, self.session_id, &rest.concat())
    }

    /// Inside QUIC there is no record and no session id.
    pub fn encode_for_quic(&self) -> Vec<u8> {
        let mut message = self.encode().split_off(HEADER_BYTES);
        message.splice(SESSION_ID_AT..=SESSION_ID_AT + 32, [0]);
        [&message[..2], &counted(&message[4..])].concat()
    }

    /// It accepts only what [`Self::encode`] writes, so no two records give the same hello.
    pub fn decode(record: &[u8]) -> Option<Self> {
        let (random, session_id, mut rest) = decode_hello(record)?;
        let suites = take_counted(&mut rest)?.to_vec();
        let extensions = decode_list(rest.get(2..)?)?;
        Some(Self { random, session_id, suites, extensions })
            .filter(|hello| hello.encode() == record)
    }

    pub fn shares(&self) -> Option<ClientShares> {
        let shares = decode_list(find(&self.extensions, KEY_SHARE)?)?;
        Some(ClientShares {
            random: self.random,
            hybrid: find(&shares, X25519_MLKEM768)?.to_vec(),
            x25519: find(&shares, X25519)?.to_vec(),
        })
    }
}

/// A `ServerHello` of TLS 1.3 that resumes no session, in one record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerHello {
    pub random: [u8; 32],
    pub session_id: [u8; 32],
    pub suite: u16,
    pub share: Extension,
    /// Its two extensions come in an order that tells TLS libraries apart.
    pub has_version_first: bool,
}

impl ServerHello {
    pub fn encode(&self) -> Vec<u8> {
        let mut extensions =
            [(KEY_SHARE, encode_extension(&self.share)), (SUPPORTED_VERSIONS, vec![3, 4])];
        if self.has_version_first {
            extensions.reverse();
        }
        let no_compression = [0];
        let rest = [&self.suite.to_be_bytes(), &no_compression[..], &encode_list(&extensions)];
        encode_hello(HANDSHAKE, SERVER_HELLO, self.random, self.session_id, &rest.concat())
    }

    pub fn decode_from_quic(message: &[u8]) -> Option<Self> {
        let (start, rest) = message.split_at_checked(SESSION_ID_AT)?;
        let rest = rest.strip_prefix(&[0])?;
        Self::decode(&encode_hello(HANDSHAKE, start[0], *start.last_chunk()?, [0; 32], rest))
    }

    /// It accepts only what [`Self::encode`] writes.
    pub fn decode(record: &[u8]) -> Option<Self> {
        let (random, session_id, mut rest) = decode_hello(record)?;
        let suite = take_u16(&mut rest)?;
        let extensions = decode_list(rest.get(1..)?)?;
        let share = take_extension(&mut find(&extensions, KEY_SHARE)?)?;
        let has_version_first = extensions[0].0 == SUPPORTED_VERSIONS;
        Some(Self { random, session_id, suite, share, has_version_first })
            .filter(|hello| hello.encode() == record)
    }
}

pub fn encode_list(list: &[Extension]) -> Vec<u8> {
    counted(&list.iter().flat_map(encode_extension).collect::<Vec<_>>())
}

pub fn decode_list(mut bytes: &[u8]) -> Option<Vec<Extension>> {
    let mut rest = take_counted(&mut bytes)?;
    let mut list = Vec::new();
    while !rest.is_empty() {
        list.push(take_extension(&mut rest)?);
    }
    Some(list)
}

fn encode_hello(header: [u8; 3], kind: u8, random: [u8; 32], id: [u8; 32], rest: &[u8]) -> Vec<u8> {
    let body = [&[3, 3][..], &random, &[32], &id, rest].concat();
    let message = [&[kind, 0][..], &counted(&body)].concat();
    [&header[..], &counted(&message)].concat()
}

/// The random, the session id and what follows them.
fn decode_hello(record: &[u8]) -> Option<([u8; 32], [u8; 32], &[u8])> {
    const MESSAGE_HEADER_AND_VERSION: usize = 4 + 2;
    let body = record.get(HEADER_BYTES + MESSAGE_HEADER_AND_VERSION..)?;
    let (random, rest) = body.split_first_chunk()?;
    let (session_id, rest) = rest.get(1..)?.split_first_chunk()?;
    Some((*random, *session_id, rest))
}

fn encode_extension((kind, body): &Extension) -> Vec<u8> {
    [&kind.to_be_bytes()[..], &counted(body)].concat()
}

fn find(list: &[Extension], wanted: u16) -> Option<&[u8]> {
    list.iter().find(|(kind, _)| *kind == wanted).map(|(_, body)| &body[..])
}

fn take_extension(bytes: &mut &[u8]) -> Option<Extension> {
    Some((take_u16(bytes)?, take_counted(bytes)?.to_vec()))
}

fn take_counted<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::from(take_u16(bytes)?);
    bytes.split_off(..length)
}

fn take_u16(bytes: &mut &[u8]) -> Option<u16> {
    Some(u16::from_be_bytes(bytes.split_off(..2)?.try_into().ok()?))
}
