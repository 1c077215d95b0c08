//! What attackers tell the lab, and the measures that follow from it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tollgate_protocol::RelayId;

use super::classifier::{self, FlowSample};
use crate::measures::{Histories, ratio};
use crate::population::Population;
use crate::report::Report;
use crate::scenario::{Attack, Lie, Scenario, Signal};

/// Something that an attacker did or saw. Relays go by their places in the population, and `kind`
/// is the adversary's name.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum AttackEvent {
    /// A trick that must never work was tried.
    Tried { kind: String, trick: String, worked: bool },
    /// So many receipts were thrown at the validators.
    Flooded { kind: String, receipts: usize },
    /// A validator lied.
    Lied { kind: String, lie: Lie },
    /// For one epoch, a prober made so many reports without probing, and was paid so much.
    Idled { reports: usize, earned: u64 },
    /// A validator has chosen a relay to ignore.
    Ignored(RelayId),
    /// A cheating user got so many bytes on one channel, and paid for so many, fees included.
    Took { taken: u64, paid: u64 },
    /// The ring signed for so many bytes that were never sent, and paid these fees to do it.
    Dealt { relay: usize, signed: u64, fees: u64 },
    /// Of a committee's `places`, the ring ground a tag that should have `hoped` many, and `got` many.
    Ground { places: usize, hoped: usize, got: usize },
    /// Over `span` of this epoch, a relay offered honest users this share of its link.
    Offered { relay: usize, epoch: usize, span: f64, share: f64 },
    /// What a relay could see of its traffic.
    Saw(Vec<FlowSample>),
}

/// Lowers what each cheating relay offered from its link to what its attack events show. Call it before the
/// relays' measures are taken.
pub fn apply_offers<'a>(
    attack_events: impl IntoIterator<Item = &'a AttackEvent>,
    seen: &mut Histories,
) {
    let mut offers = BTreeMap::<_, (f64, f64)>::new();
    for attack_event in attack_events {
        if let &AttackEvent::Offered { relay, epoch, span, share } = attack_event {
            let (offered, time) = offers.entry((relay, epoch)).or_default();
            *offered += share * span;
            *time += span;
        }
    }
    for ((relay, epoch), (offered, time)) in offers {
        if let Some(seen) = seen[relay].epochs.get_mut(epoch) {
            seen.offered_bps = seen.link_bps * ratio(offered, time).unwrap_or(1.0);
        }
    }
}

/// Marks the relays that a lying validator picked on. Call it before the relays' measures are taken.
pub fn mark_ignored<'a>(
    attack_events: impl IntoIterator<Item = &'a AttackEvent>,
    place_of: impl Fn(RelayId) -> Option<usize>,
    seen: &mut Histories,
) {
    for attack_event in attack_events {
        if let AttackEvent::Ignored(relay) = attack_event
            && let Some(place) = place_of(*relay)
        {
            seen[place].is_ignored = true;
        }
    }
}

/// Adds the measures that only attackers know, and a violation for each trick that worked. An
/// adversary that left no trace is not run.
pub fn judge<'a>(
    scenario: &Scenario,
    all: &Population,
    seen: &Histories,
    fee_ppm: u64,
    attack_events: impl IntoIterator<Item = &'a AttackEvent>,
    report: &mut Report,
) {
    let Sums { counts, wins, unpaid, taken, dealt, flow_samples } = Sums::of(attack_events);
    report.violations.extend(wins);
    for (&(kind, name), &count) in &counts {
        report.by_adversary.entry(kind.into()).or_default().set(name, Some(count));
    }
    for (adversary, group) in scenario.adversaries.iter().zip(&all.groups) {
        let name = &adversary.name;
        let counted = counts.keys().any(|(kind, _)| kind == name);
        let acted = match &adversary.kind {
            Attack::SelfDeal { .. } | Attack::FavorProbes { self_deal_share: Some(_), .. } => {
                !dealt.is_empty()
            }
            Attack::TakeAndRun => taken > 0.0,
            Attack::LyingSettlementNode { .. } => counted,
            kind => !kind.is_scripted() || counted,
        };
        if group.is_empty() {
            report.not_run.push(format!("{name}: its target has nobody left to do it"));
        } else if !acted {
            report.not_run.push(format!("{name}: it never got to try"));
        }
    }
    if taken > 0.0 {
        let honest: f64 = seen.iter().map(|relay| relay.delivered_bytes as f64).sum();
        report.measures.set("unpaid_to_cheating_users_share", ratio(unpaid, honest + taken));
        let measures = report.by_adversary.entry("take_and_run".into()).or_default();
        measures.set("discount", ratio(unpaid, taken));
    }
    report.measures.set("ring_net_gain", ring_net_gain(all, seen, fee_ppm as f64 / 1e6, &dealt));
    detection(all, &flow_samples, report);
}

/// A run's attack events, added up.
#[derive(Default)]
struct Sums<'a> {
    /// By the adversary's name, and the measure's.
    counts: BTreeMap<(&'a str, &'static str), f64>,
    wins: BTreeSet<String>,
    /// Bytes that cheating users got, and those of them that they did not pay for.
    taken: f64,
    unpaid: f64,
    /// For each relay, the bytes that the ring signed for and never sent, and what that cost it.
    dealt: BTreeMap<usize, (f64, f64)>,
    flow_samples: Vec<FlowSample>,
}

impl<'a> Sums<'a> {
    fn of(attack_events: impl IntoIterator<Item = &'a AttackEvent>) -> Self {
        let mut sums = Self::default();
        for attack_event in attack_events {
            sums.add(attack_event);
        }
        sums
    }

    fn add(&mut self, attack_event: &'a AttackEvent) {
        let mut count = |kind, name, more| *self.counts.entry((kind, name)).or_default() += more;
        match attack_event {
            AttackEvent::Tried { kind, trick, worked } => {
                count(kind, "tricks_tried", 1.0);
                count(kind, "tricks_worked", f64::from(*worked));
                self.wins.extend(worked.then(|| format!("{kind} got away with {trick}")));
            }
            AttackEvent::Flooded { kind, receipts } => {
                count(kind, "receipts_sent", *receipts as f64)
            }
            AttackEvent::Lied { kind, lie } => count(kind, measure_of(*lie), 1.0),
            // A round that lost money is one that a thief would not have played.
            AttackEvent::Took { taken, paid } => {
                self.unpaid += taken.saturating_sub(*paid) as f64;
                self.taken += *taken as f64;
            }
            AttackEvent::Dealt { relay, signed, fees } => {
                let (bytes, spent) = self.dealt.entry(*relay).or_default();
                *bytes += *signed as f64;
                *spent += (signed + fees) as f64;
            }
            &AttackEvent::Ground { places, hoped, got } => {
                count("steer_draw", "places", places as f64);
                count("steer_draw", "places_hoped", hoped as f64);
                count("steer_draw", "places_got", got as f64);
            }
            &AttackEvent::Idled { reports, earned } => {
                count("idle_prober", "reports_sent", reports as f64);
                count("idle_prober", "earned_and_staked", earned as f64);
            }
            AttackEvent::Offered { .. } | AttackEvent::Ignored(_) => {}
            AttackEvent::Saw(more) => self.flow_samples.extend_from_slice(more),
        }
    }
}

fn measure_of(lie: Lie) -> &'static str {
    match lie {
        Lie::AckThenDrop => "false_acknowledgements",
        Lie::IgnoreVictims => "requests_ignored",
        Lie::StallBelowTimeout => "blocks_stalled",
        Lie::Equivocate => "double_votes",
        Lie::ServeFalsePayouts => "false_payouts",
        Lie::ForgeBatches => "forged_batches",
        Lie::VouchFalsely => "false_vouches",
    }
}

/// What the ring's relays were paid for that no user had signed, less what the ring spent on it. It
/// counts every probe that no report named as the ring's gain, and gives the ring its probers' share of
/// the fees that it paid.
fn ring_net_gain(
    all: &Population,
    seen: &Histories,
    fee: f64,
    dealt: &BTreeMap<usize, (f64, f64)>,
) -> Option<f64> {
    let stake = |ring: bool| -> f64 {
        all.probers
            .iter()
            .filter(|prober| prober.traits.ring == ring)
            .map(|prober| prober.stake)
            .sum()
    };
    let rebate = ratio(stake(true), stake(true) + stake(false)).unwrap_or(0.0);
    let in_ring = |index: &usize| all.relays[*index].traits.ring || dealt.contains_key(index);
    let gain = |index: usize| {
        let history = &seen[index];
        let (bytes, spent) = dealt.get(&index).copied().unwrap_or_default();
        let earned: u64 = history.epochs.iter().map(|epoch| epoch.earned_bytes).sum();
        let paid: u64 = history.epochs.iter().map(|epoch| epoch.paid_bytes).sum();
        let farmed = bytes + history.unnamed_probe_bytes as f64;
        let share = ratio(farmed, earned as f64).unwrap_or(0.0).min(1.0);
        share * history.credited as f64 + rebate * (share * paid as f64 * fee + spent - bytes)
            - spent
    };
    (0..seen.len()).filter(in_ring).map(gain).reduce(|a, b| a + b)
}

/// Addresses are remembered by the ring's relays, or by every tenth if there is no ring.
fn detection(all: &Population, flow_samples: &[FlowSample], report: &mut Report) {
    let has_ring = all.relays.iter().any(|relay| relay.traits.ring);
    let pooled = |relay: usize| {
        if has_ring { all.relays[relay].traits.ring } else { relay.is_multiple_of(10) }
    };
    let alone = [
        ("", &[][..]),
        ("_source_address", &[Signal::SourceAddress]),
        ("_payer_history", &[Signal::PayerHistory]),
        ("_destination", &[Signal::Destination]),
        ("_flow_shape", &[Signal::FlowShape]),
        ("_time_in_epoch", &[Signal::TimeInEpoch]),
    ];
    for (suffix, signals) in alone {
        let auc = classifier::auc(flow_samples, signals, pooled);
        report.measures.set(&format!("probe_detection_auc{suffix}"), auc);
    }
}
