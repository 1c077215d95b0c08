//! Reads a ledger that was stored in format 1, and converts it.
//!
//! A part whose encoding has not changed is read by today's type. The fixture in
//! `crates/tollgate/tests/archives` fails if such a part changes and gets no reader of its own.

use std::io::Read;

use tollgate_protocol::{
    Amount, Checkpoint, Digest, EpochSummary, Network, Params, Payout, Version,
};

use crate::accounts::Format1Accounts;
use crate::channels::Format1Channels;
use crate::clock::{Clock, OldClock};
use crate::earnings::Earnings;
use crate::ledger::State;
use crate::measurement::Scorer;
use crate::notes::Notes;
use crate::nullifiers::Nullifiers;
use crate::probes::Probes;
use crate::stakes::Format1Stakes;
use crate::upgrades::Upgrades;
use crate::validators::Validators;
use crate::{BadSnapshot, Keysets, Ledger, snapshot};

const HEADER: [u8; 16] = *b"tollgate/state12";

#[derive(borsh::BorshDeserialize)]
struct OldState {
    checkpoint: Option<Checkpoint>,
    /// Of the last settled epoch.
    root: Option<Digest>,
    _upgrades: Upgrades,
    clock: OldClock,
    issued: Amount,
    fees: Amount,
    burned: Amount,
    validators: Validators,
    stakes: Format1Stakes,
    scorer: Scorer,
    probes: Probes,
    earnings: Earnings,
    accounts: Format1Accounts,
    nullifiers: Nullifiers,
    notes: Amount,
    channels: Format1Channels,
}

impl State {
    fn from_format1(params: &Params, old: OldState) -> Self {
        let clock = Clock::from(old.clock);
        let keysets = Keysets::after_format1(params, clock.running().epoch);
        let mut roots = vec![Digest::ZERO; clock.claiming().0.saturating_sub(1) as usize];
        roots.extend(old.root);
        Self {
            checkpoint: old.checkpoint,
            clock,
            issued: old.issued,
            fees: old.fees,
            burned: old.burned,
            validators: old.validators,
            stakes: old.stakes.into(),
            scorer: old.scorer,
            probes: old.probes,
            earnings: old.earnings,
            accounts: old.accounts.0,
            notes: Notes::from_format1(old.nullifiers, old.notes, keysets),
            channels: old.channels.0,
            roots,
            ..Self::default()
        }
    }
}

impl Ledger {
    /// Converts a snapshot in format 1 to the ledger before a new log's first block. Returns the old snapshot's digest too.
    ///
    /// That format kept one root and no totals. [`Self::recall_summary`] and [`Self::recall_rows`] supply the rest.
    pub fn from_format1(network: &Network, from: impl Read) -> Result<(Self, Digest), BadSnapshot> {
        let (old, digest): (OldState, _) = snapshot::read(HEADER, from)?;
        let mut state = State::from_format1(network.params(), old);
        if let Some(checkpoint) = &mut state.checkpoint {
            checkpoint.height = 0;
            checkpoint.version = Version::FIRST;
            checkpoint.upgrade_at = None;
        }
        Ok((Self::from_state(network, state)?, digest))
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
        totals.add(self.network.params(), summary, rows.into(), gone).run();
    }
}
