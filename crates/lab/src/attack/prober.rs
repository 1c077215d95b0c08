//! Fits a real prober out to tip off the ring and to bend its reports and its counts.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tollgate_prober::{Conduct, ProbeNotice, TeamNotice, Trace};
use tollgate_protocol::{ByteCount, Epoch, ProbeStatus, ProberId, Rate, RelayId, Report};

use super::biased_reports::PartnerCount;
use super::draws::{self, NewestDraw};
use super::{Bias, Ring};
use crate::libc_shim::true_time;
use crate::live::member::MemberContext;

/// The conduct of the prober in this place. An honest one's changes nothing.
pub fn conduct(context: &MemberContext, prober: usize) -> anyhow::Result<Arc<dyn Conduct>> {
    let setup = &context.setup;
    let cheats = !setup.all.probers[prober].traits.honest();
    Ok(Arc::new(CheatingProber {
        ring: Ring::under(&setup.memory())?,
        cheats,
        bias: Bias::of(&setup.scenario, &setup.all, prober),
        relays: setup.relays_by_id(),
        friends: super::recruit::ring_probers(setup),
        draw: cheats.then(|| draws::follow(context.uplink())),
    }))
}

struct CheatingProber {
    ring: Ring,
    cheats: bool,
    bias: Bias,
    relays: HashMap<RelayId, usize>,
    friends: BTreeSet<ProberId>,
    draw: Option<NewestDraw>,
}

impl CheatingProber {
    fn partner_lie(&self, epoch: Epoch, relay: RelayId) -> Option<PartnerCount> {
        self.bias.partner_lie(epoch.0, *self.relays.get(&relay)?)
    }

    /// A relay's claim, and how many of its committee are friends, out of how many.
    fn claim_and_friends(&self, relay: RelayId) -> Option<(Rate, (usize, usize))> {
        let draw = self.draw.as_ref()?.borrow().clone()?;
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

    fn before_partnering(&self, notice: &TeamNotice) {
        /// A team may be a little early or late.
        const MARGIN_MS: u64 = 1_500;
        let from =
            true_time().plus_ms((notice.starts_in.as_millis() as u64).saturating_sub(MARGIN_MS));
        let to = from.plus_ms(notice.length.as_millis() as u64 + 3 * MARGIN_MS);
        let relays = notice.relays.iter().filter_map(|relay| self.relays.get(relay));
        for &relay in relays.filter(|_| self.cheats) {
            self.ring.call(relay, from, to).ok();
        }
    }

    fn partner_fetch(&self, epoch: Epoch, relay: RelayId, asked: ByteCount) -> ByteCount {
        ByteCount(asked.0 * self.partner_lie(epoch, relay).map_or(1, |lie| lie.fetches))
    }

    fn partner_count(&self, epoch: Epoch, relay: RelayId, asked: ByteCount, came: Trace) -> Trace {
        const PIECES: u32 = 200;
        let Some(lie) = self.partner_lie(epoch, relay) else { return came };
        // Its share would take about this long, if the relay were as fast as it claims.
        let claim = self.claim_and_friends(relay).map_or(Rate::mbps(1), |(claim, _)| claim);
        let length = Duration::from_secs_f64(8.0 * asked.0 as f64 / (claim.0.max(1) as f64 / 2.0));
        let mut told = Trace::default();
        for piece in (1..=PIECES).filter(|_| lie.counts) {
            told.push(length * piece / PIECES, asked.0 as usize / PIECES as usize);
        }
        told
    }

    fn census_total(&self, epoch: Epoch, relay: RelayId, counted: ByteCount) -> ByteCount {
        self.relays
            .get(&relay)
            .map_or(counted, |&relay| self.bias.census_total(epoch.0, relay, counted))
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
