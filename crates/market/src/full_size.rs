//! Rings among 40,000 relays at real addresses, with no census. `journal/hosting-list.md` has the figures.
//!
//! The dealer has every relay. Only a sample of users is modelled, and the rest take their part of each link.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tollgate_directory::Dealer;
use tollgate_protocol::{Digest, Entry, HostingList, Policy, PublicKey, RoutedPrefix};

use crate::addresses::{Internet, spread};
use crate::attack::Ring;
use crate::relays::{BYTES_PER_MBIT, Part, Relay, Relays, id_of, number_of};
use crate::run::Run;
use crate::world::World;

const PASSES: usize = 5_000;
const APPROVED_EXIT_MBPS: f64 = 10_000.0;

/// A network and its ring. Each of the ring's identities has a gigabit link to itself.
#[derive(Clone, Copy)]
struct Case {
    honest: usize,
    clustering: f64,
    /// The share of firms that the hosting list misses, if there is one.
    missed: Option<f64>,
    ring: Placement,
    /// One honest relay in this many is an exit. With more than 1, users enter through any relay.
    exits_one_in: usize,
    ring_part: Part,
    /// Approved exits' capacity, over the demand.
    approved: f64,
    /// The ring is on port 443, and so is one honest relay in this many. Otherwise none is.
    https_one_in: Option<usize>,
}

#[derive(Clone, Copy)]
enum Placement {
    /// Up to 4 scored prefixes and 4 unscored in each /16 that the list misses, and then listed ones up to 100,000.
    Hosted,
    /// 8,192 prefixes in one IPv6 /29.
    OneIpv6Block,
    /// A tenth of all relays, in homes' /16s that have no volunteer.
    Tenth,
    /// So many homes, over as many /16s as can be.
    Homes(usize),
}

const HOSTED: Case = Case {
    honest: 40_000,
    clustering: 0.0,
    missed: Some(0.2),
    ring: Placement::Hosted,
    exits_one_in: 1,
    ring_part: Part::Exit,
    approved: 0.0,
    https_one_in: None,
};
const FEW_EXITS: Case = Case { exits_one_in: 5, ..HOSTED };

const CASES: &[(&str, Case)] = &[
    ("Hosted, and the list misses a fifth", HOSTED),
    ("Hosted, with no list", Case { missed: None, ..HOSTED }),
    ("Hosted, and the list misses none", Case { missed: Some(0.0), ..HOSTED }),
    ("Hosted, and the list misses half", Case { missed: Some(0.5), ..HOSTED }),
    ("One IPv6 /29", Case { ring: Placement::OneIpv6Block, ..HOSTED }),
    ("One IPv6 /29, with no list", Case { ring: Placement::OneIpv6Block, missed: None, ..HOSTED }),
    ("A tenth of the relays", Case { ring: Placement::Tenth, ..HOSTED }),
    ("29,400 homes", Case { ring: Placement::Homes(29_400), ..HOSTED }),
    ("Crowded /16s: hosted", Case { clustering: 1.0, ..HOSTED }),
    ("Crowded /16s: a tenth", Case { clustering: 1.0, ring: Placement::Tenth, ..HOSTED }),
    ("Port 443: hosted, beside a fifth of homes", Case { https_one_in: Some(5), ..HOSTED }),
    ("Small network: 4,000 relays", Case { honest: 4_000, ..HOSTED }),
    ("Small network: 400 relays", Case { honest: 400, ..HOSTED }),
    ("Few exits: a ring of exits", FEW_EXITS),
    ("Few exits: a ring of exits, and approved exits", Case { approved: 2.0, ..FEW_EXITS }),
    ("Few exits: a ring of volunteers", Case { ring_part: Part::Volunteer, ..FEW_EXITS }),
];

pub fn print(
    internet: &Internet,
    world: World,
    seeds: u64,
    is_wanted: impl Fn(&str) -> bool,
    deals_only: bool,
) {
    println!("The ring's per cent, as the mean and the worst seed");
    println!("      deals  first hops       exits  two hops");
    for &(name, case) in CASES.iter().filter(|(name, _)| is_wanted(name)) {
        let run = |seed| case.run(internet, world, seed, deals_only);
        let runs: Vec<_> = (0..seeds).into_par_iter().map(run).collect();
        let mean =
            |column: usize| 100.0 * runs.iter().map(|run| run[column]).sum::<f64>() / seeds as f64;
        for column in 0..3 {
            let worst = 100.0 * runs.iter().map(|run| run[column]).fold(0.0, f64::max);
            print!("{:5.1} {worst:5.1} ", mean(column));
        }
        println!("{:9.1}  {name}", mean(3));
    }
}

impl Case {
    /// The ring's share of deals, of first hops' bytes and of exits' bytes, and the share of bytes that take two hops.
    fn run(self, internet: &Internet, world: World, seed: u64, deals_only: bool) -> [f64; 4] {
        let rng = &mut StdRng::seed_from_u64(seed);
        let relays = self.relays(internet, &world, rng);
        let mut dealt = Vec::new();
        for _ in 0..PASSES {
            dealt.extend(relays.dealer.deal(PublicKey(rng.random()), |_| true));
        }
        let of_ring = dealt.iter().filter(|&&relay| relays.all[number_of(relay)].is_ring).count();
        let deals = of_ring as f64 / dealt.len() as f64;
        if deals_only {
            return [deals, 0.0, 0.0, 0.0];
        }
        let outcome = Run::among(world, relays, seed).finish();
        let [first_hops, exits] = outcome.by_ring.map(|bytes| bytes / outcome.delivered);
        [deals, first_hops, exits, outcome.by_two_hops / outcome.delivered]
    }

    fn relays(self, internet: &Internet, world: &World, rng: &mut StdRng) -> Relays {
        let payload = |mbps: f64| World::PAYLOAD_SHARE * BYTES_PER_MBIT * mbps;
        let mut dealer = Dealer::new(Digest(rng.random()));
        let mut all = Vec::new();
        let mut add = |prefix, rate, is_ring, is_scored, part| {
            let number = all.len();
            let score = if is_scored { rate } else { 0.0 };
            all.push(Relay { part, ..Relay::new(number, rate, is_ring, score) });
            match part {
                Part::ApprovedExit => dealer.insert_second_hop(id_of(number)),
                _ => dealer.insert(id_of(number), prefix, part == Part::Exit),
            }
            let is_on_https_port =
                self.https_one_in.is_some_and(|one_in| is_ring || number.is_multiple_of(one_in));
            dealer.set_on_https_port(id_of(number), is_on_https_port);
            id_of(number)
        };
        let homes = internet.volunteers(self.honest, self.clustering, rng);
        let mut honest_capacity = 0.0;
        for (number, &home) in homes.iter().enumerate() {
            let rate = payload(world.relay_mbps.sample(rng));
            let is_exit = number.is_multiple_of(self.exits_one_in);
            add(
                routed(home),
                rate,
                false,
                true,
                if is_exit { Part::Exit } else { Part::Volunteer },
            );
            honest_capacity += rate;
        }
        let list = self.missed.map(|missed| internet.list(missed, rng)).unwrap_or_default();
        for (prefix, is_scored) in self.ring.prefixes(internet, &homes, &list, rng) {
            add(prefix, payload(world.relay_mbps.max), true, is_scored, self.ring_part);
        }
        let demand = world.load * honest_capacity;
        let rate = payload(APPROVED_EXIT_MBPS);
        let count = (self.approved * demand / rate).ceil() as usize;
        let approved_exits =
            (0..count).map(|_| add(routed(0), rate, false, true, Part::ApprovedExit)).collect();
        let entry = if self.exits_one_in > 1 { Entry::AnyRelay } else { Entry::Exits };
        let policy = Policy { entry, census: false, approved_exits, ..Policy::default() };
        dealer.set_terms(policy.into(), Arc::new(list));

        let users_for_each = self.honest as f64 / world.relays as f64;
        let mut relays =
            Relays { all, dealer, honest_capacity, entry, users_for_each, ring: Ring::OnCall };
        // Two epochs in which each hop carries the demand bring the knee to where it stays.
        for _ in 0..2 {
            relays.all[..self.exits_one_in.min(2)].iter_mut().for_each(|relay| {
                relay.carried = demand * world.epoch_s / users_for_each;
            });
            relays.settle(world.epoch_s, false);
        }
        relays
    }
}

impl Placement {
    /// Each identity's prefix, and whether it has a score.
    fn prefixes(
        self,
        internet: &Internet,
        homes: &[u32],
        list: &HostingList,
        rng: &mut StdRng,
    ) -> Vec<(RoutedPrefix, bool)> {
        let scored = |(prefix, _): (u32, usize)| (routed(prefix), true);
        match self {
            Self::Hosted => {
                let (listed, missed) =
                    internet.hosted.iter().partition(|&&prefix| list.contains(routed(prefix)));
                let missed = spread(missed, rng).into_iter().take_while(|&(_, round)| round < 8);
                let missed = missed.map(|(prefix, round)| (routed(prefix), round < 4));
                missed.chain(spread(listed, rng).into_iter().map(scored)).take(100_000).collect()
            }
            Self::OneIpv6Block => {
                let address =
                    |number: u16| Ipv6Addr::new(0x2a00, number % 8, number, 0, 0, 0, 0, 1);
                (0..8_192).map(|number| (RoutedPrefix::of(address(number).into()), true)).collect()
            }
            Self::Tenth => {
                let taken = BTreeSet::from_iter(homes.iter().map(|home| home >> 8));
                let free =
                    internet.homes.iter().copied().filter(|home| !taken.contains(&(home >> 8)));
                spread(free.collect(), rng).into_iter().take(homes.len() / 9).map(scored).collect()
            }
            Self::Homes(count) => {
                spread(internet.homes.clone(), rng).into_iter().take(count).map(scored).collect()
            }
        }
    }
}

fn routed(prefix: u32) -> RoutedPrefix {
    RoutedPrefix::of(Ipv4Addr::from_bits(prefix << 8).into())
}
