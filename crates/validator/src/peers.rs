//! Fetching from other validators. Nothing that comes back is believed until its caller has checked
//! it against a digest or a certificate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tollgate_protocol::ValidatorId;

use crate::context::Context;
use crate::letter::{Letter, Want};

/// Enough for a window of chunks on a slow link.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Peers {
    context: Arc<Context>,
    asked: Mutex<Asked>,
}

struct Asked {
    serial: u64,
    open: BTreeMap<(ValidatorId, u64), oneshot::Sender<Option<Vec<u8>>>>,
}

impl Peers {
    pub fn new(context: Arc<Context>) -> Self {
        // An answer to an earlier run's question must not pass for one to this run's.
        let serial = context.random() as u64;
        Self { context, asked: Mutex::new(Asked { serial, open: BTreeMap::new() }) }
    }

    /// Those that can be reached, starting from a random one so that no liar is always asked first.
    pub fn shuffled(&self) -> Vec<ValidatorId> {
        let mut peers = self.context.engine.status().reachable;
        peers.retain(|peer| *peer != self.context.me);
        let start = (self.context.random() as usize).checked_rem(peers.len());
        peers.rotate_left(start.unwrap_or(0));
        peers
    }

    /// One peer's answer, unless it has none or is too slow.
    pub async fn ask(&self, peer: ValidatorId, want: Want) -> Option<Vec<u8>> {
        let (sender, answer) = oneshot::channel();
        let serial = {
            let mut asked = self.asked.lock();
            asked.open.retain(|_, sender| !sender.is_closed());
            asked.serial = asked.serial.wrapping_add(1);
            let serial = asked.serial;
            asked.open.insert((peer, serial), sender);
            serial
        };
        self.context.send(&[peer], &Letter::Ask(serial, want));
        self.context.host.within(PATIENCE, answer).await?.ok()?
    }

    pub fn answered(&self, peer: ValidatorId, serial: u64, answer: Option<Vec<u8>>) {
        if let Some(sender) = self.asked.lock().open.remove(&(peer, serial)) {
            sender.send(answer).ok();
        }
    }
}
