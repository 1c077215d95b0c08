//! Allowances: which account holds each, and when it is next due.
//!
//! An allowance holds no money. Its first period is an ordinary gift, and each later one is a payment from the giver's
//! account that the holder asks for. So no block does anything because time has passed.
//!
//! Each takes a [`Share`] in its batch's [`Plan`], and until it ends a [`Pointer`] to that. The pointer's key says who
//! may use it, and changes with its [`Stage`]. So no account is stored, and an allowance takes 56 bytes and its index.

use std::iter::successors;
use std::sync::Arc;

use tollgate_protocol::{
    AccountId, Allowance, AllowanceAction, AllowanceQuery, AllowanceTerms, AllowanceUse, Amount,
    Digest, GiftTx, GivenAllowances, HeldAllowances, Period, Refusal, Timestamp, Transaction,
    TxResult,
};

use crate::execute::BlockRun;
use crate::table::{Deadline, Position, Record, Table};

state! {
    #[derive(Default)]
    pub(crate) struct Allowances {
        /// None is ever removed, so each keeps its offset.
        plans: Table<Plan>,
        pointers: Table<Pointer>,
    }

    /// The allowances of one batch of gifts.
    struct Plan {
        batch: Digest,
        giver: AccountId,
        serial: Digest,
        /// The offset of its giver's plan before it. A pointer leads to the newest.
        previous: Option<u32>,
        amount: Amount,
        terms: AllowanceTerms,
        shares: Arc<[Share]>,
    }

    #[derive(Copy)]
    struct Share {
        /// That of its pointer.
        key: Key,
        due: Timestamp,
        periods: u32,
        stage: Stage,
    }

    #[derive(Copy, PartialEq)]
    enum Stage {
        /// Its gift has not been taken.
        Waiting,
        /// Its gift's taker has yet to accept it.
        Offered,
        /// In this slot of its holder's.
        Held(u8),
        Ended,
    }

    struct Pointer {
        key: Key,
        to: Place,
    }

    #[derive(Copy)]
    struct Place {
        /// The plan's offset in its table.
        plan: u32,
        share: u16,
    }
}

const _: () = assert!(size_of::<Share>() + size_of::<Pointer>() == 56, "there are millions");

/// Long enough that nobody can find a second account for one.
type Key = [u8; 16];

fn waiting_key(gift: AccountId) -> Key {
    Digest::of("tollgate/allowance/waiting/1", &gift).prefix()
}

fn offered_key(taker: AccountId, gift: AccountId) -> Key {
    Digest::of("tollgate/allowance/offered/1", &(taker, gift)).prefix()
}

fn held_key(holder: AccountId, slot: u8) -> Key {
    Digest::of("tollgate/allowance/held/1", &(holder, slot)).prefix()
}

fn giver_key(giver: AccountId) -> Key {
    Digest::of("tollgate/allowance/giver/1", &giver).prefix()
}

impl BlockRun<'_> {
    pub fn allowance_action(
        &mut self,
        id: AccountId,
        action: &AllowanceAction,
    ) -> Result<(), Refusal> {
        match action {
            AllowanceAction::Set { serials, terms } => self.set_allowances(id, serials, *terms),
            AllowanceAction::Revoke(batches) => self.revoke_allowances(id, batches),
            AllowanceAction::Accept(gift) => self.state.gifts.allowances.accept(id, *gift),
            AllowanceAction::Collect(period) => self.collect_period(id, period),
        }
    }

    fn set_allowances(
        &mut self,
        giver: AccountId,
        serials: &[Digest],
        terms: AllowanceTerms,
    ) -> Result<(), Refusal> {
        let is_sound = AllowanceTerms::PERIODS_MS.contains(&terms.every_ms)
            && !serials.is_empty()
            && serials.is_sorted_by(|one, next| one < next);
        if !is_sound {
            return Err(Refusal::Malformed);
        }
        let gifts = &self.state.gifts;
        let mut known = Vec::new();
        let mut new = Vec::new();
        for &serial in serials {
            let batch = GiftTx::batch_id(giver, serial);
            match gifts.allowances.plans.find(&batch) {
                Some(position) => known.push(position),
                None => new.push((serial, gifts.open_gifts(batch).ok_or(Refusal::NoAllowance)?)),
            }
        }
        if known.iter().any(|&it| gifts.allowances.plans.at(it).terms.every_ms != terms.every_ms) {
            return Err(Refusal::Malformed);
        }
        let count: usize = new.iter().map(|(_, (_, accounts))| accounts.len()).sum();
        let fees = Amount(self.params.transfer_fee().0 * count as u64);
        if fees > Amount::ZERO {
            self.state.accounts.debit(self.now, giver, fees)?;
            self.collect(fees);
        }
        let allowances = &mut self.state.gifts.allowances;
        for position in known {
            allowances.plans.at_mut(position).terms = terms;
        }
        for (serial, (amount, accounts)) in new {
            let batch = GiftTx::batch_id(giver, serial);
            let previous = allowances.find(giver_key(giver)).map(|place| place.plan);
            let plan =
                Plan { batch, giver, serial, previous, amount, terms, shares: Arc::default() };
            allowances.add(plan, &accounts, |gift| self.state.accounts.holds_gift(gift, amount));
        }
        Ok(())
    }

    fn revoke_allowances(
        &mut self,
        giver: AccountId,
        batches: &[(Digest, Vec<u16>)],
    ) -> Result<(), Refusal> {
        let gifts = &mut self.state.gifts;
        let mut places = Vec::new();
        for (serial, shares) in batches {
            let batch = GiftTx::batch_id(giver, *serial);
            for &share in shares {
                places.push((batch, gifts.allowances.place(batch, share)?));
            }
        }
        if places.is_empty() {
            return Err(Refusal::Malformed);
        }
        let accounts = &mut self.state.accounts;
        for (batch, place) in places {
            if gifts.allowances.share(place).stage == Stage::Waiting
                && let Some((amount, all)) = gifts.open_gifts(batch)
                && let gift = all[usize::from(place.share)]
                && accounts.holds_gift(gift, amount)
                && accounts.debit(self.now, gift, amount).is_ok()
            {
                accounts.credit(self.now, giver, amount);
            }
            gifts.allowances.end(place);
        }
        Ok(())
    }

    fn collect_period(&mut self, holder: AccountId, period: &Period) -> Result<(), Refusal> {
        let allowances = &self.state.gifts.allowances;
        let place = allowances.place(period.batch, period.place)?;
        let share = allowances.share(place);
        let Allowance { next, amount, every_ms, is_capped } = allowances.describe(place);
        let is_holder =
            matches!(share.stage, Stage::Held(slot) if share.key == held_key(holder, slot));
        if !is_holder || is_capped {
            return Err(Refusal::NoAllowance);
        }
        if next != *period || self.time < share.due {
            return Err(Refusal::NotDue);
        }
        let fee = self.params.transfer_fee();
        self.with_account(next.giver, |run| {
            run.state.accounts.debit(run.now, next.giver, amount.saturating_add(fee))
        })?;
        self.state.accounts.credit(self.now, holder, amount);
        self.collect(fee);
        let passed = self.time.ms_since(share.due) / every_ms + 1;
        let share = self.state.gifts.allowances.share_mut(place);
        share.due = share.due.plus_ms(passed * every_ms);
        share.periods = share.periods.saturating_add(1);
        Ok(())
    }
}

impl Allowances {
    /// Whether no batch has ever renewed. No snapshot then mentions allowances.
    pub fn is_empty(&self) -> bool {
        self.plans.len() == 0
    }

    /// About how many have not ended.
    pub fn len(&self) -> usize {
        self.pointers.len()
    }

    pub fn build_index(&self) {
        self.plans.build_index();
        self.pointers.build_index();
    }

    /// Offers a gift's allowance, if it has one, to the account that its credit has gone to.
    ///
    /// The first period is cut short by up to a quarter, so that a crowd which joins at once does not return at once.
    pub fn offer(&mut self, gift: AccountId, taker: AccountId, time: Timestamp) {
        let Some(place) = self.find_waiting(gift) else { return };
        let plan = self.plan(place);
        if taker == plan.giver {
            return self.end(place);
        }
        let every_ms = plan.terms.every_ms;
        let share = self.share_mut(place);
        let early_ms = (u128::from_le_bytes(share.key) % u128::from(every_ms / 4)) as u64;
        share.due = time.plus_ms(every_ms - early_ms);
        share.periods = 1;
        let key = offered_key(taker, gift);
        // A giver may have used one key for two batches.
        if self.pointers.find(&key).is_some() {
            return self.end(place);
        }
        self.advance(place, Stage::Offered, key);
    }

    /// Gives an allowance that is on offer to its taker one of her slots.
    pub fn accept(&mut self, holder: AccountId, gift: AccountId) -> Result<(), Refusal> {
        let place = self.find(offered_key(holder, gift)).ok_or(Refusal::NoAllowance)?;
        let slots = || self.slots(holder);
        let (slot, former) = slots()
            .find(|(_, place)| place.is_none())
            .or_else(|| slots().find(|(_, it)| it.is_some_and(|it| self.describe(it).is_capped)))
            .ok_or(Refusal::Oversized)?;
        if let Some(former) = former {
            self.end(former);
        }
        self.advance(place, Stage::Held(slot), held_key(holder, slot));
        Ok(())
    }

    /// Ends the allowances of a batch's gifts that nobody has taken.
    pub fn end_waiting(&mut self, batch: Digest) {
        let Some(position) = self.plans.find(&batch) else { return };
        for share in 0..self.plans.at(position).shares.len() as u16 {
            let place = Place { plan: position.offset, share };
            if self.share(place).stage == Stage::Waiting {
                self.end(place);
            }
        }
    }

    pub fn answer(&self, query: &AllowanceQuery) -> TxResult {
        match *query {
            AllowanceQuery::Held(holder, ref gifts) => {
                let places = self.slots(holder).filter_map(|(_, place)| place);
                let is_offered = |gift: &AccountId| self.find(offered_key(holder, *gift)).is_some();
                TxResult::HeldAllowances(HeldAllowances {
                    held: places.map(|place| self.describe(place)).collect(),
                    offered: gifts.iter().copied().filter(is_offered).collect(),
                })
            }
            AllowanceQuery::Given(ref batches) => {
                let given = |batch| self.plans.get(batch).map(Plan::describe);
                TxResult::GivenAllowances(batches.iter().map(given).collect())
            }
            AllowanceQuery::Serials(giver, before) => {
                let first = match before {
                    None => self.find(giver_key(giver)).map(|place| place.plan),
                    Some(serial) => {
                        self.plans.get(&GiftTx::batch_id(giver, serial)).and_then(|it| it.previous)
                    }
                };
                let at = |plan| self.plan(Place { plan, share: 0 });
                let plans = successors(first.map(at), |plan| plan.previous.map(at));
                TxResult::Serials(plans.take(Transaction::MAX_ITEMS).map(|it| it.serial).collect())
            }
        }
    }

    /// Adds a plan, with a share for each gift. One that has been taken, or has an allowance already, gets no other.
    fn add(&mut self, plan: Plan, gifts: &[AccountId], is_whole: impl Fn(AccountId) -> bool) {
        let offset = self.plans.len() as u32;
        let newest = Pointer { key: giver_key(plan.giver), to: Place { plan: offset, share: 0 } };
        match self.pointers.find(&newest.key) {
            Some(position) => *self.pointers.at_mut(position) = newest,
            None => self.pointers.insert(Deadline::NEVER, newest),
        }
        let share = |(share, &gift): (u16, &AccountId)| {
            let key = waiting_key(gift);
            let mut stage = Stage::Ended;
            let is_whole = is_whole(gift);
            if is_whole && self.pointers.find(&key).is_none() {
                let to = Place { plan: offset, share };
                self.pointers.insert(Deadline::NEVER, Pointer { key, to });
                stage = Stage::Waiting;
            }
            Share { key, due: Timestamp(0), periods: u32::from(!is_whole), stage }
        };
        let shares = (0..).zip(gifts).map(share).collect();
        self.plans.insert(Deadline::NEVER, Plan { shares, ..plan });
    }

    fn advance(&mut self, place: Place, stage: Stage, key: Key) {
        self.end(place);
        self.pointers.insert(Deadline::NEVER, Pointer { key, to: place });
        let share = self.share_mut(place);
        share.key = key;
        share.stage = stage;
    }

    fn end(&mut self, place: Place) {
        let Share { key, stage, .. } = self.share(place);
        if stage != Stage::Ended {
            self.pointers.remove(self.pointers.find(&key).expect("it has not ended"));
            self.share_mut(place).stage = Stage::Ended;
        }
    }

    fn describe(&self, place: Place) -> Allowance {
        let Plan { batch, giver, amount, terms, .. } = *self.plan(place);
        let share = self.share(place);
        Allowance {
            next: Period { giver, batch, place: place.share, due_ms: share.due },
            amount,
            every_ms: terms.every_ms,
            is_capped: terms.max_periods.is_some_and(|most| share.periods >= most),
        }
    }

    fn slots(&self, holder: AccountId) -> impl Iterator<Item = (u8, Option<Place>)> {
        (0..Allowance::MAX_HELD).map(move |slot| (slot, self.find(held_key(holder, slot))))
    }

    /// Every transfer asks this, so a ledger with no allowances spares it the hash.
    fn find_waiting(&self, gift: AccountId) -> Option<Place> {
        if self.is_empty() { None } else { self.find(waiting_key(gift)) }
    }

    fn find(&self, key: Key) -> Option<Place> {
        self.pointers.get(&key).map(|pointer| pointer.to)
    }

    fn place(&self, batch: Digest, share: u16) -> Result<Place, Refusal> {
        let position = self.plans.find(&batch).ok_or(Refusal::NoAllowance)?;
        let exists = usize::from(share) < self.plans.at(position).shares.len();
        exists.then_some(Place { plan: position.offset, share }).ok_or(Refusal::NoAllowance)
    }

    fn plan(&self, place: Place) -> &Plan {
        self.plans.at(place.position())
    }

    fn share(&self, place: Place) -> Share {
        self.plan(place).shares[usize::from(place.share)]
    }

    fn share_mut(&mut self, place: Place) -> &mut Share {
        let shares = &mut self.plans.at_mut(place.position()).shares;
        &mut Arc::make_mut(shares)[usize::from(place.share)]
    }
}

impl Place {
    fn position(self) -> Position {
        Position { deadline: Deadline::NEVER, offset: self.plan }
    }
}

impl Plan {
    fn describe(&self) -> GivenAllowances {
        let of_share = |share: &Share| AllowanceUse {
            periods: share.periods,
            is_ended: share.stage == Stage::Ended,
        };
        GivenAllowances { terms: self.terms, uses: self.shares.iter().map(of_share).collect() }
    }
}

impl Record for Plan {
    type Key = Digest;

    fn key(&self) -> &Digest {
        &self.batch
    }
}

impl Record for Pointer {
    type Key = Key;

    fn key(&self) -> &Key {
        &self.key
    }
}
