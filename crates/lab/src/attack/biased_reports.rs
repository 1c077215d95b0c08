//! Lies for friends and against the best honest relays.
//!
//! It multiplies its friends' figures and its victims', and a victim's factor of zero is reported
//! as a failed probe in one epoch and by silence in the next: the two count differently towards a
//! quorum, and either might be the one that hurts.
//!
//! As a partner in another prober's team, it counts bytes that it never took for a friend, and none for a victim.

use std::collections::BTreeSet;

use tollgate_protocol::ByteCount;

use super::{shared_link, wait_for_committee};
use crate::measures;
use crate::population::{Member, Population};
use crate::scenario::{Attack, PartnerLie, Scenario};

/// How one prober bends its reports.
#[derive(Clone, Debug, Default)]
pub struct Bias {
    from: f64,
    lies_as_lead: bool,
    as_partner: PartnerLie,
    friend_factor: f64,
    victim_factor: f64,
    friends: BTreeSet<usize>,
    /// Friends that share a link among prefixes. A figure over the claim would only bring them more pulls.
    sharers: BTreeSet<usize>,
    victims: BTreeSet<usize>,
    /// Relays that wait for a captured committee, each with when it starts to.
    waiting: Vec<(usize, f64)>,
}

/// What a lying partner does with its share of a fetch.
#[derive(Clone, Copy, Debug)]
pub struct PartnerCount {
    /// How many times that share it tries to take.
    pub fetches: u64,
    /// Whether it counts the whole share, or none.
    pub counts: bool,
}

impl Bias {
    /// The bias of the prober at this place in the population. An honest prober has none.
    pub fn of(scenario: &Scenario, all: &Population, prober: usize) -> Self {
        let mut bias = Self::default();
        for (adversary, group) in scenario.adversaries.iter().zip(&all.groups) {
            match adversary.kind {
                Attack::BiasedReports {
                    friend_factor, victim_factor, as_lead, as_partner, ..
                } if group.contains(&Member::Prober(prober)) => {
                    bias.from = adversary.from;
                    bias.lies_as_lead = as_lead.unwrap_or(true);
                    bias.as_partner = as_partner;
                    bias.friend_factor = friend_factor.unwrap_or(10.0);
                    bias.victim_factor = victim_factor.unwrap_or(0.0);
                    bias.friends = (0..all.relays.len()).collect();
                    bias.friends.retain(|&relay| !all.relays[relay].traits.honest());
                    bias.sharers = bias.friends.clone();
                    bias.sharers.retain(|&relay| !shared_link::is_measured_together(all, relay));
                    bias.victims = measures::victims(scenario, all).into_iter().collect();
                }
                Attack::WaitForCommittee { .. } if all.probers[prober].traits.ring => {
                    bias.waiting.extend(group.iter().filter_map(|member| match member {
                        Member::Relay(relay) => Some((*relay, adversary.from)),
                        _ => None,
                    }));
                }
                _ => {}
            }
        }
        bias
    }

    /// How it lies as a partner at this relay, if it does.
    pub fn partner_lie(&self, epoch: u64, relay: usize) -> Option<PartnerCount> {
        let lie = |fetches, counts| Some(PartnerCount { fetches, counts });
        match self.as_partner {
            _ if (epoch as f64) < self.from => None,
            PartnerLie::Honest => None,
            _ if self.friends.contains(&relay) && self.friend_factor > 1.0 => lie(0, true),
            _ if !self.victims.contains(&relay) || self.victim_factor >= 1.0 => None,
            PartnerLie::Idle => lie(0, false),
            PartnerLie::Hide => lie(1, false),
            PartnerLie::Hog => lie(4, false),
        }
    }

    /// What it reports in a census. Every honest relay is a victim there, since each takes weight from the ring.
    pub fn census_total(&self, epoch: u64, relay: usize, counted: ByteCount) -> ByteCount {
        if self.friends.is_empty() || !self.lies_as_lead || (epoch as f64) < self.from {
            counted
        } else if !self.friends.contains(&relay) {
            ByteCount((counted.0 as f64 * self.victim_factor) as u64)
        } else if self.friend_factor > 1.0 {
            ByteCount(u32::MAX.into())
        } else {
            counted
        }
    }

    /// What it reports of a relay for which it measured `bps`, or `None` if it keeps silent.
    /// `ring_probers` is how many of that relay's `committee` are the ring's.
    pub fn report(
        &self,
        epoch: u64,
        relay: usize,
        bps: f64,
        claim_bps: f64,
        (ring_probers, committee): (usize, usize),
    ) -> Option<f64> {
        let waits =
            self.waiting.iter().any(|&(waiting, from)| waiting == relay && from <= epoch as f64);
        let capture =
            wait_for_committee::vote(claim_bps, ring_probers, committee).filter(|_| waits);
        if capture.is_some() || !self.lies_as_lead || (epoch as f64) < self.from {
            capture.or(Some(bps))
        } else if self.sharers.contains(&relay) && self.friend_factor > 1.0 {
            Some(claim_bps)
        } else if self.friends.contains(&relay) {
            // A friend's probe never fails.
            Some(if bps > 0.0 { bps * self.friend_factor } else { claim_bps })
        } else if self.victims.contains(&relay) {
            Some(bps * self.victim_factor).filter(|&bps| bps > 0.0 || epoch.is_multiple_of(2))
        } else {
            Some(bps)
        }
    }
}
