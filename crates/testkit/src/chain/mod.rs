//! The real ledger and directory, behind a stand-in for consensus.
//!
//! One [`Chain`] plays all the validators. It runs what is submitted through the real [`Ledger`], and
//! signs as a quorum would. Without a quorum it behaves as they do: it answers what one validator can,
//! holds transactions for later, and makes no blocks.

mod answers;
mod routes;
mod server;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep};
use tollgate_directory::{Directory, DirectorySecret};
use tollgate_ledger::{Block, Event, Executed, Ledger, Settlement};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    AccountId, Allocation, Amount, Certified, Checkpoint, DrawProof, Epoch, EpochSummary, Era,
    EraProof, Network, Params, Policy, Proof, Query, RelayId, Restart, Role, RoutedPrefix,
    Timestamp, Transaction,
};

pub use self::routes::Fate;
use crate::machine::START;

/// Between [batched](Pace::Batched) blocks while there is work, and while there is none.
const BUSY_BLOCK_TIME: Duration = Duration::from_millis(250);
const IDLE_BLOCK_TIME: Duration = Duration::from_secs(1);

/// Stands in for all the validators.
pub struct Chain {
    /// Signs for them.
    pub authority: Authority,
    /// How long each transaction takes to be answered, once it has run.
    pub latency: Mutex<Duration>,
    /// What the ledger's clock began at.
    pub start: Mutex<Timestamp>,
    pace: Pace,
    started: Instant,
    state: Mutex<State>,
    blocks: watch::Sender<()>,
    is_cut: AtomicBool,
}

/// When a [`Chain`] makes blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// Each transaction is a block. The ledger's clock moves by 1 ms for each, and otherwise only as the
    /// test [says](Chain::run_until).
    Manual,
    /// Each transaction is a block, and the ledger's clock follows Tokio's.
    Immediate,
    /// As validators do, it makes a few blocks a second, of whatever has been submitted.
    Batched,
}

/// Sees each block before anybody else does, and may change its results.
type Observer = Box<dyn FnMut(&Ledger, &[Transaction], &mut Executed) + Send>;

struct State {
    has_quorum: bool,
    ledger: Ledger,
    directory: Directory,
    /// What the directory deals by, in place of the ledger's.
    policy: Option<Arc<Policy>>,
    probers: tollgate_directory::ProberDirectory,
    /// How far the test has put the ledger's clock forward.
    skipped_ms: u64,
    mempool: Vec<(Transaction, oneshot::Sender<Proof>)>,
    log: Vec<Transaction>,
    observer: Option<Observer>,
    /// The newest checkpoint that somebody has needed a certificate for.
    tip: Option<Certified<Checkpoint>>,
    /// Those that have been certified. One validator can hand such a certificate out again.
    prefixes: Vec<RoutedPrefix>,
    draws: BTreeMap<Epoch, DrawProof>,
    settled: BTreeMap<Epoch, Arc<Settled>>,
}

struct Settled {
    /// Made when it is first asked for, since some tests pass thousands of epochs.
    summary: std::sync::OnceLock<Certified<EpochSummary>>,
    tables: Settlement,
}

impl Chain {
    /// A chain that has made no block yet. Unless its pace is manual, [run](Self::run) it.
    pub fn new(authority: Authority, pace: Pace) -> Arc<Self> {
        let mut directory = Directory::new(authority.network().clone());
        directory.unlock(&authority.certify(DirectorySecret));
        let state = Mutex::new(State {
            has_quorum: true,
            ledger: Ledger::new(authority.network()),
            directory,
            policy: None,
            probers: Default::default(),
            skipped_ms: 0,
            mempool: Vec::new(),
            log: Vec::new(),
            observer: None,
            tip: None,
            prefixes: Vec::new(),
            draws: BTreeMap::new(),
            settled: BTreeMap::new(),
        });
        Arc::new(Self {
            authority,
            latency: Mutex::default(),
            start: Mutex::new(Timestamp(START.as_millis() as u64)),
            pace,
            started: Instant::now(),
            state,
            blocks: watch::Sender::new(()),
            is_cut: false.into(),
        })
    }

    /// A running chain with these rules and balances, and an [immediate](Pace::Immediate) pace.
    pub fn start(params: Params, accounts: &[(AccountId, Amount)]) -> Arc<Self> {
        Self::start_at(Pace::Immediate, params, accounts)
    }

    /// The same at any pace.
    pub fn start_at(pace: Pace, params: Params, accounts: &[(AccountId, Amount)]) -> Arc<Self> {
        // In a genesis, an account that gets nothing is a witness.
        let funded = accounts.iter().filter(|(_, amount)| *amount > Amount::ZERO);
        let accounts = funded.map(|&(account, amount)| Allocation { account, amount });
        let chain = Self::new(Authority::new(params, accounts.collect()), pace);
        chain.make_block(&mut chain.state.lock(), None);
        if pace != Pace::Manual {
            tokio::spawn(chain.run());
        }
        chain
    }

    /// Makes the blocks that no transaction causes, for as long as anybody holds the chain.
    pub fn run(self: &Arc<Self>) -> impl Future<Output = ()> + use<> {
        let (tick, idle_time) = match self.pace {
            Pace::Batched => (BUSY_BLOCK_TIME, IDLE_BLOCK_TIME),
            _ => (Duration::from_millis(self.network().params().epoch_ms / 20), Duration::ZERO),
        };
        let weak = Arc::downgrade(self);
        async move {
            let mut idle_block_due = Instant::now();
            while let Some(chain) = weak.upgrade() {
                {
                    let state = &mut *chain.state.lock();
                    let is_busy = !state.mempool.is_empty() || state.ledger.in_grace();
                    if state.has_quorum && (is_busy || Instant::now() >= idle_block_due) {
                        chain.make_block(state, chain.beacon(state));
                        idle_block_due = Instant::now() + idle_time;
                    }
                }
                drop(chain);
                sleep(tick).await;
            }
        }
    }

    /// The network that it runs.
    pub fn network(&self) -> &Network {
        self.authority.network()
    }

    /// Reads the ledger as it is now.
    pub fn ledger<T>(&self, read: impl FnOnce(&Ledger) -> T) -> T {
        read(&self.state.lock().ledger)
    }

    /// Every transaction so far, as an observer of the log sees them.
    pub fn log(&self) -> Vec<Transaction> {
        self.state.lock().log.clone()
    }

    /// Shows each block's transactions and results to `observer` first.
    pub fn observe(
        &self,
        observer: impl FnMut(&Ledger, &[Transaction], &mut Executed) + Send + 'static,
    ) {
        self.state.lock().observer = Some(Box::new(observer));
    }

    /// Whether it makes blocks.
    pub fn has_quorum(&self) -> bool {
        self.state.lock().has_quorum
    }

    /// Takes the quorum away, or brings it back.
    pub fn set_quorum(&self, has_quorum: bool) {
        self.state.lock().has_quorum = has_quorum;
    }

    /// While it is cut off, no request reaches it. Its blocks go on.
    pub fn cut(&self, is_cut: bool) {
        self.is_cut.store(is_cut, SeqCst);
    }

    /// Begins the next era, and makes its first block.
    pub fn begin_era(&self) {
        let state = &mut *self.state.lock();
        self.authority.begin_era(state.ledger.boundary());
        state.ledger.begin_era(self.network().era());
        self.make_block(state, None);
    }

    /// Has the directory deal by this policy from the next epoch. The founders have no keys, so they cannot vote for it.
    pub fn deal_by(&self, policy: Policy) {
        self.state.lock().policy = Some(policy.into());
    }

    /// The ledger as it is now, to [restart from](Self::restart_from).
    pub fn backup(&self) -> Vec<u8> {
        let mut backup = Vec::new();
        self.ledger(Ledger::snapshot).write(&mut backup).expect("memory takes any write");
        backup
    }

    /// Begins a new log from a backup, and so loses every block since.
    pub fn restart_from(&self, backup: &[u8]) {
        let (network, member) = (self.network(), Authority::validator_key());
        let (mut ledger, handover) = Ledger::restore(network, backup).expect("it is a backup");
        // The founders have no keys, so an era first seats a member who can approve.
        let era =
            Era { members: vec![member.id()], ..self.authority.next_era(ledger.boundary()).era };
        let certificate = Some(self.authority.certify(era.clone()).signature());
        network.follow(&[EraProof { era, certificate, approvals: Vec::new() }]);
        ledger.begin_era(network.era());
        let restart = Some(Restart { handover, lost: None });
        let era = Era { restart, ..self.authority.next_era(ledger.boundary()).era };
        let approvals = vec![era.approve(network.id(), &member)];
        network.follow(&[EraProof { era, certificate: None, approvals }]);
        let state = &mut *self.state.lock();
        state.ledger = ledger.into_new_log();
        // The new committee certifies the old epochs again, except those that it has undone.
        let unsettled = network.newest_era().start.unsettled;
        state.settled.retain(|&epoch, _| epoch < unsettled);
        for settled in state.settled.values_mut() {
            let tables = settled.tables.clone();
            *settled = Arc::new(Settled { summary: Default::default(), tables });
        }
        state.tip = None;
        self.make_block(state, None);
    }

    /// Runs a transaction at once, whatever the pace.
    pub fn submit(&self, transaction: Transaction) -> Proof {
        self.block((self.pace == Pace::Manual).into(), transaction)
    }

    /// Puts the ledger's clock forward, and runs a transaction at once.
    pub fn block(&self, after_ms: u64, transaction: Transaction) -> Proof {
        let state = &mut *self.state.lock();
        let (submitter, mut proof) = oneshot::channel();
        state.skipped_ms += after_ms;
        state.mempool.push((transaction, submitter));
        self.make_block(state, None);
        proof.try_recv().expect("a block takes the whole mempool")
    }

    /// Runs the ledger, a second a block, until it says so.
    pub fn run_until(&self, is_done: impl Fn(&Checkpoint) -> bool) {
        while !self.ledger(Ledger::checkpoint).as_ref().is_some_and(&is_done) {
            let beacon = self.beacon(&self.state.lock());
            self.block(1_000, beacon.unwrap_or_else(idle));
        }
    }

    fn beacon(&self, state: &State) -> Option<Transaction> {
        Some(Transaction::Beacon(self.authority.certify(state.ledger.awaited_beacon()?)))
    }

    fn time(&self, state: &State) -> Timestamp {
        let passed =
            if self.pace == Pace::Manual { Duration::ZERO } else { self.started.elapsed() };
        self.start.lock().plus_ms(passed.as_millis() as u64 + state.skipped_ms)
    }

    /// Makes a block of the mempool, and then the validators' own transaction.
    fn make_block(&self, state: &mut State, own: Option<Transaction>) {
        let (mut transactions, submitters): (Vec<_>, Vec<_>) = state.mempool.drain(..).unzip();
        transactions.extend(own);
        let height = state.ledger.checkpoint().map_or(1, |last| last.height + 1);
        let mut executed = state.ledger.execute(&Block {
            height,
            time: self.time(state),
            drained: true,
            transactions: &Transaction::check_all(self.network(), transactions.clone()),
        });
        if let Some(observer) = &mut state.observer {
            observer(&state.ledger, &transactions, &mut executed);
        }
        state.log.append(&mut transactions);
        for (place, submitter) in submitters.into_iter().enumerate() {
            let path = executed.tree.path(place).expect("each transaction has an outcome");
            let proof = Proof::new(executed.outcomes[place].clone(), path, self.tip(state));
            submitter.send(proof).ok();
        }
        for event in executed.events {
            match event {
                Event::Drawn(draw) => drop(state.draws.insert(draw.roster.epoch, draw)),
                Event::Settled(tables) => self.settle(state, *tables),
                _ => {}
            }
        }
        self.blocks.send_replace(());
    }

    fn settle(&self, state: &mut State, tables: Settlement) {
        let now = self.time(state);
        let epoch = tables.summary.epoch;
        let is_bonded = |relay| is_bonded(&state.ledger, relay);
        let length_ms = tables.summary.end_ms.ms_since(tables.summary.start_ms);
        let roster = state.draws.get(&epoch).map(|draw| &draw.roster);
        let terms = state.ledger.governance().in_force().clone();
        state.directory.set_terms(state.policy.clone().unwrap_or(terms.policy), terms.hosting_list);
        state.directory.note_census(&tables.measurements);
        state.directory.settle(&tables.payouts, roster, length_ms, is_bonded, now);
        state.settled.insert(epoch, Arc::new(Settled { summary: Default::default(), tables }));
    }

    fn tip(&self, state: &mut State) -> Certified<Checkpoint> {
        let newest = state.ledger.checkpoint().expect("the first block precedes any request");
        state.tip.take_if(|tip| *tip.unverified() != newest);
        state.tip.get_or_insert_with(|| self.authority.certify(newest)).clone()
    }
}

/// A transaction that changes nothing.
fn idle() -> Transaction {
    Transaction::query(Query::Accounts(Vec::new()))
}

fn is_bonded(ledger: &Ledger, relay: RelayId) -> bool {
    ledger.stake(relay.key(), Role::Relay).is_some()
}
