//! The relay's meter: how far it may run ahead of a client's receipts.
//!
//! The relay sends first, so a client can always leave without paying for the last of it. The
//! *credit window* bounds that loss. It starts at the channel's opening fee, which makes running
//! from a fresh channel a bad bargain, and grows with what has been paid ([`CreditRule`]).
//!
//! Bytes that were carried and not signed for are *debt*. Most debt is merely in flight. Some is
//! never paid, because a stream was reset or a connection broke with data on the way. It is never
//! forgiven either, since a cheat can fake both: it stays with the channel ([`Account`]) and takes
//! up that much of its window for good.
//!
//! The channels on a connection pool their windows, and a spent one leaves its standing to the next,
//! so a stream crosses to a successor at full speed. No stream may hold more than seven times the
//! credit that is still free, so one that its application has stopped reading cannot block the rest.
//!
//! A channel that copies of a wallet share is on one tab at a time, and takes its debt from one to
//! the next. So it has one window however many connections it is on.

use std::collections::BTreeMap;

use tollgate_protocol::{ByteCount, ChannelId, Params, Rate, Receipt, Terms, Verified};

use crate::Ending;

/// How a credit window grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CreditRule {
    first: ByteCount,
    pipe: ByteCount,
}

impl CreditRule {
    /// The rule for a relay of this speed.
    ///
    /// The pipe is sized for the longest path worth serving, not the measured one: a client can make
    /// its round trip look as long as it likes.
    pub fn new(params: &Params, speed: Rate) -> Self {
        const ROUND_TRIP_QUEUE_AND_SIGNING_MS: u64 = 1_000;
        Self {
            first: params.open_fee.buys().max(ByteCount(16 << 10)),
            pipe: speed.over_ms(ROUND_TRIP_QUEUE_AND_SIGNING_MS).min(ByteCount(32 << 20)),
        }
    }

    /// The window of a channel with this standing: a quarter of it, but no less than the fee and no
    /// more than the pipe. A thirty-second on top is room for the streams that get cancelled.
    pub fn window(&self, standing: ByteCount) -> ByteCount {
        let flight = ByteCount(standing.0 / 4).min(self.pipe).max(self.first);
        flight.saturating_add(ByteCount(standing.0 / 32))
    }

    /// The debt that a channel's opening fee makes up for.
    pub fn first_window(&self) -> ByteCount {
        self.first
    }
}

/// What a relay remembers of a channel between connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    /// The channel.
    pub terms: Terms,
    /// Its highest total.
    pub paid: ByteCount,
    /// What its window has grown by: its own payments, and those of the channels it succeeded.
    pub standing: ByteCount,
    /// Carried and not signed for.
    pub debt: ByteCount,
}

impl Account {
    /// A channel with no history beyond this total.
    pub fn new(terms: Terms, paid: ByteCount) -> Self {
        Self { terms, paid, standing: paid, debt: ByteCount::ZERO }
    }

    /// Learns of a total, if it is higher, and returns the difference.
    pub fn raise(&mut self, total: ByteCount) -> ByteCount {
        let more = total.saturating_sub(self.paid);
        self.paid += more;
        self.standing = self.standing.saturating_add(more);
        self.debt = self.debt.saturating_sub(more);
        more
    }

    /// What it can still pay.
    pub fn left(&self) -> ByteCount {
        self.terms.deposit.saturating_sub(self.paid)
    }
}

/// One connection's credit.
#[derive(Debug)]
pub struct Tab {
    rule: CreditRule,
    /// In the order of their use. While they are here, their debts are pooled in `debt`.
    accounts: Vec<Account>,
    /// Those that still take receipts, and give no more credit.
    recalled: Vec<ChannelId>,
    debt: ByteCount,
    /// Paid for debt that had left with a shared channel, and set against it when it comes back.
    ahead: ByteCount,
    /// What a spent channel leaves when its successor has not come yet.
    bequest: ByteCount,
    /// What each open stream has been sent and its application has not taken.
    unread: BTreeMap<u32, ByteCount>,
}

impl Tab {
    /// A tab with no channel, and so no credit.
    pub fn new(rule: CreditRule) -> Self {
        let ([debt, ahead, bequest], unread) = ([ByteCount::ZERO; 3], BTreeMap::new());
        Self { rule, accounts: Vec::new(), recalled: Vec::new(), debt, ahead, bequest, unread }
    }

    /// Adds a channel after the others.
    pub fn attach(&mut self, mut account: Account) {
        let prepaid = self.ahead.min(account.debt);
        self.ahead -= prepaid;
        self.debt += std::mem::take(&mut account.debt) - prepaid;
        account.standing = account.standing.saturating_add(std::mem::take(&mut self.bequest));
        self.accounts.push(account);
    }

    /// Takes every channel off, each with as much of the debt as its window answered for. Otherwise
    /// one channel could lend its window again and again, and have others take the blame.
    pub fn settle(&mut self) -> Vec<Account> {
        let mut accounts = std::mem::take(&mut self.accounts);
        for account in &mut accounts {
            account.debt = self.debt.min(self.rule.window(account.standing));
            self.debt -= account.debt;
        }
        if let Some(last) = accounts.last_mut() {
            last.debt += std::mem::take(&mut self.debt);
        }
        accounts
    }

    /// Gives no more credit on a channel, so that little is owed by the time that it is lent.
    pub fn recall(&mut self, channel: ChannelId) {
        let held = self.accounts.iter().any(|account| account.terms.id == channel);
        self.recalled.extend(held.then_some(channel));
    }

    /// Takes a channel off for another connection, with the debt that the others cannot answer for.
    pub fn lend(&mut self, channel: ChannelId) -> Option<Account> {
        let mut account = self.remove(channel)?;
        account.debt = self.debt.saturating_sub(self.window_of(&self.accounts));
        self.debt -= account.debt;
        Some(account)
    }

    /// Drops a channel that is being closed. The debt stays with the others.
    pub fn release(&mut self, channel: ChannelId) -> Option<Account> {
        let account = self.remove(channel)?;
        let heir = self.accounts.first_mut().map_or(&mut self.bequest, |next| &mut next.standing);
        *heir = heir.saturating_add(account.standing);
        Some(account)
    }

    /// Takes a receipt, and returns its channel as it now stands. A spent one leaves the tab.
    pub fn handle_receipt(&mut self, receipt: &Verified<Receipt>) -> Result<Account, Ending> {
        let mut accounts = self.accounts.iter_mut();
        let account = accounts.find(|account| account.terms.id == receipt.channel);
        let account = account.ok_or(Ending::MisdirectedReceipt)?;
        match receipt.total {
            total if total > account.terms.deposit => return Err(Ending::OverflowingReceipt),
            total if total < account.paid => return Err(Ending::FallingReceipt),
            total if total == account.paid => return Err(Ending::ReplayedReceipt),
            total => {
                let more = account.raise(total);
                self.ahead = self.ahead.saturating_add(more.saturating_sub(self.debt));
                self.debt = self.debt.saturating_sub(more);
            }
        }
        let account = *account;
        if account.left().0 == 0 {
            self.release(account.terms.id);
        }
        Ok(account)
    }

    /// The client says that its application took these bytes from a stream.
    pub fn handle_taken(&mut self, stream: u32, bytes: ByteCount) {
        if let Some(unread) = self.unread.get_mut(&stream) {
            *unread = unread.saturating_sub(bytes);
        }
    }

    /// A stream is over.
    pub fn handle_end(&mut self, stream: u32) {
        self.unread.remove(&stream);
    }

    /// How much may be sent to the client on this stream now.
    pub fn room_to_send(&self, stream: u32) -> ByteCount {
        const WORTH_A_PACKET: u64 = 1024;
        let (free, unread) = (self.free().0, self.unread.get(&stream).map_or(0, |it| it.0));
        // The largest n with unread + n <= 7 (free - n).
        let share = free.saturating_mul(7).saturating_sub(unread).div_ceil(8);
        let share = if unread > 0 && share < WORTH_A_PACKET { 0 } else { share };
        ByteCount(share).min(self.affordable())
    }

    /// How much may be passed on from the client now.
    pub fn room_to_forward(&self) -> ByteCount {
        self.free().min(self.affordable())
    }

    /// These bytes were sent to the client.
    pub fn handle_sent(&mut self, stream: u32, bytes: ByteCount) {
        *self.unread.entry(stream).or_default() += bytes;
        self.debt += bytes;
    }

    /// These bytes were passed on from the client.
    pub fn handle_forwarded(&mut self, bytes: ByteCount) {
        self.debt += bytes;
    }

    /// The channels with money left.
    pub fn accounts(&self) -> &[Account] {
        &self.accounts
    }

    /// The pooled credit window.
    pub fn window(&self) -> ByteCount {
        self.window_of(self.in_force())
    }

    /// Carried and not signed for.
    pub fn debt(&self) -> ByteCount {
        self.debt
    }

    /// Whether the debt leaves too little credit to be of use.
    pub fn is_short(&self) -> bool {
        self.room_to_forward().0 < self.rule.first.0 / 16
    }

    /// Whether that would still be so if every open stream were paid for.
    pub fn is_worn_out(&self) -> bool {
        let unread = self.unread.values().copied().fold(ByteCount::ZERO, ByteCount::saturating_add);
        self.window().saturating_sub(self.debt.saturating_sub(unread)).0 < self.rule.first.0 / 16
    }

    fn remove(&mut self, channel: ChannelId) -> Option<Account> {
        let place = self.accounts.iter().position(|account| account.terms.id == channel)?;
        self.recalled.retain(|recalled| *recalled != channel);
        Some(self.accounts.remove(place))
    }

    fn in_force(&self) -> impl Iterator<Item = &Account> {
        self.accounts.iter().filter(|account| !self.recalled.contains(&account.terms.id))
    }

    fn window_of<'a>(&self, accounts: impl IntoIterator<Item = &'a Account>) -> ByteCount {
        let windows = accounts.into_iter().map(|account| self.rule.window(account.standing));
        windows.fold(ByteCount::ZERO, ByteCount::saturating_add)
    }

    fn free(&self) -> ByteCount {
        self.window().saturating_sub(self.debt)
    }

    fn affordable(&self) -> ByteCount {
        let left = self.in_force().map(Account::left);
        left.fold(ByteCount::ZERO, ByteCount::saturating_add).saturating_sub(self.debt)
    }
}
