//! Taking turns, with a head start for whoever has just begun. It has no clock and no tasks.
//!
//! A probe that only got what users leave would score the busiest honest relays lowest, and a relay
//! cannot be told which channel is a probe. So any young lane that becomes busy after a pause joins a
//! line, and the *head* of the line may burst for a few seconds. Meanwhile the *others* keep a
//! twentieth of the link, in turns, and the first few kilobytes after any pause wait for nobody.
//!
//! Heavy users move most of the bytes. If they queued too, the line on a full link would never end,
//! so a lane that has carried more than any probe or audit does just takes its turn with the others.
//!
//! Priority alone would do nothing when the true link is slower than the limit, for then the queue
//! is in the modem and not here. So the others are also held back, by four times what the head is
//! moving. A head that can use the room grows into it, until the others are down to their share;
//! one that is slow for its own reasons costs them little.
//!
//! When the link is found to be overfull, everything also keeps under a [`Ceiling`], except a head
//! that is new enough to be a probe, and the few kilobytes that bring a fresh lane into the line. So
//! a low one, whoever brought it about, cannot lower a probe. The exemption is that lane's alone: a
//! socket that is full looks like a pause, so on such a link nearly every lane is light.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::Rate;
use tollgate_tunnel::{Advice, Loss};

use super::Pace;
use super::ceiling::Ceiling;
use super::gauge::{Gauge, Peak};
use crate::bucket::Bucket;

/// A lane that takes this long to use a turn has paused.
const PAUSE: Duration = Duration::from_millis(500);
/// Until it has had this much since its pause, a lane is light, and not yet busy.
const LIGHT_BYTES: f64 = 32_768.0;
/// In its place while a lane's light bytes ignore a ceiling. Several lanes may be sending them at once.
const EXEMPT_LIGHT_BYTES: f64 = 8192.0;
/// A lane is young until it has carried this much, which is more than any audit takes.
const YOUNG_LINK_SECONDS: f64 = 12.0;
/// Lanes that have carried under this many times a fresh one's bytes stand in the order of their coming.
const EQUAL_RANK: f64 = 4.0;
/// For this long after it has ceased to be fresh, a lane may still be a probe.
const NEW: Duration = Duration::from_secs(10);
/// A head that has asked for nothing for this long changes places with the next.
const HANDOVER: Duration = Duration::from_millis(200);
/// Longer than any one of a probe's fetches.
const BURST: Duration = Duration::from_secs(4);
const BURST_LINK_SECONDS: f64 = 3.0;
/// A head that has not reached this share of the link by this time gives way to the next.
const SLOW_HEAD_SHARE: f64 = 0.25;
const SLOW_HEAD_AFTER: Duration = Duration::from_millis(1200);
const OTHERS_SHARE: f64 = 0.05;
/// The room made for a new channel before it has shown any speed. Behind a full queue it never could.
const STARTING_ROOM: f64 = 0.6;
const SQUEEZE_GAIN: f64 = 4.0;
/// The link's time that one turn takes, unless that would make a round longer than `ROUND_SECONDS`.
const TURN_SECONDS: f64 = 0.004;
const ROUND_SECONDS: f64 = 0.3;
/// A round while the others are squeezed. A connection's streams share its turns, and with a packet
/// only now and then, each that is lost waits for a timeout.
const SQUEEZED_ROUND_SECONDS: f64 = 0.08;
const MIN_TURN_BYTES: f64 = 512.0;
const MAX_TURN_BYTES: f64 = 1_048_576.0;
/// How late a timer may be without the link going unused.
const SLACK_SECONDS: f64 = 0.02;
/// The others' allowance returns as a burst fades, so it is looked at this often.
const SOON: Duration = Duration::from_millis(20);
/// The share of its link at which a relay sends newcomers elsewhere.
const CROWDED_SHARE: f64 = 0.85;
/// What a head leaves of the ceiling.
const LEAST_SHARE: f64 = 0.125;
/// As a share of what the link was thought to be.
const LOWEST_CEILING: f64 = 0.05;
/// The share of its score that a relay keeps to while pay is waiting for cap.
const CATCH_UP_SHARE: f64 = 0.9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct LaneId(u64);

#[derive(Debug)]
pub(super) struct FairShare {
    pace: Pace,
    joined: u64,
    lanes: HashMap<LaneId, Lane>,
    /// The head, and those that may burst after it. Those that had carried least stand first.
    line: VecDeque<LaneId>,
    /// Who is asking for a turn.
    light: VecDeque<LaneId>,
    busy: VecDeque<LaneId>,
    link: Bucket,
    others: Bucket,
    /// What the ceiling leaves for every lane that is bound by it, light or busy.
    bound: Bucket,
    ceiling: Ceiling,
    head_speed: Gauge,
    others_speed: Gauge,
    load: Gauge,
    peak: Peak,
}

#[derive(Debug)]
struct Lane {
    /// All that it has been granted. A channel that has been here before is not young.
    carried: f64,
    /// That, when it last joined the line. What it gets while it waits must not send it further back.
    rank: f64,
    /// When it got its last turn, unless it has asked again.
    served: Option<Instant>,
    /// Granted since its pause, until it joins the line.
    light_bytes: Option<f64>,
    /// When it ceased to be [fresh](FairShare::fresh_bytes).
    grown: Option<Instant>,
    /// When it came to the head of the line, and what it has had there.
    burst: Option<(Instant, f64)>,
}

impl Lane {
    fn has_paused(&self, now: Instant) -> bool {
        self.served.is_some_and(|served| now >= served + PAUSE)
    }

    fn may_be_a_probe(&self, now: Instant) -> bool {
        self.grown.is_none_or(|at| now < at + NEW)
    }
}

impl FairShare {
    pub fn new(limit: Rate, now: Instant) -> Self {
        let speed = bytes_a_second(limit);
        let link = Bucket::full(speed, speed * SLACK_SECONDS, now);
        Self {
            pace: Pace { limit, score: None, is_over_cap: false },
            joined: 0,
            lanes: HashMap::new(),
            line: VecDeque::new(),
            light: VecDeque::new(),
            busy: VecDeque::new(),
            link,
            others: link,
            bound: link,
            ceiling: Ceiling::new(now),
            head_speed: Gauge::new(Duration::from_millis(150), now),
            others_speed: Gauge::new(Duration::from_millis(150), now),
            load: Gauge::new(Duration::from_secs(10), now),
            peak: Peak::new(now),
        }
    }

    pub fn set_pace(&mut self, pace: Pace) {
        self.pace = pace;
    }

    pub fn handle_loss(&mut self, loss: Loss) -> Advice {
        self.ceiling.handle_loss(loss);
        let ceiling = Some(self.ceiling.speed()).filter(|it| it.is_finite());
        let ceiling = ceiling.map(|speed| Rate((8.0 * speed) as u64));
        Advice { is_overfull: self.ceiling.is_overfull(), ceiling }
    }

    pub fn join(&mut self, is_new: bool) -> LaneId {
        self.joined += 1;
        let carried = if is_new { 0.0 } else { f64::INFINITY };
        let lane = Lane {
            carried,
            rank: carried,
            served: None,
            light_bytes: Some(0.0),
            grown: None,
            burst: None,
        };
        self.lanes.insert(LaneId(self.joined), lane);
        LaneId(self.joined)
    }

    pub fn leave(&mut self, id: LaneId) {
        self.lanes.remove(&id);
        for queue in [&mut self.line, &mut self.light, &mut self.busy] {
            queue.retain(|other| *other != id);
        }
    }

    /// A lane has used its turn and wants another. It does not ask again before it has had it.
    pub fn handle_request(&mut self, id: LaneId, now: Instant) {
        let fresh_bytes = self.fresh_bytes();
        let Some(lane) = self.lanes.get_mut(&id) else { return };
        if lane.has_paused(now) {
            (lane.light_bytes, lane.burst) = (Some(0.0), None);
            self.line.retain(|other| *other != id);
        }
        lane.served = None;
        let is_exempt = lane.carried < fresh_bytes && self.ceiling.speed().is_finite();
        let most = if is_exempt { EXEMPT_LIGHT_BYTES } else { LIGHT_BYTES };
        if lane.light_bytes.take_if(|bytes| *bytes >= most).is_none() {
            let queue = if lane.light_bytes.is_some() { &mut self.light } else { &mut self.busy };
            return queue.push_back(id);
        }
        let (carried, rank) = (lane.carried, lane.carried.max(EQUAL_RANK * fresh_bytes));
        lane.rank = rank;
        if carried < YOUNG_LINK_SECONDS * self.link_speed() {
            let is_ahead = |other: &&LaneId| {
                self.lanes[other].burst.is_some() || self.lanes[other].rank <= rank
            };
            self.line.insert(self.line.iter().take_while(is_ahead).count(), id);
        }
        self.busy.push_back(id);
    }

    /// The next turn, if one is due.
    pub fn poll_grant(&mut self, now: Instant) -> Option<(LaneId, usize)> {
        let limit = bytes_a_second(self.pace.limit);
        self.ceiling.advance(LOWEST_CEILING * self.link_speed(), limit, now);
        let (head, link, ceiling) = (self.head(now), self.usable_speed(), self.ceiling.speed());
        let exempt = head.filter(|head| self.lanes[head].may_be_a_probe(now));
        let room = (ceiling - self.head_speed.speed(now)).max(LEAST_SHARE * ceiling);
        let allowed = self.others_allowance(now).min(room);
        let bound = limit.min(if exempt.is_some() { room } else { ceiling });
        self.link.resize(limit, limit * SLACK_SECONDS, now);
        self.bound.resize(bound, bound * SLACK_SECONDS, now);
        self.others.resize(allowed, allowed * SLACK_SECONDS, now);
        if !self.link.is_open(now) {
            return None;
        }
        let (has_room, fresh_bytes) = (self.bound.is_open(now), self.fresh_bytes());
        let other = self.busy.iter().position(|id| Some(*id) != head);
        let other = other.filter(|_| has_room && self.others.is_open(now));
        let is_owed = other.is_some() && self.others_speed.speed(now) < self.others_due(link);
        let light =
            self.light.iter().position(|id| has_room || self.lanes[id].carried < fresh_bytes);
        let head_place = head
            .filter(|_| !is_owed && (has_room || exempt.is_some()))
            .and_then(|head| self.busy.iter().position(|id| *id == head));
        let (id, bytes) = if !is_owed && let Some(place) = light {
            let id = self.light.remove(place)?;
            (id, self.turn(if has_room { link.min(bound) } else { link }, self.light.len()))
        } else if let Some(place) = head_place {
            let bytes = self.turn(link, 0);
            self.head_speed.add(bytes, now);
            (self.busy.remove(place)?, bytes)
        } else {
            let bytes = self.turn(allowed, self.busy.len());
            let id = self.busy.remove(other?)?;
            self.others.charge(bytes);
            self.others_speed.add(bytes, now);
            (id, bytes)
        };
        let lane = self.lanes.get_mut(&id)?;
        lane.served = Some(now);
        let burst = lane.burst.as_mut().filter(|_| Some(id) == head).map(|(_, had)| had);
        burst.or(lane.light_bytes.as_mut()).into_iter().for_each(|had| *had += bytes);
        lane.carried += bytes;
        lane.grown = lane.grown.or((lane.carried >= fresh_bytes).then_some(now));
        self.load.add(bytes, now);
        self.link.charge(bytes);
        if has_room && exempt != Some(id) {
            self.bound.charge(bytes);
        }
        self.peak.add(bytes, now);
        self.ceiling.handle_grant(bytes);
        Some((id, bytes as usize))
    }

    /// How long until [`Self::poll_grant`] is worth calling again, if anyone is waiting.
    pub fn poll_timeout(&mut self, now: Instant) -> Option<Duration> {
        let head = self.line.front();
        if !self.light.is_empty() || head.is_some_and(|head| self.busy.contains(head)) {
            // Whoever is still waiting on an open link is waiting for the ceiling.
            let link = self.link.wait(now);
            return Some(if link.is_zero() { self.bound.wait(now).min(SOON) } else { link });
        }
        let others = self.others.wait(now).max(self.bound.wait(now)).min(SOON);
        (!self.busy.is_empty()).then(|| self.link.wait(now).max(others))
    }

    pub fn is_crowded(&self, now: Instant) -> bool {
        // Not by the score: a low one would send users from relay to relay, and lower it further.
        let link = if self.pace.score.is_some() {
            self.link_speed()
        } else {
            bytes_a_second(self.pace.limit)
        };
        self.load.speed(now) > CROWDED_SHARE * link.min(self.ceiling.speed())
    }

    pub fn is_strained(&self) -> bool {
        self.ceiling.is_strained()
    }

    /// The lane that may burst now, after those whose bursts are over have left the line.
    fn head(&mut self, now: Instant) -> Option<LaneId> {
        let (link, speed) = (self.link_speed(), self.head_speed.speed(now));
        loop {
            let id = *self.line.front()?;
            let lane = self.lanes.get_mut(&id)?;
            let (began, had) = *lane.burst.get_or_insert((now, 0.0));
            let is_slow = now >= began + SLOW_HEAD_AFTER && speed < SLOW_HEAD_SHARE * link;
            let is_done = now >= began + BURST || had >= BURST_LINK_SECONDS * link;
            let gives_way = is_slow && self.line.len() > 1;
            if !(is_done || gives_way || lane.has_paused(now)) {
                let is_idle = lane.served.is_some_and(|served| now >= served + HANDOVER);
                // On an overfull link that is a full socket, and a handover would fill a second.
                let is_idle = is_idle && self.ceiling.speed().is_infinite();
                if is_idle && self.line.get(1).is_some_and(|next| self.busy.contains(next)) {
                    self.line.swap(0, 1);
                    continue;
                }
                return Some(id);
            }
            lane.burst = None;
            self.line.pop_front();
        }
    }

    fn others_allowance(&self, now: Instant) -> f64 {
        let (limit, link) = (bytes_a_second(self.pace.limit), self.usable_speed());
        let head =
            self.line.front().and_then(|id| self.lanes.get(id)).filter(|it| it.carried < link);
        let is_starting =
            head.and_then(|head| head.burst).is_some_and(|(at, _)| now < at + SLOW_HEAD_AFTER);
        let room = if is_starting { STARTING_ROOM * link } else { 0.0 };
        let pressure = (SQUEEZE_GAIN * self.head_speed.speed(now)).max(room);
        // With no burst to speak of, the estimate must not stop the link from proving faster.
        let allowed = match pressure > 0.15 * link && !self.line.is_empty() {
            true => (link - pressure).max(self.others_due(link)),
            false => limit,
        };
        let cap = self.pace.score.filter(|_| self.pace.is_over_cap).map(bytes_a_second);
        cap.map_or(allowed, |cap| allowed.min((CATCH_UP_SHARE * cap).max(self.others_due(link))))
    }

    /// What the others keep during a burst. A crowd gets more, so that each still has its turns.
    fn others_due(&self, link: f64) -> f64 {
        let rounds = self.busy.len() as f64 * MIN_TURN_BYTES / ROUND_SECONDS;
        rounds.clamp(OTHERS_SHARE * link, 2.0 * OTHERS_SHARE * link)
    }

    /// The best guess at the true link.
    fn link_speed(&self) -> f64 {
        let limit = bytes_a_second(self.pace.limit);
        let least = self.pace.score.map_or(limit / 4.0, bytes_a_second);
        self.peak.speed().max(least).min(limit)
    }

    /// A new lane is fresh until it has been granted this much: a few turns, for handshakes and a request.
    fn fresh_bytes(&self) -> f64 {
        LIGHT_BYTES.max(4.0 * TURN_SECONDS * self.link_speed())
    }

    fn usable_speed(&self) -> f64 {
        self.link_speed().min(self.ceiling.speed())
    }

    fn turn(&self, speed: f64, rivals: usize) -> f64 {
        let is_squeezed = speed < self.usable_speed() / 2.0;
        let seconds = if is_squeezed { SQUEEZED_ROUND_SECONDS } else { ROUND_SECONDS };
        let round = speed * seconds / (rivals + 1) as f64;
        let turn = (self.link_speed() * TURN_SECONDS).max(8192.0).min(round);
        turn.clamp(MIN_TURN_BYTES, MAX_TURN_BYTES).floor()
    }
}

fn bytes_a_second(rate: Rate) -> f64 {
    (rate.0 as f64 / 8.0).max(1.0)
}

#[cfg(test)]
mod tests;
