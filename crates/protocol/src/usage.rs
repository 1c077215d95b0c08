//! What a relay tells the validators of its users, so that operators see when those are cut off.

use std::fmt;

use serde::Serialize;

use crate::{Params, Rate, Statement};

message! {
    /// A relay's word on how much it is used. It has no effect on pay or on the directory.
    #[derive(Default)]
    pub struct UsageReport {
        /// What users have paid for since its last report.
        pub traffic: Rate,
        /// How many addresses in each country used it directly in the last epoch, rounded up to a multiple of
        /// [`Self::BIN`]. It is empty unless the relay has a GeoIP file.
        pub users: Vec<(Country, u32)>,
    }

    /// Two capital letters of ISO 3166-1, or [`Self::UNKNOWN`].
    #[derive(Copy, PartialOrd, Ord)]
    pub struct Country([u8; 2]);
}

impl UsageReport {
    /// As in Tor's statistics of bridges.
    pub const BIN: u32 = 8;
    /// More than there are.
    pub const MAX_COUNTRIES: usize = 300;

    /// How often a relay with users sends one.
    pub fn period_ms(params: &Params) -> u64 {
        (params.epoch_ms / 20).clamp(2_000, 30_000)
    }
}

impl Statement for UsageReport {
    const DOMAIN: &'static str = "tollgate/usage/1";
}

impl Country {
    /// For an address that a GeoIP file does not place.
    pub const UNKNOWN: Self = Self(*b"??");

    /// From two letters in either case.
    pub fn parse(code: &str) -> Option<Self> {
        let letters: [u8; 2] = code.as_bytes().try_into().ok()?;
        Some(Self(letters.map(|letter| letter.to_ascii_uppercase()))).filter(|it| it.is_valid())
    }

    /// One that has come over the network may not be.
    pub fn is_valid(self) -> bool {
        self == Self::UNKNOWN || self.0.iter().all(u8::is_ascii_uppercase)
    }
}

impl fmt::Display for Country {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(to)
    }
}

impl Serialize for Country {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}
