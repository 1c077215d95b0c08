//! The network's key and the mint's keys, which no one ever holds whole.
//!
//! They are made, and one of them is handed from committee to committee ([`EraKeys`]), by Commonware's Feldman-Desmedt
//! protocol, run for all the keys at once. In a [`Round`], each dealer sends each player an
//! *offer*. The player checks it, and answers with an *acceptance*: its acknowledgements, and the
//! offer's secrets in an *envelope* that only its own identity key opens. The dealer publishes the
//! acceptances as its [`Dealing`], with the secrets of up to a third of players who gave none in
//! the clear; a newcomer to the committee is never among those. A quorum's dealings fix the new [`Keys`].
//!
//! Because the envelopes are public, a validator stores no share. It opens its shares from the
//! founding file or the log whenever it starts, so no number of lost disks can lose a key.

mod ceremony;
mod deal;
mod dealer;
mod era;
mod format1;
mod founding;
mod round;

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::Encode;
use commonware_cryptography::bls12381::dkg::feldman_desmedt as dkg;
use commonware_cryptography::bls12381::primitives::group::Share;
use commonware_cryptography::bls12381::primitives::sharing::Sharing;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_parallel::Sequential;
use tollgate_protocol::{Denomination, SecretKey, ThresholdKey, ValidatorId};

pub(crate) use self::ceremony::CeremonyMessage;
pub use self::ceremony::{Approver, Ceremony, CeremonyError, Founded};
pub(crate) use self::deal::{Message, deal};
pub(crate) use self::era::{EraKeys, KeyRing, LASTING_KEY};
pub use self::founding::{BadFounding, Founding};
pub(crate) use self::round::{Dealing, Round};
use crate::Committee;

/// The network's key, then one for each denomination.
pub(crate) const KEY_COUNT: usize = 1 + Denomination::COUNT;

pub(crate) type Dealings = BTreeMap<ValidatorId, Arc<Dealing>>;

/// How the keys are shared among one committee. All of it is public.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub(crate) struct Keys {
    round: Round,
    dealings: Dealings,
    /// Commonware's output for each key, encoded: curve points are slow to decode.
    outputs: Vec<Vec<u8>>,
}

/// [`Keys`] decoded for one validator.
#[derive(Clone)]
pub(crate) struct Opened {
    pub sharings: Vec<Sharing<MinSig>>,
    /// A share of each key, for a holder.
    pub shares: Option<Vec<Share>>,
}

impl Keys {
    /// What a round's admitted dealings come to, if enough of them are sound for every key.
    pub fn conclude(round: &Round, dealings: &Dealings) -> Option<Self> {
        if dealings.len() < round.dealers().quorum() {
            return None;
        }
        let output = |info, key| {
            let logs = round::logs(&info, key, dealings);
            Some(dkg::observe(&mut rand::rng(), logs, &Sequential).ok()?.encode().into())
        };
        let outputs = round.infos()?.into_iter().zip(0..).map(|(info, key)| output(info, key));
        let outputs = outputs.collect::<Option<_>>()?;
        Some(Self { round: round.clone(), dealings: dealings.clone(), outputs })
    }

    pub fn holders(&self) -> &Committee {
        self.round.players()
    }

    pub fn round_number(&self) -> u64 {
        self.round.number()
    }

    /// The round that deals the lasting key to another committee.
    pub fn hand_over(&self, number: u64, players: Committee) -> Round {
        self.round.successor(number, vec![era::lasting_in(&self.outputs).clone()], players)
    }

    /// The round in which these keys' holders deal new ones among themselves.
    pub fn renew(&self, number: u64) -> Round {
        self.round.renewal(number)
    }

    /// Whether a holder accepted none of the dealings, so that its shares are public.
    pub fn was_absent(&self, holder: ValidatorId) -> bool {
        self.dealings.values().all(|dealing| !dealing.envelopes.contains_key(&holder))
    }

    pub fn public(&self) -> Option<Vec<ThresholdKey>> {
        Some(self.sharings()?.iter().map(|sharing| (*sharing.public()).into()).collect())
    }

    pub fn sharings(&self) -> Option<Vec<Sharing<MinSig>>> {
        let outputs = self.outputs.iter().map(|bytes| round::output(bytes));
        let sharings: Vec<_> =
            outputs.map(|output| Some(output?.public().clone())).collect::<Option<_>>()?;
        (sharings.len() == self.round.key_count()).then_some(sharings)
    }

    /// Decodes the sharings, and opens this validator's shares if it is a holder.
    pub fn open(&self, identity: &SecretKey) -> Opened {
        let holder = self.holders().contains(identity.id());
        let shares = holder.then(|| self.round.open(identity, &self.dealings)).flatten();
        if holder && shares.is_none() {
            tracing::error!(round = self.round_number(), "cannot open this validator's shares");
        }
        Opened {
            sharings: self.sharings().expect("keys are concluded here, or checked, or certified"),
            shares,
        }
    }
}
