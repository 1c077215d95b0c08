//! What the rule remembers between epochs. Each version has its own type for that, which no caller sees.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ByteCount, Measurement, Params, Rate, RelayId, Roster, Version};

use crate::{Round, v3, v4};

/// Version 3's encoding names no version, and begins with the number of relays. Later ones begin with this
/// instead, and then their version.
const VERSIONED: [u8; 4] = u32::MAX.to_le_bytes();

/// All that earlier epochs found. It is in the form of the version that settled the last of them.
#[derive(Clone, Debug)]
pub struct History(pub(crate) Form);

#[derive(Clone, Debug)]
pub(crate) enum Form {
    Third(v3::History),
    Fourth(v4::History),
}

/// Evaluates an expression on whichever version's history this is.
macro_rules! any_form {
    ($form:expr, $history:ident => $expression:expr) => {
        match $form {
            Form::Third($history) => $expression,
            Form::Fourth($history) => $expression,
        }
    };
}

impl History {
    /// Adds what earlier epochs found to a roster of all who are bonded.
    pub fn plan(&self, params: &Params, version: Version, roster: Roster) -> Roster {
        if let Some(upgraded) = self.upgraded(version) {
            return upgraded.plan(params, version, roster);
        }
        match &self.0 {
            Form::Third(history) => history.plan(params, roster),
            Form::Fourth(history) => v4::plan(history, params, roster),
        }
    }

    /// Scores an epoch. Returns a row for each relay on its roster, in order, and the history after it.
    pub fn settle(
        &self,
        params: &Params,
        version: Version,
        round: Round,
    ) -> (Vec<Measurement>, Self) {
        if let Some(upgraded) = self.upgraded(version) {
            return upgraded.settle(params, version, round);
        }
        match &self.0 {
            Form::Third(history) => {
                let (rows, next) = history.settle(params, round);
                (rows, Self(Form::Third(next)))
            }
            Form::Fourth(history) => {
                let (rows, next) = history.settle_by(&v4::FORMULA, params, round);
                (rows, Self(Form::Fourth(next)))
            }
        }
    }

    /// Notes what a relay was paid for the epoch just settled, and the mean rate that its users signed for. When
    /// probers run short, those that earn most are measured first. One whose users signed for more than its pulls
    /// showed is pulled again. Neither figure enters a score or a draw.
    pub fn earned(&mut self, relay: RelayId, paid: ByteCount, carried: Rate) {
        any_form!(&mut self.0, history => history.earned(relay, paid, carried));
    }

    /// Takes each relay's tag on this roster for a new name of the prefix that it was in, and not for a move.
    pub fn rename_prefixes(&mut self, roster: &Roster) {
        any_form!(&mut self.0, history => history.rename_prefixes(roster));
    }

    /// Takes a relay's level as confirmed, for a network that is carried over from another.
    pub fn inherit(&mut self, relay: RelayId, level: Rate) {
        any_form!(&mut self.0, history => history.inherit(relay, level));
    }

    /// Whether a relay was on the last settled roster.
    pub fn was_listed(&self, relay: RelayId) -> bool {
        any_form!(&self.0, history => history.was_listed(relay))
    }

    /// As much of the history before an epoch as its rows show.
    pub(crate) fn shown_by(version: Version, rows: &[Measurement]) -> Self {
        Self(if version < Version::FOURTH {
            Form::Third(v3::History::shown_by(rows))
        } else {
            Form::Fourth(v4::History::shown_by(rows))
        })
    }

    /// The same in this version's form, unless it has that already.
    fn upgraded(&self, version: Version) -> Option<Self> {
        match &self.0 {
            Form::Third(old) if version >= Version::FOURTH => {
                Some(Self(Form::Fourth(v4::upgrade(old))))
            }
            _ => None,
        }
    }
}

impl Default for History {
    fn default() -> Self {
        Self(Form::Third(v3::History::default()))
    }
}

impl BorshSerialize for History {
    fn serialize<W: Write>(&self, to: &mut W) -> io::Result<()> {
        match &self.0 {
            Form::Third(history) => history.serialize(to),
            Form::Fourth(history) => (VERSIONED, Version::FOURTH, history).serialize(to),
        }
    }
}

impl BorshDeserialize for History {
    fn deserialize_reader<R: Read>(from: &mut R) -> io::Result<Self> {
        let start = <[u8; 4]>::deserialize_reader(from)?;
        if start != VERSIONED {
            let history = v3::History::deserialize_reader(&mut start.as_slice().chain(from))?;
            return Ok(Self(Form::Third(history)));
        }
        match Version::deserialize_reader(from)? {
            Version::FOURTH => Ok(Self(Form::Fourth(v4::History::deserialize_reader(from)?))),
            unknown => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("the scores' history is of the unknown protocol version {unknown}"),
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{AddressTag, Epoch, Reason, RosterRelay, codec};

    use super::*;

    const RELAY: RelayId = RelayId([1; 32]);
    const LEVEL: Rate = Rate::mbps(70);

    fn roster() -> Roster {
        let relays = vec![RosterRelay::new(RELAY, Rate::mbps(100), AddressTag([0; 16]))];
        Roster { epoch: Epoch(1), relays, probers: Vec::new() }
    }

    /// The stored history of a relay with a sustained rate, after an epoch of this version.
    fn stored(version: Version) -> Vec<u8> {
        let mut history = History::default();
        history.inherit(RELAY, LEVEL);
        let params = Params::for_epoch_ms(600_000);
        codec::encode(&history.settle(&params, version, Round::Undrawn(&roster())).1)
    }

    #[test]
    fn a_history_is_stored_in_its_versions_form_and_outlasts_the_switch() {
        assert_eq!(stored(Version::THIRD)[..5], [1, 0, 0, 0, RELAY.0[0]]);
        assert_eq!(stored(Version::FOURTH)[..5], [255, 255, 255, 255, 4]);
        for bytes in [Version::THIRD, Version::FOURTH].map(stored) {
            let history: History = borsh::from_slice(&bytes).unwrap();
            assert_eq!(codec::encode(&history), bytes);
            let planned = history.plan(&Params::for_epoch_ms(600_000), Version::FOURTH, roster());
            assert_eq!(planned.relays[0].expected, LEVEL);
        }
    }

    #[test]
    fn with_no_beacon_a_relay_that_claims_nothing_is_not_told_to_close_channels_from_version_4() {
        let params = Params::for_epoch_ms(600_000);
        let reason = |version| {
            let mut roster = roster();
            roster.relays[0].claim = Rate::ZERO;
            let roster = History::default().plan(&params, version, roster);
            History::default().settle(&params, version, Round::Undrawn(&roster)).0[0].reason
        };
        assert_eq!(reason(Version::THIRD), Reason::OpenProbeChannels);
        assert_eq!(reason(Version::FOURTH), Reason::NoQuorum);
    }

    #[test]
    fn a_history_of_an_unknown_version_is_refused_by_name() {
        let mut bytes = stored(Version::FOURTH);
        bytes[4] = 99;
        let error = borsh::from_slice::<History>(&bytes).unwrap_err();
        assert!(error.to_string().contains("version 99"), "{error}");
    }
}
