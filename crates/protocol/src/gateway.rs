//! Requests that a relay forwards and cannot read: Oblivious HTTP's encapsulation (RFC 9458), around
//! Tollgate's own encoding in place of Binary HTTP.
//!
//! The validators together are the *gateway*. Every [`GatewayKey::EPOCHS`] epochs, and in each era, they derive
//! an HPKE key pair (RFC 9180) from a threshold signature that never leaves them, and certify its public half.
//! So a user who knows only the genesis can tell the real key from a relay's, and any validator can
//! answer any request. The key is used for nothing else.
//!
//! A relay can send a sealed request again. That is harmless, since every request is safe to repeat,
//! and tells it nothing but a padded size, since each answer is sealed under a fresh nonce.

use ohttp::hpke::{Aead, Kdf, Kem};
use ohttp::{ClientRequest, ClientResponse, KeyConfig, Server, SymmetricSuite};

use crate::rpc::{self, Reply, Request, Response, RpcError};
use crate::{Certified, Epoch, EraNumber, ProofOfWork, Statement, Transaction, codec};

message! {
    /// What validators sign to get a key pair that they all share. The signature is the secret.
    #[derive(Copy)]
    pub struct GatewaySecret {
        /// The first epoch of the key.
        pub from: Epoch,
    }

    /// The public key to which requests are sealed.
    pub struct GatewayKey {
        /// The era whose validators hold its secret.
        pub era: EraNumber,
        /// Its first epoch.
        pub from: Epoch,
        /// A key configuration, as in RFC 9458, section 3.1.
        config: Vec<u8>,
    }

    /// A request that only validators can open.
    pub struct Sealed {
        /// The era of the key that it is sealed to.
        pub era: EraNumber,
        /// That key's first epoch.
        pub key: Epoch,
        /// How many validators the relay should pass over. It cannot see that one is lying, so the
        /// user, who can, asks again with a higher number.
        pub skip: u8,
        /// The validator to ask first, if the request has a proof of work: its [setter](crate::Challenge::setter).
        pub setter: Option<[u8; 4]>,
        ciphertext: Vec<u8>,
    }
}

impl Statement for GatewaySecret {
    const DOMAIN: &'static str = "tollgate/gateway-secret/1";
}

impl Statement for GatewayKey {
    const DOMAIN: &'static str = "tollgate/gateway-key/1";
}

/// The validators' end: one key pair.
pub struct Gateway {
    era: EraNumber,
    from: Epoch,
    server: Server,
}

/// The user's end of one request, which opens its answer.
pub struct Opener(ClientResponse);

impl GatewayKey {
    /// How often the key changes: an hour, at ten-minute epochs. Each is also accepted during the
    /// next one's time, so a validator that has left can read nothing two hours later from a client
    /// that knows the epoch. One that has just started knows only the last epoch that it saw.
    pub const EPOCHS: u64 = 6;

    /// The first epoch of the key that is handed out in this epoch.
    pub fn period(epoch: Epoch) -> Epoch {
        Epoch(epoch.0 - epoch.0 % Self::EPOCHS)
    }

    /// Whether no newer key is due by this epoch.
    pub fn is_current(&self, epoch: Epoch) -> bool {
        self.from >= Self::period(epoch)
    }

    /// Seals an encoded request. It fails only if the validators certified a key that is none.
    pub fn seal(&self, request: &[u8], skip: u8) -> Option<(Sealed, Opener)> {
        let client = ClientRequest::from_encoded_config(&self.config).ok()?;
        let (ciphertext, response) = client.encapsulate(&pad(request)).ok()?;
        Some((
            Sealed { era: self.era, key: self.from, skip, setter: None, ciphertext },
            Opener(response),
        ))
    }
}

impl Opener {
    /// The encoded reply, if a validator sealed it for this very request.
    pub fn open(self, ciphertext: &[u8]) -> Option<Vec<u8>> {
        unpad(&self.0.decapsulate(ciphertext).ok()?)
    }
}

impl std::fmt::Debug for Gateway {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Gateway(from epoch {})", self.from)
    }
}

impl Gateway {
    /// The key pair that follows from a secret.
    pub fn new(secret: &Certified<GatewaySecret>) -> Self {
        let suite = SymmetricSuite::new(Kdf::HkdfSha256, Aead::ChaCha20Poly1305);
        let seed = secret.signature().randomness();
        let config = KeyConfig::derive(0, Kem::X25519Sha256, vec![suite], &seed.0);
        let server = config.and_then(Server::new).expect("the suite is built in");
        Self { era: secret.era(), from: secret.unverified().from, server }
    }

    /// Its public half.
    pub fn key(&self) -> GatewayKey {
        let config = self.server.config().encode().expect("it is written to memory");
        GatewayKey { era: self.era, from: self.from, config }
    }

    /// Opens a request, has it answered, and seals the reply. `answer` is told how much memory the request holds.
    ///
    /// Errors that say only how the validator is doing are left in the clear, so that the relay can
    /// try another at once.
    pub async fn answer<Answer: Future<Output = Reply>>(
        &self,
        sealed: &Sealed,
        answer: impl FnOnce(Request, Option<ProofOfWork>, usize) -> Answer,
    ) -> Reply {
        let unreadable = || RpcError::Malformed("the sealed request does not open".into());
        let (padded, response) =
            self.server.decapsulate(&sealed.ciphertext).map_err(|_| unreadable())?;
        let opened = unpad(&padded).map(|request| rpc::decode_and_weigh(&request));
        drop(padded);
        let reply = match opened {
            Some(Ok(((request, trailer), memory))) if may_be_forwarded(&request) => {
                answer(request, trailer.proof, memory).await
            }
            Some(Ok(_)) => Err(RpcError::Forbidden),
            Some(Err(error)) => Err(RpcError::Malformed(error.to_string())),
            None => Err(unreadable()),
        };
        if let Err(RpcError::CatchingUp | RpcError::Busy | RpcError::NotYet) = reply {
            return reply;
        }
        let ciphertext = response.encapsulate(&pad(&rpc::encode(&reply)));
        ciphertext.map(Response::Sealed).map_err(|_| unreadable())
    }
}

/// What a user needs. The request arrives from the relay's address, so `IpPrefix` would give away the
/// relay's own certificate; and whole tables are more than a relay should carry for free.
fn may_be_forwarded(request: &Request) -> bool {
    match request.transaction() {
        Some(transaction) => matches!(
            transaction,
            Transaction::Pay(_)
                | Transaction::Reclaim(_)
                | Transaction::Gifts(_)
                | Transaction::Account(_)
                | Transaction::Query { .. }
                | Transaction::Swap(_)
        ),
        None => matches!(
            request,
            Request::Tip
                | Request::Mint(..)
                | Request::Epoch(_)
                | Request::Payout(..)
                | Request::Measurement(..)
                | Request::Discover(_)
                | Request::Inquire(_)
                | Request::Head(_)
                | Request::Mirrors
                | Request::HasRelays
        ),
    }
}

/// Prefixes the length, and fills up to a multiple of a size that holds most requests and answers.
fn pad(message: &[u8]) -> Vec<u8> {
    const BLOCK_BYTES: usize = 2048;
    let mut padded = codec::encode(message);
    padded.resize(padded.len().next_multiple_of(BLOCK_BYTES), 0);
    padded
}

fn unpad(mut padded: &[u8]) -> Option<Vec<u8>> {
    borsh::BorshDeserialize::deserialize(&mut padded).ok()
}

#[cfg(test)]
mod tests {
    use std::future::ready;
    use std::task::{Context, Poll, Waker};

    use super::*;
    use crate::testing::Authority;
    use crate::{AccountId, Query};

    fn gateway(from: u64) -> Gateway {
        Gateway::new(&Authority::default().certify(GatewaySecret { from: Epoch(from) }))
    }

    /// What the relay gets back from a validator that finds nothing.
    fn forward(gateway: &Gateway, sealed: &Sealed) -> Result<Vec<u8>, RpcError> {
        let answer =
            std::pin::pin!(gateway.answer(sealed, |_, _, _| ready(Err(RpcError::NotFound))));
        match answer.poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(Response::Sealed(ciphertext))) => Ok(ciphertext),
            Poll::Ready(Err(error)) => Err(error),
            other => panic!("{other:?}"),
        }
    }

    fn seal(request: &Request) -> (Sealed, Opener) {
        gateway(0).key().seal(&rpc::encode(request), 0).unwrap()
    }

    fn ask(request: &Request) -> Reply {
        let (sealed, opener) = seal(request);
        rpc::decode_reply(&opener.open(&forward(&gateway(0), &sealed)?).unwrap()).unwrap()
    }

    #[test]
    fn a_relay_sees_neither_the_request_nor_its_kind() {
        let read = Request::Submit(Transaction::query(Query::Accounts(vec![AccountId([7; 32])])));
        let ciphertext = seal(&read).0.ciphertext;
        assert!(!ciphertext.windows(8).any(|bytes| bytes == [7; 8]));
        assert_eq!(ciphertext.len(), seal(&Request::Tip).0.ciphertext.len());
        assert_eq!(ask(&read), Err(RpcError::NotFound));
    }

    #[test]
    fn an_altered_request_or_answer_does_not_open() {
        let (mut sealed, opener) = seal(&Request::Tip);
        let mut answer = forward(&gateway(0), &sealed).unwrap();
        answer[100] ^= 1;
        assert_eq!(opener.open(&answer), None);
        sealed.ciphertext[100] ^= 1;
        assert!(matches!(forward(&gateway(0), &sealed), Err(RpcError::Malformed(_))));
    }

    #[test]
    fn a_replay_gets_a_different_ciphertext_which_answers_no_other_request() {
        let (sealed, _) = seal(&Request::Tip);
        let answer = forward(&gateway(0), &sealed).unwrap();
        assert_ne!(Ok(&answer), forward(&gateway(0), &sealed).as_ref());
        assert_eq!(seal(&Request::Tip).1.open(&answer), None);
    }

    #[test]
    fn one_periods_key_does_not_open_anothers_requests() {
        assert!(forward(&gateway(GatewayKey::EPOCHS), &seal(&Request::Tip).0).is_err());
    }

    #[test]
    fn a_user_cannot_ask_in_the_relays_name() {
        let nested = Request::Sealed(seal(&Request::Tip).0);
        for request in [Request::IpPrefix, Request::Payouts(Epoch(0), 0), Request::Network, nested]
        {
            assert_eq!(ask(&request), Err(RpcError::Forbidden));
        }
    }
}
