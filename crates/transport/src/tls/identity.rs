//! A server's TLS key and bridge secret, and what a client has to know of them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::ParsedCertificate;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ServerConfig};
use tollgate_protocol::{
    BridgeSecret, Contact, Digest, Disguise, RelayId, Rendezvous, SecretKey, codec,
};
use tollgate_tls::CertificateCheck;

use super::hello::ClientHello;
use super::inner;
use crate::padding::Padding;

/// The server's side. All of it is derived, so a relay that loses its disk keeps its contact.
#[derive(Clone)]
pub struct TlsIdentity {
    /// What its clients are told.
    pub info: ServerInfo,
    certificate: Arc<CertifiedKey>,
}

/// All that a client needs to shake hands with one server.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub struct ServerInfo {
    /// The digest of the server's public key.
    pub pin: Digest,
    /// What the client proves that it knows.
    pub bridge_secret: BridgeSecret,
    /// What the handshake looks like.
    pub disguise: Disguise,
}

impl TlsIdentity {
    /// The one identity of a server that has no cover site and never changes its secrets.
    pub fn of(key: &SecretKey) -> Self {
        Self::derive(key, &(), Disguise::default())
    }

    /// One of a key's identities. Without the key, nothing links those with different `versions`.
    pub fn derive(key: &SecretKey, version: &impl BorshSerialize, disguise: Disguise) -> Self {
        const OURS: &str = "the key is made here";
        let secret = ed25519_key(key.derive("tollgate/tls-key/2", version));
        let pair = rcgen::KeyPair::try_from(&secret).expect(OURS);
        // Only clients see the certificate. It is as short as can be, to fit any site's flight.
        let mut params = rcgen::CertificateParams::default();
        params.distinguished_name = rcgen::DistinguishedName::new();
        params.serial_number = Some(1.into());
        let certificate = params.self_signed(&pair).expect(OURS).der().clone();
        let pin = pin_of(&certificate).expect(OURS);
        let bridge_secret = Self::bridge_secret(key, version);
        let certified = CertifiedKey::from_der(vec![certificate], secret, &inner::provider());
        Self {
            info: ServerInfo { pin, bridge_secret, disguise },
            certificate: Arc::new(certified.expect(OURS)),
        }
    }

    /// The bridge secret alone, which is far quicker to derive.
    pub fn bridge_secret(key: &SecretKey, version: &impl BorshSerialize) -> BridgeSecret {
        BridgeSecret(Digest(key.derive("tollgate/bridge-secret/2", version)).prefix())
    }

    /// For QUIC, whose packets are masked whole.
    pub(crate) fn undisguised_config(&self) -> ServerConfig {
        self.config(inner::provider().into(), None)
    }

    /// A padding scheme follows the certificate in its chain, where the handshake's signature covers it.
    pub(super) fn config(
        &self,
        provider: Arc<CryptoProvider>,
        padding: Option<Padding>,
    ) -> ServerConfig {
        let mut certified = CertifiedKey::clone(&self.certificate);
        certified.cert.extend(padding.map(|padding| codec::encode(&padding).into()));
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a suite of TLS 1.3")
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(certified)));
        config.send_tls13_tickets = 0;
        config
    }
}

impl ServerInfo {
    /// The contact of a relay that takes connections at this address.
    pub fn contact(self, relay: RelayId, address: std::net::SocketAddr) -> Contact {
        let Self { pin, bridge_secret, disguise } = self;
        Contact { relay, address, pin, bridge_secret, disguise, via: None }
    }

    /// For QUIC, whose packets are masked whole.
    pub(crate) fn undisguised_config(self) -> ClientConfig {
        tollgate_tls::client_config(inner::provider().into(), self)
    }

    /// The session id that proves knowledge of the secret. It covers every other byte of the hello,
    /// so an observer cannot move it to a hello whose keys it holds.
    pub(super) fn proof(&self, hello: &ClientHello) -> [u8; 32] {
        let unproved = ClientHello { session_id: [0; 32], ..hello.clone() };
        Digest::of("tollgate/hello/1", &(self.bridge_secret, unproved.encode())).0
    }
}

impl From<&Contact> for ServerInfo {
    fn from(&Contact { pin, bridge_secret, disguise, .. }: &Contact) -> Self {
        Self { pin, bridge_secret, disguise }
    }
}

impl From<Rendezvous> for ServerInfo {
    fn from(Rendezvous { pin, bridge_secret, disguise, .. }: Rendezvous) -> Self {
        Self { pin, bridge_secret, disguise }
    }
}

impl CertificateCheck for ServerInfo {
    fn accepts(&self, certificate: &CertificateDer<'_>) -> bool {
        pin_of(certificate).is_ok_and(|pin| pin == self.pin)
    }
}

fn pin_of(certificate: &CertificateDer<'_>) -> Result<Digest, rustls::Error> {
    let key = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
    Ok(Digest::of("tollgate/pin/1", key.as_ref()))
}

/// Wraps a seed as RFC 8410's `OneAsymmetricKey`.
fn ed25519_key(seed: [u8; 32]) -> PrivateKeyDer<'static> {
    const HEADER: [u8; 16] =
        [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
    PrivateKeyDer::Pkcs8([&HEADER[..], &seed].concat().into())
}
