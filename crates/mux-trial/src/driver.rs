//! Runs a session on sockets: one task for all of its lanes, and one for each stream.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::RawFd;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tollgate_mux::*;

use crate::net::{EPOCH, Io, Udp, frame, knob, now, set};

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Preface {
    Join { ticket: u128, lane: LaneId, kind: u8, payer: [u8; 32], secret: [u8; 32] },
    Forward { ticket: u128, payer: [u8; 32], to: SocketAddr },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Control {
    Capacity(u64),
    Receipt {
        total: u64,
        signature: [u8; 64],
    },
    /// What arrived on UDP routes, and what was lost there.
    Lost(u64),
    UdpLane {
        lane: LaneId,
        route: u32,
        is_main: bool,
    },
    Route {
        route: u32,
        to: SocketAddr,
    },
    Promote(LaneId),
    Close(LaneId),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub to: SocketAddr,
    pub is_udp: bool,
}

pub fn role(kind: u8) -> Role {
    [Role::Spare, Role::Main, Role::Standby][usize::from(kind)]
}

/// What a lane has carried, for paying its first hop.
#[derive(Default)]
pub struct Meter {
    pub bytes: AtomicU64,
    pub lost: AtomicU64,
}

pub struct TlsLane {
    id: LaneId,
    io: Box<dyn Io>,
    fd: RawFd,
    input: BytesMut,
    output: Vec<u8>,
    written: usize,
    is_flushed: bool,
    unsent_limit: u32,
    _governor: Option<Arc<crate::net::Governor>>,
}

pub struct UdpLane {
    pub id: LaneId,
    pub route: u32,
    pub socket: Arc<Udp>,
    pub peer: Option<SocketAddr>,
    pub seal: Seal,
    pub mask: Mask,
    pub meter: Arc<Meter>,
}

pub struct State {
    pub mux: Session,
    pub tls: Vec<TlsLane>,
    pub udp: Vec<UdpLane>,
    pub is_closed: bool,
    driver: Option<Waker>,
    waiting: HashMap<StreamId, Waker>,
    control: BytesMut,
}

#[derive(Clone)]
pub struct Link(pub Arc<Mutex<State>>);

impl State {
    pub fn tell(&mut self, message: &Control) {
        self.mux.streams.write(CONTROL, frame(message).into());
    }

    pub fn poll_control(&mut self) -> Option<Control> {
        while let Read::Data(bytes) = self.mux.streams.read(CONTROL) {
            self.mux.streams.take(CONTROL, bytes.len() as u64);
            self.control.extend_from_slice(&bytes);
        }
        let length = u32::from_le_bytes(*self.control.first_chunk()?) as usize;
        (self.control.len() >= 4 + length)
            .then(|| borsh::from_slice(&self.control.split_to(4 + length)[4..]).unwrap())
    }

    pub fn add_tls(&mut self, id: LaneId, kind: u8, io: Box<dyn Io>, fd: RawFd, preface: Vec<u8>) {
        if kind == 0 && knob("CUBIC", 0) > 0 {
            unsafe {
                libc::setsockopt(
                    fd,
                    libc::IPPROTO_TCP,
                    libc::TCP_CONGESTION,
                    b"reno".as_ptr().cast(),
                    4,
                )
            };
        }
        self.mux.add_lane(id, Carrier::Ordered, role(kind), now());
        self.tls.push(TlsLane {
            id,
            io,
            fd,
            input: BytesMut::new(),
            output: preface,
            written: 0,
            is_flushed: false,
            unsent_limit: 0,
            _governor: (kind != 0).then(|| crate::net::Governor::spawn(fd)),
        });
    }

    pub fn has_tls(&self, id: LaneId) -> bool {
        self.tls.iter().any(|lane| lane.id == id)
    }

    pub fn close_lane(&mut self, id: LaneId) {
        self.mux.remove_lane(id);
        self.tls.retain(|lane| lane.id != id);
        self.udp.retain(|lane| lane.id != id);
    }

    /// Takes a batch of unmasked datagrams of one route.
    pub fn handle_datagrams(&mut self, route: u32, batch: &[u8], stride: usize, from: SocketAddr) {
        let Some(lane) = self.udp.iter_mut().find(|lane| lane.route == route) else { return };
        let now = now();
        let mut batch = BytesMut::from(batch);
        while !batch.is_empty() {
            let mut datagram = batch.split_to(stride.min(batch.len()));
            let size = datagram.len() as u64;
            let expected = self.mux.expected(lane.id);
            let Some((number, packet)) = lane.seal.open(&mut datagram, expected) else { continue };
            match self.mux.handle_packet(lane.id, number, datagram.freeze().slice(packet), now) {
                Ok(is_new) => drop(lane.meter.bytes.fetch_add(size * u64::from(is_new), Relaxed)),
                Err(error) => panic!("{error}"),
            }
            lane.meter.lost.fetch_add(number.saturating_sub(expected) * 1400, Relaxed);
            if number >= expected && lane.peer.replace(from).is_some_and(|old| old != from) {
                self.mux.handle_peer_moved(lane.id, crate::net::now().as_nanos() as u64);
            }
        }
    }

    fn send(&mut self, context: &mut Context, batch: &mut Vec<u8>, now: Time) {
        for lane in &self.udp {
            let Some(peer) = lane.peer else { continue };
            loop {
                let start = batch.len();
                Seal::begin(batch);
                let number = self.mux.poll_packet(lane.id, batch, now);
                if let Some(number) = number {
                    lane.seal.seal(lane.route, number, batch, start);
                    lane.mask.apply(&mut batch[start..]);
                } else {
                    batch.truncate(start);
                }
                if !batch.is_empty() && (batch.len() - start != 1392 || batch.len() > 63_000) {
                    let (full, last) = batch.split_at(if batch.len() - start > 1392 {
                        start
                    } else {
                        batch.len()
                    });
                    lane.socket.send(peer, full, 1392);
                    lane.socket.send(peer, last, 1400);
                    batch.clear();
                }
                if number.is_none() {
                    break;
                }
            }
        }
        let mut is_busy = true;
        while std::mem::take(&mut is_busy) {
            let mut dead = Vec::new();
            for lane in &mut self.tls {
                match lane.send(&mut self.mux, context, now) {
                    Ok(has_sent) => is_busy |= has_sent,
                    Err(_) => dead.push(lane.id),
                }
            }
            dead.into_iter().for_each(|id| self.close_lane(id));
        }
    }
}

impl TlsLane {
    fn receive(&mut self, mux: &mut Session, context: &mut Context, now: Time) -> io::Result<()> {
        loop {
            while let Some(length) =
                self.input.first_chunk().map(|bytes| u32::from_be_bytes(*bytes) as usize)
                && self.input.len() >= 4 + length
            {
                let packet = self.input.split_to(4 + length).freeze().slice(4..);
                mux.handle_packet(self.id, mux.expected(self.id), packet, now).unwrap();
            }
            let wanted =
                self.input.first_chunk().map_or(0, |bytes| u32::from_be_bytes(*bytes) as usize + 4);
            self.input.reserve(wanted.saturating_sub(self.input.len()).max(256));
            // Stopping at the next header keeps each packet in one allocation, with no copy.
            let most = if wanted > 4096 { wanted + 4 - self.input.len() } else { 4096 };
            self.input.reserve(most.min(4 + wanted.saturating_sub(self.input.len())));
            match pin!(self.io.read_buf(&mut (&mut self.input).limit(most))).poll(context) {
                Poll::Ready(Ok(0)) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Poll::Ready(outcome) => outcome?,
                Poll::Pending => return Ok(()),
            };
        }
    }

    fn flush(&mut self, context: &mut Context) -> io::Result<bool> {
        while self.written < self.output.len() {
            let Poll::Ready(count) =
                Pin::new(&mut self.io).poll_write(context, &self.output[self.written..])?
            else {
                return Ok(false);
            };
            self.written += count;
        }
        self.is_flushed = self.is_flushed || Pin::new(&mut self.io).poll_flush(context)?.is_ready();
        Ok(self.is_flushed)
    }

    fn send(&mut self, mux: &mut Session, context: &mut Context, now: Time) -> io::Result<bool> {
        if !self.flush(context)? {
            return Ok(false);
        }
        self.output.clear();
        self.written = 0;
        self.output.put_u32(0);
        if mux.poll_packet(self.id, &mut self.output, now).is_none() {
            self.output.clear();
            return Ok(false);
        }
        let length = self.output.len() as u32 - 4;
        self.output[..4].copy_from_slice(&length.to_be_bytes());
        let limit = (2 * length).next_power_of_two().clamp(16 << 10, 512 << 10);
        if limit > self.unsent_limit {
            self.unsent_limit = limit;
            set(self.fd, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, limit);
        }
        self.is_flushed = false;
        self.flush(context).map(|_| true)
    }
}

impl Link {
    /// `host` is called each time before packets are built, and returns when it next wants to be.
    pub fn spawn(
        side: Side,
        mut host: impl FnMut(&Link, &mut State, Time) -> Option<Time> + Send + 'static,
    ) -> Self {
        let buffer = if side == Side::Client { 64 << 20 } else { 16 << 20 };
        let state = State {
            mux: Session::new(side, buffer, now()),
            tls: Vec::new(),
            udp: Vec::new(),
            is_closed: false,
            driver: None,
            waiting: HashMap::new(),
            control: BytesMut::new(),
        };
        let link = Self(Arc::new(Mutex::new(state)));
        let own = link.clone();
        let mut timer = Box::pin(tokio::time::sleep(Duration::ZERO));
        let mut batch = Vec::new();
        let trace = Duration::from_millis(knob("TRACE", 0));
        let mut traced = Time::ZERO;
        tokio::spawn(tokio::task::unconstrained(poll_fn(move |context| {
            let state = &mut *own.0.lock();
            if state.is_closed {
                state.tls.clear();
                state.udp.clear();
                state.waiting.drain().for_each(|(_, waker)| waker.wake());
                return Poll::Ready(());
            }
            state.driver = Some(context.waker().clone());
            let now = now();
            let mux = &mut state.mux;
            state.tls.retain_mut(|lane| {
                lane.receive(mux, context, now).inspect_err(|_| mux.remove_lane(lane.id)).is_ok()
            });
            state.mux.handle_timeout(now);
            let wanted = host(&own, state, now);
            state.send(context, &mut batch, now);
            while let Some(id) = state.mux.streams.poll_woken() {
                state.waiting.remove(&id).map(Waker::wake);
            }
            if !trace.is_zero() && now > traced + trace {
                traced = now;
                for id in
                    state.tls.iter().map(|lane| lane.id).chain(state.udp.iter().map(|lane| lane.id))
                {
                    let Some(lane) = state.mux.lane(id) else { continue };
                    eprintln!(
                        "{:.2} {:x} lane {id} min {:.0?} rtt {:.0?} kB/s {:.0} flight {} window {} loss {:.3} stalled {} sent {}",
                        now.as_secs_f64(),
                        Arc::as_ptr(&own.0) as usize & 0xfffff,
                        lane.min_rtt.unwrap_or_default(),
                        lane.rtt,
                        lane.bandwidth / 1e3,
                        lane.in_flight,
                        lane.window,
                        lane.loss,
                        lane.stalled_since.is_some(),
                        state.mux.streams.totals().sent
                    );
                }
            }
            if let Some(at) = state.mux.next_timer(now).into_iter().chain(wanted).min() {
                let at = (*EPOCH + at).into();
                if at < timer.deadline() || timer.is_elapsed() {
                    timer.as_mut().reset(at);
                }
                if timer.as_mut().poll(context).is_ready() {
                    context.waker().wake_by_ref();
                }
            }
            Poll::Pending
        })));
        link
    }

    /// Changes the session, and has its driver look at it.
    pub fn with<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.0.lock();
        let outcome = change(&mut state);
        state.driver.take().map(Waker::wake);
        outcome
    }

    pub async fn wait<T>(
        &self,
        id: StreamId,
        mut look: impl FnMut(&mut Streams) -> Option<T>,
    ) -> io::Result<T> {
        poll_fn(|context| {
            let mut state = self.0.lock();
            if state.is_closed {
                return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
            }
            if let Some(found) = look(&mut state.mux.streams) {
                return Poll::Ready(Ok(found));
            }
            state.waiting.insert(id, context.waker().clone());
            Poll::Pending
        })
        .await
    }

    pub fn release(&self, id: StreamId) {
        self.with(|state| {
            state.waiting.remove(&id);
            state.mux.streams.release(id, 1);
        });
    }

    pub async fn pipe(&self, id: StreamId, mut socket: TcpStream) {
        let _ = socket.set_nodelay(true);
        let (mut reader, mut writer) = socket.split();
        let reset = || io::Error::from(io::ErrorKind::ConnectionReset);
        let outward = async {
            let mut buffer = BytesMut::new();
            loop {
                let is_open = |streams: &Streams| streams.send_state(id) == SendState::Open;
                let room = self
                    .wait(id, |streams| {
                        if is_open(streams) {
                            Some(streams.room(id)).filter(|&room| room > 0)
                        } else {
                            Some(0)
                        }
                    })
                    .await?;
                if room == 0 {
                    return Err(reset());
                }
                reader.readable().await?;
                let room = room.min(MAX_ORDERED_PACKET - 64);
                if buffer.capacity() < room.min(32 << 10) {
                    buffer = BytesMut::with_capacity(room);
                }
                if reader.read_buf(&mut (&mut buffer).limit(room)).await? == 0 {
                    self.with(|state| state.mux.streams.finish(id, 0));
                    return Ok(());
                }
                self.with(|state| state.mux.streams.write(id, buffer.split().freeze()));
            }
        };
        let inward = async {
            let mut chunks = Vec::<Bytes>::new();
            loop {
                let last = self
                    .wait(id, |streams| {
                        loop {
                            match streams.read(id) {
                                Read::Data(bytes) => chunks.push(bytes),
                                Read::Blocked if chunks.is_empty() => return None,
                                last => return Some(last),
                            }
                        }
                    })
                    .await?;
                let mut slices: Vec<_> =
                    chunks.iter().map(|chunk| IoSlice::new(chunk.chunk())).collect();
                let mut rest = &mut slices[..];
                while !rest.is_empty() {
                    let count = writer.write_vectored(rest).await?;
                    IoSlice::advance_slices(&mut rest, count);
                    self.with(|state| state.mux.streams.take(id, count as u64));
                }
                chunks.clear();
                match last {
                    Read::End(0) => {
                        writer.shutdown().await?;
                        self.with(|state| state.mux.streams.take_end(id));
                        return Ok(());
                    }
                    Read::Blocked => {}
                    _ => return Err(reset()),
                }
            }
        };
        if tokio::try_join!(outward, inward).is_err() {
            let _ = socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO));
        }
        self.release(id);
    }
}
