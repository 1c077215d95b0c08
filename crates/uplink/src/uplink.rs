//! Hedged requests (Dean and Barroso, "The Tail at Scale", 2013): one route is asked, and each time
//! the hedge delay passes another is asked as well, until an answer verifies.

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::Instant;
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{
    Challenge, Checkpoint, Endpoint, Epoch, Network, ProofOfWork, Sealed, Timestamp, Transaction,
    UpgradeNotice, ValidatorId, Version,
};

use crate::clock::LedgerClock;
use crate::hedging::Hedging;
use crate::pacing::Pacing;
use crate::remember::Keeper;
use crate::roll_call::Roll;
use crate::{Answer, Backoff, CallError, Direct, work};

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
    second_hedge_delay: Duration,
    /// Whether its claims have time to wait for validators that are all slow.
    is_unhurried: bool,
    pacing: Option<Arc<Pacing>>,
}

struct Inner {
    network: Network,
    routes: Mutex<Arc<[Arc<dyn Route>]>>,
    validators: Mutex<Vec<ValidatorId>>,
    /// Where the next call starts: the route that last answered, wrapping around.
    preferred: AtomicUsize,
    /// For claims, and for the rest. A relay's users must not slow its claims' copies.
    hedging: [Mutex<Hedging>; 2],
    roll: watch::Sender<Roll>,
    clock: Arc<Mutex<Option<LedgerClock>>>,
    keeper: Arc<Keeper>,
}

impl Uplink {
    /// A few round trips and a block or two.
    pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(1500);
    /// A validator's longest wait, and time for a large answer.
    const TIMEOUT: Duration = Duration::from_millis(rpc::WAIT_MS + 20_000);

    /// For routes that were not ready, while another keeps silent.
    const RETRY_DELAY: Duration = Duration::from_secs(1);

    /// How soon a call notices that an answer to another has filled the budget for copies.
    const BUDGET_POLL: Duration = Duration::from_millis(250);

    /// By then an honest validator has answered, if only that it is behind.
    const LONGEST_BUDGET_WAIT: Duration = Duration::from_millis(rpc::WAIT_MS + 2_000);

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

    /// The same uplink, for claims that no epoch's end is near. Their copies are held back while all validators are slow.
    pub fn unhurried(&self) -> Self {
        Self { is_unhurried: true, ..self.clone() }
    }

    /// Replaces the routes. Calls under way keep the old ones.
    pub fn set_routes(&self, routes: Vec<Arc<dyn Route>>) {
        *self.inner.routes.lock() = shuffled(routes);
    }

    /// Replaces the routes with some that are listed best first.
    pub fn set_ranked_routes(&self, routes: Vec<Arc<dyn Route>>) {
        *self.inner.routes.lock() = routes.into();
        self.inner.preferred.store(0, Relaxed);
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

    /// Asks one route after another until `accept` takes a response. A slow route is not dropped
    /// when the next is asked, so hedging never makes a call slower. It does any proof of
    /// work that a validator asks for.
    pub async fn ask<T>(
        &self,
        request: &Request,
        accept: impl Fn(Response) -> Option<T>,
    ) -> Result<T, CallError> {
        self.ask_after(0, request, accept).await
    }

    /// Like [`Self::submit`], but it goes on for as long as any validator says that it is behind. Each of those is
    /// asked again after pauses of its own, and the others as promptly as ever.
    pub async fn submit_while_behind(
        &self,
        transaction: Transaction,
        backoff: Backoff,
    ) -> Result<Answer, CallError> {
        let pacing = Arc::new(Pacing::new(backoff));
        let paced = Self { pacing: Some(pacing.clone()), ..self.clone() };
        loop {
            match paced.submit(transaction.clone()).await {
                Err(CallError::Unanswered(_) | CallError::Forged)
                    if pacing.is_worth_repeating(self.routes().len(), self.max_liars()) => {}
                answer => return answer,
            }
        }
    }

    /// Forwards a user's sealed request, and returns the sealed answer.
    pub async fn forward(&self, sealed: Sealed) -> Result<Response, CallError> {
        let skip = usize::from(sealed.skip);
        if skip >= self.routes().len() {
            return Err(RpcError::Unreachable.into());
        }
        let is_sealed = |response: &Response| matches!(response, Response::Sealed(_));
        self.ask_after(skip, &Request::Sealed(sealed), |response| Some(response).filter(is_sealed))
            .await
    }

    /// Like [`Self::ask`], but it begins `skip` routes after the preferred one.
    async fn ask_after<T>(
        &self,
        skip: usize,
        request: &Request,
        accept: impl Fn(Response) -> Option<T>,
    ) -> Result<T, CallError> {
        // Claims are large, and when two validators are slow with them it is because all are busy.
        let is_claims = matches!(request.transaction(), Some(Transaction::Claims(_)));
        let growth = if is_claims { 2 } else { 1 };
        let may_be_logged =
            request.transaction().is_some() || matches!(request, Request::Sealed(_));
        let is_adaptive = may_be_logged && (!is_claims || self.is_unhurried);
        let hedging = &self.inner.hedging[usize::from(!is_claims)];
        // A withdrawal waits for the mint too, and a sealed request may be one.
        let may_mint = matches!(request, Request::Withdraw(_) | Request::Sealed(_));
        let usual = if may_mint { self.hedge_delay * 3 / 2 } else { self.hedge_delay };
        let mut hedge_delay = usual;
        if is_adaptive {
            hedge_delay = hedging.lock().first_delay(usual, Instant::now());
        }
        let setter = if let Request::Sealed(sealed) = request { sealed.setter } else { None };
        let request = Bytes::from(rpc::encode(request));
        let routes = self.routes();
        let mut roll = self.inner.roll.subscribe();
        let mut order = self.order(&routes);
        order.rotate_left(skip % routes.len().max(1));
        if let Some(setter) = setter {
            order.sort_by_key(|&it| {
                routes[it].validator().is_none_or(|id| !id.0.starts_with(&setter))
            });
        }
        if let Some(pacing) = &self.pacing {
            // A route that is waiting out its own pause must not hold up the rest for the hedge delay.
            order.sort_by_key(|&index| pacing.is_behind(index));
        }
        let mut untried = VecDeque::from(order);
        let ask = |index: usize, is_backup: bool| {
            let route = &*routes[index];
            let is_marked = is_backup && may_be_logged;
            let request = if is_marked { rpc::as_backup(&request).into() } else { request.clone() };
            async move {
                if let Some(pacing) = &self.pacing {
                    pacing.ready(index).await;
                }
                let began = Instant::now();
                let reply = self.exchange(route, request).await;
                if let Some(pacing) = &self.pacing {
                    pacing.handle_reply(index, began, &reply);
                }
                if is_adaptive && reply.is_ok() {
                    hedging.lock().handle_answer(usual, began.elapsed(), Instant::now());
                }
                (index, reply)
            }
        };
        let next_copy = |delay| async move {
            let since = Instant::now();
            tokio::time::sleep(delay).await;
            while is_adaptive
                && since.elapsed() < Self::LONGEST_BUDGET_WAIT
                && !hedging.lock().may_copy(usual, since, Instant::now())
            {
                tokio::time::sleep(Self::BUDGET_POLL).await;
            }
        };
        let mut asked = FuturesUnordered::new();
        let mut asked_again = FuturesUnordered::new();
        let mut failure = CallError::Unanswered(RpcError::Unreachable);
        let mut unready = Vec::new();
        let mut denials = 0;
        let mut not_found = 0;
        let mut pruned = 0;
        let mut deadline = None;
        let mut is_pushed_back = false;
        // A relay repeats its claims at a pace of their own, which gets them in soon after an outage.
        let is_repeat_budgeted = is_adaptive && !is_claims;
        loop {
            if is_pushed_back && is_repeat_budgeted && asked.is_empty() && !untried.is_empty() {
                next_copy(Duration::ZERO).await;
            }
            // Asking the next at once would spread one validator's overload to all.
            if !std::mem::take(&mut is_pushed_back) || asked.is_empty() {
                let is_backup = !asked.is_empty();
                asked.extend(untried.pop_front().map(|index| ask(index, is_backup)));
            }
            let are_first_two_silent = asked.len() == 2 && untried.len() + 2 == routes.len();
            let longest =
                if are_first_two_silent { self.second_hedge_delay } else { Duration::MAX };
            let (index, reply) = tokio::select! {
                biased;
                Some(next) = asked_again.next() => next,
                next = asked.next() => match next {
                    Some(next) => next,
                    None => return Err(failure),
                },
                roll = Roll::next_with_only(&mut roll, &routes, &untried) => {
                    untried.make_contiguous().sort_by_key(|&index| !roll.has(&routes[index]));
                    continue;
                }
                () = next_copy(hedge_delay.min(longest)), if !untried.is_empty() => {
                    hedge_delay = if is_adaptive {
                        Hedging::next_delay(usual, hedge_delay)
                    } else {
                        hedge_delay.saturating_mul(growth)
                    };
                    continue;
                }
                () = tokio::time::sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() && untried.is_empty() => {
                    return Err(failure);
                }
                // One silent route must not decide how late the others' recovery is noticed.
                () = tokio::time::sleep(Self::RETRY_DELAY), if untried.is_empty() && !unready.is_empty() => {
                    asked_again.extend(unready.drain(..).map(|index| ask(index, true)));
                    continue;
                }
            };
            // Every validator signs every note, so the others are as far behind. In case this one lies, the next
            // call begins elsewhere.
            if matches!(reply, Err(CallError::Unanswered(RpcError::MintBehind))) && asked.is_empty()
            {
                self.prefer_another_route();
                return Err(RpcError::MintBehind.into());
            }
            is_pushed_back = match reply {
                Err(CallError::Unanswered(RpcError::Busy)) => true,
                Err(CallError::Unanswered(RpcError::NotYet)) => is_repeat_budgeted,
                _ => false,
            };
            if reply.as_ref().is_err_and(is_transient) {
                unready.push(index);
            }
            if let Err(CallError::Unanswered(RpcError::CatchingUp | RpcError::Unreachable)) = reply
            {
                self.keeper().trouble.notify_one();
            }
            if reply.as_ref().is_err_and(is_denial) {
                denials += 1;
                // When nearly all say no, a route that keeps silent is not worth its full time.
                if 3 * denials > 2 * routes.len() {
                    deadline = Some(Instant::now() + self.hedge_delay.max(Self::RETRY_DELAY));
                }
            }
            match reply {
                Err(CallError::Unanswered(RpcError::NotFound)) => not_found += 1,
                Err(CallError::Unanswered(RpcError::Pruned)) => pruned += 1,
                _ => {}
            }
            match reply.and_then(|response| accept(response).ok_or(CallError::Forged)) {
                Ok(answer) => {
                    // A user who skips must not get to choose where this node's own calls go.
                    if skip == 0 && setter.is_none() {
                        self.inner.preferred.store(index, Relaxed);
                    }
                    return Ok(answer);
                }
                // Whoever answers last must not hide that nearly all have no such thing.
                Err(_) if 3 * (not_found + pruned) > 2 * routes.len() => {
                    failure =
                        if not_found > pruned { RpcError::NotFound } else { RpcError::Pruned }
                            .into();
                }
                Err(CallError::Unanswered(RpcError::Unreachable)) => {}
                // Nor may liars alone say that there is none.
                Err(CallError::Unanswered(RpcError::NotFound | RpcError::Pruned))
                    if not_found + pruned <= self.max_liars() => {}
                // What somebody did say is more telling than who could not be reached, or lied.
                Err(CallError::Forged) if !failure.is_unreachable() => {}
                Err(error) => failure = error,
            }
        }
    }

    /// The places of these routes, in the order in which a call tries them.
    pub(crate) fn order(&self, routes: &[Arc<dyn Route>]) -> Vec<usize> {
        let first = self.inner.preferred.load(Relaxed);
        let mut order =
            Vec::from_iter((first..first + routes.len()).map(|index| index % routes.len()));
        let roll = self.inner.roll.borrow();
        order.sort_by_key(|&index| !roll.has(&routes[index]));
        order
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
        clock.observe(checkpoint);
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
        let preferred = AtomicUsize::new(0);
        let routes = Mutex::new(shuffled(routes));
        let validators = Mutex::new(network.newest_era().members.clone());
        let roll = watch::Sender::default();
        let hedging = Default::default();
        let inner = Inner { network, routes, validators, preferred, hedging, roll, clock, keeper };
        Self {
            inner: Arc::new(inner),
            hedge_delay: Self::HEDGE_DELAY,
            second_hedge_delay: Duration::MAX,
            is_unhurried: false,
            pacing: None,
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

/// Whether the same route may well answer a moment later.
fn is_transient(error: &CallError) -> bool {
    use RpcError::{Busy, CatchingUp, NotYet, Unreachable};
    matches!(error, CallError::Unanswered(Unreachable | Busy | CatchingUp | NotYet))
}

/// Whether a route has said no, which it cannot prove.
pub(crate) fn is_denial(error: &CallError) -> bool {
    use RpcError::{Forbidden, NotAdmitted, NotFound};
    matches!(error, CallError::Unanswered(NotFound | Forbidden | NotAdmitted(_)))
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
