//! Which genesis a key may be used with, when no network file is given.
//!
//! A first genesis cannot pose as another network, since signatures name its hash. One with predecessors
//! only claims its identity, and anyone can write one. What a wallet signs there is valid on the network
//! that it names, so its author could spend any real credit that the key has, or is ever given. So only a
//! network file takes a key to such a genesis, even a new key. The wallet's record then shows that one has.

use std::path::Path;
use std::time::Duration;

use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{AccountId, Network};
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
        Some((own, _)) if own != invited => Err(StartError::ForeignInvitation { invited, own }),
        None if invited != network.id() => Err(StartError::UnprovenRestart),
        _ => Ok(()),
    }
}

/// Whether a relay or a validator says that it is on a genesis which has replaced this one. That is no proof, and
/// only explains why the ledger does not answer.
pub async fn hears_of_restart(uplink: &Uplink) -> bool {
    const TIMEOUT: Duration = Duration::from_secs(3);
    let served = uplink.ask(&Request::Network, |response| match response {
        Response::Network(file) => Network::new(file.genesis).ok(),
        _ => None,
    });
    let served = tokio::time::timeout(TIMEOUT, served).await;
    matches!(served, Ok(Ok(served)) if served.succeeds(uplink.network().genesis_hash()))
}
