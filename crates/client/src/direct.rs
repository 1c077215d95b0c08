//! Carries what is on the bypass list, with no relay.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::time::Duration;

use futures::future::try_join;
use futures::{FutureExt, Stream, StreamExt};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::UdpSocket;
use tokio::sync::SetOnce;
use tokio::time::{sleep, timeout};
use tollgate_protocol::embedded_ipv4_or_same;
use tollgate_runtime::net::{self, TcpStream};

use crate::{Recipient, Uploads, timers};

const COPY_BYTES: usize = 16 << 10;
/// An application that has sent nothing for this long has no upload waiting in its socket.
const UPLOAD_PAUSE: Duration = Duration::from_millis(500);

/// A destination of a proxy that is on the bypass list.
pub(crate) struct Bypassed {
    pub host: String,
    pub port: u16,
    /// Its application is on another device, which must not reach this one's loopback.
    pub is_for_guest: bool,
}

impl Bypassed {
    pub async fn connect(&self) -> io::Result<TcpStream> {
        let site = timeout(timers::CONNECT, async { connect(self.addresses().await?).await });
        let site = site.await??;
        site.probe_when_idle(timers::DEVICE_PROBE, timers::SILENT_DEVICE);
        Ok(site)
    }

    pub async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        let mut addresses = match self.host.parse::<IpAddr>() {
            Ok(address) => vec![SocketAddr::new(address.to_canonical(), self.port)],
            Err(_) => net::look_up(&self.host, self.port).await.or(Err(io::ErrorKind::NotFound))?,
        };
        let is_own = |address: IpAddr| address.is_loopback() || address.is_unspecified();
        if self.is_for_guest && addresses.iter().any(|to| is_own(embedded_ipv4_or_same(to.ip()))) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        // A flow takes the first that has a route, and a dead IPv6 route is common.
        addresses.sort_by_key(SocketAddr::is_ipv6);
        Ok(addresses)
    }
}

/// Connects to whichever of a site's addresses answers first. A cut upload reaches it as a reset.
pub async fn connect(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut site = TcpStream::connect_to_any(addresses, None).await?;
    site.reset_unless_shut_down()?;
    Ok(site)
}

/// Carries one UDP flow until its recipient has gone, or `sent` ends. An answer may have `longest` bytes.
pub async fn carry_flow(
    addresses: Vec<SocketAddr>,
    sent: impl Stream<Item: AsRef<[u8]>>,
    longest: usize,
    recipient: &Recipient,
    deliver: impl Fn(&[u8]),
) -> io::Result<()> {
    let mut socket = Err(io::ErrorKind::NotFound.into());
    for to in addresses {
        if socket.is_err() {
            socket = connected_udp(to).await;
        }
    }
    let socket = socket?;
    let mut sent = pin!(sent);
    let mut answer = vec![0; longest];
    loop {
        tokio::select! {
            payload = sent.next() => {
                let Some(payload) = payload else { return Ok(()) };
                socket.send(payload.as_ref()).await?;
                recipient.handle_upload();
            }
            size = socket.recv(&mut answer) => {
                recipient.handle_download();
                deliver(&answer[..size?]);
            }
            () = recipient.gone() => return Ok(()),
        }
    }
}

/// Copies both ways. A site that stops listening may have answered, so its refusal does not end the download,
/// unless the application then takes nothing for `paused_reader`.
pub async fn copy(
    application: impl AsyncRead + AsyncWrite,
    mut site: TcpStream,
    uploads: &Uploads,
    paused_reader: Duration,
) -> io::Result<()> {
    let (mut from_site, mut to_site) = site.split();
    let (mut from_application, mut to_application) = tokio::io::split(application);
    let refusal = SetOnce::new();
    let upload = async {
        let mut buffer = vec![0; COPY_BYTES];
        let mut hold = None;
        loop {
            let size = tokio::select! {
                biased;
                size = from_application.read(&mut buffer) => size?,
                () = sleep(UPLOAD_PAUSE), if hold.is_some() => {
                    hold = None;
                    continue;
                }
            };
            let mut send = pin!(async {
                if size == 0 {
                    to_site.shutdown().await
                } else {
                    to_site.write_all(&buffer[..size]).await
                }
            });
            let at_once = send.as_mut().now_or_never();
            // A stop must wait for whatever the site's socket has not taken.
            if size == COPY_BYTES || at_once.is_none() {
                hold.get_or_insert_with(|| uploads.hold());
            }
            let sent = match at_once {
                Some(sent) => sent,
                None => send.await,
            };
            if let Err(error) = sent {
                refusal.set(error.kind()).ok();
            }
            if size == 0 || refusal.initialized() {
                return io::Result::Ok(());
            }
        }
    };
    let download = async {
        let mut buffer = vec![0; COPY_BYTES];
        while let size @ 1.. = from_site.read(&mut buffer).await? {
            let mut written = pin!(to_application.write_all(&buffer[..size]));
            tokio::select! {
                biased;
                written = &mut written => written?,
                _ = refusal.wait() => timeout(paused_reader, written).await??,
            }
        }
        // A socket reports a reset only once. If a write has had it, reads end as if the answer were whole.
        if refusal.get() == Some(&io::ErrorKind::ConnectionReset) {
            return Ok(());
        }
        to_application.shutdown().await
    };
    // In this order, since writing a plain request's answer can end its upload.
    try_join(download, upload).await?;
    refusal.get().map_or(Ok(()), |&kind| Err(kind.into()))
}

/// A socket that sends to one address, and hears only that.
pub async fn connected_udp(to: SocketAddr) -> io::Result<UdpSocket> {
    let any =
        if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = net::bind_udp(SocketAddr::new(any, 0)).await?;
    socket.connect(to).await?;
    Ok(socket)
}
