//! The mirrors that this validator lists, and the relays that have told it that they are blocked.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Notify;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Blocked, BlockingReport, Mirror, MirrorList, RelayId, Signed, codec};

use crate::context::Context;

/// Relays repeat their reports only after several epochs.
const FILE: &str = "committee/blocked";
const SAVE_EVERY: Duration = Duration::from_secs(1);

pub struct Blocking {
    context: Arc<Context>,
    mirrors: Vec<Mirror>,
    reports: Mutex<BTreeMap<RelayId, BlockingReport>>,
    has_changed: Notify,
}

/// A row of the table of blocked relays.
#[derive(Clone, Copy, Serialize)]
pub struct BlockedRelay {
    pub relay: RelayId,
    #[serde(flatten)]
    pub blocked: Blocked,
}

impl Blocking {
    /// It blocks.
    pub fn start(context: Arc<Context>, mirrors: Vec<Mirror>) -> Arc<Self> {
        let saved = context.disk.read(FILE, 0, usize::MAX).unwrap_or_default();
        let reports = Mutex::new(codec::decode(&saved, saved.len()).unwrap_or_default());
        let this = Arc::new(Self { context, mirrors, reports, has_changed: Notify::new() });
        this.context.spawn(this.clone().save());
        this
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
        self.has_changed.notify_one();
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

    async fn save(self: Arc<Self>) {
        loop {
            self.has_changed.notified().await;
            let bytes = codec::encode(&*self.reports.lock());
            let disk = self.context.disk.clone();
            self.context.host.compute(move || disk.write(FILE, &bytes)).await;
            self.context.host.sleep(SAVE_EVERY).await;
        }
    }

    fn forget_old(&self, reports: &mut BTreeMap<RelayId, BlockingReport>) {
        let life_ms = BlockingReport::LIFE_EPOCHS * self.context.network.params().epoch_ms;
        let now = self.context.tip().time;
        reports.retain(|_, report| report.time.0.abs_diff(now.0) < life_ms);
    }
}
