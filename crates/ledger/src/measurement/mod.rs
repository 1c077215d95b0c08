//! Measurement: from a roster, through a draw and the probers' reports, to scores.
//!
//! Each epoch passes through [`Scorer::freeze`], [`Scorer::draw`], any number of
//! [`Scorer::report`]s, and [`Scorer::settle`]. The rule that turns reports into a score is in
//! [`score`], which needs nothing but published rows, so anyone can check it with [`replay_scores`].

mod pulls;
mod roster;
mod score;
mod scrutiny;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    Beacon, ByteCount, Certified, Draw, DrawProof, Epoch, Lottery, LotteryTicket, Measurement,
    Params, PrefixGroup, ProbeStatus, ProberId, ProberReport, Rate, Reason, Refusal, RelayId,
    Report, Roster, RosterRelay, Version,
};

use self::pulls::Budgets;
use self::roster::RelayRecord;
use self::score::Evidence;
pub use self::score::{Discrepancy, replay_scores};
use self::scrutiny::Scrutiny;
use crate::{Chore, Lazy};

/// All that the ledger keeps for measurement.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Scorer {
    phase: Phase,
    /// Of the relays on the last settled roster.
    records: Lazy<BTreeMap<RelayId, RelayRecord>>,
    budgets: Arc<Budgets>,
    scrutiny: Arc<Scrutiny>,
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
    pub fn is_patchy(&self, version: Version) -> bool {
        let unheard =
            |row: &&Measurement| matches!(row.reason, Reason::NoCommittee | Reason::NoQuorum);
        let due = self
            .measurements
            .iter()
            .filter(|row| !roster::asks_for_no_probes(row.claim_bps, version));
        5 * due.clone().filter(unheard).count() > due.count()
    }
}

impl Scorer {
    /// Begins an epoch with all who are bonded, and adds to the roster what earlier epochs found.
    pub fn freeze(
        &mut self,
        params: &Params,
        version: Version,
        mut roster: Roster,
    ) -> Lazy<Roster> {
        let Self { records, budgets, scrutiny, .. } = self.clone();
        let params = params.clone();
        let roster = Lazy::new(move || {
            roster.relays = roster::fill_in(&params, version, &roster.relays, &records, &budgets);
            for relay in &mut roster.relays {
                relay.scrutiny = scrutiny.level(relay.tag);
            }
            roster
        });
        let frozen = roster.clone();
        self.phase =
            Phase::Frozen(roster.clone(), Lazy::new(move || frozen.beacon()), Arc::default());
        roster
    }

    /// Takes each relay's tag for a new name of the prefix that it was in, and not for a move.
    pub(crate) fn rename_prefixes(&mut self, roster: &Roster) {
        let relays = roster.relays.clone();
        self.records.change(move |records| {
            for relay in relays {
                if let Some(record) = records.get_mut(&relay.id) {
                    record.rename_prefix(relay.tag);
                }
            }
        });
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
        let history = |relay| {
            self.records.get(&relay).map(|record| record.history.clone()).unwrap_or_default()
        };
        let phase = std::mem::take(&mut self.phase);
        let mut pulled = BTreeSet::new();
        let (roster, results) = match &phase {
            Phase::Settled => return Scored::default(),
            Phase::Frozen(roster, ..) => (&**roster, score::undrawn(roster, history)),
            Phase::Drawn(draw, reports) => {
                let reports_on = |relay: usize| &reports[relay * params.committee_size as usize..];
                for group in draw.groups() {
                    for place in 0..group.committee.len() {
                        let got_some = |&relay: &u32| {
                            let report = reports_on(relay as usize)[place];
                            report.is_some_and(|report| report.pull_bps > Some(Rate::ZERO))
                        };
                        let gave_no_figure = |&relay: &u32| {
                            let listed = &draw.roster().relays[relay as usize];
                            let report =
                                reports_on(relay as usize)[place].filter(|_| !listed.newcomer);
                            report.is_some_and(|report| report.hides_pull(draw, group, place))
                        };
                        if group.members.iter().any(got_some)
                            || version >= Version::THIRD && group.members.iter().any(gave_no_figure)
                        {
                            pulled.insert((group.tag, place));
                        }
                    }
                }
                let results = score::epoch(draw, version, |relay, group| {
                    let reports = reports_on(relay);
                    let before = history(draw.roster().relays[relay].id);
                    let mut evidence = Evidence { before, ..Evidence::default() };
                    evidence.reports.reserve_exact(group.committee.len());
                    for (place, prober) in draw.probers(group) {
                        let Some(stored) = reports[place] else { continue };
                        evidence.reports.push(stored.by(prober));
                        if stored.pull_bps.is_some() && !group.orders_pull(place) {
                            evidence.tickets.push((prober, lotteries[&prober].ticket()));
                        }
                    }
                    evidence
                });
                (draw.roster(), results)
            }
        };
        let mut measurements = Vec::with_capacity(results.len());
        let mut records = Vec::with_capacity(results.len());
        let mut scores = Vec::with_capacity(results.len());
        for ((row, history), relay) in results.into_iter().zip(&roster.relays) {
            let record = RelayRecord::after(&row, relay, history, self.records.get(&row.relay));
            // An empty pull took a prober's time too. But a stranger must not spend a prefix's budget.
            if record.is_known_in(relay.tag) {
                pulled.extend(ordered_pulls(&row, relay).map(|place| (relay.tag, place)));
            }
            records.push((row.relay, record));
            scores.extend(row.capacity_bps.map(|score| (row.relay, (score, roster.epoch))));
            measurements.push(row);
        }
        // Keys that come in order fill a map without a search for each.
        self.records = BTreeMap::from_iter(records).into();
        let scored = Scored { measurements, scores: BTreeMap::from_iter(scores) };
        Arc::make_mut(&mut self.budgets).charge(params, pulled.into_iter().map(|(tag, _)| tag));
        if let Phase::Drawn(draw, _) = &phase {
            Arc::make_mut(&mut self.scrutiny).update(params, draw, &scored.measurements);
        }
        scored
    }

    /// Whether a relay was on the last settled roster.
    pub fn was_listed(&self, relay: RelayId) -> bool {
        self.records.contains_key(&relay)
    }

    /// Takes a relay's level as confirmed, for a network that is carried over from another.
    pub fn inherit(&mut self, relay: RelayId, level: Rate) {
        self.records
            .change(move |records| drop(records.insert(relay, RelayRecord::settled_at(level))));
    }

    /// Notes what each relay was paid for the epoch just settled, and what its users signed for. When probers run
    /// short, those that earn most are measured first. One whose users signed for more than its pulls showed is
    /// pulled again. Neither figure enters a score or a draw.
    pub fn earned(
        &mut self,
        rows: impl IntoIterator<Item = (RelayId, ByteCount, ByteCount)> + Send + 'static,
        length_ms: u64,
    ) {
        self.records.change(move |records| {
            for (relay, paid, signed) in rows {
                if let Some(record) = records.get_mut(&relay) {
                    record.earned = paid;
                    record.carried = Rate(signed.0.saturating_mul(8_000) / length_ms.max(1));
                }
            }
        });
    }
}

fn draw_with(params: &Params, roster: &Roster, beacon: &Certified<Beacon>) -> Arc<Draw> {
    Arc::new(Draw::new(params, roster.clone(), beacon.signature().randomness()))
}

/// The places in a relay's committee of those who report a pull that was ordered of it.
fn ordered_pulls(row: &Measurement, relay: &RosterRelay) -> impl Iterator<Item = usize> {
    let has_pulled = |prober: &ProberId| {
        row.reports.iter().any(|report| report.prober == *prober && report.pull_bps.is_some())
    };
    let ordered = row.committee.iter().take(relay.pulls.into()).enumerate();
    let firsts = ordered.filter(|&(place, prober)| !row.committee[..place].contains(prober));
    firsts.filter(move |(_, prober)| has_pulled(prober)).map(|(place, _)| place)
}

impl StoredReport {
    /// Whether its prober was ordered to make a pull that would fill its own link. It reports no figure for one.
    fn hides_pull(self, draw: &Draw, group: &PrefixGroup, place: usize) -> bool {
        let is_slow = || {
            let link = draw.roster().probers[group.committee[place] as usize].link;
            let known = draw.members(group).filter(|relay| !relay.newcomer);
            known.map(|relay| relay.expected).sum::<Rate>().0 > link.0 / 5 * 4
        };
        group.orders_pull(place)
            && self.bps > Rate::ZERO
            && (self.status == ProbeStatus::ProberLimited || is_slow())
    }

    fn by(self, prober: ProberId) -> ProberReport {
        let Self { bps, status, pull_bps } = self;
        ProberReport { prober, bps, status, pull_bps }
    }
}

#[cfg(test)]
mod attacks;
#[cfg(test)]
mod tests;
