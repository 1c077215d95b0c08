//! One way to the peer: its packets in flight, how much more it may take, and whether it has stalled.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::black_hole::BlackHoleWatch;
use crate::clean::CleanWatch;
use crate::congestion::Congestion;
use crate::delivery::{Bandwidth, Rtt, Stamp};
use crate::frugal::FRUGAL_ACK_DELAY;
use crate::inbound::{Inbound, MAX_ACK_DELAY};
use crate::jam::JamWatch;
use crate::ordered_window::{MIN_PACKET, OrderedWindow, PACKET_TIME};
use crate::parity::{Protector, Rebuilder};
use crate::path::Path;
use crate::pause::PauseWatch;
use crate::streams::{Item, Streams};
use crate::{Time, Violation};

/// Lanes are numbered by the client, and a number is used once.
pub type LaneId = u32;

/// A little under 256 KiB, so that a packet and its framing fill whole buffers of the kernel.
pub const MAX_ORDERED_PACKET: usize = 254 << 10;
/// TLS cuts a packet into records of this size, so a size that varies by as much leaves any remainder.
pub(crate) const TLS_RECORD: usize = 16 << 10;
/// On a clean path a burst's first packet may be 3 times as long as the rest, up to this. A site's TLS record
/// then takes one write and one acknowledgement, whatever the draw.
const BURST_PACKET: usize = 2 * TLS_RECORD + 1024;
/// For a lane that passes under a packet a second, since part of one is of no use. A first hop passes this
/// on as one short chunk.
const SLOW_PACKET: usize = 2000;
/// A lane that has had nothing to send for less than this was only waiting for its host.
const REFILL_TIME: Duration = Duration::from_millis(2);
/// A TCP connection that has had this much in flight has left its first window well behind.
const WIDE_BYTES: f64 = 48_000.0;
/// A round trip that is longer by this than twice the least is more than the repair of random losses.
const CONGESTED: Duration = Duration::from_millis(250);
/// The loss rate is a mean over about this many packets.
const LOSS_MEMORY: f64 = 1024.0;
const FULL_QUEUE: Duration = Duration::from_millis(70);
/// How far urgent packets may overdraw a UDP lane's window.
const EXPRESS_OVERDRAFT: u64 = 16 << 10;
/// A lane that has owed an acknowledgement for this long is used only if there is no other.
const DEAD_AFTER: Duration = Duration::from_secs(4);
/// Until then, a stalled UDP lane is probed at least this often.
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// So many pings follow a timeout, since the burst of loss that caused it may take one or two more.
const PROBES: u8 = 3;

/// A stripe's stall has all that it holds sent again, and paid for twice if it was only repairing a loss. So it
/// waits a round trip longer for each stall but one that it has come back from, up to so many, and for so long.
const MOST_FALSE_STALLS: u32 = 4;
const FALSE_STALL_MEMORY: Duration = Duration::from_secs(60);

/// What carries a lane's packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Carrier {
    /// A reliable byte stream with its own congestion control, such as TLS over TCP.
    Ordered,
    /// UDP, or anything else that may lose and reorder packets.
    Datagram,
}

/// What a lane is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It carries bulk, striped with the other main lanes.
    Main,
    /// It is kept free of bulk while a main lane works, so that urgent packets find it empty.
    Spare,
}

/// What is known of a lane.
#[derive(Clone, Copy, Debug)]
pub struct LaneStats {
    /// The least recent round trip, once there has been one.
    pub min_rtt: Option<Duration>,
    /// The smoothed round trip.
    pub rtt: Duration,
    /// The best recent delivery rate, in bytes a second.
    pub bandwidth: f64,
    /// Bytes that are sent and not acknowledged.
    pub in_flight: u64,
    /// The most that may be.
    pub window: u64,
    /// The recent share of packets that were lost, or on an ordered lane a round trip late.
    pub loss: f64,
    /// Since when an acknowledgement has been owed, if it is overdue.
    pub stalled_since: Option<Time>,
    /// Since when the acknowledgement of its oldest packet has been owed, even if others have come since.
    pub owed_since: Option<Time>,
    /// When either end last found that it holds far more than it passes.
    pub jammed_at: Option<Time>,
    /// When a packet last arrived on it.
    pub heard_at: Time,
    /// Its round trip shows a full queue.
    pub is_congested: bool,
    /// The delay that recent packets met on their way out.
    pub queue: Duration,
    /// Whether it may carry payload. A UDP lane must first pass a full packet to a proven address.
    pub is_proven: bool,
    /// What it has carried.
    pub counts: Counts,
}

/// A lane's running totals, of the packets that ask to be acknowledged.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// Packets sent.
    pub sent: u64,
    /// Packets given up. It falls if one was only late.
    pub lost: u64,
    /// Bytes acknowledged.
    pub delivered: u64,
}

impl Counts {
    pub(crate) fn since(self, earlier: Self) -> Self {
        Self {
            sent: self.sent.saturating_sub(earlier.sent),
            lost: self.lost.saturating_sub(earlier.lost),
            delivered: self.delivered.saturating_sub(earlier.delivered),
        }
    }
}

#[derive(Debug)]
struct Sent {
    number: u64,
    bytes: u64,
    stamp: Stamp,
    items: Vec<Item>,
    is_express: bool,
}

#[derive(Debug)]
pub(crate) struct Lane {
    pub carrier: Carrier,
    pub role: Role,
    pub inbound: Inbound,
    pub wants_ping: bool,
    /// It is one of several ordered lanes that share the bulk.
    pub is_stripe: bool,
    pub pauses: PauseWatch,
    pub is_frugal: bool,
    /// Until then it sends only packets with bulk.
    pub quiet_until: Time,
    /// It is direct and ordered, and its path is [clean](crate::clean).
    pub is_clean: bool,
    /// The acknowledgements of packets below this number may have been put off.
    unhurried_end: u64,
    pub heard_at: Time,
    pub rtt: Rtt,
    /// Its packets show the time since then, since a host's own clock could identify it.
    pub began: Time,
    /// Where an ordered lane's next packet falls in its range of sizes.
    pub draw: u16,
    pub path: Path,
    pub black_hole: BlackHoleWatch,
    pub protector: Protector,
    pub rebuilder: Rebuilder,
    /// When the newest packet that has been acknowledged was sent.
    pub newest_acked_at: Time,
    counts: Counts,
    pub loss: f64,
    loss_samples: f64,
    next_number: u64,
    flight: VecDeque<Sent>,
    in_flight: u64,
    /// Packets that were given up, in case they were only late.
    lost: VecDeque<Sent>,
    /// Packets below this number have a later one acknowledged.
    acked_end: u64,
    reordering: Duration,
    progress_at: Time,
    timeouts: u32,
    probes_left: u8,
    stalled_since: Option<Time>,
    /// How many stalls it has come back from, and when it last did.
    false_stalls: (u32, Time),
    /// The stall is more than the loss of a burst's last packets.
    has_collapsed: bool,
    /// Bulk and express packets below these numbers have been handed to other lanes.
    rescued: [u64; 2],
    /// One more than the number of the last packet of bulk.
    bulk_end: u64,
    dry_since: Option<Time>,
    bytes_since_ping: u64,
    bandwidth: Bandwidth,
    ordered: OrderedWindow,
    jam: JamWatch,
    pub jammed_at: Option<Time>,
    congestion: Congestion,
}

impl Lane {
    pub fn new(carrier: Carrier, role: Role, rtt: Duration, now: Time) -> Self {
        let rtt = Rtt::new(rtt);
        Self {
            carrier,
            role,
            inbound: Inbound::default(),
            wants_ping: true,
            is_stripe: false,
            pauses: PauseWatch::new(now),
            is_frugal: false,
            quiet_until: now,
            is_clean: false,
            unhurried_end: 0,
            heard_at: now,
            congestion: Congestion::new(&rtt, now),
            rtt,
            began: now,
            draw: 1 << 15,
            path: Path::default(),
            black_hole: BlackHoleWatch::default(),
            protector: Protector::default(),
            rebuilder: Rebuilder::default(),
            newest_acked_at: Time::ZERO,
            counts: Counts::default(),
            has_collapsed: false,
            loss: 0.02,
            loss_samples: 16.0,
            next_number: 0,
            flight: VecDeque::new(),
            in_flight: 0,
            lost: VecDeque::new(),
            acked_end: 0,
            reordering: Duration::from_millis(1),
            progress_at: now,
            timeouts: 0,
            probes_left: 0,
            stalled_since: None,
            false_stalls: (0, now),
            rescued: [0; 2],
            bulk_end: 0,
            dry_since: None,
            bytes_since_ping: 0,
            bandwidth: Bandwidth::default(),
            ordered: OrderedWindow::new(now),
            jam: JamWatch::default(),
            jammed_at: None,
        }
    }

    pub fn stats(&self) -> LaneStats {
        LaneStats {
            min_rtt: self.rtt.is_measured().then(|| self.rtt.min()),
            rtt: self.rtt.smoothed,
            bandwidth: self.bandwidth.get(),
            in_flight: self.in_flight,
            window: self.window(),
            loss: self.loss,
            stalled_since: self.stalled_since,
            owed_since: self
                .flight
                .front()
                .map(|oldest| oldest.stamp.sent_at + self.extra_ack_delay(oldest.number)),
            jammed_at: self.jammed_at,
            heard_at: self.heard_at,
            is_congested: self.is_congested(),
            queue: self.rtt.queue(),
            is_proven: self.carrier == Carrier::Ordered || self.path.is_proven(),
            counts: self.counts,
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled_since.is_some()
    }

    /// Whether it is a stripe whose oldest packet has been on its way for this long.
    pub fn lags_by(&self, lag: Duration, now: Time) -> bool {
        self.is_stripe && self.flight.front().is_some_and(|oldest| now > oldest.stamp.sent_at + lag)
    }

    /// Whether it is an ordered lane that could take over from a jammed one.
    pub fn is_clear(&self) -> bool {
        self.carrier == Carrier::Ordered && !self.is_stalled() && self.ready_at(true).is_some()
    }

    pub fn dead_at(&self) -> Option<Time> {
        self.stalled_since.map(|since| since + DEAD_AFTER)
    }

    pub fn collapsed_since(&self) -> Option<Time> {
        self.stalled_since.filter(|_| self.has_collapsed)
    }

    /// Whether it has bulk in flight.
    pub fn is_busy(&self) -> bool {
        self.bulk_end > self.acked_end
    }

    /// When the oldest packet in flight was sent, if it is an ordered main lane with more than a packet.
    fn busy_since(&self) -> Option<Time> {
        let is_busy = self.carrier == Carrier::Ordered
            && self.role == Role::Main
            && self.in_flight > MIN_PACKET;
        self.flight.front().filter(|_| is_busy).map(|oldest| oldest.stamp.sent_at)
    }

    /// Whether it has just been found [jammed](crate::jam).
    pub fn poll_jammed(&mut self, now: Time) -> bool {
        let window = self.window();
        self.busy_since().is_some_and(|oldest| {
            self.jam.judge(
                self.counts.delivered,
                self.in_flight,
                window,
                oldest,
                self.rtt.min(),
                now,
            )
        })
    }

    pub fn is_congested(&self) -> bool {
        self.rtt.smoothed > 2 * self.rtt.min() + CONGESTED
    }

    /// Whether it runs through no first hop.
    pub fn is_direct(&self) -> bool {
        self.ordered.is_direct
    }

    pub fn handle_direct(&mut self) {
        self.ordered.handle_direct();
    }

    pub fn is_direct_and_ordered(&self) -> bool {
        self.carrier == Carrier::Ordered && self.ordered.is_direct
    }

    /// Whether it has no bulk in flight, and TCP's window has grown past its first.
    pub fn is_wide_and_empty(&self) -> bool {
        !self.is_busy() && self.bandwidth.get() * self.rtt.min().as_secs_f64() > WIDE_BYTES
    }

    /// The rate that it would send at now, in bytes a second.
    pub fn rate(&self) -> f64 {
        match self.carrier {
            Carrier::Datagram => self.congestion.rate,
            Carrier::Ordered => {
                self.ordered.rate().max(WIDE_BYTES / self.rtt.timeout().as_secs_f64())
            }
        }
    }

    pub fn packet_size(&self) -> usize {
        match self.carrier {
            Carrier::Datagram => self.path.packet_size(),
            Carrier::Ordered => self.path.size.unwrap_or_else(|| {
                let most = (self.ordered.rate() * PACKET_TIME.as_secs_f64()) as usize;
                let is_idle = self.is_clean && !self.is_frugal && !self.is_busy();
                let most = if is_idle { most.max((3 * most).min(BURST_PACKET)) } else { most };
                let most = most.clamp(MIN_PACKET as usize, MAX_ORDERED_PACKET);
                let is_slow = self.is_frugal && self.ordered.rate() < MIN_PACKET as f64;
                let most = if is_slow { SLOW_PACKET } else { most };
                most - ((TLS_RECORD.min(most / 2) * usize::from(self.draw)) >> u16::BITS)
            }),
        }
    }

    fn window(&self) -> u64 {
        match self.carrier {
            Carrier::Datagram => self.congestion.window,
            Carrier::Ordered => self.ordered.get(&self.rtt, self.is_frugal),
        }
    }

    /// When it can take a packet of this class, unless it must first hear from the peer.
    pub fn ready_at(&self, is_express: bool) -> Option<Time> {
        let overdraft = match (is_express, self.carrier) {
            (false, _) => 0,
            // On a crawling link every stream is thin, and express packets are all that there is.
            (true, Carrier::Datagram) => (self.window() / 2).min(EXPRESS_OVERDRAFT),
            (true, Carrier::Ordered) => self.window().min(EXPRESS_OVERDRAFT),
        };
        let window = self.window();
        // A packet then takes a second or two, and a handshake would wait behind each. So bulk has one at a time.
        let is_trickling =
            self.is_frugal && self.carrier == Carrier::Ordered && window <= MIN_PACKET;
        let most =
            if is_trickling && !is_express { SLOW_PACKET as u64 / 2 } else { window + overdraft };
        if self.in_flight >= most {
            return None;
        }
        let is_paced = self.carrier == Carrier::Datagram && !is_express && !self.is_stalled();
        Some(if is_paced { self.congestion.next_send() } else { Time::ZERO })
    }

    pub fn packets_in_flight(&self) -> usize {
        self.flight.len()
    }

    pub fn handle_no_data(&mut self, now: Time) {
        if self.dry_since.is_none() && self.in_flight < self.window() {
            self.dry_since = Some(now);
        }
    }

    /// Whether a packet of this size should ask to be acknowledged at once: 8 times in a round trip, or
    /// twice in a window if it `is_unhurried`.
    pub fn should_ping(&self, bytes: u64, is_unhurried: bool) -> bool {
        let between = match self.carrier {
            _ if is_unhurried => self.window() / 2,
            Carrier::Datagram => self.window() / 16,
            Carrier::Ordered => self.ordered.ping_bytes(&self.rtt),
        };
        let unasked = if is_unhurried {
            self.bytes_since_ping.min(self.in_flight)
        } else {
            self.bytes_since_ping
        };
        self.wants_ping || unasked + bytes >= between
    }

    /// The packet with this number has let the peer put off its acknowledgement.
    pub fn handle_unhurried(&mut self, number: u64) {
        self.unhurried_end = number + 1;
    }

    /// How much longer than usual the peer may take to acknowledge this packet.
    fn extra_ack_delay(&self, number: u64) -> Duration {
        if number < self.unhurried_end { FRUGAL_ACK_DELAY } else { Duration::ZERO }
    }

    /// Appends a packet of parity, if one is due.
    pub fn poll_parity(&mut self, out: &mut Vec<u8>, now: Time) -> Option<u64> {
        self.ready_at(false)
            .filter(|&at| at <= now && self.protector.has_shards() && self.path.is_proven())?;
        let start = out.len();
        self.protector.emit(self.next_number, out);
        Some(self.handle_sent((out.len() - start) as u64, Vec::new(), false, false, now))
    }

    pub fn take_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number - 1
    }

    /// Records a packet that the peer will acknowledge, and returns its number.
    pub fn handle_sent(
        &mut self,
        bytes: u64,
        items: Vec<Item>,
        is_express: bool,
        is_ping: bool,
        now: Time,
    ) -> u64 {
        if self.flight.is_empty() && now > self.progress_at + 2 * self.rtt.smoothed {
            self.rtt.forget_queue();
        }
        self.ordered.advance(&self.rtt, now);
        if self.dry_since.take().is_some_and(|since| now > since + REFILL_TIME)
            || self.flight.is_empty() && is_express
        {
            self.bandwidth.handle_no_data(self.in_flight);
        }
        if !is_express && !items.is_empty() {
            self.bulk_end = self.next_number + 1;
        }
        let number = self.take_number();
        let stamp = self.bandwidth.stamp(self.in_flight, now);
        self.flight.push_back(Sent { number, bytes, stamp, items, is_express });
        self.in_flight += bytes;
        self.counts.sent += 1;
        self.bytes_since_ping = if is_ping { 0 } else { self.bytes_since_ping + bytes };
        self.probes_left = self.probes_left.saturating_sub(1);
        self.wants_ping &= !is_ping || self.probes_left > 0;
        self.congestion.handle_sent(bytes, now);
        number
    }

    pub fn handle_ack(
        &mut self,
        delay: Duration,
        clock: Option<u32>,
        ranges: &[Range<u64>],
        streams: &mut Streams,
        path: &mut CleanWatch,
        now: Time,
    ) -> Result<(), Violation> {
        if ranges.first().is_some_and(|range| range.end > self.next_number) {
            return Err(Violation::FalseAck);
        }
        let waiting_since =
            self.flight.front().map(|oldest| oldest.stamp.sent_at.max(self.progress_at));
        let mut bytes = 0;
        let mut packets = 0;
        let mut newest: Option<(u64, Stamp)> = None;
        for range in ranges {
            for (list, is_in_flight) in [(&mut self.flight, true), (&mut self.lost, false)] {
                let first = list.partition_point(|sent| sent.number < range.start);
                let after = list.partition_point(|sent| sent.number < range.end);
                for sent in list.drain(first..after) {
                    sent.items.iter().for_each(|item| streams.handle_ack(item));
                    bytes += sent.bytes;
                    packets += 1;
                    self.path.handle_acked();
                    self.black_hole.handle_acked(sent.bytes);
                    if is_in_flight {
                        self.in_flight -= sent.bytes;
                    } else {
                        self.bandwidth.round.lost = self.bandwidth.round.lost.saturating_sub(1);
                        self.counts.lost -= 1;
                        self.congestion.handle_false_loss(sent.bytes);
                    }
                    if !is_in_flight && sent.number < self.acked_end {
                        let lateness = (now - sent.stamp.sent_at).saturating_sub(self.rtt.latest);
                        self.reordering =
                            self.reordering.max(lateness * 5 / 4).min(self.rtt.smoothed);
                    }
                    if newest.is_none_or(|(number, _)| number < sent.number) {
                        newest = Some((sent.number, sent.stamp));
                    }
                }
            }
        }
        let Some((number, stamp)) = newest else { return Ok(()) };
        if number >= self.acked_end {
            self.acked_end = number + 1;
            self.protector.handle_acked(self.acked_end);
            self.newest_acked_at = stamp.sent_at;
            let elapsed = now - stamp.sent_at;
            let put_off = self.extra_ack_delay(number).min(elapsed.saturating_sub(self.rtt.min()));
            let longest_delay = (2 * MAX_ACK_DELAY).min(elapsed * 7 / 8).max(put_off);
            self.rtt.add(
                elapsed - delay.min(longest_delay),
                clock,
                self.carrier == Carrier::Datagram,
                now,
            );
        }
        self.progress_at = now;
        self.timeouts = 0;
        if self.stalled_since.take().is_some() {
            self.false_stalls = ((self.false_stalls(now) + 1).min(MOST_FALSE_STALLS), now);
        }
        self.has_collapsed = false;
        self.counts.delivered += bytes;
        self.wants_ping |=
            self.carrier == Carrier::Datagram && self.path.is_probing() && self.flight.is_empty();
        self.bandwidth.round.acked += packets;
        // TCP hides its losses, but each one stops the acknowledgements for a round trip.
        let pause = waiting_since.map_or(Duration::ZERO, |since| now - since);
        let is_late = self.carrier == Carrier::Ordered
            && self.rtt.latest > self.rtt.min() * 7 / 4 + MAX_ACK_DELAY
            && pause > self.rtt.min() * 3 / 4;
        (0..packets).for_each(|packet| self.count_loss(is_late && packet == 0));
        if self.is_direct_and_ordered() {
            path.handle_ack(packets, is_late);
        }
        self.detect_losses(streams, now);
        // A few bytes that a token bucket let through at once are no sign that a whole window would pass.
        let shortest = if self.carrier == Carrier::Ordered { PACKET_TIME } else { Duration::ZERO };
        let shortest = self.rtt.min().max(shortest);
        let round = self.bandwidth.handle_ack(bytes, stamp, shortest, now);
        match self.carrier {
            Carrier::Datagram => {
                self.congestion.handle_ack(bytes, round, &mut self.bandwidth, &self.rtt, now)
            }
            Carrier::Ordered => {
                let pause = if is_late { pause } else { Duration::ZERO };
                self.ordered.handle_ack(self.bandwidth.latest, pause, &self.rtt, now);
                if let Some(round) = round {
                    self.bandwidth.record(round.rate, round.is_saturated);
                }
            }
        }
        Ok(())
    }

    /// What a full queue drops says nothing of a UDP lane's path.
    fn count_loss(&mut self, is_lost: bool) {
        if self.carrier == Carrier::Datagram && self.rtt.queue() > FULL_QUEUE {
            return;
        }
        self.loss_samples = (self.loss_samples + 1.0).min(LOSS_MEMORY);
        self.loss += (f64::from(u8::from(is_lost)) - self.loss) / self.loss_samples;
    }

    /// When the oldest packet counts as lost, since a later one has arrived (RACK, RFC 8985).
    fn loss_at(&self) -> Option<Time> {
        let oldest = self.flight.front().filter(|oldest| oldest.number < self.acked_end)?;
        Some(oldest.stamp.sent_at + self.rtt.latest + self.reordering)
    }

    fn detect_losses(&mut self, streams: &mut Streams, now: Time) {
        let before = self.counts.lost;
        while self.loss_at().is_some_and(|at| at <= now) {
            self.count_loss(true);
            self.handle_probe_lost();
            self.watch_lengths(1, now);
            self.give_up_oldest(streams);
        }
        self.congestion.handle_run(self.counts.lost - before, &self.rtt);
        // A window that has shrunk lets out no packet that could show the fate of the rest.
        let is_overdrawn = self.carrier == Carrier::Datagram
            && self.in_flight > 2 * self.window() + self.packet_size() as u64;
        self.wants_ping |= is_overdrawn
            && self.flight.back().is_some_and(|last| !last.items.is_empty() && !last.is_express);
        let memory = 4 * self.rtt.timeout() + MAX_BACKOFF;
        while self.lost.pop_front_if(|sent| now > sent.stamp.sent_at + memory).is_some() {}
    }

    /// The oldest `count` packets are about to be given up.
    fn watch_lengths(&mut self, count: usize, now: Time) {
        for sent in self.flight.iter().take(count) {
            if !sent.items.is_empty() {
                self.black_hole.handle_lost(sent.bytes, sent.stamp.sent_at, now);
            } else if self.timeouts > 1 {
                self.black_hole.handle_probe_lost(sent.bytes);
            }
        }
    }

    fn handle_probe_lost(&mut self) {
        if self.path.is_probing() {
            self.congestion.handle_probe_lost();
            self.wants_ping = true;
        }
    }

    fn give_up_oldest(&mut self, streams: &mut Streams) {
        if let Some(sent) = self.flight.pop_front() {
            sent.items.iter().for_each(|item| streams.handle_loss(item));
            self.in_flight -= sent.bytes;
            self.bandwidth.round.lost += 1;
            self.counts.lost += 1;
            self.lost.push_back(sent);
        }
    }

    pub fn give_up_all(&mut self, streams: &mut Streams) {
        while !self.flight.is_empty() {
            self.give_up_oldest(streams);
        }
    }

    fn false_stalls(&self, now: Time) -> u32 {
        let (count, at) = self.false_stalls;
        if now < at + FALSE_STALL_MEMORY { count } else { 0 }
    }

    fn stall_at(&self) -> Option<Time> {
        if self.carrier == Carrier::Ordered && self.is_stalled() {
            return None;
        }
        let oldest = self.flight.front()?;
        let since =
            oldest.stamp.sent_at.max(self.progress_at) + self.extra_ack_delay(oldest.number);
        // A lane that has never been answered has only a guess, whose variation says nothing.
        let timeout = if self.rtt.is_measured() || self.carrier == Carrier::Ordered {
            self.rtt.timeout()
        } else {
            self.rtt.smoothed + MAX_ACK_DELAY
        };
        // A long queue lengthens the timeout, but acknowledgements come out of it without a pause.
        if self.is_stripe && self.is_busy() && self.rtt.is_measured() {
            let pause = self.rtt.min().max(self.ordered.longest_pause()) * 3 / 2 + MAX_ACK_DELAY;
            let due_at = self.flight.front()?.stamp.sent_at + self.rtt.smoothed;
            let at = (since + pause).max(due_at + self.rtt.min()).min(since + timeout);
            return Some(at + self.false_stalls(since).saturating_sub(1) * self.rtt.min());
        }
        let is_dead = self.stalled_since.is_some_and(|stalled| since > stalled + DEAD_AFTER);
        let longest = if is_dead { 8 * DEAD_AFTER } else { MAX_BACKOFF };
        Some(since + (timeout * (1 << self.timeouts.min(16))).min(longest).max(timeout))
    }

    pub fn next_timer(&self) -> Option<Time> {
        let judged_at = self.busy_since().map(|oldest| self.jam.next_timer(oldest));
        [self.loss_at(), self.stall_at(), self.protector.next_timer(), judged_at]
            .into_iter()
            .flatten()
            .min()
    }

    pub fn handle_timeout(&mut self, streams: &mut Streams, now: Time) {
        if self.carrier == Carrier::Ordered && self.flight.is_empty() {
            return;
        }
        self.detect_losses(streams, now);
        self.protector.handle_timeout(self.loss, self.packet_size(), now);
        if self.stall_at().is_none_or(|at| now < at) {
            return;
        }
        let since =
            self.flight.front().map_or(now, |oldest| oldest.stamp.sent_at.max(self.progress_at));
        self.stalled_since.get_or_insert(since);
        self.timeouts += 1;
        if self.carrier == Carrier::Datagram {
            // Losing the last packet or two of a burst says nothing about the path.
            if self.path.is_proven() && (self.in_flight > self.window() / 4 || self.timeouts > 1) {
                self.has_collapsed = true;
            }
            if self.has_collapsed && (self.in_flight > self.window() / 4 || self.timeouts > 2) {
                self.congestion.handle_collapse();
            }
            self.handle_probe_lost();
            self.watch_lengths(self.flight.len(), now);
            self.give_up_all(streams);
            self.wants_ping = true;
            self.probes_left = if self.path.is_proven() { PROBES } else { 1 };
        }
    }

    /// What was sent to the old address is lost, and the new one is challenged at once.
    pub fn handle_peer_moved(&mut self, token: u64, streams: &mut Streams) {
        self.path.handle_moved(token);
        self.give_up_all(streams);
        self.timeouts = 0;
        self.wants_ping = true;
    }

    /// Lets other lanes send the oldest packet of a class that this one still holds.
    pub fn rescue(&mut self, is_express: bool, streams: &mut Streams) -> bool {
        let rescued = &mut self.rescued[usize::from(is_express)];
        let first = self.flight.partition_point(|sent| sent.number < *rescued);
        let found = self.flight.range(first..).find(|sent| sent.is_express == is_express);
        *rescued = found.map_or(self.next_number, |sent| sent.number + 1);
        found.inspect(|sent| sent.items.iter().for_each(|item| streams.handle_loss(item))).is_some()
    }
}
