//! Real relays, probers and the ledger, each on a simulated machine with a shaped link, on virtual time.

use std::future::pending;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::time::sleep;
use tollgate_prober::{Conduct, Config, Hooks};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;
use tollgate_relay::RelayHooks;
use tollgate_testkit::libc_overrides::{self, now};
use tollgate_testkit::machine::Machine;
use tollgate_testkit::net::{self, Access, MachineId, Shape, SharedNetwork};
use tollgate_testkit::{Chain, Pace};
use tollgate_uplink::Route;

pub fn key(id: u8) -> SecretKey {
    SecretKey::from_seed([id; 32])
}

/// Runs a test on links that each lose this share of their packets.
pub fn simulate(params: Params, loss: f64, test: fn(&mut World)) {
    simulate_run(0, params, loss, test);
}

/// The same, with the random choices of one of several runs.
pub fn simulate_run<T: Send + 'static>(
    run: u64,
    params: Params,
    loss: f64,
    test: fn(&mut World) -> T,
) -> T {
    let run = move || {
        let folder = tempfile::tempdir().unwrap();
        let seed = std::env::var("TOLLGATE_SEED").map_or(0, |seed| seed.parse().unwrap()) + run;
        libc_overrides::take_over(seed);
        test(&mut World::new(folder, seed, params, loss))
    };
    std::thread::Builder::new()
        .stack_size(16 << 20)
        .spawn(run)
        .unwrap()
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

pub const TICK: Duration = Duration::from_millis(2);

pub struct World {
    pub machines: Vec<Machine>,
    pub network: SharedNetwork,
    pub chain: Arc<Chain>,
    pub are_relays_cut_off: Arc<AtomicBool>,
    folder: TempDir,
    loss: f64,
}

/// A way to the ledger from one address.
struct Way {
    chain: Arc<Chain>,
    from: IpAddr,
    is_cut: Arc<AtomicBool>,
}

#[async_trait]
impl Route for Way {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, rpc::RpcError> {
        sleep(Duration::from_millis(20)).await;
        if self.is_cut.load(Relaxed) {
            return Err(rpc::RpcError::Unreachable);
        }
        Ok(rpc::encode(&self.chain.reply(rpc::decode_request(&request).unwrap(), self.from).await)
            .into())
    }
}

impl World {
    fn new(folder: TempDir, seed: u64, params: Params, loss: f64) -> Self {
        let funds = |id| Allocation { account: key(id).id(), amount: Amount(1 << 40) };
        let authority = Authority::new(params, (0..150).map(funds).collect());
        let chain = Chain::new(authority, Pace::Batched);
        let network = Arc::new(Mutex::new(net::Network::new(seed)));
        let mut world = Self {
            machines: Vec::new(),
            network,
            chain: chain.clone(),
            are_relays_cut_off: Arc::default(),
            folder,
            loss,
        };
        world.machine(100.0).0.start(async move { chain.run().await });
        world.machine(20.0);
        world
    }

    /// Adds a machine 10 to 50 ms from the core.
    pub fn machine(&mut self, mbps: f64) -> (&mut Machine, IpAddr) {
        let shape = Shape { mbps, queue: Duration::from_millis(100), loss: self.loss };
        let number = self.machines.len() as u64;
        let delay = Duration::from_millis(10 + number % 5 * 10);
        let access = Access { up: shape, down: shape, delay, caps_backoff: true };
        let machine = Machine::new(&self.network, access, number);
        let address = self.network.lock().address(machine.id);
        self.machines.push(machine);
        (self.machines.last_mut().unwrap(), address)
    }

    /// Starts these relays on one link, each in an IP prefix of its own.
    pub fn relays(
        &mut self,
        ids: &[u8],
        link_mbps: f64,
        claim_mbps: f64,
        hooks: &RelayHooks,
    ) -> Vec<RelayId> {
        let machine = self.machine(link_mbps).0.id;
        let mut parts = Vec::new();
        for (prefix, &id) in (0..).zip(ids) {
            let from = self.network.lock().add_address(machine, prefix << 8);
            let config = tollgate_relay::Config {
                data: self.folder.path().join(id.to_string()),
                listen: SocketAddr::new(from, 443 + prefix as u16),
                public_address: Some(format!("{from}:{}", 443 + prefix)),
                map_port: false,
                claim_mbps,
                ..Default::default()
            };
            let way =
                Way { chain: self.chain.clone(), from, is_cut: self.are_relays_cut_off.clone() };
            parts.push((
                config,
                key(id),
                self.chain.uplink_over(vec![Arc::new(way)]),
                hooks.clone(),
            ));
        }
        self.machines.last_mut().unwrap().start(async move {
            let mut relays = Vec::new();
            for (config, key, uplink, hooks) in parts {
                relays.push(tollgate_relay::start_with(config, key, uplink, hooks).unwrap());
            }
            pending().await
        });
        ids.iter().map(|&id| key(id).id()).collect()
    }

    pub fn start_prober(
        &mut self,
        id: u8,
        mbps: f64,
        config: Config,
        conduct: Arc<dyn Conduct>,
    ) -> MachineId {
        let data = self.folder.path().join(id.to_string());
        let uplink = self.chain.uplink();
        let (machine, address) = self.machine(mbps);
        let config = Config { data, listen: Some(SocketAddr::new(address, 443)), ..config };
        let hooks = Hooks { conduct: Some(conduct), ..Hooks::default() };
        machine.start(async move {
            let _prober = tollgate_prober::start(&config, key(id), uplink, hooks).unwrap();
            pending().await
        });
        machine.id
    }

    pub fn run_until<T>(&mut self, mut find: impl FnMut(&Chain) -> Option<T>) -> T {
        const QUIET_TICK: Duration = Duration::from_millis(20);
        loop {
            if let Some(found) = find(&self.chain) {
                return found;
            }
            let time = now() + TICK;
            assert!(time < Duration::from_secs(900), "it never happened");
            libc_overrides::set_now(time);
            self.network.lock().advance_to(time);
            let runs_everyone = time.as_millis().is_multiple_of(QUIET_TICK.as_millis());
            for machine in &mut self.machines {
                if runs_everyone
                    || self.network.lock().last_woken(machine.id) + 10 * QUIET_TICK > time
                {
                    machine.step();
                }
            }
        }
    }

    /// Runs a task on the machine that is kept for that.
    pub fn call<T: Send + 'static>(&mut self, task: impl Future<Output = T> + Send + 'static) -> T {
        let (answer, answered) = std::sync::mpsc::channel();
        self.machines[1].start(async move { answer.send(tokio::spawn(task).await).unwrap() });
        self.run_until(|_| answered.try_recv().ok()).unwrap()
    }

    /// An epoch's measurements and payouts, once it has settled.
    pub fn tables(&mut self, epoch: Epoch) -> (Vec<Measurement>, Vec<Payout>) {
        self.run_until(|chain| {
            chain.ledger(|ledger| ledger.checkpoint()).filter(|tip| tip.settled >= Some(epoch))
        });
        let uplink = self.chain.uplink();
        let ((rows, _), (payouts, _)) = self.call(async move {
            tokio::try_join!(uplink.measurements(epoch), uplink.payouts(epoch)).unwrap()
        });
        (rows, payouts)
    }
}
