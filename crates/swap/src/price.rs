//! Amounts of a token as people write them, and what credit costs. Money is never read through a float.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tollgate_protocol::{Amount, Offer};

use crate::{Order, Side};

/// Prices are for this much credit.
const GIGABYTE: u128 = 1_000_000_000;

record! {
    /// A number such as 0.025: `digits / 10^places`.
    #[derive(Copy)]
    pub struct Decimal {
        digits: u128,
        places: u8,
    }
}

/// Why some text is no price.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadDecimal {
    #[error("expected a price above zero, such as 0.025")]
    Malformed,
    #[error("that price is too large, or has more than the token's {0} decimal places")]
    Unfit(u8),
}

impl Decimal {
    /// So many of the smallest units of a token that has so many decimal places.
    pub fn from_units(mut digits: u128, mut places: u8) -> Self {
        while places > 0 && digits.is_multiple_of(10) {
            digits /= 10;
            places -= 1;
        }
        Self { digits, places }
    }

    /// The reverse.
    pub fn to_units(self, decimals: u8) -> Result<u128, BadDecimal> {
        let scale =
            decimals.checked_sub(self.places).and_then(|more| 10u128.checked_pow(more.into()));
        scale.and_then(|scale| self.digits.checked_mul(scale)).ok_or(BadDecimal::Unfit(decimals))
    }
}

impl FromStr for Decimal {
    type Err = BadDecimal;

    fn from_str(text: &str) -> Result<Self, BadDecimal> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let digits = format!("{whole}{fraction}");
        match (digits.parse(), fraction.len().try_into()) {
            (Ok(number @ 1..), Ok(places)) if !digits.starts_with('+') => {
                Ok(Self::from_units(number, places))
            }
            _ => Err(BadDecimal::Malformed),
        }
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        let places = usize::from(self.places);
        let mut text = format!("{:0>1$}", self.digits, places + 1);
        if places > 0 {
            text.insert(text.len() - places, '.');
        }
        to.pad(&text)
    }
}

impl Serialize for Decimal {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Decimal {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
    }
}

/// An offer's price for a customer on this side.
pub fn rate(offer: &Offer, side: Side) -> Option<u128> {
    match side {
        Side::Buy => offer.sells_at,
        Side::Sell => offer.buys_at,
    }
}

/// The tokens that change hands, rounded in the exchange's favour, if it makes such a trade at all.
pub fn tokens_for(offer: &Offer, side: Side, credit: Amount) -> Option<u128> {
    let tokens = tokens_at(rate(offer, side)?, side, credit)?;
    (tokens > 0 && (offer.least..=offer.most).contains(&credit)).then_some(tokens)
}

/// The same, at any price.
pub fn tokens_at(rate: u128, side: Side, credit: Amount) -> Option<u128> {
    let product = rate.checked_mul(credit.0.into())?;
    Some(match side {
        Side::Buy => product.div_ceil(GIGABYTE),
        Side::Sell => product / GIGABYTE,
    })
}

/// Whether an exchange with this offer gets at least its price from the order.
pub fn covers(offer: &Offer, order: &Order) -> bool {
    let is_enough = |tokens| match order.side() {
        Side::Buy => order.tokens >= tokens,
        Side::Sell => (1..=tokens).contains(&order.tokens),
    };
    (order.chain, order.token) == (offer.chain, offer.token)
        && tokens_for(offer, order.side(), order.credit).is_some_and(is_enough)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_price_is_read_exactly_or_refused() {
        let units = |text: &str| text.parse::<Decimal>()?.to_units(6);
        assert_eq!(
            ["0.025", "3", ".5", "1.50000000"].map(units),
            [25_000, 3_000_000, 500_000, 1_500_000].map(Ok)
        );
        for text in ["", ".", "0", "-1", "+1", "1,5", "1e3", "1.2.3", &"9".repeat(40)] {
            assert_eq!(units(text), Err(BadDecimal::Malformed), "{text}");
        }
        for text in ["0.0000001", &"9".repeat(36)] {
            assert_eq!(units(text), Err(BadDecimal::Unfit(6)), "{text}");
        }
        let shown = [0, 25_000, 30_000_000].map(|units| Decimal::from_units(units, 6).to_string());
        assert_eq!(shown, ["0", "0.025", "30"]);
    }
}
