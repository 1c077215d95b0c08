//! How the hosts of a run agree on the few things that do not follow from the scenario.
//!
//! The first host keeps a key-value store. It posts the network that it founded, the moment at which
//! epoch 0 began and who leads when an event needs to know; the others post that they are ready,
//! and at the end what they saw. All of it is data: each host works out for itself what to run.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use parking_lot::{Condvar, Mutex};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};

use crate::libc_shim;

/// How long a host keeps trying to reach the first. Once it has, it waits for as long as that lives.
const TIMEOUT: Duration = Duration::from_secs(900);
const KEEPALIVE: Duration = Duration::from_secs(20);
/// Asked for by this name, the store tells the time.
const TIME: &str = "time";
const TIME_SAMPLES: usize = 64;
const MAX_VALUE_BYTES: u64 = 1 << 30;

/// The machines that share a run.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Many hosts")]
pub struct Hosts {
    /// Share the run among these hosts. Start the same command on each; the first writes the report.
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires = "host_index")]
    hosts: Vec<String>,
    /// This host's place in `--hosts`, from 0.
    #[arg(long, requires = "hosts")]
    host_index: Option<usize>,
    /// In the full form, how many hosts after the load's run only witnesses.
    #[arg(long, default_value_t = 0, value_name = "COUNT", requires = "hosts")]
    pub witness_hosts: usize,
    /// The first of the ports on which the hosts talk.
    #[arg(long, default_value_t = 7400)]
    port: u16,
}

/// One host's view of the store.
#[derive(Debug)]
pub enum Coordinator {
    /// This host keeps it.
    Here(Arc<Store>),
    /// That one does.
    There(SocketAddr),
}

/// What has been posted, by name.
#[derive(Debug, Default)]
pub struct Store {
    values: Mutex<HashMap<String, Arc<Vec<u8>>>>,
    changed: Condvar,
}

impl Hosts {
    /// This host's place.
    pub fn here(&self) -> usize {
        self.host_index.unwrap_or(0)
    }

    /// Each host's address, with the port so many after the first. A run on one machine has none.
    pub fn addresses(&self, port_offset: u16) -> anyhow::Result<Vec<SocketAddr>> {
        ensure!(
            self.host_index.is_none_or(|index| index < self.hosts.len()),
            "--host-index is past the last host"
        );
        let port = self.port.checked_add(port_offset).context("--port is too high")?;
        let resolve = |host: &String| {
            let found = (host.as_str(), port).to_socket_addrs().ok();
            found
                .and_then(|mut addresses| addresses.find(SocketAddr::is_ipv4))
                .with_context(|| format!("{host} has no IPv4 address"))
        };
        self.hosts.iter().map(resolve).collect()
    }
}

impl Coordinator {
    /// The store of these hosts, for the one in this place. With no hosts, this one is alone.
    pub fn open(hosts: &[SocketAddr], here: usize) -> anyhow::Result<Self> {
        let Some(&first) = hosts.first() else { return Ok(Self::Here(Arc::default())) };
        if here > 0 {
            return Ok(Self::There(first));
        }
        let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, first.port()))
            .with_context(|| format!("cannot listen on TCP port {}", first.port()))?;
        // Every host may call at the same moment.
        SockRef::from(&listener).listen(hosts.len().max(128) as i32)?;
        Ok(Self::keep(listener, hosts))
    }

    /// Puts this process's clocks with the first host's, and returns how far it moved them.
    pub fn set_clock(&self) -> anyhow::Result<i64> {
        let behind_ns = self.first_hosts_lead_ns(libc_shim::true_time_ns)?;
        libc_shim::set_host_behind_ns(libc_shim::host_behind_ns() + behind_ns);
        Ok(behind_ns)
    }

    /// Waits a while and compares the clocks again. If it has to move this host's, it returns how far
    /// that is now put on. Clocks drift apart by up to 3 ms a minute, which would lengthen round trips,
    /// and put receipts in the wrong epoch.
    pub fn correct_drift(&self) -> Option<i64> {
        const EVERY: Duration = Duration::from_secs(20);
        const TOLERATED_NS: i64 = 2_000_000;
        std::thread::sleep(EVERY);
        let lead_ns = self.first_hosts_lead_ns(libc_shim::true_time_ns).ok()?;
        (lead_ns.abs() > TOLERATED_NS).then(|| {
            // A busy network gives a lopsided round trip, so no one reading moves the clock far.
            let behind_ns = libc_shim::host_behind_ns() + lead_ns.signum() * TOLERATED_NS;
            libc_shim::set_host_behind_ns(behind_ns);
            behind_ns
        })
    }

    /// Says that the host in this place has got to some point, and does not wait for the others.
    pub fn reach(&self, point: &str, here: usize) -> anyhow::Result<()> {
        self.post(&on_host(point, here), &())
    }

    /// Waits until so many hosts have got this far, or none has for some time, and returns those that did not.
    pub fn barrier(
        &self,
        point: &str,
        hosts: usize,
        here: usize,
        silence: Duration,
    ) -> anyhow::Result<Vec<usize>> {
        self.reach(point, here)?;
        self.agree(point, || Ok(self.missing_hosts(hosts, |host| on_host(point, host), silence)))
    }

    /// How far the first host's clock is ahead of this one, to within half the quickest round trip.
    /// Hosts' clocks differ by tens of milliseconds, which decide what epoch a receipt was given in.
    fn first_hosts_lead_ns(&self, clock: impl Fn() -> i64) -> anyhow::Result<i64> {
        let Self::There(first) = *self else { return Ok(0) };
        let mut stream = open(first, TIME, &[])?;
        let mut sample = || {
            let asked = clock();
            let mut told = [0; 8];
            stream.write_all(&[0])?;
            stream.read_exact(&mut told)?;
            let round_trip = clock() - asked;
            io::Result::Ok((round_trip, i64::from_be_bytes(told) - asked - round_trip / 2))
        };
        let samples = (0..TIME_SAMPLES).map(|_| sample()).collect::<Result<Vec<_>, _>>();
        let samples = samples.context("the first host did not tell the time")?;
        Ok(samples.into_iter().min().map_or(0, |(_, lead)| lead))
    }

    /// Posts a value.
    pub fn post(&self, name: &str, value: &impl Serialize) -> anyhow::Result<()> {
        self.post_bytes(name, &serde_json::to_vec(value)?)
    }

    /// Waits for a value.
    pub fn read<T: DeserializeOwned>(&self, name: &str) -> anyhow::Result<T> {
        Ok(serde_json::from_slice(&self.read_bytes(name)?)?)
    }

    /// Which of so many hosts have not posted their value, once none has for this long. Only the first
    /// host can tell.
    pub fn missing_hosts(
        &self,
        hosts: usize,
        name: impl Fn(usize) -> String,
        silence: Duration,
    ) -> Vec<usize> {
        let Self::Here(store) = self else { return Vec::new() };
        let mut missing: Vec<_> = (0..hosts).collect();
        let mut values = store.values.lock();
        let mut deadline = Instant::now() + silence;
        loop {
            let before = missing.len();
            missing.retain(|&host| !values.contains_key(&name(host)));
            if missing.len() < before {
                deadline = Instant::now() + silence;
            }
            if missing.is_empty() || store.changed.wait_until(&mut values, deadline).timed_out() {
                return missing;
            }
        }
    }

    /// The value that the first host works out, on every host.
    pub fn agree<T: Serialize + DeserializeOwned>(
        &self,
        name: &str,
        decide: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        if matches!(self, Self::Here(_)) {
            // A failure is posted too, so that the others do not wait in vain.
            self.post(name, &decide().map_err(|error| format!("{error:#}")))?;
        }
        self.read::<Result<T, String>>(name)?.map_err(anyhow::Error::msg)
    }

    /// Posts some bytes. They are kept compressed: hundreds of hosts' records come to gigabytes.
    pub fn post_bytes(&self, name: &str, bytes: &[u8]) -> anyhow::Result<()> {
        let compressed = zstd::encode_all(bytes, zstd::DEFAULT_COMPRESSION_LEVEL)?;
        match self {
            Self::Here(store) => store.insert(name, compressed),
            Self::There(first) => drop(ask(*first, name, &compressed)?),
        }
        Ok(())
    }

    /// Waits for some bytes.
    pub fn read_bytes(&self, name: &str) -> anyhow::Result<Vec<u8>> {
        let compressed = match self {
            Self::Here(store) => store.wait(name),
            Self::There(first) => Arc::new(ask(*first, name, &[])?),
        };
        Ok(zstd::decode_all(compressed.as_slice())?)
    }

    /// Keeps the store here, for these hosts alone.
    fn keep(listener: TcpListener, hosts: &[SocketAddr]) -> Self {
        let store = Arc::new(Store::default());
        let hosts = hosts.to_vec();
        let shared = store.clone();
        std::thread::spawn(move || {
            let known = |peer: SocketAddr| hosts.iter().any(|host| host.ip() == peer.ip());
            for stream in
                listener.incoming().flatten().filter(|stream| stream.peer_addr().is_ok_and(known))
            {
                let shared = shared.clone();
                std::thread::spawn(move || shared.serve(stream));
            }
        });
        Self::Here(store)
    }
}

impl Store {
    fn insert(&self, name: &str, bytes: Vec<u8>) {
        self.values.lock().insert(name.to_owned(), Arc::new(bytes));
        self.changed.notify_all();
    }

    fn wait(&self, name: &str) -> Arc<Vec<u8>> {
        let mut values = self.values.lock();
        self.changed.wait_while(&mut values, |values| !values.contains_key(name));
        values[name].clone()
    }

    /// A name with bytes posts them, and a name alone asks for them.
    fn serve(&self, mut stream: TcpStream) -> io::Result<()> {
        let name = String::from_utf8(receive(&mut stream)?).map_err(io::Error::other)?;
        let bytes = receive(&mut stream)?;
        if name == TIME {
            stream.set_nodelay(true)?;
            while stream.read(&mut [0])? > 0 {
                stream.write_all(&libc_shim::true_time_ns().to_be_bytes())?;
            }
            return Ok(());
        }
        if bytes.is_empty() {
            return send(&mut stream, &self.wait(&name));
        }
        send(&mut stream, &[])?;
        self.insert(&name, bytes);
        Ok(())
    }
}

/// The name under which one host posts its own value.
pub fn on_host(name: &str, host: usize) -> String {
    format!("{name} on host {host}")
}

fn ask(first: SocketAddr, name: &str, bytes: &[u8]) -> anyhow::Result<Vec<u8>> {
    let mut stream = open(first, name, bytes)?;
    receive(&mut stream).with_context(|| format!("the first host gave no word of {name}"))
}

fn open(first: SocketAddr, name: &str, bytes: &[u8]) -> anyhow::Result<TcpStream> {
    let began = Instant::now();
    let mut stream = loop {
        match TcpStream::connect(first) {
            Err(_) if began.elapsed() < TIMEOUT => std::thread::sleep(Duration::from_millis(500)),
            connected => break connected.context("cannot reach the first host")?,
        }
    };
    stream.set_nodelay(true)?;
    // Otherwise a first host that lost its power would be waited for for ever.
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
    SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
    send(&mut stream, name.as_bytes())?;
    send(&mut stream, bytes)?;
    Ok(stream)
}

fn send(stream: &mut TcpStream, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(&(bytes.len() as u64).to_be_bytes())?;
    stream.write_all(bytes)
}

fn receive(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut length = [0; 8];
    stream.read_exact(&mut length)?;
    let length = u64::from_be_bytes(length);
    let mut bytes = Vec::new();
    let read = stream.take(length.min(MAX_VALUE_BYTES)).read_to_end(&mut bytes)?;
    if read as u64 == length { Ok(bytes) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::libc_shim::true_time_ns;

    #[test]
    fn the_first_host_names_those_that_never_posted_and_reads_the_rest() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let hosts = [listener.local_addr().unwrap(); 3];
        let first = Coordinator::keep(listener, &hosts);
        let name = |host| format!("record of host {host}");
        first.post(&name(0), &()).unwrap();
        Coordinator::open(&hosts, 2).unwrap().post_bytes(&name(2), &[7; 100_000]).unwrap();
        assert_eq!(first.read_bytes(&name(2)).unwrap(), [7; 100_000]);
        assert_eq!(first.missing_hosts(3, name, Duration::from_millis(10)), [1]);
    }

    #[test]
    fn a_host_finds_how_far_its_clock_is_behind_the_first_hosts() {
        const HOUR_NS: i64 = 3_600_000_000_000;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let hosts = [listener.local_addr().unwrap(); 2];
        let _board = Coordinator::keep(listener, &hosts);
        let second = Coordinator::open(&hosts, 1).unwrap();
        let began = Instant::now();
        let lead = second.first_hosts_lead_ns(|| true_time_ns() - HOUR_NS).unwrap();
        let error = Duration::from_nanos(lead.abs_diff(HOUR_NS));
        assert!(error <= began.elapsed() / TIME_SAMPLES as u32, "{error:?}");
    }
}
