//! Makes a monthly quota last until the held pay has been paid, since a relay that rests gets no score.
//!
//! While it is *paying off*, a relay tells clients that it is draining, so those with another relay move there.
//! It still serves probes, and slowly serves users who stay.
//!
//! Probes' handshakes alone would take over a tenth of a small quota. Such a relay is *probed on demand*: it claims a
//! speed only while its spare cap does not cover what it is owed.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use tollgate_protocol::{ByteCount, Rate};

use crate::config::probe_rate_at;
use crate::overview::Sources;
use crate::schedule::Limits;
use crate::status::{self, Status};

const TICK: Duration = Duration::from_secs(1);

/// Has the relay pay off whenever the rest of the quota is needed to stay measured until the relay is paid.
pub(crate) async fn pace(relay: Arc<Sources>, status: watch::Sender<Status>) {
    loop {
        let config = relay.config.borrow().clone();
        let is_sparing =
            relay.scheduler.is_paying_off() || status.borrow().claim_on_demand.is_some();
        if config.quota().is_none() && !is_sparing {
            sleep(TICK).await;
            continue;
        }
        relay.earnings.count_carried();
        let (statement, row, used) = relay.sessions.with(|sessions| {
            let accounts = relay.earnings.accounts.lock();
            let row = accounts.epochs().iter().rev().find_map(|record| record.payout);
            (accounts.statement(&sessions.claims), row, accounts.carried_this_month())
        });
        let unpaid = statement.unsaved_bytes + statement.settling_bytes + statement.held_bytes;
        let spare_cap = row.map_or(ByteCount::ZERO, |row| row.spare_cap_bytes);
        let on_demand = relay.claim_on_demand();
        let claim = on_demand.map(|claim| if unpaid < spare_cap { Rate::ZERO } else { claim });
        status::change(&status, |status| status.claim_on_demand = claim);

        let params = relay.uplink.network().params();
        let rate =
            row.and_then(|row| row.capacity_bps).or(on_demand).unwrap_or(*relay.claim.borrow());
        let probes =
            on_demand.map_or(config.probe_rate(params), |claim| probe_rate_at(claim, params));
        let needed = reserve(unpaid.saturating_sub(spare_cap), rate, probes);
        let left = config.quota().map(|quota| quota.saturating_sub(used));
        relay.scheduler.change_limits(|limits| {
            let was_short = limits.paying_off.is_some();
            let is_short = left.is_some_and(|left| is_short(left, needed, limits.limit, was_short));
            limits.paying_off = is_short.then_some(rate);
        });
        sleep(TICK).await;
    }
}

/// The quota that it takes to pay off what no cap has covered, at this `rate`, while `probes` take so much.
///
/// It is 3/2 of what slowed users and probes take meanwhile, and at least 1/4 of what is paid off. If that
/// would be more than is paid off, no reserve is worth its price, and the least is kept.
fn reserve(uncovered: ByteCount, rate: Rate, probes: Rate) -> ByteCount {
    let taken = Limits::users_while_paying_off(rate).saturating_add(probes);
    let share = 1.5 * taken.0 as f64 / rate.0.max(1) as f64;
    let share = if share > 1.0 { 0.25 } else { share.max(0.25) };
    ByteCount((uncovered.0 as f64 * share) as u64)
}

/// Whether only just what is `needed` is `left`, besides 2 ticks at the `limit`. If it `was_short`, it waits for
/// twice as much, so that users are not called back and sent away in each epoch.
fn is_short(left: ByteCount, needed: ByteCount, limit: Rate, was_short: bool) -> bool {
    let left = left.saturating_sub(limit.over_ms(2 * TICK.as_millis() as u64));
    left <= if was_short { needed.saturating_add(needed) } else { needed }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Params;

    use super::*;
    use crate::Config;

    /// A month, by the second, of a relay whose users take all that they can. It returns the percentages of
    /// the quota that are paid, left held, and carried at full speed.
    fn month(quota_gb: u64, claim_mbps: f64, have_other_relays: bool) -> [u64; 3] {
        let config = Config { monthly_quota_gb: Some(quota_gb), claim_mbps, ..Config::default() };
        let quota = config.quota().unwrap().0;
        let rate = config.claim_within_quota(&Params::for_epoch_ms(600_000));
        let cap = rate.over_ms(1_000).0;
        let (mut used, mut held, mut paid, mut at_full_speed) = (0, 0, 0, 0);
        let mut was_short = false;
        while used < quota {
            let mut carried = config.limit().over_ms(1_000).0;
            let needed = reserve(ByteCount(held), rate, Rate(rate.0 / 100));
            was_short = is_short(ByteCount(quota - used), needed, config.limit(), was_short);
            if !was_short {
                at_full_speed += carried;
            } else if have_other_relays {
                carried = 0;
            } else {
                carried = cap / Limits::PAYING_OFF_DIVISOR;
            }
            used += carried + cap / 100;
            paid += cap.min(held + carried);
            held = (held + carried).saturating_sub(cap);
        }
        [paid, held, at_full_speed].map(|bytes| bytes * 100 / quota)
    }

    #[test]
    fn however_fast_the_link_a_quota_lasts_until_it_has_been_paid() {
        for (quota_gb, claim_mbps) in [(2, 400.0), (100, 1000.0), (500, 50.0), (5000, 50.0)] {
            let [paid, held, at_full_speed] = month(quota_gb, claim_mbps, false);
            assert!(paid >= 98 && held == 0, "{paid}% of {quota_gb} GB is paid, and {held}% held");
            assert!(at_full_speed >= 75);
        }
    }

    /// Open: see `journal/bugs/bug-n142-quota-is-never-paid.md`.
    #[test]
    #[should_panic(expected = "users are slowed after")]
    fn users_with_no_other_relay_get_the_full_speed_for_nine_tenths_of_a_quota() {
        let [_, _, at_full_speed] = month(100, 1000.0, false);
        assert!(at_full_speed >= 86, "past today's bound: {at_full_speed}%");
        assert!(at_full_speed >= 90, "users are slowed after {at_full_speed}% of the quota");
    }

    #[test]
    fn users_get_the_full_speed_for_all_of_a_quota_that_probes_leave() {
        let [paid, held, at_full_speed] = month(100, 1000.0, true);
        assert!(paid >= 98 && held == 0, "{paid}% is paid, and {held}% held");
        assert!(at_full_speed >= 98, "users are slowed after {at_full_speed}% of the quota");
    }

    #[test]
    fn a_tiny_quota_lasts_until_it_has_been_paid_though_probes_handshakes_take_much_of_it() {
        let params = Params::for_epoch_ms(600_000);
        let uncovered = ByteCount(500_000_000);
        for quota_gb in [1, 2, 5, 20] {
            let config =
                Config { monthly_quota_gb: Some(quota_gb), claim_mbps: 50.0, ..Config::default() };
            let claim = config.claim_within_quota(&params);
            for score in [claim, Rate(claim.0 / 2)] {
                let epochs = uncovered.0.div_ceil(score.over_ms(params.epoch_ms).0);
                // Users keep 5 kbps at any score. Nine probes' handshakes were measured at 250 kB.
                let payload = Rate((score.0 / 8).max(5_000) + claim.0 / 100);
                let taken = epochs * (payload.over_ms(params.epoch_ms).0 + 250_000);
                let kept = reserve(uncovered, score, config.probe_rate(&params));
                assert!(
                    kept.0 >= taken,
                    "{quota_gb} GB at {score}: {kept} is kept, and {taken} B needed"
                );
            }
        }
    }
}
