//! A relay is paid what it is owed as far as its caps go: no further, and no less.
//!
//! A score gives a cap of itself times its epoch's length, and unused cap keeps for `cap_epochs`.
//! Whether an epoch with no score ages it depends on the relay's stake, so each bound takes the
//! reading that is kinder to the ledger. Pay is never burned. Under version 3 it may be, after it has waited
//! `hold_epochs`, not counting epochs in which a relay that meant to stay had no score.

use std::collections::{HashMap, VecDeque};

use tollgate_protocol::{ByteCount, Params, Payout, RelayId, Role, Version};

use super::Violations;
use crate::Breach;
use crate::history::History;

pub(super) fn check(history: &History, params: &Params, violations: &mut Violations) {
    let mut relays = HashMap::<RelayId, RelayCaps>::new();
    for (summary, rows) in history.paid_epochs() {
        let epoch = summary.epoch;
        let length_ms = summary.end_ms.ms_since(summary.start_ms);
        for &Payout { relay, capacity_bps, paid_bytes, held_bytes, burned_bytes, .. } in rows {
            let caps = relays.entry(relay).or_default();
            let cap =
                u128::from(capacity_bps.unwrap_or_default().0) * u128::from(length_ms) / 8_000;
            caps.scored_epochs += u64::from(capacity_bps.is_some());
            let paid = u128::from(paid_bytes.0);
            let most = caps.at_most.spend(caps.scored_epochs, params.cap_epochs, cap, paid);
            let least = caps.at_least.spend(epoch.0, params.cap_epochs, cap, paid);
            let honest = !history.dishonest.contains(&relay.key());
            if paid > most {
                let detail =
                    format_args!("epoch {epoch}: {relay:.12} was paid {paid} on a cap of {most}");
                violations.add(Breach::OverCap, detail);
            }
            if honest && paid < least && held_bytes.max(burned_bytes) > ByteCount::ZERO {
                let detail = format_args!(
                    "epoch {epoch}: {relay:.12} had a cap of {least}, was paid {paid}, and is owed more"
                );
                violations.add(Breach::Underpayment, detail);
            }
            let leaving = history.unbonded.contains(&(relay.account(), Role::Relay));
            caps.waited_epochs += u64::from(capacity_bps.is_some() || leaving);
            let is_early = honest && caps.waited_epochs < params.hold_epochs;
            if burned_bytes > ByteCount::ZERO && (summary.version >= Version::FOURTH || is_early) {
                let waited = caps.waited_epochs;
                let detail = format_args!(
                    "epoch {epoch}: {relay:.12} had {burned_bytes} burned after {waited} epochs"
                );
                violations.add(Breach::Underpayment, detail);
            }
            if held_bytes == ByteCount::ZERO {
                caps.waited_epochs = 0;
            }
        }
    }
}

#[derive(Default)]
struct RelayCaps {
    scored_epochs: u64,
    /// How long it has had pay held without a break.
    waited_epochs: u64,
    /// Its cap if only scored epochs age it.
    at_most: Caps,
    /// Its cap if every epoch does.
    at_least: Caps,
}

/// Unused bytes of cap, oldest first, each with when it was given.
#[derive(Default)]
struct Caps(VecDeque<(u64, u128)>);

impl Caps {
    /// Adds a cap and takes a payment from the oldest. Returns what there was to pay from.
    fn spend(&mut self, now: u64, keeps: u64, cap: u128, mut paid: u128) -> u128 {
        self.0.push_back((now, cap));
        self.0.retain(|&(given, left)| left > 0 && now - given <= keeps);
        let had = self.0.iter().map(|(_, left)| left).sum();
        for (_, left) in &mut self.0 {
            let taken = paid.min(*left);
            *left -= taken;
            paid -= taken;
        }
        had
    }
}
