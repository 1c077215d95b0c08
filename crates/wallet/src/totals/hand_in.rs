//! Hands in the receipts that a relay has lost, or cannot submit. The ledger takes a receipt from anyone.
//!
//! Once a channel has been out of use for two settled epochs, the wallet asks what the ledger has saved. If that is less
//! than its own [totals](super) have, it submits the receipt, under the channel's key.
//!
//! The question is the one by which a wallet looks for change: it names one purse's live channels, which validators
//! already know to belong together. It takes the anonymous way to the ledger, at a random time for each purse. The
//! receipt is the one that the relay would have shown. `journal/handing-in.md` has the costs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tollgate_protocol::{
    ByteCount, ChannelId, ChannelState, Claims, Epoch, Query, Receipt, Signed, Transaction,
};
use tollgate_uplink::CallError;

use crate::driver::Driver;
use crate::machine::Now;
use crate::record::{Channel, Lane, PurseId};

/// A relay that is working has submitted all by the end of the first of these, or of the second if it was late.
const QUIET_EPOCHS: u64 = 2;
/// A channel that was used again after a question must be quiet this many times longer before the next.
const GROWTH: u64 = 4;

/// The recent use of a channel.
#[derive(Clone, Copy)]
struct Usage {
    total: ByteCount,
    /// It was signed in this epoch, or before.
    signed_by: Epoch,
    /// How often this run has asked for the channel's sake.
    questions: u32,
}

impl Usage {
    /// The epoch in which to ask. Its relay closes the channel once it `expires`, and the ledger then takes no more.
    fn due(&self, expires: Epoch) -> Epoch {
        let quiet = QUIET_EPOCHS.saturating_mul(GROWTH.saturating_pow(self.questions));
        let until_last_call = expires.0.saturating_sub(self.signed_by.plus(QUIET_EPOCHS).0);
        self.signed_by.plus(quiet.min(until_last_call).max(QUIET_EPOCHS))
    }
}

impl Driver {
    /// Runs for ever.
    pub(crate) async fn hand_in_receipts(self: Arc<Self>) {
        let params = self.ways.anonymous.network().params();
        let epoch = Duration::from_millis(params.epoch_ms);
        // A question that came before the last epoch had settled would have to be asked again.
        let settling = Duration::from_millis(params.grace_ms.saturating_mul(2)).min(epoch / 4);
        let mut usages = BTreeMap::<ChannelId, Usage>::new();
        loop {
            sleep(epoch / 4).await;
            let Some(now) = Now::of(&self.ways.anonymous).epoch else { continue };
            let purses = self.live_channels();
            let mut current = BTreeMap::new();
            let mut due = Vec::new();
            for channels in &purses {
                let mut is_due = false;
                for terms in channels.iter().map(|channel| channel.terms) {
                    let totals = self.store.totals.lock();
                    let total = totals.get(terms.id);
                    let mut usage = Usage { total, signed_by: now, questions: 0 };
                    if let Some(old) = usages.get(&terms.id) {
                        usage = if old.total == total {
                            *old
                        } else {
                            Usage { questions: old.questions, ..usage }
                        };
                    }
                    is_due |= totals.is_in_doubt(terms.id) && usage.due(terms.expires) <= now;
                    current.insert(terms.id, usage);
                }
                due.extend(is_due.then_some(channels));
            }
            usages = current;
            let visit = async |channels: &Vec<Channel>| {
                sleep(tollgate_runtime::random_range(settling..=epoch / 2)).await;
                let settled = self.hand_in(channels, &usages).await;
                settled.inspect_err(|error| tracing::debug!("no receipt was handed in: {error}"))
            };
            for id in join_all(due.into_iter().map(visit)).await.into_iter().flatten().flatten() {
                usages.entry(id).and_modify(|usage| usage.questions += 1);
            }
        }
    }

    /// By purse, and each of format 1 alone. A probe's receipts are left to its disclosure.
    fn live_channels(&self) -> Vec<Vec<Channel>> {
        let mut purses = BTreeMap::<Result<PurseId, ChannelId>, Vec<Channel>>::new();
        for (&id, channel) in &self.machine.lock().record().channels {
            if channel.is_live() && channel.purse().is_none_or(|purse| purse.lane != Lane::Probe) {
                purses.entry(channel.purse().ok_or(id)).or_default().push(channel.clone());
            }
        }
        let batches = purses.values().flat_map(|channels| channels.chunks(Transaction::MAX_ITEMS));
        batches.map(<[_]>::to_vec).collect()
    }

    /// Asks about one purse's channels, and submits what the quiet ones lack. Returns those that are no longer in doubt.
    async fn hand_in(
        &self,
        channels: &[Channel],
        usages: &BTreeMap<ChannelId, Usage>,
    ) -> Result<Vec<ChannelId>, CallError> {
        let uplink = &self.ways.anonymous;
        let network = uplink.network().id();
        let ids = channels.iter().map(|channel| channel.terms.id).collect();
        let answer = uplink.submit(Transaction::query(Query::Channels(ids))).await?;
        let mut settled = Vec::new();
        let mut receipts = Vec::new();
        let mut sender = None;
        for channel in channels {
            let id = channel.terms.id;
            let Usage { total, signed_by, .. } = usages[&id];
            let is_unchanged = {
                let totals = self.store.totals.lock();
                totals.is_in_doubt(id) && totals.get(id) == total
            };
            let lacks = |state: &ChannelState| {
                !state.closed && state.saved < total && state.terms.is_same_channel(&channel.terms)
            };
            let is_short = answer.result.channel(id).is_some_and(lacks);
            let is_quiet = answer.checkpoint.settled >= Some(signed_by.plus(QUIET_EPOCHS - 1));
            if !is_unchanged || is_short && !is_quiet {
                continue;
            }
            if is_short {
                let key = self.keys.channel(channel.source);
                receipts.push(*Receipt::sign(network, &key, total));
                sender = Some(key);
            }
            settled.push(id);
        }
        if let Some(sender) = sender {
            let claims = Signed::new(network, &sender, Claims { receipts, close: Vec::new() });
            uplink.submit(Transaction::Claims(claims)).await?;
        }
        for id in &settled {
            self.store.totals.lock().settle(*id, usages[id].total);
        }
        Ok(settled)
    }
}
