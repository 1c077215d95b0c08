//! Chooses the ports of an exit's UDP flows, so that no user gets what a destination still sends to another.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep};
use tollgate_protocol::ChannelId;
use tollgate_runtime::net;

use super::port_log::{PortLog, REWRITE_EVERY};
use super::quarantine::{Mapping, Quarantine};
use super::shared_ports::SharedPorts;
use super::source_address::{Gone, SourceAddresses};
use crate::Config;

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
    pub fn load(config: &Config) -> Self {
        let log = Arc::new(Mutex::new(PortLog::load(config)));
        tokio::spawn(keep_current(Arc::downgrade(&log), config.exit.enabled));
        Self { quarantine: Arc::default(), log, sources: SourceAddresses::default() }
    }

    /// Keeps apart from the other exits that use this table.
    pub fn sharing(self, shared: SharedPorts) -> Self {
        self.log.lock().share(shared);
        self
    }

    /// Whether it knows which ports were in use in the last 2 minutes. Until then it gives out none.
    pub fn is_ready(&self) -> bool {
        self.log.lock().is_complete()
    }

    /// The relay has had no users before this run.
    pub fn handle_first_run(&self) {
        self.log.lock().handle_first_run();
    }

    pub fn connect(&self, user: ChannelId, from: IpAddr, to: SocketAddr) -> io::Result<UdpPort> {
        if !self.is_ready() {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let destination = SocketAddr::new(to.ip().to_canonical(), to.port());
        let candidates = self.quarantine.lock().candidates(user, destination, Instant::now());
        for candidate in candidates {
            let socket = match net::bind_udp_now((from, candidate).into()) {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => continue,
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
}

async fn keep_current(log: Weak<Mutex<PortLog>>, is_exit: bool) {
    let mut was_complete = true;
    loop {
        sleep(REWRITE_EVERY).await;
        let Some(log) = log.upgrade() else { return };
        let mut log = log.lock();
        log.rewrite();
        if is_exit && was_complete && !log.is_complete() {
            tracing::info!(
                "UDP is refused for 2 minutes from the start, since the last run's ports are unknown"
            );
        }
        was_complete = log.is_complete();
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
    use std::time::Duration;

    use tempfile::TempDir;

    use super::*;

    fn config(folder: &TempDir) -> Config {
        Config { data: folder.path().into(), ..Config::default() }
    }

    fn first_run(folder: &TempDir) -> UdpPorts {
        let ports = UdpPorts::load(&config(folder));
        ports.handle_first_run();
        ports
    }

    fn ports_of(ports: &UdpPorts, user: u8, flows: usize) -> HashSet<u16> {
        let site: SocketAddr = "127.0.0.1:9".parse().unwrap();
        let open = |_| ports.connect(ChannelId([user; 32]), site.ip(), site).unwrap().mapping.port;
        (0..flows).map(open).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn no_port_serves_one_destination_twice_in_two_minutes() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(ports_of(&first_run(&folder), 0, 3000).len(), 3000, "a port was used again");
    }

    #[tokio::test(start_paused = true)]
    async fn busy_users_of_one_resolver_shut_nobody_out_and_share_no_port() {
        let folder = tempfile::tempdir().unwrap();
        let ports = first_run(&folder);
        let mut used = HashSet::new();
        for (user, flows) in (0..).zip([35_000, 10_000, 10_000, 10_000, 10]) {
            assert!(ports_of(&ports, user, flows).into_iter().all(|port| used.insert(port)));
        }
    }

    #[tokio::test(start_paused = true)]
    #[cfg(target_os = "linux")]
    async fn quick_restarts_after_a_long_run_serve_everyone_and_share_no_port() {
        let folder = tempfile::tempdir().unwrap();
        let first = first_run(&folder);
        // These have left the quarantine by the first restart.
        ports_of(&first, 0, 100);
        tokio::time::advance(Duration::from_secs(120)).await;
        let used = ports_of(&first, 0, 3000);
        assert_eq!(used.len(), 3000, "a port that the system chose was used again");
        assert_restarts_avoid(used, &folder);
    }

    #[cfg(target_os = "linux")]
    fn assert_restarts_avoid(mut used: HashSet<u16>, folder: &TempDir) {
        for user in 1..12 {
            let ports = ports_of(&UdpPorts::load(&config(folder)), user, 1100);
            assert!(ports.into_iter().all(|port| used.insert(port)), "run {user}");
        }
    }

    #[tokio::test(start_paused = true)]
    #[cfg(target_os = "linux")]
    async fn quick_restarts_share_no_port_that_was_used_119_s_before() {
        let folder = tempfile::tempdir().unwrap();
        let first = first_run(&folder);
        let mut used = ports_of(&first, 0, 100);
        tokio::time::advance(Duration::from_secs(119)).await;
        used.extend(ports_of(&first, 0, 3000));
        assert_restarts_avoid(used, &folder);
    }

    #[tokio::test(start_paused = true)]
    #[cfg(target_os = "linux")]
    async fn a_restarted_exit_gives_nobody_a_port_that_another_user_just_had() {
        let folder = tempfile::tempdir().unwrap();
        let hers = ports_of(&first_run(&folder), 0, 3000);
        let his = ports_of(&UdpPorts::load(&config(&folder)), 1, 3000);
        assert!(hers.is_disjoint(&his), "another user has her port");
    }

    #[tokio::test(start_paused = true)]
    #[cfg(target_os = "linux")]
    async fn an_exit_that_comes_back_with_an_empty_disk_avoids_the_ports_of_a_long_run() {
        let folder = tempfile::tempdir().unwrap();
        let first = first_run(&folder);
        tokio::time::advance(Duration::from_secs(120)).await;
        let hers = ports_of(&first, 0, 3000);
        std::fs::remove_dir_all(folder.path()).unwrap();
        let his = ports_of(&UdpPorts::load(&config(&folder)), 1, 2500);
        assert!(hers.is_disjoint(&his), "another user has her port");
    }

    #[tokio::test(start_paused = true)]
    #[cfg(unix)]
    async fn two_exits_at_one_address_give_nobody_a_port_that_the_others_user_just_had() {
        let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let table = folders[0].path().join("table");
        let start = |place: usize| first_run(&folders[place]).sharing(SharedPorts::at(&table));
        let exits = [start(0), start(1)];
        let mut used = HashSet::new();
        let mut serve = |exit: &UdpPorts| {
            assert!(ports_of(exit, 0, 1000).into_iter().all(|port| used.insert(port)));
        };
        exits.iter().for_each(&mut serve);
        std::fs::remove_file(&table).unwrap();
        exits.iter().for_each(|exit| exit.log.lock().rewrite());
        exits.iter().for_each(&mut serve);
        // A new key takes their place.
        drop(exits);
        serve(&start(2));
    }

    /// It has lost its memory too, as after a reboot or a move.
    #[tokio::test(start_paused = true)]
    async fn an_exit_that_has_lost_its_disk_gives_nobody_a_port_that_another_user_just_had() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        ports_of(&first_run(&folders[0]), 0, 3000);
        let next = UdpPorts::load(&config(&folders[1]));
        let site: SocketAddr = "127.0.0.1:9".parse().unwrap();
        for second in 0..120 {
            let flow = next.connect(ChannelId([1; 32]), site.ip(), site);
            assert!(flow.is_err(), "another user may have her port after {second} s");
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        assert_eq!(ports_of(&next, 1, 3000).len(), 3000);
    }
}
