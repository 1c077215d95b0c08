//! Keeps an exit, or a client that bypasses it, from giving up on a site that is only waiting for its own answer to be read.
//!
//! Linux ends a connection whose peer's window has been shut for the user timeout, even if the peer
//! answers every probe. But a site that answers as it reads stops reading while its answer is held up, and
//! behind a slow application that takes minutes. So the timeout is put off while the site acknowledges
//! probes, and either direction has moved lately or its download is waiting here.
//!
//! Linux also wakes a writer only once half of the queue has left, which takes a slow reader many minutes. The client
//! would take that for a stuck upload. So each look lets a blocked write replace what the site has taken.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};
use tollgate_runtime::net::TcpStream;
use tollgate_session::Liveness;

use crate::tcp::LONGEST_RTO;

/// A connection to a site. It is watched while a write, a flush or its shutdown waits, and by each empty write.
///
/// A flush waits until the site has acknowledged everything. Dropping it before a shutdown resets it, so a flush
/// before a shutdown is for an upload that its application has reset. That allows the site no long pause.
pub struct SiteStream {
    stream: TcpStream,
    give_up_after: Duration,
    /// For how long a site that answers probes may read nothing.
    longest_pause: Duration,
    next_look: Pin<Box<Sleep>>,
    bytes_read: u64,
    /// What had been read at the last look.
    read_before: u64,
    /// What the site had acknowledged by then.
    acked_before: u64,
    /// When either direction was last seen to move, or the download to wait.
    active_at: Instant,
    is_put_off: bool,
    /// What the site took between the last two looks, unless something has been written since.
    freed: usize,
    is_shut_down: bool,
    /// What a flush before a shutdown is waiting for, and since when.
    unflushed: Option<(Option<u64>, Instant)>,
}

impl SiteStream {
    const LOOKS_PER_TIMEOUT: u32 = 15;
    /// The longest user timeout that Linux takes.
    const NEVER: Duration = Duration::from_millis(i32::MAX as u64);

    /// Sets up a new connection, which fails once its site has been silent for [`Liveness::GIVE_UP_AFTER`].
    pub fn new(mut stream: TcpStream) -> io::Result<Self> {
        let give_up_after = Liveness::GIVE_UP_AFTER;
        stream.reset_unless_shut_down()?;
        // It shares the link with the tunnels, and a request that is lost 7 times on an overloaded
        // one would otherwise wait a minute for its next try.
        stream.limit_backoff(LONGEST_RTO, give_up_after);
        // A site may vanish without a word, and so may a NAT's mapping.
        stream.probe_when_idle(give_up_after / 5, give_up_after);
        // Android has Linux's timeout, and not the counters by which it is put off.
        if !cfg!(target_os = "android") {
            stream.keep_alive(give_up_after / 5, give_up_after);
        }
        Ok(Self::with_timeout(stream, give_up_after))
    }

    /// Its socket.
    pub fn socket(&self) -> &TcpStream {
        &self.stream
    }

    /// Takes a stream that has this timeout.
    fn with_timeout(stream: TcpStream, give_up_after: Duration) -> Self {
        Self {
            stream,
            give_up_after,
            longest_pause: Liveness::UNREAD_UPLOAD - Liveness::GIVE_UP_AFTER,
            next_look: Box::pin(sleep(give_up_after / Self::LOOKS_PER_TIMEOUT)),
            bytes_read: 0,
            read_before: 0,
            acked_before: 0,
            active_at: Instant::now(),
            is_put_off: false,
            freed: 0,
            is_shut_down: false,
            unflushed: None,
        }
    }

    /// Fails once the connection is over, and leaves the system's reason for a read to find.
    fn watch(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        while self.next_look.as_mut().poll(cx).is_ready() {
            self.next_look
                .as_mut()
                .reset(Instant::now() + self.give_up_after / Self::LOOKS_PER_TIMEOUT);
            self.look();
            self.stream.peer_addr().map_err(|_| io::ErrorKind::NotConnected)?;
        }
        Ok(())
    }

    fn look(&mut self) {
        let Some(info) = self.stream.info() else { return };
        let has_moved = std::mem::replace(&mut self.read_before, self.bytes_read) < self.bytes_read;
        // The site's end counts as a byte, and is never read.
        let is_waiting = info.bytes_received > self.bytes_read + 1;
        let acked_before = std::mem::replace(&mut self.acked_before, info.bytes_acked);
        self.freed = info.bytes_acked.saturating_sub(acked_before) as usize;
        if has_moved || is_waiting || self.freed > 0 {
            self.active_at = Instant::now();
        }
        // Anything older will have timed out by the next look.
        let lately = self.give_up_after - self.give_up_after / Self::LOOKS_PER_TIMEOUT;
        let is_excused = info.unsent_bytes > 0
            && info.since_ack < lately
            && self.active_at.elapsed() < self.longest_pause;
        if std::mem::replace(&mut self.is_put_off, is_excused) != is_excused {
            self.stream.limit_silence(if is_excused { Self::NEVER } else { self.give_up_after });
        }
    }

    fn is_flush_stuck(&mut self) -> bool {
        let left = self.stream.unacknowledged_bytes();
        self.unflushed.take_if(|(before, _)| *before != left);
        self.unflushed.get_or_insert_with(|| (left, Instant::now())).1.elapsed()
            > self.give_up_after
    }

    fn restore_timeout(&mut self) {
        if std::mem::take(&mut self.is_put_off) {
            self.stream.limit_silence(self.give_up_after);
        }
    }
}

impl AsyncRead for SiteStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let filled = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.bytes_read += (buffer.filled().len() - filled) as u64;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SiteStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.watch(cx)?;
        if bytes.is_empty() {
            return Poll::Ready(Ok(0));
        }
        let freed = std::mem::take(&mut self.freed).min(bytes.len());
        match Pin::new(&mut self.stream).poll_write(cx, bytes) {
            Poll::Pending if freed > 0 => self.stream.poll_write_past_limit(cx, &bytes[..freed]),
            written => written,
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if Pin::new(&mut self.stream).poll_flush(cx)?.is_pending() {
            self.watch(cx)?;
            if !self.is_shut_down && self.is_flush_stuck() {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
            return Poll::Pending;
        }
        self.unflushed = None;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.is_shut_down = true;
        if Pin::new(&mut self.stream).poll_shutdown(cx)?.is_pending() {
            self.watch(cx)?;
            return Poll::Pending;
        }
        // Nothing looks at it any more.
        self.restore_timeout();
        Poll::Ready(Ok(()))
    }
}

impl Drop for SiteStream {
    fn drop(&mut self) {
        self.restore_timeout();
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::time::timeout;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(6);

    async fn connected() -> (SiteStream, tokio::net::TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap(), None).await.unwrap();
        stream.limit_backoff(LONGEST_RTO, TIMEOUT);
        stream.limit_silence(TIMEOUT);
        let mut stream = SiteStream::with_timeout(stream, TIMEOUT);
        stream.longest_pause = 4 * TIMEOUT;
        (stream, listener.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn a_site_that_answers_probes_may_pause_for_longer_than_a_silent_one() {
        let (mut stream, _site) = connected().await;
        let mut zeroes = tokio::io::repeat(0);
        let waiting = timeout(2 * TIMEOUT, tokio::io::copy(&mut zeroes, &mut stream)).await;
        assert!(waiting.is_err(), "{waiting:?}");
    }

    #[tokio::test]
    async fn a_site_that_reads_nothing_is_given_up_only_once_its_answer_has_been_read() {
        let (mut stream, mut site) = connected().await;
        site.write_all(b"answer").await.unwrap();
        let mut zeroes = tokio::io::repeat(0);
        let waiting = timeout(2 * TIMEOUT, tokio::io::copy(&mut zeroes, &mut stream)).await;
        assert!(waiting.is_err(), "{waiting:?}");
        stream.read_exact(&mut [0; 6]).await.unwrap();
        let waiting = timeout(10 * TIMEOUT, tokio::io::copy(&mut zeroes, &mut stream)).await;
        assert!(matches!(waiting, Ok(Err(_))), "{waiting:?}");
    }

    #[tokio::test]
    async fn a_blocked_write_moves_once_the_site_has_taken_a_little_of_a_long_queue() {
        let listener = tokio::net::TcpSocket::new_v4().unwrap();
        listener.set_recv_buffer_size(8192).unwrap();
        listener.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = listener.listen(1).unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap(), None).await.unwrap();
        stream.limit_unsent(512 << 10);
        stream.limit_backoff(LONGEST_RTO, TIMEOUT);
        let mut stream = SiteStream::with_timeout(stream, TIMEOUT);
        let mut site = listener.accept().await.unwrap().0;
        while timeout(TIMEOUT / 3, stream.write(&[0; 1 << 14])).await.is_ok() {}
        site.read_exact(&mut [0; 1 << 14]).await.unwrap();
        timeout(5 * TIMEOUT, stream.write(&[0; 100])).await.expect("it looks stuck").unwrap();
    }
}
