//! Distance and partitions between validators that really share a machine.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::{Endpoint, ValidatorId};

/// What becomes of one validator's messages to the others.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Paths {
    /// How long they take to each, or `None` if they are lost. Those not listed are next door.
    pub delays: BTreeMap<ValidatorId, Option<Duration>>,
    /// The speed of its link, if that has a limit.
    pub mbps: Option<f64>,
}

impl Paths {
    /// The same round trip to every validator.
    pub fn uniform(validators: &[Endpoint], round_trip: Duration, mbps: Option<f64>) -> Self {
        let delays = validators.iter().map(|validator| (validator.id, Some(round_trip / 2)));
        Self { delays: delays.collect(), mbps }
    }
}

/// Holds each message back for as long as its path takes, and keeps them in order.
pub(super) struct Wan {
    pub paths: RwLock<Paths>,
    runtime: Handle,
    /// When its link will have sent all that it has been given.
    idle_at: Mutex<Instant>,
    pipes: Mutex<BTreeMap<ValidatorId, Pipe>>,
}

/// Takes messages for one peer, each with when it should arrive.
type Pipe = mpsc::UnboundedSender<(Instant, Topic, Bytes)>;

impl Wan {
    pub fn new(runtime: Handle) -> Self {
        let idle_at = Mutex::new(Instant::now());
        Self { paths: RwLock::default(), runtime, idle_at, pipes: Mutex::default() }
    }

    /// How long a message takes to leave by a slow link, unless too much is waiting already.
    fn queue(&self, bytes: usize, mbps: Option<f64>) -> Option<Duration> {
        const LONGEST_QUEUE: Duration = Duration::from_secs(10);
        let Some(mbps) = mbps else { return Some(Duration::ZERO) };
        let idle_at = &mut *self.idle_at.lock();
        let now = Instant::now();
        (*idle_at < now + LONGEST_QUEUE).then(|| {
            *idle_at = now.max(*idle_at) + Duration::from_secs_f64(bytes as f64 * 8e-6 / mbps);
            *idle_at - now
        })
    }

    /// It never holds more than one delay's worth of messages.
    fn pipe(&self, to: ValidatorId, wire: Arc<dyn Transport>) -> Pipe {
        let (pipe, mut flying) = mpsc::unbounded_channel();
        self.runtime.spawn(async move {
            while let Some((due, topic, body)) = flying.recv().await {
                tokio::time::sleep_until(due).await;
                wire.send(topic, &[to], body);
            }
        });
        pipe
    }
}

impl Interceptor for Wan {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let paths = self.paths.read();
        let mut near = Vec::new();
        for &peer in to {
            let path = paths.delays.get(&peer).copied().unwrap_or(Some(Duration::ZERO));
            match path.and_then(|path| Some(path + self.queue(body.len(), paths.mbps)?)) {
                Some(Duration::ZERO) => near.push(peer),
                Some(delay) => {
                    let mut pipes = self.pipes.lock();
                    let pipe = pipes.entry(peer).or_insert_with(|| self.pipe(peer, wire.clone()));
                    let _ = pipe.send((Instant::now() + delay, topic, body.clone()));
                }
                None => {}
            }
        }
        wire.send(topic, &near, body);
    }
}
