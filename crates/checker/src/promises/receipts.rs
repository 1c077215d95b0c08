//! Promises 1 and 2, channel by channel: what is saved never falls, and never passes what was
//! signed by then, or deposited.
//!
//! A read must show every total that was certified at an earlier height, and every total that had
//! been heard before the read began. The second rule is what catches a validator that answers
//! from an old disk, or a whole network that forgot its last blocks.

use tollgate_protocol::{ByteCount, ChannelId, Timestamp};

use super::{Closings, SKEW_MS, Violations};
use crate::history::{ChannelHistory, History, Read};
use crate::{Breach, ReadSource};

pub(super) fn check(history: &History, closings: &Closings, violations: &mut Violations) {
    for id in &history.reopened {
        violations.add(Breach::Overdraft, format_args!("the terms of channel {id:.12} changed"));
    }
    let renewals = history.payments.renewals();
    for (&id, channel) in &history.channels {
        let reads: Vec<_> = channel.reads.iter().filter(|read| history.believes(read.by)).collect();
        let floors = floors(channel, &reads);
        let renewed = renewals.get(&id).copied().unwrap_or_default();
        check_ceilings(id, channel, renewed, &floors, violations);
        let is_gone = reads.iter().any(|read| read.saved.is_none());
        let kept_until = is_gone.then(|| closings.kept_until(channel)).flatten();
        for read in reads {
            if read.saved.is_some() || kept_until.is_some_and(|until| read.epoch < until) {
                check_read(id, read, history.began(read), &floors, violations);
            }
        }
    }
}

/// Evidence that at least this much is saved.
struct Floor {
    total: ByteCount,
    heard: Timestamp,
    by: ReadSource,
}

fn floors(channel: &ChannelHistory, reads: &[&Read]) -> Vec<Floor> {
    let acks = channel.acks.iter();
    let acks = acks.map(|ack| Floor {
        total: ack.total,
        heard: ack.heard,
        by: ReadSource::Log(ack.height),
    });
    let reads = reads.iter();
    let reads =
        reads.filter_map(|read| Some(Floor { total: read.saved?, heard: read.heard, by: read.by }));
    acks.chain(reads).collect()
}

fn check_ceilings(
    id: ChannelId,
    channel: &ChannelHistory,
    renewed: ByteCount,
    floors: &[Floor],
    violations: &mut Violations,
) {
    let signed_then = |floor: &Floor| channel.signed_by(floor.heard.plus_ms(SKEW_MS));
    if let Some(floor) = floors.iter().find(|floor| floor.total > signed_then(floor)) {
        let detail = format_args!(
            "at {}, channel {id:.12} had {} saved, and only {} signed",
            floor.heard.0,
            floor.total.0,
            signed_then(floor).0,
        );
        violations.add(Breach::Overpayment, detail);
    }
    let saved = floors.iter().map(|floor| floor.total.0).max().unwrap_or_default();
    // A renewal may have run unanswered.
    let unseen = channel.least_deposit.saturating_add(renewed);
    if let Some(deposit) = channel.terms.map(|terms| terms.deposit.max(unseen).0)
        && saved > deposit
    {
        let detail = format_args!("channel {id:.12} has {saved} saved, on a deposit of {deposit}");
        violations.add(Breach::Overdraft, detail);
    }
}

fn check_read(
    id: ChannelId,
    read: &Read,
    began: Timestamp,
    floors: &[Floor],
    violations: &mut Violations,
) {
    let precedes = |floor: &&Floor| {
        let waited = began.ms_since(floor.heard);
        match (floor.by, read.by) {
            (ReadSource::Log(earlier), ReadSource::Log(later)) => {
                earlier < later || waited > SKEW_MS
            }
            (earlier, later) if earlier == later => waited > 0,
            _ => waited > SKEW_MS,
        }
    };
    let higher = floors.iter().filter(|floor| floor.total > read.saved.unwrap_or_default());
    if let Some(floor) = higher.filter(precedes).min_by_key(|floor| floor.heard) {
        let detail = format_args!(
            "channel {id:.12} had {} saved by {:?}; {} ms later, at {}, {:?} showed {:?}",
            floor.total.0,
            floor.by,
            began.ms_since(floor.heard),
            began.0,
            read.by,
            read.saved.map(|saved| saved.0),
        );
        violations.add(Breach::LostReceipt, detail);
    }
}
