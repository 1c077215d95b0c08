//! A market in which to compare ways of dealing relays, with real clients, relays and probers.
//!
//! Users' votes are made from the transfers that their applications timed. Nothing here locks a pass's
//! money to its relays, and nobody casts a false vote.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tollgate_directory::{Rule, Tally};
use tollgate_protocol::{Payout, RelayId};

use crate::plan::{Habit, Plan};

/// The first two relays cheat. Their links are of the median size.
const LINKS_MBPS: [f64; 14] = [6., 6., 3., 3.5, 4., 4.5, 5., 6., 6., 7., 8., 9., 11., 14.];
const USERS: usize = 16;
const LENGTH: Duration = Duration::from_secs(600);
/// Users begin to arrive once relays have scores.
const ARRIVALS_S: std::ops::Range<f64> = 190.0..480.0;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Dealing {
    ByScore,
    Capped,
    /// By service: the score times a factor from users' votes.
    Votes,
}

impl Dealing {
    pub fn rule(self) -> Rule {
        if self == Self::Capped { Rule::Capped } else { Rule::ByScore }
    }

    /// If the cheats are `truthful`, their links really are what they would have throttled users to.
    pub fn plan(self, seed: u64, throttle: f64, truthful: bool) -> Plan {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut plan = Plan::market(seed, throttle);
        plan.relays = plan.relays.iter().cycle().take(LINKS_MBPS.len()).cloned().collect();
        for (place, (relay, mut mbps)) in plan.relays.iter_mut().zip(LINKS_MBPS).enumerate() {
            relay.throttle = (place < 2 && !truthful).then_some(throttle);
            if place < 2 && truthful {
                mbps *= throttle;
            }
            relay.claim_mbps = mbps;
            relay.access.up.mbps = mbps;
            relay.access.down.mbps = 4.0 * mbps;
        }
        plan.users = plan.users.iter().cycle().take(USERS).cloned().collect();
        for user in &mut plan.users {
            user.arrives = Duration::from_secs_f64(rng.random_range(ARRIVALS_S));
            user.habit = Habit::Download;
            user.access.down.loss = 0.0;
            user.access.delay = user.access.delay.min(Duration::from_millis(60));
            // So a cheat is found only by being dealt.
            user.invited_to = vec![rng.random_range(2..LINKS_MBPS.len())];
        }
        Plan { users_leave: LENGTH, dealing: Some(self), ..plan }
    }
}

/// What users have timed, and the tally of their votes.
#[derive(Default)]
pub struct Voters {
    users: BTreeMap<usize, Voter>,
    tally: Tally,
    /// Each relay's score times its factor, as of the last epoch in which users voted.
    pub service_bps: BTreeMap<RelayId, u64>,
}

#[derive(Default)]
struct Voter {
    /// For each relay, moving sums of bits and seconds.
    timed: BTreeMap<RelayId, (f64, f64)>,
    best_bps: f64,
    shortest: Option<Duration>,
    spent: f64,
}

impl Voters {
    /// The user's quickest request stands for the round trips that each transfer begins with.
    pub fn handle_transfer(&mut self, user: usize, exit: RelayId, bytes: usize, time: Duration) {
        const LEAST_BYTES: usize = 64_000;
        let voter = self.users.entry(user).or_default();
        let shortest = *voter.shortest.insert(voter.shortest.map_or(time, |old| old.min(time)));
        voter.spent += bytes as f64;
        if bytes >= LEAST_BYTES && time > shortest {
            let (bits, seconds) = (8.0 * bytes as f64, (time - shortest).as_secs_f64());
            let timed = voter.timed.entry(exit).or_default();
            *timed = (0.8 * timed.0 + bits, 0.8 * timed.1 + seconds);
            voter.best_bps = voter.best_bps.max(bits / seconds);
        }
    }

    /// Returns the rows with each score replaced by the relay's service.
    pub fn settle(&mut self, payouts: &[Payout]) -> Vec<Payout> {
        for voter in self.users.values_mut() {
            let spent = std::mem::take(&mut voter.spent);
            for row in payouts {
                if let Some((score, (bits, seconds))) =
                    row.capacity_bps.zip(voter.timed.get(&row.relay))
                {
                    let expected = voter.best_bps.min(score.0 as f64);
                    self.tally.vote(row.relay, bits / seconds / expected, spent);
                }
            }
        }
        let mut rows = payouts.to_vec();
        self.tally.settle(&mut rows);
        self.service_bps
            .extend(rows.iter().filter_map(|row| Some((row.relay, row.capacity_bps?.0))));
        rows
    }
}
