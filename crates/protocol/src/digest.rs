//! Hashes, each under a domain so that one kind of thing cannot pass for another.

use borsh::BorshSerialize;

use crate::codec;

byte_string! {
    /// A BLAKE3 hash.
    Digest, 32
}

impl Digest {
    /// Stands where there is nothing to hash yet.
    pub const ZERO: Self = Self([0; 32]);

    /// The hash of a value's encoding under a domain.
    pub fn of<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Self {
        // One contiguous input lets BLAKE3 use its wide paths, which many small writes would not.
        Self(blake3::hash(&codec::encode(&(domain, value))).into())
    }

    /// Its first bytes, where fewer are enough.
    pub fn prefix<const N: usize>(self) -> [u8; N] {
        const { assert!(N <= size_of::<Self>()) };
        std::array::from_fn(|place| self.0[place])
    }
}
