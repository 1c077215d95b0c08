//! What an application says to a client's SOCKS5 and HTTP proxies.

use std::io;
use std::net::SocketAddr;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tollgate_runtime::net::TcpStream;

pub async fn socks(proxy: SocketAddr, site: &str, port: u16) -> io::Result<TcpStream> {
    let head = [5, 1, 0, 5, 1, 0, 3, site.len() as u8];
    let mut stream = ask(proxy, &[&head, site.as_bytes(), &port.to_be_bytes()].concat()).await?;
    let mut replies = [0; 12];
    stream.read_exact(&mut replies).await?;
    match replies[3] {
        0 => Ok(stream),
        code => Err(io::Error::other(format!("SOCKS reply {code}"))),
    }
}

pub async fn http(proxy: SocketAddr, site: &str, port: u16) -> io::Result<TcpStream> {
    let mut stream =
        ask(proxy, format!("CONNECT {site}:{port} HTTP/1.1\r\n\r\n").as_bytes()).await?;
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await?);
    }
    if !head.starts_with(b"HTTP/1.1 200") {
        return Err(io::Error::other(head.escape_ascii().to_string()));
    }
    Ok(stream)
}

async fn ask(proxy: SocketAddr, request: &[u8]) -> io::Result<TcpStream> {
    let mut stream = TcpStream::connect(proxy, None).await?;
    // An upload that is given up must not end as a whole one does.
    stream.set_zero_linger()?;
    stream.write_all(request).await?;
    Ok(stream)
}
