//! Which destinations an exit will connect to, as it tells its users.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

message! {
    /// The part of an exit's policy that is in its descriptor, like Tor's exit policy summary.
    ///
    /// It lets a client choose an exit, and binds nobody: the exit may still refuse a destination
    /// that this allows. The default allows everything.
    #[derive(Default)]
    pub struct ExitPolicy {
        /// If there are any, the only ports that it exits to.
        pub allow_ports: Vec<u16>,
        /// Ports that it never exits to.
        pub deny_ports: Vec<u16>,
        /// If there are any, the only hosts that it exits to.
        pub allow_hosts: Vec<HostRule>,
    }
}

impl ExitPolicy {
    /// The longest encoding that a descriptor may carry: about 100 domains. Every validator keeps
    /// every descriptor, so 40,000 relays cost it at most 80 MB.
    pub const MAX_BYTES: usize = 2048;
    /// A descriptor's encoding is fixed, so this is said by denying port 0 twice. Older clients see an ordinary exit.
    const SECOND_HOP_ONLY: [u16; 2] = [0, 0];

    /// Whether it allows a host, given as a name or an address. A client does not resolve names, so
    /// a range allows only the addresses that are written as such.
    pub fn allows(&self, host: &str, port: u16) -> bool {
        let address = host.parse().ok();
        let matches =
            |rule: &HostRule| rule.names(host) || address.is_some_and(|ip| rule.covers(ip));
        self.allows_port(port)
            && (self.allow_hosts.is_empty() || self.allow_hosts.iter().any(matches))
    }

    /// Whether it allows a port.
    pub fn allows_port(&self, port: u16) -> bool {
        !self.deny_ports.contains(&port)
            && (self.allow_ports.is_empty() || self.allow_ports.contains(&port))
    }

    /// Whether it allows HTTPS to any host, and so most of what users ask for.
    pub fn is_general(&self) -> bool {
        self.allow_hosts.is_empty() && self.allows_port(443)
    }

    /// Whether users are asked to reach this exit only through another relay.
    pub fn is_second_hop_only(&self) -> bool {
        self.deny_ports.starts_with(&Self::SECOND_HOP_ONLY)
    }

    /// The same policy, saying that or not.
    pub fn with_second_hop_only(mut self, is_second_hop_only: bool) -> Self {
        self.deny_ports.retain(|&port| port != 0);
        if is_second_hop_only {
            self.deny_ports.splice(..0, Self::SECOND_HOP_ONLY);
        }
        self
    }

    /// Whether it fits in a descriptor.
    pub fn fits(&self) -> bool {
        crate::codec::encode(self).len() <= Self::MAX_BYTES
    }
}

/// A domain with all that is under it, an address, or a range such as `203.0.113.0/24`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum HostRule {
    /// In lower case, with no dot at either end.
    Domain(String),
    /// A single address is a range of one.
    Range(IpNet),
}

/// Text that should have been a [`HostRule`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{text}` is not a domain, an address or a range of addresses; {advice}")]
pub struct BadHostRule {
    text: String,
    advice: &'static str,
}

impl HostRule {
    /// Whether it is a domain, and the host is that domain or under it.
    pub fn names(&self, host: &str) -> bool {
        let Self::Domain(domain) = self else { return false };
        let host = host.trim_end_matches('.').to_ascii_lowercase();
        host.strip_suffix(domain).is_some_and(|rest| rest.is_empty() || rest.ends_with('.'))
    }

    /// Whether it is a range, and the address is in it.
    pub fn covers(&self, address: IpAddr) -> bool {
        matches!(self, Self::Range(range) if range.contains(&embedded_ipv4_or_same(address)))
    }

    /// The rule that this text spells, though it may match no host.
    fn spelled(text: &str) -> Result<Self, BadHostRule> {
        if let Ok(range) = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from)) {
            return Ok(Self::Range(range));
        }
        let domain = text.trim_start_matches("*.").trim_matches('.').to_ascii_lowercase();
        let fits = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
        if domain.is_empty() || !domain.chars().all(fits) {
            let advice = "write one with no scheme or port, like example.org or 203.0.113.0/24";
            return Err(BadHostRule { text: text.into(), advice });
        }
        Ok(Self::Domain(domain))
    }

    /// What to write instead, if no host can match it.
    fn mistake(&self) -> Option<&'static str> {
        match self {
            Self::Range(range) => {
                let is_wrapped = |address| embedded_ipv4_or_same(address) != address;
                (is_wrapped(range.network()) && is_wrapped(range.broadcast()))
                    .then_some("write IPv4 addresses as such, which covers their IPv6 forms too")
            }
            Self::Domain(domain) if domain.contains("..") => Some("it has two dots in a row"),
            Self::Domain(domain) => {
                // No top-level domain is a number, or the `x` of `10.0.0.x`.
                let top = domain.rsplit('.').next()?;
                let is_number = !top.contains(|letter: char| letter.is_ascii_alphabetic());
                (is_number || domain.ends_with(".x")).then_some(
                    "write an address as four numbers with no leading zeros, and a range like 203.0.113.0/24",
                )
            }
        }
    }
}

/// The IPv4 address inside an IPv4-mapped or NAT64 (RFC 6052) address, or else the address itself.
pub fn embedded_ipv4_or_same(address: IpAddr) -> IpAddr {
    const NAT64: u128 = 0x64_ff9b << 64;
    match address.to_canonical() {
        IpAddr::V6(v6) if v6.to_bits() >> 32 == NAT64 => {
            std::net::Ipv4Addr::from_bits(v6.to_bits() as u32).into()
        }
        plain => plain,
    }
}

/// Whether an address belongs to the open internet, by IANA's registries of special addresses.
pub fn is_public(address: IpAddr) -> bool {
    static SPECIAL: LazyLock<Vec<IpNet>> = LazyLock::new(|| {
        let ranges = "0.0.0.0/8 10.0.0.0/8 100.64.0.0/10 127.0.0.0/8 169.254.0.0/16 172.16.0.0/12 \
            192.0.0.0/24 192.0.2.0/24 192.168.0.0/16 198.18.0.0/15 198.51.100.0/24 203.0.113.0/24 \
            224.0.0.0/3 ::/3 4000::/2 8000::/1 2001::/23 2001:db8::/32 2002::/16 3fff::/20";
        ranges.split(' ').map(|range| range.parse().expect("each is a range")).collect()
    });
    let address = embedded_ipv4_or_same(address);
    !SPECIAL.iter().any(|range| range.contains(&address))
}

impl FromStr for HostRule {
    type Err = BadHostRule;

    /// Refuses a rule that could match nothing, since in a list of denials nobody would notice.
    fn from_str(text: &str) -> Result<Self, BadHostRule> {
        // Applications ask for an international name in its Punycode form.
        let rule = match url::Host::parse(text) {
            Ok(url::Host::Domain(punycode)) if !text.is_ascii() => Self::spelled(&punycode)?,
            _ => Self::spelled(text)?,
        };
        match rule.mistake() {
            Some(advice) => Err(BadHostRule { text: text.into(), advice }),
            None => Ok(rule),
        }
    }
}

impl fmt::Display for HostRule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Domain(domain) => domain.fmt(f),
            Self::Range(range) => range.fmt(f),
        }
    }
}

impl TryFrom<String> for HostRule {
    type Error = BadHostRule;

    fn try_from(text: String) -> Result<Self, BadHostRule> {
        text.parse()
    }
}

impl From<HostRule> for String {
    fn from(rule: HostRule) -> Self {
        rule.to_string()
    }
}

impl BorshSerialize for HostRule {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        BorshSerialize::serialize(&self.to_string(), writer)
    }
}

impl BorshDeserialize for HostRule {
    /// Takes only the spelling that it would write, so that a rule has one encoding.
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let text = String::deserialize_reader(reader)?;
        let rule = Self::spelled(&text).ok().filter(|rule| rule.to_string() == text);
        rule.ok_or_else(|| std::io::ErrorKind::InvalidData.into())
    }
}

bounded_by_its_input!(HostRule, |rule| match rule {
    HostRule::Domain(name) => name.capacity(),
    HostRule::Range(_) => 0,
});

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    fn only(hosts: &[&str]) -> ExitPolicy {
        let allow_hosts = hosts.iter().map(|host| host.parse().unwrap()).collect();
        ExitPolicy { allow_ports: vec![443], deny_ports: vec![25], allow_hosts }
    }

    #[test]
    fn a_policy_allows_its_domains_and_ranges_on_its_ports() {
        let policy = only(&["example.org", "8.8.8.0/24"]);
        assert!(policy.allows("WWW.Example.org.", 443) && policy.allows("8.8.8.8", 443));
        assert!(!policy.allows("example.org", 80));
        assert!(!policy.allows("notexample.org", 443) && !policy.allows("8.8.9.8", 443));
        assert!(!policy.is_general() && only(&[]).is_general());
    }

    #[test]
    fn a_rule_that_could_match_nothing_is_refused() {
        for mistyped in [
            "127.0.9.0-127.0.9.255",
            "127.0.9.0-255",
            "203.0.113",
            "203.0.113.",
            "203.0.113.*",
            "203.0.113.x",
            "203.000.113.007",
            "203.0.113.256",
            "203.0.113.0/33",
            "::ffff:203.0.113.7",
            "64:ff9b::/96",
            "example..org",
            "example.org:443",
            "https://example.org",
            "a.example, b.example",
            "bücher.example:443",
            "25",
            "",
        ] {
            assert!(mistyped.parse::<HostRule>().is_err(), "{mistyped}");
        }
        for sound in ["163.com", "xn--p1ai", "*.cn", "1.0.0.10.in-addr.arpa", "::/0"] {
            assert!(sound.parse::<HostRule>().is_ok(), "{sound}");
        }
    }

    #[test]
    fn an_international_name_matches_its_punycode_form() {
        assert!("Bücher.example".parse::<HostRule>().unwrap().names("www.xn--bcher-kva.example"));
    }

    #[test]
    fn a_rule_has_one_encoding() {
        let policy = only(&["*.Example.org", "8.8.8.8", "2606:2800::/32"]);
        let decoded = codec::decode::<ExitPolicy>(&codec::encode(&policy), ExitPolicy::MAX_BYTES);
        assert_eq!(decoded.unwrap(), policy);
        assert!(codec::decode::<HostRule>(&codec::encode(&"Example.org".to_owned()), 100).is_err());
    }
}
