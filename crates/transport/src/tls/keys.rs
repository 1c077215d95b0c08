//! TLS 1.3's key schedule and the protection of its records (RFC 8446, sections 5.2, 5.3 and 7).

use std::sync::OnceLock;

use aws_lc_rs::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::{digest, hmac};
use tollgate_mux::PacketKeys;

use super::records::{APPLICATION_DATA, HEADER_BYTES};

/// A cipher suite's algorithms, and the key schedule of RFC 8446, section 7.1.
#[derive(Clone, Copy)]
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

    pub fn next_secret(&self, secret: &[u8], input: &[u8]) -> Vec<u8> {
        self.hmac(&self.derive_secret(secret, "derived", &[]), input)
    }

    pub fn record_key(self, secret: &[u8], label: &str, transcript: &[u8]) -> RecordKey {
        RecordKey::new(self, self.derive_secret(secret, label, transcript))
    }
}

/// Seals or opens one sender's records, in their order.
pub struct RecordKey {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    sequence: u64,
    suite: Suite,
    traffic_secret: Vec<u8>,
}

impl RecordKey {
    fn new(suite: Suite, traffic_secret: Vec<u8>) -> Self {
        const ASKED: &str = "it has the length that was asked for";
        let key = suite.expand(&traffic_secret, "key", &[], suite.aead.key_len());
        Self {
            key: LessSafeKey::new(UnboundKey::new(suite.aead, &key).expect(ASKED)),
            iv: suite.expand(&traffic_secret, "iv", &[], NONCE_LEN).try_into().expect(ASKED),
            sequence: 0,
            suite,
            traffic_secret,
        }
    }

    /// How many records it has been used for.
    pub fn uses(&self) -> u64 {
        self.sequence
    }

    /// Becomes the key that follows a `KeyUpdate`.
    pub fn update(&mut self) {
        let secret = &self.traffic_secret;
        *self = Self::new(self.suite, self.suite.expand(secret, "traffic upd", &[], secret.len()));
    }

    /// Appends a record with this content type and content, of up to 16 KiB.
    pub fn seal(&mut self, content_type: u8, content: &[u8], out: &mut Vec<u8>) {
        let [high, low] = ((content.len() + 1 + self.suite.aead.tag_len()) as u16).to_be_bytes();
        let [kind, major, minor] = APPLICATION_DATA;
        let header = [kind, major, minor, high, low];
        out.extend_from_slice(&header);
        let nonce = self.next_nonce();
        self.key
            .seal_out_of_place_append(nonce, Aad::from(header), content, &[content_type], out)
            .expect("a record is short");
    }

    /// Opens a record in place, and returns its true content type and its content.
    pub fn open<'a>(&mut self, record: &'a mut [u8]) -> Option<(u8, &'a [u8])> {
        let nonce = self.next_nonce();
        let (header, sealed) = record.split_at_mut_checked(HEADER_BYTES)?;
        let padded = self.key.open_in_place(nonce, Aad::from(header), sealed).ok()?;
        let end = padded.iter().rposition(|&byte| byte != 0)?;
        Some((padded[end], &padded[..end]))
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        for (byte, count) in nonce.iter_mut().rev().zip(self.sequence.to_le_bytes()) {
            *byte ^= count;
        }
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

/// Takes the traffic secrets of one handshake from rustls, which hands out only keys otherwise.
#[derive(Default)]
pub struct TrafficSecrets {
    client: OnceLock<Vec<u8>>,
    server: OnceLock<Vec<u8>>,
}

impl TrafficSecrets {
    /// The keys for sending and receiving, where a finished handshake left them. Rustls can seal no more.
    pub fn take_over(&self, tls: rustls::Connection) -> Option<[RecordKey; 2]> {
        let suite = Suite::of(tls.negotiated_cipher_suite()?.suite().into())?;
        let [own, peers] = match tls {
            rustls::Connection::Client(_) => [&self.client, &self.server],
            rustls::Connection::Server(_) => [&self.server, &self.client],
        };
        let left = tls.dangerous_extract_secrets().ok()?;
        let key = |secret: &Vec<u8>, sequence| RecordKey {
            sequence,
            ..RecordKey::new(suite, secret.clone())
        };
        Some([key(own.get()?, left.tx.0), key(peers.get()?, left.rx.0)])
    }
}

impl rustls::KeyLog for TrafficSecrets {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        let kept = match label {
            "CLIENT_TRAFFIC_SECRET_0" => &self.client,
            "SERVER_TRAFFIC_SECRET_0" => &self.server,
            _ => return,
        };
        assert!(kept.set(secret.to_vec()).is_ok(), "each handshake has its own configuration");
    }
}

impl std::fmt::Debug for TrafficSecrets {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("TrafficSecrets")
    }
}
