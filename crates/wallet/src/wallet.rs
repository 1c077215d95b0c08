//! The wallet's public interface.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_platform::clock;
use tollgate_platform::home::{Home, Ownership};
use tollgate_protocol::{
    AccountId, Amount, ByteCount, ChannelId, Epoch, Network, NetworkId, Purpose, RelayId,
    SecretKey, Timestamp,
};
use tollgate_transport::{Funding, ReceiptObserver};
use tollgate_uplink::Uplink;

use crate::error::WalletError;
use crate::history::History;
use crate::load_test::LoadTest;
use crate::outbox::{Outbox, Outcome};
use crate::pass::Pass;
use crate::record::{self, Balance, ChangeTo, ChannelStage, Parity};
use crate::size::ChannelSize;
use crate::state::{Core, State};
use crate::store::Store;
use crate::{format7, maintenance, spend, withdraw};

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
    pub(crate) core: Arc<Core>,
    maintenance: Option<Arc<DropGuard>>,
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
        let saved = Some(Store::open(folder, uplink.network(), key.id())?);
        let history = Some((history, outbox));
        Ok(Self::new(key, saved, history, uplink, account_uplink, LoadTest::default()).start())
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
        let wallet = Self::new(key, None, history, uplink.clone(), uplink, LoadTest::default());
        wallet.core.stop.cancel();
        Ok(wallet)
    }

    /// Whether it is more than [an account](Self::open_account).
    pub fn has_notes(&self) -> bool {
        self.maintenance.is_some()
    }

    pub(crate) fn start(self) -> Self {
        let stop = self.core.stop.clone();
        tokio::spawn(stop.clone().run_until_cancelled_owned(maintenance::run(self.core.clone())));
        Self { maintenance: Some(Arc::new(stop.drop_guard())), ..self }
    }

    pub(crate) fn new(
        key: SecretKey,
        saved: Option<(Store, record::WalletRecord)>,
        history: Option<(History, Outbox)>,
        uplink: Uplink,
        account_uplink: Uplink,
        load_test: LoadTest,
    ) -> Self {
        let empty = || record::WalletRecord::new(uplink.network().genesis_hash(), key.id());
        let (store, mut record) = saved.unwrap_or_else(|| (Store::default(), empty()));
        let (history, outbox) = history.unzip();
        record.doubt_notes();
        record.doubt_orders();
        let generation = record.cursors.last_key_value().map(|((generation, _), _)| *generation);
        let core = Arc::new(Core {
            history: history.map(Arc::new),
            key,
            uplink,
            account_uplink,
            store,
            load_test,
            state: Mutex::new(State {
                record,
                outbox: outbox.unwrap_or_default(),
                generation,
                busy: BTreeSet::new(),
                expected: BTreeMap::new(),
                anticipated: None,
                signed: ByteCount::ZERO,
                reading: None,
                signs: 1,
                is_checked: false,
                overtaken: BTreeSet::new(),
                rises: 0,
                opened: BTreeSet::new(),
                transfers: BTreeSet::new(),
                unread_payments: 0,
                is_new_key: false,
                unanswered: BTreeMap::new(),
                bought: BTreeMap::new(),
                saved_channels: Default::default(),
                traced_channels: BTreeSet::new(),
            }),
            account_lock: tokio::sync::Mutex::new(()),
            nonce_lock: tokio::sync::Mutex::new(()),
            gift_lock: tokio::sync::Mutex::new(()),
            recovery_lock: tokio::sync::Mutex::new(()),
            sweep_lock: tokio::sync::Mutex::new(()),
            withdrawals: Semaphore::new(withdraw::CONCURRENT_WITHDRAWALS),
            account_may_have_changed: AtomicBool::new(false),
            wake_maintenance: Notify::new(),
            stop: CancellationToken::new(),
        });
        Self { core, maintenance: None }
    }

    /// The balance as last saved in a folder, with a fresh reading of the account.
    pub fn saved_balance(folder: &Path, account: Amount) -> Result<Balance, WalletError> {
        let Some(mut record) = Store::read(folder)? else {
            return Ok(Balance { account, ..Balance::default() });
        };
        record.account = account;
        Ok(record.balance())
    }

    /// The genesis and the account that a folder's record is for, if it can be read.
    pub fn saved_owner(folder: &Path) -> Option<(NetworkId, AccountId)> {
        Some(Store::read(folder).ok()??.owner)
    }

    /// Says that the key has just been made, which spares it a search of the generations that are void.
    pub fn assume_new_key(&self) {
        self.core.state.lock().is_new_key = true;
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
        let record = Store::read(folder)?.filter(|record| record.owner.0 == network.genesis_hash());
        Ok(record.as_ref().map(channels_of).unwrap_or_default())
    }

    /// The relays at which a recovery has found channels that the record lacked. Each is told once.
    pub fn take_recovered_relays(&self) -> BTreeSet<RelayId> {
        std::mem::take(&mut self.core.state.lock().record.recovered_relays)
    }

    /// Keeps notes in stock for this many channels of one size, so that opening one does not follow
    /// a withdrawal. A pass costs [`Self::pass_size`].
    pub fn expect(&self, size: ChannelSize, count: usize) {
        if self.core.state.lock().expected.insert(size, count) != Some(count) {
            self.core.wake_maintenance.notify_one();
        }
    }

    /// Keeps notes for one more channel of this size for the next few epochs, in place of whatever
    /// was anticipated before.
    pub fn anticipate(&self, size: ChannelSize) {
        const EPOCHS: u32 = 3;
        let epoch = Duration::from_millis(self.network().params().epoch_ms);
        self.core.state.lock().anticipated = Some((size, Instant::now() + EPOCHS * epoch));
        self.core.wake_maintenance.notify_one();
    }

    /// Opens a channel. If the ledger does not answer, the next call for the same relay and size
    /// takes up the same spend; failing that, the channel turns up in [`Self::open_to`].
    pub async fn open_channel(
        &self,
        relay: RelayId,
        size: ChannelSize,
    ) -> Result<Funding, WalletError> {
        self.open_channel_with(relay, size, None).await
    }

    /// The same, with this [parity](Self::parity_of) if one is given. That may take an exchange of notes.
    pub async fn open_channel_with(
        &self,
        relay: RelayId,
        size: ChannelSize,
        parity: Option<Parity>,
    ) -> Result<Funding, WalletError> {
        let size = size.max(self.least_size());
        for _ in 0..spend::ATTEMPTS {
            let slot = self.core.spend(size, Purpose::Channel(relay), parity).await?.first();
            let id = self.core.channel_id(slot);
            // An old backup can repeat an opening whose channel has since been closed.
            if let Some(funding) = self.funding(id) {
                let State { record, opened, .. } = &mut *self.core.state.lock();
                let slots: BTreeSet<_> = record.channels.values().map(|it| it.slot).collect();
                opened.retain(|slot| slots.contains(slot));
                opened.insert(slot);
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
        let channel = self.core.state.lock().record.channels.get(&id)?.clone();
        let ChannelStage::Open(proof) = channel.stage else { return None };
        Some(Funding { key: self.core.key_of(channel.slot), proof: *proof, signed: channel.signed })
    }

    /// The key of one of its [channels](Self::channels), even one that is closed.
    pub fn channel_key(&self, id: ChannelId) -> Option<SecretKey> {
        let slot = self.core.state.lock().record.channels.get(&id)?.slot;
        Some(self.core.key_of(slot))
    }

    /// The parity of one of its [channels](Self::channels).
    pub fn parity_of(&self, id: ChannelId) -> Option<Parity> {
        Some(self.core.state.lock().record.channels.get(&id)?.slot.parity())
    }

    /// Stops using a channel, and collects its change once it closes: soon if its relay has been
    /// asked to close it, and otherwise when it expires.
    pub fn give_back(&self, id: ChannelId, change: ChangeTo) {
        if let Some(channel) = self.core.state.lock().record.channels.get_mut(&id)
            && !matches!(channel.stage, ChannelStage::Closed)
        {
            channel.stage = ChannelStage::Returning(change);
        }
        self.core.save_later();
        self.core.wake_maintenance.notify_one();
    }

    /// Writes the wallet's file now, rather than within the next few seconds.
    pub async fn save(&self) -> Result<(), WalletError> {
        self.core.save().await
    }

    /// Buys a pass.
    pub async fn buy_pass(&self) -> Result<Pass, WalletError> {
        self.core.buy_pass(self.pass_size()).await
    }

    /// Has a pass proved afresh, which is free, or notes that it is too old for that.
    pub async fn renew_pass(&self, pass: &mut Pass) -> Result<(), WalletError> {
        self.core.renew_pass(pass).await
    }

    /// The smallest channel worth opening, of which the fee takes no more than half.
    pub fn least_size(&self) -> ChannelSize {
        ChannelSize::covering(ByteCount(self.network().params().open_fee.0.saturating_mul(2)))
    }

    /// The notes that a pass takes.
    pub fn pass_size(&self) -> ChannelSize {
        ChannelSize::covering(self.network().params().pass_fee.buys())
    }

    /// Has the next wallet that is opened in this folder [restore](Self::restore) itself.
    pub fn restore_later(folder: &Path) -> Result<(), WalletError> {
        Ok(Store::ask_for_restoring(folder).map_err(Arc::new)?)
    }

    /// Whether [that](Self::restore_later) has ever been asked for this folder.
    pub fn is_restored(folder: &Path) -> bool {
        Store::is_restored(folder)
    }

    /// Reads everything back from the ledger, as far as the network's beginning.
    pub async fn restore(&self) -> Result<Balance, WalletError> {
        self.require_restoring();
        self.core.catch_up().await?;
        let record = &self.core.state.lock().record;
        if record.needs_checking() { Err(WalletError::Contested) } else { Ok(record.balance()) }
    }

    /// Has the next [catching up](Self::catch_up) do that.
    pub fn require_restoring(&self) {
        self.core.state.lock().record.require_full_recovery();
    }

    /// Reads it back only if there is a sign that its record is out of date.
    pub async fn catch_up(&self) -> Result<(), WalletError> {
        self.core.catch_up().await
    }

    /// How many key sequences an unfinished recovery has searched to their ends, and will not search again.
    pub fn recovery_progress(&self) -> usize {
        self.core.state.lock().record.searched.len()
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
    pub fn observer(&self, next: Option<ReceiptObserver>) -> ReceiptObserver {
        let core = Arc::downgrade(&self.core);
        Arc::new(move |terms, total| {
            if let Some(core) = core.upgrade() {
                core.spent(terms.id, total);
            }
            if let Some(next) = &next {
                next(terms, total);
            }
        })
    }

    /// Takes note of a total that was signed earlier, and that a relay has shown.
    pub fn resume(&self, id: ChannelId, total: ByteCount) {
        if self.core.state.lock().record.raise(id, total) > ByteCount::ZERO {
            self.core.save_later();
        }
    }

    /// The balance, unless it may be wrong: from the start until the ledger has borne the record out, during a
    /// recovery, and while a change in the account has yet to be matched with the rest. This is the one to show.
    pub fn known_balance(&self) -> Option<Balance> {
        self.core.state.lock().known_balance()
    }

    /// Where the money is, going by the record.
    pub fn balance(&self) -> Balance {
        self.core.state.lock().record.balance()
    }

    /// Every channel, spent ones too, oldest first.
    pub fn channels(&self) -> Vec<ChannelRecord> {
        channels_of(&self.core.state.lock().record)
    }

    /// The same, once the file has them all, so that a kill takes none away that was shown.
    pub async fn channels_once_saved(&self) -> Vec<ChannelRecord> {
        let channels = self.channels();
        let ids = channels.iter().map(|channel| channel.id).collect();
        let is_saved = self.core.state.lock().saved_channels.is_superset(&ids);
        if !is_saved && self.core.save().await.is_ok() {
            self.core.state.lock().saved_channels = ids;
        }
        channels
    }

    /// Whether there is less than 100 MB left, or less than was spent in the recent epochs.
    pub fn is_running_low(&self) -> bool {
        let lately: ByteCount = self.spending().into_values().sum();
        let low = lately.price().max(Amount(100_000_000));
        self.known_balance().is_some_and(|balance| balance.total() < low)
    }

    /// When all that is in channels will have come back, if their relays never close them.
    pub fn locked_until(&self) -> Option<Timestamp> {
        let state = self.core.state.lock();
        let live =
            state.record.channels.values().filter(|it| !matches!(it.stage, ChannelStage::Closed));
        let last = live.map(|channel| channel.terms.expires).max()?;
        self.uplink().start_of(last.plus(self.network().params().claim_epochs).next())
    }

    /// What was signed in each recent epoch.
    pub fn spending(&self) -> BTreeMap<Epoch, ByteCount> {
        self.core.state.lock().record.spending.clone()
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

    /// The key from which all its others follow.
    pub fn key(&self) -> &SecretKey {
        &self.core.key
    }

    /// Its way to the ledger.
    pub fn uplink(&self) -> &Uplink {
        &self.core.uplink
    }

    /// Its way to the ledger for whatever names the account.
    pub fn account_uplink(&self) -> &Uplink {
        &self.core.account_uplink
    }

    /// The network that it is on.
    pub fn network(&self) -> &Network {
        self.core.uplink.network()
    }

    /// Ends the background task, and leaves the notes in one-time accounts, where they cannot expire.
    /// For before a long absence: the wallet takes them out again when it is next opened.
    pub async fn sweep_to_accounts(&self) -> Result<(), WalletError> {
        self.core.park(ChangeTo::Notes).await
    }

    /// The same, into the wallet's own account, from which they can be sent.
    pub async fn sweep_to_own_account(&self) -> Result<(), WalletError> {
        self.core.park(ChangeTo::Account).await
    }

    /// Resolves once the disk has failed a save. The wallet keeps trying, and opens no channel meanwhile.
    pub async fn failed(&self) -> WalletError {
        self.core.store.failed().await
    }

    /// Ends the background task and saves the newest totals. Without it nothing is lost but time.
    pub async fn stop(&self) -> Result<(), WalletError> {
        self.core.stop.cancel();
        self.core.save().await?;
        self.core.save_outbox().await
    }

    /// Stops, and removes the record, so that the folder can serve another key. Whatever this key owns
    /// can still be [restored](Self::restore).
    pub async fn discard(&self) -> Result<(), WalletError> {
        self.core.stop.cancel();
        Ok(self.core.store.remove().await.map_err(Arc::new)?)
    }
}

/// A key's saved outbox, to which are added any gifts of a record in the first release's format.
fn read_outbox(
    owner: &Ownership,
    key: &SecretKey,
    folder: Option<&Path>,
    network: &Network,
) -> Result<(History, Outbox), WalletError> {
    let history = History { ownership: owner.clone(), network: network.clone(), account: key.id() };
    let mut outbox = history.read().map_err(Arc::new)?;
    let old = folder.and_then(|folder| format7::Record::read(&folder.join(Store::NAME)).ok()?);
    for gift in old.into_iter().flat_map(|old| old.into_gifts(network, key.id(), clock::now())) {
        // A command may have failed to take the same gift.
        let known = outbox.get(gift.request);
        if known.is_none_or(|known| known.id != gift.id && known.outcome != Outcome::Done) {
            outbox.put(gift);
        }
    }
    Ok((history, outbox))
}

fn channels_of(record: &record::WalletRecord) -> Vec<ChannelRecord> {
    let mut channels: Vec<_> = record.channels.values().collect();
    channels.sort_by_key(|channel| (channel.terms.expires, channel.terms.deposit, channel.slot));
    let describe = |channel: &record::Channel| ChannelRecord {
        id: channel.terms.id,
        relay: channel.terms.relay,
        deposit_bytes: channel.terms.deposit,
        signed_bytes: channel.signed,
        expires: channel.terms.expires,
        open: matches!(channel.stage, ChannelStage::Open(_)),
    };
    channels.into_iter().map(describe).collect()
}
