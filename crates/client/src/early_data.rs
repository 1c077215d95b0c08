//! What an application says before its destination has answered.
//!
//! It is sent on at once, which saves a round trip, and kept in case another exit has to be tried. Only a TLS hello
//! or a datagram is ever sent to two: a site might act on any other request twice.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, Empty};

use crate::connection::Connection;
use crate::proxy::framing;

pub(crate) struct EarlyData<R> {
    application: R,
    said: Vec<u8>,
    /// How much of that the latest exit may have.
    sent: usize,
    has_ended: bool,
    is_datagram: bool,
}

impl EarlyData<Empty> {
    /// A flow's first datagram. UDP may duplicate one, so it can be sent on several paths.
    pub fn repeatable(frame: Vec<u8>) -> Self {
        Self { said: frame, has_ended: true, is_datagram: true, ..Self::new(tokio::io::empty()) }
    }
}

impl<R: AsyncRead + Unpin> EarlyData<R> {
    /// More than any hello, so that a connection never waits for its site while part of its hello is unread.
    const LONGEST: usize = framing::LONGEST_HELLO + 1;

    pub fn new(application: R) -> Self {
        Self { application, said: Vec::new(), sent: 0, has_ended: false, is_datagram: false }
    }

    /// What has been sent, and what has not.
    pub fn into_parts(mut self) -> (Vec<u8>, Vec<u8>) {
        let unsent = self.said.split_off(self.sent);
        (self.said, unsent)
    }

    /// What has been sent so far, to which the application can add nothing.
    pub fn copy_of_sent(&self) -> EarlyData<Empty> {
        let said = self.said[..self.sent].to_vec();
        EarlyData { said, has_ended: true, ..EarlyData::new(tokio::io::empty()) }
    }

    /// Whether the application has closed.
    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Whether all that has been said could be sent to two exits.
    pub fn is_repeatable(&self) -> bool {
        self.is_harmless(&self.said)
    }

    /// The same for what has been sent.
    pub fn may_move(&self) -> bool {
        self.is_harmless(&self.said[..self.sent])
    }

    /// Whether the site has been sent a hello and no more. It answers only that, and would answer a copy too.
    pub fn has_sent_only_a_hello(&self) -> bool {
        framing::is_only_a_hello(&self.said[..self.sent])
    }

    /// Another exit is being tried, which has nothing yet.
    pub fn rewind(&mut self) {
        self.sent = 0;
    }

    /// Sends what has not been sent.
    pub async fn send(&mut self, to: &mut Connection) -> io::Result<()> {
        let start = std::mem::replace(&mut self.sent, self.said.len());
        to.write_all(&self.said[start..]).await
    }

    /// Reads more. It is safe to cancel. An application that fails once it has spoken is still to be heard, so its
    /// socket must repeat that error to the next reader.
    pub async fn listen(&mut self) -> io::Result<()> {
        if self.has_ended || self.said.len() >= Self::LONGEST {
            return std::future::pending().await;
        }
        self.said.reserve(2048);
        self.has_ended = match self.application.read_buf(&mut self.said).await {
            Err(error) if self.said.is_empty() => return Err(error),
            read => read.unwrap_or(0) == 0,
        };
        Ok(())
    }

    fn is_harmless(&self, bytes: &[u8]) -> bool {
        self.is_datagram || bytes.is_empty() || framing::is_only_a_hello(bytes)
    }
}
