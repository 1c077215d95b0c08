//! Which destinations are reached directly. The proxies, the PAC file and a TUN all go by this.
//!
//! It never resolves a name, since that would show the local resolver a site that is not on the list.

use std::collections::BTreeSet;
use std::iter::successors;
use std::net::IpAddr;

use tollgate_protocol::{HostRule, embedded_ipv4_or_same};

/// A list of [`HostRule`]s, indexed so that a whole country's costs a connection next to nothing.
#[derive(Clone, Debug, Default)]
pub struct Bypass {
    domains: BTreeSet<String>,
    /// First and last addresses. They are sorted, and do not overlap.
    ranges: Vec<(IpAddr, IpAddr)>,
}

impl Bypass {
    /// Matches whatever any of the rules does.
    pub fn new(rules: &[HostRule]) -> Self {
        let mut domains = BTreeSet::new();
        let mut ranges = Vec::new();
        for rule in rules {
            match rule {
                HostRule::Domain(domain) => _ = domains.insert(domain.clone()),
                HostRule::Range(range) => ranges.push((range.network(), range.broadcast())),
            }
        }
        ranges.sort_unstable();
        ranges.dedup_by(|next, kept| {
            let overlaps = next.0 <= kept.1;
            if overlaps {
                kept.1 = kept.1.max(next.1);
            }
            overlaps
        });
        Self { domains, ranges }
    }

    /// Whether it has no rule.
    pub fn is_empty(&self) -> bool {
        self.domains.is_empty() && self.ranges.is_empty()
    }

    /// Whether a name is one of its domains, or under one.
    pub fn names(&self, name: &str) -> bool {
        let name = name.trim_end_matches('.').to_ascii_lowercase();
        successors(Some(&*name), |name| Some(name.split_once('.')?.1))
            .any(|domain| self.domains.contains(domain))
    }

    /// Whether an address is in one of its ranges.
    pub fn covers(&self, address: IpAddr) -> bool {
        let address = embedded_ipv4_or_same(address);
        let next = self.ranges.partition_point(|&(_, last)| last < address);
        self.ranges.get(next).is_some_and(|&(first, _)| first <= address)
    }

    /// Its domains, in order.
    pub fn domains(&self) -> impl Iterator<Item = &str> {
        self.domains.iter().map(String::as_str)
    }

    /// The first and last address of each range, in order.
    pub fn ranges(&self) -> &[(IpAddr, IpAddr)] {
        &self.ranges
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const NAME: &str = "(a|b|ab)(\\.(a|b|ab)){0,2}";

    proptest! {
        #[test]
        fn the_index_matches_what_its_rules_do(
            rules in vec(prop_oneof![NAME, "10\\.0\\.0\\.[1-9][0-9]/(2[5-9]|3[0-2])", "::/0"], 0..8),
            name in NAME,
            last in any::<u8>(),
        ) {
            let rules = Vec::from_iter(rules.iter().map(|rule| rule.parse::<HostRule>().unwrap()));
            let bypass = Bypass::new(&rules);
            for name in [format!("{}.", name.to_uppercase()), name] {
                prop_assert_eq!(bypass.names(&name), rules.iter().any(|rule| rule.names(&name)));
            }
            for prefix in ["10.0.0.", "::ffff:10.0.0.", "2001:db8::"] {
                let address = format!("{prefix}{last}").parse().unwrap();
                prop_assert_eq!(bypass.covers(address), rules.iter().any(|rule| rule.covers(address)));
            }
        }
    }
}
