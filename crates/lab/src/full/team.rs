//! A modelled team: the real draw of partners, each of whom has room, with the link model for their counts.

use tollgate_prober::{PlannedProbe, team_link};
use tollgate_protocol::{Draw, ProberId, Rate, RosterRelay, TeamInvite};

use super::world::World;
use crate::population::Member;

/// Those who make one probe.
pub struct ModelTeam {
    /// A narrowed probe is widened again, as far as the partners make up for the lead's lack of room.
    pub probe: PlannedProbe,
    /// With their weights.
    pub partners: Vec<(ProberId, Rate)>,
    /// The lead's weight.
    pub own: Rate,
}

impl ModelTeam {
    /// The team that a lead would gather. Partners that are down are passed over.
    pub fn gather(world: &World, draw: &Draw, lead: ProberId, mut probe: PlannedProbe) -> Self {
        let roster = draw.roster();
        let link = roster.prober_place(lead).map_or(Rate::ZERO, |place| roster.probers[place].link);
        let own = probe.narrowed_to().unwrap_or(link);
        let places = probe.relays.iter().filter_map(|relay| draw.relay_place(relay.id));
        let listed: Vec<RosterRelay> = places.map(|place| roster.relays[place]).collect();
        let wanted = team_link(&listed);
        let mut whole = own;
        let mut partners = Vec::new();
        let drawn = if whole < wanted { draw.partners(lead, listed[0].tag) } else { Vec::new() };
        for partner in drawn {
            let Some(&(index, _)) = world.setup.probers.get(&partner.id) else { continue };
            let is_up = !world.member_faults.is_down(Member::Prober(index), world.now());
            if is_up && whole < wanted && partners.len() < TeamInvite::MAX_PARTNERS {
                partners.push((partner.id, partner.link.min(link)));
                whole += partner.link.min(link);
            }
        }
        if probe.is_narrowed {
            probe.widen(&listed, whole);
        }
        Self { probe, partners, own }
    }

    /// All the members' weights.
    pub fn whole(&self) -> Rate {
        self.own + self.partners.iter().map(|&(_, weight)| weight).sum()
    }

    /// What it reads at a relay that can send `found_bps`, if the lead takes in `own_bps`, and whether that is a floor.
    pub fn read(&self, world: &World, relay: usize, found_bps: f64, own_bps: f64) -> (f64, bool) {
        let epoch = world.now() as u64;
        let mut room = own_bps;
        let mut counted = 0.0;
        for &(partner, weight) in &self.partners {
            let &(partner, ref bias) = &world.setup.probers[&partner];
            match bias.partner_lie(epoch, relay) {
                Some(lie) if lie.counts => counted += weight.0 as f64,
                // A partner that takes its share has had to admit it.
                Some(lie) if lie.fetches == 0 => {}
                _ => room += (weight.0 as f64).min(world.setup.all.probers[partner].mbps * 1e6),
            }
        }
        let got = found_bps.min(room);
        let false_part = (9.0 / 8.0 * counted / self.whole().0.max(1) as f64).min(0.99);
        ((got / (1.0 - false_part)).min(got + counted), found_bps > room)
    }

    /// Whether a partner is in the ring, and so tells its friends of the moment.
    pub fn tips_off(&self, world: &World) -> bool {
        let mut places = self.partners.iter().map(|(partner, _)| world.setup.probers[partner].0);
        places.any(|place| world.setup.all.probers[place].traits.ring)
    }
}
