//! A lane on UDP, straight between a client and the relay that it dialled.
//!
//! The client asks for it inside TLS, with [`Request::Udp`], and the relay answers with an [`Offer`].
//! So a relay's port is silent to anyone who has no session, and the lane's keys are as secret as TLS's.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::task::Context;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio_util::task::AbortOnDropHandle;
use tollgate_mux::{LaneId, LaneStats, Mask, PADDING, Seal, Side, Time, Violation};
use tollgate_runtime::{random, random_range};

use super::Link;
use super::port::{Addresses, Route, UdpPort};
use crate::monitor::{Sample, Sampler, SocketTotals};

/// A session has one UDP lane at most, and no ordered lane may take its number.
pub(super) const UDP_LANE: LaneId = LaneId::MAX;
/// A client stops pinging a port that has not answered in this time, since a firewall may be counting.
const GIVE_UP_AFTER: Duration = Duration::from_secs(6);
/// How soon a lane that its host has held back asks again.
const RETRY_AFTER: Duration = Duration::from_millis(20);
/// One write holds no more, with room for another packet under UDP's 64 KiB.
const BATCH_BYTES: usize = 62 << 10;
/// A packet under the first size gets up to the second in padding: acknowledgements, and the rest.
const PADDINGS: [(usize, usize); 2] = [(64, 32), (900, 256)];

/// A relay's answer to [`Request::Udp`](tollgate_session::wire::Request::Udp).
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// The key of the mask on its port's headers.
    pub mask: [u8; 32],
    /// Names the lane on that port.
    pub route: u32,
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
    Client { _receiver: AbortOnDropHandle<()>, is_answered: bool },
    Relay { account: Box<dyn UdpAccount>, sampler: Sampler, is_held: bool },
}

/// A lane on UDP.
pub struct UdpLane {
    end: End,
    route: Route,
    seal: Seal,
    /// A relay learns this from the client's first datagram.
    to: Option<Addresses>,
    began: Option<Time>,
}

impl UdpLane {
    /// A relay's end, and what the client needs for its own.
    pub fn offer(route: Route, account: impl UdpAccount) -> (Self, Offer) {
        let offer = Offer { mask: route.port.mask.key(), route: route.number, secret: random() };
        let end =
            End::Relay { account: Box::new(account), sampler: Sampler::default(), is_held: false };
        (
            Self { end, route, seal: Seal::new(&offer.secret, Side::Relay), to: None, began: None },
            offer,
        )
    }

    /// A client's end, on a socket of its own. Unless it has a `source`, it follows the machine's address.
    pub async fn accept(offer: Offer, relay: SocketAddr, source: Option<IpAddr>) -> Option<Self> {
        let any = if relay.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let source = source.filter(|source| source.is_ipv4() == relay.is_ipv4()).unwrap_or(any);
        let port = UdpPort::bind(SocketAddr::new(source, 0), Mask::new(offer.mask)).await.ok()?;
        let route = port.open_route(offer.route)?;
        let receiver = tokio::spawn(async move { port.run(|_, _| None).await });
        Some(Self {
            end: End::Client { _receiver: AbortOnDropHandle::new(receiver), is_answered: false },
            route,
            seal: Seal::new(&offer.secret, Side::Client),
            to: Some(Addresses { peer: relay, local: None }),
            began: None,
        })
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
                    link.handle_heard(size);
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
        let (mut batch, mut stride) = (Vec::new(), 0);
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
        Seal::begin(batch);
        let Some(number) = mux.poll_packet(UDP_LANE, batch, now) else {
            batch.truncate(start);
            return None;
        };
        if let Some((_, most)) = PADDINGS.iter().find(|(under, _)| batch.len() - start < *under) {
            batch.resize(batch.len() + random_range(0..=*most), PADDING);
        }
        self.seal.seal(self.route.number, number, batch, start);
        self.route.port.mask.apply(&mut batch[start..]);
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
            written: (counts.delivered + in_flight).max(sampler.written()),
            delivered: counts.delivered,
            sent: counts.sent as u32,
            lost: counts.lost as u32,
            queueing_delay: queue,
            min_rtt: Duration::ZERO,
            is_backlogged: state.mux.is_backlogged(),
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
            && self.began.is_some_and(|began| now > began + GIVE_UP_AFTER)
    }
}
