//! The far end of an application's TCP connection, on smoltcp.
//!
//! smoltcp visits all of an interface's sockets for each packet, so each connection has an interface to itself.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use smoltcp::iface::{Config, Interface, SocketHandle, SocketSet};
use smoltcp::phy::{self, Checksum, DeviceCapabilities, Medium};
use smoltcp::socket::tcp::{RecvError, Socket, SocketBuffer, State};
use smoltcp::time::Instant as Ticks;
use smoltcp::wire::{HardwareAddress, IpCidr};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep_until};

use crate::tun::{Ends, MTU, Tun};

/// Each way. The application is on the same machine, so a few packets fill the way.
const BUFFER_BYTES: usize = 4 * (MTU + 1);

/// A connection that an application has asked for. Dropping it before both ends have closed resets it,
/// so that a cut download cannot pass for a whole one.
pub(crate) struct Connection(Mutex<Stack>);

struct Stack {
    link: Link,
    interface: Interface,
    sockets: SocketSet<'static>,
    ends: Ends,
    stage: Stage,
    began: Instant,
    /// The task in [`Connection::run`], and when it will wake by itself.
    timer: Option<(Waker, Option<Instant>)>,
}

enum Stage {
    /// The application's first packet, which has had no answer.
    Asked(Vec<u8>),
    Accepted(SocketHandle),
}

impl Connection {
    pub fn new(tun: &Tun, ends: Ends, first_packet: &[u8]) -> Self {
        let mut link = Link { tun: tun.clone(), arrived: None };
        let mut config = Config::new(HardwareAddress::Ip);
        config.random_seed = tollgate_runtime::random();
        let mut interface = Interface::new(config, &mut link, Ticks::ZERO);
        interface.update_ip_addrs(|own| own.extend([IpCidr::new(ends.destination.ip().into(), 0)]));
        Self(Mutex::new(Stack {
            link,
            interface,
            sockets: SocketSet::new(Vec::new()),
            ends,
            stage: Stage::Asked(first_packet.to_vec()),
            began: Instant::now(),
            timer: None,
        }))
    }

    /// Completes the handshake.
    pub fn accept(&self) -> io::Result<()> {
        let buffer = || SocketBuffer::new(vec![0; BUFFER_BYTES]);
        let mut socket = Socket::new(buffer(), buffer());
        socket.set_nagle_enabled(false);
        socket.set_ack_delay(None);
        let stack = &mut *self.0.lock();
        socket.listen(stack.ends.destination).map_err(io::Error::other)?;
        let accepted = Stage::Accepted(stack.sockets.add(socket));
        if let Stage::Asked(packet) = std::mem::replace(&mut stack.stage, accepted) {
            stack.poll(Some(packet));
        }
        Ok(())
    }

    pub fn handle_packet(&self, packet: &[u8]) {
        let mut stack = self.0.lock();
        if !stack.is_over() {
            stack.poll(Some(packet.to_vec()));
        }
    }

    /// Keeps its timers, until the application has taken its last byte or has reset it.
    pub async fn run(&self) {
        let mut alarm = pin!(sleep_until(Instant::now()));
        poll_fn(|cx| {
            let mut stack = self.0.lock();
            stack.timer = None;
            while !stack.is_over() {
                let due = stack.poll(None);
                alarm.as_mut().reset(due.unwrap_or(stack.began));
                if !stack.is_over() && (due.is_none() || alarm.as_mut().poll(cx).is_pending()) {
                    stack.timer = Some((cx.waker().clone(), due));
                    return Poll::Pending;
                }
            }
            Poll::Ready(())
        })
        .await;
    }

    fn with_socket<T>(
        &self,
        act: impl FnOnce(&mut Socket<'static>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let mut stack = self.0.lock();
        let Stage::Accepted(handle) = stack.stage else {
            return Poll::Ready(Err(io::ErrorKind::NotConnected.into()));
        };
        let outcome = act(stack.sockets.get_mut(handle));
        if outcome.is_ready() && !stack.is_over() {
            stack.poll(None);
        }
        outcome
    }
}

impl Stack {
    /// Returns when it next has something to do by itself.
    fn poll(&mut self, arrived: Option<Vec<u8>>) -> Option<Instant> {
        let now = Instant::now();
        let ticks = Ticks::ZERO + (now - self.began).into();
        self.link.arrived = arrived;
        self.interface.poll(ticks, &mut self.link, &mut self.sockets);
        let due = self.interface.poll_delay(ticks, &self.sockets).map(|delay| now + delay.into());
        let is_over = self.is_over();
        let is_late = |(_, armed): &mut (Waker, Option<Instant>)| {
            is_over || due.is_some_and(|due| armed.is_none_or(|armed| due < armed))
        };
        if let Some((waker, _)) = self.timer.take_if(is_late) {
            waker.wake();
        }
        due
    }

    /// It is not polled after this, since the end of `TimeWait` would discard an upload's unread end.
    fn is_over(&self) -> bool {
        let Stage::Accepted(handle) = self.stage else { return true };
        let state = self.sockets.get::<Socket<'_>>(handle).state();
        matches!(state, State::Closed | State::Listen | State::TimeWait)
    }
}

impl Drop for Stack {
    fn drop(&mut self) {
        match self.stage {
            // With no socket to take it, a packet is answered with a reset.
            Stage::Asked(ref mut packet) => {
                let packet = std::mem::take(packet);
                self.poll(Some(packet));
            }
            Stage::Accepted(handle) if !self.is_over() => {
                self.sockets.get_mut::<Socket<'_>>(handle).abort();
                self.poll(None);
            }
            Stage::Accepted(_) => {}
        }
    }
}

impl AsyncRead for &Connection {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.with_socket(|socket| {
            let read = socket.recv(|bytes| {
                let size = bytes.len().min(buffer.remaining());
                buffer.put_slice(&bytes[..size]);
                (size, size)
            });
            match read {
                Ok(1..) | Err(RecvError::Finished) => Poll::Ready(Ok(())),
                Err(RecvError::InvalidState) if !socket.is_active() => Poll::Ready(Err(reset())),
                _ => {
                    socket.register_recv_waker(cx.waker());
                    Poll::Pending
                }
            }
        })
    }
}

impl AsyncWrite for &Connection {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.with_socket(|socket| match socket.send_slice(bytes) {
            Ok(written @ 1..) => Poll::Ready(Ok(written)),
            Err(_) if socket.state() != State::SynReceived => Poll::Ready(Err(reset())),
            _ => {
                socket.register_send_waker(cx.waker());
                Poll::Pending
            }
        })
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.with_socket(|socket| {
            if socket.state() == State::SynReceived {
                socket.register_send_waker(cx.waker());
                return Poll::Pending;
            }
            socket.close();
            Poll::Ready(Ok(()))
        })
    }
}

fn reset() -> io::Error {
    io::ErrorKind::ConnectionReset.into()
}

/// The TUN, as one connection's interface sees it.
struct Link {
    tun: Tun,
    arrived: Option<Vec<u8>>,
}

struct Arrived(Vec<u8>);

impl phy::Device for Link {
    type RxToken<'a> = Arrived;
    type TxToken<'a> = &'a Tun;

    fn receive(&mut self, _: Ticks) -> Option<(Arrived, &Tun)> {
        Some((Arrived(self.arrived.take()?), &self.tun))
    }

    fn transmit(&mut self, _: Ticks) -> Option<&Tun> {
        Some(&self.tun)
    }

    fn capabilities(&self) -> DeviceCapabilities {
        let mut capabilities = DeviceCapabilities::default();
        capabilities.medium = Medium::Ip;
        capabilities.max_transmission_unit = MTU;
        // What arrives has crossed no wire.
        capabilities.checksum.tcp = Checksum::Tx;
        capabilities
    }
}

impl phy::RxToken for Arrived {
    fn consume<R, F: FnOnce(&[u8]) -> R>(self, read: F) -> R {
        read(&self.0)
    }
}

impl phy::TxToken for &Tun {
    fn consume<R, F: FnOnce(&mut [u8]) -> R>(self, size: usize, fill: F) -> R {
        let mut packet = vec![0; size];
        let outcome = fill(&mut packet);
        self.send(&packet);
        outcome
    }
}
