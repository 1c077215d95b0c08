//! What a relay's row says of the census.

use super::{ENOUGH_PLACES, PLACES};
use crate::{Epoch, Rate};

document! {
    /// One relay's standing in the census, after some epoch.
    #[derive(Default)]
    pub struct CensusRecord {
        /// What is the same for every relay.
        #[serde(flatten)]
        pub status: CensusStatus,
        /// What it showed in the census that is in force. It has none if it was not at work then, or has moved.
        pub figure_bps: Option<Rate>,
        /// Which probers took part, if this epoch had a census.
        pub turnout: Option<Turnout>,
        /// The rate at each of its places, if this epoch had a census and enough probers took part.
        pub places_bps: Vec<u32>,
    }

    /// How a network's censuses have gone.
    #[derive(Copy, Default)]
    pub struct CensusStatus {
        /// The epoch of the census whose figures stand. With none, relays are dealt by their scores.
        pub in_force: Option<Epoch>,
        /// The newest census, if that was void.
        pub void: Option<VoidCensus>,
    }

    /// What probers said of themselves, in millionths of their stake.
    #[derive(Copy)]
    pub struct Turnout {
        /// They had room for all that relays sent.
        pub had_room_ppm: u32,
        /// Their own links were full.
        pub full_ppm: u32,
    }

    /// A census that changed no figure.
    #[derive(Copy)]
    pub struct VoidCensus {
        /// When it was held.
        pub epoch: Epoch,
        /// Why it does not count.
        pub cause: VoidCause,
        /// How many in a row have been void for that cause.
        pub run: u8,
    }

    /// Why a census is void.
    #[derive(Copy, thiserror::Error)]
    #[serde(rename_all = "snake_case")]
    #[allow(missing_docs, reason = "each variant's message describes it")]
    pub enum VoidCause {
        #[error("too few probers took part")]
        ProbersAbsent,
        #[error("the probers' own links were too slow for all relays at once")]
        ProbersFull,
        #[error("so many relays read low at once that an outage is the likely cause")]
        Outage,
    }
}

impl Turnout {
    /// Why a census with this turnout is void, if it is: 3/4 of the stake must have had room.
    pub fn shortfall(self) -> Option<VoidCause> {
        const QUORUM_PPM: u32 = 750_000;
        if self.had_room_ppm >= QUORUM_PPM {
            return None;
        }
        let are_most_full = self.full_ppm >= (1_000_000 - self.had_room_ppm) / 2;
        Some(if are_most_full { VoidCause::ProbersFull } else { VoidCause::ProbersAbsent })
    }
}

impl CensusRecord {
    /// Why a relay with this score is dealt by `dealt`, for its operator.
    pub fn explanation(&self, score: Option<Rate>, dealt: Option<Rate>) -> String {
        let mut text = match (self.status.in_force, dealt) {
            _ if score.is_none() => "With no score, it gets only a newcomer's few users.".into(),
            (None, _) => "No census is in force, so it is dealt users by its whole score.".into(),
            (Some(epoch), None) => format!(
                "It has joined, come back or moved since the census of epoch {epoch}, so it gets only a \
                 newcomer's few users until the next."
            ),
            (Some(epoch), Some(Rate::ZERO)) => format!(
                "It missed the census of epoch {epoch}: most of its probers got nothing from it then. It \
                 gets hardly any new users until the next, so keep it running and reachable."
            ),
            (Some(epoch), dealt) if dealt == score => format!(
                "In the census of epoch {epoch}, when all relays sent at once, it kept up its whole \
                 score, and is dealt users by that."
            ),
            (Some(epoch), Some(dealt)) => format!(
                "In the census of epoch {epoch}, when all relays sent at once, it showed {dealt}, and is \
                 dealt users by that until the next. It may share its link with other relays, or have \
                 been slower then. Its pay is still capped only by its score."
            ),
        };
        if let Some(VoidCensus { epoch, cause, .. }) = self.status.void {
            text += &format!(" The census of epoch {epoch} was void, and cut nobody: {cause}.");
        }
        if !self.places_bps.is_empty() {
            let fed = self.places_bps.iter().filter(|&&bps| bps > 0).count();
            text += &format!(
                " Probers in {fed} of its {PLACES} places counted its bytes, and {ENOUGH_PLACES} are enough."
            );
        }
        text
    }
}
