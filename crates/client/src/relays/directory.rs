//! Learning of relays, and keeping their scores fresh. [`PassPolicy`] decides when to pay for that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::rpc::{Response, RpcError};
use tollgate_protocol::{Discover, Listing, Params, PublicKey, RelayId, Timestamp};
use tollgate_session::Liveness;
use tollgate_session::paths::{Discovery, PassPolicy};
use tollgate_uplink::CallError;
use tollgate_wallet::{Lane, Pass, Wallet, WalletError};

use super::roster::Entry;
use crate::detour::Detours;
use crate::error::ConnectError;
use crate::path::Paths;
use crate::timers;
use crate::treasury::Treasury;

/// The client's dealings with the relay directory.
pub(crate) struct Directory {
    treasury: Arc<Treasury>,
    wallet: Wallet,
    paths: Arc<Paths>,
    detours: Arc<Detours>,
    /// Its lock makes callers that both need a relay buy one pass.
    policy: tokio::sync::Mutex<PassPolicy>,
    /// Whether the ledger was out of reach when the newest pass was last asked.
    was_unreachable: AtomicBool,
    /// When the passes were last asked again for new descriptors.
    refreshed: tokio::sync::Mutex<Option<Instant>>,
    /// The last pass whose deal was confirmed, and how many relays that had.
    confirmed: parking_lot::Mutex<Option<(PublicKey, usize)>>,
}

impl Directory {
    /// Asking by several routes is costly, so only the newest passes are.
    const SURVEYED_PASSES: usize = 3;
    const SURVEY_ROUTES: usize = 3;

    pub fn new(treasury: Arc<Treasury>, paths: Arc<Paths>, detours: Arc<Detours>) -> Self {
        let wallet = treasury.wallet.clone();
        let fruitless = paths.roster.lock().known.fruitless_passes;
        let policy = PassPolicy::new(wallet.network().params().clone(), fruitless).into();
        Self {
            treasury,
            wallet,
            paths,
            detours,
            policy,
            was_unreachable: AtomicBool::new(false),
            refreshed: Default::default(),
            confirmed: Default::default(),
        }
    }

    pub async fn run(self: Arc<Self>) {
        tokio::join!(
            self.meet_demand(),
            self.follow_moves(),
            self.survey(),
            self.keep_spares(),
            self.keep_lanes()
        );
    }

    /// Looks for relays that are not known yet, unless that was tried very lately. The first pass is
    /// bought whatever the need, since only a pass brings a relay's new address, unless the client is
    /// [saving fees](Self::is_saving_fees).
    pub async fn discover(&self, need: Discovery) -> Result<(), ConnectError> {
        let mut policy = self.policy().await;
        policy.handle_funded(self.wallet.channels().iter().map(|channel| channel.relay));
        let is_blocked = self.detours.is_blocked();
        let bought = self.paths.roster.lock().known.passes_without_path;
        policy.set_blocked(is_blocked, bought);
        if !policy.may_ask(need, Instant::now()) {
            return Ok(());
        }
        let newest = self.paths.roster.lock().known.passes.first().cloned();
        if let Some(pass) = &newest {
            let shown = self.wallet.uplink().listings(&pass.request()).await;
            policy.handle_asked(Instant::now());
            let is_unreachable = shown.as_ref().err() == Some(&RpcError::Unreachable.into());
            self.paths.set_ledger_unreachable(is_unreachable);
            let is_ledger_back = self.was_unreachable.swap(is_unreachable, Relaxed);
            // An order would only wait for the ledger, and then run though this pass shows all that is needed.
            if is_unreachable {
                return Err(WalletError::from(CallError::from(RpcError::Unreachable)).into());
            }
            let shown = shown.ok().filter(|shown| !shown.is_empty());
            let mut has_news = false;
            let mut is_exhausted = false;
            if let Some(shown) = shown {
                has_news = self.update(pass, &shown);
                // A pass that is not full has shown the whole network, unless a liar hid some.
                let is_short = places(&shown) < Discover::RELAYS;
                let most = || self.confirmed.lock().filter(|(key, _)| *key == pass.key());
                if self.has_strangers(&shown)
                    || (is_short && most().is_none_or(|(_, most)| places(&shown) < most))
                {
                    has_news |= self.confirm(pass).await;
                }
                is_exhausted = is_short && most().is_some_and(|(_, most)| most < Discover::RELAYS);
            }
            // Relays that have only been waiting for the ledger get one round to open their channels.
            if has_news
                || self.treasury.is_opening_paused() && !is_blocked
                || is_ledger_back && !is_blocked
                || need < Discovery::Buy
                || (is_exhausted && need < Discovery::Urgent)
            {
                return Ok(());
            }
        }
        if need < Discovery::Ask && self.is_saving_fees().await? {
            return Ok(());
        }
        let in_force = newest.filter(|pass| pass.is_in_force(self.params(), self.now()));
        // Anyone else may buy one pass at once, since only a new pass may show an exit that has moved.
        if is_blocked && let Some(pass) = &in_force {
            policy.handle_held(self.age(pass.bought()), Instant::now());
        }
        if policy.may_buy(need, in_force.is_some(), Instant::now()) {
            self.buy_pass(self.poorer_lane(), &mut policy).await?;
        }
        Ok(())
    }

    /// Asks the passes again, which is free, unless that was done within [`timers::DIRECTORY_REFRESH`].
    pub async fn refresh_descriptors(&self) {
        let mut refreshed = self.refreshed.lock().await;
        if refreshed.is_some_and(|at| at.elapsed() < timers::DIRECTORY_REFRESH) {
            return;
        }
        let passes = self.paths.roster.lock().known.passes.clone();
        if passes.is_empty() {
            self.discover(Discovery::Ask).await.ok();
        }
        let mut unconfirmed = Vec::new();
        for pass in passes {
            if let Ok(shown) = self.wallet.uplink().listings(&pass.request()).await {
                self.update(&pass, &shown);
                unconfirmed.extend(self.has_strangers(&shown).then_some(pass));
            }
        }
        // Last, since in a halt there may be too few validators to confirm any.
        futures::future::join_all(unconfirmed.iter().map(|pass| self.confirm(pass))).await;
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
            self.paths
                .rest
                .sleep(Liveness::MIN_TIMEOUT.mul_f32(tollgate_runtime::random_range(0.5..1.5)))
                .await;
            timeout(Liveness::MAX_TIMEOUT, demand.wait_for(is_urgent)).await.ok();
        }
    }

    /// Asks the passes again when a prepaid relay is missed, since it may only have a new address.
    /// That needs no quorum, and without one no other relay can take its place.
    async fn follow_moves(&self) {
        loop {
            self.paths.relay_missed.notified().await;
            self.refresh_descriptors().await;
            sleep(timers::DIRECTORY_REFRESH.mul_f32(tollgate_runtime::random_range(1.0..3.0)))
                .await;
        }
    }

    /// Every few epochs, asks every pass. Time before a restart counts towards the wait.
    async fn survey(&self) {
        let epoch = Duration::from_millis(self.params().epoch_ms);
        let last_listed = self.paths.roster.lock().last_listed();
        let mut waited = last_listed.map_or(Duration::ZERO, |time| self.age(time));
        loop {
            let wait = epoch.mul_f32(tollgate_runtime::random_range(1.5..4.0));
            self.paths
                .rest
                .sleep(wait.saturating_sub(std::mem::take(&mut waited)).max(wait / 32))
                .await;
            self.ask_every_pass().await;
        }
    }

    /// Learns what the passes show, and what they have stopped showing. The newest are asked by several routes,
    /// since one relay could show only its friends.
    async fn ask_every_pass(&self) {
        let passes = self.paths.roster.lock().known.passes.clone();
        let known = self.known_relays();
        let mut shown = BTreeSet::new();
        let mut approved = Some(BTreeSet::new());
        let mut is_whole = true;
        for (place, pass) in passes.iter().enumerate() {
            let is_in_force = pass.is_in_force(self.params(), self.now());
            let mut answers = Vec::new();
            if place < Self::SURVEYED_PASSES {
                let responses =
                    self.wallet.uplink().ask_some(Self::SURVEY_ROUTES, &pass.request()).await;
                for response in responses.into_iter().flatten() {
                    if let Response::Listings(listings) = response {
                        answers.push(listings);
                    }
                }
            } else if is_in_force {
                answers.extend(self.wallet.uplink().listings(&pass.request()).await);
            }
            is_whole &=
                !is_in_force || answers.iter().any(|answer| places(answer) >= Discover::RELAYS);
            let mut exits = agreed_exits(&answers);
            if answers.iter().any(|answer| self.has_strangers(answer))
                || exits.is_none() && Self::adds_an_exit(&answers, approved.as_ref())
            {
                let dealt = self.deal_in_time(pass).await;
                dealt.iter().for_each(|dealt| _ = self.learn(pass, dealt));
                exits = dealt.as_deref().map(approved_exits);
            } else if !answers.is_empty() || !is_in_force {
                exits.get_or_insert_default();
            }
            approved = approved.zip(exits).map(|(earlier, more)| &earlier | &more);
            for listings in answers {
                self.update(pass, &listings);
                shown.extend(listings.iter().map(|it| it.descriptor.unverified().contact.relay));
            }
        }
        if shown.is_empty() {
            return;
        }
        // Approved exits take none of a pass's places, so a short answer can show that one is gone.
        let is_gone = |entry: &Entry| {
            let relay = &entry.contact.relay;
            let is_missing = if entry.is_second_hop_only() {
                approved.as_ref().is_some_and(|approved| !approved.contains(relay))
            } else {
                is_whole && !shown.contains(relay)
            };
            // A pass may have been bought meanwhile.
            is_missing && known.contains(relay)
        };
        if self.paths.roster.lock().displace(is_gone) || is_whole {
            self.paths.roster_changed.notify_one();
            self.paths.wake();
        }
    }

    /// Whether these answers show an approved exit that is not yet known to be dealt.
    fn adds_an_exit(answers: &[Vec<Listing>], dealt: Option<&BTreeSet<RelayId>>) -> bool {
        let mut exits = answers.iter().map(|answer| approved_exits(answer));
        dealt.is_some_and(|dealt| exits.any(|exits| !exits.is_subset(dealt)))
    }

    /// Locks the policy, and tells it if a relay has turned up since its last fruitless pass.
    async fn policy(&self) -> MutexGuard<'_, PassPolicy> {
        let mut policy = self.policy.lock().await;
        if self.paths.roster.lock().known.fruitless_passes == 0 {
            policy.handle_new_relay();
        }
        policy
    }

    /// Buys a pass now and then while few known relays are likely to outlast an absence.
    async fn keep_spares(&self) {
        const PAUSE: Duration = Duration::from_secs(600);
        loop {
            self.paths.rest.sleep(PAUSE.mul_f32(tollgate_runtime::random_range(0.75..1.5))).await;
            let mut policy = self.policy().await;
            if self.wants_spare(&policy) {
                self.buy_pass(self.poorer_lane(), &mut policy).await.ok();
            }
        }
    }

    /// Buys each purse its first pass, since it pays only relays that its own passes show.
    async fn keep_lanes(&self) {
        let epoch = Duration::from_millis(self.params().epoch_ms);
        let pause = Liveness::KEEPALIVE.min(epoch);
        // The client's very first pass is bought in any case.
        self.paths.until(|| self.paths.roster.lock().known.passes.first().map(drop)).await;
        loop {
            for lane in self.lanes() {
                let mut policy = self.policy().await;
                if self.wallet.needs_pass(lane) {
                    self.buy_pass(lane, &mut policy).await.ok();
                }
            }
            self.paths.rest.sleep(pause.mul_f32(tollgate_runtime::random_range(0.25..1.0))).await;
        }
    }

    /// Whether two lanes' first passes and channels, with their renewals, would take over 5% of the wallet.
    async fn is_saving_fees(&self) -> Result<bool, ConnectError> {
        if self.lanes().len() == 1 {
            return Ok(false);
        }
        self.treasury.ready().await?;
        let fees = 2 * self.params().pass_fee.0 + 3 * self.params().open_fee.0;
        Ok(fees > self.wallet.balance().total().0 / 20)
    }

    fn lanes(&self) -> BTreeSet<Lane> {
        [false, true].map(|is_behind_first_hop| self.treasury.lane(is_behind_first_hop)).into()
    }

    /// The lane that may pay the fewest of the known relays.
    fn poorer_lane(&self) -> Lane {
        let known = self.known_relays();
        let own = |lane: &Lane| known.difference(&self.wallet.foreign_relays(*lane)).count();
        self.lanes().into_iter().min_by_key(own).unwrap_or(Lane::Direct)
    }

    fn wants_spare(&self, policy: &PassPolicy) -> bool {
        /// A spare pass never takes more than this part of the credit.
        const DIVISOR: u64 = 100;
        let is_affordable = self.params().pass_fee.0 <= self.wallet.balance().free().0 / DIVISOR;
        let epoch = self.wallet.epoch().unwrap_or_default();
        let recent = self.wallet.channels().into_iter().filter(|channel| channel.expires > epoch);
        let signed = recent.map(|channel| channel.signed_bytes).sum();
        let roster = self.paths.roster.lock();
        let ages = roster.known.passes.iter().map(|pass| self.age(pass.bought()));
        is_affordable && roster.needs_spares(self.now()) && policy.may_buy_spare(ages, signed)
    }

    /// Buys a pass, and learns of its relays.
    async fn buy_pass(&self, lane: Lane, policy: &mut PassPolicy) -> Result<(), ConnectError> {
        self.treasury.ready().await?;
        let pass = self.wallet.buy_pass(lane).await?;
        self.paths.roster.lock().keep_pass(pass.clone());
        let is_blocked = self.detours.is_blocked();
        policy.count(is_blocked, &mut self.paths.roster.lock().known.passes_without_path);
        self.paths.roster_changed.notify_one();
        let known = self.known_relays();
        let shown = self.deal(&pass).await;
        if let Ok(shown) = &shown {
            self.learn(&pass, shown);
        }
        let revealed = shown.as_ref().ok().filter(|shown| !shown.is_empty());
        let revealed = revealed.map(|_| self.known_relays().difference(&known).copied().collect());
        policy.handle_purchase(revealed, Instant::now());
        shown?;
        self.paths.roster.lock().known.fruitless_passes = policy.fruitless();
        self.paths.roster_changed.notify_one();
        Ok(())
    }

    /// What a pass shows, by the word of more validators than can lie.
    async fn deal(&self, pass: &Pass) -> Result<Vec<Listing>, CallError> {
        let dealt = self.wallet.uplink().deal(pass.signed()).await?;
        *self.confirmed.lock() = Some((pass.key(), places(&dealt)));
        Ok(dealt)
    }

    /// Learns of those relays, and says whether any is new or has a new address.
    async fn confirm(&self, pass: &Pass) -> bool {
        self.deal_in_time(pass).await.is_some_and(|dealt| self.learn(pass, &dealt))
    }

    async fn deal_in_time(&self, pass: &Pass) -> Option<Vec<Listing>> {
        timeout(timers::DIRECTORY_REFRESH, self.deal(pass)).await.ok()?.ok()
    }

    /// Takes one validator's word for where known relays are, and says whether any has moved. For others that is
    /// not enough, since a liar would show its friends.
    fn update(&self, pass: &Pass, shown: &[Listing]) -> bool {
        self.learn(pass, Vec::from_iter(shown.iter().filter(|listing| self.is_known(listing))))
    }

    fn has_strangers(&self, shown: &[Listing]) -> bool {
        !shown.iter().all(|listing| self.is_known(listing))
    }

    /// An exit that takes only second hops is preferred for being approved, so a relay that becomes one is a stranger again,
    /// and so is one that is no longer dealt.
    fn is_known(&self, Listing { descriptor, .. }: &Listing) -> bool {
        let roster = self.paths.roster.lock();
        let known = roster.known.relays.get(&descriptor.signer());
        known.is_some_and(|known| {
            known.is_second_hop_only() && !known.is_displaced()
                || !descriptor.unverified().is_second_hop_only()
        })
    }

    fn known_relays(&self) -> BTreeSet<RelayId> {
        self.paths.roster.lock().known.relays.keys().copied().collect()
    }

    fn age(&self, since: Timestamp) -> Duration {
        Duration::from_millis(self.now().ms_since(since))
    }

    /// The ledger's time, or this machine's until the ledger has been heard.
    fn now(&self) -> Timestamp {
        self.wallet.uplink().now().unwrap_or_else(tollgate_platform::clock::now)
    }

    fn params(&self) -> &Params {
        self.wallet.network().params()
    }

    /// Adds listings to the roster, and says whether any is new or has a new address.
    fn learn<'a>(&self, pass: &Pass, listings: impl IntoIterator<Item = &'a Listing>) -> bool {
        /// More than any pass shows. Each may take a pairing to check.
        const MOST: usize = 8;
        /// A proof of an older score is genuine, and no longer true.
        const FRESH_EPOCHS: u64 = 4;
        let network = self.wallet.network();
        let epoch = self.wallet.epoch().unwrap_or_default();
        let now = self.now();
        let mut has_news = false;
        let known = self.known_relays();
        let mut shown = Vec::new();
        for (descriptor, row) in
            listings.into_iter().take(MOST).filter_map(|listing| listing.verify(network).ok())
        {
            let life = FRESH_EPOCHS + 1;
            let row = row.filter(|row| {
                row.measured_epoch.is_some_and(|measured| measured.plus(life) >= epoch)
            });
            let score = row.and_then(|row| row.capacity_bps);
            has_news |= self.paths.roster.lock().learn(descriptor, score, now);
            self.paths.roster.lock().handle_shown(descriptor.contact.relay, pass.key());
            shown.push(descriptor.contact.relay);
        }
        let new: Vec<_> = shown.iter().filter(|relay| !known.contains(relay)).copied().collect();
        let is_any_freed = self.wallet.learn_relays(pass.key(), &shown, &new);
        if has_news {
            self.paths.roster_changed.notify_one();
        }
        if has_news || is_any_freed {
            self.paths.wake();
        }
        has_news
    }
}

/// How many of a pass's places these fill. Approved exits take none.
fn places(shown: &[Listing]) -> usize {
    shown.iter().filter(|listing| !listing.descriptor.unverified().is_second_hop_only()).count()
}

fn approved_exits(shown: &[Listing]) -> BTreeSet<RelayId> {
    let descriptors = shown.iter().map(|listing| listing.descriptor.unverified());
    descriptors.filter(|it| it.is_second_hop_only()).map(|it| it.contact.relay).collect()
}

/// The approved exits that a pass shows, if several answers agree on them. One liar can then neither keep nor hide any.
fn agreed_exits(answers: &[Vec<Listing>]) -> Option<BTreeSet<RelayId>> {
    let mut versions: BTreeSet<_> = answers.iter().map(|answer| approved_exits(answer)).collect();
    versions.pop_first().filter(|_| answers.len() > 1 && versions.is_empty())
}
