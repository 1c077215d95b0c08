//! One line of the record. Entries mean the same in any order, so records from many hosts merge
//! by being put in one folder.

use std::time::{SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AccountId, AccountState, Amount, BatchState, ByteCount, ChannelId, ChannelState, ChannelTerms,
    Checkpoint, Denomination, Digest, DrawProof, Epoch, EpochSummary, Era, EraNumber, LockId,
    LockState, LockTerms, Measurement, Payout, ProberId, PublicKey, Purchase, PurseState, Rate,
    RelayId, RelayRecord, Role, Timestamp, ValidatorId,
};

use crate::{EpochPart, QueryId};

/// Something that was done, sent or heard. Certified things are recorded only once verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Entry {
    /// This relay, prober or validator cheats, so nothing is promised to it or expected of its word.
    Dishonest(PublicKey),
    /// Some nodes could not reach the validators, or the validators had no quorum.
    Partition(Span),
    /// This relay was down, gone or out of its users' reach.
    Outage(RelayId, Span),
    /// The genesis already had this channel.
    Preloaded(ChannelState),
    /// The ledger proved that this channel exists.
    Opened(ChannelTerms),
    /// A channel's key signed this total.
    Signed { channel: ChannelId, total: ByteCount },
    /// An honest user wanted more from this channel, and its relay refused or stalled.
    CutOff { channel: ChannelId, why: String },
    /// The log acknowledged this total at `height`, to count in `epoch`.
    Saved { channel: ChannelId, total: ByteCount, epoch: Epoch, height: u64 },
    /// A read of channels left for the log, whether or not it arrived.
    Asked(QueryId),
    /// A read, sent at `asked` and answered in `epoch`, of what is saved on a channel. One that
    /// went through the log names its query.
    Read {
        channel: ChannelId,
        saved: Option<ByteCount>,
        epoch: Epoch,
        asked: Timestamp,
        by: ReadSource,
        query_id: Option<QueryId>,
    },
    /// A purse signed this payment, whether or not it arrived.
    Paying(Box<Payment>),
    /// A prober signed these figures.
    Reported { epoch: Epoch, prober: ProberId, relay: RelayId, bps: Rate, pull_bps: Option<Rate> },
    /// A channel's key signed that it was a probe.
    ProbeDisclosed(ChannelId),
    /// An account asked to leave this role.
    Unbonded { account: AccountId, role: Role },
    /// Somebody sent money to this account, whether or not it arrived.
    Credited(AccountId),
    /// An account at `height`.
    Account { account: AccountId, state: AccountState, height: u64 },
    /// A quorum certified this block.
    Checkpoint(Checkpoint),
    /// A quorum certified this epoch.
    Summary(EpochSummary),
    /// A piece of a certified epoch's payout table.
    Payouts(Epoch, Rows<Payout>),
    /// A piece of its probe table.
    Measurements(Epoch, Rows<Measurement>),
    /// A validator's JSON showed a part of an epoch, with this digest.
    Shown { by: ValidatorId, epoch: Epoch, part: EpochPart, digest: Digest },
    /// A validator's JSON showed this supply.
    Supply { by: ValidatorId, issued: Amount, parts: Vec<Amount> },
    /// A validator's JSON was not what the interface describes.
    Malformed { by: ValidatorId, path: String, why: String },
    /// This key asked to close a channel, whether or not that arrived.
    Released { channel: ChannelId, by: RelayId },
    /// The log said in `epoch` that a channel was closed.
    Closed { channel: ChannelId, epoch: Epoch },
    /// Every user, or every relay, was down.
    AllDown(Span),
    /// The ledger had run this payment by `height`, and gave these terms for its channel.
    Paid { payment: Box<Payment>, terms: Option<ChannelTerms>, height: u64 },
    /// A quorum signed the beacon that draws this roster's committees.
    Drawn(Box<DrawProof>),
    /// This channel pays for a probe or an attack, and not for an honest user's traffic.
    NoUser(ChannelId),
    /// A validator said that this epoch was settled, and was then asked for every epoch's tables.
    Swept { by: ValidatorId, settled: Epoch },
    /// This prober pays for a probe with this channel, and should disclose it.
    Probing { channel: ChannelId, prober: ProberId },
    /// The log acknowledged a prober's reports and disclosures in `epoch`. Each channel has the total that it gave.
    ReportsSaved { prober: ProberId, epoch: Epoch, channels: Vec<(ChannelId, ByteCount)> },
    /// This relay's channels, and the reports on it, are on another record, and are checked there.
    Elsewhere(RelayId),
    /// It was proved that an epoch has no payout for a relay.
    NoPayout(Epoch, RelayId),
    /// The ledger gave these totals for a relay.
    Totals(RelayId, Box<RelayRecord>),
    /// The ledger gave this root for an epoch.
    Root(Epoch, Digest),
    /// A prober signed these totals of a census.
    Counted { epoch: Epoch, prober: ProberId, had_room: bool, places_bps: Vec<(u32, u32)> },
    /// A relay showed this tally, which that prober had signed.
    Tallied { epoch: Epoch, prober: ProberId, relay: RelayId, bytes: ByteCount },
    /// The era before vouched for this one.
    Era(Box<Era>),
    /// This era's key certified the block at `height`, in `epoch`.
    Sealed { era: EraNumber, height: u64, epoch: Epoch },
    /// The ledger ran a reclaim of this note, which is worth nothing from then on.
    Reclaimed(PublicKey),
    /// An answer about notes came from this era.
    InEra(EraNumber),
    /// This account signed these terms for a lock, whether or not they arrived.
    Locking(AccountId, Box<LockTerms>),
    /// A lock at `height`, when `settled` was the newest settled epoch.
    Lock { id: LockId, state: Option<Box<LockState>>, height: u64, settled: Option<Epoch> },
    /// A purse at `height`.
    Purse { purse: AccountId, state: PurseState, height: u64 },
    /// This account signed a transfer or a withdrawal, whether or not it arrived.
    Debited(AccountId),
    /// A batch of gifts at `height`.
    GiftBatch { id: Digest, state: Option<BatchState>, height: u64 },
    /// This account signed a lock's refund, whether or not that arrived.
    Refunding { lock: LockId, by: AccountId },
}

/// A [`Pay`](tollgate_protocol::Pay), without its signatures.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    /// The same for every copy.
    pub digest: Digest,
    /// Who pays.
    pub purse: AccountId,
    /// What it puts in.
    pub notes: Vec<(EraNumber, PublicKey, Denomination)>,
    /// What it buys.
    pub purchase: Purchase,
}

/// Whose word a read is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ReadSource {
    /// A quorum's, at this height.
    Log(u64),
    /// One validator's.
    Validator(ValidatorId),
}

/// A stretch of true time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    /// When it began.
    pub from: Timestamp,
    /// When it ended, or is planned to.
    pub until: Timestamp,
}

impl Span {
    pub(crate) fn contains(&self, moment: Timestamp) -> bool {
        (self.from..=self.until).contains(&moment)
    }
}

/// The system's time, for a process whose clock nobody has tampered with.
pub fn system_time() -> Timestamp {
    let since = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    Timestamp(u64::try_from(since.as_millis()).unwrap_or(u64::MAX))
}

/// The rows in one piece of a table.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rows<R> {
    /// Which piece, from 0.
    pub piece: u32,
    /// How many the table has.
    pub pieces: u32,
    /// Its rows.
    pub rows: Vec<R>,
}

impl<R> From<Vec<R>> for Rows<R> {
    /// A whole table.
    fn from(rows: Vec<R>) -> Self {
        Self { piece: 0, pieces: 1, rows }
    }
}
