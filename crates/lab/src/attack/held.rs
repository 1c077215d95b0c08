//! An answer that a relay has fetched from its destination, and not yet passed on.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::{Sleep, sleep};

/// One stream's. It is idle, then gathers an answer, then releases it.
#[derive(Default)]
pub(super) struct Held {
    bytes: BytesMut,
    /// When the answer began to come, and when it will be taken to be over.
    gathering: Option<(Instant, Pin<Box<Sleep>>)>,
}

impl Held {
    /// A destination that has been silent for so long has finished.
    const SILENCE: Duration = Duration::from_millis(25);
    /// A client leaves a relay that answers nothing for some seconds, so a long answer goes in parts.
    const MAX_BYTES: usize = 2 << 20;

    pub fn is_idle(&self) -> bool {
        self.bytes.is_empty() && !self.is_gathering()
    }

    pub fn is_gathering(&self) -> bool {
        self.gathering.is_some()
    }

    /// Waits for an answer to begin, or the stream to end.
    pub fn poll_begin(
        &mut self,
        from: &mut (impl AsyncRead + Unpin),
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<()>> {
        if ready!(self.poll_more(from, cx))? {
            self.gathering = Some((Instant::now(), Box::pin(sleep(Self::SILENCE))));
        }
        Poll::Ready(Ok(()))
    }

    /// Waits for the rest of it, if the `whole` is wanted. Returns its size, and when it began.
    pub fn poll_gather(
        &mut self,
        from: &mut (impl AsyncRead + Unpin),
        whole: bool,
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<(usize, Instant)>> {
        while whole && self.bytes.len() < Self::MAX_BYTES {
            match (self.poll_more(from, cx)?, &mut self.gathering) {
                (Poll::Ready(true), Some((_, over))) => {
                    over.as_mut().reset((Instant::now() + Self::SILENCE).into());
                }
                (Poll::Pending, Some((_, over))) => {
                    ready!(over.as_mut().poll(cx));
                    break;
                }
                _ => break,
            }
        }
        let began = self.gathering.take().map_or_else(Instant::now, |(began, _)| began);
        Poll::Ready(Ok((self.bytes.len(), began)))
    }

    /// Passes some of it on, if there is any.
    pub fn release(&mut self, to: &mut ReadBuf<'_>) -> bool {
        let size = self.bytes.len().min(to.remaining());
        to.put_slice(&self.bytes[..size]);
        self.bytes.advance(size);
        size > 0
    }

    fn poll_more(
        &mut self,
        from: &mut (impl AsyncRead + Unpin),
        cx: &mut Context<'_>,
    ) -> Poll<io::Result<bool>> {
        let mut piece = [0; 16 << 10];
        let mut piece = ReadBuf::new(&mut piece);
        ready!(Pin::new(from).poll_read(cx, &mut piece))?;
        self.bytes.extend_from_slice(piece.filled());
        Poll::Ready(Ok(!piece.filled().is_empty()))
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test]
    async fn an_answer_is_gathered_whole_and_passed_on_unchanged() {
        let (mut origin, mut stream) = tokio::io::duplex(1 << 20);
        let answer: Vec<u8> = (0..100_000).map(|_| rand::random()).collect();
        origin.write_all(&answer).await.unwrap();
        let mut held = Held::default();
        poll_fn(|cx| held.poll_begin(&mut stream, cx)).await.unwrap();
        let (size, _) = poll_fn(|cx| held.poll_gather(&mut stream, true, cx)).await.unwrap();
        let mut passed = vec![0; size];
        assert!(held.release(&mut ReadBuf::new(&mut passed)) && held.is_idle());
        assert!(passed == answer);
    }
}
