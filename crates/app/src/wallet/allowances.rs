//! `tollgate wallet allowances`, and how commands speak of an allowance.

use std::time::Duration;

use anyhow::{bail, ensure};
use tollgate_platform::clock;
use tollgate_protocol::{Allowance, AllowanceTerms, Amount};
use tollgate_wallet::{
    AllowanceState, CampaignError, Collected, HeldAllowance, describe_period, periods_within,
};

use super::commands::{Session, WAITING};
use crate::owner::{Reply, Request};

impl Session {
    pub async fn allowances(&self) -> anyhow::Result<()> {
        let done = self.collect_allowances().await?;
        let mut lines = describe_all(&done);
        if done.collected > Amount::ZERO {
            lines.insert(0, format!("Collected {}.", done.collected));
        } else if lines.is_empty() {
            lines.push("This account has no allowance. Those that it gives are in `tollgate wallet gifts list`.".into());
        }
        self.output.show(&done, lines.join("\n"))
    }

    pub async fn collect_allowances(&self) -> anyhow::Result<Collected> {
        let Reply::Allowances(done) = self.ask(WAITING, Request::CollectAllowances).await? else {
            bail!(Reply::WRONG)
        };
        Ok(done)
    }
}

/// The terms for gifts of this amount, if they are to renew.
pub fn terms(
    amount: Amount,
    every: Option<Duration>,
    cap: Option<Amount>,
) -> anyhow::Result<Option<AllowanceTerms>> {
    let bad = |why: &str| CampaignError::BadOrder(why.into());
    ensure!(every.is_some() || cap.is_none(), bad("only gifts that renew can have a cap"));
    ensure!(cap.is_none_or(|cap| cap >= amount), bad("the cap is less than one period's credit"));
    Ok(every.map(|every| AllowanceTerms {
        every_ms: every.as_millis().try_into().unwrap_or(u64::MAX),
        max_periods: cap.map(|cap| periods_within(cap, amount)),
    }))
}

/// A line for each, and one for those that wait for room.
pub fn describe_all(done: &Collected) -> Vec<String> {
    let mut lines = Vec::from_iter(done.allowances.iter().map(describe));
    if done.postponed > 0 {
        lines.push(format!(
            "An account holds at most {} allowances, so {} more will renew only once one of these has ended or reached \
             its cap. Keep their links: after a restore, they must be redeemed again.",
            Allowance::MAX_HELD,
            done.postponed
        ));
    }
    lines
}

/// One sentence or two, for its holder.
pub fn describe(allowance: &HeldAllowance) -> String {
    let what = format!(
        "An allowance of {} every {}",
        allowance.amount,
        describe_period(allowance.every_ms)
    );
    let due = allowance.next_ms.unwrap_or_default();
    let wait_ms = due.ms_since(clock::now());
    match allowance.state {
        AllowanceState::Running if wait_ms == 0 => format!("{what} is due now."),
        AllowanceState::Running => {
            let unit_ms = [86_400_000, 3_600_000, 60_000].into_iter().find(|it| wait_ms >= 2 * it);
            let wait = describe_period(wait_ms.next_multiple_of(unit_ms.unwrap_or(1_000)));
            format!("{what} is next due at {}, in {wait}.", due.utc())
        }
        AllowanceState::Unfunded => format!("{what} is due, but its giver's account is short."),
        AllowanceState::Capped => format!("{what} has reached its giver's cap."),
        AllowanceState::Revoked => format!("{what} was ended by its giver."),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_is_said_in_a_unit_that_cannot_be_misread_and_can_be_typed_again() {
        let ms = |text| humantime::parse_duration(text).unwrap().as_millis() as u64;
        let periods =
            [("1M", "1month"), ("3M", "3months"), ("1m", "1min"), ("1year", "1y"), ("30d", "30d")];
        for (typed, said) in periods {
            assert_eq!(describe_period(ms(typed)), said);
            assert_eq!(ms(said), ms(typed));
        }
    }
}
