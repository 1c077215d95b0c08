//! Descriptors that wait to be verified, which is done in rounds.
//!
//! A round's new certificates share one pairing, and it takes the directory's lock once.
//! A descriptor that comes alone waits for nothing.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, oneshot};
use tollgate_directory::{News, VerifiedNews};
use tollgate_engine::{Priority, Watch};
use tollgate_protocol::rpc::RpcError;

use crate::context::Context;

/// The least time between rounds that are not full. When relays join at the fastest, 25 then share a pairing.
const GATHER: Duration = Duration::from_millis(50);
/// About 50 ms of work, if every certificate is new.
const ROUND: usize = 256;

pub struct DescriptorQueue {
    context: Arc<Context>,
    /// Each is a request or a peer's batch, so their limits bound it.
    waiting: Watch<VecDeque<(Vec<News>, Sender)>>,
    /// When the next round may begin. Whoever holds it is the next to take one.
    next_round: Mutex<Duration>,
}

/// Whoever waits for some descriptors to be listed.
pub struct Sender {
    /// It is their relay, and not somebody who passes them on.
    pub is_firsthand: bool,
    pub reply: oneshot::Sender<Result<(), RpcError>>,
}

/// One sender's descriptors, unless one is forged.
pub type Verdict = Result<Vec<VerifiedNews>, RpcError>;

impl DescriptorQueue {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context, waiting: Watch::default(), next_round: Mutex::default() }
    }

    /// Returns when whoever takes their round has replied.
    pub async fn submit(&self, news: Vec<News>, is_firsthand: bool) -> Result<(), RpcError> {
        let (reply, replied) = oneshot::channel();
        self.waiting.update(|waiting| waiting.push_back((news, Sender { is_firsthand, reply })));
        replied.await.unwrap_or(Err(RpcError::NotYet))
    }

    /// Waits for the next round, and verifies it.
    pub async fn verify_round(&self) -> Vec<(Verdict, Sender)> {
        let (batches, senders): (Vec<_>, Vec<_>) = self.take_round().await.into_iter().unzip();
        let network = self.context.network.clone();
        let verify = move || {
            let counts = Vec::from_iter(batches.iter().map(Vec::len));
            let all = batches.into_iter().flatten().collect();
            let mut verdicts = News::verify_all(&network, all).into_iter();
            let own = |count| Vec::from_iter(verdicts.by_ref().take(count)).into_iter().collect();
            counts.into_iter().map(own).collect::<Vec<Verdict>>()
        };
        let verdicts = self.context.host.compute_at(Priority::Background, verify).await;
        verdicts.into_iter().zip(senders).collect()
    }

    async fn take_round(&self) -> Vec<(Vec<News>, Sender)> {
        let mut next_round = self.next_round.lock().await;
        self.waiting.until(|waiting| !waiting.is_empty()).await;
        let pause = next_round.saturating_sub(self.context.now());
        if !pause.is_zero() {
            self.context.host.sleep(pause).await;
        }
        let mut round = Vec::new();
        let mut taken = 0;
        self.waiting.update(|waiting| {
            while taken < ROUND
                && let Some((news, sender)) = waiting.pop_front()
            {
                if !sender.reply.is_closed() {
                    taken += news.len();
                    round.push((news, sender));
                }
            }
        });
        *next_round = self.context.now() + if taken < ROUND { GATHER } else { Duration::ZERO };
        round
    }
}
