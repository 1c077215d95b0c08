//! Lets a session go on over a new connection, when its client has lost the last.
//!
//! A session that has paid waits for its client for as long as a silent one would. It keeps no more
//! for replay than its credit window, which is all that can be in flight.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncWriteExt};
use tollgate_protocol::{ByteCount, Digest};
use tollgate_session::{Flight, Resume, Sequence};
use tollgate_transport::Transport;
use tollgate_transport::padding::{Padded, RecordWrite, StreamOpenings};
use tollgate_transport::resume::{Legs, REFUSED, Resumable};
use tollgate_transport::wire::Binding;

use super::replay::Replaying;
use super::write_through::WriteThrough;
use crate::schedule::Scheduler;

/// The sessions that can be resumed, by ticket. Clones share them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tickets(Arc<Mutex<HashMap<Digest, Session>>>);

type Session = (Legs, StreamOpenings, NewestLeg);

/// The number of a session's newest leg, and whether that comes through a first hop.
type NewestLeg = Arc<Mutex<(u32, bool)>>;

/// One session's entry, until it is dropped.
#[derive(Debug)]
pub(super) struct ResumeEntry {
    tickets: Tickets,
    name: Digest,
    legs: Legs,
    newest: NewestLeg,
    pub openings: StreamOpenings,
}

/// The session that a connection carries, once its preamble has said which. Clones share it.
#[derive(Clone, Debug, Default)]
pub(super) struct CarriedSession(Arc<OnceLock<Legs>>);

impl CarriedSession {
    /// How much of the session's stream the client has yet to acknowledge, on any leg.
    pub fn unacknowledged(&self) -> ByteCount {
        let flight = self.0.get().map(|legs| legs.flight().1).unwrap_or_default();
        ByteCount(flight.written.saturating_sub(flight.acknowledged))
    }
}

impl Tickets {
    /// Reads a new connection's preamble. It returns the stream for a new session, and nothing if the
    /// connection belonged to an older one.
    pub(super) async fn receive<T: Transport + AsyncBufRead + RecordWrite>(
        &self,
        mut stream: Padded<T>,
        binding: Binding,
        carried: CarriedSession,
        scheduler: &Scheduler,
    ) -> Option<(Resumable, ResumeEntry)> {
        let resume = Resumable::read_preamble(&mut stream).await?;
        let leg = (resume.leg, !stream.has_peer_padded());
        if resume.leg == 0 {
            let newest = NewestLeg::new(leg.into());
            let openings = StreamOpenings::default();
            stream.follow(&openings);
            let (stream, legs) = Resumable::relay(WriteThrough(stream));
            carried.0.get_or_init(|| legs.clone());
            let name = Resume::ticket(binding);
            self.0.lock().insert(name, (legs.clone(), openings.clone(), newest.clone()));
            let entry = ResumeEntry { tickets: self.clone(), name, legs, newest, openings };
            return Some((stream, entry));
        }
        let session = self.0.lock().get(&resume.ticket).cloned();
        match session {
            Some((legs, openings, newest)) => {
                let newest = &mut *newest.lock();
                *newest = leg.max(*newest);
                stream.follow(&openings);
                carried.0.get_or_init(|| legs.clone());
                legs.offer(Replaying::new(WriteThrough(stream), scheduler), Some(resume));
            }
            None => {
                stream.write_u8(REFUSED).await.ok()?;
                stream.shutdown().await.ok()?;
                // Closing with bytes unread would reset the connection, and might lose the answer.
                tokio::io::copy_buf(&mut stream, &mut tokio::io::sink()).await.ok()?;
            }
        }
        None
    }
}

impl ResumeEntry {
    /// Whether the client has sent anything since the last call.
    pub fn take_heard(&self) -> bool {
        self.legs.take_heard()
    }

    /// If the session comes through a first hop, its leg's number and what is on its way there.
    pub fn forwarded_flight(&self) -> Option<(u32, Flight)> {
        let (_, is_forwarded) = *self.newest.lock();
        is_forwarded.then(|| self.legs.flight())
    }

    /// The session has this credit window.
    pub fn handle_credit(&self, window: ByteCount) {
        if window > ByteCount::ZERO {
            self.legs.wait_for_legs();
            self.raise_capacity(window);
        }
    }

    /// Lets the session have so much payload in flight, with its frame headers and control messages.
    pub fn raise_capacity(&self, payload: ByteCount) {
        self.legs.raise_capacity(payload.0 + payload.0 / 8 + Sequence::LEAST_CAPACITY);
    }
}

impl Drop for ResumeEntry {
    fn drop(&mut self) {
        self.tickets.0.lock().remove(&self.name);
    }
}
