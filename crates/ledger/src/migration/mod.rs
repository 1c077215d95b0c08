//! Converts the snapshots of releases whose rules this one does not have.
//!
//! Each step turns the bytes of one format into those of the next, and the last gives version 3's. No step uses a type
//! of today's state, so the state can change without touching them.

mod format1;
mod version2;

use std::io::Read;

use tollgate_protocol::{Digest, EpochSummary, Network, Payout};

use crate::ledger::State;
use crate::{BadSnapshot, Ledger};

/// How Borsh encodes an empty list or map.
const NO_ITEMS: u32 = 0;
/// How Borsh encodes `None`.
const ABSENT: u8 = 0;

impl Ledger {
    /// Converts a snapshot in format 1 to the ledger before a new log's first block. Returns the old snapshot's digest too.
    ///
    /// That format kept one root and no totals. [`Self::recall_summary`] and [`Self::recall_rows`] supply the rest.
    pub fn from_format1(network: &Network, from: impl Read) -> Result<(Self, Digest), BadSnapshot> {
        Self::converted(network, from, |old| {
            version2::convert(&format1::convert(network.params(), old)?)
        })
    }

    /// Converts a snapshot of protocol version 2. Returns the old snapshot's digest too.
    pub fn from_version2(
        network: &Network,
        from: impl Read,
    ) -> Result<(Self, Digest), BadSnapshot> {
        Self::converted(network, from, version2::convert)
    }

    fn converted(
        network: &Network,
        mut from: impl Read,
        convert: impl FnOnce(&[u8]) -> Result<Vec<u8>, BadSnapshot>,
    ) -> Result<(Self, Digest), BadSnapshot> {
        let mut old = Vec::new();
        from.read_to_end(&mut old)?;
        let (ledger, _) = Self::restore(network, convert(&old)?.as_slice())?;
        Ok((ledger, Digest(blake3::hash(&old).into())))
    }

    /// Notes the roots that a certified summary from format 1 gives, unless the ledger has another for its
    /// epoch. Call it newest first, so that each is checked against the one after.
    pub fn recall_summary(&mut self, summary: &EpochSummary) -> bool {
        let root = summary.root();
        match self.state.roots.get_mut(..=summary.epoch.0 as usize) {
            Some([earlier @ .., known]) if *known == root || *known == Digest::ZERO => {
                *known = root;
                if let Some(previous) = earlier.last_mut() {
                    *previous = summary.previous;
                }
                true
            }
            _ => false,
        }
    }

    /// Adds an epoch from format 1 to the relays' totals. Call it oldest first, through the last settled epoch.
    pub fn recall_rows(&mut self, summary: &EpochSummary, rows: &[Payout]) {
        let State { totals, earnings, .. } = &mut self.state;
        let gone = totals.relays().filter(|&relay| !earnings.has(relay)).collect();
        totals.add(self.network.params(), summary, rows.to_vec().into(), gone).run();
    }
}
