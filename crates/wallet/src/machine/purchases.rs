//! Turning requests into orders: which purse pays, with which notes, and what its answer means.
//!
//! Validators see each purse as one pseudonym. Two purses that paid the same few relays would be one, so each keeps to
//! the relays that its own passes have shown, and the client keeps away from those whose purse is spent.

use std::collections::BTreeSet;

use rand::RngExt;
use tollgate_protocol::{
    Amount, ChannelId, ChannelState, Denomination, Note, Proof, PublicKey, Purchase, Refusal,
    RelayId,
};

use super::purses::NONCES;
use super::{Job, Machine, Reply, Request, Usage, Waiter};
use crate::call::{Answer, Call};
use crate::error::WalletError;
use crate::record::{
    Channel, Intake, Lane, NoteDoubt, NoteState, Order, Purse, PurseId, Source, Stage, Ticket,
};
use crate::refund::RefundStep;
use crate::size::ChannelSize;

/// Several times as many relays as a client keeps, in both lanes.
const MAX_TIED: usize = 256;
/// A purse with fewer opening fees than this is not worth a pass.
const FEES_WORTH_A_PASS: u64 = 8;

/// What a request would like to spend, and the least that will do.
#[derive(Clone, Copy)]
struct Want {
    request: Request,
    lane: Lane,
    most: Amount,
    least: Amount,
}

/// What can be done for a request now.
pub(super) enum Step {
    Order(PurseId, Order),
    /// It needs this much more in notes.
    Withdraw(Amount),
    Wait,
    /// There is no credit for it.
    Fail,
}

impl Machine {
    /// Takes note of the relays that a pass has shown. Validators know of those that are `new` to the client that it
    /// had no other way to them, so both lanes keep off them unless a pass of their own shows them too. It says
    /// whether any is new to the pass's purse.
    pub fn handle_shown(&mut self, pass: PublicKey, shown: &[RelayId], new: &[RelayId]) -> bool {
        let mut purses = self.record.purses.values_mut();
        let Some(purse) = purses.find(|purse| purse.passes.contains(&pass)) else { return false };
        let is_news = shown.iter().any(|relay| !purse.relays.contains(relay));
        purse.relays.extend(shown);
        for relay in new {
            self.tie(*relay, Lane::Direct);
            self.tie(*relay, Lane::Hidden);
        }
        is_news
    }

    /// The relays that this lane could pay only by linking two purses.
    pub fn foreign_relays(&self, lane: Lane) -> BTreeSet<RelayId> {
        let tied = self.record.tied.iter().filter(|(_, tied)| *tied == lane);
        let mut foreign: BTreeSet<_> = tied.map(|(relay, _)| *relay).collect();
        for (_, purse) in self.record.purses_of(lane) {
            if purse.intake.is_some() || purse.balance >= self.least_price() {
                foreign.retain(|relay| !purse.relays.contains(relay));
            }
        }
        foreign
    }

    /// Whether it is time for the lane's next purse to buy its first pass. That is well before the last one is spent,
    /// so that the end of one does not mark the start of the next.
    pub fn needs_pass(&self, lane: Lane) -> bool {
        let is_lasting =
            |purse: &Purse| purse.intake.is_some() || purse.balance >= ChannelSize::FIRST.value();
        let mut lasting = self.record.purses_of(lane).filter(|(_, purse)| is_lasting(purse));
        let fresh = self.record.in_account() + self.record.in_notes();
        let can_afford = lasting.clone().next().is_some() || fresh >= self.worth_a_pass();
        can_afford
            && !self.record.is_in_doubt()
            && lasting.all(|(_, purse)| purse.passes.is_empty())
    }

    /// Returns what the requests lack in notes.
    pub(super) fn plan_purchases(&mut self) -> Amount {
        let mut shortfall = Amount::ZERO;
        for id in self.waiting(|waiting| waiting.job.is_none()) {
            let request = self.requests[&id].request;
            if self.take_up(id, request) {
                continue;
            }
            let Some(want) = self.want(id, request) else { continue };
            match self.step(want) {
                Step::Order(purse, order) => self.place(Some(id), purse, order),
                Step::Withdraw(amount) => shortfall += amount,
                Step::Wait => {}
                Step::Fail => self.fail_for_credit(id, want),
            }
        }
        shortfall
    }

    /// Answers a request with what an earlier one ordered and did not wait for.
    fn take_up(&mut self, id: Waiter, request: Request) -> bool {
        if let Request::Pass(lane) = request
            && let Some(place) = self.record.passes.iter().position(|(own, _)| *own == lane)
        {
            let (_, pass) = self.record.passes.remove(place);
            self.finish(id, Ok(Reply::Pass(pass.into())));
            return true;
        }
        let answers = |purse: PurseId, order: &Order| match (request, order.purchase) {
            (Request::Open(wanted, lane, _), Purchase::Channel { relay, .. }) => {
                (wanted, lane) == (relay, purse.lane)
            }
            (Request::Renew(wanted, _), Purchase::Renewal { channel, .. }) => wanted == channel,
            (Request::Pass(lane), Purchase::Pass) => lane == purse.lane,
            _ => false,
        };
        let mut jobs = self.record.purses.iter().flat_map(|(purse, held)| {
            let orders = held.orders.iter().filter(|(_, order)| answers(*purse, order));
            orders.map(|(ticket, _)| Job::Pay(*purse, *ticket))
        });
        let job = jobs.find(|job| self.requests.values().all(|other| other.job != Some(*job)));
        self.requests.entry(id).and_modify(|waiting| waiting.job = job);
        job.is_some()
    }

    fn want(&mut self, id: Waiter, request: Request) -> Option<Want> {
        let (lane, most, least) = match request {
            Request::Pass(lane) => (lane, self.params.pass_fee, self.params.pass_fee),
            // A probe has to have the whole of its channel.
            Request::Open(_, lane, most)
                if lane == Lane::Probe || matches!(self.usage, Usage::Prober(_)) =>
            {
                (lane, most, most)
            }
            Request::Open(_, lane, most) => (lane, most, self.least_price().min(most)),
            Request::Renew(channel, most) => {
                let channel = self.record.channels.get(&channel).filter(|it| it.is_live());
                let Some(purse) = channel.and_then(Channel::purse) else {
                    self.finish(id, Err(WalletError::Ledger(Refusal::ClosedChannel.into())));
                    return None;
                };
                let least = self.params.renewal_fee() + Denomination::SMALLEST.value();
                // An odd price would leave the purse with less than any note, which could never go back.
                let most = Amount(most.0 - most.0 % Denomination::SMALLEST.value().0);
                (purse.lane, most.max(least), least)
            }
            Request::Join(_)
            | Request::Release(_)
            | Request::Settle
            | Request::Verify
            | Request::Recover
            | Request::Collect => return None,
        };
        Some(Want { request, lane, most, least })
    }

    fn step(&mut self, want: Want) -> Step {
        let record = &self.record;
        let is_probe_early = want.lane == Lane::Probe && !record.outline.is_prober;
        if is_probe_early && record.account.is_some() && record.balance().free() < want.least {
            return Step::Fail;
        }
        // Such a purse may have the channel already, from an order that was given up.
        let is_unsettled = |(id, purse): (PurseId, &Purse)| {
            let is_unsearched = purse.doubt.is_some() && !self.searched.contains(&id);
            let may_be_wanted = |channel: &Channel| {
                let relay = channel.terms.relay;
                channel.stage == Stage::Unproved
                    && matches!(want.request, Request::Open(wanted, ..) if wanted == relay)
                    && purse.dropped.as_ref().is_some_and(|(_, relays)| relays.contains(&relay))
            };
            is_unsearched && (want.lane != Lane::Probe || purse.dropped.is_some())
                || self.is_withdrawing_from(id)
                || purse.dropped.is_some() && record.live_channels(id).any(may_be_wanted)
        };
        if self.now.epoch.is_none()
            || is_probe_early
            || record.purses_of(want.lane).any(is_unsettled)
        {
            return Step::Wait;
        }
        let chosen = self.choose_purse(want);
        let purse = chosen.and_then(|id| self.record.purses.get(&id));
        let available = purse.map_or(Amount::ZERO, |purse| purse.available(&self.params));
        let is_renewal = matches!(want.request, Request::Renew(..));
        // Only a note begins a purse's second term. Without one, its lane would go on needing a first pass.
        if matches!(want.request, Request::Pass(_))
            && self.needs_pass(want.lane)
            && purse
                .is_some_and(|purse| purse.intake.is_none() && purse.balance < self.worth_a_pass())
        {
            return match self.fill(want, chosen, Amount::ZERO) {
                Step::Fail => self.last_resort(want),
                step => step,
            };
        }
        if let (Some(id), Some(purse)) = (chosen, purse) {
            let is_closed = purse.intake.is_none() && (available >= want.least || is_renewal);
            if available >= want.most || is_closed {
                return self.order(want, id, available, Vec::new(), purse.intake.is_none());
            }
            // A user waits for her second hop, so it carries the same notes as the first.
            let expected = purse.expected(&self.params);
            let is_awaited = matches!(want.request, Request::Open(..)) && want.lane != Lane::Probe;
            let incoming = Vec::from_iter(purse.incoming());
            if is_awaited
                && expected >= want.most
                && purse.orders.values().any(|it| it.notes == incoming)
            {
                return self.order(want, id, expected, incoming, false);
            }
        }
        match self.fill(want, chosen, available) {
            Step::Fail if !is_renewal => self.last_resort(want),
            step => step,
        }
    }

    /// The purse that should pay, or `None` for a new one. The oldest comes first, so that each is spent to its end.
    fn choose_purse(&self, want: Want) -> Option<PurseId> {
        let purses = self.record.purses_of(want.lane);
        let find = |is_fit: &dyn Fn(PurseId, &Purse) -> bool| {
            purses.clone().find(|(id, purse)| is_fit(*id, purse)).map(|(id, _)| id)
        };
        let has = |purse: &Purse, amount| purse.available(&self.params) >= amount;
        let epoch = self.now.epoch.unwrap_or_default();
        let funded = match want.request {
            Request::Renew(channel, _) => return self.record.channels.get(&channel)?.purse(),
            // Validators can tell a prober's purse by its third channel, so it buys few.
            _ if want.lane == Lane::Probe => {
                let has_room = |id, purse: &Purse| {
                    let bought = self.record.channels.values().filter(|it| it.purse() == Some(id));
                    ((bought.count() + purse.orders.len()) as u64) < NONCES
                };
                let is_fit = |id, purse: &Purse| {
                    purse.used == epoch
                        && purse.doubt.is_none()
                        && has(purse, want.most)
                        && has_room(id, purse)
                };
                return find(&is_fit)
                    .or_else(|| find(&|_, it| it.intake.is_some() && it.orders.is_empty()));
            }
            Request::Open(relay, ..) => {
                let is_own = |_, purse: &Purse| {
                    purse.relays.contains(&relay)
                        && (purse.intake.is_some() || has(purse, want.least))
                };
                find(&is_own).or_else(|| find(&|_, purse| has(purse, want.least)))
            }
            _ if self.needs_pass(want.lane) => {
                find(&|_, it| has(it, ChannelSize::FIRST.value().max(want.most)))
            }
            _ => find(&|_, purse| has(purse, self.worth_a_pass())),
        };
        // A remainder that can buy nothing of use would stay for ever, so its purse serves a second term.
        let is_stranded = |id: PurseId, purse: &Purse| {
            let is_idle = purse.used.plus(3 * self.params.channel_epochs) <= epoch;
            let useful = if is_idle { self.worth_a_pass() } else { self.least_price() };
            purse.balance < useful.max(want.least)
                && id.number >= self.record.outline.floor
                && self.record.live_channels(id).next().is_none()
        };
        funded.or_else(|| find(&|_, purse| purse.intake.is_some())).or_else(|| find(&is_stranded))
    }

    /// Brings notes into a purse that has too little, or into a new one.
    fn fill(&mut self, want: Want, chosen: Option<PurseId>, available: Amount) -> Step {
        let record = &self.record;
        let is_in_order = !record.outline.is_prober;
        if record.account.is_none() || self.has_old_notes() {
            return Step::Withdraw(want.most - available);
        }
        if record.doubts.notes > NoteDoubt::None || record.doubts.all_purses {
            return Step::Wait;
        }
        let mut notes = Vec::new();
        let mut sum = available;
        let mut is_more_coming = false;
        for (&index, &state) in &record.notes {
            if sum >= want.most || notes.len() == Note::MAX_AT_ONCE {
                break;
            }
            match state {
                NoteState::Shown(_, purse)
                    if Some(purse) != chosen && purse.number >= record.outline.floor =>
                {
                    if notes.is_empty() {
                        return self.flush(purse);
                    } else if is_in_order {
                        break;
                    }
                }
                NoteState::Held(note) | NoteState::Shown(note, _) => {
                    notes.push((index, note));
                    sum += note.denomination.value();
                }
                NoteState::Spending(..) if !is_in_order => {}
                _ if is_in_order => return Step::Wait,
                _ => is_more_coming = true,
            }
        }
        let is_all =
            notes.len() == record.notes.len() || !is_in_order && notes.len() < Note::MAX_AT_ONCE;
        let in_account = record.in_account();
        let can_buy =
            in_account >= Denomination::SMALLEST.value() && sum + in_account >= want.least;
        let purse = chosen
            .or(notes.first().map(|(number, _)| PurseId { lane: want.lane, number: *number }));
        match purse {
            _ if sum < want.most && is_more_coming => Step::Wait,
            _ if sum < want.most && is_all && can_buy => Step::Withdraw(want.most - sum),
            Some(purse) if sum >= want.least => {
                let is_last = is_all && in_account < Denomination::SMALLEST.value();
                self.order(want, purse, sum, notes, is_last)
            }
            // Small notes are in the way of the rest.
            Some(purse) if !is_all && sum >= self.params.pass_fee => {
                self.place(None, purse, Order { purchase: Purchase::Pass, notes });
                Step::Wait
            }
            _ => Step::Fail,
        }
    }

    /// The next note has been seen with another purse, so that one takes it. Notes go in only with a purchase, and
    /// a pass is the one that is never refused.
    pub(super) fn flush(&mut self, id: PurseId) -> Step {
        let shown = self.record.notes.iter().filter_map(|(index, state)| match state {
            NoteState::Shown(note, purse) if *purse == id => Some((*index, *note)),
            _ => None,
        });
        let order =
            Order { purchase: Purchase::Pass, notes: shown.take(Note::MAX_AT_ONCE).collect() };
        let purse = self.record.purses.entry(id).or_default();
        if purse.available(&self.params) + order.brings() < self.params.pass_fee {
            return Step::Fail;
        }
        if purse.doubt.is_none() {
            self.place(None, id, order);
        }
        Step::Wait
    }

    pub(super) fn may_flush(&self, id: PurseId) -> bool {
        id.number >= self.record.outline.floor && !self.record.is_in_doubt()
    }

    fn is_withdrawing_from(&self, id: PurseId) -> bool {
        let call = self.calls.get(&Job::Refund(id)).map(|flight| &flight.call);
        matches!(call, Some(Call::Refund { step: RefundStep::Withdraw { .. }, .. }))
    }

    /// With no notes to be had, any purse pays that can. Lanes are mixed only for a user who has given up two hops.
    fn last_resort(&self, want: Want) -> Step {
        let may_mix =
            want.lane == Lane::Direct && self.usage == Usage::Client { has_two_lanes: false };
        let others = self.record.purses_of(Lane::Hidden).filter(|_| may_mix);
        let purses = self.record.purses_of(want.lane).chain(others);
        let mut funded = purses.map(|(id, purse)| (id, purse.available(&self.params), purse));
        let is_fit = |(id, available, purse): &(PurseId, Amount, &Purse)| {
            *available >= want.least && purse.doubt.is_none() && id.lane != Lane::Probe
        };
        match funded.find(is_fit) {
            Some((id, available, _)) => self.order(want, id, available, Vec::new(), true),
            None => Step::Fail,
        }
    }

    /// `is_last` says that the purse will get no more, so that a channel takes any remainder that could buy no other.
    fn order(
        &self,
        want: Want,
        purse: PurseId,
        funds: Amount,
        notes: Vec<(u32, Note)>,
        is_last: bool,
    ) -> Step {
        if funds < want.least {
            return Step::Fail;
        }
        let takes_all =
            is_last && want.lane != Lane::Probe && funds < want.most + self.least_price();
        let price = if takes_all { funds } else { funds.min(want.most) };
        let purchase = match want.request {
            Request::Open(relay, ..) => Purchase::Channel {
                relay,
                deposit: price.saturating_sub(self.params.open_fee).buys(),
            },
            Request::Renew(channel, _) => {
                Purchase::Renewal { channel, amount: (price - self.params.renewal_fee()).buys() }
            }
            _ => Purchase::Pass,
        };
        Step::Order(purse, Order { purchase, notes })
    }

    fn place(&mut self, request: Option<Waiter>, id: PurseId, order: Order) {
        let (Some(epoch), Some(valid_through)) = (self.now.epoch, self.valid_through()) else {
            return;
        };
        let own = self.record.channels.values().filter_map(|channel| match channel.source {
            Source::Purse(purse, ticket) if purse == id => Some(ticket),
            _ => None,
        });
        let mut used: BTreeSet<_> = own.collect();
        let has_taker = self.record.purses_of(id.lane).any(|(_, purse)| purse.intake.is_some());
        let purse = self.record.purses.entry(id).or_default();
        used.extend(purse.orders.keys());
        let mut ticket = Ticket { valid_through, nonce: 0 };
        if matches!(order.purchase, Purchase::Channel { .. }) {
            if purse.least_ticket.valid_through == valid_through {
                ticket = purse.least_ticket;
            }
            while used.contains(&ticket) {
                ticket.nonce += 1;
            }
        } else if let Some(&denied) = self.denied_passes.get(&id)
            && order.purchase == Purchase::Pass
            && denied.valid_through >= epoch
            && !used.contains(&denied)
        {
            ticket = denied;
        } else {
            ticket.nonce = self.random.random_range(1 << 32..u64::MAX);
        }
        if !order.notes.is_empty() && (!has_taker || id.lane == Lane::Probe) {
            purse.intake = Some(Intake { since: epoch, taken: Amount::ZERO });
        }
        purse.used = epoch;
        purse.orders.insert(ticket, order.clone());
        for (index, note) in &order.notes {
            self.record.notes.insert(*index, NoteState::Spending(*note, id));
        }
        if let Purchase::Channel { relay, .. } = order.purchase
            && id.lane != Lane::Probe
        {
            if !self.record.tied.contains(&(relay, id.lane)) {
                purse.relays.insert(relay);
            }
            self.tie(relay, id.lane);
        }
        let job = Job::Pay(id, ticket);
        if let Some(waiting) = request.and_then(|request| self.requests.get_mut(&request)) {
            waiting.job = Some(job);
        }
        self.overtake(Job::Channels(id));
        self.start(job, Call::Pay(id, ticket, order));
    }

    /// Says that there is no credit, once the ledger has been asked whether any has come.
    fn fail_for_credit(&mut self, id: Waiter, want: Want) {
        let Some(waiting) = self.requests.get_mut(&id) else { return };
        let is_renewal = matches!(want.request, Request::Renew(..));
        if !std::mem::replace(&mut waiting.has_looked, true) && !is_renewal {
            self.verify();
            return self.doubt_account();
        }
        let is_moving =
            self.has_orders() || self.calls.keys().any(|job| matches!(job, Job::Empty(_)));
        let mut refunds = self.record.purses.values().flat_map(|purse| &purse.refund);
        let is_moving = is_moving || refunds.any(|refund| refund.value() > Amount::ZERO);
        if is_renewal || self.known_balance().is_some() && !is_moving {
            // Purses cannot be added together.
            let available = self.record.balance().free();
            let needed = want.least.max(available + Amount(1));
            self.finish(id, Err(WalletError::Empty { needed, available }));
        }
    }

    pub(super) fn handle_paid(&mut self, id: PurseId, ticket: Ticket, answer: Answer) {
        let Some(purse) = self.record.purses.get_mut(&id) else { return };
        let Some((order, added)) = purse.settle(ticket, &self.params) else { return };
        purse.intake.iter_mut().for_each(|intake| intake.taken += added);
        purse.intake.take_if(|_| id.lane == Lane::Probe);
        for (index, _) in &order.notes {
            self.record.notes.remove(index);
        }
        if self.denied_passes.get(&id) == Some(&ticket) {
            // A check may have counted its price already.
            self.denied_passes.remove(&id);
            self.record.may_lack_credit = true;
            self.doubt_purse(id);
        }
        let owner = self.waiting(|waiting| waiting.job == Some(Job::Pay(id, ticket))).pop();
        let reply = match answer {
            Answer::Pass(pass) => {
                self.record.purses.entry(id).or_default().passes.insert(pass.key());
                if owner.is_none() && id.lane != Lane::Probe {
                    self.record.passes.push((id.lane, (*pass).clone()));
                }
                Some(Reply::Pass(pass))
            }
            Answer::Channel(state, proof) => {
                self.take_channel(id, ticket, order.purchase, state, proof)
            }
            _ => None,
        };
        self.save();
        match (owner, reply) {
            (Some(owner), Some(reply)) => self.finish(owner, Ok(reply)),
            (Some(owner), None) => drop(self.requests.entry(owner).and_modify(|it| it.job = None)),
            (None, _) => {}
        }
    }

    /// An order may be a repeat, by an old record or another device, of one whose channel has since been used.
    fn take_channel(
        &mut self,
        id: PurseId,
        ticket: Ticket,
        purchase: Purchase,
        state: Option<ChannelState>,
        proof: Box<Proof>,
    ) -> Option<Reply> {
        let Some(ChannelState { terms, saved, .. }) = state.filter(|state| !state.closed) else {
            // Its price has been counted, and its change has not.
            self.record.may_lack_credit = true;
            self.pass_over(id, ticket);
            return None;
        };
        let source = Source::Purse(id, ticket);
        let new = Channel { source, terms, signed: saved, stage: Stage::Unproved };
        let channel = self.record.channels.entry(terms.id).or_insert(new);
        let expected = match purchase {
            Purchase::Renewal { amount, .. } => channel.terms.deposit + amount,
            _ => purchase.escrow().buys(),
        };
        channel.terms = terms;
        channel.signed = channel.signed.max(saved);
        // The client gives back a channel that has run out, which a renewal may just have mended.
        if channel.is_live() {
            channel.stage = Stage::Open(proof);
        }
        if terms.deposit != expected {
            self.record.may_lack_credit = true;
            self.doubt_purse(id);
        }
        Some(Reply::Channel(self.funding(terms.id)?.into()))
    }

    /// Gives up an order that was refused, and says whether its request is hopeless. A refusal that is not certified
    /// may be a lie, and the order may have run.
    pub(super) fn handle_unpaid(
        &mut self,
        id: PurseId,
        ticket: Ticket,
        refusal: Refusal,
        is_hearsay: bool,
    ) -> bool {
        use Refusal::{ClosedChannel, UnknownChannel, UnknownRelay};
        let Some(purse) = self.record.purses.get_mut(&id) else { return false };
        let Some(order) = purse.orders.remove(&ticket) else { return false };
        purse.drop_order(ticket, &order);
        self.searched.remove(&id);
        let incoming = purse.incoming();
        for (index, note) in order.notes.iter().filter(|(index, _)| !incoming.contains_key(index)) {
            self.record.notes.entry(*index).and_modify(|it| *it = NoteState::Shown(*note, id));
        }
        if order.purchase == Purchase::Pass && is_hearsay {
            self.denied_passes.insert(id, ticket);
        } else if order.purchase == Purchase::Pass {
            self.denied_passes.remove(&id);
        }
        let is_hopeless = matches!(refusal, UnknownRelay | UnknownChannel | ClosedChannel);
        if matches!(refusal, Refusal::WrongNonce { .. }) {
            self.pass_over(id, ticket);
        }
        // Even a certified refusal of a repeat says nothing of the first try, if the ledger has forgotten that.
        if is_hearsay || refusal != UnknownRelay {
            self.doubt_purse(id);
            if !order.notes.is_empty() {
                self.doubt_notes(NoteDoubt::First);
            }
        }
        self.save();
        is_hopeless
    }

    fn pass_over(&mut self, id: PurseId, ticket: Ticket) {
        if let Some(purse) = self.record.purses.get_mut(&id).filter(|_| ticket.nonce < 1 << 32) {
            purse.least_ticket = Ticket { nonce: ticket.nonce + 1, ..ticket };
        }
        self.doubt_purse(id);
    }

    /// Answers a request with a channel that a check has found, if an order for it was given up.
    pub(super) fn hand_out_found_channel(&mut self, id: ChannelId) {
        let Some(channel) = self.record.channels.get(&id) else { return };
        let relay = channel.terms.relay;
        let Some(purse) = channel.purse() else { return };
        let dropped = self.record.purses.get_mut(&purse).and_then(|purse| purse.dropped.as_mut());
        let is_own = dropped.is_some_and(|(_, relays)| relays.remove(&relay));
        let is_wanted = |request| matches!(request, Request::Open(to, lane, _) if (to, lane) == (relay, purse.lane));
        let waiting = self.waiting(|it| is_own && it.job.is_none() && is_wanted(it.request));
        if let (Some(request), Some(funding)) = (waiting.first(), self.funding(id)) {
            self.finish(*request, Ok(Reply::Channel(funding.into())));
        }
    }

    pub(super) fn tie(&mut self, relay: RelayId, lane: Lane) {
        let tied = &mut self.record.tied;
        tied.retain(|other| *other != (relay, lane));
        tied.push_back((relay, lane));
        tied.drain(..tied.len().saturating_sub(MAX_TIED));
    }

    /// That of the smallest channel worth opening, of which the fee takes half.
    fn least_price(&self) -> Amount {
        self.params.open_fee + self.params.open_fee.max(Denomination::SMALLEST.value())
    }

    fn worth_a_pass(&self) -> Amount {
        self.params.pass_fee + Amount(FEES_WORTH_A_PASS * self.params.open_fee.0)
    }
}
