//! The wallet's public interface.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio_util::sync::DropGuard;
use tollgate_platform::clock;
use tollgate_platform::home::{Home, Ownership};
use tollgate_protocol::{
    AccountId, Amount, ByteCount, ChannelId, Epoch, Network, NetworkId, PublicKey, RelayId,
    SecretKey, Timestamp,
};
use tollgate_transport::{Funding, ReceiptObserver};
use tollgate_uplink::{CallError, Uplink};

use crate::call::Ways;
use crate::driver::Driver;
use crate::error::WalletError;
use crate::format1;
use crate::history::History;
use crate::machine::{Event, Now, Reply, Request, Usage};
use crate::outbox::{Outbox, Outcome};
use crate::pass::Pass;
use crate::record::{Balance, ChannelRecord, Lane, Record, Source};
use crate::size::ChannelSize;
use crate::store::Store;

/// One key's money. Clones share it, and its background task ends with the last of them.
///
/// This pays one relay by hand. `tollgate-client` does it for all the relays that it uses.
///
/// ```no_run
/// use tollgate_protocol::{Contact, SecretKey};
/// use tollgate_transport::{Target, Tunnel, TunnelOptions};
/// use tollgate_uplink::Uplink;
/// use tollgate_wallet::{ChannelSize, Wallet};
///
/// # type Error = Box<dyn std::error::Error>;
/// # async fn pay(key: SecretKey, uplink: Uplink, contact: Contact) -> Result<(), Error> {
/// let wallet = Wallet::open(key, "data".as_ref(), uplink)?;
/// let channel = wallet.open_channel(contact.relay, ChannelSize::FIRST).await?;
///
/// // The observer tells the wallet of each total that the tunnel signs.
/// let options = TunnelOptions { observer: Some(wallet.observer(None)), ..TunnelOptions::default() };
/// let tunnel = Tunnel::connect(&contact, &options).await?;
/// tunnel.attach(wallet.network(), channel).await?;
/// let stream = tunnel.open(&Target::Host { host: "example.org".into(), port: 443 }).await?;
/// # Ok(()) }
/// ```
#[derive(Clone)]
pub struct Wallet {
    pub(crate) driver: Arc<Driver>,
    running: Option<Arc<DropGuard>>,
}

impl Wallet {
    /// Opens the wallet of `key`'s account, with its record in `folder`, which it locks. It waits
    /// for nothing but the disk. A record that is missing, old or damaged is rebuilt.
    pub fn open(key: SecretKey, folder: &Path, uplink: Uplink) -> Result<Self, WalletError> {
        let ownership = Home::within(folder).take().map_err(Arc::new)?;
        Self::open_as(&ownership, key, folder, uplink.clone(), uplink)
    }

    /// The same, with its history beside a key file. All that names the account goes by `account_uplink`, so that
    /// whoever carries the rest cannot put the two together.
    pub fn open_as(
        owner: &Ownership,
        key: SecretKey,
        folder: &Path,
        uplink: Uplink,
        account_uplink: Uplink,
    ) -> Result<Self, WalletError> {
        let (history, mut outbox) = read_outbox(owner, &key, Some(folder), uplink.network())?;
        // The next save of the record drops an old one's gifts, so they are in the history first.
        let gifts = outbox.unsaved();
        if !gifts.is_empty() {
            history.append(&gifts).map_err(Arc::new)?;
            outbox.handle_saved(&gifts);
        }
        let (store, record) = Store::open(folder, uplink.network(), key.id())?;
        let ways = Ways { account: account_uplink, anonymous: uplink };
        Ok(Self::start(Driver::new(key, store, record, Some((history, outbox)), ways)))
    }

    /// Opens only the account and its history, which is all that a payment needs. It touches no note, does nothing
    /// by itself, and only reads the `folder` that has the key's record.
    pub fn open_account(
        owner: &Ownership,
        key: SecretKey,
        folder: Option<&Path>,
        uplink: Uplink,
    ) -> Result<Self, WalletError> {
        let history = Some(read_outbox(owner, &key, folder, uplink.network())?);
        let new = Record::new(uplink.network(), key.id());
        let saved = folder.and_then(|folder| Store::read(folder).ok()?);
        let record = saved.filter(|saved| saved.owner == new.owner).unwrap_or(new);
        let ways = Ways { account: uplink.clone(), anonymous: uplink };
        let driver = Driver::new(key, Store::default(), record, history, ways);
        driver.stop.cancel();
        Ok(Self { driver, running: None })
    }

    /// A wallet for a load test, which has more users than a process has files. It saves nothing, and reads its
    /// account only if it is not [told](Self::assume_new_key) that it is empty.
    pub fn for_load_test(key: SecretKey, uplink: Uplink) -> Self {
        let mut record = Record::new(uplink.network(), key.id());
        record.sweep = format1::Sweep::Over;
        let ways = Ways { account: uplink.clone(), anonymous: uplink };
        Self::start(Driver::new(key, Store::default(), record, None, ways))
    }

    fn start(driver: Arc<Driver>) -> Self {
        driver.start();
        if driver.history.is_some() {
            driver.spawn(Box::pin(Self { driver: driver.clone(), running: None }.keep_following()));
            driver.spawn(Box::pin(driver.clone().hand_in_receipts()));
        }
        Self { running: Some(Arc::new(driver.stop.clone().drop_guard())), driver }
    }

    /// Whether it is more than [an account](Self::open_account).
    pub fn has_notes(&self) -> bool {
        self.running.is_some()
    }

    /// The genesis and the account that a folder's record is for, if it can be read.
    pub fn saved_owner(folder: &Path) -> Option<(NetworkId, AccountId)> {
        Some(Store::read(folder).ok()??.owner)
    }

    /// Has a load test's wallet look for change as often as so many users' would together.
    pub fn stand_for(&self, users: NonZeroU32) {
        self.driver.handle(Event::StandFor(users));
    }

    /// Says that the key has just been made, which spares it every question about its past.
    pub fn assume_new_key(&self) {
        self.driver.confirm_history(None);
        self.assume_no_old_notes();
    }

    pub(crate) fn assume_no_old_notes(&self) {
        self.driver.is_new_key.store(true, Relaxed);
        self.driver.handle(Event::NewKey);
    }

    /// Removes the record from a folder that is not in use, so that it can serve another key.
    pub fn remove_saved(folder: &Path) -> Result<(), WalletError> {
        Ok(Store::remove_from(folder).map_err(Arc::new)?)
    }

    /// The [channels](Self::channels) in a wallet's folder, even while that wallet is open elsewhere.
    /// There are none if its record is for another network.
    pub fn saved_channels(
        folder: &Path,
        network: &Network,
    ) -> Result<Vec<ChannelRecord>, WalletError> {
        let record = Store::read(folder)?.filter(|record| record.log == network.log());
        Ok(record.as_ref().map(Record::channels).unwrap_or_default())
    }

    /// The relays at which it has found channels that the record lacked. Each is told once.
    pub fn take_recovered_relays(&self) -> BTreeSet<RelayId> {
        self.driver.machine.lock().take_recovered_relays()
    }

    /// Keeps notes in stock for this, so that a purchase does not follow a withdrawal.
    pub fn expect(&self, usage: Usage) {
        self.driver.handle(Event::Expect(usage));
    }

    /// Opens a channel to a relay that may see the user's address.
    pub async fn open_channel(
        &self,
        relay: RelayId,
        size: ChannelSize,
    ) -> Result<Funding, WalletError> {
        self.open_channel_in(Lane::Direct, relay, size).await
    }

    /// Opens a channel from one of this lane's purses. A user's last from each purse is of whatever size is left.
    ///
    /// If the ledger does not answer, the next call for the same relay takes up the same order; failing that, the
    /// channel turns up in [`Self::open_to`].
    pub async fn open_channel_in(
        &self,
        lane: Lane,
        relay: RelayId,
        size: ChannelSize,
    ) -> Result<Funding, WalletError> {
        self.fund(Request::Open(relay, lane, size.max(self.least_size()).value())).await
    }

    /// Raises an open channel's deposit, by at most `price` less a small fee. Its relay must be shown the new proof.
    pub async fn renew_channel(
        &self,
        id: ChannelId,
        price: Amount,
    ) -> Result<Funding, WalletError> {
        self.fund(Request::Renew(id, price)).await
    }

    async fn fund(&self, request: Request) -> Result<Funding, WalletError> {
        match self.driver.request(request).await? {
            Reply::Channel(funding) => Ok(self.without_hearsay(*funding)),
            _ => Err(CallError::Forged.into()),
        }
    }

    /// Waits for the answer to every purchase that has been ordered.
    pub async fn finish_purchases(&self) -> Result<(), WalletError> {
        self.driver.request(Request::Settle).await.map(drop)
    }

    /// The open channels to one relay, oldest first.
    pub fn open_to(&self, relay: RelayId) -> Vec<Funding> {
        let mut open = self.channels();
        open.retain(|channel| channel.open && channel.relay == relay);
        open.iter().filter_map(|channel| self.funding(channel.id)).collect()
    }

    /// What it takes to use a channel, while it is open.
    pub fn funding(&self, id: ChannelId) -> Option<Funding> {
        let funding = self.driver.machine.lock().funding(id)?;
        Some(self.without_hearsay(funding))
    }

    /// A false network's ledger could name any total, and a receipt for it would be valid on the real network.
    fn without_hearsay(&self, mut funding: Funding) -> Funding {
        if !self.network().is_proven() {
            let own = self.driver.store.totals.lock().get(funding.key.id());
            funding.signed = funding.signed.min(own);
        }
        funding
    }

    /// The key of one of its [channels](Self::channels), even one that is closed.
    pub fn channel_key(&self, id: ChannelId) -> Option<SecretKey> {
        Some(self.driver.keys.channel(self.source_of(id)?))
    }

    /// The lane of one of its [channels](Self::channels). A lost disk does not lose it.
    pub fn lane_of(&self, id: ChannelId) -> Option<Lane> {
        Some(match self.source_of(id)? {
            Source::Purse(purse, _) => purse.lane,
            Source::Format1(slot) => slot.lane(),
        })
    }

    /// Stops using a channel. Its change comes back once it closes: soon if its relay has been
    /// asked to close it, and otherwise when it expires.
    pub fn give_back(&self, id: ChannelId) {
        self.driver.store.save_later();
        self.driver.handle(Event::GiveBack(id));
    }

    /// Writes the wallet's file now, rather than within the next few seconds.
    pub async fn save(&self) -> Result<(), WalletError> {
        self.driver.save().await
    }

    /// Buys a pass from one of this lane's purses. Tell it [what the pass shows](Self::learn_relays).
    pub async fn buy_pass(&self, lane: Lane) -> Result<Pass, WalletError> {
        match self.driver.request(Request::Pass(lane)).await? {
            Reply::Pass(pass) => Ok(*pass),
            _ => Err(CallError::Forged.into()),
        }
    }

    /// See [`Machine::handle_shown`](crate::Machine::handle_shown).
    pub fn learn_relays(&self, pass: PublicKey, shown: &[RelayId], new: &[RelayId]) -> bool {
        let is_news = self.driver.machine.lock().handle_shown(pass, shown, new);
        if is_news {
            self.driver.store.save_later();
        }
        is_news
    }

    /// See [`Machine::foreign_relays`](crate::Machine::foreign_relays).
    pub fn foreign_relays(&self, lane: Lane) -> BTreeSet<RelayId> {
        self.driver.machine.lock().foreign_relays(lane)
    }

    /// See [`Machine::needs_pass`](crate::Machine::needs_pass).
    pub fn needs_pass(&self, lane: Lane) -> bool {
        self.driver.machine.lock().needs_pass(lane)
    }

    /// The smallest channel worth asking for, of which the fee takes no more than half.
    pub fn least_size(&self) -> ChannelSize {
        ChannelSize::covering(ByteCount(self.network().params().open_fee.0.saturating_mul(2)))
    }

    /// Has the next wallet that is opened in this folder [restore](Self::restore) itself.
    pub fn restore_later(folder: &Path) -> Result<(), WalletError> {
        Ok(Store::ask_for_restoring(folder).map_err(Arc::new)?)
    }

    /// Whether [that](Self::restore_later) has ever been asked for this folder.
    pub fn is_restored(folder: &Path) -> bool {
        Store::is_restored(folder)
    }

    /// Reads everything back from the ledger.
    pub async fn restore(&self) -> Result<Balance, WalletError> {
        self.require_restoring();
        self.catch_up().await?;
        Ok(self.balance())
    }

    /// Begins that, without waiting.
    pub fn require_restoring(&self) {
        self.driver.handle(Event::Restore);
    }

    /// Waits until the ledger has borne the record out, or has mended it.
    pub async fn catch_up(&self) -> Result<(), WalletError> {
        self.driver.request(Request::Verify).await.map(drop)
    }

    /// The same, and then until the purses that it is moving to the account have arrived.
    pub async fn recover(&self) -> Result<(), WalletError> {
        self.driver.request(Request::Recover).await.map(drop)
    }

    /// A number that rises for as long as a recovery is getting answers.
    pub fn recovery_progress(&self) -> usize {
        self.driver.answered.load(Relaxed)
    }

    /// The balance, after asking the ledger about the account.
    pub async fn refresh(&self) -> Result<Balance, WalletError> {
        self.driver.read_account(self.account()).await?;
        Ok(self.balance())
    }

    /// Has the balance made [known](Self::known_balance), and the account read again before long. However often this
    /// is called, it costs little.
    pub fn refresh_later(&self) {
        self.driver.handle(Event::Review);
    }

    /// The same, but it first reads the account if a payment may have run unseen, and the ledger answers soon.
    pub async fn review(&self) {
        const TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);
        if self.driver.outbox.lock().pending().any(|entry| entry.gift.is_none()) {
            tokio::time::timeout(TIMEOUT, self.refresh()).await.ok();
        }
        self.refresh_later();
    }

    /// Tells the wallet of each total that a tunnel signs, and then tells `next`.
    pub fn observer(&self, next: Option<ReceiptObserver>) -> ReceiptObserver {
        let driver = Arc::downgrade(&self.driver);
        Arc::new(move |terms, total| {
            if let Some(driver) = driver.upgrade() {
                let epoch = Now::of(&driver.ways.anonymous).epoch;
                let more = driver.machine.lock().handle_signed(terms.id, total, epoch);
                driver.signed.fetch_add(more.0, Relaxed);
                driver.store.note_signed(terms.id, total, epoch);
                driver.store.save_later();
            }
            if let Some(next) = &next {
                next(terms, total);
            }
        })
    }

    /// Takes note of a total that was signed earlier, and that a relay has shown.
    pub fn resume(&self, id: ChannelId, total: ByteCount) {
        self.driver.store.note_signed(id, total, None);
        if self.driver.machine.lock().handle_signed(id, total, None) > ByteCount::ZERO {
            self.driver.store.save_later();
        }
    }

    /// The balance to show, which is an upper bound. There is none until the ledger has borne the record out, which
    /// the first call of this sets going, nor while another device's work is being read.
    pub fn known_balance(&self) -> Option<Balance> {
        let (balance, is_verifying) = {
            let machine = self.driver.machine.lock();
            (machine.known_balance(), machine.is_verifying())
        };
        if !is_verifying {
            self.refresh_later();
        }
        balance
    }

    /// The most that one payment or gift can take besides its fee, going by the record.
    pub fn most_to_send(&self) -> Amount {
        let available = self.driver.machine.lock().releasable();
        available.saturating_sub(self.network().params().transfer_fee())
    }

    /// Where the money is, going by the record.
    pub fn balance(&self) -> Balance {
        self.driver.machine.lock().record().balance()
    }

    /// Every channel, spent ones too, oldest first.
    pub fn channels(&self) -> Vec<ChannelRecord> {
        self.driver.machine.lock().record().channels()
    }

    /// The same, once the file has them all, so that a kill takes none away that was shown.
    pub async fn channels_once_saved(&self) -> Vec<ChannelRecord> {
        let channels = self.channels();
        let ids = channels.iter().map(|channel| channel.id).collect();
        let is_saved = self.driver.saved_channels.lock().is_superset(&ids);
        if !is_saved && self.driver.save().await.is_ok() {
            *self.driver.saved_channels.lock() = ids;
        }
        channels
    }

    /// Whether there is less than 100 MB left, or less than was spent in the recent epochs.
    pub fn is_running_low(&self) -> bool {
        let lately: ByteCount = self.spending().into_values().sum();
        let low = lately.price().max(Amount(100_000_000));
        self.balance().total() < low && self.known_balance().is_some()
    }

    /// When all that is in channels will have come back, if their relays never close them.
    pub fn locked_until(&self) -> Option<Timestamp> {
        let last = {
            let machine = self.driver.machine.lock();
            let live = machine.record().channels.values().filter(|channel| channel.is_live());
            live.map(|channel| channel.terms.expires).max()?
        };
        self.uplink().start_of(last.plus(self.network().params().claim_epochs).next())
    }

    /// What was signed in each recent epoch.
    pub fn spending(&self) -> BTreeMap<Epoch, ByteCount> {
        self.driver.machine.lock().record().spending.clone()
    }

    /// What has been signed since the wallet was opened.
    pub fn signed_since_opening(&self) -> ByteCount {
        ByteCount(self.driver.signed.load(Relaxed))
    }

    /// The epoch that it should be by now, if the ledger has kept its schedule since it last spoke.
    pub fn epoch(&self) -> Option<Epoch> {
        Now::of(self.uplink()).epoch
    }

    /// Where to send this wallet credit.
    pub fn account(&self) -> AccountId {
        self.driver.keys.id()
    }

    /// The key from which all its others follow.
    pub fn key(&self) -> &SecretKey {
        &self.driver.keys.account
    }

    /// Its way to the ledger.
    pub fn uplink(&self) -> &Uplink {
        &self.driver.ways.anonymous
    }

    /// Its way to the ledger for whatever names the account.
    pub fn account_uplink(&self) -> &Uplink {
        &self.driver.ways.account
    }

    /// The network that it is on.
    pub fn network(&self) -> &Network {
        self.uplink().network()
    }

    /// Puts notes back into the account if it can then send this much, and says whether it can. Payments do so
    /// by themselves.
    pub async fn release(&self, amount: Amount) -> Result<bool, WalletError> {
        self.driver.read_account(self.account()).await?;
        self.driver.release(amount).await
    }

    /// Moves all notes and purses into the account, from which they can be sent. It does not wait or round, so
    /// validators may tell by times and amounts whose the purses were.
    pub async fn collect(&self) -> Result<(), WalletError> {
        self.driver.request(Request::Collect).await.map(drop)
    }

    /// Resolves once the disk has failed a save. The wallet keeps trying, and opens no channel meanwhile.
    pub async fn failed(&self) -> WalletError {
        self.driver.store.failed().await
    }

    /// Ends the background task and saves the newest totals. Without it nothing is lost but time.
    pub async fn stop(&self) -> Result<(), WalletError> {
        self.driver.stop.cancel();
        self.driver.save().await?;
        self.driver.save_outbox().await
    }

    /// Stops, and removes the record, so that the folder can serve another key. Whatever this key owns
    /// can still be [restored](Self::restore).
    pub async fn discard(&self) -> Result<(), WalletError> {
        self.driver.stop.cancel();
        Ok(self.driver.store.remove().await.map_err(Arc::new)?)
    }

    fn source_of(&self, id: ChannelId) -> Option<Source> {
        Some(self.driver.machine.lock().record().channels.get(&id)?.source)
    }
}

/// A key's saved outbox, with what an earlier release's record knows of its gifts.
fn read_outbox(
    owner: &Ownership,
    key: &SecretKey,
    folder: Option<&Path>,
    network: &Network,
) -> Result<(History, Outbox), WalletError> {
    let history = History { ownership: owner.clone(), network: network.clone(), account: key.id() };
    let mut outbox = history.read().map_err(Arc::new)?;
    let old = folder.and_then(|folder| format1::File::read(&folder.join(Store::NAME)).ok()?);
    for gift in old.into_iter().flat_map(|old| old.into_gifts(network, key.id(), clock::now())) {
        // A command may have failed to take the same gift.
        let known = outbox.get(gift.request);
        if known.is_none_or(|known| known.id != gift.id && known.outcome != Outcome::Done) {
            outbox.put(gift);
        }
    }
    Ok((history, outbox))
}
