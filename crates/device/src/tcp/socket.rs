//! The passive end of one TCP connection (RFC 9293), with no sockets and no clock.
//!
//! Its peer is this machine's kernel, or a guest's across a home's links, which lose packets and may pass only small ones.

use std::io;
use std::task::Poll;
use std::time::Duration;

use smoltcp::wire::{TcpControl, TcpRepr, TcpSeqNumber};
use tokio::io::ReadBuf;
use tokio::time::Instant;

use super::download::{Download, End};
use super::upload::Upload;
use crate::tun::MTU;

/// Each way. It is 4 of the largest packets, and fills a guest's link of 200 Mbps and 10 ms.
pub(super) const BUFFER_BYTES: usize = 4 * (MTU + 1);
const WINDOW_SHIFT: u8 = (BUFFER_BYTES.ilog2() - 15) as u8;
/// What is left of a packet by the headers of IPv6 and TCP.
const LARGEST_SEGMENT: u16 = MTU as u16 - 60;
/// After this many timeouts in silence, about 2 minutes, the application's address or device has gone.
const MAX_TIMEOUTS: u8 = 41;
/// An idle connection is probed this often, since a guest can vanish without closing it.
const KEEPALIVE: Duration = Duration::from_secs(30);
/// So a device may be away for 2 minutes, and is given up after 150 s, as by the proxies.
const MAX_KEEPALIVES: u8 = 4;

#[doc(hidden)]
pub struct Socket {
    state: State,
    /// The number of the application's SYN.
    first: TcpSeqNumber,
    /// The application's window scale, if it offered one.
    peer_shift: Option<u8>,
    /// Since the application's last segment.
    timeouts: u8,
    keepalives: u8,
    next_keepalive: Option<Instant>,
    /// How much of the download has been thrown away since it was [detached](Self::detach).
    discarded: Option<usize>,
    upload: Upload,
    download: Download,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// The SYN has had no answer.
    Asked,
    Accepted,
    Open,
    Reset,
}

impl Socket {
    pub fn new(syn: &TcpRepr<'_>, own_first: TcpSeqNumber) -> Self {
        let segment_bytes = syn.max_seg_size.unwrap_or(536).clamp(48, LARGEST_SEGMENT);
        Self {
            state: State::Asked,
            first: syn.seq_number,
            peer_shift: syn.window_scale.map(|shift| shift.min(14)),
            timeouts: 0,
            keepalives: 0,
            next_keepalive: None,
            discarded: None,
            upload: Upload::after(syn.seq_number),
            download: Download::new(own_first, segment_bytes.into(), syn.sack_permitted),
        }
    }

    pub fn accept(&mut self) {
        if self.state == State::Asked {
            self.state = State::Accepted;
        }
    }

    /// No more segments will come, so silence no longer ends it. A site may read only as fast as its answer is taken,
    /// so after an upload, what does not fit the buffer is discarded.
    pub fn detach(&mut self) {
        self.discarded.get_or_insert(0);
    }

    /// Whether it is detached after a whole upload, and would take more of an answer that has not ended.
    pub fn awaits_answer(&self) -> bool {
        self.upload.has_ended
            && self.state != State::Reset
            && self.download.end == End::NotYet
            && self.discarded.is_some_and(|discarded| discarded < self.upload.most_discarded())
    }

    /// Returns false for the SYN of another connection, which shows that the application has forgotten this one.
    pub fn handle_segment(&mut self, segment: &TcpRepr<'_>) -> bool {
        let is_near =
            distance(self.upload.next, segment.seq_number).unsigned_abs() <= 2 * BUFFER_BYTES;
        match (segment.control, segment.ack_number) {
            (TcpControl::Syn, None) if segment.seq_number != self.first => {
                self.state = State::Reset;
                return false;
            }
            (TcpControl::Syn, _) => {}
            _ if !is_near => {}
            (TcpControl::Rst, _) => self.state = State::Reset,
            (_, Some(ack)) => {
                (self.timeouts, self.keepalives, self.next_keepalive) = (0, 0, None);
                if self.state == State::Accepted && ack == self.download.oldest + 1 {
                    self.state = State::Open;
                    self.download.advance(1);
                }
                if self.state == State::Open {
                    let window = usize::from(segment.window_len) << self.peer_shift.unwrap_or(0);
                    self.download.handle_ack(ack, window, segment);
                    self.upload.handle_segment(segment);
                }
            }
            (_, None) => {}
        }
        true
    }

    /// A router passes no more than `segment_bytes` of payload, and has dropped the segment that began at `first`.
    pub fn handle_too_big(&mut self, first: TcpSeqNumber, segment_bytes: usize) {
        if self.state == State::Open {
            self.download.handle_too_big(first, segment_bytes);
        }
    }

    /// An upload that has arrived with its FIN can be read whole, even after a reset.
    pub fn read(&mut self, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let (unread, _) = self.upload.unread.as_slices();
        if unread.is_empty() && !self.upload.has_ended {
            return if self.state == State::Reset {
                Poll::Ready(Err(reset()))
            } else {
                Poll::Pending
            };
        }
        let size = unread.len().min(buffer.remaining());
        buffer.put_slice(&unread[..size]);
        self.upload.unread.drain(..size);
        Poll::Ready(Ok(()))
    }

    pub fn write(&mut self, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if self.state == State::Reset || self.download.end != End::NotYet {
            // As in Linux, which so tells a reset after a whole upload from one that has cut it.
            let error =
                if self.upload.has_ended { io::ErrorKind::BrokenPipe.into() } else { reset() };
            return Poll::Ready(Err(error));
        }
        let room = BUFFER_BYTES - self.download.unacknowledged.len();
        if room == 0 {
            return match &mut self.discarded {
                Some(discarded) if *discarded < self.upload.most_discarded() => {
                    *discarded += bytes.len();
                    Poll::Ready(Ok(bytes.len()))
                }
                _ => Poll::Pending,
            };
        }
        let taken = &bytes[..bytes.len().min(room)];
        self.download.unacknowledged.extend(taken);
        Poll::Ready(Ok(taken.len()))
    }

    /// Waits until the application has all that it can still be given.
    pub fn flush(&self) -> Poll<()> {
        if self.undelivered() == 0 || self.discarded.is_some() {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    }

    pub fn shut_down(&mut self) {
        if self.download.end == End::NotYet {
            let is_whole = self.discarded.unwrap_or(0) == 0;
            self.download.end = if is_whole { End::Queued } else { End::Withheld };
        }
    }

    /// How much of the download, with its FIN, can still reach the application.
    pub fn undelivered(&self) -> usize {
        if self.state == State::Reset { 0 } else { self.download.len() }
    }

    pub fn is_over(&self) -> bool {
        self.state == State::Reset
            || self.upload.has_ended && self.download.end == End::Acknowledged
    }

    /// Sends all that is due, and returns when more will be.
    pub fn transmit(&mut self, now: Instant, mut send: impl FnMut(TcpRepr<'_>)) -> Option<Instant> {
        self.download.measure(now);
        let is_late = self.download.deadline.take_if(|deadline| *deadline <= now).is_some();
        if self.discarded.is_some() {
            self.timeouts = 0;
        }
        let is_idle = self.state == State::Open
            && self.download.len() == 0
            && self.discarded.is_none()
            && !self.is_over();
        let needs_keepalive =
            self.next_keepalive.take_if(|due| !is_idle || *due <= now).is_some() && is_idle;
        self.keepalives += u8::from(needs_keepalive);
        if is_late && self.timeouts == MAX_TIMEOUTS || self.keepalives > MAX_KEEPALIVES {
            self.abort(&mut send);
        } else if is_late {
            self.timeouts += 1;
            self.download.handle_timeout();
        }
        match self.state {
            State::Asked | State::Reset => return None,
            State::Accepted if self.download.sent == 0 => {
                send(TcpRepr {
                    window_len: u16::MAX,
                    window_scale: self.peer_shift.map(|_| WINDOW_SHIFT),
                    max_seg_size: Some(LARGEST_SEGMENT),
                    sack_permitted: self.download.has_sack,
                    ..self.header(TcpControl::Syn, 0)
                });
                self.download.count_sent(0..1, now);
            }
            State::Accepted => {}
            State::Open => {
                self.send_download(now, &mut send);
                if is_late && self.download.window == 0 || needs_keepalive {
                    // An old number draws an acknowledgement, in case the one that opened the window was lost.
                    let seq_number = self.download.oldest - 1;
                    send(TcpRepr { seq_number, ..self.header(TcpControl::None, 0) });
                }
                let has_opened =
                    !self.upload.has_ended && self.window() > 2 * self.upload.told_window;
                if self.upload.owes_ack || has_opened {
                    let offset = self.download.most_sent.min(self.download.window);
                    let mut ack = self.header(TcpControl::None, offset);
                    if self.download.has_sack {
                        ack.sack_ranges = self.upload.blocks();
                    }
                    send(ack);
                    self.count_ack();
                }
            }
        }
        if self.state == State::Accepted || self.download.len() > 0 {
            self.download.start_timer(now);
        }
        if is_idle {
            self.next_keepalive.get_or_insert(now + KEEPALIVE);
        }
        self.download.deadline.into_iter().chain(self.next_keepalive).min()
    }

    /// Resets it, unless it is over.
    pub fn abort(&mut self, mut send: impl FnMut(TcpRepr<'_>)) {
        if !self.is_over() {
            // A reset counts only with the very number that is expected (RFC 5961).
            send(self.header(TcpControl::Rst, self.download.most_sent));
            if self.download.most_sent > 0 {
                send(self.header(TcpControl::Rst, 0));
            }
            self.state = State::Reset;
        }
    }

    fn send_download(&mut self, now: Instant, send: &mut impl FnMut(TcpRepr<'_>)) {
        while let Some((offset, payload)) = self.download.next_segment() {
            let control = if payload.is_empty() { TcpControl::Fin } else { TcpControl::Psh };
            let segment = TcpRepr { payload, ..self.header(control, offset) };
            let size = segment.segment_len();
            send(segment);
            self.download.count_sent(offset..offset + size, now);
            // A full segment has no room to name the gaps.
            if !self.upload.has_gaps() {
                self.count_ack();
            }
        }
    }

    fn count_ack(&mut self) {
        self.upload.owes_ack = false;
        self.upload.told_window = self.window();
    }

    fn own_shift(&self) -> u8 {
        self.peer_shift.map_or(0, |_| WINDOW_SHIFT)
    }

    /// As much of the room as a header can tell.
    fn window(&self) -> usize {
        (self.upload.room() >> self.own_shift()).min(u16::MAX.into()) << self.own_shift()
    }

    fn header(&self, control: TcpControl, offset: usize) -> TcpRepr<'static> {
        let window_len = (self.window() >> self.own_shift()) as u16;
        TcpRepr {
            window_len,
            ..bare(control, self.download.oldest + offset, Some(self.upload.next))
        }
    }
}

/// The answer to a segment of no connection.
pub(super) fn refusal(segment: &TcpRepr<'_>) -> Option<TcpRepr<'static>> {
    let expected = segment.ack_number.filter(|_| segment.control != TcpControl::Rst)?;
    Some(bare(TcpControl::Rst, expected, None))
}

/// Its ports are filled in as it is sent.
pub(super) fn bare(
    control: TcpControl,
    seq_number: TcpSeqNumber,
    ack_number: Option<TcpSeqNumber>,
) -> TcpRepr<'static> {
    TcpRepr {
        src_port: 0,
        dst_port: 0,
        control,
        seq_number,
        ack_number,
        window_len: 0,
        window_scale: None,
        max_seg_size: None,
        sack_permitted: false,
        sack_ranges: [None; 3],
        timestamp: None,
        payload: &[],
    }
}

pub(super) fn distance(from: TcpSeqNumber, to: TcpSeqNumber) -> isize {
    to.0.wrapping_sub(from.0) as isize
}

fn reset() -> io::Error {
    io::ErrorKind::ConnectionReset.into()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::tun::{Ends, Packet, segment_packet};

    #[test]
    fn no_run_of_damaged_packets_panics_or_overfills_a_socket() {
        let bytes = vec![7; MTU];
        let mut space = vec![0; MTU];
        let mut opened = 0;
        for seed in 0..1000 {
            let random = &mut StdRng::seed_from_u64(seed);
            let end = ["192.0.2.1:5", "[2001:db8::1]:5"][seed as usize % 2].parse().unwrap();
            let mut syn = bare(TcpControl::Syn, TcpSeqNumber(i32::MAX - 5000), None);
            syn.window_scale = random.random_bool(0.8).then(|| random.random());
            syn.max_seg_size = Some(random.random());
            syn.sack_permitted = seed % 4 > 0;
            let mut socket = Socket::new(&syn, TcpSeqNumber(i32::MAX - 9000));
            socket.accept();
            let mut now = Instant::now();
            for _ in 0..200 {
                let mut size =
                    || random.random_range(0..60_000_usize) >> random.random_range(0..32);
                let seq_number = socket.upload.next + size() - size();
                let ack = socket.download.oldest + size().min(socket.download.most_sent + 1);
                let control = if size() > 50_000 { TcpControl::Fin } else { TcpControl::None };
                let mut segment = bare(control, seq_number, Some(ack));
                segment.window_len = size() as u16;
                if seed % 8 > 3 {
                    let edge = |offset| (socket.download.oldest + offset).0 as u32;
                    let start = size();
                    segment.sack_ranges[0] = Some((edge(start), edge(start + size())));
                    socket.handle_too_big(ack, 512 + 100 * size());
                }
                let segment = TcpRepr { payload: &bytes[..size()], ..segment };
                let _ = socket.write(&bytes[..size()]);
                let _ = socket.read(&mut ReadBuf::new(&mut space[..size() / 8]));
                if size() > 55_000 {
                    socket.shut_down();
                }
                now += Duration::from_millis(size() as u64);
                let mut packet =
                    segment_packet(Ends { application: end, destination: end }, segment).unwrap();
                while random.random_bool(0.2) {
                    let at = random.random_range(0..packet.len().min(80));
                    packet[at] = random.random();
                }
                if let Some(Packet::Tcp { segment, .. }) = Packet::parse(&packet) {
                    socket.handle_segment(&segment);
                }
                let due = socket.transmit(now, |sent| assert!(sent.buffer_len() + 40 <= MTU));
                assert!(due.is_some_and(|due| due > now) || socket.undelivered() == 0);
                assert!(socket.upload.unread.len().max(socket.undelivered()) <= BUFFER_BYTES + 1);
            }
            opened += usize::from(socket.state == State::Open);
        }
        assert!(opened > 500, "{opened}");
    }

    /// How long 4 MB take between two sockets, as a multiple of what their link of 20 Mbps and 4 ms needs.
    fn slowdown(loss: f64, queue: Duration, seed: u64) -> f64 {
        const BYTE_TIME: Duration = Duration::from_nanos(400);
        let random = &mut StdRng::seed_from_u64(seed);
        let content = Vec::from_iter((0..4_000_000).map(|at| (at % 251) as u8));
        let open = |_| {
            let mut syn = bare(TcpControl::Syn, TcpSeqNumber(0), None);
            syn.window_scale = Some(WINDOW_SHIFT);
            syn.max_seg_size = Some(1460);
            syn.sack_permitted = true;
            let mut socket = Socket::new(&syn, TcpSeqNumber(0));
            socket.accept();
            let ack = bare(TcpControl::None, TcpSeqNumber(1), Some(TcpSeqNumber(1)));
            socket.handle_segment(&TcpRepr { window_len: 10_000, ..ack });
            socket
        };
        let mut sockets = [0, 1].map(open);
        let end = "192.0.2.1:5".parse().unwrap();
        let ends = Ends { application: end, destination: end };
        let began = Instant::now();
        let mut now = began;
        let mut free_at = [now; 2];
        let mut on_the_way = std::collections::BTreeMap::new();
        let mut written = 0;
        let mut space = vec![0; content.len()];
        let mut received = ReadBuf::new(&mut space);
        while received.remaining() > 0 {
            if let Poll::Ready(size) = sockets[0].write(&content[written..]) {
                written += size.unwrap();
            }
            while received.remaining() > 0 && sockets[1].read(&mut received).is_ready() {}
            let timers = [0, 1].map(|from| {
                sockets[from].transmit(now, |segment| {
                    let packet = segment_packet(ends, segment).unwrap();
                    if free_at[from] <= now + queue {
                        free_at[from] = free_at[from].max(now) + BYTE_TIME * packet.len() as u32;
                        if !random.random_bool(loss) {
                            on_the_way.insert(
                                (free_at[from] + Duration::from_millis(2), 1 - from),
                                packet,
                            );
                        }
                    }
                })
            });
            let arrival = on_the_way.keys().next().map(|&(arrival, _)| arrival);
            now = timers.into_iter().chain([arrival]).flatten().min().unwrap_or(now);
            if arrival == Some(now) {
                let ((_, to), packet) = on_the_way.pop_first().unwrap();
                let Some(Packet::Tcp { segment, .. }) = Packet::parse(&packet) else { panic!() };
                sockets[to].handle_segment(&segment);
            }
        }
        assert!(space == content);
        (now - began).div_duration_f64(BYTE_TIME * content.len() as u32)
    }

    #[test]
    fn a_lossy_link_or_a_short_queue_is_kept_nearly_full() {
        for (loss, queue_ms, most) in
            [(0.0, 600, 1.05), (0.0, 5, 1.1), (0.01, 600, 1.15), (0.05, 600, 1.6)]
        {
            let mean = (0..3)
                .map(|seed| slowdown(loss, Duration::from_millis(queue_ms), seed))
                .sum::<f64>()
                / 3.0;
            assert!(mean < most, "{mean} at a loss of {loss} and a queue of {queue_ms} ms");
        }
    }

    /// Its application has a wide window.
    fn detached_after(upload: &[u8]) -> Socket {
        let syn = bare(TcpControl::Syn, TcpSeqNumber(0), None);
        let mut socket = Socket::new(&TcpRepr { window_scale: Some(10), ..syn }, TcpSeqNumber(0));
        socket.accept();
        let fin = bare(TcpControl::Fin, TcpSeqNumber(1), Some(TcpSeqNumber(1)));
        socket.handle_segment(&TcpRepr { payload: upload, window_len: u16::MAX, ..fin });
        socket.detach();
        socket
    }

    /// Returns how much it took.
    fn fill(socket: &mut Socket) -> usize {
        let mut taken = 0;
        while let Poll::Ready(size) = socket.write(&[0; 1000]) {
            taken += size.unwrap();
        }
        taken
    }

    #[test]
    fn a_detached_socket_discards_only_so_much_and_only_after_an_upload() {
        assert_eq!(fill(&mut detached_after(b"GET /film")), BUFFER_BYTES);
        assert_eq!(fill(&mut detached_after(&[0; 50_000])), BUFFER_BYTES + 3_200_000);
    }

    /// Open: see `journal/bugs/bug-ports-8-answer-blocks-an-upload.md`.
    #[test]
    #[should_panic(expected = "the answer has blocked its site")]
    fn a_detached_socket_takes_an_answer_a_hundred_times_its_upload() {
        let upload = [0; 50_000];
        let mut socket = detached_after(&upload);
        let mut taken = 0;
        while taken < 100 * upload.len() {
            let Poll::Ready(size) = socket.write(&[0; 1000]) else {
                assert!(taken > 64 * upload.len(), "it took only {taken} bytes");
                panic!("the answer has blocked its site");
            };
            taken += size.unwrap();
        }
    }

    #[test]
    fn a_detached_socket_neither_times_out_nor_ends_a_cut_download_cleanly() {
        let mut socket = detached_after(&[0; 50_000]);
        fill(&mut socket);
        socket.shut_down();
        let mut now = Instant::now();
        for _ in 0..1000 {
            let due = socket.transmit(now, |sent| assert_ne!(sent.control, TcpControl::Fin));
            now = due.expect("it has timed out");
        }
    }

    /// How long a connection lasts, up to an hour, if its application takes none of this download.
    fn lifetime(download: &[u8], answers_probes: bool) -> Duration {
        let mut socket =
            Socket::new(&bare(TcpControl::Syn, TcpSeqNumber(0), None), TcpSeqNumber(0));
        let ack = bare(TcpControl::None, TcpSeqNumber(1), Some(TcpSeqNumber(1)));
        socket.accept();
        socket.handle_segment(&ack);
        assert!(socket.write(download).is_ready());
        let began = Instant::now();
        let mut now = began;
        while now - began < Duration::from_secs(3600)
            && let Some(due) = socket.transmit(now, |_| {})
        {
            now = due;
            if answers_probes {
                socket.handle_segment(&ack);
            }
        }
        assert_eq!(socket.is_over(), !answers_probes);
        now - began
    }

    #[test]
    fn a_download_ends_if_its_application_has_gone_but_not_if_it_has_paused() {
        assert!((120..130).contains(&lifetime(b"page", false).as_secs()));
        assert!(lifetime(b"page", true).as_secs() >= 3600);
    }

    #[test]
    fn an_idle_connection_ends_only_if_its_application_has_gone() {
        assert_eq!(lifetime(b"", false).as_secs(), 150);
        assert!(lifetime(b"", true).as_secs() >= 3600);
    }
}
