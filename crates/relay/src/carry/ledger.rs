//! Ledger requests from users who can reach nothing but relays.
//!
//! They are free, since a user needs the ledger before it can have a channel. So they are rate-limited,
//! for each connection, each IP prefix and the whole relay. All but a newcomer's first few, which ask for
//! public facts, are sealed: the relay sees only their padded size. Validators decide what may be
//! asked that way, and a demand for proof of work goes back to the user.

use std::future::poll_fn;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep_until};
use tollgate_limit::rate::Limit;
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::{IpPrefix, NetworkFile, Rate};
use tollgate_transport::wire::{MAX_LEDGER_REPLY_BYTES, MAX_LEDGER_REQUEST_BYTES};
use tollgate_transport::{Denial, RawStream};
use tollgate_uplink::{CallError, Uplink};

use super::server::{Peer, read_body};
use crate::schedule::Scheduler;

/// This many bytes cost as much of a rate limit as one more request.
const BYTES_A_REQUEST: f64 = 4096.0;
/// Checking an era takes a pairing, and the decoding of all its keys.
const REQUESTS_AN_ERA: f64 = 8.0;
/// Requests a second.
const PREFIX_RATE: f64 = 200.0;
const TOTAL_RATE: f64 = 400.0;
/// Requests and replies take this part of a link that crawls. They ask for no quanta, and come in bursts: while
/// validators have no quorum, wallets' retries took a quarter of it, and overran its queue.
const CRAWLING_SHARE: f64 = 1.0 / 16.0;
/// A younger session does not wait, since its user may have no channel yet.
const NEWCOMER: Duration = Duration::from_secs(30);
/// When a link begins to crawl, its users first need all of it for this long, to replace their jammed lanes.
const FIRST_TURN: Duration = Duration::from_secs(25);
/// A link whose rate is divided by this begins a new crawl.
const FALL: u64 = 4;
/// However long a request or a reply is, it holds up the next for no longer than this.
const LONGEST_TURN: Duration = Duration::from_secs(2);

/// Forwards ledger requests. Unpaid connections and clients have separate rate limits, so that the
/// former cannot keep clients from topping up.
pub(crate) struct LedgerProxy {
    uplink: Uplink,
    unpaid: Limit<IpPrefix>,
    clients: Limit<IpPrefix>,
    started: Instant,
    scheduler: Scheduler,
    /// The queue of requests on a link that crawls, and when the next may go.
    queue: tokio::sync::Mutex<()>,
    next_turn: Mutex<Instant>,
    /// The most that the link has been seen to carry since the last pause began.
    best_rate: Mutex<Rate>,
}

impl LedgerProxy {
    pub fn new(uplink: Uplink, scheduler: Scheduler) -> Self {
        let bytes = |requests: f64| (requests * BYTES_A_REQUEST) as u32;
        let limit = || Limit::new(bytes(PREFIX_RATE), bytes(TOTAL_RATE));
        let started = Instant::now();
        Self {
            uplink,
            unpaid: limit(),
            clients: limit(),
            started,
            scheduler,
            queue: tokio::sync::Mutex::default(),
            next_turn: Mutex::new(started),
            best_rate: Mutex::new(Rate(0)),
        }
    }

    pub(super) async fn forward(&self, peer: &Peer, body: RawStream) -> Result<Vec<u8>, Denial> {
        let _permit = peer.open_requests.try_acquire().map_err(|_| Denial::Busy)?;
        if !self.admit(peer) {
            return Err(Denial::Busy);
        }
        let request = read_body(body.clone(), MAX_LEDGER_REQUEST_BYTES).await?;
        self.charge(peer, request.len() as f64 / BYTES_A_REQUEST);
        tokio::select! {
            biased;
            () = self.wait_for_turn(peer, request.len()) => {}
            () = poll_fn(|cx| body.poll_cancelled(cx)) => return Err(Denial::Busy),
        }
        let reply = match rpc::decode_request(&request) {
            Ok(Request::ShowEras(page)) => {
                self.charge(peer, REQUESTS_AN_ERA * page.len() as f64);
                peer.shown_eras.take(self.uplink.network(), page).await
            }
            _ => forward_request(&self.uplink, &request).await,
        };
        let reply = rpc::encode(&reply);
        // Validators may hold a request for many seconds, and the link may have fallen since.
        if self.must_wait(peer) {
            let turn = *self.next_turn();
            sleep_until(turn).await;
        }
        self.put_off_next_turn(reply.len());
        self.charge(peer, reply.len() as f64 / BYTES_A_REQUEST);
        if reply.len() > MAX_LEDGER_REPLY_BYTES { Err(Denial::Oversized) } else { Ok(reply) }
    }

    fn must_wait(&self, peer: &Peer) -> bool {
        peer.age() > NEWCOMER && self.scheduler.crawling_rate().is_some()
    }

    /// Waits only if the link crawls. Each session has one place in the queue.
    async fn wait_for_turn(&self, peer: &Peer, bytes: usize) {
        if self.must_wait(peer) {
            let _place = peer.queued_request.acquire().await;
            let _first = self.queue.lock().await;
            let turn = *self.next_turn();
            sleep_until(turn).await;
            self.put_off_next_turn(bytes);
        }
    }

    /// When the next request may go. The first request or reply of a crawl begins the pause.
    fn next_turn(&self) -> MutexGuard<'_, Instant> {
        let mut next_turn = self.next_turn.lock();
        let mut best_rate = self.best_rate.lock();
        let rate = self.scheduler.capacity();
        *best_rate = rate.max(*best_rate);
        if next_turn.elapsed() > FIRST_TURN || rate.0 < best_rate.0 / FALL {
            *best_rate = rate;
            *next_turn = Instant::now() + FIRST_TURN;
        }
        next_turn
    }

    fn put_off_next_turn(&self, bytes: usize) {
        let Some(link) = self.scheduler.crawling_rate() else { return };
        let time = Duration::from_secs_f64(8.0 * bytes as f64 / (CRAWLING_SHARE * link.0 as f64));
        let now = Instant::now();
        let mut next_turn = self.next_turn();
        *next_turn = (now.max(*next_turn) + time).min(now + LONGEST_TURN).max(*next_turn);
    }

    /// Charges for one request, if the connection's rate limit and its IP prefix's allow it.
    pub(super) fn admit(&self, peer: &Peer) -> bool {
        let is_open = self.limit(peer).is_open(IpPrefix::of(peer.address), self.started.elapsed())
            && peer.requests.lock().is_open(peer.age());
        if is_open {
            self.charge(peer, 1.0);
        }
        is_open
    }

    fn charge(&self, peer: &Peer, requests: f64) {
        peer.requests.lock().charge(requests);
        let bytes = (requests * BYTES_A_REQUEST) as usize;
        self.limit(peer).charge(IpPrefix::of(peer.address), bytes, self.started.elapsed());
    }

    fn limit(&self, peer: &Peer) -> &Limit<IpPrefix> {
        let is_client = peer.meter.with(|sessions, id| sessions.is_funded(id));
        if is_client { &self.clients } else { &self.unpaid }
    }
}

/// Answers a user's encoded request to the ledger, as a relay does once its rate limits allow it.
pub async fn forward_request(uplink: &Uplink, request: &[u8]) -> Reply {
    let request =
        rpc::decode_request(request).map_err(|error| RpcError::Malformed(error.to_string()))?;
    let network = uplink.network();
    let answer = match request {
        Request::Sealed(sealed) => uplink.forward(sealed).await,
        // The genesis never changes, and whoever asks a relay for it has no use for validators.
        Request::Network => {
            let file = NetworkFile { genesis: network.genesis().clone(), endpoints: Vec::new() };
            Ok(Response::Network(Box::new(file)))
        }
        Request::Eras(after) => Ok(Response::Eras(uplink.eras_after(after).await)),
        // The user checks these too. Checking here keeps one lying validator from blocking it.
        Request::Tip | Request::GatewayKey => {
            let epoch = uplink.latest().map(|checkpoint| checkpoint.epoch).unwrap_or_default();
            let is_sound = |response: &Response| match (&request, response) {
                (Request::Tip, Response::Tip(tip)) => tip.verify(network).is_ok(),
                (Request::GatewayKey, Response::GatewayKey(key)) => {
                    key.verify(network).is_ok_and(|key| key.is_current(epoch))
                }
                _ => false,
            };
            uplink.forward_public(&request, is_sound).await
        }
        _ => return Err(RpcError::Forbidden),
    };
    answer.map_err(|error| match error {
        CallError::Unanswered(error) => error,
        CallError::Refused(_) | CallError::Forged => RpcError::Unreachable,
    })
}
