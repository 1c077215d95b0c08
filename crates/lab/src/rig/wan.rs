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
use tollgate_engine::wire::{Courier, Lane, Transport};
use tollgate_protocol::ValidatorId;

/// How long one validator's messages take to each other one, or `None` if they are lost. Those not
/// listed are next door.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Paths(pub BTreeMap<ValidatorId, Option<Duration>>);

/// Holds each message back for as long as its path takes, and keeps them in order.
pub(super) struct Wan {
    pub paths: RwLock<Paths>,
    runtime: Handle,
    pipes: Mutex<BTreeMap<ValidatorId, Pipe>>,
}

/// Takes messages for one peer, each with when it should arrive.
type Pipe = mpsc::UnboundedSender<(Instant, Lane, Bytes)>;

impl Wan {
    pub fn new(runtime: Handle) -> Self {
        Self { paths: RwLock::default(), runtime, pipes: Mutex::default() }
    }

    /// It never holds more than one delay's worth of messages.
    fn pipe(&self, to: ValidatorId, wire: Arc<dyn Transport>) -> Pipe {
        let (pipe, mut flying) = mpsc::unbounded_channel();
        self.runtime.spawn(async move {
            while let Some((due, lane, body)) = flying.recv().await {
                tokio::time::sleep_until(due).await;
                wire.send(lane, &[to], body);
            }
        });
        pipe
    }
}

impl Courier for Wan {
    fn outgoing(&self, lane: Lane, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let (paths, mut near) = (self.paths.read(), Vec::new());
        for &peer in to {
            match paths.0.get(&peer).copied().unwrap_or(Some(Duration::ZERO)) {
                Some(Duration::ZERO) => near.push(peer),
                Some(delay) => {
                    let mut pipes = self.pipes.lock();
                    let pipe = pipes.entry(peer).or_insert_with(|| self.pipe(peer, wire.clone()));
                    let _ = pipe.send((Instant::now() + delay, lane, body.clone()));
                }
                None => {}
            }
        }
        wire.send(lane, &near, body);
    }
}
