//! Sharing out the checking of receipts while the log is busy. It does no I/O.
//!
//! Receipts' signatures are over half of a validator's work at an epoch's end, and each has only one right
//! verdict. A validator that has checked all of a batch's, and found none forged, *vouches* for the batch.
//! Once a quorum has, the other `f` need not check it. That trusts nobody anew: a quorum that lied could certify
//! whatever it liked anyway.
//!
//! A batch's digest picks the *checkers* who make a quorum with its origin. The others wait a moment for their word, and check
//! for themselves if it does not come. So a checker that is dead, slow or lying costs time and nothing else.
//! Only receipts are ever taken on trust. Notes, and all other signatures, are checked by everyone.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_engine::Committee;
use tollgate_protocol::{Body, Checked, Digest, ValidatorId, Verified};

use crate::mempool::recent::RecentDigests;

/// For a checker to do its work, and for its word to cross 200 ms of round trip.
pub const VOUCHED_WITHIN: Duration = Duration::from_millis(250);
/// Under a flood every validator vouches dozens of times in this long. One that has not is not waited for.
const SILENT_AFTER: Duration = Duration::from_secs(1);
/// Nor is one that was lately waited for in vain, whatever it has said since. So a liar causes one wait in 40 for each origin.
const PASSED_OVER_FOR: Duration = Duration::from_secs(10);

/// What each peer has vouched for lately.
#[derive(Default)]
pub struct Vouchers(BTreeMap<ValidatorId, Voucher>);

#[derive(Default)]
struct Voucher {
    batches: RecentDigests,
    last_heard: Duration,
    /// For each origin apart, since the origin may be the liar, and have kept its batch from this peer.
    passed_over_until: BTreeMap<ValidatorId, Duration>,
}

/// Whether a batch has receipts, and none is forged.
pub fn deserves_vouching(transactions: &[Verified<Checked>]) -> bool {
    let receipts = transactions.iter().flat_map(|checked| match &checked.body {
        Ok(Body::Claims { receipts, .. }) => &receipts[..],
        _ => &[],
    });
    receipts.clone().next().is_some() && receipts.into_iter().all(Option::is_some)
}

impl Vouchers {
    /// A member vouches for a batch, which may not have come yet.
    pub fn hear(&mut self, from: ValidatorId, batch: Digest, now: Duration) {
        let voucher = self.0.entry(from).or_default();
        voucher.batches.insert(batch);
        voucher.last_heard = now;
    }

    /// Whether a quorum has vouched, so that this batch's receipts need no checking.
    pub fn is_vouched(&self, batch: Digest, committee: &Committee) -> bool {
        let vouchers =
            committee.members().iter().filter(|member| self.has_vouched(**member, batch));
        vouchers.count() >= committee.quorum()
    }

    /// Whether to leave a batch to its checkers for a moment: this validator is not one, and all are at work.
    pub fn is_worth_awaiting(
        &self,
        me: ValidatorId,
        origin: ValidatorId,
        batch: Digest,
        committee: &Committee,
        now: Duration,
    ) -> bool {
        let is_at_work = |peer: ValidatorId| {
            self.0.get(&peer).is_some_and(|voucher| {
                let passed_over_until = voucher.passed_over_until.get(&origin).copied();
                (passed_over_until.unwrap_or_default()..voucher.last_heard + SILENT_AFTER)
                    .contains(&now)
            })
        };
        self.has_vouched(origin, batch)
            && checkers(origin, batch, committee).all(|peer| peer != me && is_at_work(peer))
    }

    /// A batch's checkers were waited for in vain. Those that had not vouched for it are passed over for a while.
    pub fn time_out(
        &mut self,
        origin: ValidatorId,
        batch: Digest,
        committee: &Committee,
        now: Duration,
    ) {
        for checker in checkers(origin, batch, committee) {
            if let Some(voucher) = self.0.get_mut(&checker)
                && !voucher.batches.contains(batch)
            {
                voucher.passed_over_until.insert(origin, now + PASSED_OVER_FOR);
            }
        }
    }

    /// Forgets the word of validators that have gone.
    pub fn retain_peers(&mut self, committee: &Committee) {
        self.0.retain(|peer, _| committee.contains(*peer));
        for voucher in self.0.values_mut() {
            voucher.passed_over_until.retain(|origin, _| committee.contains(*origin));
        }
    }

    fn has_vouched(&self, peer: ValidatorId, batch: Digest) -> bool {
        self.0.get(&peer).is_some_and(|voucher| voucher.batches.contains(batch))
    }
}

fn checkers(
    origin: ValidatorId,
    batch: Digest,
    committee: &Committee,
) -> impl Iterator<Item = ValidatorId> {
    let others = committee.members().iter().copied().filter(move |member| *member != origin);
    let first = usize::from(u16::from_le_bytes(batch.prefix())) % others.clone().count().max(1);
    others.cycle().skip(first).take(committee.quorum() - 1)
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
        for (members, enough) in [(3, 3), (4, 3), (7, 5), (16, 11), (32, 22)] {
            let ids = ids(members + 20);
            let (members, outsiders) = ids.split_at(members.into());
            let committee = Committee::new(members).unwrap();
            let batch = Digest([1; 32]);
            let mut vouchers = Vouchers::default();
            for peer in outsiders.iter().chain(&members[1..enough].repeat(2)) {
                vouchers.hear(*peer, batch, NOW);
            }
            vouchers.hear(members[0], Digest([2; 32]), NOW);
            assert!(!vouchers.is_vouched(batch, &committee));
            vouchers.hear(members[0], batch, NOW);
            assert!(vouchers.is_vouched(batch, &committee));
        }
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
                vouchers.hear(*peer, if *peer == liar { Digest::ZERO } else { batch }, now);
            }
            if !vouchers.is_worth_awaiting(me, origin, batch, &committee, now) {
                continue;
            }
            if checkers(origin, batch, &committee).any(|checker| checker == liar) {
                vouchers.time_out(origin, batch, &committee, now);
                in_vain += 1;
            }
        }
        assert!((1..=3).contains(&in_vain), "{in_vain} waits in 30 s");
        let is_passed_over = |peer| !vouchers.0[peer].passed_over_until.is_empty();
        assert_eq!(Vec::from_iter(ids[1..].iter().filter(|peer| is_passed_over(*peer))), [&liar]);
    }

    #[test]
    fn an_origin_that_withholds_its_batches_spoils_the_sharing_of_no_others() {
        let ids = ids(7);
        let committee = Committee::new(&ids).unwrap();
        let [me, origin, liar] = [ids[0], ids[1], ids[2]];
        let batches = || (0..20).map(|number| Digest::of("test", &number));
        let mut vouchers = Vouchers::default();
        for batch in batches() {
            for peer in &ids[1..] {
                vouchers.hear(*peer, batch, NOW);
            }
        }
        let awaited = |vouchers: &Vouchers, origin| {
            let is_awaited =
                |batch: &Digest| vouchers.is_worth_awaiting(me, origin, *batch, &committee, NOW);
            batches().filter(is_awaited).count()
        };
        let before = awaited(&vouchers, origin);
        vouchers.time_out(liar, Digest::ZERO, &committee, NOW);
        assert!(before > 0);
        assert_eq!([awaited(&vouchers, origin), awaited(&vouchers, liar)], [before, 0]);
    }

    #[test]
    fn exactly_the_checkers_do_not_wait_and_nobody_waits_for_a_silent_one() {
        let ids = ids(7);
        let committee = Committee::new(&ids).unwrap();
        for number in 0..20 {
            let batch = Digest::of("test", &number);
            let mut vouchers = Vouchers::default();
            let waiting = |vouchers: &Vouchers, now| {
                let waits = |me: &&ValidatorId| {
                    vouchers.is_worth_awaiting(**me, ids[0], batch, &committee, now)
                };
                ids[1..].iter().filter(waits).count()
            };
            for peer in &ids {
                vouchers.hear(*peer, Digest::ZERO, NOW);
            }
            assert_eq!(waiting(&vouchers, NOW), 0, "its origin has not vouched for it");
            vouchers.hear(ids[0], batch, NOW);
            assert_eq!(waiting(&vouchers, NOW), 2);
            assert_eq!(waiting(&vouchers, NOW + SILENT_AFTER), 0);
        }
    }
}
