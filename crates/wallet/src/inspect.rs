//! The balance of a saved record, for a command that only reads it.
//!
//! A wallet that is running has checked its own file, or soon will. It saves before it moves credit, so its file
//! and a reading of the account agree unless the file shows something on its way between them.
//!
//! Any other file may be an old copy. So the ledger is asked what the next start would ask it: about each channel
//! and one-time account alone, and about the notes, which that start exchanges and buys nothing with.
//! The notes in a file from another folder are never asked about. Their wallet may be running, and buy channels with them.

use std::path::Path;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};
use tollgate_platform::files::Problem;
use tollgate_protocol::{BlindedNote, ChannelId, Query, SecretKey, Transaction, TxResult};
use tollgate_uplink::{CallError, Uplink};

use crate::error::WalletError;
use crate::maintenance::within;
use crate::record::{Balance, ChannelStage, KeyChain, KeySlot, WalletRecord};
use crate::store::Store;
use crate::withdraw::{CONCURRENT_JOBS, GAP_LIMIT};

pub(crate) struct Inspection<'a> {
    pub key: &'a SecretKey,
    pub folder: &'a Path,
    pub uplink: &'a Uplink,
    /// Whether the key can have nothing in a void generation.
    pub is_new_key: bool,
}

impl Inspection<'_> {
    /// How long to wait for a running wallet to catch up, or to finish what it is moving.
    const TIMEOUT: Duration = Duration::from_secs(30);
    const PAUSE: Duration = Duration::from_millis(250);
    /// Questions about channels are spread over this long, as at a start, so that their times do not link them.
    const SPREAD: Duration = Duration::from_secs(4);

    pub async fn balance(&self) -> Result<Option<Balance>, WalletError> {
        let deadline = Instant::now() + Self::TIMEOUT;
        loop {
            let word = Store::word_of_user(self.folder)?;
            let balance = match word {
                Some(false) => None,
                _ => self.read_once(word.is_some()).await?,
            };
            let is_steady = word == Store::word_of_user(self.folder)?;
            if is_steady && (balance.is_some() || word.is_none()) {
                return Ok(balance);
            }
            if Instant::now() >= deadline {
                return Ok(None);
            }
            sleep(Self::PAUSE).await;
        }
    }

    async fn read_once(&self, is_running: bool) -> Result<Option<Balance>, WalletError> {
        let Some(before) = self.record(is_running)? else { return Ok(None) };
        let account = self.uplink.account(self.key.id()).await?;
        let params = self.uplink.network().params();
        let generation =
            || self.uplink.latest().map(|it| params.generation(it.epoch)).ok_or(CallError::Forged);
        let current = generation()?;
        let blind = |slot: KeySlot| BlindedNote::new(&self.note_key(slot), slot.generation);
        let next: Vec<_> = before.next_slots(current, params).into_iter().map(blind).collect();
        for next in next.chunks(GAP_LIMIT) {
            if self.uplink.are_paid_for(next).await?.contains(&true) {
                return Ok(None);
            }
        }
        // This comes after the questions, since the ledger may have forgotten a generation just before them.
        if before.has_missed_void(generation()?, params) && !self.is_new_key {
            return Ok(None);
        }
        let Some(mut record) = self.record(is_running)? else { return Ok(None) };
        let next_of_account = |record: &WalletRecord| record.cursor(current, KeyChain::Account);
        if record.account != before.account
            || next_of_account(&record) != next_of_account(&before)
            || !is_running && !self.bear_out(&mut record).await?
        {
            return Ok(None);
        }
        record.account = account.balance;
        Ok(Some(record.balance()))
    }

    /// The saved record, unless it says itself that it cannot be added to a reading of the account.
    fn record(&self, is_running: bool) -> Result<Option<WalletRecord>, WalletError> {
        let new = WalletRecord::new(self.uplink.network().genesis_hash(), self.key.id());
        let owner = new.owner;
        let record = match Store::read(self.folder) {
            Err(error) if matches!(error.problem, Problem::Damaged | Problem::Format { .. }) => {
                return Ok(None);
            }
            saved => saved?.unwrap_or(new),
        };
        let is_in_doubt = record.owner != owner
            || record.needs_checking()
            || is_running && record.incoming().next().is_some()
            // The request is for the next start, and a wallet that is running never takes it up.
            || !is_running && Store::is_asked_to_restore(self.folder);
        Ok((!is_in_doubt).then_some(record))
    }

    /// Brings a record that is not in use up to date, and says whether no other run has moved its credit.
    async fn bear_out(&self, record: &mut WalletRecord) -> Result<bool, CallError> {
        // To ask about a purchase's notes would link it to the account.
        let is_buying = record.intents.values().any(|intent| intent.payee().is_none());
        if is_buying || record.blinded_notes.values().any(|note| note.paid.is_some()) {
            return Ok(false);
        }
        let has_notes = !record.notes.is_empty() || !record.intents.is_empty();
        let is_original =
            record.checked_in.is_some() && record.checked_in == Store::place(self.folder);
        if has_notes && !is_original || self.has_spent_notes(record).await? {
            return Ok(false);
        }
        self.read_channels(record).await?;
        let read = |slot: KeySlot| async move {
            let id = self.note_key(slot).bind(slot.generation).id();
            Ok::<_, CallError>((slot, self.uplink.account(id).await?))
        };
        let reads = stream::iter(record.one_time_accounts.keys().copied()).map(read);
        let accounts: Vec<_> = reads.buffer_unordered(CONCURRENT_JOBS).try_collect().await?;
        for (slot, account) in accounts {
            // A withdrawal that the record lacks, and not just a fee.
            record.behind |=
                account.next_nonce > 0 && account.balance < record.one_time_accounts[&slot].0;
            record.set_one_time_balance(slot, account.balance);
        }
        Ok(!record.behind)
    }

    async fn has_spent_notes(&self, record: &WalletRecord) -> Result<bool, CallError> {
        let serial = |slot: KeySlot| (slot.generation, self.note_key(slot).public());
        let depositing = record.intents.values().flat_map(|intent| &intent.notes);
        let slots = record.notes.keys().chain(depositing.map(|(slot, _)| slot));
        let serials: Vec<_> = slots.copied().map(serial).collect();
        for serials in serials.chunks(Transaction::MAX_ITEMS) {
            let query = Transaction::query(Query::Notes(serials.to_vec()));
            let TxResult::Notes(are_spent) = self.uplink.submit(query).await?.result else {
                return Err(CallError::Forged);
            };
            if are_spent.contains(&true) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn read_channels(&self, record: &mut WalletRecord) -> Result<(), CallError> {
        let live =
            record.channels.iter().filter(|(_, it)| !matches!(it.stage, ChannelStage::Closed));
        let read = |id: ChannelId| async move {
            sleep(within(Self::SPREAD)).await;
            Ok::<_, CallError>((id, self.uplink.channels(vec![id]).await?.pop().flatten()))
        };
        let reads = stream::iter(live.map(|(id, _)| *id)).map(read);
        let channels: Vec<_> = reads.buffer_unordered(CONCURRENT_JOBS).try_collect().await?;
        for (id, channel) in channels {
            if let Some(channel) = &channel {
                record.raise(id, channel.saved);
            }
            if channel.is_none_or(|channel| channel.closed) {
                record.close(id);
            }
        }
        Ok(())
    }

    fn note_key(&self, slot: KeySlot) -> SecretKey {
        slot.note_key(self.key, self.uplink.network().id())
    }
}
