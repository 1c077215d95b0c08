//! A throwaway client and relay, to measure the session on emulated links. It trusts its peers.
#![allow(unsafe_code, clippy::unwrap_used)]

mod brake;
mod client;
mod net;
mod pay;
mod relay;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use noq_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, SignatureScheme};

#[derive(Debug)]
struct Pinned(CertificateDer<'static>, Arc<CryptoProvider>);

impl ServerCertVerifier for Pinned {
    fn verify_server_cert(
        &self,
        cert: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if *cert == self.0 { Ok(ServerCertVerified::assertion()) } else { Err(Error::DecryptError) }
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(Error::DecryptError)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        cert: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        rustls::crypto::verify_tls13_signature(
            message,
            cert,
            signed,
            &self.1.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.1.signature_verification_algorithms.supported_schemes()
    }
}

fn main() {
    let words: Vec<String> = std::env::args().collect();
    let all = |name: &str| {
        words
            .windows(2)
            .filter(|pair| pair[0] == name)
            .map(|pair| pair[1].clone())
            .collect::<Vec<_>>()
    };
    let addresses = |name: &str| {
        all(name).iter().map(|word| word.parse().unwrap()).collect::<Vec<SocketAddr>>()
    };
    let cert = CertificateDer::from_pem_file(&all("--cert")[0]).unwrap();
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    let provider = Arc::new(provider);
    let client_tls = rustls::ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Pinned(cert.clone(), provider.clone())))
        .with_no_client_auth();
    let (client_tls, secret) = (Arc::new(client_tls), &all("--secret")[0]);
    if words[1] == "relay" {
        let listen = addresses("--listen")[0];
        let mut tls = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![cert], PrivateKeyDer::from_pem_file(&all("--key")[0]).unwrap())
            .unwrap();
        tls.send_tls13_tickets = 0;
        let quic = tollgate_multipath::server_config(Arc::new(
            QuicServerConfig::try_from(tls.clone()).unwrap(),
        ));
        relay::run(
            net::Net::new(listen, secret, client_tls, None),
            listen,
            all("--mbps")[0].parse().unwrap(),
            Arc::new(tls),
            quic,
        );
    } else {
        let source: Option<IpAddr> = all("--source").first().map(|word| word.parse().unwrap());
        let quic = tollgate_multipath::client_config(Arc::new(
            QuicClientConfig::try_from(client_tls.clone()).unwrap(),
        ));
        let net = net::Net::new(
            SocketAddr::new(source.unwrap_or([0, 0, 0, 0].into()), 0),
            secret,
            client_tls,
            source,
        );
        client::run(
            net,
            addresses("--socks")[0],
            addresses("--api")[0],
            addresses("--first-hop"),
            addresses("--exit"),
            quic,
        );
    }
}
