//! Relays' addresses: certificates for their IP prefixes, and the directory.
//!
//! A validator signs an IP prefix only once a request has reached it from that IP prefix, and never on a peer's
//! word. So a relay asks all of them, and no liar can have other people's IP prefixes signed in order to
//! learn whose tag is whose.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock, Semaphore};
use tollgate_directory::{Directory, DirectorySecret, News, ProberDirectory, VerifiedNews};
use tollgate_engine::Priority;
use tollgate_limit::rate::Limit;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    Attestation, Certified, Descriptor, Discover, Epoch, FindRendezvous, IpPrefix, Listing, Locate,
    LocateProbers, ProberContact, Prospects, Question, RelayId, Role, RoutedPrefix, Sighting,
    Signed, Timestamp, ValidatorId, codec,
};

use crate::context::Context;
use crate::signing::descriptors::{DescriptorQueue, Sender};
use crate::signing::heartbeats::{self, Heartbeats};
use crate::signing::joins::{self, Joins, Turn};
use crate::signing::prefixes::Prefixes;
use crate::storage::epoch::Settled;
use crate::storage::secrets;
use crate::sync::epochs::Archive;

const FILE: &str = "directory/heard";
const VERSION: u8 = 5;
const SAVES_PER_EPOCH: u64 = 20;
/// With many relays the file is saved less often. Heartbeats soon make up for an old one.
const SAVED_BYTES_PER_S: f64 = (128 << 10) as f64;
/// The pause after weighing the directory, for each relay in it: 20 s with 200,000.
const WEIGHING_PAUSE: Duration = Duration::from_micros(100);
/// Certificates that this validator collects alone at one time. Where cores are short, the rest wait their turn.
const COLLECTIONS: usize = 32;
/// Peers are asked twice in this time. A caller who has reached too few of them holds a place for no longer.
const PLACE_HELD_FOR: Duration = Duration::from_secs(2);

pub struct DirectoryService {
    context: Arc<Context>,
    archive: Arc<Archive>,
    directory: Arc<RwLock<Directory>>,
    probers: Mutex<ProberDirectory>,
    unsaved: Notify,
    unweighed: Notify,
    /// The relays that have announced since the start, while this validator was not caught up. Its disk may be
    /// an old one, so until it is, it lists no others.
    heard_anew: Mutex<BTreeSet<RelayId>>,
    /// The newest settled epoch, from which listings take their scores.
    standings: Mutex<Option<Arc<Settled>>>,
    prefixes: Mutex<Prefixes>,
    heartbeats: Arc<Heartbeats>,
    unverified: DescriptorQueue,
    signings: Limit<IpPrefix>,
    joins: Mutex<Joins>,
    collections: Semaphore,
    /// Claims wait for the same workers, and must not do so behind a crowd of pairings.
    listers: Semaphore,
}

impl DirectoryService {
    pub fn start(context: Arc<Context>, archive: Arc<Archive>, workers: usize) -> Arc<Self> {
        let mut directory = recall(&context);
        let saved_secret = secrets::load(&context, secrets::DIRECTORY);
        saved_secret.inspect(|secret| directory.unlock(secret));
        let mut prefixes = Prefixes::default();
        prefixes.set_listed(directory.prefixes());
        let this = Arc::new(Self {
            prefixes: Mutex::new(prefixes),
            heartbeats: Heartbeats::start(context.clone()),
            unverified: DescriptorQueue::new(context.clone()),
            directory: Arc::new(RwLock::new(directory)),
            archive,
            probers: Mutex::default(),
            unsaved: Notify::new(),
            unweighed: Notify::new(),
            heard_anew: Mutex::default(),
            standings: Mutex::default(),
            signings: Limit::new(10, 20_000),
            joins: Mutex::default(),
            collections: Semaphore::new(COLLECTIONS),
            listers: Semaphore::new(workers.div_ceil(2)),
            context,
        });
        let unlocked = this.clone();
        this.context.spawn(async move {
            let secret = unlocked.context.engine.sign(DirectorySecret).await;
            unlocked.directory.write().await.unlock(&secret);
            secrets::save(&unlocked.context, secrets::DIRECTORY, &secret).await;
        });
        this.context.spawn(this.clone().follow());
        this.context.spawn(this.clone().follow_terms());
        this.context.spawn(this.clone().save());
        this.context.spawn(this.clone().weigh());
        for _ in 0..workers.div_ceil(2) {
            this.context.spawn(this.clone().take_rounds());
        }
        this
    }

    /// The certificate for the IP prefix that a request came from.
    pub async fn certify_prefix(
        &self,
        line: IpPrefix,
    ) -> Result<Certified<RoutedPrefix>, RpcError> {
        let prefix = line.routed();
        if let Some(known) = self.prefixes.lock().get(prefix) {
            return Ok(known);
        }
        if !self.signings.allows(line, 1, self.context.now()) {
            return Err(RpcError::Busy);
        }
        let committee = self.context.committee();
        let seat = (self.context.me, committee.members());
        let log_time = self.context.tip().time;
        self.prefixes.lock().handle_request(prefix);
        let turn = self.joins.lock().admit(prefix, seat, log_time, self.context.now());
        let certified = match turn.ok_or(RpcError::Busy)? {
            Turn::WithAll => self.context.engine.sign_unless_busy(prefix).await,
            Turn::Alone(wait) => self.collect(prefix, wait).await,
        };
        let certified = certified.ok_or(RpcError::Busy)?;
        self.prefixes.lock().insert(&certified);
        Ok(certified)
    }

    async fn collect(
        &self,
        prefix: RoutedPrefix,
        wait: Duration,
    ) -> Option<Certified<RoutedPrefix>> {
        let Context { host, engine, .. } = &*self.context;
        host.sleep(wait).await;
        let place = host.within(joins::LONGEST_WAIT - wait, self.collections.acquire()).await?;
        let mut collecting = pin!(engine.collect(prefix));
        if let Some(certified) = host.within(PLACE_HELD_FOR, &mut collecting).await {
            return Some(certified);
        }
        drop(place);
        Some(collecting.await)
    }

    /// Whether to sign a prefix for a peer. Only one that a request from there has asked for, so the peer learns of no other.
    pub fn endorses(&self, prefix: RoutedPrefix) -> bool {
        self.prefixes.lock().has_asked(prefix)
    }

    pub fn is_bonded(&self, relay: RelayId) -> bool {
        self.context.bonds.stake(relay.key(), Role::Relay).is_some()
    }

    /// This validator's own word for where a request came from.
    pub fn sight(&self, relay: RelayId, address: IpPrefix) -> Signed<Sighting> {
        Signed::new(self.context.network.id(), &self.context.key, Sighting { relay, address })
    }

    pub async fn announce(
        &self,
        descriptor: Signed<Descriptor>,
        from: IpPrefix,
    ) -> Result<(), RpcError> {
        if !descriptor.unverified().may_come_from(from) || !self.is_bonded(descriptor.signer()) {
            return Err(RpcError::Forbidden);
        }
        let is_firsthand =
            RoutedPrefix::of(descriptor.unverified().contact.address.ip()) == from.routed();
        let Some(news) = self.directory.read().await.news(descriptor)? else { return Ok(()) };
        self.take(vec![news], is_firsthand).await
    }

    /// Takes a descriptor as one of its relay's homes. It is passed on even if it is no news here, since
    /// a lying home may have told only this validator.
    pub async fn heartbeat(
        &self,
        descriptor: Signed<Descriptor>,
        from: IpPrefix,
    ) -> Result<(), RpcError> {
        if descriptor.unverified().prefix.is_none() {
            return Err(RpcError::Forbidden);
        }
        self.announce(descriptor.clone(), from).await?;
        self.heartbeats.pass_on(descriptor).then_some(()).ok_or(RpcError::Busy)
    }

    /// Takes the heartbeats that a peer has passed on.
    pub fn hear(self: &Arc<Self>, from: ValidatorId, mut batch: Vec<Signed<Descriptor>>) {
        let Some(room) = self.heartbeats.admit(from) else { return };
        batch.truncate(heartbeats::BATCH);
        batch.retain(|descriptor| descriptor.unverified().prefix.is_some());
        let this = self.clone();
        self.context.spawn(async move {
            batch.retain(|descriptor| this.is_bonded(descriptor.signer()));
            let directory = this.directory.read().await;
            let news = batch.into_iter().filter_map(|it| directory.news(it).ok().flatten());
            let news = news.collect();
            drop(directory);
            if this.take(news, false).await.is_err() {
                this.heartbeats.penalise(from);
            }
            drop(room);
        });
    }

    /// Verifies descriptors and lists them, unless one is forged. Whoever passes one on may have held it back,
    /// so unless it is `firsthand` it shows only that its relay was alive at the time that its serial gives.
    async fn take(&self, news: Vec<News>, is_firsthand: bool) -> Result<(), RpcError> {
        if news.is_empty() {
            return Ok(());
        }
        let news: Vec<_> = {
            let prefixes = self.prefixes.lock();
            news.into_iter().map(|news| news.given(|prefix| prefixes.get(prefix))).collect()
        };
        self.unverified.submit(news, is_firsthand).await
    }

    async fn take_rounds(self: Arc<Self>) {
        loop {
            let round = self.unverified.verify_round().await;
            let mut directory = self.directory.clone().write_owned().await;
            let this = self.clone();
            // Now and then a new relay has all weighed again.
            let list = move || {
                let list = |(verdict, Sender { is_firsthand, reply })| {
                    let listed = Result::map(verdict, |news| {
                        this.accept(&mut directory, news, is_firsthand)
                    });
                    (listed, reply)
                };
                (Vec::from_iter(round.into_iter().map(list)), directory.is_weighed())
            };
            let (replies, is_weighed) = self.context.host.compute(list).await;
            if !is_weighed {
                self.unweighed.notify_one();
            }
            if replies.iter().any(|(listed, _)| listed.is_ok()) {
                self.unsaved.notify_one();
            }
            for (listed, reply) in replies {
                reply.send(listed).ok();
            }
        }
    }

    fn accept(&self, directory: &mut Directory, verified: Vec<VerifiedNews>, is_firsthand: bool) {
        let now = self.context.tip().time;
        let is_caught_up = self.context.engine.status().caught_up;
        for news in verified {
            let Descriptor { contact, prefix, serial, .. } = news.descriptor().unverified();
            prefix.as_ref().inspect(|prefix| self.prefixes.lock().insert(prefix));
            if !is_caught_up {
                self.heard_anew.lock().insert(contact.relay);
            }
            let heard = if is_firsthand { now } else { now.min(Timestamp(*serial)) };
            directory.accept(news, heard);
        }
    }

    /// This validator's signature on what it deals to a pass, for the peer that was shown the pass.
    pub async fn attest(&self, question: Question) -> Result<Signed<Attestation>, RpcError> {
        let Context { network, key, .. } = &*self.context;
        let tip = self.context.tip();
        let pass = question.pass.ok_or(RpcError::Forbidden)?;
        let dealt = self.directory.read().await.deal(pass, tip.time)?;
        Ok(question.attest(network.id(), key, tip.epoch, &self.only_sure(dealt)))
    }

    pub async fn discover(&self, request: Signed<Discover>) -> Result<Vec<Listing>, RpcError> {
        let Context { engine, host, network, .. } = &*self.context;
        let now = self.context.tip().time;
        // A ledger that may be old cannot say that a pass is still good, unless the clock agrees.
        let proved = request.unverified().pass.checkpoint().unverified().time;
        let has_run_out = host.now().ms_since(proved) > network.params().pass_life_ms();
        if has_run_out && !engine.status().caught_up {
            return Err(RpcError::CatchingUp);
        }
        self.list(move |directory| directory.discover(&request, now)).await
    }

    pub async fn prospects(&self, relay: RelayId, from: IpPrefix) -> Result<Prospects, RpcError> {
        self.directory.read().await.prospects(relay, from.routed())
    }

    pub async fn has_relays(&self) -> Result<bool, RpcError> {
        let now = self.context.tip().time;
        Ok(!self.pick(move |directory| directory.any_deal(now)).await?.is_empty())
    }

    pub async fn locate(&self, request: Signed<Locate>) -> Result<Vec<Listing>, RpcError> {
        let draw = self.context.ledger.read().await.draw().cloned();
        let census = self.context.ledger.read().await.census().cloned();
        let is_drawn = move |prober, epoch, relay| {
            let draw = draw.as_ref().filter(|draw| draw.roster().epoch == epoch);
            draw.is_some_and(|draw| draw.place(prober, relay).is_some())
                || census.as_ref().is_some_and(|census| census.is_sink(epoch, prober, relay))
        };
        // A prober asks every validator for hundreds, and has no use for their payouts.
        let found = self.pick(move |directory| directory.locate(&request, is_drawn)).await?;
        Ok(found.into_iter().map(|descriptor| Listing { descriptor, payout: None }).collect())
    }

    pub fn announce_prober(&self, contact: Signed<ProberContact>) -> Result<(), RpcError> {
        self.context.bonds.stake(contact.signer(), Role::Prober).ok_or(RpcError::Forbidden)?;
        self.probers.lock().announce(self.context.network.id(), self.context.tip().epoch, contact)
    }

    pub async fn locate_probers(
        &self,
        request: Signed<LocateProbers>,
    ) -> Result<Vec<Signed<ProberContact>>, RpcError> {
        let draw = self.context.ledger.read().await.draw().cloned();
        self.probers.lock().locate(self.context.network.id(), draw.as_deref(), &request)
    }

    pub async fn meet(&self, request: Signed<FindRendezvous>) -> Result<Vec<Listing>, RpcError> {
        let bonded = self.is_bonded(request.signer());
        let now = self.context.tip().time;
        self.list(move |directory| directory.meet(&request, |_| bonded, now)).await
    }

    async fn pick(
        &self,
        pick: impl FnOnce(&Directory) -> Result<Vec<Signed<Descriptor>>, RpcError> + Send + 'static,
    ) -> Result<Vec<Signed<Descriptor>>, RpcError> {
        let _permit = self.listers.acquire().await;
        let directory = self.directory.clone().read_owned().await;
        let _worker = self.context.workers.acquire().await;
        self.context.host.compute(move || pick(&directory)).await
    }

    /// Leaves out the addresses that may be from an old disk.
    fn only_sure(&self, mut picked: Vec<Signed<Descriptor>>) -> Vec<Signed<Descriptor>> {
        if !self.context.engine.status().caught_up {
            let heard_anew = self.heard_anew.lock();
            picked.retain(|descriptor| heard_anew.contains(&descriptor.signer()));
        }
        picked
    }

    /// Some relays, each with the proof of its newest payout and score.
    async fn list(
        &self,
        pick: impl FnOnce(&Directory) -> Result<Vec<Signed<Descriptor>>, RpcError> + Send + 'static,
    ) -> Result<Vec<Listing>, RpcError> {
        let picked = self.only_sure(self.pick(pick).await?);
        let settled = self.standings.lock().clone();
        let summary = settled.as_ref().map(|settled| self.archive.show(&settled.summary));
        let listing = |descriptor: Signed<Descriptor>| {
            let relay = descriptor.signer();
            let payout = (settled.as_ref().zip(summary.as_ref()))
                .and_then(|(settled, summary)| settled.payouts.prove(relay, summary).into_row());
            Listing { descriptor, payout }
        };
        Ok(picked.into_iter().map(listing).collect())
    }

    /// Relays announce only once an epoch. Without this file, restarting every validator in turn
    /// would leave probers with nobody to visit and new users with no way in.
    async fn save(self: Arc<Self>) {
        let gap = Duration::from_millis(self.context.network.params().epoch_ms / SAVES_PER_EPOCH);
        loop {
            self.unsaved.notified().await;
            let directory = self.directory.clone().read_owned().await;
            let disk = self.context.disk.clone();
            let write = move || {
                let content = codec::encode(&(VERSION, directory.save()));
                drop(directory);
                disk.write(FILE, &[blake3::hash(&content).as_bytes(), &*content].concat());
                Duration::from_secs_f64(content.len() as f64 / SAVED_BYTES_PER_S)
            };
            let pause = self.context.host.compute(write).await;
            self.context.host.sleep(pause.max(gap)).await;
        }
    }

    /// Each validator hears of relays in an order of its own, and `f + 1` must agree on a deal.
    async fn weigh(self: Arc<Self>) {
        loop {
            let mut directory = self.directory.clone().write_owned().await;
            if directory.is_weighed() {
                drop(directory);
                self.unweighed.notified().await;
                continue;
            }
            let pause = WEIGHING_PAUSE * directory.known() as u32;
            self.context.host.compute(move || directory.weigh_changes()).await;
            self.context.host.sleep(pause).await;
        }
    }

    /// The terms change only when an epoch settles. A validator that is catching up may have an epoch's rows before
    /// its ledger has come so far, so this follows the ledger.
    async fn follow_terms(self: Arc<Self>) {
        loop {
            let settled = self.context.tip().settled;
            let mut directory = self.directory.clone().write_owned().await;
            let terms = self.context.ledger.read().await.governance().in_force().clone();
            let set = move || directory.set_terms(terms.policy, terms.hosting_list);
            self.context.host.compute(set).await;
            self.context.progress.until(|progress| progress.tip.settled != settled).await;
        }
    }

    async fn follow(self: Arc<Self>) {
        let mut next = Epoch(0);
        loop {
            let settled = self.archive.newest_from(next).await;
            next = settled.epoch().next();
            *self.standings.lock() = Some(settled.clone());
            let mut directory = self.directory.clone().write_owned().await;
            let terms = self.context.ledger.read().await.governance().in_force().clone();
            let this = self.clone();
            let settle = move || {
                directory.set_terms(terms.policy, terms.hosting_list);
                let bonded = this.context.bonds.keys(Role::Relay);
                let is_bonded = |relay: RelayId| bonded.binary_search(&relay.key()).is_ok();
                let summary = settled.summary.unverified();
                let length_ms = summary.end_ms.ms_since(summary.start_ms);
                let roster = settled.draw.as_ref().map(|draw| &draw.roster);
                directory.note_census(settled.probes.rows());
                directory.settle(
                    settled.payouts.rows(),
                    roster,
                    length_ms,
                    is_bonded,
                    summary.end_ms,
                );
                this.prefixes.lock().set_listed(directory.prefixes());
                directory.known()
            };
            let known = self.context.host.compute_at(Priority::Background, settle).await;
            self.context.metrics.known_relays.set(known as i64);
        }
    }
}

/// The directory as it was last saved. A damaged one is only a loss until relays announce again.
fn recall(context: &Context) -> Directory {
    let read = || {
        let file = context.disk.read(FILE, 0, usize::MAX)?;
        let whole =
            file.split_first_chunk::<32>().filter(|(sum, rest)| blake3::hash(rest) == **sum);
        borsh::from_slice(whole?.1.strip_prefix(&[VERSION])?).ok()
    };
    match read() {
        Some(heard) => Directory::resume(context.network.clone(), heard),
        None => Directory::new(context.network.clone()),
    }
}
