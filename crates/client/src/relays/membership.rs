//! Which genesis a key may be used with, when no network file is given.
//!
//! A first genesis cannot pose as another network, since signatures name its hash. One with predecessors
//! only claims its identity, and anyone can write one. What a wallet signs there is valid on the network
//! that it names, so its author could spend any real credit that the key has, or is ever given. So only a
//! network file takes a key to such a genesis, even a new key. The wallet's record then shows that one has.
//! For the same reason, an invitation's era is never taken without its proof.

use std::path::Path;
use std::time::Duration;

use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{AccountId, Digest, EraProof, Network};
use tollgate_uplink::Uplink;
use tollgate_wallet::Wallet;

use crate::error::StartError;

/// Refuses a genesis that no network file vouches for, unless the key is safe with it. A new key has no `account`.
pub(super) fn check(
    data: &Path,
    account: Option<AccountId>,
    network: &Network,
) -> Result<(), StartError> {
    let invited = network.genesis_hash();
    match Wallet::saved_owner(data).filter(|(_, owner)| Some(*owner) == account) {
        Some((own, _)) if network.number_of(Digest(own.0)).is_none() => {
            Err(StartError::ForeignInvitation { invited, own })
        }
        None if invited != network.id() => Err(StartError::UnprovenRestart),
        _ => Ok(()),
    }
}

/// Whether these offers, which the network has been shown, go on from its newest era with a restart.
pub(super) fn has_unproven_restart(network: &Network, offered: &[EraProof]) -> bool {
    let newest = network.digest_of(network.era());
    offered.iter().any(|proof| Some(proof.era.previous) == newest && proof.era.restart.is_some())
}

/// Whether a relay or a validator says that the network was restarted, with too few approvals to be followed. That
/// is no proof, and only explains why the ledger does not answer.
pub async fn hears_of_restart(uplink: &Uplink) -> bool {
    const TIMEOUT: Duration = Duration::from_secs(3);
    let trial = uplink.network().detached();
    let request = Request::Eras(trial.era());
    let served = uplink.ask(&request, |response| match response {
        Response::Eras(offered) => Some(offered).filter(|offered| EraProof::is_page(offered)),
        _ => None,
    });
    let Ok(Ok(offered)) = tokio::time::timeout(TIMEOUT, served).await else { return false };
    trial.follow(&offered);
    has_unproven_restart(&trial, &offered)
}
