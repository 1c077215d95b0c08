//! A crowd that wants more signatures than the validators can make.

use futures::future::join_all;
use tollgate_engine::simulation::Simulation;
use tollgate_protocol::{BlindedNote, Denomination, Note, NoteRequest, RoutedPrefix, SecretKey};

use crate::chain::PAID_AND_NOTED;
use crate::harness::{Actor, Harness, seconds};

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

#[test]
fn six_of_seven_sign_many_notes_and_two_deaths_delay_only_one_round() {
    Simulation::run(1, async |simulation| {
        let harness = Harness::founded(&simulation, 7).await;
        let network = &harness.world.network;
        let host = simulation.host();
        let round = async |number: u8| {
            let note = |nth| {
                BlindedNote::new(&SecretKey::from_seed([8 * number + nth; 32]), network.era())
            };
            let notes = Vec::from_iter((0..8).map(note));
            let request = |note: &BlindedNote| NoteRequest {
                denomination: Denomination::SMALLEST,
                blinded: note.blind(network.id()),
            };
            let requests = notes.iter().map(request).collect();
            let began = host.uptime();
            let engine = harness.actors[0].engine();
            let minted = engine.mint(network.era(), requests, PAID_AND_NOTED.into());
            let signed = host.within(seconds(5), minted).await.expect("notes in time").unwrap();
            let notes = notes.iter().zip(&signed).map(|(note, by)| note.unblind(by).unwrap());
            assert_eq!(Note::verify_all(network, &Vec::from_iter(notes)), [true; 8]);
            host.uptime() - began
        };
        round(0).await;
        simulation.wait(seconds(1)).await;
        let was_asked = |actor: &&Actor| actor.chain().asked.lock().contains(&u64::MAX);
        let asked = Vec::from_iter(harness.actors.iter().filter(was_asked));
        assert_eq!(asked.len(), 5);

        asked[..2].iter().for_each(|actor| actor.machine.kill());
        let mut late = 0;
        for number in 1..6 {
            late += usize::from(round(number).await >= seconds(1) / 2);
        }
        assert!(late <= 1, "{late}");
    });
}
