//! `tollgate status`: asks a node that runs on this machine how it is doing.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use tollgate_platform::files;
use tollgate_protocol::{AccountId, Amount, PublicKey, Rivals, UpgradeNotice};
use tollgate_uplink::WentBack;

use crate::folder::Home;
use crate::output::Output;

/// Show how the client is doing or, in another node's folder, that node.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tollgate status")]
pub struct Arguments {
    #[command(flatten)]
    home: Home,
    /// Where the client's page is, if it was started with --api.
    #[arg(long, value_name = "ADDRESS")]
    api: Option<SocketAddr>,
}

/// Said in place of a balance that may be wrong.
pub(crate) const UNKNOWN_CREDIT: &str = "not known until the ledger has answered";

/// What is shown of a client's `/v1/status`.
#[derive(Deserialize)]
struct ClientStatus {
    account: AccountId,
    ready: bool,
    #[serde(default)]
    tun: bool,
    trouble: Option<String>,
    upgrade: Option<UpgradeNotice>,
    went_back: Option<WentBack>,
    rivals: Option<Rivals>,
    balance: Option<BTreeMap<String, Amount>>,
    paths: Vec<Value>,
    known_relays: usize,
    connections: u64,
    failed_connections: u64,
}

impl Arguments {
    /// Whether a flag names a client, so that it does not matter what the current folder holds.
    pub fn names_client(&self) -> bool {
        self.home.is_named() || self.api.is_some()
    }
}

/// Shows how the client is doing.
pub async fn of_client(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    let config = arguments.home.load()?;
    let api = arguments.api.or(config.api);
    let api = api.context("this client serves no page; set `api` in its configuration")?;
    let absent =
        || format!("no client that has joined answers at {api}; start it with `tollgate client`");
    let value: Value = ask(api, "/v1/status").await.with_context(absent)?;
    let status = ClientStatus::deserialize(&value).with_context(absent)?;
    if arguments.api.is_none() && config.key.exists() {
        ensure_own(status.account.key(), &config.key, api)?;
    }
    let ClientStatus { known_relays, connections, failed_connections, .. } = status;
    let sum =
        |parts: BTreeMap<_, _>| parts.into_values().fold(Amount::ZERO, Amount::saturating_add);
    let credit = status.balance.map(sum);
    let mut text = format!(
        "state        {}\n\
         credit       {}\n\
         account      {}\n\
         paths        {} (relays known: {known_relays})\n\
         connections  {connections} since starting, of which {failed_connections} failed",
        if status.ready { "connected" } else { "not connected" },
        credit.map_or(UNKNOWN_CREDIT.into(), |credit| format!("{credit} at most")),
        status.account.to_bech32m(),
        status.paths.len(),
    );
    if status.tun {
        text.push_str("\ntun          on: every program goes through Tollgate");
    }
    if let Some(trouble) = status.trouble {
        write!(text, "\ntrouble      {trouble}")?;
    }
    if let Some(rivals) = status.rivals {
        write!(text, "\n\n{rivals} {}", Rivals::ADVICE)?;
    }
    if let Some(loss) = status.went_back {
        write!(text, "\n\n{loss} {}", WentBack::ADVICE)?;
    }
    if let Some(notice) = status.upgrade {
        write!(text, "\n\n{notice}")?;
    }
    output.show(&value, text)
}

/// The JSON that a node's `api` address gives for a path.
pub async fn ask<T: DeserializeOwned>(api: SocketAddr, path: &str) -> anyhow::Result<T> {
    const TIMEOUT: Duration = Duration::from_secs(5);
    let client = Client::builder(TokioExecutor::new()).build_http::<Empty<Bytes>>();
    let fetch = async {
        let response = client.get(format!("http://{api}{path}").parse()?).await;
        let response = response.map_err(|error| anyhow!("{}", anyhow!(error).root_cause()))?;
        let code = response.status();
        let value = serde_json::from_slice(&response.into_body().collect().await?.to_bytes());
        // A client that has not caught up says so, and gives all but its balance.
        let is_partial = code.as_u16() == 503 && value.is_ok();
        anyhow::ensure!(code.is_success() || is_partial, "it answered {code}");
        Ok(value?)
    };
    tokio::time::timeout(TIMEOUT, fetch).await?
}

/// Fails unless the node that answered at `api` has the key in this file.
pub fn ensure_own(answered: PublicKey, key_file: &Path, api: SocketAddr) -> anyhow::Result<()> {
    anyhow::ensure!(
        files::read_key(key_file)?.public() == answered,
        "another node answers at {api}, so this one is not running; give each its own `api` address"
    );
    Ok(())
}
