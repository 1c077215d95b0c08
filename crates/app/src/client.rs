//! `tollgate client`: the local proxy.

use std::mem::replace;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use clap::{Args, ValueEnum};
use serde_json::json;
use tokio::time::sleep;
use tollgate_client::{
    Access, Addresses, Client, Config, Hops, HopsSource, KeptPorts, StartError, StopReason,
};
use tollgate_platform::home::Ownership;
use tollgate_platform::process::StopSignals;
use tollgate_platform::{files, process};
use tollgate_uplink::Backoff;
use tollgate_wallet::Invitation;

use crate::bypass_list::BypassList;
use crate::device::{Device, Switch, WAY_BACK};
use crate::folder::Home;
use crate::output::Output;
use crate::owner::{self, Owner};
use crate::restarts::{self, Ended};
use crate::site::{Join, Server};
use crate::status::UNKNOWN_CREDIT;
use crate::{actions, api_address};

/// How long uploads get once the network has been restarted. New connections wait meanwhile, and a user is promised
/// something within 30 s.
const UPLOADS_AT_RESTART: Duration = Duration::from_secs(10);

/// Run a SOCKS5 and HTTP proxy that pays relays for what they carry.
#[derive(Args, Clone)]
#[command(after_help = "\
Examples:
  tollgate client                          Open the page, which takes an invitation
  tollgate client --invite tollgate:8Zq…   Join without the page, and take the link's credit
  tollgate client --hops two               Let no relay see both who you are and where you go
  sudo tollgate client --tun --dir ~/.tollgate   Cover every program on this machine
  tollgate client run --config client.toml")]
pub struct Arguments {
    /// An invitation, as for --invite. The word `run` is taken too, and changes nothing.
    link: Option<String>,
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
    /// How many relays each connection goes through. Each is paid. Two are remembered, until you choose otherwise.
    #[arg(long)]
    hops: Option<HopsFlag>,
    /// After a restore or a copy of the wallet, allow two hops though the exit may have seen your address. It is remembered.
    // Off by default, as the setting of this name is.
    #[arg(long)]
    accept_lost_dials: bool,
    /// Send all of this machine's traffic through Tollgate. It needs Linux, and root.
    #[arg(long)]
    tun: bool,
    /// Domains and ranges of addresses to reach directly, parted by commas. They cost nothing, and your network sees them.
    #[arg(long, value_name = "DOMAIN|RANGE")]
    bypass: Vec<BypassList>,
    /// A file of more of those, one on each line.
    #[arg(long, value_name = "FILE")]
    bypass_file: Vec<PathBuf>,
    /// Start nothing, and put the machine back online without Tollgate, after a client was killed with its TUN on.
    #[arg(long, conflicts_with_all = ["tun", "bypass", "invite", "link"])]
    go_direct: bool,
    /// For an app that runs this program: take TUNs and resolvers from its Unix socket, and stop when that closes. No
    /// proxy listens, and the page answers nothing without its key.
    #[arg(long, value_name = "SOCKET", conflicts_with_all = ["tun", "go_direct", "socks", "http", "api"])]
    app: Option<PathBuf>,
    /// A mirror (https://…) or another tool's proxy (socks5://…, http://…), for when no relay answers. It is kept.
    #[arg(long, value_name = "ADDRESS")]
    detour: Vec<tollgate_client::Detour>,
    /// Do not open the page in a browser.
    // Off by default, so that a newcomer is shown the page. Use it in a script or a service, where
    // nobody is there to look; it has no gain to measure. See journal/client-page.md.
    #[arg(long)]
    no_browser: bool,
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

/// Runs the client until it is told to stop.
pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<()> {
    if arguments.go_direct {
        Device::go_direct()?;
        let text = "This machine is online again. Its traffic does not go through Tollgate.";
        return output.show(&json!({ "tun": false }), text);
    }
    // One thread outruns any user's link, and hands nothing between threads on the way.
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    let mut next = arguments.clone();
    let again = Arguments { no_browser: true, ..arguments };
    let mut device = None;
    let mut signals = None;
    let kept_ports = KeptPorts::default();
    let mut stopped = Ok(());
    let outcome = restarts::run_across(runtime, async || {
        if signals.is_none() {
            signals = Some(StopSignals::listen()?);
        }
        // A run reports the uploads that the last one cut.
        stopped = Ok(());
        serve(replace(&mut next, again.clone()), &mut device, &kept_ports, &mut stopped, output)
            .await
    });
    let closed = match device.zip(signals) {
        Some((device, signals)) => {
            device.close(outcome, runtime()?.block_on(signals.was_requested()))
        }
        None => outcome,
    };
    closed.and(stopped)
}

/// What its last stop could not do goes in `stopped`, since that is no crash, and must not keep the machine offline.
async fn serve(
    arguments: Arguments,
    device: &mut Option<Device>,
    kept_ports: &KeptPorts,
    stopped: &mut anyhow::Result<()>,
    output: Output,
) -> anyhow::Result<Ended> {
    let Arguments {
        link,
        home,
        invite,
        socks,
        http,
        api,
        hops,
        accept_lost_dials,
        tun,
        bypass_file,
        bypass,
        app,
        detour,
        no_browser,
        ..
    } = arguments;
    let mut stop = std::pin::pin!(process::stop_signal()?);
    let (folder, mut kept) = home.read()?;
    let is_attended = !no_browser && app.is_none() && !output.json && home.config.is_none();
    let invite = invite.or(link.filter(|word| word != "run"));
    let mut invite = invite.map(|link| link.parse()).transpose()?;
    let is_given = invite.is_some();
    // A file that is named by a flag is never written to, so a link in it may be the newer.
    if !is_given && (home.config.is_none() || kept.invite.is_none()) {
        invite = Access::unfinished_join(&kept.clone().within(&folder).data);
    }
    let mut is_new = invite.is_some() || home.network.is_some();
    let is_remembered = kept.invite.is_some() && (invite.is_none() || invite == kept.invite);
    kept.invite = invite.or(kept.invite);
    let mut config = kept.clone().within(&folder);
    config.kept_ports = kept_ports.clone();
    config.socks = socks.or(config.socks);
    config.http = http.or(config.http);
    config.api = api.or(config.api);
    if app.is_some() {
        // Every app on a phone can reach loopback.
        (config.socks, config.http, config.api) = (None, None, None);
    }
    config.accept_lost_dials |= accept_lost_dials;
    config.tun |= tun;
    config.bypass.extend(bypass.into_iter().flat_map(|list| list.0));
    for file in config.bypass_files.iter().chain(&bypass_file) {
        config.bypass.extend(crate::bypass_file::read(file)?);
    }
    config.hops_source =
        if hops.is_some() { HopsSource::ChosenOver(config.hops) } else { HopsSource::Settings };
    config.hops = match hops {
        Some(HopsFlag::Auto) => Hops::Auto,
        Some(HopsFlag::One) => Hops::One,
        Some(HopsFlag::Two) => Hops::Two,
        None => config.hops,
    };
    let device = match (device, &app) {
        (Some(device), _) => device,
        (none, Some(socket)) => none.insert(Device::in_app(socket, &config)?),
        (none, None) => none.insert(Device::prepare(&config)?),
    };
    let switch = device.switch();
    let listed = replace(&mut config.bypass, switch.setting().bypass);
    if !listed.is_empty() && listed != config.bypass {
        tracing::warn!(
            "the bypass list is the one that was set on the page, and not that of the settings; change it there, under Whole device"
        );
    }
    let ownership = &match owner::take_over(&config.home()).await {
        Err(error) if error.is_in_use() => {
            anyhow::bail!("{error}; stop that client first, or make the change on its page")
        }
        taken => taken?,
    };
    for detour in detour {
        detour.save_in(&config.data)?;
    }
    let owner = Owner::start(ownership);
    let listen = || Server::listen(&config, owner.service(), switch.clone());
    let mut server = (config.api.is_some() || app.is_some()).then(listen).transpose()?;
    api_address::record(
        &config.key,
        &config.data,
        config.api.and(server.as_ref().map(Server::address)),
    );

    let needs_invitation = config.invite.is_none()
        && config.network.is_none()
        && matches!(Access::find(ownership, &config, None, None).await, Err(StartError::NoNetwork));
    // An invitation from an earlier run must not keep a newer one from being pasted.
    let may_be_stale = !is_given
        && config.invite.is_some()
        && config.key.exists()
        && !Access::has_joined(&config.data);
    let show_page = |server: &Server| {
        if is_attended {
            open_in_browser(&server.link(), &config.data);
        }
    };
    let start = async {
        match &mut server {
            Some(server) if needs_invitation || may_be_stale => {
                if may_be_stale && let Some(client) = resume_join(ownership, &config).await? {
                    server.show(client.clone());
                    show_page(server);
                    return Ok(client);
                }
                let link = server.link();
                let text = format!("To join, paste an invitation into your page:\n  {link}");
                output.show(&json!({ "page": link, "waiting_for": "invitation" }), text)?;
                show_page(server);
                let (client, invitation) =
                    join_by_page(server, ownership, &config, may_be_stale).await;
                kept.invite = Some(invitation);
                is_new = true;
                anyhow::Ok(client)
            }
            server => {
                let client = Arc::new(start_or_rejoin(ownership, &config, is_remembered).await?);
                owner.service().serve_client(&client);
                if let Some(server) = server {
                    server.show(client.clone());
                    show_page(server);
                }
                Ok(client)
            }
        }
    };
    let client = tokio::select! {
        client = start => Some(client.map_err(explain_silence)?),
        () = &mut stop => None,
    };
    // A newcomer gets its key once the invitation's relays have answered, and may then wait long for the ledger.
    let is_joining = config.key.exists() && !Access::has_joined(&config.data);
    if is_new && home.config.is_none() && (client.is_some() || is_joining) {
        // The data folder has the relays too, so a file that is read-only is no reason to stop.
        if let Err(error) = home.remember(kept.invite) {
            tracing::warn!("the invitation or network file was not added to the settings: {error}");
        }
    }
    let Some(client) = client else { return Ok(Ended::ForGood) };
    device.carry(&client)?;
    let announced = announce(&client, server.as_ref(), &switch, output);
    let mut ended = tokio::select! {
        _ = async { tokio::join!(announced, watch(&client), watch_detour(&client, &switch)) } => Ok(Ended::ForGood),
        lost = device.run(&client, &config) => lost.map(|()| Ended::ForGood),
        ended = restarts::until_ended(stop.as_mut(), client.wallet().network(), client.log()) => Ok(ended),
    };
    drop((server, owner));
    let is_restart = matches!(ended, Ok(Ended::ByRestart));
    let mut second_signal = process::stop_request()?;
    let deadline = async {
        if is_restart {
            tokio::select! {
                () = sleep(UPLOADS_AT_RESTART) => return,
                () = stop => ended = Ok(Ended::ForGood),
            }
            second_signal = process::stop_request().unwrap_or(second_signal);
        }
        second_signal.await;
    };
    let reason = if is_restart { StopReason::Restart } else { StopReason::Quit };
    let report = client.stop_for(reason, deadline).await;
    if let Ok(Ended::ByRestart) = ended {
        report.wallet?;
    } else {
        *stopped = report.wallet.map_err(anyhow::Error::from);
    }
    if let (Ok(()), Err(cut)) = (&stopped, report.uploads) {
        *stopped = Err(cut.into());
    }
    ended
}

/// Validators keep an invitation's payment through a halt, so a join with no answer may still bring its credit.
fn explain_silence(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(StartError::Wallet(cause)) if cause.is_unanswered() => {
            error.context("the ledger has not answered; run the same command again")
        }
        _ => error,
    }
}

/// A newcomer is told at once that its invitation leads nowhere. A client that has joined before, and
/// has lost its list of relays, waits for the invitation's relays as it would for any others.
///
/// If all of its data is lost, the sign is that it has a key, and its invitation `is_remembered`.
async fn start_or_rejoin(
    ownership: &Ownership,
    config: &Config,
    is_remembered: bool,
) -> Result<Client, StartError> {
    let is_returning = is_remembered && config.key.exists();
    let mut backoff = Backoff::default();
    loop {
        let started = if is_returning {
            Client::start_again(ownership, config.clone()).await
        } else {
            Client::start_as(ownership, config.clone()).await
        };
        match started {
            Err(error @ StartError::Unanswered(_))
                if is_returning || Access::has_joined(&config.data) =>
            {
                tracing::warn!("{error}; trying again");
                backoff.pause().await;
            }
            started => return started,
        }
    }
}

/// Tries the invitation of an earlier run, and returns `None` if its relays do not answer or its gift is gone.
async fn resume_join(
    ownership: &Ownership,
    config: &Config,
) -> Result<Option<Arc<Client>>, StartError> {
    match Client::start_again(ownership, config.clone()).await {
        Err(error @ StartError::Unanswered(_)) => {
            tracing::warn!("{error}; trying again");
            Ok(None)
        }
        Err(StartError::Wallet(error)) if error.is_empty_gift() => {
            tracing::warn!("{error}");
            Ok(None)
        }
        started => Ok(Some(Arc::new(started?))),
    }
}

/// Tries each invitation that is pasted into the page, until the client starts with one. If it `resumes`, it
/// goes on trying the configuration's meanwhile.
async fn join_by_page(
    server: &mut Server,
    ownership: &Ownership,
    config: &Config,
    resumes: bool,
) -> (Arc<Client>, Invitation) {
    loop {
        let retry = async {
            let invitation = config.invite.clone().filter(|_| resumes)?;
            let started = start_or_rejoin(ownership, config, true).await;
            let client = started.inspect_err(|error| tracing::warn!("{error}")).ok()?;
            Some((Arc::new(client), invitation))
        };
        let Join { invitation, key, outcome } = tokio::select! {
            join = server.next_join() => join,
            Some((client, invitation)) = retry => {
                server.show(client.clone());
                return (client, invitation);
            }
        };
        let config = Config { invite: Some(invitation.clone()), ..config.clone() };
        match actions::start(ownership, config, key.as_ref()).await.map(Arc::new) {
            Ok(client) => {
                server.show(client.clone());
                outcome.send(Ok(())).ok();
                return (client, invitation);
            }
            Err(error) => drop(outcome.send(Err(error))),
        }
    }
}

/// On a server there is nobody to look, and a text browser would take over the terminal.
fn open_in_browser(link: &str, data: &Path) {
    let signs = ["DISPLAY", "WAYLAND_DISPLAY", "BROWSER", "TERMUX_VERSION"];
    let has_screen =
        !cfg!(target_os = "linux") || signs.iter().any(|name| std::env::var_os(name).is_some());
    // Any user can read a browser's command line, so the key goes in a private file that redirects.
    let open = || {
        let file = std::path::absolute(data.join("open.html"))?;
        let redirect = format!(r#"<!doctype html><meta http-equiv="refresh" content="0;{link}">"#);
        files::write(&file, redirect.as_bytes())?;
        anyhow::Ok(open::that_detached(file)?)
    };
    if has_screen && let Err(error) = open() {
        tracing::debug!(%error, "no browser could be opened");
    }
}

/// Says how to use the client, once it can be used, and before that where its page is.
async fn announce(client: &Client, server: Option<&Server>, tun: &Switch, output: Output) {
    let page = server.map(Server::link);
    // The log says what is wrong meanwhile. The cure may be a gift, which the page takes only by this link.
    let mut untold = page.as_ref();
    while client.ready().await.is_err() {
        if let Some(link) = untold.take() {
            let text = format!("Not connected yet.\n  Your page     {link}");
            output.show(&json!({ "page": link, "waiting_for": "connection" }), text).ok();
        }
        sleep(Duration::from_secs(1)).await;
    }
    let Addresses { socks, http } = client.addresses();
    let api = server.map(Server::address);
    // A wallet takes a few seconds to ask about its channels, and longer in an outage.
    let credit = if output.json {
        None
    } else {
        client.wallet().known_balance_within(Duration::from_secs(6)).await
    };
    let is_covering = tun.setting().enabled;
    let mut lines = vec![match credit {
        Some(balance) => format!("Connected, with {} of credit.", balance.total()),
        None => format!("Connected. Your credit is {UNKNOWN_CREDIT}."),
    }];
    if is_covering && !tun.is_in_app() {
        lines.push("  Every program on this machine now goes through Tollgate.".into());
        lines.push(format!("  If Tollgate is killed or its terminal closes, the machine stays offline. Then {WAY_BACK}"));
    }
    lines.extend(socks.map(|address| {
        format!("  SOCKS5 proxy  {address}   curl --socks5-hostname {address} https://example.org")
    }));
    lines.extend(http.map(|address| format!("  HTTP proxy    {address}")));
    lines.extend(page.as_ref().map(|link| format!("  Your page     {link}")));
    let value =
        json!({ "socks": socks, "http": http, "api": api, "page": page, "tun": is_covering });
    // A full disk under its log is no reason to stop a client that works.
    if let Err(error) = output.show(&value, lines.join("\n")) {
        tracing::warn!("{error:#}");
    }
}

/// Warns each time that a detour is needed, and is cut off by the TUN.
async fn watch_detour(client: &Client, tun: &Switch) {
    let mut was_cut_off = false;
    loop {
        client.rest().sleep(Duration::from_secs(10)).await;
        let is_cut_off = tun.setting().enabled && client.has_local_detour() && !client.is_ready();
        if is_cut_off && !was_cut_off {
            tracing::warn!(
                "the detour's proxy is on this machine, so the TUN holds its traffic too; add that tool's \
                 server to the bypass list, or turn Whole device off until a relay answers"
            );
        }
        was_cut_off = is_cut_off;
    }
}

/// Warns each time that credit becomes low, while a friend can still be reached to ask for more, and
/// when the network has been restarted.
async fn watch(client: &Client) {
    let mut was_low = false;
    loop {
        client.rest().sleep(Duration::from_secs(10)).await;
        client.check_for_restart().await;
        let is_low = client.wallet().is_running_low();
        if is_low && !was_low {
            let left = client.wallet().balance().total();
            let advice = match client.wallet().next_allowance() {
                Some(due) => format!("an allowance brings more at {}", due.utc()),
                None => "buy more or ask for a gift before it runs out".into(),
            };
            tracing::warn!("only {left} of credit is left; {advice}");
        }
        was_low = is_low;
    }
}
