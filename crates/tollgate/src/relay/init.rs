//! `tollgate relay init`: from nothing to a relay that is ready to earn.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::Args;
use serde_json::json;
use tollgate_app::output::{Output, spinner};
use tollgate_platform::files;
use tollgate_protocol::{Amount, RelayId, Role};
use tollgate_relay::{Config, CoverSite, ExitConfig, Hours};
use tollgate_uplink::{Uplink, find_validators};

use super::cover;

/// Make a relay's key and configuration, and check that it can join.
#[derive(Args)]
#[command(after_help = "Example:\n  tollgate relay init --network network.toml --mbps 50 \
    --cover www.example.org --monthly-quota-gb 500 --hours 22:00-07:00")]
pub struct Arguments {
    /// The network to join.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The upload speed to give, in megabits a second.
    #[arg(long, value_name = "MBPS")]
    mbps: f64,
    /// Where clients connect. Without it, the relay takes port 443 if it can, or else a random port.
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// The HTTPS site that users will appear to visit. Without it, you are asked for one.
    #[arg(long, value_name = "HOST[:PORT]")]
    cover: Option<CoverSite>,
    /// Where that site is, if it is your own server behind the relay.
    #[arg(long, requires = "cover", value_name = "HOST:PORT")]
    cover_address: Option<String>,
    /// Where to serve the relay's page.
    #[arg(long, default_value = "127.0.0.1:7402", value_name = "ADDRESS")]
    api: SocketAddr,
    /// Connect users to the open internet, from your address. Otherwise, only to other relays.
    // Off by default. It sets `ExitConfig::enabled`, which says what that gains, why it is off and
    // when to turn it on. See journal/exit-policies.md.
    #[arg(long)]
    exit: bool,
    /// The most to carry in a calendar month.
    #[arg(long, value_name = "GB")]
    monthly_quota_gb: Option<u64>,
    /// When to carry traffic, in local time.
    #[arg(long, value_name = "FROM-UNTIL")]
    hours: Option<Hours>,
}

pub async fn run(arguments: Arguments, path: &Path, output: Output) -> anyhow::Result<()> {
    const REMEDY: &str = "check your connection, and the endpoints in the network file";
    ensure!(
        !path.exists(),
        "{} exists already; edit it, or choose another --config",
        path.display()
    );
    let (network, endpoints) = find_validators(&arguments.network, None).await?;
    let mut settings = Config {
        network: std::path::absolute(&arguments.network)?,
        listen: arguments.listen.unwrap_or(Config::default().listen),
        cover: arguments.cover,
        cover_address: arguments.cover_address,
        api: Some(arguments.api),
        claim_mbps: arguments.mbps,
        monthly_quota_gb: arguments.monthly_quota_gb,
        hours: arguments.hours,
        exit: ExitConfig { enabled: arguments.exit, ..ExitConfig::default() },
        ..Config::default()
    };
    ensure!(
        (0.1..=100_000.0).contains(&arguments.mbps),
        "--mbps is in megabits a second, from 0.1 to 100000"
    );
    let cover = cover::choose(&mut settings).await?;
    let folder = std::path::absolute(path)?.parent().map(Path::to_owned).unwrap_or_default();
    files::create_folder(&folder)?;
    let key_path = folder.join(&settings.key);
    let key = files::read_or_create_key(&key_path)?;
    let id = key.id::<RelayId>();
    let stake = network.params().relay_stake;

    let progress = spinner("asking the validators");
    let uplink = Uplink::direct(network, &endpoints, settings.uplink_source());
    let account = uplink.account(id.account()).await.context(REMEDY)?;
    // Its users know only its last secret, and a censor may know the earlier ones.
    let mut last_generation = None;
    let mut lost_secret = "";
    if account.bonds.iter().any(|bond| bond.role == Role::Relay) {
        last_generation =
            tollgate_relay::last_secret_generation(&key, &uplink).await.with_context(|| {
                format!("too few validators answered to tell this relay's last secret; {REMEDY}")
            })?;
        if last_generation.is_none() {
            lost_secret = "No validator could tell its last secret, so it has a new one.\n";
        }
    }
    settings.secret_generation =
        last_generation.unwrap_or_else(tollgate_relay::new_secret_generation);
    progress.set_message("looking for a way in");
    let reachability = tollgate_relay::check_reachability(&settings, &key, &uplink).await;
    progress.finish_and_clear();
    let reachability = reachability?;
    tollgate_config::save_changes(path, &settings, include_str!("settings.toml"))?;

    let has = account.balance + account.bonds.iter().map(|bond| bond.stake).sum();
    let missing = stake.saturating_sub(has);
    let funding = match missing {
        Amount::ZERO => format!("Its account has the stake of {stake}."),
        _ => format!(
            "It needs a stake of {missing}, which comes back when it leaves. From any wallet, in another folder:\n  \
             tollgate wallet send {} {}MB",
            id.account().to_bech32m(),
            missing.0.div_ceil(1_000_000)
        ),
    };
    let text = format!(
        "Made relay {id:.8}. Back up {}: it is the relay's name, and holds its earnings.\n\
         {lost_secret}Users should reach it {reachability}. It has other relays test that when it runs.\n\
         {cover}\n\
         {funding}\n\
         Then start it, and open http://{}:\n  tollgate relay run --config {}",
        key_path.display(),
        arguments.api,
        path.display(),
    );
    output.show(
        &json!({ "id": id, "config": path, "reach": reachability, "cover": settings.cover, "missing_stake": missing }),
        text,
    )
}
