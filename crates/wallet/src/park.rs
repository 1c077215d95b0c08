//! Leaving credit where the phrase finds it after any absence.
//!
//! Notes expire and accounts do not, so a wallet that stops *parks* its notes in one-time accounts. Once the
//! mint has forgotten a generation, nothing shows which of its slots were used, and a recovery searches the
//! first 1,024. So a wallet that uses more leaves a note in a *marker*: an account at a fixed slot, which says
//! how far to search. It takes the note back when nothing else of that generation is left.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use tollgate_protocol::{AccountId, Amount, Denomination, Generation, Params, Spend};
use tollgate_uplink::CallError;

use crate::error::WalletError;
use crate::record::{ChangeTo, KeySlot};
use crate::size::ChannelSize;
use crate::spend::ATTEMPTS;
use crate::state::{Core, State};
use crate::stock;
use crate::withdraw::CONCURRENT_WITHDRAWALS;

impl Core {
    /// Ends all withdrawing, and parks every note, those that are still on their way included.
    /// `destination` says whether they are to be notes again, or go to the wallet's account.
    pub(crate) async fn park(&self, destination: ChangeTo) -> Result<(), WalletError> {
        self.stop.cancel();
        for _ in 0..ATTEMPTS {
            // Those in hand go first, since the process may not wait for the rest.
            loop {
                match self.deposit(one_accounts_worth, destination).await {
                    Ok(Some(_)) => {}
                    Ok(None) | Err(WalletError::Ledger(CallError::Refused(_))) => break,
                    Err(error) => return Err(error),
                }
            }
            self.gather_notes().await?;
            if self.state.lock().record.notes.is_empty() {
                return Ok(());
            }
        }
        Err(WalletError::Contested)
    }

    /// Funds a marker for each generation that has outgrown its own.
    pub(crate) async fn place_markers(&self) -> Result<(), WalletError> {
        let missing = self.state.lock().missing_markers();
        // The ledger charges a small account a transfer's fee, which must not empty a marker.
        let fee = self.uplink.network().params().transfer_fee();
        let least = fee.saturating_add(Denomination::SMALLEST.value()).min(Params::KEPT_FREE);
        for marker in missing {
            let free = self.state.lock().record.balance().free();
            let spare = Amount(free.0 / 8);
            let worth = if spare >= Params::KEPT_FREE { Params::KEPT_FREE } else { least };
            let size = ChannelSize::covering(worth.buys());
            let choose = |state: &State| match spare_note(state, least..=spare) {
                Some(slot) => vec![slot],
                None => stock::pick(&state.held(), size).unwrap_or_default(),
            };
            let must_obtain = free >= size.value() && choose(&self.state.lock()).is_empty();
            if must_obtain {
                let _guard = self.account_lock.lock().await;
                self.obtain(size).await?;
            }
            self.deposit_into(choose, |_| self.key_of(marker).id()).await?;
        }
        Ok(())
    }

    /// The marker that has this account, if any of these generations' has.
    pub(crate) fn marker_of(
        &self,
        account: AccountId,
        generations: impl Iterator<Item = Generation>,
    ) -> Option<KeySlot> {
        generations.flat_map(KeySlot::markers).find(|slot| account == self.key_of(*slot).id())
    }

    /// Settles whatever could still turn into notes.
    async fn gather_notes(&self) -> Result<(), WalletError> {
        drop(self.withdrawals.acquire_many(CONCURRENT_WITHDRAWALS as u32).await);
        let unanswered = self.state.lock().unanswered.clone();
        for (slot, order) in unanswered {
            if self.state.lock().record.blinded_notes.contains_key(&slot) {
                // It could otherwise run after the search below.
                match self.uplink_for(slot.chain).submit(order).await.map_err(WalletError::from) {
                    Err(error) if error.is_outage() => return Err(error),
                    _ => {}
                }
            }
        }
        let intents = self.state.lock().record.intents.values().cloned().collect();
        self.conclude_all(intents).await?;
        self.collect_pending().await?;
        if self.state.lock().record.needs_checking() {
            self.catch_up().await?;
        }
        Ok(())
    }
}

/// The best note for a marker, of those within these values. One that is large enough is kept for nothing.
fn spare_note(state: &State, values: RangeInclusive<Amount>) -> Option<KeySlot> {
    let fitness = |value: Amount| (value.min(Params::KEPT_FREE), Reverse(value));
    let held = state.held().into_iter().filter(|(_, note)| values.contains(&note.value()));
    held.max_by_key(|(_, note)| fitness(note.value())).map(|(slot, _)| slot)
}

/// The largest note and the smallest ones, so that as few accounts as possible are too small to be kept for nothing.
fn one_accounts_worth(state: &State) -> Vec<KeySlot> {
    let mut slots: Vec<_> = state.record.notes.keys().copied().collect();
    slots.sort_by_key(|slot| state.record.notes[slot].denomination);
    let largest = slots.pop();
    largest.into_iter().chain(slots).take(Spend::MAX_NOTES).collect()
}
