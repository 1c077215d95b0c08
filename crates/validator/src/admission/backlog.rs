//! When a leader may say that an epoch's claims have drained, so that its grace can end.
//!
//! Under load some claim is always on its way, so "is anything waiting?" would stretch every grace
//! to its limit. Instead each validator fixes a cutoff soon after the epoch's end, and is *behind*
//! while a staked sender's claims from before it are not executed. While senders with nothing else
//! waiting still queue for long, the whole validator is congested, and the cutoff moves along.
//!
//! A backlog can also stand where no validator sees it: in sockets, on links, at the relays. It shows
//! as a *crowd*, many relays whose first claims since the end are only now being executed, and that
//! moves the cutoff too. Each relay counts once, so a few cannot keep it up.
//!
//! Validators tell each other when they are behind. A word that only liars could be giving is
//! honoured for just so long: by then relays have turned to other validators.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_protocol::{Epoch, RelayId, ValidatorId};

/// A queue this slow for a sender's first transaction is congested.
const CONGESTED: Duration = Duration::from_millis(250);
/// For a proof to be certified and reach a relay, and its next claims to come back.
const FOLLOW_UP: Duration = Duration::from_millis(800);
/// A crowd that has sent nothing new for this long is all here, however late it is executed.
const LULL: Duration = Duration::from_millis(1500);
/// A crowd is this share of the roster, and at least so many, within [`FOLLOW_UP`] of each other.
const CROWD_SHARE: usize = 50;
const SMALLEST_CROWD: usize = 32;
/// How long a peer's word stands unless it is repeated.
const WORD_LASTS: Duration = Duration::from_millis(1000);
/// Longer than a relay waits for one validator.
const LONE_WORD_LASTS: Duration = Duration::from_millis(2000);

#[derive(Default)]
pub struct Backlog {
    waiting: BTreeSet<Ticket>,
    tickets: u64,
    /// When claims or reports last came that no peer's batch had yet.
    last_news: Option<Duration>,
    closing: Option<Closing>,
}

/// Stands for one transaction of claims or reports, from its arrival to its execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    arrived: Duration,
    serial: u64,
}

struct Closing {
    epoch: Epoch,
    began: Duration,
    cutoff: Duration,
    /// Congestion's stragglers get as long again as it lasted.
    aftermath: Duration,
    /// The relays that have had claims executed since the end.
    served: BTreeSet<RelayId>,
    /// Since when newcomers among those are being counted, and how many there were.
    newcomers: (Duration, usize),
    /// When an honest validator was last surely behind.
    agreed: Duration,
    /// When each peer last said that it was.
    peers: BTreeMap<ValidatorId, Duration>,
}

impl Backlog {
    pub fn arrive(&mut self, now: Duration) -> Ticket {
        self.tickets += 1;
        let ticket = Ticket { arrived: now, serial: self.tickets };
        self.waiting.insert(ticket);
        ticket
    }

    /// What has just arrived is not a second copy of something that is under way.
    pub fn saw_news(&mut self, now: Duration) {
        self.last_news = Some(now);
    }

    /// A transaction that had none of its sender's ahead of it has reached the front of the queue.
    pub fn served_first(&mut self, ticket: Ticket, now: Duration) {
        if let Some(closing) = &mut self.closing
            && now > ticket.arrived + CONGESTED
        {
            closing.cutoff = closing.cutoff.max(now);
            closing.aftermath = now + (now - closing.began);
        }
    }

    /// A block held claims of these bonded relays, out of so many, each a full transaction or not.
    pub fn saw_claims(&mut self, claimants: &[(RelayId, bool)], relays: usize, now: Duration) {
        let Some(closing) = &mut self.closing else { return };
        let new = claimants.iter().filter(|(relay, _)| closing.served.insert(*relay)).count();
        let (since, count) = &mut closing.newcomers;
        if now > *since + FOLLOW_UP {
            (*since, *count) = (now, 0);
        }
        *count += new;
        if *count >= SMALLEST_CROWD.max(relays / CROWD_SHARE) {
            closing.newcomers = (now, 0);
            closing.aftermath = now + (now - closing.began);
        }
        if claimants.iter().any(|(_, is_full)| *is_full) {
            self.expect_more(now);
        } else if new > 0 && now < closing.aftermath {
            let lull = self.last_news.map_or(Duration::MAX, |news| news + LULL);
            closing.cutoff = closing.cutoff.max(lull.clamp(now, now + FOLLOW_UP));
        }
    }

    /// More claims may follow those just executed, which could not be sent in time if these were
    /// held up by congestion.
    fn expect_more(&mut self, now: Duration) {
        if let Some(closing) = self.closing.as_mut().filter(|closing| now < closing.aftermath) {
            closing.cutoff = closing.cutoff.max(now + FOLLOW_UP);
        }
    }

    pub fn leave(&mut self, ticket: Ticket) {
        self.waiting.remove(&ticket);
    }

    /// Follows the ledger: which epoch has ended and is not settled, if any.
    pub fn follow(&mut self, epoch: Option<Epoch>, grace: Duration, now: Duration) {
        if epoch != self.closing.as_ref().map(|closing| closing.epoch) {
            // The end is seen here a block late, and what comes before the cutoff needs another.
            let cutoff = now + grace / 2;
            self.closing = epoch.map(|epoch| Closing {
                epoch,
                began: now,
                cutoff,
                aftermath: now,
                served: BTreeSet::new(),
                newcomers: (now, 0),
                agreed: cutoff,
                peers: BTreeMap::new(),
            });
        }
    }

    /// Takes note of a committee member's [`Self::word`].
    pub fn hear(&mut self, peer: ValidatorId, epoch: Epoch, behind: bool, now: Duration) {
        if let Some(closing) = self.closing.as_mut().filter(|closing| closing.epoch == epoch) {
            if behind {
                closing.peers.insert(peer, now)
            } else {
                closing.peers.remove(&peer)
            };
        }
    }

    /// The closing epoch, and whether this validator is behind with it.
    pub fn word(&self) -> Option<(Epoch, bool)> {
        let Closing { epoch, cutoff, .. } = self.closing.as_ref()?;
        Some((*epoch, self.waiting.first().is_some_and(|oldest| oldest.arrived <= *cutoff)))
    }

    /// The closing epoch, if there is no reason to keep it open.
    pub fn drained(&mut self, max_liars: usize, now: Duration) -> Option<Epoch> {
        let (epoch, behind) = self.word()?;
        let closing = self.closing.as_mut()?;
        closing.peers.retain(|_, said| now < *said + WORD_LASTS);
        if behind || closing.peers.len() > max_liars {
            closing.agreed = closing.agreed.max(now);
            return None;
        }
        let heeded = !closing.peers.is_empty() && now < closing.agreed + LONE_WORD_LASTS;
        (now >= closing.cutoff && !heeded).then_some(epoch)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Digest;

    use super::*;

    const EPOCH: Epoch = Epoch(3);

    fn ms(ms: u64) -> Duration {
        Duration::from_millis(ms)
    }

    fn closing() -> Backlog {
        let mut backlog = Backlog::default();
        backlog.follow(Some(EPOCH), ms(2000), ms(0));
        backlog
    }

    #[test]
    fn claims_that_came_in_time_hold_the_epoch_open_and_later_ones_do_not() {
        let mut backlog = closing();
        assert_eq!(backlog.drained(1, ms(500)), None);
        let early = backlog.arrive(ms(900));
        backlog.arrive(ms(1100));
        assert_eq!(backlog.drained(1, ms(5000)), None);
        backlog.leave(early);
        assert_eq!(backlog.drained(1, ms(5000)), Some(EPOCH));
    }

    #[test]
    fn in_congestion_claims_that_came_late_count_too() {
        let mut backlog = closing();
        let early = backlog.arrive(ms(900));
        let late = backlog.arrive(ms(1100));
        backlog.served_first(early, ms(1500));
        backlog.leave(early);
        assert_eq!(backlog.drained(1, ms(2000)), None);
        backlog.leave(late);
        assert_eq!(backlog.drained(1, ms(2000)), Some(EPOCH));
    }

    #[test]
    fn a_big_relay_is_waited_for_after_congestion_and_cannot_hold_an_epoch_open_by_itself() {
        let mut backlog = closing();
        backlog.expect_more(ms(1500));
        assert_eq!(backlog.drained(1, ms(1500)), Some(EPOCH));
        backlog.served_first(Ticket { arrived: ms(0), serial: 0 }, ms(3000));
        backlog.expect_more(ms(5900));
        backlog.expect_more(ms(6100));
        assert_eq!(
            (backlog.drained(1, ms(6600)), backlog.drained(1, ms(6700))),
            (None, Some(EPOCH))
        );
    }

    /// When an epoch of 10,000 relays drains, if these are executed every 100 ms and no queue is slow.
    fn drained_ms(claimants: impl Fn(u32) -> std::ops::Range<u32>) -> u32 {
        let mut backlog = closing();
        let relay = |number| RelayId(Digest::of("relay", &number).0);
        let drained = (0..250).find(|&tick| {
            let now = ms(100) * tick;
            let claimants: Vec<_> = claimants(tick).map(|number| (relay(number), false)).collect();
            backlog.saw_claims(&claimants, 10_000, now);
            backlog.drained(1, now).is_some()
        });
        100 * drained.unwrap_or(250)
    }

    #[test]
    fn a_crowd_that_queues_outside_the_validators_is_waited_for_to_its_last_straggler() {
        let crowd_then_stragglers = |tick| match tick {
            0..60 => 150 * tick..150 * (tick + 1),
            60..=80 if tick % 5 == 0 => 9_000 + tick..9_001 + tick,
            _ => 0..0,
        };
        assert_eq!(drained_ms(crowd_then_stragglers), 8_800);
    }

    #[test]
    fn a_crowd_that_came_long_ago_and_was_slow_to_be_executed_is_not_waited_for_again() {
        let crowd: Vec<_> = (0..40).map(|relay| (RelayId([relay; 32]), false)).collect();
        let drained_after_news_at = |news| {
            let mut backlog = closing();
            backlog.saw_news(ms(news));
            backlog.saw_claims(&crowd, 40, ms(2000));
            (2000..).find(|now| backlog.drained(1, ms(*now)).is_some())
        };
        assert_eq!([100, 900, 1900].map(drained_after_news_at), [2000, 2400, 2800].map(Some));
    }

    #[test]
    fn a_tenth_of_the_relays_cannot_keep_a_crowd_up_by_repeating_or_by_trickling() {
        assert!(drained_ms(|_| 0..1_000) <= 1_000);
        assert!(drained_ms(|tick| 10 * tick..10 * (tick + 1)) <= 1_000);
        // Just enough at a time, and then stragglers for as long as those are waited for.
        let thrifty = |tick| match tick {
            0..=28 if tick % 7 == 0 => 199 * tick / 7..199 * (tick / 7 + 1) + 1,
            _ => 1_000 + tick..1_001 + tick,
        };
        assert!(drained_ms(thrifty) <= 7_000);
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
        assert!(!drained_at(1, 2900) && drained_at(1, 3000) && !drained_at(2, 9000));
    }
}
