//! What an observer sees of a server's half of a handshake, and how to measure that on a real site.

use std::io::{self, Write as _};
use std::sync::Arc;
use std::time::Duration;

use rustls::ClientConnection;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncWriteExt, copy, sink};
use tokio::time::{Instant, timeout};
use tollgate_protocol::{BridgeSecret, Digest, Disguise};
use tollgate_tls::CertificateCheck;

use super::client::sample_hello;
use super::flight::{MOST_BYTES, SHORTEST_RECORD};
use super::hello::{ServerHello, X25519_MLKEM768};
use super::inner;
use super::records::{APPLICATION_DATA, CHANGE_CIPHER_SPEC, HEADER_BYTES, read_record};
use crate::io::Transport;

/// One handshake of a server, as seen on the wire.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shape {
    /// The cipher suite that it chose.
    pub suite: u16,
    /// The key exchange that it chose.
    pub group: u16,
    /// Whether `supported_versions` comes before `key_share` in its hello.
    pub has_version_first: bool,
    /// The lengths of the encrypted records of its first flight.
    pub flight: Vec<u16>,
    /// The lengths of the records that follow the client's `Finished` and HTTP/2 preface: session
    /// tickets and settings.
    pub afterwards: Vec<u16>,
    /// How long it took to connect to it and get its hello.
    pub delay: Duration,
}

/// Why a site cannot serve as cover.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum UnfitSite {
    #[error(transparent)]
    Connection(#[from] io::Error),
    #[error("it does not answer a browser with TLS 1.3 and X25519 or X25519MLKEM768")]
    Handshake,
    #[error("it does not speak HTTP/2, so a long connection to it would stand out")]
    NoHttp2,
}

impl Shape {
    /// A pause this long is taken for the end of a flight. It is longer than most round trips, since
    /// a long flight waits for an acknowledgement halfway.
    const QUIET: Duration = Duration::from_millis(500);

    /// For a server with no site to copy: OpenSSL's four records, with a small ECDSA certificate whose
    /// size differs from server to server.
    pub fn made_up(secret: BridgeSecret) -> Self {
        let [certificate] = Digest::of("tollgate/shape/1", &secret).prefix();
        let signature = 95 + tollgate_runtime::random_range(0..3);
        Self {
            suite: 0x1301,
            group: X25519_MLKEM768,
            has_version_first: true,
            flight: vec![32, 400 + u16::from(certificate), signature, 53],
            afterwards: Vec::new(),
            delay: Duration::ZERO,
        }
    }

    /// Measures a site on two connections. The first sends the disguise's own hello, which decides how
    /// the site compresses and staples its certificate. The second completes a plain handshake.
    pub async fn measure<T: Transport, Connecting: Future<Output = io::Result<T>>>(
        connect: impl Fn() -> Connecting,
        disguise: Disguise,
    ) -> Result<Self, UnfitSite> {
        let began = Instant::now();
        let mut site = connect().await?;
        site.write_all(&sample_hello(disguise)?).await?;
        let hello = read_record(&mut site).await?;
        let delay = began.elapsed();
        let ServerHello { suite, share: (group, _), has_version_first, .. } =
            ServerHello::decode(&hello).ok_or(UnfitSite::Handshake)?;
        inner::server_provider(suite, group).ok_or(UnfitSite::Handshake)?;
        if read_record(&mut site).await? != CHANGE_CIPHER_SPEC {
            return Err(UnfitSite::Handshake);
        }
        let flight = Self::read_sizes(&mut site).await?;
        if flight.is_empty() {
            return Err(UnfitSite::Handshake);
        }
        let mut site = connect().await?;
        let preface = finish_plain_handshake(&mut site, disguise, suite).await?;
        let mut afterwards = Self::read_sizes(&mut site).await?;
        // A browser sends its preface a moment later, so the site answers it in a record of its own.
        site.write_all(&preface).await?;
        afterwards.extend(Self::read_sizes(&mut site).await?);
        Ok(Self { suite, group, has_version_first, flight, afterwards, delay })
    }

    /// How long a site waits for the `Finished` that should follow its flight, up to `longest`.
    pub async fn measure_handshake_timeout(
        mut site: impl Transport,
        disguise: Disguise,
        longest: Duration,
    ) -> io::Result<Duration> {
        let began = Instant::now();
        site.write_all(&sample_hello(disguise)?).await?;
        // A reset ends the wait as well as a close does.
        let _ = timeout(longest, copy(&mut site, &mut sink())).await;
        Ok(began.elapsed())
    }

    async fn read_sizes(site: &mut impl Transport) -> Result<Vec<u16>, UnfitSite> {
        let mut sizes = Vec::new();
        let mut total = 0;
        while let Ok(record) = timeout(Self::QUIET, read_record(site)).await {
            let record = record?;
            let size = record.len() - HEADER_BYTES;
            total += size;
            if !record.starts_with(&APPLICATION_DATA)
                || size < SHORTEST_RECORD
                || total > MOST_BYTES
            {
                return Err(UnfitSite::Handshake);
            }
            sizes.push(size as u16);
        }
        Ok(sizes)
    }
}

/// Sends our `Finished`, after reading whatever the site sent without waiting for it. It returns the
/// record that holds HTTP/2's preface.
async fn finish_plain_handshake(
    site: &mut impl Transport,
    disguise: Disguise,
    suite: u16,
) -> Result<Vec<u8>, UnfitSite> {
    /// HTTP/2's connection preface (RFC 9113, section 3.4). A `SETTINGS` frame after it would be
    /// acknowledged in a record of 26 bytes, where a browser gets that together with its first response.
    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    // A ticket's length depends on the suite's hash.
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites.sort_by_key(|known| u16::from(known.suite()) != suite);
    let mut config = tollgate_tls::client_config(provider.into(), AnySite);
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    let name = disguise.site.and_then(|site| ServerName::try_from(site.as_str().to_owned()).ok());
    let name = name.unwrap_or(std::net::Ipv4Addr::UNSPECIFIED.into());
    let mut tls = ClientConnection::new(Arc::new(config), name).or(Err(UnfitSite::Handshake))?;
    loop {
        let mut outgoing = Vec::new();
        while tls.wants_write() {
            tls.write_tls(&mut outgoing)?;
        }
        if !tls.is_handshaking() {
            Shape::read_sizes(site).await?;
            site.write_all(&outgoing).await?;
            break;
        }
        site.write_all(&outgoing).await?;
        let record = read_record(site).await?;
        let mut unread = &record[..];
        while !unread.is_empty() {
            tls.read_tls(&mut unread)?;
            tls.process_new_packets().or(Err(UnfitSite::Handshake))?;
        }
    }
    if tls.alpn_protocol() != Some(b"h2") {
        return Err(UnfitSite::NoHttp2);
    }
    let mut preface = Vec::new();
    tls.writer().write_all(PREFACE)?;
    tls.write_tls(&mut preface)?;
    Ok(preface)
}

/// Only sizes are taken from the site, so it does not matter who signed its certificate.
#[derive(Debug)]
struct AnySite;

impl CertificateCheck for AnySite {
    fn accepts(&self, _: &CertificateDer<'_>) -> bool {
        true
    }
}
