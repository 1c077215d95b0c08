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
    /// Deals these shares, or at the founding new secrets. `seed` is secret, and used once.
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
