//! The client's side of the handshake, as Chromium 156 does it and with Chromium's own TLS library.
//!
//! A censor can tell rustls from a browser by the first packet alone. This offers what Chromium
//! offers to a server that it knows only by address: the same suites, groups, key shares and
//! extensions, shuffled and greased the same way. `tests/browser_hello.rs` holds it against the
//! real thing, and so says when a new Chromium has moved on.

use std::io;
use std::sync::LazyLock;

use rama_boring::error::ErrorStack;
use rama_boring::ssl::{
    CertificateCompressionAlgorithm, CertificateCompressor, Ssl, SslAlert, SslContext, SslMethod,
    SslSignatureAlgorithm, SslVerifyError, SslVerifyMode, SslVersion,
};
use rama_boring_tokio::SslStreamBuilder;
use tollgate_session::wire::Binding;
use tollgate_tls::CertificateCheck;

use super::{EXPORTER_LABEL, Pinned};
use crate::error::TunnelError;
use crate::io::Transport;

pub(super) async fn handshake_with<T: Transport>(
    transport: T,
    pinned: Pinned,
) -> Result<(impl Transport, Binding), TunnelError> {
    let failed = |error: &dyn std::fmt::Display| TunnelError::Handshake(error.to_string());
    let ssl = connection(pinned).map_err(|error| failed(&error))?;
    let stream =
        SslStreamBuilder::new(ssl, transport).connect().await.map_err(|error| failed(&error))?;
    let ssl = stream.ssl();
    let mut binding = [0; 32];
    // TLS 1.2 is offered only for show: its exported secrets need not be unique to a connection.
    if ssl.version() != Some(SslVersion::TLS1_3) {
        return Err(failed(&"the server chose an old version of TLS"));
    }
    ssl.export_keying_material(&mut binding, EXPORTER_LABEL, None)
        .map_err(|error| failed(&error))?;
    Ok((stream, Binding(binding)))
}

fn connection(pinned: Pinned) -> Result<Ssl, ErrorStack> {
    static CONTEXT: LazyLock<SslContext> =
        LazyLock::new(|| context().expect("BoringSSL has everything that Chromium offers"));
    let mut ssl = Ssl::new(&CONTEXT)?;
    ssl.set_enable_ech_grease(true);
    ssl.set_alps_use_new_codepoint(true);
    ssl.add_application_settings(b"h2")?;
    ssl.set_custom_verify_callback(SslVerifyMode::PEER, move |ssl| {
        let certificate = ssl.peer_certificate().and_then(|leaf| leaf.to_der().ok());
        let accepted = certificate.is_some_and(|der| pinned.accepts(&der.into()));
        accepted.then_some(()).ok_or(SslVerifyError::Invalid(SslAlert::CERTIFICATE_UNKNOWN))
    });
    Ok(ssl)
}

fn context() -> Result<SslContext, ErrorStack> {
    use SslSignatureAlgorithm as Scheme;
    let mut context = SslContext::builder(SslMethod::tls())?;
    context.set_min_proto_version(Some(SslVersion::TLS1_2))?;
    context.set_cipher_list(
        "ECDHE-ECDSA-AES128-GCM-SHA256:ECDHE-RSA-AES128-GCM-SHA256:\
         ECDHE-ECDSA-AES256-GCM-SHA384:ECDHE-RSA-AES256-GCM-SHA384:\
         ECDHE-ECDSA-CHACHA20-POLY1305:ECDHE-RSA-CHACHA20-POLY1305:\
         ECDHE-RSA-AES128-SHA:ECDHE-RSA-AES256-SHA:\
         AES128-GCM-SHA256:AES256-GCM-SHA384:AES128-SHA:AES256-SHA",
    )?;
    context.set_curves_list("X25519MLKEM768:X25519:P-256:P-384")?;
    context.set_verify_algorithm_prefs(&[
        Scheme::ML_DSA_44,
        Scheme::ML_DSA_65,
        Scheme::ML_DSA_87,
        Scheme::ECDSA_SECP256R1_SHA256,
        Scheme::RSA_PSS_RSAE_SHA256,
        Scheme::RSA_PKCS1_SHA256,
        Scheme::ECDSA_SECP384R1_SHA384,
        Scheme::RSA_PSS_RSAE_SHA384,
        Scheme::RSA_PKCS1_SHA384,
        Scheme::RSA_PSS_RSAE_SHA512,
        Scheme::RSA_PKCS1_SHA512,
    ])?;
    context.set_alpn_protos(b"\x02h2\x08http/1.1")?;
    context.set_requested_trust_anchors(&trust_anchors())?;
    context.add_certificate_compression_algorithm(Brotli)?;
    context.enable_ocsp_stapling();
    context.enable_signed_cert_timestamps();
    context.set_grease_enabled(true);
    context.set_grease_sigalgs_enabled(true);
    context.set_permute_extensions(true);
    Ok(context.build())
}

/// The roots that Chromium names: each is an authority's object identifier and one more number.
fn trust_anchors() -> Vec<u8> {
    const AUTHORITIES: [(&[u8], &[u8]); 3] = [
        (b"\x82\xdf\x13\x02", &[1, 6, 13, 14, 15, 18, 19, 20]),
        (b"\x83\x9a\x64\x8c\x9b\x2d\x01", &[7, 8, 9, 10, 11, 12, 13, 18, 19]),
        (b"\xd6\x79\x09", &[1, 4, 5, 6, 7, 8, 10, 11, 12, 13, 15]),
    ];
    let ids = AUTHORITIES.iter().flat_map(|(arc, roots)| {
        roots.iter().map(|root| [&[arc.len() as u8 + 1], *arc, &[*root]].concat())
    });
    ids.flatten().collect()
}

/// Offered because Chromium offers it. No relay takes it up.
struct Brotli;

impl CertificateCompressor for Brotli {
    const ALGORITHM: CertificateCompressionAlgorithm = CertificateCompressionAlgorithm::BROTLI;
    const CAN_COMPRESS: bool = false;
    const CAN_DECOMPRESS: bool = true;

    fn decompress<W: io::Write>(&self, _: &[u8], _: &mut W) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
