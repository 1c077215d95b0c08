//! SOCKS4 and SOCKS4a, for programs that have nothing newer. Only 4a leaves names to the exit.

use std::io;
use std::net::Ipv4Addr;

use tokio::io::{AsyncRead, AsyncReadExt};
use tollgate_transport::Target;

pub(super) const VERSION: u8 = 4;
pub(super) const GRANTED: [u8; 8] = [0, 90, 0, 0, 0, 0, 0, 0];
pub(super) const REJECTED: [u8; 8] = [0, 91, 0, 0, 0, 0, 0, 0];
const CONNECT: u8 = 1;
const LONGEST_NAME: usize = 255;

/// Reads what follows the version, and returns where it leads if it is a `CONNECT`.
pub(super) async fn read_request(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<Option<Target>> {
    let command = stream.read_u8().await?;
    let port = stream.read_u16().await?;
    let address = Ipv4Addr::from_bits(stream.read_u32().await?);
    let _user = read_name(stream).await?;
    let host = match address.octets() {
        [0, 0, 0, 1..=u8::MAX] => read_name(stream).await?,
        _ => address.to_string(),
    };
    Ok((command == CONNECT).then_some(Target::Host { host, port }))
}

async fn read_name(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<String> {
    let mut name = Vec::new();
    while name.len() <= LONGEST_NAME {
        match stream.read_u8().await? {
            0 => return Ok(String::from_utf8_lossy(&name).into_owned()),
            byte => name.push(byte),
        }
    }
    Err(io::ErrorKind::InvalidData.into())
}
