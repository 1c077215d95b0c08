//! Puts the streams' frames on lanes, and hands what arrives back to the streams.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Buf, Bytes};

use crate::echo::Echoes;
use crate::frame::{Frame, StreamFrame};
use crate::lane::{
    Carrier, Lane, LaneStats, MAX_DATAGRAM_PACKET, MAX_ORDERED_PACKET, Role, UNPROVEN,
};
use crate::streams::{Item, Streams};
use crate::{CONTROL, LaneId, Time, Violation};

/// A packet's first byte, if its sender wants an acknowledgement at once. It is 0 otherwise.
const PING: u8 = 1;
/// Urgent packets are sent twice on a lane that loses more than this,
const ECHO_LOSS: f64 = 0.002;
/// and so are the last repairs of a stream on one that loses more than this.
const ECHO_REPAIR_LOSS: f64 = 0.02;
/// A client whose download pauses for longer than its usual gaps pings within these bounds.
const MIN_NUDGE: Duration = Duration::from_millis(100);
const MAX_NUDGE: Duration = Duration::from_secs(2);
/// A stream's turn lasts about this many seconds.
const TURN: f64 = 0.05;
const FIRST_RTT: Duration = Duration::from_millis(333);

/// Which end of a session this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// It opens streams and lanes.
    Client,
    /// It accepts them.
    Relay,
}

/// One end of a session.
///
/// After any call, the host calls [`poll_packet`](Self::poll_packet) for each lane that can take
/// a packet, until none has one, and then waits for input or [`next_timer`](Self::next_timer).
#[derive(Debug)]
pub struct Session {
    /// Its streams.
    pub streams: Streams,
    side: Side,
    lanes: BTreeMap<LaneId, Lane>,
    echoes: Echoes,
    heard_at: Time,
    unanswered_since: Option<Time>,
    payload_at: Time,
    payload_gap: Duration,
    nudge_at: Option<Time>,
    is_nudging: bool,
}

impl Session {
    /// `buffer` is the most payload that it holds for its readers.
    pub fn new(side: Side, buffer: u64, now: Time) -> Self {
        Self {
            streams: Streams::new(side, buffer),
            side,
            lanes: BTreeMap::new(),
            echoes: Echoes::default(),
            heard_at: now,
            unanswered_since: None,
            payload_at: now,
            payload_gap: Duration::ZERO,
            nudge_at: None,
            is_nudging: false,
        }
    }

    /// Adds a lane. A UDP lane carries only pings until one has been answered.
    pub fn add_lane(&mut self, id: LaneId, carrier: Carrier, role: Role, now: Time) {
        let rtt = self.min_rtt().unwrap_or(FIRST_RTT);
        self.lanes.entry(id).or_insert_with(|| Lane::new(carrier, role, rtt, now));
    }

    /// Changes what this end uses a lane for.
    pub fn set_role(&mut self, id: LaneId, role: Role) {
        if let Some(lane) = self.lanes.get_mut(&id) {
            lane.role = role;
        }
    }

    /// Removes a lane. Others send what it held.
    pub fn remove_lane(&mut self, id: LaneId) {
        if let Some(mut lane) = self.lanes.remove(&id) {
            lane.give_up_all(&mut self.streams);
        }
    }

    /// Says that a UDP lane's peer has a new address, so what was sent to the old one is lost.
    pub fn handle_peer_moved(&mut self, id: LaneId) {
        if let Some(lane) = self.lanes.get_mut(&id) {
            lane.handle_peer_moved(&mut self.streams);
        }
    }

    /// What is known of a lane.
    pub fn lane(&self, id: LaneId) -> Option<LaneStats> {
        self.lanes.get(&id).map(Lane::stats)
    }

    /// One more than the highest packet number that has arrived on a lane.
    pub fn expected(&self, id: LaneId) -> u64 {
        self.lanes.get(&id).map_or(0, |lane| lane.inbound.expected())
    }

    /// The least round trip of any lane.
    pub fn min_rtt(&self) -> Option<Duration> {
        self.lanes.values().filter(|lane| lane.rtt.is_measured()).map(|lane| lane.rtt.min()).min()
    }

    /// When a packet last arrived.
    pub fn heard_at(&self) -> Time {
        self.heard_at
    }

    /// When the oldest packet was sent since which nothing has arrived.
    pub fn unanswered_since(&self) -> Option<Time> {
        self.unanswered_since
    }

    /// Asks for a sign of life on every lane.
    pub fn ping(&mut self) {
        self.lanes.values_mut().for_each(|lane| lane.wants_ping = true);
    }

    /// Takes a packet, and says whether it is new. An ordered lane's are numbered from 0.
    pub fn handle_packet(
        &mut self,
        id: LaneId,
        number: u64,
        mut packet: Bytes,
        now: Time,
    ) -> Result<bool, Violation> {
        let Some(lane) = self.lanes.get_mut(&id) else { return Ok(false) };
        let expected = lane.inbound.expected();
        if !lane.inbound.admit(number) {
            return Ok(false);
        }
        self.heard_at = now;
        lane.heard_at = now;
        self.unanswered_since = None;
        let is_ping = packet.try_get_u8().map_err(|_| Violation::Malformed)? == PING;
        let mut wants_ack = is_ping;
        let mut has_payload = false;
        while !packet.is_empty() {
            match Frame::decode(&mut packet)? {
                Frame::Ack { delay, ranges } => {
                    lane.handle_ack(delay, &ranges, &mut self.streams, now)?;
                    continue;
                }
                Frame::Limit(total) => self.streams.handle_limit(total),
                Frame::Stream(stream, frame) => {
                    has_payload |= stream != CONTROL && matches!(frame, StreamFrame::Data { .. });
                    self.streams.handle_frame(stream, frame)?;
                }
            }
            wants_ack = true;
        }
        if wants_ack {
            lane.inbound.owe_ack(number >= expected, is_ping || number != expected, now);
        }
        if has_payload && self.side == Side::Client {
            let gap = (now - self.payload_at).min(MAX_NUDGE);
            self.payload_gap = (7 * self.payload_gap + gap) / 8;
            self.payload_at = now;
            self.nudge_at = Some(now + (4 * self.payload_gap).clamp(MIN_NUDGE, MAX_NUDGE));
        }
        Ok(true)
    }

    fn has_duty(&self, lane: &Lane, is_express: bool, now: Time) -> bool {
        let rank = lane.rank(is_express, now);
        rank != UNPROVEN && self.lanes.values().all(|other| other.rank(is_express, now) >= rank)
    }

    /// Appends the lane's next packet to `out`, and returns its number.
    pub fn poll_packet(&mut self, id: LaneId, out: &mut Vec<u8>, now: Time) -> Option<u64> {
        let lane = self.lanes.get(&id)?;
        let start = out.len();
        let end = start + lane.packet_size();
        out.push(0);
        if lane.inbound.ack_at.is_some() {
            lane.inbound.ack(now).encode(out);
        }
        let frames = out.len();
        let mut items = Vec::new();
        self.fill_express(id, out, end, &mut items, now);
        let is_express = out.len() > frames;
        if !is_express {
            self.fill_bulk(id, out, end, &mut items, now);
        }
        let has_frames = out.len() > frames;
        let is_dry = !self.streams.has_bulk();
        let lane = self.lanes.get_mut(&id)?;
        if !has_frames && !lane.wants_ping && lane.inbound.ack_at.is_none_or(|at| now < at) {
            out.truncate(start);
            return None;
        }
        if lane.inbound.ack_at.is_some() {
            lane.inbound.handle_ack_sent();
        }
        if !has_frames && !lane.wants_ping {
            return Some(lane.take_number());
        }
        let bytes = (out.len() - start) as u64;
        let is_ping = lane.should_ping(bytes);
        out[start] = if is_ping { PING } else { 0 };
        self.unanswered_since.get_or_insert(now);
        let number = lane.handle_sent(bytes, items, is_express, is_ping, now);
        // A ping behind a burst shows a loss at its end in one round trip, without a timeout.
        lane.wants_ping |= has_frames
            && !is_express
            && is_dry
            && lane.carrier == Carrier::Datagram
            && lane.loss > ECHO_LOSS;
        Some(number)
    }

    fn fill_express(
        &mut self,
        id: LaneId,
        out: &mut Vec<u8>,
        end: usize,
        items: &mut Vec<Item>,
        now: Time,
    ) {
        let lane = &self.lanes[&id];
        if lane.ready_at(true).is_none() {
            return;
        }
        let frames = out.len();
        let is_udp = lane.carrier == Carrier::Datagram;
        let has_duty = self.has_duty(lane, true, now);
        let may_echo = has_duty || is_udp && lane.rtt.is_measured() && !lane.is_stalled();
        let loss = self
            .lanes
            .values()
            .filter(|other| other.carrier == lane.carrier && other.rtt.is_measured())
            .map(|other| other.loss);
        let loss = loss.fold(0.0, f64::max);
        let rate = lane.rate();
        // TCP's window counts packets, and a lane with a hole holds more of them. So the emptiest goes first.
        let rank = lane.rank(true, now);
        let is_emptiest = |except: Option<LaneId>| {
            is_udp
                || self.lanes.iter().all(|(&other_id, other)| {
                    Some(other_id) == except
                        || other.rank(true, now) != rank
                        || other.packets_in_flight() >= lane.packets_in_flight()
                        || other.ready_at(true).is_none()
                })
        };
        let has_duty = has_duty && is_emptiest(None);
        if may_echo
            && let Some(echo) =
                self.echoes.take(id, is_udp, end - frames, |first| is_emptiest(Some(first)), now)
        {
            out.extend_from_slice(&echo.frames);
            *items = echo.items;
            return;
        }
        // A datagram that is too long for UDP goes on any ordered lane.
        if !is_udp && self.streams.next_datagram().is_some_and(|size| size >= MAX_DATAGRAM_PACKET) {
            let size = self.streams.next_datagram().unwrap_or(0);
            return self.streams.fill_datagrams(out, frames + size);
        }
        if has_duty {
            while self.rescue(id, true) {}
            self.streams.fill_express(out, end, items);
            self.streams.fill_datagrams(out, end);
            if out.len() > frames && (std::mem::take(&mut self.is_nudging) || loss > ECHO_LOSS) {
                self.echoes.offer(&out[frames..], items, id, rate, now);
            }
        }
    }

    fn fill_bulk(
        &mut self,
        id: LaneId,
        out: &mut Vec<u8>,
        end: usize,
        items: &mut Vec<Item>,
        now: Time,
    ) {
        let lane = &self.lanes[&id];
        let has_duty = self.has_duty(lane, false, now);
        if has_duty && lane.ready_at(false).is_some_and(|at| at <= now) {
            let is_lossy = lane.carrier == Carrier::Datagram && lane.loss > ECHO_REPAIR_LOSS;
            let rate = lane.rate();
            self.streams.quantum = ((rate * TURN) as u64).clamp(8 << 10, MAX_ORDERED_PACKET as u64);
            let frames = out.len();
            while !self.streams.has_repairs() && self.rescue(id, false) {}
            if self.streams.fill_bulk(out, end, items) && is_lossy {
                self.echoes.offer(&out[frames..], items, id, rate, now);
            }
        }
        if items.is_empty()
            && !(has_duty && self.streams.has_bulk())
            && let Some(lane) = self.lanes.get_mut(&id)
        {
            lane.handle_no_data(now);
        }
    }

    /// Lets a working lane take over a packet that a stalled ordered lane holds.
    fn rescue(&mut self, id: LaneId, is_express: bool) -> bool {
        !self.lanes[&id].is_stalled()
            && (self.lanes.values_mut())
                .filter(|other| other.carrier == Carrier::Ordered && other.is_stalled())
                .any(|other| other.rescue(is_express, &mut self.streams))
    }

    /// When [`handle_timeout`](Self::handle_timeout) and `poll_packet` should next be called.
    pub fn next_timer(&self, now: Time) -> Option<Time> {
        let has_bulk = self.streams.has_bulk();
        let of_lanes = self.lanes.values().flat_map(|lane| {
            let paced = lane.ready_at(false).filter(|_| has_bulk);
            let sends = [paced, lane.inbound.ack_at, lane.dead_at()];
            // A send that is already due waits for its carrier, and not for a timer.
            sends.into_iter().flatten().filter(|&at| at > now).chain(lane.next_timer())
        });
        of_lanes.chain(self.nudge_at).chain(self.echoes.next_timer(now)).min()
    }

    /// Does whatever is due.
    pub fn handle_timeout(&mut self, now: Time) {
        for lane in self.lanes.values_mut() {
            lane.handle_timeout(&mut self.streams, now);
        }
        if self.nudge_at.take_if(|at| *at <= now).is_some() && self.streams.count() > 0 {
            // The lane in use may have died with its last acknowledgements, so another repeats this.
            self.streams.report_taken();
            self.is_nudging = true;
            let best = self.lanes.values().map(|lane| lane.rank(true, now)).min();
            for lane in self.lanes.values_mut() {
                lane.wants_ping |= Some(lane.rank(true, now)) == best;
            }
        }
    }
}
