//! Sockets: masked UDP, TLS connections with frames, and applications' TCP.

use std::collections::HashMap;
use std::io::{self, ErrorKind, IoSliceMut, Read as _, Write};
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BytesMut};
use mio::net::{TcpStream, UdpSocket};
use mio::{Interest, Poll, Token};
use socket2::{Domain, SockRef, Socket, Type};
use tollgate_multipath::{Read, Route, Session, StreamId};

pub const PACKET: u8 = 0;
const MESSAGE: u8 = 1;
pub const UDP: Token = Token(0);

#[derive(BorshSerialize, BorshDeserialize, Debug)]
pub enum Message {
    Hello { session: u64, route: Route, exit: Option<([u8; 4], u16)>, wants_answer: bool },
    Answer { mbps: u32 },
    Room(u64),
    Receipt([u8; 104]),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Debug)]
pub enum Way {
    Udp(SocketAddr, u32),
    Tls(Token),
}

pub enum Frame {
    Packet(BytesMut),
    Message(Message),
    Closed,
}

fn frame(kind: u8, payload: BytesMut) -> Option<Frame> {
    if kind == PACKET {
        Some(Frame::Packet(payload))
    } else {
        borsh::from_slice(&payload).ok().map(Frame::Message)
    }
}

pub fn knob(name: &str, default: f64) -> f64 {
    std::env::var(name).ok().and_then(|value| value.parse().ok()).unwrap_or(default)
}

pub fn set_option(socket: &impl AsRawFd, level: i32, name: i32, value: u32) {
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), 4) };
}

pub struct Link {
    pub socket: TcpStream,
    tls: rustls::Connection,
    input: BytesMut,
    pub output: Vec<u8>,
    pub sent: u64,
    pub room: u64,
    pub brake: crate::brake::Brake,
}

impl Link {
    fn flush(&mut self) {
        while self.tls.wants_write() {
            self.tls.write_tls(&mut self.output).unwrap();
        }
        if !self.output.is_empty()
            && let Ok(size) = self.socket.write(&self.output)
        {
            self.output.drain(..size);
        }
    }
}

pub struct Net {
    pub poll: Poll,
    udp: UdpSocket,
    state: noq_udp::UdpSocketState,
    key: [u8; 32],
    pub links: HashMap<Token, Link>,
    pub client_tls: Arc<rustls::ClientConfig>,
    pub source: Option<IpAddr>,
    next: usize,
    scratch: Vec<u8>,
    inbox: Vec<u8>,
}

fn mask(key: &[u8; 32], datagram: &mut [u8]) {
    let (head, nonce) = datagram.split_at_mut(datagram.len() - 16);
    let stream = blake3::keyed_hash(key, nonce);
    head.iter_mut().zip(stream.as_bytes()).for_each(|(byte, mask)| *byte ^= mask);
}

impl Net {
    pub fn new(
        bind: SocketAddr,
        secret: &str,
        client_tls: Arc<rustls::ClientConfig>,
        source: Option<IpAddr>,
    ) -> Self {
        let poll = Poll::new().unwrap();
        let mut udp = UdpSocket::bind(bind).unwrap();
        let state = noq_udp::UdpSocketState::new((&udp).into()).unwrap();
        let _ = SockRef::from(&udp).set_recv_buffer_size(4 << 20);
        let _ = SockRef::from(&udp).set_send_buffer_size(4 << 20);
        poll.registry().register(&mut udp, UDP, Interest::READABLE).unwrap();
        let key = *blake3::hash(secret.as_bytes()).as_bytes();
        Self {
            poll,
            udp,
            state,
            key,
            links: HashMap::new(),
            client_tls,
            source,
            next: 10,
            scratch: Vec::new(),
            inbox: vec![0; 8 << 16],
        }
    }

    pub fn register(&mut self, source: &mut impl mio::event::Source, interest: Interest) -> Token {
        self.next += 1;
        self.poll.registry().register(source, Token(self.next), interest).unwrap();
        Token(self.next)
    }

    pub fn adopt(&mut self, mut socket: TcpStream, mut tls: rustls::Connection) -> Token {
        let _ = socket.set_nodelay(true);
        let _ = SockRef::from(&socket).set_tcp_congestion(b"bbr");
        set_option(&socket, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, 16 << 10);
        set_option(&socket, libc::IPPROTO_TCP, 44, 1500); // TCP_RTO_MAX_MS
        tls.set_buffer_limit(None);
        let token = self.register(&mut socket, Interest::READABLE | Interest::WRITABLE);
        let brake = crate::brake::Brake::default();
        self.links.insert(
            token,
            Link {
                socket,
                tls,
                input: BytesMut::new(),
                output: Vec::new(),
                sent: 0,
                room: u64::MAX,
                brake,
            },
        );
        token
    }

    pub fn dial(&mut self, to: SocketAddr) -> Way {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_nonblocking(true).unwrap();
        if let Some(source) = self.source {
            let _ = socket.bind(&SocketAddr::new(source, 0).into());
        }
        let _ = socket.connect(&to.into());
        let tls =
            rustls::ClientConnection::new(self.client_tls.clone(), "site.test".try_into().unwrap())
                .unwrap();
        Way::Tls(self.adopt(TcpStream::from_std(socket.into()), tls.into()))
    }

    pub fn room(&self, way: Way) -> usize {
        let Way::Tls(token) = way else { return usize::MAX };
        self.links
            .get(&token)
            .filter(|link| link.output.is_empty())
            .map_or(0, |link| link.room.saturating_sub(link.sent) as usize)
    }

    pub fn tell(&mut self, way: Way, message: &Message) {
        let mut bytes = borsh::to_vec(message).unwrap();
        if let Way::Udp(..) = way {
            bytes.extend(rand::random::<[u8; 16]>());
        }
        self.send(way, MESSAGE, [&bytes[..]]);
    }

    pub fn send<'a>(&mut self, way: Way, kind: u8, packets: impl IntoIterator<Item = &'a [u8]>) {
        self.scratch.clear();
        match way {
            Way::Udp(destination, circuit) => {
                let mut segment = 0;
                let flush = |contents: &[u8], segment: usize| {
                    let segment_size = (contents.len() > segment).then_some(segment);
                    let transmit = noq_udp::Transmit {
                        destination,
                        ecn: None,
                        contents,
                        segment_size,
                        src_ip: None,
                    };
                    let _ = self.state.try_send((&self.udp).into(), &transmit);
                };
                for packet in packets {
                    let size = packet.len() + 5;
                    if !self.scratch.is_empty()
                        && (size > segment
                            || self.scratch.len() % segment != 0
                            || self.scratch.len() / segment >= 44)
                    {
                        flush(&self.scratch, segment);
                        self.scratch.clear();
                    }
                    let start = self.scratch.len();
                    if start == 0 {
                        segment = size;
                    }
                    self.scratch.extend(circuit.to_le_bytes());
                    self.scratch.push(kind);
                    self.scratch.extend_from_slice(packet);
                    mask(&self.key, &mut self.scratch[start..]);
                }
                flush(&self.scratch, segment);
            }
            Way::Tls(token) => {
                let Some(link) = self.links.get_mut(&token) else { return };
                for packet in packets {
                    self.scratch
                        .extend((packet.len() as u16 | u16::from(kind) << 15).to_le_bytes());
                    self.scratch.extend_from_slice(packet);
                    link.sent += if kind == PACKET { packet.len() as u64 } else { 0 };
                }
                let _ = link.tls.writer().write_all(&self.scratch);
                link.flush();
            }
        }
    }

    /// Reads what this token has, if it is a carrier's.
    pub fn receive(&mut self, event: &mio::event::Event, frames: &mut Vec<(Way, Frame)>) -> bool {
        let token = event.token();
        if token == UDP {
            loop {
                let mut metas = [noq_udp::RecvMeta::default(); 8];
                let mut slices: Vec<_> =
                    self.inbox.chunks_mut(1 << 16).map(IoSliceMut::new).collect();
                let Ok(count) = self.state.recv((&self.udp).into(), &mut slices, &mut metas) else {
                    break;
                };
                for (meta, slice) in metas.iter().zip(&slices).take(count) {
                    let mut all = BytesMut::from(&slice[..meta.len]);
                    while all.len() > 21 {
                        let mut datagram = all.split_to(meta.stride.min(all.len()));
                        mask(&self.key, &mut datagram);
                        let way = Way::Udp(meta.addr, datagram.get_u32_le());
                        let kind = datagram.get_u8();
                        if kind != PACKET {
                            datagram.truncate(datagram.len() - 16);
                        }
                        frames.extend(frame(kind, datagram).map(|frame| (way, frame)));
                    }
                }
                if count < 8 {
                    break;
                }
            }
            return true;
        }
        let Some(link) = self.links.get_mut(&token) else { return false };
        let mut is_closed = event.is_error();
        while event.is_readable() && !is_closed {
            let size = match link.socket.read(&mut self.inbox) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                other => other.unwrap_or(0),
            };
            is_closed = size == 0;
            if size == 1448 {
                set_option(&link.socket, libc::IPPROTO_TCP, libc::TCP_QUICKACK, 1);
            }
            let mut rest = &self.inbox[..size];
            while !rest.is_empty() && !is_closed {
                is_closed = link.tls.read_tls(&mut rest).is_err()
                    || link.tls.process_new_packets().is_err();
                let mut reader = link.tls.reader();
                while let Ok(chunk @ [_, ..]) = io::BufRead::fill_buf(&mut reader) {
                    let size = chunk.len();
                    link.input.extend_from_slice(chunk);
                    io::BufRead::consume(&mut reader, size);
                }
            }
            if size < self.inbox.len() && !event.is_read_closed() {
                break;
            }
        }
        while let [low, high, rest @ ..] = &link.input[..] {
            let (kind, size) = (high >> 7, usize::from(u16::from_le_bytes([*low, high & 127])));
            if rest.len() < size {
                break;
            }
            link.input.advance(2);
            match frame(kind, link.input.split_to(size)) {
                Some(Frame::Message(Message::Room(room))) => link.room = room,
                other => frames.extend(other.map(|frame| (Way::Tls(token), frame))),
            }
        }
        link.flush();
        if is_closed {
            self.links.remove(&token);
            frames.push((Way::Tls(token), Frame::Closed));
        }
        true
    }

    pub fn wait(&mut self, events: &mut mio::Events, until: Instant) {
        let _ = self.poll.poll(
            events,
            Some(until.saturating_duration_since(Instant::now()).min(Duration::from_secs(1))),
        );
    }
}

/// An application's or a site's socket, joined to a stream.
pub struct Pipe {
    pub socket: TcpStream,
    pub can_read: bool,
    pub can_write: bool,
    is_closing: bool,
    pending: Vec<u8>,
    incoming: Read,
    has_read_all: bool,
    has_written_all: bool,
}

impl Pipe {
    pub fn new(socket: TcpStream) -> Self {
        let _ = socket.set_nodelay(true);
        let (pending, incoming) = (Vec::new(), Read::Open);
        Self {
            socket,
            can_read: false,
            can_write: false,
            is_closing: false,
            pending,
            incoming,
            has_read_all: false,
            has_written_all: false,
        }
    }

    pub fn note(&mut self, event: &mio::event::Event) {
        self.is_closing |= event.is_read_closed() || event.is_error();
        self.can_read |= event.is_readable() || self.is_closing;
        self.can_write |= event.is_writable() || event.is_error();
    }

    /// Moves bytes both ways and counts them. Returns whether the pipe goes on.
    pub fn pump(
        &mut self,
        now: Instant,
        session: &mut Session,
        id: StreamId,
        from: &mut u64,
        to: &mut u64,
    ) -> bool {
        match self.try_pump(now, session, id, from, to) {
            Ok(()) => !(self.has_read_all && self.has_written_all),
            Err(_) => {
                session.cancel(id);
                let _ = SockRef::from(&self.socket).set_linger(Some(Duration::ZERO));
                false
            }
        }
    }

    fn try_pump(
        &mut self,
        now: Instant,
        session: &mut Session,
        id: StreamId,
        from: &mut u64,
        to: &mut u64,
    ) -> io::Result<()> {
        while self.can_read && !self.has_read_all && session.room(id) > 0 {
            let mut bytes = Vec::with_capacity(session.room(id).max(16 << 10));
            match SockRef::from(&self.socket).recv(bytes.spare_capacity_mut()) {
                Ok(0) => {
                    self.has_read_all = true;
                    session.finish(id);
                }
                Ok(size) => {
                    unsafe { bytes.set_len(size) };
                    self.can_read = self.is_closing || size == bytes.capacity();
                    *from += size as u64;
                    session.write(now, id, bytes.into());
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.can_read = false,
                Err(error) => return Err(error),
            }
        }
        while self.can_write && !self.has_written_all {
            if self.pending.is_empty() && self.incoming == Read::Open {
                self.incoming = session.read(id, &mut self.pending, 256 << 10);
            }
            if self.pending.is_empty() {
                match self.incoming {
                    Read::Open => break,
                    Read::Reset => return Err(ErrorKind::ConnectionReset.into()),
                    Read::Finished => {
                        self.has_written_all = true;
                        return self.socket.shutdown(Shutdown::Write);
                    }
                }
            }
            match self.socket.write(&self.pending) {
                Ok(size) => {
                    self.pending.drain(..size);
                    *to += size as u64;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.can_write = false,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
