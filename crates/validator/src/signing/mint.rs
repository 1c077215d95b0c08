//! The mint's signatures for notes that the ledger says are paid for.
//!
//! Nothing is signed until somebody asks, and nothing has to be kept: a blinded note's signature is
//! always the same, so it can be made again for a wallet that is being restored.
//!
//! Requests are signed together, as in a database's group commit: a round among the validators ends in
//! a pairing for each size of note, which costs as much as five notes. When the mint is behind, small
//! requests [go first](super::mint_queue).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tollgate_engine::{BadNotes, Watch};
use tollgate_ledger::Lookup;
use tollgate_protocol::rpc::{self, RpcError};
use tollgate_protocol::{
    Action, BlindSignature, BlindedMessage, Body, Checked, Generation, NoteRequest, Transaction,
    Verified, codec,
};

use crate::context::Context;
use crate::head::chain::Chain;
use crate::signing::mint_queue::MintQueue;
use crate::sync::nullifiers::NullifierStore;

/// To make the validators sign a note twice, one must have paid for this many others.
const REMEMBERED: usize = 1 << 16;
/// Rounds under way at a time. With full rounds of 0.3 s that is 6,800 notes a second, which is as many as
/// 8 cores sign when four validators ask. A round cannot be taken back, so fewer cores get fewer: otherwise
/// all would end after their askers had gone to other validators.
const CONCURRENT_ROUNDS: RangeInclusive<usize> = 2..=8;
/// A height, and a generation for each note.
const MAX_EVIDENCE_BYTES: usize = 16 + size_of::<Generation>() * Transaction::MAX_ITEMS;

pub struct Mint {
    /// The notes that each block has asked for, by height, while it may not be cosigned.
    ordered: Mutex<VecDeque<(u64, BTreeSet<BlindedMessage>)>>,
    context: Arc<Context>,
    nullifiers: Arc<NullifierStore>,
    queue: Watch<MintQueue<Waiter>>,
    /// What was signed lately: the newer signatures, and the older.
    signed: Mutex<[BTreeMap<BlindedMessage, BlindSignature>; 2]>,
}

/// Notes that are paid for, and where their signatures go. Dropping it tells the asker to try again.
struct Waiter {
    notes: Vec<(Generation, NoteRequest)>,
    reply: oneshot::Sender<Result<Vec<BlindSignature>, RpcError>>,
}

impl Mint {
    pub fn start(context: Arc<Context>, nullifiers: Arc<NullifierStore>) -> Arc<Self> {
        let mint = Arc::new(Self {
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
                && let Action::Withdraw(notes) = &tx.action
            {
                asked.extend(notes.iter().map(|note| note.blinded));
            }
        }
        if !asked.is_empty() {
            ordered.push_back((height, asked));
        }
    }

    /// Waits until the payments for these notes are cosigned. They usually are, by the time that a wallet asks.
    async fn cosigned(&self, notes: &[(Generation, BlindedMessage)]) {
        let height = {
            let ordered = self.ordered.lock();
            let has_any = |asked: &BTreeSet<_>| notes.iter().any(|(_, note)| asked.contains(note));
            ordered.iter().rfind(|(_, asked)| has_any(asked)).map(|(height, _)| *height)
        };
        self.context.cosigned(height.unwrap_or_default()).await;
    }

    /// What was paid for each of these notes, as far as the ledger here knows.
    pub async fn paid(&self, notes: &[(Generation, BlindedMessage)]) -> Vec<Option<NoteRequest>> {
        let ledger = self.context.ledger.read().await;
        let recent: Vec<_> = notes
            .iter()
            .map(|(generation, blinded)| ledger.issued_note(*generation, blinded))
            .collect();
        drop(ledger);
        self.cosigned(notes).await;
        // In this order, a nullifier that is being flushed is in one place or the other.
        let others = notes.iter().zip(&recent).filter(|(_, size)| size.is_none());
        let lookups: Vec<_> =
            others.map(|((generation, blinded), _)| Lookup::issued(*generation, blinded)).collect();
        let mut flushed = self.nullifiers.look_up(&lookups).await.into_iter();
        let paid = |(&(_, blinded), recent): (_, Option<_>)| {
            let denomination = recent.or_else(|| Some(flushed.next()??.1))?;
            Some(NoteRequest { denomination, blinded })
        };
        notes.iter().zip(recent).map(paid).collect()
    }

    /// Whether [`Self::paid`] would read only segments that are on this disk.
    pub fn can_answer_alone(&self, notes: &[(Generation, BlindedMessage)]) -> bool {
        let lookup = |(generation, blinded): &(_, _)| Lookup::issued(*generation, blinded);
        self.nullifiers.can_answer_alone(&Vec::from_iter(notes.iter().map(lookup)))
    }

    /// How many of these notes [`Self::paid`] would look for on disk.
    pub async fn not_in_memory(&self, notes: &[(Generation, BlindedMessage)]) -> usize {
        let ledger = self.context.ledger.read().await;
        notes
            .iter()
            .filter(|(generation, note)| ledger.issued_note(*generation, note).is_none())
            .count()
    }

    /// How many of the notes that [`Self::paid`] found were issued before the last snapshot, and would
    /// have to be signed afresh.
    pub async fn old_and_uncached(
        &self,
        asked: &[(Generation, BlindedMessage)],
        notes: &[Option<NoteRequest>],
    ) -> usize {
        let ledger = self.context.ledger.read().await;
        let is_old = |((generation, _), note): &(&(Generation, _), &Option<NoteRequest>)| {
            note.is_some_and(|note| {
                ledger.issued_note(*generation, &note.blinded).is_none()
                    && self.recall(&note).is_none()
            })
        };
        asked.iter().zip(notes).filter(is_old).count()
    }

    /// Signs those of the notes asked for that [`Self::paid`] found.
    pub async fn sign(
        &self,
        asked: &[(Generation, BlindedMessage)],
        notes: &[Option<NoteRequest>],
    ) -> Result<Vec<Option<BlindSignature>>, RpcError> {
        let mut signatures: Vec<_> = notes.iter().map(|note| self.recall(note.as_ref()?)).collect();
        let mut places = Vec::new();
        let mut wanted = Vec::new();
        for (place, ((generation, _), note)) in asked.iter().zip(notes).enumerate() {
            if let (Some(note), None) = (note, signatures[place]) {
                places.push(place);
                wanted.push((*generation, *note));
            }
        }
        if wanted.is_empty() {
            return Ok(signatures);
        }
        let (reply, minted) = oneshot::channel();
        self.queue.update(|queue| queue.push(wanted.len(), Waiter { notes: wanted, reply }));
        for (place, signature) in places.into_iter().zip(minted.await.or(Err(RpcError::NotYet))??) {
            signatures[place] = Some(signature);
        }
        Ok(signatures)
    }

    async fn run_rounds(self: Arc<Self>) {
        loop {
            self.queue.until(|queue| !queue.is_empty()).await;
            let waiters =
                self.queue.update(|queue| queue.take_round(|waiter| !waiter.reply.is_closed()));
            let limit = Duration::from_millis(rpc::WAIT_MS);
            self.context.host.within(limit, self.sign_together(waiters)).await;
        }
    }

    async fn sign_together(&self, waiters: Vec<Waiter>) {
        let Err(waiters) = self.run_round(waiters).await else { return };
        // Anyone can pay for bytes that are no curve point, and they must not spoil the others' round.
        let is_sound =
            |waiter: &Waiter| waiter.notes.iter().all(|(_, note)| note.blinded.point().is_some());
        let sort = move || waiters.into_iter().partition::<Vec<_>, _>(is_sound);
        let (waiters, unsound) = self.context.host.compute(sort).await;
        for waiter in unsound {
            waiter.reply.send(Err(RpcError::Malformed(BadNotes.to_string()))).ok();
        }
        self.run_round(waiters).await.ok();
    }

    /// Answers these requests, or gives them back if any has a note that no mint could sign.
    async fn run_round(&self, waiters: Vec<Waiter>) -> Result<(), Vec<Waiter>> {
        let notes = waiters.iter().flat_map(|waiter| &waiter.notes).copied();
        let (generations, requests): (Vec<_>, Vec<_>) = notes.unzip();
        let evidence = codec::encode(&(self.context.tip().height, generations));
        let Ok(minted) = self.context.engine.mint(requests.clone(), evidence).await else {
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
        for Waiter { notes, reply } in waiters {
            reply.send(Ok(minted.by_ref().take(notes.len()).collect())).ok();
        }
        Ok(())
    }

    /// Whether every one of these was paid for, in that size, by the height that the asker names.
    pub async fn endorses(&self, notes: &[NoteRequest], evidence: &[u8]) -> bool {
        let evidence = codec::decode::<(u64, Vec<Generation>)>(evidence, MAX_EVIDENCE_BYTES);
        let Ok((height, generations)) = evidence else { return false };
        self.context.reach(height).await;
        let asked: Vec<_> =
            generations.into_iter().zip(notes.iter().map(|note| note.blinded)).collect();
        self.paid(&asked).await.into_iter().eq(notes.iter().copied().map(Some))
    }

    fn recall(&self, note: &NoteRequest) -> Option<BlindSignature> {
        let signed = self.signed.lock();
        let found = signed.iter().find_map(|signed| signed.get(&note.blinded));
        found.copied().filter(|signature| signature.denomination == note.denomination)
    }
}
