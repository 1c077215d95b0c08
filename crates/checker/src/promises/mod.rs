//! The checks, one file for each promise. Sums are kept in 128 bits, so that a wrong figure is
//! reported and never wraps.

mod accounts;
mod caps;
pub(crate) mod census;
mod closing;
mod conservation;
mod eras;
mod finality;
mod gifts;
pub(crate) mod locks;
mod partition;
mod payouts;
mod probes;
pub(crate) mod purses;
mod receipts;
mod refunds;
mod scores;
mod stake;
mod totals;

use std::collections::BTreeMap;
use std::fmt::Arguments;

use tollgate_protocol::Network;

use self::closing::Closings;
use crate::history::History;
use crate::{Breach, Violation};

/// How far hosts' clocks may differ.
const SKEW_MS: u64 = 250;

pub(crate) fn check(history: &History, network: &Network) -> Vec<Violation> {
    let mut violations = Violations::default();
    let unacknowledged = payouts::check(history, &mut violations);
    let closings = Closings { history, params: network.params(), unacknowledged };
    receipts::check(history, &closings, &mut violations);
    refunds::check(history, &closings, &mut violations);
    finality::check(history, network.params(), &mut violations);
    eras::check(history, network, &mut violations);
    totals::check(history, network.params(), &mut violations);
    scores::check(history, network, &mut violations);
    census::check(history, network.params(), &mut violations);
    probes::check(history, network, &mut violations);
    caps::check(history, network.params(), &mut violations);
    partition::check(history, &mut violations);
    conservation::check(history, network, &mut violations);
    locks::check(history, network.params(), &mut violations);
    purses::check(history, network.params(), &mut violations);
    accounts::check(history, network.params(), &mut violations);
    gifts::check(history, &mut violations);
    stake::check(history, &mut violations);
    violations.into_list()
}

/// One bug can break a promise a million times, so only the first few of a kind are spelled out.
#[derive(Default)]
struct Violations {
    counts: BTreeMap<Breach, usize>,
    spelled_out: Vec<Violation>,
}

impl Violations {
    const SPELLED_OUT: usize = 10;

    fn add(&mut self, breach: Breach, detail: Arguments) {
        let count = self.counts.entry(breach).or_default();
        *count += 1;
        if *count <= Self::SPELLED_OUT {
            self.spelled_out.push(Violation { breach, detail: detail.to_string() });
        }
    }

    fn into_list(mut self) -> Vec<Violation> {
        for (breach, count) in self.counts {
            if count > Self::SPELLED_OUT {
                let detail = format!("and {} more", count - Self::SPELLED_OUT);
                self.spelled_out.push(Violation { breach, detail });
            }
        }
        self.spelled_out.sort_by_key(|violation| violation.breach);
        self.spelled_out
    }
}
