//! Keeps the list of validators certified, so that nodes need take no one validator's word for it.
//!
//! The list also tells a validator with an old or empty disk that the log has gone on, and with whom. Such a
//! validator lets in only the committee that its disk knows, so members show it the list on its public port.
//! An era names its members too, and stands in for a list that had not been certified yet when the log stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tollgate_engine::Watch;
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::{Certified, EraNumber, EraProof, ValidatorId, ValidatorList, codec};
use tollgate_uplink::{Direct, Uplink};

use crate::context::Context;
use crate::recovery::hearing;
use crate::storage::disk::LIST_FILE;
use crate::validator::Validator;

/// Several tries fit in the 3 s after which old disks confirm each other.
const SHOW_EVERY: Duration = Duration::from_millis(250);
/// Two handshakes and a request, to the far side of the world.
const SHOW_WITHIN: Duration = Duration::from_secs(2);

pub struct ListSigner {
    context: Arc<Context>,
    newest: Watch<Option<Certified<ValidatorList>>>,
    /// The first with the same members and addresses. It is on disk, since a halted log certifies no other.
    saved: Watch<Option<Certified<ValidatorList>>>,
    /// The peers that have said that they are below the list, and have not been shown it since.
    behind: Mutex<BTreeSet<ValidatorId>>,
    /// The last list whose members were let in ahead of the log.
    expected: Mutex<Option<ValidatorList>>,
}

impl ListSigner {
    pub fn start(context: Arc<Context>) -> Arc<Self> {
        let saved = Watch::new(hearing::saved_list(&context.network, &*context.disk));
        let (newest, behind, expected) = Default::default();
        let this = Arc::new(Self { context, newest, saved, behind, expected });
        if let Some(list) = this.saved.get() {
            this.expect(list.unverified());
        }
        this.context.spawn(this.clone().certify());
        this.context.spawn(this.clone().expect_each_era());
        this
    }

    /// The last list that was certified. It waits for the first.
    pub async fn newest(&self) -> Certified<ValidatorList> {
        let is_in_force = |list: &Certified<_>| list.era() >= self.context.network.era();
        self.newest.find(|newest| newest.clone().filter(is_in_force)).await
    }

    pub fn endorses(&self, list: &ValidatorList) -> bool {
        self.context.progress.read(|progress| *progress.list == *list)
    }

    /// Answers [`Request::ShowValidators`].
    pub fn see(&self, list: &Certified<ValidatorList>) -> Reply {
        let context = &self.context;
        if list.era() > context.network.era() {
            return Err(RpcError::LacksEras(context.network.era()));
        }
        if list.unverified().height > context.tip().height {
            let list = list.verify(&context.network).or(Err(RpcError::Forbidden))?;
            context.recovery.lock().hearing.see_shown(list.height);
            if self.expect(list) {
                tracing::info!(height = list.height, "catching up with a newer list of validators");
            }
        }
        Ok(Response::Shown)
    }

    /// A peer is catching up from this height.
    pub fn hear_height(&self, peer: ValidatorId, height: u64) {
        if self.best().is_some_and(|list| height < list.unverified().height) {
            self.behind.lock().insert(peer);
        }
    }

    /// The last list that was certified, even if that was before the start.
    pub fn best(&self) -> Option<Certified<ValidatorList>> {
        self.newest.get().or_else(|| self.saved.get())
    }

    /// What tells an old disk that the log has gone on: the list, or else the eras.
    fn news(&self) -> Option<Request> {
        let network = &self.context.network;
        self.best().map(Request::ShowValidators).or_else(|| {
            hearing::era_start(network)?;
            let before = EraNumber(network.era().0.saturating_sub(EraProof::MAX_AT_ONCE as u64));
            Some(Request::ShowEras(network.eras_after(before)))
        })
    }

    /// Lets in the members of a list from further on in the log. Returns whether it was news.
    fn expect(&self, list: &ValidatorList) -> bool {
        let mut expected = self.expected.lock();
        let is_news = self.context.engine.catch_up_with(list);
        if is_news {
            *expected = Some(list.clone());
        }
        is_news
    }

    /// An era has no addresses, so its members must call, unless an earlier list gives theirs.
    async fn expect_each_era(self: Arc<Self>) {
        let Context { network, engine, .. } = &*self.context;
        loop {
            let era = network.newest_era();
            if hearing::era_start(network) == Some(era.start) {
                let expected = self.expected.lock();
                let ahead =
                    expected.as_ref().filter(|list| list.height > self.context.tip().height);
                engine.catch_up_with(&ValidatorList {
                    epoch: era.start.epoch,
                    height: era.start.height,
                    members: era.members.clone(),
                    endpoints: ahead.map(|list| list.endpoints.clone()).unwrap_or_default(),
                });
            }
            network.reach(era.number.next()).await;
        }
    }

    async fn save(&self, list: Certified<ValidatorList>) {
        let new = list.unverified();
        let is_same =
            |old: &ValidatorList| old.members == new.members && old.endpoints == new.endpoints;
        if !self
            .saved
            .get()
            .is_some_and(|saved| saved.era() == list.era() && is_same(saved.unverified()))
        {
            let disk = self.context.disk.clone();
            let bytes = codec::encode(&list);
            self.context.host.compute(move || disk.write(LIST_FILE, &bytes)).await;
            self.saved.set(Some(list));
        }
    }

    async fn certify(self: Arc<Self>) {
        let Context { progress, engine, .. } = &*self.context;
        loop {
            progress.until(|_| engine.status().caught_up).await;
            let (list, era) = progress.read(|now| (now.list.clone(), now.era));
            let replaced = || progress.until(|now| now.list != list || now.era != era);
            let certified = tokio::select! {
                biased;
                () = replaced() => continue,
                certified = self.context.sign(ValidatorList::clone(&list)) => certified,
            };
            self.newest.set(Some(certified.clone()));
            self.save(certified).await;
            replaced().await;
        }
    }
}

/// Shows the list to each member that is silent or behind. It dials, so only a real machine runs it.
pub async fn show_to_absent(validator: Arc<Validator>) {
    let Validator { context, list_signer, .. } = &*validator;
    let mut routes = BTreeMap::new();
    let mut under_way = BTreeSet::new();
    let mut calls = FuturesUnordered::new();
    let mut ticks = tokio::time::interval(SHOW_EVERY);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            Some(member) = calls.next() => {
                under_way.remove(&member);
                continue;
            }
            _ = ticks.tick() => {}
        }
        let Some(request) = list_signer.news() else { continue };
        let behind = std::mem::take(&mut *list_signer.behind.lock());
        let reachable = context.engine.status().reachable;
        let mut absent = validator.endpoints();
        absent.retain(|member| {
            member.id != context.me
                && (behind.contains(&member.id) || !reachable.contains(&member.id))
        });
        routes.retain(|member, _| absent.contains(member));
        for member in absent.into_iter().filter(|member| under_way.insert(member.id)) {
            let dial = || Arc::new(Direct::new(context.network.id(), &member, None));
            let route = routes.entry(member.clone()).or_insert_with(dial).clone();
            let request = rpc::encode(&request);
            calls.push(async move {
                let uplink = Uplink::new(context.network.clone(), Vec::new());
                context.host.within(SHOW_WITHIN, uplink.exchange(&*route, request.into())).await;
                member.id
            });
        }
    }
}
