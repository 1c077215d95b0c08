//! Lets the probes of the identities on one link have it one at a time.
//!
//! A short probe is read from the slope of its bytes, so it loses nothing by waiting for its turn. A pull
//! follows its short probe at once, and so keeps the turn. The identities are separate processes, and keep
//! a lease on the link in a file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::Timestamp;

/// One identity's handle on its link's lease.
pub(super) struct Turns(pub File);

#[derive(BorshSerialize, BorshDeserialize)]
struct Lease {
    stream: u64,
    until: Timestamp,
    stalls_users: bool,
}

impl Turns {
    /// How often a waiting stream asks again.
    pub const RETRY: Duration = Duration::from_millis(20);
    /// A stream that has sent nothing for this long has lost its turn.
    const LEASE_MS: u64 = 150;

    /// Whether a probe's stream may send now. If so, the link is its own for a little longer.
    pub fn take(&self, stream: u64, stalls_users: bool, now: Timestamp) -> io::Result<bool> {
        self.0.lock()?;
        let lease = self.lease()?;
        let may_send = lease.stream == stream || lease.until <= now;
        if may_send {
            let lease = Lease { stream, until: now.plus_ms(Self::LEASE_MS), stalls_users };
            self.0.write_all_at(&borsh::to_vec(&lease)?, 0)?;
        }
        self.0.unlock()?;
        Ok(may_send)
    }

    /// Whether users have to wait for a probe.
    pub fn stalls_users(&self, now: Timestamp) -> io::Result<bool> {
        self.lease().map(|lease| lease.stalls_users && now < lease.until)
    }

    /// An empty file reads as a lease that ran out long ago.
    fn lease(&self) -> io::Result<Lease> {
        let mut bytes = [0; size_of::<Lease>()];
        self.0.read_at(&mut bytes, 0)?;
        Lease::deserialize(&mut &bytes[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::attack::Ring;

    #[test]
    fn a_probe_keeps_the_link_from_other_identities_until_it_falls_silent() {
        let folder = tempfile::tempdir().unwrap();
        let ring = Ring::under(folder.path()).unwrap();
        let first = Turns(ring.link_lease(0).unwrap());
        assert!(first.take(1, false, Timestamp(1_000)).unwrap());
        let second = Turns(ring.link_lease(0).unwrap());
        assert!(!second.stalls_users(Timestamp(1_050)).unwrap());
        assert!(first.take(1, true, Timestamp(1_100)).unwrap());
        assert!(!second.take(2, false, Timestamp(1_200)).unwrap());
        assert!(second.stalls_users(Timestamp(1_200)).unwrap());
        assert!(second.take(2, false, Timestamp(1_250)).unwrap());
    }
}
