//! What the client tells the ledger of its relays' pace.
//!
//! It moves no byte for the purpose. A [`Stopwatch`] times the user's own downloads in laps. The
//! last few laps through a relay are its [`Impression`], and that, held against the client's
//! [`Best`], is the review that goes into each receipt. A relay might sit on receipts that it does
//! not like, so the client [hands in](testify) some of its complaints itself.

mod impression;
mod stopwatch;

use std::collections::BTreeMap;

use tokio::time::sleep;
use tollgate_protocol::{ByteCount, Claims, SecretKey, Signed, Transaction};

pub(crate) use self::impression::{Best, Impression};
pub(crate) use self::stopwatch::{Lap, Reading, Stopwatch};
use crate::path::{Hop, Path};

/// A relay's users hand in about one complaint for each such part of its cap that they pay for.
const PARTS_OF_A_CAP: f64 = 16.0;

impl Path {
    /// Takes a lap into the reviews of its relays.
    pub(crate) fn note_lap(&self, lap: Lap) {
        let (shared, epoch) = (self.shared(), self.shared().wallet.epoch().unwrap_or_default());
        for Hop { session, hold } in self.hops() {
            // Of two hops, either may be the slow one.
            let alone = self.second.is_none();
            let review = shared.access.roster.lock().review(hold.relay(), lap, alone, epoch);
            session.tunnel().set_review(review);
        }
    }
}

/// Sends the ledger a path's newest receipts now and then, while they are complaints. It costs an
/// honest relay nothing, since a receipt may be saved by anyone and any number of times.
pub(crate) async fn testify(path: &Path) {
    let (shared, tunnel) = (path.shared(), path.tunnel());
    let (network, uplink) = (shared.wallet.network(), shared.wallet.uplink());
    let totals = || -> BTreeMap<_, _> {
        tunnel.status().channels.iter().map(|it| (it.terms.id, it.signed)).collect()
    };
    let (mut before, mut saved) = (totals(), path.exit().hold.entry.impression.clone());
    loop {
        sleep(shared.epoch_length().mul_f32(rand::random_range(0.15..0.35))).await;
        let entry = shared.access.roster.lock().known.relays.get(&tunnel.relay()).cloned();
        let Some(entry) = entry else { continue };
        if std::mem::replace(&mut saved, entry.impression) != saved {
            shared.roster_changed.notify_one();
        }
        let (now, mut receipts, mut bytes) = (totals(), Vec::new(), ByteCount::ZERO);
        for (&channel, &total) in &now {
            let more = total.saturating_sub(before.get(&channel).copied().unwrap_or_default());
            let receipt = tunnel.receipt(channel).filter(|it| it.review.is_complaint());
            if let Some(receipt) = receipt.filter(|_| more > ByteCount::ZERO) {
                receipts.push(receipt);
                bytes += more;
            }
        }
        before = now;
        let params = network.params();
        let cap = entry.score.unwrap_or(params.starter_bps).over_ms(params.epoch_ms);
        if rand::random::<f64>() * (cap.0 as f64) < PARTS_OF_A_CAP * bytes.0 as f64 {
            let claims = Claims { receipts, close: Vec::new() };
            let claims = Signed::new(network.id(), &SecretKey::generate(), claims);
            uplink.submit(Transaction::Claims(claims)).await.ok();
        }
    }
}
