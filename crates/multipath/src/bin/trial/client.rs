//! A SOCKS proxy with one session for each exit.

use std::collections::{BTreeMap, HashMap};
use std::io::{Read as _, Write};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::net::{TcpListener, UdpSocket};
use mio::{Interest, Token};
use parking_lot::Mutex;
use tollgate_multipath::{Carrier, Event, Route, Session, StreamId};

use crate::net::{Frame, Message, Net, PACKET, Pipe, Way, knob};
use crate::pay::Payer;

const TICK: Duration = Duration::from_millis(50);

struct Leg {
    way: Way,
    began: Instant,
    heard: Option<Instant>,
    sent: Instant,
    asked: Instant,
}

struct Exit {
    id: u64,
    address: SocketAddr,
    session: Session,
    control: Option<StreamId>,
    legs: BTreeMap<Route, Leg>,
    payer: Payer,
    hop_payers: Vec<Payer>,
    streams: HashMap<StreamId, Token>,
    active_at: Instant,
    /// When it was first asked something that it has not answered.
    waiting_since: Option<Instant>,
    is_dead: bool,
    mbps: f64,
    period: (Instant, u64),
    is_bottleneck: bool,
}

enum State {
    Greeting,
    Request,
    Waiting([u8; 6]),
    Open(usize, StreamId, [u8; 6]),
    Held,
}

pub struct Client {
    net: Net,
    hops: Vec<SocketAddr>,
    exits: Vec<Exit>,
    apps: HashMap<Token, (Pipe, State)>,
    flows: Vec<(Token, UdpSocket, Option<SocketAddr>)>,
    buffer: Vec<u8>,
    local: Option<IpAddr>,
}

pub fn run(
    mut net: Net,
    socks: SocketAddr,
    api: SocketAddr,
    hops: Vec<SocketAddr>,
    exits: Vec<SocketAddr>,
    quic: noq_proto::ClientConfig,
) {
    let totals = Arc::new(Mutex::new(Vec::<u64>::new()));
    let shown = totals.clone();
    std::thread::spawn(move || {
        for mut socket in std::net::TcpListener::bind(api).unwrap().incoming().flatten() {
            let _ = socket.read(&mut [0; 2000]);
            let rows: Vec<_> =
                shown.lock().iter().map(|total| format!("{{\"signed_bytes\":{total}}}")).collect();
            let _ = write!(socket, "HTTP/1.0 200 OK\r\n\r\n[{}]", rows.join(","));
        }
    });
    let mut listener = TcpListener::bind(socks).unwrap();
    let listening = net.register(&mut listener, Interest::READABLE);
    let now = Instant::now();
    let exits = exits.into_iter().map(|address| Exit {
        id: rand::random(),
        address,
        session: Session::connect(now, quic.clone(), rand::random()).unwrap(),
        control: None,
        legs: BTreeMap::new(),
        payer: Payer::new(),
        hop_payers: hops.iter().map(|_| Payer::new()).collect(),
        streams: HashMap::new(),
        active_at: now,
        waiting_since: None,
        is_dead: false,
        mbps: f64::MAX,
        period: (now, 0),
        is_bottleneck: false,
    });
    let mut client = Client {
        exits: exits.collect(),
        net,
        hops,
        apps: HashMap::new(),
        flows: Vec::new(),
        buffer: Vec::new(),
        local: None,
    };
    let (mut events, mut frames, mut tick) = (mio::Events::with_capacity(256), Vec::new(), now);
    loop {
        let due = client
            .exits
            .iter()
            .filter_map(|exit| exit.session.poll_timeout())
            .fold(tick, Instant::min);
        client.net.wait(&mut events, due);
        let now = Instant::now();
        for event in &events {
            if event.token() == listening {
                while let Ok((mut socket, _)) = listener.accept() {
                    let token =
                        client.net.register(&mut socket, Interest::READABLE | Interest::WRITABLE);
                    client.apps.insert(token, (Pipe::new(socket), State::Greeting));
                }
            } else if client.net.receive(event, &mut frames) {
                let now = Instant::now();
                frames.drain(..).for_each(|(way, frame)| client.on_frame(now, way, frame));
            } else if let Some((pipe, _)) = client.apps.get_mut(&event.token()) {
                pipe.note(event);
                client.pump(now, event.token());
            } else {
                client.on_flow(now, event.token());
            }
        }
        let now = Instant::now();
        if now >= tick {
            tick = now + TICK;
            client.tick(now);
            let payers =
                client.exits.iter().flat_map(|exit| exit.hop_payers.iter().chain([&exit.payer]));
            *totals.lock() = payers.map(|payer| payer.signed).collect();
        }
        (0..client.exits.len()).for_each(|index| client.drive(now, index));
    }
}

impl Client {
    fn hello(&mut self, now: Instant, index: usize, route: Route, wants_answer: bool) {
        let exit = &mut self.exits[index];
        let SocketAddr::V4(address) = exit.address else { panic!("IPv4 only") };
        let onward = (!self.hops.is_empty()).then(|| (address.ip().octets(), address.port()));
        let leg = exit.legs.get_mut(&route).unwrap();
        leg.sent = now;
        if wants_answer {
            leg.asked = now;
            exit.waiting_since.get_or_insert(now);
        }
        self.net
            .tell(leg.way, &Message::Hello { session: exit.id, route, exit: onward, wants_answer });
    }

    fn add_leg(&mut self, now: Instant, index: usize, route: Route) {
        let exit = &mut self.exits[index];
        if exit.legs.contains_key(&route) {
            return;
        }
        let to = self.hops.get(usize::from(route.hop)).copied().unwrap_or(exit.address);
        let way =
            if route.is_reliable() { self.net.dial(to) } else { Way::Udp(to, rand::random()) };
        exit.legs.insert(route, Leg { way, began: now, heard: None, sent: now, asked: now });
        self.hello(now, index, route, true);
    }

    fn tick(&mut self, now: Instant) {
        let hops = self.hops.len().max(1) as u8;
        let is_troubled = |exit: &Exit| {
            !exit.is_dead
                && exit
                    .waiting_since
                    .is_some_and(|since| now - since > 2 * exit.session.rtt() + TICK)
        };
        let any_troubled = self.exits.iter().any(is_troubled);
        let has_moved = self.has_moved();
        for index in 0..self.exits.len() {
            let exit = &mut self.exits[index];
            if has_moved {
                exit.legs.keys().for_each(|route| exit.session.renew(*route));
                for (_, leg) in exit.legs.extract_if(.., |route, _| route.is_reliable()) {
                    let Way::Tls(token) = leg.way else { continue };
                    self.net.links.remove(&token);
                }
            }
            let span = (now - exit.period.0).as_secs_f64();
            if span >= 0.5 {
                exit.is_bottleneck |=
                    (exit.payer.taken - exit.period.1) as f64 * 8e-6 / span > 0.6 * exit.mbps;
                exit.period = (now, exit.payer.taken);
            }
            let is_active = !exit.is_dead
                && (now - exit.active_at < Duration::from_secs(5) || exit.control.is_none());
            let rtt = exit.session.rtt();
            for hop in 0..hops {
                let udp = Route { hop, carrier: Carrier::Datagrams(1 + hop) };
                self.add_leg(now, index, udp);
                let leg = &self.exits[index].legs[&udp];
                let patience = if leg.heard.is_some() {
                    Duration::from_secs(8)
                } else {
                    Duration::from_millis(700)
                };
                if now - leg.heard.unwrap_or(leg.began) > patience {
                    for number in 0..knob("BULK", 1.0) as u8 {
                        self.add_leg(
                            now,
                            index,
                            Route { hop, carrier: Carrier::Bulk(1 + hop + number * hops) },
                        );
                    }
                    for number in 0..(knob("URGENT", 3.0) as u8).div_ceil(hops) {
                        self.add_leg(now, index, Route { hop, carrier: Carrier::Urgent(number) });
                    }
                }
            }
            let legs = &self.exits[index].legs;
            let quiet = legs
                .values()
                .filter_map(|leg| leg.heard.map(|heard| heard.max(leg.asked)))
                .max()
                .map_or(Duration::ZERO, |at| now - at);
            let is_suspect = (is_active || any_troubled) && quiet > (2 * rtt).max(8 * TICK);
            for route in self.exits[index].legs.keys().copied().collect::<Vec<_>>() {
                let leg = &self.exits[index].legs[&route];
                let silence = now - leg.heard.unwrap_or(leg.began);
                let is_first = matches!(route.carrier, Carrier::Datagrams(_) | Carrier::Urgent(0));
                let pause = match () {
                    () if leg.heard.is_none() && silence > Duration::from_secs(2) => {
                        Duration::from_secs(3)
                    }
                    () if leg.heard.is_none() && !route.is_reliable() => 2 * TICK,
                    () if has_moved || (is_suspect && is_first && leg.heard.is_some()) => {
                        Duration::ZERO
                    }
                    () if route.is_reliable() => Duration::from_secs(if is_first { 5 } else { 25 }),
                    () => Duration::from_secs(3),
                };
                if now - leg.asked >= pause && (silence >= pause || leg.heard.is_none()) {
                    self.hello(now, index, route, true);
                }
            }
        }
        // An exit is given up after a silence through which another went on answering.
        let heard =
            self.exits.iter().flat_map(|exit| exit.legs.values().filter_map(|leg| leg.heard)).max();
        for exit in self.exits.iter_mut().filter(|exit| exit.control.is_some()) {
            let patience = Duration::from_millis(500) + 4 * exit.session.rtt();
            if !exit.is_dead
                && exit.waiting_since.is_some_and(|since| Some(since + patience) < heard)
            {
                exit.is_dead = true;
                for (stream, token) in exit.streams.drain() {
                    exit.session.cancel(stream);
                    self.apps.remove(&token);
                }
            }
        }
        self.pump_waiting(now);
    }

    fn pump_waiting(&mut self, now: Instant) {
        let waiting = self.apps.iter().filter(|(_, (_, state))| matches!(state, State::Waiting(_)));
        waiting
            .map(|(token, _)| *token)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|token| self.pump(now, token));
    }

    /// Whether the system now has another address from which to reach relays.
    fn has_moved(&mut self) -> bool {
        let to = self.hops.first().copied().unwrap_or(self.exits[0].address);
        let socket = std::net::UdpSocket::bind("0.0.0.0:0").unwrap();
        let Ok(local) = socket.connect(to).and_then(|()| socket.local_addr()) else { return false };
        self.local.replace(local.ip()).is_some_and(|old| old != local.ip())
    }

    fn on_frame(&mut self, now: Instant, way: Way, frame: Frame) {
        for exit in &mut self.exits {
            let Some((&route, leg)) = exit.legs.iter_mut().find(|(_, leg)| leg.way == way) else {
                continue;
            };
            match frame {
                Frame::Closed => {
                    exit.legs.remove(&route);
                    return exit.session.remove_route(route);
                }
                Frame::Message(Message::Answer { mbps }) => exit.mbps = mbps.into(),
                Frame::Message(_) => {}
                Frame::Packet(packet) => {
                    if let Some(payer) = exit.hop_payers.get_mut(usize::from(route.hop)) {
                        payer.taken += packet.len() as u64;
                    }
                    exit.session.receive(now, packet);
                }
            }
            leg.heard = Some(now);
            (exit.waiting_since, exit.is_dead) = (None, false);
            return exit.session.hear(now, route);
        }
    }

    /// A site keeps its exit. Others share the first, unless a relay's link has been the limit.
    fn choose(&self, site: &[u8]) -> Option<usize> {
        let mut live = (0..self.exits.len())
            .filter(|index| self.exits[*index].control.is_some() && !self.exits[*index].is_dead);
        if !self.exits.iter().any(|exit| exit.is_bottleneck) {
            return live.next();
        }
        let kept = self.apps.values().find_map(|(_, state)| match state {
            State::Open(index, _, other) if other[..4] == site[..4] => Some(*index),
            _ => None,
        });
        kept.or_else(|| live.min_by_key(|index| self.exits[*index].streams.len()))
    }

    fn pump(&mut self, now: Instant, token: Token) {
        let Some((pipe, state)) = self.apps.get_mut(&token) else { return };
        let mut bytes = [0; 10];
        match *state {
            State::Greeting => match pipe.socket.read(&mut bytes) {
                Ok(1..) => {
                    let _ = pipe.socket.write(&[5, 0]);
                    *state = State::Request;
                }
                Ok(0) => drop(self.apps.remove(&token)),
                Err(_) => {}
            },
            State::Request if pipe.socket.read(&mut bytes).is_ok_and(|size| size == 10) => {
                let mut port = 0;
                *state = State::Waiting(bytes[4..].try_into().unwrap());
                if bytes[1] == 3 {
                    let mut socket = UdpSocket::bind("127.0.0.1:0".parse().unwrap()).unwrap();
                    port = socket.local_addr().unwrap().port();
                    self.flows.push((
                        self.net.register(&mut socket, Interest::READABLE),
                        socket,
                        None,
                    ));
                    *state = State::Held;
                }
                let _ = pipe
                    .socket
                    .write(&[&[5, 0, 0, 1, 127, 0, 0, 1][..], &port.to_be_bytes()].concat());
                self.pump(now, token);
            }
            State::Waiting(site) => {
                let Some(index) = self.choose(&site) else { return };
                let exit = &mut self.exits[index];
                let Some(stream) = exit.session.open(now) else { return };
                exit.session.write(now, stream, site.to_vec().into());
                exit.streams.insert(stream, token);
                self.apps.get_mut(&token).unwrap().1 = State::Open(index, stream, site);
                self.pump(now, token);
            }
            State::Open(index, stream, _) => {
                let exit = &mut self.exits[index];
                let (mut up, mut down) = (0, 0);
                if !pipe.pump(now, &mut exit.session, stream, &mut up, &mut down) {
                    exit.streams.remove(&stream);
                    self.apps.remove(&token);
                }
                exit.payer.taken += up + down;
                exit.active_at = now;
            }
            _ => {}
        }
    }

    fn on_flow(&mut self, now: Instant, token: Token) {
        let Some(number) = self.flows.iter().position(|flow| flow.0 == token) else { return };
        let mut bytes = [0; 2000];
        while let Ok((size, from)) = self.flows[number].1.recv_from(&mut bytes) {
            self.flows[number].2 = Some(from);
            let Some(index) = self.choose(&bytes[4..]) else { continue };
            bytes[2..4].copy_from_slice(&(number as u16).to_be_bytes());
            let exit = &mut self.exits[index];
            exit.session.send_datagram(bytes[2..size].to_vec().into());
            exit.payer.taken += size as u64 - 2;
            exit.active_at = now;
        }
    }

    fn drive(&mut self, now: Instant, index: usize) {
        loop {
            let exit = &mut self.exits[index];
            match exit.session.poll_event(now) {
                Some(Event::Connected) => {
                    exit.control = exit.session.open(now);
                    self.pump_waiting(now);
                }
                Some(Event::Readable(stream) | Event::Writable(stream)) => {
                    if let Some(&token) = exit.streams.get(&stream) {
                        self.pump(now, token);
                    }
                }
                Some(Event::Datagram(bytes)) => {
                    exit.payer.taken += bytes.len() as u64;
                    if let (_, socket, Some(to)) =
                        &self.flows[usize::from(u16::from_be_bytes([bytes[0], bytes[1]]))]
                    {
                        let _ = socket.send_to(&[&[0, 0, 0, 1], &bytes[2..]].concat(), *to);
                    }
                }
                Some(_) => {}
                None => {
                    if let Some(control) = exit.control
                        && let Some(receipt) = exit.payer.poll(now)
                    {
                        exit.session.write_control(control, &receipt);
                    }
                    let room =
                        |route| exit.legs.get(&route).map_or(0, |leg| self.net.room(leg.way));
                    let Some(transmit) = exit.session.poll_transmit(now, &mut self.buffer, room)
                    else {
                        break;
                    };
                    for route in transmit.routes {
                        let Some(leg) = exit.legs.get_mut(&route) else { continue };
                        leg.sent = now;
                        self.net.send(leg.way, PACKET, self.buffer.chunks(transmit.packet_bytes));
                        if let Some(payer) = exit.hop_payers.get_mut(usize::from(route.hop)) {
                            payer.taken += self.buffer.len() as u64;
                        }
                    }
                }
            }
        }
        let exit = &mut self.exits[index];
        for (hop, payer) in exit.hop_payers.iter_mut().enumerate() {
            let Some(receipt) = payer.poll(now) else { continue };
            let mut legs = exit
                .legs
                .iter()
                .filter(|(route, leg)| usize::from(route.hop) == hop && leg.heard.is_some());
            if let Some((_, leg)) = legs.next_back() {
                self.net.tell(leg.way, &Message::Receipt(receipt));
            }
        }
    }
}
