//! The wallet as one state machine, with no I/O and no clock.
//!
//! After each event it looks at its [`Record`] afresh, and starts whichever calls are due. So a crash needs no code
//! of its own: a machine that is made from a saved record finds the same work waiting.

mod notes;
mod purchases;
mod purses;
mod surplus;
mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tollgate_protocol::{
    AccountState, Amount, ByteCount, ChannelId, Checkpoint, Denomination, Epoch, EraNumber,
    NetworkId, Params, RelayId,
};
use tollgate_runtime::Instant;
use tollgate_transport::Funding;
use tollgate_uplink::Uplink;

use crate::call::{Answer, Call};
use crate::error::WalletError;
use crate::gift::Gift;
use crate::keys::Keys;
use crate::pass::Pass;
use crate::record::{Balance, Channel, Lane, NoteDoubt, Purse, PurseId, Record, Stage, Ticket};
use crate::refund::RefundStep;

/// The most calls that nobody waits for at one time.
const BACKGROUND_CALLS: usize = 16;
/// The bounds of the pause before a call that has failed is made again.
const RETRY: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(4));
/// A search for a purse's missing channels takes the least pause for this many rounds, which cover 64 in one epoch.
const QUICK_ROUNDS: u32 = 32;
/// The least time between reads of the account that nothing is waiting for.
const REVIEW_PAUSE: Duration = Duration::from_secs(10);
/// While somebody looks at the balance, purses are read this often for a minute after another device has spent.
const WATCH: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(60));
/// For how many epochs the wallet goes by its own clock before it asks the ledger.
const EPOCHS_UNASKED: u32 = 6;
/// How often a request is tried again after the ledger has shown the record to be out of date.
pub(crate) const ATTEMPTS: u32 = 6;

/// One wallet's notes, purses and channels.
pub struct Machine {
    record: Record,
    keys: Keys,
    params: Params,
    random: StdRng,
    usage: Usage,
    /// How many times sooner than usual it looks for change.
    haste: u32,
    now: Now,
    /// Whether this run has had the ledger bear out its record, or has begun to. A file may be an old one.
    is_verifying: bool,
    /// The record's withdrawal was first sent by an earlier run, so its notes may have been spent since.
    is_withdrawal_old: bool,
    /// How often in a row the mint has had no room for its first withdrawal.
    joins_turned_away: u32,
    reading: Option<Reading>,
    requests: BTreeMap<Waiter, Waiting>,
    calls: BTreeMap<Job, Flight>,
    /// When each job that has failed may be tried again, and the pause after that.
    retries: BTreeMap<Job, (Instant, Duration)>,
    /// When each job that waits for a random moment is due, and whether the present plan has asked.
    alarms: BTreeMap<Job, (Instant, bool)>,
    /// How often each job has been done since it was last of use.
    polls: BTreeMap<Job, u32>,
    /// The account is to be read, though nothing says that it has changed.
    wants_review: bool,
    /// Purses that another device uses. Validators already know whose they are, so each review reads them too.
    shared: BTreeSet<PurseId>,
    /// Purses that may pay though they are in doubt, since all their channels have been found since their last refusal.
    searched: BTreeSet<PurseId>,
    /// When shared purses were last read, and when that device was last seen to spend.
    watched: Option<Instant>,
    rival_spent: Option<Instant>,
    /// Live channels that this run has signed on. A higher total on one is another device's.
    signed_here: BTreeSet<ChannelId>,
    /// The channels that were open at a restart of the network, which may have undone them.
    from_old_log: BTreeSet<ChannelId>,
    /// Passes that were refused with no certificate, and may have run. Each purse's next pass repeats its own.
    denied_passes: BTreeMap<PurseId, Ticket>,
    /// Indexes beyond the outline whose blinded notes a stranger has paid for.
    prepaid: BTreeSet<u32>,
    actions: Vec<Action>,
    /// Those that must wait for a save.
    after_save: Option<Vec<Action>>,
}

/// The time, as far as the wallet's uplink knows.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// By the machine's own clock.
    pub instant: Instant,
    /// The newest epoch that has been certified.
    pub certified: Option<Epoch>,
    /// The one that it should be, if the ledger has kept its schedule since.
    pub epoch: Option<Epoch>,
    /// The newest era.
    pub era: EraNumber,
    /// The [log](tollgate_protocol::Network::log) that is running.
    pub log: NetworkId,
    /// The epoch in which that began.
    pub log_began: Epoch,
}

/// What a wallet keeps notes for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Usage {
    /// Nothing. It buys them only as they are needed.
    #[default]
    Idle,
    /// A user's channels and passes.
    Client {
        /// Whether her exits must be kept apart from her first hops.
        has_two_lanes: bool,
    },
    /// Probes that take this much in an epoch.
    Prober(Amount),
}

/// Something that a caller waits for.
#[derive(Clone, Copy, Debug)]
pub enum Request {
    /// A channel that costs this much. A user gets a smaller one if that is all that its purse has.
    Open(RelayId, Lane, Amount),
    /// A rise in a channel's deposit, likewise.
    Renew(ChannelId, Amount),
    /// A pass.
    Pass(Lane),
    /// A newcomer's first withdrawal, which takes her gift. It fails for any account that has been used.
    Join(Gift),
    /// The answers to all the purchases that have been ordered.
    Settle,
    /// A balance that the ledger has borne out.
    Verify,
    /// The same, and then no purse on its way to the account. A wallet that stops then leaves an exact record.
    Recover,
    /// Enough in the account to send this much, if its notes can make that up. That links nothing.
    Release(Amount),
    /// The return of all notes and purses to the account.
    Collect,
}

/// What a [`Request`] has brought.
#[derive(Clone, Debug)]
pub enum Reply {
    /// A channel, with its newest proof.
    Channel(Box<Funding>),
    /// A pass.
    Pass(Box<Pass>),
    /// Only that it is done.
    Done,
}

/// The caller's name for a [`Request`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Waiter(pub u64);

/// What happens to a wallet.
#[derive(Debug)]
pub enum Event {
    /// Somebody wants something, and is told by [`Action::Done`].
    Request(Waiter, Request),
    /// They have stopped waiting. What was ordered is still seen through.
    Cancel(Waiter),
    /// A call has ended.
    Answer(Job, Result<Answer, WalletError>),
    /// The account was read by other means, as after a payment.
    Account(AccountState, Checkpoint),
    /// A payment from the account has been left with no answer.
    AccountInDoubt,
    /// Somebody is looking at the balance.
    Review,
    /// What to keep notes for.
    Expect(Usage),
    /// A channel is of no more use.
    GiveBack(ChannelId),
    /// In a load test it stands for so many users, and looks for change that many times sooner.
    StandFor(NonZeroU32),
    /// All must be read back from the ledger.
    Restore,
    /// The key has just been made, and so has no past.
    NewKey,
    /// The time has come that [`Machine::next_wake`] gave.
    Wake,
}

/// What a wallet's driver is to do, in this order.
#[derive(Debug)]
pub enum Action {
    /// Write the [record](Machine::record), and take the actions after this one only when that has ended. If it fails,
    /// fail their calls.
    Save,
    /// [Perform](Call::perform) it, and report an [`Event::Answer`].
    Call(Job, Call),
    /// A request has ended.
    Done(Waiter, Result<Reply, WalletError>),
}

/// Names a call. Each job has at most one under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "the variants follow those of `Call`")]
pub enum Job {
    Tip,
    Account,
    Withdraw,
    Mint,
    Issued,
    Spent,
    Reclaim,
    Pay(PurseId, Ticket),
    Purses,
    Watch(PurseId),
    Channels(PurseId),
    Prove(ChannelId),
    Check(PurseId),
    Empty(PurseId),
    Refund(PurseId),
    /// This and the next name only alarms.
    Deposit(PurseId),
    Surplus,
    Sweep,
    OldChannel(ChannelId),
}

struct Flight {
    call: Call,
    /// Something has happened since it left that its answer may not show.
    is_overtaken: bool,
}

struct Waiting {
    request: Request,
    /// The call that will answer it.
    job: Option<Job>,
    refusals: u32,
    /// Whether the account has been read for its sake.
    has_looked: bool,
}

/// The newest reading of the account in this run.
struct Reading {
    state: AccountState,
    checkpoint: Checkpoint,
    at: Instant,
}

impl Now {
    /// By this uplink, and Tokio's clock.
    pub fn of(uplink: &Uplink) -> Self {
        let network = uplink.network();
        let latest = uplink.latest();
        let likely = |(latest, now): (Checkpoint, tollgate_protocol::Timestamp)| {
            latest.epoch.plus(now.ms_since(latest.epoch_ends).div_ceil(network.params().epoch_ms))
        };
        Self {
            instant: Instant::now(),
            certified: latest.map(|latest| latest.epoch),
            epoch: latest.zip(uplink.now()).map(likely),
            era: network.era(),
            log: network.log(),
            log_began: network.origin().start.epoch,
        }
    }
}

impl Machine {
    /// A wallet as it was saved. `seed` is all of its randomness, and must be new each time.
    pub fn new(keys: Keys, params: Params, record: Record, seed: [u8; 32], now: Now) -> Self {
        Self {
            is_withdrawal_old: record.ordered.is_some(),
            record,
            keys,
            params,
            random: StdRng::from_seed(seed),
            usage: Usage::Idle,
            haste: 1,
            now,
            is_verifying: false,
            joins_turned_away: 0,
            reading: None,
            requests: BTreeMap::new(),
            calls: BTreeMap::new(),
            retries: BTreeMap::new(),
            alarms: BTreeMap::new(),
            polls: BTreeMap::new(),
            wants_review: false,
            shared: BTreeSet::new(),
            searched: BTreeSet::new(),
            watched: None,
            rival_spent: None,
            signed_here: BTreeSet::new(),
            from_old_log: BTreeSet::new(),
            denied_passes: BTreeMap::new(),
            prepaid: BTreeSet::new(),
            actions: Vec::new(),
            after_save: None,
        }
    }

    /// Takes an event, and says what to do.
    pub fn handle(&mut self, event: Event, now: Now) -> Vec<Action> {
        let was_known = self.known_balance().is_some();
        if self.now.epoch.is_none() && now.epoch.is_some() {
            self.alarms.remove(&Job::Tip);
        }
        self.now = now;
        if now.log != self.record.log {
            self.follow_restart();
        }
        match event {
            Event::Request(id, request) => {
                // Its caller has paused already, if this is a second try.
                let is_in_crowd = self.joins_turned_away > 0;
                self.retries.retain(|job, _| {
                    matches!(job, Job::Empty(_)) || *job == Job::Withdraw && is_in_crowd
                });
                let waiting = Waiting { request, job: None, refusals: 0, has_looked: false };
                self.requests.insert(id, waiting);
                if matches!(request, Request::Verify | Request::Recover | Request::Collect) {
                    self.verify();
                }
            }
            Event::Cancel(id) => drop(self.requests.remove(&id)),
            Event::Answer(job, outcome) => self.handle_outcome(job, outcome),
            Event::Account(state, checkpoint) => self.handle_account(state, checkpoint),
            Event::AccountInDoubt => self.doubt_account(),
            Event::Review => {
                self.verify();
                self.wants_review |= !self.record.doubts.account;
                if self.rival_spent.is_some_and(|at| now.instant < at + WATCH.1)
                    && self.watched.is_none_or(|at| at + WATCH.0 <= now.instant)
                {
                    self.review_shared_purses();
                }
            }
            Event::Expect(usage) => self.usage = usage,
            Event::StandFor(users) => self.haste = users.get(),
            Event::GiveBack(id) => self.give_back(id),
            Event::Restore => self.start_over(),
            Event::NewKey => self.assume_new_key(),
            Event::Wake => {}
        }
        self.plan();
        self.record.may_lack_credit &= self.record.is_in_doubt();
        if !was_known && self.known_balance().is_some() {
            self.save();
        }
        if let Some(later) = self.after_save.take() {
            self.actions.push(Action::Save);
            self.actions.extend(later);
        }
        std::mem::take(&mut self.actions)
    }

    /// When to report [`Event::Wake`], if nothing else has happened by then.
    pub fn next_wake(&self) -> Option<Instant> {
        let alarms = self.alarms.values().map(|(due, _)| *due);
        let retries = self.retries.values().map(|(due, _)| *due);
        alarms.chain(retries).filter(|due| *due > self.now.instant).min()
    }

    /// What to save.
    pub fn record(&self) -> &Record {
        &self.record
    }

    /// The same, with the ledger's time as its date if the balance is known.
    pub fn snapshot(&mut self, now: Option<tollgate_protocol::Timestamp>) -> Record {
        if self.known_balance().is_some() {
            self.record.as_of = now;
        }
        self.record.clone()
    }

    /// Whether anything has yet asked for the record to be borne out.
    pub fn is_verifying(&self) -> bool {
        self.is_verifying
    }

    /// The balance, once the ledger has borne the record out, and while no credit may be counted twice or left out.
    /// It is an upper bound, since another device may have spent some since.
    pub fn known_balance(&self) -> Option<Balance> {
        let is_known =
            self.is_verifying && self.record.sweep.is_over() && !self.record.is_in_doubt();
        is_known.then(|| self.record.balance())
    }

    /// Takes note of a total that has been signed, and returns by how much it has risen. `epoch` is given for
    /// traffic of this run's. It is too frequent to be an event, and causes no action.
    pub fn handle_signed(
        &mut self,
        id: ChannelId,
        total: ByteCount,
        epoch: Option<Epoch>,
    ) -> ByteCount {
        let more = self.record.raise(id, total);
        if let Some(epoch) = epoch {
            *self.record.spending.entry(epoch).or_default() += more;
            self.signed_here.insert(id);
        } else if more > ByteCount::ZERO && self.signed_here.contains(&id) {
            self.shared.extend(self.record.channels.get(&id).and_then(Channel::purse));
            self.rival_spent = Some(self.now.instant);
        }
        more
    }

    /// What it takes to use a channel, while it is open.
    pub fn funding(&self, id: ChannelId) -> Option<Funding> {
        let channel = self.record.channels.get(&id)?;
        let Stage::Open(proof) = &channel.stage else { return None };
        let key = self.keys.channel(channel.source);
        Some(Funding { key, proof: (**proof).clone(), signed: channel.signed })
    }

    /// The relays at which another device has opened channels. Each is told once.
    pub fn take_recovered_relays(&mut self) -> BTreeSet<RelayId> {
        std::mem::take(&mut self.record.recovered_relays)
    }

    /// Whether any purchase has been ordered and not answered.
    fn has_orders(&self) -> bool {
        self.record.purses.values().any(|purse| !purse.orders.is_empty())
    }

    /// The account and its epoch, if it was read a moment ago.
    pub(crate) fn recent_reading(&self, now: Instant) -> Option<(AccountState, Epoch)> {
        let reading = self.reading.as_ref().filter(|it| now < it.at + Duration::from_secs(1))?;
        Some((reading.state.clone(), reading.checkpoint.epoch))
    }

    fn plan(&mut self) {
        if let Some(epoch) = self.now.certified {
            self.record.expire(epoch, &self.params);
        }
        self.plan_tip();
        self.plan_purses();
        let shortfall = self.plan_purchases();
        self.plan_notes(shortfall);
        self.plan_sweep();
        self.plan_account();
        self.finish_requests();
        self.alarms.retain(|_, (_, is_wanted)| std::mem::take(is_wanted));
        // A job that nothing has asked for, long after its pause, is over.
        let now = self.now.instant;
        self.retries.retain(|job, (due, _)| now < *due + RETRY.1 || self.calls.contains_key(job));
    }

    /// A checkpoint names nobody, so it is the one thing that is asked for at intervals.
    fn plan_tip(&mut self) {
        let is_needed = self.now.epoch.is_none() && !self.requests.is_empty();
        let pause = if self.now.epoch.is_none() { RETRY.1 } else { EPOCHS_UNASKED * self.epoch() };
        if is_needed || self.is_due(Job::Tip, pause / 2, pause) {
            self.start(Job::Tip, Call::Tip);
        }
    }

    fn plan_account(&mut self) {
        let rested = self.reading.as_ref().map_or(Duration::MAX, |it| self.now.instant - it.at);
        let wait = REVIEW_PAUSE.saturating_sub(rested);
        if self.record.doubts.account || self.wants_review && self.is_due(Job::Account, wait, wait)
        {
            self.start(Job::Account, Call::Account);
        }
    }

    fn finish_requests(&mut self) {
        self.finish_releases();
        for id in self.waiting(|it| matches!(it.request, Request::Settle) && !self.has_orders()) {
            self.finish(id, Ok(Reply::Done));
        }
        let is_proved = self.record.channels.values().all(|it| it.stage != Stage::Unproved);
        if self.requests.is_empty() || !is_proved || self.known_balance().is_none() {
            return;
        }
        let is_dust = |purse: &&Purse| purse.balance < Denomination::SMALLEST.value();
        let dust = self.record.purses.values().filter(is_dust).map(|purse| purse.balance);
        let is_collected = self.record.balance().notes == dust.sum()
            && self.record.purses.values().all(|purse| purse.refund.is_none())
            && !self.has_orders();
        let is_moving = self.calls.keys().any(|job| matches!(job, Job::Empty(_) | Job::Refund(_)));
        for id in self.waiting(|it| match it.request {
            Request::Verify => true,
            Request::Recover => !is_moving,
            Request::Collect => is_collected,
            _ => false,
        }) {
            self.finish(id, Ok(Reply::Done));
        }
    }

    fn handle_outcome(&mut self, job: Job, outcome: Result<Answer, WalletError>) {
        let Some(Flight { call, is_overtaken }) = self.calls.remove(&job) else { return };
        let answer = match outcome {
            Ok(answer) => answer,
            Err(error) => return self.handle_failure(job, &call, error),
        };
        let retry = self.retries.remove(&job);
        self.alarms.remove(&job);
        match (call, answer) {
            (Call::Account, Answer::Account(state, checkpoint, _)) => {
                self.record.doubts.account &= is_overtaken;
                self.handle_account(state, checkpoint);
                if std::mem::take(&mut self.wants_review) {
                    self.review_shared_purses();
                }
            }
            (Call::Withdraw { .. }, Answer::Account(state, checkpoint, notes)) => {
                self.handle_withdrawn(state, checkpoint, notes);
            }
            (_, Answer::Minted(notes)) => self.handle_minted(notes),
            (Call::Issued(..), Answer::Notes(paid)) => self.prepaid.extend(paid),
            (Call::Spent(era, asked), Answer::Notes(spent)) => {
                self.handle_spent(era, &asked, &spent, is_overtaken);
            }
            (Call::Reclaim(_, indexes, to), Answer::Account(state, checkpoint, _)) => {
                self.handle_reclaimed(&indexes, to, state, checkpoint);
            }
            (Call::Pay(purse, ticket, _), answer) => self.handle_paid(purse, ticket, answer),
            (Call::Prove(id), Answer::Channel(state, proof)) => self.handle_proof(id, state, proof),
            (Call::Empty(purse), Answer::Moved(amount)) => self.handle_emptied(purse, amount),
            (Call::Format1(step), Answer::Format1(swept)) => {
                self.handle_swept(step, swept, is_overtaken);
            }
            _ if is_overtaken => {}
            (call @ Call::Refund { .. }, answer) => self.handle_refund(call, answer),
            (Call::Purses(ids), Answer::Purses(states)) if job != Job::Purses => {
                ids.into_iter().zip(states).for_each(|(id, state)| self.handle_watched(id, state));
            }
            (Call::Purses(ids), Answer::Purses(states)) => self.handle_purses(&ids, states),
            (Call::Channels(ids), Answer::Channels(states)) => self.handle_channels(&ids, states),
            (
                Call::Check { purse, known, search },
                Answer::Checked { known: states, found, state },
            ) => {
                let known = known.into_iter().zip(states).collect();
                if !self.handle_checked(purse, known, (!search.is_empty()).then_some(found), state)
                {
                    let round = self.record.purses.get(&purse).and_then(|purse| purse.doubt);
                    let is_searching = round < Some(QUICK_ROUNDS)
                        && self.record.live_channels(purse).count() < state.channels as usize;
                    self.retries.extend(retry.filter(|_| !is_searching).map(|retry| (job, retry)));
                    self.back_off(job);
                }
            }
            _ => {}
        }
    }

    /// A refusal shows that the record is out of date, and the request is tried again once that is mended. Anything
    /// else fails the requests that wait for the call, though the call itself is repeated for as long as it takes.
    fn handle_failure(&mut self, job: Job, call: &Call, error: WalletError) {
        self.back_off(job);
        let refusal = error.refusal();
        let mut is_final = refusal.is_none();
        match (call, refusal) {
            (Call::Pay(purse, ticket, _), Some(refusal)) => {
                is_final = self.handle_unpaid(*purse, *ticket, refusal, error.is_unanswered());
            }
            (Call::Withdraw { ordered, gift, .. }, _) => {
                is_final |= gift.is_some();
                self.handle_unwithdrawn(ordered, &error);
            }
            (Call::Refund { purse, step: RefundStep::Withdraw { .. }, .. }, Some(_)) => {
                self.doubt_purse(*purse);
            }
            _ => {}
        }
        let is_background =
            matches!(job, Job::Watch(_) | Job::Channels(_) | Job::OldChannel(_) | Job::Refund(_));
        let is_held_up = |waiting: &Waiting| match (waiting.job, waiting.request) {
            (Some(own), _) => own == job,
            (None, Request::Verify | Request::Recover | Request::Collect) => true,
            (None, Request::Settle) => refusal.is_none() && matches!(job, Job::Pay(..)),
            (None, _) => !(is_background || refusal.is_some() && matches!(job, Job::Pay(..))),
        };
        for id in self.waiting(is_held_up) {
            let Some(waiting) = self.requests.get_mut(&id) else { continue };
            let is_final = is_final && (waiting.job.is_some() || refusal.is_none());
            waiting.job = None;
            waiting.refusals += 1;
            if is_final || waiting.refusals >= ATTEMPTS && error.is_unanswered() {
                self.finish(id, Err(error.clone()));
            } else if waiting.refusals >= ATTEMPTS {
                self.finish(id, Err(WalletError::Contested));
            }
        }
    }

    /// Doubts all that another run may have changed. Validators can link these questions by their time, so it is done
    /// only when somebody wants the balance, or the wallet seems to be empty.
    fn verify(&mut self) {
        if std::mem::replace(&mut self.is_verifying, true) {
            return;
        }
        self.doubt_account();
        self.doubt_notes(NoteDoubt::First);
        for id in Vec::from_iter(self.record.purses.keys().copied()) {
            self.doubt_purse(id);
        }
        self.doubt_old_channels();
    }

    fn start_over(&mut self) {
        self.record.start_over();
        self.reading = None;
        self.prepaid.clear();
        self.searched.clear();
        self.is_verifying = false;
        self.verify();
        self.calls.values_mut().for_each(|flight| flight.is_overtaken = true);
        // Their orders are gone.
        self.requests.values_mut().for_each(|waiting| waiting.job = None);
        self.save();
    }

    /// The new log may lack the old one's last blocks, and relays take none of the old one's proofs.
    fn follow_restart(&mut self) {
        self.record.log = self.now.log;
        self.record.sweep = Default::default();
        self.record.first_gift = self.record.first_gift.map(|(gift, _)| (gift, None));
        for (&id, channel) in &mut self.record.channels {
            if channel.is_live() {
                self.from_old_log.insert(id);
            } else if self.params.opening(channel.terms.expires) > self.now.log_began {
                channel.stage = Stage::Undone;
            }
            if matches!(channel.stage, Stage::Open(_)) {
                channel.stage = Stage::Unproved;
            }
        }
        self.start_over();
    }

    fn assume_new_key(&mut self) {
        if self.record.account.is_none() {
            self.record.account = Some(Default::default());
            self.record.sweep = crate::format1::Sweep::Over;
            self.is_verifying = true;
        }
    }

    fn give_back(&mut self, id: ChannelId) {
        let Some(channel) = self.record.channels.get_mut(&id) else { return };
        if matches!(channel.stage, Stage::Unproved | Stage::Open(_)) {
            channel.stage = Stage::Returning;
            let job = channel.purse().map_or(Job::OldChannel(id), Job::Channels);
            if self.polls.remove(&job).is_some() {
                self.alarms.remove(&job);
            }
        }
    }

    fn doubt_account(&mut self) {
        self.record.doubts.account = true;
        self.overtake(Job::Account);
    }

    /// Makes a call, unless its job has one under way or is pausing after a failure.
    fn start(&mut self, job: Job, call: Call) {
        if !self.may_start(job) {
            return;
        }
        self.calls.insert(job, Flight { call: call.clone(), is_overtaken: false });
        match call {
            Call::Pay(..) | Call::Withdraw { .. } | Call::Refund { .. } => {
                self.save().push(Action::Call(job, call))
            }
            _ => self.actions.push(Action::Call(job, call)),
        }
    }

    fn may_start(&self, job: Job) -> bool {
        !self.calls.contains_key(&job)
            && self.retries.get(&job).is_none_or(|(due, _)| *due <= self.now.instant)
    }

    fn has_room(&self) -> bool {
        self.calls.len() < BACKGROUND_CALLS
    }

    fn overtake(&mut self, job: Job) {
        self.calls.entry(job).and_modify(|flight| flight.is_overtaken = true);
    }

    fn back_off(&mut self, job: Job) {
        let pause = self.retries.get(&job).map_or(RETRY.0, |(_, pause)| *pause);
        self.pause(job, pause);
    }

    fn pause(&mut self, job: Job, pause: Duration) {
        let due = self.now.instant + self.random.random_range(pause / 2..=pause);
        self.retries.insert(job, (due, (2 * pause).min(RETRY.1)));
    }

    /// Whether a random wait has passed, since the first of the plans in a row that have asked. Waiting keeps one act
    /// from being linked to another by its time.
    fn is_due(&mut self, job: Job, least: Duration, most: Duration) -> bool {
        let now = self.now.instant;
        let draw = || (now + self.random.random_range(least..=most), true);
        let (due, is_wanted) = self.alarms.entry(job).or_insert_with(draw);
        *is_wanted = true;
        *due <= now
    }

    /// Whether to ask again if channels have closed. The first pause is about what a relay takes to close one.
    fn is_poll_due(&mut self, job: Job) -> bool {
        let polls = self.polls.get(&job).copied().unwrap_or(0);
        let pause = (self.epoch() / 8 * (1 << polls.min(8))).min(EPOCHS_UNASKED * self.epoch())
            / self.haste;
        let is_due = self.is_due(job, pause, 2 * pause) && self.may_start(job) && self.has_room();
        if is_due {
            self.polls.insert(job, polls + 1);
        }
        is_due
    }

    /// Asks for a save, and gives the actions that wait for it.
    fn save(&mut self) -> &mut Vec<Action> {
        self.after_save.get_or_insert_default()
    }

    fn waiting(&self, is_chosen: impl Fn(&Waiting) -> bool) -> Vec<Waiter> {
        self.requests.iter().filter(|(_, waiting)| is_chosen(waiting)).map(|(id, _)| *id).collect()
    }

    /// A spare channel is for when the ledger is away, so its proof is on disk before it is handed out.
    fn finish(&mut self, id: Waiter, outcome: Result<Reply, WalletError>) {
        self.requests.remove(&id);
        match outcome {
            Ok(_) => self.save().push(Action::Done(id, outcome)),
            Err(_) => self.actions.push(Action::Done(id, outcome)),
        }
    }

    fn is_collecting(&self) -> bool {
        self.requests.values().any(|waiting| matches!(waiting.request, Request::Collect))
    }

    fn epoch(&self) -> Duration {
        Duration::from_millis(self.params.epoch_ms)
    }

    /// A channel's life, which is a day by default.
    fn day(&self) -> Duration {
        Duration::from_millis(self.params.epoch_ms.saturating_mul(self.params.channel_epochs))
    }

    /// Halfway through what the ledger allows, since the estimate of the epoch may be out either way.
    fn valid_through(&self) -> Option<Epoch> {
        Some(self.now.epoch?.plus(tollgate_protocol::AccountTx::LIFE_EPOCHS / 2))
    }
}
