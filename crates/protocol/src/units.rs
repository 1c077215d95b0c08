//! Bytes, money, rates and time. All are integers, and `+` and `-` stop the process rather than wrap:
//! use the `checked_` forms on anything that a peer chose.

use std::fmt;
use std::ops::{Add, AddAssign, Sub, SubAssign};

integer! {
    /// Payload carried, in bytes.
    ByteCount(u64)
}
integer! {
    /// Money. One unit buys one byte, so people see it in megabytes and gigabytes of credit.
    Amount(u64)
}
integer! {
    /// A speed, in bits a second.
    #[derive(serde::Deserialize)]
    Rate(u64)
}
integer! {
    /// A settlement period, counted from 0.
    #[derive(serde::Deserialize)]
    Epoch(u64)
}
integer! {
    /// Milliseconds since 1970.
    #[derive(serde::Deserialize)]
    Timestamp(u64)
}

macro_rules! quantity {
    ($($name:ident),*) => {$(
        impl $name {
            /// None of it.
            pub const ZERO: Self = Self(0);

            /// The sum, unless it overflows.
            pub fn checked_add(self, other: Self) -> Option<Self> {
                self.0.checked_add(other.0).map(Self)
            }

            /// The difference, unless it is negative.
            pub fn checked_sub(self, other: Self) -> Option<Self> {
                self.0.checked_sub(other.0).map(Self)
            }

            /// The sum, or the largest value.
            pub fn saturating_add(self, other: Self) -> Self {
                Self(self.0.saturating_add(other.0))
            }

            /// The difference, or zero.
            pub fn saturating_sub(self, other: Self) -> Self {
                Self(self.0.saturating_sub(other.0))
            }
        }

        impl Add for $name {
            type Output = Self;

            fn add(self, other: Self) -> Self {
                self.checked_add(other).expect(concat!(stringify!($name), " overflowed"))
            }
        }

        impl Sub for $name {
            type Output = Self;

            fn sub(self, other: Self) -> Self {
                self.checked_sub(other).expect(concat!(stringify!($name), " went negative"))
            }
        }

        impl AddAssign for $name {
            fn add_assign(&mut self, other: Self) {
                *self = *self + other;
            }
        }

        impl SubAssign for $name {
            fn sub_assign(&mut self, other: Self) {
                *self = *self - other;
            }
        }

        impl std::iter::Sum for $name {
            fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
                items.fold(Self::ZERO, Add::add)
            }
        }
    )*};
}

quantity!(ByteCount, Amount, Rate);

impl ByteCount {
    /// What carrying this much costs.
    pub const fn price(self) -> Amount {
        Amount(self.0)
    }
}

impl Amount {
    /// How much this pays to have carried.
    pub const fn buys(self) -> ByteCount {
        ByteCount(self.0)
    }
}

impl Rate {
    /// From megabits a second.
    pub const fn mbps(mbps: u64) -> Self {
        Self(mbps.saturating_mul(1_000_000))
    }

    /// This times `part` over `whole`, rounded down. Of a whole of nothing, it is nothing.
    pub fn part(self, part: Self, whole: Self) -> Self {
        let scaled = (u128::from(self.0) * u128::from(part.0)).checked_div(whole.0.into());
        Self(u64::try_from(scaled.unwrap_or(0)).unwrap_or(u64::MAX))
    }

    /// The whole bytes that pass at this rate in so many milliseconds.
    pub fn over_ms(self, ms: u64) -> ByteCount {
        ByteCount(u64::try_from(u128::from(self.0) * u128::from(ms) / 8_000).unwrap_or(u64::MAX))
    }
}

impl Epoch {
    /// The epoch after this one.
    pub const fn next(self) -> Self {
        self.plus(1)
    }

    /// The epoch before this one, if there is one.
    pub fn previous(self) -> Option<Self> {
        self.0.checked_sub(1).map(Self)
    }

    /// So many epochs later.
    pub const fn plus(self, epochs: u64) -> Self {
        Self(self.0.saturating_add(epochs))
    }
}

impl Timestamp {
    /// For people, to the minute: `2027-01-05 09:30 UTC`.
    pub fn utc(self) -> String {
        let text = self.rfc3339();
        format!("{} {} UTC", &text[..10], &text[11..16])
    }

    /// For programs, to the second: `2027-01-05T09:30:00Z`.
    pub fn rfc3339(self) -> String {
        const END_OF_YEAR_9999_MS: u64 = 253_402_300_799_000;
        let since_1970 = std::time::Duration::from_millis(self.0.min(END_OF_YEAR_9999_MS));
        humantime::format_rfc3339_seconds(std::time::UNIX_EPOCH + since_1970).to_string()
    }

    /// So many milliseconds later.
    pub const fn plus_ms(self, ms: u64) -> Self {
        Self(self.0.saturating_add(ms))
    }

    /// The milliseconds from `earlier` until this, or zero if it is not earlier.
    pub const fn ms_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl fmt::Display for ByteCount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&scaled(self.0, "B"))
    }
}

impl fmt::Display for Amount {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.buys().fmt(f)
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&scaled(self.0, "bps"))
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Rounds down, so that nobody is shown more than they have.
fn scaled(value: u64, unit: &str) -> String {
    let prefixes = [("P", 15), ("T", 12), ("G", 9), ("M", 6), ("k", 3)];
    match prefixes.into_iter().find(|&(_, power)| value >= 10u64.pow(power)) {
        Some((prefix, power)) => {
            let tenths = value / 10u64.pow(power - 1);
            format!("{}.{} {prefix}{unit}", tenths / 10, tenths % 10)
        }
        None => format!("{value} {unit}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_over_an_epoch_rounds_down_and_never_wraps() {
        assert_eq!(Rate::mbps(50).over_ms(30_000), ByteCount(187_500_000));
        assert_eq!(Rate(7).over_ms(1_000), ByteCount::ZERO);
        assert_eq!(Rate(u64::MAX).over_ms(u64::MAX), ByteCount(u64::MAX));
    }

    #[test]
    fn people_see_round_units() {
        assert_eq!(ByteCount(999).to_string(), "999 B");
        assert_eq!(Amount(1_999_999).to_string(), "1.9 MB");
        assert_eq!(Rate::mbps(50).to_string(), "50.0 Mbps");
    }
}
