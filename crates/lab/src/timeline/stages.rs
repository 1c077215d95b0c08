//! A row for each step that a validator's stages take.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tollgate_protocol::Epoch;
use tollgate_validator::{Milestones, Validator};

use super::Timeline;

const PERIOD: Duration = Duration::from_millis(5);
const COLUMNS: &str =
    "finalized,executed,proposed_ms,epoch,epoch_ends_ms,settled,receipts,cosigned,served";

/// Follows a validator for as long as this process runs, on a thread that none of its tasks can hold up.
pub fn follow_stages(validator: Arc<Validator>, path: &Path) -> io::Result<()> {
    let timeline = Timeline::open(path, COLUMNS)?;
    let count = |newest: Option<Epoch>| newest.map_or(0, |epoch| epoch.next().0);
    std::thread::spawn(move || {
        let mut known = None;
        loop {
            let now = validator.milestones();
            if known.replace(now) != Some(now) {
                let Milestones { finalized, executed: tip, receipts, cosigned, served } = now;
                timeline.add(format_args!(
                    "{finalized},{},{},{},{},{},{receipts},{cosigned},{}",
                    tip.height,
                    tip.time.0,
                    tip.epoch.0,
                    tip.epoch_ends.0,
                    count(tip.settled),
                    count(served),
                ));
            }
            std::thread::sleep(PERIOD);
        }
    });
    Ok(())
}
