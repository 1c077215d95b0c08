//! A crowd that wants more signatures than the validators can make.

use futures::future::join_all;
use tollgate_engine::simulation::Simulation;
use tollgate_protocol::RoutedPrefix;

use crate::harness::{Harness, seconds};

#[test]
fn validators_that_decline_different_requests_still_finish_all_that_they_take_on() {
    const CROWD: u16 = 600;
    Simulation::run(1, async |simulation| {
        let harness = Harness::founded(&simulation, 4).await;
        let prefix =
            |number: u16| RoutedPrefix::of([10, (number >> 8) as u8, number as u8, 1].into());
        // The crowd reaches each validator in another order, so no request is taken on by a quorum.
        let serve = async |place: u16| {
            let engine = harness.actors[usize::from(place)].engine();
            let crowd = (0..CROWD).map(|number| prefix((number + place * CROWD / 4) % CROWD));
            join_all(crowd.map(|prefix| engine.sign_unless_busy(prefix))).await
        };
        let answers = simulation.host().within(seconds(5), join_all((0..4).map(serve))).await;
        for answers in answers.expect("some are still waiting for a quorum") {
            let signed: Vec<_> = answers.into_iter().flatten().collect();
            assert!((100..usize::from(CROWD) / 2).contains(&signed.len()), "{}", signed.len());
            assert!(signed.iter().all(|prefix| prefix.verify(&harness.world.network).is_ok()));
        }
    });
}
