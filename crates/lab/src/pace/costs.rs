//! What each kind of work costs the ledger's thread. The ledger has no clock, so it is given one kind at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use tollgate_protocol::{Body, Checked, Verified};

use crate::measures::quantile;
use crate::report::Measures;

/// For each kind, the microseconds that an item took in each sample.
#[derive(Default)]
pub struct Costs(BTreeMap<&'static str, Vec<f64>>);

impl Costs {
    pub fn add(&mut self, kind: &'static str, transactions: &[Verified<Checked>], took: Duration) {
        let items: usize = transactions.iter().map(|checked| items(checked).1).sum();
        if items > 0 {
            self.0.entry(kind).or_default().push(took.as_secs_f64() * 1e6 / items as f64);
        }
    }

    pub fn report(&self, measures: &mut Measures) {
        for (kind, samples) in &self.0 {
            measures.set(&format!("us_per_{kind}"), quantile(samples, 0.5));
        }
    }
}

pub fn by_kind(
    transactions: Vec<Verified<Checked>>,
) -> BTreeMap<&'static str, Vec<Verified<Checked>>> {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for checked in transactions {
        kinds.entry(items(&checked).0).or_default().push(checked);
    }
    kinds
}

/// What a transaction holds, and how many. A receipt's cost includes its share of the closes.
pub fn items(checked: &Checked) -> (&'static str, usize) {
    match &checked.body {
        Ok(Body::Claims { receipts, .. }) => (RECEIPT, receipts.len()),
        Ok(Body::Pay { .. }) => ("payment", 1),
        Ok(Body::Account { .. }) => ("withdrawal", 1),
        Ok(Body::Reports { reports, .. }) => ("probe", reports.reports.len()),
        Ok(Body::Query(_)) => ("read", 1),
        _ => ("other", 0),
    }
}

/// The kind that claims hold.
pub const RECEIPT: &str = "receipt";
