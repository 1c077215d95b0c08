//! One end of a TCP connection, as a state machine.
//!
//! It keeps what applications can notice of Linux's TCP: the handshake and its retries, selective
//! acknowledgements, loss detection by order of sending (RFC 8985), tail loss probes, exponential
//! backoff (RFC 6298), flow control, congestion control and resets. Sequence numbers count segments
//! and not bytes, and the SYN is segment 0.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::io::ReadBuf;
use tollgate_runtime::net::TcpInfo;

use super::congestion::{Ack, Controller, MSS, RateSample};

const HEADER_BYTES: usize = 52;
/// Where the receive buffer starts, and how far autotuning takes it (`tcp_rmem`).
const RECEIVE_BUFFER: RangeInclusive<u64> = 128 << 10..=6 << 20;
const SEND_BUFFER: usize = 512 << 10;
const INITIAL_RTO: Duration = Duration::from_secs(1);
const RTO_MARGIN: Duration = Duration::from_millis(200);
const MIN_RTT_WINDOW: Duration = Duration::from_secs(300);
/// Linux's six SYN retries.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(127);

#[derive(Clone, Default)]
pub struct Packet {
    pub segment: Option<Segment>,
    /// The first segment that its sender lacks.
    next_expected: u64,
    /// The transmission that caused it.
    echo: Option<Timestamp>,
    /// How many bytes its sender has room for, counted from the stream's start.
    window_end: u64,
    pub is_reset: bool,
    is_keepalive: bool,
}

#[derive(Clone)]
pub struct Segment {
    stamp: Timestamp,
    content: Content,
}

/// Names one transmission of a segment.
#[derive(Clone, Copy)]
struct Timestamp {
    index: u64,
    serial: u64,
    sent_at: Duration,
}

#[derive(Clone)]
enum Content {
    Syn,
    Data(Bytes),
    Fin,
}

impl Content {
    fn len(&self) -> usize {
        if let Self::Data(data) = self { data.len() } else { 0 }
    }
}

impl Packet {
    pub fn reset() -> Self {
        Self { is_reset: true, ..Self::default() }
    }

    pub fn opens(&self) -> bool {
        self.next_expected == 0
            && self.segment.as_ref().is_some_and(|segment| segment.stamp.index == 0)
    }

    /// Every segment is acknowledged here and only every second one in Linux, so a bare
    /// acknowledgement counts for half.
    pub fn wire_bytes(&self) -> usize {
        self.segment
            .as_ref()
            .map_or(HEADER_BYTES / 2, |segment| HEADER_BYTES + segment.content.len())
    }
}

/// A segment that has been sent, and is not yet below the cumulative acknowledgement.
struct Outstanding {
    content: Content,
    is_acked: bool,
    /// The serial number of its transmission in flight.
    in_flight: Option<u64>,
}

struct Transmission {
    stamp: Timestamp,
    /// How many bytes had been delivered when it left, and when the last of them were.
    delivered: (u64, Duration),
    is_app_limited: bool,
}

/// How a connection stands, for logs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Connecting,
    Flowing,
    /// Its retransmission timer has run out this many times in a row.
    BackingOff(u32),
    Failed(ErrorKind),
}

#[derive(Default)]
pub struct Connection {
    pub error: Option<ErrorKind>,
    pub congestion: Controller,
    pub unsent_limit: Option<usize>,
    pub most_pacing_rate: Option<f64>,
    /// The longest retransmission timeout, and how long to go unanswered, if not Linux's defaults.
    pub backoff_limit: Option<(Duration, Duration)>,
    /// The time between keepalives, and how long to go unanswered.
    pub keepalive: Option<(Duration, Duration)>,
    last_heard: Duration,
    last_keepalive: Duration,
    owes_keepalive_ack: bool,

    unsent: BytesMut,
    is_shut_down: bool,
    has_sent_fin: bool,
    first_outstanding: u64,
    outstanding: VecDeque<Outstanding>,
    transmissions: VecDeque<Transmission>,
    lost: BTreeSet<u64>,
    in_flight: u32,
    next_serial: u64,
    bytes_sent: u64,
    peer_window_end: u64,
    delivered: (u64, Duration),
    app_limited_until: u64,
    round_ends: u64,
    next_send: Duration,
    info: TcpInfo,
    rtt_variance: Duration,
    min_rtt_at: Duration,
    /// When the retransmission timer was last started, if it is running.
    timer_start: Option<Duration>,
    unanswered_since: Duration,
    timeouts: u32,
    has_probed_tail: bool,
    /// One segment may go regardless of the windows.
    may_probe: bool,

    next_expected: u64,
    out_of_order: BTreeMap<u64, Content>,
    readable: VecDeque<Bytes>,
    has_received_fin: bool,
    bytes_read: u64,
    receive_buffer: u64,
    /// When autotuning last looked, and how much had been read by then.
    tuned: (Duration, u64),
    advertised_window_end: u64,
    owed_echo: Option<Timestamp>,
}

impl Connection {
    pub fn is_established(&self) -> bool {
        self.first_outstanding > 0 && self.next_expected > 0
    }

    pub fn phase(&self) -> Phase {
        match self.error {
            Some(error) => Phase::Failed(error),
            None if self.timeouts > 0 => Phase::BackingOff(self.timeouts),
            None if self.is_established() => Phase::Flowing,
            None => Phase::Connecting,
        }
    }

    pub fn is_readable(&self) -> bool {
        self.has_unread() || self.has_received_fin || self.error.is_some()
    }

    pub fn has_unread(&self) -> bool {
        !self.readable.is_empty()
    }

    /// Like Linux, it wakes a writer only when half of the room is free.
    pub fn is_writable(&self) -> bool {
        2 * self.unsent.len() < self.unsent_limit.unwrap_or(SEND_BUFFER) || self.error.is_some()
    }

    pub fn has_finished_sending(&self) -> bool {
        self.has_sent_fin && self.outstanding.is_empty()
    }

    pub fn info(&self) -> TcpInfo {
        TcpInfo { unsent_bytes: self.unsent.len() as u32, ..self.info }
    }

    pub fn unacknowledged_bytes(&self) -> u64 {
        self.unsent.len() as u64 + self.bytes_sent - self.info.bytes_acked
    }

    /// Returns how many of the bytes there was room for.
    pub fn write(&mut self, bytes: &[u8]) -> Result<usize, ErrorKind> {
        // Linux tells a reset that follows the peer's end from one that cuts its stream.
        if self.error == Some(ErrorKind::ConnectionReset) && self.has_received_fin {
            return Err(ErrorKind::BrokenPipe);
        }
        if let Some(error) = self.error.or(self.is_shut_down.then_some(ErrorKind::BrokenPipe)) {
            return Err(error);
        }
        let limit = self.unsent_limit.unwrap_or(SEND_BUFFER).max(MSS);
        let taken = bytes.len().min(limit.saturating_sub(self.unsent.len()));
        self.unsent.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    pub fn shut_down(&mut self) {
        self.is_shut_down = true;
    }

    pub fn read(&mut self, buffer: &mut ReadBuf<'_>) -> Result<(), ErrorKind> {
        if let Some(error) = self.error.filter(|_| !self.has_unread() && !self.has_received_fin) {
            return Err(error);
        }
        while buffer.remaining() > 0
            && let Some(front) = self.readable.front_mut()
        {
            let piece = front.split_to(front.len().min(buffer.remaining()));
            buffer.put_slice(&piece);
            self.bytes_read += piece.len() as u64;
            if front.is_empty() {
                self.readable.pop_front();
            }
        }
        Ok(())
    }

    pub fn handle_packet(&mut self, now: Duration, packet: Packet) {
        if packet.is_reset {
            let is_open = self.next_expected > 0;
            let error =
                if is_open { ErrorKind::ConnectionReset } else { ErrorKind::ConnectionRefused };
            self.error.get_or_insert(error);
            return;
        }
        self.last_heard = now;
        self.owes_keepalive_ack |= packet.is_keepalive;
        self.handle_ack(now, &packet);
        let Some(Segment { stamp, content }) = packet.segment else { return };
        self.owed_echo = Some(stamp);
        if stamp.index >= self.next_expected {
            self.out_of_order.insert(stamp.index, content);
        }
        while let Some(content) = self.out_of_order.remove(&self.next_expected) {
            self.next_expected += 1;
            match content {
                Content::Syn => {}
                Content::Data(data) => self.readable.push_back(data),
                Content::Fin => self.has_received_fin = true,
            }
        }
    }

    fn handle_ack(&mut self, now: Duration, packet: &Packet) {
        self.peer_window_end = self.peer_window_end.max(packet.window_end);
        let mut acked = 0;
        for index in self.first_outstanding..packet.next_expected {
            acked += u32::from(self.mark_acked(now, index));
            let segment = self.outstanding.pop_front();
            self.info.bytes_acked += segment.map_or(0, |segment| segment.content.len()) as u64;
            self.first_outstanding += 1;
        }
        let mut lost = 0;
        let mut sample = None;
        if let Some(echo) = packet.echo {
            acked += u32::from(self.mark_acked(now, echo.index));
            self.observe_rtt(now, now - echo.sent_at);
            // The network never reorders, so whatever left earlier and is unacknowledged is lost.
            while let Some(sent) =
                self.transmissions.pop_front_if(|sent| sent.stamp.serial <= echo.serial)
            {
                if sent.stamp.serial == echo.serial {
                    sample = Some(self.sample_rate(now, &sent));
                }
                lost += u32::from(self.mark_lost(sent.stamp));
            }
        }
        if acked > 0 {
            self.timeouts = 0;
            self.has_probed_tail = false;
            self.unanswered_since = now;
            self.timer_start = (!self.outstanding.is_empty()).then_some(now);
            let Self { in_flight, info: TcpInfo { min_rtt, .. }, .. } = *self;
            self.congestion.handle_ack(&Ack { now, acked, lost, in_flight, min_rtt, sample });
        }
    }

    fn outstanding(&mut self, index: u64) -> Option<&mut Outstanding> {
        self.outstanding.get_mut(index.checked_sub(self.first_outstanding)? as usize)
    }

    /// Returns whether that is news.
    fn mark_acked(&mut self, now: Duration, index: u64) -> bool {
        let Some(segment) = self.outstanding(index).filter(|segment| !segment.is_acked) else {
            return false;
        };
        segment.is_acked = true;
        let bytes = segment.content.len() as u64;
        self.in_flight -= u32::from(segment.in_flight.take().is_some());
        self.lost.remove(&index);
        self.delivered = (self.delivered.0 + bytes, now);
        true
    }

    /// Returns whether that transmission was still in flight.
    fn mark_lost(&mut self, stamp: Timestamp) -> bool {
        let in_flight = self.outstanding(stamp.index).map(|segment| &mut segment.in_flight);
        if in_flight.and_then(|slot| slot.take_if(|serial| *serial == stamp.serial)).is_none() {
            return false;
        }
        self.in_flight -= 1;
        self.lost.insert(stamp.index);
        true
    }

    fn observe_rtt(&mut self, now: Duration, rtt: Duration) {
        if self.info.rtt.is_zero() {
            self.info.rtt = rtt;
            self.info.min_rtt = rtt;
            self.rtt_variance = rtt / 2;
        }
        self.rtt_variance = (3 * self.rtt_variance + self.info.rtt.abs_diff(rtt)) / 4;
        self.info.rtt = (7 * self.info.rtt + rtt) / 8;
        if rtt <= self.info.min_rtt || now - self.min_rtt_at > MIN_RTT_WINDOW {
            self.info.min_rtt = rtt;
            self.min_rtt_at = now;
        }
    }

    fn sample_rate(&mut self, now: Duration, sent: &Transmission) -> RateSample {
        let (delivered_before, since) = sent.delivered;
        let starts_round = delivered_before >= self.round_ends;
        if starts_round {
            self.round_ends = self.delivered.0;
        }
        let rate = (self.delivered.0 - delivered_before) as f64 / (now - since).as_secs_f64();
        RateSample { rate, is_app_limited: sent.is_app_limited, starts_round }
    }

    /// The next packet to send, if any may go now.
    pub fn poll_transmit(&mut self, now: Duration) -> Option<Packet> {
        if self.error.is_some() {
            return None;
        }
        if self.timer().is_some_and(|due| due <= now) {
            self.handle_timeout(now);
        }
        let is_keepalive = self.keepalive_timer().is_some_and(|due| due <= now);
        if is_keepalive {
            self.last_keepalive = now;
            if self.keepalive.is_some_and(|(_, limit)| now - self.last_heard >= limit) {
                self.error = Some(ErrorKind::TimedOut);
                return None;
            }
        }
        let may_probe = self.may_probe;
        let segment = self.next_segment(now);
        // As in Linux, a probe of a shut window carries no data.
        let is_keepalive =
            is_keepalive || (may_probe && segment.is_none() && !self.unsent.is_empty());
        let must_send = std::mem::take(&mut self.owes_keepalive_ack) || is_keepalive;
        self.tune_receive_buffer(now);
        let window_end = self.bytes_read + self.receive_buffer;
        let has_window_news = window_end - self.advertised_window_end >= self.receive_buffer / 4;
        if segment.is_none() && self.owed_echo.is_none() && !has_window_news && !must_send {
            return None;
        }
        self.advertised_window_end = window_end;
        let Self { next_expected, .. } = *self;
        Some(Packet {
            segment,
            next_expected,
            echo: self.owed_echo.take(),
            window_end,
            is_reset: false,
            is_keepalive,
        })
    }

    /// Like Linux, it makes room for 4 times the most that the application has read in a round trip.
    fn tune_receive_buffer(&mut self, now: Duration) {
        let (since, read_before) = self.tuned;
        self.receive_buffer = self.receive_buffer.max(*RECEIVE_BUFFER.start());
        if now - since > self.info.rtt {
            let wanted = 4 * (self.bytes_read - read_before);
            self.receive_buffer = self.receive_buffer.max(wanted).min(*RECEIVE_BUFFER.end());
            self.tuned = (now, self.bytes_read);
        }
    }

    /// When to call [`Self::poll_transmit`] again, if nothing happens before.
    pub fn deadline(&self, now: Duration) -> Option<Duration> {
        let has_more = !self.unsent.is_empty() || !self.lost.is_empty() || self.is_shut_down;
        let paced = (has_more && self.next_send > now).then_some(self.next_send);
        [self.timer(), self.keepalive_timer(), paced]
            .into_iter()
            .flatten()
            .min()
            .filter(|_| self.error.is_none())
    }

    fn keepalive_timer(&self) -> Option<Duration> {
        let (interval, _) =
            self.keepalive.filter(|_| !self.is_shut_down || !self.has_received_fin)?;
        Some(self.last_heard.max(self.last_keepalive) + interval)
    }

    fn may_probe_tail(&self) -> bool {
        self.is_established() && !self.has_probed_tail && self.timeouts == 0
    }

    fn timer(&self) -> Option<Duration> {
        let rtt = self.info.rtt;
        let rto =
            if rtt.is_zero() { INITIAL_RTO } else { rtt + RTO_MARGIN.max(4 * self.rtt_variance) };
        let wait = if self.may_probe_tail() && self.in_flight > 1 {
            rto.min(2 * rtt)
        } else {
            rto * (1 << self.timeouts.min(16))
        };
        let longest = self.backoff_limit.map_or(Duration::from_secs(120), |(longest, _)| longest);
        let due = self.timer_start? + wait.min(longest);
        let is_waiting = self.is_established() && !self.outstanding.is_empty();
        let limit = self.user_timeout().filter(|_| is_waiting);
        Some(limit.map_or(due, |limit| due.min(self.unanswered_since + limit)))
    }

    /// Linux's `TCP_USER_TIMEOUT`, which is set along with either option.
    fn user_timeout(&self) -> Option<Duration> {
        self.backoff_limit.or(self.keepalive).map(|(_, give_up_after)| give_up_after)
    }

    fn handle_timeout(&mut self, now: Duration) {
        let give_up_after = match self.user_timeout() {
            _ if !self.is_established() => CONNECT_TIMEOUT,
            Some(give_up_after) => give_up_after,
            None => Duration::from_secs(925),
        };
        self.timer_start = Some(now);
        self.may_probe = true;
        if self.outstanding.is_empty() {
            // The peer's window is shut, or the news that it has opened was lost.
        } else if now - self.unanswered_since >= give_up_after {
            self.error = Some(ErrorKind::TimedOut);
        } else if self.may_probe_tail() && self.in_flight > 1 {
            self.has_probed_tail = true;
            if let Some(last) = self.transmissions.back() {
                self.mark_lost(last.stamp);
            }
        } else {
            self.timeouts += 1;
            while let Some(sent) = self.transmissions.pop_front() {
                self.mark_lost(sent.stamp);
            }
            self.congestion.handle_timeout(now);
        }
    }

    fn next_segment(&mut self, now: Duration) -> Option<Segment> {
        let is_probe = std::mem::take(&mut self.may_probe);
        let is_held = self.in_flight >= self.congestion.window() || now < self.next_send;
        if self.error.is_some() || (is_held && !is_probe) {
            return None;
        }
        let index = match self.lost.pop_first() {
            Some(index) => {
                self.info.segments_lost += u32::from(index > 0);
                index
            }
            None => {
                let content = self.next_content(now)?;
                if self.outstanding.is_empty() {
                    self.unanswered_since = now;
                    self.delivered.1 = now;
                    self.timer_start = Some(now);
                }
                self.outstanding.push_back(Outstanding {
                    content,
                    is_acked: false,
                    in_flight: None,
                });
                self.first_outstanding + self.outstanding.len() as u64 - 1
            }
        };
        let stamp = Timestamp { index, serial: self.next_serial, sent_at: now };
        let segment = self.outstanding(index)?;
        segment.in_flight = Some(stamp.serial);
        let content = segment.content.clone();
        self.next_serial += 1;
        self.in_flight += 1;
        self.info.segments_sent += u32::from(content.len() > 0);
        let is_app_limited = self.delivered.0 <= self.app_limited_until;
        self.transmissions.push_back(Transmission {
            stamp,
            delivered: self.delivered,
            is_app_limited,
        });
        // Linux does not pace a connection's first 10 segments.
        let most = self.most_pacing_rate.filter(|_| self.info.segments_sent >= 10);
        if let Some(rate) = self.congestion.pacing_rate().into_iter().chain(most).reduce(f64::min) {
            let earliest = self.next_send.max(now.saturating_sub(Duration::from_millis(1)));
            self.next_send = earliest + Duration::from_secs_f64(content.len() as f64 / rate);
        }
        Some(Segment { stamp, content })
    }

    fn next_content(&mut self, now: Duration) -> Option<Content> {
        if self.next_serial == 0 {
            return Some(Content::Syn);
        }
        if !self.is_established() {
            return None;
        }
        let size = self.unsent.len().min(MSS);
        if size == 0 {
            self.app_limited_until = self.bytes_sent;
            let is_last = self.is_shut_down && !self.has_sent_fin;
            self.has_sent_fin |= is_last;
            return is_last.then_some(Content::Fin);
        }
        if self.bytes_sent + size as u64 > self.peer_window_end {
            self.timer_start.get_or_insert(now);
            return None;
        }
        self.bytes_sent += size as u64;
        Some(Content::Data(self.unsent.split_to(size).freeze()))
    }
}
