//! The dealer's side of a round.
//!
//! A dealer that restarts deals afresh. It must: publishing the same polynomials twice, with
//! different players' secrets revealed, could give away its share.

use std::collections::BTreeMap;

use commonware_codec::{Copying, DecodeExt, Encode};
use commonware_cryptography::bls12381::dkg::feldman_desmedt as dkg;
use commonware_cryptography::bls12381::primitives::group::Share;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_utils::N3f1;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tollgate_protocol::{SecretKey, ValidatorId};

use super::round::{Acceptance, Deal, Dealing, Envelope, Offer, Round};
use crate::committee::{peer_key, signing_key, validator_id};

pub(super) struct Dealer {
    by_key: Vec<dkg::Dealer<MinSig, PrivateKey>>,
    deal: Deal,
    /// For the players who have not accepted yet.
    offers: BTreeMap<ValidatorId, Offer>,
    envelopes: BTreeMap<ValidatorId, Envelope>,
}

impl Dealer {
    /// Deals these shares, or else new secrets. `seed` is secret, and used once.
    pub fn new(
        round: &Round,
        identity: &SecretKey,
        shares: Option<&[Share]>,
        seed: [u8; 32],
    ) -> Option<Self> {
        let mut rng = StdRng::from_seed(seed);
        let mut by_key = Vec::new();
        let mut commitments = Vec::new();
        let mut secrets = BTreeMap::<_, Vec<_>>::new();
        for (key, info) in round.infos()?.into_iter().enumerate() {
            let share = shares.map(|shares| shares[key].clone());
            let (dealer, commitment, dealt) =
                dkg::Dealer::start::<N3f1>(&mut rng, info, signing_key(identity), share).ok()?;
            by_key.push(dealer);
            commitments.push(commitment.encode().into());
            for (player, secret) in dealt {
                secrets.entry(validator_id(&player)).or_default().push(secret.encode().into());
            }
        }
        let offers = (secrets.into_iter())
            .map(|(player, secrets)| (player, Offer { commitments: commitments.clone(), secrets }))
            .collect();
        let deal = round.deal(identity.id(), &commitments);
        Some(Self { by_key, deal, offers, envelopes: BTreeMap::new() })
    }

    /// The offers that have not been accepted.
    pub fn offers(&self) -> &BTreeMap<ValidatorId, Offer> {
        &self.offers
    }

    /// Takes a player's acceptance, if it is sound.
    pub fn receive(&mut self, player: ValidatorId, acceptance: Acceptance) {
        if !self.offers.contains_key(&player) || !acceptance.envelope.is_from(player, self.deal) {
            return;
        }
        let Some(key) = peer_key(player) else { return };
        let acks =
            acceptance.acknowledgements.iter().map(|bytes| DecodeExt::decode(Copying(bytes)));
        let Ok(acks) = acks.collect::<Result<Vec<_>, _>>() else { return };
        // Commonware cannot take an acknowledgement back. So the envelope is kept as soon as one
        // key counts it, and a key whose acknowledgement is bad reveals that player's secret.
        let taken = (self.by_key.iter_mut().zip(acks))
            .map(|(dealer, ack)| dealer.receive_player_ack(key.clone(), ack))
            .filter(Result::is_ok)
            .count();
        if taken > 0 {
            self.envelopes.insert(player, acceptance.envelope);
        }
        if taken == self.by_key.len() {
            self.offers.remove(&player);
        }
    }

    /// Publishes, revealing the secrets of those who did not accept.
    pub fn finish(self) -> Dealing {
        let logs = self.by_key.into_iter().map(|dealer| dealer.finalize::<N3f1>().encode().into());
        Dealing { logs: logs.collect(), envelopes: self.envelopes }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Digest, codec};

    use super::*;
    use crate::block::MAX_DEALING_BYTES;
    use crate::net::Topic;
    use crate::{Committee, MAX_VALIDATORS};

    #[test]
    fn a_dealing_to_the_largest_committee_is_admitted_and_takes_half_its_room_in_a_block() {
        let seeds = 0..MAX_VALIDATORS as u8;
        let members = Vec::from_iter(seeds.map(|seed| SecretKey::from_seed([seed; 32])));
        let ids = Vec::from_iter(members.iter().map(SecretKey::id));
        let committee = Committee::new(&ids).unwrap();
        assert!(committee.members().len() >= 64);
        let round = Round::founding(Digest::ZERO, committee);
        let mut dealer = Dealer::new(&round, &members[0], None, [0; 32]).unwrap();
        for player in &members {
            let offer = &dealer.offers()[&player.id()];
            assert!(codec::encode(offer).len() <= Topic::Dealing.max_bytes() / 2);
            let acceptance = round.accept(player, ids[0], offer).unwrap();
            dealer.receive(player.id(), acceptance);
        }
        let dealing = dealer.finish();
        assert!(round.admits(ids[0], &dealing));
        assert!(codec::encode(&dealing).len() <= MAX_DEALING_BYTES / 2);
    }
}
