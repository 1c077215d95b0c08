//! Sets the [`Rogue`]s to work: the attackers that talk to validators are the live form's own.

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_protocol::SeatId;

use super::cast::Cast;
use super::world::World;
use crate::attack::{Mark, Quarry, Rogue, Stash};
use crate::population::Member;
use crate::scenario::Target;

/// Starts them all, once the founding relays have their keys.
pub fn start(world: &Arc<World>, ring_seats: &BTreeSet<SeatId>) {
    let Cast { scenario, all, .. } = &world.cast;
    for (member, place) in world.cast.schemers() {
        let guide = world.clone();
        let weather = world.weather.clone();
        let teller = world.clone();
        let marks = move || {
            let known = |_| Some(guide.relays[guide.pick_relay()?].open_to_users(&guide)?.id);
            let distinct: BTreeSet<_> = (0..32).filter_map(known).collect();
            distinct.into_iter().map(|id| Mark { id, way: None }).collect()
        };
        let adversary = scenario.adversaries[place].clone();
        let rogue = Rogue {
            member,
            accomplices: if adversary.target == Target::Ring { 1 } else { all.groups[place].len() },
            quarry: Quarry::of(scenario, all, member, place, |relay| {
                world.cast.relay_key(relay, 0)
            }),
            adversary,
            key: world.cast.key(member),
            until: world.closing_time(),
            ring_seats: ring_seats.clone(),
            source: None,
            network: world.network.clone(),
            routes: world.routes(member),
            marks: Arc::new(marks),
            clock: Arc::new(move || weather.now()),
            demand_bps: 0.0,
            honest_receipts: scenario.size.users + 9 * scenario.size.relays,
            recorder: world.recorder.clone(),
            tell: Arc::new(move |deed| teller.tally.deeds.lock().push(deed)),
        };
        let stash = match member {
            Member::Relay(index) => world.relays[index].stash.clone(),
            _ => Arc::<Stash>::default(),
        };
        let world = world.clone();
        tokio::spawn(async move {
            // Thousands of rogues are not one program, and do not all strike in the same instant.
            let from = rogue.adversary.from.max(world.cast.all.traits(member).arrives);
            world.until(from + rand::random_range(0.0..0.5)).await;
            rogue.scheme(&stash).await;
        });
    }
}
