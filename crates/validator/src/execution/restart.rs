//! Carrying a network's state over to a new committee, when the old one has lost its quorum for good.
//!
//! A validator signs a checkpoint only when that block and its batches are on its disk, and a
//! certificate takes a quorum of `n - f`. Any `f + 1` validators therefore include one whose disk has
//! everything that was ever acknowledged. An [export](crate::Exporter) replays the log to its end and gives a
//! [`Handover`]. The new founders hold a ceremony for an era that names its digest, and the survivors approve that era.
//!
//! It has new keys and a new log, so nothing that the old committee signs afterwards counts in it.
//! `docs/recovery.md` has the procedure.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_engine::EngineState;
use tollgate_ledger::{BadSnapshot, FlushedNullifiers, Ledger, Nullifier, Settlement, Snapshot};
use tollgate_protocol::{
    BadGenesis, Boundary, Checkpoint, Digest, DrawProof, Epoch, Era, EraProof, Genesis, Loss,
    Network, Restart, Version, Witnesses,
};

use crate::execution::uncertified::Uncertified;
use crate::head::appointment::HeadState;
use crate::recovery::export::ExportError;
use crate::recovery::hearing;
use crate::storage::catalogue::Catalogue;
use crate::storage::disk::Disk;
use crate::storage::snapshot::{Loaded, Position};

const HEADER: [u8; 19] = *b"tollgate/handover/7";
/// Of a file that also has [`Carried::successors`]. Others keep the earlier format, so that releases agree on them.
const HEADER_WITH_SUCCESSORS: [u8; 19] = *b"tollgate/handover/8";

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
    /// The witnesses that sat at the end of the last log that had blocks, if they had replaced too many of those that
    /// its last era names. They follow the eras in the file.
    #[borsh(skip)]
    pub successors: Option<Witnesses>,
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

impl Carried {
    pub fn has(&self, epoch: Epoch) -> bool {
        self.uncertified.iter().any(|carried| carried.epoch() == epoch)
    }
}

impl From<Ledger> for InitialState {
    fn from(ledger: Ledger) -> Self {
        // The first blocks of such a log cannot be executed, so its state must come from a peer.
        let is_placeholder = ledger.version().is_retired();
        if is_placeholder {
            tracing::warn!(
                "the log began under protocol version 2, so this validator waits for a peer's snapshot of a later \
                 version; if the network has not switched, see `tollgate validator upgrade --help`"
            );
        }
        Self { ledger, carried: Carried::default(), is_placeholder }
    }
}

impl InitialState {
    /// A snapshot's, with the rest of its position.
    pub(crate) fn of_snapshot((position, catalogue): Loaded) -> (EngineState, HeadState, Self) {
        let Position { engine_state, head_state, draw, ledger } = position;
        let carried = Carried { draw, catalogue, ..Carried::default() };
        (engine_state, head_state, Self { carried, ..ledger.into() })
    }

    /// Reads the handover file that a network's last restart names.
    pub fn inherit(network: &Network, from: impl Read) -> Result<Self, BadSnapshot> {
        let mut from = BufReader::new(from);
        let handover = Handover::read(&mut from)?;
        if network.origin().restart.map(|restart| restart.handover) != Some(handover.digest()) {
            return Err(BadSnapshot::NotTheGenesis);
        }
        if handover.checkpoint.version.is_retired() {
            return Ok(Self::placeholder(network));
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
        read().unwrap_or_else(|| Self::placeholder(network))
    }

    fn placeholder(network: &Network) -> Self {
        tracing::info!(
            "this validator lacks the state that the log began from, and waits for a snapshot"
        );
        Self { is_placeholder: true, ..Ledger::new(network).into() }
    }
}

impl Handover {
    /// Reads the head of a handover file.
    pub fn read(from: &mut impl Read) -> Result<Self, BadSnapshot> {
        let header = <[u8; HEADER.len()]>::deserialize_reader(from)?;
        if ![HEADER, HEADER_WITH_SUCCESSORS].contains(&header) {
            return Err(BadSnapshot::Format);
        }
        let (mut handover, eras): (Self, _) = BorshDeserialize::deserialize_reader(from)?;
        if header == HEADER_WITH_SUCCESSORS {
            handover.carried.successors = Some(Witnesses::deserialize_reader(from)?);
        }
        Ok(Self { eras, ..handover })
    }

    /// Whether a file is the handover with this digest, byte for byte.
    pub(crate) fn is_whole(digest: Digest, mut from: impl Read) -> bool {
        let head = Self::read(&mut from).ok().filter(|head| head.digest() == digest);
        head.is_some_and(|head| Snapshot::digest_of(from).is_ok_and(|rest| rest == head.ledger))
    }

    /// Reads the rest of the file.
    fn read_ledger(&self, network: &Network, from: impl Read) -> Result<Ledger, BadSnapshot> {
        self.checkpoint.version.check_known(Version::NEWEST)?;
        if self.checkpoint.version.is_retired() {
            return Err(BadSnapshot::Retired);
        }
        let (ledger, digest) = Ledger::restore(network, from)?;
        (digest == self.ledger).then_some(ledger).ok_or(BadSnapshot::NotTheGenesis)
    }

    /// Names the whole file. Validators that have executed the same blocks export the same, unless
    /// only some of them have the last epoch's certificate.
    pub fn digest(&self) -> Digest {
        let last = self.eras.last().map(|last| last.era.digest());
        match (&self.carried.successors, last) {
            (Some(successors), _) => Digest::of("tollgate/handover/3", &(self, last, successors)),
            (None, Some(last)) => Digest::of("tollgate/handover/2", &(self, last)),
            (None, None) => Digest::of("tollgate/handover/1", self),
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

    pub(crate) fn seal(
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
        to.write_all(&match &self.carried.successors {
            Some(successors) => {
                borsh::to_vec(&(HEADER_WITH_SUCCESSORS, self, &self.eras, successors))?
            }
            None => borsh::to_vec(&(HEADER, self, &self.eras))?,
        })?;
        ledger.write(to).map(drop)
    }
}
