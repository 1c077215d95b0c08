//! Builds paths until enough are good, decides which channels are worth their fee, and closes the
//! sessions that are left over.
//!
//! The plan is made afresh from the sessions as they stand, so it holds no relay in reserve and cannot
//! wait on itself. An attempt that is overdue is not cancelled. It only stops counting, and another
//! starts beside it, as in Happy Eyeballs (RFC 8305). No fee is paid until a relay has shaken hands.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tollgate_protocol::RelayId;
use tollgate_runtime::Instant;

use super::backoff::{Backoff, Clock};
use super::length::Entrance;
use super::reputation::{Evidence, Way};
use super::{
    Action, Closing, Destination, Discovery, Hops, Opening, Pool, Relay, Session, SessionId,
    Shortage,
};
use crate::Liveness;

/// The most openings that one path can need.
const FEES_PER_PATH: usize = 2;
/// A client that has lately downloaded this many fees' worth has transfers that are worth insuring.
const FEES_WORTH_A_SPARE: f64 = 4.0;
/// The longest backoff, in epochs.
const MAX_BACKOFF_EPOCHS: u32 = 3;
/// How long a two-hop client goes without a path before it dials a prepaid exit. A tunnel, a flat
/// battery in a router or a relay's restart is over by then.
const PREPAID_EXIT_WAIT: Duration = Duration::from_secs(30 * 60);

/// Some paths that are wanted: the standing ones, or one for a destination that those do not serve or have
/// no stream left for.
struct Goal {
    to: Option<Destination>,
    /// How many are worth paying for.
    wanted: usize,
    /// How many are worth connecting, if they are prepaid.
    most: usize,
}

/// How far a goal has been met.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// Paths that can carry bytes.
    open: usize,
    /// Those of them that are reliable, however slow.
    working: usize,
    good: usize,
    /// Paths that would be open, but have no stream left for the goal's destination.
    full: usize,
    /// Paths being built that are not overdue.
    prompt: usize,
    /// Those, and any that are overdue only because they wait for the ledger.
    committed: usize,
    /// Whether a user is waiting, and no path works or hers is frozen.
    is_urgent: bool,
    /// Whether a path has two hops, and too few other first hops to resume it by or to stripe it over.
    lacks_first_hop: bool,
}

/// The next step towards a path, and its weight in the draw.
#[derive(Clone, Copy)]
struct Step {
    relay: RelayId,
    via: Option<SessionId>,
    weight: f64,
}

/// Which steps are being looked for.
#[derive(Clone, Copy)]
struct Search<'a> {
    to: Option<&'a Destination>,
    tally: Tally,
    /// How many channels the path may need opened.
    fees: usize,
    clock: &'a Clock,
}

impl Pool {
    pub(super) fn plan(&mut self, clock: &Clock) {
        for relay in std::mem::take(&mut self.exposed) {
            let is_its = |session: &Session| session.relay == relay && session.via.is_some();
            if self.settings.hops == Hops::Two && self.sessions.values().any(is_its) {
                self.close_all(relay, Closing::Stale, clock.now);
            }
        }
        let goals = self.goals(clock);
        self.discovery = Discovery::None;
        for id in self.sessions.keys().copied().collect::<Vec<_>>() {
            if self.sessions.contains_key(&id) {
                self.consider_opening(id, &goals, clock);
            }
        }
        for goal in &goals {
            while let Some(step) = self.next_step(goal, clock) {
                if step.via.is_some() && self.wants_long_path(clock) {
                    self.observe(step.relay, Evidence::NewWay, clock.now);
                }
                self.connect(step.relay, step.via, clock.now);
            }
        }
        if self.is_deferring() {
            let tally = self.tally(&goals[0], None, clock);
            // What is being built may be only a spare first hop.
            let exits = self.relays.values().filter(|relay| relay.serves(None)).count();
            let is_coming = tally.good < self.settings.paths.min(exits) && tally.prompt > 0;
            self.review_deferral(is_coming, clock);
        }
        self.close_surplus(&goals, clock);
        self.consider_discovery(&goals[0]);
    }

    /// The standing goal, and then one for each waiting destination that needs another exit.
    fn goals(&self, clock: &Clock) -> Vec<Goal> {
        let most = self.settings.paths.max(2);
        let wanted = if self.is_busy(clock) {
            most
        } else if clock.now < self.used + self.day() {
            2
        } else {
            1
        };
        let most = if self.settings.keep_relays { most } else { wanted };
        let trial = usize::from(self.wants_long_path(clock));
        let mut goals = vec![Goal { to: None, wanted: wanted + trial, most: most + trial }];
        let is_standing_met = self.has_path(None, &[]);
        // Thousands may be waiting, and those that the same exits serve need the same path.
        let mut seen = BTreeSet::new();
        for to in self.waiters.values().flatten() {
            if !seen.insert(Vec::from_iter(self.relays.values().map(|it| to.is_served_by(it)))) {
                continue;
            }
            let is_special = |relay: &Relay| to.is_served_by(relay) && !relay.is_standing_exit;
            if is_standing_met || self.relays.values().any(is_special) {
                goals.push(Goal { to: Some(to.clone()), wanted: 1, most: 1 });
            }
        }
        goals
    }

    /// Whether it has lately downloaded as much as another channel would cost, or from more sites at
    /// once than it had paths.
    pub(super) fn is_busy(&self, clock: &Clock) -> bool {
        self.recent_bytes(clock.now) >= self.params.open_fee.buys().0 as f64
            || self.has_recent_batch(clock.now)
    }

    /// Counts the paths, leaving out those that depend on the session `without`.
    fn tally(&self, goal: &Goal, without: Option<SessionId>, clock: &Clock) -> Tally {
        let mut tally = Tally::default();
        let is_wanted = !self.waiters.is_empty()
            || self.sessions.values().any(|session| !session.connections.is_empty());
        let mut building = Vec::new();
        for (&id, session) in &self.sessions {
            let serves = self.is_exit(id) && self.relay_of(id).serves(goal.to.as_ref());
            let is_first_hop = !serves && session.via.is_none() && !self.leads_to_exit(id);
            let is_redial = self.session_with(session.relay).is_some_and(|other| other != id);
            let is_ending = without.is_some() && self.awaits_renewal(id);
            if self.hops(id).any(|hop| Some(hop) == without) || is_ending || is_redial {
                continue;
            }
            if serves && self.is_open(id) && goal.to.is_some() && !self.has_free_streams(id) {
                tally.full += 1;
            } else if serves && self.is_open(id) {
                tally.open += 1;
                tally.working += usize::from(self.is_reliable(id));
                tally.good += usize::from(self.is_good(id));
            } else if (serves || is_first_hop) && !self.is_open(id) {
                building.push(id);
            }
        }
        let is_stuck = |&id: &SessionId| self.has_connections(id) && self.has_frozen_hop(id);
        tally.is_urgent = is_wanted && tally.working == 0 || self.sessions.keys().any(is_stuck);
        tally.lacks_first_hop = goal.to.is_none() && self.lacks_first_hop(without, clock);
        // A client that is cut off may have dialled several first hops to reach the ledger. Those that
        // are still asking for a channel must not keep one that has money from being given an exit.
        let is_bare =
            |id| self.sessions[&id].via.is_none() && !self.is_exit(id) && !self.leads_to_exit(id);
        let lacks_only_an_exit =
            tally.open == 0 && self.direct_sessions().any(|id| is_bare(id) && self.is_open(id));
        for id in building {
            if self.hops(id).any(|hop| self.sessions[&hop].is_silent())
                || self.has_doubtful_entrance(id)
            {
                continue;
            }
            let is_prompt = !self.is_overdue(id, tally.is_urgent, clock);
            let awaits_ledger = self.hops(id).any(|hop| match self.sessions[&hop].opening {
                Opening::None => false,
                Opening::Asked(_) => !(lacks_only_an_exit && is_bare(hop)),
                Opening::Granted => true,
            });
            // A mere attempt is no reason to refuse a channel to a relay that has answered.
            let counts = without.is_none() || self.sessions[&id].connected.is_some();
            tally.prompt += usize::from(is_prompt);
            tally.committed += usize::from(counts && (is_prompt || awaits_ledger));
        }
        tally
    }

    /// Whether a path needs a channel opened, and has not been granted one.
    fn awaits_renewal(&self, id: SessionId) -> bool {
        let has = |opening| self.hops(id).any(|hop| self.sessions[&hop].opening == opening);
        has(Opening::Asked(Shortage::Maintenance)) && !has(Opening::Granted)
    }

    fn leads_to_exit(&self, first: SessionId) -> bool {
        self.exits_behind(first).next().is_some()
    }

    /// A direct handshake takes two round trips, and gets one timeout. Every other step gets two.
    pub(super) fn is_overdue(&self, id: SessionId, is_urgent: bool, clock: &Clock) -> bool {
        let session = &self.sessions[&id];
        let is_plain_dial = session.connected.is_none()
            && session.via.is_none()
            && !self.relay_of(id).candidate.is_behind_nat;
        let allowed = self.usual_timeout * if is_plain_dial { 1 } else { 2 };
        clock.has_reached(session.since + if is_urgent { allowed / 2 } else { allowed })
    }

    /// How many channels may be opened now for one more path.
    fn affordable(&self, goal: &Goal, tally: Tally, clock: &Clock) -> usize {
        if tally.good + tally.committed >= goal.wanted
            || !(tally.is_urgent || clock.has_reached(self.hold_down))
        {
            return 0;
        }
        let allowance = self.allowance();
        if tally.working + tally.committed == 0 {
            // Without this path nothing can be carried, so it may go beyond the allowance. A site or
            // a relay that keeps spoiling paths must not be able to empty the wallet that way.
            let is_cut_off = goal.to.is_none() && tally.open == 0;
            let cap = if is_cut_off { Liveness::KEEPALIVE } else { self.epoch() };
            return if self.overdraft.is_over(clock, cap) { FEES_PER_PATH } else { allowance };
        }
        let is_replacement = tally.working + tally.committed >= goal.wanted;
        if is_replacement && !(self.is_busy(clock) && clock.has_reached(self.next_trial)) {
            return 0;
        }
        if self.wants_long_path(clock) {
            return self.funds.spare_allowance.saturating_sub(self.granted_openings());
        }
        let fee = self.params.open_fee.buys().0 as f64;
        let may_add_spare = tally.lacks_first_hop
            && self.recent_bytes(clock.now) >= FEES_WORTH_A_SPARE * fee
            && self.funds.spare_allowance > self.granted_openings();
        allowance.max(usize::from(may_add_spare))
    }

    fn allowance(&self) -> usize {
        self.funds.allowance.saturating_sub(self.granted_openings())
    }

    fn granted_openings(&self) -> usize {
        self.sessions.values().filter(|session| session.opening == Opening::Granted).count()
    }

    /// Grants a session the channel that it has asked for, or closes it if it is no use without one.
    fn consider_opening(&mut self, id: SessionId, goals: &[Goal], clock: &Clock) {
        let Opening::Asked(shortage) = self.sessions[&id].opening else { return };
        let mut is_needed = shortage == Shortage::Traffic || self.is_carrying(id);
        let mut worth = goals.iter().find_map(|goal| self.worth_a_fee(id, goal, clock));
        if self.is_foreign(id) {
            self.update(id, |session| session.is_outlived = true);
            is_needed = self.is_carrying(id)
                && (shortage == Shortage::Maintenance || self.is_about_to_stall(id));
            worth = worth.filter(|(_, tally)| tally.working + tally.committed == 0);
            if worth.take_if(|(goal, tally)| self.has_own_way(id, goal, *tally, clock)).is_some()
                && !is_needed
                && self.sessions[&id].status.remaining.0 == 0
            {
                return self.close(id, Closing::Unneeded, clock.now);
            }
        }
        if !is_needed && worth.is_none() {
            let is_spent = self.sessions[&id].status.remaining.0 == 0;
            // While openings fail, any direct session may be the one that reaches the ledger.
            let needs_routes = self.cut_off_since.is_some() && self.ledger.last_failure().is_some();
            let is_ledger_route = self.direct_sessions().eq([id])
                || needs_routes && self.direct_sessions().any(|direct| direct == id);
            let is_idle = is_spent && !is_ledger_route && !self.sessions[&id].is_uploading;
            if is_idle && self.is_overdue(id, false, clock) {
                self.close(id, Closing::Unneeded, clock.now);
            }
            return;
        }
        let is_awaited = self.is_carrying(id) || !self.waiters.is_empty() || self.good_paths == 0;
        let cap = if is_awaited { Liveness::MAX_TIMEOUT } else { Liveness::KEEPALIVE };
        if !self.is_responsive(id) || !self.ledger.is_over(clock, cap) {
            return;
        }
        let is_retry = self.ledger.last_failure().is_some();
        if let Some((goal, tally)) = worth.filter(|_| !is_needed && !is_retry && self.is_exit(id)) {
            if self.allowance() == 0 {
                let calm = MAX_BACKOFF_EPOCHS * self.epoch();
                if self.overdraft.last_failure().is_some_and(|at| clock.now >= at + calm) {
                    self.overdraft = Backoff::default();
                }
                self.overdraft.fail(clock.now, &mut self.random);
            }
            if tally.working + tally.committed >= goal.wanted {
                self.next_trial = clock.now + self.epoch();
            }
        }
        let relay = self.sessions[&id].relay;
        if self.sessions[&id].funded.is_none() && !self.is_prepaid(relay) && !self.is_carrying(id) {
            self.relay_mut(relay).is_unused = true;
        }
        self.update(id, |session| session.opening = Opening::Granted);
        self.actions.push_back(Action::OpenChannel(id));
    }

    /// Whether a relay that has not lately failed could play a foreign one's part, and link no purses.
    fn has_own_way(&self, id: SessionId, goal: &Goal, tally: Tally, clock: &Clock) -> bool {
        let via = self.sessions[&id].via;
        let part = usize::from(via.is_some());
        let is_own = |relay: &Relay| {
            !relay.candidate.is_foreign[part]
                && relay
                    .reputation
                    .last_failure(Way::of(via))
                    .is_none_or(|at| clock.now >= at + self.epoch())
        };
        let is_coming = self.sessions.iter().any(|(&other, session)| {
            session.connected.is_none()
                && session.via.is_some() == via.is_some()
                && is_own(self.relay_of(other))
                && !self.is_overdue(other, tally.is_urgent, clock)
        });
        let fees = self.affordable(goal, tally, clock);
        let search = Search { to: goal.to.as_ref(), tally, fees, clock };
        is_coming
            || match via {
                Some(first) => self
                    .sessions
                    .get(&first)
                    .is_some_and(|it| self.exits(it.relay, search).any(is_own)),
                None => self.dials(search).iter().any(|step| is_own(&self.relays[&step.relay])),
            }
    }

    /// Whether a session has no more than an opening may take at the best speed that it has shown.
    fn is_about_to_stall(&self, id: SessionId) -> bool {
        const OPENING_SECONDS: f64 = 2.0;
        let status = self.sessions[&id].status;
        let speed = self.relay_of(id).reputation.service().conclusive_speed().unwrap_or(0.0);
        self.is_running_out(id)
            || status.is_credit_blocked
            || (status.remaining.0 as f64) < speed * OPENING_SECONDS
    }

    /// Whether a goal needs a session, which is decided alike for its first channel and for a renewal.
    fn worth_a_fee<'a>(
        &self,
        id: SessionId,
        goal: &'a Goal,
        clock: &Clock,
    ) -> Option<(&'a Goal, Tally)> {
        let tally = self.tally(goal, Some(id), clock);
        let fees = self.affordable(goal, tally, clock);
        let is_asking = |&hop: &SessionId| matches!(self.sessions[&hop].opening, Opening::Asked(_));
        let fees = fees.checked_sub(self.hops(id).filter(is_asking).count())?;
        let search = Search { to: goal.to.as_ref(), tally, fees, clock };
        let serves = |id| {
            let relay = self.relay_of(id);
            self.is_exit(id) && relay.serves(search.to) && self.is_acceptable(relay, search)
        };
        let is_first_hop = self.sessions[&id].via.is_none() && self.settings.hops != Hops::One;
        let leads_somewhere = || {
            let exit_fees = |exit| usize::from(self.sessions[&exit].opening != Opening::None);
            self.exits_behind(id).any(|exit| serves(exit) && exit_fees(exit) <= search.fees)
                || (!self.relay_of(id).serves(search.to) || self.settings.hops == Hops::Two)
                    && self
                        .exits(self.sessions[&id].relay, search)
                        .nth(self.first_hops_coming(Some(id), search))
                        .is_some()
        };
        let is_spare = self.wants_spare_first_hop(Some(id), search);
        (serves(id) || is_first_hop && (leads_somewhere() || is_spare)).then_some((goal, tally))
    }

    /// Prepaid relays come first, and first hops are shared only when nothing else is left.
    fn next_step(&mut self, goal: &Goal, clock: &Clock) -> Option<Step> {
        let tally = self.tally(goal, None, clock);
        let fees = self.affordable(goal, tally, clock);
        let prepaid = (tally.good + tally.prompt < goal.most).then_some(0);
        let paid = (fees > 0).then_some(fees);
        let budgets = if self.settings.keep_relays { [prepaid, paid] } else { [paid, prepaid] };
        let insists = self.insists_on_volunteer(tally.working == 0, tally.is_urgent, clock);
        let dials: fn(&Self, Search) -> _ = if insists { Self::volunteers } else { Self::dials };
        let finders = [Self::extensions, dials];
        let searches = budgets.into_iter().flatten();
        let searches = searches.map(|fees| Search { to: goal.to.as_ref(), tally, fees, clock });
        let own = searches.clone().flat_map(|search| finders.map(|find| (find, search)));
        let steps = own
            .map(|(find, search)| find(self, search))
            .chain(searches.clone().filter(|_| insists).map(|it| self.dials_besides_volunteers(it)))
            .chain(searches.map(|search| self.shared_extensions(search)))
            .chain(std::iter::once_with(|| self.converted_exits(goal, tally, clock)))
            .chain(std::iter::once_with(|| self.unused_exits(goal, tally, clock)))
            .find(|steps| !steps.is_empty());
        if steps.is_none() && fees > 0 && tally.prompt == 0 {
            // New relays are of no use to a client that cannot afford a channel at each hop.
            let can_use_more = self.settings.hops != Hops::Two || fees >= FEES_PER_PATH;
            let need = match tally.working {
                0 if goal.to.is_none() => Discovery::Urgent,
                _ if can_use_more && self.is_busy(clock) && goal.to.is_none() => Discovery::Buy,
                _ => Discovery::Ask,
            };
            self.discovery = self.discovery.max(need);
        }
        // Relays that have not failed come first, and the rest take turns.
        let mut steps = steps?;
        let is_own =
            |step: &Step| !self.costs_a_link(&self.relays[&step.relay], step.via.is_some());
        if steps.iter().any(is_own) {
            steps.retain(is_own);
        }
        let failed =
            |step: &Step| self.relays[&step.relay].reputation.last_failure(Way::of(step.via));
        let oldest = steps.iter().map(failed).min()?;
        steps.retain(|step| failed(step) == oldest);
        // The directory deals such an exit only if it is approved, and only as often as it has room.
        let rank = |step: &Step| {
            let candidate = &self.relays[&step.relay].candidate;
            (!candidate.may_be_evicted(), candidate.is_second_hop_only())
        };
        let best = steps.iter().map(rank).max()?;
        steps.retain(|step| rank(step) == best);
        steps.choose_weighted(&mut self.random, |step| step.weight).ok().copied()
    }

    /// Exits for first hops that lead to none.
    fn extensions(&self, search: Search) -> Vec<Step> {
        let is_idle = |first| {
            let is_promising = |exit| {
                self.sessions[&exit].connected.is_some() && !self.is_lost(exit)
                    || !self.is_overdue(exit, search.tally.is_urgent, search.clock)
            };
            let is_path = self.is_exit(first) && self.relay_of(first).serves(None);
            !is_path
                && !self.is_dead_end(first, search)
                && !self.exits_behind(first).any(is_promising)
        };
        self.extensions_of(is_idle, search)
    }

    /// An exit that fails backs off, whoever was at fault. So while no path works, a first hop that
    /// keeps failing is only a last resort, or it would take each of the exit's tries.
    fn is_dead_end(&self, first: SessionId, search: Search) -> bool {
        search.tally.working == 0 && self.sessions[&first].extension.keeps_failing()
    }

    /// Exits behind any direct session, even one that is an exit or leads to one.
    fn shared_extensions(&self, search: Search) -> Vec<Step> {
        let is_last_resort = search.tally.working + search.tally.prompt == 0;
        self.extensions_of(|_| is_last_resort, search)
    }

    fn extensions_of(&self, is_chosen: impl Fn(SessionId) -> bool, search: Search) -> Vec<Step> {
        let mut steps = Vec::new();
        for first in self.direct_sessions().filter(|_| self.settings.hops != Hops::One) {
            let session = &self.sessions[&first];
            if !self.is_all_but_open(first)
                || self.is_frozen(first)
                || !is_chosen(first)
                || !self.is_acceptable(self.relay_of(first), search)
            {
                continue;
            }
            let may_retry = session.extension.is_over(search.clock, self.backoff_cap(true, search));
            for exit in self.exits(session.relay, search) {
                let is_tried = |id| self.sessions[&id].relay == exit.candidate.id;
                if !self.exits_behind(first).any(is_tried)
                    && (may_retry || exit.reputation.last_failure(Way::ThroughFirstHop).is_none())
                {
                    steps.push(exit.step(Some(first)));
                }
            }
        }
        steps
    }

    /// The relays that could be an exit behind this first hop.
    fn exits<'a>(&'a self, first: RelayId, search: Search<'a>) -> impl Iterator<Item = &'a Relay> {
        let only = self.only_exit(search.to);
        self.relays.values().filter(move |relay| {
            relay.candidate.id != first
                && only.is_none_or(|only| {
                    only == relay.candidate.id || self.session_with(relay.candidate.id).is_some()
                })
                && relay.serves(search.to)
                && !(self.settings.hops == Hops::Two && relay.is_dialled)
                && self.fees_at(relay) <= search.fees
                && self.is_available(relay, Some(first), search)
        })
    }

    /// How many first hops are about to need an exit. For the session `asking` to be funded, only
    /// those that are being paid for count.
    fn first_hops_coming(&self, asking: Option<SessionId>, search: Search) -> usize {
        let is_coming = |&(&id, session): &(&SessionId, &Session)| {
            let is_on_its_way = match (asking, session.connected) {
                (Some(_), _) => session.opening == Opening::Granted || self.is_open(id),
                (None, Some(_)) => !self.is_open(id) && !session.is_silent(),
                (None, None) => !self.is_overdue(id, search.tally.is_urgent, search.clock),
            };
            // One that waits for the ledger must not keep a prepaid route from being tried.
            let competes = asking.is_some() || self.fees_at(self.relay_of(id)) <= search.fees;
            is_on_its_way
                && competes
                && Some(id) != asking
                && session.via.is_none()
                && !self.is_exit(id)
                && !self.leads_to_exit(id)
                && !self.is_dead_end(id, search)
                && !self.has_doubtful_entrance(id)
        };
        self.sessions.iter().filter(is_coming).count()
    }

    /// Whether a busy client's connections hang on too few first hops.
    fn wants_spare_first_hop(&self, besides: Option<SessionId>, search: Search) -> bool {
        search.tally.lacks_first_hop
            && self.is_busy(search.clock)
            // Those that are paid for have been counted.
            && (besides.is_some() || self.first_hops_coming(None, search) == 0)
    }

    fn lacks_first_hop(&self, besides: Option<SessionId>, clock: &Clock) -> bool {
        let fees = self.recent_bytes(clock.now) / self.params.open_fee.buys().0 as f64;
        let wanted = if fees < FEES_WORTH_A_SPARE { 2 } else { self.settings.paths.max(2) };
        let is_paid_for = |&id: &SessionId| {
            Some(id) != besides
                && (self.is_open(id) || self.sessions[&id].opening == Opening::Granted)
        };
        self.paths().any(|path| self.is_open(path) && self.sessions[&path].via.is_some())
            && self.direct_sessions().filter(is_paid_for).count() < wanted
    }

    /// First hops that are no exits.
    fn volunteers(&self, search: Search) -> Vec<Step> {
        let (_, first_hops) = self.dialable(search);
        let volunteers = first_hops.into_iter().filter(|relay| !relay.serves(None));
        volunteers.map(|relay| relay.step(None)).collect()
    }

    /// Other relays, unless a volunteer only waits for its fee, or needs the exits that are left.
    fn dials_besides_volunteers(&self, search: Search) -> Vec<Step> {
        let is_last_resort = search.tally.working + search.tally.prompt == 0;
        let at_any_price = Search { fees: FEES_PER_PATH, ..search };
        let has_spare_exit =
            || self.dialable(at_any_price).0.len() > self.first_hops_coming(None, at_any_price);
        if is_last_resort || self.volunteers(at_any_price).is_empty() && has_spare_exit() {
            self.dials(search)
        } else {
            Vec::new()
        }
    }

    /// Whether a direct path should make way for one through a volunteer that can be paid for.
    fn should_lengthen(&self, id: SessionId, tally: Tally, clock: &Clock) -> bool {
        let search = Search { to: None, tally, fees: self.allowance(), clock };
        // Only a dial can clear a failure, and none is made while the direct paths are good.
        let is_forgiven = |at| clock.has_reached(at + MAX_BACKOFF_EPOCHS * self.epoch());
        let is_at_hand = |relay: &Relay| {
            !relay.serves(None)
                && relay.reputation.backoff(Way::Direct).last_failure().is_none_or(is_forgiven)
                && self.fees_at(relay) <= search.fees
                && self.is_available(relay, None, search)
        };
        self.enters_by_volunteers()
            && self.sessions[&id].via.is_none()
            && self.is_exit(id)
            && self.relays.values().any(is_at_hand)
    }

    /// The exits and the first hops that could be dialled.
    fn dialable(&self, search: Search) -> (Vec<&Relay>, Vec<&Relay>) {
        let hops = self.settings.hops;
        let first_hops_coming = self.first_hops_coming(None, search);
        let wants_spare = self.wants_spare_first_hop(None, search);
        let mut exits = Vec::new();
        let mut first_hops = Vec::new();
        for relay in self.relays.values() {
            let Some(fees) = search.fees.checked_sub(self.fees_at(relay)) else { continue };
            if !self.is_available(relay, None, search) {
                continue;
            }
            if hops != Hops::Two && relay.serves(search.to) {
                exits.push(relay);
            } else if hops != Hops::One && !self.is_hidden_exit(relay) {
                let mut behind = self.exits(relay.candidate.id, Search { fees, ..search });
                if wants_spare || behind.nth(first_hops_coming).is_some() {
                    first_hops.push(relay);
                }
            }
        }
        (exits, first_hops)
    }

    /// Relays to connect to directly.
    fn dials(&self, search: Search) -> Vec<Step> {
        let hops = self.settings.hops;
        let (mut exits, mut first_hops) = self.dialable(search);
        // While there is no path, one attempt takes the quickest way, even if exits seem to be blocked.
        let is_dialling_exit =
            self.sessions.keys().any(|&id| self.is_exit(id) && !self.is_open(id));
        let wants_shortest = search.to.is_some() || search.tally.open == 0 && !is_dialling_exit;
        let entrance = self.entrance(search.tally.is_urgent, search.clock);
        if (wants_shortest || entrance == Entrance::Exit) && !exits.is_empty() {
            first_hops.clear();
        } else if entrance == Entrance::OnlyFirstHop
            || entrance == Entrance::FirstHop && !first_hops.is_empty()
        {
            exits.clear();
        }
        let costs_no_exit =
            |relay: &&Relay| !relay.serves(None) || hops == Hops::Two && relay.is_dialled;
        let costs_no_exit =
            |relay: &&Relay| costs_no_exit(relay) && self.hidden_rendezvous(relay).is_none();
        if first_hops.iter().any(costs_no_exit) {
            first_hops.retain(costs_no_exit);
        }
        exits.into_iter().chain(first_hops).map(|relay| relay.step(None)).collect()
    }

    /// With two hops, the exit that would be lost by dialling a relay, because it is its rendezvous.
    fn hidden_rendezvous(&self, relay: &Relay) -> Option<&Relay> {
        let rendezvous = self.relays.get(&relay.candidate.rendezvous?)?;
        let is_hidden = rendezvous.serves(None) && !rendezvous.is_dialled;
        (self.settings.hops == Hops::Two && is_hidden).then_some(rendezvous)
    }

    /// Whether a relay can be dialled without showing the address to the last exit that has not seen it,
    /// or to a rendezvous that is an exit in use or prepaid. An exit that takes only second hops never can.
    pub(super) fn may_dial(&self, relay: &Relay) -> bool {
        if relay.candidate.is_second_hop_only() {
            return false;
        }
        if self.settings.hops != Hops::Two {
            return true;
        }
        let rendezvous = self.hidden_rendezvous(relay).map(|exit| exit.candidate.id);
        if rendezvous.is_some_and(|id| self.is_prepaid(id) || self.session_with(id).is_some()) {
            return false;
        }
        let sees_dial = |exit: &Relay| {
            exit.candidate.id == relay.candidate.id || Some(exit.candidate.id) == rendezvous
        };
        !self.undialled_exits().any(sees_dial)
            || self.undialled_exits().any(|exit| !sees_dial(exit) && !exit.reputation.has_cheated())
    }

    fn undialled_exits(&self) -> impl Iterator<Item = &Relay> {
        self.relays.values().filter(|relay| relay.serves(None) && !relay.is_dialled)
    }

    /// Whether exits are known, and none can be used with two hops: each has seen the client's address,
    /// or would see it as the rendezvous of every first hop.
    pub fn lacks_private_exit(&self) -> bool {
        let is_unusable = |exit: &Relay| {
            let id = exit.candidate.id;
            let mut others = self.relays.values().filter(|other| other.candidate.id != id);
            exit.is_dialled
                || self.relays.len() > 1
                    && others.all(|other| other.candidate.rendezvous == Some(id))
        };
        let mut exits = self.relays.values().filter(|relay| relay.serves(None)).peekable();
        self.settings.hops == Hops::Two && exits.peek().is_some() && exits.all(is_unusable)
    }

    /// Whether a relay has been kept from seeing the client's address, and has one of its channels.
    fn is_hidden_exit(&self, relay: &Relay) -> bool {
        self.settings.hops == Hops::Two
            && relay.serves(None)
            && !relay.is_dialled
            && self.fees_at(relay) == 0
    }

    /// With two hops, the exits that could become a first hop for good, since another would remain.
    ///
    /// It is for a user who is cut off, and can reach the ledger through none of the relays that have
    /// been dialled. A prepaid exit is one only [as a last resort](Self::may_give_up_prepaid_exit).
    fn converted_exits(&self, goal: &Goal, tally: Tally, clock: &Clock) -> Vec<Step> {
        let is_locked_out = self.settings.hops == Hops::Two
            && tally.is_urgent
            && tally.prompt + tally.full == 0
            && (self.is_ledger_unreachable || self.direct_sessions().next().is_none());
        let mut exits: Vec<_> = self.undialled_exits().collect();
        if !is_locked_out || exits.len() < 2 {
            return Vec::new();
        }
        let search = Search { to: goal.to.as_ref(), tally, fees: FEES_PER_PATH, clock };
        exits.retain(|exit| self.is_eligible(exit, None, search) && !self.knows_client(exit));
        let has_unpaid = exits.iter().any(|exit| !self.is_hidden_exit(exit));
        if has_unpaid || !self.may_give_up_prepaid_exit(clock) {
            exits.retain(|exit| !self.is_hidden_exit(exit));
        }
        let has_waited =
            self.cut_off_since.is_some_and(|at| clock.has_reached(at + Liveness::KEEPALIVE));
        if !has_waited && !self.is_ledger_unreachable {
            return Vec::new();
        }
        exits.into_iter().map(|exit| exit.step(None)).collect()
    }

    /// With two hops and only frozen first hops, the exits that could become one since they have seen no destination.
    /// A freeze shows that the user is online, so there is nothing to wait for.
    fn unused_exits(&self, goal: &Goal, tally: Tally, clock: &Clock) -> Vec<Step> {
        if self.settings.hops != Hops::Two
            || !tally.is_urgent
            || !self.has_only_frozen_entrances(clock)
        {
            return Vec::new();
        }
        let search = Search { to: goal.to.as_ref(), tally, fees: FEES_PER_PATH, clock };
        let is_spare = |exit: &&Relay| exit.is_unused && self.is_eligible(exit, None, search);
        self.undialled_exits().filter(is_spare).map(|exit| exit.step(None)).collect()
    }

    /// A prepaid exit loses its channels when it is dialled. Until then, nothing tells a user whose first
    /// hops are blocked for good from one who is offline, or in a partition, and needs those channels.
    ///
    /// So it takes a long wait, and another prepaid exit must remain. A user who has just come back
    /// online first gives her first hops two timeouts.
    fn may_give_up_prepaid_exit(&self, clock: &Clock) -> bool {
        let has_lasted =
            |since: Option<Instant>, time| since.is_some_and(|at| clock.has_reached(at + time));
        self.undialled_exits().filter(|exit| self.is_hidden_exit(exit)).count() > 1
            && has_lasted(self.cut_off_since, PREPAID_EXIT_WAIT)
            && has_lasted(self.awaited_since, 2 * Liveness::MAX_TIMEOUT)
    }

    /// Whether a relay has a session that it may have seen a channel on. If that ended just as the client
    /// dialled, the relay could join the client's address to the channel's destinations.
    fn knows_client(&self, relay: &Relay) -> bool {
        let id = relay.candidate.id;
        self.session_with(id)
            .is_some_and(|session| self.sessions[&session].funded.is_some() || self.is_prepaid(id))
    }

    /// Whether using a relay would take a channel that links two of the client's purses.
    fn costs_a_link(&self, relay: &Relay, is_behind_first_hop: bool) -> bool {
        relay.candidate.is_foreign[usize::from(is_behind_first_hop)] && self.fees_at(relay) > 0
    }

    fn fees_at(&self, relay: &Relay) -> usize {
        usize::from(!self.is_prepaid(relay.candidate.id))
    }

    /// A relay with a poor record is used only when nothing else works.
    fn is_acceptable(&self, relay: &Relay, search: Search) -> bool {
        search.tally.working == 0 || !self.has_poor_record(relay)
    }

    /// Whether a relay can be tried now, behind the relay `first` or else directly.
    fn is_available(&self, relay: &Relay, first: Option<RelayId>, search: Search) -> bool {
        let is_behind_first_hop = first.is_some();
        let Search { tally, clock, .. } = search;
        // An attempt or a connection that is getting nowhere does not bar the other way to the relay.
        let bars = |(&id, session): (&SessionId, &Session)| {
            session.relay == relay.candidate.id
                && match session.connected {
                    _ if !is_behind_first_hop && session.via.is_none() => {
                        !session.is_dead_dial(clock)
                    }
                    // With two hops, a relay's part cannot change while it is playing it.
                    _ if self.settings.hops == Hops::Two
                        && is_behind_first_hop != session.via.is_some() =>
                    {
                        true
                    }
                    Some(_) => !self.needs_another_way(id, tally.is_urgent),
                    None => !self.is_overdue(id, tally.is_urgent, clock),
                }
        };
        !self.sessions.iter().any(bars)
            && !self.awaits_first_hop(relay.candidate.id)
            && self.is_eligible(relay, first, search)
    }

    /// Whether a relay would be available if it had no sessions.
    fn is_eligible(&self, relay: &Relay, first: Option<RelayId>, search: Search) -> bool {
        let clock = search.clock;
        // The first hops that were tried may all be at fault, so a waiting user soon tries one more.
        let has_new_way = relay.reputation.was_out_of_reach()
            && search.tally.is_urgent
            && first.is_some_and(|first| self.session_with(first).is_none());
        let cap = self.backoff_cap(has_new_way || self.fees_at(relay) == 0, search);
        relay.candidate.weight > 0.0
            && !relay.reputation.is_banned(clock)
            && self.is_acceptable(relay, search)
            && (search.tally.working == 0 || !self.costs_a_link(relay, first.is_some()))
            && (first.is_some() || self.may_dial(relay))
            && (first.is_some() || !relay.reputation.is_frozen() || self.needs_frozen_entrance())
            && (relay.reputation.was_out_of_reach()
                && first.is_some_and(|it| self.has_own_tries(it, search))
                || relay.reputation.backoff(Way::of(first)).is_over(clock, cap))
    }

    /// While no path works, a first hop that has answered need not wait for an exit that others could
    /// not reach. Or they could use up the exit's try while it shook hands, and it would be closed as
    /// useless. Its own backoff paces it, until it is a [dead end](Self::is_dead_end) too.
    fn has_own_tries(&self, first: RelayId, search: Search) -> bool {
        search.tally.working == 0
            && self.session_with(first).is_some_and(|id| !self.is_dead_end(id, search))
    }

    fn backoff_cap(&self, is_prepaid: bool, search: Search) -> Duration {
        let Tally { working, is_urgent, .. } = search.tally;
        match (is_prepaid, is_urgent) {
            (true, _) if is_urgent || !search.clock.has_reached(self.hold_down) => {
                2 * Liveness::MIN_TIMEOUT
            }
            (false, true) => Liveness::KEEPALIVE,
            (true, false) if working == 0 => Liveness::KEEPALIVE,
            _ => MAX_BACKOFF_EPOCHS * self.epoch(),
        }
    }

    pub(super) fn is_carrying(&self, id: SessionId) -> bool {
        self.connections_over(id).next().is_some()
    }

    /// Closes the sessions that carry nothing and that the pool would not connect now.
    fn close_surplus(&mut self, goals: &[Goal], clock: &Clock) {
        let standing = &goals[0];
        let mut ids: Vec<_> =
            self.sessions.keys().copied().filter(|&id| self.is_open(id)).collect();
        self.rank(&mut ids, |_| 0);
        for id in ids.into_iter().rev() {
            if !self.is_open(id) || self.is_carrying(id) || self.leads_to_exit(id) {
                continue;
            }
            if self.sessions[&id].is_uploading {
                continue;
            }
            let tally = self.tally(standing, None, clock);
            let good = tally.good;
            let is_standing = self.is_exit(id) && self.relay_of(id).serves(None);
            let idle_until = self.sessions[&id].since + Liveness::KEEPALIVE;
            if self.sessions[&id].via.is_some() && !self.is_exit(id) {
                // Its relay has stopped being an exit, and can be a first hop only once this is closed.
                self.close(id, Closing::Unneeded, clock.now);
            } else if !self.waiters.is_empty() {
                return;
            } else if (self.sessions[&id].is_detour || self.should_lengthen(id, tally, clock))
                && good > 1
                && clock.has_reached(idle_until)
            {
                self.close(id, Closing::Unneeded, clock.now);
            } else if good < standing.wanted {
                continue;
            } else if !self.is_good(id) {
                if self.needed_by_sites_until(id).is_none_or(|until| clock.has_reached(until)) {
                    self.close(id, self.verdict(id), clock.now);
                }
            } else if (!is_standing || good > self.settings.paths.max(2))
                && clock.has_reached(idle_until)
            {
                self.close(id, Closing::Unneeded, clock.now);
            }
        }
    }

    fn consider_discovery(&mut self, standing: &Goal) {
        // A client whose every known relay is blocked cannot ask for more, so it asks before then.
        let has_failed = |relay: &&Relay| {
            relay.reputation.last_failure(Way::Direct).is_some()
                && !self.is_in_use(relay.candidate.id)
        };
        let failed = self.relays.values().filter(has_failed).count();
        if failed > 0 && self.relays.len() - failed <= standing.wanted && self.allowance() > 0 {
            self.discovery = self.discovery.max(Discovery::Buy);
        }
    }
}

impl Relay {
    fn step(&self, via: Option<SessionId>) -> Step {
        Step { relay: self.candidate.id, via, weight: self.candidate.weight }
    }
}
