//! Keeps this process's own sockets out of a tunnel that takes everything else on the device.

use std::io;
use std::net::IpAddr;
use std::sync::{Arc, PoisonError, RwLock};

use futures::future::BoxFuture;
use socket2::SockRef;

/// Exempts one socket, as `SO_MARK` does on Linux and `VpnService.protect` on Android.
pub type Protector = Arc<dyn Fn(SockRef<'_>) -> io::Result<()> + Send + Sync>;

/// Looks a name up round the tunnel.
pub type Resolver =
    Arc<dyn Fn(String) -> BoxFuture<'static, io::Result<Vec<IpAddr>>> + Send + Sync>;

static RESOLVER: RwLock<Option<Resolver>> = RwLock::new(None);
static PROTECTOR: RwLock<Option<Protector>> = RwLock::new(None);

/// Has each socket that [`net`](crate::net) opens from now on passed to this first, unless it only listens.
/// If that fails, the socket is not used.
pub fn protect_with(protector: Option<Protector>) {
    *PROTECTOR.write().unwrap_or_else(PoisonError::into_inner) = protector;
}

/// Has [`connect_to_host`](crate::net::connect_to_host) use this, and not the system, whose answers lead into the tunnel.
pub fn resolve_with(resolver: Option<Resolver>) {
    *RESOLVER.write().unwrap_or_else(PoisonError::into_inner) = resolver;
}

pub(crate) fn resolver() -> Option<Resolver> {
    RESOLVER.read().unwrap_or_else(PoisonError::into_inner).clone()
}

pub(crate) fn protect<'a>(socket: impl Into<SockRef<'a>>) -> io::Result<()> {
    let protector = PROTECTOR.read().unwrap_or_else(PoisonError::into_inner).clone();
    protector.map_or(Ok(()), |protector| protector(socket.into()))
}
