//! Why a relay could not join the network, and what its operator can do about it.

use std::collections::BTreeSet;
use std::net::IpAddr;

use tollgate_protocol::{AccountId, Amount, Refusal, Timestamp};
use tollgate_uplink::CallError;

/// What keeps a relay from being listed, and so from being found by users.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum RegistrationError {
    #[error("No validator has answered: {0}.")]
    NoLedger(String),
    #[error(
        "Only {answered} of the validators answered, and it takes {needed} to tell this machine's address."
    )]
    FewAnswers { answered: usize, needed: usize },
    #[error(
        "The validators see this machine at different addresses: {}.",
        Vec::from_iter(.0.iter().map(IpAddr::to_string)).join(", ")
    )]
    SeveralAddresses(BTreeSet<IpAddr>),
    #[error("The relay needs a stake of {needed}, and has {available}. Its account is {}.", .account.to_bech32m())]
    NoStake { account: AccountId, needed: Amount, available: Amount },
    #[error("The relay has left the network. Its stake returns to whoever paid it at about {}.", .0.utc())]
    Leaving(Timestamp),
    #[error("The relay has left the network, and its stake has returned to whoever paid it.")]
    Left,
    #[error("The ledger would not register the relay: {0}.")]
    Refused(Refusal),
    #[error("`public_address` does not lead to {0}, where the validators see this machine.")]
    WrongAddress(IpAddr),
    #[error("Nobody can connect to port {0}, and no other relay would be a rendezvous.")]
    Unreachable(u16),
    #[error("The validators see this machine only over IPv6, and the relay listens only on IPv4.")]
    WrongFamily,
    #[error(
        "A router translates this machine's IPv6 address, and no other relay could say to what."
    )]
    UnknownAddress,
}

impl RegistrationError {
    /// Whether the validators gave no answer that the relay can use.
    pub(crate) fn is_unanswered(&self) -> bool {
        matches!(self, Self::NoLedger(_) | Self::FewAnswers { .. } | Self::SeveralAddresses(_))
    }

    /// What the operator can do about it.
    pub fn remedy(&self) -> &'static str {
        match self {
            Self::WrongAddress(_) => "Correct it, or remove it and let the relay find its address.",
            Self::Unreachable(_) => {
                "Turn on UPnP in your router; or forward that TCP port to this machine, open it in \
                 the firewall, and set `public_address`."
            }
            Self::WrongFamily => {
                "Set `listen = \"[::]:0\"`. Only users who have IPv6 will reach it."
            }
            Self::UnknownAddress => {
                "Forward the relay's port to this machine, and set `public_address`."
            }
            Self::NoLedger(_) | Self::FewAnswers { .. } => {
                "Check the connection, and the endpoints in the network file."
            }
            Self::SeveralAddresses(_) => {
                "A relay needs one. If the machine has several, choose one with `source` (`--source` for `relay init`). \
                 If its router or provider shares out several, have that keep to one, or use another connection."
            }
            Self::NoStake { .. } => {
                "Send the difference there, and the relay joins by itself. Or ask whoever runs the network \
                 for a volunteer's link, give it to `tollgate relay init`, and restart the relay."
            }
            Self::Leaving(_) | Self::Left => {
                "You can stop it. Starting it again would bond the stake again."
            }
            Self::Refused(Refusal::SpentVoucher) => {
                "Ask for another link, give it to `tollgate relay init`, and restart the relay. Or send \
                 its account the stake."
            }
            Self::Refused(_) => {
                "It keeps trying. If this lasts, check that the program is up to date."
            }
        }
    }
}

impl From<CallError> for RegistrationError {
    fn from(error: CallError) -> Self {
        match error {
            CallError::Refused(refusal) => Self::Refused(refusal),
            unanswered => Self::NoLedger(unanswered.to_string()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_that_has_left_is_not_told_that_a_stake_which_may_be_lent_is_in_its_account() {
        for notice in [RegistrationError::Leaving(Timestamp(0)), RegistrationError::Left] {
            assert!(!notice.to_string().contains("its account"), "{notice}");
        }
    }
}
