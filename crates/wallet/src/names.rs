//! The names under which the ledger remembers payments, so that no lost or old file and no second device pays twice.
//!
//! A payment with an id, and a gift, is named after its request. Every payment but a gift is also the nth of its
//! amount to its payee, counted by its *serial*.
//! So a wallet that finds its next serial used knows that it has missed an equal payment,
//! whatever list that was a line of. Names follow from the key, and tell nobody else anything.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{
    AccountId, AccountTx, Action, Amount, Digest, Query, Transaction, TxResult,
};
use tollgate_uplink::CallError;

use crate::driver::Driver;
use crate::outbox::Entry;
use crate::{Event, Gift, Origin, PaymentError, RequestId, Transfer, WalletError};

/// What a request that has no live transaction needs.
pub(crate) enum Naming {
    Sign {
        action: Action,
        serial: Option<u32>,
    },
    /// The ledger has made this payment, though the history lacks it.
    Paid,
    Refuse(PaymentError),
}

impl Driver {
    /// Gives a transfer its name, unless it has one. `is_behind` says that its last name was in use.
    pub(crate) async fn name(
        &self,
        request: RequestId,
        action: &Action,
        event: Event,
        origin: Origin,
        is_behind: bool,
    ) -> Result<Naming, WalletError> {
        let has_own_name = action.names().next().is_some();
        if has_own_name && is_behind {
            return Ok(Naming::Paid);
        }
        let Some((to, amount)) = action.transfer().filter(|_| !has_own_name) else {
            return Ok(Naming::Sign { action: action.clone(), serial: None });
        };
        let sign = |name, serial| Naming::Sign {
            action: Action::NamedTransfer { to, amount, name },
            serial,
        };
        let mut own_name = None;
        if origin == Origin::KeepsId || matches!(event, Event::Gave { .. }) {
            let name = Digest(self.keys.account.derive("tollgate/payment-name/1", &request.0));
            let name_id = AccountTx::name_id(self.keys.id(), name);
            let ids = [name_id, AccountTx::payment_id(name_id, to, amount)];
            match self.have_executed(&ids).await?[..] {
                [_, true] => return Ok(Naming::Paid),
                [true, _] => return Ok(Naming::Refuse(PaymentError::ReusedId)),
                _ if !matches!(event, Event::Sent { .. }) => return Ok(sign(name, None)),
                _ => own_name = Some(name),
            }
        }
        if is_behind {
            if matches!(origin, Origin::List(_)) {
                return Ok(Naming::Refuse(PaymentError::MayRepeat(
                    "another copy of this key has just paid the same".into(),
                )));
            }
            self.skip_used_serials(to, amount).await?;
        }
        let serial = self.outbox.lock().next_serial(to, amount);
        let alias = self.serial_name(to, amount, serial);
        let Some(name) = own_name else { return Ok(sign(alias, Some(serial))) };
        let action = Action::AliasedTransfer { to, amount, name, alias };
        Ok(Naming::Sign { action, serial: Some(serial) })
    }

    /// The name under which this key takes a gift.
    pub(crate) fn redemption_name(&self, gift: Gift) -> Digest {
        Digest(self.keys.account.derive("tollgate/redemption-name/1", &gift.account()))
    }

    /// What any copy of this key has taken from each of these gifts by a transfer, going by the ledger.
    pub(crate) async fn transferred(
        &self,
        gifts: &[Gift],
    ) -> Result<Vec<Option<Amount>>, CallError> {
        let fee = self.ways.account.network().params().transfer_fee();
        let amounts = |gift: &Gift| [gift.amount(), gift.amount().saturating_sub(fee)];
        let ids = gifts.iter().flat_map(|gift| {
            let name_id = AccountTx::name_id(gift.account(), self.redemption_name(*gift));
            amounts(gift).map(|amount| AccountTx::payment_id(name_id, self.keys.id(), amount))
        });
        let answers = self.have_executed(&Vec::from_iter(ids)).await?;
        let taken = gifts.iter().zip(answers.chunks(2)).map(|(gift, answers)| {
            let mut answers = amounts(gift).into_iter().zip(answers);
            answers.find_map(|(amount, has_run)| has_run.then_some(amount))
        });
        Ok(taken.collect())
    }

    /// Those of these unsigned lines for which the ledger has an equal payment that the history lacks.
    pub(crate) async fn paid_elsewhere(
        &self,
        lines: &[Transfer],
    ) -> Result<Vec<Transfer>, WalletError> {
        let mut ids = Vec::new();
        {
            let outbox = self.outbox.lock();
            let pending = BTreeSet::from_iter(outbox.pending().filter_map(Entry::place_in_series));
            let mut serials = BTreeMap::new();
            let mut unseen = BTreeMap::new();
            for &Transfer { to, amount, .. } in lines {
                let unseen =
                    unseen.entry((to, amount)).or_insert_with(|| outbox.unseen_serials(to, amount));
                if let Some(serial) = unseen.pop() {
                    ids.push(self.serial_id(to, amount, serial));
                    continue;
                }
                let serial =
                    serials.entry((to, amount)).or_insert_with(|| outbox.next_serial(to, amount));
                while pending.contains(&(to, amount, *serial)) {
                    *serial += 1;
                }
                ids.push(self.serial_id(to, amount, *serial));
                *serial += 1;
            }
        }
        let lines = lines.iter().zip(self.have_executed(&ids).await?);
        Ok(lines.filter_map(|(line, is_paid)| is_paid.then_some(*line)).collect())
    }

    /// Records how many equal payments the ledger has made.
    pub(crate) async fn skip_used_serials(
        &self,
        to: AccountId,
        amount: Amount,
    ) -> Result<(), WalletError> {
        const AT_ONCE: u32 = 128;
        loop {
            let first = self.outbox.lock().next_serial(to, amount);
            let ids = Vec::from_iter(
                (first..first + AT_ONCE).map(|serial| self.serial_id(to, amount, serial)),
            );
            let used = self.have_executed(&ids).await?;
            for (serial, _) in (first..).zip(&used).filter(|(_, is_used)| **is_used) {
                self.outbox.lock().handle_used_serial(to, amount, serial, true);
            }
            if used.last() == Some(&false) {
                return Ok(());
            }
        }
    }

    pub(crate) async fn have_executed(&self, ids: &[Digest]) -> Result<Vec<bool>, CallError> {
        let mut answers = Vec::new();
        for ids in ids.chunks(Transaction::MAX_ITEMS) {
            let query = Transaction::query(Query::Executed(ids.to_vec()));
            match self.ways.account.submit(query).await?.result {
                TxResult::Executed(more) if more.len() == ids.len() => answers.extend(more),
                _ => return Err(CallError::Forged),
            }
        }
        Ok(answers)
    }

    fn serial_name(&self, to: AccountId, amount: Amount, serial: u32) -> Digest {
        Digest(self.keys.account.derive("tollgate/payment-serial/1", &(to, amount, serial)))
    }

    fn serial_id(&self, to: AccountId, amount: Amount, serial: u32) -> Digest {
        AccountTx::name_id(self.keys.id(), self.serial_name(to, amount, serial))
    }
}
