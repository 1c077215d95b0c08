//! Learning how a UDP port looks from outside. A relay answers only requests that are keyed with its
//! bridge secret, so to a scanner its port is as silent as a closed one behind a firewall.

use std::net::SocketAddr;
use std::time::Duration;

use is::stun::{StunMessage, TransId};
use is::{DefaultSha1HmacProvider, Sha1HmacProvider};
use tokio::net::UdpSocket;
use tokio::time::timeout;
use tollgate_protocol::{BridgeSecret, Rendezvous};

use super::datagram::{self, DatagramMask};

/// No message that is used here is longer, even when it is masked.
pub const LONGEST_MESSAGE: usize = datagram::LONGEST_SHORT_DATAGRAM;
/// After each try of a request.
const FIRST_WAITS_MS: [u64; 3] = [200, 300, 500];
const LATER_WAITS_MS: [u64; 3] = [1_000, 2_000, 4_000];

/// The masked answer to a masked datagram, if it deserves one. It is no longer than the request.
pub fn answer_masked(
    datagram: &mut [u8],
    from: SocketAddr,
    bridge_secret: BridgeSecret,
) -> Option<Vec<u8>> {
    let mask = DatagramMask::new(bridge_secret);
    let longest = datagram.len();
    Some(mask.wrap_within(&answer(mask.unmask(datagram), from, bridge_secret)?, longest))
}

/// The answer to a message, if it deserves one. It is shorter than the request.
pub fn answer(datagram: &[u8], from: SocketAddr, bridge_secret: BridgeSecret) -> Option<Vec<u8>> {
    let request = StunMessage::parse(datagram).ok().filter(StunMessage::is_binding_request)?;
    let reply = StunMessage::binding_reply(request.trans_id(), from);
    request.verify(&bridge_secret.0, hmac).then(|| encode(reply, bridge_secret))?
}

/// The address at which a rendezvous relay sees this socket, if it answers within a second.
pub async fn ask(socket: &UdpSocket, rendezvous: Rendezvous) -> Option<SocketAddr> {
    let mut queries = [Query::new(rendezvous)];
    for wait_ms in FIRST_WAITS_MS {
        ask_once(socket, &mut queries, wait_ms).await;
    }
    queries[0].seen
}

/// The same for several at once. While none of them has answered, it goes on for up to 8 s.
pub async fn ask_all(socket: &UdpSocket, relays: &[Rendezvous]) -> Vec<Option<SocketAddr>> {
    let mut queries = Vec::from_iter(relays.iter().copied().map(Query::new));
    for wait_ms in FIRST_WAITS_MS {
        ask_once(socket, &mut queries, wait_ms).await;
    }
    for wait_ms in LATER_WAITS_MS {
        if queries.iter().all(|query| query.seen.is_none()) {
            ask_once(socket, &mut queries, wait_ms).await;
        }
    }
    queries.into_iter().map(|query| query.seen).collect()
}

/// Sends each request that has no answer yet, and waits for them all.
async fn ask_once(socket: &UdpSocket, queries: &mut [Query], wait_ms: u64) {
    for query in queries.iter().filter(|query| query.seen.is_none()) {
        let _ = socket.send_to(&query.mask.wrap(&query.request), query.rendezvous.address).await;
    }
    let answers = async {
        let mut datagram = [0; LONGEST_MESSAGE];
        while queries.iter().any(|query| query.seen.is_none())
            && let Ok(size) = socket.recv(&mut datagram).await
        {
            queries.iter_mut().for_each(|query| query.hear(&datagram[..size]));
        }
    };
    let _ = timeout(Duration::from_millis(wait_ms), answers).await;
}

/// One binding request, and its answer.
struct Query {
    rendezvous: Rendezvous,
    mask: DatagramMask,
    id: TransId,
    request: Vec<u8>,
    seen: Option<SocketAddr>,
}

impl Query {
    fn new(rendezvous: Rendezvous) -> Self {
        let id = TransId::new();
        let [ours, theirs] = tollgate_runtime::random::<[u16; 2]>();
        let username = format!("{theirs:04x}:{ours:04x}");
        let request =
            StunMessage::binding_request(&username, id, true, tollgate_runtime::random(), 1, false);
        let request =
            encode(request, rendezvous.bridge_secret).expect("its size is fixed, and fits");
        let mask = DatagramMask::new(rendezvous.bridge_secret);
        Self { rendezvous, mask, id, request, seen: None }
    }

    fn hear(&mut self, datagram: &[u8]) {
        if let Ok(reply) = StunMessage::parse(self.mask.unmask(&mut datagram.to_vec()))
            && reply.trans_id() == self.id
            && reply.verify(&self.rendezvous.bridge_secret.0, hmac)
        {
            self.seen = reply.mapped_address();
        }
    }
}

fn encode(message: StunMessage<'_>, bridge_secret: BridgeSecret) -> Option<Vec<u8>> {
    let mut bytes = vec![0; LONGEST_MESSAGE];
    let size = message.to_bytes(Some(&bridge_secret.0), &mut bytes, hmac).ok()?;
    bytes.truncate(size);
    Some(bytes)
}

fn hmac(key: &[u8], parts: &[&[u8]]) -> [u8; 20] {
    DefaultSha1HmacProvider.sha1_hmac(key, parts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_request_with_the_secret_is_answered_and_never_at_greater_length() {
        let bridge_secret = BridgeSecret([1; 16]);
        let from = ([192, 0, 2, 1], 9).into();
        let request = StunMessage::binding_request("a:b", TransId::new(), true, 1, 1, false);
        let request = encode(request, bridge_secret).unwrap();
        let reply = answer(&request, from, bridge_secret).unwrap();
        assert_eq!(StunMessage::parse(&reply).unwrap().mapped_address(), Some(from));
        assert!(reply.len() <= request.len());
        assert_eq!(answer(&request, from, BridgeSecret([2; 16])), None);
        assert_eq!(answer(&reply, from, bridge_secret), None);
    }
}
