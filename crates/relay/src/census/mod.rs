//! A relay's part in a census: it sends to all its sinks at once, keeps their tallies, and appeals against
//! those that report less.
//!
//! A sink brings the ledger's proof of its places, so a relay that cannot reach the ledger takes part too.

mod feed;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_protocol::census::{
    CensusReport, Findings, PLACES, ProberTally, SinkHello, Tally, TallyKey, Timing,
};
use tollgate_protocol::{Epoch, ProberId, Rate, SecretKey, Signed};
use tollgate_transport::Denial;
use tollgate_uplink::Uplink;

pub use self::feed::CensusPlan;
use self::feed::Feed;
use crate::schedule::Scheduler;
use crate::status::Status;
use crate::tasks::Tasks;

/// How often chunks are handed out. A ping waits behind half of this, on average.
const TICK: Duration = Duration::from_millis(2);

/// Is shown each plan as the window opens.
pub type CensusPlanner = Arc<dyn Fn(&mut CensusPlan) + Send + Sync>;

/// Takes sinks in, and runs each census that they bring.
pub(crate) struct Census {
    pub key: SecretKey,
    pub uplink: Uplink,
    pub scheduler: Scheduler,
    pub status: watch::Receiver<Status>,
    /// Counts what is sent, for the quota.
    pub sent: Arc<AtomicU64>,
    pub planner: Option<CensusPlanner>,
    pub tasks: Tasks,
    pub newest: Mutex<Option<Arc<Run>>>,
}

/// One census.
pub(crate) struct Run {
    epoch: Epoch,
    timing: Timing,
    feed: Mutex<Feed>,
    /// Each prober's newest connection.
    outlets: Mutex<BTreeMap<ProberId, Outlet>>,
    opened: Notify,
    over: CancellationToken,
}

struct Outlet {
    chunks: mpsc::Sender<usize>,
    places: usize,
    _connected: DropGuard,
}

/// One connection's part in a census.
pub(crate) struct SinkHandle {
    census: Arc<Census>,
    run: Arc<Run>,
    key: Signed<TallyKey>,
    /// Cancelled when the window is over, or the prober has connected again.
    pub ended: CancellationToken,
}

impl Census {
    /// Takes a sink in, if its hello is good. The receiver gives the size of each chunk to send it.
    pub fn admit(
        self: &Arc<Self>,
        hello: SinkHello,
    ) -> Result<(SinkHandle, mpsc::Receiver<usize>), Denial> {
        if self.status.borrow().drain_reason.is_some() {
            return Err(Denial::Resting);
        }
        let network = self.uplink.network();
        let timing = Timing::of(network.params()).ok_or(Denial::Forbidden)?;
        let ticket = hello.verify(network, self.key.id()).ok_or(Denial::Forbidden)?;
        let run = self.run_of(ticket.epoch, timing).ok_or(Denial::Forbidden)?;
        let key = hello.first.key.clone();
        let places = ticket.places(self.key.id());
        let (chunks, granted) = mpsc::channel(1);
        let ended = run.over.child_token();
        let outlet =
            Outlet { chunks, places: places.len(), _connected: ended.clone().drop_guard() };
        run.feed.lock().join(places, hello.expected, hello.first);
        run.outlets.lock().insert(ticket.prober, outlet);
        Ok((SinkHandle { census: self.clone(), run, key, ended }, granted))
    }

    /// That epoch's census, unless it is over.
    fn run_of(self: &Arc<Self>, epoch: Epoch, timing: Timing) -> Option<Arc<Run>> {
        if self.uplink.latest().is_some_and(|tip| tip.settled >= Some(epoch)) {
            return None;
        }
        let mut newest = self.newest.lock();
        if newest.as_ref().is_none_or(|run| run.epoch < epoch) {
            let run = Arc::new(Run {
                epoch,
                timing,
                feed: Mutex::new(Feed::new(timing)),
                outlets: Mutex::default(),
                opened: Notify::new(),
                over: CancellationToken::new(),
            });
            self.tasks.spawn(self.clone().take_part(run.clone()));
            *newest = Some(run);
        }
        newest.clone().filter(|run| run.epoch == epoch && !run.over.is_cancelled())
    }

    async fn take_part(self: Arc<Self>, run: Arc<Run>) {
        let epoch = Duration::from_millis(self.uplink.network().params().epoch_ms);
        let has_opened = timeout(epoch, run.opened.notified()).await.is_ok();
        let is_whole = has_opened && self.send(&run).await;
        // The last tallies are on their way.
        sleep(Duration::from_millis(run.timing.window_ms())).await;
        run.over.cancel();
        if is_whole && run.feed.lock().has_shown_any() {
            let wait_ms = tollgate_runtime::random_range(run.timing.check_after_ms());
            sleep(Duration::from_millis(wait_ms - run.timing.window_ms())).await;
            if let Err(error) = self.appeal(&run).await {
                tracing::warn!(%error, "what probers reported in the census could not be checked");
            }
        }
    }

    /// Feeds the sinks for one window. Returns whether most of them stayed for 3/4 of it: when their own
    /// links are full they leave sooner, and the census is void.
    async fn send(&self, run: &Run) -> bool {
        let mut plan = run.feed.lock().plan(run.epoch);
        // A figure lasts for many epochs, in which a score that reads low may rise. But what the link has
        // delivered may have been a burst, and to overrun it by 4% takes 8% off the figure.
        let highest = plan.link.saturating_add(Rate(plan.link.0 / 2));
        let carried = Rate(self.scheduler.capacity().0 / 16 * 15);
        plan.link = carried.clamp(plan.link, highest).min(self.scheduler.limit());
        if let Some(planner) = &self.planner {
            planner(&mut plan);
        }
        run.feed.lock().begin(&plan);
        let window = Duration::from_millis(run.timing.window_ms());
        self.scheduler.begin_census(plan.link, window);
        let feed = || async {
            while 3 * run.connected_places() > PLACES {
                self.hand_out(run);
                sleep(TICK).await;
            }
        };
        let is_whole = timeout(window * 3 / 4, feed()).await.is_err();
        timeout(window / 4, feed()).await.ok();
        self.scheduler.end_census();
        is_whole
    }

    fn hand_out(&self, run: &Run) {
        let mut feed = run.feed.lock();
        let chunk = feed.chunk();
        while let Some(prober) = feed.next()
            && self.scheduler.take_for_census(chunk)
        {
            feed.handle_sent(prober, chunk);
            self.sent.fetch_add(chunk as u64, Relaxed);
            if let Some(outlet) = run.outlets.lock().get(&prober) {
                outlet.chunks.try_send(chunk).ok();
            }
        }
    }

    async fn appeal(&self, run: &Run) -> Result<(), tollgate_uplink::CallError> {
        let Run { epoch, .. } = *run;
        let counted =
            self.uplink.until_settled(epoch, || self.uplink.counted(epoch, self.key.id()));
        let Some(places_bps) = counted.await? else { return Ok(()) };
        let appeals = run.feed.lock().appeals(&places_bps);
        if appeals.is_empty() {
            return Ok(());
        }
        let report = CensusReport { epoch, findings: Findings::Appeals(appeals) };
        self.uplink.report_census(&self.key, report).await
    }
}

impl Run {
    fn connected_places(&self) -> usize {
        let outlets = self.outlets.lock();
        outlets
            .values()
            .filter(|outlet| !outlet.chunks.is_closed())
            .map(|outlet| outlet.places)
            .sum()
    }
}

impl SinkHandle {
    /// Asks for a chunk, once the sink has opened its window. Returns how much it may have in flight.
    pub fn ask(&self) {
        let mut feed = self.run.feed.lock();
        feed.handle_waiting(self.key.signer());
        if feed.has_opened() {
            self.run.opened.notify_one();
        }
    }

    /// Takes a tally, and returns whether it was good.
    pub fn take_tally(&self, tally: Signed<Tally>) -> bool {
        let is_signed = tally.verify(self.census.uplink.network().id()).is_ok();
        let tally = ProberTally { key: self.key.clone(), tally };
        let bytes = tally.bytes(self.run.epoch, self.census.key.id()).filter(|_| is_signed);
        bytes.map(|bytes| self.run.feed.lock().handle_tally(bytes, tally)).is_some()
    }
}
