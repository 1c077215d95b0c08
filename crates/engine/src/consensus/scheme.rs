//! How votes are signed: Commonware's Ed25519 scheme, which proves who cast a vote, with one
//! addition. It keeps to what the [guard](super::guard) allows a validator that has lost votes, or may have.

use std::sync::Arc;

use commonware_consensus::simplex::scheme::Namespace;
use commonware_consensus::simplex::types::{self, Subject};
use commonware_cryptography::certificate::{
    self, AssemblyError, Attestation, Membership, Verification, Verifier,
};
use commonware_cryptography::ed25519::certificate::{Certificate, Generic};
use commonware_cryptography::ed25519::{PublicKey, Signature};
use commonware_cryptography::{Digest, blake3};
use commonware_parallel::Strategy;
use commonware_utils::N3f1;
use commonware_utils::iter::NonEmpty;
use commonware_utils::ordered::Set;
use rand::CryptoRng;
use tollgate_protocol::{NetworkId, SecretKey};

use super::limits::VotingLimits;
use crate::Committee;
use crate::committee::signing_key;

type Plain = commonware_consensus::simplex::scheme::ed25519::Scheme;

/// A vote as it travels, after its term.
pub type Vote = types::Vote<Scheme, blake3::Digest>;

/// Signs and checks one committee's votes.
#[derive(Clone, Debug)]
pub struct Scheme {
    inner: Generic<Namespace>,
    forgotten: Arc<[Vote]>,
    limits: Option<VotingLimits>,
}

impl Scheme {
    /// Checks votes, and signs none.
    pub fn verifier(network: NetworkId, committee: &Committee) -> Self {
        let inner = Generic::verifier(&vote_namespace(network), committee.keys());
        Self { inner, forgotten: Arc::default(), limits: None }
    }

    /// Signs votes too, if this identity is a member.
    pub fn signer(network: NetworkId, committee: &Committee, identity: &SecretKey) -> Option<Self> {
        let namespace = vote_namespace(network);
        let key = signing_key(identity);
        let inner = Generic::signer(&namespace, committee.keys(), key)?;
        Some(Self { inner, forgotten: Arc::default(), limits: None })
    }

    pub(super) fn guarded(self, forgotten: Arc<[Vote]>, limits: Option<VotingLimits>) -> Self {
        Self { forgotten, limits, ..self }
    }

    pub(super) fn limits(&self) -> Option<VotingLimits> {
        self.limits.clone()
    }
}

/// The namespace under which a network's votes are signed.
pub fn vote_namespace(network: NetworkId) -> Vec<u8> {
    [&b"tollgate/vote/2"[..], &network.0].concat()
}

fn contradicts<D: Digest>(subject: &Subject<'_, D>, cast: &Vote) -> bool {
    match (subject, cast) {
        (
            Subject::Notarize { proposal },
            Vote::Notarize(types::Notarize { proposal: cast, .. }),
        )
        | (
            Subject::Finalize { proposal },
            Vote::Finalize(types::Finalize { proposal: cast, .. }),
        ) => {
            proposal.round == cast.round
                && (proposal.parent, proposal.payload.as_ref())
                    != (cast.parent, cast.payload.as_ref())
        }
        (Subject::Finalize { proposal }, Vote::Nullify(cast)) => proposal.round == cast.round,
        (Subject::Nullify { round }, Vote::Finalize(cast)) => *round == cast.proposal.round,
        _ => false,
    }
}

impl certificate::Scheme for Scheme {
    type Signature = Signature;

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        let fenced = match &subject {
            Subject::Notarize { proposal } | Subject::Finalize { proposal } => self
                .limits
                .as_ref()
                .is_some_and(|limits| !limits.may_back(proposal.round.view().get())),
            Subject::Nullify { .. } => false,
        };
        let refused = fenced || self.forgotten.iter().any(|cast| contradicts(&subject, cast));
        if refused { None } else { self.inner.sign(subject) }
    }

    fn me(&self) -> Option<Membership> {
        self.inner.signer_index().map(Membership::Signer)
    }

    fn participants(&self) -> &Set<PublicKey> {
        &self.inner.participants
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        _: &mut R,
        subject: Subject<'_, D>,
        attestation: &Attestation<Self>,
        _: &impl Strategy,
    ) -> bool {
        self.inner.verify_attestation(subject, attestation)
    }

    fn verify_attestations<R: CryptoRng, D: Digest, I: IntoIterator<Item = Attestation<Self>>>(
        &self,
        rng: &mut R,
        subject: Self::Subject<'_, D>,
        attestations: I,
        strategy: &impl Strategy,
    ) -> Verification<Self> {
        self.inner.verify_attestations(rng, subject, attestations, strategy)
    }

    fn optimistic_assemble<'a, R, D, I, J>(
        &self,
        rng: &mut R,
        subject: Self::Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Certificate, Verification<Self>>
    where
        R: CryptoRng,
        D: Digest,
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        certificate::verify_then_assemble(self, rng, subject, pending, verified, strategy)
    }

    fn assemble<I: Iterator<Item = Attestation<Self>> + Send>(
        &self,
        attestations: NonEmpty<I>,
        _: &impl Strategy,
    ) -> Result<Certificate, AssemblyError> {
        self.inner.assemble::<Self, _>(attestations)
    }

    fn is_attributable() -> bool {
        Plain::is_attributable()
    }
}

impl Verifier for Scheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = PublicKey;
    type Certificate = Certificate;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        certificate: &Certificate,
        strategy: &impl Strategy,
    ) -> bool {
        self.inner.verify_certificate::<Self, _>(rng, subject, certificate, strategy)
    }

    fn is_batchable() -> bool {
        Plain::is_batchable()
    }

    fn max_certificate_size(participants: u32) -> usize {
        Plain::max_certificate_size(participants)
    }

    fn certificate_codec_config(&self) -> usize {
        self.inner.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> usize {
        Plain::certificate_codec_config_unbounded()
    }
}

#[cfg(test)]
mod tests {
    use commonware_consensus::simplex::types::{Finalize, Notarize, Nullify, Proposal};
    use commonware_consensus::types::{Epoch, Round, View};

    use super::*;

    #[test]
    fn a_restored_validator_repeats_its_lost_votes_but_casts_none_against_them() {
        let identity = SecretKey::generate();
        let alone = Committee::new(&[identity.id()]).unwrap();
        let before = Scheme::signer(NetworkId([0; 32]), &alone, &identity).unwrap();
        let round = |view| Round::new(Epoch::new(3), View::new(view));
        let block = |view, byte| Proposal::new(round(view), View::new(1), [byte; 32].into());
        let nullify = |scheme, view| Nullify::sign::<blake3::Digest>(scheme, round(view));
        let after = before.clone().guarded(
            Arc::new([
                Vote::Notarize(Notarize::sign(&before, block(5, 1)).unwrap()),
                Vote::Finalize(Finalize::sign(&before, block(5, 1)).unwrap()),
                Vote::Nullify(nullify(&before, 6).unwrap()),
            ]),
            None,
        );
        let notarizes = |view, byte| Notarize::sign(&after, block(view, byte)).is_some();
        let finalizes = |view, byte| Finalize::sign(&after, block(view, byte)).is_some();
        assert!(notarizes(5, 1) && finalizes(5, 1) && nullify(&after, 6).is_some());
        assert!(!notarizes(5, 2) && !finalizes(5, 2) && nullify(&after, 5).is_none());
        assert!(notarizes(6, 2) && !finalizes(6, 2) && finalizes(7, 2));
    }
}
