//! One member's machine: its disk, its clock, and the node that runs there unless something holds it
//! down. Faults can overlap, so each takes a hold and gives it back, and the node runs when none is
//! left. A node that dies by itself is started again a moment later, as a service manager would.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::node::{Environment, Node};
use super::process::Process;
use super::user::Device;
use super::{Observation, Testbed};
use crate::disk::Disk;
use crate::libc_shim::{Condition, true_time};
use crate::population::Member;

/// One member's machine.
#[derive(Debug)]
pub struct Machine {
    /// Whose it is.
    pub member: Member,
    /// Where its files are.
    pub disk: Disk,
    state: Mutex<State>,
    /// When it last woke from a pause, or got its link back.
    returned: Mutex<Option<Instant>>,
}

#[derive(Debug)]
struct State {
    node: Option<Box<dyn Node>>,
    environment: Environment,
    holds: Holds,
    freezes: usize,
    /// Until then, the node has a good reason to die.
    excused_until: Option<Instant>,
}

/// What keeps a node down.
#[derive(Debug)]
struct Holds {
    count: usize,
    /// A fault has ended since the node last ran.
    owes_recovery: bool,
}

impl Machine {
    /// A machine that is held down until its member arrives.
    pub fn new(member: Member, disk: Disk, clock_ahead_s: f64) -> Self {
        let condition = Condition { clock_ahead_s, sync_ms: 0.0 };
        let host_behind_ns = crate::libc_shim::host_behind_ns();
        let environment = Environment { condition, host_behind_ns, ..Environment::default() };
        let holds = Holds { count: 1, owes_recovery: false };
        let state = State { node: None, environment, holds, freezes: 0, excused_until: None };
        Self { member, disk, state: Mutex::new(state), returned: Mutex::default() }
    }

    /// Kills the node, and holds it down.
    pub fn hold(&self) {
        let mut state = self.state.lock();
        state.holds.count += 1;
        if let Some(mut node) = state.node.take() {
            node.kill();
        }
    }

    /// Asks the node to finish, and holds it down once it has.
    pub fn terminate(&self) {
        let mut state = self.state.lock();
        state.holds.count += 1;
        if let Some(node) = &mut state.node {
            node.terminate();
        }
    }

    /// Gives a hold back.
    pub fn release(&self, testbed: &Arc<Testbed>) -> anyhow::Result<()> {
        let mut state = self.state.lock();
        if state.holds.give_back() {
            testbed.observe(Observation::Restarted { member: self.member, at: true_time() });
        }
        if state.holds.count == 0
            && let Some(mut node) = state.node.take()
        {
            node.kill();
        }
        self.start(&mut state, testbed)
    }

    /// Gives back the hold of a fault, from which the node has to recover once nothing else holds it.
    pub fn restart(&self, testbed: &Arc<Testbed>) -> anyhow::Result<()> {
        self.state.lock().holds.owes_recovery = true;
        self.release(testbed)
    }

    /// Notes that a fault which took no hold has ended, and that the node has to recover from it.
    pub fn recover(&self, testbed: &Testbed) {
        let holds = &mut self.state.lock().holds;
        if holds.count == 0 {
            testbed.observe(Observation::Restarted { member: self.member, at: true_time() });
        } else {
            holds.owes_recovery = true;
        }
    }

    /// Freezes the node, or takes one freeze back.
    pub fn freeze(&self, frozen: bool) {
        let mut state = self.state.lock();
        state.freezes = if frozen { state.freezes + 1 } else { state.freezes - 1 };
        let frozen = state.freezes > 0;
        if let Some(node) = &mut state.node {
            node.freeze(frozen);
        }
    }

    /// Changes its environment, for this node and any after it.
    pub fn change(&self, change: impl FnOnce(&mut Environment)) {
        let State { node, environment, .. } = &mut *self.state.lock();
        change(environment);
        if let Some(node) = node {
            node.update(environment);
        }
    }

    /// Expects that the node may die in the next while.
    pub fn excuse(&self, time: Duration) {
        self.state.lock().excused_until = Some(Instant::now() + time);
    }

    /// Notes that it is waking from a pause, or getting its link back.
    pub fn comes_back(&self) {
        *self.returned.lock() = Some(Instant::now());
    }

    /// Whether a wait that ends now may have begun while it was itself away.
    pub fn is_just_back(&self) -> bool {
        const LONGEST_WAIT: Duration = Duration::from_secs(10);
        self.returned.lock().is_some_and(|at| at.elapsed() < LONGEST_WAIT)
    }

    /// Starts the node again if it has died by itself.
    pub fn supervise(&self, testbed: &Arc<Testbed>) -> anyhow::Result<()> {
        let mut state = self.state.lock();
        let Some(last_log_line) = state.node.as_mut().and_then(|node| node.ended()) else {
            return Ok(());
        };
        state.node = None;
        if state.holds.count == 0 {
            let expected = state.excused_until.is_some_and(|until| Instant::now() < until);
            if !expected {
                testbed.say(format!("{} died: {last_log_line}", self.member));
            }
            testbed.observe(Observation::Died {
                member: self.member,
                at: true_time(),
                expected,
                last_log_line,
            });
        }
        self.start(&mut state, testbed)
    }

    /// The node's process, if it is running in one of its own.
    pub fn pid(&self) -> Option<u32> {
        self.state.lock().node.as_ref()?.pid()
    }

    /// Starts a second copy of the member beside it, from the folder that this event has filled.
    pub fn twin(&self, testbed: &Arc<Testbed>, event: usize) -> anyhow::Result<Box<dyn Node>> {
        let environment = self.state.lock().environment.clone();
        self.launch(testbed, &Environment { twin: Some(event), ..environment })
    }

    fn launch(&self, testbed: &Arc<Testbed>, now: &Environment) -> anyhow::Result<Box<dyn Node>> {
        Ok(match self.member {
            Member::User(index) => {
                let data = now.data(&testbed.setup.home(self.member));
                Box::new(Device::start(testbed, index, data, now, now.twin.is_some())?)
            }
            member => Box::new(Process::start(testbed, member, now)?),
        })
    }

    fn start(&self, state: &mut State, testbed: &Arc<Testbed>) -> anyhow::Result<()> {
        if state.holds.count == 0 && !testbed.over() {
            let mut node = self.launch(testbed, &state.environment)?;
            node.freeze(state.freezes > 0);
            state.node = Some(node);
        }
        Ok(())
    }
}

impl Holds {
    /// Whether the node now begins to recover from a fault.
    fn give_back(&mut self) -> bool {
        self.count -= 1;
        self.count == 0 && std::mem::take(&mut self.owes_recovery)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_away_when_its_fault_ends_begins_to_recover_when_it_returns() {
        let mut holds = Holds { count: 2, owes_recovery: true };
        assert!(!holds.give_back());
        assert!(holds.give_back());
        holds.count += 1;
        assert!(!holds.give_back());
    }
}
