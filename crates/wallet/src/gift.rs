//! Credit in a one-time account whose key fits in a chat message.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{AccountId, Amount, Digest, SecretKey};

use crate::link::{self, BadLink};

/// Whoever holds it can take the credit, the giver included, until someone has.
///
/// ```
/// use tollgate_protocol::Amount;
/// use tollgate_wallet::Gift;
///
/// let gift = Gift::new(Amount(500_000_000));
/// let message = format!("Here you are: {gift}. Enjoy!");
/// assert_eq!(message.parse(), Ok(gift));
/// ```
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub struct Gift {
    secret: [u8; 16],
    amount: Amount,
}

impl Gift {
    pub(crate) const PREFIX: &str = "tollgate-gift:";

    /// A new gift. It is worth nothing until its [account](Self::account) has been paid.
    pub fn new(amount: Amount) -> Self {
        Self::from_secret(tollgate_runtime::random(), amount)
    }

    /// The gift whose key follows from this secret, which must be unguessable.
    pub fn from_secret(secret: [u8; 16], amount: Amount) -> Self {
        Self { secret, amount }
    }

    /// What it is said to be worth.
    pub fn amount(&self) -> Amount {
        self.amount
    }

    /// Where its credit waits.
    pub fn account(&self) -> AccountId {
        self.key().id()
    }

    /// The key of that account.
    pub fn key(&self) -> SecretKey {
        SecretKey::from_seed(Digest::of("tollgate/gift/1", &self.secret).0)
    }
}

impl fmt::Display for Gift {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&link::encode(Self::PREFIX, self))
    }
}

impl fmt::Debug for Gift {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Gift(of {})", self.amount)
    }
}

impl FromStr for Gift {
    type Err = BadLink;

    fn from_str(text: &str) -> Result<Self, BadLink> {
        link::decode(Self::PREFIX, text)
    }
}
