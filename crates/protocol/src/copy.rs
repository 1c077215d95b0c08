//! Encrypted copies of blocks, on their way to a witness and back.

use crate::{Digest, Statement, ValidatorId, codec};

message! {
    /// What an [`Extension`](crate::Extension) has of one block.
    pub struct OfferedCopy {
        /// Of a large block, which the witness must fetch. All honest validators name the same.
        pub parts: Vec<Digest>,
        /// A small block, and in any case the votes that made it final. Those differ between validators.
        pub sealed: Vec<u8>,
    }

    /// A piece of the copies that a witness gives back. Together the pieces encode a list of them.
    pub struct ReturnedCopies {
        /// The validator that asked for them.
        pub to: ValidatorId,
        /// The number that it drew at its start.
        pub nonce: u128,
        /// The length of the pieces before this one.
        pub offset: u64,
        /// This piece.
        pub bytes: Vec<u8>,
        /// Whether none follows.
        pub is_last: bool,
    }
}

impl Statement for ReturnedCopies {
    const DOMAIN: &'static str = "tollgate/returned-copies/1";
}

impl ReturnedCopies {
    /// The most in all the pieces: three of the largest blocks, and room to spare.
    pub const MAX_BYTES: usize = 128 << 20;
}

impl OfferedCopy {
    /// What a copy with parts begins with. Any other is only its sealed bytes.
    const TAG: [u8; 16] = *b"tollgate/parts/1";

    /// What a part is named by.
    pub fn digest_of(part: &[u8]) -> Digest {
        Digest::of("tollgate/copy-part/1", part)
    }

    /// Its bytes in an extension.
    pub fn into_bytes(self) -> Vec<u8> {
        if self.parts.is_empty() { self.sealed } else { codec::encode(&(Self::TAG, self)) }
    }

    /// Reads those back.
    pub fn from_bytes(bytes: Vec<u8>) -> Option<Self> {
        match bytes.strip_prefix(&Self::TAG) {
            Some(rest) => codec::decode(rest, rest.len()).ok(),
            None => Some(Self { parts: Vec::new(), sealed: bytes }),
        }
    }
}
