//! The secret lottery that sends probers on routine long pulls: cryptographic sortition, as in Algorand
//! (Gilad et al., SOSP 2017, section 5).
//!
//! Each prober evaluates a VRF (RFC 9381, ECVRF-EDWARDS25519-SHA512-TAI, under its own key) on the
//! epoch's beacon. The output says which of its IP prefixes it pulls from. Nobody else can compute it,
//! so a relay cannot foresee a pull. There is only one output, so a colluder cannot pull more often
//! than its share and crowd honest figures out of a relay's history.

use vrf_rfc9381::ec::edwards25519::EdVrfProof;
use vrf_rfc9381::ec::edwards25519::tai::{
    EdVrfEdwards25519TaiPublicKey, EdVrfEdwards25519TaiSecretKey,
};
use vrf_rfc9381::{Proof, Prover, Verifier};

use crate::{Digest, Params, PrefixGroup, ProberId, SecretKey};

byte_string! {
    /// A prober's VRF proof for one epoch. Whoever sees it can tell all of that prober's routine pulls.
    LotteryTicket, 80
}

/// One prober's VRF output for one epoch, from a [`LotteryTicket`] that has been checked.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
    borsh::BorshDeserializeBounded,
)]
pub struct Lottery {
    ticket: LotteryTicket,
    output: Digest,
}

impl Lottery {
    /// A prober's own lottery, for the draw with this randomness.
    pub fn enter(prober: &SecretKey, randomness: Digest) -> Self {
        let key = EdVrfEdwards25519TaiSecretKey::from_slice(&prober.seed());
        let proof = key.and_then(|key| key.prove(&input(randomness)));
        let proof = proof.expect("hashing to the curve fails with probability 2^-256");
        let ticket = LotteryTicket(proof.encode_to_pi().try_into().expect("a proof is 80 bytes"));
        Self::verify(prober.id(), randomness, ticket).expect("the VRF key is the signing key")
    }

    /// The lottery that a ticket proves, if it is this prober's for this draw.
    pub fn verify(prober: ProberId, randomness: Digest, ticket: LotteryTicket) -> Option<Self> {
        let key = EdVrfEdwards25519TaiPublicKey::from_slice(&prober.0).ok()?;
        let proof = EdVrfProof::decode_pi(&ticket.0).ok()?;
        let output = key.verify(&input(randomness), proof).ok()?;
        Some(Self { ticket, output: Digest::of("tollgate/lottery-output/1", &output[..]) })
    }

    /// What proves it to others.
    pub fn ticket(&self) -> LotteryTicket {
        self.ticket
    }

    /// Whether the prober pulls from this prefix. Over a whole committee, that comes to one pull in
    /// [`Params::pull_epochs`], or `2^scrutiny` times as many.
    pub fn picks(&self, params: &Params, group: &PrefixGroup) -> bool {
        let odds = params.pull_epochs.saturating_mul(params.committee_size.into());
        // A prober has one chance, however many places it holds.
        let probers = group.first_places().count() as u64;
        let odds =
            odds.saturating_mul(probers).checked_div(group.committee.len() as u64).unwrap_or(odds);
        let odds = odds.checked_shr(group.scrutiny.into()).unwrap_or(0).max(1);
        let digest = Digest::of("tollgate/lottery-pick/1", &(self.output, group.tag));
        u64::from_le_bytes(digest.prefix()).is_multiple_of(odds)
    }
}

fn input(randomness: Digest) -> [u8; 32] {
    Digest::of("tollgate/lottery/1", &randomness).0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AddressTag;

    #[test]
    fn a_ticket_holds_only_for_its_own_prober_and_draw() {
        let prober = SecretKey::generate();
        let other = SecretKey::generate();
        let lottery = Lottery::enter(&prober, Digest([1; 32]));
        let ticket = lottery.ticket();
        assert_eq!(Lottery::verify(prober.id(), Digest([1; 32]), ticket), Some(lottery));
        assert_eq!(Lottery::verify(other.id(), Digest([1; 32]), ticket), None);
        assert_eq!(Lottery::verify(prober.id(), Digest([2; 32]), ticket), None);
        assert_eq!(Lottery::verify(prober.id(), Digest([1; 32]), LotteryTicket([0xff; 80])), None);
    }

    #[test]
    fn a_prober_picks_one_prefix_in_nine_times_twenty_four_or_more_under_scrutiny() {
        let params = Params::for_epoch_ms(600_000);
        let lottery = Lottery::enter(&SecretKey::from_seed([1; 32]), Digest([1; 32]));
        for (scrutiny, due) in [(0, 900..1100), (3, 7700..8300)] {
            let group = |index: u128| PrefixGroup {
                tag: AddressTag(index.to_le_bytes()),
                members: Vec::new(),
                committee: Vec::new(),
                pulls: 0,
                scrutiny,
            };
            let picked =
                (0..216_000).filter(|&index| lottery.picks(&params, &group(index))).count();
            assert!(due.contains(&picked), "{picked}");
        }
    }
}
