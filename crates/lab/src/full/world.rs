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
use tollgate_protocol::{Network, RelayId};
use tollgate_relay::LedgerTime;
use tollgate_uplink::{Route, Uplink};
use tollgate_wallet::WalletError;

use super::findings::Counts;
use super::goodput::Goodput;
use super::identity::Identity;
use super::link::Link;
use super::mail::Mail;
use super::member_faults::MemberFaults;
use super::setup::Setup;
use super::twin::DuplicatedRoute;
use crate::attack::{AttackEvent, WithheldReceipts};
use crate::generator::{Announcer, Spawner, Strain};
use crate::libc_shim;
use crate::population::Member;
use crate::rig::{Connections, RoundTrip};
use crate::timeline::Timeline;

/// One generator host's view of a run under way.
pub struct World {
    pub setup: Setup,
    pub network: Network,
    /// Takes entries about anyone.
    pub recorder: Recorder,
    /// Takes only those about this host's relays.
    pub own_record: Recorder,
    pub mail: Mail,
    pub connections: Connections,
    /// From the same addresses. A flood on a shared connection would delay others before any validator saw it.
    pub attacker_connections: Connections,
    pub member_faults: Arc<MemberFaults>,
    pub announcer: Announcer,
    /// How long members waited. See [`Self::waited`].
    pub waits: Timeline,
    /// How many relays a validator keeps connected between their announcements. The rest dial anew each time.
    pub kept_connections: usize,
    pub spawner: Spawner,
    /// In the population's order, as are `links`.
    pub relays: Vec<ModelRelay>,
    pub links: Vec<Mutex<Link>>,
    /// Those of this host's relays.
    pub identities: RwLock<HashMap<RelayId, Arc<Identity>>>,
    /// How likely a user is to try each relay.
    pub odds: RwLock<Option<WeightedIndex<f64>>>,
    /// Keeps the ledger's time for everyone.
    pub observer: Uplink,
    /// Its last reading. Every receipt needs the time, and they must not queue for one lock.
    pub clock: RwLock<(LedgerTime, Instant)>,
    /// How many epochs have ended.
    pub ended: watch::Sender<u64>,
    pub counters: RunCounters,
    pub goodput: Arc<Goodput>,
}

/// A relay, under whatever key it has.
pub struct ModelRelay {
    pub index: usize,
    pub state: Mutex<RelayState>,
    /// Good bytes that honest users got through it.
    pub delivered: Counter,
    /// The part of those for which it was their second hop.
    pub indirect: Counter,
    /// What it has submitted, if it hoards or replays.
    pub withheld: Arc<WithheldReceipts>,
}

#[derive(Default)]
pub struct RelayState {
    /// Its key, while that is bonded.
    pub identity: Option<Arc<Identity>>,
    pub score_bps: Option<f64>,
    /// What probes and audits moved through it, by epoch.
    pub probed_bytes: Vec<u64>,
}

/// What a run counts as it goes.
#[derive(Default)]
pub struct RunCounters {
    pub receipts: Counter,
    pub claimed: Counter,
    pub opened: Counter,
    pub given_back: Counter,
    pub passes: Counter,
    pub announcements: Counter,
    pub refusals: Counter,
    pub reports: Counter,
    pub carried_bytes: Counter,
    /// How often a member woke, and how often too late.
    pub wakings: Counter,
    pub late_wakings: Counter,
    pub first_byte_s: Mutex<Vec<f64>>,
    pub attack_events: Mutex<Vec<AttackEvent>>,
}

#[derive(Default)]
pub struct Counter(AtomicU64);

impl World {
    /// The time, in epochs of the usual length since the first block.
    pub fn now(&self) -> f64 {
        self.member_faults.now()
    }

    /// When users stop.
    pub fn closing_time(&self) -> f64 {
        self.setup.scenario.epochs as f64
    }

    /// Records that a member in this region has got something that it waited for.
    pub fn waited(&self, what: &str, region: usize, wait_ms: u64) {
        self.waits.add(format_args!("{what},{region},{wait_ms}"));
    }

    pub fn epochs(&self, count: f64) -> Duration {
        Duration::from_secs_f64(count.max(0.0) * self.setup.scenario.size.epoch_s)
    }

    /// Sleeps until a time in epochs.
    pub async fn until(&self, epoch: f64) {
        self.sleep_until(self.member_faults.start + self.epochs(epoch)).await;
    }

    /// Sleeps, and notes whether this machine was too busy to wake it in time.
    pub async fn sleep_until(&self, moment: Instant) {
        if moment > Instant::now() {
            tokio::time::sleep_until(moment).await;
            self.note_waking(moment.elapsed());
        }
    }

    /// Counts a piece of work that began so long after it was due.
    pub fn note_waking(&self, delay: Duration) {
        self.counters.wakings.add(1);
        if delay > Strain::TOO_LATE {
            self.counters.late_wakings.add(1);
            if self.counters.late_wakings.get().is_multiple_of(20_000) {
                eprintln!("{:6.3}  the generator is {delay:.1?} behind", self.now());
            }
        }
    }

    /// Counts something that a wallet has given up on.
    pub fn note_refusal(&self, error: &WalletError) {
        tracing::debug!(%error, "a wallet was refused");
        self.counters.refusals.add(1);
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
        let place = self.setup.place_on_host(member);
        let error_s = self.setup.all.traits(member).clock_error_s;
        if error_s == 0.0 && !self.member_faults.ever_skews(member) {
            return self.spawner.spawn(place, task);
        }
        let member_faults = self.member_faults.clone();
        let mut task = Box::pin(task);
        self.spawner.spawn(
            place,
            std::future::poll_fn(move |context| {
                libc_shim::skewed(error_s + member_faults.skew_s(member), || {
                    task.as_mut().poll(context)
                })
            }),
        );
    }

    /// A member's own way to the validators, through whatever faults it has.
    pub fn uplink(&self, member: Member) -> Uplink {
        Uplink::new(self.network.clone(), self.routes(member))
    }

    pub fn routes(&self, member: Member) -> Vec<Arc<dyn Route>> {
        self.routes_from(&self.connections, member)
    }

    pub fn attacker_routes(&self, member: Member) -> Vec<Arc<dyn Route>> {
        self.routes_from(&self.attacker_connections, member)
    }

    /// How far a member is from each validator, at any moment.
    pub fn reach(&self, member: Member) -> RoundTrip {
        let member_faults = self.member_faults.clone();
        Arc::new(move |place| {
            Some(member_faults.round_trip(member, place)? + member_faults.sync(member)?)
        })
    }

    fn routes_from(&self, connections: &Connections, member: Member) -> Vec<Arc<dyn Route>> {
        let node = self.setup.place_on_host(member);
        let reach = self.reach(member);
        let routes = match member {
            Member::Relay(_) => {
                connections.relay_routes(node, &reach, self.setup.realism.connections)
            }
            _ => connections.routes(node, &reach),
        };
        DuplicatedRoute::fit(routes, member, &self.member_faults)
    }

    /// A relay, as a client would pick one.
    pub fn pick_relay(&self) -> Option<usize> {
        Some(self.odds.read().as_ref()?.sample(&mut rand::rng()))
    }
}

impl RunCounters {
    pub fn read(&self) -> Counts {
        Counts {
            receipts: self.receipts.get(),
            claimed: self.claimed.get(),
            opened: self.opened.get(),
            given_back: self.given_back.get(),
            passes: self.passes.get(),
            announcements: self.announcements.get(),
            reports: self.reports.get(),
            refusals: self.refusals.get(),
            carried_bytes: self.carried_bytes.get(),
            late_wakings: self.late_wakings.get(),
        }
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
