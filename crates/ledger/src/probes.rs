//! The money side of probing: a relay earns nothing from a prober's channel, and must close it.
//!
//! There is one rule. **All that is ever saved on a disclosed channel goes back to its prober, up to the
//! prober's allowance.** It makes no difference whether the relay claims before the disclosure or after
//! it, nor what total the prober believes that it signed.
//!
//! A prober on a relay's committee has one *allowance* there: so many bytes, on so many channels, all
//! opened in that epoch. The ledger cannot see what a channel carried, so this is what keeps a prober from
//! taking back the pay for ordinary traffic: the most that it can have for nothing is the probe that the
//! relay owed it anyway. Channels can be disclosed for [`Reports::LATE_EPOCHS`] more epochs, and those of
//! an [absent prober](crate::awaited) for longer.
//!
//! Disclosing a channel also refunds its opening fee. What was saved in the epoch that is taking claims
//! goes straight back. What an earlier epoch counted cannot be taken out of that epoch, so it becomes a
//! [`Debt`], which settlements collect from the relay's account.
//!
//! Only a relay can close a channel early. So its row lists the disclosed channels that are still open,
//! and a relay that leaves them open is not measured, and so locks up no more of the probers' money.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tollgate_protocol::{
    Amount, ByteCount, ChannelId, Draw, Epoch, Lottery, LotteryTicket, Measurement, Params,
    PrefixGroup, ProberId, Rate, Refusal, RelayId, Reports, Roster, parallel,
};

use crate::awaited::Awaited;
use crate::prober_pay::{Shares, Work};

state! {
    /// What probers may still disclose, and what relays owe for what they have disclosed.
    #[derive(Default)]
    pub struct Probes {
        /// Of the epochs whose channels can still be disclosed.
        rounds: BTreeMap<Epoch, Round>,
        /// What is left of older allowances, for as long as a channel that draws on one is open.
        overdue: BTreeMap<AllowanceId, ByteCount>,
        /// Under the epoch of their disclosure, and their prober.
        pub debts: BTreeMap<RelayId, BTreeMap<(Epoch, ProberId), Debt>>,
        /// Oldest first.
        pub open: Vec<OpenChannel>,
    }

    /// One epoch's allowances.
    pub struct Round {
        draw: Arc<Draw>,
        /// Of the probers that have shown their tickets.
        lotteries: Arc<BTreeMap<ProberId, Lottery>>,
        /// For each place of the committees, end to end.
        used: Arc<Vec<Usage>>,
        /// How many allowances no channel has drawn on.
        unused: u64,
    }

    /// What has been drawn on one allowance.
    #[derive(Copy, Default)]
    struct Usage {
        bytes: ByteCount,
        channels: u8,
        /// What the relay says that it sent on those channels.
        delivered: ByteCount,
    }

    /// Whose allowance, where, and from which epoch's draw.
    #[derive(Copy, PartialEq, Eq, PartialOrd, Ord)]
    pub struct AllowanceId {
        pub epoch: Epoch,
        pub relay: RelayId,
        pub prober: ProberId,
    }

    /// A channel that was open when it was disclosed.
    #[derive(Copy)]
    pub struct OpenChannel {
        pub id: ChannelId,
        pub disclosed: Epoch,
        /// What later claims on it are taken back out of.
        pub allowance: AllowanceId,
    }

    /// Bytes of a probe that an epoch counted for the relay before they were disclosed.
    #[derive(Copy)]
    pub struct Debt {
        pub bytes: ByteCount,
        /// How much of the pay that was held at the disclosure still is. These bytes may be among it.
        pub held: ByteCount,
    }
}

impl Probes {
    /// Long enough for an honest relay to sit out a partition.
    const CLOSING_EPOCHS: u64 = 6;
    /// Each machine of a probe may need a second channel for a pull.
    const CHANNELS: u8 = 2 * Reports::CHANNELS_PER_PROBE as u8;
    /// More than a relay's probers can disclose in an epoch.
    pub const MAX_LISTED: usize = 256;
    /// The most roster rows that are kept for absent probers: as many as recent epochs have at 40,000 relays.
    const MAX_AWAITED_ROWS: usize = 40_000 * Reports::LATE_EPOCHS as usize;

    /// Gives out the allowances of a new draw.
    pub fn begin_epoch(&mut self, params: &Params, draw: Arc<Draw>) {
        let places = draw.roster().relays.len() * params.committee_size as usize;
        let allowances = |group: &PrefixGroup| {
            let probed = draw.members(group).filter(|relay| !relay.barred).count();
            (probed * group.first_places().count()) as u64
        };
        let unused = draw.groups().iter().map(allowances).sum();
        let used = Arc::new(vec![Usage::default(); places]);
        self.rounds
            .insert(draw.roster().epoch, Round { draw, lotteries: Arc::default(), used, unused });
    }

    /// Whether a prober was on the roster of an epoch that still has its allowances.
    pub fn had_part(&self, prober: ProberId, epoch: Epoch) -> bool {
        self.rounds
            .get(&epoch)
            .is_some_and(|round| round.draw.roster().prober_place(prober).is_some())
    }

    /// Takes the ticket that adds a prober's routine pulls of an epoch to its allowances. Its disclosures
    /// are refused if the ticket is false, if it had no part in that epoch, or if that is too long ago.
    pub fn admit(
        &mut self,
        prober: ProberId,
        epoch: Epoch,
        ticket: Option<LotteryTicket>,
    ) -> Result<(), Refusal> {
        let round = self.rounds.get_mut(&epoch).ok_or(Refusal::WrongEpoch)?;
        round.draw.roster().prober_place(prober).ok_or(Refusal::NotDrawn)?;
        if let Some(ticket) = ticket.filter(|_| !round.lotteries.contains_key(&prober)) {
            let lottery = Lottery::verify(prober, round.draw.randomness(), ticket);
            let lottery = lottery.ok_or(Refusal::FalseTicket)?;
            Arc::make_mut(&mut round.lotteries).insert(prober, lottery);
        }
        Ok(())
    }

    /// The bytes that are left of an allowance.
    pub fn left(&self, params: &Params, id: AllowanceId) -> ByteCount {
        match self.rounds.get(&id.epoch) {
            Some(round) => round.left(params, id),
            None => self.overdue.get(&id).copied(),
        }
        .unwrap_or_default()
    }

    /// Draws bytes, no more than are [left](Self::left).
    pub fn draw_bytes(&mut self, params: &Params, id: AllowanceId, bytes: ByteCount) {
        if let Some(usage) = self.rounds.get_mut(&id.epoch).and_then(|it| it.usage_mut(params, id))
        {
            usage.bytes += bytes;
        } else if let Some(left) = self.overdue.get_mut(&id) {
            *left -= bytes;
        }
    }

    /// Whether another channel may be disclosed under an allowance.
    pub fn has_room(&self, params: &Params, id: AllowanceId) -> bool {
        let usage = |round: &Round| Some(round.used[round.index(params, id)?]);
        let usage = self.rounds.get(&id.epoch).and_then(usage);
        usage.is_some_and(|usage| usage.channels < Self::CHANNELS) && self.left(params, id).0 > 0
    }

    /// The last epoch in which a channel that was opened to a relay in this one can be disclosed, if it
    /// still can. It cannot if nobody was drawn for the relay.
    pub fn last_call(&self, relay: RelayId, opened: Epoch) -> Option<Epoch> {
        let group = self.rounds.get(&opened)?.draw.group_of(relay)?;
        (!group.committee.is_empty()).then(|| opened.plus(Reports::LATE_EPOCHS))
    }

    /// Whether an absent prober may yet disclose a channel that was opened to a relay in this epoch.
    pub fn is_awaited(
        &self,
        params: &Params,
        awaited: &Awaited,
        relay: RelayId,
        opened: Epoch,
    ) -> bool {
        let silent = self.rounds.get(&opened).and_then(|round| round.silent(params, relay));
        silent.into_iter().flatten().any(|prober| awaited.contains(prober, opened))
    }

    /// The newest allowance before this one, of the same prober at the same relay, that has room.
    pub fn earlier(&self, params: &Params, id: AllowanceId) -> Option<AllowanceId> {
        let earlier = self.rounds.range(..id.epoch).rev().take(Reports::LATE_EPOCHS as usize);
        let mut ids = earlier.map(|(&epoch, _)| AllowanceId { epoch, ..id });
        ids.find(|&id| self.has_room(params, id))
    }

    /// Counts a channel under an allowance that [has room](Self::has_room).
    pub fn add_channel(&mut self, params: &Params, id: AllowanceId, delivered: ByteCount) {
        let Some(round) = self.rounds.get_mut(&id.epoch) else { return };
        let Some(usage) = round.usage_mut(params, id) else { return };
        usage.channels += 1;
        usage.delivered = usage.delivered.saturating_add(delivered);
        if usage.channels == 1 {
            round.unused = round.unused.saturating_sub(1);
        }
    }

    /// A copy of an epoch's allowances, which shares their tables.
    pub fn round(&self, epoch: Epoch) -> Option<Round> {
        self.rounds.get(&epoch).cloned()
    }

    /// Takes out the allowances that have run out, but for the newest that are `awaited`.
    pub fn end_epoch(&mut self, params: &Params, epoch: Epoch, awaited: &Awaited) -> Vec<Round> {
        let is_over = |of: Epoch| of.plus(Reports::LATE_EPOCHS) <= epoch;
        let overdue = self.open.iter().map(|open| open.allowance).filter(|id| is_over(id.epoch));
        self.overdue = overdue.map(|id| (id, self.left(params, id))).collect();
        let mut kept = awaited.epochs();
        let mut rows = 0;
        for (of, round) in self.rounds.iter_mut().rev().filter(|(of, _)| is_over(**of)) {
            // No fees are set aside for so long. Later ones make the refunds good.
            round.unused = 0;
            if kept.contains(of) {
                rows += round.draw.roster().relays.len() + round.draw.roster().probers.len();
            }
            if rows > Self::MAX_AWAITED_ROWS {
                kept.remove(of);
            }
        }
        let ended = self.rounds.extract_if(.., |of, _| is_over(*of) && !kept.contains(of));
        ended.map(|(_, round)| round).collect()
    }

    /// The opening fees that probers may still ask back, and the fees on what relays owe them.
    pub fn reserve(&self, params: &Params) -> Amount {
        let unused: u64 = self.rounds.values().map(|round| round.unused).sum();
        let owed: ByteCount = self.debts.values().flatten().map(|(_, debt)| debt.bytes).sum();
        let on_debts = owed.price().0.saturating_mul(params.fee_ppm).div_ceil(1_000_000);
        Amount(params.open_fee.0.saturating_mul(unused).saturating_add(on_debts))
    }

    /// What a relay owes probers, and the most that those who have disclosed nothing could still add for
    /// the epochs just before `settled`. No pay waits for an absent prober's older ones.
    pub fn exposure(&self, params: &Params, relay: RelayId, settled: Epoch) -> ByteCount {
        let owed = self.debts.get(&relay).into_iter().flatten().map(|(_, debt)| debt.bytes);
        let recent =
            self.rounds.iter().rev().take_while(|(of, _)| of.plus(Reports::LATE_EPOCHS) > settled);
        let undisclosed = recent.filter_map(|(_, round)| round.undisclosed(params, relay));
        owed.chain(undisclosed).fold(ByteCount::ZERO, ByteCount::saturating_add)
    }

    /// The relays whose debts need a row in this epoch: those that are new, or that no held pay covers.
    pub fn debtors(&self, settling: Epoch) -> BTreeSet<RelayId> {
        let is_due = |(&(disclosed, _), debt): (&(Epoch, ProberId), &Debt)| {
            disclosed == settling || debt.bytes > debt.held
        };
        let due = self.debts.iter().filter(|(_, debts)| debts.iter().any(is_due));
        due.map(|(&relay, _)| relay).collect()
    }

    /// Marks the relays that have left a disclosed channel open for too long.
    pub fn bar(&self, roster: &mut Roster) {
        let epoch = roster.epoch;
        let is_overdue = |open: &&OpenChannel| open.disclosed.plus(Self::CLOSING_EPOCHS) < epoch;
        for open in self.open.iter().take_while(is_overdue) {
            if let Some(place) = roster.relay_place(open.allowance.relay) {
                roster.relays[place].barred = true;
            }
        }
    }
}

impl Round {
    /// Counts the probes that were proved. `rows` are in the order of the draw's roster.
    pub fn shares(&self, params: &Params, rows: &[Measurement]) -> Shares {
        let probers = &self.draw.roster().probers;
        let mut work = vec![Work::default(); probers.len()];
        let reviewed = parallel::map(self.draw.groups(), |group| self.review(params, group, rows));
        for (prober, score, is_proved) in reviewed.into_iter().flatten() {
            work[prober as usize].count(score, is_proved);
        }
        Shares(probers.iter().map(|prober| prober.id).zip(work).collect())
    }

    /// The sum of a relay's allowances that no channel has drawn on. Each may have a secret pull.
    fn undisclosed(&self, params: &Params, relay: RelayId) -> Option<ByteCount> {
        let index = self.draw.relay_place(relay)?;
        let silent = self.silent(params, relay)?.count() as u64;
        let each = self.draw.roster().relays[index].allowance(params, true);
        Some(ByteCount(each.0.saturating_mul(silent)))
    }

    /// The probers that were drawn for a relay, and have disclosed no channel to it.
    fn silent(&self, params: &Params, relay: RelayId) -> Option<impl Iterator<Item = ProberId>> {
        let used = &self.used[self.draw.relay_place(relay)? * params.committee_size as usize..];
        let probers = self.draw.probers(self.draw.group_of(relay)?);
        Some(probers.filter(|&(place, _)| used[place].channels == 0).map(|(_, prober)| prober))
    }

    /// Where an allowance is in `used`, if its prober was drawn for its relay.
    fn index(&self, params: &Params, id: AllowanceId) -> Option<usize> {
        let relay = self.draw.relay_place(id.relay)?;
        Some(relay * params.committee_size as usize + self.draw.place(id.prober, id.relay)?)
    }

    fn usage_mut(&mut self, params: &Params, id: AllowanceId) -> Option<&mut Usage> {
        let index = self.index(params, id)?;
        Some(&mut Arc::make_mut(&mut self.used)[index])
    }

    fn left(&self, params: &Params, id: AllowanceId) -> Option<ByteCount> {
        let index = self.index(params, id)?;
        let places = params.committee_size as usize;
        let group = self.draw.group_of(id.relay)?;
        let picks = |lottery: &Lottery| lottery.picks(params, group);
        let with_pull =
            group.orders_pull(index % places) || self.lotteries.get(&id.prober).is_some_and(picks);
        let whole = self.draw.roster().relays[index / places].allowance(params, with_pull);
        Some(whole - self.used[index].bytes)
    }

    /// For each probe of a group: its prober's place in the roster, the relay's score, and whether the
    /// probe was proved.
    fn review(
        &self,
        params: &Params,
        group: &PrefixGroup,
        rows: &[Measurement],
    ) -> Vec<(u32, Rate, bool)> {
        let mut probes = Vec::with_capacity(group.members.len() * group.committee.len());
        for (&index, relay) in group.members.iter().zip(self.draw.members(group)) {
            let row = &rows[index as usize];
            // Nobody can prove a probe of a relay that is down.
            let Some(score) = row.capacity_bps else { continue };
            let first = index as usize * params.committee_size as usize;
            for (place, prober) in self.draw.probers(group) {
                let report = row.reports.iter().find(|report| report.prober == prober);
                let with_pull = group.orders_pull(place)
                    || report.is_some_and(|report| report.pull_bps.is_some());
                let least = relay.least_probe(params, score, with_pull);
                let is_proved = report.is_some() && self.used[first + place].delivered > least;
                probes.push((group.committee[place], score, is_proved));
            }
        }
        probes
    }
}
