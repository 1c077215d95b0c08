//! A TUN interface on Linux, and the commands that route a machine into it.

mod rules;

use std::io::{self, Write};
use std::net::IpAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use tollgate_protocol::HostRule;
use tollgate_runtime::protect::protect_with;

use self::rules::{Family, MARK, NAME, Ranges};
use crate::names::RESOLVER_ADDRESS;
use crate::tun::MTU;

/// Where systemd-resolved lists the network's own resolvers.
const RESOLVED_LIST: &str = "/run/systemd/resolve/resolv.conf";

/// The interface `tollgate0`. When it is dropped, or its process is killed, the machine's routes are as before.
pub struct Interface {
    descriptor: OwnedFd,
    /// A shell that removes the routes once its input is closed.
    remover: Child,
    is_capturing: bool,
}

/// Why a machine could not be routed into Tollgate.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum SetupError {
    #[error("only root can cover the whole device: use sudo, with --dir and your own folder")]
    NotRoot,
    #[error("the interface {NAME} is in use; is another client covering this device?")]
    InUse,
    #[error("cannot make the interface {NAME}")]
    Interface(#[source] io::Error),
    #[error("cannot run `{0}`; covering the whole device needs iproute2 and nftables")]
    Missing(&'static str, #[source] io::Error),
    #[error("`{0}` failed: {1}")]
    Command(&'static str, String),
}

impl Interface {
    /// Makes the interface, with nothing routed into it. This process's sockets will stay outside it, so call it
    /// before the client starts.
    pub fn open() -> Result<Self, SetupError> {
        let device = tun_rs::DeviceBuilder::new().name(NAME).build_sync();
        let descriptor = device.and_then(|device| device.as_fd().try_clone_to_owned());
        let descriptor = descriptor.map_err(|error| match error.kind() {
            io::ErrorKind::PermissionDenied => SetupError::NotRoot,
            io::ErrorKind::ResourceBusy | io::ErrorKind::AlreadyExists => SetupError::InUse,
            _ => SetupError::Interface(error),
        })?;
        run("nft", &["--version"], "")?;
        run("ip", &["link", "set", NAME, "mtu", &MTU.to_string(), "up"], "")?;
        // A kill of everything at once leaves the filter behind, and the machine offline.
        run("sh", &["-c", &rules::removal()], "")?;
        let script = format!("trap '' INT TERM HUP; read -r _\n{}", rules::removal());
        let mut remover = command("sh", &["-c", &script]);
        let remover = remover.stderr(Stdio::null()).process_group(0).spawn();
        let remover = remover.map_err(|error| SetupError::Missing("sh", error))?;
        protect_with(Some(Arc::new(|socket| socket.set_mark(MARK))));
        Ok(Self { descriptor, remover, is_capturing: false })
    }

    /// Routes everything but the local network and the bypassed ranges into it, and returns a descriptor for
    /// [`carry`](crate::carry). Connections that were open are reset, but for those to this machine's servers.
    /// A second call changes no route.
    pub fn capture(&mut self, bypass: &[HostRule]) -> Result<OwnedFd, SetupError> {
        if !std::mem::replace(&mut self.is_capturing, true) {
            Self::add_routes(bypass)?;
        }
        self.descriptor.try_clone().map_err(SetupError::Interface)
    }

    fn add_routes(bypass: &[HostRule]) -> Result<(), SetupError> {
        let ranges = Ranges::new(bypass.iter().filter_map(|rule| match rule {
            HostRule::Range(range) => Some(*range),
            HostRule::Domain(_) => None,
        }));
        run("ip", &["-4", "-batch", "-"], &ranges.routes(Family::V4))?;
        // Where IPv6 is off, the filter is enough.
        if let Err(error) = run("ip", &["-6", "-batch", "-"], &ranges.routes(Family::V6)) {
            tracing::info!("IPv6 addresses will not be reachable: {error}");
        }
        run("nft", &["-f", "-"], &ranges.filter(&listening_ports()))?;
        // It ties its queries to the network's interface, where the filter refuses them.
        if Self::local_resolver().is_some() {
            let resolver = RESOLVER_ADDRESS.to_string();
            for setting in [["dns", NAME, &resolver], ["domain", NAME, "~."]] {
                if let Err(error) = run("resolvectl", &setting, "") {
                    tracing::warn!("names may not resolve: {error}");
                }
            }
        }
        Ok(())
    }

    /// The network's own resolver, if systemd-resolved stands between it and the applications.
    pub fn local_resolver() -> Option<IpAddr> {
        let list = std::fs::read_to_string(RESOLVED_LIST).ok()?;
        let mut resolvers =
            list.lines().filter_map(|line| line.strip_prefix("nameserver ")?.parse().ok());
        resolvers.find(|&resolver| resolver != IpAddr::V4(RESOLVER_ADDRESS))
    }
}

impl Drop for Interface {
    fn drop(&mut self) {
        self.remover.wait().ok();
    }
}

fn command(program: &str, arguments: &[&str]) -> Command {
    let mut command = Command::new(program);
    // It runs as root, and a user's own path may lack the system's programs.
    command.env("PATH", "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin");
    command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    command
}

fn run(program: &'static str, arguments: &[&str], input: &str) -> Result<(), SetupError> {
    let missing = |error| SetupError::Missing(program, error);
    let mut child = command(program, arguments).spawn().map_err(missing)?;
    if let Some(mut stdin) = child.stdin.take() {
        // If it stops reading, its own message says why.
        stdin.write_all(input.as_bytes()).ok();
    }
    let output = child.wait_with_output().map_err(missing)?;
    let complaint = String::from_utf8_lossy(&output.stderr).trim().to_owned();
    output.status.success().then_some(()).ok_or(SetupError::Command(program, complaint))
}

/// The TCP ports on which this machine has servers (proc(5)).
fn listening_ports() -> Vec<u16> {
    const LISTEN: &str = "0A";
    let tables = ["tcp", "tcp6"].map(|name| std::fs::read_to_string(format!("/proc/net/{name}")));
    let sockets = tables.iter().flatten().flat_map(|table| table.lines());
    let port = |socket: &str| match Vec::from_iter(socket.split_whitespace())[..] {
        [_, own, _, LISTEN, ..] => u16::from_str_radix(own.rsplit(':').next()?, 16).ok(),
        _ => None,
    };
    sockets.filter_map(port).collect()
}
