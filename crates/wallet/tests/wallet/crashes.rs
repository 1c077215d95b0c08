//! The bare machine, crashed after each of its actions in turn. A second device works beside it, a liar denies some
//! transactions and runs them later, and an era ends. Every unit is then found, from the record and from the phrase.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Amount, Refusal, SecretKey};
use tollgate_uplink::CallError;
use tollgate_wallet::machine::{Action, Event, Now, Reply, Request, Waiter};
use tollgate_wallet::{Call, Keys, Lane, Machine, Record, Usage, Ways};

use crate::accounting::{EPOCH, FUNDS, SIZE, World};
use crate::histories::holdings;

/// The seed in whose history both devices collect their credit too.
const COLLECTOR: u64 = 2;

/// A machine, its disk, and the actions that it has yet to take.
struct Device<'a> {
    world: &'a World,
    keys: Keys,
    ways: Ways,
    machine: Machine,
    disk: Record,
    actions: VecDeque<Action>,
    /// What its user has yet to get.
    errands: VecDeque<Request>,
    is_waiting: bool,
    random: StdRng,
    /// The calls that the liar has kept, if there is one.
    kept: Option<Vec<Call>>,
}

impl<'a> Device<'a> {
    fn new(world: &'a World, disk: Record, seed: u64) -> Self {
        let network = world.chain.network();
        let keys = Keys::new(world.key.clone(), network.id());
        let uplink = world.chain.uplink();
        let mut random = StdRng::seed_from_u64(seed);
        let now = Now::of(&uplink);
        let machine = Machine::new(
            keys.clone(),
            network.params().clone(),
            disk.clone(),
            random.random(),
            now,
        );
        let ways = Ways { account: uplink.clone(), anonymous: uplink };
        let mut device = Self {
            world,
            keys,
            ways,
            machine,
            disk,
            actions: VecDeque::new(),
            errands: VecDeque::new(),
            is_waiting: false,
            random,
            kept: None,
        };
        device.handle(Event::Expect(Usage::Client { has_two_lanes: true }));
        device
    }

    /// All but the disk is lost.
    fn crash(&mut self) {
        let restarted = Self::new(self.world, self.disk.clone(), self.random.random());
        *self = Self {
            errands: std::mem::take(&mut self.errands),
            kept: self.kept.take(),
            ..restarted
        };
    }

    fn handle(&mut self, event: Event) {
        self.actions.extend(self.machine.handle(event, Now::of(&self.ways.anonymous)));
    }

    /// Takes one action, and says whether there was any.
    async fn step(&mut self) -> bool {
        if let Some(request) = self.errands.front().copied().filter(|_| !self.is_waiting) {
            self.is_waiting = true;
            self.handle(Event::Request(Waiter(0), request));
        }
        if self.machine.next_wake().is_some_and(|due| due <= Instant::now()) {
            self.handle(Event::Wake);
        }
        let Some(action) = self.actions.pop_front() else { return false };
        match action {
            Action::Save => self.disk = self.machine.record().clone(),
            Action::Call(job, call) => {
                let is_denied =
                    matches!(call, Call::Pay(..) | Call::Withdraw { .. } | Call::Refund { .. })
                        && self.random.random_ratio(1, 5);
                let outcome = match &mut self.kept {
                    Some(kept) if is_denied => {
                        kept.push(call);
                        Err(CallError::from(RpcError::NotAdmitted(Refusal::SpentNote)).into())
                    }
                    _ => call.perform(&self.keys, &self.ways).await,
                };
                self.handle(Event::Answer(job, outcome));
            }
            Action::Done(_, outcome) => {
                self.is_waiting = false;
                let Ok(reply) = outcome else { return true };
                self.errands.pop_front();
                if let Reply::Channel(channel) = reply {
                    self.world.claim(&channel, 3 << 20, self.random.random()).await;
                    self.handle(Event::GiveBack(channel.key.id()));
                }
            }
        }
        true
    }

    async fn run_one_kept_call(&mut self) {
        if let Some(call) = self.kept.as_mut().and_then(Vec::pop) {
            call.perform(&self.keys, &self.ways).await.ok();
        }
    }

    /// The total, once the ledger has borne it out.
    async fn total(mut self) -> Amount {
        self.errands.push_back(Request::Verify);
        for _ in 0..1000 {
            if !self.step().await {
                sleep(Duration::from_millis(100)).await;
            }
            if self.errands.is_empty() {
                return self.machine.known_balance().unwrap().total();
            }
        }
        panic!("the balance stays unknown: {:?}", self.machine.record());
    }
}

/// Returns whether the first device took as many actions as it was to crash after.
async fn history(seed: u64, crash_after: usize) -> bool {
    let world = World::of(SecretKey::from_seed([seed as u8; 32]), World::rules(), FUNDS).await;
    let blank = Record::new(world.chain.network(), world.key.id());
    let mut devices = [0, 1].map(|place| Device::new(&world, blank.clone(), 2 * seed + place));
    let open = |lane, size: tollgate_wallet::ChannelSize| {
        Request::Open(world.relay.id(), lane, size.value())
    };
    let last = if seed.is_multiple_of(2) { Lane::Hidden } else { Lane::Probe };
    let errands = [
        Request::Pass(Lane::Direct),
        open(last, SIZE),
        open(Lane::Direct, SIZE.grown()),
        open(last, SIZE),
    ];
    devices[0].errands = errands.into();
    devices[1].errands = [open(Lane::Direct, SIZE), open(last, SIZE.grown())].into();
    if seed == COLLECTOR {
        devices[0].errands = [open(Lane::Direct, SIZE), Request::Collect].into();
        devices[1].errands = [Request::Collect].into();
    }
    devices.iter_mut().for_each(|device| device.kept = Some(Vec::new()));

    let mut random = StdRng::seed_from_u64(seed);
    let mut taken = 0;
    let start = Instant::now();
    while devices.iter().any(|device| !device.errands.is_empty()) {
        assert!(
            start.elapsed() < 60 * EPOCH,
            "seed {seed} is stuck after a crash at {crash_after}"
        );
        let place = random.random_range(0..2);
        let is_era_to_end = match seed {
            COLLECTOR => taken == crash_after && crash_after.is_multiple_of(2),
            _ => devices[0].errands.len() == 2,
        };
        if is_era_to_end && world.chain.network().era().0 == 0 {
            world.chain.begin_era();
        }
        if random.random_ratio(1, 8) {
            devices[place].run_one_kept_call().await;
        }
        if !devices[place].step().await {
            sleep(Duration::from_millis(20)).await;
        } else if place == 0 {
            taken += 1;
            if taken == crash_after {
                devices[0].crash();
            }
        }
    }
    for disk in [devices[0].disk.clone(), devices[1].disk.clone(), blank] {
        let total = Device::new(&world, disk, seed).total().await;
        assert_eq!(total, holdings(&world).0, "seed {seed}, after a crash at {crash_after}");
    }
    taken >= crash_after
}

async fn crash_after_each_action(seed: u64) {
    let mut crash_after = 1;
    while history(seed, crash_after).await {
        crash_after += 1;
    }
    assert!(crash_after > 30, "it took only {crash_after} actions");
}

#[tokio::test(start_paused = true)]
async fn a_user_that_is_crashed_after_any_action_loses_nothing() {
    crash_after_each_action(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_prober_that_is_crashed_after_any_action_loses_nothing() {
    crash_after_each_action(1).await;
}

#[tokio::test(start_paused = true)]
async fn a_user_that_is_crashed_after_any_action_of_collecting_loses_nothing() {
    crash_after_each_action(COLLECTOR).await;
}
