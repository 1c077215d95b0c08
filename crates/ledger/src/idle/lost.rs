//! Going on without runs of channels whose files are lost for good, as a network is restarted.
//!
//! Their channels are closed. Each purse knows what it has in all its channels, so its change is that, less what it
//! has in those that are left. What was saved on them has been paid for already.

use std::collections::BTreeMap;

use tollgate_protocol::{Amount, Epoch};

use super::{Idle, IdleRecord, Slot};
use crate::Ledger;
use crate::accounts::Now;
use crate::channels::Channel;
use crate::earnings::RelayIndex;
use crate::ledger::State;
use crate::purses::Payer;

/// What is in the channels that are left.
#[derive(Default)]
struct Tally {
    by_relay: BTreeMap<RelayIndex, u64>,
    by_payer: BTreeMap<u32, (u32, Amount)>,
}

impl Ledger {
    /// Closes the channels of the `lost` runs. `kept` is every record of every other run that is on disk.
    pub fn close_lost_runs(
        &mut self,
        lost: &[Epoch],
        kept: impl Iterator<Item = (Slot, IdleRecord)>,
    ) {
        let now = Now { params: self.network.params(), epoch: self.state.clock.running().epoch };
        let State { accounts, burned, channels, earnings, purses, .. } = &mut self.state;
        let mut tally = Tally::default();
        channels.active().for_each(|channel| tally.add(channel));
        let mut freed = channels.idle_mut().drop_runs(lost, kept, &mut tally);
        channels.release(freed);
        earnings.recount_channels(&tally.by_relay);
        for payer in (1..).map(Payer) {
            let Some(purse) = purses.get_mut(payer) else { break };
            let (left, escrow) = tally.by_payer.get(&payer.0).copied().unwrap_or_default();
            if left == purse.channels {
                continue;
            }
            let owner = purse.id;
            let change = purse.escrow - escrow;
            (purse.channels, purse.escrow) = (left, escrow);
            if left == 0 {
                purses.remove(payer);
                accounts.set_payer(now, owner, Payer::NONE);
            }
            accounts.credit(now, owner, change);
            freed -= change;
        }
        // A channel from format 1 has no purse, and only its lost record named its owner.
        *burned += freed;
    }
}

impl Idle {
    /// Returns the escrow of the lost channels.
    fn drop_runs(
        &mut self,
        lost: &[Epoch],
        kept: impl Iterator<Item = (Slot, IdleRecord)>,
        tally: &mut Tally,
    ) -> Amount {
        self.runs.0.retain(|run| !lost.contains(&run.name));
        let before = std::mem::take(&mut self.escrow);
        self.count = 0;
        let mut keep = |channel: &Channel| {
            tally.add(channel);
            self.count += 1;
            self.escrow += channel.escrow();
        };
        let flushed = self.runs.0.iter().filter(|run| run.records.is_none());
        let flushed = BTreeMap::from_iter(flushed.map(|run| (run.name, run)));
        for (slot, record) in kept {
            if flushed.get(&slot.run).is_some_and(|run| !run.is_taken(slot.place)) {
                keep(&record.decode());
            }
        }
        for run in &self.runs.0 {
            for (place, channel) in (0..).zip(run.records.iter().flat_map(|table| table.iter())) {
                if !run.is_taken(place) {
                    keep(channel);
                }
            }
        }
        before - self.escrow
    }
}

impl Tally {
    fn add(&mut self, channel: &Channel) {
        *self.by_relay.entry(channel.relay()).or_default() += 1;
        let change = channel.change();
        let (count, escrow) = self.by_payer.entry(change.payer.0).or_default();
        *count += 1;
        *escrow += change.amount;
    }
}
