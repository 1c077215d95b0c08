//! A client's half of a QUIC handshake (RFC 9000, section 7), with no socket and no clock.
//!
//! No QUIC library lets its caller lay out the hello and its frames, and those are what tell clients apart.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use tollgate_mux::PacketKeys;
use tollgate_protocol::Disguise;
use tollgate_runtime::random;

use super::FirstId;
use super::framing::{Framing, crypto_frame, noise};
use super::packet::{FIXED, Kind, LongHeader, VERSION, put_counted, put_varint};
use super::space::{Arrival, CONNECTION_CLOSE, PADDING, PING, Space};
use crate::tls::SiteKey;
use crate::tls::quic::{QuicTls, Step, initial_keys};

/// Both browsers give a packet's length in 2 bytes, which have this mark.
const LENGTH_BYTES: usize = 2;
const TWO_BYTE_MARK: u16 = 0x4000;
/// So many Handshake packets may wait for the `ServerHello` that they have overtaken.
const MOST_EARLY_PACKETS: usize = 16;
/// TLS's alert `certificate_unknown`, as a QUIC error.
const CERTIFICATE_UNKNOWN: u64 = 0x100 + 46;

/// It is public for fuzzing.
#[doc(hidden)]
pub struct Visit {
    disguise: Disguise,
    framing: Framing,
    pub datagram_bytes: usize,
    pub site_id: Vec<u8>,
    pub own_id: Vec<u8>,
    /// What the site has sent in a Retry.
    token: Vec<u8>,
    tls: QuicTls,
    hello: Vec<u8>,
    initial: Space,
    handshake: Option<Space>,
    early: Vec<Vec<u8>>,
    /// That of the next Initial packet.
    next_number: u64,
    /// After the first, a client neither sends nor takes Initial packets.
    handshakes_sent: u64,
    finished: Vec<u8>,
    outgoing: Vec<Vec<u8>>,
    outcome: Option<bool>,
}

impl Visit {
    pub fn new(
        disguise: Disguise,
        first_id: FirstId,
        site_keys: Vec<SiteKey>,
        is_ipv6: bool,
    ) -> Option<Self> {
        let framing = Framing::of(disguise.browser);
        let [site_id, own_id] = framing.ids(first_id);
        let (tls, hello) =
            QuicTls::new(disguise, framing.transport_parameters(&own_id), site_keys)?;
        let mut visit = Self {
            disguise,
            framing,
            datagram_bytes: framing.datagram_bytes(is_ipv6),
            initial: Space::new(initial_keys(&site_id)),
            site_id,
            own_id,
            token: Vec::new(),
            tls,
            hello,
            handshake: None,
            early: Vec::new(),
            next_number: framing.first_number(),
            handshakes_sent: 0,
            finished: Vec::new(),
            outgoing: Vec::new(),
            outcome: None,
        };
        visit.send_hello();
        Some(visit)
    }

    /// Whether it has succeeded, once it is over.
    pub fn outcome(&self) -> Option<bool> {
        self.outcome
    }

    /// The keys of the site's packets, which whoever answers in its place has too.
    pub fn site_packet_keys(&mut self, kind: Kind) -> &mut PacketKeys {
        let handshake = self.handshake.as_mut().filter(|_| kind == Kind::Handshake);
        &mut handshake.unwrap_or(&mut self.initial).receiving
    }

    /// What is to be sent now.
    pub fn take_datagrams(&mut self) -> Vec<Vec<u8>> {
        let owes_ack = |space: &Space| space.owes_ack;
        if self.outcome != Some(false)
            && (self.initial.owes_ack || self.handshake.as_ref().is_some_and(owes_ack))
        {
            self.acknowledge(&[]);
        }
        if self.outcome == Some(true) {
            let finished = self.finished();
            self.outgoing.push(finished);
        }
        std::mem::take(&mut self.outgoing)
    }

    /// The datagram with the client's `Finished`. A packet with a short header follows that, as a
    /// browser's settings do, and by this the relay knows that the handshake is over.
    pub fn finished(&mut self) -> Vec<u8> {
        let frame = crypto_frame(&self.finished, 0..self.finished.len());
        let mut datagram = self.packet(Kind::Handshake, &frame);
        datagram.push(FIXED | random::<u8>() & 0x1f);
        datagram.extend(&self.site_id);
        datagram.extend(noise(self.framing.settings_bytes() - 1));
        datagram
    }

    /// Nothing has come for a while.
    pub fn handle_timeout(&mut self) {
        if self.handshake.is_some() { self.acknowledge(&[PING]) } else { self.send_hello() }
    }

    pub fn handle_datagram(&mut self, mut datagram: &mut [u8]) {
        while let Some(header) = LongHeader::read(datagram).filter(|_| self.outcome.is_none()) {
            let packet;
            (packet, datagram) = datagram.split_at_mut(header.end);
            if header.destination == self.own_id
                && self.handle_packet(header, packet) == Arrival::Fatal
            {
                self.outcome = Some(false);
            }
        }
    }

    fn handle_packet(&mut self, header: LongHeader, packet: &mut [u8]) -> Arrival {
        let is_first = !self.initial.has_heard();
        let rest = &packet[header.number_at..];
        let space = match (header.kind, &mut self.handshake) {
            (Kind::VersionNegotiation, _) if is_first && !rest.as_chunks().0.contains(&VERSION) => {
                return Arrival::Fatal;
            }
            (Kind::Retry, _) if is_first && self.token.is_empty() => {
                self.handle_retry(header, packet);
                return Arrival::Taken;
            }
            (Kind::Handshake, None) if self.early.len() < MOST_EARLY_PACKETS => {
                self.early.push(packet.to_vec());
                return Arrival::Taken;
            }
            (Kind::Initial, _) if self.handshakes_sent == 0 => &mut self.initial,
            (Kind::Handshake, Some(handshake)) => handshake,
            _ => return Arrival::Ignored,
        };
        let arrival = space.handle_packet(packet, header.number_at);
        if is_first && arrival == Arrival::Taken {
            self.site_id = header.source;
        }
        match self.tls.read(&mut space.unread, header.kind == Kind::Handshake) {
            Some(Step::Waiting) => {}
            Some(Step::Keys(keys)) => {
                self.handshake = Some(Space::new(*keys));
                for mut packet in std::mem::take(&mut self.early) {
                    self.handle_datagram(&mut packet);
                }
            }
            Some(Step::Finished(messages)) => {
                self.finished = messages;
                self.outcome = Some(true);
            }
            None => {
                let mut close = vec![CONNECTION_CLOSE];
                put_varint(&mut close, CERTIFICATE_UNKNOWN);
                close.extend([0, 0]);
                self.acknowledge(&close);
                return Arrival::Fatal;
            }
        }
        arrival
    }

    /// The key and the nonce are those of RFC 9001, section 5.8.
    fn handle_retry(&mut self, header: LongHeader, packet: &[u8]) -> Option<()> {
        const KEY: u128 = 0xbe0c_690b_9f66_575a_1d76_6b54_e368_c84e;
        const NONCE: &[u8; 12] = b"\x46\x15\x99\xd3\x5d\x63\x2b\xf2\x23\x98\x25\xbb";
        let (covered, tag) = packet.split_last_chunk::<{ PacketKeys::TAG_BYTES }>()?;
        let token = covered.get(header.number_at..).filter(|token| !token.is_empty())?;
        let mut pseudo_packet = Vec::new();
        put_counted(&mut pseudo_packet, &self.site_id);
        pseudo_packet.extend(covered);
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &KEY.to_be_bytes()).ok()?);
        key.open_in_place(Nonce::from(NONCE), Aad::from(pseudo_packet), &mut tag.to_vec()).ok()?;
        self.token = token.to_vec();
        self.site_id = header.source;
        self.initial = Space::new(initial_keys(&self.site_id));
        self.send_hello();
        Some(())
    }

    fn send_hello(&mut self) {
        let room = [0, 1].map(|ahead| self.initial_room(self.next_number + ahead));
        for frames in self.framing.cut_hello(&self.hello, self.disguise, room) {
            self.send_initial(frames, &[]);
        }
    }

    /// Sends an acknowledgement in each space, and these frames in the latest.
    fn acknowledge(&mut self, frames: &[u8]) {
        let Some(handshake) = &mut self.handshake else {
            let frames = [&self.initial.ack(), frames].concat();
            return self.send_initial(frames, &[]);
        };
        let frames = [&handshake.ack(), frames].concat();
        let packet =
            if frames.is_empty() { Vec::new() } else { self.packet(Kind::Handshake, &frames) };
        if self.initial.owes_ack {
            let ack = self.initial.ack();
            self.send_initial(ack, &packet);
        } else {
            self.outgoing.push(packet);
        }
    }

    /// A datagram with an Initial packet is full. Chromium pads the packet, and Firefox the datagram.
    fn send_initial(&mut self, mut frames: Vec<u8>, following: &[u8]) {
        if self.framing == Framing::Chromium {
            let room = self.initial_room(self.next_number).saturating_sub(following.len());
            frames.resize(room.max(frames.len()), PADDING);
        }
        let mut datagram = self.packet(Kind::Initial, &frames);
        datagram.extend(following);
        datagram.resize(self.datagram_bytes.max(datagram.len()), 0);
        self.outgoing.push(datagram);
    }

    fn initial_room(&self, number: u64) -> usize {
        let number_bytes = self.framing.number_bytes(number);
        let header = self.header(Kind::Initial, number_bytes).len() + LENGTH_BYTES + number_bytes;
        self.datagram_bytes.saturating_sub(header + PacketKeys::TAG_BYTES)
    }

    fn header(&self, kind: Kind, number_bytes: usize) -> Vec<u8> {
        LongHeader::begin(kind, number_bytes, [&self.site_id, &self.own_id], &self.token)
    }

    fn packet(&mut self, kind: Kind, frames: &[u8]) -> Vec<u8> {
        let is_initial = kind == Kind::Initial;
        let counter = if is_initial { &mut self.next_number } else { &mut self.handshakes_sent };
        let number = *counter;
        *counter += 1;
        let number_bytes = if is_initial { self.framing.number_bytes(number) } else { 1 };
        // Header protection takes its sample from 4 bytes after the number begins.
        let length = (number_bytes + frames.len()).max(4);
        let mut packet = self.header(kind, number_bytes);
        packet.extend((TWO_BYTE_MARK | (length + PacketKeys::TAG_BYTES) as u16).to_be_bytes());
        let number_at = packet.len();
        packet.resize(number_at + length - frames.len(), PADDING);
        packet.extend(frames);
        let space = self.handshake.as_mut().filter(|_| !is_initial).unwrap_or(&mut self.initial);
        space.sending.seal(&mut packet, 0, number_at, number);
        packet
    }
}
