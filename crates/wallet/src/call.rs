//! What a [`Machine`](crate::Machine) asks of the ledger, and how each question is put. A call keeps no state, and is
//! safe to repeat or to drop halfway.

use std::ops::{Range, RangeInclusive};

use tollgate_protocol::{
    AccountId, AccountState, AccountTx, Action, Amount, ChannelId, ChannelState, Checkpoint,
    Consent, Deposit, Discover, Epoch, EraNumber, Note, NoteRequest, Pay, Proof, Purchase,
    PurseState, Query, Reclaim, Refusal, SecretKey, Signed, Transaction, TxResult, Withdrawal,
};
use tollgate_uplink::{CallError, Uplink};

use crate::error::WalletError;
use crate::format1;
use crate::gift::Gift;
use crate::keys::Keys;
use crate::outbox;
use crate::pass::Pass;
use crate::record::{Order, Ordered, PurseId, Ticket};
use crate::refund::{Refund, RefundStep};

/// One errand to the ledger.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "only the machine makes one, and only `perform` reads it")]
pub enum Call {
    /// Learns the epoch and the era.
    Tip,
    /// Reads the wallet's account.
    Account,
    /// Buys notes after taking any gift, or deposits some. Either writes the memo.
    Withdraw { ordered: Ordered, nonce: u64, valid_through: Epoch, gift: Option<Gift> },
    /// Fetches the signatures of notes that are paid for.
    Mint(EraNumber, Vec<u32>),
    /// Asks which of these notes are paid for.
    Issued(EraNumber, Vec<u32>),
    /// Asks which are spent.
    Spent(EraNumber, Vec<u32>),
    /// Returns notes to a purse, or else to the account.
    Reclaim(EraNumber, Vec<u32>, Option<PurseId>),
    /// Makes a purchase.
    Pay(PurseId, Ticket, Order),
    /// Reads purses together.
    Purses(Vec<PurseId>),
    /// Reads channels of one purse.
    Channels(Vec<ChannelId>),
    /// Reads one channel alone, since its proof will be shown to its relay.
    Prove(ChannelId),
    /// Reads a purse's channels, looks for others among these epochs and nonces, and then reads the purse.
    Check { purse: PurseId, known: Vec<ChannelId>, search: Vec<(RangeInclusive<u64>, Range<u64>)> },
    /// Moves a purse's balance to the account.
    Empty(PurseId),
    /// Takes a step of a purse's refund, in this era or a later one.
    Refund { purse: PurseId, refund: Box<Refund>, step: RefundStep, era: EraNumber },
    /// Takes a step of the sweep of format 1.
    Format1(format1::Step),
}

/// The ledger's certified word on a [`Call`].
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "only `perform` makes one, and only the machine reads it")]
pub enum Answer {
    Tip,
    /// With any notes that the mint has signed.
    Account(AccountState, Checkpoint, Vec<(u32, Note)>),
    Minted(Vec<(u32, Note)>),
    /// Those of the notes of which the answer is yes.
    Notes(Vec<u32>),
    Channel(Option<ChannelState>, Box<Proof>),
    Pass(Box<Pass>),
    Purses(Vec<PurseState>),
    Channels(Vec<Option<ChannelState>>),
    Checked {
        known: Vec<Option<ChannelState>>,
        found: Vec<(Ticket, ChannelState)>,
        state: PurseState,
    },
    Moved(Amount),
    /// The step was taken. With the refund's notes, if the mint has signed them.
    Refund(Option<Vec<Note>>),
    /// The purse is not as the record has it, so nothing was sent.
    Changed,
    Format1(format1::Swept),
}

/// A wallet's ways to the ledger.
#[derive(Clone)]
pub struct Ways {
    /// For whatever names the account, or a blinded note that it has paid for.
    pub account: Uplink,
    /// For the rest, so that whoever carries it cannot put the two together.
    pub anonymous: Uplink,
}

impl Call {
    /// Carries it out.
    pub async fn perform(&self, keys: &Keys, ways: &Ways) -> Result<Answer, WalletError> {
        let Ways { account: bank, anonymous: uplink } = ways;
        Ok(match self {
            Self::Tip => uplink.tip().await.map(|_| Answer::Tip)?,
            Self::Account => {
                let (state, checkpoint) = read_account(bank, keys.id()).await?;
                Answer::Account(state, checkpoint, Vec::new())
            }
            Self::Withdraw { ordered, nonce, valid_through, gift } => {
                withdraw(keys, bank, ordered, *nonce, *valid_through, *gift).await?
            }
            Self::Mint(era, indexes) => {
                let notes: Vec<_> = indexes.iter().map(|it| keys.blinded_note(*era, *it)).collect();
                Answer::Minted(indexes.iter().copied().zip(bank.notes(&notes).await?).collect())
            }
            Self::Issued(era, indexes) => {
                let point = |index: &u32| keys.blinded_note(*era, *index).blind(keys.network);
                let points = indexes.iter().map(|index| ((*era).into(), point(index)));
                let sizes = bank.issued(points.collect()).await?;
                Answer::Notes(chosen(indexes, sizes.iter().map(Option::is_some)))
            }
            Self::Spent(era, indexes) => {
                let serials =
                    indexes.iter().map(|it| ((*era).into(), keys.note(*era, *it).public()));
                Answer::Notes(chosen(indexes, uplink.spent(serials.collect()).await?))
            }
            Self::Reclaim(era, indexes, purse) => {
                let notes: Vec<_> =
                    indexes.iter().map(|it| ((*era).into(), keys.note(*era, *it))).collect();
                let (to, way) = purse.map_or((keys.id(), bank), |it| (keys.purse(it).id(), uplink));
                let reclaim = Reclaim::new(keys.network, to, &notes);
                let (state, checkpoint) =
                    account_in(way.submit(Transaction::Reclaim(reclaim)).await?)?;
                Answer::Account(state, checkpoint, Vec::new())
            }
            Self::Pay(purse, ticket, order) => pay(keys, uplink, *purse, *ticket, order).await?,
            Self::Purses(purses) => {
                let ids = purses.iter().map(|purse| keys.purse(*purse).id());
                Answer::Purses(uplink.purses(ids.collect()).await?)
            }
            Self::Channels(ids) => Answer::Channels(read_channels(uplink, ids).await?),
            Self::Prove(id) => {
                let answer = uplink.submit(Transaction::query(Query::Channels(vec![*id]))).await?;
                Answer::Channel(answer.result.channel(*id).copied(), answer.proof.into())
            }
            Self::Check { purse, known, search } => {
                check(uplink, &keys.purse(*purse), known, search.clone()).await?
            }
            Self::Empty(purse) => Answer::Moved(empty(bank, &keys.purse(*purse), keys.id()).await?),
            Self::Refund { purse, refund, step, .. } => {
                refund.perform(*step, *purse, keys, uplink).await?
            }
            Self::Format1(step) => Answer::Format1(step.perform(keys, ways).await?),
        })
    }
}

async fn withdraw(
    keys: &Keys,
    bank: &Uplink,
    Ordered { outline, memo, notes, deposit }: &Ordered,
    nonce: u64,
    valid_through: Epoch,
    gift: Option<Gift>,
) -> Result<Answer, CallError> {
    let era = outline.era;
    let sign = |action| {
        Signed::new(keys.network, &keys.account, AccountTx { nonce, valid_through, action })
    };
    if !deposit.is_empty() {
        let notes = deposit.iter().map(|(id, note)| (*note, keys.any_note(note.era, *id)));
        let deposit = Deposit::new(keys.network, keys.id(), notes, Some(*memo));
        let order = Transaction::Account(sign(Action::Deposit(deposit)));
        let (state, checkpoint) = account_in(bank.submit(order).await?)?;
        return Ok(Answer::Account(state, checkpoint, Vec::new()));
    }
    let blinded_notes: Vec<_> = notes.iter().map(|(it, _)| keys.blinded_note(era, *it)).collect();
    let mut requests = Vec::new();
    for (&(_, denomination), note) in notes.iter().zip(&blinded_notes) {
        requests.push(NoteRequest { denomination, blinded: note.blind(keys.network) });
    }
    let consent = Consent { to: keys.id() };
    let gift = gift.map(|gift| (gift.account(), gift.key().sign(keys.network, &consent)));
    let action = Action::Withdraw(Withdrawal { era, notes: requests, memo: Some(*memo), gift });
    let (answer, minted) = bank.withdraw(sign(action), &blinded_notes).await?;
    let (state, checkpoint) = account_in(answer)?;
    let minted = notes.iter().zip(minted).filter_map(|((index, _), note)| Some((*index, note?)));
    Ok(Answer::Account(state, checkpoint, minted.collect()))
}

async fn pay(
    keys: &Keys,
    uplink: &Uplink,
    purse: PurseId,
    Ticket { valid_through, nonce }: Ticket,
    Order { purchase, notes }: &Order,
) -> Result<Answer, CallError> {
    let purse = keys.purse(purse);
    let notes: Vec<_> = notes.iter().map(|(it, note)| (*note, keys.note(note.era, *it))).collect();
    let pay = Pay::new(keys.network, purse.id(), valid_through, nonce, &notes, *purchase);
    let key = pay.secret_key(&purse);
    let answer = uplink.submit(Transaction::Pay(Signed::new(keys.network, &purse, pay))).await?;
    let channel = match *purchase {
        Purchase::Channel { .. } => key.id(),
        Purchase::Renewal { channel, .. } => channel,
        Purchase::Pass | Purchase::DatedPass => {
            let request = Signed::new(keys.network, &key, Discover { pass: answer.proof });
            return Ok(Answer::Pass(Pass::new(request, answer.checkpoint.time).into()));
        }
    };
    Ok(Answer::Channel(answer.result.channel(channel).copied(), answer.proof.into()))
}

async fn check(
    uplink: &Uplink,
    purse: &SecretKey,
    known: &[ChannelId],
    search: Vec<(RangeInclusive<u64>, Range<u64>)>,
) -> Result<Answer, CallError> {
    let mut ids = known.to_vec();
    let mut tickets = Vec::new();
    for (epochs, nonces) in search {
        for valid_through in epochs.map(Epoch) {
            for nonce in nonces.clone() {
                tickets.push(Ticket { valid_through, nonce });
                ids.push(Pay::key_for(purse, valid_through, nonce).id());
            }
        }
    }
    let mut states = read_channels(uplink, &ids).await?;
    let searched = tickets.into_iter().zip(states.split_off(known.len()));
    let found = searched.filter_map(|(ticket, state)| Some((ticket, state?))).collect();
    let state = uplink.purses(vec![purse.id()]).await?.pop().ok_or(CallError::Forged)?;
    Ok(Answer::Checked { known: states, found, state })
}

/// Moves all that a key's account has to another, and returns how much arrived. What would not cover a fee is left.
pub(crate) async fn empty(
    uplink: &Uplink,
    key: &SecretKey,
    to: AccountId,
) -> Result<Amount, CallError> {
    let network = uplink.network();
    let read = async || read_account(uplink, key.id()).await.map(|(state, at)| (state, at.epoch));
    let mut reading = read().await?;
    let balance = reading.0.balance;
    // Only a refusal shows that an account may not be emptied for free, and that uses up a nonce.
    for amount in [balance, balance.saturating_sub(network.params().transfer_fee())] {
        if amount == Amount::ZERO {
            break;
        }
        let order = outbox::sign(network.id(), key, &reading, Action::Transfer { to, amount });
        match uplink.submit(Transaction::Account(order)).await {
            Err(CallError::Refused(Refusal::InsufficientFunds { available, .. }))
                if available == amount =>
            {
                reading = read().await?
            }
            moved => return moved.map(|_| amount),
        }
    }
    Ok(Amount::ZERO)
}

pub(crate) async fn read_account(
    uplink: &Uplink,
    id: AccountId,
) -> Result<(AccountState, Checkpoint), CallError> {
    account_in(uplink.submit(Transaction::query(Query::Accounts(vec![id]))).await?)
}

pub(crate) fn account_in(
    answer: tollgate_uplink::Answer,
) -> Result<(AccountState, Checkpoint), CallError> {
    let TxResult::Accounts(accounts) = answer.result else { return Err(CallError::Forged) };
    Ok((accounts.into_iter().next().ok_or(CallError::Forged)?, answer.checkpoint))
}

async fn read_channels(
    uplink: &Uplink,
    ids: &[ChannelId],
) -> Result<Vec<Option<ChannelState>>, CallError> {
    let mut states = Vec::new();
    for ids in ids.chunks(Transaction::MAX_ITEMS) {
        states.extend(uplink.channels(ids.to_vec()).await?);
    }
    Ok(states)
}

fn chosen(indexes: &[u32], answers: impl IntoIterator<Item = bool>) -> Vec<u32> {
    indexes.iter().zip(answers).filter(|(_, is_so)| *is_so).map(|(index, _)| *index).collect()
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Params;
    use tollgate_testkit::Chain;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_account_that_a_free_transfer_has_funded_is_emptied_for_a_fee() {
        const FUNDS: Amount = Amount(1 << 30);
        let [first, second, third] = [1, 2, 3].map(|byte| SecretKey::from_seed([byte; 32]));
        let chain = Chain::start(Params::for_epoch_ms(60_000), &[(first.id(), FUNDS)]);
        let uplink = chain.uplink();
        assert_eq!(empty(&uplink, &first, second.id()).await, Ok(FUNDS));
        let fee = uplink.network().params().transfer_fee();
        assert_eq!(empty(&uplink, &second, third.id()).await, Ok(FUNDS - fee));
    }
}
