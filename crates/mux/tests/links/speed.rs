//! How much of a link a UDP lane uses, and what it leaves to others.

use std::time::Duration;

use rand::RngExt;
use tollgate_mux::{Carrier, Role, Side};

use crate::wire::{Conditions, Cubic};
use crate::world::{CALL, ENDLESS, World};

const SEEDS: std::ops::Range<u64> = 0..6;
const UDP: [(Carrier, Role, usize); 1] = [(Carrier::Datagram, Role::Main, 0)];

/// The least share of the link that a download gets over 15 s, after 5 s.
fn least_share(link: Conditions) -> f64 {
    let share = |seed| {
        let mut world = World::on_udp(seed, link);
        world.open(0, 0, ENDLESS);
        world.run(5.0);
        world.mbps(Side::Client, 15.0)[0] / link.mbps
    };
    SEEDS.map(share).inspect(|share| println!("{share:.2} of {link:?}")).fold(1.0, f64::min)
}

fn crowd(seed: u64, link: Conditions, users: usize) -> World {
    let mut world = World::new(seed, &[link]);
    for _ in 0..users {
        let user = world.add_user(&UDP);
        world.open(user, 0, ENDLESS);
        let pause = 1.0 + world.rng.random_range(0.0..0.1) * seed.min(1) as f64;
        world.run(pause);
    }
    world
}

#[test]
fn random_loss_costs_little_more_than_the_packets_lost() {
    assert!(least_share(Conditions::new(20.0, 40, 0.0)) > 0.92);
    assert!(least_share(Conditions::new(20.0, 200, 0.01)) > 0.9);
    assert!(least_share(Conditions::new(10.0, 300, 0.05)) > 0.85);
}

#[test]
fn bursts_of_loss_are_not_taken_for_congestion() {
    assert!(least_share(Conditions { burst: 8.0, ..Conditions::new(10.0, 200, 0.03) }) > 0.8);
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    assert!(least_share(Conditions { jitter_ms: 15, ..Conditions::new(20.0, 40, 0.0) }) > 0.85);
    assert!(least_share(Conditions { jitter_ms: 60, ..Conditions::new(10.0, 100, 0.01) }) > 0.8);
}

#[test]
fn overtaken_and_repeated_packets_cost_little() {
    let link = Conditions { reordered: 0.1, duplicated: 0.02, ..Conditions::new(20.0, 60, 0.0) };
    assert!(least_share(link) > 0.88);
}

#[test]
fn a_host_that_is_often_paused_still_fills_most_of_its_link() {
    for seed in SEEDS {
        let mut world = World::on_udp(seed, Conditions::new(20.0, 40, 0.0));
        world.open(0, 0, ENDLESS);
        let mut total = 0.0;
        for turn in 0..400 {
            let pause = Duration::from_millis(world.rng.random_range(0..30));
            world.users[0].ends[turn % 2].paused_until = world.now + pause;
            total += world.mbps(Side::Client, 0.05)[0] / 400.0;
        }
        assert!(total > 15.0, "{total}");
    }
}

#[test]
fn an_upload_and_a_download_each_fill_their_direction() {
    for seed in SEEDS {
        let mut world = World::on_udp(seed, Conditions::new(20.0, 100, 0.01));
        world.links[0][0].conditions.mbps = 3.0;
        world.open(0, ENDLESS, 0);
        world.open(0, 0, ENDLESS);
        world.run(5.0);
        let (down, up) = (world.mbps(Side::Client, 15.0)[0], world.mbps(Side::Relay, 15.0)[0]);
        assert!(down > 16.0 && up > 2.0, "{down} down and {up} up");
    }
}

#[test]
fn a_policer_is_not_flooded() {
    for seed in SEEDS {
        let mut world =
            World::on_udp(seed, Conditions { is_policed: true, ..Conditions::new(5.0, 100, 0.0) });
        world.open(0, 0, ENDLESS);
        world.run(5.0);
        let before = world.links[0][1].offered_bytes;
        let got = world.mbps(Side::Client, 20.0)[0];
        let offered = (world.links[0][1].offered_bytes - before) as f64 * 8e-6 / 20.0;
        assert!(got > 4.0 && offered < 1.2 * got, "{got} of {offered}");
    }
}

#[test]
fn a_lane_and_a_cubic_download_both_keep_a_share_whichever_came_first() {
    for (seed, rtt_ms, is_rival_first) in
        [(0, 40, true), (1, 40, false), (2, 150, true), (3, 150, false)]
    {
        let mut world = World::on_udp(seed, Conditions::new(20.0, rtt_ms, 0.0));
        for is_rivals_turn in [is_rival_first, !is_rival_first] {
            if is_rivals_turn {
                world.rival = Some(Cubic::default());
            } else {
                world.open(0, 0, ENDLESS);
            }
            world.run(10.0);
        }
        let ours = world.mbps(Side::Client, 40.0)[0];
        println!("{ours:.1} at {rtt_ms} ms");
        assert!((4.0..16.0).contains(&ours), "{ours} at {rtt_ms} ms");
        // The queue goes when its cause does.
        world.rival = None;
        world.run(25.0);
        assert!(mean_queue(&mut world) < Duration::from_millis(35));
    }
}

fn mean_queue(world: &mut World) -> Duration {
    let mut total = Duration::ZERO;
    for _ in 0..500 {
        world.run(0.01);
        total += world.links[0][1].queue(world.now);
    }
    total / 500
}

#[test]
fn latecomers_get_their_share_and_the_queue_stays_short() {
    for seed in SEEDS {
        let mut world = crowd(seed, Conditions::new(20.0, 100, 0.0), 6);
        world.run(30.0);
        let rates = world.mbps(Side::Client, 20.0);
        println!("{rates:.1?}");
        assert!(rates.iter().all(|rate| *rate > 20.0 / 6.0 / 2.0), "{rates:.1?}");
        let queue = mean_queue(&mut world);
        assert!(queue < Duration::from_millis(50), "{queue:?}");
    }
}

#[test]
fn a_crowd_keeps_moving_when_its_link_collapses_and_recovers_with_it() {
    for seed in SEEDS {
        let mut world = crowd(seed, Conditions::new(30.0, 100, 0.0), 10);
        world.links[0][1].conditions.mbps = 0.4;
        world.run(20.0);
        let fallen: f64 = world.mbps(Side::Client, 20.0).iter().sum();
        world.links[0][1].conditions.mbps = 30.0;
        world.run(5.0);
        let mended: f64 = world.mbps(Side::Client, 2.0).iter().sum();
        let gap = (0..10).map(|user| world.download(user, 1).longest_gap).max().unwrap_or_default();
        println!("{fallen:.3} {mended:.1} {gap:?}");
        assert!(
            fallen > 0.85 * 0.4 && mended > 24.0 && gap < Duration::from_secs(3),
            "{fallen} {mended} {gap:?}"
        );
    }
}

#[test]
fn a_call_beside_a_download_loses_a_tenth_of_what_its_link_does() {
    let link = Conditions::new(10.0, 300, 0.05);
    let mut good = 0;
    for seed in SEEDS {
        let mut world = World::on_udp(seed, link);
        world.open(0, 0, ENDLESS);
        let call = world.open(0, 0, CALL);
        world.run(5.0);
        for _ in 0..1000 {
            world.speak(0, call);
            world.run(0.02);
        }
        world.run(1.0);
        let delays = &world.users[0].ends[0].delays;
        assert!(delays.len() <= 1000, "a datagram arrived twice");
        good += delays
            .iter()
            .filter(|delay| **delay < link.rtt() / 2 + Duration::from_millis(100))
            .count();
    }
    assert!(good > 995 * SEEDS.count(), "{good}");
}

/// The mean time for a document, and then 8 objects at once, and then 8 more, from so many exits.
/// Also the bytes sent for each byte of it.
fn load_pages(link: Conditions, exits: usize) -> (f64, f64) {
    let mut world = World::new(0, &[link]);
    for _ in 0..exits {
        world.add_user(&[(Carrier::Ordered, Role::Main, 0), UDP[0]]);
    }
    world.run(1.0);
    let mut total = 0.0;
    for _ in 0..30 {
        let began = world.now;
        for sizes in [
            &[50_000][..],
            &[20_000, 40_000, 60_000, 80_000, 100_000, 150_000, 200_000, 325_000].repeat(2),
        ]
        .iter()
        .flat_map(|sizes| sizes.chunks(8))
        {
            let open = |(index, size)| (index % exits, world.open(index % exits, 400, size));
            let streams: Vec<_> = sizes.iter().copied().enumerate().map(open).collect();
            while streams.iter().any(|&(exit, id)| world.download(exit, id).ended_at.is_none()) {
                world.run(0.002);
            }
        }
        total += (world.now - began).as_secs_f64() / 30.0;
        world.run(0.5);
    }
    (total, world.links[0][1].offered_bytes as f64 / (30.0 * 2_000_000.0))
}

#[test]
fn loss_adds_little_to_a_page() {
    for (mbps, rtt_ms, loss) in [(20.0, 200, 0.01), (10.0, 300, 0.05)] {
        let [clean, lossy] =
            [0.0, loss].map(|loss| load_pages(Conditions::new(mbps, rtt_ms, loss), 1).0);
        println!("{clean:.2} s, and {lossy:.2} s at {loss}");
        assert!(lossy < 1.12 * clean, "{clean} {lossy}");
    }
}

#[test]
fn three_exits_that_share_a_users_link_do_not_flood_it() {
    for link in [
        Conditions::new(50.0, 40, 0.0),
        Conditions::new(20.0, 200, 0.01),
        Conditions::new(10.0, 300, 0.05),
    ] {
        let [(alone, _), (seconds, bytes)] = [1, 3].map(|exits| load_pages(link, exits));
        println!("{seconds:.2} s for {alone:.2}, and {bytes:.2} bytes a byte");
        assert!(
            seconds < 1.2 * alone && bytes < 1.1 + 2.5 * link.loss,
            "{seconds} {alone} {bytes}"
        );
    }
}

#[test]
fn a_download_by_tls_keeps_its_speed_while_its_acknowledgements_wait_behind_an_upload() {
    let mut world = World::new(0, &[Conditions::new(5.0, 100, 0.0)]);
    world.add_user(&[(Carrier::Ordered, Role::Main, 0)]);
    world.open(0, 0, ENDLESS);
    world.run(2.0);
    world.links[0][0].conditions.rtt_ms += 2000;
    world.run(20.0);
    let rate = world.mbps(Side::Client, 5.0)[0];
    assert!(rate > 4.0, "{rate}");
}

#[test]
fn stripes_that_lose_packets_send_under_a_twentieth_twice() {
    let mut world = World::new(0, &[Conditions::new(5.0, 200, 0.03); 2]);
    world.add_user(&[0, 1].map(|link| (Carrier::Ordered, Role::Main, link)));
    for _ in 0..15 {
        world.open(0, 0, 1_000_000);
        world.run(3.0);
    }
    let relay = &world.users[0].ends[1].session;
    let sent: u64 = (0..2).filter_map(|id| relay.lane(id)).map(|lane| lane.counts.delivered).sum();
    assert!((15_000_000..15_750_000).contains(&sent), "{sent}");
}
