//! The eras that a node knows, and the rule by which it takes the next. It has no clock, sockets or files.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, OnceLock};

use commonware_cryptography::bls12381::primitives::group::G2;

use super::{Boundary, Era, EraNumber, EraProof};
use crate::{BadGenesis, Denomination, Digest, Genesis, NetworkId, ThresholdKey};

#[derive(Clone, Debug)]
pub(crate) struct Chain {
    network: NetworkId,
    /// From era 0 on.
    links: Vec<Link>,
    /// Proven successors of the newest era, if there are several.
    rivals: Vec<EraProof>,
    /// An era that a source which the node trusts has named. It decides between rivals, and proves nothing.
    preferred: Option<Digest>,
}

#[derive(Clone, Debug)]
struct Link {
    digest: Digest,
    proof: EraProof,
    keys: Arc<EraKeys>,
    /// Whether its proof holds, once that has been asked.
    is_proven: OnceLock<bool>,
}

/// An era with its keys decoded.
#[derive(Debug)]
pub(crate) struct EraKeys {
    pub era: Arc<Era>,
    pub key: G2,
    pub mint: Vec<G2>,
}

message! {
    /// What a node keeps of its eras.
    #[derive(Default)]
    pub struct SavedEras {
        /// From era 1 on.
        pub proofs: Vec<EraProof>,
        /// The successors between which it could not choose.
        pub rivals: Vec<EraProof>,
    }
}

document! {
    /// Two eras that both follow the newest one. A node takes neither.
    #[derive(Copy)]
    pub struct Rivals {
        /// The number that both have.
        pub era: EraNumber,
        /// Their digests.
        pub digests: [Digest; 2],
    }
}

impl Rivals {
    /// What an operator or a user can do about it.
    pub const ADVICE: &str =
        "Get a new network file or invitation from someone you trust. It names the right one.";
}

impl fmt::Display for Rivals {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { era, digests: [one, other] } = self;
        write!(
            to,
            "Two sets of validators both claim era {era} ({one:.12} and {other:.12}), so this node follows neither."
        )
    }
}

impl EraKeys {
    /// Verifies [lasting](crate::Statement::IS_LASTING) statements, if this era began the log.
    pub fn lasting(&self) -> G2 {
        self.mint.get(Denomination::COUNT).copied().unwrap_or(self.key)
    }

    fn new(era: &Era) -> Result<Arc<Self>, BadGenesis> {
        let is_shared = |(place, key)| key == &era.key || era.mint[..place].contains(key);
        let begins_log = era.number == EraNumber::GENESIS || era.restart.is_some();
        let counts = Denomination::COUNT..=Denomination::COUNT + usize::from(begins_log);
        if !counts.contains(&era.mint.len()) || era.mint.iter().enumerate().any(is_shared) {
            // A mint that shared the certificates' key would blindly sign forged certificates.
            return Err(BadGenesis(
                "there must be one mint key for each denomination, and no key used twice",
            ));
        }
        let mint = era.mint.iter().map(ThresholdKey::point).collect();
        let (Some(key), Some(mint)) = (era.key.point(), mint) else {
            return Err(BadGenesis("every key must be a point of BLS12-381"));
        };
        Ok(Arc::new(Self { era: Arc::new(era.clone()), key, mint }))
    }
}

impl Chain {
    pub fn new(network: NetworkId, genesis: &Genesis, hash: NetworkId) -> Result<Self, BadGenesis> {
        let era = Era {
            number: EraNumber::GENESIS,
            previous: Digest::ZERO,
            key: genesis.key,
            mint: genesis.mint.clone(),
            members: genesis.validators.clone(),
            witnesses: genesis
                .witnesses()
                .or(Err(BadGenesis("the accounts that get nothing must be a list of witnesses")))?,
            start: Boundary::ORIGIN,
            restart: None,
        };
        let keys = EraKeys::new(&era)?;
        let proof = EraProof { era, certificate: None, approvals: Vec::new() };
        let links = vec![Link { digest: Digest(hash.0), proof, keys, is_proven: OnceLock::new() }];
        Ok(Self { network, links, rivals: Vec::new(), preferred: None })
    }

    pub fn get(&self, number: EraNumber) -> Option<&Arc<EraKeys>> {
        self.link(number).map(|link| &link.keys)
    }

    pub fn digest(&self, number: EraNumber) -> Option<Digest> {
        self.link(number).map(|link| link.digest)
    }

    pub fn newest(&self) -> &Arc<EraKeys> {
        &self.last().keys
    }

    /// The era with which the present log began, and its digest.
    pub fn origin(&self) -> (&Arc<EraKeys>, Digest) {
        let restart = self.links.iter().rfind(|link| link.proof.era.restart.is_some());
        let link = restart.unwrap_or(&self.links[0]);
        (&link.keys, link.digest)
    }

    pub fn number_of(&self, digest: Digest) -> Option<EraNumber> {
        self.links.iter().find(|link| link.digest == digest).map(|link| link.proof.era.number)
    }

    pub fn proofs_after(&self, number: EraNumber) -> impl Iterator<Item = &EraProof> {
        let first = usize::try_from(number.next().0).unwrap_or(usize::MAX);
        self.links.iter().skip(first).map(|link| &link.proof)
    }

    pub fn rivals(&self) -> Option<Rivals> {
        let [one, other, ..] = &self.rivals[..] else { return None };
        Some(Rivals { era: one.era.number, digests: [one.era.digest(), other.era.digest()] })
    }

    pub fn saved(&self) -> SavedEras {
        let proofs = self.proofs_after(EraNumber::GENESIS).cloned().collect();
        SavedEras { proofs, rivals: self.rivals.clone() }
    }

    /// Whether each era has a proof, and so none was only [trusted](Self::trust).
    pub fn is_proven(&self) -> bool {
        self.links.iter().zip(&self.links[1..]).all(|(last, link)| {
            let check = || link.proof.is_proven(self.network, &last.keys.era, &last.keys.key);
            *link.is_proven.get_or_init(check)
        })
    }

    pub fn prefer(&mut self, digest: Digest) {
        self.preferred = Some(digest);
    }

    /// Takes the next era with no proof.
    pub fn trust(&mut self, proof: &EraProof) -> Result<(), BadGenesis> {
        if !self.is_next(&proof.era) {
            return Err(BadGenesis("each era must follow the one before"));
        }
        let keys = EraKeys::new(&proof.era)?;
        self.links.push(Link {
            digest: proof.era.digest(),
            proof: proof.clone(),
            keys,
            is_proven: OnceLock::new(),
        });
        self.rivals.clear();
        Ok(())
    }

    /// Takes each era that is proven and has no rival. Returns whether anything changed.
    pub fn follow(&mut self, offered: &[EraProof]) -> bool {
        let mut has_changed = self.gather_approvals(offered);
        loop {
            let mut successors = self.successors(offered);
            if let Some(chosen) = self.chosen(offered).filter(|it| successors.contains_key(it)) {
                successors.retain(|digest, _| *digest == chosen);
            }
            let successors = Vec::from_iter(successors.into_values().take(2));
            match &successors[..] {
                [only] if self.trust(only).is_ok() => has_changed = true,
                [_, _] if self.rivals.is_empty() => {
                    self.rivals = successors;
                    return true;
                }
                _ => return has_changed,
            }
        }
    }

    /// The proven eras that follow the newest, by digest.
    fn successors(&self, offered: &[EraProof]) -> BTreeMap<Digest, EraProof> {
        let EraKeys { era: last, key, .. } = &**self.newest();
        let mut successors = BTreeMap::new();
        for proof in self.rivals.iter().chain(offered).filter(|proof| self.is_next(&proof.era)) {
            let digest = proof.era.digest();
            if !successors.contains_key(&digest) && proof.is_proven(self.network, last, key) {
                let approvals = proof.genuine_approvals(self.network, last, &[]);
                successors.insert(digest, EraProof { approvals, ..proof.clone() });
            }
        }
        successors
    }

    /// The next era on the way to the preferred one, as far as the offers show it.
    fn chosen(&self, offered: &[EraProof]) -> Option<Digest> {
        let mut digest = self.preferred?;
        let eras = self.rivals.iter().chain(offered).map(|proof| (proof.era.digest(), &proof.era));
        let eras = BTreeMap::from_iter(eras);
        while !self.is_next(eras.get(&digest)?) {
            digest = eras[&digest].previous;
        }
        Some(digest)
    }

    /// A restart's witnesses approve it one by one, after its validators have taken it from their file.
    fn gather_approvals(&mut self, offered: &[EraProof]) -> bool {
        let mut has_changed = false;
        for proof in offered.iter().filter(|proof| proof.era.restart.is_some()) {
            let Some(number @ EraNumber(1..)) = self.number_of(proof.era.digest()) else {
                continue;
            };
            let [.., last, link] = &mut self.links[..=number.0 as usize] else { continue };
            let new = proof.genuine_approvals(self.network, &last.proof.era, &link.proof.approvals);
            has_changed |= !new.is_empty();
            link.proof.approvals.extend(new);
            link.is_proven.take();
        }
        has_changed
    }

    fn is_next(&self, era: &Era) -> bool {
        let last = self.last();
        (era.number, era.previous) == (last.proof.era.number.next(), last.digest)
    }

    fn last(&self) -> &Link {
        self.links.last().expect("it begins with the genesis")
    }

    fn link(&self, number: EraNumber) -> Option<&Link> {
        self.links.get(usize::try_from(number.0).ok()?)
    }
}
