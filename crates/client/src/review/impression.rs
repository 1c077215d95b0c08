//! From laps to a review. No sockets and no clock.
//!
//! The slow party may be the user's own link, its route or the sites that it likes. All of those
//! stay the same from relay to relay, so the client holds a relay against what it has had itself.
//! And a throttle is a ceiling, which slow sites are not. So it complains only when even the better
//! of its latest downloads are well under what used to be *usual*, there or elsewhere.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Epoch, Rate, RelayId, Review};

use super::Lap;

/// The last few laps through one relay, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Impression {
    laps: Vec<Lap>,
    review: Review,
}

/// The best that has lately been usual at any relay.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Best {
    pace: Rate,
    reached: Epoch,
    /// The relay last complained of, unless one has been good since.
    blamed: Option<(RelayId, Rate)>,
}

impl Impression {
    const LAPS: usize = 24;
    /// So that one slow site cannot push out what the others showed.
    const LAPS_OF_A_SITE: usize = 3;
    /// How many laps it takes to know what is usual, and how many sites to complain.
    const LEAST_LAPS: usize = 8;
    const LEAST_SITES: usize = 3;
    /// In the present pace, a lap's weight against that of the next.
    const FADE: f64 = 0.75;
    /// The share of recent bytes that may have been held up by their sites, or by a crowd.
    const EXCUSED: f64 = 0.85;

    /// What receipts should say.
    pub fn review(&self) -> Review {
        self.review
    }

    /// Takes a lap. Only a relay that was `alone` on its path can be blamed for it.
    pub fn add(&mut self, relay: RelayId, lap: Lap, alone: bool, best: &mut Best, now: Epoch) {
        let same = || (0..self.laps.len()).filter(|&it| self.laps[it].site == lap.site);
        let oldest = same().next().filter(|_| same().count() >= Self::LAPS_OF_A_SITE);
        if let Some(place) = oldest.or((self.laps.len() >= Self::LAPS).then_some(0)) {
            self.laps.remove(place);
        }
        self.laps.push(lap);
        if self.laps.len() >= Self::LEAST_LAPS {
            best.raise(self.quantile(0.5, 1.0), now);
        }
        let pace = self.quantile(Self::EXCUSED, Self::FADE);
        let sites: BTreeSet<_> = self.laps.iter().map(|it| it.site).collect();
        let complains = alone && sites.len() >= Self::LEAST_SITES && best.blames(relay, pace, now);
        self.review = if complains { Review::complaint(pace) } else { Review::at_least(pace) };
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
        if usual >= self.pace || self.is_stale(now) {
            (self.pace, self.reached) = (usual, now);
        }
    }

    fn blames(&mut self, relay: RelayId, pace: Rate, now: Epoch) -> bool {
        let is_poor = |best: &Self| !best.is_stale(now) && pace.0 + pace.0 / 2 < best.pace.0;
        // When a second relay is as slow, it is more likely that the user has moved to a poor link.
        if let Some((_, other)) = self.blamed.take_if(|(other, _)| *other != relay)
            && is_poor(self)
        {
            self.pace = other.max(pace);
        }
        self.blamed = is_poor(self).then_some((relay, pace));
        self.blamed.is_some()
    }

    fn is_stale(&self, now: Epoch) -> bool {
        now > self.reached.plus(Self::LIFE_EPOCHS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct User {
        relays: [Impression; 3],
        best: Best,
        now: Epoch,
        two_hops: bool,
    }

    impl User {
        /// Twenty laps at this pace, from so many sites in turn.
        fn browse(&mut self, relay: u8, sites: u8, mbps: u64) -> Review {
            let impression = &mut self.relays[usize::from(relay)];
            for turn in 0..20 {
                let lap = Lap { pace: Rate::mbps(mbps), bytes: mbps << 17, site: turn % sites };
                impression.add(RelayId([relay; 32]), lap, !self.two_hops, &mut self.best, self.now);
            }
            impression.review()
        }
    }

    #[test]
    fn a_user_complains_only_of_a_pace_that_it_has_bettered() {
        let mut user = User::default();
        assert_eq!(user.browse(0, 5, 3), Review::at_least(Rate::mbps(3)));
        assert_eq!(user.browse(1, 5, 10), Review::at_least(Rate::mbps(10)));
        assert_eq!(user.browse(1, 5, 9), Review::at_least(Rate::mbps(9)));
        assert_eq!(user.browse(1, 5, 3), Review::complaint(Rate::mbps(3)));
        assert_eq!(user.browse(2, 5, 10), Review::at_least(Rate::mbps(10)));
        assert_eq!(user.browse(0, 5, 3), Review::complaint(Rate::mbps(3)));
    }

    #[test]
    fn one_slow_site_condemns_neither_a_known_relay_nor_a_new_one() {
        let mut user = User::default();
        user.browse(0, 5, 10);
        assert_eq!(user.browse(0, 1, 1), Review::at_least(Rate::mbps(10)));
        assert_eq!(user.browse(1, 1, 1), Review::at_least(Rate::mbps(1)));
    }

    #[test]
    fn a_relay_is_not_blamed_while_one_download_in_three_is_as_fast_as_ever() {
        let (mut user, relay) = (User::default(), RelayId([0; 32]));
        user.browse(0, 5, 10);
        for site in 0..90 {
            let lap = Lap { pace: Rate::mbps([2, 2, 10][site % 3]), bytes: 1, site: site as u8 };
            user.relays[0].add(relay, lap, true, &mut user.best, user.now);
            assert_eq!(user.relays[0].review(), Review::at_least(Rate::mbps(10)));
        }
    }

    #[test]
    fn a_user_whose_own_link_has_slowed_stops_complaining_at_the_second_relay_or_in_time() {
        let mut user = User::default();
        user.browse(0, 5, 10);
        assert_eq!([0, 1, 0].map(|it| user.browse(it, 5, 2).is_complaint()), [true, false, false]);
        assert!(user.browse(0, 5, 1).is_complaint());
        user.now = Epoch(Best::LIFE_EPOCHS + 1);
        assert!(!user.browse(0, 5, 1).is_complaint());
    }

    #[test]
    fn neither_of_two_hops_is_blamed() {
        let mut user = User { two_hops: true, ..User::default() };
        user.browse(0, 5, 10);
        assert_eq!(user.browse(0, 5, 2), Review::at_least(Rate::mbps(2)));
    }
}
