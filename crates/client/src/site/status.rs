//! A client at one moment. Its page, its metrics and `/v1/status` are all made from this.

use std::sync::atomic::Ordering::Relaxed;

use serde::Serialize;
use tokio::time::Instant;
use tollgate_protocol::{AccountId, ByteCount, Epoch, NetworkId, Rate, RelayId};

use crate::client::Shared;
use crate::path::Path;
use crate::relays::roster::Place;
use crate::{Balance, Health};

/// How a client stands. It names no address and no destination.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// The network that it is on.
    pub network: NetworkId,
    /// Where to send it credit.
    pub account: AccountId,
    /// The epoch that it should be by now.
    pub epoch: Option<Epoch>,
    /// Whether a connection could be made at once.
    pub ready: bool,
    /// What last went wrong, unless something has gone right since.
    pub trouble: Option<String>,
    /// Its credit.
    pub balance: Balance,
    /// Its paths, the one that streams prefer first.
    pub paths: Vec<PathStatus>,
    /// How many relays it knows.
    pub known_relays: usize,
    /// The relays that it is keeping away from, and why.
    pub avoided: Vec<(RelayId, String)>,
    /// Connections asked of relays since it started.
    pub connections: u64,
    /// Connections that it gave up on.
    pub failed_connections: u64,
    /// Times that it left a relay, or passed one over.
    pub departures: u64,
}

/// One path.
#[derive(Clone, Debug, Serialize)]
pub struct PathStatus {
    /// Nearest first.
    pub hops: Vec<HopStatus>,
    /// How it is doing.
    pub health: Health,
    /// Connections on it now.
    pub streams: usize,
    /// Downloaded through it.
    pub received_bytes: ByteCount,
    /// To its exit and back, when that was last timed.
    pub round_trip_ms: Option<u128>,
    /// Its best recent download speed.
    pub peak_bps: Option<Rate>,
}

/// One relay of a path.
#[derive(Clone, Debug, Serialize)]
pub struct HopStatus {
    /// Which.
    pub relay: RelayId,
    /// Its verified score, if it has one.
    pub score_bps: Option<Rate>,
    /// What its channels can still pay for.
    pub prepaid_bytes: ByteCount,
}

impl Shared {
    pub(crate) fn status(&self) -> Status {
        let mut paths = self.paths.borrow().clone();
        paths.sort_by_cached_key(|path| (path.health(), path.lane));
        let paths = paths.iter().map(|path| self.path_status(path)).collect();
        let (ready, trouble) =
            (!self.is_desperate(), self.trouble.lock().as_ref().map(ToString::to_string));
        let roster = self.access.roster.lock();
        let idle: Vec<_> =
            roster.idle(Place::First, false, Instant::now()).map(|it| it.contact.relay).collect();
        let resting =
            roster.known.relays.iter().filter(|(id, it)| it.holds == 0 && !idle.contains(id));
        Status {
            network: self.wallet.network().id(),
            account: self.wallet.account(),
            epoch: self.wallet.epoch(),
            ready,
            trouble,
            balance: self.wallet.balance(),
            paths,
            known_relays: roster.known.relays.len(),
            avoided: resting
                .filter_map(|(id, it)| Some((*id, it.rests[0].as_ref()?.why.to_string())))
                .collect(),
            connections: self.counts.connections.load(Relaxed),
            failed_connections: self.counts.failures.load(Relaxed),
            departures: self.counts.departures.load(Relaxed),
        }
    }

    fn path_status(&self, path: &Path) -> PathStatus {
        let hops = path.hops().map(|hop| HopStatus {
            relay: hop.hold.relay(),
            prepaid_bytes: hop.session.tunnel().status().remaining,
            score_bps: self
                .access
                .roster
                .lock()
                .known
                .relays
                .get(&hop.hold.relay())
                .and_then(|it| it.score),
        });
        PathStatus {
            hops: hops.collect(),
            health: path.health(),
            streams: path.traffic.streams.load(Relaxed),
            received_bytes: ByteCount(path.traffic.received.load(Relaxed)),
            round_trip_ms: path.traffic.round_trip.lock().map(|time| time.as_millis()),
            peak_bps: path.traffic.peak.lock().map(|(rate, _)| rate),
        }
    }
}
