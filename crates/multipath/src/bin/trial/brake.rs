//! Caps a TCP socket's pacing rate while it fills a queue or loses far more than chance explains. BBR would go on.

use std::os::fd::AsRawFd;

use mio::net::TcpStream;

use crate::net::set_option;

#[derive(Default)]
pub struct Brake {
    last: [u32; 4],
    ticks: u32,
    idle_ticks: u32,
    pub cap: Option<f64>,
    pub seen: u64,
    pub is_busy: bool,
    overruns: u32,
    peak: f64,
    calm_s: f64,
    pub note: String,
}

pub const TICK_S: f64 = 0.05;

impl Brake {
    pub fn tick(&mut self, socket: &TcpStream) {
        let (mut info, mut size) = ([0u32; 64], 256);
        unsafe {
            libc::getsockopt(
                socket.as_raw_fd(),
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                info.as_mut_ptr().cast(),
                &mut size,
            )
        };
        // tcpi_delivered, tcpi_total_retrans, tcpi_data_segs_out, tcpi_bytes_sent
        let totals = [info[48], info[25], info[39], info[50]];
        let [delivered, repeated, sent, bytes] =
            [0, 1, 2, 3].map(|n| f64::from(totals[n].wrapping_sub(self.last[n])));
        let (unacked, unsent, lost, least_rtt) =
            (info[6], info[36], info[8], f64::from(info[37]) / 1e6);
        let queue = f64::from(info[17]) / 1e6 - least_rtt;
        self.is_busy = unacked > 0 || unsent > 0;
        self.ticks += 1;
        self.idle_ticks += u32::from(unsent == 0 && (lost == 0 || queue < 0.15));
        let span = f64::from(self.ticks) * TICK_S;
        if self.is_busy
            && (span < least_rtt || (sent < 6.0 && span < 1.0) || (delivered < 2.0 && span < 0.5))
        {
            return;
        }
        let is_backlogged = self.idle_ticks * 3 <= self.ticks && self.is_busy;
        (self.last, self.ticks, self.idle_ticks) = (totals, 0, 0);
        let rate = (delivered * bytes / sent.max(1.0) / span).max(1000.0);
        let is_overrun = self.is_busy
            && (repeated > 0.25 * sent + sent.sqrt() || (delivered == 0.0 && unacked > 4))
            && delivered < 0.7 * sent.max(1.0);
        self.overruns = if is_overrun { self.overruns + 1 } else { 0 };
        let target = (least_rtt / 5.0).clamp(0.015, 0.04) + (600.0 / rate).min(0.15);
        let old = self.cap;
        if self.overruns > 1 || (is_overrun && queue > 0.2) {
            self.cap = Some(rate.min(self.cap.unwrap_or(f64::MAX) * 0.8).max(4000.0));
        } else if queue > target && is_backlogged {
            let gain = (1.0 - (queue - target) / (4.0 * span + least_rtt)).max(0.85);
            self.cap = Some((rate * gain).max(self.cap.unwrap_or(0.0) * 0.8).max(4000.0));
        } else if let Some(cap) = self.cap.filter(|_| queue <= target) {
            let gain = if queue < target / 3.0 { 1.5 } else { 1.06 };
            self.cap = Some(cap * gain).filter(|cap| *cap < 4.0 * rate.max(50_000.0));
        }
        // BBR takes 16 s to regain a rate 100 times its estimate. Choosing it anew restarts its search.
        self.peak = self.peak.max(rate);
        let is_calm = is_backlogged
            && queue < 0.06
            && rate < self.peak / 3.0
            && self.cap.is_none_or(|cap| cap > 1.4 * rate);
        self.calm_s = if is_calm {
            self.calm_s + span
        } else {
            self.calm_s.min(0.0) + span.min(-self.calm_s.min(0.0))
        };
        if self.calm_s > 4.0 * least_rtt.max(0.1) {
            self.calm_s = -2.0;
            let socket = socket2::SockRef::from(socket);
            let _ =
                socket.set_tcp_congestion(b"reno").and_then(|()| socket.set_tcp_congestion(b"bbr"));
        }
        self.note = format!(
            "rate {rate:.0} cap {:.0?} q {queue:.3} sent {sent} rep {repeated} del {delivered} pace {}",
            self.cap, info[26]
        );
        if self.cap != old {
            set_option(
                socket,
                libc::SOL_SOCKET,
                libc::SO_MAX_PACING_RATE,
                self.cap.map_or(u32::MAX, |cap| cap as u32),
            );
        }
        if is_backlogged {
            set_option(
                socket,
                libc::IPPROTO_TCP,
                libc::TCP_NOTSENT_LOWAT,
                (rate / 25.0).clamp(4096.0, 1e6) as u32,
            );
        }
    }
}
