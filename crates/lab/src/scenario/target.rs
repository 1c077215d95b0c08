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

impl Party {
    /// The name for everyone else.
    pub const REST: &str = "rest";
}
