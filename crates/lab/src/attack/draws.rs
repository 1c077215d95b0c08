//! Keeps the newest draw for a cheat, which has to know where its friends are.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tollgate_protocol::Draw;
use tollgate_uplink::Uplink;

/// The draw of the epoch being measured, from about a fifth of the way into it.
pub(super) type NewestDraw = watch::Receiver<Option<Arc<Draw>>>;

/// Follows the draws until the receiver is dropped.
pub(super) fn follow(uplink: Uplink) -> NewestDraw {
    let (newest, receiver) = watch::channel(None::<Arc<Draw>>);
    tokio::spawn(async move {
        while !newest.is_closed() {
            let known = newest.borrow().as_ref().map(|draw| draw.roster().epoch);
            if let Ok(tip) = uplink.tip().await
                && known != Some(tip.epoch)
                && tip.settled == tip.epoch.previous()
            {
                // It is not needed yet, and real probers are fetching their own copies.
                let slack = Duration::from_millis(uplink.network().params().epoch_ms / 10);
                tokio::time::sleep(slack.mul_f32(rand::random())).await;
                if let Ok(proof) = uplink.with_hedge_delay(slack).draw(tip.epoch).await {
                    newest.send_replace(proof.verify(uplink.network()).ok().map(Arc::new));
                }
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    });
    receiver
}
