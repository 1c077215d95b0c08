//! What the scenario tells one rogue to go for.

use tollgate_protocol::{RelayId, SecretKey};

use crate::population::{Member, Population};
use crate::scenario::{Aim, Attack, Scenario, Target};

/// Whom a rogue aims at, and what it may spend. Where it names nobody, any will do.
#[derive(Clone, Debug, Default)]
pub struct Quarry {
    pub(super) relays: Vec<RelayId>,
    pub(super) validators: Vec<usize>,
    /// What it may sign for in an epoch, of bytes that are never sent.
    pub(super) budget_bytes: f64,
    /// The keys of the relays that will sign whatever it asks.
    pub(super) friends: Vec<SecretKey>,
    /// What it bonds as a prober, in least stakes.
    pub(super) stakes: f64,
}

impl Quarry {
    /// For a member of the adversary in this place, given the key of the relay in each place.
    pub fn of(
        scenario: &Scenario,
        all: &Population,
        member: Member,
        place: usize,
        key: impl Fn(usize) -> SecretKey,
    ) -> Self {
        let bytes = |mbps: f64| mbps * 1e6 / 8.0 * scenario.size.epoch_s;
        let mut members = Vec::new();
        let mut quarry = Self::default();
        match (&scenario.adversaries[place].kind, member) {
            (Attack::DustChannels { aim: Some(Aim::At(target)), .. }, _) => {
                members = all.aim(*target)
            }
            (Attack::DustChannels { aim: Some(Aim::OneShard), .. }, _) => {
                members = all.aim(Target::RandomValidator);
            }
            (Attack::FavorProbes { self_deal_share: Some(share), .. }, Member::Relay(relay)) => {
                quarry.budget_bytes = share * bytes(all.relays[relay].mbps());
            }
            (Attack::IdleProber, Member::Prober(prober)) => {
                quarry.stakes = all.probers[prober].stake;
                if all.probers[prober].traits.ring {
                    let friends = all.pool(Target::RingRelays).into_iter();
                    quarry.friends = friends.map(|relay| key(relay.index())).collect();
                }
            }
            _ => {}
        }
        for member in members {
            match member {
                Member::Relay(index) => quarry.relays.push(key(index).id()),
                Member::Validator(index) => quarry.validators.push(index),
                Member::Prober(_) | Member::User(_) => {}
            }
        }
        quarry
    }
}
