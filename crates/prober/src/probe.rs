//! Carrying out one planned probe.
//!
//! A prober reports what a relay did, and keeps silent about what it could not find out through a
//! fault of its own: no channel, no measurer, no time, or a partition that cuts it from the ledger too.

use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tollgate_protocol::{
    Contact, Descriptor, Network, Params, ProbeStatus, Rate, Report, RosterRelay, RoutedPrefix,
};

use crate::dial_policy::may_dial;
use crate::limit::{Figure, Finding, Means};
use crate::round::ProbeRound;
use crate::target::ProbeTarget;
use crate::team::Team;
use crate::trace::pull_window;
use crate::{PlannedProbe, PullKind, plan, team_link, timers};

/// Makes a probe, hands its reports to `deliver`, and then lingers like any user.
pub async fn make(round: &ProbeRound, probe: &PlannedProbe, deliver: impl FnOnce(Vec<Report>)) {
    let team = Team::gather(round, probe).await;
    let probe = &team.probe;
    sleep_until(round.at(probe.connect_ms)).await;
    let mut targets = Vec::new();
    let measuring = measure(round, &team, &mut targets);
    let measured = timeout_at(round.ends + Duration::from_secs(1), measuring).await;
    let mut reports = measured.unwrap_or_default();
    join_all(targets.iter_mut().map(|target| target.finish(round))).await;
    let got_nothing = |report: &Report| report.bps == Rate::ZERO;
    let any_failed =
        reports.iter().any(|report| got_nothing(report) || report.pull_bps == Some(Rate::ZERO));
    if any_failed && !round.is_in_touch().await {
        reports.retain(|report| !got_nothing(report));
        for report in &mut reports {
            report.pull_bps.take_if(|rate| *rate == Rate::ZERO);
        }
    }
    if probe.pull == Some(PullKind::Routine) {
        round.finish_routine_pull().await;
    }
    for target in &targets {
        target.hand_over_channels(round);
    }
    deliver(reports);

    let linger = Duration::from_millis(probe.linger_ms);
    join_all(targets.iter_mut().map(|target| target.leave(linger))).await;
}

async fn measure<'a>(
    round: &'a ProbeRound,
    team: &Team,
    targets: &mut Vec<ProbeTarget<'a>>,
) -> Vec<Report> {
    let probe = &team.probe;
    let mut reports = Vec::new();
    let mut found = Vec::new();
    for (relay, located) in probe.relays.iter().zip(round.locate(&probe.relays).await) {
        match located.map(|descriptor| check(round.prober.uplink.network(), relay, descriptor)) {
            Some(Ok(descriptor)) => found.push((*relay, descriptor)),
            // A restart empties the directory and changes every tag, which is no relay's fault.
            Some(Err(_)) if round.straddles_restart() => {}
            Some(Err(status)) => {
                let pull_bps = probe.pull.map(|_| Rate::ZERO);
                reports.push(Report { pull_bps, ..Report::failed(relay.id, status) });
            }
            None => {}
        }
    }
    // Anyone can register under another's tag. Such a relay is not in this prefix, and takes no room.
    let relays: Vec<_> = found.iter().map(|(relay, _)| *relay).collect();
    let selection = round.prober.pool.select(plan::room(&relays)).await;
    let open = |(relay, descriptor)| ProbeTarget::open(round, team, &selection, relay, descriptor);
    targets.extend(join_all(found.into_iter().map(open)).await);
    if probe.pull.is_some() {
        join_all(targets.iter_mut().map(|target| target.fund_pull(round))).await;
    }
    let opens = round.at(probe.open_ms);
    let absent = targets.iter().filter(|target| !target.is_connected()).count();
    if (1..targets.len()).contains(&absent) && Instant::now() + timers::CONNECT < opens {
        // They may be back by now, and this is the last dial that keeps no neighbour waiting.
        sleep_until(opens - timers::CONNECT).await;
        let absent = targets.iter_mut().filter(|target| !target.is_connected());
        join_all(absent.map(ProbeTarget::connect)).await;
    }
    sleep_until(opens).await;

    // Anyone can also copy another's address. Those that did not answer there take no room either, and
    // are not waited for again while others did.
    let nobody = !targets.iter().any(ProbeTarget::is_connected);
    let worth_trying = targets.iter_mut().filter(|target| nobody || target.is_connected());
    let connect = async |target: &mut ProbeTarget<'a>| {
        target.connect().await;
        // A relay that missed the first dial is pulled like any other.
        if probe.pull.is_some() && target.fund_pull(round).await {
            target.connect().await;
        }
    };
    join_all(worth_trying.map(connect)).await;
    join_all(targets.iter_mut().map(ProbeTarget::open_stream)).await;
    if targets.iter().any(ProbeTarget::is_connected) {
        let pause = Duration::from_millis(plan::pause_ms(round.params()));
        sleep_until(round.at(probe.start_ms).max(Instant::now() + pause)).await;
    }
    let connected = targets.iter().filter(|target| target.is_connected());
    let present: Vec<_> = connected.map(|target| target.relay).collect();
    let Ok(room) = timeout_at(round.ends, selection.reserve(team.own_room(&present))).await else {
        return reports;
    };
    if !present.is_empty() && Instant::now() >= round.ends {
        // It may have waited for a halted ledger. Then the epoch is extended, and the allowance is still whole.
        return reports;
    }
    let (link, partners) = (selection.link(), team.partners_link());
    let lacks_partners = round.has_teams && link + partners < team_link(&probe.relays);
    let means = Means { link, free: room.ceiling, partners, lacks_partners };
    let lease = async {
        if let Some(lease_ms) = probe.lease_ms {
            sleep(Duration::from_millis(lease_ms)).await;
            drop(room);
        }
        std::future::pending().await
    };
    let findings = tokio::select! {
        biased;
        findings = fetch(round, probe, targets) => findings,
        never = lease => never,
    };
    reports.extend(means.reports(&findings).into_iter().map(|report| probe.report(report)));
    reports
}

/// Makes the short probes and any pull.
async fn fetch(
    round: &ProbeRound,
    probe: &PlannedProbe,
    targets: &mut [ProbeTarget<'_>],
) -> Vec<Finding> {
    let probing = watch::Sender::new(targets.len());
    let probes = targets.iter_mut().map(async |target| {
        let figure = target.probe(round).await;
        probing.send_modify(|left| *left -= 1);
        if probe.pull.is_some() {
            target.keep_busy_until(round, probing.subscribe().wait_for(|left| *left == 0)).await;
        }
        Finding { relay: target.relay, probe: figure, pull: None }
    });
    let mut findings = join_all(probes).await;
    if probe.pull.is_some() {
        let pulls = pull(round, targets, &findings).await;
        for (finding, pulled) in findings.iter_mut().zip(pulls) {
            finding.pull = Some(pulled);
        }
    }
    findings
}

/// Pulls at one moment and for one length from all, so that relays on one link cannot take turns with it.
async fn pull(
    round: &ProbeRound,
    targets: &mut [ProbeTarget<'_>],
    findings: &[Finding],
) -> Vec<Figure> {
    let probed = targets.iter().zip(findings);
    let lengths =
        probed.map(|(target, found)| target.affordable_pull_ms(round.params(), found.probe.bps));
    let pull_ms = lengths.fold(round.params().pull_ms, u64::min);
    let params = Params { pull_ms, ..round.params().clone() };
    if Instant::now() + pull_window(&params) > round.ends {
        return vec![Figure::missed(); targets.len()];
    }
    let mut pulls = pin!(join_all(targets.iter_mut().map(|target| target.pull(round, &params))));
    let (pulled, was_cut_off) = tokio::select! {
        biased;
        pulled = &mut pulls => (pulled, false),
        () = round.until_cut_off() => (pulls.await, true),
    };
    let figure =
        |(figure, was_silent)| if was_silent && was_cut_off { Figure::missed() } else { figure };
    pulled.into_iter().map(figure).collect()
}

/// Whether a reading is so near what the prober could take in that it is only a floor.
pub fn fills(reading: Rate, link: Rate) -> bool {
    reading.0 > link.0 / 5 * 4
}

/// Whether a relay is where its tag says. Otherwise identities on one link could pass for unrelated relays.
pub fn check(
    network: &Network,
    relay: &RosterRelay,
    found: Option<Descriptor>,
) -> Result<Descriptor, ProbeStatus> {
    let descriptor = found.ok_or(ProbeStatus::NotListed)?;
    let certificate = descriptor.prefix.as_ref().ok_or(ProbeStatus::WrongAddress)?;
    let prefix = certificate.verify(network).ok();
    let is_there = prefix == Some(&RoutedPrefix::of(descriptor.contact.address.ip()));
    let Contact { address, via, .. } = descriptor.contact;
    let may_call = via.is_none_or(|via| may_dial(via.address.ip(), address.ip()));
    if is_there && may_call && certificate.tag() == relay.tag {
        Ok(descriptor)
    } else {
        Err(ProbeStatus::WrongAddress)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{BridgeSecret, Digest, RelayId, Rendezvous};

    use super::*;

    #[test]
    fn a_public_relay_is_not_called_by_way_of_a_private_rendezvous() {
        let authority = Authority::default();
        let address = ([11, 0, 0, 1], 443).into();
        let prefix = authority.certify(RoutedPrefix::of([11, 0, 0, 1].into()));
        let listed = RosterRelay::new(RelayId([1; 32]), Rate::mbps(10), prefix.tag());
        let is_taken = |via: [u8; 4]| {
            let (relay, pin, disguise) = (listed.id, Digest::ZERO, Default::default());
            let bridge_secret = BridgeSecret(Digest::ZERO.prefix());
            let via =
                Rendezvous { relay, address: (via, 443).into(), pin, bridge_secret, disguise };
            let contact = Contact { relay, address, pin, bridge_secret, disguise, via: Some(via) };
            let descriptor =
                Descriptor { contact, exit: None, prefix: Some(prefix.clone()), serial: 1 };
            check(authority.network(), &listed, Some(descriptor)).is_ok()
        };
        assert_eq!(
            [[12, 0, 0, 1], [127, 0, 0, 1], [10, 0, 0, 1]].map(is_taken),
            [true, false, false]
        );
    }
}
