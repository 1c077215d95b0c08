//! Three members are restored, and go on without final blocks that the fourth still has.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tollgate_engine::simulation::{Image, Machine, Simulation, survey};
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::ValidatorId;

use crate::chain::{Order, World};
use crate::harness::{Harness, TERM_BLOCKS, seconds};

const STRAY: usize = 3;

/// Returns once the restored three have made a block, while the stray is cut off. Its branch is longer.
async fn restore_without_the_stray(
    simulation: &Simulation,
    lies: Option<Arc<dyn Interceptor>>,
) -> Harness {
    let mut harness = Harness::new(simulation, 4);
    (0..STRAY).for_each(|identity| harness.enter(identity, None));
    // The stray keeps a record of its own, which no restore takes back.
    let own = World::new(harness.world.founding.clone(), 10);
    let shared = std::mem::replace(&mut harness.world, own);
    harness.enter(STRAY, lies);
    harness.world = shared;
    harness.all_well(seconds(5)).await;
    let world = &harness.world;
    let reach =
        async |height| simulation.expect("a block", seconds(60), || world.height() >= height).await;

    // Both branches then stay within one term, and before the next snapshot.
    reach(2 * TERM_BLOCKS + 1).await;
    let restored = harness.machines(0..STRAY);
    let images = Vec::from_iter(restored.iter().map(Machine::image));
    let fork = world.height();
    reach(fork + 18).await;
    simulation.partition(&restored, &harness.machines([STRAY]));
    for (machine, image) in restored.iter().zip(images) {
        simulation.excuse(machine.id());
        machine.restore(image);
    }
    world.record.lock().links.split_off(&(fork + 1));
    world.record.lock().waiting.insert(Order::Note(b"only on the new branch".to_vec()));
    restored.iter().for_each(Machine::boot);
    reach(fork + 3).await;
    harness
}

/// The three reach a later term, on their own branch. The simulation fails if an engine does.
async fn assert_the_three_go_on(harness: &Harness) {
    let goes_on =
        |machine: &Machine| machine.status().is_some_and(|it| it.acknowledged > 4 * TERM_BLOCKS);
    let three = harness.machines(0..STRAY);
    harness
        .simulation
        .expect("the three to go on", seconds(120), || three.iter().all(goes_on))
        .await;
}

fn with_a_stray(returns: impl AsyncFn(&Harness) + Sync + std::panic::RefUnwindSafe) {
    let story = |seed| {
        Simulation::run(seed, async |simulation| {
            let harness = restore_without_the_stray(&simulation, None).await;
            returns(&harness).await;
        });
    };
    survey(0..4, story, drop);
}

/// Stalls the log, so that the others look for blocks.
async fn pause_one(harness: &Harness) {
    harness.simulation.heal();
    harness.simulation.partition(&harness.machines([0]), &harness.machines(1..4));
    harness.simulation.wait(seconds(5)).await;
    harness.simulation.heal();
}

#[test]
fn a_member_that_starts_on_a_dropped_branch_does_not_stop_the_others() {
    with_a_stray(async |harness| {
        harness.actors[STRAY].machine.kill();
        harness.actors[STRAY].machine.boot();
        pause_one(harness).await;
        assert_the_three_go_on(harness).await;
    });
}

#[test]
fn a_member_that_was_only_cut_off_on_a_dropped_branch_does_not_stop_the_others() {
    with_a_stray(async |harness| {
        pause_one(harness).await;
        assert_the_three_go_on(harness).await;
    });
}

#[test]
fn a_member_that_restarts_beside_a_dropped_branch_does_not_fetch_it() {
    with_a_stray(async |harness| {
        harness.simulation.heal();
        harness.actors[1].machine.kill();
        harness.actors[1].machine.boot();
        assert_the_three_go_on(harness).await;
    });
}

#[test]
fn a_wiped_member_does_not_fetch_a_dropped_branch_that_the_others_have_contradicted() {
    with_a_stray(async |harness| {
        harness.simulation.heal();
        harness.simulation.wait(Duration::from_millis(1500)).await;
        harness.actors[1].machine.restore(Image::default());
        harness.actors[1].machine.boot();
        let member = &harness.actors[1].machine;
        let height = harness.world.height();
        let is_back = || member.status().is_some_and(|it| it.acknowledged >= height);
        harness.simulation.expect("its catch-up", seconds(30), is_back).await;
        // It would have executed the stray's blocks by now, and the record would have refused them.
        harness.simulation.wait(seconds(5)).await;
    });
}

/// Passes for a validator of 30d6a837, which names no branch.
struct HidesItsBranch;

fn names_a_branch(topic: Topic, body: &[u8]) -> bool {
    const BRANCH: u8 = 3;
    topic == Topic::Gossip && body[0] == BRANCH
}

impl Interceptor for HidesItsBranch {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        if !names_a_branch(topic, &body) {
            wire.send(topic, to, body);
        }
    }

    fn incoming(&self, topic: Topic, _: ValidatorId, body: &Bytes) -> bool {
        !names_a_branch(topic, body)
    }
}

/// Open: journal/bugs/bug-tools-8-dropped-branch.md.
#[test]
#[should_panic(expected = "does not follow the one before")]
fn a_liar_with_a_dropped_branch_makes_nobody_set_its_log_aside() {
    Simulation::run(0, async |simulation| {
        let harness = restore_without_the_stray(&simulation, Some(Arc::new(HidesItsBranch))).await;
        harness.actors[STRAY].machine.kill();
        harness.actors[STRAY].machine.boot();
        pause_one(&harness).await;
        assert_the_three_go_on(&harness).await;
    });
}
