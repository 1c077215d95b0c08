//! Lanes that die, and peers that lie.

use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tollgate_mux::{Carrier, Role, Session, Side, Time};

use crate::wire::Conditions;
use crate::world::{ENDLESS, World};

const TLS_AND_UDP: [(Carrier, Role, usize); 2] =
    [(Carrier::Ordered, Role::Main, 0), (Carrier::Datagram, Role::Main, 1)];

#[test]
fn a_download_goes_on_by_tls_when_udp_is_cut() {
    for seed in 0..5 {
        let mut world = World::new(seed, &[Conditions::new(10.0, 100, 0.0); 2]);
        world.add_user(&TLS_AND_UDP);
        world.run(1.0);
        let id = world.open(0, 0, ENDLESS);
        world.run(5.0);
        assert!(world.links[1][1].offered_bytes > 10 * world.links[0][1].offered_bytes);
        world.change(1, |link| link.loss = 1.0);
        world.run(3.0);
        let (rate, gap) = (world.mbps(Side::Client, 5.0)[0], world.download(0, id).longest_gap);
        assert!(rate > 9.0 && gap < Duration::from_millis(500), "{rate} {gap:?}");
    }
}

#[test]
fn a_striped_download_pauses_only_briefly_when_one_first_hop_dies() {
    for dead in 0..2 {
        let mut world = World::new(0, &[Conditions::new(10.0, 100, 0.0); 2]);
        let lanes =
            [Role::Main, Role::Spare].map(|role| [0, 1].map(|link| (Carrier::Ordered, role, link)));
        world.add_user(lanes.as_flattened());
        world.run(1.0);
        let id = world.open(0, 0, ENDLESS);
        world.run(3.0);
        world.change(dead, |link| link.longest_packet = Some(0));
        world.run(2.0);
        let gap = world.download(0, id).longest_gap;
        assert!(gap < Duration::from_millis(400), "{gap:?}");
        assert!(world.mbps(Side::Client, 1.0)[0] > 9.0);
    }
}

#[test]
fn udp_that_is_throttled_does_not_slow_a_download() {
    let open = Conditions::new(10.0, 100, 0.0);
    let policed = Conditions { mbps: 0.5, is_policed: true, ..open };
    for throttled in [policed, Conditions { mbps: 0.5, ..open }, Conditions { loss: 0.4, ..open }] {
        let mut world = World::new(0, &[open, throttled]);
        world.add_user(&TLS_AND_UDP);
        world.run(1.0);
        world.open(0, 0, ENDLESS);
        world.run(10.0);
        let rate = world.mbps(Side::Client, 30.0)[0];
        assert!(rate > 8.0, "{rate} with {throttled:?}");
    }
}

/// Changes only UDP's way, under a transfer in each direction. Returns the lower rate once they have had so
/// many seconds, and the longer gap.
fn both_ways_after(seed: u64, seconds: f64, change: impl Fn(&mut Conditions)) -> (f64, Duration) {
    let mut world = World::new(seed, &[Conditions::new(5.0, 80, 0.0); 2]);
    world.add_user(&TLS_AND_UDP);
    world.run(1.0);
    let id = world.open(0, ENDLESS, ENDLESS);
    world.run(4.0 + 0.7 * seed as f64);
    world.users[0].ends[1].transfers.get_mut(&id).expect("it is open").longest_gap = Duration::ZERO;
    world.change(1, change);
    world.run(seconds);
    let rate = world.mbps(Side::Relay, 3.0)[0].min(world.mbps(Side::Client, 3.0)[0]);
    let [down, up] = world.users[0].ends.each_ref().map(|end| end.transfers[&id].longest_gap);
    (rate, down.max(up))
}

#[test]
fn transfers_go_on_by_tls_when_only_long_datagrams_are_dropped() {
    for (seed, longest) in (0..).zip([300, 900, 1200]) {
        let (rate, gap) = both_ways_after(seed, 3.0, |link| link.longest_packet = Some(longest));
        assert!(rate > 4.0 && gap < Duration::from_millis(1500), "{longest}: {rate} {gap:?}");
    }
}

#[test]
fn a_lone_request_that_is_too_long_for_udp_goes_by_tls() {
    let mut world = World::new(0, &[Conditions::new(5.0, 80, 0.0); 2]);
    world.add_user(&TLS_AND_UDP);
    world.run(1.0);
    world.change(1, |link| link.longest_packet = Some(300));
    let id = world.open(0, 500, 500);
    world.run(3.0);
    assert_eq!(world.download(0, id).read, 500);
    assert_eq!(world.users[0].ends[1].transfers[&id].read, 500);
}

#[test]
fn an_outage_is_not_taken_for_a_path_that_drops_long_datagrams() {
    for outage in [2.5, 6.0] {
        let mut world = World::new(0, &[Conditions::new(5.0, 80, 0.0); 2]);
        world.add_user(&TLS_AND_UDP);
        world.open(0, 0, ENDLESS);
        world.run(3.0);
        world.change(1, |link| link.loss = 1.0);
        world.users[0].ends[0].paused_until = world.now + Duration::from_secs_f64(outage);
        world.run(outage);
        world.change(1, |link| link.loss = 0.0);
        world.run(if outage < 4.0 { 2.0 } else { 35.0 });
        assert!(world.users[0].ends[1].session.prefers(1, world.now), "{outage}");
    }
}

#[test]
fn transfers_go_on_by_tls_when_udp_is_policed_in_mid_flow() {
    for seed in 0..4 {
        let (rate, gap) = both_ways_after(seed, 8.0, |link| {
            *link = Conditions { mbps: 0.16, is_policed: true, spares_short: seed > 0, ..*link };
        });
        assert!(rate > 4.0 && gap < Duration::from_secs(3), "seed {seed}: {rate} {gap:?}");
    }
}

#[test]
fn an_upload_leaves_udp_that_is_cut_though_a_download_delays_the_answers_on_tls() {
    let mut world = World::new(0, &[Conditions::new(5.0, 80, 0.0); 2]);
    world.add_user(&TLS_AND_UDP);
    world.run(0.5);
    let id = world.open(0, ENDLESS, 0);
    world.run(3.0);
    world.links[0][1].conditions.rtt_ms += 200;
    world.change(1, |link| link.loss = 1.0);
    world.run(5.0);
    let gap = world.users[0].ends[1].transfers[&id].longest_gap;
    assert!(gap < Duration::from_secs(1), "{gap:?}");
    assert!(world.mbps(Side::Relay, 2.0)[0] > 2.0);
}

#[test]
fn bulk_goes_by_tls_only_while_the_link_is_fast_and_clean() {
    let mut world = World::new(0, &[Conditions::new(300.0, 10, 0.0)]);
    world.add_user(&[(Carrier::Ordered, Role::Main, 0), (Carrier::Datagram, Role::Main, 0)]);
    world.open(0, 0, ENDLESS);
    for (mbps, bulk_lane) in [(300.0, 0), (20.0, 1)] {
        world.change(0, |link| link.mbps = mbps);
        world.run(if bulk_lane == 0 { 2.5 } else { 10.0 });
        let delivered = |world: &World| {
            world.users[0].ends[1].session.lane(bulk_lane).unwrap().counts.delivered as f64
        };
        let before = delivered(&world);
        world.run(1.0);
        assert!((delivered(&world) - before) * 8e-6 > 0.9 * mbps, "{mbps}");
    }
}

#[test]
fn a_path_that_drops_full_packets_carries_shorter_ones() {
    let mut world = World::new(
        0,
        &[Conditions { longest_packet: Some(1180), ..Conditions::new(10.0, 100, 0.0) }],
    );
    world.add_user(&[(Carrier::Datagram, Role::Main, 0)]);
    world.users[0].ends.iter_mut().for_each(|end| end.session.set_packet_size(0, 1121));
    world.open(0, 0, ENDLESS);
    world.run(5.0);
    let rate = world.mbps(Side::Client, 5.0)[0];
    assert!(rate > 9.0, "{rate}");
}

#[test]
fn a_new_address_gets_no_more_than_a_short_reply_until_it_has_answered() {
    let mut world = World::on_udp(0, Conditions::new(10.0, 100, 0.0));
    let id = world.open(0, 0, ENDLESS);
    world.run(3.0);
    world.links[0][1].conditions.loss = 1.0;
    world.users[0].ends[1].session.handle_peer_moved(0, 12345);
    let before = world.links[0][1].offered_bytes;
    world.run(5.0);
    let sent = world.links[0][1].offered_bytes - before;
    assert!(sent < 1400, "{sent}");
    world.links[0][1].conditions.loss = 0.0;
    world.client(0).session.ping();
    world.run(0.3);
    assert!(world.now - world.download(0, id).read_at < Duration::from_millis(150));
}

fn any_link(rng: &mut StdRng) -> Conditions {
    let mut sometimes =
        |most: f64| if rng.random_bool(0.5) { rng.random_range(0.0..most) } else { 0.0 };
    Conditions {
        burst: 1.0 + sometimes(6.0),
        jitter_ms: sometimes(50.0) as u64,
        reordered: sometimes(0.3),
        duplicated: sometimes(0.1),
        ..Conditions::new(1.0 + sometimes(30.0), 2 + sometimes(400.0) as u64, sometimes(0.15))
    }
}

/// `MUX_SEEDS` runs more of them.
#[test]
fn every_stream_arrives_whole_and_is_forgotten_whatever_its_lanes_do() {
    for seed in 0..std::env::var("MUX_SEEDS").map_or(100, |count| count.parse().expect("a number"))
    {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut world = World::new(seed, &[any_link(rng), any_link(rng)]);
        let mut lanes = vec![(Carrier::Ordered, Role::Main, 0)];
        for _ in 0..rng.random_range(0..4) {
            let role = [Role::Main, Role::Main, Role::Spare][rng.random_range(0..3)];
            lanes.push(if rng.random() {
                (Carrier::Datagram, role, 1)
            } else {
                (Carrier::Ordered, role, 0)
            });
        }
        world.add_user(&lanes);
        let mut expected = Vec::new();
        for _ in 0..30 {
            let mut size = || rng.random_range(0..4) << rng.random_range(0..17);
            let (up, down) = (size(), size());
            expected.push((world.open(0, up, down), up, down));
            world.run(rng.random_range(0.0..0.3));
            match rng.random_range(0..12) {
                0 => world.change(1, |link| link.loss = 1.0),
                1 => {
                    let new = any_link(rng);
                    world.change(1, |link| *link = new);
                }
                2 => {
                    world.users[0].ends[rng.random_range(0..2)].paused_until =
                        world.now + Duration::from_secs(1)
                }
                3 if lanes.len() > 1 => {
                    let lane = rng.random_range(1..lanes.len() as u32);
                    world.users[0].ends.iter_mut().for_each(|end| end.session.remove_lane(lane));
                    world.wake();
                }
                4 => {
                    let (id, ..) = expected.swap_remove(rng.random_range(0..expected.len()));
                    world.client(0).session.streams.release(id, 1);
                }
                _ => {}
            }
        }
        let is_idle =
            |world: &World| world.users[0].ends.iter().all(|end| end.session.streams.count() == 0);
        while !is_idle(&world) {
            assert!(world.now < Duration::from_secs(200), "seed {seed} hangs");
            world.run(0.5);
        }
        let [client, relay] = &world.users[0].ends;
        for (id, up, down) in expected {
            assert_eq!(
                (relay.transfers[&id].read, client.transfers[&id].read),
                (up, down),
                "seed {seed}"
            );
        }
        assert_eq!(
            [relay, client].map(|end| end.session.streams.buffered()),
            [0, 0],
            "seed {seed}"
        );
    }
}

/// Frames of every kind, with numbers that are either plausible or extreme.
fn garbage(rng: &mut StdRng) -> Bytes {
    let mut packet =
        vec![if rng.random_bool(0.8) { rng.random_range(0..2) } else { rng.random_range(0..32) }];
    for _ in 0..rng.random_range(0..3) {
        packet.push(rng.random_range(0..11));
        for _ in 0..rng.random_range(1..7) {
            match rng.random_range(0..10) {
                0 => packet.extend((u64::MAX - rng.random_range(0..3)).to_be_bytes()),
                1 => packet.extend((0x4000 | rng.random::<u16>() >> 2).to_be_bytes()),
                _ => packet.push(rng.random_range(0..4)),
            }
        }
    }
    packet.into()
}

#[test]
fn no_packet_makes_a_session_panic() {
    let rng = &mut StdRng::seed_from_u64(0);
    let mut accepted = 0;
    for round in 0..8000 {
        let side = if round % 2 == 0 { Side::Client } else { Side::Relay };
        let mut now = Time::ZERO;
        let mut session = Session::new(side, now);
        session.add_lane(0, Carrier::Ordered, Role::Main, now);
        session.add_lane(1, Carrier::Datagram, Role::Main, now);
        if side == Side::Client {
            session.streams.open(Bytes::new());
        }
        // A real host would stop at the first violation. Going on reaches more states.
        for _ in 0..50 {
            now += Duration::from_millis(rng.random_range(0..3) << rng.random_range(0..12));
            let (lane, stream) = (rng.random_range(0..2), rng.random_range(0..4));
            let number = session.expected(lane)
                + u64::from(lane) * (rng.random_range(0..2) << rng.random_range(0..31));
            accepted += u32::from(session.handle_packet(lane, number, garbage(rng), now).is_ok());
            session.streams.write(stream, vec![0; rng.random_range(0..3000)].into());
            if let tollgate_mux::Read::Data(bytes) = session.streams.read(stream) {
                session.streams.take(stream, bytes.len() as u64);
            }
            session.handle_timeout(now);
            while session.poll_packet(lane, &mut Vec::new(), now).is_some() {}
            session.next_timer(now);
        }
    }
    assert!(accepted > 50_000, "{accepted}");
}

#[test]
fn transfers_both_ways_pause_only_briefly_whenever_udp_is_cut() {
    for seed in 0..40 {
        let mut world = World::new(seed, &[Conditions::new(20.0, 80, 0.0); 2]);
        world.add_user(&TLS_AND_UDP);
        world.run(1.0);
        let id = world.open(0, ENDLESS, ENDLESS);
        world.run(1.0 + 0.3 * seed as f64);
        world.change(1, |link| link.loss = 1.0);
        world.run(6.0);
        let rate = world.mbps(Side::Relay, 1.0)[0].min(world.mbps(Side::Client, 1.0)[0]);
        let [down, up] = world.users[0].ends.each_ref().map(|end| end.transfers[&id].longest_gap);
        assert!(
            rate > 15.0 && down.max(up) < Duration::from_secs(2),
            "{seed}: {rate} {down:?} {up:?}"
        );
    }
}

#[test]
fn transfers_pause_only_briefly_when_a_first_hop_dies_just_after_udp_was_policed() {
    for seed in 0..40 {
        let mut world = World::new(seed, &[Conditions::new(10.0, 80, 0.0); 3]);
        world.add_user(&[TLS_AND_UDP[0], TLS_AND_UDP[1], (Carrier::Ordered, Role::Main, 2)]);
        world.run(1.0);
        let id = world.open(0, ENDLESS, ENDLESS);
        world.run(3.0);
        world.change(1, |link| *link = Conditions { mbps: 0.16, is_policed: true, ..*link });
        world.run(0.25 * seed as f64);
        for link in [0, 1] {
            world.change(link, |link| link.longest_packet = Some(0));
        }
        world.run(8.0);
        let rate = world.mbps(Side::Relay, 1.0)[0].min(world.mbps(Side::Client, 1.0)[0]);
        let [down, up] = world.users[0].ends.each_ref().map(|end| end.transfers[&id].longest_gap);
        assert!(
            rate > 5.0 && down.max(up) < Duration::from_secs(3),
            "{seed}: {rate} {down:?} {up:?}"
        );
    }
}
