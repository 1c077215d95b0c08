//! When a read through the log began.
//!
//! A query carries a random nonce, so its certified answer is newer than the moment at which the
//! asker made it up, and that is all that the asker is promised. A retry, or a relay's forwarding,
//! is the same query on its way, and may rightly get the answer that the log already has.
//!
//! Whoever made a query up, got its answer, and then asks it *again* wants news. That read is
//! timed from its own sending, so a node that reuses a nonce is still caught with a stale answer.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Timestamp, Transaction};

/// Names a query, nonce included, by the start of its digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct QueryId([u8; 8]);

/// Which of a run's recorders wrote something down.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecorderId(pub u32);

/// All that was seen of one query.
#[derive(Default)]
pub(crate) struct Sightings {
    first: Option<(Timestamp, RecorderId)>,
    /// When each who got an answer first did.
    answers: Vec<(RecorderId, Timestamp)>,
}

impl QueryId {
    pub(crate) fn of(query: &Transaction) -> Self {
        Self(query.digest().prefix())
    }
}

impl Sightings {
    pub fn sent(&mut self, by: RecorderId, at: Timestamp) {
        self.first = Some(self.first.map_or((at, by), |first| first.min((at, by))));
    }

    pub fn answered(&mut self, to: RecorderId, at: Timestamp) {
        match self.answers.iter_mut().find(|(recorder, _)| *recorder == to) {
            Some((_, first)) => *first = at.min(*first),
            None => self.answers.push((to, at)),
        }
    }

    /// What the answer to this sending of it has to be newer than.
    pub fn began(&self, by: RecorderId, sent: Timestamp) -> Timestamp {
        let Some((first, author)) = self.first else { return sent };
        let had_answer =
            self.answers.iter().any(|&(recorder, heard)| recorder == by && heard < sent);
        if by == author && had_answer { sent } else { first }
    }
}
