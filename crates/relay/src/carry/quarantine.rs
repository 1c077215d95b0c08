//! Keeps the port of an ended UDP flow from other users of its destination, and shares out what that takes.
//!
//! Two things can run short: one destination's ports, and this table. Once either is *crowded*, a user who has her
//! share of it uses her own old ports again, so that what is left goes to the others.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::ChannelId;

/// As long as a NAT keeps an idle mapping (RFC 4787, REQ-5).
pub(super) const QUARANTINE: Duration = Duration::from_secs(120);
/// Half of the dynamic ports (RFC 6335).
const CROWDED_DESTINATION: usize = 1 << 13;
/// About 1,000 flows a second.
const CROWDED_TABLE: usize = 1 << 17;
/// With 9 ports in 10 quarantined for its destination, about 1 flow in 1,000 is refused.
const TRIES: usize = 64;
const ANY_PORT: u16 = 0;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Mapping {
    pub port: u16,
    pub destination: SocketAddr,
}

/// The mappings of flows that have lately ended.
#[derive(Default)]
pub(super) struct Quarantine {
    /// By serial number, so the oldest is first. The rest are indexes of it.
    entries: BTreeMap<u64, Entry>,
    by_mapping: HashMap<Mapping, u64>,
    by_user: BTreeSet<(ChannelId, SocketAddr, u64)>,
    per_user: Counts<ChannelId>,
    per_destination: Counts<SocketAddr>,
}

struct Entry {
    user: ChannelId,
    mapping: Mapping,
    ended: Instant,
}

type Counts<Key> = HashMap<Key, usize>;

impl Quarantine {
    /// The ports to try for a new flow, in order. 0 leaves the choice to the system.
    pub fn candidates(
        &mut self,
        user: ChannelId,
        destination: SocketAddr,
        now: Instant,
    ) -> Vec<u16> {
        while let Some((&serial, oldest)) = self.entries.first_key_value()
            && now >= oldest.ended + QUARANTINE
        {
            self.remove(serial);
        }
        // Shares shrink as users come, so n users add at most `crowded / 4 * (1 + ln n) + n` idle ports.
        let share = |crowded: usize| (crowded / 4).div_ceil(self.per_user.len().max(1));
        let own = self.by_user.range((user, destination, 0)..=(user, destination, u64::MAX));
        let fills_table = self.entries.len() >= CROWDED_TABLE
            && self.per_user.get(&user) >= Some(&share(CROWDED_TABLE));
        let fills_destination = self.per_destination.get(&destination)
            >= Some(&CROWDED_DESTINATION)
            && own.clone().nth(share(CROWDED_DESTINATION) - 1).is_some();
        let mut ports = Vec::new();
        if fills_table || fills_destination {
            ports.extend(own.take(TRIES).map(|(.., serial)| self.entries[serial].mapping.port));
        }
        if !fills_table {
            ports.extend([ANY_PORT; TRIES]);
        }
        ports
    }

    /// Gives a user the mapping that a candidate has led to, if it is free, or is her own and was asked for.
    pub fn take(&mut self, user: ChannelId, candidate: u16, mapping: Mapping) -> bool {
        let Some(&serial) = self.by_mapping.get(&mapping) else { return true };
        let is_own = candidate == mapping.port && self.entries[&serial].user == user;
        if is_own {
            self.remove(serial);
        }
        is_own
    }

    /// Call it before the port is closed.
    pub fn insert(&mut self, user: ChannelId, mapping: Mapping, ended: Instant) {
        let serial = self.entries.last_key_value().map_or(0, |(last, _)| last + 1);
        self.entries.insert(serial, Entry { user, mapping, ended });
        self.by_mapping.insert(mapping, serial);
        self.by_user.insert((user, mapping.destination, serial));
        *self.per_user.entry(user).or_default() += 1;
        *self.per_destination.entry(mapping.destination).or_default() += 1;
    }

    fn remove(&mut self, serial: u64) {
        let Some(Entry { user, mapping, .. }) = self.entries.remove(&serial) else { return };
        self.by_mapping.remove(&mapping);
        self.by_user.remove(&(user, mapping.destination, serial));
        count_down(&mut self.per_user, user);
        count_down(&mut self.per_destination, mapping.destination);
    }
}

fn count_down<Key: Eq + Hash>(counts: &mut Counts<Key>, key: Key) {
    if let Some(count @ 2..) = counts.remove(&key) {
        counts.insert(key, count - 1);
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const HEAVY: ChannelId = ChannelId([1; 32]);
    const LIGHT: ChannelId = ChannelId([2; 32]);

    fn mapping(site: usize) -> Mapping {
        Mapping { port: 50_000, destination: (Ipv4Addr::from_bits(site as u32), 53).into() }
    }

    #[test]
    fn a_full_table_refuses_only_the_user_who_filled_it_and_only_for_two_minutes() {
        let mut quarantine = Quarantine::default();
        let began = Instant::now();
        for site in 0..CROWDED_TABLE {
            quarantine.insert(HEAVY, mapping(site), began);
        }
        let late = began + Duration::from_secs(119);
        let new_site = mapping(CROWDED_TABLE).destination;
        assert!(quarantine.candidates(HEAVY, new_site, late).is_empty());
        assert_eq!(quarantine.candidates(HEAVY, mapping(0).destination, late), [50_000]);
        assert_eq!(quarantine.candidates(LIGHT, new_site, late), [ANY_PORT; TRIES]);
        assert!(
            !quarantine.take(LIGHT, 50_000, mapping(0))
                && quarantine.take(HEAVY, 50_000, mapping(0))
        );

        let over = began + Duration::from_secs(120);
        assert_eq!(quarantine.candidates(HEAVY, new_site, over), [ANY_PORT; TRIES]);
        assert!(quarantine.by_mapping.is_empty() && quarantine.by_user.is_empty());
        assert!(quarantine.per_user.is_empty() && quarantine.per_destination.is_empty());
    }
}
