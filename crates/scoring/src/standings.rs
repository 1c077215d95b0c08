//! The census's part of the rule: which figures stand, and so what each relay is dealt by.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::census::CensusStatus;
use tollgate_protocol::{
    AddressTag, Epoch, Measurement, Params, Rate, RelayId, Roster, RosterRelay, Version,
};

/// The census's figures, as one epoch's rows hand them on to the next one's.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Standings {
    pub(crate) status: CensusStatus,
    /// In order of relay.
    pub(crate) figures: Arc<Vec<Figure>>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Figure {
    pub relay: RelayId,
    /// The IP prefix in which it was shown.
    pub tag: AddressTag,
    pub bps: Rate,
}

/// What the directory deals a relay by: its score, or less if that is all that it showed in the census.
/// With nothing, it is dealt as a newcomer.
pub fn dealt_bps(version: Version, row: &Measurement) -> Option<Rate> {
    census_rule!(version, dealt_bps(row))
}

/// Whether a relay is dealt by well under its score.
pub fn is_cut_by_census(version: Version, row: &Measurement) -> bool {
    census_rule!(version, is_cut(row))
}

/// What a relay has shown in a census, given the rate at each of its places.
pub fn census_figure(version: Version, places_bps: &[u32]) -> Rate {
    census_rule!(version, figure(places_bps))
}

/// Whether a new tag on this roster is no move. A restart changes every prefix's tag, and relays have the two epochs
/// after it to register the new ones.
pub fn are_tags_renamed(restarted: Epoch, roster: &Roster) -> bool {
    roster.epoch <= restarted.plus(2)
}

impl Standings {
    /// The standings that an epoch's rows show, taken on trust.
    pub fn after(roster: &Roster, rows: &[Measurement]) -> Self {
        let figure = |(relay, row): (&RosterRelay, &Measurement)| {
            Some(Figure { relay: relay.id, tag: relay.tag, bps: row.census.figure_bps? })
        };
        Self {
            status: rows.first().map(|row| row.census.status).unwrap_or_default(),
            figures: Arc::new(roster.relays.iter().zip(rows).filter_map(figure).collect()),
        }
    }

    /// How the censuses have gone.
    pub fn status(&self) -> CensusStatus {
        self.status
    }

    /// Keeps the figures through a restart of the network in the epoch `restarted`, which changes every prefix's tag.
    /// Call it with each epoch's roster, before that epoch is entered.
    pub fn follow_restart(&mut self, restarted: Epoch, roster: &Roster) {
        if !are_tags_renamed(restarted, roster) {
            return;
        }
        for figure in Arc::make_mut(&mut self.figures) {
            if let Some(place) = roster.relay_place(figure.relay) {
                figure.tag = roster.relays[place].tag;
            }
        }
    }

    /// Gives each row its figure and the status, by any census that the rows hold. They are those of the relays
    /// on `roster`, if the epoch had a draw.
    pub fn enter(
        &mut self,
        params: &Params,
        version: Version,
        roster: Option<&Roster>,
        rows: &mut [Measurement],
    ) {
        census_rule!(version, enter(self, params, roster, rows));
    }

    /// Whether the census in these rows, which follow these standings, has cut so many relays that it is worth repeating.
    pub fn have_many_fallen(&self, version: Version, rows: &[Measurement]) -> bool {
        census_rule!(version, have_many_fallen(self, rows))
    }
}
