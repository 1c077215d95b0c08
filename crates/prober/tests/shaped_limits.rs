//! Probers on shaped links that are slower than they say, or that stand still or are cut off in the middle of a pull.

#![allow(clippy::unwrap_used, reason = "helpers of tests")]

#[allow(dead_code, reason = "the census's tests use the rest")]
mod shaped;

use std::sync::Arc;
use std::time::Duration;

use tollgate_prober::{Conduct, Config, MeasurerConfig};
use tollgate_protocol::*;
use tollgate_relay::RelayHooks;
use tollgate_testkit::libc_overrides::now;
use tollgate_testkit::net::{Filter, MachineId};

use self::shaped::{World, key, simulate};

const LINK_MBPS: f64 = 2.0;
/// More than any short probe of such a link.
const PULLING_BYTES: u64 = 900_000;

struct Honest;

impl Conduct for Honest {}

fn params() -> Params {
    Params { committee_size: 3, pull_ms: 12_000, ..Params::for_epoch_ms(96_000) }
}

/// One with this link, which says that it has 20 Mbps.
fn start_prober(world: &mut World, id: u8, mbps: f64) -> MachineId {
    let measurer = MeasurerConfig { link_mbps: 20.0, ..MeasurerConfig::default() };
    world.start_prober(id, mbps, Config { measurer, ..Config::default() }, Arc::new(Honest))
}

/// What the first of three probers reports of a new relay, if this befalls the two of them early in its pull.
fn report_after(
    world: &mut World,
    interrupt: impl FnOnce(&mut World, [MachineId; 2]),
) -> ProberReport {
    world.relays(&[10], LINK_MBPS, LINK_MBPS, &RelayHooks::default());
    let relay = world.machines.last().unwrap().id;
    let [prober, ..] = [20, 21, 22].map(|id| start_prober(world, id, 20.0));
    let network = world.network.clone();
    world.run_until(|_| (network.lock().exchanged(prober, relay) > PULLING_BYTES).then_some(()));
    interrupt(world, [prober, relay]);
    let (rows, _) = world.tables(Epoch(1));
    *rows[0].report_by(key(20).id()).unwrap()
}

fn run_for(world: &mut World, seconds: u64) {
    let until = now() + Duration::from_secs(seconds);
    world.run_until(|_| (now() >= until).then_some(()));
}

fn part_for(world: &mut World, [prober, relay]: [MachineId; 2], seconds: u64) {
    world.network.lock().add_filter(prober, relay, Filter::Drop);
    run_for(world, seconds);
    world.network.lock().remove_filter(prober, relay, Filter::Drop);
}

#[test]
fn relays_that_slow_down_together_are_still_pulled() {
    simulate(Params { pull_ms: 3_000, pull_epochs: 1, ..params() }, 0.0, |world| {
        let relays = [10, 11].map(|id| {
            world.relays(&[id], LINK_MBPS, LINK_MBPS, &RelayHooks::default());
            world.machines.last().unwrap().id
        });
        for id in [20, 21, 22] {
            start_prober(world, id, 20.0);
        }
        let (rows, _) = world.tables(Epoch(1));
        assert!(rows.iter().all(|row| row.capacity_bps > Some(Rate(1_500_000))), "{rows:?}");
        for relay in relays {
            world.network.lock().degrade(relay, 0.4, 0.0);
        }
        for row in world.tables(Epoch(4)).0 {
            assert!(row.sustained_bps < Rate::mbps(1), "{row:?}");
            assert!(row.reports.iter().all(|it| it.status == ProbeStatus::Measured), "{row:?}");
        }
    });
}

/// Open: journal/bugs/bug-scores4-4-a-slow-upload.md.
#[test]
#[should_panic(expected = "it reported its own speed")]
fn a_prober_that_is_far_slower_than_it_says_reports_floors_and_no_pulls() {
    simulate(Params { pull_ms: 3_000, pull_epochs: 1, ..params() }, 0.0, |world| {
        for id in [10, 11] {
            world.relays(&[id], LINK_MBPS, LINK_MBPS, &RelayHooks::default());
        }
        for (id, mbps) in [(20, LINK_MBPS / 3.0), (21, 20.0), (22, 20.0)] {
            start_prober(world, id, mbps);
        }
        for row in (3..6).flat_map(|epoch| world.tables(Epoch(epoch)).0) {
            let report = row.report_by(key(20).id()).unwrap();
            let floor = (ProbeStatus::ProberLimited, None);
            assert_eq!((report.status, report.pull_bps), floor, "it reported its own speed");
        }
    });
}

/// Open: journal/bugs/bug-scores4-4-a-slow-upload.md.
#[test]
#[should_panic(expected = "it reported its own speed")]
fn a_prober_that_is_far_slower_than_it_says_reports_no_pull_of_a_networks_first_relay() {
    simulate(Params { pull_ms: 3_000, ..params() }, 0.0, |world| {
        world.relays(&[10], LINK_MBPS, LINK_MBPS, &RelayHooks::default());
        for (id, mbps) in [(20, LINK_MBPS / 3.0), (21, 20.0), (22, 20.0)] {
            start_prober(world, id, mbps);
        }
        let (rows, _) = world.tables(Epoch(1));
        let report = rows[0].report_by(key(20).id()).unwrap();
        assert_eq!(report.pull_bps, None, "it reported its own speed");
    });
}

#[test]
fn a_prober_that_is_paused_in_a_pull_reports_no_figure_for_it() {
    simulate(params(), 0.0, |world| {
        let report = report_after(world, |world, [prober, _]| {
            let place = world.machines.iter().position(|machine| machine.id == prober).unwrap();
            let paused = world.machines.remove(place);
            run_for(world, 5);
            world.machines.push(paused);
        });
        assert!(report.bps > Rate::mbps(1) && report.pull_bps.is_none(), "{report:?}");
    });
}

#[test]
fn a_prober_that_is_cut_off_in_a_pull_reports_no_figure_for_it() {
    simulate(params(), 0.0, |world| {
        let report = report_after(world, |world, ends| {
            world.chain.cut(true);
            part_for(world, ends, 5);
            world.chain.cut(false);
        });
        assert!(report.bps > Rate::mbps(1) && report.pull_bps.is_none(), "{report:?}");
    });
}

#[test]
fn a_relay_that_falls_silent_in_a_pull_has_its_low_figure_reported() {
    simulate(params(), 0.0, |world| {
        let report = report_after(world, |world, ends| part_for(world, ends, 5));
        assert!(report.pull_bps.is_some_and(|pull| pull < Rate(1_500_000)), "{report:?}");
    });
}
