//! Values as text that survives being pasted in a chat: a prefix, then a version, the value and a
//! checksum in URL-safe Base64.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Digest, codec};

/// Why some text is not an invitation or a gift.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadLink {
    #[error("that is not the right kind of link: it should begin with `{0}`")]
    Prefix(&'static str),
    #[error("damaged link: part of it is missing or was changed; copy all of it again")]
    Damaged,
    #[error("the link is of version {0}, which this program does not read; update Tollgate")]
    Version(u8),
}

pub(crate) fn encode(prefix: &str, value: &impl BorshSerialize) -> String {
    let mut bytes = codec::encode(&(VERSION, value));
    bytes.extend(checksum(&bytes));
    format!("{prefix}{}", URL_SAFE_NO_PAD.encode(bytes))
}

pub(crate) fn decode<T: BorshDeserialize>(prefix: &'static str, text: &str) -> Result<T, BadLink> {
    // Chat programs and mail wrap long lines.
    let text: String = text.split_whitespace().flat_map(str::chars).take(LONGEST).collect();
    let text = text.strip_prefix(prefix).ok_or(BadLink::Prefix(prefix))?;
    let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| BadLink::Damaged)?;
    let whole = bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum);
    match whole.and_then(|(body, _)| body.split_first()).ok_or(BadLink::Damaged)? {
        (&VERSION, value) => codec::decode(value, LONGEST).map_err(|_| BadLink::Damaged),
        (&version, _) => Err(BadLink::Version(version)),
    }
}

const VERSION: u8 = 1;
const LONGEST: usize = 4096;

fn checksum(bytes: &[u8]) -> [u8; 4] {
    Digest::of("tollgate/link/1", bytes).prefix()
}
