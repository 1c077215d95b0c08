//! Copies both ways between an application and its connection.
//!
//! Downloads go from the tunnel's buffer straight to the application's socket, and are paid for only
//! once they are there.

use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use futures::future::{FusedFuture, FutureExt, OptionFuture};
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, BufReader};
use tollgate_session::paths::Stall;

use super::deadlock::DeadlockTimer;
use super::framing::Framing;
use super::read_ahead::ReadAhead;
use super::upload::{MOST_DURING_STOP, Upload};
use crate::connection::Connection;

const UPLOAD_BUFFER: usize = 32 << 10;
/// What an application may send after its site's end and not be uploading, such as TLS's `close_notify`.
const GOODBYE_BYTES: u64 = 1 << 10;

impl Connection {
    /// Serves an application on a socket of its own, as the proxies do once it has named a destination.
    ///
    /// The socket is shut down only at the end of a whole download. After an error, reset it.
    pub async fn carry(self, application: impl AsyncRead + AsyncWrite) -> io::Result<()> {
        carry(pin!(application), |_| None, None, self, &[], &[]).await
    }
}

/// Runs until both directions have ended, or either fails. Of what has been read from the application,
/// `already_sent` has been sent, and `unsent` has not. `taken` tells how much has reached it.
/// `lingering` is told what a stop needs to know of the application.
pub(super) async fn carry<A: AsyncRead + AsyncWrite + Unpin>(
    application: A,
    taken: impl Fn(&A) -> Option<u64>,
    lingering: Option<Upload>,
    mut connection: Connection,
    already_sent: &[u8],
    unsent: &[u8],
) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(UPLOAD_BUFFER, ReadAhead::new(unsent, application));
    let mut upload = Direction::default();
    let mut download = Direction::default();
    let mut framing = Framing::default();
    framing.sent(already_sent);
    let mut deadlock = DeadlockTimer::default();
    let gone = connection.gone();
    let mut not_yet_late = lingering.as_ref();
    let mut stop_begins =
        pin!(OptionFuture::from(lingering.as_ref().map(Upload::stop_begins)).fuse());
    let mut written_before_end = 0;
    let carried = poll_fn(|cx| {
        let written = (upload.written, download.written);
        let writer = &mut reader.get_mut().application;
        let received =
            download.poll(cx, &mut connection, writer, |bytes| framing.received(bytes))?;
        let sent = upload.poll(cx, &mut reader, &mut connection, |bytes| {
            framing.sent(bytes);
            true
        });
        if upload.written != written.0
            && !upload.is_held_up()
            && let Some((lingering, bytes)) = lingering.as_ref().zip(framing.sent_goodbye())
        {
            lingering.handle_goodbye(bytes);
        }
        if !download.ended {
            written_before_end = upload.written;
        } else if upload.written + upload.inspected as u64 > written_before_end + GOODBYE_BYTES
            && let Some(lingering) = not_yet_late.take()
        {
            lingering.handle_early_answer();
        }
        if upload.is_held_up()
            && let Some(lingering) = &lingering
            && (stop_begins.is_terminated() || stop_begins.as_mut().poll(cx).is_ready())
        {
            lingering.handle_look(reader.get_mut().look(cx, MOST_DURING_STOP));
        }
        if written != (upload.written, download.written) {
            deadlock.stop();
        }
        if upload.is_held_up() && download.is_held_up() {
            let is_site_gone = upload.is_refused || gone.is_cancelled();
            deadlock.run(cx, is_site_gone, || taken(&reader.get_ref().application))?;
        }
        match sent {
            // A destination that has stopped listening may have answered in full.
            Poll::Ready(Err(_)) if upload.is_refused && received.is_pending() => Poll::Pending,
            Poll::Ready(Ok(())) => received.map(Ok),
            sent => sent,
        }
    });
    let carried = carried.await;
    if framing.is_broken() {
        // A destination could do this too, to chase its visitors from relay to relay. So the relay
        // loses quality and goes unpaid for it, but is not branded a cheat.
        connection.fail(Stall::Garbled);
    } else if download.is_refused {
        // Usually a user who has lost interest. It is also all that TLS does about forged records.
        connection.fail(Stall::Abandoned);
    }
    carried
}

#[derive(Default)]
struct Direction {
    /// How much of what the source has buffered has been inspected.
    inspected: usize,
    written: u64,
    ended: bool,
    /// There was more to write, and nobody to take it.
    is_refused: bool,
}

impl Direction {
    /// Whether it has read bytes that it could not write.
    fn is_held_up(&self) -> bool {
        self.inspected > 0
    }

    fn poll(
        &mut self,
        cx: &mut Context<'_>,
        from: &mut (impl AsyncBufRead + Unpin),
        to: &mut (impl AsyncWrite + Unpin),
        mut inspect: impl FnMut(&[u8]) -> bool,
    ) -> Poll<io::Result<()>> {
        while !self.ended {
            let bytes = ready!(Pin::new(&mut *from).poll_fill_buf(cx))?;
            if bytes.is_empty() {
                ready!(Pin::new(&mut *to).poll_shutdown(cx))?;
                self.ended = true;
                break;
            }
            if !inspect(&bytes[self.inspected..]) {
                return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
            }
            self.inspected = bytes.len();
            let written = ready!(Pin::new(&mut *to).poll_write(cx, bytes));
            let written = written.inspect_err(|_| self.is_refused = true)?;
            self.inspected -= written;
            self.written += written as u64;
            Pin::new(&mut *from).consume(written);
        }
        Poll::Ready(Ok(()))
    }
}
