//! One end of a session.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use noq_proto::{
    ClientConfig, ConnectError, Connection, ConnectionHandle, DatagramEvent, Dir, Endpoint,
    FourTuple, PathId, PathStatus, ReadError, ServerConfig, StreamAffinity, StreamEvent, StreamId,
};

use crate::config::{self, ACK_DELAY, PACKET_BYTES};
use crate::lane::Lane;
use crate::outbox::Outbox;
use crate::routes::{Route, Routes};

/// Every lane's address. Sharing one, they need no validation, and no real address reaches QUIC.
const PEER: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 443));
/// The most packets in one transmit, which fit one segmented UDP write.
const BATCH: usize = 44;
/// The least that a full packet has of a stream.
const PAYLOAD_BYTES: usize = PACKET_BYTES - 40;
/// A longer packet is not copied while bulk data crawls.
const SMALL_PACKET: usize = 400;
/// Above this loss, a burst is followed by a ping and its retransmissions are sent twice.
const LOSSY: f64 = 0.002;

/// Something for the application to act on.
#[derive(Debug, PartialEq, Eq)]
pub enum Event {
    /// The handshake is over.
    Connected,
    /// The peer opened a stream.
    Opened(StreamId),
    /// [`Session::read`] has something.
    Readable(StreamId),
    /// [`Session::room`] has grown.
    Writable(StreamId),
    /// The peer takes no more on this stream.
    Stopped(StreamId),
    /// A datagram arrived.
    Datagram(Bytes),
    /// The session is over.
    Closed,
}

/// How a read ended.
#[derive(Debug, PartialEq, Eq)]
pub enum Read {
    /// The stream goes on.
    Open,
    /// All of it has been read.
    Finished,
    /// The peer gave it up.
    Reset,
}

/// Packets of [`Transmit::packet_bytes`] each, except the last, to be sent on each of these routes.
pub struct Transmit {
    /// A route that is named twice gets two copies.
    pub routes: Vec<Route>,
    /// Where to cut the buffer.
    pub packet_bytes: usize,
}

/// One end of a session.
pub struct Session {
    endpoint: Endpoint,
    handle: ConnectionHandle,
    connection: Connection,
    lanes: Vec<Lane>,
    routes: Routes,
    outbox: Outbox,
    events: VecDeque<Event>,
    /// About how many bytes of bulk streams QUIC has yet to send, and how many of those were lost.
    backlog: usize,
    repairs: usize,
    turn: usize,
    wake_at: Option<Instant>,
    refused_at: Option<Instant>,
}

impl Session {
    /// Begins a client's end.
    pub fn connect(
        now: Instant,
        config: ClientConfig,
        seed: [u8; 32],
    ) -> Result<Self, ConnectError> {
        let mut endpoint = Endpoint::new(config::endpoint(seed), None, false);
        let (handle, connection) = endpoint.connect(now, config, PEER, "exit")?;
        Ok(Self::new(endpoint, handle, connection))
    }

    /// Begins an exit's end, if this is a client's first packet.
    pub fn accept(
        now: Instant,
        config: Arc<ServerConfig>,
        seed: [u8; 32],
        packet: BytesMut,
    ) -> Option<Self> {
        let mut endpoint = Endpoint::new(config::endpoint(seed), Some(config), false);
        let event =
            endpoint.handle(now, FourTuple::from_remote(PEER), None, packet, &mut Vec::new());
        let DatagramEvent::NewConnection(incoming) = event? else { return None };
        let (handle, connection) = endpoint.accept(incoming, now, &mut Vec::new(), None).ok()?;
        Some(Self::new(endpoint, handle, connection))
    }

    fn new(endpoint: Endpoint, handle: ConnectionHandle, connection: Connection) -> Self {
        Self {
            lanes: Lane::of(&connection, PathId::ZERO).into_iter().collect(),
            endpoint,
            handle,
            connection,
            routes: Routes::default(),
            outbox: Outbox::new(),
            events: VecDeque::new(),
            backlog: 0,
            repairs: 0,
            turn: 0,
            wake_at: None,
            refused_at: None,
        }
    }

    /// The peer was heard on this route, which may be new.
    pub fn hear(&mut self, now: Instant, route: Route) {
        self.routes.hear(now, route);
    }

    /// This route has a new carrier or address.
    pub fn renew(&mut self, route: Route) {
        if let Some(lane) = route.lane().and_then(|lane| self.lanes.get(lane)) {
            lane.lock().is_renewed = true;
        }
    }

    /// This route's carrier has closed.
    pub fn remove_route(&mut self, route: Route) {
        self.routes.remove(route);
    }

    /// Takes in a packet, whichever route it came by.
    pub fn receive(&mut self, now: Instant, packet: BytesMut) {
        match self.endpoint.handle(now, FourTuple::from_remote(PEER), None, packet, &mut Vec::new())
        {
            Some(DatagramEvent::ConnectionEvent(_, event)) => self.connection.handle_event(event),
            Some(DatagramEvent::NewConnection(incoming)) => self.endpoint.ignore(incoming),
            _ => {}
        }
    }

    /// Opens a stream, unless too many are open or the handshake is not over.
    pub fn open(&mut self, now: Instant) -> Option<StreamId> {
        let id = self.connection.streams().open(Dir::Bi)?;
        self.outbox.insert(now, id);
        Some(id)
    }

    /// How much more the stream should be given.
    pub fn room(&self, id: StreamId) -> usize {
        self.outbox.room(id)
    }

    /// Queues bytes on a stream.
    pub fn write(&mut self, now: Instant, id: StreamId, bytes: Bytes) {
        self.outbox.write(now, &mut self.connection, id, bytes);
    }

    /// Sends a control message on lane 0, free of charge.
    pub fn write_control(&mut self, id: StreamId, bytes: &[u8]) {
        let mut sender = self.connection.send_stream(id);
        let _ = sender.set_affinity(StreamAffinity::Sticky(PathId::ZERO));
        let _ = sender.write(bytes);
    }

    /// Ends this direction of a stream, after what is queued.
    pub fn finish(&mut self, id: StreamId) {
        self.outbox.finish(&mut self.connection, id);
    }

    /// Gives up both directions of a stream.
    pub fn cancel(&mut self, id: StreamId) {
        self.outbox.remove(id);
        let _ = self.connection.send_stream(id).reset(0u32.into());
        let _ = self.connection.recv_stream(id).stop(0u32.into());
    }

    /// Appends to `bytes` until it has `limit`.
    pub fn read(&mut self, id: StreamId, bytes: &mut Vec<u8>, limit: usize) -> Read {
        let mut receiver = self.connection.recv_stream(id);
        let Ok(mut chunks) = receiver.read(true) else { return Read::Reset };
        while bytes.len() < limit {
            match chunks.next(limit - bytes.len()) {
                Ok(Some(chunk)) => bytes.extend_from_slice(&chunk.bytes),
                Ok(None) => return Read::Finished,
                Err(ReadError::Blocked) => break,
                Err(ReadError::Reset(_)) => return Read::Reset,
            }
        }
        Read::Open
    }

    /// Sends a datagram on lane 0.
    pub fn send_datagram(&mut self, bytes: Bytes) {
        self.outbox.charged += bytes.len() as u64;
        let _ = self.connection.datagrams().send(bytes, true);
    }

    /// Lets the payload that has ever been sent reach this total.
    pub fn set_credit(&mut self, total: u64) {
        self.outbox.credit = total;
    }

    /// The round trip of lane 0.
    pub fn rtt(&self) -> Duration {
        self.connection.rtt(PathId::ZERO).unwrap_or_default()
    }

    /// When [`Self::poll_transmit`] is next due.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.routes.last_heard()?;
        self.connection.poll_timeout().into_iter().chain(self.wake_at).min()
    }

    /// The next thing for the application to act on.
    pub fn poll_event(&mut self, now: Instant) -> Option<Event> {
        while let Some(event) = self.connection.poll_endpoint_events() {
            if let Some(event) = self.endpoint.handle_event(self.handle, event) {
                self.connection.handle_event(event);
            }
        }
        while let Some(event) = self.connection.poll() {
            match event {
                noq_proto::Event::Connected => self.events.push_back(Event::Connected),
                noq_proto::Event::ConnectionLost { .. } => self.events.push_back(Event::Closed),
                noq_proto::Event::DatagramReceived => {
                    self.events.extend(
                        std::iter::from_fn(|| self.connection.datagrams().recv())
                            .map(Event::Datagram),
                    );
                }
                noq_proto::Event::Stream(event) => self.on_stream_event(now, event),
                _ => {}
            }
        }
        self.events.pop_front()
    }

    fn on_stream_event(&mut self, now: Instant, event: StreamEvent) {
        match event {
            StreamEvent::Opened { .. } => {
                while let Some(id) = self.connection.streams().accept(Dir::Bi) {
                    self.outbox.insert(now, id);
                    self.events.push_back(Event::Opened(id));
                }
            }
            StreamEvent::Readable { id } if self.events.back() != Some(&Event::Readable(id)) => {
                self.events.push_back(Event::Readable(id));
            }
            StreamEvent::Writable { id } => self.outbox.unblock(id),
            StreamEvent::Finished { id } => self.outbox.remove(id),
            StreamEvent::Stopped { id, .. } => {
                self.outbox.remove(id);
                let _ = self.connection.send_stream(id).reset(0u32.into());
                self.events.push_back(Event::Stopped(id));
            }
            _ => {}
        }
    }

    /// The client opens lanes in order, and both ends keep everything but bulk streams off them.
    fn adopt_lanes(&mut self, now: Instant) {
        while self.lanes.len() <= self.routes.highest_lane() && !self.connection.is_handshaking() {
            let path = PathId::from(self.lanes.len() as u32);
            // Each refusal queues a frame, so it is not tried again at once.
            if self.connection.side().is_client()
                && self.refused_at.is_none_or(|at| now - at > 2 * ACK_DELAY)
            {
                let opened = self.connection.open_path(
                    FourTuple::from_remote(PEER),
                    PathStatus::Backup,
                    now,
                );
                self.refused_at = opened.is_err().then_some(now);
            }
            let Some(lane) = Lane::of(&self.connection, path) else { return };
            let _ = self.connection.set_path_status(path, PathStatus::Backup);
            lane.lock().gate = 0;
            self.lanes.push(lane);
        }
    }

    /// Fills `buffer` with the next packets. `room` says how many bytes a reliable route can take now.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        buffer: &mut Vec<u8>,
        room: impl Fn(Route) -> usize,
    ) -> Option<Transmit> {
        self.adopt_lanes(now);
        self.wake_at = None;
        let patience =
            self.lanes[0].lock().controller.least_rtt() * 3 / 2 + Duration::from_millis(80);
        let usable = self.routes.usable(patience);
        if usable.is_empty() {
            return None;
        }
        if let Some(transmit) = self.build(now, buffer, &usable, 1) {
            return Some(transmit);
        }
        // Timers run only now: noq 1.7 panics if a probe timeout fires while a client's Finished is unsent.
        if self.connection.poll_timeout().is_some_and(|due| due <= now) {
            self.connection.handle_timeout(now);
            if let Some(transmit) = self.build(now, buffer, &usable, 1) {
                return Some(transmit);
            }
        }
        for lane in &self.lanes[1..] {
            let lost = std::mem::take(&mut lane.lock().newly_lost);
            self.backlog += lost;
            self.repairs += lost;
        }
        let bulk_lanes = self.lanes.len() - 1;
        for _ in 0..bulk_lanes {
            self.turn = self.turn % bulk_lanes + 1;
            let route = usable.iter().copied().find(|route| route.lane() == Some(self.turn));
            let transmit =
                route.and_then(|route| self.send_bulk(now, buffer, &usable, route, room(route)));
            if let Some(transmit) = transmit.or_else(|| self.send_ping(now, buffer, &usable, route))
            {
                return Some(transmit);
            }
        }
        None
    }

    fn wake(&mut self, at: Option<Instant>) {
        self.wake_at = self.wake_at.into_iter().chain(at).min();
    }

    fn send_bulk(
        &mut self,
        now: Instant,
        buffer: &mut Vec<u8>,
        usable: &[Route],
        route: Route,
        room: usize,
    ) -> Option<Transmit> {
        let lane = self.lanes[self.turn].clone();
        let bandwidth = lane.lock().controller.bandwidth();
        self.outbox.depth = ((bandwidth / 100.0) as usize).clamp(64 << 10, 256 << 10);
        let has_data = self.backlog > 0 || self.outbox.can_feed();
        let allowance = if route.is_reliable() {
            // A TLS record is of use only when it is whole, so a slow carrier gets short ones.
            let packets =
                (room.min((bandwidth / 100.0) as usize + 2 * PACKET_BYTES)) / PACKET_BYTES;
            if packets == 0 { Err(None) } else { Ok(packets) }
        } else {
            lane.lock().controller.allowance(now)
        };
        let packets = match allowance {
            Ok(packets) => packets.min(BATCH),
            Err(retry_at) => {
                if has_data {
                    lane.lock().controller.on_limited();
                    self.wake(retry_at);
                }
                return None;
            }
        };
        self.outbox
            .steer(&mut self.connection, StreamAffinity::Sticky(PathId::from(self.turn as u32)));
        let is_last_repair =
            self.repairs > 0 && self.backlog <= self.repairs && !self.outbox.can_feed();
        let wanted = ((packets + 1) * PACKET_BYTES).saturating_sub(self.backlog);
        self.backlog += self.outbox.feed(now, &mut self.connection, wanted, &mut self.events);
        lane.lock().gate = u64::MAX / 2;
        let mut transmit = self.build(now, buffer, usable, packets);
        let mut state = lane.lock();
        state.gate = 0;
        let is_full = transmit.is_some() && buffer.len() == packets * PACKET_BYTES;
        self.backlog =
            if is_full { self.backlog.saturating_sub(packets * PAYLOAD_BYTES).max(1) } else { 0 };
        self.repairs = self.repairs.saturating_sub(packets * PACKET_BYTES).min(self.backlog);
        if let Some(transmit) = &mut transmit
            && !route.is_reliable()
            && state.controller.loss > LOSSY
        {
            state.has_bare_tail = true;
            if is_last_repair && !state.controller.is_congested() {
                transmit.routes.push(route);
            }
        }
        transmit
    }

    /// Pings a lane whose losses would otherwise go unnoticed: at the end of a burst, or when it is stuck.
    fn send_ping(
        &mut self,
        now: Instant,
        buffer: &mut Vec<u8>,
        usable: &[Route],
        route: Option<Route>,
    ) -> Option<Transmit> {
        let path = PathId::from(self.turn as u32);
        let lane = self.lanes[self.turn].clone();
        let mut state = lane.lock();
        if state.controller.in_flight == 0 {
            return None;
        }
        let rtt = self.connection.rtt(path)?.min(2 * state.controller.least_rtt()) + ACK_DELAY;
        let due = match route {
            Some(_) if std::mem::take(&mut state.is_renewed) => now,
            Some(route) if route.is_reliable() => return None,
            Some(_) if state.has_bare_tail && self.backlog == 0 && !self.outbox.can_feed() => now,
            Some(_) => {
                state.controller.progress_at.max(state.pinged_at)
                    + rtt.max(self.connection.rtt(path)?).max(5 * ACK_DELAY) * 9 / 8
            }
            None => state.pinged_at + rtt / 2,
        };
        if due > now {
            drop(state);
            self.wake(Some(due));
            return None;
        }
        state.pinged_at = now;
        state.has_bare_tail = false;
        state.gate = u64::MAX / 2;
        drop(state);
        self.outbox.steer(&mut self.connection, StreamAffinity::Block);
        let _ = self.connection.ping_path(path);
        let transmit = self.build(now, buffer, usable, 1);
        lane.lock().gate = 0;
        transmit
    }

    /// Takes what QUIC has for the lanes whose gates are open, and finds its routes.
    fn build(
        &mut self,
        now: Instant,
        buffer: &mut Vec<u8>,
        usable: &[Route],
        packets: usize,
    ) -> Option<Transmit> {
        buffer.clear();
        let transmit = self.connection.poll_transmit(now, NonZeroUsize::new(packets)?, buffer)?;
        let number = self
            .lanes
            .iter()
            .position(|lane| std::mem::take(&mut lane.lock().has_sent))
            .unwrap_or(0);
        let is_copied = std::mem::take(&mut self.lanes[number].lock().has_elicited)
            || self.connection.is_handshaking();
        let is_crawling = usable.iter().any(|route| {
            let limit = Duration::from_millis(if route.is_reliable() { 1500 } else { 150 });
            route
                .lane()
                .and_then(|lane| self.lanes.get(lane))
                .is_some_and(|lane| lane.lock().controller.delay(now) > limit)
        });
        let is_copied = is_copied && !(is_crawling && transmit.size > SMALL_PACKET);
        let routes = match usable.iter().find(|route| route.lane() == Some(number)) {
            Some(route) => vec![*route],
            None => self.routes.urgent(now, usable, is_copied),
        };
        Some(Transmit { routes, packet_bytes: transmit.segment_size.unwrap_or(transmit.size) })
    }

    /// The state of each lane, for a log.
    pub fn describe(&self) -> String {
        let lanes: Vec<_> =
            self.lanes[1..].iter().map(|lane| lane.lock().controller.describe()).collect();
        format!(
            "sent {} credit {} | {}",
            self.outbox.charged,
            self.outbox.credit.saturating_sub(self.outbox.charged),
            lanes.join(" | ")
        )
    }
}
