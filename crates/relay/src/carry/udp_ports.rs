//! Chooses the ports of an exit's UDP flows, so that none gets what a destination still sends to an earlier one.

use std::collections::{HashSet, VecDeque};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::time::Instant;
use tollgate_runtime::net;

/// As long as a NAT keeps an idle mapping (RFC 4787, REQ-5).
const QUARANTINE: Duration = Duration::from_secs(120);
/// Room for about 2,000 flows a second.
const MAX_QUARANTINED: usize = 1 << 18;
/// With 9 ports in 10 quarantined for its destination, about 1 flow in 1,000 is refused.
const TRIES: usize = 64;

/// A local port, and a destination.
type Mapping = (u16, SocketAddr);

/// The mappings of flows that have lately ended.
#[derive(Clone, Default)]
pub(super) struct UdpPorts(Arc<Mutex<Quarantine>>);

#[derive(Default)]
struct Quarantine {
    mappings: HashSet<Mapping>,
    by_age: VecDeque<(Instant, Mapping)>,
}

/// A connected socket, whose port is quarantined when it is dropped.
pub(super) struct UdpPort {
    pub socket: UdpSocket,
    mapping: Mapping,
    ports: UdpPorts,
}

impl UdpPorts {
    pub async fn connect(&self, from: IpAddr, to: SocketAddr) -> io::Result<UdpPort> {
        let destination = SocketAddr::new(to.ip().to_canonical(), to.port());
        for _ in 0..TRIES {
            let socket = net::bind_udp((from, 0).into()).await?;
            let mapping = (socket.local_addr()?.port(), destination);
            if self.0.lock().allows(mapping) {
                socket.connect(to).await?;
                // Until now it heard from anyone, such as the destination of the port's last flow.
                let socket = socket.into_std()?;
                while socket.recv(&mut [0]).is_ok() {}
                let socket = UdpSocket::from_std(socket)?;
                return Ok(UdpPort { socket, mapping, ports: self.clone() });
            }
        }
        Err(io::ErrorKind::AddrInUse.into())
    }
}

impl Quarantine {
    fn allows(&mut self, mapping: Mapping) -> bool {
        let is_over = |(ended, _): &mut (Instant, Mapping)| ended.elapsed() >= QUARANTINE;
        while let Some((_, freed)) = self.by_age.pop_front_if(is_over) {
            self.mappings.remove(&freed);
        }
        self.mappings.len() < MAX_QUARANTINED && !self.mappings.contains(&mapping)
    }
}

impl Drop for UdpPort {
    fn drop(&mut self) {
        let mut quarantine = self.ports.0.lock();
        quarantine.mappings.insert(self.mapping);
        quarantine.by_age.push_back((Instant::now(), self.mapping));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_port_serves_one_destination_twice_in_two_minutes() {
        let ports = UdpPorts::default();
        let site: SocketAddr = "127.0.0.1:9".parse().unwrap();
        let mut used = HashSet::new();
        for _ in 0..3000 {
            let port = ports.connect(site.ip(), site).await.unwrap();
            assert!(used.insert(port.socket.local_addr().unwrap()), "a port was used again");
        }
        tokio::time::advance(QUARANTINE).await;
        let _port = ports.connect(site.ip(), site).await.unwrap();
        assert!(ports.0.lock().mappings.is_empty());
    }
}
