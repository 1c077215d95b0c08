//! The account and its notes: reading the memo, withdrawing, and reclaiming the notes of an era that is over.

use std::time::Duration;

use rand::RngExt;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    AccountId, AccountState, Amount, ByteCount, Checkpoint, Denomination, Digest, Epoch, EraNumber,
    Note, Refusal,
};

use super::{EPOCHS_UNASKED, Job, Machine, Reading, Reply, Request, Usage, Waiter};
use crate::call::Call;
use crate::error::WalletError;
use crate::gift::Gift;
use crate::record::{Account, Lane, NoteDoubt, NoteId, NoteState, Ordered, Outline, PurseId};
use crate::refund::RefundStage;

/// A user's note is at most this share of her credit, and so is her stock.
const SHARE: u64 = 3;
/// How many notes a user keeps.
const STOCK: u64 = 2;

impl Machine {
    /// Gives a withdrawal the account's newest nonce, which a payment may have moved on. That is safe while the memo
    /// is the one that it was planned from.
    pub(crate) fn renew_nonce(&self, job: Job, call: &mut Call) {
        let is_current = self.calls.get(&job).is_some_and(|flight| !flight.is_overtaken);
        if let (Call::Withdraw { nonce, gift: None, .. }, Some(account)) =
            (call, self.record.account)
            && is_current
        {
            *nonce = account.next_nonce;
        }
    }

    /// The account of the gift that this device has planned a first withdrawal from.
    pub(crate) fn first_gift(&self) -> Option<AccountId> {
        self.record.first_gift.map(|(account, _)| account)
    }

    /// What this device's first withdrawal has taken from the gift in this account, if it has.
    pub(crate) fn joined_with(&self, gift: AccountId) -> Option<Amount> {
        self.record.first_gift.filter(|(account, _)| *account == gift)?.1
    }

    /// Whether the account's memo says that any device's first withdrawal took the gift in this account.
    pub(crate) fn has_key_joined_with(&self, gift: AccountId) -> bool {
        self.record.outline.gift == Digest(gift.0).prefix()
    }

    /// `shortfall` is what the waiting purchases lack in notes.
    pub(super) fn plan_notes(&mut self, shortfall: Amount) {
        let era = self.record.outline.era;
        let are_old = self.has_old_notes();
        let is_stock_to_leave = self.is_stock_to_leave() && shortfall == Amount::ZERO;
        let is_spending =
            self.record.notes.values().any(|note| matches!(note, NoteState::Spending(..)));
        let reclaiming =
            self.record.notes.values().find(|note| matches!(note, NoteState::Reclaiming(..)));
        if let Some(to) = reclaiming.map(|note| note.purse()) {
            let indexes =
                self.notes_that(|note| matches!(note, NoteState::Reclaiming(_, own) if *own == to));
            let indexes = indexes.into_iter().take(Note::MAX_AT_ONCE);
            self.start(Job::Reclaim, Call::Reclaim(era, indexes.collect(), to));
        } else if is_spending {
            // Its answer says more than a question could.
        } else if are_old && !self.record.notes.is_empty() {
            // Everyone's notes grow old at once, so those who can wait do.
            let is_wanted = shortfall > Amount::ZERO
                || self.is_releasing()
                || self.record.is_in_doubt()
                || self.record.outline.is_prober;
            if is_wanted || self.is_due(Job::Reclaim, Duration::ZERO, self.day() / 8) {
                self.ask_about_notes();
            }
        } else if (self.record.doubts.notes > NoteDoubt::None || is_stock_to_leave)
            && !self.record.doubts.account
        {
            self.ask_about_notes();
        }
        let unsigned = self.notes_that(|note| matches!(note, NoteState::Paid(_)));
        if !unsigned.is_empty() && !are_old && self.record.doubts.notes == NoteDoubt::None {
            let indexes = unsigned.into_iter().take(Note::MAX_AT_ONCE);
            self.start(Job::Mint, Call::Mint(era, indexes.collect()));
        }
        self.plan_withdrawal(shortfall);
    }

    pub(super) fn has_old_notes(&self) -> bool {
        self.record.outline.era < self.now.era && !self.record.notes.is_empty()
    }

    pub(super) fn doubt_notes(&mut self, doubt: NoteDoubt) {
        if !self.record.notes.is_empty() {
            self.record.doubts.notes = self.record.doubts.notes.max(doubt);
            self.overtake(Job::Spent);
        }
    }

    fn ask_about_notes(&mut self) {
        let Some(&first) = self.record.notes.keys().next() else {
            self.record.doubts.notes = NoteDoubt::None;
            return;
        };
        let asks_all = self.record.outline.is_prober
            && (self.record.doubts.notes == NoteDoubt::All
                || self.has_old_notes()
                || self.is_releasing());
        let mut asked = self.notes_that(|note| asks_all || note.purse().is_some());
        if !asked.contains(&first) {
            asked.push(first);
        }
        self.start(Job::Spent, Call::Spent(self.record.outline.era, asked));
    }

    pub(super) fn handle_spent(
        &mut self,
        era: EraNumber,
        asked: &[u32],
        spent: &[u32],
        is_overtaken: bool,
    ) {
        if era != self.record.outline.era {
            return;
        }
        let asked_all = self.record.notes.keys().all(|index| asked.contains(index));
        let spent = self.forget_spent(|index| spent.contains(&index));
        let is_settled = if self.record.outline.is_prober {
            asked_all
                || !spent && self.record.doubts.notes < NoteDoubt::All && !self.has_old_notes()
        } else {
            self.record.notes.keys().next().is_none_or(|first| asked.contains(first))
        };
        if is_settled && !is_overtaken || self.record.notes.is_empty() {
            self.record.doubts.notes = NoteDoubt::None;
        } else if spent {
            self.doubt_notes(NoteDoubt::All);
        }
        if is_settled && self.has_old_notes() {
            self.begin_reclaiming();
        } else if is_settled && !is_overtaken {
            self.begin_leaving(asked);
        }
    }

    /// A note that was shown in an order goes to that order's purse, or the log would link the purse to the account.
    fn begin_reclaiming(&mut self) {
        let floor = self.record.outline.floor;
        let fee = self.params.transfer_fee();
        let is_collecting = self.is_collecting();
        for note in self.record.notes.values_mut() {
            let to = note
                .purse()
                .filter(|purse| purse.number >= floor && note.value() > fee && !is_collecting);
            if !matches!(note, NoteState::Spending(..) | NoteState::Reclaiming(..)) {
                *note = NoteState::Reclaiming(note.size(), to);
            }
        }
    }

    /// Drops notes that something other than an answered order has spent, and says whether there were any. They may
    /// be in any purse, or back in the account. One that is in an order waits for that order's answer.
    fn forget_spent(&mut self, is_spent: impl Fn(u32) -> bool) -> bool {
        let count = self.record.notes.len();
        self.record.notes.retain(|index, _| !is_spent(*index));
        let is_any = self.record.notes.len() < count;
        if is_any {
            self.record.doubts.all_purses = true;
            self.doubt_account();
        }
        is_any
    }

    /// A note that was spent meanwhile is passed over, which only the sum shows.
    pub(super) fn handle_reclaimed(
        &mut self,
        indexes: &[u32],
        to: Option<PurseId>,
        state: AccountState,
        checkpoint: Checkpoint,
    ) {
        let notes: Vec<_> = indexes.iter().filter_map(|it| self.record.notes.remove(it)).collect();
        if let Some(purse) = to {
            self.record.may_lack_credit = true;
            let known = self.record.purses.entry(purse).or_default();
            let expected = known.balance + notes.iter().map(|note| note.value()).sum();
            // A purse that the ledger did not know has paid a fee.
            let range = expected.saturating_sub(self.params.transfer_fee())..=expected;
            if range.contains(&state.balance) {
                known.balance = state.balance;
            } else {
                self.record.doubts.all_purses = true;
                self.doubt_account();
            }
            self.doubt_purse(purse);
            self.save();
            return;
        }
        let expected = self.record.in_account() + notes.iter().map(|note| note.value()).sum();
        if state.balance != expected || notes.iter().any(|note| note.size().is_none()) {
            self.record.doubts.all_purses = true;
            self.doubt_account();
        } else if let Some(account) = &mut self.record.account {
            account.balance = expected;
        }
        self.handle_account(state, checkpoint);
        self.save();
    }

    pub(super) fn handle_minted(&mut self, notes: Vec<(u32, Note)>) {
        for (index, note) in notes {
            if let Some(state @ NoteState::Paid(_)) = self.record.notes.get_mut(&index)
                && note.era == self.record.outline.era
            {
                *state = NoteState::Held(note);
            }
        }
        self.save();
    }

    /// Takes a reading of the account, unless it has had a later one: answers can overtake each other.
    pub(super) fn handle_account(&mut self, state: AccountState, checkpoint: Checkpoint) {
        // Within a block, only what takes a nonce can lower the balance.
        let version = |state: &AccountState, checkpoint: &Checkpoint| {
            (checkpoint.rank(), state.next_nonce, state.balance)
        };
        let last = self.reading.as_ref().map(|last| version(&last.state, &last.checkpoint));
        if last > Some(version(&state, &checkpoint)) {
            return;
        }
        let outline = state.memo.and_then(|memo| self.keys.open(&memo)).unwrap_or_default();
        let known = self.record.outline;
        if outline.next < known.next || outline.deposits < known.deposits {
            // The ledger has gone back, or this is an old answer to a transaction that an earlier run made too.
            return self.start_over();
        }
        let own = self.record.ordered.take_if(|ordered| Some(ordered.memo) == state.memo);
        let cost = own.as_ref().map_or(Amount::ZERO, Ordered::withdrawn);
        let deposited = own.as_ref().map_or(Amount::ZERO, Ordered::deposited);
        let before = self.record.account;
        let account = Account { balance: state.balance, next_nonce: state.next_nonce };
        let expected = before.map(|before| Account {
            balance: (before.balance + deposited).saturating_sub(cost),
            next_nonce: before.next_nonce + u64::from(own.is_some()),
        });
        self.record.account = Some(account);
        if outline != self.record.outline {
            self.take_outline(outline, own.as_ref());
        }
        if expected != Some(account) {
            self.doubt_what_may_have_arrived();
        }
        if before != Some(account) {
            self.save();
        }
        self.reading = Some(Reading { state, checkpoint, at: self.now.instant });
    }

    fn take_outline(&mut self, outline: Outline, own: Option<&Ordered>) {
        let known = std::mem::replace(&mut self.record.outline, outline);
        if own.is_none() {
            self.overtake(Job::Withdraw);
            self.record.doubts.all_purses |= known.next < outline.first;
            self.forget_spent(|index| index < outline.first);
            if outline.deposits != known.deposits {
                self.doubt_deposited();
            }
        }
        for (id, _) in own.iter().flat_map(|own| &own.deposit) {
            self.forget_deposited(*id);
        }
        for index in known.next.max(outline.first)..outline.next {
            let ordered = own.and_then(|own| own.notes.iter().find(|(it, _)| *it == index));
            self.record.notes.insert(index, NoteState::Paid(ordered.map(|(_, size)| *size)));
        }
        if own.is_none() {
            self.doubt_notes(NoteDoubt::All);
        } else if self.is_withdrawal_old && self.is_verifying {
            self.doubt_notes(NoteDoubt::First);
        }
        let total = self.record.in_account() + self.record.in_notes();
        if let Some((gift, taken @ None)) = &mut self.record.first_gift
            && outline.gift == Digest(gift.0).prefix()
            && own.is_some()
        {
            *taken = Some(total);
        }
        self.prepaid.clear();
        if outline.is_swept {
            self.end_sweep();
        }
    }

    fn forget_deposited(&mut self, id: NoteId) {
        match id {
            NoteId::Stock(index) => drop(self.record.notes.remove(&index)),
            NoteId::Refund(salt, _) => {
                for (id, purse) in &mut self.record.purses {
                    if let Some(refund) = purse.refund.as_mut().filter(|it| it.terms.salt == salt) {
                        refund.stage = RefundStage::Over;
                        let flight = self.calls.entry(Job::Refund(*id));
                        flight.and_modify(|flight| flight.is_overtaken = true);
                    }
                }
            }
        }
    }

    /// The account has changed by another's doing. Anyone can cause that with a payment, so only that is doubted which
    /// goes to the account in the open anyway (N227).
    fn doubt_what_may_have_arrived(&mut self) {
        if self.has_old_notes() {
            self.doubt_notes(NoteDoubt::All);
        }
        let epoch = self.now.epoch.unwrap_or_default();
        let probes = self
            .record
            .purses_of(Lane::Probe)
            .filter(|(_, purse)| purse.used < epoch || !self.is_prober());
        let mut purses: Vec<_> = probes.map(|(id, _)| id).collect();
        purses.extend(self.record.purses.get(&PurseId::FORMAT_1).map(|_| PurseId::FORMAT_1));
        self.reread(purses);
        self.doubt_old_channels();
    }

    fn plan_withdrawal(&mut self, shortfall: Amount) {
        let joins = self.requests.iter().find_map(|(id, waiting)| match waiting.request {
            Request::Join(gift) if waiting.job.is_none() => Some((*id, gift)),
            _ => None,
        });
        if let Some((id, gift)) = joins {
            return self.plan_join(id, gift);
        }
        let is_in_use =
            self.record.in_account() > Amount::ZERO || self.record.outline != Outline::default();
        let needs_memo = !self.record.outline.is_prober && self.is_probing() && is_in_use;
        let is_needed = shortfall > Amount::ZERO || needs_memo;
        if self.record.account.is_none()
            && (is_needed || self.is_probing() || self.usage != Usage::Idle)
        {
            self.record.doubts.account = true;
        }
        let deposit = self.due_deposit();
        let doubts = &self.record.doubts;
        let is_unsigned = |note: &NoteState| matches!(note, NoteState::Paid(_));
        if doubts.account
            || doubts.notes > NoteDoubt::None
            || self.has_old_notes()
            || self.record.notes.values().any(is_unsigned)
            || self.calls.contains_key(&Job::Issued)
        {
            return;
        }
        if !deposit.is_empty() {
            self.order_on_account(Vec::new(), deposit, None);
            return;
        }
        if self.is_releasing() && !is_needed {
            return;
        }
        let (size, stock) = self.stock(self.record.balance().total());
        // A purchase that is short takes all the notes in hand, and leaves up to one in its purse.
        let held = if is_needed { Amount::ZERO } else { self.record.in_notes() };
        // Up to a note's worth of room is left for the change that channels will bring.
        let balance = self.record.balance();
        let in_purses = self.record.in_purses();
        let with_change = size.value().min(in_purses + balance.channels + balance.returning);
        let kept = in_purses.max(with_change) + if is_needed { size.value() } else { held };
        let room = self.limit().map_or(stock, |limit| limit.saturating_sub(kept));
        let wanted = stock.saturating_sub(held).min(Amount(room.0 - room.0 % size.value().0));
        let is_low = self.is_prober() || 2 * held.0 <= stock.0;
        let budget = self.record.in_account();
        // Purchases that are short together take turns, though each gets all that it needs.
        let turn = self.limit().map_or(shortfall, |_| self.largest_purchase());
        let sizes = sizes_for(size, shortfall.min(turn), wanted, budget);
        if sizes.is_empty() && !needs_memo {
            // Credit may have come, and only a wallet that is running out has reason to look.
            let pause = EPOCHS_UNASKED * self.epoch();
            let is_running_out = self.usage != Usage::Idle && budget < size.value();
            if is_running_out && self.is_due(Job::Withdraw, pause / 2, pause) {
                self.wants_review = true;
                self.alarms.remove(&Job::Withdraw);
            }
        } else if is_needed || is_low && self.is_restock_due(held, stock, size) {
            self.order_on_account(sizes, Vec::new(), None);
        }
    }

    /// Buying a note for each one that is spent would link the two by their times. So a light user waits for hours.
    fn is_restock_due(&mut self, held: Amount, stock: Amount, size: Denomination) -> bool {
        let is_first = self.record.outline.next == Outline::default().next;
        let can_wait = held > Amount::ZERO || self.record.in_purses().0 >= size.value().0 / 8;
        let longest = match self.usage {
            _ if is_first => Duration::ZERO,
            // A stock is bought at twice the pace of its use. Probers all want theirs at the same moment.
            Usage::Prober(_) if held > Amount::ZERO => {
                let order = size.value().0 * Note::MAX_AT_ONCE as u64;
                self.epoch().mul_f64(order as f64 / stock.0.max(4 * order) as f64)
            }
            Usage::Prober(_) => Duration::ZERO,
            _ if can_wait && self.spent_lately().0 / size.value().0 <= STOCK => self.day() / 8,
            _ => self.epoch() / 4,
        };
        // The alarm of a wallet that was running out has the same name, and may be far off.
        let latest = self.now.instant + longest;
        self.alarms.retain(|job, (due, _)| *job != Job::Withdraw || *due <= latest);
        self.is_due(Job::Withdraw, Duration::ZERO, longest)
    }

    /// What was signed in the last two hours.
    fn spent_lately(&self) -> ByteCount {
        let epochs = self.params.channel_epochs.div_ceil(12);
        let since = Epoch(self.now.epoch.unwrap_or_default().0.saturating_sub(epochs));
        self.record.spending.range(since..).map(|(_, bytes)| *bytes).sum()
    }

    /// The size of notes to buy, and what to keep in them, for a wallet of this much credit.
    fn stock(&self, total: Amount) -> (Denomination, Amount) {
        let share = Amount(total.0 / SHARE);
        let size = Denomination::split(share).next().unwrap_or(Denomination::SMALLEST);
        let value = size.value().0;
        let count = match self.usage {
            Usage::Idle => 0,
            Usage::Prober(per_epoch) => per_epoch.0.div_ceil(value),
            Usage::Client { has_two_lanes } => {
                STOCK.min(share.0 / value).max(1 + u64::from(has_two_lanes))
            }
        };
        (size, Amount(count * value))
    }

    fn plan_join(&mut self, id: Waiter, gift: Gift) {
        let is_unused = self.record.account == Some(Account::default())
            && self.record.outline == Outline::default();
        let (size, stock) = self.stock(gift.amount());
        // Newcomers come in crowds, and every validator signs every note. A largest one in each lane pays for her first
        // paths and her pass, so the rest of her stock is bought later, like anyone's.
        let first = match self.usage {
            Usage::Client { has_two_lanes } => {
                stock.min(Amount(Denomination::LARGEST.value().0 * (1 + u64::from(has_two_lanes))))
            }
            Usage::Idle | Usage::Prober(_) => stock,
        };
        let mut sizes = sizes_for(size, Amount::ZERO, first, gift.amount());
        // A busy mint signs so many first.
        sizes.truncate(Note::URGENT_COUNT);
        if !is_unused || sizes.is_empty() {
            return self.finish(id, Err(WalletError::Contested));
        }
        self.record.first_gift = Some((gift.account(), None));
        if self.order_on_account(sizes, Vec::new(), Some(gift)) {
            self.requests.entry(id).and_modify(|waiting| waiting.job = Some(Job::Withdraw));
        }
    }

    /// Withdraws or deposits, and says whether that has been sent.
    fn order_on_account(
        &mut self,
        sizes: Vec<Denomination>,
        deposit: Vec<(NoteId, Note)>,
        gift: Option<Gift>,
    ) -> bool {
        let (Some(account), Some(valid_through)) = (self.record.account, self.valid_through())
        else {
            self.start(Job::Tip, Call::Tip);
            return false;
        };
        if !self.may_start(Job::Withdraw) {
            return false;
        }
        let indexes = (self.record.outline.next..).filter(|index| !self.prepaid.contains(index));
        let notes: Vec<_> = indexes.zip(sizes).collect();
        let mut outline = self.next_outline();
        outline.next = notes.last().map_or(outline.next, |(index, _)| index + 1);
        outline.gift = gift.map_or(outline.gift, |gift| Digest(gift.account().0).prefix());
        outline.deposits += u32::from(!deposit.is_empty());
        // The same memo again shows that it was this device's order, whichever try has run.
        let same = self
            .record
            .ordered
            .take()
            .filter(|it| it.outline == outline && it.notes == notes && it.deposit == deposit);
        self.is_withdrawal_old &= same.is_some();
        let ordered = same.unwrap_or_else(|| Ordered {
            outline,
            memo: self.keys.seal(&outline, self.random.random()),
            notes,
            deposit,
        });
        self.record.ordered = Some(ordered.clone());
        let nonce = account.next_nonce;
        self.start(Job::Withdraw, Call::Withdraw { ordered, nonce, valid_through, gift });
        true
    }

    /// The outline as it now stands, before any new notes.
    fn next_outline(&self) -> Outline {
        let record = &self.record;
        let mut outline = record.outline;
        outline.era = self.now.era;
        outline.first = record.notes.keys().next().copied().unwrap_or(outline.next);
        outline.is_prober |= self.is_probing();
        outline.is_swept |= self.is_swept();
        if outline.first >= outline.fence && outline.is_swept && !record.doubts.all_purses {
            let purses = record.purses.keys().chain(&record.doubts.purses);
            let live = purses.map(|purse| purse.number).fold(outline.first, u32::min);
            outline.oldest = outline.floor.min(live);
            outline.floor = live;
            outline.fence = outline.next;
        }
        outline
    }

    pub(super) fn handle_withdrawn(
        &mut self,
        state: AccountState,
        checkpoint: Checkpoint,
        notes: Vec<(u32, Note)>,
    ) {
        self.joins_turned_away = 0;
        self.handle_account(state, checkpoint);
        self.handle_minted(notes);
        for id in self.waiting(|waiting| waiting.job == Some(Job::Withdraw)) {
            self.finish(id, Ok(Reply::Done));
        }
    }

    pub(super) fn handle_unwithdrawn(&mut self, ordered: &Ordered, error: &WalletError) {
        /// A mint that is behind has a whole crowd waiting. A newcomer's pause doubles, up to 3 times.
        const BUSY_PAUSE: Duration = Duration::from_secs(2);
        match error.refusal() {
            // Blinded notes are public, and whoever has seen one can pay for it first. That makes it a gift.
            Some(Refusal::IssuedNote) => {
                let indexes = ordered.notes.iter().map(|(index, _)| *index);
                self.start(Job::Issued, Call::Issued(ordered.outline.era, indexes.collect()));
                self.doubt_account();
            }
            Some(_) if !ordered.deposit.is_empty() => {
                self.doubt_notes(NoteDoubt::All);
                self.doubt_account();
            }
            Some(_) => self.doubt_account(),
            None if error.is(&RpcError::MintBehind) => {
                self.pause(Job::Withdraw, BUSY_PAUSE * (1 << self.joins_turned_away.min(3)));
                self.joins_turned_away += u32::from(self.record.outline == Outline::default());
            }
            None => {}
        }
    }

    /// The most that a waiting request may spend, or else a largest note.
    fn largest_purchase(&self) -> Amount {
        let prices = self.requests.values().filter_map(|waiting| match waiting.request {
            Request::Open(.., price) | Request::Renew(_, price) => Some(price),
            _ => None,
        });
        prices.fold(Denomination::LARGEST.value(), Amount::max)
    }

    fn is_prober(&self) -> bool {
        matches!(self.usage, Usage::Prober(_))
    }

    /// Whether it is about to do what only a prober's memo allows.
    fn is_probing(&self) -> bool {
        let is_probers = |request| matches!(request, Request::Open(_, Lane::Probe, _));
        self.is_prober() || self.requests.values().any(|waiting| is_probers(waiting.request))
    }

    fn is_releasing(&self) -> bool {
        let is_release = |request| matches!(request, Request::Release(_) | Request::Collect);
        self.requests.values().any(|waiting| is_release(waiting.request))
    }

    fn notes_that(&self, is_chosen: impl Fn(&NoteState) -> bool) -> Vec<u32> {
        self.record.notes.iter().filter(|(_, note)| is_chosen(note)).map(|(it, _)| *it).collect()
    }
}

/// The notes to buy, all of one size while the budget allows. Smaller ones are bought only for what is `needed` now,
/// and then take the whole remainder.
fn sizes_for(
    size: Denomination,
    needed: Amount,
    wanted: Amount,
    budget: Amount,
) -> Vec<Denomination> {
    let value = size.value().0;
    let count = (needed.0.div_ceil(value) + wanted.0.div_ceil(value)).min(budget.0 / value);
    let count = count.min(Note::MAX_AT_ONCE as u64);
    let mut sizes = vec![size; count as usize];
    if count * value < needed.0 {
        sizes.extend(Denomination::split(Amount(budget.0 - count * value)).take(Note::MAX_AT_ONCE));
    }
    sizes.truncate(Note::MAX_AT_ONCE);
    sizes
}
