//! A connection outlasts its exit's short outage, and is given up only once a dial has timed out.

use super::*;

const RELAYS: [(Hops, usize); 3] = [(Hops::One, 0), (Hops::Auto, 0), (Hops::Two, 2)];

/// A client with two exits, 5 s into a download at this speed.
fn downloading((hops, volunteers): (Hops, usize), mbps: f64) -> World {
    let mut relays = vec![exit(20.0); 2];
    relays.extend(vec![volunteer(20.0); volunteers]);
    let mut world = busy(hops, &relays, 0);
    world.relays.iter_mut().for_each(|relay| relay.mbps = mbps);
    world.routes.clear();
    world.download("video.example", 50 * MB);
    world.run(5 * SECOND);
    world
}

fn seconds_until_it_begins_again(mut world: World) -> f64 {
    let died = world.now;
    let relay = world.last_exit();
    world.relays[relay].state = State::Dead;
    while world.routes.len() == 1 {
        world.run(SECOND / 10);
    }
    (world.now - died).as_secs_f64()
}

#[test]
fn a_download_of_any_age_outlasts_its_exits_outage_while_a_new_one_begins_elsewhere() {
    for relays in RELAYS {
        for (age, seconds) in [(0, 4), (0, 8), (25, 4), (25, 8)] {
            let mut world = downloading(relays, 10.0);
            world.run(age * SECOND);
            let relay = world.last_exit();
            world.relays[relay].state = State::Dead;
            world.run(5 * SECOND / 2);
            world.download("video.example", MB);
            world.run(SECOND / 2);
            assert_ne!(world.last_exit(), relay, "{relays:?}");
            world.run((seconds - 3) * SECOND);
            world.relays[relay].state = State::Up;
            assert!(world.finish(HOUR).is_some());
            assert_eq!(world.routes.len(), 2, "{relays:?}, {seconds} s after {age} s");
        }
    }
}

#[test]
fn a_download_leaves_a_dead_exit_once_a_dial_has_timed_out() {
    for relays in RELAYS {
        for age in [0, 20] {
            let mut world = downloading(relays, 10.0);
            world.run(age * SECOND);
            let seconds = seconds_until_it_begins_again(world);
            assert!((10.0..15.0).contains(&seconds), "{relays:?}: {seconds} s");
        }
    }
}

#[test]
fn an_outage_of_the_users_own_link_cuts_no_download() {
    for relays in RELAYS {
        for tenths in (5..90).step_by(4) {
            let mut world = downloading(relays, 20.0);
            world.relays.iter_mut().for_each(|relay| relay.state = State::Blocked);
            world.run(tenths * SECOND / 10);
            world.relays.iter_mut().for_each(|relay| relay.state = State::Up);
            assert!(
                world.finish(HOUR).is_some() && world.routes.len() == 1,
                "{relays:?}, {tenths}"
            );
        }
    }
}

#[test]
fn an_exit_that_only_one_way_has_lost_keeps_its_download() {
    let mut world = downloading(RELAYS[1], 20.0);
    let relay = world.last_exit();
    world.relays[relay].state = State::Blocked;
    assert!(world.finish(HOUR).is_some() && world.routes.len() == 1);

    let mut world = downloading(RELAYS[2], 20.0);
    let first = world.route()[0];
    world.relays[first].reaches_relays = false;
    assert!(world.finish(HOUR).is_some() && world.routes.len() == 1);
}
