//! What a peer that breaks the rules can take of a session.

use std::time::Duration;

use bytes::Bytes;
use tollgate_mux::{Carrier, LaneId, Read, Role, Session, Side, StreamId, Time, Violation};

const BUFFER: u64 = 1 << 20;

struct Pair {
    client: Session,
    relay: Session,
    streams: [StreamId; 2],
    now: Time,
}

fn packets(session: &mut Session, lane: LaneId, now: Time) -> Vec<(u64, Bytes)> {
    session.handle_timeout(now);
    let next = || {
        let mut packet = Vec::new();
        session.poll_packet(lane, &mut packet, now).map(|number| (number, packet.into()))
    };
    std::iter::from_fn(next).collect()
}

impl Pair {
    /// Two ends with one lane and two open streams.
    fn new(carrier: Carrier) -> Self {
        let [mut client, relay] = [Side::Client, Side::Relay].map(|side| {
            let mut session = Session::new(side, Time::ZERO);
            session.streams.set_buffer(BUFFER, BUFFER);
            session.add_lane(0, carrier, Role::Main, Time::ZERO);
            session
        });
        let streams = [(); 2].map(|()| client.streams.open(Bytes::new()).expect("ids are left"));
        let mut pair = Self { client, relay, streams, now: Time::ZERO };
        pair.talk(5);
        pair
    }

    fn talk(&mut self, rounds: u32) {
        let Self { client, relay, now, .. } = self;
        let (mut from, mut to) = (client, relay);
        for _ in 0..2 * rounds {
            let sent = packets(from, 0, *now);
            *now += Duration::from_millis(20);
            for (number, packet) in sent {
                to.handle_packet(0, number, packet, *now).expect("the peer is honest");
            }
            std::mem::swap(&mut from, &mut to);
        }
    }
}

/// Gives a session a packet with one frame of this kind.
fn forge(session: &mut Session, kind: u8, numbers: &[u64], now: Time) -> Result<bool, Violation> {
    let numbers = numbers.iter().flat_map(|number| (number | 3 << 62).to_be_bytes());
    let packet = [0, kind].into_iter().chain(numbers).collect();
    session.handle_packet(0, session.expected(0), packet, now)
}

const ACK: u8 = 0;
const LIMIT: u8 = 1;
const DATA: u8 = 2;
const TAKEN: u8 = 7;

#[test]
fn a_peer_that_never_acknowledges_fills_little_whatever_it_allows_and_however_many_lanes_it_opens()
{
    for carrier in [Carrier::Ordered, Carrier::Datagram] {
        for (length, reopens) in [1, 1100, 9000].into_iter().flat_map(|n| [(n, false), (n, true)]) {
            let Pair { mut relay, streams: [id, _], mut now, .. } = Pair::new(carrier);
            forge(&mut relay, LIMIT, &[99, 1 << 50, 1 << 50], now).unwrap();
            let mut lane = 0;
            for _ in 0..1200 {
                now += Duration::from_millis(50);
                while relay.streams.room(id) > 0 {
                    relay.streams.write(id, vec![0; length].into());
                }
                if packets(&mut relay, lane, now).is_empty() && reopens {
                    relay.remove_lane(lane);
                    lane += 1;
                    relay.add_lane(lane, Carrier::Ordered, Role::Main, now);
                    relay.handle_direct(lane);
                }
            }
            let held = relay.streams.outgoing(id).unwrap().outstanding;
            assert!((8000..220_000).contains(&held), "{held}: {carrier:?} {length} {reopens}");
        }
    }
}

#[test]
fn a_peer_that_acknowledges_all_but_each_streams_start_fills_no_more_than_the_sessions_buffer() {
    const START: [u8; 8] = [0xab; 8];
    for carrier in [Carrier::Ordered, Carrier::Datagram] {
        let Pair { mut relay, streams, mut now, .. } = Pair::new(carrier);
        forge(&mut relay, LIMIT, &[99, 1 << 50, 1 << 50], now).unwrap();
        streams.into_iter().for_each(|id| relay.streams.write(id, START.to_vec().into()));
        let held =
            |relay: &Session| relay.streams.all_outgoing().map(|it| it.outstanding).sum::<u64>();
        for _ in 0..200 {
            let mut sent = Vec::new();
            while let more @ [_, ..] = &packets(&mut relay, 0, now)[..] {
                sent.extend_from_slice(more);
                for id in streams {
                    let room = relay.streams.room(id);
                    relay.streams.write(id, vec![0; room].into());
                }
            }
            now += Duration::from_millis(20);
            for (number, packet) in sent {
                if !packet.windows(START.len()).take(50).any(|bytes| bytes == START) {
                    forge(&mut relay, ACK, &[0, number + 1, 1, 0, 1], now).unwrap();
                }
            }
            assert!(held(&relay) < 33 << 20, "{carrier:?}");
        }
        assert!(held(&relay) > 30 << 20, "{carrier:?}");

        let [taken, other] = streams;
        while relay.streams.poll_woken().is_some() {}
        assert_eq!(relay.streams.room(other), 0);
        forge(&mut relay, TAKEN, &[taken.into(), 4 << 20, 0], now).unwrap();
        assert!(std::iter::from_fn(|| relay.streams.poll_woken()).any(|id| id == other));
        assert!(relay.streams.room(other) > 0);
    }
}

#[test]
fn a_peer_cannot_claim_bytes_or_packets_that_were_never_sent() {
    let mut pair = Pair::new(Carrier::Ordered);
    let [id, _] = pair.streams;
    pair.client.streams.write(id, vec![0; 1000].into());
    pair.talk(2);
    let Pair { client, now, .. } = &mut pair;
    client.streams.write(id, vec![0; 1000].into());
    assert_eq!(forge(client, TAKEN, &[id.into(), 1000, 0], *now), Ok(true));
    for offset in [1001, 200_000] {
        assert_eq!(forge(client, TAKEN, &[id.into(), offset, 0], *now), Err(Violation::FalseAck));
    }
    assert_eq!(forge(client, ACK, &[0, 1000, 1, 0, 1], *now), Err(Violation::FalseAck));
    assert_eq!(client.streams.outgoing(id).unwrap().taken, 1000);
}

#[test]
fn an_unread_download_in_single_bytes_takes_little_memory_and_holds_up_no_other() {
    const SIZE: u64 = 300_000;
    let Pair { mut client, streams: [unread, other], now, .. } = Pair::new(Carrier::Ordered);
    let content = |place: u64| (place % 251) as u8;
    for (id, place) in (0..SIZE).map(|place| (unread, place)).chain([(other, 0)]) {
        let offset = (place | 3 << 62).to_be_bytes();
        let packet = [&[0, DATA, id as u8][..], &offset, &[1, content(place)]].concat();
        client.handle_packet(0, client.expected(0), packet.into(), now).unwrap();
    }
    assert!(client.streams.buffered() < SIZE + 2000);
    assert_eq!(client.streams.read(other), Read::Data(vec![0].into()));
    let mut read = Vec::new();
    while let Read::Data(bytes) = client.streams.read(unread) {
        read.extend(bytes);
    }
    assert!(read.into_iter().eq((0..SIZE).map(content)));
}

#[test]
fn a_cancelled_stream_cannot_use_up_what_is_allowed_for_others() {
    const MOST: u64 = 5000;
    let mut pair = Pair::new(Carrier::Ordered);
    let [id, _] = pair.streams;
    pair.relay.streams.write(id, vec![0; 3000].into());
    pair.talk(2);
    pair.relay.streams.write(id, vec![0; 9000].into());
    let on_their_way = packets(&mut pair.relay, 0, pair.now);
    for id in pair.streams {
        pair.client.streams.count_discarded(id, MOST);
        pair.client.streams.release(id, 1);
    }
    assert_eq!(pair.client.streams.take_discarded(), 3000);
    assert!(on_their_way.iter().map(|(_, packet)| packet.len()).sum::<usize>() > 9000);
    for (number, packet) in on_their_way {
        pair.client.handle_packet(0, number, packet, pair.now).unwrap();
    }
    assert_eq!(pair.client.streams.take_discarded(), MOST - 3000);
}

#[test]
fn a_frame_beyond_the_limit_is_refused_before_it_is_counted() {
    const END: u8 = 5;
    const RESET: u8 = 6;
    for reach in [64 * BUFFER, (1 << 62) - 1] {
        for kind in [DATA, END, RESET] {
            let Pair { mut relay, streams: [id, _], now, .. } = Pair::new(Carrier::Ordered);
            let outcome = forge(&mut relay, kind, &[id.into(), reach, 0], now);
            assert_eq!((outcome, relay.streams.buffered()), (Err(Violation::Overflow), 0));
        }
    }
}

#[test]
fn a_peer_may_fill_all_that_it_is_allowed_with_the_shortest_datagrams() {
    let mut pair = Pair::new(Carrier::Ordered);
    let flows = [(); 8].map(|()| pair.client.streams.open(Bytes::new()).unwrap());
    let datagram = |number: u32| Bytes::from((number as u16).to_be_bytes().to_vec());
    let mut sent = [0; 8];
    for _ in 0..400 {
        for (&flow, sent) in flows.iter().zip(&mut sent) {
            while pair.client.streams.room(flow) >= 2 {
                pair.client.streams.write_datagram(flow, datagram(*sent));
                *sent += 1;
            }
        }
        pair.talk(1);
    }
    assert!(u64::from(sent.iter().sum::<u32>()) > BUFFER / 8, "{sent:?}");
    for (flow, sent) in flows.into_iter().zip(sent) {
        for number in 0..sent / 2 {
            assert_eq!(pair.relay.streams.read(flow), Read::Data(datagram(number)));
        }
    }
}
