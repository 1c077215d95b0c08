//! What a [`Chain`] answers to each request.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tollgate_ledger::Ledger;
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::{
    BlindSignature, BlindedMessage, Certified, Descriptor, Epoch, EpochSummary, EraNumber,
    IpPrefix, Listing, NetworkFile, NoteRequest, Payout, Piece, Proof, RelayId, Role, RowAnswer,
    Signed, Timestamp, Transaction, TxResult,
};

use super::{Chain, Pace, Settled, State, is_bonded};

impl Chain {
    /// Answers a request from this address, sealed or not, as a validator would.
    pub async fn reply(&self, request: Request, from: IpAddr) -> Reply {
        let epoch = self.ledger(Ledger::checkpoint).map_or(Epoch(0), |tip| tip.epoch);
        self.authority.gateway(epoch, request, |request| self.answer(request, from)).await
    }

    /// What it answers to a relay that it sees at this address.
    pub fn sight(&self, relay: RelayId, from: IpAddr) -> Response {
        self.authority.sight(relay, from, self.time(&self.state.lock()))
    }

    async fn answer(&self, request: Request, from: IpAddr) -> Reply {
        Ok(match request {
            Request::Network => {
                let genesis = self.network().genesis().clone();
                Response::Network(Box::new(NetworkFile { genesis, endpoints: Vec::new() }))
            }
            Request::Tip => {
                let state = &mut *self.state.lock();
                // At these paces the newest block may be old, and validators' never is.
                if self.pace != Pace::Batched && state.has_quorum {
                    state.skipped_ms += u64::from(self.pace == Pace::Manual);
                    self.make_block(state, None);
                }
                Response::Tip(self.tip(state))
            }
            Request::Clock => Response::Clock(self.time(&self.state.lock())),
            Request::Submit(transaction) => Response::Proof(self.include(transaction).await?),
            Request::Withdraw(transaction) => {
                let proof = self.include(transaction.clone()).await?;
                let is_paid = matches!(proof.unverified().result, TxResult::Accounts(_));
                let notes = transaction.withdrawal().filter(|_| is_paid).map(|asked| {
                    let sign = |note: &NoteRequest| self.mint(asked.era, note.blinded);
                    asked.notes.iter().map(sign).collect::<Option<_>>()
                });
                Response::Withdrawn(proof, notes.flatten().unwrap_or_default())
            }
            Request::Mint(era, notes) => {
                self.quorum().await?;
                Response::Minted(notes.into_iter().map(|note| self.mint(era, note)).collect())
            }
            Request::Epoch(epoch) => Response::Epoch(self.summary(&*self.settled(epoch).await?)),
            Request::Payout(epoch, relay) => {
                let proof = self.payout(&*self.settled(epoch).await?, relay);
                Response::Payout(proof.into())
            }
            Request::Measurement(epoch, relay) => {
                let settled = self.settled(epoch).await?;
                let tables = &settled.tables;
                let proof = RowAnswer::new(
                    &tables.measurements,
                    &tables.measurement_tree,
                    self.summary(&settled),
                    relay,
                );
                Response::Measurement(proof.into())
            }
            Request::Payouts(epoch, number) => {
                let settled = self.settled(epoch).await?;
                let piece = Piece::of(&settled.tables.payouts, &settled.tables.payout_tree, number);
                Response::Payouts(self.summary(&settled), piece.ok_or(RpcError::NotFound)?)
            }
            Request::Measurements(epoch, number) => {
                let settled = self.settled(epoch).await?;
                let tables = &settled.tables;
                let piece = Piece::of(&tables.measurements, &tables.measurement_tree, number);
                Response::Measurements(self.summary(&settled), piece.ok_or(RpcError::NotFound)?)
            }
            Request::Draw(epoch, _) => {
                let find = |state: &State| match state.draws.get(&epoch) {
                    None if state.settled.contains_key(&epoch) => Some(Err(RpcError::NotFound)),
                    draw => draw.cloned().map(Ok),
                };
                Response::Draw(self.wait_for(find).await??)
            }
            Request::IpPrefix => {
                let prefix = IpPrefix::of(from);
                if !self.state.lock().prefixes.contains(&prefix.routed()) {
                    self.quorum().await?;
                    self.state.lock().prefixes.push(prefix.routed());
                }
                Response::IpPrefix(prefix, self.authority.certify(prefix.routed()))
            }
            Request::Sighting(relay) => self.sight(relay, from),
            Request::Announce(descriptor) => {
                self.announce(*descriptor)?;
                Response::Announced
            }
            Request::Heartbeat(descriptor) => {
                let relay = descriptor.signer();
                self.announce(*descriptor)?;
                self.sight(relay, from)
            }
            Request::Prospects(relay) => {
                let from = IpPrefix::of(from).routed();
                Response::Prospects(self.state.lock().directory.prospects(relay, from)?)
            }
            Request::HasRelays => {
                let dealt = self.list(|state, now| state.directory.any_deal(now))?;
                Response::HasRelays(dealt != Response::Listings(Vec::new()))
            }
            Request::Discover(pass) => {
                self.list(|state, now| state.directory.discover(&pass, now))?
            }
            Request::FindRendezvous(request) => self.list(|state, now| {
                state.directory.meet(&request, |relay| is_bonded(&state.ledger, relay), now)
            })?,
            Request::Locate(request) => self.list(|state, _| {
                let is_drawn = |prober, epoch, relay| {
                    let draw = state.ledger.draw().filter(|draw| draw.roster().epoch == epoch);
                    draw.is_some_and(|draw| draw.place(prober, relay).is_some())
                        || state
                            .ledger
                            .census()
                            .is_some_and(|census| census.is_sink(epoch, prober, relay))
                };
                state.directory.locate(&request, is_drawn)
            })?,
            Request::AnnounceProber(contact) => {
                let state = &mut *self.state.lock();
                state.ledger.stake(contact.signer(), Role::Prober).ok_or(RpcError::Forbidden)?;
                let now = state.ledger.checkpoint().ok_or(RpcError::NotYet)?.epoch;
                state.probers.announce(self.network().id(), now, *contact)?;
                Response::Announced
            }
            Request::LocateProbers(request) => {
                let state = self.state.lock();
                let draw = state.ledger.draw().map(|draw| &**draw);
                Response::Probers(state.probers.locate(self.network().id(), draw, &request)?)
            }
            _ => return Err(RpcError::NotFound),
        })
    }

    fn mint(&self, era: EraNumber, blinded: BlindedMessage) -> Option<BlindSignature> {
        let denomination = self.state.lock().ledger.issued_note(era, &blinded)?;
        Some(self.authority.mint(NoteRequest { denomination, blinded }))
    }

    fn announce(&self, descriptor: Signed<Descriptor>) -> Result<(), RpcError> {
        let state = &mut *self.state.lock();
        let now = self.time(state);
        state.directory.announce(descriptor, |relay| is_bonded(&state.ledger, relay), now)
    }

    async fn include(&self, transaction: Transaction) -> Result<Proof, RpcError> {
        let proof = if self.pace != Pace::Batched && self.has_quorum() {
            self.submit(transaction)
        } else {
            let (submitter, proof) = oneshot::channel();
            self.state.lock().mempool.push((transaction, submitter));
            self.hold(proof).await?.map_err(|_| RpcError::NotYet)?
        };
        let latency = *self.latency.lock();
        if !latency.is_zero() {
            sleep(latency).await;
        }
        Ok(proof)
    }

    fn list(
        &self,
        pick: impl FnOnce(&State, Timestamp) -> Result<Vec<Signed<Descriptor>>, RpcError>,
    ) -> Reply {
        let state = self.state.lock();
        let newest = state.settled.values().next_back();
        let listing = |descriptor: Signed<Descriptor>| {
            let payout =
                newest.and_then(|settled| self.payout(settled, descriptor.signer()).into_row());
            Listing { descriptor, payout }
        };
        Ok(Response::Listings(pick(&state, self.time(&state))?.into_iter().map(listing).collect()))
    }

    fn summary(&self, settled: &Settled) -> Certified<EpochSummary> {
        let certify = || self.authority.certify(settled.tables.summary.clone());
        settled.summary.get_or_init(certify).clone()
    }

    fn payout(&self, settled: &Settled, relay: RelayId) -> RowAnswer<Payout> {
        let tables = &settled.tables;
        RowAnswer::new(&tables.payouts, &tables.payout_tree, self.summary(settled), relay)
    }

    async fn quorum(&self) -> Result<(), RpcError> {
        self.wait_for(|state| state.has_quorum.then_some(())).await
    }

    async fn settled(&self, epoch: Epoch) -> Result<Arc<Settled>, RpcError> {
        self.wait_for(|state| state.settled.get(&epoch).cloned()).await
    }

    async fn wait_for<T>(&self, find: impl Fn(&State) -> Option<T>) -> Result<T, RpcError> {
        let mut blocks = self.blocks.subscribe();
        self.hold(async {
            loop {
                if let Some(found) = find(&self.state.lock()) {
                    return found;
                }
                blocks.changed().await.ok();
            }
        })
        .await
    }

    /// Holds a request until its answer comes, for as long as a validator would. At a manual pace nothing
    /// comes by itself, so nothing is held.
    async fn hold<T>(&self, answer: impl Future<Output = T>) -> Result<T, RpcError> {
        let longest_ms = if self.pace == Pace::Manual { 0 } else { rpc::WAIT_MS };
        timeout(Duration::from_millis(longest_ms), answer).await.map_err(|_| RpcError::NotYet)
    }
}
