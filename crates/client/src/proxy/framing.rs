//! What a proxy can know about data that it cannot read.
//!
//! Nearly all traffic is TLS, whose records have five plain bytes in front. A relay that drops bytes
//! or pads with junk puts those headers out of step, and is caught before that data is paid for.
//! One that forges the headers too is caught by the application, which hangs up, and so can take
//! only what fits in the socket between them.

/// Follows the records that come back on one connection.
#[derive(Debug, Default)]
pub struct Framing {
    state: State,
}

#[derive(Debug, Default, PartialEq)]
enum State {
    /// The application has said nothing yet.
    #[default]
    Unknown,
    /// Not TLS, so anything may come.
    Opaque,
    /// The application sent a hello. A web server may still answer in plain text.
    Hello,
    Header([u8; HEADER], usize),
    Body(usize),
    Broken,
}

const HEADER: usize = 5;
const HANDSHAKE: u8 = 22;
const LONGEST_RECORD: usize = (16 << 10) + 2048;

impl Framing {
    /// The application wrote these bytes.
    pub fn sent(&mut self, bytes: &[u8]) {
        if self.state == State::Unknown && !bytes.is_empty() {
            self.state = if is_hello(bytes) { State::Hello } else { State::Opaque };
        }
    }

    /// Whether these bytes can be what the destination sent.
    pub fn received(&mut self, mut bytes: &[u8]) -> bool {
        while let Some((&byte, rest)) = bytes.split_first() {
            match &mut self.state {
                State::Opaque | State::Broken => break,
                State::Unknown => self.state = State::Opaque,
                State::Hello if byte == HANDSHAKE => self.state = State::Header([0; HEADER], 0),
                State::Hello => self.state = State::Opaque,
                State::Header(header, have) => {
                    header[*have] = byte;
                    bytes = rest;
                    *have += 1;
                    if *have == HEADER {
                        self.state = record_length(header).map_or(State::Broken, State::Body);
                    }
                }
                State::Body(left) => {
                    let skipped = bytes.len().min(*left);
                    *left -= skipped;
                    bytes = &bytes[skipped..];
                    if *left == 0 {
                        self.state = State::Header([0; HEADER], 0);
                    }
                }
            }
        }
        !self.is_broken()
    }

    /// Whether the record headers are out of step.
    pub fn is_broken(&self) -> bool {
        self.state == State::Broken
    }
}

/// Whether these bytes are a TLS hello, or part of one, with no early data after it.
pub(crate) fn is_only_a_hello(bytes: &[u8]) -> bool {
    let length = bytes.first_chunk().and_then(record_length);
    is_hello(bytes) && length.is_some_and(|length| bytes.len() <= HEADER + length)
}

fn is_hello(bytes: &[u8]) -> bool {
    matches!(bytes, [HANDSHAKE, 3, 0..=4, _, _, 1, ..])
}

fn record_length(&[kind, major, minor, high, low]: &[u8; HEADER]) -> Option<usize> {
    let length = usize::from(u16::from_be_bytes([high, low]));
    ((20..=24).contains(&kind) && major == 3 && minor <= 4 && length <= LONGEST_RECORD)
        .then_some(length)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const HELLO: &[u8] = &[HANDSHAKE, 3, 1, 0, 2, 1, 0];

    fn records(lengths: &[u16]) -> Vec<u8> {
        let record = |(place, length): (usize, &u16)| {
            let kind = if place == 0 { HANDSHAKE } else { 23 };
            [&[kind, 3, 3][..], &length.to_be_bytes(), &vec![0xaa; usize::from(*length)]].concat()
        };
        lengths.iter().enumerate().flat_map(record).collect()
    }

    fn passes(sent: &[u8], received: &[u8], piece: usize) -> bool {
        let mut framing = Framing::default();
        framing.sent(sent);
        received.chunks(piece).all(|piece| framing.received(piece))
    }

    proptest! {
        #[test]
        fn honest_records_pass_however_they_are_cut(
            lengths in prop::collection::vec(0..17_000u16, 1..6),
            piece in 1..20_000usize,
        ) {
            prop_assert!(passes(HELLO, &records(&lengths), piece));
        }
    }

    #[test]
    fn a_dropped_or_an_added_byte_is_caught_at_the_next_record() {
        let honest = records(&[100, 1000, 1000]);
        let mut dropped = honest.clone();
        let mut padded = honest;
        dropped.remove(500);
        padded.insert(500, 0);
        assert!(!passes(HELLO, &dropped, 64) && !passes(HELLO, &padded, 64));
    }

    #[test]
    fn other_protocols_are_left_alone() {
        assert!(passes(b"GET / HTTP/1.1", &[HANDSHAKE; 100], 7));
        assert!(passes(HELLO, b"HTTP/1.1 400 Bad Request", 7));
        assert!(passes(b"", b"SSH-2.0-server", 7));
    }

    #[test]
    fn only_a_bare_hello_is_safe_to_send_twice() {
        assert!(is_only_a_hello(HELLO));
        assert!(!is_only_a_hello(&[HELLO, &[23]].concat()));
        assert!(!is_only_a_hello(b"POST /pay HTTP/1.1"));
    }
}
