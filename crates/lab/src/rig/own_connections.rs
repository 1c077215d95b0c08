//! What it would cost if a relay had connections of its own, as a real one does.
//!
//! A host has too few sockets to keep them. So whenever a real relay would have to connect, this makes a real
//! handshake, reads the validator's clock over it and hangs up. Requests then use the shared connections.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tollgate_protocol::rpc::{self, Request, RpcError};
use tollgate_protocol::{Challenge, Endpoint, NetworkId, ProofOfWork, ValidatorId};
use tollgate_uplink::{Direct, Route};

use super::RoundTrip;

/// After this long unused, an uplink's HTTP client closes a connection.
const IDLE: Duration = Duration::from_secs(90);
/// For TCP and TLS, before the first request.
const ROUND_TRIPS: u32 = 2;

/// Makes the handshakes of one host's relays.
pub(super) struct Dialler {
    network: NetworkId,
    endpoints: Arc<[Endpoint]>,
    sockets: Semaphore,
    handshakes: AtomicU64,
}

/// One relay's connections.
struct Pool {
    dialler: Arc<Dialler>,
    source: Option<IpAddr>,
    reach: RoundTrip,
    open: Mutex<Open>,
}

/// Which of them would be open.
struct Open {
    /// The validator that it uses. A real relay asks that one for news twice a minute, so it stays connected.
    favourite: Option<usize>,
    /// When it last used its connection to each.
    used: Vec<Option<Instant>>,
}

struct OwnRoute {
    shared: Arc<dyn Route>,
    place: usize,
    pool: Arc<Pool>,
}

impl Dialler {
    const SOCKETS: usize = 2_000;

    pub fn new(network: NetworkId, endpoints: Arc<[Endpoint]>) -> Arc<Self> {
        let sockets = Semaphore::new(Self::SOCKETS);
        Arc::new(Self { network, endpoints, sockets, handshakes: AtomicU64::new(0) })
    }

    /// How many it has begun.
    pub fn handshakes(&self) -> u64 {
        self.handshakes.load(Relaxed)
    }

    /// Gives one relay's shared routes the cost of connections of its own.
    pub fn fit(
        self: &Arc<Self>,
        routes: Vec<Arc<dyn Route>>,
        source: Option<IpAddr>,
        reach: &RoundTrip,
    ) -> Vec<Arc<dyn Route>> {
        let open = Mutex::new(Open { favourite: None, used: vec![None; routes.len()] });
        let pool = Arc::new(Pool { dialler: self.clone(), source, reach: reach.clone(), open });
        let own = |(place, shared)| Arc::new(OwnRoute { shared, place, pool: pool.clone() }) as _;
        routes.into_iter().enumerate().map(own).collect()
    }
}

impl Open {
    /// Notes a request, and says whether it needs a new connection. A relay begins with one to its first choice.
    fn must_dial(&mut self, place: usize, now: Instant) -> bool {
        let is_recent = self.used[place].replace(now).is_some_and(|used| now - used < IDLE);
        *self.favourite.get_or_insert(place) != place && !is_recent
    }
}

impl Pool {
    /// Connects, and returns the validator's answer to a question for its clock.
    async fn dial(&self, place: usize, round_trip: Duration) -> Result<Bytes, RpcError> {
        let Dialler { network, endpoints, sockets, handshakes } = &*self.dialler;
        sleep(round_trip * ROUND_TRIPS + round_trip / 2).await;
        let _socket = sockets.acquire().await;
        handshakes.fetch_add(1, Relaxed);
        let route = Direct::new(*network, &endpoints[place], self.source);
        route.exchange(rpc::encode(&Request::Clock).into()).await
    }
}

#[async_trait]
impl Route for OwnRoute {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let Self { shared, place, pool } = self;
        if let Some(round_trip) = (pool.reach)(*place)
            && pool.open.lock().must_dial(*place, Instant::now())
        {
            let dialled = Box::pin(pool.dial(*place, round_trip)).await;
            let clock = dialled.inspect_err(|_| pool.open.lock().used[*place] = None)?;
            if request == rpc::encode(&Request::Clock) {
                sleep(round_trip / 2).await;
                return Ok(clock);
            }
        }
        let is_claims = rpc::is_claims(&request);
        let reply = shared.exchange(request).await?;
        if is_claims {
            pool.open.lock().favourite = Some(*place);
        }
        Ok(reply)
    }

    async fn solve(&self, challenge: Challenge) -> ProofOfWork {
        self.shared.solve(challenge).await
    }

    fn validator(&self) -> Option<ValidatorId> {
        self.shared.validator()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_dials_any_validator_but_its_favourite_that_it_has_not_lately_used() {
        let mut open = Open { favourite: None, used: vec![None; 3] };
        let start = Instant::now();
        let mut dials = |place, after| open.must_dial(place, start + after);
        assert_eq!([dials(2, Duration::ZERO), dials(0, Duration::ZERO)], [false, true]);
        assert_eq!([dials(0, IDLE / 2), dials(0, IDLE), dials(0, 2 * IDLE)], [false, false, true]);
        assert!(!dials(2, 9 * IDLE));
    }
}
