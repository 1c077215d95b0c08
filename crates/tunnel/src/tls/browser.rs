//! The client's handshake as Chromium makes it, by using Chromium's TLS library and its settings.
//!
//! rustls's hello is a tenth the size of a browser's and has no GREASE, so a censor can tell it at a
//! glance. BoringSSL takes CMake and libclang to build, which is why this is a feature.
//! `tests/browser_hello.rs` holds the result against a real Chromium.

use std::io::{self, Write};
use std::pin::Pin;
use std::sync::LazyLock;

use btls::error::ErrorStack;
use btls::ssl::{
    CertificateCompressionAlgorithm, CertificateCompressor, Ssl, SslAlert, SslContext, SslMethod,
    SslVerifyError, SslVerifyMode, SslVersion,
};
use tokio_btls::SslStream;

use super::{EXPORTER_LABEL, Pinned};
use crate::wire::Binding;
use crate::{Transport, TunnelError};

const CIPHERS: &str = "ECDHE-ECDSA-AES128-GCM-SHA256:ECDHE-RSA-AES128-GCM-SHA256:\
    ECDHE-ECDSA-AES256-GCM-SHA384:ECDHE-RSA-AES256-GCM-SHA384:\
    ECDHE-ECDSA-CHACHA20-POLY1305:ECDHE-RSA-CHACHA20-POLY1305:\
    ECDHE-RSA-AES128-SHA:ECDHE-RSA-AES256-SHA:\
    AES128-GCM-SHA256:AES256-GCM-SHA384:AES128-SHA:AES256-SHA";
const GROUPS: &str = "X25519MLKEM768:X25519:P-256:P-384";
const SIGNATURES: &str = "ecdsa_secp256r1_sha256:rsa_pss_rsae_sha256:rsa_pkcs1_sha256:\
    ecdsa_secp384r1_sha384:rsa_pss_rsae_sha384:rsa_pkcs1_sha384:rsa_pss_rsae_sha512:rsa_pkcs1_sha512";

static CONTEXT: LazyLock<Result<SslContext, ErrorStack>> = LazyLock::new(|| {
    let mut context = SslContext::builder(SslMethod::tls())?;
    context.set_min_proto_version(Some(SslVersion::TLS1_2))?;
    context.set_cipher_list(CIPHERS)?;
    context.set_curves_list(GROUPS)?;
    context.set_sigalgs_list(SIGNATURES)?;
    context.set_alpn_protos(b"\x02h2\x08http/1.1")?;
    context.add_certificate_compression_algorithm(Brotli)?;
    context.set_grease_enabled(true);
    context.set_permute_extensions(true);
    context.enable_ocsp_stapling();
    context.enable_signed_cert_timestamps();
    Ok(context.build())
});

pub(super) async fn shake<T: Transport>(
    transport: T,
    pinned: Pinned,
) -> Result<(impl Transport, Binding), TunnelError> {
    let failed = |error: &dyn std::error::Error| TunnelError::Handshake(error.to_string());
    let context = CONTEXT.as_ref().map_err(|error| failed(error))?;
    let stream = prepare(context, pinned).and_then(|ssl| SslStream::new(ssl, transport));
    let mut stream = stream.map_err(|error| failed(&error))?;
    Pin::new(&mut stream).connect().await.map_err(|error| failed(&error))?;
    let mut binding = [0; 32];
    let exported = stream.ssl().export_keying_material(&mut binding, EXPORTER_LABEL, None);
    exported.map_err(|error| failed(&error))?;
    Ok((stream, Binding(binding)))
}

fn prepare(context: &SslContext, pinned: Pinned) -> Result<Ssl, ErrorStack> {
    let mut ssl = Ssl::new(context)?;
    ssl.set_enable_ech_grease(true);
    ssl.set_alps_use_new_codepoint(true);
    ssl.add_application_settings(b"h2")?;
    ssl.set_custom_verify_callback(SslVerifyMode::PEER, move |ssl| {
        // TLS 1.2 is offered only because a browser offers it.
        let certificate =
            ssl.peer_certificate().filter(|_| ssl.version2() == Some(SslVersion::TLS1_3));
        match certificate.and_then(|certificate| certificate.to_der().ok()) {
            Some(certificate) if pinned.accepts(&certificate.as_slice().into()) => Ok(()),
            _ => Err(SslVerifyError::Invalid(SslAlert::CERTIFICATE_UNKNOWN)),
        }
    });
    Ok(ssl)
}

/// Offered because a browser offers it. No relay compresses its certificate.
struct Brotli;

impl CertificateCompressor for Brotli {
    const ALGORITHM: CertificateCompressionAlgorithm = CertificateCompressionAlgorithm::BROTLI;
    const CAN_COMPRESS: bool = false;
    const CAN_DECOMPRESS: bool = true;

    fn decompress<W: Write>(&self, _: &[u8], _: &mut W) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
