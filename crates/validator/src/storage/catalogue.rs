//! Which segments make up the nullifier store, and how they are merged as it grows.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::{FlushedNullifiers, FlushedRun, Keysets, Lookup};
use tollgate_protocol::{Denomination, Epoch};

use crate::storage::disk::Disk;
use crate::storage::idle;
use crate::storage::page::Counts;
use crate::storage::segment::{Damaged, Segment, Source};
use crate::wire::message::Span;

/// The segments that hold every nullifier, and every run of idle channels, from before an epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Catalogue {
    pub flushed: Epoch,
    /// The nullifiers' and then the runs', each oldest first. A span with no nullifiers has none.
    pub segments: Vec<Segment>,
    /// The ledger's, when it flushed them.
    pub keysets: Keysets,
}

/// The size of the note whose nullifier a lookup found.
pub type Found = Option<Denomination>;

impl Catalogue {
    pub fn nullifiers(&self) -> u64 {
        self.of_nullifiers().map(|segment| segment.counts.all).sum()
    }

    pub fn of_nullifiers(&self) -> impl DoubleEndedIterator<Item = &Segment> {
        self.segments.iter().filter(|segment| !segment.span.is_run())
    }

    pub fn runs(&self) -> impl Iterator<Item = &Segment> {
        self.segments.iter().filter(|segment| segment.span.is_run())
    }

    /// The segments of these runs, of which it writes those that it lacks. It blocks.
    pub fn with_runs(&self, disk: &dyn Disk, runs: &[FlushedRun]) -> Vec<Segment> {
        let segment = |run: &FlushedRun| {
            let kept = self.runs().find(|kept| kept.span.start == run.name).copied();
            kept.or_else(|| idle::write(disk, run))
                .expect("a run is dropped only once it is listed")
        };
        runs.iter().map(segment).collect()
    }

    /// The segments in which a lookup's nullifier could be, newest first.
    pub fn candidates(&self, lookup: &Lookup) -> impl Iterator<Item = &Segment> + use<'_> {
        let made_in = self.keysets.made_in(lookup);
        self.of_nullifiers().rev().filter(move |Segment { span, .. }| {
            made_in
                .as_ref()
                .is_some_and(|made| span.start <= *made.end() && span.end > *made.start())
        })
    }

    /// Answers a lookup from this disk alone. It blocks.
    pub fn find(&self, disk: &dyn Disk, lookup: &Lookup) -> Result<Found, Damaged> {
        let mut otherwise = Ok(None);
        for segment in self.candidates(lookup) {
            match segment.find(disk, lookup.fingerprint) {
                Ok(Some(nullifier)) => return Ok(Some(nullifier.denomination)),
                Ok(None) => {}
                Err(damaged) => otherwise = Err(damaged),
            }
        }
        otherwise
    }

    /// The segments whose files were never finished on this disk. It blocks.
    pub fn absent(&self, disk: &dyn Disk) -> Vec<Segment> {
        let is_absent = |segment: &Segment| segment.read_index(disk).is_none();
        self.segments.iter().copied().filter(is_absent).collect()
    }

    /// Reads every segment, and repairs those that are damaged. Returns those that it could not. It blocks.
    pub fn repair(&self, disk: &dyn Disk) -> Vec<Segment> {
        const COPY: &str = "notes/repaired";
        let mut damaged = Vec::new();
        for segment in self.segments.iter().filter(|segment| !segment.is_whole(disk)) {
            if segment.repair_into(disk, COPY) {
                disk.rename(COPY, &segment.span.file());
            } else {
                damaged.push(*segment);
            }
        }
        damaged
    }

    /// Whether every note that is bought or spent reads this segment. Those of past eras are read only for reclaims.
    /// Every run must be read, for its index.
    pub fn is_hot(&self, segment: &Segment) -> bool {
        segment.span.is_run() || self.keysets.period(segment.span.start, self.flushed).1.is_none()
    }

    /// Goes on without a file of nullifiers, by forgetting that any note was bought until its end. Only those can have
    /// been spent in it, and a reclaim pays only for a note that was bought. It is safe only as the era ends, since the
    /// running era's notes are spent on their signatures alone.
    pub fn forfeit_through(&mut self, lost: &Segment) {
        self.segments.retain(|kept| kept.span.is_run() || kept.span.start >= lost.span.end);
    }

    /// Writes the segments that a later catalogue has and this one has not.
    pub fn extend(&self, disk: &dyn Disk, batch: FlushedNullifiers) -> Result<Self, Damaged> {
        let FlushedNullifiers { before: flushed, mut nullifiers, keysets, runs } = batch;
        let mut spans = BTreeMap::<Span, (Counts, Vec<Source>)>::new();
        let mut add = |first: Epoch, more: Counts, source| {
            let (counts, sources) = spans.entry(Span::of(&keysets, first, flushed)).or_default();
            *counts = counts.plus(more);
            sources.push(source);
        };
        for segment in self.of_nullifiers() {
            add(segment.span.start, segment.counts, segment.source(disk));
        }
        for (epoch, mut nullifiers) in nullifiers.split_off(&self.flushed) {
            nullifiers.sort_unstable();
            add(epoch, Counts::of(&nullifiers), Box::new(nullifiers.into_iter().map(Ok)));
        }
        let mut segments = Vec::new();
        for (span, (counts, sources)) in spans {
            segments.push(match self.segments.iter().find(|segment| segment.span == span) {
                Some(kept) => *kept,
                None => Segment::write(disk, span, counts, sources)?,
            });
        }
        segments.extend(self.with_runs(disk, &runs));
        Ok(Self { flushed, segments, keysets })
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::Nullifier;
    use tollgate_protocol::{EraNumber, Keyset, PublicKey};

    use super::*;
    use crate::storage::disk::MemoryDisk;

    /// Era `n` begins in epoch `7 n`.
    fn keysets(now: u64) -> Keysets {
        let mut keysets = Keysets::default();
        for era in 1..=now / 7 {
            keysets.begin(EraNumber(era), Epoch(7 * era));
        }
        keysets
    }

    /// The notes that come back in an epoch: of the running era, or of the first.
    fn spent(epoch: u64) -> Vec<(Lookup, Denomination)> {
        let size = Denomination::all().nth(epoch as usize % 7).unwrap();
        let note = |number: u8| {
            let era = EraNumber(if number == 0 { epoch / 7 } else { 0 });
            (Lookup::spent(Keyset::Era(era), PublicKey([3 * epoch as u8 + number; 32])), size)
        };
        (0..epoch as u8 % 3).map(note).collect()
    }

    fn flush_every(step: usize, last: u64) -> (MemoryDisk, Catalogue) {
        let disk = MemoryDisk::default();
        let mut catalogue = Catalogue::default();
        let nullifier = |(lookup, denomination): (Lookup, _)| Nullifier {
            fingerprint: lookup.fingerprint,
            denomination,
        };
        for before in (0..last).step_by(step).chain([last]) {
            // A ledger that is slow to forget hands some over again.
            let epochs = before.saturating_sub(step as u64 + 1)..before;
            let nullifiers = epochs
                .map(|epoch| {
                    (Epoch(epoch), Vec::from_iter(spent(epoch).into_iter().map(nullifier)))
                })
                .filter(|(_, made)| !made.is_empty())
                .collect();
            let keysets = keysets(before);
            let batch =
                FlushedNullifiers { before: Epoch(before), nullifiers, keysets, runs: Vec::new() };
            catalogue = catalogue.extend(&disk, batch).unwrap();
        }
        (disk, catalogue)
    }

    #[test]
    fn validators_that_skip_different_snapshots_come_to_the_same_segments_with_every_nullifier() {
        for last in 0..40 {
            let (disk, catalogue) = flush_every(1, last);
            assert!([2, 5, 40].into_iter().all(|step| flush_every(step, last).1 == catalogue));
            for epoch in 0..40 {
                for (lookup, size) in spent(epoch) {
                    assert_eq!(catalogue.find(&disk, &lookup), Ok((epoch < last).then_some(size)));
                }
            }
        }
    }

    #[test]
    fn a_lost_file_takes_every_earlier_record_with_it_and_no_later_one() {
        let (disk, mut catalogue) = flush_every(1, 20);
        let lost = catalogue.segments[2];
        assert_eq!(lost.span.file(), "notes/14-18");
        disk.remove(&lost.span.file());
        catalogue.forfeit_through(&lost);
        let batch = FlushedNullifiers {
            before: Epoch(30),
            nullifiers: BTreeMap::new(),
            keysets: keysets(30),
            runs: Vec::new(),
        };
        let catalogue = catalogue.extend(&disk, batch).unwrap();
        for epoch in 0..20 {
            for (lookup, size) in spent(epoch) {
                assert_eq!(catalogue.find(&disk, &lookup), Ok((epoch >= 18).then_some(size)));
            }
        }
    }

    #[test]
    fn without_the_past_eras_files_the_running_eras_notes_are_still_looked_up_and_flushed() {
        let (disk, catalogue) = flush_every(1, 20);
        let cold =
            Vec::from_iter(catalogue.segments.iter().filter(|it| !catalogue.is_hot(it)).copied());
        assert_eq!(
            Vec::from_iter(cold.iter().map(|it| it.span.file())),
            ["notes/0-7", "notes/7-14"]
        );
        for segment in &cold {
            disk.remove(&segment.span.file());
        }
        assert_eq!(catalogue.repair(&disk), cold);
        let (lookup, size) = spent(16)[0];
        assert_eq!(catalogue.find(&disk, &lookup), Ok(Some(size)));
        assert_eq!(catalogue.find(&disk, &spent(8)[0].0), Err(Damaged(cold[1])));
        let batch = FlushedNullifiers {
            before: Epoch(30),
            nullifiers: BTreeMap::new(),
            keysets: keysets(30),
            runs: Vec::new(),
        };
        assert_eq!(catalogue.extend(&disk, batch).unwrap().find(&disk, &lookup), Ok(Some(size)));
    }
}
