//! What each browser's QUIC shows besides its TLS: ids, transport parameters, and how its hello is cut up.
//!
//! Anyone can open an Initial packet, so `tests.rs` holds these against recordings of the browsers.

use std::ops::Range;

use rand::seq::SliceRandom;
use tollgate_protocol::{BrowserId, Disguise};
use tollgate_runtime::{random, random_range, rng};

use super::FirstId;
use super::packet::{VERSION, put_counted, put_varint};
use super::space::{CRYPTO, PADDING, PING};

// IANA's registry of QUIC transport parameters has the rest.
const IDLE_TIMEOUT: u64 = 0x01;
const LARGEST_DATAGRAM: u64 = 0x03;
const DATA: u64 = 0x04;
const DATA_OF_OWN_STREAM: u64 = 0x05;
const DATA_OF_PEERS_STREAM: u64 = 0x06;
const DATA_OF_ONE_WAY_STREAM: u64 = 0x07;
const STREAMS: u64 = 0x08;
const ONE_WAY_STREAMS: u64 = 0x09;
const LONGEST_ACK_DELAY: u64 = 0x0b;
const CONNECTION_IDS: u64 = 0x0e;
pub(super) const SOURCE_ID: u64 = 0x0f;
pub(super) const VERSIONS: u64 = 0x11;
const LARGEST_DATAGRAM_FRAME: u64 = 0x20;
const GOOGLE_OPTIONS: u64 = 0x3128;
const SHORTEST_ACK_DELAY: u64 = 0xff02_de1a;

/// Chromium 156, or Firefox 153.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Framing {
    Chromium,
    Firefox,
}

impl Framing {
    pub fn of(browser: BrowserId) -> Self {
        if browser == BrowserId::FIREFOX { Self::Firefox } else { Self::Chromium }
    }

    /// The size of a full datagram.
    pub fn datagram_bytes(self, is_ipv6: bool) -> usize {
        let over_ipv4 = if self == Self::Firefox { 1252 } else { 1250 };
        if is_ipv6 { over_ipv4 - 20 } else { over_ipv4 }
    }

    /// The id that its first packets are sent to, and its own.
    pub fn ids(self, first: FirstId) -> [Vec<u8>; 2] {
        match self {
            Self::Chromium => [first.into(), Vec::new()],
            Self::Firefox => {
                let draw: u8 = random();
                let length = usize::from(5 + (draw & draw >> 4));
                [[&first[..], &noise(length.saturating_sub(first.len()))].concat(), noise(3)]
            }
        }
    }

    pub fn first_number(self) -> u64 {
        if self == Self::Firefox { random_range(1..=32) } else { 1 }
    }

    pub fn number_bytes(self, number: u64) -> usize {
        if self == Self::Chromium && number == 2 { 2 } else { 1 }
    }

    /// The length of the packet of HTTP/3's settings that follows its `Finished`, less the connection id.
    pub fn settings_bytes(self) -> usize {
        if self == Self::Firefox { 87 } else { random_range(62..=66) }
    }

    pub fn transport_parameters(self, own_id: &[u8]) -> Vec<u8> {
        let number = |id, value| {
            let mut body = Vec::new();
            put_varint(&mut body, value);
            (id, body)
        };
        let mut offered = [(random::<u32>() & 0xf0f0_f0f0 | 0x0a0a_0a0a).to_be_bytes(), VERSION];
        if self == Self::Chromium {
            offered.shuffle(&mut rng());
        }
        let versions = (VERSIONS, [&VERSION, offered.as_flattened()].concat());
        let mut parameters = match self {
            Self::Chromium => vec![
                number(IDLE_TIMEOUT, 30_000),
                number(LARGEST_DATAGRAM, 1472),
                number(DATA, 15 << 20),
                number(DATA_OF_OWN_STREAM, 6 << 20),
                number(DATA_OF_PEERS_STREAM, 6 << 20),
                number(DATA_OF_ONE_WAY_STREAM, 6 << 20),
                number(STREAMS, 100),
                number(ONE_WAY_STREAMS, 103),
                (SOURCE_ID, own_id.to_vec()),
                versions,
                number(LARGEST_DATAGRAM_FRAME, 65_536),
                (GOOGLE_OPTIONS, b"ORIG".to_vec()),
                (31 * random_range(0..(1 << 62) / 31) + 27, noise(random_range(0..16))),
            ],
            Self::Firefox => vec![
                number(IDLE_TIMEOUT, 30_000),
                number(DATA, 24 << 20),
                number(DATA_OF_OWN_STREAM, 12 << 20),
                number(DATA_OF_PEERS_STREAM, 1 << 20),
                number(DATA_OF_ONE_WAY_STREAM, 1 << 20),
                number(STREAMS, 100),
                number(ONE_WAY_STREAMS, 100),
                number(LONGEST_ACK_DELAY, 20),
                number(CONNECTION_IDS, 8),
                (SOURCE_ID, own_id.to_vec()),
                versions,
                number(SHORTEST_ACK_DELAY, 1000),
                number(LARGEST_DATAGRAM_FRAME, 65_535),
            ],
        };
        if self == Self::Chromium {
            parameters.shuffle(&mut rng());
        }
        let mut out = Vec::new();
        for (id, body) in parameters {
            put_varint(&mut out, id);
            put_counted(&mut out, &body);
        }
        out
    }

    /// The frames of its first two packets, which have this much room. The first holds both ends of
    /// the hello, and the second its middle.
    pub fn cut_hello(self, hello: &[u8], disguise: Disguise, room: [usize; 2]) -> [Vec<u8>; 2] {
        let half = hello.len() / 2;
        let middle = if self == Self::Firefox {
            let cut = middle_of_name(hello, disguise).unwrap_or(half);
            if cut < half { cut..cut + half } else { cut - half..cut }
        } else {
            let start = random_range(55..=86);
            start..start + (hello.len() + 5) / 2
        };
        let ends = vec![middle.end..hello.len(), 0..middle.start];
        [(ends, room[0]), (vec![middle], room[1])].map(|(parts, room)| match self {
            Self::Chromium => scramble(hello, parts, room),
            Self::Firefox => parts.into_iter().flat_map(|part| crypto_frame(hello, part)).collect(),
        })
    }
}

pub(super) fn crypto_frame(stream: &[u8], part: Range<usize>) -> Vec<u8> {
    let mut frame = vec![CRYPTO];
    put_varint(&mut frame, part.start as u64);
    put_counted(&mut frame, &stream[part]);
    frame
}

pub(super) fn noise(length: usize) -> Vec<u8> {
    (0..length).map(|_| random()).collect()
}

fn middle_of_name(hello: &[u8], disguise: Disguise) -> Option<usize> {
    let site = disguise.site?;
    let name = site.as_str().as_bytes();
    Some(hello.windows(name.len()).position(|window| window == name)? + name.len() / 2)
}

/// Chromium's "chaos protection": it cuts at random, and shuffles the pieces with pings and padding.
fn scramble(hello: &[u8], mut parts: Vec<Range<usize>>, room: usize) -> Vec<u8> {
    for _ in 0..random_range(2..=10) {
        let chosen = random_range(0..parts.len());
        let Range { start, end } = parts[chosen];
        if end - start > 1 {
            let cut = random_range(start + 1..end);
            parts[chosen].end = cut;
            parts.push(cut..end);
        }
    }
    let mut frames = Vec::from_iter(parts.into_iter().map(|part| crypto_frame(hello, part)));
    frames.extend((0..random_range(2..=10)).map(|_| vec![PING]));
    let mut left = room.saturating_sub(frames.iter().map(Vec::len).sum());
    for _ in 0..frames.len() {
        let run = random_range(0..=left);
        frames.push(vec![PADDING; run]);
        left -= run;
    }
    frames.push(vec![PADDING; left]);
    frames.shuffle(&mut rng());
    frames.concat()
}
