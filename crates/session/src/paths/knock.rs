//! Gives up an exit that has died in the midst of a transfer, without waiting for dials to time out.
//!
//! A silence alone proves little: a path with 15% loss has many, and so has a user on a train. So when
//! an exit's flow [halts](crate::Halt), the client *knocks*: it starts bare TCP connections to the exit, by
//! every way that it has. The exit's kernel answers those however busy the relay is. Each knock
//! follows a pong from a *witness*, another relay, which shows that the user's own link has just worked.
//! The exit is given up only if no knock is answered and the halt lasts throughout.
//!
//! Anything less leaves the session to the slower rules of `reroute.rs`. So does a connection that has much to
//! lose, since the exit's own link may be down for only a few seconds. Then just the newer ones are reset.

use std::time::Duration;

use tollgate_runtime::Instant;

use super::assign::Connection;
use super::reroute::TROUBLE_MEMORY;
use super::{Action, Closing, Pool, SessionId};
use crate::{Halt, Liveness};

/// A link that falls to 1/n of its speed spaces what it had queued n times as widely, and lets no knock
/// through meanwhile. A fall by up to this much is not taken for a death.
const DEEPEST_FALL: u32 = 200;

/// The least silence for a verdict. A session that has lately come back from one as long is not knocked for.
pub(super) const SILENT_TIMEOUTS: u32 = 2;

/// A reset spares an application a dial's timeout if the exit is dead, and otherwise may have it repeat all that
/// it has done. We guess that deaths are twice as common, so an older connection does better to wait.
const ESTABLISHED_AFTER: Duration = Liveness::DIAL_TIMEOUT.saturating_mul(2);

/// How to find out whether an exit is there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Knocking {
    /// The first hops to knock through, each its own witness. `None` is the direct way.
    pub ways: Vec<Option<SessionId>>,
    /// The witnesses of the direct way.
    pub witnesses: Vec<SessionId>,
    /// No verdict is due before then.
    pub until: Instant,
    halt: Halt,
}

impl Knocking {
    /// How many pongs a way waits for, with a knock before all but the last. With 15% loss each way, 7
    /// knocks all fail once in 8,000 times, even if TCP repeats none.
    pub const ROUNDS: u32 = 8;
}

impl Pool {
    /// How to knock at a session's exit, if unanswered knocks would be reason enough to give it up.
    pub fn knocking(&self, id: SessionId, now: Instant) -> Option<Knocking> {
        let halt = self.sessions.get(&id)?.status.halt?;
        let is_lossy = self.hops(id).any(|hop| self.sessions[&hop].is_lossy(now));
        let wait = (SILENT_TIMEOUTS * self.timeout(id)).max(DEEPEST_FALL * halt.usual_gap);
        let wait = if is_lossy { 2 * wait } else { wait };
        let is_explained = |hop| {
            let outage = self.sessions[&hop].last_outage;
            outage.is_some_and(|at| now < at + TROUBLE_MEMORY) || hop != id && !self.is_open(hop)
        };
        let ways: Vec<_> = self.ways(id).collect();
        let is_of_use = wait < Liveness::DIAL_TIMEOUT
            && self.has_traffic(id)
            && !ways.is_empty()
            && !self.relay_of(id).candidate.is_behind_nat
            && !self.hops(id).any(is_explained)
            && self.paths().any(|path| path != id && self.is_open(path));
        is_of_use.then(|| Knocking {
            ways,
            witnesses: self.direct_sessions().filter(|&other| other != id).collect(),
            until: (halt.since + wait).max(now + self.timeout(id)),
            halt,
        })
    }

    /// Every round of every way has passed, and no knock was answered.
    pub fn handle_unanswered(&mut self, id: SessionId, tried: &Knocking, now: Instant) {
        let is_same = |current: Knocking| {
            current.halt == tried.halt && current.ways.iter().all(|way| tried.ways.contains(way))
        };
        if !self.knocking(id, now).is_some_and(is_same) {
            return;
        }
        let session = &self.sessions[&id];
        let younger_than = ESTABLISHED_AFTER + now.saturating_duration_since(tried.halt.since);
        let is_established = |connection: &Connection| now >= connection.opened + younger_than;
        // An application that has ended its upload may have left, and would not send it again.
        if session.status.has_unconfirmed_end || session.connections.values().any(is_established) {
            self.actions.push_back(Action::ResetConnections { session: id, younger_than });
        } else {
            self.close(id, Closing::Silent, now);
        }
    }

    /// Knocks once for each halt.
    pub(super) fn consider_knocking(&mut self, id: SessionId, now: Instant) {
        if let Some(Knocking { halt, .. }) = self.knocking(id, now)
            && self.sessions[&id].knocked_for != Some(halt)
        {
            self.update(id, |session| session.knocked_for = Some(halt));
            self.actions.push_back(Action::Knock(id));
        }
    }
}
