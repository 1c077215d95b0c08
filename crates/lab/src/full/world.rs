//! What all the members of a run share.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use rand::distr::Distribution;
use rand::distr::weighted::WeightedIndex;
use tokio::sync::watch;
use tokio::time::Instant;
use tollgate_checker::Recorder;
use tollgate_ledger::Preload;
use tollgate_protocol::{
    AddressTag, Allocation, Amount, ByteCount, ChannelId, Digest, Epoch, Network, Params, Rate,
    RelayId, SecretKey, Terms,
};
use tollgate_relay::LedgerTime;
use tollgate_uplink::{Route, Uplink};

use super::bank::Bank;
use super::crews::Foreman;
use super::goodput::Goodput;
use super::identity::Identity;
use super::link::Link;
use super::relay::Volunteer;
use super::twin::Twinned;
use super::weather::Weather;
use crate::attack::{self, Deed, Posture, Sight};
use crate::live::quirks;
use crate::population::{Member, Population};
use crate::rig::{Charter, Keys, Lines, Reach};
use crate::scenario::{Adversary, Scenario};

/// A run before it has a network.
pub struct Cast {
    pub scenario: Scenario,
    pub all: Population,
    pub params: Params,
    pub keys: Keys,
}

/// A run under way.
pub struct World {
    pub cast: Cast,
    pub network: Network,
    pub recorder: Recorder,
    pub lines: Lines,
    pub weather: Arc<Weather>,
    pub bank: Bank,
    pub foreman: Foreman,
    /// In the population's order, as are `links`.
    pub relays: Vec<Volunteer>,
    pub links: Vec<Mutex<Link>>,
    pub identities: RwLock<HashMap<RelayId, Arc<Identity>>>,
    /// How likely a user is to try each relay.
    pub odds: RwLock<Option<WeightedIndex<f64>>>,
    /// Keeps the ledger's time for everyone.
    pub observer: Uplink,
    /// Its last reading. Every receipt needs the time, and they must not queue for one lock.
    pub clock: RwLock<(LedgerTime, Instant)>,
    /// How many epochs have ended.
    pub ended: watch::Sender<u64>,
    pub tally: Tally,
    pub goodput: Arc<Goodput>,
}

/// What a run counts as it goes.
#[derive(Default)]
pub struct Tally {
    pub receipts: Counter,
    pub submitted: Counter,
    pub opened: Counter,
    pub reports: Counter,
    pub carried_bytes: Counter,
    /// How often a member woke, and how often too late.
    pub wakings: Counter,
    pub late_wakings: Counter,
    pub first_byte_s: Mutex<Vec<f64>>,
    pub deeds: Mutex<Vec<Deed>>,
}

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Cast {
    pub fn new(scenario: Scenario, params: Params, keys: Keys) -> Self {
        Self { all: Population::of(&scenario), scenario, params, keys }
    }

    pub fn adversary(&self, member: Member) -> Option<&Adversary> {
        self.all.traits(member).adversary.map(|place| &self.scenario.adversaries[place])
    }

    /// A member's first key.
    pub fn key(&self, member: Member) -> SecretKey {
        match member {
            Member::Relay(index) => self.relay_key(index, 0),
            Member::Prober(index) => self.keys.of("seat", index),
            Member::User(index) => self.keys.of("user", index),
            Member::Validator(index) => self.keys.of("validator", index),
        }
    }

    /// A relay's key, after it has changed it so many times.
    pub fn relay_key(&self, relay: usize, life: u64) -> SecretKey {
        self.keys.of(&format!("relay/{life}"), relay)
    }

    pub fn tag(&self, relay: usize) -> AddressTag {
        AddressTag((self.all.relays[relay].link as u128).to_be_bytes())
    }

    pub fn posture(&self, relay: usize, epoch: f64, score_bps: Option<f64>) -> Posture {
        let it = &self.all.relays[relay];
        let (link_mbps, score_mbps) =
            (self.all.relays[it.link].up_mbps, score_bps.map(|s| s / 1e6));
        let form = self.scenario.form;
        let sight = Sight { form, epoch, link_mbps, claim_mbps: it.claim_mbps, score_mbps };
        Posture::of(self.adversary(Member::Relay(relay)), sight)
    }

    /// The score that a founder starts with: what it would have earned by being honest so far.
    pub fn first_score_bps(&self, relay: usize) -> Option<f64> {
        let it = &self.all.relays[relay];
        let alone = it.link == relay;
        (it.traits.arrives == 0.0 && alone).then(|| it.mbps().min(it.claim_mbps) * 1e6)
    }

    /// Clients choose by score, and give a relay that has none a small share.
    pub fn odds(&self, score_bps: impl Fn(usize) -> Option<f64>) -> Option<WeightedIndex<f64>> {
        let unscored = self.params.starter_bps.0 as f64 / 4.0;
        let relays = self.all.relays.iter().enumerate();
        WeightedIndex::new(relays.map(|(at, it)| score_bps(at).unwrap_or(unscored) * it.pull)).ok()
    }

    /// Stake for every key that will have to bond during the run, and money for the bank and for rogues.
    pub fn charter(&self) -> Charter {
        let mut accounts: Vec<_> = Bank::allocations(&self.keys).collect();
        let mut fund =
            |key: SecretKey, amount| accounts.push(Allocation { account: key.id(), amount });
        for (index, relay) in self.all.relays.iter().enumerate() {
            let lives = |it| attack::life(it, self.scenario.epochs as f64 + 4.0);
            let last = self.adversary(Member::Relay(index)).map_or(0, lives);
            for life in u64::from(relay.traits.arrives == 0.0)..=last {
                fund(self.relay_key(index, life), self.params.relay_stake);
            }
        }
        for index in (0..self.all.probers.len()).filter(|&it| self.is_late(Member::Prober(it))) {
            fund(self.key(Member::Prober(index)), self.seat_entry(index).0);
        }
        for (member, _) in super::rogues::schemers(self) {
            fund(self.key(member), Amount(10_000_000_000_000));
        }
        Charter {
            params: self.params.clone(),
            validators: self.scenario.size.settlement_nodes,
            accounts,
        }
    }

    /// Bonds the founders and opens the idle channels.
    pub fn fill(&self, preload: &mut Preload) {
        let mut ids = Vec::<RelayId>::new();
        for index in 0..self.scenario.size.relays {
            let id = self.relay_key(index, 0).id();
            preload.relay(
                id,
                rate(self.posture(index, 0.0, None).claim_mbps * 1e6),
                self.tag(index),
            );
            self.first_score_bps(index).into_iter().for_each(|bps| preload.score(id, rate(bps)));
            ids.push(id);
        }
        for index in 0..self.scenario.size.probers {
            let (stake, link) = self.seat_entry(index);
            preload.seat(self.key(Member::Prober(index)).id(), stake, link);
        }
        for (index, &relay) in (0..self.scenario.size.idle_channels as u64).zip(ids.iter().cycle())
        {
            let (id, deposit) = (ChannelId(Digest::of("idle", &index).0), ByteCount(63 << 20));
            let expires = Epoch(1 + index % self.params.channel_epochs);
            preload.channel(Terms { id, relay, deposit, expires });
        }
    }

    /// The stake and the link that a seat declares.
    pub fn seat_entry(&self, seat: usize) -> (Amount, Rate) {
        let seat = &self.all.probers[seat];
        let link = rate(seat.mbps * 1e6);
        let declared =
            if seat.traits.ring { attack::declared_link(&self.scenario, link) } else { link };
        (Amount((self.params.seat_stake.0 as f64 * seat.stake) as u64), declared)
    }

    pub fn is_late(&self, member: Member) -> bool {
        self.all.traits(member).arrives > 0.0
    }
}

impl World {
    /// The time, in epochs of the usual length since the first block.
    pub fn now(&self) -> f64 {
        self.weather.now()
    }

    /// When users stop.
    pub fn closing_time(&self) -> f64 {
        self.cast.scenario.epochs as f64
    }

    pub fn epochs(&self, count: f64) -> Duration {
        Duration::from_secs_f64(count.max(0.0) * self.cast.scenario.size.epoch_s)
    }

    /// Sleeps until a time in epochs.
    pub async fn until(&self, epoch: f64) {
        self.sleep_until(self.weather.start + self.epochs(epoch)).await;
    }

    /// Sleeps, and notes whether this machine was too busy to wake it in time.
    pub async fn sleep_until(&self, moment: Instant) {
        const TOO_LATE: Duration = Duration::from_secs(1);
        if moment > Instant::now() {
            tokio::time::sleep_until(moment).await;
            self.tally.wakings.add(1);
            if moment.elapsed() > TOO_LATE {
                self.tally.late_wakings.add(1);
                if self.tally.late_wakings.get().is_multiple_of(20_000) {
                    eprintln!(
                        "{:6.3}  the generator is {:.1?} behind",
                        self.now(),
                        moment.elapsed()
                    );
                }
            }
        }
    }

    pub fn ledger_time(&self) -> LedgerTime {
        let (time, read) = *self.clock.read();
        LedgerTime { now: time.now.plus_ms(read.elapsed().as_millis() as u64), ..time }
    }

    /// Starts a member's task, which sees that member's clock.
    pub fn spawn(
        self: &Arc<Self>,
        member: Member,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        let (place, error_s) =
            (super::weather::index(member), self.cast.all.traits(member).clock_error_s);
        if error_s == 0.0 && !self.weather.ever_skews(member) {
            return self.foreman.spawn(place, task);
        }
        let (weather, mut task) = (self.weather.clone(), Box::pin(task));
        self.foreman.spawn(
            place,
            std::future::poll_fn(move |context| {
                quirks::skewed(error_s + weather.skew_s(member), || task.as_mut().poll(context))
            }),
        );
    }

    /// A member's own way to the validators, through whatever weather it has.
    pub fn uplink(&self, member: Member) -> Uplink {
        Uplink::new(self.network.clone(), self.routes(member))
    }

    /// The same for a user, which behind a wall is by way of this relay.
    pub fn uplink_by(&self, user: usize, relay: usize) -> Uplink {
        let member = Member::User(user);
        if !self.cast.scenario.network.users_reach_only_relays {
            return self.uplink(member);
        }
        Uplink::new(self.network.clone(), self.routes_from(member, Member::Relay(relay)))
    }

    pub fn routes(&self, member: Member) -> Vec<Arc<dyn Route>> {
        self.routes_from(member, member)
    }

    fn routes_from(&self, member: Member, sender: Member) -> Vec<Arc<dyn Route>> {
        let weather = self.weather.clone();
        let reach: Reach =
            Arc::new(move |place| Some(weather.round_trip(sender, place)? + weather.sync(member)?));
        let routes = self.lines.routes(super::weather::index(member), &reach);
        Twinned::fit(routes, member, &self.weather)
    }

    /// A relay, as a client would pick one.
    pub fn pick_relay(&self) -> Option<usize> {
        Some(self.odds.read().as_ref()?.sample(&mut rand::rng()))
    }
}

impl Counter {
    pub fn add(&self, more: u64) {
        self.0.fetch_add(more, Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// The ledger's time as an uplink has heard it, and when that was.
pub fn read_clock(observer: &Uplink) -> (LedgerTime, Instant) {
    let heard = observer.now().zip(observer.latest());
    let (now, latest) = heard.expect("members start only once the ledger has been heard");
    (LedgerTime::new(now, &latest), Instant::now())
}

pub fn rate(bps: f64) -> Rate {
    Rate(bps as u64)
}
