//! A small application for the engine's tests: it hashes every block into a chain, and certifies
//! each link. Like the real one it lives in memory, and goes on from snapshots.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_engine::{
    Application, Block, Engine, EngineState, Founding, Host, Log, Stop, Subject, Watch,
};
use tollgate_protocol::{
    Certified, Digest, Era, Genesis, Network, Params, RoutedPrefix, SecretKey, Statement,
    Timestamp, ValidatorId, codec,
};

const SNAPSHOT_EVERY: u64 = 40;
/// The evidence for which every validator signs anything.
pub const PAID: &[u8] = b"paid";
/// The same, and whoever is asked notes that as a question about height `u64::MAX`.
pub const PAID_AND_NOTED: &[u8] = b"paid, and noted";
/// Evidence that takes for ever to look up. With a byte `n` after it, it is noted as link `1_000 + n`.
pub const ON_DISK: &[u8] = b"on disk";

/// The state after one block.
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
pub struct Link {
    pub height: u64,
    pub time: Timestamp,
    pub digest: Digest,
}

impl Statement for Link {
    const DOMAIN: &'static str = "tollgate/test-link/1";
}

#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub enum Order {
    Note(Vec<u8>),
    /// Counts only if its serial is the highest yet.
    Nominate {
        serial: u64,
        validators: Vec<ValidatorId>,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    pub engine_state: EngineState,
    link: Link,
    nominees: (u64, Vec<ValidatorId>),
}

/// What is seen from outside, across every validator and every restart.
pub struct World {
    pub network: Network,
    pub founding: Founding,
    pub record: Mutex<Record>,
    /// Certify one block in so many. Signatures are most of a simulation's cost.
    pub certify_every: u64,
}

#[derive(Default)]
pub struct Record {
    /// Orders that are not final yet. Every leader sees them.
    pub waiting: BTreeSet<Order>,
    pub links: BTreeMap<u64, Link>,
    pub proposers: BTreeMap<u64, ValidatorId>,
    engine_states: BTreeMap<u64, Digest>,
    /// Stands in for fetching a certified snapshot from a peer.
    newest: Option<Snapshot>,
    pub jumps: usize,
    /// Every leader panics with this, as if it had met a bug.
    pub bug: Option<&'static str>,
}

/// One validator's application, for one life.
pub struct Chain {
    world: Arc<World>,
    executed: Watch<BTreeMap<u64, Link>>,
    /// The highest link that it holds a certificate for.
    pub certified: Watch<u64>,
    /// The heights of the links that it was asked to endorse.
    pub asked: Mutex<BTreeSet<u64>>,
    /// Whether it would sit, if nominated.
    pub is_ready: Watch<bool>,
}

pub fn identities(count: usize) -> Vec<SecretKey> {
    (0..count).map(|index| SecretKey::from_seed([index as u8 + 1; 32])).collect()
}

impl World {
    pub fn new(founding: Founding, certify_every: u64) -> Arc<Self> {
        let genesis = Genesis {
            name: "test".into(),
            key: founding.key(),
            mint: founding.mint(),
            params: Params::for_epoch_ms(60_000),
            validators: founding.validators(),
            accounts: Vec::new(),
            snapshot: None,
            predecessors: Vec::new(),
            policy: Default::default(),
            version: tollgate_protocol::Version::NEWEST,
        };
        let network = Network::new(genesis).expect("the genesis makes sense");
        Arc::new(Self { network, founding, record: Mutex::default(), certify_every })
    }

    /// The highest block that anyone has executed.
    pub fn height(&self) -> u64 {
        self.record.lock().links.keys().next_back().copied().unwrap_or_default()
    }
}

impl Chain {
    pub fn new(world: &Arc<World>) -> Arc<Self> {
        Arc::new(Self {
            world: world.clone(),
            executed: Watch::default(),
            certified: Watch::default(),
            asked: Mutex::default(),
            is_ready: Watch::new(true),
        })
    }

    /// Executes the log until the engine stops. It panics if it ever differs from another validator.
    pub async fn run(
        self: Arc<Self>,
        host: Arc<dyn Host>,
        (engine, mut log): (Engine, Log),
        resume: Option<Snapshot>,
        mut save: impl FnMut(Snapshot),
    ) -> Stop {
        let mut state = resume.unwrap_or_else(|| Snapshot {
            engine_state: log.engine_state(),
            link: Link { height: 0, time: Timestamp(0), digest: Digest::ZERO },
            nominees: (0, self.world.founding.validators()),
        });
        loop {
            let block = match host.within(Duration::from_millis(500), log.next()).await {
                Some(Ok(block)) => block,
                Some(Err(stop)) => return stop,
                None => {
                    let mut record = self.world.record.lock();
                    if engine.status().needs_snapshot
                        && let Some(newest) = record.newest.clone()
                        && newest.link.height > state.link.height
                    {
                        save(newest.clone());
                        assert!(log.jump(newest.engine_state.clone()));
                        (state, record.jumps) = (newest, record.jumps + 1);
                    }
                    continue;
                }
            };
            self.execute(&mut state, &block);
            log.acknowledge(&state.nominees.1, false);
            if block.height % SNAPSHOT_EVERY == 0 {
                state.engine_state = log.engine_state();
                self.publish(&state);
                save(state.clone());
                engine.prune(block.height - SNAPSHOT_EVERY);
            }
            if block.height % self.world.certify_every == 0 {
                host.spawn(Box::pin(self.clone().certify(
                    host.clone(),
                    engine.clone(),
                    state.link,
                )));
            }
        }
    }

    fn execute(&self, state: &mut Snapshot, block: &Block) {
        assert_eq!(block.height, state.link.height + 1, "a block was skipped or repeated");
        assert!(block.time >= state.link.time, "the log's clock went back");
        let content = (state.link.digest, block.time, block.proposer, &block.payload[..]);
        let digest = Digest::of("tollgate/test-link/1", &content);
        let link = Link { height: block.height, time: block.time, digest };
        state.link = link;
        let mut record = self.world.record.lock();
        assert_eq!(*record.links.entry(link.height).or_insert(link), link, "the log forked");
        record.proposers.insert(block.height, block.proposer);
        for order in orders(block) {
            record.waiting.remove(&order);
            if let Order::Nominate { serial, validators } = order {
                state.nominees = state.nominees.clone().max((serial, validators));
            }
        }
        self.executed.update(|executed| executed.insert(link.height, link));
    }

    fn publish(&self, state: &Snapshot) {
        let height = state.link.height;
        let encoded = codec::encode(&state.engine_state);
        assert_eq!(codec::decode_stored(&encoded), Ok(state.engine_state.clone()));
        let digest = Digest::of("engine_state", &encoded);
        let mut record = self.world.record.lock();
        assert_eq!(
            *record.engine_states.entry(height).or_insert(digest),
            digest,
            "engine_states differ"
        );
        if record.newest.as_ref().is_none_or(|newest| newest.link.height < height) {
            record.newest = Some(state.clone());
        }
    }

    async fn certify(self: Arc<Self>, host: Arc<dyn Host>, engine: Engine, link: Link) {
        let signed: Option<Certified<Link>> =
            host.within(Duration::from_secs(10), engine.sign(link)).await;
        if let Some(certified) = signed {
            let network = &self.world.network;
            assert_eq!(certified.verify_in_own_era(network), Ok(&link));
            let next = network.era_at(certified.era().next());
            assert!(
                next.is_none_or(|next| link.height <= next.start.height),
                "a retired key signed"
            );
            self.certified.update(|highest| *highest = link.height.max(*highest));
        }
    }
}

#[async_trait]
impl Application for Chain {
    fn propose(&self, ancestors: &[Block]) -> Bytes {
        let proposed: BTreeSet<Order> = ancestors.iter().flat_map(orders).collect();
        let record = self.world.record.lock();
        if let Some(bug) = record.bug {
            panic!("{bug}");
        }
        let fresh: Vec<_> = record.waiting.difference(&proposed).take(1).collect();
        if fresh.is_empty() { Bytes::new() } else { codec::encode(&fresh).into() }
    }

    async fn verify(&self, _: &Block) -> bool {
        true
    }

    async fn endorse(&self, subject: &Subject, evidence: &[u8]) -> bool {
        match subject.statement::<Link>(self.world.network.id()) {
            Some(link) => {
                self.asked.lock().insert(link.height);
                self.executed.find(|all| all.get(&link.height).copied()).await == link
            }
            None if evidence.starts_with(ON_DISK) => {
                self.asked.lock().insert(1_000 + u64::from(evidence[ON_DISK.len()]));
                std::future::pending().await
            }
            None if evidence == PAID_AND_NOTED => {
                self.asked.lock().insert(u64::MAX);
                true
            }
            None => evidence == PAID,
        }
    }

    fn is_confidential(&self, subject: &Subject) -> bool {
        subject.statement::<RoutedPrefix>(self.world.network.id()).is_some()
    }

    fn is_on_request(&self, subject: &Subject) -> bool {
        self.is_confidential(subject)
    }

    fn is_ready_to_join(&self) -> bool {
        self.is_ready.get()
    }

    async fn complete_era(&self, draft: Era) -> Era {
        draft
    }
}

fn orders(block: &Block) -> Vec<Order> {
    codec::decode(&block.payload, block.payload.len()).unwrap_or_default()
}
