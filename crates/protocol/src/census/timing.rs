//! When censuses are held. It all follows from the length of an epoch.

use std::ops::Range;

use super::FEWEST_PLACES;
use crate::{ByteCount, Digest, Epoch, Params, Rate, Timestamp};

message! {
    /// The lengths that a network's censuses are made of. The comments assume epochs of 10 minutes.
    #[derive(Copy)]
    pub struct Timing {
        epoch_ms: u64,
    }
}

impl Timing {
    /// How much of a relay's link censuses take in an average epoch.
    pub const BUDGET_MS: u64 = 1_000;
    /// More tallies than a sink sends in one window.
    pub const MOST_TALLIES: usize = 64;
    /// In a shorter window, round trips and the sinks' clocks would decide the figures.
    const SHORTEST_WINDOW_MS: u64 = 1_500;
    /// Before this epoch, a network's first relays are still being scored.
    const FIRST_EPOCH: u64 = 3;

    /// There is none if epochs are too short for a census: under 30 s.
    pub fn of(params: &Params) -> Option<Self> {
        let timing = Self { epoch_ms: params.epoch_ms };
        (timing.window_ms() >= Self::SHORTEST_WINDOW_MS).then_some(timing)
    }

    /// For how long sinks count: 16 s.
    pub fn window_ms(self) -> u64 {
        (self.epoch_ms / 20).min(16_000)
    }

    /// How long before the window sinks begin to connect: 30 s.
    pub fn lead_ms(self) -> u64 {
        (self.epoch_ms / 4).min(30_000)
    }

    /// The time between a sink's tallies: 0.5 s.
    pub fn tally_ms(self) -> u64 {
        (self.window_ms() / 6).min(500)
    }

    /// When the window opens, in an epoch that is due to end then. That is about where two of the
    /// parts meet into which ordered pulls cut an epoch, and it leaves time for reports and appeals.
    pub fn opens(self, epoch_ends: Timestamp) -> Timestamp {
        Timestamp(epoch_ends.0.saturating_sub(self.epoch_ms / 50 * 23))
    }

    /// Until when a prober's report counts towards the turnout. Relays check only after that, so late
    /// reports cannot make a census count that nobody has appealed against.
    pub fn turnout_closes(self, opens: Timestamp) -> Timestamp {
        opens.plus_ms(self.window_ms() + self.check_after_ms().start)
    }

    /// How long after the window relays check what their sinks have reported: 75 to 150 s.
    pub fn check_after_ms(self) -> Range<u64> {
        self.epoch_ms / 8..self.epoch_ms / 4
    }

    /// The mean number of epochs between two censuses: 16.
    pub fn period(self) -> u64 {
        self.window_ms().div_ceil(Self::BUDGET_MS).max(Self::FIRST_EPOCH)
    }

    /// For how many epochs a census stays in force, if all later ones are void.
    pub fn life_epochs(self) -> u64 {
        3 * self.period()
    }

    /// The epochs that share one regular census with this one. A young network's blocks start at 3
    /// epochs and double, so that its first relays do not wait long.
    pub fn block(self, epoch: Epoch) -> Option<Range<Epoch>> {
        let period = self.period();
        let doublings = (epoch.0 / Self::FIRST_EPOCH).checked_ilog2()?;
        if epoch.0 < period {
            let start = Self::FIRST_EPOCH << doublings;
            return Some(Epoch(start)..Epoch(period.min(2 * start)));
        }
        let start = Epoch(epoch.0 - epoch.0 % period);
        Some(start..start.plus(period))
    }

    /// Whether an epoch's beacon picks it, with a chance of 1 in the epochs that are left of its block.
    /// The first to be picked has the block's census, so each is as likely to.
    pub fn is_picked(self, epoch: Epoch, randomness: Digest) -> bool {
        let roll = u64::from_le_bytes(Digest::of("tollgate/census-epoch/1", &randomness).prefix());
        self.block(epoch).is_some_and(|block| roll.is_multiple_of(block.end.0 - epoch.0))
    }

    /// The most that a sink with so many places is sent, by a relay of this rate.
    pub fn most_bytes(self, rate: Rate, places: usize) -> ByteCount {
        let whole = rate.over_ms(self.window_ms());
        ByteCount(whole.0.saturating_mul(places as u64) / FEWEST_PLACES as u64)
    }

    /// The rate at each of a sink's places, in bits a second, if it counted so many bytes.
    pub fn place_bps(self, bytes: ByteCount, places: usize) -> u32 {
        let bps = bytes.0.saturating_mul(8_000) / self.window_ms() / places.max(1) as u64;
        u32::try_from(bps).unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blocks_cover_every_epoch_from_the_fourth_and_each_has_one_that_is_picked() {
        assert!(Timing::of(&Params::for_epoch_ms(29_000)).is_none());
        for epoch_s in [30, 60, 90, 150, 600, 3_600] {
            let timing = Timing::of(&Params::for_epoch_ms(epoch_s * 1_000)).unwrap();
            assert!(timing.window_ms() <= timing.period() * Timing::BUDGET_MS);
            assert_eq!(timing.block(Epoch(2)), None);
            let mut start = Epoch(3);
            while start < Epoch(100) {
                let block = timing.block(start).unwrap();
                assert_eq!(block.start, start);
                let last = block.end.previous().unwrap();
                assert_eq!(timing.block(last).as_ref(), Some(&block));
                assert!(timing.is_picked(last, Digest::of("roll", &last)));
                start = block.end;
            }
        }
    }
}
