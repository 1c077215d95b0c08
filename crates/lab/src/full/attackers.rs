//! Sets the [`Attacker`]s to work: the attackers that talk to validators are the live form's own.

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_protocol::ProberId;

use super::setup::Setup;
use super::world::World;
use crate::attack::{AttackTarget, Attacker, Victim, WithheldReceipts};
use crate::population::Member;
use crate::scenario::Target;

/// Starts them all, once the founding relays have their keys.
pub fn start(world: &Arc<World>, ring_probers: &BTreeSet<ProberId>) {
    let Setup { scenario, all, .. } = &world.setup;
    for (member, place) in world.setup.attackers() {
        if !world.setup.is_here(member) {
            continue;
        }
        let guide = world.clone();
        let member_faults = world.member_faults.clone();
        let reporter = world.clone();
        let victims = move || {
            let known = |_| Some(guide.relays[guide.pick_relay()?].open_to_users(&guide)?.id);
            let distinct: BTreeSet<_> = (0..32).filter_map(known).collect();
            distinct.into_iter().map(|id| Victim { id, way: None }).collect()
        };
        let adversary = scenario.adversaries[place].clone();
        let attacker = Attacker {
            member,
            accomplices: if adversary.target == Target::Ring { 1 } else { all.groups[place].len() },
            attack_target: AttackTarget::of(scenario, all, member, place, |relay| {
                world.setup.relay_key(relay, 0)
            }),
            adversary,
            key: world.setup.key(member),
            until: world.closing_time(),
            ring_probers: ring_probers.clone(),
            source: None,
            network: world.network.clone(),
            routes: world.attacker_routes(member),
            victims: Arc::new(victims),
            clock: Arc::new(move || member_faults.now()),
            demand_bps: 0.0,
            honest_receipts: scenario.size.users + 9 * scenario.size.relays,
            recorder: world.recorder.clone(),
            tell: Arc::new(move |attack_event| {
                reporter.counters.attack_events.lock().push(attack_event)
            }),
        };
        let withheld = match member {
            Member::Relay(index) => world.relays[index].withheld.clone(),
            _ => Arc::<WithheldReceipts>::default(),
        };
        let spawner = &world.spawner;
        let world = world.clone();
        spawner.spawn_attacker(async move {
            // Thousands of attackers are not one program, and do not all strike in the same instant.
            let from = attacker.adversary.from.max(world.setup.all.traits(member).arrives);
            world.until(from + rand::random_range(0.0..0.5)).await;
            attacker.scheme(&withheld).await;
        });
    }
}
