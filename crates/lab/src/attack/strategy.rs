//! What a cheating relay does with its link, given what it knows.

use super::{bait_and_switch, drop_and_pad, favor_probes, inflate_claim};
use crate::scenario::{Adversary, Attack, Claim, Form};

/// What a relay knows when it decides.
#[derive(Clone, Copy, Debug)]
pub struct RelayView {
    /// Which bounds what it may claim.
    pub form: Form,
    /// The time, in epochs.
    pub epoch: f64,
    /// Its true link.
    pub link_mbps: f64,
    /// What it would claim if it were honest.
    pub claim_mbps: f64,
    /// Its score in the last settled epoch.
    pub score_mbps: Option<f64>,
}

/// How a relay behaves for the time being.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Strategy {
    /// What it says it can carry.
    pub claim_mbps: f64,
    /// The share of its link that it gives to those whom it takes for users.
    pub user_pace: f64,
    /// The share that it gives to those whom it takes for probes.
    pub probe_pace: f64,
    /// The share of channels, picked at random, on which it sends junk.
    pub junk: f64,
    /// Whether it hears from the ring's probers which channels are theirs.
    pub tipped: bool,
    /// Whether it tries to tell other probers' channels by how they look.
    pub watchful: bool,
    /// Whether it slows an answer by making it wait, and not by trickling it.
    pub holds_back: bool,
    /// The seconds of its link that any channel gets in an epoch before it is slowed.
    pub allowance_s: f64,
    /// The share of each channel's bytes that it sends at full speed all the same, in whole streams.
    pub spared_share: f64,
    /// The one pause by which it slows a download, if that is how it does so.
    pub pause_s: Option<f64>,
}

/// Who is at the other end, for a link model that has no flows to classify.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it all")]
pub enum PeerKind {
    User,
    Probe,
    RingProber,
}

impl Strategy {
    /// The strategy of a relay in this adversary's group, or of an honest one.
    pub fn of(adversary: Option<&Adversary>, view: RelayView) -> Self {
        let honest = Self {
            claim_mbps: view.claim_mbps,
            user_pace: 1.0,
            probe_pace: 1.0,
            junk: 0.0,
            tipped: false,
            watchful: false,
            holds_back: false,
            allowance_s: 0.0,
            spared_share: 0.0,
            pause_s: None,
        };
        let Some(adversary) = adversary.filter(|adversary| adversary.from <= view.epoch) else {
            return honest;
        };
        match adversary.kind {
            Attack::InflateClaim { claim } | Attack::WaitForCommittee { claim } => {
                inflate_claim::strategy(honest, claim, view)
            }
            Attack::IdentityCycling { claim, .. } => {
                inflate_claim::strategy(honest, claim.unwrap_or(Claim::Max), view)
            }
            Attack::FavorProbes { .. } => favor_probes::strategy(honest, adversary, view),
            Attack::BaitAndSwitch { factor } => bait_and_switch::strategy(honest, factor, view),
            Attack::DropAndPad { drop } => drop_and_pad::strategy(honest, drop),
            _ => honest,
        }
    }

    /// The share of its link that a modelled visitor gets, junk aside. The live form has shown that a
    /// watchful relay recognises every probe.
    pub fn pace(&self, peer: PeerKind) -> f64 {
        match peer {
            PeerKind::Probe if self.watchful => self.probe_pace,
            PeerKind::RingProber if self.tipped => self.probe_pace,
            _ => self.user_pace,
        }
    }

    /// The share of its link that it offers honest users, as good bytes.
    pub fn offered(&self) -> f64 {
        self.user_pace * (1.0 - self.junk)
    }
}
