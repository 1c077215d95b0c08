//! One process's share of a swarm.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tollgate_protocol::{Endpoint, Epoch, Network};

use super::{relays, wallets};
use crate::rig::{Keys, Placement};

/// What a process is to run.
#[derive(Debug, Serialize, Deserialize)]
pub struct Batch {
    pub(super) network: PathBuf,
    pub(super) data: PathBuf,
    pub(super) secret: String,
    pub(super) role: Role,
    pub(super) members: Range<usize>,
    /// Relays start within this time.
    pub(super) joining: Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Role {
    Relay,
    User,
    Prober,
}

/// What a process writes to its output, a line of JSON each.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Event {
    /// A relay was bonded and announced, so long after it started.
    Listed { after_s: f64 },
    /// A relay verified the payout that covers its receipt of this epoch, so long after the end.
    Paid { epoch: Epoch, wait_s: f64 },
    /// A user had its relays and two channels, so long after it started.
    Served { after_s: f64 },
    /// A prober had a channel, so long after it wanted one.
    Opened { after_s: f64 },
}

pub(super) struct Context {
    pub network: Network,
    pub endpoints: Vec<Endpoint>,
    pub keys: Keys,
    pub data: PathBuf,
    pub joining: Duration,
}

impl Batch {
    /// Runs the batch in this JSON, until this process's input ends.
    pub fn run(json: &str) -> anyhow::Result<()> {
        let Self { network, data, secret, role, members, joining } = serde_json::from_str(json)?;
        std::thread::spawn(|| {
            std::io::stdin().lines().count();
            std::process::exit(0)
        });
        let (network, endpoints) = tollgate_config::load_network(&network)?;
        let keys = Placement { secret: Some(secret), ..Placement::default() }.keys();
        let context = Arc::new(Context { network, endpoints, keys, data, joining });
        let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.max_blocking_threads(4).enable_all().build()?.block_on(async {
            let mut tasks = JoinSet::new();
            for index in members {
                let context = context.clone();
                match role {
                    Role::Relay => tasks.spawn(relays::run_relay(context, index)),
                    Role::User => tasks.spawn(wallets::run_user(context, index)),
                    Role::Prober => tasks.spawn(wallets::run_prober(context, index)),
                };
            }
            tasks.join_next().await.map_or(Ok(()), |ended| ended?)
        })
    }
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Self::Relay => "relay",
            Self::User => "user",
            Self::Prober => "prober",
        }
    }

    /// A relay has 3 files open, and a socket for each validator: 15,000 files with 12 validators.
    /// Probers are fewer, so that one thread can unblind their first notes as fast as they are signed.
    pub fn per_process(self) -> usize {
        match self {
            Self::Relay | Self::User => 1_000,
            Self::Prober => 10,
        }
    }
}

impl Event {
    pub fn print(&self) {
        println!("{}", serde_json::to_string(self).expect("plain data can be written"));
    }
}

impl Context {
    pub fn epoch(&self) -> Duration {
        Duration::from_millis(self.network.params().epoch_ms)
    }
}
