//! Whether the relay is blocked.
//!
//! A user who cannot reach it comes through another relay to complain. So it never sees her address, and it keeps only
//! a count. Whoever has its secret can complain falsely, which changes nothing but what operators are shown.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{Blocked, BlockingReport, SecretKey, Signed, Timestamp};
use tollgate_uplink::Uplink;

use crate::carry::Admission;
use crate::settle::ledger_time;

const MINUTE_MS: u64 = 60_000;
const COUNTED_MINUTES: u64 = 60;
/// A few users are behind firewalls of their own. So a busy relay needs one complaint for this many clients.
const CLIENTS_PER_COMPLAINT: usize = 4;

pub(crate) struct Blocking {
    uplink: Uplink,
    admission: Arc<Admission>,
    complaints: Mutex<Complaints>,
    has_complaint: Notify,
}

#[derive(Default)]
struct Complaints {
    by_minute: BTreeMap<u64, u32>,
    /// The first after an hour with none.
    first: Timestamp,
}

impl Blocking {
    pub fn new(uplink: Uplink, admission: Arc<Admission>) -> Self {
        Self { uplink, admission, complaints: Mutex::default(), has_complaint: Notify::new() }
    }

    pub fn handle_complaint(&self) {
        self.complaints.lock().add(ledger_time(&self.uplink).now);
        self.has_complaint.notify_one();
    }

    pub fn verdict(&self) -> Option<Blocked> {
        self.complaints.lock().verdict(ledger_time(&self.uplink).now, self.admission.clients())
    }

    /// Tells every validator when the verdict changes, and again before they would forget it.
    pub async fn report(self: Arc<Self>, key: SecretKey) {
        let network = self.uplink.network();
        let epoch_ms = network.params().epoch_ms;
        let gist = |report: BlockingReport| report.blocked.map(|it| it.complaints.ilog10());
        let mut told = BlockingReport { time: Timestamp(0), blocked: None };
        loop {
            if told.blocked.is_none() && self.complaints.lock().by_minute.is_empty() {
                self.has_complaint.notified().await;
            }
            let time = ledger_time(&self.uplink).now;
            let report = BlockingReport { time, blocked: self.verdict() };
            let is_due = time.ms_since(told.time) > (BlockingReport::LIFE_EPOCHS - 1) * epoch_ms;
            if gist(report) != gist(told) || (report.blocked.is_some() && is_due) {
                let request = Request::ReportBlocking(Signed::new(network.id(), &key, report));
                if self.uplink.ask_all(&request).await.is_ok() {
                    told = report;
                }
            }
            sleep(Duration::from_millis(epoch_ms / 10)).await;
        }
    }
}

impl Complaints {
    fn add(&mut self, now: Timestamp) {
        self.forget_old(now);
        if self.by_minute.is_empty() {
            self.first = now;
        }
        *self.by_minute.entry(now.0 / MINUTE_MS).or_default() += 1;
    }

    fn verdict(&mut self, now: Timestamp, clients: usize) -> Option<Blocked> {
        self.forget_old(now);
        let complaints: u32 = self.by_minute.values().sum();
        let is_blocked = complaints as usize > clients / CLIENTS_PER_COMPLAINT;
        is_blocked.then_some(Blocked { since: self.first, complaints })
    }

    fn forget_old(&mut self, now: Timestamp) {
        self.by_minute.retain(|minute, _| minute + COUNTED_MINUTES >= now.0 / MINUTE_MS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn complaints_count_for_an_hour_and_a_busy_relay_needs_more() {
        let minute = |number| Timestamp(number * MINUTE_MS);
        let mut complaints = Complaints::default();
        assert_eq!(complaints.verdict(minute(0), 0), None);
        [10, 50].into_iter().for_each(|at| complaints.add(minute(at)));
        let blocked = |complaints| Some(Blocked { since: minute(10), complaints });
        assert_eq!(complaints.verdict(minute(50), 7), blocked(2));
        assert_eq!(complaints.verdict(minute(50), 8), None);
        assert_eq!(complaints.verdict(minute(100), 0), blocked(1));
        assert_eq!(complaints.verdict(minute(111), 0), None);
    }
}
