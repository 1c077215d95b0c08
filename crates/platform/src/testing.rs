//! For tests that run real nodes side by side.

use std::net::{SocketAddr, TcpListener};

use tollgate_protocol::SecretKey;

/// A free port on a loopback address of its own, where no other test's socket can take it before its
/// node starts, or while that is down.
pub fn spare_address() -> SocketAddr {
    let [a, b, c, ..] = SecretKey::generate().seed();
    let any = SocketAddr::from(([127, a | 1, b, c % 250 + 1], 0));
    TcpListener::bind(any)
        .and_then(|listener| listener.local_addr())
        .expect("loopback has a free port")
}
