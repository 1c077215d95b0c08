//! Keeps a node's newest head on disk, and shows it to validators that have all just started.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tollgate_platform::files;
use tollgate_protocol::rpc::{self, Request, Response};
use tollgate_protocol::{NetworkId, SecretKey, Signed, Testimony};

use crate::budget::Health;
use crate::memory::{Memory, WentBack};
use crate::{Backoff, Route, Uplink};

const FORMAT: u32 = 1;
const SAVE_EVERY: Duration = Duration::from_secs(2);
/// A running ledger has a new head every second.
const NEWS_WITHIN: Duration = Duration::from_secs(2);
/// A quorum that has started afresh listens for only a little longer than this.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// A client that has just started has more urgent requests.
const USERS_FIRST_PAUSE: Duration = Duration::from_secs(10);
/// A round then begins again, if the node knows other validators by then.
const ROUND: Duration = Duration::from_secs(30);
/// How often a stalled node thinks over whether to call a validator. That takes no request.
const TICK: Duration = Duration::from_millis(500);

/// What an uplink and its siblings share of this.
#[derive(Default)]
pub(crate) struct Keeper {
    memory: Mutex<Memory>,
    /// The log that the memory is of, once it has been used.
    log: Mutex<Option<NetworkId>>,
    /// Held while eras are compared and taken.
    pub following: tokio::sync::Mutex<()>,
    /// When an era was last looked for on a stranger's word.
    pub hearsay: tokio::sync::Mutex<Option<Instant>>,
    /// A validator was away, or catching up.
    pub trouble: Notify,
    /// The memory may have changed.
    changed: Notify,
    losses: AtomicU64,
}

impl Uplink {
    /// Reads the head that `file` has, and returns the task that keeps it current. A relay or a prober gives its
    /// key, with which it testifies. A file that is missing or damaged only means that nothing is remembered.
    pub fn remember(
        &self,
        file: &Path,
        key: Option<SecretKey>,
    ) -> impl Future<Output = ()> + use<> {
        let keeper = self.keeper();
        let mut saved = Memory::default();
        if let Ok(Some((log, memory))) = files::load::<(NetworkId, Memory)>(file, FORMAT) {
            saved = memory.clone();
            let memory = memory.carried_over(log, self.network());
            if let Some(loss) = memory.went_back {
                tracing::error!("{loss}");
                self.forget_clock();
            }
            if memory.went_back.is_some() || self.network().succeeds(log) {
                keeper.losses.fetch_add(1, Relaxed);
            }
            let mut held = keeper.memory.lock();
            *keeper.log.lock() = Some(self.network().log());
            *held = memory;
        }
        let this = self.clone();
        let file = file.to_owned();
        async move {
            futures::join!(this.follow_head(key.as_ref()), this.save_memory(file, saved));
        }
    }

    /// What the ledger has lost, if this node has lately seen it go back.
    pub fn went_back(&self) -> Option<WentBack> {
        self.keeper().memory.lock().went_back
    }

    /// How often since this node's start it has learnt that the ledger may have lost something. A restart of the
    /// network counts, since it may have been from an old disk.
    pub fn possible_losses(&self) -> u64 {
        self.keeper().losses.load(Relaxed)
    }

    /// Shows the memory a certificate that has been verified.
    pub(crate) fn memorise(&self, see: impl FnOnce(&mut Memory) -> Option<WentBack>) {
        let mut memory = self.keeper().memory.lock();
        let log = self.network().log();
        let ended = self.keeper().log.lock().replace(log).filter(|last| *last != log);
        if let Some(ended) = ended {
            *memory = std::mem::take(&mut *memory).carried_over(ended, self.network());
        }
        let loss = see(&mut memory).or(ended.and(memory.went_back));
        drop(memory);
        self.keeper().changed.notify_one();
        if let Some(loss) = loss {
            tracing::error!("{loss}");
        }
        if loss.is_some() || ended.is_some() {
            self.forget_clock();
            self.keeper().losses.fetch_add(1, Relaxed);
        }
    }

    async fn follow_head(&self, key: Option<&SecretKey>) {
        let epoch = Duration::from_millis(self.network().params().epoch_ms);
        let Some(key) = key else {
            // Users are many, and each answer that they get has a checkpoint anyway.
            let period = 6 * epoch.max(NEWS_WITHIN);
            sleep(USERS_FIRST_PAUSE).await;
            loop {
                let mut backoff = Backoff::between(USERS_FIRST_PAUSE, period);
                while self
                    .ask(&self.head_request(), |response| self.take_head(response))
                    .await
                    .is_err()
                {
                    backoff.pause().await;
                }
                sleep(period.mul_f32(tollgate_runtime::random_range(0.5..1.5))).await;
            }
        };
        loop {
            let request = self.head_request();
            let news = self.ask(&request, |response| self.take_head(response)?.then_some(()));
            if self.is_stalled() || timeout(NEWS_WITHIN, news).await != Ok(Ok(())) {
                let routes = self.routes();
                let mut rounds: FuturesUnordered<_> =
                    (0..routes.len()).map(|it| self.testify_until_news(&routes, it, key)).collect();
                let is_replaced = loop {
                    match timeout(ROUND, rounds.next()).await {
                        Ok(_) => break false,
                        Err(_) if Arc::ptr_eq(&routes, &self.routes()) => {}
                        Err(_) => break true,
                    }
                };
                if is_replaced {
                    continue;
                }
            }
            sleep(NEWS_WITHIN).await;
            let pause = epoch.mul_f32(tollgate_runtime::random_range(0.25..0.5));
            timeout(pause, self.keeper().trouble.notified()).await.ok();
        }
    }

    async fn testify_until_news(&self, routes: &[Arc<dyn Route>], place: usize, key: &SecretKey) {
        let route = &*routes[place];
        let ask = |request| self.exchange(route, rpc::encode(&request).into());
        let mut worsenings = 0;
        let mut backoff = Backoff::between(LONGEST_PAUSE / 8, LONGEST_PAUSE);
        let mut answered = None;
        loop {
            self.until_worth_calling(place, routes.len(), worsenings).await;
            worsenings = self.budget().worsenings();
            let reply = ask(self.head_request()).await;
            let health = match &reply {
                Ok(Response::Nonce(_)) => Health::CatchingUp,
                // One that shows a head may still hold no question, and so give no sign when it goes.
                Ok(_) if self.budget().health(place) == Health::CatchingUp => Health::CatchingUp,
                Ok(_) => Health::Serving,
                Err(error) => Health::after(error),
            };
            self.budget().set_health(place, health);
            match (reply, route.validator()) {
                (Ok(Response::Nonce(nonce)), Some(to)) if answered != Some(nonce) => {
                    let remembered = self.keeper().memory.lock().remembered.clone();
                    let testimony =
                        Testimony { to, nonce, remembered, cosignature: None, copies: Vec::new() };
                    let signed = Signed::new(self.network().id(), key, testimony);
                    answered = ask(Request::Testify(signed.into())).await.ok().map(|_| nonce);
                    if answered.is_none() {
                        // It has yet to be reached.
                        self.budget().set_health(place, Health::Down);
                    }
                }
                (Ok(response), _) => {
                    if self.take_head(response) == Some(true) {
                        return;
                    }
                }
                (Err(_), _) => {}
            }
            backoff.pause().await;
        }
    }

    /// In a stall, the question that the node keeps waiting shows when validators go. So one is called only if another
    /// has gone since there were so many `worsenings`. But those that are away hold no question, and if they are a quorum
    /// they may start afresh at any moment. Fewer are called now and then.
    async fn until_worth_calling(&self, place: usize, routes: usize, worsenings: usize) {
        let began = Instant::now();
        let is_due = || {
            let budget = self.budget();
            let now_and_then = budget.longest_urgent_pause() * 2 * routes as u32;
            !budget.is_stalled(Instant::now())
                || budget.worsenings() != worsenings
                || (budget.health(place) != Health::Serving
                    && (budget.has_quorum_as_bad_as(Health::CatchingUp, routes)
                        || began.elapsed() >= now_and_then))
        };
        while !is_due() {
            sleep(TICK).await;
        }
    }

    fn head_request(&self) -> Request {
        Request::Head(self.keeper().memory.lock().remembered.head.clone().map(Box::new))
    }

    /// Returns whether the head is news, if it is genuine.
    fn take_head(&self, response: Response) -> Option<bool> {
        let Response::Head(head, disowned) = response else { return None };
        head.verify(self.network()).ok()?;
        if let Some(disowned) = disowned {
            let disowned = disowned.verify(self.network()).ok()?;
            self.memorise(|memory| memory.disown(&disowned.head));
        }
        let is_held = || self.keeper().memory.lock().remembered.head.as_ref() == Some(&*head);
        let was_held = is_held();
        self.memorise(|memory| memory.see_head(&head));
        Some(is_held() && !was_held)
    }

    /// A node's own files say when its disk is full.
    async fn save_memory(&self, file: PathBuf, mut saved: Memory) {
        loop {
            if *self.keeper().memory.lock() == saved {
                self.keeper().changed.notified().await;
            }
            sleep(SAVE_EVERY).await;
            let (log, memory) = {
                let memory = self.keeper().memory.lock();
                (*self.keeper().log.lock(), memory.clone())
            };
            if let Some(log) = log.filter(|_| memory != saved) {
                let content = (log, memory.clone());
                let file = file.clone();
                let save =
                    tollgate_runtime::spawn_blocking(move || files::save(&file, FORMAT, &content));
                if let Ok(Ok(())) = save.await {
                    saved = memory;
                }
            }
        }
    }
}
