//! What the scenario tells one attacker to go for.

use tollgate_protocol::{RelayId, SecretKey};

use crate::population::{Member, Population};
use crate::scenario::{Aim, Attack, Scenario, Target};

/// Whom an attacker aims at, and what it may spend. Where it names nobody, any will do.
#[derive(Clone, Debug, Default)]
pub struct AttackTarget {
    pub(super) relays: Vec<RelayId>,
    pub(super) validators: Vec<usize>,
    /// What it may sign for in an epoch, of bytes that are never sent.
    pub(super) budget_bytes: f64,
    /// The keys of the relays that will sign whatever it asks.
    pub(super) friends: Vec<SecretKey>,
    /// What it bonds as a prober, in least stakes.
    pub(super) stakes: f64,
}

impl AttackTarget {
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
        let mut attack_target = Self::default();
        match (&scenario.adversaries[place].kind, member) {
            (Attack::DustChannels { aim: Some(Aim::At(target)), .. }, _) => {
                members = all.aim(*target)
            }
            (Attack::DustChannels { aim: Some(Aim::OneShard), .. }, _) => {
                members = all.aim(Target::RandomValidator);
            }
            (Attack::FavorProbes { self_deal_share: Some(share), .. }, Member::Relay(relay)) => {
                attack_target.budget_bytes = share * bytes(all.relays[relay].mbps());
            }
            (Attack::IdleProber, Member::Prober(prober)) => {
                attack_target.stakes = all.probers[prober].stake;
                if all.probers[prober].traits.ring {
                    let friends = all.pool(Target::RingRelays).into_iter();
                    attack_target.friends = friends.map(|relay| key(relay.index())).collect();
                }
            }
            _ => {}
        }
        for member in members {
            match member {
                Member::Relay(index) => attack_target.relays.push(key(index).id()),
                Member::Validator(index) => attack_target.validators.push(index),
                Member::Prober(_) | Member::User(_) => {}
            }
        }
        attack_target
    }
}
