//! How long relays wait for their pay, with validators in Driftway's three regions.
//!
//! `TOLLGATE_VALIDATORS=31`, with `--nocapture`, tells the same stories with Driftway's committee.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use tollgate_engine::simulation::{Image, Simulation};
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_engine::{Application, Block, Priority, Quorum, Subject};
use tollgate_protocol::rpc::{Request, Response, RpcError};
use tollgate_protocol::{
    Action, AddressTag, Claims, Digest, Epoch, Era, NetworkId, Params, Rate, SecretKey, Signed,
    Transaction, TxResult, ValidatorId,
};
use tollgate_validator::wire::{After, Drained, Payload, PeerMessage, Word};

use crate::clients::Clients;
use crate::cluster::{Cluster, RELAY, Site, key};
use crate::one_liar::{Plan, lead_by, ms, read};
use crate::{IN_CALM, soon};

/// The shortest that have a whole grace, and time to bond before the first ends.
const EPOCH_MS: u64 = 10_000;
/// From the farthest relay to a validator.
const TRIP_MS: u64 = 100;
/// When that relay's claims arrive, and their copy at a second validator.
const CLAIMS_MS: [u64; 2] = [2 * TRIP_MS, 2 * TRIP_MS + 450];
/// When they reach the last validator that a roll call tries, if all the others have just gone.
const FAILOVER_MS: u64 = 2_150;

pub fn one_way(from: usize, to: usize) -> Duration {
    match (from % 3, to % 3) {
        (0, 1) | (1, 0) => ms(40),
        (0, 2) | (2, 0) => ms(70),
        (1, 2) | (2, 1) => ms(100),
        _ => ms(1),
    }
}

/// Runs a story while these members are starved: they are slow to check and seal claims, and their executors stay 3 s
/// behind a healthy member's.
pub async fn starving<T>(
    cluster: &Cluster,
    starved: &[&Site],
    healthy: &Site,
    story: impl Future<Output = T>,
) -> T {
    const BEHIND_MS: u64 = 3_000;
    const CHECKS_MS: u64 = 1_200;
    let starve = async {
        loop {
            for site in starved {
                let time = |site: &Site| site.milestones().executed.time;
                let is_far_enough = time(healthy).ms_since(time(site)) >= BEHIND_MS;
                let step_ms = if is_far_enough { 40 } else { 400 };
                site.machine.set_work_time(Priority::Ledger, ms(step_ms));
                site.machine.set_work_time(Priority::Checks, ms(CHECKS_MS));
            }
            cluster.simulation.wait(ms(50)).await;
        }
    };
    tokio::select! {
        biased;
        outcome = story => outcome,
        never = starve => never,
    }
}

/// While it is on, its validator never admits to being clear, or else signs as it is told.
#[derive(Default)]
struct HoldsOut {
    is_on: AtomicBool,
    signs: OnceLock<(NetworkId, After)>,
    /// It sends this member nothing at all.
    shuns: OnceLock<ValidatorId>,
}

struct Liar(SecretKey, Arc<HoldsOut>);

impl Interceptor for Liar {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let Self(key, plan) = self;
        let body = match (topic, PeerMessage::decode(&body)) {
            (Topic::Application, Ok(PeerMessage::Grace(word))) if plan.is_on.load(Relaxed) => {
                let of = word.subject();
                let word =
                    plan.signs.get().cloned().map_or(Word::Waiting(of), |(network, after)| {
                        Word::Signed(Signed::new(network, key, Drained { of, after, among: None }))
                    });
                PeerMessage::Grace(word).encode()
            }
            _ => body,
        };
        let to = Vec::from_iter(to.iter().copied().filter(|it| plan.shuns.get() != Some(it)));
        wire.send(topic, &to, body);
    }
}

#[derive(Default)]
struct Haste {
    is_on: AtomicBool,
    /// A hasty leader has had a signature that names a block.
    has_tried: AtomicBool,
    /// It has had one that names batches.
    has_left_out: AtomicBool,
}

/// While its haste is on, its blocks carry every signature that it has, and no batch.
struct Hasty(Arc<dyn Application>, Arc<Haste>);

#[async_trait]
impl Application for Hasty {
    fn propose(&self, ancestors: &[Block]) -> Bytes {
        let mut payload = Payload::decode(&self.0.propose(ancestors)).unwrap();
        if self.1.is_on.load(Relaxed) {
            payload.batches.clear();
            for after in payload.drained.iter().map(|signed| &signed.unverified().after) {
                self.1.has_tried.fetch_or(after.block().is_some(), Relaxed);
                self.1.has_left_out.fetch_or(!after.batches().is_empty(), Relaxed);
            }
        }
        payload.encode()
    }

    fn can_rest(&self) -> bool {
        self.0.can_rest()
    }

    fn see(&self, block: &Block, digest: Digest, parent: Digest) {
        self.0.see(block, digest, parent);
    }

    fn see_quorum(&self, digest: Digest, quorum: Quorum) {
        self.0.see_quorum(digest, quorum);
    }

    fn is_worth_waiting(&self, step: Duration) -> bool {
        self.0.is_worth_waiting(step)
    }

    async fn verify(&self, block: &Block) -> bool {
        self.0.verify(block).await
    }

    async fn endorse(&self, subject: &Subject, evidence: &[u8]) -> bool {
        self.0.endorse(subject, evidence).await
    }

    async fn complete_era(&self, draft: Era) -> Era {
        self.0.complete_era(draft).await
    }
}

struct World<'a> {
    cluster: &'a Cluster,
    clients: Clients<'a>,
    /// Of the first `f` validators, for when they lie.
    plan: Plan,
    holds_out: Arc<HoldsOut>,
    haste: Arc<Haste>,
}

impl World<'_> {
    fn faults(&self) -> usize {
        (self.cluster.hosts.len() - 1) / 3
    }

    /// The validators in the order in which they lead, from the present leader on.
    fn coming_leaders(&self) -> Vec<&Site> {
        let status = self.cluster.hosts.last().unwrap().status();
        let mut order = status.committee;
        let place = order.iter().position(|&id| Some(id) == status.leader).unwrap();
        order.rotate_left(place);
        let site = |id| self.cluster.hosts.iter().find(|site| site.machine.id() == id).unwrap();
        order.into_iter().map(site).collect()
    }

    /// Waits until so long before an epoch's end, and returns that epoch.
    async fn until_before_the_end(&self, lead_ms: u64) -> Epoch {
        let Cluster { simulation, hosts, .. } = self.cluster;
        let status = || hosts.last().unwrap().status();
        let left_ms = || status().epoch_ends_ms.ms_since(simulation.host().now());
        simulation.expect("an epoch with time left", IN_CALM, || left_ms() > lead_ms).await;
        simulation.wait(ms(left_ms() - lead_ms)).await;
        status().epoch
    }

    /// Keeps blocks coming, as a real network's load does.
    async fn loaded<T>(&self, story: impl Future<Output = T>) -> T {
        let Cluster { simulation, hosts, .. } = self.cluster;
        let load = async {
            loop {
                hosts[hosts.len() - 2].ask_and_forget(Request::Submit(read(simulation, 1)));
                simulation.wait(ms(150)).await;
            }
        };
        tokio::select! {
            biased;
            outcome = story => outcome,
            never = load => never,
        }
    }

    fn claims(&self, total: u64) -> Request {
        self.claims_of(total..total + 1)
    }

    fn claims_of(&self, totals: Range<u64>) -> Request {
        let receipts = totals.map(|total| self.clients.receipt(total)).collect();
        let claims = Claims { receipts, close: vec![] };
        let signed = Signed::new(self.cluster.network.id(), &key(RELAY), claims);
        Request::Submit(Transaction::Claims(signed))
    }

    /// Crosses an epoch's end, with a fault so long before it, and claims that come at these times after.
    /// Checks that the payout covers them, and returns how long it took to reach the farthest relay.
    async fn wait_ms(&self, name: &str, lead_ms: u64, claims_ms: &[u64], fault: impl Fn()) -> u64 {
        let Cluster { simulation, hosts, network, .. } = self.cluster;
        let now = || simulation.host().now();
        let running = || hosts.iter().rev().filter(|site| site.machine.status().is_some());
        let status = || running().next().unwrap().status();
        let has_time = || status().epoch_ends_ms.ms_since(now()) > lead_ms;
        simulation.expect("an epoch with time left", IN_CALM, has_time).await;
        let (epoch, end) = (status().epoch, status().epoch_ends_ms);
        simulation.wait(ms(end.ms_since(now()) - lead_ms)).await;
        fault();
        let claim = async |(site, &after_ms): (&Site, &u64)| {
            simulation.wait(ms(end.plus_ms(after_ms).ms_since(now()))).await;
            let answer = site.ask(self.claims(10_000 * epoch.0 + after_ms)).await;
            let Some(Response::Proof(proof)) = answer else { panic!("{name}: {answer:?}") };
            let result = &proof.verify(network).unwrap().0.result;
            let is_in_time = matches!(result, TxResult::Saved { epoch: of, .. } if *of == epoch);
            assert!(
                is_in_time,
                "{name}: claims that came {after_ms} ms after the end were shut out"
            );
        };
        let paid = async |site: &Site| {
            while site.ask(Request::Payout(epoch, key(RELAY).id())).await.is_none() {
                simulation.wait(ms(10)).await;
            }
            now().ms_since(end) + TRIP_MS
        };
        let claims = join_all(running().zip(claims_ms).map(claim));
        let both = async { futures::join!(claims, join_all(running().take(3).map(paid))) };
        let waited_ms = soon(simulation, name, both).await.1.into_iter().max().unwrap();
        println!("{} validators, {name}: {waited_ms} ms", hosts.len());
        waited_ms
    }
}

fn tell(story: impl AsyncFnOnce(&World)) {
    let _ = tracing_subscriber::fmt::try_init();
    let validators = std::env::var("TOLLGATE_VALIDATORS").map_or(10, |n| n.parse().unwrap());
    Simulation::run(1, async |simulation| {
        simulation.set_distances(one_way);
        let params = Params::for_epoch_ms(EPOCH_MS);
        let mut cluster = Cluster::with(&simulation, validators, params, 256);
        let plan = lead_by(&mut cluster);
        let haste = Arc::<Haste>::default();
        let censor = cluster.wrapper.take().unwrap();
        let holds_out = Arc::<HoldsOut>::default();
        for number in 0..validators {
            let may_lie = number < (validators - 1) / 3;
            cluster.interceptor =
                may_lie.then(|| Arc::new(Liar(key(number), holds_out.clone())) as _);
            let censor = censor.clone();
            let haste = haste.clone();
            // Haste is safe in any number of leaders, and over f make sure that it is tried.
            cluster.wrapper = Some(Arc::new(move |honest| match may_lie {
                true => Arc::new(Hasty(censor(honest), haste.clone())),
                false if number % 2 == 0 => Arc::new(Hasty(honest, haste.clone())),
                false => honest,
            }));
            cluster.add(number, false);
        }
        let well = || cluster.hosts.iter().all(|site| site.machine.is_well());
        simulation.expect("a start", IN_CALM, well).await;
        let clients = Clients::new(&cluster);
        let stake = cluster.network.params().relay_stake;
        let bond = Action::Relay { stake, claim: Rate::mbps(50), tag: AddressTag([0; 16]) };
        soon(&simulation, "a bond", clients.order(&key(RELAY), bond)).await;
        soon(&simulation, "a channel", clients.open_channel()).await;
        story(&World { cluster: &cluster, clients, plan, holds_out, haste }).await;
    });
}

#[test]
fn relays_are_paid_within_two_and_a_half_seconds_in_calm_and_with_the_next_leader_killed() {
    tell(async |world| {
        assert!(world.wait_ms("calm", 0, &CLAIMS_MS, || ()).await <= 2_200);
        for (lead_ms, turn) in [(1_000, 4), (0, 1)] {
            let kill = || world.coming_leaders()[turn].machine.kill();
            let name = format!("a leader killed {lead_ms} ms before the end");
            assert!(world.wait_ms(&name, lead_ms, &CLAIMS_MS, kill).await <= 2_500);
        }
    });
}

#[test]
fn with_a_third_of_the_validators_gone_relays_have_time_to_find_a_live_one() {
    tell(async |world| {
        let leaders = || world.coming_leaders().into_iter().skip(1).take(world.faults());
        let kill = || leaders().for_each(|site| site.machine.kill());
        let name = "the next f leaders killed at the end";
        assert!(world.wait_ms(name, 0, &[CLAIMS_MS[0], FAILOVER_MS], kill).await <= 5_000);
        assert!(world.wait_ms("an epoch later", 0, &CLAIMS_MS, || ()).await <= 2_500);
    });
}

#[test]
fn leaders_who_bring_early_signatures_and_no_claims_shut_none_out() {
    tell(async |world| {
        world.haste.is_on.store(true, Relaxed);
        let claims_ms = [200, 350, 420, 490];
        for _ in 0..3 {
            assert!(world.wait_ms("most are hasty", 0, &claims_ms, || ()).await <= 2_000);
        }
        world.haste.has_tried.store(false, Relaxed);
        // Claims are then proposed before the cutoff, and executed after it.
        world.cluster.hosts.iter().for_each(|it| it.machine.disk().set_sync_time(ms(20)));
        for epochs in 1..=12 {
            assert!(world.wait_ms("slow disks too", 0, &claims_ms, || ()).await <= 2_500);
            if epochs >= 3 && world.haste.has_tried.load(Relaxed) {
                return;
            }
        }
        panic!("no hasty leader had a signature that named a proposed block");
    });
}

#[test]
fn a_leader_that_has_every_signature_settles_nothing_without_the_batches_that_they_name() {
    tell(async |world| {
        world.haste.is_on.store(true, Relaxed);
        // Every batch then takes so long to check that none is proposed before the cutoff.
        for site in &world.cluster.hosts {
            site.machine.set_work_time(Priority::Checks, ms(350));
        }
        for _ in 0..3 {
            assert!(world.wait_ms("slow checks", 0, &[450], || ()).await <= 3_000);
        }
        assert!(world.haste.has_left_out.load(Relaxed), "no hasty leader had such a signature");
    });
}

#[test]
fn members_that_execute_slowly_hold_up_no_payout() {
    tell(async |world| {
        let slow = &world.cluster.hosts[..2];
        let slow_down =
            || slow.iter().for_each(|site| site.machine.set_work_time(Priority::Ledger, ms(250)));
        assert!(
            world.wait_ms("two execute slowly", 1_000, &CLAIMS_MS[..1], slow_down).await <= 1_700
        );
    });
}

#[test]
fn members_that_execute_slowly_date_the_end_by_its_votes() {
    tell(async |world| {
        // The wrapper of those that may lie passes on no votes.
        let slow = &world.cluster.hosts[world.faults()..][..2];
        let slow_down =
            || slow.iter().for_each(|site| site.machine.set_work_time(Priority::Ledger, ms(250)));
        assert!(world.wait_ms("two slow at the end", 0, &CLAIMS_MS[..1], slow_down).await <= 1_700);
    });
}

#[test]
fn a_member_that_is_seconds_behind_holds_up_no_payout_and_sends_its_claims_elsewhere_in_time() {
    tell(async |world| {
        let Cluster { simulation, hosts, .. } = world.cluster;
        let starved = &hosts[world.faults()];
        let refusal = async |request| starved.ask_together(vec![request]).await?.remove(0).err();
        let story = async {
            world.until_before_the_end(8_000).await;
            let mut waits = Vec::new();
            let mut refusals = Vec::new();
            for _ in 0..3 {
                let epoch = world.until_before_the_end(3_500).await;
                let end = hosts.last().unwrap().status().epoch_ends_ms;
                // The first two are held when it finds that it lags.
                let refused = async |(request, lead_ms): (Request, u64)| {
                    simulation.wait(ms(3_500 - lead_ms)).await;
                    (refusal(request).await, simulation.host().now() < end)
                };
                let requests = [
                    (world.claims(10_000 * epoch.0 + 1), 3_500),
                    (Request::Payout(epoch, key(RELAY).id()), 3_500),
                    (world.claims(10_000 * epoch.0 + 2), 100),
                    (Request::Clock, 100),
                ];
                let wait = world.wait_ms("one is 3 s behind", 0, &CLAIMS_MS[..1], || ());
                let (waited_ms, refused) = futures::join!(wait, join_all(requests.map(refused)));
                waits.push(waited_ms);
                refusals.extend(refused);
            }
            assert!(waits.iter().all(|waited_ms| *waited_ms <= 1_700), "{waits:?}");
            assert_eq!(refusals, vec![(Some(RpcError::CatchingUp), true); 12]);
            world.until_before_the_end(4_000).await;
            assert_eq!(refusal(Request::Clock).await, None, "it abstains from a settled epoch");
        };
        world.loaded(starving(world.cluster, &[starved], hosts.last().unwrap(), story)).await;
    });
}

#[test]
fn a_member_that_restarts_after_it_has_abstained_still_takes_no_claims_for_that_end() {
    tell(async |world| {
        let Cluster { simulation, hosts, .. } = world.cluster;
        let starved = &hosts[world.faults()];
        let healthy = hosts.last().unwrap();
        let story = async {
            world.until_before_the_end(8_000).await;
            let abstains = world.until_before_the_end(1_800);
            let epoch = starving(world.cluster, &[starved], healthy, abstains).await;
            assert!(starved.ask(Request::Clock).await.is_none(), "it has not abstained");
            starved.machine.kill();
            starved.machine.set_work_time(Priority::Ledger, Duration::ZERO);
            starved.machine.set_work_time(Priority::Checks, Duration::ZERO);
            starved.machine.boot();
            let serves = || starved.machine.is_well() && starved.status().voting;
            simulation.expect("a restart", IN_CALM, serves).await;
            assert!(starved.status().settled_epoch < Some(epoch), "it restarted too slowly");
            assert!(starved.ask(world.claims(10_000 * epoch.0 + 1)).await.is_none());
        };
        world.loaded(story).await;
    });
}

#[test]
fn a_member_that_votes_while_it_waits_for_a_ledger_holds_up_no_payout_for_long() {
    tell(async |world| {
        let wiped = &world.cluster.hosts[world.faults()].machine;
        let wipe = || {
            wiped.restore(Image::default());
            wiped.set_work_time(Priority::Ledger, ms(20_000));
            wiped.boot();
        };
        let wait = world.wait_ms("one is wiped", 3_000, &CLAIMS_MS, wipe);
        assert!(world.loaded(wait).await <= 2_500);
    });
}

#[test]
fn an_earlier_halt_does_not_slow_the_claims_of_a_relay_whose_first_validator_has_gone() {
    tell(async |world| {
        let Cluster { simulation, hosts, .. } = world.cluster;
        let machines = Vec::from_iter(hosts.iter().map(|site| site.machine.clone()));
        let (one, other) = machines.split_at(machines.len() / 2);
        simulation.partition(one, other);
        // Each has a batch so large that it waits for a quorum.
        for (site, first) in hosts.iter().zip((1..).step_by(400)) {
            site.ask_and_forget(world.claims_of(first..first + 400));
        }
        simulation.wait(ms(90_000)).await;
        simulation.heal();
        simulation.wait(ms(2 * EPOCH_MS)).await;

        let epoch = world.until_before_the_end(0).await;
        let backup = async |(site, total): (&Site, u64)| {
            simulation.wait(ms(CLAIMS_MS[1])).await;
            assert!(site.ask_as_backup(world.claims(total)).await.is_some());
        };
        let paid = async {
            let end = simulation.host().now();
            assert!(hosts[0].ask(Request::Payout(epoch, key(RELAY).id())).await.is_some());
            simulation.host().now().ms_since(end) + TRIP_MS
        };
        let (_, waited_ms) = futures::join!(join_all(hosts.iter().zip(10_000..).map(backup)), paid);
        assert!(waited_ms <= 2_500, "{waited_ms} ms");
    });
}

#[test]
fn nobody_abstains_for_being_as_slow_as_a_quorum_or_for_blocks_that_liars_keep_from_it() {
    tell(async |world| {
        let hosts = &world.cluster.hosts;
        let nobody_abstains = async || {
            for _ in 0..2 {
                world.until_before_the_end(4_000).await;
                world.until_before_the_end(10).await;
                let clocks = join_all(hosts.iter().map(|site| site.ask(Request::Clock))).await;
                assert!(clocks.iter().all(Option::is_some), "{clocks:?}");
            }
        };
        let story = async {
            // With f + 1 slow, every quorum has one of them.
            let slow = &hosts[..=world.faults()];
            slow.iter().for_each(|site| site.machine.set_work_time(Priority::Ledger, ms(120)));
            nobody_abstains().await;
            slow.iter().for_each(|it| it.machine.set_work_time(Priority::Ledger, Duration::ZERO));
            world.holds_out.shuns.set(hosts.last().unwrap().machine.id()).unwrap();
            nobody_abstains().await;
        };
        world.loaded(story).await;
    });
}

#[test]
fn claims_that_wait_for_a_slow_ledger_at_the_cutoff_came_in_time() {
    tell(async |world| {
        let slow = &world.cluster.hosts.last().unwrap().machine;
        for block_ms in [200, 260, 320] {
            let slow_down = || slow.set_work_time(Priority::Ledger, ms(block_ms));
            world.wait_ms("a slow ledger has the claims", 0, &[980], slow_down).await;
            slow.set_work_time(Priority::Ledger, Duration::ZERO);
        }
    });
}

#[test]
fn liars_who_censor_and_hold_out_shut_no_claims_out() {
    tell(async |world| {
        let hold_out = || world.holds_out.is_on.store(true, Relaxed);
        assert!(world.wait_ms("f hold out", 0, &CLAIMS_MS, hold_out).await <= 3_000);
        world.holds_out.is_on.store(false, Relaxed);
        // They vote for nothing now, and their blocks carry neither claims nor signatures.
        let censor = || *world.plan.lock() = Some(Box::new(Vec::new));
        assert!(world.wait_ms("f censor", 500, &CLAIMS_MS, censor).await <= 5_000);
    });
}

#[test]
fn liars_who_sign_for_batches_that_do_not_exist_neither_stall_the_log_nor_shut_claims_out() {
    tell(async |world| {
        let batches = (0..After::MAX_BATCHES).map(|it| Digest([it as u8; 32])).collect();
        let signs = (world.cluster.network.id(), After::Batches(None, batches));
        world.holds_out.signs.set(signs).unwrap();
        world.holds_out.is_on.store(true, Relaxed);
        assert!(world.wait_ms("f name no real batch", 0, &CLAIMS_MS, || ()).await <= 3_000);
        world.haste.is_on.store(true, Relaxed);
        for _ in 0..2 {
            assert!(world.wait_ms("most are hasty too", 0, &[980], || ()).await <= 5_000);
        }
    });
}

#[test]
fn liars_who_sign_at_once_and_keep_their_blocks_from_a_member_shut_out_none_of_its_claims() {
    tell(async |world| {
        let World { cluster, holds_out, haste, .. } = world;
        holds_out.signs.set((cluster.network.id(), After::Nothing)).unwrap();
        holds_out.shuns.set(cluster.hosts.last().unwrap().machine.id()).unwrap();
        holds_out.is_on.store(true, Relaxed);
        haste.is_on.store(true, Relaxed);
        for claims_ms in [980, 200, 700, 980, 450, 900] {
            world.wait_ms("f shun one member", 0, &[claims_ms], || ()).await;
        }
    });
}

#[test]
fn wrong_clocks_and_slow_disks_shut_no_claims_out() {
    tell(async |world| {
        let sites = &world.cluster.hosts;
        let skew = |error_ms| {
            sites[..world.faults()].iter().for_each(|it| it.machine.set_clock_error_ms(error_ms))
        };
        assert!(world.wait_ms("f clocks fast", 2_000, &CLAIMS_MS, || skew(480)).await <= 2_500);
        assert!(world.wait_ms("f clocks slow", 2_000, &CLAIMS_MS, || skew(-3_000)).await <= 3_500);
        skew(0);
        let slow = || sites.iter().for_each(|it| it.machine.disk().set_sync_time(ms(250)));
        // A block then takes 1.5 s, which no view has time for until the timeouts have followed.
        assert!(world.wait_ms("syncs of 250 ms", 3_000, &CLAIMS_MS, slow).await <= 15_000);
    });
}

/// Open: journal/bugs/bug-j13-late-payouts.md.
#[test]
#[should_panic(expected = "slow disks made the payout late")]
fn relays_are_paid_within_five_seconds_though_every_disk_is_slow() {
    tell(async |world| {
        let sites = &world.cluster.hosts;
        let slow = || sites.iter().for_each(|site| site.machine.disk().set_sync_time(ms(250)));
        let waited_ms = world.wait_ms("syncs of 250 ms", 3_000, &CLAIMS_MS, slow).await;
        assert!(waited_ms <= 13_000, "past today's bound: {waited_ms} ms");
        assert!(waited_ms <= 5_000, "slow disks made the payout late: {waited_ms} ms");
    });
}

/// The longest that the log stands still when one of four busy validators dies, so long after the start, and its
/// last messages reach only its nearest peer.
fn stall_ms(dies_ms: u64) -> u64 {
    let story = async |simulation: Simulation| {
        simulation.set_distances(one_way);
        let mut cluster = Cluster::with(&simulation, 4, Params::for_epoch_ms(600_000), 256);
        (0..4).for_each(|number| cluster.add(number, false));
        let sites = &cluster.hosts;
        simulation.expect("a start", IN_CALM, || sites.iter().all(|it| it.machine.is_well())).await;
        let load = async |number: usize| {
            simulation.wait(ms(15 * number as u64)).await;
            sites[number % 4].ask(Request::Submit(read(&simulation, 1))).await
        };
        let watch = async {
            simulation.wait(ms(dies_ms)).await;
            let machines = simulation.machines();
            simulation.cut(&machines[..1], &machines[1..3]);
            simulation.wait(ms(60)).await;
            machines[0].kill();
            let mut longest = Duration::ZERO;
            for _ in 0..6 {
                let height = sites[3].status().height;
                let goes_on = || sites[3].status().height > height;
                longest = longest.max(simulation.expect("a block", IN_CALM, goes_on).await);
            }
            longest.as_millis() as u64
        };
        futures::join!(watch, join_all((0..250).map(load))).0
    };
    Simulation::run(1, story).0
}

#[test]
fn a_validator_that_dies_in_the_middle_of_a_broadcast_stalls_the_log_only_briefly() {
    let stalls = Vec::from_iter((1_000..1_720).step_by(60).map(stall_ms));
    println!("{stalls:?}");
    assert!(stalls.iter().all(|&stall| stall <= 1_300), "{stalls:?}");
}
