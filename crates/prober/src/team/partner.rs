//! A prober's part in others' teams. It lends what its own plan leaves of this machine's link, to leads that the draw
//! has given it, and only for fetching from the prefix that they are drawn for.
//!
//! A lead may lie, so it gets no more than its [quota](Quotas), and never keeps this prober's own probes waiting.

use std::collections::BTreeMap;
use std::io;
use std::mem::replace;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
use tollgate_protocol::rpc::Request;
use tollgate_protocol::{
    AddressTag, ByteCount, ChannelId, Contact, Descriptor, Draw, Epoch, PriorityClaim,
    ProberContact, ProberId, Rate, RelayId, Signed, TeamInvite, Version,
};
use tollgate_transport::wire::{Attach, Rejection};
use tollgate_transport::{Transport, Tunnel, TunnelError};

use super::quota::Quotas;
use super::wire::{self, Answer, Order};
use crate::channels::MAX_CHANNELS;
use crate::fault::Fault;
use crate::measurer::{Fetched, Flow, Limits, Local};
use crate::plan::SpareRoom;
use crate::state::ProberState;
use crate::wire::{receive, send};
use crate::{ProbeNotice, TeamNotice, probe, timers};

/// What a prober has promised to others' teams.
#[derive(Default)]
pub struct Partnering {
    epoch: watch::Sender<Option<EpochBookings>>,
    quotas: Mutex<Quotas>,
}

struct EpochBookings {
    draw: Arc<Draw>,
    /// Where the plan's times count from.
    start: Instant,
    spare: SpareRoom,
    /// Each seat is answered once, so a lead learns little of this prober's own moments.
    seats: BTreeMap<(ProberId, AddressTag), Option<Booking>>,
}

#[derive(Clone)]
struct Booking {
    lead: ProberId,
    room: Rate,
    starts: Instant,
    ends: Instant,
    /// How many more relays it may be given.
    flows: usize,
    /// What still fits in it, for all its relays together.
    bytes_left: Arc<Mutex<ByteCount>>,
    /// Whether it keeps other loans out. Then the lead's quota has paid for all of it, used or not.
    is_reserved: bool,
}

impl Partnering {
    /// Takes invitations for the room that a new plan leaves.
    pub fn open(&self, prober: &ProberState, draw: Arc<Draw>, start: Instant, spare: SpareRoom) {
        let link = prober.pool.own().map(|machine| machine.link).unwrap_or_default();
        self.quotas.lock().renew(prober.uplink.network().params(), draw.roster(), prober.id, link);
        self.epoch.send_replace(Some(EpochBookings { draw, start, spare, seats: BTreeMap::new() }));
    }

    /// Books room for a genuine invitation, or finds the booking that it already has.
    async fn book(
        &self,
        prober: &ProberState,
        lead: ProberId,
        invite: TeamInvite,
    ) -> Option<(Booking, Arc<Draw>)> {
        let is_current = |bookings: &EpochBookings| bookings.draw.roster().epoch == invite.epoch;
        let starts_in_ms = invite.starts_in_ms.min(prober.uplink.network().params().epoch_ms);
        let starts = Instant::now() + Duration::from_millis(starts_in_ms);
        // The lead may have had the draw first.
        let mut planned = self.epoch.subscribe();
        planned.wait_for(|bookings| bookings.as_ref().is_some_and(is_current)).await.ok()?;
        let mut booked = None;
        self.epoch.send_if_modified(|bookings| {
            booked = bookings.as_mut().filter(|it| is_current(it)).and_then(|bookings| {
                let booking = self.seat(prober, bookings, lead, invite, starts)?;
                Some((booking, bookings.draw.clone()))
            });
            false
        });
        booked
    }

    fn seat(
        &self,
        prober: &ProberState,
        EpochBookings { draw, start, spare, seats }: &mut EpochBookings,
        lead: ProberId,
        invite: TeamInvite,
        starts: Instant,
    ) -> Option<Booking> {
        if let Some(answered) = seats.get_mut(&(lead, invite.tag)) {
            let booking = answered.as_mut()?;
            booking.flows = booking.flows.checked_sub(1)?;
            return Some(booking.clone());
        }
        let group = draw.group(invite.tag)?;
        let place = draw.committee(group).position(|drawn| drawn == lead)?;
        draw.partners(lead, invite.tag).iter().find(|partner| partner.id == prober.id)?;
        let lead_link = draw.roster().probers[group.committee[place] as usize].link;
        let wanted = invite.room.min(lead_link).min(prober.pool.own()?.link);
        let start_ms = starts.saturating_duration_since(*start).as_millis() as u64;
        let bytes = |room: Rate, length: Duration| {
            room.over_ms((length + timers::PARTNER_LATE).as_millis() as u64)
        };
        let lent = spare.offer(start_ms, invite.has_pull, wanted);
        let lent =
            lent.filter(|&(room, length)| bytes(room, length) <= self.quotas.lock().left(lead));
        let booking = lent.map(|(room, length)| {
            prober.conduct.before_partnering(&TeamNotice {
                epoch: invite.epoch,
                relays: draw.members(group).map(|relay| relay.id).collect(),
                starts_in: starts.saturating_duration_since(Instant::now()),
                length,
            });
            // Ordered pulls come in crowds, at the same few moments. Other invitations cannot be checked, so if they
            // kept anyone out, a liar could book every partner.
            let is_reserved = invite.has_pull && group.orders_pull(place);
            if is_reserved {
                spare.book_pull(start_ms, room);
                self.quotas.lock().take(lead, bytes(room, length));
            }
            let bytes_left = Arc::new(Mutex::new(bytes(room, length)));
            let flows = group.members.len();
            Booking { lead, room, starts, ends: starts + length, flows, bytes_left, is_reserved }
        });
        seats.insert((lead, invite.tag), booking.clone());
        booking
    }

    /// What both the booking and its lead's quota have left.
    fn left(&self, booking: &Booking) -> ByteCount {
        let left = *booking.bytes_left.lock();
        if booking.is_reserved { left } else { left.min(self.quotas.lock().left(booking.lead)) }
    }

    /// Charges both for bytes that have come, and says whether they had that many left.
    ///
    /// Nothing is set aside beforehand, since a relay that claims too much would leave its neighbours none.
    fn charge(&self, booking: &Booking, bytes: ByteCount) -> bool {
        let fits = bytes <= self.left(booking);
        let mut left = booking.bytes_left.lock();
        *left = left.saturating_sub(bytes);
        if !booking.is_reserved {
            self.quotas.lock().take(booking.lead, bytes);
        }
        fits
    }
}

/// Keeps telling every validator where this prober takes invitations, since one that restarts forgets. It does so
/// at once when an epoch begins, or an outage has extended one.
pub async fn announce(prober: Arc<ProberState>, contact: Contact) {
    let uplink = &prober.uplink;
    let params = uplink.network().params();
    let mut announced = None;
    let mut due = Instant::now();
    loop {
        let tip = uplink.latest().filter(|tip| tip.version >= Version::FOURTH);
        if let Some(tip) = tip
            && (Instant::now() >= due || announced != Some(tip.epoch_ends))
        {
            let contact = ProberContact { epoch: tip.epoch, contact: contact.clone() };
            let signed = Signed::new(uplink.network().id(), &prober.key, contact);
            let is_heard = uplink.ask_all(&Request::AnnounceProber(signed.into())).await.is_ok();
            announced = Some(tip.epoch_ends);
            let pause = if is_heard { timers::contacts_refresh } else { timers::contacts_retry };
            due = Instant::now() + pause(params);
        }
        sleep(timers::contacts_retry(params).mul_f32(tollgate_runtime::random_range(0.5..1.0)))
            .await;
    }
}

/// A drawn lead's invitation, for which room has been booked.
pub struct Accepted {
    invite: TeamInvite,
    booking: Booking,
    draw: Arc<Draw>,
}

impl ProberState {
    /// Reads an invitation and answers it. It fails unless room is booked, so a stranger holds nothing.
    pub async fn receive_invitation(&self, from: &mut impl Transport) -> io::Result<Accepted> {
        const MAX_BYTES: usize = 256;
        let signed: Signed<TeamInvite> = receive(from, MAX_BYTES).await?;
        let invite = signed.verify(self.uplink.network().id()).ok().copied();
        let invite = invite.filter(|invite| invite.partner == self.id);
        let invite = invite.ok_or(io::ErrorKind::PermissionDenied)?;
        let booking = self.partnering.book(self, signed.signer(), invite);
        let booked = timeout(timers::MEASURER_ANSWER, booking).await?;
        send(from, &booked.as_ref().map(|(booking, _)| booking.room)).await?;
        let (booking, draw) = booked.ok_or(io::ErrorKind::ConnectionRefused)?;
        Ok(Accepted { invite, booking, draw })
    }
}

/// Fetches from the relay that the lead names, if it names one.
pub async fn serve(
    mut connection: impl Transport,
    prober: &ProberState,
    local: &Local,
    Accepted { invite, booking, draw }: Accepted,
) -> io::Result<()> {
    let descriptor: Descriptor =
        timeout(timers::GREETING, receive(&mut connection, wire::MAX_DESCRIPTOR_BYTES)).await??;
    let listed = draw.relay_place(descriptor.contact.relay).map(|at| &draw.roster().relays[at]);
    let listed = listed.filter(|relay| relay.tag == invite.tag);
    let network = prober.uplink.network();
    let checked = listed.and_then(|relay| probe::check(network, relay, Some(descriptor)).ok());
    let descriptor = checked.ok_or(io::ErrorKind::PermissionDenied)?;
    let members = draw.group(invite.tag).map_or(1, |group| group.members.len()) as u64;

    let (answers, outgoing) = mpsc::channel(8);
    let (incoming, orders) = mpsc::channel(1);
    let mut job = Job {
        prober,
        local,
        epoch: invite.epoch,
        booking: Booking { room: Rate(booking.room.0 / members), ..booking.clone() },
        descriptor,
        answers,
        tunnel: None,
        channels: Vec::new(),
        claim: None,
        flow: None,
        has_fetched: false,
    };
    let lingers_until = booking.ends + Duration::from_millis(network.params().epoch_ms / 2);
    tokio::select! {
        biased;
        _ = timeout_at(lingers_until, job.run(orders)) => {}
        () = wire::carry(connection, outgoing, incoming) => {}
    }
    job.leave().await;
    Ok(())
}

/// A partner's dealings with one relay.
struct Job<'a> {
    prober: &'a ProberState,
    local: &'a Local,
    epoch: Epoch,
    booking: Booking,
    descriptor: Descriptor,
    answers: mpsc::Sender<Answer>,
    tunnel: Option<Tunnel>,
    channels: Vec<ChannelId>,
    claim: Option<Signed<PriorityClaim>>,
    /// From the first fetch on.
    flow: Option<Box<dyn Flow>>,
    /// Until then its channels stay open, for the lead to use again.
    has_fetched: bool,
}

impl Job<'_> {
    async fn run(&mut self, mut orders: mpsc::Receiver<Order>) -> Option<()> {
        loop {
            let answer = match orders.recv().await? {
                Order::Connect => Answer::Connected(self.connect().await),
                Order::Attach(channels, claim) => {
                    self.claim = claim;
                    let attached = timeout(timers::CONNECT, self.attach(channels)).await;
                    Answer::Attached(attached.ok().flatten().map(|time| time.as_micros() as u64))
                }
                Order::Fetch(limits) => Answer::Fetched(self.fetch(limits, &mut orders).await?),
                Order::Pay(receipts) => {
                    self.tunnel.as_ref()?.pay_with(receipts).ok();
                    continue;
                }
                Order::Finish => self.finish().await?,
            };
            self.answers.send(answer).await.ok()?;
        }
    }

    fn relay(&self) -> RelayId {
        self.descriptor.contact.relay
    }

    async fn connect(&mut self) -> Option<([u8; 32], bool)> {
        self.tunnel.take_if(|tunnel| tunnel.status().ended.is_some());
        let is_new = self.tunnel.is_none();
        if is_new {
            let connecting = timeout(timers::CONNECT, self.local.dial(&self.descriptor.contact));
            self.tunnel = connecting.await.ok()?.ok();
            self.channels.clear();
            self.flow = None;
        }
        Some((self.tunnel.as_ref()?.binding().0, is_new))
    }

    async fn attach(&mut self, channels: Vec<Attach>) -> Option<Duration> {
        let tunnel = self.tunnel.clone()?;
        for credentials in
            channels.into_iter().take(MAX_CHANNELS.saturating_sub(self.channels.len()))
        {
            let channel = credentials.channel;
            let notice = ProbeNotice { epoch: self.epoch, relay: self.relay(), channel };
            self.prober.conduct.before_probe(&notice);
            let mut outcome = tunnel.attach_borrowed(credentials.clone()).await;
            // A full relay makes room only for one who shows that it stands for the committee.
            if matches!(outcome, Err(TunnelError::Rejected(Rejection::Full)))
                && let Some(claim) = self.claim.clone()
            {
                tunnel.claim_priority(claim).ok()?;
                outcome = tunnel.attach_borrowed(credentials).await;
            }
            if outcome.is_err() {
                // The lead offers every channel again on the next connection.
                self.tunnel = None;
                return None;
            }
            self.channels.push(channel);
        }
        tunnel.ping().await.ok()
    }

    /// Fetches, while it tells the lead what is owed and passes its receipts on. It gives `None` if the job is over.
    async fn fetch(
        &mut self,
        mut limits: Limits,
        orders: &mut mpsc::Receiver<Order>,
    ) -> Option<Fetched> {
        let Some(tunnel) = self.tunnel.clone().filter(|_| !self.channels.is_empty()) else {
            return Some(Fetched::nothing(Fault::Partner));
        };
        let asked = limits.size;
        if asked > ByteCount::ZERO {
            sleep_until(self.booking.starts - timers::PARTNER_LATE).await;
            self.has_fetched = true;
        }
        // Its lead may have had to wait for room.
        let left = (self.booking.ends + timers::PROBE).checked_duration_since(Instant::now())?;
        limits.timeout_ms = limits.timeout_ms.min(left.as_millis() as u64);
        let relay = self.relay();
        let conduct = &self.prober.conduct;
        let machine = self.prober.pool.own()?;
        let wanted = conduct.partner_fetch(self.epoch, relay, asked);
        let partnering = &self.prober.partnering;
        let ByteCount(left) = partnering.left(&self.booking);
        // The origin's TLS record headers are charged too.
        limits.size = wanted.min(ByteCount(left - left / 64));
        let mut charged = tunnel.counted();
        let mut charge =
            |total| partnering.charge(&self.booking, total - replace(&mut charged, total));
        let flow = self.flow.get_or_insert_with(|| {
            self.local.flow_on(tunnel.clone(), &self.descriptor, self.claim.take())
        });
        let pay = async {
            while let Some(Order::Pay(receipts)) = orders.recv().await {
                tunnel.pay_with(receipts).ok();
            }
        };
        let mut fetched = tokio::select! {
            biased;
            fetched = flow.fetch(limits) => fetched,
            () = pay => return None,
            () = count(&tunnel, &self.answers, &mut charge).map(drop) => Fetched::nothing(Fault::Partner),
            () = machine.lend(self.booking.room, || tunnel.counted()) => Fetched::nothing(Fault::Partner),
        };
        charge(tunnel.counted());
        self.answers.send(Answer::Owes(tunnel.counted())).await.ok()?;
        self.prober.status.fetched(self.epoch, fetched.trace.bytes());
        fetched.trace = conduct.partner_count(self.epoch, relay, asked, fetched.trace);
        Some(fetched)
    }

    async fn finish(&mut self) -> Option<Answer> {
        self.flow = None;
        let tunnel = self.tunnel.as_ref()?;
        self.answers.send(Answer::Owes(tunnel.counted())).await.ok()?;
        Some(Answer::Finished(self.channels.iter().filter_map(|&id| tunnel.delivery(id)).collect()))
    }

    async fn leave(self) {
        let Some(tunnel) = self.tunnel else { return };
        for channel in self.channels.into_iter().filter(|_| self.has_fetched) {
            // A relay that does not hear this keeps the lead's change locked up until its row lists it.
            let _ = timeout(timers::CONNECT, tunnel.release(channel)).await;
        }
        tunnel.close().await;
    }
}

/// Tells the lead what a tunnel owes, about as often as any client would sign for it, until `charge` refuses.
async fn count(
    tunnel: &Tunnel,
    answers: &mpsc::Sender<Answer>,
    mut charge: impl FnMut(ByteCount) -> bool,
) -> Option<()> {
    const TICK: Duration = Duration::from_millis(20);
    const LEAST_STEP: u64 = 64 << 10;
    const LONGEST_WAIT: Duration = Duration::from_millis(250);
    let mut told = tunnel.counted();
    let mut told_at = Instant::now();
    loop {
        sleep(TICK).await;
        let total = tunnel.counted();
        charge(total).then_some(())?;
        let owed = (total - told).0;
        let is_due = owed >= LEAST_STEP || owed > 0 && told_at.elapsed() >= LONGEST_WAIT;
        // A lead that does not read must not stop the charging.
        if is_due && answers.try_send(Answer::Owes(total)).is_ok() {
            told = total;
            told_at = Instant::now();
        }
    }
}
