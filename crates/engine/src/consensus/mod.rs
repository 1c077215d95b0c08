//! The parts of the engine that have a disk, and the only ones generic over Commonware's runtime.
//!
//! Commonware's *simplex* decides on digests, and its *marshal* turns those into a durable run of
//! blocks. Around them:
//!
//! - [`archive`] opens the marshal, and hands its blocks to the application;
//! - [`branches`] keeps out the blocks that a restore has dropped;
//! - [`builder`] makes and judges blocks;
//! - [`copies`] lends final blocks to the application, and takes them back;
//! - [`floor`] does the same for a backup;
//! - [`gossip`] learns how far the peers are, and fetches what is missing;
//! - [`guard`] decides when a validator that has just started may vote, and [`limits`] for what;
//! - [`voter`] then runs one simplex for each term, whose votes leave through the [`outbox`], and whose
//!   views the [`pacemaker`] times.

mod archive;
mod branches;
mod builder;
pub(crate) mod copies;
mod floor;
mod gossip;
mod guard;
mod limits;
mod memory;
#[cfg(test)]
mod model;
mod outbox;
mod pacemaker;
pub(crate) mod salvage;
mod scheme;
mod scrub;
mod vote_cache;
mod voter;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

use commonware_consensus::marshal::{self, standard::Standard};
use commonware_consensus::simplex::types;
use commonware_cryptography::blake3::Digest;
use commonware_runtime::buffer::paged::{self, CacheRef};
use commonware_runtime::{Clock, Metrics, Spawner, Storage};
use commonware_utils::NZUsize;
use parking_lot::Mutex;
use rand::CryptoRng;
use tollgate_protocol::ValidatorId;

use self::branches::Branches;
pub use self::builder::MAX_BACKLOG;
pub use self::copies::{BlockCopy, CopiedBlock};
pub use self::floor::{floor_files, read_copies, read_floor};
pub(crate) use self::gossip::Gossip;
use self::gossip::Heard;
pub use self::gossip::SILENCE;
use self::limits::PeerVotes;
pub(crate) use self::limits::ViewId;
use self::memory::Memory;
use self::outbox::Outbox;
use self::pacemaker::Estimator;
pub use self::scheme::{Scheme, Vote, vote_namespace};
pub(crate) use self::scrub::scrub;
pub(crate) use self::vote_cache::VoteCache;
use crate::Watch;
use crate::block::{Framed, RecoveryNonce};
use crate::failure::Failure;
use crate::shared::Shared;

type Finalization = types::Finalization<Scheme, Digest>;
pub(crate) type Marshal = marshal::core::Mailbox<Scheme, Standard<Framed>>;

/// Begins the name of every storage partition, and so versions them all. Raise it too when an application's
/// rules change with no new protocol version, since an old log must not be replayed by them.
pub(crate) const FORMAT: &str = "v3";
const BUFFER_BYTES: NonZeroUsize = NZUsize!(64 << 10);
const MAILBOX: NonZeroUsize = NZUsize!(256);

/// What the engine needs of a Commonware runtime.
pub(crate) trait Runtime: Spawner + Metrics + CryptoRng + Clock + Storage {}
impl<E: Spawner + Metrics + CryptoRng + Clock + Storage> Runtime for E {}

/// One life of the parts with a disk.
struct Run {
    shared: Arc<Shared>,
    pages: CacheRef,
    nonce: RecoveryNonce,
    /// Each peer's latest report.
    heard: Watch<BTreeMap<ValidatorId, Heard>>,
    branches: Branches,
    peer_votes: PeerVotes,
    outbox: Outbox,
    estimator: Mutex<Estimator>,
}

/// Orders blocks until something fails.
pub(crate) async fn run<E: Runtime>(context: E, shared: Arc<Shared>) -> Failure {
    let nonce = *shared.host.random().first_chunk().expect("32 bytes hold 16");
    let pages = page_cache();
    let (heard, branches, peer_votes, outbox, estimator) = Default::default();
    let run =
        Arc::new(Run { shared, pages, nonce, heard, branches, peer_votes, outbox, estimator });
    let opened = async {
        let memory = Memory::open(context.child("memory"), &run.shared).await?;
        let past = memory.past(&run).await?;
        // Peers rely on this, so no report may leave before it is known.
        run.outbox.resume(past.last_votes);
        Ok((memory, past, archive::open(&context, &run).await?))
    };
    let (memory, past, (marshal, actors)) = match opened.await {
        Ok(opened) => opened,
        Err(failure) => return failure,
    };
    run.shared.marshal.set(Some(marshal.clone()));
    branches::find_tip(&run, &marshal).await;
    let vote = voter::vote(context.child("voter"), &run, &marshal, (&memory, past));
    tokio::select! {
        biased;
        failure = archive::deliver(&run, &marshal) => failure,
        Err(failure) = vote => failure,
        failure = memory.keep_vote_cache(&run) => failure,
        never = gossip::gossip(&run, &marshal) => match never {},
        never = branches::compare(&run, &marshal) => match never {},
        never = run.outbox.listen(&run.shared.mux) => match never {},
        never = archive::prune(&run, &marshal) => match never {},
        () = actors => Failure::Other("the marshal stopped".into()),
    }
}

fn page_cache() -> CacheRef {
    CacheRef::new(paged::page_size(4096), NZUsize!(512))
}
