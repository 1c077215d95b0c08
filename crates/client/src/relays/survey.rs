//! Learning of relays, and keeping their scores fresh.
//!
//! A pass costs money, so passes already held are asked again first, and one that shows nothing new
//! lengthens the wait for the next: the network may simply have no more relays.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tollgate_protocol::rpc::{Request, Response, RpcError};
use tollgate_protocol::{Discover, Listing, RelayId};
use tollgate_uplink::CallError;

use super::roster::Place;
use crate::client::Shared;
use crate::{ConnectError, Departure};

/// When passes were last used. Its lock makes paths that both need a relay buy one pass.
#[derive(Default)]
pub(crate) struct Passes {
    asked: Option<Instant>,
    bought: Option<Instant>,
    fruitless: u32,
}

impl Shared {
    /// Looks for relays that are not known yet, unless that was tried very lately.
    pub(crate) async fn discover(&self) -> Result<(), ConnectError> {
        let started = Instant::now();
        let mut passes = self.passes.lock().await;
        let (epoch, desperate) = (self.epoch_length(), self.is_desperate());
        let pause = Duration::from_millis(500) * 4u32.pow(passes.fruitless.min(8));
        let since = |moment: Option<Instant>| {
            moment.map_or(Duration::MAX, |it| started.saturating_duration_since(it))
        };
        if since(passes.asked) < pause.min(if desperate { Duration::from_secs(1) } else { epoch }) {
            return Ok(());
        }
        let newest = self.access.roster.lock().known.passes.first().cloned();
        let shown = match newest {
            Some(pass) => self.wallet.uplink().listings(&Request::Discover(pass)).await.ok(),
            None => None,
        };
        let mut news = shown.as_deref().is_some_and(|shown| self.learn(shown));
        // A pass that is not full has shown the whole network, unless its carrier hid some.
        let exhausted = !desperate && shown.is_some_and(|shown| shown.len() < Discover::RELAYS);
        passes.asked = Some(Instant::now());
        if !news
            && !exhausted
            && since(passes.bought) >= pause.min(if desperate { epoch / 4 } else { 36 * epoch })
        {
            self.ready_funds().await?;
            let pass = self.wallet.buy_pass().await?;
            self.access.roster.lock().keep_pass(pass.clone());
            (passes.bought, passes.fruitless) = (Some(Instant::now()), passes.fruitless + 1);
            let shown = self.wallet.uplink().listings(&Request::Discover(pass)).await;
            passes.asked = Some(Instant::now());
            news = self.learn(&shown?);
            if news {
                passes.fruitless = 0;
            }
        }
        if news {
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
        const PAUSE: Duration = Duration::from_secs(20);
        loop {
            self.relay_missed.notified().await;
            let passes = self.access.roster.lock().known.passes.clone();
            for pass in passes {
                let shown = self.wallet.uplink().listings(&Request::Discover(pass)).await;
                if shown.is_ok_and(|shown| self.learn(&shown)) {
                    self.roster_changed.notify_one();
                }
            }
            sleep(PAUSE.mul_f32(tollgate_runtime::random_range(0.5..1.5))).await;
        }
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

    fn learn(&self, listings: &[Listing]) -> bool {
        /// More than any pass shows, and few enough that a liar cannot flush the roster.
        const MOST: usize = 8;
        /// A proof of an older score is genuine, and no longer true.
        const FRESH_EPOCHS: u64 = 4;
        let (network, epoch) = (self.wallet.network(), self.wallet.epoch().unwrap_or_default());
        let mut news = false;
        for (descriptor, row) in listings.iter().take(MOST).filter_map(|it| it.verify(network).ok())
        {
            let life = FRESH_EPOCHS + 1;
            let row = row.filter(|row| row.measured_epoch.is_some_and(|it| it.plus(life) >= epoch));
            news |=
                self.access.roster.lock().learn(descriptor, row.and_then(|row| row.capacity_bps));
        }
        news
    }
}
