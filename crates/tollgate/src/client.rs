//! `tollgate client`: the local proxy.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::{Args, ValueEnum};
use tokio::time::sleep;
use tollgate_client::{Addresses, Client, Config, Hops};
use tollgate_platform::files;
use tollgate_platform::process;

use crate::output::Output;
use crate::sweep::sweep_notes;

/// Run a SOCKS5 and HTTP proxy that pays relays for what they carry.
#[derive(Args)]
#[command(after_help = "\
Examples:
  tollgate client --invite tollgate:AZq…   The first time: join, and take the link's credit
  tollgate client                          Every time after
  tollgate client --hops two               Let no relay see both who you are and where you go
  tollgate client run --config client.toml")]
pub struct Arguments {
    /// Running is all that a client does, so this word may be left out.
    #[arg(value_parser = ["run"])]
    run: Option<String>,
    #[command(flatten)]
    home: Home,
    /// An invitation link. It is remembered.
    #[arg(long, value_name = "LINK")]
    invite: Option<String>,
    /// Where the SOCKS5 proxy listens [default: 127.0.0.1:1080].
    #[arg(long, value_name = "ADDRESS")]
    socks: Option<SocketAddr>,
    /// Where the HTTP proxy listens [default: 127.0.0.1:1081].
    #[arg(long, value_name = "ADDRESS")]
    http: Option<SocketAddr>,
    /// Where the page is served [default: 127.0.0.1:1082].
    #[arg(long, value_name = "ADDRESS")]
    api: Option<SocketAddr>,
    /// How many relays each connection goes through. Each is paid.
    #[arg(long)]
    hops: Option<HopsFlag>,
}

#[derive(Clone, Copy, ValueEnum)]
enum HopsFlag {
    /// Two if the first is not an exit.
    Auto,
    /// Exits only.
    One,
    /// Always two.
    Two,
}

/// Where a client's files are.
#[derive(Args)]
pub struct Home {
    /// The folder with the configuration, key and data [default: ~/.tollgate].
    #[arg(long, global = true, conflicts_with = "config")]
    dir: Option<PathBuf>,
    /// A configuration file, instead of the folder's `client.toml`.
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The network file, for a machine that can reach validators.
    #[arg(long, global = true, value_name = "FILE")]
    network: Option<PathBuf>,
}

impl Home {
    /// The folder that paths are relative to, and the configuration as its file has it.
    fn read(&self) -> anyhow::Result<(PathBuf, Config)> {
        let usual = || std::env::home_dir().map(|home| home.join(".tollgate"));
        let (folder, mut config) = match &self.config {
            Some(file) => (file.parent().unwrap_or(file).to_owned(), tollgate_config::load(file)?),
            None => {
                let folder =
                    self.dir.clone().or_else(usual).context("no home folder; use --dir")?;
                let local = |port| Some(SocketAddr::from(([127, 0, 0, 1], port)));
                let socks = local(1080);
                let http = local(1081);
                let api = local(1082);
                match tollgate_config::load(&folder.join(FILE)) {
                    Err(error) if error.is_missing() => {
                        (folder, Config { socks, http, api, ..Config::default() })
                    }
                    config => (folder, config?),
                }
            }
        };
        config.network =
            self.network.as_ref().map(std::path::absolute).transpose()?.or(config.network);
        Ok((folder, config))
    }

    /// The configuration, ready for use.
    pub fn load(&self) -> anyhow::Result<Config> {
        let (folder, config) = self.read()?;
        Ok(config.within(&folder))
    }
}

const FILE: &str = "client.toml";

pub async fn run(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let Arguments { run: _, home, invite, socks, http, api, hops } = arguments;
    let stop = process::stop_signal()?;
    let (folder, mut kept) = home.read()?;
    let joining = home.config.is_none() && (invite.is_some() || home.network.is_some());
    kept.invite = invite.map(|link| link.parse()).transpose()?.or(kept.invite);
    let mut config = kept.clone().within(&folder);
    config.socks = socks.or(config.socks);
    config.http = http.or(config.http);
    config.api = api.or(config.api);
    config.hops = match hops {
        Some(HopsFlag::Auto) => Hops::Auto,
        Some(HopsFlag::One) => Hops::One,
        Some(HopsFlag::Two) => Hops::Two,
        None => config.hops,
    };

    let mut stop = std::pin::pin!(stop);
    let client = tokio::select! {
        client = Client::start(config) => client?,
        () = &mut stop => return Ok(()),
    };
    if joining {
        files::create_folder(&folder)?;
        tollgate_config::save_changes(&folder.join(FILE), &kept)?;
    }
    tokio::select! {
        Err(error) = announce(&client, output) => return Err(error),
        () = stop => {}
    }
    sweep_notes(client.wallet()).await;
    Ok(client.stop().await?)
}

/// Says how to use the client, once it can be used.
async fn announce(client: &Client, output: Output) -> anyhow::Result<()> {
    // The log says what is wrong meanwhile.
    while client.ready().await.is_err() {
        sleep(Duration::from_secs(1)).await;
    }
    let Addresses { socks, http, api } = client.addresses();
    let mut lines =
        vec![format!("Connected, with {} of credit.", client.wallet().balance().total())];
    lines.extend(socks.map(|address| {
        format!("  SOCKS5 proxy  {address}   curl --socks5-hostname {address} https://example.org")
    }));
    lines.extend(http.map(|address| format!("  HTTP proxy    {address}")));
    lines.extend(api.map(|address| format!("  Your page     http://{address}/")));
    output.show(&client.addresses(), lines.join("\n"))
}
