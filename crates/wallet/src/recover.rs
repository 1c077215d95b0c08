//! Reading a wallet back from the ledger, after a lost disk, an old backup or a clone.
//!
//! The ledger is asked about the notes that would come next, until it certifies that a long run of them
//! was never paid for, and the mint signs the rest. The ledger is then asked which notes are spent,
//! and what became of those: a channel, change, or neither.
//! This is done for every generation since the record was last up to date, because a copy of
//! the wallet may have been killed in any of them, with notes in hand. On an old network that is more
//! questions than a relay takes at once, so a rate limit is waited out, and a search that is cut off
//! goes on from where it was.
//!
//! Recovery shows all of the wallet's notes and channels together, so it starts only on evidence that
//! takes the wallet's keys to make: a spent note, or an emptied one-time account. An issued note is
//! not such evidence, since anyone who has seen a blinded point can pay for it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{AccountState, Amount, Epoch, Generation, Query, Transaction, TxResult};
use tollgate_uplink::{Answer, Backoff, CallError};

use crate::error::WalletError;
use crate::record::{ChangeTo, ChannelStage, KeyChain, KeySlot, is_void, redeemable};
use crate::spend::ATTEMPTS;
use crate::state::{Core, State};
use crate::withdraw::{CONCURRENT_JOBS, GAP_LIMIT};

const SCANS_AT_ONCE: usize = 4;
/// For how long one question is repeated while it is refused as one too many.
const RATE_LIMIT_TIMEOUT: Duration = Duration::from_secs(60);

impl Core {
    /// Recovers if there is evidence that the record is out of date. It looks for some at the start, when
    /// someone else has used the account, and when a generation is over.
    pub(crate) async fn catch_up(&self) -> Result<(), WalletError> {
        let _guard = self.recovery_lock.lock().await;
        // What one search finds is a reason for another, since the ledger does not stand still meanwhile.
        for _ in 0..ATTEMPTS {
            self.search().await?;
            let state = self.state.lock();
            if state.signs == 0 && !state.record.needs_checking() {
                return Ok(());
            }
        }
        self.wake_maintenance.notify_one();
        Ok(())
    }

    async fn search(&self) -> Result<(), WalletError> {
        let is_behind = || self.state.lock().record.behind;
        let oldest_open = self.uplink.latest().map(|latest| self.oldest_open(latest.epoch));
        let must_look = {
            let state = self.state.lock();
            state.signs > 0 || Some(state.record.synced) < oldest_open
        };
        let mut looked = None;
        if !is_behind() && must_look {
            let (_, epoch) = self.read_account(self.key.id()).await?;
            looked = Some((self.state.lock().signs, epoch));
            self.look_ahead(epoch).await?;
        }
        if !is_behind() {
            self.check_found_notes().await?;
        }
        if let Some((_, epoch)) = looked {
            // The ledger may have forgotten a generation just before it was asked about it.
            self.check_for_void(self.generation_since(epoch));
        }
        if is_behind() {
            self.read_back().await?;
        } else if let Some((signs, epoch)) = looked {
            self.mark_synced(signs, epoch);
        }
        Ok(())
    }

    /// The oldest generation whose notes can still be ordered. An order is good until just after its own.
    fn oldest_open(&self, epoch: Epoch) -> Generation {
        self.uplink.network().params().generation(epoch.previous().unwrap_or(epoch))
    }

    /// The generation of the newest answer, for a search that began in this epoch. Any number can pass during one.
    fn generation_since(&self, epoch: Epoch) -> Generation {
        let latest = self.uplink.latest().map_or(epoch, |latest| latest.epoch.max(epoch));
        self.uplink.network().params().generation(latest)
    }

    /// Calls for a recovery if a generation has become void since the record was up to date.
    fn check_for_void(&self, now: Generation) {
        let params = self.uplink.network().params();
        let State { record, is_new_key, .. } = &mut *self.state.lock();
        record.behind |= record.has_missed_void(now, params) && !*is_new_key;
    }

    /// Notes that a search has ended, which began in this epoch and after so many signs.
    fn mark_synced(&self, signs: u32, epoch: Epoch) {
        let mut state = self.state.lock();
        state.signs -= signs;
        state.is_new_key = false;
        state.record.synced = state.record.synced.max(self.oldest_open(epoch));
        self.save_later();
    }

    /// Asks whether another copy of the wallet has gone beyond this record's cursors.
    async fn look_ahead(&self, epoch: Epoch) -> Result<(), WalletError> {
        let params = self.uplink.network().params();
        let current = params.generation(epoch);
        self.check_for_void(current);
        let next = self.state.lock().record.next_slots(current, params);
        self.collect(State::is_stale).await?;
        let mut found = self.find_notes(&next).await?;
        // A slot that this run has come to use meanwhile is no news.
        found.retain(|slot| self.state.lock().record.unchecked.contains_key(slot));
        if !found.is_empty() {
            self.state.lock().record.doubt_notes();
        }
        let sequences = found.iter().map(|slot| (slot.generation, slot.chain));
        self.scan_all(sequences.collect(), |_| {}).await
    }

    /// Asks about the notes that someone else paid for, and about no others.
    async fn check_found_notes(&self) -> Result<(), WalletError> {
        while let Some(batch) = self.unchecked_batch() {
            if !self.spent_among(&batch).await?.is_empty() {
                self.state.lock().record.behind = true;
                break;
            }
            let State { record, is_checked, .. } = &mut *self.state.lock();
            for slot in batch {
                record.confirm(slot);
            }
            *is_checked = false;
            self.save_later();
            self.wake_maintenance.notify_one();
        }
        Ok(())
    }

    /// Looks for the notes, channels and change of all that has happened since the record was up to date.
    async fn read_back(&self) -> Result<(), WalletError> {
        tracing::info!("reading the wallet back from the ledger");
        self.conclude_abandoned().await?;
        let (_, epoch) = self.read_account(self.key.id()).await?;
        let signs = self.state.lock().signs;
        let params = self.uplink.network().params();
        let current = params.generation(epoch);
        // A copy that had not heard of a new generation went on withdrawing in the one before.
        let since =
            Generation(self.state.lock().record.in_doubt_since().min(current).0.saturating_sub(1));

        patiently(|| self.collect(|_, _| true)).await?;
        let sequences = redeemable(since, current, params);
        let sequences =
            sequences.flat_map(|generation| KeyChain::BOTH.map(|chain| (generation, chain)));
        let searched = self.state.lock().record.searched.clone();
        let sequences = sequences.filter(|sequence| !searched.contains(sequence));
        let note_progress = |(generation, chain)| {
            // The mint may have forgotten it just before it was asked.
            let is_forgotten = is_void(generation, self.generation_since(epoch), params);
            if generation < self.oldest_open(epoch) && !is_forgotten {
                self.state.lock().record.searched.insert((generation, chain));
                self.save_later();
            }
        };
        self.scan_all(sequences.collect(), note_progress).await?;

        let known: Vec<_> = {
            let record = &mut self.state.lock().record;
            record.unchecked.append(&mut record.notes);
            // Another copy may have paid notes into a closed one's account after this one had emptied it.
            let live = record.channels.values().filter(|channel| {
                !matches!(channel.stage, ChannelStage::Closed)
                    || params.generation(channel.terms.expires) >= since
            });
            live.map(|channel| channel.slot)
                .chain(record.one_time_accounts.keys().copied())
                .collect()
        };
        for slots in known.chunks(Transaction::MAX_ITEMS) {
            self.trace(slots).await?;
        }
        while let Some(batch) = self.unchecked_batch() {
            let mut gone = patiently(|| self.spent_among(&batch)).await?;
            // The ledger forgets which notes of a void generation were spent.
            let now = self.generation_since(epoch);
            gone.extend(batch.iter().filter(|slot| is_void(slot.generation, now, params)));
            self.trace(&Vec::from_iter(gone.iter().copied())).await?;
            let record = &mut self.state.lock().record;
            record.unchecked.retain(|slot, _| !gone.contains(slot));
            for slot in batch {
                record.confirm(slot);
            }
            self.save_later();
        }
        // A generation that is void by now may have been so when the questions above were asked.
        let now = self.generation_since(epoch);
        let may_be_marked = |generation: &Generation| {
            is_void(*generation, now, params)
                || self.state.lock().record.needed_marker(*generation).is_some()
        };
        let marked = (since.0..=now.0).map(Generation).filter(may_be_marked);
        let markers: Vec<_> = marked.flat_map(KeySlot::markers).collect();
        for markers in markers.chunks(Transaction::MAX_ITEMS) {
            self.trace(markers).await?;
        }
        for generation in since.0..now.0.saturating_sub(params.redeem_generations) {
            for chain in KeyChain::BOTH {
                self.trace_void(Generation(generation), chain).await?;
            }
        }

        // Since they were read, credit may have moved into the account, or into notes beyond the cursors.
        let cursors = |generation| {
            KeyChain::BOTH.map(|chain| self.state.lock().record.cursor(generation, chain))
        };
        let recent = redeemable(current, self.generation_since(epoch), params);
        let next: Vec<_> = recent.flat_map(cursors).collect();
        patiently(|| self.find_notes(&next)).await?;
        patiently(|| self.collect_pending()).await?;
        patiently(|| self.read_account(self.key.id())).await?;
        {
            let mut state = self.state.lock();
            if !state.record.unchecked.is_empty() {
                return Ok(());
            }
            state.record.behind = false;
            state.record.as_of = self.uplink.now();
            state.record.searched.clear();
            state.is_checked = false;
            state.enter(current);
        }
        self.mark_synced(signs, epoch);
        self.wake_maintenance.notify_one();
        self.save().await
    }

    async fn scan_all(
        &self,
        sequences: Vec<(Generation, KeyChain)>,
        on_end: impl Fn((Generation, KeyChain)),
    ) -> Result<(), WalletError> {
        let on_end = &on_end;
        let scans = stream::iter(sequences).map(|(generation, chain)| async move {
            self.scan(generation, chain).await.map(|()| on_end((generation, chain)))
        });
        scans.buffer_unordered(SCANS_AT_ONCE).try_collect().await
    }

    async fn scan(&self, generation: Generation, chain: KeyChain) -> Result<(), WalletError> {
        loop {
            let cursor = self.state.lock().record.cursor(generation, chain);
            let asked: Vec<_> = cursor.onwards().take(GAP_LIMIT).collect();
            if patiently(|| self.find_notes(&asked)).await?.is_empty() {
                return Ok(());
            }
        }
    }

    fn unchecked_batch(&self) -> Option<Vec<KeySlot>> {
        let state = self.state.lock();
        let batch: Vec<_> =
            state.record.unchecked.keys().take(Transaction::MAX_ITEMS).copied().collect();
        (!batch.is_empty()).then_some(batch)
    }

    pub(crate) async fn spent_among(
        &self,
        slots: &[KeySlot],
    ) -> Result<BTreeSet<KeySlot>, CallError> {
        let serials = slots.iter().map(|slot| (slot.generation, self.note_key(*slot).public()));
        let TxResult::Notes(spent) = self.ask(Query::Notes(serials.collect())).await?.result else {
            return Err(CallError::Forged);
        };
        Ok(slots.iter().zip(spent).filter(|(_, spent)| *spent).map(|(slot, _)| *slot).collect())
    }

    /// The mint has forgotten a void generation, so only its marker and what it left behind show how far it went.
    async fn trace_void(&self, generation: Generation, chain: KeyChain) -> Result<(), WalletError> {
        let sequence = (generation, chain);
        let reach = {
            let record = &self.state.lock().record;
            // One that has a cursor was searched while its notes were good, and they may have been spent since.
            if record.searched.contains(&sequence) && !record.cursors.contains_key(&sequence) {
                return Ok(());
            }
            record.reach_of(generation).unwrap_or(0) as usize
        };
        let mut slots = KeySlot { generation, chain, index: 0 }.onwards();
        let mut searched = 0;
        loop {
            let window: Vec<_> = slots.by_ref().take(Transaction::MAX_ITEMS).collect();
            searched += window.len();
            if !self.trace(&window).await? && searched >= reach {
                self.state.lock().record.searched.insert(sequence);
                self.save_later();
                return Ok(());
            }
        }
    }

    /// Adopts the channels and change that these keys own, and says whether there were any.
    async fn trace(&self, slots: &[KeySlot]) -> Result<bool, WalletError> {
        if slots.is_empty() {
            return Ok(false);
        }
        let accounts_before = self.state.lock().record.one_time_accounts.clone();
        let ids: Vec<_> = slots.iter().map(|slot| self.channel_id(*slot)).collect();
        let channels = patiently(|| self.uplink.channels(ids.clone())).await?;
        let found = ids.iter().zip(&channels).filter(|(_, channel)| channel.is_some());
        let found: Vec<_> = found.map(|(id, _)| *id).collect();
        let mut answers = Vec::new();
        for found in found.chunks(CONCURRENT_JOBS) {
            // Each is read again alone, since its proof will be shown to its relay.
            let reads =
                found.iter().map(|&id| patiently(move || self.ask(Query::Channels(vec![id]))));
            answers.extend(try_join_all(reads).await?);
        }
        // Accounts are read last, so that they hold the change of every channel that was seen closed.
        let accounts = Query::Accounts(slots.iter().map(|slot| self.key_of(*slot).id()).collect());
        let TxResult::Accounts(accounts) = patiently(|| self.ask(accounts.clone())).await?.result
        else {
            return Err(CallError::Forged.into());
        };

        let State { record, busy, traced_channels, .. } = &mut *self.state.lock();
        traced_channels.extend(&found);
        let mut any = !found.is_empty();
        for ((slot, id), AccountState { balance, .. }) in slots.iter().zip(ids).zip(accounts) {
            if busy.contains(slot)
                || record.intents.contains_key(slot)
                || record.one_time_accounts.get(slot) != accounts_before.get(slot)
            {
                // The wallet is at work on this one, and may know better by now.
                continue;
            }
            let channel =
                answers.iter().find_map(|answer| Some((answer.result.channel(id)?, answer)));
            if let Some((channel, _)) = channel.filter(|_| !record.channels.contains_key(&id)) {
                record.recovered_relays.insert(channel.terms.relay);
            }
            match channel {
                Some((channel, answer)) => record.update(*slot, channel, &answer.proof),
                None => record.close(id),
            }
            if balance == Amount::ZERO {
                record.one_time_accounts.remove(slot);
            } else if channel.is_none_or(|(channel, _)| channel.closed) {
                record.one_time_accounts.entry(*slot).or_insert((balance, ChangeTo::Notes)).0 =
                    balance;
                any = true;
            }
        }
        Ok(any)
    }

    /// Takes in what another copy has spent on the open channels that a recovery has asked about. That recovery
    /// linked them to the account. No other channel may be in this question, which would do the same.
    pub(crate) async fn read_traced_channels(&self) -> Result<(), WalletError> {
        let ids: Vec<_> = {
            let State { record, traced_channels, .. } = &mut *self.state.lock();
            traced_channels.retain(|id| {
                let channel = record.channels.get(id);
                channel.is_some_and(|channel| matches!(channel.stage, ChannelStage::Open(_)))
            });
            traced_channels.iter().copied().collect()
        };
        for ids in ids.chunks(Transaction::MAX_ITEMS) {
            for channel in self.account_uplink.channels(ids.to_vec()).await?.into_iter().flatten() {
                self.state.lock().record.raise(channel.terms.id, channel.saved);
            }
            self.save_later();
        }
        Ok(())
    }

    /// Brings one channel up to date.
    pub(crate) async fn read_channel(&self, slot: KeySlot) -> Result<(), WalletError> {
        let id = self.channel_id(slot);
        let answer = self.ask(Query::Channels(vec![id])).await?;
        let record = &mut self.state.lock().record;
        match answer.result.channel(id) {
            Some(channel) => record.update(slot, channel, &answer.proof),
            None => record.close(id),
        }
        self.save_later();
        Ok(())
    }

    async fn ask(&self, query: Query) -> Result<Answer, CallError> {
        self.uplink.submit(Transaction::query(query)).await
    }
}

/// Waits out a rate limit, which would otherwise end every long search at the same place.
async fn patiently<T, E, F>(call: impl Fn() -> F) -> Result<T, WalletError>
where
    F: Future<Output = Result<T, E>>,
    E: Into<WalletError>,
{
    let deadline = Instant::now() + RATE_LIMIT_TIMEOUT;
    let mut backoff = Backoff::default();
    loop {
        match call().await.map_err(E::into) {
            Err(WalletError::Ledger(CallError::Unanswered(RpcError::Busy)))
                if Instant::now() < deadline => {}
            outcome => return outcome,
        }
        backoff.pause().await;
    }
}
