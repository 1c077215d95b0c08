//! Random faults from a seed. `TOLLGATE_SEEDS=0..2000` runs many, and `TOLLGATE_SEEDS=17..18` with
//! `RUST_LOG=info` and `--nocapture` retells one.

use std::sync::Arc;
use std::time::Duration;

use tollgate_engine::simulation::{Liar, Simulation, survey};

use crate::chain::Order;
use crate::harness::{Harness, seconds};

/// What one storm came to.
#[derive(Debug, PartialEq)]
struct RunResult {
    blocks: u64,
    jumps: usize,
    lies: usize,
    recovery: Duration,
}

/// The application and the simulation check safety as they go. This checks that all is well after.
fn network_faults(seed: u64) -> (RunResult, String) {
    Simulation::run(seed, async |simulation| {
        let founders = if seed % 4 == 3 { 7 } else { 4 };
        let has_liar = seed.is_multiple_of(3);
        let changes_committee = seed % 5 < 2;
        let mut harness = Harness::new(&simulation, founders);
        let liar = || Some(Arc::new(Liar(simulation.clone())) as _).filter(|_| has_liar);
        harness.enter(0, liar());
        (1..founders + usize::from(changes_committee)).for_each(|index| harness.enter(index, None));
        if has_liar {
            harness.enter(0, liar());
        }
        harness.all_well(seconds(30)).await;

        let mut committee = harness.world.founding.validators();
        let clients = async {
            let change_at = simulation.roll(0..200);
            for serial in 0_u64..200 {
                simulation.wait(Duration::from_millis(simulation.roll(0..300))).await;
                harness
                    .world
                    .record
                    .lock()
                    .waiting
                    .insert(Order::Note(serial.to_le_bytes().into()));
                harness.actors.iter().for_each(|actor| actor.engine().wake());
                if changes_committee && serial == change_at {
                    let leaver = simulation.roll(0..=founders + 1);
                    committee = harness.nominate(1, (0..=founders).filter(|&it| it != leaver));
                }
            }
        };
        futures::join!(simulation.fault_schedule(seconds(30), (founders - 1) / 3, false), clients);

        let recovery = harness.all_well(seconds(40)).await;
        harness.committee_becomes(&committee, seconds(90)).await;
        let ordered = || harness.world.record.lock().waiting.is_empty();
        simulation.expect("every order to be final", seconds(120), ordered).await;
        harness.all_well(seconds(30)).await;
        let record = harness.world.record.lock();
        let (&blocks, last) = record.links.last_key_value().expect("there are blocks");
        assert!(last.time <= simulation.host().now().plus_ms(1_500), "the log's clock ran ahead");
        RunResult { blocks, jumps: record.jumps, lies: simulation.contradictions(), recovery }
    })
}

#[test]
fn no_fault_schedule_forks_the_log_makes_a_validator_vote_twice_or_stops_it_for_good() {
    let _ = tracing_subscriber::fmt::try_init();
    survey(
        0..12,
        |seed| network_faults(seed).0,
        |mut results| {
            results.sort_by_key(|result| result.recovery);
            println!(
                "{} blocks, {} jumps, {} lies; well again after {:.1?} (median), {:.1?} (worst)",
                results.iter().map(|result| result.blocks).sum::<u64>(),
                results.iter().map(|result| result.jumps).sum::<usize>(),
                results.iter().map(|result| result.lies).sum::<usize>(),
                results[results.len() / 2].recovery,
                results[results.len() - 1].recovery,
            );
        },
    );
}

#[test]
fn a_seed_replays_its_fault_schedule_exactly() {
    let (first, second) = rayon::join(|| network_faults(6), || network_faults(6));
    assert_eq!(first, second);
}
