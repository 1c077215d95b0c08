//! Has a resumed session's replay wait for the scheduler.
//!
//! Clients resume when a link is at its worst. A replay that went straight to the socket would be sent
//! as fast as TCP dares, and the losses would silence other sessions, which would resume in their turn.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;
use tollgate_protocol::ByteCount;
use tollgate_session::FrameSize;

use crate::schedule::{Flow, Scheduler};

/// A session's new leg. The replay is all that is written before the first flush.
pub(super) struct Replaying<T> {
    leg: T,
    replay: Option<Replay>,
}

struct Replay {
    flow: Flow,
    /// What is left of the flow's last quantum.
    quantum: usize,
    record_size: FrameSize,
}

impl<T> Replaying<T> {
    pub fn new(leg: T, scheduler: &Scheduler) -> Self {
        let record_size = FrameSize::new(Instant::now());
        Self {
            leg,
            replay: Some(Replay { flow: scheduler.join_replay(), quantum: 0, record_size }),
        }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for Replaying<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.leg).poll_read(cx, buffer)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for Replaying<T> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let Self { leg, replay } = self.get_mut();
        let mut leg = Pin::new(leg);
        let Some(replay) = replay else { return leg.poll_write(cx, bytes) };
        // Nothing else flushes the last record while the next waits for its quantum.
        ready!(leg.as_mut().poll_flush(cx))?;
        if replay.quantum == 0 {
            replay.quantum = ready!(replay.flow.poll_quantum(cx.waker()));
        }
        let now = Instant::now();
        let room = replay.quantum.min(replay.record_size.get(now).0 as usize);
        let written = ready!(leg.poll_write(cx, &bytes[..room.min(bytes.len())]))?;
        replay.quantum -= written;
        replay.record_size.handle_forwarded(ByteCount(written as u64), now);
        Poll::Ready(Ok(written))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.replay = None;
        Pin::new(&mut self.leg).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.leg).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::io::{AsyncWriteExt, sink};
    use tollgate_protocol::Rate;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_replay_begins_with_a_short_record_and_keeps_to_the_schedulers_rate() {
        let scheduler = Scheduler::new(Rate::mbps(1));
        tokio::spawn(scheduler.clone().run());
        let mut leg = Replaying::new(sink(), &scheduler);
        let bytes = vec![0; 250_000];
        let began = Instant::now();
        assert!(leg.write(&bytes).await.unwrap() <= 2048);
        leg.write_all(&bytes).await.unwrap();
        assert!(began.elapsed() > Duration::from_millis(1800));

        // What follows has had its quanta already.
        leg.flush().await.unwrap();
        assert_eq!(leg.write(&bytes).await.unwrap(), bytes.len());
    }
}
