//! Relays' addresses: certificates for their IP prefixes, and the directory.
//!
//! A validator signs an IP prefix only once a request has reached it from that IP prefix, and never on a peer's
//! word. So a relay asks all of them, and no liar can have other people's IP prefixes signed in order to
//! learn whose tag is whose.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock, Semaphore};
use tollgate_directory::{Directory, DirectorySecret};
use tollgate_limit::rate::Limit;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    Certified, Descriptor, Discover, Epoch, FindRendezvous, IpPrefix, Listing, Locate, RelayId,
    Role, RoutedPrefix, Sighting, Signed, codec,
};

use crate::context::Context;
use crate::storage::epoch::Settled;
use crate::storage::secrets;
use crate::sync::epochs::Archive;

const FILE: &str = "directory/heard";
const VERSION: u8 = 5;
const SAVES_PER_EPOCH: u64 = 20;
const REMEMBERED_PREFIXES: usize = 1 << 17;

pub struct DirectoryService {
    context: Arc<Context>,
    directory: Arc<RwLock<Directory>>,
    unsaved: Notify,
    /// The relays that have announced since the start, while this validator was not caught up. Its disk may be
    /// an old one, so until it is, it lists no others.
    heard_anew: Mutex<BTreeSet<RelayId>>,
    /// The newest settled epoch, from which listings take their scores.
    standings: Mutex<Option<Arc<Settled>>>,
    /// Genuine certificates: those that were made here, and those that relays have announced.
    prefixes: Mutex<BTreeMap<RoutedPrefix, Certified<RoutedPrefix>>>,
    signings: Limit<IpPrefix>,
    /// Claims wait for the same workers, and must not do so behind a crowd of pairings.
    listers: Semaphore,
}

impl DirectoryService {
    pub fn start(context: Arc<Context>, archive: Arc<Archive>, workers: usize) -> Arc<Self> {
        let mut directory = recall(&context);
        let saved_secret = secrets::load(&context, secrets::DIRECTORY);
        saved_secret.inspect(|secret| directory.unlock(secret));
        let prefixes = directory.prefixes().map(|known| (*known.unverified(), known.clone()));
        let this = Arc::new(Self {
            prefixes: Mutex::new(prefixes.collect()),
            directory: Arc::new(RwLock::new(directory)),
            unsaved: Notify::new(),
            heard_anew: Mutex::default(),
            standings: Mutex::default(),
            signings: Limit::new(10, 500),
            listers: Semaphore::new(workers.div_ceil(2)),
            context,
        });
        let unlocked = this.clone();
        this.context.spawn(async move {
            let secret = unlocked.context.engine.sign(DirectorySecret).await;
            unlocked.directory.write().await.unlock(&secret);
            secrets::save(&unlocked.context, secrets::DIRECTORY, &secret).await;
        });
        this.context.spawn(this.clone().follow(archive));
        this.context.spawn(this.clone().save());
        this
    }

    /// The certificate for the IP prefix that a request came from.
    pub async fn certify_prefix(
        &self,
        line: IpPrefix,
    ) -> Result<Certified<RoutedPrefix>, RpcError> {
        let prefix = line.routed();
        if let Some(known) = self.prefixes.lock().get(&prefix) {
            return Ok(known.clone());
        }
        if !self.signings.allows(line, 1, self.context.now()) {
            return Err(RpcError::Busy);
        }
        let certified = self.context.engine.sign_unless_busy(prefix).await.ok_or(RpcError::Busy)?;
        self.remember(&certified);
        Ok(certified)
    }

    fn remember(&self, certified: &Certified<RoutedPrefix>) {
        let mut prefixes = self.prefixes.lock();
        if prefixes.len() >= REMEMBERED_PREFIXES {
            prefixes.clear();
        }
        prefixes.insert(*certified.unverified(), certified.clone());
    }

    /// Whether to sign a prefix for a peer, which has lost the certificate by restarting. Only one that
    /// a request from there has already had signed, so the peer learns of no other.
    pub fn endorses(&self, prefix: RoutedPrefix) -> bool {
        self.prefixes.lock().contains_key(&prefix)
    }

    pub async fn is_bonded(&self, relay: RelayId) -> bool {
        self.context.ledger.read().await.stake(relay.key(), Role::Relay).is_some()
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
        if !descriptor.unverified().may_come_from(from)
            || !self.is_bonded(descriptor.signer()).await
        {
            return Err(RpcError::Forbidden);
        }
        let relay = descriptor.signer();
        let prefix = descriptor.unverified().prefix.clone();
        let Some(news) = self.directory.read().await.news(descriptor)? else { return Ok(()) };
        let known = |prefix: &Certified<_>| self.prefixes.lock().get(prefix.unverified()).cloned();
        let news = news.given(prefix.as_ref().and_then(known));
        // At a launch hundreds come each second, and their pairings would fill the lock's one core.
        let verified = {
            let _permit = self.listers.acquire().await;
            let context = self.context.clone();
            self.context.host.compute(move || news.verify(&context.network)).await?
        };
        if let Some(prefix) = &prefix {
            self.remember(prefix);
        }
        self.directory.write().await.accept(verified, self.context.tip().time);
        if !self.context.engine.status().caught_up {
            self.heard_anew.lock().insert(relay);
        }
        self.unsaved.notify_one();
        Ok(())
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

    pub async fn meet(&self, request: Signed<FindRendezvous>) -> Result<Vec<Listing>, RpcError> {
        let bonded = self.is_bonded(request.signer()).await;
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

    /// Some relays, each with the proof of its newest payout and score.
    async fn list(
        &self,
        pick: impl FnOnce(&Directory) -> Result<Vec<Signed<Descriptor>>, RpcError> + Send + 'static,
    ) -> Result<Vec<Listing>, RpcError> {
        let mut picked = self.pick(pick).await?;
        if !self.context.engine.status().caught_up {
            let heard_anew = self.heard_anew.lock();
            picked.retain(|descriptor| heard_anew.contains(&descriptor.signer()));
        }
        let settled = self.standings.lock().clone();
        let listing = |descriptor: Signed<Descriptor>| {
            let relay = descriptor.signer();
            let payout = settled
                .as_ref()
                .and_then(|settled| settled.payouts.prove(relay, &settled.summary).into_row());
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
            };
            self.context.host.compute(write).await;
            self.context.host.sleep(gap).await;
        }
    }

    async fn follow(self: Arc<Self>, archive: Arc<Archive>) {
        let mut next = Epoch(0);
        loop {
            let settled = archive.newest_from(next).await;
            next = settled.epoch().next();
            *self.standings.lock() = Some(settled.clone());
            let mut directory = self.directory.clone().write_owned().await;
            let ledger = self.context.ledger.clone().read_owned().await;
            let now = self.context.tip().time;
            let settle = move || {
                let is_bonded = |relay: RelayId| ledger.stake(relay.key(), Role::Relay).is_some();
                let summary = settled.summary.unverified();
                let length_ms = summary.end_ms.ms_since(summary.start_ms);
                let roster = settled.draw.as_ref().map(|draw| &draw.roster);
                directory.note_census(settled.probes.rows());
                directory.settle(settled.payouts.rows(), roster, length_ms, is_bonded, now);
                directory.known()
            };
            let known = self.context.host.compute(settle).await;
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
