//! Turns an account's balance into channels, by way of blind notes, and takes the change back.
//!
//! ```text
//! account ──withdraw──▶ notes ──spend──▶ channel ──close──▶ the channel key's account
//!                         ▲                                            │
//!                         └──────────────────withdraw──────────────────┘
//! ```
//!
//! Four rules keep money safe through crashes, old backups and clones:
//!
//! 1. Every one-time key follows from the wallet's key, a generation, a series and a counter.
//! 2. What is about to be sent is on disk first, and every transaction is safe to repeat.
//! 3. Only the ledger's certified word makes the wallet give anything up. Silence changes nothing.
//! 4. When the ledger shows that a note was spent, or a one-time account emptied, by someone else, that
//!    is another copy of the wallet, and this one reads the truth back from the ledger.
//!
//! Any call may be dropped halfway. One background task finishes what was begun, keeps notes in
//! stock, exchanges old ones for new, and collects change.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod book;
mod gift;
mod invitation;
mod keeper;
mod link;
mod phrase;
mod recover;
mod size;
mod spend;
mod stock;
mod store;
mod withdraw;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Notify, OnceCell, Semaphore};
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_platform::files::FileError;
use tollgate_protocol::{
    AccountId, Amount, ByteCount, ChannelId, Denomination, Discover, Epoch, Generation, Network,
    Purpose, RelayId, SecretKey, Signed, Spend,
};
use tollgate_transport::{Funding, Observer};
use tollgate_uplink::{CallError, Uplink};

pub use self::book::{Balance, Change};
use self::book::{Book, Slot, Stage};
pub use self::gift::Gift;
pub use self::invitation::{Introduction, Invitation};
pub use self::link::BadLink;
pub use self::phrase::{BadPhrase, key_of, phrase_of};
pub use self::size::ChannelSize;
use self::store::Store;

/// One key's money. Clones share it, and its background task ends with the last of them.
#[derive(Clone)]
pub struct Wallet {
    core: Arc<Core>,
    _keeper: Arc<DropGuard>,
}

/// One of a wallet's channels, as `/v1/channels` shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ChannelRecord {
    /// Its one-time key.
    pub id: ChannelId,
    /// Whom it pays.
    pub relay: RelayId,
    /// The most that it can pay for.
    pub deposit_bytes: ByteCount,
    /// The highest total signed on it.
    pub signed_bytes: ByteCount,
    /// The first epoch in which it is not served.
    pub expires: Epoch,
    /// Whether it can still be used.
    pub open: bool,
}

/// Why a wallet could not do something. Nothing is lost by any of these.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum WalletError {
    #[error(
        "empty wallet: that takes {needed} of credit, and there is {available}; \
         redeem a gift, or have credit sent to this wallet's account"
    )]
    Empty { needed: Amount, available: Amount },
    #[error("spent gift: its credit has already been taken; ask for a new one")]
    SpentGift,
    #[error("another copy of this wallet keeps spending its notes; give each device its own")]
    Contested,
    #[error("the data folder belongs to another key or network; choose another folder")]
    ForeignFolder,
    #[error(transparent)]
    Ledger(#[from] CallError),
    #[error(transparent)]
    File(#[from] Arc<FileError>),
}

impl Wallet {
    /// Opens the wallet of `key`'s account, with its record in `folder`, which it locks. It waits
    /// for nothing but the disk. A record that is missing, old or damaged is rebuilt.
    pub fn open(key: SecretKey, folder: &Path, uplink: Uplink) -> Result<Self, WalletError> {
        Self::open_apart(key, folder, uplink.clone(), uplink)
    }

    /// The same, sending all that names the account by `bank`, so that whoever carries the rest
    /// cannot put the two together.
    pub fn open_apart(
        key: SecretKey,
        folder: &Path,
        uplink: Uplink,
        bank: Uplink,
    ) -> Result<Self, WalletError> {
        let (store, book) = Store::open(folder, uplink.network(), key.id())?;
        let generation = book.cursors.last_key_value().map(|((generation, _), _)| *generation);
        let core = Arc::new(Core {
            key,
            uplink,
            bank,
            store,
            state: Mutex::new(State {
                book,
                generation,
                busy: BTreeSet::new(),
                expected: BTreeMap::new(),
                anticipated: None,
                signed: ByteCount::ZERO,
                reading: None,
            }),
            account: tokio::sync::Mutex::new(()),
            recovery: tokio::sync::Mutex::new(()),
            sweep: tokio::sync::Mutex::new(()),
            withdrawals: Semaphore::new(withdraw::AT_ONCE),
            looked_ahead: OnceCell::new(),
            unsaved: AtomicBool::new(false),
            curious: AtomicBool::new(false),
            chores: Notify::new(),
            stop: CancellationToken::new(),
        });
        tokio::spawn(core.stop.clone().run_until_cancelled_owned(keeper::run(core.clone())));
        Ok(Self { _keeper: Arc::new(core.stop.clone().drop_guard()), core })
    }

    /// The balance as last saved in a folder, which a running client may be using, with a fresh
    /// reading of the account.
    pub fn saved_balance(folder: &Path, account: Amount) -> Result<Balance, WalletError> {
        let Some(mut book) = Store::read(folder)? else {
            return Ok(Balance { account, ..Balance::default() });
        };
        book.set_account(account);
        Ok(book.balance())
    }

    /// Keeps notes in stock for this many channels of one size, so that opening one does not follow
    /// a withdrawal. A pass costs [`Self::pass_size`].
    pub fn expect(&self, size: ChannelSize, count: usize) {
        if self.core.state.lock().expected.insert(size, count) != Some(count) {
            self.core.chores.notify_one();
        }
    }

    /// Keeps notes for one more channel of this size for the next few epochs, in place of whatever
    /// was anticipated before.
    pub fn anticipate(&self, size: ChannelSize) {
        const EPOCHS: u32 = 3;
        let epoch = Duration::from_millis(self.network().params().epoch_ms);
        self.core.state.lock().anticipated = Some((size, Instant::now() + EPOCHS * epoch));
        self.core.chores.notify_one();
    }

    /// Opens a channel. If the ledger does not answer, the next call for the same relay and size
    /// takes up the same spend; failing that, the channel turns up in [`Self::open_to`].
    pub async fn open_channel(
        &self,
        relay: RelayId,
        size: ChannelSize,
    ) -> Result<Funding, WalletError> {
        let size = size.max(self.least_size());
        for _ in 0..spend::ATTEMPTS {
            let slot = self.core.spend(size, Purpose::Channel(relay)).await?;
            let id = self.core.channel_id(slot);
            // An old backup can repeat an opening whose channel has since been closed.
            if let Some(funding) = self.funding(id) {
                return Ok(funding);
            }
        }
        Err(WalletError::Contested)
    }

    /// Sees through any spend that was begun and is no longer waited for.
    pub async fn finish_spends(&self) -> Result<(), WalletError> {
        self.core.conclude_abandoned().await
    }

    /// The open channels to one relay, oldest first.
    pub fn open_to(&self, relay: RelayId) -> Vec<Funding> {
        let mut open = self.channels();
        open.retain(|channel| channel.open && channel.relay == relay);
        open.iter().filter_map(|channel| self.funding(channel.id)).collect()
    }

    /// What it takes to use a channel, while it is open.
    pub fn funding(&self, id: ChannelId) -> Option<Funding> {
        let channel = self.core.state.lock().book.channels.get(&id)?.clone();
        let Stage::Open(proof) = channel.stage else { return None };
        Some(Funding { key: self.core.key_of(channel.slot), proof: *proof, signed: channel.signed })
    }

    /// Stops using a channel, and collects its change once it closes: soon if its relay has been
    /// asked to close it, and otherwise when it expires.
    pub fn give_back(&self, id: ChannelId, change: Change) {
        if let Some(channel) = self.core.state.lock().book.channels.get_mut(&id)
            && !matches!(channel.stage, Stage::Closed)
        {
            channel.stage = Stage::Returning(change);
        }
        self.core.save_later();
        self.core.chores.notify_one();
    }

    /// Buys a pass, and returns the request that shows its relays.
    pub async fn buy_pass(&self) -> Result<Signed<Discover>, WalletError> {
        loop {
            let bought = self.core.state.lock().book.passes.pop_first();
            if let Some((slot, pass)) = bought {
                self.core.save_later();
                let key = self.core.key_of(slot);
                return Ok(Signed::new(self.network().id(), &key, Discover { pass }));
            }
            self.core.spend(self.pass_size(), Purpose::Pass).await?;
        }
    }

    /// The smallest channel worth opening, of which the fee takes no more than half.
    pub fn least_size(&self) -> ChannelSize {
        ChannelSize::covering(ByteCount(self.network().params().open_fee.0.saturating_mul(2)))
    }

    /// The notes that a pass takes.
    pub fn pass_size(&self) -> ChannelSize {
        ChannelSize::covering(self.network().params().pass_fee.buys())
    }

    /// Takes a gift: what is [expected](Self::expect) as notes, and the rest into the account.
    /// Taking the same one again does nothing.
    pub async fn redeem(&self, gift: Gift) -> Result<(), WalletError> {
        self.core.redeem(gift).await
    }

    /// Has the next wallet that is opened in this folder [restore](Self::restore) itself.
    pub fn restore_later(folder: &Path) -> Result<(), WalletError> {
        Ok(Store::ask_for_restoring(folder).map_err(Arc::new)?)
    }

    /// Reads everything back from the ledger, as far as the network's beginning.
    pub async fn restore(&self) -> Result<Balance, WalletError> {
        self.core.state.lock().book.distrust();
        self.core.catch_up().await?;
        Ok(self.balance())
    }

    /// Reads it back only if there is a sign that its record is out of date.
    pub async fn catch_up(&self) -> Result<(), WalletError> {
        self.core.catch_up().await
    }

    /// The balance, after asking the ledger about the account.
    pub async fn refresh(&self) -> Result<Balance, WalletError> {
        self.core.read_account(self.account()).await?;
        Ok(self.balance())
    }

    /// Has the account read again before long. However often this is called, it costs little.
    pub fn refresh_later(&self) {
        self.core.refresh_later();
    }

    /// Tells the wallet of each total that a tunnel signs, and then tells `next`.
    pub fn observer(&self, next: Option<Observer>) -> Observer {
        let core = Arc::downgrade(&self.core);
        Arc::new(move |terms, total| {
            core.upgrade().inspect(|core| core.spent(terms.id, total));
            next.iter().for_each(|next| next(terms, total));
        })
    }

    /// Takes note of a total that was signed earlier, and that a relay has shown.
    pub fn resume(&self, id: ChannelId, total: ByteCount) {
        if self.core.state.lock().book.raise(id, total) > ByteCount::ZERO {
            self.core.save_later();
        }
    }

    /// Where the money is, as far as is known.
    pub fn balance(&self) -> Balance {
        self.core.state.lock().book.balance()
    }

    /// Every channel, spent ones too, oldest first.
    pub fn channels(&self) -> Vec<ChannelRecord> {
        let state = self.core.state.lock();
        let mut channels: Vec<_> = state.book.channels.values().collect();
        channels.sort_by_key(|it| (it.terms.expires, it.terms.deposit, it.slot));
        let record = |channel: &book::Channel| ChannelRecord {
            id: channel.terms.id,
            relay: channel.terms.relay,
            deposit_bytes: channel.terms.deposit,
            signed_bytes: channel.signed,
            expires: channel.terms.expires,
            open: matches!(channel.stage, Stage::Open(_)),
        };
        channels.into_iter().map(record).collect()
    }

    /// What was signed in each recent epoch.
    pub fn spending(&self) -> BTreeMap<Epoch, ByteCount> {
        self.core.state.lock().book.spending.clone()
    }

    /// What has been signed since the wallet was opened.
    pub fn signed_since_opening(&self) -> ByteCount {
        self.core.state.lock().signed
    }

    /// The epoch that it should be by now, if the ledger has kept its schedule since it last spoke.
    pub fn epoch(&self) -> Option<Epoch> {
        self.core.likely_epoch()
    }

    /// Where to send this wallet credit.
    pub fn account(&self) -> AccountId {
        self.core.key.id()
    }

    /// Its way to the ledger.
    pub fn uplink(&self) -> &Uplink {
        &self.core.uplink
    }

    /// The network that it is on.
    pub fn network(&self) -> &Network {
        self.core.uplink.network()
    }

    /// Ends the background task, and leaves the notes in one-time accounts, where they cannot expire.
    /// For before a long absence: the wallet takes them out again when it is next opened.
    pub async fn park(&self) -> Result<(), WalletError> {
        self.core.stop.cancel();
        let some =
            |state: &State| state.book.notes.keys().take(Spend::MAX_NOTES).copied().collect();
        while self.core.deposit(some, Change::Notes).await?.is_some() {}
        Ok(())
    }

    /// Ends the background task and saves the newest totals. Without it nothing is lost but time.
    pub async fn stop(&self) -> Result<(), WalletError> {
        self.core.stop.cancel();
        self.core.save().await
    }
}

struct Core {
    key: SecretKey,
    uplink: Uplink,
    bank: Uplink,
    store: Store,
    state: Mutex<State>,
    /// Held while notes are fetched for a need, so that many needs make one withdrawal.
    account: tokio::sync::Mutex<()>,
    recovery: tokio::sync::Mutex<()>,
    /// Held while change is collected or notes exchanged, so that a need does not find the wallet empty.
    sweep: tokio::sync::Mutex<()>,
    withdrawals: Semaphore,
    looked_ahead: OnceCell<()>,
    unsaved: AtomicBool,
    /// The account may have been paid since it was last read.
    curious: AtomicBool,
    chores: Notify,
    stop: CancellationToken,
}

struct State {
    book: Book,
    /// The newest that is known to have begun.
    generation: Option<Generation>,
    /// Blanks and intents that some call is working on.
    busy: BTreeSet<Slot>,
    expected: BTreeMap<ChannelSize, usize>,
    /// One more channel to keep notes for, and until when.
    anticipated: Option<(ChannelSize, Instant)>,
    signed: ByteCount,
    /// The wallet's own account, as last read. For a moment it saves the next reader a block's wait.
    reading: Option<withdraw::OwnReading>,
}

impl State {
    /// How many channels of each size to keep notes for.
    fn wanted(&self) -> BTreeMap<ChannelSize, usize> {
        let mut wanted = self.expected.clone();
        if let Some((size, until)) = self.anticipated
            && Instant::now() < until
        {
            *wanted.entry(size).or_default() += 1;
        }
        wanted
    }

    /// The notes that can buy something.
    fn held(&self) -> Vec<(Slot, Denomination)> {
        let usable = self.book.notes.iter().filter(|(slot, _)| self.is_usable(slot));
        usable.map(|(slot, note)| (*slot, note.denomination)).collect()
    }

    /// One spend's worth of the notes that can only be exchanged.
    fn unusable(&self) -> Vec<Slot> {
        let unusable = self.book.notes.keys().filter(|slot| !self.is_usable(slot));
        unusable.take(Spend::MAX_NOTES).copied().collect()
    }

    /// What is in notes, or on its way to being new ones.
    fn withdrawn(&self) -> Amount {
        let purses = self.book.purses.values().filter(|(_, change)| *change == Change::Notes);
        purses.map(|(amount, _)| *amount).sum::<Amount>() + self.book.balance().notes
    }

    fn is_usable(&self, slot: &Slot) -> bool {
        !self.has_lapsed(slot) && !self.book.shown.contains(slot)
    }

    fn has_lapsed(&self, slot: &Slot) -> bool {
        self.generation.is_some_and(|now| slot.generation < now && !slot.generation.is_live_in(now))
    }

    fn catch_up_to(&mut self, generation: Generation) {
        self.generation = self.generation.max(Some(generation));
        if !self.book.behind {
            self.book.synced = self.book.synced.max(generation);
        }
    }
}

/// Keeps others off some slots until it is dropped, which must be outside the state's lock.
struct Claim<'a> {
    core: &'a Core,
    slots: Vec<Slot>,
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut state = self.core.state.lock();
        for slot in &self.slots {
            state.busy.remove(slot);
        }
        let State { book, .. } = &*state;
        if self
            .slots
            .iter()
            .any(|it| book.intents.contains_key(it) || book.blinded_notes.contains_key(it))
        {
            self.core.chores.notify_one();
        }
    }
}

impl Core {
    /// The key of the channel, pass or account that a slot's note buys.
    fn key_of(&self, slot: Slot) -> SecretKey {
        self.note_key(slot).bind(slot.generation)
    }

    /// The key that spends a slot's note.
    fn note_key(&self, slot: Slot) -> SecretKey {
        let path = (self.uplink.network().id(), slot);
        SecretKey::from_seed(self.key.derive("tollgate/wallet/2", &path))
    }

    /// The channel that a spend opens if this slot's note comes first in it.
    fn channel_id(&self, slot: Slot) -> ChannelId {
        self.key_of(slot).id()
    }

    fn refresh_later(&self) {
        if !self.curious.swap(true, Relaxed) {
            self.chores.notify_one();
        }
    }

    /// The way to the ledger for this account's business.
    fn uplink_of(&self, account: AccountId) -> &Uplink {
        if account == self.key.id() { &self.bank } else { &self.uplink }
    }

    fn claim(&self, state: &mut State, slots: Vec<Slot>) -> Claim<'_> {
        state.busy.extend(&slots);
        Claim { core: self, slots }
    }

    fn spent(&self, id: ChannelId, total: ByteCount) {
        let epoch = self.likely_epoch();
        let State { book, signed, .. } = &mut *self.state.lock();
        let more = book.raise(id, total);
        *signed += more;
        if let Some(epoch) = epoch {
            *book.spending.entry(epoch).or_default() += more;
        }
        self.save_later();
    }

    fn likely_epoch(&self) -> Option<Epoch> {
        let latest = self.uplink.latest()?;
        let now = self.uplink.now()?;
        let length = self.uplink.network().params().epoch_ms;
        Some(latest.epoch.plus(now.ms_since(latest.epoch_ends).div_ceil(length)))
    }
}
