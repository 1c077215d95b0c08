//! Tells residents from users by what the protocol itself gives away, with no training.
//!
//! The roster says when a relay's posts are filled, a resident comes within a known time of that, and
//! it takes a known amount at most. Whoever came at another time, or has taken more, is a user.

use std::ops::Range;

use tollgate_protocol::Params;

/// One relay's notes on when its residents can have come. Times are in epochs.
#[derive(Debug, Default)]
pub struct Lodgers {
    arrivals: Vec<Range<f64>>,
    /// The most seconds of the link that one takes in an epoch.
    appetite_s: f64,
}

impl Lodgers {
    /// A resident's longest wait before it comes, and the time that a draw and an opening take.
    const LATEST_ARRIVAL: f64 = 2.5 + 0.25;
    const MOST_APPETITE: f64 = 2.5;
    /// Room for a few large downloads in a row.
    const SLACK_EPOCHS: f64 = 1.0;

    /// Posts were filled in the epoch that began at this time.
    pub fn note_vacancy(&mut self, epoch: f64, params: &Params) {
        self.arrivals.push(epoch..epoch + Self::LATEST_ARRIVAL);
        self.appetite_s = Self::MOST_APPETITE * params.stay_ms as f64 / 1e3;
    }

    /// Whether one who `came` then, and has had so many seconds of the link by `now`, can be a resident.
    pub fn may_be_one(&self, came: f64, now: f64, link_s: f64) -> bool {
        self.arrivals.iter().any(|window| window.contains(&came))
            && link_s <= self.appetite_s * (now - came + Self::SLACK_EPOCHS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whoever_came_while_no_post_was_open_or_takes_too_much_is_known_for_a_user() {
        let mut lodgers = Lodgers::default();
        lodgers.note_vacancy(4.0, &Params::for_epoch_ms(60_000));
        let visitors = [(3.9, 1.0), (5.0, 1.0), (5.0, 500.0), (8.0, 1.0)];
        let verdicts = visitors.map(|(came, link_s)| lodgers.may_be_one(came, 9.0, link_s));
        assert_eq!(verdicts, [false, true, false, false]);
    }
}
