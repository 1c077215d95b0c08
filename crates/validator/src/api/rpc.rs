//! Answers to [`Request`]s.

use std::pin::{Pin, pin};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{maybe_done, pending};
use tollgate_ledger::Lookup;
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::{
    Attested, BlindedMessage, Descriptor, Digest, DrawChanges, DrawProof, Endpoint, Epoch,
    EraNumber, EraProof, Inquiry, IpPrefix, NetworkFile, Note, Piece, Refusal, RelayId, Sealed,
    Signed, Transaction, TxResult,
};

use crate::admission::bonded;
use crate::admission::charges::{Category, Payment, Requester};
use crate::admission::quota::Grant;
use crate::recovery::phase::Service;
use crate::signing::deals;
use crate::storage::epoch::Listed;
use crate::storage::epoch_files::Summary;
use crate::timers;
use crate::validator::Validator;

impl Validator {
    /// Answers a request that came from this IP prefix, within [`rpc::WAIT_MS`].
    pub async fn answer(&self, request: Request, from: IpPrefix) -> Reply {
        self.answer_from(
            request,
            Requester { address: from, proof: None, has_paid: false, is_backup: false },
            || false,
        )
        .await
    }

    /// The same, for a request that another validator was sent first.
    pub async fn answer_backup(&self, request: Request, from: IpPrefix) -> Reply {
        self.answer_from(
            request,
            Requester { address: from, proof: None, has_paid: false, is_backup: true },
            || false,
        )
        .await
    }

    /// The same, for a request that may have come with a proof of work. It is [held](super::holding) longer while
    /// `may_hold_on` says so.
    pub(crate) fn answer_from(
        &self,
        request: Request,
        from: Requester,
        may_hold_on: impl Fn() -> bool,
    ) -> impl Future<Output = Reply> {
        // Not within the future, which would then hold the request twice.
        let service = service(&request);
        self.answer_if(self.can_serve(service), request, from, may_hold_on)
    }

    fn can_serve(&self, service: Service) -> bool {
        self.standing().serves(service)
            && !self.context.stop.is_cancelled()
            && (matches!(service, Service::Recovery) || !self.is_outrun())
    }

    /// Whether a quorum is getting through a busy log faster than this validator. Its callers are then better off
    /// elsewhere, and its cores are needed for catching up: the log may soon need its vote.
    fn is_outrun(&self) -> bool {
        /// A quorum that is bound by execution has a few more on their way.
        const MOST_BLOCKS: u64 = tollgate_engine::MAX_BACKLOG + 4;
        let status = self.context.engine.status();
        status.finalized > status.acknowledged + MOST_BLOCKS && self.mempool.is_busy()
    }

    async fn answer_if(
        &self,
        can_serve: bool,
        request: Request,
        from: Requester,
        may_hold_on: impl Fn() -> bool,
    ) -> Reply {
        // Every relay has a request waiting at an epoch's end, so the larger, rarer kinds are boxed.
        let reply = match request {
            Request::ShowValidators(list) => self.list_signer.see(&list),
            _ if !can_serve => Err(RpcError::CatchingUp),
            Request::Sealed(sealed) => {
                self.hold(Box::pin(self.open(sealed, from)).as_mut(), may_hold_on).await
            }
            _ => self.hold(pin!(self.dispatch(request, from)), may_hold_on).await,
        };
        self.context.metrics.answered(&reply);
        reply
    }

    async fn hold(
        &self,
        mut answer: Pin<&mut impl Future<Output = Reply>>,
        may_hold_on: impl Fn() -> bool,
    ) -> Reply {
        let last = self.context.now() + timers::LONGEST_HOLD;
        let mut step = timers::HELD_REQUEST;
        loop {
            if let Some(reply) = self.context.host.within(step, answer.as_mut()).await {
                return reply;
            }
            step = timers::HOLD_STEP.min(last.saturating_sub(self.context.now()));
            if step.is_zero() || !may_hold_on() {
                return Err(RpcError::NotYet);
            } else if !self.can_serve(Service::Ledger) {
                return Err(RpcError::CatchingUp);
            }
        }
    }

    /// Sends a caller elsewhere as soon as this validator abstains from the grace of an epoch that concerns it.
    async fn unless_abstaining<T>(
        &self,
        concerns: impl Fn(Epoch) -> bool,
        answer: Pin<&mut impl Future<Output = Result<T, RpcError>>>,
    ) -> Result<T, RpcError> {
        tokio::select! {
            biased;
            () = self.grace.until_abstaining(concerns) => Err(RpcError::CatchingUp),
            answer = answer => answer,
        }
    }

    /// Whether a relay is bonded. A ledger that may be old cannot say that it is not, nor that it still is once
    /// it could have left with its stake.
    async fn check_bond(&self, relay: RelayId) -> Result<bool, RpcError> {
        let is_bonded = self.directory.is_bonded(relay);
        let params = self.context.network.params();
        let age_ms = self.context.host.now().ms_since(self.context.tip().time);
        let is_locked = age_ms <= params.unbond_epochs.saturating_mul(params.epoch_ms);
        let is_sure = (is_bonded && is_locked) || self.standing().serves(Service::Ledger);
        is_sure.then_some(is_bonded).ok_or(RpcError::CatchingUp)
    }

    /// Charges an IP prefix for so many rows of a table.
    pub(crate) fn charge_rows(&self, from: IpPrefix, rows: usize) -> Result<(), RpcError> {
        if !self.limits.rows.allows(from, rows, self.context.now()) {
            return Err(RpcError::Busy);
        }
        Ok(())
    }

    /// The memory that callers' requests and answers are charged for just now.
    pub fn charged_memory(&self) -> usize {
        self.limits.memory.used()
    }

    /// Charges an IP prefix for memory, until the grant is dropped.
    pub(crate) fn charge_memory(&self, from: IpPrefix, bytes: usize) -> Result<Grant, RpcError> {
        self.limits.memory.take(from, bytes).ok_or(RpcError::Busy)
    }

    fn charge_lookup(&self, from: IpPrefix) -> Result<(), RpcError> {
        if !self.limits.lookups.allows(from, 1, self.context.now()) {
            return Err(RpcError::Busy);
        }
        Ok(())
    }

    async fn open(&self, sealed: Sealed, from: Requester) -> Reply {
        let gateway = self.gateway.get(sealed.era, self.near(sealed.key)?).await?;
        let dispatch = async |request, proof, memory| {
            let _opened = self.charge_memory(from.address, memory)?;
            if !self.standing().serves(service(&request)) {
                return Err(RpcError::CatchingUp);
            }
            self.dispatch(request, Requester { proof, ..from }).await
        };
        gateway.answer(&sealed, dispatch).await
    }

    async fn dispatch(&self, request: Request, origin: Requester) -> Reply {
        let from = origin.address;
        if let Some(epoch) = self.rush_for(&request) {
            Box::pin(self.wait_out_rush(epoch, origin.is_backup)).await;
        }
        if let Request::Discover(_) | Request::Inquire(_) = request {
            self.admission.charge(Category::Directory, origin, request.cost_us())?;
        }
        Ok(match request {
            Request::Network => Response::Network(Box::new(self.network_file(from)?)),
            Request::Validators => Response::Validators(
                Box::new(Box::pin(self.list_signer.newest()).await),
                self.endpoints(),
            ),
            Request::Eras(after) => {
                self.charge_lookup(from)?;
                Response::Eras(self.context.network.eras_after(after))
            }
            Request::ShowEras(eras) => {
                self.charge_lookup(from)?;
                Box::pin(self.see_eras(eras)).await?
            }
            Request::Head(own) => Box::pin(self.heads.show(own.as_deref())).await?,
            Request::Testify(testimony) => Box::pin(self.heads.take_testimony(&testimony)).await?,
            Request::CopyPart(digest) => Box::pin(self.heads.copy_part(digest)).await?,
            Request::ReturnCopies(piece) => Box::pin(self.heads.take_copies(&piece)).await?,
            Request::Tip => Response::Tip(self.certifier.newest().await),
            // Relays send their last claims to those that answer this.
            Request::Clock if self.grace.is_abstaining() => return Err(RpcError::CatchingUp),
            Request::Clock => Response::Clock(self.context.host.now()),
            Request::Submit(sent) => {
                let has_paid = matches!(sent, Transaction::Reclaim(_) | Transaction::Query { .. })
                    && Box::pin(self.read_the_past(&sent, origin)).await?;
                let is_for_grace = bonded::may_be_bonded(&sent);
                let proof = pin!(self.admission.submit(sent, Requester { has_paid, ..origin }));
                Response::Proof(self.unless_abstaining(|_| is_for_grace, proof).await?)
            }
            Request::Withdraw(sent) => Box::pin(self.withdraw(sent, origin)).await?,
            Request::GatewayKey => Response::GatewayKey(Box::pin(self.gateway.current()).await),
            Request::Sealed(_) | Request::ShowValidators(_) | Request::ReturnEndedLog(_) => {
                return Err(RpcError::Forbidden);
            }
            Request::Mint(era, notes) => Box::pin(self.mint(era, &notes, origin)).await?,
            Request::Epoch(epoch) => {
                Response::Epoch(self.archive.show(&self.archive.summary(self.near(epoch)?).await?))
            }
            Request::Holdings => {
                /// Going through this many epochs takes about as long as sending one row.
                const EPOCHS_PER_ROW: u64 = 16;
                self.charge_rows(
                    from,
                    self.context.tip().epoch.0.div_ceil(EPOCHS_PER_ROW) as usize,
                )?;
                Response::Holdings(self.archive.holdings())
            }
            Request::Payout(epoch, relay) => {
                let epoch = self.archive.provable(self.near(epoch)?)?;
                let row = pin!(self.archive.row(epoch, relay));
                Response::Payout(self.unless_abstaining(|from| from == epoch, row).await?.into())
            }
            Request::Measurement(epoch, relay) => {
                let epoch = self.archive.provable(self.near(epoch)?)?;
                Response::Measurement(self.archive.row(epoch, relay).await?.into())
            }
            Request::Payouts(epoch, number) => {
                let (summary, piece) = Box::pin(self.piece(epoch, number, from)).await?;
                Response::Payouts(summary, piece)
            }
            Request::Measurements(epoch, number) => {
                let (summary, piece) = Box::pin(self.piece(epoch, number, from)).await?;
                Response::Measurements(summary, piece)
            }
            Request::Draw(epoch, base) => Box::pin(self.draw(epoch, base, from)).await?,
            Request::IpPrefix => {
                Response::IpPrefix(from, Box::pin(self.directory.certify_prefix(from)).await?)
            }
            Request::Sighting(relay) => {
                Response::Sighting(self.directory.sight(relay, from), self.context.host.now())
            }
            Request::Announce(descriptor) => {
                self.charge_lookup(from)?;
                // A relay announces itself the moment that some validator has shown it its bond.
                if !self.check_bond(descriptor.signer()).await? {
                    self.barrier.join().await.map_err(|_| RpcError::NotYet)?;
                }
                Box::pin(self.directory.announce(*descriptor, from)).await?;
                Response::Announced
            }
            Request::Heartbeat(descriptor) => Box::pin(self.heartbeat(*descriptor, from)).await?,
            Request::HasRelays => {
                self.charge_lookup(from)?;
                Response::HasRelays(Box::pin(self.directory.has_relays()).await?)
            }
            Request::Prospects(relay) => {
                self.charge_lookup(from)?;
                Response::Prospects(Box::pin(self.directory.prospects(relay, from)).await?)
            }
            Request::AnnounceProber(contact) => {
                self.charge_lookup(from)?;
                self.directory.announce_prober(*contact)?;
                Response::Announced
            }
            Request::LocateProbers(request) => {
                self.charge_lookup(from)?;
                let probers = Box::pin(self.directory.locate_probers(request)).await?;
                self.charge_rows(from, probers.len())?;
                Response::Probers(probers)
            }
            Request::Mirrors => {
                self.charge_lookup(from)?;
                Response::Mirrors(self.blocking.mirrors())
            }
            Request::ReportBlocking(report) => {
                self.charge_lookup(from)?;
                if !self.check_bond(report.signer()).await? {
                    return Err(RpcError::Forbidden);
                }
                self.blocking.hear(&report)?;
                Response::Announced
            }
            Request::ReportUsage(report) => {
                self.charge_lookup(from)?;
                if !self.check_bond(report.signer()).await? {
                    return Err(RpcError::Forbidden);
                }
                self.usage.hear(&report)?;
                Response::Announced
            }
            Request::Discover(request) => {
                self.charge_lookup(from)?;
                Response::Listings(Box::pin(self.directory.discover(request)).await?)
            }
            Request::Inquire(inquiry) => {
                self.charge_lookup(from)?;
                Response::Attested(Box::pin(self.attest(*inquiry)).await?.into())
            }
            Request::FindRendezvous(request) => {
                self.charge_lookup(from)?;
                self.check_bond(request.signer()).await?;
                Response::Listings(Box::pin(self.directory.meet(request)).await?)
            }
            Request::Locate(request) => {
                self.charge_lookup(from)?;
                if request.unverified().relays != [request.signer()] {
                    if !self.standing().serves(Service::Ledger) {
                        return Err(RpcError::CatchingUp);
                    }
                    self.draws.get(self.near(request.unverified().epoch)?).await;
                }
                Response::Listings(Box::pin(self.directory.locate(request)).await?)
            }
        })
    }

    async fn see_eras(&self, eras: Vec<EraProof>) -> Reply {
        if !EraProof::is_page(&eras) {
            return Err(RpcError::Malformed("too many eras, or out of order".into()));
        }
        let network = self.context.network.clone();
        let _worker = self.context.workers.acquire().await;
        self.context.host.compute(move || network.follow(&eras)).await;
        Ok(Response::Shown)
    }

    async fn heartbeat(&self, descriptor: Signed<Descriptor>, from: IpPrefix) -> Reply {
        self.charge_lookup(from)?;
        let relay = descriptor.signer();
        self.check_bond(relay).await?;
        self.directory.heartbeat(descriptor, from).await?;
        Ok(Response::Sighting(self.directory.sight(relay, from), self.context.host.now()))
    }

    async fn attest(&self, inquiry: Inquiry) -> Result<Attested, RpcError> {
        let context = &self.context;
        let validators = self.list_signer.best().ok_or(RpcError::NotYet)?;
        let question = inquiry.question();
        let listings = match inquiry.pass {
            Some(pass) => self.directory.discover(pass).await?,
            None => Vec::new(),
        };
        let dealt = listings.iter().map(|listing| &listing.descriptor);
        let own = question.attest(context.network.id(), &context.key, context.tip().epoch, dealt);
        let attestations = match question.pass {
            Some(_) => {
                let list = validators.unverified();
                let coalescing = self.mempool.pace().coalescing;
                let confirmed =
                    deals::confirm(context, &self.peers, list, question, own, coalescing);
                confirmed.await.ok_or(RpcError::NotYet)?
            }
            None => vec![own],
        };
        Ok(Attested { listings, attestations, validators })
    }

    fn network_file(&self, from: IpPrefix) -> Result<NetworkFile, RpcError> {
        let genesis = self.context.network.genesis();
        self.charge_rows(from, genesis.accounts.len())?;
        Ok(NetworkFile { genesis: genesis.clone(), endpoints: self.endpoints() })
    }

    /// Where the members are, by the ledger or else by this validator's network file.
    pub(crate) fn endpoints(&self) -> Vec<Endpoint> {
        let list = self.context.progress.read(|progress| progress.list.clone());
        let known = || list.endpoints.iter().chain(&self.endpoints);
        let locate = |&member| known().find(|endpoint| endpoint.id == member).cloned();
        list.members.iter().filter_map(locate).collect()
    }

    /// Keeps a transaction out of the log while a page of a past era that it needs is not here, and charges
    /// for the pages that it reads. Returns whether work paid for it.
    async fn read_the_past(
        &self,
        transaction: &Transaction,
        origin: Requester,
    ) -> Result<bool, RpcError> {
        /// One read, its checksum and its decoding.
        const PAGE_US: u64 = 5;
        /// Of idle channels and the archive. A wallet of version 3 does no work for pages, and needs far fewer.
        const FREE_PAGES: usize = 64;
        /// A question about so many records costs more than this.
        const LARGE_QUESTION_US: u64 = 4 * FREE_PAGES as u64;
        transaction.check_shape().map_err(RpcError::NotAdmitted)?;
        let lookups = Lookup::of_the_past(transaction);
        let mut pages_us = self.nullifiers.cold_pages(&lookups) as u64 * PAGE_US;
        if transaction.cost_us() > LARGE_QUESTION_US {
            let pages = self.idle.estimate_pages(transaction).await.saturating_sub(FREE_PAGES);
            pages_us += pages as u64 * Note::LOOKUP_US;
        }
        if pages_us == 0 {
            return Ok(false);
        }
        let cost_us = (transaction.cost_us() + pages_us).min(transaction.max_cost_us());
        let payment = self.admission.charge(Category::OldNotes, origin, cost_us)?;
        if self.nullifiers.read_here(&lookups).await {
            Ok(payment == Payment::Work)
        } else {
            Err(RpcError::CatchingUp)
        }
    }

    async fn withdraw(&self, transaction: Transaction, origin: Requester) -> Reply {
        /// What is left of a request's time for the answer to travel in.
        const MARGIN: Duration = Duration::from_secs(1);
        let began = self.context.now();
        transaction.check_shape().map_err(RpcError::NotAdmitted)?;
        let asked = transaction.withdrawal().ok_or(RpcError::NotAdmitted(Refusal::Malformed))?;
        let era = asked.era;
        let notes: Vec<_> = asked.notes.iter().map(|note| note.blinded).collect();
        let digest = transaction.digest();
        self.mint.hold_if_copy(digest).await;
        let _reserved = self.mint.admit(origin.address, notes.len(), asked.gift.is_some())?;
        let admitted = self.context.now();
        // The notes are signed beside the block's certificate, and not after it.
        let mut sign = pin!(maybe_done(async {
            loop {
                let height = self.context.tip().height;
                if self.context.ledger.read().await.has_executed(digest) {
                    break;
                }
                self.context.reach(height + 1).await;
            }
            self.mint.handle_logged(admitted);
            self.mint.sign(era, &self.mint.paid(era, &notes).await).await.ok()
        }));
        let proof = tokio::select! {
            biased;
            proof = self.admission.submit(transaction, origin) => proof?,
            never = sign.as_mut().then(|()| pending()) => never,
        };
        if matches!(proof.unverified().result, TxResult::Refused(_)) {
            return Ok(Response::Withdrawn(proof, Vec::new()));
        }
        let sign = async {
            sign.as_mut().await;
            sign.take_output()?
        };
        let deadline = began + Duration::from_millis(rpc::WAIT_MS) - MARGIN;
        let signed =
            self.context.host.within(deadline.saturating_sub(self.context.now()), sign).await;
        let signatures = signed.flatten().and_then(|signed| signed.into_iter().collect());
        Ok(Response::Withdrawn(proof, signatures.unwrap_or_default()))
    }

    async fn mint(&self, era: EraNumber, notes: &[BlindedMessage], origin: Requester) -> Reply {
        let from = origin.address;
        if notes.len() > Note::MAX_AT_ONCE {
            return Err(RpcError::Malformed("too many notes at once".into()));
        }
        self.charge_rows(from, notes.len())?;
        let _reserved = self.mint.admit(from, notes.len(), false)?;
        let on_disk = self.mint.not_in_memory(era, notes).await;
        if !on_disk.is_empty() {
            // A wallet that is being restored would otherwise queue ahead of blocks for peers' pages.
            if !self.nullifiers.can_answer_alone(&on_disk) {
                return Err(RpcError::CatchingUp);
            }
            self.admission.charge(
                Category::OldNotes,
                origin,
                on_disk.len() as u64 * Note::LOOKUP_US,
            )?;
        }
        let mut paid = self.mint.paid(era, notes).await;
        // A wallet that is wrongly told "never paid for" could give its money up for lost.
        if paid.contains(&None) {
            self.barrier.join().await.map_err(|_| RpcError::NotYet)?;
            paid = self.mint.paid(era, notes).await;
        }
        // A withdrawal's price covers signing its notes once, and soon.
        let signing_us = self.mint.old_and_uncached(era, &paid).await as u64 * Note::SIGNING_US;
        self.admission.charges.charge(Category::OldNotes, from, signing_us, self.context.now());
        self.mint.sign(era, &paid).await.map(Response::Minted)
    }

    async fn piece<R: Listed>(
        &self,
        epoch: Epoch,
        number: u32,
        from: IpPrefix,
    ) -> Result<(Summary, Piece<R>), RpcError> {
        let (summary, piece) = self.archive.piece::<R>(self.near(epoch)?, number).await?;
        self.charge_rows(from, piece.rows.len() * R::WEIGHT)?;
        Ok((summary, piece))
    }

    async fn draw(&self, epoch: Epoch, base: Option<Digest>, from: IpPrefix) -> Reply {
        const ROW_BYTES: usize = 100;
        let current = self.draws.get(self.near(epoch)?).await;
        if let Some((draw, base)) = current.clone().zip(base)
            && let Some(changes) = self.archive.draw_changes(draw, base).await
        {
            self.charge_rows(from, changes.size().div_ceil(ROW_BYTES))?;
            return Ok(Response::DrawChanges(DrawChanges::clone(&changes).into()));
        }
        let draw = match current {
            Some(draw) => draw,
            None => self.archive.get(epoch).await?.draw.clone().ok_or(RpcError::NotFound)?,
        };
        self.charge_rows(from, draw.roster.relays.len() + draw.roster.probers.len())?;
        Ok(Response::Draw(DrawProof::clone(&draw)))
    }

    /// Requests wait only for what could happen while they do.
    fn near(&self, epoch: Epoch) -> Result<Epoch, RpcError> {
        (epoch <= self.context.tip().epoch.next()).then_some(epoch).ok_or(RpcError::NotYet)
    }
}

/// What a validator must be serving to take a request.
fn service(request: &Request) -> Service {
    match request {
        Request::Network
        | Request::Validators
        | Request::Head(_)
        | Request::Testify(_)
        | Request::CopyPart(_)
        | Request::ReturnCopies(_)
        | Request::Eras(_)
        | Request::ShowEras(_) => Service::Recovery,
        Request::Sighting(_) => Service::Sightings,
        Request::Announce(_)
        | Request::Discover(_)
        | Request::FindRendezvous(_)
        | Request::GatewayKey
        | Request::Heartbeat(_)
        | Request::Inquire(_)
        | Request::Locate(_)
        | Request::ReportUsage(_)
        | Request::Sealed(_) => Service::Directory,
        _ => Service::Ledger,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::state::REQUEST_BYTES;

    #[test]
    fn a_waiting_request_takes_no_more_memory_than_it_is_charged() {
        fn size<'a, Answer>(
            _: impl Fn(&'a Validator, Request, Requester, fn() -> bool) -> Answer,
        ) -> usize {
            size_of::<Answer>()
        }
        let bytes = size(Validator::answer_from);
        assert!(bytes <= REQUEST_BYTES, "{bytes}");
    }
}
