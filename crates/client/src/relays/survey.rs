//! Learning of relays, and keeping their scores fresh.
//!
//! A pass costs money, so passes already held are asked again first, and purchases back off
//! exponentially until one leads to a channel. New relays alone do not reset the backoff: on a large
//! network every pass shows new ones, even to a client that can reach none of them.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tollgate_protocol::rpc::{Request, Response, RpcError};
use tollgate_protocol::{Discover, Listing, RelayId};
use tollgate_uplink::CallError;

use super::roster::Place;
use crate::client::Shared;
use crate::{ConnectError, Departure};

const REFRESH_PAUSE: Duration = Duration::from_secs(10);

/// When passes were last used. Its lock makes paths that both need a relay buy one pass.
#[derive(Default)]
pub(crate) struct Passes {
    asked: Option<Instant>,
    bought: Option<Instant>,
    /// How many times the backoff has doubled since a pass last led to a channel.
    doublings: u32,
    /// The relays that the newest pass showed for the first time.
    revealed: Vec<RelayId>,
}

impl Passes {
    const FIRST_BACKOFF: Duration = Duration::from_millis(250);
    /// Four passes a day, at ten-minute epochs.
    const MAX_BACKOFF_EPOCHS: u32 = 36;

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

impl Shared {
    /// Looks for relays that are not known yet, unless that was tried very lately.
    pub(crate) async fn discover(&self) -> Result<(), ConnectError> {
        let started = Instant::now();
        let mut passes = self.passes.lock().await;
        let epoch = self.epoch_length();
        let desperate = self.is_desperate();
        passes.record_funded(self.wallet.channels().iter().map(|channel| channel.relay));
        if !passes.may_ask(started, if desperate { Duration::from_secs(1) } else { epoch }) {
            return Ok(());
        }
        let newest = self.access.roster.lock().known.passes.first().cloned();
        let shown = match newest {
            Some(pass) => self.wallet.uplink().listings(&Request::Discover(pass)).await.ok(),
            None => None,
        };
        let mut news = shown.as_deref().map(|shown| self.learn(shown)).unwrap_or_default();
        // A pass that is not full has shown the whole network, unless its carrier hid some.
        let exhausted = !desperate && shown.is_some_and(|shown| shown.len() < Discover::RELAYS);
        passes.asked = Some(Instant::now());
        if news.is_empty() && !exhausted && passes.may_buy(started, epoch) {
            self.ready_funds().await?;
            let pass = self.wallet.buy_pass().await?;
            self.access.roster.lock().keep_pass(pass.clone());
            let shown = self.wallet.uplink().listings(&Request::Discover(pass)).await;
            news = shown.as_deref().map(|shown| self.learn(shown)).unwrap_or_default();
            passes.asked = Some(Instant::now());
            passes.record_purchase(Instant::now(), news.clone());
            shown?;
        }
        if !news.is_empty() {
            self.roster_changed.notify_one();
        }
        Ok(())
    }

    /// Every few epochs, reads scores again and leaves relays that have fallen behind.
    pub(crate) async fn survey(&self) {
        const SPARE_RELAYS: usize = 2;
        // A newcomer needs a pass anyway, and its invitation's one exit may be out of its reach.
        if self.access.roster.lock().known.passes.is_empty() {
            self.discover().await.ok();
        }
        self.paths.subscribe().wait_for(|paths| !paths.is_empty()).await.ok();
        let mut first = true;
        loop {
            let (spare, passes) = {
                let roster = self.access.roster.lock();
                (
                    roster.idle(Place::First, false, Instant::now()).count(),
                    roster.known.passes.clone(),
                )
            };
            if spare < SPARE_RELAYS || passes.is_empty() {
                self.discover().await.ok();
            }
            // Every route is asked: one relay could show only its friends among those that are real.
            for pass in passes.into_iter().filter(|_| !first) {
                for response in self
                    .wallet
                    .uplink()
                    .ask_all(&Request::Discover(pass))
                    .await
                    .into_iter()
                    .flatten()
                {
                    if let Response::Listings(listings) = response {
                        self.learn(&listings);
                    }
                }
            }
            if !std::mem::take(&mut first) {
                self.reconsider().await;
                self.roster_changed.notify_one();
            }
            sleep(self.epoch_length().mul_f32(tollgate_runtime::random_range(1.5..4.0))).await;
        }
    }

    /// Asks the passes again when a funded relay is missed, since it may only have a new address.
    /// That needs no quorum, and without one no other relay can take its place.
    pub(crate) async fn follow_moves(&self) {
        loop {
            self.relay_missed.notified().await;
            self.refresh_descriptors().await;
            sleep(REFRESH_PAUSE.mul_f32(tollgate_runtime::random_range(1.0..3.0))).await;
        }
    }

    /// Asks the passes again, which is free, unless that was done within [`REFRESH_PAUSE`].
    pub(crate) async fn refresh_descriptors(&self) {
        let mut refreshed = self.refreshed.lock().await;
        if refreshed.is_some_and(|at| at.elapsed() < REFRESH_PAUSE) {
            return;
        }
        let passes = self.access.roster.lock().known.passes.clone();
        for pass in passes {
            let shown = self.wallet.uplink().listings(&Request::Discover(pass)).await;
            if shown.is_ok_and(|shown| !self.learn(&shown).is_empty()) {
                self.roster_changed.notify_one();
            }
        }
        *refreshed = Some(Instant::now());
    }

    /// Keeps the relays on disk.
    pub(crate) async fn keep_roster(&self) {
        loop {
            self.roster_changed.notified().await;
            self.access.save(&self.config.data).await;
        }
    }

    /// Leaves a relay with the chance by which its standing has fallen, which keeps users spread as
    /// a fresh choice would spread them. Small falls are noise, and not worth a channel.
    async fn reconsider(&self) {
        let paths = self.paths.borrow().clone();
        for path in paths {
            for (place, relay, then) in path.standings() {
                if self.read_score(relay).await.is_ok() {
                    let kept = self.access.roster.lock().standing(relay) / then;
                    if kept < 0.7 && tollgate_runtime::random::<f64>() > kept {
                        path.shun(place, Departure::Outscored);
                    }
                }
            }
        }
    }

    async fn read_score(&self, relay: RelayId) -> Result<(), CallError> {
        let uplink = self.wallet.uplink();
        let Some(settled) = uplink.tip().await?.settled else { return Ok(()) };
        let score = match uplink.payout(settled, relay).await {
            Err(CallError::Unanswered(RpcError::NotFound)) => None,
            row => row?.0.capacity_bps,
        };
        self.access.roster.lock().known.relays.entry(relay).and_modify(|it| it.score = score);
        Ok(())
    }

    /// Adds listings to the roster, and returns the relays that are new or have a new address.
    fn learn(&self, listings: &[Listing]) -> Vec<RelayId> {
        /// More than any pass shows, and few enough that a liar cannot flush the roster.
        const MOST: usize = 8;
        /// A proof of an older score is genuine, and no longer true.
        const FRESH_EPOCHS: u64 = 4;
        let (network, epoch) = (self.wallet.network(), self.wallet.epoch().unwrap_or_default());
        let mut news = Vec::new();
        for (descriptor, row) in listings.iter().take(MOST).filter_map(|it| it.verify(network).ok())
        {
            let life = FRESH_EPOCHS + 1;
            let row = row.filter(|row| row.measured_epoch.is_some_and(|it| it.plus(life) >= epoch));
            if self.access.roster.lock().learn(descriptor, row.and_then(|row| row.capacity_bps)) {
                news.push(descriptor.contact.relay);
            }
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
