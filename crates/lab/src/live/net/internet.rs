//! The lab's internet: it takes each packet off one wire, loses or delays it, and puts it on another.
//!
//! Many kernels lack netem, and none could give thousands of users a round trip each without thousands
//! of queues. The kernel shapes each relay's and prober's [`Link`](super::Link), and only users' and
//! validators' [`Shaper`] are kept here. It notes how long it was too busy to keep time, since a run
//! in which it set the limits is void.
//!
//! Packets for members on other hosts travel in UDP, several to a datagram, after their delay.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::fs::File;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::time::{Duration, Instant};

use anyhow::Context;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::sys::socket::{setsockopt, sockopt};
use parking_lot::RwLock;
use rand::RngExt;

use super::link::OFFLOAD_HEADER;
use super::shaper::{Direction, Shaper};
use super::{Cause, Cut, NetworkFaults};
use crate::live::address::{CLONE_ADDRESS, Layout, Owner};
use crate::population::{Member, Population};
use crate::rng_seed::Prng;
use crate::scenario::Scenario;

/// A round of work that ends this late has distorted the links.
const TOLERATED_LAG: Duration = Duration::from_millis(25);
/// A thread that works for this much of a second, though in short rounds, has let its wires fill.
const TOLERATED_WORK: Duration = Duration::from_millis(950);
/// One busy wire must not starve the others.
const PACKETS_PER_TURN: usize = 64;
const DATAGRAM_BYTES: usize = 32 << 10;
const TUNNEL: u64 = u64::MAX;

/// This host's part of the internet.
#[derive(Debug)]
pub struct Internet {
    /// The links that have no router.
    pub shaper: Shaper,
    all: Arc<Population>,
    layout: Layout,
    hosts: Vec<SocketAddr>,
    /// One way, between regions.
    delays: Vec<Vec<Duration>>,
    wires: HashMap<Wire, Vec<File>>,
    faults: RwLock<Arc<NetworkFaults>>,
    user_addresses: Vec<AtomicU8>,
    probed_bytes: Vec<AtomicU64>,
    lag_us: Vec<AtomicU64>,
}

/// Names a wire on this host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Wire {
    /// A validator's or a prober's, or the first or second of a relay.
    Own(Member, u8),
    /// All users'.
    Users,
    /// The destinations' and the lab's.
    Outside,
}

impl Internet {
    /// Joins the wires up, on so many threads. They run until the process ends.
    pub fn start(
        scenario: &Scenario,
        all: Arc<Population>,
        layout: Layout,
        hosts: Vec<SocketAddr>,
        wires: HashMap<Wire, Vec<File>>,
        threads: usize,
    ) -> anyhow::Result<Arc<Self>> {
        let regions = 0..scenario.network.regions.len().max(1);
        let delay = |a, b| Duration::from_secs_f64(scenario.network.rtt_ms(a, b).max(0.0) / 2e3);
        let internet = Arc::new(Self {
            delays: regions
                .clone()
                .map(|a| regions.clone().map(|b| delay(a, b)).collect())
                .collect(),
            user_addresses: all.users.iter().map(|_| AtomicU8::default()).collect(),
            probed_bytes: all.relays.iter().map(|_| AtomicU64::default()).collect(),
            lag_us: (0..threads).map(|_| AtomicU64::default()).collect(),
            faults: RwLock::default(),
            shaper: Shaper::new(&all),
            all,
            layout,
            hosts,
            wires,
        });
        for place in 0..threads {
            let tunnel = internet.hosts.get(layout.here).map(|here| open_tunnel(here.port()));
            let forwarder = Forwarder {
                internet: internet.clone(),
                place,
                tunnel: tunnel.transpose()?,
                outbox: vec![Vec::new(); internet.hosts.len()],
                in_flight: BinaryHeap::new(),
                packets: 0,
                luck: scenario.rng_seed.prng("loss", layout.here * threads + place),
            };
            std::thread::Builder::new().name("internet".to_owned()).spawn(move || {
                let Err(error) = forwarder.run();
                tracing::error!("the lab's internet failed: {error:#}");
                std::process::exit(2);
            })?;
        }
        Ok(internet)
    }

    /// Makes a cut, or with `None`, mends it.
    pub fn cut(&self, cause: Cause, cut: Option<Cut>) {
        Arc::make_mut(&mut self.faults.write()).set(cause, cut);
    }

    /// The cuts in force.
    pub fn faults(&self) -> Arc<NetworkFaults> {
        self.faults.read().clone()
    }

    /// Which of its addresses a user has.
    pub fn user_address(&self, user: usize) -> u8 {
        self.user_addresses[user].load(Relaxed)
    }

    /// Gives a user another of its addresses. Nothing more is heard from the old one.
    pub fn move_user(&self, user: usize, which: u8) {
        self.user_addresses[user].store(which, Relaxed);
    }

    /// The payload that a relay's link has sent to probers so far.
    pub fn probed_bytes(&self, link: usize) -> u64 {
        self.probed_bytes[link].load(Relaxed)
    }

    /// For how long the busiest thread has been behind.
    pub fn lag(&self) -> Duration {
        Duration::from_micros(self.lag_us.iter().map(|lag| lag.load(Relaxed)).max().unwrap_or(0))
    }

    fn owner(&self, address: Ipv4Addr) -> Option<Owner> {
        let owner = match Owner::of(address)? {
            // To the internet, all of the identities on a link are its owner.
            Owner::Member(Member::Relay(index), 2..) => {
                Owner::Member(Member::Relay(self.all.relays.get(index)?.link), 0)
            }
            owner => owner,
        };
        Some(owner).filter(|owner| match *owner {
            Owner::Member(Member::Validator(index), _) => index < self.all.validators.len(),
            Owner::Member(Member::Relay(index), _) => index < self.all.relays.len(),
            Owner::Member(Member::Prober(index), _) => index < self.all.probers.len(),
            Owner::Member(Member::User(index), _) => index < self.all.users.len(),
            Owner::Observer(host) => host < self.layout.hosts,
            Owner::Origin(_) => true,
        })
    }

    fn ends(&self, packet: &[u8]) -> Option<(Owner, Owner)> {
        let header =
            packet.get(OFFLOAD_HEADER..OFFLOAD_HEADER + 20).filter(|header| header[0] >> 4 == 4)?;
        let at = |at: usize| self.owner((*header[at..].first_chunk::<4>()?).into());
        at(12).zip(at(16))
    }

    /// How long a packet takes, unless it is lost.
    fn fate(
        &self,
        from: Owner,
        to: Owner,
        faults: &NetworkFaults,
        luck: &mut Prng,
    ) -> Option<Duration> {
        if let Owner::Member(Member::User(user), which) = from
            && ![self.user_address(user), CLONE_ADDRESS].contains(&which)
        {
            return None;
        }
        let member = |owner| if let Owner::Member(member, _) = owner { Some(member) } else { None };
        let from = member(from);
        let to = member(to);
        if !faults.passes(from, to) {
            return None;
        }
        let region = |member| self.all.traits(member).region;
        let mut delay =
            from.zip(to).map_or(Duration::ZERO, |(a, b)| self.delays[region(a)][region(b)]);
        for end in [from, to] {
            if let Some(Member::User(index)) = end {
                let user = &self.all.users[index];
                if user.loss > 0.0 && luck.random::<f64>() < user.loss {
                    return None;
                }
                delay += Duration::from_secs_f64(user.rtt_ms.max(0.0) / 2e3);
            }
        }
        Some(delay)
    }
}

/// One thread of the internet. It reads its share of the wires, and writes to any.
struct Forwarder {
    internet: Arc<Internet>,
    place: usize,
    tunnel: Option<UdpSocket>,
    /// Packets for each other host, each after its length.
    outbox: Vec<Vec<u8>>,
    /// By when they are due, then by their number, so that a flow stays in order.
    in_flight: BinaryHeap<Reverse<(Instant, u64, Vec<u8>)>>,
    packets: u64,
    luck: Prng,
}

impl Forwarder {
    fn run(mut self) -> anyhow::Result<std::convert::Infallible> {
        hurry();
        let internet = self.internet.clone();
        let threads = internet.lag_us.len();
        let mine = internet.wires.values().flatten().skip(self.place).step_by(threads);
        let mine: Vec<_> = mine.collect();
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        for (key, wire) in mine.iter().enumerate() {
            epoll.add(wire, EpollEvent::new(EpollFlags::EPOLLIN, key as u64))?;
        }
        if let Some(tunnel) = &self.tunnel {
            epoll.add(tunnel, EpollEvent::new(EpollFlags::EPOLLIN, TUNNEL))?;
        }
        let mut events = [EpollEvent::empty(); 256];
        let mut buffer = vec![0; 1 << 17];
        let mut second = Instant::now();
        let mut worked = Duration::ZERO;
        loop {
            let asleep = Instant::now();
            let next = self.in_flight.peek().map(|Reverse((due, ..))| due.duration_since(asleep));
            let nap_ms = next.map_or(10, |wait| wait.as_micros().div_ceil(1_000).min(10) as u8);
            let ready = match epoll.wait(&mut events, nap_ms) {
                Err(nix::Error::EINTR) => 0,
                ready => ready?,
            };
            let awake = Instant::now();
            let faults = internet.faults();
            for event in &events[..ready] {
                let Some(mut wire) = mine.get(event.data() as usize).copied() else {
                    self.unpack(&mut buffer);
                    continue;
                };
                let now = Instant::now();
                for _ in 0..PACKETS_PER_TURN {
                    let Ok(length) = wire.read(&mut buffer) else { break };
                    self.accept(&buffer[..length], &faults, now);
                }
            }
            let now = Instant::now();
            while self.in_flight.peek().is_some_and(|Reverse((due, ..))| *due <= now)
                && let Some(Reverse((.., packet))) = self.in_flight.pop()
            {
                self.deliver(&packet);
            }
            for host in 0..self.outbox.len() {
                self.flush(host);
            }
            let lag = asleep.elapsed().saturating_sub(Duration::from_millis(nap_ms.into()));
            let mut behind = if lag > TOLERATED_LAG { lag } else { Duration::ZERO };
            worked += awake.elapsed().saturating_sub(behind);
            if second.elapsed() >= Duration::from_secs(1) {
                behind += if worked > TOLERATED_WORK { worked } else { Duration::ZERO };
                second = Instant::now();
                worked = Duration::ZERO;
            }
            if !behind.is_zero() {
                internet.lag_us[self.place].fetch_add(behind.as_micros() as u64, Relaxed);
            }
        }
    }

    fn accept(&mut self, packet: &[u8], faults: &NetworkFaults, now: Instant) {
        let Some((from, to)) = self.internet.ends(packet) else { return };
        if let (Owner::Member(Member::Relay(link), _), Owner::Member(Member::Prober(_), _)) =
            (from, to)
        {
            const HEADERS: usize = OFFLOAD_HEADER + 52;
            let payload = packet.len().saturating_sub(HEADERS);
            self.internet.probed_bytes[link].fetch_add(payload as u64, Relaxed);
        }
        let Internet { shaper, all, layout, .. } = &*self.internet;
        let fate = self.internet.fate(from, to, faults, &mut self.luck).and_then(|delay| {
            let delay = delay + shaper.pass(from, Direction::Up, packet.len(), now)?;
            match to {
                Owner::Member(member, _) if !layout.has(all, member) => Some(delay),
                _ => Some(delay + shaper.pass(to, Direction::Down, packet.len(), now)?),
            }
        });
        self.send(packet, fate, now);
    }

    fn send(&mut self, packet: &[u8], fate: Option<Duration>, now: Instant) {
        match fate {
            Some(Duration::ZERO) => self.deliver(packet),
            Some(delay) => {
                self.packets += 1;
                self.in_flight.push(Reverse((now + delay, self.packets, packet.to_vec())));
            }
            None => {}
        }
    }

    fn deliver(&mut self, packet: &[u8]) {
        let Internet { all, layout, wires, .. } = &*self.internet;
        let Some((_, to)) = self.internet.ends(packet) else { return };
        let (host, wire) = match to {
            Owner::Origin(_) => (layout.here, Wire::Outside),
            Owner::Observer(host) => (host, Wire::Outside),
            Owner::Member(member, which) => (
                layout.host_of(all, member),
                match member {
                    Member::User(_) => Wire::Users,
                    Member::Relay(_) => Wire::Own(member, which),
                    Member::Validator(_) | Member::Prober(_) => Wire::Own(member, 0),
                },
            ),
        };
        if host != layout.here {
            if self.outbox[host].len() + packet.len() > DATAGRAM_BYTES {
                self.flush(host);
            }
            self.outbox[host].extend((packet.len() as u32).to_le_bytes());
            self.outbox[host].extend_from_slice(packet);
        } else if let Some(queues) = wires.get(&wire) {
            // A packet that the kernel will not take is lost, as on any network.
            let _ = (&queues[self.place % queues.len()]).write(packet);
        }
    }

    fn flush(&mut self, host: usize) {
        if let Some(tunnel) = self.tunnel.as_ref().filter(|_| !self.outbox[host].is_empty()) {
            let _ = tunnel.send_to(&self.outbox[host], self.internet.hosts[host]);
            self.outbox[host].clear();
        }
    }

    fn unpack(&mut self, buffer: &mut [u8]) {
        for _ in 0..PACKETS_PER_TURN {
            let Some(Ok((length, from))) =
                self.tunnel.as_ref().map(|socket| socket.recv_from(buffer))
            else {
                return;
            };
            let known = self.internet.hosts.iter().any(|host| host.ip() == from.ip());
            let mut rest = &buffer[..if known { length } else { 0 }];
            while let Some((length, after)) = rest.split_first_chunk()
                && let Some(split) = after.split_at_checked(u32::from_le_bytes(*length) as usize)
            {
                let packet = split.0;
                let now = Instant::now();
                let pass =
                    |(_, to)| self.internet.shaper.pass(to, Direction::Down, packet.len(), now);
                self.send(packet, self.internet.ends(packet).and_then(pass), now);
                rest = split.1;
            }
        }
    }
}

fn open_tunnel(port: u16) -> anyhow::Result<UdpSocket> {
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::DGRAM, None)?;
    socket.set_reuse_port(true)?;
    socket.set_nonblocking(true)?;
    setsockopt(&socket, sockopt::RcvBufForce, &(32 << 20))?;
    setsockopt(&socket, sockopt::SndBufForce, &(32 << 20))?;
    let address = SocketAddr::from((Ipv4Addr::UNSPECIFIED, port));
    socket.bind(&address.into()).with_context(|| format!("cannot listen on UDP port {port}"))?;
    Ok(socket.into())
}

/// Wires do not wait their turn for a processor. Where the kernel says no, the lag will show it.
#[allow(unsafe_code, reason = "the standard library cannot set a thread's priority")]
fn hurry() {
    // SAFETY: the call takes no pointer. On Linux it affects only the calling thread.
    unsafe { nix::libc::setpriority(nix::libc::PRIO_PROCESS, 0, -15) };
}
