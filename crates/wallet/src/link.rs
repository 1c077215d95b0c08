//! Values as text that survives a messenger: a prefix, then a version, the value and a checksum in
//! Base58, which has no character that is taken for markup or punctuation.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use num_bigint::BigUint;
use tollgate_protocol::{Digest, codec};

/// Why some text is not an invitation or a gift.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadLink {
    #[error("that is not the right kind of link: it should begin with `{0}`")]
    Prefix(&'static str),
    #[error(
        "that is not the right kind of link: it should begin with `tollgate-gift:` or `tollgate:`. A volunteer's link \
         is for `tollgate relay init`"
    )]
    NoGiftOrInvitation,
    #[error("damaged link: part of it is missing or was changed; copy all of it again")]
    Damaged,
    #[error("the link is of version {0}, which this program does not read; update Tollgate")]
    Version(u8),
    #[error("that has more than one link; give them one at a time")]
    Several,
}

pub(crate) fn encode(prefix: &str, value: &impl BorshSerialize) -> String {
    let mut bytes = codec::encode(&(VERSION, value));
    bytes.extend(checksum(&bytes));
    // `bs58` divides byte by byte, and this word by word. The version rules out a leading zero.
    let digits = BigUint::from_bytes_be(&bytes).to_radix_be(58).into_iter();
    prefix.chars().chain(digits.map(|digit| char::from(BASE58[usize::from(digit)]))).collect()
}

/// Finds a link anywhere in a message, whatever was put around it or inside it: line breaks, quote
/// marks, direction marks, or a capital letter at its start.
pub(crate) fn decode<T: BorshDeserializeBounded>(
    prefix: &'static str,
    text: &str,
) -> Result<T, BadLink> {
    // What is not ASCII may be inside the link, or be all that parts it from the next word.
    let spaced = text.chars().map(|character| if character.is_ascii() { character } else { ' ' });
    find(prefix, text.chars().filter(char::is_ascii))
        .or_else(|failure| find(prefix, spaced).map_err(|_| failure))
}

/// Where a prefix is in a text. The places at which it is only a word, as in a copied chat, come last.
pub(crate) fn starts(prefix: &str, text: &str) -> Vec<usize> {
    let mut starts =
        Vec::from_iter(text.to_ascii_lowercase().match_indices(prefix).map(|(start, _)| start));
    starts.sort_by_cached_key(|start| opening(&text[*start..]).is_none());
    starts
}

/// The first digits of what begins with a prefix, if they are too many for a word.
pub(crate) fn opening(text: &str) -> Option<&str> {
    const DIGITS: usize = 20;
    let digits = text.split_once(':')?.1.get(..DIGITS)?;
    digits.bytes().all(|digit| BASE58.contains(&digit)).then_some(digits)
}

fn find<T: BorshDeserializeBounded>(
    prefix: &'static str,
    ascii: impl Iterator<Item = char>,
) -> Result<T, BadLink> {
    let text: String = ascii.collect();
    let mut failure = BadLink::Prefix(prefix);
    for start in starts(prefix, &text).into_iter().take(MAX_PREFIXES) {
        failure = BadLink::Damaged;
        let pieces = text[start + prefix.len()..text.len().min(start + LONGEST)]
            .split(|c: char| !c.is_ascii_alphanumeric());
        // Nothing marks the link's end, so its pieces are joined until the checksum holds.
        let mut digits = String::new();
        for piece in pieces.filter(|piece| !piece.is_empty()).take(MAX_PIECES) {
            digits.push_str(piece);
            let Ok(bytes) = bs58::decode(&digits).into_vec() else { break };
            let whole = bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum);
            match whole.and_then(|(body, _)| body.split_first()) {
                Some((&VERSION, value)) => {
                    return codec::decode(value, LONGEST).map_err(|_| BadLink::Damaged);
                }
                Some((&version, _)) => return Err(BadLink::Version(version)),
                None => {}
            }
        }
    }
    Err(failure)
}

const VERSION: u8 = 2;
const BASE58: &[u8; 58] = b"123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz";
/// Decoding Base58 takes time in the square of the length, so the search is bounded three ways.
const LONGEST: usize = 4096;
const MAX_PREFIXES: usize = 3;
const MAX_PIECES: usize = 64;

fn checksum(bytes: &[u8]) -> [u8; 4] {
    Digest::of("tollgate/link/1", bytes).prefix()
}
