//! Holds a few new connections back for a path that is about to open.
//!
//! A connection cannot change its exit. So downloads that begin together, before the client has all of
//! its paths, would stay on too few of them to their end. A new site that finds another downloading
//! on every path is the first sign of such a batch. It makes the client busy, and the batch's share for
//! the missing paths is *deferred* until they open. Most batches are only web pages, so the wait is
//! short, and comes at most once an epoch, and only while a path really is being built.

use std::collections::BTreeSet;
use std::time::Duration;

use tollgate_runtime::Instant;

use super::backoff::Clock;
use super::{Destination, Pool};
use crate::Liveness;

/// A dial and the opening of a channel, when both are prompt.
const LONGEST_DEFERRAL: Duration = Liveness::MIN_TIMEOUT.saturating_mul(2);

/// Connections to several sites that began together.
#[derive(Debug)]
pub(super) struct Batch {
    began: Instant,
    /// The sites that are waiting, until the wait is over.
    deferred: BTreeSet<String>,
}

impl Pool {
    /// Whether a new connection should wait until [`Self::is_deferring`] is false, and be assigned then.
    pub fn defer(&mut self, to: &Destination, now: Instant) -> bool {
        // Or this connection would settle its site on another exit, and the first would have waited in vain.
        if self.batch.as_ref().is_some_and(|batch| batch.deferred.contains(&to.site)) {
            return true;
        }
        let paths: Vec<_> = self.eligible(None, &[]).filter(|&path| self.is_good(path)).collect();
        let missing = self.settings.paths.saturating_sub(paths.len());
        let least_rivals = paths.iter().map(|&path| self.rivals(path, &to.site, now)).min();
        let share = missing * least_rivals.unwrap_or(0);
        // On an overloaded path even small requests pile up, and a crowd must not all turn to the ledger.
        let mut hops = paths.iter().flat_map(|&path| self.hops(path));
        let is_overloaded = hops.any(|hop| self.sessions[&hop].status.is_overloaded);
        if share == 0 || is_overloaded || self.home(&to.site).is_some() {
            return false;
        }
        if !self.has_recent_batch(now) {
            self.batch = Some(Batch { began: now, deferred: [to.site.clone()].into() });
            return true;
        }
        let batch = self.batch.as_mut().filter(|batch| (1..share).contains(&batch.deferred.len()));
        batch.is_some_and(|batch| batch.deferred.insert(to.site.clone()))
    }

    /// Whether deferred connections have to wait on.
    pub fn is_deferring(&self) -> bool {
        self.batch.as_ref().is_some_and(|batch| !batch.deferred.is_empty())
    }

    pub(super) fn has_recent_batch(&self, now: Instant) -> bool {
        self.batch.as_ref().is_some_and(|batch| now < batch.began + self.epoch())
    }

    /// Ends the wait if it has been long enough, or there is no path to wait for.
    pub(super) fn review_deferral(&mut self, is_path_coming: bool, clock: &Clock) {
        if let Some(batch) = &mut self.batch
            && (!is_path_coming || clock.has_reached(batch.began + LONGEST_DEFERRAL))
        {
            batch.deferred.clear();
        }
    }
}
