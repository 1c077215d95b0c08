//! TCP, set up for long and lossy paths.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;
use tollgate_protocol::Rate;
use tollgate_runtime::net::TcpStream;

use crate::loss::{Advice, Loss, Reporter};

/// Prepares either end of a tunnel. It does what the system allows, and works without the rest.
///
/// With 1% loss at 150 ms, BBR carries thirty times what CUBIC does. Holding the kernel's queue to
/// `unsent_bytes` lets a receipt, or a small stream, overtake bulk data that is still waiting.
pub fn tune(stream: &TcpStream, unsent_bytes: u32) {
    stream.set_congestion(&["bbr"]);
    stream.limit_unsent(unsent_bytes);
    // Doubling, four losses in a row would be a silence that a client takes for a dead relay.
    stream.limit_backoff(Duration::from_millis(1500), Duration::from_secs(75));
}

/// A connection that reports its [`Loss`] while it is written to, if the system tells, and takes [`Advice`].
///
/// BBR takes no notice of loss, so a connection that is losing much on an overfull link changes for a
/// while to an algorithm that does. And under a ceiling it keeps little waiting in the kernel, which
/// would send that as fast as it dared.
pub struct Watched<Report> {
    stream: TcpStream,
    reporter: Reporter<Report>,
    yields_until: Option<Instant>,
    /// What the kernel may keep waiting: as a rule, and just now.
    unsent_bytes: (u32, u32),
}

impl<Report: Fn(Loss) -> Advice> Watched<Report> {
    const YIELDING: Duration = Duration::from_secs(10);
    /// Under a ceiling, the kernel keeps this many milliseconds of it waiting, or this many bytes.
    const SHORT_QUEUE_MS: u64 = 20;
    const SHORTEST_QUEUE_BYTES: u64 = 2048;

    /// [Tunes](tune) a connection, and watches it from its beginning.
    pub fn new(stream: TcpStream, unsent_bytes: u32, report: Report) -> Self {
        tune(&stream, unsent_bytes);
        let (reporter, unsent_bytes) = (Reporter::new(report), (unsent_bytes, unsent_bytes));
        Self { stream, reporter, yields_until: None, unsent_bytes }
    }

    fn writer(&mut self) -> Pin<&mut TcpStream> {
        if let Some((loss, advice)) = self.reporter.poll(|| total_loss(&self.stream)) {
            self.fit_queue(advice.ceiling);
            if advice.bids_yield(loss) {
                if self.yields_until.replace(Instant::now() + Self::YIELDING).is_none() {
                    self.stream.set_congestion(&["cubic", "reno"]);
                }
            } else if self.yields_until.take_if(|until| *until <= Instant::now()).is_some() {
                self.stream.set_congestion(&["bbr"]);
            }
        }
        Pin::new(&mut self.stream)
    }

    fn fit_queue(&mut self, ceiling: Option<Rate>) {
        let (usual, ms, least) =
            (self.unsent_bytes.0, Self::SHORT_QUEUE_MS, Self::SHORTEST_QUEUE_BYTES);
        let short = |ceiling: Rate| ceiling.over_ms(ms).0.max(least).min(usual.into()) as u32;
        let fitting = ceiling.map_or(usual, short);
        if std::mem::replace(&mut self.unsent_bytes.1, fitting) != fitting {
            self.stream.limit_unsent(fitting);
        }
    }
}

impl<Report: Unpin> AsyncRead for Watched<Report> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}

impl<Report: Fn(Loss) -> Advice + Unpin> AsyncWrite for Watched<Report> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.writer().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.writer().poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

fn total_loss(stream: &TcpStream) -> Option<(u32, u32)> {
    stream.info().map(|info| (info.segments_sent, info.segments_resent))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use parking_lot::Mutex;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_watched_connection_reports_each_segment_once() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap(), None).await.unwrap();
        let reports = Mutex::new(Vec::new());
        let mut watched = Watched::new(stream, 1 << 20, |loss: Loss| {
            reports.lock().push((loss.sent - loss.resent, loss.spared > 0 || loss.resent > 0));
            Advice { is_overfull: true, ceiling: None }
        });
        for _ in 0..3 {
            tokio::time::sleep(Duration::from_millis(510)).await;
            watched.write_u8(0).await.unwrap();
        }
        assert_eq!(reports.lock()[..], [(0, false), (1, false), (1, true)]);
    }

    #[tokio::test]
    async fn a_connection_keeps_little_waiting_for_as_long_as_there_is_a_ceiling() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap(), None).await.unwrap();
        let ceiling = Mutex::new(None);
        let advise = |_| Advice { is_overfull: false, ceiling: *ceiling.lock() };
        let mut watched = Watched::new(stream, 40_000, advise);
        for (held_to, waiting) in [(Some(Rate::mbps(2)), 5_000), (None, 40_000)] {
            *ceiling.lock() = held_to;
            tokio::time::sleep(Duration::from_millis(510)).await;
            watched.write_u8(0).await.unwrap();
            let socket = socket2::SockRef::from(watched.stream.as_tokio().unwrap());
            assert_eq!(socket.tcp_notsent_lowat().unwrap(), waiting);
        }
    }
}
