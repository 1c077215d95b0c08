//! What sinks, relays and the ledger say to each other in a census.

use std::ops::Range;

use super::{Offset, StakeArc};
use crate::{
    ByteCount, Digest, Epoch, Network, ProberId, Proof, PublicKey, Rate, RelayId, Role,
    SignatureBatch, Signed, Statement, Timestamp, Transaction, TxResult,
};

message! {
    /// The ledger's word that an epoch has a census, and what part a prober has in it.
    #[derive(Copy)]
    pub struct SinkTicket {
        /// The census's epoch.
        pub epoch: Epoch,
        /// When the window opens, by the ledger's clock. No outage moves it.
        pub opens: Timestamp,
        /// The epoch's randomness.
        pub randomness: Digest,
        /// Whose it is.
        pub prober: ProberId,
        /// Its stake, as drawn.
        pub arc: StakeArc,
    }

    /// A prober's word that another key signs its tallies, so that a rented machine does not need its own.
    #[derive(Copy)]
    pub struct TallyKey {
        /// The census's epoch.
        pub epoch: Epoch,
        /// That key.
        pub key: PublicKey,
    }

    /// A sink's running total. With it a relay can prove what a prober later denies.
    #[derive(Copy)]
    pub struct Tally {
        /// The census's epoch.
        pub epoch: Epoch,
        /// Who sent the bytes.
        pub relay: RelayId,
        /// How many have come since the window opened.
        pub bytes: ByteCount,
    }

    /// A tally, and what ties it to a prober.
    pub struct ProberTally {
        /// Signed by the prober.
        pub key: Signed<TallyKey>,
        /// Signed by that key.
        pub tally: Signed<Tally>,
    }

    /// All that a relay needs to know a sink, without asking the ledger.
    pub struct SinkHello {
        /// Proves the prober's [`SinkTicket`].
        pub ticket: Proof,
        /// A tally of nothing, which names the relay.
        pub first: ProberTally,
        /// The rate that the roster expects of the relay, which takes its sinks' median.
        pub expected: Rate,
    }

    /// What a sink sends on its stream, in this order.
    pub enum FromSink {
        /// Who it is.
        Hello(Box<SinkHello>),
        /// The window is open. The relay sends this nonce over and over, so no byte can have left earlier.
        Open([u8; 32]),
        /// What it has counted so far.
        Tally(Signed<Tally>),
        /// Its window has closed, and that was its last tally.
        Close,
    }

    /// What one party found in a census. Of two rates for one place, the higher stands.
    pub struct CensusReport {
        /// The census's epoch.
        pub epoch: Epoch,
        /// What its signer found.
        pub findings: Findings,
    }

    /// The two sides of a census.
    pub enum Findings {
        /// Some of what a prober counted.
        Totals {
            /// Whether it could take all that was sent. Its first word on that stands.
            state: SinkState,
            /// A relay's index in the roster, and the bits a second at each place that the prober holds there.
            places_bps: Vec<(u32, u32)>,
        },
        /// A relay's tallies from the probers that have reported less.
        Appeals(Vec<ProberTally>),
    }
}

document! {
    /// How a census went for a prober. The worst of its machines' counts.
    #[derive(Copy, PartialOrd, Ord)]
    #[serde(rename_all = "snake_case")]
    pub enum SinkState {
        /// It had room for all that relays sent.
        HadRoom,
        /// Its own link was full.
        Full,
        /// It heard from no relay, or lost a machine.
        CutOff,
    }
}

impl Statement for TallyKey {
    const DOMAIN: &'static str = "tollgate/tally-key/1";
}

impl Statement for Tally {
    const DOMAIN: &'static str = "tollgate/tally/1";
}

impl Statement for CensusReport {
    const DOMAIN: &'static str = "tollgate/census/1";
}

impl SinkTicket {
    /// Which of a relay's places the prober holds.
    pub fn places(&self, relay: RelayId) -> Range<usize> {
        self.arc.places(Offset::of(self.randomness, relay))
    }
}

impl ProberTally {
    /// Its bytes, if it is for this census and relay. This checks no signature.
    pub fn bytes(&self, epoch: Epoch, relay: RelayId) -> Option<ByteCount> {
        let tally = self.tally.unverified();
        let is_tied = *self.key.unverified() == TallyKey { epoch, key: self.tally.signer() };
        (is_tied && tally.epoch == epoch && tally.relay == relay).then_some(tally.bytes)
    }
}

impl SinkHello {
    /// The ticket, if its prober made this hello for this relay and holds any of its places.
    pub fn verify(&self, network: &Network, relay: RelayId) -> Option<SinkTicket> {
        let TxResult::Sink(Some(ticket)) = self.ticket.unverified().result else { return None };
        let is_sound = self.first.key.signer::<ProberId>() == ticket.prober
            && self.first.bytes(ticket.epoch, relay) == Some(ByteCount::ZERO)
            && !ticket.places(relay).is_empty()
            && self.first.key.verify(network.id()).is_ok()
            && self.first.tally.verify(network.id()).is_ok()
            && self.ticket.verify_credential(network).is_ok();
        is_sound.then_some(ticket)
    }
}

impl CensusReport {
    /// A prober's findings, in as many reports as they take, and at least one.
    pub fn of_totals(epoch: Epoch, state: SinkState, mut places_bps: Vec<(u32, u32)>) -> Vec<Self> {
        places_bps.retain(|&(_, bps)| bps > 0);
        places_bps.sort_unstable();
        let parts = places_bps.chunks(Transaction::MAX_ITEMS).map(<[_]>::to_vec);
        let parts = parts.chain(places_bps.is_empty().then(Vec::new));
        parts
            .map(|places_bps| Self { epoch, findings: Findings::Totals { state, places_bps } })
            .collect()
    }

    /// How many totals or appeals it has.
    pub fn items(&self) -> usize {
        match &self.findings {
            Findings::Totals { places_bps, .. } => places_bps.len(),
            Findings::Appeals(appeals) => appeals.len(),
        }
    }

    /// The role in which its signer speaks.
    pub fn role(&self) -> Role {
        match self.findings {
            Findings::Totals { .. } => Role::Prober,
            Findings::Appeals(_) => Role::Relay,
        }
    }

    /// How many signatures are inside it.
    pub fn signature_count(&self) -> usize {
        2 * self.appeals().len()
    }

    pub(crate) fn gather(&self, batch: &mut SignatureBatch) {
        for ProberTally { key, tally } in self.appeals() {
            key.verify_in(batch);
            tally.verify_in(batch);
        }
    }

    fn appeals(&self) -> &[ProberTally] {
        if let Findings::Appeals(appeals) = &self.findings { appeals } else { &[] }
    }
}
