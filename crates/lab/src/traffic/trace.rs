//! A trace: how much of each kind of work came to a real network's validators, through one epoch.
//!
//! Its file is CSV, under a first line of JSON that gives the network's size. Rows may overlap, and a time
//! beyond the epoch's length counts from its start again.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::{Index, IndexMut, Range};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tollgate_protocol::{Action, Purchase, Transaction};

const COLUMNS: &str = "from_ms,to_ms,claims,receipts,closes,openings,renewals,passes,notes_spent,\
                       withdrawals,notes_issued,reports,probes,reads";

/// What a trace counts, in the order of its columns.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    Claims,
    Receipts,
    Closes,
    Openings,
    Renewals,
    Passes,
    NotesSpent,
    Withdrawals,
    NotesIssued,
    Reports,
    Probes,
    Reads,
}

/// A number for each kind of [`Work`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Counts([f64; 12]);

/// The network that was recorded.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub relays: usize,
    pub epoch_ms: u64,
}

#[derive(Clone, Debug)]
pub struct Trace {
    pub source: Source,
    /// For each [`Self::SLOT_MS`] of the epoch.
    slots: Vec<Counts>,
}

impl Trace {
    /// Its resolution.
    pub const SLOT_MS: u64 = 25;

    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let mut lines = text.lines();
        let source = lines.next().and_then(|line| line.strip_prefix("# "));
        let source: Source = serde_json::from_str(source.unwrap_or_default())
            .context("its first line does not give the network's size")?;
        ensure!(source.relays > 0, "its network has no relays");
        ensure!(
            (4_000..=3_600_000).contains(&source.epoch_ms) && source.epoch_ms.is_multiple_of(1_000),
            "its epoch must last a whole number of seconds, from 4 to 3600"
        );
        ensure!(lines.next() == Some(COLUMNS), "its second line must be {COLUMNS}");
        let slots = vec![Counts::default(); (source.epoch_ms / Self::SLOT_MS) as usize];
        let mut trace = Self { source, slots };
        for (line, number) in lines.zip(3..) {
            trace.add_row(line).with_context(|| format!("line {number} is wrong"))?;
        }
        Ok(trace)
    }

    /// The work in a span of whole slots, in milliseconds since the start of any epoch.
    pub fn between(&self, span: Range<u64>) -> Counts {
        let mut sum = Counts::default();
        for slot in span.start / Self::SLOT_MS..span.end / Self::SLOT_MS {
            sum.add(&self.slots[slot as usize % self.slots.len()], 1.0);
        }
        sum
    }

    /// Its file, with a row for each second, and for each 100 ms around the epoch's end.
    pub fn to_csv(&self) -> String {
        let mut rows = BTreeMap::new();
        for ms in (0..self.source.epoch_ms).step_by(100) {
            let is_near_end = ms < 2_000 || ms + 6_000 >= self.source.epoch_ms;
            let from = if is_near_end { ms } else { ms / 1_000 * 1_000 };
            rows.insert(from, ms + 100);
        }
        let rows = rows.into_iter().map(|(from, to)| self.between(from..to).to_row(from..to));
        self.source.to_header() + &String::from_iter(rows)
    }

    fn add_row(&mut self, line: &str) -> anyhow::Result<()> {
        let cells = line.split(',').map(str::parse).collect::<Result<Vec<u32>, _>>()?;
        let Ok([from, to, counts @ ..]) = <[u32; 14]>::try_from(cells) else {
            bail!("it must have 14 numbers");
        };
        let [from, to] = [from, to].map(u64::from);
        ensure!(from < to && to - from <= self.source.epoch_ms, "its span is empty or too long");
        let counts = Counts(counts.map(f64::from));
        let slot_count = self.slots.len();
        for slot in from / Self::SLOT_MS..to.div_ceil(Self::SLOT_MS) {
            let overlap = to.min((slot + 1) * Self::SLOT_MS) - from.max(slot * Self::SLOT_MS);
            self.slots[slot as usize % slot_count]
                .add(&counts, overlap as f64 / (to - from) as f64);
        }
        Ok(())
    }
}

impl Source {
    /// The first two lines of a trace's file.
    pub fn to_header(self) -> String {
        format!("# {}\n{COLUMNS}\n", serde_json::json!(self))
    }
}

impl Counts {
    pub fn of(transactions: &[Transaction]) -> Self {
        let mut counts = Self::default();
        let mut count = |work, items: usize| counts[work] += items as f64;
        for transaction in transactions {
            match transaction {
                Transaction::Claims(claims) => {
                    count(Work::Claims, 1);
                    count(Work::Receipts, claims.unverified().receipts.len());
                    count(Work::Closes, claims.unverified().close.len());
                }
                Transaction::Pay(pay) => {
                    let work = match pay.unverified().purchase {
                        Purchase::Channel { .. } => Work::Openings,
                        Purchase::Renewal { .. } => Work::Renewals,
                        Purchase::Pass | Purchase::DatedPass => Work::Passes,
                    };
                    count(work, 1);
                    count(Work::NotesSpent, pay.unverified().notes.len());
                }
                Transaction::Account(order) => {
                    if let Action::Withdraw(withdrawal) = &order.unverified().action {
                        count(Work::Withdrawals, 1);
                        count(Work::NotesIssued, withdrawal.notes.len());
                    }
                }
                Transaction::Reports(reports) => {
                    count(Work::Reports, 1);
                    count(Work::Probes, reports.unverified().reports.len());
                }
                Transaction::Query { .. } => count(Work::Reads, 1),
                _ => {}
            }
        }
        counts
    }

    pub fn add(&mut self, other: &Self, times: f64) {
        for (own, more) in self.0.iter_mut().zip(other.0) {
            *own += more * times;
        }
    }

    /// Removes the whole part of one count, and returns it.
    pub fn take(&mut self, work: Work) -> usize {
        let whole = self[work].floor();
        self[work] -= whole;
        whole as usize
    }

    /// A line of a trace's file.
    pub fn to_row(self, span: Range<u64>) -> String {
        let mut row = format!("{},{}", span.start, span.end);
        for count in self.0 {
            write!(row, ",{count:.0}").expect("a string takes any write");
        }
        row + "\n"
    }
}

impl Index<Work> for Counts {
    type Output = f64;

    fn index(&self, work: Work) -> &f64 {
        &self.0[work as usize]
    }
}

impl IndexMut<Work> for Counts {
    fn index_mut(&mut self, work: Work) -> &mut f64 {
        &mut self.0[work as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trace(rows: &str) -> anyhow::Result<Trace> {
        Trace::parse(&(Source { relays: 5, epoch_ms: 20_000 }.to_header() + rows))
    }

    #[test]
    fn rows_are_spread_over_their_spans_and_wrap_at_the_end_of_the_epoch() {
        let rows = "19000,21000,0,800,0,0,0,0,0,0,0,0,0,0\n5010,5011,0,7,0,0,0,0,0,0,0,0,0,0\n";
        let recorded = trace(rows).unwrap();
        for trace in [Trace::parse(&recorded.to_csv()).unwrap(), recorded] {
            let receipts = |span| trace.between(span)[Work::Receipts].round();
            assert_eq!([0..500, 5_000..6_000, 19_000..20_250].map(receipts), [200.0, 7.0, 500.0]);
        }
    }

    #[test]
    fn a_damaged_trace_is_refused_with_its_line() {
        for row in ["1,2,3", "5,5,0,0,0,0,0,0,0,0,0,0,0,0", "1,2,x,0,0,0,0,0,0,0,0,0,0,0"] {
            assert_eq!(trace(row).unwrap_err().to_string(), "line 3 is wrong");
        }
        assert!(Trace::parse("").is_err());
    }
}
