//! The ledger waits up to `hold_epochs` for an absent prober to disclose its last probes.
//!
//! Keeping every epoch's allowances and channels for so long would take gigabytes. But a prober that vanishes leaves
//! undisclosed only the probes that it made just after it was last heard from, so only those epochs are kept.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{Draw, Epoch, Params, ProberId, Reports};

use crate::execute::BlockRun;

state! {
    /// The epochs in which each prober may have made probes that it has not disclosed.
    #[derive(Default)]
    pub struct Awaited {
        /// At most [`Reports::AWAITED_EPOCHS`] for each.
        epochs: BTreeMap<ProberId, BTreeSet<Epoch>>,
        /// Those that have been heard from since they were last drawn.
        running: BTreeSet<ProberId>,
    }
}

impl Awaited {
    /// Whether this is one of a prober's last epochs.
    pub fn contains(&self, prober: ProberId, epoch: Epoch) -> bool {
        self.epochs.get(&prober).is_some_and(|epochs| epochs.contains(&epoch))
    }

    /// The last epochs of all probers.
    pub fn epochs(&self) -> BTreeSet<Epoch> {
        self.epochs.values().flatten().copied().collect()
    }

    /// Expects probes from the running probers that a new draw gives work.
    pub fn begin_epoch(&mut self, draw: &Draw) {
        let roster = draw.roster();
        let mut is_drawn = vec![false; roster.probers.len()];
        for &place in draw.groups().iter().flat_map(|group| &group.committee) {
            is_drawn[place as usize] = true;
        }
        for prober in std::mem::take(&mut self.running) {
            match roster.prober_place(prober) {
                Some(place) if is_drawn[place] => self.add(prober, roster.epoch),
                Some(_) => _ = self.running.insert(prober),
                // It may have bonded after this roster was frozen.
                None if self.contains(prober, roster.epoch) => _ = self.running.insert(prober),
                None => {}
            }
        }
    }

    /// Gives up on the epochs whose pay may have been burned, and so cannot be taken back.
    pub fn end_epoch(&mut self, params: &Params, settled: Epoch) {
        self.epochs.retain(|_, epochs| {
            epochs.retain(|epoch| epoch.plus(params.hold_epochs) > settled);
            !epochs.is_empty()
        });
    }

    fn add(&mut self, prober: ProberId, epoch: Epoch) {
        let epochs = self.epochs.entry(prober).or_default();
        epochs.insert(epoch);
        if epochs.len() > Reports::AWAITED_EPOCHS {
            epochs.pop_first();
        }
    }
}

impl BlockRun<'_> {
    /// A prober has reported, or has bonded as it does at each start. So it is running.
    pub fn hear_prober(&mut self, prober: ProberId) {
        self.state.awaited.add(prober, self.state.clock.claiming());
        self.state.awaited.running.insert(prober);
    }
}
