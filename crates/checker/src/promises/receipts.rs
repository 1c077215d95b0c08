//! Promises 1 and 2, channel by channel: what is saved never falls, and never passes what was
//! signed or deposited.
//!
//! A read must show every total that was certified at an earlier height, and every total that had
//! been heard before the read began. The second rule is what catches a validator that answers
//! from an old disk, or a whole network that forgot its last blocks.

use tollgate_protocol::{ByteCount, ChannelId, ChannelTerms, Epoch, Params, Timestamp};

use super::Violations;
use crate::history::{ChannelHistory, History, Read, claiming};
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
        let is_gone = reads.iter().any(|read| read.saved.is_none());
        let kept_until = is_gone.then(|| kept_until(history, params, channel)).flatten();
        for read in reads {
            if read.saved.is_some() || kept_until.is_some_and(|until| read.epoch < until) {
                check_read(id, read, history.began(read), &floors, violations);
            }
        }
    }
}

/// The first epoch in which a read may find that the ledger has forgotten a channel.
fn kept_until(history: &History, params: &Params, channel: &ChannelHistory) -> Option<Epoch> {
    if let Some(terms) = channel.terms
        && let Some(closing) = earliest_closing(history, params, channel, terms)
    {
        // A channel goes when its last epoch settles, by which time the next has begun.
        let until = closing.plus(params.closed_epochs).next();
        return Some(until.min(terms.expires.plus(params.claim_epochs)));
    }
    let kept_epochs = params.closed_epochs.min(params.claim_epochs);
    channel.acks.iter().map(|ack| ack.epoch.plus(kept_epochs)).min()
}

/// The earliest epoch in which a channel can have closed, if its relay asked for that or it was spent.
/// Acknowledgements do not date it: an answer can be lost, and a repeat is acknowledged long afterwards.
fn earliest_closing(
    history: &History,
    params: &Params,
    channel: &ChannelHistory,
    terms: ChannelTerms,
) -> Option<Epoch> {
    let believed = channel.reads.iter().filter(|read| history.believes(read.by));
    let acknowledged = channel.acks.iter().map(|ack| ack.total);
    let highest = acknowledged.chain(believed.filter_map(|read| read.saved)).max()?;
    let is_closed_unspent = !channel.seen_closed.is_empty() && highest < terms.deposit;
    let spent = channel.first_signed(terms.deposit).filter(|_| !is_closed_unspent);
    let causes = [(history.released(terms), highest), (spent, terms.deposit)];
    let closing =
        |(cause, total): (Option<_>, _)| Some(open_until(history, params, channel, cause?, total));
    causes.into_iter().filter_map(closing).min()
}

/// The earliest epoch in which something that happened at `cause` can have closed a channel with
/// `total` saved. A closed channel takes no higher total, so that had been signed and saved first.
fn open_until(
    history: &History,
    params: &Params,
    channel: &ChannelHistory,
    cause: Timestamp,
    total: ByteCount,
) -> Epoch {
    let sent = cause.max(channel.first_signed(total).unwrap_or_default());
    let mut closing = claiming_at(history, params, sent);
    for read in channel.reads.iter().filter(|read| history.believes(read.by)) {
        let Some(saved) = read.saved else { continue };
        // The log's read of a closed channel is heard together with the news that it is closed.
        let says_open =
            matches!(read.by, ReadSource::Log(_)) && !channel.seen_closed.contains(&read.heard);
        if saved >= total && !says_open {
            continue;
        }
        // The epoch before the read's may be in its grace, unless an earlier block has settled it.
        closing = closing.max(read.epoch.previous().unwrap_or_default());
        if let ReadSource::Log(height) = read.by {
            let before = history.checkpoints.range(..height).next_back();
            let settled = before.and_then(|(_, blocks)| blocks.iter().map(claiming).min());
            closing = closing.max(settled.unwrap_or_default());
        }
    }
    closing
}

/// The earliest epoch in which claims that were sent at this time can have counted.
fn claiming_at(history: &History, params: &Params, sent: Timestamp) -> Epoch {
    let bound = |(epoch, heard): (&Epoch, &Timestamp)| match heard.plus_ms(SKEW_MS).ms_since(sent) {
        0 => *epoch,
        later_ms => {
            // What was heard later counts too, since no epoch is short. One more may have been in its
            // grace, but the ledger leaves at least 3/8 of an epoch between settlements.
            let by_length = later_ms.div_ceil(params.epoch_ms) + 1;
            let by_settlements = later_ms / (params.epoch_ms / 8 * 3) + 1;
            Epoch(epoch.0.saturating_sub(by_length.min(by_settlements)))
        }
    };
    history.claiming_by.iter().map(bound).max().unwrap_or_default()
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
