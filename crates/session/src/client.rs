//! The client's end of a session: what it says on the control stream, and when.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tollgate_protocol::{
    ByteCount, ChannelId, ChannelState, ChannelTerms, Delivery, Network, PriorityClaim, Receipt,
    SecretKey, Signed,
};
use tollgate_runtime::Instant;

use crate::cancelled::CancelledDownloads;
use crate::jitter::Jitter;
use crate::liveness::Due;
use crate::relay::CreditRule;
use crate::wire::{Attach, FromClient, FromRelay, Highest, Payment};
use crate::{Ending, Liveness, Payer, Rejection, Responsiveness};

/// The client's end of one session.
///
/// After each call of a `handle_*` method, or of one that makes a request, the driver takes every
/// [`Output`] and sets its timer by [`Self::poll_timeout`]. An error ends the session.
#[derive(Debug)]
pub struct ClientSession {
    payer: Payer,
    cancelled: CancelledDownloads,
    liveness: Liveness,
    /// Known once a channel is attached.
    network: Option<Network>,
    /// `None` for a borrowed channel.
    offers: VecDeque<Option<Offer>>,
    /// The channels whose keys somebody else holds.
    borrowed: Vec<ChannelId>,
    /// For each unanswered ping, whether the driver asked for it.
    pings: VecDeque<bool>,
    outputs: VecDeque<Output>,
    is_credit_blocked: bool,
    is_draining: bool,
    is_overloaded: bool,
    deliveries: BTreeMap<ChannelId, Signed<Delivery>>,
}

/// A channel that the relay has not answered for yet.
#[derive(Debug)]
pub struct Offer {
    /// The network that it is on.
    pub network: Network,
    /// Its key.
    pub key: SecretKey,
    /// What the ledger certified.
    pub terms: ChannelTerms,
    /// The highest total known to have been signed.
    pub signed: ByteCount,
    /// The total that its proof says the ledger has saved.
    pub saved: ByteCount,
}

/// What a session asks of its driver, in order.
#[derive(Debug, PartialEq, Eq)]
pub enum Output {
    /// Put this on the control stream.
    Send(FromClient),
    /// The receipt for this total is about to be sent.
    Signed(ChannelTerms, ByteCount),
    /// The oldest [offer](ClientSession::offer) resumes from this total, or is rejected.
    Attached(Result<ByteCount, Rejection>),
    /// The oldest [ping](ClientSession::ping) took this long.
    Pong(Duration),
    /// The channels, the relay's flags or its responsiveness may have changed.
    Changed,
}

/// Why a session cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum SessionError {
    #[error("the relay did not answer in time")]
    Silent,
    #[error("the relay ended the session: {0}")]
    Ended(Ending),
    #[error("the relay answered what was not asked")]
    Unasked,
    #[error("the relay claims a total that was never signed")]
    FalseTotal,
    #[error("the relay acknowledged more than it was sent")]
    FalseAcknowledgement,
}

impl ClientSession {
    /// A session on a connection that has just been made.
    pub fn new(now: Instant) -> Self {
        Self {
            payer: Payer::default(),
            cancelled: CancelledDownloads::default(),
            liveness: Liveness::new(now),
            network: None,
            offers: VecDeque::new(),
            borrowed: Vec::new(),
            pings: VecDeque::new(),
            outputs: VecDeque::new(),
            is_credit_blocked: false,
            is_draining: false,
            is_overloaded: false,
            deliveries: BTreeMap::new(),
        }
    }

    /// The same, with its receipts and pings at irregular intervals.
    pub fn with_jitter(mut self, jitter: Jitter) -> Self {
        self.payer.jitter = jitter;
        self.liveness.jitter = jitter.fork();
        self
    }

    /// While the way to the relay crawls, a session is *frugal*: it pays and pings only every few seconds.
    pub fn set_frugal(&mut self, is_frugal: bool) {
        self.payer.is_frugal = is_frugal;
        self.liveness.is_frugal = is_frugal;
    }

    /// Offers a channel. The answer is an [`Output::Attached`].
    pub fn offer(&mut self, offer: Offer, credentials: Attach, now: Instant) {
        self.offers.push_back(Some(offer));
        self.send(FromClient::Attach(Box::new(credentials)));
        self.liveness.handle_use(now);
    }

    /// Offers a channel whose key somebody else holds, who has signed the credentials. A session with such
    /// channels has no others, and is [paid for](Self::pay_with) by that holder.
    pub fn offer_borrowed(&mut self, credentials: Attach, now: Instant) {
        self.offers.push_back(None);
        self.borrowed.push(credentials.channel);
        self.send(FromClient::Attach(Box::new(credentials)));
        self.liveness.handle_use(now);
    }

    /// Passes on the receipts of borrowed channels.
    pub fn pay_with(&mut self, receipts: Vec<Receipt>) {
        let taken = self.payer.take_taken();
        self.send(FromClient::Payment(Payment { receipts, taken }));
    }

    /// Stops using a channel, and has the relay close it.
    pub fn release(&mut self, channel: ChannelId) {
        self.payer.detach(channel);
        self.send(FromClient::Release(channel));
    }

    /// Shows the relay that this session is a probe.
    pub fn claim_priority(&mut self, claim: Signed<PriorityClaim>) {
        self.send(FromClient::Priority(claim));
    }

    /// Asks for an [`Output::Pong`]. `heard` is the transport's count of bytes received.
    pub fn ping(&mut self, now: Instant, heard: u64) {
        self.send_ping(now, heard, true);
    }

    /// Signs for all that is owed, without waiting for more to gather.
    pub fn pay_up(&mut self, now: Instant) {
        self.payer.flush();
        self.pay(now);
    }

    /// A stream was asked for, or something else that the relay should answer.
    pub fn handle_request(&mut self, now: Instant) {
        self.liveness.handle_request(now);
    }

    /// The application wrote these bytes to a stream.
    pub fn handle_write(&mut self, bytes: ByteCount, now: Instant) {
        self.payer.handle_sent(bytes);
        self.liveness.handle_use(now);
    }

    /// The relay has reached a stream's destination.
    pub fn handle_granted(&mut self, now: Instant) {
        self.liveness.handle_payload(now);
    }

    /// The application took these bytes from a stream.
    pub fn handle_taken(&mut self, stream: u32, bytes: ByteCount, now: Instant) {
        self.payer.handle_taken(stream, bytes, now);
        self.liveness.handle_payload(now);
        self.pay(now);
    }

    /// A stream has ended.
    pub fn handle_end(&mut self, now: Instant) {
        self.payer.handle_end();
        self.pay(now);
    }

    /// The application has hung up on a stream before its end.
    pub fn handle_cancel(&mut self, now: Instant) {
        if let Some(network) = &self.network {
            self.cancelled.handle_cancel(CreditRule::first_window_under(network.params()));
        }
        self.handle_end(now);
    }

    /// The most of one cancelled stream that may be reported to [`Self::handle_discarded`].
    pub fn most_paid_when_cancelled(&self) -> ByteCount {
        let first_window = |network: &Network| CreditRule::first_window_under(network.params());
        CancelledDownloads::most_of_a_stream(
            self.network.as_ref().map(first_window).unwrap_or_default(),
        )
    }

    /// These bytes have arrived on cancelled streams, and no application has taken them.
    pub fn handle_discarded(&mut self, bytes: ByteCount) {
        self.cancelled.handle_arrived(bytes);
    }

    /// The relay said this on the control stream.
    pub fn handle_message(&mut self, message: FromRelay, now: Instant) -> Result<(), SessionError> {
        self.liveness.handle_message();
        match message {
            FromRelay::Attached(verdict) => self.handle_attached(verdict)?,
            FromRelay::Forwarded(total) => {
                let backlog = self.payer.backlog();
                self.payer.handle_forwarded(total, now)?;
                if self.payer.backlog() < backlog {
                    self.liveness.handle_payload(now);
                }
            }
            FromRelay::CreditBlocked(is_credit_blocked) => {
                self.is_credit_blocked = is_credit_blocked;
                if is_credit_blocked {
                    self.cancelled.handle_credit_blocked(now);
                }
            }
            FromRelay::Draining => self.is_draining = true,
            FromRelay::Overloaded(is_overloaded) => self.is_overloaded = is_overloaded,
            FromRelay::Delivered(delivery) => {
                self.deliveries.insert(delivery.unverified().channel, delivery);
                self.deliveries.retain(|id, _| {
                    self.borrowed.contains(id)
                        || self.payer.channels().any(|usage| usage.terms.id == *id)
                });
            }
            FromRelay::Pong => {
                let round_trip = self.liveness.handle_pong(now).ok_or(SessionError::Unasked)?;
                if self.pings.pop_front() == Some(true) {
                    self.outputs.push_back(Output::Pong(round_trip));
                }
            }
            FromRelay::Ended(ending) => return Err(SessionError::Ended(ending)),
            FromRelay::Revoke(revoke) => {
                self.pay_up(now);
                if self.payer.handle_revoke(revoke) {
                    self.send(FromClient::Yield(revoke.channel));
                }
            }
            FromRelay::Returned(channel, Ok(highest)) => {
                let network = self.network.as_ref().ok_or(SessionError::Unasked)?;
                let terms = self.payer.channels().map(|it| it.terms).find(|it| it.id == channel);
                self.payer.handle_return(channel, proved(highest, network, channel, terms)?);
            }
            FromRelay::Returned(channel, Err(_)) => self.payer.detach(channel),
        }
        self.pay(now);
        self.outputs.push_back(Output::Changed);
        Ok(())
    }

    /// The connection has broken, or the session has moved to a new one.
    pub fn handle_leg_change(&mut self, is_broken: bool, now: Instant, heard: u64) {
        self.send_ping(now, heard, false);
        if !is_broken {
            self.liveness.handle_new_leg(now);
        }
        self.outputs.push_back(Output::Changed);
    }

    /// Does what is due. `heard` is the transport's count of bytes received.
    pub fn handle_timeout(&mut self, now: Instant, heard: u64) -> Result<(), SessionError> {
        self.pay(now);
        match self.liveness.handle_timeout(now, heard) {
            None => {}
            Some(Due::Ping) => {
                // A receipt that would soon be due shares the ping's record.
                self.payer.hurry();
                self.pay(now);
                self.send_ping(now, heard, false);
            }
            Some(Due::Tick) => self.outputs.push_back(Output::Changed),
            Some(Due::IdleTimeout) => return Err(SessionError::Silent),
        }
        Ok(())
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Instant {
        let payments = [self.payer.poll_timeout(), self.cancelled.poll_timeout()];
        payments.into_iter().flatten().fold(self.liveness.poll_timeout(), Instant::min)
    }

    /// The next thing for the driver to do.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Its channels, and what is owed on them.
    pub fn payer(&self) -> &Payer {
        &self.payer
    }

    /// Whether the relay has yet to answer for a channel.
    pub fn is_attaching(&self) -> bool {
        !self.offers.is_empty()
    }

    /// How promptly the relay answers.
    pub fn responsiveness(&self) -> Responsiveness {
        self.liveness.responsiveness()
    }

    /// Whether nothing has come from the relay for so long that it may be silent unnoticed.
    pub fn is_quiet(&self, now: Instant) -> bool {
        self.liveness.is_quiet(now)
    }

    /// Whether streams are stuck, or crawl, until another channel is attached.
    pub fn is_credit_blocked(&self) -> bool {
        self.is_credit_blocked
    }

    /// Whether the relay is stopping, and has asked for new streams to go elsewhere.
    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// Whether the relay says that its link is overloaded, so that everything may be late.
    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    /// The relay's newest statement of what it has sent. Its signature has not been checked.
    pub fn delivery(&self, channel: ChannelId) -> Option<&Signed<Delivery>> {
        self.deliveries.get(&channel)
    }

    fn handle_attached(&mut self, verdict: Result<Highest, Rejection>) -> Result<(), SessionError> {
        let offer = self.offers.pop_front().ok_or(SessionError::Unasked)?;
        let Some(Offer { network, key, terms, signed, saved }) = offer else {
            self.outputs.push_back(Output::Attached(verdict.map(|_| ByteCount::ZERO)));
            return Ok(());
        };
        let resumed = match verdict {
            // Nothing but a ledger that may be false shows where to resume, so the channel's change goes back.
            Ok(highest)
                if !network.is_proven() && self.is_hearsay(&highest, terms.id, saved > signed) =>
            {
                self.release(terms.id);
                Err(Rejection::Closed)
            }
            Ok(highest) => {
                let total = proved(highest, &network, terms.id, Some(terms))?.max(signed);
                self.payer.attach(network.id(), key, terms, total);
                self.is_credit_blocked = false;
                self.cancelled.handle_new_channel();
                self.network = Some(network);
                Ok(total)
            }
            Err(rejection) => Err(rejection),
        };
        self.outputs.push_back(Output::Attached(resumed));
        Ok(())
    }

    /// Whether a channel is said to be further on than any receipt shows.
    fn is_hearsay(&self, highest: &Highest, channel: ChannelId, is_ledger_ahead: bool) -> bool {
        match highest {
            Highest::Signed(_) => false,
            Highest::Saved(_) => true,
            Highest::AsOffered => {
                is_ledger_ahead && self.payer.channels().all(|usage| usage.terms.id != channel)
            }
        }
    }

    fn pay(&mut self, now: Instant) {
        if let Some(bytes) = self.cancelled.take_due(now) {
            self.payer.handle_cancelled(bytes, now);
        }
        let Some(payment) = self.payer.poll_payment(now) else { return };
        for usage in self.payer.channels() {
            if payment.receipts.iter().any(|receipt| receipt.channel == usage.terms.id) {
                self.outputs.push_back(Output::Signed(usage.terms, usage.signed));
            }
        }
        self.send(FromClient::Payment(payment));
        self.outputs.push_back(Output::Changed);
    }

    fn send_ping(&mut self, now: Instant, heard: u64, is_for_driver: bool) {
        self.liveness.handle_ping(now, heard);
        self.pings.push_back(is_for_driver);
        self.send(FromClient::Ping);
    }

    fn send(&mut self, message: FromClient) {
        self.outputs.push_back(Output::Send(message));
    }
}

/// The total that a relay's evidence proves.
fn proved(
    highest: Highest,
    network: &Network,
    channel: ChannelId,
    terms: Option<ChannelTerms>,
) -> Result<ByteCount, SessionError> {
    let shown = match highest {
        Highest::AsOffered => Some(ByteCount::ZERO),
        Highest::Signed(receipt) => {
            let receipt = receipt.verify(network.id()).ok();
            receipt.filter(|receipt| receipt.channel == channel).map(|receipt| receipt.total)
        }
        Highest::Saved(proof) => {
            let proved = proof.verify_credential(network).ok().filter(|_| network.is_proven());
            let state = proved.and_then(|(outcome, _)| outcome.result.channel(channel));
            // A retired key speaks only for a channel of its own time.
            let is_good = |state: &&ChannelState| {
                proof.era() == network.era() || terms.is_none_or(|terms| terms == state.terms)
            };
            state.filter(is_good).map(|state| state.saved)
        }
    };
    shown.ok_or(SessionError::FalseTotal)
}
