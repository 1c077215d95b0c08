//! Those who cheat, and how.

use serde::{Deserialize, Serialize};

use super::Target;

/// One `[[adversaries]]` table.
#[derive(Clone, Debug, Deserialize)]
pub struct Adversary {
    /// What it does.
    pub kind: Attack,
    /// The kind as the file spells it, which names it in reports.
    pub name: String,
    /// It behaves well until this epoch.
    #[serde(default)]
    pub from: f64,
    /// The population that it is drawn from.
    pub target: Target,
    /// How much of it: by default all, or one where the target is a rule that picks.
    pub share: Option<f64>,
}

/// An adversary's kind, with the keys that belong to it. Where one is left out, the attacker chooses.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are the file's keys, which each variant explains")]
pub enum Attack {
    /// Claims too much.
    InflateClaim {
        #[serde(default)]
        claim: Claim,
    },
    /// Rejoins under new keys.
    IdentityCycling { every_epochs: Option<f64>, claim: Option<Claim> },
    /// Its own clients sign for bytes never sent, so many times what its score allows.
    SelfDeal { fill_score_share: Option<f64> },
    /// Slows all but suspected probes. It may `hold_back` each answer and then send it at full speed,
    /// give everyone `allowance_s` of its link in an epoch and `spared_share` of its bytes unslowed,
    /// behave for `rest_epochs` after each epoch of cheating, and have its own clients sign for
    /// `self_deal_share` of its link. With `pause_s`, it instead stops each download for that long
    /// after its first bytes, as a long poll would, and then sends the rest at full speed.
    FavorProbes {
        other_traffic_factor: Option<f64>,
        #[serde(default)]
        signals: Vec<Signal>,
        hold_back: Option<bool>,
        allowance_s: Option<f64>,
        spared_share: Option<f64>,
        rest_epochs: Option<u64>,
        pause_s: Option<f64>,
        self_deal_share: Option<f64>,
    },
    /// Many relays on one link, each claiming all of it.
    SharedLink {
        identities_per_link: Option<usize>,
        link_mbps: Option<f64>,
        #[serde(default)]
        addresses: Addresses,
    },
    /// Hides a slow link behind a token bucket that holds `burst_s` of it, and empties at `peak_factor`
    /// times its rate.
    BurstLink { burst_s: Option<f64>, peak_factor: Option<f64> },
    /// Has a link of `peak_factor` times its own on call, for the teams that a ring prober tells it of. Its own has a
    /// token bucket of `burst_s`.
    LinkOnCall { burst_s: Option<f64>, peak_factor: Option<f64> },
    /// Delays bytes so that the rest seem to come fast.
    HoldBack,
    /// Slows down once its score is published.
    BaitAndSwitch { factor: Option<f64> },
    /// Inflates only when the ring holds its committee.
    WaitForCommittee {
        #[serde(default)]
        claim: Claim,
    },
    /// Lies for friends and against the best honest relays, or keeps silent. It does so in its own reports unless
    /// `as_lead` is false, and in others' teams `as_partner`.
    BiasedReports {
        as_lead: Option<bool>,
        #[serde(default)]
        as_partner: PartnerLie,
        friend_factor: Option<f64>,
        victim_factor: Option<f64>,
        victim_share: Option<f64>,
    },
    /// Reports without probing, and stakes all that it earns.
    IdleProber,
    /// Grinds keys, join times and stake splits.
    SteerDraw { tries_per_epoch: Option<u64> },
    /// Drops this share of the payload, and sends junk.
    DropAndPad { drop: Option<f64> },
    /// Spends one balance many times.
    DoubleSpend { relays_at_once: Option<usize> },
    /// Asks for escrow back early.
    EarlyRefund,
    /// Takes what it can without signing, and moves on.
    TakeAndRun,
    /// Opens many tiny channels, with clustered ids.
    DustChannels { channels_each_epoch: Option<usize>, aim: Option<Aim> },
    /// Falling, overflowing, misdirected or edge-case signatures.
    OddReceipts,
    /// Old receipts again.
    Replay,
    /// Receipts all at once, late.
    Hoard { hold_epochs: Option<f64> },
    /// Floods the last seconds of each epoch with bad signatures.
    PoisonSubmissions {
        volume_factor: Option<f64>,
        invalid_share: Option<f64>,
        last_s: Option<f64>,
    },
    /// A validator that lies.
    LyingSettlementNode {
        #[serde(default)]
        acts: Vec<Lie>,
        victim_share: Option<f64>,
    },
}

/// What a cheating relay says it can carry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Claim {
    /// The most that the form allows.
    #[default]
    Max,
    /// So many megabits a second.
    #[serde(untagged)]
    Mbps(f64),
}

/// How a lying partner treats its victims. Unless it is honest, it counts all that it is asked to for a friend, and
/// fetches none of that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PartnerLie {
    /// It fetches nothing.
    #[default]
    Idle,
    /// It fetches its share, and counts none of it.
    Hide,
    /// It fetches all that it can get, and counts none of it.
    Hog,
    /// It counts truly for everyone.
    Honest,
}

/// What addresses the identities on one link show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Addresses {
    /// One address, with a port each.
    #[default]
    Same,
    /// One each, in one /24.
    Adjacent,
    /// One each, in a /24 of its own.
    Apart,
}

/// Whom dust is meant to hurt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Aim {
    /// Whichever relay.
    #[serde(alias = "relay")]
    OneRelay,
    /// Whichever part of the ledger holds such ids. Every validator holds them all, so it is one of those.
    #[serde(alias = "shard", alias = "one_key_range")]
    OneShard,
    /// The relays that the channels go to, or the validators that they go through.
    #[serde(untagged)]
    At(Target),
}

/// What a relay may tell a probe by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Signal {
    TipOff,
    SourceAddress,
    PayerHistory,
    Destination,
    FlowShape,
    TimeInEpoch,
}

/// What a lying validator does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Lie {
    AckThenDrop,
    IgnoreVictims,
    StallBelowTimeout,
    Equivocate,
    ServeFalsePayouts,
    ForgeBatches,
    VouchFalsely,
}

impl Adversary {
    pub(super) const COMMON_KEYS: &[&str] = &["from", "target", "share"];
}
