//! The names and keys of a made-up network's members.

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use tollgate_ledger::Preload;
use tollgate_protocol::{
    Action, AddressTag, Amount, BlindedNote, ChannelId, Claims, Digest, Epoch, NetworkId, Params,
    Pay, ProberId, PublicKey, Rate, Receipt, RelayId, SecretKey, Signature, Signed, Transaction,
    codec,
};

use super::Draft;
use crate::rig::{Keys, Placement};

pub const RELAY_SPEED: Rate = Rate::mbps(70);
pub const USERS_TO_A_RELAY: usize = 50;
const RELAYS_TO_A_PROBER: usize = 100;
/// Purses that pay need real keys, so each stands for several users.
const USERS_TO_A_BUYER: usize = 10;

#[derive(Clone)]
pub struct Members {
    keys: Keys,
    /// Whether the genesis's channels have keys.
    pub can_sign: bool,
    pub relays: Vec<RelayId>,
    pub probers: Vec<ProberId>,
    pub buyers: Vec<PublicKey>,
}

#[derive(Clone, Copy)]
pub enum Role {
    Relay,
    Prober,
    Buyer,
}

/// How to make a channel's key.
#[derive(Clone, Copy)]
pub enum ChannelKey {
    /// By its number among the genesis's channels.
    Preloaded(u32),
    Bought {
        buyer: u32,
        nonce: u32,
        valid_through: u16,
    },
}

impl Members {
    pub fn new(relays: usize, keys: Option<&Keys>) -> Self {
        let can_sign = keys.is_some();
        let fixed = Placement { secret: Some("traffic".into()), ..Placement::default() };
        let keys = keys.cloned().unwrap_or_else(|| fixed.keys());
        let all = |role: Role, count: usize| {
            (0..count)
                .into_par_iter()
                .map(|index| role.key(&keys, index).public())
                .collect::<Vec<_>>()
        };
        let probers = (relays / RELAYS_TO_A_PROBER).max(20);
        Self {
            relays: all(Role::Relay, relays).into_iter().map(Into::into).collect(),
            probers: all(Role::Prober, probers).into_iter().map(Into::into).collect(),
            buyers: all(Role::Buyer, relays * USERS_TO_A_RELAY / USERS_TO_A_BUYER),
            keys,
            can_sign,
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

    /// The id of one of the genesis's channels. One that will not be claimed needs no key.
    pub fn channel(&self, number: u32, may_be_claimed: bool) -> ChannelId {
        if self.can_sign && may_be_claimed {
            self.channel_key(ChannelKey::Preloaded(number)).id()
        } else {
            ChannelId(Digest::of("channel", &number).0)
        }
    }

    pub(super) fn sign(&self, network: NetworkId, draft: Draft) -> Transaction {
        assert!(self.can_sign, "the channels have no keys");
        let key = || draft.sender.0.key(&self.keys, draft.sender.1);
        match draft.transaction {
            Transaction::Claims(claims) => {
                let Claims { receipts, close } = claims.unverified().clone();
                let sign = |(receipt, payer): (Receipt, _)| {
                    *Receipt::sign(network, &self.channel_key(payer), receipt.total)
                };
                let receipts = receipts.into_iter().zip(draft.payers).map(sign).collect();
                Transaction::Claims(Signed::new(network, &key(), Claims { receipts, close }))
            }
            Transaction::Pay(pay) => {
                Transaction::Pay(Signed::new(network, &key(), pay.unverified().clone()))
            }
            Transaction::Account(order) => {
                let mut order = order.unverified().clone();
                if let Action::Withdraw(withdrawal) = &mut order.action {
                    for note in &mut withdrawal.notes {
                        let key = SecretKey::from_seed(Digest::of("note", &note.blinded).0);
                        note.blinded = BlindedNote::new(&key, withdrawal.era).blind(network);
                    }
                }
                Transaction::Account(Signed::new(network, &key(), order))
            }
            Transaction::Reports(reports) => {
                Transaction::Reports(Signed::new(network, &key(), reports.unverified().clone()))
            }
            read => read,
        }
    }

    fn channel_key(&self, key: ChannelKey) -> SecretKey {
        match key {
            ChannelKey::Preloaded(number) => self.keys.of("channel", number as usize),
            ChannelKey::Bought { buyer, nonce, valid_through } => {
                let purse = Role::Buyer.key(&self.keys, buyer as usize);
                Pay::key_for(&purse, Epoch(valid_through.into()), nonce.into())
            }
        }
    }
}

impl Role {
    fn key(self, keys: &Keys, index: usize) -> SecretKey {
        let kind = match self {
            Self::Relay => "relay",
            Self::Prober => "prober",
            Self::Buyer => "buyer",
        };
        keys.of(kind, index)
    }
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
