//! What the first release stored, on the ledger and on disk, and the one-time sweep that brings it over.
//!
//! Format 1 had two sequences of one-time keys in each *generation*. Each key was a note's, and the first note of a
//! spend gave its key to the channel or the account that it paid for. The sweep searches all of them:
//!
//! - An unspent note that the account paid for goes back to the account.
//! - Any other note, and any balance of a one-time account, goes to [one purse](PurseId::FORMAT_1).
//! - An open channel is used as before, and its change goes to that purse once it closes.
//!
//! It trusts no file, and a step that has run finds nothing the second time. So it is safe to kill, to repeat, and to
//! run on two devices at once. Validators learn from it what they learnt from a restore.

mod file;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    AccountId, Amount, BlindedMessage, BlindedNote, ChannelState, Keyset, Note, Query, Reclaim,
    SecretKey, Transaction, TxResult,
};
use tollgate_uplink::CallError;

pub(crate) use self::file::{File, PassRenewal};
use crate::call::{Ways, empty};
use crate::error::WalletError;
use crate::keys::Keys;
use crate::record::{Lane, PurseId};
use crate::retry::retry;

/// As in BIP-44, the longest run of unused slots that can come before a used one.
const GAP_LIMIT: u32 = 320;
/// How far to search a generation whose notes the ledger had already voided, unless a marker says more.
const UNMARKED_REACH: u32 = 1024;
const MARKERS: u32 = 16;

/// A place in a sequence of one-time keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Slot {
    generation: u64,
    chain: Chain,
    index: u32,
}

/// Who paid for a note: the wallet's account, or a one-time account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Chain {
    Account,
    Change,
}

/// How far the sweep has come.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Sweep {
    Under {
        next: Step,
        /// What an old file had outside its account and its channels.
        saved: Amount,
        /// The notes that a later copy of that file would have bought first.
        unbought: Vec<Slot>,
    },
    /// Only open channels can be left.
    Over,
}

/// One step of the sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// Asks which generations there are.
    Begin,
    /// Sweeps a window of slots, or a whole sequence if it is of a generation before `first_good`.
    Search {
        /// Where it begins.
        from: Slot,
        /// The oldest generation whose notes can be reclaimed.
        first_good: u64,
    },
    /// Reads a channel, and collects its change if it has closed.
    Channel(Slot),
}

/// What a step has found.
#[derive(Clone, Debug, Default)]
pub struct Swept {
    pub(crate) channels: Vec<(Slot, ChannelState)>,
    pub(crate) has_moved: bool,
    next: Option<Step>,
}

impl Default for Sweep {
    fn default() -> Self {
        Self::Under {
            next: Step::Begin,
            saved: Amount::ZERO,
            unbought: vec![Slot::first(0, Chain::Account)],
        }
    }
}

impl Sweep {
    pub fn is_over(&self) -> bool {
        *self == Self::Over
    }

    pub fn next_step(&self) -> Option<Step> {
        let Self::Under { next, .. } = self else { return None };
        Some(*next)
    }

    pub fn advance(&mut self, swept: &Swept) {
        match (&mut *self, swept.next) {
            (Self::Under { next, .. }, Some(step)) => *next = step,
            _ => *self = Self::Over,
        }
    }

    /// At most this much is still to be found, if the old file was the newest.
    pub fn unswept(&self) -> Amount {
        let Self::Under { saved, .. } = self else { return Amount::ZERO };
        *saved
    }

    /// Whether credit may be in notes that the record knows nothing of. It shows no note and no channel.
    pub async fn may_lack_notes(
        &self,
        keys: &Keys,
        ways: &Ways,
        is_new_key: bool,
    ) -> Result<bool, WalletError> {
        let Self::Under { unbought, .. } = self else { return Ok(false) };
        let Some((first_good, last)) = generations(ways).await? else { return Ok(false) };
        let Some(since) = unbought.iter().map(|slot| slot.generation).max() else {
            return Ok(true);
        };
        // The ledger cannot say what was bought in a generation that it had voided.
        if !is_new_key && unbought.iter().any(|slot| slot.generation < first_good) {
            return Ok(true);
        }
        let later = (since + 1..=last).map(|generation| Slot::first(generation, Chain::Account));
        let slots: Vec<_> = unbought.iter().copied().chain(later).collect();
        for slots in slots.chunks(Transaction::MAX_ITEMS) {
            let points = slots.iter().map(|slot| slot.point(keys)).collect();
            if ways.account.issued(points).await?.iter().any(Option::is_some) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Slot {
    /// The key of the channel or account that this slot's note paid for.
    pub(crate) fn bound_key(self, keys: &Keys) -> SecretKey {
        self.note_key(keys).bind(self.generation)
    }

    /// A prober gave its first hops' channels the odd slots.
    pub(crate) fn lane(self) -> Lane {
        if self.index.is_multiple_of(2) { Lane::Probe } else { Lane::Direct }
    }

    fn first(generation: u64, chain: Chain) -> Self {
        Self { generation, chain, index: 0 }
    }

    fn note_key(self, keys: &Keys) -> SecretKey {
        SecretKey::from_seed(keys.account.derive("tollgate/wallet/2", &(keys.network, self)))
    }

    fn keyset(self) -> Keyset {
        Keyset::Generation(self.generation)
    }

    fn point(self, keys: &Keys) -> (Keyset, BlindedMessage) {
        (self.keyset(), BlindedNote::new(&self.note_key(keys), self.keyset()).blind(keys.network))
    }

    fn window(self, length: u32) -> Vec<Self> {
        (self.index..self.index + length).map(|index| Self { index, ..self }).collect()
    }

    /// A generation's markers: accounts at the far end of its change chain. Each that has a balance says to search
    /// twice as far as the one before.
    fn markers(self) -> Vec<Self> {
        let marker = |rank| Self { chain: Chain::Change, index: u32::MAX - rank, ..self };
        (0..MARKERS).map(marker).collect()
    }

    /// The start of the sequence to search after this one. The newest come first, as the likeliest to hold credit.
    fn next_sequence(self) -> Option<Self> {
        match self.chain {
            Chain::Account => Some(Self::first(self.generation, Chain::Change)),
            Chain::Change => Some(Self::first(self.generation.checked_sub(1)?, Chain::Account)),
        }
    }
}

impl Step {
    pub(crate) async fn perform(self, keys: &Keys, ways: &Ways) -> Result<Swept, WalletError> {
        let mut sweeper = Sweeper { keys, ways, swept: Swept::default() };
        sweeper.swept.next = match self {
            Self::Begin => generations(ways).await?.map(|(first_good, last)| Self::Search {
                from: Slot::first(last, Chain::Account),
                first_good,
            }),
            Self::Search { from, first_good } => {
                let next = sweeper.search(from, from.generation < first_good).await?;
                next.map(|from| Self::Search { from, first_good })
            }
            Self::Channel(slot) => sweeper.collect_change(slot).await.map(|()| None)?,
        };
        Ok(sweeper.swept)
    }
}

/// Each question waits out a rate limit, which would otherwise end a long step at the same place every time.
struct Sweeper<'a> {
    keys: &'a Keys,
    ways: &'a Ways,
    swept: Swept,
}

impl Sweeper<'_> {
    /// Returns where to go on.
    async fn search(&mut self, from: Slot, is_void: bool) -> Result<Option<Slot>, WalletError> {
        if is_void {
            self.sweep_void(from).await?;
        } else if self.sweep_window(from).await? {
            return Ok(Some(Slot { index: from.index + GAP_LIMIT, ..from }));
        }
        if from.chain == Chain::Change {
            let markers = self.funded(&from.markers()).await?;
            self.collect(&markers).await?;
        }
        Ok(from.next_sequence())
    }

    /// Says whether any of its notes was ever paid for.
    async fn sweep_window(&mut self, from: Slot) -> Result<bool, WalletError> {
        let Self { keys, ways, .. } = *self;
        let (uplink, to) = match from.chain {
            Chain::Account => (&ways.account, keys.id()),
            Chain::Change => (&ways.anonymous, self.purse()),
        };
        let slots = from.window(GAP_LIMIT);
        let points: Vec<_> = slots.iter().map(|slot| slot.point(keys)).collect();
        let sizes = retry(|| uplink.issued(points.clone())).await?;
        let paid: Vec<_> =
            slots.into_iter().zip(sizes).filter_map(|(it, size)| size.and(Some(it))).collect();
        if paid.is_empty() {
            return Ok(false);
        }
        let serials: Vec<_> =
            paid.iter().map(|it| (it.keyset(), it.note_key(keys).public())).collect();
        let are_spent = retry(|| ways.anonymous.spent(serials.clone())).await?;
        let (spent, unspent): (Vec<_>, Vec<_>) =
            paid.into_iter().zip(are_spent).partition(|it| it.1);
        for notes in unspent.chunks(Note::MAX_AT_ONCE) {
            let notes: Vec<_> =
                notes.iter().map(|(it, _)| (it.keyset(), it.note_key(keys))).collect();
            let reclaim = Transaction::Reclaim(Reclaim::new(keys.network, to, &notes));
            retry(|| uplink.submit(reclaim.clone())).await?;
            self.swept.has_moved = true;
        }
        let funded = self.trace(&Vec::from_iter(spent.into_iter().map(|(slot, _)| slot))).await?;
        self.collect(&funded).await?;
        Ok(true)
    }

    /// Only its marker, and what it left behind, show how far a void generation went. So those go last, and the
    /// rest from the far end.
    async fn sweep_void(&mut self, mut from: Slot) -> Result<(), WalletError> {
        let markers = self.funded(&from.markers()).await?;
        let reach = markers.last().map_or(0, |it| (2 * UNMARKED_REACH) << (u32::MAX - it.index));
        let mut funded = Vec::new();
        loop {
            let found = (self.swept.channels.len(), funded.len());
            funded.extend(self.trace(&from.window(UNMARKED_REACH)).await?);
            from.index += UNMARKED_REACH;
            if found == (self.swept.channels.len(), funded.len()) && from.index >= reach {
                break;
            }
        }
        funded.reverse();
        self.collect(&funded).await
    }

    async fn collect_change(&mut self, slot: Slot) -> Result<(), WalletError> {
        let id = slot.bound_key(self.keys).id();
        let state = self.ways.anonymous.channels(vec![id]).await?.pop().flatten();
        self.swept.channels.extend(state.map(|state| (slot, state)));
        if state.is_none_or(|state| state.closed) { self.collect(&[slot]).await } else { Ok(()) }
    }

    /// Notes these slots' channels, and returns the slots whose accounts have a balance. Accounts are read last, so
    /// that they hold the change of every channel that was seen closed.
    async fn trace(&mut self, slots: &[Slot]) -> Result<Vec<Slot>, WalletError> {
        if slots.is_empty() {
            return Ok(Vec::new());
        }
        let ids: Vec<_> = slots.iter().map(|slot| slot.bound_key(self.keys).id()).collect();
        let states = retry(|| self.ways.anonymous.channels(ids.clone())).await?;
        let found = slots.iter().zip(states).filter_map(|(slot, state)| Some((*slot, state?)));
        self.swept.channels.extend(found);
        self.funded(slots).await
    }

    async fn funded(&self, slots: &[Slot]) -> Result<Vec<Slot>, WalletError> {
        let ids: Vec<_> = slots.iter().map(|slot| slot.bound_key(self.keys).id()).collect();
        let states = retry(|| self.ways.anonymous.purses(ids.clone())).await?;
        let funded = slots.iter().zip(states).filter(|(_, state)| state.balance > Amount::ZERO);
        Ok(funded.map(|(slot, _)| *slot).collect())
    }

    async fn collect(&mut self, slots: &[Slot]) -> Result<(), WalletError> {
        let purse = self.purse();
        for slot in slots {
            let key = slot.bound_key(self.keys);
            retry(|| empty(&self.ways.anonymous, &key, purse)).await?;
            self.swept.has_moved = true;
        }
        Ok(())
    }

    fn purse(&self) -> AccountId {
        self.keys.purse(PurseId::FORMAT_1).id()
    }
}

/// The first generation whose notes can be reclaimed, and the last, if the network began in format 1.
async fn generations(ways: &Ways) -> Result<Option<(u64, u64)>, CallError> {
    match ways.anonymous.submit(Transaction::query(Query::Generations)).await?.result {
        TxResult::Generations(generations) => Ok(generations),
        _ => Err(CallError::Forged),
    }
}
