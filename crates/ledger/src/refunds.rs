//! Refunds to probers that the fees could not cover. Later fees make them up, before any prober is paid.

use std::collections::BTreeMap;

use tollgate_protocol::{Amount, ProberId};

state! {
    /// What each prober is short of. It is a claim on future fees, and so no part of the supply.
    #[derive(Default)]
    pub struct Refunds(BTreeMap<ProberId, Amount>);
}

impl Refunds {
    /// Takes from `fees` as much as they have of what is `due`, and notes the rest.
    pub fn take(&mut self, fees: &mut Amount, prober: ProberId, due: Amount) -> Amount {
        let taken = due.min(*fees);
        *fees -= taken;
        if taken < due {
            let short = self.0.entry(prober).or_default();
            *short = short.saturating_add(due - taken);
        }
        taken
    }

    /// Strikes off as much as `spare` covers, in order of prober, and returns who is to get it.
    pub fn repay(&mut self, mut spare: Amount) -> Vec<(ProberId, Amount)> {
        let mut repaid = Vec::new();
        self.0.retain(|&prober, short| {
            let part = spare.min(*short);
            spare -= part;
            *short -= part;
            repaid.extend((part > Amount::ZERO).then_some((prober, part)));
            *short > Amount::ZERO
        });
        repaid
    }
}
