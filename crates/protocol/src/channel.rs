//! A one-way escrow from one anonymous client to one relay.

use crate::{ByteCount, ChannelId, Epoch, RelayId};

document! {
    /// What a channel is. Only its deposit changes, and only upwards, so an old proof of its terms is still safe.
    #[derive(Copy)]
    pub struct ChannelTerms {
        /// The [key](crate::Pay::public_key) of the payment that opened it. It is never reused.
        pub id: ChannelId,
        /// The only relay that it can pay.
        pub relay: RelayId,
        /// The most that it can pay for. A [renewal](crate::Purchase::Renewal) raises it.
        pub deposit: ByteCount,
        /// The first epoch in which the relay no longer serves it. Claims are taken for longer.
        pub expires: Epoch,
    }

    /// A channel as the ledger has it at one moment.
    #[derive(Copy)]
    pub struct ChannelState {
        /// What it is.
        pub terms: ChannelTerms,
        /// The highest total that the log has acknowledged.
        pub saved: ByteCount,
        /// Whether it takes no more receipts, and its change has gone back to its purse.
        pub closed: bool,
    }
}

impl ChannelTerms {
    /// Whether these are one channel's terms, perhaps before and after a renewal.
    pub fn is_same_channel(&self, other: &Self) -> bool {
        *self == Self { deposit: self.deposit, ..*other }
    }
}
