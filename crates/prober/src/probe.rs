//! Carrying out one planned probe.
//!
//! A prober reports what a relay did, and keeps silent about what it could not find out through a
//! fault of its own: no channel, no measurer, no time, or a partition that cuts it from the ledger too.

use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tollgate_protocol::{
    Descriptor, Network, ProbeStatus, Rate, Report, RosterRelay, RoutedPrefix,
};

use crate::round::ProbeRound;
use crate::target::ProbeTarget;
use crate::team::Team;
use crate::trace::pull_window;
use crate::{PlannedProbe, PullKind, plan, team_link};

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
        target.disclose_channels(round);
    }
    deliver(reports);

    sleep(Duration::from_millis(probe.linger_ms)).await;
    join_all(targets.iter_mut().map(ProbeTarget::leave)).await;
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
    sleep_until(round.at(probe.open_ms)).await;

    // Anyone can also copy another's address. Those that did not answer there take no room either, and
    // are not waited for again while others did.
    let nobody = !targets.iter().any(ProbeTarget::is_connected);
    let worth_trying = targets.iter_mut().filter(|target| nobody || target.is_connected());
    join_all(worth_trying.map(ProbeTarget::connect)).await;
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
    let ceiling = room.ceiling + team.partners_link();
    let link = selection.link() + team.partners_link();
    let lease = async {
        if let Some(lease_ms) = probe.lease_ms {
            sleep(Duration::from_millis(lease_ms)).await;
            drop(room);
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        read = fetch(round, probe, targets, ceiling, link) => reports.extend(read),
        () = lease => {}
    }
    reports
}

/// Makes the short probes and any pull. `ceiling` is how much of the `link` was free when they began.
async fn fetch(
    round: &ProbeRound,
    probe: &PlannedProbe,
    targets: &mut [ProbeTarget<'_>],
    ceiling: Rate,
    link: Rate,
) -> Vec<Report> {
    let probing = watch::Sender::new(targets.len());
    let probes = targets.iter_mut().map(async |target| {
        let report = target.probe(round).await;
        probing.send_modify(|left| *left -= 1);
        if probe.pull.is_some() {
            target.keep_busy_until(round, probing.subscribe().wait_for(|left| *left == 0)).await;
        }
        report
    });
    let probed = join_all(probes).await;
    let window = pull_window(round.params());
    let mut pulled = vec![None; targets.len()];
    if probe.pull.is_some() && Instant::now() + window <= round.ends {
        // One moment and one length for all, so that relays on one link cannot take turns with it.
        pulled = join_all(targets.iter_mut().map(|target| target.pull(round))).await;
    }
    let was_full = fills(probed.iter().flatten().map(|report| report.bps).sum(), ceiling);
    let was_pull_full = fills(pulled.iter().flatten().copied().sum(), link);
    let lacks_partners = round.has_teams && link < team_link(&probe.relays);
    if was_pull_full {
        // A low figure is then the prober's own rate. It would only outvote pulls by faster ones.
        for (ProbeTarget { relay, .. }, pull_bps) in targets.iter().zip(&mut pulled) {
            pull_bps.take_if(|rate| !relay.newcomer && *rate < relay.expected);
        }
    }
    let mut reports = Vec::new();
    for (report, mut pull_bps) in probed.into_iter().zip(pulled) {
        let Some(mut report) = report else { continue };
        if was_full && report.status == ProbeStatus::Measured {
            report.status = ProbeStatus::ProberLimited;
        }
        if let Some(pull) =
            pull_bps.as_mut().filter(|_| was_full && was_pull_full && lacks_partners)
        {
            // Equal figures tell the ledger that both were cut, so it orders more pulls if whole teams read higher.
            report.bps = report.bps.min(*pull);
            *pull = report.bps;
        }
        reports.push(probe.report(Report { pull_bps, ..report }));
    }
    reports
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
    if is_there && certificate.tag() == relay.tag {
        Ok(descriptor)
    } else {
        Err(ProbeStatus::WrongAddress)
    }
}
