//! What an observer sees of a server's half of a handshake, and how to measure that on a real site.

use std::io::{self, Write as _};
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore};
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
    #[error("no browser would take its certificate, or something else is answering in its place")]
    Impostor,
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
    /// the site compresses and staples its certificate. The second completes a plain handshake,
    /// whose certificate must be good for the site's `name` under these roots, unless there are none.
    pub async fn measure<T: Transport, Connecting: Future<Output = io::Result<T>>>(
        connect: impl Fn() -> Connecting,
        disguise: Disguise,
        name: &str,
        roots: Option<Arc<RootCertStore>>,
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
        let (preface, proven_group) = finish_plain_handshake(&mut site, name, roots, suite).await?;
        // Nothing proves who answered the first connection, so its word is not taken for a weaker exchange.
        if proven_group == X25519_MLKEM768 && group != proven_group {
            return Err(UnfitSite::Impostor);
        }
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
/// record that holds HTTP/2's preface, and the key exchange that the site chose.
async fn finish_plain_handshake(
    site: &mut impl Transport,
    name: &str,
    roots: Option<Arc<RootCertStore>>,
    suite: u16,
) -> Result<(Vec<u8>, u16), UnfitSite> {
    /// HTTP/2's connection preface (RFC 9113, section 3.4). A `SETTINGS` frame after it would be
    /// acknowledged in a record of 26 bytes, where a browser gets that together with its first response.
    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    // A ticket's length depends on the suite's hash.
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites.sort_by_key(|known| u16::from(known.suite()) != suite);
    provider.kx_groups.sort_by_key(|known| u16::from(known.name()) != X25519_MLKEM768);
    let mut config = match roots {
        None => tollgate_tls::client_config(provider.into(), AnySite),
        Some(roots) => ClientConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has TLS 1.3's suites")
            .with_root_certificates(roots)
            .with_no_client_auth(),
    };
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    let name = ServerName::try_from(name.to_owned()).or(Err(UnfitSite::Handshake))?;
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
            tls.process_new_packets().map_err(|error| match error {
                rustls::Error::InvalidCertificate(_) => UnfitSite::Impostor,
                _ => UnfitSite::Handshake,
            })?;
        }
    }
    if tls.alpn_protocol() != Some(b"h2") {
        return Err(UnfitSite::NoHttp2);
    }
    let mut preface = Vec::new();
    tls.writer().write_all(PREFACE)?;
    tls.write_tls(&mut preface)?;
    let group = tls.negotiated_key_exchange_group().ok_or(UnfitSite::Handshake)?;
    Ok((preface, group.name().into()))
}

/// For test networks, whose sites sign their own certificates.
#[derive(Debug)]
struct AnySite;

impl CertificateCheck for AnySite {
    fn accepts(&self, _: &CertificateDer<'_>) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use rustls::ServerConfig;
    use rustls::crypto::SupportedKxGroup;
    use rustls::crypto::aws_lc_rs::kx_group::{X25519, X25519MLKEM768};
    use tokio::io::{AsyncReadExt, duplex};
    use tokio_rustls::TlsAcceptor;

    use super::*;

    const NAME: &str = "www.example.org";

    /// A server with a certificate of its own making, and roots that trust it.
    fn site(names: &[&str], group: &'static dyn SupportedKxGroup) -> (TlsAcceptor, RootCertStore) {
        let key = rcgen::KeyPair::generate().unwrap();
        let names: Vec<_> = names.iter().map(ToString::to_string).collect();
        let certificate = rcgen::CertificateParams::new(names).unwrap().self_signed(&key).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(certificate.der().clone()).unwrap();
        let mut provider = aws_lc_rs::default_provider();
        provider.kx_groups = vec![group];
        let mut config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![certificate.der().clone()], key.into())
            .unwrap();
        config.alpn_protocols = vec![b"h2".to_vec()];
        (Arc::new(config).into(), roots)
    }

    /// Measures with these two answering the first connection and the second.
    async fn measure(
        servers: [&TlsAcceptor; 2],
        roots: &RootCertStore,
    ) -> Result<Shape, UnfitSite> {
        let count = Cell::new(0);
        let connect = async || {
            let (near, far) = duplex(1 << 16);
            let handshake = servers[count.replace(1)].accept(far);
            tokio::spawn(async { handshake.await?.read_to_end(&mut Vec::new()).await });
            Ok(near)
        };
        let disguise = Disguise { site: NAME.parse().ok(), ..Disguise::default() };
        Shape::measure(connect, disguise, NAME, Some(roots.clone().into())).await
    }

    #[tokio::test(start_paused = true)]
    async fn an_impostor_can_neither_be_the_site_nor_weaken_its_key_exchange() {
        let (real, roots) = site(&[NAME], X25519MLKEM768);
        let (impostor, _) = site(&[NAME], X25519);
        let (other, others_roots) = site(&["other.example"], X25519);
        assert_eq!(measure([&real; 2], &roots).await.unwrap().group, X25519_MLKEM768);
        for (servers, roots) in
            [([&impostor; 2], &roots), ([&other; 2], &others_roots), ([&impostor, &real], &roots)]
        {
            assert!(matches!(measure(servers, roots).await, Err(UnfitSite::Impostor)));
        }
    }

    /// See `journal/bug-k19-padding-and-cover-site.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the impostor chose the sizes")]
    async fn an_impostor_that_answers_only_the_first_connection_cannot_choose_the_flights_sizes() {
        let (real, roots) = site(&[NAME], X25519MLKEM768);
        let (impostor, _) = site(&[NAME; 200], X25519MLKEM768);
        let Ok(Shape { flight, .. }) = measure([&impostor, &real], &roots).await else { return };
        assert!(flight.iter().sum::<u16>() < 2000, "the impostor chose the sizes: {flight:?}");
    }
}
