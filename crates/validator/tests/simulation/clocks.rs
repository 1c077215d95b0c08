//! Wrong clocks beside other faults.

use tollgate_engine::simulation::Simulation;
use tollgate_protocol::Epoch;

use crate::IN_CALM;
use crate::cluster::Cluster;

/// Epochs go on while one validator is down, and the clock of another is off by so much.
fn settles_with_one_down(clock_error_ms: i64) {
    Simulation::run(0, async |simulation| {
        let mut cluster = Cluster::new(&simulation, 4);
        (0..4).for_each(|number| cluster.add(number, false));
        let settled = || cluster.hosts[0].status().settled_epoch;
        simulation.expect("the first epoch", IN_CALM, || settled().is_some()).await;
        cluster.hosts[2].machine.set_clock_error_ms(clock_error_ms);
        cluster.hosts[3].machine.kill();
        simulation
            .expect("epochs to go on settling", IN_CALM, || settled() >= Some(Epoch(3)))
            .await;
        let problem = || cluster.hosts[0].status().problem.unwrap_or_default();
        assert!(!problem().contains("clock"));
        if clock_error_ms < -60_000 {
            simulation.expect("an alarm", 10 * IN_CALM, || problem().contains("clock")).await;
        }
    });
}

#[test]
fn epochs_settle_with_one_validator_down_and_anothers_clock_half_a_second_slow() {
    settles_with_one_down(-500);
}

#[test]
fn epochs_settle_with_one_validator_down_and_anothers_clock_ten_seconds_slow() {
    settles_with_one_down(-10_000);
}

#[test]
fn epochs_settle_with_one_validator_down_and_anothers_clock_wrong_by_seconds_or_an_hour() {
    for clock_error_ms in [-2_000, -3_000, -3_600_000, 3_600_000] {
        settles_with_one_down(clock_error_ms);
    }
}
