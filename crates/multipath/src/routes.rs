//! The ways that a session's packets can take, and which of them are alive.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};

/// The longest that a hop is left unused while another is used.
const HOP_SILENCE: Duration = Duration::from_millis(60);

/// What carries a route's packets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Carrier {
    /// UDP, for this bulk lane and for lane 0.
    Datagrams(u8),
    /// One of a few TLS connections that carry only lane 0.
    Urgent(u8),
    /// A TLS connection for this bulk lane.
    Bulk(u8),
}

/// One carrier, through one first hop or straight to the exit. The client numbers hops and lanes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Route {
    /// Routes with the same number pass the same relay.
    pub hop: u8,
    /// What carries it.
    pub carrier: Carrier,
}

impl Route {
    /// Whether its carrier repairs loss and controls congestion by itself.
    pub fn is_reliable(self) -> bool {
        !matches!(self.carrier, Carrier::Datagrams(_))
    }

    pub(crate) fn lane(self) -> Option<usize> {
        match self.carrier {
            Carrier::Datagrams(lane) | Carrier::Bulk(lane) => Some(lane.into()),
            Carrier::Urgent(_) => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Routes {
    heard: BTreeMap<Route, Instant>,
    turn: usize,
    /// When each hop was last sent a packet of lane 0.
    used: BTreeMap<u8, Instant>,
}

impl Routes {
    pub fn hear(&mut self, now: Instant, route: Route) {
        self.heard.insert(route, now);
    }

    pub fn remove(&mut self, route: Route) {
        self.heard.remove(&route);
    }

    pub fn last_heard(&self) -> Option<Instant> {
        self.heard.values().max().copied()
    }

    pub fn highest_lane(&self) -> usize {
        self.heard.keys().filter_map(|route| route.lane()).max().unwrap_or(0)
    }

    /// A route is dead if its kind of carrier through its hop has been silent for `patience` while
    /// another was heard. TLS is given twice as long, since one lost segment silences it.
    fn is_alive(&self, route: Route, patience: Duration) -> bool {
        let is_alike =
            |other: &Route| other.hop == route.hop && other.is_reliable() == route.is_reliable();
        let heard = self.heard.iter().filter(|(other, _)| is_alike(other)).map(|(_, at)| *at).max();
        let patience = if route.is_reliable() { 2 * patience } else { patience };
        heard.is_some_and(|heard| Some(heard + patience) >= self.last_heard())
    }

    /// The routes that are alive, without TLS where UDP passes.
    pub fn usable(&self, patience: Duration) -> Vec<Route> {
        let mut routes: Vec<_> =
            self.heard.keys().copied().filter(|route| self.is_alive(*route, patience)).collect();
        let mut by_udp = None;
        routes.retain(|route| {
            if !route.is_reliable() {
                by_udp = Some(route.hop);
            }
            !route.is_reliable() || by_udp != Some(route.hop)
        });
        routes
    }

    /// Where a packet of lane 0 goes: on the next route in turn, or else on all of them, and twice on a lone UDP route.
    pub fn urgent(&mut self, now: Instant, usable: &[Route], is_copied: bool) -> Vec<Route> {
        let mut routes: Vec<_> = usable
            .iter()
            .copied()
            .filter(|route| !matches!(route.carrier, Carrier::Bulk(_)))
            .collect();
        if routes.is_empty() {
            return usable.iter().copied().take(1).collect();
        }
        self.turn += 1;
        let first = self.turn % routes.len();
        routes.rotate_left(first);
        if !is_copied {
            // The peer takes a hop that is silent beside the others for dead.
            let mut is_first = true;
            routes.retain(|route| {
                let is_due = std::mem::take(&mut is_first)
                    || self.used.get(&route.hop).is_none_or(|at| now - *at > HOP_SILENCE);
                if is_due {
                    self.used.insert(route.hop, now);
                }
                is_due
            });
        } else if !routes[0].is_reliable() {
            routes.resize(2, routes[0]);
        }
        routes
    }
}
