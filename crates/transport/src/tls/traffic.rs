//! A TLS 1.3 connection after its handshake.
//!
//! Rustls hands its keys over, as it would to a kernel's TLS. It copies each byte once to send it and three
//! times to receive it, and reads 4 KiB at a time. Here a record is sealed straight from its writer's bytes,
//! and opened where it was read. An idle connection has no buffer.

use std::cell::Cell;
use std::io::{self, ErrorKind, IoSlice};
use std::ops::{Deref, Range};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::yield_now;
use tokio_util::io::poll_read_buf;

use super::keys::RecordKey;
use super::records::{
    APPLICATION_DATA, HANDSHAKE, HEADER_BYTES, LONGEST_RECORD, MOST_IGNORED, record_length,
};
use crate::buffer::Buffer;
use crate::io::{Transport, poll_read_buffered, subslices, total_length};
use crate::padding::RecordWrite;

const ALERT: u8 = 21;
const DATA: u8 = APPLICATION_DATA[0];
const CLOSE_NOTIFY: [u8; 2] = [1, 0];
const UNEXPECTED_MESSAGE: [u8; 2] = [2, 10];
const BAD_RECORD_MAC: [u8; 2] = [2, 20];
const KEY_UPDATE: u8 = 24;
const LONGEST_CONTENT: usize = 16 << 10;
/// A key seals no more records than this (RFC 8446, section 5.5).
const KEY_LIFE: u64 = 1 << 24;
/// The most that one write takes. With its records' framing it just fits the kernel's largest segment on Ethernet.
const MOST_WAITING: usize = 65_000;

thread_local! {
    /// Records are sealed here, where the cache is warm. A connection keeps only what its socket has refused.
    static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// The protected bytes of a connection, both ways.
pub struct Traffic<T> {
    transport: T,
    receiving: RecordKey,
    input: Buffer,
    /// What is left of the last record that was opened, and where the next begins.
    unread: Range<usize>,
    next_record: usize,
    /// How many records in a row have had no data.
    ignored: usize,
    /// What has been read since the reader last had to wait.
    turn_bytes: usize,
    end: Option<Result<(), ErrorKind>>,
    sending: RecordKey,
    /// How many records this key is to seal.
    key_life: u64,
    output: Vec<u8>,
    has_scratch: bool,
    written: usize,
    /// An alert has been sealed, which nothing may follow.
    has_alerted: bool,
}

impl<T: Transport> Traffic<T> {
    /// `input` has already been read from the transport.
    pub(super) fn new(transport: T, [sending, receiving]: [RecordKey; 2], input: &[u8]) -> Self {
        let mut buffer = Buffer::default();
        buffer.extend_from_slice(input);
        Self {
            transport,
            receiving,
            input: buffer,
            unread: 0..0,
            next_record: 0,
            ignored: 0,
            turn_bytes: 0,
            end: None,
            sending,
            key_life: KEY_LIFE,
            output: Vec::new(),
            has_scratch: false,
            written: 0,
            has_alerted: false,
        }
    }

    /// The connection beneath.
    pub fn get_ref(&self) -> &T {
        &self.transport
    }

    /// Opens the next record, and returns whether it was whole. An error is the alert that answers it.
    fn open_record(&mut self) -> Result<bool, [u8; 2]> {
        let start = self.next_record;
        let rest = &mut self.input[start..];
        let Some(length) = record_length(rest) else { return Ok(false) };
        // A browser does not wait for the rest of such a record either.
        if !rest.starts_with(&APPLICATION_DATA) || length > HEADER_BYTES + LONGEST_RECORD {
            return Err(UNEXPECTED_MESSAGE);
        }
        let Some(record) = rest.get_mut(..length) else { return Ok(false) };
        self.next_record += length;
        self.ignored += 1;
        match self.receiving.open(record).ok_or(BAD_RECORD_MAC)? {
            (DATA, []) => {}
            (DATA, content) if content.len() <= LONGEST_CONTENT => {
                self.unread = start + HEADER_BYTES..start + HEADER_BYTES + content.len();
                self.ignored = 0;
            }
            (ALERT, [_, 0]) => self.end = Some(Ok(())),
            (ALERT, _) => self.end = Some(Err(ErrorKind::InvalidData)),
            (HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, request @ (0 | 1)]) => {
                self.receiving.update();
                if request == 1 {
                    self.key_life = 0;
                }
            }
            _ => return Err(UNEXPECTED_MESSAGE),
        }
        if self.ignored > MOST_IGNORED { Err(UNEXPECTED_MESSAGE) } else { Ok(true) }
    }

    fn poll_input(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        // Tokio makes a task yield after a number of reads, however long those are.
        if self.turn_bytes >= Buffer::BYTES {
            self.turn_bytes = 0;
            ready!(pin!(yield_now()).poll(cx));
        }
        self.unread = 0..0;
        self.input.widen(std::mem::take(&mut self.next_record));
        let read = poll_read_buf(Pin::new(&mut self.transport), cx, &mut *self.input);
        if let Poll::Ready(Ok(bytes @ 1..)) = read {
            self.turn_bytes += bytes;
        } else {
            self.turn_bytes = 0;
            self.input.narrow();
        }
        if ready!(read)? == 0 {
            self.end = Some(Err(ErrorKind::UnexpectedEof));
        }
        Poll::Ready(Ok(()))
    }

    fn seal_data(&mut self, content: &[u8]) {
        if self.sending.uses() >= self.key_life {
            self.sending.seal(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 0], &mut self.output);
            self.sending.update();
            self.key_life = KEY_LIFE;
        }
        self.sending.seal(DATA, content, &mut self.output);
    }

    fn seal_alert(&mut self, alert: [u8; 2]) {
        if !std::mem::replace(&mut self.has_alerted, true) {
            self.sending.seal(ALERT, &alert, &mut self.output);
        }
    }

    /// Writes the records that wait.
    fn poll_output(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut outcome = Poll::Ready(Ok(()));
        while self.written < self.output.len() && matches!(outcome, Poll::Ready(Ok(()))) {
            match Pin::new(&mut self.transport).poll_write(cx, &self.output[self.written..]) {
                Poll::Ready(Ok(0)) => outcome = Poll::Ready(Err(ErrorKind::WriteZero.into())),
                polled => outcome = polled.map_ok(|bytes| self.written += bytes),
            }
        }
        if self.has_scratch || self.written == self.output.len() {
            let refused = self.output[std::mem::take(&mut self.written)..].to_vec();
            let used = std::mem::replace(&mut self.output, refused);
            if std::mem::take(&mut self.has_scratch) {
                SCRATCH.set(used);
            }
        }
        outcome
    }
}

impl<T: Transport> AsyncBufRead for Traffic<T> {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let this = self.get_mut();
        while this.unread.is_empty() {
            if let Some(end) = this.end {
                return Poll::Ready(end.map(|()| &[][..]).map_err(Into::into));
            }
            match this.open_record() {
                Ok(true) => {}
                Ok(false) => ready!(this.poll_input(cx))?,
                Err(alert) => {
                    this.end = Some(Err(ErrorKind::InvalidData));
                    this.seal_alert(alert);
                    let _ = this.poll_output(cx);
                }
            }
        }
        Poll::Ready(Ok(&this.input[this.unread.clone()]))
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        self.unread.start += bytes;
    }
}

impl<T: Transport> AsyncRead for Traffic<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        poll_read_buffered(self, cx, buffer)
    }
}

impl<T: Transport> RecordWrite for Traffic<T> {
    fn queue_record(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        if self.has_alerted {
            return Err(ErrorKind::BrokenPipe.into());
        }
        let taken = total_length(slices).min(MOST_WAITING.saturating_sub(self.output.len()));
        if self.output.is_empty() {
            self.output = SCRATCH.take();
            self.output.clear();
            self.has_scratch = true;
        }
        for start in (0..taken).step_by(LONGEST_CONTENT) {
            let range = start..taken.min(start + LONGEST_CONTENT);
            let parts = subslices(slices.iter().map(Deref::deref), range);
            if let [whole] = &parts[..] {
                self.seal_data(whole);
            } else {
                let mut joined = Buffer::wide();
                for part in &parts {
                    joined.extend_from_slice(part);
                }
                self.seal_data(&joined);
            }
        }
        Ok(taken)
    }
}

impl<T: Transport> AsyncWrite for Traffic<T> {
    crate::write_through_vectored!();

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.output.len() >= MOST_WAITING {
            ready!(self.poll_output(cx))?;
        }
        let taken = self.queue_record(slices)?;
        let _: Poll<()> = self.poll_output(cx)?;
        Poll::Ready(Ok(taken))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_output(cx))?;
        Pin::new(&mut self.transport).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.seal_alert(CLOSE_NOTIFY);
        ready!(self.poll_output(cx))?;
        match ready!(Pin::new(&mut self.transport).poll_shutdown(cx)) {
            Err(error) if error.kind() == ErrorKind::NotConnected => Poll::Ready(Ok(())),
            outcome => Poll::Ready(outcome),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::Arc;

    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio_rustls::client::TlsStream;
    use tokio_rustls::{TlsAcceptor, TlsConnector};
    use tollgate_protocol::SecretKey;

    use super::super::hello::X25519;
    use super::super::keys::TrafficSecrets;
    use super::super::{TlsIdentity, inner};
    use super::*;

    /// Our end of a connection, and one that rustls keeps.
    async fn pair(
        suite: u16,
        pipe_bytes: usize,
    ) -> (Traffic<DuplexStream>, TlsStream<DuplexStream>) {
        let identity = TlsIdentity::of(&SecretKey::from_seed([1; 32]));
        let secrets = Arc::new(TrafficSecrets::default());
        let mut config = identity.config(inner::server_provider(suite, X25519).unwrap(), None);
        config.key_log = secrets.clone();
        config.enable_secret_extraction = true;
        let (near, far) = duplex(pipe_bytes);
        let connector = TlsConnector::from(Arc::new(identity.info.undisguised_config()));
        let connecting = connector.connect(Ipv4Addr::UNSPECIFIED.into(), far);
        let accepting = TlsAcceptor::from(Arc::new(config)).accept(near);
        let (ours, theirs) = tokio::try_join!(accepting, connecting).unwrap();
        let (near, tls) = ours.into_inner();
        (Traffic::new(near, secrets.take_over(tls.into()).unwrap(), &[]), theirs)
    }

    #[tokio::test(start_paused = true)]
    async fn rustls_agrees_on_every_byte_through_updates_of_both_keys() {
        let sent: Vec<u8> = (0..600_000).map(|at| (at % 251) as u8).collect();
        for (suite, pipe_bytes) in [(0x1301, 1 << 20), (0x1302, 1499), (0x1303, 70_000)] {
            let (mut ours, mut theirs) = pair(suite, pipe_bytes).await;
            ours.key_life = 3;
            let our_part = async {
                let slices = &mut [&sent[..9], &sent[9..40_000], &sent[40_000..]].map(IoSlice::new);
                let mut slices = &mut slices[..];
                while !slices.is_empty() {
                    let written = ours.write_vectored(slices).await?;
                    IoSlice::advance_slices(&mut slices, written);
                }
                ours.flush().await?;
                assert_eq!(ours.key_life, KEY_LIFE);
                let mut echo = Vec::new();
                ours.read_to_end(&mut echo).await?;
                assert!(echo == sent);
                ours.write_u8(7).await?;
                assert_eq!(ours.sending.uses(), 1);
                ours.shutdown().await
            };
            let their_part = async {
                let mut received = vec![0; sent.len()];
                theirs.read_exact(&mut received).await?;
                for part in received.chunks(250_000) {
                    theirs.get_mut().1.refresh_traffic_keys().unwrap();
                    theirs.write_all(part).await?;
                }
                theirs.shutdown().await?;
                received.clear();
                theirs.read_to_end(&mut received).await.map(|_| received)
            };
            assert_eq!(tokio::try_join!(our_part, their_part).unwrap().1, [7]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_record_that_is_changed_repeated_or_dropped_is_answered_with_an_alert() {
        let changes: [fn(&mut Vec<u8>); 4] = [
            |wire| wire[30] ^= 1,
            |wire| wire[26] = 0x42,
            |wire| wire.copy_within(..23, 23),
            |wire| drop(wire.drain(23..46)),
        ];
        for change in changes {
            let (mut ours, mut theirs) = pair(0x1301, 1 << 16).await;
            let (far, tls) = theirs.get_mut();
            let mut wire = Vec::new();
            for byte in 1..=3 {
                io::Write::write_all(&mut tls.writer(), &[byte]).unwrap();
                tls.write_tls(&mut wire).unwrap();
            }
            change(&mut wire);
            far.write_all(&wire).await.unwrap();
            assert_eq!(ours.read_u8().await.unwrap(), 1);
            for _ in 0..2 {
                assert_eq!(ours.read_u8().await.unwrap_err().kind(), ErrorKind::InvalidData);
            }
            assert!(theirs.read_u8().await.unwrap_err().to_string().contains("fatal alert"));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_has_no_buffer_and_a_cut_one_has_no_clean_end() {
        let (mut ours, mut theirs) = pair(0x1301, 1 << 20).await;
        ours.write_all(&[0; 50_000]).await.unwrap();
        theirs.write_all(&[0; 50_000]).await.unwrap();
        ours.read_exact(&mut [0; 50_000]).await.unwrap();
        assert!(ours.read_u8().now_or_never().is_none());
        assert_eq!(ours.input.capacity() + ours.output.capacity(), 0);
        drop(theirs);
        assert_eq!(ours.read(&mut [0]).await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
    }
}
