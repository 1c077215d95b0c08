//! What has been asked of an account, what was signed for it, and how that ended. It does no I/O and has no clock.
//!
//! 1. A transaction is [saved](Outbox::unsaved) before it is sent. It is pending until the ledger certifies that it
//!    ran, or that another took its nonce. A refusal does not end it, since anyone who kept it can send it again.
//! 2. A request is signed for again only once its last transaction can never run. So it runs at most once, however
//!    often it is made.
//! 3. Every new transaction takes the account's next nonce. Of it and those that have not run, at most one ever does.
//! 4. A command that is killed takes its request's id with it. Its payment stays *unreported*, and answers the next
//!    equal request that has no id of its user's choosing.
//! 5. What was confirmed in a block that a restart has lost is pending again, until the new log says that it never
//!    ran. That log takes nothing that was signed for the old one, so rule 2 holds across a loss.
//! 6. Every new transfer has a [name](crate::names), so rule 2 holds even if this record is lost.

pub(crate) mod list;

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    AccountId, AccountState, AccountTx, Action, Amount, ByteCount, Digest, Epoch, EraNumber,
    Network, NetworkId, Period, Refusal, RelayId, SecretKey, Signed, Timestamp,
};
use tollgate_uplink::CallError;

pub(crate) use crate::confirmation::Confirmation;
use crate::error::PaymentError;
use crate::gift::Gift;

/// How long a payment that is asked for again may be taken for a repeat.
const DAY_MS: u64 = 24 * 60 * 60 * 1000;

pub(crate) type Order = Signed<AccountTx>;

/// An account, and an epoch in which it was so.
pub(crate) type Reading = (AccountState, Epoch);

/// Names something that is to be done once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub(crate) Digest);

impl RequestId {
    /// Ends every id that no release from before version 3 can have used.
    const RECENT: &[u8; 8] = b"since v3";

    /// One that has never been used.
    pub fn random() -> Self {
        Self(Digest(tollgate_runtime::random())).tagged_as_recent()
    }

    /// That of a page's form, from the random token that the form was drawn with.
    pub fn of_form(token: &str) -> Self {
        Self::of("form", &token).tagged_as_recent()
    }

    /// The one that a user has given this name.
    pub fn named(name: &str) -> Self {
        Self::of("name", &name)
    }

    /// That of taking the gift in this account.
    pub fn of_gift(account: AccountId) -> Self {
        Self::of("gift", &account)
    }

    /// That of collecting one period of an allowance.
    pub(crate) fn of_period(period: &Period) -> Self {
        Self::of("period", period).tagged_as_recent()
    }

    pub(crate) fn of(kind: &str, value: &impl BorshSerialize) -> Self {
        Self(Digest::of("tollgate/request/1", &(kind, value)))
    }

    /// Whether it may have been paid [before payments had names](crate::old_payments).
    pub(crate) fn may_be_old(self) -> bool {
        !self.0.0.ends_with(Self::RECENT)
    }

    fn tagged_as_recent(self) -> Self {
        let mut bytes = self.0.0;
        bytes[size_of::<Digest>() - Self::RECENT.len()..].copy_from_slice(Self::RECENT);
        Self(Digest(bytes))
    }
}

/// Something that moved credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Event {
    Sent {
        amount: Amount,
        to: AccountId,
    },
    Gave {
        amount: Amount,
    },
    Redeemed {
        amount: Amount,
    },
    /// One period of an allowance, after its first.
    Allowance {
        amount: Amount,
    },
    Channel {
        relay: RelayId,
        signed_bytes: ByteCount,
        fee: Amount,
    },
    /// A stake or a vote, which does no harm if it runs twice.
    Other,
}

/// What is known of a transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It may have run, or may yet, and the ledger can still say which.
    Pending,
    /// It ran.
    #[default]
    Done,
    /// It never ran, and never can.
    NotDone,
    /// It has expired, and the ledger no longer remembers whether it ran.
    Unknown,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Entry {
    pub id: Digest,
    /// Rises with each change.
    pub version: u32,
    pub request: RequestId,
    /// When its outcome was learnt, or when it was signed if it is known to have ended long before that.
    pub time: Timestamp,
    pub event: Event,
    pub outcome: Outcome,
    pub order: Option<Order>,
    /// The gift that it takes.
    pub gift: Option<Gift>,
    /// Whether no user has yet been told how it ended.
    pub is_unreported: bool,
    /// Whether a refusal or a listing has mentioned this payment. If so, never match it to a list's line, and ask
    /// before making an equal payment.
    pub was_mentioned: bool,
    /// When a refusal last mentioned it. The same command on that day answers the question, and a later one does not.
    pub asked: Option<Timestamp>,
    /// If it pays a line of a list, the request of that list's last line.
    pub list_end: Option<RequestId>,
    /// The [serial](crate::names) in its name. An entry with one and no order only says that the serial is used.
    pub serial: Option<u32>,
    /// Set while it is done, unless the first release recorded that.
    pub confirmation: Option<Confirmation>,
    /// Whether a restart lost the block that confirmed it, and no other has since.
    pub is_lost: bool,
}

/// Who asks for a transfer, which decides what unreported payments may answer it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// Someone who will give the same id if they ask again.
    KeepsId,
    /// A command whose id dies with it.
    Command,
    /// A line of the list whose last line has this request.
    List(RequestId),
}

/// What to do next for a request.
pub(crate) enum Step {
    Sign,
    Send(Digest, Box<Order>),
    Report,
}

#[derive(Default)]
pub(crate) struct Outbox {
    entries: BTreeMap<Digest, Entry>,
    /// Each request's entry: the only one of them that ran or may run, if any.
    requests: BTreeMap<RequestId, Digest>,
    /// The entries that are pending or unreported.
    open: BTreeSet<Digest>,
    unsaved: BTreeSet<Digest>,
    /// For each payee and amount, the serials that are known to be used, and the entry that says so.
    serials: BTreeMap<(AccountId, Amount), BTreeSet<(u32, Digest)>>,
    /// A request is here once for each caller who is waiting for it.
    awaited: Vec<RequestId>,
    /// Where a saved entry could not be read. It may be any request's.
    damage: Option<String>,
    /// No restart up to this log and era has lost an entry's confirmation.
    followed: Option<(NetworkId, EraNumber)>,
}

/// Signs an account's next transaction.
pub(crate) fn sign(
    network: NetworkId,
    key: &SecretKey,
    (account, epoch): &Reading,
    action: Action,
) -> Order {
    let valid_through = epoch.plus(AccountTx::LIFE_EPOCHS);
    Signed::new(network, key, AccountTx { nonce: account.next_nonce, valid_through, action })
}

/// Whether the ledger would remember for ever that it ran.
pub(crate) fn is_remembered(order: &Order) -> bool {
    order.unverified().action.names().next().is_some()
}

impl Entry {
    pub fn new(id: Digest, request: RequestId, time: Timestamp, event: Event) -> Self {
        Self {
            id,
            version: 0,
            request,
            time,
            event,
            outcome: Outcome::Pending,
            order: None,
            gift: None,
            is_unreported: false,
            was_mentioned: false,
            asked: None,
            list_end: None,
            serial: None,
            confirmation: None,
            is_lost: false,
        }
    }

    /// A gift that has yet to be taken.
    pub fn of_gift(gift: Gift, time: Timestamp) -> Self {
        let request = RequestId::of_gift(gift.account());
        let event = Event::Redeemed { amount: gift.amount() };
        Self { gift: Some(gift), ..Self::new(request.0, request, time, event) }
    }

    /// Its transaction, if that can still run.
    pub fn live_order(&self, epoch: Epoch) -> Option<&Order> {
        let order = self.order.as_ref().filter(|_| self.outcome == Outcome::Pending)?;
        (order.unverified().valid_through >= epoch).then_some(order)
    }

    fn ask_about(&mut self, now: Timestamp) {
        self.was_mentioned = true;
        self.asked = Some(now);
    }

    fn was_just_asked_about(&self, now: Timestamp) -> bool {
        self.asked.is_some_and(|asked| now.ms_since(asked) <= DAY_MS)
    }

    /// Its payee, amount and serial.
    pub fn place_in_series(&self) -> Option<(AccountId, Amount, u32)> {
        let Event::Sent { amount, to } = self.event else { return None };
        Some((to, amount, self.serial?))
    }

    /// Whether its transaction expires too late for the ledger to have taken it yet, as after a loss of epochs.
    fn is_early(&self, epoch: Epoch) -> bool {
        let latest = epoch.plus(AccountTx::LIFE_EPOCHS);
        self.order.iter().any(|it| it.unverified().valid_through > latest)
    }

    /// What to ask the user, if an equal request is as likely to mean a second payment as a repeat.
    pub fn doubt(&self, now: Timestamp) -> Option<String> {
        match self.outcome {
            Outcome::Unknown => Some(
                "an earlier command may have paid the same, and the ledger no longer remembers; \
                 ask the payee, and run this again to pay anyway"
                    .into(),
            ),
            Outcome::Done if now.ms_since(self.time) > DAY_MS || self.was_mentioned => {
                Some(format!(
                    "a command that was cut short paid the same on {}; run this again to pay a second time",
                    self.time.utc()
                ))
            }
            _ => None,
        }
    }
}

impl Outbox {
    /// From the newest version of each saved entry.
    pub fn new(saved: impl IntoIterator<Item = Entry>, damage: Option<String>) -> Self {
        let mut outbox = Self { damage, ..Self::default() };
        saved.into_iter().for_each(|entry| outbox.index(entry));
        outbox
    }

    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    pub fn get(&self, request: RequestId) -> Option<&Entry> {
        self.entries.get(self.requests.get(&request)?)
    }

    /// Adds an entry, or a new version of one.
    pub fn put(&mut self, entry: Entry) {
        let old = self.entries.get(&entry.id);
        if old != Some(&entry) {
            let version = old.map_or(0, |old| old.version) + 1;
            self.unsaved.insert(entry.id);
            self.index(Entry { version, ..entry });
        }
    }

    pub fn change(&mut self, id: Digest, change: impl FnOnce(&mut Entry)) {
        if let Some(mut entry) = self.entries.get(&id).cloned() {
            change(&mut entry);
            self.put(entry);
        }
    }

    /// Takes back each confirmation that a restart has lost, and says whether there was any.
    pub fn follow(&mut self, network: &Network) -> bool {
        let present = (network.log(), network.era());
        if self.followed.replace(present) == Some(present) {
            return false;
        }
        let is_lost = |entry: &&Entry| entry.confirmation.is_some_and(|it| it.is_lost(network));
        let lost = Vec::from_iter(self.entries().filter(is_lost).map(|entry| entry.id));
        for &id in &lost {
            self.change(id, |entry| {
                entry.outcome = Outcome::Pending;
                entry.confirmation = None;
                entry.is_lost = true;
                entry.is_unreported |= entry.gift.is_some();
            });
        }
        !lost.is_empty()
    }

    /// What must be on disk before anything is sent.
    pub fn unsaved(&self) -> Vec<Entry> {
        self.unsaved.iter().map(|id| self.entries[id].clone()).collect()
    }

    pub fn handle_saved(&mut self, saved: &[Entry]) {
        for entry in saved.iter().filter(|entry| self.entries[&entry.id].version == entry.version) {
            self.unsaved.remove(&entry.id);
        }
    }

    /// Notes a caller who waits for a request, and says whether it is the only one.
    pub fn add_waiter(&mut self, request: RequestId) -> bool {
        let is_first = !self.awaited.contains(&request);
        self.awaited.push(request);
        is_first
    }

    pub fn remove_waiter(&mut self, request: RequestId) {
        if let Some(place) = self.awaited.iter().position(|other| *other == request) {
            self.awaited.swap_remove(place);
        }
    }

    pub fn pending(&self) -> impl Iterator<Item = &Entry> {
        self.open.iter().map(|id| &self.entries[id]).filter(|it| it.outcome == Outcome::Pending)
    }

    /// One more than the last serial that is known to be used.
    pub fn next_serial(&self, to: AccountId, amount: Amount) -> u32 {
        let last = self.serials.get(&(to, amount)).and_then(BTreeSet::last);
        last.map_or(0, |(serial, _)| serial + 1)
    }

    /// The serials that other devices have used, and that no list has yet been allowed to repeat.
    pub fn unseen_serials(&self, to: AccountId, amount: Amount) -> Vec<u32> {
        let used = self.serials.get(&(to, amount)).into_iter().flatten();
        let is_unseen = |entry: &Entry| entry.order.is_none() && entry.is_unreported;
        used.filter(|(_, id)| is_unseen(&self.entries[id])).map(|(serial, _)| *serial).collect()
    }

    /// Notes a serial that was used by a payment which is not recorded here.
    pub fn handle_used_serial(
        &mut self,
        to: AccountId,
        amount: Amount,
        serial: u32,
        is_unseen: bool,
    ) {
        let request = RequestId::of("serial", &(to, amount, serial));
        let entry =
            Entry::new(request.0, request, Timestamp::default(), Event::Sent { amount, to });
        self.put(Entry {
            outcome: Outcome::NotDone,
            serial: Some(serial),
            is_unreported: is_unseen,
            ..entry
        });
    }

    /// The requests for this event whose callers went away before they were told how it ended.
    pub fn unreported(&self, event: Event) -> Vec<(RequestId, Outcome)> {
        let entries = self.abandoned().filter(|entry| entry.is_unreported && entry.event == event);
        entries.map(|entry| (entry.request, entry.outcome)).collect()
    }

    /// The accounts that have signed a pending transaction for which nobody waits. Gifts are not among them,
    /// since the wallet goes on taking those.
    pub fn abandoned_signers(&self) -> BTreeSet<AccountId> {
        let abandoned = self.pending().filter(|it| it.gift.is_none() && !self.is_awaited(it));
        abandoned.filter_map(|entry| Some(entry.order.as_ref()?.signer())).collect()
    }

    /// The pending transactions that a reading shows can no longer run. To send one only asks whether it did.
    pub fn decided(&self, signer: AccountId, (account, epoch): &Reading) -> Vec<(Digest, Order)> {
        let is_decided = |order: &Order| {
            let &AccountTx { nonce, valid_through, .. } = order.unverified();
            signer == order.signer() && (account.next_nonce > nonce || *epoch > valid_through)
        };
        let payments = self.pending().filter(|entry| entry.gift.is_none());
        payments.filter_map(|it| Some((it.id, it.order.clone().filter(is_decided)?))).collect()
    }

    /// Takes the ledger's answer to an entry's transaction, which was sent after this reading.
    pub fn handle_answer(
        &mut self,
        id: Digest,
        answer: Result<Confirmation, &CallError>,
        &(ref account, epoch): &Reading,
        now: Timestamp,
    ) -> Outcome {
        self.change(id, |entry| {
            let Some(order) = entry.order.as_ref().map(Signed::unverified) else { return };
            let is_remembered = entry.order.iter().any(is_remembered);
            entry.outcome = match answer.err() {
                None if entry.outcome != Outcome::Done => Outcome::Done,
                _ if entry.outcome != Outcome::Pending => return,
                _ if entry.is_early(epoch) && account.next_nonce > order.nonce => Outcome::NotDone,
                _ if entry.is_early(epoch) => return,
                // The ledger remembers a transaction that ran until it expires, and checks the expiry first.
                Some(&CallError::Refused(Refusal::WrongNonce { expected }))
                    if expected > order.nonce =>
                {
                    Outcome::NotDone
                }
                Some(CallError::Refused(Refusal::TxExpired | Refusal::NameUsed))
                    if is_remembered =>
                {
                    Outcome::NotDone
                }
                Some(CallError::Refused(Refusal::TxExpired)) => Outcome::Unknown,
                // Validators turn away whatever comes from an account that they have forgotten.
                Some(CallError::Unanswered(RpcError::NotAdmitted(_)))
                    if epoch > order.valid_through && !is_remembered =>
                {
                    Outcome::Unknown
                }
                _ => return,
            };
            if !is_remembered || epoch <= order.valid_through {
                entry.time = now;
            }
            entry.confirmation = answer.ok();
            entry.is_lost &= answer.is_err();
        });
        self.entries[&id].outcome
    }

    /// What a request needs, once every [decided](Self::decided) transaction has had its answer.
    pub fn handle_request(
        &mut self,
        request: RequestId,
        action: &Action,
        event: Event,
        origin: Origin,
        now: Timestamp,
    ) -> Result<Step, PaymentError> {
        let is_same = |signed: &Action| {
            signed == action
                || action.transfer().is_some_and(|terms| signed.transfer() == Some(terms))
        };
        let is_equal = |entry: &Entry| {
            entry.event == event && entry.order.iter().any(|it| is_same(&it.unverified().action))
        };
        if self.get(request).is_none_or(|entry| entry.outcome == Outcome::NotDone) {
            let answers = |entry: &&Entry| match origin {
                Origin::KeepsId => event == Event::Other,
                Origin::Command => entry.is_unreported,
                Origin::List(_) => entry.is_unreported && !entry.was_mentioned,
            };
            let Some(earlier) = self.abandoned().filter(answers).find(|entry| is_equal(entry))
            else {
                let is_paid_once = origin != Origin::Command && matches!(event, Event::Sent { .. });
                return match self.damage.as_ref().filter(|_| is_paid_once) {
                    Some(damage) => Err(PaymentError::MayRepeat(format!(
                        "{damage} is damaged, and may have recorded this payment; ask the payee, and delete that \
                         line to pay anyway"
                    ))),
                    None => Ok(Step::Sign),
                };
            };
            if let Some(doubt) = earlier.doubt(now) {
                self.change(earlier.id, |entry| entry.is_unreported = false);
                return Err(PaymentError::MayRepeat(doubt));
            }
            self.change(earlier.id, |entry| entry.request = request);
        }
        let entry = self.get(request).filter(|it| is_equal(it)).ok_or(PaymentError::ReusedId)?;
        match (entry.outcome, &entry.order) {
            (Outcome::Pending, Some(order)) => Ok(Step::Send(entry.id, order.clone().into())),
            (Outcome::Done, _) => Ok(Step::Report),
            _ => Err(PaymentError::Forgotten),
        }
    }

    /// The entries that are pending or unreported, and whose callers have gone.
    fn abandoned(&self) -> impl Iterator<Item = &Entry> {
        self.open.iter().map(|id| &self.entries[id]).filter(|entry| !self.is_awaited(entry))
    }

    fn is_awaited(&self, entry: &Entry) -> bool {
        self.awaited.contains(&entry.request)
    }

    fn index(&mut self, entry: Entry) {
        let id = entry.id;
        if let Some(confirmation) = entry.confirmation {
            self.followed.take_if(|(log, _)| !confirmation.is_of(*log));
        }
        if let Some(old) = self.entries.get(&id)
            && self.requests.get(&old.request) == Some(&id)
        {
            self.requests.remove(&old.request);
        }
        if let Some((to, amount, serial)) = entry.place_in_series() {
            let used = self.serials.entry((to, amount)).or_default();
            if entry.outcome == Outcome::Done || entry.order.is_none() {
                used.insert((serial, id));
            } else {
                used.remove(&(serial, id));
            }
        }
        let weight = |entry: &Entry| match entry.outcome {
            Outcome::NotDone => 0,
            Outcome::Unknown => 1,
            Outcome::Pending => 2,
            Outcome::Done => 3,
        };
        if self.get(entry.request).is_none_or(|other| weight(other) <= weight(&entry)) {
            self.requests.insert(entry.request, id);
        }
        match entry.outcome {
            Outcome::Pending => self.open.insert(id),
            Outcome::Done | Outcome::Unknown if entry.is_unreported => self.open.insert(id),
            _ => self.open.remove(&id),
        };
        self.entries.insert(id, entry);
    }
}
