//! The simulated internet: machines on access links around a core that has delay and firewalls, but
//! no queues.
//!
//! A packet waits in its sender's uplink, crosses the core, and waits in its receiver's downlink.
//! These are discrete events, timed to the nanosecond. Each machine also has a loopback, for all of
//! 127.0.0.0/8, with no rate, queue or loss.

mod congestion;
mod link;
mod socket;
mod tcp;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::fmt::{self, Display, Formatter};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::Notify;
use tollgate_runtime::net::TcpInfo;

use self::link::Link;
pub use self::link::Shape;
pub(crate) use self::socket::{connect, listen};
use self::tcp::{Connection, Packet, Phase};

/// How long a closed socket goes on acknowledging, as in `FIN-WAIT-2` and `TIME-WAIT`.
const LINGER: Duration = Duration::from_secs(60);
const LOOPBACK_DELAY: Duration = Duration::from_micros(50);

/// Every socket holds its network.
pub type SharedNetwork = Arc<Mutex<Network>>;

/// Machines are numbered as they are attached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MachineId(pub usize);

/// How a machine is connected.
#[derive(Clone, Copy, Debug)]
pub struct Access {
    /// From it to the core.
    pub up: Shape,
    /// From the core to it.
    pub down: Shape,
    /// One way, between it and the core.
    pub delay: Duration,
    /// Whether its kernel can cap the retransmission timeout, as Linux can since 6.15.
    pub caps_backoff: bool,
}

impl Display for Access {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { up, down: Shape { mbps, queue, loss }, delay, caps_backoff } = self;
        let backoff = if *caps_backoff { "capped" } else { "uncapped" };
        write!(f, "{:.1} up and {mbps:.1} down, queue {queue:.0?}, ", up.mbps)?;
        write!(f, "loss {loss}, delay {delay:.0?}, {backoff} backoff")
    }
}

/// What a firewall does to the packets between two machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Filter {
    /// Drops them silently.
    Drop,
    /// Drops them, and sends a reset to both ends.
    Reset,
}

/// All machines' links and sockets.
pub struct Network {
    now: Duration,
    rng: SmallRng,
    interfaces: Vec<Interface>,
    routes: BTreeMap<IpAddr, MachineId>,
    /// The same, with the addresses that machines have left.
    owners: BTreeMap<IpAddr, MachineId>,
    /// By pair of machines, the lower first. Faults overlap, so a pair may have several.
    filters: BTreeMap<(MachineId, MachineId), Vec<Filter>>,
    sockets: Vec<Option<Box<Socket>>>,
    by_addresses: BTreeMap<(MachineId, SocketAddr, SocketAddr), usize>,
    listeners: BTreeMap<(MachineId, u16), Backlog>,
    /// Each machine to which a SYN was sent, whether or not it arrived, with the sender.
    callers: BTreeSet<(MachineId, MachineId)>,
    /// The bytes that each machine's programs have read from another, or written to it.
    exchanged: BTreeMap<(MachineId, MachineId), u64>,
    events: BinaryHeap<Scheduled>,
    events_scheduled: u64,
    has_earlier_event: Arc<Notify>,
    digest: DefaultHasher,
}

struct Interface {
    address: IpAddr,
    access: Access,
    up: Link,
    down: Link,
    next_port: u16,
    last_woken: Duration,
}

struct Socket {
    machine: MachineId,
    local: SocketAddr,
    peer: SocketAddr,
    connection: Connection,
    owner: Owner,
    /// As last logged.
    phase: Phase,
    resets_on_close: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
    /// The earliest [`Event::Timer`] that is scheduled for it.
    timer: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq)]
enum Owner {
    /// Its handshake is under way.
    Listener,
    Application,
    ClosedAt(Duration),
}

#[derive(Default)]
struct Backlog {
    /// The loopback address that its listener is bound to, if any.
    only_at: Option<IpAddr>,
    ready: VecDeque<usize>,
    acceptor: Option<Waker>,
}

struct Datagram {
    from: SocketAddr,
    to: SocketAddr,
    packet: Packet,
}

enum Event {
    ReachDownlink(MachineId, Box<Datagram>),
    Deliver(MachineId, Box<Datagram>),
    Timer(usize),
}

struct Scheduled {
    /// When it is due, and its place among those due at once.
    key: (Duration, u64),
    event: Event,
}

impl Network {
    /// A network with no machines. The seed decides which packets are lost.
    pub fn new(seed: u64) -> Self {
        Self {
            now: Duration::ZERO,
            rng: SmallRng::seed_from_u64(seed),
            interfaces: Vec::new(),
            routes: BTreeMap::new(),
            owners: BTreeMap::new(),
            filters: BTreeMap::new(),
            sockets: Vec::new(),
            by_addresses: BTreeMap::new(),
            listeners: BTreeMap::new(),
            callers: BTreeSet::new(),
            exchanged: BTreeMap::new(),
            events: BinaryHeap::new(),
            events_scheduled: 0,
            has_earlier_event: Arc::default(),
            digest: DefaultHasher::new(),
        }
    }

    /// Adds a machine, in a /16 of its own.
    pub fn attach(&mut self, access: Access) -> MachineId {
        let machine = MachineId(self.interfaces.len());
        let address = [11 + (machine.0 / 256) as u8, machine.0 as u8, 0, 1].into();
        self.routes.insert(address, machine);
        self.owners.insert(address, machine);
        self.interfaces.push(Interface {
            address,
            access,
            up: Link::new(access.up),
            down: Link::new(access.down),
            next_port: 10_000,
            last_woken: self.now,
        });
        machine
    }

    /// A machine's public address just now.
    pub fn address(&self, machine: MachineId) -> IpAddr {
        self.interfaces[machine.0].address
    }

    /// Moves a machine this many addresses up. Its connections go silent, and nobody is told.
    pub fn change_address(&mut self, machine: MachineId, distance: u32) {
        let address = &mut self.interfaces[machine.0].address;
        self.routes.remove(address);
        if let IpAddr::V4(address) = address {
            *address = (address.to_bits() + distance).into();
        }
        self.routes.insert(*address, machine);
        self.owners.insert(*address, machine);
    }

    /// Gives a machine one more address, this many up from its own.
    pub fn add_address(&mut self, machine: MachineId, distance: u32) -> IpAddr {
        let IpAddr::V4(own) = self.address(machine) else { unreachable!("machines have IPv4") };
        let address = IpAddr::V4((own.to_bits() + distance).into());
        self.routes.insert(address, machine);
        self.owners.insert(address, machine);
        address
    }

    /// Leaves a machine this share of its uplink, and loses this many more of its packets each way.
    pub fn degrade(&mut self, machine: MachineId, share: f64, extra_loss: f64) {
        let Interface { access, up, down, .. } = &mut self.interfaces[machine.0];
        up.shape.mbps = access.up.mbps * share;
        up.shape.loss = access.up.loss + extra_loss;
        down.shape.loss = access.down.loss + extra_loss;
    }

    /// Puts a firewall between two machines.
    pub fn add_filter(&mut self, a: MachineId, b: MachineId, filter: Filter) {
        self.filters.entry((a.min(b), a.max(b))).or_default().push(filter);
    }

    /// Takes one such firewall away.
    pub fn remove_filter(&mut self, a: MachineId, b: MachineId, filter: Filter) {
        if let Some(filters) = self.filters.get_mut(&(a.min(b), a.max(b)))
            && let Some(place) = filters.iter().position(|other| *other == filter)
        {
            filters.remove(place);
        }
    }

    /// The firewall that acts between two machines, if any.
    pub fn filter(&self, a: MachineId, b: MachineId) -> Option<Filter> {
        self.filters.get(&(a.min(b), a.max(b)))?.first().copied()
    }

    /// Makes a machine forget its connections without a word, as when it reboots.
    pub fn forget_connections(&mut self, machine: MachineId) {
        for socket in self.sockets.iter_mut().flatten().filter(|socket| socket.machine == machine) {
            socket.connection.error.get_or_insert(ErrorKind::ConnectionAborted);
        }
    }

    /// Whether one machine has sent a SYN to another, even if it never arrived.
    pub fn has_dialled(&self, caller: MachineId, callee: MachineId) -> bool {
        self.callers.contains(&(callee, caller))
    }

    /// What programs on `machine` have read from `peer`, or written to it.
    pub fn exchanged(&self, machine: MachineId, peer: MachineId) -> u64 {
        self.exchanged.get(&(machine, peer)).copied().unwrap_or(0)
    }

    /// When one of a machine's sockets last woke a task.
    pub fn last_woken(&self, machine: MachineId) -> Duration {
        self.interfaces[machine.0].last_woken
    }

    /// Of the time, addresses and size of every packet delivered.
    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }

    /// When something next happens.
    pub fn next_event(&self) -> Option<Duration> {
        self.events.peek().map(|next| next.key.0)
    }

    /// Is notified whenever [that](Self::next_event) becomes earlier.
    pub fn has_earlier_event(&self) -> Arc<Notify> {
        self.has_earlier_event.clone()
    }

    /// Makes all happen that is due by this time.
    pub fn advance_to(&mut self, time: Duration) {
        while self.events.peek().is_some_and(|next| next.key.0 <= time)
            && let Some(Scheduled { key: (due, _), event }) = self.events.pop()
        {
            self.now = due;
            match event {
                Event::ReachDownlink(machine, datagram) => {
                    let downlink = &mut self.interfaces[machine.0].down;
                    let bytes = datagram.packet.wire_bytes();
                    if let Some(arrival) = downlink.carry(due, bytes, &mut self.rng) {
                        self.schedule(arrival, Event::Deliver(machine, datagram));
                    }
                }
                Event::Deliver(machine, datagram) => self.deliver(machine, *datagram),
                Event::Timer(id) => {
                    if let Some(socket) = &mut self.sockets[id]
                        && socket.timer.take_if(|timer| *timer == due).is_some()
                    {
                        self.drive(id);
                    }
                }
            }
        }
        self.now = time;
    }

    fn schedule(&mut self, due: Duration, event: Event) {
        if self.next_event().is_none_or(|next| due < next) {
            self.has_earlier_event.notify_one();
        }
        self.events_scheduled += 1;
        self.events.push(Scheduled { key: (due, self.events_scheduled), event });
    }

    fn send(&mut self, sender: MachineId, datagram: Datagram) {
        let Datagram { from, to, .. } = datagram;
        if to.ip().is_loopback() {
            let delivery = Event::Deliver(sender, Box::new(datagram));
            return self.schedule(self.now + LOOPBACK_DELAY, delivery);
        }
        let interface = &mut self.interfaces[sender.0];
        if self.routes.get(&from.ip()) != Some(&sender) {
            return;
        }
        if datagram.packet.opens() {
            self.callers.extend(self.routes.get(&to.ip()).map(|callee| (*callee, sender)));
        }
        let bytes = datagram.packet.wire_bytes();
        let departure = interface.up.carry(self.now, bytes, &mut self.rng);
        tracing::trace!(bytes, is_dropped = departure.is_none(), "{from} > {to}");
        let (Some(departure), Some(&receiver)) = (departure, self.routes.get(&to.ip())) else {
            return;
        };
        let at_core = departure + interface.access.delay;
        let forward = |network: &mut Self, machine: MachineId, datagram| {
            let due = at_core + network.interfaces[machine.0].access.delay;
            network.schedule(due, Event::ReachDownlink(machine, Box::new(datagram)));
        };
        match self.filter(sender, receiver) {
            None => forward(self, receiver, datagram),
            Some(Filter::Drop) => {}
            Some(Filter::Reset) => {
                forward(self, receiver, Datagram { from, to, packet: Packet::reset() });
                forward(self, sender, Datagram { from: to, to: from, packet: Packet::reset() });
            }
        }
    }

    fn deliver(&mut self, machine: MachineId, Datagram { from, to, packet }: Datagram) {
        if self.routes.get(&to.ip()) != Some(&machine) && !to.ip().is_loopback() {
            return;
        }
        (self.now, from, to, packet.wire_bytes()).hash(&mut self.digest);
        let id = match self.by_addresses.get(&(machine, to, from)) {
            Some(&id) => Some(id),
            None if packet.opens() && self.is_listening(machine, to) => {
                Some(self.open(machine, to, from, Owner::Listener))
            }
            None => None,
        };
        let socket = id.and_then(|id| self.sockets[id].as_mut());
        match socket.filter(|socket| socket.connection.error.is_none()).zip(id) {
            Some((socket, id)) => {
                socket.connection.handle_packet(self.now, packet);
                self.drive(id);
            }
            None if packet.is_reset => {}
            None => self.send(machine, Datagram { from: to, to: from, packet: Packet::reset() }),
        }
    }

    fn is_listening(&self, machine: MachineId, at: SocketAddr) -> bool {
        let backlog = self.listeners.get(&(machine, at.port()));
        backlog.is_some_and(|backlog| backlog.only_at.is_none_or(|address| address == at.ip()))
    }

    fn open(
        &mut self,
        machine: MachineId,
        local: SocketAddr,
        peer: SocketAddr,
        owner: Owner,
    ) -> usize {
        self.by_addresses.insert((machine, local, peer), self.sockets.len());
        self.sockets.push(Some(Box::new(Socket {
            machine,
            local,
            peer,
            connection: Connection::default(),
            owner,
            phase: Phase::Connecting,
            resets_on_close: false,
            reader: None,
            writer: None,
            timer: None,
        })));
        self.sockets.len() - 1
    }

    /// Does what follows from a change to a socket: sends, wakes tasks, sets its timer or frees it.
    fn drive(&mut self, id: usize) {
        let Some(mut socket) = self.sockets[id].take() else { return };
        let Socket { machine, local: from, peer: to, .. } = *socket;
        let mut must_reset = false;
        if socket.owner == Owner::Listener && socket.connection.is_established() {
            match self.listeners.get_mut(&(machine, from.port())) {
                Some(backlog) => {
                    socket.owner = Owner::Application;
                    backlog.ready.push_back(id);
                    let acceptor = backlog.acceptor.take();
                    self.wake(machine, acceptor);
                }
                None => must_reset = true,
            }
        }
        let connection = &mut socket.connection;
        if matches!(socket.owner, Owner::ClosedAt(_)) {
            must_reset =
                connection.has_unread() || socket.resets_on_close || !connection.is_established();
        }
        if must_reset && connection.error.is_none() {
            connection.error = Some(ErrorKind::ConnectionAborted);
            self.send(machine, Datagram { from, to, packet: Packet::reset() });
        }
        while let Some(packet) = connection.poll_transmit(self.now) {
            self.send(machine, Datagram { from, to, packet });
        }
        if std::mem::replace(&mut socket.phase, connection.phase()) != connection.phase() {
            let TcpInfo { segments_sent, segments_lost, rtt, .. } = connection.info();
            let phase = connection.phase();
            tracing::debug!(
                "{from} > {to} {phase:?}, rtt {rtt:.0?}, resent {segments_lost} of {segments_sent}"
            );
        }
        if connection.is_readable() {
            self.wake(machine, socket.reader.take());
        }
        if connection.error.is_some() || (connection.is_established() && connection.is_writable()) {
            self.wake(machine, socket.writer.take());
        }
        let expiry = match socket.owner {
            Owner::Application => None,
            _ if connection.error.is_some() => Some(self.now),
            Owner::ClosedAt(closed) if connection.has_finished_sending() => Some(closed + LINGER),
            _ => None,
        };
        if expiry.is_some_and(|expiry| expiry <= self.now) {
            self.by_addresses.remove(&(machine, from, to));
            return;
        }
        if let Some(due) = expiry.or(connection.deadline(self.now))
            && socket.timer.is_none_or(|timer| due < timer)
        {
            socket.timer = Some(due.max(self.now));
            self.schedule(due.max(self.now), Event::Timer(id));
        }
        self.sockets[id] = Some(socket);
    }

    fn count_exchanged(&mut self, socket: usize, bytes: usize) {
        if let Some(Socket { machine, peer, .. }) = self.sockets[socket].as_deref()
            && let Some(&peer) = self.owners.get(&peer.ip())
        {
            *self.exchanged.entry((*machine, peer)).or_default() += bytes as u64;
        }
    }

    fn wake(&mut self, machine: MachineId, waker: Option<Waker>) {
        if let Some(waker) = waker {
            self.interfaces[machine.0].last_woken = self.now;
            waker.wake();
        }
    }
}

/// The earliest is the greatest, since [`BinaryHeap`] pops the greatest.
impl Ord for Scheduled {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl PartialOrd for Scheduled {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Scheduled {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Eq for Scheduled {}
