//! Chooses the ports of an exit's UDP flows, so that no user gets what a destination still sends to another.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::time::Instant;
use tollgate_protocol::ChannelId;
use tollgate_runtime::net;

use super::port_range::PortRange;
use super::quarantine::{Mapping, Quarantine};

/// Clones share them.
#[derive(Clone)]
pub(super) struct UdpPorts {
    quarantine: Arc<Mutex<Quarantine>>,
    range: Arc<Mutex<PortRange>>,
}

/// A connected socket, whose port is quarantined when it is dropped.
pub(super) struct UdpPort {
    pub socket: UdpSocket,
    user: ChannelId,
    mapping: Mapping,
    ports: UdpPorts,
}

impl UdpPorts {
    pub fn load(folder: &Path) -> Self {
        Self { quarantine: Arc::default(), range: Arc::new(Mutex::new(PortRange::load(folder))) }
    }

    pub fn connect(&self, user: ChannelId, from: IpAddr, to: SocketAddr) -> io::Result<UdpPort> {
        loop {
            if let Some(port) = self.try_connect(user, from, to)? {
                return Ok(port);
            }
            if !self.range.lock().grow() {
                return Err(io::ErrorKind::AddrInUse.into());
            }
        }
    }

    fn try_connect(
        &self,
        user: ChannelId,
        from: IpAddr,
        to: SocketAddr,
    ) -> io::Result<Option<UdpPort>> {
        let range_size = self.range.lock().full_size();
        let destination = SocketAddr::new(to.ip().to_canonical(), to.port());
        let candidates =
            self.quarantine.lock().candidates(user, destination, range_size, Instant::now());
        for candidate in candidates {
            let socket = match net::bind_udp_now((from, candidate).into()) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => continue,
                socket => socket?.into_std()?,
            };
            let mapping = Mapping { port: socket.local_addr()?.port(), destination };
            let is_in_range = self.range.lock().contains(mapping.port);
            if is_in_range && self.quarantine.lock().take(user, candidate, mapping) {
                let socket = connect_empty(socket, to).inspect_err(|_| {
                    self.quarantine.lock().insert(user, mapping, Instant::now())
                })?;
                return Ok(Some(UdpPort { socket, user, mapping, ports: self.clone() }));
            }
        }
        Ok(None)
    }
}

impl Drop for UdpPort {
    fn drop(&mut self) {
        self.ports.quarantine.lock().insert(self.user, self.mapping, Instant::now());
    }
}

/// Until it is connected, a socket hears from anyone, such as the destination of the port's last flow.
fn connect_empty(socket: std::net::UdpSocket, to: SocketAddr) -> io::Result<UdpSocket> {
    socket.connect(to)?;
    while socket.recv(&mut [0]).is_ok() {}
    UdpSocket::from_std(socket)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    async fn long_running() -> UdpPorts {
        let ports = UdpPorts::load(tempfile::tempdir().unwrap().path());
        tokio::time::advance(std::time::Duration::from_secs(120)).await;
        ports
    }

    fn ports_of(ports: &UdpPorts, user: u8, flows: usize) -> HashSet<u16> {
        let site: SocketAddr = "127.0.0.1:9".parse().unwrap();
        let open = |_| ports.connect(ChannelId([user; 32]), site.ip(), site).unwrap().mapping.port;
        (0..flows).map(open).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn no_port_serves_one_destination_twice_in_two_minutes() {
        assert_eq!(ports_of(&long_running().await, 0, 3000).len(), 3000, "a port was used again");
    }

    #[tokio::test(start_paused = true)]
    async fn busy_users_of_one_resolver_shut_nobody_out_and_share_no_port() {
        let folder = tempfile::tempdir().unwrap();
        for ports in [long_running().await, UdpPorts::load(folder.path())] {
            let mut used = HashSet::new();
            for (user, flows) in (0..).zip([35_000, 10_000, 10_000, 10_000, 10]) {
                assert!(ports_of(&ports, user, flows).into_iter().all(|port| used.insert(port)));
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn quick_restarts_after_a_long_run_serve_everyone_and_share_no_port() {
        let folder = tempfile::tempdir().unwrap();
        let first = UdpPorts::load(folder.path());
        let mut used = ports_of(&first, 0, 100);
        tokio::time::advance(std::time::Duration::from_secs(120)).await;
        used.extend(ports_of(&first, 0, 3000));
        for user in 1..8 {
            let ports = ports_of(&UdpPorts::load(folder.path()), user, 30);
            assert!(ports.into_iter().all(|port| used.insert(port)), "run {user}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_exit_that_comes_back_with_an_empty_disk_avoids_the_ports_of_a_long_run() {
        let hers = ports_of(&long_running().await, 0, 3000);
        let folder = tempfile::tempdir().unwrap();
        assert!(hers.is_disjoint(&ports_of(&UdpPorts::load(folder.path()), 1, 1000)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_restarted_exit_gives_nobody_a_port_that_another_user_just_had() {
        let folder = tempfile::tempdir().unwrap();
        let [hers, his] = [0, 1].map(|user| ports_of(&UdpPorts::load(folder.path()), user, 3000));
        assert!(hers.is_disjoint(&his), "another user has her port");
    }
}
