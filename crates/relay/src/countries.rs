//! Counts the addresses that come from each country, as Tor's bridges do. Only rounded counts ever leave it.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_platform::files::FileError;
use tollgate_protocol::{Country, Params, UsageReport};

use crate::geoip::{self, GeoIp};

/// In one epoch. It is 16 times a relay's default `max_clients`.
const MAX_ADDRESSES: usize = 1 << 16;

/// A relay's or a mirror's users, by country.
pub struct Countries {
    geoip: GeoIp,
    epoch: Duration,
    hasher: RandomState,
    counts: Mutex<Counts>,
}

struct Counts {
    /// By a keyed hash of the address.
    users: HashMap<u64, Country>,
    since: Instant,
    last_epoch: Vec<(Country, u32)>,
}

impl Countries {
    /// Reads GeoIP files, and gives `None` if there are none. It blocks.
    pub fn load(
        files: &[PathBuf],
        params: &Params,
        now: Instant,
    ) -> Result<Option<Self>, FileError> {
        Ok(GeoIp::load(files)?.map(|geoip| Self {
            geoip,
            epoch: Duration::from_millis(params.epoch_ms),
            hasher: RandomState::new(),
            counts: Mutex::new(Counts {
                users: HashMap::new(),
                since: now,
                last_epoch: Vec::new(),
            }),
        }))
    }

    pub(crate) fn add(&self, address: IpAddr) {
        let users = &mut self.counts.lock().users;
        if users.len() < MAX_ADDRESSES {
            let user = self.hasher.hash_one(geoip::locate(address));
            users.entry(user).or_insert_with(|| self.geoip.country(address));
        }
    }

    /// The counts of the last whole epoch, rounded up. Only this ends an epoch, so call it several times in each.
    pub fn last_epoch(&self, now: Instant) -> Vec<(Country, u32)> {
        let counts = &mut *self.counts.lock();
        if now - counts.since >= self.epoch {
            counts.since = now;
            let mut by_country = BTreeMap::<_, u32>::new();
            for country in std::mem::take(&mut counts.users).into_values() {
                *by_country.entry(country).or_default() += 1;
            }
            let rounded =
                |(country, count): (_, u32)| (country, count.next_multiple_of(UsageReport::BIN));
            counts.last_epoch =
                by_country.into_iter().map(rounded).take(UsageReport::MAX_COUNTRIES).collect();
        }
        counts.last_epoch.clone()
    }
}
