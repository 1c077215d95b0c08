//! A running witness: it keeps a few requests waiting at every validator, and writes what they bring.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::{join, join_all};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_platform::files::{self, FileError};
use tollgate_protocol::rpc::{self, Request, Response, RpcError};
use tollgate_protocol::{
    EraProof, Extension, Head, Network, NetworkId, Rivals, SecretKey, ValidatorId, WitnessId,
};
use tollgate_transfer::Clock;
use tollgate_uplink::{CallError, Route, Uplink, exchange};
use tollgate_web::ListenError;

use crate::backups::Backups;
use crate::copies::give_back;
use crate::journal::{self, Journal};
use crate::prefetch::Prefetcher;
use crate::record::{Entry, Record};
use crate::status::{Answer, Status, View};
use crate::{Config, export, keys, memory, page, restart};

/// How many requests a witness keeps waiting at each validator. So many heads, and lists of coming parts, can be on their
/// way within one round trip.
pub const WAITING_REQUESTS: usize = 4;
/// Before the next request, unless the answer was a head.
const PAUSE: Duration = Duration::from_millis(500);
/// For other validators to offer the same head. A request then asks again.
const BACKED_WITHIN: Duration = Duration::from_secs(2);
/// Even an idle log has a block about every second.
const HALTED_AFTER: Duration = Duration::from_secs(3);
const REVIEW_EVERY: Duration = Duration::from_secs(2);

/// A running witness. Dropping it stops it.
pub struct Witness {
    id: WitnessId,
    network: Network,
    log: NetworkId,
    writer: JoinHandle<Result<(), FileError>>,
    alive: DropGuard,
    api: Option<std::net::SocketAddr>,
}

/// Why a witness did not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum StartError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Listen(#[from] ListenError),
    #[error(
        "{0}; nothing is exported, so try again, or move that file away to export without its blocks"
    )]
    UnreadableCopies(FileError),
    #[error(
        "this witness has approved a restart, and serves the old log no more; give it that restart's network file"
    )]
    EndedLog,
    #[error(
        "this witness has exported its copies, and cosigns no more of this log; give it the restart's network file; \
         or, if the restart is called off and every copy of the exported file is deleted, delete {}",
        .0.display()
    )]
    Exported(PathBuf),
    #[error(
        "this witness has cosigned {0} blocks after another restart, and this one would undo them; give it that \
         restart's network file, export its copies again, and restart from there; only if that restart's files are \
         lost, export with --declare-loss"
    )]
    RivalLog(u64),
    #[error(
        "this restart begins at block {0}, this witness has cosigned later ones, and no loss is declared; give it the \
         old network file, export every witness's copies, and restart from those; only if the other witnesses run the \
         new log already, empty this one's data folder"
    )]
    ShortRestart(u64),
}

pub(crate) struct Shared {
    pub uplink: Uplink,
    pub status: Status,
    key: SecretKey,
    log: NetworkId,
    /// A restart with its approval, for every validator.
    approved: Option<EraProof>,
    backups: Mutex<Backups>,
    data: PathBuf,
    record: Mutex<Record>,
    offered: Notify,
    prefetcher: Prefetcher,
    restorable_blocks: AtomicU64,
    /// The writer takes all at once.
    unsaved: mpsc::Sender<Entry>,
    saved_height: watch::Sender<u64>,
}

/// Starts a witness on the caller's Tokio runtime.
pub fn start(config: &Config) -> Result<Witness, StartError> {
    start_with(config, Uplink::following_warily(&config.network, &config.data)?)
}

/// The same, over an uplink whose every route [names its validator](Route::validator).
pub fn start_with(config: &Config, uplink: Uplink) -> Result<Witness, StartError> {
    let key = files::read_key(&config.key)?;
    let network = uplink.network().clone();
    let log = network.log();
    let approved = restart::approve(&config.data, &network, &key)?;
    let (journal, mut record) = Journal::open(&config.data, log)?;
    export::ensure_unexported(&config.data, log)?;
    record.keys = keys::load(&config.data, log)?;
    record.has_forgotten =
        record.head().is_none() && memory::has_forgotten(&config.data, key.id())?;
    let journal = journal.keeping(config.retention(), &network)?;
    let api = config.api.map(tollgate_web::listen).transpose()?;
    let api_address = api.as_ref().and_then(|api| api.local_addr().ok());
    let (unsaved, entries) = mpsc::channel(WAITING_REQUESTS);
    let status = Status::default();
    status.keeps(journal.restorable_blocks(), record.head().map_or(0, Head::height));
    let shared = Arc::new(Shared {
        uplink,
        status,
        key,
        log,
        approved,
        backups: Mutex::default(),
        saved_height: watch::Sender::new(record.head().map_or(0, Head::height)),
        data: config.data.clone(),
        record: Mutex::new(record),
        offered: Notify::new(),
        prefetcher: Prefetcher::default(),
        restorable_blocks: journal.restorable_blocks().into(),
        unsaved,
    });
    let stop = CancellationToken::new();
    if let Some(api) = api {
        tokio::spawn(tollgate_web::serve(api, page::routes(shared.clone()), stop.clone()));
    }
    tokio::spawn(stop.clone().run_until_cancelled_owned(shared.clone().follow_validators()));
    tokio::spawn(stop.clone().run_until_cancelled_owned(shared.clone().log_problems()));
    tokio::spawn(stop.clone().run_until_cancelled_owned(shared.clone().accept_heads()));
    let id = shared.key.id();
    let writer = tokio::spawn(shared.write(journal, entries, stop.clone()));
    Ok(Witness { id, network, log, writer, alive: stop.drop_guard(), api: api_address })
}

impl Witness {
    /// The id by which validators appoint it.
    pub fn id(&self) -> WitnessId {
        self.id
    }

    /// Where it serves its page, if it does.
    pub fn api(&self) -> Option<std::net::SocketAddr> {
        self.api
    }

    /// Its network, and the log that it cosigns. If the one [leaves](Network::leave) the other, start it again.
    pub fn log(&self) -> (Network, NetworkId) {
        (self.network.clone(), self.log)
    }

    /// Runs until `stop` or until its disk fails, and then lets go of its folder.
    pub async fn run_until(mut self, stop: impl Future<Output = ()>) -> Result<(), FileError> {
        let ended = tokio::select! {
            ended = &mut self.writer => ended,
            () = stop => {
                drop(self.alive);
                self.writer.await
            }
        };
        ended.expect("the writer does not panic")
    }
}

impl Shared {
    pub fn view(&self) -> View {
        let restorable = self.restorable_blocks.load(Relaxed);
        let mut view = self.status.view(self.key.id(), &self.record.lock(), restorable);
        if view.problem.is_some() && self.prefetcher.is_fetching_head() {
            view.problem =
                Some("This witness is behind, and is fetching the blocks that it lacks.".into());
        }
        if let Some(rivals) = self.uplink.network().rivals() {
            view.problem = Some(format!("{rivals} {}", Rivals::ADVICE));
        }
        view
    }

    async fn follow_validators(self: Arc<Self>) {
        loop {
            let routes = self.uplink.routes();
            let mut requests = Vec::new();
            for route in routes.iter() {
                let validator = route.validator().expect("a witness dials validators itself");
                for place in 0..WAITING_REQUESTS {
                    requests.push(self.attend(route.clone(), validator, place == 0));
                }
            }
            let changed = async {
                while Arc::ptr_eq(&routes, &self.uplink.routes()) {
                    sleep(REVIEW_EVERY).await;
                }
            };
            tokio::select! {
                _ = join_all(requests), if !routes.is_empty() => {}
                () = changed => {}
            }
        }
    }

    /// Each request brings the validator a cosignature, and waits there for the next head.
    async fn attend(&self, route: Arc<dyn Route>, validator: ValidatorId, gives_back: bool) {
        let network = self.uplink.network().id();
        let mut nonce = 0;
        let mut wanted = None;
        // The validator's nonce when it was last shown the approval. It has another after each start.
        let mut shown = None;
        loop {
            // While the log runs, a validator has its peers to ask.
            if let Some((first, head)) = wanted.take()
                && gives_back
                && head == *self.saved_height.borrow()
                && !self.status.has_cosigned_within(HALTED_AFTER)
                && !self.prefetcher.is_fetching_head()
            {
                self.return_copies((validator, nonce), first).await;
            }
            let request = self.record.lock().testify(network, &self.key, (validator, nonce));
            let next = tokio::time::Instant::now() + PAUSE;
            // A validator that has given its nonce is there to be shown the approval.
            if let Some(restart) =
                self.approved.as_ref().filter(|_| nonce != 0 && shown != Some(nonce))
                && self.commit_approval().await
            {
                let show = rpc::encode(&Request::ShowEras(vec![restart.clone()]));
                shown = exchange(&*route, show.into()).await.ok().map(|_| nonce);
            }
            match self.uplink.exchange(&*route, rpc::encode(&request).into()).await {
                Ok(Response::Extension(extension)) => {
                    let answer = self.cosign(validator, *extension).await;
                    self.status.answered(validator, answer);
                    if answer == Answer::Fine {
                        continue;
                    }
                }
                Ok(Response::ComingParts(parts)) => {
                    self.prefetcher.hear(validator, parts, self.uplink.max_liars());
                    continue;
                }
                Ok(Response::Nonce(new)) => nonce = new,
                Ok(Response::Behind(height)) => {
                    self.status.answered(validator, self.status.behind(height));
                    wanted = height.map(|first| (first, *self.saved_height.borrow()));
                }
                Ok(_) => self.status.answered(validator, Answer::Fine),
                Err(CallError::Unanswered(RpcError::Forbidden)) => {
                    self.status.answered(validator, Answer::NotAppointed);
                }
                Err(_) => self.status.unanswered(),
            }
            tokio::time::sleep_until(next).await;
        }
    }

    /// Gives a validator the copies from this height on.
    async fn return_copies(&self, to: (ValidatorId, u128), first: u64) {
        let copies = self.read_copies(first).await;
        if !copies.is_empty() {
            let ask = |request| self.ask(to.0, request);
            give_back(self.uplink.network().id(), &self.key, to, &copies, ask).await;
        }
    }

    async fn commit_approval(&self) -> bool {
        let data = self.data.clone();
        let committed = tokio::task::spawn_blocking(move || restart::commit(&data));
        committed.await.expect("it does not panic").is_ok()
    }

    async fn read_copies(&self, first: u64) -> Vec<Vec<u8>> {
        let log = self.log;
        let data = self.data.clone();
        let copies = tokio::task::spawn_blocking(move || journal::read_copies(&data, log, first));
        copies.await.expect("it does not panic")
    }

    async fn ask(&self, validator: ValidatorId, request: Request) -> Option<Response> {
        let routes = self.uplink.routes();
        let route = routes.iter().find(|route| route.validator() == Some(validator))?;
        exchange(&**route, rpc::encode(&request).into()).await.ok()
    }

    async fn accept_heads(self: Arc<Self>) {
        let accept = async {
            loop {
                self.offered.notified().await;
                self.accept_backed().await;
            }
        };
        let ask = |validator, request| self.ask(validator, request);
        join(accept, self.prefetcher.run(Clock::tokio(), ask)).await;
    }

    /// Has the highest backed head written, once the copies of all its blocks are here.
    async fn accept_backed(&self) -> Option<()> {
        let backed = self.record.lock().backed(self.uplink.max_liars())?;
        let entry = backed.fetch(&self.prefetcher).await?;
        let writer = self.unsaved.reserve().await.ok()?;
        self.record.lock().accept(&entry);
        writer.send(entry);
        Some(())
    }

    /// Returns once the head is on disk, even if another request brought it first.
    async fn cosign(&self, from: ValidatorId, extension: Extension) -> Answer {
        // Its record is of another log, and it is about to start again.
        if self.uplink.network().log() != self.log {
            return Answer::Fine;
        }
        self.backups.lock().hear(from, &extension, self.log);
        let height = extension.head.unverified().height();
        let offered =
            self.record.lock().offer(self.uplink.network(), self.key.id(), from, extension);
        if let Err(refusal) = offered {
            return Answer::Refused(refusal);
        }
        // Their fetching need not wait for that of the head before.
        let parts = self.record.lock().parts_offered_by(from);
        self.prefetcher.hear(from, parts, self.uplink.max_liars());
        self.offered.notify_one();
        let mut saved = self.saved_height.subscribe();
        // To ask again while parts are coming would only bring more offers, through a link that is full already.
        while timeout(BACKED_WITHIN, saved.wait_for(|saved| *saved >= height)).await.is_err()
            && self.prefetcher.is_fetching_head()
        {}
        Answer::Fine
    }

    /// One task writes, so that all that arrives during a sync shares the next.
    async fn write(
        self: Arc<Self>,
        mut journal: Journal,
        mut unsaved: mpsc::Receiver<Entry>,
        stop: CancellationToken,
    ) -> Result<(), FileError> {
        let mut entries = Vec::new();
        let mut saved_keys = keys::SealedKeys::new();
        while stop.run_until_cancelled(unsaved.recv_many(&mut entries, usize::MAX)).await.is_some()
        {
            let began = Instant::now();
            if self.record.lock().keys != saved_keys {
                saved_keys.clone_from(&self.record.lock().keys);
                let this = self.clone();
                let keys = saved_keys.clone();
                let save = move || keys::save(&this.data, this.log, &keys);
                tokio::task::spawn_blocking(save).await.expect("it does not panic")?;
            }
            journal.cover(self.backups.lock().covered_among(&self.uplink));
            let append = move || journal.append(&entries).map(|()| (journal, entries));
            (journal, entries) =
                tokio::task::spawn_blocking(append).await.expect("it does not panic")?;
            let mut record = self.record.lock();
            entries.drain(..).for_each(|entry| record.add(&entry));
            self.restorable_blocks.store(journal.restorable_blocks(), Relaxed);
            let head = record.head().expect("an entry was just added");
            self.status.keeps(journal.restorable_blocks(), head.height());
            self.status.has_dropped_uncovered(journal.has_dropped_uncovered());
            self.status.cosigned(head, began.elapsed());
            self.saved_height.send_replace(head.height());
        }
        Ok(())
    }

    async fn log_problems(self: Arc<Self>) {
        let mut logged = None;
        loop {
            sleep(REVIEW_EVERY).await;
            let View { problem, height, .. } = self.view();
            match &problem {
                _ if problem == logged => {}
                Some(problem) => tracing::warn!(height, "{problem}"),
                None => tracing::info!(height, "cosigning"),
            }
            logged = problem;
        }
    }
}
