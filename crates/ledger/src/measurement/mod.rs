//! Measurement: from a roster, through a draw and the probers' reports, to scores.
//!
//! Each epoch passes through [`Scorer::freeze`], [`Scorer::draw`], any number of
//! [`Scorer::report`]s, and [`Scorer::settle`]. This module gathers the evidence, and keeps the history.
//! The rule that turns them into scores is in `tollgate-scoring`.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    Beacon, ByteCount, Certified, Draw, DrawProof, Epoch, Lottery, LotteryTicket, Measurement,
    Params, PrefixGroup, ProbeStatus, ProberId, ProberReport, Rate, Reason, Refusal, RelayId,
    Report, Roster, Version,
};
use tollgate_scoring::{Evidence, History, Round};

use crate::{Chore, Lazy};

/// All that the ledger keeps for measurement.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Scorer {
    phase: Phase,
    history: Lazy<History>,
    /// Of the probers that have shown their tickets in this round.
    lotteries: BTreeMap<ProberId, Lottery>,
}

/// What an epoch's measuring came to.
#[derive(Clone, Debug, Default)]
pub struct Scored {
    /// One for each relay on the roster, in order.
    pub measurements: Vec<Measurement>,
    /// Each score that stands, and the epoch that measured it.
    pub scores: BTreeMap<RelayId, (Rate, Epoch)>,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
enum Phase {
    #[default]
    Settled,
    /// With the draw, if it has been made ahead.
    Frozen(Lazy<Roster>, Lazy<Beacon>, #[borsh(skip)] Arc<OnceLock<Arc<Draw>>>),
    /// The reports are a committee's worth for each relay on the roster, end to end.
    Drawn(Arc<Draw>, Arc<Vec<Option<StoredReport>>>),
}

/// A [`ProberReport`] whose prober is known from where it is kept.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct StoredReport {
    bps: Rate,
    status: ProbeStatus,
    pull_bps: Option<Rate>,
}

impl Scored {
    /// Whether over a fifth of the scores are withheld for want of reports.
    pub fn is_patchy(&self) -> bool {
        let unheard =
            |row: &&Measurement| matches!(row.reason, Reason::NoCommittee | Reason::NoQuorum);
        let due = self.measurements.iter().filter(|row| row.claim_bps > Rate::ZERO);
        5 * due.clone().filter(unheard).count() > due.count()
    }
}

impl Scorer {
    /// Begins an epoch with all who are bonded, and adds to the roster what earlier epochs found.
    pub fn freeze(&mut self, params: &Params, version: Version, roster: Roster) -> Lazy<Roster> {
        let history = self.history.clone();
        let params = params.clone();
        let roster = Lazy::new(move || history.plan(&params, version, roster));
        let frozen = roster.clone();
        self.phase =
            Phase::Frozen(roster.clone(), Lazy::new(move || frozen.beacon()), Arc::default());
        roster
    }

    /// See [`History::rename_prefixes`].
    pub(crate) fn rename_prefixes(&mut self, roster: &Roster) {
        let roster = roster.clone();
        self.history.change(move |history| history.rename_prefixes(&roster));
    }

    /// What the validators have to sign before anyone can be measured.
    pub fn awaited(&self) -> Option<Lazy<Beacon>> {
        let Phase::Frozen(_, beacon, _) = &self.phase else { return None };
        Some(beacon.clone())
    }

    /// The work of [`Self::draw`], for a beacon that is about to come.
    pub(crate) fn draw_ahead(&self, params: &Params, beacon: &Certified<Beacon>) -> Option<Chore> {
        let Phase::Frozen(roster, awaited, ahead) = self.phase.clone() else { return None };
        let params = params.clone();
        let beacon = beacon.clone();
        Some(Chore::new(move || {
            if *awaited == *beacon.unverified() {
                ahead.get_or_init(|| draw_with(&params, &roster, &beacon));
            }
        }))
    }

    /// Draws the committees with a beacon whose certificate has been checked. A repeat gives `None`.
    pub fn draw(
        &mut self,
        params: &Params,
        beacon: &Certified<Beacon>,
    ) -> Result<Option<DrawProof>, Refusal> {
        match &self.phase {
            Phase::Frozen(roster, awaited, ahead) if **awaited == *beacon.unverified() => {
                let mut draw = ahead.get_or_init(|| draw_with(params, roster, beacon)).clone();
                // Two eras' keys may each have signed it.
                if draw.randomness() != beacon.signature().randomness() {
                    draw = draw_with(params, roster, beacon);
                }
                let roster = Roster::clone(roster);
                let places = roster.relays.len() * params.committee_size as usize;
                self.phase = Phase::Drawn(draw, Arc::new(vec![None; places]));
                Ok(Some(DrawProof { roster, beacon: beacon.clone() }))
            }
            Phase::Drawn(draw, _) if draw.roster().epoch == beacon.unverified().epoch => Ok(None),
            _ => Err(Refusal::WrongEpoch),
        }
    }

    /// The committees of the epoch being measured, once they are drawn.
    pub fn committees(&self) -> Option<&Arc<Draw>> {
        let Phase::Drawn(draw, _) = &self.phase else { return None };
        Some(draw)
    }

    /// A relay's committee, if this is the epoch being measured. One that is not on the roster has none.
    pub fn committee(&self, epoch: Epoch, relay: RelayId) -> Result<Vec<ProberId>, Refusal> {
        let draw = self.committees().filter(|draw| draw.roster().epoch == epoch);
        let draw = draw.ok_or(Refusal::WrongEpoch)?;
        Ok(draw.group_of(relay).into_iter().flat_map(|group| draw.committee(group)).collect())
    }

    /// Takes the lottery ticket, if any, that comes with a prober's reports. They are refused if it is
    /// false, or if the prober has no part in this epoch.
    pub fn admit(
        &mut self,
        prober: ProberId,
        epoch: Epoch,
        ticket: Option<LotteryTicket>,
    ) -> Result<(), Refusal> {
        let draw = self.committees().filter(|draw| draw.roster().epoch == epoch);
        let draw = draw.ok_or(Refusal::WrongEpoch)?;
        draw.roster().prober_place(prober).ok_or(Refusal::NotDrawn)?;
        if let Some(ticket) = ticket.filter(|_| !self.lotteries.contains_key(&prober)) {
            let lottery = Lottery::verify(prober, draw.randomness(), ticket);
            self.lotteries.insert(prober, lottery.ok_or(Refusal::FalseTicket)?);
        }
        Ok(())
    }

    /// Whether the draw, or a ticket that it has shown, sends a prober on a long pull of this relay.
    pub fn is_puller(&self, params: &Params, prober: ProberId, relay: RelayId) -> bool {
        let Some(draw) = self.committees() else { return false };
        let Some((group, place)) = draw.group_of(relay).zip(draw.place(prober, relay)) else {
            return false;
        };
        let picks = |lottery: &Lottery| lottery.picks(params, group);
        group.orders_pull(place) || self.lotteries.get(&prober).is_some_and(picks)
    }

    /// Counts a report. A prober's first word on a relay stands.
    pub fn report(
        &mut self,
        params: &Params,
        prober: ProberId,
        epoch: Epoch,
        report: &Report,
    ) -> Result<(), Refusal> {
        let pull_bps = report.pull_bps.filter(|_| self.is_puller(params, prober, report.relay));
        let Phase::Drawn(draw, reports) = &mut self.phase else { return Err(Refusal::WrongEpoch) };
        if draw.roster().epoch != epoch {
            return Err(Refusal::WrongEpoch);
        }
        let relay = draw.relay_place(report.relay).ok_or(Refusal::NotDrawn)?;
        let place = draw.place(prober, report.relay).ok_or(Refusal::NotDrawn)?;
        let index = relay * params.committee_size as usize + place;
        if reports[index].is_none() {
            let stored = StoredReport { bps: report.bps, status: report.status, pull_bps };
            Arc::make_mut(reports)[index] = Some(stored);
        }
        Ok(())
    }

    /// Ends the epoch: scores every relay on its roster.
    pub fn settle(&mut self, params: &Params, version: Version) -> Scored {
        let lotteries = std::mem::take(&mut self.lotteries);
        let (epoch, (measurements, history)) = match std::mem::take(&mut self.phase) {
            Phase::Settled => return Scored::default(),
            Phase::Frozen(roster, ..) => {
                (roster.epoch, self.history.settle(params, version, Round::Undrawn(&roster)))
            }
            Phase::Drawn(draw, reports) => {
                let evidence = |relay: usize, group: &PrefixGroup| {
                    let reports = &reports[relay * params.committee_size as usize..];
                    let mut evidence = Evidence::default();
                    evidence.reports.reserve_exact(group.committee.len());
                    for (place, prober) in draw.probers(group) {
                        let Some(stored) = reports[place] else { continue };
                        evidence.reports.push(stored.by(prober));
                        if stored.pull_bps.is_some() && !group.orders_pull(place) {
                            evidence.tickets.push((prober, lotteries[&prober].ticket()));
                        }
                    }
                    evidence
                };
                let round = Round::Drawn(&draw, &evidence);
                (draw.roster().epoch, self.history.settle(params, version, round))
            }
        };
        self.history = history.into();
        let score = |row: &Measurement| Some((row.relay, (row.capacity_bps?, epoch)));
        Scored { scores: measurements.iter().filter_map(score).collect(), measurements }
    }

    /// See [`History::was_listed`].
    pub fn was_listed(&self, relay: RelayId) -> bool {
        self.history.was_listed(relay)
    }

    /// See [`History::inherit`].
    pub fn inherit(&mut self, relay: RelayId, level: Rate) {
        self.history.change(move |history| history.inherit(relay, level));
    }

    /// Notes what each relay was paid for the epoch just settled, and what its users signed for.
    pub fn earned(
        &mut self,
        rows: impl IntoIterator<Item = (RelayId, ByteCount, ByteCount)> + Send + 'static,
        length_ms: u64,
    ) {
        self.history.change(move |history| {
            for (relay, paid, signed) in rows {
                history.earned(
                    relay,
                    paid,
                    Rate(signed.0.saturating_mul(8_000) / length_ms.max(1)),
                );
            }
        });
    }
}

fn draw_with(params: &Params, roster: &Roster, beacon: &Certified<Beacon>) -> Arc<Draw> {
    Arc::new(Draw::new(params, roster.clone(), beacon.signature().randomness()))
}

impl StoredReport {
    fn by(self, prober: ProberId) -> ProberReport {
        let Self { bps, status, pull_bps } = self;
        ProberReport { prober, bps, status, pull_bps }
    }
}

#[cfg(test)]
mod attacks;
#[cfg(test)]
mod frozen;
#[cfg(test)]
mod tests;
