//! When a leader may say that an epoch's claims have drained, so that its grace can end.
//!
//! Under load some claim is always on its way, so a validator waits only for those that came *in
//! time*. It is *behind* until they are executed.
//!
//! Claims are in time until half a grace after the last that came, but those that come after the
//! bulk of the relays do not move that cutoff. The bulk ends at Tukey's fence for outliers,
//! Q3 + 1.5 x (Q3 - Q1), over the times at which each relay's first claims reached the mempool. So a
//! crowd is waited for even when it queues where no validator sees it, in sockets or on links. A
//! stalled leader does not widen the fence.
//!
//! A tenth of the roster may collude, and in a quiet epoch it could be the bulk. So the last tenth to
//! claim moves the cutoff by at most half a grace for each fiftieth of the roster: 5 s in all.
//! While the log is slow, even a lone claim may be late by as much as the log is, within those 5 s.
//!
//! A sender is waited for only while all that it has here fits its quota, which is what an honest
//! one can have to say. So a flood holds nothing open. Others can forge a sender's name or replay
//! its claims, so each [`Standing`] has a quota of its own.
//!
//! Validators tell each other when they are behind. A word that only liars could be giving is
//! honoured for one more grace: by then relays have turned to other validators.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_protocol::{Epoch, PublicKey, RelayId, ValidatorId};

use crate::timers;

/// One relay in this many may collude.
const COLLUDERS_ONE_IN: usize = 10;
/// How far they can move the cutoff. A crowd of under 2% of the roster a second is not waited for.
const COLLUDERS_GRACES: f64 = 2.5;

#[derive(Default)]
pub struct Backlog {
    /// The transactions that are waited for, oldest first.
    awaited: BTreeSet<Ticket>,
    /// How many items each sender has here, waited for or not.
    loads: BTreeMap<(PublicKey, Standing), usize>,
    tickets: u64,
    /// When a transaction last came that is waited for, and that no peer's batch had yet.
    last_news: Duration,
    closing: Option<Closing>,
}

/// A bonded sender's claims or reports.
#[derive(Clone, Copy, Debug)]
pub struct Submission {
    pub sender: PublicKey,
    pub standing: Standing,
    /// How many receipts or reports.
    pub items: usize,
    /// How many the sender may have here, and still be waited for.
    pub quota: usize,
}

/// Who could have sent a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    /// It changes nothing, so it may be a replay.
    Stale,
    /// Its signature has not been checked, so it may be forged.
    Unproven,
    /// Only its sender.
    Proven,
}

/// Stands for one [`Submission`], from its arrival to its execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    arrived: Duration,
    serial: u64,
    sender: PublicKey,
    standing: Standing,
    items: usize,
}

struct Closing {
    epoch: Epoch,
    grace: Duration,
    /// How many relays may collude.
    colluders: usize,
    /// When this validator saw the epoch end.
    began: Duration,
    /// The relays that have had claims executed since.
    served: BTreeSet<RelayId>,
    /// When the first claims of each reached the mempool, in order.
    served_at: Vec<Duration>,
    /// The longest that any of those then took to be executed.
    latency: Duration,
    /// When an honest validator was last surely behind.
    agreed: Duration,
    /// When each peer last said that it was.
    peers: BTreeMap<ValidatorId, Duration>,
}

impl Submission {
    /// The same, once its signature has been checked.
    pub fn proven(self) -> Self {
        match self.standing {
            Standing::Stale => self,
            Standing::Unproven | Standing::Proven => Self { standing: Standing::Proven, ..self },
        }
    }
}

impl Backlog {
    /// Whether a submission fits its sender's quota, or is the only one that the sender has here.
    pub fn has_room(&self, Submission { sender, standing, items, quota }: Submission) -> bool {
        self.loads.get(&(sender, standing)).is_none_or(|load| load + items <= quota)
    }

    /// Takes note of a submission, which is no news if a peer's batch has it already.
    pub fn arrive(&mut self, submission: Submission, is_news: bool, now: Duration) -> Ticket {
        let Submission { sender, standing, items, quota } = submission;
        self.tickets += 1;
        let ticket =
            Ticket { arrived: now, serial: self.tickets, sender, standing, items: items.max(1) };
        let load = self.loads.entry((sender, standing)).or_default();
        *load += ticket.items;
        if *load <= quota {
            self.awaited.insert(ticket);
            if is_news {
                self.last_news = now;
            }
        }
        ticket
    }

    /// A submission has been executed or dropped.
    pub fn leave(&mut self, ticket: Ticket) {
        self.awaited.remove(&ticket);
        let key = (ticket.sender, ticket.standing);
        let load = self.loads.get_mut(&key).expect("a ticket leaves once");
        *load -= ticket.items;
        if *load == 0 {
            self.loads.remove(&key);
        }
    }

    /// A block held new claims of these bonded relays, in batches that came here at these times.
    pub fn served(&mut self, claimants: &[(RelayId, Duration)], now: Duration) {
        let Some(closing) = &mut self.closing else { return };
        for &(relay, arrived) in claimants {
            if closing.served.insert(relay) {
                closing.served_at.push(arrived);
                let latency = now.saturating_sub(arrived.max(closing.began));
                closing.latency = closing.latency.max(latency);
            }
        }
        closing.served_at.sort();
    }

    /// Follows the ledger: which epoch has ended and is not settled, if any, and its roster's size.
    pub fn follow(&mut self, epoch: Option<Epoch>, relays: usize, grace: Duration, now: Duration) {
        if epoch != self.closing.as_ref().map(|closing| closing.epoch) {
            self.closing = epoch.map(|epoch| Closing {
                epoch,
                grace,
                colluders: relays.div_ceil(COLLUDERS_ONE_IN).max(1),
                began: now,
                served: BTreeSet::new(),
                served_at: Vec::new(),
                latency: Duration::ZERO,
                agreed: now,
                peers: BTreeMap::new(),
            });
        }
    }

    /// Takes note of a committee member's [`Self::word`].
    pub fn hear(&mut self, peer: ValidatorId, epoch: Epoch, behind: bool, now: Duration) {
        let Some(closing) = self.closing.as_mut().filter(|closing| closing.epoch == epoch) else {
            return;
        };
        if behind {
            closing.peers.insert(peer, now);
        } else {
            closing.peers.remove(&peer);
        }
    }

    /// The closing epoch, and whether this validator is behind with it.
    pub fn word(&self) -> Option<(Epoch, bool)> {
        let closing = self.closing.as_ref()?;
        let cutoff = closing.cutoff(self.last_news);
        Some((closing.epoch, self.awaited.first().is_some_and(|oldest| oldest.arrived <= cutoff)))
    }

    /// The closing epoch, if there is no reason to keep it open.
    pub fn drained(&mut self, max_liars: usize, now: Duration) -> Option<Epoch> {
        let (epoch, behind) = self.word()?;
        let closing = self.closing.as_mut()?;
        closing.peers.retain(|_, said| now < *said + timers::BACKLOG_WORD);
        if behind || closing.peers.len() > max_liars {
            closing.agreed = now;
            return None;
        }
        let mut due = closing.cutoff(self.last_news);
        if !closing.peers.is_empty() {
            due = due.max(closing.agreed) + closing.grace;
        }
        (now >= due).then_some(epoch)
    }
}

impl Closing {
    /// Until when claims are in time. The end is seen here a block late, and what comes before the
    /// cutoff needs another: that is the other half of the grace.
    fn cutoff(&self, last_news: Duration) -> Duration {
        let quartile = |k: usize| self.served_at.get(self.served_at.len() * k / 4).copied();
        let fence = quartile(1).zip(quartile(3)).map(|(q1, q3)| q3 + (q3 - q1) * 3 / 2);
        let last_of_bulk = last_news.min(fence.unwrap_or_default());
        (last_of_bulk + self.grace / 2).min(self.latest_cutoff()).max(self.began + self.grace / 2)
    }

    /// The bound that holds even if all the last relays to claim were colluders.
    fn latest_cutoff(&self) -> Duration {
        let suspects = self.served_at.len().min(self.colluders);
        let earlier = &self.served_at[..self.served_at.len() - suspects];
        let from = earlier.last().map_or(self.began, |arrived| self.began.max(*arrived));
        let most = self.grace.mul_f64(COLLUDERS_GRACES);
        let for_crowd = from + most.mul_f64(suspects as f64 / self.colluders as f64);
        for_crowd.max(self.began + most.min(self.grace / 2 + self.latency))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tollgate_protocol::Digest;

    use super::*;

    const EPOCH: Epoch = Epoch(3);

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    fn closing() -> Backlog {
        closing_among(10_000)
    }

    fn closing_among(relays: usize) -> Backlog {
        let mut backlog = Backlog::default();
        backlog.follow(Some(EPOCH), relays, ms(2000), ms(0));
        backlog
    }

    fn claims(relay: u64, items: usize) -> Submission {
        let sender = PublicKey(Digest::of("relay", &relay).0);
        Submission { sender, standing: Standing::Unproven, items, quota: 100 }
    }

    fn drained_ms(senders: impl Fn(u64) -> Range<u64>, executed: impl Fn(u64) -> u64) -> u64 {
        drain(closing(), senders, executed)
    }

    /// When an epoch drains, in ms, if these relays send claims in each 100 ms, and they are executed
    /// at the time that `executed` gives for their arrival.
    fn drain(
        mut backlog: Backlog,
        senders: impl Fn(u64) -> Range<u64>,
        executed: impl Fn(u64) -> u64,
    ) -> u64 {
        let mut pending = Vec::new();
        for now in (0..25_000).step_by(100) {
            for relay in senders(now / 100) {
                pending.push((executed(now), backlog.arrive(claims(relay, 1), true, ms(now))));
            }
            for (_, ticket) in pending.extract_if(.., |(due, _)| *due <= now) {
                backlog.served(&[(RelayId(ticket.sender.0), ticket.arrived)], ms(now));
                backlog.leave(ticket);
            }
            if backlog.drained(1, ms(now)).is_some() {
                return now;
            }
        }
        25_000
    }

    #[test]
    fn claims_that_came_in_time_hold_the_epoch_open_and_later_ones_do_not() {
        let mut backlog = closing();
        assert_eq!(backlog.drained(1, ms(500)), None);
        let early = backlog.arrive(claims(1, 1), true, ms(900));
        backlog.arrive(claims(2, 1), true, ms(1100));
        assert_eq!(backlog.drained(1, ms(5000)), None);
        backlog.leave(early);
        assert_eq!(backlog.drained(1, ms(5000)), Some(EPOCH));
    }

    #[test]
    fn in_congestion_claims_that_came_late_count_too() {
        let one_early_one_late = |tick| match tick {
            9 | 14 => tick..tick + 1,
            _ => 0..0,
        };
        assert_eq!(drain(closing_among(20), one_early_one_late, |arrived| 2 * arrived), 2_800);
        let a_twentieth_each = |tick| match tick {
            9 | 14 => 500 * tick..500 * (tick + 1),
            _ => 0..0,
        };
        assert_eq!(drained_ms(a_twentieth_each, |arrived| 2 * arrived), 2_800);
    }

    #[test]
    fn in_congestion_a_late_claim_counts_on_a_large_roster_too() {
        let one_early_one_late = |tick| match tick {
            9 | 14 => tick..tick + 1,
            _ => 0..0,
        };
        let drained = drained_ms(one_early_one_late, |arrived| 2 * arrived);
        assert_eq!(drained, 2_800, "the late claim was not waited for");
    }

    #[test]
    fn however_slow_the_log_a_tenth_of_the_relays_move_the_cutoff_by_5_s_at_most() {
        for latency in [500, 2_000, 8_000] {
            for pace in [1, 5, 40] {
                let senders =
                    |tick: u64| (pace * tick).min(1_000 - pace)..(pace * (tick + 1)).min(1_000);
                let drained = drained_ms(senders, |arrived| arrived + latency);
                assert!(
                    drained <= 5_000 + latency,
                    "{drained} ms, at {latency} ms and {pace} a tick"
                );
            }
        }
    }

    #[test]
    fn a_crowd_that_queues_outside_the_validators_is_waited_for_to_its_last_straggler() {
        let crowd_then_stragglers = |tick| match tick {
            0..60 => 150 * tick..150 * (tick + 1),
            60..=80 if tick % 5 == 0 => 9_000 + tick..9_001 + tick,
            _ => 0..0,
        };
        assert_eq!(drained_ms(crowd_then_stragglers, |arrived| arrived + 300), 9_000);
    }

    #[test]
    fn a_crowd_that_came_long_ago_and_was_slow_to_be_executed_is_not_waited_for_again() {
        let crowd = |tick| if tick == 1 { 0..1_000 } else { 0..0 };
        assert_eq!(drained_ms(crowd, |_| 3_000), 3_000);
    }

    #[test]
    fn a_tenth_of_the_relays_cannot_keep_a_crowd_up_by_repeating_or_by_trickling() {
        let at_once = |arrived| arrived;
        assert!(drained_ms(|_| 0..1_000, at_once) <= 1_000);
        assert!(drained_ms(|tick| 10 * tick..10 * (tick + 1), at_once) <= 1_000);
        // Just enough at a time, and then stragglers for as long as those are waited for.
        let thrifty = |tick| match tick {
            0..=28 if tick % 7 == 0 => 199 * tick / 7..199 * (tick / 7 + 1) + 1,
            _ => 1_000 + tick..1_001 + tick,
        };
        assert!(drained_ms(thrifty, at_once) <= 7_000);
    }

    #[test]
    fn a_tenth_of_the_relays_add_5_s_at_most_at_any_pace_and_beside_any_number_of_honest_ones() {
        for honest in [0, 100, 1_000, 2_000, 9_000] {
            for pace in [5, 20, 21, 25, 40, 100] {
                let senders = |tick: u64| match tick {
                    0 => 1_000..1_000 + honest,
                    // After their first claims, they go on repeating them.
                    _ => (pace * (tick - 1)).min(1_000 - pace)..(pace * tick).min(1_000),
                };
                let drained = drained_ms(senders, |arrived| arrived);
                assert!(drained <= 5_000, "{drained} ms, with {honest} honest and {pace} a tick");
            }
        }
    }

    #[test]
    fn a_crowd_of_a_fortieth_of_the_roster_a_second_is_waited_for() {
        let slow_crowd = |tick| if tick < 150 { 25 * tick..25 * (tick + 1) } else { 0..0 };
        assert!(drained_ms(slow_crowd, |arrived| arrived + 100) >= 15_000);
    }

    #[test]
    fn a_tenth_of_the_relays_cannot_keep_the_cutoff_moving_however_they_time_themselves() {
        let attacks: [fn(u64) -> Range<u64>; 4] = [
            |_| 0..1_000,
            |tick| 10 * tick..10 * (tick + 1),
            |tick| tick..tick + 1,
            |tick| if tick % 7 == 0 { 200 * (tick / 7)..200 * (tick / 7 + 1) } else { 0..0 },
        ];
        for attack in attacks {
            let senders = |tick| if tick == 0 { 10_000..19_000 } else { attack(tick) };
            assert!(drained_ms(senders, |arrived| arrived + 300) <= 1_600);
        }
    }

    #[test]
    fn a_stalled_leader_gives_a_trickle_no_more_time() {
        let crowd_and_trickle =
            |tick| if tick < 4 { 100 * tick..100 * (tick + 1) } else { 400 + tick..401 + tick };
        let half_of_it_stalled =
            |arrived: u64| if arrived < 200 { 300 } else { 2_000.max(arrived + 300) };
        assert_eq!(drained_ms(crowd_and_trickle, half_of_it_stalled), 2_000);
    }

    #[test]
    fn a_sender_over_its_quota_holds_nothing_open_even_with_a_small_claim_behind_its_flood() {
        let mut backlog = closing();
        let flood = backlog.arrive(claims(1, 101), true, ms(100));
        assert!(!backlog.has_room(claims(1, 1)) && backlog.has_room(claims(2, 101)));
        let small = backlog.arrive(claims(1, 1), true, ms(200));
        assert_eq!(backlog.drained(1, ms(1000)), Some(EPOCH));
        backlog.leave(flood);
        backlog.leave(small);
        assert!(backlog.loads.is_empty());
    }

    #[test]
    fn a_sender_has_room_for_one_stale_submission_which_holds_nothing_open() {
        let mut backlog = closing();
        let stale = Submission { standing: Standing::Stale, quota: 0, ..claims(1, 100) };
        assert!(backlog.has_room(stale));
        backlog.arrive(stale, true, ms(100));
        assert!(!backlog.has_room(stale) && !backlog.has_room(stale.proven()));
        assert_eq!(backlog.drained(1, ms(1000)), Some(EPOCH));
        backlog.arrive(claims(1, 50), true, ms(1000));
        assert!(backlog.has_room(claims(1, 50)));
    }

    #[test]
    fn one_validator_delays_an_epoch_briefly_and_two_for_as_long_as_they_say() {
        let drained_at = |peers: u8, now| {
            let mut backlog = closing();
            for peer in 0..peers {
                backlog.hear(ValidatorId([peer; 32]), EPOCH, true, ms(now));
            }
            backlog.drained(1, ms(now)).is_some()
        };
        assert!(!drained_at(1, 2900) && drained_at(1, 3000));
        assert!(!drained_at(2, 20_000));
    }
}
