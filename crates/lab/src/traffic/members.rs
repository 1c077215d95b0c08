//! The names and keys of a made-up network's members.

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tollgate_ledger::Preload;
use tollgate_protocol::{
    AddressTag, Amount, ChannelId, Digest, Params, ProberId, PublicKey, Rate, RelayId, Signature,
    Signed, codec,
};

use crate::rig::Placement;

pub const RELAY_SPEED: Rate = Rate::mbps(70);
pub const USERS_TO_A_RELAY: usize = 50;
const RELAYS_TO_A_PROBER: usize = 100;
/// Purses that pay need real keys, so each stands for several users.
const USERS_TO_A_BUYER: usize = 10;

pub struct Members {
    pub relays: Vec<RelayId>,
    pub probers: Vec<ProberId>,
    pub buyers: Vec<PublicKey>,
}

impl Members {
    pub fn new(relays: usize) -> Self {
        let keys = Placement { secret: Some("traffic".into()), ..Placement::default() }.keys();
        let all = |kind: &str, count: usize| {
            (0..count)
                .into_par_iter()
                .map(|index| keys.of(kind, index).public())
                .collect::<Vec<_>>()
        };
        let probers = (relays / RELAYS_TO_A_PROBER).max(20);
        Self {
            relays: all("relay", relays).into_iter().map(Into::into).collect(),
            probers: all("prober", probers).into_iter().map(Into::into).collect(),
            buyers: all("buyer", relays * USERS_TO_A_RELAY / USERS_TO_A_BUYER),
        }
    }

    pub fn fill(&self, params: &Params, preload: &mut Preload) {
        for &prober in &self.probers {
            preload.prober(prober, params.prober_stake, Rate::mbps(1000));
        }
        for (&relay, tag) in self.relays.iter().zip(0u128..) {
            preload.relay(relay, RELAY_SPEED, AddressTag(tag.to_be_bytes()));
            preload.score(relay, RELAY_SPEED);
        }
        for &buyer in &self.buyers {
            preload.account(buyer.into(), Amount(1 << 38));
        }
        preload.notes(Amount(1 << 58));
    }

    pub fn bytes(&self) -> u64 {
        (size_of_val(&*self.relays) + size_of_val(&*self.buyers)) as u64
    }
}

/// The id of one of the genesis's channels.
pub fn preloaded_channel(number: u32) -> ChannelId {
    ChannelId(Digest::of("channel", &number).0)
}

/// Stands where nothing will check a signature.
pub const NO_SIGNATURE: Signature = Signature([0; 64]);

/// A statement in somebody's name, for a ledger that takes its signature as checked.
pub fn unsigned<T: BorshSerialize + BorshDeserialize>(
    signer: PublicKey,
    statement: T,
) -> Signed<T> {
    borsh::from_slice(&codec::encode(&(signer, statement, NO_SIGNATURE)))
        .expect("a signed statement is these three")
}
