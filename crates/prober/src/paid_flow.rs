//! One machine's or partner's flow to a relay, with its channels and its share of each fetch.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use tollgate_protocol::{ByteCount, ChannelId, Contact, Rate};

use crate::channels::{Holder, PaidChannel};
use crate::fault::Fault;
use crate::measurer::{ClaimWhen, Fetched, Flow, Limits};
use crate::pool::Machine;
use crate::round::ProbeRound;
use crate::team::Account;

pub struct PaidFlow<'a> {
    pub flow: Box<dyn Flow>,
    pub member: Member<'a>,
    /// Its share of each fetch is in proportion to this.
    pub weight: Rate,
    pub contact: Contact,
    /// The first channel, and any that was added for a pull.
    pub channels: Vec<PaidChannel>,
    /// How many of them the flow has been given.
    pub given: usize,
    pub hop_channel: Option<ChannelId>,
    /// The shortest round trip so far, or why it is not connected.
    pub round_trip: Result<Duration, Fault>,
}

/// Who makes a flow.
pub enum Member<'a> {
    Own(&'a Machine),
    Partner(Arc<Account>),
}

/// One thing that all of a target's flows do at once. It counts the prober's own machines that are not done.
pub struct Step(watch::Sender<usize>);

impl Step {
    pub fn of(flows: &[PaidFlow]) -> Self {
        Self(watch::Sender::new(flows.iter().filter(|paid| paid.is_own()).count()))
    }

    /// Does one flow's part. A partner, which has an `account`, is late once the prober's own machines are done.
    pub async fn take<T>(
        &self,
        account: Option<Arc<Account>>,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let Some(account) = account else {
            let done = work.await;
            self.0.send_modify(|left| *left -= 1);
            return Some(done);
        };
        let due = async { self.0.subscribe().wait_for(|&left| left == 0).await.is_ok() };
        account.patience.wait(due, work).await
    }
}

impl PaidFlow<'_> {
    pub fn is_own(&self) -> bool {
        matches!(self.member, Member::Own(_))
    }

    pub fn holder(&self) -> Holder {
        if self.is_own() { Holder::Own } else { Holder::Partner }
    }

    pub fn account(&self) -> Option<Arc<Account>> {
        match &self.member {
            Member::Own(_) => None,
            Member::Partner(account) => Some(account.clone()),
        }
    }

    fn note_lost(&self) {
        if let Member::Own(machine) = self.member {
            machine.note_lost();
        }
    }

    /// What its channels can pay for.
    pub fn funds(&self) -> ByteCount {
        self.channels.iter().map(|channel| channel.funds).sum()
    }

    /// The same, less the origin's framing.
    pub fn payload_funds(&self) -> ByteCount {
        let ByteCount(funds) = self.funds();
        ByteCount(funds - funds / 128)
    }

    /// Its part of a fetch by a team with this `whole` weight.
    pub fn part_of(
        &self,
        whole: Rate,
        sizes: [ByteCount; 2],
        timeout: Duration,
        claim: ClaimWhen,
    ) -> Limits {
        let [size, largest] = sizes.map(|bytes| share(bytes, self.weight, whole));
        let claim = match claim {
            ClaimWhen::Under { rate, period_ms } => {
                ClaimWhen::Under { rate: rate.part(self.weight, whole), period_ms }
            }
            other => other,
        };
        Limits { size, largest, timeout_ms: timeout.as_millis() as u64, claim }
    }

    /// Fetches so that its trace begins after this `delay`.
    pub async fn fetch_in(&mut self, delay: Duration, limits: Limits) -> Fetched {
        if delay > self.flow.latency() {
            sleep(delay - self.flow.latency()).await;
        }
        self.fetch(limits).await
    }

    /// Connects, unless it is connected, and attaches the channels that are new.
    pub async fn connect(&mut self) {
        loop {
            let top_up = self.channels.get(self.given).map(|channel| channel.payment.clone());
            self.given += usize::from(top_up.is_some());
            let measured = self.flow.connect(top_up).await;
            self.round_trip = measured.map(|now| self.round_trip.unwrap_or(now).min(now));
            if measured == Err(Fault::Machine) {
                self.note_lost();
            }
            if measured.is_err() || self.given == self.channels.len() {
                return;
            }
        }
    }

    /// Opens its stream to the origin. A machine dials again by itself if a full relay has evicted it, and a partner
    /// must be told to.
    pub async fn open_stream(&mut self, limits: Limits) -> Option<Fault> {
        let fault = self.fetch(limits).await.fault;
        if fault.is_none() || self.is_own() || self.round_trip.is_err() {
            return fault;
        }
        self.connect().await;
        self.fetch(limits).await.fault
    }

    pub async fn fetch(&mut self, limits: Limits) -> Fetched {
        if let Err(fault) = self.round_trip {
            return Fetched::nothing(fault);
        }
        let fetched = self.flow.fetch(limits).await;
        if fetched.fault == Some(Fault::Machine) {
            self.round_trip = Err(Fault::Machine);
            self.note_lost();
        }
        fetched
    }

    pub async fn finish(&mut self, round: &ProbeRound) {
        for (known, now) in
            self.channels.iter_mut().zip(self.flow.finish().await.unwrap_or_default())
        {
            round.prober.wallet.resume(now.key.id(), now.total());
            known.usage = now;
        }
    }
}

pub fn share(bytes: ByteCount, part: Rate, whole: Rate) -> ByteCount {
    let share = u128::from(bytes.0) * u128::from(part.0) / u128::from(whole.0.max(1));
    ByteCount(u64::try_from(share).unwrap_or(u64::MAX))
}
