//! What the log says back, and how anyone checks it offline.
//!
//! Executing a transaction yields one [`Outcome`]. Once a block is final and on their disks, the
//! validators certify a [`Checkpoint`] over its outcomes. A [`Proof`] of one outcome is then a
//! receipt's acknowledgement, a channel's credentials, or the answer to a read.

use crate::census::SinkTicket;
use crate::merkle::Path;
use crate::swap::{Letter, ListedOffer, LockState};
use crate::{
    Amount, BadCertificate, BatchState, ByteCount, Certified, ChannelId, ChannelState,
    Denomination, Digest, Epoch, EraNumber, Memo, Network, Params, ProberId, PublicKey, PurseState,
    RelayRecord, Role, Statement, Timestamp, Version,
};

message! {
    /// The ledger after one block. No protocol version may change its encoding.
    #[derive(Copy)]
    pub struct Checkpoint {
        /// The block's place in the log.
        pub height: u64,
        /// The block's time, by which nodes with wrong clocks can still keep the ledger's hours.
        pub time: Timestamp,
        /// The epoch in which traffic now falls. The one before may still be in its grace.
        pub epoch: Epoch,
        /// When that epoch ends, unless an outage stretches it.
        pub epoch_ends: Timestamp,
        /// The newest settled epoch.
        pub settled: Option<Epoch>,
        /// The Merkle root of the block's outcomes.
        pub outcomes: Digest,
        /// The protocol version that the next block runs under.
        pub version: Version,
        /// The first epoch of the version after that, if a switch is announced.
        pub upgrade_at: Option<Epoch>,
    }

    /// What came of one transaction.
    pub struct Outcome {
        /// Its digest.
        pub transaction: Digest,
        /// The result.
        pub result: TxResult,
    }

    /// Something that was true of the ledger right after a transaction.
    pub enum TxResult {
        /// The transaction changed nothing.
        Refused(Refusal),
        /// Answers claims: each receipt's total, or a higher one, is saved, except those listed.
        /// Also answers reports, likewise.
        Saved {
            /// The epoch in which they count.
            epoch: Epoch,
            /// Places in the transaction's list, in order, and what was wrong there.
            refused: Vec<(u16, Refusal)>,
            /// All that has been newly saved for the sender in that epoch so far. Zero for reports.
            total: ByteCount,
        },
        /// Answers an opening or a renewal, or a query in the order asked. `None` never existed or is forgotten.
        Channels(Vec<Option<ChannelState>>),
        /// Answers an account transaction or a reclaim, or a query in the order asked.
        Accounts(Vec<AccountState>),
        /// Answers a query: whether each note is spent or reclaimed.
        Notes(Vec<bool>),
        /// This key has paid for a pass.
        Pass(PublicKey),
        /// Answers a beacon: this epoch's committees are drawn.
        Drawn(Epoch),
        /// Answers a query: a relay's probers, as drawn.
        Committee(Vec<ProberId>),
        /// Answers a query: a relay's running totals.
        Relay(Box<RelayRecord>),
        /// Answers a query: the roots of settled epochs. One that an upgrade from format 1 found lost is zero.
        Roots(Vec<Digest>),
        /// Answers a query: a prober's part in that epoch's census, if there is one.
        Sink(Option<SinkTicket>),
        /// Answers a query: the rate that stands at each of a relay's places, once enough probers have reported.
        Counted(Option<Vec<u32>>),
        /// Answers a query: the size in which each blinded note was paid for.
        Issued(Vec<Option<Denomination>>),
        /// Answers a query, in the order asked.
        Purses(Vec<PurseState>),
        /// Answers a query: the first and the last generation whose notes can be reclaimed.
        Generations(Option<(u64, u64)>),
        /// Answers a giver, or a query in the order asked. `None` has not been paid for.
        Gifts(Vec<Option<BatchState>>),
        /// Answers an unlocking, or a query in the order asked. `None` never existed or is forgotten.
        Locks(Vec<Option<LockState>>),
        /// Answers a query: the board.
        Offers(Vec<ListedOffer>),
        /// Answers a letter, or a query.
        Letters {
            /// Oldest first.
            letters: Vec<Letter>,
            /// The number to read from next.
            next: u64,
        },
        /// Answers a query: whether each named transfer has run.
        Executed(Vec<bool>),
        /// Answers the purchase of a dated pass: its key, and its payment's last epoch. A later proof lasts that much less.
        DatedPass(PublicKey, Epoch),
        /// Answers a query.
        Entry(crate::Entry),
        /// Answers a holder's query.
        HeldAllowances(crate::HeldAllowances),
        /// Answers a giver's query, in the order asked. `None` does not renew.
        GivenAllowances(Vec<Option<crate::GivenAllowances>>),
        /// Answers a giver's query.
        Serials(Vec<Digest>),
        /// Answers a sponsor's query, in the order asked. `None` is not lent now, or was lent before version 4.
        Sponsored(Vec<Option<crate::RelayId>>),
    }

    /// An outcome and the certificate that covers it: under a kilobyte for a channel.
    pub struct Proof {
        outcome: Outcome,
        path: Path,
        checkpoint: Certified<Checkpoint>,
    }
}

document! {
    /// An account at one moment. One that was never used is empty, not missing.
    #[derive(Default)]
    pub struct AccountState {
        /// What it can spend.
        pub balance: Amount,
        /// The nonce that its next transaction must have.
        pub next_nonce: u64,
        /// What it has at stake.
        pub bonds: Vec<Bond>,
        /// What its last [withdrawal](crate::Withdrawal) left there.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub memo: Option<Memo>,
    }

    /// Stake in one role.
    #[derive(Copy)]
    pub struct Bond {
        /// What for.
        pub role: Role,
        /// How much.
        pub stake: Amount,
        /// A prober's pay, until it is collected. Meanwhile it counts in the draw, as stake does.
        /// Or a sponsored relay's, while probers could still take it back.
        pub earned: Amount,
        /// When it returns to the balance, if its owner has left.
        pub returns: Option<Epoch>,
        /// The part of a relay's stake that returns to its sponsor instead.
        #[serde(default)]
        pub lent: Amount,
    }

    /// Why the ledger would not do something.
    #[derive(Copy, thiserror::Error)]
    #[serde(rename_all = "snake_case")]
    #[allow(missing_docs, reason = "each variant's message describes it")]
    pub enum Refusal {
        #[error("the transaction is malformed")]
        Malformed,
        #[error("the transaction has too many items")]
        Oversized,
        #[error("a signature is forged, or was made for something else")]
        BadSignature,
        #[error("a note was not signed by the mint, or does not open as it is said to")]
        ForgedNote,
        #[error("a note has already been spent")]
        SpentNote,
        #[error("a note is not of the era that is running")]
        WrongEra,
        #[error("a requested note has already been issued")]
        IssuedNote,
        #[error("that costs {needed}, and there is only {available}")]
        InsufficientFunds { needed: Amount, available: Amount },
        #[error("there is no such channel")]
        UnknownChannel,
        #[error("the channel is closed")]
        ClosedChannel,
        #[error("the receipt is for more than the channel's deposit of {deposit}")]
        OverDeposit { deposit: ByteCount },
        #[error("there is no such relay, or it has left")]
        UnknownRelay,
        #[error("wrong nonce: the account's next nonce is {expected}")]
        WrongNonce { expected: u64 },
        #[error("the transaction has expired, or its expiry is too far ahead")]
        TxExpired,
        #[error("that role takes a stake of at least {least}")]
        TooLittleStake { least: Amount },
        #[error("the account does not have that role")]
        NotBonded,
        #[error("that epoch is over, or has not begun")]
        WrongEpoch,
        #[error("the prober was not drawn for that relay")]
        NotDrawn,
        #[error("the lottery ticket is not this prober's for this epoch")]
        FalseTicket,
        #[error("too few validators would stay: another must join first, or a quorum vote to evict")]
        TooFewValidators,
        #[error("only a member of the committee may vote")]
        NotInCommittee,
        #[error("the sponsored stake has been used, has expired, or was taken back")]
        SpentVoucher,
        #[error("there is no such lock")]
        UnknownLock,
        #[error("that secret does not open the lock")]
        WrongPreimage,
        #[error("the lock has not expired")]
        LockNotExpired,
        #[error("that account has no offer on the board")]
        NoOffer,
        #[error("the account has already made a transfer of that name")]
        NameUsed,
        #[error("there is no such allowance, or it has ended or reached its cap")]
        NoAllowance,
        #[error("that period of the allowance is not the one that is due")]
        NotDue,
    }
}

impl AccountState {
    /// A restart raises every next nonce to its era's number times this.
    pub const NONCES_PER_LOG: u64 = 1 << 32;

    /// Whether it is what the ledger gives for an account that it does not know.
    pub fn is_unused(&self) -> bool {
        let first_nonce = self.next_nonce - self.next_nonce % Self::NONCES_PER_LOG;
        *self == Self { next_nonce: first_nonce, ..Self::default() }
    }
}

impl Statement for Checkpoint {
    const DOMAIN: &'static str = "tollgate/checkpoint/3";
}

impl Checkpoint {
    /// The height by which to put checkpoints in order. An upgrade from format 1 begins a new log under
    /// the same key, so the old log's checkpoints stay valid, and all come before the new log's first block.
    pub fn rank(&self) -> u64 {
        if self.version == Version::FORMAT_1 { 0 } else { self.height }
    }

    /// The epoch that has ended and is not settled, if there is one.
    pub fn closing(&self) -> Option<Epoch> {
        self.epoch.previous().filter(|ended| self.settled < Some(*ended))
    }

    /// When an epoch starts, if no outage stretches the epochs between then and now.
    pub fn start_of(&self, epoch: Epoch, params: &Params) -> Timestamp {
        let next = self.epoch.next();
        let distance_ms = epoch.0.abs_diff(next.0).saturating_mul(params.epoch_ms);
        if epoch >= next {
            return self.epoch_ends.plus_ms(distance_ms);
        }
        Timestamp(self.epoch_ends.0.saturating_sub(distance_ms))
    }
}

impl Proof {
    /// Puts a proof together.
    pub fn new(outcome: Outcome, path: Path, checkpoint: Certified<Checkpoint>) -> Self {
        Self { outcome, path, checkpoint }
    }

    /// The outcome and its block, if a quorum certified them.
    pub fn verify(&self, network: &Network) -> Result<(&Outcome, &Checkpoint), BadCertificate> {
        self.check_path()?;
        Ok((&self.outcome, self.checkpoint.verify(network)?))
    }

    /// The same for a channel, a pass or a ticket, which its holder must be able to show while the ledger is out
    /// of reach. A retired era's is good too, unless there has been a restart since, if it claims nothing that
    /// outlasts a channel opened at that era's end. The caller must check that it has not expired.
    pub fn verify_credential(
        &self,
        network: &Network,
    ) -> Result<(&Outcome, &Checkpoint), BadCertificate> {
        let Some(next) = network.era_at(self.era().next()) else { return self.verify(network) };
        let end = next.start;
        let last_expiry = network.params().expiry(end.epoch);
        let is_bounded = match &self.outcome.result {
            TxResult::Channels(all) => {
                all.iter().flatten().all(|it| it.terms.expires <= last_expiry)
            }
            TxResult::Sink(Some(ticket)) => ticket.epoch <= end.epoch,
            TxResult::Pass(_) | TxResult::DatedPass(..) => true,
            _ => false,
        };
        let block = self.checkpoint.unverified();
        let is_past =
            block.rank() <= end.height && block.time <= end.time && block.epoch <= end.epoch;
        if !is_bounded || !is_past || self.era() < network.origin().number {
            return Err(BadCertificate::Retired);
        }
        self.verify_in_own_era(network)
    }

    /// As [`Certified::verify_in_own_era`].
    pub fn verify_in_own_era(
        &self,
        network: &Network,
    ) -> Result<(&Outcome, &Checkpoint), BadCertificate> {
        self.check_path()?;
        Ok((&self.outcome, self.checkpoint.verify_in_own_era(network)?))
    }

    /// The era that is said to have certified it.
    pub fn era(&self) -> EraNumber {
        self.checkpoint.era()
    }

    fn check_path(&self) -> Result<(), BadCertificate> {
        let is_covered = self.path.proves(&self.outcome, self.checkpoint.unverified().outcomes);
        is_covered.then_some(()).ok_or(BadCertificate::NotCovered)
    }

    /// The outcome, for routing and cheap refusals. Believe nothing in it.
    pub fn unverified(&self) -> &Outcome {
        &self.outcome
    }

    /// The certificate that it rests on.
    pub fn checkpoint(&self) -> &Certified<Checkpoint> {
        &self.checkpoint
    }
}

impl TxResult {
    /// What this says about one channel, if anything.
    pub fn channel(&self, id: ChannelId) -> Option<&ChannelState> {
        let Self::Channels(channels) = self else { return None };
        channels.iter().flatten().find(|channel| channel.terms.id == id)
    }
}
