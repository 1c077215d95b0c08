//! Ledger requests from users who can reach nothing but relays.
//!
//! They are free, since a user needs the ledger before it can have a channel. So they are rationed,
//! for each connection and for the whole relay, and only what a user needs is passed on. A validator's
//! demand for a toll goes back to the user, who does the work.

use std::time::Instant;

use h2::RecvStream;
use tollgate_protocol::rpc::{self, Reply, Request, RpcError};
use tollgate_protocol::{Checked, NetworkFile, Spend, Transaction};
use tollgate_tunnel::Denial;
use tollgate_tunnel::wire::{MAX_LEDGER_REPLY_BYTES, MAX_LEDGER_REQUEST_BYTES};
use tollgate_uplink::CallError;

use super::session::{Session, read_body};
use crate::shared::Shared;

/// This many bytes cost as much of a ration as one more request.
const BYTES_A_REQUEST: f64 = 4096.0;
const REQUESTS_A_PAIRING: f64 = 3.0;

pub(super) async fn forward(session: &Session, body: RecvStream) -> Result<Vec<u8>, Denial> {
    let (relay, now) = (&session.relay, Instant::now());
    // Guests draw on a ration of their own, so that they cannot keep clients from topping up.
    let is_client = session.meter.with_tab(|tab| !tab.accounts().is_empty());
    let rations = [&session.requests, &relay.ledger_rations[usize::from(is_client)]];
    let charge = |requests| rations.iter().for_each(|ration| ration.lock().charge(requests));
    let _place = session.open_requests.try_acquire().map_err(|_| Denial::Busy)?;
    if !rations.iter().all(|ration| ration.lock().is_open(now)) {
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
        Request::Tip
        | Request::Mint(_)
        | Request::Epoch(_)
        | Request::Payout(..)
        | Request::Measurement(..)
        | Request::Discover(_) => None,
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
