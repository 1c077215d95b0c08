//! What a relay has delivered to this client, by the client's own stopwatch.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{ByteCount, Epoch};
use tollgate_runtime::Instant;

use crate::Liveness;

/// 2 Mbit/s, in bytes a second. A path that has not been timed is expected to give at least this, so a
/// client that uses only one site still leaves a relay that crawls.
pub(super) const MODEST_SPEED: f64 = 250_000.0;

/// Moving averages of a relay's speed and of its share of connections that went well. Its published
/// score plays no part, since a relay can show probers more than it gives users.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ServiceRecord {
    bytes: f64,
    seconds: f64,
    /// The share of connections that failed.
    failures: f64,
    updated: Epoch,
}

impl ServiceRecord {
    /// A half-life of three samples, so three failures in a row make a relay unreliable.
    pub(super) const DECAY: f64 = 0.79;
    /// Evidence this old is dropped, which gives a relay that was slow another try.
    const LIFE_EPOCHS: u64 = 3;
    /// The same for a relay that fell far short of its score (`shortfall.rs`).
    const SHORTFALL_EPOCHS: u64 = 36;
    /// Less than this, in short transfers, measures round trips rather than a link.
    const CONCLUSIVE_BYTES: f64 = 1e6;

    pub(super) fn record_transfer(&mut self, transfer: Transfer, epoch: Epoch) {
        self.bytes = Self::DECAY * self.bytes + transfer.bytes.0 as f64;
        self.seconds = Self::DECAY * self.seconds + transfer.duration.as_secs_f64();
        self.updated = epoch;
    }

    pub(super) fn record_outcome(&mut self, is_success: bool, epoch: Epoch) {
        self.failures = Self::DECAY * self.failures + (1.0 - Self::DECAY) * f64::from(!is_success);
        self.updated = epoch;
    }

    pub(super) fn forget_speed(&mut self) {
        self.bytes = 0.0;
        self.seconds = 0.0;
    }

    /// Drops old evidence. That of a speed under `bar` is kept for longer.
    pub(super) fn expire(&mut self, epoch: Epoch, bar: f64) {
        let fell_short = self.speed().is_some_and(|speed| speed < bar);
        let life = if fell_short { Self::SHORTFALL_EPOCHS } else { Self::LIFE_EPOCHS };
        if epoch > self.updated.plus(life) {
            *self = Self::default();
        }
    }

    /// Bytes a second, once any transfer has been timed.
    pub(super) fn speed(&self) -> Option<f64> {
        (self.seconds > 0.0).then(|| self.bytes / self.seconds)
    }

    /// The same, once there is enough evidence to take sites away from a relay.
    pub(super) fn conclusive_speed(&self) -> Option<f64> {
        let is_long = self.seconds >= 2.0 * Stopwatch::LAP.as_secs_f64();
        self.speed().filter(|_| is_long || self.bytes >= Self::CONCLUSIVE_BYTES)
    }

    pub(super) fn reliability(&self) -> f64 {
        1.0 - self.failures
    }
}

/// What a path delivered, to all of its connections, while one of them was waiting on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// How much.
    pub bytes: ByteCount,
    /// In how long.
    pub duration: Duration,
    /// The same as `bytes`, with that of the download's earlier laps.
    pub download: ByteCount,
}

/// Times the downloads of one connection, which it sees only as ciphertext.
///
/// A transfer runs from a request to the last byte before the next pause, so a relay gains nothing by
/// holding data back and sending it in bursts. A long one is reported in laps. Each counts all that the
/// path received meanwhile, so that parallel connections do not make their own path look slow.
///
/// A pause of 10 s may be a long poll, or a relay that imitates one to stop the clock. It counts as
/// `min(pause, bytes that follow / MODEST_SPEED)`. That is next to nothing for a message, and keeps a
/// download from reading as fast.
#[derive(Debug, Default)]
pub struct Stopwatch {
    lap: Option<Lap>,
    waiting_since: Option<Instant>,
}

#[derive(Clone, Copy, Debug)]
struct Lap {
    start: Mark,
    /// When data last arrived.
    end: Mark,
    /// The path's count when the download's first lap began.
    origin: ByteCount,
    own_bytes: u64,
    /// Time spent waiting for the relay, and not for the application.
    waited: Duration,
    /// The pause before it, if that was too long to be part of a transfer.
    pause: Duration,
}

/// A moment, and the path's count of bytes received by then.
type Mark = (Instant, ByteCount);

impl Stopwatch {
    /// A busy connection reports this often.
    pub const LAP: Duration = Liveness::MIN_TIMEOUT.saturating_mul(2);
    /// About three round trips of slow start. Anything smaller says nothing of a link.
    const LEAST_BYTES: u64 = 64_000;
    const LONG_PAUSE: Duration = Liveness::MAX_TIMEOUT.saturating_mul(2);

    /// The application wrote something. `received` is the path's count, here and below.
    pub fn handle_write(&mut self, now: Instant, received: ByteCount) -> Option<Transfer> {
        // Writes in the midst of a download are its flow control, and begin nothing.
        let is_flowing =
            |lap: Lap| lap.own_bytes >= Self::LEAST_BYTES && now < lap.end.0 + lap.duration() / 4;
        if self.lap.is_some_and(is_flowing) {
            return None;
        }
        self.restart((now, received), Duration::ZERO)
    }

    /// The application wants data, and there is none.
    pub fn handle_wait(&mut self, now: Instant) {
        self.waiting_since.get_or_insert(now);
    }

    /// The application took data, which `received` includes.
    pub fn handle_data(
        &mut self,
        bytes: ByteCount,
        now: Instant,
        received: ByteCount,
    ) -> Option<Transfer> {
        let waiting_since = self.waiting_since.take();
        let Some(lap) = &mut self.lap else { return self.restart((now, received), Duration::ZERO) };
        let pause = now.saturating_duration_since(lap.end.0);
        if pause >= Self::LONG_PAUSE {
            let was_waiting = waiting_since.is_some_and(|since| since < lap.end.0 + pause / 2);
            let pause = if was_waiting { pause } else { Duration::ZERO };
            return self.restart((now, received), pause);
        }
        if let Some(since) = waiting_since {
            lap.waited += now.saturating_duration_since(since.max(lap.start.0));
        }
        lap.own_bytes += bytes.0;
        lap.end = (now, received);
        if lap.own_bytes >= Self::LEAST_BYTES && lap.duration() >= Self::LAP {
            let origin = lap.origin;
            let finished = self.restart((now, received), Duration::ZERO);
            self.lap = self.lap.map(|next| Lap { origin, ..next });
            return finished;
        }
        None
    }

    /// The connection is over.
    pub fn finish(&mut self) -> Option<Transfer> {
        let lap = self.lap.take()?;
        let pause = lap.pause.min(Duration::from_secs_f64(lap.own_bytes as f64 / MODEST_SPEED));
        let duration = pause + lap.duration();
        let is_telling = lap.own_bytes >= Self::LEAST_BYTES && pause + lap.waited > duration / 2;
        let bytes = lap.end.1 - lap.start.1;
        is_telling.then(|| Transfer { bytes, duration, download: lap.end.1 - lap.origin })
    }

    fn restart(&mut self, mark: Mark, pause: Duration) -> Option<Transfer> {
        let finished = self.finish();
        self.lap = Some(Lap {
            start: mark,
            end: mark,
            origin: mark.1,
            own_bytes: 0,
            waited: Duration::ZERO,
            pause,
        });
        finished
    }
}

impl Lap {
    fn duration(&self) -> Duration {
        self.end.0 - self.start.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The speed in kB/s that is read from one request, whose answer comes as (wait in ms, bytes).
    fn timed(pieces: &[(u64, u64)], others_bytes: u64, is_reader_slow: bool) -> Option<u64> {
        let mut stopwatch = Stopwatch::default();
        let mut delivery = ServiceRecord::default();
        let mut now = Instant::now();
        let mut received = ByteCount::ZERO;
        let mut transfers = Vec::from_iter(stopwatch.handle_write(now, received));
        for &(wait_ms, bytes) in pieces {
            if !is_reader_slow {
                stopwatch.handle_wait(now);
            }
            now += Duration::from_millis(wait_ms);
            received += ByteCount(bytes + others_bytes);
            transfers.extend(stopwatch.handle_data(ByteCount(bytes), now, received));
        }
        // The connection then lies idle, which is no part of the transfer.
        transfers.extend(stopwatch.handle_write(now + Duration::from_secs(60), received));
        for transfer in transfers {
            delivery.record_transfer(transfer, Epoch(0));
        }
        delivery.speed().map(|speed| (speed / 1000.0).round() as u64)
    }

    #[test]
    fn holding_data_back_counts_against_a_relay() {
        assert_eq!(timed(&[(100, 100_000); 10], 0, false), Some(1000));
        assert_eq!(timed(&[(990, 500_000), (10, 500_000)], 0, false), Some(1000));
        assert_eq!(timed(&[(4000, 1_000_000); 3], 0, false), Some(250));
    }

    #[test]
    fn a_relay_cannot_stop_the_clock_by_imitating_a_long_poll() {
        let mut pieces = vec![(100, 1000), (11_000, 1000)];
        pieces.extend([(20, 100_000); 10]);
        assert_eq!(timed(&pieces, 0, false), Some(238));
        assert_eq!(timed(&pieces, 0, true), None);
    }

    #[test]
    fn parallel_connections_do_not_make_their_path_look_slow() {
        assert_eq!(timed(&[(100, 25_000); 50], 75_000, false), Some(1000));
    }

    #[test]
    fn small_answers_long_polls_and_slow_readers_are_not_timed() {
        assert_eq!(timed(&[(500, 20_000)], 0, false), None);
        assert_eq!(timed(&[(30_000, 100_000)], 0, false), None);
        assert_eq!(timed(&[(100, 100_000); 50], 0, true), None);
    }
}
