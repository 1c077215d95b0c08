//! The relay's side of the control stream: channels and receipts in, acknowledgements out.

use std::future::poll_fn;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use h2::{RecvStream, SendStream};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tollgate_node::limit::Bucket;
use tollgate_protocol::codec::DecodeError;
use tollgate_protocol::{ByteCount, ChannelId, Query, Signed, Terms, Transaction};
use tollgate_tunnel::wire::{self, Attach, Deframer, FromClient, FromRelay, Highest, Payment};
use tollgate_tunnel::{Ending, Rejection, poll_drained};
use tollgate_uplink::Backoff;

use super::session::Session;
use crate::Customer;
use crate::settle::Credentials;
use crate::shared::Shared;

/// Three of a client's keepalives.
const SILENCE: Duration = Duration::from_secs(75);
/// Uploads are acknowledged at this size, or after this long.
const ACKNOWLEDGE_BYTES: ByteCount = ByteCount(64 << 10);
const ACKNOWLEDGE_WITHIN: Duration = Duration::from_millis(2);
/// Longer than a receipt can honestly be in coming.
const STARVING: Duration = Duration::from_millis(1500);
/// How long a client waits while its channel is looked up. The answer is still used if it is later.
const LOOKUP_PATIENCE: Duration = Duration::from_millis(1500);
/// How often a connection that is waiting for a shared channel looks whether the holder's time is up.
const TURN_TICK: Duration = Duration::from_millis(50);
/// What a client's messages may cost the relay, in signature checks.
const CHECKS_A_SECOND: f64 = 50.0;
const CHECKS_AT_ONCE: f64 = 400.0;
const CHECKS_A_PAIRING: f64 = 25.0;
/// What a bad offer costs a guest's line.
const PAIRING: Duration = Duration::from_micros(1200);
/// Each of these that a client pays for earns it another check.
const BYTES_A_CHECK: f64 = 2048.0;

/// Serves the stream until the session is over.
pub(super) async fn serve(session: &Session, receive: RecvStream, send: SendStream<Bytes>) {
    let now = Instant::now();
    let mut control = Control {
        session,
        send,
        checks: Bucket::full(CHECKS_A_SECOND, CHECKS_AT_ONCE, session.age()),
        heard: now,
        acknowledged: ByteCount::ZERO,
        acknowledge_at: None,
        starved_at: None,
        is_starved: false,
        is_draining: false,
        is_strained: false,
        has_waited_in_vain: false,
        yielded: Vec::new(),
    };
    let Err(Some(ending)) = control.run(receive).await else { return };
    tracing::debug!(%ending, "ending a session");
    let _ = control.send.send_data(wire::frame(&FromRelay::Ended(ending)), true);
}

/// Why the stream is over, unless the client has simply gone.
type Over = Option<Ending>;

struct Control<'a> {
    session: &'a Session,
    send: SendStream<Bytes>,
    checks: Bucket,
    heard: Instant,
    acknowledged: ByteCount,
    acknowledge_at: Option<Instant>,
    starved_at: Option<Instant>,
    is_starved: bool,
    is_draining: bool,
    is_strained: bool,
    /// A lookup has timed out. Receipts and pings wait behind each, so no other is waited for.
    has_waited_in_vain: bool,
    /// Shared channels that it is in line for.
    yielded: Vec<ChannelId>,
}

impl Control<'_> {
    async fn run(&mut self, mut receive: RecvStream) -> Result<(), Over> {
        let (mut messages, mut status) =
            (Deframer::default(), self.session.relay.status.subscribe());
        let mut alarm = std::pin::pin!(sleep(SILENCE));
        loop {
            let next = self.report().await?;
            if next < alarm.deadline() || alarm.is_elapsed() {
                alarm.as_mut().reset(next);
            }
            let chunk = tokio::select! {
                biased;
                chunk = receive.data() => chunk.and_then(Result::ok).ok_or(None)?,
                () = self.session.meter.news.notified() => continue,
                _ = status.changed() => continue,
                () = &mut alarm => continue,
            };
            self.heard = Instant::now();
            messages.push(&chunk);
            while let Some(message) = messages.pop().map_err(offence)? {
                self.handle(message).await?;
            }
            receive.flow_control().release_capacity(chunk.len()).map_err(|_| None)?;
        }
    }

    /// Tells the client what is due, and returns when to look again.
    async fn report(&mut self) -> Result<Instant, Over> {
        self.take_turns().await?;
        let (relay, reading, now) =
            (&self.session.relay, self.session.meter.reading(), Instant::now());
        let status = *relay.status.borrow();
        let silent = (now >= self.heard + SILENCE).then_some(Ending::Idle);
        if let Some(ending) =
            reading.ending.or(silent).or(status.is_shut.then_some(Ending::Stopped))
        {
            return Err(Some(ending));
        }
        let unacknowledged = reading.forwarded - self.acknowledged;
        if unacknowledged.0 > 0 {
            let due = *self.acknowledge_at.get_or_insert(now + ACKNOWLEDGE_WITHIN);
            if now >= due || unacknowledged >= ACKNOWLEDGE_BYTES {
                self.acknowledge().await?;
            }
        }
        self.starved_at = reading.is_stuck.then(|| self.starved_at.unwrap_or(now + STARVING));
        if self.starved_at.is_some_and(|at| now >= at) != self.is_starved {
            self.is_starved = !self.is_starved;
            self.say(&FromRelay::Starved(self.is_starved)).await?;
        }
        if status.rest.is_some() && !std::mem::replace(&mut self.is_draining, true) {
            self.say(&FromRelay::Draining).await?;
        }
        self.own_up().await?;
        let starving = self.starved_at.filter(|_| !self.is_starved);
        let turn = (!self.yielded.is_empty()).then(|| now + TURN_TICK);
        let alarms = [self.acknowledge_at, starving, turn];
        Ok(alarms.into_iter().flatten().fold(self.heard + SILENCE, Instant::min))
    }

    /// Asks for the channels that another copy of the wallet needs, and returns those that it has had.
    async fn take_turns(&mut self) -> Result<(), Over> {
        let Session { relay, meter, .. } = self.session;
        for recall in meter.take_recalls() {
            self.acknowledge().await?;
            self.say(&FromRelay::Recall(recall)).await?;
        }
        for channel in std::mem::take(&mut self.yielded) {
            let turn = relay.desk.lock().poll_turn(meter, channel, Instant::now());
            match turn {
                Some(verdict) => {
                    self.replenished();
                    self.say(&FromRelay::Returned(channel, verdict)).await?;
                }
                None => self.yielded.push(channel),
            }
        }
        Ok(())
    }

    async fn handle(&mut self, message: FromClient) -> Result<(), Over> {
        let pause = self.checks.wait(self.session.age());
        if !pause.is_zero() {
            sleep_until(Instant::now() + pause).await;
        }
        self.checks.charge(1.0);
        let (relay, meter) = (&self.session.relay, &self.session.meter);
        match message {
            FromClient::Attach(offer) => {
                self.checks.charge(CHECKS_A_PAIRING);
                let verdict = self.attach(offer).await;
                self.say(&FromRelay::Attached(verdict)).await
            }
            // A receipt that crosses the end of its session is no offence.
            FromClient::Payment(payment) => {
                let paying = payment.receipts.first().map(|receipt| receipt.channel);
                self.pay(payment).map_err(|it| meter.reading().ending.or(Some(it)))?;
                let Some(delivery) = paying.and_then(|channel| meter.delivery(channel)) else {
                    return Ok(());
                };
                let signed = Signed::new(relay.network().id(), &relay.key, delivery);
                self.say(&FromRelay::Delivered(signed)).await
            }
            FromClient::Release(channel) => {
                let time = relay.ledger_time();
                relay.desk.lock().release(meter, channel, time);
                self.yielded.retain(|yielded| *yielded != channel);
                Ok(())
            }
            FromClient::Yield(channel) => {
                let time = relay.ledger_time();
                relay.desk.lock().handle_yield(meter, channel, time);
                // One that is not in line is answered, and so leaves this list, at the next report.
                if !self.yielded.contains(&channel) {
                    self.yielded.push(channel);
                }
                Ok(())
            }
            FromClient::Ping => {
                self.acknowledge().await?;
                self.own_up().await?;
                self.say(&FromRelay::Pong).await
            }
        }
    }

    async fn attach(&mut self, offer: Box<Attach>) -> Result<Highest, Rejection> {
        let Session { relay, meter, place, visit, binding, address, .. } = self.session;
        let (network, id, binding) = (relay.network().clone(), relay.id, *binding);
        let guest = place.is_guest().then(|| visit.clone());
        let check = move || {
            // Charged on that thread, since hanging up early must not make it free.
            let charge = |_: &_| _ = guest.map(|guest| guest.charge(PAIRING));
            Credentials::check(&offer, &network, id, binding).inspect_err(charge)
        };
        let checked = relay.compute(check).await;
        let credentials = checked.ok_or(Rejection::Resting)??;
        let terms = credentials.state.terms;
        relay.uplink.observe(credentials.checkpoint);
        if terms.expires <= relay.expiry_epoch() {
            return Err(Rejection::Expired);
        } else if relay.status.borrow().rest.is_some() {
            return Err(Rejection::Resting);
        }
        if relay.desk.lock().is_in_doubt(&credentials) {
            let lookup = relay.spawn(move |relay| async move { look_up(&relay, terms).await });
            if relay.status.borrow().is_in_touch && !self.has_waited_in_vain {
                self.has_waited_in_vain = timeout(LOOKUP_PATIENCE, lookup).await.is_err();
            }
        }
        let (time, now) = (relay.ledger_time(), Instant::now());
        if !place.make_room(now) {
            return Err(Rejection::Full);
        }
        if self.yielded.len() >= wire::MAX_CHANNELS {
            return Err(Rejection::TooMany);
        }
        let attached = relay.desk.lock().attach(&credentials, meter, time, now);
        let (highest, is_new) = attached?;
        place.mark_paying(now);
        let (deposit, proved) = (terms.deposit, credentials.checkpoint.time);
        let customer = Customer { channel: terms.id, deposit, proved, address: *address, is_new };
        meter.join(customer, || relay.scheduler.join(is_new));
        self.replenished();
        Ok(highest)
    }

    fn pay(&mut self, Payment { receipts, taken }: Payment) -> Result<(), Ending> {
        let Session { relay, meter, place, .. } = self.session;
        let time = relay.ledger_time();
        for receipt in receipts {
            let receipt =
                receipt.verify(relay.network().id()).map_err(|_| Ending::ForgedReceipt)?;
            let Some(more) = relay.desk.lock().pay(meter, &receipt, time)? else { continue };
            relay.parts.on_receipt.iter().for_each(|observe| observe(&receipt));
            self.checks.charge(1.0 - more.0 as f64 / BYTES_A_CHECK);
            place.mark_paying(self.heard);
        }
        meter.with_tab(|tab| taken.into_iter().for_each(|(id, bytes)| tab.handle_taken(id, bytes)));
        // What cancelled streams have left of a window may bring a trickle of receipts, and no more.
        if meter.with_tab(|tab| tab.is_worn_out()) {
            meter.wake();
        } else {
            self.replenished();
        }
        Ok(())
    }

    fn replenished(&mut self) {
        self.starved_at = None;
        self.session.meter.replenished();
    }

    /// Says that the link has become overloaded, or no longer is.
    async fn own_up(&mut self) -> Result<(), Over> {
        let relay = &self.session.relay;
        let is_congested = relay.scheduler.is_congested() || relay.parts.is_congested.load(Relaxed);
        if is_congested == self.is_strained {
            return Ok(());
        }
        self.is_strained = !self.is_strained;
        self.say(&FromRelay::Strained(self.is_strained)).await
    }

    async fn acknowledge(&mut self) -> Result<(), Over> {
        let forwarded = self.session.meter.reading().forwarded;
        self.acknowledge_at = None;
        if std::mem::replace(&mut self.acknowledged, forwarded) == forwarded {
            return Ok(());
        }
        self.say(&FromRelay::Forwarded(forwarded)).await
    }

    async fn say(&mut self, message: &FromRelay) -> Result<(), Over> {
        let drained = timeout(SILENCE, poll_fn(|cx| poll_drained(&mut self.send, cx))).await;
        drained.ok().and_then(Result::ok).ok_or(None)?;
        self.send.send_data(wire::frame(message), false).map_err(|_| None)
    }
}

/// Asks the ledger about a channel, for as long as it takes. One lookup a channel runs at a time.
async fn look_up(relay: &Shared, terms: Terms) {
    if !relay.lookups.lock().insert(terms.id) {
        return;
    }
    let mut backoff = Backoff::default();
    loop {
        match relay.uplink.submit(Transaction::query(Query::Channels(vec![terms.id]))).await {
            Ok(answer) => {
                let mut desk = relay.desk.lock();
                desk.handle_height(answer.checkpoint.height);
                break desk.handle_lookup(terms, answer.proof, Instant::now());
            }
            Err(_) => backoff.pause().await,
        }
        // In a partition, thousands of these wait here instead of each knocking.
        let _ = relay.status.subscribe().wait_for(|status| status.is_in_touch).await;
    }
    relay.lookups.lock().remove(&terms.id);
}

fn offence(error: DecodeError) -> Over {
    Some(match error {
        DecodeError::Oversized { .. } => Ending::OversizedMessage,
        DecodeError::Malformed(_) | DecodeError::Version(_) => Ending::MalformedMessage,
    })
}
