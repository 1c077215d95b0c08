//! Sockets and TLS.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use quinn::udp::{RecvMeta, Transmit, UdpSocketState};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject};
use rustls::{DigitallySignedStruct, Error, SignatureScheme};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Interest};
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tollgate_mux::Time;

pub static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

pub fn now() -> Time {
    EPOCH.elapsed()
}

pub fn knob(name: &str, default: u64) -> u64 {
    std::env::var(name).ok().and_then(|text| text.parse().ok()).unwrap_or(default)
}

pub trait Io: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Io for T {}

pub fn set(fd: RawFd, level: i32, option: i32, value: u32) {
    unsafe { libc::setsockopt(fd, level, option, (&raw const value).cast(), 4) };
}

pub fn tune(stream: &TcpStream) -> RawFd {
    const TCP_RTO_MAX_MS: i32 = 44;
    let _ = stream.set_nodelay(true);
    let _ = socket2::SockRef::from(stream).set_tcp_congestion(b"bbr");
    let fd = stream.as_raw_fd();
    set(fd, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, 1000);
    set(fd, libc::IPPROTO_TCP, libc::TCP_USER_TIMEOUT, 30_000);
    set(fd, libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, 16 << 10);
    fd
}

pub async fn dial(to: SocketAddr, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    if let Some(source) = source {
        socket.bind((source, 0).into())?;
    }
    socket.connect(to).await
}

pub fn frame(message: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(&borsh::to_vec(message).unwrap()).unwrap()
}

pub async fn read_message<T: BorshDeserialize>(
    from: &mut (impl AsyncRead + Unpin),
) -> io::Result<T> {
    let mut bytes = vec![0; from.read_u32_le().await?.min(1024) as usize];
    from.read_exact(&mut bytes).await?;
    borsh::from_slice(&bytes)
}

pub struct Udp {
    socket: UdpSocket,
    state: UdpSocketState,
}

impl Udp {
    pub fn bind(address: SocketAddr) -> io::Result<Arc<Self>> {
        let socket = std::net::UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        set(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVBUF, 4 << 20);
        set(socket.as_raw_fd(), libc::SOL_SOCKET, libc::SO_SNDBUF, 4 << 20);
        Ok(Arc::new(Self { socket: UdpSocket::from_std(socket)?, state }))
    }

    pub fn send(&self, destination: SocketAddr, contents: &[u8], stride: usize) {
        if contents.is_empty() {
            return;
        }
        let segment_size = (contents.len() > stride).then_some(stride);
        let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
        let _ = self.state.try_send((&self.socket).into(), &transmit);
    }

    /// Calls `handle` with each batch of datagrams, its stride and its sender.
    pub async fn serve(&self, mut handle: impl FnMut(&mut [u8], usize, SocketAddr)) {
        const BATCHES: usize = 8;
        let mut space = vec![0; BATCHES << 16];
        let mut metas = [RecvMeta::default(); BATCHES];
        while self.socket.readable().await.is_ok() {
            let mut count = 0;
            let _ = self.socket.try_io(Interest::READABLE, || {
                let mut parts = space.chunks_mut(1 << 16);
                let mut slices: [_; BATCHES] =
                    std::array::from_fn(|_| IoSliceMut::new(parts.next().unwrap()));
                count = self.state.recv((&self.socket).into(), &mut slices, &mut metas)?;
                if count < BATCHES { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            for (meta, part) in metas[..count].iter().zip(space.chunks_mut(1 << 16)) {
                handle(&mut part[..meta.len], meta.stride.max(1), meta.addr);
            }
            if count == BATCHES {
                tokio::task::yield_now().await;
            }
        }
    }
}

#[derive(Debug)]
struct Pin(CertificateDer<'static>);

impl ServerCertVerifier for Pin {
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
            &provider().signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ECDSA_NISTP256_SHA256]
    }
}

fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.cipher_suites =
        vec![rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
    Arc::new(provider)
}

pub fn connector(cert: &str) -> TlsConnector {
    let builder = rustls::ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .unwrap();
    let pin = Arc::new(Pin(CertificateDer::from_pem_file(cert).unwrap()));
    Arc::new(builder.dangerous().with_custom_certificate_verifier(pin).with_no_client_auth()).into()
}

pub fn acceptor(cert: &str, key: &str) -> TlsAcceptor {
    let builder = rustls::ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .unwrap();
    let chain = vec![CertificateDer::from_pem_file(cert).unwrap()];
    let mut config = builder
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_file(key).unwrap())
        .unwrap();
    config.send_tls13_tickets = 0;
    Arc::new(config).into()
}

pub async fn handshake<T: Io>(
    connector: &TlsConnector,
    io: T,
) -> io::Result<tokio_rustls::client::TlsStream<T>> {
    connector
        .connect_with("site.test".try_into().unwrap(), io, |tls| tls.set_buffer_limit(None))
        .await
}

/// Holds a socket's pacing to what it delivers, from heavy loss until its queue has gone.
#[derive(Default)]
pub struct Governor {
    /// What it delivers, in bytes a second.
    pub rate: std::sync::atomic::AtomicU64,
}

impl Governor {
    pub fn spawn(fd: RawFd) -> Arc<Self> {
        const STEP: f64 = 0.2;
        let governor = Arc::<Self>::default();
        let weak = Arc::downgrade(&governor);
        let floor = knob("FLOOR", 3000) as f64;
        tokio::spawn(async move {
            let mut history = std::collections::VecDeque::new();
            let mut cap: Option<f64> = None;
            let mut least = f64::MAX;
            loop {
                tokio::time::sleep(Time::from_secs_f64(STEP)).await;
                let Some(governor) = weak.upgrade() else { return };
                let mut info = [0u32; 60];
                let mut size = 240;
                unsafe {
                    libc::getsockopt(
                        fd,
                        libc::IPPROTO_TCP,
                        libc::TCP_INFO,
                        info.as_mut_ptr().cast(),
                        &mut size,
                    )
                };
                let (unacked, sacked, lost, resent, rtt) =
                    (info[6], info[7], info[8], info[9], f64::from(info[17]) / 1e6);
                let (min_rtt, segments, delivered) =
                    (f64::from(info[37]) / 1e6, info[39], info[48]);
                least = least.min(min_rtt);
                let gone = i64::from(segments)
                    - i64::from(delivered)
                    - (i64::from(unacked + resent) - i64::from(sacked + lost));
                history.push_back((delivered, gone));
                if history.len() > 3
                    && let Some(before) = history.pop_front()
                {
                    let (delivered, gone) =
                        (f64::from(delivered - before.0), (gone - before.1) as f64);
                    let rate = delivered * 1448.0 / (3.0 * STEP);
                    governor.rate.store(rate as u64, std::sync::atomic::Ordering::Relaxed);
                    let old = cap;
                    if gone >= 12.0 && gone > 2.0 * delivered {
                        cap = Some(cap.unwrap_or(f64::MAX).min(rate).max(floor));
                    } else if let Some(held) = cap {
                        let queue = rtt - least;
                        let gain = if gone > 0.0 || queue > 0.25 {
                            0.95
                        } else if queue > 0.1 || delivered == 0.0 {
                            1.0
                        } else {
                            1.0 + 0.3 * (1.0 - queue / 0.12)
                        };
                        cap = Some((held * gain).max(floor)).filter(|&cap| cap < 200e3);
                    }
                    if cap != old {
                        set(
                            fd,
                            libc::SOL_SOCKET,
                            libc::SO_MAX_PACING_RATE,
                            cap.map_or(u32::MAX, |cap| cap as u32),
                        );
                        set(
                            fd,
                            libc::IPPROTO_TCP,
                            libc::TCP_NOTSENT_LOWAT,
                            if cap.is_some() { 2048 } else { 16 << 10 },
                        );
                        if knob("TRACE", 0) > 0 {
                            eprintln!(
                                "{:.2} fd {fd} cap {cap:.0?} rate {rate:.0} gone {gone} rtt {rtt} unacked {unacked} sacked {sacked} cwnd {}",
                                now().as_secs_f64(),
                                info[20]
                            );
                        }
                    }
                }
            }
        });
        governor
    }
}
