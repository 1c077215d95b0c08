//! A change of era, with a fault at each of its steps.

use std::sync::Arc;

use futures::future::join_all;
use tollgate_engine::HandoverStep::{self, Admitting, Certifying, Dealing, Dealt};
use tollgate_engine::simulation::{Image, Liar, Machine, NetworkFaults, Simulation};
use tollgate_protocol::{
    BadCertificate, BlindedNote, Certified, Denomination, Digest, EraNumber, Note, NoteRequest,
    RoutedPrefix, Statement, Timestamp,
};

use crate::chain::{Link, PAID};
use crate::harness::{Harness, seconds};
use crate::scenarios::{mint, mints};

const STEPS: [HandoverStep; 4] = [Admitting, Dealing, Dealt, Certifying];

/// Founders 0 and 1 give way to 4 and 5, so neither committee's quorum can stand in for the other's.
fn change_with(seed: u64, step: HandoverStep, fault: impl AsyncFnOnce(&Simulation, &mut Harness)) {
    let _ = tracing_subscriber::fmt::try_init();
    Simulation::run(seed, async |simulation| {
        let mut harness = Harness::founded(&simulation, 4).await;
        // Each step then lasts long enough to be seen.
        let delay = std::time::Duration::from_millis(60);
        simulation.set_network_faults(NetworkFaults { delay, ..NetworkFaults::default() });
        (4..6).for_each(|identity| harness.enter(identity, None));
        let successors = harness.nominate(1, 2..6);
        let is_there = || harness.actors[2].engine().status().handover == Some(step);
        simulation.expect("the step", seconds(40), is_there).await;
        fault(&simulation, &mut harness).await;

        let network = harness.world.network.clone();
        simulation.expect("the new era", seconds(90), || network.era() == EraNumber(1)).await;
        assert_eq!(network.newest_era().members, successors);
        harness.machines(0..2).iter().for_each(Machine::kill);
        harness.all_well(seconds(30)).await;
        mints(&harness, 4).await;
        assert_eq!((network.era(), network.rivals()), (EraNumber(1), None));
    });
}

#[test]
fn a_change_of_era_survives_a_power_cut_of_everyone_at_each_step() {
    for step in STEPS {
        change_with(1, step, async |simulation, harness| {
            harness.machines(0..6).iter().for_each(Machine::cut_power);
            simulation.wait(seconds(2)).await;
            harness.machines(0..6).iter().for_each(Machine::boot);
        });
    }
}

#[test]
fn a_change_of_era_survives_a_leaver_that_dies_and_a_newcomer_that_loses_its_disk_at_each_step() {
    for step in STEPS {
        change_with(2, step, async |_, harness| {
            harness.actors[0].machine.kill();
            harness.actors[5].machine.restore(Image::default());
            harness.actors[5].machine.boot();
        });
    }
}

#[test]
fn a_change_of_era_survives_a_partition_at_each_step() {
    for (step, one, other) in STEPS.into_iter().flat_map(|step| {
        [(step, vec![0, 1], vec![2, 3, 4, 5]), (step, vec![0, 2, 4], vec![1, 3, 5])]
    }) {
        change_with(3, step, async |simulation, harness| {
            simulation.partition(&harness.machines(one), &harness.machines(other));
            simulation.wait(seconds(20)).await;
            simulation.heal();
        });
    }
}

/// Twins deal different polynomials under one name, and garble and withhold their offers, dealings and parts.
#[test]
fn a_change_of_era_survives_a_dealer_that_begins_to_lie_at_each_step() {
    for (step, liar) in STEPS.into_iter().flat_map(|step| [(step, 3), (step, 5)]) {
        change_with(4, step, async |simulation, harness| {
            simulation.excuse(harness.identities[liar].id());
            harness.actors[liar].machine.kill();
            for _twin in 0..2 {
                harness.enter(liar, Some(Arc::new(Liar(simulation.clone()))));
            }
        });
    }
}

#[test]
fn no_block_follows_an_eras_last_until_its_own_committee_has_certified_the_next() {
    change_with(5, Dealt, async |simulation, harness| {
        let is_ending = || harness.actors[0].engine().status().handover == Some(Certifying);
        simulation.expect("the last block", seconds(20), is_ending).await;
        harness.machines(0..2).iter().for_each(Machine::kill);
        let height = harness.world.height();
        simulation.wait(seconds(30)).await;
        // Either the leavers' parts had left, or the log waits for them.
        assert_eq!(harness.world.height() > height, harness.world.network.era() == EraNumber(1));
        harness.machines(0..2).iter().for_each(Machine::boot);
    });
}

#[test]
fn validators_who_have_all_been_replaced_hold_nothing_of_the_networks_key() {
    async fn sign<T: Statement + Clone>(harness: &Harness, first: usize, said: T) -> Certified<T> {
        let engines = Vec::from_iter(harness.actors[first..][..4].iter().map(|it| it.engine()));
        join_all(engines.iter().map(|engine| engine.sign(said.clone()))).await.remove(0)
    }
    Simulation::run(6, async |simulation| {
        let mut harness = Harness::founded(&simulation, 4).await;
        let network = harness.world.network.clone();
        let prefix = RoutedPrefix::of([192, 0, 2, 1].into());
        let future = Link { height: 1 << 40, time: Timestamp(0), digest: Digest::ZERO };
        let forged = sign(&harness, 0, future).await;
        let tag = sign(&harness, 0, prefix).await.tag();
        assert!(forged.verify(&network).is_ok());
        let counterfeits = mint(&harness, 0, EraNumber(1)).await;

        (4..8).for_each(|identity| harness.enter(identity, None));
        harness.nominate(1, 4..8);
        simulation.expect("the new era", seconds(30), || network.era() == EraNumber(1)).await;
        harness.all_well(seconds(5)).await;
        assert_eq!(forged.verify(&network), Err(BadCertificate::Retired));
        let renamed = Certified::in_era(EraNumber(1), future, forged.signature());
        assert_eq!(renamed.verify(&network), Err(BadCertificate::Forged));
        assert_eq!(Note::verify_all(&network, &counterfeits), [false; Denomination::COUNT]);
        assert_eq!(
            Note::verify_all(&network, &mint(&harness, 4, EraNumber(1)).await),
            [true; Denomination::COUNT]
        );
        // What was paid for in the last era can be reclaimed, so it must not be signed in this one too.
        let blinded = BlindedNote::new(&harness.identities[0], EraNumber(1)).blind(network.id());
        let late = vec![NoteRequest { denomination: Denomination::SMALLEST, blinded }];
        let engine = harness.actors[4].engine();
        let minted = engine.mint(EraNumber::GENESIS, late, PAID.into());
        assert!(simulation.host().within(seconds(10), minted).await.is_none());
        let certified = sign(&harness, 4, prefix).await;
        assert_eq!((certified.verify(&network), certified.tag()), (Ok(&prefix), tag));
    });
}
