//! The statistics that real and simulated TCP connections both report.

use std::time::Duration;

/// What the kernel knows about the sending half of a connection (`TCP_INFO`).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TcpInfo {
    /// Segments that carried data, retransmissions included. It wraps.
    pub segments_sent: u32,
    /// Retransmissions, and segments that this machine's own queue refused. It wraps, and can fall a little.
    pub segments_lost: u32,
    /// Bytes that the peer has acknowledged. Segments beyond a hole count as full, so it can fall a little.
    pub bytes_acked: u64,
    /// Bytes written and not yet sent.
    pub unsent_bytes: u32,
    /// It has bytes to send or to repeat, and none is on its way.
    pub is_held_back: bool,
    /// Bytes that have come in order, read or not. The peer's end counts as one.
    pub bytes_received: u64,
    /// How long ago the peer last acknowledged anything, if only a probe.
    pub since_ack: Duration,
    /// The smoothed round-trip time.
    pub rtt: Duration,
    /// The shortest recent round-trip time.
    pub min_rtt: Duration,
    /// BBR's estimate of the path in bytes a second, once it has left its startup, and while its window allows that.
    pub settled_rate: Option<u64>,
}
