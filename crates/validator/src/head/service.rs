//! Certifies heads, shows them to nodes and witnesses, and takes their testimony.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tollgate_engine::{Block, BlockCopy, Watch};
use tollgate_protocol::rpc::{self, Reply, Response, RpcError};
use tollgate_protocol::{
    Ancestry, Certified, Digest, Disowned, Epoch, Extension, Head, PublicKey, Remembered,
    ReturnedCopies, Role, Signed, Testimony, WitnessId, Witnesses, codec,
};

use crate::context::Context;
use crate::head::backed_up::BackedUp;
use crate::head::chain::Chain;
use crate::head::copies::Copies;
use crate::head::cosignatures;
use crate::mempool::dissemination::Mempool;
use crate::recovery::hearing::REMEMBERED_FILE;
use crate::recovery::machine::{Recovery, View};
use crate::recovery::phase::Service;
use crate::sync::peers::Peers;
use crate::wire::batch::Payload;
use crate::wire::message::Fetch;

const TICK: Duration = Duration::from_millis(250);
/// How long a witness's request waits for a new head.
const HOLD: Duration = Duration::from_secs(4);
/// More than can be proposed within a witness's round trip.
const ANNOUNCED_PROPOSALS: usize = 16;
/// A long way gets this much time for each block to reach a witness, before it is sent again with a newer head.
const TIME_PER_BLOCK: Duration = Duration::from_millis(10);
/// By then the request has timed out.
const LONGEST_DELIVERY: Duration = Duration::from_secs(30);

pub struct Heads {
    backed_up: Arc<BackedUp>,
    context: Arc<Context>,
    copies: Arc<Copies>,
    /// Testimony that has this was given after the start.
    nonce: u128,
    offers: Watch<Offers>,
    restoring: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Offers {
    /// From the newest that is cosigned on.
    certified: BTreeMap<u64, Certified<Head>>,
    witnesses: BTreeMap<WitnessId, Offered>,
    /// The height of an era's last head, if that is offered to witnesses that it does not name.
    for_successors: Option<u64>,
    /// The last large blocks that were proposed, oldest first.
    coming: VecDeque<Coming>,
}

struct Coming {
    /// Counted from 1.
    serial: u64,
    height: u64,
    parts: Vec<Digest>,
}

/// What a witness's request has waited for.
enum News {
    /// With what the witness last said that it has.
    Head(Option<Ancestry>, Box<Certified<Head>>),
    Parts(Vec<Digest>),
}

/// A witness has several requests waiting, so that a head need not wait for the answer to the last.
#[derive(Default)]
struct Offered {
    /// What it last said that it has.
    own: Option<Ancestry>,
    /// It is a witness of the log before a restart, and is to have a head of this one though none names it.
    is_owed_head: bool,
    /// The height of the last head that one of its requests was given.
    height: u64,
    /// The serial of the last proposal whose parts one was given.
    serial: u64,
    /// Until then, or until it has another head, a long way is taken to be on its way to it.
    quiet_until: Duration,
}

impl Heads {
    pub fn start(context: Arc<Context>, peers: Arc<Peers>, mempool: Arc<Mempool>) -> Arc<Self> {
        let heads = Arc::new(Self {
            copies: Copies::start(context.clone(), mempool),
            nonce: context.random(),
            offers: Watch::default(),
            restoring: Default::default(),
            backed_up: BackedUp::start(&context),
            context,
        });
        heads.context.spawn(heads.clone().hear());
        heads.context.spawn(heads.clone().chase_cosignatures(peers));
        let saved = cosignatures::load(&heads.context);
        let this = heads.clone();
        heads.context.spawn(async move {
            for cosignature in saved {
                this.context.reach(cosignature.unverified().height).await;
                this.take_cosignature(&cosignature);
            }
        });
        heads
    }

    /// Tells witnesses of a valid proposal's parts, so that they fetch those while it becomes final and is executed.
    pub fn proposed(self: &Arc<Self>, block: &Block, copy: BlockCopy) {
        let is_wanted = self.context.chain.read(Chain::is_witnessed);
        let payload = Payload::decode(&block.payload);
        let Some(payload) = payload.filter(|it| is_wanted && self.copies.is_large(it)) else {
            return;
        };
        let height = block.height;
        let this = self.clone();
        self.context.spawn(async move {
            if let Some(parts) = this.copies.prepare(copy, &payload).await {
                this.offers.update(|offers| offers.announce(height, parts));
            }
        });
    }

    /// Has a final block's head certified before the block is executed, so that witnesses cosign meanwhile.
    ///
    /// Only a settling block's execution adds to its head, with the epoch's root. Until then the head has the root
    /// before.
    pub fn finalized(self: &Arc<Self>, block: Digest, head: Head, payload: &Payload) {
        let before = self.context.chain.update(|chain| {
            chain.begin(block);
            chain.tip().clone()
        });
        self.copies.add(head.height(), payload);
        self.certify_if_due(&before, head);
    }

    /// Has a settling block's whole head certified.
    pub fn executed(self: &Arc<Self>, before: &Head, foreseen: &Head) {
        let head = self.context.chain.read(|chain| chain.tip().clone());
        if head != *foreseen {
            self.certify_if_due(before, head);
        }
    }

    /// Each head is due if there are witnesses, and else one a second.
    fn certify_if_due(self: &Arc<Self>, before: &Head, head: Head) {
        let height = head.height();
        let is_witnessed = !head.witnesses.is_empty();
        let is_due = is_witnessed || before.time.0 / 1000 != head.time.0 / 1000;
        if is_due && self.context.engine.status().caught_up {
            let this = self.clone();
            self.context.spawn(async move {
                let limit = Duration::from_millis(rpc::WAIT_MS);
                let certified = this.context.host.within(limit, this.context.engine.sign(head));
                let is_unproved = async { is_witnessed && this.copies.is_unproved(height).await };
                // A witness could not give such a block back. The next is final already, and is offered in its place.
                if let (Some(certified), false) = futures::join!(certified, is_unproved) {
                    this.publish(certified);
                }
            });
        }
    }

    /// Whether this validator came to the same head.
    pub async fn endorses(&self, head: &Head) -> bool {
        self.context.reach(head.height()).await;
        self.context.chain.read(|chain| chain.head(head.height()) == Some(head))
    }

    /// Offers an era's last head to the witnesses that this validator's operator has named, and waits until a quorum
    /// of them has it.
    pub async fn entrust_to_successors(&self, head: &Head) {
        let successors = self.context.chain.read(|chain| chain.wanted().clone());
        self.offers.update(|offers| offers.for_successors = Some(head.height()));
        let has_quorum = |offers: &Offers| {
            let offered = successors.iter().filter_map(|witness| offers.witnesses.get(&witness));
            offered.filter(|offered| offered.own == Some(head.ancestry)).count()
                >= successors.quorum()
        };
        self.offers.until(has_quorum).await;
    }

    /// Whether a head is surely not on this log. An old one is judged by its epoch's root.
    pub async fn disowns(&self, head: &Head) -> bool {
        let own =
            self.context.chain.read(|chain| chain.head(head.height()).map(|own| own.ancestry));
        if let Some(own) = own {
            return own != head.ancestry;
        }
        let Some((epoch, root)) = head.settled else { return false };
        let ledger = self.context.ledger.read().await;
        let root_of = |epoch: Epoch| ledger.roots().get(epoch.0 as usize).copied();
        let before = epoch.previous().and_then(root_of).unwrap_or(Digest::ZERO);
        root_of(epoch).is_some_and(|own| own != root && before != root)
    }

    /// Answers [`rpc::Request::Head`].
    pub async fn show(&self, theirs: Option<&Certified<Head>>) -> Reply {
        let context = &self.context;
        if !context.engine.status().has_rejoined {
            // Clients do not testify, and one may be alone in having seen a block.
            self.note(&Remembered { head: theirs.cloned(), checkpoint: None }).ok();
            return Ok(Response::Nonce(self.nonce));
        } else if !context.standing().serves(Service::Ledger) {
            return Err(RpcError::CatchingUp);
        }
        let mut disowned = None;
        let is_of_this_log =
            |head: &&Certified<Head>| head.era() >= context.network.origin().number;
        if let Some(theirs) = theirs.filter(is_of_this_log)
            && self.disowns(theirs.unverified()).await
        {
            let theirs = theirs.verify_in_own_era(&context.network).or(Err(RpcError::Forbidden))?;
            context.tip_cosigned().await;
            let signed = context.engine.sign_unless_busy(Disowned { head: theirs.clone() }).await;
            disowned = Some(signed.ok_or(RpcError::Busy)?.into());
        }
        let cosigned = context.chain.read(Chain::cosigned);
        let newest =
            |offers: &Offers| Some(offers.certified.range(..=cosigned).next_back()?.1.clone());
        Ok(Response::Head(self.offers.read(newest).ok_or(RpcError::NotYet)?.into(), disowned))
    }

    /// Answers [`rpc::Request::Testify`].
    pub async fn take_testimony(&self, signed: &Signed<Testimony>) -> Reply {
        let context = &self.context;
        if (signed.unverified().to, signed.unverified().nonce) != (context.me, self.nonce) {
            return Ok(Response::Nonce(self.nonce));
        }
        let key: PublicKey = signed.signer();
        let is_witness = context.chain.read(|chain| chain.knows(key.into()));
        let own = signed.unverified().cosignature.as_ref().map(|own| *own.unverified());
        let own = own.filter(|own| *own != Ancestry::ORIGIN);
        let is_last_witness = context.chain.read(Chain::awaits_appointment)
            && context.recovery.lock().last_witnesses.contains(key.into());
        let is_known = is_witness || is_last_witness || {
            let ledger = context.ledger.read().await;
            ledger.stake(key, Role::Relay).or(ledger.stake(key, Role::Prober)).is_some()
        };
        let has_rejoined = context.engine.status().has_rejoined;
        if has_rejoined && let Some(release) = self.release(signed).await {
            return Ok(Response::Extension(release.into()));
        } else if has_rejoined && !is_known {
            return Err(RpcError::Forbidden);
        }
        let testimony = signed.verify(context.network.id()).or(Err(RpcError::Forbidden))?;
        if let Some(cosignature) = &testimony.cosignature {
            self.take_cosignature(cosignature);
        }
        let theirs = &testimony.remembered;
        let is_too_late = |it: &mut Recovery, view: View| it.is_too_late(key.into(), theirs, view);
        if !has_rejoined && !context.recover(is_too_late) {
            // An old disk does not know who has bonded or been appointed since.
            self.note(theirs)?;
            context.recover(|recovery, view| recovery.hear(key.into(), testimony, view.chain));
            if self.takes_copies_from(key.into()) && context.tip().height < theirs.height() {
                let lacking = self.restore(key.into(), testimony.copies.clone()).await;
                return Ok(Response::Behind(lacking));
            }
        }
        let is_owed_head = is_last_witness
            && context
                .recover(|it, view| it.last_witnesses.is_owed_head(key.into(), own, view.chain));
        if !is_witness && !is_owed_head {
            return if is_known { Ok(Response::Shown) } else { Err(RpcError::Forbidden) };
        }
        if !has_rejoined && !context.recover(|it, view| it.may_offer(key.into(), testimony, view)) {
            return Ok(Response::Shown);
        }
        Ok(self.offer(key.into(), own, is_owed_head).await)
    }

    /// A head from after the caller's dismissal, if it is a witness that needs one.
    ///
    /// Without that it would vouch for disks from before its dismissal. And if it were appointed again, nothing
    /// would lead on from its head.
    async fn release(&self, signed: &Signed<Testimony>) -> Option<Extension> {
        let Context { chain, engine, host, network, .. } = &*self.context;
        let witness: WitnessId = signed.signer();
        signed.unverified().cosignature.as_ref()?;
        let certified = signed.unverified().remembered.head.as_ref()?;
        let own = certified.unverified();
        let is_owed = async || {
            signed.verify(network.id()).is_ok()
                && !self.disowns(own).await
                && certified.verify_in_own_era(network).is_ok()
        };
        let head = if chain.read(|chain| chain.tip().witnesses.contains(witness)) {
            let head =
                chain.read(|chain| chain.before_appointment(witness, own.height()).cloned())?;
            is_owed().await.then_some(())?;
            host.within(HOLD / 2, engine.sign(head)).await?
        } else {
            let newest =
                self.offers.read(|offers| offers.certified.values().next_back().cloned())?;
            let is_news = (own.witnesses.contains(witness)
                || chain.read(|chain| chain.was_just_dismissed(witness, own.height())))
                && !newest.unverified().witnesses.contains(witness)
                && newest.unverified().height() > own.height();
            (is_news && is_owed().await).then_some(newest)?
        };
        let height = head.unverified().height();
        let mut release = chain.read(|chain| chain.release(own.ancestry, head));
        // Once appointed again it goes on from this head, and may be the first to cosign these blocks.
        release.copies =
            self.copies.between(chain.read(Chain::cosigned).max(own.height()), height).await;
        Some(release)
    }

    /// Takes a caller's certificates.
    fn note(&self, remembered: &Remembered) -> Result<(), RpcError> {
        let Context { recovery, network, .. } = &*self.context;
        if remembered.era() > network.era() {
            return Err(RpcError::LacksEras(network.era()));
        }
        let is_further = remembered.height() > recovery.lock().hearing.remembered.height();
        let genuine = is_further.then(|| remembered.verify(network)).transpose();
        let genuine = genuine.or(Err(RpcError::Forbidden))?.unwrap_or_default();
        let kept = &mut recovery.lock().hearing.remembered;
        if genuine.height() > kept.height() {
            *kept = genuine;
        }
        Ok(())
    }

    /// Answers [`rpc::Request::CopyPart`].
    pub async fn copy_part(&self, digest: Digest) -> Reply {
        self.copies.part(digest).await.map(Response::CopyPart).ok_or(RpcError::NotFound)
    }

    /// Answers [`rpc::Request::ReturnCopies`].
    pub async fn take_copies(&self, signed: &Signed<ReturnedCopies>) -> Reply {
        let context = &self.context;
        let witness: WitnessId = signed.signer();
        if (signed.unverified().to, signed.unverified().nonce) != (context.me, self.nonce) {
            return Ok(Response::Nonce(self.nonce));
        } else if context.engine.status().has_rejoined || !self.takes_copies_from(witness) {
            return Err(RpcError::Forbidden);
        }
        let piece = signed.verify(context.network.id()).or(Err(RpcError::Forbidden))?;
        let sent = piece.offset.saturating_add(piece.bytes.len() as u64);
        context.recover(|recovery, view| recovery.hear_piece(witness, sent, view.now));
        Ok(match self.copies.pieces.assemble(witness, piece) {
            Some(copies) => Response::Behind(self.restore(witness, copies).await),
            None => Response::Shown,
        })
    }

    /// Whether it can decrypt the witnesses' copies.
    pub fn has_copy_key(&self) -> bool {
        self.copies.has_key()
    }

    fn takes_copies_from(&self, witness: WitnessId) -> bool {
        self.context.recover(|recovery, view| recovery.takes_copies_from(witness, view.chain))
    }

    /// Takes back a witness's copies, and returns the height from which it should send more.
    async fn restore(&self, witness: WitnessId, copies: Vec<Vec<u8>>) -> Option<u64> {
        let context = &self.context;
        if !copies.is_empty() {
            // Each witness's copies count, so none is turned away while another's are being opened.
            let _turn = context.host.within(HOLD / 2, self.restoring.lock()).await?;
            if let Some(height) = self.copies.restore(witness, copies).await {
                tracing::warn!(height, "a witness has given back blocks that this disk had lost");
                context.host.within(HOLD, context.reach(height)).await?;
            }
        }
        let is_executing = context.is_executing.load(Relaxed);
        context.recover(|recovery, view| recovery.ask_witnesses(view, is_executing))
    }

    /// Waits for a head or for parts that the witness has not been told of, or gives it the newest head again.
    async fn offer(
        &self,
        witness: WitnessId,
        own: Option<Ancestry>,
        is_owed_head: bool,
    ) -> Response {
        let context = &self.context;
        self.offers.update(|offers| {
            context.chain.read(|chain| {
                offers
                    .witnesses
                    .retain(|other, _| chain.knows(*other) || chain.awaits_appointment());
            });
            let offered = offers.witnesses.entry(witness).or_default();
            if std::mem::replace(&mut offered.own, own) != own {
                offered.quiet_until = Duration::ZERO;
            }
            offered.is_owed_head = is_owed_head;
        });
        // A block that is cosigned with no copy could never be given back, and nor could any after it.
        if context.host.within(HOLD / 2, self.copies.until_able_to_seal()).await.is_none() {
            return Response::Shown;
        }
        let take = |may_repeat| {
            self.offers.update(|offers| offers.take(witness, may_repeat, context.now()))
        };
        let news = async {
            loop {
                self.offers.until(|offers| offers.has_news_for(witness, context.now())).await;
                if let Some(taken) = take(false) {
                    return taken;
                }
            }
        };
        let taken = context.host.within(HOLD, news).await.or_else(|| take(true));
        let (own, head) = match taken {
            Some(News::Head(own, head)) => (own, *head),
            Some(News::Parts(parts)) => return Response::ComingParts(parts),
            None => return Response::Shown,
        };
        let height = head.unverified().height();
        let mut extension = context.chain.read(|chain| chain.extension(own, head));
        let blocks = extension.blocks.len();
        if blocks > Extension::MAX_COPIES {
            let until = context.now() + (TIME_PER_BLOCK * blocks as u32).min(LONGEST_DELIVERY);
            self.offers.update(|offers| offers.keep_quiet(witness, own, until));
        }
        extension.copies = self.copies.between(extension.from.height, height).await;
        extension.copies.extend(self.copies.sealed_key().map(|key| (Extension::KEY_HEIGHT, key)));
        extension.copies.extend(self.backed_up.item(context));
        Response::Extension(extension.into())
    }

    fn take_cosignature(&self, cosignature: &Signed<Ancestry>) {
        let Context { chain, network, .. } = &*self.context;
        if chain.read(|chain| chain.is_news(cosignature))
            && cosignature.verify(network.id()).is_ok()
        {
            let before = chain.read(Chain::cosigned);
            chain.update(|chain| chain.add(cosignature.clone()));
            if chain.read(Chain::cosigned) > before {
                self.context.recovery.lock().inflow.take_cosignatures(self.context.now());
            }
        }
    }

    async fn certify(&self, head: Head) {
        self.publish(self.context.engine.sign(head).await);
    }

    fn publish(&self, certified: Certified<Head>) {
        let height = certified.unverified().height();
        let cosigned = self.context.chain.read(Chain::cosigned);
        self.offers.update(|Offers { certified: all, .. }| {
            all.insert(height, certified);
            while all.range(..=cosigned).nth(1).is_some() {
                all.pop_first();
            }
        });
    }

    /// When a block's cosignatures are late, asks a peer for them, since witnesses may not know this validator.
    /// It also has the tip certified, which may be from before the start.
    async fn chase_cosignatures(self: Arc<Self>, peers: Arc<Peers>) {
        let Context { chain, host, .. } = &*self.context;
        loop {
            chain.until(|chain| chain.cosigned() < chain.tip().height()).await;
            if host.within(TICK, self.context.tip_cosigned()).await.is_some() {
                continue;
            }
            let this = self.clone();
            let peers = peers.clone();
            self.context.spawn(async move {
                let fetch = async {
                    let answer = peers.ask(*peers.shuffled().first()?, Fetch::Cosignatures).await?;
                    let cosignatures: Vec<_> = codec::decode(&answer, answer.len()).ok()?;
                    for cosignature in cosignatures.iter().take(2 * Witnesses::MAX) {
                        this.take_cosignature(cosignature);
                    }
                    Some(())
                };
                let tip = this.context.chain.read(|chain| chain.tip().clone());
                futures::join!(fetch, this.context.host.within(HOLD / 2, this.certify(tip)));
            });
        }
    }

    /// Saves the testimony, until the log is seen to run.
    async fn hear(self: Arc<Self>) {
        let Context { recovery, host, disk, engine, .. } = &*self.context;
        let mut saved = recovery.lock().hearing.remembered.height();
        while !engine.status().has_rejoined {
            let remembered = recovery.lock().hearing.remembered.clone();
            if remembered.height() > saved.max(self.context.tip().height) {
                saved = remembered.height();
                let disk = disk.clone();
                host.compute(move || disk.write(REMEMBERED_FILE, &codec::encode(&remembered)))
                    .await;
            }
            host.sleep(TICK).await;
        }
        recovery.lock().hearing.heard.clear();
        let disk = disk.clone();
        host.compute(move || disk.remove(REMEMBERED_FILE)).await;
    }
}

impl Offers {
    fn announce(&mut self, height: u64, parts: Vec<Digest>) {
        let serial = self.coming.back().map_or(0, |last| last.serial) + 1;
        if self.coming.len() == ANNOUNCED_PROPOSALS {
            self.coming.pop_front();
        }
        self.coming.push_back(Coming { serial, height, parts });
    }

    fn keep_quiet(&mut self, witness: WitnessId, own: Option<Ancestry>, until: Duration) {
        if let Some(offered) = self.witnesses.get_mut(&witness).filter(|it| it.own == own) {
            offered.quiet_until = until;
        }
    }

    fn has_news_for(&self, witness: WitnessId, now: Duration) -> bool {
        self.next_for(witness, false, now).is_some() || self.coming_for(witness).next().is_some()
    }

    fn take(&mut self, witness: WitnessId, may_repeat: bool, now: Duration) -> Option<News> {
        if let Some(head) = self.next_for(witness, may_repeat, now).cloned() {
            let offered = self.witnesses.get_mut(&witness)?;
            offered.height = head.unverified().height();
            return Some(News::Head(offered.own, head.into()));
        }
        let serial = self.coming_for(witness).last()?.serial;
        let parts = self.coming_for(witness).flat_map(|coming| &coming.parts).copied().collect();
        self.witnesses.get_mut(&witness)?.serial = serial;
        Some(News::Parts(parts))
    }

    fn coming_for(&self, witness: WitnessId) -> impl Iterator<Item = &Coming> {
        let offered = self.witnesses.get(&witness);
        self.coming.iter().filter(move |coming| {
            offered.is_some_and(|it| coming.serial > it.serial && coming.height > it.height)
        })
    }

    fn next_for(
        &self,
        witness: WitnessId,
        may_repeat: bool,
        now: Duration,
    ) -> Option<&Certified<Head>> {
        let (&height, head) = self.certified.last_key_value()?;
        let offered = self.witnesses.get(&witness)?;
        let is_named = head.unverified().witnesses.contains(witness);
        let is_due = (is_named || offered.is_owed_head || self.for_successors == Some(height))
            && height > offered.own.map_or(0, |own| own.height)
            && now >= offered.quiet_until
            && (may_repeat || height > offered.height);
        is_due.then_some(head)
    }
}
