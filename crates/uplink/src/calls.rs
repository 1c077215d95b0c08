//! Each thing that can be asked, and what makes an answer to it good.

use std::time::Duration;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tollgate_protocol::census::{CensusReport, SinkTicket};
use tollgate_protocol::rpc::{Request, Response, RpcError};
use tollgate_protocol::{
    AccountId, AccountState, AccountTx, Action, BlindSignature, BlindedMessage, BlindedNote,
    Certified, ChannelId, ChannelState, Checkpoint, Denomination, Descriptor, Discover, Epoch,
    Inquiry, Keyset, Listing, Locate, Note, ProberId, Proof, PublicKey, PurseState, Query, Refusal,
    RelayId, RoutedPrefix, SecretKey, Sighting, Signed, Timestamp, Transaction, TxResult,
};

use crate::Uplink;

/// Why a call gave nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// Certified by the ledger, so asking again will not help.
    #[error("the ledger refused: {0}")]
    Refused(#[from] Refusal),
    /// Only somebody's word. A transaction may have taken effect all the same, or may yet.
    #[error(transparent)]
    Unanswered(#[from] RpcError),
    /// Likewise says nothing about what the ledger did.
    #[error("the only answers were forged, or were not answers to the question")]
    Forged,
}

impl CallError {
    pub(crate) fn is_unreachable(&self) -> bool {
        *self == Self::Unanswered(RpcError::Unreachable)
    }
}

/// What the ledger made of a transaction.
#[derive(Clone, Debug)]
pub struct Answer {
    /// Never [`TxResult::Refused`], which is an error.
    pub result: TxResult,
    /// The block that it happened in.
    pub checkpoint: Checkpoint,
    /// Convinces anyone else.
    pub proof: Proof,
}

/// What the validators that answered made of a descriptor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Announced {
    /// At least one took note of it.
    Taken,
    /// At least one says that it has another with as high a serial, which [`Uplink::locate`] would show.
    Outranked,
}

impl Uplink {
    /// A recent checkpoint. A liar can serve an old one, so this returns the newest ever seen.
    pub async fn tip(&self) -> Result<Checkpoint, CallError> {
        let newest = self.latest().map(|checkpoint| checkpoint.height);
        let tip = self.ask(&Request::Tip, |response| {
            let Response::Tip(tip) = response else { return None };
            let checkpoint = *tip.verify(self.network()).ok()?;
            self.memorise(|memory| memory.see_checkpoint(&tip));
            Some(checkpoint)
        });
        self.observe(tip.await?);
        if self.latest().map(|checkpoint| checkpoint.height) == newest {
            // The ledger may be idle for a moment, or this route may be stuck in the past.
            self.prefer_another_route();
        } else {
            self.check_clock().await;
        }
        self.latest().ok_or(CallError::Forged)
    }

    /// Sends an empty read if the ledger's time may have fallen behind what [`Self::now`] says.
    async fn check_clock(&self) {
        const TIMEOUT: Duration = Duration::from_secs(3);
        const LONGEST_PAUSE: Duration = Duration::from_secs(60);
        let every = Duration::from_millis(self.network().params().epoch_ms).min(LONGEST_PAUSE);
        if self.with_ledger_clock(|clock| clock.poll_check(every)) == Some(true) {
            let read = self.submit(Transaction::query(Query::Accounts(Vec::new())));
            tokio::time::timeout(TIMEOUT, Box::pin(read)).await.ok();
        }
    }

    /// Logs a transaction, and returns its certified outcome.
    pub async fn submit(&self, transaction: Transaction) -> Result<Answer, CallError> {
        Ok(self.log(Request::Submit(transaction)).await?.0)
    }

    /// Sends a request that has a transaction. It returns any signatures of notes too, unchecked.
    async fn log(&self, request: Request) -> Result<(Answer, Vec<BlindSignature>), CallError> {
        let transaction = request.transaction().ok_or(CallError::Forged)?;
        let digest = transaction.digest();
        // Only a read is surely new to the ledger. Anything else may be a repeat, and get an old answer.
        let read_at = self.now().filter(|_| matches!(transaction, Transaction::Query { .. }));
        let proven = |response| {
            let (proof, signatures) = match response {
                Response::Proof(proof) => (proof, Vec::new()),
                Response::Withdrawn(proof, signatures) => (proof, signatures),
                _ => return None,
            };
            let (outcome, &checkpoint) = proof.verify(self.network()).ok()?;
            let result = (outcome.transaction == digest).then(|| outcome.result.clone())?;
            Some((Answer { result, checkpoint, proof }, signatures))
        };
        let (answer, signatures) = loop {
            let era = self.network().era();
            match self.ask(&request, proven).await {
                // An honest answer may have been certified by the keys that have just been retired.
                Err(_) if self.network().era() > era => {}
                answered => break answered?,
            }
        };
        self.memorise(|memory| memory.see_checkpoint(answer.proof.checkpoint()));
        self.observe(answer.checkpoint);
        if let Some(asked) = read_at {
            self.with_ledger_clock(|clock| clock.handle_read(asked, answer.checkpoint.time));
        }
        match answer.result {
            TxResult::Refused(refusal) => Err(refusal.into()),
            _ => Ok((answer, signatures)),
        }
    }

    /// An account as of some moment during this call.
    pub async fn account(&self, id: AccountId) -> Result<AccountState, CallError> {
        only_account(self.submit(Transaction::query(Query::Accounts(vec![id]))).await?)
    }

    /// The probers drawn for a relay in the epoch that is being measured.
    pub async fn committee(
        &self,
        epoch: Epoch,
        relay: RelayId,
    ) -> Result<Vec<ProberId>, CallError> {
        match self.submit(Transaction::query(Query::Committee(epoch, relay))).await?.result {
            TxResult::Committee(committee) => Ok(committee),
            _ => Err(CallError::Forged),
        }
    }

    /// A prober's part in the census of the epoch that is being measured, and the proof of it, if there is one.
    pub async fn sink_ticket(
        &self,
        epoch: Epoch,
        prober: ProberId,
    ) -> Result<Option<(SinkTicket, Proof)>, CallError> {
        let answer = self.submit(Transaction::query(Query::Sink(epoch, prober))).await?;
        match answer.result {
            TxResult::Sink(ticket) => Ok(ticket.zip(Some(answer.proof))),
            _ => Err(CallError::Forged),
        }
    }

    /// The rates that stand at a relay's places in that census, once enough probers have reported.
    pub async fn counted(
        &self,
        epoch: Epoch,
        relay: RelayId,
    ) -> Result<Option<Vec<u32>>, CallError> {
        match self.submit(Transaction::query(Query::Counted(epoch, relay))).await?.result {
            TxResult::Counted(places_bps) => Ok(places_bps),
            _ => Err(CallError::Forged),
        }
    }

    /// Signs a census report, and sends it until the ledger has taken or refused it, or its epoch has settled.
    pub async fn report_census(
        &self,
        key: &SecretKey,
        report: CensusReport,
    ) -> Result<(), CallError> {
        let epoch = report.epoch;
        let signed = Transaction::Census(Signed::new(self.network().id(), key, report));
        self.until_settled(epoch, || self.submit(signed.clone())).await.map(drop)
    }

    /// Repeats a call until it succeeds or is refused, or this epoch has settled.
    pub async fn until_settled<T, F: Future<Output = Result<T, CallError>>>(
        &self,
        epoch: Epoch,
        call: impl Fn() -> F,
    ) -> Result<T, CallError> {
        let mut backoff = crate::Backoff::default();
        loop {
            let outcome = call().await;
            let is_over = self.latest().is_some_and(|tip| tip.settled >= Some(epoch));
            if is_over || matches!(outcome, Ok(_) | Err(CallError::Refused(_))) {
                return outcome;
            }
            drop(outcome);
            backoff.pause().await;
        }
    }

    /// Channels as of some moment during this call, at most [`Transaction::MAX_ITEMS`] of them.
    pub async fn channels(
        &self,
        ids: Vec<ChannelId>,
    ) -> Result<Vec<Option<ChannelState>>, CallError> {
        match self.submit(Transaction::query(Query::Channels(ids))).await?.result {
            TxResult::Channels(channels) => Ok(channels),
            _ => Err(CallError::Forged),
        }
    }

    /// Signs an account's next order. To retry it, submit the same transaction again: a newly
    /// signed one could take effect as well.
    pub async fn sign_order(
        &self,
        key: &SecretKey,
        action: Action,
    ) -> Result<Transaction, CallError> {
        let answer = self.submit(Transaction::query(Query::Accounts(vec![key.id()]))).await?;
        let valid_through = answer.checkpoint.epoch.plus(AccountTx::LIFE_EPOCHS);
        let order = AccountTx { nonce: only_account(answer)?.next_nonce, valid_through, action };
        Ok(Transaction::Account(Signed::new(self.network().id(), key, order)))
    }

    /// Logs a withdrawal of these notes. It returns those that came with the answer, checked. A mint that is behind,
    /// or lies, sends none: ask for them with [`Self::notes`].
    pub async fn withdraw(
        &self,
        order: Signed<AccountTx>,
        blinded_notes: &[BlindedNote],
    ) -> Result<(Answer, Vec<Option<Note>>), CallError> {
        let (answer, signatures) = self.log(Request::Withdraw(Transaction::Account(order))).await?;
        Ok((answer, self.unblind(blinded_notes, &Vec::from_iter(signatures.into_iter().map(Some)))))
    }

    /// Notes of the running era that the ledger has taken payment for: all of them, checked.
    pub async fn notes(&self, blinded_notes: &[BlindedNote]) -> Result<Vec<Note>, CallError> {
        let points = blinded_notes.iter().map(|note| note.blind(self.network().id()));
        let request = Request::Mint(self.network().era(), points.collect());
        let is_answered = AtomicBool::new(false);
        let whole = |response| {
            is_answered.store(true, Relaxed);
            let Response::Minted(signatures) = response else { return None };
            self.unblind(blinded_notes, &signatures).into_iter().collect()
        };
        match self.ask(&request, whole).await {
            // A relay cannot see that its validator withholds them, and would go on asking that one.
            Err(_) if is_answered.load(Relaxed) => self
                .ask_several(&request)
                .await?
                .into_iter()
                .find_map(whole)
                .ok_or(CallError::Forged),
            notes => notes,
        }
    }

    /// The size in which each blinded note was paid for, as of some moment during this call.
    pub async fn issued(
        &self,
        points: Vec<(Keyset, BlindedMessage)>,
    ) -> Result<Vec<Option<Denomination>>, CallError> {
        match self.submit(Transaction::query(Query::Issued(points))).await?.result {
            TxResult::Issued(sizes) => Ok(sizes),
            _ => Err(CallError::Forged),
        }
    }

    /// Whether each note is spent or reclaimed, likewise.
    pub async fn spent(&self, serials: Vec<(Keyset, PublicKey)>) -> Result<Vec<bool>, CallError> {
        match self.submit(Transaction::query(Query::Notes(serials))).await?.result {
            TxResult::Notes(are_spent) => Ok(are_spent),
            _ => Err(CallError::Forged),
        }
    }

    /// Purses, likewise.
    pub async fn purses(&self, ids: Vec<AccountId>) -> Result<Vec<PurseState>, CallError> {
        match self.submit(Transaction::query(Query::Purses(ids))).await?.result {
            TxResult::Purses(purses) => Ok(purses),
            _ => Err(CallError::Forged),
        }
    }

    /// The certificate for the IP prefix that validators see this node in. A liar can name another;
    /// pass the one expected, if it is known.
    pub async fn prefix(
        &self,
        expected: Option<RoutedPrefix>,
    ) -> Result<Certified<RoutedPrefix>, CallError> {
        // Each validator signs only what it sees for itself, so they are all asked at once.
        self.with_hedge_delay(std::time::Duration::ZERO)
            .ask(&Request::IpPrefix, |response| {
                let Response::IpPrefix(_, prefix) = response else { return None };
                let named = *prefix.verify(self.network()).ok()?;
                expected.is_none_or(|expected| expected == named).then_some(prefix)
            })
            .await
    }

    /// Where each validator that answers sees this relay, and the time by its clock. Nothing is checked.
    pub async fn sightings(
        &self,
        relay: RelayId,
    ) -> Result<Vec<(Signed<Sighting>, Timestamp)>, CallError> {
        let mut sightings = Vec::new();
        for response in self.ask_all(&Request::Sighting(relay)).await? {
            if let Response::Sighting(sighting, clock) = response {
                sightings.push((sighting, clock));
            }
        }
        Ok(sightings)
    }

    /// Tells every validator where a relay is.
    pub async fn announce(&self, descriptor: Signed<Descriptor>) -> Result<Announced, CallError> {
        let is_outranked = AtomicBool::new(false);
        let on_error = |error: &CallError| {
            is_outranked.fetch_or(*error == RpcError::Outranked.into(), Relaxed);
        };
        let responses = self.ask_all_for(1, &Request::Announce(descriptor.into()), on_error).await;
        if is_outranked.load(Relaxed) {
            return Ok(Announced::Outranked);
        }
        responses.map(|_| Announced::Taken)
    }

    /// Like [`Self::announce`], but it fails unless a quorum has this very descriptor.
    pub async fn announce_to_quorum(
        &self,
        descriptor: Signed<Descriptor>,
    ) -> Result<(), CallError> {
        self.ask_quorum(&Request::Announce(descriptor.into())).await.map(drop)
    }

    /// The relays that a pass reveals, each checked. `Request::Discover` names the pass. This is one
    /// validator's word, which may leave some out or add others. It is empty only if no route has more to say.
    pub async fn listings(&self, request: &Request) -> Result<Vec<Listing>, CallError> {
        let is_empty = AtomicBool::new(false);
        let listings = self.ask(request, |response| {
            let Response::Listings(listings) = response else { return None };
            is_empty.fetch_or(listings.is_empty(), Relaxed);
            let genuine = listings.iter().all(|listing| listing.verify(self.network()).is_ok());
            (genuine && !listings.is_empty()).then_some(listings)
        });
        match listings.await {
            Err(CallError::Forged) if is_empty.load(Relaxed) => Ok(Vec::new()),
            listings => listings,
        }
    }

    /// The relays that a pass reveals, each checked, as an honest validator deals them: `f + 1` have signed for them.
    pub async fn deal(&self, pass: Signed<Discover>) -> Result<Vec<Listing>, CallError> {
        let inquiry = Inquiry::new(Some(pass));
        let epoch = self.latest().map_or(Epoch(0), |tip| tip.epoch);
        self.ask(&Request::Inquire(inquiry.clone().into()), |response| {
            let Response::Attested(answer) = response else { return None };
            let is_genuine = |listing: &Listing| listing.verify(self.network()).is_ok();
            (inquiry.is_confirmed(self.network(), &answer, epoch)
                && answer.listings.iter().all(is_genuine))
            .then_some(answer.listings)
        })
        .await
    }

    /// The newest descriptors of the relays that a prober asks for, each checked. Every route is
    /// asked, since a relay that one validator hid would lose its score.
    pub async fn locate(&self, locate: Signed<Locate>) -> Result<Vec<Descriptor>, CallError> {
        Ok(self.newest_descriptors(self.ask_all(&Request::Locate(locate)).await?))
    }

    /// The same for many relays. Two validators are asked, and all the others only about the relays of which those have no
    /// recent descriptor. So liars can at worst give one that was good two heartbeats ago.
    pub async fn locate_many(
        &self,
        key: &SecretKey,
        epoch: Epoch,
        relays: &[RelayId],
    ) -> Result<Vec<Descriptor>, CallError> {
        /// For fewer, a second round would cost more than it saves.
        const MANY: usize = 32;
        const ASKED_FIRST: usize = 2;
        let sign = |relays| Signed::new(self.network().id(), key, Locate { epoch, relays });
        let mut found = Vec::new();
        if let Some(now) = self.now().filter(|_| relays.len() >= MANY) {
            let request = Request::Locate(sign(relays.to_vec()));
            let first =
                tokio::time::timeout(2 * self.hedge_delay, self.ask_some(ASKED_FIRST, &request));
            found =
                self.newest_descriptors(first.await.ok().and_then(Result::ok).unwrap_or_default());
            let recent_ms = (self.network().params().epoch_ms / 2).min(240_000);
            found.retain(|descriptor| now.ms_since(Timestamp(descriptor.serial)) <= recent_ms);
        }
        let known = BTreeSet::from_iter(found.iter().map(|descriptor| descriptor.contact.relay));
        let missing = Vec::from_iter(relays.iter().copied().filter(|relay| !known.contains(relay)));
        if !missing.is_empty() {
            found.extend(self.locate(sign(missing)).await?);
        }
        Ok(found)
    }

    /// Like [`Self::locate`], for when an old descriptor or none would do harm. It fails unless a quorum answers.
    pub async fn locate_by_quorum(
        &self,
        locate: Signed<Locate>,
    ) -> Result<Vec<Descriptor>, CallError> {
        Ok(self.newest_descriptors(self.ask_quorum(&Request::Locate(locate)).await?))
    }

    fn newest_descriptors(&self, responses: Vec<Response>) -> Vec<Descriptor> {
        let mut offered = Vec::new();
        for response in responses {
            if let Response::Listings(listings) = response {
                offered.extend(listings.into_iter().map(|listing| listing.descriptor));
            }
        }
        // Honest validators all say the same, so only each relay's newest genuine one is checked.
        offered.sort_by_key(|signed| {
            (signed.signer::<RelayId>(), Reverse(signed.unverified().serial))
        });
        let mut found = Vec::<Descriptor>::new();
        for signed in &offered {
            if found.last().is_none_or(|last| last.contact.relay != signed.signer()) {
                found.extend(signed.verify_descriptor(self.network()).cloned());
            }
        }
        found
    }

    /// One entry for each blinded note: its note, if a genuine one came.
    fn unblind(
        &self,
        blinded_notes: &[BlindedNote],
        signed: &[Option<BlindSignature>],
    ) -> Vec<Option<Note>> {
        let unblind = |(place, blinded_note): (usize, &BlindedNote)| {
            blinded_note.unblind(signed.get(place)?.as_ref()?).ok()
        };
        let notes: Vec<_> = blinded_notes.iter().enumerate().map(unblind).collect();
        let present: Vec<_> = notes.iter().flatten().copied().collect();
        let mut genuine = Note::verify_all(self.network(), &present).into_iter();
        notes.into_iter().map(|note| note.filter(|_| genuine.next() == Some(true))).collect()
    }
}

fn only_account(answer: Answer) -> Result<AccountState, CallError> {
    match answer.result {
        TxResult::Accounts(mut accounts) => accounts.pop().ok_or(CallError::Forged),
        _ => Err(CallError::Forged),
    }
}
