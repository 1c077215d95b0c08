//! The far end of an application's TCP connection.

mod download;
mod socket;
#[cfg(all(test, target_os = "linux"))]
mod tests;
mod upload;

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use smoltcp::wire::{TcpControl, TcpRepr, TcpSeqNumber};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep_until};

pub use self::socket::Socket;
use crate::tun::{Ends, Tun};

/// A connection that an application has asked for. Dropping it before both ends have closed resets it,
/// so that a cut download cannot pass for a whole one.
pub(crate) struct Connection(Mutex<Driver>);

struct Driver {
    socket: Socket,
    tun: Tun,
    ends: Ends,
    /// The tasks that wait for the application.
    waiting: Vec<Waker>,
    /// The task in [`Connection::run`], and when it will wake by itself.
    timer: Option<(Waker, Option<Instant>)>,
}

impl Connection {
    /// Anything but a SYN is answered with a reset.
    pub fn new(tun: &Tun, ends: Ends, segment: &TcpRepr<'_>) -> Option<Self> {
        if segment.control != TcpControl::Syn || segment.ack_number.is_some() {
            tun.send_segment(ends, socket::refusal(segment)?);
            return None;
        }
        let socket = Socket::new(segment, TcpSeqNumber(tollgate_runtime::random()));
        Some(Self(Mutex::new(Driver {
            socket,
            tun: tun.clone(),
            ends,
            waiting: Vec::new(),
            timer: None,
        })))
    }

    /// Completes the handshake.
    pub fn accept(&self) {
        let mut driver = self.0.lock();
        driver.socket.accept();
        driver.transmit();
    }

    /// Returns false if the segment begins another connection between the same ends.
    pub fn handle_segment(&self, segment: &TcpRepr<'_>) -> bool {
        let mut driver = self.0.lock();
        let is_own = driver.socket.handle_segment(segment);
        driver.transmit();
        driver.waiting.drain(..).for_each(Waker::wake);
        is_own
    }

    /// See [`Socket::handle_too_big`].
    pub fn handle_too_big(&self, first: TcpSeqNumber, segment_bytes: usize) {
        let mut driver = self.0.lock();
        driver.socket.handle_too_big(first, segment_bytes);
        driver.transmit();
    }

    /// See [`Socket::detach`].
    pub fn detach(&self) {
        let mut driver = self.0.lock();
        driver.socket.detach();
        driver.waiting.drain(..).for_each(Waker::wake);
    }

    pub fn awaits_answer(&self) -> bool {
        self.0.lock().socket.awaits_answer()
    }

    /// Accepts it, and keeps its timers while `work` uses it.
    pub async fn serve(&self, work: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        self.accept();
        let timers = async {
            self.run().await;
            Ok(())
        };
        tokio::try_join!(work, timers).map(drop)
    }

    /// Keeps its timers, until the application has taken its last byte or has reset it.
    async fn run(&self) {
        let mut alarm = pin!(sleep_until(Instant::now()));
        poll_fn(|cx| {
            let mut driver = self.0.lock();
            driver.timer = None;
            loop {
                let due = driver.transmit();
                if driver.socket.is_over() {
                    return Poll::Ready(());
                }
                if let Some(due) = due {
                    alarm.as_mut().reset(due);
                }
                if due.is_none() || alarm.as_mut().poll(cx).is_pending() {
                    driver.timer = Some((cx.waker().clone(), due));
                    return Poll::Pending;
                }
            }
        })
        .await;
    }

    fn with_socket<T>(
        &self,
        cx: &Context<'_>,
        act: impl FnOnce(&mut Socket) -> Poll<T>,
    ) -> Poll<T> {
        let mut driver = self.0.lock();
        let outcome = act(&mut driver.socket);
        if outcome.is_ready() {
            driver.transmit();
        } else if !driver.waiting.iter().any(|waker| waker.will_wake(cx.waker())) {
            driver.waiting.push(cx.waker().clone());
        }
        outcome
    }
}

impl Driver {
    /// Returns when it next has something to do by itself.
    fn transmit(&mut self) -> Option<Instant> {
        let due = self
            .socket
            .transmit(Instant::now(), |segment| self.tun.send_segment(self.ends, segment));
        let is_over = self.socket.is_over();
        if is_over {
            self.waiting.drain(..).for_each(Waker::wake);
        }
        let is_late = |(_, armed): &mut (Waker, Option<Instant>)| {
            is_over || due.is_some_and(|due| armed.is_none_or(|armed| due < armed))
        };
        if let Some((waker, _)) = self.timer.take_if(is_late) {
            waker.wake();
        }
        due
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.socket.abort(|segment| self.tun.send_segment(self.ends, segment));
    }
}

impl AsyncRead for &Connection {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.with_socket(cx, |socket| socket.read(buffer))
    }
}

impl AsyncWrite for &Connection {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.with_socket(cx, |socket| socket.write(bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.with_socket(cx, |socket| socket.flush().map(Ok))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.with_socket(cx, |socket| {
            socket.shut_down();
            Poll::Ready(Ok(()))
        })
    }
}
