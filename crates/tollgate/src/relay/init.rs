//! `tollgate relay init`: from nothing to a relay that is ready to earn.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use serde_json::json;
use tollgate_app::output::{Output, spinner};
use tollgate_platform::files;
use tollgate_protocol::{Amount, Refusal, RelayId, Role, SecretKey, Voucher};
use tollgate_relay::{Config, CoverSite, ExitConfig, Hours};
use tollgate_uplink::{Uplink, find_validators};
use tollgate_wallet::Sponsorship;

use super::{cover, entrance, limits};

/// Make a relay's key and configuration, and check that it can join.
#[derive(Args)]
#[command(after_help = "Example:\n  tollgate relay init tollgate-relay:4Fz… --mbps 50 \
    --cover www.example.org --monthly-quota-gb 500 --hours 22:00-07:00")]
pub struct Arguments {
    /// A volunteer's link, which names the network and lends the stake. A relay that is set up already takes only the stake.
    #[arg(required_unless_present = "network", conflicts_with = "network")]
    link: Option<String>,
    /// The network's file, for a relay that brings its own stake.
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// The upload speed to give, in megabits a second.
    #[arg(long, value_name = "MBPS", required_unless_present = "link")]
    mbps: Option<f64>,
    /// Where clients connect. Without it, the relay takes port 443 if it can, or else a random port.
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// The address to connect from, if this machine has several.
    #[arg(long, value_name = "IP")]
    source: Option<IpAddr>,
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
    /// With --exit: allow only the ports of the web and of messengers, which draw fewer complaints.
    // Off by default, since `--exit` has always opened every port but mail's. Turn it on at home. See
    // journal/exit-policies.md.
    #[arg(long, requires = "exit")]
    web_and_messaging: bool,
    /// With --exit: take users only through other relays. The validators must approve such an exit.
    // Off by default. It sets `ExitConfig::second_hop_only`, which says what that gains, why it is off and
    // when to turn it on. See journal/entry-through-volunteers.md.
    #[arg(long, requires = "exit")]
    second_hop_only: bool,
    /// The most to carry in a calendar month.
    #[arg(long, value_name = "GB")]
    monthly_quota_gb: Option<u64>,
    /// When to carry traffic, in local time.
    #[arg(long, value_name = "FROM-UNTIL")]
    hours: Option<Hours>,
}

const REMEDY: &str = "check your connection, and the endpoints in the network file";

pub async fn run(arguments: Arguments, path: &Path, output: Output) -> anyhow::Result<()> {
    let link: Option<Sponsorship> = arguments.link.map(|link| link.parse()).transpose()?;
    if let Some(link) = link.as_ref().filter(|_| path.exists()) {
        return sponsor_again(link, path, output).await;
    }
    ensure!(
        !path.exists(),
        "{} exists already; edit it, or choose another --config",
        path.display()
    );
    let mbps = arguments.mbps.filter(|mbps| (0.1..=100_000.0).contains(mbps));
    let mbps =
        mbps.context("give your upload speed: --mbps is in megabits a second, from 0.1 to 100000")?;
    if let Some(source) = arguments.source {
        UdpSocket::bind((source, 0))
            .with_context(|| format!("--source {source} is not an address of this machine"))?;
    }
    let folder = std::path::absolute(path)?.parent().map(Path::to_owned).unwrap_or_default();
    let file = arguments.network.map(|file| tollgate_config::path_from(path, &file)).transpose()?;
    let file = file.unwrap_or(Config::default().network);
    if let Some(link) = link.as_ref().filter(|_| !folder.join(&file).exists()) {
        let _progress = spinner("fetching the network's file");
        let contents = entrance::fetch(&link.entrance).await?;
        files::create_folder(&folder)?;
        tollgate_config::save_public(&folder.join(&file), &contents)?;
    }
    let (network, endpoints) = find_validators(&folder.join(&file), None).await?;
    let mut settings = Config {
        network: file,
        listen: arguments.listen.unwrap_or(Config::default().listen),
        source: arguments.source,
        cover: arguments.cover,
        cover_address: arguments.cover_address,
        api: Some(arguments.api),
        claim_mbps: mbps,
        monthly_quota_gb: arguments.monthly_quota_gb,
        hours: arguments.hours,
        exit: ExitConfig {
            enabled: arguments.exit,
            second_hop_only: arguments.second_hop_only,
            allow_ports: if arguments.web_and_messaging {
                ExitConfig::WEB_AND_MESSAGING.into()
            } else {
                Vec::new()
            },
            ..ExitConfig::default()
        },
        ..Config::default()
    };
    let cover = cover::choose(&mut settings).await?;
    files::create_folder(&folder)?;
    let key_path = folder.join(&settings.key);
    let key = files::read_or_create_key(&key_path)?;
    let id = key.id::<RelayId>();
    let stake = network.params().relay_stake;

    let progress = spinner("asking the validators");
    let uplink = Uplink::direct(network, &endpoints, settings.uplink_source());
    let account = uplink.account(id.account()).await.context(REMEDY)?;
    let is_bonded = account.bonds.iter().any(|bond| bond.role == Role::Relay);
    if let Some(link) = link.filter(|_| !is_bonded) {
        settings.voucher = Some(voucher(&link, &key, &uplink).await?);
    }
    // Its users know only its last secret, and a censor may know the earlier ones.
    let mut last_generation = None;
    let mut lost_secret = "";
    if is_bonded {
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
    let reachability = reachability.map_err(|error| anyhow!("{error} {}", error.remedy()))?;
    tollgate_config::save_changes(path, &settings, include_str!("settings.toml"))?;

    let has = account.balance + account.bonds.iter().map(|bond| bond.stake).sum();
    let missing = if settings.voucher.is_some() { Amount::ZERO } else { stake.saturating_sub(has) };
    let funding = match missing {
        _ if settings.voucher.is_some() => {
            format!("The link lends it the stake of {stake}, from its first start.")
        }
        Amount::ZERO => format!("Its account has the stake of {stake}."),
        _ => format!(
            "It needs a stake of {missing}, which comes back when it leaves. From any wallet, in another folder:\n  \
             tollgate wallet send {} {}MB",
            id.account().to_bech32m(),
            missing.0.div_ceil(1_000_000)
        ),
    };
    let text = format!(
        "Made relay {id}.\n\
         Back up {}: it is the relay's name, and holds its earnings.\n\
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

async fn sponsor_again(link: &Sponsorship, path: &Path, output: Output) -> anyhow::Result<()> {
    let config = Config::load(path)?;
    let (network, endpoints) = find_validators(&config.network, None).await?;
    let uplink = Uplink::direct(network, &endpoints, config.uplink_source());
    let key = files::read_key(&config.key)?;
    let voucher = json!(voucher(link, &key, &uplink).await?);
    limits::edit(path, [("voucher", voucher.as_str().map(toml_edit::value))])?;
    output.show(
        &json!({ "id": key.id::<RelayId>(), "config": path, "missing_stake": 0 }),
        "This relay was set up already, and keeps its settings. If it has no stake, it bonds the link's when it next starts.",
    )
}

async fn voucher(link: &Sponsorship, key: &SecretKey, uplink: &Uplink) -> anyhow::Result<Voucher> {
    ensure!(
        link.entrance.genesis == uplink.network().genesis_hash(),
        "this folder has another network's file; use an empty folder"
    );
    let voucher = link.voucher(uplink.network().id(), key.id());
    let is_funded = tollgate_relay::is_funded(uplink, voucher).await.context(REMEDY)?;
    ensure!(is_funded, "{}; ask for another link", Refusal::SpentVoucher);
    Ok(voucher)
}
