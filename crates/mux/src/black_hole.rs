//! Finds a UDP lane's path that passes short packets and drops long ones (RFC 8899, section 4.3).
//!
//! Its pings are answered, so it never stalls, and it sends too little for its loss rate to show.

use crate::Time;

/// So many tries in a row, each sent after the last was given up, are no chance.
const TRIES: usize = 4;
/// A repeat may be shorter by this, since it goes with other acknowledgements.
const SLACK_BYTES: u64 = 64;

#[derive(Debug, Default)]
pub(crate) struct BlackHoleWatch {
    /// The length of each try that is longer than all that has arrived since, and when it was given up.
    tries: Vec<(u64, Time)>,
}

impl BlackHoleWatch {
    pub fn handle_lost(&mut self, bytes: u64, sent_at: Time, now: Time) {
        let is_full = self.is_found();
        match self.tries.last_mut() {
            Some((longest, given_up_at)) if is_full || sent_at < *given_up_at => {
                *longest = bytes.max(*longest);
            }
            _ => self.tries.push((bytes, now)),
        }
    }

    /// While not even a short ping passes, losses say nothing about lengths.
    pub fn handle_probe_lost(&mut self, bytes: u64) {
        if bytes <= SLACK_BYTES {
            self.tries.clear();
        }
    }

    pub fn handle_acked(&mut self, bytes: u64) {
        self.tries.retain(|&(lost, _)| lost > bytes + SLACK_BYTES);
    }

    pub fn is_found(&self) -> bool {
        self.tries.len() >= TRIES
    }
}
