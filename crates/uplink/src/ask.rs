//! Hedged requests (Dean and Barroso, "The Tail at Scale", 2013): one route is asked, and each time
//! the hedge delay passes another is asked as well, until an answer verifies. The [budget](crate::budget) says
//! whether each may leave.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{Query, Sealed, Transaction};

use crate::budget::{Demand, Kind, LONGEST_URGENT_PAUSE, Payment, Verdict};
use crate::hedging::Hedging;
use crate::roll_call::Roll;
use crate::{Answer, CallError, Uplink};

/// For routes that were not ready, while another keeps silent.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A call that no validator has waits for the budget as long as a validator would have held it.
const LONGEST_BUDGET_WAIT: Duration = Duration::from_millis(rpc::WAIT_MS);

/// What lasts from one round of a repeated request to the next.
#[derive(Default)]
pub(crate) struct Insistence {
    is_probe: bool,
    /// How many more routes it may ask outside the budget.
    reserve: usize,
    /// Whether a route was behind in the last round, and none that is surely honest said no.
    is_worth_repeating: bool,
}

/// What the routes have said to one request, short of an answer.
struct Failures {
    routes: usize,
    telling: CallError,
    behind: BTreeSet<usize>,
    denials: usize,
    not_found: usize,
    pruned: usize,
}

impl Uplink {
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

    /// Like [`Self::submit`], but it goes on for as long as any validator says that it is behind. One that
    /// [is closing](Self::closing) reaches `f + 1` validators whatever is left of the budget, so no liars can censor it.
    pub async fn submit_while_behind(&self, transaction: Transaction) -> Result<Answer, CallError> {
        let reserve = if self.is_closing { self.max_liars() + 1 } else { 0 };
        self.insist(transaction, Insistence { reserve, ..Insistence::default() }).await
    }

    /// Whether this node has waited 10 s for the ledger, with no answer to anything.
    pub fn is_stalled(&self) -> bool {
        self.budget().is_stalled(Instant::now())
    }

    /// Whether it is stalled, though no validator has been found to be away.
    pub(crate) fn is_stalled_with_all_up(&self) -> bool {
        self.is_stalled() && self.budget().worsenings() == 0
    }

    /// Returns once the node is not [stalled](Self::is_stalled). Until then it keeps a question waiting at validators,
    /// so that it is among the first to know.
    pub async fn wait_out_stall(&self) {
        let probe = async {
            // The ledger may only be slow, and then a checkpoint shows it for less.
            timeout(Self::HEDGE_DELAY, Box::pin(self.tip())).await.ok();
            loop {
                let read = Transaction::query(Query::Accounts(Vec::new()));
                let probe = Insistence { is_probe: true, ..Insistence::default() };
                Box::pin(self.insist(read, probe)).await.ok();
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            () = self.until_unstalled() => {}
            () = probe => {}
        }
    }

    /// The same, but it asks nothing.
    pub async fn until_unstalled(&self) {
        loop {
            let changed = self.budget_changed().notified();
            if !self.is_stalled() {
                return;
            }
            changed.await;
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

    /// Asks on a user's behalf for something that is the same for everyone. In a stall, users share one reply for as
    /// long as the budget's longest pause.
    pub async fn forward_public(
        &self,
        request: &Request,
        is_sound: impl Fn(&Response) -> bool,
    ) -> Result<Response, CallError> {
        let ask = || self.ask(request, |response| Some(response).filter(&is_sound));
        if !self.is_stalled() {
            return ask().await;
        }
        let encoded = rpc::encode(request);
        let good_for = self.budget().longest_urgent_pause();
        let mut replies = self.public_replies().lock().await;
        replies.retain(|_, (at, _)| at.elapsed() < good_for);
        if let Some((_, reply)) = replies.get(&encoded) {
            return reply.clone();
        }
        let reply = ask().await;
        if !reply.as_ref().is_err_and(CallError::is_unreachable) {
            replies.insert(encoded, (Instant::now(), reply.clone()));
        }
        reply
    }

    async fn insist(
        &self,
        transaction: Transaction,
        insistence: Insistence,
    ) -> Result<Answer, CallError> {
        let insistence = Arc::new(Mutex::new(insistence));
        let mut uplink = self.clone();
        uplink.insistence = Some(insistence.clone());
        loop {
            match uplink.submit(transaction.clone()).await {
                Err(CallError::Unanswered(_) | CallError::Forged)
                    if insistence.lock().is_worth_repeating => {}
                answer => return answer,
            }
            // The budget does not pace the dialling of validators that are down.
            if self.budget().is_cut_off(self.routes().len()) {
                sleep(RETRY_DELAY / 2).await;
            }
        }
    }

    fn kind_of(&self, request: &Request) -> Kind {
        use Transaction::{Census, Claims, Reports};
        match (request, request.transaction()) {
            _ if self.insistence.as_ref().is_some_and(|it| it.lock().is_probe) => Kind::Probe,
            (_, Some(Claims(_) | Reports(_) | Census(_))) => Kind::Staked,
            (Request::Payout(..), _) | (_, Some(_)) => Kind::Ordinary,
            (Request::Sealed(_), _) => Kind::Forwarded,
            (Request::Epoch(_) | Request::Draw(..) | Request::Measurement(..), _) => Kind::LongPoll,
            (Request::Mint(..), _) => Kind::LongPoll,
            _ => Kind::Immediate,
        }
    }

    /// Waits until the budget lets one of the `candidates` be asked. It gives none if they are to be left out.
    async fn admit(
        &self,
        demand: Demand,
        candidates: &VecDeque<usize>,
        routes: usize,
    ) -> Option<(usize, Payment)> {
        loop {
            let changed = self.budget_changed().notified();
            let verdict = self.budget().take(demand, candidates, routes, Instant::now());
            match verdict {
                Verdict::Send(route, payment) => return Some((route, payment)),
                Verdict::Wait(until) => drop(timeout_at(until, changed).await),
                Verdict::Skip => return None,
            }
        }
    }

    /// Like [`Self::ask`], but it begins `skip` routes after the preferred one.
    async fn ask_after<T>(
        &self,
        skip: usize,
        request: &Request,
        accept: impl Fn(Response) -> Option<T>,
    ) -> Result<T, CallError> {
        let mut failures = Failures::new(self.routes().len());
        let answer = self.ask_routes(skip, request, accept, &mut failures).await;
        if let Some(insistence) = &self.insistence {
            insistence.lock().is_worth_repeating = failures.is_worth_repeating();
        }
        answer.ok_or(failures.telling)
    }

    async fn ask_routes<T>(
        &self,
        skip: usize,
        request: &Request,
        accept: impl Fn(Response) -> Option<T>,
        failures: &mut Failures,
    ) -> Option<T> {
        let kind = self.kind_of(request);
        let is_claims = matches!(request.transaction(), Some(Transaction::Claims(_)));
        let may_be_logged = request.transaction().is_some() || kind == Kind::Forwarded;
        let is_adaptive = may_be_logged && !self.is_closing;
        let hedging = self.hedging(is_claims);
        // A withdrawal waits for the mint too, and a sealed request may be one.
        let may_mint = matches!(request, Request::Withdraw(_) | Request::Sealed(_));
        let usual = if may_mint { self.hedge_delay * 3 / 2 } else { self.hedge_delay };
        let mut hedge_delay = usual;
        if is_adaptive {
            hedge_delay = hedging.lock().first_delay(usual, Instant::now());
        }
        let longest_delay = match kind {
            Kind::Immediate | Kind::LongPoll => usual,
            _ if self.is_closing => LONGEST_URGENT_PAUSE.max(usual),
            _ => Hedging::longest_delay(usual),
        };
        let due = self.answer_due.unwrap_or_else(Instant::now);
        let setter = if let Request::Sealed(sealed) = request { sealed.setter } else { None };
        let request = Bytes::from(rpc::encode(request));
        let routes = self.routes();
        let mut roll = self.roll().subscribe();
        let mut order = self.order(&routes);
        order.rotate_left(skip % routes.len().max(1));
        if let Some(setter) = setter {
            order.sort_by_key(|&it| {
                routes[it].validator().is_none_or(|id| !id.0.starts_with(&setter))
            });
        }
        let ask = |index: usize, payment: Payment, is_backup: bool, is_first: bool| {
            let route = &*routes[index];
            let is_marked = is_backup && may_be_logged;
            let request = if is_marked { rpc::as_backup(&request).into() } else { request.clone() };
            async move {
                let began = Instant::now();
                let reply = self.exchange(route, request).await;
                (index, payment, is_first, began, reply)
            }
        };
        let mut untried = VecDeque::from(order);
        // Those that may well answer a moment later, and those of them whose moment has come.
        let mut unready = Vec::new();
        let mut again = VecDeque::new();
        let mut asked = FuturesUnordered::new();
        // How many in `asked` are being asked for the first time.
        let mut first_asked = 0;
        // How many routes to ask with no delay, in place of those that have failed.
        let mut replacements = 0;
        let mut next_copy = due;
        let mut deadline = None;
        loop {
            let keeps_waiting = self.insistence.is_some()
                && !asked.is_empty()
                && failures.is_worth_repeating()
                && Arc::ptr_eq(&routes, &self.routes());
            if untried.is_empty() && first_asked == 0 && !keeps_waiting {
                return None;
            }
            let now = Instant::now();
            let is_first = !untried.is_empty();
            let is_copy = is_first && first_asked > 0 && replacements == 0;
            let candidates = if is_first { &untried } else { &again };
            // The budget remembers that a route is behind only for the node's own requests.
            let is_forwarded_again = kind == Kind::Forwarded && !failures.behind.is_empty();
            let demand = Demand {
                kind,
                copy_pause: (is_copy || is_forwarded_again).then(|| Hedging::longest_delay(usual)),
                since: now,
                due,
                has_reserve: self.insistence.as_ref().is_some_and(|it| it.lock().reserve > 0),
            };
            let admit = async {
                if is_copy {
                    sleep_until(next_copy).await;
                }
                self.admit(demand, candidates, routes.len()).await
            };
            let (index, payment, was_first, began, reply) = tokio::select! {
                biased;
                Some(next) = asked.next() => next,
                admitted = admit, if !candidates.is_empty() => {
                    let candidates = if is_first { &mut untried } else { &mut again };
                    let Some((index, payment)) = admitted else {
                        for index in candidates.drain(..) {
                            failures.handle(index, self.budget().excuse().into());
                            unready.push(index);
                        }
                        continue;
                    };
                    candidates.retain(|&candidate| candidate != index);
                    if let (Some(insistence), Payment::Reserve) = (&self.insistence, payment) {
                        insistence.lock().reserve -= 1;
                    }
                    asked.push(ask(index, payment, !asked.is_empty(), is_first));
                    first_asked += usize::from(is_first);
                    replacements = replacements.max(1) - 1;
                    if is_copy {
                        hedge_delay = hedge_delay.saturating_mul(2).min(longest_delay);
                    }
                    let are_first_two = first_asked == 2 && untried.len() + 2 == routes.len();
                    let most = if are_first_two { self.second_hedge_delay } else { Duration::MAX };
                    next_copy = Instant::now().max(due) + hedge_delay.min(most);
                    continue;
                }
                roll = Roll::next_with_only(&mut roll, &routes, &untried), if first_asked > 0 => {
                    untried.make_contiguous().sort_by_key(|&index| !roll.has(&routes[index]));
                    replacements += 1;
                    continue;
                }
                () = sleep_until(deadline.unwrap_or(now)), if deadline.is_some() && !is_first => {
                    return None;
                }
                // One silent route must not decide how late the others' recovery is noticed.
                () = sleep(RETRY_DELAY), if !is_first && !unready.is_empty() => {
                    again.extend(unready.drain(..));
                    continue;
                }
                () = sleep(LONGEST_BUDGET_WAIT), if asked.is_empty() => {
                    failures.handle(untried[0], self.budget().excuse().into());
                    return None;
                }
            };
            first_asked -= usize::from(was_first);
            let now = Instant::now();
            if is_adaptive && reply.is_ok() {
                hedging.lock().handle_answer(now - began, now);
            }
            let error = match reply.and_then(|response| accept(response).ok_or(CallError::Forged)) {
                Ok(answer) => {
                    let is_prompt = now - began <= usual.max(Self::HEDGE_DELAY);
                    if self.budget().handle_answer(kind, index, payment, is_prompt, now) {
                        self.budget_changed().notify_waiters();
                    }
                    // A user who skips must not get to choose where this node's own calls go.
                    if skip == 0 && setter.is_none() {
                        self.prefer(index);
                    }
                    if kind.expects_news() {
                        self.note_answer();
                    }
                    return Some(answer);
                }
                Err(error) => error,
            };
            // A validator that has kept silent for so long may be swamped, and is not like one that is down.
            let is_timeout = error.is_unreachable() && now - began >= Self::TIMEOUT;
            let word = if is_timeout { RpcError::NotYet.into() } else { error.clone() };
            if self.budget().handle_failure(kind, index, payment, &word) {
                self.budget_changed().notify_waiters();
            }
            // Every validator signs every note, so the others are as far behind. In case this one lies, the next
            // call begins elsewhere.
            if error == RpcError::MintBehind.into() && first_asked == 0 {
                self.prefer_another_route();
                failures.telling = error;
                return None;
            }
            // Asking the next at once would spread one validator's overload to all.
            let is_pushed_back = match error {
                CallError::Unanswered(RpcError::Busy) => true,
                CallError::Unanswered(RpcError::NotYet) => may_be_logged && !is_claims,
                _ => false,
            };
            replacements += usize::from(!is_pushed_back);
            if is_transient(&error) {
                unready.push(index);
            }
            if let CallError::Unanswered(RpcError::CatchingUp | RpcError::Unreachable) = error {
                self.keeper().trouble.notify_one();
            }
            // When nearly all say no, a route that keeps silent is not worth its full time.
            if is_denial(&error) && 3 * (failures.denials + 1) > 2 * routes.len() {
                deadline = Some(now + self.hedge_delay.max(RETRY_DELAY));
            }
            failures.handle(index, error);
        }
    }
}

impl Failures {
    fn new(routes: usize) -> Self {
        let telling = RpcError::Unreachable.into();
        Self { routes, telling, behind: BTreeSet::new(), denials: 0, not_found: 0, pruned: 0 }
    }

    fn handle(&mut self, route: usize, error: CallError) {
        use RpcError::{Busy, NotFound, NotYet, Pruned, Unreachable};
        self.behind.remove(&route);
        self.denials += usize::from(is_denial(&error));
        match error {
            CallError::Unanswered(Busy | NotYet) => drop(self.behind.insert(route)),
            CallError::Unanswered(NotFound) => self.not_found += 1,
            CallError::Unanswered(Pruned) => self.pruned += 1,
            _ => {}
        }
        let missing = self.not_found + self.pruned;
        match error {
            // Whoever answers last must not hide that nearly all have no such thing.
            _ if 3 * missing > 2 * self.routes => {
                self.telling = if self.not_found > self.pruned { NotFound } else { Pruned }.into();
            }
            CallError::Unanswered(Unreachable) => {}
            // Nor may liars alone say that there is none.
            CallError::Unanswered(NotFound | Pruned) if missing <= self.max_liars() => {}
            // What somebody did say is more telling than who could not be reached, or lied.
            CallError::Forged if !self.telling.is_unreachable() => {}
            error => self.telling = error,
        }
    }

    /// Whether a route is behind, and none that is surely honest has said no.
    fn is_worth_repeating(&self) -> bool {
        !self.behind.is_empty() && self.denials <= self.max_liars()
    }

    fn max_liars(&self) -> usize {
        self.routes.saturating_sub(1) / 3
    }
}

/// Whether the same route may well answer a moment later.
fn is_transient(error: &CallError) -> bool {
    use RpcError::{Busy, CatchingUp, NotYet, Unreachable};
    matches!(error, CallError::Unanswered(Unreachable | Busy | CatchingUp | NotYet))
}

/// Whether a route has said no, which it cannot prove.
fn is_denial(error: &CallError) -> bool {
    use RpcError::{Forbidden, NotAdmitted, NotFound};
    matches!(error, CallError::Unanswered(NotFound | Forbidden | NotAdmitted(_)))
}
