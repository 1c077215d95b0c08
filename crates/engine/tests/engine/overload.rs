//! A crowd that wants more signatures than the validators can make.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tollgate_engine::simulation::{Machine, Simulation};
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::{
    BlindedNote, Denomination, Note, NoteRequest, RoutedPrefix, SecretKey, ValidatorId,
};

use crate::chain::PAID_AND_NOTED;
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

/// How long the first validator takes to have eight notes signed.
async fn mint_many(harness: &Harness, number: u8) -> Duration {
    let network = &harness.world.network;
    let host = harness.simulation.host();
    let note = |nth| BlindedNote::new(&SecretKey::from_seed([8 * number + nth; 32]), network.era());
    let notes = Vec::from_iter((0..8).map(note));
    let request = |note: &BlindedNote| NoteRequest {
        denomination: Denomination::SMALLEST,
        blinded: note.blind(network.id()),
    };
    let requests = notes.iter().map(request).collect();
    let began = host.uptime();
    let engine = harness.actors[0].engine();
    let minted = engine.mint(network.era(), requests, PAID_AND_NOTED.into());
    let signed = host.within(seconds(5), minted).await.expect("notes in time").expect("good notes");
    let notes = notes.iter().zip(&signed).map(|(note, by)| note.unblind(by).expect("a point"));
    assert_eq!(Note::verify_all(network, &Vec::from_iter(notes)), [true; 8]);
    host.uptime() - began
}

/// Has a first round signed, and returns the places of the members that were asked.
async fn first_asked(harness: &Harness) -> Vec<usize> {
    mint_many(harness, 0).await;
    harness.simulation.wait(seconds(1)).await;
    let was_asked = |&place: &usize| harness.actors[place].chain().asked.lock().contains(&u64::MAX);
    (0..harness.actors.len()).filter(was_asked).collect()
}

async fn late_of_five_rounds(harness: &Harness) -> usize {
    let mut late = 0;
    for number in 1..6 {
        late += usize::from(mint_many(harness, number).await >= seconds(1) / 2);
    }
    late
}

#[test]
fn six_of_seven_sign_many_notes_and_two_deaths_delay_only_one_round() {
    Simulation::run(1, async |simulation| {
        let harness = Harness::founded(&simulation, 7).await;
        let asked = first_asked(&harness).await;
        assert_eq!(asked.len(), 5);

        harness.machines(asked[..2].to_vec()).iter().for_each(Machine::kill);
        let late = late_of_five_rounds(&harness).await;
        assert!(late <= 1, "{late}");
    });
}

/// Once it is given a place, it changes that byte in each of its replies with many notes.
#[derive(Default)]
struct Spoiler(OnceLock<usize>);

impl Spoiler {
    /// After a reply's tag, its subject's id, and the tag of a part.
    const ERA: usize = 34;
    const SECOND_NOTE: usize = 120;
}

impl Interceptor for Spoiler {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let mut body = Vec::from(body);
        if let Some(&place) = self.0.get()
            && topic == Topic::Signing
            && body[0] == 1
            && body.len() > 8 * 48
        {
            body[place] ^= 1;
        }
        wire.send(topic, to, body.into());
    }
}

#[test]
fn two_of_seven_that_answer_quickly_with_useless_parts_delay_only_one_round() {
    let late = |place, seed| {
        Simulation::run(seed, async |simulation| {
            let mut harness = Harness::new(&simulation, 7);
            let spoilers = [(); 7].map(|()| Arc::<Spoiler>::default());
            (0..7).for_each(|identity| harness.enter(identity, Some(spoilers[identity].clone())));
            harness.all_well(seconds(5)).await;
            for &liar in &first_asked(&harness).await[..2] {
                spoilers[liar].0.set(place).unwrap();
            }
            late_of_five_rounds(&harness).await
        })
        .0
    };
    // A liar that was slowest in the first round is not asked next, and then no round is late.
    let worst = |place| (1..=3).map(|seed| late(place, seed)).max();
    assert_eq!([Spoiler::ERA, Spoiler::SECOND_NOTE].map(worst), [Some(1), Some(1)]);
}
