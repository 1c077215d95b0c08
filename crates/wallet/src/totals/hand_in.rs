//! Hands in the receipts that a relay has lost, or cannot submit. The ledger takes a receipt from anyone.
//!
//! Once a channel has been out of use for two settled epochs, the wallet asks what the ledger has saved. If that is less
//! than its own [totals](super) have, it submits the receipt, under the channel's key.
//!
//! The question is the one by which a wallet looks for change: it names one purse's live channels, which validators
//! already know to belong together. It takes the anonymous way to the ledger, at a random time for each purse. The
//! receipt is the one that the relay would have shown. `journal/handing-in.md` has the costs.

use std::collections::{BTreeMap, BTreeSet};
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

/// The epoch in which to ask about a channel, after so many questions in this run. Its relay closes it once it `expires`,
/// and the ledger then takes no more.
fn due(signed_by: Epoch, questions: u32, expires: Epoch) -> Epoch {
    let quiet = QUIET_EPOCHS.saturating_mul(GROWTH.saturating_pow(questions));
    let until_last_call = expires.0.saturating_sub(signed_by.plus(QUIET_EPOCHS).0);
    signed_by.plus(quiet.min(until_last_call).max(QUIET_EPOCHS))
}

impl Driver {
    /// Runs for ever.
    pub(crate) async fn hand_in_receipts(self: Arc<Self>) {
        let params = self.ways.anonymous.network().params();
        let epoch = Duration::from_millis(params.epoch_ms);
        // A question that came before the last epoch had settled would have to be asked again.
        let settling = Duration::from_millis(params.grace_ms.saturating_mul(2)).min(epoch / 4);
        let mut questions = BTreeMap::<ChannelId, u32>::new();
        // The run may be short, so the first looks come sooner.
        let mut pause = epoch / 128;
        loop {
            sleep(pause).await;
            pause = (2 * pause).min(epoch / 4);
            let Some(now) = Now::of(&self.ways.anonymous).epoch else { continue };
            let purses = self.live_channels();
            let live = BTreeSet::from_iter(purses.iter().flatten().map(|channel| channel.terms.id));
            questions.retain(|id, _| live.contains(id));
            let mut signed = BTreeMap::new();
            for id in live {
                signed.extend(self.store.totals.lock().in_doubt(id, now).map(|doubt| (id, doubt)));
            }
            let is_due = |Channel { terms, .. }: &Channel| {
                let asked = questions.get(&terms.id).copied().unwrap_or(0);
                signed.get(&terms.id).is_some_and(|&(_, by)| due(by, asked, terms.expires) <= now)
            };
            let visit = async |channels: &Vec<Channel>| {
                sleep(tollgate_runtime::random_range(settling..=epoch / 2)).await;
                let settled = self.hand_in(channels, &signed).await;
                settled.inspect_err(|error| tracing::debug!("no receipt was handed in: {error}"))
            };
            let visits = purses.iter().filter(|channels| channels.iter().any(is_due)).map(visit);
            let visits = join_all(visits);
            for id in visits.await.into_iter().flatten().flatten() {
                *questions.entry(id).or_default() += 1;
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
        signed: &BTreeMap<ChannelId, (ByteCount, Epoch)>,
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
            let Some(&(total, signed_by)) = signed.get(&id) else { continue };
            let is_unchanged = self.store.totals.lock().get(id) == total;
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
            self.store.totals.lock().settle(*id, signed[id].0);
        }
        Ok(settled)
    }
}
