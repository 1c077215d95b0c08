//! What each relay is owed, by the traffic's own count, to hold the ledger's rows against.

use std::collections::{BTreeMap, HashMap};

use tollgate_protocol::{ByteCount, Payout, RelayId};

/// The bytes that each relay's channels have signed for, and that no row has shown yet.
pub struct Books {
    places: HashMap<RelayId, usize>,
    owed: Vec<i128>,
}

impl Books {
    pub(super) fn new(relays: &[RelayId]) -> Self {
        Self { places: relays.iter().copied().zip(0..).collect(), owed: vec![0; relays.len()] }
    }

    /// Every relay, with its number.
    pub fn relays(&self) -> impl Iterator<Item = (RelayId, usize)> {
        self.places.iter().map(|(&relay, &place)| (relay, place))
    }

    pub(super) fn place(&self, relay: RelayId) -> usize {
        self.places[&relay]
    }

    pub(super) fn sign(&mut self, relay: usize, bytes: u64) {
        self.owed[relay] += i128::from(bytes);
    }

    /// Takes off what the ledger has counted.
    pub fn count(&mut self, relay: RelayId, bytes: ByteCount) {
        let place = self.place(relay);
        self.owed[place] -= i128::from(bytes.0);
    }

    /// The same for each of an epoch's rows.
    pub fn count_rows(&mut self, rows: &[Payout]) {
        for row in rows {
            self.count(row.relay, row.signed_bytes);
        }
    }

    /// The relays for which the ledger has counted less than was signed, or more, and by how much less.
    pub fn differences(&self) -> BTreeMap<RelayId, i128> {
        let owed = self.relays().map(|(relay, place)| (relay, self.owed[place]));
        owed.filter(|(_, bytes)| *bytes != 0).collect()
    }

    /// A broken promise, if there is any difference.
    pub fn violation(&self) -> Option<String> {
        let differences = self.differences();
        let (relay, bytes) = differences.first_key_value()?;
        let (bytes, side) = (bytes.abs(), if *bytes > 0 { "too few" } else { "too many" });
        Some(format!(
            "{} relays' claims were miscounted: {relay} has {bytes} bytes {side}",
            differences.len()
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_claim_and_one_that_is_counted_twice_do_not_cancel_out() {
        let relays = [RelayId([1; 32]), RelayId([2; 32])];
        let mut books = Books::new(&relays);
        books.sign(0, 5);
        books.sign(1, 5);
        books.count(relays[1], ByteCount(10));
        assert_eq!(books.differences(), [(relays[0], 5), (relays[1], -5)].into());
        assert!(books.violation().unwrap().ends_with("5 bytes too few"));
    }
}
