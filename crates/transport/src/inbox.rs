//! Keeps downloads that come in very small frames, and are not being read, from ending their session.
//!
//! h2 closes a connection on which about 260,000 small frames wait unread, whatever its windows allow.
//! So long before that, the connection's reader takes every stream's frames from h2 and joins them.

use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use h2::RecvStream;
use h2::client::ResponseFuture;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::connection::RelayConnection;
use crate::error::TunnelError;

/// The inboxes of one connection's open streams.
#[derive(Debug, Default)]
pub(crate) struct Inboxes {
    open: BTreeMap<u32, Arc<Mutex<Inbox>>>,
    /// How many frames had come when they were last joined.
    joined_at: u64,
}

/// What has come on one stream.
#[derive(Debug)]
pub(crate) struct Inbox {
    receive: Receive,
    /// Taken from h2, and still counted against its windows, which so bound it.
    joined: VecDeque<Vec<u8>>,
    /// h2 remembers only the last waker that it was polled with.
    reader: Waker,
    /// The relay has passed all of the upload on.
    is_half_closed: bool,
    /// Since when the reader has been waiting, leaving out the time before the upload's end.
    silent_since: Option<Instant>,
    /// See [`Stream::gone`](crate::Stream::gone).
    pub gone: CancellationToken,
}

#[derive(Debug)]
enum Receive {
    Asked(ResponseFuture),
    Open(RecvStream),
    Failed(TunnelError),
}

impl Inboxes {
    const JOIN_EVERY_FRAMES: u64 = 16 << 10;

    pub fn open(&mut self, stream: u32, answer: ResponseFuture) -> Arc<Mutex<Inbox>> {
        let inbox = Arc::new(Mutex::new(Inbox {
            receive: Receive::Asked(answer),
            joined: VecDeque::new(),
            reader: Waker::noop().clone(),
            is_half_closed: false,
            silent_since: None,
            gone: CancellationToken::new(),
        }));
        self.open.insert(stream, inbox.clone());
        inbox
    }

    pub fn close(&mut self, stream: u32) {
        self.handle_gone(stream);
        self.open.remove(&stream);
    }

    pub fn handle_gone(&self, stream: u32) {
        if let Some(inbox) = self.open.get(&stream) {
            inbox.lock().gone.cancel();
        }
    }

    pub fn handle_upload_end(&self, stream: u32) {
        if let Some(inbox) = self.open.get(&stream) {
            let mut inbox = inbox.lock();
            inbox.is_half_closed = true;
            inbox.silent_since = inbox.silent_since.map(|_| Instant::now());
        }
    }

    /// See [`Tunnel::half_closed`](crate::Tunnel::half_closed).
    pub fn half_closed(&self) -> Vec<(Instant, u32)> {
        let silence = |(&stream, inbox): (&u32, &Arc<Mutex<Inbox>>)| {
            let inbox = inbox.lock();
            Some((inbox.silent_since.filter(|_| inbox.is_half_closed)?, stream))
        };
        self.open.iter().filter_map(silence).collect()
    }

    pub fn evict(&self, stream: u32) {
        if let Some(inbox) = self.open.get(&stream) {
            let mut inbox = inbox.lock();
            inbox.receive = Receive::Failed(TunnelError::Evicted);
            inbox.silent_since = None;
            inbox.reader.wake_by_ref();
        }
    }

    /// The session is over.
    pub fn handle_end(&self) {
        self.open.keys().for_each(|&stream| self.handle_gone(stream));
    }

    /// So many frames have come on the connection in all.
    pub fn handle_frames(&mut self, frames: u64) {
        if frames >= self.joined_at + Self::JOIN_EVERY_FRAMES {
            self.joined_at = frames;
            self.open.values().for_each(|inbox| inbox.lock().join());
        }
    }
}

impl Inbox {
    const PIECE_BYTES: usize = 16 << 10;

    /// Waits for the relay's answer.
    pub fn poll_open(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), TunnelError>> {
        self.reader.clone_from(cx.waker());
        self.receive.poll_open(cx).map_ok(drop)
    }

    /// The next chunk, or nothing at the end. The relay may then send as much again.
    pub fn poll_chunk(&mut self, cx: &mut Context<'_>) -> Poll<Result<Option<Bytes>, TunnelError>> {
        self.reader.clone_from(cx.waker());
        let body = ready!(self.receive.poll_open(cx))?;
        let chunk = match self.joined.pop_front() {
            Some(piece) => Some(piece.into()),
            None => {
                let Poll::Ready(chunk) = body.poll_data(cx) else {
                    self.silent_since.get_or_insert_with(Instant::now);
                    return Poll::Pending;
                };
                chunk.transpose()?
            }
        };
        self.silent_since = None;
        body.flow_control().release_capacity(chunk.as_ref().map_or(0, Bytes::len))?;
        Poll::Ready(Ok(chunk))
    }

    /// h2 has already woken the reader for whatever this takes, and tells it of an end or an error again.
    fn join(&mut self) {
        let cx = &mut Context::from_waker(&self.reader);
        let Poll::Ready(Ok(body)) = self.receive.poll_open(cx) else { return };
        while let Poll::Ready(Some(Ok(chunk))) = body.poll_data(cx) {
            match self.joined.back_mut() {
                Some(last) if last.len() < Self::PIECE_BYTES => last.extend_from_slice(&chunk),
                _ => self.joined.push_back(chunk.to_vec()),
            }
        }
    }
}

impl Receive {
    fn poll_open(&mut self, cx: &mut Context<'_>) -> Poll<Result<&mut RecvStream, TunnelError>> {
        if let Self::Asked(answer) = self {
            let answer = ready!(Pin::new(answer).poll(cx)).map_err(TunnelError::from);
            *self = answer.and_then(RelayConnection::granted).map_or_else(Self::Failed, Self::Open);
        }
        match self {
            Self::Asked(_) => Poll::Pending,
            Self::Open(body) => Poll::Ready(Ok(body)),
            Self::Failed(error) => Poll::Ready(Err(error.clone())),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_time_that_an_upload_took_is_not_silence() {
        let (near, _far) = tokio::io::duplex(1 << 10);
        let (mut requests, _connection) = h2::client::handshake(near).await.unwrap();
        let request = http::Request::connect("site.example:443").body(()).unwrap();
        let (answer, _send) = requests.send_request(request, false).unwrap();
        let mut inboxes = Inboxes::default();
        inboxes.open(1, answer).lock().silent_since = Some(Instant::now());
        tokio::time::sleep(Duration::from_secs(65)).await;
        inboxes.handle_upload_end(1);
        assert_eq!(inboxes.half_closed(), [(Instant::now(), 1)]);
    }
}
