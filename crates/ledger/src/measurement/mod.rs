//! Measurement: from a roster, through a draw and the seats' reports, to scores.
//!
//! Each epoch passes through [`Scorer::freeze`], [`Scorer::draw`], any number of
//! [`Scorer::report`]s, and [`Scorer::settle`]. The rule that turns votes into a score is in
//! [`score`], which needs nothing but published rows, so anyone can check it with [`replay_scores`].
//!
//! A seat loses stake for one thing only, which no crash or bad link can cause: signing two secrets
//! that are not on one chain.

mod brief;
mod score;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    Beacon, ByteCount, Certified, Draw, DrawProof, Epoch, Finding, Measurement, Params, Rate,
    Reason, Refusal, RelayId, Report, Revealed, Roster, SeatId, TurnSecret, Vote,
};

use self::brief::Standing;
use self::score::Evidence;
pub use self::score::{Discrepancy, replay_scores};

/// All that the ledger keeps for measurement.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Scorer {
    round: Round,
    /// Of the relays on the last settled roster.
    standings: Arc<BTreeMap<RelayId, Standing>>,
    /// Of the seats on the newest roster.
    revealed: BTreeMap<SeatId, Revealed>,
    /// Seats that broke their word in this round.
    faulty: BTreeSet<SeatId>,
}

/// What an epoch's measuring came to.
#[derive(Clone, Debug, Default)]
pub struct Scored {
    /// One for each relay on the roster, in order.
    pub measurements: Vec<Measurement>,
    /// Each score that stands, and the epoch that measured it.
    pub scores: BTreeMap<RelayId, (Rate, Epoch)>,
    /// Seats with a provable fault.
    pub slashed: Vec<SeatId>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
enum Round {
    #[default]
    Settled,
    Frozen(Arc<Roster>, Beacon),
    /// The ballots are a committee's worth for each relay on the roster, end to end.
    Drawn(Arc<Draw>, Vec<Option<Ballot>>),
}

/// A [`Vote`] whose seat is known from where it is kept.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Ballot {
    bps: Rate,
    finding: Finding,
    audit_bps: Option<Rate>,
    at_ms: u32,
}

impl Scored {
    /// Whether over a fifth of the scores are withheld for want of reports.
    pub fn is_patchy(&self) -> bool {
        let unheard =
            |it: &&Measurement| matches!(it.reason, Reason::NoCommittee | Reason::NoQuorum);
        5 * self.measurements.iter().filter(unheard).count() > self.measurements.len()
    }
}

impl Scorer {
    /// Begins an epoch with all who are bonded, and adds to the roster what earlier epochs found.
    pub fn freeze(&mut self, params: &Params, mut roster: Roster) -> Arc<Roster> {
        for relay in &mut roster.relays {
            brief::fill_in(params, relay, self.standings.get(&relay.id));
        }
        self.revealed.retain(|&seat, _| roster.seat_place(seat).is_some());
        for seat in &mut roster.seats {
            seat.revealed = self.revealed.get(&seat.id).copied();
        }
        let roster = Arc::new(roster);
        self.round = Round::Frozen(roster.clone(), roster.beacon());
        roster
    }

    /// What the validators have to sign before anyone can be measured.
    pub fn awaited(&self) -> Option<Beacon> {
        let Round::Frozen(_, beacon) = self.round else { return None };
        Some(beacon)
    }

    /// Draws the committees with a beacon whose certificate has been checked. A repeat gives `None`.
    pub fn draw(
        &mut self,
        params: &Params,
        beacon: &Certified<Beacon>,
    ) -> Result<Option<DrawProof>, Refusal> {
        match &self.round {
            Round::Frozen(roster, awaited) if awaited == beacon.unverified() => {
                let roster = Roster::clone(roster);
                let ballots = vec![None; roster.relays.len() * params.committee_seats as usize];
                let draw = Draw::new(params, roster.clone(), beacon.signature().randomness());
                self.round = Round::Drawn(Arc::new(draw), ballots);
                Ok(Some(DrawProof { roster, beacon: beacon.clone() }))
            }
            Round::Drawn(draw, _) if draw.roster().epoch == beacon.unverified().epoch => Ok(None),
            _ => Err(Refusal::WrongEpoch),
        }
    }

    /// The committees of the epoch being measured, once they are drawn.
    pub fn committees(&self) -> Option<&Arc<Draw>> {
        let Round::Drawn(draw, _) = &self.round else { return None };
        Some(draw)
    }

    /// Takes the secret that comes with a seat's reports, which are refused if it is false.
    pub fn reveal(
        &mut self,
        seat: SeatId,
        epoch: Epoch,
        secret: Option<TurnSecret>,
    ) -> Result<(), Refusal> {
        let draw = self.committees().filter(|draw| draw.roster().epoch == epoch);
        draw.ok_or(Refusal::WrongEpoch)?.roster().seat_place(seat).ok_or(Refusal::NotDrawn)?;
        let Some(epoch) = epoch.previous() else { return Ok(()) };
        let revealed = Revealed { epoch, secret: secret.ok_or(Refusal::Malformed)? };
        let earlier = self.revealed.insert(seat, revealed);
        if earlier.is_some_and(|earlier| revealed.contradicts(earlier)) {
            self.faulty.insert(seat);
        }
        if self.faulty.contains(&seat) { Err(Refusal::FalseSecret) } else { Ok(()) }
    }

    /// Counts a report. A seat's first word on a relay stands.
    pub fn report(
        &mut self,
        params: &Params,
        seat: SeatId,
        epoch: Epoch,
        report: &Report,
    ) -> Result<(), Refusal> {
        let Round::Drawn(draw, ballots) = &mut self.round else { return Err(Refusal::WrongEpoch) };
        if draw.roster().epoch != epoch {
            return Err(Refusal::WrongEpoch);
        }
        let relay = draw.roster().relay_place(report.relay).ok_or(Refusal::NotDrawn)?;
        let place = draw.place(seat, report.relay).ok_or(Refusal::NotDrawn)?;
        let ballot = &mut ballots[relay * params.committee_seats as usize + place];
        if ballot.is_some() {
            return Ok(());
        }
        let audits = draw.group_of(report.relay).is_some_and(|it| it.is_auditor(place));
        let Report { bps, finding, audit_bps, at_ms, .. } = *report;
        *ballot = Some(Ballot { bps, finding, audit_bps: audit_bps.filter(|_| audits), at_ms });
        Ok(())
    }

    /// Ends the epoch: scores every relay on its roster.
    pub fn settle(&mut self, params: &Params) -> Scored {
        let evidence = |relay: RelayId, votes| Evidence {
            votes,
            before: self.standings.get(&relay).map(|it| it.track.clone()).unwrap_or_default(),
        };
        let (epoch, verdicts) = match std::mem::take(&mut self.round) {
            Round::Settled => return Scored::default(),
            Round::Frozen(roster, _) => {
                (roster.epoch, score::undrawn(&roster, |relay| evidence(relay, Vec::new())))
            }
            Round::Drawn(draw, ballots) => {
                let verdicts = score::epoch(params, &draw, |place, committee| {
                    let ballots = &ballots[place * params.committee_seats as usize..];
                    let cast = committee.iter().zip(ballots);
                    let votes: Vec<_> =
                        cast.filter_map(|(&it, ballot)| ballot.map(|b| b.by(it))).collect();
                    evidence(draw.roster().relays[place].id, votes)
                });
                (draw.roster().epoch, verdicts)
            }
        };
        let mut scored = Scored::default();
        let mut standings = BTreeMap::new();
        for (row, track) in verdicts {
            standings
                .insert(row.relay, Standing::after(&row, track, self.standings.get(&row.relay)));
            scored.scores.extend(row.capacity_bps.map(|score| (row.relay, (score, epoch))));
            scored.measurements.push(row);
        }
        self.standings = Arc::new(standings);
        scored.slashed = std::mem::take(&mut self.faulty).into_iter().collect();
        scored
    }

    /// Whether a relay was on the last settled roster.
    pub fn was_listed(&self, relay: RelayId) -> bool {
        self.standings.contains_key(&relay)
    }

    /// Takes a relay's level as confirmed, for a network that is carried over from another.
    pub fn inherit(&mut self, relay: RelayId, level: Rate) {
        Arc::make_mut(&mut self.standings).insert(relay, Standing::confirmed(level));
    }

    /// Notes what a relay was paid for the epoch just settled. When seats run short, those that
    /// earn most are measured first; it touches neither their scores nor their draws.
    pub fn earned(&mut self, relay: RelayId, paid: ByteCount) {
        if let Some(standing) = Arc::make_mut(&mut self.standings).get_mut(&relay) {
            standing.earned = paid;
        }
    }
}

impl Ballot {
    fn by(self, seat: SeatId) -> Vote {
        let Self { bps, finding, audit_bps, at_ms } = self;
        Vote { seat, bps, finding, audit_bps, at_ms }
    }
}

#[cfg(test)]
mod tests;
