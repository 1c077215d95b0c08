//! The order in which streams' frames leave.
//!
//! *Express* frames are notes, the control stream, and the bytes of thin streams. *Bulk* is the rest:
//! short repairs first, and then long ones and fresh bytes by round-robin.

use std::ops::Range;

use bytes::Bytes;

use super::{CONTROL, CONTROL_WINDOW, Item, Note, Stream, StreamId, Streams, THIN_BYTES};
use crate::frame::{Frame, MAX_HEADER, StreamFrame, begin_data};
use crate::send::SendState;
use crate::splices::Splices;

/// A stream of short writes is thin with up to this much outstanding, which is 2 s of a voice call. It
/// may carry datagrams, keystrokes, or another session's spare lane.
const TRICKLE_BYTES: u64 = 32 << 10;
const SHORT_WRITE_BYTES: u64 = 1024;

/// In a frugal session, a stream is also thin until it has been given this much, which is a TLS handshake. That
/// may be the lane which is to replace the bulk that it would wait for. A download's first write is longer.
const OPENING_BYTES: u64 = 2 * THIN_BYTES - 1;

/// A longer run of lost bytes is a *replay* of what a lane held, which could keep other streams waiting for minutes.
const LONGEST_REPAIR: u64 = 48 << 10;
const LONGEST_FRUGAL_REPAIR: u64 = 8 << 10;

/// A packet that is being filled.
struct Packet<'a> {
    out: &'a mut Vec<u8>,
    /// Where `out` must stop.
    end: usize,
    items: &'a mut Vec<Item>,
    splices: Option<&'a mut Splices>,
}

impl Packet<'_> {
    fn has_room(&self) -> bool {
        self.out.len() + MAX_HEADER < self.end
    }

    fn append(&mut self, chunk: &Bytes, part: Range<usize>) {
        if let Some(splices) = &mut self.splices
            && splices.offer(self.out.len(), chunk, part.clone())
        {
            self.end -= part.len();
        } else {
            self.out.extend_from_slice(&chunk[part]);
        }
    }
}

impl Stream {
    fn is_thin(&self, id: StreamId, is_frugal: bool) -> bool {
        let trickle = TRICKLE_BYTES.min(SHORT_WRITE_BYTES * self.send.outstanding_writes());
        // On a link that crawls all quanta are short, so a download would pass for a trickle.
        let trickle = if is_frugal && !self.send.is_unordered { 0 } else { trickle };
        id == CONTROL
            || self.send.outstanding() <= THIN_BYTES.max(trickle)
            || is_frugal && self.send.written <= OPENING_BYTES
    }

    /// The bytes that have never been sent, and may be.
    fn fresh(&self, id: StreamId) -> Range<u64> {
        let limit = if id == CONTROL { self.send.taken + CONTROL_WINDOW } else { u64::MAX };
        self.send.sent..self.send.written.min(limit)
    }
}

impl Streams {
    /// Puts a stream in the queues for what it has to send.
    pub(super) fn schedule(&mut self, id: StreamId) {
        let Some(stream) = self.all.get_mut(&id) else { return };
        let has_lost = stream.send.first_lost().is_some();
        let has_fresh = !stream.fresh(id).is_empty();
        if stream.is_thin(id, self.is_frugal) {
            if has_lost || has_fresh {
                self.thin.insert(id);
            }
            return;
        }
        let longest = if self.is_frugal { LONGEST_FRUGAL_REPAIR } else { LONGEST_REPAIR };
        let is_replay =
            stream.send.first_lost().is_some_and(|lost| lost.end - lost.start > longest);
        if is_replay {
            self.repairs.remove(&id);
            self.replays.insert(id);
        } else if has_lost {
            self.repairs.insert(id);
        }
        if (has_fresh || is_replay) && !std::mem::replace(&mut stream.is_in_turns, true) {
            self.turns.push_back(id);
        }
    }

    pub(crate) fn has_express(&self) -> bool {
        self.buffer.is_limit_due() || !self.notes.is_empty() || !self.thin.is_empty()
    }

    /// Whether any of the express frames should leave even if it takes a packet of its own.
    pub(crate) fn has_urgent(&self) -> bool {
        let control = &self.all[&CONTROL].send;
        let can_wait = |note| matches!(note, Note::Taken | Note::EndTaken | Note::Reset);
        control.sent < self.urgent_control_end
            || self.thin.last().is_some_and(|&id| id != CONTROL)
            || !self.notes.iter().all(|&(_, note)| can_wait(note))
    }

    pub(crate) fn is_datagram(&self, item: &Item) -> bool {
        let Item::Data(id, _) = item else { return false };
        self.all.get(id).is_some_and(|stream| stream.send.is_unordered)
    }

    pub(crate) fn has_repairs(&self) -> bool {
        !self.repairs.is_empty() || !self.replays.is_empty()
    }

    /// How many streams take turns at the bulk.
    pub(crate) fn bulk_count(&self) -> u32 {
        self.turns.len() as u32
    }

    pub(crate) fn has_bulk(&self) -> bool {
        self.has_repairs() || !self.turns.is_empty() && self.allowed.to_send() > 0
    }

    /// Appends urgent frames to a packet that must stop at `end`.
    pub(crate) fn fill_express(&mut self, out: &mut Vec<u8>, end: usize, items: &mut Vec<Item>) {
        let packet = &mut Packet { out, end, items, splices: None };
        if let Some(limit) = self.buffer.poll_limit() {
            Frame::Limit(limit).encode(packet.out);
            packet.items.push(Item::Limit);
            // A writer's share of the new room depends on what it knows to have been taken.
            self.report_taken();
        }
        self.fill_notes(packet);
        let mut next = Some(CONTROL);
        while let Some(&id) = next.and_then(|next| self.thin.range(next..).next())
            && packet.has_room()
        {
            let is_thin =
                self.all.get(&id).is_some_and(|stream| stream.is_thin(id, self.is_frugal));
            if is_thin && (self.emit_lost(id, packet) > 0 || self.emit_fresh(id, packet) > 0) {
                continue;
            }
            self.thin.remove(&id);
            self.schedule(id);
            next = id.checked_add(1);
        }
        self.fill_notes(packet);
    }

    fn fill_notes(&mut self, packet: &mut Packet) {
        while let Some(&(id, note)) = self.notes.first() {
            if let Some(stream) = self.all.get_mut(&id) {
                let (send, recv) = (&stream.send, &stream.recv);
                let size = send.sent;
                let frame = match (note, send.state) {
                    (Note::Head, _) => {
                        StreamFrame::Head(stream.own_head.clone().unwrap_or_default())
                    }
                    (Note::End | Note::Reset, SendState::Reset(code)) => {
                        StreamFrame::Reset { size, code }
                    }
                    (Note::End | Note::Reset, SendState::Finished(code)) => {
                        StreamFrame::End { size, code }
                    }
                    (Note::End | Note::Reset, _) => {
                        // The reader has confirmed the end, so it needs no more news of it.
                        let stale = Item::Note(id, note);
                        self.notes.pop_first();
                        self.handle_ack(&stale);
                        continue;
                    }
                    (Note::Taken | Note::EndTaken, _) => {
                        stream.reported_taken = recv.taken;
                        StreamFrame::Taken { offset: recv.taken, is_end: recv.is_end_taken }
                    }
                    (Note::Stop, _) => StreamFrame::Stop { code: recv.abandoned.unwrap_or(0) },
                };
                if packet.out.len() + MAX_HEADER + frame.payload().len() > packet.end {
                    return;
                }
                frame.encode(id, packet.out);
                packet.items.push(Item::Note(id, note));
            }
            self.notes.pop_first();
        }
    }

    /// Appends repairs, and then fresh bulk. Returns whether it repaired a stream that has nothing
    /// else to send, whose reader is therefore waiting for just this packet.
    pub(crate) fn fill_bulk(
        &mut self,
        out: &mut Vec<u8>,
        end: usize,
        items: &mut Vec<Item>,
        splices: Option<&mut Splices>,
    ) -> bool {
        let packet = &mut Packet { out, end, items, splices };
        let mut is_last_repair = false;
        while let Some(&id) = self.repairs.first()
            && packet.has_room()
        {
            let is_repaired = self.emit_lost(id, packet) > 0;
            let send = self.all.get(&id).map(|stream| &stream.send);
            is_last_repair |= is_repaired && send.is_some_and(|send| send.unsent() == 0);
            if send.is_none_or(|send| send.first_lost().is_none()) {
                self.repairs.remove(&id);
            }
        }
        while let Some(&id) = self.turns.front()
            && packet.has_room()
            && (self.allowed.to_send() > 0 || !self.replays.is_empty())
        {
            let bytes = match self.emit_lost(id, packet) {
                0 => self.emit_fresh(id, packet),
                repaired => repaired,
            };
            self.turn_bytes += bytes;
            let stream = self.all.get_mut(&id);
            let has_lost = stream.as_ref().is_some_and(|stream| stream.send.first_lost().is_some());
            let has_replayed = !has_lost && self.replays.remove(&id);
            let has_more =
                has_lost || stream.as_ref().is_some_and(|stream| !stream.fresh(id).is_empty());
            if !has_more || bytes == 0 || self.is_frugal || self.turn_bytes >= self.quantum {
                self.turns.pop_front();
                self.turn_bytes = 0;
                if let Some(stream) = stream {
                    stream.is_in_turns = has_more;
                }
                self.turns.extend(has_more.then_some(id));
            }
            if has_replayed {
                self.offer_room(id);
            }
        }
        is_last_repair
    }

    fn emit_lost(&mut self, id: StreamId, packet: &mut Packet) -> u64 {
        let lost = self.all.get(&id).and_then(|stream| stream.send.first_lost());
        lost.map_or(0, |lost| self.emit(id, lost, packet))
    }

    fn emit_fresh(&mut self, id: StreamId, packet: &mut Packet) -> u64 {
        let Some(mut wanted) = self.all.get(&id).map(|stream| stream.fresh(id)) else { return 0 };
        if id != CONTROL {
            wanted.end = wanted.end.min(wanted.start + self.allowed.to_send());
        }
        let bytes = self.emit(id, wanted, packet);
        self.allowed.sent += if id == CONTROL { 0 } else { bytes };
        self.offer_room(id);
        let send = &self.all[&id].send;
        if bytes > 0 && send.unsent() == 0 && matches!(send.state, SendState::Finished(_)) {
            self.note(id, Note::End);
        }
        bytes
    }

    /// Appends as much of `wanted` as fits, and returns how much that is.
    fn emit(&mut self, id: StreamId, wanted: Range<u64>, packet: &mut Packet) -> u64 {
        let stream = self.all.get_mut(&id).filter(|_| !wanted.is_empty());
        let Some(Stream { send, .. }) = stream else { return 0 };
        let datagram = send.is_unordered.then(|| send.write_around(wanted.start));
        let range = begin_data(id, wanted, datagram, packet.out, packet.end);
        send.emit(range.clone(), |chunk, part| packet.append(chunk, part));
        let bytes = range.end - range.start;
        packet.items.push(Item::Data(id, range));
        bytes
    }
}
