//! Limits on one connection's onward dials: how many are under way, and how many fail.
//!
//! A dial that fails carries nothing and so costs nothing, which a port scanner would love. But all of a
//! user's applications share the connection, and one that retries a dead site must not shut out the rest.
//! So each [`Class`] of destinations has limits of its own.

use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};
use tollgate_limit::rate::Bucket;
use tollgate_transport::{Denial, Target};

use crate::timers;

const OPEN_DIALS: usize = 64;
const FAILURES_PER_SECOND: f64 = 10.0;
const FAILURE_BURST: f64 = 300.0;
/// Of the destinations that were reached, and again of those that failed.
const REMEMBERED: usize = 256;
/// More than a browser tries while a site restarts.
const DEAD_AFTER: u32 = 32;
const WEB_PORTS: [u16; 2] = [80, 443];

/// What the connection's earlier dials say of a destination.
#[derive(Clone, Copy)]
enum Class {
    Reached,
    Failing,
    /// It has failed [`DEAD_AFTER`] times in a row.
    Dead,
    NewWeb,
    NewOther,
}

pub(super) struct DialLimits {
    /// By [`Class`].
    limits: [ClassLimits; 5],
    history: Mutex<History>,
    created: Instant,
}

struct ClassLimits {
    open: Semaphore,
    failures: Mutex<Bucket>,
}

/// Hashes of destinations, oldest first. None is in both lists.
#[derive(Default)]
struct History {
    reached: VecDeque<u64>,
    failed: VecDeque<Failures>,
}

struct Failures {
    destination: u64,
    count: u32,
    latest: Instant,
}

/// A dial that was let through. Unless it succeeds, it is charged as a failure when it is dropped.
pub(super) struct Attempt<'a> {
    history: &'a Mutex<History>,
    failures: Option<&'a Mutex<Bucket>>,
    destination: u64,
}

impl DialLimits {
    pub fn new() -> Self {
        let limits = std::array::from_fn(|_| ClassLimits {
            open: Semaphore::new(OPEN_DIALS),
            failures: Mutex::new(Bucket::full(FAILURES_PER_SECOND, FAILURE_BURST, Duration::ZERO)),
        });
        Self { limits, history: Mutex::default(), created: Instant::now() }
    }

    /// Waits for a turn, to be held while dialling. A refusal is not charged, since nothing was dialled.
    pub async fn admit(&self, target: &Target) -> Option<(Attempt<'_>, SemaphorePermit<'_>)> {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let (destination, port) = match target {
            Target::Host { host, port } => (hasher.hash_one((host, port, "tcp")), *port),
            Target::Datagrams { host, port } => (hasher.hash_one((host, port, "udp")), *port),
            Target::Relay(next) => (hasher.hash_one(next.address), next.address.port()),
        };
        let class = self.history.lock().class_of(destination, port);
        let ClassLimits { open, failures } = &self.limits[class as usize];
        let turn = timeout(timers::DIAL_QUEUE, open.acquire()).await.ok()?.ok()?;
        if !failures.lock().is_open(self.created.elapsed()) {
            return None;
        }
        Some((Attempt { history: &self.history, failures: Some(failures), destination }, turn))
    }
}

impl History {
    fn class_of(&self, destination: u64, port: u16) -> Class {
        let failures = self.failures_of(destination);
        if self.reached.contains(&destination) {
            Class::Reached
        } else if failures >= DEAD_AFTER {
            Class::Dead
        } else if failures > 0 {
            Class::Failing
        } else if WEB_PORTS.contains(&port) {
            Class::NewWeb
        } else {
            Class::NewOther
        }
    }

    fn failures_of(&self, destination: u64) -> u32 {
        let found = self.failed.iter().find(|failures| failures.destination == destination);
        let recent = found.filter(|failures| failures.latest.elapsed() < timers::FAILING_FOR);
        recent.map_or(0, |failures| failures.count)
    }

    fn forget(&mut self, destination: u64) {
        self.reached.retain(|reached| *reached != destination);
        self.failed.retain(|failures| failures.destination != destination);
    }
}

impl Attempt<'_> {
    /// Runs the dial, and takes note if it fails or is slow. One that is cancelled early says nothing of
    /// its destination.
    pub async fn watch<T>(
        &self,
        dial: impl Future<Output = Result<T, Denial>>,
    ) -> Result<T, Denial> {
        let mut dial = pin!(dial);
        let dialled = match timeout(timers::FAILING_AFTER, &mut dial).await {
            Ok(dialled) => dialled,
            Err(_) => {
                self.note_failure();
                dial.await
            }
        };
        if dialled.as_ref().is_err_and(|denial| *denial != Denial::Busy) {
            self.note_failure();
        }
        dialled
    }

    pub fn note_failure(&self) {
        let mut history = self.history.lock();
        let destination = self.destination;
        let count = history.failures_of(destination).saturating_add(1);
        history.forget(destination);
        remember(&mut history.failed, Failures { destination, count, latest: Instant::now() });
    }

    pub fn succeed(mut self) {
        self.failures = None;
        let mut history = self.history.lock();
        history.forget(self.destination);
        remember(&mut history.reached, self.destination);
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        if let Some(failures) = self.failures {
            failures.lock().charge(1.0);
        }
    }
}

fn remember<T>(list: &mut VecDeque<T>, item: T) {
    if list.len() == REMEMBERED {
        list.pop_front();
    }
    list.push_back(item);
}
