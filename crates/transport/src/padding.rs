//! Pads short writes inside TLS, so that receipts, pings and an inner handshake have no fixed sizes.
//!
//! ```text
//! payload length: u24 | padding length: u16 | padding | payload
//! ```
//!
//! As in AnyTLS, the server tells the client the scheme, so an operator can change it without a
//! release. Padding lies below the streams, so its relay does not meter it. A first hop would meter a second
//! hop's, so a client leaves that off, and a server pads only for a client that does.
//!
//! Padding turns a fixed size into a range, and a range that nothing else falls in is still a signature.
//! So a stream's opening frames are also cut into records of the sizes that short writes have. They
//! leave in one write to the socket, so nothing is delayed, not even by TCP's initial window.

use std::io::{self, IoSlice};
use std::ops::{Deref, Range};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tollgate_runtime::random_range;

use crate::io::{subslices, total_length};

const HEADER_BYTES: usize = 5;
/// Chromium's first write is always HTTP/2's preface, 4 settings and a window update, so ours is as long.
const BROWSER_PREFACE_BYTES: usize = 24 + (9 + 4 * 6) + (9 + 4);
const LONGEST_PAYLOAD: usize = (1 << 24) - 1;
/// An opening write is cut up unless it is longer than this, and so is bulk. Two ledger requests fit.
const LONGEST_CUT_PAYLOAD: usize = 4608;
/// A record that is shorter than a browser's would be a signature of its own. And each costs 22 bytes,
/// so this also bounds what a relay's scheme can make a client spend on them.
const SHORTEST_CUT_RECORD: usize = 64;

/// How both ends blur sizes and times. Each amount of padding is uniform from zero to its bound.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(default, deny_unknown_fields)]
pub struct Padding {
    /// A write of fewer bytes than this is short.
    pub short_write_bytes: u16,
    /// The most padding on a short write.
    pub short_padding_bytes: u16,
    /// This many writes of any length are padded after a connection or a stream opens.
    pub opening_writes: u8,
    /// The most padding on each of those.
    pub opening_padding_bytes: u16,
    /// How far the intervals between receipts, and between pings, vary each way.
    pub jitter_percent: u8,
}

impl Default for Padding {
    fn default() -> Self {
        Self {
            short_write_bytes: 512,
            short_padding_bytes: 256,
            opening_writes: 6,
            opening_padding_bytes: 512,
            jitter_percent: 30,
        }
    }
}

impl Padding {
    /// Holds a scheme to what a client will do, since a relay could spend a user's mobile data.
    pub fn bounded(self) -> Self {
        Self {
            short_write_bytes: self.short_write_bytes.min(1400),
            short_padding_bytes: self.short_padding_bytes.min(1400),
            opening_writes: self.opening_writes.min(16),
            opening_padding_bytes: self.opening_padding_bytes.min(4096),
            jitter_percent: self.jitter_percent.min(40),
        }
    }

    /// A length that a short write could have, once it is padded.
    fn short_record_bytes(self) -> usize {
        // Raising short draws to the least length would make that length common.
        let longest = usize::from(self.short_write_bytes).max(SHORTEST_CUT_RECORD);
        random_range(SHORTEST_CUT_RECORD..=longest)
            + usize::from(random_range(0..=self.short_padding_bytes))
    }
}

/// A stream that makes a record of each write, and can put several records in one packet.
pub trait RecordWrite: AsyncWrite {
    /// Makes a record that will leave with the next write or flush. It takes no bytes if too many wait.
    fn queue_record(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize>;
}

/// Tells a session's [`Padded`] connections that a stream has opened. Clones share the count.
#[derive(Clone, Debug, Default)]
pub struct StreamOpenings {
    writes_since: Arc<AtomicU8>,
}

impl StreamOpenings {
    /// A stream has opened, so the next writes probably carry an inner handshake, or a ledger request
    /// and its answer, whose sizes are fixed.
    pub fn record(&self) {
        self.writes_since.store(0, Relaxed);
    }

    /// Counts a write, and returns how many came before it since the last opening.
    fn count_write(&self) -> u8 {
        self.writes_since.update(Relaxed, Relaxed, |writes| writes.saturating_add(1))
    }
}

/// A byte stream in padded frames.
pub struct Padded<T> {
    inner: T,
    scheme: Padding,
    openings: StreamOpenings,
    mode: Mode,
    /// What is still to be written of the current frame's header and padding, and of its payload.
    unwritten_prefix: Vec<u8>,
    unwritten_payload: usize,
    /// Whether the current frame is being cut into short records.
    is_cut: bool,
    /// What has been read of the next frame's header, and what is still to come of the current frame.
    header: Vec<u8>,
    unread_padding: usize,
    unread_payload: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mode {
    Off,
    UntilPeerPads,
    /// A client that pads, before its first write.
    Starting,
    On,
}

impl<T> Padded<T> {
    pub(crate) fn client(inner: T, scheme: Padding) -> Self {
        Self::new(inner, scheme, Mode::Off)
    }

    pub(crate) fn server(inner: T, scheme: Padding) -> Self {
        Self::new(inner, scheme, Mode::UntilPeerPads)
    }

    /// Has a client pad from now on, and so its server too. Its next write is as long as a browser's first.
    pub fn start_padding(&mut self) {
        self.mode = Mode::Starting;
    }

    /// Takes word of new streams from here.
    pub fn follow(&mut self, openings: &StreamOpenings) {
        openings.record();
        self.openings = openings.clone();
    }

    /// Whether a server has seen its client pad, which one that comes through a first hop does not.
    pub fn has_peer_padded(&self) -> bool {
        self.mode == Mode::On
    }

    /// The server's scheme.
    pub fn scheme(&self) -> Padding {
        self.scheme
    }

    /// The stream beneath.
    pub fn get_mut(&mut self) -> &mut T {
        &mut self.inner
    }

    fn new(inner: T, scheme: Padding, mode: Mode) -> Self {
        Self {
            inner,
            scheme: scheme.bounded(),
            openings: StreamOpenings::default(),
            mode,
            unwritten_prefix: Vec::new(),
            unwritten_payload: 0,
            is_cut: false,
            header: Vec::with_capacity(HEADER_BYTES),
            unread_padding: 0,
            unread_payload: 0,
        }
    }

    fn begin_frame(&mut self, payload: usize) {
        let is_on = self.mode == Mode::On;
        let is_opening = is_on && self.openings.count_write() < self.scheme.opening_writes;
        let padding = if self.mode == Mode::Starting {
            self.mode = Mode::On;
            BROWSER_PREFACE_BYTES.saturating_sub(HEADER_BYTES + payload) as u16
        } else if is_opening {
            random_range(0..=self.scheme.opening_padding_bytes)
        } else if is_on && payload < self.scheme.short_write_bytes.into() {
            random_range(0..=self.scheme.short_padding_bytes)
        } else {
            0
        };
        put_frame_prefix(&mut self.unwritten_prefix, payload, padding);
        self.unwritten_payload = payload;
        self.is_cut = is_opening && payload <= LONGEST_CUT_PAYLOAD;
    }

    /// Counts bytes of the current frame as written, and returns how many of them were payload.
    fn advance(&mut self, written: usize) -> usize {
        let of_prefix = written.min(self.unwritten_prefix.len());
        self.unwritten_prefix.drain(..of_prefix);
        self.unwritten_payload -= written - of_prefix;
        written - of_prefix
    }
}

impl<T: AsyncWrite + Unpin> Padded<T> {
    /// Writes a frame of this length that carries nothing, in a record of its own.
    pub(crate) async fn send_filler(&mut self, length: usize) -> io::Result<()> {
        let padding = length.saturating_sub(HEADER_BYTES) as u16;
        let mut frame = Vec::new();
        put_frame_prefix(&mut frame, 0, padding);
        self.inner.write_all(&frame).await?;
        self.inner.flush().await
    }
}

fn put_frame_prefix(prefix: &mut Vec<u8>, payload: usize, padding: u16) {
    prefix.clear();
    prefix.extend_from_slice(&(payload as u32).to_be_bytes()[1..]);
    prefix.extend_from_slice(&padding.to_be_bytes());
    prefix.resize(HEADER_BYTES + usize::from(padding), 0);
}

fn prefixed<'a>(
    prefix: &'a [u8],
    payload: &'a [IoSlice<'_>],
    part: Range<usize>,
) -> impl Deref<Target = [IoSlice<'a>]> {
    let mut slices = subslices(payload.iter().map(Deref::deref), part);
    slices.insert(0, IoSlice::new(prefix));
    slices
}

impl<T: AsyncBufRead + Unpin> AsyncBufRead for Padded<T> {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let this = self.get_mut();
        while this.unread_padding > 0 || this.unread_payload == 0 {
            let bytes = ready!(Pin::new(&mut this.inner).poll_fill_buf(cx))?;
            if bytes.is_empty() {
                return Poll::Ready(Ok(&[]));
            }
            let taken;
            if this.unread_padding > 0 {
                taken = bytes.len().min(this.unread_padding);
                this.unread_padding -= taken;
            } else {
                taken = bytes.len().min(HEADER_BYTES - this.header.len());
                this.header.extend(&bytes[..taken]);
            }
            Pin::new(&mut this.inner).consume(taken);
            if let [a, b, c, d, e] = this.header[..] {
                this.header.clear();
                this.unread_payload = u32::from_be_bytes([0, a, b, c]) as usize;
                this.unread_padding = u16::from_be_bytes([d, e]).into();
                if this.unread_padding > 0 && this.mode == Mode::UntilPeerPads {
                    this.mode = Mode::On;
                }
            }
        }
        let bytes = ready!(Pin::new(&mut this.inner).poll_fill_buf(cx))?;
        Poll::Ready(Ok(&bytes[..bytes.len().min(this.unread_payload)]))
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        self.unread_payload -= bytes;
        Pin::new(&mut self.inner).consume(bytes);
    }
}

impl<T: AsyncBufRead + Unpin> AsyncRead for Padded<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        crate::io::poll_read_buffered(self, cx, buffer)
    }
}

impl<T: RecordWrite + Unpin> AsyncWrite for Padded<T> {
    crate::write_through_vectored!();

    /// Padding comes before its payload, so none is left to write when the caller's bytes are taken.
    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        payload: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let length = total_length(payload);
        if length == 0 {
            return Poll::Ready(Ok(0));
        }
        if this.unwritten_payload == 0 {
            this.begin_frame(length.min(LONGEST_PAYLOAD));
        }
        let length = length.min(this.unwritten_payload);
        let mut taken = 0;
        // All of a cut frame's records are made in this call, since a caller may flush between calls.
        while this.is_cut {
            let record = this.scheme.short_record_bytes();
            if record + SHORTEST_CUT_RECORD > this.unwritten_prefix.len() + length - taken {
                break;
            }
            let prefix = &this.unwritten_prefix[..record.min(this.unwritten_prefix.len())];
            let part = taken..taken + record - prefix.len();
            let queued = this.inner.queue_record(&prefixed(prefix, payload, part))?;
            taken += this.advance(queued);
            this.is_cut = queued == record;
        }
        loop {
            let slices = prefixed(&this.unwritten_prefix, payload, taken..length);
            let written = match Pin::new(&mut this.inner).poll_write_vectored(cx, &{ slices })? {
                Poll::Ready(written) => written,
                Poll::Pending if taken > 0 => 0,
                Poll::Pending => return Poll::Pending,
            };
            taken += this.advance(written);
            if written == 0 || taken > 0 {
                return Poll::Ready(Ok(taken));
            }
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tokio::io::{AsyncReadExt, BufReader};

    use super::*;

    impl RecordWrite for Vec<u8> {
        fn queue_record(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
            io::Write::write_vectored(self, slices)
        }
    }

    /// Like TLS with a full buffer, it queues nothing.
    impl RecordWrite for tokio::io::DuplexStream {
        fn queue_record(&mut self, _: &[IoSlice<'_>]) -> io::Result<usize> {
            Ok(0)
        }
    }

    /// What each of these writes adds on the wire.
    async fn overheads(
        stream: &mut Padded<Vec<u8>>,
        length: usize,
        writes: usize,
    ) -> BTreeSet<usize> {
        let mut overheads = BTreeSet::new();
        for _ in 0..writes {
            stream.write_all(&vec![1; length]).await.unwrap();
            overheads.insert(std::mem::take(stream.get_mut()).len() - length - HEADER_BYTES);
        }
        overheads
    }

    #[tokio::test]
    async fn short_and_opening_writes_vary_in_size_and_bulk_is_not_padded() {
        let mut stream = Padded::client(Vec::new(), Padding::default());
        let openings = StreamOpenings::default();
        stream.follow(&openings);
        assert_eq!(overheads(&mut stream, 138, 10).await, [0].into());
        stream.start_padding();
        assert_eq!(overheads(&mut stream, 52, 1).await, [70 - 52 - HEADER_BYTES].into());
        assert!(overheads(&mut stream, 138, 300).await.len() > 100);
        assert_eq!(overheads(&mut stream, 1800, 300).await, [0].into());
        openings.record();
        assert!(overheads(&mut stream, 1800, 6).await.len() > 2);
        assert_eq!(overheads(&mut stream, 1800, 1).await, [0].into());
    }

    #[test]
    fn no_length_of_a_cut_record_is_common() {
        let mut counts = [0; 512 + 256 + 1];
        for _ in 0..100_000 {
            counts[Padding::default().short_record_bytes()] += 1;
        }
        assert!(counts.iter().all(|count| *count < 400), "{counts:?}");
    }

    #[tokio::test]
    async fn bytes_arrive_whole_through_any_pipe_and_a_server_pads_only_if_its_client_does() {
        for (pipe_bytes, is_padding) in [(1, true), (7, false), (7, true), (5000, true)] {
            let (near, far) = tokio::io::duplex(pipe_bytes);
            let mut client = Padded::client(near, Padding::default());
            let mut server = Padded::server(BufReader::new(far), Padding::default());
            if is_padding {
                client.start_padding();
            }
            let sent: Vec<u8> = (0..5000).map(|at| (at % 251) as u8).collect();
            let send = async {
                for piece in sent.chunks(333) {
                    client.write_all(piece).await.unwrap();
                }
                client.shutdown().await.unwrap();
            };
            let mut received = Vec::new();
            tokio::join!(send, server.read_to_end(&mut received)).1.unwrap();
            assert_eq!(received, sent);
            assert_eq!(server.mode == Mode::On, is_padding);
        }
    }
}
