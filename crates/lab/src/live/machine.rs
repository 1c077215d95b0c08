//! One member's machine: its disk, its clock, and the node that runs there unless something holds it
//! down. Faults can overlap, so each takes a hold and gives it back, and the node runs when none is
//! left. A node that dies by itself is started again a moment later, as a service manager would.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::node::{Circumstances, Node};
use super::process::Process;
use super::user::Device;
use super::{Note, Stage};
use crate::disk::Disk;
use crate::population::Member;
use crate::quirks::{Condition, true_time};

/// One member's machine.
#[derive(Debug)]
pub struct Machine {
    /// Whose it is.
    pub member: Member,
    /// Where its files are.
    pub disk: Disk,
    state: Mutex<State>,
    /// When it last woke from a pause, or got its line back.
    returned: Mutex<Option<Instant>>,
}

#[derive(Debug)]
struct State {
    node: Option<Box<dyn Node>>,
    circumstances: Circumstances,
    holds: usize,
    freezes: usize,
    /// Until then, the node has a good reason to die.
    excused_until: Option<Instant>,
}

impl Machine {
    /// A machine that is held down until its member arrives.
    pub fn new(member: Member, disk: Disk, clock_ahead_s: f64) -> Self {
        let condition = Condition { clock_ahead_s, sync_ms: 0.0 };
        let host_behind_ns = crate::quirks::host_behind_ns();
        let circumstances = Circumstances { condition, host_behind_ns, ..Circumstances::default() };
        let state = State { node: None, circumstances, holds: 1, freezes: 0, excused_until: None };
        Self { member, disk, state: Mutex::new(state), returned: Mutex::default() }
    }

    /// Kills the node, and holds it down.
    pub fn hold(&self) {
        let mut state = self.state.lock();
        state.holds += 1;
        state.node.take().into_iter().for_each(|mut node| node.kill());
    }

    /// Asks the node to finish, and holds it down once it has.
    pub fn dismiss(&self) {
        let mut state = self.state.lock();
        state.holds += 1;
        state.node.iter_mut().for_each(|node| node.dismiss());
    }

    /// Gives a hold back.
    pub fn release(&self, stage: &Arc<Stage>) -> anyhow::Result<()> {
        let mut state = self.state.lock();
        state.holds -= 1;
        if state.holds == 0 {
            state.node.take().into_iter().for_each(|mut node| node.kill());
        }
        self.start(&mut state, stage)
    }

    /// Gives back the hold of a fault, from which the node now has to recover.
    pub fn restart(&self, stage: &Arc<Stage>) -> anyhow::Result<()> {
        stage.note(Note::Restarted { member: self.member, at: true_time() });
        self.release(stage)
    }

    /// Freezes the node, or takes one freeze back.
    pub fn freeze(&self, frozen: bool) {
        let mut state = self.state.lock();
        state.freezes = if frozen { state.freezes + 1 } else { state.freezes - 1 };
        let frozen = state.freezes > 0;
        state.node.iter_mut().for_each(|node| node.freeze(frozen));
    }

    /// Changes its circumstances, for this node and any after it.
    pub fn change(&self, change: impl FnOnce(&mut Circumstances)) {
        let State { node, circumstances, .. } = &mut *self.state.lock();
        change(circumstances);
        node.iter_mut().for_each(|node| node.brief(circumstances));
    }

    /// Expects that the node may die in the next while.
    pub fn excuse(&self, time: Duration) {
        self.state.lock().excused_until = Some(Instant::now() + time);
    }

    /// Notes that it is waking from a pause, or getting its line back.
    pub fn comes_back(&self) {
        *self.returned.lock() = Some(Instant::now());
    }

    /// Whether a wait that ends now may have begun while it was itself away.
    pub fn is_just_back(&self) -> bool {
        const LONGEST_WAIT: Duration = Duration::from_secs(10);
        self.returned.lock().is_some_and(|at| at.elapsed() < LONGEST_WAIT)
    }

    /// Starts the node again if it has died by itself.
    pub fn tend(&self, stage: &Arc<Stage>) -> anyhow::Result<()> {
        let mut state = self.state.lock();
        let Some(last_words) = state.node.as_mut().and_then(|node| node.ended()) else {
            return Ok(());
        };
        state.node = None;
        if state.holds == 0 {
            let expected = state.excused_until.is_some_and(|until| Instant::now() < until);
            if !expected {
                stage.say(format!("{} died: {last_words}", self.member));
            }
            stage.note(Note::Died { member: self.member, at: true_time(), expected, last_words });
        }
        self.start(&mut state, stage)
    }

    /// The node's process, if it is running in one of its own.
    pub fn pid(&self) -> Option<u32> {
        self.state.lock().node.as_ref()?.pid()
    }

    /// Starts a second copy of the member beside it, from the folder that this event has filled.
    pub fn twin(&self, stage: &Arc<Stage>, event: usize) -> anyhow::Result<Box<dyn Node>> {
        let circumstances = self.state.lock().circumstances.clone();
        self.launch(stage, &Circumstances { twin: Some(event), ..circumstances })
    }

    fn launch(&self, stage: &Arc<Stage>, now: &Circumstances) -> anyhow::Result<Box<dyn Node>> {
        Ok(match self.member {
            Member::User(index) => {
                let data = now.data(&stage.cast.home(self.member));
                Box::new(Device::start(stage, index, data, now, now.twin.is_some())?)
            }
            member => Box::new(Process::start(stage, member, now)?),
        })
    }

    fn start(&self, state: &mut State, stage: &Arc<Stage>) -> anyhow::Result<()> {
        if state.holds == 0 && !stage.over() {
            let mut node = self.launch(stage, &state.circumstances)?;
            node.freeze(state.freezes > 0);
            state.node = Some(node);
        }
        Ok(())
    }
}
