//! A model of relays, a ledger and a wallet, which drives a real [`Pool`] on virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tollgate_protocol::{Amount, ByteCount, Epoch, ExitPolicy, Params, Rate, RelayId};
use tollgate_runtime::Instant;

use crate::paths::*;
use crate::{Liveness, Responsiveness};

pub const SECOND: Duration = Duration::from_secs(1);
const ROUND_TRIP: Duration = Duration::from_millis(100);
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum State {
    Up,
    /// Silent to the client, and reachable from other relays.
    Blocked,
    /// Resets connections, and refuses new ones.
    Down,
    /// Silent to everyone.
    Dead,
}

#[derive(Clone, Copy, Debug)]
pub struct Relay {
    pub is_exit: bool,
    pub is_second_hop_only: bool,
    pub mbps: f64,
    /// What a censor lets through between it and the client.
    pub direct_mbps: f64,
    pub score_mbps: f64,
    pub state: State,
    pub is_known: bool,
    pub is_displaced: bool,
    pub is_foreign: bool,
    pub port: u16,
    /// The relay that also sees each dial of this one.
    pub rendezvous: Option<usize>,
    pub reaches_ledger: bool,
    pub reaches_relays: bool,
    /// As a first hop, it says at once that no next hop answers.
    pub refuses_relays: bool,
    /// What a handshake with it takes beyond two round trips, as when a hole has to be punched.
    pub dial_delay: Duration,
    pub is_overloaded: bool,
    pub is_draining: bool,
    pub is_credit_blocked: bool,
    /// What it has yet to pass on of uploads.
    pub backlog: u64,
    pub has_unconfirmed_end: bool,
}

pub fn exit(mbps: f64) -> Relay {
    Relay {
        is_exit: true,
        is_second_hop_only: false,
        mbps,
        direct_mbps: f64::INFINITY,
        score_mbps: mbps,
        state: State::Up,
        is_known: true,
        is_displaced: false,
        is_foreign: false,
        port: 443,
        rendezvous: None,
        reaches_ledger: true,
        reaches_relays: true,
        refuses_relays: false,
        dial_delay: Duration::ZERO,
        is_overloaded: false,
        is_draining: false,
        is_credit_blocked: false,
        backlog: 0,
        has_unconfirmed_end: false,
    }
}

pub fn volunteer(mbps: f64) -> Relay {
    Relay { is_exit: false, ..exit(mbps) }
}

struct Link {
    relay: usize,
    via: Option<SessionId>,
    started: Instant,
    is_connected: bool,
    is_attached: bool,
    is_funded: bool,
    /// Its connection is silent for good, though a new one would not be.
    is_cut: bool,
    heard: Instant,
    /// When the ledger will answer its opening.
    opening: Option<Instant>,
    received: u64,
}

struct Download {
    site: String,
    left: u64,
    is_answered: bool,
    /// `None` until there is a path, and the pool has been asked.
    is_deferred: Option<bool>,
    waiter: Option<WaiterId>,
    place: Option<(Assignment, Stopwatch)>,
}

pub struct World {
    pub pool: Pool,
    pub relays: Vec<Relay>,
    pub is_ledger_up: bool,
    pub channels: Vec<ChannelSummary>,
    pub now: Instant,
    /// Each attempt: the relay, and whether it was direct.
    pub dials: Vec<(usize, bool)>,
    pub closings: Vec<(usize, Closing)>,
    /// The relays that have been found down, or silent.
    pub failed: BTreeSet<usize>,
    /// Each download's site and exit.
    pub routes: Vec<(String, usize)>,
    /// Bytes that each relay has delivered as an exit.
    pub delivered: BTreeMap<usize, u64>,
    /// The relays that the client has dialled from its own address.
    pub exposed: BTreeSet<usize>,
    /// How many downloads have left by one of those.
    pub exposed_downloads: usize,
    settings: Settings,
    params: Params,
    start: Instant,
    links: BTreeMap<SessionId, Link>,
    downloads: Vec<Download>,
}

/// Ids sort as the relays' numbers do.
pub fn id(relay: usize) -> RelayId {
    let mut id = [0; 32];
    id[..8].copy_from_slice(&(relay as u64).to_be_bytes());
    RelayId(id)
}

pub fn number(relay: RelayId) -> usize {
    u64::from_be_bytes(*relay.0.first_chunk().unwrap()) as usize
}

impl World {
    pub fn new(hops: Hops, relays: &[Relay], seed: u64) -> Self {
        let settings = Settings { hops, paths: 3, keep_relays: true };
        let params = Params::for_epoch_ms(600_000);
        let now = Instant::now();
        let mut key = [0; 32];
        key[..8].copy_from_slice(&seed.to_le_bytes());
        Self {
            pool: Pool::new(settings, params.clone(), key, now),
            relays: relays.to_vec(),
            is_ledger_up: true,
            channels: Vec::new(),
            now,
            dials: Vec::new(),
            closings: Vec::new(),
            failed: BTreeSet::new(),
            routes: Vec::new(),
            delivered: BTreeMap::new(),
            exposed: BTreeSet::new(),
            exposed_downloads: 0,
            settings,
            params,
            start: now,
            links: BTreeMap::new(),
            downloads: Vec::new(),
        }
    }

    /// Kills the client, and starts it from its disk.
    pub fn restart(&mut self) {
        let known: Vec<_> = self.known().collect();
        self.pool =
            Pool::new(self.settings, self.params.clone(), [self.dials.len() as u8; 32], self.now);
        self.pool.set_relays(known);
        self.links.clear();
        self.downloads.clear();
    }

    /// The client moves to another network, and its direct connections go silent.
    pub fn change_address(&mut self) {
        for link in self.links.values_mut() {
            link.is_cut = link.via.is_none() && link.is_connected;
        }
    }

    /// The direct attempts that are under way die in their handshakes.
    pub fn cut_handshakes(&mut self) {
        for link in self.links.values_mut() {
            link.is_cut |= link.via.is_none() && !link.is_connected;
        }
    }

    /// The sessions and attempts that run through first hops go silent for good.
    pub fn cut_forwarded_connections(&mut self) {
        for link in self.links.values_mut() {
            link.is_cut |= link.via.is_some();
        }
    }

    /// The oldest download's exit is caught cheating.
    pub fn catch_cheating(&mut self) {
        let path = self.downloads[0].place.as_ref().unwrap().0.path;
        self.links.remove(&path);
        self.pool.handle_ended(path, EndCause::Cheated, self.now);
    }

    /// The relays of the oldest download, nearest first.
    pub fn route(&self) -> Vec<usize> {
        self.hops(self.downloads[0].place.as_ref().unwrap().0.path)
    }

    pub fn download(&mut self, site: &str, bytes: u64) {
        self.downloads.push(Download {
            site: site.into(),
            left: bytes,
            is_answered: false,
            is_deferred: None,
            waiter: None,
            place: None,
        });
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.step(end);
        }
    }

    /// Runs until every download is done, and returns how long that took, unless it is over `limit`.
    pub fn finish(&mut self, limit: Duration) -> Option<Duration> {
        let began = self.now;
        while !self.downloads.is_empty() && self.now < began + limit {
            self.step(began + limit);
        }
        self.downloads.is_empty().then(|| self.now - began)
    }

    pub fn fetch(&mut self, site: &str, bytes: u64) -> Duration {
        self.download(site, bytes);
        self.finish(600 * SECOND).expect("the download never ended")
    }

    pub fn is_prepaid(&self, relay: usize) -> bool {
        self.channels.iter().any(|channel| channel.relay == id(relay) && channel.is_usable)
    }

    /// Puts a new channel in the wallet.
    pub fn prepay(&mut self, relay: usize) {
        self.channels.push(ChannelSummary {
            relay: id(relay),
            expires: self.params.expiry(self.epoch()),
            signed: ByteCount::ZERO,
            is_usable: true,
        });
    }

    /// Uses up the channels of a first hop that leads to an exit.
    pub fn spend_first_hop(&mut self) {
        let first = self.links.values().find_map(|link| link.via).unwrap();
        let relay = id(self.links[&first].relay);
        for channel in self.channels.iter_mut().filter(|channel| channel.relay == relay) {
            channel.is_usable = false;
        }
    }

    pub fn last_exit(&self) -> usize {
        self.routes.last().unwrap().1
    }

    pub fn good_paths(&self) -> usize {
        self.pool.view().iter().filter(|path| path.health == Health::Good).count()
    }

    /// An earlier run of the client has dialled these relays.
    pub fn mark_dialled(&mut self, relays: &[usize]) {
        let mut known: Vec<_> = self.known().collect();
        for (candidate, history) in &mut known {
            history.is_dialled |= relays.iter().any(|&relay| id(relay) == candidate.id);
        }
        self.pool.set_relays(known);
    }

    pub fn is_dialled(&self, relay: usize) -> bool {
        self.pool.history(id(relay)).is_some_and(|history| history.is_dialled)
    }

    fn known(&self) -> impl Iterator<Item = (Candidate, History)> {
        let known = self.relays.iter().enumerate().filter(|(_, relay)| relay.is_known);
        known.map(|(number, relay)| {
            let candidate = Candidate {
                id: id(number),
                address: ([10, 0, (number >> 8) as u8, number as u8], relay.port).into(),
                exit: relay
                    .is_exit
                    .then(|| ExitPolicy::default().with_second_hop_only(relay.is_second_hop_only)),
                is_behind_nat: false,
                rendezvous: relay.rendezvous.map(id),
                weight: 1.0,
                is_displaced: relay.is_displaced,
                is_foreign: [relay.is_foreign; 2],
                score: Some(Rate((relay.score_mbps * 1e6) as u64)),
            };
            (candidate, self.pool.history(id(number)).unwrap_or_default())
        })
    }

    pub fn epoch(&self) -> Epoch {
        Epoch((self.now - self.start).as_millis() as u64 / self.params.epoch_ms)
    }

    pub fn step(&mut self, end: Instant) {
        let was_idle = self.downloads.is_empty();
        let epoch = self.epoch();
        for channel in &mut self.channels {
            channel.is_usable &= channel.expires > epoch;
        }
        for session in self.links.keys().copied().collect::<Vec<_>>() {
            self.step_link(session);
        }
        let known: Vec<_> = self.known().collect();
        while let Some(action) = self.pool.poll_action() {
            self.perform(action);
        }
        self.pool.set_relays(known);
        self.pool.set_funds(Funds::new(&self.params, Some(epoch), Amount(1 << 34), &self.channels));
        if self.pool.discovery() > Discovery::None {
            self.pool.set_ledger_unreachable(self.opening_outcome() == OpeningOutcome::Unreachable);
        }
        self.step_downloads();
        self.pool.handle_timeout(self.now);
        while let Some(action) = self.pool.poll_action() {
            self.perform(action);
        }
        let is_settled =
            |link: &Link| link.is_funded && link.opening.is_none() && link.heard == self.now;
        let next = if was_idle && self.links.values().all(is_settled) {
            self.pool.poll_timeout().unwrap_or(end).min(self.now + 300 * SECOND)
        } else {
            self.now + ROUND_TRIP
        };
        assert!(next > self.now, "the pool asked to be woken in the past");
        let next = next.min(end);
        for link in self.links.values_mut().filter(|link| link.heard == self.now) {
            link.heard = next.checked_sub(ROUND_TRIP).unwrap_or(next).max(self.now);
        }
        self.now = next;
    }

    fn perform(&mut self, action: Action) {
        match action {
            Action::Connect { session, relay, via, .. } => {
                let relay = number(relay);
                self.dials.push((relay, via.is_none()));
                if via.is_none() {
                    self.exposed.insert(relay);
                    self.exposed.extend(self.relays[relay].rendezvous);
                }
                let link = Link {
                    relay,
                    via,
                    started: self.now,
                    is_connected: false,
                    is_attached: false,
                    is_funded: false,
                    is_cut: false,
                    heard: self.now,
                    opening: None,
                    received: 0,
                };
                self.links.insert(session, link);
            }
            Action::Attach(session) => {
                let relay = self.links[&session].relay;
                let twin = self.links.values().any(|link| link.relay == relay && link.is_attached);
                assert!(!twin, "a relay's channels were attached to two connections");
                self.links.get_mut(&session).unwrap().is_attached = true;
            }
            Action::OpenChannel(session) => {
                let wait = if self.opening_outcome() == OpeningOutcome::Opened {
                    SECOND
                } else {
                    15 * SECOND
                };
                self.links.get_mut(&session).unwrap().opening = Some(self.now + wait);
            }
            Action::Resume { session, attempt } => {
                let attempt = self.links.remove(&attempt).unwrap();
                let link = self.links.get_mut(&session).unwrap();
                link.via = attempt.via;
                link.heard = self.now;
                link.is_cut = false;
            }
            Action::AbandonChannels(relay) => {
                for channel in self.channels.iter_mut().filter(|channel| channel.relay == relay) {
                    channel.is_usable = false;
                }
            }
            Action::Ping(_) | Action::ReportFrozen(_) => {}
            Action::Close(session, why) => {
                self.closings.extend(self.links.remove(&session).map(|link| (link.relay, why)));
            }
        }
    }

    /// Requests to the ledger go through any relay that has been dialled.
    fn opening_outcome(&self) -> OpeningOutcome {
        if !self.exposed.iter().any(|relay| self.relays[*relay].reaches_ledger) {
            OpeningOutcome::Unreachable
        } else if self.is_ledger_up {
            OpeningOutcome::Opened
        } else {
            OpeningOutcome::Failed
        }
    }

    /// Whether bytes pass between the client and a session's relay.
    fn passes(&self, session: SessionId) -> bool {
        let Some(link) = self.links.get(&session) else { return false };
        !link.is_cut && self.reaches(link.relay, link.via)
    }

    fn reaches(&self, relay: usize, via: Option<SessionId>) -> bool {
        let is_own_hop_open = match self.relays[relay].state {
            State::Up => true,
            State::Blocked => via.is_some(),
            State::Down | State::Dead => false,
        };
        let forwards = |first: &Link| first.is_funded && self.relays[first.relay].reaches_relays;
        is_own_hop_open && via.is_none_or(|via| self.passes(via) && forwards(&self.links[&via]))
    }

    fn step_link(&mut self, session: SessionId) {
        let now = self.now;
        let epoch = self.epoch();
        let passes = self.passes(session);
        let outcome = self.opening_outcome();
        let first_hop = self.links.get(&session).and_then(|link| self.links.get(&link.via?));
        let is_crawling = first_hop.is_some_and(|first| self.relays[first.relay].mbps < 0.1);
        let is_refused = first_hop.is_some_and(|first| self.relays[first.relay].refuses_relays);
        let is_stranded = first_hop.is_some_and(|first| !first.is_funded)
            && self.downloads.iter().all(|download| download.place.is_none());
        let Some(link) = self.links.get_mut(&session) else { return };
        let relay = id(link.relay);
        link.heard = if passes { now } else { link.heard };
        let timeout =
            if link.is_connected || link.is_cut { Liveness::IDLE_TIMEOUT } else { DIAL_TIMEOUT };
        if self.relays[link.relay].state == State::Down || is_refused || now >= link.heard + timeout
        {
            self.failed.insert(link.relay);
            self.links.remove(&session);
            self.pool.handle_ended(session, EndCause::Failed, now);
            return;
        }
        if !link.is_connected {
            if passes && now >= link.started + 2 * ROUND_TRIP + self.relays[link.relay].dial_delay {
                link.is_connected = true;
                self.pool.handle_connected(session, now);
            }
            return;
        }
        if link.opening.take_if(|answered| now >= *answered).is_some() {
            if outcome == OpeningOutcome::Opened {
                let expires = self.params.expiry(epoch);
                self.channels.push(ChannelSummary {
                    relay,
                    expires,
                    signed: ByteCount::ZERO,
                    is_usable: true,
                });
            }
            self.pool.handle_opening(session, outcome, now);
        }
        let own =
            self.channels.iter().filter(|channel| channel.relay == relay && channel.is_usable);
        let expires = own.map(|channel| channel.expires).max();
        link.is_funded = link.is_attached && expires.is_some() && (passes || link.is_funded);
        if link.is_attached && link.opening.is_none() {
            let is_short = expires.is_none_or(|expires| expires <= epoch.plus(2));
            self.pool.handle_shortage(session, is_short.then_some(Shortage::Maintenance));
        }
        // Nothing is sent on an idle session until its next keepalive, so it cannot be missed sooner.
        let unnoticed = if is_stranded { Liveness::KEEPALIVE } else { SECOND };
        let missed = (now - link.heard).saturating_sub(unnoticed).as_secs() as u32;
        let status = SessionStatus {
            responsiveness: Responsiveness {
                round_trip: Some(ROUND_TRIP),
                timeout: SECOND,
                missed,
                is_crawling,
            },
            remaining: ByteCount(u64::from(link.is_funded)),
            received: ByteCount(link.received),
            backlog: ByteCount(self.relays[link.relay].backlog),
            has_unconfirmed_end: self.relays[link.relay].has_unconfirmed_end,
            is_overloaded: self.relays[link.relay].is_overloaded,
            is_draining: self.relays[link.relay].is_draining,
            is_credit_blocked: self.relays[link.relay].is_credit_blocked,
            ..SessionStatus::default()
        };
        self.pool.handle_status(session, status, now);
    }

    /// Each download has an equal share of its relays. One that loses its path begins again elsewhere.
    fn step_downloads(&mut self) {
        let mut downloads = std::mem::take(&mut self.downloads);
        for download in &mut downloads {
            download.place.take_if(|(at, _)| !self.links.contains_key(&at.path));
            // Like the client's dialer, it does not wait for a first answer on a silent path.
            let is_stuck = |(at, _): &mut (Assignment, _)| {
                !download.is_answered
                    && !self.pool.is_responsive(at.path)
                    && self.pool.has_path(None, &[])
            };
            if let Some((at, _)) = download.place.take_if(is_stuck) {
                self.pool.handle_connection(at, ConnectionEvent::Closed, self.now);
            }
        }
        let paths: Vec<_> =
            downloads.iter().filter_map(|download| Some(download.place.as_ref()?.0.path)).collect();
        for download in &mut downloads {
            match &mut download.place {
                None => self.place(download),
                Some((at, _)) if !self.passes(at.path) => {}
                Some((at, stopwatch)) => {
                    let hops = self.hops(at.path);
                    let share = |&relay: &usize| {
                        let users = paths.iter().filter(|path| self.hops(**path).contains(&relay));
                        self.relays[relay].mbps * 125_000.0 / users.count() as f64
                    };
                    let throttle = self.relays[hops[0]].direct_mbps * 125_000.0;
                    let speed = hops.iter().map(share).fold(throttle, f64::min);
                    let bytes = download.left.min((speed * ROUND_TRIP.as_secs_f64()) as u64);
                    download.left -= bytes;
                    download.is_answered = true;
                    self.carry(*at, stopwatch, bytes, download.left == 0);
                }
            }
        }
        downloads.retain(|download| download.left > 0);
        self.downloads = downloads;
    }

    fn place(&mut self, download: &mut Download) {
        let to =
            Destination { host: download.site.clone(), port: 443, site: download.site.clone() };
        if self.pool.has_path(Some(&to), &[])
            && *download.is_deferred.get_or_insert_with(|| self.pool.defer(&to, self.now))
            && self.pool.is_deferring()
        {
            return;
        }
        let Some(at) = self.pool.assign(&to, &[], self.now) else {
            download.waiter.get_or_insert_with(|| self.pool.add_waiter(Some(to)));
            return;
        };
        if let Some(waiter) = download.waiter.take() {
            self.pool.remove_waiter(waiter);
        }
        let link = &self.links[&at.path];
        self.exposed_downloads += usize::from(self.exposed.contains(&link.relay));
        self.routes.push((to.site, link.relay));
        let mut stopwatch = Stopwatch::default();
        stopwatch.handle_write(self.now, ByteCount(link.received));
        download.place = Some((at, stopwatch));
    }

    fn carry(&mut self, at: Assignment, stopwatch: &mut Stopwatch, bytes: u64, is_last: bool) {
        for relay in self.hops(at.path) {
            let own = |channel: &&mut ChannelSummary| channel.relay == id(relay);
            self.channels.iter_mut().rfind(own).unwrap().signed += ByteCount(bytes);
        }
        let link = self.links.get_mut(&at.path).unwrap();
        link.received += bytes;
        *self.delivered.entry(link.relay).or_default() += bytes;
        stopwatch.handle_wait(self.now - ROUND_TRIP);
        let lap = stopwatch.handle_data(ByteCount(bytes), self.now, ByteCount(link.received));
        for transfer in lap.into_iter().chain(is_last.then(|| stopwatch.finish()).flatten()) {
            self.pool.handle_connection(at, ConnectionEvent::Timed(transfer), self.now);
        }
        if is_last {
            self.pool.handle_connection(at, ConnectionEvent::Succeeded(ByteCount::ZERO), self.now);
        }
    }

    fn hops(&self, path: SessionId) -> Vec<usize> {
        let link = &self.links[&path];
        let first = link.via.and_then(|via| self.links.get(&via));
        first.into_iter().chain([link]).map(|link| link.relay).collect()
    }
}
