//! A user: sessions of traffic through a relay or two, paid for as it goes.
//!
//! It pays for each megabyte or each transfer, at least once an epoch, and as a session ends. It takes a relay
//! as clients do, by score, and leaves one that is gone, full or sends junk. Where not all
//! relays are exits, each of its paths has two places: for a first hop, and for an exit if that is none.

use std::sync::Arc;

use rand::RngExt;
use rand::distr::Distribution;
use rayon::prelude::*;
use tollgate_checker::Entry;
use tollgate_protocol::{ByteCount, ChannelState, ChannelTerms, Epoch, RelayId};
use tollgate_wallet::ChannelSize;

use super::channel::Channel;
use super::latency;
use super::link::Link;
use super::setup::Setup;
use super::wallets::SharedWallet;
use super::world::World;
use crate::attack::AttackEvent;
use crate::generator::PackedKey;
use crate::population::Member;
use crate::rng_seed::Prng;
use crate::scenario::Attack;

/// What users begin with.
pub struct Users {
    /// Each founder's channels.
    pub channels: Vec<Vec<GenesisChannel>>,
    /// The users of each wallet.
    pub wallets: Vec<Vec<usize>>,
}

/// A channel that a founder has from the start.
pub struct GenesisChannel {
    key: PackedKey,
    /// Which of its user's places it is in.
    place: usize,
    relay: usize,
    terms: ChannelTerms,
}

/// What a client has taken by the time that its own TLS shows it to be junk: one record.
const JUNK_BYTES: ByteCount = ByteCount(16 << 10);
/// The longest that the real payer leaves bytes unsigned.
const UNSIGNED_S: f64 = 0.25;
/// Those who take and run do not stay for longer than this.
const RUNNERS_EPOCHS: f64 = 0.5;

/// Every founding user's channels, in the population's order.
pub fn founders(setup: &Setup) -> Vec<Vec<GenesisChannel>> {
    let size = &setup.scenario.size;
    let ids: Vec<RelayId> =
        (0..size.relays).into_par_iter().map(|relay| setup.relay_key(relay, 0).id()).collect();
    let hosts = setup.cluster.generators;
    let chosen: Vec<_> = (0..hosts).into_par_iter().map(|host| first_relays(setup, host)).collect();
    let inherit = |user: usize| {
        let two_epochs = ByteCount((setup.all.users[user].demand_bps * size.epoch_s / 4.0) as u64);
        let prng = &mut setup.scenario.rng_seed.prng("first deposit", user);
        let usual = ChannelSize::covering(two_epochs).max(ChannelSize::FIRST);
        let value = prepaid(setup, two_epochs.0 as f64 / 2.0, prng).unwrap_or(usual).value();
        let genesis_channel = |(place, relay): (usize, usize)| {
            let key = setup.keys.of(&format!("heirloom/{place}"), user);
            let deposit = (value - setup.params.open_fee).buys();
            let expires = Epoch(setup.params.channel_epochs);
            GenesisChannel {
                terms: ChannelTerms { id: key.id(), relay: ids[relay], deposit, expires },
                key: PackedKey::new(&key),
                place,
                relay,
            }
        };
        let member = Member::User(user);
        let chosen = &chosen[setup.host_of(member)][setup.place_on_host(member)];
        chosen.iter().copied().map(genesis_channel).collect()
    };
    (0..size.users).into_par_iter().map(inherit).collect()
}

/// For each founder on a host, its places and the relay in each.
fn first_relays(setup: &Setup, host: usize) -> Vec<Vec<(usize, usize)>> {
    let size = &setup.scenario.size;
    let relays = &setup.all.relays;
    let users = (host..size.users).step_by(setup.cluster.generators);
    let odds = setup
        .odds(host, |relay| setup.first_score_bps(relay).or((relay >= size.relays).then_some(0.0)));
    let Some(odds) = odds else { return users.map(|_| Vec::new()).collect() };
    let mut links: Vec<_> = relays.iter().map(|_| Link::default()).collect();
    let choose = |user| {
        let prng = &mut setup.scenario.rng_seed.prng("first relays", user);
        let count = relays_at_once(setup, prng);
        let demand_bps = setup.all.users[user].demand_bps / count as f64;
        let mut pick = |exit: bool| {
            let admits = |&candidate: &usize| {
                (relays[candidate].exit || !exit)
                    && links[relays[candidate].link]
                        .admit(demand_bps, relays[candidate].mbps() * 1e6)
            };
            (0..8 << u8::from(exit)).map(|_| odds.sample(prng)).find(admits)
        };
        let mut chosen = Vec::new();
        for place in (0..count).map(|path| path * hops(setup)) {
            let Some(first) = pick(false) else { continue };
            chosen.push((place, first));
            chosen.extend((!relays[first].exit).then(|| Some((place + 1, pick(true)?))).flatten());
        }
        chosen
    };
    users.map(choose).collect()
}

impl GenesisChannel {
    pub fn terms(&self) -> ChannelTerms {
        self.terms
    }

    pub fn entry(&self) -> Entry {
        Entry::Preloaded(ChannelState { terms: self.terms, saved: ByteCount::ZERO, closed: false })
    }
}

/// Lives the life of the user at this place.
pub async fn live(
    world: Arc<World>,
    index: usize,
    wallet: Arc<SharedWallet>,
    genesis_channels: Vec<GenesisChannel>,
) {
    let Setup { scenario, all, .. } = &world.setup;
    let traits = &all.users[index].traits;
    let habits = &scenario.sessions;
    let places = genesis_channels
        .last()
        .map_or(0, |last| (last.place + 1).next_multiple_of(hops(&world.setup)));
    let mut channels: Vec<_> = (0..places).map(|_| None).collect();
    for GenesisChannel { key, place, relay, terms } in genesis_channels {
        let identity = world.relays[relay].state.lock().identity.clone();
        channels[place] = identity.map(|identity| Channel::new(key, identity, terms));
    }
    let prng = scenario.rng_seed.prng("sessions", index);
    let online = scenario.traffic.online_share;
    let mut user =
        User { world: &world, index, wallet, prng, channels, is_new: traits.arrives > 0.0 };
    world.until(traits.arrives).await;
    if user.is_new {
        user.wallet.started(&world);
    }
    // A founder is somewhere in the middle of a session, or of the time between two.
    let mut under_way = (!user.is_new).then(|| user.prng.random::<f64>());
    let mut offline = under_way.is_some() && user.prng.random::<f64>() >= online;
    while world.now() < world.closing_time() {
        let length =
            habits.length_epochs.as_ref().map_or(f64::MAX, |length| length.sample(&mut user.prng));
        let length = (length * under_way.take().unwrap_or(1.0)).min(world.closing_time());
        let length = user
            .runs_from()
            .map_or(length, |from| length.min((from - world.now()).max(RUNNERS_EPOCHS)));
        if !std::mem::take(&mut offline) {
            user.session(world.now() + length).await;
        }
        world.until(world.now() + length * (1.0 / online - 1.0)).await;
    }
}

struct User<'a> {
    world: &'a Arc<World>,
    index: usize,
    wallet: Arc<SharedWallet>,
    prng: Prng,
    /// One place for each hop of each path that it uses at once.
    channels: Vec<Option<Channel>>,
    is_new: bool,
}

impl User<'_> {
    async fn session(&mut self, ends: f64) {
        let world = self.world;
        let member = Member::User(self.index);
        let scenario = &world.setup.scenario;
        if self.channels.is_empty() {
            let places = relays_at_once(&world.setup, &mut self.prng) * hops(&world.setup);
            self.channels.resize_with(places, || None);
        }
        self.book_all(1.0);
        let epoch_bytes = self.demand_bps() * self.paths() as f64 * scenario.size.epoch_s / 8.0;
        let mut last = world.now();
        let receipts = world.setup.realism.receipts;
        let class = &scenario.traffic.classes[world.setup.all.users[self.index].class];
        let receipt_bytes = receipts.bytes(class.object_kb * 1e3);
        let mut is_first = true;
        while last < ends {
            for place in 0..self.channels.len() {
                if !self.needs(place)
                    && let Some(channel) = self.leave(place)
                {
                    channel.release(world, &self.wallet);
                } else if self.channels[place].is_none()
                    && !world.member_faults.is_down(member, last)
                {
                    Box::pin(self.connect(place, ends)).await;
                }
            }
            let devices = 1.0 + f64::from(world.member_faults.is_cloned(member, last));
            let load = scenario.traffic.load_at(last) * devices;
            let gap = (receipt_bytes / (epoch_bytes * load)).min(1.0);
            let gap = gap * receipts.spread(std::mem::take(&mut is_first), &mut self.prng);
            let from = world.now();
            last = (from + gap).min(ends).max(from);
            world.until(last).await;
            if world.now() >= world.closing_time() {
                return;
            }
            for (_, since) in
                world.member_faults.losses(member).filter(|loss| (from..last).contains(&loss.0))
            {
                self.forget(since);
            }
            let first = self.prng.random_range(0..self.paths()) * hops(&world.setup);
            let path = first..first + hops(&world.setup);
            let is_broken =
                path.clone().any(|slot| self.needs(slot) && self.channels[slot].is_none());
            if !is_broken && !world.member_faults.is_down(member, last) {
                let most = latency::most_bps(world, self.index) * scenario.size.epoch_s / 8.0;
                let wanted = (epoch_bytes * load).min(most) * (last - from);
                for place in path {
                    if let Some((size, rest)) = self.fetch(place, wanted) {
                        Box::pin(self.top_up(place, size, rest)).await;
                    }
                }
            }
        }
        self.end_session();
    }

    /// Takes a relay and opens a channel to it, if any will have it.
    async fn connect(&mut self, place: usize, ends: f64) {
        let world = self.world;
        let demand_bps = self.demand_bps();
        let second = self.is_second(place);
        let admits = |_| {
            let index = world
                .pick_relay()
                .filter(|&candidate| !second || world.setup.all.relays[candidate].exit);
            let relay = &world.relays[index?];
            let identity = relay.open_to_users(world)?;
            let link_bps = relay.link_bps(world, world.now());
            let claim_bps = world.setup.all.relays[identity.index].claim_mbps * 1e6;
            let limit_bps = link_bps.min(relay.state.lock().score_bps.unwrap_or(claim_bps));
            link(world, identity.index).admit(demand_bps, limit_bps).then_some(identity)
        };
        let Some(relay) = (0..8 << u8::from(second)).find_map(admits) else { return };
        let index = relay.index;
        let need = demand_bps / 8.0 * world.epochs(ends - world.now()).as_secs_f64();
        let size = prepaid(&world.setup, need, &mut self.prng);
        world.goodput.needed_a_channel(self.index, world.now());
        self.channels[place] = Channel::open(world, &self.wallet, relay, size).await;
        if self.channels[place].is_none() {
            link(world, index).book(-demand_bps);
        } else if world.setup.all.relays[index].exit && std::mem::take(&mut self.is_new) {
            let user = &world.setup.all.users[self.index];
            let waited = world.epochs(world.now() - user.traits.arrives).as_secs_f64();
            let first_byte_s = waited + latency::first_byte_s(world, self.index, index);
            world.counters.first_byte_s.lock().push(first_byte_s);
            world.waited("first_byte", user.traits.region, (first_byte_s * 1e3) as u64);
        }
    }

    /// Moves bytes on a channel. If that spends it, returns its size and what is still wanted.
    fn fetch(&mut self, place: usize, wanted: f64) -> Option<(ChannelSize, f64)> {
        let second = self.is_second(place);
        let world = self.world;
        let channel = self.channels[place].as_mut()?;
        let relay = &world.relays[channel.relay.index];
        let now = world.now();
        if !relay
            .open_to_users(world)
            .is_some_and(|identity| Arc::ptr_eq(&identity, &channel.relay))
        {
            self.leave(place);
            return None;
        }
        if world.ledger_time().epoch >= channel.account.terms.expires {
            self.leave(place)?.release(world, &self.wallet);
            return None;
        }
        let strategy = relay.strategy(world);
        if f64::from(channel.account.terms.id.0[0]) < strategy.junk * 256.0 {
            channel.pay(world, JUNK_BYTES);
            self.leave(place)?.release(world, &self.wallet);
            return None;
        }
        let speed_bps = relay.link_bps(world, now) * strategy.user_pace;
        let affordable = wanted.min(channel.account.left().0 as f64);
        let now_s = world.epochs(now).as_secs_f64();
        let carried = link(world, channel.relay.index).carry(affordable, speed_bps, now_s) as u64;
        channel.pay(world, ByteCount(carried));
        if second { &relay.indirect } else { &world.counters.carried_bytes }.add(carried);
        relay.delivered.add(carried);
        world.goodput.moved(self.index, now, if second { 0 } else { carried });
        let size = ChannelSize::covering(channel.account.terms.deposit);
        (channel.account.left() == ByteCount::ZERO).then_some((size, wanted - affordable))
    }

    /// Goes on in a larger successor of a spent channel, or else with another relay.
    async fn top_up(&mut self, place: usize, size: ChannelSize, wanted: f64) {
        let world = self.world;
        let Some(spent) = self.leave(place) else { return };
        let relay = spent.relay.clone();
        spent.release(world, &self.wallet);
        world.goodput.needed_a_channel(self.index, world.now());
        if self.prng.random::<f64>() < world.setup.scenario.sessions.top_up_share {
            let index = relay.index;
            let opening = Channel::open(world, &self.wallet, relay, Some(size.grown()));
            self.channels[place] = opening.await;
            if self.channels[place].is_some() {
                link(world, index).book(self.demand_bps());
                self.fetch(place, wanted);
            }
        }
    }

    fn end_session(&mut self) {
        let world = self.world;
        let habits = &self.world.setup.scenario.sessions;
        let runs = self.runs_from().is_some_and(|from| from <= world.now());
        let class = &world.setup.scenario.traffic.classes[world.setup.all.users[self.index].class];
        let silent = self.prng.random::<f64>() < habits.silent_end_share;
        self.book_all(-1.0);
        for channel in self.channels.iter().flatten() {
            if runs {
                let signed = channel.account.paid;
                let taken = (signed + channel.credit()).0;
                let paid = signed.0 + world.setup.params.open_fee.0;
                world.counters.attack_events.lock().push(AttackEvent::Took { taken, paid });
            } else if silent {
                let unsigned = (self.demand_bps() * UNSIGNED_S / 8.0).min(class.object_kb * 1e3);
                world.relays[channel.relay.index].delivered.add(unsigned as u64);
            }
        }
        if runs || self.prng.random::<f64>() >= habits.same_relay_next_time {
            let channels = self.channels.drain(..).flatten();
            if !silent && !runs {
                for channel in channels {
                    channel.release(world, &self.wallet);
                }
            }
        }
    }

    /// From when it takes and runs, if it does.
    fn runs_from(&self) -> Option<f64> {
        let adversary = self.world.setup.adversary(Member::User(self.index))?;
        matches!(adversary.kind, Attack::TakeAndRun).then_some(adversary.from)
    }

    /// Loses the keys of the channels that it has opened since some time.
    fn forget(&mut self, since: f64) {
        for place in 0..self.channels.len() {
            if self.channels[place]
                .as_ref()
                .and_then(|channel| channel.opened)
                .is_some_and(|opened| f64::from(opened) > since)
            {
                self.leave(place);
            }
        }
    }

    fn paths(&self) -> usize {
        self.channels.len() / hops(&self.world.setup)
    }

    fn is_second(&self, place: usize) -> bool {
        !place.is_multiple_of(hops(&self.world.setup))
    }

    /// Whether a place should have a channel.
    fn needs(&self, place: usize) -> bool {
        let is_no_exit = |first: &Channel| !self.world.setup.all.relays[first.relay.index].exit;
        !self.is_second(place) || self.channels[place - 1].as_ref().is_some_and(is_no_exit)
    }

    fn leave(&mut self, place: usize) -> Option<Channel> {
        let channel = self.channels[place].take()?;
        link(self.world, channel.relay.index).book(-self.demand_bps());
        Some(channel)
    }

    fn book_all(&self, sign: f64) {
        for channel in self.channels.iter().flatten() {
            link(self.world, channel.relay.index).book(sign * self.demand_bps());
        }
    }

    /// What it asks of each of its relays during a session.
    fn demand_bps(&self) -> f64 {
        let Setup { scenario, all, .. } = &self.world.setup;
        all.users[self.index].demand_bps / scenario.traffic.online_share / self.paths() as f64
    }
}

fn link(world: &World, relay: usize) -> parking_lot::MutexGuard<'_, Link> {
    world.links[world.setup.all.relays[relay].link].lock()
}

/// How many places a path has.
fn hops(setup: &Setup) -> usize {
    1 + usize::from(setup.scenario.relays.exit_share < 1.0)
}

/// The channel for a session that will need so many bytes, if the scenario has a say.
fn prepaid(setup: &Setup, need: f64, prng: &mut Prng) -> Option<ChannelSize> {
    let bytes = need * setup.scenario.sessions.prepaid_over_need.as_ref()?.sample(prng);
    Some(ChannelSize::covering(
        ByteCount(bytes.max(1.0) as u64).saturating_add(setup.params.open_fee.buys()),
    ))
}

fn relays_at_once(setup: &Setup, prng: &mut Prng) -> usize {
    let given = setup.scenario.sessions.relays_at_once.as_ref();
    given.map_or(1, |distribution| distribution.sample(prng).round() as usize).max(1)
}
