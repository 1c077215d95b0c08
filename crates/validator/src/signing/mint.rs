//! The mint's signatures for notes that the ledger says are paid for.
//!
//! Nothing is signed until somebody asks, and nothing has to be kept: a blinded note's signature is
//! always the same, so it can be made again for a wallet that is being restored.
//!
//! Requests are signed together, as in a database's group commit: a round among the validators ends in
//! a pairing for each size of note, which costs as much as five notes. When the mint is behind, small
//! requests [go first](super::mint_queue), and the [excess is turned away](super::mint_window).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, oneshot};
use tollgate_engine::{BadNotes, Watch};
use tollgate_ledger::Lookup;
use tollgate_protocol::rpc::{self, RpcError};
use tollgate_protocol::{
    Action, BlindSignature, BlindedMessage, Body, Checked, Digest, EraNumber, IpPrefix, Note,
    NoteRequest, Transaction, Verified, codec,
};

use crate::admission::quota::Grant;
use crate::context::Context;
use crate::head::chain::Chain;
use crate::signing::mint_queue::MintQueue;
use crate::signing::mint_window::{Asker, MintWindow};
use crate::sync::nullifiers::NullifierStore;

/// To make the validators sign a note twice, one must have paid for this many others.
const REMEMBERED: usize = 1 << 16;
/// Rounds under way at a time. With full rounds of 0.3 s that is 6,800 notes a second, which is as many as
/// 8 cores sign when four validators ask. A round cannot be taken back, so fewer cores get fewer: otherwise
/// all would end after their askers had gone to other validators.
const CONCURRENT_ROUNDS: RangeInclusive<usize> = 2..=8;
/// Enough that the pairings are a twentieth of a round's cost.
const MAX_ROUND_NOTES: usize = 256;
const _: () = assert!(MAX_ROUND_NOTES <= Transaction::MAX_ITEMS);
/// The asker decodes a quorum's parts of each note, on one thread. This many take it about 0.1 s.
const PARTS_PER_ROUND: usize = 2048;
/// A round costs every member two messages however few notes it has. So each member waits this long for each
/// other before it begins the next, and all together begin at most 300 a second.
const ROUND_GAP_PER_MEMBER: Duration = Duration::from_micros(3_300);

pub struct Mint {
    /// The notes that each block has asked for, by height, while it may not be cosigned.
    ordered: Mutex<VecDeque<(u64, BTreeSet<BlindedMessage>)>>,
    context: Arc<Context>,
    nullifiers: Arc<NullifierStore>,
    queue: Watch<MintQueue<Waiter>>,
    window: Mutex<MintWindow>,
    /// When the next round may begin. Whoever holds it is the next to take one.
    next_round: AsyncMutex<Duration>,
    /// What was signed lately: the newer signatures, and the older.
    signed: Mutex<[BTreeMap<BlindedMessage, BlindSignature>; 2]>,
}

/// Notes that are paid for, and where their signatures go. Dropping it tells the asker to try again.
struct Waiter {
    era: EraNumber,
    notes: Vec<NoteRequest>,
    since: Duration,
    reply: oneshot::Sender<Result<Vec<BlindSignature>, RpcError>>,
}

impl Mint {
    pub fn start(context: Arc<Context>, nullifiers: Arc<NullifierStore>) -> Arc<Self> {
        let window = MintWindow::new(context.host.cores());
        let mint = Arc::new(Self {
            window: Mutex::new(window),
            next_round: AsyncMutex::default(),
            context,
            nullifiers,
            queue: Watch::default(),
            signed: Mutex::default(),
            ordered: Mutex::default(),
        });
        let (fewest, most) = CONCURRENT_ROUNDS.into_inner();
        for _ in 0..mint.context.host.cores().clamp(fewest, most) {
            mint.context.spawn(mint.clone().run_rounds());
        }
        mint
    }

    /// Reserves the signing of so many notes, for as long as the grant is held.
    pub fn admit(&self, from: IpPrefix, notes: usize, takes_gift: bool) -> Result<Grant, RpcError> {
        let asker = Asker::of(notes, takes_gift);
        self.window.lock().admit(from, asker, notes, self.members()).ok_or(RpcError::MintBehind)
    }

    /// Holds back a copy of a withdrawal that has run, for as long as signing takes just now.
    ///
    /// Users and relays send copies when the mint is slow, and the validator that was asked first is then probably
    /// signing. Its answer ends this request, which would otherwise be logged and signed a second time.
    pub async fn hold_if_copy(&self, withdrawal: Digest) {
        let wait = self.window.lock().expected_wait();
        if !wait.is_zero() && self.context.ledger.read().await.has_executed(withdrawal) {
            self.context.host.sleep(wait).await;
        }
    }

    /// Takes note that a withdrawal which arrived then has run.
    pub fn handle_logged(&self, arrived: Duration) {
        self.window.lock().handle_logged(arrived, self.context.now());
    }

    fn members(&self) -> usize {
        self.context.committee().members().len().max(1)
    }

    /// Takes note of the withdrawals in a block that is about to be executed.
    pub fn expect<'a>(
        &self,
        height: u64,
        transactions: impl Iterator<Item = &'a Verified<Checked>>,
    ) {
        let cosigned = self.context.chain.read(Chain::cosigned);
        let mut ordered = self.ordered.lock();
        while ordered.front().is_some_and(|(height, _)| *height <= cosigned) {
            ordered.pop_front();
        }
        let mut asked = BTreeSet::new();
        for checked in transactions {
            if let Ok(Body::Account { tx, .. }) = &checked.body
                && let Action::Withdraw(withdrawal) = &tx.action
            {
                asked.extend(withdrawal.notes.iter().map(|note| note.blinded));
            }
        }
        if !asked.is_empty() {
            ordered.push_back((height, asked));
        }
    }

    /// Waits until the payments for these notes are cosigned. They usually are, by the time that a wallet asks.
    async fn cosigned(&self, notes: &[BlindedMessage]) {
        let height = {
            let ordered = self.ordered.lock();
            let has_any = |asked: &BTreeSet<_>| notes.iter().any(|note| asked.contains(note));
            ordered.iter().rfind(|(_, asked)| has_any(asked)).map(|(height, _)| *height)
        };
        self.context.cosigned(height.unwrap_or_default()).await;
    }

    /// What was paid for each of these notes, as far as the ledger here knows, if this era is running.
    pub async fn paid(&self, era: EraNumber, notes: &[BlindedMessage]) -> Vec<Option<NoteRequest>> {
        let ledger = self.context.ledger.read().await;
        if ledger.era() != era {
            return vec![None; notes.len()];
        }
        let recent: Vec<_> = notes.iter().map(|blinded| ledger.issued_note(era, blinded)).collect();
        drop(ledger);
        self.cosigned(notes).await;
        // In this order, a nullifier that is being flushed is in one place or the other.
        let others = notes.iter().zip(&recent).filter(|(_, size)| size.is_none());
        let lookups: Vec<_> =
            others.map(|(blinded, _)| Lookup::issued(era.into(), blinded)).collect();
        let mut flushed = self.nullifiers.look_up(&lookups).await.into_iter();
        let paid = |(&blinded, recent): (_, Option<_>)| {
            Some(NoteRequest { denomination: recent.or_else(|| flushed.next()?)?, blinded })
        };
        notes.iter().zip(recent).map(paid).collect()
    }

    /// Those of these notes that [`Self::paid`] would look for on disk.
    pub async fn not_in_memory(&self, era: EraNumber, notes: &[BlindedMessage]) -> Vec<Lookup> {
        let ledger = self.context.ledger.read().await;
        let absent = notes.iter().filter(|note| ledger.issued_note(era, note).is_none());
        absent.map(|note| Lookup::issued(era.into(), note)).collect()
    }

    /// How many of these notes were issued before the last snapshot, and would have to be signed afresh.
    pub async fn old_and_uncached(&self, era: EraNumber, notes: &[Option<NoteRequest>]) -> usize {
        let ledger = self.context.ledger.read().await;
        let is_old = |note: &&NoteRequest| {
            ledger.issued_note(era, &note.blinded).is_none() && self.recall(note).is_none()
        };
        notes.iter().flatten().filter(is_old).count()
    }

    /// Signs the notes that [`Self::paid`] found.
    pub async fn sign(
        &self,
        era: EraNumber,
        notes: &[Option<NoteRequest>],
    ) -> Result<Vec<Option<BlindSignature>>, RpcError> {
        let mut signatures: Vec<_> = notes.iter().map(|note| self.recall(note.as_ref()?)).collect();
        let mut places = Vec::new();
        let mut wanted = Vec::new();
        for (place, note) in notes.iter().enumerate() {
            if let (Some(note), None) = (note, signatures[place]) {
                places.push(place);
                wanted.push(*note);
            }
        }
        if wanted.is_empty() {
            return Ok(signatures);
        }
        let (reply, minted) = oneshot::channel();
        let waiter = Waiter { era, notes: wanted, since: self.context.now(), reply };
        self.queue.update(|queue| queue.push(waiter.notes.len(), waiter));
        for (place, signature) in places.into_iter().zip(minted.await.or(Err(RpcError::NotYet))??) {
            signatures[place] = Some(signature);
        }
        Ok(signatures)
    }

    async fn run_rounds(self: Arc<Self>) {
        let host = &self.context.host;
        loop {
            let waiters = self.next_round().await;
            let Some(since) = waiters.iter().map(|waiter| waiter.since).min() else { continue };
            let is_urgent = |waiter: &&Waiter| waiter.notes.len() <= Note::URGENT_COUNT;
            // Large requests are meant to wait behind small ones, so theirs is the measure only when they are alone.
            let since = waiters.iter().filter(is_urgent).map(|it| it.since).min().unwrap_or(since);
            host.within(Duration::from_millis(rpc::WAIT_MS), self.sign_together(waiters)).await;
            let now = self.context.now();
            let mut window = self.window.lock();
            window.handle_round(since, now, self.members());
            self.context.metrics.mint_window.set(window.notes(self.members()) as i64);
        }
    }

    async fn next_round(&self) -> Vec<Waiter> {
        let mut next_round = self.next_round.lock().await;
        self.queue.until(|queue| !queue.is_empty()).await;
        let pause = next_round.saturating_sub(self.context.now());
        if !pause.is_zero() {
            self.context.host.sleep(pause).await;
        }
        let members = self.members();
        *next_round = self.context.now() + ROUND_GAP_PER_MEMBER * members as u32;
        let room = MAX_ROUND_NOTES.min(PARTS_PER_ROUND / members);
        let era = self.context.ledger.read().await.era();
        let is_awaited = |waiter: &Waiter| waiter.era == era && !waiter.reply.is_closed();
        self.queue.update(|queue| queue.take_round(room, is_awaited))
    }

    async fn sign_together(&self, waiters: Vec<Waiter>) {
        let Err(waiters) = self.run_round(waiters).await else { return };
        // Anyone can pay for bytes that are no curve point, and they must not spoil the others' round.
        let is_sound =
            |waiter: &Waiter| waiter.notes.iter().all(|note| note.blinded.point().is_some());
        let sort = move || waiters.into_iter().partition::<Vec<_>, _>(is_sound);
        let (waiters, unsound) = self.context.host.compute(sort).await;
        for waiter in unsound {
            waiter.reply.send(Err(RpcError::Malformed(BadNotes.to_string()))).ok();
        }
        self.run_round(waiters).await.ok();
    }

    /// Answers these requests, or gives them back if any has a note that no mint could sign.
    async fn run_round(&self, waiters: Vec<Waiter>) -> Result<(), Vec<Waiter>> {
        let Some(era) = waiters.first().map(|waiter| waiter.era) else { return Ok(()) };
        let requests = Vec::from_iter(waiters.iter().flat_map(|waiter| &waiter.notes).copied());
        let evidence = codec::encode(&self.context.tip().height);
        let Ok(minted) = self.context.engine.mint(era, requests.clone(), evidence).await else {
            return Err(waiters);
        };
        self.context.metrics.minted.inc_by(minted.len() as u64);
        self.context.metrics.mint_rounds.inc();
        let mut signed = self.signed.lock();
        if signed[0].len() >= REMEMBERED {
            signed[1] = std::mem::take(&mut signed[0]);
        }
        signed[0].extend(requests.iter().map(|note| note.blinded).zip(minted.iter().copied()));
        drop(signed);
        let mut minted = minted.into_iter();
        for Waiter { notes, reply, .. } in waiters {
            reply.send(Ok(minted.by_ref().take(notes.len()).collect())).ok();
        }
        Ok(())
    }

    /// Whether every one of these was paid for, in that size, by the height that the asker names.
    pub async fn endorses(&self, era: EraNumber, notes: &[NoteRequest], evidence: &[u8]) -> bool {
        let Ok(height) = codec::decode(evidence, size_of::<u64>()) else { return false };
        self.context.reach(height).await;
        let asked: Vec<_> = notes.iter().map(|note| note.blinded).collect();
        self.paid(era, &asked).await.into_iter().eq(notes.iter().copied().map(Some))
    }

    fn recall(&self, note: &NoteRequest) -> Option<BlindSignature> {
        let signed = self.signed.lock();
        let found = signed.iter().find_map(|signed| signed.get(&note.blinded));
        found.copied().filter(|signature| signature.denomination == note.denomination)
    }
}
