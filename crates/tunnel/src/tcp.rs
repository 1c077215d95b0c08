//! TCP, set up for long and lossy paths.

use std::io;
use std::net::{IpAddr, SocketAddr};

use tokio::net::{TcpSocket, TcpStream};

/// Connects, from `source` if one is given and is of the same family.
pub async fn connect(to: SocketAddr, source: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = if to.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(source) = source.filter(|source| source.is_ipv4() == to.is_ipv4()) {
        socket.bind(SocketAddr::new(source, 0))?;
    }
    socket.set_nodelay(true)?;
    socket.connect(to).await
}

/// Prepares either end of a tunnel. It does what the system allows, and works without the rest.
///
/// With 1% loss at 150 ms, BBR carries thirty times what CUBIC does. Holding the kernel's queue to
/// `unsent_bytes` lets a receipt, or a small stream, overtake bulk data that is still waiting.
pub fn tune(stream: &TcpStream, unsent_bytes: u32) {
    let _ = stream.set_nodelay(true);
    #[cfg(any(target_os = "linux", target_os = "android"))]
    {
        let socket = socket2::SockRef::from(stream);
        let _ = socket.set_tcp_congestion(b"bbr");
        let _ = socket.set_tcp_notsent_lowat(unsent_bytes);
    }
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let _ = unsent_bytes;
}
