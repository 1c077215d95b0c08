//! The keys of one era.
//!
//! Its committee deals them afresh, so no earlier one knows anything of them. But the signatures that serve as
//! prefix tags and as the directory's secret must never change. For those alone, the key of the log's first era
//! is handed on as well.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_cryptography::bls12381::primitives::group::Share;
use commonware_cryptography::bls12381::primitives::sharing::Sharing;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use tollgate_protocol::{EraNumber, SecretKey, ThresholdKey};

use super::{KEY_COUNT, Keys};
use crate::Committee;

/// The place in a [`KeyRing`] of the key that is handed on.
pub(crate) const LASTING_KEY: usize = KEY_COUNT;

/// Both sets have the same holders. In a log's first era they are the same set.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct EraKeys {
    pub era: EraNumber,
    pub fresh: Arc<Keys>,
    pub lasting: Arc<Keys>,
}

/// [`EraKeys`] made ready for one validator's use: the certificates' key, the mint's, and the lasting one.
pub(crate) struct KeyRing {
    /// Parts of a signature combine only within one.
    pub era: EraNumber,
    pub holders: Committee,
    pub sharings: Vec<Sharing<MinSig>>,
    /// A share of each key, for a holder.
    pub shares: Option<Vec<Share>>,
}

impl EraKeys {
    pub fn founded(era: EraNumber, keys: &Arc<Keys>) -> Self {
        Self { era, fresh: keys.clone(), lasting: keys.clone() }
    }

    pub fn holders(&self) -> &Committee {
        self.fresh.holders()
    }

    /// The key of its certificates, and the mint's keys.
    pub fn public(&self) -> (ThresholdKey, Vec<ThresholdKey>) {
        let all = self.fresh.public().expect("keys are concluded here, or certified");
        (all[0], all[1..].to_vec())
    }

    /// Decodes the sharings, and opens this validator's shares if it is a holder. It takes a while.
    pub fn open(&self, identity: &SecretKey) -> KeyRing {
        let fresh = self.fresh.open(identity);
        let lasting =
            if self.lasting == self.fresh { fresh.clone() } else { self.lasting.open(identity) };
        KeyRing {
            era: self.era,
            holders: self.holders().clone(),
            sharings: arrange(&fresh.sharings, &lasting.sharings),
            shares: fresh.shares.zip(lasting.shares).map(|(fresh, old)| arrange(&fresh, &old)),
        }
    }
}

/// In the order of a [`KeyRing`].
fn arrange<T: Clone>(fresh: &[T], lasting: &[T]) -> Vec<T> {
    [fresh, &lasting[..1]].concat()
}
