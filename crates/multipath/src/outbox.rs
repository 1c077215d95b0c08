//! What streams have yet to hand to QUIC. Bytes wait here until a lane can send them, so they use no
//! credit before then, and a cancelled stream takes them back.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use noq_proto::{Connection, PathId, StreamAffinity, StreamId, WriteError};

use crate::session::Event;

/// A stream stays on lane 0 while it sends no more than this at once, or in a second.
const URGENT_BYTES: usize = 6000;
/// A bulk stream returns to lane 0 after this pause.
const PAUSE: Duration = Duration::from_secs(2);
/// Credit that bulk streams leave to urgent ones.
const URGENT_CREDIT: u64 = 32 << 10;

struct Stream {
    queue: VecDeque<Bytes>,
    queued: usize,
    is_finished: bool,
    is_bulk: bool,
    allowance: usize,
    active_at: Instant,
}

pub(crate) struct Outbox {
    streams: BTreeMap<StreamId, Stream>,
    turns: VecDeque<StreamId>,
    affinity: StreamAffinity,
    /// The most that one stream may queue.
    pub depth: usize,
    pub charged: u64,
    pub credit: u64,
}

impl Outbox {
    pub fn new() -> Self {
        let affinity = StreamAffinity::Block;
        Self {
            streams: BTreeMap::new(),
            turns: VecDeque::new(),
            affinity,
            depth: 64 << 10,
            charged: 0,
            credit: u64::MAX,
        }
    }

    pub fn insert(&mut self, now: Instant, id: StreamId) {
        let queue = VecDeque::new();
        let stream = Stream {
            queue,
            queued: 0,
            is_finished: false,
            is_bulk: false,
            allowance: URGENT_BYTES,
            active_at: now,
        };
        self.streams.insert(id, stream);
    }

    pub fn remove(&mut self, id: StreamId) {
        self.streams.remove(&id);
        self.turns.retain(|other| *other != id);
    }

    pub fn room(&self, id: StreamId) -> usize {
        self.streams.get(&id).map_or(0, |stream| self.depth.saturating_sub(stream.queued))
    }

    pub fn write(
        &mut self,
        now: Instant,
        connection: &mut Connection,
        id: StreamId,
        mut bytes: Bytes,
    ) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        let pause = now - std::mem::replace(&mut stream.active_at, now);
        stream.allowance = URGENT_BYTES
            .min(stream.allowance + (pause.as_secs_f64() * URGENT_BYTES as f64) as usize);
        let is_urgent = stream.queued == 0
            && (!stream.is_bulk || pause > PAUSE)
            && bytes.len() <= stream.allowance
            && self.charged + bytes.len() as u64 <= self.credit;
        let mut sender = connection.send_stream(id);
        if is_urgent {
            stream.is_bulk = false;
            let _ = sender.set_affinity(StreamAffinity::Sticky(PathId::ZERO));
            let written = sender.write(&bytes).unwrap_or(0);
            stream.allowance -= written;
            self.charged += written as u64;
            bytes = bytes.slice(written..);
        }
        if bytes.is_empty() {
            return;
        }
        if stream.queued == 0 {
            if stream.is_bulk { self.turns.push_back(id) } else { self.turns.push_front(id) }
        }
        stream.queued += bytes.len();
        stream.queue.push_back(bytes);
    }

    pub fn finish(&mut self, connection: &mut Connection, id: StreamId) {
        let Some(stream) = self.streams.get_mut(&id) else { return };
        stream.is_finished = true;
        if stream.queued == 0 {
            let _ = connection.send_stream(id).finish();
        }
    }

    /// The peer has made room on this stream.
    pub fn unblock(&mut self, id: StreamId) {
        if self.streams.get(&id).is_some_and(|stream| stream.queued > 0)
            && !self.turns.contains(&id)
        {
            self.turns.push_back(id);
        }
    }

    pub fn can_feed(&self) -> bool {
        !self.turns.is_empty() && self.charged + URGENT_CREDIT < self.credit
    }

    /// Hands QUIC up to `wanted` bytes from the streams in turn, and returns how many.
    pub fn feed(
        &mut self,
        now: Instant,
        connection: &mut Connection,
        wanted: usize,
        events: &mut VecDeque<Event>,
    ) -> usize {
        let mut fed = 0;
        while fed < wanted && self.can_feed() {
            let Some(id) = self.turns.pop_front() else { break };
            let Some(stream) = self.streams.get_mut(&id) else { continue };
            let Some(front) = stream.queue.front_mut() else { continue };
            let credit =
                usize::try_from(self.credit - self.charged - URGENT_CREDIT).unwrap_or(usize::MAX);
            let mut sender = connection.send_stream(id);
            if !std::mem::replace(&mut stream.is_bulk, true) {
                let _ = sender.set_affinity(self.affinity);
            }
            let piece = front.slice(..front.len().min(wanted - fed).min(credit));
            let written = match sender.write_chunks(&mut &mut [piece][..]) {
                Ok(written) => written,
                Err(WriteError::Blocked) => continue,
                Err(_) => {
                    self.streams.remove(&id);
                    continue;
                }
            };
            *front = front.slice(written..);
            stream.queue.pop_front_if(|front| front.is_empty());
            stream.queued -= written;
            stream.active_at = now;
            self.charged += written as u64;
            fed += written;
            if stream.queued <= self.depth / 2
                && (stream.queued + written > self.depth / 2 || stream.queued == 0)
            {
                events.push_back(Event::Writable(id));
            }
            if stream.queued > 0 {
                self.turns.push_back(id);
            } else if stream.is_finished {
                let _ = sender.finish();
            }
        }
        fed
    }

    /// Lets bulk streams, with their retransmissions, send only there.
    pub fn steer(&mut self, connection: &mut Connection, affinity: StreamAffinity) {
        if std::mem::replace(&mut self.affinity, affinity) != affinity {
            for (id, _) in self.streams.iter().filter(|(_, stream)| stream.is_bulk) {
                let _ = connection.send_stream(*id).set_affinity(affinity);
            }
        }
    }
}
