//! Policy rules that keep the machine offline once the interface is gone, even if a firewall's reload takes the filter.
//!
//! The gate's tables have a default route through the interface, and an `unreachable` one behind it. Its rules ignore a
//! route through the interface's group. So they do nothing until the kernel removes that route with the interface.
//!
//! A socket that is tied to a link passes over both routes, so rules for each link refuse it at all times. IPv4 takes a
//! destination with no route to be on that link, so there it is routed back to the machine instead.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::ops::RangeInclusive;

use super::SetupError;
use super::command::run;
use super::rules::{Family, MARK, NAME, Ranges};
use super::servers::FIRST_UNPRIVILEGED_PORT;
use crate::dns::is_made_up;

/// They come just before the rules that route into the interface.
const PRIORITIES: RangeInclusive<u32> = GUARD..=END;
/// Refuses all but the client while it replaces an earlier run's rules.
const GUARD: u32 = EXEMPT - 1;
const EXEMPT: u32 = 9090;
const TIED: u32 = EXEMPT + 5;
const TIED_REFUSAL: u32 = TIED + 2;
const END: u32 = EXEMPT + 9;
/// The table for port 53, which has no exemptions.
const QUERIES: u32 = MARK + 2;
/// The table for other ports.
const OTHERS: u32 = MARK + 3;
/// The table that turns back sockets that are tied to a link.
const LINKS: u32 = MARK + 4;
const TABLES: [u32; 3] = [QUERIES, OTHERS, LINKS];
const GROUP: u32 = MARK;
const FAMILIES: [Family; 2] = [Family::V4, Family::V6];
/// A tied socket needs a rule for each range, and the kernel compares a new rule with every other. With more ranges than
/// this, it reaches only the local ones.
const MAX_TIED_RANGES: usize = 1024;

/// Dropping it leaves the rules.
#[derive(Default)]
pub(super) struct Gate {
    set: Option<Setting>,
    has_begun: bool,
}

/// What the gate was last set for, and how each family was then listed.
struct Setting {
    plan: Plan,
    priorities: [Vec<u32>; 2],
    routes: [String; 2],
}

#[derive(PartialEq)]
struct Plan {
    ranges: Ranges,
    ports: BTreeSet<u16>,
    /// Each link's addresses. A link takes IPv6 routes only once it has one of that family.
    addresses: BTreeSet<(String, IpAddr)>,
}

impl Gate {
    /// Sets the rules, unless they are right. `ports` are those of the TCP servers that may go on answering.
    pub fn keep(&mut self, ranges: &Ranges, ports: &BTreeSet<u16>) -> Result<(), SetupError> {
        let plan = Plan { ranges: ranges.clone(), ports: ports.clone(), addresses: addresses() };
        // Rules that are whole are changed in place, since a kill could come between removing and adding them.
        let whole = self.set.take().filter(|set| set.priorities == FAMILIES.map(own_priorities));
        match &whole {
            Some(set) if set.plan == plan && set.routes == FAMILIES.map(routes) => {
                self.set = whole;
                return Ok(());
            }
            Some(_) => {}
            // Another program has broken the gate already, and the guard would fail the TUN's connections.
            None if self.has_begun => remove_from(EXEMPT),
            None => {
                if is_set() {
                    guard("add");
                }
                remove_from(EXEMPT);
            }
        }
        self.has_begun = true;
        let old = whole.map(|set| set.plan);
        run("ip", &["link", "set", NAME, "group", &GROUP.to_string(), "up"], "")?;
        for family in FAMILIES {
            let changes = |commands: fn(&Plan, Family) -> String| {
                let old = old.as_ref().map(|old| commands(old, family)).unwrap_or_default();
                changes(&old, &commands(&plan, family))
            };
            // A link may be down, or have no IPv6. What it lacks then fails closed.
            batch(family, &changes(Plan::link_routes)).ok();
            // A kernel may have no IPv6 at all.
            if family == Family::V4 || rules(family).is_ok() {
                batch(family, &changes(Plan::routes_and_rules))?;
            }
        }
        guard("del");
        let priorities = FAMILIES.map(own_priorities);
        self.set = Some(Setting { plan, priorities, routes: FAMILIES.map(routes) });
        Ok(())
    }
}

/// Whether any of its rules is there.
pub(super) fn is_set() -> bool {
    FAMILIES.into_iter().any(|family| !own_priorities(family).is_empty())
}

/// Removes whichever rules and tables are there.
pub(super) fn remove() {
    remove_from(GUARD);
}

/// A kill may have left it there already, and a kernel may have no IPv6.
fn guard(verb: &str) {
    for family in FAMILIES {
        let rule =
            format!("rule {verb} priority {GUARD} protocol kernel not fwmark {MARK} unreachable\n");
        batch(family, &rule).ok();
    }
}

fn remove_from(first: u32) {
    for family in FAMILIES {
        // The refusals go before their exemptions.
        let priorities = own_priorities(family).into_iter().rev().filter(|&it| it >= first);
        let rules = priorities.map(|priority| format!("rule del priority {priority}\n"));
        batch(family, &String::from_iter(rules)).ok();
        for table in TABLES {
            run("ip", &[family.flag(), "route", "flush", "table", &table.to_string()], "").ok();
        }
    }
}

impl Plan {
    /// Those that lead anywhere. A host may have hundreds of other links, for its containers.
    fn links(&self) -> BTreeSet<&str> {
        let is_routable = |address: &IpAddr| !matches!(address, IpAddr::V6(address) if address.is_unicast_link_local());
        let routable = self.addresses.iter().filter(|(_, address)| is_routable(address));
        routable.map(|(link, _)| link.as_str()).collect()
    }

    fn link_routes(&self, family: Family) -> String {
        // The filter can hand a query for a link-local resolver to the forwarder only if it has a route.
        let turned_back = if family == Family::V4 { "default" } else { "fe80::/10" };
        let mut text = String::new();
        for table in [QUERIES, OTHERS] {
            text +=
                &format!("route replace default dev {NAME} scope global metric 1 table {table}\n");
        }
        for (metric, link) in (1..).zip(self.links()) {
            text += &format!(
                "route replace local {turned_back} dev {link} metric {metric} table {LINKS}\n"
            );
        }
        text
    }

    fn routes_and_rules(&self, family: Family) -> String {
        let mut lines = Vec::new();
        for table in TABLES {
            lines.push(format!(
                "route replace unreachable default metric {} table {table}",
                i32::MAX
            ));
        }
        for range in self.ranges.of(family) {
            lines.push(format!("route replace throw {range} table {OTHERS}"));
        }
        let mut rule = |priority: u32, rule: &str| {
            // systemd-networkd deletes the rules of any other protocol.
            lines.push(format!("rule add priority {priority} protocol kernel {rule}"));
        };
        // Rules of one priority apply in the order in which they were added.
        rule(END, "nop");
        rule(EXEMPT, &format!("fwmark {MARK} goto {END}"));
        rule(EXEMPT, &format!("iif lo ipproto udp sport 68 dport 67 goto {END}"));
        if family == Family::V4 {
            // An answer has a source address before its route is looked up, which a dial seldom has. IPv6 would pick
            // one, and look again.
            rule(EXEMPT + 1, "nop");
            rule(EXEMPT, &format!("from 0.0.0.0/32 goto {}", EXEMPT + 1));
        }
        for &port in &self.ports {
            // Once its server has ended, any program may bind a port that is not privileged.
            let users = if port < FIRST_UNPRIVILEGED_PORT { "" } else { " uidrange 0-0" };
            rule(EXEMPT, &format!("iif lo ipproto tcp sport {port}{users} goto {END}"));
        }
        for link in self.links() {
            // A firewall's reverse-path check names a link too, but no port and no user. No range can end at 65535.
            for sign in ["dport 1-65534", "sport 1-65534", "uidrange 1-4294967294"] {
                rule(EXEMPT + 1, &format!("oif {link} {sign} goto {TIED}"));
            }
        }
        rule(EXEMPT + 2, &format!("dport 53 lookup {QUERIES} suppress_ifgroup {GROUP}"));
        rule(EXEMPT + 3, &format!("lookup {OTHERS} suppress_ifgroup {GROUP}"));
        rule(EXEMPT + 4, &format!("goto {END}"));
        rule(TIED, &format!("dport 53 goto {TIED_REFUSAL}"));
        let local = Ranges::now(&[]);
        let is_long = self.ranges.of(family).count() > MAX_TIED_RANGES;
        for range in if is_long { &local } else { &self.ranges }.of(family) {
            rule(TIED + 1, &format!("to {range} goto {END}"));
        }
        rule(TIED_REFUSAL, &format!("lookup {LINKS}"));
        rule(TIED_REFUSAL + 1, "unreachable");
        lines.join("\n") + "\n"
    }
}

/// The commands that lead from what `old` has set to what `new` would. They add before they delete, and replace every
/// route, since the kernel drops those with their link.
fn changes(old: &str, new: &str) -> String {
    let [had, wanted] = [old, new].map(|commands| BTreeSet::from_iter(commands.lines()));
    let added = new.lines().filter(|line| line.starts_with("route") || !had.contains(line));
    let undo = |line: &&str| {
        line.replacen("rule add", "rule del", 1).replacen("route replace", "route del", 1)
    };
    let lines = added.map(str::to_owned).chain(had.difference(&wanted).map(undo));
    lines.map(|line| line + "\n").collect()
}

fn addresses() -> BTreeSet<(String, IpAddr)> {
    let mut addresses = BTreeSet::new();
    for interface in if_addrs::get_if_addrs().into_iter().flatten() {
        // An IPv4 address may be listed under a label, such as `eth0:1`.
        let link = interface.name.split(':').next().unwrap_or_default();
        // `ip -batch` would read these as its own syntax.
        let is_plain = !link.contains(['#', '"', '\'', '\\']);
        if is_plain
            && link != NAME
            && !interface.is_loopback()
            && link != "lo"
            && !is_made_up(interface.ip())
        {
            addresses.insert((link.to_owned(), interface.ip()));
        }
    }
    addresses
}

/// It goes on after a line that fails.
fn batch(family: Family, commands: &str) -> Result<String, SetupError> {
    run("ip", &[family.flag(), "-force", "-batch", "-"], commands)
}

fn rules(family: Family) -> Result<String, SetupError> {
    run("ip", &[family.flag(), "rule"], "")
}

fn priority(line: &str) -> Option<u32> {
    line.split_once(':')?.0.parse().ok().filter(|priority| PRIORITIES.contains(priority))
}

/// One for each of its rules that the machine has. An administrator's own have another protocol.
fn own_priorities(family: Family) -> Vec<u32> {
    let listing = run("ip", &[family.flag(), "-details", "rule"], "").unwrap_or_default();
    listing.lines().filter(|line| line.contains("proto kernel")).filter_map(priority).collect()
}

/// Its tables, and the interface's group, as they are now.
fn routes(family: Family) -> String {
    let tables = TABLES.map(|table| format!("route show table {table}\n")).concat();
    let query = format!("{tables}link show group {GROUP}\n");
    batch(family, &query).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_countrys_ranges_add_routes_and_no_rules() {
        let commands = |count: u32| {
            let range = |n: u32| IpAddr::V4(((20 << 24) + (n << 10)).into()).into();
            let ranges = Ranges::now(&Vec::from_iter((0..count).map(range)));
            let plan = Plan { ranges, ports: BTreeSet::new(), addresses: BTreeSet::new() };
            plan.routes_and_rules(Family::V4)
        };
        let [none, all] = [0, 22_000].map(commands);
        assert_eq!(all.matches("rule add").count(), none.matches("rule add").count());
        assert!(all.matches("throw").count() > 22_000);
    }

    #[test]
    fn a_change_of_servers_touches_no_other_rule() {
        let commands = |port| {
            let plan =
                Plan { ranges: Ranges::now(&[]), ports: [port].into(), addresses: BTreeSet::new() };
            plan.routes_and_rules(Family::V4)
        };
        let changes = changes(&commands(22), &commands(80));
        let rules =
            Vec::from_iter(changes.lines().filter(|line| !line.starts_with("route replace")));
        let exemption = |verb, port| {
            format!(
                "rule {verb} priority {EXEMPT} protocol kernel iif lo ipproto tcp sport {port} goto {END}"
            )
        };
        assert_eq!(rules, [exemption("add", 80), exemption("del", 22)]);
    }
}
