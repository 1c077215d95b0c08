//! Promises 1 and 2, channel by channel: what is saved never falls, and never passes what was
//! signed or deposited.
//!
//! A read must show every total that was certified at an earlier height, and every total that had
//! been heard before the read began. The second rule is what catches a validator that answers
//! from an old disk, or a whole network that forgot its last blocks.

use tollgate_protocol::{ByteCount, ChannelId, Params, Timestamp};

use super::Violations;
use crate::history::{ChannelHistory, History, Read};
use crate::{Breach, ReadSource};

/// How far hosts' clocks may differ.
const SKEW_MS: u64 = 250;
/// A quorum certifies without the slowest validator, whose own word may trail it by this much.
const LAG_MS: u64 = 5_000;

pub(super) fn check(history: &History, params: &Params, violations: &mut Violations) {
    for id in &history.reopened {
        violations.add(Breach::Overdraft, format_args!("the terms of channel {id:.12} changed"));
    }
    for (&id, channel) in &history.channels {
        let reads: Vec<_> = channel.reads.iter().filter(|read| history.believes(read.by)).collect();
        let floors = floors(channel, &reads);
        if let Some(highest) = floors.iter().map(|floor| floor.total).max() {
            check_ceilings(id, channel, highest, violations);
        }
        // The earliest that a channel can be forgotten is this long after it last took a receipt.
        let kept_epochs = params.closed_epochs.min(params.claim_epochs);
        let kept_until = channel.acks.iter().map(|ack| ack.epoch.plus(kept_epochs)).min();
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
    saved: ByteCount,
    violations: &mut Violations,
) {
    let saved = saved.0;
    let signed = channel.signed.0;
    if saved > signed {
        let detail = format_args!("channel {id:.12} has {saved} saved, and only {signed} signed");
        violations.add(Breach::Overpayment, detail);
    }
    if let Some(deposit) = channel.terms.map(|terms| terms.deposit.0)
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
            (_, ReadSource::Log(_)) => waited > SKEW_MS,
            (earlier, later) if earlier == later => waited > 0,
            _ => waited > LAG_MS,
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
