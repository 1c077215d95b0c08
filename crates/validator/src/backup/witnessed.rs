//! Whether the sitting witnesses' copies can bring a snapshot up to date. They begin at each one's appointment.
//!
//! It is judged from the validator's own disk, so it needs no running network.

use tollgate_engine::{Replay, StoredLog};
use tollgate_protocol::{Digest, Network, WitnessId};

use super::BackupError;
use crate::head::appointment::{WitnessChoice, had_to_choose_witnesses};
use crate::storage::snapshot::Loaded;
use crate::wire::batch::Payload;

pub fn check(
    network: &Network,
    choice: &WitnessChoice,
    (position, _): &Loaded,
    log: &dyn StoredLog,
) -> Result<(), BackupError> {
    let height = position.engine_state.height();
    let mut state = position.head_state.clone();
    let had_none = state.in_force(choice).is_empty();
    let mut throughout = Vec::<WitnessId>::from_iter(state.in_force(choice).iter());
    let later = Replay::after(network, position.engine_state.clone(), log);
    let later = later.map_err(|_| BackupError::Incomplete(format!("block {}", height + 1)))?;
    for block in later.coming() {
        let named = Payload::decode(&block.payload).and_then(|payload| payload.witnesses);
        let named = named.map(|named| (block.proposer, named));
        // Another committee begins an era, and with that comes another snapshot.
        state.advance(Digest::ZERO, named, position.engine_state.committee());
        throughout.retain(|&witness| state.in_force(choice).contains(witness));
    }
    let has_newcomer = state.in_force(choice).iter().any(|witness| !throughout.contains(&witness));
    let had_to_choose = had_to_choose_witnesses(network.genesis());
    if has_newcomer || (had_none && !position.head_state.has_opted_out(choice, had_to_choose)) {
        return Err(BackupError::BeforeWitnesses(height));
    }
    if had_none {
        tracing::warn!(
            "the network had no witnesses at block {height}, so a restore from this backup loses every later block"
        );
    }
    Ok(())
}
