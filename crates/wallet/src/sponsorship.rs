//! One link that takes a volunteer from nothing to a staked relay.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AccountId, Digest, Endpoint, EraNumber, Network, NetworkId, ValidatorId, Voucher,
};

use crate::gift::Gift;
use crate::link::{self, BadLink};

/// A network, and a stake for the first relay that uses it. It names no relay, and its credit cannot be spent.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub struct Sponsorship {
    /// The way to the network.
    pub entrance: Entrance,
    /// Whose the stake remains.
    pub sponsor: AccountId,
    /// The stake's secret and size.
    pub stake: Gift,
}

/// What it takes to fetch a network's file, and to check it.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub struct Entrance {
    /// The hash of its genesis.
    pub genesis: NetworkId,
    /// Its id, if that is another.
    pub id: Option<NetworkId>,
    /// The newest era that the link's author knew, after era 0, and its digest.
    pub era: Option<(EraNumber, Digest)>,
    /// A few validators, each with its public `host:port`.
    pub validators: Vec<(ValidatorId, String)>,
    /// As in the network's file.
    pub seeds: Vec<String>,
}

impl Entrance {
    /// The most validators, and the most seeds, in a link.
    pub const MAX_HOSTS: usize = 4;

    /// From a network's file.
    pub fn new(network: &Network, endpoints: &[Endpoint], seeds: &[String]) -> Self {
        let era = Some(network.era()).filter(|era| *era != EraNumber::GENESIS);
        let validators = endpoints.iter().map(|endpoint| (endpoint.id, endpoint.api.clone()));
        Self {
            genesis: network.genesis_hash(),
            id: Some(network.id()).filter(|id| *id != network.genesis_hash()),
            era: era.and_then(|era| Some((era, network.digest_of(era)?))),
            validators: validators.take(Self::MAX_HOSTS).collect(),
            seeds: seeds.iter().take(Self::MAX_HOSTS).cloned().collect(),
        }
    }
}

impl Sponsorship {
    const PREFIX: &str = "tollgate-relay:";

    /// Its stake, for one relay.
    pub fn voucher(&self, network: NetworkId, relay: AccountId) -> Voucher {
        Voucher::new(network, self.sponsor, &self.stake.key(), relay)
    }
}

impl fmt::Display for Sponsorship {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&link::encode(Self::PREFIX, self))
    }
}

impl FromStr for Sponsorship {
    type Err = BadLink;

    fn from_str(text: &str) -> Result<Self, BadLink> {
        link::decode(Self::PREFIX, text)
    }
}
