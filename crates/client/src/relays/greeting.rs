//! Learning a network from the relays of an invitation.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};
use tollgate_protocol::rpc::{self, Request, Response};
use tollgate_protocol::{Certified, Checkpoint, Contact, GatewayKey, Network, NetworkId};
use tollgate_session::Liveness;
use tollgate_uplink::Backoff;
use tollgate_wallet::{Introduction, Invitation};

use super::links::LinkCache;
use crate::error::StartError;

/// What an invited relay said, checked against the invitation.
pub(super) struct Greeting {
    pub network: Network,
    pub tip: Option<Checkpoint>,
    /// Not checked yet.
    pub gateway_key: Option<Certified<GatewayKey>>,
}

/// Asks all of an invitation's relays at once, and takes the first true answer. A client that
/// `spares_exits` asks them in turn, exits last, since one that it has dialled cannot be its exit.
pub(super) async fn greet(
    invitation: &Invitation,
    links: &LinkCache,
    spares_exits: bool,
) -> Result<Greeting, StartError> {
    const TIMEOUT: Duration = Liveness::MAX_TIMEOUT.saturating_mul(3);
    const RETRIES: usize = 4;
    let persist = async |contact: &Contact, rank: u32| {
        if spares_exits && rank > 0 {
            sleep(rank * Liveness::MAX_TIMEOUT).await;
        }
        let mut backoff = Backoff::default();
        let mut retries = 0..RETRIES;
        loop {
            let answer = ask(contact, invitation.network, links).await;
            if answer.is_err() {
                links.forget(contact.relay);
            }
            match answer {
                Err(StartError::Unanswered(_)) if retries.next().is_some() => backoff.pause().await,
                answer => return answer,
            }
        }
    };
    let mut asked = FuturesUnordered::new();
    let mut relays: Vec<_> = invitation.relays.iter().collect();
    if spares_exits {
        let is_hidden = |relay: &Introduction| !links.has_dialled(&relay.contact);
        spare_an_exit(&mut relays, |relay| relay.exit, |relay| is_hidden(relay));
    }
    for (rank, relay) in (0..).zip(relays) {
        asked.push(persist(&relay.contact, rank));
    }
    let mut failure = StartError::Unanswered("no answer in time".into());
    let first = async {
        while let Some(answer) = asked.next().await {
            match answer {
                Ok(greeting) => return Some(greeting),
                Err(_) if matches!(failure, StartError::ForeignRelays) => {}
                Err(error) => failure = error,
            }
        }
        None
    };
    let first = timeout(TIMEOUT, first).await;
    first.ok().flatten().ok_or(failure)
}

/// Puts undialled exits last, and of several exits leaves one of those out. An earlier start that
/// failed may have dialled any of them.
fn spare_an_exit<T>(
    relays: &mut Vec<T>,
    is_exit: impl Fn(&T) -> bool,
    is_hidden: impl Fn(&T) -> bool,
) {
    relays.sort_by_key(|relay| (is_exit(relay), is_exit(relay) && is_hidden(relay)));
    if relays.iter().filter(|relay| is_exit(relay)).count() > 1 {
        relays.pop_if(|relay| is_hidden(relay));
    }
}

async fn ask(contact: &Contact, id: NetworkId, links: &LinkCache) -> Result<Greeting, StartError> {
    let link = links.share(contact).await.map_err(unanswered)?;
    let ask = async |request| {
        let reply = link.rpc(rpc::encode(&request).into()).await.map_err(unanswered)?;
        rpc::decode_reply(&reply).map_err(unanswered)?.map_err(unanswered)
    };
    let (file, tip, key) =
        tokio::join!(ask(Request::Network), ask(Request::Tip), ask(Request::GatewayKey));
    let Response::Network(file) = file? else { return Err(StartError::ForeignRelays) };
    let network = Network::new(file.genesis).ok().filter(|network| network.genesis_hash() == id);
    let network = network.ok_or(StartError::ForeignRelays)?;
    let tip = match tip {
        Ok(Response::Tip(tip)) => tip.verify(&network).ok().copied(),
        _ => None,
    };
    let gateway_key = match key {
        Ok(Response::GatewayKey(key)) => Some(key),
        _ => None,
    };
    Ok(Greeting { network, tip, gateway_key })
}

fn unanswered(why: impl ToString) -> StartError {
    StartError::Unanswered(why.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_greeting_spares_the_exit_that_the_first_start_left_undialled() {
        let asked = |dialled: &[u8]| {
            // Relay 3 is not an exit.
            let mut relays = vec![0, 1, 2, 3];
            spare_an_exit(&mut relays, |relay| *relay < 3, |relay| !dialled.contains(relay));
            relays
        };
        assert_eq!(asked(&[]), [3, 0, 1]);
        assert_eq!(asked(&[0, 2]), [3, 0, 2]);
        assert_eq!(asked(&[0, 1, 2]), [3, 0, 1, 2]);
    }
}
