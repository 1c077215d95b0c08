//! What a wallet's calls and its maintenance task share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tollgate_protocol::{
    AccountId, AccountState, Amount, ByteCount, ChannelId, Denomination, Epoch, Generation,
    SecretKey, Spend, Transaction,
};
use tollgate_uplink::Uplink;

use crate::error::WalletError;
use crate::history::History;
use crate::load_test::LoadTest;
use crate::outbox::Outbox;
use crate::record::{Balance, ChangeTo, Channel, ChannelStage, KeyChain, KeySlot, WalletRecord};
use crate::size::ChannelSize;
use crate::store::Store;

/// An account, and an epoch in which it was so.
pub(crate) type Reading = (AccountState, Epoch);

/// The newest reading of the wallet's own account.
pub(crate) struct OwnReading {
    pub reading: Reading,
    /// The block's height, the account's nonce and its balance, which put two readings in order. Within a
    /// block, only what takes a nonce can lower the balance.
    pub version: (u64, u64, Amount),
    pub at: Instant,
}

pub(crate) struct Core {
    /// Absent from a wallet that is kept in memory alone. It comes first, to let go of the key before the folder.
    pub history: Option<Arc<History>>,
    pub key: SecretKey,
    pub uplink: Uplink,
    pub account_uplink: Uplink,
    pub store: Store,
    pub load_test: LoadTest,
    pub state: Mutex<State>,
    /// Held while notes are fetched for a need, so that many needs make one withdrawal.
    pub account_lock: tokio::sync::Mutex<()>,
    /// Held from a reading of the account until the answer to what was signed by it.
    pub nonce_lock: tokio::sync::Mutex<()>,
    pub gift_lock: tokio::sync::Mutex<()>,
    pub recovery_lock: tokio::sync::Mutex<()>,
    /// Held while change is collected or notes exchanged, so that a need does not find the wallet empty.
    pub sweep_lock: tokio::sync::Mutex<()>,
    pub withdrawals: Semaphore,
    /// The account may have been paid since it was last read.
    pub account_may_have_changed: AtomicBool,
    pub wake_maintenance: Notify,
    pub stop: CancellationToken,
}

pub(crate) struct State {
    pub record: WalletRecord,
    pub outbox: Outbox,
    /// The newest that is known to have begun.
    pub generation: Option<Generation>,
    /// Pending notes and intents that some call is working on.
    pub busy: BTreeSet<KeySlot>,
    pub expected: BTreeMap<ChannelSize, usize>,
    /// One more channel to keep notes for, and until when.
    pub anticipated: Option<(ChannelSize, Instant)>,
    pub signed: ByteCount,
    /// The wallet's own account, as last read. For a moment it saves the next reader a block's wait.
    pub reading: Option<OwnReading>,
    /// Reasons since the last look to think that the account has paid for notes that the record lacks, or the
    /// other way round: the start, each use of the account that is not explained, and each note that is found.
    pub signs: u32,
    /// Whether the ledger has borne out the record's notes, channels and accounts since the start, or since
    /// another copy's work was last found.
    pub is_checked: bool,
    /// Deposits and change that were on their way to the account when its balance changed. It may include them.
    pub overtaken: BTreeSet<KeySlot>,
    /// How often the account has risen since the [shared](Self::shared_channels) channels and all change were read.
    pub rises: u32,
    /// The channels that this run has opened.
    pub opened: BTreeSet<KeySlot>,
    /// One-time accounts that this run has begun to empty into the account.
    pub transfers: BTreeSet<KeySlot>,
    /// How many payments have been left with no answer since the last reading of the account began.
    pub unread_payments: u32,
    /// Whether the key was made for this run, and so has no past.
    pub is_new_key: bool,
    /// Withdrawals that were sent and may yet run, under their first slot.
    pub unanswered: BTreeMap<KeySlot, Transaction>,
    /// When the newest notes were ordered.
    pub bought: BTreeMap<KeySlot, Instant>,
    /// Channels that the file is known to have had.
    pub saved_channels: BTreeSet<ChannelId>,
    /// Channels that a recovery has asked about in this run. Validators already know whose they are.
    pub traced_channels: BTreeSet<ChannelId>,
}

impl State {
    /// A restore links the account to every channel that there is by then, so one that is opened this soon
    /// after its notes were bought gains little by asking about them. A newcomer is spared the wait.
    pub const FRESH_FOR: Duration = Duration::from_secs(3);

    /// The balance, if its parts agree with each other. They are learnt at different times, so credit that is
    /// moving between them could otherwise be counted in both, or in neither.
    pub fn known_balance(&self) -> Option<Balance> {
        let may_count_twice =
            self.record.incoming().any(|slot| self.overtaken.contains(&slot)) || self.rises > 0;
        let may_leave_out = self.signs > 0 || self.record.needs_checking();
        let is_current = self.is_checked && self.unread_payments == 0;
        (is_current && !may_count_twice && !may_leave_out).then(|| self.record.balance())
    }

    /// The channels whose change another device may move to the account. A start or a recovery has already asked
    /// about them beside the account, or their change is going there in the open.
    pub fn shared_channels(&self) -> Vec<KeySlot> {
        let is_shared = |channel: &&Channel| match channel.stage {
            ChannelStage::Closed => false,
            ChannelStage::Returning(ChangeTo::Account) => true,
            _ => !self.opened.contains(&channel.slot),
        };
        self.record.channels.values().filter(is_shared).map(|channel| channel.slot).collect()
    }

    /// How many channels of each size to keep notes for.
    pub fn wanted(&self) -> BTreeMap<ChannelSize, usize> {
        let mut wanted = self.expected.clone();
        if let Some((size, until)) = self.anticipated
            && Instant::now() < until
        {
            *wanted.entry(size).or_default() += 1;
        }
        wanted
    }

    /// The notes that can buy something.
    pub fn held(&self) -> Vec<(KeySlot, Denomination)> {
        let usable = self.record.notes.iter().filter(|(slot, _)| self.is_usable(slot));
        usable.map(|(slot, note)| (*slot, note.denomination)).collect()
    }

    /// One spend's worth of the notes that can only be exchanged.
    pub fn unusable(&self) -> Vec<KeySlot> {
        let unusable = self.record.notes.keys().filter(|slot| !self.is_usable(slot));
        unusable.take(Spend::MAX_NOTES).copied().collect()
    }

    /// What is in notes, or on its way to being new ones.
    pub fn withdrawn(&self) -> Amount {
        let one_time_accounts =
            self.record.one_time_accounts.values().filter(|(_, change)| *change == ChangeTo::Notes);
        one_time_accounts.map(|(amount, _)| *amount).sum::<Amount>() + self.record.balance().notes
    }

    pub fn is_usable(&self, slot: &KeySlot) -> bool {
        !self.is_stale(slot) && !self.record.shown.contains(slot)
    }

    pub fn is_fresh(&self, slot: &KeySlot) -> bool {
        self.bought.get(slot).is_some_and(|at| at.elapsed() < Self::FRESH_FOR)
    }

    pub fn is_stale(&self, slot: &KeySlot) -> bool {
        self.generation.is_some_and(|now| slot.generation < now && !slot.generation.is_live_in(now))
    }

    /// The markers that a recovery would need, and that hold nothing yet.
    pub fn missing_markers(&self) -> Vec<KeySlot> {
        let record = &self.record;
        let generations: BTreeSet<_> = record.cursors.keys().map(|key| key.0).collect();
        let needed = generations.into_iter().filter_map(|it| record.needed_marker(it));
        let is_missing = |marker: &KeySlot| {
            record.holds_any_of(marker.generation)
                && record.reach_of(marker.generation) < marker.reach()
        };
        needed.filter(is_missing).collect()
    }

    /// Whether a one-time account is a marker that must not be emptied yet.
    pub fn is_pinned(&self, slot: &KeySlot) -> bool {
        let is_live = self.generation.is_none_or(|now| slot.generation.is_live_in(now));
        slot.reach().is_some()
            && slot.reach() == self.record.reach_of(slot.generation)
            && (is_live || self.record.behind || self.record.holds_any_of(slot.generation))
    }

    pub fn enter(&mut self, generation: Generation) {
        self.generation = self.generation.max(Some(generation));
    }
}

/// Keeps others off some slots until it is dropped, which must be outside the state's lock.
pub(crate) struct Reservation<'a> {
    pub core: &'a Core,
    pub slots: Vec<KeySlot>,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let mut state = self.core.state.lock();
        for slot in &self.slots {
            state.busy.remove(slot);
        }
        let State { record, .. } = &*state;
        if self.slots.iter().any(|slot| {
            record.intents.contains_key(slot) || record.blinded_notes.contains_key(slot)
        }) {
            self.core.wake_maintenance.notify_one();
        }
    }
}

impl Core {
    /// See [`Store::save`].
    pub async fn save(&self) -> Result<(), WalletError> {
        let snapshot = || {
            let State { record, is_checked, .. } = &mut *self.state.lock();
            if *is_checked {
                record.as_of = self.uplink.now();
            }
            record.clone()
        };
        self.store.save(snapshot).await
    }

    pub fn save_later(&self) {
        self.store.save_later();
    }

    /// The key of the channel, pass or account that a slot's note buys.
    pub fn key_of(&self, slot: KeySlot) -> SecretKey {
        self.load_test.key_of(slot).unwrap_or_else(|| self.note_key(slot).bind(slot.generation))
    }

    /// The key that spends a slot's note.
    pub fn note_key(&self, slot: KeySlot) -> SecretKey {
        slot.note_key(&self.key, self.uplink.network().id())
    }

    /// The channel that a spend opens if this slot's note comes first in it.
    pub fn channel_id(&self, slot: KeySlot) -> ChannelId {
        self.key_of(slot).id()
    }

    pub fn refresh_later(&self) {
        if !self.account_may_have_changed.swap(true, Relaxed) {
            self.wake_maintenance.notify_one();
        }
    }

    /// The way to the ledger for this account's business.
    pub fn uplink_of(&self, account: AccountId) -> &Uplink {
        if account == self.key.id() { &self.account_uplink } else { &self.uplink }
    }

    /// The way to the ledger for this chain's notes.
    pub fn uplink_for(&self, chain: KeyChain) -> &Uplink {
        match chain {
            KeyChain::Account => &self.account_uplink,
            KeyChain::Change => &self.uplink,
        }
    }

    pub fn reserve(&self, state: &mut State, slots: Vec<KeySlot>) -> Reservation<'_> {
        state.busy.extend(&slots);
        Reservation { core: self, slots }
    }

    pub fn spent(&self, id: ChannelId, total: ByteCount) {
        let epoch = self.likely_epoch();
        let State { record, signed, .. } = &mut *self.state.lock();
        let more = record.raise(id, total);
        *signed += more;
        if let Some(epoch) = epoch {
            *record.spending.entry(epoch).or_default() += more;
        }
        self.save_later();
    }

    pub fn likely_epoch(&self) -> Option<Epoch> {
        let latest = self.uplink.latest()?;
        let now = self.uplink.now()?;
        let length = self.uplink.network().params().epoch_ms;
        Some(latest.epoch.plus(now.ms_since(latest.epoch_ends).div_ceil(length)))
    }
}
