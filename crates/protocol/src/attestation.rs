//! Validators' own signatures, for what no quorum can certify: their directories, and that their ledgers have halted.
//!
//! A relay chooses which validators its users reach. Signatures let a user count how many stand behind an answer.
//! For a pass, the validator that is asked collects them from its peers.

use std::collections::BTreeSet;

use crate::{
    Certified, Descriptor, Digest, Discover, Epoch, GatewayKey, Listing, Network, NetworkId,
    PublicKey, SecretKey, Signed, Statement, ValidatorId, ValidatorList,
};

message! {
    /// Asks a validator to sign for its epoch, and to have `f + 1` sign for the relays that a pass reveals.
    pub struct Inquiry {
        /// Random, so that no old answer fits.
        pub nonce: u128,
        /// Without one, no relays are listed, and only the validator itself signs.
        pub pass: Option<Signed<Discover>>,
    }

    /// An [`Inquiry`] without the proof of its pass, as one validator puts it to another.
    #[derive(Copy)]
    pub struct Question {
        nonce: u128,
        /// The pass's key.
        pub pass: Option<PublicKey>,
    }

    /// What a validator signs.
    pub struct Attestation {
        question: Digest,
        epoch: Epoch,
        deal: Digest,
    }

    /// The answer to an [`Inquiry`].
    pub struct Attested {
        /// Each is still to be checked.
        pub listings: Vec<Listing>,
        /// Of validators that deal the same relays, at the same addresses.
        pub attestations: Vec<Signed<Attestation>>,
        /// The newest list that the validator has.
        pub validators: Certified<ValidatorList>,
    }
}

impl Statement for Attestation {
    const DOMAIN: &'static str = "tollgate/attestation/2";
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

    /// What each validator signs an answer to.
    pub fn question(&self) -> Question {
        Question { nonce: self.nonce, pass: self.pass.as_ref().map(Signed::signer) }
    }

    /// The members of an answer's list who signed for its listings, in answer to this inquiry.
    pub fn witnesses(&self, network: &Network, answer: &Attested) -> Vec<Witness> {
        let Ok(list) = answer.validators.verify(network) else { return Vec::new() };
        let dealt = answer.listings.iter().map(|listing| &listing.descriptor);
        let expected = self.question().attestation(Epoch(0), dealt);
        let witness = |&validator: &ValidatorId| {
            let its = answer.attestations.iter().find(|it| validator == it.signer())?;
            let attestation = its.verify(network.id()).ok().filter(|it| it.agrees(&expected))?;
            Some(Witness { validator, epoch: attestation.epoch, list: list.clone() })
        };
        list.members.iter().filter_map(witness).collect()
    }

    /// Whether an answer is an honest validator's whole deal, for a user who knows the ledger to have reached `epoch`.
    pub fn is_confirmed(&self, network: &Network, answer: &Attested, epoch: Epoch) -> bool {
        // Members who have left could make up a majority of an old list.
        answer.validators.unverified().epoch.plus(2 * GatewayKey::EPOCHS) >= epoch
            && Witness::are_enough(&self.witnesses(network, answer))
    }
}

impl Question {
    /// A validator's word that it deals these relays.
    pub fn attest<'a>(
        self,
        network: NetworkId,
        key: &SecretKey,
        epoch: Epoch,
        dealt: impl IntoIterator<Item = &'a Signed<Descriptor>>,
    ) -> Signed<Attestation> {
        Signed::new(network, key, self.attestation(epoch, dealt))
    }

    /// It leaves out the relays' order and serials, in which honest validators often differ.
    fn attestation<'a>(
        self,
        epoch: Epoch,
        dealt: impl IntoIterator<Item = &'a Signed<Descriptor>>,
    ) -> Attestation {
        let digest = |signed: &Signed<Descriptor>| {
            let Descriptor { contact, exit, prefix, serial: _ } = signed.unverified();
            Digest::of("tollgate/dealt/1", &(contact, exit, prefix))
        };
        let mut dealt: Vec<_> = dealt.into_iter().map(digest).collect();
        dealt.sort_unstable();
        let question = Digest::of("tollgate/question/1", &self);
        Attestation { question, epoch, deal: Digest::of("tollgate/deal/1", &dealt) }
    }
}

impl Attestation {
    /// Whether both give the same deal in answer to the same question.
    pub fn agrees(&self, other: &Self) -> bool {
        (self.question, self.deal) == (other.question, other.deal)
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
