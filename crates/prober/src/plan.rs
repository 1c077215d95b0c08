//! A prober's timetable for one epoch. It has no sockets or clocks.
//!
//! Each probe is booked at a secret time, drawn from all those at which the link of the prober has
//! room. Long pulls are booked first, and then short probes, each in order of priority. What fits
//! nowhere is left out. Every prober uses the same order, so when all run short they leave out the same
//! relays, and the rest keep their quorums.
//!
//! A short probe that needs most of the link may find it free at no time, though it is mostly idle. It is
//! then *narrowed* to the most room that there is, so that a fast relay gets a lower score and not none.
//!
//! Two probes that overlap at one relay would each read half of its link. That is rare, except in an
//! epoch for which the ledger has ordered pulls. Such an epoch is cut into equal parts: one for each pull,
//! and one for everyone else's short probes.
//!
//! Newcomers' pulls get the time that routine pulls and doubts leave, and at least a third. One pull can make
//! a first score, so every newcomer's first comes before anyone's second, and the slowest relays, which cost
//! least, go first. Pulls that only confirm a rate get the rest.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

use tollgate_protocol::{
    AddressTag, Digest, Draw, Lottery, Params, PrefixGroup, ProbeStatus, ProberId, Rate, Report,
    RosterRelay, ScoreHistory, SecretKey,
};

use crate::short_probe::confirming;
use crate::trace::pull_window;

/// One prober's work in one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Plan {
    /// In order of time.
    pub probes: Vec<PlannedProbe>,
    /// How many relays there was no room for.
    pub left_out: usize,
    /// What it leaves of the link.
    pub spare: SpareRoom,
}

/// What a prober can lend to others' teams.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SpareRoom {
    schedule: LinkSchedule,
    probe_ms: u64,
    pull_ms: u64,
}

impl SpareRoom {
    /// Offers as much of what is `wanted` as is not booked, if that is at least half. It returns how much, and for how long.
    pub fn offer(&self, start_ms: u64, has_pull: bool, wanted: Rate) -> Option<(Rate, Duration)> {
        let LinkSchedule { link, booked, .. } = &self.schedule;
        let length_ms = if has_pull { self.pull_ms } else { self.probe_ms };
        let slots = booked.get(self.slots(start_ms, length_ms))?;
        let room = wanted.min(*link - slots.iter().max().copied().unwrap_or_default());
        if room.0 < wanted.0.div_ceil(2).max(1) {
            return None;
        }
        Some((room, Duration::from_millis(length_ms)))
    }

    /// Books what it has just offered for a pull.
    pub fn book_pull(&mut self, start_ms: u64, room: Rate) {
        let slots = self.slots(start_ms, self.pull_ms);
        for booked in &mut self.schedule.booked[slots] {
            *booked += room;
        }
    }

    fn slots(&self, start_ms: u64, length_ms: u64) -> Range<usize> {
        let LinkSchedule { start_ms: first_ms, booked, .. } = &self.schedule;
        // The lead may have planned a little earlier.
        let slot = |ms: u64| (ms.saturating_sub(*first_ms) / LinkSchedule::SLOT_MS) as usize;
        slot(start_ms)..slot(start_ms.saturating_add(length_ms)).min(booked.len())
    }
}

/// A probe to all the relays in one IP prefix, at once. Times count from the epoch's start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlannedProbe {
    /// Whom to measure. For a narrowed probe, what is expected of each is lowered to fit the room.
    pub relays: Vec<RosterRelay>,
    /// When to open channels and connect.
    pub connect_ms: u64,
    /// When to open a stream to the origin.
    pub open_ms: u64,
    /// When the short probe begins.
    pub start_ms: u64,
    /// Why a long pull follows it, if one does.
    pub pull: Option<PullKind>,
    /// Whether its short probe has less room than the relays need.
    pub is_narrowed: bool,
    /// When it gives its room back, if it need not keep that to its end.
    pub lease_ms: Option<u64>,
    /// How long to stay connected afterwards.
    pub linger_ms: u64,
}

/// Who chose a prober for a long pull.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PullKind {
    /// The draw, since the ledger ordered one.
    Ordered,
    /// The prober's secret [`Lottery`].
    Routine,
}

impl Plan {
    /// When a prober sends its first reports, in the epoch's last fifth. Those are most of its reports, so probers
    /// spread them over most of a minute in 10.
    pub fn first_reports_ms(params: &Params, prober: ProberId) -> u64 {
        /// A short epoch needs all of its last fifth.
        const UNSPREAD_MS: u64 = 6_000;
        let spread_ms = (params.epoch_ms / 10).saturating_sub(UNSPREAD_MS);
        params.epoch_ms - params.epoch_ms / 5 + spread_ms * u64::from(prober.0[0]) / 256
    }

    /// When the last reports of a timely plan are sent: 8 s before the end of 10 minutes. Validators then have the
    /// scores ready when the grace ends. Reports [close](Params::reports_close_lead_ms) soon after.
    pub fn last_reports_ms(params: &Params) -> u64 {
        params.epoch_ms - params.last_reports_lead_ms()
    }

    /// Plans a prober's probes from `now_ms` on, to those of its relays that are `wanted`.
    pub fn new(
        params: &Params,
        draw: &Draw,
        prober: &SecretKey,
        now_ms: u64,
        wanted: impl Fn(&RosterRelay) -> bool,
    ) -> Self {
        Self::around(0..0, params, draw, prober, now_ms, wanted)
    }

    /// The same, in an epoch of which a census takes this part.
    pub fn around(
        census_ms: Range<u64>,
        params: &Params,
        draw: &Draw,
        prober: &SecretKey,
        now_ms: u64,
        wanted: impl Fn(&RosterRelay) -> bool,
    ) -> Self {
        let roster = draw.roster();
        let Some(link) = roster.prober_place(prober.id()).map(|place| roster.probers[place].link)
        else {
            return Self::default();
        };
        let mut assignments = assignments(params, draw, prober, wanted);
        let mut times = Times::new(params, now_ms);
        let mut schedule = LinkSchedule::new(link, times.span.clone());
        schedule.block(census_ms.clone());
        let mut plan = Self::default();

        // A crowd of newcomers must leave room for everyone's quorum, and the reverse.
        let cost = |room: Rate, length_ms| u128::from(room.min(link).0) * u128::from(length_ms);
        let probes_cost = |length_ms| {
            let rooms = assignments.iter().map(|assignment| room(&assignment.relays));
            rooms.map(|room| cost(room, length_ms)).sum::<u128>()
        };
        let pull_ms = times.pull_ms;
        let capacity = schedule.capacity();
        let cost_at = |need, room_of: &dyn Fn(&[RosterRelay]) -> Rate| {
            let pulls = assignments.iter().filter(|assignment| assignment.need() == Some(need));
            pulls.map(|assignment| cost(room_of(&assignment.relays), pull_ms)).sum::<u128>()
        };
        // Pulls are then packed so tightly that one which is faster than its booking would slow the rest.
        let is_launch = cost_at(Need::FirstScore, &room) > capacity;
        let pull_room = if is_launch { room_for_claims } else { room };
        let pulls_cost = |need| cost_at(need, &pull_room);
        if is_launch || probes_cost(times.probe_ms) > capacity / 2 {
            // Most probes are over sooner than is allowed for, and one that is not only delays the next.
            times.probe_ms -= times.latency_ms / 2;
        }
        // Short probes do not pack tightly around pulls, and a quorum matters more than a better score.
        let spare = capacity.saturating_sub(probes_cost(times.probe_ms) / 2 * 3);
        let mut budget = spare.clamp(capacity / 3, capacity / 3 * 2);
        let kept_for_doubts =
            pulls_cost(Need::Doubt).min(budget.saturating_sub(pulls_cost(Need::Routine)) / 3 * 2);
        let mut pulls: Vec<_> = assignments.iter().enumerate().collect();
        pulls.sort_by_key(|(_, assignment)| {
            let is_first = assignment.need() == Some(Need::FirstScore);
            (assignment.need(), is_first.then(|| (assignment.place, pull_room(&assignment.relays))))
        });
        let mut is_booked = vec![false; assignments.len()];
        for (index, assignment) in pulls {
            let Some(kind) = assignment.pull else { continue };
            let kept =
                if assignment.need() == Some(Need::FirstScore) { kept_for_doubts } else { 0 };
            let room = pull_room(&assignment.relays);
            let cost = cost(room, pull_ms);
            if cost + kept <= budget
                && let Some(start_ms) = schedule.book_pull(assignment, room, kind, &times)
            {
                budget -= cost;
                is_booked[index] = true;
                plan.probes.push(assignment.probe(params, &times, link, start_ms, Some(kind)));
            }
        }
        // A short probe's later tries outlast its booking, and would overrun a link that the census fills.
        schedule.block(census_ms.start.saturating_sub(2 * times.probe_ms)..census_ms.start);
        for (assignment, _) in assignments.iter_mut().zip(is_booked).filter(|(_, booked)| !booked) {
            match schedule.book_probe(assignment, &times) {
                Some(start_ms) => {
                    plan.probes.push(assignment.probe(params, &times, link, start_ms, None))
                }
                None => plan.left_out += assignment.relays.len(),
            }
        }
        plan.probes.sort_by_key(|probe| probe.start_ms);
        plan.spare = SpareRoom { schedule, probe_ms: times.probe_ms, pull_ms };
        plan
    }
}

impl PlannedProbe {
    /// How much of the prober's link it has, if it is narrowed.
    pub fn narrowed_to(&self) -> Option<Rate> {
        self.is_narrowed.then(|| room(&self.relays))
    }

    /// Expects as much of a narrowed probe's relays as fits in a team's `links`, given the roster's entries for them.
    pub fn widen(&mut self, listed: &[RosterRelay], links: Rate) {
        self.relays = listed.to_vec();
        self.is_narrowed = room(listed) > links;
        if self.is_narrowed {
            narrow(&mut self.relays, links);
        }
    }

    /// What to report, given what was read. A narrowed probe that filled its room is a floor, and no failure.
    pub fn report(&self, read: Report) -> Report {
        let relay = self.relays.iter().find(|relay| relay.id == read.relay);
        if self.is_narrowed && relay.is_some_and(|relay| read.bps >= confirming(relay.expected)) {
            return Report { status: ProbeStatus::ProberLimited, ..read };
        }
        read
    }
}

/// How much of a prober's link these relays need: a little more than is expected of them.
pub(crate) fn room(relays: &[RosterRelay]) -> Rate {
    let expected = expected(relays);
    expected.saturating_add(Rate(expected.0 / 8))
}

/// The same, if those that have never been measured give all that a pull asks of them.
fn room_for_claims(relays: &[RosterRelay]) -> Rate {
    let mut relays = relays.to_vec();
    for relay in relays.iter_mut().filter(|relay| relay.expected == RosterRelay::FIRST_GUESS) {
        relay.expected = relay.ceiling().min(relay.claim);
    }
    room(&relays)
}

/// Expects only so much of these relays that they need this [`room`].
fn narrow(relays: &mut [RosterRelay], room: Rate) {
    let whole = expected(&*relays);
    for relay in relays {
        relay.expected = relay.expected.part(Rate(room.0 / 9 * 8), whole);
    }
}

fn expected<'a>(relays: impl IntoIterator<Item = &'a RosterRelay>) -> Rate {
    relays.into_iter().map(|relay| relay.expected).fold(Rate::ZERO, Rate::saturating_add)
}

/// How long to wait between opening a stream and fetching on it. A busy relay gives its link to a new
/// connection's first download if that comes after a pause of over 2 s.
pub(crate) fn pause_ms(params: &Params) -> u64 {
    match params.epoch_ms / 10 {
        // Such short epochs have no room for a pause. A probe of a busy relay claims priority instead.
        ..1_600 => 0,
        tenth => tenth.clamp(2_500, 4_000),
    }
}

/// The lengths that a plan is made of, in milliseconds.
struct Times {
    /// When fetches may happen in an epoch that began on time.
    whole: Range<u64>,
    /// What is left of that.
    span: Range<u64>,
    /// The earliest time to connect.
    connect_ms: u64,
    latency_ms: u64,
    probe_ms: u64,
    /// With its short probe.
    pull_ms: u64,
    /// For how long a relay can put a pull off, by meeting each timeout just in time. A routine pull leaves that much of the
    /// epoch, since one that is skipped is not ordered again.
    stalling_ms: u64,
}

impl Times {
    fn new(params: &Params, now_ms: u64) -> Self {
        // What a few round trips take. Tests' short epochs have no long paths.
        let latency_ms = (params.epoch_ms / 40).min(1_300);
        // Connecting, opening a stream to the origin, and pausing.
        let lead_ms = 2 * latency_ms + pause_ms(params);
        let mut end_ms = params.epoch_ms - (params.epoch_ms / 20).min(1_000);
        // After an outage there may be no time to spare.
        if now_ms < params.epoch_ms / 2 {
            end_ms = end_ms.min(Plan::last_reports_ms(params) - params.epoch_ms / 200);
        }
        let probe_ms = params.probe_ms + latency_ms;
        Self {
            whole: params.grace_ms + lead_ms..end_ms,
            span: now_ms + lead_ms..end_ms,
            connect_ms: now_ms,
            latency_ms,
            probe_ms,
            pull_ms: probe_ms + pull_window(params).as_millis() as u64,
            stalling_ms: (params.epoch_ms / 10).min(60_000),
        }
    }
}

/// What a pull is for, most pressing first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Routine,
    FirstScore,
    /// A rate may have changed.
    Doubt,
    /// The newest pull agrees with the rate, so the ledger has ordered under three.
    Confirmation,
}

/// A group that the prober is drawn for.
struct Assignment<'a> {
    group: &'a PrefixGroup,
    /// The prober's place in its committee.
    place: usize,
    relays: Vec<RosterRelay>,
    pull: Option<PullKind>,
    is_narrowed: bool,
    /// Random, and the same for every prober. It breaks ties, and orders the parts of an epoch.
    public_random: u64,
    /// Random, and this prober's secret: for when it starts, connects and leaves.
    secret_random: [u64; 3],
}

fn assignments<'a>(
    params: &Params,
    draw: &'a Draw,
    prober: &SecretKey,
    wanted: impl Fn(&RosterRelay) -> bool,
) -> Vec<Assignment<'a>> {
    let lottery = Lottery::enter(prober, draw.randomness());
    let secret = Digest(prober.derive("tollgate/visits/1", &draw.randomness()));
    let roll = |seed: Digest, tag: AddressTag, which: u8| {
        u64::from_le_bytes(Digest::of("tollgate/visit/2", &(seed, tag, which)).prefix())
    };
    let mut assignments = Vec::new();
    for (group, place) in draw.duties(prober.id()) {
        let members = draw.members(group).copied();
        let relays: Vec<_> = members.filter(|relay| !relay.barred && wanted(relay)).collect();
        let pull = if group.orders_pull(place) {
            Some(PullKind::Ordered)
        } else {
            (group.pulls == 0 && lottery.picks(params, group)).then_some(PullKind::Routine)
        };
        if !relays.is_empty() {
            let public_random = roll(draw.randomness(), group.tag, 0);
            let secret_random = [0, 1, 2].map(|which| roll(secret, group.tag, which));
            assignments.push(Assignment {
                group,
                place,
                relays,
                pull,
                is_narrowed: false,
                public_random,
                secret_random,
            });
        }
    }
    assignments.sort_by_cached_key(|assignment| {
        // Routine pulls are few, and a flood of newcomers must not be able to stop them.
        let is_routine = assignment.pull == Some(PullKind::Routine);
        Reverse((
            is_routine,
            assignment.relays.iter().map(|relay| relay.priority).max(),
            assignment.public_random,
        ))
    });
    assignments
}

impl Assignment<'_> {
    fn need(&self) -> Option<Need> {
        Some(match self.pull? {
            PullKind::Routine => Need::Routine,
            _ if self.relays.iter().all(|relay| relay.newcomer) => Need::FirstScore,
            _ if usize::from(self.group.pulls) > ScoreHistory::PULLS / 2 => Need::Doubt,
            PullKind::Ordered => Need::Confirmation,
        })
    }

    /// Expects only so much of the relays that they need no more than this [`room`].
    fn narrow(&mut self, room: Rate) {
        self.is_narrowed = true;
        narrow(&mut self.relays, room);
    }

    /// The part of the epoch for the pull from this place, or past those, for short probes. The parts'
    /// order differs between groups, so that a prober's work is spread over the epoch.
    fn part(&self, times: &Times, index: usize) -> Range<u64> {
        if self.group.pulls == 0 {
            return times.span.clone();
        }
        let parts = u64::from(self.group.pulls) + 1;
        let length_ms = times.whole.end.saturating_sub(times.whole.start) / parts;
        let start_ms =
            times.whole.start + (self.public_random % parts + index as u64) % parts * length_ms;
        start_ms..start_ms + length_ms
    }

    fn probe(
        &self,
        params: &Params,
        times: &Times,
        link: Rate,
        start_ms: u64,
        pull: Option<PullKind>,
    ) -> PlannedProbe {
        // Some users fetch as soon as they arrive, and most have been there a while.
        let spare_ms = start_ms - times.span.start;
        // A fetch of a fixed size overruns only by going slower than it was booked for. If it is a small
        // part of the link, making others wait for it would waste more than it takes.
        let is_small = room(&self.relays).0 < link.0 / 2;
        PlannedProbe {
            relays: self.relays.clone(),
            is_narrowed: self.is_narrowed,
            lease_ms: (is_small && pull.is_none()).then_some(times.probe_ms),
            connect_ms: times.connect_ms + self.secret_random[1] % (spare_ms + 1),
            open_ms: start_ms - pause_ms(params) - times.latency_ms,
            start_ms,
            pull,
            linger_ms: self.secret_random[2] % (params.epoch_ms / 3),
        }
    }
}

/// How much of the link is booked in each slot of the span.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct LinkSchedule {
    link: Rate,
    start_ms: u64,
    booked: Vec<Rate>,
}

impl LinkSchedule {
    const SLOT_MS: u64 = 100;

    fn new(link: Rate, span: Range<u64>) -> Self {
        let slots = span.end.saturating_sub(span.start) / Self::SLOT_MS;
        Self { link, start_ms: span.start, booked: vec![Rate::ZERO; slots as usize] }
    }

    /// Books the whole link for a while.
    fn block(&mut self, span: Range<u64>) {
        let slot = |ms: u64| ms.saturating_sub(self.start_ms).div_ceil(Self::SLOT_MS) as usize;
        for booked in self.booked.iter_mut().take(slot(span.end)).skip(slot(span.start)) {
            *booked = self.link;
        }
    }

    /// The link's rate times the span's milliseconds.
    fn capacity(&self) -> u128 {
        u128::from(self.link.0) * u128::from(Self::SLOT_MS) * self.booked.len() as u128
    }

    fn book_pull(
        &mut self,
        assignment: &Assignment,
        room: Rate,
        kind: PullKind,
        times: &Times,
    ) -> Option<u64> {
        if kind == PullKind::Ordered {
            let part = assignment.part(times, assignment.place);
            return self.book(assignment, room, times.pull_ms, part, true);
        }
        let Range { start, end } = times.span;
        [end.saturating_sub(times.stalling_ms), end]
            .into_iter()
            .find_map(|end| self.book(assignment, room, times.pull_ms, start..end, false))
    }

    /// Books a short probe, and narrows it if it must.
    fn book_probe(&mut self, assignment: &mut Assignment, times: &Times) -> Option<u64> {
        let own_part = assignment.part(times, assignment.group.pulls.into());
        for part in [own_part, times.span.clone()] {
            if let Some(start_ms) =
                self.book(assignment, room(&assignment.relays), times.probe_ms, part, false)
            {
                return Some(start_ms);
            }
        }
        // Pulls leave this much. With less the prober has run short, and would read everyone low.
        let least = Rate(self.link.0 / 3);
        if room(&assignment.relays) <= least {
            return None;
        }
        assignment.narrow(self.most_room(times.probe_ms).filter(|&most| most >= least)?);
        self.book(assignment, room(&assignment.relays), times.probe_ms, times.span.clone(), false)
    }

    /// The most of the link that is free for so long at a stretch.
    fn most_room(&self, length_ms: u64) -> Option<Rate> {
        let stretches = self.booked.windows(Self::slots(length_ms));
        Some(self.link - *stretches.filter_map(|slots| slots.iter().max()).min()?)
    }

    fn slots(length_ms: u64) -> usize {
        (length_ms / Self::SLOT_MS).max(1) as usize
    }

    /// Books a probe within a part of the epoch, and returns when it starts. `aligned` probes start at
    /// multiples of their length, so that a crowd of them leaves no gaps.
    fn book(
        &mut self,
        assignment: &Assignment,
        room: Rate,
        length_ms: u64,
        part: Range<u64>,
        aligned: bool,
    ) -> Option<u64> {
        let room = room.min(self.link);
        let length = Self::slots(length_ms);
        let first = (part.start.saturating_sub(self.start_ms) / Self::SLOT_MS) as usize;
        let end = part.end.saturating_sub(self.start_ms).div_ceil(Self::SLOT_MS) as usize;
        let part = self.booked.get(first..end.min(self.booked.len()))?;

        let mut starts = Vec::new();
        let mut free_run = 0;
        for (slot, &booked) in (first..).zip(part) {
            free_run = if booked <= self.link - room { free_run + 1 } else { 0 };
            if free_run >= length && (!aligned || (slot + 1 - first).is_multiple_of(length)) {
                starts.push(slot + 1 - length);
            }
        }
        let start = starts[assignment.secret_random[0].checked_rem(starts.len() as u64)? as usize];
        for booked in &mut self.booked[start..start + length] {
            *booked += room;
        }
        Some(self.start_ms + start as u64 * Self::SLOT_MS)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Amount, Epoch, RelayId, Roster, RosterProber};

    use super::*;

    const PARAMS: fn() -> Params = || Params::for_epoch_ms(60_000);

    fn key(prober: u8) -> SecretKey {
        SecretKey::from_seed([prober; 32])
    }

    /// Nine probers, so that each is drawn for every one of these relays of 20 Mbps.
    fn draw(relays: u8, pulls: u8, prober_mbps: u64) -> Draw {
        let relay = |id| RosterRelay {
            pulls,
            priority: u32::from(id % 2),
            ..RosterRelay::new(RelayId([id; 32]), Rate::mbps(20), AddressTag([id; 16]))
        };
        let prober = |id| RosterProber::new(key(id).id(), Amount(1), Rate::mbps(prober_mbps));
        let mut probers: Vec<_> = (0..9).map(prober).collect();
        probers.sort_by_key(|prober| prober.id);
        let roster = Roster { epoch: Epoch(1), relays: (0..relays).map(relay).collect(), probers };
        Draw::new(&PARAMS(), roster, Digest([3; 32]))
    }

    fn plan(draw: &Draw, prober: u8) -> Plan {
        Plan::new(&PARAMS(), draw, &key(prober), 1_000, |_| true)
    }

    fn all_probes(draw: &Draw) -> Vec<PlannedProbe> {
        (0..9).flat_map(|prober| plan(draw, prober).probes).collect()
    }

    fn busy(probe: &PlannedProbe) -> Range<u64> {
        let times = Times::new(&PARAMS(), 0);
        let length_ms = if probe.pull.is_some() { times.pull_ms } else { times.probe_ms };
        probe.start_ms..probe.start_ms + length_ms - LinkSchedule::SLOT_MS
    }

    #[test]
    fn a_prober_never_overbooks_its_link_and_pauses_before_each_probe() {
        let plan = plan(&draw(30, 3, 50), 0);
        for probe in &plan.probes {
            let during = plan.probes.iter().filter(|other| busy(other).contains(&probe.start_ms));
            assert!(during.map(|other| room(&other.relays)).sum::<Rate>() <= Rate::mbps(50));
            assert!(probe.connect_ms < probe.open_ms && probe.open_ms + 2_500 < probe.start_ms);
            assert!(busy(probe).end < 60_000);
        }
    }

    #[test]
    fn a_prober_that_runs_short_leaves_out_the_lowest_priority() {
        let plan = plan(&draw(120, 0, 50), 0);
        assert!(plan.left_out > 0 && plan.left_out + plan.probes.len() == 120);
        assert_eq!(plan.probes.iter().filter(|probe| probe.relays[0].priority == 1).count(), 60);
    }

    #[test]
    fn ordered_pulls_overlap_neither_each_other_nor_any_short_probe() {
        let probes = all_probes(&draw(50, 3, 10_000));
        let pulls: Vec<_> = probes.iter().filter(|probe| probe.pull.is_some()).collect();
        assert_eq!(pulls.len(), 3 * 50);
        for pull in pulls {
            let inside = pull.start_ms + 2 * LinkSchedule::SLOT_MS
                ..busy(pull).end - 2 * LinkSchedule::SLOT_MS;
            let overlaps = |probe: &&PlannedProbe| {
                busy(probe).start < inside.end && inside.start < busy(probe).end
            };
            let same_relay = probes.iter().filter(|probe| probe.relays == pull.relays);
            assert_eq!(same_relay.filter(overlaps).count(), 1);
        }
    }

    #[test]
    fn otherwise_probes_fall_evenly_over_the_epoch_and_few_are_pulls() {
        let probes = all_probes(&draw(250, 0, 10_000));
        let mut fifths = [0; 5];
        for probe in &probes {
            fifths[(probe.start_ms as usize - 7_600) / 10_000] += 1;
        }
        assert!(fifths.iter().all(|count| (380..520).contains(count)), "{fifths:?}");
        let pulls = probes.iter().filter(|probe| probe.pull == Some(PullKind::Routine)).count();
        assert!((4..20).contains(&pulls), "{pulls} of 250, where a 24th is due");
    }

    #[test]
    fn with_forty_thousand_relays_probers_of_300_and_1000_mbps_leave_out_under_one_in_fifty() {
        // Ten quantiles of a lognormal with median 70 and sigma 0.9. One relay in 120 is new.
        const MBPS: [u64; 10] = [20, 28, 38, 49, 63, 78, 99, 128, 178, 370];
        let params = Params::for_epoch_ms(600_000);
        let relay = |index: u128| {
            let id = RelayId(std::array::from_fn(|place| index.to_be_bytes()[place % 16]));
            let claim = Rate::mbps(MBPS[index as usize / 120 % 10]);
            let relay = RosterRelay::new(id, claim, AddressTag(index.to_be_bytes()));
            RosterRelay { pulls: if index.is_multiple_of(120) { 3 } else { 0 }, ..relay }
        };
        let key = |index: u64| SecretKey::from_seed(Digest::of("prober", &index).0);
        let link = |index: u64| Rate::mbps([300, 1000][index as usize % 2]);
        let prober = |index| RosterProber::new(key(index).id(), Amount(1), link(index));
        let mut probers: Vec<_> = (0..400).map(prober).collect();
        probers.sort_by_key(|prober| prober.id);
        let roster = Roster { epoch: Epoch(1), relays: (0..40_000).map(relay).collect(), probers };
        let draw = Draw::new(&params, roster, Digest([3; 32]));
        for index in 0..8 {
            let plan = Plan::new(&params, &draw, &key(index), 2_000, |_| true);
            assert!(50 * plan.left_out < plan.probes.len(), "{}", plan.left_out);
        }
    }

    /// The epochs, of 10, in which a relay of 1 Gbps that has earned least is probed by too few, and the
    /// least that a majority books for it otherwise. There are 20 probers.
    fn gigabit_relay(epoch_ms: u64, others: u128, links: [u64; 2], pulls: u8) -> (usize, Rate) {
        const MBPS: [u64; 10] = [20, 28, 38, 49, 63, 78, 99, 128, 178, 370];
        let params = Params::for_epoch_ms(epoch_ms);
        let relay = |index: u128| {
            let id = RelayId(std::array::from_fn(|place| index.to_be_bytes()[place % 16]));
            let claim = Rate::mbps(if index == 0 { 1000 } else { MBPS[index as usize % 10] });
            let relay = RosterRelay::new(id, claim, AddressTag(index.to_be_bytes()));
            let pulls = if index == 0 { 0 } else { pulls };
            RosterRelay { newcomer: false, pulls, priority: (index > 0).into(), ..relay }
        };
        let link = |id: u8| Rate::mbps(links[usize::from(id) % 2]);
        let prober = |id| RosterProber::new(key(id).id(), Amount(1), link(id));
        let mut probers: Vec<_> = (0..20).map(prober).collect();
        probers.sort_by_key(|prober| prober.id);
        let roster = Roster { epoch: Epoch(1), relays: (0..=others).map(relay).collect(), probers };
        let mut majorities = Vec::new();
        for epoch in 0..10 {
            let draw = Draw::new(&params, roster.clone(), Digest([epoch; 32]));
            let plans = (0..20).map(|id| Plan::new(&params, &draw, &key(id), 3_000, |_| true));
            let probed = plans.flat_map(|plan| plan.probes).map(|probe| probe.relays[0]);
            let mut booked: Vec<_> = probed.filter(|probed| probed.id == relay(0).id).collect();
            booked.sort_by_key(|relay| Reverse(relay.expected));
            majorities.push(booked.get(4).map(|relay| relay.expected));
        }
        let lowest = majorities.iter().flatten().min().copied().unwrap_or_default();
        (majorities.iter().filter(|majority| majority.is_none()).count(), lowest)
    }

    #[test]
    fn a_relay_as_fast_as_its_probers_keeps_its_quorum_though_it_is_booked_last() {
        let surge = gigabit_relay(60_000, 270, [1000, 1000], 0);
        let driftway = gigabit_relay(600_000, 2_000, [300, 1000], 0);
        let after_a_launch = gigabit_relay(600_000, 2_000, [300, 1000], 3);
        assert!(surge.0 == 0 && surge.1 > Rate::mbps(700), "{surge:?}");
        assert!(driftway.0 == 0 && driftway.1 > Rate::mbps(700), "{driftway:?}");
        assert_eq!(after_a_launch.0, 0);
    }

    #[test]
    fn a_narrowed_probe_fits_the_link_and_is_reported_as_a_floor_if_it_fills_its_room() {
        let mut roster = draw(70, 0, 100).roster().clone();
        for relay in &mut roster.relays[1..] {
            relay.priority = 1;
        }
        roster.relays[0].expected = Rate::mbps(100);
        let plan = plan(&Draw::new(&PARAMS(), roster, Digest([3; 32])), 0);
        let probe = plan.probes.iter().find(|probe| probe.is_narrowed).unwrap();
        let during = plan.probes.iter().filter(|other| busy(other).contains(&probe.start_ms));
        assert!(during.map(|other| room(&other.relays)).sum::<Rate>() <= Rate::mbps(100));
        let RosterRelay { id: relay, expected, .. } = probe.relays[0];
        let status = |bps| {
            probe
                .report(Report { relay, bps, status: ProbeStatus::Measured, pull_bps: None })
                .status
        };
        assert_eq!(status(expected), ProbeStatus::ProberLimited);
        assert_eq!(status(Rate(expected.0 / 2)), ProbeStatus::Measured);
    }

    /// 300 s epochs, and a hundred relays for each prober of 150 Mbps. One in ten claims 250 Mbps.
    fn launch(is_new: impl Fn(u128) -> bool) -> Vec<Plan> {
        const MBPS: [u64; 10] = [5, 5, 7, 8, 10, 12, 14, 17, 26, 250];
        let params = Params::for_epoch_ms(300_000);
        let relay = |index: u128| {
            let id = RelayId(std::array::from_fn(|place| index.to_be_bytes()[place % 16]));
            let claim = Rate::mbps(MBPS[index as usize / 30 % 10]);
            let relay = RosterRelay::new(id, claim, AddressTag(index.to_be_bytes()));
            let newcomer = is_new(index);
            let believed = Rate::mbps(if newcomer { 50 } else { 13 });
            let expected = if claim > Rate::mbps(50) { believed } else { claim };
            RosterRelay { expected, newcomer, pulls: 3, priority: (!newcomer).into(), ..relay }
        };
        let prober = |id| RosterProber::new(key(id).id(), Amount(1), Rate::mbps(150));
        let mut probers: Vec<_> = (0..30).map(prober).collect();
        probers.sort_by_key(|prober| prober.id);
        let roster = Roster { epoch: Epoch(1), relays: (0..3_000).map(relay).collect(), probers };
        let draw = Draw::new(&params, roster, Digest([3; 32]));
        (0..30).map(|id| Plan::new(&params, &draw, &key(id), 8_000, |_| true)).collect()
    }

    fn newcomers_pulls(plans: &[Plan]) -> Vec<&PlannedProbe> {
        let probes = plans.iter().flat_map(|plan| &plan.probes);
        probes.filter(|probe| probe.pull.is_some() && probe.relays[0].newcomer).collect()
    }

    #[test]
    fn a_few_newcomers_get_whole_pulls_though_everyone_else_is_waiting_for_some() {
        let plans = launch(|index| index % 30 == 0);
        let pulls = newcomers_pulls(&plans);
        assert!(pulls.len() > 270, "{}", pulls.len());
    }

    #[test]
    fn when_every_relay_is_waiting_for_pulls_none_loses_its_quorum() {
        let plans = launch(|_| false);
        let pulls = plans.iter().flat_map(|plan| &plan.probes).filter(|probe| probe.pull.is_some());
        assert!(pulls.count() > 1_000);
        assert_eq!(plans.iter().map(|plan| plan.left_out).sum::<usize>(), 0);
    }

    #[test]
    fn a_prober_lends_only_what_its_own_probes_leave_and_only_a_booked_pull_keeps_out_other_loans()
    {
        let mut plan = plan(&draw(1, 0, 50), 0);
        let start_ms = plan.probes[0].start_ms;
        let lend = |mbps| plan.spare.offer(start_ms, false, Rate::mbps(mbps)).map(|(room, _)| room);
        assert_eq!(
            [60, 20, 20, 40].map(lend),
            [None, Some(Rate::mbps(20)), Some(Rate::mbps(20)), Some(Rate(27_500_000))]
        );
        assert_eq!(plan.spare.offer(u64::MAX, true, Rate::mbps(1)), None);
        plan.spare.book_pull(start_ms, Rate::mbps(20));
        assert_eq!(plan.spare.offer(start_ms, true, Rate::mbps(20)), None);
    }

    #[test]
    fn an_epoch_that_is_over_has_room_for_nobody() {
        assert_eq!(Plan::new(&PARAMS(), &draw(3, 3, 100), &key(0), 70_000, |_| true).left_out, 3);
    }
}
