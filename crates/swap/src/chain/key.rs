//! secp256k1 keys, and the transactions that they sign.

use alloy_rlp::Encodable;
use k256::ecdsa::{RecoveryId, Signature, SigningKey, VerifyingKey};
use tollgate_protocol::{ChainAddress, SecretKey, keccak};

/// A key on an EVM chain.
#[derive(Clone)]
pub struct ChainKey(SigningKey);

record! {
    /// A signature from which its signer can be recovered.
    #[derive(Copy, Default)]
    pub struct ChainSignature {
        pub(super) is_y_odd: bool,
        pub(super) r: [u8; 32],
        pub(super) s: [u8; 32],
    }
}

/// A transaction in the form of EIP-155, which every EVM chain takes.
pub(super) struct Transaction<'a> {
    pub chain: u64,
    pub nonce: u64,
    pub gas_price: u128,
    pub gas: u128,
    pub to: ChainAddress,
    pub data: &'a [u8],
}

impl ChainKey {
    /// The key that pays a wallet's gas, and holds an exchange's tokens. The seed phrase restores it.
    pub fn of(wallet: &SecretKey) -> Self {
        Self::from_seed(wallet.derive("tollgate/swap/chain-key/1", &()))
    }

    pub(crate) fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_slice(&seed).expect("only 1 hash in 2^128 is no key"))
    }

    /// The private key, as other wallets import it.
    pub fn export(&self) -> String {
        format!("0x{}", hex::encode(self.0.to_bytes()))
    }

    /// Its address.
    pub fn address(&self) -> ChainAddress {
        address_of(self.0.verifying_key())
    }

    pub(super) fn sign(&self, hash: [u8; 32]) -> ChainSignature {
        let (signature, recovery) = self.0.sign_prehash_recoverable(&hash);
        let (r, s) = signature.split_bytes();
        ChainSignature { is_y_odd: recovery.is_y_odd(), r: r.into(), s: s.into() }
    }

    pub(super) fn sign_transaction(&self, tx: &Transaction) -> Vec<u8> {
        let encode = |v: u128, r: &[u8], s: &[u8]| {
            // RLP's integers have no leading zeros.
            let [r, s] =
                [r, s].map(|bytes| &bytes[bytes.iter().take_while(|byte| **byte == 0).count()..]);
            let fields: [&dyn Encodable; 9] =
                [&tx.nonce, &tx.gas_price, &tx.gas, &tx.to.0, &0u8, &tx.data, &v, &r, &s];
            let mut encoded = Vec::new();
            alloy_rlp::encode_list::<_, dyn Encodable>(&fields, &mut encoded);
            encoded
        };
        let chain = u128::from(tx.chain);
        let signature = self.sign(keccak(&encode(chain, &[], &[])));
        encode(2 * chain + 35 + u128::from(signature.is_y_odd), &signature.r, &signature.s)
    }
}

impl ChainSignature {
    pub(super) fn signer(&self, hash: [u8; 32]) -> Option<ChainAddress> {
        let signature = Signature::from_scalars(self.r, self.s).ok()?;
        let recovery = RecoveryId::new(self.is_y_odd, false);
        Some(address_of(&VerifyingKey::recover_from_prehash(&hash, &signature, recovery).ok()?))
    }
}

fn address_of(key: &VerifyingKey) -> ChainAddress {
    super::contract::address_in(keccak(&key.to_sec1_point(false).as_bytes()[1..]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_key_of_eip_155s_example_has_its_address_and_is_recovered_from_its_signature() {
        let key = ChainKey::from_seed([0x46; 32]);
        assert_eq!(key.address().to_string(), "0x9d8A62f656a8d1615C1294fd71e9CFb3E4855A4F");
        assert_eq!(key.sign([1; 32]).signer([1; 32]), Some(key.address()));
        assert_ne!(key.sign([1; 32]).signer([2; 32]), Some(key.address()));
    }
}
