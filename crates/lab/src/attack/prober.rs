//! Fits a real prober out to tip off the ring and to bend its reports.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tollgate_prober::{Conduct, ProbeNotice};
use tollgate_protocol::{Draw, Epoch, ProbeStatus, ProberId, Rate, RelayId, Report};

use super::{Bias, Ring};
use crate::live::member::MemberContext;

/// The conduct of the prober in this place. An honest one's changes nothing.
pub fn conduct(context: &MemberContext, prober: usize) -> anyhow::Result<Arc<dyn Conduct>> {
    let setup = &context.setup;
    let prober = Arc::new(CheatingProber {
        ring: Ring::under(&setup.memory())?,
        cheats: !setup.all.probers[prober].traits.honest(),
        bias: Bias::of(&setup.scenario, &setup.all, prober),
        relays: setup.relays_by_id(),
        friends: super::recruit::ring_probers(setup),
        draw: Mutex::default(),
    });
    if prober.cheats {
        tokio::spawn(prober.clone().follow_draws(context.clone()));
    }
    Ok(prober)
}

struct CheatingProber {
    ring: Ring,
    cheats: bool,
    bias: Bias,
    relays: HashMap<RelayId, usize>,
    friends: BTreeSet<ProberId>,
    draw: Mutex<Option<Draw>>,
}

impl CheatingProber {
    async fn follow_draws(self: Arc<Self>, context: MemberContext) {
        let uplink = context.uplink();
        loop {
            let known = self.draw.lock().as_ref().map(|draw| draw.roster().epoch);
            if let Ok(tip) = uplink.tip().await
                && known != Some(tip.epoch)
                && tip.settled == tip.epoch.previous()
            {
                // It is not needed before the reports, and the real prober is fetching its own copy.
                let slack = Duration::from_millis(uplink.network().params().epoch_ms / 10);
                tokio::time::sleep(slack.mul_f32(rand::random())).await;
                if let Ok(proof) = uplink.with_hedge_delay(slack).draw(tip.epoch).await {
                    *self.draw.lock() = proof.verify(uplink.network()).ok();
                }
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }

    /// A relay's claim, and how many of its committee are friends, out of how many.
    fn claim_and_friends(&self, relay: RelayId) -> Option<(Rate, (usize, usize))> {
        let draw = self.draw.lock();
        let draw = draw.as_ref()?;
        let group = draw.group_of(relay)?;
        let roster = draw.roster();
        let friends = draw.committee(group).filter(|prober| self.friends.contains(prober)).count();
        Some((roster.relays[roster.relay_place(relay)?].claim, (friends, group.committee.len())))
    }
}

impl Conduct for CheatingProber {
    fn before_probe(&self, notice: &ProbeNotice) {
        self.ring.announce_probe(notice.channel, self.cheats).ok();
    }

    fn report(&self, epoch: Epoch, report: Report) -> Option<Report> {
        let (Some(&relay), Some((claim, probers))) =
            (self.relays.get(&report.relay), self.claim_and_friends(report.relay))
        else {
            return Some(report);
        };
        let bend =
            |bps: Rate| self.bias.report(epoch.0, relay, bps.0 as f64, claim.0 as f64, probers);
        let bps = Rate(bend(report.bps)? as u64);
        let pull_bps = report.pull_bps.and_then(bend).map(|bps| Rate(bps as u64));
        let status = match bps {
            same if same == report.bps => report.status,
            Rate::ZERO => ProbeStatus::Corrupt,
            _ => ProbeStatus::Measured,
        };
        Some(Report { bps, status, pull_bps, ..report })
    }
}
