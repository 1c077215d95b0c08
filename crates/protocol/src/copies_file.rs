//! The file in which a witness hands over its copies, for an export that needs no running validator.
//!
//! It has a tag, a [`CopiesHeader`], each [`FiledCopy`] behind its length, and a length of zero. A log's copies are
//! together, and in order of height.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Certified, EraProof, Head, NetworkId, ReturnedCopies, Signed, Statement, ValidatorId, codec,
};

const TAG: [u8; 17] = *b"tollgate/copies/1";

message! {
    /// A witness's word that it has cosigned no more of a log, and will not.
    pub struct FinalHead {
        /// That [log](crate::Network::log).
        pub log: NetworkId,
        /// `None` if it has cosigned nothing.
        pub head: Option<Certified<Head>>,
        /// Its disk was emptied, so it has no head and does not know what it has cosigned.
        pub has_forgotten: bool,
    }

    /// All of a witness's file but the copies.
    pub struct CopiesHeader {
        /// Its signer is the witness.
        pub last: Signed<FinalHead>,
        /// The eras that the witness knew.
        pub eras: Vec<EraProof>,
        /// The key to each log's copies, as each validator has encrypted it for itself.
        pub keys: Vec<(NetworkId, ValidatorId, Vec<u8>)>,
    }

    /// One encrypted copy. A block may have several.
    pub struct FiledCopy {
        /// The block's log.
        pub log: NetworkId,
        /// Its height.
        pub height: u64,
        /// As a validator sent it.
        pub sealed: Vec<u8>,
    }
}

impl Statement for FinalHead {
    const DOMAIN: &'static str = "tollgate/final-head/1";
}

impl CopiesHeader {
    /// Writes a whole file.
    pub fn write(
        &self,
        copies: impl IntoIterator<Item = FiledCopy>,
        mut to: impl Write,
    ) -> io::Result<()> {
        (TAG, codec::encode(self)).serialize(&mut to)?;
        for copy in copies {
            codec::encode(&copy).serialize(&mut to)?;
        }
        0u32.serialize(&mut to)?;
        to.flush()
    }

    /// Reads the start of a file.
    pub fn read(from: &mut impl Read) -> io::Result<Self> {
        if <[u8; TAG.len()]>::deserialize_reader(from)? != TAG {
            return Err(io::ErrorKind::InvalidData.into());
        }
        read_frame(from)?.ok_or(io::ErrorKind::InvalidData.into())
    }
}

impl FiledCopy {
    /// Reads the next, or gives `None` at the end of a whole file.
    pub fn read(from: &mut impl Read) -> io::Result<Option<Self>> {
        read_frame(from)
    }
}

fn read_frame<T: BorshDeserialize>(from: &mut impl Read) -> io::Result<Option<T>> {
    match u32::deserialize_reader(from)? as usize {
        0 => Ok(None),
        length @ ..=ReturnedCopies::MAX_BYTES => {
            let mut frame = vec![0; length];
            from.read_exact(&mut frame)?;
            borsh::from_slice(&frame).map(Some)
        }
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}
