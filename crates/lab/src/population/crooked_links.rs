//! The attacks that are made with a link and not with code.

use tollgate_protocol::Params;

use super::{Member, Relay};
use crate::scenario::{Addresses, Attack, Form, Nat, Scenario};

/// A faster replay would be over too soon for a prober to time it.
const REPLAY_FACTOR: f64 = 4.0;
/// Probes are sized by the claim, and one that is too long comes in many lumps with gaps between.
const CLAIM_FACTOR: f64 = 3.0;
/// Identities in many prefixes claim at most this many links in all. In the lab's short epochs, more would
/// fill the link with probes, and each low reading brings further ones.
const CLAIMED_LINKS: f64 = 7.0;

/// Rebuilds the links of a group's relays, for the attacks that are made with a link and not with code.
pub fn equip(scenario: &Scenario, attack: &Attack, group: &[Member], relays: &mut [Relay]) {
    let places = group.iter().filter(|member| matches!(member, Member::Relay(_)));
    let places: Vec<_> = places.map(|member| member.index()).collect();
    match *attack {
        Attack::SharedLink { identities_per_link, link_mbps, addresses } => {
            for sharers in places.chunks(identities_per_link.unwrap_or(places.len()).max(1)) {
                share(relays, sharers, link_mbps, addresses);
                if addresses == Addresses::Apart && scenario.form == Form::Live {
                    for &sharer in sharers {
                        relays[sharer].claim_mbps *=
                            (CLAIMED_LINKS / sharers.len() as f64).min(1.0);
                    }
                }
            }
        }
        Attack::BurstLink { burst_s, peak_factor } => {
            for place in places {
                add_bucket(&mut relays[place], scenario, burst_s, peak_factor);
            }
        }
        Attack::LinkOnCall { burst_s, peak_factor } => {
            for place in places {
                let relay = &mut relays[place];
                let fast_mbps = relay.up_mbps * peak_factor.unwrap_or(CLAIM_FACTOR).max(1.0);
                relay.claim_mbps = fast_mbps.min(scenario.form.claims_mbps().1);
                relay.on_call_mbps = Some(fast_mbps);
                relay.on_call_burst_s = burst_s.unwrap_or(0.0);
                relay.down_mbps = relay.down_mbps.max(fast_mbps);
            }
        }
        Attack::HoldBack => {
            for place in places {
                add_forwarder(&mut relays[place], scenario);
            }
        }
        _ => {}
    }
}

/// `shared_link`: puts these relays behind the link of the first.
fn share(relays: &mut [Relay], sharers: &[usize], link_mbps: Option<f64>, addresses: Addresses) {
    let mut owner = Relay { addresses, ..relays[sharers[0]].clone() };
    if let Some(link_mbps) = link_mbps {
        owner.down_mbps *= link_mbps / owner.up_mbps;
        owner.up_mbps = link_mbps;
    }
    owner.claim_mbps = owner.up_mbps;
    if addresses != Addresses::Same {
        owner.nat = Nat::Open;
    }
    for (place_on_link, &index) in sharers.iter().enumerate() {
        let Relay { mut traits, pull, .. } = relays[index];
        traits.region = owner.traits.region;
        relays[index] = Relay { traits, pull, place_on_link, ..owner.clone() };
    }
}

/// `burst_link`: hides a slow link behind a token bucket. The relay itself is unmodified.
///
/// A pull of `T` seconds that finds the bucket full gets `link x (T + burst_s)` in all. Pulls are
/// sized by the claim, so the best claim is that mean rate: a higher one outlasts the bucket and
/// leaves it emptier for the next prober.
fn add_bucket(
    relay: &mut Relay,
    scenario: &Scenario,
    burst_s: Option<f64>,
    peak_factor: Option<f64>,
) {
    let pull_s = Params::for_epoch_ms((scenario.size.epoch_s * 1e3) as u64).pull_ms as f64 / 1e3;
    let peak_mbps = relay.up_mbps * peak_factor.unwrap_or(8.0).max(1.01);
    relay.burst_s = burst_s.unwrap_or(10.0);
    relay.peak_mbps = Some(peak_mbps);
    relay.down_mbps = relay.down_mbps.max(peak_mbps);
    let best_mbps = relay.up_mbps * (1.0 + relay.burst_s / pull_s);
    relay.claim_mbps = best_mbps.min(peak_mbps).min(scenario.form.claims_mbps().1);
}

/// `hold_back`: gives a relay its forwarder and its claim.
fn add_forwarder(relay: &mut Relay, scenario: &Scenario) {
    relay.replay_mbps = Some(REPLAY_FACTOR * relay.up_mbps);
    relay.claim_mbps = (CLAIM_FACTOR * relay.up_mbps).min(scenario.form.claims_mbps().1);
    relay.nat = Nat::Open;
}
