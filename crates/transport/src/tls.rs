//! TLS 1.3 with a pinned key, and no certificate authority.
//!
//! The key is P-256 because browsers offer no other curve for signatures, and a relay has to
//! complete a handshake with a censor's browser like any web server.

#[cfg(feature = "browser-hello")]
mod browser;

use std::sync::{Arc, LazyLock};

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, ConnectionCommon, ServerConfig};
use tokio_rustls::TlsAcceptor;
use tollgate_protocol::{BridgeSecret, Digest, SecretKey};
use tollgate_runtime::host;
use tollgate_session::wire::Binding;
use tollgate_tls::CertificateCheck;

#[cfg(feature = "browser-hello")]
use self::browser::handshake_with;
use crate::error::TunnelError;
use crate::io::Transport;

/// What a relay shows to those who connect. All of it follows from the relay's key, so a relay that
/// loses its disk keeps its contact.
#[derive(Clone)]
pub struct TlsIdentity {
    /// What clients check its certificate against.
    pub pin: Digest,
    /// What they must show in return.
    pub bridge_secret: BridgeSecret,
    config: Arc<ServerConfig>,
}

impl TlsIdentity {
    /// The identity of the relay with this key.
    pub fn of(key: &SecretKey) -> Self {
        const OURS: &str = "the key and the name are made here";
        let seed = key.derive("tollgate/tls-key/1", &());
        // An ECDSA signature's length depends on a nonce that no simulation can seed, and a second
        // hop's handshake is metered to the byte.
        let secret = if host::is_simulated() { ed25519_key(seed) } else { p256_key(seed) };
        let pair = rcgen::KeyPair::try_from(&secret).expect(OURS);
        let name = host_name(key.derive("tollgate/tls-name/1", &()));
        let mut params = rcgen::CertificateParams::new([name.clone()]).expect(OURS);
        // The library's default subject and dates would mark every relay alike.
        let [age, month, day, life, ..] = key.derive("tollgate/tls-dates/1", &());
        let year = 2024 + i32::from(age % 3);
        let month = 1 + month % 12;
        let day = 1 + day % 28;
        params.not_before = rcgen::date_time_ymd(year, month, day);
        params.not_after = rcgen::date_time_ymd(year + 10 * (1 + i32::from(life % 2)), month, day);
        params.distinguished_name = rcgen::DistinguishedName::new();
        params.distinguished_name.push(rcgen::DnType::CommonName, name);
        let bridge_secret = key.derive("tollgate/knock/1", &());
        let bridge_secret = BridgeSecret(std::array::from_fn(|at| bridge_secret[at]));
        params.serial_number = Some(serial_number(bridge_secret).to_vec().into());
        let certificate = params.self_signed(&pair).expect(OURS).der().clone();
        let pin = pin_of(&certificate).expect(OURS);

        let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect(OURS)
            .with_no_client_auth()
            .with_single_cert(vec![certificate], secret)
            .expect(OURS);
        config.alpn_protocols = alpn();
        Self { pin, bridge_secret, config: Arc::new(config) }
    }

    /// Answers handshakes.
    pub fn acceptor(&self) -> TlsAcceptor {
        self.config.clone().into()
    }

    pub(crate) fn server_config(&self) -> ServerConfig {
        ServerConfig::clone(&self.config)
    }
}

/// Shakes hands with the holder of the pinned key. Like a browser given an address, it names no host.
pub async fn connect<T: Transport>(
    transport: T,
    pin: Digest,
) -> Result<(impl Transport, Binding), TunnelError> {
    handshake_with(transport, Pinned { pin, bridge_secret: None }).await
}

/// Like [`connect`], and also makes sure that the server is a Tollgate node with this knock.
///
/// Any web site has a key that someone could pin. Only an [`TlsIdentity`] has a certificate whose serial
/// number is the digest of its knock, and to anyone without the knock that number is random.
pub async fn connect_to_relay<T: Transport>(
    transport: T,
    pin: Digest,
    bridge_secret: BridgeSecret,
) -> Result<(impl Transport, Binding), TunnelError> {
    handshake_with(transport, Pinned { pin, bridge_secret: Some(bridge_secret) }).await
}

#[cfg(not(feature = "browser-hello"))]
async fn handshake_with<T: Transport>(
    transport: T,
    pinned: Pinned,
) -> Result<(impl Transport, Binding), TunnelError> {
    let failed = |error: &dyn std::error::Error| TunnelError::Handshake(error.to_string());
    let mut config = pinned.client_config();
    config.alpn_protocols = alpn();
    let nameless = ServerName::from(std::net::Ipv4Addr::UNSPECIFIED);
    let stream = tokio_rustls::TlsConnector::from(Arc::new(config))
        .connect(nameless, transport)
        .await
        .map_err(|error| failed(&error))?;
    let binding = binding(stream.get_ref().1).map_err(|error| failed(&error))?;
    Ok((stream, binding))
}

/// A secret that only the two ends of this connection know.
pub fn binding<Side>(connection: &ConnectionCommon<Side>) -> Result<Binding, rustls::Error> {
    connection.export_keying_material([0; 32], EXPORTER_LABEL.as_bytes(), None).map(Binding)
}

/// RFC 9266's label for binding an authentication to its connection.
const EXPORTER_LABEL: &str = "EXPORTER-Channel-Binding";

static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let mut provider = aws_lc_rs::default_provider();
    // Browsers ask for AES-128 first, and it is the cheapest.
    provider.cipher_suites = vec![
        aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256,
        aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384,
        aws_lc_rs::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    Arc::new(provider)
});

fn alpn() -> Vec<Vec<u8>> {
    vec![b"h2".to_vec(), b"http/1.1".to_vec()]
}

fn pin_of(certificate: &CertificateDer<'_>) -> Result<Digest, rustls::Error> {
    let key = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
    Ok(Digest::of("tollgate/pin/1", key.as_ref()))
}

/// Wraps a scalar as RFC 5915's `ECPrivateKey`.
fn p256_key(mut scalar: [u8; 32]) -> PrivateKeyDer<'static> {
    const VERSION_AND_SCALAR: [u8; 7] = [0x30, 0x31, 0x02, 0x01, 0x01, 0x04, 0x20];
    const CURVE: [u8; 12] = [0xa0, 0x0a, 0x06, 0x08, 0x2a, 0x86, 0x48, 0xce, 0x3d, 3, 1, 7];
    // The group's order is just under 2^256, so anything under 2^255 is a scalar.
    scalar[0] &= 0x7f;
    PrivateKeyDer::Sec1([&VERSION_AND_SCALAR[..], &scalar, &CURVE].concat().into())
}

/// Wraps a seed as RFC 8410's `OneAsymmetricKey`.
fn ed25519_key(seed: [u8; 32]) -> PrivateKeyDer<'static> {
    const HEADER: [u8; 16] =
        [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
    PrivateKeyDer::Pkcs8([&HEADER[..], &seed].concat().into())
}

fn host_name([length, ending, letters @ ..]: [u8; 32]) -> String {
    const ENDINGS: [&str; 8] = ["", ".local", ".lan", ".home", ".com", ".net", ".org", ".io"];
    let letter = |(at, byte): (usize, &u8)| {
        let choice: &[u8] = if at % 2 == 0 { b"bcdfghklmnprstvw" } else { b"aeiou" };
        char::from(choice[usize::from(*byte) % choice.len()])
    };
    let name: String =
        letters.iter().take(4 + usize::from(length % 7)).enumerate().map(letter).collect();
    name + ENDINGS[usize::from(ending) % ENDINGS.len()]
}

/// Twenty bytes, as OpenSSL makes them, with no leading zero or sign bit for DER to adjust.
fn serial_number(bridge_secret: BridgeSecret) -> [u8; 20] {
    let digest = Digest::of("tollgate/tls-serial/1", &bridge_secret).0;
    std::array::from_fn(|at| if at == 0 { 1 + digest[0] % 0x7f } else { digest[at] })
}

/// The only certificate that a client accepts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pinned {
    pub pin: Digest,
    pub bridge_secret: Option<BridgeSecret>,
}

impl CertificateCheck for Pinned {
    fn accepts(&self, certificate: &CertificateDer<'_>) -> bool {
        let has = |serial: [u8; 20]| certificate.windows(serial.len()).any(|bytes| bytes == serial);
        pin_of(certificate).is_ok_and(|pin| pin == self.pin)
            && self.bridge_secret.map(serial_number).is_none_or(has)
    }
}

impl Pinned {
    pub fn client_config(self) -> ClientConfig {
        tollgate_tls::client_config(PROVIDER.clone(), self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn meet(identity: &TlsIdentity, pin: Digest) -> Result<(Binding, Binding), TunnelError> {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (client, server) = tokio::join!(connect(near, pin), identity.acceptor().accept(far));
        Ok((client?.1, binding(server.unwrap().get_ref().1).unwrap()))
    }

    #[tokio::test]
    async fn both_ends_share_a_binding_that_no_other_connection_has() {
        let identity = TlsIdentity::of(&SecretKey::generate());
        let (client, server) = meet(&identity, identity.pin).await.unwrap();
        assert_eq!(client, server);
        assert_ne!(client, meet(&identity, identity.pin).await.unwrap().0);
    }

    #[tokio::test]
    async fn a_server_with_another_key_is_refused() {
        let [real, impostor] = [(); 2].map(|()| TlsIdentity::of(&SecretKey::generate()));
        assert!(matches!(meet(&impostor, real.pin).await, Err(TunnelError::Handshake(_))));
    }

    #[test]
    fn a_relay_that_keeps_its_key_keeps_its_contact() {
        let key = SecretKey::generate();
        let before = TlsIdentity::of(&key);
        let after = TlsIdentity::of(&key);
        assert_eq!((before.pin, before.bridge_secret), (after.pin, after.bridge_secret));
    }
}
