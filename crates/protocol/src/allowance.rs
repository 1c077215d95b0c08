//! Allowances: gifts that are paid again in each period, from version 4.
//!
//! A giver makes a [batch of gifts](crate::GiftBatch) renew. The account that takes one of them holds its allowance, and
//! may collect the same amount from the giver's account once in each later period. Nothing falls due by itself, so a
//! period that nobody collects costs nothing, and is gone when the next begins.

use crate::{AccountId, Amount, Digest, Timestamp, Transaction};

message! {
    /// What a giver or a holder can do.
    pub enum AllowanceAction {
        /// Makes the signer's open batches renew, for a [transfer's fee](crate::Params::transfer_fee) on each gift. For
        /// a batch that renews already, it changes only the cap, and is free.
        Set {
            /// The batches' [serials](crate::GiftTx::serial), in rising order.
            serials: Vec<Digest>,
            /// How they renew.
            terms: AllowanceTerms,
        },
        /// Ends the allowances at these places of the signer's batches, by their serials. Any whose gift has not been
        /// taken returns that too.
        Revoke(Vec<(Digest, Vec<u16>)>),
        /// Accepts the allowance of a gift that came by a transfer, which the signer did not sign. Otherwise anyone
        /// could use up an account's [room](Allowance::MAX_HELD).
        Accept(AccountId),
        /// Takes one period's credit. The giver also pays a transfer's fee.
        Collect(Period),
    }

    /// What can be asked about allowances.
    pub enum AllowanceQuery {
        /// An account's allowances, and which of these gifts have one for it to accept.
        Held(AccountId, Vec<AccountId>),
        /// Batches, by their [ids](crate::GiftTx::batch_id).
        Given(Vec<Digest>),
        /// The serials of a giver's batches that renew, newest first, or of those before this one. At most
        /// [`Transaction::MAX_ITEMS`] are given. So a giver that has lost its files can still revoke them.
        Serials(AccountId, Option<Digest>),
    }

    /// Answers [`AllowanceQuery::Held`].
    pub struct HeldAllowances {
        /// Those that have not been revoked.
        pub held: Vec<Allowance>,
        /// The accounts of the gifts to [accept](AllowanceAction::Accept).
        pub offered: Vec<AccountId>,
    }
}

document! {
    /// How the gifts of a batch renew.
    #[derive(Copy)]
    pub struct AllowanceTerms {
        /// A period's length, within [`AllowanceTerms::PERIODS_MS`].
        pub every_ms: u64,
        /// The cap: how many periods each is paid for at most, counting the gift.
        pub max_periods: Option<u32>,
    }

    /// One period of one allowance.
    #[derive(Copy)]
    pub struct Period {
        /// Whose account pays.
        pub giver: AccountId,
        /// The [id](crate::GiftTx::batch_id) of the batch.
        pub batch: Digest,
        /// The gift's place in it.
        pub place: u16,
        /// From when it can be collected, by the ledger's clock.
        pub due_ms: Timestamp,
    }

    /// An allowance, as its holder sees it.
    #[derive(Copy)]
    pub struct Allowance {
        /// The first period that has not been collected.
        pub next: Period,
        /// What each period brings.
        pub amount: Amount,
        /// A period's length.
        pub every_ms: u64,
        /// Whether it has reached its cap, which its giver may raise.
        pub is_capped: bool,
    }

    /// A batch's allowances, as their giver sees them.
    pub struct GivenAllowances {
        /// As they now stand.
        pub terms: AllowanceTerms,
        /// One for each gift, in order.
        pub uses: Vec<AllowanceUse>,
    }

    /// What has come of one allowance.
    #[derive(Copy, Default)]
    pub struct AllowanceUse {
        /// How many periods it has been paid for, counting the gift.
        pub periods: u32,
        /// Whether it was revoked, or its gift went back to the giver.
        pub is_ended: bool,
    }
}

impl Allowance {
    /// The most that one account holds. One that has reached its cap gives way to a new one.
    pub const MAX_HELD: u8 = 16;
}

impl AllowanceTerms {
    /// From a second, for tests, to ten years.
    pub const PERIODS_MS: std::ops::RangeInclusive<u64> = 1_000..=3_660 * 86_400_000;
}

impl Period {
    /// The [name](crate::Action::names) under which the ledger remembers that it was collected.
    pub fn name(&self) -> Digest {
        Digest::of("tollgate/allowance-period/1", self)
    }
}

impl AllowanceAction {
    /// The most gifts that it touches.
    pub fn gifts(&self) -> usize {
        match self {
            Self::Set { serials, .. } => serials.len() * Transaction::MAX_ITEMS,
            Self::Revoke(batches) => {
                batches.iter().map(|(_, places)| places.len().max(Transaction::MAX_ITEMS)).sum()
            }
            Self::Accept(_) | Self::Collect(_) => 1,
        }
    }
}

impl AllowanceQuery {
    /// What it counts for against [`Transaction::MAX_ITEMS`].
    pub fn items(&self) -> usize {
        match self {
            Self::Held(_, gifts) => usize::from(Allowance::MAX_HELD) + gifts.len(),
            Self::Given(ids) => ids.len() * (Transaction::MAX_ITEMS / Transaction::MAX_BATCHES),
            Self::Serials(..) => Transaction::MAX_ITEMS,
        }
    }
}
