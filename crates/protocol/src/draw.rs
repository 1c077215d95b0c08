//! Who measures whom. The roster is frozen first and the beacon signed afterwards, so anyone can
//! replay a draw and nobody can steer it.

use crate::{AddressTag, Amount, Certified, Digest, Epoch, Rate, RelayId, SeatId, Statement};

document! {
    /// The relays and seats of one epoch.
    pub struct Roster {
        /// Which epoch.
        pub epoch: Epoch,
        /// In order of id.
        pub relays: Vec<RosterRelay>,
        /// In order of id.
        pub seats: Vec<RosterSeat>,
    }

    /// A relay to measure.
    #[derive(Copy)]
    pub struct RosterRelay {
        /// Who.
        pub id: RelayId,
        /// The speed that it says it has.
        pub claim: Rate,
        /// Shared by all relays at one address.
        pub tag: AddressTag,
    }

    /// A seat that can be drawn.
    #[derive(Copy)]
    pub struct RosterSeat {
        /// Who.
        pub id: SeatId,
        /// Its weight.
        pub stake: Amount,
        /// What its measurers can pull together.
        pub link: Rate,
    }
}

message! {
    /// Validators sign this once the roster is final. The signature is the epoch's randomness.
    #[derive(Copy)]
    pub struct Beacon {
        /// Which epoch.
        pub epoch: Epoch,
        /// The digest of its roster.
        pub roster: Digest,
    }

    /// All that is needed to replay an epoch's draw.
    pub struct DrawProof {
        /// Who takes part.
        pub roster: Roster,
        /// Covers the roster.
        pub beacon: Certified<Beacon>,
    }
}

impl Statement for Beacon {
    const DOMAIN: &'static str = "tollgate/beacon/1";
}

impl Roster {
    /// What the validators sign to draw its committees.
    pub fn beacon(&self) -> Beacon {
        Beacon { epoch: self.epoch, roster: Digest::of("tollgate/roster/1", self) }
    }
}
