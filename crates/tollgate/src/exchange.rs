//! `tollgate exchange`: buying relays' earnings, and selling credit.

mod page;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde_json::json;
use tokio::sync::watch;
use tokio::time::sleep;
use tollgate_app::output::Output;
use tollgate_app::restarts::{self, Ended};
use tollgate_platform::{files, process};
use tollgate_protocol::{AccountId, ChainAddress};
use tollgate_swap::chain::{ChainKey, Node};
use tollgate_swap::exchange::Config;
use tollgate_swap::{Decimal, Exchange};
use tollgate_uplink::Uplink;

/// Buy relays' earnings and sell credit, for an ERC-20 token.
///
/// Each trade is an atomic swap, so it holds nobody else's money. It needs no stake and no open port.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tollgate exchange init --rpc https://node.example --token 0xA0b8… --sells-at 0.03 --buys-at 0.02
  tollgate exchange run")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The exchange's configuration.
    #[arg(long, global = true, default_value = "exchange.toml", value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    Init(Init),
    /// Run the exchange until it is stopped.
    Run {
        /// Serve the page here instead.
        #[arg(long, value_name = "ADDRESS")]
        api: Option<SocketAddr>,
    },
}

/// Make an exchange's key and configuration, and print where to fund it.
#[derive(clap::Args)]
struct Init {
    /// The network file.
    #[arg(long, default_value = "network.toml", value_name = "FILE")]
    network: PathBuf,
    /// The JSON-RPC address of a node of the token's chain that you trust.
    #[arg(long, value_name = "URL")]
    rpc: String,
    /// The token's address.
    #[arg(long, value_name = "ADDRESS")]
    token: ChainAddress,
    /// What to ask for 1 GB, in whole tokens.
    #[arg(long, value_name = "PRICE")]
    sells_at: Option<Decimal>,
    /// What to pay for 1 GB.
    #[arg(long, value_name = "PRICE")]
    buys_at: Option<Decimal>,
    /// What customers see it as.
    #[arg(long, default_value = "Exchange")]
    name: String,
}

pub fn run(Arguments { command, config: path }: Arguments, output: Output) -> anyhow::Result<()> {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    match command {
        Command::Init(arguments) => runtime()?.block_on(init(arguments, &path, output)),
        Command::Run { api } => {
            let mut config: Config = match tollgate_config::load(&path) {
                Err(error) if error.is_missing() => {
                    return Err(error).context(
                        "no exchange is set up here; see `tollgate exchange init --help`",
                    );
                }
                config => config?,
            };
            tollgate_config::anchor(
                &path,
                [&mut config.network, &mut config.key, &mut config.data],
            );
            config.api = api.or(config.api);
            restarts::run_across(runtime, async || serve(&config).await)
        }
    }
}

async fn init(arguments: Init, path: &Path, output: Output) -> anyhow::Result<()> {
    const EXAMPLES: &str = "\
## What to ask for 1 GB, in whole tokens. Without it, no credit is sold.
# sells_at = \"0.03\"
## What to pay for 1 GB. Without it, none is bought.
# buys_at = \"0.02\"
## The smallest trade. Its margin should cover the gas of a swap.
# least = \"1GB\"
## The largest.
# most = \"1TB\"
";
    let Init { network, rpc, token, sells_at, buys_at, name } = arguments;
    ensure!(!path.exists(), "{} already exists; edit it, or name another", path.display());
    tollgate_config::load_network(&network)?;
    let config = Config {
        network: tollgate_config::path_from(path, &network)?,
        api: Some(([127, 0, 0, 1], 8085).into()),
        token: Some(token),
        name,
        rpc,
        sells_at,
        buys_at,
        ..Config::default()
    };
    config.check()?;
    let key = files::read_or_create_key(&path.with_file_name(&config.key))?;
    let offer = config.offer(&Node::connect(&config.rpc, ChainKey::of(&key)).await?).await?;
    tollgate_config::save_changes(path, &config, EXAMPLES)?;
    let account: AccountId = key.id();
    let text = format!(
        "Back up {}: it holds all of the exchange's money.\n\
         Send the credit to sell, or at least 100 MB for fees, to\n  {}\n\
         On chain {}, send gas, and the {} to buy with, to\n  {}\n\
         Then start it: tollgate exchange run",
        config.key.display(),
        account.to_bech32m(),
        offer.chain,
        offer.symbol,
        offer.address,
    );
    output
        .show(&json!({ "account": account, "address": offer.address, "chain": offer.chain }), text)
}

async fn serve(config: &Config) -> anyhow::Result<Ended> {
    let stop = process::stop_signal()?;
    let uplink = Uplink::following(&config.network, None, &config.data)?;
    let network = uplink.network().clone();
    let mut exchange = Exchange::open(config.clone(), files::read_key(&config.key)?, uplink)?;
    let status = watch::Sender::new(exchange.status());
    let listener = config.api.map(tollgate_web::listen).transpose()?;
    let api = listener.as_ref().map(|listener| listener.local_addr()).transpose()?;
    tollgate_app::api_address::record(&config.key, &config.data, api);
    if let Some(listener) = listener {
        let routes = page::routes(network.clone(), status.subscribe());
        tokio::spawn(tollgate_web::serve(listener, routes, Default::default()));
    }
    tracing::info!(page = api.map(|address| format!("http://{address}")), "exchange started");
    let trade = async {
        loop {
            exchange.advance().await.ok();
            let before = status.send_replace(exchange.status());
            match &status.borrow().problem {
                problem if *problem == before.problem => {}
                Some(problem) => tracing::warn!("{problem}"),
                None => tracing::info!("the exchange is open"),
            }
            sleep(Exchange::POLL).await;
        }
    };
    let ended = tokio::select! {
        ended = restarts::until_ended(stop, &network, network.log()) => ended,
        never = trade => never,
    };
    if ended == Ended::ForGood {
        let open_swaps = exchange.status().open_swaps;
        if open_swaps > 0 {
            tracing::warn!(
                "{open_swaps} swaps are under way; start the exchange again within 3 hours"
            );
        }
        if let Err(error) = exchange.close().await {
            tracing::warn!("its offer stays on the board for up to 10 minutes: {error}");
        }
    }
    Ok(ended)
}
