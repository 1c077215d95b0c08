//! Finds a validator that has moved, while the ledger has no quorum to record its address.
//!
//! A validator that has moved calls those that have not. They pass on where it listens, and so two that
//! have both moved can meet. None of this is proof: it only says where to dial a peer that is silent.

use std::net::{IpAddr, SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::ValidatorId;

/// What is known at first hand of a validator's address.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub(crate) struct Whereabouts {
    pub id: ValidatorId,
    /// What it says that it has bound, which may be every address or a private one.
    pub bound: IpAddr,
    pub port: u16,
    pub called_from: Option<IpAddr>,
}

impl Whereabouts {
    /// Where it may answer.
    pub fn addresses(&self) -> impl Iterator<Item = String> {
        let hosts = [self.called_from, Some(self.bound).filter(|ip| !ip.is_unspecified())];
        hosts.into_iter().flatten().map(|ip| SocketAddr::new(ip, self.port).to_string())
    }
}
