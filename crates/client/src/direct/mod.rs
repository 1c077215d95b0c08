//! Carries what is on the bypass list, with no relay.

mod flow;
mod site;

use std::io;
use std::net::{IpAddr, SocketAddr};

use futures::future::BoxFuture;
use tokio::time::timeout;
use tollgate_protocol::embedded_ipv4_or_same;
use tollgate_runtime::net::{self, TcpStream};

pub(crate) use self::flow::carry_flow;
pub use self::flow::connected_udp;
pub(crate) use self::site::{Site, SiteWatch, Sites};
use crate::timers;

/// A destination that is reached directly, for a proxy or a TUN.
pub struct Bypassed {
    look_up: BoxFuture<'static, io::Result<Vec<SocketAddr>>>,
    is_for_guest: Box<dyn FnOnce() -> bool + Send>,
}

impl Bypassed {
    /// `is_for_guest` says whether its application is on another device. It is asked only if that matters.
    pub fn new(
        look_up: impl Future<Output = io::Result<Vec<SocketAddr>>> + Send + 'static,
        is_for_guest: impl FnOnce() -> bool + Send + 'static,
    ) -> Self {
        Self { look_up: Box::pin(look_up), is_for_guest: Box::new(is_for_guest) }
    }

    pub(crate) fn host(host: String, port: u16, is_for_guest: bool) -> Self {
        let look_up = async move {
            match host.parse::<IpAddr>() {
                Ok(address) => Ok(vec![SocketAddr::new(address.to_canonical(), port)]),
                Err(_) => net::look_up(&host, port).await.or(Err(io::ErrorKind::NotFound.into())),
            }
        };
        Self::new(look_up, move || is_for_guest)
    }

    /// Connects to whichever of its addresses answers first.
    pub(crate) async fn connect(self, sites: &Sites) -> io::Result<Site> {
        let connect = async { TcpStream::connect_to_any(self.addresses().await?, None).await };
        sites.add(timeout(timers::CONNECT, connect).await??)
    }

    /// A guest gets none of this machine's. Any server there, such as a proxy, would take it for a local program.
    pub(crate) async fn addresses(self) -> io::Result<Vec<SocketAddr>> {
        let mut addresses = self.look_up.await?;
        if addresses.iter().any(is_on_this_machine) && (self.is_for_guest)() {
            addresses.retain(|address| !is_on_this_machine(address));
            if addresses.is_empty() {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
        }
        // A flow begins at the first, and a dead IPv6 route is common.
        addresses.sort_by_key(SocketAddr::is_ipv6);
        Ok(addresses)
    }
}

/// An address of which that is not certain counts as one.
fn is_on_this_machine(address: &SocketAddr) -> bool {
    let embedded = embedded_ipv4_or_same(address.ip());
    embedded.is_loopback()
        || embedded.is_unspecified()
        || !net::has_lost_address(address.ip().to_canonical())
}
