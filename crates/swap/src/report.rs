//! Offers and swaps, as commands, pages and JSON show them.

use serde::Serialize;
use tollgate_protocol::{AccountId, Amount, ChainAddress, ListedOffer, LockId, Timestamp};

use crate::chain::Call;
use crate::machine::Source;
use crate::{Decimal, Side, Stage, Swap};

/// An exchange's offer. Only its account and its credit are certified.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "`Offer` describes the others")]
pub struct Quote {
    pub exchange: AccountId,
    pub name: String,
    pub chain: u64,
    pub token: ChainAddress,
    pub symbol: String,
    /// What it asks for 1 GB, in whole tokens.
    pub sells_at: Option<Decimal>,
    /// What it pays for 1 GB.
    pub buys_at: Option<Decimal>,
    pub least: Amount,
    pub most: Amount,
    /// The credit that it has.
    pub credit: Amount,
    pub budget: Decimal,
}

/// One swap.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "`Order` describes the others")]
pub struct Report {
    pub id: LockId,
    pub side: Side,
    pub stage: Stage,
    pub exchange: AccountId,
    pub credit: Amount,
    pub chain: u64,
    pub token: ChainAddress,
    pub symbol: String,
    /// In whole tokens.
    pub tokens: Decimal,
    /// Where the buyer pays.
    pub vault: ChainAddress,
    pub pay_by_ms: Timestamp,
    pub reveal_by_ms: Timestamp,
    pub deadline_ms: Timestamp,
    /// Where the customer's tokens go.
    pub address: ChainAddress,
    /// For a purchase that has been made or called off.
    pub refund: Option<Refund>,
    /// What would call this sale off, if anything still can.
    #[serde(skip)]
    pub correction: Option<Correction>,
}

/// What calls a sale off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Correction {
    /// A sale of the same amount to another address.
    SellAgain,
    /// Another address in the standing order.
    ChangeStandingOrder,
}

/// A transaction that returns a vault's tokens to the buyer. Any wallet can send it after the deadline.
#[derive(Clone, Debug, Serialize)]
pub struct Refund {
    /// Its recipient.
    pub to: ChainAddress,
    /// Its data, in hexadecimal.
    pub data: String,
}

record! {
    /// How a token is shown.
    pub struct Label {
        pub symbol: String,
        pub decimals: u8,
    }
}

impl Default for Label {
    fn default() -> Self {
        Self { symbol: "of the token's smallest units".into(), decimals: 0 }
    }
}

impl From<ListedOffer> for Quote {
    fn from(ListedOffer { account, balance, offer, .. }: ListedOffer) -> Self {
        let whole = |units| Decimal::from_units(units, offer.decimals);
        Self {
            exchange: account,
            chain: offer.chain,
            token: offer.token,
            sells_at: offer.sells_at.map(whole),
            buys_at: offer.buys_at.map(whole),
            least: offer.least,
            most: offer.most,
            credit: balance,
            budget: whole(offer.budget),
            name: offer.name,
            symbol: offer.symbol,
        }
    }
}

impl Report {
    pub(crate) fn new(swap: &Swap, label: Label) -> Self {
        let &Swap { order, stage, notes, .. } = swap;
        let is_open =
            order.side() == Side::Sell && !stage.is_decided() && swap.called_off().is_some();
        let correction = match notes.source {
            Source::Named => None,
            Source::Unnamed => Some(Correction::SellAgain),
            Source::Standing => Some(Correction::ChangeStandingOrder),
        };
        let terms = order.terms();
        let (to, data) = Call::Refund(terms).encode();
        let has_refund = order.side() == Side::Buy && stage.is_decided();
        Self {
            id: terms.lock,
            side: order.side(),
            stage,
            exchange: order.exchange,
            credit: order.credit,
            chain: order.chain,
            token: order.token,
            symbol: label.symbol,
            tokens: Decimal::from_units(order.tokens, label.decimals),
            vault: terms.vault(),
            pay_by_ms: order.pay_by(),
            deadline_ms: order.deadline(),
            reveal_by_ms: order.reveal_by(),
            address: order.customers_address,
            refund: has_refund.then(|| Refund { to, data: format!("0x{}", hex::encode(data)) }),
            correction: correction.filter(|_| is_open),
        }
    }
}
