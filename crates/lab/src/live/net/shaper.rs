//! Users' and validators' own links: a queue each way, which drains at the link's speed.
//!
//! Thousands of users share one wire, so the kernel cannot give each a token bucket cheaply. Most
//! links have no speed at all, until a scenario gives them one or throttles them.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::live::address::Owner;
use crate::population::{Member, Population, User};

/// A packet that would wait for longer than this, on top of its own time on the link, is lost.
const QUEUE: Duration = Duration::from_millis(100);

/// Every such link.
#[derive(Debug)]
pub struct Shaper {
    users: Vec<[Mutex<Queue>; 2]>,
    validators: Vec<[Mutex<Queue>; 2]>,
}

/// Which way a packet goes on a link.
#[derive(Clone, Copy, Debug)]
pub enum Direction {
    /// From the internet.
    Down,
    /// Towards it.
    Up,
}

#[derive(Debug)]
struct Queue {
    own_mbps: f64,
    mbps: f64,
    empty_at: Instant,
}

impl Shaper {
    /// The links as the scenario has them.
    pub fn new(all: &Population) -> Self {
        let queue = |mbps| Mutex::new(Queue { own_mbps: mbps, mbps, empty_at: Instant::now() });
        let user = |user: &User| [user.down_mbps, user.up_mbps].map(f64::from).map(queue);
        Self {
            users: all.users.iter().map(user).collect(),
            validators: all.validators.iter().map(|_| [f64::INFINITY; 2].map(queue)).collect(),
        }
    }

    /// Sets a link to a multiple of its speed, if it is one of these.
    pub fn throttle(&self, member: Member, factor: f64) {
        let is_user = matches!(member, Member::User(_));
        let usual = if is_user { User::USUAL_MBPS } else { Population::VALIDATOR_MBPS };
        for queue in self.line(member).into_iter().flatten() {
            let queue = &mut *queue.lock();
            queue.mbps = match queue.own_mbps {
                own if own.is_finite() || (factor - 1.0).abs() < 1e-9 => own * factor,
                _ => usual * factor,
            }
            .max(0.001);
        }
    }

    /// How long a packet takes on its owner's link, unless the queue is full.
    pub fn pass(
        &self,
        owner: Owner,
        direction: Direction,
        bytes: usize,
        now: Instant,
    ) -> Option<Duration> {
        let line = if let Owner::Member(member, _) = owner { self.line(member) } else { None };
        let Some(line) = line else { return Some(Duration::ZERO) };
        let queue = &mut *line[direction as usize].lock();
        if queue.mbps.is_infinite() {
            return Some(Duration::ZERO);
        }
        let sending = Duration::from_secs_f64(bytes as f64 * 8e-6 / queue.mbps);
        let waiting = queue.empty_at.saturating_duration_since(now);
        (waiting <= QUEUE + sending).then(|| {
            queue.empty_at = now + waiting + sending;
            waiting + sending
        })
    }

    fn line(&self, member: Member) -> Option<&[Mutex<Queue>; 2]> {
        match member {
            Member::User(index) => self.users.get(index),
            Member::Validator(index) => self.validators.get(index),
            Member::Relay(_) | Member::Prober(_) => None,
        }
    }
}
