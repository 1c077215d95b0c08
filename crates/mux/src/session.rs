//! Puts the streams' frames on lanes, and hands what arrives back to the streams.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;

use crate::clean::CleanWatch;
use crate::duty::Rank;
use crate::echo::{CALL_RATE, Echoes};
use crate::fallback::Fallback;
use crate::frame::{Frame, StreamFrame};
use crate::frugal::{FRUGAL_ACK_DELAY, Frugality, SHORT_PACKET, SHORT_PACKET_GAP};
use crate::header::{Header, PADDING};
use crate::inbound::MAX_ACK_DELAY;
use crate::lane::{Carrier, Lane, LaneStats, MAX_ORDERED_PACKET, Role, TLS_RECORD};
use crate::pause::PauseWatch;
use crate::splices::Splices;
use crate::streams::{Item, Streams};
use crate::{CONTROL, LaneId, Time, Violation};

/// Urgent packets are sent twice on a lane that loses more than this,
const ECHO_LOSS: f64 = 0.002;
/// and so are the last repairs of a stream on one that loses more than this.
const ECHO_REPAIR_LOSS: f64 = 0.02;
/// A loss holds up all that follows it on an ordered lane, so there this calls for a third copy.
const SECOND_ECHO_LOSS: f64 = 0.012;
/// On a shorter round trip, a repair is soon enough.
const PARITY_RTT: Duration = Duration::from_millis(60);
/// A stream's turn lasts about this many seconds.
const TURN: f64 = 0.05;
/// Express packets may take all of a lane for this long. Then one of bulk goes, or on a link that short
/// requests keep full, a download would hang.
const LONGEST_BULK_WAIT: Duration = Duration::from_secs(3);
/// Many downloads get more packets, so that each has one in about this time.
const LONGEST_BULK_ROUND: Duration = Duration::from_secs(15);
/// A stream may be given two turns at once. They fit one packet, and so leave while they are still in the cache.
const LONGEST_TURN: u64 = (MAX_ORDERED_PACKET - TLS_RECORD - 1024) as u64 / 2;
/// A stripe *lags* if it has held a packet for this long, and for so many round trips of another. All that
/// the others have brought since is paid for, and cannot be read.
const LEAST_LAG: Duration = Duration::from_secs(3);
const LAG_RTTS: u32 = 8;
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
    path: CleanWatch,
    fallback: Fallback,
    frugality: Frugality,
    heard_at: Time,
    /// Since when there has been bulk, and none has left.
    bulk_waits_since: Option<Time>,
    pauses: PauseWatch,
    is_nudging: bool,
    /// The lane that was last found jammed, until the peer has been told.
    jammed: Option<LaneId>,
    jammed_at: Option<Time>,
}

impl Session {
    /// A session with no lanes.
    pub fn new(side: Side, now: Time) -> Self {
        Self {
            streams: Streams::new(side),
            side,
            lanes: BTreeMap::new(),
            echoes: Echoes::default(),
            path: CleanWatch::new(),
            fallback: Fallback::default(),
            frugality: Frugality::default(),
            heard_at: now,
            bulk_waits_since: None,
            pauses: PauseWatch::new(now),
            is_nudging: false,
            jammed: None,
            jammed_at: None,
        }
    }

    /// Adds a lane. A UDP lane carries only pings until one has been answered.
    pub fn add_lane(&mut self, id: LaneId, carrier: Carrier, role: Role, now: Time) {
        let rtt = self.min_rtt().unwrap_or(FIRST_RTT);
        self.lanes.entry(id).or_insert_with(|| Lane::new(carrier, role, rtt, now));
        // Only a direct session has a UDP lane.
        if carrier == Carrier::Datagram {
            self.lanes.values_mut().for_each(Lane::handle_direct);
        }
    }

    /// Says that an ordered lane runs through no first hop, which would queue whatever it is sent.
    pub fn handle_direct(&mut self, id: LaneId) {
        self.lanes.get_mut(&id).map(Lane::handle_direct);
    }

    /// Sets the length of a UDP lane's longest packet.
    pub fn set_packet_size(&mut self, id: LaneId, size: usize) {
        if let Some(lane) = self.lanes.get_mut(&id) {
            lane.path.size = Some(size);
        }
    }

    /// Gives an ordered lane a random number for its next packet's size, which TLS's records would show.
    pub fn handle_draw(&mut self, id: LaneId, draw: u16) {
        if let Some(lane) = self.lanes.get_mut(&id) {
            lane.draw = draw;
        }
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

    /// Says that a UDP lane's peer has a new address, or its first. The lane carries no payload
    /// until the peer has sent back `token`, which must be unpredictable.
    pub fn handle_peer_moved(&mut self, id: LaneId, token: u64) {
        if let Some(lane) = self.lanes.get_mut(&id) {
            lane.handle_peer_moved(token, &mut self.streams);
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

    /// Whether this lane is a UDP lane that works, and has not been set aside for TLS.
    pub fn prefers(&self, id: LaneId, now: Time) -> bool {
        self.lanes.get(&id).is_some_and(|lane| self.rank(lane, true, now) <= Rank::StalledUdp)
    }

    /// Whether bulk is waiting for a lane.
    pub fn is_backlogged(&self) -> bool {
        self.streams.has_bulk()
    }

    /// When a packet last arrived.
    pub fn heard_at(&self) -> Time {
        self.heard_at
    }

    /// Has both ends send as few packets as they can for some seconds, because the way between them crawls.
    pub fn ask_frugality(&mut self, now: Time) {
        self.frugality.ask(now);
    }

    /// Whether either end has lately asked for that.
    pub fn is_frugal(&self, now: Time) -> bool {
        self.frugality.is_on(now)
    }

    /// The host has found a lane jammed.
    pub fn handle_jam(&mut self, now: Time) {
        self.jammed_at = Some(now);
    }

    /// When the host or the peer last said that a lane is jammed, even if that has been closed since.
    pub fn jammed_at(&self) -> Option<Time> {
        self.jammed_at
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
        self.streams.check()?;
        let Some(lane) = self.lanes.get_mut(&id) else { return Ok(false) };
        let expected = lane.inbound.expected();
        if !lane.inbound.admit(number) {
            return Ok(false);
        }
        self.heard_at = now;
        lane.heard_at = now;
        let whole = packet.clone();
        let header = Header::decode(&mut packet)?;
        if header.asks_frugality {
            self.frugality.handle_asked(now);
        }
        let mut rebuilt = Vec::new();
        if lane.carrier == Carrier::Datagram {
            lane.wants_ping |= lane.path.handle_packet(header.challenge, header.response);
            lane.wants_ping |= lane.path.challenge.is_some();
        }
        match (header.shard, self.side, lane.carrier) {
            (None, Side::Client, Carrier::Datagram) => lane.rebuilder.handle_packet(number, whole),
            (None, ..) => {}
            (Some(shard), Side::Client, Carrier::Datagram) => {
                rebuilt = lane.rebuilder.handle_shard(number, shard, std::mem::take(&mut packet));
            }
            (Some(_), ..) => return Err(Violation::Malformed),
        }
        let mut wants_ack = header.is_ping || header.shard.is_some();
        let mut has_payload = false;
        let mut jammed = None;
        let size = packet.len();
        while let Some(frame) = next_frame(&mut packet)? {
            if let Frame::Ack { delay, ranges } = frame {
                lane.handle_ack(
                    delay,
                    header.clock,
                    &ranges,
                    &mut self.streams,
                    &mut self.path,
                    now,
                )?;
            } else {
                if let Frame::Jammed(other) = frame {
                    jammed = Some(other);
                }
                has_payload |= deliver(frame, size, &mut self.streams)?;
                wants_ack = true;
            }
        }
        for mut packet in rebuilt {
            Header::decode(&mut packet)?;
            let size = packet.len();
            while let Some(frame) = next_frame(&mut packet)? {
                deliver(frame, size, &mut self.streams)?;
            }
        }
        if wants_ack {
            let is_urgent = header.is_ping || number != expected;
            let delay = match (is_urgent, header.is_unhurried) {
                (true, _) => Duration::ZERO,
                (false, true) => FRUGAL_ACK_DELAY,
                (false, false) => MAX_ACK_DELAY,
            };
            lane.inbound.owe_ack(number >= expected, delay, now);
        }
        if let Some(other) = jammed.and_then(|other| self.lanes.get_mut(&other)) {
            other.jammed_at = Some(now);
            self.jammed_at = Some(now);
        }
        if has_payload && self.side == Side::Client {
            self.pauses.handle_payload(now);
            // While the other stripes flow, the session as a whole shows no pause.
            if let Some(stripe) = self.lanes.get_mut(&id).filter(|lane| lane.is_stripe) {
                stripe.pauses.handle_payload(now);
            }
        }
        Ok(true)
    }

    fn rank(&self, lane: &Lane, is_express: bool, now: Time) -> Rank {
        Rank::of(lane, is_express, self.fallback.preference(), now)
    }

    fn has_duty(&self, lane: &Lane, is_express: bool, now: Time) -> bool {
        let rank = self.rank(lane, is_express, now);
        let is_oldest = || {
            let oldest = self.lanes.values().find(|other| other.role == Role::Spare);
            oldest.is_some_and(|oldest| std::ptr::eq(oldest, lane))
        };
        // The client will make the oldest spare lane its main one, and the rest must stay empty.
        rank != Rank::Unproven
            && (rank != Rank::SpareForBulk || is_oldest())
            && self.lanes.values().all(|other| self.rank(other, is_express, now) >= rank)
    }

    /// Whether every ordered lane meets a full queue, to which copies and pings would only add.
    fn is_congested(&self) -> bool {
        let mut measured = self.lanes.values().filter(|lane| lane.rtt.is_measured()).peekable();
        measured.peek().is_some()
            && measured.all(|lane| lane.carrier == Carrier::Ordered && lane.is_congested())
    }

    /// The rate of the lanes that have bulk in flight, or else of the fastest.
    fn rate(&self) -> f64 {
        let busy: f64 = self.lanes.values().filter(|lane| lane.is_busy()).map(Lane::rate).sum();
        if busy > 0.0 { busy } else { self.lanes.values().map(Lane::rate).fold(0.0, f64::max) }
    }

    /// Appends the lane's next packet to `out`, and returns its number.
    pub fn poll_packet(&mut self, id: LaneId, out: &mut Vec<u8>, now: Time) -> Option<u64> {
        if let Some(number) = self.lanes.get_mut(&id)?.poll_parity(out, now) {
            return Some(number);
        }
        let start = out.len();
        let number = self.build_packet(id, out, None, now)?;
        let lane = self.lanes.get_mut(&id)?;
        let is_worth_parity =
            lane.loss > ECHO_LOSS && lane.rtt.min() > PARITY_RTT && !lane.is_frugal;
        if self.side == Side::Relay
            && lane.carrier == Carrier::Datagram
            && lane.path.is_proven()
            && is_worth_parity
        {
            lane.protector.handle_sent(number, &out[start..], !self.streams.has_bulk(), now);
        }
        Some(number)
    }

    /// The same for an ordered lane whose host can write several slices at once. `splices` must be empty.
    pub fn poll_spliced(
        &mut self,
        id: LaneId,
        out: &mut Vec<u8>,
        splices: &mut Splices,
        now: Time,
    ) -> Option<u64> {
        self.lanes.get(&id).filter(|lane| lane.carrier == Carrier::Ordered)?;
        self.build_packet(id, out, Some(splices), now)
    }

    fn build_packet(
        &mut self,
        id: LaneId,
        out: &mut Vec<u8>,
        mut splices: Option<&mut Splices>,
        now: Time,
    ) -> Option<u64> {
        let lane = self.lanes.get(&id).filter(|lane| lane.path.may_send())?;
        if now < lane.quiet_until && !self.has_bulk_for(lane, now) {
            return None;
        }
        if !lane.wants_ping && lane.inbound.ack_at.is_none_or(|at| now < at) && self.is_dry(now) {
            self.bulk_waits_since = None;
            self.frugality.handle_none_held();
            self.lanes.get_mut(&id)?.handle_no_data(now);
            return None;
        }
        let is_udp = lane.carrier == Carrier::Datagram;
        let start = out.len();
        let end = start + lane.packet_size();
        let has_ack = lane.inbound.ack_at.is_some();
        let clock = has_ack.then_some(now.saturating_sub(lane.began).as_micros() as u32);
        let (challenge, response) = (lane.path.challenge, lane.path.response);
        let asks_frugality = self.frugality.is_asking(now);
        // A relay steers a UDP lane by prompt acknowledgements, and those cost its uplink nothing.
        let is_unhurried = lane.is_frugal && !(is_udp && self.side == Side::Relay);
        Header { asks_frugality, is_unhurried, clock, challenge, response, ..Header::default() }
            .encode(out);
        if has_ack {
            lane.inbound.ack(now).encode(out);
        }
        let frames = out.len();
        let mut items = Vec::new();
        let is_express = self.fill(id, out, end, &mut items, splices.as_deref_mut(), now);
        let has_frames = out.len() > frames;
        let is_dry = !self.streams.has_bulk();
        let lane = self.lanes.get_mut(&id)?;
        if !has_frames && !lane.wants_ping && lane.inbound.ack_at.is_none_or(|at| now < at) {
            out.truncate(start);
            return None;
        }
        if has_ack {
            lane.inbound.handle_ack_sent();
        }
        lane.path.handle_sent();
        let bytes = (out.len() - start + splices.map_or(0, |splices| splices.bytes())) as u64;
        // A client's packets leave by a relay's link only if a first hop passes them on.
        let crosses_relay = self.side == Side::Relay || !lane.is_direct();
        if lane.is_frugal
            && !is_udp
            && crosses_relay
            && bytes < SHORT_PACKET
            && !items.iter().any(|item| self.streams.is_datagram(item))
        {
            lane.quiet_until = now + SHORT_PACKET_GAP;
        }
        if !has_frames && !lane.wants_ping {
            return Some(lane.take_number());
        }
        let is_ping = lane.should_ping(bytes, is_unhurried);
        if is_ping {
            Header::mark_ping(&mut out[start..]);
        }
        let number = lane.handle_sent(bytes, items, is_express, is_ping, now);
        if is_unhurried {
            lane.handle_unhurried(number);
        }
        // A ping behind a burst shows a loss at its end in one round trip, without a timeout.
        let is_last = is_dry && lane.loss > ECHO_LOSS || lane.is_stalled();
        lane.wants_ping |= has_frames && !is_express && is_udp && is_last;
        Some(number)
    }

    /// Whether no lane could find a frame to send.
    fn is_dry(&self, now: Time) -> bool {
        !self.streams.has_bulk()
            && !self.streams.has_express()
            && self.echoes.is_empty()
            && self.jammed.is_none()
            && !self.lanes.values().any(|lane| lane.is_stalled() || lane.lags_by(LEAST_LAG, now))
    }

    /// Appends a packet's frames, and returns whether they are all express.
    fn fill(
        &mut self,
        id: LaneId,
        out: &mut Vec<u8>,
        end: usize,
        items: &mut Vec<Item>,
        splices: Option<&mut Splices>,
        now: Time,
    ) -> bool {
        let start = out.len();
        let lane = &self.lanes[&id];
        if let Some(other) = self.jammed.take_if(|other| *other != id && lane.is_clear()) {
            Frame::Jammed(other).encode(out);
        }
        self.bulk_waits_since =
            self.streams.has_bulk().then(|| self.bulk_waits_since.unwrap_or(now));
        if self.is_bulk_starved(lane, now) {
            self.bulk_waits_since = None;
            self.streams.fill_bulk(out, end, items, None);
            if !items.is_empty() {
                return false;
            }
        }
        let is_holding =
            self.streams.has_express() && !self.streams.has_urgent() && self.frugality.holds(now);
        if !is_holding {
            self.fill_express(id, out, end, items, now);
        } else if self.is_leaving(&self.lanes[&id], now) {
            self.streams.fill_express(out, end, items);
        }
        if !self.streams.has_express() {
            self.frugality.handle_none_held();
        }
        let express_end = out.len();
        if is_holding || express_end == start {
            self.fill_bulk(id, out, end, items, splices, now);
        }
        express_end > start && out.len() == express_end
    }

    /// Whether express packets alone have long kept bulk off this lane, and another could go now.
    fn is_bulk_starved(&self, lane: &Lane, now: Time) -> bool {
        let wait = || LONGEST_BULK_WAIT.min(LONGEST_BULK_ROUND / self.streams.bulk_count().max(1));
        self.bulk_waits_since.is_some_and(|since| now > since && now > since + wait())
            && !lane.is_busy()
            && self.has_duty(lane, false, now)
            && lane.ready_at(true).is_some()
    }

    /// Whether a lane that keeps up is about to send a packet in any case.
    fn is_leaving(&self, lane: &Lane, now: Time) -> bool {
        let is_due = |at: Time| at <= now;
        let has_ack = lane.inbound.ack_at.is_some_and(is_due)
            && self.has_duty(lane, true, now)
            && lane.ready_at(true).is_some();
        self.has_bulk_for(lane, now) || has_ack
    }

    fn has_bulk_for(&self, lane: &Lane, now: Time) -> bool {
        self.streams.has_bulk()
            && self.has_duty(lane, false, now)
            && lane.ready_at(false).is_some_and(|at| at <= now)
    }

    fn fill_express(
        &mut self,
        id: LaneId,
        out: &mut Vec<u8>,
        end: usize,
        items: &mut Vec<Item>,
        now: Time,
    ) {
        let is_held = |lane: &Lane| lane.carrier == Carrier::Ordered && lane.is_stalled();
        let has_work = self.streams.has_express()
            || !self.echoes.is_empty()
            || self.lanes.values().any(is_held);
        let lane = &self.lanes[&id];
        if !has_work || lane.ready_at(true).is_none() {
            return;
        }
        let frames = out.len();
        let is_udp = lane.carrier == Carrier::Datagram;
        if !self.has_duty(lane, true, now) {
            return;
        }
        // TCP's window counts packets, and a lane with a hole holds more of them. So the emptiest goes first.
        let preference = self.fallback.preference();
        let rank = self.rank(lane, true, now);
        let is_emptiest = |except: &[LaneId]| {
            is_udp
                || self.lanes.iter().all(|(other_id, other)| {
                    other.packets_in_flight() >= lane.packets_in_flight()
                        || except.contains(other_id)
                        || Rank::of(other, true, preference, now) != rank
                        || other.ready_at(true).is_none()
                })
        };
        if let Some(echoed) = self.echoes.emit(id, is_udp, is_emptiest, out, end, now) {
            *items = echoed;
            return;
        }
        if !is_emptiest(&[]) {
            return;
        }
        let alike = self
            .lanes
            .values()
            .filter(|other| other.carrier == lane.carrier && other.rtt.is_measured());
        // A first hop copies urgent packets on the lossy part of the way, and would copy these copies.
        let lossy = alike.filter(|other| other.is_direct() && !other.is_clean);
        let loss = lossy.map(|other| other.loss).fold(0.0, f64::max);
        while self.rescue(id, true, now) {}
        self.streams.fill_express(out, end, items);
        if out.len() > frames
            && (std::mem::take(&mut self.is_nudging) || loss > ECHO_LOSS)
            && !self.is_congested()
            && !self.is_frugal(now)
        {
            let copies = 1 + u32::from(!is_udp && loss > SECOND_ECHO_LOSS);
            // Ordered lanes that carry only a call have never shown their rate.
            let is_call = !is_udp && items.iter().any(|item| self.streams.is_datagram(item));
            let rate = if is_call { self.rate().max(CALL_RATE) } else { self.rate() };
            self.echoes.offer(&out[frames..], items, id, copies, rate, now);
        }
    }

    fn fill_bulk(
        &mut self,
        id: LaneId,
        out: &mut Vec<u8>,
        end: usize,
        items: &mut Vec<Item>,
        splices: Option<&mut Splices>,
        now: Time,
    ) {
        let lane = &self.lanes[&id];
        let has_duty = self.has_duty(lane, false, now);
        if has_duty && lane.ready_at(false).is_some_and(|at| at <= now) {
            let is_lossy = lane.carrier == Carrier::Datagram && lane.loss > ECHO_REPAIR_LOSS;
            let rate = lane.rate();
            self.bulk_waits_since = None;
            self.streams.quantum = ((rate * TURN) as u64).clamp(8 << 10, LONGEST_TURN);
            let frames = out.len();
            while !self.streams.has_repairs() && self.rescue(id, false, now) {}
            if self.streams.fill_bulk(out, end, items, splices) && is_lossy {
                self.echoes.offer(&out[frames..], items, id, 1, rate, now);
            }
        }
        if items.is_empty()
            && !(has_duty && self.streams.has_bulk())
            && let Some(lane) = self.lanes.get_mut(&id)
        {
            lane.handle_no_data(now);
        }
    }

    /// Lets a working lane take over a packet that an ordered lane holds, if that has stalled or lags far behind.
    fn rescue(&mut self, id: LaneId, is_express: bool, now: Time) -> bool {
        let lag = LEAST_LAG.max(LAG_RTTS * self.lanes[&id].rtt.smoothed);
        let may_overtake = !is_express && !self.lanes[&id].lags_by(lag / 2, now);
        !self.lanes[&id].is_stalled()
            && (self.lanes.values_mut())
                .filter(|other| other.carrier == Carrier::Ordered)
                .filter(|other| other.is_stalled() || may_overtake && other.lags_by(lag, now))
                .any(|other| other.rescue(is_express, &mut self.streams))
    }

    /// When [`handle_timeout`](Self::handle_timeout) and `poll_packet` should next be called.
    pub fn next_timer(&self, now: Time) -> Option<Time> {
        let has_bulk = self.streams.has_bulk();
        let of_lanes = self.lanes.values().flat_map(|lane| {
            let paced = lane.ready_at(false).filter(|_| has_bulk || lane.protector.has_shards());
            let sends = [paced, lane.inbound.ack_at, lane.dead_at(), Some(lane.quiet_until)];
            // A send that is already due waits for its carrier, and not for a timer.
            sends.into_iter().flatten().filter(|&at| at > now).chain(lane.next_timer())
        });
        of_lanes
            .chain(self.pauses.due_at)
            .chain(self.lanes.values().filter_map(|lane| lane.pauses.due_at))
            .chain(self.echoes.next_timer(now))
            .chain(self.frugality.next_timer(now))
            .min()
    }

    /// Does whatever is due.
    pub fn handle_timeout(&mut self, now: Time) {
        for lane in self.lanes.values_mut() {
            lane.is_frugal = self.frugality.is_on(now);
            lane.is_clean = self.path.is_clean() && lane.is_direct_and_ordered();
            lane.handle_timeout(&mut self.streams, now);
        }
        self.streams.is_frugal = self.is_frugal(now);
        let mut jammed = None;
        for (&id, lane) in &mut self.lanes {
            if lane.poll_jammed(now) {
                jammed = Some(id);
            }
        }
        let has_heir = |id| self.lanes.iter().any(|(&other, lane)| other != id && lane.is_clear());
        if let Some(id) = jammed.filter(|&id| has_heir(id)) {
            // It is the client that closes lanes.
            match self.side {
                Side::Relay => self.jammed = Some(id),
                Side::Client => {
                    self.lanes.entry(id).and_modify(|lane| lane.jammed_at = Some(now));
                }
            }
        }
        self.fallback.update(&mut self.lanes, now);
        self.echoes.handle_timeout(now);
        let can_stripe = |lane: &Lane| {
            lane.carrier == Carrier::Ordered && lane.role == Role::Main && !lane.is_stalled()
        };
        let stripes = self.lanes.values().filter(|lane| can_stripe(lane)).count();
        let mut has_paused = self.pauses.poll_pause(now);
        for lane in self.lanes.values_mut() {
            lane.is_stripe = stripes > 1 && can_stripe(lane);
            has_paused |= lane.pauses.poll_pause(now);
        }
        if has_paused && self.streams.count() > 0 && !self.is_congested() && !self.is_frugal(now) {
            // The lane in use may have died with its last acknowledgements, so another repeats this.
            self.streams.report_taken();
            self.is_nudging = true;
            let preference = self.fallback.preference();
            let rank = |lane: &Lane| Rank::of(lane, true, preference, now);
            let best = self.lanes.values().map(rank).min();
            for lane in self.lanes.values_mut() {
                lane.wants_ping |= Some(rank(lane)) == best;
            }
        }
    }
}

fn next_frame(packet: &mut Bytes) -> Result<Option<Frame>, Violation> {
    packet.first().is_some_and(|&kind| kind != PADDING).then(|| Frame::decode(packet)).transpose()
}

/// Hands the streams a frame from a packet of this size, and says whether it was payload.
fn deliver(frame: Frame, size: usize, streams: &mut Streams) -> Result<bool, Violation> {
    match frame {
        Frame::Ack { .. } | Frame::Jammed(_) => {}
        Frame::Limit(limit) => streams.handle_limit(limit),
        Frame::Stream(stream, frame) => {
            let is_payload = stream != CONTROL && matches!(frame, StreamFrame::Data { .. });
            streams.handle_frame(stream, frame, size)?;
            return Ok(is_payload);
        }
    }
    Ok(false)
}
