//! TLS 1.3 to a validator, authenticated by the identity that the network file gives for it.
//!
//! A validator makes a new TLS key each time it starts, and its identity key signs that key. The
//! signature travels in the self-signed certificate, as a URI among its alternative names. So the
//! identity key signs only Tollgate's own statements, each under its domain, and never a handshake.

use std::sync::Arc;

use borsh::BorshSerialize;
use rcgen::PublicKeyData;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tollgate_protocol::{NetworkId, SecretKey, Statement, ValidatorId};
use tollgate_tls::CertificateCheck;

/// The first byte of a TLS handshake (RFC 8446, section 5.1). No HTTP request begins with it.
pub const HANDSHAKE: u8 = 22;
const URI_SCHEME: &str = "tollgate-validator:";
const ALPN: &[u8] = b"h2";

/// A TLS public key, as its DER `SubjectPublicKeyInfo`.
#[derive(BorshSerialize)]
struct TlsKey<'a>(&'a [u8]);

impl Statement for TlsKey<'_> {
    const DOMAIN: &'static str = "tollgate/validator-tls/1";
}

/// Answers handshakes as the validator with this identity key.
pub fn acceptor(network: NetworkId, identity: &SecretKey) -> TlsAcceptor {
    const OURS: &str = "the key and the certificate are made here";
    // An ECDSA signature's length depends on a nonce that no simulation can seed.
    let is_simulated = tollgate_runtime::host::is_simulated();
    let algorithm =
        if is_simulated { &rcgen::PKCS_ED25519 } else { &rcgen::PKCS_ECDSA_P256_SHA256 };
    let key = rcgen::KeyPair::generate_for(algorithm).expect(OURS);
    let signature = identity.sign(network, &TlsKey(&key.subject_public_key_info()));
    let mut params = rcgen::CertificateParams::default();
    // The default is a hash of the key, whose encoding is a byte shorter for 1 key in 256.
    params.serial_number = Some(1.into());
    let uri = format!("{URI_SCHEME}{signature}").try_into().expect(OURS);
    params.subject_alt_names.push(rcgen::SanType::URI(uri));
    let certificate = params.self_signed(&key).expect(OURS).der().clone();
    let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect(OURS)
        .with_no_client_auth()
        .with_single_cert(vec![certificate], key.into())
        .expect(OURS);
    config.alpn_protocols = vec![ALPN.to_vec()];
    // Without resumption there is no early data to replay, and nothing that links two connections.
    config.send_tls13_tickets = 0;
    Arc::new(config).into()
}

/// Makes handshakes that only this validator can complete.
pub fn connector(network: NetworkId, validator: ValidatorId) -> TlsConnector {
    let provider = Arc::new(aws_lc_rs::default_provider());
    let mut config =
        tollgate_tls::client_config(provider, SignedByValidator { network, validator });
    config.alpn_protocols = vec![ALPN.to_vec()];
    Arc::new(config).into()
}

/// The name to connect to. The identity is what is checked, so none is sent.
pub fn server_name() -> ServerName<'static> {
    std::net::Ipv4Addr::UNSPECIFIED.into()
}

#[derive(Debug)]
struct SignedByValidator {
    network: NetworkId,
    validator: ValidatorId,
}

impl CertificateCheck for SignedByValidator {
    fn accepts(&self, certificate: &CertificateDer<'_>) -> bool {
        let Ok(certificate) = webpki::EndEntityCert::try_from(certificate) else { return false };
        let signature = certificate
            .valid_uri_names()
            .find_map(|uri| uri.strip_prefix(URI_SCHEME)?.parse().ok());
        let Some(signature) = signature else { return false };
        let key = certificate.subject_public_key_info();
        self.validator.key().verify(self.network, &TlsKey(key.as_ref()), &signature).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn connects(acceptor: TlsAcceptor, connector: TlsConnector) -> bool {
        let (near, far) = tokio::io::duplex(1 << 16);
        tokio::join!(connector.connect(server_name(), near), acceptor.accept(far)).0.is_ok()
    }

    #[tokio::test]
    async fn only_the_named_validator_of_this_network_completes_the_handshake() {
        let [ours, theirs] = [1, 2].map(|byte| NetworkId([byte; 32]));
        let [validator, impostor] = [(); 2].map(|()| SecretKey::generate());
        let client = || connector(ours, validator.id());
        assert!(connects(acceptor(ours, &validator), client()).await);
        assert!(!connects(acceptor(ours, &impostor), client()).await);
        assert!(!connects(acceptor(theirs, &validator), client()).await);
    }
}
