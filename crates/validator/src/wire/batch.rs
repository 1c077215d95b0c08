//! Batches of transactions, and the payload by which a block names them.
//!
//! Every validator disseminates the transactions that it admitted, and leaders order only digests. A
//! batch can be named by blocks up to its `expires`, so whoever voted for such a block knows how
//! long to keep it without remembering the vote.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes};
use tollgate_engine::{MAX_PAYLOAD_BYTES, MAX_VALIDATORS};
use tollgate_protocol::{
    Digest, EraNumber, Signed, Transaction, ValidatorId, Version, Witnesses, codec,
};

use super::grace::Drained;

const VERSION: u8 = 2;

/// An encoded batch whose header has been read. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Batch {
    /// Its name.
    pub digest: Digest,
    /// The validator that admitted its transactions.
    pub origin: ValidatorId,
    /// The height of the last block that may name it.
    pub expires: u64,
    /// All of it, the header included.
    pub bytes: Bytes,
}

/// How a block names a batch. The size lets a voter refuse an oversized block before fetching it.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub struct Entry {
    /// Which batch.
    pub digest: Digest,
    /// Its length in bytes.
    pub size: u32,
}

/// What a leader puts in a block.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub struct Payload {
    /// A quorum's signatures for the end of the grace, or none.
    pub drained: Vec<Signed<Drained>>,
    /// The newest protocol version that the leader is ready for, unless the ledger has that already.
    pub signal: Option<Version>,
    /// The witnesses that the leader's operator wants, unless the log has that already.
    pub witnesses: Option<Witnesses>,
    /// Executed in this order.
    pub batches: Vec<Entry>,
}

impl Batch {
    /// Transactions are added until a batch is this long: 2,500 receipts, which is past the size
    /// at which checking them together stops getting cheaper.
    pub const TARGET_BYTES: usize = 256 << 10;
    /// The longest batch.
    pub const MAX_BYTES: usize = Self::TARGET_BYTES + Transaction::MAX_BYTES + 128;
    /// The most that one holds.
    pub const MAX_TRANSACTIONS: usize = 1024;
    /// How many blocks a batch has to get into the log: most of a minute at the fastest pace.
    pub const LIFE_BLOCKS: u64 = 2048;

    const HEADER_BYTES: usize = 1 + 32 + 8;

    /// Seals transactions that were admitted when the log was `height` blocks long.
    pub fn new(origin: ValidatorId, height: u64, transactions: &[impl AsRef<[u8]>]) -> Self {
        let expires = height + Self::LIFE_BLOCKS;
        let mut bytes = codec::encode(&(VERSION, origin, expires));
        bytes.reserve_exact(
            transactions.iter().map(|encoded| Self::room_for(encoded.as_ref().len())).sum(),
        );
        for encoded in transactions {
            bytes.put_u32_le(encoded.as_ref().len() as u32);
            bytes.put_slice(encoded.as_ref());
        }
        Self { digest: digest(&bytes), origin, expires, bytes: bytes.into() }
    }

    /// Reads a batch's header.
    pub fn parse(bytes: Bytes) -> Option<Self> {
        let header = bytes.get(..Self::HEADER_BYTES).filter(|_| bytes.len() <= Self::MAX_BYTES)?;
        let (version, origin, expires): (u8, _, _) = borsh::from_slice(header).ok()?;
        (version == VERSION).then(|| Self { digest: digest(&bytes), origin, expires, bytes })
    }

    /// How much of a batch a transaction of this length takes.
    pub const fn room_for(length: usize) -> usize {
        size_of::<u32>() + length
    }

    /// What it holds. A liar's garbage is left out, on every validator alike.
    pub fn transactions(&self) -> Vec<Transaction> {
        self.encoded().flat_map(|encoded| codec::decode(encoded, Transaction::MAX_BYTES)).collect()
    }

    /// The digests of what it holds, at a hundredth of the cost of checking it.
    pub fn contents(&self) -> Vec<Digest> {
        self.encoded().map(Transaction::digest_of_encoded).collect()
    }

    /// How many transactions it holds, those that this program cannot read included.
    pub fn count(&self) -> usize {
        self.encoded().count()
    }

    /// Whether at least half of it is claims and reports, for which payouts wait.
    pub fn is_of_claims(&self) -> bool {
        2 * self.encoded().filter(|encoded| Transaction::is_staked_encoded(encoded)).count()
            >= self.count()
    }

    /// The newest era that a validator must know to check it. Until it does, the batch is neither valid nor invalid.
    pub fn era(&self) -> EraNumber {
        self.encoded().map(Transaction::era_of_encoded).max().unwrap_or_default()
    }

    fn encoded(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.bytes[Self::HEADER_BYTES..];
        let next = move || {
            let length = rest.try_get_u32_le().ok()?;
            rest.split_off(..length as usize)
        };
        std::iter::from_fn(next).take(Self::MAX_TRANSACTIONS)
    }

    /// How a block names it.
    pub fn entry(&self) -> Entry {
        Entry { digest: self.digest, size: self.bytes.len() as u32 }
    }

    /// Whether a block at this height may name a batch with this expiry. The upper bound keeps a
    /// liar from making validators store a batch for ever.
    pub fn is_live(expires: u64, height: u64) -> bool {
        expires.checked_sub(height).is_some_and(|left| left <= 2 * Self::LIFE_BLOCKS)
    }
}

impl Payload {
    /// The most batches in a block.
    pub const MAX_BATCHES: usize = 1024;
    /// The most that a block's batches weigh together: 320,000 receipts. A batch that is more work
    /// than its length in receipts weighs as much as that work would.
    ///
    /// Validators that are 200 ms apart make under 5 blocks a second, and an epoch's last seconds weigh 63 MB each at
    /// five times Driftway.
    pub const MAX_BYTES: usize = 32 << 20;

    /// The same under a version of the protocol.
    pub fn room(version: Version) -> usize {
        if version < Version::FOURTH { 16 << 20 } else { Self::MAX_BYTES }
    }

    /// Nothing at all for an idle block, which is how the engine knows one.
    pub fn encode(&self) -> Bytes {
        if *self == Self::default() { Bytes::new() } else { codec::encode(&(VERSION, self)).into() }
    }

    /// The payload, if an honest leader could have made it.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if bytes.is_empty() {
            return Some(Self::default());
        }
        let (version, payload): (u8, Self) = codec::decode(bytes, MAX_PAYLOAD_BYTES).ok()?;
        let fits = payload.batches.len() <= Self::MAX_BATCHES && payload.size() <= Self::MAX_BYTES;
        let mut named = BTreeSet::new();
        (version == VERSION
            && fits
            && payload.drained.len() <= MAX_VALIDATORS
            && payload.is_allowed(Version::NEWEST)
            && payload.witnesses.as_ref().is_none_or(|named| named.iter().len() <= Witnesses::MAX)
            && payload.batches.iter().all(|entry| named.insert(entry.digest)))
        .then_some(payload)
    }

    /// Whether its signatures' conditions may be set under a version of the protocol.
    pub fn is_allowed(&self, version: Version) -> bool {
        self.drained.iter().all(|signed| signed.unverified().after.is_allowed(version))
    }

    /// The length of its batches together.
    pub fn size(&self) -> usize {
        self.batches.iter().map(|entry| entry.size as usize).sum()
    }
}

fn digest(bytes: &[u8]) -> Digest {
    Digest(blake3::Hasher::new_derive_key("tollgate/batch/1").update(bytes).finalize().into())
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Query;

    use super::*;

    #[test]
    fn a_batch_gives_back_its_transactions_and_skips_garbage() {
        let sent = [(); 3].map(|()| Transaction::query(Query::Accounts(Vec::new())));
        let batch = Batch::new(ValidatorId([1; 32]), 7, &sent.each_ref().map(codec::encode));
        let parsed = Batch::parse(batch.bytes.clone()).unwrap();
        assert_eq!((parsed.digest, parsed.expires), (batch.digest, 7 + Batch::LIFE_BLOCKS));
        assert_eq!(parsed.transactions(), sent);
        assert_eq!(parsed.contents(), sent.each_ref().map(Transaction::digest));

        let cut = Batch::parse(batch.bytes.slice(..batch.bytes.len() - 1)).unwrap();
        assert_eq!(cut.transactions(), sent[..2]);
        assert!(Batch::parse(batch.bytes.slice(..10)).is_none());
    }

    #[test]
    fn a_block_that_names_too_much_is_refused_before_anything_is_fetched() {
        let named = |count| {
            let entry = |number| Entry { digest: Digest([number; 32]), size: 1 << 20 };
            let batches = (0..count).map(entry).collect();
            Payload::decode(&Payload { batches, ..Payload::default() }.encode())
        };
        assert!(named(32).is_some());
        assert!(named(33).is_none());
    }
}
