//! The mirrors that this validator lists, and the relays that have told it that they are blocked.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::Serialize;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Blocked, BlockingReport, Mirror, MirrorList, RelayId, Signed};

use crate::context::Context;

pub struct Blocking {
    context: Arc<Context>,
    mirrors: Vec<Mirror>,
    /// Relays repeat these, so they are not saved.
    reports: Mutex<BTreeMap<RelayId, BlockingReport>>,
}

/// A row of the table of blocked relays.
#[derive(Clone, Copy, Serialize)]
pub struct BlockedRelay {
    pub relay: RelayId,
    #[serde(flatten)]
    pub blocked: Blocked,
}

impl Blocking {
    pub fn new(context: Arc<Context>, mirrors: Vec<Mirror>) -> Self {
        Self { context, mirrors, reports: Mutex::default() }
    }

    pub fn mirrors(&self) -> Signed<MirrorList> {
        let list = MirrorList { epoch: self.context.tip().epoch, mirrors: self.mirrors.clone() };
        Signed::new(self.context.network.id(), &self.context.key, list)
    }

    /// Takes the report of a relay that is bonded.
    pub fn hear(&self, signed: &Signed<BlockingReport>) -> Result<(), RpcError> {
        let report = *signed.verify(self.context.network.id()).or(Err(RpcError::Forbidden))?;
        let mut reports = self.reports.lock();
        if !reports.contains_key(&signed.signer()) && reports.len().is_power_of_two() {
            self.forget_old(&mut reports);
        }
        let known = reports.entry(signed.signer()).or_insert(report);
        if known.time < report.time {
            *known = report;
        }
        Ok(())
    }

    /// The most rows that the table can have.
    pub fn reports(&self) -> usize {
        self.reports.lock().len()
    }

    /// The most lately blocked come first.
    pub fn table(&self) -> Vec<BlockedRelay> {
        let mut reports = self.reports.lock();
        self.forget_old(&mut reports);
        let rows = reports
            .iter()
            .filter_map(|(&relay, report)| Some(BlockedRelay { relay, blocked: report.blocked? }));
        let mut rows = Vec::from_iter(rows);
        drop(reports);
        rows.sort_by_key(|row| std::cmp::Reverse(row.blocked.since));
        rows
    }

    fn forget_old(&self, reports: &mut BTreeMap<RelayId, BlockingReport>) {
        let life_ms = BlockingReport::LIFE_EPOCHS * self.context.network.params().epoch_ms;
        let now = self.context.tip().time;
        reports.retain(|_, report| report.time.0.abs_diff(now.0) < life_ms);
    }
}
