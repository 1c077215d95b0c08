//! A client's word for how much a channel has carried in all.
//!
//! A receipt has no nonce, epoch or time. The ledger keeps each channel's highest total, so a
//! receipt may be repeated, reordered or submitted by anyone, and only the newest is worth keeping.

use crate::{
    BadSignature, ByteCount, ChannelId, NetworkId, SecretKey, Signature, SignatureBatch, Statement,
    Verified,
};

document! {
    /// A signed cumulative total: 104 bytes on the wire.
    ///
    /// ```
    /// use tollgate_protocol::{ByteCount, NetworkId, Receipt, SecretKey};
    ///
    /// let network = NetworkId([7; 32]);
    /// let channel_key = SecretKey::generate();
    /// let receipt = *Receipt::sign(network, &channel_key, ByteCount(1_000));
    /// assert!(receipt.verify(network).is_ok());
    ///
    /// // It holds for no other total, and on no other network.
    /// assert!(Receipt { total: ByteCount(2_000), ..receipt }.verify(network).is_err());
    /// assert!(receipt.verify(NetworkId([8; 32])).is_err());
    /// ```
    #[derive(Copy)]
    pub struct Receipt {
        /// The channel, which is also the key that signed.
        pub channel: ChannelId,
        /// Payload carried on it since it opened, in both directions.
        pub total: ByteCount,
        /// Over the network, the channel and the total.
        pub signature: Signature,
    }
}

impl Receipt {
    /// Signs a total with the channel's key.
    pub fn sign(network: NetworkId, key: &SecretKey, total: ByteCount) -> Verified<Self> {
        let channel = key.id();
        Verified(Self { channel, total, signature: key.sign(network, &Total { channel, total }) })
    }

    /// Checks the signature. Whether the channel exists and can afford it is the reader's to check.
    pub fn verify(self, network: NetworkId) -> Result<Verified<Self>, BadSignature> {
        self.channel.key().verify(network, &self.statement(), &self.signature)?;
        Ok(Verified(self))
    }

    /// Leaves the check to a batch.
    pub fn verify_in(&self, batch: &mut SignatureBatch) {
        batch.push(self.channel.key(), &self.statement(), &self.signature);
    }

    fn statement(&self) -> Total {
        Total { channel: self.channel, total: self.total }
    }
}

message! {
    struct Total {
        channel: ChannelId,
        total: ByteCount,
    }
}

impl Statement for Total {
    const DOMAIN: &'static str = "tollgate/receipt/1";
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const NETWORK: NetworkId = NetworkId([1; 32]);

    fn receipt(total: u64) -> Receipt {
        *Receipt::sign(NETWORK, &SecretKey::generate(), ByteCount(total))
    }

    #[test]
    fn a_receipt_holds_for_its_own_total_channel_and_network_only() {
        let honest = receipt(1000);
        assert!(honest.verify(NETWORK).is_ok());
        assert_eq!(honest.verify(NetworkId([2; 32])), Err(BadSignature));
        assert_eq!(Receipt { total: ByteCount(1001), ..honest }.verify(NETWORK), Err(BadSignature));
        let elsewhere = receipt(1000).channel;
        assert_eq!(Receipt { channel: elsewhere, ..honest }.verify(NETWORK), Err(BadSignature));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn a_batch_finds_exactly_the_forgeries(
            size in 0..200usize,
            forged in prop::collection::btree_set(0..200usize, 0..6),
        ) {
            let mut batch = SignatureBatch::new(NETWORK);
            for place in 0..size {
                let total = ByteCount(if forged.contains(&place) { 8 } else { 7 });
                Receipt { total, ..receipt(7) }.verify_in(&mut batch);
            }
            let expected: Vec<_> = (0..size).map(|place| !forged.contains(&place)).collect();
            prop_assert_eq!(batch.verify(), expected);
        }
    }
}
