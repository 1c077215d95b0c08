//! The ledger's half of an atomic swap: hash time-locked transfers, and a board on which traders meet.
//!
//! An exchange lists an [`Offer`], and customers write to its mailbox. Both go through the log. So an exchange
//! needs no address of its own, and whoever can reach the ledger can reach it, even with no credit.

use sha2::{Digest as _, Sha256};

use crate::{
    AccountId, Amount, ChainAddress, Checkpoint, Digest, Epoch, Params, Refusal, Timestamp,
};

byte_string! {
    /// Names a lock. Only its sender can make one with this id.
    LockId, 32
}

byte_string! {
    /// The secret that opens a lock.
    Preimage, 32
}

byte_string! {
    /// The SHA-256 of a [`Preimage`]. Other chains can compute that cheaply, and cannot BLAKE3.
    LockHash, 32
}

message! {
    /// What an account can do in a swap.
    pub enum SwapAction {
        /// Sets credit aside, for a transfer's fee. A second one with the same terms does nothing.
        Lock(LockTerms),
        /// Takes back one of its own locks that has expired, unless that has been opened.
        Refund(LockId),
        /// Lists an offer for a transfer's fee, or replaces its listed one for a renewal's.
        Offer(Box<Offer>),
        /// A lock that needs, and uses up, a name as a [named transfer](crate::Action::NamedTransfer) does.
        NamedLock(LockTerms, Digest),
    }

    /// What anyone can do, with no account.
    pub enum SwapTx {
        /// Pays a lock to its recipient, unless it has been refunded. It is answered with the lock.
        Unlock(LockId, Preimage),
        /// Writes to the mailbox of an account that has an offer. It is answered with no letters.
        Post(AccountId, Letter),
    }

    /// What can be asked about swaps.
    pub enum SwapQuery {
        /// These locks.
        Locks(Vec<LockId>),
        /// Every listed offer, in order of account.
        Offers,
        /// An account's letters from this number on, at most [`Letter::MAX_AT_ONCE`] of them.
        Letters(AccountId, u64),
    }

    /// What never changes about a lock.
    #[derive(Copy)]
    pub struct LockTerms {
        /// Tells it from the sender's other locks.
        pub tag: Digest,
        /// Who gets the credit, whoever shows the preimage.
        pub to: AccountId,
        /// At least the smallest note.
        pub amount: Amount,
        /// What opens it.
        pub hash: LockHash,
        /// Once this epoch has settled, the sender may take it back. So a halt uses up none of its time.
        pub expires: Epoch,
    }

    /// A lock at one moment.
    #[derive(Copy)]
    pub struct LockState {
        /// Whose credit it was.
        pub from: AccountId,
        /// As they were signed.
        pub terms: LockTerms,
        /// Where the credit is.
        pub status: LockStatus,
    }

    /// A lock ends once, in one of two ways.
    #[derive(Copy)]
    pub enum LockStatus {
        /// The credit is in escrow.
        Locked,
        /// The recipient has it.
        Unlocked(Preimage),
        /// The sender has it back.
        Refunded,
    }

    /// An exchange's prices. The ledger vouches for nothing in it.
    pub struct Offer {
        /// What it calls itself.
        pub name: String,
        /// The chain's EIP-155 id.
        pub chain: u64,
        /// The ERC-20 token that it trades.
        pub token: ChainAddress,
        /// What it calls that token.
        pub symbol: String,
        /// How many decimal places the token has.
        pub decimals: u8,
        /// Its own address on the chain.
        pub address: ChainAddress,
        /// What it asks for 1 GB, in the token's smallest units, if it sells credit.
        pub sells_at: Option<u128>,
        /// What it pays for 1 GB, if it buys credit.
        pub buys_at: Option<u128>,
        /// The tokens that it has to buy with.
        pub budget: u128,
        /// Its smallest trade.
        pub least: Amount,
        /// Its largest.
        pub most: Amount,
    }

    /// An offer on the board.
    pub struct ListedOffer {
        /// Whose it is.
        pub account: AccountId,
        /// The credit that this account has now.
        pub balance: Amount,
        /// When it was last listed or replaced.
        pub renewed: Timestamp,
        /// What it says.
        pub offer: Offer,
    }

    /// A message to an exchange. Anyone can read it.
    pub struct Letter {
        /// Random. It tells a letter that is written again from a copy of the transaction.
        pub nonce: u64,
        /// At most [`Letter::MAX_BYTES`].
        pub body: Vec<u8>,
    }
}

impl LockId {
    /// The id of this sender's lock with this [tag](LockTerms::tag).
    pub fn of(from: AccountId, tag: Digest) -> Self {
        Self(Digest::of("tollgate/lock/1", &(from, tag)).0)
    }
}

impl Preimage {
    /// The hash that it opens.
    pub fn hash(&self) -> LockHash {
        LockHash(Sha256::digest(self.0).into())
    }
}

impl LockTerms {
    /// Whether the sender may take it back after this block.
    pub fn has_expired(&self, block: &Checkpoint) -> bool {
        block.settled >= Some(self.expires)
    }

    /// Once this epoch has settled, the ledger refunds it unasked, since its sender may have lost its id.
    pub fn abandoned(&self, params: &Params) -> Epoch {
        self.expires.plus(params.hold_epochs.saturating_mul(4))
    }
}

impl Offer {
    /// The most on the board. When it is full, an account with more credit takes the place of the one with least.
    pub const MAX_LISTED: usize = 64;
    /// The longest name or symbol.
    pub const MAX_TEXT_BYTES: usize = 32;
    /// `10^MAX_DECIMALS` fits in 128 bits.
    pub const MAX_DECIMALS: u8 = 38;
    /// One that has not been renewed for this long leaves the board, with its mailbox, when an epoch settles.
    pub const LIFE_MS: u64 = 3_600_000;

    /// Checks that it is short, and safe to print.
    pub fn check(&self) -> Result<(), Refusal> {
        let is_plain = |text: &str| {
            (1..=Self::MAX_TEXT_BYTES).contains(&text.len())
                && text.chars().all(|letter| letter.is_alphanumeric() || " .-'".contains(letter))
        };
        let is_sound = is_plain(&self.name)
            && is_plain(&self.symbol)
            && self.decimals <= Self::MAX_DECIMALS
            && self.least <= self.most;
        is_sound.then_some(()).ok_or(Refusal::Malformed)
    }
}

impl Letter {
    /// Room for an order, and too little to carry traffic.
    pub const MAX_BYTES: usize = 256;
    /// A mailbox keeps this many of its newest.
    pub const MAX_KEPT: usize = 512;
    /// The most in one answer.
    pub const MAX_AT_ONCE: usize = 64;
}

impl SwapTx {
    pub(crate) fn check_shape(&self) -> Result<(), Refusal> {
        match self {
            Self::Post(_, letter) if letter.body.len() > Letter::MAX_BYTES => {
                Err(Refusal::Oversized)
            }
            _ => Ok(()),
        }
    }
}

impl SwapQuery {
    /// The most records that its answer has.
    pub fn items(&self) -> usize {
        match self {
            Self::Locks(ids) => ids.len(),
            Self::Offers => Offer::MAX_LISTED,
            Self::Letters(..) => Letter::MAX_AT_ONCE,
        }
    }
}
