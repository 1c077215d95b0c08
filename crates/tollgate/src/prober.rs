//! `tollgate prober`: a prober, and its other machines.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::Context;
use clap::{Args, Subcommand};
use serde_json::json;
use tokio::runtime::Runtime;
use tollgate_app::output::Output;
use tollgate_app::owner::{self, Owner};
use tollgate_app::restarts::{self, Ended};
use tollgate_platform::files;
use tollgate_platform::home::Home;
use tollgate_platform::process;
use tollgate_prober::{Config, Hooks, Host, HostConfig, MeasurerConfig, host_key};
use tollgate_protocol::ProberId;
use tollgate_uplink::Uplink;

/// Measure relays, for a share of the network's fees.
#[derive(Args)]
#[command(after_help = "\
Examples:
  tollgate prober init --network network.toml --link-mbps 500 --origin 203.0.113.5:8444
  tollgate prober run --config prober.toml")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Make a prober's key and configuration, and the key for its other machines.
    Init {
        /// The network file.
        #[arg(long, value_name = "FILE")]
        network: PathBuf,
        /// What this machine can really download.
        #[arg(long, value_name = "MBPS")]
        link_mbps: f64,
        /// This machine's public address, and a port on which relays can reach it. A name is looked
        /// up once, now.
        #[arg(long, value_name = "HOST:PORT", value_parser = look_up)]
        origin: SocketAddr,
        /// The configuration to write.
        #[arg(long, default_value = "prober.toml", value_name = "FILE")]
        config: PathBuf,
    },
    /// Run a prober. It bonds its stake if it has not yet.
    Run {
        /// Its configuration.
        #[arg(long, default_value = "prober.toml", value_name = "FILE")]
        config: PathBuf,
        /// Serve the page here instead.
        #[arg(long, value_name = "ADDRESS")]
        api: Option<SocketAddr>,
        /// What this machine can download, instead.
        #[arg(long, value_name = "MBPS")]
        link_mbps: Option<f64>,
    },
    /// Run one of a prober's other machines, as a measurer and an origin.
    Host {
        /// Its configuration.
        #[arg(long, default_value = "host.toml", value_name = "FILE")]
        config: PathBuf,
    },
}

pub fn run(Arguments { command }: Arguments, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Init { network, link_mbps, origin, config } => {
            init(network, link_mbps, origin, config, output)
        }
        Command::Run { config, api, link_mbps } => {
            let mut config = Config::load(&config)?;
            config.api = api.or(config.api);
            config.measurer.link_mbps = link_mbps.unwrap_or(config.measurer.link_mbps);
            restarts::run_across(Runtime::new, async || serve(&mut config).await)
        }
        Command::Host { config } => Runtime::new()?.block_on(async {
            let config = HostConfig::load(&config)?;
            let stop = process::stop_signal()?;
            let (network, _) = tollgate_config::load_network(&config.network)?;
            let host = Host::start(&config, &files::read_key(&config.key)?, network)?;
            tracing::info!(address = %host.address(), "the host is running");
            stop.await;
            Ok(())
        }),
    }
}

async fn serve(config: &mut Config) -> anyhow::Result<Ended> {
    let uplink = Uplink::following(&config.network, config.source, &config.data)?;
    let log = uplink.network().log();
    let key = files::read_key(&config.key)?;
    let stop = process::stop_signal()?;
    let remember = uplink.remember(&config.data.join("head"), Some(key.clone()));
    let ownership = owner::take_over(&Home::of(&config.key, Some(&config.data))).await?;
    let (wallet, owner) = Owner::with_wallet(&ownership, key, &config.data, &uplink)?;
    let prober = tollgate_prober::start_with(config, wallet.clone(), Hooks::default())?;
    tokio::spawn(remember);
    tollgate_app::api_address::record(&config.key, &config.data, prober.api());
    let page = prober.api().map(|api| format!("http://{api}/"));
    tracing::info!(prober = %prober.id(), page, "the prober is running");
    let ended = tokio::select! {
        ended = restarts::until_ended(stop, uplink.network(), log) => ended,
        error = wallet.failed() => {
            // It can still disclose its probes.
            prober.stop().await.ok();
            return Err(error).context("the prober stopped because it cannot write its data");
        }
    };
    config.has_left = prober.has_left();
    prober.stop().await?;
    drop(owner);
    Ok(ended)
}

fn look_up(authority: &str) -> std::io::Result<SocketAddr> {
    authority.to_socket_addrs()?.next().ok_or(std::io::ErrorKind::NotFound.into())
}

fn init(
    network: PathBuf,
    link_mbps: f64,
    origin: SocketAddr,
    path: PathBuf,
    output: Output,
) -> anyhow::Result<()> {
    anyhow::ensure!(!path.exists(), "{} already exists; edit it, or name another", path.display());
    tollgate_prober::check_origin(origin)?;
    let stake = tollgate_config::load_network(&network)?.0.params().prober_stake;
    let anywhere = if origin.is_ipv4() { [0u8; 4].into() } else { [0u8; 16].into() };
    let config = Config {
        network: tollgate_config::path_from(&path, &network)?,
        api: Some(([127, 0, 0, 1], 8082).into()),
        listen: Some(SocketAddr::new(anywhere, origin.port())),
        measurer: MeasurerConfig { link_mbps, origins: vec![origin], ..MeasurerConfig::default() },
        ..Config::default()
    };
    let key = files::read_or_create_key(&path.with_file_name(&config.key))?;
    files::write_key(&path.with_file_name("host.key"), &host_key(&key))?;
    tollgate_config::save_changes(&path, &config, include_str!("prober_settings.toml"))?;
    let prober: ProberId = key.id();
    let path = path.display();
    output.show(
        &json!({ "prober": prober, "least_stake": stake }),
        format_args!(
            "Made prober {prober}.\nIts account is {}.\nSend it {stake} to bond, and as much again for \
             its channels. Then: tollgate prober run --config {path}\n\
             Until you set `measurer.files` there, relays can tell its probes by where they fetch from.",
            prober.account().to_bech32m()
        ),
    )
}
