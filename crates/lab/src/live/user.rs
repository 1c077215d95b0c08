//! A user's device: a thread on which the real client runs, with its own address, clock and wallet.
//!
//! Each session gets a new runtime. Dropping it ends every task of the client where it stands, which
//! is a kill; blocking its one thread is a pause. After a silent end the user comes back at another
//! address, and the lab's internet lets nothing more out of the old one.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;
use tollgate_uplink::Direct;

use super::address::{CLONE_ADDRESS, Owner};
use super::net::{Net, Wire};
use super::node::{Circumstances, Node};
use super::visit::Visit;
use super::{Note, Stage, habits};
use crate::attack::{Rogue, Stash};
use crate::population::Member;
use crate::quirks::Quirks;

/// A user's thread, as its host sees it.
#[derive(Debug)]
pub struct Device {
    switch: Arc<Switch>,
    quirks: &'static Quirks,
    thread: Option<JoinHandle<()>>,
}

#[derive(Debug, Default)]
struct Switch {
    position: Mutex<Position>,
    /// For a thread that is running, and for one that is frozen.
    moved: (Notify, Condvar),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Position {
    #[default]
    On,
    Frozen,
    Off,
}

impl Device {
    /// Starts a user, or a clone of it, with its wallet in `data`.
    pub fn start(
        stage: &Arc<Stage>,
        user: usize,
        data: PathBuf,
        now: &Circumstances,
        clone: bool,
    ) -> anyhow::Result<Self> {
        // The C library's callers cannot be told of a lifetime, and this is sixteen bytes.
        let quirks: &Quirks = Box::leak(Box::new(Quirks::none()));
        quirks.set(now.condition);
        let stage = stage.clone();
        let switch = Arc::new(Switch::default());
        let life = Life { stage: stage.clone(), user, data, clone, quirks, switch: switch.clone() };
        let thread = std::thread::Builder::new().name("user".to_owned()).spawn(move || {
            if let Err(error) = life.live() {
                stage.note(Note::NotRun(format!("a user: {error:#}")));
            }
        })?;
        Ok(Self { switch, quirks, thread: Some(thread) })
    }
}

impl Node for Device {
    fn freeze(&mut self, frozen: bool) {
        self.switch.set(if frozen { Position::Frozen } else { Position::On });
    }

    fn brief(&mut self, circumstances: &Circumstances) {
        self.quirks.set(circumstances.condition);
    }

    fn dismiss(&mut self) {
        self.switch.set(Position::Off);
    }

    fn kill(&mut self) {
        self.dismiss();
        self.thread.take().map(JoinHandle::join);
    }

    /// A user with no sessions left has not died.
    fn ended(&mut self) -> Option<String> {
        self.thread.take_if(|it| it.is_finished())?.join().err().map(|_| "it panicked".to_owned())
    }

    fn pid(&self) -> Option<u32> {
        None
    }
}

impl Switch {
    fn set(&self, position: Position) {
        let mut now = self.position.lock();
        if *now != Position::Off {
            *now = position;
        }
        self.moved.0.notify_one();
        self.moved.1.notify_one();
    }

    /// Blocks the whole thread while it is frozen, and returns once it is off.
    async fn obey(&self) {
        loop {
            let off = {
                let mut position = self.position.lock();
                self.moved.1.wait_while(&mut position, |it| *it == Position::Frozen);
                *position == Position::Off
            };
            if off {
                return;
            }
            self.moved.0.notified().await;
        }
    }
}

struct Life {
    stage: Arc<Stage>,
    user: usize,
    data: PathBuf,
    clone: bool,
    quirks: &'static Quirks,
    switch: Arc<Switch>,
}

impl Life {
    fn live(self) -> anyhow::Result<()> {
        let Self { ref stage, user, clone, quirks, .. } = self;
        let internet = &stage.net.internet;
        let timetable = stage.timetable();
        if stage.cast.all.users[user].traits.adversary.is_some() {
            return self.cheat();
        }
        stage.net.machine(Wire::Users).enter()?;
        quirks.adopt();
        let sessions = habits::sessions(&stage.cast.scenario, &stage.cast.all, user, clone);
        for session in sessions.iter().filter(|session| session.ends > timetable.now()) {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .on_thread_start(|| quirks.adopt())
                .thread_keep_alive(Duration::from_secs(1))
                .enable_all()
                .build()?;
            let which = if clone { CLONE_ADDRESS } else { internet.user_address(user) };
            let source = Owner::Member(Member::User(user), which).address().into();
            let visit = Visit::new(stage, user, session, source, &self.data);
            let vanish = || {
                if !clone {
                    internet.move_user(user, (which + 1) % CLONE_ADDRESS);
                }
            };
            let off = runtime.block_on(async {
                tokio::select! {
                    biased;
                    () = self.switch.obey() => Ok(true),
                    made = visit.make(vanish) => made.map(|()| false),
                }
            });
            stage.tally.left(user);
            if off? {
                break;
            }
        }
        Ok(())
    }

    /// A cheater does nothing else, and does not trouble to live behind a firewall.
    fn cheat(&self) -> anyhow::Result<()> {
        let stage = &self.stage;
        let walled = Net::walled(&self.stage.cast.scenario);
        stage.net.machine(if walled { Wire::Outside } else { Wire::Users }).enter()?;
        let address =
            Owner::Member(Member::User(self.user), stage.net.internet.user_address(self.user));
        let source = (!walled).then(|| address.address().into());
        let routes = stage
            .cast
            .endpoints
            .iter()
            .map(|endpoint| Arc::new(Direct::new(stage.cast.network.id(), endpoint, source)));
        let routes = routes.map(|route| stage.recorder.tap(&stage.cast.network, route)).collect();
        let Some(rogue) = Rogue::of_user(stage, self.user, routes) else { return Ok(()) };
        let rogue = Rogue { source, ..rogue };
        let stash = Stash::default();
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            tokio::select! {
                () = self.switch.obey() => Ok(()),
                () = rogue.scheme(&stash) => Ok(()),
            }
        })
    }
}
