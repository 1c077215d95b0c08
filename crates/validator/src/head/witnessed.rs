//! Notes that a disk has come as far as a quorum of witnesses says that the log did.
//!
//! A disk that was emptied, or restored from a backup, cannot vouch for its export, since it may be only a copy of an
//! old one. With this note it can. It has every block that was confirmed before the witnesses testified. Any later one
//! had the votes of a quorum of other disks.

use std::sync::Arc;

use crate::context::Context;
use crate::head::hearing::Heard;
use crate::timers;

/// It is empty.
pub const FILE: &str = "committee/witnessed";

/// Writes the note if the log stands still at the witnesses' height. A running log takes no testimony.
pub async fn note(context: Arc<Context>) {
    while !context.engine.status().has_rejoined {
        let (tip, is_contradicted) =
            context.chain.read(|chain| (chain.tip().clone(), chain.is_contradicted()));
        let is_level = context.hearing.read(|hearing| {
            hearing.of_witnesses(&tip.witnesses) == Heard::Enough
                && hearing.known_height(&context.network) <= tip.height()
        });
        if is_level && !is_contradicted {
            let disk = context.disk.clone();
            return context.host.compute(move || disk.write(FILE, &[])).await;
        }
        context.host.sleep(timers::TICK).await;
    }
}
