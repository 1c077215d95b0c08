//! The whole state as bytes, the same on every validator that has run the same blocks.
//!
//! A snapshot is a header and then the state in Borsh. Its digest is the BLAKE3 hash of exactly
//! those bytes. Taking one copies no channel, account or note: it shares their pages with the
//! ledger, which goes on running while another thread writes it out.

use std::io::{self, BufReader, BufWriter, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Checkpoint, Digest, Network, UnknownVersion, Version};

use crate::ledger::State;
use crate::{FlushedNullifiers, Ledger};

/// The ledger as it was after one block.
#[derive(Clone, Debug)]
pub struct Snapshot(State);

/// Why bytes did not give a ledger.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadSnapshot {
    #[error("the snapshot is cut short or garbled: {0}")]
    Unreadable(#[from] io::Error),
    #[error("this is not a snapshot, or is of a version that this program does not read")]
    Format,
    #[error("the money in the snapshot does not add up")]
    Unbalanced,
    #[error("this is not the snapshot that the network's genesis names")]
    NotTheGenesis,
    #[error(
        "it is of protocol version 2, which this release does not run; convert it with `tollgate validator upgrade --export`"
    )]
    Retired,
    #[error(transparent)]
    Outdated(#[from] UnknownVersion),
}

/// Raise the engine's `FORMAT` with it, so that a log with no snapshot yet is refused too.
const HEADER: [u8; 16] = *b"tollgate/state13";
const BUFFER_BYTES: usize = 256 << 10;

impl Snapshot {
    /// The last block that it includes.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.0.checkpoint
    }

    /// The protocol version of the next block.
    pub fn version(&self) -> Version {
        self.0.upgrades.version()
    }

    /// Gives up the nullifiers and runs of past epochs. What is left is then the same on every validator, however
    /// many of them its ledger had forgotten before.
    pub fn flush_nullifiers(&mut self) -> FlushedNullifiers {
        let before = self.0.clock.running().epoch;
        let runs = self.0.flush_runs(before);
        let notes = &mut self.0.notes;
        FlushedNullifiers { runs, ..notes.nullifiers.flush(notes.keysets.clone(), before) }
    }

    /// Writes it out, and returns its digest. Syncing is the caller's to do.
    pub fn write(&self, to: impl Write) -> io::Result<Digest> {
        let mut to = BufWriter::with_capacity(BUFFER_BYTES, Hashing::new(to));
        (HEADER, &self.0).serialize(&mut to)?;
        to.flush()?;
        Ok(to.get_ref().digest())
    }

    /// The digest of one that was written, which is not decoded.
    pub fn digest_of(mut written: impl Read) -> io::Result<Digest> {
        let mut hashing = Hashing::new(io::sink());
        io::copy(&mut written, &mut hashing)?;
        Ok(hashing.digest())
    }
}

impl Ledger {
    /// The state as it is now. Until it is dropped, each page that the ledger changes is held twice.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot(self.state.clone())
    }

    /// Reads a snapshot, to the reader's end. Believe it only if the digest is one that you trust.
    pub fn restore(network: &Network, from: impl Read) -> Result<(Self, Digest), BadSnapshot> {
        let mut from = BufReader::with_capacity(BUFFER_BYTES, Hashing::new(from));
        if <[u8; 16]>::deserialize_reader(&mut from)? != HEADER {
            return Err(BadSnapshot::Format);
        }
        let state = borsh::from_reader(&mut from)?;
        Ok((Self::from_state(network, state)?, from.get_ref().digest()))
    }

    pub(crate) fn from_state(network: &Network, state: State) -> Result<Self, BadSnapshot> {
        if !state.is_balanced() || !state.notes.keysets.is_sound() {
            return Err(BadSnapshot::Unbalanced);
        }
        state.accounts.build_index();
        state.notes.nullifiers.build_index();
        state.purses.build_index();
        state.gifts.allowances.build_index();
        state.channels.build_index();
        Ok(Self { network: network.clone(), state, ahead: Default::default() })
    }

    /// The ledger before the first block, for a network whose genesis names a snapshot.
    pub fn inherit(network: &Network, from: impl Read) -> Result<Self, BadSnapshot> {
        let (ledger, digest) = Self::restore(network, from)?;
        if network.genesis().snapshot != Some(digest) {
            return Err(BadSnapshot::NotTheGenesis);
        }
        Ok(ledger.into_new_log())
    }

    /// Hands it to the founders of its network's present log, which counts its blocks from the start.
    pub fn into_new_log(mut self) -> Self {
        if let Some(checkpoint) = &mut self.state.checkpoint {
            checkpoint.height = 0;
            checkpoint.upgrade_at = None;
        }
        self.state.install_founders(&self.network);
        self.state.accounts.restart(self.network.origin().number);
        self.state.channels.restart(self.state.clock.running().epoch);
        self
    }
}

/// Hashes all that passes through.
struct Hashing<T> {
    inner: T,
    hasher: blake3::Hasher,
}

impl<T> Hashing<T> {
    fn new(inner: T) -> Self {
        Self { inner, hasher: blake3::Hasher::new() }
    }

    fn digest(&self) -> Digest {
        Digest(self.hasher.finalize().into())
    }
}

impl<T: Write> Write for Hashing<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.inner.write(bytes)?;
        self.hasher.update(&bytes[..written]);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}

impl<T: Read> Read for Hashing<T> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let read = self.inner.read(bytes)?;
        self.hasher.update(&bytes[..read]);
        Ok(read)
    }
}
