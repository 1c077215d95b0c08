//! Notices when the ledger needs a file that neither this disk nor any peer has, as after a restore from torn copies.
//!
//! The validator then stops voting. If replaying the log would make the file again, it asks to be started anew, and
//! [passes its snapshot over](crate::storage::torn). From there it goes the way of an old or empty disk. Meanwhile it
//! offers that snapshot to nobody, so a peer that has started anew does not fetch the same gap.
//!
//! Only witnesses keep the blocks for such a replay. A network without them goes on without the file.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tollgate_protocol::Epoch;

use crate::head::chain::Chain;
use crate::recovery::phase::WAY_OUT;
use crate::storage::{epoch_files, torn};
use crate::validator::Validator;
use crate::wire::message::{Fetch, Span};

/// The engine asks one peer for its floor about this often.
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// What no member has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lost {
    Epochs { first: Epoch, last: Epoch },
    Segment(Span),
    Block(u64),
}

impl Validator {
    /// Returns if the validator must be stopped and started again, to replay the log from an earlier state.
    pub async fn until_torn(&self) {
        self.must_rewind.until(|must| *must).await;
    }

    /// Answers [`Fetch::Manifest`]. An empty answer withholds the snapshot, and does not deny having one.
    pub(crate) fn offer_snapshot(&self) -> Option<Vec<u8>> {
        let manifest = self.snapshots.serve_manifest()?;
        let is_whole = self.archive.is_ready()
            && self.nullifiers.has_hot()
            && !self.context.engine.status().lacks_floor;
        let is_offered = is_whole || !self.context.chain.read(Chain::is_witnessed);
        Some(if is_offered { manifest } else { Vec::new() })
    }
}

pub async fn watch(validator: Arc<Validator>) {
    let Validator { context, archive, nullifiers, snapshots, .. } = &*validator;
    // For how many looks in a row something was lacking, and no member had a whole snapshot.
    let mut helpless = 0;
    loop {
        context.host.sleep(LOOK_EVERY).await;
        let status = context.engine.status();
        let epochs = archive.lost().map(|(first, last)| Lost::Epochs { first, last });
        let block = status.lacks_floor.then_some(Lost::Block(status.acknowledged));
        let lost = epochs.or(block).or_else(|| nullifiers.lost().map(Lost::Segment));
        let lost = lost.filter(|_| context.chain.read(Chain::is_witnessed));
        if lost.is_some() && nobody_offers(&validator).await {
            helpless += 1;
        } else {
            helpless = 0;
        }
        // By then every member has been asked for the block twice.
        let is_final = helpless > if epochs.is_some() { 0 } else { 2 * status.committee.len() };
        let lost = lost.filter(|_| is_final || epochs.is_some());
        let known = std::mem::replace(&mut context.recovery.lock().lost, lost);
        if known != lost
            && let Some(lost) = lost
        {
            tracing::error!("{lost}");
        }
        let inherited = epoch_files::inherited(&context.network);
        let is_inherited = matches!(lost, Some(Lost::Epochs { last, .. }) if last < inherited);
        if is_final && !is_inherited && snapshots.serve_manifest().is_some() {
            tracing::warn!("this disk is torn, so the log will be replayed from an earlier state");
            let disk = context.disk.clone();
            context.host.compute(move || disk.write(torn::MARKER, &[])).await;
            return validator.must_rewind.set(true);
        }
    }
}

/// Whether a quorum has answered, and no peer has a whole snapshot.
async fn nobody_offers(Validator { context, peers, .. }: &Validator) -> bool {
    let ask = async |peer| Some((peer, peers.answer_of(peer, Fetch::Manifest).await?));
    let answers = join_all(peers.shuffled().into_iter().map(ask)).await;
    let committee = context.committee();
    let mut heard = usize::from(committee.contains(context.me));
    for (peer, offer) in answers.into_iter().flatten() {
        if offer.is_some_and(|manifest| !manifest.is_empty()) {
            return false;
        }
        heard += usize::from(committee.contains(peer));
    }
    heard >= committee.quorum()
}

impl fmt::Display for Lost {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        let advice = format!(
            "restore a backup that has it, with `tollgate validator restore`, or {WAY_OUT}"
        );
        match self {
            Self::Epochs { first, last } => write!(
                to,
                "no validator has part of the settled history, from epoch {first} to {last}; {advice}; or, to \
                 declare it lost, set `history.lost_before = {}` in each validator.toml",
                last.next()
            ),
            Self::Segment(span) => {
                write!(to, "no validator has the file {}; {advice}", span.file())
            }
            Self::Block(height) => write!(to, "no validator has block {height}; {advice}"),
        }
    }
}
