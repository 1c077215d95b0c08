//! Exchanges' offers, and their mailboxes.
//!
//! A letter pays no fee, since a buyer may have no credit. So the board has a fixed size: under 10 MB when every
//! mailbox is full. A flood pushes old letters out, and their writers post them again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tollgate_protocol::{AccountId, Letter, ListedOffer, Offer, Refusal, Timestamp, TxResult};

use crate::accounts::Accounts;
use crate::execute::BlockRun;
use crate::ledger::State;

state! {
    #[derive(Default)]
    pub struct Board(BTreeMap<AccountId, Listing>);

    struct Listing {
        offer: Offer,
        renewed: Timestamp,
        /// A snapshot shares it.
        mailbox: Arc<Mailbox>,
    }

    #[derive(Default)]
    struct Mailbox {
        /// The number of the oldest letter that is kept.
        first: u64,
        letters: VecDeque<Letter>,
    }
}

impl Board {
    pub fn offers(&self, accounts: &Accounts) -> Vec<ListedOffer> {
        let show = |(&account, listing): (&AccountId, &Listing)| ListedOffer {
            account,
            balance: accounts.balance(account),
            renewed: listing.renewed,
            offer: listing.offer.clone(),
        };
        self.0.iter().map(show).collect()
    }

    pub fn lists(&self, account: AccountId) -> bool {
        self.0.contains_key(&account)
    }

    pub fn post(&mut self, to: AccountId, letter: &Letter) -> Result<TxResult, Refusal> {
        let listing = self.0.get_mut(&to).ok_or(Refusal::NoOffer)?;
        let mailbox = Arc::make_mut(&mut listing.mailbox);
        if !mailbox.letters.contains(letter) {
            if mailbox.letters.len() == Letter::MAX_KEPT {
                mailbox.letters.pop_front();
                mailbox.first += 1;
            }
            mailbox.letters.push_back(letter.clone());
        }
        Ok(TxResult::Letters { letters: Vec::new(), next: mailbox.end() })
    }

    pub fn letters(&self, to: AccountId, first: u64) -> TxResult {
        let Some(Listing { mailbox, .. }) = self.0.get(&to) else {
            return TxResult::Refused(Refusal::NoOffer);
        };
        // A number beyond the end is from a mailbox that has been dropped since.
        let is_kept = (mailbox.first..=mailbox.end()).contains(&first);
        let first = if is_kept { first } else { mailbox.first };
        let unread = mailbox.letters.iter().skip((first - mailbox.first) as usize);
        let letters = Vec::from_iter(unread.take(Letter::MAX_AT_ONCE).cloned());
        TxResult::Letters { next: first + letters.len() as u64, letters }
    }

    pub fn expire(&mut self, now: Timestamp) {
        // A buyer may consent for 3 hours, and her exchange may have no credit left to renew with.
        self.0.retain(|_, listing| now.ms_since(listing.renewed) < 4 * Offer::LIFE_MS);
    }
}

impl Mailbox {
    fn end(&self) -> u64 {
        self.first + self.letters.len() as u64
    }
}

impl BlockRun<'_> {
    pub fn list_offer(&mut self, by: AccountId, offer: &Offer) -> Result<(), Refusal> {
        offer.check()?;
        let State { board: Board(board), accounts, checkpoint, .. } = self.state;
        let is_listed = board.contains_key(&by);
        let fee = if is_listed { self.params.renewal_fee() } else { self.params.transfer_fee() };
        let mut displaced = None;
        if !is_listed && board.len() == Offer::MAX_LISTED {
            displaced = board.keys().map(|&account| (accounts.balance(account), account)).min();
        }
        let available = accounts.balance(by);
        let needed = displaced.map_or(fee, |(balance, _)| balance.saturating_add(fee));
        if needed > available {
            return Err(Refusal::InsufficientFunds { needed, available });
        }
        accounts.debit(self.now, by, fee)?;
        if let Some((_, account)) = displaced {
            board.remove(&account);
        }
        let mailbox = board.remove(&by).map(|listing| listing.mailbox).unwrap_or_default();
        let renewed = checkpoint.map(|last| last.time).unwrap_or_default();
        board.insert(by, Listing { offer: offer.clone(), renewed, mailbox });
        self.collect(fee);
        Ok(())
    }
}
