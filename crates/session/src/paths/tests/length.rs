//! With `Hops::Auto`, a user pays for two hops only when they are needed or much faster.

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
