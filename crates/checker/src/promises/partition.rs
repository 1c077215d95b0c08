//! Promise 5: in a partition, a channel with money left keeps working.
//!
//! Users say when a relay cuts them off. That is excused only if the relay cheats or was down, or
//! the channel was by then spent or expired. In case they say nothing, honest users who paid honest relays
//! before a partition must also pay them late in it, unless all users or all such relays were down throughout.

use std::collections::BTreeSet;

use tollgate_protocol::{ChannelId, Timestamp};

use super::Violations;
use crate::history::{ChannelHistory, History};
use crate::{Breach, Span};

/// How long after a relay is back its users may still be giving up on old connections.
const NOTICE_MS: u64 = 15_000;
/// A client signs for what it has taken within this long, so its last receipt may trail its leaving.
const LAST_RECEIPT_MS: u64 = 250;

pub(super) fn check(history: &History, violations: &mut Violations) {
    for (at, id, why) in &history.cut_offs {
        if history.partitions.iter().any(|span| span.contains(*at)) && !excused(history, *id, *at) {
            let detail = format_args!("channel {id:.12} had money left at {}, and: {why}", at.0);
            violations.add(Breach::CutOff, detail);
        }
    }
    let busy_seconds = busy_seconds(history);
    for &Span { from, until } in &history.partitions {
        let start = from.0 / 1000;
        let end = until.0 / 1000;
        let half = end.saturating_sub(start) / 2;
        let busy = |seconds| busy_seconds.range(seconds).next().is_some();
        let late = Timestamp((end - half) * 1000);
        let lasts = |span: &Span| span.contains(late) && span.contains(until);
        let is_down = |channel: &ChannelHistory| {
            let outages = channel.terms.and_then(|terms| history.outages.get(&terms.relay));
            outages.is_some_and(|outages| outages.iter().any(lasts))
        };
        let is_all_down =
            history.all_down.iter().any(lasts) || honest_channels(history).all(is_down);
        let stopped = busy(start.saturating_sub(half)..start) && !busy(end - half..end);
        if half >= 5 && stopped && !is_all_down {
            let detail = format_args!("nothing was carried in the last {half} s of a partition");
            violations.add(Breach::CutOff, detail);
        }
    }
}

/// The seconds in which an honest user signed a receipt for an honest relay.
fn busy_seconds(history: &History) -> BTreeSet<u64> {
    let signings = honest_channels(history).flat_map(|channel| &channel.signings);
    signings.map(|(at, _)| at.0 / 1000).collect()
}

/// The channels from honest users to honest relays.
fn honest_channels(history: &History) -> impl Iterator<Item = &ChannelHistory> {
    history.channels.values().filter(|channel| {
        let pays_cheat =
            channel.terms.is_some_and(|terms| history.dishonest.contains(&terms.relay.key()));
        !(pays_cheat || channel.has_no_user || channel.named)
    })
}

fn excused(history: &History, id: ChannelId, at: Timestamp) -> bool {
    let Some(channel) = history.channels.get(&id) else { return true };
    let Some(terms) = channel.terms else { return true };
    let mut outages = history.outages.get(&terms.relay).into_iter().flatten();
    let mut blocks = history.checkpoints.values().flatten();
    history.dishonest.contains(&terms.relay.key())
        || outages.any(|span| Span { until: span.until.plus_ms(NOTICE_MS), ..*span }.contains(at))
        || channel.signed >= terms.deposit && channel.signed_at <= at.plus_ms(LAST_RECEIPT_MS)
        || blocks.any(|block| block.time <= at && block.epoch >= terms.expires)
}
