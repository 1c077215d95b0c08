//! Load shedding: while the log lags, users' work waits, so that claims do not.
//!
//! Claims are bounded by the channels, and a relay waits for one answer before it sends more. So a backlog of claims
//! drains by itself, as long as nothing else is let in. The rest is turned away in order of [`Work`], before it is
//! unsealed or checked. A request first waits a moment for the lag to pass. So one long block refuses nobody, and a
//! caller that asks again at once still asks only once a second. Afterwards the work comes back [by degrees](super::ramp).
//!
//! A trickle of each kind is always let in, and nothing is shed while the log is quiet or halted.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tollgate_engine::Watch;
use tollgate_limit::rate::Limit;
use tollgate_protocol::rpc::{Request, RpcError};
use tollgate_protocol::{Checkpoint, IpPrefix, Params, Query, Timestamp, Transaction, Version};

use crate::admission::ramp::Ramp;
use crate::context::Context;
use crate::mempool::dissemination::Mempool;

/// How long a request, or a queue's next batch, waits for the lag to pass. Callers hedge after 1.5 s.
const HOLD: Duration = Duration::from_secs(1);
const MEASURE_EVERY: Duration = Duration::from_millis(50);
/// A refusal costs one member about what an answer costs each, and a caller is refused many times. With 4 members,
/// shedding cut the throughput by over half: see `journal/shedding-and-witnesses.md`.
const FEWEST_MEMBERS: usize = 10;
/// With fewer in the mempool, load is not what makes a log slow.
const QUIET_TRANSACTIONS: usize = 500;
/// A log with no block for this long is halted, which no shedding would cure.
const HALTED_AFTER: Duration = Duration::from_secs(5);
/// Requests of each kind that the whole committee lets in however far it lags.
const TRICKLE_PER_S: u32 = 100;
/// One IP prefix's part of that, at each member.
const PREFIX_TRICKLE_PER_S: u32 = TRICKLE_PER_S / 4;
/// The mint rests for this part of an epoch before its end: 5 s, which is when relays make their last call.
const MINT_RESTS_FOR_PART: u64 = 120;
/// It goes on so many graces after the end, even if the epoch has not settled.
const MINT_RESTS_FOR_GRACES: u64 = 3;

/// What may be shed, the first to go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    Reads,
    /// Whatever takes a threshold signature of its own.
    Withdrawals,
    /// Channels, passes, deals, transfers and bonds.
    Openings,
}

pub struct Shedder {
    context: Arc<Context>,
    /// For each of [`Work::ALL`], whether it is being shed.
    shed: Watch<[bool; 3]>,
    trickles: [Limit<IpPrefix>; 3],
    ramps: [Mutex<Ramp>; 3],
}

/// When this validator first saw each height final, until it has executed that.
#[derive(Default)]
struct FinalBlocks(VecDeque<(u64, Duration)>);

impl Work {
    const ALL: [Self; 3] = [Self::Reads, Self::Withdrawals, Self::Openings];

    /// A sealed request may be anything, and so counts as the last to go until it is opened.
    pub fn of(request: &Request) -> Option<Self> {
        match request {
            Request::Submit(transaction) => Self::of_transaction(transaction),
            Request::Withdraw(_) | Request::Mint(..) => Some(Self::Withdrawals),
            Request::Sealed(_) | Request::Discover(_) | Request::Inquire(_) => Some(Self::Openings),
            _ => None,
        }
    }

    fn of_transaction(transaction: &Transaction) -> Option<Self> {
        match transaction {
            Transaction::Claims(_)
            | Transaction::Reports(_)
            | Transaction::Census(_)
            | Transaction::Beacon(_) => None,
            // A probe or a census waits for these, as it does for its channel.
            Transaction::Query {
                query: Query::Committee(..) | Query::Sink(..) | Query::Counted(..),
                ..
            } => Some(Self::Openings),
            Transaction::Query { .. } => Some(Self::Reads),
            _ if transaction.withdrawal().is_some() => Some(Self::Withdrawals),
            _ => Some(Self::Openings),
        }
    }

    fn tolerated_lag(self) -> Duration {
        Duration::from_millis(match self {
            Self::Reads => 250,
            Self::Withdrawals => 500,
            Self::Openings => 1_000,
        })
    }

    /// After `MintBehind` a wallet pauses, and does not try every other validator first.
    fn refusal(self) -> RpcError {
        if self == Self::Withdrawals { RpcError::MintBehind } else { RpcError::Busy }
    }
}

impl Shedder {
    pub fn new(context: Arc<Context>) -> Self {
        let trickle = |_| Limit::with_burst(PREFIX_TRICKLE_PER_S, TRICKLE_PER_S, HOLD);
        Self {
            context,
            shed: Watch::default(),
            trickles: Work::ALL.map(trickle),
            ramps: Default::default(),
        }
    }

    /// Returns when a request may go on, or else with its refusal.
    pub async fn admit(&self, work: Work, from: IpPrefix) -> Result<(), RpcError> {
        let context = &self.context;
        let deadline = context.now() + HOLD;
        if self.is_shed(work) && self.trickles_in(work, from) {
            return Ok(());
        }
        let is_wanted = self.hold(work).await;
        let left = deadline.saturating_sub(context.now());
        let reserve = || self.ramps[work as usize].lock().reserve(left, context.now());
        let turn = is_wanted.then(reserve).flatten();
        if turn.is_none() && is_wanted && self.trickles_in(work, from) {
            return Ok(());
        }
        if let Some(wait) = Some(turn.unwrap_or(left)).filter(|wait| !wait.is_zero()) {
            context.host.sleep(wait).await;
        }
        context.metrics.shed_requests.inc_by(turn.is_none().into());
        turn.map(drop).ok_or(work.refusal())
    }

    /// Waits a moment for such work to be wanted, and says whether it is.
    pub async fn hold(&self, work: Work) -> bool {
        let is_wanted = self.shed.until(|shed| !shed[work as usize]);
        !self.is_shed(work) || self.context.host.within(HOLD, is_wanted).await.is_some()
    }

    /// Measures the lag for as long as the validator runs. `queued` is how long the claims here will take to check.
    pub async fn follow(&self, mempool: &Mempool, queued: impl Fn() -> Duration) {
        let context = &self.context;
        let mut final_blocks = FinalBlocks::default();
        // This task's own wait for a thread is that of every request that is not read yet.
        let mut overslept = Duration::ZERO;
        loop {
            let now = context.now();
            let (tip, executed_at) = context.progress.read(|at| (at.tip, at.executed_at));
            let is_busy = mempool.is_busy();
            let is_quiet = !is_busy && mempool.transactions() < QUIET_TRANSACTIONS;
            // Older programs ask again at once, and refusing them can cost more than answering.
            let members = context.progress.read(|at| at.committee.members().len());
            let do_refusals_pay = tip.version >= Version::FOURTH && members >= FEWEST_MEMBERS;
            if is_quiet || !do_refusals_pay || now > executed_at + HALTED_AFTER {
                final_blocks = FinalBlocks::default();
                overslept = Duration::ZERO;
                self.publish(Duration::ZERO, false);
                context.reach(tip.height + 1).await;
                continue;
            }
            let executing = final_blocks.wait(context.engine.status().finalized, tip.height, now);
            let lag = executing.max(mempool.lag()).max(queued()).max(overslept);
            let params = context.network.params();
            self.publish(lag, is_busy && is_payout_near(params, &tip, context.host.now()));
            context.host.sleep(MEASURE_EVERY).await;
            overslept = (context.now() - now).saturating_sub(MEASURE_EVERY);
        }
    }

    fn publish(&self, lag: Duration, is_payout_near: bool) {
        self.context.metrics.lag_milliseconds.set(lag.as_millis() as i64);
        let is_shed = |work: Work| {
            lag > work.tolerated_lag() || (is_payout_near && work == Work::Withdrawals)
        };
        for (work, ramp) in Work::ALL.into_iter().zip(&self.ramps) {
            ramp.lock().set_lagging(lag > work.tolerated_lag(), self.context.now());
        }
        let shed = Work::ALL.map(is_shed);
        if shed != self.shed.get() {
            self.shed.set(shed);
        }
    }

    fn is_shed(&self, work: Work) -> bool {
        self.shed.read(|shed| shed[work as usize])
    }

    /// Every member does the work that any lets in, so a request is charged once for each.
    fn trickles_in(&self, work: Work, from: IpPrefix) -> bool {
        let members = self.context.progress.read(|at| at.committee.members().len());
        let trickle = &self.trickles[work as usize];
        let now = self.context.now();
        !trickle.is_saturated(now) && trickle.allows(from, members, now)
    }
}

impl FinalBlocks {
    /// How long the oldest final block has waited to be executed.
    fn wait(&mut self, finalized: u64, executed: u64, now: Duration) -> Duration {
        if self.0.back().is_none_or(|(height, _)| finalized > *height) {
            self.0.push_back((finalized, now));
        }
        while self.0.pop_front_if(|(height, _)| *height <= executed).is_some() {}
        self.0.front().map_or(Duration::ZERO, |(_, since)| now.saturating_sub(*since))
    }
}

/// Whether the cores are needed for an epoch's last claims.
fn is_payout_near(params: &Params, tip: &Checkpoint, now: Timestamp) -> bool {
    match tip.closing() {
        Some(_) => {
            now.ms_since(tip.start_of(tip.epoch, params)) <= MINT_RESTS_FOR_GRACES * params.grace_ms
        }
        None => tip.epoch_ends.ms_since(now) <= params.epoch_ms / MINT_RESTS_FOR_PART,
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Digest, Epoch};

    use super::*;

    #[test]
    fn the_lag_is_the_wait_of_the_oldest_final_block_however_few_there_are() {
        let mut blocks = FinalBlocks::default();
        let mut wait_s = |finalized, executed, now_s| {
            blocks.wait(finalized, executed, Duration::from_secs(now_s)).as_secs()
        };
        assert_eq!(wait_s(5, 5, 10), 0);
        assert_eq!(wait_s(6, 5, 20), 0);
        assert_eq!(wait_s(8, 5, 23), 3);
        assert_eq!(wait_s(8, 7, 24), 1);
        assert_eq!(wait_s(8, 8, 30), 0);
    }

    #[test]
    fn the_mint_rests_from_5_s_before_an_end_until_the_payout_and_for_8_s_at_most() {
        let params = Params::for_epoch_ms(600_000);
        let rests = |epoch: u64, settled: u64, now_ms| {
            let tip = Checkpoint {
                height: 1,
                time: Timestamp(now_ms),
                epoch: Epoch(epoch),
                epoch_ends: Timestamp((epoch + 1) * 600_000),
                settled: Some(Epoch(settled)),
                outcomes: Digest::ZERO,
                version: Version::NEWEST,
                upgrade_at: None,
            };
            is_payout_near(&params, &tip, tip.time)
        };
        assert_eq!([rests(1, 0, 1_194_000), rests(1, 0, 1_195_500)], [false, true]);
        assert_eq!([rests(2, 0, 1_201_500), rests(2, 1, 1_201_500)], [true, false]);
        assert!(!rests(2, 0, 1_203_500));
    }
}
