//! The contract's addresses and calls. Every argument is one word of Solidity's ABI.

use std::sync::LazyLock;

use tollgate_protocol::{ChainAddress, LockHash, LockId, Preimage, keccak};

use super::{ChainKey, ChainSignature};

pub(super) type Word = [u8; 32];

/// The contract's address, on every chain. It follows from the bytecode (EIP-1014), so no other code can be
/// there, and a buyer can pay a vault without reading the chain.
pub static CONTRACT: LazyLock<ChainAddress> =
    LazyLock::new(|| created_by(*DEPLOYER, Word::default(), keccak(&CODE)));

/// The deterministic deployment proxy, which nearly every EVM chain has. It deploys what it is sent, after a salt.
static DEPLOYER: LazyLock<ChainAddress> =
    LazyLock::new(|| "0x4e59b44847b379578588920cA78FbF26c0B4956C".parse().expect("an address"));
static CODE: LazyLock<Vec<u8>> =
    LazyLock::new(|| bytecode(include_str!("../../contract/Swaps.hex")));
static VAULT_CODE_HASH: LazyLock<Word> =
    LazyLock::new(|| keccak(&bytecode(include_str!("../../contract/Vault.hex"))));

const TERMS: &str = "(bytes32,uint256,address,uint256,address,address,uint256,bytes32,address)";

record! {
    /// Which preimage claims a vault.
    #[derive(Copy)]
    pub enum Condition {
        /// That of this hash.
        Hash(LockHash),
        /// That of any hash to which this key has consented.
        Signer(ChainAddress),
    }
}

/// The contract's `Terms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the contract describes each")]
pub struct Terms {
    pub lock: LockId,
    pub chain: u64,
    pub token: ChainAddress,
    pub tokens: u128,
    pub seller: ChainAddress,
    pub buyer: ChainAddress,
    pub deadline_s: u64,
    pub condition: Condition,
}

/// A transaction's purpose. A second one with the same moves no tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    /// Puts the contract on the chain.
    Deploy,
    /// Lets it take this token from the sender, which it does only when the sender calls `fund`.
    Approve(ChainAddress),
    /// Fills a vault.
    Fund(Terms),
    /// Pays it to the seller, with the buyer's consent if that is needed.
    Claim(Terms, Preimage, Option<ChainSignature>),
    /// Returns what is in it to the buyer.
    Refund(Terms),
}

impl Terms {
    /// Where the buyer pays.
    pub fn vault(&self) -> ChainAddress {
        created_by(*CONTRACT, self.id(), *VAULT_CODE_HASH)
    }

    /// The buyer's word that the preimage of this hash may claim the vault.
    pub fn consent(&self, key: &ChainKey, hash: LockHash) -> ChainSignature {
        key.sign(self.consent_hash(hash))
    }

    /// Whether the contract would take this for that.
    pub fn is_consent(&self, hash: LockHash, signature: ChainSignature) -> bool {
        signature.signer(self.consent_hash(hash)).map(Condition::Signer) == Some(self.condition)
    }

    /// A call of a function whose first argument is the terms, and whose other arguments have these types.
    pub(super) fn call(&self, name: &str, types: &str, more: &[Word]) -> Vec<u8> {
        encode(&format!("{name}({TERMS}{types})"), &[&self.words(), more].concat())
    }

    fn consent_hash(&self, hash: LockHash) -> Word {
        keccak([self.id(), hash.0].as_flattened())
    }

    fn id(&self) -> Word {
        keccak(self.words().as_flattened())
    }

    fn words(&self) -> [Word; 9] {
        let (hash, signer) = match self.condition {
            Condition::Hash(hash) => (hash.0, Word::default()),
            Condition::Signer(signer) => (Word::default(), word(&signer.0)),
        };
        [
            self.lock.0,
            word(&self.chain.to_be_bytes()),
            word(&self.token.0),
            word(&self.tokens.to_be_bytes()),
            word(&self.seller.0),
            word(&self.buyer.0),
            word(&self.deadline_s.to_be_bytes()),
            hash,
            signer,
        ]
    }
}

impl Call {
    /// The transaction's recipient and data.
    pub fn encode(&self) -> (ChainAddress, Vec<u8>) {
        match *self {
            Self::Deploy => (*DEPLOYER, [&Word::default(), &CODE[..]].concat()),
            Self::Approve(token) => {
                (token, encode("approve(address,uint256)", &[word(&CONTRACT.0), [u8::MAX; 32]]))
            }
            Self::Fund(terms) => (*CONTRACT, terms.call("fund", "", &[])),
            Self::Claim(terms, preimage, consent) => {
                let ChainSignature { is_y_odd, r, s } = consent.unwrap_or_default();
                let rest = [preimage.0, word(&[27 + u8::from(is_y_odd)]), r, s];
                (*CONTRACT, terms.call("claim", ",bytes32,uint8,bytes32,bytes32", &rest))
            }
            Self::Refund(terms) => {
                (*CONTRACT, terms.call("refund", ",address", &[word(&terms.token.0)]))
            }
        }
    }
}

pub(super) fn encode(function: &str, arguments: &[Word]) -> Vec<u8> {
    [&keccak(function.as_bytes())[..4], arguments.as_flattened()].concat()
}

/// An address or a big-endian number.
pub(super) fn word(bytes: &[u8]) -> Word {
    let mut word = Word::default();
    word[32 - bytes.len()..].copy_from_slice(bytes);
    word
}

/// One that is too large reads as the largest.
pub(super) fn number_in(word: Word) -> u128 {
    word.iter().fold(0u128, |number, &byte| number.saturating_mul(256).saturating_add(byte.into()))
}

pub(super) fn address_in(word: Word) -> ChainAddress {
    ChainAddress(*word.last_chunk().expect("a word is longer than an address"))
}

fn created_by(creator: ChainAddress, salt: Word, code_hash: Word) -> ChainAddress {
    address_in(keccak(&[&[0xff], &creator.0[..], &salt, &code_hash].concat()))
}

fn bytecode(text: &str) -> Vec<u8> {
    hex::decode(text.trim()).expect("a test compares it with the compiler's")
}
