//! Purses: one-time accounts that notes fill, and that buy channels and passes.
//!
//! A note costs every validator a BLS signature and a check, and two records for ever. A purchase from a
//! purse costs one Ed25519 signature. So one note pays for many channels, and their change comes back with
//! no transaction. Validators see a purse's purchases as one pseudonym. Relays never see the purse.

use crate::{
    AccountId, Amount, ByteCount, ChannelId, Digest, Epoch, Memo, NetworkId, Note, Params,
    PublicKey, RelayId, SecretKey, Signature, Signed, Statement, Transaction,
};

message! {
    /// Puts notes into the purse that signs it, and makes one purchase from that purse: both, or neither.
    ///
    /// Payments have no order, so a purse can have many under way, from several devices.
    pub struct Pay {
        /// The last epoch in which it may take effect, at most
        /// [`AccountTx::LIFE_EPOCHS`](crate::AccountTx::LIFE_EPOCHS) ahead.
        pub valid_through: Epoch,
        /// Any that the purse has not used with this `valid_through`. Devices that share a purse draw it at random.
        /// One that counts from 0 can find its channels again after losing its disk.
        pub nonce: u64,
        /// Each with its key's consent to this purse. Usually there are none. One that another unexpired payment has
        /// put into this purse is passed over, so a purse's first payments need not wait for each other.
        pub notes: Vec<(Note, Signature)>,
        /// Only one, since its proof is shown to a relay, which must learn of no other.
        pub purchase: Purchase,
    }

    /// What a purse can buy.
    #[derive(Copy)]
    pub enum Purchase {
        /// A payment channel. What is left when it closes returns to the purse.
        Channel {
            /// The only relay that it can pay.
            relay: RelayId,
            /// The most that it can pay for. The opening fee comes on top.
            deposit: ByteCount,
        },
        /// The addresses of a few relays.
        Pass,
        /// A higher deposit for an open channel of this purse's. Its id and expiry stay.
        Renewal {
            /// Which.
            channel: ChannelId,
            /// What is added. The renewal fee comes on top.
            amount: ByteCount,
        },
        /// A pass whose payment, once it has run, is answered for as long as the pass lasts. So a buyer who was cut off
        /// for hours still gets its proof.
        DatedPass,
    }

    /// A key's word that its note, or its gift, may go to this account. Whoever forwards it cannot redirect it.
    #[derive(Copy)]
    pub struct Consent {
        /// Who gets the credit.
        pub to: AccountId,
    }
}

document! {
    /// A purse at one moment. One that was never used is empty, not missing.
    #[derive(Copy, Default)]
    pub struct PurseState {
        /// What it can spend.
        pub balance: Amount,
        /// The deposits of its open channels, less what is saved on them.
        pub escrow: Amount,
        /// How many of its channels are open.
        pub channels: u32,
        /// Its account's. A purse has one while notes that it has withdrawn are on their way.
        pub memo: Option<Memo>,
    }
}

impl Statement for Pay {
    const DOMAIN: &'static str = "tollgate/pay/1";
}

impl Statement for Consent {
    const DOMAIN: &'static str = "tollgate/consent/1";
}

impl Pay {
    /// A payment from `purse` that first puts in these notes, each with its key.
    pub fn new(
        network: NetworkId,
        purse: AccountId,
        valid_through: Epoch,
        nonce: u64,
        notes: &[(Note, SecretKey)],
        purchase: Purchase,
    ) -> Self {
        let consent = Consent { to: purse };
        let notes = notes.iter().map(|(note, key)| (*note, key.sign(network, &consent))).collect();
        Self { valid_through, nonce, notes, purchase }
    }

    /// The key of the channel or pass that it buys. A purse uses a nonce once with each `valid_through`, so no id
    /// ever recurs.
    pub fn public_key(&self, purse: AccountId) -> PublicKey {
        purse.key().tweaked(Self::tweak(purse, self.valid_through, self.nonce))
    }

    /// The secret half of [`Self::public_key`]. It does not hold the purse's seed.
    pub fn secret_key(&self, purse: &SecretKey) -> SecretKey {
        Self::key_for(purse, self.valid_through, self.nonce)
    }

    /// The same, for a payment of which nothing else is known.
    pub fn key_for(purse: &SecretKey, valid_through: Epoch, nonce: u64) -> SecretKey {
        purse.tweaked(Self::tweak(purse.id(), valid_through, nonce))
    }

    /// Signs it. Returns the key of what it buys too.
    pub fn sign(self, network: NetworkId, purse: &SecretKey) -> (Transaction, SecretKey) {
        let key = self.secret_key(purse);
        (Transaction::Pay(Signed::new(network, purse, self)), key)
    }

    /// What its notes are worth.
    pub fn value(&self) -> Amount {
        self.notes.iter().map(|(note, _)| note.denomination.value()).sum()
    }

    fn tweak(purse: AccountId, valid_through: Epoch, nonce: u64) -> Digest {
        Digest::of("tollgate/purchase-key/1", &(purse, valid_through, nonce))
    }
}

impl Signed<Pay> {
    /// The key of the channel or pass that it buys.
    pub fn purchase_key(&self) -> PublicKey {
        self.unverified().public_key(self.signer())
    }
}

impl Purchase {
    /// The part of its price that the network keeps.
    pub fn fee(self, params: &Params) -> Amount {
        match self {
            Self::Channel { .. } => params.open_fee,
            Self::Pass | Self::DatedPass => params.pass_fee,
            Self::Renewal { .. } => params.renewal_fee(),
        }
    }

    /// All that it takes from the purse. A sum that overflows is more than any purse has.
    pub fn price(self, params: &Params) -> Amount {
        self.escrow().saturating_add(self.fee(params))
    }

    /// The part of its price that goes into a channel.
    pub fn escrow(self) -> Amount {
        match self {
            Self::Channel { deposit: amount, .. } | Self::Renewal { amount, .. } => amount.price(),
            Self::Pass | Self::DatedPass => Amount::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Receipt, codec};

    #[test]
    fn a_purchases_key_signs_for_the_id_that_validators_derive_and_for_no_other_payments() {
        let network = NetworkId([1; 32]);
        let purse = SecretKey::from_seed([2; 32]);
        let pay = Pay::new(network, purse.id(), Epoch(3), 4, &[], Purchase::Pass);
        let stored = codec::encode(&pay.secret_key(&purse));
        assert!(!stored.windows(32).any(|bytes| bytes == purse.seed()));
        let key: SecretKey = codec::decode(&stored, 64).unwrap();
        for key in [key.hedged([5; 32]), key] {
            let receipt = *Receipt::sign(network, &key, ByteCount(1));
            assert_eq!(receipt.channel.key(), pay.public_key(purse.id()));
            assert!(receipt.verify(network).is_ok());
        }
        for other in
            [Pay { valid_through: Epoch(4), ..pay.clone() }, Pay { nonce: 5, ..pay.clone() }]
        {
            assert_ne!(other.public_key(purse.id()), pay.public_key(purse.id()));
        }
    }
}
