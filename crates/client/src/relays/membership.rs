//! Which genesis a key may be used with on an invitation's word.
//!
//! A first genesis cannot pose as another network, since signatures name its hash. One with predecessors
//! only claims its identity, and anyone can write one. What a wallet signs there is valid on the network
//! that it names, so its author could spend the wallet's real credit. A key that may hold credit
//! therefore follows an invitation to such a genesis only if it has been there before.

use std::path::PathBuf;

use tollgate_platform::files::{self, FileError};
use tollgate_protocol::{AccountId, Network, NetworkId};
use tollgate_wallet::Wallet;

use crate::config::Config;
use crate::error::StartError;

const FORMAT: u32 = 1;

/// Refuses a genesis that only an invitation vouches for, unless the account's key is safe with it.
pub(super) fn check(
    config: &Config,
    account: AccountId,
    network: &Network,
) -> Result<(), StartError> {
    // A file that cannot be read vouches for nothing.
    let noted = files::load::<(NetworkId, AccountId)>(&file_of(config), FORMAT).ok().flatten();
    let mut owners = Wallet::saved_owner(&config.data).into_iter().chain(noted);
    let invited = network.genesis_hash();
    match owners.find(|(_, owner)| *owner == account) {
        Some((own, _)) if own != invited => Err(StartError::ForeignInvitation { invited, own }),
        None if invited != network.id() => Err(StartError::UnprovenRestart),
        _ => Ok(()),
    }
}

/// Notes beside a new key which genesis it was made for, so that it can return without its data folder.
pub(crate) fn note(
    config: &Config,
    account: AccountId,
    network: &Network,
) -> Result<(), FileError> {
    if network.genesis_hash() == network.id() {
        return Ok(());
    }
    files::save(&file_of(config), FORMAT, &(network.genesis_hash(), account))
}

fn file_of(config: &Config) -> PathBuf {
    config.key.with_extension("genesis")
}
