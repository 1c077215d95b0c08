//! Who has which address, and which host acts whom out.
//!
//! The lab's internet is 11.0.0.0/8, and [`RELAYS`] for relays. It exists only inside namespaces that have no way out. It has to
//! look public, since relays and port mappers rightly refuse the ranges that are set aside for tests.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::Arc;

use super::deal::Deal;
use crate::population::{Member, Population};
use crate::scenario::Addresses;

/// Every user.
pub const USERS: &str = "11.64.0.0/10";
/// Every relay. Each has a /24 to itself, since the relays in one are measured together. They take the /16s in
/// turn, since the directory caps each of those.
pub const RELAYS: &str = "32.0.0.0-95.255.255.255";
/// Where a relay listens, unless it shares its address.
pub const RELAY_PORT: u16 = 443;
/// Every host has the same destinations, so a relay always finds them next door.
pub const ORIGINS: &str = "11.2.0.0/24";

/// The last of a user's addresses is for a clone of it. It goes through the others in turn.
pub const CLONE_ADDRESS: u8 = 15;

const INTERNET: u32 = 11 << 24;
/// The relays' /16s, counted from [`INTERNET`]. 40,000 homes fall in about as many.
const RELAY_BLOCKS: Range<usize> = (32 - 11) << 8..(96 - 11) << 8;

/// Whom an address belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Owner {
    /// A member, and which of its addresses this is. A relay has a second for when it returns, a
    /// user has 16, and a prober has 256.
    Member(Member, u8),
    /// One of the destinations.
    Origin(u8),
    /// The lab itself, on one of its hosts.
    Observer(usize),
}

/// How the participants are dealt among hosts.
#[derive(Clone, Debug)]
pub struct Layout {
    /// How many there are.
    pub hosts: usize,
    /// Which one this is.
    pub here: usize,
    /// Where members go, if not to each host in turn.
    pub deal: Option<Arc<Deal>>,
}

impl Owner {
    /// Its address.
    pub fn address(self) -> Ipv4Addr {
        let (block, offset) = match self {
            Self::Member(Member::Validator(index), _) => (1, index + 1),
            Self::Origin(which) => (2, which.into()),
            Self::Observer(host) => (3, host + 1),
            Self::Member(Member::Relay(index), life) => {
                let (turn, block) = (index / RELAY_BLOCKS.len(), index % RELAY_BLOCKS.len());
                (RELAY_BLOCKS.start + block, (turn << 8) + 1 + usize::from(life))
            }
            Self::Member(Member::Prober(index), which) => (32, (index << 8) + usize::from(which)),
            Self::Member(Member::User(index), which) => (64, (index << 4) + usize::from(which)),
        };
        Ipv4Addr::from_bits(INTERNET + ((block << 16) + offset) as u32)
    }

    /// The address of a relay that shares a link but not an address. Adjacent ones come after the two
    /// that the link's owner has.
    pub fn of_sharer(all: &Population, index: usize) -> Option<Self> {
        let relay = &all.relays[index];
        match relay.addresses {
            Addresses::Same => None,
            Addresses::Adjacent => {
                Some(Self::Member(Member::Relay(relay.link), 2 + relay.place_on_link as u8))
            }
            Addresses::Apart => Some(Self::Member(Member::Relay(index), 2)),
        }
    }

    /// Whose an address is. There may be no such member.
    pub fn of(address: Ipv4Addr) -> Option<Self> {
        let bits = address.to_bits().checked_sub(INTERNET)? as usize;
        let within = |block: usize| bits - (block << 16);
        Some(match bits >> 16 {
            1 => Self::Member(Member::Validator(within(1).checked_sub(1)?), 0),
            2 => Self::Origin(within(2).try_into().ok()?),
            3 => Self::Observer(within(3).checked_sub(1)?),
            block if RELAY_BLOCKS.contains(&block) => {
                let index = (within(block) >> 8) * RELAY_BLOCKS.len() + block - RELAY_BLOCKS.start;
                Self::Member(Member::Relay(index), (bits as u8).checked_sub(1)?)
            }
            32..64 => Self::Member(Member::Prober(within(32) >> 8), bits as u8),
            64..128 => Self::Member(Member::User(within(64) >> 4), bits as u8 & 15),
            _ => return None,
        })
    }

    /// Whether the plan has room for everyone.
    pub fn has_room_for(all: &Population) -> bool {
        all.users.len() <= 1 << 18
            && all.relays.len() <= 1 << 16
            && all
                .relays
                .iter()
                .all(|relay| relay.place_on_link < 250 || relay.addresses != Addresses::Adjacent)
            && all.probers.len() <= 1 << 13
    }
}

impl Layout {
    /// Deals members to each host in turn.
    pub fn even(hosts: usize, here: usize) -> Self {
        Self { hosts, here, deal: None }
    }

    /// The host that acts a member out. Given enough hosts, the first only watches and each validator
    /// has one to itself.
    pub fn host_of(&self, all: &Population, member: Member) -> usize {
        let reserved = self.hosts_without_users(all);
        let index = match (member, &self.deal) {
            (Member::Validator(index), _) => return (index + 1) % self.hosts,
            (Member::Prober(index), Some(deal)) => return reserved + deal.probers[index],
            (Member::Prober(index), None) => all.relays.len() + index,
            (Member::Relay(index), _) => all.relays[index].link,
            (Member::User(index), _) => index,
        };
        let in_turn = index % (self.hosts - reserved);
        reserved + self.deal.as_ref().map_or(in_turn, |deal| deal.others[index])
    }

    /// How many hosts, from the first, are kept for watching and for validators.
    pub fn hosts_without_users(&self, all: &Population) -> usize {
        let validators = all.validators.len();
        if self.hosts >= 2 * validators.max(2) { validators + 1 } else { 0 }
    }

    /// Whether there are so many hosts that the slowest of them would otherwise void the run.
    pub fn is_large(&self) -> bool {
        self.hosts > 16
    }

    /// Whether this host acts a member out.
    pub fn has(&self, all: &Population, member: Member) -> bool {
        self.host_of(all, member) == self.here
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_address_leads_back_to_its_owner() {
        let members = [
            (Member::Validator(300), 0),
            (Member::Relay(0), 0),
            (Member::Relay(65_535), 1),
            (Member::Prober(8_191), 254),
            (Member::User((1 << 18) - 1), CLONE_ADDRESS),
        ];
        let others = [Owner::Origin(7), Owner::Observer(999)];
        for owner in
            members.map(|(member, which)| Owner::Member(member, which)).into_iter().chain(others)
        {
            assert_eq!(Owner::of(owner.address()), Some(owner));
        }
        assert_eq!(Owner::of(Ipv4Addr::new(192, 168, 1, 2)), None);
    }
}
