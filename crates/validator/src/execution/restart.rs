//! Carrying a network's state over to a new committee, when the old one has lost its quorum for good.
//!
//! A validator signs a checkpoint only when that block and its batches are on its disk, and a
//! certificate takes a quorum of `n - f`. Any `f + 1` validators therefore include one whose disk has
//! everything that was ever acknowledged. [`export`] replays one disk to its end and gives a
//! [`Handover`]. The new founders hold a ceremony for an era that names its digest, and the survivors approve that era.
//!
//! It has new keys and a new log, so nothing that the old committee signs afterwards counts in it.
//! `docs/recovery.md` has the procedure.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_engine::Replay;
use tollgate_ledger::{
    BadSnapshot, Event, FlushedNullifiers, Ledger, Lookup, LookupResults, Nullifier, Settlement,
    Snapshot,
};
use tollgate_protocol::{
    BadGenesis, Body, Boundary, Checked, Checkpoint, Denomination, Digest, DrawProof, Epoch, Era,
    EraNumber, EraProof, Genesis, Loss, Network, Restart, Transaction, UnknownVersion, Verified,
    Version,
};

use crate::execution::executor;
use crate::execution::uncertified::Uncertified;
use crate::execution::write_off::Pledges;
use crate::head::appointment::HeadState;
use crate::head::hearing;
use crate::storage::batches::BatchStore;
use crate::storage::catalogue::Catalogue;
use crate::storage::disk::{BATCHES_DIR, Disk};
use crate::storage::epoch_files::EpochFiles;
use crate::storage::idle::{self, IdleFiles};
use crate::storage::reads::BlockReads;
use crate::storage::segment::{Damaged, Segment};
use crate::sync::epochs::History;
use crate::wire::batch::Payload;

const HEADER: [u8; 19] = *b"tollgate/handover/7";

/// The state from which a network's log begins.
pub struct InitialState {
    pub(crate) ledger: Ledger,
    pub(crate) carried: Carried,
    /// The real state is not on this disk, so no block may be executed before a peer's snapshot has come.
    pub(crate) is_placeholder: bool,
}

/// What a validator needs beside the ledger, to go on where an earlier log ended.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Carried {
    /// Of the oldest epoch that is not settled, if its beacon had come.
    pub draw: Option<Arc<DrawProof>>,
    pub catalogue: Catalogue,
    /// Oldest first.
    pub uncertified: Vec<Uncertified>,
}

/// The head of a handover file, which the ledger's snapshot follows.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Handover {
    /// Of the network that stopped.
    pub(crate) genesis: Genesis,
    /// After the last block that was executed.
    pub(crate) checkpoint: Checkpoint,
    /// The digest of the snapshot.
    pub(crate) ledger: Digest,
    pub(crate) carried: Carried,
    /// All that the exporter knew, which may go beyond its ledger. Format 1 had none, so they follow the rest.
    #[borsh(skip)]
    pub(crate) eras: Vec<EraProof>,
}

/// Why a disk gave no handover.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum ExportError {
    #[error("this validator has executed no block")]
    Empty,
    #[error(
        "{0} is damaged or missing; copy it from another survivor's data folder, or restart from another survivor's export"
    )]
    Damaged(String),
    #[error(
        "{0}; copy that from a backup or run beside another survivor, or, if nobody has it, export again with --declare-loss"
    )]
    Undeclared(Shortfall),
    #[error(
        "without the lost files, the settled epoch {0} would change; copy them from a backup, or restart from \
         another survivor's export"
    )]
    Diverged(Epoch),
    #[error(transparent)]
    Outdated(#[from] UnknownVersion),
}

/// What a handover lacks. A restart from it is a loss, which its founders must declare.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum Shortfall {
    #[error("the final block {0} is damaged or missing in {folder}", folder = .1.display())]
    Block(u64, PathBuf),
    #[error(
        "a batch of the final block {0} is damaged or missing in the data folder's {BATCHES_DIR}/"
    )]
    Batch(u64),
    #[error(
        "{0} is damaged or missing, and without it the unspent notes that were bought until then are lost"
    )]
    Notes(String),
    #[error(
        "{0} is damaged or missing, and without it those channels are closed, with any unclaimed receipts unpaid"
    )]
    Channels(String),
}

impl From<Ledger> for InitialState {
    fn from(ledger: Ledger) -> Self {
        Self { ledger, carried: Carried::default(), is_placeholder: false }
    }
}

impl InitialState {
    /// Reads the handover file that a network's last restart names.
    pub fn inherit(network: &Network, from: impl Read) -> Result<Self, BadSnapshot> {
        let mut from = BufReader::new(from);
        let handover = Handover::read(&mut from)?;
        if network.origin().restart.map(|restart| restart.handover) != Some(handover.digest()) {
            return Err(BadSnapshot::NotTheGenesis);
        }
        let ledger = handover.read_ledger(network, from)?.into_new_log();
        Ok(Self { carried: handover.carried, ..ledger.into() })
    }

    /// The state with the digest `base`, which an upgrade left in `file`, or else a placeholder.
    pub(crate) fn upgraded(network: &Network, base: Digest, file: &Path) -> Self {
        let read = || {
            let mut from = BufReader::new(File::open(file).ok()?);
            let handover = Handover::read(&mut from).ok().filter(|head| head.digest() == base)?;
            let ledger = handover.read_ledger(network, from).ok()?;
            Some(Self { carried: handover.carried, ..ledger.into() })
        };
        read().unwrap_or_else(|| {
            tracing::info!(
                "this disk lacks the state that the log began from, and waits for a snapshot"
            );
            Self { is_placeholder: true, ..Ledger::new(network).into() }
        })
    }
}

impl Handover {
    /// Reads the head of a handover file.
    pub fn read(from: &mut impl Read) -> Result<Self, BadSnapshot> {
        if <[u8; HEADER.len()]>::deserialize_reader(from)? != HEADER {
            return Err(BadSnapshot::Format);
        }
        let (handover, eras) = BorshDeserialize::deserialize_reader(from)?;
        Ok(Self { eras, ..handover })
    }

    /// Reads the rest of the file.
    fn read_ledger(&self, network: &Network, from: impl Read) -> Result<Ledger, BadSnapshot> {
        self.checkpoint.version.check_known(Version::NEWEST)?;
        let (ledger, digest) = Ledger::restore(network, from)?;
        (digest == self.ledger).then_some(ledger).ok_or(BadSnapshot::NotTheGenesis)
    }

    /// Names the whole file. Validators that have executed the same blocks export the same, unless
    /// only some of them have the last epoch's certificate.
    pub fn digest(&self) -> Digest {
        match self.eras.last() {
            Some(last) => Digest::of("tollgate/handover/2", &(self, last.era.digest())),
            None => Digest::of("tollgate/handover/1", self),
        }
    }

    /// The ledger after the last block that it includes.
    pub fn checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }

    /// The network that stopped, as the exporter knew it.
    pub fn network(&self) -> Result<Network, BadGenesis> {
        Network::with_eras(self.genesis.clone(), &self.eras)
    }

    /// The era that goes on from here, with the rest of the file checked. It has the last era's members, witnesses
    /// and keys, for the founders to replace. Its loss is only that of any eras beyond the ledger.
    pub fn successor(&self, network: &Network, rest: impl Read) -> Result<Era, BadSnapshot> {
        let ledger = self.read_ledger(network, rest)?;
        let last = network.newest_era();
        let lost =
            hearing::era_start(network).filter(|start| start.height > self.checkpoint.height);
        let lost = lost.map(|Boundary { height, time, unsettled, .. }| Loss {
            height,
            time,
            settled: unsettled.previous(),
        });
        Ok(Era {
            number: last.number.next(),
            previous: network.digest_of(last.number).expect("it is known"),
            start: ledger.boundary(),
            restart: Some(Restart { handover: self.digest(), lost }),
            ..Era::clone(&last)
        })
    }

    /// The handover of a network that never ran, for measuring one with a long past. Its `ledger` has
    /// settled these epochs, and is taken to have made these `nullifiers` in the first. They are written
    /// to `disk`, which blocks.
    pub fn preloaded(
        network: &Network,
        disk: &dyn Disk,
        ledger: &Ledger,
        settled: Vec<Settlement>,
        nullifiers: Vec<Nullifier>,
    ) -> Result<(Self, Snapshot), ExportError> {
        let uncertified = |Settlement { summary, payouts, measurements, .. }| Uncertified {
            summary,
            payouts,
            measurements,
            draw: None,
        };
        let carried = Carried {
            uncertified: settled.into_iter().map(uncertified).collect(),
            ..Carried::default()
        };
        let mut snapshot = ledger.snapshot();
        let mut flushed = snapshot.flush_nullifiers();
        flushed.nullifiers.insert(Epoch(0), nullifiers);
        Self::seal(network, disk, snapshot, flushed, carried)
    }

    fn seal(
        network: &Network,
        disk: &dyn Disk,
        snapshot: Snapshot,
        flushed: FlushedNullifiers,
        mut carried: Carried,
    ) -> Result<(Self, Snapshot), ExportError> {
        carried.catalogue = carried.catalogue.extend(disk, flushed)?;
        let handover = Self {
            genesis: network.genesis().clone(),
            checkpoint: snapshot.checkpoint().ok_or(ExportError::Empty)?,
            ledger: snapshot.write(io::sink()).expect("a sink takes any write"),
            carried,
            eras: network.saved_eras().proofs,
        };
        Ok((handover, snapshot))
    }

    /// Writes the whole file.
    pub fn write(&self, ledger: &Snapshot, mut to: impl Write) -> io::Result<()> {
        to.write_all(&borsh::to_vec(&(HEADER, self, &self.eras))?)?;
        ledger.write(to).map(drop)
    }
}

/// Executes the blocks of `log` for as long as they and their batches are on the disk. A final block that is not
/// may have been signed for here, and damaged since.
pub(crate) fn export(
    network: &Network,
    disk: &Arc<dyn Disk>,
    InitialState { mut ledger, mut carried, is_placeholder }: InitialState,
    (mut log, mut head_state): (Replay, HeadState),
    history: History,
    declares_loss: bool,
) -> Result<(Handover, Snapshot), ExportError> {
    if is_placeholder {
        return Err(ExportError::Empty);
    }
    let lack = |shortfall| {
        if !declares_loss {
            return Err(ExportError::Undeclared(shortfall));
        }
        tracing::warn!("declaring a loss: {shortfall}");
        Ok(())
    };
    let mut lost_notes = None;
    let mut lost_runs = Vec::new();
    for segment in carried.catalogue.repair(&**disk) {
        // The new ledger would stop at the first lookup in a page that nobody has.
        if segment.span.is_run() {
            lack(Shortfall::Channels(segment.span.file()))?;
            lost_runs.push(segment);
            continue;
        } else if carried.catalogue.is_hot(&segment) {
            lack(Shortfall::Notes(segment.span.file()))?;
            lost_notes = Some(segment);
            continue;
        }
        tracing::warn!(
            file = segment.span.file(),
            "a past era's file is damaged or missing; reclaims that need it will wait for a copy"
        );
    }
    carried.catalogue.segments.retain(|segment| !lost_runs.contains(segment));
    let store = BatchStore::open(disk.clone());
    let pledges = Pledges::load(network, &**disk);
    let mut idle = IdleFiles::default();
    while let Some((block, digest)) = log.peek().zip(log.digest()) {
        ledger.version().check_known(Version::NEWEST)?;
        let mut payload = Payload::decode(&block.payload).expect("an honest voter passed it");
        if pledges.write_off(network, block, log.engine_state().committee()) {
            payload.batches.clear();
        }
        let batches = payload.batches.iter().map(|entry| store.read(entry.digest, 0).pop());
        let Some(batches) = batches.collect::<Option<Vec<_>>>() else {
            lack(Shortfall::Batch(block.height))?;
            break;
        };
        let transactions = batches.iter().flat_map(|batch| batch.transactions()).collect();
        let transactions = Transaction::check_prevalidated(network, transactions);
        let saved = BlockReads::load(&**disk, block.height, digest);
        let recalled = find_nullifiers(
            &carried.catalogue,
            &**disk,
            ledger.era(),
            &transactions,
            saved.as_ref(),
        );
        let lookups = ledger.idle_lookups(&transactions);
        let is_lost = |name: &Epoch| lost_runs.iter().any(|run| run.span.start == *name);
        let mut kept = lookups.clone();
        kept.runs.retain(|name| !is_lost(name));
        let mut records = idle.find(&carried.catalogue, &**disk, &kept)?;
        records.extend(
            saved.unwrap_or_default().channels.into_iter().filter(|(slot, _)| is_lost(&slot.run)),
        );
        let answers = lookups.answer(records);
        if !lost_runs.is_empty() && !ledger.has_due_channels(&answers) {
            close_lost_runs(
                &mut ledger,
                &carried.catalogue,
                &**disk,
                &std::mem::take(&mut lost_runs),
            );
            continue;
        }
        ledger.provide(answers);
        let executed = executor::apply(
            &mut ledger,
            log.engine_state(),
            block,
            &payload,
            &transactions,
            recalled,
        );
        for event in executed.events {
            match event {
                Event::Frozen(_) => carried.draw = None,
                Event::Drawn(proof) => carried.draw = Some(Arc::new(proof)),
                Event::Settled(settlement) => {
                    let Settlement { summary, payouts, measurements, .. } = *settlement;
                    let draw = carried.draw.clone();
                    carried.uncertified.push(Uncertified { summary, payouts, measurements, draw });
                }
            }
        }
        let before = log.engine_state();
        head_state
            .count(payload.witnesses.map(|named| (block.proposer, named)), before.committee());
        let wants_new_keys =
            executor::wants_new_keys(network.params(), &ledger, before, &head_state);
        log.acknowledge(&ledger.nominees(wants_new_keys), wants_new_keys);
    }
    if let (None, Some(folder)) = (log.peek(), log.incomplete()) {
        lack(Shortfall::Block(log.engine_state().height() + 1, folder.into()))?;
    }
    ledger.version().check_known(Version::NEWEST)?;
    let files = EpochFiles { network, disk: &**disk };
    let has_changed = |it: &&Uncertified| {
        files.head(it.epoch()).is_some_and(|stored| *stored.unverified() != it.summary)
    };
    if let Some(changed) = carried.uncertified.iter().find(has_changed) {
        return Err(ExportError::Diverged(changed.epoch()));
    }
    carried.uncertified.retain(|it| files.read(it.epoch(), it.summary.root()).is_none());
    // Another survivor may have these rows, and may not join the new network.
    let roots = (0..).map(Epoch).zip(ledger.roots());
    for (epoch, &root) in roots.skip(history.oldest_recent(ledger.roots().len()).0 as usize) {
        let is_carried = carried.uncertified.iter().any(|it| it.epoch() == epoch);
        if !is_carried && !files.is_sound(epoch, root) {
            return Err(ExportError::Damaged(EpochFiles::name(epoch)));
        }
    }

    close_lost_runs(&mut ledger, &carried.catalogue, &**disk, &lost_runs);
    // Flushing makes the result the same whichever snapshot the replay began from.
    let mut snapshot = ledger.snapshot();
    let flushed = snapshot.flush_nullifiers();
    if let Some(lost) = lost_notes {
        carried.catalogue.forfeit_through(&lost);
    }
    Handover::seal(network, &**disk, snapshot, flushed, carried)
}

/// Answers a block's lookups. Where that takes a lost file, the answer is what was `saved` as the block ran.
///
/// With nothing saved, a note that is spent counts as fresh, as an honest wallet's is. One that is reclaimed counts as
/// spent: a restored wallet offers spent ones too.
fn find_nullifiers(
    catalogue: &Catalogue,
    disk: &dyn Disk,
    era: EraNumber,
    transactions: &[Verified<Checked>],
    saved: Option<&BlockReads>,
) -> LookupResults {
    let mut reclaimed = BTreeSet::new();
    for checked in transactions {
        if let Ok(Body::Reclaim(reclaim)) = &checked.body {
            reclaimed.extend(reclaim.notes.iter().map(|note| Lookup::spent(note.keyset, note.key)));
        }
    }
    let answer = |lookup| {
        let found = catalogue.find(disk, &lookup).unwrap_or_else(|_| match saved {
            Some(saved) => saved.find(&lookup),
            None => reclaimed.contains(&lookup).then_some(Denomination::SMALLEST),
        });
        (lookup, found)
    };
    Lookup::all(era, transactions).into_iter().map(answer).collect()
}

fn close_lost_runs(ledger: &mut Ledger, kept: &Catalogue, disk: &dyn Disk, lost: &[Segment]) {
    if !lost.is_empty() {
        let lost = Vec::from_iter(lost.iter().map(|run| run.span.start));
        ledger.close_lost_runs(&lost, kept.runs().flat_map(|run| idle::records(disk, *run)));
    }
}

impl From<Damaged> for ExportError {
    fn from(Damaged(segment): Damaged) -> Self {
        Self::Damaged(segment.span.file())
    }
}
