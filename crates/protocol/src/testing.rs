//! A network whose keys are all in one hand, for tests that need certificates and no validators.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, PoisonError};

use commonware_cryptography::bls12381::primitives::group::{Private, Scalar};
use commonware_cryptography::bls12381::primitives::ops;
use commonware_cryptography::bls12381::primitives::variant::MinSig;

use crate::merkle::Tree;
use crate::rpc::{Reply, Request, Response, RpcError};
use crate::{
    Allocation, Amount, BlindSignature, BlindedNote, Boundary, ByteCount, Certified, Checkpoint,
    Denomination, Epoch, Era, EraNumber, EraProof, Gateway, GatewayKey, GatewaySecret, Genesis,
    Inquiry, IpPrefix, Measurement, Network, Note, NoteRequest, Outcome, Params, Payout, Proof,
    Rate, Reason, RelayId, ScoreHistory, SecretKey, Sighting, Signed, Statement, ThresholdKey,
    Timestamp, ValidatorId, ValidatorList,
};

/// Stands in for a quorum of validators. Its keys are the same every time, and no secret.
#[derive(Clone, Debug)]
pub struct Authority {
    network: Network,
    /// The era whose keys it signs with, if it does not keep up with its network.
    retired: Option<EraNumber>,
    gateways: Arc<Mutex<Gateways>>,
}

type Gateways = BTreeMap<(EraNumber, Epoch), Arc<Gateway>>;

impl Authority {
    /// A network of four validators with these rules and balances.
    pub fn new(params: Params, accounts: Vec<Allocation>) -> Self {
        let public = |index| public(EraNumber::GENESIS, index);
        let genesis = Genesis {
            name: "test".into(),
            key: public(Denomination::COUNT),
            mint: (0..Denomination::COUNT).map(public).collect(),
            params,
            validators: (0..4).map(|index| ValidatorId([index; 32])).collect(),
            accounts,
            snapshot: None,
            predecessors: Vec::new(),
            policy: Default::default(),
            version: crate::Version::NEWEST,
        };
        let network = Network::new(genesis).expect("the test's rules should make sense");
        Self { network, retired: None, gateways: Arc::default() }
    }

    /// The same, for a network that was founded at an earlier version.
    pub fn founded_at(self, version: crate::Version) -> Self {
        let genesis = Genesis { version, ..self.network.genesis().clone() };
        Self { network: Network::new(genesis).expect("the version should exist"), ..self }
    }

    /// The same, for a network that goes on from one of storage format 1.
    pub fn with_predecessor(self) -> Self {
        let before = self.network.genesis().clone();
        let predecessor = crate::Predecessor {
            genesis: before.hash(),
            key: before.key,
            unsettled: crate::Epoch(0),
            undrawn: crate::Epoch(0),
            handover: crate::Digest::ZERO,
        };
        let genesis = Genesis { predecessors: vec![predecessor], ..before };
        Self { network: Network::new(genesis).expect("only the predecessor is new"), ..self }
    }

    /// The network that it speaks for.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Signs as a quorum would.
    pub fn certify<T: Statement>(&self, statement: T) -> Certified<T> {
        let era = if T::IS_LASTING { self.network.origin().number } else { self.era() };
        let key = secret(era, Denomination::COUNT);
        let message = statement.message(self.network.id());
        let signature = ops::sign_message::<MinSig>(&key, T::DOMAIN.as_bytes(), &message);
        Certified::in_era(era, statement, signature.into())
    }

    /// The era after its own, certified. Nobody has followed it yet.
    pub fn next_era(&self, start: Boundary) -> EraProof {
        let last = self.network.era_at(self.era()).expect("it knows its own era");
        let number = last.number.next();
        let era = Era {
            number,
            previous: self.network.digest_of(last.number).expect("it knows its own era"),
            key: public(number, Denomination::COUNT),
            mint: (0..Denomination::COUNT).map(|index| public(number, index)).collect(),
            start,
            restart: None,
            ..Era::clone(&last)
        };
        let certificate = Some(self.certify(era.clone()).signature());
        EraProof { era, certificate, approvals: Vec::new() }
    }

    /// Moves itself and its network on to the next era. It returns whoever has kept the old keys.
    pub fn begin_era(&self, start: Boundary) -> Self {
        let retired = Self { retired: Some(self.era()), ..self.clone() };
        self.network.follow(&[self.next_era(start)]);
        retired
    }

    fn era(&self) -> EraNumber {
        self.retired.unwrap_or_else(|| self.network.era())
    }

    /// The key of a test's one validator, for what a validator signs alone.
    pub fn validator_key() -> SecretKey {
        SecretKey::from_seed([0xee; 32])
    }

    /// What that validator answers to [`Request::Sighting`] from this address.
    pub fn sight(&self, relay: RelayId, from: impl Into<IpAddr>, now: Timestamp) -> Response {
        let sighting = Sighting { relay, address: IpPrefix::of(from.into()) };
        Response::Sighting(Signed::new(self.network.id(), &Self::validator_key(), sighting), now)
    }

    /// Proves an outcome, as the only one of this checkpoint's block.
    pub fn prove(&self, outcome: Outcome, checkpoint: Checkpoint) -> Proof {
        let tree = Tree::new(&[&outcome]);
        let checkpoint = self.certify(Checkpoint { outcomes: tree.root(), ..checkpoint });
        Proof::new(outcome, tree.path(0).expect("the tree has one leaf"), checkpoint)
    }

    /// Signs as the mint would.
    pub fn mint(&self, NoteRequest { denomination, blinded }: NoteRequest) -> BlindSignature {
        let point = blinded.point().expect("the test should ask for a real note");
        let signature = secret(self.era(), denomination.index()).expose(|key| point * key).into();
        BlindSignature { denomination, signature }
    }

    /// Stands in front of a test's ledger as validators' gateway does in this epoch: it hands out
    /// the key, opens sealed requests, and leaves everything else to `answer`.
    pub async fn gateway<Answer: Future<Output = Reply>>(
        &self,
        epoch: Epoch,
        request: Request,
        answer: impl FnOnce(Request) -> Answer,
    ) -> Reply {
        let gateway = |from| {
            let mut gateways = self.gateways.lock().unwrap_or_else(PoisonError::into_inner);
            let derive = || Arc::new(Gateway::new(&self.certify(GatewaySecret { from })));
            gateways.entry((self.era(), from)).or_insert_with(derive).clone()
        };
        match request {
            Request::GatewayKey => {
                Ok(Response::GatewayKey(self.certify(gateway(GatewayKey::period(epoch)).key())))
            }
            Request::Eras(after) => Ok(Response::Eras(self.network.eras_after(after))),
            Request::Sealed(sealed) if sealed.era != self.era() => Err(RpcError::StaleKey),
            Request::Sealed(sealed) => {
                let answer = async |request, _, _| match request {
                    Request::Inquire(inquiry) => self.attest(epoch, *inquiry, answer).await,
                    request => answer(request).await,
                };
                gateway(sealed.key).answer(&sealed, answer).await
            }
            Request::Inquire(inquiry) => self.attest(epoch, *inquiry, answer).await,
            request => answer(request).await,
        }
    }

    /// Answers as the test's one validator, and has `answer` list the relays.
    async fn attest<Answer: Future<Output = Reply>>(
        &self,
        epoch: Epoch,
        inquiry: Inquiry,
        answer: impl FnOnce(Request) -> Answer,
    ) -> Reply {
        let listings = match inquiry.pass.clone() {
            Some(pass) => match answer(Request::Discover(pass)).await? {
                Response::Listings(listings) => listings,
                other => return Ok(other),
            },
            None => Vec::new(),
        };
        let key = Self::validator_key();
        let validators =
            self.certify(ValidatorList { epoch, members: vec![key.id()], ..Default::default() });
        let dealt = listings.iter().map(|listing| &listing.descriptor);
        let attestations = vec![inquiry.question().attest(self.network.id(), &key, epoch, dealt)];
        Ok(Response::Attested(crate::Attested { listings, attestations, validators }.into()))
    }

    /// A note of the newest era that nobody paid for.
    pub fn note(&self, key: &SecretKey, size: Denomination) -> Note {
        let blinded_note = BlindedNote::new(key, self.network.era());
        let request =
            NoteRequest { denomination: size, blinded: blinded_note.blind(self.network.id()) };
        blinded_note.unblind(&self.mint(request)).expect("the mint signs with a point")
    }
}

impl Default for Authority {
    fn default() -> Self {
        Self::new(Params::for_epoch_ms(60_000), Vec::new())
    }
}

fn secret(era: EraNumber, index: usize) -> Private {
    let place = era.0 * (Denomination::COUNT as u64 + 1) + index as u64;
    Private::new(Scalar::map(b"tollgate/test/1", &place.to_le_bytes()))
}

fn public(era: EraNumber, index: usize) -> ThresholdKey {
    ops::compute_public::<MinSig>(&secret(era, index)).into()
}

/// The row of a relay that was paid for all that it carried.
pub fn payout(relay: RelayId, score: Option<Rate>, bytes: ByteCount) -> Payout {
    Payout {
        relay,
        signed_bytes: bytes,
        probe_bytes: ByteCount::ZERO,
        returned_bytes: ByteCount::ZERO,
        paid_bytes: bytes,
        burned_bytes: ByteCount::ZERO,
        held_bytes: ByteCount::ZERO,
        spare_cap_bytes: ByteCount::ZERO,
        amount: bytes.price(),
        fee: Amount::ZERO,
        capacity_bps: score,
        measured_epoch: score.map(|_| Epoch(0)),
        dealt_bps: score,
    }
}

/// The measurement of a relay that has had this score for a while, without the reports.
pub fn measurement(relay: RelayId, score: Rate) -> Measurement {
    Measurement {
        relay,
        committee: Vec::new(),
        reports: Vec::new(),
        tickets: Vec::new(),
        sustained_bps: score,
        capacity_bps: Some(score),
        reason: Reason::Claim,
        claim_bps: score,
        before: ScoreHistory { majority_bps: score, ..Default::default() },
        open_probe_channels: Vec::new(),
        census: Default::default(),
    }
}

/// A table of measurements of the usual size: 9 reports each, from so many probers, and 5 pulls.
pub fn measurements(relays: usize, probers: u64) -> Vec<Measurement> {
    use crate::{Digest, ProbeStatus, ProberId, ProberReport, Pull};
    let probers = Vec::from_iter((0..probers).map(|it| ProberId(Digest::of("prober", &it).0)));
    let mut ids = Vec::from_iter((0..relays).map(|it| RelayId(Digest::of("relay", &it).0)));
    ids.sort_unstable();
    let row = |relay: RelayId| {
        let mut stream = blake3::Hasher::new_keyed(&relay.0).finalize_xof();
        let mut noise = [[0; 4]; 48];
        stream.fill(noise.as_flattened_mut());
        let mut noise = noise.into_iter().cycle().map(u32::from_le_bytes);
        let mut below = |bound: usize| noise.next().unwrap_or(0) as usize % bound;
        let committee = Vec::from_iter((0..9).map(|_| probers[below(probers.len())]));
        let level = 20_000_000 + below(200_000_000);
        let mut rate = || Rate((level + below(level / 8)) as u64);
        let report = |&prober| ProberReport {
            prober,
            bps: rate(),
            status: ProbeStatus::Measured,
            pull_bps: None,
        };
        let reports = committee.iter().map(report).collect();
        let pull = |_| Pull { bps: rate(), prefix_bps: rate(), probe_bps: rate() };
        let pulls: Vec<_> = (0..5).map(pull).collect();
        let in_prefix = pulls.iter().map(|pull| pull.bps).collect();
        Measurement {
            relay,
            committee,
            reports,
            tickets: Vec::new(),
            sustained_bps: pulls[2].bps,
            capacity_bps: Some(pulls[2].bps),
            reason: Reason::Sustained,
            claim_bps: Rate::mbps(250),
            before: ScoreHistory { pulls, in_prefix, majority_bps: rate(), ..Default::default() },
            open_probe_channels: Vec::new(),
            census: Default::default(),
        }
    };
    ids.into_iter().map(row).collect()
}

/// The only piece of a small table.
pub fn piece<R: crate::Row>(rows: &[R]) -> crate::Piece<R> {
    let tree = R::tree(rows, crate::Version::SECOND);
    crate::Piece::of(rows, &tree, 0).expect("every table has a first piece")
}
