//! Leaves a relay that gives its users much less than its score says.
//!
//! A relay can be fast for its probes alone, and no word of its users can safely be held against its
//! score (`journal/witnesses.md`). But it is paid by the byte, so each user can take its own bytes
//! elsewhere, and nobody can outvote that. No byte is moved for the purpose, and nothing is told to
//! anyone: a [`Stopwatch`] times the user's own downloads, the last few through a relay are its
//! [`Impression`], and that is held against the client's [`Best`].

mod impression;
mod stopwatch;

use tokio::time::sleep;

use self::impression::Verdict;
pub(crate) use self::impression::{Best, Impression};
pub(crate) use self::stopwatch::{Lap, Reading, Stopwatch};
use crate::path::{Health, Path};

impl Path {
    /// Takes a lap, and has the path replaced if that shows it to be slow.
    pub(crate) fn note_lap(&self, lap: Lap) {
        // A path that is on its way out must not count as a second slow one.
        if self.health() != Health::Good {
            return;
        }
        let shared = self.shared();
        let epoch = shared.wallet.epoch().unwrap_or_default();
        let verdict = {
            let known = &mut shared.access.roster.lock().known;
            let scores = self.hops().map(|hop| known.relays.get(&hop.hold.relay())?.score);
            // With a hop that has no score, nothing was promised.
            let promised = scores.min().flatten().unwrap_or_default();
            let Some(exit) = known.relays.get_mut(&self.exit().hold.relay()) else { return };
            exit.impression.judge(lap, promised, &mut known.best, epoch)
        };
        match verdict {
            Verdict::Slow => self.shun_as_slow(),
            Verdict::Small => self.traffic.disappointed.notify_one(),
            Verdict::Fine => {}
        }
    }
}

/// Reads a path's scores again when they are all that excuses it, at most once in four epochs. A client
/// with short sessions may know only the scores that its relays had when it met them.
pub(crate) async fn check_excuses(path: &Path) {
    loop {
        path.traffic.disappointed.notified().await;
        for hop in path.hops() {
            path.shared().read_score(hop.hold.relay()).await.ok();
        }
        path.shared().roster_changed.notify_one();
        sleep(4 * path.shared().epoch_length()).await;
    }
}
