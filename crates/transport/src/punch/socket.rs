//! A UDP socket for QUIC that masks its datagrams, and needs little memory.
//!
//! Quinn sizes an endpoint's receive buffer for the kernel merging 64 datagrams into one, which comes
//! to 3 MB. That suits a server with one endpoint, but here each caller has its own. With merging off
//! it is 47 kB. Sending in batches, which is most of a relay's work, stays on.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, Runtime, TokioRuntime, UdpPoller};

use super::datagram::DatagramMask;

#[derive(Debug)]
pub(super) struct MaskedSocket {
    socket: Arc<dyn AsyncUdpSocket>,
    mask: DatagramMask,
}

impl MaskedSocket {
    pub fn new(socket: UdpSocket, mask: DatagramMask) -> io::Result<Self> {
        let wrapped = TokioRuntime.wrap_udp_socket(socket.try_clone()?)?;
        #[cfg(target_os = "linux")]
        if wrapped.max_receive_segments() > 1 {
            use nix::sys::socket::{setsockopt, sockopt};
            setsockopt(&socket, sockopt::UdpGroSegment, &false)?;
        }
        Ok(Self { socket: wrapped, mask })
    }
}

impl AsyncUdpSocket for MaskedSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.socket.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit<'_>) -> io::Result<()> {
        let stride = transmit.segment_size.unwrap_or(transmit.contents.len()).max(1);
        if !transmit.contents.chunks(stride).any(DatagramMask::needs_wrapping) {
            if stride >= transmit.contents.len()
                && let Some(contents) = &self.mask.wrap_if_small(transmit.contents)
            {
                return self.socket.try_send(&Transmit {
                    contents,
                    segment_size: None,
                    ..*transmit
                });
            }
            let mut contents = transmit.contents.to_vec();
            for packet in contents.chunks_mut(stride) {
                self.mask.mask_short_header(packet);
            }
            return self.socket.try_send(&Transmit { contents: &contents, ..*transmit });
        }
        // If the socket fills halfway, quinn sends the batch again, and the peer drops the duplicates.
        for datagram in transmit.contents.chunks(stride) {
            let contents = &self.mask.wrap(datagram);
            self.socket.try_send(&Transmit { contents, segment_size: None, ..*transmit })?;
        }
        Ok(())
    }

    fn poll_recv(
        &self,
        cx: &mut Context<'_>,
        buffers: &mut [IoSliceMut<'_>],
        meta: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        let count = ready!(self.socket.poll_recv(cx, buffers, meta))?;
        for (buffer, meta) in buffers.iter_mut().zip(meta).take(count) {
            meta.len = self.mask.unmask(&mut buffer[..meta.len]).len();
        }
        Poll::Ready(Ok(count))
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.socket.max_transmit_segments()
    }

    fn may_fragment(&self) -> bool {
        self.socket.may_fragment()
    }
}
