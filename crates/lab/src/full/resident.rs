//! A seat's stays, with the link model for a stopwatch.
//!
//! A modelled resident is given away by its own seat or by the roster, and never by how it behaves. It
//! pays once an epoch, and finds what the relay's users leave of what it is allowed.

use std::collections::BTreeMap;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout_at;
use tollgate_client::ChannelSize;
use tollgate_protocol::{Epoch, Pace, RelayId, RosterRelay};

use super::channel::Channel;
use super::seat::{Round, Seat};
use super::world::{World, rate};
use crate::attack::Visitor;
use crate::population::Member;

/// One seat's stays, between epochs.
#[derive(Default)]
pub struct Stays(Mutex<BTreeMap<RelayId, Stay>>);

struct Stay {
    last: Epoch,
    appetite: f64,
    channel: Option<Channel>,
}

impl Seat {
    /// Lives through the first three quarters of an epoch, and returns what it will say.
    pub(super) async fn reside(&self, world: &World, round: &Round) -> Vec<Pace> {
        let (draw, mut stays) = (&round.draw, std::mem::take(&mut *self.stays.0.lock()));
        for relay in draw.duties(self.id).flat_map(|(group, _)| draw.members(group)) {
            for post in draw.recruits(&world.cast.params, relay).filter(|it| it.seat == self.id) {
                let (last, appetite) = (post.last, rand::random_range(0.25..1.75));
                stays.entry(relay.id).or_insert(Stay { last, appetite, channel: None });
            }
        }
        let live = async |(relay, mut stay): (RelayId, Stay)| {
            let goes_on =
                round.epoch() <= stay.last && round.epoch().0 < world.cast.scenario.epochs;
            let Some(place) = draw.roster().relay_place(relay).filter(|_| goes_on) else {
                self.give_up(world, stay.channel);
                return None;
            };
            let epoch = self.spend_epoch(world, round, &draw.roster().relays[place], &mut stay);
            let pace = timeout_at(round.start + world.epochs(0.75), epoch).await.ok().flatten();
            self.stays.0.lock().insert(relay, stay);
            pace
        };
        join_all(stays.into_iter().map(live)).await.into_iter().flatten().collect()
    }

    async fn spend_epoch(
        &self,
        world: &World,
        round: &Round,
        listed: &RosterRelay,
        stay: &mut Stay,
    ) -> Option<Pace> {
        world.sleep_until(round.start + world.epochs(rand::random_range(0.05..0.65))).await;
        let identity = world.identities.read().get(&listed.id).cloned()?;
        let (index, relay, now) = (identity.index, &world.relays[identity.index], world.now());
        if world.weather.is_down(Member::Prober(self.index), now) || !relay.is_running(world) {
            return None;
        }
        let params = &world.cast.params;
        let speed = if listed.newcomer { params.starter_bps } else { listed.claim };
        let link_ms = (stay.appetite * params.stay_ms as f64) as u64;
        let bytes = listed.expected.min(speed).over_ms(link_ms);
        self.give_up(world, stay.channel.take_if(|it| it.account.left() < bytes));
        if stay.channel.is_none() {
            let size = ChannelSize::covering(bytes + bytes + bytes).max(ChannelSize::FIRST);
            stay.channel =
                Box::pin(Channel::open(world, &self.uplink, identity, size, false)).await;
        }
        stay.channel.as_mut()?.pay(world, bytes)?;
        relay.probed(round.epoch(), bytes);

        let (posture, ring) =
            (relay.posture(world), world.cast.all.probers[self.index].traits.ring);
        let visitor = if ring { Visitor::RingSeat } else { Visitor::Lodger };
        let allowed = relay.link_bps(world, now) * posture.pace(visitor);
        let load = world.links[world.cast.all.relays[index].link].lock().load(allowed);
        let found = rate(allowed * (1.0 - load).max(0.1) * rand::random_range(0.65..1.0));
        // A liar would only give its post away by the silence that it keeps in odd epochs.
        let bps =
            self.say(round, round.epoch().0 & !1, (index, listed), found.min(listed.expected))?;
        (!listed.newcomer).then_some(Pace { relay: listed.id, bps })
    }

    fn give_up(&self, world: &World, channel: Option<Channel>) {
        if let Some(channel) = channel {
            self.unnamed.add(channel.key.clone(), channel.account.paid);
            channel.release(world);
        }
    }
}
