//! The whole state, and what can be read from it.

use std::sync::Arc;

use tollgate_protocol::{
    AccountId, AccountState, Amount, Beacon, BlindedMessage, Boundary, ChannelId, ChannelState,
    Checkpoint, Denomination, Digest, Draw, Epoch, EraNumber, Network, ProberId, PublicKey,
    PurseState, RelayId, RelayRecord, Role, Supply, Timestamp, ValidatorId, Version,
};

use crate::accounts::{Account, Accounts, Now};
use crate::ahead::Ahead;
use crate::archive::NOT_LOOKED_UP;
use crate::awaited::Awaited;
use crate::board::Board;
use crate::census::{Census, CensusCount};
use crate::channels::Channels;
use crate::clock::{Clock, Closing};
use crate::earnings::Earnings;
use crate::gifts::Gifts;
use crate::governance::Governance;
use crate::lapses::Absences;
use crate::locks::Locks;
use crate::measurement::Scorer;
use crate::notes::Notes;
use crate::probes::Probes;
use crate::purses::Purses;
use crate::refunds::Refunds;
use crate::stakes::{Entry, Stakes};
use crate::totals::Totals;
use crate::upgrades::Upgrades;
use crate::validators::Validators;
use crate::{Candidate, Keysets, Lazy, Lookup};

/// A network's state after some block. Every read here takes about one cache miss.
///
/// ```
/// use tollgate_ledger::{Block, Ledger};
/// use tollgate_protocol::testing::Authority;
/// use tollgate_protocol::*;
///
/// let alice = SecretKey::generate();
/// let bob: AccountId = SecretKey::generate().id();
/// let funds = Allocation { account: alice.id(), amount: Amount(1 << 30) };
/// let validators = Authority::new(Params::for_epoch_ms(600_000), vec![funds]);
/// let network = validators.network();
///
/// let action = Action::Transfer { to: bob, amount: Amount(5_000_000) };
/// let transfer = AccountTx { nonce: 0, valid_through: Epoch(1), action };
/// let transfer = Transaction::Account(Signed::new(network.id(), &alice, transfer));
///
/// // The same transaction twice: both copies are answered, and the money moves once.
/// let mut ledger = Ledger::new(network);
/// let executed = ledger.execute(&Block {
///     height: 1,
///     time: Timestamp(0),
///     drained: false,
///     transactions: &Transaction::check_all(network, vec![transfer.clone(), transfer]),
/// });
/// assert_eq!(executed.outcomes[0], executed.outcomes[1]);
/// assert_eq!(ledger.account(bob).balance, Amount(5_000_000));
/// assert_eq!(ledger.supply().total(), ledger.issued());
/// ```
#[derive(Debug)]
pub struct Ledger {
    pub(crate) network: Network,
    pub(crate) state: State,
    pub(crate) ahead: Ahead,
}

/// How much a ledger holds, which is what its memory grows with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RecordCounts {
    /// Accounts that are neither forgotten nor archived.
    pub accounts: usize,
    /// Records of the archive, which are on disk or soon to be.
    pub archived: usize,
    /// Channels, open or lately closed.
    pub channels: usize,
    /// Those of them that are idle, and so on disk or soon to be.
    pub idle_channels: usize,
    /// Nullifiers of notes issued and of notes spent that are not flushed.
    pub nullifiers: usize,
}

state! {
    #[derive(Default)]
    pub(crate) struct State {
        pub checkpoint: Option<Checkpoint>,
        pub upgrades: Upgrades,
        pub clock: Clock,
        pub issued: Amount,
        pub fees: Amount,
        pub burned: Amount,
        pub validators: Validators,
        pub stakes: Stakes,
        pub scorer: Scorer,
        pub probes: Probes,
        pub earnings: Earnings,
        pub accounts: Accounts,
        pub notes: Notes,
        pub channels: Channels,
        /// The root of every settled epoch.
        pub roots: Vec<Digest>,
        pub totals: Totals,
        pub refunds: Refunds,
        pub gifts: Gifts,
        pub locks: Locks,
        pub board: Board,
        pub census: Census,
        pub purses: Purses,
        pub absences: Absences,
        pub awaited: Awaited,
        /// It must stay last, since it is absent from a snapshot while it is the default.
        pub governance: Governance,
    }
}

impl Ledger {
    /// The ledger before the first block. A network whose genesis names a snapshot starts from
    /// [`Self::inherit`] instead.
    pub fn new(network: &Network) -> Self {
        let genesis = network.genesis();
        let mut state = State { upgrades: Upgrades::at(genesis.version), ..State::default() };
        let now = Now { params: network.params(), epoch: Epoch(0) };
        for allocation in &genesis.accounts {
            state.accounts.credit(now, allocation.account, allocation.amount);
        }
        for founder in &genesis.validators {
            let entry = Entry::Validator { endpoint: None };
            state.stakes.enter(founder.account(), entry, now.params.validator_stake);
        }
        state.validators = Validators::founded(&genesis.validators);
        state.governance = Governance::founded(&genesis.policy);
        state.issued = state.supply().total();
        Self { network: network.clone(), state, ahead: Ahead::default() }
    }

    /// The checkpoint of the last block executed.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        self.state.checkpoint
    }

    /// The root of every settled epoch, in order. One that an upgrade from format 1 found lost is zero.
    pub fn roots(&self) -> &[Digest] {
        &self.state.roots
    }

    /// A relay's running totals.
    pub fn relay(&self, id: RelayId) -> RelayRecord {
        self.state.relay(id)
    }

    /// Whether an epoch has ended and not settled. Blocks should then follow each other quickly.
    pub fn in_grace(&self) -> bool {
        self.state.clock.in_grace()
    }

    /// The epoch whose grace a quorum's word would end.
    pub fn closing(&self) -> Option<Closing> {
        self.state.clock.closing(self.network.params())
    }

    /// Takes note of the digest of a block or a batch that has been executed. A validator's word on a grace may name one.
    pub fn note(&mut self, digest: Digest) {
        self.state.clock.note(digest, self.state.upgrades.version());
    }

    /// Whether a digest has lately been [noted](Self::note) in the running grace.
    pub fn has_noted(&self, digest: Digest) -> bool {
        self.state.clock.has_noted(digest, self.version())
    }

    /// The time and the newest settled epoch after the next block, which no transaction can change.
    pub fn foresee(&self, time: Timestamp, drained: bool) -> (Timestamp, Option<Epoch>) {
        self.state.clock.foresee(self.network.params(), time, drained)
    }

    /// How many channels lead to a relay, those that closed lately included.
    pub fn channel_count(&self, relay: RelayId) -> usize {
        self.state.earnings.channel_count(relay)
    }

    /// The beacon that may be signed and is not in the log yet. This works out the roster, if no thread has.
    pub fn awaited_beacon(&self) -> Option<Beacon> {
        self.coming_beacon().as_deref().copied()
    }

    /// The same, for another thread to work out.
    pub fn coming_beacon(&self) -> Option<Lazy<Beacon>> {
        self.state.scorer.awaited()
    }

    /// The committees of the epoch being measured, once they are drawn.
    pub fn draw(&self) -> Option<&Arc<Draw>> {
        self.state.scorer.committees()
    }

    /// The census of the epoch being measured, if it has one.
    pub fn census(&self) -> Option<&CensusCount> {
        self.state.census.running()
    }

    /// Says who votes on the next block, and who has been dealt shares to take over from them, if
    /// anyone has. Every validator must say the same before the same block.
    pub fn follow_committee(&mut self, committee: &[ValidatorId], incoming: &[ValidatorId]) {
        self.state.validators.follow(committee, incoming);
    }

    /// The era of the last block.
    pub fn era(&self) -> EraNumber {
        self.keysets().era()
    }

    /// Says that the next block is the first of a later era. Every validator must say the same before the same block.
    pub fn begin_era(&mut self, era: EraNumber) {
        self.state.notes.keysets.begin(era, self.state.clock.running().epoch);
    }

    /// Where it stands, for the era that follows its last block.
    pub fn boundary(&self) -> Boundary {
        let Some(Checkpoint { height, time, epoch, .. }) = self.state.checkpoint else {
            return Boundary::ORIGIN;
        };
        let unsettled = Epoch(self.roots().len() as u64);
        let draw = self.draw().map(|draw| draw.roster()).filter(|roster| roster.epoch == unsettled);
        Boundary {
            height,
            time,
            epoch,
            unsettled,
            epochs_root: Boundary::epochs_tree(self.roots()).root(),
            draw: draw.map(|roster| roster.beacon()),
        }
    }

    /// Takes the next block's leader at its word that it knows the protocol up to `version`. Every
    /// validator must say the same before the same block.
    pub fn signal(&mut self, leader: ValidatorId, version: Version) {
        if self.in_committee(leader) {
            self.state.upgrades.signal(leader, version);
        }
    }

    /// The newest version that a validator has signalled in this epoch, or else the one in force.
    pub fn signal_of(&self, id: ValidatorId) -> Version {
        self.state.upgrades.signal_of(id)
    }

    /// The protocol version of the next block. Only a program that has its rules may run that block: see [`Version::OLDEST`].
    pub fn version(&self) -> Version {
        self.state.upgrades.version()
    }

    /// Who should be the committee, in order of id.
    pub fn nominees(&self, wants_new_keys: bool) -> Vec<ValidatorId> {
        let now = self.state.checkpoint.map_or(Timestamp(0), |checkpoint| checkpoint.time);
        self.state.validators.nominees(now, wants_new_keys)
    }

    /// Whether this validator is in the committee.
    pub fn in_committee(&self, id: ValidatorId) -> bool {
        self.state.validators.in_committee(id)
    }

    /// The validators that are in the committee, are approved, or have been voted for, in order of id.
    pub fn validators(&self) -> Vec<Candidate> {
        self.state.validators.candidates(&self.state.stakes)
    }

    /// The policy, the hosting list, and the votes on them.
    pub fn governance(&self) -> &Governance {
        &self.state.governance
    }

    /// An account's balance, nonce and bonds. Whatever of it is [on disk](Self::view) is left out.
    pub fn account(&self, id: AccountId) -> AccountState {
        self.state.describe(id, self.state.account_in_memory(id).as_ref())
    }

    /// A key's stake in a role, unless it does not have that role or is leaving it.
    pub fn stake(&self, key: PublicKey, role: Role) -> Option<Amount> {
        self.state.stakes.active(role, key.into())
    }

    /// Every key for which [`Self::stake`] gives something, with that stake.
    pub fn bonded(&self, role: Role) -> impl Iterator<Item = (PublicKey, Amount)> {
        self.state.stakes.all_active(role).map(|(id, stake)| (id.key(), stake))
    }

    /// Whether the transaction with this digest is an account transaction that ran, and has neither expired nor been archived.
    pub fn has_executed(&self, tx: Digest) -> bool {
        self.state.accounts.has_executed(tx)
    }

    /// A channel, unless it never existed, is forgotten, or is [on disk](Self::view).
    pub fn channel(&self, id: ChannelId) -> Option<ChannelState> {
        self.view(&Default::default()).channel(id)
    }

    /// Whether a prober was on the roster of an epoch whose probes can still be disclosed.
    pub fn may_disclose(&self, prober: ProberId, epoch: Epoch) -> bool {
        self.state.probes.had_part(prober, epoch)
    }

    /// The size in which the mint should sign this blinded note, if it has been paid for in this era, which still
    /// runs, and its nullifier is not flushed. [`Lookup::issued`] finds one that is.
    pub fn issued_note(&self, era: EraNumber, blinded: &BlindedMessage) -> Option<Denomination> {
        let Notes { nullifiers, keysets, .. } = &self.state.notes;
        nullifiers
            .find_recent(keysets, &Lookup::issued(era.into(), blinded))
            .filter(|_| era == self.era())
    }

    /// When each keyset's notes were bought.
    pub fn keysets(&self) -> &Keysets {
        &self.state.notes.keysets
    }

    /// A purse's balance, and what it has in channels. The same is left out.
    pub fn purse(&self, id: AccountId) -> PurseState {
        self.state.describe_purse(self.state.account_in_memory(id))
    }

    /// Lets go of the nullifiers from before this epoch, which a snapshot has flushed.
    pub fn drop_nullifiers(&mut self, before: Epoch) {
        self.state.notes.nullifiers.drop_before(before);
    }

    /// Where the money is.
    pub fn supply(&self) -> Supply {
        self.state.supply()
    }

    /// All the money that there is, as the genesis fixed it.
    pub fn issued(&self) -> Amount {
        self.state.issued
    }

    /// About how long a snapshot is. It is the same on every validator, whatever each has flushed.
    pub fn snapshot_bytes(&self) -> u64 {
        const RECORD_BYTES: u64 = 64;
        let RecordCounts { accounts, channels, idle_channels, .. } = self.record_counts();
        (accounts + channels - idle_channels + self.state.gifts.allowances.len()) as u64
            * RECORD_BYTES
    }

    /// How many records it holds.
    pub fn record_counts(&self) -> RecordCounts {
        let State { accounts, channels, notes, .. } = &self.state;
        RecordCounts {
            accounts: accounts.len(),
            archived: accounts.archive.len(),
            channels: channels.len(),
            idle_channels: channels.idle().len(),
            nullifiers: notes.nullifiers.len(),
        }
    }
}

impl State {
    /// Replaces an inherited committee with the new log's founders. Nothing is issued, so a founder
    /// keeps the bond that it has, if any. Other validators get their stake back after the delay.
    pub fn install_founders(&mut self, network: &Network) {
        let returns = self.clock.running().epoch.next().plus(network.params().unbond_epochs);
        for former in self.validators.candidates(&self.stakes) {
            // One that has no bond has nothing to get back.
            self.stakes.leave(Role::Validator, former.id.account(), returns).ok();
        }
        let founders = &network.origin().members;
        for founder in founders {
            self.stakes.enter(founder.account(), Entry::Validator { endpoint: None }, Amount::ZERO);
        }
        self.validators = Validators::founded(founders);
        self.upgrades.restart();
    }

    pub fn account(&self, id: AccountId) -> AccountState {
        self.describe(id, self.named_account(id).as_ref())
    }

    pub fn describe(&self, id: AccountId, account: Option<&Account>) -> AccountState {
        let roles = [Role::Relay, Role::Prober, Role::Validator];
        AccountState {
            balance: account.map_or(Amount::ZERO, |account| account.balance),
            next_nonce: self.accounts.next_nonce_of(account),
            bonds: roles.into_iter().filter_map(|role| self.stakes.bond(role, id)).collect(),
            memo: account.and_then(|account| account.memo.as_deref().copied()),
        }
    }

    pub fn purse(&self, id: AccountId) -> PurseState {
        self.describe_purse(self.named_account(id))
    }

    fn describe_purse(&self, account: Option<Account>) -> PurseState {
        let record = account.as_ref().and_then(|account| self.purses.get(account.payer));
        PurseState {
            balance: account.as_ref().map_or(Amount::ZERO, |account| account.balance),
            escrow: record.map_or(Amount::ZERO, |purse| purse.escrow),
            channels: record.map_or(0, |purse| purse.channels),
            memo: account.and_then(|account| account.memo.as_deref().copied()),
        }
    }

    fn account_in_memory(&self, id: AccountId) -> Option<Account> {
        let whole = self.whole_account(id, &Default::default());
        whole.unwrap_or_else(|| self.accounts.table().get(&id).cloned())
    }

    /// An account that the running block has looked up.
    fn named_account(&self, id: AccountId) -> Option<Account> {
        self.whole_account(id, self.accounts.archive.answers()).expect(NOT_LOOKED_UP)
    }

    pub fn channel(&self, id: ChannelId) -> Option<ChannelState> {
        self.channels.state(&self.earnings, id)
    }

    pub fn relay(&self, id: RelayId) -> RelayRecord {
        let (totals, months) = self.totals.of(id).unzip();
        RelayRecord {
            unsettled: self.clock.claiming(),
            unsettled_bytes: self.earnings.signed(id),
            totals,
            months: months.unwrap_or_default(),
        }
    }

    pub fn supply(&self) -> Supply {
        Supply {
            accounts: self.accounts.total(),
            notes: self.notes.outstanding(),
            escrow: self.channels.escrow().saturating_add(self.locks.total()),
            held: self.earnings.owed(),
            staked: self.stakes.total(),
            fees: self.fees,
            burned: self.burned,
        }
    }

    /// Whether every running total equals the sum of its records, and all of them what was issued.
    pub fn is_balanced(&self) -> bool {
        let Supply { accounts, notes, escrow, held, staked, fees, burned } = self.supply();
        let wide = |amount: Amount| u128::from(amount.0);
        let parts = [accounts, notes, escrow, held, staked, fees, burned];
        parts.into_iter().map(wide).sum::<u128>() == wide(self.issued)
            && self.accounts.recount() == wide(accounts)
            && self.locks.recount() == wide(self.locks.total())
            && self.channels.recount() + self.locks.recount() == wide(escrow)
            && self.purses.recount() <= wide(escrow)
            && self.earnings.recount() == wide(held)
            && self.stakes.recount() == wide(staked)
    }
}
