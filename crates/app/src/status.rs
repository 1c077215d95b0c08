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
use tollgate_client::CutUploads;
use tollgate_platform::files;
use tollgate_protocol::{AccountId, Amount, Rivals, Timestamp, UpgradeNotice};
use tollgate_uplink::WentBack;

use tollgate_wallet::HeldAllowance;

use crate::api_address;
use crate::folder::Home;
use crate::output::Output;

/// Show how the client is doing or, in another node's folder, that node.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  tollgate status")]
pub struct Arguments {
    #[command(flatten)]
    home: Home,
    /// Ask whichever client serves its page here.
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
    #[serde(default)]
    allowances: Vec<HeldAllowance>,
    paths: Vec<Value>,
    known_relays: usize,
    connections: u64,
    failed_connections: u64,
    #[serde(default)]
    cut_uploads: usize,
    last_cut_ms: Option<Timestamp>,
}

/// A running node's `/v1/status`.
pub struct Found<Status> {
    /// Where the node answered.
    pub api: SocketAddr,
    /// What is shown of it.
    pub status: Status,
    /// All of it.
    pub json: Value,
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
    let Found::<ClientStatus> { status, json: value, .. } = match arguments.api {
        Some(api) => ask_status("client", api).await?,
        None => find("client", &config.key, &config.data, config.api).await?,
    };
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
    for allowance in &status.allowances {
        write!(text, "\nallowance    {}", crate::wallet::allowances::describe(allowance))?;
    }
    if status.tun {
        text.push_str("\ntun          on: every program goes through Tollgate");
    }
    if let Some(trouble) = status.trouble {
        write!(text, "\ntrouble      {trouble}")?;
    }
    if let Some(latest) = status.last_cut_ms {
        write!(
            text,
            "\n\nThere are {}. The latest was at {}.",
            CutUploads(status.cut_uploads),
            latest.utc()
        )?;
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

/// Finds the running node that has this role and key.
pub async fn find<Status: DeserializeOwned>(
    role: &str,
    key: &Path,
    data: &Path,
    configured: Option<SocketAddr>,
) -> anyhow::Result<Found<Status>> {
    let mut first_error = None;
    for api in api_address::candidates(key, data, configured) {
        match ask_own(role, key, api).await {
            Ok(found) => return Ok(found),
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    Err(first_error
        .unwrap_or_else(|| anyhow!("this {role} serves no API; set `api` in its configuration")))
}

async fn ask_own<Status: DeserializeOwned>(
    role: &str,
    key: &Path,
    api: SocketAddr,
) -> anyhow::Result<Found<Status>> {
    let found = ask_status(role, api).await?;
    let id = found.json.get("id").unwrap_or(&found.json["account"]);
    let id = AccountId::deserialize(id).with_context(|| absence(role, api))?;
    // A user may ask about a client that another user runs.
    let is_any = role == "client" && !key.exists();
    anyhow::ensure!(
        is_any || files::read_key(key)?.public() == id.key(),
        "another node answers at {api}, so this one is not running; give each its own `api` address"
    );
    Ok(found)
}

async fn ask_status<Status: DeserializeOwned>(
    role: &str,
    api: SocketAddr,
) -> anyhow::Result<Found<Status>> {
    let json: Value = ask(api, "/v1/status").await.with_context(|| absence(role, api))?;
    let status = Status::deserialize(&json).with_context(|| absence(role, api))?;
    Ok(Found { api, status, json })
}

fn absence(role: &str, api: SocketAddr) -> String {
    match role {
        "client" => {
            format!("no client that has joined answers at {api}; start it with `tollgate client`")
        }
        _ => format!("no {role} answers at {api}; start it with `tollgate {role} run`"),
    }
}
