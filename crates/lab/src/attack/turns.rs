//! Shares a link among the identities on it: one short probe at a time, then one pull, and then users.
//!
//! A short probe is read from the slope of its bytes, so it loses nothing by waiting for its turn. A pull
//! makes up for its pauses afterwards. The identities are separate processes, and keep their leases in a file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::Timestamp;

/// One identity's handle on its link's leases.
pub(super) struct Turns(pub File);

/// What a lease is for.
#[derive(Clone, Copy)]
pub(super) enum Lane {
    ShortProbe,
    Pull,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Lease {
    stream: u64,
    until: Timestamp,
}

impl Turns {
    /// How often a waiting stream asks again.
    pub const RETRY: Duration = Duration::from_millis(10);
    /// A stream that has sent nothing for this long has lost its turn. By then the modem's queue is empty.
    const LEASE_MS: u64 = 70;

    /// Whether a probe's stream may send now. It keeps its lane for a little longer, unless another has it.
    pub fn take(&self, lane: Lane, stream: u64, now: Timestamp) -> io::Result<bool> {
        self.0.lock()?;
        let lease = self.read(lane)?;
        let has_lane = lease.stream == stream || lease.until <= now;
        if has_lane {
            self.write(lane, Lease { stream, until: now.plus_ms(Self::LEASE_MS) })?;
        }
        let first = self.read(Lane::ShortProbe)?;
        self.0.unlock()?;
        Ok(has_lane && (first.stream == stream || first.until <= now))
    }

    /// Keeps users and probes off the link until then.
    pub fn clear_until(&self, until: Timestamp) -> io::Result<()> {
        self.0.lock()?;
        self.write(Lane::ShortProbe, Lease { stream: 0, until })?;
        self.0.unlock()
    }

    /// Whether users may have the link.
    pub fn is_free(&self, now: Timestamp) -> io::Result<bool> {
        Ok(self.read(Lane::ShortProbe)?.until <= now && self.read(Lane::Pull)?.until <= now)
    }

    /// An empty file reads as leases that ran out long ago.
    fn read(&self, lane: Lane) -> io::Result<Lease> {
        let mut bytes = [0; size_of::<Lease>()];
        self.0.read_at(&mut bytes, lane.offset())?;
        borsh::from_slice(&bytes)
    }

    fn write(&self, lane: Lane, lease: Lease) -> io::Result<()> {
        self.0.write_all_at(&borsh::to_vec(&lease)?, lane.offset())
    }
}

impl Lane {
    fn offset(self) -> u64 {
        self as u64 * size_of::<Lease>() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::attack::Ring;

    #[test]
    fn a_short_probe_interrupts_another_identitys_pull_which_keeps_its_turn() {
        let folder = tempfile::tempdir().unwrap();
        let ring = Ring::under(folder.path()).unwrap();
        let [first, second] = [(); 2].map(|()| Turns(ring.link_lease(0).unwrap()));
        assert!(first.take(Lane::Pull, 1, Timestamp(1_000)).unwrap());
        assert!(!second.is_free(Timestamp(1_010)).unwrap());
        assert!(second.take(Lane::ShortProbe, 2, Timestamp(1_010)).unwrap());
        assert!(!first.take(Lane::Pull, 1, Timestamp(1_060)).unwrap());
        assert!(!second.take(Lane::Pull, 3, Timestamp(1_100)).unwrap());
        assert!(first.take(Lane::Pull, 1, Timestamp(1_100)).unwrap());
        assert!(second.is_free(Timestamp(1_200)).unwrap());
    }
}
