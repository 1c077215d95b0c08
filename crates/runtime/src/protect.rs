//! Keeps this process's own sockets out of a tunnel that takes everything else on the device.

use std::io;
use std::sync::{Arc, PoisonError, RwLock};

use socket2::SockRef;

/// Exempts one socket, as `SO_MARK` does on Linux and `VpnService.protect` on Android.
pub type Protector = Arc<dyn Fn(SockRef<'_>) -> io::Result<()> + Send + Sync>;

static PROTECTOR: RwLock<Option<Protector>> = RwLock::new(None);

/// Has each socket that [`net`](crate::net) opens from now on passed to this first, unless it only listens.
/// If that fails, the socket is not used.
pub fn protect_with(protector: Option<Protector>) {
    *PROTECTOR.write().unwrap_or_else(PoisonError::into_inner) = protector;
}

pub(crate) fn protect<'a>(socket: impl Into<SockRef<'a>>) -> io::Result<()> {
    let protector = PROTECTOR.read().unwrap_or_else(PoisonError::into_inner).clone();
    protector.map_or(Ok(()), |protector| protector(socket.into()))
}
