//! What seats measured, and what the ledger made of it.

use crate::{Epoch, Rate, Receipt, RelayId, SeatId, Signature, SignatureBatch, Statement};

message! {
    /// Some of one seat's reports for one epoch.
    pub struct Reports {
        /// Which epoch.
        pub epoch: Epoch,
        /// At most one for each relay.
        pub reports: Vec<Report>,
    }

    /// One seat's turn at one relay.
    pub struct Report {
        /// Who was measured.
        pub relay: RelayId,
        /// What it delivered.
        pub bps: Rate,
        /// The channels that paid for the turn.
        pub channels: Vec<ProbeChannel>,
    }

    /// A channel, owned up to after its turn so that the relay does not earn from it.
    pub struct ProbeChannel {
        /// Its last receipt.
        pub receipt: Receipt,
        /// The channel key's signature over a [`Probe`].
        pub signature: Signature,
    }

    /// A channel's word that it was a probe.
    pub struct Probe {
        /// Whose.
        pub seat: SeatId,
        /// Of whom.
        pub relay: RelayId,
        /// When.
        pub epoch: Epoch,
    }
}

document! {
    /// How one relay's score came about.
    pub struct Measurement {
        /// Whose it is.
        pub relay: RelayId,
        /// The seats drawn.
        pub committee: Vec<SeatId>,
        /// What those that reported said.
        pub reports: Vec<Vote>,
        /// The score, unless it was withheld.
        pub capacity_bps: Option<Rate>,
    }

    /// One seat's figure.
    #[derive(Copy)]
    pub struct Vote {
        /// Who.
        pub seat: SeatId,
        /// What it measured.
        pub bps: Rate,
    }
}

impl Statement for Reports {
    const DOMAIN: &'static str = "tollgate/reports/1";
}

impl Statement for Probe {
    const DOMAIN: &'static str = "tollgate/probe/1";
}

impl Report {
    pub(crate) fn gather(&self, seat: SeatId, epoch: Epoch, batch: &mut SignatureBatch) {
        for ProbeChannel { receipt, signature } in &self.channels {
            receipt.verify_in(batch);
            batch.push(receipt.channel.key(), &Probe { seat, relay: self.relay, epoch }, signature);
        }
    }

    /// How many signatures [`Self::gather`] adds.
    pub(crate) fn signature_count(&self) -> usize {
        2 * self.channels.len()
    }
}
