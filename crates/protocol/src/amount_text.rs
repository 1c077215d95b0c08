//! Amounts as people write them, on a command line or in a file. Money is never read through a float.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, de};

use crate::units::{Amount, ByteCount};

/// Why some text is not an amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadAmount {
    #[error("expected a number and a unit, such as 500MB or 2.5GB")]
    Malformed,
    #[error("the amount must be more than nothing")]
    Zero,
    #[error("that is more credit than there is")]
    TooLarge,
}

impl FromStr for Amount {
    type Err = BadAmount;

    /// Reads `2.5GB` and the like. The unit is required, since a bare `5` is rarely meant as five bytes.
    ///
    /// ```
    /// use tollgate_protocol::Amount;
    ///
    /// assert_eq!("2.5GB".parse(), Ok(Amount(2_500_000_000)));
    /// assert!("5".parse::<Amount>().is_err());
    /// ```
    fn from_str(text: &str) -> Result<Self, BadAmount> {
        const UNITS: [&str; 6] = ["b", "kb", "mb", "gb", "tb", "pb"];
        let (number, unit) =
            text.split_at(text.find(char::is_alphabetic).ok_or(BadAmount::Malformed)?);
        let power = UNITS.iter().position(|known| known.eq_ignore_ascii_case(unit));
        let places = 3 * power.ok_or(BadAmount::Malformed)?;
        let (whole, fraction) = number.trim().split_once('.').unwrap_or((number.trim(), ""));
        let digits = format!("{whole}{fraction:0<places$}");
        let is_number = digits.bytes().all(|digit| digit.is_ascii_digit());
        if whole.is_empty() || fraction.len() > places || !is_number {
            return Err(BadAmount::Malformed);
        }
        match digits.parse() {
            Ok(0) => Err(BadAmount::Zero),
            Ok(amount) => Ok(Self(amount)),
            Err(_) => Err(BadAmount::TooLarge),
        }
    }
}

impl<'de> Deserialize<'de> for Amount {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(Units).map(Self)
    }
}

impl<'de> Deserialize<'de> for ByteCount {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(Units).map(Self)
    }
}

/// Takes an integer, or text with a unit.
struct Units;

impl de::Visitor<'_> for Units {
    type Value = u64;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a number of bytes, or text such as \"2.5GB\"")
    }

    fn visit_u64<E: de::Error>(self, units: u64) -> Result<u64, E> {
        Ok(units)
    }

    fn visit_i64<E: de::Error>(self, units: i64) -> Result<u64, E> {
        units.try_into().map_err(|_| E::invalid_value(de::Unexpected::Signed(units), &self))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<u64, E> {
        text.parse().map(|Amount(units)| units).map_err(E::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_are_exact_or_refused() {
        assert_eq!("2.5GB".parse(), Ok(Amount(2_500_000_000)));
        assert_eq!("0.000000001 gb".parse(), Ok(Amount(1)));
        assert_eq!("7B".parse(), Ok(Amount(7)));
        assert_eq!("10PB".parse(), Ok(Amount(10_000_000_000_000_000)));
        for bad in ["5", "GB", "-1GB", "+1GB", "1.5B", "0MB", "1e3GB", "1.2.3GB", "99999999TB"] {
            assert!(bad.parse::<Amount>().is_err(), "{bad}");
        }
    }
}
