//! How much of a partner's link each lead may use. It has no sockets or clocks.
//!
//! Seats are drawn by stake, so each lead has a leaky bucket that drains at its stake's share of the link. A tenth of
//! the stake then gets a tenth of the link, under any number of keys.

use std::collections::BTreeMap;

use tollgate_protocol::{ByteCount, Epoch, Params, ProberId, Rate, Roster};

/// The buckets of all the leads on the newest roster.
#[derive(Default)]
pub struct Quotas {
    epoch: Option<Epoch>,
    buckets: BTreeMap<ProberId, Bucket>,
}

struct Bucket {
    used: ByteCount,
    depth: ByteCount,
}

impl Quotas {
    /// Begins an epoch at the `partner`, which has this link.
    pub fn renew(&mut self, params: &Params, roster: &Roster, partner: ProberId, link: Rate) {
        if self.epoch.replace(roster.epoch) == Some(roster.epoch) {
            return;
        }
        let leads = || roster.bonded_probers().iter().filter(|lead| lead.id != partner);
        let stake = leads().map(|lead| u128::from(lead.stake.0)).sum::<u128>().max(1);
        let whole = u128::from(link.over_ms(params.epoch_ms).0);
        // Pulls are rare and large, so two may come together.
        let burst = link.over_ms(3 * params.pull_ms);
        let old = std::mem::take(&mut self.buckets);
        for lead in leads() {
            let share = ByteCount((whole * u128::from(lead.stake.0) / stake) as u64);
            let used = old.get(&lead.id).map(|bucket| bucket.used).unwrap_or_default();
            let bucket = Bucket { used: used.saturating_sub(share), depth: burst + share };
            self.buckets.insert(lead.id, bucket);
        }
    }

    /// What a lead may still use.
    pub fn left(&self, lead: ProberId) -> ByteCount {
        let left = |bucket: &Bucket| bucket.depth.saturating_sub(bucket.used);
        self.buckets.get(&lead).map(left).unwrap_or_default()
    }

    /// Charges a lead for as much of what is `wanted` as it has left, and returns that.
    pub fn take(&mut self, lead: ProberId, wanted: ByteCount) -> ByteCount {
        let taken = wanted.min(self.left(lead));
        self.buckets.entry(lead).and_modify(|bucket| bucket.used += taken);
        taken
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Amount, RosterProber};

    use super::*;

    #[test]
    fn a_tenth_of_the_stake_gets_a_tenth_of_the_link_however_it_is_split() {
        const EPOCHS: u64 = 1_000;
        let params = Params::for_epoch_ms(600_000);
        let link = Rate::mbps(100);
        let id = |index| ProberId([index; 32]);
        for keys in [1, 10] {
            let stake = |index| if index < 2 { 900 } else { 100 / u64::from(keys) };
            let prober = |index| RosterProber::new(id(index), Amount(stake(index)), link);
            let probers = Vec::from_iter((0..2 + keys).map(prober));
            let mut quotas = Quotas::default();
            let mut taken = ByteCount::ZERO;
            // An epoch that an outage stretches is planned twice.
            for epoch in (0..EPOCHS).flat_map(|epoch| [Epoch(epoch); 2]) {
                let roster = Roster { epoch, relays: Vec::new(), probers: probers.clone() };
                quotas.renew(&params, &roster, id(0), link);
                for lead in 2..2 + keys {
                    taken += quotas.take(id(lead), ByteCount(u64::MAX));
                }
            }
            assert_eq!(100 * taken.0 / link.over_ms(EPOCHS * params.epoch_ms).0, 10);
            assert!(quotas.left(id(1)) > link.over_ms(2 * params.pull_ms));
            assert_eq!(quotas.left(id(99)), ByteCount::ZERO);
        }
    }
}
