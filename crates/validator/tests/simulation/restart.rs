//! A new log that goes on from an earlier one's ledger.

use std::time::Duration;

use tollgate_engine::simulation::Simulation;
use tollgate_ledger::{Block, Ledger};
use tollgate_protocol::{Epoch, Network, Timestamp};

use crate::IN_CALM;
use crate::cluster::{Cluster, key};

/// In the year 2109, far ahead of the simulation's clocks.
const AHEAD: Timestamp = Timestamp(1 << 42);

fn ledger_that_is_ahead(network: &Network) -> Ledger {
    let mut ledger = Ledger::new(network);
    // An inherited ledger has a time, at height 0.
    ledger.execute(&Block {
        height: 0,
        time: AHEAD,
        proposer: key(0).id(),
        committee: 4,
        backlog: false,
        transactions: &[],
    });
    ledger
}

#[test]
fn a_ledger_that_is_ahead_of_its_new_founders_clocks_settles_epochs_and_every_founder_leads() {
    Simulation::run(0, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        cluster.genesis = ledger_that_is_ahead;
        for number in 0..4 {
            cluster.add(number, false);
            simulation.wait(Duration::from_secs(20)).await;
        }
        let status = || cluster.hosts[0].status();
        let has_settled = || status().settled_epoch >= Some(Epoch(2));
        simulation.expect("epochs to settle", IN_CALM, has_settled).await;

        // A founder that had counted from its own start would be ahead, and its turns would time out.
        let began = simulation.host().uptime();
        let before = status();
        while simulation.host().uptime() < began + Duration::from_secs(20) {
            let height = status().height;
            let has_moved = || status().height > height;
            simulation.expect("the next block", Duration::from_secs(1), has_moved).await;
        }
        let passed_ms = status().time_ms.ms_since(before.time_ms);
        assert!((19_000..22_000).contains(&passed_ms), "{passed_ms} ms in 20 s");
    });
}
