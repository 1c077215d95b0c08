//! All that follows from a wallet's key, so that its phrase restores it. `docs/protocol.md` specifies each derivation.

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use tollgate_protocol::{
    AccountId, BlindedNote, EraNumber, Memo, NetworkId, Pay, SecretKey, codec,
};

use crate::record::{NoteId, Outline, PurseId, Source};
use crate::refund::RefundTerms;

const NONCE_BYTES: usize = 12;
const ACCOUNT_MEMO: &str = "tollgate/wallet/memo/1";
const PURSE_MEMO: &str = "tollgate/wallet/purse-memo/1";

/// A wallet's key on one network.
#[derive(Clone)]
pub struct Keys {
    pub(crate) account: SecretKey,
    pub(crate) network: NetworkId,
}

impl Keys {
    /// The keys of the wallet that has this account.
    pub fn new(account: SecretKey, network: NetworkId) -> Self {
        Self { account, network }
    }

    pub(crate) fn id(&self) -> AccountId {
        self.account.id()
    }

    pub(crate) fn note(&self, era: EraNumber, index: u32) -> SecretKey {
        let path = (self.network, era, index);
        SecretKey::from_seed(self.account.derive("tollgate/wallet/note/1", &path))
    }

    pub(crate) fn any_note(&self, era: EraNumber, id: NoteId) -> SecretKey {
        match id {
            NoteId::Stock(index) => self.note(era, index),
            NoteId::Refund(salt, place) => {
                let path = (self.network, salt, place);
                SecretKey::from_seed(self.account.derive("tollgate/wallet/refund/1", &path))
            }
        }
    }

    pub(crate) fn blinded_note(&self, era: EraNumber, index: u32) -> BlindedNote {
        BlindedNote::new(&self.note(era, index), era)
    }

    pub(crate) fn purse(&self, id: PurseId) -> SecretKey {
        SecretKey::from_seed(self.account.derive("tollgate/wallet/purse/1", &(self.network, id)))
    }

    pub(crate) fn channel(&self, source: Source) -> SecretKey {
        match source {
            Source::Purse(purse, ticket) => {
                Pay::key_for(&self.purse(purse), ticket.valid_through, ticket.nonce)
            }
            Source::Format1(slot) => slot.bound_key(self),
        }
    }

    /// The nonce must be random. It also tells this device's withdrawal from another's equal one.
    pub(crate) fn seal(&self, outline: &Outline, nonce: [u8; NONCE_BYTES]) -> Memo {
        self.seal_as(ACCOUNT_MEMO, outline, nonce)
    }

    pub(crate) fn open(&self, memo: &Memo) -> Option<Outline> {
        self.open_as(ACCOUNT_MEMO, memo)
    }

    pub(crate) fn seal_refund(&self, terms: &RefundTerms, nonce: [u8; NONCE_BYTES]) -> Memo {
        self.seal_as(PURSE_MEMO, terms, nonce)
    }

    pub(crate) fn open_refund(&self, memo: &Memo) -> Option<RefundTerms> {
        self.open_as(PURSE_MEMO, memo)
    }

    fn seal_as(&self, domain: &str, text: &impl BorshSerialize, nonce: [u8; NONCE_BYTES]) -> Memo {
        let sealed = self.cipher(domain).encrypt(&Nonce::from(nonce), &codec::encode(text)[..]);
        let memo = [&nonce[..], &sealed.expect("it is far below the cipher's limit")].concat();
        Memo(memo.try_into().expect("a memo's plaintext has 36 bytes"))
    }

    fn open_as<T: BorshDeserialize>(&self, domain: &str, memo: &Memo) -> Option<T> {
        let (nonce, sealed) = memo.0.split_first_chunk::<NONCE_BYTES>()?;
        let opened = self.cipher(domain).decrypt(&Nonce::from(*nonce), sealed).ok()?;
        codec::decode_stored(&opened).ok()
    }

    fn cipher(&self, domain: &str) -> ChaCha20Poly1305 {
        ChaCha20Poly1305::new(&self.account.derive(domain, &self.network).into())
    }
}
