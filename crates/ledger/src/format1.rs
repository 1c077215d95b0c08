//! Reads a ledger that was stored in format 1, and converts it.
//!
//! A part whose encoding has not changed is read by today's type. The fixture in
//! `crates/tollgate/tests/format1` fails if such a part changes and gets no reader of its own.

use std::io::Read;

use tollgate_protocol::{Digest, Network, Version};

use crate::ledger::State;
use crate::upgrades::Upgrades;
use crate::{BadSnapshot, Ledger, snapshot};

const HEADER: [u8; 16] = *b"tollgate/state12";

impl Ledger {
    /// Converts a snapshot in format 1 to the ledger before a new log's first block. Returns the old snapshot's digest too.
    pub fn from_format1(network: &Network, from: impl Read) -> Result<(Self, Digest), BadSnapshot> {
        let (mut state, digest): (State, _) = snapshot::read(HEADER, from)?;
        state.upgrades = Upgrades::default();
        if let Some(checkpoint) = &mut state.checkpoint {
            checkpoint.height = 0;
            checkpoint.version = Version::FIRST;
            checkpoint.upgrade_at = None;
        }
        Ok((Self::from_state(network, state)?, digest))
    }
}
