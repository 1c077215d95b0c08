//! From a snapshot of protocol version 2 to one of version 3.

use std::io;

use borsh::BorshDeserialize;
use tollgate_protocol::{Checkpoint, Epoch, ValidatorId, Version};

use super::NO_ITEMS;
use crate::BadSnapshot;

/// Version 3 has the same.
pub const HEADER: [u8; 16] = *b"tollgate/state13";

/// The version in force, the announced switch, since when a quorum has signalled, and the signals.
pub type Upgrades = (Version, Option<Epoch>, Option<Epoch>, Vec<(ValidatorId, Version)>);

/// Does what the switch would have done. Only the start and the end of the bytes differ.
pub fn convert(snapshot: &[u8]) -> Result<Vec<u8>, BadSnapshot> {
    let mut rest = snapshot.strip_prefix(&HEADER).ok_or(BadSnapshot::Format)?;
    let (checkpoint, (version, ..)) = <(Option<Checkpoint>, Upgrades)>::deserialize(&mut rest)?;
    if version != Version::SECOND {
        return Err(io::Error::other(format!("it is of protocol version {version}")).into());
    }
    let version = Version::THIRD;
    let checkpoint = checkpoint.map(|last| Checkpoint { version, upgrade_at: None, ..last });
    let upgrades: Upgrades = (version, None, None, Vec::new());
    let start = borsh::to_vec(&(HEADER, checkpoint, upgrades))?;
    let absences = NO_ITEMS;
    let awaited_probers = (NO_ITEMS, NO_ITEMS);
    Ok([&start, rest, &borsh::to_vec(&(absences, awaited_probers))?].concat())
}
