//! The model of what lies between a user and its destinations, apart from the relay's own link.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::world::World;
use crate::population::{Member, User};
use crate::scenario::Nat;

/// As many as a browser has to one site.
const TRANSFERS_AT_ONCE: f64 = 6.0;
/// To the relay and for its TLS, and to the destination.
const ROUND_TRIPS_TO_FIRST_BYTE: usize = 5;
/// What a call through a relay's NAT takes, over a direct connection.
const ROUND_TRIPS_TO_PUNCH: usize = 4;
/// The least that a sender waits before it repeats a lone packet.
const RETRANSMISSION_S: f64 = 0.2;

/// The fastest that a user could be served just now, whatever its relay: its own link, less what is
/// lost on it, or what some destination gives a browser.
pub fn most_bps(world: &World, index: usize) -> f64 {
    let user = &world.setup.all.users[index];
    let scenario = &world.setup.scenario;
    let class = &scenario.traffic.classes[user.class];
    let factor = world.member_faults.throttle(Member::User(index), world.now());
    let link = |mbps: f32| match f64::from(mbps) {
        own if own.is_finite() || factor == 1.0 => own * factor,
        _ => User::USUAL_MBPS * factor,
    };
    let bit_us =
        ((1.0 - class.upload) / link(user.down_mbps)).max(class.upload / link(user.up_mbps));
    let answer = |origin: &crate::population::Origin| {
        let object = class.object_kb * 1e3;
        let paced_s = (object - origin.lump_bytes).max(0.0) * 8e-6 / origin.mbps;
        TRANSFERS_AT_ONCE * 8.0 * object / (origin.wait_ms / 1e3 + paced_s)
    };
    let origin_bps = world.setup.all.origins.choose(&mut rand::rng()).map_or(f64::INFINITY, answer);
    origin_bps.min(1e6 * (1.0 - user.loss) / bit_us)
}

/// From a user's first packet to a relay until its first byte, less the ledger's part.
pub fn first_byte_s(world: &World, user: usize, relay: usize) -> f64 {
    let profile = &world.setup.all.relays[relay];
    let link = world.setup.all.relays[relay].link;
    let load = world.links[link].lock().load(world.relays[relay].link_bps(world, world.now()));
    let punched = matches!(profile.nat, Nat::Cone | Nat::Symmetric);
    let count = ROUND_TRIPS_TO_FIRST_BYTE + usize::from(punched) * ROUND_TRIPS_TO_PUNCH;
    // A queue is mostly empty until its link is nearly full.
    let queue_s = profile.queue_ms / 1e3 * load.powi(4);
    (0..count).map(|_| round_trip(world, user).as_secs_f64() + queue_s).sum()
}

/// One round trip on a user's own link, with a second try if either packet is lost.
pub fn round_trip(world: &World, user: usize) -> Duration {
    let User { rtt_ms, loss, .. } = world.setup.all.users[user];
    let is_lost = loss > 0.0 && rand::rng().random::<f64>() < 2.0 * loss;
    let rtt_s = rtt_ms.max(0.0) / 1e3;
    Duration::from_secs_f64(if is_lost { 2.0 * rtt_s + RETRANSMISSION_S } else { rtt_s })
}
