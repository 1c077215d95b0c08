//! What a proxy can know about data that it cannot read.
//!
//! Nearly all traffic is TLS, whose records have five plain bytes in front. A relay that drops bytes
//! or pads with junk puts those headers out of step, and is caught before that data is paid for.
//! One that forges the headers too is caught by the application, which hangs up, and so can take
//! only what fits in the socket between them.
//!
//! A connection may go on in plain text after TLS, as FTP's does (RFC 4217, section 5). So the check ends
//! where the application's own records do, or the destination's do after what may be a `close_notify`.

/// Follows the records that come back on one connection.
#[derive(Debug, Default)]
pub struct Framing {
    state: State,
    sent: Records,
    received: Records,
}

#[derive(Debug, Default, PartialEq)]
enum State {
    /// The application has said nothing yet.
    #[default]
    Unknown,
    /// Not TLS, or no longer, so anything may come.
    Opaque,
    /// The application sent a hello. A web server may still answer in plain text.
    Hello,
    Tls,
    Broken,
}

/// A place in the records of one direction.
#[derive(Debug, Default)]
struct Records {
    header: [u8; HEADER],
    /// How much of the next header has come.
    have: usize,
    /// How much of the current record's body has not.
    left: usize,
    /// The type of the latest record.
    kind: u8,
    /// The size of that record, if it may be a `close_notify`.
    goodbye: Option<usize>,
}

const HEADER: usize = 5;
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const LONGEST_RECORD: usize = (16 << 10) + 2048;
/// The most bytes that can be [only a hello](is_only_a_hello).
pub(crate) const LONGEST_HELLO: usize = HEADER + LONGEST_RECORD;

impl Framing {
    /// The application wrote these bytes.
    pub fn sent(&mut self, bytes: &[u8]) {
        if self.state == State::Unknown && !bytes.is_empty() {
            self.state = if is_hello(bytes) { State::Hello } else { State::Opaque };
        }
        if matches!(self.state, State::Hello | State::Tls) && !self.sent.follow(bytes) {
            self.state = State::Opaque;
        }
    }

    /// Whether these bytes can be what the destination sent.
    pub fn received(&mut self, bytes: &[u8]) -> bool {
        match (&self.state, bytes.first()) {
            (State::Hello, Some(&HANDSHAKE)) => self.state = State::Tls,
            (State::Unknown | State::Hello, Some(_)) => self.state = State::Opaque,
            _ => {}
        }
        if self.state == State::Tls && !self.received.follow(bytes) {
            self.state = if self.may_have_left_tls() { State::Opaque } else { State::Broken };
        }
        !self.is_broken()
    }

    /// Whether the destination's last 5 bytes, which are no header, can follow the end of TLS. A padded alert
    /// looks like any data. So after data both ways, text is let through, which 99% of stray ciphertext is not.
    fn may_have_left_tls(&self) -> bool {
        let is_text = |byte: &u8| byte.is_ascii_graphic() || byte.is_ascii_whitespace();
        self.received.goodbye.is_some()
            || [&self.sent, &self.received].iter().all(|records| records.kind == APPLICATION_DATA)
                && self.received.header.iter().all(is_text)
    }

    /// The size of the application's last record, if that is whole and may be a `close_notify`.
    pub(crate) fn sent_goodbye(&self) -> Option<usize> {
        let Records { have, left, goodbye, .. } = self.sent;
        goodbye.filter(|_| self.state == State::Tls && have + left == 0)
    }

    /// Whether the record headers are out of step.
    pub fn is_broken(&self) -> bool {
        self.state == State::Broken
    }
}

impl Records {
    /// Whether these bytes go on as records.
    fn follow(&mut self, mut bytes: &[u8]) -> bool {
        loop {
            let skipped = bytes.len().min(self.left);
            self.left -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { return true };
            bytes = rest;
            self.header[self.have] = byte;
            self.have = (self.have + 1) % HEADER;
            if self.have == 0 {
                let Some(length) = record_length(&self.header) else { return false };
                self.left = length;
                self.kind = self.header[0];
                // TLS 1.3 sends an alert as data: 2 bytes, their true type, and a tag of 8 or 16.
                let may_close =
                    matches!((self.header[0], length), (ALERT, _) | (APPLICATION_DATA, 11 | 19));
                self.goodbye = may_close.then_some(HEADER + length);
            }
        }
    }
}

/// Whether these bytes are a TLS hello, or part of one, with no early data after it.
pub(crate) fn is_only_a_hello(bytes: &[u8]) -> bool {
    /// A handshake message begins with its type, and 3 bytes of length.
    const BODY: usize = HEADER + 4;
    let message_end = match bytes.get(HEADER + 1..BODY) {
        Some(&[high, middle, low]) => BODY + u32::from_be_bytes([0, high, middle, low]) as usize,
        _ => BODY,
    };
    let length = bytes.first_chunk().and_then(record_length);
    is_hello(bytes) && length.is_some_and(|length| bytes.len() <= message_end.min(HEADER + length))
}

pub(crate) fn is_hello(bytes: &[u8]) -> bool {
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
    fn either_end_may_leave_tls() {
        let alert = [ALERT, 3, 3, 0, 2, 1, 0];
        assert!(passes(HELLO, &[&records(&[100])[..], &alert, b"200 plain"].concat(), 3));
        assert!(passes(HELLO, &[&records(&[100, 19])[..], b"200 plain"].concat(), 3));
        assert!(!passes(HELLO, &[&records(&[100, 19, 512])[..], b"200 plain"].concat(), 3));

        // A padded alert looks like any other record.
        let mut framing = Framing::default();
        framing.sent(HELLO);
        assert!(framing.received(&records(&[100, 512])));
        framing.sent(b"NOOP\r\n");
        assert!(framing.received(b"200 plain"));
    }

    #[test]
    fn only_a_bare_hello_is_safe_to_send_twice() {
        assert!(is_only_a_hello(HELLO));
        assert!(!is_only_a_hello(&[HELLO, &[23]].concat()));
        assert!(is_only_a_hello(b"\x16\x03\x01\0\x06\x01\0\0\x02hi"));
        assert!(!is_only_a_hello(b"\x16\x03\x01\0\x09\x01\0\0\x02hipay"), "more in its record");
        assert!(!is_only_a_hello(b"POST /pay HTTP/1.1"));
    }

    #[test]
    fn a_site_may_speak_first_in_plain_text_after_a_padded_alert() {
        let mut framing = Framing::default();
        framing.sent(HELLO);
        assert!(framing.received(&records(&[100])));
        let padded_alert = [&[APPLICATION_DATA, 3, 3, 2, 0][..], &[0xaa; 512]].concat();
        framing.sent(&padded_alert);
        assert!(framing.received(&padded_alert));
        assert!(framing.received(b"200 plain"), "plain text was taken for junk");
    }
}
