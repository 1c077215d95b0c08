//! Which claims an epoch's [grace](super::grace) waits for here.
//!
//! Under load some claim is always on its way, so a validator waits only for those that came *in
//! time*, which is before its *cutoff*. That is `grace_ms` after the end, unless a crowd moves it.
//!
//! Each claim of the crowd moves the cutoff on by as long as that claim was late, up to 1 s. Those that
//! come after the bulk of the relays do not. The bulk ends at Tukey's fence for outliers,
//! Q3 + 1.5 x (Q3 - Q1), over the times at which each relay's first claims since the end reached the
//! mempool. So a crowd is waited for even when it queues where no validator sees it, in sockets or on links. A
//! stalled leader does not widen the fence.
//!
//! A tenth of the roster may collude, and in a quiet epoch it could be the bulk. So the last tenth to
//! claim moves the cutoff by at most 1 s for each fiftieth of the roster: 5 s in all.
//! While the log is slow, even a lone claim may be late by as much as the log is, within those 5 s.
//!
//! What reached this validator's sockets in time is in time. So the cutoff also waits until those have been read, for
//! 5 s at most.
//!
//! A sender is waited for only while all that it has here fits its quota, which is what an honest
//! one can have to say. So a flood holds nothing open. Others can forge a sender's name or replay
//! its claims, so each [`Standing`] has a quota of its own.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use parking_lot::Mutex;
use tollgate_protocol::{PublicKey, RelayId, Timestamp};

/// One relay in this many may collude.
const COLLUDERS_ONE_IN: usize = 10;
/// How far they can move the cutoff. A crowd of under 2% of the roster a second is not waited for.
const COLLUDERS_UNITS: f64 = 5.0;
/// So few late claims cannot be a quartile, unless under a fifth of the roster claims at all.
const STRAGGLERS_ONE_IN: usize = 20;
const LONGEST_UNIT: Duration = Duration::from_secs(1);
/// The longest that the cutoff waits for sockets to be read. By then a relay has sent its copies elsewhere.
const LONGEST_LAG: Duration = Duration::from_secs(5);
/// How far ahead of honest clocks a lying leader can put a block.
const EARLIEST_END: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Backlog {
    /// The transactions that are waited for, oldest first.
    awaited: BTreeSet<Ticket>,
    /// How many items each sender has here, waited for or not.
    loads: BTreeMap<(PublicKey, Standing), usize>,
    tickets: u64,
    /// When a transaction last came that is waited for, and that no peer's batch had yet.
    last_news: Duration,
    /// The rules' `grace_ms`.
    grace: Duration,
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

/// How an epoch's end was seen here.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    /// That of the first final block past the end.
    pub time: Timestamp,
    /// When that block was notarized, if it is known.
    pub notarized_at: Option<Duration>,
    /// The wall clock now.
    pub clock: Timestamp,
}

/// When each of the submissions came that wait to read the ledger, and so have no ticket yet.
#[derive(Default)]
pub struct Unread(Mutex<BTreeMap<Duration, usize>>);

/// Keeps one submission among the [`Unread`].
pub struct Reading<'a>(&'a Unread, Duration);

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
    is_news: bool,
}

struct Closing {
    end: Timestamp,
    /// The roster's size.
    relays: usize,
    /// How many relays may collude.
    colluders: usize,
    /// When the epoch ended, by [`Host::uptime`](tollgate_engine::Host::uptime).
    began: Duration,
    /// The relays that have had claims executed since.
    served: HashSet<RelayId>,
    /// When the first claims of each reached the mempool, in order.
    served_at: Vec<Duration>,
    /// The longest that any of those then took to be executed.
    latency: Duration,
    /// The cutoff is no earlier, since what came in time was still unread.
    unread_until: Duration,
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

impl Unread {
    pub fn enter(&self, now: Duration) -> Reading<'_> {
        *self.0.lock().entry(now).or_default() += 1;
        Reading(self, now)
    }

    pub fn oldest(&self) -> Option<Duration> {
        self.0.lock().keys().next().copied()
    }
}

impl Drop for Reading<'_> {
    fn drop(&mut self) {
        let mut unread = self.0.0.lock();
        let count = unread.get_mut(&self.1).expect("it has entered");
        *count -= 1;
        if *count == 0 {
            unread.remove(&self.1);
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
        let ticket = Ticket {
            arrived: now,
            serial: self.tickets,
            sender,
            standing,
            items: items.max(1),
            is_news,
        };
        let load = self.loads.entry((sender, standing)).or_default();
        *load += ticket.items;
        if *load <= quota {
            self.awaited.insert(ticket);
            if is_news {
                self.last_news = self.last_news.max(now);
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
    ///
    /// Those from before the end were only slow to be ordered, and say nothing of when relays claim.
    pub fn served(&mut self, claimants: &[(RelayId, Duration)], now: Duration) {
        let Some(closing) = &mut self.closing else { return };
        for &(relay, arrived) in claimants {
            let is_last_claims = arrived >= closing.began;
            if !is_last_claims || closing.served.insert(relay) {
                closing.served_at.extend(is_last_claims.then_some(arrived));
                let latency = now.saturating_sub(arrived.max(closing.began));
                closing.latency = closing.latency.max(latency);
            }
        }
        closing.served_at.sort();
    }

    /// Follows the ledger: the end of the epoch that is closing, if any, and its roster's size.
    ///
    /// The end is seen here a few trips late, so the wall clock says when it was. It may be fast, so it is believed for
    /// only 2/5 of the grace beyond the log's time, as of when a quorum had accepted that. A log that is over a grace
    /// late, or took half of one to make that block final, has stalled for more than a dead leader. Relays may have
    /// been held up too, and get the other 3/5 from now.
    pub fn follow(
        &mut self,
        end: Option<Timestamp>,
        relays: usize,
        grace: Duration,
        now: Duration,
        Sighting { time, notarized_at, clock }: Sighting,
    ) {
        self.grace = grace;
        if end == self.closing.as_ref().map(|closing| closing.end) {
            return;
        }
        self.closing = end.map(|end| {
            let logged =
                Some(Duration::from_millis(time.ms_since(end))).filter(|late| *late <= grace);
            let since = notarized_at.map(|at| now.saturating_sub(at)).filter(|it| *it <= grace / 2);
            let shown = logged.map(|logged| logged + since.unwrap_or_default());
            let most = shown.unwrap_or_default() + grace * 2 / 5;
            let late = Duration::from_millis(clock.ms_since(end)).min(most);
            let early = Duration::from_millis(end.ms_since(clock)).min(EARLIEST_END);
            Closing {
                end,
                relays,
                colluders: relays.div_ceil(COLLUDERS_ONE_IN).max(1),
                began: (now + early).saturating_sub(late),
                served: HashSet::new(),
                served_at: Vec::new(),
                latency: Duration::ZERO,
                unread_until: Duration::ZERO,
            }
        });
    }

    /// Sockets are read late. Only what came by `read_until` is sure to have been, and there is no more news before `next`.
    pub fn handle_lag(&mut self, read_until: Duration, next: Duration) {
        let Some(closing) = &mut self.closing else { return };
        let least = closing.began + self.grace;
        if read_until < least {
            closing.unread_until = next.min(least + LONGEST_LAG);
        }
    }

    /// What waits beyond the least grace are counted in: that grace, but at most 1 s.
    pub fn unit(&self) -> Duration {
        self.grace.min(LONGEST_UNIT)
    }

    /// When the closing epoch ended, and the cutoff.
    pub fn span(&self) -> Option<(Duration, Duration)> {
        let closing = self.closing.as_ref()?;
        let for_crowd = closing.crowds_cutoff(self.last_news, self.unit());
        Some((closing.began, for_crowd.max(closing.began + self.grace).max(closing.unread_until)))
    }

    /// When the oldest submission came that is waited for, if it was in time.
    pub fn oldest(&self) -> Option<Duration> {
        self.awaited.first().map(|ticket| ticket.arrived)
    }

    /// Whether a submission came by this time, and is waited for.
    pub fn awaits(&self, ticket: &Ticket, cutoff: Duration) -> bool {
        ticket.arrived <= cutoff && self.awaited.contains(ticket)
    }

    /// Whether claims that wait here, at one of so many members, look like a late crowd. The fence counts them only
    /// once they are executed, so until then the cutoff is not known.
    pub fn may_be_crowded(&self, members: usize) -> bool {
        let Some(closing) = &self.closing else { return true };
        let is_late = |ticket: &&Ticket| ticket.arrived > closing.began + self.grace / 2;
        let late = self.awaited.iter().rev().take_while(is_late);
        let stragglers = closing.relays / STRAGGLERS_ONE_IN / members;
        late.filter(|ticket| ticket.is_news).nth(stragglers).is_some()
    }
}

impl Closing {
    fn crowds_cutoff(&self, last_news: Duration, unit: Duration) -> Duration {
        let quartile = |k: usize| self.served_at.get(self.served_at.len() * k / 4).copied();
        let fence = quartile(1).zip(quartile(3)).map(|(q1, q3)| q3 + (q3 - q1) * 3 / 2);
        let last_of_bulk = last_news.min(fence.unwrap_or_default());
        let gap = last_of_bulk.saturating_sub(self.began).min(unit);
        (last_of_bulk + gap).min(self.latest_cutoff(unit))
    }

    /// The bound that holds even if all the last relays to claim were colluders.
    fn latest_cutoff(&self, unit: Duration) -> Duration {
        let suspects = self.served_at.len().min(self.colluders);
        let earlier = &self.served_at[..self.served_at.len() - suspects];
        let from = earlier.last().map_or(self.began, |arrived| self.began.max(*arrived));
        let most = unit.mul_f64(COLLUDERS_UNITS);
        let for_crowd = from + most.mul_f64(suspects as f64 / self.colluders as f64);
        for_crowd.max(self.began + most.min(unit + self.latency))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use tollgate_protocol::Digest;

    use super::*;

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    fn sighting(time: Timestamp, clock: Timestamp) -> Sighting {
        Sighting { time, notarized_at: None, clock }
    }

    fn closing() -> Backlog {
        closing_among(10_000)
    }

    fn closing_among(relays: usize) -> Backlog {
        let mut backlog = Backlog::default();
        backlog.follow(
            Some(Timestamp(0)),
            relays,
            ms(1000),
            ms(0),
            sighting(Timestamp(0), Timestamp(0)),
        );
        backlog
    }

    fn is_drained(backlog: &Backlog, now: u64) -> bool {
        let (_, cutoff) = backlog.span().unwrap();
        ms(now) >= cutoff && backlog.oldest().is_none_or(|arrived| arrived > cutoff)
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
            if is_drained(&backlog, now) {
                return now;
            }
        }
        25_000
    }

    #[test]
    fn claims_that_came_in_time_hold_the_epoch_open_and_later_ones_do_not() {
        let mut backlog = closing();
        assert!(!is_drained(&backlog, 500));
        let early = backlog.arrive(claims(1, 1), true, ms(900));
        backlog.arrive(claims(2, 1), true, ms(1100));
        assert!(!is_drained(&backlog, 5000));
        backlog.leave(early);
        assert!(is_drained(&backlog, 5000));
    }

    #[test]
    fn the_cutoff_waits_until_what_came_in_time_has_been_read_and_for_5_s_at_most() {
        let cutoff = |lag_ms: u64| {
            let mut backlog = closing();
            for now in (0..20_000).step_by(100) {
                backlog.handle_lag(ms(now).saturating_sub(ms(lag_ms)), ms(now + 100));
            }
            backlog.span().unwrap().1
        };
        assert_eq!([0, 300, 2_000, 15_000].map(cutoff), [1_000, 1_300, 3_000, 6_000].map(ms));
    }

    #[test]
    fn the_end_is_dated_from_a_quorums_votes_unless_the_log_stalled_after_them() {
        // The block was proposed 100 ms after the end, and notarized at 350.
        let end = ms(10_000);
        let cutoff = |seen_ms, clock_error_ms| {
            let clock = Timestamp(seen_ms + clock_error_ms);
            let sighting =
                Sighting { time: Timestamp(100), notarized_at: Some(end + ms(350)), clock };
            let mut backlog = Backlog::default();
            backlog.follow(Some(Timestamp(0)), 10, ms(1000), end + ms(seen_ms), sighting);
            backlog.span().unwrap().1 - end
        };
        assert_eq!(
            [cutoff(700, 0), cutoff(700, 9_000), cutoff(3_000, 0)],
            [1_000, 850, 3_500].map(ms)
        );
    }

    #[test]
    fn earlier_claims_that_a_dead_leader_has_left_for_the_grace_make_no_crowd_of_a_straggler() {
        let mut backlog = Backlog::default();
        let ended = sighting(Timestamp(0), Timestamp(0));
        backlog.follow(Some(Timestamp(0)), 1_000, ms(1000), ms(5_000), ended);
        for (relays, at) in [(0..400, 4_500), (0..500, 5_150), (500..1_000, 5_250)] {
            let claimant = |relay| (RelayId(claims(relay, 1).sender.0), ms(at));
            backlog.served(&Vec::from_iter(relays.map(claimant)), ms(5_900));
        }
        backlog.arrive(claims(1_000, 1), true, ms(5_950));
        assert_eq!(backlog.span(), Some((ms(5_000), ms(6_000))));
    }

    #[test]
    fn stragglers_and_copies_are_no_crowd_but_a_twentieth_of_the_relays_may_be() {
        let mut backlog = closing();
        for (relays, is_news, at) in
            [(0..900, true, 200), (900..1800, false, 650), (1800..1850, true, 700)]
        {
            for relay in relays {
                backlog.arrive(claims(relay, 1), is_news, ms(at));
            }
            assert!(!backlog.may_be_crowded(10));
        }
        backlog.arrive(claims(1850, 1), true, ms(800));
        assert!(backlog.may_be_crowded(10));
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
        assert!(is_drained(&backlog, 1000));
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
        assert!(is_drained(&backlog, 1000));
        backlog.arrive(claims(1, 50), true, ms(1000));
        assert!(backlog.has_room(claims(1, 50)));
    }

    #[test]
    fn neither_a_wrong_clock_nor_a_block_that_comes_early_cuts_the_grace_short() {
        let cutoff_ms = |time_ms, seen_ms, clock_ms| {
            let mut backlog = Backlog::default();
            let times = sighting(Timestamp(time_ms), Timestamp(clock_ms));
            backlog.follow(Some(Timestamp(9_000)), 1, ms(1000), ms(seen_ms), times);
            backlog.span().unwrap().1.as_millis()
        };
        assert_eq!(cutoff_ms(9_000, 9_300, 9_300), 10_000);
        assert_eq!(cutoff_ms(9_000, 8_500, 8_500), 10_000, "a liar's block came early");
        assert_eq!(cutoff_ms(9_000, 9_300, 99_000), 9_900, "the clock is fast");
        assert_eq!(cutoff_ms(9_000, 9_300, 0), 10_800, "the clock is slow");
        assert_eq!(cutoff_ms(9_900, 10_200, 10_200), 10_000, "a leader died");
        assert_eq!(cutoff_ms(12_000, 12_300, 12_300), 12_900, "the log stalled");
    }
}
