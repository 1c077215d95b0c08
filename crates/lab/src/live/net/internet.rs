//! The lab's internet: it takes each packet off one wire, loses or delays it, and puts it on another.
//!
//! Many kernels lack netem, and none could give thousands of users a round trip each without thousands
//! of queues. The kernel shapes each relay's and prober's [`Link`](super::Link), and only users' and
//! validators' [`Shaper`] are kept here. It notes how long it was too busy to keep time, since a run
//! in which it set the limits is void.
//!
//! Packets for members on other hosts go through the [`Tunnel`].

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::fs::File;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::time::{Duration, Instant};

use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};

use parking_lot::RwLock;
use rand::RngExt;

use super::link::OFFLOAD_HEADER;
use super::shaper::{Direction, Shaper};
use super::tunnel::{self, Nanos, Tunnel};
use super::{Cause, Cut, LinkUse, NetworkFaults};
use crate::libc_shim::true_time_ns;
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
/// On one of many hosts, rounds begin at least this far apart. Waking for each packet costs more than moving it.
const TICK: Duration = Duration::from_millis(1);
const TICK_IN_A_LARGE_RUN: Duration = Duration::from_millis(3);
const TUNNEL: u64 = u64::MAX;

/// This host's part of the internet.
#[derive(Debug)]
pub struct Internet {
    /// The links that have no router.
    pub shaper: Shaper,
    all: Arc<Population>,
    layout: Layout,
    /// One way, between regions.
    delays: Vec<Vec<Duration>>,
    wires: HashMap<Wire, Vec<File>>,
    faults: RwLock<Arc<NetworkFaults>>,
    user_addresses: Vec<AtomicU8>,
    probed_bytes: Vec<AtomicU64>,
    link_use: Vec<LinkUse>,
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
        layout: &Layout,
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
            link_use: all.relays.iter().map(|_| LinkUse::default()).collect(),
            lag_us: (0..threads).map(|_| AtomicU64::default()).collect(),
            faults: RwLock::default(),
            shaper: Shaper::new(&all),
            all,
            layout: layout.clone(),
            wires,
        });
        for place in 0..threads {
            let tunnel = (!hosts.is_empty()).then(|| Tunnel::open(&hosts, layout.here));
            let forwarder = Forwarder {
                internet: internet.clone(),
                place,
                tunnel: tunnel.transpose()?,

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

    /// What a relay's link has sent.
    pub fn link_use(&self, link: usize) -> &LinkUse {
        &self.link_use[link]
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

    /// The host that has an address, and the wire there.
    fn locate(&self, owner: Owner) -> (usize, Wire) {
        match owner {
            Owner::Origin(_) => (self.layout.here, Wire::Outside),
            Owner::Observer(host) => (host, Wire::Outside),
            Owner::Member(member, which) => {
                let wire = match member {
                    Member::User(_) => Wire::Users,
                    Member::Relay(_) => Wire::Own(member, which),
                    Member::Validator(_) | Member::Prober(_) => Wire::Own(member, 0),
                };
                (self.layout.host_of(&self.all, member), wire)
            }
        }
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
    tunnel: Option<Tunnel>,
    in_flight: BinaryHeap<Reverse<InFlight>>,
    packets: u64,
    luck: Prng,
}

/// Packets are ordered by when they are due, then by their number, so that a flow stays in order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct InFlight {
    due: Nanos,
    number: u64,
    /// It came from another host, and has yet to pass its receiver's [`Shaper`].
    is_unshaped: bool,
    packet: Vec<u8>,
}

/// One moment, on the shapers' clock and on the hosts' shared one.
#[derive(Clone, Copy)]
struct Now {
    instant: Instant,
    shared: Nanos,
}

impl Forwarder {
    fn run(mut self) -> anyhow::Result<std::convert::Infallible> {
        hurry(&self.internet.layout);
        let internet = self.internet.clone();
        let threads = internet.lag_us.len();
        let mine = internet.wires.values().flatten().skip(self.place).step_by(threads);
        let mine: Vec<_> = mine.collect();
        let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        for (key, wire) in mine.iter().enumerate() {
            epoll.add(wire, EpollEvent::new(EpollFlags::EPOLLIN, key as u64))?;
        }
        if let Some(tunnel) = &self.tunnel {
            epoll.add(&tunnel.socket, EpollEvent::new(EpollFlags::EPOLLIN, TUNNEL))?;
        }
        let mut events = [EpollEvent::empty(); 256];
        let mut buffer = vec![0; 1 << 17];
        let tick = if internet.layout.is_large() { TICK_IN_A_LARGE_RUN } else { TICK };
        let mut second = Instant::now();
        let mut worked = Duration::ZERO;
        loop {
            let asleep = Instant::now();
            let nap_ms = self.nap_ms();
            let ready = match epoll.wait(&mut events, nap_ms) {
                Err(nix::Error::EINTR) => 0,
                ready => ready?,
            };
            let awake = Instant::now();
            let faults = internet.faults();
            let mut is_drained = ready < events.len();
            for event in &events[..ready] {
                is_drained &= match mine.get(event.data() as usize) {
                    Some(wire) => self.read_wire(wire, &faults, &mut buffer),
                    None => self.read_tunnel(&mut buffer),
                };
            }
            self.release(Now::read());
            if self.tunnel.is_some() && is_drained {
                let busy = awake.elapsed();
                std::thread::sleep(tick.saturating_sub(busy));
                worked += busy;
            } else {
                worked += awake.elapsed();
            }
            let lag = asleep.elapsed().saturating_sub(Duration::from_millis(nap_ms.into()));
            let mut behind = if lag > TOLERATED_LAG { lag } else { Duration::ZERO };
            worked = worked.saturating_sub(behind.min(awake.elapsed()));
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

    /// How long until a packet or a datagram is due, rounded up, and at most 10.
    fn nap_ms(&self) -> u8 {
        let packet = self.in_flight.peek().map(|Reverse(next)| next.due);
        let datagram = self.tunnel.as_ref().and_then(Tunnel::deadline);
        let Some(next) = packet.into_iter().chain(datagram).min() else { return 10 };
        ((next - true_time_ns()).max(0) as u64).div_ceil(1_000_000).min(10) as u8
    }

    /// Takes some of a wire's packets, and says whether that was all.
    fn read_wire(&mut self, mut wire: &File, faults: &NetworkFaults, buffer: &mut [u8]) -> bool {
        let now = Now::read();
        for _ in 0..PACKETS_PER_TURN {
            let Ok(length) = wire.read(buffer) else { return true };
            self.accept(&buffer[..length], faults, now);
        }
        false
    }

    /// Takes some datagrams from other hosts, and says whether that was all.
    fn read_tunnel(&mut self, buffer: &mut [u8]) -> bool {
        for _ in 0..PACKETS_PER_TURN {
            let Some(packets) = self.tunnel.as_ref().and_then(|tunnel| tunnel.receive(buffer))
            else {
                return true;
            };
            for (due, packet) in packets {
                self.hold(due, true, packet.to_vec());
            }
        }
        false
    }

    fn accept(&mut self, packet: &[u8], faults: &NetworkFaults, now: Now) {
        let internet = &*self.internet;
        let Some((from, to)) = internet.ends(packet) else { return };
        if let (Owner::Member(Member::Relay(link), _), Owner::Member(Member::Prober(_), _)) =
            (from, to)
        {
            const HEADERS: usize = OFFLOAD_HEADER + 52;
            let payload = packet.len().saturating_sub(HEADERS);
            internet.probed_bytes[link].fetch_add(payload as u64, Relaxed);
        }
        let shape =
            |owner, direction| internet.shaper.pass(owner, direction, packet.len(), now.instant);
        let path = internet.fate(from, to, faults, &mut self.luck);
        if let Owner::Member(Member::Relay(link), _) = from {
            internet.link_use[link].record(packet, to, path.is_none());
        }
        let Some(path) = path else { return };
        let Some(uplink) = shape(from, Direction::Up) else { return };
        let (host, _) = internet.locate(to);
        if host != internet.layout.here {
            let due = now.plus(uplink + path.max(tunnel::LEAST_DELAY));
            if let Some(tunnel) = &mut self.tunnel {
                tunnel.send(host, due, packet);
            }
            return;
        }
        match shape(to, Direction::Down).map(|downlink| uplink + path + downlink) {
            Some(Duration::ZERO) => self.deliver(to, packet),
            Some(delay) => self.hold(now.plus(delay), false, packet.to_vec()),
            None => {}
        }
    }

    fn hold(&mut self, due: Nanos, is_unshaped: bool, packet: Vec<u8>) {
        self.packets += 1;
        self.in_flight.push(Reverse(InFlight { due, number: self.packets, is_unshaped, packet }));
    }

    /// Passes on the packets and the datagrams that are due.
    fn release(&mut self, now: Now) {
        while self.in_flight.peek().is_some_and(|Reverse(next)| next.due <= now.shared)
            && let Some(Reverse(InFlight { is_unshaped, packet, .. })) = self.in_flight.pop()
        {
            let Some((_, to)) = self.internet.ends(&packet) else { continue };
            let downlink = if is_unshaped {
                self.internet.shaper.pass(to, Direction::Down, packet.len(), now.instant)
            } else {
                Some(Duration::ZERO)
            };
            match downlink {
                Some(Duration::ZERO) => self.deliver(to, &packet),
                Some(delay) => self.hold(now.plus(delay), false, packet),
                None => {}
            }
        }
        if let Some(tunnel) = &mut self.tunnel {
            tunnel.flush(now.shared);
        }
    }

    fn deliver(&self, to: Owner, packet: &[u8]) {
        let (_, wire) = self.internet.locate(to);
        if let Some(queues) = self.internet.wires.get(&wire) {
            // A packet that the kernel will not take is lost, as on any network.
            let _ = (&queues[self.place % queues.len()]).write(packet);
        }
    }
}

impl Now {
    fn read() -> Self {
        Self { instant: Instant::now(), shared: true_time_ns() }
    }

    fn plus(self, delay: Duration) -> Nanos {
        self.shared.saturating_add(delay.as_nanos().try_into().unwrap_or(Nanos::MAX))
    }
}

/// Wires do not wait their turn for a processor. Where the kernel says no, the lag will show it.
#[allow(unsafe_code, reason = "the standard library cannot set a thread's priority")]
fn hurry(layout: &Layout) {
    // SAFETY: the call takes no pointer. On Linux it affects only the calling thread.
    unsafe { nix::libc::setpriority(nix::libc::PRIO_PROCESS, 0, -15) };
    // Even so, the nodes that it wakes can run ahead of it. A large run has its hosts to itself.
    if layout.is_large() {
        let parameters = nix::libc::sched_param { sched_priority: 1 };
        // SAFETY: the parameters outlive the call, which also affects only the calling thread.
        unsafe { nix::libc::sched_setscheduler(0, nix::libc::SCHED_FIFO, &raw const parameters) };
    }
}
