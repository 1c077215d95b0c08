//! A browser's hello to a cover site, and the proof that the site itself answered it.
//!
//! Rustls cannot finish a handshake whose hello it did not write, so the server's flight is opened here
//! (RFC 8446, section 7). The certificate in it may be compressed, and is only hashed. The caller has
//! the site's certificate from another handshake.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use rustls::crypto::ActiveKeyExchange;
use rustls::pki_types::{CertificateDer, SubjectPublicKeyInfoDer};
use tollgate_protocol::{BrowserId, Disguise};
use webpki::{EndEntityCert, RawPublicKeyEntity};

use super::hello::{ClientShares, ServerHello, X25519};
use super::keys::Suite;
use super::records::{HANDSHAKE, HEADER_BYTES};
use super::{browser, inner};

pub const CERTIFICATE_VERIFY: u8 = 15;
pub const FINISHED: u8 = 20;
pub const MESSAGE_HEADER_BYTES: usize = 4;

/// The key in a site's certificate, as a `SubjectPublicKeyInfo` in DER.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub struct SiteKey(pub Vec<u8>);

/// A hello like any other in its disguise, whose proof no relay accepts.
pub struct SampleHello {
    pub record: Vec<u8>,
    exchange: Box<dyn ActiveKeyExchange>,
}

impl SampleHello {
    pub fn new(disguise: Disguise) -> io::Result<Self> {
        let (shares, exchange) = new_shares(disguise.browser)?;
        let mut hello = browser::hello(disguise, &shares);
        hello.session_id = tollgate_runtime::random();
        Ok(Self { record: hello.encode(), exchange })
    }

    /// Succeeds if the holder of this key wrote the server's hello and each record of the
    /// flight, and the flight goes at least as far as its `Finished`. Returns how many records follow that.
    pub fn verify_answer(
        self,
        server_hello: &[u8],
        flight: &[Vec<u8>],
        site_key: &SiteKey,
    ) -> Option<usize> {
        let (suite, handshake_secret) =
            handshake_secret(self.exchange, &ServerHello::decode(server_hello)?)?;
        let zeros = vec![0; handshake_secret.len()];
        let mut transcript = [&self.record[HEADER_BYTES..], &server_hello[HEADER_BYTES..]].concat();

        let mut key = suite.record_key(&handshake_secret, "s hs traffic", &transcript);
        let mut records = flight.iter().cloned();
        let mut unread = Vec::new();
        let mut is_signed = false;
        loop {
            let Some(message) = take_message(&mut unread) else {
                let mut record = records.next()?;
                let (content_type, content) = key.open(&mut record)?;
                unread.extend((content_type == HANDSHAKE).then_some(content)?);
                continue;
            };
            if message[0] == CERTIFICATE_VERIFY {
                let body = &message[MESSAGE_HEADER_BYTES..];
                is_signed = site_key.has_signed(body, &suite.hash(&transcript));
            }
            transcript.extend(&message);
            if message[0] == FINISHED {
                break;
            }
        }

        // Some servers send tickets or settings without waiting for the client's `Finished`.
        let master_secret = suite.next_secret(&handshake_secret, &zeros);
        let mut key = suite.record_key(&master_secret, "s ap traffic", &transcript);
        let early = records.len();
        (is_signed && records.all(|mut record| key.open(&mut record).is_some())).then_some(early)
    }
}

/// Fresh key shares for a browser's hello, and their secrets.
pub fn new_shares(browser: BrowserId) -> io::Result<(ClientShares, Box<dyn ActiveKeyExchange>)> {
    let provider = inner::client_provider(browser::reuses_x25519_key(browser));
    let exchange = provider.kx_groups[0].start().map_err(io::Error::other)?;
    let (_, x25519) = exchange.hybrid_component().expect("the first group is a hybrid");
    let shares = ClientShares {
        random: tollgate_runtime::random(),
        hybrid: exchange.pub_key().to_vec(),
        x25519: x25519.to_vec(),
    };
    Ok((shares, exchange))
}

/// Completes the key exchange that a server has chosen.
pub fn handshake_secret(
    exchange: Box<dyn ActiveKeyExchange>,
    ServerHello { suite, share: (group, share), .. }: &ServerHello,
) -> Option<(Suite, Vec<u8>)> {
    let suite = Suite::of(*suite)?;
    let shared = match *group {
        X25519 => exchange.complete_hybrid_component(share),
        _ => exchange.complete(share),
    };
    let zeros = vec![0; suite.hash(&[]).len()];
    let secret = suite.next_secret(&suite.hmac(&zeros, &zeros), shared.ok()?.secret_bytes());
    Some((suite, secret))
}

/// Removes the first handshake message, if all of it is there.
pub fn take_message(bytes: &mut Vec<u8>) -> Option<Vec<u8>> {
    let &[_, high, middle, low] = bytes.first_chunk()?;
    let length = MESSAGE_HEADER_BYTES + u32::from_be_bytes([0, high, middle, low]) as usize;
    (length <= bytes.len()).then(|| bytes.drain(..length).collect())
}

impl SiteKey {
    pub(super) fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        Some(Self(EndEntityCert::try_from(certificate).ok()?.subject_public_key_info().to_vec()))
    }

    /// Checks the body of a `CertificateVerify` (RFC 8446, section 4.4.3).
    pub(super) fn has_signed(&self, body: &[u8], transcript_hash: &[u8]) -> bool {
        let verify = || {
            let (&[high, low, _, _], signature) = body.split_first_chunk()?;
            let scheme = u16::from_be_bytes([high, low]);
            let provider = rustls::crypto::aws_lc_rs::default_provider();
            let known = provider.signature_verification_algorithms.mapping;
            let (_, algorithms) = known.iter().find(|(it, _)| u16::from(*it) == scheme)?;
            let signed =
                [&[b' '; 64][..], b"TLS 1.3, server CertificateVerify\0", transcript_hash].concat();
            let key = SubjectPublicKeyInfoDer::from(&self.0[..]);
            let key = RawPublicKeyEntity::try_from(&key).ok()?;
            key.verify_signature(*algorithms.first()?, &signed, signature).ok()
        };
        verify().is_some()
    }
}
