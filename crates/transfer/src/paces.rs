//! How long each peer takes to answer, and the waits that follow from that.

use std::collections::BTreeMap;
use std::time::Duration;

/// A peer is left when it has taken so many times as long as the quickest.
pub(crate) const MUCH_SLOWER: u32 = 4;
/// No request is waited for longer.
const LONGEST_WAIT: Duration = Duration::from_secs(60);
/// A pace is forgotten after this long, so that a peer that was left gets another chance.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

/// Each peer's smoothed latency. It includes the wait in the receiver's own link.
pub struct Paces<Peer>(BTreeMap<Peer, Pace>);

struct Pace {
    latency: Duration,
    noted: Duration,
}

impl<Peer> Default for Paces<Peer> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Peer: Ord + Copy> Paces<Peer> {
    /// A peer has answered after this long.
    pub fn answered(&mut self, peer: Peer, latency: Duration, now: Duration) {
        self.note(peer, self.of(peer).map_or(latency, |before| (before + latency) / 2), now);
    }

    /// A peer has not answered within this long.
    pub fn unanswered(&mut self, peer: Peer, waited: Duration, now: Duration) {
        self.note(peer, self.of(peer).unwrap_or_default().max(waited), now);
    }

    /// How long one of these peers gets before another is asked as well. A slow peer cannot lengthen that.
    pub fn hedge_delay(&self, peers: &[Peer], least: Duration) -> Duration {
        let quickest = peers.iter().filter_map(|peer| self.of(*peer)).min();
        (MUCH_SLOWER * quickest.unwrap_or_default()).clamp(least, LONGEST_WAIT)
    }

    /// How long a request to this peer is kept open. It grows after a timeout, in case the link is slow.
    pub fn timeout(&self, peer: Peer, least: Duration) -> Duration {
        self.hedge_delay(&[peer], least)
    }

    pub(crate) fn of(&self, peer: Peer) -> Option<Duration> {
        self.0.get(&peer).map(|pace| pace.latency)
    }

    fn note(&mut self, peer: Peer, latency: Duration, now: Duration) {
        self.0.retain(|_, pace| now < pace.noted + REMEMBERED_FOR);
        self.0.insert(peer, Pace { latency, noted: now });
    }
}
