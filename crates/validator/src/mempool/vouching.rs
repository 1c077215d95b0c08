//! Sharing out the checking of batches while the log is busy. It does no I/O.
//!
//! Signatures are over half of a busy validator's work, and each has only one right verdict. A validator that has
//! checked all of a batch's, notes included, and found none forged, *vouches* for the batch. Once a quorum has,
//! the other `f` need not check it. That trusts nobody anew: a quorum that lied could certify whatever it liked anyway.
//!
//! A batch's digest puts the members in an order, with its origin first. Its *checkers* are the first quorum of those
//! that are at work. The others [stand by](super::unchecked). A checker that they wait for in vain is passed over,
//! and the next in the order takes its place. So one that is dead, slow or lying costs time and nothing else.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use tollgate_engine::Committee;
use tollgate_protocol::{Digest, ValidatorId};

/// A busy validator vouches many times in this long. One that has not is not waited for.
const SILENT_AFTER: Duration = Duration::from_secs(1);
/// Nor is one that was waited for in vain, whatever it has said since. An honest one that was held up
/// is soon back. The time grows if that happens again, so a liar causes one wait in 80 for each origin.
const PASSED_OVER_FOR: RangeInclusive<Duration> = Duration::from_secs(2)..=Duration::from_secs(32);
const PASSED_OVER_GROWTH: u32 = 4;
/// Of each peer's words: 8 s of the most batches that honest validators make.
const REMEMBERED: usize = 8192;

/// Who has vouched for what lately.
#[derive(Default)]
pub struct Vouchers {
    peers: BTreeMap<ValidatorId, Voucher>,
    batches: BTreeMap<Digest, BTreeSet<ValidatorId>>,
}

#[derive(Default)]
struct Voucher {
    oldest_first: VecDeque<Digest>,
    last_heard: Duration,
    /// For each origin apart, since the origin may be the liar, and have kept its batch from this peer.
    passed_over: BTreeMap<ValidatorId, PassedOver>,
}

#[derive(Clone, Copy, Default)]
struct PassedOver {
    until: Duration,
    length: Duration,
}

impl Vouchers {
    /// A member vouches for a batch, which may not have come yet. Returns whether that completes a quorum.
    pub fn hear(
        &mut self,
        from: ValidatorId,
        batch: Digest,
        committee: &Committee,
        now: Duration,
    ) -> bool {
        let voucher = self.peers.entry(from).or_default();
        voucher.last_heard = now;
        let vouchers = self.batches.entry(batch).or_default();
        if !vouchers.insert(from) {
            return false;
        }
        let is_complete = vouchers.len() == committee.quorum();
        voucher.oldest_first.push_back(batch);
        if voucher.oldest_first.len() > REMEMBERED
            && let Some(oldest) = voucher.oldest_first.pop_front()
        {
            self.forget(from, oldest);
        }
        is_complete && self.is_vouched(batch, committee)
    }

    /// Whether a quorum has vouched, so that this batch's signatures need no checking.
    pub fn is_vouched(&self, batch: Digest, committee: &Committee) -> bool {
        self.batches.get(&batch).is_some_and(|vouchers| {
            let members = committee.members().iter().filter(|member| vouchers.contains(member));
            vouchers.len() >= committee.quorum() && members.count() >= committee.quorum()
        })
    }

    /// Whether a quorum of checkers comes before this validator.
    pub fn is_left_to_others(
        &self,
        me: ValidatorId,
        origin: ValidatorId,
        batch: Digest,
        committee: &Committee,
        now: Duration,
    ) -> bool {
        let ahead = order(origin, batch, committee).take_while(|member| *member != me);
        let at_work = ahead.filter(|peer| self.is_at_work(*peer, origin, batch, now));
        at_work.count() >= committee.quorum()
    }

    /// A batch's checkers were waited for in vain. Those that have not vouched for it are passed over.
    pub fn time_out(
        &mut self,
        origin: ValidatorId,
        batch: Digest,
        committee: &Committee,
        now: Duration,
    ) {
        let is_at_work = |peer: &ValidatorId| self.is_at_work(*peer, origin, batch, now);
        let checkers = order(origin, batch, committee).filter(is_at_work).take(committee.quorum());
        for late in Vec::from_iter(checkers.filter(|peer| !self.has_vouched(*peer, batch))) {
            let voucher = self.peers.entry(late).or_default();
            let last = voucher.passed_over.entry(origin).or_default();
            let is_repeated = now < last.until + last.length;
            let length =
                if is_repeated { last.length * PASSED_OVER_GROWTH } else { Duration::ZERO };
            let length = length.clamp(*PASSED_OVER_FOR.start(), *PASSED_OVER_FOR.end());
            *last = PassedOver { until: now + length, length };
        }
    }

    /// Forgets the word of validators that have gone.
    pub fn retain_peers(&mut self, committee: &Committee) {
        let gone = Vec::from_iter(self.peers.extract_if(.., |peer, _| !committee.contains(*peer)));
        for (peer, voucher) in gone {
            for batch in voucher.oldest_first {
                self.forget(peer, batch);
            }
            for voucher in self.peers.values_mut() {
                voucher.passed_over.retain(|origin, _| committee.contains(*origin));
            }
        }
    }

    fn is_at_work(
        &self,
        peer: ValidatorId,
        origin: ValidatorId,
        batch: Digest,
        now: Duration,
    ) -> bool {
        let is_expected = self.peers.get(&peer).is_some_and(|voucher| {
            let passed_over = voucher.passed_over.get(&origin).copied().unwrap_or_default();
            (passed_over.until..voucher.last_heard + SILENT_AFTER).contains(&now)
        });
        is_expected || self.has_vouched(peer, batch)
    }

    fn has_vouched(&self, peer: ValidatorId, batch: Digest) -> bool {
        self.batches.get(&batch).is_some_and(|vouchers| vouchers.contains(&peer))
    }

    fn forget(&mut self, peer: ValidatorId, batch: Digest) {
        let is_last = |vouchers: &mut BTreeSet<_>| vouchers.remove(&peer) && vouchers.is_empty();
        if self.batches.get_mut(&batch).is_some_and(is_last) {
            self.batches.remove(&batch);
        }
    }
}

/// The members in the order in which they are to check a batch.
fn order(
    origin: ValidatorId,
    batch: Digest,
    committee: &Committee,
) -> impl Iterator<Item = ValidatorId> {
    let others = committee.members().iter().copied().filter(move |member| *member != origin);
    let count = others.clone().count();
    let first = usize::from(u16::from_le_bytes(batch.prefix())) % count.max(1);
    let origin = committee.contains(origin).then_some(origin);
    origin.into_iter().chain(others.cycle().skip(first).take(count))
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::SecretKey;

    use super::*;

    const NOW: Duration = Duration::from_secs(100);

    fn ids(count: u8) -> Vec<ValidatorId> {
        (0..count).map(|seed| SecretKey::from_seed([seed; 32]).id()).collect()
    }

    #[test]
    fn a_batch_is_vouched_for_only_by_a_quorum_of_members() {
        for (members, enough) in [(3, 3), (4, 3), (7, 5), (16, 11), (32, 22), (64, 43)] {
            let ids = ids(members + 20);
            let (members, outsiders) = ids.split_at(members.into());
            let committee = Committee::new(members).unwrap();
            let batch = Digest([1; 32]);
            let mut vouchers = Vouchers::default();
            for peer in outsiders.iter().chain(&members[1..enough].repeat(2)) {
                assert!(!vouchers.hear(*peer, batch, &committee, NOW));
            }
            vouchers.hear(members[0], Digest([2; 32]), &committee, NOW);
            assert!(!vouchers.is_vouched(batch, &committee));
            vouchers.retain_peers(&committee);
            assert!(vouchers.hear(members[0], batch, &committee, NOW));
            assert!(vouchers.is_vouched(batch, &committee));
        }
    }

    #[test]
    fn a_peers_flood_of_words_displaces_only_its_own() {
        let ids = ids(4);
        let committee = Committee::new(&ids).unwrap();
        let mut vouchers = Vouchers::default();
        vouchers.hear(ids[0], Digest::ZERO, &committee, NOW);
        for number in 0..2 * REMEMBERED {
            vouchers.hear(ids[1], Digest::of("test", &number), &committee, NOW);
        }
        assert!(vouchers.has_vouched(ids[0], Digest::ZERO));
        assert_eq!(vouchers.batches.len(), REMEMBERED + 1);
    }

    #[test]
    fn a_checker_that_vouches_only_for_junk_is_seldom_waited_for_and_no_other_is_blamed() {
        let ids = ids(7);
        let committee = Committee::new(&ids).unwrap();
        let [me, origin, liar] = [ids[0], ids[1], ids[2]];
        let mut vouchers = Vouchers::default();
        let mut in_vain = 0;
        for number in 0..600 {
            let now = NOW + Duration::from_millis(50) * number;
            let batch = Digest::of("test", &number);
            for peer in &ids[1..] {
                let said = if *peer == liar { Digest::ZERO } else { batch };
                vouchers.hear(*peer, said, &committee, now);
            }
            let mut checkers = order(origin, batch, &committee).take(committee.quorum());
            if vouchers.is_left_to_others(me, origin, batch, &committee, now)
                && vouchers.is_at_work(liar, origin, batch, now)
                && checkers.any(|checker| checker == liar)
            {
                vouchers.time_out(origin, batch, &committee, now);
                in_vain += 1;
            }
        }
        assert!((1..=3).contains(&in_vain), "{in_vain} waits in 30 s");
        let is_passed_over = |peer| !vouchers.peers[peer].passed_over.is_empty();
        assert_eq!(Vec::from_iter(ids[1..].iter().filter(|peer| is_passed_over(*peer))), [&liar]);
    }

    #[test]
    fn an_origin_that_withholds_its_batches_spoils_the_sharing_of_no_others() {
        let ids = ids(7);
        let committee = Committee::new(&ids).unwrap();
        let [me, origin, liar] = [ids[0], ids[1], ids[2]];
        let mut vouchers = Vouchers::default();
        for peer in &ids[1..] {
            vouchers.hear(*peer, Digest([1; 32]), &committee, NOW);
        }
        let awaited = |vouchers: &Vouchers, origin| {
            let is_awaited =
                |batch: &Digest| vouchers.is_left_to_others(me, origin, *batch, &committee, NOW);
            (0..20).map(|number| Digest::of("test", &number)).filter(is_awaited).count()
        };
        let before = awaited(&vouchers, origin);
        vouchers.time_out(liar, Digest::ZERO, &committee, NOW);
        assert!(before > 0);
        assert_eq!([awaited(&vouchers, origin), awaited(&vouchers, liar)], [before, 0]);
    }

    #[test]
    fn exactly_a_quorum_checks_and_one_more_steps_in_for_each_silent_member() {
        let ids = ids(31);
        let committee = Committee::new(&ids).unwrap();
        for silent in 0..=12 {
            let batch = Digest::of("test", &silent);
            let live = &ids[..ids.len() - silent];
            let mut vouchers = Vouchers::default();
            let checking = |vouchers: &Vouchers, now| {
                let checks = |me: &&ValidatorId| {
                    !vouchers.is_left_to_others(**me, ids[0], batch, &committee, now)
                };
                live.iter().filter(checks).count()
            };
            for peer in live {
                vouchers.hear(*peer, Digest::ZERO, &committee, NOW);
            }
            assert_eq!(checking(&vouchers, NOW), committee.quorum().min(live.len()));
            assert_eq!(checking(&vouchers, NOW + SILENT_AFTER), live.len());
        }
    }
}
