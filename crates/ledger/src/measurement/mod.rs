//! Rosters, draws, reports and scores. A score is what a majority of its committee measured.

use std::collections::BTreeMap;
use std::sync::Arc;

use tollgate_protocol::{
    Amount, Beacon, ByteCount, Certified, Draw, DrawProof, Epoch, Measurement, Params, Rate,
    Reason, Refusal, RelayId, Report, Roster, RosterRelay, SeatId, Track, Vote,
};

state! {
    /// The measuring of the epoch that is not settled yet.
    #[derive(Default)]
    pub struct Measurer {
        roster: Option<Arc<Roster>>,
        awaited: Option<Beacon>,
        draw: Option<Arc<Draw>>,
        votes: BTreeMap<(RelayId, SeatId), Vote>,
    }
}

/// What an epoch's measuring came to.
#[derive(Default)]
pub struct Scored {
    /// In order of relay.
    pub measurements: Vec<Measurement>,
    /// The scores that stand, each with the epoch that measured it.
    pub scores: BTreeMap<RelayId, (Rate, Epoch)>,
    /// Out of the fees.
    pub seat_pay: Vec<(SeatId, Amount)>,
    /// Seats that were proven at fault.
    pub slashed: Vec<SeatId>,
}

impl Measurer {
    /// The most that one turn is taken to move, in milliseconds at the relay's claim.
    const TURN_MS: u64 = 10_000;

    /// Begins an epoch.
    pub fn freeze(&mut self, _: &Params, roster: Roster) -> Arc<Roster> {
        self.awaited = Some(roster.beacon());
        self.roster.insert(Arc::new(roster)).clone()
    }

    /// The beacon that the draw is waiting for.
    pub fn awaited(&self) -> Option<Beacon> {
        self.awaited
    }

    /// Draws the committees, unless they are drawn already.
    pub fn draw(
        &mut self,
        params: &Params,
        beacon: &Certified<Beacon>,
    ) -> Result<Option<DrawProof>, Refusal> {
        let roster = self.roster.as_deref().filter(|it| it.epoch == beacon.unverified().epoch);
        let roster = roster.ok_or(Refusal::WrongEpoch)?;
        Ok(self.awaited.take_if(|awaited| awaited == beacon.unverified()).map(|_| {
            let randomness = beacon.signature().randomness();
            self.draw = Some(Arc::new(Draw::new(params, roster.clone(), randomness)));
            DrawProof { roster: roster.clone(), beacon: beacon.clone() }
        }))
    }

    /// Takes a seat's first report on a relay, and returns the most that it may get back for it.
    pub fn report(
        &mut self,
        _: &Params,
        seat: SeatId,
        epoch: Epoch,
        &Report { relay, bps, finding, audit_bps, at_ms, .. }: &Report,
    ) -> Result<ByteCount, Refusal> {
        let draw = self.draw.as_deref().filter(|draw| draw.roster().epoch == epoch);
        let draw = draw.ok_or(Refusal::WrongEpoch)?;
        let place = draw.place(seat, relay).and(draw.roster().relay_place(relay));
        let claim = draw.roster().relays[place.ok_or(Refusal::NotDrawn)?].claim;
        if self.votes.contains_key(&(relay, seat)) {
            return Ok(ByteCount::ZERO);
        }
        self.votes.insert((relay, seat), Vote { seat, bps, finding, audit_bps, at_ms });
        Ok(claim.over_ms(Self::TURN_MS))
    }

    /// Ends the epoch.
    pub fn settle(&mut self, _: &Params, _fees: Amount) -> Scored {
        let mut scored = Scored::default();
        if let Some(draw) = &self.draw {
            for relay in &draw.roster().relays {
                let row = self.measure(draw, relay);
                scored
                    .scores
                    .extend(row.capacity_bps.map(|bps| (row.relay, (bps, draw.roster().epoch))));
                scored.measurements.push(row);
            }
        }
        *self = Self::default();
        scored
    }

    fn measure(&self, draw: &Draw, &RosterRelay { id, claim, .. }: &RosterRelay) -> Measurement {
        let committee: Vec<_> =
            draw.group_of(id).iter().flat_map(|it| draw.committee(it)).collect();
        let reports: Vec<_> =
            committee.iter().filter_map(|&seat| self.votes.get(&(id, seat)).copied()).collect();
        let mut figures: Vec<_> = reports.iter().map(|vote| vote.bps).collect();
        figures.sort_unstable_by(|a, b| b.cmp(a));
        let capacity_bps = figures.get(committee.len() / 2).map(|&bps| bps.min(claim));
        let reason = if capacity_bps.is_some() { Reason::Majority } else { Reason::NoQuorum };
        let before = Track::default();
        Measurement {
            relay: id,
            committee,
            reports,
            capacity_bps,
            reason,
            claim_bps: claim,
            before,
        }
    }
}
