//! Keeps the rules right while the machine changes networks, and while other programs delete them.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use ipnet::IpNet;

use super::SetupError;
use super::command::run;
use super::rules::{self, Family, NAME, Ranges};
use super::servers::Servers;
use crate::dns::RESOLVER_ADDRESS;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// Where systemd-resolved lists the resolvers of all links.
const RESOLVED_LIST: &str = "/run/systemd/resolve/resolv.conf";

/// The rules that the machine should have.
pub(super) struct Wanted {
    bypassed: Vec<IpNet>,
    ranges: Ranges,
    servers: Servers,
}

/// Stops when it is dropped, and leaves the rules as they are.
pub(super) struct Upkeep {
    stop: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

impl Wanted {
    /// Sets the filter, in place of any that an earlier run has left.
    pub fn block(bypassed: Vec<IpNet>) -> Result<Self, SetupError> {
        let mut wanted =
            Self { ranges: Ranges::now(&bypassed), bypassed, servers: Servers::read()? };
        wanted.set_filter()?;
        // A connection may have been dialled just before the filter.
        wanted.servers.dialled.extend(Servers::read()?.dialled);
        wanted.set_filter()?;
        Ok(wanted)
    }

    /// Adds the routes, and keeps everything up.
    pub fn route(mut self) -> Result<Upkeep, SetupError> {
        run("sh", &["-c", &rules::route_removal()], "")?;
        self.add_routes(Family::V4)?;
        // Where IPv6 is off, the filter is enough.
        let mut families = vec![Family::V4];
        match self.add_routes(Family::V6) {
            Ok(()) => families.push(Family::V6),
            Err(error) => tracing::info!("IPv6 addresses will not be reachable: {error}"),
        }
        if let Err(error) = tell_resolved() {
            tracing::warn!("names may not resolve: {error}");
        }
        let (stop, stopped) = channel();
        let thread = std::thread::spawn(move || {
            let mut has_failed = false;
            while stopped.recv_timeout(LOOK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let outcome = self.repair(&families);
                if let (Err(error), false) = (&outcome, has_failed) {
                    tracing::warn!("the TUN's rules cannot be kept up: {error}");
                }
                has_failed = outcome.is_err();
            }
        });
        Ok(Upkeep { stop, thread: Some(thread) })
    }

    fn repair(&mut self, families: &[Family]) -> Result<(), SetupError> {
        if !has_filter() {
            self.set_filter()?;
            tracing::warn!("another program removed the TUN's filter; it is back");
        }
        let ranges = Ranges::now(&self.bypassed);
        if ranges != self.ranges {
            run("nft", &["-f", "-"], &ranges.filter(&self.servers))?;
            for &family in families {
                run("ip", &[family.flag(), "-batch", "-"], &ranges.routes(family, &self.ranges))?;
            }
            self.ranges = ranges;
        }
        for &family in families {
            if !missing_rules(family)?.is_empty() {
                self.add_routes(family)?;
                tracing::warn!("another program removed the TUN's routing rules; they are back");
            }
        }
        tell_resolved()
    }

    fn set_filter(&self) -> Result<(), SetupError> {
        run("nft", &["-f", "-"], &self.ranges.filter(&self.servers)).map(drop)
    }

    fn add_routes(&self, family: Family) -> Result<(), SetupError> {
        let commands = self.ranges.routes(family, &self.ranges) + &missing_rules(family)?;
        run("ip", &[family.flag(), "-batch", "-"], &commands).map(drop)
    }
}

impl Drop for Upkeep {
    fn drop(&mut self) {
        self.stop.send(()).ok();
        self.thread.take().map(JoinHandle::join);
    }
}

pub(super) fn has_filter() -> bool {
    run("nft", &["list", "chain", "inet", "tollgate", "output"], "")
        .is_ok_and(|chain| chain.contains("reject"))
}

fn missing_rules(family: Family) -> Result<String, SetupError> {
    Ok(rules::policy(family, &run("ip", &[family.flag(), "rule"], "")?))
}

/// systemd-resolved ties its queries to the network's interface, where the filter refuses them.
fn tell_resolved() -> Result<(), SetupError> {
    let resolver = RESOLVER_ADDRESS.to_string();
    if std::fs::read_to_string(RESOLVED_LIST).is_ok_and(|list| !list.contains(&resolver)) {
        run("resolvectl", &["domain", NAME, "~."], "")?;
        run("resolvectl", &["dns", NAME, &resolver], "")?;
    }
    Ok(())
}
