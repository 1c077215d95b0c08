//! The way of credit from an account to a channel and back: withdrawals, payments from purses, change and reclaims.

use tollgate_protocol::{
    AccountId, Amount, ByteCount, ChannelId, ChannelTerms, Denomination, Deposit, Keyset, Opening,
    Pay, PublicKey, Purchase, Reclaim, Refusal, Role, TxResult, Version, Withdrawal,
};

use crate::accounts::Now;
use crate::channels::{Change, Rise};
use crate::execute::BlockRun;
use crate::ledger::State;
use crate::notes::Fresh;
use crate::purses::{Payer, Payment};

impl BlockRun<'_> {
    pub fn withdraw(&mut self, id: AccountId, asked: &Withdrawal) -> Result<(), Refusal> {
        let State { accounts, notes, fees, upgrades, gifts, .. } = self.state;
        let issued = notes.check_issuable(asked)?;
        let giver = asked.gift.map(|(giver, _)| giver).filter(|giver| *giver != id);
        let gift = giver.map_or(Amount::ZERO, |giver| accounts.transferable(self.now, giver));
        let available = accounts.balance(id) + gift;
        // A memo is kept for ever, so somebody must have paid for its account.
        let is_paid_for = accounts.knows(id) || gift > Amount::ZERO;
        let charged =
            if upgrades.version() < Version::FOURTH { 0 } else { asked.notes.len() as u16 };
        let price = issued.value() + accounts.least_note_fees(self.now, id, charged);
        let needed = price.max(Amount((!is_paid_for).into()));
        if needed > available {
            return Err(Refusal::InsufficientFunds { needed, available });
        }
        if let Some(giver) = giver.filter(|_| gift > Amount::ZERO) {
            *fees += accounts.transfer(self.now, giver, id, gift)?;
            self.paid += self.params.transfer_fee();
            gifts.allowances.offer(giver, id, self.time);
            // Most gifts have no allowance. One for which there is no room stays on offer.
            gifts.allowances.accept(id, giver).ok();
        }
        accounts.debit(self.now, id, issued.value())?;
        notes.issue(self.now.epoch, issued);
        if let Some(memo) = asked.memo {
            accounts.set_memo(self.now, id, Some(memo));
        }
        let fee = accounts.charge_for_notes(self.now, id, charged);
        self.collect(fee);
        Ok(())
    }

    pub fn deposit(&mut self, id: AccountId, deposit: &Deposit) -> Result<(), Refusal> {
        let State { accounts, notes, .. } = self.state;
        let spent = notes.check_spendable(deposit.notes.iter().map(|(note, _)| note))?;
        // It has no fee, so it must not open an account, nor be repeated for nothing.
        let erases = deposit.memo.is_none() && accounts.memo(id).is_some();
        if !accounts.knows(id) || deposit.notes.is_empty() && !erases {
            return Err(Refusal::Malformed);
        }
        accounts.deposit(self.now, id, spent.value());
        notes.spend(self.now.epoch, spent);
        accounts.set_memo(self.now, id, deposit.memo);
        Ok(())
    }

    pub fn reclaim(&mut self, Reclaim { to, notes }: &Reclaim) -> Result<TxResult, Refusal> {
        let reclaimed = self.state.notes.reclaimable(notes)?;
        if reclaimed.value() > Amount::ZERO {
            self.with_account(*to, |run| run.pay_reclaimed(*to, notes, reclaimed))?;
        }
        Ok(TxResult::Accounts(vec![self.state.account(*to)]))
    }

    fn pay_reclaimed(
        &mut self,
        to: AccountId,
        notes: &[Opening],
        reclaimed: Fresh,
    ) -> Result<(), Refusal> {
        let available = reclaimed.value();
        // Otherwise one note would open accounts for ever. Format 1 left only so many.
        let is_old = notes.iter().all(|note| matches!(note.keyset, Keyset::Generation(_)));
        let is_free = is_old || self.state.accounts.knows(to);
        let fee = if is_free { Amount::ZERO } else { self.params.transfer_fee() };
        if fee > available {
            return Err(Refusal::InsufficientFunds { needed: fee, available });
        }
        self.state.notes.spend(self.now.epoch, reclaimed);
        self.collect(fee);
        if is_free && !is_old {
            self.state.accounts.deposit(self.now, to, available);
        } else {
            self.state.accounts.credit(self.now, to, available - fee);
        }
        Ok(())
    }

    pub fn pay(
        &mut self,
        purse: AccountId,
        pay: &Pay,
        key: PublicKey,
    ) -> Result<TxResult, Refusal> {
        let last_answered = match pay.purchase {
            Purchase::DatedPass => {
                let life = self.params.pass_life_ms() / self.params.epoch_ms;
                pay.valid_through.plus(life.saturating_sub(1))
            }
            _ => pay.valid_through,
        };
        let payment = Payment::new(key, pay);
        let has_run = self.state.purses.has_run(payment, pay.nonce);
        if has_run != Ok(true) || self.now.epoch > last_answered {
            self.now.check_life(pay.valid_through)?;
        }
        if !has_run? {
            self.with_account(purse, |run| run.buy(purse, pay, key))?;
            self.state.purses.record(payment, last_answered);
        }
        Ok(match pay.purchase {
            Purchase::Channel { .. } => TxResult::Channels(vec![self.state.channel(key.into())]),
            Purchase::Renewal { channel, .. } => {
                TxResult::Channels(vec![self.state.channel(channel)])
            }
            Purchase::Pass => TxResult::Pass(key),
            Purchase::DatedPass => TxResult::DatedPass(key, pay.valid_through),
        })
    }

    fn buy(&mut self, purse: AccountId, pay: &Pay, key: PublicKey) -> Result<(), Refusal> {
        // A wallet takes any later refusal to mean that it still has its notes.
        let carried = pay.notes.iter().map(|(note, _)| note);
        let new = Vec::from_iter(carried.filter(|note| !self.state.purses.has_taken(purse, note)));
        let notes = self.state.notes.check_spendable(new.iter().copied())?;
        self.check_purchase(purse, pay.purchase)?;
        let needed = pay.purchase.price(self.params);
        let available = self.state.accounts.balance(purse) + notes.value();
        if needed > available {
            return Err(Refusal::InsufficientFunds { needed, available });
        }
        self.state.accounts.credit(self.now, purse, notes.value());
        self.state.notes.spend(self.now.epoch, notes);
        for note in new {
            self.state.purses.record(Payment::of_note(purse, note), pay.valid_through);
        }
        self.state.accounts.debit(self.now, purse, needed)?;
        self.collect(pay.purchase.fee(self.params));
        match pay.purchase {
            Purchase::Channel { relay, deposit } => {
                let expires = self.params.expiry(self.now.epoch);
                let terms = ChannelTerms { id: key.into(), relay, deposit, expires };
                self.state.open(self.now, purse, terms);
            }
            Purchase::Renewal { channel, amount } => self.renew(purse, channel, amount),
            Purchase::Pass | Purchase::DatedPass => {}
        }
        Ok(())
    }

    fn check_purchase(&self, purse: AccountId, purchase: Purchase) -> Result<(), Refusal> {
        let state = &*self.state;
        match purchase {
            Purchase::Pass | Purchase::DatedPass => Ok(()),
            _ if purchase.escrow() == Amount::ZERO => Err(Refusal::Malformed),
            Purchase::Channel { relay, .. } => {
                let stake = state.stakes.active(Role::Relay, relay.account());
                stake.map(drop).ok_or(Refusal::UnknownRelay)
            }
            Purchase::Renewal { channel: id, .. } => {
                let channel = state.channel(id).ok_or(Refusal::UnknownChannel)?;
                if channel.closed || channel.terms.expires <= self.now.epoch {
                    return Err(Refusal::ClosedChannel);
                }
                let payer = state.accounts.payer(purse);
                let is_own = payer != Payer::NONE && state.channels.payer(id) == Some(payer);
                is_own.then_some(()).ok_or(Refusal::UnknownChannel)
            }
        }
    }

    fn renew(&mut self, purse: AccountId, id: ChannelId, amount: ByteCount) {
        let State { accounts, channels, purses, clock, .. } = self.state;
        channels.raise_deposit(clock.claiming(), id, amount);
        purses.get_mut(accounts.payer(purse)).expect("it has a channel").escrow += amount.price();
    }

    /// Takes what a receipt has added from its purse's escrow.
    pub fn charge(&mut self, channel: ChannelId, Rise { payer, bytes, is_last }: Rise) {
        if let Some(purse) = self.state.purses.get_mut(payer) {
            purse.escrow -= bytes.price();
        }
        if is_last {
            self.refund(Change { channel, payer, amount: Amount::ZERO });
        }
    }

    /// Returns a channel's change as it closes. Only multiples of the smallest note go back: the odd rest could
    /// never leave a purse, except by a transfer that names its owner.
    pub fn refund(&mut self, Change { channel, payer, amount }: Change) {
        let State { accounts, purses, fees, .. } = self.state;
        let mut owner = channel.account();
        if let Some(purse) = purses.get_mut(payer) {
            owner = purse.id;
            purse.escrow -= amount;
            purse.channels -= 1;
            if purse.channels == 0 {
                purses.remove(payer);
                accounts.set_payer(self.now, owner, Payer::NONE);
            }
        }
        let odd = Amount(amount.0 % Denomination::SMALLEST.value().0);
        *fees += odd;
        accounts.credit(self.now, owner, amount - odd);
    }
}

impl State {
    /// Opens a channel that a purse has paid for.
    pub fn open(&mut self, now: Now, purse: AccountId, terms: ChannelTerms) {
        let mut payer = self.accounts.payer(purse);
        if payer == Payer::NONE {
            payer = self.purses.add(purse);
            self.accounts.set_payer(now, purse, payer);
        }
        let record = self.purses.get_mut(payer).expect("it has just been given a number");
        record.channels += 1;
        record.escrow += terms.deposit.price();
        self.channels.open(now.params, &mut self.earnings, terms, payer);
    }
}
