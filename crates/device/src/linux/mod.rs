//! A TUN interface on Linux, and the commands that route a machine into it.

mod command;
mod gate;
mod held;
mod link_local;
mod parent;
mod rules;
mod servers;
mod upkeep;

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;

use tollgate_protocol::HostRule;
use tollgate_runtime::protect::{protect_with, resolve_with};

use self::command::run;
use self::link_local::Forwarder;
pub use self::parent::Parent;
use self::rules::{MARK, NAME};
use self::upkeep::{Upkeep, has_filter};
use crate::device::Settings;
use crate::dns::Resolvers;
use crate::machine::Lookups;

/// The interface `tollgate0`. It fails closed: unless it is [released](Self::release), the machine stays offline
/// after it is dropped or its process is killed.
pub struct Interface {
    upkeep: Upkeep,
    _forwarder: Option<Forwarder>,
    descriptor: OwnedFd,
}

/// Why a machine could not be routed into Tollgate.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum SetupError {
    #[error("only root can cover the whole device: use sudo, with --dir and your own folder")]
    NotRoot,
    #[error("the interface {NAME} is in use; is another client covering this device?")]
    InUse,
    #[error(
        "/etc/resolv.conf has `ndots` above 1 and a search domain, so lookups would show sites' names to the local \
         network, or end at the wrong site; change its option to `ndots:1`, or its search list to `search .`"
    )]
    SearchesFirst,
    #[error("cannot make the interface {NAME}")]
    Interface(#[source] io::Error),
    #[error("cannot run `{0}`; covering the whole device needs iproute2 and nftables")]
    Missing(&'static str, #[source] io::Error),
    #[error("`{0}` failed: {1}")]
    Command(&'static str, String),
}

impl Interface {
    /// Keeps the sockets that this process opens from now on out of any interface that it makes later. Call it
    /// before the client starts, or the tunnel would carry itself.
    pub fn exempt_own_sockets() {
        protect_with(Some(Arc::new(|socket| {
            // A process that may not mark them may make no interface either.
            socket.set_mark(MARK).ok();
            Ok(())
        })));
    }

    /// Whether a client has ended without releasing the machine, which is therefore offline.
    pub fn is_abandoned() -> bool {
        is_blocked() && run("ip", &["link", "show", NAME], "").is_err()
    }

    /// Gives such a machine its own routes back. It fails while a client covers it.
    pub fn release_abandoned() -> Result<(), SetupError> {
        // While this has the interface, no client can start.
        let _descriptor = create()?;
        remove_rules()
    }

    /// Makes the interface, and blocks all but this process, the local network and the bypassed ranges.
    /// Connections that were open are reset, but for those to this machine's servers.
    pub fn open(settings: &Settings) -> Result<Self, SetupError> {
        let descriptor = create()?;
        if Lookups::read().searches_first() {
            return Err(SetupError::SearchesFirst);
        }
        // Strict reverse-path filtering would drop the answers to forwarded packets. The looser setting wins.
        std::fs::write(format!("/proc/sys/net/ipv4/conf/{NAME}/rp_filter"), "2").ok();
        let bypassed = settings.bypass.iter().filter_map(|rule| match rule {
            HostRule::Range(range) => Some(*range),
            HostRule::Domain(_) => None,
        });
        let forwarder = Forwarder::start()
            .inspect_err(|error| tracing::info!("link-local resolvers will not answer: {error}"))
            .ok();
        let ports = forwarder.as_ref().map(|forwarder| forwarder.ports);
        let was_blocked = is_blocked();
        let upkeep = Upkeep::block(bypassed.collect(), ports).inspect_err(|_| {
            // A start that has failed leaves the machine as it was found.
            if !was_blocked {
                remove_rules().ok();
            }
        })?;
        Self::exempt_own_sockets();
        Resolvers::install(settings.clone());
        Ok(Self { upkeep, _forwarder: forwarder, descriptor })
    }

    /// Routes what is blocked into it, and returns a descriptor for [`carry`](crate::carry). A second call changes
    /// no route.
    pub fn capture(&mut self) -> Result<OwnedFd, SetupError> {
        self.upkeep.route()?;
        self.descriptor.try_clone().map_err(SetupError::Interface)
    }

    /// Gives the machine its own routes back.
    pub fn release(self) -> Result<(), SetupError> {
        drop(self.upkeep);
        resolve_with(None);
        remove_rules()
    }
}

fn create() -> Result<OwnedFd, SetupError> {
    let device = tun_rs::DeviceBuilder::new().name(NAME).build_sync();
    let descriptor = device.and_then(|device| device.as_fd().try_clone_to_owned());
    descriptor.map_err(|error| match error.kind() {
        io::ErrorKind::PermissionDenied => SetupError::NotRoot,
        io::ErrorKind::ResourceBusy | io::ErrorKind::AlreadyExists => SetupError::InUse,
        _ => SetupError::Interface(error),
    })
}

fn is_blocked() -> bool {
    has_filter() || gate::is_set()
}

fn remove_rules() -> Result<(), SetupError> {
    gate::remove();
    run("sh", &["-c", &rules::route_removal()], "")?;
    run("nft", &["-f", "-"], rules::FILTER_REMOVAL).map(drop)
}
