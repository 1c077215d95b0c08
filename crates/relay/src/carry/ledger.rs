//! Ledger requests from users who can reach nothing but relays.
//!
//! They are free, since a user needs the ledger before it can have a channel. So they are rationed,
//! for each connection, each line and the whole relay. All but a newcomer's first few, which ask for
//! public facts, are sealed: the relay sees only their padded size. Validators decide what may be
//! asked that way, and a demand for proof of work goes back to the user.

use std::time::Duration;

use h2::RecvStream;
use tokio::time::Instant;
use tollgate_node::limit::Limit;
use tollgate_protocol::rpc::{self, Reply, Request, Response, RpcError};
use tollgate_protocol::{Line, NetworkFile};
use tollgate_tunnel::Denial;
use tollgate_tunnel::wire::{MAX_LEDGER_REPLY_BYTES, MAX_LEDGER_REQUEST_BYTES};
use tollgate_uplink::CallError;

use super::session::{Session, read_body};
use crate::shared::Shared;

/// This many bytes cost as much of a ration as one more request.
const BYTES_A_REQUEST: f64 = 4096.0;
/// Requests a second.
const LINES_RATION: f64 = 200.0;
const WHOLE_RATION: f64 = 400.0;

/// What guests may ask, and what clients may, so that guests cannot keep clients from topping up.
pub(crate) struct Rations {
    guests: Limit<Line>,
    clients: Limit<Line>,
    opened: Instant,
}

impl Rations {
    pub fn new() -> Self {
        let bytes = |requests: f64| (requests * BYTES_A_REQUEST) as u32;
        let limit = || Limit::new(bytes(LINES_RATION), bytes(WHOLE_RATION));
        Self { guests: limit(), clients: limit(), opened: Instant::now() }
    }
}

impl Session {
    /// Whether its own ration and its line's allow another ledger request.
    pub fn may_ask(&self) -> bool {
        let (ration, now) = self.ration();
        self.requests.lock().is_open(self.age()) && ration.is_open(Line::of(self.address), now)
    }

    pub fn charge_requests(&self, requests: f64) {
        let (ration, now) = self.ration();
        self.requests.lock().charge(requests);
        ration.charge(Line::of(self.address), (requests * BYTES_A_REQUEST) as usize, now);
    }

    fn ration(&self) -> (&Limit<Line>, Duration) {
        let is_client = self.meter.with_tab(|tab| !tab.accounts().is_empty());
        let Rations { guests, clients, opened } = &self.relay.ledger_rations;
        (if is_client { clients } else { guests }, opened.elapsed())
    }
}

pub(super) async fn forward(session: &Session, body: RecvStream) -> Result<Vec<u8>, Denial> {
    let (relay, charge) = (&session.relay, |requests| session.charge_requests(requests));
    let _place = session.open_requests.try_acquire().map_err(|_| Denial::Busy)?;
    if !session.may_ask() {
        return Err(Denial::Busy);
    }
    charge(1.0);
    let request = read_body(body, MAX_LEDGER_REQUEST_BYTES).await?;
    charge(request.len() as f64 / BYTES_A_REQUEST);
    let reply = rpc::encode(&ask(relay, &request).await);
    charge(reply.len() as f64 / BYTES_A_REQUEST);
    if reply.len() > MAX_LEDGER_REPLY_BYTES { Err(Denial::Oversized) } else { Ok(reply) }
}

async fn ask(relay: &Shared, request: &[u8]) -> Reply {
    let request = rpc::decode_request(request).map_err(|it| RpcError::Malformed(it.to_string()))?;
    let network = relay.network();
    let answer = match request {
        Request::Sealed(sealed) => relay.uplink.forward(sealed).await,
        // The genesis never changes, and whoever asks a relay for it has no use for validators.
        Request::Network => {
            let file = NetworkFile { genesis: network.genesis().clone(), endpoints: Vec::new() };
            Ok(Response::Network(Box::new(file)))
        }
        // The user checks these too. Checking here keeps one lying validator from blocking it.
        Request::Tip | Request::GatewayKey => {
            let epoch =
                relay.uplink.latest().map(|checkpoint| checkpoint.epoch).unwrap_or_default();
            let is_sound = |response: &Response| match (&request, response) {
                (Request::Tip, Response::Tip(tip)) => tip.verify(network).is_ok(),
                (Request::GatewayKey, Response::GatewayKey(key)) => {
                    key.verify(network).is_ok_and(|key| key.is_current(epoch))
                }
                _ => false,
            };
            relay.uplink.ask(&request, |response| Some(response).filter(is_sound)).await
        }
        _ => return Err(RpcError::Forbidden),
    };
    answer.map_err(|error| match error {
        CallError::Unanswered(error) => error,
        CallError::Refused(_) | CallError::Forged => RpcError::Unreachable,
    })
}
