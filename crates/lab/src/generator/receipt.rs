//! Receipts that are signed only if they are claimed. A newer one replaces four in five before that.
//!
//! Until then a receipt holds its channel's key in place of the signature, so no table of keys is needed,
//! and a user keeps 64 bytes for a key that takes 350 once it is expanded.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ByteCount, ChannelId, NetworkId, Receipt, SecretKey, Signature};

/// A channel's key, encoded.
#[derive(Clone, Copy)]
pub struct PackedKey([u8; 64]);

impl PackedKey {
    pub fn new(key: &SecretKey) -> Self {
        let mut bytes = [0; 64];
        key.serialize(&mut bytes.as_mut_slice()).expect("a key is shorter than a signature");
        Self(bytes)
    }

    pub fn unpack(&self) -> SecretKey {
        SecretKey::deserialize(&mut self.0.as_slice()).expect("it was packed from a key")
    }

    /// A receipt for [`sign_receipt`].
    pub fn unsigned_receipt(&self, channel: ChannelId, total: ByteCount) -> Receipt {
        Receipt { channel, total, signature: Signature(self.0) }
    }
}

pub fn sign_receipt(network: NetworkId, unsigned: &Receipt) -> Receipt {
    *Receipt::sign(network, &PackedKey(unsigned.signature.0).unpack(), unsigned.total)
}
