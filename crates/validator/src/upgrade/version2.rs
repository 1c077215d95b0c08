//! Carries a network over from protocol version 2, whose rules this release lacks.
//!
//! The earlier release replays its own log and exports the last state. That is converted to a handover of version 3,
//! from which the network is [restarted](crate::execution::restart). Witnesses, relays and clients remember the old
//! log's heights, and a restart is the way that they know for a log to end.

use std::fs::File;
use std::io::{self, BufReader};
use std::path::Path;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tollgate_config::network_file::LocalNetwork;
use tollgate_ledger::{BadSnapshot, Ledger, Snapshot};
use tollgate_platform::files::{self, FileError, FolderLock};
use tollgate_protocol::{Checkpoint, Digest, Version};
use tollgate_uplink::Uplink;

use super::UpgradeError;
use crate::config::{Config, StartError};
use crate::execution::executor;
use crate::execution::restart::Handover;
use crate::storage::disk::Folder;
use crate::storage::snapshot::{self, OtherRelease};

/// For a checkpoint that shows the network's version.
const PEERS_TIMEOUT: Duration = Duration::from_secs(5);

/// An export of version 2, converted in memory. The validator cannot start while this is held.
pub struct Conversion {
    export: Digest,
    handover: Handover,
    ledger: Snapshot,
    _lock: FolderLock,
}

/// Fails if a validator's data is of version 2. It changes no file, so call it before anything that does.
pub fn check_release(config: &Config) -> Result<(), StartError> {
    let network = config.local_network()?.network;
    if snapshot::are_all_retired(&Folder::of(&network, &config.data)) {
        return Err(OtherRelease::Retired.into());
    }
    Ok(())
}

/// The same for a start, unless the network shows that it has gone on to a later version. The disk is then only an old
/// one, whose snapshots are passed over for a peer's.
pub async fn check_release_or_network(config: &Config) -> Result<(), StartError> {
    let Err(refusal) = check_release(config) else { return Ok(()) };
    let LocalNetwork { network, endpoints, .. } = config.local_network()?;
    let uplink = Uplink::direct(network, &endpoints, None);
    let tip = async {
        loop {
            match uplink.tip().await {
                Ok(tip) => return tip,
                Err(_) => sleep(PEERS_TIMEOUT / 10).await,
            }
        }
    };
    match timeout(PEERS_TIMEOUT, tip).await {
        Ok(tip) if tip.version >= Version::OLDEST => Ok(()),
        _ => Err(refusal),
    }
}

impl Conversion {
    /// Converts an export, or gives `None` if that is not in storage format 2. It blocks.
    pub fn prepare(config: &Config, export: &Path) -> Result<Option<Self>, UpgradeError> {
        let mut from = BufReader::new(File::open(export).map_err(FileError::at(export))?);
        let mut handover = match Handover::read(&mut from) {
            Err(BadSnapshot::Format) => return Ok(None),
            handover => handover?,
        };
        if !handover.checkpoint.version.is_retired() {
            return Err(UpgradeError::NeedsNone(handover.checkpoint.version));
        }
        let (network, _) = tollgate_config::load_network(&config.network)?;
        if handover.genesis.hash() != network.genesis_hash() {
            return Err(BadSnapshot::NotTheGenesis.into());
        }
        let lock = FolderLock::take(&config.data)?;
        let (ledger, digest) = Ledger::from_version2(&network, from)?;
        if digest != handover.ledger {
            return Err(BadSnapshot::from(io::Error::other("its digest is wrong")).into());
        }
        let export = handover.digest();
        handover.checkpoint = executor::tip_of(&ledger);
        let ledger = ledger.snapshot();
        handover.ledger = ledger.write(io::sink()).expect("a sink takes any write");
        Ok(Some(Self { export, handover, ledger, _lock: lock }))
    }

    /// The export's digest, as the earlier release printed it.
    pub fn export(&self) -> Digest {
        self.export
    }

    /// The new handover's digest. Equal exports give equal ones.
    pub fn digest(&self) -> Digest {
        self.handover.digest()
    }

    /// The ledger that the new log begins from.
    pub fn checkpoint(&self) -> Checkpoint {
        self.handover.checkpoint()
    }

    /// Writes the new handover, whole or not at all.
    pub fn write(&self, to: &Path) -> Result<(), FileError> {
        files::write_with(to, |file| self.handover.write(&self.ledger, file))
    }
}
