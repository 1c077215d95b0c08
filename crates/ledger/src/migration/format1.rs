//! From a snapshot in storage format 1 to one of protocol version 2.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AccountId, AddressTag, Amount, ByteCount, ChannelId, Checkpoint, Digest, Epoch, Params,
    ProberId, Rate, RelayId, Timestamp, ValidatorId, Version,
};

use super::version2::{self, Upgrades};
use super::{ABSENT, NO_ITEMS};
use crate::BadSnapshot;

const HEADER: [u8; 16] = *b"tollgate/state12";
const PAGE: usize = 1024;
const NEVER: Deadline = u32::MAX;
/// The smallest note. An account with less may be forgotten.
const DUST: Amount = Amount(1 << 16);
/// What an account or a channel has in place of a purse's number.
const NO_PAYER: u32 = 0;

macro_rules! layout {
    ($($item:item)*) => {$(
        #[derive(BorshSerialize, BorshDeserialize)]
        $item
    )*};
}

/// A map or a set is encoded as a list, in order of key.
type Map<K, V> = Vec<(K, V)>;
type Deadline = u32;
/// Pages of records, by their deadline.
type Table<R> = Map<Deadline, Vec<Vec<R>>>;
/// A prober's VRF proof, and its output.
type Lotteries = Map<ProberId, ([u8; 80], Digest)>;
type AllowanceId = (Epoch, RelayId, ProberId);
/// A fingerprint and a denomination.
type Nullifier = ([u8; 15], u8);
type RelayIndex = u32;

layout! {
    struct State {
        checkpoint: Option<Checkpoint>,
        /// Of the last settled epoch.
        root: Option<Digest>,
        upgrades: Upgrades,
        clock: Clock,
        issued: Amount,
        fees: Amount,
        burned: Amount,
        validators: Validators,
        stakes: (Map<(u8, AccountId), Member>, Amount),
        scorer: Scorer,
        probes: Probes,
        earnings: Earnings,
        accounts: Accounts,
        nullifiers_flushed_before: Epoch,
        nullifiers: Map<Epoch, Table<Nullifier>>,
        notes: Amount,
        channels: Table<Channel>,
        escrow: Amount,
    }

    struct Clock {
        now: Option<Timestamp>,
        running: Span,
        /// Its epoch, how long it has run, and what its leaders had said.
        grace: Option<(Span, u64, u64, Vec<ValidatorId>)>,
        outages: (u64, u8, u64),
    }

    struct Span {
        epoch: Epoch,
        start: Timestamp,
        end: Timestamp,
        inherited: bool,
    }

    struct Validators {
        committee: Vec<ValidatorId>,
        incoming: Vec<ValidatorId>,
        approved: Vec<ValidatorId>,
        votes: Map<ValidatorId, Vec<ValidatorId>>,
    }

    struct Member {
        entry: Entry,
        stake: Amount,
        earned: Amount,
        returns: Option<Epoch>,
    }

    enum Entry {
        Relay { claim: Rate, tag: AddressTag },
        Prober { link: Rate },
        Validator { endpoint: Option<(ValidatorId, String, String)> },
    }

    struct Scorer {
        phase: Phase,
        records: Map<RelayId, RelayRecord>,
        budgets: Map<AddressTag, u64>,
        last_pulls: Map<AddressTag, (Epoch, Rate, u8)>,
        lotteries: Lotteries,
    }

    enum Phase {
        Settled,
        Frozen { roster: Roster, beacon: (Epoch, Digest) },
        Drawn { draw: Draw, reports: Vec<Option<Report>> },
    }

    struct Report {
        bps: Rate,
        status: u8,
        pull_bps: Option<Rate>,
    }

    struct Roster {
        epoch: Epoch,
        relays: Vec<RosterRelay>,
        probers: Vec<(ProberId, Amount, Rate)>,
    }

    struct RosterRelay {
        id: RelayId,
        claim: Rate,
        tag: AddressTag,
        expected: Rate,
        newcomer: bool,
        pulls: u8,
        scrutiny: u8,
        priority: u32,
        barred: bool,
        contested: bool,
    }

    struct Draw {
        roster: Roster,
        randomness: Digest,
        groups: Vec<PrefixGroup>,
    }

    struct PrefixGroup {
        tag: AddressTag,
        members: Vec<u32>,
        committee: Vec<u32>,
        pulls: u8,
        scrutiny: u8,
    }

    struct RelayRecord {
        history: ScoreHistory,
        earned: ByteCount,
        carried: Rate,
        upper_bound: Option<Rate>,
        left_out: u8,
        contested: u8,
        answered: Option<bool>,
        answered_in: Option<AddressTag>,
        pulled_in: Option<AddressTag>,
    }

    struct ScoreHistory {
        pulls: Vec<[Rate; 3]>,
        in_prefix: Vec<Rate>,
        majority_bps: Rate,
        failures: [u8; 2],
        epochs_unpulled: u64,
    }

    struct Probes {
        rounds: Map<Epoch, Round>,
        overdue: Map<AllowanceId, ByteCount>,
        debts: Map<RelayId, Map<(Epoch, ProberId), [ByteCount; 2]>>,
        open: Vec<(ChannelId, Epoch, AllowanceId)>,
    }

    struct Round {
        draw: Draw,
        lotteries: Lotteries,
        used: Vec<(ByteCount, u8, ByteCount)>,
        unused: u64,
    }

    struct Earnings {
        indexes: Map<RelayId, RelayIndex>,
        relays: Vec<RelayEarnings>,
        vacant: Vec<RelayIndex>,
        owed: Amount,
    }

    struct RelayEarnings {
        relay: RelayId,
        channels: u64,
        signed: ByteCount,
        probe: ByteCount,
        age: u64,
        held: Map<u64, ByteCount>,
        spare_cap: Map<u64, ByteCount>,
    }

    struct Accounts {
        accounts: Table<Account>,
        executed: Table<Digest>,
        total: Amount,
    }

    struct Account {
        id: AccountId,
        balance: Amount,
        next_nonce: u64,
        may_empty_for_free: bool,
        has_paid_fee: bool,
    }

    struct Channel {
        id: ChannelId,
        deposit: ByteCount,
        saved: ByteCount,
        fresh: u32,
        relay: RelayIndex,
        expires: Deadline,
        touched: u16,
        closed: bool,
        named: bool,
    }
}

/// The result is the state before a new log's first block. Every root but the last is zero, and there are no totals.
pub fn convert(params: &Params, snapshot: &[u8]) -> Result<Vec<u8>, BadSnapshot> {
    let old: State = borsh::from_slice(snapshot.strip_prefix(&HEADER).ok_or(BadSnapshot::Format)?)?;
    let checkpoint = old.checkpoint.map(|last| Checkpoint { height: 0, ..last });
    let upgrades: Upgrades = (Version::SECOND, None, None, Vec::new());

    let Clock { now, running, grace, outages } = old.clock;
    let epoch = running.epoch;
    let unsettled = grace.as_ref().map_or(epoch, |(span, ..)| span.epoch);
    let clock = (now, running, grace.map(|(span, ran_ms, ..)| (span, ran_ms, NO_ITEMS)), outages);
    let mut roots = vec![Digest::ZERO; unsettled.0.saturating_sub(1) as usize];
    roots.extend(old.root);

    let loans = NO_ITEMS;
    let least_nonce = 0_u64;
    let Accounts { accounts, executed, total } = old.accounts;
    let accounts = (convert_accounts(accounts), executed, total, least_nonce);

    let oldest_generation =
        (epoch.0 / params.generation_epochs).saturating_sub(params.redeem_generations);
    let keysets = (Some((params.generation_epochs, oldest_generation)), vec![epoch]);
    let notes = (old.nullifiers_flushed_before, old.nullifiers, old.notes, keysets);

    let idle = (NO_ITEMS, ABSENT, Epoch(0), 0_u64, Amount::ZERO);
    let last_restart = ABSENT;
    let channels = (convert_channels(old.channels), old.escrow, idle, last_restart);

    let totals = ([Timestamp(0); 27], NO_ITEMS);
    let [refunds, gifts, board] = [NO_ITEMS; 3];
    let locks = (NO_ITEMS, Amount::ZERO);
    let census = ((ABSENT, ABSENT, NO_ITEMS), ABSENT, ABSENT, false, 0_u64, ABSENT);
    let purses = [NO_ITEMS; 3];
    Ok(borsh::to_vec(&(
        (version2::HEADER, checkpoint, upgrades, clock, old.issued, old.fees, old.burned),
        (old.validators, old.stakes, loans, old.scorer, old.probes, old.earnings),
        (accounts, notes, channels, roots, totals, refunds, gifts, locks, board, census, purses),
    ))?)
}

/// An account that no fee had paid for was to be charged at its deadline. That is waived.
fn convert_accounts(accounts: Table<Account>) -> Table<impl BorshSerialize> {
    let mut buckets = BTreeMap::<Deadline, Vec<_>>::new();
    for (deadline, pages) in accounts {
        for Account { id, balance, next_nonce, may_empty_for_free, .. } in
            pages.into_iter().flatten()
        {
            let has_gift = false;
            let memo = ABSENT;
            let bucket = buckets.entry(if balance < DUST { deadline } else { NEVER }).or_default();
            bucket.push((id, balance, next_nonce, may_empty_for_free, has_gift, NO_PAYER, memo));
        }
    }
    paged(buckets)
}

fn convert_channels(channels: Table<Channel>) -> Table<impl BorshSerialize> {
    let convert = |channel| {
        let Channel { id, deposit, saved, fresh, relay, expires, touched, closed, named } = channel;
        (id, deposit, saved, fresh, relay, NO_PAYER, expires, touched, closed, named)
    };
    paged(
        channels.into_iter().map(|(deadline, pages)| {
            (deadline, pages.into_iter().flatten().map(convert).collect())
        }),
    )
}

fn paged<R: Clone>(buckets: impl IntoIterator<Item = (Deadline, Vec<R>)>) -> Table<R> {
    let pages = |records: Vec<R>| records.chunks(PAGE).map(<[R]>::to_vec).collect();
    buckets.into_iter().map(|(deadline, records)| (deadline, pages(records))).collect()
}
