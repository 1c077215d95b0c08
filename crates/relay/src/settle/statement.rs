//! A relay's accounts as its operator reads them.

use serde::{Deserialize, Serialize};
use tollgate_protocol::{Amount, ByteCount};

/// All that a relay has carried, by its own count and the ledger's totals. It adds up to the unit:
///
/// ```text
/// carried + unrecorded = signed + unsigned
/// signed               = unsaved + refused + saved
/// saved + brought      = settling + probes + paid + held + burned
/// price of paid        = earned + fee
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// Payload that the relay counted.
    pub carried_bytes: ByteCount,
    /// Signed for, and missing from that count because the relay crashed or lost its disk.
    pub unrecorded_bytes: ByteCount,
    /// Carried and in no sum below: in flight, cancelled on the way, taken by a cheat, lost, or unknown.
    pub unsigned_bytes: ByteCount,
    /// The part of that whose receipts the ledger may or may not have saved.
    pub unknown_bytes: ByteCount,
    /// The part whose receipts were acknowledged, and whose deposits were in blocks that the ledger lost.
    pub lost_bytes: ByteCount,
    /// Covered by receipts that are synced to the relay's disk, or that the ledger has.
    pub signed_bytes: ByteCount,
    /// In receipts that the ledger's own figures do not show yet.
    pub unsaved_bytes: ByteCount,
    /// In receipts that came to the ledger after their channels had ended.
    pub refused_bytes: ByteCount,
    /// Acknowledged by the ledger.
    pub saved_bytes: ByteCount,
    /// Held from epochs that these accounts lack.
    pub brought_bytes: ByteCount,
    /// Saved for an epoch that has not settled yet.
    pub settling_bytes: ByteCount,
    /// Named as probes, which earn nothing.
    pub probe_bytes: ByteCount,
    /// Paid.
    pub paid_bytes: ByteCount,
    /// Waiting for cap.
    pub held_bytes: ByteCount,
    /// Held for so long that it was given up.
    pub burned_bytes: ByteCount,
    /// Added to the relay's account.
    pub earned: Amount,
    /// The network's share.
    pub fee: Amount,
    /// Paid, and named as probes afterwards. What they earned has gone back from its account.
    pub returned_bytes: ByteCount,
    /// [`Self::net_earnings`], for readers of the JSON.
    pub kept: Amount,
}

/// One line of a [`Statement`], as people read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StatementLine {
    /// `+` or `-`, or `=` before a total.
    pub sign: char,
    /// Its name, which is that of the statement's field if it has one.
    pub name: &'static str,
    /// What it is.
    pub label: &'static str,
    /// Bytes, or the money that buys them.
    pub value: u64,
}

impl StatementLine {
    /// Whether it sums up the lines before it.
    pub fn is_total(&self) -> bool {
        self.sign == '='
    }
}

impl Statement {
    /// What it has `earned`, less what has gone back for `returned_bytes`. Their fee goes back from the network's fees.
    pub fn net_earnings(&self) -> Amount {
        let kept_bytes = u128::from(self.paid_bytes.saturating_sub(self.returned_bytes).0);
        Amount(
            (kept_bytes * u128::from(self.earned.0) / u128::from(self.paid_bytes.0.max(1))) as u64,
        )
    }

    /// One running sum, from what was carried to what was earned. Rare lines show only when needed.
    pub fn lines(&self) -> Vec<StatementLine> {
        let always = true;
        let rare = false;
        let in_flight = self.unsigned_bytes.saturating_sub(self.unknown_bytes + self.lost_bytes);
        let has_returned = self.returned_bytes > ByteCount::ZERO;
        let lines = [
            ('+', "carried_bytes", "Carried", self.carried_bytes.0, always),
            ('+', "unrecorded_bytes", "Count lost in a crash", self.unrecorded_bytes.0, rare),
            ('-', "unsigned_bytes", "In flight or cancelled", in_flight.0, always),
            ('-', "unknown_bytes", "Unknown whether saved", self.unknown_bytes.0, rare),
            ('-', "lost_bytes", "Lost by the ledger", self.lost_bytes.0, rare),
            ('=', "signed_bytes", "Signed for", self.signed_bytes.0, always),
            ('-', "unsaved_bytes", "Not yet acknowledged", self.unsaved_bytes.0, always),
            ('-', "refused_bytes", "Claimed too late", self.refused_bytes.0, rare),
            ('=', "saved_bytes", "Saved", self.saved_bytes.0, always),
            ('+', "brought_bytes", "Held from before", self.brought_bytes.0, rare),
            ('-', "settling_bytes", "Waiting for the epoch", self.settling_bytes.0, always),
            ('-', "probe_bytes", "Probes", self.probe_bytes.0, always),
            ('-', "held_bytes", "Held for cap", self.held_bytes.0, always),
            ('-', "burned_bytes", "Held too long", self.burned_bytes.0, rare),
            ('=', "paid_bytes", "Paid", self.paid_bytes.0, always),
            ('-', "fee", "The network's fee", self.fee.0, always),
            (
                '=',
                "earned",
                if has_returned { "Paid out" } else { "Earned" },
                self.earned.0,
                always,
            ),
        ];
        let kept = self.net_earnings();
        let returned_fee = (kept + self.returned_bytes.price()).saturating_sub(self.earned);
        let returns = [
            ('+', "returned_fee", "The fee on late probes", returned_fee.0, always),
            ('-', "returned_bytes", "Named as probes later", self.returned_bytes.0, always),
            ('=', "kept", "Earned", kept.0, always),
        ];
        let lines = lines.into_iter().chain(returns.into_iter().filter(|_| has_returned));
        let shown = lines.filter(|&(.., value, always)| always || value > 0);
        shown
            .map(|(sign, name, label, value, _)| StatementLine { sign, name, label, value })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_statement_of_a_relay_that_does_not_say_what_it_kept_ends_with_its_earnings() {
        let statement = Statement {
            paid_bytes: ByteCount(1_000),
            earned: Amount(980),
            fee: Amount(20),
            returned_bytes: ByteCount(400),
            ..Statement::default()
        };
        assert_eq!(statement.lines().pop().map(|line| line.value), Some(588));
    }
}
