//! A browser's hello to a cover site, and the proof that the site itself answered it.
//!
//! Rustls cannot finish a handshake whose hello it did not write, so the server's flight is opened here
//! (RFC 8446, section 7). The certificate in it may be compressed, and is only hashed. The caller has
//! the site's certificate from another handshake.

use std::io;

use aws_lc_rs::{aead, digest, hmac};
use borsh::{BorshDeserialize, BorshSerialize};
use rustls::crypto::ActiveKeyExchange;
use rustls::pki_types::{CertificateDer, SubjectPublicKeyInfoDer};
use tollgate_mux::PacketKeys;
use tollgate_protocol::{BrowserId, Disguise};
use webpki::{EndEntityCert, RawPublicKeyEntity};

use super::hello::{ClientShares, ServerHello, X25519};
use super::records::HEADER_BYTES;
use super::{browser, inner};

const HANDSHAKE_CONTENT: u8 = 22;
pub const CERTIFICATE_VERIFY: u8 = 15;
pub const FINISHED: u8 = 20;
pub const MESSAGE_HEADER_BYTES: usize = 4;

/// The key in a site's certificate, as a `SubjectPublicKeyInfo` in DER.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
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

        let mut key = suite.record_key(&handshake_secret, "s hs traffic", &transcript)?;
        let mut records = flight.iter();
        let mut unread = Vec::new();
        let mut is_signed = false;
        loop {
            let Some(message) = take_message(&mut unread) else {
                let (content_type, content) = key.open(records.next()?)?;
                unread.extend((content_type == HANDSHAKE_CONTENT).then_some(content)?);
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
        let mut key = suite.record_key(&master_secret, "s ap traffic", &transcript)?;
        let early = records.len();
        (is_signed && records.all(|record| key.open(record).is_some())).then_some(early)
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

/// A cipher suite's algorithms, and the key schedule of RFC 8446, section 7.1.
pub struct Suite {
    hmac: hmac::Algorithm,
    aead: &'static aead::Algorithm,
    header: &'static aead::quic::Algorithm,
}

impl Suite {
    pub fn of(number: u16) -> Option<Self> {
        let (hmac, aead, header) = match number {
            0x1301 => (hmac::HMAC_SHA256, &aead::AES_128_GCM, &aead::quic::AES_128),
            0x1302 => (hmac::HMAC_SHA384, &aead::AES_256_GCM, &aead::quic::AES_256),
            0x1303 => (hmac::HMAC_SHA256, &aead::CHACHA20_POLY1305, &aead::quic::CHACHA20),
            _ => return None,
        };
        Some(Self { hmac, aead, header })
    }

    pub fn packet_keys(&self, traffic_secret: &[u8]) -> PacketKeys {
        PacketKeys::new(self.aead, self.header, |label, length| {
            self.expand(traffic_secret, label, &[], length)
        })
    }

    pub fn hash(&self, bytes: &[u8]) -> Vec<u8> {
        digest::digest(self.hmac.digest_algorithm(), bytes).as_ref().to_vec()
    }

    pub fn hmac(&self, key: &[u8], bytes: &[u8]) -> Vec<u8> {
        hmac::sign(&hmac::Key::new(self.hmac, key), bytes).as_ref().to_vec()
    }

    /// `HKDF-Expand-Label`, for no more than one hash's length.
    pub fn expand(&self, secret: &[u8], label: &str, context: &[u8], length: usize) -> Vec<u8> {
        let label = format!("tls13 {label}");
        let lengths = [0, length as u8, label.len() as u8];
        let first_block = [&lengths, label.as_bytes(), &[context.len() as u8], context, &[1]];
        self.hmac(secret, &first_block.concat())[..length].to_vec()
    }

    pub fn derive_secret(&self, secret: &[u8], label: &str, messages: &[u8]) -> Vec<u8> {
        self.expand(secret, label, &self.hash(messages), secret.len())
    }

    fn next_secret(&self, secret: &[u8], input: &[u8]) -> Vec<u8> {
        self.hmac(&self.derive_secret(secret, "derived", &[]), input)
    }

    fn record_key(&self, secret: &[u8], label: &str, transcript: &[u8]) -> Option<RecordKey> {
        let traffic_secret = self.derive_secret(secret, label, transcript);
        let key = self.expand(&traffic_secret, "key", &[], self.aead.key_len());
        Some(RecordKey {
            key: aead::LessSafeKey::new(aead::UnboundKey::new(self.aead, &key).ok()?),
            iv: self.expand(&traffic_secret, "iv", &[], aead::NONCE_LEN).try_into().ok()?,
            sequence: 0,
        })
    }
}

/// Opens one sender's records in their order (RFC 8446, sections 5.2 and 5.3).
struct RecordKey {
    key: aead::LessSafeKey,
    iv: [u8; aead::NONCE_LEN],
    sequence: u64,
}

impl RecordKey {
    /// The record's true content type, and its content.
    fn open(&mut self, record: &[u8]) -> Option<(u8, Vec<u8>)> {
        let mut nonce = self.iv;
        for (byte, count) in nonce.iter_mut().rev().zip(self.sequence.to_le_bytes()) {
            *byte ^= count;
        }
        self.sequence += 1;
        let (header, sealed) = record.split_at_checked(HEADER_BYTES)?;
        let nonce = aead::Nonce::assume_unique_for_key(nonce);
        let mut sealed = sealed.to_vec();
        let padded = self.key.open_in_place(nonce, aead::Aad::from(header), &mut sealed).ok()?;
        let end = padded.iter().rposition(|&byte| byte != 0)?;
        Some((padded[end], padded[..end].to_vec()))
    }
}
