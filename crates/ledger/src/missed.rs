//! The hours of outages that made no cap for a relay, since its score was withheld.
//!
//! Nobody is measured during an outage: every relay's cap for it comes from a score that is made afterwards. From
//! version 3, a relay that was on the long epoch's roster and got no score has `cap_epochs` more epochs to get one.
//! An epoch's usual length is never made up for, so a relay gains nothing by hiding from its probers.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Epoch, Measurement, Params, RelayId};

use crate::clock::Span;

/// See the module.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct MissedOutages(Vec<Outage>);

state! {
    struct Outage {
        epoch: Epoch,
        /// What it added to that epoch's length.
        extra_ms: u64,
        /// Those on that epoch's roster that have had no score since.
        relays: BTreeSet<RelayId>,
    }
}

impl MissedOutages {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Ends an epoch with these rows. Returns the milliseconds of earlier outages that each of its scores covers.
    pub fn settle(
        &mut self,
        params: &Params,
        span: Span,
        rows: &[Measurement],
    ) -> BTreeMap<RelayId, u64> {
        let is_scored = |relay: &RelayId| {
            let place = rows.binary_search_by_key(relay, |row| row.relay);
            place.is_ok_and(|place| rows[place].capacity_bps.is_some())
        };
        let mut covered = BTreeMap::new();
        for outage in &mut self.0 {
            for relay in outage.relays.extract_if(.., is_scored) {
                *covered.entry(relay).or_default() += outage.extra_ms;
            }
        }
        let extra_ms = span.length_ms().saturating_sub(params.epoch_ms);
        if extra_ms > 0 {
            let withheld = rows.iter().filter(|row| row.capacity_bps.is_none());
            let relays = withheld.map(|row| row.relay).collect();
            self.0.push(Outage { epoch: span.epoch, extra_ms, relays });
        }
        self.0.retain(|outage| {
            !outage.relays.is_empty() && outage.epoch.plus(params.cap_epochs) > span.epoch
        });
        covered
    }
}
