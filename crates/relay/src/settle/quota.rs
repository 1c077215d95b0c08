//! Makes a monthly quota last until the held pay has been paid, since a relay that rests gets no score.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tollgate_protocol::{ByteCount, Rate};

use crate::overview::Sources;
use crate::schedule::Limits;

const TICK: Duration = Duration::from_secs(1);

/// Slows users down whenever the rest of the quota is needed to stay measured until the relay is paid.
pub(crate) async fn pace(quota: ByteCount, relay: Arc<Sources>) {
    loop {
        relay.earnings.count_carried();
        let (statement, row, used) = relay.sessions.with(|sessions| {
            let accounts = relay.earnings.accounts.lock();
            let row = accounts.epochs().back().and_then(|record| record.payout);
            (accounts.statement(&sessions.claims), row, accounts.carried_this_month())
        });
        let unpaid = statement.unsaved_bytes + statement.settling_bytes + statement.held_bytes;
        let uncovered =
            unpaid.saturating_sub(row.map_or(ByteCount::ZERO, |row| row.spare_cap_bytes));
        let rate = row.and_then(|row| row.capacity_bps).unwrap_or(*relay.claim.borrow());
        relay.scheduler.change_limits(|limits| {
            let is_short = is_short(quota.saturating_sub(used), uncovered, limits.limit);
            limits.paying_off = is_short.then_some(rate);
        });
        sleep(TICK).await;
    }
}

/// Whether only just enough is `left` to pay off what no cap has covered. Slowed users and probes take
/// under 1/6 as much as is paid off meanwhile. The rest of 1/4 is slack, as are 2 ticks at the `limit`.
fn is_short(left: ByteCount, uncovered: ByteCount, limit: Rate) -> bool {
    let left = left.saturating_sub(limit.over_ms(2 * TICK.as_millis() as u64));
    left.0 <= 2 * (uncovered.0 / Limits::PAYING_OFF_DIVISOR)
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Params;

    use super::*;
    use crate::Config;

    /// A month, by the second, of a relay whose users take all that they can. It returns the percentages of
    /// the quota that are paid, left held, and carried before users are first slowed.
    fn month(quota_gb: u64, claim_mbps: f64) -> [u64; 3] {
        let config = Config { monthly_quota_gb: Some(quota_gb), claim_mbps, ..Config::default() };
        let quota = config.quota().unwrap().0;
        let cap = config.claim_within_quota(&Params::for_epoch_ms(600_000)).over_ms(1_000).0;
        let (mut used, mut held, mut paid, mut at_full_speed) = (0, 0, 0, None);
        while used < quota {
            let mut carried = config.limit().over_ms(1_000).0;
            if is_short(ByteCount(quota - used), ByteCount(held), config.limit()) {
                at_full_speed.get_or_insert(used);
                carried = cap / Limits::PAYING_OFF_DIVISOR;
            }
            used += carried + cap / 100;
            paid += cap.min(held + carried);
            held = (held + carried).saturating_sub(cap);
        }
        [paid, held, at_full_speed.unwrap_or(used)].map(|bytes| bytes * 100 / quota)
    }

    #[test]
    fn however_fast_the_link_a_quota_lasts_until_it_has_been_paid() {
        for (quota_gb, claim_mbps) in [(2, 400.0), (100, 1000.0), (500, 50.0), (5000, 50.0)] {
            let [paid, held, at_full_speed] = month(quota_gb, claim_mbps);
            assert!(paid >= 98 && held == 0, "{paid}% of {quota_gb} GB is paid, and {held}% held");
            assert!(at_full_speed >= 75);
        }
    }

    // An open bug: journal/bug-n142-quota-is-never-paid.md.
    #[test]
    #[should_panic(expected = "users are slowed after")]
    fn users_get_the_full_speed_for_all_of_a_quota_that_probes_leave() {
        let [_, _, at_full_speed] = month(100, 1000.0);
        assert!(at_full_speed >= 90, "users are slowed after {at_full_speed}% of the quota");
    }
}
