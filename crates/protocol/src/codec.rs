//! The one binary encoding: [Borsh](https://borsh.io), where each value has exactly one form.

use borsh::{BorshDeserialize, BorshDeserializeBounded, BorshSerialize, Budget};

/// Encodes a value.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    // Left to itself, Borsh reserves a kilobyte for each of the millions of receipts that are checked.
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or(0));
    value.serialize(&mut bytes).expect("no message has 2^32 items, and memory takes any write");
    bytes
}

/// Decodes exactly one value from at most `limit` bytes that anyone may have sent. It refuses one that would take
/// more than [`most_memory`], before it has taken that.
pub fn decode<T: BorshDeserializeBounded>(bytes: &[u8], limit: usize) -> Result<T, DecodeError> {
    decode_and_weigh(bytes, limit).map(|(value, _)| value)
}

/// The same, with the bytes of memory that the value holds beyond its own size.
pub fn decode_and_weigh<T: BorshDeserializeBounded>(
    bytes: &[u8],
    limit: usize,
) -> Result<(T, usize), DecodeError> {
    if bytes.len() > limit {
        return Err(DecodeError::Oversized { size: bytes.len(), limit });
    }
    let mut budget = Budget::from_bytes(most_memory(bytes.len()));
    let value = borsh::from_slice_bounded(bytes, &mut budget).map_err(DecodeError::malformed)?;
    Ok((value, budget.used_bytes() - size_of::<T>()))
}

/// Decodes exactly one value that this node has stored. Its memory is not bounded, so whatever was written opens.
pub fn decode_stored<T: BorshDeserialize>(bytes: &[u8]) -> Result<T, DecodeError> {
    borsh::from_slice(bytes).map_err(DecodeError::malformed)
}

/// The most memory that a message of this length may decode to. No honest one needs more.
pub const fn most_memory(length: usize) -> usize {
    /// A query's 1,024 answers, each of which may be a `None` of 1 byte.
    const FOR_ANY_MESSAGE: usize = 256 << 10;
    // The densest honest message is a piece of measurements: each prober's number of 4 bytes becomes a key of 32.
    let dense = length.saturating_mul(16);
    // No piece takes over 64 MiB more than that. Longer messages hold keys, signatures and plain bytes.
    let long = length.saturating_mul(3).saturating_add(64 << 20);
    FOR_ANY_MESSAGE.saturating_add(if dense < long { dense } else { long })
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

impl DecodeError {
    fn malformed(error: std::io::Error) -> Self {
        Self::Malformed(error.to_string())
    }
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
    fn a_long_list_of_absent_items_is_refused_though_a_querys_answer_is_not() {
        let absent = |count| encode(&vec![None::<[u8; 200]>; count]);
        let decoded = |bytes: &[u8]| decode_and_weigh::<Vec<Option<[u8; 200]>>>(bytes, bytes.len());
        assert_eq!(decoded(&absent(1024)).map(|(_, memory)| memory), Ok(1024 * 201));
        assert!(matches!(decoded(&absent(100_000)), Err(DecodeError::Malformed(_))));
        assert_eq!(decode_stored(&absent(100_000)), Ok(vec![None::<[u8; 200]>; 100_000]));
    }

    #[test]
    fn the_limit_is_checked_before_the_content() {
        assert_eq!(decode::<u64>(&[0; 8], 7), Err(DecodeError::Oversized { size: 8, limit: 7 }));
    }
}
