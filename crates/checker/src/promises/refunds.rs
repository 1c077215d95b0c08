//! No refund overtakes a receipt. Until its claim window ends, a channel takes receipts unless its
//! whole deposit is saved, or its own relay has asked to close it.

use tollgate_protocol::{Epoch, Timestamp};

use super::{Closings, SKEW_MS, Violations};
use crate::history::{ChannelHistory, History};
use crate::{Breach, ReadSource};

pub(super) fn check(history: &History, closings: &Closings, violations: &mut Violations) {
    for (id, channel) in &history.channels {
        let Some(terms) = channel.terms else { continue };
        if history.dishonest.contains(&terms.relay.key()) {
            continue;
        }
        let ends = closings.window_ends(terms);
        let is_excused = |heard: Timestamp, epoch| {
            epoch >= ends
                || history.released(terms).is_some_and(|asked| asked <= heard.plus_ms(SKEW_MS))
                || closings.spent(channel, terms).is_some_and(|spent| spent <= epoch)
        };
        let closed = channel.seen_closed.iter().copied().chain(forgotten(channel));
        if let Some((_, epoch)) = closed.filter(|&(heard, epoch)| !is_excused(heard, epoch)).min() {
            let detail = format_args!(
                "channel {id:.12} was closed by epoch {epoch}, unasked, and had until {ends}"
            );
            violations.add(Breach::EarlyRefund, detail);
        }
    }
}

/// Each time that the log knew nothing of a channel that it had known in an earlier block.
fn forgotten(channel: &ChannelHistory) -> impl Iterator<Item = (Timestamp, Epoch)> {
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
        .map(|(_, read)| (read.heard, read.epoch))
}
