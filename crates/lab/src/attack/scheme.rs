//! Which attacks an [`Attacker`] acts out, and the loop in which it does so, a round at a time.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{
    Attacker, WithheldReceipts, double_spend, dust_channels, early_refund, hoard, idle_prober,
    odd_receipts, poison_submissions, replay, self_deal, steer_draw, take_and_run,
};
use crate::scenario::Attack;

impl Attack {
    /// Whether an [`Attacker`] acts it out.
    pub fn is_scripted(&self) -> bool {
        use Attack::*;
        matches!(
            self,
            SelfDeal { .. }
                | FavorProbes { self_deal_share: Some(_), .. }
                | SteerDraw { .. }
                | DoubleSpend { .. }
                | IdleProber
                | EarlyRefund
                | TakeAndRun
                | DustChannels { .. }
                | OddReceipts
                | Replay
                | Hoard { .. }
                | PoisonSubmissions { .. }
        )
    }
}

impl Attacker {
    /// Acts out its adversary from the appointed time, if that is done by talking to
    /// relays and validators. `withheld` is what its own node has submitted, if it has one.
    pub async fn scheme(&self, withheld: &WithheldReceipts) {
        let pause = Duration::from_millis(250);
        while (self.clock)() < self.adversary.from {
            tokio::time::sleep(pause).await;
        }
        let rounds = async {
            while let Some(outcome) = self.round(withheld).await {
                if let Err(error) = outcome {
                    tracing::debug!(member = %self.member, "a round of cheating failed: {error:#}");
                    tokio::time::sleep(8 * pause).await;
                }
            }
        };
        let left = self.epoch_length().mul_f64((self.until - (self.clock)()).max(0.0));
        tokio::time::timeout(left, rounds).await.ok();
        withheld.withholding.store(false, Relaxed);
    }

    async fn round(&self, withheld: &WithheldReceipts) -> Option<anyhow::Result<()>> {
        Some(match self.adversary.kind {
            Attack::SelfDeal { .. } | Attack::FavorProbes { .. } => self_deal::round(self).await,
            Attack::DoubleSpend { relays_at_once } => {
                double_spend::round(self, relays_at_once).await
            }
            Attack::SteerDraw { tries_per_epoch } => steer_draw::round(self, tries_per_epoch).await,
            Attack::IdleProber => idle_prober::round(self).await,
            Attack::EarlyRefund => early_refund::round(self).await,
            Attack::TakeAndRun => take_and_run::round(self).await,
            Attack::DustChannels { channels_each_epoch, .. } => {
                dust_channels::round(self, channels_each_epoch).await
            }
            Attack::OddReceipts => odd_receipts::round(self).await,
            Attack::Replay => replay::round(self, withheld).await,
            Attack::Hoard { hold_epochs } => hoard::round(self, withheld, hold_epochs).await,
            Attack::PoisonSubmissions { volume_factor, invalid_share, last_s } => {
                poison_submissions::round(self, volume_factor, invalid_share, last_s).await
            }
            _ => return None,
        })
    }
}
