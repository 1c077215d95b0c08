//! From laps to a verdict. No sockets and no clock.
//!
//! The slow party may be the user's own link, its route or the sites that it likes. All of those
//! stay the same from relay to relay, so the client holds a relay against what it has had itself.
//! And a throttle is a ceiling, which slow sites are not. So a relay is condemned only when even the
//! better of its latest downloads are under half of what used to be *usual*, there or elsewhere. They
//! must be under half its score too, or nobody would stay with a small relay.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Epoch, Rate};

use super::Lap;

/// The last few laps through one exit, oldest first.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Impression {
    laps: Vec<Lap>,
}

/// The best that has lately been usual at any relay.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Best {
    pace: Rate,
    reached: Epoch,
    /// What the last relay that was left gave, unless one has been better since.
    left: Option<Rate>,
}

/// What the latest laps show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Fine,
    /// Much less than the user has had, but about what the relay scores.
    Small,
    Slow,
}

impl Impression {
    const LAPS: usize = 24;
    /// So that one slow site cannot push out what the others showed.
    const LAPS_OF_A_SITE: usize = 3;
    /// How many laps, and from how many sites, it takes to say anything.
    const LEAST_LAPS: usize = 4;
    const LEAST_SITES: usize = 3;
    /// In the present pace, a lap's weight against that of the next.
    const FADE: f64 = 0.75;
    /// The share of recent bytes that may have been held up by their sites, or by a crowd.
    const EXCUSED: f64 = 0.85;

    /// Takes a lap. A relay that is found slow starts afresh the next time.
    pub fn judge(&mut self, lap: Lap, score: Rate, best: &mut Best, now: Epoch) -> Verdict {
        let same = || (0..self.laps.len()).filter(|&it| self.laps[it].site == lap.site);
        let oldest = same().next().filter(|_| same().count() >= Self::LAPS_OF_A_SITE);
        if let Some(place) = oldest.or((self.laps.len() >= Self::LAPS).then_some(0)) {
            self.laps.remove(place);
        }
        self.laps.push(lap);
        if self.laps.len() < Self::LEAST_LAPS {
            return Verdict::Fine;
        }
        best.raise(self.quantile(0.5, 1.0), now);
        let sites: BTreeSet<_> = self.laps.iter().map(|it| it.site).collect();
        let pace = self.quantile(Self::EXCUSED, Self::FADE);
        if sites.len() < Self::LEAST_SITES || pace.0 >= best.pace.0 / 2 {
            return Verdict::Fine;
        } else if pace.0 >= score.0 / 2 {
            return Verdict::Small;
        }
        self.laps.clear();
        best.leave(pace);
        Verdict::Slow
    }

    /// The pace at or under which this share of the bytes came.
    fn quantile(&self, share: f64, fade: f64) -> Rate {
        let weighed = |(lap, age): (&Lap, _)| (lap.pace, lap.bytes as f64 * fade.powi(age));
        let mut laps: Vec<_> = self.laps.iter().rev().zip(0..).map(weighed).collect();
        laps.sort_by_key(|&(pace, _)| pace);
        let mut left = share * laps.iter().map(|(_, weight)| weight).sum::<f64>();
        let reached = laps.into_iter().find(|(_, weight)| {
            left -= weight;
            left <= 0.0
        });
        reached.map_or(Rate::ZERO, |(pace, _)| pace)
    }
}

impl Best {
    /// Six hours, by default.
    const LIFE_EPOCHS: u64 = 36;

    fn raise(&mut self, usual: Rate, now: Epoch) {
        if usual >= self.pace || now > self.reached.plus(Self::LIFE_EPOCHS) {
            (self.pace, self.reached) = (usual, now);
        }
        self.left.take_if(|_| usual.0 >= self.pace.0 / 2);
    }

    /// When two relays running are slow, it is the user's link or the whole network, and moving on
    /// would not help.
    fn leave(&mut self, pace: Rate) {
        match self.left.take() {
            Some(before) => self.pace = before.max(pace),
            None => self.left = Some(pace),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct User {
        relays: [Impression; 4],
        best: Best,
        now: Epoch,
    }

    impl User {
        /// Fetches a megabyte at each of these paces in turn, from so many sites, through a relay
        /// that scores 20 Mbps. It returns how many came before it left, if it did.
        fn browse(&mut self, relay: usize, sites: usize, mbps: &[u64]) -> Option<usize> {
            mbps.iter().cycle().take(60).enumerate().position(|(turn, &mbps)| {
                let lap =
                    Lap { pace: Rate::mbps(mbps), bytes: 1 << 20, site: (turn % sites) as u8 };
                self.relays[relay].judge(lap, Rate::mbps(20), &mut self.best, self.now)
                    == Verdict::Slow
            })
        }
    }

    #[test]
    fn a_relay_that_throttles_is_left_within_a_few_downloads_by_its_old_users_and_its_new() {
        let mut user = User::default();
        assert_eq!(user.browse(0, 9, &[18]), None);
        assert_eq!(user.browse(0, 9, &[6]), Some(6));
        assert_eq!(user.browse(1, 9, &[18]), None);
        assert_eq!(user.browse(2, 9, &[6]), Some(3));
    }

    #[test]
    fn a_small_relay_that_gives_what_it_scores_keeps_a_user_who_has_had_far_more() {
        let mut user = User::default();
        assert_eq!([user.browse(0, 9, &[200]), user.browse(1, 9, &[12])], [None; 2]);
    }

    #[test]
    fn slow_sites_condemn_no_relay() {
        let mut user = User::default();
        user.browse(0, 9, &[18]);
        assert_eq!(user.browse(0, 9, &[2, 2, 18]), None);
        assert_eq!([user.browse(0, 1, &[1]), user.browse(1, 2, &[1])], [None; 2]);
    }

    #[test]
    fn a_user_on_a_slow_link_stays_and_one_whose_link_has_slowed_moves_twice() {
        let mut user = User::default();
        assert_eq!(user.browse(0, 9, &[2]), None);
        user.browse(0, 9, &[18]);
        assert_eq!(
            [0, 1, 2, 3].map(|it| user.browse(it, 9, &[2]).is_some()),
            [true, true, false, false]
        );
    }

    #[test]
    fn what_was_usual_long_ago_is_forgotten() {
        let mut user = User::default();
        user.browse(0, 9, &[18]);
        user.now = Epoch(Best::LIFE_EPOCHS + 1);
        assert_eq!(user.browse(1, 9, &[2]), None);
    }
}
