//! Gets a block's transactions their records ahead of time. No outcome depends on it.
//!
//! Saving a receipt is five cache misses, each waiting for the last, on the one thread that every payout waits for.
//! So several threads first *locate* the block's channels, which also shows which of them may be on disk. The ledger's
//! thread then takes the remaining misses in short loops, where the processor overlaps those of many receipts.
//! It does the same for the accounts, channels and payments of closes, openings, withdrawals and reads.

use tollgate_protocol::{Body, ChannelId, Checked, Digest, Purchase, Query, Verified, parallel};

use crate::archive::Subject;
use crate::earnings::RelayIndex;
use crate::ledger::State;
use crate::purses::{Payer, Payment};
use crate::table::{AT_ONCE, Position};
use crate::{IdleLookups, Ledger};

/// About a thousand receipts, or 0.1 ms of one thread.
const LOCATED_AT_ONCE: usize = 256;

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

/// What one thread has found for some of a block's transactions.
struct Located {
    hints: Vec<Option<Hint>>,
    /// The channels that are not in memory.
    absent: Vec<ChannelId>,
    /// The keys of what may be in the archive.
    archived: Vec<Digest>,
}

impl Ledger {
    /// Looks once for each channel that the next block names, if it has these transactions. It returns what to
    /// [hint](Self::hint), and what that block needs from disk.
    pub fn locate<'a>(
        &self,
        transactions: impl IntoIterator<Item = &'a Verified<Checked>>,
    ) -> (Hints, IdleLookups) {
        let transactions = Vec::from_iter(transactions);
        let locate = |run: &[_]| vec![self.locate_run(run)];
        let mut hints = Hints::default();
        let mut absent = Vec::new();
        let mut archived = self.state.archive_keys(&self.state.swept_next());
        for run in parallel::flat_map_chunks(&transactions, LOCATED_AT_ONCE, locate) {
            hints.receipts.extend(run.hints);
            absent.extend(run.absent);
            archived.extend(run.archived);
        }
        (hints, self.block_lookups(absent, archived))
    }

    fn locate_run(&self, transactions: &[&Verified<Checked>]) -> Located {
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
        let mut hints = self.state.channels.locate(&ids);
        let inactive = ids.iter().zip(&hints).filter(|(_, hint)| hint.is_none());
        let absent =
            inactive.map(|(id, _)| **id).filter(|&id| self.channel(id).is_none()).collect();
        hints.truncate(receipts);
        Located { hints, absent, archived: self.state.archive_keys(&named) }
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

impl State {
    /// Brings into the cache what a few transactions are about to need, apart from their receipts' channels.
    pub(crate) fn prefetch(&self, transactions: &[&Verified<Checked>]) {
        let mut channels = Vec::new();
        let mut named = Vec::new();
        let mut payments = Vec::new();
        let mut digests = Vec::new();
        for checked in transactions {
            let Ok(body) = &checked.body else { continue };
            Subject::of_transaction(checked, &mut named);
            add_other_channels(body, &mut channels);
            match body {
                Body::Claims { receipts, .. } => {
                    for receipt in receipts.iter().take(AT_ONCE).flatten() {
                        std::hint::black_box((receipt.channel.0[0], receipt.total));
                    }
                }
                Body::Pay { purse, pay, key } => payments.extend(Payment::keys(*purse, *key, pay)),
                Body::Account { .. } => digests.push(checked.digest),
                _ => {}
            }
        }
        let mut accounts = Vec::from_iter(named.iter().filter_map(Subject::account));
        let payers = self.channels.payers(channels);
        accounts.extend(payers.into_iter().filter_map(|payer| Some(self.purses.get(payer)?.id)));
        let accounts = self.accounts.table().find_together(accounts).into_iter().flatten();
        for purse in Vec::from_iter(accounts.filter_map(|(_, it)| self.purses.get(it.payer))) {
            std::hint::black_box(purse.escrow);
        }
        self.accounts.executed().find_together(digests);
        self.purses.prefetch(payments);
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
