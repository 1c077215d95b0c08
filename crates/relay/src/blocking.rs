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
/// A user complains once an hour, so two may be one user's.
const LEAST_COMPLAINTS: usize = 3;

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
    /// Only a complaint sets it, and it lasts until half as many would do. So clients that come and go change nothing.
    is_blocked: bool,
}

impl Blocking {
    pub fn new(uplink: Uplink, admission: Arc<Admission>) -> Self {
        Self { uplink, admission, complaints: Mutex::default(), has_complaint: Notify::new() }
    }

    pub fn handle_complaint(&self) {
        self.complaints.lock().add(ledger_time(&self.uplink).now, self.admission.clients());
        self.has_complaint.notify_one();
    }

    /// In the last hour.
    pub fn complaints(&self) -> u32 {
        self.complaints.lock().count(ledger_time(&self.uplink).now)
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
    fn add(&mut self, now: Timestamp, clients: usize) {
        self.verdict(now, clients);
        if self.by_minute.is_empty() {
            self.first = now;
            tracing::info!("a user can reach the relay only through another");
        }
        *self.by_minute.entry(now.0 / MINUTE_MS).or_default() += 1;
        let complaints = self.count(now);
        if !self.is_blocked && complaints as usize >= needed(clients) {
            self.is_blocked = true;
            tracing::warn!(complaints, clients, "the relay is blocked for some users");
        }
    }

    fn verdict(&mut self, now: Timestamp, clients: usize) -> Option<Blocked> {
        let complaints = self.count(now);
        if self.is_blocked && 2 * (complaints as usize) < needed(clients) {
            self.is_blocked = false;
            tracing::info!(complaints, clients, "the relay no longer counts as blocked");
        }
        self.is_blocked.then_some(Blocked { since: self.first, complaints })
    }

    fn count(&mut self, now: Timestamp) -> u32 {
        self.by_minute.retain(|minute, _| minute + COUNTED_MINUTES >= now.0 / MINUTE_MS);
        self.by_minute.values().sum()
    }
}

/// How many complaints in an hour show that a relay is blocked.
fn needed(clients: usize) -> usize {
    LEAST_COMPLAINTS.max(clients / CLIENTS_PER_COMPLAINT + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn minute(number: u64) -> Timestamp {
        Timestamp(number * MINUTE_MS)
    }

    #[test]
    fn one_user_who_complains_every_hour_marks_no_relay_as_blocked() {
        let mut complaints = Complaints::default();
        for hour in 0..3 {
            complaints.add(minute(60 * hour), 0);
            assert_eq!(complaints.verdict(minute(60 * hour), 0), None);
        }
    }

    #[test]
    fn complaints_count_for_an_hour_and_a_busy_relay_needs_more() {
        let after_three = |clients| {
            let mut complaints = Complaints::default();
            [10, 30, 50].into_iter().for_each(|at| complaints.add(minute(at), clients));
            complaints
        };
        let blocked = |complaints| Some(Blocked { since: minute(10), complaints });
        assert_eq!(after_three(12).verdict(minute(50), 12), None);
        let mut complaints = after_three(11);
        assert_eq!(complaints.verdict(minute(50), 11), blocked(3));
        assert_eq!(complaints.verdict(minute(90), 0), blocked(2));
        assert_eq!(complaints.verdict(minute(91), 0), None);
    }

    #[test]
    fn clients_that_come_and_go_do_not_make_the_verdict_flap() {
        let mut complaints = Complaints::default();
        (0..3).for_each(|at| complaints.add(minute(at), 11));
        let is_blocked =
            [13, 11, 13, 24, 11].map(|clients| complaints.verdict(minute(3), clients).is_some());
        assert_eq!(is_blocked, [true, true, true, false, false]);
    }
}
