//! The folder of settled epochs: one file with every summary, and one for each epoch whose rows are kept.
//!
//! `epochs/summaries` is only appended to. Each record has its own checksum, so damage costs only the
//! summaries that it touches. An epoch's own file begins with a second copy of its summary.

use borsh::BorshDeserialize;
use tollgate_protocol::{Certified, Digest, Epoch, EpochSummary, Network, codec};

use crate::storage::disk::{Disk, EPOCHS_DIR, SYNC_BYTES};
use crate::storage::epoch::Settled;
use crate::storage::epoch_file::{self, EpochFile, HEAD_BYTES, Unpacker};

const SUMMARIES: &str = "epochs/summaries";
/// Begins each record, so that a reader finds the next one after damage.
const MARKER: [u8; 4] = *b"sum1";

pub type Summary = Certified<EpochSummary>;
type Record = ([u8; 4], Summary, [u8; 8]);

/// The first epoch that the present log did not take over from an earlier one.
pub fn inherited(network: &Network) -> Epoch {
    let origin = network.origin();
    let in_format_1 = network.genesis().predecessors.last().map(|earlier| earlier.unsettled);
    if origin.restart.is_some() { origin.start.unsettled } else { in_format_1.unwrap_or_default() }
}

/// Whether an era that could have settled this epoch signed the summary. That era may be retired, so only the
/// ledger's root makes it true.
pub fn is_signed(network: &Network, summary: &Summary) -> bool {
    let is_lost =
        summary.era() < network.origin().number && summary.unverified().epoch >= inherited(network);
    !is_lost && summary.verify_in_own_era(network).is_ok()
}

/// Every method blocks.
#[derive(Clone, Copy)]
pub struct EpochFiles<'a> {
    pub network: &'a Network,
    pub disk: &'a dyn Disk,
}

impl<'a> EpochFiles<'a> {
    pub fn name(epoch: Epoch) -> String {
        format!("{EPOCHS_DIR}/{epoch}")
    }

    /// The epochs that have a file, sound or not.
    pub fn list(self) -> impl Iterator<Item = Epoch> + use<> {
        self.disk.list(EPOCHS_DIR).into_iter().flat_map(|name| name.parse()).map(Epoch)
    }

    pub fn size(self, epoch: Epoch) -> Option<u64> {
        self.disk.size(&Self::name(epoch))
    }

    /// Every sound record of the file of summaries. Some may be a fork's.
    pub fn summaries(self) -> Vec<Summary> {
        let file = self.disk.load(SUMMARIES).unwrap_or_default();
        let mut summaries = Vec::new();
        let mut rest = &file[..];
        while let [_, skipped @ ..] = rest {
            match Record::deserialize(&mut rest) {
                Ok((MARKER, summary, sum)) if checksum(&summary) == sum => summaries.push(summary),
                _ => rest = skipped,
            }
        }
        // The old committee may have gone on to settle the epoch at a restart exactly as the new one did.
        let first = inherited(self.network);
        if self.network.log() != self.network.id() {
            summaries.retain(|it| it.unverified().epoch != first || is_signed(self.network, it));
        }
        summaries
    }

    /// Their certificates must have been checked.
    pub fn append_summaries(self, summaries: &[Summary]) {
        let record = |summary| codec::encode(&(MARKER, summary, checksum(summary)));
        if !summaries.is_empty() {
            self.disk.append(SUMMARIES, &Vec::from_iter(summaries.iter().flat_map(record)));
        }
    }

    /// The certified summary at the head of an epoch's file. It may be a fork's.
    pub fn head(self, epoch: Epoch) -> Option<Summary> {
        epoch_file::summary_of(self.network, epoch, &self.bytes(epoch, HEAD_BYTES)?)
    }

    /// An epoch with its rows, if its file is sound and has this root.
    pub fn read(self, epoch: Epoch, root: Digest) -> Option<Settled> {
        let mut parts = self.parts(epoch);
        let first = parts.next().filter(|first| epoch_file::root_of(first) == Some(root))?;
        let unpacker = Unpacker::start(self.network, epoch, &first)?;
        parts.try_fold(unpacker, |unpacker, part| unpacker.push(&part))?.finish(self.network)
    }

    /// An epoch's file, to read single pieces from, if it has this root. One of format 1 gives `Some(None)`.
    pub fn open(self, epoch: Epoch, root: Digest) -> Option<Option<EpochFile<'a>>> {
        let read = move |offset, limit| self.disk.read(&Self::name(epoch), offset, limit);
        EpochFile::open(self.network, epoch, root, read)
    }

    /// Whether an epoch's file has this root and passes its checksum. It unpacks nothing.
    pub fn is_sound(self, epoch: Epoch, root: Digest) -> bool {
        let mut parts = self.parts(epoch).peekable();
        let has_rows = |first: &Vec<u8>| {
            epoch_file::root_of(first) == Some(root) && !epoch_file::is_pruned(first)
        };
        parts.peek().is_some_and(has_rows) && epoch_file::is_whole(parts)
    }

    /// Returns the file's size.
    pub fn write(self, settled: &Settled) -> u64 {
        self.set_fork_aside(settled.epoch(), settled.summary.unverified().root());
        let file = settled.to_file();
        self.disk.write(&Self::name(settled.epoch()), &file);
        file.len() as u64
    }

    /// Renames an epoch's file if it is certified with another root. It is evidence of the fork.
    pub fn set_fork_aside(self, epoch: Epoch, root: Digest) {
        if self.head(epoch).is_some_and(|other| other.unverified().root() != root) {
            let name = Self::name(epoch);
            tracing::warn!(%epoch, "an epoch's file is from a fork, and is moved to {name}.forked");
            self.disk.rename(&name, &format!("{name}.forked"));
        }
    }

    pub fn remove(self, epoch: Epoch) {
        self.disk.remove(&Self::name(epoch));
    }

    /// Whether an epoch's file has its summary alone, as format 1 left a pruned epoch.
    pub fn has_no_rows(self, epoch: Epoch) -> bool {
        self.bytes(epoch, HEAD_BYTES).is_some_and(|file| epoch_file::is_pruned(&file))
    }

    /// An epoch's file, for as far as it can be read.
    fn parts(self, epoch: Epoch) -> impl Iterator<Item = Vec<u8>> + use<'a> {
        let mut next = Some(0);
        std::iter::from_fn(move || {
            let offset = next.take()?;
            let part = self.disk.read(&Self::name(epoch), offset, SYNC_BYTES)?;
            next = (part.len() == SYNC_BYTES).then_some(offset + SYNC_BYTES as u64);
            Some(part)
        })
    }

    fn bytes(self, epoch: Epoch, limit: usize) -> Option<Vec<u8>> {
        self.disk.read(&Self::name(epoch), 0, limit)
    }
}

fn checksum(summary: &Summary) -> [u8; 8] {
    Digest::of("tollgate/summaries/1", summary).prefix()
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;

    use super::*;
    use crate::storage::disk::MemoryDisk;

    #[test]
    fn a_flipped_bit_or_a_torn_append_costs_one_summary() {
        let authority = Authority::default();
        let blank = EpochSummary::deserialize(&mut &[0; 256][..]).unwrap();
        let all = [0, 1, 2]
            .map(|epoch| authority.certify(EpochSummary { epoch: Epoch(epoch), ..blank.clone() }));
        let disk = MemoryDisk::default();
        let files = EpochFiles { network: authority.network(), disk: &disk };
        files.append_summaries(&all[..2]);
        let whole = disk.read(SUMMARIES, 0, usize::MAX).unwrap();
        for place in whole.len() / 2..whole.len() {
            let mut flipped = whole.clone();
            flipped[place] ^= 1;
            for damaged in [&flipped[..], &whole[..place]] {
                disk.write(SUMMARIES, damaged);
                files.append_summaries(&all[2..]);
                assert_eq!(files.summaries(), [all[0].clone(), all[2].clone()]);
            }
        }
    }
}
