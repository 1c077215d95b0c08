//! The signed transactions of an epoch's end, and when each comes to which validator.

use std::collections::VecDeque;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Network, Timestamp, Transaction, codec};

use super::{REAL, Solo};
use crate::traffic::{Books, Counts, PEAK_MS, Trace, Traffic, Work};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    pub start: Timestamp,
    /// Of the epoch. Traffic goes on after it.
    pub end: Timestamp,
    /// What comes to the real validator, in order of time.
    pub own: Vec<(Timestamp, Transaction)>,
    /// What comes to each of the others.
    pub others: Vec<Queues>,
    pub receipts: f64,
    /// Those of the last [`PEAK_MS`] before the end.
    pub peak_receipts: f64,
}

/// One validator's transactions, encoded, in order of time. A validator batches claims and reports apart.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Queues {
    pub claims: VecDeque<(Timestamp, Vec<u8>)>,
    pub others: VecDeque<(Timestamp, Vec<u8>)>,
}

impl Schedule {
    /// It comes with the books that hold once all of it is executed.
    pub fn sign(
        solo: &Solo,
        network: &Network,
        mut traffic: Traffic,
        end: Timestamp,
        surge: f64,
    ) -> (Self, Books) {
        let epoch_ms = network.params().epoch_ms;
        let time = |ms| Timestamp(end.0 - epoch_ms + ms);
        let span = epoch_ms - solo.seconds * 1_000..epoch_ms + solo.after_s * 1_000;
        let mut schedule = Self {
            start: time(span.start),
            end,
            own: Vec::new(),
            others: (1..solo.validators).map(|_| Queues::default()).collect(),
            receipts: 0.0,
            peak_receipts: 0.0,
        };
        for ms in span.step_by(Trace::SLOT_MS as usize) {
            let surge = if ms < epoch_ms { surge } else { 1.0 };
            let signed = traffic.signed(network, ms..ms + Trace::SLOT_MS, surge);
            for (sender, transaction) in signed {
                let receipts = Counts::of(std::slice::from_ref(&transaction))[Work::Receipts];
                schedule.receipts += receipts;
                if ms < epoch_ms && ms + PEAK_MS >= epoch_ms {
                    schedule.peak_receipts += receipts;
                }
                schedule.add(time(ms), sender % usize::from(solo.validators), transaction);
            }
        }
        (schedule, traffic.into_books())
    }

    fn add(&mut self, due: Timestamp, place: usize, transaction: Transaction) {
        if place == REAL {
            return self.own.push((due, transaction));
        }
        let queues = &mut self.others[place - 1];
        let is_bonded = matches!(transaction, Transaction::Claims(_) | Transaction::Reports(_));
        let queue = if is_bonded { &mut queues.claims } else { &mut queues.others };
        queue.push_back((due, codec::encode(&transaction)));
    }
}
