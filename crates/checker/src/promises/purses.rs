//! A note is spent once and in its own era, a deposit is what was paid for, and a purse keeps every unit.
//!
//! A payment that was sent may have run unanswered, and one that was answered may have run earlier. So the record
//! bounds what a purse holds, in its balance and its channels together:
//!
//! ```text
//! at most   notes sent     - fees answered - totals saved
//! at least  notes answered - fees sent     - totals signed - 64 KiB for each channel's odd change, and once more
//! ```

use std::collections::{BTreeMap, HashMap, HashSet};

use tollgate_protocol::{
    AccountId, Amount, ByteCount, ChannelId, ChannelTerms, Denomination, Digest, EraNumber, Params,
    PublicKey, Purchase, PurseState, Timestamp,
};

use super::{SKEW_MS, Violations};
use crate::Breach;
use crate::entry::Payment;
use crate::history::History;

/// What the record says of notes and purses.
#[derive(Default)]
pub(crate) struct Payments {
    all: HashMap<Digest, Sent>,
    /// When each note was first heard to be reclaimed.
    reclaimed: HashMap<PublicKey, Timestamp>,
    /// When each era was first heard to be running.
    eras: BTreeMap<EraNumber, Timestamp>,
    reads: Vec<(AccountId, PurseState, u64)>,
    /// Accounts that signed a transaction of their own, which may have taken credit out.
    pub debited: HashSet<AccountId>,
}

struct Sent {
    payment: Payment,
    first_sent: Timestamp,
    /// The lowest height at which it was answered.
    ran_by: Option<u64>,
    /// What the answers said of its channel.
    terms: Option<ChannelTerms>,
}

impl Payments {
    pub fn reserve(&mut self, more: usize) {
        self.all.reserve(more);
    }

    pub fn sent(&mut self, payment: Payment, at: Timestamp) {
        let sent = self.entry(payment, at);
        sent.first_sent = sent.first_sent.min(at);
    }

    pub fn ran(
        &mut self,
        payment: Payment,
        terms: Option<ChannelTerms>,
        height: u64,
        at: Timestamp,
    ) {
        let sent = self.entry(payment, at);
        sent.ran_by = Some(sent.ran_by.map_or(height, |earlier| earlier.min(height)));
        sent.terms = sent.terms.into_iter().chain(terms).min_by_key(|terms| terms.deposit);
    }

    pub fn reclaimed(&mut self, note: PublicKey, at: Timestamp) {
        let first = self.reclaimed.entry(note).or_insert(at);
        *first = at.min(*first);
    }

    pub fn era(&mut self, era: EraNumber, at: Timestamp) {
        let first = self.eras.entry(era).or_insert(at);
        *first = at.min(*first);
    }

    pub fn read(&mut self, purse: AccountId, state: PurseState, height: u64) {
        self.reads.push((purse, state, height));
    }

    /// How many notes the ledger was heard to take.
    pub fn notes(&self) -> usize {
        self.answered().map(|sent| sent.payment.notes.len()).sum()
    }

    /// For each channel, all that renewals may have added.
    pub fn renewals(&self) -> HashMap<ChannelId, ByteCount> {
        let mut renewals = HashMap::<_, ByteCount>::new();
        for sent in self.all.values() {
            if let Purchase::Renewal { channel, amount } = sent.payment.purchase {
                let sum = renewals.entry(channel).or_default();
                *sum = sum.saturating_add(amount);
            }
        }
        renewals
    }

    fn entry(&mut self, payment: Payment, at: Timestamp) -> &mut Sent {
        let new = Sent { payment, first_sent: at, ran_by: None, terms: None };
        self.all.entry(new.payment.digest).or_insert(new)
    }

    fn answered(&self) -> impl Iterator<Item = &Sent> {
        self.all.values().filter(|sent| sent.ran_by.is_some())
    }
}

pub(super) fn check(history: &History, params: &Params, violations: &mut Violations) {
    check_notes(&history.payments, violations);
    check_deposits(history, violations);
    let mut purses = HashMap::<AccountId, Vec<&Sent>>::new();
    for sent in history.payments.all.values() {
        purses.entry(sent.payment.purse).or_default().push(sent);
    }
    for (purse, state, height) in &history.payments.reads {
        // One that took no note was funded in some way that is not on the record.
        let is_filled = |sent: &&Vec<&Sent>| sent.iter().any(|sent| !sent.payment.notes.is_empty());
        let Some(sent) = purses.get(purse).filter(is_filled) else { continue };
        let held = wide(state.balance) + wide(state.escrow);
        let (least, most) = bounds(history, params, sent, *height);
        if (held < least && !history.payments.debited.contains(purse))
            || (held > most && !history.credited.contains(purse))
        {
            let detail = format_args!(
                "purse {purse:.12} held {held} at height {height}, and not from {least} to {most}"
            );
            violations.add(Breach::Unconserved, detail);
        }
    }
}

fn check_notes(payments: &Payments, violations: &mut Violations) {
    let mut spent = HashMap::new();
    for sent in payments.answered() {
        let is_earlier = |heard: &Timestamp| heard.plus_ms(SKEW_MS) < sent.first_sent;
        for &(era, key, _) in &sent.payment.notes {
            let purse = sent.payment.purse;
            if *spent.entry((era, key)).or_insert(purse) != purse
                || payments.reclaimed.get(&key).is_some_and(is_earlier)
            {
                violations.add(Breach::Unconserved, format_args!("note {key:.12} was spent twice"));
            }
            if payments.eras.iter().any(|(later, heard)| *later > era && is_earlier(heard)) {
                let detail = format_args!("note {key:.12} was taken after its mint's keys retired");
                violations.add(Breach::Unconserved, detail);
            }
        }
    }
}

fn check_deposits(history: &History, violations: &mut Violations) {
    let renewals = history.payments.renewals();
    let mut opened = HashMap::new();
    for sent in history.payments.answered() {
        let (Purchase::Channel { relay, deposit }, Some(terms)) =
            (sent.payment.purchase, sent.terms)
        else {
            continue;
        };
        let id = terms.id;
        opened.insert(id, deposit);
        if terms.relay != relay {
            let detail = format_args!("channel {id:.12} pays another relay than its client named");
            violations.add(Breach::Overpayment, detail);
        }
    }
    for (id, channel) in &history.channels {
        let Some(terms) = channel.terms else { continue };
        let first = opened.get(id).copied().unwrap_or(channel.least_deposit);
        if terms.deposit > first.saturating_add(renewals.get(id).copied().unwrap_or_default()) {
            let detail = format_args!("channel {id:.12} has a larger deposit than was paid for");
            violations.add(Breach::Overdraft, detail);
        }
    }
    for sent in history.payments.answered() {
        if let (Purchase::Renewal { channel, amount }, Some(terms)) =
            (sent.payment.purchase, sent.terms)
            && terms.deposit
                < opened.get(&channel).copied().unwrap_or_default().saturating_add(amount)
        {
            let detail =
                format_args!("a renewal of channel {channel:.12} did not raise its deposit");
            violations.add(Breach::Unconserved, detail);
        }
    }
}

/// The least and the most that a purse can hold at a read in this block.
fn bounds(history: &History, params: &Params, payments: &[&Sent], height: u64) -> (i128, i128) {
    let odd = wide(Denomination::SMALLEST.value());
    let mut least = -odd;
    let mut most = 0;
    let mut notes_sent = HashSet::new();
    let mut notes_taken = HashSet::new();
    for sent in payments {
        let Payment { notes, purchase, .. } = &sent.payment;
        let worth = |counted: &mut HashSet<_>| -> i128 {
            let new = notes.iter().filter(|(era, key, _)| counted.insert((*era, *key)));
            new.map(|(.., size)| wide(size.value())).sum()
        };
        let fee = wide(purchase.fee(params));
        let has_run = sent.ran_by.is_some_and(|ran| ran < height);
        least += if has_run { worth(&mut notes_taken) - fee } else { -fee };
        most += worth(&mut notes_sent) - if has_run { fee } else { 0 };
        let id = match purchase {
            Purchase::Channel { .. } => sent.terms.map(|terms| terms.id),
            Purchase::Renewal { channel, .. } => Some(*channel),
            Purchase::Pass | Purchase::DatedPass => continue,
        };
        let channel = id.and_then(|id| history.channels.get(&id));
        // Others' receipts are not all on this record.
        let users = channel.filter(|channel| {
            let is_here =
                channel.terms.is_some_and(|terms| !history.elsewhere.contains(&terms.relay));
            is_here && !channel.has_no_user && !channel.named && channel.probe.is_none()
        });
        match (users, purchase) {
            (Some(channel), Purchase::Channel { .. }) => {
                least -= wide(channel.signed.price()) + odd;
                let saved =
                    channel.acks.iter().filter(|ack| ack.height < height).map(|ack| ack.total);
                most -= wide(saved.max().unwrap_or_default().price());
            }
            (Some(_), _) => {}
            (None, _) => least -= wide(purchase.escrow()),
        }
    }
    (least, most)
}

fn wide(amount: Amount) -> i128 {
    amount.0.into()
}
