//! Where a relay will connect.
//!
//! An address is judged after its name is resolved, and the relay then connects to that very
//! address, so no trick of DNS leads into the operator's own network. Denials win over allowances.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use tollgate_protocol::{ExitPolicy, HostRule, is_public};

/// The `[exit]` table of a relay's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ExitConfig {
    /// Whether to connect to the open internet. Otherwise it forwards only to other relays.
    // Off by default, since what users do then appears to come from the operator's address. It lets
    // users reach the internet through this relay alone, for half the price of two hops; what that
    // adds to its pay was not measured. Turn it on where the law and the provider allow it. See
    // journal/exit-policies.md.
    pub enabled: bool,
    /// Whether users reach this exit only through other relays. It is then dealt only while validators approve it.
    // Off by default, since it gets no users without that approval. It is then dealt by its whole score, even on the
    // hosting list, and no user's firewall sees its address. Turn it on for an exit that the network's operators run.
    // See journal/entry-through-volunteers.md.
    pub second_hop_only: bool,
    /// Whether to connect to private addresses, to this host and to its neighbours, and to take any
    /// certificate from the cover site. For test networks.
    // Off by default, since any user could then reach the operator's home network. It lets a whole
    // network run on one machine or LAN, and has no other gain to measure. Turn it on only there.
    // See journal/exit-policies.md and journal/bugs/bug-k19-padding-and-cover-site.md.
    pub allow_private: bool,
    /// If there are any, the only ports that it exits to.
    pub allow_ports: Vec<u16>,
    /// Ports that it never exits to. By default, mail's.
    pub deny_ports: Vec<u16>,
    /// If there are any, the only hosts that it exits to.
    pub allow_hosts: Vec<HostRule>,
    /// Hosts that it never connects to.
    pub deny_hosts: Vec<HostRule>,
}

impl Default for ExitConfig {
    fn default() -> Self {
        Self {
            enabled: false,
            second_hop_only: false,
            allow_private: false,
            allow_ports: Vec::new(),
            deny_ports: vec![25],
            allow_hosts: Vec::new(),
            deny_hosts: Vec::new(),
        }
    }
}

impl ExitConfig {
    /// A preset for `allow_ports`: DNS, HTTP, HTTPS and QUIC, DNS over TLS, STUN and TURN, XMPP, and phones' push
    /// notifications. It leaves out what draws most complaints: mail, SSH, remote desktops and file sharing.
    pub const WEB_AND_MESSAGING: [u16; 10] =
        [53, 80, 443, 853, 3478, 5222, 5223, 5228, 5349, 19302];

    /// What its descriptor tells users, if it is an exit. Denied hosts stay private.
    pub fn published(&self) -> Option<ExitPolicy> {
        let policy = ExitPolicy {
            allow_ports: self.allow_ports.clone(),
            deny_ports: self.deny_ports.clone(),
            allow_hosts: self.allow_hosts.clone(),
        };
        self.enabled.then(|| policy.with_second_hop_only(self.second_hop_only))
    }

    /// The first allowance that other settings overrule, so that it allows nothing.
    pub(crate) fn idle_allowance(&self) -> Option<String> {
        if !self.enabled && self.second_hop_only {
            return Some(
                "`exit.second_hop_only` does nothing while `exit.enabled` is false.".into(),
            );
        }
        if !self.enabled {
            let has_lists = !self.allow_ports.is_empty() || !self.allow_hosts.is_empty();
            return has_lists.then(|| {
                "The allowed ports and hosts do nothing while `exit.enabled` is false.".into()
            });
        }
        if let Some(port) = self.allow_ports.iter().find(|port| self.deny_ports.contains(port)) {
            return Some(format!("Port {port} is allowed, but `exit.deny_ports` denies it."));
        }
        let is_overruled = |rule: &&HostRule| match rule {
            HostRule::Domain(domain) => self.deny_hosts.iter().any(|denial| denial.names(domain)),
            HostRule::Range(range) => {
                let is_denied = |denial: &HostRule| matches!(denial, HostRule::Range(denied) if denied.contains(range));
                // A wider range can begin and end in special addresses, and have public ones between.
                let is_private = range.prefix_len() >= 7
                    && !is_public(range.network())
                    && !is_public(range.broadcast());
                self.deny_hosts.iter().any(is_denied) || (is_private && !self.allow_private)
            }
        };
        let rule = self.allow_hosts.iter().find(is_overruled)?;
        Some(format!("{rule} is allowed, but it is private or `exit.deny_hosts` denies it."))
    }

    /// Whether a name is worth resolving.
    pub fn may_resolve(&self, host: &str, port: u16) -> bool {
        !self.deny_ports.contains(&port)
            && (self.allow_ports.is_empty() || self.allow_ports.contains(&port))
            && !self.deny_hosts.iter().any(|rule| rule.names(host))
    }

    /// Whether to exit to an address that `host` resolved to.
    pub fn may_exit(&self, host: &str, address: SocketAddr) -> bool {
        let allowed = |rule: &HostRule| rule.names(host) || rule.covers(address.ip());
        self.enabled
            && self.may_resolve(host, address.port())
            && self.may_contact(address.ip())
            && (self.allow_hosts.is_empty() || self.allow_hosts.iter().any(allowed))
    }

    /// Whether to send anything at all to an address, be it a destination or another relay.
    pub fn may_contact(&self, address: IpAddr) -> bool {
        (self.allow_private || is_public(address))
            && !self.deny_hosts.iter().any(|rule| rule.covers(address))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn exits(policy: &str, host: &str, address: &str) -> bool {
        toml::from_str::<ExitConfig>(policy).unwrap().may_exit(host, address.parse().unwrap())
    }

    #[test]
    fn a_relay_is_no_exit_until_its_operator_says_so() {
        assert!(!exits("", "example.org", "93.184.216.34:443"));
        assert!(exits("enabled = true", "example.org", "93.184.216.34:443"));
        assert!(exits("enabled = true", "example.org", "[2606:2800::1]:443"));
        assert!(exits("enabled = true", "example.org", "[64:ff9b::93.184.216.34]:443"));
    }

    #[test]
    fn no_name_or_spelling_leads_into_the_operators_network_or_to_mail() {
        for address in [
            "127.0.0.1:80",
            "0.0.0.0:80",
            "192.168.1.1:80",
            "169.254.169.254:80",
            "100.64.0.1:80",
            "255.255.255.255:80",
            "[::1]:80",
            "[::]:80",
            "[fe80::1]:80",
            "[fd00::1]:80",
            "[::ffff:10.0.0.1]:80",
            "[64:ff9b::10.0.0.1]:80",
            "[2002:a00:1::]:80",
            "93.184.216.34:25",
        ] {
            assert!(!exits("enabled = true", "innocent.example", address), "{address}");
        }
    }

    #[test]
    fn an_allowance_that_allows_nothing_is_pointed_out() {
        let idle = |policy: &str| toml::from_str::<ExitConfig>(policy).unwrap().idle_allowance();
        assert!(idle("allow_ports = [443]").unwrap().contains("exit.enabled"));
        for (lists, named) in [
            ("allow_ports = [25, 443]", "Port 25"),
            ("allow_hosts = ['192.168.1.0/24']", "192.168.1.0/24"),
            ("allow_hosts = ['a.example.org']\ndeny_hosts = ['example.org']", "a.example.org"),
            ("allow_hosts = ['8.8.8.8']\ndeny_hosts = ['0.0.0.0/0']", "8.8.8.8"),
        ] {
            assert!(idle(&format!("enabled = true\n{lists}")).unwrap().contains(named), "{lists}");
        }
        assert_eq!(idle(""), None);
        assert_eq!(
            idle("enabled = true\nallow_hosts = ['0.0.0.0/0']\ndeny_hosts = ['8.8.8.8']"),
            None
        );
    }

    #[test]
    fn lists_cover_subdomains_and_ranges_and_a_denial_wins() {
        let policy = r#"
            enabled = true
            allow_ports = [443]
            allow_hosts = ["example.org", "8.8.8.0/24"]
            deny_hosts = ["mail.example.org", "8.8.8.8"]
        "#;
        assert!(exits(policy, "WWW.Example.org.", "93.184.216.34:443"));
        assert!(exits(policy, "anything", "8.8.8.4:443"));
        assert!(!exits(policy, "example.org", "93.184.216.34:80"));
        assert!(!exits(policy, "notexample.org", "93.184.216.34:443"));
        assert!(!exits(policy, "a.mail.example.org", "93.184.216.34:443"));
        assert!(!exits(policy, "example.org", "[::ffff:8.8.8.8]:443"));
    }
}
