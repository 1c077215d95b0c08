//! A UDP socket for QUIC that needs little memory.
//!
//! Quinn sizes an endpoint's receive buffer for the kernel merging 64 datagrams into one, which comes
//! to 3 MB. That suits a server with one endpoint, but here each caller has its own. With merging off
//! it is 47 kB. Sending in batches, which is most of a relay's work, stays on.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, Runtime, TokioRuntime, UdpPoller};

#[derive(Debug)]
pub(super) struct Unbatched(Arc<dyn AsyncUdpSocket>);

impl Unbatched {
    pub fn new(socket: UdpSocket) -> io::Result<Self> {
        let wrapped = TokioRuntime.wrap_udp_socket(socket.try_clone()?)?;
        #[cfg(target_os = "linux")]
        if wrapped.max_receive_segments() > 1 {
            use nix::sys::socket::{setsockopt, sockopt};
            setsockopt(&socket, sockopt::UdpGroSegment, &false)?;
        }
        Ok(Self(wrapped))
    }
}

impl AsyncUdpSocket for Unbatched {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.0.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        self.0.try_send(transmit)
    }

    fn poll_recv(
        &self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.0.poll_recv(cx, buffers, meta)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.0.max_transmit_segments()
    }

    fn may_fragment(&self) -> bool {
        self.0.may_fragment()
    }
}
