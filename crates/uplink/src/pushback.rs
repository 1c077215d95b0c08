//! Client-side throttling: how often a node asks validators that are shedding its kind of work. It does no I/O.
//!
//! A refusal costs a validator a good part of what an answer does. So while validators say that they are busy, a node
//! sends one request at a time, ever more seldom, however many of its calls are waiting. Each answer halves the
//! count of refusals. If it ended the pauses, every request that got in would bring all those that wait.

use std::time::Duration;

use tokio::time::Instant;

/// One may be from a validator that lags alone.
const FREE_REFUSALS: u32 = 1;
/// So many bring the longest pause.
const MOST_REFUSALS: u32 = 6;
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// After this long, refusals say nothing of the validators.
const REMEMBERED: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Pushback {
    /// How many have come in a row, and when the last did.
    refusals: Option<(u32, Instant)>,
    next: Option<Instant>,
}

impl Pushback {
    pub fn handle_busy(&mut self, now: Instant) {
        self.refusals = Some((self.count(now).saturating_add(1), now));
        self.next = self.pause(now).map(|pause| now + pause);
    }

    pub fn handle_answer(&mut self) {
        self.refusals = self.refusals.map(|(count, last)| (count.min(MOST_REFUSALS) / 2, last));
        self.next = None;
    }

    /// Takes the turn to send a request, or else says when the next is.
    pub fn take_turn(&mut self, now: Instant) -> Result<(), Instant> {
        if let Some(next) = self.next.filter(|next| now < *next) {
            return Err(next);
        }
        self.next = self.pause(now).map(|pause| now + pause);
        Ok(())
    }

    fn count(&self, now: Instant) -> u32 {
        self.refusals.filter(|(_, last)| now < *last + REMEMBERED).map_or(0, |(count, _)| count)
    }

    fn pause(&self, now: Instant) -> Option<Duration> {
        let doublings = self.count(now).checked_sub(FREE_REFUSALS + 1)?;
        let pause = LONGEST_PAUSE.min(FIRST_PAUSE * (1 << doublings.min(8)));
        Some(pause.mul_f32(tollgate_runtime::random_range(0.5..1.0)))
    }
}
