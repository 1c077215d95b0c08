//! A session's streams, as their owners and the peer's frames change them. Nothing here knows of lanes.

mod schedule;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;

use crate::frame::{Limit, StreamFrame};
use crate::limits::{Allowed, Buffer, MOST_KEPT, most_unread};
use crate::ranges::Ranges;
use crate::recv::{Read, Recv};
use crate::send::{Send, SendState};
use crate::{Side, Violation};

/// Streams are numbered by the client, in the order opened.
pub type StreamId = u32;
/// The stream that both ends have from the start. It is always urgent, and is outside the session's
/// limit, so that nothing can hold it up.
pub const CONTROL: StreamId = 0;
/// The longest request or answer, which must fit in any packet.
pub const MAX_HEAD_BYTES: usize = 1024;

/// How far [`CONTROL`] may run ahead of its reader.
const CONTROL_WINDOW: u64 = 256 << 10;
/// A stream with no more than this outstanding is *thin*: a handshake, a request or a keystroke.
const THIN_BYTES: u64 = 4096;
/// The most streams that a client keeps track of, closing ones included. A relay may learn of their
/// ends later, so it allows twice as many.
const MAX_TRACKED: usize = 1024;

/// A fact about a stream, which is sent until it is acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Note {
    Head,
    End,
    Reset,
    Taken,
    EndTaken,
    Stop,
}

/// What a packet carried, in case it is lost.
#[derive(Clone, Debug)]
pub(crate) enum Item {
    Data(StreamId, Range<u64>),
    Note(StreamId, Note),
    Limit,
}

/// How far the outgoing direction of a stream has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outgoing {
    /// Where it stands.
    pub state: SendState,
    /// Bytes written.
    pub written: u64,
    /// Those that the peer's reader has said it has passed on.
    pub taken: u64,
    /// Those from the first that has not arrived to the last that is written.
    pub outstanding: u64,
}

#[derive(Debug, Default)]
struct Stream {
    send: Send,
    recv: Recv,
    own_head: Option<Bytes>,
    peer_head: Option<Bytes>,
    unacked_notes: BTreeSet<Note>,
    reported_taken: u64,
    /// How much more of what arrives unread may count as [discarded](Streams::take_discarded).
    countable: u64,
    is_in_turns: bool,
    is_released: bool,
}

impl Stream {
    fn has_unreported_bytes(&self) -> bool {
        self.recv.taken > self.reported_taken && !self.recv.is_over()
    }

    fn is_over(&self) -> bool {
        let is_sent = matches!(self.send.state, SendState::Delivered | SendState::Reset(_));
        self.is_released && is_sent && self.recv.is_over() && self.unacked_notes.is_empty()
    }
}

/// The streams of a [`Session`](crate::Session). A call about a stream that is gone does nothing.
#[derive(Debug)]
pub struct Streams {
    side: Side,
    all: BTreeMap<StreamId, Stream>,
    opened: Ranges,
    incoming: VecDeque<StreamId>,
    woken: BTreeSet<StreamId>,
    /// The [watched](Self::watch) streams, each with its last state once it is gone.
    watched: BTreeMap<StreamId, Option<Outgoing>>,
    /// Streams whose writers wait for room.
    full: BTreeSet<StreamId>,
    notes: BTreeSet<(StreamId, Note)>,
    thin: BTreeSet<StreamId>,
    /// The bytes of [`CONTROL`] from this offset on need not hurry.
    urgent_control_end: u64,
    repairs: BTreeSet<StreamId>,
    /// Streams with so much to repair that they take turns.
    replays: BTreeSet<StreamId>,
    /// The round-robin of those and of streams with fresh bulk, and what the first has sent in its turn.
    turns: VecDeque<StreamId>,
    turn_bytes: u64,
    /// How much a stream sends in a turn, and half of what it may have unsent.
    pub(crate) quantum: u64,
    /// The session is frugal, so a few kB are seconds of its link.
    pub(crate) is_frugal: bool,
    allowed: Allowed,
    buffer: Buffer,
    /// The memory of all the sending halves.
    kept: u64,
    freed: u64,
    discarded: u64,
}

impl Streams {
    pub(crate) fn new(side: Side) -> Self {
        let mut opened = Ranges::default();
        opened.insert(0..1);
        Self {
            side,
            all: BTreeMap::from([(CONTROL, Stream::default())]),
            opened,
            incoming: VecDeque::new(),
            woken: BTreeSet::new(),
            watched: BTreeMap::new(),
            full: BTreeSet::new(),
            notes: BTreeSet::new(),
            thin: BTreeSet::new(),
            urgent_control_end: 0,
            repairs: BTreeSet::new(),
            replays: BTreeSet::new(),
            turns: VecDeque::new(),
            turn_bytes: 0,
            quantum: 2 * THIN_BYTES,
            is_frugal: false,
            allowed: Allowed::new(),
            buffer: Buffer::new(),
            kept: 0,
            freed: 0,
            discarded: 0,
        }
    }

    /// Opens a stream with a request of at most [`MAX_HEAD_BYTES`], unless too many are still closing.
    /// Only a client may.
    pub fn open(&mut self, head: Bytes) -> Option<StreamId> {
        let number = self.opened.end();
        let id = StreamId::try_from(number).ok().filter(|_| self.all.len() < MAX_TRACKED)?;
        self.opened.insert(number..number + 1);
        self.all.insert(id, Stream::default());
        self.send_head(id, head);
        Some(id)
    }

    /// The next stream whose request has come.
    pub fn accept(&mut self) -> Option<StreamId> {
        self.incoming.pop_front()
    }

    /// Sends a stream's answer, or the request of [`CONTROL`]. Only the first counts.
    pub fn send_head(&mut self, id: StreamId, head: Bytes) {
        if let Some(stream) = self.all.get_mut(&id).filter(|stream| stream.own_head.is_none()) {
            stream.own_head = Some(head);
            self.note(id, Note::Head);
        }
    }

    /// The peer's request or answer.
    pub fn head(&self, id: StreamId) -> Option<&Bytes> {
        self.all.get(&id)?.peer_head.as_ref()
    }

    /// The next stream whose state has changed in a way that its owner may be waiting for.
    pub fn poll_woken(&mut self) -> Option<StreamId> {
        self.woken.pop_first()
    }

    /// Holds up to `size` bytes for readers, and asks the peer to keep each stream to `stream_window`.
    pub fn set_buffer(&mut self, size: u64, stream_window: u64) {
        self.buffer.resize(size, stream_window);
    }

    /// About how much memory is taken by what readers have yet to take.
    pub fn buffered(&self) -> u64 {
        self.buffer.memory()
    }

    /// About how much memory is taken by what the peer has yet to acknowledge.
    pub fn kept(&self) -> u64 {
        self.kept
    }

    /// How much of such memory has been freed so far.
    pub fn freed(&self) -> u64 {
        self.freed
    }

    /// How much should be written now. After 0, the stream is woken when there is room.
    pub fn room(&mut self, id: StreamId) -> usize {
        let room = self.all.get(&id).map_or(0, |stream| self.room_of(id, stream));
        if room == 0 && self.all.contains_key(&id) {
            self.full.insert(id);
        }
        room as usize
    }

    fn room_of(&self, id: StreamId, Stream { send, .. }: &Stream) -> u64 {
        // Many streams together have about as much waiting as 4 would.
        let least = (self.quantum / (1 + self.turns.len() as u64 / 4)).max(THIN_BYTES);
        let least = if self.is_frugal { THIN_BYTES } else { least };
        let unread = (send.written - send.outstanding()).saturating_sub(send.taken);
        if send.unsent() > least || unread > most_unread(send.taken) || self.replays.contains(&id) {
            return 0;
        }
        let room = 2 * least - send.unsent();
        if id == CONTROL {
            room
        } else if self.kept >= MOST_KEPT {
            0
        } else {
            room.min(self.allowed.to_write(send.written - send.taken))
        }
    }

    /// Wakes a stream's writer, if it waits for room and there is some.
    fn offer_room(&mut self, id: StreamId) {
        if self.full.contains(&id)
            && self.all.get(&id).is_none_or(|stream| self.room_of(id, stream) > 0)
        {
            self.full.remove(&id);
            self.woken.insert(id);
        }
    }

    /// Queues bytes, if the stream is open.
    pub fn write(&mut self, id: StreamId, bytes: Bytes) {
        // An answer says how much of its request was passed on, in case nothing more gets through.
        let is_answer = |stream: &Stream| {
            stream.send.state == SendState::Open
                && !stream.send.is_unordered
                && stream.send.outstanding() <= THIN_BYTES
                && stream.has_unreported_bytes()
        };
        if self.side == Side::Relay
            && id != CONTROL
            && !bytes.is_empty()
            && self.all.get(&id).is_some_and(is_answer)
        {
            self.note(id, Note::Taken);
        }
        self.write_unprompted(id, bytes);
    }

    /// The same for bytes that answer nothing, and so need not say what has been read.
    pub fn write_unprompted(&mut self, id: StreamId, bytes: Bytes) {
        if let Some(stream) = self.all.get_mut(&id)
            && stream.send.state == SendState::Open
            && !bytes.is_empty()
        {
            self.allowed.written += if id == CONTROL { 0 } else { bytes.len() as u64 };
            if id == CONTROL {
                self.urgent_control_end = stream.send.written + bytes.len() as u64;
            }
            self.change_send(id, |send| send.write(bytes));
            self.schedule(id);
        }
    }

    /// The same for bytes of [`CONTROL`] that a frugal session may hold until something else leaves.
    pub fn write_unhurried(&mut self, bytes: Bytes) {
        let urgent_end = self.urgent_control_end;
        self.write(CONTROL, bytes);
        self.urgent_control_end = urgent_end;
    }

    /// Queues a datagram, which is read whole and as soon as it arrives, even before earlier ones. It is
    /// repeated if it is lost, so that the reader takes exactly what was written. A stream has either
    /// datagrams or bytes.
    pub fn write_datagram(&mut self, id: StreamId, bytes: Bytes) {
        if let Some(stream) = self.all.get_mut(&id) {
            stream.send.is_unordered = true;
            self.write(id, bytes);
        }
    }

    /// Ends the stream after what has been written.
    pub fn finish(&mut self, id: StreamId, code: u64) {
        if let Some(stream) = self.all.get_mut(&id)
            && stream.send.state == SendState::Open
        {
            stream.send.state = SendState::Finished(code);
            if stream.send.unsent() == 0 {
                self.note(id, Note::End);
            }
        }
    }

    /// Abandons what has been written. Nothing of it is sent again.
    pub fn reset(&mut self, id: StreamId, code: u64) {
        if let Some(stream) = self.all.get_mut(&id)
            && matches!(stream.send.state, SendState::Open | SendState::Finished(_))
        {
            self.allowed.written -= if id == CONTROL { 0 } else { stream.send.unsent() };
            self.change_send(id, |send| send.reset(code));
            self.woken.insert(id);
            self.note(id, Note::Reset);
            self.offer_room_to_all();
        }
    }

    /// How far a stream's outgoing direction has come.
    pub fn outgoing(&self, id: StreamId) -> Option<Outgoing> {
        self.all.get(&id).map(|stream| stream.send.progress())
    }

    /// Remembers how a stream's outgoing direction ends, until [`Self::unwatch`].
    pub fn watch(&mut self, id: StreamId) {
        self.watched.insert(id, None);
    }

    /// Like [`Self::outgoing`], but a watched stream may be gone.
    pub fn watched(&self, id: StreamId) -> Option<Outgoing> {
        self.outgoing(id).or_else(|| *self.watched.get(&id)?)
    }

    /// Forgets how a stream has ended.
    pub fn unwatch(&mut self, id: StreamId) {
        self.watched.remove(&id);
    }

    /// The outgoing direction of every stream but [`CONTROL`].
    pub fn all_outgoing(&self) -> impl Iterator<Item = Outgoing> {
        self.all.range(CONTROL + 1..).map(|(_, stream)| stream.send.progress())
    }

    /// Whether any of a stream's bytes have arrived.
    pub fn has_arrivals(&self, id: StreamId) -> bool {
        self.all.get(&id).is_some_and(|stream| stream.recv.arrived_bytes > 0)
    }

    /// The code with which the incoming direction has been ended or abandoned, even if bytes are unread.
    pub fn end_code(&self, id: StreamId) -> Option<u64> {
        let recv = &self.all.get(&id)?.recv;
        recv.abandoned.or(recv.end.map(|(_, code)| code))
    }

    /// The next bytes. They fill the window until [`take`](Self::take) is called.
    pub fn read(&mut self, id: StreamId) -> Read {
        self.change_recv(id, Recv::read).unwrap_or(Read::Reset(0))
    }

    /// Records that `bytes` more of what was read have been passed on.
    pub fn take(&mut self, id: StreamId, bytes: u64) {
        self.change_recv(id, |recv| recv.taken = (recv.taken + bytes).min(recv.read));
        let window = if id == CONTROL { CONTROL_WINDOW } else { self.buffer.stream_window };
        if let Some(Stream { recv, reported_taken, .. }) = self.all.get(&id)
            && recv.taken - reported_taken > (window / 8).min(most_unread(*reported_taken) / 2)
        {
            self.note(id, Note::Taken);
        }
    }

    /// Tells the writers all that has been taken, which also acknowledges it.
    pub fn report_taken(&mut self) {
        for (&id, stream) in &mut self.all {
            if stream.has_unreported_bytes() {
                stream.unacked_notes.insert(Note::Taken);
                self.notes.insert((id, Note::Taken));
            }
        }
    }

    /// Confirms to the writer that everything, and the end, has been passed on.
    pub fn take_end(&mut self, id: StreamId) {
        if let Some(Stream { recv, .. }) = self.all.get_mut(&id)
            && recv.end.is_some_and(|(size, _)| size == recv.taken)
            && !std::mem::replace(&mut recv.is_end_taken, true)
        {
            self.note(id, Note::EndTaken);
        }
    }

    /// Discards what has arrived, and asks the writer to reset the stream.
    pub fn stop(&mut self, id: StreamId, code: u64) {
        let is_wanted = |recv: &Recv| !recv.is_end_taken && recv.abandoned.is_none();
        if self.all.get(&id).is_some_and(|stream| is_wanted(&stream.recv)) {
            self.change_recv(id, |recv| recv.abandon(code));
            self.woken.insert(id);
            self.note(id, Note::Stop);
        }
    }

    /// Counts up to `most` of a stream's bytes as discarded: those that have arrived and are not taken,
    /// and those that still do arrive.
    pub fn count_discarded(&mut self, id: StreamId, most: u64) {
        if let Some(stream) = self.all.get_mut(&id) {
            let untaken = (stream.recv.arrived_bytes - stream.recv.taken).min(most);
            self.discarded += untaken;
            stream.countable = most - untaken;
        }
    }

    /// What has been counted as discarded since the last call.
    pub fn take_discarded(&mut self) -> u64 {
        std::mem::take(&mut self.discarded)
    }

    /// Gives a stream up. What was finished is still delivered, and the rest is abandoned.
    pub fn release(&mut self, id: StreamId, code: u64) {
        if self.outgoing(id).is_some_and(|outgoing| outgoing.state == SendState::Open) {
            self.reset(id, code);
        }
        self.stop(id, code);
        if let Some(stream) = self.all.get_mut(&id) {
            stream.is_released = id != CONTROL;
        }
        self.full.remove(&id);
        self.remove_if_over(id);
    }

    /// How many streams there are, besides [`CONTROL`].
    pub fn count(&self) -> usize {
        self.all.len() - 1
    }

    fn note(&mut self, id: StreamId, note: Note) {
        if let Some(stream) = self.all.get_mut(&id) {
            stream.unacked_notes.insert(note);
            self.notes.insert((id, note));
        }
    }

    fn remove_if_over(&mut self, id: StreamId) {
        if self.all.get(&id).is_some_and(Stream::is_over) {
            let last = self.all.remove(&id).map(|stream| stream.send.progress());
            self.watched.entry(id).and_modify(|watched| *watched = last);
        }
    }

    /// Changes a receiving half, and keeps the session's buffer in step.
    fn change_recv<T>(&mut self, id: StreamId, change: impl FnOnce(&mut Recv) -> T) -> Option<T> {
        let recv = &mut self.all.get_mut(&id)?.recv;
        let (highest, released, fragments) = (recv.highest, recv.released(), recv.fragments());
        let outcome = change(recv);
        self.buffer.fragments = self.buffer.fragments + recv.fragments() - fragments;
        if id != CONTROL {
            self.buffer.reached += recv.highest - highest;
            self.buffer.released += recv.released() - released;
        }
        Some(outcome)
    }

    /// Changes a sending half, and keeps the sum of their memory in step.
    fn change_send<T>(&mut self, id: StreamId, change: impl FnOnce(&mut Send) -> T) -> Option<T> {
        let send = &mut self.all.get_mut(&id)?.send;
        let (was_full, others) = (self.kept >= MOST_KEPT, self.kept - send.memory());
        let outcome = change(send);
        self.freed += self.kept.saturating_sub(others + send.memory());
        self.kept = others + send.memory();
        if was_full && self.kept < MOST_KEPT {
            self.offer_room_to_all();
        }
        Some(outcome)
    }

    fn offer_room_to_all(&mut self) {
        for id in self.full.clone() {
            self.offer_room(id);
        }
    }

    /// Fails once the peer has overflowed the buffer, so that nothing more of its is counted.
    pub(crate) fn check(&self) -> Result<(), Violation> {
        self.buffer.check()
    }

    pub(crate) fn handle_limit(&mut self, limit: Limit) {
        if self.allowed.to_send() == 0 {
            for id in Vec::from_iter(self.all.keys().copied()) {
                self.schedule(id);
            }
        }
        self.allowed.handle_limit(limit);
        self.offer_room_to_all();
    }

    /// Takes a frame from a packet of `packet_size`.
    pub(crate) fn handle_frame(
        &mut self,
        id: StreamId,
        frame: StreamFrame,
        packet_size: usize,
    ) -> Result<(), Violation> {
        let number = u64::from(id);
        let is_new = self.side == Side::Relay && !self.opened.contains(number);
        if is_new || self.all.contains_key(&id) {
            self.check_reach(id, &frame)?;
        }
        if is_new {
            if self.all.len().max(self.opened.len()) >= 2 * MAX_TRACKED {
                return Err(Violation::TooManyStreams);
            }
            self.opened.insert(number..number + 1);
            self.all.insert(id, Stream::default());
        }
        let Some(stream) = self.all.get_mut(&id) else { return Ok(()) };
        match frame {
            StreamFrame::Data { offset, bytes, datagram } => {
                let arrive =
                    |recv: &mut Recv| recv.handle_data(offset, &bytes, datagram, packet_size);
                let new = self.change_recv(id, arrive).unwrap_or(Ok(0))?;
                self.all.entry(id).and_modify(|stream| {
                    self.discarded += new.min(stream.countable);
                    stream.countable = stream.countable.saturating_sub(new);
                });
            }
            StreamFrame::Head(head) => {
                if stream.peer_head.is_none() {
                    stream.peer_head = Some(Bytes::copy_from_slice(&head));
                    self.incoming.extend((self.side == Side::Relay).then_some(id));
                }
            }
            StreamFrame::End { size, code } => {
                self.change_recv(id, |recv| recv.handle_end(size, code)).transpose()?;
            }
            StreamFrame::Reset { size, code } => {
                let reset =
                    |recv: &mut Recv| recv.handle_end(size, code).map(|()| recv.abandon(code));
                self.change_recv(id, reset).transpose()?;
            }
            StreamFrame::Taken { offset, is_end } => {
                self.change_send(id, |send| send.handle_taken(offset, is_end)).transpose()?;
                self.schedule(id);
                self.offer_room(id);
            }
            StreamFrame::Stop { code } => self.reset(id, code),
        }
        self.woken.insert(id);
        self.remove_if_over(id);
        self.buffer.check()
    }

    /// Refuses a frame that goes beyond what the peer is allowed, before any counter has taken it.
    fn check_reach(&self, id: StreamId, frame: &StreamFrame) -> Result<(), Violation> {
        let reach = match frame {
            StreamFrame::Data { offset, bytes, .. } => offset + bytes.len() as u64,
            StreamFrame::End { size, .. } | StreamFrame::Reset { size, .. } => *size,
            _ => return Ok(()),
        };
        let recv = self.all.get(&id).map(|stream| &stream.recv);
        let allowed = match id {
            CONTROL => recv.map_or(0, |recv| recv.taken) + CONTROL_WINDOW,
            _ => recv.map_or(0, |recv| recv.highest) + self.buffer.room(),
        };
        if reach <= allowed { Ok(()) } else { Err(Violation::Overflow) }
    }

    pub(crate) fn handle_ack(&mut self, item: &Item) {
        match item {
            Item::Data(id, range) => {
                self.change_send(*id, |send| send.handle_ack(range.clone()));
            }
            Item::Note(id, note) => {
                if let Some(stream) = self.all.get_mut(id) {
                    stream.unacked_notes.remove(note);
                }
                self.remove_if_over(*id);
            }
            Item::Limit => {}
        }
    }

    pub(crate) fn handle_loss(&mut self, item: &Item) {
        match item {
            Item::Data(id, range) => {
                if let Some(stream) = self.all.get_mut(id) {
                    stream.send.handle_loss(range.clone());
                }
                self.schedule(*id);
            }
            // An acknowledged `Taken` may have been an older one.
            Item::Note(id, Note::Taken) => self.note(*id, Note::Taken),
            Item::Note(id, note) => {
                if self.all.get(id).is_some_and(|stream| stream.unacked_notes.contains(note)) {
                    self.notes.insert((*id, *note));
                }
            }
            Item::Limit => self.buffer.is_lost = true,
        }
    }
}
