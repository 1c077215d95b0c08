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

use super::port_log::PortLog;
use super::quarantine::{ANY_PORT, Mapping, Quarantine};
use super::source_address::{Gone, SourceAddresses};

/// By default, Linux chooses no port from here up.
const FIRST_SPARE: u16 = 61_000;
/// With 2 in 3 of them taken, about 1 flow in 400,000 finds none.
const SPARE_DRAWS: usize = 32;

/// Clones share them.
#[derive(Clone)]
pub(super) struct UdpPorts {
    quarantine: Arc<Mutex<Quarantine>>,
    log: Arc<Mutex<PortLog>>,
    sources: SourceAddresses,
}

/// A connected socket, whose port is quarantined when it is dropped.
pub(super) struct UdpPort {
    pub socket: UdpSocket,
    /// Connecting has fixed its source address, and the system does not say when that is lost.
    pub source_gone: Gone,
    user: ChannelId,
    mapping: Mapping,
    ports: UdpPorts,
}

impl UdpPorts {
    pub fn load(folder: &Path) -> Self {
        let log = Arc::new(Mutex::new(PortLog::load(folder)));
        Self { quarantine: Arc::default(), log, sources: SourceAddresses::default() }
    }

    pub fn connect(&self, user: ChannelId, from: IpAddr, to: SocketAddr) -> io::Result<UdpPort> {
        let destination = SocketAddr::new(to.ip().to_canonical(), to.port());
        let candidates = self.quarantine.lock().candidates(user, destination, Instant::now());
        let mut spares = self.spare_ports(destination);
        for candidate in candidates {
            let spare = if candidate == ANY_PORT { spares.next() } else { None };
            let socket = match net::bind_udp_now((from, spare.unwrap_or(candidate)).into()) {
                Err(error) if spare.is_some() || error.kind() == io::ErrorKind::AddrInUse => {
                    continue;
                }
                socket => socket?.into_std()?,
            };
            let mapping = Mapping { port: socket.local_addr()?.port(), destination };
            let is_inherited = self.log.lock().is_inherited(mapping);
            if !is_inherited && self.quarantine.lock().take(user, candidate, mapping) {
                let (socket, source) = connect_empty(socket, to).inspect_err(|_| {
                    self.quarantine.lock().insert(user, mapping, Instant::now())
                })?;
                self.log.lock().handle_open(mapping);
                let source_gone = self.sources.until_gone(source, net::has_lost_address);
                return Ok(UdpPort { socket, source_gone, user, mapping, ports: self.clone() });
            }
        }
        Err(io::ErrorKind::AddrInUse.into())
    }

    /// The ports to try before the system's choice. The log of the last run may be lost, or may lack its end.
    fn spare_ports(&self, destination: SocketAddr) -> impl Iterator<Item = u16> {
        let draws = if self.log.lock().is_new_run() { SPARE_DRAWS } else { 0 };
        let draw = |_| tollgate_runtime::random_range(FIRST_SPARE..=u16::MAX);
        (0..draws).map(draw).filter(move |&port| {
            let mapping = Mapping { port, destination };
            let is_inherited = self.log.lock().is_inherited(mapping);
            !is_inherited && !self.quarantine.lock().contains(mapping)
        })
    }
}

impl Drop for UdpPort {
    fn drop(&mut self) {
        self.ports.log.lock().handle_close(self.mapping);
        self.ports.quarantine.lock().insert(self.user, self.mapping, Instant::now());
    }
}

/// Until it is connected, a socket hears from anyone, such as the destination of the port's last flow.
/// Returns it with the source address that it then has.
fn connect_empty(socket: std::net::UdpSocket, to: SocketAddr) -> io::Result<(UdpSocket, IpAddr)> {
    socket.connect(to)?;
    while socket.recv(&mut [0]).is_ok() {}
    let source = socket.local_addr()?.ip();
    Ok((UdpSocket::from_std(socket)?, source))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn ports_of(ports: &UdpPorts, user: u8, flows: usize) -> HashSet<u16> {
        let site: SocketAddr = "127.0.0.1:9".parse().unwrap();
        let open = |_| ports.connect(ChannelId([user; 32]), site.ip(), site).unwrap().mapping.port;
        (0..flows).map(open).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn no_port_serves_one_destination_twice_in_two_minutes() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(
            ports_of(&UdpPorts::load(folder.path()), 0, 3000).len(),
            3000,
            "a port was used again"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn busy_users_of_one_resolver_shut_nobody_out_and_share_no_port() {
        let folder = tempfile::tempdir().unwrap();
        let ports = UdpPorts::load(folder.path());
        let mut used = HashSet::new();
        for (user, flows) in (0..).zip([35_000, 10_000, 10_000, 10_000, 10]) {
            assert!(ports_of(&ports, user, flows).into_iter().all(|port| used.insert(port)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn quick_restarts_after_a_long_run_serve_everyone_and_share_no_port() {
        let folder = tempfile::tempdir().unwrap();
        let first = UdpPorts::load(folder.path());
        // These have left the quarantine by the first restart.
        ports_of(&first, 0, 100);
        tokio::time::advance(std::time::Duration::from_secs(120)).await;
        let used = ports_of(&first, 0, 3000);
        assert_eq!(used.len(), 3000, "a port that the system chose was used again");
        assert_restarts_avoid(used, folder.path());
    }

    fn assert_restarts_avoid(mut used: HashSet<u16>, folder: &Path) {
        for user in 1..12 {
            let ports = ports_of(&UdpPorts::load(folder), user, 1100);
            assert!(ports.into_iter().all(|port| used.insert(port)), "run {user}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn quick_restarts_share_no_port_that_was_used_119_s_before() {
        let folder = tempfile::tempdir().unwrap();
        let first = UdpPorts::load(folder.path());
        let mut used = ports_of(&first, 0, 100);
        tokio::time::advance(std::time::Duration::from_secs(119)).await;
        used.extend(ports_of(&first, 0, 3000));
        assert_restarts_avoid(used, folder.path());
    }

    #[tokio::test(start_paused = true)]
    async fn a_restarted_exit_gives_nobody_a_port_that_another_user_just_had() {
        let folder = tempfile::tempdir().unwrap();
        let [hers, his] = [0, 1].map(|user| ports_of(&UdpPorts::load(folder.path()), user, 3000));
        assert!(hers.is_disjoint(&his), "another user has her port");
    }

    #[tokio::test(start_paused = true)]
    #[cfg(target_os = "linux")]
    async fn an_exit_that_comes_back_with_an_empty_disk_avoids_the_ports_of_a_long_run() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let first = UdpPorts::load(folders[0].path());
        tokio::time::advance(std::time::Duration::from_secs(120)).await;
        let hers = ports_of(&first, 0, 3000);
        let his = ports_of(&UdpPorts::load(folders[1].path()), 1, 2500);
        assert!(hers.is_disjoint(&his), "another user has her port");
    }

    /// Open: see `journal/bugs/bug-device-10-restart-forgets-ports.md`.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "another user has her port")]
    async fn an_exit_that_has_lost_its_disk_gives_nobody_a_port_that_another_user_just_had() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let hers = ports_of(&UdpPorts::load(folders[0].path()), 0, 3000);
        let his = ports_of(&UdpPorts::load(folders[1].path()), 1, 3000);
        assert!(hers.is_disjoint(&his), "another user has her port");
    }
}
