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
/// A call whose nonce has been used is taken to have run for this long, if the node cannot say.
const MINED_FOR: Duration = Duration::from_secs(300);
/// The most that is offered, as a multiple of what the node suggests.
pub const MAX_PRICE_MULTIPLE: u128 = 4;

#[derive(Default)]
pub struct Nonces {
    pending: BTreeMap<u64, Pending>,
    mined: Vec<(Call, Instant)>,
}

/// Gas prices for one call.
#[derive(Clone, Copy)]
pub struct Prices {
    pub suggested: u128,
    /// The price that would take the whole balance.
    pub affordable: u128,
    /// The price that leaves as much for each other claim under way.
    pub share: u128,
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
        self.mined.retain(|(_, seen)| now < *seen + MINED_FOR);
        let used = self.pending.extract_if(..next_nonce, |_, _| true);
        self.mined.extend(used.filter_map(|(_, used)| used.sent.and(Some((used.call, now)))));
        self.pending.values().any(|pending| pending.call == *call && pending.is_fresh(now))
    }

    pub fn was_just_mined(&self, call: &Call) -> bool {
        self.mined.iter().any(|(mined, _)| mined == call)
    }

    /// The lowest nonce that no recent transaction has, and a price that replaces any older one.
    pub fn offer(&self, next_nonce: u64, prices: Prices, now: Instant) -> (u64, u128) {
        let Prices { suggested, affordable, share } = prices;
        let mut nonce = next_nonce;
        while self.pending.get(&nonce).is_some_and(|pending| pending.is_fresh(now)) {
            nonce += 1;
        }
        let to_beat =
            self.pending.get(&nonce).map_or(0, |pending| pending.gas_price).max(suggested);
        // Nodes want a tenth more for a replacement, and the base fee rises by up to an eighth a block.
        let raised = |price: u128| price.saturating_add(price / 4);
        let most = share.clamp(raised(suggested), suggested.saturating_mul(MAX_PRICE_MULTIPLE));
        (nonce, raised(to_beat).min(most).min(affordable))
    }

    /// The node took an offer at this time, or refused it. It may hold a dearer one, so either is outbid next.
    pub fn handle_answer(
        &mut self,
        call: Call,
        (nonce, gas_price): (u64, u128),
        sent: Option<Instant>,
    ) {
        self.pending.insert(nonce, Pending { call, gas_price, sent });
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

    impl Nonces {
        fn assign(&mut self, call: Call, next: u64, suggested: u128, now: Instant) -> (u64, u128) {
            let prices = Prices { suggested, affordable: u128::MAX, share: u128::MAX };
            let offer = self.offer(next, prices, now);
            self.handle_answer(call, offer, Some(now));
            offer
        }

        fn handle_refusal(&mut self, nonce: u64) {
            let Pending { call, gas_price, .. } = self.pending[&nonce];
            self.handle_answer(call, (nonce, gas_price), None);
        }
    }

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
