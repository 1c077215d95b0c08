//! Building a [`HostingList`] from the IPFire Project's location database.
//!
//! No public database says which autonomous systems (ASes) rent out addresses, so they are told by their names.
//! `journal/hosting-list.md` says what a list that misses some firms still achieves.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead};

use ipnet::{IpNet, Ipv4Net, Ipv4Subnets};
use tollgate_protocol::{BadHostingList, HostingList};

/// The ASes of Amazon, Microsoft, Google, Oracle, Alibaba, Tencent, IBM, DigitalOcean, OVH, Hetzner, Vultr, Linode, Scaleway and Contabo.
pub const CLOUDS: [u32; 16] = [
    16509, 14618, 8075, 396982, 15169, 31898, 45102, 132203, 36351, 14061, 16276, 24940, 20473,
    63949, 12876, 51167,
];
/// An AS whose name has one of these is taken to be a hosting firm.
const WORDS: &str = "host,cloud,server,vps,datacent,data cent,colo,dedi,rack,leaseweb,m247,datacamp,psychz,\
                     quadranet,ionos,selectel,choopa,zenlayer";
/// These have one of those words in them by chance.
const OTHER_WORDS: [&str; 2] = ["colomb", "color"];

/// Who routes each part of IPv4.
#[derive(Debug, Default)]
pub struct LocationDatabase {
    /// Each AS's name.
    pub names: BTreeMap<u32, String>,
    /// The least specific first. None is smaller than a /24.
    routes: Vec<(Ipv4Net, Route)>,
}

/// What the database says of a network.
#[derive(Clone, Copy, Debug, Default)]
pub struct Route {
    /// Its AS, or 0 if it is not routed.
    pub owner: u32,
    /// An ISO 3166 code, or zeros.
    pub country: [u8; 2],
}

/// Reads `AS64500` or `64500`.
pub fn as_number(text: &str) -> Result<u32, std::num::ParseIntError> {
    text.trim_start_matches("AS").parse()
}

impl LocationDatabase {
    /// Reads what `location dump` writes. A record is `aut-num` and `name`, or `net`, `country` and `aut-num`.
    pub fn read(dump: impl BufRead) -> io::Result<Self> {
        let bad = |what: &str| {
            io::Error::other(format!("{what}; give the text that `location dump` writes"))
        };
        let mut database = Self::default();
        let mut network = None;
        let mut route = Route::default();
        for (place, line) in (1..).zip(dump.lines()) {
            let line = line.map_err(|error| bad(&error.to_string()))?;
            let garbled = || bad(&format!("line {place} is garbled"));
            let (key, value) = line.split_once(':').unwrap_or((&line, ""));
            match (key.trim(), value.trim()) {
                ("", _) => (network, route) = Default::default(),
                ("net", value) => network = Some(value.parse::<IpNet>().map_err(|_| garbled())?),
                ("country", code) => route.country = code.as_bytes().try_into().unwrap_or_default(),
                ("aut-num", value) => {
                    route.owner = as_number(value).map_err(|_| garbled())?;
                    if let Some(IpNet::V4(network)) = network.filter(|it| it.prefix_len() <= 24) {
                        database.routes.push((network, route));
                    }
                }
                ("name", name) => _ = database.names.insert(route.owner, name.into()),
                _ => {}
            }
        }
        if database.routes.is_empty() {
            return Err(bad("it has no routes"));
        }
        database.routes.sort_by_key(|(network, _)| network.prefix_len());
        Ok(database)
    }

    /// The large clouds, and the ASes whose names say that they host.
    pub fn hosting_firms(&self) -> BTreeSet<u32> {
        let is_hosting_firm = |name: &str| {
            let name =
                OTHER_WORDS.iter().fold(name.to_lowercase(), |name, word| name.replace(word, " "));
            WORDS.split(',').any(|word| name.contains(word))
        };
        let named = self.names.iter().filter(|(_, name)| is_hosting_firm(name));
        named.map(|(&number, _)| number).chain(CLOUDS).collect()
    }

    /// What `describe` makes of the most specific route of each /24, by its number. It has the default where there is none.
    pub fn by_prefix<T: Clone + Default>(&self, describe: impl Fn(Route) -> T) -> Vec<T> {
        let mut table = vec![T::default(); 1 << 24];
        for (network, route) in &self.routes {
            let [first, last] =
                [network.network(), network.broadcast()].map(|it| it.to_bits() >> 8);
            table[first as usize..=last as usize].fill(describe(*route));
        }
        table
    }

    /// These ASes' addresses, and all of IPv6, whose blocks cost next to nothing.
    pub fn hosting_list(&self, firms: &BTreeSet<u32>) -> Result<HostingList, BadHostingList> {
        let mut ranges = vec![IpNet::V6(Default::default())];
        let mut first = 0;
        for run in
            self.by_prefix(|route| firms.contains(&route.owner)).chunk_by(|one, next| one == next)
        {
            let last = first + run.len() as u32 - 1;
            if run[0] {
                let subnets = Ipv4Subnets::new((first << 8).into(), ((last << 8) | 255).into(), 0);
                ranges.extend(subnets.map(IpNet::V4));
            }
            first = last + 1;
        }
        HostingList::new(ranges)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DUMP: &str = "\u{feff}# Vendor: IPFire Project\n\n\
        aut-num:  AS1\nname:     Example Hosting: Ltd\n\naut-num:  AS2\nname:     Colombia Movil\n\n\
        net:      10.0.1.0/24\naut-num:  2\n\nnet:      10.0.0.0/22\ncountry:  DE\naut-num:  1\n\n\
        net:      10.0.2.0/24\ncountry:  FR\n\nnet:      11.0.0.0/8\naut-num:  2\n\n\
        net:      11.5.0.0/16\naut-num:  1\n\nnet:      2a00::/29\naut-num:  2\n";

    #[test]
    fn a_prefix_is_listed_if_its_most_specific_route_is_a_hosting_firms() {
        for dump in [DUMP.to_owned(), DUMP.replace('\n', "\r\n")] {
            let database = LocationDatabase::read(dump.as_bytes()).unwrap();
            let list = database.hosting_list(&database.hosting_firms()).unwrap();
            assert_eq!(list.to_string(), "10.0.0.0/24\n10.0.2.0/23\n11.5.0.0/16\n::/0\n");
        }
    }

    #[test]
    fn a_file_that_is_no_dump_is_refused() {
        for file in [&b"LOCDBXX\x01\xc1\xff"[..], b"10.0.0.0/8\n", b"net: 10.0.0/8\n", b""] {
            let refusal = LocationDatabase::read(file).err().unwrap();
            assert!(refusal.to_string().contains("`location dump`"), "{refusal}");
        }
    }
}
