//! Reaches what is on the bypass list, with no relay.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UdpSocket;
use tokio::sync::{SetOnce, mpsc};
use tokio::time::{sleep, timeout};
use tollgate_client::{Recipient, Uploads};
use tollgate_runtime::net::{self, TcpStream};

use crate::dns::Resolvers;
use crate::tcp::{Connection, PAUSED_READER};
use crate::tun::MTU;

const COPY_BYTES: usize = 16 << 10;
/// An application that has sent nothing for this long has no upload waiting in its socket.
const UPLOAD_PAUSE: Duration = Duration::from_millis(500);

/// A destination that is reached directly.
pub(crate) enum Direct {
    Address(SocketAddr),
    /// The system's own lookup would come back to this interface.
    Name {
        name: String,
        port: u16,
        resolvers: Arc<Resolvers>,
    },
}

impl Direct {
    pub async fn connect(&self) -> io::Result<TcpStream> {
        let mut site = TcpStream::connect_to_any(self.addresses().await?, None).await?;
        site.reset_unless_shut_down()?;
        Ok(site)
    }

    /// Carries one flow until its recipient has gone, or its sender is dropped.
    pub async fn carry(
        self,
        mut sent: mpsc::Receiver<Vec<u8>>,
        recipient: &Recipient,
        deliver: impl Fn(&[u8]),
    ) -> io::Result<()> {
        let to = *self.addresses().await?.first().ok_or(io::ErrorKind::NotFound)?;
        let socket = connected_udp(to).await?;
        let mut answer = vec![0; MTU];
        loop {
            tokio::select! {
                payload = sent.recv() => {
                    let Some(payload) = payload else { return Ok(()) };
                    socket.send(&payload).await?;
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

    async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        match self {
            Self::Address(address) => Ok(vec![*address]),
            Self::Name { name, port, resolvers } => {
                let found = resolvers.look_up(name).await?;
                Ok(found.into_iter().map(|address| SocketAddr::new(address, *port)).collect())
            }
        }
    }
}

/// Copies both ways. A site that stops listening may have answered, so its refusal does not end the download.
pub(crate) async fn copy(
    application: &Connection,
    mut site: TcpStream,
    uploads: &Uploads,
) -> io::Result<()> {
    let (mut from_site, mut to_site) = site.split();
    let refusal = SetOnce::new();
    let upload = async {
        let mut application = application;
        let mut buffer = vec![0; COPY_BYTES];
        let mut hold = None;
        loop {
            let size = tokio::select! {
                biased;
                size = application.read(&mut buffer) => size?,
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
        let mut application = application;
        let mut buffer = vec![0; COPY_BYTES];
        while let size @ 1.. = from_site.read(&mut buffer).await? {
            let mut written = pin!(application.write_all(&buffer[..size]));
            tokio::select! {
                biased;
                written = &mut written => written?,
                _ = refusal.wait() => timeout(PAUSED_READER, written).await??,
            }
        }
        // A socket reports a reset only once. If a write has had it, reads end as if the answer were whole.
        if refusal.get() == Some(&io::ErrorKind::ConnectionReset) {
            return Ok(());
        }
        application.shutdown().await
    };
    tokio::try_join!(upload, download)?;
    refusal.get().map_or(Ok(()), |&kind| Err(kind.into()))
}

pub(crate) async fn connected_udp(to: SocketAddr) -> io::Result<UdpSocket> {
    let any =
        if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = net::bind_udp(SocketAddr::new(any, 0)).await?;
    socket.connect(to).await?;
    Ok(socket)
}
