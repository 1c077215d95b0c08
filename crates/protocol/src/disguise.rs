//! What a connection to a relay looks like to an observer: a browser visiting a web site.

use std::io;
use std::str::FromStr;

use arrayvec::ArrayString;
use borsh::{BorshDeserialize, BorshSerialize};

message! {
    /// How a client should present itself to one relay.
    #[derive(Copy, Default)]
    pub struct Disguise {
        /// The site that the relay stands in front of, unless it has none or that has no name.
        pub site: Option<SiteName>,
        /// Whose TLS hello to send.
        pub browser: BrowserId,
    }

    /// Names a browser's TLS hello. A client that does not know the number uses the default, and
    /// still gets through, since a relay accepts its proof in any hello.
    #[derive(Copy, Default)]
    pub struct BrowserId(pub u8);
}

impl BrowserId {
    /// Chromium's hello, which is also Chrome's and Edge's. It is the default.
    pub const CHROMIUM: Self = Self(0);
    /// Firefox's hello.
    pub const FIREFOX: Self = Self(1);
}

/// A host name for TLS's server name indication (RFC 6066, section 3), in lower case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SiteName(ArrayString<63>);

/// The text is not a [`SiteName`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a site's name has at most 63 letters, digits, dots and hyphens")]
pub struct BadSiteName;

impl SiteName {
    /// The name.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for SiteName {
    type Err = BadSiteName;

    fn from_str(text: &str) -> Result<Self, BadSiteName> {
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        if text.split('.').any(|label| label.is_empty() || !label.bytes().all(is_allowed)) {
            return Err(BadSiteName);
        }
        ArrayString::from(text).map(Self).or(Err(BadSiteName))
    }
}

/// The length takes one byte, since invitations have to be short.
impl BorshSerialize for SiteName {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        to.write_all(&[self.0.len() as u8])?;
        to.write_all(self.0.as_bytes())
    }
}

impl BorshDeserialize for SiteName {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let mut name = vec![0; u8::deserialize_reader(from)?.into()];
        from.read_exact(&mut name)?;
        String::from_utf8_lossy(&name).parse().or(Err(io::ErrorKind::InvalidData.into()))
    }
}

bounded_by_its_input!(SiteName, |name| name.0.len());

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_host_name_is_decoded_so_no_client_can_have_a_relay_send_other_text() {
        let name: SiteName = "www.example-1.org".parse().unwrap();
        assert_eq!(borsh::from_slice::<SiteName>(&borsh::to_vec(&name).unwrap()).unwrap(), name);
        for bad in ["", "a..b", "GET / HTTP/1.1\r\n", &"a".repeat(64)] {
            let encoded = [&[bad.len() as u8], bad.as_bytes()].concat();
            assert!(borsh::from_slice::<SiteName>(&encoded).is_err(), "{bad}");
        }
    }
}
