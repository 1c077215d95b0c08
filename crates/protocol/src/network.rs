//! A network's identity: all that a node has to be told, and cannot check for itself.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, PoisonError};

use commonware_cryptography::bls12381::primitives::group::G2;
use commonware_cryptography::bls12381::primitives::ops;
use commonware_cryptography::bls12381::primitives::variant::MinSig;

use crate::{
    AccountId, Amount, BadCertificate, Denomination, Digest, Params, ThresholdKey,
    ThresholdSignature, ValidatorId,
};

byte_string! {
    /// The hash of a [`Genesis`]. Every signature names it.
    NetworkId, 32
}

document! {
    /// How a network began. It never changes.
    #[serde(deny_unknown_fields)]
    pub struct Genesis {
        /// For people.
        pub name: String,
        /// Verifies every certificate.
        pub key: ThresholdKey,
        /// Verifies notes: one key for each of [`Denomination::all`], none of them `key`.
        pub mint: Vec<ThresholdKey>,
        /// The rules.
        pub params: Params,
        /// The founders, each bonded with the least stake, which is issued on top of `accounts`.
        pub validators: Vec<ValidatorId>,
        /// All the other money that there will ever be.
        pub accounts: Vec<Allocation>,
        /// The digest of a ledger snapshot to start from instead, for a network that is carried
        /// over from another, or a benchmark that begins with millions of channels.
        pub snapshot: Option<Digest>,
    }

    /// An account's first balance.
    #[derive(Copy)]
    pub struct Allocation {
        /// Whose it is.
        #[serde(deserialize_with = "crate::account::deserialize")]
        pub account: AccountId,
        /// How much.
        pub amount: Amount,
    }

    /// Where a validator was last known to be. Only a hint: what it says is still checked.
    #[derive(PartialOrd, Ord)]
    pub struct Endpoint {
        /// Who it is.
        pub id: ValidatorId,
        /// `host:port` for other validators.
        pub peers: String,
        /// `host:port` for everyone else.
        pub api: String,
    }

    /// The network file, `network.toml`.
    #[serde(deny_unknown_fields)]
    pub struct NetworkFile {
        /// What is trusted.
        pub genesis: Genesis,
        /// Whom to ask. It may be edited without changing the network's identity.
        #[serde(default)]
        pub endpoints: Vec<Endpoint>,
    }
}

impl Genesis {
    /// The most that validate at once. Every one talks to every other, and a dealing of the keys
    /// grows with the square.
    pub const MAX_VALIDATORS: usize = 32;

    /// All the money that it makes, if it names no snapshot.
    pub fn issued(&self) -> Amount {
        self.money().sum()
    }

    fn money(&self) -> impl Iterator<Item = Amount> {
        let stakes = self.validators.iter().map(|_| self.params.validator_stake);
        self.accounts.iter().map(|account| account.amount).chain(stakes)
    }
}

/// A checked [`Genesis`], ready to verify certificates and notes. Clones are cheap and share a cache.
#[derive(Clone, Debug)]
pub struct Network(Arc<Inner>);

#[derive(Debug)]
struct Inner {
    id: NetworkId,
    genesis: Genesis,
    key: G2,
    mint: Vec<G2>,
    /// One checkpoint proves many outcomes, and a pairing costs a millisecond.
    checked: Mutex<HashSet<Digest>>,
}

impl Network {
    const REMEMBERED_CERTIFICATES: usize = 4096;

    /// Checks that a genesis makes sense.
    pub fn new(genesis: Genesis) -> Result<Self, BadGenesis> {
        let flaw = |rule| Err(BadGenesis(rule));
        if let Some(rule) = genesis.params.flaw() {
            return flaw(rule);
        }
        let distinct: HashSet<_> = genesis.mint.iter().chain([&genesis.key]).collect();
        if genesis.mint.len() != Denomination::COUNT || distinct.len() != Denomination::COUNT + 1 {
            // A mint that shared the certificates' key would blindly sign forged certificates.
            return flaw("there must be one mint key for each denomination, and no key used twice");
        }
        let founders: HashSet<_> = genesis.validators.iter().collect();
        if founders.is_empty() || founders.len() != genesis.validators.len() {
            return flaw("there must be validators, each listed once");
        }
        if genesis.money().try_fold(Amount::ZERO, Amount::checked_add).is_none() {
            return flaw("the money issued must fit in 64 bits");
        }
        let mint = genesis.mint.iter().map(ThresholdKey::point).collect();
        let (Some(key), Some(mint)) = (genesis.key.point(), mint) else {
            return flaw("every key must be a point of BLS12-381");
        };
        let id = NetworkId(Digest::of("tollgate/genesis/1", &genesis).0);
        Ok(Self(Arc::new(Inner { id, genesis, key, mint, checked: Mutex::default() })))
    }

    /// Its identity.
    pub fn id(&self) -> NetworkId {
        self.0.id
    }

    /// How it began.
    pub fn genesis(&self) -> &Genesis {
        &self.0.genesis
    }

    /// Its rules.
    pub fn params(&self) -> &Params {
        &self.0.genesis.params
    }

    pub(crate) fn mint_key(&self, denomination: Denomination) -> &G2 {
        &self.0.mint[denomination.index()]
    }

    pub(crate) fn check(
        &self,
        domain: &str,
        message: &[u8],
        signature: &ThresholdSignature,
    ) -> Result<(), BadCertificate> {
        let checked = || self.0.checked.lock().unwrap_or_else(PoisonError::into_inner);
        let memo = Digest::of(domain, &(message, signature));
        if checked().contains(&memo) {
            return Ok(());
        }
        let point = signature.point().ok_or(BadCertificate::Forged)?;
        ops::verify_message::<MinSig>(&self.0.key, domain.as_bytes(), message, &point)
            .map_err(|_| BadCertificate::Forged)?;
        let mut checked = checked();
        if checked.len() >= Self::REMEMBERED_CERTIFICATES {
            checked.clear();
        }
        checked.insert(memo);
        Ok(())
    }
}

/// A genesis breaks a rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad genesis: {0}")]
pub struct BadGenesis(&'static str);
