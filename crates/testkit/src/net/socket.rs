//! The sockets that a simulated machine's programs hold.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tollgate_runtime::host;
use tollgate_runtime::net::TcpInfo;

use super::{Backlog, MachineId, Owner, SharedNetwork, Socket};

pub struct Stream {
    network: SharedNetwork,
    id: usize,
}

pub struct Listener {
    network: SharedNetwork,
    machine: MachineId,
    address: SocketAddr,
}

pub async fn connect(
    network: SharedNetwork,
    machine: MachineId,
    from: IpAddr,
    to: SocketAddr,
) -> io::Result<Stream> {
    let id = {
        let mut network = network.lock();
        let local = SocketAddr::new(from, next_port(&mut network, machine));
        network.open(machine, local, to, Owner::Application)
    };
    let stream = Stream { network, id };
    poll_fn(|cx| {
        stream.with(|socket| match socket.connection.error {
            Some(error) => Poll::Ready(Err(error)),
            None if socket.connection.is_established() => Poll::Ready(Ok(())),
            None => {
                socket.writer = Some(cx.waker().clone());
                Poll::Pending
            }
        })
    })
    .await?;
    Ok(stream)
}

pub fn listen(
    network: SharedNetwork,
    machine: MachineId,
    mut address: SocketAddr,
) -> io::Result<Listener> {
    let mut locked = network.lock();
    if address.port() == 0 {
        address.set_port(next_port(&mut locked, machine));
    }
    if locked.listeners.contains_key(&(machine, address.port())) {
        return Err(ErrorKind::AddrInUse.into());
    }
    let only_at = Some(address.ip()).filter(IpAddr::is_loopback);
    locked.listeners.insert((machine, address.port()), Backlog { only_at, ..Backlog::default() });
    drop(locked);
    Ok(Listener { network, machine, address })
}

fn next_port(network: &mut super::Network, machine: MachineId) -> u16 {
    let port = &mut network.interfaces[machine.0].next_port;
    *port = port.checked_add(1).expect("a machine opens under 55,000 connections in a run");
    *port
}

impl Stream {
    fn with<T>(&self, act: impl FnOnce(&mut Socket) -> T) -> T {
        let mut network = self.network.lock();
        let output = act(network.sockets[self.id].as_mut().expect("an open socket is never freed"));
        network.drive(self.id);
        output
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let now = self.network.lock().now;
        self.with(|socket| {
            socket.owner = Owner::ClosedAt(now);
            socket.connection.shut_down();
        });
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let read = self.with(|socket| {
            if socket.connection.is_readable() {
                return Poll::Ready(Ok(socket.connection.read(buffer)?));
            }
            socket.reader = Some(cx.waker().clone());
            Poll::Pending
        });
        self.network.lock().count_exchanged(self.id, buffer.filled().len() - before);
        read
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut written = 0;
        let outcome = self.with(|socket| {
            for slice in slices {
                written += socket.connection.write(slice)?;
            }
            if written == 0 && slices.iter().any(|slice| !slice.is_empty()) {
                socket.writer = Some(cx.waker().clone());
                return Poll::Pending;
            }
            Poll::Ready(Ok(written))
        });
        self.network.lock().count_exchanged(self.id, written);
        outcome
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.with(|socket| socket.connection.shut_down());
        Poll::Ready(Ok(()))
    }
}

impl host::Stream for Stream {
    fn local_addr(&self) -> SocketAddr {
        self.with(|socket| socket.local)
    }

    fn peer_addr(&self) -> SocketAddr {
        self.with(|socket| socket.peer)
    }

    fn is_connected(&self) -> bool {
        self.with(|socket| socket.connection.error.is_none())
    }

    fn set_resets_on_close(&self, resets: bool) {
        self.with(|socket| socket.resets_on_close = resets);
    }

    fn limit_unsent(&self, bytes: u32) {
        self.with(|socket| socket.connection.unsent_limit = Some(bytes as usize));
    }

    fn limit_pacing_rate(&self, bytes_per_second: Option<u32>) {
        self.with(|socket| socket.connection.most_pacing_rate = bytes_per_second.map(f64::from));
    }

    fn limit_backoff(&self, longest_rto: Duration, give_up_after: Duration) {
        let machine = self.with(|socket| socket.machine);
        if self.network.lock().interfaces[machine.0].access.caps_backoff {
            self.with(|socket| {
                socket.connection.backoff_limit = Some((longest_rto, give_up_after))
            });
        }
    }

    fn keep_alive(&self, interval: Duration, give_up_after: Duration) {
        self.with(|socket| socket.connection.keepalive = Some((interval, give_up_after)));
    }

    fn set_congestion(&self, algorithm: &str) {
        self.with(|socket| socket.connection.congestion.switch_to(algorithm));
    }

    fn info(&self) -> TcpInfo {
        self.with(|socket| socket.connection.info())
    }

    fn unacknowledged_bytes(&self) -> u64 {
        self.with(|socket| socket.connection.unacknowledged_bytes())
    }
}

impl host::Listener for Listener {
    fn local_addr(&self) -> SocketAddr {
        self.address
    }

    fn poll_accept(&self, cx: &mut Context<'_>) -> Poll<Box<dyn host::Stream>> {
        let mut network = self.network.lock();
        let backlog = network.listeners.entry((self.machine, self.address.port())).or_default();
        let Some(id) = backlog.ready.pop_front() else {
            backlog.acceptor = Some(cx.waker().clone());
            return Poll::Pending;
        };
        Poll::Ready(Box::new(Stream { network: self.network.clone(), id }))
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        let backlog = self.network.lock().listeners.remove(&(self.machine, self.address.port()));
        for id in backlog.unwrap_or_default().ready {
            host::Stream::set_resets_on_close(&Stream { network: self.network.clone(), id }, true);
        }
    }
}
