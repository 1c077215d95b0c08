//! How identities on one link play a census.
//!
//! The ring's probers report any rate for them, so a byte is worth most at the identity where they hold the
//! most places. That one sends just enough to show its whole score, and the next luckiest takes what is left
//! of the link. None sends anything to a friend, and all stall their users until the window has closed.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tollgate_protocol::census::{ENOUGH_PLACES, Offset, PLACES, StakeArc};
use tollgate_protocol::{Draw, ProberId, Rate, RelayId, Version};
use tollgate_relay::CensusPlan;
use tollgate_scoring::census_figure;

use crate::live::Setup;

/// What TCP carries of a shaped link.
const PAYLOAD_SHARE: f64 = 0.955;

/// What one identity knows. Each works out the same division of the link from the draw.
pub(super) struct CensusPlayer {
    own: RelayId,
    /// The identities on its link.
    sharers: Vec<RelayId>,
    friends: BTreeSet<ProberId>,
    link: Rate,
}

impl CensusPlayer {
    pub fn new(setup: &Setup, relay: usize, own: RelayId) -> Self {
        let all = &setup.all;
        let mut sharers = Vec::new();
        for (id, other) in setup.relays_by_id() {
            if all.relays[other].link == all.relays[relay].link {
                sharers.push(id);
            }
        }
        let link = Rate((PAYLOAD_SHARE * 1e6 * all.relays[relay].up_mbps) as u64);
        Self { own, sharers, friends: super::recruit::ring_probers(setup), link }
    }

    pub fn play(&self, draw: &Draw, plan: &mut CensusPlan) {
        let roster = draw.roster();
        let arcs = StakeArc::draw(&roster.probers, draw.randomness());
        let mut identities = Vec::new();
        for &id in &self.sharers {
            let Some(place) = roster.relay_place(id) else { continue };
            let offset = Offset::of(draw.randomness(), id);
            let friendly = roster
                .probers
                .iter()
                .zip(&arcs)
                .filter(|(prober, _)| self.friends.contains(&prober.id));
            let friendly: usize = friendly.map(|(_, arc)| arc.places(offset).len()).sum();
            let relay = roster.relays[place];
            identities.push((relay.newcomer, Reverse(friendly), id, relay.expected));
        }
        identities.sort_unstable();
        let mut left = self.link;
        for (_, Reverse(friendly), id, score) in identities {
            let sent = needed(score, friendly).min(left);
            left -= sent;
            if id == self.own {
                // A relay sends 15/16 of its plan.
                plan.link = Rate(sent.0 / 15 * 16);
            }
        }
        plan.places.retain(|prober, _| !self.friends.contains(prober));
    }
}

/// What an identity has to send to show this score, if friends hold so many of its places.
fn needed(score: Rate, friendly: usize) -> Rate {
    const PLACE_BPS: u32 = 1_000_000;
    let friendly = friendly.min(ENOUGH_PLACES - 1);
    let mut places = [PLACE_BPS; PLACES];
    places[..friendly].fill(u32::MAX);
    score.part(
        Rate(u64::from(PLACE_BPS) * (PLACES - friendly) as u64),
        census_figure(Version::NEWEST, &places),
    )
}
