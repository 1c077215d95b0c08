//! A measure, on virtual time, of the stages of a payout with Driftway's committee, witnesses and distances.
//!
//! ```text
//! TOLLGATE_STORY=killed,slow cargo test --release -p tollgate-validator --test simulation payout_stages -- --ignored --nocapture
//! ```
//!
//! The story has any of `killed` (a leader, 1 s before each end), `cut` (ten members, throughout), `slow` (two members
//! that have lost most of their CPU) and `behind` (one whose executor is 3 s behind).
//! `TOLLGATE_ENDS` is the number of ends, and `TOLLGATE_SEED` the seed.
//! Relays send and repeat their claims as real ones do. Work takes a fixed time, and bytes take none.

use std::cell::RefCell;
use std::num::NonZeroU32;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, pending};
use futures::stream::FuturesUnordered;
use tollgate_engine::Priority;
use tollgate_engine::simulation::Simulation;
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::{
    AccountTx, Action, AddressTag, Allocation, Amount, ByteCount, Claims, Digest, Epoch, Network,
    Params, Pay, Purchase, Rate, Receipt, SecretKey, Signed, Timestamp, Transaction, TxResult,
};
use tollgate_validator::Milestones;

use crate::IN_CALM;
use crate::clients::Clients;
use crate::cluster::{Cluster, Site, key};
use crate::one_liar::ms;
use crate::payout_wait::{one_way, starving};
use crate::witnesses::{ids, witnessed, witnesses};

const VALIDATORS: usize = 31;
/// Those that carry traffic. One note pays for their channels.
const RELAYS: usize = 217;
/// With fewer, chance would make a few late claims at one validator look like a crowd, as it does not among 40,000.
const ROSTER: usize = 1_860;
/// The shortest that lets a killed member return, and be forgotten, before the next end.
const EPOCH_MS: u64 = 8_000;
/// Each of the two steps of a block's execution, and a round of checks, at five times Driftway.
const USUAL_WORK_MS: [u64; 2] = [45, 8];
const SLOW_WORK_MS: [u64; 2] = [100, 30];
/// One relay in so many sends its last claims late, to arrive up to this long after the end.
const STRAGGLERS: (usize, u64) = (100, 990);
/// How long a relay waits for each validator before it asks the next, unless it is refused.
const HEDGES_MS: [u64; 3] = [450, 350, 60_000];

struct Relay {
    number: usize,
    key: SecretKey,
    channel: SecretKey,
}

struct World<'a> {
    cluster: &'a Cluster,
    relays: Vec<Relay>,
    /// The places of the validators that relays know to be up.
    live: Vec<usize>,
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

fn relay_key(number: usize) -> SecretKey {
    SecretKey::from_seed(Digest::of("relay", &number).0)
}

fn quantile(values: &[u64], percent: usize) -> u64 {
    let mut sorted = values.to_vec();
    sorted.sort_unstable();
    sorted[(sorted.len() - 1) * percent / 100]
}

fn set_work_times(site: &Site, [ledger, checks]: [u64; 2]) {
    site.machine.set_work_time(Priority::Ledger, ms(ledger));
    site.machine.set_work_time(Priority::Checks, ms(checks));
}

/// Bonds the relays, and opens a channel to each from one purse.
async fn enrol(cluster: &Cluster) -> Vec<Relay> {
    let network = &cluster.network;
    let clients = &Clients::new(cluster);
    let valid_through = Epoch(AccountTx::LIFE_EPOCHS);
    let bond = async |number| {
        let stake = network.params().relay_stake;
        let action = Action::Relay { stake, claim: Rate::mbps(50), tag: AddressTag([0; 16]) };
        let order = AccountTx { nonce: 0, valid_through, action };
        let order = Transaction::Account(Signed::new(network.id(), &relay_key(number), order));
        cluster.insist(Request::Submit(order), Some).await;
    };
    let purse = key(99);
    let (note, _) = futures::join!(clients.buy_note(&purse), join_all((0..ROSTER).map(bond)));
    let open = async |number: usize, notes: &[_]| {
        let key = relay_key(number);
        let purchase = Purchase::Channel { relay: key.id(), deposit: ByteCount(1 << 16) };
        let pay = Pay::new(network.id(), purse.id(), valid_through, number as u64, notes, purchase);
        let (payment, channel) = pay.sign(network.id(), &purse);
        let (result, _) = clients.submit(payment).await;
        assert!(result.channel(channel.id()).is_some(), "{result:?}");
        Relay { number, key, channel }
    };
    let mut relays = vec![open(0, &[(note.0, purse.clone())]).await];
    relays.extend(join_all((1..RELAYS).map(|number| open(number, &[]))).await);
    relays
}

impl World<'_> {
    fn now(&self) -> Timestamp {
        self.cluster.simulation.host().now()
    }

    async fn until(&self, time: Timestamp) {
        self.cluster.simulation.wait(ms(time.ms_since(self.now()))).await;
    }

    /// The three validators that a relay tries, in order.
    fn choices(&self) -> Vec<usize> {
        let mut live = self.live.clone();
        (0..3).map(|_| live.swap_remove(self.cluster.simulation.roll(..live.len()))).collect()
    }

    /// Has a receipt saved, and returns the epoch in which it counts and how long that took.
    async fn claim(&self, relay: &Relay, choices: &[usize], total: u64) -> (Epoch, u64) {
        let Cluster { simulation, hosts, network, .. } = self.cluster;
        let receipts = vec![*Receipt::sign(network.id(), &relay.channel, ByteCount(total))];
        let claims = Signed::new(network.id(), &relay.key, Claims { receipts, close: vec![] });
        let request = &Request::Submit(Transaction::Claims(claims));
        let send = async |place: usize, is_backup: bool| {
            simulation.wait(one_way(relay.number, place)).await;
            let answer = match is_backup {
                false => hosts[place].ask(request.clone()).await,
                true => hosts[place].ask_as_backup(request.clone()).await,
            };
            if answer.is_none() && hosts[place].machine.status().is_none() {
                pending::<()>().await;
            }
            simulation.wait(one_way(relay.number, place)).await;
            answer
        };
        let began = self.now();
        let mut asked = FuturesUnordered::new();
        let mut untried = choices.iter().zip(HEDGES_MS);
        let answer = loop {
            let next = untried.next();
            if let Some((&place, _)) = next {
                asked.push(send(place, !asked.is_empty()));
            }
            tokio::select! {
                biased;
                answer = asked.next() => if let Some(answer) = answer.expect("all three refused") {
                    break answer;
                },
                () = simulation.wait(next.map_or(IN_CALM, |(_, hedge_ms)| ms(hedge_ms))) => {
                    assert!(next.is_some(), "nobody answered");
                }
            }
        };
        let Response::Proof(proof) = answer else { panic!("{answer:?}") };
        let TxResult::Saved { epoch, .. } = proof.verify(network).unwrap().0.result else {
            panic!()
        };
        (epoch, self.now().ms_since(began))
    }

    /// A relay's last call and its last claims. Returns how long those took to be saved.
    async fn end_epoch(
        &self,
        relay: &Relay,
        choices: &[usize],
        epoch: Epoch,
        end: Timestamp,
    ) -> u64 {
        let simulation = &self.cluster.simulation;
        let last_call = async {
            if relay.number.is_multiple_of(2) {
                self.until(Timestamp(end.0 - simulation.roll(500..1_500))).await;
                self.claim(relay, choices, 1_000 * epoch.0 + 1).await;
            }
        };
        let last = async {
            let trip = |place: usize| one_way(relay.number, place).as_millis() as u64;
            // Its clock is the middle one of three validators', and so a trip late.
            let mut late_ms = quantile(&Vec::from_iter(choices.iter().copied().map(trip)), 50);
            let is_up = self.cluster.hosts[choices[0]].machine.status().is_some();
            let is_straggler = relay.number % STRAGGLERS.0 == 1;
            if is_straggler {
                late_ms = simulation.roll(500..STRAGGLERS.1) - trip(choices[0]);
            }
            self.until(end.plus_ms(late_ms)).await;
            let is_up = is_up && self.cluster.hosts[choices[0]].machine.status().is_some();
            let (counted, took_ms) = self.claim(relay, choices, 1_000 * epoch.0 + 2).await;
            assert!(counted == epoch || (is_straggler && !is_up), "timely claims were shut out");
            took_ms
        };
        futures::join!(last_call, last).1
    }

    /// When a validator had the settling block proposed, final, executed, cosigned and certified.
    async fn stages(&self, place: usize, epoch: Epoch, end: Timestamp) -> Option<[u64; 5]> {
        let site = &self.cluster.hosts[place];
        let mut seen = Vec::<(u64, Milestones)>::new();
        self.until(end).await;
        while seen.last().is_none_or(|(_, last)| last.served < Some(epoch)) {
            site.machine.status()?;
            self.cluster.simulation.wait(ms(5)).await;
            seen.push((self.now().ms_since(end), site.milestones()));
        }
        let (executed, settling) =
            seen.iter().find(|(_, at)| at.executed.settled == Some(epoch))?;
        let settling = settling.executed;
        let first = |stage: fn(&Milestones) -> u64| {
            seen.iter().find(|(_, at)| stage(at) >= settling.height).map(|(after_ms, _)| *after_ms)
        };
        let finalized = first(|at| at.finalized)?;
        let cosigned = first(|at| at.cosigned)?;
        Some([settling.time.ms_since(end), finalized, *executed, cosigned, seen.last()?.0])
    }

    /// Crosses an end, and returns the median of each stage, the 99th percentile of the payouts, and a claim's median.
    async fn measure(&self, kills: bool) -> [u64; 7] {
        let Cluster { simulation, hosts, .. } = self.cluster;
        let observer = &hosts[self.live[0]];
        let has_time = || observer.status().epoch_ends_ms.ms_since(self.now()) > 2_000;
        simulation.expect("an epoch with time left", IN_CALM, has_time).await;
        let epoch = observer.status().epoch;
        let end = observer.status().epoch_ends_ms;
        let killed = RefCell::new(None);
        let kill = async {
            self.until(Timestamp(end.0 - 1_000)).await;
            let status = observer.status();
            let turn = status.committee.iter().position(|&id| Some(id) == status.leader).unwrap();
            let next = status.committee[(turn + 1) % VALIDATORS];
            *killed.borrow_mut() = hosts.iter().find(|site| kills && site.machine.id() == next);
            killed.borrow().inspect(|site| site.machine.kill());
        };
        let choices = Vec::from_iter(self.relays.iter().map(|_| self.choices()));
        let relays = self.relays.iter().zip(&choices);
        let (saved, stages, ()) = futures::join!(
            join_all(relays.clone().map(|(relay, to)| self.end_epoch(relay, to, epoch, end))),
            join_all(self.live.iter().map(|&place| self.stages(place, epoch, end))),
            kill
        );
        killed.take().inspect(|site| site.machine.boot());
        let paid = |(relay, choices): (&Relay, &Vec<usize>)| {
            let answered = |place: &usize| {
                let [.., served] = stages[self.live.binary_search(place).unwrap()]?;
                Some(served + one_way(relay.number, *place).as_millis() as u64)
            };
            // Its question waits at two validators by then.
            choices[..2].iter().filter_map(answered).min().unwrap()
        };
        let paid = Vec::from_iter(relays.map(paid));
        std::array::from_fn(|column| match column {
            5 => quantile(&paid, 99),
            6 => quantile(&saved, 50),
            _ => quantile(&Vec::from_iter(stages.iter().flatten().map(|it| it[column])), 50),
        })
    }
}

#[test]
#[ignore = "a measure, which takes minutes"]
fn the_stages_of_a_payout_among_thirty_one_validators() {
    let _ = tracing_subscriber::fmt::try_init();
    let story = std::env::var("TOLLGATE_STORY").unwrap_or_default();
    Simulation::run(setting("TOLLGATE_SEED", 1), async |simulation| {
        simulation.set_distances(one_way);
        let all = witnesses([0, 1, 2, 3, 4, 5, 6]);
        (0..).zip(&all).for_each(|(region, witness)| witness.region.set(Some(region)));
        let mut cluster =
            Cluster::with(&simulation, VALIDATORS, Params::for_epoch_ms(EPOCH_MS), 256);
        let mut genesis = cluster.network.genesis().clone();
        let funds =
            |number| Allocation { account: relay_key(number).id(), amount: Amount(1 << 40) };
        genesis.accounts.extend((0..ROSTER).map(funds));
        cluster.network = Network::new(genesis).unwrap();
        cluster.witnesses = ids(&all);
        cluster.rate_limits.work_us_per_s = NonZeroU32::MAX;
        cluster.rate_limits.all_work_us_per_s = NonZeroU32::MAX;
        (0..VALIDATORS).for_each(|number| cluster.add(number, false));
        let measure = async {
            let well = || cluster.hosts.iter().all(|site| site.machine.is_well());
            simulation.expect("a start", IN_CALM, well).await;
            let relays = enrol(&cluster).await;
            let mut live = Vec::from_iter(0..VALIDATORS);
            for _ in 0..if story.contains("cut") { 10 } else { 0 } {
                cluster.hosts[live.remove(simulation.roll(..live.len()))].machine.kill();
            }
            // By then the relays are on the roster, and the dead are no news.
            simulation.wait(Duration::from_millis(EPOCH_MS)).await;
            cluster.hosts.iter().for_each(|site| set_work_times(site, USUAL_WORK_MS));
            for &place in live.iter().rev().take(if story.contains("slow") { 2 } else { 0 }) {
                set_work_times(&cluster.hosts[place], SLOW_WORK_MS);
                cluster.hosts[place].machine.disk().set_sync_time(ms(10));
            }
            let behind = live.iter().skip(1).take(story.contains("behind").into());
            let behind = Vec::from_iter(behind.map(|&place| &cluster.hosts[place]));
            let healthy = &cluster.hosts[live[0]];
            let world = World { cluster: &cluster, relays, live };
            println!("{story}: proposed, final, executed, cosigned, certified, 99% paid, a claim");
            let ends = async {
                for _ in 0..setting("TOLLGATE_ENDS", 5) {
                    println!("{:?}", world.measure(story.contains("killed")).await);
                }
            };
            starving(&cluster, &behind, healthy, ends).await;
        };
        witnessed(&cluster, &all, measure).await;
    });
}
