//! A device's IP packets, into the TUN's TCP. A hotspot's guest can send any.

use std::time::Duration;

use smoltcp::wire::{TcpControl, TcpRepr, TcpSeqNumber};
use tokio::io::ReadBuf;
use tokio::time::Instant;
use tollgate_device::MTU;
use tollgate_device::wire::{Ends, Packet, Socket, segment_packet};

use crate::world::{join_packets, split_packets};

/// Both ends' numbers soon wrap.
const FIRST: TcpSeqNumber = TcpSeqNumber(i32::MAX - 2);
const READS: u8 = 1;
const WRITES: u8 = 2;
const SHUTS_DOWN: u8 = 4;
const WAITS: u8 = 8;

pub fn packets(bytes: &[u8]) {
    let mut connection: Option<Socket> = None;
    let mut now = Instant::now();
    let mut space = vec![0; MTU];
    for (choices, packet) in split_packets(bytes) {
        let Some(Packet::Tcp { ends, segment }) = Packet::parse(packet) else { continue };
        if connection.as_mut().is_none_or(|socket| !socket.handle_segment(&segment)) {
            connection = None;
        }
        let socket = connection.get_or_insert_with(|| Socket::new(&segment, FIRST));
        socket.accept();
        let size = MTU >> (choices >> 4);
        if choices & READS != 0 {
            _ = socket.read(&mut ReadBuf::new(&mut space[..size]));
        }
        if choices & WRITES != 0 {
            _ = socket.write(&space[..size]);
        }
        if choices & SHUTS_DOWN != 0 {
            socket.shut_down();
        }
        if choices & WAITS != 0 {
            now += Duration::from_millis(size as u64);
        }
        let due = socket.transmit(now, |sent| {
            assert!(segment_packet(ends, sent).is_some(), "a segment does not fit a packet");
        });
        assert!(
            due.is_some_and(|due| due > now) || socket.undelivered() == 0,
            "a download has no timer"
        );
    }
}

pub fn connections() -> Vec<Vec<u8>> {
    let connection = |end: &str| {
        let end = end.parse().expect("it is an address");
        let packet = |control, sent: usize, taken: Option<usize>, payload| {
            let segment = TcpRepr {
                src_port: 0,
                dst_port: 0,
                control,
                seq_number: FIRST + sent,
                ack_number: taken.map(|taken| FIRST + taken),
                window_len: 1000,
                window_scale: Some(7),
                max_seg_size: Some(1400),
                sack_permitted: false,
                sack_ranges: [None; 3],
                timestamp: None,
                payload,
            };
            segment_packet(Ends { application: end, destination: end }, segment).expect("it fits")
        };
        join_packets(&[
            (0, packet(TcpControl::Syn, 0, None, b"")),
            (WRITES, packet(TcpControl::Psh, 1, Some(1), b"hello")),
            (READS | WAITS | SHUTS_DOWN, packet(TcpControl::None, 6, Some(1401), b"")),
            (READS, packet(TcpControl::Fin, 6, Some(MTU + 2), b"")),
        ])
    };
    let ipv4 = |protocol, payload: &[u8]| {
        let start = [0x45, 0, 0, 20 + payload.len() as u8, 0, 0, 0, 0, 64, protocol, 0, 0];
        [&start[..], &[192, 0, 2, 1, 192, 0, 2, 2], payload].concat()
    };
    let datagram = ipv4(17, &[0, 5, 0, 53, 0, 9, 0, 0, 1]);
    let unreachable = ipv4(1, &[&[3, 3, 0, 0, 0, 0, 0, 0], &datagram[..]].concat());
    vec![
        connection("192.0.2.1:5"),
        connection("[2001:db8::1]:5"),
        join_packets(&[(0, datagram), (0, unreachable)]),
    ]
}
