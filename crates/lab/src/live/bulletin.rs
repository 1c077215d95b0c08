//! How each epoch went on all hosts, told by the first while the run goes on. Hundreds of hosts are too
//! dear to keep until the end of a run that is already void.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tollgate_protocol::Timestamp;

use super::judge::TOLERATED_STRAIN;
use super::{Observation, Testbed};
use crate::measures::quantile;

/// How far into the next epoch relays have to fetch their payouts, to be counted.
const SETTLED_BY: f64 = 0.1;
const SILENCE: Duration = Duration::from_secs(15);

/// One host's epoch.
#[derive(Default, Serialize, Deserialize)]
struct Bulletin {
    lagging: f64,
    starved: f64,
    busy: f64,
    /// When each of its relays first had its payout.
    paid: Vec<Timestamp>,
    deaths: usize,
}

/// Posts this host's account of an epoch that has just ended. The first host then says what all come to.
pub fn gather(testbed: &Testbed, epoch: usize) -> anyhow::Result<()> {
    testbed.reach(epoch as f64 + 1.0 + SETTLED_BY)?;
    let name = |host| format!("epoch {epoch} on host {host}");
    testbed.coordinator.post(&name(testbed.layout.here), &Bulletin::of(testbed, epoch))?;
    if testbed.layout.here > 0 {
        return Ok(());
    }
    let silent = testbed.coordinator.missing_hosts(testbed.layout.hosts, name, SILENCE);
    if !silent.is_empty() {
        testbed.say(format!("hosts {silent:?} are silent"));
    }
    let mut all = Vec::new();
    for host in (0..testbed.layout.hosts).filter(|host| !silent.contains(host)) {
        all.push((host, testbed.coordinator.read::<Bulletin>(&name(host))?));
    }
    let busy = spread(&all, |bulletin| bulletin.busy);
    let lagging = spread(&all, |bulletin| bulletin.lagging);
    let starved = spread(&all, |bulletin| bulletin.starved);
    let deaths: usize = all.iter().map(|(_, bulletin)| bulletin.deaths).sum();
    testbed.say(format!("hosts were busy {busy}; {deaths} nodes have died"));
    testbed.say(format!("their internet was behind {lagging}"));
    testbed.say(format!("their ordinary threads were kept waiting {starved}"));
    let strained = all.iter().filter(|(_, bulletin)| bulletin.is_strained());
    let strained: Vec<_> = strained.map(|(host, _)| host).collect();
    if !strained.is_empty() {
        testbed.say(format!("at this rate, hosts {strained:?} would void the run"));
    }

    let Some(end) = testbed.observer.settled().get(epoch).map(|settled| settled.ended) else {
        return Ok(());
    };
    let paid = all.iter().flat_map(|(_, bulletin)| &bulletin.paid);
    let waits: Vec<_> = paid.map(|at| at.ms_since(end) as f64 / 1e3).collect();
    if let [Some(least), Some(median), Some(most), Some(all)] =
        [0.0, 0.5, 0.99, 1.0].map(|share| quantile(&waits, share))
    {
        testbed.say(format!(
            "{} relays had their payouts: the first after {least:.1} s, half after {median:.1}, 99% after \
             {most:.1} and all after {all:.1}",
            waits.len()
        ));
    }
    Ok(())
}

impl Bulletin {
    fn is_strained(&self) -> bool {
        self.lagging.max(self.starved) > TOLERATED_STRAIN || self.busy > 1.0 - TOLERATED_STRAIN
    }

    fn of(testbed: &Testbed, wanted: usize) -> Self {
        let mut bulletin = Self::default();
        let mut paid = BTreeMap::new();
        for observation in testbed.observations().iter() {
            match *observation {
                Observation::Strain { epoch, lagging, starved, busy, .. } if epoch == wanted => {
                    bulletin.lagging = lagging;
                    bulletin.starved = starved;
                    bulletin.busy = busy;
                }
                Observation::Paid { relay, epoch, at } if epoch.0 == wanted as u64 => {
                    paid.entry(relay).or_insert(at);
                }
                Observation::Died { expected: false, .. } => bulletin.deaths += 1,
                _ => {}
            }
        }
        Self { paid: paid.into_values().collect(), ..bulletin }
    }
}

/// A share of the time at the median host, and at the worst three.
fn spread(all: &[(usize, Bulletin)], share: impl Fn(&Bulletin) -> f64) -> String {
    let mut hosts: Vec<_> =
        all.iter().map(|(host, bulletin)| (100.0 * share(bulletin), host)).collect();
    hosts.sort_by(|a, b| b.0.total_cmp(&a.0));
    let worst = hosts.iter().take(3).map(|(percent, host)| format!("{percent:.1}% (host {host})"));
    let worst: Vec<_> = worst.collect();
    format!("{:.1}% at the median, and at worst {}", hosts[hosts.len() / 2].0, worst.join(", "))
}
