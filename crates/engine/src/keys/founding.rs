//! The founding file: what a key ceremony leaves behind. It is public, and the same for everyone.

use std::num::NonZeroU64;
use std::sync::Arc;

use tollgate_protocol::{Digest, Network, SecretKey, ThresholdKey, ValidatorId, codec};

use super::dealer::Dealer;
use super::{Dealings, KEY_COUNT, Keys, Round};
use crate::block::MAX_DEALING_BYTES;
use crate::{Committee, MAX_VALIDATORS};

/// A network's first committee and its keys, with each founder's shares sealed to its identity.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Founding {
    term_blocks: NonZeroU64,
    keys: Arc<Keys>,
    public: Vec<ThresholdKey>,
    base: Option<Digest>,
}

/// Why there is no founding.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadFounding {
    #[error("a network needs 1 to {MAX_VALIDATORS} founders, each with its own valid key")]
    Founders,
    #[error("the founding file is damaged")]
    Damaged,
    #[error(
        "the founding file is in format 1; run `tollgate validator upgrade`, or, if the network has been \
         upgraded, copy the file from one of its validators"
    )]
    Format1,
    #[error(
        "this disk has no snapshot with the keys of the present committee; run the network on the earlier \
         release for two more epochs, and export again"
    )]
    OtherCommittee,
    #[error("the founding file is unreadable: {0}")]
    Unreadable(#[from] codec::DecodeError),
}

impl Founding {
    const VERSION: u8 = 2;
    /// It holds a dealing from each of a quorum.
    pub(super) const MAX_BYTES: usize = MAX_VALIDATORS * MAX_DEALING_BYTES;
    /// A committee can change about every 40 s on an idle log. Each term's end costs a round trip.
    const TERM_BLOCKS: NonZeroU64 = NonZeroU64::new(256).expect("it is not zero");

    /// Runs the whole ceremony in this process, for a network whose identities are all in one
    /// hand anyway.
    pub fn among(founders: &[SecretKey]) -> Result<Self, BadFounding> {
        Self::seeded(founders, rand::random())
    }

    /// As [`Self::among`], with keys that follow from the seed.
    pub fn seeded(founders: &[SecretKey], seed: [u8; 32]) -> Result<Self, BadFounding> {
        const SOUND: &str = "honest founders deal and accept soundly";
        let ids: Vec<ValidatorId> = founders.iter().map(SecretKey::id).collect();
        let round = Round::founding(Digest::of("tollgate/label/1", &seed), Self::committee(&ids)?);
        let deal = |identity: &SecretKey| {
            let seed = identity.derive("tollgate/seeded-dealer/1", &seed);
            let mut dealer = Dealer::new(&round, identity, None, seed).expect(SOUND);
            for player in founders {
                let offer = &dealer.offers()[&player.id()];
                let acceptance = round.accept(player, identity.id(), offer).expect(SOUND);
                dealer.receive(player.id(), acceptance);
            }
            (identity.id(), Arc::new(dealer.finish()))
        };
        let dealers = &founders[..round.dealers().quorum()];
        let dealings = std::thread::scope(|scope| {
            let threads: Vec<_> = dealers.iter().map(|key| scope.spawn(|| deal(key))).collect();
            threads.into_iter().map(|thread| thread.join().expect(SOUND)).collect()
        });
        Ok(Self::conclude(&round, &dealings).expect(SOUND))
    }

    /// The same keys with terms of another length, at least two blocks. All validators need the same.
    pub fn with_term_blocks(self, blocks: u64) -> Self {
        Self { term_blocks: NonZeroU64::MIN.saturating_add(blocks.max(2) - 1), ..self }
    }

    /// The key that verifies certificates.
    pub fn key(&self) -> ThresholdKey {
        self.public[0]
    }

    /// The keys that verify notes, smallest denomination first.
    pub fn mint(&self) -> Vec<ThresholdKey> {
        self.public[1..].to_vec()
    }

    /// The founders.
    pub fn validators(&self) -> Vec<ValidatorId> {
        self.keys.holders().members().to_vec()
    }

    /// The file's content.
    pub fn to_bytes(&self) -> Vec<u8> {
        let content = (self.term_blocks, &self.keys, self.base);
        codec::encode(&(Self::VERSION, content, Digest::of("tollgate/founding/2", &content)))
    }

    /// Reads the file's content.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BadFounding> {
        match bytes.first() {
            Some(&Self::VERSION) | None => {}
            Some(1) => return Err(BadFounding::Format1),
            Some(&version) => return Err(codec::DecodeError::Version(version).into()),
        }
        let (_, content, checksum): (u8, (NonZeroU64, Arc<Keys>, _), Digest) =
            codec::decode(bytes, Self::MAX_BYTES)?;
        if checksum != Digest::of("tollgate/founding/2", &content) {
            return Err(BadFounding::Damaged);
        }
        let founding = Self::new(content.1, content.2).ok_or(BadFounding::Damaged)?;
        Ok(founding.with_term_blocks(content.0.get()))
    }

    pub(super) fn committee(founders: &[ValidatorId]) -> Result<Committee, BadFounding> {
        Committee::new(founders).filter(|all| all.is(founders)).ok_or(BadFounding::Founders)
    }

    pub(super) fn conclude(round: &Round, dealings: &Dealings) -> Option<Self> {
        Self::new(Arc::new(Keys::conclude(round, dealings)?), None)
    }

    pub(super) fn new(keys: Arc<Keys>, base: Option<Digest>) -> Option<Self> {
        let public = keys.public().filter(|public| public.len() >= KEY_COUNT)?;
        Some(Self { term_blocks: Self::TERM_BLOCKS, keys, public, base })
    }

    /// Whether this is the ceremony with which a network's present log began.
    pub fn founded(&self, network: &Network) -> bool {
        let era = network.origin();
        (self.key(), self.mint()) == (era.key, era.mint.clone())
            && (self.base.is_some() || self.keys.holders().is(&era.members))
    }

    /// For an [upgraded](Self::upgrade) network, the digest of the state that its log begins from.
    pub fn base(&self) -> Option<Digest> {
        self.base
    }

    pub(crate) fn term_blocks(&self) -> NonZeroU64 {
        self.term_blocks
    }

    pub(crate) fn keys(&self) -> &Arc<Keys> {
        &self.keys
    }
}
