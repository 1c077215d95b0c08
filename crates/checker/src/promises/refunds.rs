//! No refund overtakes a receipt. Until its claim window ends, a channel takes receipts unless it is
//! spent, or its own relay has asked to close it.

use tollgate_protocol::{Epoch, Params};

use super::Violations;
use crate::history::{ChannelHistory, History};
use crate::{Breach, ReadSource};

pub(super) fn check(history: &History, params: &Params, violations: &mut Violations) {
    for (id, channel) in &history.channels {
        let Some(terms) = channel.terms else { continue };
        let ends = terms.expires.plus(params.claim_epochs);
        let closed = history.closed.get(id).copied().into_iter().chain(forgotten(channel)).min();
        let excused = channel.signed >= terms.deposit
            || history.released(terms).is_some()
            || history.dishonest.contains(&terms.relay.key());
        if let Some(epoch) = closed.filter(|&epoch| epoch < ends && !excused) {
            let detail = format_args!(
                "channel {id:.12} was closed by epoch {epoch}, unasked, and had until {ends}"
            );
            violations.add(Breach::EarlyRefund, detail);
        }
    }
}

/// The epochs in which the log knew nothing of a channel that it had known in an earlier block.
fn forgotten(channel: &ChannelHistory) -> impl Iterator<Item = Epoch> {
    let reads = || {
        channel.reads.iter().filter_map(|read| match read.by {
            ReadSource::Log(height) => Some((height, read)),
            ReadSource::Validator(_) => None,
        })
    };
    let shown = reads().filter(|(_, read)| read.saved.is_some()).map(|(height, _)| height);
    let known = shown.chain(channel.acks.iter().map(|ack| ack.height)).min().unwrap_or(u64::MAX);
    reads()
        .filter(move |(at, read)| *at > known && read.saved.is_none())
        .map(|(_, read)| read.epoch)
}
