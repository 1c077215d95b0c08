//! A first hop, and an exit.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use mio::net::{TcpListener, TcpStream, UdpSocket};
use mio::{Interest, Token};
use tollgate_multipath::{Event, Route, Session, StreamId};

use crate::net::{Frame, Message, Net, PACKET, Pipe, Way};
use crate::pay::Account;

#[derive(Default)]
struct User {
    session: Option<Session>,
    ways: BTreeMap<Route, Way>,
    account: Account,
    control: Vec<u8>,
    opening: HashMap<StreamId, Vec<u8>>,
    pipes: HashMap<StreamId, (Token, Pipe)>,
    flows: HashMap<[u8; 8], UdpSocket>,
    due: Option<Instant>,
}

enum Owner {
    Pipe(u64, StreamId),
    Flow(u64, [u8; 8]),
}

struct Circuit {
    session: u64,
    client: Way,
    exit: Way,
    granted: u64,
    window: f64,
    period: (Instant, u64),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Key {
    Udp(u32),
    Tls(Token),
}

fn key(way: Way) -> Key {
    match way {
        Way::Udp(_, circuit) => Key::Udp(circuit),
        Way::Tls(token) => Key::Tls(token),
    }
}

pub fn address(bytes: &[u8]) -> SocketAddr {
    SocketAddr::from((
        [bytes[0], bytes[1], bytes[2], bytes[3]],
        u16::from_be_bytes([bytes[4], bytes[5]]),
    ))
}

pub struct Relay {
    net: Net,
    mbps: f64,
    quic: Arc<noq_proto::ServerConfig>,
    users: HashMap<u64, User>,
    ends: HashMap<Key, (u64, Route)>,
    circuits: Vec<Circuit>,
    circuit_of: HashMap<Key, usize>,
    accounts: HashMap<u64, Account>,
    owners: HashMap<Token, Owner>,
    timers: BTreeSet<(Instant, u64)>,
    dirty: BTreeSet<u64>,
    batch: (Option<Way>, Vec<BytesMut>),
    buffer: Vec<u8>,
}

pub fn run(
    mut net: Net,
    listen: SocketAddr,
    mbps: f64,
    tls: Arc<rustls::ServerConfig>,
    quic: Arc<noq_proto::ServerConfig>,
) {
    let mut listener = TcpListener::bind(listen).unwrap();
    let listening = net.register(&mut listener, Interest::READABLE);
    let mut relay = Relay {
        net,
        mbps,
        quic,
        users: HashMap::new(),
        ends: HashMap::new(),
        circuits: Vec::new(),
        circuit_of: HashMap::new(),
        accounts: HashMap::new(),
        owners: HashMap::new(),
        timers: BTreeSet::new(),
        dirty: BTreeSet::new(),
        batch: (None, Vec::new()),
        buffer: Vec::new(),
    };
    let (mut events, mut frames) = (mio::Events::with_capacity(256), Vec::new());
    let (began, is_verbose) = (Instant::now(), crate::net::knob("VERBOSE", 0.0) > 0.0);
    let (mut tick, mut ticks) = (began, 0);
    loop {
        relay.net.wait(&mut events, relay.timers.first().map_or(tick, |timer| timer.0.min(tick)));
        for event in &events {
            let now = Instant::now();
            if event.token() == listening {
                while let Ok((socket, _)) = listener.accept() {
                    relay
                        .net
                        .adopt(socket, rustls::ServerConnection::new(tls.clone()).unwrap().into());
                }
            } else if relay.net.receive(event, &mut frames) {
                let now = Instant::now();
                frames.drain(..).for_each(|(way, frame)| relay.on_frame(now, way, frame));
                relay.flush();
                relay.on_room(now, Key::Tls(event.token()));
            } else {
                relay.on_socket(now, event);
            }
        }
        let now = Instant::now();
        while let Some(&(due, id)) = relay.timers.first()
            && due <= now
        {
            relay.timers.pop_first();
            let user = relay.users.get_mut(&id).unwrap();
            user.due = None;
            relay.dirty.insert(id);
        }
        while let Some(id) = relay.dirty.pop_first() {
            relay.drive(id);
        }
        if now >= tick {
            tick = now + Duration::from_secs_f64(crate::brake::TICK_S);
            for link in relay.net.links.values_mut().filter(|link| link.sent > 50_000) {
                if std::mem::replace(&mut link.brake.seen, link.sent) + 2000 < link.sent
                    || link.brake.is_busy
                {
                    link.brake.tick(&link.socket);
                    if is_verbose && !link.brake.note.is_empty() {
                        eprintln!(
                            "{:.2} tcp {} {}",
                            (now - began).as_secs_f64(),
                            link.socket.peer_addr().map_or(0, |it| it.port()),
                            std::mem::take(&mut link.brake.note)
                        );
                    }
                }
            }
            ticks += 1;
            for (id, user) in relay.users.iter().filter(|_| is_verbose && ticks % 5 == 0) {
                eprintln!(
                    "{:.2} {} {}",
                    (now - began).as_secs_f64(),
                    id % 1000,
                    user.session.as_ref().map_or(String::new(), Session::describe)
                );
            }
        }
    }
}

impl Relay {
    fn flush(&mut self) {
        if let Some(way) = self.batch.0.take() {
            self.net.send(way, PACKET, self.batch.1.iter().map(|packet| &packet[..]));
            self.batch.1.clear();
        }
    }

    /// A TLS connection may have room again. A first hop lets the exit send about 60 ms more than has left.
    fn on_room(&mut self, now: Instant, key: Key) {
        if let Some((id, _)) = self.ends.get(&key) {
            self.dirty.insert(*id);
        }
        let Some(circuit) = self.circuit_of.get(&key).map(|index| &mut self.circuits[*index])
        else {
            return;
        };
        let Way::Tls(token) = circuit.client else { return };
        let Some(link) = self.net.links.get(&token) else { return };
        let left = link.sent.saturating_sub(link.output.len() as u64);
        let span = (now - circuit.period.0).as_secs_f64();
        if span > 0.05 {
            let rate = left.saturating_sub(circuit.period.1) as f64 / span;
            let kept = if link.output.is_empty() { 1.0 } else { (-2.0 * span).exp() };
            circuit.window = (rate * 0.06).max(circuit.window * kept).clamp(4500.0, 4e6);
            circuit.period = (now, left);
        }
        let account = &self.accounts[&circuit.session];
        let credit = (account.limit(self.mbps) + account.paid / 8).saturating_sub(account.carried);
        let room = (left + circuit.window as u64).min(link.sent + credit);
        if room >= circuit.granted + circuit.window as u64 / 4 {
            circuit.granted = room;
            self.net.tell(circuit.exit, &Message::Room(room));
        }
    }

    fn on_frame(&mut self, now: Instant, way: Way, frame: Frame) {
        if let Frame::Message(Message::Hello { session, exit: Some(exit), .. }) = frame
            && !self.circuit_of.contains_key(&key(way))
        {
            let exit = match way {
                Way::Udp(_, circuit) => Way::Udp(exit.into(), circuit),
                Way::Tls(_) => self.net.dial(exit.into()),
            };
            self.circuit_of
                .extend([(key(way), self.circuits.len()), (key(exit), self.circuits.len())]);
            self.circuits.push(Circuit {
                session,
                client: way,
                exit,
                granted: 0,
                window: 32_000.0,
                period: (now, 0),
            });
            self.accounts.entry(session).or_default();
        }
        match self.circuit_of.get(&key(way)) {
            Some(index) => self.forward(*index, way, frame),
            None => self.terminate(now, way, frame),
        }
    }

    fn forward(&mut self, index: usize, way: Way, frame: Frame) {
        let circuit = &mut self.circuits[index];
        let to = if way == circuit.exit {
            circuit.client
        } else {
            circuit.client = way;
            circuit.exit
        };
        let account = self.accounts.get_mut(&circuit.session).unwrap();
        match frame {
            Frame::Packet(packet) => {
                // What is lost on the way is never signed for, so 1/8 more is allowed.
                if matches!(way, Way::Udp(..))
                    && account.carried > account.limit(self.mbps) + account.paid / 8
                {
                    return;
                }
                account.carried += packet.len() as u64;
                if self.batch.0 != Some(to) {
                    self.flush();
                }
                self.batch.0 = Some(to);
                self.batch.1.push(packet);
            }
            Frame::Message(Message::Receipt(receipt)) => account.take(&receipt),
            Frame::Message(Message::Hello { session, route, wants_answer, .. }) => {
                self.net.tell(to, &Message::Hello { session, route, exit: None, wants_answer });
            }
            Frame::Message(message) => self.net.tell(to, &message),
            Frame::Closed => {
                if let Way::Tls(token) = to {
                    self.net.links.remove(&token);
                }
            }
        }
    }

    fn terminate(&mut self, now: Instant, way: Way, frame: Frame) {
        if let Frame::Message(Message::Hello { session, route, wants_answer, .. }) = frame {
            self.ends.insert(key(way), (session, route));
            let user = self.users.entry(session).or_default();
            if (user.ways.insert(route, way) != Some(way) || (wants_answer && !route.is_reliable()))
                && let Some(session) = &mut user.session
            {
                session.renew(route);
            }
            if wants_answer {
                self.net.tell(way, &Message::Answer { mbps: self.mbps as u32 });
            }
        }
        let Some(&(id, route)) = self.ends.get(&key(way)) else { return };
        let user = self.users.get_mut(&id).unwrap();
        self.dirty.insert(id);
        match (frame, &mut user.session) {
            (Frame::Closed, Some(session)) if user.ways.get(&route) == Some(&way) => {
                return session.remove_route(route);
            }
            (Frame::Closed, _) => return,
            (Frame::Packet(packet), Some(session)) => session.receive(now, packet),
            (Frame::Packet(packet), None) => {
                user.session = Session::accept(now, self.quic.clone(), rand::random(), packet);
                if let Some(session) = &mut user.session {
                    session.set_credit(user.account.limit(self.mbps));
                    user.ways.keys().for_each(|route| session.hear(now, *route));
                }
            }
            _ => {}
        }
        if let Some(session) = &mut user.session {
            session.hear(now, route);
        }
        if !route.is_reliable() {
            user.ways.insert(route, way);
        }
    }

    fn on_socket(&mut self, now: Instant, event: &mio::event::Event) {
        match self.owners.get(&event.token()) {
            Some(&Owner::Pipe(id, stream)) => {
                if let Some((_, pipe)) = self.users.get_mut(&id).unwrap().pipes.get_mut(&stream) {
                    pipe.note(event);
                }
                self.pump(now, id, stream);
                self.dirty.insert(id);
            }
            Some(&Owner::Flow(id, header)) => {
                let (user, mut bytes) = (self.users.get_mut(&id).unwrap(), [0; 2000]);
                while let Ok(size) = user.flows[&header].recv(&mut bytes) {
                    user.session
                        .as_mut()
                        .unwrap()
                        .send_datagram([&header, &bytes[..size]].concat().into());
                }
                self.dirty.insert(id);
            }
            None => {}
        }
    }

    fn pump(&mut self, now: Instant, id: u64, stream: StreamId) {
        let user = self.users.get_mut(&id).unwrap();
        let session = user.session.as_mut().unwrap();
        if stream.index() == 0 {
            session.read(stream, &mut user.control, usize::MAX);
            let whole = user.control.len() / 104 * 104;
            if whole > 0 {
                user.account.take(&user.control[whole - 104..whole]);
                user.control.drain(..whole);
            }
        } else if let Some(header) = user.opening.get_mut(&stream) {
            session.read(stream, header, 6);
            if header.len() == 6
                && let Ok(mut socket) = TcpStream::connect(address(header))
            {
                user.opening.remove(&stream);
                let token = self.net.register(&mut socket, Interest::READABLE | Interest::WRITABLE);
                self.owners.insert(token, Owner::Pipe(id, stream));
                user.pipes.insert(stream, (token, Pipe::new(socket)));
            }
        } else if let Some((token, pipe)) = user.pipes.get_mut(&stream)
            && !pipe.pump(now, session, stream, &mut 0, &mut user.account.carried)
        {
            self.owners.remove(token);
            user.pipes.remove(&stream);
        }
        session.set_credit(user.account.limit(self.mbps).saturating_sub(user.account.carried));
    }

    fn drive(&mut self, id: u64) {
        loop {
            let now = Instant::now();
            let user = self.users.get_mut(&id).unwrap();
            let Some(session) = &mut user.session else { return };
            match session.poll_event(now) {
                Some(Event::Opened(stream)) => {
                    user.opening.insert(stream, Vec::new());
                    self.pump(now, id, stream);
                }
                Some(Event::Readable(stream) | Event::Writable(stream)) => {
                    self.pump(now, id, stream)
                }
                Some(Event::Stopped(stream)) => {
                    session.cancel(stream);
                    user.pipes.remove(&stream);
                }
                Some(Event::Datagram(bytes)) => {
                    let header: [u8; 8] = bytes[..8].try_into().unwrap();
                    user.account.carried += bytes.len() as u64;
                    let socket = user.flows.entry(header).or_insert_with(|| {
                        let mut socket = UdpSocket::bind("0.0.0.0:0".parse().unwrap()).unwrap();
                        socket.connect(address(&header[2..])).unwrap();
                        self.owners.insert(
                            self.net.register(&mut socket, Interest::READABLE),
                            Owner::Flow(id, header),
                        );
                        socket
                    });
                    let _ = socket.send(&bytes[8..]);
                }
                Some(_) => {}
                None => {
                    let room = |route| user.ways.get(&route).map_or(0, |way| self.net.room(*way));
                    let Some(transmit) = session.poll_transmit(now, &mut self.buffer, room) else {
                        let due = session.poll_timeout();
                        if let Some(old) = std::mem::replace(&mut user.due, due) {
                            self.timers.remove(&(old, id));
                        }
                        self.timers.extend(due.map(|due| (due, id)));
                        return;
                    };
                    for route in transmit.routes {
                        self.net.send(
                            user.ways[&route],
                            PACKET,
                            self.buffer.chunks(transmit.packet_bytes),
                        );
                    }
                }
            }
        }
    }
}
