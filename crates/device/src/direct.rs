//! Reaches what is on the bypass list, with no relay.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use tollgate_client::direct::Bypassed;

use crate::dns::{Resolvers, Transport};
use crate::tun::Ends;

/// A destination that is reached directly.
pub(crate) enum Direct {
    Address,
    /// The system's own lookup would come back to this interface.
    Name(String, Arc<Resolvers>),
}

impl Direct {
    pub fn between(self, ends: Ends, transport: Transport) -> Bypassed {
        let look_up = async move {
            let Self::Name(name, resolvers) = self else { return Ok(vec![ends.destination]) };
            let found = resolvers.look_up(&name).await?;
            Ok(found.into_iter().map(|ip| SocketAddr::new(ip, ends.destination.port())).collect())
        };
        Bypassed::new(look_up, move || !has_socket_here(ends, transport))
    }
}

/// Whether a socket of this machine is connected between these ends. A source address would not tell, since a NAT on
/// this machine gives its guests one of its own.
fn has_socket_here(ends: Ends, transport: Transport) -> bool {
    let tables = match transport {
        Transport::Tcp => ["/proc/net/tcp", "/proc/net/tcp6"],
        Transport::Udp => ["/proc/net/udp", "/proc/net/udp6"],
    };
    tables.iter().flat_map(std::fs::read_to_string).any(|table| is_listed(ends, &table))
}

fn is_listed(Ends { application, destination }: Ends, table: &str) -> bool {
    let wanted = [application, destination].map(|end| Some((end.ip().to_canonical(), end.port())));
    table.lines().any(|line| line.split_whitespace().skip(1).take(2).map(parse_end).eq(wanted))
}

/// An address is written as 32-bit words in the machine's byte order.
fn parse_end(text: &str) -> Option<(IpAddr, u16)> {
    let (words, port) = text.split_once(':')?;
    let mut bytes = Vec::new();
    for at in (0..words.len()).step_by(8) {
        bytes.extend(u32::from_str_radix(words.get(at..at + 8)?, 16).ok()?.to_ne_bytes());
    }
    let v4 = <[u8; 4]>::try_from(&bytes[..]).map(IpAddr::from);
    let address = v4.or(<[u8; 16]>::try_from(&bytes[..]).map(IpAddr::from)).ok()?;
    Some((address.to_canonical(), u16::from_str_radix(port, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream, UdpSocket};

    use super::*;

    #[test]
    fn only_a_socket_with_both_ends_is_this_machines() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let destination = listener.local_addr().unwrap();
        let own = TcpStream::connect(destination).unwrap();
        let ends = Ends { application: own.local_addr().unwrap(), destination };
        assert!(has_socket_here(ends, Transport::Tcp));
        assert!(!has_socket_here(ends, Transport::Udp));
        // A guest behind a NAT here can choose a port that some local socket holds.
        let elsewhere = ([198, 19, 0, 1], 631).into();
        assert!(!has_socket_here(Ends { destination: elsewhere, ..ends }, Transport::Tcp));
    }

    /// Open: see `journal/bugs/bug-endings-4-own-sendto-taken-for-a-guests.md`.
    #[test]
    #[should_panic(expected = "it is taken for a guest")]
    fn an_unconnected_socket_that_has_sent_is_this_machines() {
        let [own, site] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [application, destination] = [&own, &site].map(|socket| socket.local_addr().unwrap());
        own.send_to(b"x", destination).unwrap();
        let ends = Ends { application, destination };
        assert!(has_socket_here(ends, Transport::Udp), "it is taken for a guest");
    }
}
