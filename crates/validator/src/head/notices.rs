//! Signatures that are made beside the log, and that replaying it would not make again.
//!
//! They go to the witnesses inside the copies of the next blocks, and come back with those. Any member can put
//! anything in a copy, so whoever uses a notice checks its signature.

use std::collections::{BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Digest, Epoch, Network, codec};

use crate::storage::disk::Disk;
use crate::storage::epoch_files::{self, Summary};

/// Those that have come back. Their blocks are on disk by then, and are not asked for again after a restart.
pub const FILE: &str = "committee/notices";
/// A witness keeps one validator's copy of each block, and validators get a signature a few blocks apart.
pub const REPEATS: usize = 8;
/// Of notices in one copy: a pledge from each of the most members.
const BYTES_PER_COPY: usize = 12 << 10;
/// Months of epochs' certificates.
const MAX_RETURNED_BYTES: usize = 16 << 20;
/// No batch begins with this, so a release that knows no notices passes over them.
const TAG: u8 = 0;

#[derive(Default)]
pub struct Notices {
    /// Oldest first, each with the number of copies that it is yet to go in.
    outgoing: VecDeque<(Vec<u8>, usize)>,
    returned: BTreeSet<Vec<u8>>,
    returned_bytes: usize,
}

impl Notices {
    /// It blocks.
    pub fn load(disk: &dyn Disk) -> Self {
        let bytes = disk.load(FILE).unwrap_or_default();
        let saved: Vec<Vec<u8>> = codec::decode_stored(&bytes).unwrap_or_default();
        let mut notices = Self::default();
        notices.take_back(saved.iter());
        notices
    }

    pub fn send(&mut self, topic: Digest, notice: &impl BorshSerialize) {
        self.outgoing.push_back((codec::encode(&(TAG, topic, notice)), REPEATS));
        while self.outgoing.iter().map(|(bytes, _)| bytes.len()).sum::<usize>() > BYTES_PER_COPY {
            self.outgoing.pop_front();
        }
    }

    pub fn send_certificate(&mut self, summary: &Summary) {
        self.send(topic_of(summary.unverified().epoch), summary);
    }

    /// The earliest of an epoch's certificates that have come back.
    pub fn certificate(&self, network: &Network, epoch: Epoch) -> Option<Summary> {
        let mut returned = self.returned::<Summary>(topic_of(epoch));
        returned.sort_by_key(Summary::era);
        returned.into_iter().find(|returned| {
            returned.unverified().epoch == epoch && epoch_files::is_signed(network, returned)
        })
    }

    /// What goes in the next copy.
    pub fn for_copy(&mut self) -> Vec<Vec<u8>> {
        let mut notices = Vec::new();
        for (bytes, left) in &mut self.outgoing {
            notices.push(bytes.clone());
            *left -= 1;
        }
        self.outgoing.retain(|(_, left)| *left > 0);
        notices
    }

    /// Takes the notices among the items of copies that have come back. If any is new, returns [`FILE`]'s content.
    pub fn take_back<'a>(&mut self, items: impl Iterator<Item = &'a Vec<u8>>) -> Option<Vec<u8>> {
        let before = self.returned_bytes;
        for item in items.filter(|item| item.first() == Some(&TAG)) {
            if self.returned_bytes + item.len() <= MAX_RETURNED_BYTES
                && self.returned.insert(item.clone())
            {
                self.returned_bytes += item.len();
            }
        }
        (self.returned_bytes > before).then(|| codec::encode(&self.returned))
    }

    /// Those on a topic that have come back, unchecked.
    pub fn returned<T: BorshDeserialize>(&self, topic: Digest) -> Vec<T> {
        let prefix = codec::encode(&(TAG, topic));
        let on_topic = self
            .returned
            .range(prefix.clone()..)
            .map_while(|bytes| bytes.strip_prefix(&prefix[..]));
        on_topic.filter_map(|bytes| codec::decode_stored(bytes).ok()).collect()
    }
}

fn topic_of(epoch: Epoch) -> Digest {
    Digest::of("tollgate/epoch-notice/1", &epoch)
}
