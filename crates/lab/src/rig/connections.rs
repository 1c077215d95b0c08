//! How synthetic nodes reach the validators.
//!
//! Each has its own [`Uplink`], and so its own favourite validator and its own failover, as a real
//! node does. Only the sockets are shared: forty thousand nodes use a few hundred.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tollgate_checker::Recorder;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Challenge, Endpoint, Network, ProofOfWork, Refusal, ValidatorId};
use tollgate_uplink::{Backoff, CallError, Direct, Route, Uplink};

use super::own_connections::Dialler;
use super::{Rig, wait_out};
use crate::generator::RelayConnections;

/// Connections to every validator.
#[derive(Clone)]
pub struct Connections {
    network: Network,
    endpoints: Arc<[Endpoint]>,
    /// For each connection, a route to each validator.
    routes: Arc<[Vec<Arc<dyn Route>>]>,
    /// Whether distant nodes do their proofs of work, and do not just [wait them out](wait_out).
    does_work: bool,
    is_local: bool,
    dialler: Arc<Dialler>,
}

/// The round trip from a node to the validator at some place just now, or `None` if they are cut off.
pub type RoundTrip = Arc<dyn Fn(usize) -> Option<Duration> + Send + Sync>;

impl Connections {
    const COUNT: usize = 200;

    /// With all that passes over them on record.
    pub fn to(rig: &Rig, recorder: &Recorder) -> Self {
        Self::wrapped(rig, |route| recorder.tap(&rig.network, route))
    }

    /// The same for attackers.
    pub fn for_attackers(rig: &Rig, recorder: &Recorder) -> Self {
        Self { does_work: true, ..Self::to(rig, recorder) }
    }

    /// For a load that is too heavy to record.
    pub fn unrecorded(rig: &Rig) -> Self {
        Self::wrapped(rig, |route| route)
    }

    fn wrapped(rig: &Rig, wrap: impl Fn(Arc<dyn Route>) -> Arc<dyn Route>) -> Self {
        let line = |line| {
            let source = Self::source(rig.local, line);
            let route =
                |endpoint: &Endpoint| Arc::new(Direct::new(rig.network.id(), endpoint, source));
            rig.endpoints.iter().map(|endpoint| wrap(route(endpoint))).collect()
        };
        let endpoints: Arc<[_]> = rig.endpoints.as_slice().into();
        Self {
            network: rig.network.clone(),
            dialler: Dialler::new(rig.network.id(), endpoints.clone()),
            endpoints,
            does_work: false,
            is_local: rig.local,
            routes: (0..Self::COUNT).map(line).collect(),
        }
    }

    /// On loopback each connection has an address of its own, since validators are fair among addresses.
    fn source(is_local: bool, node: usize) -> Option<IpAddr> {
        is_local.then_some(Ipv4Addr::new(127, 0, 1, 1 + (node % Self::COUNT) as u8).into())
    }

    /// The uplink of a node that is next door to the validators.
    pub fn uplink(&self, node: usize) -> Uplink {
        Uplink::new(self.network.clone(), self.routes[node % self.routes.len()].clone())
    }

    /// The routes of a node that is some way off.
    pub fn routes(&self, node: usize, reach: &RoundTrip) -> Vec<Arc<dyn Route>> {
        delayed(self.routes[node % self.routes.len()].iter().cloned(), reach, self.does_work)
    }

    /// The same for a relay.
    pub fn relay_routes(
        &self,
        node: usize,
        reach: &RoundTrip,
        connections: RelayConnections,
    ) -> Vec<Arc<dyn Route>> {
        let routes = self.routes(node, reach);
        match connections {
            RelayConnections::Shared => routes,
            RelayConnections::Own => {
                self.dialler.fit(routes, Self::source(self.is_local, node), reach)
            }
        }
    }

    /// How many handshakes those relays have made.
    pub fn handshakes(&self) -> u64 {
        self.dialler.handshakes()
    }

    /// The uplink of a distant node over connections of its own, which are not recorded.
    pub fn own_uplink(&self, reach: &RoundTrip) -> Uplink {
        distant_uplink(&self.network, &self.endpoints, reach)
    }
}

/// An uplink that dials these validators itself, from some way off.
pub fn distant_uplink(network: &Network, endpoints: &[Endpoint], reach: &RoundTrip) -> Uplink {
    let dial = |endpoint| Arc::new(Direct::new(network.id(), endpoint, None)) as _;
    Uplink::new(network.clone(), delayed(endpoints.iter().map(dial), reach, false))
}

fn delayed(
    routes: impl Iterator<Item = Arc<dyn Route>>,
    reach: &RoundTrip,
    does_work: bool,
) -> Vec<Arc<dyn Route>> {
    let far = |(place, route)| {
        Arc::new(DelayedRoute { route, place, reach: reach.clone(), does_work }) as _
    };
    routes.enumerate().map(far).collect()
}

/// Calls until the ledger has answered, one way or the other.
pub async fn retry<T, Call: Future<Output = Result<T, CallError>>>(
    mut call: impl FnMut() -> Call,
) -> Result<T, Refusal> {
    let mut backoff = Backoff::default();
    loop {
        match call().await {
            Ok(answer) => return Ok(answer),
            Err(CallError::Refused(refusal)) => return Err(refusal),
            Err(error) => tracing::debug!(%error, "trying again"),
        }
        backoff.pause().await;
    }
}

struct DelayedRoute {
    route: Arc<dyn Route>,
    place: usize,
    reach: RoundTrip,
    does_work: bool,
}

#[async_trait]
impl Route for DelayedRoute {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        self.travel().await?;
        let reply = self.route.exchange(request).await?;
        self.travel().await.map(|()| reply)
    }

    async fn solve(&self, challenge: Challenge) -> ProofOfWork {
        if self.does_work { self.route.solve(challenge).await } else { wait_out(challenge).await }
    }

    fn validator(&self) -> Option<ValidatorId> {
        self.route.validator()
    }
}

impl DelayedRoute {
    /// How long a real route takes to give up on a silent validator.
    const SILENCE: Duration = Duration::from_secs(5);

    async fn travel(&self) -> Result<(), RpcError> {
        let round_trip = (self.reach)(self.place);
        if round_trip != Some(Duration::ZERO) {
            tokio::time::sleep(round_trip.map_or(Self::SILENCE, |delay| delay / 2)).await;
        }
        round_trip.map(drop).ok_or(RpcError::Unreachable)
    }
}
