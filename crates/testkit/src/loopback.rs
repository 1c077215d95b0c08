//! Sockets for a test's sites and applications. They are simulated if the test is, and real otherwise.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

pub use tollgate_runtime::net::{TcpListener, TcpStream};

/// Any free port on 127.0.0.1.
pub const ANY_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

/// Listens on a free port.
pub fn listen() -> TcpListener {
    TcpListener::bind(ANY_PORT).expect("loopback has a free port")
}

/// Connects from 127.0.0.1.
pub async fn connect(to: SocketAddr) -> io::Result<TcpStream> {
    TcpStream::connect(to, None).await
}
