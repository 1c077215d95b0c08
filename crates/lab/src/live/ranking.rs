//! Puts hosts in order of speed. Rented machines of one size differ by up to a factor of two, and one that
//! falls behind voids the whole run. Probers are the heaviest members, and go to the fastest.

use std::time::{Duration, Instant};

use anyhow::ensure;
use rayon::prelude::*;
use tollgate_protocol::SecretKey;

use super::address::Layout;
use super::coordinator::Coordinator;

const TRIAL: Duration = Duration::from_secs(3);

/// Each host's place in the list that it was given, fastest first. The first `reserved` keep their places.
pub fn by_speed(
    coordinator: &Coordinator,
    layout: Layout,
    reserved: usize,
    patience: Duration,
) -> anyhow::Result<Vec<usize>> {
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
    coordinator.agree("ranking", || {
        wait_for_all("speed")?;
        let mut speeds = Vec::new();
        for host in reserved..layout.hosts {
            speeds.push((coordinator.read::<u64>(&format!("speed of host {host}"))?, host));
        }
        speeds.sort_by(|a, b| b.cmp(a));
        if let (Some(first), Some(last)) = (speeds.first(), speeds.last()) {
            let median = speeds[speeds.len() / 2];
            eprintln!(
                "hosts made {} to {} keys a second, and half over {}",
                last.0, first.0, median.0
            );
        }
        let ranked = speeds.into_iter().map(|(_, host)| host);
        Ok((0..reserved.min(layout.hosts)).chain(ranked).collect())
    })
}

/// How many keys all this host's processors make in a second.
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
    (0..rayon::current_num_threads()).into_par_iter().map(keys).sum::<u64>() / TRIAL.as_secs()
}
