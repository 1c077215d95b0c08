//! Copies both ways between an application and its site, by way of an exit or directly, and ends by the
//! [one rule](tollgate_transport::ending).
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
use tollgate_transport::ending::{Closing, Ends, Step, Way};

use super::framing::{Framing, is_only_a_hello};
use super::onward::Onward;
use super::read_ahead::ReadAhead;
use super::upload::{GOODBYE_BYTES, MOST_DURING_STOP, Upload};
use crate::connection::Connection;

const UPLOAD_BUFFER: usize = 32 << 10;

impl Connection {
    /// Serves an application on a socket of its own, as the proxies do once it has named a destination.
    ///
    /// The socket is shut down only at the end of a whole download. After an error it has been flushed: reset it.
    pub async fn carry(self, application: impl AsyncRead + AsyncWrite) -> io::Result<()> {
        let application = pin!(application);
        Pipe::new(ReadAhead::new(&[], application), Onward::from(self), None).carry(Ok(())).await
    }
}

pub(super) struct Pipe<A> {
    application: BufReader<ReadAhead<A>>,
    /// How much has reached the application.
    acknowledged: fn(&A) -> Option<u64>,
    /// It is told what a stop, and the count of cut uploads, need to know.
    lingering: Option<Lingering>,
    onward: Onward,
    framing: Framing,
    upload: Direction,
    download: Direction,
    /// How much had been uploaded when the download ended.
    uploaded_before_end: Option<u64>,
    /// How much had been downloaded when the application closed, with nothing unread.
    downloaded_before_close: Option<u64>,
    /// The application has refused bytes that it had reason to expect.
    is_abandoned: bool,
}

/// Tells its upload when the pipe has gone.
struct Lingering(Upload);

#[derive(Default)]
struct Direction {
    /// How much of what the source has buffered has been inspected.
    inspected: usize,
    written: u64,
}

impl Drop for Lingering {
    fn drop(&mut self) {
        self.0.handle_close();
    }
}

impl<A: AsyncRead + AsyncWrite + Unpin> Pipe<A> {
    pub fn new(application: ReadAhead<A>, onward: Onward, upload: Option<Upload>) -> Self {
        Self {
            application: BufReader::with_capacity(UPLOAD_BUFFER, application),
            acknowledged: |_| None,
            lingering: upload.map(Lingering),
            onward,
            framing: Framing::default(),
            upload: Direction::default(),
            download: Direction::default(),
            uploaded_before_end: None,
            downloaded_before_close: None,
            is_abandoned: false,
        }
    }

    pub fn watching(self, acknowledged: fn(&A) -> Option<u64>) -> Self {
        Self { acknowledged, ..self }
    }

    /// These bytes of the application's were sent while its connection opened.
    pub fn after(mut self, sent: &[u8]) -> Self {
        self.framing.sent(sent);
        if let Some(Lingering(upload)) = &self.lingering {
            upload.handle_write(sent.len());
            if is_only_a_hello(sent) {
                upload.handle_formality(sent.len());
            }
        }
        self
    }

    /// Runs until both directions have ended. `replied` is what came of any earlier write to the application.
    pub async fn carry(mut self, replied: io::Result<()>) -> io::Result<()> {
        // Writing a plain request's answer can end its upload, so the download comes first.
        let mut closing = Closing::new(Way::Down);
        if let Err(error) = replied {
            closing.handle_refusal(&mut self, Way::Down, error);
        }
        let stop_begins = self.lingering.as_ref().map(|lingering| lingering.0.stop_begins());
        let mut stop_begins = pin!(OptionFuture::from(stop_begins).fuse());
        let carried = poll_fn(|cx| {
            let carried = closing.poll(&mut self, cx);
            if carried.is_pending()
                && self.upload.inspected > 0
                && let Some(Lingering(upload)) = &self.lingering
                && (stop_begins.is_terminated() || stop_begins.as_mut().poll(cx).is_ready())
            {
                upload.handle_look(self.application.get_mut().look(cx, MOST_DURING_STOP));
            }
            carried
        });
        let carried = carried.await;
        drop((self.application, self.lingering));
        if let Onward::Exit(connection) = self.onward {
            if self.framing.is_broken() {
                // A destination could do this too, to chase its visitors from relay to relay. So the relay
                // loses quality and goes unpaid for it, but is not branded a cheat.
                connection.fail(Stall::Garbled);
            } else {
                // Abandoning is usually a user who has lost interest. It is also all that TLS does about forged records.
                connection.close(self.is_abandoned).await;
            }
        }
        carried
    }

    fn poll_upload(&mut self, cx: &mut Context<'_>) -> Poll<Step> {
        let before = self.upload.written;
        let step = self.upload.poll(cx, &mut self.application, &mut self.onward, |bytes| {
            self.framing.sent(bytes);
            true
        });
        let is_held_up = step.is_pending() && self.upload.inspected > 0;
        if step.is_pending() && !is_held_up {
            self.onward.watch_idle(cx);
        }
        // A tunnel's write fails only after the last of the download, which a blocked application may never read.
        let step = if is_held_up && self.onward.is_gone() {
            Poll::Ready(Step::Refused(io::ErrorKind::BrokenPipe.into()))
        } else {
            step
        };
        if let Poll::Ready(Step::End) = step {
            self.downloaded_before_close = Some(self.download.written);
        }
        let Some(Lingering(upload)) = &self.lingering else { return step };
        if self.upload.written > before {
            upload.handle_write((self.upload.written - before) as usize);
            if let Some(bytes) = self.framing.sent_goodbye().filter(|_| self.upload.inspected == 0)
            {
                upload.handle_formality(bytes);
            }
        }
        let read = self.upload.written + self.upload.inspected as u64;
        if self.uploaded_before_end.is_some_and(|before| read > before + GOODBYE_BYTES) {
            upload.handle_early_answer();
        }
        match step {
            Poll::Pending if is_held_up => upload.handle_blocked_write(),
            Poll::Ready(Step::End | Step::Failed(_)) => upload.handle_shutdown(),
            _ => {}
        }
        step
    }

    fn poll_download(&mut self, cx: &mut Context<'_>) -> Poll<Step> {
        let before = self.download.written;
        let is_checked = matches!(self.onward, Onward::Exit(_));
        let application = &mut self.application.get_mut().application;
        let step = self.download.poll(cx, &mut self.onward, application, |bytes| {
            self.framing.received(bytes) || !is_checked
        });
        let has_spoken = self.download.written > before || self.download.inspected > 0;
        if let Some(Lingering(upload)) = self.lingering.as_ref().filter(|_| has_spoken) {
            upload.handle_answer();
        }
        match step {
            Poll::Ready(Step::End) => self.uploaded_before_end = Some(self.upload.written),
            Poll::Ready(Step::Refused(_)) => {
                let offered = self.download.written + self.download.inspected as u64;
                self.is_abandoned = self
                    .downloaded_before_close
                    .is_none_or(|before| offered > before + GOODBYE_BYTES);
            }
            _ => {}
        }
        step
    }
}

impl<A: AsyncRead + AsyncWrite + Unpin> Ends for Pipe<A> {
    fn poll_copy(&mut self, way: Way, cx: &mut Context<'_>) -> Poll<Step> {
        match way {
            Way::Up => self.poll_upload(cx),
            Way::Down => self.poll_download(cx),
        }
    }

    fn poll_end(&mut self, way: Way, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        match way {
            Way::Up => Pin::new(&mut self.onward).poll_shutdown(cx),
            Way::Down => Pin::new(&mut self.application.get_mut().application).poll_shutdown(cx),
        }
    }

    fn poll_delivered(&mut self, way: Way, cx: &mut Context<'_>) -> Poll<()> {
        match way {
            Way::Up => self.onward.poll_delivered(cx),
            Way::Down => {
                Pin::new(&mut self.application.get_mut().application).poll_flush(cx).map(drop)
            }
        }
    }

    fn refuse(&mut self, way: Way) {
        match way {
            Way::Up => self.upload.inspected = 0,
            Way::Down => self.onward.cancel_download(),
        }
    }

    fn poll_discard(&mut self, way: Way, cx: &mut Context<'_>) -> Poll<u64> {
        if way == Way::Down {
            return self.onward.poll_discard(cx);
        }
        let bytes =
            ready!(Pin::new(&mut self.application).poll_fill_buf(cx)).map_or(0, <[u8]>::len);
        Pin::new(&mut self.application).consume(bytes);
        match &self.lingering {
            Some(Lingering(upload)) if bytes == 0 => upload.handle_shutdown(),
            Some(Lingering(upload)) => upload.handle_write(bytes),
            None => {}
        }
        Poll::Ready(bytes as u64)
    }

    fn copied(&self, way: Way) -> u64 {
        match way {
            Way::Up => self.upload.written,
            Way::Down => self.download.written,
        }
    }

    fn acknowledged(&self, way: Way) -> Option<u64> {
        match way {
            Way::Up => self.onward.acknowledged(),
            Way::Down => (self.acknowledged)(&self.application.get_ref().application),
        }
    }
}

impl Direction {
    fn poll(
        &mut self,
        cx: &mut Context<'_>,
        from: &mut (impl AsyncBufRead + Unpin),
        to: &mut (impl AsyncWrite + Unpin),
        mut inspect: impl FnMut(&[u8]) -> bool,
    ) -> Poll<Step> {
        loop {
            let bytes = match ready!(Pin::new(&mut *from).poll_fill_buf(cx)) {
                Ok([]) => return Poll::Ready(Step::End),
                Ok(bytes) => bytes,
                Err(error) => return Poll::Ready(Step::Failed(error)),
            };
            if !inspect(&bytes[self.inspected..]) {
                return Poll::Ready(Step::Failed(io::ErrorKind::InvalidData.into()));
            }
            self.inspected = bytes.len();
            let written = match ready!(Pin::new(&mut *to).poll_write(cx, bytes)) {
                Ok(written) => written,
                Err(error) => return Poll::Ready(Step::Refused(error)),
            };
            self.inspected -= written;
            self.written += written as u64;
            Pin::new(&mut *from).consume(written);
        }
    }
}
