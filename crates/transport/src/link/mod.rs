//! Runs a [`tollgate_mux::Session`] on connections. Both ends use this.
//!
//! A [`Link`] is a handle to the session, and a [`RawStream`] to one of its streams. Its [`Driver`]
//! owns the lanes' connections, and moves packets whenever it is polled. The driver never holds the
//! link's lock while it uses a connection, since that may be a stream of another link.

mod alone;
mod driver;
mod ordered;
mod port;
mod stream;
mod udp;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::UNIX_EPOCH;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tollgate_mux::{CONTROL, Carrier, Session, StreamId, Time, Violation};
pub use tollgate_mux::{LaneId, LaneStats, Outgoing, Role, SendState, Side, USUAL_DATAGRAM_PACKET};
use tollgate_protocol::{ByteCount, codec};
use tollgate_session::wire::{self, Request};

pub use self::driver::Driver;
pub use self::ordered::{Join, NewLane};
pub use self::port::{Addresses, UdpPort, bind_towards};
pub use self::stream::{RawStream, SendWatch};
use self::udp::UDP_LANE;
pub use self::udp::{Offer, PendingLane, UdpAccount, UdpLane};
use crate::padding::StreamOpenings;

/// The most connections that a session has at once. Another pushes out the oldest.
pub const MAX_LANES: usize = 8;

/// Why a link, or one of its streams, carries nothing more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum LinkError {
    #[error("it was closed at this end")]
    Closed,
    #[error("the other end hung up")]
    HungUp,
    #[error("the relay no longer has the session")]
    Forgotten,
    #[error("the stream was reset")]
    Reset,
    #[error("the destination's connection failed")]
    Failed,
    #[error("the stream was given up for another")]
    Evicted,
    #[error(transparent)]
    Violation(#[from] Violation),
}

/// One end of a session. Clones share it.
#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    origin: Instant,
    /// The session's clock at `origin`. It follows the wall clock, so that lanes which share a queue
    /// empty it at the same moments.
    start: Time,
    state: Mutex<State>,
    heard: AtomicU64,
    received: AtomicU64,
    openings: StreamOpenings,
    changed: Notify,
}

struct State {
    mux: Session,
    /// The streams that have a handle.
    entries: BTreeMap<StreamId, Entry>,
    /// Those that have been finished here, and not yet confirmed or reset.
    finishing: BTreeSet<StreamId>,
    /// Waiting for there to be fewer streams.
    openers: Vec<Waker>,
    driver: Option<Waker>,
    commands: VecDeque<Command>,
    /// The ordered lanes, including those that the driver has yet to take.
    lanes: BTreeMap<LaneId, Role>,
    /// Lanes below this number are never taken again.
    retired: LaneId,
    waits_for_lanes: bool,
    max_streams: u32,
    is_ending: bool,
    ended: Option<LinkError>,
}

#[derive(Default)]
struct Entry {
    reader: Option<Waker>,
    writer: Option<Waker>,
    /// Each [`wire::datagram`] is sent by itself, and this is the start of the next.
    partial_datagram: Option<Vec<u8>>,
    gone: CancellationToken,
    /// Since when the reader has been waiting, and since when the upload has been delivered.
    waiting_since: Option<Instant>,
    delivered_at: Option<Instant>,
    is_evicted: bool,
    /// See [`Link::deserted`].
    deserted_at: Option<Instant>,
}

/// What the driver is asked to do to its connections.
enum Command {
    Add(NewLane),
    Announce(LaneId, Role),
    Close(LaneId),
    SayLast,
    SetUdp(Option<Box<UdpLane>>),
}

impl Link {
    /// A session with no lanes. Nothing moves unless its driver is polled.
    pub fn new(side: Side) -> (Self, Driver) {
        let start = tollgate_runtime::wall_time().duration_since(UNIX_EPOCH).unwrap_or_default();
        let state = State {
            mux: Session::new(side, start),
            entries: BTreeMap::new(),
            finishing: BTreeSet::new(),
            openers: Vec::new(),
            driver: None,
            commands: VecDeque::new(),
            lanes: BTreeMap::new(),
            retired: 0,
            waits_for_lanes: false,
            max_streams: wire::MAX_STREAMS,
            is_ending: false,
            ended: None,
        };
        let link = Self(Arc::new(Shared {
            origin: Instant::now(),
            start,
            state: Mutex::new(state),
            heard: AtomicU64::new(0),
            received: AtomicU64::new(0),
            openings: StreamOpenings::default(),
            changed: Notify::new(),
        }));
        (link.clone(), Driver::new(link))
    }

    /// Adds a connection as a lane, unless its number has been used.
    pub fn add_lane(&self, lane: NewLane) {
        let now = self.now();
        let refused = self.with(|state| {
            let id = lane.id;
            if state.ended.is_some()
                || !(state.retired..UDP_LANE).contains(&id)
                || state.lanes.contains_key(&id)
            {
                return Some(lane);
            }
            if state.lanes.len() == MAX_LANES
                && let Some((&oldest, _)) = state.lanes.first_key_value()
            {
                state.close_lane(oldest);
            }
            state.lanes.insert(id, lane.role);
            state.mux.add_lane(id, Carrier::Ordered, lane.role, now);
            if lane.is_direct {
                state.mux.handle_direct(id);
            }
            state.commands.push_back(Command::Add(lane));
            None
        });
        drop(refused);
        self.0.changed.notify_waiters();
    }

    /// Replaces the UDP lane, or closes it.
    pub fn set_udp(&self, lane: Option<UdpLane>) {
        let command = Command::SetUdp(lane.map(Box::new));
        self.with(|state| state.commands.extend(state.ended.is_none().then_some(command)));
    }

    /// Whether a UDP lane works, and is what this end sends on.
    pub fn has_udp(&self) -> bool {
        self.0.state.lock().mux.prefers(UDP_LANE, self.now())
    }

    /// The least round trip of any lane, once there has been one.
    pub fn min_rtt(&self) -> Option<std::time::Duration> {
        self.0.state.lock().mux.min_rtt()
    }

    /// What is known of every lane, UDP's included.
    pub fn all_lanes(&self) -> Vec<LaneStats> {
        let state = self.0.state.lock();
        state.lanes.keys().chain([&UDP_LANE]).filter_map(|&id| state.mux.lane(id)).collect()
    }

    /// Closes every lane whose number is below this.
    pub fn retire_lanes(&self, below: LaneId) {
        self.with(|state| {
            state.retired = state.retired.max(below);
            for id in Vec::from_iter(state.lanes.range(..below).map(|(&id, _)| id)) {
                state.close_lane(id);
            }
        });
    }

    /// Asks for a sign of life on every lane.
    pub fn ping(&self) {
        self.with(|state| state.mux.ping());
    }

    /// This end has found a lane jammed.
    pub fn handle_jam(&self) {
        self.0.state.lock().mux.handle_jam(self.now());
    }

    /// Closes a lane. Others send what it held.
    pub fn close_lane(&self, id: LaneId) {
        self.with(|state| state.close_lane(id));
    }

    /// Changes what both ends use a lane for.
    pub fn set_role(&self, id: LaneId, role: Role) {
        self.with(|state| {
            if state.set_role(id, role) {
                state.commands.push_back(Command::Announce(id, role));
            }
        });
    }

    /// Lets the ordered lanes send packets of up to this size, however slow they are. That saves headers,
    /// for a link whose only stream has nothing that should overtake it.
    pub fn set_packet_size(&self, size: usize) {
        self.with(|state| {
            for &id in state.lanes.keys() {
                state.mux.set_packet_size(id, size);
            }
        });
    }

    /// What is known of a lane.
    pub fn lane(&self, id: LaneId) -> Option<LaneStats> {
        self.0.state.lock().mux.lane(id)
    }

    /// The ordered lanes, oldest first.
    pub fn lanes(&self) -> Vec<(LaneId, Role, LaneStats)> {
        let state = self.0.state.lock();
        let describe = |(&id, &role)| Some((id, role, state.mux.lane(id)?));
        state.lanes.iter().filter_map(describe).collect()
    }

    /// From now on the link outlives its lanes, and waits for others.
    pub fn wait_for_lanes(&self) {
        self.0.state.lock().waits_for_lanes = true;
    }

    /// Raises the limit on streams to [`wire::MAX_PAID_STREAMS`].
    pub fn allow_paid_streams(&self) {
        self.0.state.lock().max_streams = wire::MAX_PAID_STREAMS;
    }

    /// Tells the peer that no more lanes will come, so that it does not wait when these close.
    pub fn say_last(&self) {
        self.with(|state| {
            state.is_ending = true;
            state.commands.push_back(Command::SayLast);
        });
    }

    /// Whether either end has [said](Self::say_last) that it is about to hang up.
    pub fn is_ending(&self) -> bool {
        self.0.state.lock().is_ending
    }

    /// Whether it has no ordered lane.
    pub fn is_broken(&self) -> bool {
        self.0.state.lock().lanes.is_empty()
    }

    /// Resolves when lanes have come or gone, or the last upload's end has been confirmed, after this call.
    pub fn changed(&self) -> impl Future<Output = ()> {
        self.0.changed.notified()
    }

    /// Ends it at once, with every stream.
    pub fn abort(&self) {
        self.with(|state| state.end(LinkError::Closed));
    }

    /// How many bytes have arrived, whether or not they make up a packet yet.
    pub fn heard(&self) -> u64 {
        self.0.heard.load(Relaxed)
    }

    /// Counts bytes that have arrived.
    pub fn handle_heard(&self, bytes: usize) {
        self.0.heard.fetch_add(bytes as u64, Relaxed);
    }

    /// How much of that was counted as it came off the network. [`Self::heard`] counts it again once TLS has opened it.
    pub fn received(&self) -> u64 {
        self.0.received.load(Relaxed)
    }

    /// Counts bytes that have come off the network.
    pub fn handle_received(&self, bytes: usize) {
        self.0.received.fetch_add(bytes as u64, Relaxed);
        self.handle_heard(bytes);
    }

    /// What its connections' padding follows.
    pub fn openings(&self) -> &StreamOpenings {
        &self.0.openings
    }

    /// Holds up to `size` bytes for readers, and asks the peer to keep each stream to `stream_window`.
    pub fn set_buffer(&self, size: u64, stream_window: u64) {
        self.with(|state| state.mux.streams.set_buffer(size, stream_window));
    }

    /// About how much memory is taken by what readers have yet to take.
    pub fn buffered(&self) -> u64 {
        self.0.state.lock().mux.streams.buffered()
    }

    /// About how much memory is taken by what the peer has yet to acknowledge.
    pub fn kept(&self) -> u64 {
        self.0.state.lock().mux.streams.kept()
    }

    /// How much of such memory has been freed so far.
    pub fn freed(&self) -> u64 {
        self.0.state.lock().mux.streams.freed()
    }

    /// Has both ends send as few packets as they can for some seconds, because the way between them crawls.
    pub fn ask_frugality(&self) {
        self.0.state.lock().mux.ask_frugality(self.now());
    }

    /// Whether either end has lately asked for that.
    pub fn is_frugal(&self) -> bool {
        self.0.state.lock().mux.is_frugal(self.now())
    }

    /// When the peer last said that a lane is jammed, even if that has been closed since.
    pub fn jammed_at(&self) -> Option<Time> {
        self.0.state.lock().mux.jammed_at()
    }

    /// Tells the peer's writers how much has been taken of each stream.
    pub fn report_taken(&self) {
        self.with(|state| state.mux.streams.report_taken());
    }

    /// Sends a request on the control stream, which a link has only one of.
    pub fn open_control(&self, request: &Request) -> RawStream {
        self.openings().record();
        self.with(|state| state.mux.streams.send_head(CONTROL, codec::encode(request).into()));
        RawStream::new(self.clone(), CONTROL, &mut self.0.state.lock())
    }

    /// Opens a stream, once there are fewer than [`wire::MAX_STREAMS`].
    pub fn poll_open(
        &self,
        request: &Request,
        cx: &mut Context<'_>,
    ) -> Poll<Result<RawStream, LinkError>> {
        self.with(|state| {
            if let Some(error) = state.ended {
                return Poll::Ready(Err(error));
            }
            let head = || codec::encode(request).into();
            let Some(id) = state.has_place().then(|| state.mux.streams.open(head())).flatten()
            else {
                if !state.openers.iter().any(|opener| opener.will_wake(cx.waker())) {
                    state.openers.push(cx.waker().clone());
                }
                return Poll::Pending;
            };
            self.openings().record();
            Poll::Ready(Ok(RawStream::new(self.clone(), id, state)))
        })
    }

    /// The next stream that the peer has opened, and its request if that is known here. A request that
    /// is beyond [`wire::MAX_STREAMS`] waits, since it may only have overtaken the end of another.
    pub fn accept(&self) -> Option<(RawStream, Option<Request>)> {
        let state = &mut *self.0.state.lock();
        let id = state.has_place().then(|| state.mux.streams.accept())??;
        let request = codec::decode(state.mux.streams.head(id)?, wire::MAX_MESSAGE_BYTES).ok();
        self.openings().record();
        Some((RawStream::new(self.clone(), id, state), request))
    }

    /// Whether some flow of datagrams has sent more than a lookup would: half a second of a voice call.
    pub fn has_call(&self) -> bool {
        const CALL_BYTES: u64 = 4000;
        let State { mux, entries, .. } = &*self.0.state.lock();
        let mut flows = entries.iter().filter(|(_, entry)| entry.partial_datagram.is_some());
        flows.any(|(&id, _)| mux.streams.outgoing(id).is_some_and(|sent| sent.written > CALL_BYTES))
    }

    /// Whether the end of some stream has yet to be confirmed.
    pub fn has_unconfirmed_end(&self) -> bool {
        !self.0.state.lock().finishing.is_empty()
    }

    /// What the peer has yet to pass on, or to say so, of the streams that have not been reset.
    pub fn backlog(&self) -> ByteCount {
        let state = self.0.state.lock();
        let live = state.mux.streams.all_outgoing().filter(|outgoing| outgoing.state.is_live());
        ByteCount(live.map(|outgoing| outgoing.written - outgoing.taken).sum())
    }

    /// Whether all that has been written has arrived.
    pub fn is_flushed(&self) -> bool {
        let streams = &self.0.state.lock().mux.streams;
        streams.all_outgoing().chain(streams.outgoing(CONTROL)).all(|it| it.outstanding == 0)
    }

    /// See [`RawStream::count_discarded`].
    pub fn take_discarded(&self) -> ByteCount {
        ByteCount(self.0.state.lock().mux.streams.take_discarded())
    }

    /// The streams whose uploads have been delivered and whose readers are waiting, and since when.
    pub fn half_closed(&self) -> Vec<(Instant, StreamId)> {
        let silence =
            |(&id, entry): (_, &Entry)| Some((entry.waiting_since?.max(entry.delivered_at?), id));
        self.0.state.lock().entries.iter().filter_map(silence).collect()
    }

    /// The streams that only wait for the upload of an application that has gone, and since when they have not moved.
    pub fn deserted(&self) -> Vec<(Instant, StreamId)> {
        let since = |(&id, entry): (_, &Entry)| Some((entry.deserted_at?, id));
        self.0.state.lock().entries.iter().filter_map(since).collect()
    }

    /// Has a stream's reader fail, so that its owner gives it up.
    pub fn evict(&self, id: StreamId) {
        self.0.state.lock().entries.get_mut(&id).map(Entry::evict);
    }

    /// The session's clock.
    pub fn now(&self) -> Time {
        self.0.start + self.0.origin.elapsed()
    }

    /// Changes the session, and has the driver look at it.
    fn with<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.0.state.lock();
        let outcome = change(state);
        if let Some(driver) = state.driver.take() {
            driver.wake();
        }
        outcome
    }
}

impl std::fmt::Debug for Link {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Link")
    }
}

impl State {
    fn has_place(&self) -> bool {
        self.entries.len() < self.max_streams as usize
    }

    fn close_lane(&mut self, id: LaneId) {
        if self.lanes.remove(&id).is_some() {
            self.mux.remove_lane(id);
            self.commands.push_back(Command::Close(id));
        }
    }

    /// Returns whether that changes anything.
    fn set_role(&mut self, id: LaneId, role: Role) -> bool {
        self.mux.set_role(id, role);
        self.lanes.get_mut(&id).is_some_and(|old| std::mem::replace(old, role) != role)
    }

    fn end(&mut self, error: LinkError) {
        self.ended.get_or_insert(error);
        self.openers.drain(..).for_each(Waker::wake);
        for entry in self.entries.values_mut() {
            entry.gone.cancel();
            entry.wake();
        }
    }

    /// Wakes the owners of streams that have changed. Returns whether the last unconfirmed end has gone.
    fn wake_streams(&mut self) -> bool {
        let mut has_confirmed = false;
        while let Some(id) = self.mux.streams.poll_woken() {
            let state = self.mux.streams.outgoing(id).map(|outgoing| outgoing.state);
            if state.is_none_or(|state| !state.is_live()) {
                has_confirmed |= self.finishing.remove(&id);
            }
            let Some(entry) = self.entries.get_mut(&id) else { continue };
            match state {
                Some(SendState::Reset(_)) => entry.gone.cancel(),
                Some(SendState::Delivered) => {
                    _ = entry.delivered_at.get_or_insert_with(Instant::now)
                }
                _ => {}
            }
            if self.mux.streams.end_code(id).is_some_and(|code| code != stream::CLEAN) {
                entry.gone.cancel();
            }
            entry.wake();
        }
        if self.has_place() {
            self.openers.drain(..).for_each(Waker::wake);
        }
        has_confirmed && self.finishing.is_empty()
    }
}

impl Entry {
    fn evict(&mut self) {
        self.is_evicted = true;
        self.deserted_at = None;
        self.waiting_since = None;
        self.wake();
    }

    fn wake(&mut self) {
        [self.reader.take(), self.writer.take()].into_iter().flatten().for_each(Waker::wake);
    }
}
