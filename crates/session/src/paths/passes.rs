//! When a pass is worth its fee.
//!
//! A pass in force shows four live relays, and replaces those that leave, for nothing. So a client
//! asks its passes again. Besides each purse's first, it buys another for only two reasons:
//!
//! - The pool wants a relay, and the passes held show no new one. These purchases back off
//!   exponentially until one leads to a channel. New relays alone do not reset the backoff: on a
//!   large network every pass shows new ones, even to a client that can reach none of them.
//! - It needs spare contacts, by which to come back after an absence. These purchases are rationed.

use std::time::Duration;

use tollgate_protocol::{ByteCount, Params, RelayId};
use tollgate_runtime::Instant;

use super::{Discovery, Funds};
use crate::Liveness;

/// What a client's passes have lately brought, and so when to ask or buy again.
#[derive(Debug)]
pub struct PassPolicy {
    params: Params,
    asked: Option<Instant>,
    bought: Option<Instant>,
    /// How many times the backoff has doubled since a pass last led to a channel.
    doublings: u32,
    /// The relays that the newest pass showed for the first time.
    revealed: Vec<RelayId>,
    fruitless: u32,
    is_blocked: bool,
    /// The backoff has at least so many doublings, for what earlier runs have bought.
    least_doublings: u32,
}

/// How many passes a client has bought since it last had a path, in this run and earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PassCounts {
    /// While only a detour reached the ledger.
    pub by_detour: u32,
    /// The others, besides each run's first. They do not slow a detour, which may be just what the client lacked.
    pub direct: u32,
}

impl PassPolicy {
    /// A light user buys a spare pass when its newest is this old. `journal/spare-contacts.md` has the
    /// fees and the odds at other intervals.
    pub const SPARE_INTERVAL: Duration = Duration::from_secs(48 * 3600);

    const FIRST_BACKOFF: Duration = Duration::from_millis(250);
    /// Four passes a day, at ten-minute epochs.
    const MAX_BACKOFF_EPOCHS: u32 = 36;
    /// So many fruitless passes are taken to mean that every relay is known.
    const CONCLUSIVE: u32 = 2;

    /// `fruitless` is what [`Self::fruitless`] gave when the client last ran.
    pub fn new(params: Params, fruitless: u32) -> Self {
        Self {
            params,
            asked: None,
            bought: None,
            doublings: 0,
            revealed: Vec::new(),
            fruitless,
            is_blocked: false,
            least_doublings: 0,
        }
    }

    /// How many passes in a row were answered, and showed no relay that was not known.
    pub fn fruitless(&self) -> u32 {
        self.fruitless
    }

    /// Whether the network seems to have no relays but those that are known.
    fn knows_every_relay(&self) -> bool {
        self.fruitless >= Self::CONCLUSIVE && !self.is_blocked
    }

    /// Whether to ask the newest pass again, which is free.
    pub fn may_ask(&self, need: Discovery, now: Instant) -> bool {
        let longest = if need == Discovery::Urgent { Liveness::MIN_TIMEOUT } else { self.epoch() };
        self.asked.is_none_or(|asked| now >= asked + self.backoff().min(longest))
    }

    /// Whether to buy a pass, when those that are held have shown nothing new.
    ///
    /// Once every relay is known, a pass in force tells all that another could. That may be a wrong
    /// guess, so a client with no path at all still tries, at the longest backoff.
    pub fn may_buy(&self, need: Discovery, has_pass_in_force: bool, now: Instant) -> bool {
        let longest = Self::MAX_BACKOFF_EPOCHS * self.epoch();
        let backoff = if !self.knows_every_relay() {
            Self::doubled(self.doublings.max(self.least_doublings)).min(longest)
        } else if has_pass_in_force && need < Discovery::Urgent {
            return false;
        } else {
            longest
        };
        self.bought.is_none_or(|bought| now >= bought + backoff)
    }

    /// Whether a client that is short of contacts can justify a pass, given the ages of those that it
    /// holds and what it has signed on its channels of the last day.
    ///
    /// It may buy one in each [interval](Self::SPARE_INTERVAL), and more as its traffic earns them
    /// at the rate of the [fee allowance](Funds).
    pub fn may_buy_spare(&self, ages: impl Iterator<Item = Duration>, signed: ByteCount) -> bool {
        let fee = self.params.pass_fee.buys().0.max(1);
        let earned = signed.0 / fee / Funds::BYTES_PER_FEE_BYTE;
        ages.filter(|age| *age < Self::SPARE_INTERVAL).count() as u64 <= earned
    }

    /// Says whether only a detour reaches the ledger. Nothing but a new relay helps then, whatever earlier passes showed.
    ///
    /// The backoff then starts over. With or without a detour, it goes on from what was `bought` in that way before a restart.
    pub fn set_blocked(&mut self, is_blocked: bool, bought: PassCounts) {
        if is_blocked && !self.is_blocked {
            self.doublings = bought.by_detour;
        }
        self.least_doublings = if is_blocked || bought.direct == 0 { 0 } else { bought.direct + 1 };
        self.is_blocked = is_blocked;
    }

    /// Counts a pass that has just been bought, before its [purchase](Self::handle_purchase) is reported.
    pub fn count(&self, is_blocked: bool, bought: &mut PassCounts) {
        if is_blocked {
            bought.by_detour += 1;
        } else if self.bought.is_some() {
            bought.direct += 1;
        }
    }

    /// The newest pass is this old. If an earlier run bought it, the backoff counts from then.
    pub fn handle_held(&mut self, age: Duration, now: Instant) {
        self.bought = self.bought.or(now.checked_sub(age));
    }

    /// The newest pass has been asked again.
    pub fn handle_asked(&mut self, now: Instant) {
        self.asked = Some(now);
    }

    /// A pass has been bought. `revealed` has the relays that it showed for the first time, and is
    /// `None` if the directory did not answer.
    pub fn handle_purchase(&mut self, revealed: Option<Vec<RelayId>>, now: Instant) {
        if let Some(revealed) = &revealed {
            self.fruitless = if revealed.is_empty() { self.fruitless + 1 } else { 0 };
        }
        self.revealed = revealed.unwrap_or_default();
        self.doublings += if self.revealed.is_empty() && !self.is_blocked { 2 } else { 1 };
        self.asked = Some(now);
        self.bought = Some(now);
    }

    /// A relay has turned up that was not known. So not every relay was, whatever the passes seemed to
    /// show: a first hop may have hidden their news.
    pub fn handle_new_relay(&mut self) {
        self.fruitless = 0;
    }

    /// Resets the backoff if the newest pass showed a relay that has since been funded.
    pub fn handle_funded(&mut self, mut funded: impl Iterator<Item = RelayId>) {
        if funded.any(|relay| self.revealed.contains(&relay)) {
            self.doublings = 0;
            self.revealed.clear();
        }
    }

    fn backoff(&self) -> Duration {
        Self::doubled(self.doublings)
    }

    fn doubled(times: u32) -> Duration {
        Self::FIRST_BACKOFF.saturating_mul(2u32.saturating_pow(times))
    }

    fn epoch(&self) -> Duration {
        Duration::from_millis(self.params.epoch_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: u64 = 24 * 60 * 60;
    const RELAY: RelayId = RelayId([1; 32]);

    fn policy(fruitless: u32) -> PassPolicy {
        PassPolicy::new(Params::for_epoch_ms(600_000), fruitless)
    }

    /// The seconds at which a client that has this need all the time buys a pass.
    fn purchases(
        policy: &mut PassPolicy,
        need: Discovery,
        revealed: &[RelayId],
        seconds: u64,
    ) -> Vec<u64> {
        let start = policy.bought.unwrap_or_else(Instant::now);
        let mut bought = Vec::new();
        for second in 0..seconds {
            let now = start + Duration::from_secs(second);
            if policy.may_buy(need, true, now) {
                policy.handle_purchase(Some(revealed.to_vec()), now);
                bought.push(second);
            }
        }
        bought
    }

    #[test]
    fn a_blocked_client_goes_on_buying_though_it_seemed_to_know_every_relay() {
        let mut policy = policy(2);
        policy.set_blocked(true, PassCounts::default());
        let bought = purchases(&mut policy, Discovery::Urgent, &[], DAY);
        assert!(bought[5] < 60 && bought.len() < 24, "{bought:?}");
    }

    #[test]
    fn a_client_that_reaches_no_relay_tries_hard_and_then_buys_four_passes_a_day() {
        let bought = purchases(&mut policy(0), Discovery::Urgent, &[RELAY], 3 * DAY);
        let between = |from, to| bought.iter().filter(|at| (from..to).contains(*at)).count();
        assert_eq!([between(0, 60), between(0, DAY), between(DAY, 3 * DAY)], [7, 19, 8]);
    }

    #[test]
    fn after_two_passes_that_show_nothing_new_only_a_client_with_no_path_or_no_pass_buys_more() {
        let mut settled = policy(0);
        assert_eq!(purchases(&mut settled, Discovery::Buy, &[], 2 * DAY), [0, 1]);
        let mut restarted = policy(settled.fruitless());
        assert!(purchases(&mut restarted, Discovery::Buy, &[], DAY).is_empty());
        assert!(restarted.may_buy(Discovery::Buy, false, Instant::now()));
        let bought = purchases(&mut policy(0), Discovery::Urgent, &[], DAY / 2);
        assert_eq!(bought, [0, 1, 1 + DAY / 4]);
    }

    #[test]
    fn only_a_channel_to_a_revealed_relay_resets_the_backoff() {
        let mut policy = policy(0);
        purchases(&mut policy, Discovery::Buy, &[RELAY], DAY);
        policy.handle_funded([RelayId([2; 32])].into_iter());
        assert!(purchases(&mut policy, Discovery::Buy, &[RELAY], 60).is_empty());
        policy.handle_funded([RELAY].into_iter());
        assert_eq!(purchases(&mut policy, Discovery::Buy, &[RELAY], 60).len(), 7);
    }
}
