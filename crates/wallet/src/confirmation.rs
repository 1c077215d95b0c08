//! Whether a restart of the network has lost the block that confirmed something.
//!
//! A block is known by its log, and not by its era. A restart from an old backup loses whole eras, and then gives their
//! numbers to others.

use serde::{Deserialize, Serialize};
use tollgate_protocol::{AccountState, Checkpoint, EraNumber, Network, NetworkId, Timestamp};

/// A block by which a transaction had run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Confirmation {
    /// The era with which its log began. Release 30d6a837 wrote the block's own, and no `log`.
    era: EraNumber,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    log: Option<NetworkId>,
    height: u64,
    time_ms: Timestamp,
}

impl Confirmation {
    /// Stands for a block that is yet to come on the present log, and so is lost by any restart.
    pub fn awaited(network: &Network) -> Self {
        let era = network.origin().number;
        let log = network.digest_of(era).map(|digest| NetworkId(digest.0));
        Self { era, log, height: u64::MAX, time_ms: Timestamp::default() }
    }

    /// This block, which has come since it was awaited. If it is of a later log, it only counts as lost once more.
    pub fn by(self, block: &Checkpoint) -> Self {
        Self { height: block.height, time_ms: block.time, ..self }
    }

    /// Finds the log of one that names none, from the nonce of the transaction that it confirms.
    pub fn of_nonce(self, nonce: u64) -> Self {
        let origin = EraNumber(nonce / AccountState::NONCES_PER_LOG);
        Self { era: if self.log.is_some() { self.era } else { self.era.min(origin) }, ..self }
    }

    /// Whether it stands for a block that is [yet to come](Self::awaited).
    pub fn is_awaited(&self) -> bool {
        self.height == u64::MAX
    }

    /// Whether it is known to be of this log.
    pub fn is_of(&self, log: NetworkId) -> bool {
        self.log == Some(log)
    }

    /// Whether its log was restarted from before it, or has been replaced whole. The time tells a second log's blocks
    /// from the true one's.
    pub fn is_lost(&self, network: &Network) -> bool {
        let origins = self.log.zip(network.digest_of(self.era));
        let mut later = (self.era.next().0..).map_while(|it| network.era_at(EraNumber(it)));
        let kept = later.find(|era| era.restart.is_some()).map(|era| era.start);
        origins.is_some_and(|(own, present)| own.0 != present.0 && !network.succeeds(own))
            || kept.is_some_and(|kept| self.height > kept.height || self.time_ms > kept.time)
    }
}
