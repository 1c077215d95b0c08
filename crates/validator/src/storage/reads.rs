//! What each recent block took from the files of nullifiers and idle channels.
//!
//! An export replays the blocks since the last snapshot. If one of those files is lost by then, these records let it
//! come to the same ledger. A block that found nothing has none.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::{IdleRecord, Lookup, Nullifier, Slot};
use tollgate_protocol::{Digest, codec};

use crate::storage::catalogue::Found;
use crate::storage::disk::{Disk, READS_DIR};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct BlockReads {
    /// All that the block looked up and found, in order.
    pub nullifiers: Vec<Nullifier>,
    /// Those that it moved back to the active table.
    pub channels: Vec<(Slot, IdleRecord)>,
}

impl BlockReads {
    pub fn is_empty(&self) -> bool {
        self.nullifiers.is_empty() && self.channels.is_empty()
    }

    pub fn find(&self, lookup: &Lookup) -> Found {
        let place =
            self.nullifiers.binary_search_by_key(&lookup.fingerprint, |found| found.fingerprint);
        Some(self.nullifiers[place.ok()?].denomination)
    }

    /// `block` is the block's digest, since a fork may have another at this height. It blocks.
    pub fn save(&self, disk: &dyn Disk, height: u64, block: Digest) {
        if Self::load(disk, height, block).is_none() {
            disk.write(&name(height), &codec::encode(&(self, self.checksum(block))));
        }
    }

    /// It blocks.
    pub fn load(disk: &dyn Disk, height: u64, block: Digest) -> Option<Self> {
        let bytes = disk.load(&name(height))?;
        let (reads, checksum): (Self, Digest) = codec::decode_stored(&bytes).ok()?;
        (checksum == reads.checksum(block)).then_some(reads)
    }

    /// Deletes those of the blocks up to this height. It blocks.
    pub fn prune(disk: &dyn Disk, through: u64) {
        for height in disk.list(READS_DIR).iter().flat_map(|name| name.parse()) {
            if height <= through {
                disk.remove(&name(height));
            }
        }
    }

    fn checksum(&self, block: Digest) -> Digest {
        Digest::of("tollgate/block-reads/1", &(block, self))
    }
}

fn name(height: u64) -> String {
    format!("{READS_DIR}/{height}")
}
