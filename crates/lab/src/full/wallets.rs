//! Which users have which wallet.
//!
//! A newcomer has one of its own. A founder opens a channel or two in a whole run, so one of its own would show
//! only what a wallet's first channel costs. Founders share theirs, which soon hold the notes that an old
//! wallet does.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::num::NonZeroU32;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use rayon::prelude::*;
use tollgate_protocol::{Allocation, Amount, Digest, SecretKey};
use tollgate_wallet::Gift;

use super::latency;
use super::setup::Setup;
use super::twin::DuplicatedRoute;
use super::world::World;
use crate::generator::{Hop, UserWallet};
use crate::outages;
use crate::population::Member;
use crate::scenario::EventKind;

/// At Driftway's rates, such a wallet opens 11 channels in the first epoch.
const FOUNDERS_TO_A_WALLET: usize = 32;
/// They can also ask validators directly, as in the live form. The rest came by invitation.
const USERS_WITH_THE_NETWORK_FILE: usize = 2_000;
/// More than anyone spends in a run.
const CREDIT: Amount = Amount(1 << 41);
const GIFT: Amount = Amount(1 << 38);

/// The wallet of some users, which starts when one of them first needs it.
pub struct SharedWallet {
    /// The first of them.
    owner: usize,
    users: NonZeroU32,
    /// The relays that carry its requests.
    relays: Arc<Mutex<[Option<usize>; UserWallet::ROUTES]>>,
    wallet: OnceLock<UserWallet>,
}

/// The users of each wallet. Those who share one are on one host and in one region, and meet the same faults.
pub fn deal(setup: &Setup) -> Vec<Vec<usize>> {
    let Setup { scenario, all, .. } = setup;
    let mut groups = Vec::<Vec<usize>>::new();
    let mut filling = HashMap::new();
    for (user, faults) in faults_of_users(setup).into_iter().enumerate().take(scenario.size.users) {
        let kind = (setup.host_of(Member::User(user)), all.users[user].traits.region, faults);
        let group = *filling.entry(kind).or_insert_with(|| {
            groups.push(Vec::new());
            groups.len() - 1
        });
        groups[group].push(user);
        if groups[group].len() == FOUNDERS_TO_A_WALLET {
            filling.remove(&kind);
        }
    }
    groups.extend((scenario.size.users..all.users.len()).map(|newcomer| vec![newcomer]));
    groups
}

/// The credit that users' and probers' wallets begin with.
pub fn allocations(setup: &Setup, groups: &[Vec<usize>]) -> Vec<Allocation> {
    let own = |member| Allocation { account: key(setup, member).id(), amount: CREDIT };
    let of_users = groups.par_iter().map(|users| match gift(setup, users[0]) {
        Some(gift) => Allocation { account: gift.account(), amount: gift.amount() },
        None => own(Member::User(users[0])),
    });
    let probers = (0..setup.all.probers.len()).into_par_iter().map(Member::Prober);
    of_users.chain(probers.map(own)).collect()
}

/// The key of a member's wallet. Attackers spend from their own, and would take its nonces.
pub fn key(setup: &Setup, member: Member) -> SecretKey {
    setup.keys.of(&format!("wallet/{:?}", member.role()), member.index())
}

fn gift(setup: &Setup, user: usize) -> Option<Gift> {
    let secret = || Digest(setup.keys.of("gift", user).seed()).prefix();
    (user >= setup.scenario.size.users).then(|| Gift::from_secret(secret(), GIFT))
}

/// For each user, a hash of the events that hit it and of its sides in partitions.
fn faults_of_users(Setup { scenario, all, .. }: &Setup) -> Vec<u64> {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    let mut faults = vec![0; all.users.len()];
    for (place, event) in scenario.events.iter().enumerate() {
        let sides = match &event.kind {
            EventKind::Join => continue,
            EventKind::Partition { sides, .. } => outages::deal(scenario, all, place, sides, None),
            _ => all.victims(scenario, place).into_iter().map(|victim| (victim, 0)).collect(),
        };
        for (member, side) in sides {
            if let Member::User(user) = member {
                faults[user] = hasher.hash_one((faults[user], place, side));
            }
        }
    }
    faults
}

impl SharedWallet {
    pub fn new(users: &[usize]) -> Arc<Self> {
        Arc::new(Self {
            owner: users[0],
            users: NonZeroU32::new(users.len() as u32).expect("it has an owner"),
            relays: Arc::default(),
            wallet: OnceLock::new(),
        })
    }

    /// One of its users has connected to this relay.
    pub fn fall_back_on(&self, relay: usize) {
        self.relays.lock()[UserWallet::ROUTES - 1] = Some(relay);
    }

    pub fn started(self: &Arc<Self>, world: &Arc<World>) -> &UserWallet {
        let mut is_new = false;
        let wallet = self.wallet.get_or_init(|| {
            is_new = true;
            self.create(world)
        });
        if is_new {
            tokio::spawn(self.clone().run(world.clone()));
        }
        wallet
    }

    fn create(&self, world: &Arc<World>) -> UserWallet {
        let owner = self.owner;
        let member = Member::User(owner);
        let hop = {
            let world = world.clone();
            let relays = self.relays.clone();
            move |route: usize| hop(&world, owner, &mut relays.lock()[route])
        };
        let wrap = |routes: Vec<_>| {
            let tapped = routes.into_iter().map(|route| world.recorder.tap(&world.network, route));
            let mut routes = DuplicatedRoute::fit(tapped.collect(), member, &world.member_faults);
            let is_walled = world.setup.scenario.network.users_reach_only_relays;
            if owner < USERS_WITH_THE_NETWORK_FILE && !is_walled {
                let fallback = routes.pop();
                routes.extend(world.routes(member).into_iter().chain(fallback));
            }
            routes
        };
        UserWallet::new(&world.network, key(&world.setup, member), self.users, hop, wrap)
    }

    /// Takes any gift, buys a pass, and goes on showing that.
    async fn run(self: Arc<Self>, world: Arc<World>) {
        let wallet = self.wallet.wait();
        let begin = async {
            match gift(&world.setup, self.owner) {
                Some(gift) => wallet.take_gift(gift).await?,
                None => wallet.resume(),
            }
            wallet.buy_pass().await
        };
        match Box::pin(begin).await {
            Ok((pass, _)) => {
                world.counters.passes.add(1);
                wallet.survey(&pass).await;
            }
            Err(error) => world.note_refusal(&error),
        }
    }
}

/// The relay that carries a user's request: the same as before, for as long as that is there.
fn hop(world: &World, user: usize, relay: &mut Option<usize>) -> Option<Hop> {
    let member = Member::User(user);
    if world.member_faults.is_down(member, world.now()) {
        return None;
    }
    let index = relay.take().or_else(|| world.pick_relay())?;
    let uplink = world.relays[index].open_to_users(world)?.uplink.clone();
    *relay = Some(index);
    let round_trip = latency::round_trip(world, user) + world.member_faults.sync(member)?;
    Some(Hop { uplink, round_trip })
}
