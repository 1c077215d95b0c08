//! Addresses on an EVM chain, written with the checksum of EIP-55.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha3::{Digest as _, Keccak256};

message! {
    /// An account or a contract on an EVM chain.
    #[derive(Copy, Default, PartialOrd, Ord)]
    pub struct ChainAddress(pub [u8; 20]);
}

/// Text that should have been a [`ChainAddress`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadChainAddress {
    #[error("not an address: one is 0x and 40 hexadecimal digits")]
    UnknownForm,
    #[error("mistyped address: its checksum does not match; copy all of it again")]
    Mistyped,
    #[error("nobody owns the zero address")]
    Zero,
}

/// The EVM's hash.
pub fn keccak(bytes: &[u8]) -> [u8; 32] {
    Keccak256::digest(bytes).into()
}

impl fmt::Display for ChainAddress {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = hex::encode(self.0);
        let checksum = hex::encode(keccak(digits.as_bytes()));
        let mut text = String::from("0x");
        for (digit, check) in digits.chars().zip(checksum.chars()) {
            text.push(if check >= '8' { digit.to_ascii_uppercase() } else { digit });
        }
        to.pad(&text)
    }
}

impl FromStr for ChainAddress {
    type Err = BadChainAddress;

    /// One that is all in lower case has no checksum.
    fn from_str(text: &str) -> Result<Self, BadChainAddress> {
        let digits = text.strip_prefix("0x").ok_or(BadChainAddress::UnknownForm)?;
        let mut address = Self::default();
        hex::decode_to_slice(digits, &mut address.0).or(Err(BadChainAddress::UnknownForm))?;
        if address == Self::default() {
            return Err(BadChainAddress::Zero);
        }
        let is_right = text == text.to_ascii_lowercase() || text == address.to_string();
        is_right.then_some(address).ok_or(BadChainAddress::Mistyped)
    }
}

impl Serialize for ChainAddress {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for ChainAddress {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_reads_back_with_its_checksum_and_a_mistyped_one_is_refused() {
        // An example from EIP-55.
        let text = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";
        let parse = |text: &str| text.parse::<ChainAddress>().map(|address| address.to_string());
        assert_eq!(parse(text).unwrap(), text);
        assert_eq!(parse(&text.to_lowercase()).unwrap(), text);
        assert_eq!(parse(&text.replace('6', "7")), Err(BadChainAddress::Mistyped));
        assert_eq!(parse(&text[..41]), Err(BadChainAddress::UnknownForm));
        assert_eq!(parse(&ChainAddress::default().to_string()), Err(BadChainAddress::Zero));
    }
}
