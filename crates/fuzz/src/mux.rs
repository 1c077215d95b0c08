//! Both ends of a session, over several lanes that come, go, lose, reorder and repeat.
//!
//! Between honest peers, every byte must be right, and must arrive once a lane works. A hostile peer also forges
//! packets, which may end the session but must not panic.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use arbitrary::{Result, Unstructured};
use tollgate_mux::{
    CONTROL, Carrier, LaneId, Read, Role, SendState, Session, Side, StreamId, Time,
};

use crate::world::number;

const MAX_STEPS: usize = 400;
const MAX_LANES: usize = 4;
const DATAGRAM_BYTES: usize = 2000;

struct Pair {
    ends: [End; 2],
    lanes: Vec<Lane>,
    next_lane: LaneId,
    now: Time,
    has_forgery: bool,
}

struct End {
    session: Session,
    transfers: BTreeMap<StreamId, Transfer>,
}

#[derive(Clone, Copy, Default)]
struct Transfer {
    written: usize,
    read: usize,
    is_finished: bool,
    has_ended: bool,
    is_abandoned: bool,
}

struct Lane {
    id: LaneId,
    carrier: Carrier,
    /// The packets on their way to each end, with their numbers.
    queues: [VecDeque<(u64, Vec<u8>)>; 2],
}

pub fn honest_peers(bytes: &[u8]) {
    let mut pair = Pair::new();
    let input = &mut Unstructured::new(bytes);
    for _ in 0..MAX_STEPS {
        if input.is_empty() {
            break;
        }
        _ = pair.step(input);
    }
    pair.settle();
}

pub fn hostile_peers(bytes: &[u8]) {
    let mut pair = Pair::new();
    let input = &mut Unstructured::new(bytes);
    for _ in 0..MAX_STEPS {
        if input.is_empty() {
            break;
        }
        _ = if input.ratio(1, 16) == Ok(true) { pair.forge(input) } else { pair.step(input) };
    }
}

pub fn scripts() -> Vec<Vec<u8>> {
    crate::world::noise().chunks(2).map(<[_]>::concat).collect()
}

fn has_datagrams(id: StreamId) -> bool {
    id % 3 == 2
}

/// Datagrams may be read in any order, so all of a stream's are alike.
fn content(id: StreamId, offset: usize, size: usize) -> Vec<u8> {
    let offset = if has_datagrams(id) { 0 } else { offset };
    (offset..offset + size).map(|place| ((place + id as usize) % 251) as u8).collect()
}

impl Pair {
    fn new() -> Self {
        let end = |side| {
            let mut session = Session::new(side, Time::ZERO);
            session.streams.set_buffer(1 << 20, 1 << 16);
            End { session, transfers: [(CONTROL, Transfer::default())].into() }
        };
        let ends = [Side::Client, Side::Relay].map(end);
        let mut pair =
            Self { ends, lanes: Vec::new(), next_lane: 0, now: Time::ZERO, has_forgery: false };
        pair.add_lane(Carrier::Ordered, Role::Main);
        pair.add_lane(Carrier::Datagram, Role::Main);
        pair
    }

    fn step(&mut self, input: &mut Unstructured) -> Result<()> {
        let side = input.choose_index(2)?;
        let lane = input.choose_index(self.lanes.len())?;
        let Lane { id, carrier, queues } = &mut self.lanes[lane];
        let queue = &mut queues[side];
        let session = &mut self.ends[side].session;
        let is_udp = *carrier == Carrier::Datagram;
        match input.int_in_range(0..=23)? {
            0 if is_udp => drop(queue.pop_front()),
            1 if is_udp => queue.rotate_left(input.choose_index(queue.len())?),
            2 if is_udp => queue.extend(queue.front().cloned()),
            // Only a relay follows its peer to a new address.
            3 if is_udp && side == 1 => {
                session.handle_peer_moved(*id, input.arbitrary::<u8>()?.into())
            }
            4 => session.set_role(*id, *input.choose(&[Role::Main, Role::Spare])?),
            5 => session.ask_frugality(self.now),
            6 => session.ping(),
            7 if self.lanes.len() < MAX_LANES => {
                self.add_lane(*input.choose(&[Carrier::Ordered, Carrier::Datagram])?, Role::Main);
            }
            8 if self.lanes.len() > 1 => self.remove_lane(lane),
            9 => self.wait(Duration::from_micros(1 << input.int_in_range(0..=25)?)),
            10 => self.send(side, lane),
            11 => self.deliver(side, lane, 1),
            12..=14 => self.exchange(Duration::from_millis(input.arbitrary::<u8>()?.into())),
            _ => self.ends[side].act(input, side == 0, self.has_forgery)?,
        }
        Ok(())
    }

    /// Gives one end a packet of made-up frames, or the next real one with a byte changed.
    fn forge(&mut self, input: &mut Unstructured) -> Result<()> {
        self.has_forgery = true;
        let side = input.choose_index(2)?;
        let lane = input.choose_index(self.lanes.len())?;
        let Lane { id, carrier, queues } = &mut self.lanes[lane];
        if let Some((_, packet)) = queues[side].front_mut()
            && input.arbitrary()?
        {
            let place = input.choose_index(packet.len().min(64))?;
            packet[place] = input.arbitrary()?;
            return Ok(());
        }
        let mut packet = vec![0];
        if input.ratio(1, 8)? {
            let length = input.int_in_range(1..=32)?;
            packet = input.bytes(length)?.to_vec();
        }
        for _ in 0..input.int_in_range(1..=3)? {
            const FIELDS: [usize; 10] = [5, 3, 3, 5, 2, 3, 3, 3, 2, 1];
            let kind = input.choose_index(FIELDS.len())?;
            packet.push(kind as u8);
            let mut field = 0;
            for _ in 0..FIELDS[kind] {
                field =
                    if input.ratio(1, 4)? { number(input)? } else { input.int_in_range(0..=7)? };
                packet.extend((field | 3 << 62).to_be_bytes());
            }
            let has_payload = (2..=4).contains(&kind);
            packet.extend(content(0, 0, if has_payload { field.min(4096) as usize } else { 0 }));
        }
        let session = &mut self.ends[side].session;
        let gap = if *carrier == Carrier::Datagram { number(input)? % (1 << 31) } else { 0 };
        _ = session.handle_packet(*id, session.expected(*id) + gap, packet.into(), self.now);
        Ok(())
    }

    /// Lets the lanes work, and checks that all arrives.
    fn settle(&mut self) {
        for round in 1..=3000 {
            // A client's keepalive. A relay whose challenge was lost may send nothing until it hears again.
            if round % 500 == 0 {
                self.ends[0].session.ping();
            }
            self.exchange(Duration::from_millis(20));
            for end in &mut self.ends {
                end.accept();
                for id in Vec::from_iter(end.transfers.keys().copied()) {
                    while end.read(id, false) {}
                }
            }
            let [client, relay] = &self.ends;
            let is_whole = |from: Transfer, to: Transfer| {
                assert!(
                    !to.has_ended || from.is_finished && to.read == from.written,
                    "a cut stream ended cleanly"
                );
                from.is_abandoned
                    || to.is_abandoned
                    || (to.read, to.has_ended) == (from.written, from.is_finished)
            };
            if client.transfers.iter().all(|(id, &near)| {
                let far = relay.transfers.get(id).copied().unwrap_or_default();
                is_whole(near, far) && is_whole(far, near)
            }) {
                return;
            }
        }
        panic!("a stream has hung for 2 minutes");
    }

    fn add_lane(&mut self, carrier: Carrier, role: Role) {
        let id = self.next_lane;
        self.next_lane += 1;
        self.ends.iter_mut().for_each(|end| end.session.add_lane(id, carrier, role, self.now));
        self.lanes.push(Lane { id, carrier, queues: Default::default() });
    }

    fn remove_lane(&mut self, lane: usize) {
        let id = self.lanes.remove(lane).id;
        self.ends.iter_mut().for_each(|end| end.session.remove_lane(id));
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        for End { session, .. } in &mut self.ends {
            if session.next_timer(self.now).is_some_and(|due| due <= self.now) {
                session.handle_timeout(self.now);
            }
        }
    }

    /// One round trip on every lane.
    fn exchange(&mut self, delay: Duration) {
        for side in 0..2 {
            (0..self.lanes.len()).for_each(|lane| self.send(side, lane));
            self.wait(delay);
            (0..self.lanes.len()).for_each(|lane| self.deliver(1 - side, lane, usize::MAX));
        }
    }

    fn send(&mut self, side: usize, lane: usize) {
        let Lane { id, queues, .. } = &mut self.lanes[lane];
        for _ in 0..100_000 {
            let mut packet = Vec::new();
            let Some(number) = self.ends[side].session.poll_packet(*id, &mut packet, self.now)
            else {
                return;
            };
            queues[1 - side].push_back((number, packet));
        }
        panic!("a lane sends without end");
    }

    fn deliver(&mut self, side: usize, lane: usize, most: usize) {
        let Lane { id, queues, .. } = &mut self.lanes[lane];
        for (number, packet) in std::iter::from_fn(|| queues[side].pop_front()).take(most) {
            let taken = self.ends[side].session.handle_packet(*id, number, packet.into(), self.now);
            assert!(taken.is_ok() || self.has_forgery, "an honest peer was blamed: {taken:?}");
        }
    }
}

impl End {
    /// Does what an application might.
    fn act(&mut self, input: &mut Unstructured, may_open: bool, has_forgery: bool) -> Result<()> {
        self.accept();
        let (&id, transfer) = input.choose_iter(&mut self.transfers)?;
        let streams = &mut self.session.streams;
        let is_open =
            streams.outgoing(id).is_some_and(|outgoing| outgoing.state == SendState::Open);
        match input.int_in_range(0..=15)? {
            0..=2 if may_open => self
                .transfers
                .extend(streams.open("site".into()).map(|id| (id, Transfer::default()))),
            3..=8 if is_open && streams.room(id) > 0 => {
                if has_datagrams(id) {
                    streams.write_datagram(id, content(id, 0, DATAGRAM_BYTES).into());
                    transfer.written += DATAGRAM_BYTES;
                } else {
                    let size = streams.room(id).min(1 << input.int_in_range(0..=16)?);
                    streams.write(id, content(id, transfer.written, size).into());
                    transfer.written += size;
                }
            }
            9 if is_open && id != CONTROL => {
                streams.finish(id, 0);
                transfer.is_finished = true;
            }
            10 if id != CONTROL => {
                match input.int_in_range(0..=2)? {
                    0 => streams.reset(id, 0),
                    1 => streams.stop(id, 0),
                    _ => streams.release(id, 0),
                }
                transfer.is_abandoned = true;
            }
            11 => streams.report_taken(),
            _ => _ = self.read(id, has_forgery),
        }
        Ok(())
    }

    fn accept(&mut self) {
        while let Some(id) = self.session.streams.accept() {
            self.session.streams.send_head(id, "granted".into());
            self.transfers.insert(id, Transfer::default());
        }
    }

    /// Says whether there were any bytes.
    fn read(&mut self, id: StreamId, has_forgery: bool) -> bool {
        let transfer = self.transfers.entry(id).or_default();
        let streams = &mut self.session.streams;
        match streams.read(id) {
            Read::Data(bytes) => {
                let size = if has_datagrams(id) { DATAGRAM_BYTES } else { bytes.len() };
                assert!(has_forgery || bytes == content(id, transfer.read, size), "a wrong byte");
                transfer.read += bytes.len();
                streams.take(id, bytes.len() as u64);
                return true;
            }
            Read::End(_) => {
                streams.take_end(id);
                transfer.has_ended = true;
            }
            Read::Blocked | Read::Reset(_) => {}
        }
        false
    }
}
