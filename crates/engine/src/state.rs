//! The engine's own replicated state: a pure function of the log and the application's nominations.
//!
//! The log is cut into *terms* of a fixed number of blocks, each ordered by one committee. When the
//! application nominates another, or asks for new keys, a change of era goes through these steps:
//!
//! 1. The sitting members deal the lasting key to the nominees. That admits only newcomers who are ready.
//! 2. The nominees deal fresh keys among themselves. Until that ends a nomination can be changed.
//! 3. The term ends, and the nominees vote from then on. The old key certifies their [`Era`].
//! 4. The next block must carry that certificate, and the new keys sign from that block on.
//!
//! So no block follows the old era's last until every node can follow the new one.
//!
//! Nothing of this is stored by the engine. The application keeps an engine state in its snapshot, so
//! the two can never be restored to different heights.

use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::{Digestible, blake3};
use tollgate_protocol::{
    Boundary, Certified, Digest, Era, EraNumber, EraProof, Network, ValidatorId, Witnesses, codec,
};

use crate::block::Framed;
use crate::keys::{Dealing, Dealings, EraKeys, Keys, Round};
use crate::{Committee, Founding, StartError};

/// The engine's state after some block. Every validator's encodes to the same bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EngineState(Arc<State>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct State {
    origin: Digest,
    term_blocks: NonZeroU64,
    height: u64,
    digest: [u8; 32],
    /// The last block of the term before, on which this term's first is built.
    term_root: [u8; 32],
    /// Who ordered the term before. A validator that jumps here may need to check one of its blocks.
    predecessors: Committee,
    /// Those that sign. Their holders also vote, except while the handover is `Seated`.
    keys: EraKeys,
    /// Their era, and its digest.
    era: Arc<Era>,
    era_digest: Digest,
    /// Whether they are from format 1, and so may be known to any earlier committee.
    are_inherited: bool,
    nominees: Committee,
    handover: Handover,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Handover {
    None,
    /// `lasting` is what the first of the two rounds came to.
    Dealing {
        round: Arc<Round>,
        dealings: Dealings,
        lasting: Option<Arc<Keys>>,
    },
    Dealt(EraKeys),
    Seated(EraKeys),
}

/// How far a change of era has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HandoverStep {
    /// The sitting members are dealing the lasting key to the nominees.
    Admitting,
    /// The nominees are dealing fresh keys.
    Dealing,
    /// They take over when the term ends.
    Dealt,
    /// The log waits for the last members to certify the new era.
    Certifying,
}

impl EngineState {
    const VERSION: u8 = 2;

    /// The height of the block that it comes after.
    pub fn height(&self) -> u64 {
        self.0.height
    }

    /// Who votes on the next block.
    pub fn committee(&self) -> &Committee {
        self.0.committee()
    }

    /// The era of the last block.
    pub fn era(&self) -> &Era {
        &self.0.era
    }

    /// The era of the next block.
    pub fn next_block_era(&self) -> EraNumber {
        self.seated().unwrap_or(&self.0.keys).era
    }

    /// Who has been dealt shares, and takes over when the term ends whatever is nominated meanwhile.
    pub fn incoming(&self) -> &[ValidatorId] {
        match &self.0.handover {
            Handover::Dealt(keys) => keys.holders().members(),
            _ => &[],
        }
    }

    /// The step of the change of era that is under way.
    pub fn handover(&self) -> Option<HandoverStep> {
        Some(match &self.0.handover {
            Handover::None => return None,
            Handover::Dealing { lasting: None, .. } => HandoverStep::Admitting,
            Handover::Dealing { .. } => HandoverStep::Dealing,
            Handover::Dealt(_) => HandoverStep::Dealt,
            Handover::Seated(_) => HandoverStep::Certifying,
        })
    }

    /// Where an engine starts: at a snapshot's engine state, or else before the first block.
    pub fn resume(
        network: &Network,
        founding: &Founding,
        saved: Option<Self>,
    ) -> Result<Self, StartError> {
        if !founding.founded(network) {
            return Err(StartError::WrongFounding);
        }
        let genesis = Self::genesis(network, founding);
        match saved {
            Some(at) if at != genesis && !at.follows(&genesis) => Err(StartError::WrongEngineState),
            saved => Ok(saved.unwrap_or(genesis)),
        }
    }

    fn genesis(network: &Network, founding: &Founding) -> Self {
        let log = network.log();
        let origin =
            Digest::of("tollgate/origin/2", &(log, founding.term_blocks(), founding.base()));
        let digest = Framed::genesis(origin.0).digest().0;
        let keys = EraKeys::founded(network.origin().number, founding.keys());
        Self(Arc::new(State {
            origin,
            term_blocks: founding.term_blocks(),
            height: 0,
            digest,
            term_root: digest,
            predecessors: keys.holders().clone(),
            nominees: keys.holders().clone(),
            keys,
            era: network.origin(),
            era_digest: Digest(log.0),
            are_inherited: founding.base().is_some(),
            handover: Handover::None,
        }))
    }

    /// The digest of the block that it follows.
    pub fn last_block(&self) -> Digest {
        Digest(self.0.digest)
    }

    pub(crate) fn genesis_block(&self) -> Framed {
        Framed::genesis(self.0.origin.0)
    }

    pub(crate) fn follows(&self, other: &Self) -> bool {
        self.0.origin == other.0.origin && self.0.height > other.0.height
    }

    pub(crate) fn digest(&self) -> blake3::Digest {
        self.0.digest.into()
    }

    /// The term of the next block.
    pub(crate) fn term(&self) -> u64 {
        (self.0.height + 1) / self.0.term_blocks
    }

    /// The height of the last block before that term.
    pub fn term_start(&self) -> u64 {
        (self.term() * self.0.term_blocks.get()).saturating_sub(1)
    }

    pub(crate) fn term_blocks(&self) -> NonZeroU64 {
        self.0.term_blocks
    }

    pub(crate) fn term_root(&self) -> blake3::Digest {
        self.0.term_root.into()
    }

    /// The height of the term's last block.
    pub(crate) fn term_end(&self) -> u64 {
        (self.term() + 1) * self.0.term_blocks.get() - 1
    }

    pub(crate) fn committee_of(&self, term: u64) -> Option<&Committee> {
        match self.term().checked_sub(term)? {
            0 => Some(self.committee()),
            1 => Some(&self.0.predecessors),
            _ => None,
        }
    }

    /// Everyone with a part to play, the most needed first.
    pub(crate) fn involved(&self) -> Vec<ValidatorId> {
        let next = match &self.0.handover {
            Handover::Dealt(keys) => keys.holders(),
            _ => &self.0.nominees,
        };
        [self.committee(), next, &self.0.predecessors].map(Committee::members).concat()
    }

    pub(crate) fn keys(&self) -> &EraKeys {
        &self.0.keys
    }

    /// The keys of the next era, once they are dealt.
    pub(crate) fn next_keys(&self) -> Option<&EraKeys> {
        match &self.0.handover {
            Handover::Dealt(keys) | Handover::Seated(keys) => Some(keys),
            _ => None,
        }
    }

    /// The same, if the next block must carry their certificate.
    pub(crate) fn seated(&self) -> Option<&EraKeys> {
        let Handover::Seated(keys) = &self.0.handover else { return None };
        Some(keys)
    }

    /// The era that the next block begins, as far as the engine knows it. It takes a while.
    pub(crate) fn draft_era(&self) -> Option<Era> {
        let keys = self.seated()?;
        let (key, mint) = keys.public();
        Some(Era {
            number: keys.era,
            previous: self.0.era_digest,
            key,
            mint,
            members: keys.holders().members().to_vec(),
            witnesses: Witnesses::default(),
            start: Boundary { height: self.0.height, ..Boundary::ORIGIN },
            restart: None,
        })
    }

    /// The era that the next block must begin, if it does. The signature is not checked.
    pub(crate) fn era_in(&self, next: &Framed) -> Option<Certified<Era>> {
        let keys = self.seated()?;
        let certified: Certified<Era> = codec::decode(&next.dealing, next.dealing.len()).ok()?;
        let era = certified.unverified();
        let fits = (era.number, era.previous, era.start.height, certified.era())
            == (keys.era, self.0.era_digest, self.0.height, self.era().number);
        (fits && era.key == keys.public().0).then_some(certified)
    }

    /// Whether a player took no part in this handover's first round, and so is not worth another wait.
    pub(crate) fn missed_last_round(&self, player: ValidatorId) -> bool {
        matches!(&self.0.handover, Handover::Dealing { lasting: Some(keys), .. } if keys.was_absent(player))
    }

    /// The round of dealing that is under way.
    pub(crate) fn round(&self) -> Option<&Arc<Round>> {
        match &self.0.handover {
            Handover::Dealing { round, .. } => Some(round),
            _ => None,
        }
    }

    pub(crate) fn awaits_dealing(&self, number: u64, dealer: ValidatorId) -> bool {
        matches!(&self.0.handover, Handover::Dealing { round, dealings, .. }
            if round.number() == number && !dealings.contains_key(&dealer))
    }

    /// The state after the next block. It takes a while if the block holds a dealing or an era, which `network`
    /// then follows.
    pub(crate) fn after(&self, next: &Framed, digest: blake3::Digest, network: &Network) -> Self {
        let mut state = State::clone(&self.0);
        state.height = next.block.height;
        state.digest = digest.0;
        if let Some(keys) = self.seated() {
            let certified = self.era_in(next).expect("an honest voter passed it");
            state.keys = keys.clone();
            state.era = Arc::new(certified.unverified().clone());
            state.era_digest = certified.unverified().digest();
            state.are_inherited = false;
            state.handover = Handover::None;
            follow(network, &certified);
        } else if !next.dealing.is_empty() {
            state.record(&next.dealing);
        }
        if state.height == self.term_end() {
            state.term_root = digest.0;
            state.predecessors = state.keys.holders().clone();
            if let Handover::Dealt(keys) = &state.handover {
                state.handover = Handover::Seated(keys.clone());
            }
        }
        Self(Arc::new(state))
    }

    /// Starts, restarts or calls off a handover, so that it leads to these validators. With `wants_new_keys`
    /// there is one even if they sit already.
    pub(crate) fn nominate(mut self, validators: &[ValidatorId], wants_new_keys: bool) -> Self {
        let state = Arc::make_mut(&mut self.0);
        if !state.nominees.is(validators)
            && let Some(nominees) = Committee::new(validators)
        {
            state.nominees = nominees;
        }
        let is_due =
            wants_new_keys || state.are_inherited || state.nominees != *state.keys.holders();
        match &state.handover {
            Handover::Dealt(_) | Handover::Seated(_) => {}
            _ if !is_due => state.handover = Handover::None,
            Handover::Dealing { round, .. } if *round.players() == state.nominees => {}
            _ => {
                let round = state.keys.lasting.hand_over(state.height, state.nominees.clone());
                state.handover = Handover::dealing(round, None);
            }
        }
        self
    }
}

/// The log decides between rivals.
fn follow(network: &Network, certified: &Certified<Era>) {
    let era = certified.unverified().clone();
    let number = era.number;
    let digest = era.digest();
    let certificate = Some(certified.signature());
    if network.rivals().is_some_and(|rivals| rivals.era == number) {
        network.prefer(digest);
    }
    network.follow(&[EraProof { era, certificate, approvals: Vec::new() }]);
    if network.digest_of(number) != Some(digest) {
        tracing::error!(era = %number, "the log's era is not the one that this validator has been shown");
    }
}

impl Handover {
    fn dealing(round: Round, lasting: Option<Arc<Keys>>) -> Self {
        Self::Dealing { round: Arc::new(round), dealings: Dealings::new(), lasting }
    }
}

impl State {
    fn committee(&self) -> &Committee {
        match &self.handover {
            Handover::Seated(keys) => keys.holders(),
            _ => self.keys.holders(),
        }
    }

    /// Any leader may carry a dealing. Only a dealer's first counts, and a bad one counts for nothing.
    fn record(&mut self, bytes: &[u8]) {
        let Handover::Dealing { round, dealings, lasting } = &mut self.handover else { return };
        let Ok((dealer, dealing)) = codec::decode::<(ValidatorId, Dealing)>(bytes, bytes.len())
        else {
            return;
        };
        if dealings.contains_key(&dealer) || !round.admits(dealer, &dealing) {
            return;
        }
        dealings.insert(dealer, Arc::new(dealing));
        let Some(keys) = Keys::conclude(round, dealings).map(Arc::new) else { return };
        self.handover = match lasting.take() {
            None => Handover::dealing(keys.renew(self.height), Some(keys)),
            Some(lasting) => {
                Handover::Dealt(EraKeys { era: self.keys.era.next(), fresh: keys, lasting })
            }
        };
    }
}

impl BorshSerialize for EngineState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (Self::VERSION, &self.0).serialize(writer)
    }
}

impl BorshDeserialize for EngineState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            Self::VERSION => Arc::deserialize_reader(reader).map(Self),
            other => Err(io::Error::other(codec::DecodeError::Version(other))),
        }
    }
}
