//! The relays known, how each has behaved, and which to try next. No sockets and no clock.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::seq::IndexedRandom;
use tokio::time::Instant;
use tollgate_protocol::{Contact, Descriptor, Discover, ExitPolicy, Params, Rate, RelayId, Signed};
use tollgate_tunnel::{Rejection, Target, TunnelError};

use crate::{Departure, Introduction};

/// A relay's weight in a client's choice among the relays that it knows.
///
/// Passes already reveal relays in proportion to their scores. Choosing in proportion again would
/// load them by the square, and choosing evenly would ignore scores on a network so small that a
/// pass shows most of it. The root is never far wrong (`journal/relay-choice.md`).
pub fn choice_weight(params: &Params, score: Option<Rate>) -> f64 {
    (score.map_or(params.starter_bps.0 / UNSCORED_SHARE, |score| score.0).max(1) as f64).sqrt()
}

/// An unscored relay counts as this fraction of a first score: enough for a new network to start.
const UNSCORED_SHARE: u64 = 16;

/// The part of a roster that is kept on disk.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Known {
    pub relays: BTreeMap<RelayId, Entry>,
    /// Asking again is free, and brings new addresses and scores.
    pub passes: Vec<Signed<Discover>>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub contact: Contact,
    /// `None` if it is no exit. One known only from an invitation is taken to allow everything.
    pub exit: Option<ExitPolicy>,
    pub score: Option<Rate>,
    /// Of its descriptor. One known only from an invitation has none.
    pub serial: Option<u64>,
    /// How many paths, built or not, have chosen it.
    #[borsh(skip)]
    pub holds: u32,
    /// Whether one of them has attached its channels, which can be on only one connection.
    #[borsh(skip)]
    pub attached: bool,
    /// By [`Place`]: a relay that the censor blocks may still make a good second hop.
    #[borsh(skip)]
    pub rests: [Option<Rest>; 2],
}

impl Entry {
    pub fn is_general_exit(&self) -> bool {
        self.exit.as_ref().is_some_and(ExitPolicy::is_general)
    }
}

/// What a path's exit must allow.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Need<'a> {
    /// HTTPS to any host, or whatever it can if no known exit allows that much.
    General,
    Destination(&'a Target),
}

#[derive(Clone, Debug)]
pub(crate) struct Rest {
    pub why: Departure,
    since: Instant,
    length: Duration,
    /// Its length for a client that has no other way out.
    least: Duration,
    strikes: u32,
}

/// Where in a path a relay is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    First,
    Second,
}

pub(crate) struct Roster {
    pub known: Known,
    params: Params,
}

impl Roster {
    const MAX_RELAYS: usize = 64;
    const MAX_PASSES: usize = 3;

    pub fn new(params: Params, known: Known) -> Self {
        Self { known, params }
    }

    /// Takes someone's word for a relay, unless the relay's own is known.
    pub fn introduce(&mut self, Introduction { contact, exit }: Introduction) {
        if self.known.relays.get(&contact.relay).is_none_or(|entry| entry.serial.is_none()) {
            self.insert(contact, exit.then(ExitPolicy::default));
        }
    }

    /// Takes a verified listing, and says whether it gives something new to try.
    pub fn learn(&mut self, descriptor: &Descriptor, score: Option<Rate>) -> bool {
        let old = self.known.relays.get(&descriptor.contact.relay);
        if old.is_some_and(|old| old.serial > Some(descriptor.serial)) {
            return false;
        }
        let new =
            old.is_none_or(|old| old.contact != descriptor.contact || old.exit != descriptor.exit);
        let entry = self.insert(descriptor.contact.clone(), descriptor.exit.clone());
        (entry.serial, entry.score) = (Some(descriptor.serial), score);
        new
    }

    /// Whether a relay would do as the exit of a path that is built for this need.
    pub fn suits(&self, relay: RelayId, need: Need) -> bool {
        let relays = &self.known.relays;
        let Some(policy) = relays.get(&relay).and_then(|entry| entry.exit.as_ref()) else {
            return false;
        };
        match need {
            Need::Destination(Target::Host { host, port }) => policy.allows(host, *port),
            Need::Destination(Target::Relay(_)) => true,
            Need::General => policy.is_general() || !relays.values().any(Entry::is_general_exit),
        }
    }

    /// The known exits that [suit](Self::suits) a need.
    pub fn exits_for(&self, need: Need) -> Vec<RelayId> {
        self.known.relays.keys().copied().filter(|relay| self.suits(*relay, need)).collect()
    }

    pub fn keep_pass(&mut self, pass: Signed<Discover>) {
        self.known.passes.insert(0, pass);
        self.known.passes.truncate(Self::MAX_PASSES);
    }

    /// The relays that could take a place now. A `desperate` client forgives sooner.
    pub fn idle(
        &self,
        place: Place,
        desperate: bool,
        now: Instant,
    ) -> impl Iterator<Item = &Entry> {
        self.unattached(place, desperate, now).filter(|entry| entry.holds == 0)
    }

    /// The same, and also those that a path has chosen but is only dialling or funding.
    pub fn unattached(
        &self,
        place: Place,
        desperate: bool,
        now: Instant,
    ) -> impl Iterator<Item = &Entry> {
        let over =
            move |rest: &Rest| now >= rest.since + if desperate { rest.least } else { rest.length };
        self.known.relays.values().filter(move |entry| {
            let fits = place == Place::First || entry.exit.is_some();
            fits && !entry.attached && entry.rests[place as usize].as_ref().is_none_or(over)
        })
    }

    /// Draws a relay by its weight times `pull`, and marks it as in use.
    pub fn choose(
        &mut self,
        place: Place,
        desperate: bool,
        now: Instant,
        pull: impl Fn(&Entry) -> f64,
    ) -> Option<Entry> {
        let draw = |desperate| {
            let idle: Vec<_> = self.idle(place, desperate, now).collect();
            let weight = |entry: &&Entry| choice_weight(&self.params, entry.score) * pull(entry);
            idle.choose_weighted(&mut tollgate_runtime::rng(), weight)
                .ok()
                .map(|entry| entry.contact.relay)
        };
        let relay = draw(false).or_else(|| draw(desperate))?;
        self.hold(relay)
    }

    /// Marks a relay as in use by one more path.
    pub fn hold(&mut self, relay: RelayId) -> Option<Entry> {
        let entry = self.known.relays.get_mut(&relay)?;
        entry.holds += 1;
        Some(entry.clone())
    }

    /// Undoes one [`Self::hold`], and says whether it was the last.
    pub fn free(&mut self, relay: RelayId) -> bool {
        let Some(entry) = self.known.relays.get_mut(&relay) else { return true };
        entry.holds -= 1;
        entry.holds == 0
    }

    /// Marks all of these relays as attached, or none of them if one already is.
    pub fn attach(&mut self, relays: &[RelayId]) -> bool {
        let is_free = |relay| self.known.relays.get(relay).is_some_and(|entry| !entry.attached);
        let all_free = relays.iter().all(is_free);
        if all_free {
            for relay in relays {
                self.known.relays.entry(*relay).and_modify(|entry| entry.attached = true);
            }
        }
        all_free
    }

    pub fn detach(&mut self, relay: RelayId) {
        self.known.relays.entry(relay).and_modify(|entry| entry.attached = false);
    }

    /// A relay's weight over the mean of all that are known.
    pub fn standing(&self, relay: RelayId) -> f64 {
        let weight = |entry: &Entry| choice_weight(&self.params, entry.score);
        let total: f64 = self.known.relays.values().map(weight).sum();
        let own = self.known.relays.get(&relay).map_or(0.0, weight);
        own * self.known.relays.len() as f64 / total
    }

    /// Leaves a relay alone for a time that fits the reason, and doubles if it happens again soon.
    pub fn rest(&mut self, relay: RelayId, place: Place, why: &Departure, now: Instant) {
        let Some(entry) = self.known.relays.get_mut(&relay) else { return };
        let epoch = Duration::from_millis(self.params.epoch_ms);
        let last = entry.rests[place as usize].as_ref();
        let recent = last.filter(|last| now < last.since + last.length + 2 * epoch);
        if recent.is_some_and(|last| last.why.is_cheating()) {
            return;
        }
        let strikes = recent.map_or(0, |last| last.strikes + 1);
        let (doubled, second) = (1 << strikes.min(8), Duration::from_secs(1));
        let (length, least) = match why {
            _ if why.is_cheating() => (144 * epoch, 144 * epoch),
            Departure::Slow | Departure::Stalling(_) | Departure::Outscored => {
                (3 * epoch, 2 * second)
            }
            Departure::Draining
            | Departure::Failed(TunnelError::Rejected(Rejection::Full | Rejection::Resting)) => {
                (epoch / 2, 2 * second)
            }
            // Coming back may cost a new channel each time, which a relay could exploit.
            Departure::Failed(TunnelError::Rejected(_) | TunnelError::Ended(_)) => {
                (5 * second, second / 4 * doubled)
            }
            _ => (5 * second, second),
        };
        let length = length.saturating_mul(doubled);
        let rest = Rest { why: why.clone(), since: now, length, least, strikes };
        if !matches!(why, Departure::Failed(_) | Departure::NoLedger) || why.is_cheating() {
            entry.rests = [Some(rest.clone()), Some(rest.clone())];
        }
        entry.rests[place as usize] = Some(rest);
    }

    fn insert(&mut self, contact: Contact, exit: Option<ExitPolicy>) -> &mut Entry {
        let relays = &mut self.known.relays;
        if relays.len() >= Self::MAX_RELAYS && !relays.contains_key(&contact.relay) {
            let worth = |entry: &&Entry| (entry.rests[0].is_none(), entry.score);
            let worst = relays.values().filter(|entry| entry.holds == 0).min_by_key(worth);
            worst.map(|entry| entry.contact.relay).and_then(|worst| relays.remove(&worst));
        }
        let rests = [None, None];
        let new = Entry {
            contact: contact.clone(),
            exit: None,
            score: None,
            serial: None,
            holds: 0,
            attached: false,
            rests,
        };
        let entry = relays.entry(contact.relay).or_insert(new);
        if entry.contact != contact {
            // A new address deserves a new try, but does not clear a cheat's name.
            entry.rests.iter_mut().for_each(|rest| drop(rest.take_if(|it| !it.why.is_cheating())));
        }
        (entry.contact, entry.exit) = (contact, exit);
        entry
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::invitation::tests::introduction;

    const SILENT: Departure = Departure::Failed(TunnelError::Silent);

    fn roster(scores: &[Option<u64>]) -> Roster {
        let mut roster = Roster::new(Params::for_epoch_ms(60_000), Known::default());
        for (number, mbps) in (0..).zip(scores) {
            roster.insert(introduction(number, true).contact, Some(ExitPolicy::default())).score =
                mbps.map(Rate::mbps);
        }
        roster
    }

    #[test]
    fn a_better_score_draws_more_users_and_an_unscored_relay_gets_a_few() {
        let (mut roster, mut drawn) = (roster(&[Some(200), Some(50), None]), [0; 3]);
        for _ in 0..10_000 {
            let chosen = roster.choose(Place::First, false, Instant::now(), |_| 1.0).unwrap();
            drawn[usize::from(chosen.contact.relay.0[0])] += 1;
            roster.free(chosen.contact.relay);
        }
        assert!((5900..6800).contains(&drawn[0]) && (300..700).contains(&drawn[2]), "{drawn:?}");
    }

    #[test]
    fn a_blocked_relay_is_still_a_second_hop_and_a_last_resort() {
        let (mut roster, now) = (roster(&[None]), Instant::now());
        (0..5).for_each(|_| roster.rest(RelayId([0; 32]), Place::First, &SILENT, now));
        let later = now + Duration::from_secs(30);
        assert_eq!(roster.idle(Place::First, false, later).count(), 0);
        assert_eq!(roster.idle(Place::First, true, later).count(), 1);
        assert_eq!(roster.idle(Place::Second, false, now).count(), 1);
    }

    #[test]
    fn a_cheat_is_not_forgiven_for_moving_or_for_being_the_only_relay() {
        let (mut roster, now) = (roster(&[None]), Instant::now());
        roster.rest(RelayId([0; 32]), Place::First, &Departure::BadData, now);
        roster.rest(RelayId([0; 32]), Place::First, &SILENT, now);
        let mut moved = introduction(0, true);
        moved.contact.address.set_port(8443);
        roster.introduce(moved);
        for place in [Place::First, Place::Second] {
            assert_eq!(roster.idle(place, true, now + Duration::from_secs(3600)).count(), 0);
        }
    }

    #[test]
    fn the_roster_stays_bounded_and_keeps_what_is_in_use() {
        let mut roster = roster(&[None]);
        roster.choose(Place::First, false, Instant::now(), |_| 1.0).unwrap();
        (1..200).for_each(|number| roster.introduce(introduction(number, false)));
        assert_eq!(roster.known.relays.len(), Roster::MAX_RELAYS);
        assert!(roster.known.relays.contains_key(&RelayId([0; 32])));
    }
}
