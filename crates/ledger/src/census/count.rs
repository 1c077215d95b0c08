//! One census, from its draw until its epoch settles.

use std::ops::Range;
use std::sync::Arc;

use tollgate_protocol::census::{
    CensusReport, Findings, Offset, PLACES, ProberTally, SinkState, SinkTicket, StakeArc, Timing,
    Turnout,
};
use tollgate_protocol::{
    Draw, Epoch, Measurement, ProberId, PublicKey, Refusal, RelayId, Timestamp, parallel,
};

/// A relay's index in the roster, some of its places, and the rate at each of those.
type Total = (usize, Range<usize>, u32);

state! {
    /// Who is whose sink, and what has been reported so far. Clones share the large tables.
    pub struct CensusCount {
        draw: Arc<Draw>,
        timing: Timing,
        opens: Timestamp,
        /// For each prober on the roster: its arc, and what it has said of itself.
        sinks: Vec<(StakeArc, Option<SinkState>)>,
        /// For each relay on the roster.
        offsets: Arc<Vec<Offset>>,
        /// The rate of every relay's first place, then of every second, and so on, so that a prober's
        /// report is written in order. It is empty until a rate is reported.
        places_bps: Arc<Vec<u32>>,
    }
}

impl CensusCount {
    pub(super) fn new(draw: Arc<Draw>, timing: Timing, epoch_ends: Timestamp) -> Self {
        let opens = timing.opens(epoch_ends);
        let randomness = draw.randomness();
        let arcs = StakeArc::draw(&draw.roster().probers, randomness);
        let sinks = arcs.into_iter().map(|arc| (arc, None)).collect();
        let offsets =
            parallel::map(&draw.roster().relays, |relay| Offset::of(randomness, relay.id));
        Self { draw, timing, opens, sinks, offsets: Arc::new(offsets), places_bps: Arc::default() }
    }

    /// A prober's part in it, if this is its epoch and the prober is on the roster.
    pub fn ticket(&self, epoch: Epoch, prober: ProberId) -> Option<SinkTicket> {
        let (arc, _) = self.sinks[self.draw.roster().prober_place(prober)?];
        let randomness = self.draw.randomness();
        let ticket = SinkTicket { epoch, opens: self.opens, randomness, prober, arc };
        (epoch == self.draw.roster().epoch).then_some(ticket)
    }

    /// Whether this is its epoch, and the prober holds any of the relay's places.
    pub fn is_sink(&self, epoch: Epoch, prober: ProberId, relay: RelayId) -> bool {
        self.ticket(epoch, prober).is_some_and(|ticket| !ticket.places(relay).is_empty())
    }

    /// The rates that stand at a relay's places. There are none while too few probers have reported,
    /// since every relay would otherwise appeal against every sink.
    pub(crate) fn counted(&self, epoch: Epoch, relay: RelayId) -> Option<Vec<u32>> {
        let relay = self.draw.roster().relay_place(relay)?;
        let is_open = epoch == self.draw.roster().epoch && self.turnout().shortfall().is_none();
        is_open.then(|| self.rates(relay))
    }

    /// Whether a report would change anything, if it is genuine. A replay would not.
    pub fn is_new(&self, signer: PublicKey, report: &CensusReport) -> bool {
        let rises = |(relay, places, bps): &Total| {
            places.clone().any(|place| self.rate(*relay, place) < *bps)
        };
        let is_first = matches!(report.findings, Findings::Totals { .. })
            && self
                .draw
                .roster()
                .prober_place(signer.into())
                .is_some_and(|prober| self.sinks[prober].1.is_none());
        self.totals(signer, report).is_ok_and(|totals| is_first || totals.iter().any(rises))
    }

    /// Counts a report whose signatures have been checked.
    pub(crate) fn report(
        &mut self,
        signer: PublicKey,
        report: &CensusReport,
        now: Timestamp,
    ) -> Result<(), Refusal> {
        let totals = self.totals(signer, report)?;
        if let Findings::Totals { state, .. } = report.findings
            && let Some(prober) = self.draw.roster().prober_place(signer.into())
        {
            let is_late = now >= self.timing.turnout_closes(self.opens);
            self.sinks[prober].1.get_or_insert(if is_late { SinkState::CutOff } else { state });
        }
        if !totals.is_empty() {
            self.raise(totals);
        }
        Ok(())
    }

    /// What a report says. Items about the wrong parties are passed over.
    fn totals(&self, signer: PublicKey, report: &CensusReport) -> Result<Vec<Total>, Refusal> {
        let roster = self.draw.roster();
        if report.epoch != roster.epoch {
            return Err(Refusal::WrongEpoch);
        }
        Ok(match &report.findings {
            Findings::Totals { places_bps, .. } => {
                let prober = roster.prober_place(signer.into()).ok_or(Refusal::NotDrawn)?;
                let total =
                    |&(relay, bps)| (relay as usize, self.held(prober, relay as usize), bps);
                places_bps.iter().map(total).collect()
            }
            Findings::Appeals(appeals) => {
                let relay = roster.relay_place(signer.into()).ok_or(Refusal::UnknownRelay)?;
                let total = |appeal: &ProberTally| {
                    let held = self.held(roster.prober_place(appeal.key.signer())?, relay);
                    let bps = self
                        .timing
                        .place_bps(appeal.bytes(roster.epoch, signer.into())?, held.len());
                    Some((relay, held, bps))
                };
                appeals.iter().filter_map(total).collect()
            }
        })
    }

    /// Puts the turnout into the rows of the roster's relays, and the rates too if that is enough.
    pub(super) fn publish(&self, rows: &mut [Measurement]) {
        let turnout = self.turnout();
        let counted = if turnout.shortfall().is_none() { rows.len() } else { 0 };
        let mut rates =
            parallel::map(&Vec::from_iter(0..counted), |&relay| self.rates(relay)).into_iter();
        for row in rows {
            row.census.turnout = Some(turnout);
            row.census.places_bps = rates.next().unwrap_or_default();
        }
    }

    fn turnout(&self) -> Turnout {
        let share_ppm = |state| {
            let sinks = self.sinks.iter().filter(|(_, said)| *said == Some(state));
            StakeArc::share_ppm(sinks.map(|&(arc, _)| arc))
        };
        Turnout {
            had_room_ppm: share_ppm(SinkState::HadRoom),
            full_ppm: share_ppm(SinkState::Full),
        }
    }

    fn held(&self, prober: usize, relay: usize) -> Range<usize> {
        self.offsets.get(relay).map_or(0..0, |&offset| self.sinks[prober].0.places(offset))
    }

    fn raise(&mut self, totals: Vec<Total>) {
        let relays = self.offsets.len();
        let table = Arc::make_mut(&mut self.places_bps);
        table.resize(PLACES * relays, 0);
        for (relay, places, bps) in totals {
            for place in places {
                let stands = &mut table[place * relays + relay];
                *stands = bps.max(*stands);
            }
        }
    }

    fn rate(&self, relay: usize, place: usize) -> u32 {
        self.places_bps.get(place * self.offsets.len() + relay).copied().unwrap_or(0)
    }

    fn rates(&self, relay: usize) -> Vec<u32> {
        (0..PLACES).map(|place| self.rate(relay, place)).collect()
    }
}
