//! The record, sorted by what it is about. A channel costs about 300 bytes and a receipt 16, so a
//! run with millions of them fits in memory.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet, VecDeque};

use tollgate_protocol::{
    AccountId, AccountState, Amount, BatchState, ByteCount, ChannelId, ChannelTerms, Checkpoint,
    Digest, DrawProof, Epoch, EpochSummary, Era, EraNumber, Measurement, Payout, ProberId,
    PublicKey, Rate, RelayId, RelayRecord, Role, Timestamp, ValidatorId,
};

use crate::query::{RecorderId, Sightings};
use crate::{Entry, EpochPart, QueryId, ReadSource, Span};

#[derive(Default)]
pub(crate) struct History {
    pub dishonest: HashSet<PublicKey>,
    pub elsewhere: HashSet<RelayId>,
    pub partitions: Vec<Span>,
    pub all_down: Vec<Span>,
    pub outages: HashMap<RelayId, Vec<Span>>,
    pub channels: HashMap<ChannelId, ChannelHistory>,
    /// The channels most recently acknowledged, which are the likeliest to be lost in a crash.
    pub fresh: VecDeque<ChannelId>,
    pub queries: HashMap<QueryId, Sightings>,
    pub cut_offs: Vec<(Timestamp, ChannelId, String)>,
    /// Who asked to close channels whose terms were not yet known, and when they first did.
    early_releases: HashMap<(ChannelId, RelayId), Timestamp>,
    /// When it was first heard that claims count in each epoch, so that the one before had settled.
    pub claiming_by: BTreeMap<Epoch, Timestamp>,
    pub payments: crate::promises::purses::Payments,
    pub reopened: BTreeSet<ChannelId>,
    pub unbonded: BTreeSet<(AccountId, Role)>,
    pub credited: HashSet<AccountId>,
    pub accounts: HashMap<AccountId, BTreeMap<u64, AccountState>>,
    pub gift_batches: HashMap<Digest, BTreeMap<u64, Option<BatchState>>>,
    pub checkpoints: BTreeMap<u64, Vec<Checkpoint>>,
    pub epochs: BTreeMap<Epoch, EpochHistory>,
    /// Each list should hold one.
    pub eras: BTreeMap<EraNumber, Vec<Era>>,
    /// The last block that each era's key was seen to certify, and its epoch.
    pub sealed: BTreeMap<EraNumber, (u64, Epoch)>,
    /// The epochs in which the log took something from each prober.
    pub reporting: HashMap<ProberId, BTreeSet<Epoch>>,
    pub locks: crate::promises::locks::Locks,
    pub totals: Vec<(RelayId, RelayRecord)>,
    pub swept: BTreeSet<(Epoch, ValidatorId)>,
    pub supplies: BTreeSet<(ValidatorId, Amount, Vec<Amount>)>,
    pub malformed: BTreeSet<(ValidatorId, String, String)>,
}

#[derive(Default)]
pub(crate) struct ChannelHistory {
    /// With the highest deposit that was shown.
    pub terms: Option<ChannelTerms>,
    pub least_deposit: ByteCount,
    /// Saved before the first epoch.
    pub preloaded: ByteCount,
    pub signed: ByteCount,
    /// When that total was first signed.
    pub signed_at: Timestamp,
    /// When each receipt was signed, and its total.
    pub signings: Vec<(Timestamp, ByteCount)>,
    /// When its own relay first asked to close it.
    released: Option<Timestamp>,
    /// Each time that the log was heard to say that it was closed, and in which epoch.
    pub seen_closed: Vec<(Timestamp, Epoch)>,
    /// Whether its key said that it was a probe.
    pub named: bool,
    /// Set only for a probe's channel, and boxed because most are not.
    pub probe: Option<Box<ProbeHistory>>,
    /// Whether it is known to pay for a probe or an attack.
    pub has_no_user: bool,
    pub acks: Vec<Ack>,
    pub reads: Vec<Read>,
}

#[derive(Default)]
pub(crate) struct ProbeHistory {
    /// Who should disclose it.
    pub prober: Option<ProberId>,
    /// The earliest that the log acknowledged.
    pub disclosure: Option<Disclosure>,
}

#[derive(Clone, Copy)]
pub(crate) struct Disclosure {
    pub prober: ProberId,
    pub epoch: Epoch,
    pub total: ByteCount,
}

pub(crate) struct Ack {
    pub total: ByteCount,
    pub epoch: Epoch,
    pub height: u64,
    pub heard: Timestamp,
}

pub(crate) struct Read {
    pub saved: Option<ByteCount>,
    pub epoch: Epoch,
    pub asked: Timestamp,
    pub heard: Timestamp,
    pub by: ReadSource,
    pub query_id: Option<QueryId>,
    pub recorder: RecorderId,
}

/// All that was heard of one epoch. Each list should hold one thing.
#[derive(Default)]
pub(crate) struct EpochHistory {
    pub summaries: Vec<EpochSummary>,
    /// As the ledger gave it.
    pub roots: Vec<Digest>,
    /// The relays that were proved to have no payout.
    pub denied: HashSet<RelayId>,
    pub payouts: Option<Vec<Payout>>,
    pub measurements: Option<Vec<Measurement>>,
    /// Of each table, until it is whole.
    payout_pieces: BTreeMap<u32, Vec<Payout>>,
    measurement_pieces: BTreeMap<u32, Vec<Measurement>>,
    pub draws: Vec<DrawProof>,
    pub census: crate::promises::census::Signings,
    pub reported: HashMap<(RelayId, ProberId), Reported>,
    pub shown: BTreeSet<(EpochPart, ValidatorId, Digest)>,
}

fn assemble<R>(
    new: crate::entry::Rows<R>,
    pieces: &mut BTreeMap<u32, Vec<R>>,
    table: &mut Option<Vec<R>>,
) {
    if table.is_none() || new.pieces == 1 {
        pieces.insert(new.piece, new.rows);
    }
    if pieces.keys().copied().eq(0..new.pieces) {
        *table = Some(std::mem::take(pieces).into_values().flatten().collect());
    }
}

/// The highest figures that one prober signed for one relay.
#[derive(Clone, Copy, Default)]
pub(crate) struct Reported {
    pub bps: Rate,
    pub pull_bps: Rate,
}

impl History {
    const FRESH_CHANNELS: usize = 256;

    pub fn add(&mut self, recorder: RecorderId, heard: Timestamp, entry: Entry) {
        match entry {
            Entry::Dishonest(key) => _ = self.dishonest.insert(key),
            Entry::Elsewhere(relay) => _ = self.elsewhere.insert(relay),
            Entry::Partition(span) => self.partitions.push(span),
            Entry::AllDown(span) => self.all_down.push(span),
            Entry::Outage(relay, span) => self.outages.entry(relay).or_default().push(span),
            Entry::Preloaded(state) => {
                let channel = self.open(state.terms);
                channel.preloaded = state.saved;
                channel.signed = channel.signed.max(state.saved);
            }
            Entry::Opened(terms) => _ = self.open(terms),
            Entry::Paying(payment) => self.payments.sent(*payment, heard),
            Entry::Paid { payment, terms, height } => {
                terms.map(|terms| self.open(terms));
                self.payments.ran(*payment, terms, height, heard);
            }
            Entry::Reclaimed(note) => self.payments.reclaimed(note, heard),
            Entry::Locking(from, terms) => self.locks.signed(from, *terms),
            Entry::Refunding { lock, by } => self.locks.refunding(lock, by),
            Entry::Lock { id, state, height, settled } => {
                self.locks.read(id, state.map(|state| *state), height, settled)
            }
            Entry::InEra(era) => self.payments.era(era, heard),
            Entry::Purse { purse, state, height } => self.payments.read(purse, state, height),
            Entry::Debited(account) => _ = self.payments.debited.insert(account),
            Entry::NoUser(channel) => self.channel(channel).has_no_user = true,
            Entry::Signed { channel, total } => {
                let channel = self.channel(channel);
                if (total, Reverse(heard)) > (channel.signed, Reverse(channel.signed_at)) {
                    channel.signed = total;
                    channel.signed_at = heard;
                }
                push(&mut channel.signings, (heard, total));
            }
            Entry::CutOff { channel, why } => self.cut_offs.push((heard, channel, why)),
            Entry::Saved { channel, total, epoch, height } => {
                push(&mut self.channel(channel).acks, Ack { total, epoch, height, heard });
                keep_first(self.claiming_by.entry(epoch).or_insert(heard), heard);
                self.fresh.truncate(Self::FRESH_CHANNELS - 1);
                self.fresh.push_front(channel);
            }
            Entry::Asked(query_id) => {
                self.queries.entry(query_id).or_default().sent(recorder, heard)
            }
            Entry::Read { channel, saved, epoch, asked, by, query_id } => {
                if let Some(seen) = query_id.map(|query| self.queries.entry(query).or_default()) {
                    seen.sent(recorder, asked);
                    seen.answered(recorder, heard);
                }
                let read = Read { saved, epoch, asked, heard, by, query_id, recorder };
                push(&mut self.channel(channel).reads, read);
            }
            Entry::Reported { epoch, prober, relay, bps, pull_bps } => {
                let highest = self.epoch(epoch).reported.entry((relay, prober)).or_default();
                highest.bps = bps.max(highest.bps);
                highest.pull_bps = pull_bps.unwrap_or_default().max(highest.pull_bps);
            }
            Entry::Counted { epoch, prober, had_room, places_bps } => {
                let census = &mut self.epoch(epoch).census;
                census.had_room.extend(had_room.then_some(prober));
                census.totals.push((prober, places_bps));
            }
            Entry::Tallied { epoch, prober, relay, bytes } => {
                self.epoch(epoch).census.tallies.push((prober, relay, bytes))
            }
            Entry::Drawn(draw) => distinct(&mut self.epoch(draw.roster.epoch).draws, *draw),
            Entry::ProbeDisclosed(channel) => self.channel(channel).named = true,
            Entry::Probing { channel, prober } => {
                self.channel(channel).probe.get_or_insert_default().prober = Some(prober);
            }
            Entry::ReportsSaved { prober, epoch, channels } => {
                self.reporting.entry(prober).or_default().insert(epoch);
                for (channel, total) in channels {
                    let probe = self.channel(channel).probe.get_or_insert_default();
                    if probe.disclosure.is_none_or(|first| epoch < first.epoch) {
                        probe.disclosure = Some(Disclosure { prober, epoch, total });
                    }
                }
            }
            Entry::Unbonded { account, role } => _ = self.unbonded.insert((account, role)),
            Entry::Credited(account) => _ = self.credited.insert(account),
            Entry::Account { account, state, height } => {
                self.accounts.entry(account).or_default().insert(height, state);
            }
            Entry::GiftBatch { id, state, height } => {
                self.gift_batches.entry(id).or_default().insert(height, state);
            }
            Entry::Checkpoint(block) => {
                keep_first(self.claiming_by.entry(claiming(&block)).or_insert(heard), heard);
                distinct(self.checkpoints.entry(block.height).or_default(), block)
            }
            Entry::Era(era) => distinct(self.eras.entry(era.number).or_default(), *era),
            Entry::Sealed { era, height, epoch } => {
                let last = self.sealed.entry(era).or_default();
                *last = (height, epoch).max(*last);
            }
            Entry::Summary(summary) => distinct(&mut self.epoch(summary.epoch).summaries, summary),
            Entry::Root(epoch, root) => distinct(&mut self.epoch(epoch).roots, root),
            Entry::NoPayout(epoch, relay) => _ = self.epoch(epoch).denied.insert(relay),
            Entry::Totals(relay, record) => self.totals.push((relay, *record)),
            Entry::Payouts(epoch, rows) => {
                let known = self.epoch(epoch);
                assemble(rows, &mut known.payout_pieces, &mut known.payouts);
            }
            Entry::Measurements(epoch, rows) => {
                let known = self.epoch(epoch);
                assemble(rows, &mut known.measurement_pieces, &mut known.measurements);
            }
            Entry::Shown { by, epoch, part, digest } => {
                self.epoch(epoch).shown.insert((part, by, digest));
            }
            Entry::Swept { by, settled } => _ = self.swept.insert((settled, by)),
            Entry::Supply { by, issued, parts } => _ = self.supplies.insert((by, issued, parts)),
            Entry::Malformed { by, path, why } => _ = self.malformed.insert((by, path, why)),
            Entry::Released { channel: id, by } => match self.channels.get_mut(&id) {
                Some(ChannelHistory { terms: Some(terms), released, .. }) => {
                    if terms.relay == by {
                        keep_first(released.get_or_insert(heard), heard);
                    }
                }
                _ => keep_first(self.early_releases.entry((id, by)).or_insert(heard), heard),
            },
            Entry::Closed { channel, epoch } => {
                push(&mut self.channel(channel).seen_closed, (heard, epoch));
            }
        }
    }

    /// Whether a read is a quorum's word or an honest validator's.
    pub fn believes(&self, source: ReadSource) -> bool {
        match source {
            ReadSource::Log(_) => true,
            ReadSource::Validator(id) => !self.dishonest.contains(&id.key()),
        }
    }

    /// When a channel's own relay first asked to close it.
    pub fn released(&self, terms: ChannelTerms) -> Option<Timestamp> {
        let early = self.early_releases.get(&(terms.id, terms.relay)).copied();
        let later = self.channels.get(&terms.id).and_then(|channel| channel.released);
        early.into_iter().chain(later).min()
    }

    /// How much there is to check, for people.
    pub fn size(&self) -> String {
        let acks: usize = self.channels.values().map(|channel| channel.acks.len()).sum();
        let reads: usize = self.channels.values().map(|channel| channel.reads.len()).sum();
        let accounts: usize = self.accounts.values().map(BTreeMap::len).sum();
        let channels = self.channels.len();
        let notes = self.payments.notes();
        let blocks = self.checkpoints.len();
        let epochs = self.paid_epochs().count();
        format!(
            "{acks} acknowledgements and {reads} reads of {channels} channels, {notes} notes, \
             {accounts} reads of accounts, {blocks} blocks and {epochs} epochs"
        )
    }

    /// The moment that a read's answer has to be newer than.
    pub fn began(&self, read: &Read) -> Timestamp {
        let seen = read.query_id.and_then(|query| self.queries.get(&query));
        seen.map_or(read.asked, |seen| seen.began(read.recorder, read.asked))
    }

    /// The epochs whose payouts are known, from the first until one is missing.
    pub fn paid_epochs(&self) -> impl Iterator<Item = (&EpochSummary, &[Payout])> {
        (0..).map_while(|number| {
            let epoch = self.epochs.get(&Epoch(number))?;
            Some((epoch.summaries.first()?, epoch.payouts.as_deref()?))
        })
    }

    fn open(&mut self, terms: ChannelTerms) -> &mut ChannelHistory {
        let channel = self.channel(terms.id);
        if channel.terms.is_none() || terms.deposit < channel.least_deposit {
            channel.least_deposit = terms.deposit;
        }
        let known = channel.terms.get_or_insert(terms);
        known.deposit = known.deposit.max(terms.deposit);
        if !known.is_same_channel(&terms) {
            self.reopened.insert(terms.id);
        }
        self.channel(terms.id)
    }

    fn channel(&mut self, id: ChannelId) -> &mut ChannelHistory {
        self.channels.entry(id).or_default()
    }

    fn epoch(&mut self, epoch: Epoch) -> &mut EpochHistory {
        self.epochs.entry(epoch).or_default()
    }
}

impl EpochHistory {
    /// Whether it has scores, and the draw of their committees is not on record.
    pub fn lacks_draw(&self) -> bool {
        let mut rows = self.measurements.iter().flatten();
        self.draws.is_empty() && rows.any(|row| row.capacity_bps.is_some())
    }
}

impl ChannelHistory {
    /// A time before which no receipt for so much had been signed, if one ever was.
    pub fn first_signed(&self, total: ByteCount) -> Option<Timestamp> {
        if total <= self.preloaded {
            return Some(Timestamp(0));
        }
        self.signings.iter().filter(|(_, signed)| *signed >= total).map(|(at, _)| *at).min()
    }

    /// The highest total that had been signed by this time.
    pub fn signed_by(&self, time: Timestamp) -> ByteCount {
        let earlier = self.signings.iter().filter(|(at, _)| *at <= time);
        earlier.map(|(_, total)| *total).fold(self.preloaded, ByteCount::max)
    }

    /// The highest total that was acknowledged to count in this epoch or before.
    pub fn acknowledged_by(&self, epoch: Epoch) -> ByteCount {
        let earlier = self.acks.iter().filter(|ack| ack.epoch <= epoch);
        earlier.map(|ack| ack.total).fold(self.preloaded, ByteCount::max)
    }
}

/// The epoch in which claims count after this block. During a grace it is not the running one.
pub(crate) fn claiming(block: &Checkpoint) -> Epoch {
    block.settled.map_or(Epoch(0), Epoch::next)
}

fn keep_first(first: &mut Timestamp, heard: Timestamp) {
    *first = heard.min(*first);
}

/// Most channels have one or two of each sighting, where a `Vec` would make room for four.
fn push<T>(list: &mut Vec<T>, item: T) {
    if list.len() < 4 {
        list.reserve_exact(1);
    }
    list.push(item);
}

fn distinct<T: PartialEq>(list: &mut Vec<T>, item: T) {
    if !list.contains(&item) {
        list.push(item);
    }
}
