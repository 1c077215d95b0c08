//! A packet-level model of a relay's link, for testing the scheduler on virtual time.
//!
//! The modem is a drop-tail queue. Senders are like BBR: they keep twice the bandwidth-delay product
//! in flight, and do not slow down for loss.

use std::collections::VecDeque;
use std::time::Duration;

use tollgate_protocol::Rate;
use tollgate_transport::monitor::{Sampler, SocketTotals};

use super::round_robin::{FlowId, RoundRobin, StreamChange};

const TICK: Duration = Duration::from_millis(1);
const PACKET_BYTES: f64 = 1400.0;
const HEADER_BYTES: f64 = 100.0;
const BYTES_PER_TICK_AT_1_MBPS: f64 = 125.0;

/// A user's demand and its own part of the path.
#[derive(Clone, Copy)]
pub struct User {
    pub rtt_ms: u64,
    /// The most that it takes, for reasons of its own.
    pub mbps: f64,
    pub loss: f64,
    /// Queueing delay that the relay's link has no part in.
    pub own_delay_ms: u64,
    /// Its socket is filled with this much of its traffic, and then left until it is nearly empty.
    pub lump_ms: f64,
}

pub const USER: User =
    User { rtt_ms: 100, mbps: f64::INFINITY, loss: 0.0, own_delay_ms: 0, lump_ms: 0.0 };

pub struct World {
    pub scheduler: RoundRobin,
    pub link_mbps: f64,
    /// What connections send beside each byte of payload.
    pub overhead: f64,
    pub connections: Vec<Connection>,
    now: Duration,
    buffer_ms: f64,
    queue: VecDeque<Packet>,
    queued_bytes: f64,
    link_credit: f64,
    /// Packets offered to the modem in this run, and dropped by it.
    offered: f64,
    dropped: f64,
    random: u64,
}

/// What happened during one [`World::run`].
#[derive(Debug)]
pub struct Outcome {
    /// Each connection's goodput.
    pub mbps: Vec<f64>,
    /// The same, as shares of what the link can carry in full packets.
    pub shares: Vec<f64>,
    /// Their sum.
    pub link_use: f64,
    /// The mean time that the modem's queue took to cross.
    pub queue_ms: f64,
    /// The share of packets that the modem dropped.
    pub dropped: f64,
    /// The longest that a connection with something to send delivered nothing.
    pub longest_stall: Duration,
}

pub struct Connection {
    pub user: User,
    /// Bytes that its user is waiting for.
    pub demand: f64,
    id: FlowId,
    began: Duration,
    is_asking: bool,
    is_writable: bool,
    quantum: f64,
    unsent: f64,
    in_flight: f64,
    send_credit: f64,
    /// Acknowledgements and news of losses, each with the time at which it arrives.
    acks: VecDeque<(Duration, Packet)>,
    losses: VecDeque<(Duration, Packet)>,
    /// The delivery rates of the last ten round trips, in bytes a tick.
    rates: VecDeque<f64>,
    round: (Duration, u64),
    rtt: Duration,
    min_rtt: Duration,
    totals: SocketTotals,
    sampler: Sampler,
    waiting_since: Duration,
}

#[derive(Clone, Copy)]
struct Packet {
    connection: usize,
    bytes: f64,
    sent: Duration,
}

impl World {
    pub fn new(limit_mbps: u64, link_mbps: f64, buffer_ms: u64) -> Self {
        Self {
            scheduler: RoundRobin::new(Rate::mbps(limit_mbps), Duration::ZERO),
            link_mbps,
            overhead: 0.0,
            connections: Vec::new(),
            now: Duration::ZERO,
            buffer_ms: buffer_ms as f64,
            queue: VecDeque::new(),
            queued_bytes: 0.0,
            link_credit: 0.0,
            offered: 0.0,
            dropped: 0.0,
            random: 1,
        }
    }

    /// Adds users with old channels who want all that they can get. Their round trips differ.
    pub fn add_regulars(&mut self, count: u64, user: User) {
        for number in 0..count {
            let rtt_ms = user.rtt_ms / 2 + user.rtt_ms * (2 * number + 1) / (2 * count);
            let index = self.connect(User { rtt_ms, ..user }, false);
            self.connections[index].demand = f64::INFINITY;
        }
    }

    /// Adds a connection that wants nothing yet, and returns its index.
    pub fn connect(&mut self, user: User, is_new_channel: bool) -> usize {
        let rtt = Duration::from_millis(user.rtt_ms);
        self.connections.push(Connection {
            user,
            demand: 0.0,
            id: self.scheduler.join(is_new_channel),
            began: self.now,
            is_asking: false,
            is_writable: true,
            quantum: 0.0,
            unsent: 0.0,
            in_flight: 0.0,
            send_credit: 0.0,
            acks: VecDeque::new(),
            losses: VecDeque::new(),
            rates: [10.0 * PACKET_BYTES / user.rtt_ms as f64].into(),
            round: (self.now, 0),
            rtt,
            min_rtt: Duration::MAX,
            totals: SocketTotals::default(),
            sampler: Sampler::default(),
            waiting_since: self.now,
        });
        self.connections.len() - 1
    }

    /// A user leaves without a word, and another takes its place with a new connection and this demand.
    pub fn replace(&mut self, connection: usize, demand: f64) {
        let Connection { id, user, .. } = self.connections[connection];
        self.scheduler.leave(id);
        self.queue.retain(|packet| packet.connection != connection);
        self.queued_bytes = self.queue.iter().map(|packet| packet.bytes + HEADER_BYTES).sum();
        self.connect(user, true);
        self.connections.swap_remove(connection);
        self.connections[connection].demand = demand;
    }

    pub fn open_stream(&mut self, connection: usize) {
        let id = self.connections[connection].id;
        self.scheduler.handle_stream(id, StreamChange::Opened, self.now);
    }

    pub fn close_stream(&mut self, connection: usize) {
        let id = self.connections[connection].id;
        self.scheduler.handle_stream(id, StreamChange::Closed, self.now);
    }

    /// Has a connection prove that it is a probe, which gives it priority for so long.
    pub fn claim(&mut self, connection: usize, seconds: f64) {
        let window = self.now..self.now + Duration::from_secs_f64(seconds);
        self.scheduler.handle_claim(self.connections[connection].id, window, self.now);
    }

    pub fn is_congested(&mut self) -> bool {
        self.scheduler.is_congested(self.now)
    }

    pub fn run(&mut self, seconds: f64) -> Outcome {
        let ticks = (seconds / TICK.as_secs_f64()).round();
        let before: Vec<u64> =
            self.connections.iter().map(|connection| connection.totals.delivered).collect();
        self.offered = 0.0;
        self.dropped = 0.0;
        let mut queue_ms = 0.0;
        let mut longest_stall = Duration::ZERO;
        for _ in 0..ticks as u64 {
            self.now += TICK;
            self.schedule();
            self.send();
            self.cross_link();
            for connection in &mut self.connections {
                connection.receive_acks(self.now);
                longest_stall = longest_stall.max(self.now - connection.waiting_since);
            }
            queue_ms += self.queued_bytes / self.link_rate() / ticks;
        }
        let delivered = self.connections.iter().zip(before);
        let mbps: Vec<f64> = delivered
            .map(|(connection, before)| (connection.totals.delivered - before) as f64)
            .map(|bytes| bytes / BYTES_PER_TICK_AT_1_MBPS / ticks)
            .collect();
        let payload_mbps = self.link_mbps * PACKET_BYTES / (PACKET_BYTES + HEADER_BYTES);
        let shares: Vec<f64> = mbps.iter().map(|mbps| mbps / payload_mbps).collect();
        let dropped = self.dropped / self.offered;
        Outcome { mbps, link_use: shares.iter().sum(), shares, queue_ms, dropped, longest_stall }
    }

    fn link_rate(&self) -> f64 {
        self.link_mbps * BYTES_PER_TICK_AT_1_MBPS
    }

    /// Does what the relay's connections do: write their quanta, sample, and ask for more.
    fn schedule(&mut self) {
        for connection in &mut self.connections {
            let age = self.now - connection.began;
            if connection.sampler.is_due(age) {
                connection.totals.is_backlogged = connection.unsent >= PACKET_BYTES;
                let sample = connection.sampler.sample(connection.totals, age);
                self.scheduler.handle_sample(sample, self.now);
            }
            let low = 2.0 * PACKET_BYTES + 20.0 * connection.bandwidth();
            let high = low + connection.user.lump_ms * connection.bandwidth();
            connection.is_writable =
                connection.unsent < if connection.is_writable { high } else { low };
            if connection.is_writable {
                let bytes = connection.quantum.min(connection.demand);
                connection.quantum -= bytes;
                connection.demand -= bytes;
                connection.unsent += bytes * (1.0 + self.overhead);
                connection.totals.written += (bytes * (1.0 + self.overhead)) as u64;
                if connection.quantum == 0.0 && connection.demand > 0.0 && !connection.is_asking {
                    connection.is_asking = true;
                    self.scheduler.handle_request(connection.id, self.now);
                }
            }
        }
        while let Some((id, bytes)) = self.scheduler.poll_grant(self.now) {
            let connection = self.connections.iter_mut().find(|other| other.id == id).unwrap();
            connection.is_asking = false;
            connection.quantum = bytes as f64;
        }
    }

    fn send(&mut self) {
        let buffer_bytes = self.buffer_ms * self.link_rate();
        let count = self.connections.len();
        let first = self.random() * count as f64;
        for index in (0..count).map(|step| (first as usize + step) % count) {
            self.connections[index].pace();
            while let Some(bytes) = self.connections[index].next_packet() {
                let packet = Packet { connection: index, bytes, sent: self.now };
                let is_unlucky = self.random() < self.connections[index].user.loss;
                let is_dropped = self.queued_bytes + bytes > buffer_bytes;
                self.offered += 1.0;
                self.dropped += f64::from(is_dropped);
                if is_unlucky || is_dropped {
                    let connection = &mut self.connections[index];
                    connection.losses.push_back((self.now + connection.rtt, packet));
                } else {
                    self.queued_bytes += bytes + HEADER_BYTES;
                    self.queue.push_back(packet);
                }
            }
        }
    }

    fn cross_link(&mut self) {
        self.link_credit = self.link_credit.min(0.0) + self.link_rate();
        while let Some(packet) = self.queue.pop_front_if(|_| self.link_credit > 0.0) {
            self.link_credit -= packet.bytes + HEADER_BYTES;
            self.queued_bytes -= packet.bytes + HEADER_BYTES;
            let connection = &mut self.connections[packet.connection];
            let due = self.now + Duration::from_millis(connection.user.rtt_ms);
            connection.acks.push_back((due, packet));
        }
    }

    /// Uniform in `[0, 1)`, from Knuth's linear congruential generator.
    fn random(&mut self) -> f64 {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.random >> 11) as f64 / (1u64 << 53) as f64
    }
}

impl Connection {
    fn bandwidth(&self) -> f64 {
        self.rates.iter().copied().fold(0.0, f64::max)
    }

    fn pace(&mut self) {
        let rate = (2.0 * self.bandwidth()).min(self.user.mbps * BYTES_PER_TICK_AT_1_MBPS);
        self.send_credit = self.send_credit.min(0.0) + rate;
    }

    fn next_packet(&mut self) -> Option<f64> {
        let window = 2.0 * self.bandwidth() * self.user.rtt_ms as f64 + 4.0 * PACKET_BYTES;
        if self.unsent == 0.0 || self.in_flight >= window || self.send_credit <= 0.0 {
            return None;
        }
        let bytes = self.unsent.min(PACKET_BYTES);
        self.unsent -= bytes;
        self.in_flight += bytes;
        self.send_credit -= bytes;
        self.totals.sent += 1;
        Some(bytes)
    }

    fn receive_acks(&mut self, now: Duration) {
        while let Some((_, packet)) = self.losses.pop_front_if(|(due, _)| *due <= now) {
            self.in_flight -= packet.bytes;
            self.unsent += packet.bytes;
            self.totals.lost += 1;
        }
        while let Some((_, packet)) = self.acks.pop_front_if(|(due, _)| *due <= now) {
            self.in_flight -= packet.bytes;
            self.totals.delivered += packet.bytes as u64;
            self.rtt = (7 * self.rtt + (now - packet.sent)) / 8;
            self.min_rtt = self.min_rtt.min(now - packet.sent);
            self.waiting_since = now;
        }
        let own_delay = Duration::from_millis(self.user.own_delay_ms);
        self.totals.queueing_delay = self.rtt.saturating_sub(self.min_rtt) + own_delay;
        let is_idle = self.demand == 0.0 && self.unsent == 0.0 && self.in_flight < 1.0;
        if is_idle {
            self.waiting_since = now;
        }
        let (began, delivered) = self.round;
        if now >= began + self.rtt {
            let rate =
                (self.totals.delivered - delivered) as f64 / (now - began).div_duration_f64(TICK);
            // A sender that had too little to send learns nothing bad about its path.
            if self.unsent > 0.0 || rate > self.bandwidth() {
                self.rates.push_front(rate.max(1.0));
                self.rates.truncate(10);
            }
            self.round = (now, self.totals.delivered);
        }
    }
}
