//! The handshake that rustls really makes, of which only the randoms and key shares are sent.
//!
//! Everything else in the two inner hellos is fixed by this file, so each end rebuilds the other's
//! byte for byte. If an update of rustls changes its hello, every handshake fails, in the tests too.

use std::cell::Cell;
use std::sync::{Arc, LazyLock};

use rustls::crypto::aws_lc_rs::{self, cipher_suite, kx_group};
use rustls::crypto::{
    ActiveKeyExchange, CryptoProvider, GetRandomFailed, SecureRandom, SharedSecret,
    SupportedKxGroup, WebPkiSupportedAlgorithms,
};
use rustls::{NamedGroup, SignatureScheme, SupportedCipherSuite};

use super::browser::{
    EXTENDED_MASTER_SECRET, POINT_FORMATS, PSK_MODES, SIGNATURE_ALGORITHMS, STATUS_REQUEST,
    SUPPORTED_GROUPS, words,
};
use super::hello::{
    ClientHello, ClientShares, KEY_SHARE, SUPPORTED_VERSIONS, ServerHello, X25519, X25519_MLKEM768,
    encode_list,
};
use super::records::counted;

static SUITES: [SupportedCipherSuite; 3] = [
    cipher_suite::TLS13_AES_128_GCM_SHA256,
    cipher_suite::TLS13_AES_256_GCM_SHA384,
    cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
];
static GROUPS: [&dyn SupportedKxGroup; 2] = [kx_group::X25519MLKEM768, kx_group::X25519];

/// What a client's rustls wrote, given these shares.
pub fn client_hello(shares: &ClientShares) -> ClientHello {
    let key_shares = [(X25519_MLKEM768, shares.hybrid.clone()), (X25519, shares.x25519.clone())];
    let extensions = vec![
        (STATUS_REQUEST, vec![1, 0, 0, 0, 0]),
        (SUPPORTED_VERSIONS, vec![2, 3, 4]),
        (POINT_FORMATS, vec![1, 0]),
        (SUPPORTED_GROUPS, counted(&words(&[X25519_MLKEM768, X25519]))),
        (SIGNATURE_ALGORITHMS, counted(&words(&[SignatureScheme::ED25519.into()]))),
        (EXTENDED_MASTER_SECRET, vec![]),
        (KEY_SHARE, encode_list(&key_shares)),
        (PSK_MODES, vec![1, 1]),
    ];
    let suites = words(&SUITES.map(|suite| suite.suite().into()));
    ClientHello { random: shares.random, session_id: shares.random, suites, extensions }
}

/// What a server's rustls wrote, given the hello on the wire.
pub fn server_hello(outer: ServerHello, client_random: [u8; 32]) -> ServerHello {
    ServerHello { session_id: client_random, has_version_first: false, ..outer }
}

/// The usual algorithms, for a handshake that is not translated.
pub fn provider() -> CryptoProvider {
    static ED25519_ONLY: LazyLock<WebPkiSupportedAlgorithms> = LazyLock::new(|| {
        let all = aws_lc_rs::default_provider().signature_verification_algorithms;
        let entry = all.mapping.iter().find(|(scheme, _)| *scheme == SignatureScheme::ED25519);
        let entry = entry.expect("the provider has Ed25519");
        WebPkiSupportedAlgorithms { all: entry.1, mapping: std::slice::from_ref(entry) }
    });
    CryptoProvider {
        cipher_suites: SUITES.to_vec(),
        kx_groups: GROUPS.to_vec(),
        signature_verification_algorithms: *ED25519_ONLY,
        ..aws_lc_rs::default_provider()
    }
}

/// A provider with which a client writes a [`client_hello`], inside [`with_fresh_random`].
pub fn client_provider(reuses_x25519_key: bool) -> Arc<CryptoProvider> {
    let mut provider = CryptoProvider { secure_random: &HelloRandom, ..provider() };
    if !reuses_x25519_key {
        provider.kx_groups[0] = &SeparateKeys;
    }
    Arc::new(provider)
}

/// A provider with which a server chooses this suite and group, if it has them.
pub fn server_provider(suite: u16, group: u16) -> Option<Arc<CryptoProvider>> {
    let suite = *SUITES.iter().find(|known| u16::from(known.suite()) == suite)?;
    let group = *GROUPS.iter().find(|known| u16::from(known.name()) == group)?;
    Some(Arc::new(CryptoProvider {
        cipher_suites: vec![suite],
        kx_groups: vec![group],
        ..provider()
    }))
}

/// Runs code that writes one hello, and gives that a new random.
pub fn with_fresh_random<T>(write_hello: impl FnOnce() -> T) -> T {
    RANDOM.set(Some(tollgate_runtime::random()));
    let written = write_hello();
    RANDOM.set(None);
    written
}

thread_local! {
    static RANDOM: Cell<Option<[u8; 32]>> = const { Cell::new(None) };
}

/// Makes a hello's session id equal to its random, which frees that field on the wire for the proof,
/// and fixes the order of its extensions. Keys do not come from here: AWS-LC makes them itself.
#[derive(Debug)]
struct HelloRandom;

impl SecureRandom for HelloRandom {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        let random = RANDOM.get().ok_or(GetRandomFailed)?;
        match bytes.len() {
            32 => bytes.copy_from_slice(&random),
            // The seed of the order.
            2 => bytes.fill(0),
            _ => return Err(GetRandomFailed),
        }
        Ok(())
    }
}

/// X25519MLKEM768, beside an X25519 share with a key of its own. Rustls would use one key for both.
#[derive(Debug)]
struct SeparateKeys;

struct SeparateExchanges {
    hybrid: Box<dyn ActiveKeyExchange>,
    x25519: Box<dyn ActiveKeyExchange>,
}

impl SupportedKxGroup for SeparateKeys {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, rustls::Error> {
        let [hybrid, x25519] = GROUPS;
        Ok(Box::new(SeparateExchanges { hybrid: hybrid.start()?, x25519: x25519.start()? }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }
}

impl ActiveKeyExchange for SeparateExchanges {
    fn complete(self: Box<Self>, peer: &[u8]) -> Result<SharedSecret, rustls::Error> {
        self.hybrid.complete(peer)
    }

    fn hybrid_component(&self) -> Option<(NamedGroup, &[u8])> {
        Some((self.x25519.group(), self.x25519.pub_key()))
    }

    fn complete_hybrid_component(
        self: Box<Self>,
        peer: &[u8],
    ) -> Result<SharedSecret, rustls::Error> {
        self.x25519.complete(peer)
    }

    fn pub_key(&self) -> &[u8] {
        self.hybrid.pub_key()
    }

    fn group(&self) -> NamedGroup {
        self.hybrid.group()
    }
}
