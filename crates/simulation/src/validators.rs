//! The real ledger and directory, behind a stand-in for consensus.
//!
//! One machine plays all the validators. It makes a block of whatever has been submitted, runs it
//! through the real [`Ledger`], and signs as a quorum would. Without a quorum it behaves as they do:
//! it answers what one validator can, holds transactions for later, and makes no blocks.

use std::collections::BTreeMap;
use std::io::Cursor;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tollgate_directory::{Directory, DirectorySecret};
use tollgate_ledger::{Block, Event, Ledger, Settlement};
use tollgate_protocol::merkle::Tree;
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    Certified, Challenge, Checkpoint, Descriptor, DrawProof, Endpoint, Epoch, EpochSummary,
    IpPrefix, Listing, Network, NetworkFile, NoteRequest, Proof, RelayId, Role, RoutedPrefix, Row,
    RowProof, SecretKey, Sighting, Signed, Timestamp, Transaction,
};
use tollgate_runtime::net::{TcpListener, TcpStream};
use tollgate_uplink::tls;

use crate::bugs::Bug;
use crate::check::SharedRecord;
use crate::libc_overrides::now;
use crate::machine::START;

const PORT: u16 = 7000;
/// Between blocks while there is work, and while there is none.
const BUSY_BLOCK_TIME: Duration = Duration::from_millis(250);
const IDLE_BLOCK_TIME: Duration = Duration::from_secs(1);

pub struct Validators {
    authority: Authority,
    key: SecretKey,
    record: SharedRecord,
    bug: Option<Bug>,
    state: Mutex<State>,
    blocks: watch::Sender<()>,
}

struct State {
    has_quorum: bool,
    ledger: Ledger,
    directory: Directory,
    mempool: Vec<(Transaction, oneshot::Sender<Proof>)>,
    /// The newest checkpoint that somebody has needed a certificate for.
    tip: Option<Certified<Checkpoint>>,
    /// Those that have been certified. One validator can hand such a certificate out again.
    prefixes: Vec<RoutedPrefix>,
    draws: BTreeMap<Epoch, DrawProof>,
    settled: BTreeMap<Epoch, Arc<Settled>>,
}

struct Settled {
    summary: Certified<EpochSummary>,
    tables: Settlement,
}

impl Validators {
    pub fn new(authority: Authority, record: SharedRecord, bug: Option<Bug>) -> Arc<Self> {
        let mut directory = Directory::new(authority.network().clone());
        directory.unlock(&authority.certify(DirectorySecret));
        let state = Mutex::new(State {
            has_quorum: true,
            ledger: Ledger::new(authority.network()),
            directory,
            mempool: Vec::new(),
            tip: None,
            prefixes: Vec::new(),
            draws: BTreeMap::new(),
            settled: BTreeMap::new(),
        });
        Arc::new(Self {
            authority,
            key: SecretKey::generate(),
            record,
            bug,
            state,
            blocks: watch::Sender::new(()),
        })
    }

    pub fn network(&self) -> &Network {
        self.authority.network()
    }

    pub fn has_quorum(&self) -> bool {
        self.state.lock().has_quorum
    }

    pub fn set_quorum(&self, has_quorum: bool) {
        self.state.lock().has_quorum = has_quorum;
    }

    /// Where they are, given their machine's address.
    pub fn endpoint(&self, address: IpAddr) -> Endpoint {
        Endpoint { id: self.key.id(), peers: String::new(), api: format!("{address}:{PORT}") }
    }

    pub async fn run(self: Arc<Self>) {
        let listener = TcpListener::bind(([0; 4], PORT).into()).expect("the port is free");
        let acceptor = tls::acceptor(self.network().id(), &self.key);
        let serving = async {
            while let Ok((stream, from)) = listener.accept().await {
                tokio::spawn(self.clone().serve(stream, acceptor.clone(), IpPrefix::of(from.ip())));
            }
        };
        tokio::join!(self.make_blocks(), serving);
    }

    async fn make_blocks(&self) {
        let mut idle_block_due = now();
        loop {
            {
                let state = &mut *self.state.lock();
                let is_busy = !state.mempool.is_empty() || state.ledger.in_grace();
                if state.has_quorum && (is_busy || now() >= idle_block_due) {
                    self.make_block(state);
                    idle_block_due = now() + IDLE_BLOCK_TIME;
                    self.blocks.send_replace(());
                }
            }
            sleep(BUSY_BLOCK_TIME).await;
        }
    }

    fn make_block(&self, state: &mut State) {
        let (mut transactions, submitters): (Vec<_>, Vec<_>) = state.mempool.drain(..).unzip();
        let beacon = state.ledger.awaited_beacon();
        transactions
            .extend(beacon.map(|beacon| Transaction::Beacon(self.authority.certify(beacon))));
        let height = state.ledger.checkpoint().map_or(1, |last| last.height + 1);
        let founders = &self.network().genesis().validators;
        let executed = state.ledger.execute(&Block {
            height,
            time: time(),
            proposer: founders[height as usize % founders.len()],
            committee: founders.len(),
            backlog: false,
            transactions: &Transaction::check_all(self.network(), transactions.clone()),
        });
        self.record.lock().handle_block(&state.ledger, &transactions, &executed);
        for (place, submitter) in submitters.into_iter().enumerate() {
            let path = executed.tree.path(place).expect("each transaction has an outcome");
            let proof = Proof::new(executed.outcomes[place].clone(), path, self.tip(state));
            submitter.send(proof).ok();
        }
        for event in executed.events {
            match event {
                Event::Drawn(draw) => drop(state.draws.insert(draw.roster.epoch, draw)),
                Event::Settled(mut tables) => {
                    if self.bug == Some(Bug::LedgerCountsTwice) {
                        tables.payouts.iter_mut().for_each(|row| row.signed_bytes.0 *= 2);
                    }
                    self.record.lock().handle_settlement(&tables);
                    let is_bonded = |relay| is_bonded(&state.ledger, relay);
                    let length_ms = tables.summary.end_ms.ms_since(tables.summary.start_ms);
                    let roster = state.draws.get(&tables.summary.epoch).map(|draw| &draw.roster);
                    state.directory.settle(&tables.payouts, roster, length_ms, is_bonded, time());
                    let summary = self.authority.certify(tables.summary.clone());
                    let settled = Arc::new(Settled { summary, tables: *tables });
                    state.settled.insert(settled.tables.summary.epoch, settled);
                }
                _ => {}
            }
        }
    }

    fn tip(&self, state: &mut State) -> Certified<Checkpoint> {
        let newest = state.ledger.checkpoint().expect("the first block precedes any request");
        state.tip.take_if(|tip| *tip.unverified() != newest);
        state.tip.get_or_insert_with(|| self.authority.certify(newest)).clone()
    }

    async fn serve(
        self: Arc<Self>,
        mut stream: TcpStream,
        acceptor: TlsAcceptor,
        from: IpPrefix,
    ) -> anyhow::Result<()> {
        let mut first = [stream.read_u8().await?];
        if first == [Challenge::ASK] {
            let free = Challenge { seed: 0, hashes: 1 };
            stream.write_all(&tollgate_protocol::codec::encode(&free)).await?;
            stream.read_u64().await?;
            first = [stream.read_u8().await?];
        }
        let (reader, writer) = tokio::io::split(stream);
        let stream = tokio::io::join(Cursor::new(first).chain(reader), writer);
        let stream = TokioIo::new(acceptor.accept(stream).await?);
        let service = service_fn(|request| self.clone().respond(request, from));
        let mut server = http2::Builder::new(TokioExecutor::new());
        // The date would come from the real clock.
        Ok(server.auto_date_header(false).serve_connection(stream, service).await?)
    }

    async fn respond(
        self: Arc<Self>,
        request: hyper::Request<Incoming>,
        from: IpPrefix,
    ) -> anyhow::Result<hyper::Response<Full<Bytes>>> {
        let request = rpc::decode_request(&request.into_body().collect().await?.to_bytes())?;
        let epoch = self.state.lock().ledger.checkpoint().map_or(Epoch(0), |tip| tip.epoch);
        let answer = |request| async {
            let reply = timeout(Duration::from_millis(rpc::WAIT_MS), self.answer(request, from));
            reply.await.unwrap_or(Err(RpcError::NotYet))
        };
        let reply = self.authority.gateway(epoch, request, answer).await;
        Ok(hyper::Response::new(rpc::encode(&reply).into()))
    }

    async fn answer(&self, request: Request, from: IpPrefix) -> Reply {
        Ok(match request {
            Request::Network => {
                let genesis = self.network().genesis().clone();
                Response::Network(Box::new(NetworkFile { genesis, endpoints: Vec::new() }))
            }
            Request::Tip => Response::Tip(self.tip(&mut self.state.lock())),
            Request::Submit(transaction) => {
                let (submitter, proof) = oneshot::channel();
                self.state.lock().mempool.push((transaction, submitter));
                Response::Proof(proof.await.map_err(|_| RpcError::NotYet)?)
            }
            Request::Mint(notes) => {
                self.quorum().await;
                let state = self.state.lock();
                let mint = |(generation, blinded)| {
                    let denomination = state.ledger.issued_note(generation, &blinded)?;
                    Some(self.authority.mint(NoteRequest { denomination, blinded }))
                };
                Response::Minted(notes.into_iter().map(mint).collect())
            }
            Request::Epoch(epoch) => Response::Epoch(self.settled(epoch).await.summary.clone()),
            Request::Payout(epoch, relay) => {
                let proof = self.settled(epoch).await.payout(relay);
                Response::Payout(proof.ok_or(RpcError::NotFound)?.into())
            }
            Request::Measurement(epoch, relay) => {
                let Settled { summary, tables } = &*self.settled(epoch).await;
                let proof = prove(&tables.measurements, &tables.measurement_tree, relay, summary);
                Response::Measurement(proof.ok_or(RpcError::NotFound)?.into())
            }
            Request::Payouts(epoch) => {
                let Settled { summary, tables } = &*self.settled(epoch).await;
                Response::Payouts(summary.clone(), tables.payouts.clone())
            }
            Request::Measurements(epoch) => {
                let Settled { summary, tables } = &*self.settled(epoch).await;
                Response::Measurements(summary.clone(), tables.measurements.clone())
            }
            Request::Draw(epoch) => {
                let find = |state: &State| match state.draws.get(&epoch) {
                    None if state.settled.contains_key(&epoch) => Some(Err(RpcError::NotFound)),
                    draw => draw.cloned().map(Ok),
                };
                Response::Draw(self.wait_for(find).await?)
            }
            Request::IpPrefix => {
                if !self.state.lock().prefixes.contains(&from.routed()) {
                    self.quorum().await;
                    self.state.lock().prefixes.push(from.routed());
                }
                Response::IpPrefix(from, self.authority.certify(from.routed()))
            }
            Request::Sighting(relay) => {
                let sighting = Sighting { relay, address: from };
                Response::Sighting(Signed::new(self.network().id(), &self.key, sighting), time())
            }
            Request::Announce(descriptor) if descriptor.unverified().may_come_from(from) => {
                let State { directory, ledger, .. } = &mut *self.state.lock();
                directory.announce(descriptor, |relay| is_bonded(ledger, relay), time())?;
                Response::Announced
            }
            Request::Discover(pass) => {
                self.list(|state| state.directory.discover(&pass, time()))?
            }
            Request::FindRendezvous(request) => {
                self.list(|State { directory, ledger, .. }| {
                    directory.meet(&request, |relay| is_bonded(ledger, relay), time())
                })?
            }
            Request::Locate(request) => self.list(|state| {
                let is_drawn = |prober, epoch, relay| {
                    let draw = state.ledger.draw().filter(|draw| draw.roster().epoch == epoch);
                    draw.is_some_and(|draw| draw.place(prober, relay).is_some())
                };
                state.directory.locate(&request, is_drawn)
            })?,
            _ => return Err(RpcError::NotFound),
        })
    }

    fn list(
        &self,
        pick: impl FnOnce(&State) -> Result<Vec<Signed<Descriptor>>, RpcError>,
    ) -> Reply {
        let state = self.state.lock();
        let newest = state.settled.values().next_back();
        let listing = |descriptor: Signed<Descriptor>| {
            let payout = newest.and_then(|settled| settled.payout(descriptor.signer()));
            Listing { descriptor, payout }
        };
        Ok(Response::Listings(pick(&state)?.into_iter().map(listing).collect()))
    }

    async fn quorum(&self) {
        self.wait_for(|state| state.has_quorum.then_some(())).await;
    }

    async fn settled(&self, epoch: Epoch) -> Arc<Settled> {
        self.wait_for(|state| state.settled.get(&epoch).cloned()).await
    }

    async fn wait_for<T>(&self, find: impl Fn(&State) -> Option<T>) -> T {
        let mut blocks = self.blocks.subscribe();
        loop {
            if let Some(found) = find(&self.state.lock()) {
                return found;
            }
            blocks.changed().await.ok();
        }
    }
}

impl Settled {
    fn payout(&self, relay: RelayId) -> Option<RowProof<tollgate_protocol::Payout>> {
        prove(&self.tables.payouts, &self.tables.payout_tree, relay, &self.summary)
    }
}

fn prove<R: Row + Clone>(
    rows: &[R],
    tree: &Tree,
    relay: RelayId,
    summary: &Certified<EpochSummary>,
) -> Option<RowProof<R>> {
    let place = rows.iter().position(|row| row.relay() == relay)?;
    Some(RowProof::new(rows[place].clone(), tree.path(place)?, summary.clone()))
}

fn is_bonded(ledger: &Ledger, relay: RelayId) -> bool {
    ledger.stake(relay.key(), Role::Relay).is_some()
}

fn time() -> Timestamp {
    Timestamp((START + now()).as_millis() as u64)
}
