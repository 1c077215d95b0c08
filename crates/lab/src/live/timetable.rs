//! The scenario's time. It runs evenly from the start of the ledger's epoch 0, whatever then befalls
//! the ledger.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tollgate_protocol::Timestamp;

use crate::libc_shim::true_time;

/// Turns epochs into true time and back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Timetable {
    /// When epoch 0 began.
    pub zero: Timestamp,
    /// An epoch's length.
    pub epoch_s: f64,
}

impl Timetable {
    /// The time now, in epochs.
    pub fn now(self) -> f64 {
        self.epoch_at(true_time())
    }

    /// A moment, in epochs.
    pub fn epoch_at(self, moment: Timestamp) -> f64 {
        moment.ms_since(self.zero) as f64 / 1e3 / self.epoch_s
    }

    /// When so many epochs have passed.
    pub fn moment(self, epoch: f64) -> Timestamp {
        self.zero.plus_ms((epoch * self.epoch_s * 1e3) as u64)
    }

    /// How long it is until then.
    pub fn until(self, epoch: f64) -> Duration {
        Duration::from_millis(self.moment(epoch).ms_since(true_time()))
    }

    /// Waits until then.
    pub async fn reach(self, epoch: f64) {
        tokio::time::sleep(self.until(epoch)).await;
    }
}
