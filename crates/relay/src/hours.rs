//! The part of the day that a volunteer gives.

use std::fmt;
use std::str::FromStr;

use jiff::civil::Time;
use serde::{Deserialize, Serialize};

/// A span of local time, such as `22:00-07:00`. It may run past midnight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Hours {
    from: Time,
    until: Time,
}

/// Text that should have been [`Hours`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "hours are two different times of day, written like 22:00-07:00; for the whole day, leave them out"
)]
pub struct BadHours;

impl Hours {
    /// Whether this time of day is inside the span.
    pub fn contains(&self, time: Time) -> bool {
        if self.from < self.until {
            self.from <= time && time < self.until
        } else {
            self.from <= time || time < self.until
        }
    }
}

impl FromStr for Hours {
    type Err = BadHours;

    fn from_str(text: &str) -> Result<Self, BadHours> {
        let time = |text: &str| match text.trim() {
            "24:00" => Ok(Time::midnight()),
            text => Time::strptime("%H:%M", text).map_err(|_| BadHours),
        };
        let (from, until) = text.split_once(['-', '–']).ok_or(BadHours)?;
        let from = time(from)?;
        let until = time(until)?;
        if from == until { Err(BadHours) } else { Ok(Self { from, until }) }
    }
}

impl fmt::Display for Hours {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.from.strftime("%H:%M"), self.until.strftime("%H:%M"))
    }
}

impl TryFrom<String> for Hours {
    type Error = BadHours;

    fn try_from(text: String) -> Result<Self, BadHours> {
        text.parse()
    }
}

impl From<Hours> for String {
    fn from(hours: Hours) -> Self {
        hours.to_string()
    }
}

/// The date and time in this machine's time zone.
pub(crate) fn now() -> jiff::Zoned {
    jiff::Zoned::try_from(tollgate_runtime::wall_time()).unwrap_or_default()
}

/// The year and the month of a moment, in the local time zone.
pub(crate) fn month_of(time: tollgate_protocol::Timestamp) -> Option<(i16, i8)> {
    let time = jiff::Timestamp::from_millisecond(time.0.try_into().ok()?).ok()?;
    let local = time.to_zoned(now().time_zone().clone());
    Some((local.year(), local.month()))
}

/// When the month of a moment began, in the local time zone.
pub(crate) fn month_start(
    time: tollgate_protocol::Timestamp,
) -> Option<tollgate_protocol::Timestamp> {
    let (year, month) = month_of(time)?;
    let start = jiff::civil::date(year, month, 1).to_zoned(now().time_zone().clone()).ok()?;
    start.timestamp().as_millisecond().try_into().ok().map(tollgate_protocol::Timestamp)
}

#[cfg(test)]
mod tests {
    use jiff::civil::time;

    use super::*;

    #[test]
    fn a_night_shift_runs_past_midnight() {
        let night: Hours = "22:00-07:30".parse().unwrap();
        let inside =
            [(21, 59), (22, 0), (3, 0), (7, 30)].map(|(h, m)| night.contains(time(h, m, 0, 0)));
        assert_eq!(inside, [false, true, true, false]);
        assert_eq!(night.to_string(), "22:00-07:30");
    }

    #[test]
    fn an_evening_may_end_at_24_00() {
        for typed in ["18:00-24:00", "18:00 – 0:00"] {
            assert_eq!(typed.parse::<Hours>().unwrap().to_string(), "18:00-00:00");
        }
    }

    #[test]
    fn nonsense_is_refused() {
        for text in ["", "9-5", "25:00-03:00", "08:00-08:00"] {
            assert_eq!(text.parse::<Hours>(), Err(BadHours), "{text}");
        }
    }
}
