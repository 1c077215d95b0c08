//! One round of dealing: its parameters, its messages, and the player's side. A player keeps no state.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use commonware_codec::{Copying, Decode, Encode, FixedSize};
use commonware_cryptography::bls12381::dkg::feldman_desmedt as dkg;
use commonware_cryptography::bls12381::primitives::group::{G2, Share};
use commonware_cryptography::bls12381::primitives::sharing::{Mode, ModeVersion};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_parallel::Sequential;
use commonware_utils::N3f1;
use tollgate_protocol::{Digest, NetworkId, SecretKey, Signature, Statement, ValidatorId, codec};

use super::{Dealings, KEY_COUNT};
use crate::committee::{peer_key, signing_key, validator_id};
use crate::{Committee, MAX_VALIDATORS};

const MAX_PLAYERS: NonZeroU32 = NonZeroU32::new(MAX_VALIDATORS as u32).expect("it is not zero");

pub(super) type Info = dkg::Info<MinSig, PublicKey>;
type DealerLog = dkg::DealerLog<MinSig, PublicKey>;
type Player = dkg::Player<MinSig, PrivateKey>;
/// One encoded value for each key.
type ByKey = Vec<Vec<u8>>;

/// Who deals to whom, and from what.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub(crate) struct Round {
    /// Sets one network's rounds apart from another's. The network's id cannot: it hashes the keys.
    label: Digest,
    /// Zero at the founding, and afterwards the height at which the round began.
    number: u64,
    task: Task,
    dealers: Committee,
    players: Committee,
}

/// Format 1 has the first two.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
enum Task {
    /// Makes an era's keys.
    Renew,
    /// Deals these sharings anew.
    HandOver(ByKey),
    /// Makes an era's keys, and then the lasting one.
    Found,
}

/// From a dealer to one player, in private.
#[derive(Clone, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub(crate) struct Offer {
    pub commitments: ByKey,
    pub secrets: ByKey,
}

/// A player's answer to a sound offer.
#[derive(Clone, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded)]
pub(crate) struct Acceptance {
    pub acknowledgements: ByKey,
    pub envelope: Envelope,
}

/// An offer's secrets, which their player has sealed for itself and vouches for.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub(crate) struct Envelope {
    sealed: Vec<u8>,
    signature: Signature,
}

/// What a dealer publishes.
#[derive(
    Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, borsh::BorshDeserializeBounded,
)]
pub(crate) struct Dealing {
    pub(super) logs: ByKey,
    pub(super) envelopes: BTreeMap<ValidatorId, Envelope>,
}

/// Names one dealer's polynomials in one round.
#[derive(Clone, Copy)]
pub(super) struct Deal(Digest);

#[derive(BorshSerialize)]
struct Sealed<'a>(&'a [u8]);

impl Statement for Sealed<'_> {
    const DOMAIN: &'static str = "tollgate/envelope/1";
}

impl Round {
    pub fn founding(label: Digest, founders: Committee) -> Self {
        Self { label, number: 0, task: Task::Found, dealers: founders.clone(), players: founders }
    }

    pub(super) fn successor(&self, number: u64, outputs: ByKey, players: Committee) -> Self {
        let dealers = self.players.clone();
        Self { label: self.label, number, task: Task::HandOver(outputs), dealers, players }
    }

    pub(super) fn renewal(&self, number: u64) -> Self {
        let players = self.players.clone();
        Self { label: self.label, number, task: Task::Renew, dealers: players.clone(), players }
    }

    /// Whether it makes new keys, and does not hand old ones on.
    pub fn is_fresh(&self) -> bool {
        !matches!(self.task, Task::HandOver(_))
    }

    pub(super) fn key_count(&self) -> usize {
        match &self.task {
            Task::Renew => KEY_COUNT,
            Task::HandOver(outputs) => outputs.len(),
            Task::Found => KEY_COUNT + 1,
        }
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn dealers(&self) -> &Committee {
        &self.dealers
    }

    pub fn players(&self) -> &Committee {
        &self.players
    }

    /// The players who hold no shares yet. No dealing counts unless all of them have accepted it,
    /// so that nobody is admitted who is not there.
    pub fn newcomers(&self) -> impl Iterator<Item = ValidatorId> {
        self.players.members().iter().copied().filter(|&player| !self.dealers.contains(player))
    }

    /// Whether a dealing is this dealer's, for this round, accepted by every newcomer, and with an
    /// envelope for every player whose secrets it does not reveal. Commonware checks the rest when
    /// the round is concluded.
    pub fn admits(&self, dealer: ValidatorId, dealing: &Dealing) -> bool {
        let Some(logs) = self.infos().and_then(|infos| checked(&infos, dealer, dealing)) else {
            return false;
        };
        let Some(deal) = dealing.commitments().map(|all| self.deal(dealer, &all)) else {
            return false;
        };
        let confirmed = |(&player, envelope): (&_, &Envelope)| {
            self.players.contains(player) && envelope.is_from(player, deal)
        };
        let covered = |log: &DealerLog| match log.summary() {
            dkg::DealerLogSummary::TooManyReveals => false,
            dkg::DealerLogSummary::Ok { acks, .. } => {
                let accepted: Vec<_> = acks.iter().map(validator_id).collect();
                accepted.iter().all(|player| dealing.envelopes.contains_key(player))
                    && self.newcomers().all(|newcomer| accepted.contains(&newcomer))
            }
        };
        self.dealers.contains(dealer)
            && logs.iter().all(covered)
            && dealing.envelopes.iter().all(confirmed)
    }

    /// A player's answer to an offer, if every secret in it matches its commitment.
    pub(super) fn accept(
        &self,
        identity: &SecretKey,
        dealer: ValidatorId,
        offer: &Offer,
    ) -> Option<Acceptance> {
        let players = self.players_given(identity, [(dealer, offer.clone())])?;
        let acknowledge = |(_, mut acks): (Player, Vec<dkg::PlayerAck<_>>)| acks.pop();
        let acknowledgements = (players.into_iter())
            .map(|player| Some(acknowledge(player)?.encode().into()))
            .collect::<Option<_>>()?;
        let deal = self.deal(dealer, &offer.commitments);
        Some(Acceptance { acknowledgements, envelope: Envelope::seal(identity, deal, offer) })
    }

    /// A player's share of each key, from the dealings that concluded the round.
    pub(super) fn open(&self, identity: &SecretKey, dealings: &Dealings) -> Option<Vec<Share>> {
        let infos = self.infos()?;
        let offers = dealings.iter().filter_map(|(&dealer, dealing)| {
            let envelope = dealing.envelopes.get(&identity.id())?;
            let commitments = dealing.commitments()?;
            let secrets = envelope.open(identity, self.deal(dealer, &commitments))?;
            Some((dealer, Offer { commitments, secrets }))
        });
        let players = self.players_given(identity, offers)?;
        (players.into_iter().zip(&infos).enumerate())
            .map(|(key, ((player, _), info))| {
                let logs = logs(info, key, dealings);
                Some(player.finalize::<N3f1>(&mut rand::rng(), logs, &Sequential).ok()?.1)
            })
            .collect()
    }

    pub(super) fn deal(&self, dealer: ValidatorId, commitments: &ByKey) -> Deal {
        Deal(Digest::of("tollgate/deal/1", &(self.label, self.number, dealer, commitments)))
    }

    /// Commonware's terms for each key.
    pub(super) fn infos(&self) -> Option<Vec<Info>> {
        let info = |key: usize| {
            let previous = match &self.task {
                Task::HandOver(outputs) => Some(output(outputs.get(key)?)?),
                Task::Renew | Task::Found => None,
            };
            let namespace = Digest::of("tollgate/dealing/1", &(self.label, key as u64));
            let mode = Mode::NonZeroCounter;
            let reveal = dkg::Reveal::V1;
            let dealers = self.dealers.keys();
            let players = self.players.keys();
            Info::new::<N3f1>(&namespace.0, self.number, previous, mode, reveal, dealers, players)
                .ok()
        };
        (0..self.key_count()).map(info).collect()
    }

    /// For each key, a player who has seen these offers, and its acknowledgements of them.
    fn players_given(
        &self,
        identity: &SecretKey,
        offers: impl IntoIterator<Item = (ValidatorId, Offer)>,
    ) -> Option<Vec<(Player, Vec<dkg::PlayerAck<PublicKey>>)>> {
        let fresh = |info| Some((Player::new(info, signing_key(identity)).ok()?, Vec::new()));
        let mut players: Vec<_> = self.infos()?.into_iter().map(fresh).collect::<Option<_>>()?;
        for (dealer, Offer { commitments, secrets }) in offers {
            if commitments.len() != players.len() || secrets.len() != players.len() {
                return None;
            }
            for (key, (player, acks)) in players.iter_mut().enumerate() {
                let commitment = Decode::decode_cfg(Copying(&commitments[key]), &MAX_PLAYERS);
                let secret = Decode::decode_cfg(Copying(&secrets[key]), &());
                let dealer = peer_key(dealer)?;
                let commitment = commitment.ok()?;
                let secret = secret.ok()?;
                acks.extend(player.dealer_message::<N3f1>(dealer, commitment, secret).ok()?);
            }
        }
        Some(players)
    }
}

impl Envelope {
    const MAX_SEALED_BYTES: usize = 64 * KEY_COUNT;

    pub(super) fn is_from(&self, player: ValidatorId, deal: Deal) -> bool {
        // Without a limit, one player could make every dealing too big for a block.
        self.sealed.len() <= Self::MAX_SEALED_BYTES
            && player.key().verify(deal.scope(), &Sealed(&self.sealed), &self.signature).is_ok()
    }

    fn seal(identity: &SecretKey, deal: Deal, offer: &Offer) -> Self {
        let secrets = codec::encode(&offer.secrets);
        let sealed = deal.cipher(identity).encrypt(&Nonce::default(), &secrets[..]);
        let sealed = sealed.expect("the secrets are far below the cipher's limit");
        Self { signature: identity.sign(deal.scope(), &Sealed(&sealed)), sealed }
    }

    fn open(&self, identity: &SecretKey, deal: Deal) -> Option<ByKey> {
        let secrets = deal.cipher(identity).decrypt(&Nonce::default(), &self.sealed[..]).ok()?;
        codec::decode_stored(&secrets).ok()
    }
}

impl Deal {
    /// The commitments leave a player one possible offer, so each key seals one text, and needs no nonce.
    fn cipher(self, identity: &SecretKey) -> ChaCha20Poly1305 {
        ChaCha20Poly1305::new(&identity.derive("tollgate/envelope-key/1", &self.0).into())
    }

    /// Stands where a signature names its network, which a founder does not know yet.
    fn scope(self) -> NetworkId {
        NetworkId(self.0.0)
    }
}

pub(super) fn output(bytes: &[u8]) -> Option<dkg::Output<MinSig, PublicKey>> {
    Decode::decode_cfg(Copying(bytes), &(MAX_PLAYERS, ModeVersion::v0())).ok()
}

/// Every dealer's log for one key.
pub(super) fn logs(
    info: &Info,
    key: usize,
    dealings: &Dealings,
) -> dkg::Logs<MinSig, PublicKey, N3f1> {
    let mut logs = dkg::Logs::new(info.clone());
    for dealing in dealings.values() {
        if let Some((dealer, log)) = dealing.logs.get(key).and_then(|log| signed_log(info, log)) {
            logs.record(dealer, log);
        }
    }
    logs
}

fn signed_log(info: &Info, bytes: &[u8]) -> Option<(PublicKey, DealerLog)> {
    dkg::SignedDealerLog::decode_cfg(Copying(bytes), &MAX_PLAYERS).ok()?.check(info)
}

/// A dealing's log for each key, if this dealer signed them all for this round.
fn checked(infos: &[Info], dealer: ValidatorId, dealing: &Dealing) -> Option<Vec<DealerLog>> {
    if dealing.logs.len() != infos.len() {
        return None;
    }
    (infos.iter().zip(&dealing.logs))
        .map(|(info, bytes)| {
            let (signer, log) = signed_log(info, bytes)?;
            (validator_id(&signer) == dealer).then_some(log)
        })
        .collect()
}

impl Dealing {
    /// Commonware does not show a log's commitment, but its encoding is stable: the dealer's key,
    /// a count below 128 in one byte, and that many points.
    fn commitments(&self) -> Option<ByKey> {
        let commitment = |log: &Vec<u8>| {
            let rest = log.get(PublicKey::SIZE..)?;
            Some(rest.get(..1 + usize::from(*rest.first()?) * G2::SIZE)?.to_vec())
        };
        self.logs.iter().map(commitment).collect()
    }
}
