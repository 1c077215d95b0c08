//! The real ledger and directory behind the real RPC, with a block for every transaction.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tollgate_directory::{Directory, DirectorySecret};
use tollgate_ledger::{Block, Event, Executed, Ledger, Settlement};
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;
use tollgate_uplink::{Route, Uplink};

pub struct Chain {
    pub authority: Authority,
    /// How long each transaction takes to be answered, once it has run.
    pub latency: Mutex<Duration>,
    started: Instant,
    state: Mutex<State>,
}

struct State {
    ledger: Ledger,
    directory: Directory,
    height: u64,
    settled: BTreeMap<Epoch, Box<Settlement>>,
    log: Vec<Transaction>,
}

/// What a way to the ledger does with one request.
#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Answer,
    LoseRequest,
    LoseAnswer,
    /// Says that no note was ever paid for.
    HideNotes,
    /// Keeps it out of the log, and says so.
    Deny,
    /// Refuses it as one too many.
    Busy,
}

impl Chain {
    pub fn start(params: Params, accounts: &[(AccountId, Amount)]) -> Arc<Self> {
        let accounts = accounts.iter().map(|&(account, amount)| Allocation { account, amount });
        let tick = Duration::from_millis(params.epoch_ms / 20);
        let authority = Authority::new(params, accounts.collect());
        let mut directory = Directory::new(authority.network().clone());
        directory.unlock(&authority.certify(DirectorySecret));
        let ledger = Ledger::new(authority.network());
        let state =
            State { ledger, directory, height: 0, settled: BTreeMap::new(), log: Vec::new() };
        let chain = Arc::new(Self {
            authority,
            latency: Mutex::default(),
            started: Instant::now(),
            state: Mutex::new(state),
        });
        chain.execute(None);
        let weak = Arc::downgrade(&chain);
        tokio::spawn(async move {
            while let Some(chain) = weak.upgrade() {
                let beacon = chain.ledger(Ledger::awaited_beacon);
                chain.execute(
                    beacon.map(|beacon| Transaction::Beacon(chain.authority.certify(beacon))),
                );
                drop(chain);
                sleep(tick).await;
            }
        });
        chain
    }

    pub fn network(&self) -> &Network {
        self.authority.network()
    }

    pub fn ledger<T>(&self, read: impl FnOnce(&Ledger) -> T) -> T {
        read(&self.state.lock().ledger)
    }

    /// Every transaction so far, as an observer of the log sees them.
    pub fn log(&self) -> Vec<Transaction> {
        self.state.lock().log.clone()
    }

    pub fn uplink(self: &Arc<Self>) -> Uplink {
        self.uplink_with(|_| Fate::Answer)
    }

    pub fn uplink_with(
        self: &Arc<Self>,
        fate: impl Fn(&Request) -> Fate + Send + Sync + 'static,
    ) -> Uplink {
        let uplink = Uplink::new(self.network().clone(), vec![Arc::new(Way(self.clone(), fate))]);
        uplink.set_validators([Authority::validator_key().id()]);
        uplink
    }

    fn now(&self) -> Timestamp {
        Timestamp(1_800_000_000_000).plus_ms(self.started.elapsed().as_millis() as u64)
    }

    fn execute(&self, transaction: Option<Transaction>) -> Executed {
        let checked = Transaction::check_all(self.network(), transaction.iter().cloned().collect());
        let state = &mut *self.state.lock();
        state.height += 1;
        state.log.extend(transaction);
        let executed = state.ledger.execute(&Block {
            height: state.height,
            time: self.now(),
            proposer: self.network().genesis().validators[state.height as usize % 4],
            committee: 4,
            backlog: false,
            transactions: &checked,
        });
        for event in &executed.events {
            if let Event::Settled(settled) = event {
                state.settled.insert(settled.summary.epoch, settled.clone());
            }
        }
        executed
    }

    async fn answer(&self, request: Request) -> Reply {
        let certify_tip = || self.authority.certify(self.execute(None).checkpoint);
        Ok(match request {
            Request::Network => {
                let genesis = self.network().genesis().clone();
                Response::Network(Box::new(NetworkFile { genesis, endpoints: Vec::new() }))
            }
            Request::Tip => Response::Tip(certify_tip()),
            Request::Submit(transaction) => {
                let Executed { mut outcomes, checkpoint, .. } = self.execute(Some(transaction));
                let latency = *self.latency.lock();
                sleep(latency).await;
                Response::Proof(self.authority.prove(outcomes.remove(0), checkpoint))
            }
            Request::Mint(asked) => {
                let mint = |(generation, blinded)| {
                    let denomination =
                        self.ledger(|ledger| ledger.issued_note(generation, &blinded))?;
                    Some(self.authority.mint(NoteRequest { denomination, blinded }))
                };
                Response::Minted(asked.into_iter().map(mint).collect())
            }
            Request::Epoch(epoch) => {
                Response::Epoch(self.authority.certify(self.settled(epoch).await?.summary))
            }
            Request::Payout(epoch, relay) => {
                let settled = self.settled(epoch).await?;
                let place = settled
                    .payouts
                    .iter()
                    .position(|row| row.relay == relay)
                    .ok_or(RpcError::NotFound)?;
                let path = settled.payout_tree.path(place).unwrap();
                let summary = self.authority.certify(settled.summary);
                Response::Payout(Box::new(RowProof::new(settled.payouts[place], path, summary)))
            }
            Request::IpPrefix => {
                let line = IpPrefix::of(Ipv4Addr::LOCALHOST.into());
                Response::IpPrefix(line, self.authority.certify(line.routed()))
            }
            Request::Sighting(relay) => {
                self.authority.sight(relay, Ipv4Addr::LOCALHOST, self.now())
            }
            Request::Announce(descriptor) => {
                self.state.lock().directory.announce(descriptor, |_| true, self.now())?;
                Response::Announced
            }
            Request::FindRendezvous(request) => {
                listings(self.state.lock().directory.meet(&request, |_| true, self.now())?)
            }
            Request::Discover(pass) => {
                listings(self.state.lock().directory.discover(&pass, self.now())?)
            }
            _ => return Err(RpcError::NotFound),
        })
    }

    async fn settled(&self, epoch: Epoch) -> Result<Box<Settlement>, RpcError> {
        let settled = self.state.lock().settled.get(&epoch).cloned();
        if settled.is_none() {
            sleep(Duration::from_millis(200)).await;
        }
        settled.ok_or(RpcError::NotYet)
    }
}

fn listings(found: Vec<Signed<Descriptor>>) -> Response {
    Response::Listings(
        found.into_iter().map(|descriptor| Listing { descriptor, payout: None }).collect(),
    )
}

struct Way<F>(Arc<Chain>, F);

#[async_trait]
impl<F: Fn(&Request) -> Fate + Send + Sync + 'static> Route for Way<F> {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let request = rpc::decode_request(&request).unwrap();
        // Each way takes time, so that calls interleave and can be cut off on either side of the log.
        sleep(Duration::from_millis(2)).await;
        let fate = self.1(&request);
        let epoch = self.0.ledger(Ledger::checkpoint).unwrap().epoch;
        let reply = match request {
            _ if fate == Fate::LoseRequest => return Err(RpcError::Unreachable),
            _ if fate == Fate::Busy => return Err(RpcError::Busy),
            _ if fate == Fate::Deny => Err(RpcError::NotAdmitted(Refusal::Malformed)),
            Request::Mint(asked) if fate == Fate::HideNotes => {
                Ok(Response::Minted(vec![None; asked.len()]))
            }
            request => self.0.authority.gateway(epoch, request, |plain| self.0.answer(plain)).await,
        };
        sleep(Duration::from_millis(2)).await;
        if fate == Fate::LoseAnswer {
            Err(RpcError::Unreachable)
        } else {
            Ok(rpc::encode(&reply).into())
        }
    }
}
