//! What a giver asks for, and why that may be refused.

use serde::{Deserialize, Serialize};
use tollgate_protocol::{AllowanceTerms, Amount};

use super::{SINGLES, describe_period};
use crate::{PaymentError, WalletError};

/// The gifts of a campaign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order {
    /// One name is paid for once.
    pub name: String,
    /// Whether the user chose that name. If not, it gives way to that of an equal order which was cut short.
    pub is_named: bool,
    /// What each link is.
    pub kind: Kind,
    /// What each is worth.
    pub amount: Amount,
    /// How many there are.
    pub count: u32,
    /// One for each, or none.
    pub labels: Vec<String>,
    /// For how long they can be taken, at least.
    pub life_ms: Option<u64>,
    /// How each renews once it is taken, if it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub allowance: Option<AllowanceTerms>,
}

/// What a link is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A [`Gift`](crate::Gift).
    Gift,
    /// An [`Invitation`](crate::Invitation).
    Invitation,
    /// A [`Sponsorship`](crate::Sponsorship).
    Volunteer,
}

/// Why a campaign was not made, found or changed.
#[derive(Clone, Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum CampaignError {
    #[error("{0}; nothing was paid")]
    BadOrder(String),
    #[error("no gifts are named `{0}` here; `tollgate wallet gifts list` has the names")]
    Unknown(String),
    #[error("the name `{0}` has been used for other gifts; choose another")]
    NameInUse(String),
    #[error(
        "the gifts named `{name}` were made {}, and nothing more was paid; ask for the same to see them, or choose another name",
        .every_ms.map_or("without --every".into(), |ms| format!("with --every {}", describe_period(ms)))
    )]
    OtherPeriod { name: String, every_ms: Option<u64> },
    #[error(
        "the invitations named `{0}` are found again, and `tollgate wallet gifts` can list, reclaim or revoke them; \
         nothing was paid. Their links cannot be printed, since only the .campaigns file that made them has their \
         relays. Those that were handed out still work. `tollgate wallet gifts refresh {0}` buys passes for new relays, \
         and prints the waiting links"
    )]
    DealtElsewhere(String),
    #[error(
        "another machine has made {paid} gifts named `{name}`, and nothing more was paid; ask for that many to see or reclaim them, and give any others a new name"
    )]
    OtherCount { name: String, paid: u32 },
    #[error(
        "nothing was paid, because an equal command was cut short, and its links may have been handed out; add \
         `--name {0}` to finish and print those, or run this again to pay for new ones"
    )]
    MayRepeat(String),
    #[error("the gifts named `{0}` have expired or were taken back; choose another name")]
    Over(String),
    #[error("that takes {needed} with fees, and the account has {available}; nothing was sent")]
    Short { needed: Amount, available: Amount },
    #[error("no relay is listed yet, so there is none to invite to; start one, and run this again")]
    NoRelay,
    #[error(
        "the gifts named `{0}` do not renew; `tollgate wallet gifts reclaim` takes back those that are waiting"
    )]
    NoAllowances(String),
    #[error(
        "there is no link {number}, since they are numbered from 1 to {count}; nothing was changed"
    )]
    NoSuchLink { number: u32, count: u32 },
    #[error("`{0}` was cut short; finish it with the command that began it, or revoke all of it")]
    Unfinished(String),
    #[error("a restart of the network lost {what}, and it could not be made again yet: {why}")]
    NotRedone { what: String, why: String },
    #[error(transparent)]
    Payment(#[from] PaymentError),
    #[error(transparent)]
    Wallet(#[from] WalletError),
}

impl Order {
    /// The most gifts in one campaign.
    pub const MAX_COUNT: u32 = 1_000_000;
    /// The most characters in a label.
    pub const MAX_LABEL: usize = 200;
    const MAX_NAME: usize = 64;

    /// A name that has never been used.
    pub fn new_name() -> String {
        format!("gifts-{}", hex::encode(tollgate_runtime::random::<[u8; 8]>()))
    }

    pub(super) fn check(&self) -> Result<(), CampaignError> {
        let bad = |why: String| Err(CampaignError::BadOrder(why));
        let name = &self.name;
        let is_plain = name.starts_with(char::is_alphanumeric)
            && !name.ends_with(' ')
            && name
                .chars()
                .all(|letter| letter.is_alphanumeric() || "-_. \u{200c}".contains(letter));
        if !is_plain || name.chars().count() > Self::MAX_NAME || name == SINGLES {
            return bad(format!(
                "a name has up to {} letters, digits, spaces and `-_.`, and is not `{SINGLES}`",
                Self::MAX_NAME
            ));
        }
        if !(1..=Self::MAX_COUNT).contains(&self.count) {
            return bad(format!("one name has from 1 to {} links", Self::MAX_COUNT));
        }
        if !self.labels.is_empty() && self.labels.len() != self.count as usize {
            return bad(format!("there are {} labels for {} links", self.labels.len(), self.count));
        }
        let is_unfit = |label: &String| {
            label.chars().count() > Self::MAX_LABEL || label.contains(char::is_control)
        };
        if let Some(place) = self.labels.iter().position(is_unfit) {
            return bad(format!(
                "label {} has a control character, or over {} characters",
                place + 1,
                Self::MAX_LABEL
            ));
        }
        if self.amount == Amount::ZERO || self.life_ms == Some(0) {
            return bad("neither the amount nor the time until they expire may be zero".into());
        }
        if let Some(terms) = self.allowance {
            if self.kind == Kind::Volunteer {
                return bad("a stake cannot renew".into());
            }
            if !AllowanceTerms::PERIODS_MS.contains(&terms.every_ms) {
                return bad("a period lasts from 1 second to 10 years".into());
            }
        }
        Ok(())
    }

    pub(super) fn asks_the_same_as(&self, other: &Self) -> bool {
        (self.kind, self.amount, self.count, &self.labels, self.life_ms, self.allowance)
            == (
                other.kind,
                other.amount,
                other.count,
                &other.labels,
                other.life_ms,
                other.allowance,
            )
    }
}
