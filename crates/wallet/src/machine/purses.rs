//! Keeping the record of each purse true: noticing change, finding what another device has done, and letting go of
//! purses that are spent.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use tollgate_protocol::{
    AccountTx, Amount, ChannelId, ChannelState, Denomination, Epoch, Proof, PurseState, Transaction,
};

use super::{Job, Machine, RETRY, Request, Usage, WATCH};
use crate::call::Call;
use crate::record::{Channel, Intake, Lane, NoteDoubt, Purse, PurseId, Source, Stage, Ticket};
use crate::refund::RefundStage;

/// How many nonces one search tries in each epoch. It is as many channels as a probe's purse buys.
pub(super) const NONCES: u64 = 4;

/// A purse's channels that the ledger has not been seen to close.
#[derive(Default)]
struct Live {
    ids: Vec<ChannelId>,
    is_any_returning: bool,
}

impl Machine {
    pub(super) fn plan_purses(&mut self) {
        self.signed_here.retain(|id| self.record.channels.get(id).is_some_and(Channel::is_live));
        let mut live = BTreeMap::<PurseId, Live>::new();
        let mut unproved = Vec::new();
        for (id, channel) in self.record.channels.iter().filter(|(_, it)| it.is_live()) {
            if channel.stage == Stage::Unproved {
                unproved.push(*id);
            }
            if let Some(purse) = channel.purse() {
                let live = live.entry(purse).or_default();
                live.ids.push(*id);
                live.is_any_returning |= channel.stage == Stage::Returning;
            }
        }
        self.plan_rereading();
        for id in Vec::from_iter(self.record.purses.keys().copied()) {
            self.plan_purse(id, live.remove(&id).unwrap_or_default());
        }
        for id in unproved {
            if self.has_room() {
                self.start(Job::Prove(id), Call::Prove(id));
            }
        }
    }

    fn plan_purse(&mut self, id: PurseId, live: Live) {
        self.review_intake(id);
        let Some(purse) = self.record.purses.get_mut(&id) else { return };
        if purse.dropped.as_ref().is_some_and(|(until, _)| Some(*until) < self.now.certified) {
            purse.doubt.get_or_insert(0);
        }
        let is_spent =
            purse.balance == Amount::ZERO && purse.intake.is_none() && purse.refund.is_none();
        let is_idle = live.ids.is_empty() && purse.dropped.is_none();
        let is_emptying =
            [Job::Empty(id), Job::Refund(id)].iter().any(|job| self.calls.contains_key(job));
        if !purse.orders.is_empty() {
            for (ticket, order) in purse.orders.clone() {
                self.start(Job::Pay(id, ticket), Call::Pay(id, ticket, order));
            }
        } else if is_emptying {
            // Its balance is moving.
        } else if let Some(round) = purse.doubt {
            self.plan_check(id, live.ids, round);
        } else if is_spent && is_idle {
            if self.record.notes.values().all(|note| note.purse() != Some(id)) {
                self.record.purses.remove(&id);
                self.polls.remove(&Job::Channels(id));
                self.shared.remove(&id);
            }
        } else if self.is_for_the_account(id) {
            if self.has_room() {
                self.start(Job::Empty(id), Call::Empty(id));
            }
        } else if self.plan_refund(id) {
            // Its answer changes the balance.
        } else if live.is_any_returning && self.is_poll_due(Job::Channels(id)) {
            self.start(Job::Channels(id), Call::Channels(live.ids));
        }
    }

    /// A purse takes notes for a day, and for at least the worth of the largest, or a small wallet would pay for a
    /// pass and new channels each day. It is then spent to its end.
    fn review_intake(&mut self, id: PurseId) {
        let is_over = |intake: &mut Intake| {
            let is_old = Some(intake.since.plus(self.params.channel_epochs)) <= self.now.epoch;
            let is_late_probe = id.lane == Lane::Probe && Some(intake.since) < self.now.epoch;
            is_old && intake.taken >= Denomination::LARGEST.value()
                || is_late_probe
                || id.number < self.record.outline.floor
        };
        if let Some(purse) = self.record.purses.get_mut(&id) {
            purse.intake.take_if(is_over);
        }
    }

    /// A probe's purse is the prober's for all to see, once the epoch's channels are disclosed.
    fn is_for_the_account(&self, id: PurseId) -> bool {
        let purse = &self.record.purses[&id];
        let is_public = match id.lane {
            Lane::Probe => Some(purse.used) < self.now.certified || self.is_collecting(),
            _ => {
                id == PurseId::FORMAT_1
                    && (matches!(self.usage, Usage::Prober(_))
                        || self.is_hidden_lane_starved()
                        || self.is_collecting())
            }
        };
        purse.balance > Amount::ZERO
            && purse.refund.is_none()
            && !self.record.doubts.purses.contains(&id)
            && is_public
    }

    /// A two-hop user whose credit all came from format 1 can pay her exits only by way of the account and new notes.
    /// The sweep has shown that purse beside the account already.
    fn is_hidden_lane_starved(&self) -> bool {
        let is_hidden = |request| {
            matches!(request, Request::Open(_, Lane::Hidden, _) | Request::Pass(Lane::Hidden))
        };
        self.requests.values().any(|waiting| waiting.has_looked && is_hidden(waiting.request))
    }

    pub(super) fn handle_emptied(&mut self, id: PurseId, moved: Amount) {
        if let Some(purse) = self.record.purses.get_mut(&id) {
            purse.balance = purse.balance.saturating_sub(moved);
        }
        if moved == Amount::ZERO {
            // What is left may be too little to move.
            self.pause(Job::Empty(id), 2 * self.epoch());
        }
        // The record lacks only what is now in the account, and a statement reads that afresh.
        self.reread([id]);
        self.doubt_account();
    }

    pub(super) fn doubt_purse(&mut self, id: PurseId) {
        if let Some(purse) = self.record.purses.get_mut(&id) {
            purse.doubt.get_or_insert(0);
        }
        self.overtake(Job::Check(id));
        self.overtake(Job::Refund(id));
        self.overtake(Job::Channels(id));
    }

    /// Has purses read together, and checked only if they differ from the record.
    pub(super) fn reread(&mut self, purses: impl IntoIterator<Item = PurseId>) {
        for id in purses {
            self.record.doubts.purses.insert(id);
            if let Some(flight) = self.calls.get_mut(&Job::Purses)
                && matches!(&flight.call, Call::Purses(asked) if asked.binary_search(&id).is_ok())
            {
                flight.is_overtaken = true;
            }
        }
    }

    /// Lanes are never in one question.
    fn plan_rereading(&mut self) {
        let record = &mut self.record;
        let doubts = &mut record.doubts;
        // With no notes left no answer about them will come, so nothing would plan again.
        let are_notes_known = doubts.notes == NoteDoubt::None || record.notes.is_empty();
        if doubts.all_purses && !doubts.account && are_notes_known {
            doubts.all_purses = false;
            record.may_lack_credit = true;
            let outline = record.outline;
            let spent = (outline.oldest..outline.next).filter(|it| !record.notes.contains_key(it));
            let mut all: BTreeSet<_> = record.purses.keys().copied().collect();
            for number in spent {
                all.extend([Lane::Direct, Lane::Hidden].map(|lane| PurseId { lane, number }));
                all.extend(outline.is_prober.then_some(PurseId { lane: Lane::Probe, number }));
            }
            self.reread(all);
        }
        let unread = self.record.doubts.purses.iter().copied();
        let Some(first) = unread.clone().next() else { return };
        let ids = unread.take_while(|id| id.lane == first.lane).take(Transaction::MAX_ITEMS);
        self.start(Job::Purses, Call::Purses(ids.collect()));
    }

    pub(super) fn handle_purses(&mut self, ids: &[PurseId], states: Vec<PurseState>) {
        let mut live = BTreeMap::<PurseId, u32>::new();
        for channel in self.record.channels.values().filter(|channel| channel.is_live()) {
            channel.purse().inspect(|purse| *live.entry(*purse).or_default() += 1);
        }
        // A restore that is killed again and again must not ask the same each time.
        self.save();
        for (&id, state) in ids.iter().zip(states).rev() {
            self.record.doubts.purses.remove(&id);
            let known = self.record.purses.get(&id).map(|purse| (purse.balance, purse.memo()));
            let count = live.get(&id).copied().unwrap_or(0);
            if known.is_none() {
                // Another device may have emptied or refunded it into the account since that was read.
                self.doubt_account();
            }
            if ((state.balance, state.memo), state.channels) == (known.unwrap_or_default(), count) {
                continue;
            }
            if known.is_none() {
                // The note that was asked about then goes into a purse that was asked about too.
                let is_taker = id.lane != Lane::Probe
                    && id != PurseId::FORMAT_1
                    && self.record.purses_of(id.lane).all(|(_, purse)| purse.intake.is_none());
                let since = self.now.epoch.unwrap_or_default();
                let intake = is_taker.then_some(Intake { since, taken: Amount::ZERO });
                self.record.purses.insert(id, Purse { intake, doubt: Some(1), ..Purse::default() });
            }
            self.doubt_purse(id);
        }
    }

    /// Round 0 reads only the channels that are known. Later rounds search blocks of nonces in the order 0; 0, 1;
    /// 0, 1, 2, 3, and so on, since another device may open a channel at any time.
    fn plan_check(&mut self, id: PurseId, known: Vec<ChannelId>, round: u32) {
        let job = Job::Check(id);
        let is_awaited = !self.requests.is_empty() || round > 0;
        if !(is_awaited || self.is_due(job, Duration::ZERO, RETRY.1.min(self.epoch() / 8)))
            || !self.has_room()
        {
            return;
        }
        let Some(epoch) = self.now.certified else { return self.start(Job::Tip, Call::Tip) };
        let block = round.checked_ilog2().map(|pass| {
            let block = u64::from(round - (1 << pass));
            let life =
                self.params.channel_epochs + self.params.claim_epochs + AccountTx::LIFE_EPOCHS;
            let newest = self.now.epoch.unwrap_or(epoch).plus(AccountTx::LIFE_EPOCHS);
            (epoch.0.saturating_sub(life)..=newest.0, block * NONCES..(block + 1) * NONCES)
        });
        if self.may_start(job) {
            let mut search = Vec::from_iter(block);
            if round > 0 {
                search.extend(self.next_tickets(id, epoch));
            }
            self.overtake(Job::Channels(id));
            self.start(job, Call::Check { purse: id, known, search });
        }
    }

    /// Where a busy rival's newest channels are: after the last known ticket of each epoch that has filled a block,
    /// and whose tickets are still valid. The range doubles with each search that fills it.
    fn next_tickets(&self, id: PurseId, now: Epoch) -> Vec<(RangeInclusive<u64>, Range<u64>)> {
        let mut ends = BTreeMap::<u64, u64>::new();
        for channel in self.record.channels.values() {
            if let Source::Purse(purse, Ticket { valid_through, nonce }) = channel.source
                && purse == id
                && valid_through >= now
                && nonce + 1 >= NONCES
            {
                let end = ends.entry(valid_through.0).or_default();
                *end = (nonce + 1).max(*end);
            }
        }
        let most = Transaction::MAX_ITEMS as u64 / 16;
        ends.into_iter().map(|(epoch, end)| (epoch..=epoch, end..end + end.min(most))).collect()
    }

    /// Says whether the purse is now settled. It is once its channels, which were read first, are as many as it counts.
    pub(super) fn handle_checked(
        &mut self,
        id: PurseId,
        known: Vec<(ChannelId, Option<ChannelState>)>,
        found: Option<Vec<(Ticket, ChannelState)>>,
        state: PurseState,
    ) -> bool {
        let Some(purse) = self.record.purses.get(&id) else { return true };
        let was_searched = found.is_some();
        let mut is_foreign = purse.doubt > Some(0);
        let mut unseen_change = Amount::ZERO;
        let mut least = purse.balance;
        let read =
            known.iter().flat_map(|(_, it)| it).chain(found.iter().flatten().map(|(_, it)| it));
        let left =
            |it: &ChannelState| (it.terms.id, it.terms.deposit.saturating_sub(it.saved).price());
        let escrow: Amount =
            BTreeMap::from_iter(read.filter(|it| !it.closed).map(left)).into_values().sum();
        for (channel, state) in known {
            let Some(known) = self.record.channels.get_mut(&channel) else { continue };
            let source = known.source;
            match state {
                Some(state) => is_foreign |= self.update_channel(source, state),
                None => {
                    unseen_change += known.terms.deposit.price();
                    least += known.left().saturating_sub(Denomination::SMALLEST.value());
                    // One from the restart's own epoch may instead have closed, and been forgotten by now.
                    let began = self.now.log_began;
                    let is_early =
                        self.now.certified <= Some(began.plus(self.params.closed_epochs));
                    let first_undone = if is_early { began } else { began.next() };
                    let is_undone = self.from_old_log.remove(&channel)
                        && self.params.opening(known.terms.expires) >= first_undone;
                    known.stage = if is_undone { Stage::Undone } else { Stage::Closed };
                }
            }
        }
        for (ticket, state) in found.into_iter().flatten() {
            is_foreign |= self.update_channel(Source::Purse(id, ticket), state);
        }
        if unseen_change > Amount::ZERO && state.balance < least {
            // Another run has either used that change, or refunded it.
            self.record.may_lack_credit = true;
            self.doubt_account();
        }
        let count = self.record.live_channels(id).count();
        let Some(purse) = self.record.purses.get_mut(&id) else { return true };
        // A renewal between the two readings would be in neither.
        let is_whole = count == state.channels as usize && state.escrow <= escrow;
        let is_expected = (purse.balance..=purse.balance + unseen_change).contains(&state.balance);
        if !is_whole || !is_expected && !was_searched {
            // A channel that has closed between the two readings needs no search.
            if state.channels as usize >= count {
                purse.doubt = purse.doubt.map(|round| round + 1);
            }
            purse.balance = purse.balance.max(state.balance.min(purse.balance + unseen_change));
            // A rival that keeps renewing may never let the two readings agree.
            if count == state.channels as usize && !is_whole {
                self.searched.insert(id);
                if state.balance < purse.balance {
                    purse.balance = state.balance;
                    self.record.may_lack_credit = true;
                    self.doubt_account();
                }
            }
            return false;
        }
        self.searched.remove(&id);
        let has_fallen = state.balance < purse.balance;
        let has_risen = state.balance > purse.balance;
        // Another run may have reclaimed its refund.
        let refund = purse.refund.as_mut().filter(|refund| refund.stage != RefundStage::Over);
        if let Some(refund) = refund.filter(|refund| refund.terms.era < self.now.era) {
            refund.stage = RefundStage::InDoubt;
        }
        purse.balance = state.balance;
        purse.doubt = None;
        purse.dropped.take_if(|(until, _)| Some(*until) < self.now.certified);
        self.take_purse_memo(id, state.memo);
        if has_risen && is_expected && self.is_verifying {
            // What looks like a forgotten channel's change may be a note that another run has put in.
            self.doubt_notes(NoteDoubt::First);
        }
        if is_foreign || !is_expected {
            // It may have taken notes, or old channels' change, or have gone to the account.
            self.shared.insert(id);
            self.doubt_notes(NoteDoubt::First);
            self.record.may_lack_credit |= has_fallen;
            // With no note to ask about, only the memo shows whether more were bought.
            let may_have_drawn =
                self.record.notes.is_empty() && self.record.in_account() > Amount::ZERO;
            if has_fallen || may_have_drawn || id.lane == Lane::Probe {
                self.doubt_account();
            }
            if id == PurseId::FORMAT_1 {
                self.doubt_old_channels();
            }
        }
        self.save();
        true
    }

    pub(super) fn handle_channels(&mut self, ids: &[ChannelId], states: Vec<Option<ChannelState>>) {
        for (id, state) in ids.iter().zip(states) {
            let source = self.record.channels.get(id).map(|channel| channel.source);
            let Some(source @ Source::Purse(purse, _)) = source else { continue };
            // One that the ledger has forgotten left change of an unknown size.
            if state.is_none_or(|state| self.update_channel(source, state)) {
                self.doubt_purse(purse);
            }
        }
    }

    pub(super) fn review_shared_purses(&mut self) {
        self.watched = Some(self.now.instant);
        for id in self.shared.clone() {
            if id.lane == Lane::Probe || !self.is_quiet(id) {
                continue;
            }
            self.start(Job::Watch(id), Call::Purses(vec![id]));
            let ids: Vec<_> = self.record.live_channels(id).map(|it| it.terms.id).collect();
            if !ids.is_empty() {
                self.start(Job::Channels(id), Call::Channels(ids));
            }
        }
    }

    /// Change only adds to a purse, so less credit or another channel shows a purchase.
    pub(super) fn handle_watched(&mut self, id: PurseId, state: PurseState) {
        let count = self.record.live_channels(id).count();
        if self.is_quiet(id)
            && (state.balance < self.record.purses[&id].balance || state.channels as usize > count)
        {
            self.rival_spent = Some(self.now.instant);
            self.doubt_purse(id);
            self.record.purses.entry(id).or_default().doubt = Some(1);
        }
    }

    fn is_quiet(&self, id: PurseId) -> bool {
        let is_quiet = |purse: &Purse| purse.doubt.is_none() && purse.orders.is_empty();
        self.record.purses.get(&id).is_some_and(is_quiet)
            && !self.calls.contains_key(&Job::Refund(id))
    }

    /// Takes the ledger's word on a channel, and adds any change to its purse. It says whether that shows a purchase
    /// that the record lacked.
    pub(super) fn update_channel(&mut self, source: Source, state: ChannelState) -> bool {
        let ChannelState { terms, saved, closed } = state;
        let mut purse = match source {
            Source::Purse(id, _) => self.record.purses.get_mut(&id),
            Source::Format1(_) => None,
        };
        let Some(channel) = self.record.channels.get_mut(&terms.id) else {
            let dropped = purse.as_ref().and_then(|purse| purse.dropped.as_ref());
            if dropped.is_none_or(|(_, relays)| !relays.contains(&terms.relay)) {
                self.record.recovered_relays.insert(terms.relay);
            }
            if let Some(purse) = &mut purse {
                purse.used = purse.used.max(self.params.opening(terms.expires));
                purse.relays.insert(terms.relay);
            }
            let stage = if closed { Stage::Closed } else { Stage::Unproved };
            self.record.channels.insert(terms.id, Channel { source, terms, signed: saved, stage });
            if let Source::Purse(id, _) = source {
                self.tie(terms.relay, id.lane);
            }
            return true;
        };
        let is_renewed = channel.terms != terms;
        channel.terms = terms;
        if saved > channel.signed && !closed {
            self.rival_spent = Some(self.now.instant);
        }
        channel.signed = channel.signed.max(saved);
        if closed && channel.is_live() {
            channel.stage = Stage::Closed;
            let left = terms.deposit.saturating_sub(saved).price();
            let change = Amount(left.0 - left.0 % Denomination::SMALLEST.value().0);
            purse.into_iter().for_each(|purse| purse.balance += change);
            self.save();
        } else if closed {
            channel.stage = Stage::Closed;
        } else if !channel.is_live() || is_renewed && channel.stage != Stage::Returning {
            // A closed one is open again only if the ledger has gone back.
            channel.stage = Stage::Unproved;
        }
        is_renewed
    }

    pub(super) fn handle_proof(
        &mut self,
        id: ChannelId,
        state: Option<ChannelState>,
        proof: Box<Proof>,
    ) {
        let Some(channel) = self.record.channels.get_mut(&id) else { return };
        if channel.stage != Stage::Unproved {
            return;
        }
        if state.is_some_and(|state| !state.closed && state.terms == channel.terms) {
            channel.stage = Stage::Open(proof);
            self.hand_out_found_channel(id);
        } else if let Some((purse, state)) = channel.purse().zip(state.filter(|it| !it.closed)) {
            // A rival has renewed it again. A channel that it keeps renewing would otherwise never be proved.
            channel.terms = state.terms;
            channel.stage = Stage::Open(proof);
            self.hand_out_found_channel(id);
            self.pause(Job::Prove(id), WATCH.0);
            self.doubt_purse(purse);
        } else {
            channel.stage = Stage::Returning;
        }
        self.save();
    }
}
