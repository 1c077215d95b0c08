//! Rejoins under new keys, to shed its record and to live on what newcomers are given.

use tollgate_protocol::{Action, Role};
use tollgate_uplink::{Backoff, CallError};

use crate::live::member::MemberContext;
use crate::scenario::{Adversary, Attack};

/// How many times a relay of this group has changed its key by this time.
pub fn life(adversary: &Adversary, epoch: f64) -> u64 {
    let Attack::IdentityCycling { every_epochs, .. } = adversary.kind else { return 0 };
    // A key is first scored in the epoch after it joins, so a shorter life would earn nothing.
    ((epoch - adversary.from) / every_epochs.unwrap_or(2.0).max(0.1)).max(0.0) as u64
}

/// Stakes the key for this life, and takes the last one off the roster.
pub(super) async fn rejoin(context: &MemberContext, life: u64) {
    let uplink = context.uplink();
    let key = |life| context.setup.later_key(context.member, life);
    let stake =
        Action::Transfer { to: key(life).id(), amount: context.setup.network.params().relay_stake };
    for (signer, action) in [(key(0), stake), (key(life - 1), Action::Unbond(Role::Relay))] {
        let order = async || uplink.submit(uplink.sign_order(&signer, action.clone()).await?).await;
        let mut backoff = Backoff::default();
        while let Err(CallError::Unanswered(_) | CallError::Forged) = order().await {
            backoff.pause().await;
        }
    }
}
