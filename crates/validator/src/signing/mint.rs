//! The mint's signatures for notes that the ledger says are paid for.
//!
//! Nothing is signed until somebody asks, and nothing has to be kept: a blinded note's signature is
//! always the same, so it can be made again for a wallet that is being restored.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tollgate_ledger::Lookup;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    BlindSignature, BlindedMessage, Generation, NoteRequest, Transaction, codec,
};

use crate::context::Context;
use crate::sync::nullifiers::NullifierStore;

/// To make the validators sign a note twice, one must have paid for this many others.
const REMEMBERED: usize = 1 << 16;
const SIGNINGS_AT_ONCE: usize = 64;
/// A height, and a generation for each note.
const MAX_EVIDENCE_BYTES: usize = 16 + size_of::<Generation>() * Transaction::MAX_ITEMS;

pub struct Mint {
    context: Arc<Context>,
    nullifiers: Arc<NullifierStore>,
    signings: Semaphore,
    /// What was signed lately: the newer signatures, and the older.
    signed: Mutex<[BTreeMap<BlindedMessage, BlindSignature>; 2]>,
}

impl Mint {
    pub fn new(context: Arc<Context>, nullifiers: Arc<NullifierStore>) -> Self {
        let signings = Semaphore::new(SIGNINGS_AT_ONCE);
        let signed = Mutex::default();
        Self { context, nullifiers, signings, signed }
    }

    /// What was paid for each of these notes, as far as the ledger here knows.
    pub async fn paid(&self, notes: &[(Generation, BlindedMessage)]) -> Vec<Option<NoteRequest>> {
        let ledger = self.context.ledger.read().await;
        let recent: Vec<_> = notes
            .iter()
            .map(|(generation, blinded)| ledger.issued_note(*generation, blinded))
            .collect();
        drop(ledger);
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
        let _turn = self.signings.acquire().await;
        let mut signatures: Vec<_> = notes.iter().map(|note| self.recall(note.as_ref()?)).collect();
        let wanted: BTreeMap<_, _> = (asked.iter().zip(notes).zip(&signatures))
            .filter(|(_, signature)| signature.is_none())
            .filter_map(|((&(generation, blinded), note), _)| {
                Some((blinded, (generation, (*note)?)))
            })
            .collect();
        if wanted.is_empty() {
            return Ok(signatures);
        }
        let (generations, requests): (Vec<_>, _) = wanted.values().copied().unzip();
        let evidence = codec::encode(&(self.context.tip().height, generations));
        let minted = self.context.engine.mint(requests, evidence).await;
        let minted = minted.map_err(|error| RpcError::Malformed(error.to_string()))?;
        self.context.metrics.minted.inc_by(minted.len() as u64);
        let minted: BTreeMap<_, _> = wanted.into_keys().zip(minted).collect();
        for (note, signature) in notes.iter().zip(&mut signatures) {
            *signature = signature.or_else(|| minted.get(&note.as_ref()?.blinded).copied());
        }
        let mut signed = self.signed.lock();
        if signed[0].len() >= REMEMBERED {
            signed[1] = std::mem::take(&mut signed[0]);
        }
        signed[0].extend(minted);
        Ok(signatures)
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
