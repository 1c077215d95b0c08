//! A driver for the real [`Pool`], in which handshakes, channel openings and passes take no time.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tollgate_protocol::{Amount, ByteCount, Epoch, ExitPolicy, Params, PublicKey, Rate, RelayId};
use tollgate_runtime::Instant;
use tollgate_session::paths::*;
use tollgate_session::{Liveness, Responsiveness};

use crate::relays::{Part, Relays, number_of};

/// What every client is handed.
pub struct Context<'a> {
    pub params: &'a Params,
    pub relays: &'a Relays,
    pub epoch: Epoch,
    pub now: Instant,
}

pub struct Client {
    pub pool: Pool,
    rng: StdRng,
    known: BTreeMap<RelayId, (Rate, Part)>,
    channels: Vec<ChannelSummary>,
    sessions: BTreeMap<SessionId, (RelayId, ByteCount)>,
    next_pass: Instant,
}

impl Client {
    const PASS_INTERVAL: Duration = Liveness::MAX_TIMEOUT;

    /// A newcomer.
    pub fn new(seed: u64, context: &Context) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut client = Self {
            pool: new_pool(true, &mut rng, context),
            rng,
            known: BTreeMap::new(),
            channels: Vec::new(),
            sessions: BTreeMap::new(),
            next_pass: context.now,
        };
        client.buy_pass(context);
        client.refresh_funds(context);
        client.drive(context);
        client
    }

    /// Starts again from what a client keeps on disk.
    pub fn restart(&mut self, keep_relays: bool, context: &Context) {
        let relays = self.candidates();
        self.pool = new_pool(keep_relays, &mut self.rng, context);
        self.pool.set_relays(relays);
        self.sessions.clear();
        self.refresh_funds(context);
        self.drive(context);
    }

    /// Does what the pool asks, until it asks nothing more.
    pub fn drive(&mut self, context: &Context) {
        loop {
            self.pool.handle_timeout(context.now);
            let mut has_acted = false;
            while let Some(action) = self.pool.poll_action() {
                self.perform(action, context);
                has_acted = true;
            }
            if self.pool.discovery() >= Discovery::Buy && context.now >= self.next_pass {
                self.buy_pass(context);
            } else if !has_acted {
                return;
            }
        }
    }

    pub fn refresh_funds(&mut self, context: &Context) {
        let free = Amount(1 << 34);
        self.pool.set_funds(Funds::new(context.params, Some(context.epoch), free, &self.channels));
    }

    /// A session's relay, and all that it has delivered.
    pub fn session(&self, path: SessionId) -> (RelayId, ByteCount) {
        self.sessions[&path]
    }

    /// A path's first hop, if it has one.
    pub fn first_hop(&self, path: SessionId) -> Option<RelayId> {
        self.pool.first_hops(path).first().map(|first| self.sessions[first].0)
    }

    /// Pays for bytes that a path has delivered.
    pub fn receive(&mut self, path: SessionId, bytes: ByteCount, now: Instant) {
        let Some((relay, received)) = self.sessions.get_mut(&path) else { return };
        *received += bytes;
        if let Some(channel) = self.channels.iter_mut().find(|channel| channel.relay == *relay) {
            channel.signed += bytes;
        }
        self.report_funded(path, now);
    }

    /// A path's speed over the fastest one's, if it has been timed.
    pub fn relative_speed(&self, path: SessionId) -> Option<f64> {
        let paths = self.pool.view();
        let fastest = paths.iter().filter_map(|view| view.speed).max()?;
        let speed = paths.iter().find(|view| view.hops == [path])?.speed?;
        Some(speed.0 as f64 / fastest.0 as f64)
    }

    pub fn channels_opened(&self) -> usize {
        self.channels.len()
    }

    fn perform(&mut self, action: Action, context: &Context) {
        let now = context.now;
        match action {
            Action::Connect { session, relay, .. } => {
                self.sessions.insert(session, (relay, ByteCount::ZERO));
                self.pool.handle_connected(session, now);
            }
            Action::Attach(session) if self.pool.is_prepaid(self.sessions[&session].0) => {
                self.report_funded(session, now);
            }
            Action::Attach(session) => {
                self.pool.handle_shortage(session, Some(Shortage::Maintenance));
            }
            Action::OpenChannel(session) => {
                self.channels.push(ChannelSummary {
                    relay: self.sessions[&session].0,
                    expires: context.params.expiry(context.epoch),
                    signed: ByteCount::ZERO,
                    is_usable: true,
                });
                self.refresh_funds(context);
                self.pool.handle_opening(session, OpeningOutcome::Opened, now);
                self.report_funded(session, now);
            }
            Action::Close(session, _) => _ = self.sessions.remove(&session),
            Action::Resume { attempt, .. } => _ = self.sessions.remove(&attempt),
            // The rest concern failures.
            _ => {}
        }
    }

    fn report_funded(&mut self, session: SessionId, now: Instant) {
        let status = SessionStatus {
            responsiveness: Responsiveness { timeout: Liveness::MIN_TIMEOUT, ..Default::default() },
            remaining: ByteCount(1 << 26),
            received: self.sessions[&session].1,
            ..SessionStatus::default()
        };
        self.pool.handle_status(session, status, now);
    }

    fn buy_pass(&mut self, context: &Context) {
        for relay in context.relays.dealer.deal(PublicKey(self.rng.random()), |_| true) {
            let part = context.relays.all[number_of(relay)].part;
            self.known.insert(relay, (context.relays.score(relay), part));
        }
        self.pool.set_relays(self.candidates());
        self.next_pass = context.now + Self::PASS_INTERVAL;
    }

    fn candidates(&self) -> Vec<(Candidate, History)> {
        let describe = |(&id, &(score, part)): (&RelayId, &(Rate, Part))| {
            let exit = ExitPolicy::default().with_second_hop_only(part == Part::ApprovedExit);
            let candidate = Candidate {
                id,
                address: ([192, 0, 2, 1], 443).into(),
                exit: (part != Part::Volunteer).then_some(exit),
                is_behind_nat: false,
                rendezvous: None,
                // As the client's `choice_weight`.
                weight: if score > Rate::ZERO { 1.0 } else { 0.25 },
                is_displaced: false,
                is_foreign: [false; 2],
                score: (score > Rate::ZERO).then_some(score),
            };
            (candidate, self.pool.history(id).unwrap_or_default())
        };
        self.known.iter().map(describe).collect()
    }
}

fn new_pool(keep_relays: bool, rng: &mut StdRng, context: &Context) -> Pool {
    let settings = Settings { hops: Hops::Auto, paths: 3, keep_relays };
    let mut pool = Pool::new(settings, context.params.clone(), rng.random(), context.now);
    pool.set_entry(context.relays.entry);
    pool
}
