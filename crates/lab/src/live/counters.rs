//! What honest users have asked for, moved and signed for, as they and the origins saw it.

use std::collections::{BTreeMap, HashMap};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_protocol::{ByteCount, ChannelId, ChannelState, ChannelTerms, Timestamp};

use super::origin::Route;
use super::workload::Session;
use super::{Observation, Setup, Timetable};
use crate::libc_shim::true_time;

/// One host's counts.
#[derive(Debug)]
pub struct TrafficCounters {
    timetable: OnceLock<Timetable>,
    /// In epochs. A control run counts over the same spans as the run that it is compared with.
    partitions: Vec<(f64, f64)>,
    /// Each relay's bytes: all of them, and those as the first hop.
    relays: Vec<(AtomicU64, AtomicU64)>,
    /// Bytes asked for and moved, in each second.
    seconds: Vec<(AtomicU64, AtomicU64)>,
    users: Vec<UserCounters>,
    channels: Mutex<HashMap<ChannelId, Channel>>,
    outcomes: Mutex<BTreeMap<String, u64>>,
    departures: Mutex<BTreeMap<String, u64>>,
    /// How many there were, and a fair sample.
    stalls: Mutex<(usize, Vec<f32>)>,
    waits: Mutex<Vec<Observation>>,
    transfer_times: Mutex<Vec<(f32, bool)>>,
}

/// Times one transfer, until it is dropped.
#[derive(Debug)]
pub struct Stopwatch<'a> {
    counters: &'a TrafficCounters,
    began: Timestamp,
    /// Whether the last byte has come.
    pub is_finished: bool,
}

#[derive(Debug, Default)]
struct UserCounters {
    partition_bytes: AtomicU64,
    ran_dry: AtomicBool,
    attention: Mutex<Attention>,
    stranded: Notify,
}

#[derive(Debug, Default)]
struct Attention {
    /// The first hop of its latest bytes, while it is in a session.
    entry: Option<usize>,
    /// Since when it has had nothing, as a newcomer.
    arrived: Option<Timestamp>,
    /// Since when it has had nothing but from the relay that was blocked.
    lost: Option<(Timestamp, usize)>,
    /// For how long it has had nothing since its disk was replaced, in sessions that are over.
    restored_wait_s: Option<f64>,
    /// When its session began.
    online_since: Option<Timestamp>,
}

impl Attention {
    fn take_restored_wait(&mut self) -> Option<Observation> {
        let wait_s = self.restored_wait_s.take()? + self.online_since.map_or(0.0, since);
        (wait_s > 0.0).then_some(Observation::Restored { wait_s })
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        self.counters.transfer_times.lock().push((since(self.began) as f32, self.is_finished));
    }
}

#[derive(Clone, Copy, Debug)]
struct Channel {
    relay: usize,
    signed: ByteCount,
    saved: ByteCount,
}

impl TrafficCounters {
    const SAMPLED_STALLS: usize = 20_000;

    /// Empty counts.
    pub fn new(setup: &Setup) -> anyhow::Result<Self> {
        let scenario = setup.spec.original()?;
        let epoch_s = scenario.size.epoch_s;
        let cuts = scenario.events.iter().filter(|event| event.kind.cuts_settlement());
        let seconds = ((scenario.epochs + 1) as f64 * epoch_s) as usize;
        Ok(Self {
            timetable: OnceLock::new(),
            partitions: cuts
                .map(|event| (event.starts(epoch_s), event.ends(epoch_s).unwrap_or(f64::MAX)))
                .collect(),
            relays: setup.all.relays.iter().map(|_| Default::default()).collect(),
            seconds: (0..seconds).map(|_| Default::default()).collect(),
            users: setup.all.users.iter().map(|_| UserCounters::default()).collect(),
            channels: Mutex::default(),
            outcomes: Mutex::default(),
            departures: Mutex::default(),
            stalls: Mutex::default(),
            waits: Mutex::default(),
            transfer_times: Mutex::default(),
        })
    }

    /// Starts the clock.
    pub fn begin(&self, timetable: Timetable) {
        self.timetable.get_or_init(|| timetable);
    }

    /// Counts all that a user is going to ask for, whether or not it gets the chance.
    pub fn expect(&self, sessions: &[Session], epoch_s: f64) {
        for request in sessions.iter().flat_map(|session| &session.requests) {
            let second = self.seconds.get((request.at * epoch_s) as usize);
            if let Some(counters) = second {
                _ = counters.0.fetch_add(u64::from(request.up) + u64::from(request.down), Relaxed)
            }
        }
    }

    /// A client has left a relay.
    pub fn left_relay(&self, why: impl std::fmt::Display) {
        *self.departures.lock().entry(why.to_string()).or_default() += 1;
    }

    /// Bytes have proved right, at a user or at an origin.
    pub fn moved(&self, route: Route, bytes: usize) {
        let bytes = bytes as u64;
        let relay = |index: u32| self.relays.get(index as usize);
        let (Some(user), Some(entry)) = (self.users.get(route.user as usize), relay(route.entry))
        else {
            return;
        };
        let exit = route.exit.and_then(relay).map(|exit| &exit.0);
        let partition = self.partitioned().then_some(&user.partition_bytes);
        let counts = [
            Some(&entry.0),
            Some(&entry.1),
            exit,
            self.this_second().map(|second| &second.1),
            partition,
        ];
        for count in counts.into_iter().flatten() {
            count.fetch_add(bytes, Relaxed);
        }
    }

    /// Bytes have proved right at a user, which ends any wait of its.
    pub fn received(&self, route: Route, bytes: usize) {
        self.moved(route, bytes);
        let mut attention = self.users[route.user as usize].attention.lock();
        let entry = route.entry as usize;
        attention.entry = Some(entry);
        let arrived =
            attention.arrived.take().map(|at| Observation::FirstByte { wait_s: since(at) });
        let lost = attention.lost.take_if(|(_, blocked)| *blocked != entry);
        let restored = attention.take_restored_wait();
        drop(attention);
        for observation in arrived
            .into_iter()
            .chain(restored)
            .chain(lost.map(|(at, _)| Observation::Recovered { wait_s: since(at) }))
        {
            self.waits.lock().push(observation);
        }
    }

    /// A newcomer has begun to wait for its first byte.
    pub fn arrived(&self, user: usize, at: Timestamp) {
        let mut attention = self.users[user].attention.lock();
        attention.arrived = Some(at);
    }

    /// A user is about to start on an old or damaged disk.
    pub fn restored(&self, user: usize) {
        self.users[user].attention.lock().restored_wait_s.get_or_insert(0.0);
    }

    /// A user's session has begun. One that was restored wants something at once.
    pub fn came_online(&self, user: usize) {
        let mut attention = self.users[user].attention.lock();
        attention.online_since = Some(true_time());
        if attention.restored_wait_s.is_some() {
            self.users[user].stranded.notify_one();
        }
    }

    /// A user's session is over, so it has no relay to lose.
    pub fn left(&self, user: usize) {
        let mut attention = self.users[user].attention.lock();
        attention.entry = None;
        let online_s = attention.online_since.take().map_or(0.0, since);
        if let Some(wait_s) = &mut attention.restored_wait_s {
            *wait_s += online_s;
        }
    }

    /// Starts timing a transfer.
    pub fn stopwatch(&self) -> Stopwatch<'_> {
        Stopwatch { counters: self, began: true_time(), is_finished: false }
    }

    /// A relay's bytes so far: all of them, and those as the first hop.
    pub fn delivered(&self, relay: usize) -> (u64, u64) {
        let (all, direct) = &self.relays[relay];
        (all.load(Relaxed), direct.load(Relaxed))
    }

    /// Starts the wait of every user whose relay has just been blocked.
    pub fn strand(&self, blocked: impl Fn(usize) -> bool) {
        for user in &self.users {
            let mut attention = user.attention.lock();
            if let Some(entry) = attention.entry.filter(|&entry| blocked(entry)) {
                attention.lost.get_or_insert((true_time(), entry));
                user.stranded.notify_one();
            }
        }
    }

    /// Waits until a user's relay is blocked, or it is back on an old disk.
    pub async fn stranded(&self, user: usize) {
        self.users[user].stranded.notified().await;
    }

    /// A transfer has ended, and at worst went silent for so long.
    pub fn ended(&self, outcome: &str, stall_s: Option<f32>) {
        *self.outcomes.lock().entry(outcome.to_owned()).or_default() += 1;
        let Some(stall_s) = stall_s else { return };
        let (seen, sample) = &mut *self.stalls.lock();
        *seen += 1;
        if sample.len() < Self::SAMPLED_STALLS {
            sample.push(stall_s);
        } else if let Some(place) = sample.get_mut(rand::random_range(0..*seen)) {
            *place = stall_s;
        }
    }

    /// An honest user is signing a receipt.
    pub fn signed(&self, user: usize, relay: usize, terms: &ChannelTerms, total: ByteCount) {
        if self.partitioned() {
            self.users[user].ran_dry.store(total >= terms.deposit, Relaxed);
        }
        let mut channels = self.channels.lock();
        let channel = channels.entry(terms.id).or_insert(Channel {
            relay,
            signed: total,
            saved: ByteCount::ZERO,
        });
        channel.signed = channel.signed.max(total);
    }

    /// The channels on which less is known to be saved than was signed.
    pub fn unsaved(&self) -> Vec<ChannelId> {
        self.channels
            .lock()
            .iter()
            .filter(|(_, channel)| channel.saved < channel.signed)
            .map(|(id, _)| *id)
            .collect()
    }

    /// Takes note of what the ledger has saved.
    pub fn saved(&self, states: &[ChannelState]) {
        let mut channels = self.channels.lock();
        for state in states {
            channels.entry(state.terms.id).and_modify(|channel| channel.saved = state.saved);
        }
    }

    /// What users asked for and got in one epoch, in megabits a second.
    pub fn mbps(&self, epoch: usize, epoch_s: f64) -> (f64, f64) {
        let seconds =
            self.seconds.iter().skip((epoch as f64 * epoch_s) as usize).take(epoch_s as usize);
        let mbps = |count: &AtomicU64| count.load(Relaxed) as f64 * 8e-6 / epoch_s.floor();
        seconds.fold((0.0, 0.0), |sum, (asked, moved)| (sum.0 + mbps(asked), sum.1 + mbps(moved)))
    }

    /// All the counts. A wait that has not ended counts as lasting until now.
    pub fn observations(&self) -> Vec<Observation> {
        let mut saved = vec![0; self.relays.len()];
        for channel in self.channels.lock().values() {
            saved[channel.relay] += channel.saved.0;
        }
        let mut observations = std::mem::take(&mut *self.waits.lock());
        for (relay, ((all, direct), saved)) in self.relays.iter().zip(saved).enumerate() {
            let delivered = all.load(Relaxed);
            let direct = direct.load(Relaxed);
            observations.extend((delivered + saved > 0).then_some(Observation::Carried {
                relay,
                delivered,
                direct,
                saved,
            }));
        }
        for (second, (asked, moved)) in self.seconds.iter().enumerate() {
            observations.push(Observation::Second {
                second,
                asked: asked.load(Relaxed),
                moved: moved.load(Relaxed),
            });
        }
        for (user, counters) in self.users.iter().enumerate() {
            let bytes = counters.partition_bytes.load(Relaxed);
            let ran_dry = counters.ran_dry.load(Relaxed);
            let mut attention = counters.attention.lock();
            observations.extend(attention.take_restored_wait());
            observations.extend((bytes > 0).then_some(Observation::Partitioned {
                user,
                bytes,
                ran_dry,
            }));
            observations
                .extend(attention.arrived.map(|at| Observation::FirstByte { wait_s: since(at) }));
            observations
                .extend(attention.lost.map(|(at, _)| Observation::Recovered { wait_s: since(at) }));
        }
        let outcomes = std::mem::take(&mut *self.outcomes.lock());
        observations.extend(
            outcomes.into_iter().map(|(outcome, count)| Observation::Transfers { outcome, count }),
        );
        let departures = std::mem::take(&mut *self.departures.lock());
        observations.extend(
            departures.into_iter().map(|(why, count)| Observation::Departures { why, count }),
        );
        observations
            .push(Observation::TransferTimes(std::mem::take(&mut self.transfer_times.lock())));
        observations
            .push(Observation::Stalls { seconds: std::mem::take(&mut self.stalls.lock().1) });
        observations
    }

    fn this_second(&self) -> Option<&(AtomicU64, AtomicU64)> {
        self.seconds.get(true_time().ms_since(self.timetable.get()?.zero) as usize / 1_000)
    }

    fn partitioned(&self) -> bool {
        let now = self.timetable.get().map_or(0.0, |timetable| timetable.now());
        self.partitions.iter().any(|&(from, until)| (from..until).contains(&now))
    }
}

fn since(moment: Timestamp) -> f64 {
    true_time().ms_since(moment) as f64 / 1e3
}
