//! What a validator's disk remembers of voting: its own votes, and its peers'.
//!
//! Its own are in simplex's journal, one for each term, where each is synced before it is sent.

use std::time::Duration;

use commonware_codec::{Encode, RangeCfg};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::Artifact;
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::blake3::Digest;
use commonware_runtime::ReadOptions;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_storage::journal::segmented::variable::{self, Journal};
use commonware_storage::metadata::{self, Metadata};
use commonware_utils::sequence::U64;
use tokio::sync::Mutex;
use tollgate_protocol::codec;

use super::limits::{LastVotes, ViewId};
use super::{BUFFER_BYTES, FORMAT, Run, Runtime, Scheme, Vote};
use crate::MAX_VALIDATORS;
use crate::failure::Failure;
use crate::shared::Shared;

/// The last two terms in which simplex was started.
const TERMS: U64 = U64::new(0);
const VOTE_CACHE: U64 = U64::new(1);
/// Votes of this validator's own that peers have shown it, and that its journal lacked.
const FORGOTTEN: U64 = U64::new(2);
const SAVE_VOTE_CACHE_EVERY: Duration = Duration::from_millis(250);

type Entry = Artifact<Scheme, Digest>;
type MetadataStore<E> = Metadata<E, U64, Vec<u8>>;

pub(super) struct Memory<E: Runtime> {
    context: E,
    /// Empty once a sync has failed.
    notes: Mutex<Option<MetadataStore<E>>>,
}

/// What the newest journal holds.
#[derive(Default)]
pub(super) struct Past {
    /// The last round known to be final. Votes up to it no longer matter, and may have been pruned.
    pub settled: Round,
    pub last_votes: LastVotes,
    pub votes: Vec<Vote>,
}

pub(super) fn journal_partition(term: u64) -> String {
    format!("{FORMAT}-votes-{term}")
}

impl<E: Runtime> Memory<E> {
    pub async fn open(context: E, shared: &Shared) -> Result<Self, Failure> {
        let partition = format!("{FORMAT}-notes");
        let config = metadata::Config { partition, codec_config: (RangeCfg::new(..=1 << 20), ()) };
        let notes = MetadataStore::init(context.child("notes"), config)
            .await
            .map_err(Failure::of_storage)?;
        if let Some(Ok(saved)) = notes.get(&VOTE_CACHE).map(|saved| codec::decode_stored(saved)) {
            shared.mux.vote_cache.lock().recall(saved);
        }
        Ok(Self { context, notes: Mutex::new(Some(notes)) })
    }

    /// Saves the peers' votes now and then, so that they outlast a power cut here too.
    pub async fn keep_vote_cache(&self, run: &Run) -> Failure {
        loop {
            run.shared.host.sleep(SAVE_VOTE_CACHE_EVERY).await;
            let changes = run.shared.mux.vote_cache.lock().take_changes();
            if let Some(vote_cache) = changes
                && let Err(failure) = self.note(VOTE_CACHE, vote_cache).await
            {
                return failure;
            }
        }
    }

    /// Reads the newest journal. Simplex must not be running.
    pub async fn past(&self, run: &Run) -> Result<Past, Failure> {
        let Some((term, _)) = self.terms().await else { return Ok(Past::default()) };
        let mut past =
            Past { settled: Round::new(Epoch::new(term), View::zero()), ..Past::default() };
        replay(&self.context, &run.pages, journal_partition(term), |entry| {
            let is_vote = matches!(
                entry,
                Artifact::Notarize(_) | Artifact::Nullify(_) | Artifact::Finalize(_)
            );
            let entered = ViewId { term, view: entry.view().get() + u64::from(!is_vote) };
            past.last_votes.voted = past.last_votes.voted.max(entered);
            match entry {
                Artifact::Notarize(vote) => past.votes.push(Vote::Notarize(vote)),
                Artifact::Nullify(vote) => past.votes.push(Vote::Nullify(vote)),
                Artifact::Finalize(vote) => past.votes.push(Vote::Finalize(vote)),
                Artifact::Finalization(done) => past.settled = past.settled.max(done.round()),
                _ => {}
            }
        })
        .await?;
        // What was pruned, or left in an older journal, lies at or below the last finalization.
        past.last_votes.finalized = past.settled.into();
        past.last_votes.voted = past.last_votes.voted.max(past.last_votes.finalized);
        past.votes.iter().for_each(|vote| past.last_votes.note(vote));
        Ok(past)
    }

    /// Keeps the proof that votes were lost, since whoever showed it may be away next time.
    pub async fn keep_forgotten(&self, votes: &[Vote]) -> Result<(), Failure> {
        let votes: Vec<Vec<u8>> = votes.iter().map(|vote| vote.encode().into()).collect();
        self.note(FORGOTTEN, codec::encode(&votes)).await
    }

    /// What [`Self::keep_forgotten`] kept last, encoded.
    pub async fn forgotten(&self) -> Vec<Vec<u8>> {
        let notes = self.notes.lock().await;
        let saved = notes.as_ref().and_then(|notes| notes.get(&FORGOTTEN));
        saved.and_then(|saved| codec::decode_stored(saved).ok()).unwrap_or_default()
    }

    /// Notes that votes are about to be cast in a term, and drops an old journal: not the last,
    /// whose simplex may still be stopping, but the one before.
    pub async fn enter(&self, term: u64) -> Result<(), Failure> {
        let (last, older) = self.terms().await.unzip();
        if last < Some(term) {
            if let Some(older) = older.flatten() {
                // There is none if the validator stopped right after it entered that term.
                let _ = self.context.remove(&journal_partition(older), None).await;
            }
            self.note(TERMS, codec::encode(&(term, last))).await?;
        }
        Ok(())
    }

    async fn terms(&self) -> Option<(u64, Option<u64>)> {
        codec::decode(self.notes.lock().await.as_ref()?.get(&TERMS)?, 17).ok()
    }

    async fn note(&self, key: U64, value: Vec<u8>) -> Result<(), Failure> {
        let mut slot = self.notes.lock().await;
        let notes = slot.take().ok_or_else(|| Failure::Disk("an earlier sync failed".into()))?;
        *slot = Some(notes.put_sync(key, value).await.map_err(Failure::of_storage)?);
        Ok(())
    }
}

/// Reads one term's journal of votes.
pub(super) async fn replay<E: Runtime>(
    context: &E,
    pages: &CacheRef,
    partition: String,
    mut each: impl FnMut(Entry),
) -> Result<(), Failure> {
    let config = variable::Config {
        partition,
        compression: None,
        codec_config: MAX_VALIDATORS,
        page_cache: pages.clone(),
        write_buffer: BUFFER_BYTES,
    };
    let replay = async {
        let journal = Journal::init(context.child("journal"), config).await?;
        let mut entries = journal.replay(0, 0, BUFFER_BYTES, ReadOptions::DONT_CACHE).await?;
        while let Some(entry) = entries.next().await {
            each(entry?.3);
        }
        entries.finish().map(drop)
    };
    replay.await.map_err(Failure::of_storage)
}
