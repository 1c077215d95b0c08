//! The encrypted part of the server's first flight, cut into records of the cover site's sizes.
//!
//! ```text
//! payloads, joined = mask(8 zeros | length of all: u32 | contents | zeros) | tag: 16 bytes
//! ```
//!
//! The mask and the tag are keyed with the bridge secret and both hellos as they were on the wire.
//! So a change to any message of the handshake ends it, as in any TLS: a connection that survived a
//! flipped bit in its filler would give itself away. Secrecy and the server's identity do not depend
//! on this layer, since the contents are rustls's own encrypted records.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::io::AsyncRead;
use tollgate_protocol::{BridgeSecret, Digest, codec};

use super::records::{APPLICATION_DATA, HEADER_BYTES, counted, read_encrypted};
use crate::mask::{is_equal, mask};
use crate::padding::Padding;

/// More than any chain of certificates that a browser would take.
pub const MOST_BYTES: usize = 64 << 10;
/// Every encrypted record has at least a tag and a content type.
pub const SHORTEST_RECORD: usize = 17;
const PREFIX_BYTES: usize = 12;
const TAG_BYTES: usize = 16;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct Contents {
    pub padding: Padding,
    /// All that rustls wrote after its `ServerHello`.
    pub records: Vec<u8>,
}

/// The key to one handshake's flight.
pub struct FlightKey(Digest);

impl FlightKey {
    pub fn new(secret: BridgeSecret, client_hello: &[u8], server_hello: &[u8]) -> Self {
        Self(Digest::of("tollgate/flight/1", &(secret, client_hello, server_hello)))
    }

    /// Records of these sizes. If they cannot hold the contents, the last one is longer.
    pub fn seal(&self, contents: &Contents, sizes: &[u16]) -> Vec<u8> {
        let contents = codec::encode(contents);
        let mut sizes = sizes.to_vec();
        let room: usize = sizes.iter().map(|size| usize::from(*size)).sum();
        let total = room.max(PREFIX_BYTES + contents.len() + TAG_BYTES);
        let last = sizes.pop().unwrap_or(0);
        sizes.push(last + (total - room) as u16);

        let mut joined = [&[0; 8][..], &(total as u32).to_le_bytes(), &contents].concat();
        joined.resize(total - TAG_BYTES, 0);
        mask(&self.0, &[], &mut joined);
        joined.extend(self.tag(&sizes, &joined));

        let mut records = Vec::new();
        let mut rest = &joined[..];
        for size in sizes {
            let (payload, later) = rest.split_at(size.into());
            rest = later;
            records.extend(APPLICATION_DATA);
            records.extend(counted(payload));
        }
        records
    }

    /// Reads a sealed flight. A server that lacks the key is found out by its first record.
    pub async fn open(&self, from: &mut (impl AsyncRead + Unpin)) -> io::Result<Contents> {
        let foreign = || io::Error::new(io::ErrorKind::InvalidData, "it lacks the relay's secret");
        let mut sizes = Vec::new();
        let mut joined = Vec::new();
        loop {
            let record = read_encrypted(from).await?;
            let payload = &record[HEADER_BYTES..];
            if !record.starts_with(&APPLICATION_DATA) || payload.len() < SHORTEST_RECORD {
                return Err(foreign());
            }
            sizes.push(payload.len() as u16);
            joined.extend(payload);
            if joined.len() >= self.announced_length(&joined).ok_or_else(foreign)? {
                break;
            }
        }
        let tag = joined.split_off(joined.len() - TAG_BYTES);
        if !is_equal(&tag, &self.tag(&sizes, &joined)) {
            return Err(foreign());
        }
        mask(&self.0, &[], &mut joined);
        Contents::deserialize(&mut joined.get(PREFIX_BYTES..).ok_or_else(foreign)?)
    }

    fn announced_length(&self, joined: &[u8]) -> Option<usize> {
        let mut prefix = *joined.first_chunk::<PREFIX_BYTES>()?;
        mask(&self.0, &[], &mut prefix);
        let length = u32::from_le_bytes(prefix.strip_prefix(&[0; 8])?.try_into().ok()?) as usize;
        (length <= MOST_BYTES).then_some(length)
    }

    fn tag(&self, sizes: &[u16], masked: &[u8]) -> [u8; TAG_BYTES] {
        Digest::of("tollgate/flight-tag/1", &(self.0, sizes, masked)).prefix()
    }
}
