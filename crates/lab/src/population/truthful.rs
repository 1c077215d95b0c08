//! The truthful control: the same world, in which each cheat's link really is what the cheat offered
//! its users, and it says so.

use super::Population;
use crate::attack::{RelayView, Strategy};
use crate::scenario::{Addresses, Scenario};

impl Population {
    /// Turns the participants of a scenario with cheats into those of its truthful control.
    pub(super) fn make_truthful(&mut self, cheating: &Scenario) {
        let mut identities = vec![0.0; self.relays.len()];
        for relay in &self.relays {
            identities[relay.link] += 1.0;
        }
        for index in 0..self.relays.len() {
            if self.relays[index].traits.honest() {
                continue;
            }
            let offered = self.mean_offer(cheating, index);
            let relay = &mut self.relays[index];
            relay.up_mbps *= offered.max(0.01) / identities[relay.link];
            relay.down_mbps /= identities[relay.link];
            relay.claim_mbps = relay.mbps().max(0.1);
            relay.link = index;
            relay.addresses = Addresses::Same;
            relay.place_on_link = 0;
            relay.replay_mbps = None;
            relay.on_call_mbps = None;
            if relay.peak_mbps.take().is_some() {
                relay.burst_s = 0.0;
            }
        }
        for member in self.members() {
            self.traits_mut(member).adversary = None;
        }
        self.groups.clear();
    }

    /// The share of its link that a relay offers users over the run, if probes find what it shows them.
    fn mean_offer(&self, cheating: &Scenario, index: usize) -> f64 {
        let relay = &self.relays[index];
        let mut score_mbps = None;
        let mut total = 0.0;
        for epoch in 0..cheating.epochs {
            let view = RelayView {
                form: cheating.form,
                epoch: epoch as f64 + 0.5,
                link_mbps: relay.up_mbps,
                claim_mbps: relay.claim_mbps,
                score_mbps,
            };
            let strategy = Strategy::of(relay.traits.adversary_in(cheating), view);
            score_mbps = Some(relay.up_mbps.min(strategy.claim_mbps) * strategy.probe_pace);
            total += strategy.offered();
        }
        total / cheating.epochs as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::Form;
    use crate::scenario::tests::shipped;

    #[test]
    fn cheats_get_the_links_that_they_offered_and_everyone_else_is_unchanged() {
        let scenario = shipped("market", Form::Live).unwrap();
        let cheating = Population::of(&scenario);
        let truthful = Population::of(&scenario.truthful_control());
        for (index, (before, after)) in cheating.relays.iter().zip(&truthful.relays).enumerate() {
            let expected_mbps = match before.traits.adversary {
                None => {
                    assert_eq!(format!("{before:?}"), format!("{after:?}"));
                    continue;
                }
                Some(0) => 0.3 * before.up_mbps,
                Some(_) => 50.0 / 5.0,
            };
            assert!((after.up_mbps - expected_mbps).abs() < 1e-9);
            assert_eq!((after.claim_mbps, after.link), (after.up_mbps, index));
        }
    }
}
