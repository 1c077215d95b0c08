//! The highest total that this wallet is known to have signed on each channel.
//!
//! The record is saved only every few seconds, and also takes totals on the ledger's word. This file is written before
//! each receipt leaves, in place and with no sync, so it outlives a kill though not a power cut. Relays and the ledger
//! have the totals too, so a failure to read or write it stops nothing.
//!
//! A total is *in doubt* until the ledger has been seen to have it, or to take no more.

mod hand_in;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use tollgate_platform::files;
use tollgate_protocol::{ByteCount, ChannelId, Digest, Epoch, codec};

/// A channel, its total and their [`Standing::seal`].
const SLOT_BYTES: usize = 32 + 8 + 8;

#[derive(Default)]
pub(crate) struct Totals {
    file: Option<File>,
    channels: BTreeMap<ChannelId, Entry>,
    free_slots: BTreeSet<usize>,
}

#[derive(Clone, Copy)]
struct Entry {
    slot: usize,
    total: ByteCount,
    standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    /// In doubt. It was signed while the epoch was unknown, or by format 4's program.
    Undated,
    /// In doubt. It was signed in this epoch, or before.
    SignedBy(Epoch),
    Settled,
}

impl Standing {
    const SETTLED: u32 = u32::MAX;

    /// An undated total's checksum, or else 4 bytes of standing and 4 of checksum.
    fn seal(self, id: ChannelId, total: ByteCount) -> [u8; 8] {
        let mark = match self {
            Self::Undated => return Digest::of("tollgate/signed-total/1", &(id, total)).prefix(),
            Self::SignedBy(epoch) => epoch.0.min(u64::from(Self::SETTLED) - 1) as u32,
            Self::Settled => Self::SETTLED,
        };
        let mut seal: [u8; 8] = Digest::of("tollgate/signed-total/2", &(id, total, mark)).prefix();
        seal[..4].copy_from_slice(&mark.to_le_bytes());
        seal
    }

    fn unseal(id: ChannelId, total: ByteCount, seal: [u8; 8]) -> Option<Self> {
        let marked = match u32::from_le_bytes(*seal.first_chunk()?) {
            Self::SETTLED => Self::Settled,
            epoch => Self::SignedBy(Epoch(epoch.into())),
        };
        [Self::Undated, marked].into_iter().find(|standing| standing.seal(id, total) == seal)
    }
}

impl Totals {
    pub fn path(folder: &Path) -> PathBuf {
        folder.join("totals")
    }

    pub fn read(folder: &Path) -> Self {
        let mut totals = Self::default();
        let bytes = fs::read(Self::path(folder)).unwrap_or_default();
        for (slot, bytes) in bytes.chunks_exact(SLOT_BYTES).enumerate() {
            let freed = if let Ok((id, total, seal)) = codec::decode(bytes, SLOT_BYTES)
                && total > totals.get(id)
                && let Some(standing) = Standing::unseal(id, total, seal)
            {
                totals.channels.insert(id, Entry { slot, total, standing }).map(|older| older.slot)
            } else {
                Some(slot)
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
        self.channels.get(&id).map_or(ByteCount::ZERO, |entry| entry.total)
    }

    pub fn raise(&mut self, id: ChannelId, total: ByteCount, now: Option<Epoch>) {
        if total <= self.get(id) {
            return;
        }
        let known = self.channels.get(&id).map(|entry| entry.slot);
        let slot = known.or_else(|| self.free_slots.pop_first()).unwrap_or(self.channels.len());
        let standing = now.map_or(Standing::Undated, Standing::SignedBy);
        self.put(id, Entry { slot, total, standing });
    }

    /// A total that is in doubt, and the epoch by which it was signed. One with no date gets `now`, and so does one
    /// that a declared loss has left in the future.
    fn in_doubt(&mut self, id: ChannelId, now: Epoch) -> Option<(ByteCount, Epoch)> {
        let entry = *self.channels.get(&id)?;
        match entry.standing {
            Standing::Settled => None,
            Standing::SignedBy(epoch) if epoch <= now => Some((entry.total, epoch)),
            Standing::SignedBy(_) | Standing::Undated => {
                self.put(id, Entry { standing: Standing::SignedBy(now), ..entry });
                Some((entry.total, now))
            }
        }
    }

    /// Ends the doubt, unless more has been signed since.
    fn settle(&mut self, id: ChannelId, total: ByteCount) {
        if let Some(&entry) = self.channels.get(&id).filter(|entry| entry.total == total) {
            self.put(id, Entry { standing: Standing::Settled, ..entry });
        }
    }

    /// Lets other channels have the slots of those that are not wanted.
    pub fn retain(&mut self, is_wanted: impl Fn(ChannelId) -> bool) {
        let unwanted = self.channels.extract_if(.., |id, _| !is_wanted(*id));
        for slot in Vec::from_iter(unwanted.map(|(_, entry)| entry.slot)) {
            // After a declared loss, a new channel may get the same id.
            self.write(slot, &[0; SLOT_BYTES]);
            self.free_slots.insert(slot);
        }
    }

    fn put(&mut self, id: ChannelId, entry: Entry) {
        self.channels.insert(id, entry);
        let seal = entry.standing.seal(id, entry.total);
        self.write(entry.slot, &codec::encode(&(id, entry.total, seal)));
    }

    fn write(&mut self, slot: usize, bytes: &[u8]) {
        if let Some(file) = &mut self.file
            && file.seek(SeekFrom::Start((slot * SLOT_BYTES) as u64)).is_ok()
        {
            file.write_all(bytes).ok();
        }
    }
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
        totals.raise(IDS[0], ByteCount(5), None);
        totals.raise(IDS[1], ByteCount(7), None);
        totals.retain(|id| id == IDS[1]);
        totals.raise(IDS[2], ByteCount(9), Some(Epoch(4)));
        totals.raise(IDS[1], ByteCount(6), None);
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
    fn a_total_of_format_4_is_read_and_keeps_the_date_of_the_first_look() {
        let folder = tempfile::tempdir().unwrap();
        let total = ByteCount(5);
        let sum: [u8; 8] = Digest::of("tollgate/signed-total/1", &(IDS[0], total)).prefix();
        fs::write(Totals::path(folder.path()), codec::encode(&(IDS[0], total, sum))).unwrap();
        let look = |now| Totals::open(folder.path()).in_doubt(IDS[0], Epoch(now));
        assert_eq!([7, 9, 3].map(look), [7, 7, 3].map(|epoch| Some((total, Epoch(epoch)))));
    }

    #[test]
    fn a_channel_whose_id_recurs_after_a_declared_loss_does_not_get_the_old_total() {
        let folder = tempfile::tempdir().unwrap();
        let mut totals = Totals::open(folder.path());
        totals.raise(IDS[0], ByteCount(5), None);
        totals.retain(|_| false);
        assert_eq!(Totals::read(folder.path()).get(IDS[0]), ByteCount::ZERO);
    }
}
