//! Finds the address at which a name answers UDP, as RFC 8305 does for TCP.
//!
//! UDP has no handshake, and some flows are never answered. So a flow keeps its first address until another has
//! answered. While none has, each of the others in turn is sent one copy of the flow's latest datagram.
//! An address that refuses has taken nothing, so the flow then begins again at the next.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::ReadBuf;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, Sleep, sleep};

use super::udp_ports::UdpPort;

/// QUIC's first probe timeout (RFC 9002, section 6.2.2).
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// QUIC's initial window fits.
const KEPT_BYTES: usize = 16 << 10;
/// A trial takes a second socket. These fit the slack of a budget of 1,024 files.
static TRIALS: Semaphore = Semaphore::const_new(32);

pub(super) struct Search {
    /// Each is opened when its turn comes.
    untried: Box<dyn ExactSizeIterator<Item = io::Result<UdpPort>> + Send + Sync>,
    latest: Option<Vec<u8>>,
    /// The frames of the first datagrams that the flow's address was sent.
    sent: Vec<u8>,
    timer: Pin<Box<Sleep>>,
    trial: Option<Trial>,
}

struct Trial {
    port: UdpPort,
    is_sent: bool,
    _permit: SemaphorePermit<'static>,
}

impl Search {
    pub fn new(
        untried: impl ExactSizeIterator<Item = io::Result<UdpPort>> + Send + Sync + 'static,
    ) -> Self {
        let timer = Box::pin(sleep(ANSWER_TIMEOUT));
        Self { untried: Box::new(untried), latest: None, sent: Vec::new(), timer, trial: None }
    }

    /// Returns the port to go on with, if there is one, and the frames to send again.
    pub fn handle_refusal(&mut self) -> Option<(UdpPort, Vec<u8>)> {
        let tried = self.trial.take().map(|trial| trial.port);
        let port = tried.or_else(|| self.untried.find_map(Result::ok))?;
        self.latest = None;
        Some((port, std::mem::take(&mut self.sent)))
    }

    pub fn handle_sent(&mut self, datagram: &[u8]) {
        if self.sent.len() < KEPT_BYTES {
            self.sent.extend_from_slice(&tollgate_transport::wire::datagram(datagram));
        }
        if self.latest.replace(datagram.into()).is_none() {
            self.timer.as_mut().reset(Instant::now() + ANSWER_TIMEOUT);
        }
    }

    /// Reads another address's answer, and returns its port. There is none once all have been tried.
    pub fn poll_answer(
        &mut self,
        cx: &mut Context<'_>,
        answer: &mut ReadBuf<'_>,
    ) -> Poll<Option<UdpPort>> {
        loop {
            if let (Some(trial), Some(datagram)) = (&mut self.trial, &self.latest) {
                trial.is_sent =
                    trial.is_sent || trial.port.socket.poll_send(cx, datagram).is_ready();
                if let Poll::Ready(Ok(())) = trial.port.socket.poll_recv(cx, answer) {
                    return Poll::Ready(self.trial.take().map(|trial| trial.port));
                }
            }
            ready!(self.timer.as_mut().poll(cx));
            self.timer.as_mut().reset(Instant::now() + ANSWER_TIMEOUT);
            self.trial = None;
            if self.untried.len() == 0 {
                return Poll::Ready(None);
            }
            if self.latest.is_some()
                && let Ok(permit) = TRIALS.try_acquire()
            {
                let port = self.untried.find_map(Result::ok);
                self.trial = port.map(|port| Trial { port, is_sent: false, _permit: permit });
            }
        }
    }
}
