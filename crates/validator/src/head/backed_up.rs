//! Tells witnesses how far this validator's backup reaches, so that they keep every later block.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tollgate_protocol::Extension;

use crate::backup::Position;
use crate::context::Context;

/// Backups are made by another process. A late word only has witnesses keep more.
const READ_EVERY: Duration = Duration::from_secs(5);

/// The height of the newest backup of this log.
pub struct BackedUp(Mutex<Option<u64>>);

impl BackedUp {
    pub fn start(context: &Arc<Context>) -> Arc<Self> {
        let this = Arc::new(Self(Mutex::default()));
        context.spawn(this.clone().follow(context.clone()));
        this
    }

    /// What to add to an [`Extension`]'s copies.
    pub fn item(&self, context: &Context) -> Option<(u64, Vec<u8>)> {
        self.0.lock().map(|height| Extension::backup_item(context.network.log(), height))
    }

    async fn follow(self: Arc<Self>, context: Arc<Context>) {
        loop {
            let disk = context.disk.clone();
            let position = context.host.compute(move || Position::load(&*disk)).await;
            *self.0.lock() = position.map(|position| position.height);
            context.host.sleep(READ_EVERY).await;
        }
    }
}
