//! A purse's refund: the blind notes in which its credit goes back to the account, and the calls that move them.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AccountTx, Action, Amount, BlindedNote, Denomination, Deposit, Epoch, EraNumber, Memo, Note,
    NoteRequest, Reclaim, Signed, Transaction, Withdrawal,
};
use tollgate_uplink::{CallError, Uplink};

use crate::call::{Answer, read_account};
use crate::keys::Keys;
use crate::outbox;
use crate::record::{NoteId, PurseId};

/// A purse has at most one, for as long as it has a memo.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Refund {
    pub(crate) memo: Memo,
    pub(crate) terms: RefundTerms,
    pub(crate) stage: RefundStage,
}

/// The plaintext of a purse's memo. The notes are the [split](Denomination::split) of the amount.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RefundTerms {
    pub era: EraNumber,
    pub amount: Amount,
    /// Random. The notes' keys follow from it.
    pub salt: [u8; 20],
}

/// Its notes always move together.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RefundStage {
    /// Another run may have deposited or reclaimed them.
    InDoubt,
    /// The mint has yet to sign them.
    Paid,
    Held(Vec<Note>),
    /// They were unspent when their era ended, and are going back to the purse.
    Reclaiming,
    /// Only the memo is left.
    Over,
}

/// One call about a [`Refund`].
#[derive(Clone, Copy, Debug)]
pub enum RefundStep {
    /// Pays for the notes, if the purse's memo is still the one that it `replaces`.
    Withdraw {
        replaces: Option<Memo>,
        valid_through: Epoch,
    },
    Mint,
    /// Asks whether they are spent.
    Ask,
    Reclaim,
    /// Erases the memo, so that the ledger can forget the purse.
    Erase,
}

impl Refund {
    pub(crate) fn value(&self) -> Amount {
        if self.stage == RefundStage::Over { Amount::ZERO } else { self.terms.amount }
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        matches!(self.stage, RefundStage::InDoubt | RefundStage::Reclaiming)
    }

    /// Its notes, if they can be deposited in this era.
    pub(crate) fn to_deposit(&self, era: EraNumber) -> Option<Vec<(NoteId, Note)>> {
        let RefundStage::Held(notes) = &self.stage else { return None };
        (self.terms.era == era).then(|| self.note_ids().zip(notes.iter().copied()).collect())
    }

    fn note_ids(&self) -> impl Iterator<Item = NoteId> {
        let places = Denomination::split(self.terms.amount).zip(0..);
        places.map(|(_, place)| NoteId::Refund(self.terms.salt, place))
    }

    pub(crate) async fn perform(
        &self,
        step: RefundStep,
        purse: PurseId,
        keys: &Keys,
        uplink: &Uplink,
    ) -> Result<Answer, CallError> {
        let RefundTerms { era, amount, .. } = self.terms;
        let purse = keys.purse(purse);
        let note_keys = Vec::from_iter(self.note_ids().map(|id| keys.any_note(era, id)));
        let blinded = Vec::from_iter(note_keys.iter().map(|key| BlindedNote::new(key, era)));
        Ok(match step {
            RefundStep::Withdraw { replaces, valid_through } => {
                let (state, _) = read_account(uplink, purse.id()).await?;
                if state.memo != replaces || state.balance < amount {
                    return Ok(Answer::Changed);
                }
                let request = |(denomination, note): (_, &BlindedNote)| NoteRequest {
                    denomination,
                    blinded: note.blind(keys.network),
                };
                let notes = Denomination::split(amount).zip(&blinded).map(request).collect();
                let action =
                    Action::Withdraw(Withdrawal { era, notes, memo: Some(self.memo), gift: None });
                let order = AccountTx { nonce: state.next_nonce, valid_through, action };
                let order = Signed::new(keys.network, &purse, order);
                Answer::Refund(uplink.withdraw(order, &blinded).await?.1.into_iter().collect())
            }
            RefundStep::Mint => Answer::Refund(Some(uplink.notes(&blinded).await?)),
            RefundStep::Ask => {
                let first = note_keys.iter().take(1).map(|key| (era.into(), key.public()));
                let is_spent = uplink.spent(first.collect()).await?.contains(&true);
                Answer::Notes(Vec::from_iter(is_spent.then_some(0)))
            }
            RefundStep::Reclaim => {
                let notes = Vec::from_iter(note_keys.into_iter().map(|key| (era.into(), key)));
                let reclaim = Reclaim::new(keys.network, purse.id(), &notes);
                uplink.submit(Transaction::Reclaim(reclaim)).await?;
                Answer::Refund(None)
            }
            RefundStep::Erase => {
                let (state, checkpoint) = read_account(uplink, purse.id()).await?;
                if state.memo != Some(self.memo) {
                    return Ok(Answer::Changed);
                }
                let erase = Action::Deposit(Deposit { notes: Vec::new(), memo: None });
                let order = outbox::sign(keys.network, &purse, &(state, checkpoint.epoch), erase);
                uplink.submit(Transaction::Account(order)).await?;
                Answer::Refund(None)
            }
        })
    }
}
