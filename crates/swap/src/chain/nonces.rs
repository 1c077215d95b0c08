//! Which nonce and gas price a call gets.
//!
//! Nothing here is saved. Calls are safe to repeat and are asked for again until they have run, so any one may take
//! the place of any other that is stuck, or that a crash or a reorganisation has left behind.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::Call;

/// A transaction that is not mined within this time is taken to be stuck. It is three of Ethereum's blocks.
const STUCK_AFTER: Duration = Duration::from_secs(36);
/// The most that is offered, as a multiple of what the node suggests.
pub const MAX_PRICE_MULTIPLE: u128 = 4;

#[derive(Default)]
pub struct Nonces {
    pending: BTreeMap<u64, Pending>,
}

struct Pending {
    call: Call,
    gas_price: u128,
    /// `None` if the node refused it.
    sent: Option<Instant>,
}

impl Nonces {
    /// Forgets the transactions below the account's next nonce, and says whether this call is still on its way.
    pub fn is_pending(&mut self, call: &Call, next_nonce: u64, now: Instant) -> bool {
        self.pending = self.pending.split_off(&next_nonce);
        self.pending.values().any(|pending| pending.call == *call && pending.is_fresh(now))
    }

    /// Gives a call the lowest nonce that no recent transaction has, and a price that replaces any older one.
    pub fn assign(
        &mut self,
        call: Call,
        next_nonce: u64,
        suggested: u128,
        now: Instant,
    ) -> (u64, u128) {
        let mut nonce = next_nonce;
        while self.pending.get(&nonce).is_some_and(|pending| pending.is_fresh(now)) {
            nonce += 1;
        }
        let to_beat =
            self.pending.get(&nonce).map_or(0, |pending| pending.gas_price).max(suggested);
        // Nodes want a tenth more for a replacement, and the base fee rises by up to an eighth a block.
        let gas_price =
            to_beat.saturating_add(to_beat / 4).min(suggested.saturating_mul(MAX_PRICE_MULTIPLE));
        self.pending.insert(nonce, Pending { call, gas_price, sent: Some(now) });
        (nonce, gas_price)
    }

    /// The node did not take the transaction with this nonce.
    pub fn handle_refusal(&mut self, nonce: u64) {
        self.pending.entry(nonce).and_modify(|pending| pending.sent = None);
    }
}

impl Pending {
    fn is_fresh(&self, now: Instant) -> bool {
        self.sent.is_some_and(|sent| now < sent + STUCK_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stuck_or_refused_transaction_is_outbid_up_to_a_limit_and_a_reorganisations_gap_is_filled()
    {
        let mut nonces = Nonces::default();
        let now = Instant::now();
        let other = Call::Approve(Default::default());
        assert_eq!(nonces.assign(Call::Deploy, 5, 100, now), (5, 125));
        assert_eq!(nonces.assign(other, 5, 100, now), (6, 125));
        assert!(nonces.is_pending(&other, 5, now));

        let now = now + STUCK_AFTER;
        assert!(!nonces.is_pending(&other, 5, now));
        assert_eq!(nonces.assign(other, 5, 100, now), (5, 156));
        for price in [195, 243, 303, 378, 400, 400] {
            nonces.handle_refusal(5);
            assert_eq!(nonces.assign(other, 5, 100, now), (5, price));
        }
        assert!(!nonces.is_pending(&other, 6, now));
        assert_eq!(nonces.assign(other, 4, 100, now), (4, 125));
    }
}
