//! Final blocks whose batches no member has any more.
//!
//! A quorum has a block's batches before it is final. If that quorum is restored from backups, a member that had
//! only the block gives it back to them, and nobody can execute it. Unless witnesses have cosigned it, nothing that
//! follows from it was ever shown to anyone. So the members *write it off*, and execute it with no batches.
//!
//! That takes a pledge from every member. One that has pledged never executes the batches, even if they turn up, so
//! no two members execute a block differently.
//!
//! A disk that was given up for lost has the batches, and no pledge. So each start asks peers what was written off.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tollgate_engine::{Block, Committee};
use tollgate_protocol::{Digest, Network, Signed, Statement, ValidatorId, codec};

use crate::context::Context;
use crate::head::notices::Notices;
use crate::recovery::machine::View;
use crate::storage::batches::BatchStore;
use crate::storage::disk::Disk;
use crate::sync::peers::Peers;
use crate::timers;
use crate::wire::batch::Entry;
use crate::wire::message::{CHUNK_BYTES, Fetch};

pub const FILE: &str = "committee/write-offs";
/// Far longer than a batch takes to arrive. Asking too soon costs only the messages.
const ASK_EVERY: Duration = Duration::from_secs(1);
const CONNECTION_POLL: Duration = Duration::from_millis(20);

pub struct WriteOffs {
    context: Arc<Context>,
    peers: Arc<Peers>,
    store: Arc<BatchStore>,
    pledges: Mutex<Pledges>,
    /// The name, height and batches of the last block that the executor had to wait for.
    awaited: Mutex<Option<(Digest, u64, Vec<Entry>)>>,
    /// What peers had when this validator started, and when it stops waiting for that.
    peers_pledges: OnceCell<Pledges>,
    asking_ends: OnceLock<Duration>,
}

/// Genuine pledges, by block and signer.
#[derive(Clone, Default)]
pub struct Pledges(BTreeMap<(Digest, ValidatorId), Signed<Pledge>>);

/// A member's word that it executes the block of this [name](name_of) with no batches, or not at all.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
struct Pledge(Digest);

/// What a member says of one block.
#[derive(Default, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
struct Report {
    /// The batches that it waits for, and would give up.
    missing: Vec<Digest>,
    pledges: Vec<Signed<Pledge>>,
}

impl Statement for Pledge {
    const DOMAIN: &'static str = "tollgate/write-off/1";
}

fn name_of(network: &Network, block: &Block) -> Digest {
    Digest::of("tollgate/lost-block/1", &(network.log(), block.height, &block.payload[..]))
}

/// What stands for a block that was written off in the hash chain, so that witnesses tell it from the whole one.
pub fn in_chain(block: Digest) -> Digest {
    Digest::of("tollgate/written-off/1", &block)
}

impl Pledges {
    /// Those on a disk. It blocks.
    pub fn load(network: &Network, disk: &dyn Disk) -> Self {
        let mut pledges = Self::default();
        pledges.add_encoded(network, &disk.load(FILE).unwrap_or_default());
        pledges
    }

    /// Whether the committee that ordered a block has written it off.
    pub fn write_off(&self, network: &Network, block: &Block, committee: &Committee) -> bool {
        let name = name_of(network, block);
        committee.members().iter().all(|&member| self.0.contains_key(&(name, member)))
    }

    /// Adds those of a block that witnesses have given back.
    pub fn add_returned(&mut self, network: &Network, block: &Block, notices: &Notices) {
        for pledge in notices.returned(name_of(network, block)) {
            self.add(network, &pledge);
        }
    }

    fn encode(&self) -> Vec<u8> {
        codec::encode(&Vec::from_iter(self.0.values()))
    }

    fn add_encoded(&mut self, network: &Network, bytes: &[u8]) {
        for pledge in codec::decode::<Vec<_>>(bytes, bytes.len()).unwrap_or_default() {
            self.add(network, &pledge);
        }
    }

    fn add(&mut self, network: &Network, signed: &Signed<Pledge>) {
        if let Ok(Pledge(name)) = signed.verify(network.id()) {
            self.0.insert((*name, signed.signer()), signed.clone());
        }
    }
}

impl WriteOffs {
    /// It blocks.
    pub fn open(context: Arc<Context>, peers: Arc<Peers>, store: Arc<BatchStore>) -> Arc<Self> {
        let pledges = Mutex::new(Pledges::load(&context.network, &*context.disk));
        Arc::new(Self {
            context,
            peers,
            store,
            pledges,
            awaited: Mutex::default(),
            peers_pledges: OnceCell::new(),
            asking_ends: OnceLock::new(),
        })
    }

    /// What comes of gathering the next block's batches, unless the block is written off.
    pub async fn unless_lost<T>(
        &self,
        block: &Block,
        batches: &[Entry],
        gather: impl Future<Output = T>,
    ) -> Option<T> {
        let Context { network, host, me, .. } = &*self.context;
        let name = name_of(network, block);
        if !batches.is_empty() && self.may_have_write_offs() {
            let mut heard = self.peers_pledges.get_or_init(|| self.ask_for_all()).await.clone();
            heard.add_returned(network, block, &self.context.notices.lock());
            if heard.write_off(network, block, &self.context.committee()) {
                self.keep(name, &Vec::from_iter(heard.0.values().cloned())).await;
            }
        }
        if !self.pledges.lock().0.contains_key(&(name, *me)) {
            tokio::select! {
                biased;
                gathered = gather => return Some(gathered),
                () = self.until_lost(name, block, batches) => {}
            }
            self.keep(name, &[Signed::new(network.id(), &self.context.key, Pledge(name))]).await;
        }
        while !self.is_written_off(block) {
            host.sleep(ASK_EVERY / 4).await;
            self.ask_members(name).await;
        }
        for pledge in self.pledges_of(name) {
            self.context.notices.lock().send(name, &pledge);
        }
        tracing::warn!(
            height = block.height,
            "no member has this block's transactions, and none was confirmed, so it is executed without them"
        );
        None
    }

    /// Answers [`Fetch::WriteOff`].
    pub fn serve(&self, name: Digest) -> Vec<u8> {
        codec::encode(&Report { missing: self.missing(name), pledges: self.pledges_of(name) })
    }

    /// Answers [`Fetch::Pledges`].
    pub fn serve_all(&self) -> Vec<u8> {
        self.pledges.lock().encode()
    }

    fn may_have_write_offs(&self) -> bool {
        self.context.chain.read(|chain| !chain.tip().witnesses.is_empty())
    }

    /// The pledges that `f + 1` members have, or those who answer in time. Going on without them is safe: whoever
    /// executes a written-off block whole is contradicted by the witnesses, and shows nothing of it.
    async fn ask_for_all(&self) -> Pledges {
        let context = &self.context;
        let ends = *self.asking_ends.get_or_init(|| context.now() + timers::PEER_ANSWER);
        context.recovery.lock().inflow.pause_replay_until(ends);
        let ask = async |member| {
            while !context.engine.status().reachable.contains(&member) {
                context.host.sleep(CONNECTION_POLL).await;
            }
            self.peers.ask(member, Fetch::Pledges).await
        };
        let committee = context.committee();
        let others = committee.members().iter().copied().filter(|member| *member != context.me);
        let mut asked: FuturesUnordered<_> = others.map(ask).collect();
        let mut answers = Vec::new();
        while answers.len() <= committee.max_faults()
            && let Some(Some(answer)) =
                context.host.within(ends.saturating_sub(context.now()), asked.next()).await
        {
            answers.extend(answer.filter(|answer| answer.len() <= CHUNK_BYTES));
        }
        // If every disk is old, the pledges come with the witnesses' first copies.
        let stored = context.engine.status().finalized;
        while context.now() < ends && self.may_be_behind_witnesses(stored) {
            context.host.sleep(CONNECTION_POLL).await;
        }
        context.recovery.lock().inflow.pause_replay_until(context.now());
        let network = context.network.clone();
        let check = move || {
            let mut heard = Pledges::default();
            answers.iter().for_each(|answer| heard.add_encoded(&network, answer));
            heard
        };
        context.host.compute(check).await
    }

    /// Whether the log stands at this height, and witnesses may know that it went on.
    fn may_be_behind_witnesses(&self, height: u64) -> bool {
        self.context.recover(|recovery, View { engine, chain, .. }| {
            let may_know_more =
                !recovery.has_heard_appointed(chain) || recovery.known_height() > height;
            !engine.has_rejoined && engine.finalized <= height && may_know_more
        })
    }

    fn pledges_of(&self, name: Digest) -> Vec<Signed<Pledge>> {
        let mut pledges = Vec::from_iter(self.pledges.lock().0.values().cloned());
        pledges.retain(|pledge| *pledge.unverified() == Pledge(name));
        pledges
    }

    fn is_written_off(&self, block: &Block) -> bool {
        self.pledges.lock().write_off(&self.context.network, block, &self.context.committee())
    }

    /// Waits until every member would give up the same batch, or has given up the block.
    async fn until_lost(&self, name: Digest, block: &Block, batches: &[Entry]) {
        let context = &self.context;
        *self.awaited.lock() = Some((name, block.height, batches.to_vec()));
        loop {
            context.host.sleep(ASK_EVERY).await;
            let reports = self.ask_members(name).await;
            let is_lost = |batch: &Digest| {
                reports.iter().all(|(member, missing)| {
                    missing.contains(batch) || self.pledges.lock().0.contains_key(&(name, *member))
                })
            };
            if self.is_written_off(block) || self.missing(name).iter().any(is_lost) {
                return;
            }
        }
    }

    /// The batches that this validator lacks of the block that it waits for, if that was never cosigned.
    fn missing(&self, name: Digest) -> Vec<Digest> {
        let Some((awaited, height, batches)) = self.awaited.lock().clone() else {
            return Vec::new();
        };
        if awaited != name || height <= self.context.tip().height || !self.is_unconfirmed(height) {
            return Vec::new();
        }
        let digests = batches.iter().map(|entry| entry.digest);
        digests.filter(|&digest| self.store.get(digest).is_none()).collect()
    }

    /// A member that has run all along takes no testimony. Those that were restored do, and must pledge too.
    fn is_unconfirmed(&self, height: u64) -> bool {
        self.context.recover(|recovery, View { engine, chain, .. }| {
            let witnesses = &chain.tip().witnesses;
            let is_unknown_to_witnesses =
                recovery.has_heard_appointed(chain) && recovery.known_height() < height;
            !witnesses.is_empty() && (engine.has_rejoined || is_unknown_to_witnesses)
        })
    }

    /// Takes the other members' pledges, and returns what each says that it lacks.
    async fn ask_members(&self, name: Digest) -> Vec<(ValidatorId, Vec<Digest>)> {
        let committee = self.context.committee();
        let returned = self.context.notices.lock().returned(name);
        self.keep(name, &returned).await;
        let mut others = committee.members().to_vec();
        others.retain(|member| *member != self.context.me);
        let ask = async |member| {
            let answer = self.peers.ask(member, Fetch::WriteOff(name)).await?;
            codec::decode::<Report>(&answer, answer.len()).ok()
        };
        let reports = join_all(others.iter().copied().map(ask)).await;
        let mut lacking = Vec::new();
        for (member, report) in others.into_iter().zip(reports) {
            let Report { missing, mut pledges } = report.unwrap_or_default();
            pledges.retain(|pledge| committee.contains(pledge.signer()));
            pledges.truncate(committee.members().len());
            self.keep(name, &pledges).await;
            lacking.push((member, missing));
        }
        lacking
    }

    /// Takes those of these pledges that are new, genuine and of this block. None counts until it is on disk.
    async fn keep(&self, name: Digest, offered: &[Signed<Pledge>]) {
        let mut pledges = self.pledges.lock().clone();
        let known = pledges.0.len();
        for pledge in offered {
            if *pledge.unverified() == Pledge(name)
                && !pledges.0.contains_key(&(name, pledge.signer()))
            {
                pledges.add(&self.context.network, pledge);
            }
        }
        if pledges.0.len() > known {
            let bytes = pledges.encode();
            let disk = self.context.disk.clone();
            self.context.host.compute(move || disk.write(FILE, &bytes)).await;
            *self.pledges.lock() = pledges;
        }
    }
}
