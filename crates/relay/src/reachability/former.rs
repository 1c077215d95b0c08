//! The rendezvous relays that a relay has left.
//!
//! Invitations and saved contacts still name them, and one may only have been rebooting. So the relay goes on
//! standing by at each, whenever it is there.

use tollgate_protocol::IpPrefix;

use super::holder::Holder;
use super::{Host, Ingress, Way};

/// Holds its ways open until it is dropped.
pub(crate) struct FormerWays(Vec<(Way, Holder)>);

impl FormerWays {
    const FILE: &str = "former-ingress";
    const FORMAT: u32 = 1;
    const KEPT: usize = 3;

    /// Those of the last run.
    pub fn restore(relay: &Host) -> Self {
        let ways: Vec<Way> = relay.files.load(Self::FILE, Self::FORMAT).unwrap_or_default();
        Self(ways.into_iter().map(|way| (way, Holder::start(relay, way, None))).collect())
    }

    /// The relay is now reached by `new`, and no longer by `old`.
    pub fn handle_move(&mut self, relay: &Host, old: Option<&Ingress>, new: &Ingress) {
        let before = self.ways();
        self.0.extend(old.and_then(|old| Some((old.way, old.holder.clone()?))));
        let rendezvous = |way: &Way| way.via.map(|via| via.relay);
        self.0.retain(|(way, _)| {
            way.via.is_some()
                && rendezvous(way) != rendezvous(&new.way)
                && IpPrefix::of(way.address.ip()) == IpPrefix::of(new.way.address.ip())
        });
        self.0.drain(..self.0.len().saturating_sub(Self::KEPT));
        let ways = self.ways();
        if ways != before {
            relay.files.save(Self::FILE, Self::FORMAT, &ways);
        }
    }

    fn ways(&self) -> Vec<Way> {
        self.0.iter().map(|(way, _)| *way).collect()
    }
}
