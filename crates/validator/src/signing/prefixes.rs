//! The IP prefixes' certificates that are known to be genuine, each of which would cost a quorum's signatures or a pairing.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{Certified, RoutedPrefix};

/// Anyone can have prefixes signed, so only the newest of those that no relay is listed in are kept.
const UNLISTED: usize = 1 << 16;

type Certificates = BTreeMap<RoutedPrefix, Certified<RoutedPrefix>>;

/// Those of all listed relays, however many, and two generations of others.
#[derive(Default)]
pub struct Prefixes {
    listed: Certificates,
    newer: Certificates,
    older: Certificates,
    /// Two generations of those from which a request for a certificate has come.
    asking: [BTreeSet<RoutedPrefix>; 2],
}

impl Prefixes {
    pub fn get(&self, prefix: RoutedPrefix) -> Option<Certified<RoutedPrefix>> {
        [&self.listed, &self.newer, &self.older].into_iter().find_map(|it| it.get(&prefix)).cloned()
    }

    pub fn insert(&mut self, genuine: &Certified<RoutedPrefix>) {
        if self.listed.contains_key(genuine.unverified()) {
            return;
        }
        if self.newer.len() >= UNLISTED {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.insert(*genuine.unverified(), genuine.clone());
    }

    /// A request from this prefix has asked for its certificate.
    pub fn handle_request(&mut self, prefix: RoutedPrefix) {
        if self.asking[0].len() >= UNLISTED {
            self.asking[1] = std::mem::take(&mut self.asking[0]);
        }
        self.asking[0].insert(prefix);
    }

    /// Whether a request from this prefix has asked for its certificate, here lately or of a quorum before.
    pub fn has_asked(&self, prefix: RoutedPrefix) -> bool {
        self.asking.iter().any(|asking| asking.contains(&prefix)) || self.get(prefix).is_some()
    }

    pub fn set_listed<'a>(&mut self, listed: impl Iterator<Item = &'a Certified<RoutedPrefix>>) {
        self.listed = listed.map(|genuine| (*genuine.unverified(), genuine.clone())).collect();
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use tollgate_protocol::{EraNumber, ThresholdSignature};

    use super::*;

    #[test]
    fn a_certificate_keeps_its_era() {
        let prefix = RoutedPrefix::of(Ipv4Addr::LOCALHOST.into());
        let certificate = Certified::in_era(EraNumber(3), prefix, ThresholdSignature([0; 48]));
        let mut prefixes = Prefixes::default();
        prefixes.insert(&certificate);
        assert_eq!(prefixes.get(prefix), Some(certificate));
    }

    #[test]
    fn a_flood_of_prefixes_pushes_out_no_listed_one_and_no_recent_one() {
        let certificate = |number: usize| {
            let prefix = RoutedPrefix::of(Ipv4Addr::from_bits((number as u32) << 8).into());
            Certified::new(prefix, ThresholdSignature([0; 48]))
        };
        let mut prefixes = Prefixes::default();
        let listed = Vec::from_iter((0..300_000).map(certificate));
        prefixes.set_listed(listed.iter());
        let flood = 300_000..300_000 + 3 * UNLISTED;
        flood.clone().for_each(|number| prefixes.insert(&certificate(number)));
        let has = |number| prefixes.get(*certificate(number).unverified()).is_some();
        assert!((0..300_000).chain(flood.end - UNLISTED..flood.end).all(has) && !has(flood.start));
    }
}
