//! One fault at a time, on virtual time. The simulation fails any of these if an honest validator
//! votes twice, and the application does if the log forks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tollgate_engine::Subject;
use tollgate_engine::simulation::{Image, Liar, Machine, Simulation, Weather};
use tollgate_engine::wire::{self, Courier, Lane, Transport};
use tollgate_protocol::{
    BlindedNote, Denomination, Digest, Generation, Note, NoteRequest, RoutedPrefix, SecretKey,
    ValidatorId,
};

use crate::chain::{Order, PAID};
use crate::stage::{ERA_BLOCKS, Stage, seconds};

fn with_founders(founders: usize, story: impl AsyncFnOnce(&Simulation, Stage)) {
    let _ = tracing_subscriber::fmt::try_init();
    Simulation::run(1, async |simulation| {
        let stage = Stage::founded(&simulation, founders).await;
        story(&simulation, stage).await;
    });
}

fn far_apart(round_trip_ms: u64) -> Weather {
    Weather { delay: Duration::from_millis(round_trip_ms / 2), ..Weather::default() }
}

async fn mints(stage: &Stage, asker: usize) {
    let network = &stage.world.network;
    let blinded_note = |size: Denomination| {
        BlindedNote::new(&SecretKey::from_seed([size.index() as u8; 32]), Generation(0))
    };
    let request =
        |size| NoteRequest { denomination: size, blinded: blinded_note(size).blind(network.id()) };
    let engine = stage.actors[asker].engine();
    let minted = engine.mint(Denomination::all().map(request).collect(), PAID.into());
    let signed = stage.simulation.host().within(seconds(10), minted).await.expect("notes in time");
    let notes =
        signed.expect("points").into_iter().map(|it| blinded_note(it.denomination).unblind(&it));
    let notes: Vec<_> = notes.collect::<Result<_, _>>().expect("points");
    assert_eq!(Note::verify_all(network, &notes), [true; Denomination::COUNT]);
}

#[test]
fn an_idle_log_makes_a_few_blocks_a_second_and_a_busy_one_many() {
    with_founders(4, async |_, stage| {
        let idle: usize = stage.blocks_in(seconds(10)).await.values().sum();
        assert!((50..=100).contains(&idle), "{idle} idle blocks in ten seconds");
        let orders = (0_u64..1000).map(|serial| Order::Note(serial.to_le_bytes().into()));
        stage.world.record.lock().waiting.extend(orders);
        let busy: usize = stage.blocks_in(seconds(5)).await.values().sum();
        assert!((100..=200).contains(&busy), "{busy} busy blocks in five seconds");
    });
}

#[test]
fn a_dead_leader_is_soon_skipped_without_waiting() {
    with_founders(4, async |simulation, stage| {
        stage.actors[2].machine.kill();
        simulation.wait(seconds(4)).await;
        let first = stage.world.height();
        simulation.wait(seconds(20)).await;
        let record = stage.world.record.lock();
        let times: Vec<_> = record.links.range(first..).map(|(_, link)| link.time.0).collect();
        let waits = times.windows(2).filter(|pair| pair[1] - pair[0] > 500).count();
        // Each era's simplex starts with no idea who is alive, and its first leader may be the dead one.
        assert!(times.len() > 100 && waits <= 2, "{waits} waits in {} blocks", times.len());
    });
}

#[test]
fn one_wrong_clock_neither_runs_the_log_ahead_nor_holds_it_back() {
    for error_ms in [3_600_000, -3_600_000] {
        with_founders(4, async |simulation, stage| {
            stage.actors[1].machine.set_clock_error_ms(error_ms);
            for _ in 0..100 {
                simulation.wait(Duration::from_millis(200)).await;
                let time =
                    stage.world.record.lock().links.last_key_value().expect("a block").1.time;
                let now = simulation.host().now();
                assert!(
                    time <= now.plus_ms(500) && now <= time.plus_ms(4_000),
                    "{time:?} at {now:?}"
                );
            }
        });
    }
}

#[test]
fn the_log_goes_on_when_every_machine_loses_power_and_boots_in_1970() {
    with_founders(4, async |simulation, stage| {
        for _ in 0..5 {
            simulation.wait(Duration::from_millis(simulation.roll(0..2000))).await;
            for machine in stage.machines(0..4) {
                machine.cut_power();
                machine.set_clock_error_ms(i64::MIN);
                machine.boot();
            }
            stage.all_well(seconds(8)).await;
        }
    });
}

#[test]
fn the_logs_time_keeps_its_pace_while_every_clock_says_1970_and_is_right_once_they_are_set() {
    with_founders(4, async |simulation, stage| {
        let lag_ms = || {
            let time = stage.world.record.lock().links.last_key_value().expect("a block").1.time;
            simulation.host().now().0.checked_sub(time.0).expect("the log is not ahead")
        };
        for machine in stage.machines(0..4) {
            machine.cut_power();
            machine.set_clock_error_ms(i64::MIN);
            machine.boot();
            simulation.wait(seconds(1)).await;
        }
        stage.machines(0..4).iter().for_each(Machine::cut_power);
        stage.machines(0..4).iter().for_each(Machine::boot);
        stage.all_well(seconds(8)).await;
        simulation.wait(seconds(2)).await;
        let lost_ms = lag_ms();
        simulation.wait(seconds(60)).await;
        assert!(lag_ms().abs_diff(lost_ms) < 500, "{lost_ms} ms behind, then {}", lag_ms());
        stage.machines(0..4).iter().for_each(|machine| machine.set_clock_error_ms(0));
        simulation.wait(seconds(2)).await;
        assert!(lag_ms() < 500);
    });
}

#[test]
fn three_of_four_go_on_after_a_power_cut_that_the_fourth_never_wakes_from() {
    with_founders(4, async |_, stage| {
        stage.machines(0..4).iter().for_each(Machine::cut_power);
        stage.machines(0..3).iter().for_each(Machine::boot);
        stage.all_well(seconds(12)).await;
    });
}

#[test]
fn a_validator_rolled_back_while_the_log_is_stuck_keeps_silent_until_it_moves() {
    for victim in 0..3 {
        with_founders(4, async |simulation, stage| {
            let machine = &stage.actors[victim].machine;
            let backup = machine.image();
            simulation.wait(seconds(2)).await;
            stage.actors[3].machine.kill();
            simulation.wait(Duration::from_millis(100)).await;
            machine.restore(backup);
            machine.boot();
            simulation.wait(seconds(30)).await;
            let status = machine.status().expect("it is on");
            assert!(!status.voting && !status.caught_up);
            stage.actors[3].machine.boot();
            stage.all_well(seconds(12)).await;
        });
    }
}

#[test]
fn witnesses_remember_a_wiped_validators_votes_through_a_power_cut_of_their_own() {
    with_founders(4, async |simulation, stage| {
        simulation.wait(seconds(2)).await;
        stage.machines(0..4).iter().for_each(Machine::cut_power);
        stage.actors[0].machine.restore(Image::default());
        stage.machines(0..3).iter().for_each(Machine::boot);
        simulation.wait(seconds(30)).await;
        assert!(!stage.actors[0].engine().status().voting);
    });
}

#[test]
fn the_keys_and_the_log_outlast_the_loss_of_three_disks_in_four() {
    with_founders(4, async |simulation, stage| {
        simulation.wait(seconds(20)).await;
        simulation.partition(&stage.machines(0..2), &stage.machines(2..4));
        simulation.wait(Duration::from_millis(20)).await;
        simulation.heal();
        simulation.wait(seconds(3)).await;
        for machine in stage.machines(0..3) {
            machine.restore(Image::default());
            machine.boot();
        }
        stage.all_well(seconds(30)).await;
        mints(&stage, 0).await;
    });
}

#[test]
fn a_wiped_validator_far_from_its_peers_jumps_to_a_snapshot_and_votes_within_ten_seconds() {
    with_founders(7, async |simulation, stage| {
        simulation.set_weather(far_apart(140));
        simulation.wait(seconds(30)).await;
        stage.actors[5].machine.restore(Image::default());
        stage.actors[5].machine.boot();
        let machine = &stage.actors[5].machine;
        let took = simulation.expect("its vote", seconds(10), || machine.is_well()).await;
        println!("well again after {took:?}");
        assert_eq!(stage.world.record.lock().jumps, 1);
    });
}

#[test]
fn pruning_keeps_the_disk_flat() {
    with_founders(4, async |simulation, stage| {
        let mut sizes = Vec::new();
        for _ in 0..120 {
            simulation.wait(seconds(1)).await;
            sizes.push(stage.actors[0].machine.disk().engine_bytes());
        }
        let peak = |span: std::ops::Range<usize>| sizes[span].iter().max().copied().expect("sizes");
        assert!(peak(60..120) <= peak(0..60) * 5 / 4, "{sizes:?}");
    });
}

#[test]
fn a_wholly_new_committee_signs_and_mints_under_the_founders_keys() {
    with_founders(4, async |_, mut stage| {
        (4..8).for_each(|identity| stage.enter(identity, None));
        let successors = stage.nominate(1, 4..8);
        stage.committee_becomes(&successors, seconds(20)).await;
        stage.all_well(seconds(5)).await;
        stage.machines(0..4).iter().for_each(Machine::kill);
        stage.actors[4].machine.restore(Image::default());
        stage.actors[4].machine.boot();
        stage.all_well(seconds(20)).await;
        stage.actors[5].machine.kill();
        stage.all_well(seconds(10)).await;
        mints(&stage, 4).await;
    });
}

#[test]
fn a_member_who_missed_the_dealing_still_gets_its_shares() {
    with_founders(4, async |_, mut stage| {
        stage.enter(4, None);
        stage.actors[3].machine.kill();
        let successors = stage.nominate(1, 1..5);
        stage.committee_becomes(&successors, seconds(40)).await;
        stage.actors[3].machine.boot();
        stage.all_well(seconds(20)).await;
        stage.actors[1].machine.kill();
        mints(&stage, 2).await;
    });
}

#[test]
fn a_newcomer_is_not_seated_until_it_runs_and_has_caught_up() {
    with_founders(4, async |simulation, mut stage| {
        let founders = stage.world.founding.validators();
        let successors = stage.nominate(1, 0..5);
        simulation.wait(seconds(40)).await;
        assert_eq!(stage.actors[0].engine().status().committee, founders);
        stage.enter(4, None);
        stage.actors[4].chain().is_ready.set(false);
        stage.all_well(seconds(20)).await;
        simulation.wait(seconds(20)).await;
        assert_eq!(stage.actors[0].engine().status().committee, founders);
        stage.actors[4].chain().is_ready.set(true);
        stage.committee_becomes(&successors, seconds(20)).await;
    });
}

#[test]
fn a_nominee_is_given_no_confidential_signature_and_not_even_its_parts() {
    /// Counts the messages about signatures that name this subject.
    struct Eavesdropper(Digest, AtomicUsize);
    impl Courier for Eavesdropper {
        fn outgoing(&self, lane: Lane, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
            wire.send(lane, to, body);
        }

        fn incoming(&self, lane: Lane, _: ValidatorId, body: &Bytes) -> bool {
            let names_it = lane == Lane::Signing && body.windows(32).any(|it| it == self.0.0);
            self.1.fetch_add(usize::from(names_it), Relaxed);
            true
        }
    }
    with_founders(4, async |simulation, mut stage| {
        let prefix = RoutedPrefix::of([192, 0, 2, 1].into());
        let id = Digest::of("tollgate/subject/1", &Subject::of(stage.world.network.id(), &prefix));
        let eavesdropper = Arc::new(Eavesdropper(id, AtomicUsize::new(0)));
        stage.enter(4, Some(eavesdropper.clone()));
        stage.actors[4].chain().is_ready.set(false);
        let successors = stage.nominate(1, 0..5);
        stage.all_well(seconds(20)).await;
        let engines: Vec<_> = stage.actors.iter().map(|actor| actor.engine()).collect();
        futures::future::join_all(engines[..4].iter().map(|engine| engine.sign(prefix))).await;
        let ask = async || simulation.host().within(seconds(10), engines[4].sign(prefix)).await;
        assert!(ask().await.is_none());
        assert_eq!(eavesdropper.1.load(Relaxed), 0);

        stage.actors[4].chain().is_ready.set(true);
        stage.committee_becomes(&successors, seconds(20)).await;
        assert!(ask().await.is_some() && eavesdropper.1.load(Relaxed) > 0);
    });
}

#[test]
fn nominees_who_never_appear_do_not_get_the_keys_or_stop_the_log() {
    with_founders(4, async |_, stage| {
        stage.nominate(1, 2..6);
        let blocks = stage.blocks_in(seconds(40)).await;
        assert!(blocks.keys().eq(&stage.world.founding.validators()));
        assert!(blocks.values().sum::<usize>() as u64 > 8 * ERA_BLOCKS);
        let fewer = stage.nominate(2, 0..3);
        stage.committee_becomes(&fewer, seconds(20)).await;
        stage.all_well(seconds(5)).await;
    });
}

#[test]
fn twins_that_equivocate_and_send_bad_parts_spoil_no_block_certificate_or_note() {
    Simulation::run(1, async |simulation| {
        let mut stage = Stage::new(&simulation, 4);
        (1..4).for_each(|identity| stage.enter(identity, None));
        (0..2).for_each(|_| stage.enter(0, Some(Arc::new(Liar(simulation.clone())))));
        stage.actors[4].machine.set_clock_error_ms(100);
        for _ in 0..20 {
            stage.all_well(seconds(20)).await;
            mints(&stage, 0).await;
        }
        assert!(simulation.contradictions() > 0, "the twins should have equivocated");
    });
}

#[test]
fn the_log_slows_down_instead_of_stopping_when_every_disk_and_link_is_slow() {
    with_founders(4, async |simulation, stage| {
        simulation.set_weather(far_apart(600));
        stage
            .machines(0..4)
            .iter()
            .for_each(|it| it.disk().set_sync_time(Duration::from_millis(400)));
        simulation.wait(seconds(60)).await;
        let blocks: usize = stage.blocks_in(seconds(120)).await.values().sum();
        assert!(blocks >= 15, "{blocks} blocks in two minutes");
    });
}

#[test]
fn disks_that_all_turn_very_slow_stop_the_log_for_under_twenty_seconds() {
    with_founders(4, async |simulation, stage| {
        simulation.set_weather(far_apart(140));
        simulation.wait(seconds(10)).await;
        let slow = Duration::from_millis(600);
        stage.machines(0..4).iter().for_each(|it| it.disk().set_sync_time(slow));
        simulation.wait(seconds(5)).await;
        let blocks: usize = stage.blocks_in(seconds(20)).await.values().sum();
        assert!(blocks > 0);
    });
}

#[test]
fn one_validator_that_claims_a_long_pruned_log_takes_no_other_out_of_service() {
    /// A report begins with a zero, its last final block and its oldest.
    struct Boaster;
    impl Courier for Boaster {
        fn outgoing(&self, lane: Lane, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
            let mut body = body.to_vec();
            if lane == Lane::Reports && body[0] == 0 {
                body[1..17].fill(0x7f);
                assert!(wire::is_well_formed(lane, &body));
            }
            wire.send(lane, to, body.into());
        }
    }
    Simulation::run(1, async |simulation| {
        let mut stage = Stage::new(&simulation, 4);
        (0..3).for_each(|identity| stage.enter(identity, None));
        stage.enter(3, Some(Arc::new(Boaster)));
        simulation.set_weather(far_apart(600));
        stage.all_well(seconds(30)).await;
        for _ in 0..1000 {
            simulation.wait(Duration::from_millis(20)).await;
            let status = stage.actors[0].engine().status();
            assert!(status.caught_up && !status.needs_snapshot);
        }
    });
}
