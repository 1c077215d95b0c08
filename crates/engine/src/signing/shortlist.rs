//! Whom to ask first for their parts of many notes. It does no I/O.
//!
//! A quorum's parts make the signatures, and any other member's work is wasted. So a round asks those whose parts came
//! first last time, and a few spares, who take turns. A spare that is quicker than one of those takes its place. So
//! work moves away from members that are far, busy, silent or lying. The rest are asked only if a round is late.

use std::time::Duration;

use tollgate_protocol::ValidatorId;

use crate::Committee;

/// One spare for so many members that may be faulty.
const FAULTS_PER_SPARE: usize = 5;

#[derive(Default)]
pub(super) struct Shortlist {
    /// The other members, in the order in which they are asked.
    order: Vec<ValidatorId>,
    /// How long rounds have lately taken: a moving average.
    usual: Duration,
}

impl Shortlist {
    /// The members to ask at first.
    pub fn pick(&mut self, holders: &Committee, me: ValidatorId) -> Vec<ValidatorId> {
        let others = || holders.members().iter().copied().filter(|member| *member != me);
        if self.order.len() != others().count() || !others().all(|it| self.order.contains(&it)) {
            // Each asker begins after itself, so that all do not pick the same.
            self.order = others().collect();
            self.order.sort_by_key(|member| (*member < me, *member));
        }
        let needed = holders.quorum() - usize::from(holders.contains(me));
        let spares = holders.max_faults().div_ceil(FAULTS_PER_SPARE);
        self.order.iter().copied().take(needed + spares).collect()
    }

    /// How long the first may take before the rest are asked. In a crowd all are slow, and asking more would not help.
    pub fn patience(&self) -> Duration {
        2 * self.usual
    }

    /// A round has had enough parts. Those who were asked at first and have given none go to the back.
    pub fn handle_round(
        &mut self,
        asked: &[ValidatorId],
        has_answered: impl Fn(ValidatorId) -> bool,
        took: Duration,
    ) {
        self.order.sort_by_key(|&member| {
            (!has_answered(member), !has_answered(member) && asked.contains(&member))
        });
        self.usual = (3 * self.usual + took) / 4;
    }

    /// These have given bad parts. Those take no work, and would otherwise keep them in front.
    pub fn handle_liars(&mut self, liars: &[ValidatorId]) {
        self.order.sort_by_key(|member| liars.contains(member));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tollgate_protocol::SecretKey;

    use super::*;

    #[test]
    fn of_31_members_23_sign_and_the_slowest_ten_are_soon_only_spares_in_turn() {
        let members = Vec::from_iter((0..31).map(|seed| SecretKey::from_seed([seed; 32]).id()));
        let holders = Committee::new(&members).unwrap();
        let (me, (quick, slow)) = (members[0], members[1..].split_at(20));
        let mut shortlist = Shortlist::default();
        let mut round = || {
            let asked = shortlist.pick(&holders, me);
            let first = members.iter().filter(|member| asked.contains(member)).take(20);
            let first = BTreeSet::from_iter(first.copied());
            shortlist.handle_round(&asked, |member| first.contains(&member), Duration::ZERO);
            asked
        };
        assert!((0..10).all(|_| round().len() == 22));
        let later = Vec::from_iter((0..5).map(|_| round()));
        assert!(later.iter().all(|asked| quick.iter().all(|member| asked.contains(member))));
        assert!(slow.iter().all(|member| later.concat().contains(member)));
    }
}
