//! Where volunteers live and where a ring can rent, by IPFire's location database. A prefix is a /24's number.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufReader};
use std::path::Path;

use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand_distr::StandardNormal;
use tollgate_directory::{CLOUDS, LocationDatabase};
use tollgate_protocol::HostingList;

/// An AS whose name has one of these is taken to serve homes.
const HOME_WORDS: &str = "tele,cable,broadband,fiber,fibre,vodafone,orange,comcast,charter,twc-,att-internet,communicat,\
    dsl,virgin,sky uk,free sas,kpn,telia,softbank,kddi,frontier,windstream,centurylink,cxa,rogers,shaw,bacom,swisscom,\
    proximus,liberty,radiotel,uunet";
/// Nobody volunteers from these.
const CENSORED: [&[u8; 2]; 10] =
    [b"CN", b"IR", b"RU", b"EG", b"VN", b"SA", b"AE", b"PK", b"BY", b"TM"];

pub struct Internet {
    database: LocationDatabase,
    pub homes: Vec<u32>,
    pub hosted: Vec<u32>,
}

impl Internet {
    pub fn read(dump: &Path) -> io::Result<Self> {
        let database = LocationDatabase::read(BufReader::new(File::open(dump)?))?;
        let firms = database.hosting_firms();
        let serves_homes = |name: &str| HOME_WORDS.split(',').any(|word| name.contains(word));
        let providers =
            database.names.iter().filter(|(_, name)| serves_homes(&name.to_lowercase()));
        let providers = &BTreeSet::from_iter(providers.map(|(&number, _)| number)) - &firms;
        let numbers = |table: Vec<bool>| {
            Vec::from_iter((0..).zip(table).filter_map(|(number, is)| is.then_some(number)))
        };
        let homes = numbers(database.by_prefix(|route| {
            providers.contains(&route.owner) && !CENSORED.contains(&&route.country)
        }));
        let hosted = numbers(database.by_prefix(|route| firms.contains(&route.owner)));
        Ok(Self { database, homes, hosted })
    }

    /// A list that misses this share of the firms, though none of the large clouds.
    pub fn list(&self, missed: f64, rng: &mut StdRng) -> HostingList {
        let mut firms = Vec::from_iter(self.database.hosting_firms());
        firms.shuffle(rng);
        firms.truncate((firms.len() as f64 * (1.0 - missed)) as usize);
        let firms = firms.into_iter().chain(CLOUDS).collect();
        self.database.hosting_list(&firms).expect("the real list fits")
    }

    /// Volunteers' prefixes. The odds of each /16 are lognormal, with `clustering` as their sigma.
    pub fn volunteers(&self, count: usize, clustering: f64, rng: &mut StdRng) -> Vec<u32> {
        let odds = |_| (clustering * rng.sample::<f64, _>(StandardNormal)).exp();
        let odds = Vec::from_iter((0..1 << 16).map(odds));
        let homes = WeightedIndex::new(self.homes.iter().map(|&prefix| odds[prefix as usize >> 8]));
        let homes = homes.expect("there are homes");
        (0..count).map(|_| self.homes[rng.sample(&homes)]).collect()
    }
}

/// A ring's best choice among these prefixes: one in each /16, then a second, and so on. Each comes with its round.
pub fn spread(mut prefixes: Vec<u32>, rng: &mut StdRng) -> Vec<(u32, usize)> {
    prefixes.shuffle(rng);
    let mut taken = BTreeMap::<u32, usize>::new();
    let mut ranked = Vec::with_capacity(prefixes.len());
    for prefix in prefixes {
        let count = taken.entry(prefix >> 8).or_default();
        ranked.push((prefix, *count));
        *count += 1;
    }
    ranked.sort_by_key(|&(_, round)| round);
    ranked
}
