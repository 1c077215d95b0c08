//! What the probes of one pass share: the clock, the directory's answers and the wallet.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Barrier, OnceCell};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tollgate_protocol::{
    ChannelTerms, Contact, Descriptor, Draw, Epoch, Lottery, LotteryTicket, Network, Params,
    RelayId, RosterRelay, Transaction,
};
use tollgate_transport::Funding;
use tollgate_uplink::{Backoff, CallError};
use tollgate_wallet::{ChannelSize, WalletError};

use crate::channels::SpareChannels;
use crate::state::{ChannelUse, ProberState};
use crate::timers;
use crate::{Plan, PullKind, UndisclosedChannels, probe};

/// One pass over a prober's assignments. An epoch that an outage stretches gets another, for what is left.
pub struct ProbeRound {
    pub prober: Arc<ProberState>,
    /// The channels that its probes have finished with.
    pub undisclosed: UndisclosedChannels,
    /// Shared with the epoch's other passes.
    pub spare: Arc<SpareChannels>,
    /// The relays that it has begun to fetch from, whether or not a report came of that.
    pub fetched_from: Mutex<BTreeSet<RelayId>>,
    /// After this no byte may be fetched.
    pub ends: Instant,
    /// Whether the network's version lets a prober invite partners.
    pub has_teams: bool,
    draw: Arc<Draw>,
    /// Where the plan's times count from: an epoch's length before its end.
    start: Instant,
    relays: Vec<RelayId>,
    /// As the directory had them when the round began.
    listed: OnceCell<BTreeMap<RelayId, Descriptor>>,
    /// When a validator last answered [`Self::until_cut_off`]. One question serves all the pulls that are under way.
    heard: tokio::sync::Mutex<Instant>,
    routine_pulls: Barrier,
    /// The prober's lottery ticket, once it has made all the routine pulls that it gives away.
    ticket: OnceLock<LotteryTicket>,
}

impl ProbeRound {
    /// Begins a pass with this plan, in an epoch that covers `span`.
    pub fn new(
        prober: Arc<ProberState>,
        draw: Arc<Draw>,
        span: Range<Instant>,
        plan: &Plan,
        has_teams: bool,
        spare: Arc<SpareChannels>,
    ) -> Self {
        let relays = plan.probes.iter().flat_map(|probe| &probe.relays).map(|relay| relay.id);
        let routine = plan.probes.iter().filter(|probe| probe.pull == Some(PullKind::Routine));
        Self {
            prober,
            undisclosed: UndisclosedChannels::default(),
            spare,
            fetched_from: Mutex::default(),
            ends: span.end,
            has_teams,
            draw,
            start: span.start,
            relays: relays.collect(),
            listed: OnceCell::new(),
            heard: span.start.into(),
            routine_pulls: Barrier::new(routine.count()),
            ticket: OnceLock::new(),
        }
    }

    /// The lottery ticket, if it may be shown yet.
    pub fn ticket(&self) -> Option<LotteryTicket> {
        self.ticket.get().copied()
    }

    pub fn draw(&self) -> &Draw {
        &self.draw
    }

    pub fn epoch(&self) -> Epoch {
        self.draw.roster().epoch
    }

    /// Whether its roster may be older than the network's last restart, or than relays' news of it.
    pub fn straddles_restart(&self) -> bool {
        Some(self.epoch()) <= first_draw_since_restart(self.prober.uplink.network())
    }

    pub fn params(&self) -> &Params {
        self.prober.uplink.network().params()
    }

    /// Waits for the round's other routine pulls, since the ticket that goes with a report of one would
    /// tell a colluding validator of the rest.
    pub async fn finish_routine_pull(&self) {
        self.routine_pulls.wait().await;
        self.ticket
            .get_or_init(|| Lottery::enter(&self.prober.key, self.draw.randomness()).ticket());
    }

    /// When a time in the plan comes.
    pub fn at(&self, ms: u64) -> Instant {
        self.start + Duration::from_millis(ms)
    }

    /// Each relay's descriptor if the directory has one, or `None` where it could not be asked.
    pub async fn locate(&self, relays: &[RosterRelay]) -> Vec<Option<Option<Descriptor>>> {
        let listed =
            self.listed.get_or_try_init(|| self.prober.locate(self.epoch(), &self.relays)).await;
        let known = |id: &RelayId| listed.as_ref().ok().and_then(|listed| listed.get(id));
        // One that was missing then may have been starting up.
        let missing: Vec<_> =
            relays.iter().map(|relay| relay.id).filter(|id| known(id).is_none()).collect();
        let late = self.prober.locate(self.epoch(), &missing).await;
        let find = |id: RelayId| match known(&id) {
            Some(descriptor) => Some(Some(descriptor.clone())),
            None => late.as_ref().ok().map(|late| late.get(&id).cloned()),
        };
        relays.iter().map(|relay| find(relay.id)).collect()
    }

    /// The address of one of these relays that is where its tag says.
    pub async fn address_of_any(&self, relays: &[RosterRelay]) -> Option<IpAddr> {
        let network = self.prober.uplink.network();
        let mut located = relays.iter().zip(self.locate(relays).await);
        let found = located.find_map(|(relay, found)| probe::check(network, relay, found?).ok());
        Some(found?.contact.address.ip())
    }

    /// Where a relay is now, if that is in its prefix. It may have changed its port, secret or rendezvous.
    pub async fn relocate(&self, relay: &RosterRelay) -> Option<Contact> {
        let found =
            timeout(timers::LEDGER_ALIVE, self.prober.locate(self.epoch(), &[relay.id])).await;
        let descriptor = found.ok()?.ok()?.remove(&relay.id);
        Some(probe::check(self.prober.uplink.network(), relay, descriptor).ok()?.contact)
    }

    /// Whether the ledger answers now. If it does not, a relay that failed may just be across a partition.
    pub async fn is_in_touch(&self) -> bool {
        let account = self.prober.uplink.account(self.prober.id.account());
        timeout(timers::LEDGER_ALIVE, account).await.is_ok_and(|answer| answer.is_ok())
    }

    /// Returns once no validator has answered for a while, though they need no quorum for that.
    pub async fn until_cut_off(&self) {
        let uplink = self.prober.uplink.with_hedge_delay(timers::LEDGER_ALIVE / 4);
        let answer = async || {
            let mut heard = self.heard.lock().await;
            let mut backoff = Backoff::default();
            while heard.elapsed() >= timers::STALL {
                match uplink.tip().await {
                    Ok(_) => *heard = Instant::now(),
                    Err(_) => backoff.pause().await,
                }
            }
        };
        sleep(timers::STALL).await;
        while timeout(timers::LEDGER_ALIVE, answer()).await.is_ok() {
            sleep(timers::STALL).await;
        }
    }

    /// Opens a channel, trying for as long as the epoch lasts.
    ///
    /// The ledger gives a probe back only within the allowance of the epoch in which its channel opened.
    /// [`Self::ends`] cannot vouch for that, since the monotonic clock stands still in a suspend. A channel
    /// of another epoch is left unused, and is disclosed with the wallet's other leftovers.
    pub async fn open_channel(
        &self,
        relay: RelayId,
        size: ChannelSize,
        used_for: ChannelUse,
    ) -> Option<(Funding, ChannelTerms)> {
        let is_allowed = |epoch| matches!(used_for, ChannelUse::FirstHop) || epoch == self.epoch();
        let mut backoff = Backoff::default();
        while self.prober.uplink.latest().is_none_or(|tip| is_allowed(tip.epoch)) {
            let opening = self.prober.wallet.open_channel_in(used_for.lane(), relay, size);
            let opened = timeout_at(self.ends, opening).await.ok()?;
            self.prober.status.set_wallet_problem(opened.as_ref().err().map(ToString::to_string));
            match opened {
                Err(WalletError::Ledger(CallError::Refused(_))) => return None,
                Err(_) => backoff.pause().await,
                Ok(funding) => {
                    let terms = funding.proof.unverified().result.channel(funding.key.id())?.terms;
                    let opened_in = self.params().opening(terms.expires);
                    // The wallet answers first with what an earlier epoch ordered, and did not wait for.
                    if opened_in >= self.epoch() || is_allowed(opened_in) {
                        return is_allowed(opened_in).then_some((funding, terms));
                    }
                }
            }
        }
        None
    }
}

impl ProberState {
    /// Asks the directory for relays that the prober is drawn for in this epoch.
    pub async fn locate(
        &self,
        epoch: Epoch,
        relays: &[RelayId],
    ) -> Result<BTreeMap<RelayId, Descriptor>, CallError> {
        let mut found = BTreeMap::new();
        for relays in relays.chunks(Transaction::MAX_ITEMS) {
            let descriptors = self.uplink.locate_many(&self.key, epoch, relays).await?;
            for descriptor in descriptors {
                found.insert(descriptor.contact.relay, descriptor);
            }
        }
        Ok(found)
    }
}

/// The first epoch whose committees the network's present log drew, if it had an earlier log.
fn first_draw_since_restart(network: &Network) -> Option<Epoch> {
    let origin = network.origin();
    if origin.restart.is_some() {
        return Some(origin.start.unsettled.plus(origin.start.draw.is_some().into()));
    }
    network.genesis().predecessors.last().map(|earlier| earlier.undrawn)
}

#[cfg(test)]
mod tests {
    use tollgate_testkit::{Chain, Pace};

    use super::*;

    #[tokio::test]
    async fn a_restart_that_keeps_the_genesis_counts_as_a_restart() {
        let chain = Chain::start_at(Pace::Manual, Params::for_epoch_ms(8_000), &[]);
        chain.run_until(|tip| {
            tip.settled == Some(Epoch(1)) && tip.epoch_ends.ms_since(tip.time) < 4_000
        });
        assert_eq!(first_draw_since_restart(chain.network()), None);
        chain.restart_from(&chain.backup());
        assert_eq!(first_draw_since_restart(chain.network()), Some(Epoch(3)));
    }
}
