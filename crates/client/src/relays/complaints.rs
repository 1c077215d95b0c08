//! Telling a relay that it is blocked.
//!
//! A relay that fails a direct dial between two answers to a first hop is alive, and the client's own link works.
//! With only the later answer, it could have just come back from an outage.
//! One whose connections freeze has shown that it is alive by each handshake.
//! That hop passes the complaint on for free, so the relay does not see whose it is.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep_until, timeout};
use tollgate_protocol::{Contact, RelayId};
use tollgate_runtime::net;
use tollgate_transport::{Denial, TunnelError};

use super::FailureReason;
use super::access::Access;
use super::roster::{Entry, Standing};
use crate::path::Paths;
use crate::timers;

const PAUSE: Duration = Duration::from_secs(30);
/// A relay counts a complaint for an hour, so it counts each user once.
const AGAIN_AFTER: Duration = Duration::from_secs(3600);
/// For a check that found the relay reachable, or that the first hop did not carry out.
const RETRY_AFTER: Duration = Duration::from_secs(600);
/// As long as a first hop gives its own handshake.
const DIAL_LIMIT: Duration = Duration::from_secs(15);
/// Each takes two calls, and a first hop makes 32 in a row.
const MOST_AT_ONCE: usize = 16;

enum Verdict {
    Reachable,
    Down,
    Blocked,
}

/// Looks into each relay that has stopped answering, while another works.
pub(crate) fn run(access: Arc<Access>, paths: Arc<Paths>) -> impl Future<Output = ()> {
    // The last run may have just complained of these. The first plan forgets their standing.
    let mut next_checks = BTreeMap::new();
    for (&relay, entry) in &access.roster.lock().known.relays {
        if entry.standing == Standing::Failed {
            next_checks.insert(relay, Instant::now() + AGAIN_AFTER);
        }
    }
    keep_checking(access, paths, next_checks)
}

async fn keep_checking(
    access: Arc<Access>,
    paths: Arc<Paths>,
    mut next_checks: BTreeMap<RelayId, Instant>,
) {
    let mut looked_at = Instant::now();
    loop {
        sleep_until(looked_at + PAUSE).await;
        paths.rest.end().await;
        looked_at = Instant::now();
        next_checks.retain(|_, at| *at > looked_at);
        if access.first_hop().is_none() {
            continue;
        }
        let mut due = suspects(&access);
        due.retain(|contact| {
            !next_checks.contains_key(&contact.relay) && has_route(contact.address)
        });
        due.truncate(MOST_AT_ONCE);
        if !due.is_empty() {
            // A check can take two whole dials, and a rest would hang up its first hop.
            paths.handle_attention();
        }
        let check = async |contact: Contact| {
            let verdict =
                timeout(2 * timers::CONNECT, complain_if_blocked(&access, &contact)).await;
            let is_settled = matches!(verdict, Ok(Some(Verdict::Down | Verdict::Blocked)));
            (contact.relay, looked_at + if is_settled { AGAIN_AFTER } else { RETRY_AFTER })
        };
        // All at once, since each that is dead takes the whole timeout.
        next_checks.extend(join_all(due.into_iter().map(check)).await);
    }
}

/// A relay behind NAT is left out, since a hole may fail to open with no censor's help.
fn suspects(access: &Access) -> Vec<Contact> {
    let is_suspect = |entry: &&Entry| {
        entry
            .avoided
            .as_ref()
            .is_some_and(|why| why.may_have_moved() || *why == FailureReason::Frozen)
            && entry.contact.via.is_none()
            && access.links.has_dialled(&entry.contact)
    };
    let roster = access.roster.lock();
    roster.known.relays.values().filter(is_suspect).map(|entry| entry.contact.clone()).collect()
}

/// Whether a dial could arrive if nothing blocked it. A link that works may lack the relay's address family.
fn has_route(relay: SocketAddr) -> bool {
    // Many routers with no IPv6 uplink still announce a default route, and only such addresses.
    let is_local = |address: IpAddr| match address {
        IpAddr::V4(_) => false,
        IpAddr::V6(address) => {
            address.is_loopback() || address.is_unicast_link_local() || address.is_unique_local()
        }
    };
    net::local_ip_towards(relay).is_ok_and(|own| !is_local(own) || is_local(relay.ip()))
}

async fn complain_if_blocked(access: &Access, contact: &Contact) -> Option<Verdict> {
    let why = access.roster.lock().known.relays.get(&contact.relay)?.avoided.clone();
    if why == Some(FailureReason::Frozen) {
        let first = access.first_hop().filter(|first| first.relay() != contact.relay)?;
        return first.pass_complaint(contact).await.ok().map(|()| Verdict::Blocked);
    }
    let answers_within =
        async |limit| matches!(timeout(limit, access.links.share(contact)).await, Ok(Ok(_)));
    if answers_within(DIAL_LIMIT).await {
        return Some(Verdict::Reachable);
    }
    let asked = Instant::now();
    match access.first_hop()?.check_relay(contact).await {
        Err(TunnelError::Denied(Denial::Refused | Denial::TimedOut)) => return Some(Verdict::Down),
        answer => answer.ok()?,
    }
    // A dial that is under way may have begun in the outage.
    access.links.forget(contact.relay);
    // Whatever slowed the hop's answer, such as this link, slows each round trip of a handshake.
    if answers_within(DIAL_LIMIT + 3 * asked.elapsed()).await {
        return Some(Verdict::Reachable);
    }
    access.first_hop()?.pass_complaint(contact).await.ok()?;
    Some(Verdict::Blocked)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tollgate_testkit::{ip, ran_apart};

    use super::*;

    #[test]
    fn a_relay_is_no_suspect_while_this_machine_lacks_its_address_family() {
        if ran_apart(&["unshare", "--net"]) {
            return;
        }
        let families =
            || ["203.0.113.1:443", "[2001:db8:1::1]:443"].map(|it| has_route(it.parse().unwrap()));
        ip("link set lo up");
        assert_eq!(families(), [false, false]);
        ip("address add 192.168.1.2/24 dev lo");
        ip("route add default dev lo");
        assert_eq!(families(), [true, false]);
        ip("address add fd00::2/64 dev lo nodad");
        ip("-6 route add local default dev lo");
        assert_eq!(families(), [true, false]);
        ip("address add 2001:db8:2::2/64 dev lo nodad");
        assert_eq!(families(), [true, true]);
    }
}
