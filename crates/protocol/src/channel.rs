//! A one-way escrow from one anonymous client to one relay.

use crate::{ByteCount, ChannelId, Epoch, RelayId};

document! {
    /// What a channel is. Terms never change, so a proof of them never goes stale.
    #[derive(Copy)]
    pub struct ChannelTerms {
        /// The [purchase key](crate::Note::purchase_key) of its first note. It is never reused.
        pub id: ChannelId,
        /// The only relay that it can pay.
        pub relay: RelayId,
        /// The most that it can ever pay for: its notes, less the opening fee.
        pub deposit: ByteCount,
        /// The first epoch in which the relay no longer serves it. Claims are taken for longer.
        pub expires: Epoch,
    }

    /// A channel as the ledger has it at one moment.
    #[derive(Copy)]
    pub struct ChannelState {
        /// What never changes.
        pub terms: ChannelTerms,
        /// The highest total that the log has acknowledged.
        pub saved: ByteCount,
        /// Whether it takes no more receipts, and its change has gone to the account of its key.
        pub closed: bool,
    }
}
