//! The work of an epoch's end that needs no claims, and so can be done beside the log.
//!
//! Scores, the census and probers' shares follow from the reports alone, and probers send their last some seconds
//! before the end. So once reports have stopped, a validator may work all that out from a copy. The settling block
//! uses the result if no report has counted since, and otherwise does the same work itself. From version 4 reports
//! [close](State::are_reports_closed) before the end, so that nobody can make it do so.

use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use tollgate_protocol::merkle::Tree;
use tollgate_protocol::{Beacon, Certified, Measurement, Params, Timestamp, Version};
use tollgate_scoring::dealt_bps;

use crate::census::Census;
use crate::earnings::Score;
use crate::ledger::State;
use crate::measurement::Scorer;
use crate::prober_pay::Shares;
use crate::{Hints, Lazy, Ledger};

/// Reports are taken to have stopped after so long.
const QUIET_MS: u64 = 500;
/// The part of an epoch, at its end, in which that is worth acting on.
const LAST_PART: u64 = 40;

/// Work that a later block would otherwise have to do. Run it on any thread, or drop it: no outcome depends on that.
pub struct Chore(Box<dyn FnOnce() + Send + Sync>);

/// What has been begun ahead of the settling block. It is no part of the replicated state.
#[derive(Debug, Default)]
pub(crate) struct Ahead {
    /// The time of the last block in which a report counted, or the draw was made.
    changed: Timestamp,
    findings: Option<Lazy<Mutex<Option<Findings>>>>,
    /// What the last settling block put off.
    pub chores: Vec<Chore>,
    /// For the next block.
    pub hints: Option<Hints>,
}

/// All that follows from an epoch's reports.
#[derive(Debug)]
pub(crate) struct Findings {
    pub scorer: Scorer,
    pub census: Census,
    pub measurements: Vec<Measurement>,
    /// Whether many scores are withheld for want of reports.
    pub is_patchy: bool,
    /// Each score that stands, in order of relay.
    pub scores: Vec<Score>,
    /// Over the rows, while they list no open channels.
    pub tree: Tree,
    pub shares: Shares,
}

impl Chore {
    pub(crate) fn new(work: impl FnOnce() + Send + Sync + 'static) -> Self {
        Self(Box::new(work))
    }

    /// Does it.
    pub fn run(self) {
        self.0();
    }
}

impl Ledger {
    /// The next thing that could be done beside the log just now.
    pub fn next_chore(&mut self) -> Option<Chore> {
        if !self.ahead.chores.is_empty() {
            return Some(self.ahead.chores.remove(0));
        }
        let params = self.network.params();
        let tip = self.state.checkpoint?;
        let is_near =
            self.in_grace() || tip.epoch_ends.ms_since(tip.time) <= params.epoch_ms / LAST_PART;
        let is_quiet = tip.time.ms_since(self.ahead.changed) >= QUIET_MS
            || self.state.are_reports_closed(params);
        if !is_near || !is_quiet || self.ahead.findings.is_some() {
            return None;
        }
        let find = Findings::recipe(params, &self.state);
        let findings = self.ahead.findings.insert(Lazy::new(|| Some(find()).into())).clone();
        Some(Chore::new(move || findings.force()))
    }

    /// Draws the committees with the awaited beacon, whose certificate has been checked, before it is in the log.
    pub fn draw_ahead(&self, beacon: &Certified<Beacon>) -> Option<Chore> {
        self.state.scorer.draw_ahead(self.network.params(), beacon)
    }
}

impl State {
    /// Whether nothing that probers or relays send can change the findings of the epoch that is taking claims.
    pub(crate) fn are_reports_closed(&self, params: &Params) -> bool {
        self.upgrades.version() >= Version::FOURTH && self.clock.is_past_reports(params)
    }
}

impl Ahead {
    /// Takes note that the findings may have changed.
    pub fn discard(&mut self, now: Timestamp) {
        self.changed = now;
        self.findings = None;
    }

    /// The findings of the epoch that is being settled.
    pub fn take(&mut self, params: &Params, state: &State) -> Findings {
        let begun = self.findings.take().and_then(|findings| findings.lock().take());
        begun.unwrap_or_else(|| Findings::recipe(params, state)())
    }
}

impl Findings {
    /// The copies that it takes share their large tables with the state.
    fn recipe(params: &Params, state: &State) -> impl FnOnce() -> Self + Send + use<> {
        let params = params.clone();
        let version = state.upgrades.version();
        let mut scorer = state.scorer.clone();
        let mut census = state.census.clone();
        let restarted = state.channels.restarted();
        let round = scorer.committees().and_then(|draw| state.probes.round(draw.roster().epoch));
        move || {
            let draw = scorer.committees().map(Arc::clone);
            let mut scored = scorer.settle(&params, version);
            let is_patchy = scored.is_patchy();
            let rows = &mut scored.measurements;
            let shares = round.map(|round| round.shares(&params, rows)).unwrap_or_default();
            if let Some((restarted, draw)) = restarted.zip(draw.as_ref()) {
                census.follow_restart(restarted, draw.roster());
            }
            census.end_epoch(&params, version, draw.as_ref().map(|draw| draw.roster()), rows);
            let score = |row: &Measurement| {
                let &(bps, measured) = scored.scores.get(&row.relay)?;
                Some(Score { relay: row.relay, bps, measured, dealt_bps: dealt_bps(version, row) })
            };
            let scores = rows.iter().filter_map(score).collect();
            let tree = Tree::new_parallel(rows);
            Self {
                scorer,
                census,
                measurements: scored.measurements,
                is_patchy,
                scores,
                tree,
                shares,
            }
        }
    }
}

impl fmt::Debug for Chore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Chore")
    }
}
