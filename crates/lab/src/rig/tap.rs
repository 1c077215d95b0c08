//! Records a [trace](crate::traffic::Trace): each validator adds a row for each batch that it seals.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::{Epoch, Params, Timestamp, ValidatorId};
use tollgate_validator::Validator;
use tollgate_validator::wire::{Batch, PeerMessage};

use crate::libc_shim::true_time;
use crate::traffic::Counts;

/// Copies what a validator says to all its peers.
pub(super) struct Tap {
    inner: Arc<dyn Interceptor>,
    copies: UnboundedSender<(Timestamp, Bytes)>,
}

pub(super) struct Copies(UnboundedReceiver<(Timestamp, Bytes)>);

impl Tap {
    pub fn around(inner: Arc<dyn Interceptor>) -> (Arc<Self>, Copies) {
        let (copies, receiver) = mpsc::unbounded_channel();
        (Arc::new(Self { inner, copies }), Copies(receiver))
    }
}

impl Interceptor for Tap {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        // A batch that is sent again goes to one peer.
        if topic == Topic::Application && to.len() > 1 {
            self.copies.send((true_time(), body.clone())).ok();
        }
        self.inner.outgoing(topic, to, body, wire);
    }
}

impl Copies {
    /// Appends to a file for the length of an epoch. It begins and ends two graces late, so that an epoch's last
    /// claims are recorded with it.
    pub async fn record(
        mut self,
        validator: &Validator,
        params: &Params,
        epoch: Epoch,
        path: &Path,
    ) -> std::io::Result<()> {
        let mut file = File::options().append(true).open(path)?;
        let window = 2 * params.grace_ms..params.epoch_ms + 2 * params.grace_ms;
        while let Some((sent, body)) = self.0.recv().await {
            let Ok(PeerMessage::Batch { bytes, .. }) = PeerMessage::decode(&body) else { continue };
            let status = validator.status();
            let epochs_since = status.epoch.next().0.saturating_sub(epoch.0);
            let began = status.epoch_ends_ms.0.saturating_sub(epochs_since * params.epoch_ms);
            let ms = sent.0.saturating_sub(began);
            if let Some(batch) = Batch::parse(bytes.into()).filter(|_| window.contains(&ms)) {
                file.write_all(Counts::of(&batch.transactions()).to_row(ms..ms + 1).as_bytes())?;
            }
        }
        Ok(())
    }
}
