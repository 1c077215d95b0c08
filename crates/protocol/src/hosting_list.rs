//! The ranges of addresses that can be rented, like Bitcoin's asmap. They decide only how often a relay is dealt.

use std::fmt;
use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use ipnet::{IpNet, Ipv4Subnets, Ipv6Subnets};

use crate::{Digest, RoutedPrefix};

/// A set of [`RoutedPrefix`]es. Each set has one encoding, and so one digest, however its text was written.
///
/// As text it has a range such as `203.0.113.0/24` on each line, and `#` begins a comment. A range that is smaller than
/// a routed prefix stands for all of it.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize)]
pub struct HostingList {
    /// The first and last /24 of each range, by number. They ascend, and no two touch.
    v4: Vec<(u32, u32)>,
    /// The same for /48s.
    v6: Vec<(u64, u64)>,
}

/// Why ranges or text give no list.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadHostingList {
    #[error("line {line} has `{text}`, which is not a range of addresses like 203.0.113.0/24")]
    Line { line: usize, text: String },
    #[error(
        "it has over {} separate ranges, counting those of IPv6 twice",
        HostingList::MAX_RANGES
    )]
    TooLong,
}

const V4_HOST_BITS: u32 = 32 - 24;
const V6_HOST_BITS: u32 = 128 - 48;

impl HostingList {
    /// So many fit in a transaction. One of IPv6 counts twice.
    pub const MAX_RANGES: usize = 60_000;

    /// The prefixes that any of these ranges touches.
    pub fn new(ranges: impl IntoIterator<Item = IpNet>) -> Result<Self, BadHostingList> {
        let mut list = Self::default();
        for range in ranges {
            match range {
                IpNet::V4(range) => {
                    list.v4.push((v4_number(range.network()), v4_number(range.broadcast())));
                }
                IpNet::V6(range) => {
                    list.v6.push((v6_number(range.network()), v6_number(range.broadcast())));
                }
            }
        }
        merge(&mut list.v4);
        merge(&mut list.v6);
        list.fits().then_some(list).ok_or(BadHostingList::TooLong)
    }

    /// What validators vote for.
    pub fn digest(&self) -> Digest {
        Digest::of("tollgate/hosting-list/1", self)
    }

    /// How many separate ranges it has.
    pub fn len(&self) -> usize {
        self.v4.len() + self.v6.len()
    }

    /// Whether it lists nothing, as in a network that has no list.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether a prefix is listed.
    pub fn contains(&self, prefix: RoutedPrefix) -> bool {
        match prefix.first_address() {
            IpAddr::V4(address) => covers(&self.v4, v4_number(address)),
            IpAddr::V6(address) => covers(&self.v6, v6_number(address)),
        }
    }

    fn fits(&self) -> bool {
        self.v4.len() + 2 * self.v6.len() <= Self::MAX_RANGES
    }
}

fn v4_number(address: Ipv4Addr) -> u32 {
    address.to_bits() >> V4_HOST_BITS
}

fn v6_number(address: Ipv6Addr) -> u64 {
    (address.to_bits() >> V6_HOST_BITS) as u64
}

fn covers<T: Ord + Copy>(ranges: &[(T, T)], number: T) -> bool {
    let place = ranges.partition_point(|&(_, last)| last < number);
    ranges.get(place).is_some_and(|&(first, _)| first <= number)
}

fn merge<T: Ord + Copy + Into<u64>>(ranges: &mut Vec<(T, T)>) {
    ranges.sort_unstable();
    ranges.dedup_by(|next, kept| {
        let touches = next.0.into() <= kept.1.into() + 1;
        if touches {
            kept.1 = kept.1.max(next.1);
        }
        touches
    });
}

fn is_merged<T: Ord + Copy + Into<u64>>(ranges: &[(T, T)], highest: T) -> bool {
    ranges.iter().all(|&(first, last)| first <= last && last <= highest)
        && ranges.windows(2).all(|pair| pair[0].1.into() + 1 < pair[1].0.into())
}

impl BorshDeserialize for HostingList {
    fn deserialize_reader<R: Read>(from: &mut R) -> io::Result<Self> {
        let (v4, v6) = BorshDeserialize::deserialize_reader(from)?;
        let list = Self { v4, v6 };
        let is_sound = list.fits()
            && is_merged(&list.v4, v4_number(Ipv4Addr::BROADCAST))
            && is_merged(&list.v6, v6_number(Ipv6Addr::from_bits(u128::MAX)));
        let unsound = || io::Error::new(io::ErrorKind::InvalidData, "a hosting list is not merged");
        is_sound.then_some(list).ok_or_else(unsound)
    }
}

bounded_by_its_input!(HostingList, |list| size_of_val(&*list.v4) + size_of_val(&*list.v6));

impl FromStr for HostingList {
    type Err = BadHostingList;

    fn from_str(text: &str) -> Result<Self, BadHostingList> {
        let mut ranges = Vec::new();
        let lines = text.trim_start_matches('\u{feff}').lines().flat_map(|line| line.split('\r'));
        for (line, written) in (1..).zip(lines) {
            let written = written.split('#').next().unwrap_or_default().trim();
            if written.is_empty() {
                continue;
            }
            let range = written.parse().or_else(|_| written.parse::<IpAddr>().map(IpNet::from));
            let text = || written.chars().take(60).collect();
            ranges.push(range.map_err(|_| BadHostingList::Line { line, text: text() })?);
        }
        Self::new(ranges)
    }
}

impl fmt::Display for HostingList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for &(first, last) in &self.v4 {
            let first = first << V4_HOST_BITS;
            let last = (last << V4_HOST_BITS) | ((1 << V4_HOST_BITS) - 1);
            Ipv4Subnets::new(first.into(), last.into(), 0)
                .try_for_each(|it| writeln!(f, "{it}"))?;
        }
        for &(first, last) in &self.v6 {
            let first = u128::from(first) << V6_HOST_BITS;
            let last = (u128::from(last) << V6_HOST_BITS) | ((1 << V6_HOST_BITS) - 1);
            Ipv6Subnets::new(first.into(), last.into(), 0)
                .try_for_each(|it| writeln!(f, "{it}"))?;
        }
        Ok(())
    }
}

impl fmt::Debug for HostingList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "HostingList({} ranges)", self.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Transaction, codec};

    fn list(text: &str) -> HostingList {
        text.parse().unwrap()
    }

    #[test]
    fn the_same_prefixes_have_one_digest_however_they_are_written() {
        let clean = list("10.0.0.0/23\n10.0.2.0/24\n255.0.0.0/8\n::/0\n");
        let messy = "\u{feff}# firms\r\n::/0\r\n\r\n 10.0.2.77 # one\r\n10.0.1.0/24\r\n10.0.0.128/25\r\n\
                     2a00::/29\r\n255.1.0.0/16\r\n255.0.0.0/8";
        assert_eq!(list(messy).digest(), clean.digest());
        assert_eq!(list(&messy.replace('\n', "")).digest(), clean.digest());
        assert_eq!(clean.to_string(), "10.0.0.0/23\n10.0.2.0/24\n255.0.0.0/8\n::/0\n");
        let has = |address: &str| clean.contains(RoutedPrefix::of(address.parse().unwrap()));
        assert!(["10.0.0.0", "10.0.2.255", "255.255.255.255", "2a00::1"].into_iter().all(has));
        assert!(!["9.255.255.255", "10.0.3.0", "::ffff:10.0.3.0"].into_iter().any(has));
    }

    #[test]
    fn a_bad_line_is_named_and_an_encoding_that_is_not_merged_is_refused() {
        let bad = "10.0.0.0/8\n\n10.0.0.0/33".parse::<HostingList>();
        assert_eq!(bad, Err(BadHostingList::Line { line: 3, text: "10.0.0.0/33".into() }));
        for v4 in [vec![(1, 2), (3, 4)], vec![(5, 6), (1, 2)], vec![(2, 1)], vec![(0, u32::MAX)]] {
            let bytes = codec::encode(&HostingList { v4, v6: Vec::new() });
            assert!(borsh::from_slice::<HostingList>(&bytes).is_err());
        }
    }

    #[test]
    fn the_longest_list_fits_in_a_transaction() {
        let apart = |count: usize| {
            let range = |number| IpAddr::from(Ipv4Addr::from_bits(number << 9)).into();
            HostingList::new((0..count as u32).map(range))
        };
        let longest = codec::encode(&apart(HostingList::MAX_RANGES).unwrap());
        assert!(longest.len() + 1024 < Transaction::MAX_BYTES);
        assert_eq!(apart(HostingList::MAX_RANGES + 1), Err(BadHostingList::TooLong));
    }
}
