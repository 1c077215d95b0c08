//! Times the large answers on one connection. It has no clock.
//!
//! An answer is timed from the write that asked for it. From its first byte, a relay could sit on
//! it and then send it at full speed; and since bytes are never early, the lumps that loss makes
//! cannot flatter it either. The pace is that of the whole path, because a user's downloads share
//! what it is given. Nothing is said if the application was the slow one.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::Instant;
use tollgate_protocol::Rate;

/// An answer, or a few seconds more of a long one.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Lap {
    /// Of all that has come by the path since the answer was asked for.
    pub pace: Rate,
    /// Of this answer alone, since its last lap.
    pub bytes: u64,
    /// Enough of a hash of the destination to tell most from each other, and to name none.
    pub site: u8,
}

/// A moment, and all that had come by the path until then.
#[derive(Clone, Copy)]
pub(crate) struct Reading {
    pub at: Instant,
    pub path: u64,
}

pub(crate) struct Stopwatch {
    site: u8,
    /// The last write, unless something was read since.
    question: Option<Reading>,
    waiting: Option<Instant>,
    answer: Option<Answer>,
}

struct Answer {
    asked: Reading,
    began: Instant,
    last: Reading,
    bytes: u64,
    /// When its last lap ended, and its bytes then.
    lapped: (Instant, u64),
    /// For the relay, and not for the application.
    waited: Duration,
}

impl Stopwatch {
    const LEAST_BYTES: u64 = 200_000;
    const LAP: Duration = Duration::from_secs(3);
    /// After this long, what follows is timed afresh.
    const LONGEST: Duration = Duration::from_secs(60);
    /// After a write, this much silence makes what follows another answer.
    const ROUND_TRIP: Duration = Duration::from_millis(100);
    /// This much does so even without.
    const SILENCE: Duration = Duration::from_secs(10);
    /// The most of the wait for a first byte that is put down to distance.
    const FORGIVEN: Duration = Duration::from_millis(500);
    /// Anything slower is a feed of messages, and no download.
    const SLOWEST: Rate = Rate(100_000);

    pub fn new(site: u8) -> Self {
        Self { site, question: None, waiting: None, answer: None }
    }

    pub fn handle_write(&mut self, now: Reading) {
        self.question = Some(now);
    }

    /// There is nothing to read.
    pub fn handle_dry(&mut self, now: Instant) {
        self.waiting.get_or_insert(now);
    }

    /// The application took some bytes, which `now` includes.
    pub fn handle_read(&mut self, bytes: u64, now: Reading) -> Option<Lap> {
        let question = self.question.take();
        let pause = if question.is_some() { Self::ROUND_TRIP } else { Self::SILENCE };
        let is_over = |it: &mut Answer| now.at > (it.last.at + pause).min(it.began + Self::LONGEST);
        let finished = self.answer.take_if(is_over).and_then(|mut it| it.lap(self.site));
        let answer = self.answer.get_or_insert_with(|| {
            let asked = question.unwrap_or(now);
            let (began, lapped, waited) = (now.at, (now.at, 0), Duration::ZERO);
            Answer { asked, began, last: now, bytes: 0, lapped, waited }
        });
        (answer.last, answer.bytes) = (now, answer.bytes + bytes);
        if let Some(since) = self.waiting.take() {
            answer.waited += now.at - since.max(answer.asked.at);
        }
        let is_due = now.at >= answer.lapped.0 + Self::LAP;
        finished.or_else(|| is_due.then(|| answer.lap(self.site))?)
    }

    /// The connection is over.
    pub fn finish(&mut self) -> Option<Lap> {
        self.answer.take()?.lap(self.site)
    }
}

impl Answer {
    fn lap(&mut self, site: u8) -> Option<Lap> {
        let (bytes, length) = (self.bytes - self.lapped.1, self.last.at - self.asked.at);
        if bytes < Stopwatch::LEAST_BYTES {
            return None;
        }
        self.lapped = (self.last.at, self.bytes);
        let wait = self.began - self.asked.at;
        let forgiven = wait.min(Stopwatch::FORGIVEN).min((length - wait) / 2);
        let bps = |bytes: u64, time: Duration| 8.0 * bytes as f64 / time.as_secs_f64().max(1e-3);
        let others = (self.last.path - self.asked.path).saturating_sub(self.bytes);
        let pace = Rate((bps(self.bytes, length - forgiven) + bps(others, length)) as u64);
        let is_telling = self.waited >= length / 2 && pace >= Stopwatch::SLOWEST;
        is_telling.then_some(Lap { pace, bytes, site })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Copy)]
    enum Step {
        /// A write, after so many milliseconds.
        Ask(u64),
        /// So many pieces of 12.5 kB, each after a wait of so many. At 10 that is 10 Mbps.
        Get(u64, u64),
        /// The same, when the application takes that long over each.
        Dawdle(u64, u64),
    }
    use Step::*;

    /// The laps' paces in Mbps, while other downloads bring `rivals` times as much.
    fn paces(rivals: u64, steps: &[Step]) -> Vec<u64> {
        let (mut watch, mut laps) = (Stopwatch::new(0), Vec::new());
        let mut now = Reading { at: Instant::now(), path: 0 };
        for &step in steps {
            let (Get(pieces, ms) | Dawdle(pieces, ms)) = step else {
                let Ask(ms) = step else { unreachable!() };
                now.at += Duration::from_millis(ms);
                watch.handle_write(now);
                continue;
            };
            for _ in 0..pieces {
                if let Get(..) = step {
                    watch.handle_dry(now.at);
                }
                now.at += Duration::from_millis(ms);
                now.path += 12_500 * (1 + rivals);
                laps.extend(watch.handle_read(12_500, now));
            }
        }
        laps.extend(watch.finish());
        laps.iter().map(|lap| (lap.pace.0 as f64 / 1e6).round() as u64).collect()
    }

    #[test]
    fn a_round_trip_and_the_pause_between_two_segments_of_a_film_are_left_out() {
        let segment = [Ask(4_000), Get(1, 300), Get(99, 10)];
        assert_eq!(paces(0, &[segment, segment].concat()), [10; 2]);
    }

    #[test]
    fn downloads_that_share_a_path_are_timed_together_and_a_write_midway_ends_none() {
        assert_eq!(paces(1, &[Ask(0), Get(50, 20), Ask(0), Get(50, 20)]), [10]);
    }

    #[test]
    fn a_relay_that_sits_on_an_answer_or_sends_it_in_spurts_gains_little() {
        assert_eq!(paces(0, &[Ask(0), Get(1, 12_500), Get(599, 10)]), [2, 3]);
        assert_eq!(paces(0, &[Ask(0), Get(50, 10), Get(1, 2_300), Get(49, 10)]), [2, 3]);
    }

    #[test]
    fn a_slow_reader_a_conversation_a_feed_and_a_small_page_say_nothing() {
        assert!(paces(0, &[Ask(0), Get(1, 100), Dawdle(100, 50)]).is_empty());
        assert!(paces(0, &[[Ask(0), Get(1, 150)]; 100].concat()).is_empty());
        assert!(paces(0, &[Ask(0), Get(100, 2_000)]).is_empty());
        assert!(paces(0, &[Ask(0), Get(10, 150)]).is_empty());
    }
}
