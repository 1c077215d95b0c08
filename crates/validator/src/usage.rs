//! How much the network is used just now, by its relays' word.
//!
//! Receipts reach the ledger mostly at an epoch's end, which is too late to notice a blackout. So each relay reports to
//! one validator, and validators exchange only their sums. Nothing here is on the log, or changes pay or the directory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use serde::Serialize;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Country, Rate, RelayId, Signed, UsageReport, ValidatorId};

use crate::context::Context;
use crate::wire::message::PeerMessage;

/// No relay's report counts for more than these.
const MAX_TRAFFIC: Rate = Rate::mbps(10_000);
const MAX_USERS: u32 = 1 << 16;
/// A validator sends its sum this many times in a report's period.
const SUMS_PER_PERIOD: u32 = 3;

pub struct Usage {
    context: Arc<Context>,
    period: Duration,
    /// Each with the time when it came.
    reports: Mutex<BTreeMap<RelayId, (Duration, UsageReport)>>,
    /// Of each member's reports, this validator's among them.
    sums: Mutex<BTreeMap<ValidatorId, (Duration, UsageTotals)>>,
    /// For how many sums in a row this validator has heard a quorum.
    rounds_in_touch: AtomicU32,
}

/// The sum of some relays' reports.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
    Serialize,
)]
pub struct UsageTotals {
    /// What they carry for users.
    pub traffic_bps: Rate,
    /// How many of them carry any.
    pub relays_with_users: u64,
    /// A user counts once at each relay that she dials.
    pub users: BTreeMap<Country, u64>,
}

impl Usage {
    pub fn start(context: Arc<Context>) -> Arc<Self> {
        let period = Duration::from_millis(UsageReport::period_ms(context.network.params()));
        let (reports, sums, rounds_in_touch) = Default::default();
        let this = Arc::new(Self { context, period, reports, sums, rounds_in_touch });
        this.context.spawn(this.clone().share());
        this
    }

    /// Takes the report of a relay that is bonded.
    pub fn hear(&self, signed: &Signed<UsageReport>) -> Result<(), RpcError> {
        if signed.unverified().users.len() > UsageReport::MAX_COUNTRIES {
            return Err(RpcError::Malformed("too many countries".into()));
        }
        let report = signed.verify(self.context.network.id()).or(Err(RpcError::Forbidden))?;
        let report = report.clone();
        self.reports.lock().insert(signed.signer(), (self.context.now(), report));
        Ok(())
    }

    /// Takes a member's sum, less any codes that are no country's.
    pub fn hear_sum(&self, from: ValidatorId, theirs: &UsageTotals) {
        let mut sum = UsageTotals::default();
        sum.add(theirs);
        self.sums.lock().insert(from, (self.context.now(), sum));
    }

    /// Those of the whole network. They are unknown until this validator has heard a quorum for a whole period, since
    /// missing reports would pass for a blackout. A halted ledger does not hide them.
    pub fn totals(&self) -> Option<UsageTotals> {
        if self.rounds_in_touch.load(Relaxed) <= SUMS_PER_PERIOD || !self.hears_a_quorum() {
            return None;
        }
        let mut totals = UsageTotals::default();
        self.sums.lock().values().for_each(|(_, sum)| totals.add(sum));
        Some(totals)
    }

    fn hears_a_quorum(&self) -> bool {
        let committee = self.context.committee();
        let reachable = self.context.engine.status().reachable;
        let is_heard =
            |member: &&ValidatorId| **member == self.context.me || reachable.contains(member);
        committee.members().iter().filter(is_heard).count() >= committee.quorum()
    }

    /// It sends nothing while no relay reports to it.
    async fn share(self: Arc<Self>) {
        let Context { host, me, .. } = &*self.context;
        loop {
            host.sleep(self.period / SUMS_PER_PERIOD).await;
            let rounds = self.rounds_in_touch.load(Relaxed).saturating_add(1);
            self.rounds_in_touch.store(if self.hears_a_quorum() { rounds } else { 0 }, Relaxed);
            let now = self.context.now();
            // By then the relays of a silent member have reported to others.
            self.sums.lock().retain(|_, (heard, _)| now <= *heard + self.period);
            let Some(own) = self.sum_own() else { continue };
            self.hear_sum(*me, &own);
            let mut members = self.context.committee().members().to_vec();
            members.retain(|member| member != me);
            self.context.send(&members, &PeerMessage::Usage(own));
        }
    }

    /// A report counts until the next is overdue by a whole period.
    fn sum_own(&self) -> Option<UsageTotals> {
        let now = self.context.now();
        let mut reports = self.reports.lock();
        reports.retain(|_, (heard, _)| now <= *heard + 2 * self.period);
        let mut sum = UsageTotals::default();
        reports.values().for_each(|(_, report)| sum.add(&UsageTotals::of(report)));
        (!reports.is_empty()).then_some(sum)
    }
}

impl UsageTotals {
    fn of(UsageReport { traffic, users }: &UsageReport) -> Self {
        let counted = |&(country, count): &(_, u32)| (country, count.min(MAX_USERS).into());
        Self {
            traffic_bps: MAX_TRAFFIC.min(*traffic),
            relays_with_users: (traffic.0 > 0).into(),
            users: users.iter().map(counted).collect(),
        }
    }

    fn add(&mut self, other: &Self) {
        self.traffic_bps = self.traffic_bps.saturating_add(other.traffic_bps);
        self.relays_with_users = self.relays_with_users.saturating_add(other.relays_with_users);
        for (country, count) in other.users.iter().filter(|(country, _)| country.is_valid()) {
            let total = self.users.entry(*country).or_default();
            *total = total.saturating_add(*count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lying_report_counts_for_no_more_than_one_relay_and_puts_no_text_in_a_page() {
        let iran = Country::parse("IR").unwrap();
        let markup = borsh::from_slice(b"<\"").unwrap();
        let users = vec![(iran, u32::MAX), (iran, u32::MAX), (markup, 8)];
        let mut sum = UsageTotals::default();
        sum.add(&UsageTotals::of(&UsageReport { traffic: Rate(u64::MAX), users }));
        let users = [(iran, MAX_USERS.into())].into();
        assert_eq!(sum, UsageTotals { traffic_bps: MAX_TRAFFIC, relays_with_users: 1, users });
    }
}
