//! Which names belong to the local network, and so may be asked of its resolver in the clear.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use tollgate_client::{Bypass, known_suffix};

/// Domains that only private networks have (RFC 6762 and its appendix G, RFC 8375).
const PRIVATE_DOMAINS: [&str; 9] =
    ["local", "lan", "home", "internal", "intranet", "private", "corp", "localdomain", "home.arpa"];
/// Top-level domains of sites that the public suffix list may lack: reserved ones (RFC 2606, RFC 7686, RFC 9476),
/// those of other naming systems, and the one country that it lists only by second levels.
const UNLISTED_DOMAINS: [&str; 12] = [
    "example", "test", "invalid", "onion", "alt", "i2p", "eth", "bit", "crypto", "loki", "ygg",
    "za",
];

/// Who may hear a name.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Scope {
    /// Only an exit.
    Public,
    Bypassed,
    /// Only a resolver on the local network.
    Private,
    /// It is under one of the machine's search domains. A resolver on the local network may, or else an exit.
    Searched,
    /// Nobody: it is a site's name, to which a search has added a private domain.
    Void,
}

impl Scope {
    pub fn of(name: &str, search: &[String], bypass: &Bypass) -> Self {
        let searched = || search.iter().filter_map(|domain| Some((domain, under(name, domain)?)));
        let private = PRIVATE_DOMAINS.iter().find_map(|domain| under(name, domain));
        if searched().any(|(_, host)| holds_site(host)) {
            if private.is_some() { Self::Void } else { Self::Public }
        } else if !name.contains('.')
            || private.is_some_and(|host| !holds_site(host) || searched().next().is_some())
        {
            Self::Private
        } else if bypass.names(name) {
            Self::Bypassed
        } else if private.is_some() {
            Self::Void
        // The network chooses the search list, and could name `com`.
        } else if searched().any(|(domain, _)| !is_public_suffix(domain)) {
            Self::Searched
        } else {
            Self::Public
        }
    }

    /// For an `A` query of this machine's. A site's own name gets a stand-in, which ends a search, so this name is meant.
    pub fn of_address(name: &str, search: &[String], bypass: &Bypass) -> Self {
        match Self::of(name, search, bypass) {
            Self::Public | Self::Void if bypass.names(name) => Self::Bypassed,
            scope => scope,
        }
    }

    /// A guest may search before it tries a name alone. So any host of several labels may be a site, whatever its
    /// top-level domain.
    pub fn for_guest(name: &str, search: &[String], bypass: &Bypass) -> Self {
        let domains = search.iter().map(String::as_str).chain(PRIVATE_DOMAINS);
        let is_one_host = domains.filter_map(|domain| under(name, domain)).any(|host| {
            // Those of a service, such as `_ipp._tcp`, name no site.
            host.split('.').filter(|label| !label.starts_with('_')).count() <= 1
        });
        match Self::of(name, search, bypass) {
            scope if is_one_host || !name.contains('.') || bypass.names(name) => scope,
            Self::Private => Self::Void,
            Self::Searched => Self::Public,
            scope => scope,
        }
    }
}

pub(super) fn is_public_suffix(domain: &str) -> bool {
    // Some countries are listed only by a wildcard.
    let is_country = domain.len() == 2 && known_suffix(&format!("a.{domain}")).is_some();
    is_country
        || UNLISTED_DOMAINS.contains(&domain)
        || known_suffix(domain) == Some(domain.as_bytes())
}

/// The address that a reverse lookup asks about, even with more labels before it (RFC 6763, section 11).
pub(super) fn reversed_address(name: &str) -> Option<IpAddr> {
    if let Some(labels) = name.strip_suffix(".in-addr.arpa") {
        let octets = Vec::from_iter(labels.rsplit('.').take(4));
        return octets.join(".").parse::<Ipv4Addr>().ok().map(IpAddr::V4);
    }
    let digits = String::from_iter(name.strip_suffix(".ip6.arpa")?.rsplit('.').take(32));
    let bits = u128::from_str_radix(&digits, 16).ok().filter(|_| digits.len() == 32)?;
    Some(Ipv6Addr::from_bits(bits).into())
}

/// The labels of a name that come before a domain.
fn under<'a>(name: &'a str, domain: &str) -> Option<&'a str> {
    let host = name.strip_suffix(domain)?;
    if host.is_empty() { Some(host) } else { host.strip_suffix('.') }
}

pub(super) fn holds_site(labels: &str) -> bool {
    labels.split('.').skip(1).any(is_public_suffix)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scope(name: &str, search: &str) -> Scope {
        let search = Vec::from_iter(search.split_whitespace().map(String::from));
        Scope::of(
            name,
            &search,
            &Bypass::new(&["ir".parse().unwrap(), "prod.internal".parse().unwrap()]),
        )
    }

    #[test]
    fn a_sites_name_with_any_search_domain_after_it_is_not_asked_directly() {
        for site in [
            "news.example",
            "www.bbc.co.uk",
            "_xmpp._tcp.chat.org",
            "news.com.np",
            "a.nom.za",
            "a.eth",
        ] {
            for domain in ["lan", "home.arpa", "attic.lan"] {
                assert_eq!(scope(&format!("{site}.{domain}"), domain), Scope::Void);
                assert_eq!(scope(&format!("{site}.{domain}"), ""), Scope::Void);
            }
            for domain in ["fritz.box", "provider.ir"] {
                assert_eq!(scope(&format!("{site}.{domain}"), domain), Scope::Public);
            }
            assert_eq!(scope(site, "example co.uk org com.np np"), Scope::Public);
        }
    }

    #[test]
    fn the_machines_own_domains_are_local() {
        for name in ["nas", "nas.lan", "films.nas.lan", "_ipp._tcp.home.arpa", "nas.office.lan"] {
            assert_eq!(scope(name, "office.lan"), Scope::Private, "{name}");
        }
        for name in ["fritz.box", "nas.fritz.box"] {
            assert_eq!(scope(name, "fritz.box"), Scope::Searched);
            assert_eq!(scope(name, "lan"), Scope::Public);
        }
        assert_eq!(scope("notfritz.box", "fritz.box"), Scope::Public);
        assert_eq!(scope("db.prod.internal", ""), Scope::Bypassed);
    }

    #[test]
    fn a_bypassed_domain_keeps_all_its_hosts_when_it_is_also_the_search_domain() {
        let search = ["uni.ir".to_owned()];
        let bypass = Bypass::new(&["uni.ir".parse().unwrap()]);
        for name in ["www.ee.uni.ir", "git.dev.uni.ir"] {
            assert_eq!(Scope::of_address(name, &search, &bypass), Scope::Bypassed);
        }
    }

    #[test]
    fn a_guests_search_takes_no_name_under_an_unknown_domain_to_the_router() {
        let search = ["fritz.box".to_owned(), "office.lan".to_owned()];
        let bypass = Bypass::new(&["nas.lan".parse().unwrap()]);
        let scope = |name| Scope::for_guest(name, &search, &bypass);
        assert_eq!(scope("news.geek.lan"), Scope::Void);
        assert_eq!(scope("news.geek.office.lan"), Scope::Void);
        assert_eq!(scope("news.geek.fritz.box"), Scope::Public);
        assert_eq!(scope("nas.fritz.box"), Scope::Searched);
        for name in ["tv", "tv.lan", "tv.office.lan", "_ipp._tcp.home.arpa", "films.nas.lan"] {
            assert_eq!(scope(name), Scope::Private, "{name}");
        }
    }

    #[test]
    fn a_reverse_lookup_names_its_address() {
        assert_eq!(
            reversed_address("b._dns-sd._udp.0.1.168.192.in-addr.arpa"),
            "192.168.1.0".parse().ok()
        );
        assert_eq!(
            reversed_address(&format!("1.{}d.f.ip6.arpa", "0.".repeat(29))),
            "fd00::1".parse().ok()
        );
        assert_eq!(reversed_address("d.f.ip6.arpa"), None);
    }
}
