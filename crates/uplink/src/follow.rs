//! Keeping up with validators as they join and leave.
//!
//! A node's network file names the validators of the day that it was copied. So a node that runs for
//! long asks them, once an epoch, who sits now. Relays announce their addresses to every validator that
//! they know, and depend on them for their pay, so only a certified [`ValidatorList`] changes whom a
//! node knows. An address that the list does not give is taken only once the member has answered there.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rand::seq::SliceRandom;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tollgate_config::network_file::LocalNetwork;
use tollgate_platform::files::FileError;
use tollgate_protocol::rpc::{self, Request, Response};
use tollgate_protocol::{Endpoint, Epoch, Network, NetworkId, ValidatorList};

use crate::eras::follow_eras;
use crate::seeds::ask_seeds;
use crate::uplink::exchange;
use crate::{Direct, Route, Uplink};

const TIMEOUT: Duration = Duration::from_secs(5);
/// Polls come at least half an epoch apart, so a live network gives a newer list within this many.
const POLLS_PER_LIST: u32 = 3;
/// Over [`POLLS_PER_LIST`] polls, this gives validators that are starting too half a minute to answer.
const DOUBT_PAUSE: Duration = Duration::from_secs(10);
/// While the committee stays as it is, a poll asks only so many at random, since relays are many.
const SAMPLE: usize = 3;
/// Then everyone is asked again, in case one has moved without telling the ledger.
const SAMPLES_PER_POLL: u32 = 24;
/// Nodes that hear of a new era ask who sits within this part of an epoch: 10 s.
const ERA_SPREAD_PART: u64 = 60;
/// Polls go on in a stall, since the network may have been restarted elsewhere. But they are so many pauses apart.
const PAUSES_IN_A_STALL: usize = 3;
/// A list whose save takes longer is used meanwhile, since the disk may hang.
const SLOW_SAVE: Duration = Duration::from_secs(2);
const FALLBACK_LIST: &str = "validators.toml";

/// The network file as [`Uplink::following_warily`] reads it, with the eras that such a node has saved.
pub fn local_network_warily(network_file: &Path, data: &Path) -> Result<LocalNetwork, FileError> {
    LocalNetwork::load(network_file, Some(&data.join(FALLBACK_LIST)))
}

/// Makes a route that only the endpoint's validator can answer.
type Dial = Box<dyn Fn(&Endpoint) -> Arc<dyn Route> + Send + Sync>;

/// The height above which a list cannot be of the log that this node keeps, if it knows one.
type Ceiling = Box<dyn Fn() -> Option<u64> + Send + Sync>;

/// The validators that a node knows.
struct Follower {
    network: Network,
    dial: Dial,
    ceiling: Ceiling,
    is_wary: bool,
    /// Of the list that they came from.
    log: NetworkId,
    epoch: Epoch,
    height: u64,
    /// How many members that list has, whether or not their addresses are known.
    seats: usize,
    known: BTreeMap<Endpoint, Arc<dyn Route>>,
    /// How many polls in a row have brought no newer list, or only from as few as may lie.
    polls_without_news: u32,
    /// Whether it has taken up a list since its start.
    has_list: bool,
    /// Whether the last poll brought a genuine list.
    was_answered: bool,
    /// How many more samples may stand in for a poll.
    samples_left: u32,
    /// Whether the list has changed since the last save began, or that save has failed.
    is_unsaved: bool,
    /// The save that is under way.
    saving: Option<JoinHandle<Result<(), FileError>>>,
}

struct Answer {
    from: Endpoint,
    list: ValidatorList,
    hints: Vec<Endpoint>,
}

/// Reads a network file. If it lists seeds and none of its validators answers, it looks for others
/// through the seeds, and saves them beside the file.
pub async fn find_validators(
    path: &Path,
    source: Option<IpAddr>,
) -> Result<(Network, Vec<Endpoint>), FileError> {
    let file = LocalNetwork::load(path, None)?;
    if file.seeds.is_empty() {
        return Ok((file.network, file.endpoints));
    }
    let uplink = Uplink::direct(file.network.clone(), &file.endpoints, source);
    if let Ok(Ok(_)) = timeout(TIMEOUT, uplink.tip()).await {
        return Ok((file.network, file.endpoints));
    }
    let mut follower = Follower::of(&file, source);
    follower.update(&file, source).await;
    Ok((file.network, follower.endpoints()))
}

/// Asks these validators once who sits now, and returns those and how many of them may lie. Without
/// a list from epoch `since` or later it keeps to the ones given: an old list's members may all lie by now.
pub async fn sitting_validators(
    network: &Network,
    endpoints: &[Endpoint],
    since: Epoch,
) -> (Vec<Endpoint>, usize) {
    let id = network.id();
    let dial = move |endpoint: &Endpoint| Arc::new(Direct::new(id, endpoint, None)) as _;
    Follower::new(network.clone(), since, endpoints, Box::new(dial)).sitting().await
}

impl Uplink {
    /// Like [`Uplink::direct`], for a node that outlives its network file. From now on it follows
    /// the committee. It saves the list beside that file, or in `data` if it may not write there.
    pub fn following(
        network_file: &Path,
        source: Option<IpAddr>,
        data: &Path,
    ) -> Result<Self, FileError> {
        let file = LocalNetwork::load(network_file, Some(&data.join(FALLBACK_LIST)))?;
        Ok(Self::following_up_to(file, source, || None))
    }

    /// The same for a validator, which passes over any list above the height that `ceiling` gives.
    pub fn following_up_to(
        file: LocalNetwork,
        source: Option<IpAddr>,
        ceiling: impl Fn() -> Option<u64> + Send + Sync + 'static,
    ) -> Self {
        let follower = Follower { ceiling: Box::new(ceiling), ..Follower::of(&file, source) };
        Self::steered_by(follower, file, source)
    }

    /// The same for a witness, which takes a list only from more validators than may lie. One member with a
    /// retired quorum's keys could otherwise lead every witness away, and so halt the ledger.
    pub fn following_warily(network_file: &Path, data: &Path) -> Result<Self, FileError> {
        let file = local_network_warily(network_file, data)?;
        let follower = Follower { is_wary: true, ..Follower::of(&file, None) };
        Ok(Self::steered_by(follower, file, None))
    }

    fn steered_by(mut follower: Follower, file: LocalNetwork, source: Option<IpAddr>) -> Self {
        let uplink = Self::new(file.network.clone(), Vec::new());
        follower.steer(&uplink);
        let steered = uplink.clone();
        tokio::spawn(async move {
            while !steered.is_last() {
                let next_era = file.network.era().next();
                if follower.update(&file, source).await {
                    follower.steer(&steered);
                }
                for _ in 0..PAUSES_IN_A_STALL {
                    if timeout(follower.pause(), file.network.reach(next_era)).await.is_ok() {
                        tokio::time::sleep(follower.pause_after_era()).await;
                        break;
                    }
                    // A halted ledger changes no committee, though a validator that has gone may have moved.
                    if !steered.is_stalled() || steered.budget().worsened_routes() > 0 {
                        break;
                    }
                }
            }
        });
        uplink
    }
}

impl Follower {
    fn new(network: Network, epoch: Epoch, endpoints: &[Endpoint], dial: Dial) -> Self {
        let known = endpoints.iter().map(|endpoint| (endpoint.clone(), dial(endpoint))).collect();
        let ceiling = Box::new(|| None);
        let seats = endpoints.len();
        Self {
            log: network.log(),
            network,
            dial,
            ceiling,
            is_wary: false,
            epoch,
            height: 0,
            seats,
            known,
            polls_without_news: 0,
            has_list: false,
            was_answered: false,
            samples_left: 0,
            is_unsaved: false,
            saving: None,
        }
    }

    fn of(file: &LocalNetwork, source: Option<IpAddr>) -> Self {
        let id = file.network.id();
        let dial = move |endpoint: &Endpoint| Arc::new(Direct::new(id, endpoint, source)) as _;
        let follower = Self::new(file.network.clone(), file.epoch, &file.endpoints, Box::new(dial));
        Self { height: file.height, ..follower }
    }

    fn endpoints(&self) -> Vec<Endpoint> {
        self.known.keys().cloned().collect()
    }

    fn routes(&self) -> Vec<Arc<dyn Route>> {
        self.known.values().cloned().collect()
    }

    fn steer(&self, uplink: &Uplink) {
        uplink.set_routes(self.routes());
        uplink.set_validators(self.known.keys().map(|endpoint| endpoint.id));
    }

    fn route(&self, endpoint: &Endpoint) -> Arc<dyn Route> {
        self.known.get(endpoint).cloned().unwrap_or_else(|| (self.dial)(endpoint))
    }

    /// Until the next poll. A node that has so far set every list aside may know too few validators to work.
    fn pause(&self) -> Duration {
        let epoch = Duration::from_millis(self.network.params().epoch_ms);
        let pause = epoch.mul_f32(tollgate_runtime::random_range(0.5..1.0));
        let is_in_doubt =
            self.was_answered && !self.has_list && self.polls_without_news <= POLLS_PER_LIST;
        if is_in_doubt { pause.min(DOUBT_PAUSE) } else { pause }
    }

    /// Every relay hears of a new era from its next certificate, and so all may hear within a second.
    fn pause_after_era(&self) -> Duration {
        let longest = Duration::from_millis(self.network.params().epoch_ms / ERA_SPREAD_PART);
        if self.is_wary {
            Duration::ZERO
        } else {
            longest.mul_f32(tollgate_runtime::random_range(0.0..1.0))
        }
    }

    async fn sitting(mut self) -> (Vec<Endpoint>, usize) {
        self.poll(async { Vec::new() }).await;
        (self.endpoints(), self.seats.saturating_sub(1) / 3)
    }

    /// Polls once, saves any change, and says whether there was one.
    async fn update(&mut self, file: &LocalNetwork, source: Option<IpAddr>) -> bool {
        let before = self.endpoints();
        let had_list = self.epoch > Epoch(0);
        let height = self.height;
        let seeds = ask_seeds(&file.seeds, source);
        if !self.sample().await {
            self.poll(async { [file.original.clone(), seeds.await].concat() }).await;
        }
        let after = self.endpoints();
        // The saved epoch keeps a restarted node from taking a list that is older than its file.
        let is_first_list = !had_list && self.epoch > Epoch(0);
        // The saved height keeps a validator whose data is rolled back from voting below it.
        self.is_unsaved |= after != before || is_first_list || self.height > height;
        timeout(SLOW_SAVE, self.save(file)).await.ok();
        after != before
    }

    /// Saves the list if it has changed, off this thread and after any earlier save. It may be dropped halfway.
    async fn save(&mut self, file: &LocalNetwork) {
        self.finish_saving().await;
        if std::mem::take(&mut self.is_unsaved) {
            let file = file.clone();
            let (epoch, height, endpoints) = (self.epoch, self.height, self.endpoints());
            let save = move || file.save_endpoints(epoch, height, &endpoints);
            self.saving = Some(tollgate_runtime::spawn_blocking(save));
            self.finish_saving().await;
        }
    }

    async fn finish_saving(&mut self) {
        let Some(saving) = &mut self.saving else { return };
        if let Ok(Err(error)) = saving.await {
            tracing::warn!(%error, "the new validators' addresses were not saved");
            self.is_unsaved = true;
        }
        self.saving = None;
    }

    /// Asks a few validators, and says whether they show a recent list that leaves nothing to ask the others.
    async fn sample(&mut self) -> bool {
        if self.is_wary || self.samples_left == 0 || self.known.len() <= 2 * SAMPLE {
            return false;
        }
        self.samples_left -= 1;
        let mut some = self.endpoints();
        some.shuffle(&mut tollgate_runtime::rng());
        some.truncate(SAMPLE);
        let lists = self.ask(some).await.into_iter().map(|answer| answer.list);
        let Some(list) = lists.max_by_key(|list| (list.epoch, list.height)) else { return false };
        let stale = if list.epoch > self.epoch { 0 } else { self.polls_without_news + 1 };
        if (list.epoch, list.height) >= (self.epoch, self.height) {
            self.follow_era(&list);
        }
        let is_same = list.members.iter().eq(self.known.keys().map(|known| &known.id))
            && list.endpoints.iter().all(|listed| self.known.contains_key(listed));
        let is_enough = is_same && list.epoch >= self.epoch && stale < POLLS_PER_LIST;
        if is_enough {
            self.epoch = list.epoch;
            self.height = self.height.max(list.height);
            self.polls_without_news = stale;
        }
        is_enough
    }

    /// Takes up a new committee from one answer, if the newest era bears that out and every address is known.
    fn follow_era(&mut self, list: &ValidatorList) {
        let known = Vec::from_iter(self.known.keys().map(|known| known.id));
        let locate = |&member| {
            let endpoint =
                list.endpoints.iter().chain(self.known.keys()).find(|it| it.id == member)?;
            Some((endpoint.clone(), self.route(endpoint)))
        };
        if list.members != known
            && BTreeSet::from_iter(&list.members)
                == BTreeSet::from_iter(&self.network.newest_era().members)
            && let Some(located) = list.members.iter().map(locate).collect()
        {
            self.known = located;
            self.seats = list.members.len();
        }
    }

    /// Takes up the newest list. It asks `elsewhere` too if the known validators are silent, or keep
    /// giving an old list, as one that has been evicted might.
    async fn poll(&mut self, elsewhere: impl Future<Output = Vec<Endpoint>>) {
        self.samples_left = 0;
        let mut answers = self.ask(self.endpoints()).await;
        self.was_answered = !answers.is_empty();
        if std::mem::replace(&mut self.log, self.network.log()) != self.log {
            self.epoch = Epoch(0);
            self.height = 0;
        }
        // A network file has no epoch, so a list that replaces it may be older. One that would cost the
        // node its quorum takes more answers than there can be liars, unless the rest stay silent.
        let faults = self.known.len().saturating_sub(1) / 3;
        let is_doubted = self.epoch == Epoch(0)
            && answers.len() <= faults
            && self.polls_without_news < POLLS_PER_LIST;
        if is_doubted {
            answers.retain(|answer| {
                let is_dropped = |known: &&Endpoint| !answer.list.members.contains(&known.id);
                self.known.keys().filter(is_dropped).count() <= faults
            });
        }
        let is_starved = self.polls_without_news >= POLLS_PER_LIST;
        let is_wary = self.is_wary && !is_starved && !answers.is_empty();
        if is_wary {
            let lists = Vec::from_iter(answers.iter().map(|answer| answer.list.clone()));
            answers.retain(|answer| {
                lists.iter().filter(|list| **list == answer.list).count() > faults
            });
        }
        if (answers.is_empty() && !is_wary) || is_starved {
            let mut others = elsewhere.await;
            others.retain(|endpoint| !self.known.contains_key(endpoint));
            answers.extend(self.ask(others).await);
        }
        self.polls_without_news = self.polls_without_news.saturating_add(1);
        let lists = answers.iter().map(|answer| &answer.list);
        let age = |list: &&ValidatorList| (list.epoch, list.height);
        let newest = lists.filter(|list| age(list) >= (self.epoch, self.height)).max_by_key(age);
        let Some(list) = newest.cloned() else { return };
        self.has_list = true;
        self.height = self.height.max(list.height);
        if list.epoch > self.epoch {
            // A liar may have kept many old lists, and give them out one by one.
            let newer = answers.iter().filter(|answer| answer.list.epoch > self.epoch).count();
            if self.epoch == Epoch(0) || newer > list.members.len().saturating_sub(1) / 3 {
                self.polls_without_news = 0;
            }
            self.epoch = list.epoch;
        }
        let hints = self.hints(&list, &answers);
        answers.extend(self.ask(hints).await);

        let answering = answers.iter().map(|answer| &answer.from);
        let best_first: Vec<_> =
            answering.chain(&list.endpoints).chain(self.known.keys()).collect();
        let locate = |&member| best_first.iter().find(|endpoint| endpoint.id == member);
        let endpoints = list.members.iter().filter_map(locate);
        let known: BTreeMap<_, _> =
            endpoints.map(|&endpoint| (endpoint.clone(), self.route(endpoint))).collect();
        if !known.is_empty() {
            self.known = known;
            self.seats = list.members.len();
            self.samples_left = if self.polls_without_news == 0 { SAMPLES_PER_POLL } else { 0 };
        }
    }

    /// New addresses to try for the members who have not answered: one from each answer.
    fn hints(&self, list: &ValidatorList, answers: &[Answer]) -> Vec<Endpoint> {
        let mut hints = Vec::new();
        for &member in &list.members {
            if answers.iter().all(|answer| answer.from.id != member) {
                let is_its = |hint: &&Endpoint| hint.id == member;
                hints.extend(answers.iter().filter_map(|answer| answer.hints.iter().find(is_its)));
            }
        }
        hints.into_iter().filter(|hint| !self.known.contains_key(hint)).cloned().collect()
    }

    /// The answers whose lists are genuine.
    async fn ask(&self, endpoints: Vec<Endpoint>) -> Vec<Answer> {
        let ask = async |from: Endpoint| {
            let route = self.route(&from);
            let reply = exchange(&*route, rpc::encode(&Request::Validators).into());
            let Ok(Ok(Response::Validators(list, hints))) = timeout(TIMEOUT, reply).await else {
                return None;
            };
            if list.era() > self.network.era() {
                timeout(TIMEOUT, follow_eras(&self.network, &*route, &self.routes())).await.ok();
            }
            let list = list.verify(&self.network).ok()?.clone();
            let is_within = (self.ceiling)().is_none_or(|ceiling| list.height <= ceiling);
            is_within.then_some(Answer { from, list, hints })
        };
        let distinct: BTreeSet<_> = endpoints.into_iter().collect();
        join_all(distinct.into_iter().map(ask)).await.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests;
