//! One census, from its draw until its epoch settles.

use std::ops::Range;
use std::sync::Arc;

use tollgate_protocol::census::{
    CensusReport, Findings, Offset, PLACES, SinkState, SinkTicket, StakeArc, Timing, Turnout,
};
use tollgate_protocol::{
    Draw, Epoch, Measurement, Params, ProberId, PublicKey, Refusal, RelayId, Timestamp, parallel,
};

state! {
    /// Who is whose sink, and what has been reported so far. Clones share the large tables.
    pub struct CensusCount {
        draw: Arc<Draw>,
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
    pub(super) fn new(draw: Arc<Draw>, opens: Timestamp) -> Self {
        let randomness = draw.randomness();
        let arcs = StakeArc::draw(&draw.roster().probers, randomness);
        let sinks = arcs.into_iter().map(|arc| (arc, None)).collect();
        let offsets =
            parallel::map(&draw.roster().relays, |relay| Offset::of(randomness, relay.id));
        Self { draw, opens, sinks, offsets: Arc::new(offsets), places_bps: Arc::default() }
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

    /// Counts a report whose signatures have been checked. Items about the wrong parties are passed over.
    pub(crate) fn report(
        &mut self,
        params: &Params,
        signer: PublicKey,
        report: &CensusReport,
    ) -> Result<(), Refusal> {
        let draw = self.draw.clone();
        let roster = draw.roster();
        let timing = Timing::of(params).filter(|_| report.epoch == roster.epoch);
        let timing = timing.ok_or(Refusal::WrongEpoch)?;
        match &report.findings {
            Findings::Totals { state, places_bps } => {
                let prober = roster.prober_place(signer.into()).ok_or(Refusal::NotDrawn)?;
                self.sinks[prober].1.get_or_insert(*state);
                for &(relay, bps) in places_bps {
                    self.raise(relay as usize, self.held(prober, relay as usize), bps);
                }
            }
            Findings::Appeals(appeals) => {
                let relay = roster.relay_place(signer.into()).ok_or(Refusal::UnknownRelay)?;
                for appeal in appeals {
                    if let Some(prober) = roster.prober_place(appeal.key.signer())
                        && let Some(bytes) = appeal.bytes(roster.epoch, signer.into())
                    {
                        let held = self.held(prober, relay);
                        self.raise(relay, held.clone(), timing.place_bps(bytes, held.len()));
                    }
                }
            }
        }
        Ok(())
    }

    /// Puts the turnout into the rows of the roster's relays, and the rates too if that is enough.
    pub(super) fn publish(&self, rows: &mut [Measurement]) {
        let turnout = self.turnout();
        for (relay, row) in rows.iter_mut().enumerate() {
            row.census.turnout = Some(turnout);
            if turnout.shortfall().is_none() {
                row.census.places_bps = self.rates(relay);
            }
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

    fn raise(&mut self, relay: usize, places: Range<usize>, bps: u32) {
        let relays = self.offsets.len();
        let table = Arc::make_mut(&mut self.places_bps);
        table.resize(PLACES * relays, 0);
        for place in places {
            let stands = &mut table[place * relays + relay];
            *stands = bps.max(*stands);
        }
    }

    fn rates(&self, relay: usize) -> Vec<u32> {
        let rate = |place| self.places_bps.get(place * self.offsets.len() + relay).copied();
        (0..PLACES).map(|place| rate(place).unwrap_or(0)).collect()
    }
}
