//! Users and their relay on virtual time. Every byte that is read is checked.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::{Buf, Bytes};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use tollgate_mux::{
    Carrier, LaneId, Read, Role, SendState, Session, Side, StreamId, Streams, Time,
};

use crate::wire::{Conditions, Cubic, Wire};

pub const ENDLESS: u64 = 1 << 50;
const STEP: Duration = Duration::from_millis(1);
const PERIOD: usize = 1_000_003;
static CONTENT: LazyLock<Bytes> = LazyLock::new(|| {
    let mut bytes = vec![0; PERIOD];
    StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
    bytes.repeat(2).into()
});

fn content(stream: StreamId, offset: u64, size: usize) -> Bytes {
    let start = ((offset + 7919 * u64::from(stream)) % PERIOD as u64) as usize;
    CONTENT.slice(start..start + size.min(PERIOD))
}

/// A stream that the relay is asked for this many bytes on is a call.
pub const CALL: u64 = u64::MAX;

fn state(streams: &Streams, id: StreamId) -> SendState {
    streams.outgoing(id).map_or(SendState::Reset(0), |outgoing| outgoing.state)
}

/// One end of a stream.
#[derive(Debug, Default)]
pub struct Transfer {
    to_write: u64,
    written: u64,
    pub read: u64,
    pub ended_at: Option<Time>,
    pub read_at: Time,
    pub longest_gap: Duration,
    is_call: bool,
    is_released: bool,
}

pub struct End {
    pub session: Session,
    pub transfers: BTreeMap<StreamId, Transfer>,
    /// The one-way delay of each datagram that arrived.
    pub delays: Vec<Duration>,
    /// Its host does nothing until then.
    pub paused_until: Time,
    inbox: BTreeMap<(Time, u64), (LaneId, u64, Bytes)>,
    /// When each ordered lane's last packet arrives.
    last_arrivals: BTreeMap<LaneId, Time>,
    due: Option<Time>,
}

impl End {
    fn new(side: Side) -> Self {
        let mut session = Session::new(side, Time::ZERO);
        session.streams.set_buffer(32 << 20, 16 << 20);
        Self {
            session,
            transfers: BTreeMap::new(),
            delays: Vec::new(),
            paused_until: Time::ZERO,
            inbox: BTreeMap::new(),
            last_arrivals: BTreeMap::new(),
            due: Some(Time::ZERO),
        }
    }

    fn run_applications(&mut self, now: Time) {
        let streams = &mut self.session.streams;
        while let Some(id) = streams.accept() {
            let to_write = streams.head(id).expect("it was accepted").clone().get_u64();
            self.transfers.insert(id, Transfer { to_write, ..Transfer::default() });
        }
        for (&id, transfer) in self.transfers.iter_mut().filter(|(_, it)| !it.is_released) {
            while transfer.to_write != CALL
                && state(streams, id) == SendState::Open
                && streams.room(id) > 0
            {
                let size = (transfer.to_write - transfer.written).min(streams.room(id) as u64);
                let bytes = content(id, transfer.written, size as usize);
                transfer.written += bytes.len() as u64;
                streams.write(id, bytes);
                if transfer.written == transfer.to_write {
                    streams.finish(id, 0);
                }
            }
            while transfer.ended_at.is_none() {
                match streams.read(id) {
                    Read::Data(mut datagram) if transfer.is_call => {
                        streams.take(id, datagram.len() as u64);
                        self.delays.push(now - Duration::from_micros(datagram.get_u64()));
                    }
                    Read::Data(bytes) => {
                        assert!(bytes == content(id, transfer.read, bytes.len()), "a wrong byte");
                        streams.take(id, bytes.len() as u64);
                        transfer.read += bytes.len() as u64;
                        transfer.longest_gap = transfer.longest_gap.max(now - transfer.read_at);
                        transfer.read_at = now;
                    }
                    Read::Blocked => break,
                    Read::End(_) | Read::Reset(_) => {
                        streams.take_end(id);
                        transfer.ended_at = Some(now);
                    }
                }
            }
            let is_sent = matches!(state(streams, id), SendState::Delivered | SendState::Reset(_));
            if is_sent && transfer.ended_at.is_some() {
                streams.release(id, 0);
                transfer.is_released = true;
            }
        }
    }
}

pub struct User {
    /// The client and the relay.
    pub ends: [End; 2],
    /// Each lane's carrier and link.
    lanes: BTreeMap<LaneId, (Carrier, usize)>,
}

pub struct World {
    pub now: Time,
    pub rng: StdRng,
    /// Each link's way up and way down.
    pub links: Vec<[Wire; 2]>,
    pub users: Vec<User>,
    /// It shares the first link's way down.
    pub rival: Option<Cubic>,
    packets: u64,
}

impl World {
    pub fn new(seed: u64, links: &[Conditions]) -> Self {
        Self {
            now: Time::ZERO,
            rng: StdRng::seed_from_u64(seed),
            links: links.iter().map(|link| [Wire::new(*link), Wire::new(*link)]).collect(),
            users: Vec::new(),
            rival: None,
            packets: 0,
        }
    }

    /// One user with one UDP lane, which has had a second to prove itself.
    pub fn on_udp(seed: u64, link: Conditions) -> Self {
        let mut world = Self::new(seed, &[link]);
        world.add_user(&[(Carrier::Datagram, Role::Main, 0)]);
        world.run(1.0);
        world
    }

    pub fn add_user(&mut self, lanes: &[(Carrier, Role, usize)]) -> usize {
        let mut user =
            User { ends: [End::new(Side::Client), End::new(Side::Relay)], lanes: BTreeMap::new() };
        for (id, &(carrier, role, link)) in (0..).zip(lanes) {
            user.lanes.insert(id, (carrier, link));
            for end in &mut user.ends {
                end.session.add_lane(id, carrier, role, self.now);
            }
        }
        self.users.push(user);
        self.users.len() - 1
    }

    pub fn change(&mut self, link: usize, change: impl Fn(&mut Conditions)) {
        self.links[link].iter_mut().for_each(|wire| change(&mut wire.conditions));
    }

    pub fn client(&mut self, user: usize) -> &mut End {
        self.users[user].ends[0].due = Some(self.now);
        &mut self.users[user].ends[0]
    }

    /// Has every end look at its session again.
    pub fn wake(&mut self) {
        self.users
            .iter_mut()
            .flat_map(|user| &mut user.ends)
            .for_each(|end| end.due = Some(self.now));
    }

    /// Opens a stream that carries so many bytes each way.
    pub fn open(&mut self, user: usize, up: u64, down: u64) -> StreamId {
        let read_at = self.now;
        let client = self.client(user);
        let id =
            client.session.streams.open(down.to_be_bytes().to_vec().into()).expect("ids are left");
        client.transfers.insert(
            id,
            Transfer { to_write: up, read_at, is_call: down == CALL, ..Transfer::default() },
        );
        id
    }

    pub fn download(&self, user: usize, id: StreamId) -> &Transfer {
        &self.users[user].ends[0].transfers[&id]
    }

    /// Has the relay send a call's datagram.
    pub fn speak(&mut self, user: usize, id: StreamId) {
        let mut datagram = (self.now.as_micros() as u64).to_be_bytes().to_vec();
        datagram.resize(160, 0);
        let relay = &mut self.users[user].ends[1];
        relay.session.streams.write_datagram(id, datagram.into());
        relay.due = Some(self.now);
    }

    /// The payload that each user's end has read in that time, in Mbit/s.
    pub fn mbps(&mut self, side: Side, seconds: f64) -> Vec<f64> {
        let taken = |world: &Self| -> Vec<u64> {
            let ends = world.users.iter().map(|user| &user.ends[usize::from(side == Side::Relay)]);
            ends.map(|end| end.transfers.values().map(|transfer| transfer.read).sum()).collect()
        };
        let before = taken(self);
        self.run(seconds);
        taken(self)
            .iter()
            .zip(before)
            .map(|(after, before)| (after - before) as f64 * 8e-6 / seconds)
            .collect()
    }

    pub fn run(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end {
            self.now += STEP;
            if let Some(rival) = &mut self.rival {
                rival.step(&mut self.links[0][1], self.now, &mut self.rng);
            }
            for user in 0..self.users.len() {
                self.step(user, 0);
                self.step(user, 1);
            }
        }
    }

    /// An end runs only when a packet comes or a timer is due, so a timer that it forgets shows as a hang.
    fn step(&mut self, user: usize, side: usize) {
        let now = self.now;
        let User { ends, lanes } = &mut self.users[user];
        let [end, peer] = ends.get_disjoint_mut([side, 1 - side]).expect("two ends");
        let has_mail =
            |end: &End| end.inbox.first_key_value().is_some_and(|((at, _), _)| *at <= now);
        if now < end.paused_until || !has_mail(end) && end.due.is_none_or(|due| now < due) {
            return;
        }
        while has_mail(end) {
            let (_, (lane, number, packet)) = end.inbox.pop_first().expect("it has mail");
            end.session.handle_packet(lane, number, packet, now).expect("the peer is honest");
        }
        end.session.handle_timeout(now);
        let mut is_blocked = false;
        let mut has_sent = true;
        while std::mem::take(&mut has_sent) {
            end.run_applications(now);
            for (&lane, &(carrier, link)) in lanes.iter() {
                let wire = &mut self.links[link][side];
                let is_ordered = carrier == Carrier::Ordered;
                // TCP keeps a short queue, and its socket takes nothing beyond that.
                if is_ordered && wire.queue(now) > Duration::from_millis(30) {
                    is_blocked = true;
                    continue;
                }
                let mut packet = Vec::new();
                let Some(number) = end.session.poll_packet(lane, &mut packet, now) else {
                    continue;
                };
                has_sent = true;
                let rng = &mut self.rng;
                let Some(mut arrival) = wire.pass(packet.len(), now, rng) else { continue };
                let mut copies = 1;
                if is_ordered {
                    let mut repairs = 0;
                    for _ in packet.chunks(1448) {
                        repairs = repairs.max((0..1000).take_while(|_| wire.loses(rng)).count());
                    }
                    let last = end.last_arrivals.entry(lane).or_default();
                    arrival = (arrival + wire.conditions.rtt() * repairs as u32 * 5 / 4).max(*last);
                    *last = arrival;
                } else {
                    arrival += Duration::from_millis(10)
                        * rng.random_bool(wire.conditions.reordered).into();
                    copies += usize::from(rng.random_bool(wire.conditions.duplicated));
                    copies *= usize::from(!wire.loses(rng));
                }
                for packet in std::iter::repeat_n(Bytes::from(packet), copies) {
                    self.packets += 1;
                    peer.inbox.insert((arrival, self.packets), (lane, number, packet));
                }
            }
        }
        end.due = if is_blocked { Some(now) } else { end.session.next_timer(now) };
    }
}
