//! The password of proxies that others can reach.

use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

/// What an application must give the proxies, with any user name.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct ProxyPassword(String);

impl ProxyPassword {
    pub(super) fn matches(&self, given: &[u8]) -> bool {
        self.0.as_bytes().ct_eq(given).into()
    }
}

impl TryFrom<String> for ProxyPassword {
    type Error = &'static str;

    /// SOCKS5 has one byte for its length (RFC 1929).
    fn try_from(text: String) -> Result<Self, Self::Error> {
        let fits = (1..=usize::from(u8::MAX)).contains(&text.len());
        fits.then_some(Self(text)).ok_or("a password has 1 to 255 bytes")
    }
}

impl std::fmt::Debug for ProxyPassword {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("ProxyPassword(..)")
    }
}
