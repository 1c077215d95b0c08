//! Which segments make up the nullifier store, and how they are merged as it grows.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::{FlushedNullifiers, Lookup};
use tollgate_protocol::{Denomination, Epoch, Generation, Params};

use crate::storage::disk::Disk;
use crate::storage::segment::{Damaged, Segment, Source};
use crate::wire::message::Span;

/// The segments that hold every nullifier from before an epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Catalogue {
    pub filed: Epoch,
    /// Oldest first. A span with no nullifiers has none.
    pub segments: Vec<Segment>,
}

/// The newest nullifier that a lookup found, and when it was made.
pub type Found = Option<(Generation, Denomination)>;

impl Catalogue {
    pub fn nullifiers(&self) -> u64 {
        self.segments.iter().map(|segment| segment.nullifiers).sum()
    }

    pub fn find(
        &self,
        params: &Params,
        disk: &dyn Disk,
        lookup: &Lookup,
    ) -> Result<Found, Damaged> {
        for segment in self.segments.iter().rev() {
            let made = segment.span.generation(params);
            if lookup.made_in.contains(&made)
                && let Some(nullifier) = segment.find(disk, lookup.fingerprint)?
            {
                return Ok(Some((made, nullifier.denomination)));
            }
        }
        Ok(None)
    }

    /// Writes the segments that a later catalogue has and this one has not.
    pub fn extend(
        &self,
        params: &Params,
        disk: &dyn Disk,
        filing: FlushedNullifiers,
    ) -> Result<Self, Damaged> {
        let FlushedNullifiers { before: filed, mut nullifiers } = filing;
        let mut spans = BTreeMap::<Span, (u64, Vec<Source>)>::new();
        let mut add = |first: Epoch, count, source| {
            let (nullifiers, sources) = spans.entry(Span::of(params, first, filed)).or_default();
            *nullifiers += count;
            sources.push(source);
        };
        self.segments
            .iter()
            .for_each(|segment| add(segment.span.start, segment.nullifiers, segment.source(disk)));
        for (epoch, mut nullifiers) in nullifiers.split_off(&self.filed) {
            nullifiers.sort_unstable();
            add(epoch, nullifiers.len() as u64, Box::new(nullifiers.into_iter().map(Ok)));
        }
        let wanted = spans.into_iter().filter(|(span, _)| span.is_wanted(params, filed));
        let segments = wanted.map(|(span, (nullifiers, sources))| {
            let kept = self.segments.iter().find(|segment| segment.span == span);
            kept.map_or_else(|| Segment::write(disk, span, nullifiers, sources), |kept| Ok(*kept))
        });
        Ok(Self { filed, segments: segments.collect::<Result<_, _>>()? })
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
        let file_every = |step: usize, last: u64| {
            let disk = MemoryDisk::default();
            let mut catalogue = Catalogue::default();
            for before in (0..last).step_by(step).chain([last]).map(Epoch) {
                // A ledger that is slow to forget hands some over again.
                let epochs = (before.0.saturating_sub(step as u64 + 1)..before.0).map(Epoch);
                let nullifiers = epochs
                    .map(|epoch| (epoch, nullifiers(epoch.0)))
                    .filter(|pair| !pair.1.is_empty());
                let filing = FlushedNullifiers { before, nullifiers: nullifiers.collect() };
                catalogue = catalogue.extend(&params, &disk, filing).unwrap();
            }
            (disk, catalogue)
        };
        for last in 0..40 {
            let (disk, catalogue) = file_every(1, last);
            assert!([2, 5, 40].into_iter().all(|step| file_every(step, last).1 == catalogue));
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
