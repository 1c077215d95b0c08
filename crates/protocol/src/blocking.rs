//! What gets round the blocking of relays, and what makes it known.

use std::fmt;
use std::io::{self, Read};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use url::Url;

use crate::{Digest, Epoch, Statement, Timestamp};

/// A web address that forwards users' requests to the ledger, as relays do: `https://host/path`. If a
/// [pin](Self::pin_of) follows a `#`, it takes the place of a certificate authority.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Mirror(String);

/// Why a text is no mirror's address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("not a mirror's address: {0}; write it like https://example.org/path")]
pub struct BadMirror(String);

message! {
    /// The mirrors in one validator's network file.
    pub struct MirrorList {
        /// The validator's epoch, so that no old list passes for new.
        pub epoch: Epoch,
        /// At most [`Mirror::MAX_LISTED`].
        pub mirrors: Vec<Mirror>,
    }

    /// A relay's word on whether its users can reach it. It has no effect on pay or on the directory.
    #[derive(Copy)]
    pub struct BlockingReport {
        /// The ledger's time. A later report replaces an earlier.
        pub time: Timestamp,
        /// `None` if they can again.
        pub blocked: Option<Blocked>,
    }
}

/// Users have reached a relay through others, to say that they cannot reach it directly.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
    Serialize,
    Deserialize,
)]
pub struct Blocked {
    /// When the first did.
    #[serde(rename = "since_ms")]
    pub since: Timestamp,
    /// How many have in the last hour.
    pub complaints: u32,
}

impl Mirror {
    /// The most that a network file may name.
    pub const MAX_LISTED: usize = 16;
    /// Invitations carry mirrors, and must fit in a QR code.
    const MAX_BYTES: usize = 200;

    /// What names one certificate, in DER.
    pub fn pin_of(certificate: &[u8]) -> Digest {
        Digest::of("tollgate/mirror/1", &certificate)
    }

    /// Its parts.
    pub fn url(&self) -> Url {
        self.0.parse().expect("it was checked when it was made")
    }

    /// The certificate that it must show, if it names one.
    pub fn pin(&self) -> Option<Digest> {
        self.url().fragment()?.parse().ok()
    }
}

impl BlockingReport {
    /// A validator forgets one after so many epochs.
    pub const LIFE_EPOCHS: u64 = 4;
}

impl FromStr for Mirror {
    type Err = BadMirror;

    fn from_str(text: &str) -> Result<Self, BadMirror> {
        let url: Url = text.trim().parse().map_err(|error| BadMirror(format!("{error}")))?;
        let problem = if url.scheme() != "https" {
            "it is not HTTPS".into()
        } else if !url.username().is_empty() || url.password().is_some() {
            "it has a user name or a password".into()
        } else if url.fragment().is_some_and(|pin| pin.parse::<Digest>().is_err()) {
            "the pin after its # is not 64 hexadecimal digits".into()
        } else if url.as_str().len() > Self::MAX_BYTES {
            format!("it is longer than {} bytes", Self::MAX_BYTES)
        } else {
            return Ok(Self(url.into()));
        };
        Err(BadMirror(problem))
    }
}

impl TryFrom<String> for Mirror {
    type Error = BadMirror;

    fn try_from(text: String) -> Result<Self, BadMirror> {
        text.parse()
    }
}

impl BorshDeserialize for Mirror {
    fn deserialize_reader<R: Read>(from: &mut R) -> io::Result<Self> {
        let text = String::deserialize_reader(from)?;
        // Each value has one encoding.
        let mirror = text.parse().ok().filter(|mirror: &Self| mirror.0 == text);
        mirror.ok_or(io::ErrorKind::InvalidData.into())
    }
}

bounded_by_its_input!(Mirror, |mirror| mirror.0.len());

impl fmt::Display for Mirror {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl Statement for MirrorList {
    const DOMAIN: &'static str = "tollgate/mirrors/1";
}

impl Statement for BlockingReport {
    const DOMAIN: &'static str = "tollgate/blocking/1";
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mirror_is_an_https_address_with_at_most_a_pin() {
        let typed: Mirror = " HTTPS://Example.org:443/a b\r\n".parse().unwrap();
        assert_eq!((typed.to_string().as_str(), typed.pin()), ("https://example.org/a%20b", None));
        let pin = Mirror::pin_of(b"certificate");
        assert_eq!(format!("https://[::1]:8/#{pin}").parse::<Mirror>().unwrap().pin(), Some(pin));
        let long = format!("https://example.org/{}", "a".repeat(200));
        for bad in ["example.org", "http://a.org", "https://u:p@a.org", "https://a.org/#12", &long]
        {
            assert!(bad.parse::<Mirror>().is_err(), "{bad}");
            assert!(borsh::from_slice::<Mirror>(&borsh::to_vec(bad).unwrap()).is_err(), "{bad}");
        }
    }
}
