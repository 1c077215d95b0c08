//! Keeps the proxies' ports open while a client follows a restart of the network.

use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tollgate_runtime::net::{ParkedListener, TcpListener};
use tollgate_web::ListenError;

/// The listeners that a client left when it stopped for a [restart](crate::StopReason::Restart). Applications wait in
/// their backlogs for the next client that is given this. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct KeptPorts(Arc<Mutex<Vec<(Port, ParkedListener)>>>);

/// A proxy, and the address that its settings give it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Port {
    Socks(SocketAddr),
    Http(SocketAddr),
}

impl KeptPorts {
    /// Closes all but these.
    pub(crate) fn retain(&self, wanted: &[Option<Port>]) {
        self.0.lock().retain(|(port, _)| wanted.contains(&Some(*port)));
    }

    /// A kept listener stays kept, in case the start fails and is tried again.
    pub(crate) fn listen(&self, port: Port) -> Result<TcpListener, ListenError> {
        let (Port::Socks(address) | Port::Http(address)) = port;
        match self.0.lock().iter().find(|(kept, _)| *kept == port) {
            Some((_, kept)) => kept.resume().map_err(|error| ListenError::Other(address, error)),
            None => tollgate_web::listen(address),
        }
    }

    pub(crate) fn keep(&self, port: Port, listener: TcpListener) {
        self.0.lock().extend(listener.park().map(|parked| (port, parked)));
    }
}
