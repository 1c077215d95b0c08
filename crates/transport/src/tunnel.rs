//! The client's end: a [`RelayConnection`] that drives a [`ClientSession`].
//!
//! One task reads the control stream and keeps the session's timer. A payment that is due when bytes
//! are counted goes out from the counting task at once.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_protocol::{
    ByteCount, ChannelId, ChannelTerms, Contact, Delivery, Network, PriorityClaim, Proof, Receipt,
    RelayId, SecretKey, Signed, Version,
};
use tollgate_session::wire::{Attach, Deframer};
use tollgate_session::{
    ChannelUse, ClientSession, Jitter, Offer, Output, Rejection, Responsiveness,
};

use crate::connection::{Leg, RelayConnection};
use crate::error::TunnelError;
use crate::io::{MessageSender, Transport};
use crate::lanes::{LaneKeeper, Traffic};
use crate::link::{Link, RawStream};

/// Told of each total just before its receipt leaves. It must be quick, and not use the tunnel.
pub type ReceiptObserver = Arc<dyn Fn(&ChannelTerms, ByteCount) + Send + Sync>;

/// How to connect.
#[derive(Clone, Default)]
pub struct TunnelOptions {
    /// The local address to connect from, if not the system's choice.
    pub source: Option<IpAddr>,
    /// Where a wallet learns what has been signed.
    pub observer: Option<ReceiptObserver>,
    /// Whether it asks for a UDP lane.
    pub uses_udp: bool,
}

/// A channel, as its owner holds it.
#[derive(Clone, Debug)]
pub struct Funding {
    /// The channel's key.
    pub key: SecretKey,
    /// The ledger's word that it is open.
    pub proof: Proof,
    /// The highest total that the owner remembers signing.
    pub signed: ByteCount,
}

/// A tunnel at one moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TunnelStatus {
    /// The channels in use, after the last few that were spent.
    pub channels: Vec<ChannelUse>,
    /// What they can still pay for.
    pub remaining: ByteCount,
    /// The relay has yet to answer for a channel.
    pub attaching: bool,
    /// What has been written to streams, and not yet passed on by the relay.
    pub backlog: ByteCount,
    /// What its lanes have carried since its last handshake, on average, counting both directions.
    pub carried_per_lane: ByteCount,
    /// What has been sent or has arrived since its last handshake.
    pub offered: ByteCount,
    /// The relay has yet to pass on the end of some upload.
    pub unconfirmed_end: bool,
    /// Streams are stuck, or crawl, until another channel is attached or cancelled ones are paid for.
    pub credit_blocked: bool,
    /// The relay is stopping, and new streams should go elsewhere.
    pub draining: bool,
    /// The relay says that its link is overloaded, so everything may be late.
    pub overloaded: bool,
    /// The connection has broken, and the tunnel waits to be [resumed](Tunnel::resume).
    pub broken: bool,
    /// How promptly the relay answers.
    pub responsiveness: Responsiveness,
    /// The newest protocol version that both ends know. It is the first until the relay has answered.
    pub version: Version,
    /// Why it is over, if it is.
    pub ended: Option<TunnelError>,
}

/// A paid connection to one relay. Clones share it. When the last clone and stream are dropped, it
/// closes as [`Tunnel::close`] does.
#[derive(Clone)]
pub struct Tunnel {
    driver: Arc<Driver>,
    _users: Arc<DropGuard>,
}

impl Tunnel {
    /// Connects to a relay.
    pub async fn connect(contact: &Contact, options: &TunnelOptions) -> Result<Self, TunnelError> {
        Self::on(RelayConnection::connect(contact, options.source).await?, contact, options).await
    }

    /// Connects to a relay at the far end of a byte stream, such as another tunnel's.
    pub async fn over(
        transport: impl Transport,
        contact: &Contact,
        options: &TunnelOptions,
    ) -> Result<Self, TunnelError> {
        Self::on(RelayConnection::over(transport, contact).await?, contact, options).await
    }

    /// Starts a session on a connection that has had none.
    pub async fn on(
        connection: RelayConnection,
        contact: &Contact,
        options: &TunnelOptions,
    ) -> Result<Self, TunnelError> {
        let stream = connection.session();
        let control = MessageSender::new(stream.clone());
        let now = Instant::now();
        let jitter = Jitter::new(connection.padding().jitter_percent, tollgate_runtime::random());
        let driver = Arc::new(Driver {
            relay: contact.relay,
            lanes: LaneKeeper::new(contact, options.source, connection.is_forwarded),
            connection,
            observer: options.observer.clone(),
            uses_udp: options.uses_udp,
            state: Mutex::new(State {
                session: ClientSession::new(now).with_jitter(jitter),
                control,
                offers: VecDeque::new(),
                pings: VecDeque::new(),
                timer: now,
                version: Version::OLDEST,
                received_before_resumption: 0,
                ended: None,
            }),
            timer_moved: Notify::new(),
            changes: watch::Sender::new(()),
        });
        // The first ping leaves ahead of any channel, so that it times the network alone.
        driver.handle_timeout()?;
        let unused = CancellationToken::new();
        tokio::spawn(driver.clone().run(stream, unused.clone()));
        Ok(Self { driver, _users: Arc::new(unused.drop_guard()) })
    }

    /// Has the relay put one encoded request to the validators. Nothing vouches for the answer.
    pub async fn rpc(&self, request: Bytes) -> Result<Bytes, TunnelError> {
        self.report(ClientSession::handle_request);
        self.driver.connection.rpc(request).await.map_err(|error| self.explain(error))
    }

    /// Adds a channel, to be used when those before it are spent. It returns the total from which the
    /// channel resumes: the highest that either end, or the ledger, can show.
    ///
    /// Streams may be opened meanwhile. If the future is dropped, the channel is still attached.
    pub async fn attach(
        &self,
        network: &Network,
        funding: Funding,
    ) -> Result<ByteCount, TunnelError> {
        let Funding { key, proof, signed } = funding;
        let channel = key.id();
        // A prober's other machines follow no eras, and take its word for a proof.
        let is_good = proof.era() > network.era() || proof.verify_credential(network).is_ok();
        let open = proof.unverified().result.channel(channel).filter(|_| is_good);
        let open =
            *open.filter(|open| open.terms.relay == self.relay()).ok_or(TunnelError::WrongProof)?;
        // With a lower receipt, the relay answers with the highest that it has.
        let signed = if network.is_proven() { signed.max(open.saved) } else { signed };
        let receipt =
            (signed.max(open.saved).0 > 0).then(|| *Receipt::sign(network.id(), &key, signed));
        let signature = key.sign(network.id(), &self.driver.connection.binding());
        let offer =
            Offer { network: network.clone(), key, terms: open.terms, signed, saved: open.saved };
        let credentials = Attach { channel, proof, signature, receipt };
        self.offer(|session, now| session.offer(offer, credentials, now)).await
    }

    /// What a channel's key must sign for the channel to be attached here.
    pub fn binding(&self) -> crate::wire::Binding {
        self.driver.connection.binding()
    }

    /// Adds a channel whose key somebody else holds, as a prober's partner does. The tunnel then signs nothing:
    /// the holder is told what it has [counted](Self::counted), and [pays](Self::pay_with).
    pub async fn attach_borrowed(&self, credentials: Attach) -> Result<(), TunnelError> {
        self.offer(|session, now| session.offer_borrowed(credentials, now)).await.map(drop)
    }

    /// All the payload that it has carried, in both directions.
    pub fn counted(&self) -> ByteCount {
        self.driver.state.lock().session.payer().counted()
    }

    /// Passes on the receipts of borrowed channels.
    pub fn pay_with(&self, receipts: Vec<Receipt>) -> Result<(), TunnelError> {
        self.driver.drive(|state, _| state.session.pay_with(receipts))
    }

    /// Has the session make an offer, and waits for the relay's answer.
    async fn offer(
        &self,
        make: impl FnOnce(&mut ClientSession, Instant),
    ) -> Result<ByteCount, TunnelError> {
        let (done, answer) = oneshot::channel();
        self.driver.drive(|state, now| {
            state.offers.push_back(done);
            make(&mut state.session, now);
        })?;
        self.driver.changes.send_replace(());
        let total = answer.await.map_err(|_| self.explain(TunnelError::Closed))??;
        if self.driver.uses_udp {
            self.driver.connection.use_udp();
        }
        Ok(total)
    }

    /// Pays what is owed, and has the relay close a channel so that its change is freed.
    pub async fn release(&self, channel: ChannelId) -> Result<(), TunnelError> {
        let _ = timeout(self.driver.close_timeout(), self.driver.pay_up()).await;
        self.driver.drive(|state, _| state.session.release(channel))?;
        self.ping().await.map(drop)
    }

    /// Shows the relay that this tunnel carries a probe, so that no user's burst can displace it.
    pub fn claim_priority(&self, claim: Signed<PriorityClaim>) -> Result<(), TunnelError> {
        self.driver.drive(|state, _| state.session.claim_priority(claim))
    }

    /// Times a round trip. By its end the relay has every receipt that was signed before it.
    pub async fn ping(&self) -> Result<Duration, TunnelError> {
        self.driver.ping().await
    }

    /// Pays for everything, waits a little for the relay to have it, and hangs up.
    pub async fn close(&self) {
        self.driver.close().await;
    }

    /// From now on a broken connection does not end the tunnel, until its idle timeout.
    pub fn await_resumption(&self) {
        self.link().wait_for_lanes();
    }

    /// See [`RelayConnection::new_leg`].
    pub async fn new_leg(
        &self,
        transport: impl Transport,
        contact: &Contact,
    ) -> Result<Leg, TunnelError> {
        self.driver.connection.new_leg(transport, contact).await
    }

    /// See [`RelayConnection::dial_leg`].
    pub async fn dial_leg(
        &self,
        contact: &Contact,
        source: Option<IpAddr>,
    ) -> Result<Leg, TunnelError> {
        self.driver.connection.dial_leg(contact, source).await
    }

    /// Goes on over a new connection alone, with every stream. If the relay cannot, the tunnel ends.
    pub fn resume(&self, leg: Leg) {
        self.driver.lanes.handle_first_lane(leg.is_forwarded);
        self.driver.state.lock().received_before_resumption = self.link().received();
        self.driver.connection.replace_lanes(leg);
        self.report(|session, now| session.handle_leg_change(false, now, self.heard()));
    }

    /// Names the first hop that this tunnel runs through, and then the others that it may use as well.
    pub fn set_first_hops(&self, hops: Vec<Self>) {
        if self.driver.state.lock().ended.is_none() {
            self.driver.lanes.set_first_hops(hops);
        }
    }

    /// The streams whose uploads have all been passed on and whose readers are waiting, and since when.
    pub fn half_closed(&self) -> Vec<(Instant, u32)> {
        self.link().half_closed()
    }

    /// The streams that only wait for the upload of an application that has gone, and since when they have not moved.
    pub fn deserted(&self) -> Vec<(Instant, u32)> {
        self.link().deserted()
    }

    /// Has a stream's reader fail, so that its owner gives it up.
    pub fn evict(&self, stream: u32) {
        self.link().evict(stream);
    }

    /// Hangs up at once, and signs nothing more.
    pub fn abort(&self) {
        self.driver.end(TunnelError::Closed);
    }

    /// The relay at the other end.
    pub fn relay(&self) -> RelayId {
        self.driver.relay
    }

    /// See [`Link::heard`].
    pub fn heard(&self) -> u64 {
        self.link().heard()
    }

    /// See [`ClientSession::is_quiet`].
    pub fn is_quiet(&self) -> bool {
        self.driver.state.lock().session.is_quiet(Instant::now())
    }

    /// How things stand.
    pub fn status(&self) -> TunnelStatus {
        let State { session, version, ended, received_before_resumption, .. } =
            &*self.driver.state.lock();
        // The relay's total is prompt, but for ever lacks what reset streams have left.
        let backlog = session.payer().backlog();
        let lanes = self.link().all_lanes();
        let delivered: u64 = lanes.iter().map(|lane| lane.counts.delivered).sum();
        let carried = delivered + self.link().received() - received_before_resumption;
        TunnelStatus {
            channels: session.payer().channels().collect(),
            remaining: session.payer().remaining(),
            attaching: session.is_attaching(),
            backlog: if backlog.0 > 0 { backlog.min(self.link().backlog()) } else { backlog },
            carried_per_lane: ByteCount(carried / lanes.len().max(1) as u64),
            offered: ByteCount(carried + lanes.iter().map(|lane| lane.in_flight).sum::<u64>()),
            unconfirmed_end: self.link().has_unconfirmed_end(),
            credit_blocked: session.is_credit_blocked(),
            draining: session.is_draining(),
            overloaded: session.is_overloaded(),
            broken: self.link().is_broken(),
            responsiveness: session.responsiveness(),
            version: *version,
            ended: ended.clone(),
        }
    }

    /// Fails unless the relay can shake hands with another.
    pub async fn check_relay(&self, other: &Contact) -> Result<(), TunnelError> {
        let request = crate::wire::Request::CheckRelay(other.clone());
        self.connection().exchange(request, Bytes::new()).await.map(drop)
    }

    /// Has the relay tell another that this client cannot reach it.
    pub async fn pass_complaint(&self, blocked: &Contact) -> Result<(), TunnelError> {
        let request = crate::wire::Request::PassComplaint(blocked.clone());
        self.connection().exchange(request, Bytes::new()).await.map(drop)
    }

    /// The newest receipt of a channel.
    pub fn receipt(&self, channel: ChannelId) -> Option<Receipt> {
        self.driver.state.lock().session.payer().receipt(channel)
    }

    /// The relay's newest statement of what it has sent. Its signature has not been checked.
    pub fn delivery(&self, channel: ChannelId) -> Option<Signed<Delivery>> {
        self.driver.state.lock().session.delivery(channel).cloned()
    }

    /// Waits for the next change of [`Self::status`]. It returns at once if the tunnel is over.
    pub async fn changed(&self) {
        let mut changes = self.driver.changes.subscribe();
        if self.driver.state.lock().ended.is_none() {
            let _ = changes.changed().await;
        }
    }

    /// Waits until the status meets a condition or the tunnel is over, missing no change between.
    pub async fn wait_for(&self, mut condition: impl FnMut(&TunnelStatus) -> bool) -> TunnelStatus {
        let mut changes = self.driver.changes.subscribe();
        loop {
            let status = self.status();
            if status.ended.is_some() || condition(&status) {
                return status;
            }
            let _ = changes.changed().await;
        }
    }

    /// Tells the session of something that a stream did, unless the tunnel is over.
    pub(crate) fn report(&self, event: impl FnOnce(&mut ClientSession, Instant)) {
        let _ = self.driver.drive(|state, now| event(&mut state.session, now));
    }

    /// The session beneath.
    pub fn link(&self) -> &Link {
        self.driver.connection.link()
    }

    pub(crate) fn is_overloaded(&self) -> bool {
        self.driver.state.lock().session.is_overloaded()
    }

    pub(crate) fn connection(&self) -> &RelayConnection {
        &self.driver.connection
    }

    /// Prefers the reason for the tunnel's end to the way in which one stream noticed it.
    pub(crate) fn explain(&self, error: impl Into<TunnelError>) -> TunnelError {
        self.driver.state.lock().ended.clone().unwrap_or_else(|| error.into())
    }
}

impl std::fmt::Debug for Tunnel {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Tunnel(to {:.12})", self.relay())
    }
}

struct Driver {
    relay: RelayId,
    connection: RelayConnection,
    lanes: LaneKeeper,
    observer: Option<ReceiptObserver>,
    uses_udp: bool,
    state: Mutex<State>,
    timer_moved: Notify,
    changes: watch::Sender<()>,
}

struct State {
    session: ClientSession,
    control: MessageSender,
    offers: VecDeque<oneshot::Sender<Result<ByteCount, Rejection>>>,
    pings: VecDeque<oneshot::Sender<Duration>>,
    /// When the timer will next fire.
    timer: Instant,
    /// No message of a later version may be sent.
    version: Version,
    received_before_resumption: u64,
    ended: Option<TunnelError>,
}

impl Driver {
    async fn run(self: Arc<Self>, control: RawStream, unused: CancellationToken) {
        let reason = tokio::select! {
            biased;
            Err(error) = self.listen(control) => error,
            Err(error) = self.run_timer() => error,
            Err(error) = self.watch_link() => error,
            () = self.keep_lanes() => TunnelError::Closed,
            () = async { unused.cancelled().await; self.close().await } => TunnelError::Closed,
        };
        self.end(reason);
        self.lanes.set_first_hops(Vec::new());
    }

    async fn keep_lanes(&self) {
        let traffic = || {
            let session = &self.state.lock().session;
            let is_silent = session.responsiveness().missed > 0;
            Traffic {
                total: session.payer().counted(),
                is_silent,
                is_overloaded: session.is_overloaded(),
            }
        };
        let changed = || {
            let mut changes = self.changes.subscribe();
            async move { changes.changed().await }
        };
        self.lanes.run(&self.connection, traffic, changed).await;
    }

    async fn listen(&self, control: RawStream) -> Result<(), TunnelError> {
        let version = control.granted().await?;
        self.connection.link().allow_paid_streams();
        self.state.lock().version = version.clamp(Version::OLDEST, Version::NEWEST);
        let mut messages = Deframer::default();
        while let Some(chunk) = control.data().await? {
            messages.push(&chunk);
            while let Some(message) = messages.pop()? {
                self.drive(|state, now| state.session.handle_message(message, now))??;
            }
        }
        Err(TunnelError::Broken("the relay hung up".into()))
    }

    async fn run_timer(&self) -> Result<(), TunnelError> {
        loop {
            let timer = self.handle_timeout()?;
            let _ = timeout_at(timer, self.timer_moved.notified()).await;
        }
    }

    async fn watch_link(&self) -> Result<(), TunnelError> {
        let link = self.connection.link();
        let mut was_broken = false;
        loop {
            let changed = link.changed();
            if !std::mem::replace(&mut was_broken, link.is_broken()) && was_broken {
                self.drive(|state, now| state.session.handle_leg_change(true, now, link.heard()))?;
            }
            self.changes.send_replace(());
            changed.await;
        }
    }

    /// Returns when to call it again.
    fn handle_timeout(&self) -> Result<Instant, TunnelError> {
        self.drive(|state, now| {
            state.session.handle_timeout(now, self.connection.link().heard())?;
            state.timer = state.session.poll_timeout();
            Ok(state.timer)
        })?
    }

    /// Hands the session an event, and does what it asks. Once the tunnel is over nothing more is
    /// signed, since the channel may already be in use on another.
    fn drive<T>(&self, event: impl FnOnce(&mut State, Instant) -> T) -> Result<T, TunnelError> {
        let state = &mut *self.state.lock();
        if let Some(error) = &state.ended {
            return Err(error.clone());
        }
        state.session.handle_discarded(self.connection.link().take_discarded());
        state.session.set_frugal(self.connection.link().is_frugal());
        let outcome = event(state, Instant::now());
        while let Some(output) = state.session.poll_output() {
            if let Err(error) = self.perform(state, output) {
                self.end_with(state, error.clone());
                return Err(error);
            }
        }
        let due = state.session.poll_timeout();
        if due < state.timer {
            state.timer = due;
            self.timer_moved.notify_one();
        }
        Ok(outcome)
    }

    fn perform(&self, state: &mut State, output: Output) -> Result<(), TunnelError> {
        match output {
            Output::Send(message) => state.control.send(&message)?,
            Output::Signed(terms, total) => {
                if let Some(observer) = &self.observer {
                    observer(&terms, total);
                }
            }
            Output::Attached(verdict) => {
                if let Some(waiter) = state.offers.pop_front() {
                    let _ = waiter.send(verdict);
                }
            }
            Output::Pong(round_trip) => {
                if let Some(waiter) = state.pings.pop_front() {
                    let _ = waiter.send(round_trip);
                }
            }
            Output::Changed => self.changes.send_replace(()),
        }
        Ok(())
    }

    async fn ping(&self) -> Result<Duration, TunnelError> {
        let (done, answer) = oneshot::channel();
        self.drive(|state, now| {
            state.pings.push_back(done);
            state.session.ping(now, self.connection.link().heard());
        })?;
        answer.await.map_err(|_| self.state.lock().ended.clone().unwrap_or(TunnelError::Closed))
    }

    /// Signs for all that is owed, which on a shared channel has to wait for a turn.
    async fn pay_up(&self) {
        let mut changes = self.changes.subscribe();
        let pay = |state: &mut State, now| {
            state.session.pay_up(now);
            state.session.payer().awaits_turn()
        };
        while self.drive(pay) == Ok(true) {
            let _ = changes.changed().await;
        }
    }

    /// Two round trips, and a turn with a shared channel.
    fn close_timeout(&self) -> Duration {
        3 * self.state.lock().session.responsiveness().timeout
    }

    async fn close(&self) {
        if self.connection.link().is_broken() {
            return self.end(TunnelError::Closed);
        }
        self.connection.link().say_last();
        // The first round trip brings the last acknowledgement of uploads, and the second
        // delivers the receipt for them.
        let goodbye = async {
            for _ in 0..2 {
                self.pay_up().await;
                self.ping().await?;
            }
            Ok::<_, TunnelError>(())
        };
        let _ = timeout(self.close_timeout(), goodbye).await;
        self.end(TunnelError::Closed);
    }

    fn end(&self, reason: TunnelError) {
        self.end_with(&mut self.state.lock(), reason);
    }

    fn end_with(&self, state: &mut State, reason: TunnelError) {
        state.ended.get_or_insert(reason);
        state.offers.clear();
        state.pings.clear();
        self.connection.abort();
        self.changes.send_replace(());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tls::TlsIdentity;

    async fn to_a_relay_that_only_grants(relays: Version) -> Tunnel {
        let key = SecretKey::generate();
        let identity = TlsIdentity::of(&key);
        let contact = identity.info.contact(key.id(), ([192, 0, 2, 1], 443).into());
        let (near, far) = tokio::io::duplex(1 << 16);
        tokio::spawn(async move {
            let connection = identity.accept_uncovered(far).await.unwrap();
            let mut held = Vec::new();
            Link::serve(connection, |stream, _| held.push_mut(stream).answer(Ok(relays))).await;
        });
        Tunnel::over(near, &contact, &TunnelOptions::default()).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_session_whose_pong_is_late_lasts_while_its_streams_are_granted() {
        let tunnel = to_a_relay_that_only_grants(Version::NEWEST).await;
        let site = crate::Target::Host { host: "site.example".into(), port: 443 };
        for _ in 0..3 {
            tokio::time::sleep(Duration::from_secs(30)).await;
            tunnel.open(&site).await.unwrap();
        }
        tokio::time::sleep(Duration::from_secs(50)).await;
        assert_eq!(tunnel.status().ended, Some(TunnelError::Silent));
    }

    #[tokio::test(start_paused = true)]
    async fn a_session_speaks_the_older_ends_version() {
        let (first, newest) = (Version::OLDEST, Version::NEWEST);
        for (relays, common) in
            [(Version(0), first), (first, first), (newest, newest), (Version(255), newest)]
        {
            let tunnel = to_a_relay_that_only_grants(relays).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert_eq!((tunnel.status().version, tunnel.status().ended), (common, None));
        }
    }
}
