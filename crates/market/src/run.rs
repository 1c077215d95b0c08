//! One seed of one world. A seed asks for the same downloads whatever the ring does.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Exp1, Zipf};
use tollgate_protocol::{ByteCount, Epoch, Params};
use tollgate_runtime::Instant;
use tollgate_session::paths::{Assignment, ConnectionEvent, Destination, Stopwatch};

use crate::attack::{Knowledge, Ring};
use crate::client::{Client, Context};
use crate::outcome::Outcome;
use crate::relays::{BYTES_PER_MBIT, Relays, number_of};
use crate::world::World;

const STEP_S: f64 = 0.04;
const GIVE_UP_S: f64 = 120.0;
/// As in the lab, only downloads over this size count towards transfer times.
const TIMED_BYTES: f64 = 256_000.0;
/// A download's first bytes come this many round trips after its request.
const START_ROUND_TRIPS: f64 = 2.0;

struct User {
    client: Client,
    link_rate: f64,
    round_trip_s: f64,
    restarts_s: f64,
    downloads: usize,
    /// For each of the ring's relays: the bytes that it has sent to this user, and from which sites.
    seen_by_ring: BTreeMap<usize, (u64, BTreeSet<u32>)>,
    /// Decides when it restarts, and how.
    rng: StdRng,
}

struct Download {
    user: usize,
    /// Its exit.
    relay: usize,
    /// The relay that its user has dialled, which may be the same.
    first_hop: usize,
    place: Assignment,
    stopwatch: Stopwatch,
    asked_s: f64,
    size: f64,
    left: f64,
    site_rate: f64,
    /// What its relay knows, if that is the ring's.
    known: Option<Knowledge>,
    /// In this step.
    rate: f64,
}

pub struct Run {
    world: World,
    ring: Ring,
    params: Params,
    relays: Relays,
    users: Vec<User>,
    downloads: Vec<Download>,
    rng: StdRng,
    start: Instant,
    now_s: f64,
    outcome: Outcome,
}

/// Borrows only the fields that a client needs, so that a user can be borrowed beside it.
macro_rules! context {
    ($run:expr) => {
        &Context {
            params: &$run.params,
            relays: &$run.relays,
            epoch: Epoch(($run.now_s / $run.world.epoch_s) as u64),
            now: $run.start + Duration::from_secs_f64($run.now_s),
        }
    };
}

impl Run {
    pub fn new(world: World, ring: Ring, seed: u64) -> Self {
        Self::among(world, Relays::new(&world, ring, seed), seed)
    }

    pub fn among(world: World, relays: Relays, seed: u64) -> Self {
        let mut run = Self {
            world,
            ring: relays.ring,
            params: Params::for_epoch_ms((world.epoch_s * 1000.0) as u64),
            relays,
            users: Vec::new(),
            downloads: Vec::new(),
            rng: StdRng::seed_from_u64(!seed),
            start: Instant::now(),
            now_s: 0.0,
            outcome: Outcome::default(),
        };
        for _ in 0..world.users {
            let rng = &mut run.rng;
            run.users.push(User {
                client: Client::new(rng.random(), context!(run)),
                link_rate: BYTES_PER_MBIT * world.user_mbps.sample(rng),
                round_trip_s: World::ROUND_TRIP_S.sample(rng),
                restarts_s: world.epoch_s * World::UPTIME_EPOCHS.sample(rng),
                downloads: 0,
                seen_by_ring: BTreeMap::new(),
                rng: StdRng::seed_from_u64(rng.random()),
            });
        }
        run
    }

    pub fn finish(mut self) -> Outcome {
        let appetites = self.users.iter().map(|_| World::APPETITE.sample(&mut self.rng));
        let appetites = WeightedIndex::new(appetites).expect("there are users");
        let demand = self.world.load * self.relays.honest_capacity / self.relays.users_for_each;
        let mean_gap_s = World::TRANSFER_BYTES.mean() / demand;
        let mut next_request_s = 0.0;
        for epoch in 0..self.world.epochs {
            for user in &mut self.users {
                user.client.refresh_funds(context!(self));
            }
            while self.now_s < (epoch + 1) as f64 * self.world.epoch_s {
                while next_request_s <= self.now_s {
                    let user = self.rng.sample(&appetites);
                    self.request(user);
                    next_request_s += mean_gap_s * self.rng.sample::<f64, _>(Exp1);
                }
                self.share_links();
                self.now_s += STEP_S;
                self.deliver();
                self.wake_users();
            }
            self.relays.settle(self.world.epoch_s, epoch >= World::WARMUP_EPOCHS);
        }
        let channels: usize = self.users.iter().map(|user| user.client.channels_opened()).sum();
        self.outcome.channels_per_user = channels as f64 / self.users.len() as f64;
        self.outcome.count_earnings(&self.world, &self.relays);
        self.outcome
    }

    fn request(&mut self, number: usize) {
        let (sites, exponent) = self.world.sites;
        let site = self.rng.sample(Zipf::new(sites, exponent).expect("there are sites")) as u32;
        let size = World::TRANSFER_BYTES.sample(&mut self.rng).ceil();
        let site_rate = BYTES_PER_MBIT * self.world.site_mbps.sample(&mut self.rng);
        let context = context!(self);
        let user = &mut self.users[number];
        let to = Destination { host: "example.org".into(), port: 443, site: site.to_string() };
        let place = user.client.pool.assign(&to, &[], context.now).expect("no relay ever fails");
        let (relay, received) = user.client.session(place.path);
        let first_hop = number_of(user.client.first_hop(place.path).unwrap_or(relay));
        let relay = number_of(relay);
        let mut known = None;
        if self.relays.all[relay].is_ring {
            let (bytes_sent, sites) = user.seen_by_ring.entry(relay).or_default();
            known = Some(Knowledge {
                user: number,
                bytes_sent: *bytes_sent,
                relative_speed: user.client.relative_speed(place.path),
                has_served_site: !sites.insert(site),
            });
            *bytes_sent += size as u64;
        }
        let mut stopwatch = Stopwatch::default();
        stopwatch.handle_write(context.now, received);
        stopwatch.handle_wait(context.now);
        user.downloads += 1;
        self.downloads.push(Download {
            user: number,
            relay,
            first_hop,
            place,
            stopwatch,
            asked_s: self.now_s,
            size,
            left: size,
            site_rate,
            known,
            rate: 0.0,
        });
    }

    /// Sets each download's rate: first within the ring's throttles, and then within the links.
    fn share_links(&mut self) {
        let mut slowed = Vec::new();
        let mut all = Vec::new();
        for (place, download) in self.downloads.iter_mut().enumerate() {
            let user = &self.users[download.user];
            let age_s = self.now_s - download.asked_s - START_ROUND_TRIPS * user.round_trip_s;
            let most = download.site_rate.min(user.link_rate / user.downloads as f64);
            download.rate = if age_s < 0.0 { 0.0 } else { most.min(download.left / STEP_S) };
            match (self.ring, download.known) {
                (Ring::Throttles(tactic, _), Some(known))
                    if tactic.slows(known, age_s, self.now_s) =>
                {
                    slowed.push(place);
                }
                (Ring::Pauses(seconds), Some(_)) if age_s < seconds => {
                    let is_first_step = download.left == download.size;
                    download.rate = download.rate.min(f64::from(is_first_step) * 1000.0 / STEP_S);
                    self.outcome.ring_paused(STEP_S, self.relays.all[download.relay].link_rate);
                }
                _ => {}
            }
            all.push(place);
        }
        let pace = if let Ring::Throttles(_, pace) = self.ring { pace } else { 1.0 };
        self.share_fairly(&mut slowed, pace, |download| download.relay);
        self.share_fairly(&mut all, 1.0, |download| download.relay);
        all.retain(|&place| self.downloads[place].first_hop != self.downloads[place].relay);
        self.share_fairly(&mut all, 1.0, |download| download.first_hop);
        for (place, download) in self.downloads.iter().enumerate() {
            if download.known.is_some() {
                let pace = if slowed.contains(&place) { pace } else { 1.0 };
                self.outcome.ring_sent(download.rate * STEP_S, pace);
            }
        }
    }

    /// Max-min fairness among these downloads, in this share of each link.
    fn share_fairly(&mut self, places: &mut [usize], share: f64, hop: fn(&Download) -> usize) {
        let relay = |download: &Download| &self.relays.all[hop(download)];
        places.sort_by_cached_key(|&place| {
            let download = &self.downloads[place];
            // Positive floats are ordered as their bits are.
            (relay(download).link, download.rate.to_bits())
        });
        let links: Vec<_> =
            places.iter().map(|&place| (relay(&self.downloads[place]), place)).collect();
        for sharing in links.chunk_by(|a, b| a.0.link == b.0.link) {
            let mut room = share * (sharing[0].0.link_rate - sharing[0].0.background_rate);
            for (served, &(_, place)) in sharing.iter().enumerate() {
                let rate = &mut self.downloads[place].rate;
                *rate = rate.min(room / (sharing.len() - served) as f64);
                room -= *rate;
            }
        }
    }

    fn deliver(&mut self) {
        let context = context!(self);
        let now = context.now;
        let judged_from_s = World::WARMUP_EPOCHS as f64 * self.world.epoch_s;
        let mut carried = Vec::new();
        self.downloads.retain_mut(|download| {
            let Download { place, stopwatch, .. } = download;
            let user = &mut self.users[download.user];
            let bytes = (download.rate * STEP_S).ceil().min(download.left);
            let mut events = Vec::new();
            if bytes > 0.0 {
                download.left -= bytes;
                carried.push((download.relay, bytes));
                if download.first_hop != download.relay {
                    carried.push((download.first_hop, bytes));
                }
                if self.now_s >= judged_from_s {
                    let hops = [download.first_hop, download.relay];
                    self.outcome.count_hops(hops.map(|hop| &self.relays.all[hop]), bytes);
                }
                let bytes = ByteCount(bytes as u64);
                user.client.receive(place.path, bytes, now);
                let lap = stopwatch.handle_data(bytes, now, user.client.session(place.path).1);
                events.extend(lap.map(ConnectionEvent::Timed));
                stopwatch.handle_wait(now);
            }
            let seconds = self.now_s - download.asked_s;
            let is_over = download.left == 0.0 || seconds > GIVE_UP_S;
            if is_over {
                events.extend(stopwatch.finish().map(ConnectionEvent::Timed));
                let received = ByteCount((download.size - download.left) as u64);
                events.push(ConnectionEvent::Succeeded(received));
                user.downloads -= 1;
                if download.size > TIMED_BYTES && download.asked_s >= judged_from_s {
                    self.outcome.transfer_times_s.push(seconds);
                }
            }
            for &event in &events {
                user.client.pool.handle_connection(*place, event, now);
            }
            if !events.is_empty() {
                user.client.drive(context);
            }
            !is_over
        });
        for (relay, bytes) in carried {
            self.relays.all[relay].carried += bytes;
        }
    }

    /// A client restarts only between downloads.
    fn wake_users(&mut self) {
        let context = context!(self);
        for User { client, restarts_s, downloads, seen_by_ring, rng, .. } in &mut self.users {
            if self.now_s >= *restarts_s && *downloads == 0 {
                *restarts_s += self.world.epoch_s * World::UPTIME_EPOCHS.sample(rng);
                if rng.random_bool(self.world.newcomer_share) {
                    *client = Client::new(rng.random(), context);
                    seen_by_ring.clear();
                } else {
                    client.restart(rng.random_bool(World::LOYAL_SHARE), context);
                }
            } else if client.pool.poll_timeout().is_some_and(|due| due <= context.now) {
                client.drive(context);
            }
        }
    }
}
