//! Keeps a payment that was made before protocol version 3 from being made again.
//!
//! Such a payment has no [name](crate::names) on the ledger, so only the history records it, and a wallet cannot tell
//! whether its history is complete. On a network that old, it therefore refuses every id and list that it does not know,
//! until its owner has confirmed the history. The confirmation is itself an entry of the history, and is made only once
//! the ledger refuses this key's [unnamed payments](AccountTx::NAMES_ONLY). So a backup that has it also has every one.

use tollgate_protocol::{AccountTx, Action, Amount, Network, Version};

use crate::driver::Driver;
use crate::outbox::{Confirmation, Entry};
use crate::{Event, Outcome, PaymentError, RequestId, Wallet, WalletError, retry};

/// Whether a network ran before version 3.
pub fn predates_names(network: &Network) -> bool {
    let genesis = network.genesis();
    genesis.version < Version::THIRD || !genesis.predecessors.is_empty()
}

impl Wallet {
    /// Records the owner's word that no payment from before version 3 which the history lacks will be asked for again.
    /// From then on no release from before that version can pay with this key. The first time, it costs a transfer's fee.
    pub async fn confirm_history(&self) -> Result<(), PaymentError> {
        if !predates_names(self.network()) {
            return Ok(());
        }
        let uplink = self.account_uplink();
        if retry(|| uplink.tip()).await?.version < Version::FOURTH {
            return Err(WalletError::OldNetwork.into());
        }
        let name = AccountTx::NAMES_ONLY;
        let name_id = [AccountTx::name_id(self.account(), name)];
        if retry(|| self.driver.have_executed(&name_id)).await? != [true] {
            let action = Action::NamedTransfer { to: self.account(), amount: Amount(1), name };
            self.payment(RequestId::random()).act(action).await?;
        }
        let block = uplink.latest().map(|it| Confirmation::awaited(self.network()).by(&it));
        self.driver.confirm_history(block);
        Ok(self.driver.save_outbox().await?)
    }

    /// Fails while the history may lack a payment that the ledger does not remember either.
    pub fn check_history(&self) -> Result<(), PaymentError> {
        self.driver.check_history()
    }
}

impl Driver {
    pub(crate) fn check_history(&self) -> Result<(), PaymentError> {
        self.follow_losses();
        let outcome = self.outbox.lock().get(confirmation()).map(|entry| entry.outcome);
        if predates_names(self.ways.account.network()) && outcome != Some(Outcome::Done) {
            return Err(PaymentError::UnconfirmedHistory);
        }
        Ok(())
    }

    /// Adds the confirmation to the outbox, if it is needed. The next save writes it, and the loss of `block` undoes it.
    pub(crate) fn confirm_history(&self, block: Option<Confirmation>) {
        if self.check_history().is_err() {
            let request = confirmation();
            let entry = Entry::new(request.0, request, self.earliest_now(), Event::Other);
            self.outbox.lock().put(Entry { outcome: Outcome::Done, confirmation: block, ..entry });
        }
    }
}

fn confirmation() -> RequestId {
    RequestId::of("confirmed history", &())
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;

    use super::*;

    #[test]
    fn only_a_network_that_ran_before_version_3_has_payments_without_names() {
        let founded_at =
            |version| predates_names(Authority::default().founded_at(version).network());
        assert_eq!([2, 3, 4].map(Version).map(founded_at), [true, false, false]);
        assert!(predates_names(Authority::default().with_predecessor().network()));
    }
}
