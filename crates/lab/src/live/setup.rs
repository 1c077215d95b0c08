//! What every process of a run knows: the scenario, the network, and everyone's keys.
//!
//! Keys come from a secret drawn afresh for each run. The scenario's seed never reaches them, so it
//! cannot steer a draw.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tollgate_engine::Founding;
use tollgate_ledger::Preload;
use tollgate_platform::files;
use tollgate_protocol::{
    Allocation, Amount, Digest, Endpoint, Genesis, Network, NetworkFile, Params, Policy, RelayId,
    SecretKey,
};

use super::address::Owner;
use crate::population::{Member, Population};
use crate::scenario::{self, Attack, Changes, Form, Scenario};
use crate::witnesses::WitnessKeys;

/// Where a validator listens for its peers.
pub const PEER_PORT: u16 = 7000;
/// Where every node serves its pages, and a validator its API.
pub const API_PORT: u16 = 7001;

/// What to run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Spec {
    /// The scenario file.
    pub text: String,
    /// Changes to it.
    pub changes: Changes,
    /// Changes to the system: `KEY=VALUE`, where a key begins with `params` or a role.
    pub tuning: Vec<String>,
    /// What to leave out, if this is a control run.
    pub control: Option<Control>,
}

/// A run to compare with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Control {
    /// With no adversaries and no events.
    Calm,
    /// With no probers.
    Unprobed,
    /// With each cheat's link really what it offers, and no cheating.
    Truthful,
}

/// A run specification, and the network that was founded for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    #[serde(rename = "script")]
    spec: Spec,
    hosts: usize,
    secret: [u8; 32],
    network: NetworkFile,
    founding: Vec<u8>,
}

/// A plan, worked out.
#[derive(Debug)]
pub struct Setup {
    /// What is being run.
    pub spec: Spec,
    /// The world.
    pub scenario: Scenario,
    /// Who is in it.
    pub all: Arc<Population>,
    /// The network under test.
    pub network: Network,
    /// Its validators, those to come included.
    pub endpoints: Vec<Endpoint>,
    /// The run's folder on this host.
    pub out: PathBuf,
    secret: SecretKey,
}

impl Spec {
    /// The scenario as written, even for a control run.
    pub fn original(&self) -> anyhow::Result<Scenario> {
        Ok(Scenario::parse(&self.text, Form::Live, &self.changes)?)
    }

    /// The scenario to act out.
    pub fn scenario(&self) -> anyhow::Result<Scenario> {
        let mut scenario = self.original()?;
        match self.control {
            Some(Control::Calm) => scenario = scenario.control(),
            Some(Control::Unprobed) => scenario.size.probers = 0,
            Some(Control::Truthful) => scenario = scenario.truthful_control(),
            None => {}
        }
        Ok(scenario)
    }

    /// Some settings, with the tuning that begins with this name applied.
    pub fn tune<T: Serialize + DeserializeOwned>(&self, name: &str, usual: T) -> anyhow::Result<T> {
        let prefix = format!("{name}.");
        let mut changes =
            self.tuning.iter().filter_map(|change| change.strip_prefix(&prefix)).peekable();
        if changes.peek().is_none() {
            return Ok(usual);
        }
        let mut table = toml::Table::try_from(usual)?;
        changes.try_for_each(|change| scenario::apply(&mut table, change))?;
        table.try_into().with_context(|| format!("cannot tune {name}"))
    }
}

impl Control {
    /// Every kind.
    pub const ALL: [Self; 3] = [Self::Calm, Self::Unprobed, Self::Truthful];

    /// Where it keeps its files, within the folder of the run that it is for.
    pub fn folder(self, out: &Path) -> PathBuf {
        out.join(format!("control-{self}"))
    }
}

impl std::fmt::Display for Control {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Calm => "calm",
            Self::Unprobed => "unprobed",
            Self::Truthful => "truthful",
        })
    }
}

impl Plan {
    /// What every member starts with, beyond its stake: more than any can spend in a run.
    const INITIAL_BALANCE: Amount = Amount(10_000_000_000_000);
    const MAX_USERS_LISTED: usize = 1_000;

    /// Founds a network, by the real key ceremony, in which every member and host has money.
    pub fn found(spec: Spec, hosts: usize) -> anyhow::Result<Self> {
        let scenario = spec.scenario()?;
        let all = Population::of(&scenario);
        ensure!(Owner::has_room_for(&all), "the live form has too few addresses for this world");
        let secret = SecretKey::generate();
        let founders = (0..scenario.size.settlement_nodes).map(Member::Validator);
        let founders: Vec<_> = founders.map(|member| key_of(&secret, member, 0)).collect();
        let founding = Founding::among(&founders)?;
        let mut genesis = Genesis {
            name: scenario.name.clone(),
            key: founding.key(),
            mint: founding.mint(),
            params: spec
                .tune("params", Params::for_epoch_ms((scenario.size.epoch_s * 1e3) as u64))?,
            validators: founding.validators(),
            accounts: Vec::new(),
            snapshot: None,
            predecessors: Vec::new(),
            policy: spec.tune("policy", Policy::default())?,
            version: tollgate_protocol::Version::NEWEST,
        };
        // Everyone who comes by invitation downloads the genesis. No real one lists every user.
        let accounts = initial_balances(&secret, &all, hosts);
        if scenario.network.users_reach_only_relays || all.users.len() > Self::MAX_USERS_LISTED {
            genesis.snapshot = Some(write_snapshot(&genesis, accounts, std::io::sink())?);
        } else {
            genesis.accounts = accounts;
        }
        let endpoint = |index| {
            let member = Member::Validator(index);
            let at =
                |port| SocketAddr::from((Owner::Member(member, 0).address(), port)).to_string();
            Endpoint {
                id: key_of(&secret, member, 0).id(),
                peers: at(PEER_PORT),
                api: at(API_PORT),
            }
        };
        let network =
            NetworkFile { genesis, endpoints: (0..all.validators.len()).map(endpoint).collect() };
        Ok(Self { spec, hosts, secret: secret.seed(), network, founding: founding.to_bytes() })
    }

    /// Whether it was founded for this run specification.
    pub fn is_of(&self, spec: &Spec) -> bool {
        self.spec == *spec
    }

    /// Writes the files that [`Setup::load`] and the nodes read.
    pub fn save(&self, out: &Path) -> anyhow::Result<()> {
        if self.network.genesis.snapshot.is_some() {
            let all = Population::of(&self.spec.scenario()?);
            let mut bytes = Vec::new();
            let accounts = initial_balances(&SecretKey::from_seed(self.secret), &all, self.hosts);
            write_snapshot(&self.network.genesis, accounts, &mut bytes)?;
            files::write(&out.join(Setup::SNAPSHOT), &bytes)?;
        }
        files::write(&out.join(Setup::FOUNDING), &self.founding)?;
        tollgate_config::save(&out.join(Setup::NETWORK), &self.network)?;
        Ok(files::write(&out.join(Setup::PLAN), &serde_json::to_vec(self)?)?)
    }

    /// Whether a folder is already this run's.
    pub fn is_saved_in(&self, out: &Path) -> bool {
        Setup::load(out).is_ok_and(|setup| setup.secret.seed() == self.secret)
    }
}

impl Setup {
    /// The name of the plan in the run's folder.
    pub const PLAN: &str = "plan.json";
    /// The name of the network file there.
    pub const NETWORK: &str = "network.toml";
    /// The name of the ceremony's outcome there.
    pub const FOUNDING: &str = "founding.bin";
    /// The name of the ledger that the genesis starts from, if it names one.
    pub const SNAPSHOT: &str = "genesis.snapshot";
    /// The most identities that a cycling relay goes through in an epoch.
    const IDENTITIES_PER_EPOCH: u64 = 16;

    /// Reads the plan in a run's folder.
    pub fn load(out: &Path) -> anyhow::Result<Self> {
        let plan: Plan = serde_json::from_slice(&std::fs::read(out.join(Setup::PLAN))?)?;
        let scenario = plan.spec.scenario()?;
        Ok(Self {
            all: Arc::new(Population::of(&scenario)),
            scenario,
            spec: plan.spec,
            network: Network::new(plan.network.genesis)?,
            endpoints: plan.network.endpoints,
            out: out.to_owned(),
            secret: SecretKey::from_seed(plan.secret),
        })
    }

    /// A member's key, which also holds its money.
    pub fn key(&self, member: Member) -> SecretKey {
        self.later_key(member, 0)
    }

    /// The key that a member has after changing it so many times. Only the first has any money.
    pub fn later_key(&self, member: Member, changes: u64) -> SecretKey {
        key_of(&self.secret, member, changes)
    }

    /// The witnesses' keys.
    pub(super) fn witnesses(&self) -> WitnessKeys {
        WitnessKeys::new(&self.key(Member::Validator(0)), self.scenario.size.witnesses)
    }

    /// The key that pays for a host's idle channels.
    pub fn idle_key(&self, host: usize) -> SecretKey {
        idle_key(&self.secret, host)
    }

    /// Which relay is behind each name.
    pub fn relays_by_id(&self) -> HashMap<RelayId, usize> {
        let names = |(index, relay): (usize, &crate::population::Relay)| {
            let attack = relay.traits.adversary_in(&self.scenario).map(|adversary| &adversary.kind);
            let cycles = matches!(attack, Some(Attack::IdentityCycling { .. }));
            let keys =
                if cycles { (self.scenario.epochs + 3) * Self::IDENTITIES_PER_EPOCH } else { 1 };
            (0..keys)
                .map(move |changes| (self.later_key(Member::Relay(index), changes).id(), index))
        };
        self.all.relays.iter().enumerate().flat_map(names).collect()
    }

    /// The folder with a member's disk. Validators use the real one. Everyone else's is in memory,
    /// since thousands of machines that shared one disk would wait for each other's syncs.
    pub fn home(&self, member: Member) -> PathBuf {
        let on_disk = matches!(member, Member::Validator(_));
        if on_disk { self.out.join("machines") } else { self.memory() }.join(member.to_string())
    }

    /// The folder that is in memory.
    pub fn memory(&self) -> PathBuf {
        self.out.join("machines/memory")
    }

    /// The folder of the checker's record.
    pub fn record(&self) -> PathBuf {
        self.out.join("record")
    }
}

fn initial_balances(secret: &SecretKey, all: &Population, hosts: usize) -> Vec<Allocation> {
    let keys = all.members().map(|member| key_of(secret, member, 0));
    let keys = keys.chain((0..hosts).map(|host| idle_key(secret, host)));
    keys.map(|key| Allocation { account: key.id(), amount: Plan::INITIAL_BALANCE }).collect()
}

fn write_snapshot(
    genesis: &Genesis,
    accounts: Vec<Allocation>,
    to: impl std::io::Write,
) -> anyhow::Result<Digest> {
    let draft = Network::new(Genesis { accounts, snapshot: None, ..genesis.clone() })?;
    Ok(Preload::new(&draft).finish().write(to)?)
}

fn key_of(secret: &SecretKey, member: Member, changes: u64) -> SecretKey {
    SecretKey::from_seed(secret.derive("tollgate/lab/member/1", &(member.to_string(), changes)))
}

fn idle_key(secret: &SecretKey, host: usize) -> SecretKey {
    SecretKey::from_seed(secret.derive("tollgate/lab/idle/1", &(host as u64)))
}
