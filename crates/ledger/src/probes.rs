//! The money side of probing: a relay earns nothing from a prober's channel, and must close it.
//!
//! Each place on a committee gives its prober one *allowance* at that relay: so many bytes, on so many
//! channels, all opened in that epoch. The ledger cannot see what a channel carried, so this is what
//! keeps a prober from taking back the pay for ordinary traffic: the most that it can have for nothing
//! is the probe that the relay owed it anyway.
//!
//! Disclosing a channel draws on the allowance, and refunds the opening fee. What was saved in the epoch
//! that is taking claims goes straight back to the prober. What an earlier epoch counted cannot be taken
//! out of that epoch, so it becomes a *debt*, which each settlement collects from the relay's account,
//! once the relay has been paid for those bytes. An allowance that disclosed nothing keeps for a few
//! epochs, for a prober that crashed. Such a prober may have lost its last total, so whatever is still
//! saved on that channel goes back too, out of the same allowance.
//!
//! Only a relay can close a channel early. So its row lists the disclosed channels that are still open,
//! and a relay that leaves them open is not measured, and so locks up no more of the probers' money.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{
    Amount, ByteCount, ChannelId, Draw, Epoch, Measurement, Params, PrefixGroup, ProberId, Rate,
    RelayId, Reports, Roster, parallel,
};

use crate::measurement::Scorer;
use crate::prober_pay::{Shares, Work};

state! {
    /// What probers may still disclose, and what relays owe for what they have disclosed.
    #[derive(Default)]
    pub struct Probes {
        /// For each place of this epoch's committees, end to end, once its prober has disclosed something.
        drawn: Vec<Option<Allowance>>,
        /// Of earlier epochs, under the epoch of each one's draw.
        kept: BTreeMap<(RelayId, ProberId, Epoch), Allowance>,
        pub debts: BTreeMap<RelayId, BTreeMap<ProberId, ByteCount>>,
        /// Disclosed while they were open, and when. Oldest first.
        pub open: Vec<(Epoch, RelayId, ChannelId)>,
        /// Those of them that were opened in an earlier epoch, and who disclosed them.
        pub late: Vec<(ProberId, ChannelId)>,
    }

    #[derive(Copy)]
    pub struct Allowance {
        pub bytes: ByteCount,
        pub channels: u8,
        /// What the relay says that it sent on those channels.
        pub delivered: ByteCount,
    }
}

/// How one group's probers did in an epoch.
#[derive(Default)]
struct Review {
    /// The allowances that disclosed nothing.
    unused: Vec<(RelayId, ProberId, Allowance)>,
    /// A prober's place in the roster, a relay's score, and whether that probe was proved.
    assignments: Vec<(u32, Rate, bool)>,
}

impl Probes {
    /// For how many more epochs an unused allowance keeps.
    const KEPT_EPOCHS: u64 = 12;
    /// Long enough for an honest relay to sit out a partition.
    const CLOSING_EPOCHS: u64 = 6;
    /// More than a relay's probers can disclose in an epoch.
    pub const MAX_LISTED: usize = 256;

    /// Counts the probes that were proved, keeps the allowances that disclosed nothing, and forgets those
    /// that have run out. `rows` are in the order of the draw's roster.
    pub fn end_epoch(
        &mut self,
        params: &Params,
        epoch: Epoch,
        draw: Option<&Draw>,
        rows: &[Measurement],
    ) -> Shares {
        let drawn = std::mem::take(&mut self.drawn);
        self.kept.retain(|&(.., of), _| of.plus(Self::KEPT_EPOCHS) > epoch);
        let Some(draw) = draw else { return Shares::default() };
        let reviewed =
            parallel::map(draw.groups(), |group| review(params, draw, group, rows, &drawn));
        let probers = &draw.roster().probers;
        let mut work = vec![Work::default(); probers.len()];
        let mut kept = Vec::new();
        for Review { unused, assignments } in reviewed {
            for (relay, prober, allowance) in unused {
                kept.push(((relay, prober, epoch), allowance));
            }
            for (prober, score, is_proved) in assignments {
                work[prober as usize].count(score, is_proved);
            }
        }
        // If probers were cut off there are 360,000, which are merged much faster than inserted.
        self.kept.append(&mut BTreeMap::from_iter(kept));
        Shares(probers.iter().map(|prober| prober.id).zip(work).collect())
    }

    /// The opening fees that probers may still ask back.
    pub fn reserve(&self, params: &Params) -> Amount {
        let unused = self.kept.values().filter(|kept| kept.channels == Allowance::CHANNELS);
        Amount(params.open_fee.0.saturating_mul(unused.count() as u64))
    }

    /// The relays that have something to give back.
    pub fn debtors(&self) -> BTreeSet<RelayId> {
        self.debts.keys().copied().collect()
    }

    /// Marks the relays that have left a disclosed channel open for too long.
    pub fn bar(&self, roster: &mut Roster) {
        let epoch = roster.epoch;
        let overdue =
            |(disclosed, ..): &&(Epoch, _, _)| disclosed.plus(Self::CLOSING_EPOCHS) < epoch;
        for &(_, relay, _) in self.open.iter().take_while(overdue) {
            if let Some(place) = roster.relay_place(relay) {
                roster.relays[place].barred = true;
            }
        }
    }

    /// The allowance for channels to `relay` that were opened in the epoch `opened`.
    pub fn allowance(
        &mut self,
        params: &Params,
        scorer: &Scorer,
        relay: RelayId,
        prober: ProberId,
        opened: Epoch,
    ) -> Option<&mut Allowance> {
        let draw = scorer.committees()?;
        let roster = draw.roster();
        if opened < roster.epoch {
            return self.kept.get_mut(&(relay, prober, opened));
        }
        let probers = params.committee_size as usize;
        let index = roster.relay_place(relay)?;
        let place = draw.place(prober, relay)?;
        let with_pull = scorer.is_puller(params, prober, relay);
        self.drawn.resize(roster.relays.len() * probers, None);
        let whole = Allowance::of(roster.relays[index].allowance(params, with_pull));
        Some(self.drawn[index * probers + place].get_or_insert(whole))
    }
}

impl Allowance {
    /// A prober that restarts makes its probe again.
    const CHANNELS: u8 = 2 * Reports::CHANNELS_PER_PROBE as u8;

    fn of(bytes: ByteCount) -> Self {
        Self { bytes, channels: Self::CHANNELS, delivered: ByteCount::ZERO }
    }
}

fn review(
    params: &Params,
    draw: &Draw,
    group: &PrefixGroup,
    rows: &[Measurement],
    drawn: &[Option<Allowance>],
) -> Review {
    let mut review = Review::default();
    review.assignments.reserve_exact(group.members.len() * group.committee.len());
    for (&index, relay) in group.members.iter().zip(draw.members(group)) {
        let row = &rows[index as usize];
        let first = index as usize * params.committee_size as usize;
        for (place, prober) in draw.committee(group).enumerate() {
            let used = drawn.get(first + place).copied().flatten();
            if !relay.barred && used.is_none() {
                let bytes = relay.allowance(params, group.orders_pull(place));
                review.unused.push((relay.id, prober, Allowance::of(bytes)));
            }
            // Nobody can prove a probe of a relay that is down.
            let Some(score) = row.capacity_bps else { continue };
            let report = row.reports.iter().find(|report| report.prober == prober);
            let with_pull =
                group.orders_pull(place) || report.is_some_and(|report| report.pull_bps.is_some());
            let least = relay.least_probe(params, score, with_pull);
            let is_proved = report.is_some() && used.is_some_and(|used| used.delivered > least);
            review.assignments.push((group.committee[place], score, is_proved));
        }
    }
    review
}
