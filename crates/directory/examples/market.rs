//! What relays earn under the directory's dealing, honest or not. `journal/dealing.md` has the figures.
//!
//!     cargo run --release -p tollgate-directory --example market [lab|driftway]
//!
//! The [`Dealer`] is the real one. Users and links are a flow-level model: a user keeps three paths and
//! picks among them by speed, and each link is shared max-min fairly in steps of 50 ms. There is no TCP,
//! churn, NAT, second hop or probe traffic. Every cheat is assumed to recognise every probe.

use std::net::Ipv4Addr;

use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tollgate_directory::Dealer;
use tollgate_protocol::testing::payout;
use tollgate_protocol::{ByteCount, Digest, Params, PublicKey, Rate, RelayId, RoutedPrefix};

const STEP_S: f64 = 0.05;
const EPOCHS: usize = 8;
const WARMUP_EPOCHS: usize = 3;
const SEEDS: u64 = 3;
/// 1.5 MB.
const MEAN_TRANSFER_MBIT: f64 = 12.0;
const TRANSFERS_PER_CONNECTION: f64 = 4.0;
const GIVE_UP_S: f64 = 60.0;
/// The chance that a user starts afresh, with a new pass, in any one epoch.
const TURNOVER: f64 = 0.2;
const SCORE_PER_LINK: f64 = 0.93;
const THROTTLE: f64 = 0.3;

/// Rates are in Mbps, and each pair is a log-normal distribution's median and sigma.
#[derive(Clone, Copy)]
struct World {
    relays: usize,
    links: (f64, f64),
    link_range: (f64, f64),
    users_per_relay: usize,
    user_links: (f64, f64),
    /// Demand over the sum of all links.
    load: f64,
    epoch_s: f64,
}

const DRIFTWAY: World = World {
    relays: 500,
    links: (70.0, 0.9),
    link_range: (20.0, 1000.0),
    users_per_relay: 15,
    user_links: (25.0, 0.8),
    load: 0.1,
    epoch_s: 600.0,
};
/// Small relays, and users who can outrun any of them.
const LAB: World = World {
    relays: 1000,
    links: (14.0, 0.7),
    link_range: (5.0, 50.0),
    users_per_relay: 3,
    user_links: (1e4, 0.0),
    load: 0.12,
    epoch_s: 180.0,
};

/// What every tenth relay does.
#[derive(Clone, Copy, PartialEq)]
enum Ring {
    Honest,
    /// Gives users [`THROTTLE`] of its link.
    Throttles,
    /// Has only that much, and says so.
    IsSmall,
    /// Ten share one link of the largest size, and each is scored for all of it.
    Shares,
    /// The same, and pays itself for all that its scores allow.
    SharesAndPads,
    /// The same, in one prefix.
    SharesInOnePrefix,
    /// The same, with each scored for a tenth.
    Splits,
    /// Only one identity on each such link.
    Whole,
}

struct Relay {
    link: usize,
    score: f64,
    is_ring: bool,
    earned: f64,
}

#[derive(Clone, Copy)]
struct Path {
    relay: usize,
    /// Moving sums, whose ratio is its speed.
    mbit: f64,
    seconds: f64,
}

struct User {
    link: f64,
    round_trip: f64,
    paths: Vec<Path>,
    /// The rest of its passes' relays.
    known: Vec<usize>,
    current: usize,
    /// The relay of each transfer under way.
    busy: Vec<usize>,
}

struct Transfer {
    user: usize,
    relay: usize,
    asked: f64,
    size: f64,
    left: f64,
    site_rate: f64,
}

#[derive(Clone, Copy, Default)]
struct Outcome {
    ring_share: f64,
    p95_s: f64,
    knee: f64,
    /// For the smallest and the largest quarter of honest relays.
    mean_mbps: [f64; 2],
    fill: [f64; 2],
    fill_of_all: f64,
}

struct Run {
    world: World,
    ring: Ring,
    rng: StdRng,
    dealer: Dealer,
    links: Vec<f64>,
    relays: Vec<Relay>,
    users: Vec<User>,
    transfers: Vec<Transfer>,
    durations: Vec<f64>,
}

fn lognormal(rng: &mut StdRng, (median, sigma): (f64, f64)) -> f64 {
    let radius = (-2.0 * (1.0 - rng.random::<f64>()).ln()).sqrt();
    median * (sigma * radius * (std::f64::consts::TAU * rng.random::<f64>()).cos()).exp()
}

fn id_of(relay: usize) -> RelayId {
    let mut id = [0; 32];
    id[..8].copy_from_slice(&(relay as u64).to_le_bytes());
    RelayId(id)
}

fn number_of(id: RelayId) -> usize {
    id.0[..8].iter().rev().fold(0, |number, byte| number << 8 | usize::from(*byte))
}

impl Path {
    fn to(relay: usize) -> Self {
        Self { relay, mbit: 0.0, seconds: 0.0 }
    }

    fn speed(&self) -> Option<f64> {
        (self.seconds > 0.0).then(|| self.mbit / self.seconds)
    }
}

impl User {
    /// The path that it can expect most from. One that has not been timed counts as the best.
    fn best_path(&self) -> usize {
        let fastest = self.paths.iter().filter_map(Path::speed).fold(1.0, f64::max);
        let expected = |place: &usize| {
            let path = &self.paths[*place];
            let rivals = self.busy.iter().filter(|relay| **relay == path.relay).count();
            path.speed().unwrap_or(1.01 * fastest) / (1 + rivals) as f64
        };
        (0..self.paths.len()).max_by(|a, b| expected(a).total_cmp(&expected(b))).unwrap_or(0)
    }

    fn is_slow(&self, place: usize) -> bool {
        let fastest = self.paths.iter().filter_map(Path::speed).fold(0.0, f64::max);
        self.paths[place].speed().is_some_and(|speed| speed < fastest / 2.0)
    }
}

impl Run {
    fn new(world: World, ring: Ring, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let (least, most) = world.link_range;
        let link = |_| lognormal(&mut rng, world.links).clamp(least, most);
        let mut links: Vec<_> = (0..world.relays).map(link).collect();
        links.sort_by(f64::total_cmp);
        let mut dealer = Dealer::new(Digest::of("secret", &seed));
        let mut relays = Vec::new();
        for number in 0..world.relays {
            let is_ring = number % 10 == 5;
            let shared = number / 100 * 100 + 5;
            let own = links[number];
            let (link, capacity, scored_for) = match if is_ring { ring } else { Ring::Honest } {
                Ring::Honest => (number, own, own),
                Ring::Throttles => (number, THROTTLE * own, own),
                Ring::IsSmall => (number, THROTTLE * own, THROTTLE * own),
                Ring::Shares | Ring::SharesAndPads | Ring::Whole => (shared, most, most),
                Ring::SharesInOnePrefix | Ring::Splits => (shared, most, most / 10.0),
            };
            links[link] = capacity;
            relays.push(Relay { link, score: SCORE_PER_LINK * scored_for, is_ring, earned: 0.0 });
            let block = if ring == Ring::SharesInOnePrefix { link } else { number };
            let prefix = RoutedPrefix::of(Ipv4Addr::from_bits((block as u32) << 8).into());
            if ring != Ring::Whole || link == number {
                dealer.insert(id_of(number), prefix, true);
            }
        }
        let count = (world.relays * world.users_per_relay) as f64 * (world.load / 0.1).max(1.0);
        let user = |_| User {
            link: lognormal(&mut rng, world.user_links).max(2.0),
            round_trip: lognormal(&mut rng, (0.09, 0.5)).clamp(0.02, 0.4),
            paths: Vec::new(),
            known: Vec::new(),
            current: 0,
            busy: Vec::new(),
        };
        let users = (0..count as usize).map(user).collect();
        let transfers = Vec::new();
        let durations = Vec::new();
        Self { world, ring, rng, dealer, links, relays, users, transfers, durations }
    }

    fn run(mut self, demand: f64) -> Outcome {
        let appetites = (0..self.users.len()).map(|_| lognormal(&mut self.rng, (1.0, 1.0)));
        let Ok(appetites) = WeightedIndex::new(appetites) else { return Outcome::default() };
        let mut carried = vec![0.0; self.relays.len()];
        let mut next_request = 0.0;
        let steps = (self.world.epoch_s / STEP_S) as usize;
        for epoch in 0..EPOCHS {
            self.settle(&carried);
            self.renew_paths();
            carried.fill(0.0);
            for step in epoch * steps..(epoch + 1) * steps {
                let now = step as f64 * STEP_S;
                while next_request < now + STEP_S {
                    let user = appetites.sample(&mut self.rng);
                    self.request(user, next_request);
                    let gap = -(1.0 - self.rng.random::<f64>()).ln();
                    next_request += gap * MEAN_TRANSFER_MBIT / demand;
                }
                self.step(now, &mut carried);
            }
            if epoch < WARMUP_EPOCHS {
                self.durations.clear();
            } else {
                self.relays.iter_mut().zip(&carried).for_each(|(relay, mbit)| relay.earned += mbit);
            }
        }
        self.outcome()
    }

    fn settle(&mut self, carried: &[f64]) {
        let mut rows = Vec::new();
        for (number, (relay, mbit)) in self.relays.iter().zip(carried).enumerate() {
            let pads = relay.is_ring && self.ring == Ring::SharesAndPads;
            let mbit = if pads { relay.score * self.world.epoch_s } else { *mbit };
            let score = Rate((relay.score * 1e6) as u64);
            rows.push(payout(id_of(number), Some(score), ByteCount((mbit * 125_000.0) as u64)));
        }
        self.dealer.settle(&rows, (self.world.epoch_s * 1000.0) as u64, |_| true);
    }

    fn buy_pass(&mut self) -> Vec<usize> {
        let dealt = self.dealer.deal(PublicKey(self.rng.random()), |_| true);
        dealt.into_iter().map(number_of).collect()
    }

    /// Some users start afresh, and the others replace a path that is under half as fast as their best.
    fn renew_paths(&mut self) {
        for number in 0..self.users.len() {
            if self.users[number].paths.is_empty() || self.rng.random_bool(TURNOVER) {
                let mut known = self.buy_pass();
                let paths = known.split_off(1);
                let user = &mut self.users[number];
                user.paths = paths.into_iter().map(Path::to).collect();
                user.known = known;
                user.current = 0;
                continue;
            }
            let user = &self.users[number];
            let Some(slow) = (0..user.paths.len()).find(|place| user.is_slow(*place)) else {
                continue;
            };
            if user.known.is_empty() {
                self.users[number].known = self.buy_pass();
            }
            let user = &mut self.users[number];
            if let Some(relay) = user.known.pop() {
                user.paths[slow] = Path::to(relay);
            }
        }
    }

    fn request(&mut self, number: usize, asked: f64) {
        let user = &mut self.users[number];
        if self.rng.random_bool(1.0 / TRANSFERS_PER_CONNECTION) || user.is_slow(user.current) {
            user.current = user.best_path();
        }
        let relay = user.paths[user.current].relay;
        user.busy.push(relay);
        let size = lognormal(&mut self.rng, (MEAN_TRANSFER_MBIT * (-0.5f64).exp(), 1.0));
        let site_rate = lognormal(&mut self.rng, (2.4 * self.world.user_links.0, 1.0));
        self.transfers.push(Transfer { user: number, relay, asked, size, left: size, site_rate });
    }

    fn step(&mut self, now: f64, carried: &mut [f64]) {
        // Each transfer's link, the rate that it could take, and its place. It starts two round trips late.
        let mut wants = Vec::with_capacity(self.transfers.len());
        for (place, transfer) in self.transfers.iter().enumerate() {
            let user = &self.users[transfer.user];
            if now >= transfer.asked + 2.0 * user.round_trip {
                let rate = transfer.site_rate.min(user.link / user.busy.len() as f64);
                let link = self.relays[transfer.relay].link;
                wants.push((link, rate.min(transfer.left / STEP_S), place));
            }
        }
        wants.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        for sharing in wants.chunk_by(|a, b| a.0 == b.0) {
            let mut room = self.links[sharing[0].0];
            for (served, (_, wanted, place)) in sharing.iter().enumerate() {
                let rate = wanted.min(room / (sharing.len() - served) as f64);
                room -= rate;
                self.transfers[*place].left -= rate * STEP_S;
                carried[self.transfers[*place].relay] += rate * STEP_S;
            }
        }
        let is_over =
            |transfer: &mut Transfer| transfer.left < 1e-9 || now > transfer.asked + GIVE_UP_S;
        for transfer in self.transfers.extract_if(.., is_over) {
            let seconds = now + STEP_S - transfer.asked;
            self.durations.push(seconds);
            let user = &mut self.users[transfer.user];
            if let Some(place) = user.busy.iter().position(|relay| *relay == transfer.relay) {
                user.busy.swap_remove(place);
            }
            if let Some(path) = user.paths.iter_mut().find(|path| path.relay == transfer.relay) {
                path.mbit = 0.8 * path.mbit + transfer.size - transfer.left;
                path.seconds = 0.8 * path.seconds + seconds;
            }
        }
    }

    fn outcome(mut self) -> Outcome {
        let seconds = (EPOCHS - WARMUP_EPOCHS) as f64 * self.world.epoch_s;
        let mbps =
            |relays: &[&Relay]| relays.iter().map(|relay| relay.earned).sum::<f64>() / seconds;
        let fill = |relays: &[&Relay]| {
            mbps(relays) / relays.iter().map(|relay| self.links[relay.link]).sum::<f64>()
        };
        let (ring, honest): (Vec<_>, Vec<_>) = self.relays.iter().partition(|relay| relay.is_ring);
        let quarter = honest.len() / 4;
        let quarters = [&honest[..quarter], &honest[honest.len() - quarter..]];
        self.durations.sort_by(f64::total_cmp);
        Outcome {
            ring_share: mbps(&ring) / (mbps(&ring) + mbps(&honest)),
            p95_s: self.durations[self.durations.len() * 95 / 100],
            knee: self.dealer.knee().0 as f64 / 1e6,
            mean_mbps: quarters.map(|relays| mbps(relays) / quarter as f64),
            fill: quarters.map(fill),
            fill_of_all: fill(&honest),
        }
    }
}

/// The outcomes of several seeds. Demand is set by the honest world's links, whatever the ring does.
struct Runs(Vec<Outcome>);

impl Runs {
    fn of(world: World, ring: Ring) -> Self {
        let run = |seed| {
            let capacity: f64 = Run::new(world, Ring::Honest, seed).links.iter().sum();
            Run::new(world, ring, seed).run(world.load * capacity)
        };
        Self((0..SEEDS).into_par_iter().map(run).collect())
    }

    fn mean(&self, figure: impl Fn(&Outcome) -> f64) -> f64 {
        self.0.iter().map(figure).sum::<f64>() / self.0.len() as f64
    }

    fn ring_percent(&self) -> f64 {
        100.0 * self.mean(|outcome| outcome.ring_share)
    }
}

/// A gain is the ring's share of bytes over its share when it tells the truth.
fn figures(world: World) -> Vec<(&'static str, f64)> {
    let runs = |ring| Runs::of(world, ring);
    let share = |ring| runs(ring).ring_percent();
    let honest = runs(Ring::Honest);
    let throttles = runs(Ring::Throttles);
    let shares = share(Ring::Shares);
    let splits = share(Ring::Splits);
    let whole = share(Ring::Whole);
    let busy = Runs::of(World { load: 0.7, relays: 300, epoch_s: 120.0, ..world }, Ring::Honest);
    let total_mbps = honest.mean(|outcome| outcome.fill_of_all)
        * Run::new(world, Ring::Honest, 0).links.iter().sum::<f64>();
    let extra_mbps = (shares - whole) / 100.0 * total_mbps / (world.relays / 100) as f64;
    let stake_mbit = 9.0 * Params::for_epoch_ms(600_000).relay_stake.0 as f64 / 125_000.0;
    vec![
        ("Knee, Mbps", honest.mean(|outcome| outcome.knee)),
        ("Throttling to 0.3: gain", throttles.ring_percent() / share(Ring::IsSmall)),
        ("Throttling to 0.3: % of bytes", throttles.ring_percent()),
        ("Ten to a link: gain", shares / splits),
        ("Ten to a link: % of bytes", shares),
        ("The same, paying itself: % of bytes", share(Ring::SharesAndPads)),
        (
            "Yield of the smallest quarter",
            honest.mean(|outcome| outcome.fill[0] / outcome.fill_of_all),
        ),
        (
            "Yield of the largest quarter",
            honest.mean(|outcome| outcome.fill[1] / outcome.fill_of_all),
        ),
        (
            "Largest over smallest, each",
            honest.mean(|outcome| outcome.mean_mbps[1] / outcome.mean_mbps[0]),
        ),
        ("95th percentile, s", honest.mean(|outcome| outcome.p95_s)),
        ("The same, under throttling", throttles.mean(|outcome| outcome.p95_s)),
        ("At 70% load: smallest quarter, % full", 100.0 * busy.mean(|outcome| outcome.fill[0])),
        ("At 70% load: largest quarter, % full", 100.0 * busy.mean(|outcome| outcome.fill[1])),
        ("At 70% load: 95th percentile, s", busy.mean(|outcome| outcome.p95_s)),
        ("Ten identities over one: in one prefix", share(Ring::SharesInOnePrefix) / whole),
        ("In ten prefixes, scored for a tenth each", splits / whole),
        ("In ten prefixes, scored in full", shares / whole),
        ("Minutes for that to earn nine more stakes", stake_mbit / extra_mbps / 60.0),
    ]
}

fn main() {
    let world = if std::env::args().any(|argument| argument == "lab") { LAB } else { DRIFTWAY };
    for (name, figure) in figures(world) {
        println!("{figure:>8.2}  {name}");
    }
}
