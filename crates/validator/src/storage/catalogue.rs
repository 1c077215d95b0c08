//! Which segments make up the nullifier store, and how they are merged as it grows.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::{FlushedNullifiers, FlushedRun, Lookup};
use tollgate_protocol::{Denomination, Epoch, Generation, Params};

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
}

/// The newest nullifier that a lookup found, and when it was made.
pub type Found = Option<(Generation, Denomination)>;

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
    pub fn candidates(&self, params: &Params, lookup: &Lookup) -> impl Iterator<Item = &Segment> {
        let is_in_range =
            |segment: &&Segment| lookup.made_in.contains(&segment.span.generation(params));
        self.of_nullifiers().rev().filter(is_in_range)
    }

    /// Answers a lookup from this disk alone. It blocks.
    pub fn find(
        &self,
        params: &Params,
        disk: &dyn Disk,
        lookup: &Lookup,
    ) -> Result<Found, Damaged> {
        for segment in self.candidates(params, lookup) {
            if let Some(nullifier) = segment.find(disk, lookup.fingerprint)? {
                return Ok(Some((segment.span.generation(params), nullifier.denomination)));
            }
        }
        Ok(None)
    }

    /// Reads every segment, and repairs those that are damaged. It blocks.
    pub fn repair(&self, disk: &dyn Disk) -> Result<(), Damaged> {
        const COPY: &str = "notes/repaired";
        for segment in self.segments.iter().filter(|segment| !segment.is_whole(disk)) {
            if !segment.repair_into(disk, COPY) {
                return Err(Damaged(*segment));
            }
            disk.rename(COPY, &segment.span.file());
        }
        Ok(())
    }

    /// Whether nearly every spend and withdrawal reads this segment. The older ones are read only for
    /// wallets that were shut for over a generation, or are being restored. Every run must be read, for its index.
    pub fn is_hot(&self, params: &Params, segment: &Segment) -> bool {
        segment.span.is_run()
            || segment.span.generation(params).is_live_in(params.generation(self.flushed))
    }

    /// Writes the segments that a later catalogue has and this one has not.
    pub fn extend(
        &self,
        params: &Params,
        disk: &dyn Disk,
        batch: FlushedNullifiers,
    ) -> Result<Self, Damaged> {
        let FlushedNullifiers { before: flushed, mut nullifiers, runs } = batch;
        let mut spans = BTreeMap::<Span, (Counts, Vec<Source>)>::new();
        let mut add = |first: Epoch, more: Counts, source| {
            let (counts, sources) = spans.entry(Span::of(params, first, flushed)).or_default();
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
        spans.retain(|span, _| span.is_wanted(params, flushed));
        let mut segments = Vec::new();
        for (span, (counts, sources)) in spans {
            segments.push(match self.segments.iter().find(|segment| segment.span == span) {
                Some(kept) => *kept,
                None => Segment::write(disk, span, counts, sources)?,
            });
        }
        segments.extend(self.with_runs(disk, &runs));
        Ok(Self { flushed, segments })
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Fingerprint, Nullifier};

    use super::*;
    use crate::storage::disk::MemoryDisk;

    fn nullifiers(epoch: u64) -> Vec<Nullifier> {
        let denomination = Denomination::all().nth(epoch as usize % 7).unwrap();
        let nullifier = |number| Nullifier {
            fingerprint: Fingerprint([3 * epoch as u8 + number; 15]),
            denomination,
        };
        (0..epoch as u8 % 3).map(nullifier).collect()
    }

    #[test]
    fn validators_that_skip_different_snapshots_come_to_the_same_volumes_with_every_mark() {
        let params =
            Params { generation_epochs: 6, redeem_generations: 2, ..Params::for_epoch_ms(1000) };
        let flush_every = |step: usize, last: u64| {
            let disk = MemoryDisk::default();
            let mut catalogue = Catalogue::default();
            for before in (0..last).step_by(step).chain([last]).map(Epoch) {
                // A ledger that is slow to forget hands some over again.
                let epochs = (before.0.saturating_sub(step as u64 + 1)..before.0).map(Epoch);
                let nullifiers = epochs
                    .map(|epoch| (epoch, nullifiers(epoch.0)))
                    .filter(|pair| !pair.1.is_empty());
                let batch = FlushedNullifiers {
                    before,
                    nullifiers: nullifiers.collect(),
                    runs: Vec::new(),
                };
                catalogue = catalogue.extend(&params, &disk, batch).unwrap();
            }
            (disk, catalogue)
        };
        for last in 0..40 {
            let (disk, catalogue) = flush_every(1, last);
            assert!([2, 5, 40].into_iter().all(|step| flush_every(step, last).1 == catalogue));
            for (epoch, nullifier) in
                (0..40).flat_map(|epoch| nullifiers(epoch).into_iter().map(move |m| (epoch, m)))
            {
                let [made, now] = [epoch, last].map(|epoch| params.generation(Epoch(epoch)));
                let kept = epoch < last && made.is_redeemable_in(now, &params);
                let find = |first| {
                    let made_in = first..=Generation(u64::MAX);
                    catalogue.find(
                        &params,
                        &disk,
                        &Lookup { fingerprint: nullifier.fingerprint, made_in },
                    )
                };
                assert_eq!(find(made), Ok(kept.then_some((made, nullifier.denomination))));
                assert_eq!(find(Generation(made.0 + 1)), Ok(None));
            }
        }
    }
}
