//! The checks, one file for each promise. Sums are kept in 128 bits, so that a wrong figure is
//! reported and never wraps.

mod accounts;
mod caps;
mod conservation;
mod finality;
mod partition;
mod payouts;
mod receipts;
mod refunds;
mod scores;
mod stake;

use std::collections::BTreeMap;
use std::fmt::Arguments;

use tollgate_protocol::Network;

use crate::history::History;
use crate::{Breach, Violation};

pub(crate) fn check(history: &History, network: &Network) -> Vec<Violation> {
    let mut findings = Findings::default();
    receipts::check(history, network.params(), &mut findings);
    payouts::check(history, &mut findings);
    refunds::check(history, network.params(), &mut findings);
    finality::check(history, network.params(), &mut findings);
    scores::check(history, network, &mut findings);
    caps::check(history, network.params(), &mut findings);
    partition::check(history, &mut findings);
    conservation::check(history, network, &mut findings);
    accounts::check(history, network.params(), &mut findings);
    stake::check(history, &mut findings);
    findings.into_violations()
}

/// One bug can break a promise a million times, so only the first few of a kind are spelled out.
#[derive(Default)]
struct Findings {
    counts: BTreeMap<Breach, usize>,
    violations: Vec<Violation>,
}

impl Findings {
    const SPELLED_OUT: usize = 10;

    fn add(&mut self, breach: Breach, detail: Arguments) {
        let count = self.counts.entry(breach).or_default();
        *count += 1;
        if *count <= Self::SPELLED_OUT {
            self.violations.push(Violation { breach, detail: detail.to_string() });
        }
    }

    fn into_violations(mut self) -> Vec<Violation> {
        for (breach, count) in self.counts {
            if count > Self::SPELLED_OUT {
                let detail = format!("and {} more", count - Self::SPELLED_OUT);
                self.violations.push(Violation { breach, detail });
            }
        }
        self.violations.sort_by_key(|violation| violation.breach);
        self.violations
    }
}
