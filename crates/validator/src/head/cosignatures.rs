//! A quorum's cosignatures, kept on disk.
//!
//! After a start, a validator knows no block from before its snapshot. A witness that is further behind can only
//! jump, and one of the witnesses whose cosignatures that takes may be down by then. And it must fetch every
//! block after those that are known to be cosigned, so they are saved often.

use std::sync::Arc;
use std::time::Duration;

use tollgate_protocol::{Ancestry, Signed, codec};

use crate::context::Context;
use crate::head::chain::Chain;

pub const FILE: &str = "committee/cosignatures";
/// They are saved again once so many more blocks are cosigned, and [`SAVE_EVERY`] has passed.
const SAVE_EVERY_BLOCKS: u64 = 8;
const SAVE_EVERY: Duration = Duration::from_secs(2);

/// The one writer of [`FILE`].
pub struct Saver {
    context: Arc<Context>,
    writing: tokio::sync::Mutex<()>,
}

impl Saver {
    pub fn start(context: Arc<Context>) -> Arc<Self> {
        let saver = Arc::new(Self { context, writing: Default::default() });
        saver.context.spawn(saver.clone().keep_saving());
        saver
    }

    pub async fn save(&self) {
        let _writing = self.writing.lock().await;
        let cosignatures = self.context.chain.read(Chain::cosignatures);
        if !cosignatures.is_empty() {
            let disk = self.context.disk.clone();
            let write = move || disk.write(FILE, &codec::encode(&cosignatures));
            self.context.host.compute(write).await;
        }
    }

    async fn keep_saving(self: Arc<Self>) {
        let context = &self.context;
        loop {
            let later = context.chain.read(Chain::cosigned) + SAVE_EVERY_BLOCKS;
            context.host.sleep(SAVE_EVERY).await;
            context.cosigned(later).await;
            self.save().await;
        }
    }
}

/// What was saved last, the lowest first, and unchecked. It blocks.
pub fn load(context: &Context) -> Vec<Signed<Ancestry>> {
    let bytes = context.disk.load(FILE).unwrap_or_default();
    let mut saved: Vec<_> = codec::decode_stored(&bytes).unwrap_or_default();
    saved.reverse();
    saved
}
