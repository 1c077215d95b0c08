//! What a user pays in fees over weeks, passes included, and how likely it is to find its way back.
//!
//! The pool, the pass policy and the directory's dealer are real. The ledger's rule for renewals and
//! the client's list of contacts are modelled here.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tollgate_directory::Dealer;
use tollgate_protocol::{Digest, Params, PublicKey, RelayId, RoutedPrefix};
use tollgate_runtime::Instant;

use super::MB;
use super::world::{Relay, State, World, exit, id, number};
use crate::paths::{Discovery, Hops, PassPolicy};

const EPOCH: Duration = Duration::from_secs(600);
const HOUR: u64 = 6;
const DAY: u64 = 24 * HOUR;
const WEEKS: u64 = 4;
const RELAYS: usize = 1000;
const MAX_CONTACTS: usize = 32;
const WANTED_CONTACTS: f64 = 16.0;

#[derive(Clone, Copy, Debug)]
struct Case {
    hops: Hops,
    /// The share of relays that leave each hour.
    churn: f64,
    /// The share of relays that never leave. The rest make up the churn.
    lasting: f64,
    megabytes_a_day: u64,
}

const LIGHT: Case = Case { hops: Hops::Auto, churn: 0.05, lasting: 0.0, megabytes_a_day: 20 };

impl Case {
    /// The chance that a relay of the kind that leaves does so in a given epoch.
    fn hazard(self) -> f64 {
        self.churn / (1.0 - self.lasting) / HOUR as f64
    }
}

/// Relays of which three in ten are exits. Each that leaves is replaced by one of its kind.
struct Network {
    case: Case,
    dealer: Dealer,
    /// The number of the relay in each place.
    places: Vec<usize>,
    members: Vec<Member>,
}

#[derive(Clone, Copy)]
struct Member {
    is_exit: bool,
    is_lasting: bool,
    left: Option<u64>,
}

impl Network {
    fn new(case: Case, random: &mut StdRng) -> Self {
        let dealer = Dealer::new(Digest(random.random()));
        let mut network = Self { case, dealer, places: (0..RELAYS).collect(), members: Vec::new() };
        for _ in 0..RELAYS {
            let is_exit = random.random_bool(0.3);
            let is_lasting = random.random_bool(case.lasting);
            network.join(Member { is_exit, is_lasting, left: None });
        }
        network
    }

    fn join(&mut self, member: Member) -> usize {
        let relay = self.members.len();
        let prefix = RoutedPrefix::of([11 + (relay >> 8) as u8, relay as u8, 0, 1].into());
        self.dealer.insert(id(relay), prefix, member.is_exit);
        self.members.push(member);
        relay
    }

    fn churn(&mut self, epoch: u64, random: &mut StdRng) {
        for place in 0..RELAYS {
            let member = self.members[self.places[place]];
            if !member.is_lasting && random.random_bool(self.case.hazard()) {
                self.members[self.places[place]].left = Some(epoch);
                self.places[place] = self.join(member);
            }
        }
        if epoch.is_multiple_of(HOUR) {
            let members = &self.members;
            self.dealer.settle(&[], 1, |relay| members[number(relay)].is_listed(epoch));
        }
    }

    fn deal(&self, pass: PublicKey, epoch: u64) -> Vec<RelayId> {
        self.dealer.deal(pass, |relay| self.members[number(relay)].is_listed(epoch))
    }
}

impl Member {
    /// The directory takes two epochs to miss a relay.
    fn is_listed(self, epoch: u64) -> bool {
        self.left.is_none_or(|left| epoch < left + 2)
    }
}

struct Pass {
    key: PublicKey,
    bought: u64,
}

/// A relay that the user knows.
struct Contact {
    /// Its number in the pool's world, which holds only the relays that the user has heard of.
    local: usize,
    first_seen: u64,
    last_seen: u64,
}

impl Contact {
    /// The client's estimate of the chance that it works.
    fn survival(&self, epoch: u64) -> f64 {
        let mean_life = 20 * HOUR + self.last_seen - self.first_seen;
        (-((epoch - self.last_seen) as f64) / mean_life as f64).exp()
    }
}

struct User {
    world: World,
    network: Network,
    policy: PassPolicy,
    passes: Vec<Pass>,
    contacts: BTreeMap<RelayId, Contact>,
    random: StdRng,
}

impl User {
    fn new(case: Case, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut user = Self {
            world: World::new(case.hops, &[], seed),
            network: Network::new(case, &mut random),
            policy: PassPolicy::new(params(), 0),
            passes: Vec::new(),
            contacts: BTreeMap::new(),
            random,
        };
        // The world takes this one for a sign that the directory has more to show.
        user.world.relays.push(Relay { is_known: false, ..exit(20.0) });
        let invitation = user.network.deal(PublicKey(user.random.random()), 0);
        user.learn(&invitation[..3]);
        user.buy_pass();
        user
    }

    fn live_an_epoch(&mut self) {
        let epoch = self.epoch();
        self.network.churn(epoch, &mut self.random);
        for (relay, contact) in &self.contacts {
            if self.network.members[number(*relay)].left.is_some() {
                self.world.relays[contact.local].state = State::Down;
            }
        }
        if epoch.is_multiple_of(3) {
            self.survey();
        }
        self.keep_spares();
        if epoch.is_multiple_of(HOUR) && epoch % DAY < 16 * HOUR {
            self.world.download("news.example", self.network.case.megabytes_a_day * MB / 16);
        }
        let end = self.world.now + EPOCH;
        while self.world.now < end {
            self.world.step(end);
            self.meet_demand(self.world.now);
        }
    }

    fn survey(&mut self) {
        for pass in (0..self.passes.len()).rev().take(3) {
            self.ask(pass);
        }
    }

    fn keep_spares(&mut self) {
        let epoch = self.epoch();
        let working: f64 = self.contacts.values().map(|contact| contact.survival(epoch)).sum();
        let recent = self.world.channels.iter().filter(|channel| channel.expires.0 > epoch);
        let signed = recent.map(|channel| channel.signed).sum();
        let ages = self.passes.iter().map(|pass| age(pass.bought, epoch));
        if working < WANTED_CONTACTS && self.policy.may_buy_spare(ages, signed) {
            self.buy_pass();
        }
    }

    fn meet_demand(&mut self, now: Instant) {
        let need = self.world.pool.discovery();
        if need == Discovery::None || !self.policy.may_ask(need, now) {
            return;
        }
        let funded = self.contacts.iter().filter(|(_, it)| self.world.is_prepaid(it.local));
        self.policy.handle_funded(funded.map(|(relay, _)| *relay));
        self.policy.handle_asked(now);
        let news = self.ask(self.passes.len() - 1);
        let has_news = news.as_ref().is_some_and(|news| !news.is_empty());
        if !has_news && need >= Discovery::Buy && self.policy.may_buy(need, news.is_some(), now) {
            self.buy_pass();
        }
    }

    fn buy_pass(&mut self) {
        let epoch = self.epoch();
        let key = PublicKey(self.random.random());
        self.passes.push(Pass { key, bought: epoch });
        let revealed = self.ask(self.passes.len() - 1);
        self.policy.handle_purchase(revealed, self.world.now);
    }

    /// The new relays that a pass shows, unless it has lapsed.
    fn ask(&mut self, pass: usize) -> Option<Vec<RelayId>> {
        let Pass { key, bought } = self.passes[pass];
        let epoch = self.epoch();
        (epoch - bought <= 3 * DAY).then(|| self.learn(&self.network.deal(key, epoch)))
    }

    fn learn(&mut self, shown: &[RelayId]) -> Vec<RelayId> {
        let epoch = self.epoch();
        let mut news = Vec::new();
        for relay in shown {
            let member = self.network.members[number(*relay)];
            if !self.contacts.contains_key(relay) {
                self.make_room();
                let state = if member.left.is_some() { State::Down } else { State::Up };
                let local = self.world.relays.len();
                self.world.relays.push(Relay { is_exit: member.is_exit, state, ..exit(20.0) });
                self.contacts
                    .insert(*relay, Contact { local, first_seen: epoch, last_seen: epoch });
                news.push(*relay);
            }
            self.contacts.get_mut(relay).unwrap().last_seen = epoch;
        }
        news
    }

    /// Drops a contact that has failed, or else the one that is least likely to last.
    fn make_room(&mut self) {
        if self.contacts.len() < MAX_CONTACTS {
            return;
        }
        let rank = |contact: &Contact| {
            let is_up = self.world.relays[contact.local].state == State::Up;
            let has_failed = self.world.failed.contains(&contact.local);
            let survival = contact.survival(self.epoch() + 2 * DAY);
            (is_up && self.world.is_prepaid(contact.local), !has_failed, survival.to_bits())
        };
        let worst = *self.contacts.iter().min_by_key(|(_, contact)| rank(contact)).unwrap().0;
        let worst = self.contacts.remove(&worst).unwrap();
        self.world.relays[worst.local].is_known = false;
    }

    /// The chance that some contact still works after so many days away from now.
    fn odds(&self, days: u64) -> f64 {
        let survival = (1.0 - self.network.case.hazard()).powi((days * DAY) as i32);
        let members = self.contacts.keys().map(|relay| self.network.members[number(*relay)]);
        let working = members.filter(|member| member.left.is_none());
        let fails = |member: Member| if member.is_lasting { 0.0 } else { 1.0 - survival };
        1.0 - working.map(fails).product::<f64>()
    }

    fn epoch(&self) -> u64 {
        self.world.epoch().0
    }
}

fn params() -> Params {
    Params::for_epoch_ms(EPOCH.as_millis() as u64)
}

fn age(since: u64, epoch: u64) -> Duration {
    (epoch - since) as u32 * EPOCH
}

/// Means over several users' first weeks. Fees are in MB a day.
#[derive(Debug, Default)]
struct Figures {
    channels: f64,
    passes: f64,
    /// The share of weeks in which the fees were over 3.
    dear_weeks: f64,
    /// The odds of coming back after 1, 2 and 7 days, for a user who leaves at any moment.
    odds: [f64; 3],
}

fn measure(case: Case, seeds: Range<u64>) -> Figures {
    const FEE_MB: f64 = 1.048_576;
    let weeks = ((seeds.end - seeds.start) * WEEKS) as f64;
    let mut figures = Figures::default();
    for seed in seeds {
        let mut user = User::new(case, seed);
        let mut paid = [0; 2];
        for _ in 0..WEEKS {
            for _ in 0..7 * DAY {
                user.live_an_epoch();
                for (mean, days) in figures.odds.iter_mut().zip([1, 2, 7]) {
                    *mean += user.odds(days) / weeks / (7 * DAY) as f64;
                }
            }
            let before = paid;
            paid = [user.world.channels.len(), user.passes.len()];
            let [channels, passes] = [0, 1].map(|at| (paid[at] - before[at]) as f64 * FEE_MB / 7.0);
            figures.channels += channels / weeks;
            figures.passes += passes / weeks;
            figures.dear_weeks += f64::from(channels + passes > 3.0) / weeks;
        }
    }
    figures
}

#[test]
fn a_light_user_pays_three_megabytes_a_day_at_most_and_likely_comes_back_after_two_days() {
    let figures = measure(LIGHT, 0..8);
    assert!(figures.channels + figures.passes <= 3.0 && figures.odds[1] > 0.5, "{figures:?}");
}

#[test]
fn a_two_hop_user_buys_no_pass_for_a_path_whose_channels_it_cannot_afford() {
    let mut user = User::new(Case { hops: Hops::Two, churn: 0.0, ..LIGHT }, 0);
    for _ in 0..DAY {
        user.live_an_epoch();
    }
    assert!(user.passes.len() <= 3, "{} passes", user.passes.len());
}

#[test]
#[ignore = "prints the journal's table, in a few minutes"]
fn fees_and_odds() {
    let cases = [
        LIGHT,
        Case { churn: 0.0, ..LIGHT },
        Case { lasting: 0.1, ..LIGHT },
        Case { megabytes_a_day: 200, ..LIGHT },
        Case { hops: Hops::Two, ..LIGHT },
        Case { hops: Hops::Two, churn: 0.0, ..LIGHT },
    ];
    std::thread::scope(|scope| {
        for case in cases {
            scope.spawn(move || println!("{case:?}\n    {:.3?}", measure(case, 0..50)));
        }
    });
}
