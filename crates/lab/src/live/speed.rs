//! Times the hosts. Rented machines of one size differ by up to a factor of two, and one that
//! falls behind voids the whole run.

use std::time::{Duration, Instant};

use anyhow::ensure;
use rayon::prelude::*;
use tollgate_protocol::SecretKey;

use super::address::Layout;
use crate::coordinator::Coordinator;

const TRIAL: Duration = Duration::from_secs(3);

/// Every host's speed, the same on each.
pub fn of_hosts(
    coordinator: &Coordinator,
    layout: &Layout,
    patience: Duration,
) -> anyhow::Result<Vec<u64>> {
    let wait_for_all = |what: &str| {
        let name = |host| format!("{what} of host {host}");
        let absent = coordinator.missing_hosts(layout.hosts, name, patience);
        ensure!(absent.is_empty(), "the hosts in places {absent:?} did not get ready");
        Ok(())
    };
    // All are tried at once, since they may share processors with each other.
    coordinator.post(&format!("arrival of host {}", layout.here), &())?;
    if layout.here == 0 {
        let name = |host| format!("arrival of host {host}");
        let late = coordinator.missing_hosts(layout.hosts, name, Duration::from_secs(20));
        if !late.is_empty() {
            eprintln!("waiting for the hosts in places {late:?}");
        }
    }
    coordinator.agree("trial", || wait_for_all("arrival"))?;
    coordinator.post(&format!("speed of host {}", layout.here), &speed())?;
    coordinator.agree("speeds", || {
        wait_for_all("speed")?;
        let speed = |host| coordinator.read::<u64>(&format!("speed of host {host}"));
        let speeds = (0..layout.hosts).map(speed).collect::<anyhow::Result<Vec<_>>>()?;
        eprintln!("the hosts' speeds are {speeds:?}");
        Ok(speeds)
    })
}

/// The number of this host's processors, times the square root of how many keys each makes in a second.
/// Other tenants come and go, so only part of a difference in the trial lasts through the run.
fn speed() -> u64 {
    let began = Instant::now();
    let keys = |_| {
        let mut count = 0;
        while began.elapsed() < TRIAL {
            std::hint::black_box(SecretKey::from_seed([count as u8; 32]).public());
            count += 1;
        }
        count
    };
    let processors = rayon::current_num_threads() as u64;
    let rate = (0..processors).into_par_iter().map(keys).sum::<u64>() / TRIAL.as_secs();
    (rate * processors).isqrt()
}
