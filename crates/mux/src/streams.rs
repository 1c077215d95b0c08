//! A session's streams, and the order in which their frames leave. Nothing here knows of lanes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;

use crate::frame::{Frame, MAX_HEADER, StreamFrame, begin_data};
use crate::ranges::Ranges;
use crate::recv::{Read, Recv, window_end};
use crate::send::{Send, SendState};
use crate::{Side, Violation};

/// Streams are numbered by the client, in the order opened.
pub type StreamId = u64;
/// The stream that both ends have from the start. It is always urgent, and needs no credit.
pub const CONTROL: StreamId = 0;

/// A stream with no more than this outstanding is *thin*: a handshake, a request or a keystroke.
const THIN_BYTES: u64 = 4096;
const MAX_STREAMS: usize = 1024;
/// What each end may send before it has heard the other's limit.
const FIRST_LIMIT: u64 = 1 << 20;
/// Datagrams beyond these, in either direction, push out the oldest.
const MAX_QUEUED_DATAGRAMS: usize = 128;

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

/// Payload bytes of all streams but [`CONTROL`], each counted once.
#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    /// Sent, with datagrams.
    pub sent: u64,
    /// Arrived, in any order, with datagrams.
    pub arrived: u64,
    /// Passed on by the readers here, with datagrams.
    pub taken: u64,
    /// Passed on by the peer's readers, by its word.
    pub peer_taken: u64,
}

#[derive(Debug, Default)]
struct Stream {
    send: Send,
    recv: Recv,
    own_head: Option<Bytes>,
    peer_head: Option<Bytes>,
    datagrams: VecDeque<Bytes>,
    unacked_notes: BTreeSet<Note>,
    reported_taken: u64,
    is_in_turns: bool,
    wants_room: bool,
    is_released: bool,
}

impl Stream {
    fn is_thin(&self, id: StreamId) -> bool {
        id == CONTROL || self.send.outstanding() <= THIN_BYTES
    }

    fn is_over(&self) -> bool {
        let is_sent = matches!(self.send.state, SendState::Delivered | SendState::Reset(_));
        self.is_released && is_sent && self.recv.is_over() && self.unacked_notes.is_empty()
    }
}

/// The session-wide limits on fresh payload, in both directions.
#[derive(Debug)]
struct Limits {
    credit: u64,
    peer_limit: u64,
    stream_bytes_sent: u64,
    buffer: u64,
    reached: u64,
    released: u64,
    advertised: u64,
    is_advertisement_due: bool,
}

/// The streams of a [`Session`](crate::Session). A call about a stream that is gone does nothing.
#[derive(Debug)]
pub struct Streams {
    side: Side,
    all: BTreeMap<StreamId, Stream>,
    opened: Ranges,
    incoming: VecDeque<StreamId>,
    woken: BTreeSet<StreamId>,
    notes: BTreeSet<(StreamId, Note)>,
    thin: BTreeSet<StreamId>,
    repairs: BTreeSet<StreamId>,
    /// The round-robin of streams with fresh bulk, and what the first has sent in its turn.
    turns: VecDeque<StreamId>,
    turn_bytes: u64,
    datagrams: VecDeque<(StreamId, Bytes)>,
    datagrams_sent: u64,
    datagrams_seen: Ranges,
    /// How much a stream sends in a turn, and half of what it may have unsent.
    pub(crate) quantum: u64,
    limits: Limits,
    totals: Totals,
}

impl Streams {
    pub(crate) fn new(side: Side, buffer: u64) -> Self {
        let mut opened = Ranges::default();
        opened.insert(CONTROL..CONTROL + 1);
        Self {
            side,
            all: BTreeMap::from([(CONTROL, Stream::default())]),
            opened,
            incoming: VecDeque::new(),
            woken: BTreeSet::new(),
            notes: BTreeSet::new(),
            thin: BTreeSet::new(),
            repairs: BTreeSet::new(),
            turns: VecDeque::new(),
            turn_bytes: 0,
            datagrams: VecDeque::new(),
            datagrams_sent: 0,
            datagrams_seen: Ranges::default(),
            quantum: 2 * THIN_BYTES,
            limits: Limits {
                credit: u64::MAX,
                peer_limit: FIRST_LIMIT,
                stream_bytes_sent: 0,
                buffer: buffer.max(FIRST_LIMIT),
                reached: 0,
                released: 0,
                advertised: FIRST_LIMIT,
                is_advertisement_due: true,
            },
            totals: Totals::default(),
        }
    }

    /// Opens a stream with a request, which must fit in a packet. Only a client may.
    pub fn open(&mut self, head: Bytes) -> StreamId {
        let id = self.opened.end();
        self.opened.insert(id..id + 1);
        self.all.insert(id, Stream::default());
        self.answer(id, head);
        id
    }

    /// The next stream that the peer has opened.
    pub fn accept(&mut self) -> Option<StreamId> {
        self.incoming.pop_front()
    }

    /// Answers a stream's request.
    pub fn answer(&mut self, id: StreamId, head: Bytes) {
        if let Some(stream) = self.all.get_mut(&id) {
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

    /// How much should be written now. After 0, the stream is woken when there is room.
    pub fn room(&mut self, id: StreamId) -> usize {
        let Some(stream) = self.all.get_mut(&id) else { return 0 };
        stream.wants_room = stream.send.unsent() > self.quantum;
        if stream.wants_room { 0 } else { (2 * self.quantum - stream.send.unsent()) as usize }
    }

    /// Queues bytes, if the stream is open.
    pub fn write(&mut self, id: StreamId, bytes: Bytes) {
        if self.send_state(id) == SendState::Open
            && !bytes.is_empty()
            && let Some(stream) = self.all.get_mut(&id)
        {
            stream.send.write(bytes);
            self.schedule(id);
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
            stream.send.reset(code);
            self.woken.insert(id);
            self.note(id, Note::Reset);
        }
    }

    /// Where the outgoing direction stands.
    pub fn send_state(&self, id: StreamId) -> SendState {
        self.all.get(&id).map_or(SendState::Reset(0), |stream| stream.send.state)
    }

    /// The next bytes in order. They fill the window until [`take`](Self::take) is called.
    pub fn read(&mut self, id: StreamId) -> Read {
        self.all.get_mut(&id).map_or(Read::Reset(0), |stream| stream.recv.read())
    }

    /// Records that `bytes` more of what was read have been passed on.
    pub fn take(&mut self, id: StreamId, bytes: u64) {
        let taken = self.change_recv(id, |recv| {
            recv.taken = (recv.taken + bytes).min(recv.read);
            recv.taken
        });
        if id != CONTROL {
            self.totals.taken += bytes;
        }
        if let Some(taken) = taken
            && taken - self.all[&id].reported_taken >= (window_end(taken) - taken) / 8
        {
            self.note(id, Note::Taken);
        }
    }

    /// Tells the writers all that has been taken, which also acknowledges it.
    pub fn report_taken(&mut self) {
        for (&id, stream) in &mut self.all {
            if stream.recv.taken > stream.reported_taken && !stream.recv.is_over() {
                stream.unacked_notes.insert(Note::Taken);
                self.notes.insert((id, Note::Taken));
            }
        }
    }

    /// Confirms to the writer that everything, and the end, has been passed on.
    pub fn take_end(&mut self, id: StreamId) {
        if let Some(Stream { recv, .. }) = self.all.get_mut(&id)
            && recv.end.is_some_and(|(size, _)| size == recv.taken)
        {
            recv.is_end_taken = true;
            self.note(id, Note::EndTaken);
        }
    }

    /// Discards what has arrived, and asks the writer to reset the stream.
    pub fn stop(&mut self, id: StreamId, code: u64) {
        let is_wanted = |recv: &Recv| !recv.is_end_taken && recv.abandoned.is_none();
        if self.all.get(&id).is_some_and(|stream| is_wanted(&stream.recv)) {
            self.change_recv(id, |recv| recv.abandon(code));
            self.note(id, Note::Stop);
        }
    }

    /// Gives a stream up. What was finished is still delivered, and the rest is abandoned.
    pub fn release(&mut self, id: StreamId, code: u64) {
        if self.send_state(id) == SendState::Open {
            self.reset(id, code);
        }
        self.stop(id, code);
        if let Some(stream) = self.all.get_mut(&id) {
            stream.is_released = true;
        }
        self.remove_if_over(id);
    }

    /// Queues a datagram of a stream's flow. It is never sent again once it is found to be lost.
    pub fn send_datagram(&mut self, id: StreamId, bytes: Bytes) {
        push_bounded(&mut self.datagrams, (id, bytes));
    }

    /// The next datagram of a stream's flow, which counts as taken.
    pub fn read_datagram(&mut self, id: StreamId) -> Option<Bytes> {
        let bytes = self.all.get_mut(&id)?.datagrams.pop_front()?;
        self.totals.taken += bytes.len() as u64;
        Some(bytes)
    }

    /// Lets [`Totals::sent`] grow to `total`. There is no limit until this is called.
    pub fn set_credit(&mut self, total: u64) {
        self.limits.credit = total;
    }

    /// The payload so far.
    pub fn totals(&self) -> Totals {
        self.totals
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

    /// Puts a stream in the queues for what it has to send.
    fn schedule(&mut self, id: StreamId) {
        let Some(stream) = self.all.get_mut(&id) else { return };
        let has_lost = stream.send.first_lost().is_some();
        let has_fresh = !stream.send.fresh().is_empty();
        if stream.is_thin(id) {
            if has_lost || has_fresh {
                self.thin.insert(id);
            }
            return;
        }
        if has_lost {
            self.repairs.insert(id);
        }
        if has_fresh && !std::mem::replace(&mut stream.is_in_turns, true) {
            self.turns.push_back(id);
        }
    }

    fn remove_if_over(&mut self, id: StreamId) {
        if self.all.get(&id).is_some_and(Stream::is_over) {
            self.all.remove(&id);
        }
    }

    /// Changes a receiving half, and keeps the session's buffer in step.
    fn change_recv<T>(&mut self, id: StreamId, change: impl FnOnce(&mut Recv) -> T) -> Option<T> {
        let recv = &mut self.all.get_mut(&id)?.recv;
        let before = (recv.highest, recv.released());
        let outcome = change(recv);
        if id != CONTROL {
            let limits = &mut self.limits;
            limits.reached += recv.highest - before.0;
            limits.released += recv.released() - before.1;
            limits.is_advertisement_due |=
                limits.released + limits.buffer >= limits.advertised + limits.buffer / 8;
        }
        Some(outcome)
    }

    pub(crate) fn handle_limit(&mut self, total: u64) {
        self.limits.peer_limit = self.limits.peer_limit.max(total);
    }

    pub(crate) fn handle_frame(
        &mut self,
        id: StreamId,
        frame: StreamFrame,
    ) -> Result<(), Violation> {
        if self.side == Side::Relay && !self.opened.contains(id) {
            if self.all.len().max(self.opened.len()) > MAX_STREAMS {
                return Err(Violation::TooManyStreams);
            }
            self.opened.insert(id..id + 1);
            self.all.insert(id, Stream::default());
        }
        let Some(stream) = self.all.get_mut(&id) else { return Ok(()) };
        let is_metered = u64::from(id != CONTROL);
        match frame {
            StreamFrame::Data { offset, bytes } => {
                let new = self.change_recv(id, |recv| recv.handle_data(offset, &bytes));
                self.totals.arrived += is_metered * new.unwrap_or(Ok(0))?;
            }
            StreamFrame::Datagram { number, bytes } => {
                if self.datagrams_seen.admit(number, MAX_QUEUED_DATAGRAMS) {
                    self.totals.arrived += bytes.len() as u64;
                    push_bounded(&mut stream.datagrams, bytes);
                }
            }
            StreamFrame::Head(head) => {
                if stream.peer_head.is_none() && id != CONTROL {
                    stream.peer_head = Some(head);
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
                let before = stream.send.taken;
                stream.send.handle_taken(offset, is_end)?;
                self.totals.peer_taken += is_metered * (stream.send.taken - before);
                self.schedule(id);
            }
            StreamFrame::Stop { code } => self.reset(id, code),
        }
        if self.limits.reached > self.limits.advertised {
            return Err(Violation::Overflow);
        }
        self.woken.insert(id);
        self.remove_if_over(id);
        Ok(())
    }

    pub(crate) fn handle_ack(&mut self, item: &Item) {
        match item {
            Item::Data(id, range) => {
                if let Some(stream) = self.all.get_mut(id) {
                    stream.send.handle_ack(range.clone());
                }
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
            Item::Limit => self.limits.is_advertisement_due = true,
        }
    }

    /// How much fresh payload the credit and the peer's buffer allow.
    fn allowance(&self) -> u64 {
        let limits = &self.limits;
        let credit = limits.credit.saturating_sub(self.totals.sent);
        credit.min(limits.peer_limit - limits.stream_bytes_sent)
    }

    pub(crate) fn has_express(&self) -> bool {
        self.limits.is_advertisement_due
            || !(self.notes.is_empty() && self.thin.is_empty() && self.datagrams.is_empty())
    }

    pub(crate) fn has_repairs(&self) -> bool {
        !self.repairs.is_empty()
    }

    pub(crate) fn has_bulk(&self) -> bool {
        !self.repairs.is_empty() || !self.turns.is_empty() && self.allowance() > 0
    }

    /// Appends urgent frames to a packet that must stop at `end`.
    pub(crate) fn fill_express(&mut self, out: &mut Vec<u8>, end: usize, items: &mut Vec<Item>) {
        if std::mem::take(&mut self.limits.is_advertisement_due) {
            self.limits.advertised = self.limits.released + self.limits.buffer;
            Frame::Limit(self.limits.advertised).encode(out);
            items.push(Item::Limit);
        }
        self.fill_notes(out, end, items);
        let mut next = CONTROL;
        while let Some(&id) = self.thin.range(next..).next()
            && out.len() + MAX_HEADER < end
        {
            let is_thin = self.all.get(&id).is_some_and(|stream| stream.is_thin(id));
            if is_thin
                && (self.emit_lost(id, out, end, items) || self.emit_fresh(id, out, end, items) > 0)
            {
                continue;
            }
            self.thin.remove(&id);
            self.schedule(id);
            next = id + 1;
        }
        self.fill_notes(out, end, items);
    }

    fn fill_notes(&mut self, out: &mut Vec<u8>, end: usize, items: &mut Vec<Item>) {
        while let Some(&(id, note)) = self.notes.first() {
            if let Some(stream) = self.all.get_mut(&id) {
                let (send, recv) = (&stream.send, &stream.recv);
                let code = match send.state {
                    SendState::Finished(code) | SendState::Reset(code) => code,
                    SendState::Open | SendState::Delivered => 0,
                };
                let frame = match note {
                    Note::Head => StreamFrame::Head(stream.own_head.clone().unwrap_or_default()),
                    Note::End if !matches!(send.state, SendState::Reset(_)) => {
                        StreamFrame::End { size: send.sent, code }
                    }
                    Note::End | Note::Reset => StreamFrame::Reset { size: send.sent, code },
                    Note::Taken | Note::EndTaken => {
                        stream.reported_taken = recv.taken;
                        StreamFrame::Taken { offset: recv.taken, is_end: recv.is_end_taken }
                    }
                    Note::Stop => StreamFrame::Stop { code: recv.abandoned.unwrap_or(0) },
                };
                if out.len() + MAX_HEADER + frame.payload().len() > end {
                    return;
                }
                frame.encode(id, out);
                items.push(Item::Note(id, note));
            }
            self.notes.pop_first();
        }
    }

    /// The size of the frame for the next datagram.
    pub(crate) fn next_datagram(&self) -> Option<usize> {
        self.datagrams.front().map(|(_, bytes)| MAX_HEADER + bytes.len())
    }

    /// Appends the datagrams that fit before `end`, and drops those that there is no credit for.
    pub(crate) fn fill_datagrams(&mut self, out: &mut Vec<u8>, end: usize) {
        while self.next_datagram().is_some_and(|size| out.len() + size <= end)
            && let Some((id, bytes)) = self.datagrams.pop_front()
        {
            if self.totals.sent + bytes.len() as u64 <= self.limits.credit {
                self.totals.sent += bytes.len() as u64;
                StreamFrame::Datagram { number: self.datagrams_sent, bytes }.encode(id, out);
                self.datagrams_sent += 1;
            }
        }
    }

    /// Appends repairs, and then fresh bulk. Returns whether it repaired a stream that has nothing
    /// else to send, whose reader is therefore waiting for just this packet.
    pub(crate) fn fill_bulk(
        &mut self,
        out: &mut Vec<u8>,
        end: usize,
        items: &mut Vec<Item>,
    ) -> bool {
        let mut is_last_repair = false;
        while let Some(&id) = self.repairs.first()
            && out.len() + MAX_HEADER < end
        {
            if self.emit_lost(id, out, end, items) {
                is_last_repair |= self.all[&id].send.unsent() == 0;
            }
            if self.all.get(&id).is_none_or(|stream| stream.send.first_lost().is_none()) {
                self.repairs.remove(&id);
            }
        }
        while let Some(&id) = self.turns.front()
            && out.len() + MAX_HEADER < end
            && self.allowance() > 0
        {
            self.turn_bytes += self.emit_fresh(id, out, end, items);
            let stream = self.all.get_mut(&id);
            let has_more = stream.as_ref().is_some_and(|stream| !stream.send.fresh().is_empty());
            if !has_more || self.turn_bytes >= self.quantum {
                self.turns.pop_front();
                self.turn_bytes = 0;
                if let Some(stream) = stream {
                    stream.is_in_turns = has_more;
                }
                self.turns.extend(has_more.then_some(id));
            }
        }
        is_last_repair
    }

    fn emit_lost(
        &mut self,
        id: StreamId,
        out: &mut Vec<u8>,
        end: usize,
        items: &mut Vec<Item>,
    ) -> bool {
        let Some(stream) = self.all.get_mut(&id) else { return false };
        let Some(lost) = stream.send.first_lost() else { return false };
        let range = begin_data(id, lost, out, end);
        stream.send.emit(range.clone(), out);
        items.push(Item::Data(id, range));
        true
    }

    fn emit_fresh(
        &mut self,
        id: StreamId,
        out: &mut Vec<u8>,
        end: usize,
        items: &mut Vec<Item>,
    ) -> u64 {
        let allowance = if id == CONTROL { u64::MAX } else { self.allowance() };
        let Some(stream) = self.all.get_mut(&id) else { return 0 };
        let mut wanted = stream.send.fresh();
        wanted.end = wanted.end.min(wanted.start.saturating_add(allowance));
        if wanted.is_empty() {
            return 0;
        }
        let range = begin_data(id, wanted, out, end);
        let bytes = stream.send.emit(range.clone(), out);
        items.push(Item::Data(id, range));
        if id != CONTROL {
            self.totals.sent += bytes;
            self.limits.stream_bytes_sent += bytes;
        }
        if stream.wants_room && stream.send.unsent() <= self.quantum {
            stream.wants_room = false;
            self.woken.insert(id);
        }
        if stream.send.unsent() == 0 && matches!(stream.send.state, SendState::Finished(_)) {
            self.note(id, Note::End);
        }
        bytes
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.len() == MAX_QUEUED_DATAGRAMS {
        queue.pop_front();
    }
    queue.push_back(item);
}
