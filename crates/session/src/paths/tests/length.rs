//! With `Hops::Auto`, a user pays for two hops only when they are needed or much faster.

use tollgate_protocol::Entry;

use super::*;

/// The bytes signed to exits, and to other relays.
fn pay(world: &World) -> [u64; 2] {
    [true, false].map(|is_exit| {
        let channels = world.channels.iter();
        let own = channels.filter(|it| world.relays[world::number(it.relay)].is_exit == is_exit);
        own.map(|channel| channel.signed.0).sum()
    })
}

/// Fetches 300 MB from 30 sites, three at a time. Returns first hops' pay for each byte, and the seconds of waiting.
fn browse(world: &mut World) -> (f64, f64) {
    let before = pay(world)[1];
    let mut waited = Duration::ZERO;
    for round in 0..20 {
        (0..3).for_each(|site| world.download(&format!("{}-{site}.example", round % 10), 5 * MB));
        waited += world.finish(HOUR).unwrap();
        world.run(10 * SECOND);
    }
    ((pay(world)[1] - before) as f64 / 300e6, waited.as_secs_f64())
}

/// Four exits, of which some are blocked, and eight other relays.
fn network(blocked: usize, seed: u64) -> World {
    let mut relays = [volunteer(20.0); 12];
    relays[..4].fill(exit(20.0));
    relays[..blocked].iter_mut().for_each(|relay| relay.state = State::Blocked);
    World::new(Hops::Auto, &relays, seed)
}

#[test]
fn a_user_who_reaches_exits_pays_no_first_hop() {
    for (seed, blocked) in (0..6).zip((0..3).cycle()) {
        let (first_hops, _) = browse(&mut network(blocked, seed));
        assert!(first_hops <= 0.05 * blocked as f64, "seed {seed}: {first_hops}");
    }
}

#[test]
fn a_user_pays_first_hops_while_exits_are_blocked_and_soon_after_no_more() {
    let mut world = network(4, 0);
    assert!(world.fetch("news.example", 1000) < 6 * SECOND);
    let (first_hops, seconds) = browse(&mut world);
    assert!(first_hops > 0.99 && seconds < 60.0, "{first_hops}, {seconds} s");

    world.routes.clear();
    world.download("video.example", 10_000 * MB);
    world.relays.iter_mut().for_each(|relay| relay.state = State::Up);
    world.run(600 * SECOND);
    assert_eq!((world.route().len(), world.routes.len()), (1, 1), "it goes on, over one hop");
}

#[test]
fn blocked_exits_that_are_in_use_are_dialled_sparingly() {
    let mut world = network(4, 0);
    browse(&mut world);
    world.dials.clear();
    for _ in 0..12 {
        world.fetch("news.example", MB);
        world.run(300 * SECOND);
    }
    assert!(world.dials.len() <= 30, "{} dials in an hour", world.dials.len());
}

#[test]
fn a_user_whose_exits_are_throttled_moves_to_two_hops_but_one_with_a_slow_line_does_not() {
    for (throttled, hops) in [(4, 2), (12, 1)] {
        for seed in 0..3 {
            let mut world = network(0, seed);
            world.relays[..throttled].iter_mut().for_each(|relay| relay.direct_mbps = 0.5);
            for site in 0..10 {
                world.fetch(&format!("{site}.example"), MB);
            }
            world.download("0.example", 10 * MB);
            world.run(SECOND);
            assert_eq!(world.route().len(), hops, "seed {seed}: {:?}", world.dials);
        }
    }
}

#[test]
fn a_user_whose_direct_connections_keep_freezing_gets_a_path_of_two_hops() {
    let mut world = network(0, 0);
    world.fetch("chat.example", 1000);
    for _ in 0..2 {
        world.run(10 * SECOND);
        world.change_address();
    }
    world.run(30 * SECOND);
    world.download("news.example", 10 * MB);
    world.run(SECOND);
    assert_eq!(world.route().len(), 2, "{:?}", world.dials);
}

fn through_volunteers(relays: &[Relay], hops: Hops, seed: u64) -> World {
    let mut world = World::new(hops, relays, seed);
    world.pool.set_entry(Entry::AnyRelay);
    world
}

fn approved(mbps: f64) -> Relay {
    Relay { is_second_hop_only: true, ..exit(mbps) }
}

/// What one pass usually shows.
fn one_pass() -> [Relay; 4] {
    [exit(20.0), exit(20.0), volunteer(20.0), volunteer(20.0)]
}

#[test]
fn where_users_enter_through_any_relay_volunteers_carry_every_byte_unless_she_wants_one_hop() {
    for seed in 0..6 {
        let mut world = through_volunteers(&one_pass(), Hops::Auto, seed);
        let (first_hops, seconds) = browse(&mut world);
        assert!(first_hops > 0.99 && seconds < 90.0, "seed {seed}: {first_hops}, {seconds} s");
        assert!(world.exposed.iter().all(|&relay| !world.relays[relay].is_exit));
        assert_eq!(browse(&mut through_volunteers(&one_pass(), Hops::One, seed)).0, 0.0);
    }
}

#[test]
fn volunteers_that_are_blocked_or_lead_nowhere_do_not_keep_a_user_from_exits() {
    let blocked = Relay { state: State::Blocked, ..volunteer(20.0) };
    let dead_end = Relay { reaches_relays: false, ..volunteer(20.0) };
    for (seed, useless) in (0..8).zip([blocked, dead_end].into_iter().cycle()) {
        let relays = [exit(20.0), exit(20.0), useless, useless, useless, useless];
        let mut world = through_volunteers(&relays, Hops::Auto, seed);
        let waited = world.fetch("news.example", 1000);
        assert!(waited < 6 * SECOND, "seed {seed}: {waited:?}, {:?}", world.dials);
    }
}

#[test]
fn direct_paths_give_way_to_volunteers_in_the_first_pause_once_the_network_has_voted() {
    for seed in 0..4 {
        let mut world = network(0, seed);
        browse(&mut world);
        world.pool.set_entry(Entry::AnyRelay);
        // An idle client plans this often.
        (0..5).for_each(|_| world.run(crate::Liveness::KEEPALIVE));
        let (first_hops, _) = browse(&mut world);
        assert!(first_hops > 0.9, "seed {seed}: {first_hops}, {:?}", world.dials);
    }
}

#[test]
fn a_user_goes_back_to_volunteers_that_have_been_away() {
    for seed in 0..4 {
        let mut world = through_volunteers(&one_pass(), Hops::Auto, seed);
        browse(&mut world);
        world.relays[2..].iter_mut().for_each(|relay| relay.state = State::Dead);
        browse(&mut world);
        world.relays[2..].iter_mut().for_each(|relay| relay.state = State::Up);
        for _ in 0..HOUR.as_secs() / crate::Liveness::KEEPALIVE.as_secs() {
            world.run(crate::Liveness::KEEPALIVE);
        }
        let (first_hops, _) = browse(&mut world);
        assert!(first_hops > 0.9, "seed {seed}: {first_hops}, {:?}", world.dials);
    }
}

/// Open: see `journal/bugs/bug-record2-4-volunteers-never-come-back.md`.
#[test]
#[should_panic(expected = "she still dials exits")]
fn a_user_who_never_pauses_goes_back_to_volunteers_too() {
    let mut world = through_volunteers(&one_pass(), Hops::Auto, 0);
    browse(&mut world);
    world.relays[2..].iter_mut().for_each(|relay| relay.state = State::Dead);
    browse(&mut world);
    world.relays[2..].iter_mut().for_each(|relay| relay.state = State::Up);
    for site in 0..3600 {
        world.fetch(&format!("{site}.example"), 200_000);
        world.run(SECOND);
    }
    let (first_hops, _) = browse(&mut world);
    assert!(first_hops > 0.9, "she still dials exits: {first_hops}");
}

#[test]
fn an_approved_exit_is_preferred_behind_a_first_hop_and_never_dialled() {
    let relays = [&[approved(20.0); 2][..], &one_pass()].concat();
    for (seed, hops) in (0..6).zip([Hops::Auto, Hops::Two, Hops::One].into_iter().cycle()) {
        let mut world = through_volunteers(&relays, hops, seed);
        world.fetch("news.example", MB);
        assert_eq!(world.routes[0].1 < 2, hops != Hops::One, "seed {seed}");
        // Not even to save a download whose first hops have all gone.
        world.download("video.example", 1000 * MB);
        world.run(SECOND);
        world.relays[2..].iter_mut().for_each(|relay| relay.state = State::Dead);
        world.run(600 * SECOND);
        assert!(world.exposed.iter().all(|&relay| relay >= 2), "seed {seed}: {:?}", world.dials);
    }
}

#[test]
fn a_network_with_only_approved_exits_works_under_either_setting() {
    let relays = [approved(20.0), approved(20.0), volunteer(20.0), volunteer(20.0)];
    for entry in [Entry::Exits, Entry::AnyRelay] {
        let mut world = World::new(Hops::Auto, &relays, 0);
        world.pool.set_entry(entry);
        assert!(browse(&mut world).0 > 0.99);
        assert!(world.exposed.iter().all(|&relay| relay >= 2), "{:?}", world.dials);
    }
}

#[test]
fn a_spare_exit_that_is_dialled_for_want_of_a_third_volunteer_only_stands_by() {
    let relays = [approved(50.0), approved(50.0), exit(50.0), volunteer(50.0), volunteer(50.0)];
    for seed in 0..4 {
        let (first_hops, _) = browse(&mut through_volunteers(&relays, Hops::Auto, seed));
        assert!(first_hops > 0.95, "seed {seed}: {first_hops}");
    }
}
