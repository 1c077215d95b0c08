//! A lane on UDP, straight between a client and the relay that it dialled.
//!
//! The client asks for it inside TLS, with [`Request::Udp`], and the relay answers with an [`Offer`].
//! So the lane's keys are as secret as TLS's. It [opens as HTTP/3 does](crate::http3).

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_mux::{
    LaneId, LaneStats, PADDING, PARITY_OVERHEAD, PacketKeys, Seal, Side, Time, Violation,
};
use tollgate_runtime::{random, random_range};

use super::Link;
use super::port::{Addresses, Route, UdpPort};
use crate::buffer::Buffer;
use crate::http3::{FirstId, HANDSHAKE_TIMEOUT, LongHeader, Opened};
use crate::monitor::{Sample, Sampler, SocketTotals};
use crate::tls::SiteKey;

/// A session has one UDP lane at most, and no ordered lane may take its number.
pub(super) const UDP_LANE: LaneId = LaneId::MAX;
/// How soon a lane that its host has held back asks again.
const RETRY_AFTER: Duration = Duration::from_millis(20);
/// One write holds no more, with room for another packet under UDP's 64 KiB.
const BATCH_BYTES: usize = 62 << 10;
/// Datagrams from this size on, such as receipts and the ends of ledger requests, get up to so much
/// padding. Shorter ones are acknowledgements, which have few sizes in QUIC too.
const SHORTEST_PADDED: usize = 72;
const MOST_PADDING: usize = 256;
/// A client's first ping is as long as a browser's first request.
const REQUEST: RangeInclusive<usize> = 380..=560;
/// QUIC's least datagram, and the most that fits PPPoE and IPv6.
const DATAGRAM_BYTES: RangeInclusive<usize> = 1200..=1400;
/// A shorter connection id would often be another lane's, or a stranger's.
const SHORTEST_ID: usize = 4;

/// A relay's answer to [`Request::Udp`](tollgate_session::wire::Request::Udp).
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub struct Offer {
    /// By this the relay knows the client's handshake from a stranger's.
    pub first_id: FirstId,
    /// The keys that the cover site has lately signed with.
    pub site_keys: Vec<SiteKey>,
    /// The lane's keys are derived from this.
    pub secret: [u8; 32],
}

/// A relay's account of what a lane sends.
pub trait UdpAccount: Send + 'static {
    /// Whether more may be sent now.
    fn has_room(&self) -> bool;
    /// So much has been.
    fn handle_sent(&self, bytes: usize);
    /// What the lane has seen of the link.
    fn handle_sample(&self, sample: Sample);
}

enum End {
    Client { opened: Box<Opened>, is_answered: bool },
    Relay { account: Box<dyn UdpAccount>, sampler: Sampler, is_held: bool },
}

/// A lane on UDP.
pub struct UdpLane {
    end: End,
    route: Route,
    seal: Seal,
    /// The size of a full datagram, which is that of the handshake.
    datagram_bytes: usize,
    /// A relay learns this from the client's first datagram.
    to: Option<Addresses>,
    began: Option<Time>,
}

/// A relay's end of a lane whose handshake is not over.
pub struct PendingLane {
    secret: [u8; 32],
    account: Box<dyn UdpAccount>,
}

impl PendingLane {
    /// Enough for a handshake with a long chain of certificates, both ways, and its repeats.
    pub const HANDSHAKE_BYTES: usize = 32 << 10;

    /// Also returns what the client needs for its own end.
    pub fn new(site_keys: Vec<SiteKey>, account: impl UdpAccount) -> (Self, Offer) {
        let offer = Offer { first_id: random(), site_keys, secret: random() };
        (Self { secret: offer.secret, account: Box::new(account) }, offer)
    }

    /// Takes over the ids of the packet that `finished` the handshake, in which the site's `longest`
    /// datagram had so many bytes.
    pub fn open(
        self,
        port: &Arc<UdpPort>,
        finished: LongHeader,
        longest: usize,
    ) -> Option<UdpLane> {
        let own_id = Some(finished.destination).filter(|id| id.len() >= SHORTEST_ID)?;
        Some(UdpLane {
            end: End::Relay { account: self.account, sampler: Sampler::default(), is_held: false },
            route: port.open_route(&own_id)?,
            seal: Seal::new(&self.secret, Side::Relay, &own_id, &finished.source),
            datagram_bytes: longest.clamp(*DATAGRAM_BYTES.start(), *DATAGRAM_BYTES.end()),
            to: None,
            began: None,
        })
    }
}

impl UdpLane {
    /// A client's end, which goes on where its handshake ended.
    pub fn accept(secret: &[u8; 32], opened: Opened) -> Option<Self> {
        let Opened { port, to, visit, .. } = &opened;
        Some(Self {
            route: port.open_route(&visit.own_id).filter(|_| visit.site_id.len() >= SHORTEST_ID)?,
            seal: Seal::new(secret, Side::Client, &visit.own_id, &visit.site_id),
            datagram_bytes: visit.datagram_bytes,
            to: Some(*to),
            began: None,
            end: End::Client { opened: opened.into(), is_answered: false },
        })
    }

    pub(super) fn packet_size(&self) -> usize {
        self.datagram_bytes - self.seal.overhead()
    }

    pub(super) fn receive(&mut self, link: &Link, cx: &Context<'_>) -> Result<(), Violation> {
        for mut batch in self.route.take(cx) {
            let (mux, now) = (&mut link.0.state.lock().mux, link.now());
            while !batch.bytes.is_empty() {
                let mut datagram = batch.bytes.split_to(batch.stride.min(batch.bytes.len()));
                let expected = mux.expected(UDP_LANE);
                let Some((number, packet)) = self.seal.open(&mut datagram, expected) else {
                    continue;
                };
                match &mut self.end {
                    End::Client { is_answered, .. } => *is_answered = true,
                    // Only the newest packet moves the lane, so one that is replayed does not.
                    End::Relay { .. } if number >= expected && self.to != Some(batch.from) => {
                        self.to = Some(batch.from);
                        mux.handle_peer_moved(UDP_LANE, random());
                    }
                    End::Relay { .. } => {}
                }
                let size = datagram.len();
                if mux.handle_packet(UDP_LANE, number, datagram.freeze().slice(packet), now)? {
                    link.handle_received(size);
                }
            }
        }
        Ok(())
    }

    /// Sends one batch, and returns whether there was anything.
    pub(super) fn send(&mut self, link: &Link, now: Time) -> bool {
        self.began.get_or_insert(now);
        let Some(to) = self.to else { return false };
        if let End::Relay { account, is_held, .. } = &mut self.end {
            *is_held = !account.has_room();
            if *is_held {
                return false;
            }
        }
        let port = self.route.port.clone();
        let (mut batch, mut stride) = (Buffer::wide(), 0);
        let mut state = link.0.state.lock();
        // A write has packets of one size, except that the last may be shorter.
        let mut last = 0;
        while let Some(size) = self.append(&mut state.mux, &mut batch, now) {
            last = size;
            if stride == 0 {
                stride = size;
            }
            if size != stride
                || batch.len() > BATCH_BYTES
                || batch.len() / stride >= port.most_segments()
            {
                break;
            }
        }
        drop(state);
        let (even, longer) = batch.split_at(batch.len() - if last > stride { last } else { 0 });
        for (contents, stride) in [(even, stride), (longer, last)] {
            if !contents.is_empty() {
                port.send(to, contents, stride);
            }
        }
        if let (End::Relay { account, .. }, 1..) = (&self.end, batch.len()) {
            account.handle_sent(batch.len());
        }
        !batch.is_empty()
    }

    /// Appends the next datagram, and returns its size.
    fn append(
        &mut self,
        mux: &mut tollgate_mux::Session,
        batch: &mut Vec<u8>,
        now: Time,
    ) -> Option<usize> {
        let start = batch.len();
        self.seal.begin(batch);
        let Some(number) = mux.poll_packet(UDP_LANE, batch, now) else {
            batch.truncate(start);
            return None;
        };
        let size = batch.len() - start + PacketKeys::TAG_BYTES;
        let mut padded = match size {
            _ if size + PARITY_OVERHEAD >= self.datagram_bytes => self.datagram_bytes,
            SHORTEST_PADDED.. => self.datagram_bytes.min(size + random_range(0..=MOST_PADDING)),
            _ => size,
        };
        if let End::Client { opened, is_answered: false } = &mut self.end {
            padded = padded.max(random_range(REQUEST));
            // What was lost may be the end of the handshake.
            if number > 0 {
                let finished = opened.visit.finished();
                opened.port.send(opened.to, &finished, finished.len());
            }
        }
        batch.resize(batch.len() + padded - size, PADDING);
        self.seal.seal(number, batch, start);
        Some(batch.len() - start)
    }

    /// Tells a relay's estimator what the lane has seen, if that is due.
    pub(super) fn sample(&mut self, link: &Link, now: Time) {
        let End::Relay { account, sampler, .. } = &mut self.end else { return };
        if !sampler.is_due(now) {
            return;
        }
        let state = link.0.state.lock();
        let Some(LaneStats { counts, in_flight, queue, .. }) = state.mux.lane(UDP_LANE) else {
            return;
        };
        let totals = SocketTotals {
            read: 0,
            written: (counts.delivered + in_flight).max(sampler.written()),
            delivered: counts.delivered,
            sent: counts.sent as u32,
            lost: counts.lost as u32,
            queueing_delay: queue,
            is_backlogged: state.mux.is_backlogged(),
            ..SocketTotals::default()
        };
        drop(state);
        // The lane obeys its own controller, so it is no socket to be held.
        account.handle_sample(Sample { busy: Duration::ZERO, ..sampler.sample(totals, now) });
    }

    /// When to call [`Self::send`] again, besides the session's own timers.
    pub(super) fn next_timer(&self, now: Time) -> Option<Time> {
        matches!(self.end, End::Relay { is_held: true, .. }).then_some(now + RETRY_AFTER)
    }

    /// Whether it is a client's, and UDP does not get through.
    pub(super) fn is_blocked(&self, now: Time) -> bool {
        matches!(self.end, End::Client { is_answered: false, .. })
            && self.began.is_some_and(|began| now > began + HANDSHAKE_TIMEOUT)
    }
}
