//! An application's socket during one plain request, as the pipe sees it.
//!
//! Reads yield the request, and nothing that follows it. Writes take the answer. A site may answer first
//! and read the content afterwards (RFC 9110, 7.5), so the two go on independently.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tollgate_runtime::net::TcpStream;

use super::content::Content;
use super::head::{Answer, HeadBuffer, Next, Request};
use crate::proxy::read_ahead::ReadAhead;

/// What a site may send after its answer before it is reset. Nobody wants it, and it is paid for.
const MOST_STRAY_BYTES: usize = 1 << 20;

/// Whoever writes to it has to poll its read again afterwards, as the pipe does.
pub(super) struct Exchange<'a> {
    reader: ReadAhead<&'a mut TcpStream>,
    request: Request,
    /// What is left of the request's rewritten head.
    head: Bytes,
    /// Read from the application, and not given out.
    early: Bytes,
    answer: Stage,
    is_answered: bool,
    is_shut_down: bool,
    /// The site has closed without a word. Its application may be waiting for one before it sends more.
    is_snubbed: bool,
    has_write_failed: bool,
    stray_bytes: usize,
}

enum Stage {
    ReadingHead(HeadBuffer),
    /// The last `taken` bytes of the site's head count as written only once all of `unsent` is.
    WritingHead {
        unsent: Bytes,
        taken: usize,
        next: Next,
    },
    Content(Content),
}

impl<'a> Exchange<'a> {
    pub fn new(reader: ReadAhead<&'a mut TcpStream>, mut request: Request) -> Self {
        Self {
            reader,
            head: std::mem::take(&mut request.head).into(),
            request,
            early: Bytes::new(),
            answer: Stage::ReadingHead(HeadBuffer::default()),
            is_answered: false,
            is_shut_down: false,
            is_snubbed: false,
            has_write_failed: false,
            stray_bytes: 0,
        }
    }

    pub fn application(&self) -> &TcpStream {
        self.reader.application
    }

    /// Whether the application may have had part of an answer, so that the proxy cannot give its own.
    pub fn is_answered(&self) -> bool {
        self.is_answered
    }

    fn poll_content(
        &mut self,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        let is_early = !self.early.is_empty();
        if is_early {
            buffer.put_slice(&self.early[..self.early.len().min(buffer.remaining())]);
        } else {
            ready!(Pin::new(&mut self.reader).poll_read(cx, buffer))?;
        }
        let read = &buffer.filled()[start..];
        // An application that has been answered may stop its upload, and read on (RFC 9112, 9.5).
        if read.is_empty() && self.request.content != Content::UntilClose && !self.is_answered {
            let cut = io::Error::new(io::ErrorKind::UnexpectedEof, "the request was cut short");
            return Poll::Ready(Err(cut));
        }
        let size = self.request.content.follow(read).map_err(io::Error::other)?;
        if is_early {
            self.early.advance(size);
        } else {
            self.early = Bytes::copy_from_slice(&read[size..]);
        }
        buffer.set_filled(start + size);
        Poll::Ready(Ok(()))
    }

    /// Some sites take a half-close for a hang-up. So they get one only from the application, or once they
    /// have answered in full.
    fn poll_end(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut space = [0; 4 << 10];
        loop {
            match &self.answer {
                Stage::Content(content) if content.has_ended() => {
                    self.close_if_over(cx);
                    return Poll::Ready(Ok(()));
                }
                Stage::Content(_) => {}
                // Whatever has come behind the request may belong to the next protocol.
                _ if !self.request.wants_upgrade => {}
                _ if self.early.is_empty() => {}
                _ if self.has_write_failed => {
                    return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
                }
                _ => return Poll::Pending,
            }
            let mut behind = ReadBuf::new(&mut space);
            ready!(Pin::new(&mut self.reader).poll_read(cx, &mut behind))?;
            if behind.filled().is_empty() {
                return Poll::Ready(Ok(()));
            }
            self.early = Bytes::copy_from_slice(behind.filled());
        }
    }

    /// The application has been told `Connection: close`, and its site may never close.
    fn close_if_over(&mut self, cx: &mut Context<'_>) {
        let is_over = matches!(&self.answer, Stage::Content(content) if content.has_ended());
        if is_over && self.request.content.has_ended() {
            // It fails only if the application has gone, and its upload may still be on its way.
            let _ = Pin::new(self).poll_shutdown(cx);
        }
    }

    fn handle_head_written(&mut self, next: Next) {
        self.is_answered = !matches!(next, Next::Head);
        self.answer = match next {
            Next::Head => Stage::ReadingHead(HeadBuffer::default()),
            Next::Content(content) => Stage::Content(content),
            Next::OtherProtocol => {
                self.request.content = Content::UntilClose;
                Stage::Content(Content::UntilClose)
            }
        };
    }
}

impl AsyncRead for Exchange<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.is_snubbed {
            Poll::Ready(Err(silence()))
        } else if !this.head.is_empty() {
            buffer.put_slice(&this.head.split_to(this.head.len().min(buffer.remaining())));
            Poll::Ready(Ok(()))
        } else if this.request.content.has_ended() {
            this.poll_end(cx)
        } else {
            this.poll_content(cx, buffer)
        }
    }
}

impl AsyncWrite for Exchange<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        loop {
            let application = Pin::new(&mut *this.reader.application);
            match &mut this.answer {
                Stage::ReadingHead(head) => {
                    let taken = head.push(bytes);
                    if head.may_be_an_answer() && !head.is_whole() {
                        return Poll::Ready(Ok(taken));
                    }
                    // What cannot be read goes on as it is, as it would through SOCKS.
                    let answer =
                        Answer::parse(head.bytes(), &this.request).unwrap_or_else(|| Answer {
                            head: head.bytes().to_vec(),
                            next: Next::Content(Content::UntilClose),
                        });
                    this.is_answered = true;
                    this.answer =
                        Stage::WritingHead { unsent: answer.head.into(), taken, next: answer.next };
                }
                Stage::WritingHead { unsent, taken, next } if unsent.is_empty() => {
                    let taken = *taken;
                    let next = std::mem::replace(next, Next::Head);
                    this.handle_head_written(next);
                    this.close_if_over(cx);
                    return Poll::Ready(Ok(taken));
                }
                Stage::WritingHead { unsent, .. } => {
                    let written = ready!(application.poll_write(cx, unsent));
                    let written = written.inspect_err(|_| this.has_write_failed = true)?;
                    unsent.advance(written);
                }
                Stage::Content(content) if content.has_ended() => {
                    this.stray_bytes += bytes.len();
                    if this.stray_bytes > MOST_STRAY_BYTES {
                        return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
                    }
                    return Poll::Ready(Ok(bytes.len()));
                }
                Stage::Content(content) => {
                    let size = content.clone().follow(bytes).unwrap_or(bytes.len());
                    let written = ready!(application.poll_write(cx, &bytes[..size]))?;
                    if content.follow(&bytes[..written]).is_err() {
                        *content = Content::UntilClose;
                    }
                    this.close_if_over(cx);
                    return Poll::Ready(Ok(written));
                }
            }
        }
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.get_mut().reader.application).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if !this.is_answered {
            this.is_snubbed = true;
            return Poll::Ready(Err(silence()));
        }
        if std::mem::replace(&mut this.is_shut_down, true) {
            return Poll::Ready(Ok(()));
        }
        Pin::new(&mut *this.reader.application).poll_shutdown(cx)
    }
}

fn silence() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "the site closed its connection without an answer")
}
