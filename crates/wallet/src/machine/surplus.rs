//! The way back to the account, for notes and purses that the wallet does not need.
//!
//! A spare note is deposited as it is. A purse cannot pay the account without naming its owner, so it makes a
//! *refund*: it withdraws blind notes, which the account deposits at an unrelated moment. The purse's own memo says
//! which notes those are, so that the phrase finds them, and is erased afterwards.
//!
//! Every deposit also counts itself in the account's memo. So another device knows when to doubt its notes and
//! purses, and a stranger's payment cannot make it ask about them.

use std::time::Duration;

use rand::RngExt;
use tollgate_protocol::{Amount, Denomination, Memo, Note};

use super::{Job, Machine, REVIEW_PAUSE, Reply, Request, Usage};
use crate::call::{Answer, Call};
use crate::error::WalletError;
use crate::record::{Lane, NoteId, NoteState, Purse, PurseId};
use crate::refund::{Refund, RefundStage, RefundStep, RefundTerms};

impl Machine {
    /// Starts a purse's refund if one is due, or takes it a step on. Says whether it has made a call.
    pub(super) fn plan_refund(&mut self, id: PurseId) -> bool {
        let job = Job::Refund(id);
        let last = self.record.purses[&id].refund.clone();
        let (refund, step) = match last {
            Some(refund) if refund.stage != RefundStage::Over => {
                let is_old = refund.terms.era < self.now.era;
                let step = match refund.stage {
                    RefundStage::Reclaiming => RefundStep::Reclaim,
                    RefundStage::InDoubt => RefundStep::Ask,
                    _ if is_old => RefundStep::Ask,
                    RefundStage::Paid => RefundStep::Mint,
                    _ => return false,
                };
                (refund, step)
            }
            _ => match (self.new_refund(id), self.valid_through(), last) {
                (Some(refund), Some(valid_through), last) => {
                    let replaces = last.map(|last| last.memo);
                    (refund, RefundStep::Withdraw { replaces, valid_through })
                }
                (None, _, Some(last)) if self.is_return_due(job) => (last, RefundStep::Erase),
                _ => return false,
            },
        };
        let may_start = self.may_start(job);
        if may_start {
            self.overtake(Job::Channels(id));
            self.start(
                job,
                Call::Refund { purse: id, refund: refund.into(), step, era: self.now.era },
            );
        }
        may_start
    }

    /// A surplus goes in whole notes of one size, since an odd amount would join its purse to the account.
    fn new_refund(&mut self, id: PurseId) -> Option<Refund> {
        let balance = self.record.purses[&id].balance;
        let mut sizes = Denomination::split(balance).take(Note::MAX_AT_ONCE).peekable();
        let size = *sizes.peek()?;
        let amount = if self.is_collecting() {
            sizes.map(Denomination::value).sum()
        } else {
            let surplus = self.surplus_in_purses()?;
            let purses = self.record.purses.iter().filter(|(id, _)| id.lane != Lane::Probe);
            let (fullest, _) = purses.max_by_key(|(_, purse)| purse.balance)?;
            if *fullest != id || !self.is_return_due(Job::Surplus) {
                return None;
            }
            let count = surplus.0.div_ceil(size.value().0) as usize;
            sizes.take(count).filter(|other| *other == size).map(Denomination::value).sum()
        };
        if !self.may_start(Job::Refund(id)) || self.record.doubts.purses.contains(&id) {
            return None;
        }
        let terms = RefundTerms { era: self.now.era, amount, salt: self.random.random() };
        let memo = self.keys.seal_refund(&terms, self.random.random());
        Some(Refund { memo, terms, stage: RefundStage::Paid })
    }

    pub(super) fn handle_refund(&mut self, call: Call, answer: Answer) {
        let Call::Refund { purse: id, refund, step, era } = call else { return };
        let Some(purse) = self.record.purses.get_mut(&id) else { return };
        let stage = match (step, answer) {
            (RefundStep::Withdraw { .. }, Answer::Refund(notes)) => {
                purse.balance = purse.balance.saturating_sub(refund.terms.amount);
                Some(notes.map_or(RefundStage::Paid, RefundStage::Held))
            }
            (RefundStep::Mint, Answer::Refund(Some(notes))) => Some(RefundStage::Held(notes)),
            // Opening a deposited note would link the purse, and one can be deposited until its era is over.
            (RefundStep::Ask, Answer::Notes(spent)) if spent.is_empty() => {
                Some(if refund.terms.era < era {
                    RefundStage::Reclaiming
                } else {
                    RefundStage::Paid
                })
            }
            (RefundStep::Ask | RefundStep::Reclaim, _) => {
                self.record.may_lack_credit = true;
                self.doubt_purse(id);
                self.doubt_account();
                Some(RefundStage::Over)
            }
            (RefundStep::Erase, Answer::Refund(_)) => None,
            _ => return self.doubt_purse(id),
        };
        let refund = stage.map(|stage| Refund { stage, ..*refund });
        self.record.purses.entry(id).or_default().refund = refund;
        self.save();
    }

    /// Takes the memo that was read with a purse's balance.
    pub(super) fn take_purse_memo(&mut self, id: PurseId, memo: Option<Memo>) {
        let Some(purse) = self.record.purses.get_mut(&id).filter(|it| it.memo() != memo) else {
            return;
        };
        let open = |memo| {
            Some(Refund { memo, terms: self.keys.open_refund(&memo)?, stage: RefundStage::InDoubt })
        };
        purse.refund = memo.and_then(open);
        self.record.may_lack_credit = true;
        self.doubt_account();
    }

    /// Another run has deposited notes, which may be the stock's or any purse's.
    pub(super) fn doubt_deposited(&mut self) {
        self.record.doubts.all_purses = true;
        self.record.may_lack_credit = true;
        for id in Vec::from_iter(self.record.purses.keys().copied()) {
            let refund = self.record.purses.get_mut(&id).and_then(|purse| purse.refund.as_mut());
            if let Some(refund) = refund.filter(|refund| refund.stage != RefundStage::Over) {
                refund.stage = RefundStage::InDoubt;
            }
            if self.calls.contains_key(&Job::Refund(id)) {
                self.doubt_purse(id);
            }
        }
    }

    /// The notes to deposit now.
    pub(super) fn due_deposit(&mut self) -> Vec<(NoteId, Note)> {
        let leaving = self.record.notes.iter().filter_map(|(index, state)| match state {
            NoteState::Leaving(note) => Some((NoteId::Stock(*index), *note)),
            _ => None,
        });
        let mut due = Vec::from_iter(leaving.take(Note::MAX_AT_ONCE));
        let is_ready = |(id, purse): (&PurseId, &Purse)| {
            Some((*id, purse.refund.as_ref()?.to_deposit(self.now.era)?))
        };
        for (id, notes) in Vec::from_iter(self.record.purses.iter().filter_map(is_ready)) {
            let is_needed = self.requests.values().any(|waiting| waiting.has_looked);
            if (self.is_return_due(Job::Deposit(id)) || is_needed) && due.is_empty() {
                // Notes that are shown after their era can come back only by being opened, which links the purse.
                let is_recent = |at| self.now.instant < at + 2 * REVIEW_PAUSE;
                if self.reading.as_ref().is_some_and(|reading| is_recent(reading.at)) {
                    due = notes;
                } else {
                    self.wants_review = true;
                }
            }
        }
        due
    }

    /// How much of the stock should go back now. A surplus in purses goes first, since that may leave none.
    pub(super) fn due_from_stock(&mut self) -> Amount {
        let held = self.record.in_notes();
        let needed = self.requests.values().filter_map(|waiting| match waiting.request {
            Request::Release(amount) => Some(self.to_send(amount)),
            Request::Collect => Some(Amount(u64::MAX)),
            _ => None,
        });
        if let Some(needed) = needed.max() {
            let can_cover = self.is_collecting() || needed <= self.record.in_account() + held;
            let lacking = needed.saturating_sub(self.record.in_account()).min(held);
            return if can_cover { lacking } else { Amount::ZERO };
        }
        let Some(limit) = self.limit() else { return Amount::ZERO };
        let surplus = (held + self.record.in_purses()).saturating_sub(limit);
        let is_due = surplus > Amount::ZERO && self.is_return_due(Job::Surplus);
        if is_due && self.surplus_in_purses().is_none() { surplus.min(held) } else { Amount::ZERO }
    }

    /// The ledger has said that these notes are unspent. A user's later ones then are too.
    pub(super) fn begin_leaving(&mut self, unspent: &[u32]) {
        let mut due = self.due_from_stock();
        let is_in_order = !self.record.outline.is_prober;
        let is_collecting = self.is_collecting();
        for (index, state) in &mut self.record.notes {
            if due == Amount::ZERO || !(is_in_order || unspent.contains(index)) {
                break;
            }
            match *state {
                NoteState::Held(note) | NoteState::Leaving(note) => {
                    *state = NoteState::Leaving(note);
                }
                // Its purse has been seen with it, and would otherwise have to pay for a pass.
                NoteState::Shown(note, _) if is_collecting => *state = NoteState::Leaving(note),
                _ => break,
            }
            due = due.saturating_sub(state.value());
        }
    }

    /// Whether the first note should now be asked about, so that it can leave.
    pub(super) fn is_stock_to_leave(&mut self) -> bool {
        if self.due_from_stock() == Amount::ZERO {
            return false;
        }
        match self.record.notes.values().next().copied() {
            Some(NoteState::Held(_)) => true,
            Some(NoteState::Shown(..)) if self.is_collecting() => true,
            Some(NoteState::Shown(_, purse)) if self.may_flush(purse) => {
                self.flush(purse);
                false
            }
            _ => false,
        }
    }

    pub(super) fn finish_releases(&mut self) {
        for id in self.waiting(|waiting| matches!(waiting.request, Request::Release(_))) {
            let Request::Release(amount) = self.requests[&id].request else { continue };
            let record = &self.record;
            let needed = self.to_send(amount);
            let available = self.releasable();
            let is_moving = record.is_in_doubt() || self.has_orders();
            if needed <= record.in_account() {
                self.finish(id, Ok(Reply::Done));
            } else if available < needed && !is_moving {
                self.finish(id, Err(WalletError::Empty { needed, available }));
            }
        }
    }

    /// The account, and the notes that can go back to it without linking it to a purse.
    pub(crate) fn releasable(&self) -> Amount {
        let free = self.record.notes.values().take_while(|note| note.purse().is_none());
        self.record.in_account() + free.map(|note| note.value()).sum()
    }

    /// What the account must have to send this much. Emptying it may be free.
    fn to_send(&self, amount: Amount) -> Amount {
        let is_all = amount == self.record.in_account() + self.record.in_notes();
        if is_all { amount } else { amount.saturating_add(self.params.transfer_fee()) }
    }

    /// What purses should refund, if they alone hold more than the limit. It leaves room for a note.
    fn surplus_in_purses(&self) -> Option<Amount> {
        let limit = self.limit()?;
        let held = self.record.in_purses();
        (held > limit).then(|| held + Denomination::LARGEST.value() - limit)
    }

    /// The most that a user keeps in notes and purses together: a note for each lane and a spare.
    pub(super) fn limit(&self) -> Option<Amount> {
        let Usage::Client { has_two_lanes } = self.usage else { return None };
        Some(Amount((2 + u64::from(has_two_lanes)) * Denomination::LARGEST.value().0))
    }

    /// Each step waits for up to an hour, so that its time does not join it to the last.
    fn is_return_due(&mut self, job: Job) -> bool {
        self.is_collecting() || self.is_due(job, Duration::ZERO, self.day() / 24)
    }
}
