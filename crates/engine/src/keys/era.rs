//! The keys of one era.
//!
//! Its committee deals them afresh, so no earlier one knows anything of them. But the signatures that serve as
//! prefix tags and as the directory's secret must never change. So a log's founders make one more key, which
//! signs nothing else, and which each committee hands to the next.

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
    fresh.iter().take(KEY_COUNT).chain([lasting_in(lasting)]).cloned().collect()
}

/// A founding makes it last, and a handover deals it alone. Format 1 used the key of its certificates.
pub(super) fn lasting_in<T>(keys: &[T]) -> &T {
    keys.get(LASTING_KEY).unwrap_or(&keys[0])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Founding;

    #[test]
    fn the_key_that_every_committee_gets_neither_certifies_nor_mints_in_the_first_era() {
        let founders = [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]));
        let founding = Founding::among(&founders).unwrap();
        let ring = EraKeys::founded(EraNumber::GENESIS, founding.keys()).open(&founders[0]);
        let (lasting, others) = ring.sharings.split_last().unwrap();
        assert_eq!(others.len(), KEY_COUNT);
        assert!(others.iter().all(|other| other.public() != lasting.public()));
    }
}
