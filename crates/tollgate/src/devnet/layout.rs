//! A devnet's keys and configuration files: one folder for each node.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::ensure;
use serde::Serialize;
use tokio::process::Command;
use tollgate_platform::files;
use tollgate_prober::MeasurerConfig;
use tollgate_protocol::{Allocation, Amount, Endpoint, Params, SecretKey, WitnessId};
use tollgate_relay::ExitConfig;

use super::Arguments;
use super::ports::Ports;
use super::processes::Node;
use crate::found::Plan;

const CLIENT_CREDIT: Amount = Amount(100_000_000_000);
/// For a prober's channels. Most of it comes back with each report.
const PROBER_FLOAT: Amount = Amount(10_000_000_000_000);
/// Each node's folder is one below the devnet's.
const NETWORK_FILE: &str = "../network.toml";

/// The files of a devnet that has not been founded yet.
pub struct Layout {
    /// In the order in which to start them.
    pub nodes: Vec<Node>,
    pub network_file: PathBuf,
    folder: PathBuf,
    program: String,
    plan: Plan,
}

impl Layout {
    pub fn write(wanted: &Arguments, folder: &Path, ports: &mut Ports) -> anyhow::Result<Self> {
        let epoch_ms = wanted.epoch.as_millis().try_into()?;
        let params = Params::for_epoch_ms(epoch_ms);
        let mut layout = Self {
            nodes: Vec::new(),
            network_file: folder.join("network.toml"),
            folder: folder.to_owned(),
            program: std::env::current_exe()?.display().to_string(),
            plan: Plan {
                policy: Default::default(),
                name: "devnet".into(),
                epoch_ms: Some(epoch_ms),
                params: None,
                founders: Vec::new(),
                witnesses: None,
                accounts: Vec::new(),
                seeds: Vec::new(),
                mirrors: Vec::new(),
                restart_from: None,
            },
        };
        for _ in 0..wanted.validators {
            layout.validator(ports)?;
        }
        let witnesses = (0..wanted.witnesses).map(|_| layout.witness(ports));
        layout.plan.witnesses = Some(witnesses.collect::<Result<Vec<_>, _>>()?.try_into()?);
        for _ in 0..wanted.relays {
            layout.relay(wanted, &params, ports)?;
        }
        for _ in 0..wanted.probers {
            layout.prober(wanted, &params, ports)?;
        }
        for _ in 0..wanted.clients {
            layout.client(ports)?;
        }
        tollgate_config::save(&folder.join("plan.toml"), &layout.plan)?;
        Ok(layout)
    }

    /// Whether a file or folder of this name is one that a devnet makes.
    pub fn writes(name: &str) -> bool {
        let role = name.split_once('-').filter(|(_, number)| number.parse::<u16>().is_ok());
        matches!(role, Some(("validator" | "witness" | "relay" | "prober" | "client", _)))
            || matches!(name, "plan.toml" | "network.toml" | "network.eras" | "devnet.json")
    }

    /// Has the validators hold their key ceremony, and publishes the network file.
    pub async fn found(&self) -> anyhow::Result<()> {
        let founder = async |(node, founder): (&Node, &Endpoint)| {
            let done = Command::new(&self.program)
                .args(["found", "--key", "validator.key", "--plan", "../plan.toml"])
                .args(["--listen", &founder.peers, "--wait", "1m"])
                .current_dir(self.folder.join(&node.name))
                .stdin(Stdio::null())
                .kill_on_drop(true)
                .output()
                .await?;
            let said = String::from_utf8_lossy(&done.stderr);
            let said = said.trim().trim_start_matches("error: ");
            ensure!(done.status.success(), "the key ceremony failed: {said}");
            Ok(())
        };
        futures::future::try_join_all(self.nodes.iter().zip(&self.plan.founders).map(founder))
            .await?;
        std::fs::copy(self.folder.join("validator-1/network.toml"), &self.network_file)?;
        Ok(())
    }

    fn validator(&mut self, ports: &mut Ports) -> anyhow::Result<()> {
        let config = tollgate_validator::Config {
            founding: "founding.bin".into(),
            ..tollgate_validator::Config::new(Path::new(""), ports.next()?, ports.next()?)
        };
        let id = self.add("validator", &config, &config.key, config.api, Amount::ZERO)?.id.into();
        let peers = config.peers.to_string();
        let api = config.api.to_string();
        self.plan.founders.push(Endpoint { id, peers, api });
        Ok(())
    }

    fn witness(&mut self, ports: &mut Ports) -> anyhow::Result<WitnessId> {
        let api = ports.next()?;
        let config = tollgate_witness::Config {
            network: NETWORK_FILE.into(),
            api: Some(api),
            ..Default::default()
        };
        let node = self.add("witness", &config, &config.key, api, Amount::ZERO)?;
        tollgate_witness::create_data(&node.data, node.id.into())?;
        Ok(node.id.into())
    }

    fn relay(
        &mut self,
        wanted: &Arguments,
        rules: &Params,
        ports: &mut Ports,
    ) -> anyhow::Result<()> {
        let api = ports.next()?;
        let config = tollgate_relay::Config {
            network: NETWORK_FILE.into(),
            listen: ports.next()?,
            api: Some(api),
            claim_mbps: wanted.relay_mbps,
            drain_seconds: 2,
            cover: wanted.cover.clone(),
            exit: ExitConfig { enabled: true, allow_private: true, ..ExitConfig::default() },
            ..Default::default()
        };
        if let Some(error) = config.validation_error() {
            anyhow::bail!("bad --relay-mbps: {error}");
        }
        self.add("relay", &config, &config.key, api, rules.relay_stake).map(drop)
    }

    fn prober(
        &mut self,
        wanted: &Arguments,
        rules: &Params,
        ports: &mut Ports,
    ) -> anyhow::Result<()> {
        // The relays share an address, so a prober measures them all at once, and needs room to spare.
        let link_mbps = 4.0 * wanted.relay_mbps * f64::from(wanted.relays);
        let api = ports.next()?;
        let config = tollgate_prober::Config {
            network: NETWORK_FILE.into(),
            api: Some(api),
            listen: Some(ports.next()?),
            measurer: MeasurerConfig { link_mbps, ..Default::default() },
            ..Default::default()
        };
        self.add("prober", &config, &config.key, api, rules.prober_stake + PROBER_FLOAT).map(drop)
    }

    fn client(&mut self, ports: &mut Ports) -> anyhow::Result<()> {
        let api = ports.next()?;
        let config = tollgate_client::Config {
            network: Some(NETWORK_FILE.into()),
            socks: Some(ports.next()?),
            http: Some(ports.next()?),
            api: Some(api),
            ..Default::default()
        };
        let node = self.add("client", &config, &config.key, api, CLIENT_CREDIT)?;
        node.socks = config.socks;
        node.http = config.http;
        Ok(())
    }

    fn add(
        &mut self,
        role: &'static str,
        config: &impl Serialize,
        key_file: &Path,
        api: SocketAddr,
        amount: Amount,
    ) -> anyhow::Result<&mut Node> {
        let number = 1 + self.nodes.iter().filter(|node| node.role == role).count();
        let name = format!("{role}-{number}");
        let key = SecretKey::generate();
        let folder = self.folder.join(&name);
        let config_file = folder.join(role).with_extension("toml");
        files::create_folder(&folder)?;
        files::write_key(&folder.join(key_file), &key)?;
        if role == "client" {
            tollgate_client::start_dial_log(&folder.join(key_file), key.id())?;
        }
        tollgate_config::save(&config_file, config)?;
        if amount > Amount::ZERO {
            self.plan.accounts.push(Allocation { account: key.id(), amount });
        }
        let command = [&self.program, role, "run", "--config", &config_file.display().to_string()];
        Ok(self.nodes.push_mut(Node {
            role,
            name,
            id: key.public(),
            pid: None,
            command: command.map(str::to_owned).into(),
            data: folder.join("data"),
            log: folder.join("log"),
            api: format!("http://{api}"),
            socks: None,
            http: None,
        }))
    }
}
