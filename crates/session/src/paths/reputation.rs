//! All that a client holds for or against one relay.
//!
//! The pool reports [`Evidence`], and asks the [`Reputation`] for verdicts. Each verdict has its own life:
//!
//! | Verdict | Evidence | Lasts |
//! | --- | --- | --- |
//! | A way to it is backed off | A session or a dial has ended | From 0.5 s, growing with each failure |
//! | Slow, or unreliable | Its [`ServiceRecord`] | 3 epochs after the last sample, also across a restart |
//! | Far short of its score | The same (`shortfall.rs`) | 36 epochs |
//! | Frozen | Short direct connections have gone silent (`freeze.rs`) | 3 epochs, or until a long one |
//! | Wasteful | Its [`Waste`] | A day |
//! | Banned | It has cheated | A day |

use std::time::Duration;

use rand::rngs::StdRng;
use tollgate_protocol::{ByteCount, Epoch};
use tollgate_runtime::Instant;

use super::backoff::{Backoff, Clock};
use super::freeze::FreezeLimit;
use super::health::POOR;
use super::waste::Waste;
use super::{ServiceRecord, Stall, Transfer};
use crate::Liveness;

/// After this a frozen relay gets another try, since the user may be on another network.
const FROZEN_EPOCHS: u32 = 3;
/// A connection that takes over a frozen one's download freezes at once, and that is noticed within this time.
pub(super) const FREEZES_WITHIN: Duration = Liveness::MAX_TIMEOUT.saturating_mul(2);

/// How a relay is reached. One that a censor blocks may still make a good exit, so each way has its own backoff.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Way {
    Direct,
    ThroughFirstHop,
}

impl Way {
    pub fn of<T>(first_hop: Option<T>) -> Self {
        first_hop.map_or(Self::Direct, |_| Self::ThroughFirstHop)
    }
}

/// Something that the client has seen of a relay at first hand.
#[derive(Clone, Copy, Debug)]
pub(super) enum Evidence<'a> {
    /// A download through it has been timed.
    Timed(Transfer),
    /// A connection is over, and had been answered with this much.
    Succeeded(ByteCount),
    /// It has let a connection down.
    Stalled(Stall),
    /// A connection has brought this much, and then junk, or its application has hung up on it.
    Spoiled { site: &'a str, received: ByteCount },
    /// A session or an attempt is over. Only one that `has_lasted` clears the past, or a relay that hangs up on
    /// everyone would be redialled in a tight loop.
    Ended { way: Way, has_lasted: bool },
    /// That was a handshake through a first hop, which may have been the one at fault.
    OutOfReach,
    /// That was because it is stopping or crowded.
    Draining(Way),
    /// A short direct connection was silent while a new one shook hands. That `is_expected` of a firewall which is
    /// known to freeze other relays.
    Froze { limit: FreezeLimit, is_expected: bool },
    /// A direct connection has carried more than a freeze allows.
    OutlastedFreeze,
    /// It has done what an honest relay never would.
    Cheated,
    /// It is being dialled to save a first hop. Even a dial that succeeds counts, in case that way soon fails again.
    Shortcut,
    /// It is about to be reached by another way than the one that was timed.
    NewWay,
}

/// When evidence is seen, and the network's units of time.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    pub now: Instant,
    pub epoch: Epoch,
    pub epoch_length: Duration,
    pub day: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Reputation {
    service: ServiceRecord,
    waste: Waste,
    backoff: [Backoff; 2],
    was_out_of_reach: bool,
    freezing: Freezing,
    banned_until: Option<Instant>,
}

/// Whether a firewall freezes direct connections to a relay.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Freezing {
    #[default]
    Unknown,
    Outlasted,
    Suspected {
        limit: FreezeLimit,
        until: Instant,
    },
    Frozen {
        until: Instant,
    },
}

impl Reputation {
    /// From what an earlier run has saved.
    pub fn new(service: ServiceRecord) -> Self {
        Self { service, ..Self::default() }
    }

    pub fn observe(&mut self, evidence: Evidence, at: Moment, random: &mut StdRng) {
        match evidence {
            Evidence::Timed(transfer) => self.service.record_transfer(transfer, at.epoch),
            Evidence::Succeeded(received) => {
                self.waste.record_success(received);
                self.service.record_outcome(true, at.epoch);
            }
            Evidence::Stalled(stall) => {
                // The other failures are often the destination's or the user's doing.
                for _ in 0..if stall == Stall::Garbled { 2 } else { 1 } {
                    self.service.record_outcome(false, at.epoch);
                }
            }
            Evidence::Spoiled { site, received } => {
                self.waste.record_spoiled(site, received, at.now, at.day);
            }
            Evidence::Ended { way, has_lasted } => {
                if has_lasted {
                    self.backoff[way as usize] = Backoff::default();
                }
                self.backoff[way as usize].fail(at.now, random);
                self.was_out_of_reach = false;
            }
            Evidence::OutOfReach => self.was_out_of_reach = true,
            Evidence::Draining(way) => self.backoff[way as usize].raise_to(at.epoch_length),
            Evidence::Froze { limit, is_expected } => {
                let is_certain = match self.freezing {
                    Freezing::Unknown => is_expected,
                    Freezing::Outlasted => false,
                    Freezing::Suspected { limit: earlier, .. } => {
                        is_expected || limit.agrees_with(earlier)
                    }
                    Freezing::Frozen { .. } => true,
                };
                if is_certain {
                    self.freezing =
                        Freezing::Frozen { until: at.now + FROZEN_EPOCHS * at.epoch_length };
                    self.backoff[Way::Direct as usize].fail(at.now, random);
                } else {
                    self.freezing = Freezing::Suspected { limit, until: at.now + FREEZES_WITHIN };
                }
            }
            Evidence::OutlastedFreeze => self.freezing = Freezing::Outlasted,
            Evidence::Cheated => self.banned_until = Some(at.now + at.day),
            Evidence::Shortcut => self.backoff[Way::Direct as usize].fail(at.now, random),
            Evidence::NewWay => self.service.forget_speed(),
        }
    }

    /// Forgets what was only true of the old one.
    pub fn handle_new_address(&mut self) {
        self.backoff = Default::default();
        self.freezing = Freezing::Unknown;
    }

    /// Drops the evidence that has grown too old. A speed under `bar` is far short of the relay's score.
    pub fn expire(&mut self, now: Instant, epoch: Epoch, bar: f64) {
        self.service.expire(epoch, bar);
        self.waste.expire(now);
        if let Freezing::Suspected { until, .. } | Freezing::Frozen { until } = self.freezing
            && now >= until
        {
            self.freezing = Freezing::Unknown;
        }
    }

    pub fn service(&self) -> &ServiceRecord {
        &self.service
    }

    pub fn backoff(&self, way: Way) -> &Backoff {
        &self.backoff[way as usize]
    }

    /// When this way last failed.
    pub fn last_failure(&self, way: Way) -> Option<Instant> {
        self.backoff(way).last_failure()
    }

    /// Whether its last failure may have been a first hop's fault.
    pub fn was_out_of_reach(&self) -> bool {
        self.was_out_of_reach
    }

    pub fn is_reliable(&self) -> bool {
        self.service.reliability() > POOR
    }

    pub fn is_frozen(&self) -> bool {
        matches!(self.freezing, Freezing::Frozen { .. })
    }

    /// Whether one more freeze would settle it.
    pub fn may_be_frozen(&self) -> bool {
        matches!(self.freezing, Freezing::Suspected { .. })
    }

    pub fn seems_frozen(&self) -> bool {
        self.is_frozen() || self.may_be_frozen()
    }

    /// Whether a direct connection has shown that it is not.
    pub fn has_outlasted_freeze(&self) -> bool {
        self.freezing == Freezing::Outlasted
    }

    pub fn is_wasteful(&self) -> bool {
        self.waste.is_excessive()
    }

    pub fn is_banned(&self, clock: &Clock) -> bool {
        self.banned_until.is_some_and(|until| !clock.has_reached(until))
    }

    /// Whether it has been caught cheating in this run, even if its ban is over.
    pub fn has_cheated(&self) -> bool {
        self.banned_until.is_some()
    }
}
