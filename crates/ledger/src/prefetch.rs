//! Gets a block's receipts their records ahead of time. No outcome depends on it.
//!
//! Saving a receipt is five cache misses, each waiting for the last, on the one thread that every payout waits for.
//! So several threads first *locate* the block's channels, which also shows which of them may be on disk. The ledger's
//! thread then takes the remaining misses in short loops, where the processor overlaps those of many receipts.

use tollgate_protocol::{Body, ChannelId, Checked, Purchase, Query, Verified};

use crate::archive::Subject;
use crate::earnings::RelayIndex;
use crate::ledger::State;
use crate::purses::Payer;
use crate::table::{AT_ONCE, Position};
use crate::{IdleLookups, Ledger};

/// Where a channel was before its block, and what else a claim on it changes. It may be stale.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hint {
    pub position: Position,
    pub relay: RelayIndex,
    pub payer: Payer,
}

/// Where the channel of each genuine receipt of a block's claims probably is.
#[derive(Debug, Default)]
pub struct Hints {
    receipts: Vec<Option<Hint>>,
    taken: usize,
}

impl Ledger {
    /// Looks once for each channel that the next block names, if it has these transactions. It returns what to
    /// [hint](Self::hint), and what that block needs from disk.
    pub fn locate<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a Verified<Checked>>,
    ) -> (Hints, IdleLookups) {
        let mut ids = Vec::new();
        let mut others = Vec::new();
        let mut named = Vec::new();
        for checked in transactions {
            let Ok(body) = &checked.body else { continue };
            Subject::of_transaction(checked, &mut named);
            if let Body::Claims { receipts, .. } = body {
                ids.extend(receipts.iter().flatten().map(|receipt| &receipt.channel));
            }
            add_other_channels(body, &mut others);
        }
        let receipts = ids.len();
        ids.extend(&others);
        let mut found = self.state.channels.locate(&ids);
        let inactive = ids.iter().zip(&found).filter(|(_, hint)| hint.is_none());
        let lookups = self.block_lookups(inactive.map(|(id, _)| **id), named);
        found.truncate(receipts);
        (Hints { receipts: found, taken: 0 }, lookups)
    }

    /// Spares the next block the search that gave these hints.
    pub fn hint(&mut self, hints: Hints) {
        self.ahead.hints = Some(hints);
    }
}

impl Hints {
    /// The hint for the next receipt.
    pub(crate) fn next(&mut self, state: &State) -> Option<Hint> {
        let State { channels, earnings, purses, .. } = state;
        let coming = self.receipts.get(self.taken..)?;
        if self.taken.is_multiple_of(AT_ONCE) {
            let hints = || coming.iter().take(AT_ONCE).flatten();
            channels.prefetch(hints().map(|hint| hint.position));
            hints().for_each(|hint| earnings.prefetch(hint.relay));
            for purse in Vec::from_iter(hints().filter_map(|hint| purses.get(hint.payer))) {
                std::hint::black_box(purse.escrow);
            }
        }
        self.taken += 1;
        *coming.first()?
    }
}

/// Adds every channel that a transaction may read or change, but for those of a claim's receipts.
fn add_other_channels(body: &Body, ids: &mut Vec<ChannelId>) {
    match body {
        Body::Claims { close, .. } => ids.extend(close),
        Body::Reports { reports, .. } => {
            ids.extend(reports.channels.iter().map(|channel| channel.receipt.channel));
        }
        Body::Pay { pay, key, .. } => match pay.purchase {
            Purchase::Channel { .. } => ids.push((*key).into()),
            Purchase::Renewal { channel, .. } => ids.push(channel),
            Purchase::Pass | Purchase::DatedPass => {}
        },
        Body::Query(Query::Channels(asked)) => ids.extend(asked),
        Body::Reclaim(_)
        | Body::Gifts { .. }
        | Body::Query(_)
        | Body::Account { .. }
        | Body::Census { .. }
        | Body::Swap(_)
        | Body::Beacon(_) => {}
    }
}
