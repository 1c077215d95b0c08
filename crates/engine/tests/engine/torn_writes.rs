//! A power cut while a term's last block and its finalization are on their way to the disk, in separate files.

use std::time::Duration;

use tollgate_engine::simulation::{Machine, Simulation, survey};

use crate::harness::{Harness, TERM_BLOCKS, seconds};

/// Waits until the first validator knows that a term is over, and returns its place.
async fn first_to_end_a_term(harness: &Harness) -> usize {
    let last = (harness.world.height() + 4).next_multiple_of(TERM_BLOCKS) - 1;
    let finalized = |machine: &Machine| machine.status().map_or(0, |status| status.finalized);
    let machines = harness.machines(0..4);
    let is_near = || machines.iter().any(|machine| finalized(machine) + 1 >= last);
    harness.simulation.expect("the term's end", seconds(30), is_near).await;
    for _ in 0..20_000 {
        if let Some(place) = machines.iter().position(|machine| finalized(machine) >= last) {
            return place;
        }
        harness.simulation.wait(Duration::from_micros(200)).await;
    }
    panic!("the term did not end:\n{}", harness.simulation.describe());
}

#[test]
fn a_power_cut_at_the_end_of_a_term_halts_nothing_though_one_member_stays_dead() {
    let story = |seed| {
        Simulation::run(seed, async |simulation| {
            let harness = Harness::founded(&simulation, 4).await;
            let first = first_to_end_a_term(&harness).await;
            simulation.wait(Duration::from_micros(simulation.roll(0..1000))).await;
            harness
                .machines(0..4)
                .iter()
                .for_each(|machine| machine.cut_power_losing("finalizations"));
            harness.machines((0..3).map(|next| (first + next) % 4)).iter().for_each(Machine::boot);
            harness.all_well(seconds(20)).await;
        });
    };
    survey(0..16, story, drop);
}
