//! Stands in front of a real web site: whoever does not prove the bridge secret talks to that site.
//!
//! The relay never answers such a peer itself, so there is no imitation to catch out. Junk, old
//! versions of TLS, half a hello and replays all cross unchanged, and the site decides when to hang up.

use std::future::pending;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rustls::RootCertStore;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::select;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tollgate_limit::rate::Bucket;
use tollgate_protocol::{BridgeSecret, Disguise, Rate};
use tollgate_runtime::net::{self, TcpStream};
use tollgate_transport::http3::Opening;
use tollgate_transport::monitor::{Monitored, Socket};
use tollgate_transport::tls::{ProvedHello, Recognition, Shape, SiteKey, TlsIdentity, UnfitSite};

use super::hellos::SeenHellos;
use crate::timers;
use crate::{Config, CoverSite};

/// Enough to read any browser's hello at once.
const HELLO_BYTES: usize = 4096;
/// A hello that takes longer than this is shown to the site as it comes, in case the site objects.
const HELLO_GRACE: Duration = Duration::from_millis(200);
/// Certificates are renewed every few months, and stapled responses every few days.
const MEASURE_EVERY: Duration = Duration::from_secs(3600);
/// An ECDSA signature has three usual lengths, so one sample would look too steady.
const SAMPLES: usize = 6;
/// The most that a distant site may slow a user's handshake down.
const LONGEST_DELAY: Duration = Duration::from_millis(200);
/// Nobody pays for the site's traffic, so it gets 1/20 of the relay's speed, after a burst of a few pages.
const SPEED_DIVISOR: u64 = 20;
const BURST_BYTES: f64 = 8e6;
/// What nginx sends with `ssl_reject_handshake`: a fatal `unrecognized_name` alert.
const REJECTION: [u8; 7] = [21, 3, 3, 0, 2, 2, 112];

/// The site that a relay stands in front of, if it has one.
pub(crate) struct Cover {
    /// As `host:port`.
    address: Option<String>,
    /// Where it last took a connection.
    reached_at: Mutex<Option<SocketAddr>>,
    name: String,
    /// Who may sign its certificate. On a test network anyone may.
    roots: Option<Arc<RootCertStore>>,
    source: Option<IpAddr>,
    disguise: Disguise,
    /// `None` until the first attempt to measure the site is over.
    shapes: watch::Sender<Option<Vec<Shape>>>,
    handshake_timeout: Mutex<Duration>,
    hellos: SeenHellos,
    allowance: Mutex<Bucket>,
    started: Instant,
}

/// Tries the configuration's cover site, and returns one of its handshakes.
pub async fn check_cover(config: &Config) -> Result<Shape, UnfitSite> {
    Cover::new(config).measure().await
}

/// Whether the configuration's cover site speaks HTTP/3, without which the relay offers no UDP.
pub async fn cover_has_http3(config: &Config, shape: Shape) -> bool {
    let cover = Cover::new(config);
    cover.dial().await.is_ok() && cover.has_http3(vec![shape.key]).await
}

impl Cover {
    pub fn new(config: &Config) -> Self {
        let address =
            config.cover_address.clone().or_else(|| Some(config.cover.as_ref()?.address()));
        Self {
            shapes: watch::Sender::new(address.is_none().then(Vec::new)),
            address,
            reached_at: Mutex::default(),
            name: config.cover.as_ref().map(CoverSite::host).unwrap_or_default().to_owned(),
            roots: (!config.exit.allow_private)
                .then(|| RootCertStore { roots: webpki_roots::TLS_SERVER_ROOTS.into() }.into()),
            source: config.source,
            disguise: config.disguise(),
            handshake_timeout: Mutex::new(timers::HANDSHAKE),
            hellos: SeenHellos::load(&config.data),
            allowance: Mutex::new(Bucket::full(
                Self::speed(config.limit()),
                BURST_BYTES,
                Duration::ZERO,
            )),
            started: Instant::now(),
        }
    }

    pub fn set_limit(&self, limit: Rate) {
        self.allowance.lock().resize(Self::speed(limit), BURST_BYTES, self.started.elapsed());
    }

    /// The bytes a second that the site's visitors get of a relay with this limit.
    fn speed(limit: Rate) -> f64 {
        (limit.0 / 8 / SPEED_DIVISOR) as f64
    }

    /// Runs for ever.
    pub async fn save_hellos(self: Arc<Self>) {
        self.hellos.keep_saved().await;
    }

    /// Measures the site's handshake, now and every so often.
    pub async fn follow_site(self: Arc<Self>) {
        if self.address.is_none() {
            return tracing::warn!(
                "no `cover` site is set, so a censor can tell that this is not a web server"
            );
        }
        loop {
            let mut pause = MEASURE_EVERY;
            for _ in 0..SAMPLES {
                let measured = self.measure().await;
                self.shapes.send_modify(|shapes| {
                    let shapes = shapes.get_or_insert_default();
                    shapes.splice(..0, measured.as_ref().ok().cloned());
                    shapes.truncate(SAMPLES);
                });
                if let Err(error) = measured {
                    tracing::warn!("the cover site is of no use just now: {error}");
                    pause /= 12;
                    break;
                }
            }
            if let Ok(measured) = self.measure_handshake_timeout().await {
                *self.handshake_timeout.lock() = measured.max(timers::HANDSHAKE);
            }
            sleep(pause.mul_f32(tollgate_runtime::random_range(0.5..1.5))).await;
        }
    }

    /// The site's latest handshakes.
    pub(super) fn measurements(&self) -> watch::Receiver<Option<Vec<Shape>>> {
        self.shapes.subscribe()
    }

    pub(super) fn site_address(&self) -> Option<SocketAddr> {
        *self.reached_at.lock()
    }

    /// Whether the site completes the QUIC handshake that a client would make.
    pub(super) async fn has_http3(&self, site_keys: Vec<SiteKey>) -> bool {
        let Some(address) = self.site_address() else { return false };
        let opening = Opening {
            address,
            source: self.source,
            disguise: self.disguise,
            site_keys,
            first_id: tollgate_runtime::random(),
            rtt: Duration::ZERO,
        };
        opening.run().await.is_some()
    }

    /// Charges the allowance for a datagram, unless it is used up.
    pub(super) fn try_charge(&self, bytes: usize) -> bool {
        let mut allowance = self.allowance.lock();
        let is_open = allowance.is_open(self.started.elapsed());
        if is_open {
            allowance.charge(bytes as f64);
        }
        is_open
    }

    /// How long to wait for a client's `Finished`: as long as the site does, unless that is too short.
    /// A censor can time this by holding the `Finished` back, or with a replay that is not recognised.
    pub(super) fn handshake_timeout(&self) -> Duration {
        *self.handshake_timeout.lock()
    }

    /// The shape for one handshake, once as much time has passed as the site would have taken.
    pub(super) async fn imitate(&self, secret: BridgeSecret) -> Shape {
        // Just after a start, a short wait is better than a handshake that is not the site's.
        let mut shapes = self.shapes.subscribe();
        let _ = timeout_at(self.started + timers::COVER_SITE / 3, shapes.wait_for(Option::is_some))
            .await;
        let chosen = shapes
            .borrow()
            .as_deref()
            .unwrap_or_default()
            .choose(&mut tollgate_runtime::rng())
            .cloned();
        let Some(shape) = chosen else { return Shape::made_up(secret) };
        sleep(shape.delay.min(LONGEST_DELAY)).await;
        shape
    }

    /// Reads a new connection's hello, and returns it if it proves the secret for the first time. Any
    /// other connection is served here to its end.
    pub(super) async fn screen(
        &self,
        peer: &mut Monitored<impl Socket>,
        identity: &TlsIdentity,
    ) -> Option<ProvedHello> {
        let deadline = Instant::now() + timers::HANDSHAKE;
        let mut early_dial = pin!(sleep(HELLO_GRACE).then(|()| self.dial()).fuse());
        let mut site: Option<BufReader<TcpStream>> = None;
        let mut received = Vec::with_capacity(HELLO_BYTES);
        let mut forwarded = 0;
        loop {
            match identity.recognize(&received) {
                Recognition::Proved(hello) if self.hellos.insert(hello.id()) => {
                    return Some(hello);
                }
                Recognition::Proved(_) | Recognition::Foreign => break,
                Recognition::Incomplete => {}
            }
            if let Some(site) = &mut site {
                // A failure shows when the site is read.
                let _ = site.write_all(&received[forwarded..]).await;
                forwarded = received.len();
            }
            let has_site = site.is_some();
            select! {
                biased;
                read = peer.read_buf(&mut received) => if read.ok()? == 0 { break },
                dialled = &mut early_dial => site = dialled.ok().map(BufReader::new),
                Some(()) = async { site.as_mut()?.fill_buf().map(|_| Some(())).await } => break,
                () = sleep_until(deadline), if !has_site => return None,
            }
        }

        if self.address.is_none() {
            if received.first() == Some(&22) {
                peer.write_all(&REJECTION).await.ok()?;
            }
            return None;
        }
        let site = match site {
            Some(site) => site,
            None => BufReader::new(self.dial().await.ok()?),
        };
        if self.pass_through(peer, site, &received[forwarded..]).await.is_err() {
            peer.reset_on_drop();
        }
        None
    }

    /// It ends in an error if the site resets the connection, and not if the site only stops reading.
    async fn pass_through(
        &self,
        peer: &mut Monitored<impl Socket>,
        mut site: BufReader<TcpStream>,
        unforwarded: &[u8],
    ) -> io::Result<()> {
        let (mut from_peer, to_peer) = tokio::io::split(peer);
        let (from_site, mut to_site) = tokio::io::split(&mut site);
        let upload = async {
            if self.copy(unforwarded.chain(&mut from_peer), &mut to_site).await.is_err() {
                let _ = to_site.shutdown().await;
            }
            pending().await
        };
        select! {
            biased;
            () = upload => {}
            downloaded = self.copy(from_site, to_peer) => downloaded?,
        }
        drop(to_site);

        // The site has finished. If it has closed its socket too, it answers any more with a reset.
        let mut buffer = vec![0; HELLO_BYTES];
        loop {
            let size = select! {
                biased;
                () = site.get_ref().wait_for_reset() => return Err(io::ErrorKind::ConnectionReset.into()),
                read = from_peer.read(&mut buffer) => read?,
            };
            if size == 0 {
                return Ok(());
            }
            self.charge(size).await;
            site.write_all(&buffer[..size]).await?;
        }
    }

    async fn copy(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut buffer = vec![0; 16 << 10];
        loop {
            let size = from.read(&mut buffer).await?;
            if size == 0 {
                return to.shutdown().await;
            }
            self.charge(size).await;
            to.write_all(&buffer[..size]).await?;
        }
    }

    /// Waits until the allowance covers so many more bytes.
    async fn charge(&self, bytes: usize) {
        let wait = {
            let mut allowance = self.allowance.lock();
            allowance.charge(bytes as f64);
            allowance.wait(self.started.elapsed())
        };
        if !wait.is_zero() {
            sleep(wait).await;
        }
    }

    async fn measure(&self) -> Result<Shape, UnfitSite> {
        let measure = Shape::measure(|| self.dial(), self.disguise, &self.name, self.roots.clone());
        let measured = timeout(timers::COVER_SITE, measure).await;
        measured.map_err(io::Error::from)?
    }

    async fn measure_handshake_timeout(&self) -> io::Result<Duration> {
        let site = self.dial().await?;
        Shape::measure_handshake_timeout(site, self.disguise, timers::LONGEST_COVER_HANDSHAKE).await
    }

    async fn dial(&self) -> io::Result<TcpStream> {
        let address = self.address.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let site =
            timeout(timers::COVER_SITE, net::connect_to_host(address, self.source)).await??;
        if let Ok(address) = site.peer_addr() {
            *self.reached_at.lock() = Some(address);
        }
        Ok(site)
    }
}
