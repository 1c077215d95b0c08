//! The settings that say what a relay looks like.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tollgate_protocol::{BadSiteName, BrowserId, Contact, SiteName};

/// An HTTPS site, written as `host` or `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct CoverSite {
    host: String,
    port: u16,
}

/// Whose TLS hello a relay's users send.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Browser {
    /// Chromium's, which is the commonest.
    #[default]
    Chromium,
    /// Firefox's.
    Firefox,
}

impl CoverSite {
    /// The name in users' hellos. Like a browser, they send none for an IP address.
    pub fn name(&self) -> Option<SiteName> {
        self.host.parse().ok().filter(|_| self.host.parse::<IpAddr>().is_err())
    }

    /// What its certificate must name.
    pub fn host(&self) -> &str {
        &self.host
    }

    /// As `host:port`.
    pub fn address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }
}

impl FromStr for CoverSite {
    type Err = BadSiteName;

    fn from_str(text: &str) -> Result<Self, BadSiteName> {
        let (host, port) = match text.rsplit_once(':') {
            Some((host, port)) => (host, port.parse().or(Err(BadSiteName))?),
            None => (text, Contact::HTTPS_PORT),
        };
        let host = host.to_ascii_lowercase();
        host.parse::<SiteName>()?;
        Ok(Self { host, port })
    }
}

impl fmt::Display for CoverSite {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.port {
            Contact::HTTPS_PORT => f.write_str(&self.host),
            _ => f.write_str(&self.address()),
        }
    }
}

impl TryFrom<String> for CoverSite {
    type Error = BadSiteName;

    fn try_from(text: String) -> Result<Self, BadSiteName> {
        text.parse()
    }
}

impl From<CoverSite> for String {
    fn from(site: CoverSite) -> Self {
        site.to_string()
    }
}

impl From<Browser> for BrowserId {
    fn from(browser: Browser) -> Self {
        match browser {
            Browser::Chromium => Self::CHROMIUM,
            Browser::Firefox => Self::FIREFOX,
        }
    }
}
