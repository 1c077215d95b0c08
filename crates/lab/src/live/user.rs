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
use super::node::{Environment, Node};
use super::user_session::UserSession;
use super::{Observation, Testbed, workload};
use crate::attack::{Attacker, WithheldReceipts};
use crate::libc_shim::MachineFaults;
use crate::population::Member;

/// A user's thread, as its host sees it.
#[derive(Debug)]
pub struct Device {
    switch: Arc<Switch>,
    libc_shim: &'static MachineFaults,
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
        testbed: &Arc<Testbed>,
        user: usize,
        data: PathBuf,
        now: &Environment,
        clone: bool,
    ) -> anyhow::Result<Self> {
        // The C library's callers cannot be told of a lifetime, and this is sixteen bytes.
        let libc_shim: &MachineFaults = Box::leak(Box::new(MachineFaults::none()));
        libc_shim.set(now.condition);
        let testbed = testbed.clone();
        let switch = Arc::new(Switch::default());
        let life =
            Life { testbed: testbed.clone(), user, data, clone, libc_shim, switch: switch.clone() };
        let thread = std::thread::Builder::new().name("user".to_owned()).spawn(move || {
            if let Err(error) = life.live() {
                testbed.observe(Observation::NotRun(format!("a user: {error:#}")));
            }
        })?;
        Ok(Self { switch, libc_shim, thread: Some(thread) })
    }
}

impl Node for Device {
    fn freeze(&mut self, frozen: bool) {
        self.switch.set(if frozen { Position::Frozen } else { Position::On });
    }

    fn update(&mut self, environment: &Environment) {
        self.libc_shim.set(environment.condition);
    }

    fn terminate(&mut self) {
        self.switch.set(Position::Off);
    }

    fn kill(&mut self) {
        self.terminate();
        self.thread.take().map(JoinHandle::join);
    }

    /// A user with no sessions left has not died.
    fn ended(&mut self) -> Option<String> {
        self.thread
            .take_if(|thread| thread.is_finished())?
            .join()
            .err()
            .map(|_| "it panicked".to_owned())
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
                self.moved.1.wait_while(&mut position, |now| *now == Position::Frozen);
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
    testbed: Arc<Testbed>,
    user: usize,
    data: PathBuf,
    clone: bool,
    libc_shim: &'static MachineFaults,
    switch: Arc<Switch>,
}

impl Life {
    fn live(self) -> anyhow::Result<()> {
        let Self { ref testbed, user, clone, libc_shim, .. } = self;
        let internet = &testbed.net.internet;
        let timetable = testbed.timetable();
        if testbed.setup.all.users[user].traits.adversary.is_some() {
            return self.cheat();
        }
        testbed.net.machine(Wire::Users).enter()?;
        libc_shim.adopt();
        let sessions = workload::sessions(&testbed.setup.scenario, &testbed.setup.all, user, clone);
        for session in sessions.iter().filter(|session| session.ends > timetable.now()) {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .on_thread_start(|| libc_shim.adopt())
                .thread_keep_alive(Duration::from_secs(1))
                .enable_all()
                .build()?;
            let which = if clone { CLONE_ADDRESS } else { internet.user_address(user) };
            let source = Owner::Member(Member::User(user), which).address().into();
            let user_session = UserSession::new(testbed, user, session, source, &self.data);
            let vanish = || {
                if !clone {
                    internet.move_user(user, (which + 1) % CLONE_ADDRESS);
                }
            };
            let off = runtime.block_on(async {
                tokio::select! {
                    biased;
                    () = self.switch.obey() => Ok(true),
                    made = user_session.make(vanish) => made.map(|()| false),
                }
            });
            testbed.counters.left(user);
            if off? {
                break;
            }
        }
        Ok(())
    }

    /// A cheater does nothing else, and does not trouble to live behind a firewall.
    fn cheat(&self) -> anyhow::Result<()> {
        let testbed = &self.testbed;
        let walled = Net::walled(&self.testbed.setup.scenario);
        testbed.net.machine(if walled { Wire::Outside } else { Wire::Users }).enter()?;
        let address =
            Owner::Member(Member::User(self.user), testbed.net.internet.user_address(self.user));
        let source = (!walled).then(|| address.address().into());
        let routes =
            testbed.setup.endpoints.iter().map(|endpoint| {
                Arc::new(Direct::new(testbed.setup.network.id(), endpoint, source))
            });
        let routes =
            routes.map(|route| testbed.recorder.tap(&testbed.setup.network, route)).collect();
        let Some(attacker) = Attacker::of_user(testbed, self.user, routes) else { return Ok(()) };
        let attacker = Attacker { source, ..attacker };
        let withheld = WithheldReceipts::default();
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            tokio::select! {
                () = self.switch.obey() => Ok(()),
                () = attacker.scheme(&withheld) => Ok(()),
            }
        })
    }
}
