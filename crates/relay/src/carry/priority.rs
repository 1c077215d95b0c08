//! Decides which [`PriorityClaim`]s to honour.
//!
//! Any user can earn a burst as a probe does, and so displace one. What a user cannot do is sign as a
//! member of this epoch's committee. Each member gets one window of priority in an epoch, long enough
//! for a short probe and a long pull, on as many connections as a probe may have. So a dishonest one can
//! take little of the link, and little on credit. Each claim is good for one connection, since a member hands some to
//! its partners, who could otherwise crowd it out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{MappedMutexGuard, Mutex, MutexGuard, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;
use tollgate_protocol::{
    ChannelId, Epoch, Params, PriorityClaim, ProberId, RelayId, Reports, Signed,
};
use tollgate_uplink::Uplink;

use crate::settle::ledger_time;

/// The relay's committee. The ledger is asked for it at an epoch's first claim.
pub(crate) struct Priority {
    relay: RelayId,
    uplink: Uplink,
    /// Held while the ledger is asked, so that one question serves all who are waiting.
    committee: Mutex<Option<Committee>>,
}

struct Committee {
    epoch: Epoch,
    members: BTreeMap<ProberId, Member>,
}

struct Member {
    first_claim: Option<Instant>,
    /// The channels whose claims have been honoured.
    claimed: BTreeSet<ChannelId>,
    /// For its connections to a full relay. One that has ended leaves its place to the next.
    places: Arc<Semaphore>,
}

impl Default for Member {
    fn default() -> Self {
        let places = Arc::new(Semaphore::new(Reports::CHANNELS_PER_PROBE));
        Self { first_claim: None, claimed: BTreeSet::new(), places }
    }
}

impl Priority {
    pub fn new(relay: RelayId, uplink: Uplink) -> Self {
        Self { relay, uplink, committee: Mutex::new(None) }
    }

    /// When a connection whose first channel is `channel` has priority, if its claim is good.
    pub async fn window(
        &self,
        signed: &Signed<PriorityClaim>,
        channel: ChannelId,
    ) -> Option<Range<Instant>> {
        let mut member = self.member(signed, channel).await?;
        if member.claimed.len() == Reports::CHANNELS_PER_PROBE || !member.claimed.insert(channel) {
            return None;
        }
        let began = *member.first_claim.get_or_insert_with(Instant::now);
        Some(began..began + probe_window(self.uplink.network().params()))
    }

    /// A place at a full relay, if this claim is good for one. It starts no window: the probe may come much later.
    pub async fn admit(
        &self,
        signed: &Signed<PriorityClaim>,
        channel: ChannelId,
    ) -> Option<OwnedSemaphorePermit> {
        self.member(signed, channel).await?.places.clone().try_acquire_owned().ok()
    }

    async fn member(
        &self,
        signed: &Signed<PriorityClaim>,
        channel: ChannelId,
    ) -> Option<MappedMutexGuard<'_, Member>> {
        let network = self.uplink.network();
        let epoch = ledger_time(&self.uplink).epoch;
        if *signed.verify(network.id()).ok()? != (PriorityClaim { epoch, channel }) {
            return None;
        }
        let mut committee = self.committee.lock().await;
        if committee.as_ref().is_none_or(|known| known.epoch < epoch) {
            let members = self.uplink.committee(epoch, self.relay).await.ok()?;
            let members = members.into_iter().map(|prober| (prober, Member::default())).collect();
            *committee = Some(Committee { epoch, members });
        }
        let found = MutexGuard::try_map(committee, |committee| {
            committee
                .as_mut()
                .filter(|known| known.epoch == epoch)?
                .members
                .get_mut(&signed.signer())
        });
        found.ok()
    }
}

/// A pull, and time for the prefix's short probes, which come before it.
pub(crate) fn probe_window(params: &Params) -> Duration {
    Duration::from_millis(params.pull_ms + (params.epoch_ms / 5).min(15_000))
}
