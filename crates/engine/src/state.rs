//! The engine's own replicated state: a pure function of the log and the application's nominations.
//!
//! The log is cut into *terms* of a fixed number of blocks, each ordered by one committee. When the
//! application nominates another, the old members deal it new shares of every key, and put their
//! dealings in their own blocks. Once a quorum's dealings are in, the new committee holds the keys,
//! and it takes over when the term ends. Until then a nomination costs nothing, and can be changed.
//!
//! Nothing of this is stored by the engine. The application keeps an engine state in its snapshot, so
//! the two can never be restored to different heights.

use std::collections::BTreeMap;
use std::io;
use std::num::NonZeroU64;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::{Digestible, blake3};
use tollgate_protocol::{Digest, Network, NetworkId, ValidatorId, codec};

use crate::block::Framed;
use crate::keys::{Dealing, Keys, Round};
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
    keys: Arc<Keys>,
    nominees: Committee,
    handover: Handover,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Handover {
    None,
    Dealing { round: Arc<Round>, dealings: BTreeMap<ValidatorId, Arc<Dealing>> },
    Dealt(Arc<Keys>),
}

impl EngineState {
    const VERSION: u8 = 1;

    /// The height of the block that it comes after.
    pub fn height(&self) -> u64 {
        self.0.height
    }

    /// Who votes on the next block.
    pub fn committee(&self) -> &Committee {
        self.0.keys.holders()
    }

    /// Who has been dealt shares, and takes over when the term ends whatever is nominated meanwhile.
    pub fn incoming(&self) -> &[ValidatorId] {
        match &self.0.handover {
            Handover::Dealt(keys) => keys.holders().members(),
            _ => &[],
        }
    }

    /// Where an engine starts: at a snapshot's engine state, or else before the first block.
    pub(crate) fn resume(
        network: &Network,
        founding: &Founding,
        saved: Option<Self>,
    ) -> Result<Self, StartError> {
        if !founding.founded(network) {
            return Err(StartError::WrongFounding);
        }
        let genesis = Self::genesis(network.genesis_hash(), founding);
        match saved {
            Some(at) if at != genesis && !at.follows(&genesis) => Err(StartError::WrongEngineState),
            saved => Ok(saved.unwrap_or(genesis)),
        }
    }

    pub(crate) fn genesis(network: NetworkId, founding: &Founding) -> Self {
        let origin =
            Digest::of("tollgate/origin/2", &(network, founding.term_blocks(), founding.base()));
        let digest = Framed::genesis(origin.0).digest().0;
        let keys = founding.keys().clone();
        Self(Arc::new(State {
            origin,
            term_blocks: founding.term_blocks(),
            height: 0,
            digest,
            term_root: digest,
            predecessors: keys.holders().clone(),
            nominees: keys.holders().clone(),
            keys,
            handover: Handover::None,
        }))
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

    pub(crate) fn keys(&self) -> &Arc<Keys> {
        &self.0.keys
    }

    /// The round of dealing that is under way.
    pub(crate) fn round(&self) -> Option<&Arc<Round>> {
        match &self.0.handover {
            Handover::Dealing { round, .. } => Some(round),
            _ => None,
        }
    }

    pub(crate) fn awaits_dealing(&self, number: u64, dealer: ValidatorId) -> bool {
        matches!(&self.0.handover, Handover::Dealing { round, dealings }
            if round.number() == number && !dealings.contains_key(&dealer))
    }

    /// The state after the next block. It takes a while if the block holds a dealing.
    pub(crate) fn after(&self, next: &Framed, digest: blake3::Digest) -> Self {
        let mut state = State::clone(&self.0);
        state.height = next.block.height;
        state.digest = digest.0;
        if !next.dealing.is_empty() {
            state.record(next.block.proposer, &next.dealing);
        }
        if state.height == self.term_end() {
            state.term_root = digest.0;
            state.predecessors = state.keys.holders().clone();
            if let Handover::Dealt(keys) = &state.handover {
                state.keys = keys.clone();
                state.handover = Handover::None;
            }
        }
        Self(Arc::new(state))
    }

    /// Starts, restarts or calls off a round of dealing, so that it leads to these validators.
    pub(crate) fn nominate(mut self, validators: &[ValidatorId]) -> Self {
        let state = Arc::make_mut(&mut self.0);
        if !state.nominees.is(validators)
            && let Some(nominees) = Committee::new(validators)
        {
            state.nominees = nominees;
        }
        match &state.handover {
            Handover::Dealt(_) => {}
            Handover::Dealing { round, .. } if *round.players() == state.nominees => {}
            _ if state.nominees == *state.keys.holders() => state.handover = Handover::None,
            _ => {
                let round = state.keys.hand_over(state.height, state.nominees.clone());
                state.handover =
                    Handover::Dealing { round: Arc::new(round), dealings: BTreeMap::new() };
            }
        }
        self
    }
}

impl State {
    /// Only a dealer's first dealing counts, and a bad one counts for nothing.
    fn record(&mut self, dealer: ValidatorId, bytes: &[u8]) {
        let Handover::Dealing { round, dealings } = &mut self.handover else { return };
        if dealings.contains_key(&dealer) {
            return;
        }
        let Ok(dealing) = codec::decode::<Dealing>(bytes, bytes.len()) else { return };
        if round.admits(dealer, &dealing) {
            dealings.insert(dealer, Arc::new(dealing));
            if let Some(keys) = Keys::conclude(round, dealings) {
                self.handover = Handover::Dealt(Arc::new(keys));
            }
        }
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
