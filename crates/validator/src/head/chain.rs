//! A validator's last heads, and how far a quorum of witnesses has cosigned them. It has no clock or sockets.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tollgate_protocol::{
    Ancestry, Certified, Digest, Epoch, Extension, Head, Signed, Timestamp, ValidatorId, WitnessId,
    Witnesses,
};

use crate::head::appointment::{HeadState, WitnessChoice};
use crate::recovery::hearing::{Heard, Hearing};
use crate::timers;

/// For each witness. A validator that lags needs the oldest of them.
const MAX_EARLY_COSIGNATURES: usize = 64;
/// Validators offer a release at different moments, and their ways must overlap. This is 6 s of a busy log.
const RELEASE_WAY_BLOCKS: u64 = 256;

pub struct Chain {
    choice: WitnessChoice,
    state: HeadState,
    /// Consecutive, oldest first, and never empty.
    links: VecDeque<Link>,
    /// The final block after those, while it is executed.
    executing: Option<Digest>,
    cosigners: BTreeMap<WitnessId, Cosigner>,
    cosigned: u64,
    appointed_at: Duration,
}

struct Link {
    block: Digest,
    head: Head,
    executed_at: Duration,
}

#[derive(Default)]
struct Cosigner {
    /// Its highest cosignature on this chain.
    confirmed: Option<Signed<Ancestry>>,
    /// Those on blocks that are not executed here yet.
    early: BTreeMap<u64, Signed<Ancestry>>,
    /// It has cosigned another chain above `confirmed`.
    contradicts: bool,
}

/// What a head says of the ledger: its time, and its newest epoch with the root.
pub type LedgerTip = (Timestamp, Option<(Epoch, Digest)>);

impl Chain {
    pub fn new(choice: WitnessChoice, state: HeadState, ledger: LedgerTip, now: Duration) -> Self {
        let mut chain = Self {
            choice,
            state: state.clone(),
            links: VecDeque::new(),
            executing: None,
            cosigners: BTreeMap::new(),
            cosigned: 0,
            appointed_at: now,
        };
        chain.jump(state, ledger, now);
        chain
    }

    /// Goes on from a snapshot. That is certified, and so was cosigned.
    pub fn jump(&mut self, state: HeadState, ledger: LedgerTip, now: Duration) {
        self.links.clear();
        self.cosigners.clear();
        self.cosigned = state.ancestry.height;
        self.push(Digest::ZERO, state, ledger, now);
    }

    /// Takes note of the next block, so that witnesses can be led there. Their cosignatures count once it is executed.
    pub fn begin(&mut self, block: Digest) {
        self.executing = Some(block);
    }

    /// Adds a block that has been executed.
    pub fn push(&mut self, block: Digest, state: HeadState, ledger: LedgerTip, now: Duration) {
        let head = state.head(ledger);
        self.executing = None;
        if state.appointed != self.state.appointed {
            self.appointed_at = now;
        }
        let ancestry = state.ancestry;
        self.state = state;
        if self.links.len() == Extension::MAX_BLOCKS {
            self.links.pop_front();
        }
        self.links.push_back(Link { block, head, executed_at: now });
        for cosigner in self.cosigners.values_mut() {
            if let Some(early) = cosigner.early.remove(&ancestry.height) {
                cosigner.compare(early, ancestry);
            }
        }
        self.tally();
    }

    /// Whether a cosignature is worth checking.
    pub fn is_news(&self, cosignature: &Signed<Ancestry>) -> bool {
        let height = cosignature.unverified().height;
        let is_known = |known: &Cosigner| {
            height <= known.height()
                || known.early.contains_key(&height)
                || (height > self.tip().height() && known.early.len() == MAX_EARLY_COSIGNATURES)
        };
        let names = |head: &Head| head.witnesses.contains(cosignature.signer());
        (names(self.tip()) || (height >= self.cosigned && self.head(height).is_some_and(names)))
            && !self.cosigners.get(&cosignature.signer()).is_some_and(is_known)
    }

    /// Takes a genuine cosignature.
    pub fn add(&mut self, cosignature: Signed<Ancestry>) {
        if !self.is_news(&cosignature) {
            return;
        }
        let height = cosignature.unverified().height;
        let is_early = height > self.tip().height();
        let own = self.head(height).map(|head| head.ancestry);
        let cosigner = self.cosigners.entry(cosignature.signer()).or_default();
        if let Some(own) = own {
            cosigner.compare(cosignature, own);
            self.tally();
        } else if is_early {
            cosigner.early.insert(height, cosignature);
        }
    }

    pub fn state(&self) -> &HeadState {
        &self.state
    }

    pub fn tip(&self) -> &Head {
        &self.links.back().expect("it is never empty").head
    }

    pub fn head(&self, height: u64) -> Option<&Head> {
        self.link(height).map(|link| &link.head)
    }

    /// Up to here, what follows from the log may be certified and shown.
    pub fn cosigned(&self) -> u64 {
        self.cosigned
    }

    /// Each witness's highest cosignature on this chain, the highest first.
    pub fn cosignatures(&self) -> Vec<Signed<Ancestry>> {
        let confirmed = self.cosigners.values().filter_map(|cosigner| cosigner.confirmed.clone());
        let mut confirmed = Vec::from_iter(confirmed);
        confirmed.sort_by_key(|cosignature| std::cmp::Reverse(cosignature.unverified().height));
        confirmed
    }

    /// How far a witness is known to have cosigned.
    pub fn height_of(&self, witness: WitnessId) -> u64 {
        self.cosigners.get(&witness).map_or(0, Cosigner::height)
    }

    /// The witnesses that this validator would have.
    pub fn wanted(&self) -> &Witnesses {
        self.state.wanted(&self.choice).unwrap_or(&self.tip().witnesses)
    }

    /// Whether any witnesses must cosign the tip.
    pub fn is_witnessed(&self) -> bool {
        !self.in_force().is_empty()
    }

    /// Whether the plan names witnesses that the log has not appointed yet. Until it has, nothing is confirmed.
    pub fn awaits_appointment(&self) -> bool {
        self.state.appointed.is_none() && self.is_witnessed()
    }

    /// Whether the log or this validator's files name any witnesses, or opt out.
    pub fn has_witness_choice(&self) -> bool {
        self.state.wanted(&self.choice).is_some()
    }

    /// Whether it takes this witness's calls.
    pub fn knows(&self, witness: WitnessId) -> bool {
        self.in_force().contains(witness) || self.wanted().contains(witness)
    }

    /// Whether the witnesses in force have testified, or else those that its operator would replace them with.
    pub fn witnesses_heard(&self, me: ValidatorId, hearing: &Hearing) -> Heard {
        let in_force = self.in_force();
        // Only a founder's own record lets it vote for a first block, so no witness has anything to remember then.
        let heard = if self.tip().height() == 0 {
            hearing.of_new_witnesses(in_force)
        } else {
            hearing.of_witnesses(in_force, self.cosigned_by(in_force))
        };
        match heard {
            Heard::Enough => Heard::Enough,
            // The log has its operator's choice, and has not followed it.
            Heard::Nobody if self.to_name(me).is_none() => Heard::Nobody,
            Heard::TooFew if self.wanted() == in_force => Heard::TooFew,
            Heard::Nobody => hearing.of_new_witnesses(self.wanted()),
            // A list that replaces another may have cosigned after this disk's end, so its empty witnesses do not count.
            Heard::TooFew => hearing.of_witnesses(self.wanted(), 0),
        }
    }

    /// The highest block that a quorum of this very list is known to have cosigned, or 0.
    pub fn cosigned_by(&self, witnesses: &Witnesses) -> u64 {
        self.head(self.cosigned).filter(|head| head.witnesses == *witnesses).map_or(0, Head::height)
    }

    /// Whether the log's time must stand still, so that no deadline passes while nothing can be acknowledged.
    ///
    /// It goes by the blocks' own times too, since every start begins [`Self::unwitnessed_for`] afresh.
    pub fn holds_time(&self, now: Duration) -> bool {
        let cosigned = self.link(self.cosigned).unwrap_or(&self.links[0]);
        let ahead = Duration::from_millis(self.tip().time.ms_since(cosigned.head.time));
        ahead.max(self.unwitnessed_for(now)) > timers::UNWITNESSED_AFTER
    }

    pub fn to_name(&self, me: ValidatorId) -> Option<Witnesses> {
        self.state.to_name(me, &self.choice)
    }

    /// New witnesses get their full time, however long the old ones were silent.
    pub fn unwitnessed_for(&self, now: Duration) -> Duration {
        if self.cosigned == self.tip().height() {
            return Duration::ZERO;
        }
        let oldest = self.link(self.cosigned + 1).unwrap_or(&self.links[0]);
        now.saturating_sub(oldest.executed_at.max(self.appointed_at))
    }

    pub fn is_contradicted(&self) -> bool {
        let against = self.tip().witnesses.iter().filter(|witness| {
            self.cosigners.get(witness).is_some_and(|cosigner| cosigner.contradicts)
        });
        against.count() > self.tip().witnesses.max_faults()
    }

    /// The way to a head from a witness's own, or else from what a quorum has cosigned. It has no copies yet.
    pub fn extension(&self, own: Option<Ancestry>, head: Certified<Head>) -> Extension {
        let end = head.unverified().ancestry;
        let leads_there = |from: &Ancestry| {
            from.height <= end.height
                && self.head(from.height).is_some_and(|head| head.ancestry == *from)
        };
        let (from, cosignatures) = match own.filter(leads_there) {
            Some(own) => (own, Vec::new()),
            None => {
                let cosigned = self.head(self.cosigned).map(|head| head.ancestry);
                (cosigned.filter(leads_there).unwrap_or(end), self.cosignatures())
            }
        };
        let links = (from.height + 1..=end.height).filter_map(|height| self.link(height));
        let executing =
            self.executing.filter(|_| from.height.max(self.tip().height()) < end.height);
        let blocks = links.map(|link| link.block).chain(executing).collect();
        Extension { head, from, blocks, cosignatures, copies: Vec::new() }
    }

    /// The last head before a witness's appointment, if its own is too old to lead there, and no quorum has cosigned
    /// a later one that it could jump to.
    pub fn before_appointment(&self, witness: WitnessId, own: u64) -> Option<&Head> {
        if own >= self.links[0].head.height() {
            return None;
        }
        let heads = self.links.iter().rev().map(|link| &link.head);
        heads
            .take_while(|head| head.height() >= self.cosigned)
            .find(|head| !head.witnesses.contains(witness))
    }

    /// Whether a witness was dismissed just before this height, and the log has been cosigned beyond it. Its copies may
    /// then lead up to its head with no gap, and it would vouch for a disk that it has brought that far.
    pub fn was_just_dismissed(&self, witness: WitnessId, own: u64) -> bool {
        let mut before =
            (own.saturating_sub(RELEASE_WAY_BLOCKS)..own).filter_map(|it| self.head(it));
        self.cosigned > own && before.any(|head| head.witnesses.contains(witness))
    }

    /// The way to a head that releases a witness. That needs no link to the witness's own.
    pub fn release(&self, own: Ancestry, head: Certified<Head>) -> Extension {
        let earlier = head.unverified().height().saturating_sub(RELEASE_WAY_BLOCKS);
        let earlier = self.link(earlier.min(self.cosigned));
        let from = self.link(own.height).or(earlier).unwrap_or(&self.links[0]);
        self.extension(Some(from.head.ancestry), head)
    }

    /// Who must cosign the tip.
    pub fn in_force(&self) -> &Witnesses {
        self.state.in_force(&self.choice)
    }

    fn link(&self, height: u64) -> Option<&Link> {
        let place = height.checked_sub(self.links.front()?.head.height())?;
        self.links.get(usize::try_from(place).ok()?)
    }

    fn tally(&mut self) {
        let appointed = self.tip().witnesses.clone();
        let reached = match self.in_force().quorum() {
            0 => self.tip().height(),
            quorum => {
                let mut cosignatures = self.cosignatures();
                cosignatures.retain(|cosignature| appointed.contains(cosignature.signer()));
                cosignatures.get(quorum - 1).map_or(0, |last| last.unverified().height)
            }
        };
        self.cosigned = self.cosigned.max(reached);
        // Until the new list has cosigned, a witness that was away can jump only to what the old one did.
        self.cosigners.retain(|witness, cosigner| {
            appointed.contains(*witness) || cosigner.height() >= self.cosigned
        });
    }
}

impl Cosigner {
    fn height(&self) -> u64 {
        self.confirmed.as_ref().map_or(0, |confirmed| confirmed.unverified().height)
    }

    fn compare(&mut self, cosignature: Signed<Ancestry>, own: Ancestry) {
        self.contradicts = *cosignature.unverified() != own;
        if !self.contradicts {
            self.confirmed = Some(cosignature);
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_engine::Committee;
    use tollgate_protocol::{NetworkId, SecretKey};

    use super::*;

    const LEDGER: LedgerTip = (Timestamp(0), None);

    fn key(witness: u8) -> SecretKey {
        SecretKey::from_seed([witness; 32])
    }

    fn founded() -> Chain {
        let founding = Vec::from_iter((0..4).map(|witness| key(witness).id())).try_into().unwrap();
        let choice = WitnessChoice { founding, configured: None };
        Chain::new(choice, HeadState::default(), LEDGER, Duration::ZERO)
    }

    /// Executes a block of a committee of one.
    fn execute(chain: &mut Chain, names_witnesses: bool) {
        let leader = key(9).id();
        let named = chain.to_name(leader).filter(|_| names_witnesses).map(|named| (leader, named));
        let mut state = chain.state().clone();
        state.advance(Digest::ZERO, named, &Committee::new(&[leader]).unwrap());
        chain.push(Digest::ZERO, state, LEDGER, Duration::ZERO);
    }

    fn cosign(chain: &mut Chain, witness: u8, height: u64, block: Digest) {
        let ancestry = (0..height).fold(Ancestry::ORIGIN, |before, _| before.after(block));
        chain.add(Signed::new(NetworkId([0; 32]), &key(witness), ancestry));
    }

    #[test]
    fn blocks_before_the_founders_witnesses_are_appointed_wait_for_them() {
        let mut chain = founded();
        execute(&mut chain, false);
        assert_eq!(chain.cosigned(), 0);
    }

    #[test]
    fn it_counts_appointed_witnesses_on_its_own_chain_and_keeps_early_cosignatures() {
        let mut chain = founded();
        execute(&mut chain, true);
        cosign(&mut chain, 0, 1, Digest::ZERO);
        cosign(&mut chain, 1, 1, Digest::ZERO);
        cosign(&mut chain, 2, 1, Digest([1; 32]));
        cosign(&mut chain, 7, 1, Digest::ZERO);
        cosign(&mut chain, 3, 2, Digest::ZERO);
        assert_eq!((chain.cosigned(), chain.is_contradicted()), (0, false));
        execute(&mut chain, true);
        assert_eq!(chain.cosigned(), 1);
        cosign(&mut chain, 1, 2, Digest([1; 32]));
        assert!(chain.is_contradicted());
    }
}
