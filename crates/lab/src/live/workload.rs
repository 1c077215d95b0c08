//! What one user wants, and when. It follows from the seed alone, so a control run asks for the very
//! same transfers, however the system treated the last ones.

use rand::RngExt;
use rand_distr::Exp1;

use crate::population::Population;
use crate::rng_seed::Prng;
use crate::scenario::{Scenario, lognormal};

/// Most transfers are small and most bytes are in the big ones.
const SIZE_SIGMA: f64 = 1.0;
/// A request for a download, or the answer to an upload.
pub const SMALL_BYTES: u32 = 200;

/// A stretch of time for which a user's client runs.
#[derive(Clone, Debug)]
pub struct Session {
    /// When it begins.
    pub starts: f64,
    /// When it ends.
    pub ends: f64,
    /// Whether it ends without a goodbye.
    pub silent: bool,
    /// Whether the client remembers its relays from the last.
    pub loyal: bool,
    /// Whether it goes on once a deposit is spent.
    pub tops_up: bool,
    /// How many relays to use, if the scenario says.
    pub relays_at_once: Option<usize>,
    /// How much to deposit, if the scenario says.
    pub prepaid_bytes: Option<u64>,
    /// What it asks for, in order.
    pub requests: Vec<TransferRequest>,
}

/// One transfer that a user wants.
#[derive(Clone, Copy, Debug)]
pub struct TransferRequest {
    /// When.
    pub at: f64,
    /// Bytes to send.
    pub up: u32,
    /// Bytes to get.
    pub down: u32,
    /// From where.
    pub origin: u8,
}

impl TransferRequest {
    /// The least that shows that the way is open.
    pub fn hello(at: f64) -> Self {
        Self { at, up: SMALL_BYTES, down: 10 * SMALL_BYTES, origin: 1 }
    }
}

/// A user's sessions, in order. A clone of its wallet has a life of its own.
pub fn sessions(scenario: &Scenario, all: &Population, user: usize, clone: bool) -> Vec<Session> {
    let workload = &scenario.sessions;
    let online = scenario.traffic.online_share;
    let end = scenario.epochs as f64;
    let prng =
        &mut scenario.rng_seed.prng(if clone { "clone's sessions" } else { "sessions" }, user);
    let arrives = all.users[user].traits.arrives;
    let mut sessions = Vec::new();
    let mut starts = arrives;
    // A newcomer comes because it wants something. A founder may be found offline.
    let mut offline = arrives == 0.0 && prng.random::<f64>() >= online;
    while starts < end {
        let length = workload
            .length_epochs
            .as_ref()
            .map_or(end, |distribution| distribution.sample(prng).max(0.01));
        let pause = length * (1.0 - online) / online;
        if std::mem::take(&mut offline) {
            starts +=
                pause * if workload.length_epochs.is_some() { prng.random() } else { f64::MAX };
            continue;
        }
        let ends = end.min(starts + length);
        let mut requests = requests(scenario, all, user, starts..ends, prng);
        if starts == arrives && arrives > 0.0 {
            requests.insert(0, TransferRequest::hello(starts));
        }
        let need: f64 =
            requests.iter().map(|request| f64::from(request.up) + f64::from(request.down)).sum();
        sessions.push(Session {
            starts,
            ends,
            silent: prng.random::<f64>() < workload.silent_end_share,
            loyal: prng.random::<f64>() < workload.same_relay_next_time,
            tops_up: prng.random::<f64>() < workload.top_up_share,
            relays_at_once: workload
                .relays_at_once
                .as_ref()
                .map(|distribution| distribution.sample(prng).max(1.0) as usize),
            prepaid_bytes: workload
                .prepaid_over_need
                .as_ref()
                .map(|distribution| (need * distribution.sample(prng)) as u64),
            requests,
        });
        starts = ends + pause;
    }
    sessions
}

/// Arrivals at random, at the highest load, thinned to the load of the moment.
fn requests(
    scenario: &Scenario,
    all: &Population,
    user: usize,
    span: std::ops::Range<f64>,
    prng: &mut Prng,
) -> Vec<TransferRequest> {
    let traffic = &scenario.traffic;
    let user = &all.users[user];
    let class = &traffic.classes[user.class];
    let peak = traffic.load.iter().map(|(_, load)| *load).reduce(f64::max).unwrap_or(1.0);
    let mean_bytes = class.object_kb * 1e3;
    let each_epoch =
        user.demand_bps / 8.0 / traffic.online_share * scenario.size.epoch_s * peak / mean_bytes;
    let mut at = span.start;
    let mut requests = Vec::new();
    loop {
        at += prng.sample::<f64, _>(Exp1) / each_epoch;
        if !span.contains(&at) {
            return requests;
        }
        let size = mean_bytes * lognormal(SIZE_SIGMA, prng) / (SIZE_SIGMA * SIZE_SIGMA / 2.0).exp();
        let size = (size as u32).max(1);
        let (up, down) = if prng.random::<f64>() < class.upload {
            (size, SMALL_BYTES)
        } else {
            (SMALL_BYTES, size)
        };
        if prng.random::<f64>() * peak < traffic.load_at(at) {
            requests.push(TransferRequest { at, up, down, origin: prng.random_range(1..=254) });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::live;

    #[test]
    fn users_who_come_and_go_still_ask_for_the_offered_load_between_them() {
        let scenario = live(
            "users = 2000\noffered_mbps = 100\n[traffic]\nonline_share = 0.5\nload = [[0, 1], [6, 3]]
             [sessions]\nlength_epochs = { dist = 'lognormal', median = 0.2, sigma = 0.5 }",
        );
        let all = Population::of(&scenario);
        let requests = (0..2000)
            .flat_map(|user| sessions(&scenario, &all, user, false))
            .flat_map(|session| session.requests);
        let mbps = requests.map(|request| f64::from(request.up + request.down)).sum::<f64>() * 8e-6
            / 360.0;
        assert!((190.0..210.0).contains(&mbps), "{mbps}");
    }
}
