//! One validator's signed answer, for what no quorum can certify: its directory, and that its ledger has halted.
//!
//! A relay chooses which validators its users reach. Signatures let a user count how many have answered.

use std::collections::BTreeSet;

use crate::{
    Certified, Digest, Discover, Epoch, Listing, Network, NetworkId, SecretKey, Signed, Statement,
    ValidatorId, ValidatorList,
};

message! {
    /// Asks a validator to sign for its epoch, and for the relays that a pass reveals.
    pub struct Inquiry {
        /// Random, so that no old answer fits.
        pub nonce: u128,
        /// Without one, no relays are listed.
        pub pass: Option<Signed<Discover>>,
    }

    /// What the validator signs.
    pub struct Attestation {
        inquiry: Digest,
        epoch: Epoch,
        listings: Digest,
    }

    /// The answer to an [`Inquiry`].
    pub struct Attested {
        /// Each is still to be checked.
        pub listings: Vec<Listing>,
        attestation: Signed<Attestation>,
        /// The newest list that the validator has.
        validators: Certified<ValidatorList>,
    }
}

impl Statement for Attestation {
    const DOMAIN: &'static str = "tollgate/attestation/1";
}

/// A member's genuine answer to one inquiry.
#[derive(Clone, Debug)]
pub struct Witness {
    /// Who answered.
    pub validator: ValidatorId,
    /// The epoch of its ledger, in its own word.
    pub epoch: Epoch,
    /// A certified list that it is on, which may be an old one.
    pub list: ValidatorList,
}

impl Inquiry {
    /// One that has not been made before.
    pub fn new(pass: Option<Signed<Discover>>) -> Self {
        Self { nonce: rand::random(), pass }
    }

    /// A validator's answer.
    pub fn answer(
        &self,
        network: NetworkId,
        key: &SecretKey,
        epoch: Epoch,
        listings: Vec<Listing>,
        validators: Certified<ValidatorList>,
    ) -> Attested {
        let attestation = Signed::new(network, key, self.attestation(epoch, &listings));
        Attested { listings, attestation, validators }
    }

    /// Who gave an answer, if that is to this inquiry, and its signer is on the list that came with it.
    pub fn witness(&self, network: &Network, answer: &Attested) -> Option<Witness> {
        let validator = answer.attestation.signer();
        let signed = answer.attestation.verify(network.id()).ok()?;
        let list = answer.validators.verify(network).ok()?;
        (*signed == self.attestation(signed.epoch, &answer.listings)
            && list.members.contains(&validator))
        .then(|| Witness { validator, epoch: signed.epoch, list: list.clone() })
    }

    fn attestation(&self, epoch: Epoch, listings: &[Listing]) -> Attestation {
        let inquiry = Digest::of("tollgate/inquiry/1", self);
        Attestation { inquiry, epoch, listings: Digest::of("tollgate/listings/1", listings) }
    }
}

impl Witness {
    /// Whether more members of one of their lists have answered than can be liars.
    pub fn are_enough(witnesses: &[Self]) -> bool {
        let answered = BTreeSet::from_iter(witnesses.iter().map(|witness| witness.validator));
        witnesses.iter().any(|Self { list, .. }| {
            let members = list.members.iter().filter(|member| answered.contains(member));
            members.count() > list.members.len().saturating_sub(1) / 3
        })
    }
}
