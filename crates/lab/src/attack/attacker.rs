//! What every attacker has: money, routes to the ledger, relays to cheat, and a way to report to the lab.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use rand::seq::IndexedRandom;
use tollgate_checker::{Entry, Recorder};
use tollgate_protocol::{
    AccountTx, Action, Amount, BlindedNote, ByteCount, ChannelId, ChannelState, ChannelTerms,
    Claims, Contact, Denomination, Network, Note, NoteRequest, Pay, ProberId, Proof, Purchase,
    Receipt, Refusal, RelayId, SecretKey, Signed, Transaction, TxResult, Withdrawal,
};
use tollgate_uplink::{Backoff, CallError, Route, Uplink};

use super::{AttackEvent, AttackTarget};
use crate::population::Member;
use crate::scenario::Adversary;

/// One member of an adversary's group.
#[derive(Clone)]
pub struct Attacker {
    /// Who it is.
    pub member: Member,
    /// What it does.
    pub adversary: Adversary,
    /// How many are in its group, which share the work of a flood.
    pub accomplices: usize,
    /// Its own key, with money and whatever stake it has.
    pub key: SecretKey,
    /// The last moment of the scenario, after which it leaves everyone in peace.
    pub until: f64,
    /// The ring's probers.
    pub ring_probers: BTreeSet<ProberId>,
    /// The address that it connects from.
    pub source: Option<std::net::IpAddr>,
    /// The network.
    pub network: Network,
    /// A recorded route to each validator.
    pub routes: Vec<Arc<dyn Route>>,
    /// The relays that it knows of now.
    pub victims: Arc<dyn Fn() -> Vec<Victim> + Send + Sync>,
    /// Whom it is to go for.
    pub attack_target: AttackTarget,
    /// The scenario's time, in epochs.
    pub clock: Arc<dyn Fn() -> f64 + Send + Sync>,
    /// What it would have used as an honest user.
    pub demand_bps: f64,
    /// About how many receipts honest relays submit in an epoch.
    pub honest_receipts: usize,
    /// Hears of every receipt that it really signs.
    pub recorder: Recorder,
    /// Hears what it tried, and what came of it.
    pub tell: Arc<dyn Fn(AttackEvent) + Send + Sync>,
}

/// A relay to cheat.
#[derive(Clone, Debug)]
pub struct Victim {
    /// Who it is.
    pub id: RelayId,
    /// How to reach it, and a destination beyond. The full form has no such thing.
    pub way: Option<(Contact, std::net::SocketAddr)>,
}

/// A channel that an attacker has opened.
#[derive(Clone)]
pub(super) struct Channel {
    pub key: SecretKey,
    pub terms: ChannelTerms,
    pub proof: Proof,
}

impl Attacker {
    pub(super) fn uplink(&self) -> Uplink {
        Uplink::new(self.network.clone(), self.routes.clone())
    }

    pub(super) fn epoch_length(&self) -> Duration {
        Duration::from_millis(self.network.params().epoch_ms)
    }

    pub(super) fn victim(&self) -> anyhow::Result<Victim> {
        (self.victims)().choose(&mut rand::rng()).cloned().context("it knows no relay")
    }

    /// Reports a trick that must never work.
    pub(super) fn tried(&self, trick: &str, worked: bool) {
        (self.tell)(AttackEvent::Tried {
            kind: self.adversary.name.clone(),
            trick: trick.into(),
            worked,
        });
    }

    pub(super) fn flooded(&self, receipts: usize) -> AttackEvent {
        AttackEvent::Flooded { kind: self.adversary.name.clone(), receipts }
    }

    /// Buys a note for each of these keys.
    pub(super) async fn notes(
        &self,
        wanted: Vec<(SecretKey, Denomination)>,
    ) -> anyhow::Result<Vec<(Note, SecretKey)>> {
        let uplink = self.uplink();
        uplink.tip().await?;
        let era = self.network.era();
        let blinded_notes: Vec<_> =
            wanted.iter().map(|(key, _)| BlindedNote::new(key, era)).collect();
        let request = |(blinded_note, (_, denomination)): (&BlindedNote, &(_, _))| NoteRequest {
            denomination: *denomination,
            blinded: blinded_note.blind(self.network.id()),
        };
        let withdraw = Action::Withdraw(Withdrawal::new(
            era,
            blinded_notes.iter().zip(&wanted).map(request).collect(),
        ));
        let order = uplink.sign_order(&self.key, withdraw).await?;
        submit_retrying(|| uplink.submit(order.clone())).await?;
        let notes = submit_retrying(|| uplink.notes(&blinded_notes)).await?;
        Ok(notes.into_iter().zip(wanted.into_iter().map(|(key, _)| key)).collect())
    }

    /// Opens a channel that can pay for at least so much, or else for the most that one can.
    pub(super) async fn open(&self, relay: RelayId, bytes: u64) -> anyhow::Result<Channel> {
        let price = Amount(bytes).saturating_add(self.network.params().open_fee);
        let largest = Denomination::LARGEST;
        let size = Denomination::all().find(|size| size.value() > price).unwrap_or(largest);
        let count = (price.0 / size.value().0 + 1).min(Note::MAX_AT_ONCE as u64);
        let deposit = (Amount(count * size.value().0) - self.network.params().open_fee).buys();
        let uplink = self.uplink();
        let pay =
            self.payment(&uplink, &self.key, &[], Purchase::Channel { relay, deposit }).await?;
        Ok(self.buy(&uplink, &self.key, pay).await?)
    }

    /// A payment from its own account, since it has nothing to hide.
    pub(super) async fn payment(
        &self,
        uplink: &Uplink,
        purse: &SecretKey,
        notes: &[(Note, SecretKey)],
        purchase: Purchase,
    ) -> Result<Pay, CallError> {
        let valid_through =
            submit_retrying(|| uplink.tip()).await?.epoch.plus(AccountTx::LIFE_EPOCHS);
        Ok(Pay::new(self.network.id(), purse.id(), valid_through, rand::random(), notes, purchase))
    }

    pub(super) async fn buy(
        &self,
        uplink: &Uplink,
        purse: &SecretKey,
        pay: Pay,
    ) -> Result<Channel, CallError> {
        let (payment, key) = pay.sign(self.network.id(), purse);
        let answer = submit_retrying(|| uplink.submit(payment.clone())).await?;
        let terms = answer.result.channel(key.id()).ok_or(CallError::Forged)?.terms;
        self.recorder.record(Entry::NoUser(terms.id));
        Ok(Channel { key, terms, proof: answer.proof })
    }

    pub(super) fn sign(&self, channel: &Channel, total: u64) -> Receipt {
        self.recorder.signed(channel.terms.id, ByteCount(total));
        *Receipt::sign(self.network.id(), &channel.key, ByteCount(total))
    }

    pub(super) fn claims(&self, receipts: Vec<Receipt>) -> Transaction {
        let claims = Claims { receipts, close: Vec::new() };
        Transaction::Claims(Signed::new(self.network.id(), &self.key, claims))
    }

    /// Submits receipts, and returns why each was refused, if it was.
    pub(super) async fn claim(
        &self,
        receipts: Vec<Receipt>,
    ) -> Result<Vec<Option<Refusal>>, CallError> {
        let uplink = self.uplink();
        let mut verdicts = vec![None; receipts.len()];
        let claims = self.claims(receipts);
        let TxResult::Saved { refused, .. } =
            submit_retrying(|| uplink.submit(claims.clone())).await?.result
        else {
            return Err(CallError::Forged);
        };
        for (place, refusal) in refused {
            *verdicts.get_mut(usize::from(place)).ok_or(CallError::Forged)? = Some(refusal);
        }
        Ok(verdicts)
    }

    pub(super) async fn read(&self, id: ChannelId) -> anyhow::Result<ChannelState> {
        let uplink = self.uplink();
        let mut states = submit_retrying(|| uplink.channels(vec![id])).await?;
        states.pop().flatten().context("the channel is gone")
    }

    /// Sends a transaction to every validator at once, and does not care what they say.
    pub(super) async fn broadcast(&self, transaction: &Transaction) {
        let uplinks =
            self.routes.iter().map(|route| Uplink::new(self.network.clone(), vec![route.clone()]));
        join_all(uplinks.map(|uplink| async move { uplink.submit(transaction.clone()).await }))
            .await;
    }

    /// Sleeps until so long before the end of the ledger's epoch, or of the next if that is past.
    pub(super) async fn before_epoch_ends(&self, lead: Duration) -> Result<(), CallError> {
        let uplink = self.uplink();
        let tip = uplink.tip().await?;
        let left = Duration::from_millis(tip.epoch_ends.ms_since(uplink.now().unwrap_or(tip.time)));
        let wait =
            left.checked_sub(lead).unwrap_or((left + self.epoch_length()).saturating_sub(lead));
        tokio::time::sleep(wait).await;
        Ok(())
    }
}

/// Repeats a call a few times while nobody answers it.
async fn submit_retrying<T, F>(call: impl Fn() -> F) -> Result<T, CallError>
where
    F: Future<Output = Result<T, CallError>>,
{
    let mut backoff = Backoff::default();
    for _ in 0..5 {
        match call().await {
            Err(CallError::Unanswered(_) | CallError::Forged) => backoff.pause().await,
            answer => return answer,
        }
    }
    call().await
}
