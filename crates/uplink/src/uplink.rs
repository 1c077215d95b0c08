//! A node's routes to the ledger, what it has learnt from them, and requests that go by several at once.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, MutexGuard};
use rand::seq::SliceRandom;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{
    Challenge, Checkpoint, Endpoint, Epoch, Network, ProofOfWork, Timestamp, UpgradeNotice,
    ValidatorId, Version,
};

use crate::ask::Insistence;
use crate::budget::Budget;
use crate::clock::LedgerClock;
use crate::hedging::Hedging;
use crate::remember::Keeper;
use crate::roll_call::Roll;
use crate::{CallError, Direct, work};

/// A way to get a request to some validator.
#[async_trait]
pub trait Route: Send + Sync + 'static {
    /// Sends an encoded [`Request`], and returns the encoded [`rpc::Reply`].
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError>;

    /// The same, to another validator than [`Self::exchange`] would reach: the one `skip` places on.
    /// It is `None` from a route that leads to only one.
    async fn exchange_after(&self, _skip: u8, _request: Bytes) -> Option<Result<Bytes, RpcError>> {
        None
    }

    /// Does a proof of work that was asked for on this route. A load generator cannot do all its users' proofs.
    async fn solve(&self, challenge: Challenge) -> ProofOfWork {
        work::solve(challenge).await
    }

    /// The validator at its other end, if only that one can answer.
    fn validator(&self) -> Option<ValidatorId> {
        None
    }
}

/// Verified access to the ledger. Clones share their routes and what they have learnt.
#[derive(Clone)]
pub struct Uplink {
    inner: Arc<Inner>,
    pub(crate) hedge_delay: Duration,
    /// The longest pause between the second route that is asked to take claims and the third.
    pub(crate) second_hedge_delay: Duration,
    /// Whether its claims must get past any liars before an epoch's grace ends.
    pub(crate) is_closing: bool,
    /// No hedge delay counts from before this.
    pub(crate) answer_due: Option<Instant>,
    pub(crate) insistence: Option<Arc<Mutex<Insistence>>>,
}

/// Replies by their encoded requests, and when they came.
type PublicReplies = tokio::sync::Mutex<BTreeMap<Vec<u8>, (Instant, Result<Response, CallError>)>>;

struct Inner {
    network: Network,
    routes: Mutex<Arc<[Arc<dyn Route>]>>,
    validators: Mutex<Vec<ValidatorId>>,
    /// Where the next call starts: the route that last answered, wrapping around.
    preferred: AtomicUsize,
    /// For claims, and for the rest. A relay's users must not slow its claims' copies.
    hedging: [Mutex<Hedging>; 2],
    /// Siblings do not share it, or the timing of one's requests would link them to the other's.
    budget: Mutex<Budget>,
    budget_changed: Notify,
    public_replies: PublicReplies,
    roll: watch::Sender<Roll>,
    clock: Arc<Mutex<Option<LedgerClock>>>,
    keeper: Arc<Keeper>,
}

impl Uplink {
    /// A few round trips and a block or two.
    pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(1500);
    /// A validator's longest wait, and time for a large answer.
    pub(crate) const TIMEOUT: Duration = Duration::from_millis(rpc::WAIT_MS + 20_000);

    /// A checkpoint that is older than this may be from before a halt.
    const FRESH_MS: u64 = 5_000;

    /// An uplink over these routes.
    pub fn new(network: Network, routes: Vec<Arc<dyn Route>>) -> Self {
        Self::with_clock(network, routes, Arc::default(), Arc::default())
    }

    /// An uplink with other routes, which shares this one's newest checkpoint.
    pub fn sibling(&self, routes: Vec<Arc<dyn Route>>) -> Self {
        Self::with_clock(
            self.network().clone(),
            routes,
            self.inner.clock.clone(),
            self.inner.keeper.clone(),
        )
    }

    /// An uplink straight to these validators, from `source` if this machine has several addresses.
    pub fn direct(network: Network, endpoints: &[Endpoint], source: Option<IpAddr>) -> Self {
        let id = network.id();
        let route = |endpoint| Arc::new(Direct::new(id, endpoint, source)) as _;
        let uplink = Self::new(network, endpoints.iter().map(route).collect());
        uplink.set_validators(endpoints.iter().map(|endpoint| endpoint.id));
        uplink
    }

    /// The same uplink, giving each route this long before it asks the next as well.
    pub fn with_hedge_delay(&self, hedge_delay: Duration) -> Self {
        Self { hedge_delay, ..self.clone() }
    }

    /// The same uplink, but claims go to a third route at most this long after the second.
    pub fn with_second_hedge_delay(&self, second_hedge_delay: Duration) -> Self {
        Self { second_hedge_delay, ..self.clone() }
    }

    /// The same uplink, for claims near an epoch's end. Their copies leave on time even while all validators are slow.
    pub fn closing(&self) -> Self {
        Self { is_closing: true, ..self.clone() }
    }

    /// The same uplink, for a request whose answer is not needed for this long. Its hedge delays count from then.
    pub fn with_answer_due_in(&self, time: Duration) -> Self {
        Self { answer_due: Instant::now().checked_add(time), ..self.clone() }
    }

    /// Replaces the routes. Calls under way keep the old ones.
    pub fn set_routes(&self, routes: Vec<Arc<dyn Route>>) {
        self.replace_routes(shuffled(routes));
    }

    /// Replaces the routes with some that are listed best first.
    pub fn set_ranked_routes(&self, routes: Vec<Arc<dyn Route>>) {
        self.replace_routes(routes.into());
        self.prefer(0);
    }

    fn replace_routes(&self, routes: Arc<[Arc<dyn Route>]>) {
        *self.inner.routes.lock() = routes;
        self.budget().forget_routes();
    }

    /// The network that answers are checked against.
    pub fn network(&self) -> &Network {
        &self.inner.network
    }

    /// Who sits, as far as this node knows. Until it is told, they are the newest era's members.
    pub fn validators(&self) -> Vec<ValidatorId> {
        self.inner.validators.lock().clone()
    }

    /// Says who sits.
    pub fn set_validators(&self, validators: impl IntoIterator<Item = ValidatorId>) {
        *self.inner.validators.lock() = Vec::from_iter(BTreeSet::from_iter(validators));
    }

    /// How many of its routes may lie, if each leads to another validator.
    pub fn max_liars(&self) -> usize {
        self.routes().len().saturating_sub(1) / 3
    }

    /// The newest checkpoint that any call has seen.
    pub fn latest(&self) -> Option<Checkpoint> {
        self.inner.clock.lock().map(|clock| clock.latest)
    }

    /// About when an epoch starts, once any call has seen a checkpoint.
    pub fn start_of(&self, epoch: Epoch) -> Option<Timestamp> {
        Some(self.latest()?.start_of(epoch, self.network().params()))
    }

    /// Whether the newest checkpoint shows this program to be out of date.
    pub fn upgrade_notice(&self) -> Option<UpgradeNotice> {
        self.notice_in(&self.latest()?)
    }

    /// The ledger's time now, a little behind if anything, once any call has seen a checkpoint.
    pub fn now(&self) -> Option<Timestamp> {
        self.inner.clock.lock().map(|clock| clock.now())
    }

    /// The places of these routes, in the order in which a call tries them.
    pub(crate) fn order(&self, routes: &[Arc<dyn Route>]) -> Vec<usize> {
        let first = self.inner.preferred.load(Relaxed);
        let mut order =
            Vec::from_iter((first..first + routes.len()).map(|index| index % routes.len()));
        let roll = self.inner.roll.borrow();
        let is_likely_up = |index| index == first % routes.len() || roll.had(&routes[index]);
        order.sort_by_key(|&index| (!roll.has(&routes[index]), !is_likely_up(index)));
        order
    }

    /// Has calls begin with this route.
    pub(crate) fn prefer(&self, route: usize) {
        self.inner.preferred.store(route, Relaxed);
    }

    pub(crate) fn hedging(&self, is_claims: bool) -> &Mutex<Hedging> {
        &self.inner.hedging[usize::from(!is_claims)]
    }

    pub(crate) fn budget(&self) -> MutexGuard<'_, Budget> {
        self.inner.budget.lock()
    }

    pub(crate) fn budget_changed(&self) -> &Notify {
        &self.inner.budget_changed
    }

    pub(crate) fn public_replies(&self) -> &PublicReplies {
        &self.inner.public_replies
    }

    pub(crate) fn roll(&self) -> &watch::Sender<Roll> {
        &self.inner.roll
    }

    /// Asks every route at once, for when one honest answer must not be hidden by a faster lie.
    /// Once one has responded, the others get twice the hedge delay.
    pub async fn ask_all(&self, request: &Request) -> Result<Vec<Response>, CallError> {
        self.ask_all_for(1, request, |_| {}).await
    }

    /// The same, by at most so many routes, picked at random.
    pub async fn ask_some(
        &self,
        most: usize,
        request: &Request,
    ) -> Result<Vec<Response>, CallError> {
        let some = shuffled(self.routes().to_vec()).iter().take(most).cloned().collect();
        self.sibling(some).ask_all(request).await
    }

    /// Like [`Self::ask_all`], but it waits for all routes except as many as may lie, and fails with fewer.
    pub(crate) async fn ask_quorum(&self, request: &Request) -> Result<Vec<Response>, CallError> {
        let quorum = self.routes().len().saturating_sub(self.max_liars());
        self.ask_all_for(quorum.max(1), request, |_| {}).await
    }

    /// Waits for at least so many responses. `on_error` is shown every error that comes meanwhile.
    pub(crate) async fn ask_all_for(
        &self,
        least: usize,
        request: &Request,
        on_error: impl Fn(&CallError),
    ) -> Result<Vec<Response>, CallError> {
        let request = Bytes::from(rpc::encode(request));
        let routes = self.routes();
        let asked: FuturesUnordered<_> =
            routes.iter().map(|route| self.exchange(&**route, request.clone())).collect();
        let mut asked = asked.inspect(|reply| {
            if let Err(error) = reply {
                on_error(error);
            }
        });
        let mut failure = CallError::Unanswered(RpcError::Unreachable);
        let mut responses = Vec::new();
        while responses.len() < least {
            match asked.next().await {
                Some(Ok(response)) => responses.push(response),
                Some(Err(error)) if !error.is_unreachable() => failure = error,
                Some(Err(_)) => {}
                None => return Err(failure),
            }
        }
        let deadline = Instant::now() + 2 * self.hedge_delay;
        while let Ok(Some(reply)) = tokio::time::timeout_at(deadline, asked.next()).await {
            responses.extend(reply);
        }
        Ok(responses)
    }

    /// The responses of several validators, for an answer that has no certificate. It asks by every route, and
    /// has each relay ask `2f + 1`, of which `f` may be down. Once `f + 1` have responded the others get twice
    /// the hedge delay. It returns fewer only when every other request has failed.
    ///
    /// A relay that lies can send them all to one validator. What must hold even then needs a
    /// [certified query](tollgate_protocol::Query).
    pub async fn ask_several(&self, request: &Request) -> Result<Vec<Response>, CallError> {
        let faults = self.network().newest_era().max_liars();
        let request = Bytes::from(rpc::encode(request));
        let routes = self.routes();
        let ask = |route: Arc<dyn Route>, skip: usize| {
            let request = request.clone();
            async move { self.exchange(&Skipping { route, skip: skip as u8 }, request).await }
        };
        let ways = (0..=2 * faults).flat_map(|skip| routes.iter().map(move |route| (route, skip)));
        let mut asked = FuturesUnordered::new();
        for (route, skip) in ways {
            asked.push(ask(route.clone(), skip));
        }
        let mut failure = CallError::Unanswered(RpcError::Unreachable);
        let mut responses = Vec::new();
        while responses.len() <= faults {
            match asked.next().await {
                Some(Ok(response)) => responses.push(response),
                Some(Err(error)) if !error.is_unreachable() => failure = error,
                Some(Err(_)) => {}
                None if responses.is_empty() => return Err(failure),
                None => break,
            }
        }
        let deadline = Instant::now() + 2 * self.hedge_delay;
        while let Ok(Some(reply)) = tokio::time::timeout_at(deadline, asked.next()).await {
            responses.extend(reply);
        }
        Ok(responses)
    }

    /// Takes note of a checkpoint that the caller has verified, and logs any news of an upgrade.
    pub fn observe(&self, checkpoint: Checkpoint) {
        let mut clock = self.inner.clock.lock();
        let before = clock.and_then(|clock| self.notice_in(&clock.latest));
        let clock = clock.get_or_insert_with(|| LedgerClock::new(checkpoint));
        let newest = clock.latest;
        clock.observe(checkpoint);
        let is_news =
            clock.latest != newest && clock.now().ms_since(checkpoint.time) <= Self::FRESH_MS;
        if is_news && self.budget().handle_news(Instant::now()) {
            self.budget_changed().notify_waiters();
        }
        // The estimate of a switch's time moves with every outage, and that is no news.
        let gist = |notice: UpgradeNotice| (notice.wanted, notice.from_ms.is_some());
        if let Some(notice) = self.notice_in(&clock.latest)
            && before.map(gist) != Some(gist(notice))
        {
            tracing::warn!("{notice}");
        }
    }

    pub(crate) fn with_ledger_clock<R>(
        &self,
        act: impl FnOnce(&mut LedgerClock) -> R,
    ) -> Option<R> {
        self.inner.clock.lock().as_mut().map(act)
    }

    /// The ledger has gone back, so its newest checkpoint may be below those that were seen.
    pub(crate) fn forget_clock(&self) {
        *self.inner.clock.lock() = None;
    }

    pub(crate) fn keeper(&self) -> &Keeper {
        &self.inner.keeper
    }

    /// Whether every other clone is gone.
    pub(crate) fn is_last(&self) -> bool {
        Arc::strong_count(&self.inner) == 1
    }

    /// Has the next call begin with another route than the last that answered.
    pub fn prefer_another_route(&self) {
        self.inner.preferred.fetch_add(1, Relaxed);
    }

    fn with_clock(
        network: Network,
        routes: Vec<Arc<dyn Route>>,
        clock: Arc<Mutex<Option<LedgerClock>>>,
        keeper: Arc<Keeper>,
    ) -> Self {
        let inner = Inner {
            routes: Mutex::new(shuffled(routes)),
            validators: Mutex::new(network.newest_era().members.clone()),
            preferred: AtomicUsize::new(0),
            hedging: Default::default(),
            budget: Mutex::new(Budget::new(network.params(), Instant::now())),
            budget_changed: Notify::new(),
            public_replies: PublicReplies::default(),
            roll: watch::Sender::default(),
            network,
            clock,
            keeper,
        };
        Self {
            inner: Arc::new(inner),
            hedge_delay: Self::HEDGE_DELAY,
            second_hedge_delay: Duration::MAX,
            is_closing: false,
            answer_due: None,
            insistence: None,
        }
    }

    fn notice_in(&self, tip: &Checkpoint) -> Option<UpgradeNotice> {
        UpgradeNotice::for_node(Version::NEWEST, tip, self.network().params())
    }

    /// Its routes just now.
    pub fn routes(&self) -> Arc<[Arc<dyn Route>]> {
        self.inner.routes.lock().clone()
    }
}

/// The way to one of the validators behind a route.
struct Skipping {
    route: Arc<dyn Route>,
    skip: u8,
}

#[async_trait]
impl Route for Skipping {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        if self.skip == 0 {
            return self.route.exchange(request).await;
        }
        self.route.exchange_after(self.skip, request).await.unwrap_or(Err(RpcError::Unreachable))
    }

    async fn solve(&self, challenge: Challenge) -> ProofOfWork {
        self.route.solve(challenge).await
    }
}

/// Each node has an order of its own. Otherwise all who used a failed validator would turn to the same next one.
fn shuffled(mut routes: Vec<Arc<dyn Route>>) -> Arc<[Arc<dyn Route>]> {
    routes.shuffle(&mut tollgate_runtime::rng());
    routes.into()
}

/// Sends an encoded request by one route, with any proof of work that it takes. The response is not checked.
pub async fn exchange(route: &dyn Route, request: Bytes) -> Result<Response, CallError> {
    let send = |request| async {
        let reply = tokio::time::timeout(Uplink::TIMEOUT, route.exchange(request)).await;
        reply.unwrap_or(Err(RpcError::Unreachable))
    };
    let reply = work::send_and_pay(route, request, send).await?;
    Ok(rpc::decode_reply(&reply).map_err(|_| CallError::Forged)??)
}
