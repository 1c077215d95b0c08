//! Keeps the rules right while the machine changes networks, and while other programs delete them.

use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use ipnet::IpNet;
use parking_lot::Mutex;

use super::SetupError;
use super::command::run;
use super::gate::Gate;
use super::held::Holder;
use super::link_local::Ports;
use super::rules::{self, Family, NAME, Ranges, Table};
use super::servers::Servers;
use crate::dns::RESOLVER_ADDRESS;
use crate::machine::Lookups;

const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// Where systemd-resolved lists the resolvers of all links.
const RESOLVED_LIST: &str = "/run/systemd/resolve/resolv.conf";

/// Stops when it is dropped, and leaves the rules as they are.
pub(super) struct Upkeep {
    wanted: Arc<Mutex<Wanted>>,
    stop: Sender<()>,
    thread: Option<JoinHandle<()>>,
}

/// The rules that the machine should have.
struct Wanted {
    bypassed: Vec<IpNet>,
    ranges: Ranges,
    servers: Servers,
    forwarder: Option<Ports>,
    holder: Holder,
    gate: Gate,
    /// How `nft` lists the whole filter.
    filter: Option<String>,
    /// How it last listed the sets of guests. A guest that they lack hears nothing until it sends.
    guests: String,
    /// Those that are routed into the interface.
    families: Vec<Family>,
}

impl Upkeep {
    /// Sets the filter and the gate, in place of any that an earlier run has left.
    pub fn block(bypassed: Vec<IpNet>, forwarder: Option<Ports>) -> Result<Self, SetupError> {
        let mut wanted = Wanted {
            ranges: Ranges::now(&bypassed),
            bypassed,
            servers: Servers::read()?,
            forwarder,
            holder: start_holder()?,
            gate: Gate::default(),
            filter: None,
            guests: String::new(),
            families: Vec::new(),
        };
        wanted.set_filter()?;
        // A connection may have been dialled just before the filter.
        wanted.servers.dialled.extend(Servers::read()?.dialled);
        wanted.set_filter()?;
        wanted.gate.keep(&wanted.ranges, &wanted.servers.answering)?;
        let wanted = Arc::new(Mutex::new(wanted));
        let kept = wanted.clone();
        let (stop, stopped) = channel();
        let thread = std::thread::spawn(move || {
            let mut has_failed = false;
            let mut was_searching_first = false;
            while stopped.recv_timeout(LOOK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let outcome = kept.lock().repair();
                if let (Err(error), false) = (&outcome, has_failed) {
                    tracing::warn!("the TUN's rules cannot be kept up: {error}");
                }
                has_failed = outcome.is_err();
                let is_searching_first = Lookups::read().searches_first();
                if is_searching_first && !was_searching_first {
                    tracing::error!("no name is looked up for now: {}", SetupError::SearchesFirst);
                }
                was_searching_first = is_searching_first;
            }
        });
        Ok(Self { wanted, stop, thread: Some(thread) })
    }

    /// Adds the routes, unless it has done so before.
    pub fn route(&self) -> Result<(), SetupError> {
        let mut wanted = self.wanted.lock();
        if !wanted.families.is_empty() {
            return Ok(());
        }
        run("sh", &["-c", &rules::route_removal()], "")?;
        wanted.add_routes(Family::V4)?;
        wanted.families.push(Family::V4);
        // Where IPv6 is off, the filter is enough.
        match wanted.add_routes(Family::V6) {
            Ok(()) => wanted.families.push(Family::V6),
            Err(error) => tracing::info!("IPv6 addresses will not be reachable: {error}"),
        }
        if let Err(error) = tell_resolved() {
            tracing::warn!("names may not resolve: {error}");
        }
        Ok(())
    }
}

impl Wanted {
    fn repair(&mut self) -> Result<(), SetupError> {
        let list =
            |set| run("nft", &["list", "set", "inet", "tollgate", set], "").map(|text| text + "\n");
        let guests: Result<String, _> = ["guests4", "guests6"].into_iter().map(list).collect();
        if self.filter.is_none() || listed_filter() != self.filter {
            self.set_filter()?;
            tracing::warn!("another program changed the TUN's filter; it is back");
            run("nft", &["-f", "-"], &self.guests)?;
        } else if let Ok(guests) = guests {
            self.guests = guests;
        }
        if self.holder.is_killed() {
            self.holder = start_holder()?;
            let filter = self.ranges.filter(Table::Held, &self.servers, self.forwarder);
            // Without its guests, it would refuse their answers. The second load is in case they are refused.
            self.holder.load(&(filter.clone() + &rules::as_held(&self.guests)));
            self.holder.load(&filter);
            tracing::warn!("the process that held the TUN's filter was killed; it is back");
        }
        let old = self.ranges.clone();
        let ranges = Ranges::now(&self.bypassed);
        if ranges != old {
            self.set_filter_for(&ranges)?;
            self.ranges = ranges;
        }
        // One part's failure, as when IPv6 has been turned off, must not hold up the others.
        let mut outcome = self.gate.keep(&self.ranges, &self.servers.answering);
        for &family in &self.families {
            outcome = outcome.and(self.repair_routes(family, &old));
        }
        if self.families.is_empty() { outcome } else { outcome.and(tell_resolved()) }
    }

    /// `old` are the ranges that were last routed.
    fn repair_routes(&self, family: Family, old: &Ranges) -> Result<(), SetupError> {
        if self.ranges != *old {
            // It goes on after an error, since the old ranges are not tried again.
            run("ip", &[family.flag(), "-force", "-batch", "-"], &self.ranges.routes(family, old))?;
        }
        if !(self.has_routes(family) && missing_rules(family)?.is_empty()) {
            self.add_routes(family)?;
            tracing::warn!("another program removed the TUN's routes; they are back");
        }
        Ok(())
    }

    fn set_filter(&mut self) -> Result<(), SetupError> {
        self.set_filter_for(&self.ranges.clone())
    }

    fn set_filter_for(&mut self, ranges: &Ranges) -> Result<(), SetupError> {
        self.holder.load(&ranges.filter(Table::Held, &self.servers, self.forwarder));
        self.filter = load_filter(&ranges.filter(Table::Plain, &self.servers, self.forwarder))?;
        Ok(())
    }

    fn has_routes(&self, family: Family) -> bool {
        run("ip", &[family.flag(), "-batch", "-"], &rules::route_query())
            .is_ok_and(|listing| self.ranges.are_routed(family, &listing))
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

fn start_holder() -> Result<Holder, SetupError> {
    Holder::start().map_err(|error| SetupError::Missing("nft", error))
}

pub(super) fn has_filter() -> bool {
    listed_filter().is_some_and(|filter| filter.contains("reject"))
}

/// Without the guests, who come and go.
fn listed_filter() -> Option<String> {
    run("nft", &["--terse", "list", "table", "inet", "tollgate"], "").ok()
}

/// Returns its listing. Another program may change it before it is listed, so two tries must agree.
fn load_filter(filter: &str) -> Result<Option<String>, SetupError> {
    let load = || run("nft", &["-f", "-"], filter).map(|_| listed_filter());
    let first = load()?;
    Ok(if load()? == first { first } else { None })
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
