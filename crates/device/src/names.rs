//! Answers DNS queries with stand-in addresses, and turns those back into names.
//!
//! A connection can then go to its exit by name, as through SOCKS. That saves a round trip, needs no resolver
//! that anyone could watch or poison, and keeps a site on one exit.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::{IpAddr, Ipv4Addr};

use simple_dns::rdata::RData;
use simple_dns::{CLASS, Packet, PacketFlag, QTYPE, ResourceRecord, TYPE};

/// The interface's own address. It and the next are in the range for benchmarks (RFC 2544), which no site has.
pub const OWN_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
/// A resolver's address to give the system. Queries to any other address are answered too.
pub const RESOLVER_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 2);
/// Stand-ins are this, with any last 16 bits.
const STAND_INS: [u8; 2] = [198, 19];

/// Short, since a stand-in is no use once Tollgate has stopped.
const TTL_S: u32 = 5;
/// How many addresses a name may have to choose from.
const CHOICES: u64 = 8;
/// The domains of home networks (RFC 6762 and its appendix G, RFC 8375).
const LOCAL_DOMAINS: [&str; 5] = [".local", ".lan", ".home", ".internal", ".home.arpa"];

/// The names that applications have asked for.
#[derive(Default)]
pub(crate) struct Names {
    by_address: HashMap<u16, Named>,
    uses: u64,
}

pub(crate) struct Named {
    pub name: String,
    /// Where the query was sent.
    pub resolver: IpAddr,
    last_use: u64,
}

/// What to do with a query.
#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    Answer(Vec<u8>),
    /// It is about the local network, whose resolver should have it.
    Local,
    /// It asks about this name, and for something other than an address.
    Forward(String),
}

impl Names {
    /// Whether an address is one that only this interface knows.
    pub fn is_made_up(address: IpAddr) -> bool {
        matches!(address, IpAddr::V4(address) if matches!(address.octets(), [198, 18 | 19, ..]))
    }

    pub fn get(&mut self, address: IpAddr) -> Option<&Named> {
        let IpAddr::V4(address) = address else { return None };
        let low = address.octets().strip_prefix(&STAND_INS)?.try_into().ok()?;
        let named = self.by_address.get_mut(&u16::from_be_bytes(low))?;
        self.uses += 1;
        named.last_use = self.uses;
        Some(named)
    }

    /// Anything but a query with one question is dropped.
    pub fn handle_query(&mut self, query: &[u8], resolver: IpAddr) -> Option<Verdict> {
        let query =
            Packet::parse(query).ok().filter(|query| !query.has_flags(PacketFlag::RESPONSE))?;
        let [question] = &query.questions[..] else { return None };
        let name = question.qname.to_string().to_ascii_lowercase();
        let is_local =
            !name.contains('.') || LOCAL_DOMAINS.iter().any(|domain| name.ends_with(domain));
        let mut answer = Packet::new_reply(query.id());
        match question.qtype {
            QTYPE::TYPE(TYPE::A | TYPE::AAAA) if is_local => return Some(Verdict::Local),
            QTYPE::TYPE(TYPE::A) => {
                let address = RData::A(self.address_of(name, resolver).into());
                answer.answers.push(ResourceRecord::new(
                    question.qname.clone(),
                    CLASS::IN,
                    TTL_S,
                    address,
                ));
            }
            // These would lead around the stand-in. The exit tries both families.
            QTYPE::TYPE(TYPE::AAAA | TYPE::HTTPS | TYPE::SVCB) => {}
            _ if is_local && !name.is_empty() => return Some(Verdict::Local),
            _ => return Some(Verdict::Forward(name)),
        }
        answer.set_flags(PacketFlag::RECURSION_DESIRED | PacketFlag::RECURSION_AVAILABLE);
        answer.questions.push(question.clone());
        answer.build_bytes_vec().ok().map(Verdict::Answer)
    }

    /// Addresses follow from names. So one that an application has kept from an earlier run leads to its own
    /// name or to none, where a counter would give it another's.
    fn address_of(&mut self, name: String, resolver: IpAddr) -> Ipv4Addr {
        let choices = (0..CHOICES).map(|choice| {
            let mut hasher = DefaultHasher::new();
            (&name, choice).hash(&mut hasher);
            hasher.finish() as u16
        });
        let rank = |low: &u16| match self.by_address.get(low) {
            Some(named) if named.name == name => (0, 0),
            None => (1, 0),
            Some(named) => (2, named.last_use),
        };
        let low = choices.min_by_key(rank).unwrap_or_default();
        self.uses += 1;
        self.by_address.insert(low, Named { name, resolver, last_use: self.uses });
        let [third, fourth] = low.to_be_bytes();
        Ipv4Addr::new(STAND_INS[0], STAND_INS[1], third, fourth)
    }
}

#[cfg(test)]
mod tests {
    use simple_dns::{Name, Question};

    use super::*;

    const RESOLVER: IpAddr = IpAddr::V4(RESOLVER_ADDRESS);

    fn ask(names: &mut Names, name: &str, kind: TYPE) -> Verdict {
        let mut query = Packet::new_query(7);
        query.questions.push(Question::new(
            Name::new_unchecked(name),
            kind.into(),
            CLASS::IN.into(),
            false,
        ));
        names.handle_query(&query.build_bytes_vec().unwrap(), RESOLVER).unwrap()
    }

    #[test]
    fn only_the_home_network_and_records_that_are_no_addresses_need_a_resolver() {
        let names = &mut Names::default();
        let mut records = |kind| match ask(names, "Example.ORG", kind) {
            Verdict::Answer(answer) => Packet::parse(&answer).unwrap().answers.len(),
            other => panic!("{other:?}"),
        };
        assert_eq!([TYPE::A, TYPE::AAAA, TYPE::HTTPS].map(&mut records), [1, 0, 0]);
        assert_eq!(ask(names, "example.org", TYPE::MX), Verdict::Forward("example.org".into()));
        assert_eq!(ask(names, "nas", TYPE::A), Verdict::Local);
        assert_eq!(ask(names, "printer.home.arpa", TYPE::AAAA), Verdict::Local);
    }

    #[test]
    fn a_name_in_use_keeps_its_address_through_a_flood_of_others_and_a_restart() {
        let mut names = Names::default();
        let address = names.address_of("example.org".into(), RESOLVER);
        for number in 0..200_000 {
            let other = names.address_of(format!("{number}.example.net"), RESOLVER);
            assert_eq!(names.get(other.into()).unwrap().name, format!("{number}.example.net"));
            assert_eq!(names.get(address.into()).unwrap().name, "example.org");
        }
        let mut restarted = Names::default();
        restarted.address_of("example.com".into(), RESOLVER);
        assert!(restarted.get(address.into()).is_none());
        assert_eq!(restarted.address_of("example.org".into(), RESOLVER), address);
    }
}
