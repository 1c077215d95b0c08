//! Links that fall to a crawl, and readers that stop.

use std::collections::VecDeque;

use tollgate_mux::{Carrier, Read, Role, Session, Side, Time};

use crate::wire::Conditions;
use crate::world::{ENDLESS, World};

/// Each lane has a link of its own, as its stream in a first hop has a queue of its own.
fn downloading(link: Conditions) -> World {
    let mut world = World::new(0, &[link; 2]);
    world.add_user(&[(Carrier::Ordered, Role::Main, 0), (Carrier::Ordered, Role::Spare, 1)]);
    world.run(1.0);
    world.open(0, 0, ENDLESS);
    world
}

fn is_jammed(world: &mut World) -> bool {
    world.client(0).session.lane(0).is_some_and(|stats| stats.jammed_at.is_some())
}

/// Passes all that one end has for a lane to the other.
fn pass(from: &mut Session, to: &mut Session, lane: u32, now: Time) {
    let mut packet = Vec::new();
    while let Some(number) = from.poll_packet(lane, &mut packet, now) {
        to.handle_packet(lane, number, std::mem::take(&mut packet).into(), now)
            .expect("the peer is honest");
    }
}

/// A client and its relay, with one lane and two streams.
fn pair() -> [Session; 2] {
    let [mut client, mut relay] = [Side::Client, Side::Relay].map(|side| {
        let mut session = Session::new(side, Time::ZERO);
        session.add_lane(0, Carrier::Ordered, Role::Main, Time::ZERO);
        session
    });
    client.streams.set_buffer(128 << 20, 32 << 20);
    for _ in 0..2 {
        client.streams.open(Vec::new().into());
    }
    pass(&mut client, &mut relay, 0, Time::ZERO);
    [client, relay]
}

#[test]
fn a_lane_is_jammed_when_its_way_holds_a_window_for_long_and_not_when_it_only_loses_packets() {
    let mut world = downloading(Conditions::new(10.0, 300, 0.05));
    world.run(60.0);
    assert!(!is_jammed(&mut world));
    world.change(0, |link| *link = Conditions::new(10.0, 120_000, 0.0));
    world.run(6.0);
    assert!(is_jammed(&mut world));
}

#[test]
fn what_a_closed_lane_held_takes_turns_with_other_streams() {
    let [mut client, mut relay] = pair();
    relay.handle_direct(0);
    relay.streams.write(1, vec![0; 60_000].into());
    while relay.poll_packet(0, &mut Vec::new(), Time::ZERO).is_some() {}
    for end in [&mut client, &mut relay] {
        end.remove_lane(0);
        end.add_lane(1, Carrier::Ordered, Role::Main, Time::ZERO);
    }
    relay.streams.write(2, vec![0; 8000].into());
    pass(&mut relay, &mut client, 1, Time::ZERO);
    assert!(client.streams.has_arrivals(1) && client.streams.has_arrivals(2));
}

#[test]
fn a_frugal_session_acknowledges_a_slow_download_seldom_and_loses_no_speed() {
    let run = |is_frugal: bool| {
        let mut world = downloading(Conditions::new(0.08, 100, 0.0));
        let mut mbps = 0.0;
        for _ in 0..60 {
            if is_frugal {
                world.users[0].ends[1].session.ask_frugality(world.now);
            }
            mbps += world.mbps(Side::Client, 1.0)[0] / 60.0;
        }
        let relay = &world.users[0].ends[1].session;
        (relay.expected(0) + relay.expected(1), mbps)
    };
    let [(usual, _), (frugal, mbps)] = [false, true].map(run);
    assert!(2 * frugal < usual && mbps > 0.07, "{frugal} packets against {usual}, at {mbps}");
}

#[test]
fn a_download_moves_while_short_answers_keep_its_only_lane_full() {
    let [mut client, mut relay] = pair();
    relay.streams.write(1, vec![0; 100_000].into());
    let mut moves = 0;
    for now in (0..40).map(Time::from_secs) {
        let requests = [(); 10].map(|()| client.streams.open(Vec::new().into()).unwrap());
        pass(&mut client, &mut relay, 0, now);
        relay.ask_frugality(now);
        relay.handle_timeout(now);
        for request in requests {
            relay.streams.write(request, vec![0; 4000].into());
        }
        let mut packet = Vec::new();
        if let Some(number) = relay.poll_packet(0, &mut packet, now) {
            client.handle_packet(0, number, packet.into(), now).unwrap();
        }
        moves += u32::from(matches!(client.streams.read(1), Read::Data(_)));
    }
    assert!((7..=13).contains(&moves), "{moves}");
}

#[test]
fn a_lane_that_trickles_has_one_packet_of_bulk_ahead_of_an_answer() {
    let [_, mut relay] = pair();
    relay.handle_direct(0);
    relay.ask_frugality(Time::ZERO);
    relay.handle_timeout(Time::ZERO);
    let packets = |relay: &mut Session| {
        std::iter::from_fn(|| relay.poll_packet(0, &mut Vec::new(), Time::ZERO)).count()
    };
    relay.streams.write(1, vec![0; 60_000].into());
    assert_eq!(packets(&mut relay), 1);
    relay.streams.write(2, vec![0; 2000].into());
    assert_eq!(packets(&mut relay), 2);
}

#[test]
fn a_frugal_client_gathers_the_requests_that_its_first_hop_must_pass_on() {
    let [mut client, mut relay] = pair();
    let before = relay.expected(0);
    for now in (0..100).map(|tenths| Time::from_millis(100 * tenths)) {
        client.ask_frugality(now);
        client.handle_timeout(now);
        if now < Time::from_secs(9) {
            client.streams.open(vec![0; 20].into());
        }
        pass(&mut client, &mut relay, 0, now);
        pass(&mut relay, &mut client, 0, now);
    }
    let packets = relay.expected(0) - before;
    assert!(packets < 15, "{packets} packets");
    assert_eq!(relay.streams.count(), client.streams.count());
}

#[test]
fn a_reader_that_has_stopped_is_sent_little_more() {
    let [mut client, mut relay] = pair();
    for now in (0..1000).map(Time::from_millis) {
        let room = relay.streams.room(1);
        relay.streams.write(1, vec![0; room.min(16 << 10)].into());
        pass(&mut relay, &mut client, 0, now);
        pass(&mut client, &mut relay, 0, now);
    }
    assert!((200_000..400_000).contains(&client.streams.buffered()));
}

#[test]
fn a_peer_that_never_acknowledges_has_little_kept_for_it() {
    let [_, mut relay] = pair();
    let mut written = 0;
    for now in (0..600).map(Time::from_secs) {
        relay.handle_timeout(now);
        let room = relay.streams.room(1);
        relay.streams.write(1, vec![0; room].into());
        written += room;
        while relay.poll_packet(0, &mut Vec::new(), now).is_some() {}
    }
    assert!((16_000..100_000).contains(&written), "{written}");
}

#[test]
fn a_main_lane_that_dies_beside_a_spare_one_is_jammed_whichever_way_its_bytes_go() {
    for (up, down) in [(ENDLESS, 0), (0, ENDLESS)] {
        let mut world = World::new(0, &[Conditions::new(10.0, 100, 0.0); 2]);
        world.add_user(&[(Carrier::Ordered, Role::Main, 0), (Carrier::Ordered, Role::Spare, 1)]);
        world.run(1.0);
        world.open(0, up, down);
        world.run(5.0);
        assert!(!is_jammed(&mut world));
        world.change(0, |link| *link = Conditions::new(10.0, 120_000, 0.0));
        world.run(4.0);
        assert!(is_jammed(&mut world), "{up} up, {down} down");
    }
}

#[test]
fn each_of_thirty_downloads_moves_while_short_answers_keep_their_only_lane_full() {
    let [mut client, mut relay] = pair();
    let downloads = [(); 30].map(|()| client.streams.open(Vec::new().into()).unwrap());
    pass(&mut client, &mut relay, 0, Time::ZERO);
    for download in downloads {
        relay.streams.write(download, vec![0; 20_000].into());
    }
    for now in (0..120).map(|quarters| Time::from_millis(250 * quarters)) {
        let request = client.streams.open(Vec::new().into()).unwrap();
        client.ping();
        pass(&mut client, &mut relay, 0, now);
        relay.ask_frugality(now);
        relay.handle_timeout(now);
        relay.streams.write(request, vec![0; 4000].into());
        let mut packet = Vec::new();
        if let Some(number) = relay.poll_packet(0, &mut packet, now) {
            client.handle_packet(0, number, packet.into(), now).unwrap();
        }
    }
    let moved = downloads.iter().filter(|&&id| client.streams.has_arrivals(id)).count();
    assert_eq!(moved, 30);
}

#[test]
fn a_stripe_that_trickles_does_not_hold_up_what_another_has_brought() {
    let [mut client, mut relay] = pair();
    for end in [&mut client, &mut relay] {
        end.add_lane(1, Carrier::Ordered, Role::Main, Time::ZERO);
    }
    let mut queue = VecDeque::new();
    let mut read = 0;
    // Lane 0 has a queue of 10 s, and never pauses. The download begins once that is known.
    for now in (0..460).map(|tenths| Time::from_millis(100 * tenths)) {
        if now == Time::from_secs(40) {
            relay.streams.write(1, vec![0; 100_000].into());
        }
        relay.ping();
        relay.handle_timeout(now);
        let mut packet = Vec::new();
        while let Some(number) = relay.poll_packet(0, &mut packet, now) {
            queue.push_back((now + Time::from_secs(10), number, std::mem::take(&mut packet)));
        }
        while let Some((_, number, packet)) = queue.pop_front_if(|(due, ..)| *due <= now) {
            client.handle_packet(0, number, packet.into(), now).unwrap();
        }
        pass(&mut relay, &mut client, 1, now);
        for lane in [0, 1] {
            pass(&mut client, &mut relay, lane, now);
        }
        while let Read::Data(bytes) = client.streams.read(1) {
            read += bytes.len();
        }
    }
    assert_eq!(read, 100_000);
}
