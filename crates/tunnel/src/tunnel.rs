//! The client's end: a [`Link`] that pays its way.
//!
//! One task reads the control stream and keeps the payer's timer. A payment that is due when bytes
//! are counted goes out from the counting task at once.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use h2::SendStream;
use h2::client::ResponseFuture;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_protocol::{
    ByteCount, ChannelId, Contact, Network, Proof, Receipt, RelayId, SecretKey, Terms,
};

use crate::patience::stalling_timeout;
use crate::wire::{self, Attach, Deframer, FromClient, FromRelay, Highest};
use crate::{ChannelUse, Link, Payer, Stream, Target, Transport, TunnelError};

/// Told of each total just before its receipt leaves. It must be quick, and not use the tunnel.
pub type Observer = Arc<dyn Fn(&Terms, ByteCount) + Send + Sync>;

/// How to connect.
#[derive(Clone, Default)]
pub struct Options {
    /// The local address to connect from, if not the system's choice.
    pub source: Option<IpAddr>,
    /// Where a wallet learns what has been signed.
    pub observer: Option<Observer>,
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
pub struct Status {
    /// The channels in use, after the last few that were spent.
    pub channels: Vec<ChannelUse>,
    /// What they can still pay for.
    pub remaining: ByteCount,
    /// What has been written to streams, and not yet passed on by the relay.
    pub backlog: ByteCount,
    /// Streams are stuck, or crawl, until another channel is attached.
    pub starved: bool,
    /// The relay is stopping or crowded, and new streams should go elsewhere.
    pub draining: bool,
    /// The relay says that its link is overloaded, so everything may be late.
    pub strained: bool,
    /// Why it is over, if it is.
    pub ended: Option<TunnelError>,
}

/// A paid connection to one relay. Clones share it. When the last clone and stream are dropped, it
/// closes as [`Tunnel::close`] does.
#[derive(Clone)]
pub struct Tunnel {
    shared: Arc<Shared>,
    _users: Arc<DropGuard>,
}

impl Tunnel {
    /// How long a relay may take to answer on the control stream.
    const PATIENCE: Duration = Duration::from_secs(10);
    /// Hanging up ends every stream, and on an overloaded link a pong can be this far behind.
    const LONG_PATIENCE: Duration = Duration::from_secs(40);
    /// Under the half minute after which the meanest NATs forget a mapping.
    const KEEPALIVE: Duration = Duration::from_secs(25);
    /// Connection window that uploads can never take, so that receipts always get through.
    const CONTROL_RESERVE: usize = 16 << 10;

    /// Connects to a relay.
    pub async fn connect(contact: &Contact, options: &Options) -> Result<Self, TunnelError> {
        Self::on(Link::connect(contact, options.source).await?, contact, options).await
    }

    /// Connects to a relay at the far end of a byte stream, such as another tunnel's.
    pub async fn over(
        transport: impl Transport,
        contact: &Contact,
        options: &Options,
    ) -> Result<Self, TunnelError> {
        Self::on(Link::over(transport, contact).await?, contact, options).await
    }

    /// Starts a session on a connection that has had none.
    pub async fn on(link: Link, contact: &Contact, options: &Options) -> Result<Self, TunnelError> {
        let (answer, mut control) = link.session().await?;
        control.reserve_capacity(Self::CONTROL_RESERVE);
        let shared = Arc::new(Shared {
            relay: contact.relay,
            link,
            observer: options.observer.clone(),
            inner: Mutex::new(Inner {
                payer: Payer::default(),
                network: None,
                control,
                offers: VecDeque::new(),
                pings: VecDeque::new(),
                timer_set: false,
                starved: false,
                draining: false,
                strained: false,
                ended: None,
            }),
            owing: Notify::new(),
            changes: watch::Sender::new(()),
        });
        let unused = CancellationToken::new();
        tokio::spawn(shared.clone().run(answer, unused.clone()));
        Ok(Self { shared, _users: Arc::new(unused.drop_guard()) })
    }

    /// Has the relay put one encoded request to the validators. Nothing vouches for the answer.
    pub async fn rpc(&self, request: Bytes) -> Result<Bytes, TunnelError> {
        self.shared.link.rpc(request).await.map_err(|error| self.explain(error))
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
        self.offer(network, funding, Self::PATIENCE).await
    }

    /// The same, for a user, who would rather wait on an overloaded relay than lose it.
    pub async fn attach_patiently(
        &self,
        network: &Network,
        funding: Funding,
    ) -> Result<ByteCount, TunnelError> {
        self.offer(network, funding, Self::LONG_PATIENCE).await
    }

    /// Opens a stream, and waits until the relay has reached the destination.
    pub async fn open(&self, target: &Target) -> Result<Stream, TunnelError> {
        let mut stream = self.open_early(target).await?;
        stream.connected().await?;
        Ok(stream)
    }

    /// Opens a stream a round trip sooner. If the relay says no, the first read fails.
    pub async fn open_early(&self, target: &Target) -> Result<Stream, TunnelError> {
        let (answer, send) =
            self.shared.link.stream(target).await.map_err(|it| self.explain(it))?;
        Ok(Stream::new(self.clone(), answer, send))
    }

    /// Pays what is owed, and has the relay close a channel so that its change is freed.
    pub async fn release(&self, channel: ChannelId) -> Result<(), TunnelError> {
        let _ = timeout(Self::PATIENCE, self.shared.pay_up()).await;
        self.shared.ask(|inner| {
            inner.payer.detach(channel);
            FromClient::Release(channel)
        })?;
        self.ping().await.map(drop)
    }

    /// Times a round trip. By its end the relay has every receipt that was signed before it.
    pub async fn ping(&self) -> Result<Duration, TunnelError> {
        self.shared.ping(Self::PATIENCE).await
    }

    /// The same, for a caller that decides for itself when to give up.
    pub async fn ping_patiently(&self) -> Result<Duration, TunnelError> {
        self.shared.ping(Self::LONG_PATIENCE).await
    }

    /// Pays for everything, waits a little for the relay to have it, and hangs up.
    pub async fn close(&self) {
        self.shared.close().await;
    }

    /// Hangs up at once, and signs nothing more.
    pub fn abort(&self) {
        self.shared.end(TunnelError::Closed);
    }

    /// The relay at the other end.
    pub fn relay(&self) -> RelayId {
        self.shared.relay
    }

    /// See [`Link::heard`].
    pub fn heard(&self) -> u64 {
        self.shared.link.heard()
    }

    /// How things stand.
    pub fn status(&self) -> Status {
        let inner = self.shared.inner.lock();
        Status {
            channels: inner.payer.channels().collect(),
            remaining: inner.payer.remaining(),
            backlog: inner.payer.backlog(),
            starved: inner.starved,
            draining: inner.draining,
            strained: inner.strained,
            ended: inner.ended.clone(),
        }
    }

    /// The newest receipt of a channel.
    pub fn receipt(&self, channel: ChannelId) -> Option<Receipt> {
        self.shared.inner.lock().payer.receipt(channel)
    }

    /// Waits for the next change of [`Self::status`]. It returns at once if the tunnel is over.
    pub async fn changed(&self) {
        let mut changes = self.shared.changes.subscribe();
        if self.shared.inner.lock().ended.is_none() {
            let _ = changes.changed().await;
        }
    }

    /// Waits until the status meets a condition or the tunnel is over, missing no change between.
    pub async fn wait_for(&self, mut condition: impl FnMut(&Status) -> bool) -> Status {
        let mut changes = self.shared.changes.subscribe();
        loop {
            let status = self.status();
            if status.ended.is_some() || condition(&status) {
                return status;
            }
            let _ = changes.changed().await;
        }
    }

    /// Tells the payer something, and pays if that makes a payment due.
    pub(crate) fn meter(&self, event: impl FnOnce(&mut Payer, Instant)) {
        self.shared.meter(event);
    }

    /// Prefers the reason for the tunnel's end to the way in which one stream noticed it.
    pub(crate) fn explain(&self, error: impl Into<TunnelError>) -> TunnelError {
        self.shared.inner.lock().ended.clone().unwrap_or_else(|| error.into())
    }

    async fn offer(
        &self,
        network: &Network,
        funding: Funding,
        patience: Duration,
    ) -> Result<ByteCount, TunnelError> {
        let Funding { key, proof, signed } = funding;
        let channel = key.id();
        let state = proof.verify(network).ok().and_then(|(it, _)| it.fact.channel(channel));
        let state =
            *state.filter(|it| it.terms.relay == self.relay()).ok_or(TunnelError::WrongProof)?;
        let signed = signed.max(state.saved);
        let receipt = (signed.0 > 0).then(|| *Receipt::sign(network.id(), &key, signed));
        let signature = key.sign(network.id(), &self.shared.link.binding());
        let (done, answer) = oneshot::channel();
        self.shared.ask(|inner| {
            let (network, terms) = (network.clone(), state.terms);
            inner.offers.push_back((Offer { network, key, terms, signed }, done));
            FromClient::Attach(Box::new(Attach { channel, proof, signature, receipt }))
        })?;
        self.shared.answer(answer, patience).await?
    }
}

impl std::fmt::Debug for Tunnel {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Tunnel(to {:.12})", self.relay())
    }
}

struct Shared {
    relay: RelayId,
    link: Link,
    observer: Option<Observer>,
    inner: Mutex<Inner>,
    /// Starts the payer's timer.
    owing: Notify,
    changes: watch::Sender<()>,
}

struct Inner {
    payer: Payer,
    /// Known once a channel is attached.
    network: Option<Network>,
    control: SendStream<Bytes>,
    offers: VecDeque<(Offer, oneshot::Sender<Result<ByteCount, TunnelError>>)>,
    pings: VecDeque<oneshot::Sender<()>>,
    timer_set: bool,
    starved: bool,
    draining: bool,
    strained: bool,
    ended: Option<TunnelError>,
}

impl Inner {
    fn send(&mut self, message: &FromClient) {
        // A failure here is a broken connection, which the reading side reports.
        let _ = self.control.send_data(wire::frame(message), false);
        self.control.reserve_capacity(Tunnel::CONTROL_RESERVE);
    }
}

impl Shared {
    async fn run(self: Arc<Self>, answer: ResponseFuture, unused: CancellationToken) {
        let reason = tokio::select! {
            Err(error) = self.listen(answer) => error,
            () = self.keep_paying() => TunnelError::Closed,
            error = self.keep_alive() => error,
            () = async { unused.cancelled().await; self.close().await } => TunnelError::Closed,
        };
        self.end(reason);
    }

    async fn listen(&self, answer: ResponseFuture) -> Result<(), TunnelError> {
        let (mut body, mut messages) = (Link::granted(answer.await?)?, Deframer::default());
        while let Some(chunk) = body.data().await.transpose()? {
            body.flow_control().release_capacity(chunk.len())?;
            messages.push(&chunk);
            while let Some(message) = messages.pop()? {
                self.handle(message)?;
            }
        }
        Err(TunnelError::Broken("the relay hung up".into()))
    }

    fn handle(&self, message: FromRelay) -> Result<(), TunnelError> {
        let unasked = || TunnelError::Broken("the relay answered what was not asked".into());
        let mut inner = self.inner.lock();
        match message {
            FromRelay::Attached(verdict) => {
                let (offer, done) = inner.offers.pop_front().ok_or_else(unasked)?;
                let resumed = match verdict {
                    Ok(highest) => {
                        Ok(proved(highest, &offer.network, offer.terms.id)?.max(offer.signed))
                    }
                    Err(rejection) => Err(rejection.into()),
                };
                if let Ok(total) = resumed {
                    inner.payer.attach(offer.network.id(), offer.key, offer.terms, total);
                    (inner.starved, inner.network) = (false, Some(offer.network));
                }
                let _ = done.send(resumed);
            }
            FromRelay::Forwarded(total) => inner.payer.handle_forwarded(total, Instant::now())?,
            FromRelay::Starved(starved) => inner.starved = starved,
            FromRelay::Draining => inner.draining = true,
            FromRelay::Strained(strained) => inner.strained = strained,
            FromRelay::Pong => drop(inner.pings.pop_front().ok_or_else(unasked)?.send(())),
            FromRelay::Ended(ending) => return Err(ending.into()),
            FromRelay::Recall(recall) => {
                inner.payer.hurry();
                self.pay(&mut inner);
                if inner.payer.handle_recall(recall) {
                    inner.send(&FromClient::Yield(recall.channel));
                }
            }
            FromRelay::Returned(channel, Ok(highest)) => {
                let total = proved(highest, inner.network.as_ref().ok_or_else(unasked)?, channel)?;
                inner.payer.handle_return(channel, total);
            }
            FromRelay::Returned(channel, Err(_)) => inner.payer.detach(channel),
        }
        self.pay(&mut inner);
        self.changes.send_replace(());
        Ok(())
    }

    async fn keep_paying(&self) {
        loop {
            let due = {
                let mut inner = self.inner.lock();
                self.pay(&mut inner);
                inner.timer_set = inner.payer.poll_timeout().is_some();
                inner.payer.poll_timeout().filter(|_| inner.ended.is_none())
            };
            match due {
                Some(due) => sleep_until(due).await,
                None => self.owing.notified().await,
            }
        }
    }

    async fn keep_alive(&self) -> TunnelError {
        loop {
            tokio::time::sleep(Tunnel::KEEPALIVE).await;
            if let Err(error) = self.ping(Tunnel::LONG_PATIENCE).await {
                return error;
            }
        }
    }

    fn meter(&self, event: impl FnOnce(&mut Payer, Instant)) {
        let mut inner = self.inner.lock();
        event(&mut inner.payer, Instant::now());
        self.pay(&mut inner);
    }

    /// Signs nothing once the tunnel is over: the channel may already be in use on another.
    fn pay(&self, inner: &mut Inner) {
        if inner.ended.is_some() {
            return;
        }
        if let Some(payment) = inner.payer.poll_payment(Instant::now()) {
            for usage in inner.payer.channels() {
                let raised = payment.receipts.iter().any(|it| it.channel == usage.terms.id);
                if let Some(observer) = self.observer.as_ref().filter(|_| raised) {
                    observer(&usage.terms, usage.signed);
                }
            }
            inner.send(&FromClient::Payment(payment));
            self.changes.send_replace(());
        } else if !inner.timer_set && inner.payer.poll_timeout().is_some() {
            inner.timer_set = true;
            self.owing.notify_one();
        }
    }

    fn ask(&self, message: impl FnOnce(&mut Inner) -> FromClient) -> Result<(), TunnelError> {
        let mut inner = self.inner.lock();
        if let Some(error) = &inner.ended {
            return Err(error.clone());
        }
        let message = message(&mut inner);
        inner.send(&message);
        Ok(())
    }

    async fn answer<T>(
        &self,
        answer: oneshot::Receiver<T>,
        patience: Duration,
    ) -> Result<T, TunnelError> {
        // When a link slows, minutes' worth of data can be on its way already, and ahead of the answer.
        let is_patient = patience >= Tunnel::LONG_PATIENCE;
        let progress = || is_patient.then(|| self.inner.lock().payer.remaining());
        let answer = stalling_timeout(patience, progress, answer).await;
        let answer = answer.map_err(|_| TunnelError::Silent)?;
        answer.map_err(|_| self.inner.lock().ended.clone().unwrap_or(TunnelError::Closed))
    }

    async fn ping(&self, patience: Duration) -> Result<Duration, TunnelError> {
        let (started, (done, answer)) = (Instant::now(), oneshot::channel());
        self.ask(|inner| {
            inner.pings.push_back(done);
            FromClient::Ping
        })?;
        self.answer(answer, patience).await.map(|()| started.elapsed())
    }

    /// Signs for all that is owed, which on a shared channel has to wait for a turn.
    async fn pay_up(&self) {
        let mut changes = self.changes.subscribe();
        let is_done = |inner: &Inner| inner.ended.is_some() || !inner.payer.awaits_turn();
        loop {
            self.meter(|payer, _| payer.hurry());
            if is_done(&self.inner.lock()) {
                return;
            }
            let _ = changes.changed().await;
        }
    }

    async fn close(&self) {
        // The first round trip brings the last acknowledgement of uploads, and the second
        // delivers the receipt for them.
        let goodbye = async {
            for _ in 0..2 {
                self.pay_up().await;
                self.ping(Tunnel::PATIENCE).await?;
            }
            Ok::<_, TunnelError>(())
        };
        let _ = timeout(Duration::from_secs(3), goodbye).await;
        self.end(TunnelError::Closed);
    }

    fn end(&self, reason: TunnelError) {
        let mut inner = self.inner.lock();
        inner.ended.get_or_insert(reason);
        inner.offers.clear();
        inner.pings.clear();
        self.link.abort();
        self.changes.send_replace(());
    }
}

/// A channel that the relay has not answered for yet.
struct Offer {
    network: Network,
    key: SecretKey,
    terms: Terms,
    signed: ByteCount,
}

/// The total that a relay's evidence proves.
fn proved(
    highest: Highest,
    network: &Network,
    channel: ChannelId,
) -> Result<ByteCount, TunnelError> {
    let shown = match highest {
        Highest::AsOffered => Some(ByteCount::ZERO),
        Highest::Signed(receipt) => {
            let receipt = receipt.verify(network.id()).ok();
            receipt.filter(|it| it.channel == channel).map(|it| it.total)
        }
        Highest::Saved(proof) => {
            let outcome = proof.verify(network).ok();
            outcome.and_then(|(it, _)| it.fact.channel(channel)).map(|it| it.saved)
        }
    };
    shown.ok_or(TunnelError::FalseTotal)
}
