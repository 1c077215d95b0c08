//! The one binary encoding: [Borsh](https://borsh.io), where each value has exactly one form.

use borsh::{BorshDeserialize, BorshSerialize};

/// Encodes a value.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    // Left to itself, Borsh reserves a kilobyte for each of the millions of receipts that are checked.
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or(0));
    value.serialize(&mut bytes).expect("no message has 2^32 items, and memory takes any write");
    bytes
}

/// Decodes exactly one value from at most `limit` bytes.
///
/// A declared length reserves no more than a page before its items arrive, so the memory used is
/// a small multiple of the input.
pub fn decode<T: BorshDeserialize>(bytes: &[u8], limit: usize) -> Result<T, DecodeError> {
    if bytes.len() > limit {
        return Err(DecodeError::Oversized { size: bytes.len(), limit });
    }
    borsh::from_slice(bytes).map_err(|error| DecodeError::Malformed(error.to_string()))
}

/// Why bytes were not a message.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum DecodeError {
    #[error("oversized message: {size} bytes, where the limit is {limit}")]
    Oversized { size: usize, limit: usize },
    #[error("malformed message: {0}")]
    Malformed(String),
    #[error("the message is of version {0}, which this program does not speak")]
    Version(u8),
}

/// Text that should have been a key, digest or signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected {digits} hexadecimal digits")]
pub struct NotHex {
    pub(crate) digits: usize,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trailing_bytes_are_malformed() {
        assert!(matches!(decode::<u8>(&[1, 2], 10), Err(DecodeError::Malformed(_))));
    }

    #[test]
    fn a_huge_declared_length_is_malformed_and_reserves_nothing() {
        assert!(matches!(decode::<Vec<[u8; 4096]>>(&[255; 8], 10), Err(DecodeError::Malformed(_))));
    }

    #[test]
    fn the_limit_is_checked_before_the_content() {
        assert_eq!(decode::<u64>(&[0; 8], 7), Err(DecodeError::Oversized { size: 8, limit: 7 }));
    }
}
