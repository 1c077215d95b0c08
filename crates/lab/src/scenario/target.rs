//! Whom an event hits, or an adversary is drawn from.

use serde::Deserialize;

/// A population, or a rule that picks from one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// Every user.
    Users,
    /// Every relay.
    Relays,
    /// The relays that arrive after the start.
    NewRelays,
    /// Every prober.
    Probers,
    /// All that the ring owns.
    Ring,
    /// The ring's relays.
    RingRelays,
    /// The ring's probers.
    RingProbers,
    /// The ring's users.
    RingUsers,
    /// The ring's validators.
    #[serde(rename = "settlement:ring")]
    RingValidators,
    /// The relays that carry the most.
    #[serde(rename = "relays:busiest")]
    BusiestRelays,
    /// Every validator.
    #[serde(rename = "settlement:all", alias = "settlement")]
    AllValidators,
    /// Any validator.
    #[serde(rename = "settlement:random")]
    RandomValidator,
    /// The leader at that moment.
    #[serde(rename = "settlement:busiest")]
    Leader,
    /// The validator that would lead first after the coming epoch's end, as near as can be told.
    #[serde(rename = "settlement:next")]
    NextLeader,
}

/// What a member is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Role {
    Validator,
    Relay,
    Prober,
    User,
}

/// Part of one side of a partition.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(untagged)]
pub enum Party {
    /// Whoever the target names.
    Target(Target),
    /// Everyone in a region, or with [`Party::REST`], everyone on no other side.
    Region(String),
}

impl Target {
    /// What all its members are, unless it has all sorts.
    pub fn role(self) -> Option<Role> {
        use Target::*;
        match self {
            Users | RingUsers => Some(Role::User),
            Relays | NewRelays | RingRelays | BusiestRelays => Some(Role::Relay),
            Probers | RingProbers => Some(Role::Prober),
            AllValidators | RandomValidator | Leader | NextLeader | RingValidators => {
                Some(Role::Validator)
            }
            Ring => None,
        }
    }

    /// Whether it picks a validator by its turn to lead, which is known only when the time comes.
    pub fn is_leader(self) -> bool {
        matches!(self, Self::Leader | Self::NextLeader)
    }

    /// Whether it picks only what the ring owns.
    pub fn is_ring(self) -> bool {
        use Target::*;
        matches!(self, Ring | RingRelays | RingProbers | RingUsers | RingValidators)
    }
}

impl Party {
    /// The name for everyone else.
    pub const REST: &str = "rest";
}
