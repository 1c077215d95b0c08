//! What an observer sees of a server's half of a handshake, and how to measure that on a real site.

use std::io::{self, Read as _, Write as _};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustls::crypto::aws_lc_rs;
use rustls::pki_types::{CertificateDer, ServerName, SignatureVerificationAlgorithm};
use rustls::{ClientConfig, ClientConnection, RootCertStore, SignatureScheme};
use tokio::io::{AsyncWriteExt, copy, sink};
use tokio::time::{Instant, timeout};
use tollgate_protocol::{BridgeSecret, BrowserId, Digest, Disguise};
use tollgate_tls::CertificateCheck;

use super::browser::{CHROMIUM_SIGNATURES, FIREFOX_SIGNATURES};
use super::flight::{MOST_BYTES, SHORTEST_RECORD};
use super::hello::{ServerHello, X25519_MLKEM768};
use super::inner;
use super::records::{APPLICATION_DATA, CHANGE_CIPHER_SPEC, HEADER_BYTES, read_record};
use super::sample::{SampleHello, SiteKey};
use crate::io::Transport;

/// HTTP/2's connection preface (RFC 9113, section 3.4). A `SETTINGS` frame after it would be
/// acknowledged in a record of 26 bytes, where a browser gets that together with its first response.
const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
/// An empty `SETTINGS` frame, and the acknowledgement that a server must send (RFC 9113, section 6.5.3).
const SETTINGS: [u8; 9] = [0, 0, 0, 4, 0, 0, 0, 0, 0];
const SETTINGS_ACK: [u8; 9] = [0, 0, 0, 4, 1, 0, 0, 0, 0];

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
    /// What it signed with. An observer does not see this.
    pub key: SiteKey,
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
    const ACK_TIMEOUT: Duration = Duration::from_secs(5);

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
            key: SiteKey::default(),
        }
    }

    /// Measures a site on two connections. The first sends the disguise's own hello, which decides how
    /// the site compresses and staples its certificate. The second completes a plain handshake,
    /// whose certificate must be good for the site's `name` under these roots, unless there are none.
    /// A record counts only if it opens under a key that this certificate has signed for, and none can be
    /// left out, since the second connection is read up to an answer that comes after them all.
    pub async fn measure<T: Transport, Connecting: Future<Output = io::Result<T>>>(
        connect: impl Fn() -> Connecting,
        disguise: Disguise,
        name: &str,
        roots: Option<Arc<RootCertStore>>,
    ) -> Result<Self, UnfitSite> {
        let sample = SampleHello::new(disguise)?;
        let began = Instant::now();
        let mut site = connect().await?;
        site.write_all(&sample.record).await?;
        let hello = read_record(&mut site).await?;
        let delay = began.elapsed();
        let ServerHello { suite, share: (group, _), has_version_first, .. } =
            ServerHello::decode(&hello).ok_or(UnfitSite::Handshake)?;
        inner::server_provider(suite, group).ok_or(UnfitSite::Handshake)?;
        if read_record(&mut site).await? != CHANGE_CIPHER_SPEC {
            return Err(UnfitSite::Handshake);
        }
        let mut flight = read_flight(&mut site).await?;
        if flight.is_empty() {
            return Err(UnfitSite::Handshake);
        }
        let mut site = connect().await?;
        let (mut tls, early) =
            finish_plain_handshake(&mut site, name, roots, suite, disguise.browser).await?;
        let certificate = tls.peer_certificates().and_then(<[_]>::first);
        let key = certificate.and_then(SiteKey::of).ok_or(UnfitSite::Handshake)?;
        let seen = sample.verify_answer(&hello, &flight, &key).ok_or(UnfitSite::Impostor)?;
        // The first connection is never finished, so nothing there shows that its last records have come.
        flight.extend(early.into_iter().skip(seen));

        let mut afterwards = read_genuine_flight(&mut site, &mut tls).await?;
        // A browser sends its preface a moment later, so the site answers it in a record of its own.
        tls.writer().write_all(PREFACE)?;
        site.write_all(&take_outgoing(&mut tls)?).await?;
        afterwards.extend(read_genuine_flight(&mut site, &mut tls).await?);
        let [flight, mut afterwards]: [Vec<_>; 2] = [flight, afterwards].map(|records| {
            records.iter().map(|record| (record.len() - HEADER_BYTES) as u16).collect()
        });
        let late = timeout(Self::ACK_TIMEOUT, read_late_records(&mut site, &mut tls)).await;
        afterwards.extend(late.map_err(io::Error::from)??);
        Ok(Self { suite, group, has_version_first, flight, afterwards, delay, key })
    }

    /// How long a site waits for the `Finished` that should follow its flight, up to `longest`.
    pub async fn measure_handshake_timeout(
        mut site: impl Transport,
        disguise: Disguise,
        longest: Duration,
    ) -> io::Result<Duration> {
        let began = Instant::now();
        site.write_all(&SampleHello::new(disguise)?.record).await?;
        // A reset ends the wait as well as a close does.
        let _ = timeout(longest, copy(&mut site, &mut sink())).await;
        Ok(began.elapsed())
    }
}

/// The encrypted records that come before the next pause.
async fn read_flight(site: &mut impl Transport) -> Result<Vec<Vec<u8>>, UnfitSite> {
    let mut records = Vec::new();
    let mut total = 0;
    while let Ok(record) = timeout(Shape::QUIET, read_record(site)).await {
        let record = record?;
        let size = record.len() - HEADER_BYTES;
        total += size;
        if !record.starts_with(&APPLICATION_DATA) || size < SHORTEST_RECORD || total > MOST_BYTES {
            return Err(UnfitSite::Handshake);
        }
        records.push(record);
    }
    Ok(records)
}

/// The same, where each must belong to this connection.
async fn read_genuine_flight(
    site: &mut impl Transport,
    tls: &mut ClientConnection,
) -> Result<Vec<Vec<u8>>, UnfitSite> {
    let records = read_flight(site).await?;
    for record in &records {
        receive(tls, record)?;
    }
    Ok(records)
}

/// The lengths of the records that the site sent before it acknowledged our settings, and that are still to
/// come. Someone on the way may have held them back, but TLS takes no later record without them.
async fn read_late_records(
    site: &mut impl Transport,
    tls: &mut ClientConnection,
) -> Result<Vec<u16>, UnfitSite> {
    tls.writer().write_all(&SETTINGS)?;
    site.write_all(&take_outgoing(tls)?).await?;
    let mut sizes = Vec::new();
    let mut total = 0;
    let mut frames = Vec::new();
    // This ends with `WouldBlock`.
    let _ = tls.reader().read_to_end(&mut frames);
    loop {
        let record = read_record(site).await?;
        receive(tls, &record)?;
        let size = record.len() - HEADER_BYTES;
        total += size;
        if size < SHORTEST_RECORD || total > MOST_BYTES {
            return Err(UnfitSite::Handshake);
        }
        let before = frames.len();
        let _ = tls.reader().read_to_end(&mut frames);
        let Some(ack) = find_settings_ack(&frames) else {
            sizes.push(size as u16);
            continue;
        };
        // A site that is given our preface late may answer it in the same record.
        if ack > before {
            sizes.push((size - (frames.len() - ack)) as u16);
        }
        return Ok(sizes);
    }
}

/// Where it begins among these HTTP/2 frames.
fn find_settings_ack(frames: &[u8]) -> Option<usize> {
    let mut start = 0;
    loop {
        let header @ &[high, middle, low, ..] = frames.get(start..)?.first_chunk::<9>()?;
        if *header == SETTINGS_ACK {
            return Some(start);
        }
        start += header.len() + u32::from_be_bytes([0, high, middle, low]) as usize;
    }
}

fn receive(tls: &mut ClientConnection, mut record: &[u8]) -> Result<(), UnfitSite> {
    while !record.is_empty() {
        // Rustls takes nothing after the site's `close_notify`.
        if tls.read_tls(&mut record)? == 0 {
            return Err(UnfitSite::Impostor);
        }
        tls.process_new_packets().map_err(|error| match error {
            rustls::Error::InvalidCertificate(_) | rustls::Error::DecryptError => {
                UnfitSite::Impostor
            }
            _ => UnfitSite::Handshake,
        })?;
    }
    Ok(())
}

fn take_outgoing(tls: &mut ClientConnection) -> io::Result<Vec<u8>> {
    let mut outgoing = Vec::new();
    while tls.wants_write() {
        tls.write_tls(&mut outgoing)?;
    }
    Ok(outgoing)
}

/// Sends our `Finished`, after reading whatever the site sent without waiting for it. It returns those records too.
async fn finish_plain_handshake(
    site: &mut impl Transport,
    name: &str,
    roots: Option<Arc<RootCertStore>>,
    suite: u16,
    browser: BrowserId,
) -> Result<(ClientConnection, Vec<Vec<u8>>), UnfitSite> {
    // A ticket's length depends on the suite's hash.
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites.sort_by_key(|known| u16::from(known.suite()) != suite);
    provider.signature_verification_algorithms.mapping = signature_schemes(browser);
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
    while tls.is_handshaking() {
        site.write_all(&take_outgoing(&mut tls)?).await?;
        receive(&mut tls, &read_record(site).await?)?;
    }
    let early = read_genuine_flight(site, &mut tls).await?;
    site.write_all(&take_outgoing(&mut tls)?).await?;
    if tls.alpn_protocol() != Some(b"h2") {
        return Err(UnfitSite::NoHttp2);
    }
    Ok((tls, early))
}

type Scheme = (SignatureScheme, &'static [&'static dyn SignatureVerificationAlgorithm]);

/// Those that a browser offers, in its order. A site with several certificates chooses by them, and
/// must show both connections the same one.
fn signature_schemes(browser: BrowserId) -> &'static [Scheme] {
    static CHROMIUM: OnceLock<Vec<Scheme>> = OnceLock::new();
    static FIREFOX: OnceLock<Vec<Scheme>> = OnceLock::new();
    let (schemes, offered) = match browser {
        BrowserId::FIREFOX => (&FIREFOX, FIREFOX_SIGNATURES),
        _ => (&CHROMIUM, CHROMIUM_SIGNATURES),
    };
    schemes.get_or_init(|| {
        let known = aws_lc_rs::default_provider().signature_verification_algorithms.mapping;
        let find = |number: &u16| known.iter().find(|(scheme, _)| u16::from(*scheme) == *number);
        offered.iter().filter_map(find).copied().collect()
    })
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

    use parking_lot::Mutex;
    use rustls::ServerConfig;
    use rustls::crypto::SupportedKxGroup;
    use rustls::crypto::aws_lc_rs::kx_group::{X25519, X25519MLKEM768};
    use rustls::server::{ClientHello, ResolvesServerCert};
    use rustls::sign::CertifiedKey;
    use tokio::io::{AsyncReadExt, DuplexStream, duplex, split};
    use tokio_rustls::TlsAcceptor;

    use super::super::records::counted;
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
        config.send_half_rtt_data = true;
        (Arc::new(config).into(), roots)
    }

    /// When a site sends its own HTTP/2 settings.
    #[derive(Clone, Copy, PartialEq, Eq)]
    enum Settings {
        Never,
        WithItsHandshake,
        WithItsAck,
    }

    async fn serve(site: TlsAcceptor, link: DuplexStream, settings: Settings) -> io::Result<usize> {
        let at = |moment| if settings == moment { &SETTINGS[..] } else { &[] };
        let early = |tls: &mut rustls::ServerConnection| {
            tls.writer().write_all(at(Settings::WithItsHandshake)).unwrap();
        };
        let mut stream = site.accept_with(link, early).await?;
        stream.read_exact(&mut [0; PREFACE.len() + SETTINGS.len()]).await?;
        stream.write_all(&[at(Settings::WithItsAck), &SETTINGS_ACK].concat()).await?;
        stream.read_to_end(&mut Vec::new()).await
    }

    /// Measures with these two answering the first connection and the second.
    async fn measure(
        servers: [&TlsAcceptor; 2],
        roots: &RootCertStore,
    ) -> Result<Shape, UnfitSite> {
        let count = Cell::new(0);
        let connect = async || {
            let (near, far) = duplex(1 << 16);
            tokio::spawn(serve(servers[count.replace(1)].clone(), far, Settings::Never));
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

    #[tokio::test(start_paused = true)]
    async fn an_impostor_that_answers_only_the_first_connection_cannot_choose_the_flights_sizes() {
        let (real, roots) = site(&[NAME], X25519MLKEM768);
        let (impostor, _) = site(&[NAME; 200], X25519MLKEM768);
        let Ok(Shape { flight, .. }) = measure([&impostor, &real], &roots).await else { return };
        assert!(flight.iter().sum::<u16>() < 2000, "the impostor chose the sizes: {flight:?}");
    }

    /// Like nginx, it shows the certificate that suits the earliest of the client's signature schemes.
    #[derive(Debug)]
    struct Certificates(Vec<Arc<CertifiedKey>>);

    impl ResolvesServerCert for Certificates {
        fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
            let suited = |scheme| self.0.iter().find(|it| it.key.choose_scheme(scheme).is_some());
            hello.signature_schemes().chunks(1).find_map(suited).cloned()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_site_with_two_certificates_is_no_impostor() {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let mut roots = RootCertStore::empty();
        let certify = |algorithm| {
            let key = rcgen::KeyPair::generate_for(algorithm).unwrap();
            let mut params = rcgen::CertificateParams::new([NAME.into()]).unwrap();
            params.distinguished_name.push(rcgen::DnType::CommonName, format!("{algorithm:?}"));
            let certificate = params.self_signed(&key).unwrap().der().clone();
            roots.add(certificate.clone()).unwrap();
            Arc::new(CertifiedKey::from_der(vec![certificate], key.into(), &provider).unwrap())
        };
        let keys = [&rcgen::PKCS_ECDSA_P256_SHA256, &rcgen::PKCS_ECDSA_P384_SHA384].map(certify);
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(Certificates(keys.into())));
        config.alpn_protocols = vec![b"h2".to_vec()];
        measure([&Arc::new(config).into(); 2], &roots).await.unwrap();
    }

    /// Measures the real site through someone who may rewrite each of its records, given the number of
    /// the connection and of the record.
    async fn measure_through(
        tamper: impl Fn(usize, usize, Vec<u8>) -> Vec<u8> + Copy + Send + 'static,
    ) -> Result<Shape, UnfitSite> {
        measure_site_through(Settings::Never, tamper).await
    }

    async fn measure_site_through(
        settings: Settings,
        tamper: impl Fn(usize, usize, Vec<u8>) -> Vec<u8> + Copy + Send + 'static,
    ) -> Result<Shape, UnfitSite> {
        let (real, roots) = site(&[NAME], X25519MLKEM768);
        let count = Cell::new(0);
        let connect = async || {
            let connection = count.replace(1);
            let (near, middle) = duplex(1 << 16);
            let (onward, far) = duplex(1 << 16);
            tokio::spawn(serve(real.clone(), far, settings));
            let (mut from_relay, mut to_relay) = split(middle);
            let (mut from_site, mut to_site) = split(onward);
            tokio::spawn(async move { copy(&mut from_relay, &mut to_site).await });
            tokio::spawn(async move {
                for number in 0.. {
                    let record = read_record(&mut from_site).await?;
                    to_relay.write_all(&tamper(connection, number, record)).await?;
                }
                io::Result::Ok(())
            });
            Ok(near)
        };
        Shape::measure(connect, Disguise::default(), NAME, Some(roots.into())).await
    }

    /// Rustls sends its hello, a `ChangeCipherSpec`, the rest of its handshake, and later its tickets.
    const HANDSHAKE_RECORD: usize = 2;
    const TICKETS_RECORD: usize = 3;
    /// Or what it sends without waiting for the client's `Finished`.
    const EARLY_RECORD: usize = 3;

    #[tokio::test(start_paused = true)]
    async fn someone_on_the_way_to_the_site_cannot_add_records_of_his_own() {
        measure_through(|_, _, record| record).await.unwrap();
        for place in [(0, HANDSHAKE_RECORD), (1, HANDSHAKE_RECORD), (1, TICKETS_RECORD)] {
            let measured = measure_through(move |connection, number, mut record| {
                if (connection, number) == place {
                    record.extend([&APPLICATION_DATA[..], &counted(&[7; 777])].concat());
                }
                record
            });
            assert!(matches!(measured.await, Err(UnfitSite::Impostor)), "{place:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn someone_on_the_way_to_the_site_cannot_hide_its_tickets() {
        let measured = measure_through(|_, number, record| match number {
            TICKETS_RECORD.. => Vec::new(),
            _ => record,
        });
        let Ok(Shape { afterwards, .. }) = measured.await else { return };
        assert!(!afterwards.is_empty(), "he hid the tickets");
    }

    /// Passes each of the second connection's records from the `first` on only together with the `last`.
    fn holding_back(first: usize, last: usize) -> impl Fn(usize, usize, Vec<u8>) -> Vec<u8> + Copy {
        let held: &Mutex<Vec<u8>> = Box::leak(Box::default());
        move |connection, number, record| match (connection, number) {
            (0, number) if number >= first => Vec::new(),
            (1, number) if (first..last).contains(&number) => {
                held.lock().extend(record);
                Vec::new()
            }
            _ => [std::mem::take(&mut *held.lock()), record].concat(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn tickets_that_are_held_back_until_the_sites_last_answer_still_count() {
        let plain = measure_through(|_, _, record| record).await.unwrap();
        let held = measure_through(holding_back(TICKETS_RECORD, TICKETS_RECORD + 1)).await.unwrap();
        assert!(!plain.afterwards.is_empty());
        assert_eq!(held.afterwards, plain.afterwards);
    }

    #[tokio::test(start_paused = true)]
    async fn settings_count_though_they_share_a_record_with_the_sites_last_answer() {
        let shape =
            measure_site_through(Settings::WithItsAck, |_, _, record| record).await.unwrap();
        assert_eq!(shape.afterwards.last(), Some(&26));
    }

    #[tokio::test(start_paused = true)]
    async fn an_early_record_cannot_be_hidden_on_the_connection_that_is_never_finished() {
        let hide = |connection, number, record| match (connection, number) {
            (0, EARLY_RECORD..) => Vec::new(),
            _ => record,
        };
        let plain = measure_site_through(Settings::WithItsHandshake, |_, _, record| record).await;
        let hidden = measure_site_through(Settings::WithItsHandshake, hide).await;
        assert_eq!(hidden.unwrap().flight[1..], plain.unwrap().flight[1..]);
    }

    /// Open: see `journal/bugs/bug-k19-padding-and-cover-site.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "he moved a record")]
    async fn someone_on_the_way_to_the_site_cannot_make_an_early_record_a_late_one() {
        let delay = holding_back(EARLY_RECORD, EARLY_RECORD + 1);
        let Ok(shape) = measure_site_through(Settings::WithItsHandshake, delay).await else {
            return;
        };
        assert!(shape.flight.len() > 1, "he moved a record to {:?}", shape.afterwards);
    }
}
