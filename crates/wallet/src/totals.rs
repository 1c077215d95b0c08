//! The highest total that this wallet is known to have signed on each channel.
//!
//! The record is saved only every few seconds, and also takes totals on the ledger's word. This file is written before
//! each receipt leaves, in place and with no sync, so it outlives a kill though not a power cut. Relays and the ledger
//! have the totals too, so a failure to read or write it stops nothing.
//!
//! A total is *in doubt* until the ledger has been seen to have it, or to take no more. Its checksum says which it is.

mod hand_in;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use tollgate_platform::files;
use tollgate_protocol::{ByteCount, ChannelId, Digest, codec};

/// A channel, its total and their checksum.
const SLOT_BYTES: usize = 32 + 8 + 8;
const SIGNED: &str = "tollgate/signed-total/1";
const SETTLED: &str = "tollgate/settled-total/1";

#[derive(Default)]
pub(crate) struct Totals {
    file: Option<File>,
    /// Each channel's slot in the file, and its total.
    channels: BTreeMap<ChannelId, (usize, ByteCount)>,
    free_slots: BTreeSet<usize>,
    /// The channels whose totals are not in doubt.
    settled: BTreeSet<ChannelId>,
}

impl Totals {
    pub fn path(folder: &Path) -> PathBuf {
        folder.join("totals")
    }

    pub fn read(folder: &Path) -> Self {
        let mut totals = Self::default();
        let bytes = fs::read(Self::path(folder)).unwrap_or_default();
        for (slot, bytes) in bytes.chunks_exact(SLOT_BYTES).enumerate() {
            let freed = match codec::decode::<(_, _, [u8; 8])>(bytes, SLOT_BYTES) {
                Ok((id, total, sum))
                    if total > totals.get(id)
                        && [SIGNED, SETTLED]
                            .iter()
                            .any(|kind| sum == checksum(kind, id, total)) =>
                {
                    totals.settled.remove(&id);
                    totals.settled.extend((sum == checksum(SETTLED, id, total)).then_some(id));
                    totals.channels.insert(id, (slot, total)).map(|(older, _)| older)
                }
                _ => Some(slot),
            };
            totals.free_slots.extend(freed);
        }
        totals
    }

    /// The caller must hold the folder's lock.
    pub fn open(folder: &Path) -> Self {
        let file = files::open(&Self::path(folder), File::options().write(true).create(true));
        Self { file: file.ok(), ..Self::read(folder) }
    }

    pub fn get(&self, id: ChannelId) -> ByteCount {
        self.channels.get(&id).map_or(ByteCount::ZERO, |(_, total)| *total)
    }

    pub fn raise(&mut self, id: ChannelId, total: ByteCount) {
        if total <= self.get(id) {
            return;
        }
        let known = self.channels.get(&id).map(|(slot, _)| *slot);
        let slot = known.or_else(|| self.free_slots.pop_first()).unwrap_or(self.channels.len());
        self.channels.insert(id, (slot, total));
        self.settled.remove(&id);
        self.write(slot, &codec::encode(&(id, total, checksum(SIGNED, id, total))));
    }

    fn is_in_doubt(&self, id: ChannelId) -> bool {
        self.channels.contains_key(&id) && !self.settled.contains(&id)
    }

    /// Ends the doubt, unless more has been signed since.
    fn settle(&mut self, id: ChannelId, total: ByteCount) {
        if let Some(&(slot, _)) = self.channels.get(&id).filter(|(_, own)| *own == total) {
            self.settled.insert(id);
            self.write(slot, &codec::encode(&(id, total, checksum(SETTLED, id, total))));
        }
    }

    /// Lets other channels have the slots of those that are not wanted.
    pub fn retain(&mut self, is_wanted: impl Fn(ChannelId) -> bool) {
        self.settled.retain(|id| is_wanted(*id));
        let unwanted = self.channels.extract_if(.., |id, _| !is_wanted(*id));
        for slot in Vec::from_iter(unwanted.map(|(_, (slot, _))| slot)) {
            // After a declared loss, a new channel may get the same id.
            self.write(slot, &[0; SLOT_BYTES]);
            self.free_slots.insert(slot);
        }
    }

    fn write(&mut self, slot: usize, bytes: &[u8]) {
        if let Some(file) = &mut self.file
            && file.seek(SeekFrom::Start((slot * SLOT_BYTES) as u64)).is_ok()
        {
            file.write_all(bytes).ok();
        }
    }
}

fn checksum(kind: &'static str, id: ChannelId, total: ByteCount) -> [u8; 8] {
    Digest::of(kind, &(id, total)).prefix()
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDS: [ChannelId; 3] = [ChannelId([1; 32]), ChannelId([2; 32]), ChannelId([3; 32])];

    #[test]
    fn a_closed_channels_slot_is_used_again_and_a_damaged_slot_gives_no_total() {
        let folder = tempfile::tempdir().unwrap();
        let saved = || IDS.map(|id| Totals::read(folder.path()).get(id).0);
        let mut totals = Totals::open(folder.path());
        totals.raise(IDS[0], ByteCount(5));
        totals.raise(IDS[1], ByteCount(7));
        totals.retain(|id| id == IDS[1]);
        totals.raise(IDS[2], ByteCount(9));
        totals.raise(IDS[1], ByteCount(6));
        assert_eq!(saved(), [0, 7, 9]);

        let whole = fs::read(Totals::path(folder.path())).unwrap();
        assert_eq!(whole.len(), 2 * SLOT_BYTES);
        for place in 0..SLOT_BYTES {
            let mut flipped = whole.clone();
            flipped[place] ^= 1;
            fs::write(Totals::path(folder.path()), flipped).unwrap();
            assert_eq!(saved(), [0, 7, 0]);
        }
    }

    #[test]
    fn a_channel_whose_id_recurs_after_a_declared_loss_does_not_get_the_old_total() {
        let folder = tempfile::tempdir().unwrap();
        let mut totals = Totals::open(folder.path());
        totals.raise(IDS[0], ByteCount(5));
        totals.retain(|_| false);
        assert_eq!(Totals::read(folder.path()).get(IDS[0]), ByteCount::ZERO);
    }
}
