//! Probers that measure together. One that is too slow for a prefix *leads* up to two *partners*, who fetch at its
//! moment. The lead pays for their bytes and makes the one report, so the ledger never hears of them.

use crate::{
    AddressTag, Amount, Contact, Digest, Draw, Epoch, Params, ProberId, Rate, Roster, RosterProber,
    Statement,
};

message! {
    /// Where a prober takes invitations. Validators keep it off the log, and show it only to other probers.
    pub struct ProberContact {
        /// When it was announced. A later one replaces an earlier.
        pub epoch: Epoch,
        /// Its host.
        pub contact: Contact,
    }

    /// Asks for every [`ProberContact`]. The signer must be on this epoch's roster.
    pub struct LocateProbers {
        /// The epoch of the draw.
        pub epoch: Epoch,
    }

    /// A lead's request that one of its drawn partners keep room for a probe.
    #[derive(Copy)]
    pub struct TeamInvite {
        /// The epoch of the draw.
        pub epoch: Epoch,
        /// Whom to measure.
        pub tag: AddressTag,
        /// Who is asked.
        pub partner: ProberId,
        /// How long from now the short probe begins.
        pub starts_in_ms: u64,
        /// Whether a long pull follows it.
        pub has_pull: bool,
        /// How much of its link is wanted.
        pub room: Rate,
    }
}

impl Statement for ProberContact {
    const DOMAIN: &'static str = "tollgate/prober-contact/1";
}

impl Statement for LocateProbers {
    const DOMAIN: &'static str = "tollgate/locate-probers/1";
}

impl Statement for TeamInvite {
    const DOMAIN: &'static str = "tollgate/team-invite/1";
}

impl TeamInvite {
    /// The most partners in a team. A larger one too often holds a liar who knows the moment.
    pub const MAX_PARTNERS: usize = 2;
    /// How many are drawn, so that those who have no room can be replaced.
    pub const CANDIDATES: usize = 5;
}

impl RosterProber {
    /// The id of the entry that [`Roster::pass_over_nobody`] adds. It sorts last, and nobody has its key.
    pub const BALLAST: ProberId = ProberId([0xff; 32]);
}

impl Roster {
    /// Makes every prober eligible for every prefix, however slow it is.
    ///
    /// The draw passes over the slowest third of the stake, and probers of version 3 replay it themselves. So the
    /// draw stays as it is, and the roster gains a *ballast* entry with no link, which is that third.
    pub fn pass_over_nobody(&mut self, params: &Params) {
        let staked = self.probers.iter().filter(|prober| prober.stake > Amount::ZERO);
        // So few are all eligible anyway, and the ballast would count towards a committee's size.
        if staked.count() <= params.committee_size as usize {
            return;
        }
        let mut total = Amount::ZERO;
        for prober in &mut self.probers {
            total = total.saturating_add(prober.stake);
            // One that tied with the ballast could push it into the eligible part.
            prober.link = prober.link.max(Rate(1));
        }
        let half = Amount(total.0 / 2);
        self.probers.push(RosterProber::new(RosterProber::BALLAST, half, Rate::ZERO));
    }

    /// Its probers without the ballast, at the same indices.
    pub fn bonded_probers(&self) -> &[RosterProber] {
        match self.probers.split_last() {
            Some((last, rest)) if last.id == RosterProber::BALLAST => rest,
            _ => &self.probers,
        }
    }
}

impl Draw {
    /// Whom a lead may invite for a prefix, in order. They are drawn by stake, without replacement.
    pub fn partners(&self, lead: ProberId, tag: AddressTag) -> Vec<RosterProber> {
        let probers = self.roster().bonded_probers().iter();
        let mut left = Vec::from_iter(probers.filter(|prober| prober.id != lead));
        let mut drawn = Vec::new();
        for turn in 0..TeamInvite::CANDIDATES as u8 {
            let total: u128 = left.iter().map(|prober| u128::from(prober.stake.0)).sum();
            let roll = Digest::of("tollgate/partner/1", &(self.randomness(), tag, lead, turn));
            let Some(point) = u128::from_le_bytes(roll.prefix()).checked_rem(total) else { break };
            let mut passed = 0;
            let place = left.iter().position(|prober| {
                passed += u128::from(prober.stake.0);
                passed > point
            });
            drawn.extend(place.map(|place| *left.remove(place)));
        }
        drawn
    }

    /// The group of a prefix, if it has relays.
    pub fn group(&self, tag: AddressTag) -> Option<&crate::PrefixGroup> {
        let groups = self.groups();
        groups.binary_search_by_key(&tag, |group| group.tag).ok().map(|place| &groups[place])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::draw::tests::roster;

    /// Version 4's draw on that [`roster`].
    fn draw(relays: u16, probers: impl IntoIterator<Item = (u64, u64)>) -> Draw {
        let mut roster = roster(relays, probers);
        let params = Params::for_epoch_ms(60_000);
        roster.pass_over_nobody(&params);
        Draw::new(&params, roster, Digest([7; 32]))
    }

    /// The share of all places, in thousandths, that went to these indices of the roster.
    fn share(draw: &Draw, holders: std::ops::Range<u32>) -> usize {
        let places = || draw.groups().iter().flat_map(|group| &group.committee);
        1000 * places().filter(|place| holders.contains(place)).count() / places().count()
    }

    #[test]
    fn with_the_ballast_a_huge_link_wins_no_places_and_no_link_loses_none() {
        let honest = (0..80).map(|index| (11, 1 + index));
        let draw = draw(3000, [(11, 1_000_000); 10].into_iter().chain([(11, 0); 10]).chain(honest));
        assert!((95..=105).contains(&share(&draw, 0..10)));
        assert!((95..=105).contains(&share(&draw, 10..20)));
        assert_eq!(share(&draw, 0..100), 1000);
    }

    #[test]
    fn the_ballast_holds_no_place_and_changes_no_committees_size() {
        for (probers, size) in [(0, 0), (4, 0), (5, 5), (9, 9), (10, 9), (11, 9)] {
            for stake in [1, 7, u64::MAX / 11] {
                let draw = draw(20, vec![(stake, 10); probers]);
                assert_eq!(draw.roster().bonded_probers().len(), probers);
                for group in draw.groups() {
                    assert_eq!(group.committee.len(), size);
                    assert!(draw.committee(group).all(|id| id != RosterProber::BALLAST));
                }
            }
        }
    }

    #[test]
    fn partners_are_different_probers_drawn_by_stake_and_never_the_lead() {
        let draw = draw(4000, [(1, 1_000_000); 100].into_iter().chain([(10, 20); 90]));
        let lead = draw.roster().probers[150].id;
        let mut of_ring = 0;
        for group in draw.groups() {
            let partners = draw.partners(lead, group.tag);
            let ids = BTreeSet::from_iter(partners.iter().map(|partner| partner.id));
            assert_eq!(ids.len(), TeamInvite::CANDIDATES);
            assert!(!ids.contains(&lead) && !ids.contains(&RosterProber::BALLAST));
            of_ring += partners.iter().filter(|partner| partner.stake == Amount(1)).count();
        }
        assert!((1_900..2_200).contains(&of_ring), "{of_ring} of 20,000");
    }

    #[test]
    fn a_small_network_has_as_many_partners_as_there_are_others() {
        let draw = draw(1, [(1, 20); 3]);
        assert_eq!(draw.partners(draw.roster().probers[0].id, draw.groups()[0].tag).len(), 2);
    }
}
