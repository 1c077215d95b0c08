//! Ledger requests from users who can reach nothing but relays.
//!
//! They are free, since a user needs the ledger before it can have a channel. So they are rationed,
//! for each connection, each line and the whole relay, and only what a user needs is passed on. A
//! validator's demand for a toll goes back to the user, who does the work.

use std::time::Duration;

use h2::RecvStream;
use tokio::time::Instant;
use tollgate_node::limit::Limit;
use tollgate_protocol::rpc::{self, Reply, Request, RpcError};
use tollgate_protocol::{Checked, Line, NetworkFile, Spend, Transaction};
use tollgate_tunnel::Denial;
use tollgate_tunnel::wire::{MAX_LEDGER_REPLY_BYTES, MAX_LEDGER_REQUEST_BYTES};
use tollgate_uplink::CallError;

use super::session::{Session, read_body};
use crate::shared::Shared;

/// This many bytes cost as much of a ration as one more request.
const BYTES_A_REQUEST: f64 = 4096.0;
const REQUESTS_A_PAIRING: f64 = 3.0;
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
        self.requests.lock().is_open(Instant::now()) && ration.is_open(Line::of(self.address), now)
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
    let reply = rpc::encode(&ask(relay, &request, charge).await);
    charge(reply.len() as f64 / BYTES_A_REQUEST);
    if reply.len() > MAX_LEDGER_REPLY_BYTES { Err(Denial::Oversized) } else { Ok(reply) }
}

async fn ask(relay: &Shared, request: &[u8], charge: impl Fn(f64)) -> Reply {
    let request = rpc::decode_request(request).map_err(|it| RpcError::Malformed(it.to_string()))?;
    let digest = match &request {
        Request::Submit(transaction) | Request::Stamped(transaction, _) => {
            if let Transaction::Claims(_) | Transaction::Reports(_) | Transaction::Beacon(_) =
                transaction
            {
                return Err(RpcError::Forbidden);
            }
            // Validators distrust a line that sends them forgeries, and all of a relay's users
            // come from its line.
            if let Transaction::Spend(spend) = transaction {
                charge(REQUESTS_A_PAIRING + spend.notes.len().min(Spend::MAX_NOTES) as f64);
            }
            let (network, unchecked) = (relay.network().clone(), vec![transaction.clone()]);
            let checked = relay.compute(move || Transaction::check_all(&network, unchecked).pop());
            let Checked { digest, body } =
                checked.await.flatten().ok_or(RpcError::Busy)?.into_inner();
            body.map_err(RpcError::NotAdmitted)?;
            Some(digest)
        }
        // The genesis never changes, and whoever asks a relay for it has no use for validators.
        Request::Network => {
            let file =
                NetworkFile { genesis: relay.network().genesis().clone(), endpoints: Vec::new() };
            return Ok(rpc::Response::Network(Box::new(file)));
        }
        // A validator charges this relay's line a pairing for it.
        Request::Discover(_) => {
            charge(REQUESTS_A_PAIRING);
            None
        }
        Request::Tip
        | Request::Mint(_)
        | Request::Epoch(_)
        | Request::Payout(..)
        | Request::Measurement(..) => None,
        // Whole tables are too big to be free, and `Line` would give away this relay's own.
        _ => return Err(RpcError::Forbidden),
    };
    // The user checks everything. Checking here too keeps one lying validator from blocking it.
    let network = relay.network();
    let answer = relay.uplink.ask(&request, |response| {
        let is_sound = match &response {
            rpc::Response::Proof(proof) => {
                proof.verify(network).is_ok_and(|(it, _)| Some(it.transaction) == digest)
            }
            rpc::Response::Tip(tip) => digest.is_none() && tip.verify(network).is_ok(),
            _ => digest.is_none(),
        };
        is_sound.then_some(response)
    });
    answer.await.map_err(|error| match error {
        CallError::Unanswered(error) => error,
        CallError::Refused(_) | CallError::Forged => RpcError::Unreachable,
    })
}
