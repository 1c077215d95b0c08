//! A lead's end of a partner's flow. It signs for what the partner counts, and believes no more than it has asked for.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{
    ByteCount, ChannelTerms, Descriptor, NetworkId, PriorityClaim, Receipt, RosterRelay, Signed,
};
use tollgate_transport::ReceiptObserver;
use tollgate_transport::wire::{Attach, Binding};

use super::Partner;
use super::patience::Patience;
use super::wire::{self, Answer, Granted, Order};
use crate::fault::{Fault, MeasurerLost};
use crate::measurer::{ChannelUsage, Fetched, Flow, Limits, RelayChannel};
use crate::state::ProberState;
use crate::timers;
use crate::wire::send;

/// The longest round trip that a partner is believed to have, to the lead or to the relay.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(RosterRelay::LONGEST_PROBE_MS / 2);
/// For the origin's TLS handshake and a request.
const HANDSHAKE: ByteCount = ByteCount(16 << 10);

impl Partner {
    /// Gives it a relay to fetch from, on the lead's channel. It is never paid for more than `most`.
    pub async fn begin(
        &self,
        lead: &ProberState,
        descriptor: &Descriptor,
        channel: RelayChannel,
        claim: Signed<PriorityClaim>,
        most: ByteCount,
    ) -> Option<(Box<dyn Flow>, Arc<Account>)> {
        let reach = async {
            let mut granted =
                wire::invite(&self.contact, lead.source, || self.invitation.clone()).await?;
            send(&mut granted.connection, descriptor).await.map(|()| granted)
        };
        let Granted { connection, round_trip, .. } =
            timeout(timers::MEASURER_ANSWER, reach).await.ok()?.ok()?;
        let account = Arc::new(Account::new(lead.uplink.network().id(), lead.signed.clone(), most));
        account.payer.lock().add(channel);
        let (orders, outgoing) = mpsc::channel(8);
        let (incoming, heard) = mpsc::channel(1);
        let (answered, answers) = mpsc::channel(1);
        let mut tasks = JoinSet::new();
        tasks.spawn(wire::carry(connection, outgoing, incoming));
        tasks.spawn(pay(account.clone(), heard, orders.clone(), answered));
        let flow = PartnerFlow {
            line: Some(Line { orders, answers, _tasks: tasks }),
            account: account.clone(),
            claim,
            connects: 0,
            attached: 0,
            latency: round_trip.min(LONGEST_ROUND_TRIP) / 2,
        };
        Some((Box::new(flow), account))
    }
}

/// The money and the time that a partner has at one relay.
pub struct Account {
    payer: Mutex<Payer>,
    pub patience: Patience,
}

impl Account {
    fn new(network: NetworkId, observer: Option<ReceiptObserver>, most: ByteCount) -> Self {
        let payer = Payer {
            network,
            observer,
            channels: Vec::new(),
            signed: ByteCount::ZERO,
            permitted: ByteCount::ZERO,
            most,
        };
        Self { payer: Mutex::new(payer), patience: Patience::default() }
    }

    /// All that has been signed for it.
    pub fn signed(&self) -> ByteCount {
        self.payer.lock().signed
    }

    /// Pays for so much less, even of a fetch that is under way.
    pub fn lower(&self, payload: ByteCount) {
        let mut payer = self.payer.lock();
        payer.permitted = payer.permitted.saturating_sub(framed(payload));
        payer.most = payer.most.saturating_sub(framed(payload));
    }

    /// Lets it be asked for so much more.
    pub fn raise(&self, payload: ByteCount) {
        self.payer.lock().most += framed(payload);
    }
}

/// With the origin's TLS record headers.
fn framed(payload: ByteCount) -> ByteCount {
    payload + ByteCount(payload.0 / 64)
}

struct PartnerFlow {
    /// Until the partner has failed to answer.
    line: Option<Line>,
    account: Arc<Account>,
    claim: Signed<PriorityClaim>,
    connects: usize,
    /// How many of the channels are attached to the partner's present connection.
    attached: usize,
    latency: Duration,
}

struct Line {
    orders: mpsc::Sender<Order>,
    answers: mpsc::Receiver<Answer>,
    _tasks: JoinSet<()>,
}

/// The channels that a partner uses.
struct Payer {
    network: NetworkId,
    observer: Option<ReceiptObserver>,
    /// In the order of their use.
    channels: Vec<(RelayChannel, ChannelTerms)>,
    /// On all of them together.
    signed: ByteCount,
    /// How far that may rise before the next fetch.
    permitted: ByteCount,
    most: ByteCount,
}

/// Answers each count with receipts, and hands on all else that the partner says.
async fn pay(
    account: Arc<Account>,
    mut heard: mpsc::Receiver<Answer>,
    orders: mpsc::Sender<Order>,
    answers: mpsc::Sender<Answer>,
) {
    /// Bounds the signing that a partner can cause.
    const PAUSE: Duration = Duration::from_millis(2);
    while let Some(answer) = heard.recv().await {
        let Answer::Owes(total) = answer else {
            let _ = answers.send(answer).await;
            continue;
        };
        let receipts = account.payer.lock().sign_up_to(total);
        if !receipts.is_empty() {
            let _ = orders.send(Order::Pay(receipts)).await;
        }
        sleep(PAUSE).await;
    }
}

impl Payer {
    fn add(&mut self, channel: RelayChannel) {
        let state = channel.proof.unverified().result.channel(channel.key.id());
        if let Some(terms) = state.map(|state| state.terms) {
            self.channels.push((channel, terms));
        }
    }

    /// Each channel's part of a total.
    fn parts(&self, mut total: ByteCount) -> Vec<ByteCount> {
        let take = |(_, terms): &(_, ChannelTerms)| {
            let part = total.min(terms.deposit);
            total -= part;
            part
        };
        self.channels.iter().map(take).collect()
    }

    fn sign_up_to(&mut self, total: ByteCount) -> Vec<Receipt> {
        let before = self.parts(self.signed);
        self.signed = total.min(self.permitted).max(self.signed);
        let mut receipts = Vec::new();
        for (((channel, terms), old), new) in
            self.channels.iter().zip(before).zip(self.parts(self.signed))
        {
            if new > old {
                self.observer.as_ref().inspect(|observe| observe(terms, new));
                receipts.push(*Receipt::sign(self.network, &channel.key, new));
            }
        }
        receipts
    }

    /// Lets the partner be paid for one more fetch, and returns what has been signed before it.
    fn permit(&mut self, size: ByteCount) -> ByteCount {
        self.permitted = (self.signed + framed(size) + HANDSHAKE).min(self.most);
        self.signed
    }

    /// Ends that fetch, and returns all that has been signed. Bytes that were paid for later would count for nothing.
    fn stop_paying(&mut self) -> ByteCount {
        self.permitted = self.signed;
        self.signed
    }
}

impl PartnerFlow {
    async fn ask(&mut self, order: Order, within: Duration) -> Result<Answer, MeasurerLost> {
        // It is put back only after a whole exchange, so no answer can be taken for a later order's.
        let mut line = self.line.take().ok_or(MeasurerLost)?;
        let exchange = async {
            line.orders.send(order).await.ok()?;
            line.answers.recv().await
        };
        let answer = timeout(within, exchange).await.ok().flatten().ok_or(MeasurerLost)?;
        self.line = Some(line);
        Ok(answer)
    }

    async fn attach(&mut self) -> Result<Duration, Fault> {
        let Answer::Connected(connected) = self.ask(Order::Connect, timers::CONNECT).await? else {
            return Err(Fault::Partner);
        };
        let (binding, is_new) = connected.ok_or(Fault::Partner)?;
        let credentials = {
            let payer = self.account.payer.lock();
            let attach = |(RelayChannel { key, proof, .. }, terms): &(_, ChannelTerms)| Attach {
                channel: terms.id,
                proof: proof.clone(),
                signature: key.sign(payer.network, &Binding(binding)),
                receipt: None,
            };
            let first = if is_new { 0 } else { self.attached };
            self.attached = payer.channels.len();
            payer.channels[first..].iter().map(attach).collect()
        };
        // A claim that was shown early would use up the whole team's window of priority.
        let claim = (self.connects > 1).then(|| self.claim.clone());
        match self.ask(Order::Attach(credentials, claim), timers::CONNECT).await? {
            Answer::Attached(Some(us)) => Ok(Duration::from_micros(us).min(LONGEST_ROUND_TRIP)),
            _ => Err(Fault::Partner),
        }
    }
}

#[async_trait]
impl Flow for PartnerFlow {
    async fn connect(&mut self, top_up: Option<RelayChannel>) -> Result<Duration, Fault> {
        if let Some(channel) = top_up {
            self.account.payer.lock().add(channel);
        }
        self.connects += 1;
        // A partner that is slow must not make the whole team late.
        timeout(timers::MEASURER_ANSWER, self.attach()).await.unwrap_or(Err(Fault::Partner))
    }

    async fn fetch(&mut self, limits: Limits) -> Fetched {
        let began = Instant::now();
        let before = self.account.payer.lock().permit(limits.size);
        let window = Duration::from_millis(limits.timeout_ms);
        let fetched = match self.ask(Order::Fetch(limits), window + timers::PARTNER_LATE).await {
            Ok(Answer::Fetched(fetched)) => fetched,
            _ => Fetched::nothing(Fault::Partner),
        };
        let took = began.elapsed().min(window);
        let trace = fetched.trace.within(limits.size, window);
        let paid = self.account.payer.lock().stop_paying() - before;
        let admitted = ByteCount(paid.0 - paid.0 / 64).saturating_sub(HANDSHAKE).min(limits.size);
        Fetched {
            trace: trace.raised_to(admitted, took),
            fault: fetched.fault.map(|_| Fault::Partner),
            ..fetched
        }
    }

    async fn finish(&mut self) -> Result<Vec<ChannelUsage>, MeasurerLost> {
        // For what arrived after its last fetch had ended.
        self.account.payer.lock().permit(ByteCount::ZERO);
        let deliveries = match self.ask(Order::Finish, timers::PARTNER_LATE).await {
            Ok(Answer::Finished(deliveries)) => deliveries,
            _ => Vec::new(),
        };
        let mut payer = self.account.payer.lock();
        payer.permitted = ByteCount::ZERO;
        let usage = |((channel, terms), signed): (&(RelayChannel, ChannelTerms), _)| {
            let delivery = deliveries.iter().find(|it| it.unverified().channel == terms.id);
            let delivery = delivery.filter(|signed| signed.verify(payer.network).is_ok());
            ChannelUsage { key: channel.key.clone(), signed, delivery: delivery.cloned() }
        };
        Ok(payer.channels.iter().zip(payer.parts(payer.signed)).map(usage).collect())
    }

    async fn leave(&mut self) {
        self.line = None;
    }

    fn latency(&self) -> Duration {
        self.latency
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{ChannelId, Epoch, Params, SecretKey};

    use super::*;
    use crate::measurer::ClaimWhen;

    const SHARE: ByteCount = ByteCount(10_000_000);

    /// What a lead signs and what it counts, for a partner that answers an order to fetch with these.
    async fn signed_and_counted(said: [Answer; 2]) -> (ByteCount, ByteCount) {
        let network = Authority::new(Params::for_epoch_ms(600_000), Vec::new()).network().id();
        let account = Arc::new(Account::new(network, None, SHARE));
        let (orders, mut ordered) = mpsc::channel(8);
        let (says, heard) = mpsc::channel(1);
        let (answered, answers) = mpsc::channel(1);
        let mut tasks = JoinSet::new();
        tasks.spawn(pay(account.clone(), heard, orders.clone(), answered));
        let claim = PriorityClaim { epoch: Epoch(1), channel: ChannelId([0; 32]) };
        let mut flow = PartnerFlow {
            line: Some(Line { orders, answers, _tasks: tasks }),
            account: account.clone(),
            claim: Signed::new(network, &SecretKey::from_seed([1; 32]), claim),
            connects: 0,
            attached: 0,
            latency: Duration::ZERO,
        };
        let partner = async {
            ordered.recv().await;
            for answer in said {
                says.send(answer).await.ok();
                sleep(Duration::from_secs(1)).await;
            }
        };
        let limits =
            Limits { size: SHARE, largest: SHARE, timeout_ms: 35_000, claim: ClaimWhen::Now };
        let (fetched, ()) = tokio::join!(flow.fetch(limits), partner);
        (account.signed(), fetched.trace.bytes())
    }

    #[tokio::test(start_paused = true)]
    async fn a_partner_is_paid_only_for_bytes_that_count_whenever_it_asks() {
        let nothing = || Answer::Fetched(Fetched::nothing(Fault::Partner));
        let (signed, counted) = signed_and_counted([Answer::Owes(SHARE), nothing()]).await;
        assert_eq!(signed, SHARE);
        assert!(counted.0 > SHARE.0 / 50 * 49, "{counted}");
        let late = signed_and_counted([nothing(), Answer::Owes(SHARE)]).await;
        assert_eq!(late, (ByteCount::ZERO, ByteCount::ZERO));
    }
}
