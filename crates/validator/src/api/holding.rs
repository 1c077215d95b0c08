//! How long a request is held for its answer.
//!
//! A caller who is told "not yet" asks again, and one who is told nothing waits for 30 s. Waiting costs only memory. So
//! a request that would be repeated is held beyond [`timers::HELD_REQUEST`]. While a crowd waits for a halted log, so
//! is a refusal. A validator that is cut off holds them too, since it cannot know. Its silence makes callers hedge.

use std::time::Duration;

use tollgate_protocol::IpPrefix;
use tollgate_protocol::rpc::{Reply, Request, RpcError};

use crate::admission::bonded;
use crate::timers;
use crate::validator::Validator;

/// About 1,000 requests. Fewer callers may as well hear soon that the ledger has stopped.
const CROWD_BYTES: usize = 8 << 20;
/// What a stream and its task take, with no request: 2,500 were measured.
const REFUSAL_BYTES: usize = 3072;

/// Whether a request waits for the log, and who sends it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Patience {
    /// It is answered without the log, or by a deadline of its own.
    None,
    /// A person may be waiting to hear what is wrong.
    User,
    /// A relay or a prober asks until it has the answer.
    Node,
}

impl Patience {
    pub fn of(request: &Request) -> Self {
        match request {
            Request::Submit(sent) if bonded::may_be_bonded(sent) => Self::Node,
            Request::Payout(..)
            | Request::Measurement(..)
            | Request::Epoch(_)
            | Request::Draw(..) => Self::Node,
            Request::Submit(_) | Request::Withdraw(_) | Request::Sealed(_) => Self::User,
            _ => Self::None,
        }
    }
}

impl Validator {
    /// Whether a request that has had its usual time is to wait on. A quarter of the memory is left for new ones.
    pub(super) fn may_hold_on(&self, patience: Patience) -> bool {
        let is_wanted =
            patience == Patience::Node || (patience == Patience::User && self.is_crowded());
        is_wanted && self.limits.memory.used() <= self.limits.memory.capacity() * 3 / 4
    }

    /// If a crowd waits for a halted log, holds back a refusal until a block comes, or its request's time is up.
    pub(super) async fn hold_refusal(&self, reply: &Reply, to: IpPrefix, arrived: Duration) {
        let context = &self.context;
        if !matches!(reply, Err(RpcError::Busy | RpcError::NotYet)) || !self.is_crowded() {
            return;
        }
        let (height, executed_at) = context.progress.read(|at| (at.tip.height, at.executed_at));
        let now = context.now();
        if now > executed_at + timers::STALLED_AFTER
            && let Some(_held) = self.limits.refusals.take(to, REFUSAL_BYTES)
        {
            let left = (arrived + timers::LONGEST_HOLD).saturating_sub(now);
            context.host.within(left, context.reach(height + 1)).await;
        }
    }

    fn is_crowded(&self) -> bool {
        self.limits.memory.used() + self.limits.refusals.used() >= CROWD_BYTES
    }
}
