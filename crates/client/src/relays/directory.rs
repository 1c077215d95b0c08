//! Learning of relays, and keeping their scores fresh.
//!
//! A pass costs money, so passes already held are asked again first, and purchases back off
//! exponentially until one leads to a channel. New relays alone do not reset the backoff: on a large
//! network every pass shows new ones, even to a client that can reach none of them.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::rpc::{Request, Response, RpcError};
use tollgate_protocol::{Discover, Listing, RelayId, Signed, Timestamp};
use tollgate_session::Liveness;
use tollgate_session::paths::Discovery;
use tollgate_wallet::Wallet;

use crate::error::ConnectError;
use crate::path::Paths;
use crate::treasury::Treasury;

/// When passes were last used. Its lock makes callers that both need a relay buy one pass.
#[derive(Default)]
struct Passes {
    asked: Option<Instant>,
    bought: Option<Instant>,
    /// How many times the backoff has doubled since a pass last led to a channel.
    doublings: u32,
    /// The relays that the newest pass showed for the first time.
    revealed: Vec<RelayId>,
    /// How many passes in a row were answered, and showed no new relay.
    fruitless: u32,
}

impl Passes {
    const FIRST_BACKOFF: Duration = Duration::from_millis(250);
    /// Four passes a day, at ten-minute epochs.
    const MAX_BACKOFF_EPOCHS: u32 = 36;

    /// So many fruitless passes are taken to mean that every relay is known.
    const CONCLUSIVE: u32 = 2;

    fn backoff(&self) -> Duration {
        Self::FIRST_BACKOFF.saturating_mul(2u32.saturating_pow(self.doublings))
    }

    /// Whether to ask the newest pass again, which is free.
    fn may_ask(&self, now: Instant, max_backoff: Duration) -> bool {
        self.asked.is_none_or(|asked| now >= asked + self.backoff().min(max_backoff))
    }

    fn may_buy(&self, now: Instant, epoch: Duration) -> bool {
        let backoff = self.backoff().min(Self::MAX_BACKOFF_EPOCHS * epoch);
        self.bought.is_none_or(|bought| now >= bought + backoff)
    }

    fn record_purchase(&mut self, now: Instant, revealed: Vec<RelayId>) {
        self.doublings += if revealed.is_empty() { 2 } else { 1 };
        self.bought = Some(now);
        self.revealed = revealed;
    }

    /// Resets the backoff if the newest pass showed a relay that has since been funded.
    fn record_funded(&mut self, mut funded: impl Iterator<Item = RelayId>) {
        if funded.any(|relay| self.revealed.contains(&relay)) {
            self.doublings = 0;
            self.revealed.clear();
        }
    }
}

/// The client's dealings with the relay directory.
pub(crate) struct Directory {
    treasury: Arc<Treasury>,
    wallet: Wallet,
    paths: Arc<Paths>,
    passes: tokio::sync::Mutex<Passes>,
    /// When the passes were last asked again for new descriptors.
    refreshed: tokio::sync::Mutex<Option<Instant>>,
}

impl Directory {
    const REFRESH_PAUSE: Duration = Liveness::MAX_TIMEOUT.saturating_mul(2);

    /// Asking by every route is costly, so only the newest passes are.
    const SURVEYED_PASSES: usize = 3;

    pub fn new(treasury: Arc<Treasury>, paths: Arc<Paths>) -> Self {
        let wallet = treasury.wallet.clone();
        Self { treasury, wallet, paths, passes: Default::default(), refreshed: Default::default() }
    }

    pub async fn run(self: Arc<Self>) {
        tokio::join!(self.meet_demand(), self.follow_moves(), self.survey(), self.keep_spares());
    }

    /// Looks for relays that are not known yet, unless that was tried very lately. The first pass is
    /// bought whatever the need, since only a pass brings a relay's new address.
    pub async fn discover(&self, need: Discovery) -> Result<(), ConnectError> {
        let mut passes = self.passes.lock().await;
        let epoch = self.epoch();
        let is_urgent = need == Discovery::Urgent;
        passes.record_funded(self.wallet.channels().iter().map(|channel| channel.relay));
        if !passes.may_ask(Instant::now(), if is_urgent { Liveness::MIN_TIMEOUT } else { epoch }) {
            return Ok(());
        }
        let newest = self.paths.roster.lock().known.passes.first().cloned();
        if let Some(pass) = newest {
            let shown = self.wallet.uplink().listings(&Request::Discover(pass)).await;
            passes.asked = Some(Instant::now());
            let is_unreachable = shown.as_ref().err() == Some(&RpcError::Unreachable.into());
            self.paths.set_ledger_unreachable(is_unreachable);
            let has_news = shown.as_deref().is_ok_and(|shown| !self.learn(shown).is_empty());
            // A pass that is not full has shown the whole network, unless a relay hid some.
            let is_exhausted = shown.is_ok_and(|shown| shown.len() < Discover::RELAYS);
            if is_exhausted {
                self.paths.set_directory_exhausted(true);
            }
            if has_news || need < Discovery::Buy || (is_exhausted && !is_urgent) {
                return Ok(());
            }
        }
        if passes.may_buy(Instant::now(), epoch) {
            let pass = self.buy_pass().await?;
            let shown = self.wallet.uplink().listings(&Request::Discover(pass)).await;
            let news = shown.as_deref().map(|shown| self.learn(shown)).unwrap_or_default();
            passes.asked = Some(Instant::now());
            passes.record_purchase(Instant::now(), news);
            shown?;
            passes.fruitless = if passes.revealed.is_empty() { passes.fruitless + 1 } else { 0 };
            self.paths.set_directory_exhausted(passes.fruitless >= Passes::CONCLUSIVE);
        }
        Ok(())
    }

    /// Asks the passes again, which is free, unless that was done within [`Self::REFRESH_PAUSE`].
    pub async fn refresh_descriptors(&self) {
        let mut refreshed = self.refreshed.lock().await;
        if refreshed.is_some_and(|at| at.elapsed() < Self::REFRESH_PAUSE) {
            return;
        }
        let passes = self.paths.roster.lock().known.passes.clone();
        if passes.is_empty() {
            self.discover(Discovery::Ask).await.ok();
        }
        for pass in passes {
            if let Ok(shown) = self.wallet.uplink().listings(&Request::Discover(pass)).await {
                self.learn(&shown);
            }
        }
        *refreshed = Some(Instant::now());
    }

    async fn meet_demand(&self) {
        let mut demand = self.paths.discovery.subscribe();
        loop {
            let has_pass = !self.paths.roster.lock().known.passes.is_empty();
            let Ok(need) = demand
                .wait_for(|need| !has_pass || *need > Discovery::None)
                .await
                .map(|need| *need)
            else {
                return;
            };
            if let Err(error) = self.discover(need).await {
                self.paths.report(error);
            }
            let is_urgent = |need: &Discovery| *need == Discovery::Urgent;
            sleep(Liveness::MIN_TIMEOUT.mul_f32(tollgate_runtime::random_range(0.5..1.5))).await;
            timeout(Liveness::MAX_TIMEOUT, demand.wait_for(is_urgent)).await.ok();
        }
    }

    /// Asks the passes again when a prepaid relay is missed, since it may only have a new address.
    /// That needs no quorum, and without one no other relay can take its place.
    async fn follow_moves(&self) {
        loop {
            self.paths.relay_missed.notified().await;
            self.refresh_descriptors().await;
            sleep(Self::REFRESH_PAUSE.mul_f32(tollgate_runtime::random_range(1.0..3.0))).await;
        }
    }

    /// Every few epochs, asks by every route, since one relay could show only its friends.
    async fn survey(&self) {
        loop {
            sleep(self.epoch().mul_f32(tollgate_runtime::random_range(1.5..4.0))).await;
            let passes = self.paths.roster.lock().known.passes.clone();
            for pass in passes.into_iter().take(Self::SURVEYED_PASSES) {
                let responses = self.wallet.uplink().ask_all(&Request::Discover(pass)).await;
                for response in responses.into_iter().flatten() {
                    if let Response::Listings(listings) = response {
                        self.learn(&listings);
                    }
                }
            }
        }
    }

    /// Buys a pass now and then while few known relays are likely to outlast an absence. The pause
    /// doubles each time that a pass shows nothing new, as on a small network.
    async fn keep_spares(&self) {
        const PAUSE: Duration = Duration::from_secs(600);
        const LONGEST_PAUSE: Duration = Duration::from_secs(24 * 3600);
        /// A spare pass never takes more than this part of the credit.
        const DIVISOR: u64 = 100;
        let mut pause = PAUSE;
        loop {
            sleep(pause.mul_f32(tollgate_runtime::random_range(0.75..1.5))).await;
            let is_affordable =
                self.wallet.pass_size().value().0 <= self.wallet.balance().free().0 / DIVISOR;
            if !is_affordable || !self.paths.roster.lock().needs_spares(self.now()) {
                continue;
            }
            let Ok(pass) = self.buy_pass().await else { continue };
            let shown = self.wallet.uplink().listings(&Request::Discover(pass)).await;
            let has_news = shown.is_ok_and(|shown| !self.learn(&shown).is_empty());
            pause = if has_news { PAUSE } else { (2 * pause).min(LONGEST_PAUSE) };
        }
    }

    async fn buy_pass(&self) -> Result<Signed<Discover>, ConnectError> {
        self.treasury.ready().await?;
        let pass = self.wallet.buy_pass().await?;
        self.paths.roster.lock().keep_pass(pass.clone());
        self.paths.roster_changed.notify_one();
        Ok(pass)
    }

    /// The ledger's time, or this machine's until the ledger has been heard.
    fn now(&self) -> Timestamp {
        self.wallet.uplink().now().unwrap_or_else(tollgate_platform::clock::now)
    }

    fn epoch(&self) -> Duration {
        Duration::from_millis(self.wallet.network().params().epoch_ms)
    }

    /// Adds listings to the roster, and returns the relays that are new or have a new address.
    fn learn(&self, listings: &[Listing]) -> Vec<RelayId> {
        /// More than any pass shows, and few enough that a liar cannot flush the roster.
        const MOST: usize = 8;
        /// A proof of an older score is genuine, and no longer true.
        const FRESH_EPOCHS: u64 = 4;
        let network = self.wallet.network();
        let epoch = self.wallet.epoch().unwrap_or_default();
        let now = self.now();
        let mut news = Vec::new();
        for (descriptor, row) in
            listings.iter().take(MOST).filter_map(|listing| listing.verify(network).ok())
        {
            let life = FRESH_EPOCHS + 1;
            let row = row.filter(|row| {
                row.measured_epoch.is_some_and(|measured| measured.plus(life) >= epoch)
            });
            if self.paths.roster.lock().learn(descriptor, row.and_then(|row| row.capacity_bps), now)
            {
                news.push(descriptor.contact.relay);
            }
        }
        if !news.is_empty() {
            self.paths.roster_changed.notify_one();
            self.paths.wake();
        }
        news
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH: Duration = Duration::from_secs(600);
    const DAY: u64 = 24 * 60 * 60;
    const RELAY: RelayId = RelayId([1; 32]);

    /// The seconds at which a client that wants a relay all the time buys a pass.
    fn purchases(passes: &mut Passes, revealed: &[RelayId], seconds: u64) -> Vec<u64> {
        let start = passes.bought.unwrap_or_else(Instant::now);
        let mut bought = Vec::new();
        for second in 0..seconds {
            let now = start + Duration::from_secs(second);
            if passes.may_buy(now, EPOCH) {
                passes.record_purchase(now, revealed.to_vec());
                bought.push(second);
            }
        }
        bought
    }

    #[test]
    fn a_client_that_reaches_no_relay_tries_hard_and_then_buys_four_passes_a_day() {
        let bought = purchases(&mut Passes::default(), &[RELAY], 3 * DAY);
        let between = |from, to| bought.iter().filter(|at| (from..to).contains(*at)).count();
        assert_eq!([between(0, 60), between(0, DAY), between(DAY, 3 * DAY)], [7, 19, 8]);
        assert_eq!(purchases(&mut Passes::default(), &[], DAY).len(), 11);
    }

    #[test]
    fn only_a_channel_to_a_revealed_relay_resets_the_backoff() {
        let mut passes = Passes::default();
        purchases(&mut passes, &[RELAY], DAY);
        passes.record_funded([RelayId([2; 32])].into_iter());
        assert!(purchases(&mut passes, &[RELAY], 60).is_empty());
        passes.record_funded([RELAY].into_iter());
        assert_eq!(purchases(&mut passes, &[RELAY], 60).len(), 7);
    }
}
