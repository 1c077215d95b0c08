//! Gifts that are paid for in batches, and that return to their giver if nobody takes them.
//!
//! The ledger remembers a batch for ever. So it is paid for once however often and late it is sent, needs no nonce,
//! and can always say which of its gifts were taken.

use crate::{
    AccountId, Amount, Consent, Digest, Epoch, NetworkId, Params, PublicKey, SecretKey, Signature,
    Statement,
};

message! {
    /// A giver's instruction about one batch.
    pub struct GiftTx {
        /// The last epoch in which it may take effect, at most
        /// [`AccountTx::LIFE_EPOCHS`](crate::AccountTx::LIFE_EPOCHS) ahead.
        pub valid_through: Epoch,
        /// The giver's own name for the batch.
        pub serial: Digest,
        /// What to pay for. `None` closes the batch, which returns the gifts that have not been taken.
        pub batch: Option<GiftBatch>,
    }

    /// Equal gifts. Each costs a [transfer's fee](Params::transfer_fee) on top.
    pub struct GiftBatch {
        /// What each is.
        pub terms: GiftTerms,
        /// Each gift's key, with its [`Consent`] to the giver. So nobody else's account can be paid revocably.
        pub keys: Vec<(PublicKey, Signature)>,
    }

    /// A relay's right to one [stake](GiftTerms::is_stake).
    #[derive(Copy)]
    pub struct Voucher {
        /// Who gave it.
        pub sponsor: AccountId,
        /// The gift's key.
        pub key: PublicKey,
        /// That key's [`Consent`] to the relay's account.
        pub consent: Signature,
    }
}

document! {
    /// A batch at one moment.
    pub struct BatchState {
        /// As they were given.
        pub terms: GiftTerms,
        /// The epoch in which it was paid for.
        pub opened: Epoch,
        /// The epoch in which the gifts that were left returned to their giver.
        pub closed: Option<Epoch>,
        /// How many gifts it has.
        pub count: u32,
        /// A bit for each, lowest first, which is set if any of it was taken.
        pub taken: Vec<u8>,
    }

    /// What the gifts of a batch have in common.
    #[derive(Copy)]
    pub struct GiftTerms {
        /// What each is worth.
        pub amount: Amount,
        /// The batch closes once this epoch has settled.
        pub last_epoch: Option<Epoch>,
        /// Whether each can only be bonded as a relay's stake, and returns to the giver when that relay leaves.
        pub is_stake: bool,
    }
}

impl Statement for GiftTx {
    const DOMAIN: &'static str = "tollgate/gifts/1";
}

impl GiftTx {
    /// What the ledger knows a giver's batch as.
    pub fn batch_id(giver: AccountId, serial: Digest) -> Digest {
        Digest::of("tollgate/gift-batch/1", &(giver, serial))
    }

    /// The keys of the gifts that it pays for.
    pub fn keys(&self) -> &[(PublicKey, Signature)] {
        self.batch.as_ref().map_or(&[], |batch| &batch.keys)
    }
}

impl GiftTerms {
    /// Where a gift's credit waits.
    pub fn account(&self, giver: AccountId, key: PublicKey) -> AccountId {
        if self.is_stake { Voucher::account_of(giver, key) } else { key.into() }
    }

    /// What so many cost with their fees. A sum that overflows is more than any account has.
    pub fn price(&self, params: &Params, count: usize) -> Amount {
        Amount(self.amount.saturating_add(params.transfer_fee()).0.saturating_mul(count as u64))
    }
}

impl BatchState {
    /// Whether any of the gift at this place was taken.
    pub fn is_taken(&self, place: usize) -> bool {
        self.taken.get(place / 8).is_some_and(|byte| byte >> (place % 8) & 1 == 1)
    }
}

impl Voucher {
    /// Where a stake waits. Nobody has that account's key.
    pub fn account_of(sponsor: AccountId, key: PublicKey) -> AccountId {
        AccountId(Digest::of("tollgate/stake-account/1", &(sponsor, key)).0)
    }

    /// Gives a stake to one relay.
    pub fn new(network: NetworkId, sponsor: AccountId, key: &SecretKey, relay: AccountId) -> Self {
        Self { sponsor, key: key.public(), consent: key.sign(network, &Consent { to: relay }) }
    }
}

impl serde::Serialize for Voucher {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&hex::encode(crate::codec::encode(self)))
    }
}

impl<'de> serde::Deserialize<'de> for Voucher {
    fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes = hex::decode(<String as serde::Deserialize>::deserialize(from)?).ok();
        let voucher = bytes.and_then(|bytes| borsh::from_slice(&bytes).ok());
        voucher.ok_or_else(|| serde::de::Error::custom("not a voucher as `relay init` wrote it"))
    }
}
