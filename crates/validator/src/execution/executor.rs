//! Runs final blocks through the ledger, one at a time, and hands out what follows from each.
//!
//! A block goes through three stages. It is [prepared](Prepared) while others may still read the ledger. It is applied
//! under the ledger's lock, on the [ledger's own threads](Priority::Ledger). Its senders are then charged and its
//! memory is freed on another thread, beside the next block.
//!
//! Nothing here waits for a signature or a file of its own making. The log is durable, so whatever
//! a crash interrupts is done again when the blocks since the last snapshot are replayed.

use std::borrow::Borrow;
use std::iter::repeat_n;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::Semaphore;
use tollgate_engine::{Block, EngineState, Log, Priority, Stop};
use tollgate_ledger::{Event, Executed, Ledger, LookupResults, Membership};
use tollgate_protocol::{
    Amount, Body, Checked, Checkpoint, Digest, Epoch, Genesis, Head, RelayId, Role, Timestamp,
    ValidatorId, ValidatorList, Verified, Version, parallel,
};

use crate::admission::grace::Grace;
use crate::admission::service::Admission;
use crate::context::{Context, Progress};
use crate::execution::beacon::Draws;
use crate::execution::bonds::Bonds;
use crate::execution::era;
use crate::execution::prepared::{Prepared, in_order};
use crate::execution::uncertified::Uncertified;
use crate::execution::write_off::{self, WriteOffs};
use crate::head::appointment::HeadState;
use crate::head::chain::LedgerTip;
use crate::head::service::Heads;
use crate::mempool::checking::Transactions;
use crate::mempool::dissemination::Mempool;
use crate::signing::checkpoints::Certifier;
use crate::signing::mint::Mint;
use crate::storage::reads::BlockReads;
use crate::storage::snapshot::{Loaded, Manifest, Position};
use crate::sync::epochs::Archive;
use crate::sync::idle::IdleStore;
use crate::sync::nullifiers::NullifierStore;
use crate::sync::snapshots::{self, Snapshots};
use crate::timers;
use crate::wire::batch::Payload;
use crate::wire::grace::{After, EpochEnd};

const WATCH_EVERY: Duration = Duration::from_millis(300);
/// Replaying a block takes a sync or two, so this many take longer than fetching a small snapshot.
const LONG_LOG: u64 = 32;
/// All that a silent peer can add to that replay.
const SHORTCUT_WITHIN: Duration = Duration::from_secs(2);
/// How many blocks' [`BlockReads`] may wait for the disk before the next block does.
const MAX_UNSAVED_READS: usize = 8;

/// The parts that final blocks feed.
pub struct Executor {
    pub context: Arc<Context>,
    pub mempool: Arc<Mempool>,
    pub admission: Arc<Admission>,
    pub grace: Arc<Grace>,
    pub certifier: Arc<Certifier>,
    pub archive: Arc<Archive>,
    pub nullifiers: Arc<NullifierStore>,
    pub idle: Arc<IdleStore>,
    pub snapshots: Arc<Snapshots>,
    pub draws: Arc<Draws>,
    pub write_offs: Arc<WriteOffs>,
    pub heads: Arc<Heads>,
    pub mint: Arc<Mint>,
    /// Whether the ledger is a placeholder, which the log does not follow.
    pub awaits_snapshot: bool,
}

/// An executor and its place in the log.
struct Cursor<'a> {
    executor: &'a Executor,
    log: Log,
    /// The weight of the batches executed since the last snapshot.
    unsaved_bytes: u64,
    /// Held by the one chore that runs beside the log.
    beside: Arc<Semaphore>,
    unsaved_reads: Arc<Semaphore>,
    /// Held while a block's senders are being charged.
    charging: Arc<Semaphore>,
}

/// What is known of a final block before it is executed.
struct Foreseen {
    /// Its link in the hash chain.
    digest: Digest,
    state: HeadState,
    /// It lacks only the root of an epoch that the block settles.
    head: Head,
}

/// Where a ledger is, even before its first block.
pub fn tip_of(ledger: &Ledger) -> Checkpoint {
    ledger.checkpoint().unwrap_or(Checkpoint {
        height: 0,
        time: Timestamp(0),
        epoch: Epoch(0),
        epoch_ends: Timestamp(0),
        settled: None,
        outcomes: Digest::ZERO,
        version: ledger.version(),
        upgrade_at: None,
    })
}

/// What a head says of a ledger.
pub fn head_of(ledger: &Ledger) -> LedgerTip {
    let tip = tip_of(ledger);
    (tip.time, tip.settled.zip(ledger.roots().last().copied()))
}

/// Relays announce their addresses to whoever is listed, so nominees are not.
pub fn list_of(ledger: &Ledger, engine_state: &EngineState) -> ValidatorList {
    let committee = engine_state.committee();
    let mut members = ledger.validators();
    members.retain(|candidate| committee.contains(candidate.id));
    ValidatorList {
        epoch: tip_of(ledger).epoch,
        height: engine_state.term_start(),
        members: committee.members().to_vec(),
        endpoints: members.into_iter().filter_map(|member| member.endpoint).collect(),
    }
}

/// Runs the block that follows `before` through the ledger.
pub fn apply(
    ledger: &mut Ledger,
    before: &EngineState,
    block: &Block,
    payload: &Payload,
    transactions: &[impl Borrow<Verified<Checked>>],
    lookup_results: LookupResults,
) -> Executed {
    if before.next_block_era() != ledger.era() {
        ledger.begin_era(before.next_block_era());
    }
    let members = before.committee().members();
    ledger.follow_committee(members, before.incoming());
    if let Some(version) = payload.signal {
        ledger.signal(block.proposer, version);
    }
    let drained = is_drained(ledger, before, payload);
    ledger.note(before.last_block());
    let block =
        tollgate_ledger::Block { height: block.height, time: block.time, drained, transactions };
    let executed = ledger.execute_with(&block, lookup_results);
    if ledger.version() >= Version::FOURTH {
        payload.batches.iter().for_each(|entry| ledger.note(entry.digest));
    }
    executed
}

/// Whether the block that follows `before` has a quorum's signatures for the end of the grace, and meets their conditions.
fn is_drained(ledger: &Ledger, before: &EngineState, payload: &Payload) -> bool {
    let is_ancestor = |block| block == before.last_block() || ledger.has_noted(block);
    let is_logged = |&batch: &Digest| {
        payload.batches.iter().any(|entry| entry.digest == batch) || ledger.has_noted(batch)
    };
    let is_met = |after: &After| {
        after.block().is_none_or(is_ancestor) && after.batches().iter().all(is_logged)
    };
    ledger.closing().is_some_and(|closing| {
        EpochEnd::from(closing).is_drained(&payload.drained, before.committee(), is_met)
    })
}

/// Whether the era is over after the block that follows `before`, which has been executed.
pub fn wants_new_keys(
    genesis: &Genesis,
    ledger: &Ledger,
    before: &EngineState,
    head: &HeadState,
) -> bool {
    let era = before.era();
    era.number == ledger.era()
        && era::is_over(genesis, era, tip_of(ledger).epoch, head.appointed.as_ref())
}

impl Executor {
    /// Executes the log until the engine stops.
    pub async fn run(self, log: Log, uncertified: Vec<Uncertified>) -> Stop {
        let beside = Arc::new(Semaphore::new(1));
        let unsaved_reads = Arc::new(Semaphore::new(MAX_UNSAVED_READS));
        let charging = Arc::new(Semaphore::new(1));
        Cursor { executor: &self, log, beside, unsaved_reads, charging, unsaved_bytes: 0 }
            .run(uncertified)
            .await
    }
}

impl Cursor<'_> {
    async fn run(mut self, uncertified: Vec<Uncertified>) -> Stop {
        let executor = self.executor;
        self.resume().await;
        for settled in uncertified {
            let (settlement, draw) = settled.into_parts();
            executor.archive.add(settlement, draw);
        }
        if let Some((manifest, loaded)) = self.shortcut().await {
            self.jump(manifest, loaded).await;
        }
        // It outlives the blocks that come meanwhile, or a liar could put it off by sending a few.
        let mut rescuing = Box::pin(rescue(executor));
        loop {
            executor.context.require(executor.context.tip().version).await;
            executor.context.is_executing.store(false, Relaxed);
            let next = async {
                let block = self.log.next().await?;
                let began = executor.context.now();
                let (digest, payload, batches) = gather(executor, &block, self.log.digest()).await;
                let gathering = executor.context.now() - began;
                let foreseen = self.foresee(&block, digest, &payload).await;
                let prepared = Prepared::of(executor, &batches).await;
                let preparing = executor.context.now() - began - gathering;
                tracing::trace!(block.height, bytes = payload.size(), ?gathering, ?preparing);
                Ok((block, foreseen, payload, batches, prepared))
            };
            tokio::select! {
                biased;
                next = next => match next {
                    Ok((block, foreseen, payload, batches, prepared)) => {
                        // The log has got there first, and will write that snapshot itself.
                        if executor.snapshots.fetching().is_some_and(|height| height <= block.height) {
                            rescuing = Box::pin(rescue(executor));
                        }
                        self.execute(block, foreseen, payload, batches, prepared).await;
                    }
                    Err(stop) => return stop,
                },
                (manifest, loaded) = &mut rescuing => {
                    self.jump(manifest, loaded).await;
                    rescuing = Box::pin(rescue(executor));
                }
            }
        }
    }

    /// A peer's snapshot for a validator that has none, even though the whole log is still to be had.
    async fn shortcut(&mut self) -> Option<(Manifest, Loaded)> {
        let Executor { context, snapshots, .. } = self.executor;
        if self.executor.awaits_snapshot {
            return Some(rescue(self.executor).await);
        }
        if context.tip().height > 0 {
            return None;
        }
        tokio::select! {
            biased;
            first = self.log.next() => first.ok()?,
            fetched = rescue(self.executor) => return Some(fetched),
        };
        if context.engine.status().finalized <= LONG_LOG {
            return None;
        }
        context.host.within(SHORTCUT_WITHIN, snapshots.fetch(1)).await?
    }

    async fn execute(
        &mut self,
        block: Block,
        foreseen: Foreseen,
        payload: Payload,
        batches: Vec<Transactions>,
        Prepared { hints, nullifiers, idle_channels }: Prepared,
    ) {
        let Executor { context, mempool, admission, certifier, snapshots, .. } = self.executor;
        let before = context.tip();
        let height = block.height;
        let digest = foreseen.digest;
        let proposer = block.proposer;
        let engine_state = self.log.engine_state();
        let flushed = self.executor.nullifiers.flushed();
        let indexed = self.executor.idle.flushed();
        log_grace(context, &before, &block, &payload);
        context.metrics.count_receipts(in_order(&batches));
        self.executor.mint.expect(height, in_order(&batches));
        let idle = self.beside.clone().try_acquire_owned().ok();
        let is_idle = idle.is_some();
        let bonds = context.bonds.clone();
        let mut ledger = context.ledger.clone().write_owned().await;
        let began = context.now();
        // After a stall, the block that begins a grace may hold nearly all of its claims.
        let is_in_grace = ledger.in_grace() || block.time >= before.epoch_ends;
        let execute = move || {
            ledger.provide(idle_channels);
            ledger.hint(hints);
            let transactions = Vec::from_iter(in_order(&batches));
            let executed =
                apply(&mut ledger, &engine_state, &block, &payload, &transactions, nullifiers);
            bonds.update(&executed.bonds);
            ledger.drop_nullifiers(flushed);
            ledger.drop_idle_channels(indexed);
            let claimants = is_in_grace.then(|| bonded_claimants(&bonds, &transactions, &executed));
            let chore = is_idle.then(|| ledger.next_chore()).flatten();
            (executed, ledger.downgrade(), payload, batches, claimants, chore)
        };
        let (executed, ledger, payload, batches, claimants, chore) =
            context.host.compute_at(Priority::Ledger, execute).await;
        let Executed { outcomes, paid, tree, checkpoint, events, found, woken, .. } = executed;
        let applying = context.now() - began;
        context.metrics.executed(&ledger, &checkpoint, outcomes.len(), applying);

        self.extend_chain(foreseen, &ledger);
        let digests = outcomes.iter().map(|outcome| outcome.transaction);
        admission.refund(digests.clone().zip(paid.iter().copied()));
        let replies = admission.claim(digests);
        certifier.certify(&before, checkpoint, outcomes, tree, replies);
        let arrivals = payload.batches.iter().zip(&batches);
        let arrivals = arrivals
            .flat_map(|(entry, batch)| repeat_n(mempool.arrived(entry.digest), batch.len()));
        let claimants = claimants.into_iter().flatten().zip(arrivals);
        let claimants =
            Vec::from_iter(claimants.filter_map(|(relay, arrived)| Some((relay?, arrived))));
        let lost = mempool.executed(height, proposer, &payload.batches);
        drop(admission.claim(lost.into_iter()));
        for event in events {
            self.act_on(event, &ledger, context.now() - began);
        }
        let engine_state = self.log.engine_state();
        let wants_new_keys = context.chain.read(|chain| {
            wants_new_keys(context.network.genesis(), &ledger, &engine_state, chain.state())
        });
        self.log.acknowledge(&ledger.nominees(wants_new_keys), wants_new_keys);
        let begins_era = engine_state.era().number != ledger.era();
        if begins_era {
            tracing::info!(era = %ledger.era(), height, "a new era has begun");
        }
        self.publish(&ledger, Some(proposer));
        if let Some(chore) = chore {
            context.host.spawn_at(
                Priority::Checks,
                Box::new(move || {
                    chore.run();
                    drop(idle);
                }),
            );
        }
        log_upgrade(context, &before, &checkpoint);
        admission.backlog(|backlog| backlog.served(&claimants, context.now()));
        self.save_reads(height, digest, BlockReads { nullifiers: found, channels: woken }).await;
        self.charge(paid, checkpoint.time, batches).await;
        tracing::trace!(height, ?applying, after = ?(context.now() - began - applying));

        self.unsaved_bytes += payload.size() as u64;
        // A retired key is not enough for a peer to take a snapshot.
        if begins_era
            || snapshots::is_due(
                context.network.params(),
                &before,
                &checkpoint,
                self.unsaved_bytes,
                &ledger,
            )
        {
            self.unsaved_bytes = 0;
            let engine_state = self.log.engine_state();
            let draw = self.executor.draws.current();
            let head_state = context.chain.read(|chain| chain.state().clone());
            snapshots.take(
                Position { engine_state, head_state, draw, ledger: ledger.snapshot() },
                checkpoint.settled,
            );
        }
    }

    /// Charges a block's senders, after those of the block before. Freeing its batches takes about as long.
    async fn charge(&self, paid: Vec<Amount>, time: Timestamp, batches: Vec<Transactions>) {
        if batches.is_empty() {
            return;
        }
        let turn = self.charging.clone().acquire_owned().await;
        let context = &self.executor.context;
        let charges = self.executor.admission.charges.clone();
        let network = context.network.clone();
        let bonds = context.bonds.clone();
        context.host.spawn_blocking(Box::new(move || {
            charges.settle(network.params(), &bonds, in_order(&batches).zip(paid), time);
            drop((turn, batches));
        }));
    }

    async fn save_reads(&self, height: u64, block: Digest, reads: BlockReads) {
        if reads.is_empty() {
            return;
        }
        let turn = self.unsaved_reads.clone().acquire_owned().await;
        let context = &self.executor.context;
        let host = context.host.clone();
        let disk = context.disk.clone();
        context.spawn(async move {
            host.compute(move || reads.save(&*disk, height, block)).await;
            drop(turn);
        });
    }

    /// Has a block's head certified and cosigned while the block is executed.
    async fn foresee(&self, block: &Block, digest: Digest, payload: &Payload) -> Foreseen {
        let Executor { context, heads, .. } = self.executor;
        let ledger = &*context.ledger.read().await;
        let before = self.log.engine_state();
        let mut state = context.chain.read(|chain| chain.state().clone());
        let named = payload.witnesses.clone().map(|named| (block.proposer, named));
        state.advance(digest, named, before.committee());
        let (time, settled) = ledger.foresee(block.time, is_drained(ledger, &before, payload));
        let root = ledger.roots().last().copied().unwrap_or(Digest::ZERO);
        let head = state.head((time, settled.map(|epoch| (epoch, root))));
        heads.finalized(digest, head.clone(), payload);
        Foreseen { digest, state, head }
    }

    /// This comes before all else that follows from a block, which must wait for the block's cosignatures.
    fn extend_chain(&self, Foreseen { digest, state, head }: Foreseen, ledger: &Ledger) {
        let Executor { context, heads, .. } = self.executor;
        let before = context.chain.read(|chain| chain.tip().clone());
        if let Some(appointed) = state.appointed.as_ref().filter(|new| **new != before.witnesses) {
            tracing::info!(count = appointed.iter().len(), "witnesses are appointed");
        }
        context.chain.update(|chain| chain.push(digest, state, head_of(ledger), context.now()));
        heads.executed(&before, &head);
    }

    fn act_on(&self, event: Event, ledger: &Ledger, took: Duration) {
        let Executor { context, archive, draws, .. } = self.executor;
        match event {
            Event::Frozen(_) => draws.set(None, ledger.coming_beacon()),
            Event::Drawn(proof) => draws.set(Some(Arc::new(proof)), None),
            Event::Settled(settlement) => {
                let epoch = settlement.summary.epoch;
                let relays = settlement.payouts.len();
                if context.engine.status().caught_up {
                    tracing::info!(%epoch, relays, took_ms = took.as_millis(), "settled");
                }
                archive.add(*settlement, draws.current());
            }
        }
    }

    async fn jump(&mut self, manifest: Manifest, (position, catalogue): Loaded) {
        let Executor { context, mempool, admission, snapshots, draws, .. } = self.executor;
        let Position { engine_state, head_state, draw, ledger } = position;
        tracing::info!(height = engine_state.height(), "going on from a peer's snapshot");
        snapshots.adopt(manifest, catalogue).await;
        context.chain.update(|chain| chain.jump(head_state, head_of(&ledger), context.now()));
        draws.set(draw, ledger.coming_beacon());
        context.bonds.replace(Bonds::of(&ledger));
        *context.ledger.write().await = ledger;
        assert!(
            self.log.jump(engine_state),
            "a certified snapshot is of this network, and was later"
        );
        self.unsaved_bytes = 0;
        drop(admission.claim(mempool.clear().into_iter()));
        self.resume().await;
    }

    /// Brings everything into line with a ledger that was loaded instead of executed.
    async fn resume(&self) {
        let Executor { context, archive, .. } = self.executor;
        let ledger = context.ledger.read().await;
        archive.expect(ledger.roots()).await;
        self.publish(&ledger, None);
    }

    fn publish(&self, ledger: &Ledger, leader: Option<ValidatorId>) {
        let Executor { context, grace, .. } = self.executor;
        let tip = tip_of(ledger);
        let admitted = self.admit_peers(ledger);
        let committee = self.log.engine_state().committee().clone();
        let now = context.now();
        grace.follow(ledger, leader);
        let list = Arc::new(list_of(ledger, &self.log.engine_state()));
        let signal = ledger.signal_of(context.me);
        let era = self.log.engine_state().era().number;
        context.progress.set(Progress {
            tip,
            era,
            committee,
            admitted,
            list,
            signal,
            executed_at: now,
        });
    }

    /// Lets members and nominees connect, and returns who they are. Applicants may not.
    fn admit_peers(&self, ledger: &Ledger) -> Arc<[ValidatorId]> {
        let mut peers = ledger.validators();
        peers.retain(|candidate| candidate.membership != Membership::Applicant);
        let admitted = peers.iter().map(|candidate| candidate.id).collect();
        let endpoints = peers.into_iter().filter_map(|candidate| candidate.endpoint);
        self.executor.context.engine.locate(endpoints.collect());
        admitted
    }
}

fn log_grace(context: &Context, before: &Checkpoint, block: &Block, payload: &Payload) {
    let Some(epoch) = before.closing() else { return };
    let ended = Timestamp(before.epoch_ends.0 - context.network.params().epoch_ms);
    tracing::debug!(
        %epoch,
        proposed_ms = block.time.ms_since(ended),
        executed_ms = context.host.now().ms_since(ended),
        proposer = format_args!("{:.4}", block.proposer),
        bytes = payload.size(),
        signatures = payload.drained.len(),
        "a block of the grace"
    );
}

fn log_upgrade(context: &Context, before: &Checkpoint, after: &Checkpoint) {
    if before.settled == after.settled {
        return;
    }
    let next = before.version.next();
    match (context.upgrade_notice(), after.upgrade_at) {
        (Some(notice), Some(_)) => tracing::warn!("{notice}"),
        _ if after.version == next => tracing::info!("protocol version {next} is in force"),
        (_, upgrade_at) if upgrade_at == before.upgrade_at => {}
        (_, Some(epoch)) => tracing::info!("protocol version {next} is due in epoch {epoch}"),
        (_, None) => tracing::info!("protocol version {next} has lost its quorum, and is put off"),
    }
}

/// A final block's link in the hash chain, its payload, and its batches.
async fn gather(
    executor: &Executor,
    block: &Block,
    digest: Digest,
) -> (Digest, Payload, Vec<Transactions>) {
    let payload = Payload::decode(&block.payload).expect("an honest voter passed it");
    let gather = executor.mempool.gather(block, &payload);
    match executor.write_offs.unless_lost(block, &payload.batches, gather).await {
        Some(batches) => (digest, payload, batches),
        None => {
            (write_off::in_chain(digest), Payload { batches: Vec::new(), ..payload }, Vec::new())
        }
    }
}

/// For each of a block's transactions, the bonded relay whose new claims it holds. A lying validator
/// could time replays so as to make any crowd that it liked.
fn bonded_claimants(
    bonds: &Bonds,
    transactions: &[&Verified<Checked>],
    executed: &Executed,
) -> Vec<Option<RelayId>> {
    let claimant = |&(checked, &is_new): &(&&Verified<Checked>, &bool)| {
        let Ok(Body::Claims { sender, .. }) = checked.body else { return None };
        (is_new && bonds.stake(sender.key(), Role::Relay).is_some()).then_some(sender)
    };
    parallel::map(&Vec::from_iter(transactions.iter().zip(&executed.new_claims)), claimant)
}

/// Ends with a peer's snapshot, if the log alone cannot take this validator further.
async fn rescue(executor: &Executor) -> (Manifest, Loaded) {
    let context = &executor.context;
    loop {
        context.host.sleep(WATCH_EVERY).await;
        let status = context.engine.status();
        let executed_at = context.progress.read(|progress| progress.executed_at);
        let stuck = status.finalized > status.acknowledged
            && context.now() > executed_at + timers::STUCK_AFTER;
        // A liar might offer an old one that only it has, and then send it slowly.
        let one_honest = context.committee().max_faults() + 1;
        if (status.needs_snapshot || stuck)
            && let Some(fetched) = executor.snapshots.fetch(one_honest).await
        {
            return fetched;
        }
    }
}
