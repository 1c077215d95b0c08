//! A large network's transactions, made up from a small one's [`Trace`].
//!
//! The trace says how much of each kind of work comes when. Who sends it is drawn here: some relays have a
//! hundred times the channels and claims of others. Every transaction is valid, so any refusal is a fault.

mod books;
mod members;
mod probes;
mod purses;
mod trace;
mod users;

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use rand::RngExt;
use rayon::prelude::*;
use tollgate_ledger::{Block, IDLE_EPOCHS, Ledger, Preload};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{Body, Checked, Epoch, Network, Params, Timestamp, Transaction, Verified};

pub use self::books::Books;
use self::members::Members;
pub use self::members::unsigned;
use self::probes::Probes;
pub use self::purses::key_of;
pub use self::trace::{Counts, Source, Trace, Work};
use self::users::{Opening, Users};

/// The time between blocks on virtual time. It is about that of validators who are 200 ms apart.
pub const BLOCK_MS: u64 = 5 * Trace::SLOT_MS;
/// Relays' last call for claims comes so long before an epoch's end.
pub const PEAK_MS: u64 = 4_500;
/// The epoch in which traffic begins. By then a sweep has found the idle channels, and a snapshot may flush them.
pub const FIRST_EPOCH: Epoch = Epoch(IDLE_EPOCHS + 2);
const DRIFTWAY_RELAYS: f64 = 40_000.0;

/// How large a network to act out.
#[derive(Clone, Debug, clap::Args)]
pub struct Scale {
    /// How many times Driftway, which has 40,000 relays, 2 million users and 2 million idle channels.
    #[arg(long, default_value_t = 5.0)]
    multiple: f64,
    /// A trace that `run --form full --trace` has written. The default is `crates/lab/traces/blackout.csv`.
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
}

/// Makes the transactions. Times are in milliseconds since the start of [`FIRST_EPOCH`].
pub struct Traffic {
    trace: Trace,
    /// How many times the trace's work comes.
    factor: f64,
    /// Work that has come and is not in a transaction yet.
    due: Counts,
    members: Members,
    users: Users,
    probes: Probes,
    /// What the transactions have signed for.
    pub books: Books,
    /// Certifies beacons. They are checked against its own key, since the ledger does not check them again.
    authority: Authority,
}

/// A transaction with no signatures.
struct Draft {
    transaction: Transaction,
    opening: Option<Opening>,
}

impl Traffic {
    pub fn new(scale: &Scale) -> anyhow::Result<Self> {
        ensure!(
            (0.001..=100.0).contains(&scale.multiple),
            "the multiple must be from 0.001 to 100"
        );
        let trace = match &scale.trace {
            None => Trace::parse(include_str!("../../traces/blackout.csv"))?,
            Some(path) => {
                let read = || Trace::parse(&std::fs::read_to_string(path)?);
                read().with_context(|| format!("cannot read {}", path.display()))?
            }
        };
        let members = Members::new((scale.multiple * DRIFTWAY_RELAYS) as usize);
        Ok(Self {
            factor: members.relays.len() as f64 / trace.source.relays as f64,
            trace,
            due: Counts::default(),
            users: Users::new(&members),
            probes: Probes::default(),
            books: Books::new(&members.relays),
            authority: Authority::default(),
            members,
        })
    }

    /// The rules of the network that was traced.
    pub fn params(&self) -> Params {
        Params::for_epoch_ms(self.trace.source.epoch_ms)
    }

    /// Puts the members and their channels into a genesis.
    pub fn fill(&self, preload: &mut Preload) {
        let params = self.params();
        self.members.fill(&params, preload);
        self.users.fill(&params, &self.members, preload);
    }

    /// Most of the memory that it holds. That never grows.
    pub fn bytes(&self) -> u64 {
        self.users.bytes() + self.members.bytes()
    }

    /// The next block's transactions, with no signatures. It includes the beacon, if that is awaited.
    pub fn block(
        &mut self,
        network: &Network,
        ledger: &Ledger,
        span: Range<u64>,
    ) -> Vec<Verified<Checked>> {
        self.probes.follow(ledger.draw().map(|draw| &**draw), &self.members);
        let drafts = self.drafts(network, span);
        let (transactions, openings): (Vec<_>, Vec<_>) =
            drafts.into_iter().map(|draft| (draft.transaction, draft.opening)).unzip();
        let check = |part| Transaction::check_vouched(network, part);
        let mut checked: Vec<_> =
            transactions.into_par_iter().chunks(64).flat_map_iter(check).collect();
        for (checked, opening) in checked.iter().zip(openings) {
            match (&checked.body, opening) {
                (Ok(Body::Pay { key, .. }), Some(Opening::Probe(duty))) => {
                    self.probes.opened(duty, (*key).into());
                }
                (Ok(Body::Pay { key, .. }), Some(Opening::User { relay, bought })) => {
                    self.users.opened(relay, (*key).into(), bought);
                }
                _ => {}
            }
        }
        if let Some(beacon) = ledger.awaited_beacon() {
            let certified = self.authority.certify(beacon);
            if let Some(chore) = ledger.draw_ahead(&certified) {
                chore.run();
            }
            let beacon = vec![Transaction::Beacon(certified)];
            checked.extend(Transaction::check_vouched(self.authority.network(), beacon));
        }
        checked
    }

    fn drafts(&mut self, network: &Network, span: Range<u64>) -> Vec<Draft> {
        let epoch = FIRST_EPOCH.plus(span.start / self.trace.source.epoch_ms);
        let Self { trace, due, members, users, probes, books, .. } = self;
        due.add(&trace.between(span), self.factor);
        let mut drafts = users.claims(due, members, books);
        // Relays ask again when an answer is late.
        let again = drafts.iter().filter(|_| users.prng.random_ratio(1, 100));
        let again = Vec::from_iter(again.map(Draft::copy));
        drafts.extend(again);
        drafts.extend(users.payments(due, members, probes, network, epoch));
        drafts.extend(users.withdrawals(due, members, network.era(), epoch));
        drafts.extend(probes.reports(due, members, books));
        drafts.extend(users.reads(due));
        drafts
    }
}

impl Draft {
    fn new(transaction: Transaction) -> Self {
        Self { transaction, opening: None }
    }

    fn copy(&self) -> Self {
        Self::new(self.transaction.clone())
    }
}

/// Runs a new ledger through empty epochs, the first of which begins at `began`, until [`FIRST_EPOCH`] takes claims.
pub fn age(ledger: &mut Ledger, began: Timestamp) {
    for height in 1.. {
        let time = began.plus_ms((height - 1) * BLOCK_MS);
        let executed = ledger.execute(&Block { height, time, drained: true, transactions: &[] });
        if executed.checkpoint.settled == FIRST_EPOCH.previous() {
            return;
        }
    }
}

/// One of `parts` nearly equal shares of what is due, for a caller that counts `parts` down to 1.
fn share(due: &Counts, work: Work, parts: usize) -> usize {
    due[work].max(0.0) as usize / parts
}
