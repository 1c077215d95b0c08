//! Notices a path that has died, stalls or crawls.
//!
//! A blocked relay looks like a quiet destination, so quiet is followed by a ping. It is sent once
//! after each burst of use, and never on an idle path. From the last byte:
//!
//! | After | What happens |
//! | --- | --- |
//! | 0.6 to 1.2 s | The relay is pinged. |
//! | 1 s more | Every other path is checked too. |
//! | 1 s more | New streams go to another path, a replacement is built, and the client [redials](Redial). |
//! | 4 s more | The path is condemned, so that applications reconnect. |
//!
//! The last step waits for as long as anything at all is arriving. It takes 25 s if the path is known
//! to be congested or the redial is answered, since the silence is then most likely TCP backing off,
//! and applications that reconnect only add to the load.
//!
//! A relay that answers pings is *stalling* if for 6 s no stream has had anything. That time is counted
//! in ticks, so that the client's own pause is one of them at most, and not while the channels are
//! spent. It ends with another ping, since a line that has gone quiet since the first is another matter.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tollgate_protocol::{ByteCount, Rate};
use tollgate_tunnel::{TunnelError, waking_timeout};

use super::Path;
use super::redial::Redial;
use crate::{Departure, Stall};

const TICK: Duration = Duration::from_millis(600);
const WONDER: Duration = Duration::from_secs(1);
const DOUBT: Duration = Duration::from_secs(1);
const DESPAIR: Duration = Duration::from_secs(4);
/// After that, on a congested path.
const FORBEARANCE: Duration = Duration::from_secs(21);
/// A path counts as congested for this long after a slow answer.
const CONGESTED_FOR: Duration = Duration::from_secs(60);
/// How long streams may all go unanswered on a path whose relay is there.
const BARREN: Duration = Duration::from_secs(6);
/// An upload this far behind may be waiting on its destination, and is given this long. So is a congested path.
const HELD_UP_BYTES: ByteCount = ByteCount(16 << 10);
const HELD_UP_PATIENCE: Duration = Duration::from_secs(20);
/// For how long one good burst answers for a path's speed.
const PEAK_LIFE: Duration = Duration::from_secs(20);

/// The speed under which a long transfer is the relay's fault.
///
/// A client cannot see who is slow: the relay, the destination, or its own link. So it learns. A
/// fast transfer raises the floor, and leaving a relay drops the floor below what that one gave, so
/// that a user on a poor link moves once and not for ever.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Floor {
    rate: Rate,
    lowered: Option<Instant>,
}

impl Default for Floor {
    fn default() -> Self {
        Self { rate: Rate(500_000), lowered: None }
    }
}

impl Floor {
    const HIGHEST: Rate = Rate::mbps(4);
    const STAYS_LOW: Duration = Duration::from_secs(120);

    fn raise(&mut self, seen: Rate, now: Instant) {
        if self.lowered.is_none_or(|lowered| now >= lowered + Self::STAYS_LOW) {
            self.rate = self.rate.max(Rate(seen.0 / 8).min(Self::HIGHEST));
        }
    }

    fn condemns(&mut self, seen: Rate, now: Instant) -> bool {
        let slow = seen < self.rate;
        if slow {
            *self = Self { rate: Rate(seen.0 / 2), lowered: Some(now) };
        }
        slow
    }
}

impl Path {
    /// A stream has spent some seconds waiting on a steady trickle of this speed.
    pub(crate) fn judge_speed(&self, stream: Rate) {
        let now = Instant::now();
        let peak = self.traffic.peak.lock().filter(|(_, at)| now < *at + PEAK_LIFE);
        let best = peak.map_or(stream, |(peak, _)| peak.max(stream));
        if self.shared().floor.lock().condemns(best, now) {
            // Either hop may be the slow one.
            self.hops().skip(1).for_each(|hop| hop.hold.blame(&Departure::Slow));
            self.shun(self.first.hold.place, Departure::Slow);
        }
    }

    fn note_speed(&self, rate: Rate) {
        let (now, mut peak) = (Instant::now(), self.traffic.peak.lock());
        if peak.is_none_or(|(peak, at)| rate >= peak || now >= at + PEAK_LIFE) {
            *peak = Some((rate, now));
        }
        self.shared().floor.lock().raise(rate, now);
    }

    pub(super) fn is_congested(&self) -> bool {
        self.traffic.laboured.lock().is_some_and(|at| at.elapsed() < CONGESTED_FOR)
            || self.hops().any(|hop| hop.session.tunnel().status().strained)
            || matches!(
                self.condition.borrow().shunned,
                Some(Departure::Slow | Departure::Draining)
            )
    }

    fn heard(&self) -> u64 {
        self.hops().map(|hop| hop.session.tunnel().heard()).sum()
    }

    /// Changes whenever a byte has gone either way.
    fn progress(&self) -> ByteCount {
        self.tunnel().status().remaining
    }
}

/// Runs until the path is condemned.
pub(super) async fn run(path: &Path) {
    let traffic = &path.traffic;
    let mut progress = path.progress();
    loop {
        tokio::select! {
            () = traffic.stirred.notified() => {}
            _ = path.tunnel().wait_for(|status| status.remaining != progress) => {}
        }
        let (mut barren, mut received) = (Duration::ZERO, traffic.received.load(Relaxed));
        let (mut answered, mut was_overdue, mut backlog) = (false, false, ByteCount::ZERO);
        loop {
            sleep(TICK).await;
            barren += TICK;
            let more = traffic.received.load(Relaxed) - received;
            if more > 0 {
                (barren, received) = (Duration::ZERO, received + more);
                path.note_speed(Rate(more * 8000 / TICK.as_millis() as u64));
            }
            let (asked, before) = (traffic.asked.swap(false, Relaxed), progress);
            progress = path.progress();
            // No answer is due while an upload is still getting through.
            let waiting = std::mem::replace(&mut backlog, path.tunnel().status().backlog);
            if progress != before && waiting.min(backlog).0 > 0 {
                barren = Duration::ZERO;
            }
            if traffic.unanswered.load(Relaxed) == 0 || path.is_unfunded() {
                barren = Duration::ZERO;
            }
            let patience = if backlog >= HELD_UP_BYTES || path.is_congested() {
                HELD_UP_PATIENCE
            } else {
                BARREN
            };
            let is_overdue = barren >= patience && progress == before;
            // A tick after the last ping, so that streams have read whatever came with its pong.
            if std::mem::replace(&mut was_overdue, is_overdue) && is_overdue {
                let streams = traffic.unanswered.load(Relaxed);
                let stall = Stall::Barren { streams, waited: barren, backlog };
                path.shun(path.exit().hold.place, Departure::Stalling(stall));
                break;
            }
            if progress != before {
                answered = false;
            } else if asked || is_overdue || (!answered && traffic.streams.load(Relaxed) > 0) {
                if let Err(error) = ping(path).await {
                    return condemn(path, error).await;
                }
                answered = true;
            } else if traffic.unanswered.load(Relaxed) == 0 {
                break;
            }
        }
    }
}

async fn ping(path: &Path) -> Result<(), TunnelError> {
    let (progress, mut pong) = (path.progress(), std::pin::pin!(path.tunnel().ping()));
    let access = &path.shared().access;
    let (mut redial, mut forbearance) = (None, FORBEARANCE);
    for stage in [Stage::Wonder, Stage::Doubt, Stage::Despair, Stage::Forbearance] {
        let patience = match stage {
            Stage::Wonder => WONDER,
            Stage::Doubt => DOUBT,
            Stage::Despair => DESPAIR,
            Stage::Forbearance => forbearance,
        };
        let answer = loop {
            let heard = path.heard();
            let answer = waking_timeout(patience, &mut pong).await.ok().transpose()?;
            let is_coming = path.heard() != heard && path.progress() == progress;
            if answer.is_some() || !is_coming || matches!(stage, Stage::Wonder | Stage::Doubt) {
                break answer;
            }
        };
        // On a full link a pong waits behind data, and the data is as good an answer.
        if answer.is_some() || path.progress() != progress {
            answer.inspect(|round_trip| *path.traffic.round_trip.lock() = Some(*round_trip));
            if !matches!(stage, Stage::Wonder) {
                *path.traffic.laboured.lock() = Some(Instant::now());
            }
            if path.change(|it| it.quiet = false) {
                access.add_carrier(path.first.session.tunnel());
            }
            return Ok(());
        }
        match stage {
            // Relays are often blocked together.
            Stage::Wonder if path.traffic.streams.load(Relaxed) == 0 => {}
            Stage::Wonder => path
                .shared()
                .paths
                .borrow()
                .iter()
                .filter(|it| it.lane != path.lane)
                .for_each(|it| it.stir()),
            Stage::Doubt => {
                access.remove_carrier(path.first.hold.relay());
                path.change(|it| it.quiet = true);
                redial = (!path.is_congested()).then(|| Redial::on(path));
            }
            Stage::Despair => {
                if let Some(redial) = redial.take()
                    && !redial.answered().await
                {
                    forbearance = Duration::ZERO;
                }
            }
            Stage::Forbearance => {}
        }
    }
    Err(TunnelError::Silent)
}

enum Stage {
    Wonder,
    Doubt,
    Despair,
    Forbearance,
}

/// Finds out which hop it was, if that can be done quickly.
async fn condemn(path: &Path, error: TunnelError) {
    let first = path.first.session.tunnel();
    let first_is_there = path.second.is_some()
        && waking_timeout(2 * TICK, first.ping()).await.is_ok_and(|it| it.is_ok());
    let hop = if first_is_there { path.exit() } else { &path.first };
    path.condemn(hop.hold.place, error.into());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_on_a_poor_link_moves_once() {
        let (mut floor, now) = (Floor::default(), Instant::now());
        let verdicts = [300_000, 280_000, 310_000].map(|bps| floor.condemns(Rate(bps), now));
        assert_eq!(verdicts, [true, false, false]);
    }

    #[test]
    fn a_user_who_has_seen_better_expects_it() {
        let (mut floor, now) = (Floor::default(), Instant::now());
        assert!(!floor.condemns(Rate::mbps(2), now));
        floor.raise(Rate::mbps(40), now);
        assert!(floor.condemns(Rate::mbps(2), now));
        floor.raise(Rate::mbps(40), now);
        assert!(
            !floor.condemns(Rate::mbps(2), now),
            "a slow site must not chase it from relay to relay"
        );
    }
}
