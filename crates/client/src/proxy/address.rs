//! Addresses as SOCKS5 writes them (RFC 1928, section 5).

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use tokio::io::{AsyncRead, AsyncReadExt};

const IPV4: u8 = 1;
const NAME: u8 = 3;
const IPV6: u8 = 4;

/// Reads a host and port, or nothing if the address is of an unknown type.
pub(super) async fn read_address(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<Option<(String, u16)>> {
    let host = match stream.read_u8().await? {
        IPV4 => Ipv4Addr::from_bits(stream.read_u32().await?).to_string(),
        NAME => String::from_utf8_lossy(&read_counted(stream).await?).into_owned(),
        IPV6 => Ipv6Addr::from_bits(stream.read_u128().await?).to_string(),
        _ => return Ok(None),
    };
    Ok(Some((host, stream.read_u16().await?)))
}

pub(super) fn encode_address(address: SocketAddr) -> Vec<u8> {
    let port = address.port().to_be_bytes();
    match address.ip().to_canonical() {
        IpAddr::V4(ip) => [&[IPV4][..], &ip.octets(), &port].concat(),
        IpAddr::V6(ip) => [&[IPV6][..], &ip.octets(), &port].concat(),
    }
}

/// Reads a length of one byte, and that many bytes.
pub(super) async fn read_counted(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; stream.read_u8().await?.into()];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}
