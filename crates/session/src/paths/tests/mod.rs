//! What users get from the pool, on virtual time.

mod failover;
mod fees;
mod length;
mod world;

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use self::world::{Relay, SECOND, State, World, exit, volunteer};
use super::{Closing, Hops, Stall};

const MB: u64 = 1_000_000;
const HOUR: Duration = Duration::from_secs(3600);

/// A client that has downloaded enough to want all of its paths.
fn busy(hops: Hops, relays: &[Relay], seed: u64) -> World {
    let mut world = World::new(hops, relays, seed);
    world.fetch("first.example", 10 * MB);
    world.run(20 * SECOND);
    world
}

#[test]
fn a_client_opens_a_third_path_only_once_it_is_busy() {
    let mut world = World::new(Hops::Auto, &[exit(20.0); 8], 0);
    world.fetch("chat.example", 20_000);
    world.run(HOUR);
    assert_eq!((world.good_paths(), world.channels.len()), (2, 2));
    world.fetch("video.example", 3 * MB);
    world.run(5 * SECOND);
    assert_eq!((world.good_paths(), world.channels.len()), (3, 3));
}

#[test]
fn parallel_downloads_from_different_sites_add_up_three_relays() {
    for sites in [3, 6, 9] {
        let mut world = busy(Hops::Auto, &[exit(20.0); 3], sites);
        for site in 0..sites {
            world.download(&format!("{site}.example"), 20 * MB);
        }
        let mbps = (sites * 160) as f64 / world.finish(HOUR).unwrap().as_secs_f64();
        assert!(mbps > 55.0, "{mbps} Mbps from {sites} sites");
    }
}

#[test]
fn a_new_clients_first_batch_of_downloads_adds_up_three_relays() {
    for (sites, idle_seconds) in [(3, 0), (3, 5), (6, 0), (6, 5), (9, 5), (12, 5)] {
        let mut world = World::new(Hops::Auto, &[exit(20.0); 3], sites);
        world.run(idle_seconds * SECOND);
        for site in 0..sites {
            world.download(&format!("{site}.example"), 50 * MB);
        }
        let mbps = (sites * 400) as f64 / world.finish(HOUR).unwrap().as_secs_f64();
        assert!(mbps > 50.0, "{mbps} Mbps from {sites} sites");
    }
}

#[test]
fn a_page_waits_for_a_third_path_only_briefly_and_once_and_if_one_is_coming() {
    for (relays, is_ledger_up, most_seconds) in [(2, true, 0.4), (3, true, 1.8), (3, false, 2.4)] {
        let mut world = World::new(Hops::Auto, &vec![exit(20.0); relays], 0);
        world.run(5 * SECOND);
        world.is_ledger_up = is_ledger_up;
        let [first, second] = [0, 1].map(|page| {
            (0..6).for_each(|site| world.download(&format!("{page}-{site}.example"), 10_000));
            world.finish(HOUR).unwrap().as_secs_f64()
        });
        assert!(first <= most_seconds && second <= 0.2, "{relays} relays: {first} s, {second} s");
    }
}

#[test]
fn small_requests_that_pile_up_on_overloaded_paths_buy_no_third() {
    let mut world = World::new(Hops::Auto, &[Relay { is_overloaded: true, ..exit(0.1) }; 3], 0);
    world.run(5 * SECOND);
    (0..6).for_each(|site| world.download(&format!("{site}.example"), 10_000));
    world.run(10 * SECOND);
    assert_eq!(world.channels.len(), 2);
}

#[test]
fn new_sites_fill_a_third_path_beside_those_that_began_on_two() {
    let mbps = mbps_as_a_third_path_opens([4, 6, 6]);
    assert!(mbps[0] < 41.0 && mbps[1] > 50.0 && mbps[2] > 50.0, "{mbps:?}");
}

/// The price of keeping sites on their exits: see `journal/bugs/bug-d13-sites-change-exit.md`.
#[test]
#[should_panic(expected = "the third path is unused")]
fn sites_that_began_on_two_paths_spread_to_the_third() {
    let mbps = mbps_as_a_third_path_opens([6, 6, 6]);
    assert!(mbps[0] < 41.0 && mbps[1] > 38.0 && mbps[2] > 38.0, "past today's bound: {mbps:?}");
    assert!(mbps[1] > 50.0 && mbps[2] > 50.0, "the third path is unused: {mbps:?}");
}

/// The speed of each round of downloads, from so many sites. A third exit becomes known in the first.
fn mbps_as_a_third_path_opens(sites: [u32; 3]) -> [f64; 3] {
    let unknown = Relay { is_known: false, ..exit(20.0) };
    let mut world = World::new(Hops::Auto, &[exit(20.0), exit(20.0), unknown], 0);
    world.run(5 * SECOND);
    let round = |sites: u32| {
        (0..sites).for_each(|site| world.download(&format!("{site}.example"), 10 * MB));
        world.run(SECOND);
        world.relays[2].is_known = true;
        80.0 * f64::from(sites) / (SECOND + world.finish(HOUR).unwrap()).as_secs_f64()
    };
    sites.map(round)
}

#[test]
fn a_site_that_downloads_keeps_its_good_exit_when_a_path_is_added() {
    let unknown = Relay { is_known: false, ..exit(20.0) };
    let mut world = World::new(Hops::Auto, &[exit(20.0), exit(20.0), unknown], 0);
    world.run(5 * SECOND);
    for _ in 0..2 {
        (0..6).for_each(|site| world.download(&format!("{site}.example"), 10 * MB));
        world.run(SECOND);
        world.relays[2].is_known = true;
        world.finish(HOUR).unwrap();
    }
    let routes = std::collections::BTreeSet::from_iter(&world.routes);
    assert!(routes.len() == 6, "a site left a good exit: {routes:?}");
}

#[test]
fn a_site_stays_on_its_exit_while_that_is_good_and_leaves_when_it_is_not() {
    let mut world = busy(Hops::Auto, &[exit(20.0), exit(25.0), exit(30.0)], 0);
    let exits_of_the_bank = |world: &mut World| {
        world.routes.clear();
        for other in 0..20 {
            world.download(&format!("{other}.example"), 3 * MB);
            world.download("bank.example", 2 * MB);
            world.finish(HOUR).unwrap();
        }
        let own = world.routes.iter().filter(|(site, _)| site == "bank.example");
        let mut exits: Vec<_> = own.map(|(_, exit)| *exit).collect();
        exits.dedup();
        exits
    };
    let [home] = exits_of_the_bank(&mut world)[..] else { panic!("{:?}", world.routes) };
    world.relays[home].mbps = 4.0;
    let exits = exits_of_the_bank(&mut world);
    assert!(exits.len() == 2 && exits[0] == home, "{exits:?}");
}

#[test]
fn a_site_leaves_an_exit_that_gives_no_credit_even_for_one_with_a_bad_record() {
    let mut world = busy(Hops::One, &[exit(20.0); 2], 0);
    world.is_ledger_up = false;
    world.fetch("video.example", MB);
    let home = world.last_exit();
    let other = world.pool.session_with(world::id(1 - home)).unwrap();
    for _ in 0..20 {
        world.pool.handle_failure(other, Stall::Abandoned, world.now, world.now);
    }
    world.relays[home].is_credit_blocked = true;
    world.run(SECOND);
    world.fetch("video.example", MB);
    assert_ne!(world.last_exit(), home);
}

#[test]
fn a_relay_that_slows_its_users_loses_their_bytes_and_keeps_its_channel() {
    let mut share = 0.0;
    for seed in 0..10 {
        let cheat = world::Relay { mbps: 6.0, ..exit(20.0) };
        let mut world = busy(Hops::Auto, &[cheat, exit(20.0), exit(20.0)], seed);
        world.delivered.clear();
        for site in 0..40 {
            world.fetch(&format!("{site}.example"), 3 * MB / 2);
            world.run(10 * SECOND);
        }
        share += world.delivered.get(&0).map_or(0.0, |bytes| *bytes as f64 / 60e6) / 10.0;
        assert!(world.is_prepaid(0));
    }
    assert!(share < 0.05, "it kept {share} of the bytes, where an equal relay would have a third");
}

#[test]
fn short_downloads_are_spread_over_all_paths_that_are_fast_enough() {
    let mut world = busy(Hops::Auto, &[exit(100.0), exit(10.0), exit(10.0)], 0);
    world.delivered.clear();
    for site in 0..90 {
        world.fetch(&format!("{site}.example"), MB);
    }
    let megabytes: Vec<_> = world.delivered.values().map(|bytes| bytes / MB).collect();
    assert!(megabytes.len() == 3 && megabytes[0] < 42, "{megabytes:?}");
}

#[test]
fn long_downloads_still_find_the_fastest_path() {
    for seed in 0..5 {
        let mut world = busy(Hops::Auto, &[exit(100.0), exit(10.0), exit(10.0)], seed);
        for site in 0..3 {
            world.fetch(&format!("{site}.example"), 50 * MB);
        }
        for _ in 0..3 {
            for site in 0..3 {
                world.fetch(&format!("{site}.example"), 50 * MB);
                assert_eq!(world.last_exit(), 0, "seed {seed}");
            }
        }
    }
}

#[test]
fn a_busy_client_leaves_a_relay_that_it_is_no_longer_dealt_and_goes_back_if_nothing_else_works() {
    let unknown = Relay { is_known: false, ..exit(20.0) };
    let mut world = busy(Hops::Auto, &[exit(20.0), exit(20.0), exit(20.0), unknown], 0);
    world.relays[0].is_displaced = true;
    world.relays[3].is_known = true;
    world.delivered.clear();
    for site in 0..30 {
        world.fetch(&format!("{site}.example"), 2 * MB);
    }
    assert_eq!(Vec::from_iter(world.delivered.keys().copied()), [1, 2, 3]);

    world.is_ledger_up = false;
    for relay in &mut world.relays[1..] {
        relay.state = State::Down;
    }
    assert!(world.fetch("last.example", MB) < 5 * SECOND);
}

#[test]
fn a_client_pays_no_relay_of_a_spent_purse_unless_nothing_else_works() {
    for seed in 0..8 {
        let mut world = World::new(Hops::Auto, &[exit(20.0); 6], seed);
        world.relays[..4].iter_mut().for_each(|relay| relay.is_foreign = true);
        for site in 0..30 {
            world.fetch(&format!("{site}.example"), 5 * MB);
        }
        assert!((0..4).all(|relay| !world.is_prepaid(relay)), "seed {seed}");

        world.relays[4..].iter_mut().for_each(|relay| relay.state = State::Down);
        assert!(world.fetch("last.example", MB) < 30 * SECOND);
    }
}

#[test]
fn a_client_moves_off_a_spent_purses_relays_as_their_channels_run_out() {
    let unknown = Relay { is_known: false, ..exit(20.0) };
    let mut world =
        busy(Hops::Auto, &[exit(20.0), exit(20.0), exit(20.0), unknown, unknown, unknown], 0);
    world.relays[..3].iter_mut().for_each(|relay| relay.is_foreign = true);
    world.relays[3..].iter_mut().for_each(|relay| relay.is_known = true);
    let opened = world.channels.len();
    for site in 0..26 {
        world.run(HOUR);
        world.fetch(&format!("{site}.example"), 2 * MB);
    }
    let foreign = Vec::from_iter((0..3).map(world::id));
    assert!(world.channels[opened..].iter().all(|channel| !foreign.contains(&channel.relay)));
    assert!(world.last_exit() >= 3);
}

#[test]
fn a_client_whose_own_relays_are_all_down_pays_a_spent_purses_again() {
    for hops in [Hops::One, Hops::Auto, Hops::Two] {
        let unknown = Relay { is_known: false, ..exit(20.0) };
        let known = exit(20.0);
        let mut world = busy(hops, &[known, known, known, known, unknown, unknown], 0);
        world.relays[..4].iter_mut().for_each(|relay| relay.is_foreign = true);
        world.relays[4..].fill(Relay { state: State::Down, ..known });
        for site in 0..26 {
            world.run(HOUR);
            assert!(world.fetch(&format!("{site}.example"), MB) < 30 * SECOND, "{hops:?}");
        }
    }
}

#[test]
fn a_light_user_pays_no_fee_to_leave_relays_that_it_is_no_longer_dealt() {
    let mut world = World::new(Hops::Auto, &[exit(20.0); 8], 0);
    world.fetch("chat.example", 20_000);
    world.run(60 * SECOND);
    for relay in 0..8 {
        world.relays[relay].is_displaced = world.is_prepaid(relay);
    }
    world.fetch("chat.example", 20_000);
    world.run(HOUR);
    assert_eq!(world.channels.len(), 2);
}

#[test]
fn a_slow_relay_is_replaced_at_most_once_an_epoch() {
    let mut relays = [exit(3.0); 12];
    relays[0] = exit(20.0);
    relays[3..].iter_mut().for_each(|relay| relay.is_known = false);
    let mut world = busy(Hops::Auto, &relays, 0);
    world.relays.iter_mut().for_each(|relay| relay.is_known = true);
    let began = world.now;
    for site in 0.. {
        world.download(&format!("a{site}.example"), 10 * MB);
        world.download(&format!("b{site}.example"), 10 * MB);
        world.finish(HOUR).unwrap();
        if world.now > began + HOUR / 2 {
            break;
        }
    }
    assert!((4..=7).contains(&world.channels.len()), "{} channels", world.channels.len());
}

/// Fees in MB a day over a week, for 20 MB a day. Each relay has this chance of leaving in an hour.
fn light_users_fees(hops: Hops, exit_share: f64, churn: f64, restarts: bool, seed: u64) -> f64 {
    let mut random = StdRng::seed_from_u64(seed);
    let new_relay =
        |random: &mut StdRng| Relay { is_exit: random.random_bool(exit_share), ..exit(20.0) };
    let mut relays = vec![exit(20.0); 2];
    relays.extend((0..4).map(|_| new_relay(&mut random)));
    let mut world = World::new(hops, &relays, seed);
    for hour in 0..7 * 24 {
        for number in 0..world.relays.len() {
            let relay = world.relays[number];
            if relay.is_known && random.random_bool(churn) {
                // The pass shows another of the same kind in its place.
                world.relays[number] = Relay { state: State::Down, is_known: false, ..relay };
                world.relays.push(relay);
            }
        }
        if restarts {
            world.restart();
        }
        if hour % 24 < 16 {
            world.fetch("news.example", 5 * MB / 4);
        }
        world.run(HOUR);
    }
    // The first pass costs as much as a channel.
    (world.channels.len() + 1) as f64 * 1.048_576 / 7.0
}

#[test]
fn a_light_user_pays_at_most_three_megabytes_a_day_in_fees() {
    for (hops, exit_share, restarts) in
        [(Hops::Auto, 1.0, false), (Hops::Auto, 0.3, true), (Hops::Two, 0.5, false)]
    {
        for seed in 0..4 {
            let fees = light_users_fees(hops, exit_share, 0.0, restarts, seed);
            assert!(fees <= 3.0, "{fees} with {hops:?}, seed {seed}");
        }
    }
}

/// Even one path then loses 12 relays in a mean week, so an unlucky week cannot be bounded.
#[test]
fn the_mean_light_user_pays_no_more_when_a_twentieth_of_relays_leave_each_hour() {
    let fees: Vec<_> =
        (0..20).map(|seed| light_users_fees(Hops::Auto, 0.3, 0.05, false, seed)).collect();
    assert!(fees.iter().sum::<f64>() / 20.0 <= 3.0, "{fees:?}");
}

#[test]
fn an_unused_client_keeps_one_path() {
    let mut world = World::new(Hops::Auto, &[exit(20.0); 4], 0);
    world.run(7 * 24 * HOUR);
    assert_eq!(world.good_paths(), 1);
    assert!(world.channels.len() <= 10, "{} channels", world.channels.len());
}

#[test]
fn a_cheat_is_not_forgiven_for_moving_or_for_being_the_only_relay() {
    let mut world = World::new(Hops::Auto, &[exit(20.0)], 0);
    world.download("video.example", 100 * MB);
    world.run(5 * SECOND);
    world.catch_cheating();
    world.dials.clear();
    world.run(SECOND);
    world.relays[0].port = 8443;
    assert_eq!((world.finish(HOUR), world.dials.len()), (None, 0));
}

#[test]
fn a_short_outage_costs_no_fee() {
    for state in [State::Down, State::Blocked] {
        let mut world = busy(Hops::Auto, &[exit(20.0); 8], 0);
        let relay = world.last_exit();
        world.relays[relay].state = state;
        world.run(2 * SECOND);
        world.relays[relay].state = State::Up;
        world.run(60 * SECOND);
        assert_eq!((world.good_paths(), world.channels.len()), (3, 3), "{state:?}");
    }
}

#[test]
fn a_download_outlives_its_first_hop_and_the_clients_address() {
    let one_exit = [exit(20.0), volunteer(20.0), volunteer(20.0)];
    for (hops, relays, fate, most_seconds) in [
        (Hops::Two, one_exit, Some(State::Down), 1.0),
        (Hops::Two, one_exit, Some(State::Blocked), 3.0),
        (Hops::Auto, [exit(20.0); 3], Some(State::Blocked), 4.0),
        (Hops::Two, one_exit, None, 3.0),
        (Hops::One, [exit(20.0); 3], None, 3.0),
    ] {
        let mut world = busy(hops, &relays, 0);
        world.is_ledger_up = false;
        world.routes.clear();
        world.download("video.example", 10 * MB);
        world.run(SECOND);
        let first = world.route()[0];
        match fate {
            Some(state) => world.relays[first].state = state,
            None => world.change_address(),
        }
        let stall = world.finish(HOUR).unwrap().as_secs_f64() - 3.0;
        assert!(stall <= most_seconds && world.routes.len() == 1, "{hops:?}, {fate:?}: {stall} s");
    }
}

/// Kills a long download's first hop while the ledger is away, and returns whether the download ends.
fn outlives_its_first_hop_without_the_ledger(world: &mut World) -> bool {
    world.download("video.example", 40 * MB);
    world.run(14 * SECOND);
    world.is_ledger_up = false;
    let first_hop = world.route()[0];
    world.relays[first_hop].state = State::Down;
    world.finish(4 * SECOND).is_some()
}

#[test]
fn a_relay_that_has_stopped_being_an_exit_is_not_taken_for_a_spare_first_hop() {
    for seed in 0..5 {
        let mut world = World::new(Hops::Two, &[volunteer(20.0), exit(20.0), exit(20.0)], seed);
        world.download("first.example", 100 * MB);
        world.run(5 * SECOND);
        let [_, former_exit] = world.route()[..] else { panic!("{:?}", world.dials) };
        world.relays[former_exit].is_exit = false;
        world.finish(HOUR).unwrap();
        assert!(outlives_its_first_hop_without_the_ledger(&mut world), "{:?}", world.dials);
    }
}

#[test]
fn a_long_download_has_a_spare_first_hop_though_the_fee_allowance_is_spent() {
    let mut world = World::new(Hops::Two, &[exit(20.0), volunteer(20.0), volunteer(20.0)], 0);
    (0..5).for_each(|_| world.prepay(0));
    world.fetch("news.example", 2 * MB);
    world.run(60 * SECOND);
    assert_eq!(world.channels.len(), 6, "a page is not worth it");
    assert!(outlives_its_first_hop_without_the_ledger(&mut world), "{:?}", world.dials);
}

#[test]
fn a_connection_that_keeps_going_silent_is_redialled_less_and_less_often() {
    let mut world = busy(Hops::One, &[exit(20.0)], 0);
    world.download("video.example", 100 * MB);
    world.dials.clear();
    for _ in 0..300 {
        world.change_address();
        world.run(SECOND / 10);
    }
    assert!((3..=8).contains(&world.dials.len()), "{} dials in 30 s", world.dials.len());
}

#[test]
fn a_download_whose_exit_cannot_be_reached_by_any_way_is_ended_so_that_it_can_begin_again() {
    let mut world = busy(Hops::One, &[exit(20.0); 3], 0);
    world.download("video.example", 10 * MB);
    world.run(SECOND);
    let relay = world.last_exit();
    world.relays[relay].state = State::Blocked;
    assert!(world.finish(16 * SECOND).is_some());
    assert!(world.closings.contains(&(relay, Closing::Silent)) && world.is_prepaid(relay));
}

#[test]
fn a_download_on_a_link_that_has_been_lossy_outlasts_a_redial_that_times_out() {
    let mut world = busy(Hops::One, &[exit(20.0); 3], 0);
    world.routes.clear();
    world.download("video.example", 100 * MB);
    world.run(SECOND);
    let relay = world.last_exit();
    for seconds in [3, 20] {
        world.relays[relay].state = State::Blocked;
        world.run(seconds * SECOND);
        world.relays[relay].state = State::Up;
        world.run(5 * SECOND);
    }
    assert!(world.finish(HOUR).is_some() && world.routes.len() == 1, "{:?}", world.closings);
}

#[test]
fn a_download_outlasts_a_redial_that_times_out_while_the_client_changes_networks() {
    let mut world = busy(Hops::One, &[exit(20.0); 3], 0);
    world.routes.clear();
    world.download("video.example", 100 * MB);
    world.run(SECOND);
    let relay = world.last_exit();
    world.relays[relay].state = State::Blocked;
    world.change_address();
    world.run(15 * SECOND);
    world.relays[relay].state = State::Up;
    assert!(world.finish(HOUR).is_some() && world.routes.len() == 1, "{:?}", world.closings);
}

#[test]
fn a_download_outlives_the_blocking_of_an_exit_that_is_also_a_first_hop() {
    let mut world = busy(Hops::Auto, &[exit(20.0); 3], 0);
    world.routes.clear();
    for (site, size) in [8 * MB, 100 * MB, 100 * MB].into_iter().enumerate() {
        world.download(&format!("{site}.example"), size);
    }
    world.run(SECOND);
    let blocked = world.route()[0];
    world.relays[blocked].state = State::Blocked;
    world.run(5 * SECOND);
    let first_hop = world.route()[0];
    assert_ne!(first_hop, blocked);
    // The short download ends, and leaves its exit idle behind the first hop.
    world.run(10 * SECOND);
    world.relays[first_hop].state = State::Blocked;
    assert!(world.finish(HOUR).is_some() && world.routes.len() == 3, "{:?}", world.closings);
}

#[test]
fn a_redial_that_dies_in_its_handshake_does_not_keep_another_from_starting() {
    let mut world = busy(Hops::One, &[exit(20.0)], 0);
    world.download("video.example", 5 * MB);
    world.run(SECOND);
    world.relays[0].state = State::Blocked;
    world.change_address();
    world.run(5 * SECOND);
    world.cut_handshakes();
    world.relays[0].state = State::Up;
    assert!(world.finish(12 * SECOND).is_some(), "{:?}", world.dials);
}

#[test]
fn a_redial_that_dies_behind_a_first_hop_does_not_keep_another_from_starting() {
    let mut world = busy(Hops::Two, &[volunteer(20.0), exit(20.0)], 0);
    world.download("video.example", 5 * MB);
    world.run(SECOND);
    world.relays[0].reaches_relays = false;
    world.run(5 * SECOND);
    world.cut_forwarded_connections();
    world.relays[0].reaches_relays = true;
    assert!(world.finish(12 * SECOND).is_some(), "{:?}", world.dials);
}

#[test]
fn a_download_leaves_a_first_hop_that_crawls_for_another() {
    let mut world = busy(Hops::Two, &[exit(20.0), volunteer(20.0), volunteer(20.0)], 0);
    world.routes.clear();
    world.download("video.example", 10 * MB);
    world.run(SECOND);
    let first = world.route()[0];
    world.relays[first].mbps = 0.05;
    assert!(world.finish(30 * SECOND).is_some() && world.routes.len() == 1);
}

#[test]
fn an_exit_is_redialled_through_an_overloaded_first_hop_only_after_a_long_silence() {
    let mut world = busy(Hops::Two, &[exit(20.0), volunteer(20.0)], 0);
    world.download("video.example", 100 * MB);
    world.run(SECOND);
    world.relays[1].is_overloaded = true;
    world.dials.clear();
    world.cut_forwarded_connections();
    world.run(8 * SECOND);
    assert_eq!(world.dials, []);
    world.run(5 * SECOND);
    assert_eq!(world.dials, [(0, false)]);
    assert_eq!(world.route(), [1, 0]);
}

#[test]
fn an_exit_is_moved_off_a_first_hop_that_is_stopping() {
    let mut world = busy(Hops::Two, &[exit(20.0), volunteer(20.0), volunteer(20.0)], 0);
    world.download("video.example", 100 * MB);
    world.run(SECOND);
    let first = world.route()[0];
    world.relays[first].is_draining = true;
    world.run(3 * SECOND);
    assert_ne!(world.route()[0], first);
}

#[test]
fn a_draining_relay_that_still_serves_is_kept_by_a_user_who_has_no_other() {
    let mut world = busy(Hops::One, &[exit(2.0)], 0);
    world.relays[0].is_draining = true;
    for _ in 0..10 {
        world.download("news.example", MB / 10);
        world.run(20 * SECOND);
    }
    assert!(world.closings.is_empty(), "{:?}", world.closings);
    assert!(world.routes.len() >= 10);
}

#[test]
fn a_session_with_no_connection_is_kept_while_its_exit_passes_an_upload_on() {
    let mut world = busy(Hops::One, &[exit(20.0); 4], 0);
    world.download("video.example", MB);
    world.run(10 * SECOND);
    let used = world.routes.last().unwrap().1;
    let is_closed = |world: &World| world.closings.iter().any(|(relay, _)| *relay == used);
    world.closings.clear();
    world.relays[used].is_draining = true;
    for left in (1..=4).rev() {
        world.relays[used].backlog = left * MB;
        world.run(60 * SECOND);
        assert!(!is_closed(&world), "it was closed with {left} MB to pass on");
    }
    world.run(crate::Liveness::LONGEST_UPLOAD_PAUSE - 80 * SECOND);
    assert!(!is_closed(&world), "it was closed while its site may only have paused");
    world.download("news.example", MB);
    world.run(30 * SECOND);
    assert!(is_closed(&world), "the backlog of a stream that was reset keeps it for ever");
}

#[test]
fn the_end_of_an_upload_outlives_its_first_hop() {
    outlives_its_first_hop(|exit| exit.backlog = MB);
}

#[test]
fn a_close_with_no_bytes_before_it_outlives_its_first_hop() {
    outlives_its_first_hop(|exit| exit.has_unconfirmed_end = true);
}

fn outlives_its_first_hop(leave_unsent: fn(&mut world::Relay)) {
    for fate in [State::Down, State::Blocked] {
        let relays = [exit(20.0), exit(20.0), volunteer(20.0), volunteer(20.0)];
        let mut world = busy(Hops::Two, &relays, 0);
        world.download("video.example", 2 * MB);
        world.run(SECOND / 2);
        let [first, exit] = world.route()[..] else { panic!("{:?}", world.dials) };
        leave_unsent(&mut world.relays[exit]);
        world.finish(HOUR).unwrap();
        world.closings.clear();
        world.relays[first].state = fate;
        world.run(60 * SECOND);
        let is_closed = world.closings.iter().any(|(relay, _)| *relay == exit);
        assert!(!is_closed && !world.failed.contains(&exit), "{fate:?}: {:?}", world.closings);
    }
}

#[test]
fn a_first_hop_with_a_backlog_is_not_moved_behind_another() {
    let mut world = busy(Hops::Two, &[exit(20.0); 6], 0);
    world.download("video.example", 100 * MB);
    world.run(SECOND);
    let first = world.route()[0];
    world.relays[first].backlog = MB;
    world.relays[first].state = State::Blocked;
    world.run(60 * SECOND);
    assert!(!world.dials.contains(&(first, false)), "{:?}", world.dials);
}

#[test]
fn a_client_whose_relays_are_all_blocked_dials_sparingly() {
    for (is_waiting, most) in [(false, 130), (true, 300)] {
        let mut world = busy(Hops::Auto, &[exit(20.0); 8], 0);
        world.relays.iter_mut().for_each(|relay| relay.state = State::Blocked);
        world.dials.clear();
        if is_waiting {
            world.download("news.example", MB);
        }
        world.run(600 * SECOND);
        assert!(world.dials.len() < most, "{} dials in ten minutes", world.dials.len());
        assert_eq!(world.channels.len(), 3);
    }
}

#[test]
fn with_two_hops_no_exit_is_ever_dialled() {
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut relays = [exit(20.0); 8];
        relays[..seed as usize % 4].fill(volunteer(20.0));
        let mut world = busy(Hops::Two, &relays, seed);
        for site in 0..10 {
            let relay = random.random_range(0..relays.len());
            world.relays[relay].state = State::Down;
            world.fetch(&format!("{site}.example"), MB);
            world.relays[relay].state = State::Up;
            if site % 3 == 0 {
                world.restart();
            }
        }
        assert_eq!(world.exposed_downloads, 0, "seed {seed}: {:?}", world.dials);
    }
}

#[test]
fn with_two_hops_a_client_whose_first_hops_are_all_blocked_dials_only_an_exit_that_is_not_prepaid()
{
    let mut world = busy(Hops::Two, &[volunteer(20.0), exit(20.0)], 0);
    world.relays.push(exit(20.0));
    world.prepay(2);
    world.relays[0].state = State::Blocked;
    world.download("news.example", MB);
    assert_eq!(world.finish(600 * SECOND), None);
    assert_eq!(world.exposed, [0].into());

    world.relays.push(exit(20.0));
    assert!(world.finish(60 * SECOND).is_some(), "{:?}", world.dials);
    assert_eq!(world.exposed, [0, 3].into());
    assert_eq!(world.exposed_downloads, 0);
    assert!(world.channels.iter().all(|channel| channel.is_usable));
}

#[test]
fn with_two_hops_a_client_whose_first_hops_stay_blocked_is_served_within_an_hour() {
    let mut world = busy(Hops::Two, &[volunteer(20.0), exit(20.0)], 0);
    world.relays.push(exit(20.0));
    world.prepay(2);
    world.relays[0].state = State::Blocked;
    world.download("news.example", MB);
    assert!(world.finish(HOUR).is_some(), "she is still locked out");
    assert_eq!(world.exposed_downloads, 0);
    for first_hop in world.exposed.iter().filter(|&&relay| relay != 0) {
        let oldest = world.channels.iter().find(|channel| channel.relay == world::id(*first_hop));
        assert!(!oldest.unwrap().is_usable, "it must not be shown the channel it had as an exit");
    }
}

/// No fix is possible: see `journal/bugs/bug-n26-locked-out-beside-prepaid-exits.md`.
#[test]
#[should_panic(expected = "she has no path beside two prepaid exits")]
fn with_two_hops_a_client_who_reaches_only_her_prepaid_exits_is_served_within_minutes() {
    let mut world = busy(Hops::Two, &[volunteer(20.0), exit(20.0)], 0);
    world.relays.push(exit(20.0));
    world.prepay(2);
    world.relays[0].state = State::Blocked;
    world.download("news.example", MB);
    assert!(world.finish(120 * SECOND).is_some(), "she has no path beside two prepaid exits");
}

/// A client with one first hop and three prepaid exits, all of which have just gone silent.
fn offline_with_prepaid_exits() -> World {
    let mut world = busy(Hops::Two, &[volunteer(20.0), exit(20.0)], 0);
    for relay in 2..4 {
        world.relays.push(exit(20.0));
        world.prepay(relay);
    }
    world.relays.iter_mut().for_each(|relay| relay.state = State::Blocked);
    world
}

#[test]
fn with_two_hops_prepaid_exits_are_given_up_half_an_hour_apart_and_never_the_last() {
    let mut world = offline_with_prepaid_exits();
    world.is_ledger_up = false;
    world.download("news.example", MB);
    for (minutes, kept) in [(29, 3), (29, 2), (120, 1)] {
        world.run(minutes * 60 * SECOND);
        assert_eq!((1..4).filter(|&exit| world.is_prepaid(exit)).count(), kept);
    }
    world.relays[0].state = State::Up;
    assert!(world.finish(30 * SECOND).is_some() && world.exposed_downloads == 0);
}

#[test]
fn with_two_hops_a_user_who_comes_back_after_hours_offline_keeps_her_prepaid_exits() {
    let mut world = offline_with_prepaid_exits();
    world.run(2 * HOUR);
    world.download("news.example", MB);
    world.run(3 * SECOND);
    world.relays.iter_mut().for_each(|relay| relay.state = State::Up);
    assert!(world.finish(30 * SECOND).is_some());
    assert_eq!(world.exposed, [0].into());
}

#[test]
fn with_two_hops_the_only_exit_carries_nothing_once_it_has_been_dialled() {
    let mut world = busy(Hops::Two, &[exit(20.0); 2], 0);
    let exit = world.last_exit();
    world.relays[exit].is_exit = false;
    world.download("news.example", MB);
    world.finish(60 * SECOND);
    assert_eq!(world.exposed_downloads, 0, "her exit has seen her address");
    world.relays.push(world::exit(20.0));
    assert!(world.finish(30 * SECOND).is_some() && world.last_exit() == 2, "{:?}", world.dials);
}

#[test]
fn with_two_hops_a_relay_behind_the_only_exit_is_not_dialled() {
    let behind = Relay { rendezvous: Some(0), ..volunteer(20.0) };
    let mut world = World::new(Hops::Two, &[exit(20.0), behind], 0);
    world.download("news.example", MB);
    assert_eq!((world.finish(HOUR), world.exposed.len()), (None, 0));
    world.relays.push(volunteer(20.0));
    assert!(world.finish(30 * SECOND).is_some(), "{:?}", world.dials);
    assert_eq!(world.exposed, [2].into());
}

#[test]
fn with_two_hops_a_first_hop_that_moves_behind_the_exit_is_not_dialled_again() {
    let mut world = busy(Hops::Two, &[exit(20.0), volunteer(20.0), volunteer(20.0)], 0);
    world.download("video.example", 10 * MB);
    world.run(SECOND);
    let first = world.route()[0];
    world.relays[first].rendezvous = Some(0);
    world.change_address();
    assert!(world.finish(60 * SECOND).is_some(), "{:?}", world.dials);
    assert!(!world.exposed.contains(&0) && world.is_prepaid(0), "{:?}", world.dials);
}

#[test]
fn with_two_hops_a_newcomer_whose_only_first_hop_cannot_reach_the_ledger_dials_another() {
    let cut_off = Relay { reaches_ledger: false, ..volunteer(20.0) };
    let mut world = World::new(Hops::Two, &[cut_off, exit(20.0), exit(20.0)], 0);
    world.run(SECOND);
    assert!(world.fetch("news.example", MB) < 55 * SECOND);
    assert_eq!(world.exposed_downloads, 0);
}

#[test]
fn with_two_hops_an_exit_that_waits_for_its_first_channel_may_be_dialled_to_reach_the_ledger() {
    let relays = [volunteer(20.0), volunteer(20.0), exit(20.0), exit(20.0)];
    let mut world = World::new(Hops::Two, &relays, 0);
    world.run(2 * SECOND);
    assert_eq!(
        world.dials.iter().filter(|(_, is_direct)| !is_direct).count(),
        2,
        "{:?}",
        world.dials
    );
    assert_eq!(world.channels.len(), 2);
    world.relays[..2].iter_mut().for_each(|first_hop| first_hop.reaches_ledger = false);
    world.download("news.example", MB);
    assert!(world.finish(40 * SECOND).is_some(), "{:?}", world.dials);
    assert_eq!(world.exposed_downloads, 0);
}

#[test]
fn with_two_hops_a_first_hop_that_refuses_every_exit_gives_way_to_another() {
    let dead_end = Relay { refuses_relays: true, ..volunteer(20.0) };
    for (seed, exits) in (0..20).zip([1, 2].into_iter().cycle()) {
        let relays = [dead_end, volunteer(20.0), exit(20.0), exit(20.0)];
        let mut world = World::new(Hops::Two, &relays[..2 + exits], seed);
        world.download("news.example", MB);
        assert!(world.finish(55 * SECOND).is_some(), "seed {seed}: {:?}", world.dials);
        assert!(world.exposed.iter().all(|&relay| relay < 2), "seed {seed}");
    }
}

#[test]
fn with_two_hops_a_first_hop_that_refuses_every_exit_gives_way_to_one_that_is_slow_to_answer() {
    let dead_end = Relay { refuses_relays: true, ..volunteer(20.0) };
    let slow = Relay { dial_delay: 3 * SECOND, ..volunteer(20.0) };
    for (seed, is_awaited) in (0..40).zip([false, true].into_iter().cycle()) {
        let mut world = World::new(Hops::Two, &[dead_end, slow, exit(20.0)], seed);
        if is_awaited {
            world.download("news.example", MB);
        }
        world.run(30 * SECOND);
        assert_eq!(world.good_paths(), 1, "seed {seed}: {:?}", world.dials);
        assert!(!world.exposed.contains(&2), "seed {seed}");
    }
}

#[test]
fn with_two_hops_many_first_hops_that_refuse_the_exit_are_soon_passed_over() {
    let mut relays = vec![Relay { refuses_relays: true, ..volunteer(20.0) }; 6];
    relays.extend([volunteer(20.0), exit(20.0)]);
    for seed in 0..20 {
        let mut world = World::new(Hops::Two, &relays, seed);
        world.download("news.example", MB);
        assert!(world.finish(60 * SECOND).is_some(), "seed {seed}: no path in a minute");
    }
}

#[test]
fn with_two_hops_first_hops_that_answer_and_lead_nowhere_give_way_within_a_minute() {
    for seed in 0..20 {
        let mut world = busy(Hops::Two, &[volunteer(20.0), volunteer(20.0), exit(20.0)], seed);
        for first_hop in &mut world.relays[..2] {
            *first_hop = Relay { reaches_ledger: false, reaches_relays: false, ..*first_hop };
        }
        world.relays.push([volunteer(20.0), exit(20.0)][seed as usize % 2]);
        world.download("news.example", MB);
        assert!(world.finish(60 * SECOND).is_some(), "seed {seed}: no path in a minute");
    }
}

#[test]
fn with_two_hops_a_first_hop_that_reaches_no_exit_costs_no_prepaid_one() {
    for reaches_ledger in [false, true] {
        let mut world = busy(Hops::Two, &[volunteer(20.0), exit(20.0)], 0);
        world.relays.push(exit(20.0));
        world.prepay(2);
        world.relays[0] = Relay { reaches_ledger, reaches_relays: false, ..world.relays[0] };
        world.download("news.example", MB);
        assert_eq!(world.finish(55 * SECOND), None, "{:?}", world.dials);
        assert!(world.is_prepaid(1) && world.is_prepaid(2));
        world.relays[0].reaches_relays = true;
        assert!(world.finish(30 * SECOND).is_some(), "{:?}", world.dials);
        assert_eq!(world.exposed, [0].into());
    }
}

#[test]
fn with_two_hops_first_hops_that_were_dialled_to_reach_the_ledger_do_not_stand_in_for_an_exit() {
    for seed in 0..20 {
        let mut world = World::new(Hops::Two, &[exit(20.0); 6], seed);
        world.prepay(0);
        world.mark_dialled(&[0]);
        world.relays.iter_mut().for_each(|relay| relay.reaches_ledger = false);
        world.download("news.example", MB);
        world.run(120 * SECOND);
        let exits: Vec<_> = (0..6).filter(|&relay| !world.is_dialled(relay)).collect();
        for state in [State::Down, State::Up] {
            exits.iter().for_each(|&exit| world.relays[exit].state = state);
            world.run(SECOND);
        }
        world.relays.iter_mut().for_each(|relay| relay.reaches_ledger = true);
        assert!(world.finish(40 * SECOND).is_some(), "seed {seed}: {:?}", world.dials);
    }
}

#[test]
fn with_two_hops_an_exit_whose_dial_went_unanswered_counts_as_dialled() {
    let mut world = busy(Hops::Two, &[volunteer(20.0), exit(20.0)], 0);
    world.relays.push(Relay { state: State::Blocked, ..exit(20.0) });
    world.relays[0].state = State::Blocked;
    world.download("news.example", MB);
    world.run(60 * SECOND);
    assert!(world.exposed.contains(&2) && world.is_dialled(2));
}

#[test]
fn a_waiting_user_does_not_wait_out_the_grace_of_an_overloaded_first_hop() {
    let relays = [volunteer(20.0), exit(20.0)].map(|relay| Relay { is_overloaded: true, ..relay });
    let mut world = busy(Hops::Two, &relays, 0);
    world.relays.push(volunteer(20.0));
    world.prepay(2);
    world.relays[0].state = State::Blocked;
    let took = world.fetch("news.example", 1000);
    assert!(took < 4 * SECOND, "{took:?}");
}

#[test]
fn without_the_ledger_an_idle_exit_is_moved_off_a_first_hop_that_is_spent() {
    let mut world = busy(Hops::Two, &[volunteer(20.0), volunteer(20.0), exit(20.0)], 0);
    assert!(world.is_prepaid(0) && world.is_prepaid(1));
    world.is_ledger_up = false;
    world.spend_first_hop();
    assert!(world.fetch("news.example", 1000) < 5 * SECOND);
}

/// Whether the prepaid relays that are up could make a path.
fn has_prepaid_route(world: &World, hops: Hops) -> bool {
    let prepaid: Vec<_> =
        (0..world.relays.len()).filter(|relay| world.is_prepaid(*relay)).collect();
    let is_entry = |relay: usize| world.relays[relay].state == State::Up;
    prepaid.iter().any(|&exit| {
        let Relay { is_exit, state, .. } = world.relays[exit];
        let has_first_hop = prepaid.iter().any(|&first| {
            // With two hops, an exit that has not been dialled is worth more as an exit.
            let is_spared =
                hops == Hops::Two && world.relays[first].is_exit && !world.is_dialled(first);
            first != exit && is_entry(first) && !is_spared
        });
        let is_direct = hops != Hops::Two && is_entry(exit);
        let is_behind = hops != Hops::One && has_first_hop && !world.is_dialled(exit);
        is_exit && state != State::Down && (is_direct || is_behind)
    })
}

#[test]
fn promise_5_without_the_ledger_any_prepaid_route_carries_within_seconds() {
    let mut waits = Vec::new();
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let hops = [Hops::Auto, Hops::Auto, Hops::One, Hops::Two][seed as usize % 4];
        let mut relays = vec![exit(20.0); random.random_range(2..6)];
        relays.extend((0..random.random_range(0..4)).map(|_| volunteer(20.0)));
        let mut world = busy(hops, &relays, seed);
        world.is_ledger_up = false;
        for round in 0..8 {
            for relay in &mut world.relays {
                let states = [State::Up, State::Up, State::Blocked, State::Down];
                relay.state = states[random.random_range(0..states.len())];
            }
            if random.random_bool(0.2) {
                world.restart();
            }
            world.download(&format!("{round}.example"), 1000);
            let had_route = has_prepaid_route(&world, hops);
            match world.finish(60 * SECOND) {
                Some(took) => waits.extend(had_route.then_some((took, seed, round))),
                None => assert!(
                    !has_prepaid_route(&world, hops),
                    "seed {seed}, round {round}: {:?}",
                    world.dials
                ),
            }
            world.run(random.random_range(0..30) * SECOND);
        }
    }
    waits.sort();
    let [median, slow, slowest] =
        [waits.len() / 2, waits.len() * 95 / 100, waits.len() - 1].map(|at| waits[at]);
    assert!(
        waits.len() > 1000 && median.0 < SECOND && slowest.0 < 12 * SECOND,
        "{median:?} {slow:?} {slowest:?}"
    );
}

#[test]
fn connections_beyond_the_streams_of_the_open_paths_get_another_path() {
    let mut world = World::new(Hops::Auto, &[exit(20.0); 8], 0);
    world.run(20 * SECOND);
    assert_eq!(world.good_paths(), 2);
    (0..600).for_each(|_| world.download("crowded.example", 100 * MB));
    world.run(5 * SECOND);
    for relay in 0..8 {
        let placed = world.routes.iter().filter(|route| route.1 == relay).count();
        let streams = crate::wire::MAX_STREAMS as usize;
        assert!(placed <= streams, "{placed} connections wait for one session's streams");
    }
    assert_eq!(world.routes.len(), 600);
}

#[test]
fn connections_that_no_path_has_streams_for_take_those_that_fall_free() {
    let mut world = World::new(Hops::Auto, &[exit(20.0)], 0);
    world.run(20 * SECOND);
    (0..600).for_each(|_| world.download("crowded.example", 10_000));
    assert!(world.finish(10 * SECOND).is_some());
}

#[test]
fn bursts_of_connections_buy_only_the_paths_that_they_fill() {
    let mut world = World::new(Hops::Auto, &[exit(20.0); 30], 0);
    for _ in 0..3 {
        world.run(60 * SECOND);
        (0..5 * 240).for_each(|_| world.download("crowded.example", MB / 10));
        assert!(world.finish(60 * SECOND).is_some());
    }
    assert_eq!(world.channels.len(), 5);
}

#[test]
fn full_paths_are_no_reason_to_give_exits_up_while_the_ledger_is_away() {
    let exposed = |connections| {
        let mut world = World::new(Hops::Two, &[volunteer(20.0), exit(20.0)], 0);
        world.run(20 * SECOND);
        world.relays.extend([exit(20.0); 5]);
        world.relays.iter_mut().for_each(|relay| relay.reaches_ledger = false);
        (0..connections).for_each(|_| world.download("crowded.example", 100 * MB));
        world.run(120 * SECOND);
        world.exposed.len()
    };
    assert_eq!(exposed(300), exposed(200));
}

#[test]
fn a_site_that_needs_no_speed_keeps_a_slow_exit_while_others_download() {
    let mut world = busy(Hops::One, &[exit(50.0); 4], 0);
    world.fetch("bank.example", 20);
    let home = world.last_exit();
    world.relays[home].mbps = 3.0;
    for other in 0..30 {
        world.fetch(&format!("{other}.example"), 4 * MB);
        world.run(20 * SECOND);
        world.fetch("bank.example", 20);
        assert_eq!(world.last_exit(), home, "the bank moved after {other} downloads");
    }
}

#[test]
fn a_site_whose_own_download_was_fast_keeps_an_exit_that_a_slow_site_has_made_look_slow() {
    let mut world = busy(Hops::One, &[exit(20.0); 3], 0);
    world.fetch("files.example", 10 * MB);
    let home = world.last_exit();
    let mut sites = (0..).map(|site| format!("{site}.example"));
    let radio = sites.find(|site| {
        world.fetch(site, 20);
        world.last_exit() == home || {
            world.fetch(site, 5 * MB);
            false
        }
    });
    world.relays[home].mbps = 0.5;
    world.fetch(&radio.unwrap(), 2 * MB);
    world.relays[home].mbps = 20.0;
    world.fetch("files.example", 20);
    assert_eq!(world.last_exit(), home);
}

/// Open: see `journal/bugs/bug-d13-sites-change-exit.md`.
#[test]
#[should_panic(expected = "a slow site left a good exit")]
fn a_site_that_is_slow_itself_keeps_its_exit() {
    let mut world = busy(Hops::One, &[exit(20.0); 3], 0);
    world.routes.clear();
    // Whichever exit it takes, the site sends 20 kB a second.
    world.relays.iter_mut().for_each(|relay| relay.mbps = 0.16);
    for _ in 0..5 {
        world.fetch("radio.example", MB);
    }
    world.routes.dedup();
    assert!(world.routes.len() <= 2, "it moved more than once in an epoch");
    assert!(world.routes.len() == 1, "a slow site left a good exit");
}

#[test]
fn a_site_keeps_an_exit_that_is_no_longer_dealt_until_it_has_downloaded_much() {
    let mut world = busy(Hops::One, &[exit(20.0); 4], 0);
    world.fetch("bank.example", 20);
    let home = world.last_exit();
    world.relays[home].is_displaced = true;
    for other in 0..10 {
        world.fetch(&format!("{other}.example"), 4 * MB);
        world.run(60 * SECOND);
        world.fetch("bank.example", 100_000);
        assert_eq!(world.last_exit(), home, "the bank moved after {other} downloads");
    }
    for _ in 0..6 {
        world.fetch("bank.example", 2 * MB);
    }
    assert_ne!(world.last_exit(), home);
}

#[test]
fn a_relay_that_fell_far_short_of_its_score_is_remembered_unless_every_relay_is_busy() {
    // The other relay's speed, the slow one's score, and whether it is remembered after two hours.
    for (other_mbps, score_mbps, is_remembered) in
        [(20.0, 20.0, true), (20.0, 1.5, false), (7.0, 20.0, false)]
    {
        let relays =
            [Relay { score_mbps, ..exit(1.5) }, Relay { score_mbps: 20.0, ..exit(other_mbps) }];
        let mut world = World::new(Hops::One, &relays, 0);
        world.run(10 * SECOND);
        (0..2).for_each(|site| world.download(&format!("{site}.example"), 3 * MB));
        world.finish(HOUR).unwrap();
        let is_timed =
            |world: &World| world.pool.history(world::id(0)).unwrap().delivery.speed().is_some();
        assert!(is_timed(&world));
        world.relays[0].state = State::Down;
        for (minutes, expected) in [(120, is_remembered), (300, false)] {
            for _ in 0..minutes / 20 {
                world.run(1200 * SECOND);
                world.fetch("busy.example", MB);
            }
            assert_eq!(is_timed(&world), expected, "{other_mbps} and {score_mbps} Mbps");
        }
    }
}
