//! A prober's part in a census, with the link model for a counter, and the reads and appeals that follow it.
//!
//! A relay sends what its users leave of its share of a link, evenly to all its places.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tollgate_prober::SinkCredentials;
use tollgate_protocol::census::{CensusReport, Findings, PLACES, SinkState, SinkTicket, Timing};
use tollgate_protocol::{Draw, Rate};

use super::setup::rate;
use super::world::World;
use crate::attack::Bias;
use crate::population::Member;

/// What one relay sends to one sink.
struct Flow {
    /// The relay's index in the roster.
    listed: usize,
    /// Its index in the population, and the number of its key.
    relay: (usize, u64),
    place_bps: f64,
    places: std::ops::Range<usize>,
}

/// Does this prober's part in the census of the draw's epoch, if it has one.
pub async fn count(world: Arc<World>, draw: Arc<Draw>, prober: usize) -> Option<()> {
    let member = Member::Prober(prober);
    let key = world.setup.key(member);
    let uplink = world.uplink(member);
    let epoch = draw.roster().epoch;
    let timing = Timing::of(&world.setup.params).filter(|timing| timing.block(epoch).is_some())?;
    let ticket = uplink.until_settled(epoch, || uplink.sink_ticket(epoch, key.id()));
    let (ticket, proof) = ticket.await.ok()??;
    let until_closed_ms =
        ticket.opens.plus_ms(timing.window_ms()).ms_since(world.ledger_time().now);
    // Real probers do their sums on machines of their own.
    sleep(Duration::from_millis(until_closed_ms + rand::random_range(0..timing.window_ms()))).await;
    if world.member_faults.is_down(member, world.now()) {
        return None;
    }

    let mut flows = tokio::task::block_in_place(|| flows(&world, &draw, &ticket));
    let link = world.setup.all.probers[prober].mbps
        * 1e6
        * world.member_faults.throttle(member, world.now());
    let load = flows.iter().map(|flow| flow.place_bps * flow.places.len() as f64).sum();
    let state = if tollgate_prober::fills(rate(load), rate(link)) {
        SinkState::Full
    } else {
        SinkState::HadRoom
    };
    if state == SinkState::Full {
        flows.clear();
    }
    let bias = Bias::of(&world.setup.scenario, &world.setup.all, prober);
    let credentials = SinkCredentials::new(world.network.id(), &key, epoch, proof);
    let mut places_bps = Vec::new();
    for Flow { listed, relay: (relay, life), place_bps, places } in flows {
        let entry = &draw.roster().relays[listed];
        let said = bias
            .report(epoch.0, relay, place_bps, entry.claim.0 as f64, (0, PLACES))
            .unwrap_or(0.0);
        places_bps.push((listed as u32, said as u32));
        let bytes = Rate(place_bps as u64 * places.len() as u64).over_ms(timing.window_ms());
        let denied = (said < place_bps).then(|| credentials.prober_tally(entry.id, bytes));
        // The holder of a relay's first place stands in for its one read.
        let reads = places.start == 0;
        if !reads && denied.is_none() {
            continue;
        }
        let world = world.clone();
        tokio::spawn(async move {
            sleep(Duration::from_millis(rand::random_range(timing.check_after_ms()))).await;
            let key = world.setup.relay_key(relay, life);
            let uplink = world.uplink(Member::Relay(relay));
            if reads {
                uplink.counted(epoch, key.id()).await.ok();
            }
            let findings = Findings::Appeals(vec![denied?]);
            uplink.report_census(&key, CensusReport { epoch, findings }).await.ok()
        });
    }
    for report in CensusReport::of_totals(epoch, state, places_bps) {
        uplink.report_census(&key, report).await.ok()?;
    }
    Some(())
}

fn flows(world: &World, draw: &Draw, ticket: &SinkTicket) -> Vec<Flow> {
    let mut sharers = HashMap::<usize, f64>::new();
    for (index, relay) in world.setup.all.relays.iter().enumerate() {
        if relay.link != index {
            *sharers.entry(relay.link).or_insert(1.0) += 1.0;
        }
    }
    let mut flows = Vec::new();
    for (listed, entry) in draw.roster().relays.iter().enumerate() {
        let places = ticket.places(entry.id);
        if !places.is_empty()
            && let Some(&relay @ (index, _)) = world.setup.relay_keys.get(&entry.id)
            && world.relays[index].is_running(world)
            && entry.tag == world.setup.tag(index)
        {
            let link = world.setup.all.relays[index].link;
            let speed = world.relays[index].link_bps(world, world.now());
            let room =
                world.links[link].lock().census_bps(speed) / sharers.get(&link).unwrap_or(&1.0);
            let place_bps = room.min(entry.claim.0 as f64) / PLACES as f64;
            flows.push(Flow { listed, relay, place_bps, places });
        }
    }
    flows
}
