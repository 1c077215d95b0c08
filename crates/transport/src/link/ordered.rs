//! A lane on a reliable byte stream.
//!
//! The client begins with a [`Join`]. After that each direction is a series of records:
//!
//! ```text
//! kind: 1 byte ‖ length: 3 bytes, big-endian ‖ body
//! ```

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes};
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio_util::io::poll_read_buf;
use tollgate_mux::{LaneId, MAX_ORDERED_PACKET, Role, Splices, Time, Violation};
use tollgate_protocol::{Digest, codec};
use tollgate_session::wire::Binding;

use super::{Link, LinkError};
use crate::buffer::Buffer;
use crate::io::{Transport, subslices};

const HEADER_BYTES: usize = 4;
/// Its body is a packet. The other kinds have none.
const PACKET: u8 = 0;
/// The sender will make or take no more lanes.
const LAST: u8 = 1;
/// The relay does not have the session that was named.
const FORGOTTEN: u8 = 2;
/// This, plus the index of the lane's new role.
const ROLE: u8 = 3;
const ROLES: [Role; 2] = [Role::Main, Role::Spare];
/// An idle lane keeps no larger buffer.
const SMALL_BUFFER: usize = 4096;

/// What a client says first on each connection.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub struct Join {
    /// Names the session.
    pub ticket: Digest,
    /// The lane's number. 0 begins a session.
    pub lane: LaneId,
    /// The lanes below this number are to be closed.
    pub retires: LaneId,
    /// The index of its role.
    pub role: u8,
}

impl Join {
    const BYTES: usize = 32 + 4 + 4 + 1;

    /// The ticket of the session whose first connection has this binding. Only its two ends know it.
    pub fn ticket(binding: Binding) -> Digest {
        Digest::of("tollgate/join/1", &binding)
    }

    /// Asks for a lane.
    pub fn new(ticket: Digest, lane: LaneId, retires: LaneId, role: Role) -> Self {
        Self { ticket, lane, retires, role: index_of(role) }
    }

    /// Reads it from a new connection.
    pub async fn read(from: &mut impl Transport) -> Option<(Self, Role)> {
        let mut bytes = [0; Self::BYTES];
        from.read_exact(&mut bytes).await.ok()?;
        let join: Self = codec::decode(&bytes, Self::BYTES).ok()?;
        Some((join, *ROLES.get(usize::from(join.role))?))
    }

    /// Tells the client that its session is over.
    pub async fn refuse(mut connection: impl Transport) -> io::Result<()> {
        connection.write_all(&[FORGOTTEN, 0, 0, 0]).await?;
        connection.shutdown().await?;
        // Closing with bytes unread would reset the connection, and might lose the answer.
        tokio::io::copy(&mut connection, &mut tokio::io::sink()).await.map(drop)
    }
}

fn index_of(role: Role) -> u8 {
    ROLES.iter().take_while(|&&other| other != role).count() as u8
}

/// A connection that is to become a lane.
pub struct NewLane {
    /// Its number.
    pub id: LaneId,
    /// What it is for.
    pub role: Role,
    /// It runs through no first hop.
    pub is_direct: bool,
    /// Its bytes.
    pub connection: Box<dyn Transport>,
    /// What a client has still to say on it.
    pub join: Option<Join>,
    /// The lane is closed when this is ready.
    pub until: Option<BoxFuture<'static, ()>>,
}

/// Why a lane is over.
pub(super) enum LaneEnd {
    Broken,
    /// So is its link.
    Fatal(LinkError),
}

impl From<io::Error> for LaneEnd {
    fn from(_: io::Error) -> Self {
        Self::Broken
    }
}

impl From<Violation> for LaneEnd {
    fn from(violation: Violation) -> Self {
        Self::Fatal(violation.into())
    }
}

pub(super) struct OrderedLane {
    pub id: LaneId,
    connection: Box<dyn Transport>,
    until: Option<BoxFuture<'static, ()>>,
    /// The next record, as far as it has come.
    header: [u8; HEADER_BYTES],
    header_bytes: usize,
    body: Buffer,
    output: Vec<u8>,
    splices: Splices,
    written: usize,
    is_flushed: bool,
    /// It has joined a relay's session, and brought no packet yet. The first says what its client has cancelled
    /// since the last lane broke, and whether the way crawls. A window that was sent before could not be taken back.
    awaits_client: bool,
}

impl OrderedLane {
    pub fn new(NewLane { id, connection, join, until, .. }: NewLane) -> Self {
        let output = join.map(|join| codec::encode(&join)).unwrap_or_default();
        Self {
            id,
            connection,
            until,
            header: [0; HEADER_BYTES],
            header_bytes: 0,
            body: Buffer::default(),
            output,
            splices: Splices::default(),
            written: 0,
            is_flushed: true,
            awaits_client: id > 0 && join.is_none(),
        }
    }

    pub fn announce(&mut self, role: Role) {
        self.output.extend([ROLE + index_of(role), 0, 0, 0]);
    }

    pub fn say_last(&mut self) {
        self.output.extend([LAST, 0, 0, 0]);
    }

    /// Handles all that has come. It is ready when the lane is over.
    pub fn poll_receive(&mut self, link: &Link, cx: &mut Context<'_>) -> Poll<LaneEnd> {
        if self.until.as_mut().is_some_and(|until| until.as_mut().poll(cx).is_ready()) {
            return Poll::Ready(LaneEnd::Broken);
        }
        loop {
            let record = ready!(self.poll_record(link, cx));
            if let Err(end) = record.and_then(|(kind, body)| self.handle_record(kind, body, link)) {
                return Poll::Ready(end);
            }
        }
    }

    /// The next record's kind and body.
    fn poll_record(
        &mut self,
        link: &Link,
        cx: &mut Context<'_>,
    ) -> Poll<Result<(u8, Bytes), LaneEnd>> {
        let count = |bytes| {
            link.handle_heard(bytes);
            if bytes > 0 { Ok(bytes) } else { Err(LaneEnd::Broken) }
        };
        let mut connection = Pin::new(&mut self.connection);
        while self.header_bytes < HEADER_BYTES {
            let mut space = ReadBuf::new(&mut self.header[self.header_bytes..]);
            ready!(connection.as_mut().poll_read(cx, &mut space))?;
            self.header_bytes += count(space.filled().len())?;
        }
        let [kind, high, middle, low] = self.header;
        let length = u32::from_be_bytes([0, high, middle, low]) as usize;
        if length > if kind == PACKET { MAX_ORDERED_PACKET } else { 0 } {
            return Poll::Ready(Err(Violation::Malformed.into()));
        }
        if self.body.capacity() < length {
            self.body = Buffer::with_capacity(length);
        }
        while let missing @ 1.. = length - self.body.len() {
            let space = &mut (&mut *self.body).limit(missing);
            count(ready!(poll_read_buf(connection.as_mut(), cx, space))?)?;
        }
        self.header_bytes = 0;
        Poll::Ready(Ok((kind, std::mem::take(&mut self.body).freeze())))
    }

    fn handle_record(&mut self, kind: u8, body: Bytes, link: &Link) -> Result<(), LaneEnd> {
        let state = &mut *link.0.state.lock();
        match kind {
            PACKET => {
                self.awaits_client = false;
                let number = state.mux.expected(self.id);
                state.mux.handle_packet(self.id, number, body, link.now())?;
            }
            LAST => state.is_ending = true,
            FORGOTTEN => return Err(LaneEnd::Fatal(LinkError::Forgotten)),
            _ => {
                let role = ROLES.get(usize::from(kind - ROLE)).ok_or(Violation::Malformed)?;
                state.set_role(self.id, *role);
            }
        }
        Ok(())
    }

    /// Sends one packet, if the connection has passed the last on. Returns whether there was one.
    ///
    /// TLS would go on taking writes while its socket is full, and nothing could overtake those.
    pub fn send(&mut self, link: &Link, cx: &mut Context<'_>, now: Time) -> Result<bool, LaneEnd> {
        if self.poll_flush(cx)?.is_pending() || self.awaits_client {
            return Ok(false);
        }
        self.output.put_u32(0);
        let packet = {
            let mux = &mut link.0.state.lock().mux;
            let packet = mux.poll_spliced(self.id, &mut self.output, &mut self.splices, now);
            packet.inspect(|_| mux.handle_draw(self.id, tollgate_runtime::random()))
        };
        if packet.is_none() {
            self.output.clear();
            if self.output.capacity() > SMALL_BUFFER {
                self.output = Vec::new();
            }
            return Ok(false);
        }
        let length = (self.output.len() + self.splices.bytes() - HEADER_BYTES) as u32;
        self.output[..HEADER_BYTES].copy_from_slice(&length.to_be_bytes());
        let _: Poll<()> = self.poll_flush(cx)?;
        Ok(true)
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut connection = Pin::new(&mut self.connection);
        while self.written < self.output.len() + self.splices.bytes() {
            let slices = subslices(self.splices.interleave(&self.output), self.written..usize::MAX);
            match ready!(connection.as_mut().poll_write_vectored(cx, &slices))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                bytes => self.written += bytes,
            }
            self.is_flushed = false;
        }
        self.output.clear();
        self.splices.clear();
        self.written = 0;
        if !self.is_flushed {
            ready!(connection.poll_flush(cx))?;
            self.is_flushed = true;
        }
        Poll::Ready(Ok(()))
    }

    pub fn poll_shutdown(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_flush(cx))?;
        Pin::new(&mut self.connection).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::future::poll_fn;
    use std::time::Duration;

    use tollgate_session::wire::Request;

    use super::super::Side;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_size_of_packet_is_common_on_a_slow_lane() {
        let (near, tap_near) = tokio::io::duplex(1 << 16);
        let (tap_far, far) = tokio::io::duplex(1 << 16);
        let client = Link::spawn(Side::Client, near);
        Link::spawn(Side::Relay, far).set_buffer(8 << 20, 4 << 20);
        let (mut from_client, mut to_client) = tokio::io::split(tap_near);
        let (mut from_relay, mut to_relay) = tokio::io::split(tap_far);
        tokio::spawn(async move { tokio::io::copy(&mut from_relay, &mut to_client).await });
        let stream = poll_fn(|cx| client.poll_open(&Request::Ledger, cx)).await.unwrap();
        stream.write(vec![0; 3 << 20].into());

        let mut counts = BTreeMap::<u32, u32>::new();
        for _ in 0..400 {
            let size = from_client.read_u32().await.unwrap();
            let mut packet = vec![0; size as usize];
            from_client.read_exact(&mut packet).await.unwrap();
            tokio::time::sleep(Duration::from_micros(20 * u64::from(size))).await;
            to_relay.write_all(&[&size.to_be_bytes(), &packet[..]].concat()).await.unwrap();
            *counts.entry(size).or_default() += u32::from(size > 512);
        }
        assert!(counts.len() > 200 && counts.values().all(|&count| count < 10), "{counts:?}");
    }
}
