//! Decides which sink gets the next chunk. It has no clock and no sockets.
//!
//! Places are fed evenly. A sink gets nothing more while its socket is full or its tallies are behind, so
//! one that takes bytes and signs for none costs little, and the others take its part.

use std::collections::BTreeMap;
use std::ops::Range;

use tollgate_protocol::census::{FEWEST_PLACES, PLACES, ProberTally, Timing};
use tollgate_protocol::{ByteCount, Epoch, ProberId, Rate, Version};
use tollgate_scoring::census_figure;

/// How long a byte may take to reach a sink, and its tally to come back, with one loss on the way.
const ROUND_TRIP_MS: u64 = 600;
/// Three full packets.
const EFFICIENT_CHUNK: u64 = 4_200;

/// What a relay sends in one census.
#[derive(Clone, Debug)]
pub struct CensusPlan {
    /// The census's epoch.
    pub epoch: Epoch,
    /// The rate of its link, which users and sinks share.
    pub link: Rate,
    /// Its sinks, each with the number of places that it is fed for.
    pub places: BTreeMap<ProberId, usize>,
}

/// One census's sinks.
pub(super) struct Feed {
    timing: Timing,
    sinks: BTreeMap<ProberId, Sink>,
    /// Zero until the window opens.
    link: Rate,
    /// The places that share the link.
    fed_places: usize,
}

struct Sink {
    places: Range<usize>,
    /// How many places it is fed for.
    weight: usize,
    expected: Rate,
    has_opened: bool,
    is_waiting: bool,
    sent: ByteCount,
    signed: ByteCount,
    newest: ProberTally,
}

impl Feed {
    pub fn new(timing: Timing) -> Self {
        Self { timing, sinks: BTreeMap::new(), link: Rate::ZERO, fed_places: PLACES }
    }

    /// Adds a sink, unless it has connected before.
    pub fn join(&mut self, places: Range<usize>, expected: Rate, first: ProberTally) {
        let sink = self.sinks.entry(first.key.signer()).or_insert_with(|| Sink {
            weight: places.len(),
            places,
            expected,
            has_opened: false,
            is_waiting: false,
            sent: ByteCount::ZERO,
            signed: ByteCount::ZERO,
            newest: first,
        });
        sink.is_waiting = false;
    }

    /// A sink has opened its window, and its socket has room for a chunk.
    pub fn handle_waiting(&mut self, prober: ProberId) {
        if let Some(sink) = self.sinks.get_mut(&prober) {
            sink.has_opened = true;
            sink.is_waiting = true;
        }
    }

    /// Takes a tally of so many bytes, whose signatures are good.
    pub fn handle_tally(&mut self, bytes: ByteCount, tally: ProberTally) {
        let sink = self.sinks.get_mut(&tally.key.signer());
        if let Some(sink) = sink.filter(|sink| bytes > sink.signed) {
            sink.signed = bytes;
            sink.newest = tally;
        }
    }

    /// Whether over 1/3 of the places have opened the window. So the relay needs no clock of its own, and a
    /// ring cannot make it start early.
    pub fn has_opened(&self) -> bool {
        let opened = self.sinks.values().filter(|sink| sink.has_opened);
        3 * opened.map(|sink| sink.places.len()).sum::<usize>() > PLACES
    }

    /// Every sink is fed for its places, and the link is what the median place expects.
    pub fn plan(&self, epoch: Epoch) -> CensusPlan {
        let by_place = |sink: &Sink| std::iter::repeat_n(sink.expected, sink.places.len());
        let mut expected = Vec::from_iter(self.sinks.values().flat_map(by_place));
        expected.sort_unstable();
        let link = expected.get(expected.len() / 2).copied().unwrap_or_default();
        let places = self.sinks.iter().map(|(&prober, sink)| (prober, sink.places.len())).collect();
        CensusPlan { epoch, link, places }
    }

    pub fn begin(&mut self, plan: &CensusPlan) {
        self.link = plan.link;
        self.fed_places = plan.places.values().sum::<usize>().max(FEWEST_PLACES);
        for (prober, sink) in &mut self.sinks {
            sink.weight = plan.places.get(prober).copied().unwrap_or(0);
        }
    }

    /// The size of a chunk: 2 ms of the link, and small enough that each place gets at least 8.
    pub fn chunk(&self) -> usize {
        let place = self.link.over_ms(self.timing.window_ms()).0 / PLACES as u64;
        self.link.over_ms(2).0.max(EFFICIENT_CHUNK).min(place / 8).max(1).next_multiple_of(32)
            as usize
    }

    /// How far a sink's tallies may be behind what it has been sent.
    pub fn credit(&self, prober: ProberId) -> ByteCount {
        let whole = self.link.over_ms(self.timing.tally_ms() + ROUND_TRIP_MS);
        let weight = self.sinks.get(&prober).map_or(0, |sink| sink.weight);
        ByteCount(whole.0.saturating_mul(weight as u64) / self.fed_places as u64)
    }

    /// The sink that is furthest behind, of those that may have a chunk.
    pub fn next(&self) -> Option<ProberId> {
        let ready = self.sinks.iter().filter(|&(&prober, sink)| {
            sink.is_waiting
                && sink.sent < self.timing.most_bytes(self.link, sink.weight)
                && sink.sent.saturating_sub(sink.signed) < self.credit(prober)
        });
        ready.min_by_key(|(_, sink)| sink.sent.0 / sink.weight as u64).map(|(&prober, _)| prober)
    }

    pub fn handle_sent(&mut self, prober: ProberId, bytes: usize) {
        if let Some(sink) = self.sinks.get_mut(&prober) {
            sink.sent += ByteCount(bytes as u64);
            sink.is_waiting = false;
        }
    }

    /// Whether so many places have signed for bytes that the relay can have a figure.
    pub fn has_shown_any(&self) -> bool {
        let signed = self.sinks.values().filter(|sink| sink.signed > ByteCount::ZERO);
        signed.map(|sink| sink.places.len()).sum::<usize>() >= FEWEST_PLACES
    }

    /// The tallies that are over what the ledger has counted. There are none if that is already enough.
    pub fn appeals(&self, places_bps: &[u32]) -> Vec<ProberTally> {
        if census_figure(Version::NEWEST, places_bps) >= self.link {
            return Vec::new();
        }
        let denied = self.sinks.values().filter(|sink| {
            let signed = self.timing.place_bps(sink.signed, sink.places.len());
            places_bps.get(sink.places.start).is_some_and(|&counted| counted < signed)
        });
        denied.map(|sink| sink.newest.clone()).collect()
    }
}
