//! A campaign: many equal gifts under one name, paid for in [batches](tollgate_protocol::GiftBatch).
//!
//! Every gift and every batch follows from the wallet's key and the campaign's name, and the ledger remembers each
//! batch for ever. So the ledger alone decides what is still to be paid, and no crash, old disk or second device can
//! pay twice. The wallet's file adds only what the ledger must not know: labels, and relays.

mod allowances;
mod decisions;
mod file;
mod order;
mod relays;
mod returns;
mod run;
mod singles;
mod volunteers;

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tollgate_protocol::{
    AccountId, Amount, BatchState, Digest, GivenAllowances, RelayId, Timestamp, Transaction,
};

pub use self::allowances::{AllowanceSummary, describe_period, periods_within};
pub(crate) use self::file::EXTENSION;
pub use self::order::{CampaignError, Kind, Order};
use crate::{Entrance, Gift, Invitation, Sponsorship};

const BATCH: u32 = Transaction::MAX_ITEMS as u32;

/// The name of the gifts that were made one at a time.
pub const SINGLES: &str = "single";

/// A campaign, as the ledger last showed it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Campaign {
    /// What was asked for.
    pub order: Order,
    /// About when its gifts expire.
    pub expires: Option<Timestamp>,
    giver: AccountId,
    seed: Seed,
    /// The relays of each run of consecutive invitations.
    deals: BTreeMap<u32, Invitation>,
    batches: Vec<Option<BatchState>>,
    /// One for each batch, if its gifts are to renew.
    #[serde(default)]
    allowances: Vec<Option<GivenAllowances>>,
    /// The relay that took the stake at each place.
    #[serde(default)]
    volunteers: BTreeMap<u32, RelayId>,
    /// The places of the allowances whose gifts came back before their batch closed, and when they were revoked.
    #[serde(default)]
    taken_back: BTreeMap<u32, Option<Timestamp>>,
    /// The giver's balance and the fee for a period, if they have been read.
    #[serde(default)]
    funds: Option<(Amount, Amount)>,
}

/// What a name stands for.
#[derive(Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Gifts {
    Campaign(Box<Campaign>),
    Singles(Vec<Row>),
}

/// One gift.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// From 1.
    pub number: u32,
    /// Empty if it has none.
    pub label: String,
    /// What it was worth.
    pub amount: Amount,
    /// What has become of it.
    pub state: State,
    /// Absent if it could not be of use.
    pub link: Option<String>,
    /// If it renews, how many periods it has paid, counting the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub periods: Option<u32>,
    /// If it is a stake, the relay that is bonded with it, if one is known to be.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub relay: Option<Option<RelayId>>,
}

/// What has become of a gift.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It is not known to have been paid for.
    Empty,
    /// It can be taken.
    Waiting,
    /// Someone who had its link took it.
    Taken,
    /// It expired, or was taken back.
    Returned,
    /// It was taken, and its allowance has paid all that the cap allows.
    Capped,
    /// It was taken, and its allowance was ended.
    Revoked,
}

/// How many gifts of one name are in each [`State`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the names say it all")]
pub struct Summary {
    pub name: String,
    pub kind: Kind,
    pub count: u32,
    pub taken: u32,
    pub waiting: u32,
    pub returned: u32,
    pub waiting_amount: Amount,
    pub returned_amount: Amount,
    pub expires_ms: Option<Timestamp>,
    /// How many different relays its invitations name.
    pub relays: usize,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub allowance: Option<AllowanceSummary>,
}

/// The secret from which a campaign's gifts follow.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Seed(Digest);

impl Seed {
    fn gift(self, place: u32, amount: Amount) -> Gift {
        Gift::from_secret(Digest::of("tollgate/campaign/gift/1", &(self.0, place)).prefix(), amount)
    }

    fn serial(self, batch: u32) -> Digest {
        Digest::of("tollgate/campaign/serial/1", &(self.0, batch))
    }
}

impl State {
    /// As in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Empty => "empty",
            Self::Waiting => "waiting",
            Self::Taken => "taken",
            Self::Returned => "returned",
            Self::Capped => "capped",
            Self::Revoked => "revoked",
        }
    }

    fn is_taken(self) -> bool {
        matches!(self, Self::Taken | Self::Capped | Self::Revoked)
    }
}

impl Campaign {
    fn places_of(&self, batch: u32) -> Range<u32> {
        batch * BATCH..self.order.count.min((batch + 1) * BATCH)
    }

    fn state(&self, place: u32) -> State {
        self.state_of_allowance(place).unwrap_or_else(|| self.state_of_gift(place))
    }

    fn is_over(&self) -> bool {
        self.batches.iter().flatten().any(|batch| batch.closed.is_some())
    }

    fn row(&self, place: u32, entrance: Option<&Entrance>) -> Row {
        let Order { amount, kind, ref labels, .. } = self.order;
        let state = self.state(place);
        let gift = self.seed.gift(place, amount);
        let link = match kind {
            _ if matches!(state, State::Empty | State::Returned) => None,
            // Whoever took it now would get one period only.
            _ if self.order.allowance.is_some() && self.use_of(place).is_none() => None,
            Kind::Gift => Some(gift.to_string()),
            Kind::Invitation => (self.deals.get(&self.deal_of(place)))
                .map(|deal| Invitation { gift: Some(gift), ..deal.clone() }.to_string()),
            Kind::Volunteer => entrance.cloned().map(|entrance| {
                Sponsorship { entrance, sponsor: self.giver, stake: gift }.to_string()
            }),
        };
        let label = labels.get(place as usize).cloned().unwrap_or_default();
        let periods = self.order.allowance.map(|_| self.periods_of(place));
        let relay = (kind == Kind::Volunteer).then(|| self.volunteers.get(&place).copied());
        Row { number: place + 1, label, amount, state, link, periods, relay }
    }
}

impl Gifts {
    /// Every gift, in order. Volunteers' links need an `entrance`.
    pub fn rows<'a>(
        &'a self,
        entrance: Option<&'a Entrance>,
    ) -> Box<dyn Iterator<Item = Row> + 'a> {
        match self {
            Self::Campaign(campaign) => {
                Box::new((0..campaign.order.count).map(move |place| campaign.row(place, entrance)))
            }
            Self::Singles(rows) => Box::new(rows.iter().cloned()),
        }
    }

    /// Their totals.
    pub fn summary(&self) -> Summary {
        let (campaign, states): (_, Vec<_>) = match self {
            Self::Campaign(campaign) => {
                let state = |place| (campaign.state(place), campaign.order.amount);
                (Some(campaign), (0..campaign.order.count).map(state).collect())
            }
            Self::Singles(rows) => (None, rows.iter().map(|row| (row.state, row.amount)).collect()),
        };
        let amounts = |wanted| {
            states.iter().filter_map(move |&(state, amount)| (state == wanted).then_some(amount))
        };
        let sum = |state| amounts(state).fold(Amount::ZERO, Amount::saturating_add);
        Summary {
            name: campaign.map_or(SINGLES, |campaign| &campaign.order.name).into(),
            kind: campaign.map_or(Kind::Gift, |campaign| campaign.order.kind),
            count: states.len() as u32,
            taken: states.iter().filter(|(state, _)| state.is_taken()).count() as u32,
            waiting: amounts(State::Waiting).count() as u32,
            returned: amounts(State::Returned).count() as u32,
            waiting_amount: sum(State::Waiting),
            returned_amount: sum(State::Returned),
            expires_ms: campaign.and_then(|campaign| campaign.expires),
            relays: campaign.map_or(0, |campaign| campaign.relay_count()),
            allowance: campaign.and_then(|campaign| campaign.allowance_summary()),
        }
    }
}
