//! The network that the live form runs on: a link for each member, and an internet between them.

mod faults;
mod internet;
mod link;
mod link_use;
mod namespace;
mod router;
mod shaper;
mod tunnel;

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use rayon::prelude::*;

pub use self::faults::{Cause, Cut, NetworkFaults};
pub use self::internet::{Internet, Wire};
pub use self::link::Link;
use self::link::{Shape, Wiring};
pub use self::link_use::LinkUse;
pub use self::namespace::Namespace;
use super::address::{Layout, ORIGINS, Owner, USERS};
use crate::population::{Member, Population};
use crate::scenario::{Addresses, EventKind, Nat, Scenario};

/// This host's links, joined up.
#[derive(Debug)]
pub struct Net {
    /// What joins them.
    pub internet: Arc<Internet>,
    all: Arc<Population>,
    links: HashMap<Wire, Link>,
}

impl Net {
    /// Builds the link of every member on this host, present or to come. Routers keep files in `folder`.
    pub fn build(
        scenario: &Scenario,
        all: &Arc<Population>,
        layout: &Layout,
        hosts: Vec<SocketAddr>,
        folder: &Path,
    ) -> anyhow::Result<Self> {
        let threads = (std::thread::available_parallelism()?.get() / 4).clamp(1, 8);
        let shared = |address, range: &str, routed| Wiring {
            address: Owner::address(address),
            range: Some(range.to_owned()),
            aliases: Vec::new(),
            translated: false,
            routed,
            shape: None,
            queues: threads,
        };
        let first_user = Owner::Member(Member::User(0), 0);
        let mut plan = vec![
            (Wire::Outside, shared(Owner::Observer(layout.here), ORIGINS, false)),
            (Wire::Users, shared(first_user, USERS, Self::walled(scenario))),
        ];
        let here = all.members().filter(|&member| layout.has(all, member));
        // In a large run a validator's wire is all that its host has, and one thread must not limit it.
        let validator_queues = if layout.is_large() { threads } else { 1 };
        plan.extend(here.flat_map(|member| links_of(all, member, validator_queues)));

        let build = |(wire, wiring): (Wire, Wiring)| {
            let (link, queues) = Link::build(&wiring)?;
            if layout.is_large() {
                link.machine.fill_packets()?;
            }
            match (wire, &link.router) {
                (Wire::Own(member @ Member::Relay(index), life), Some(namespace))
                    if wiring.translated =>
                {
                    if let Some(replay_mbps) = all.relays[index].replay_mbps {
                        router::hold_back(namespace, replay_mbps)?;
                    } else {
                        let folder = folder.join(format!("router-{life}-of-{member}"));
                        router::translate(namespace, all.relays[index].nat, &folder)?;
                    }
                }
                (Wire::Users, Some(namespace)) => {
                    router::build_wall(namespace, scenario.network.users_reach_only_relays)?;
                }
                _ => {}
            }
            anyhow::Ok(((wire, link), (wire, queues)))
        };
        let built: anyhow::Result<(_, _)> = plan.into_par_iter().map(build).collect();
        let (links, wires) = built.context("cannot build the network")?;
        let internet = Internet::start(scenario, all.clone(), layout, hosts, wires, threads)?;
        Ok(Self { internet, all: all.clone(), links })
    }

    /// Whether users need a censor in front of them.
    pub fn walled(scenario: &Scenario) -> bool {
        scenario.network.users_reach_only_relays
            || scenario.events.iter().any(|event| matches!(event.kind, EventKind::BlockFromUsers))
    }

    /// A link on this host.
    pub fn link(&self, wire: Wire) -> Option<&Link> {
        self.links.get(&wire)
    }

    /// Where the nodes on one of this host's links run.
    pub fn machine(&self, wire: Wire) -> &Namespace {
        &self.links[&wire].machine
    }

    /// Keeps users from these members' links, and from no others.
    pub fn block(&self, lines: impl Iterator<Item = Member>) -> anyhow::Result<()> {
        let wall = self.links[&Wire::Users].router.as_ref().context("users have no wall")?;
        let both = |member| [0, 1].map(|which| Owner::Member(member, which).address());
        let aliases = |member| match member {
            Member::Relay(link) => aliases_of(&self.all, link),
            _ => Vec::new(),
        };
        router::block(
            wall,
            lines.flat_map(|member| aliases(member).into_iter().chain(both(member))),
        )
    }
}

/// The addresses of the identities on a link, if they have their own.
fn aliases_of(all: &Population, link: usize) -> Vec<Ipv4Addr> {
    if all.relays[link].addresses == Addresses::Same {
        return Vec::new();
    }
    let sharers = (0..all.relays.len()).filter(|&relay| all.relays[relay].link == link);
    sharers.filter_map(|relay| Owner::of_sharer(all, relay)).map(Owner::address).collect()
}

fn links_of(all: &Population, member: Member, validator_queues: usize) -> Vec<(Wire, Wiring)> {
    let line = |which, shape: Option<Shape>| Wiring {
        address: Owner::Member(member, which).address(),
        range: None,
        aliases: Vec::new(),
        translated: false,
        routed: shape.is_some(),
        shape,
        queues: 1,
    };
    match member {
        Member::Validator(_) => {
            vec![(Wire::Own(member, 0), Wiring { queues: validator_queues, ..line(0, None) })]
        }
        Member::Prober(index) => {
            let mbps = all.probers[index].mbps;
            let shape = Shape {
                up_mbps: mbps,
                down_mbps: mbps,
                queue_ms: 50.0,
                burst_s: 0.0,
                peak_mbps: None,
                is_router_beyond: false,
            };
            let range = Some(format!("{}/24", Owner::Member(member, 0).address()));
            vec![(Wire::Own(member, 0), Wiring { range, ..line(1, Some(shape)) })]
        }
        Member::Relay(index) if all.relays[index].link == index => {
            let relay = &all.relays[index];
            let crate::population::Relay {
                up_mbps, down_mbps, queue_ms, burst_s, peak_mbps, ..
            } = *relay;
            let up_mbps = relay.on_call_mbps.unwrap_or(up_mbps);
            let is_router_beyond = relay.replay_mbps.is_some();
            let shape =
                Some(Shape { up_mbps, down_mbps, queue_ms, burst_s, peak_mbps, is_router_beyond });
            let returns = relay.departure.is_some_and(|departure| departure.returns.is_some());
            let translated = relay.nat != Nat::Open || is_router_beyond;
            let aliases = aliases_of(all, index);
            let life = |life| {
                (
                    Wire::Own(member, life),
                    Wiring { translated, aliases: aliases.clone(), ..line(life, shape) },
                )
            };
            (0..=u8::from(returns)).map(life).collect()
        }
        Member::Relay(_) | Member::User(_) => Vec::new(),
    }
}

#[cfg(test)]
mod tests;
