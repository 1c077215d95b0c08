//! How much the network is used just now, by its relays' word.
//!
//! Receipts reach the ledger mostly at an epoch's end, which is too late to notice a blackout. So each relay reports to
//! one validator, and validators exchange only their sums. Nothing here is on the log, or changes pay or the directory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::Serialize;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Country, Rate, RelayId, Signed, UsageReport, ValidatorId, Version, codec};

use crate::context::Context;
use crate::sync::peers::Peers;
use crate::wire::message::Fetch;

/// No relay's report counts for more than these.
const MAX_TRAFFIC: Rate = Rate::mbps(10_000);
const MAX_USERS: u32 = 1 << 16;
/// Peers are asked for their sums this many times in a report's period.
const FETCHES_PER_PERIOD: u32 = 3;

pub struct Usage {
    context: Arc<Context>,
    period: Duration,
    /// Each with the time when it came.
    reports: Mutex<BTreeMap<RelayId, (Duration, UsageReport)>>,
    /// Of each member's reports, this validator's among them.
    sums: Mutex<BTreeMap<ValidatorId, (Duration, UsageTotals)>>,
}

/// The sum of some relays' reports.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct UsageTotals {
    pub traffic_bps: Rate,
    pub relays_with_users: u64,
    /// A user counts once at each relay that she dials.
    pub users: BTreeMap<Country, u64>,
}

impl Usage {
    pub fn start(context: Arc<Context>, peers: Arc<Peers>) -> Arc<Self> {
        let period = Duration::from_millis(UsageReport::period_ms(context.network.params()));
        let this =
            Arc::new(Self { context, period, reports: Mutex::default(), sums: Mutex::default() });
        this.context.spawn(this.clone().gather(peers));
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

    /// Answers [`Fetch::Usage`].
    pub fn serve(&self) -> Vec<u8> {
        let own = self.sums.lock().get(&self.context.me).map(|(_, own)| own.clone());
        codec::encode(&own.unwrap_or_default())
    }

    /// Those of the whole network.
    pub fn totals(&self) -> UsageTotals {
        let mut totals = UsageTotals::default();
        self.sums.lock().values().for_each(|(_, sum)| totals.add(sum));
        totals
    }

    async fn gather(self: Arc<Self>, peers: Arc<Peers>) {
        let Context { host, me, progress, .. } = &*self.context;
        progress.until(|progress| progress.tip.version >= Version::FOURTH).await;
        let pause = self.period / FETCHES_PER_PERIOD;
        loop {
            let own = self.sum_own();
            self.sums.lock().insert(*me, (self.context.now(), own));
            let mut members = self.context.committee().members().to_vec();
            members.retain(|member| member != me);
            let fetch = async |member| {
                let answer = peers.ask(member, Fetch::Usage).await?;
                let sum = codec::decode(&answer, MAX_SUM_BYTES).ok()?;
                self.sums.lock().insert(member, (self.context.now(), sum))
            };
            let round = host.within(pause, join_all(members.into_iter().map(fetch)));
            futures::join!(round, host.sleep(pause));
            // By then the relays of a silent member have reported to others.
            let now = self.context.now();
            self.sums.lock().retain(|_, (heard, _)| now <= *heard + self.period);
        }
    }

    /// A report counts until the next is overdue by a whole period.
    fn sum_own(&self) -> UsageTotals {
        let now = self.context.now();
        let mut reports = self.reports.lock();
        reports.retain(|_, (heard, _)| now <= *heard + 2 * self.period);
        let mut sum = UsageTotals::default();
        reports.values().for_each(|(_, report)| sum.add(&UsageTotals::of(report)));
        sum
    }
}

/// Room for every pair of letters.
const MAX_SUM_BYTES: usize = 8 << 10;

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
