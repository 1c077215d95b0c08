//! Real validators, each a process of its own, for synthetic load to run against.
//!
//! A rig is a folder with a network that is born busy. Everything in it follows from a secret and
//! what is preloaded, so hosts that are given the same command line found the same network, and
//! each can run its own validator without any file being copied.

mod connections;
mod liar;
mod meter;
mod node;
mod own_connections;
mod tap;
mod wan;
mod work;

use std::fs::{self, File};
use std::io::{BufReader, Write};
use std::net::TcpListener;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Serialize;
use tollgate_config::network_file::Contents;
use tollgate_engine::Founding;
use tollgate_ledger::{Ledger, Nullifier, Preload, Settlement};
use tollgate_protocol::{
    Allocation, Digest, Endpoint, Epoch, EraProof, Genesis, Network, NetworkFile, Params, SecretKey,
};
use tollgate_validator::{Folder, Handover, RateLimits};

pub use self::connections::{Connections, RoundTrip, distant_uplink, retry};
pub use self::liar::Lies;
pub use self::meter::{Meter, Reading};
use self::node::Update;
pub use self::node::{Machines, serve};
pub use self::wan::Paths;
pub use self::work::wait_out;
use crate::api::{self, Status};
use crate::attack::AttackEvent;
use crate::disk::{self, Disk};
use crate::libc_shim::{self, Condition, SlowMotion};
use crate::traffic::{Source, Trace};
use crate::usage::Usage;
use crate::witnesses::WitnessKeys;

/// Where the validators run.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Validators on other hosts")]
pub struct Placement {
    /// The validators' addresses. Run the same command on each, adding `--serve`.
    #[arg(long, value_delimiter = ',', value_name = "HOST,...", requires = "secret")]
    pub validators_at: Vec<String>,
    /// Any phrase, the same on all hosts and new for each run. Every key follows from it.
    #[arg(long)]
    pub secret: Option<String>,
    /// Be the validator at this place in the list, counted from 0, until stopped.
    #[arg(long, value_name = "PLACE", requires = "validators_at")]
    pub serve: Option<usize>,
    /// The first of the validators' ports, if it is not 7000.
    #[arg(skip)]
    pub first_port: Option<u16>,
    /// How many other networks of this run are on the same hosts, each with the next two ports.
    #[arg(skip)]
    pub beside: u16,
}

/// Makes every key of a run.
#[derive(Clone, Debug)]
pub struct Keys(SecretKey);

/// What a network is founded with.
pub struct GenesisSpec {
    /// Its rules.
    pub params: Params,
    /// How many validators it has, unless they are placed on other hosts.
    pub validators: usize,
    /// Who has money.
    pub accounts: Vec<Allocation>,
}

/// A network and its validators' processes, which end when it is dropped.
pub struct Rig {
    /// The network.
    pub network: Network,
    /// Its validators.
    pub endpoints: Vec<Endpoint>,
    /// Whether they all run on this host.
    pub local: bool,
    /// Reads what they use.
    pub meter: Meter,
    /// The one that runs here, if not all do.
    served: Option<usize>,
    folder: PathBuf,
    processes: Vec<Option<Child>>,
    disks: Vec<Disk>,
    conditions: Vec<Condition>,
    /// The correction of this host's clock that they were last told.
    host_behind_ns: i64,
}

impl Placement {
    /// The run's keys.
    pub fn keys(&self) -> Keys {
        let given = |secret: &String| {
            SecretKey::from_seed(Digest::of("tollgate/lab/1", &(secret, self.beside)).0)
        };
        Keys(self.secret.as_ref().map_or_else(SecretKey::generate, given))
    }

    fn addresses(&self, count: usize) -> anyhow::Result<Vec<[String; 2]>> {
        if !self.validators_at.is_empty() {
            let first = self.first_port.unwrap_or(7000) + 2 * self.beside;
            let at = |host| [first, first + 1].map(|port| format!("{host}:{port}"));
            return Ok(self.validators_at.iter().map(at).collect());
        }
        // Below the ports that the system hands to outgoing connections, which could take one of
        // these while its validator is down.
        let first = rand::random_range(10_000..16_000);
        let free = (first..16_384).filter(|&port| TcpListener::bind(("127.0.0.1", port)).is_ok());
        let free: Vec<_> = free.take(2 * count).map(|port| format!("127.0.0.1:{port}")).collect();
        ensure!(free.len() == 2 * count, "there are too few free ports");
        Ok(free.chunks(2).map(|pair| [pair[0].clone(), pair[1].clone()]).collect())
    }
}

impl Keys {
    /// The key of the `index`th thing of this kind.
    pub fn of(&self, kind: &str, index: usize) -> SecretKey {
        SecretKey::from_seed(self.0.derive(kind, &(index as u64)))
    }

    pub(crate) fn witnesses(&self, count: usize) -> WitnessKeys {
        WitnessKeys::new(&self.of("validator", 0), count)
    }
}

impl Rig {
    const NETWORK: &str = "network.toml";
    const FOUNDING: &str = "founding";
    const GENESIS: &str = "genesis";
    const ALLOWANCE: &str = "allowance.json";
    const DEFAULT_LIMITS: &str = "default-limits";
    const WITNESSES: &str = "witnesses.json";
    const TRACED_EPOCH: &str = "traced-epoch.json";
    const TRACE: &str = "trace.csv";
    const MACHINES: &str = "machines.json";
    const SLOW_MOTION: &str = "slow-motion";

    /// Founds a network in the folder `rig` under `out`, replacing any that was there.
    pub fn found(
        out: &Path,
        placement: &Placement,
        keys: &Keys,
        GenesisSpec { params, validators, accounts }: GenesisSpec,
        fill: impl FnOnce(&mut Preload),
    ) -> anyhow::Result<Self> {
        let folder = out.join("rig");
        if folder.join(Self::FOUNDING).exists() {
            fs::remove_dir_all(&folder)?;
        }
        fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let addresses = placement.addresses(validators)?;
        let founders: Vec<_> =
            (0..addresses.len()).map(|index| keys.of("validator", index)).collect();
        let founding = Founding::seeded(&founders, keys.of("ceremony", 0).seed())?;
        fs::write(folder.join(Self::FOUNDING), founding.to_bytes())?;

        let key = founding.key();
        let mint = founding.mint();
        let validators = founding.validators();
        let mut genesis = Genesis {
            name: "lab".into(),
            key,
            mint,
            params,
            validators,
            accounts,
            snapshot: None,
            predecessors: Vec::new(),
            policy: Default::default(),
            version: tollgate_protocol::Version::NEWEST,
        };
        let mut preload = Preload::new(&Network::new(genesis.clone())?);
        fill(&mut preload);
        genesis.snapshot = Some(preload.finish().write(File::create(folder.join(Self::GENESIS))?)?);

        let endpoint =
            |(key, [peers, api]): (&SecretKey, [String; 2])| Endpoint { id: key.id(), peers, api };
        let endpoints: Vec<_> = founders.iter().zip(addresses).map(endpoint).collect();
        let file = NetworkFile { genesis, endpoints };
        tollgate_config::save(&folder.join(Self::NETWORK), &file)?;
        for (place, key) in founders.iter().enumerate() {
            tollgate_platform::files::write_key(&node::identity(&folder, place), key)?;
        }
        Self::open(folder, placement)
    }

    /// Takes up the network that has been founded in this folder. No validator is running yet.
    fn open(folder: PathBuf, placement: &Placement) -> anyhow::Result<Self> {
        let Contents { genesis, endpoints, eras, .. } =
            tollgate_config::load(&folder.join(Self::NETWORK))?;
        let network = Network::with_eras(genesis, &eras)?;
        let local = placement.validators_at.is_empty();
        let disks = (0..endpoints.len()).map(|place| Disk::new(node::home(&folder, place), None));
        Ok(Self {
            meter: Meter::new(&endpoints, local),
            host_behind_ns: libc_shim::host_behind_ns(),
            disks: disks.collect::<Result<_, _>>()?,
            conditions: vec![Condition::default(); endpoints.len()],
            processes: endpoints.iter().map(|_| None).collect(),
            network,
            endpoints,
            local,
            served: placement.serve,
            folder,
        })
    }

    /// Where its network file is.
    pub fn network_file(&self) -> PathBuf {
        self.folder.join(Self::NETWORK)
    }

    /// Runs one validator in this process, until it is stopped.
    pub fn serve(&self, place: usize) -> anyhow::Result<()> {
        ensure!(place < self.endpoints.len(), "there is no validator {place}");
        serve(&self.folder, place, false)
    }

    /// Waits, for as long as the validators that were started here run.
    pub fn attend<Never>(&mut self) -> anyhow::Result<Never> {
        loop {
            self.check()?;
            std::thread::sleep(Duration::from_secs(1));
        }
    }

    /// Sets how many microseconds of requests a second are free, at validators that are started from now on.
    pub fn set_allowance(&self, us_per_s: NonZeroU32) -> std::io::Result<()> {
        fs::write(self.folder.join(Self::ALLOWANCE), json(&us_per_s))
    }

    /// Has validators that are started from now on limit each address too, for callers that all have their own.
    pub fn keep_default_limits(&self) -> std::io::Result<()> {
        fs::write(self.folder.join(Self::DEFAULT_LIMITS), [])
    }

    /// Gives validators that are started from now on less than the whole host.
    pub fn confine(&self, machines: Machines) -> std::io::Result<()> {
        fs::write(self.folder.join(Self::MACHINES), json(&machines))
    }

    /// A clock that this process follows from now on, as do validators that are started later.
    pub(crate) fn slow_motion(&self) -> std::io::Result<&'static SlowMotion> {
        SlowMotion::join(&self.folder.join(Self::SLOW_MOTION))
    }

    /// Has validators that are started from now on record the work that comes to them in an epoch.
    pub(crate) fn record_trace(&self, epoch: Epoch, relays: usize) -> anyhow::Result<()> {
        ensure!(
            self.local && self.endpoints.len() > 2,
            "a trace needs 3 or more validators, all on this host"
        );
        let header = Source { relays, epoch_ms: self.network.params().epoch_ms }.to_header();
        Trace::parse(&header).context("this network cannot be traced")?;
        fs::write(self.folder.join(Self::TRACE), header)?;
        Ok(fs::write(self.folder.join(Self::TRACED_EPOCH), json(&epoch))?)
    }

    /// Writes what they have recorded to `trace.csv` in a folder.
    pub(crate) fn save_trace(&self, out: &Path) -> anyhow::Result<()> {
        let trace = Trace::parse(&fs::read_to_string(self.folder.join(Self::TRACE))?)?;
        Ok(fs::write(out.join(Self::TRACE), trace.to_csv())?)
    }

    /// Has validators that are started from now on appoint these witnesses.
    pub(crate) fn appoint(&self, witnesses: &WitnessKeys) -> anyhow::Result<()> {
        Ok(fs::write(self.folder.join(Self::WITNESSES), json(&witnesses.appointment()?))?)
    }

    /// How many witnesses have cosigned anything, by the validator that has heard from most.
    pub async fn cosigning_witnesses(&self) -> Option<f64> {
        let statuses = futures::future::join_all(self.endpoints.iter().map(api::status)).await;
        let count = |status: Status| {
            status.witnesses.iter().filter(|witness| witness.height > Some(0)).count()
        };
        statuses.into_iter().flatten().map(count).max().map(|count| count as f64)
    }

    /// How many sockets each validator has for its public port.
    pub fn sockets(&self) -> anyhow::Result<usize> {
        let given = Machines::load(&self.folder)?.and_then(|machines| machines.sockets);
        Ok(given.unwrap_or(RateLimits::default().connections).get() as usize)
    }

    /// Has the validators begin from a ledger that has settled these epochs, as after a restart, before any has
    /// started. Its idle channels and these nullifiers are written to the first validator's disk.
    pub(crate) fn go_on_from(
        &mut self,
        ledger: Ledger,
        past: Vec<Settlement>,
        nullifiers: Vec<Nullifier>,
        witnesses: Option<&WitnessKeys>,
    ) -> anyhow::Result<()> {
        let disk = Folder::new(&self.data(0));
        let (handover, snapshot) =
            Handover::preloaded(&self.network, &disk, &ledger, past, nullifiers)?;
        handover.write(&snapshot, File::create(self.genesis_path())?)?;
        drop((ledger, snapshot));
        let mut file = BufReader::new(File::open(self.genesis_path())?);
        let mut era = Handover::read(&mut file)?.successor(&self.network, file)?;
        if let Some(witnesses) = witnesses {
            era.witnesses = witnesses.appointment()?.unwrap_or_default();
        }
        let path = self.folder.join(Self::NETWORK);
        let eras = vec![EraProof { era, certificate: None, approvals: Vec::new() }];
        let file = Contents { eras, ..tollgate_config::load(&path)? };
        tollgate_config::save(&path, &file)?;
        self.network = Network::with_eras(file.genesis, &file.eras)?;
        Ok(())
    }

    /// The file of the state that the genesis names.
    pub fn genesis_path(&self) -> PathBuf {
        self.folder.join(Self::GENESIS)
    }

    /// A validator's data folder.
    pub fn data(&self, place: usize) -> PathBuf {
        Disk::data_under(&node::home(&self.folder, place))
    }

    /// Starts a validator, unless it is running or on another host.
    pub fn start(&mut self, place: usize, paths: &Paths) -> anyhow::Result<()> {
        if self.is_here(place) && !self.is_running(place) {
            let log = File::options().create(true).append(true).open(self.log(place))?;
            let mut command = crate::child::node();
            command.arg("rig-validator").arg(&self.folder).arg(place.to_string());
            let process = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn();
            let process = process.context("cannot start a validator")?;
            self.meter.set_pid(place, Some(process.id()));
            self.processes[place] = Some(process);
            self.inject_fault(place, |_| ());
            self.shape(place, paths);
        }
        Ok(())
    }

    /// Has a validator lie, from when it is next started.
    pub fn corrupt(&self, place: usize, lies: &Lies) -> std::io::Result<()> {
        fs::write(node::lies(&self.folder, place), json(lies))
    }

    /// The lies that a validator has told since it was started.
    pub async fn attack_events(&self, place: usize) -> Vec<AttackEvent> {
        api::get(&self.endpoints[place], liar::ATTACK_EVENTS).await.unwrap_or_default()
    }

    /// Changes what becomes of a validator's messages to the others.
    pub fn shape(&mut self, place: usize, paths: &Paths) {
        self.tell(place, &Update::Paths(paths.clone()));
    }

    /// Kills a validator, as a crash would.
    pub fn kill(&mut self, place: usize) {
        self.meter.set_pid(place, None);
        if let Some(mut process) = self.processes[place].take() {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }

    /// Stops a validator in its tracks, or lets it go on.
    pub fn freeze(&self, place: usize, frozen: bool) {
        if let Some(process) = &self.processes[place] {
            let signal = if frozen { Signal::SIGSTOP } else { Signal::SIGCONT };
            let _ = kill(Pid::from_raw(process.id() as i32), signal);
        }
    }

    /// Changes a validator's clock or the speed of its disk, now and for later starts.
    pub fn inject_fault(&mut self, place: usize, change: impl FnOnce(&mut Condition)) {
        change(&mut self.conditions[place]);
        self.tell(place, &Update::Condition(self.conditions[place], self.host_behind_ns));
    }

    /// Passes on any new correction of this host's clock.
    pub fn correct_clocks(&mut self) {
        let behind_ns = libc_shim::host_behind_ns();
        if std::mem::replace(&mut self.host_behind_ns, behind_ns) != behind_ns {
            (0..self.processes.len()).for_each(|place| self.inject_fault(place, |_| ()));
        }
    }

    /// Gives each validator here a file system of its own, which can lose power or fill up. Only the
    /// calling thread and the processes that it starts see them, and they go when those have.
    pub fn make_fragile(&mut self) -> anyhow::Result<()> {
        disk::keep_mounts_private().context("power_loss and disk_full need root")?;
        for place in 0..self.disks.len() {
            if self.is_here(place) {
                self.disks[place] = Disk::new(node::home(&self.folder, place), Some(64 << 30))?;
            }
        }
        Ok(())
    }

    /// Does something to a validator's disk, unless that is on another host.
    pub fn on_disk(
        &self,
        place: usize,
        act: impl FnOnce(&Disk) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        if self.is_here(place) { act(&self.disks[place]) } else { Ok(()) }
    }

    /// Whether a validator was started here, and is not known to have ended.
    pub fn is_running(&self, place: usize) -> bool {
        self.processes[place].is_some()
    }

    /// How a validator ended, if it has stopped by itself. It can then be started again.
    pub fn ended(&mut self, place: usize) -> Option<String> {
        let status = self.processes[place].as_mut()?.try_wait().ok()??;
        self.processes[place] = None;
        self.meter.set_pid(place, None);
        let log = fs::read_to_string(self.log(place)).unwrap_or_default();
        Some(format!("({status}): {}", log.lines().last().unwrap_or("")))
    }

    /// Fails if a validator has stopped by itself.
    pub fn check(&mut self) -> anyhow::Result<()> {
        for place in 0..self.processes.len() {
            if let Some(last_words) = self.ended(place) {
                bail!("validator {place} ended {last_words}");
            }
        }
        Ok(())
    }

    /// Waits until every validator answers, and returns what the last one said.
    pub async fn ready(&mut self) -> anyhow::Result<Status> {
        let deadline = Instant::now() + Duration::from_secs(300);
        let mut place = 0;
        loop {
            match api::status(&self.endpoints[place]).await.filter(|status| status.caught_up) {
                Some(status) if place + 1 == self.endpoints.len() => return Ok(status),
                Some(_) => place += 1,
                None => tokio::time::sleep(Duration::from_millis(100)).await,
            }
            self.check()?;
            ensure!(Instant::now() < deadline, "validator {place} never came up");
        }
    }

    /// What a validator says of itself, if it answers in this time.
    pub async fn status_within(&self, place: usize, time: Duration) -> Option<Status> {
        tokio::time::timeout(time, api::status(&self.endpoints[place])).await.ok()?
    }

    /// What each validator that is running has used.
    pub async fn usage(&self) -> Vec<Option<Usage>> {
        self.meter.usage().await
    }

    fn is_here(&self, place: usize) -> bool {
        self.local || self.served == Some(place)
    }

    fn tell(&mut self, place: usize, update: &Update) {
        if let Some(input) = self.processes[place].as_mut().and_then(|child| child.stdin.as_mut()) {
            // One that has died is found out by `check`.
            let _ = writeln!(input, "{}", json(update));
        }
    }

    fn log(&self, place: usize) -> PathBuf {
        self.folder.join(format!("validator-{place}.log"))
    }
}

impl Drop for Rig {
    /// Only the logs and the network file stay: the rest runs to gigabytes.
    fn drop(&mut self) {
        for place in 0..self.processes.len() {
            self.kill(place);
            self.disks[place].discard();
        }
        let _ = fs::remove_file(self.folder.join(Self::GENESIS));
    }
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("plain data can be written")
}
