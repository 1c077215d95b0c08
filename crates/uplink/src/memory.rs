//! What a node remembers of the log, and how it tells that the ledger has gone back. It has no clock or sockets.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tollgate_protocol::{
    Certified, Checkpoint, Digest, EraNumber, Head, Network, NetworkId, Remembered, Timestamp,
};

/// The ledger has lost a block that it had certified.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct WentBack {
    /// That block's height.
    pub height: u64,
    /// Its time.
    pub time_ms: Timestamp,
}

/// Every certificate in it is genuine.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Memory {
    pub remembered: Remembered,
    pub went_back: Option<WentBack>,
    /// The ledger's time when that was first reported.
    noticed: Option<Timestamp>,
}

/// A block's height and time.
type Place = (u64, Timestamp);

impl WentBack {
    /// What an operator can do about it.
    pub const ADVICE: &str = "Payments and payouts from around then may have been undone. Ask the \
                              validators' operators what happened. This notice ends after a day.";
}

impl fmt::Display for WentBack {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            to,
            "The ledger has gone back: it has lost block {}, which it had certified.",
            self.height
        )
    }
}

impl Memory {
    const REPORTED_FOR_MS: u64 = 24 * 3_600_000;

    /// What to keep of a memory of this log. A restart begins another, and may have lost the end of it.
    pub fn carried_over(self, log: NetworkId, network: &Network) -> Self {
        if log == network.log() {
            return self;
        }
        let Some(first) = network.number_of(Digest(log.0)) else { return Self::default() };
        let later = (first.next().0..).map_while(|number| network.era_at(EraNumber(number)));
        let mut seen = self.head().max(self.checkpoint());
        let mut went_back = self.went_back;
        for (era, restart) in later.filter_map(|era| Some((era.clone(), era.restart?))) {
            let beyond = seen.take().filter(|(height, _)| *height > era.start.height);
            let declared = restart.lost.filter(|lost| lost.is_certain(&era.start));
            let lost = beyond.max(declared.map(|lost| (lost.height, lost.time)));
            went_back = lost.map(|(height, time_ms)| WentBack { height, time_ms }).or(went_back);
        }
        Self { went_back, ..Self::default() }
    }

    /// Takes a head, and returns the loss that it shows, if any.
    pub fn see_head(&mut self, head: &Certified<Head>) -> Option<WentBack> {
        let new = head.unverified();
        let loss = self.compare((new.height(), new.time));
        if self.head().is_none_or(|known| follows((new.height(), new.time), known)) {
            self.remembered.head = Some(head.clone());
        }
        loss
    }

    /// The same for a checkpoint. One from before an upgrade is of another log.
    pub fn see_checkpoint(&mut self, checkpoint: &Certified<Checkpoint>) -> Option<WentBack> {
        let new = (checkpoint.unverified().rank(), checkpoint.unverified().time);
        if new.0 == 0 {
            return None;
        }
        let loss = self.compare(new);
        if self.checkpoint().is_none_or(|known| follows(new, known)) {
            self.remembered.checkpoint = Some(checkpoint.clone());
        }
        loss
    }

    /// The validators have certified that this head is not on their log.
    pub fn disown(&mut self, head: &Head) -> Option<WentBack> {
        let is_own = self.remembered.head.as_ref()?.unverified() == head;
        is_own.then(|| self.lose((head.height(), head.time)))
    }

    /// On one log, time never falls as height rises.
    fn compare(&mut self, (height, time): Place) -> Option<WentBack> {
        let known = self.head().into_iter().chain(self.checkpoint());
        let lost = known.filter(|known| height <= known.0 && time > known.1).max();
        let loss = lost.map(|lost| self.lose(lost));
        if self.went_back.is_some()
            && time.ms_since(*self.noticed.get_or_insert(time)) > Self::REPORTED_FOR_MS
        {
            self.went_back = None;
        }
        loss
    }

    fn lose(&mut self, (height, time_ms): Place) -> WentBack {
        let loss = WentBack { height, time_ms };
        *self = Self { went_back: Some(loss), ..Self::default() };
        loss
    }

    fn head(&self) -> Option<Place> {
        let head = self.remembered.head.as_ref()?.unverified();
        Some((head.height(), head.time))
    }

    fn checkpoint(&self) -> Option<Place> {
        let checkpoint = self.remembered.checkpoint.as_ref()?.unverified();
        Some((checkpoint.height, checkpoint.time))
    }
}

fn follows(new: Place, known: Place) -> bool {
    new.0 > known.0 && new.1 >= known.1
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{Ancestry, Boundary, Loss, Restart};

    use super::*;

    fn head(height: u64, time: u64) -> Certified<Head> {
        Authority::default().certify(Head {
            ancestry: Ancestry { height, chain: Digest::ZERO },
            time: Timestamp(time),
            settled: None,
            witnesses: Default::default(),
        })
    }

    #[test]
    fn an_old_head_is_no_loss_and_a_later_one_at_a_lower_height_is() {
        let mut memory = Memory::default();
        for (height, time) in [(100, 5_000), (100, 5_000), (90, 4_000), (99, 5_000)] {
            assert_eq!(memory.see_head(&head(height, time)), None);
        }
        assert_eq!(memory.remembered.height(), 100);
        let loss = WentBack { height: 100, time_ms: Timestamp(5_000) };
        assert_eq!(memory.see_head(&head(95, 9_000)), Some(loss));
        // Anyone may have kept a head of the lost log.
        assert_eq!(memory.see_head(&head(100, 5_000)), None);
        assert_eq!((memory.remembered.height(), memory.went_back), (95, Some(loss)));
    }

    #[test]
    fn a_restart_is_a_loss_if_it_declares_one_or_begins_before_a_block_that_was_seen() {
        let old = Authority::default();
        let after_restart = |height, lost| {
            let mut proof = old.next_era(Boundary { height, ..Boundary::ORIGIN });
            proof.era.restart = Some(Restart { handover: Digest::ZERO, lost });
            let new = Network::with_eras(old.network().genesis().clone(), &[proof]).unwrap();
            // No epoch has settled, so only the heights can tell.
            let mut memory = Memory::default();
            memory.see_head(&head(100, 5_000));
            memory.carried_over(old.network().log(), &new).went_back.map(|loss| loss.height)
        };
        let declared = Loss { height: 120, time: Timestamp(6_000), settled: None };
        assert_eq!(after_restart(100, None), None);
        assert_eq!(after_restart(99, None), Some(100));
        assert_eq!(after_restart(110, Some(declared)), Some(120));
    }

    #[test]
    fn a_loss_is_reported_for_a_day_from_when_it_was_noticed() {
        const DAY: u64 = Memory::REPORTED_FOR_MS;
        let mut memory = Memory::default();
        memory.see_head(&head(100, 0));
        assert_eq!(memory.disown(head(101, 0).unverified()), None);
        assert!(memory.disown(head(100, 0).unverified()).is_some());
        memory.see_head(&head(500, 7 * DAY));
        memory.see_head(&head(600, 8 * DAY));
        assert!(memory.went_back.is_some());
        memory.see_head(&head(601, 8 * DAY + 1));
        assert_eq!(memory.went_back, None);
    }
}
