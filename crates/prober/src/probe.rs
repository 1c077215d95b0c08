//! Carrying out one planned probe.
//!
//! A prober reports what a relay did, and keeps silent about what it could not find out through a
//! fault of its own: no channel, no measurer, no time, or a partition that cuts it from the ledger too.

use std::time::Duration;

use futures::future::join_all;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tollgate_protocol::{Descriptor, ProbeStatus, Rate, Report, RosterRelay, RoutedPrefix};

use crate::party::Party;
use crate::round::Round;
use crate::trace::pull_window;
use crate::{PlannedProbe, PullKind, plan};

/// Makes a probe, hands its reports to `deliver`, and then lingers like any user.
pub async fn make(round: &Round, probe: &PlannedProbe, deliver: impl FnOnce(Vec<Report>)) {
    sleep_until(round.at(probe.connect_ms)).await;
    let mut parties = Vec::new();
    let measuring = measure(round, probe, &mut parties);
    let measured = timeout_at(round.ends + Duration::from_secs(1), measuring).await;
    let mut reports = measured.unwrap_or_default();
    join_all(parties.iter_mut().map(|party| party.finish(round))).await;
    let got_nothing = |report: &Report| report.bps == Rate::ZERO;
    let any_failed = reports.iter().any(|it| got_nothing(it) || it.pull_bps == Some(Rate::ZERO));
    if any_failed && !round.is_in_touch().await {
        reports.retain(|report| !got_nothing(report));
        for report in &mut reports {
            report.pull_bps.take_if(|rate| *rate == Rate::ZERO);
        }
    }
    if probe.pull == Some(PullKind::Routine) {
        round.finish_routine_pull().await;
    }
    for party in &parties {
        party.name_channels(round);
    }
    deliver(reports);

    sleep(Duration::from_millis(probe.linger_ms)).await;
    join_all(parties.iter_mut().map(Party::leave)).await;
}

async fn measure<'a>(
    round: &'a Round,
    probe: &PlannedProbe,
    parties: &mut Vec<Party<'a>>,
) -> Vec<Report> {
    let mut reports = Vec::new();
    let mut found = Vec::new();
    for (relay, located) in probe.relays.iter().zip(round.locate(&probe.relays).await) {
        match located.map(|descriptor| check(round, relay, descriptor)) {
            Some(Ok(descriptor)) => found.push((*relay, descriptor)),
            Some(Err(status)) => {
                let pull_bps = probe.pull.map(|_| Rate::ZERO);
                reports.push(Report { pull_bps, ..Report::failed(relay.id, status) });
            }
            None => {}
        }
    }
    // Anyone can register under another's tag. Such a relay is not in this prefix, and takes no room.
    let relays: Vec<_> = found.iter().map(|(relay, _)| *relay).collect();
    let crew = round.prober.fleet.crew(plan::room(&relays));
    let open = |(relay, descriptor)| Party::open(round, probe, &crew, relay, descriptor);
    parties.extend(join_all(found.into_iter().map(open)).await);
    join_all(parties.iter_mut().map(Party::connect)).await;
    if probe.pull.is_some() {
        join_all(parties.iter_mut().map(|party| party.fund_pull(round))).await;
    }
    sleep_until(round.at(probe.open_ms)).await;

    // Anyone can also copy another's address. Those that did not answer there take no room either, and
    // are not waited for again while others did.
    let nobody = !parties.iter().any(Party::is_connected);
    let worth_trying = parties.iter_mut().filter(|party| nobody || party.is_connected());
    join_all(worth_trying.map(Party::connect)).await;
    join_all(parties.iter_mut().map(Party::open_stream)).await;
    if parties.iter().any(Party::is_connected) {
        let pause = Duration::from_millis(plan::pause_ms(round.params()));
        sleep_until(round.at(probe.start_ms).max(Instant::now() + pause)).await;
    }
    let connected = parties.iter().filter(|party| party.is_connected());
    let present: Vec<_> = connected.map(|party| party.relay).collect();
    let Ok(room) = timeout_at(round.ends, crew.room(plan::room(&present))).await else {
        return reports;
    };

    let probing = watch::Sender::new(parties.len());
    let probes = parties.iter_mut().map(async |party| {
        let report = party.probe(round).await;
        probing.send_modify(|left| *left -= 1);
        if probe.pull.is_some() {
            party.keep_busy_until(round, probing.subscribe().wait_for(|left| *left == 0)).await;
        }
        report
    });
    let probed = join_all(probes).await;
    let window = pull_window(round.params());
    let mut pulled = vec![None; parties.len()];
    if probe.pull.is_some() && Instant::now() + window <= round.ends {
        // One moment and one length for all, so that relays on one link cannot take turns with it.
        pulled = join_all(parties.iter_mut().map(|party| party.pull(round))).await;
    }
    let was_full = fills(probed.iter().flatten().map(|report| report.bps).sum(), room.ceiling);
    if fills(pulled.iter().flatten().copied().sum(), crew.link()) {
        // A low figure is then the prober's own rate. It would only outvote pulls by faster ones.
        for (Party { relay, .. }, pull_bps) in parties.iter().zip(&mut pulled) {
            pull_bps.take_if(|rate| !relay.newcomer && *rate < relay.expected);
        }
    }
    for (report, pull_bps) in probed.into_iter().zip(pulled) {
        let Some(mut report) = report else { continue };
        if was_full && report.status == ProbeStatus::Measured {
            report.status = ProbeStatus::ProberLimited;
        }
        reports.push(Report { pull_bps, ..report });
    }
    reports
}

/// Whether a reading is so near what the prober could take in that it is only a floor.
fn fills(reading: Rate, link: Rate) -> bool {
    reading.0 > link.0 / 5 * 4
}

/// Whether a relay is where its tag says. Otherwise identities could pass for strangers.
fn check(
    round: &Round,
    relay: &RosterRelay,
    found: Option<Descriptor>,
) -> Result<Descriptor, ProbeStatus> {
    let descriptor = found.ok_or(ProbeStatus::NotListed)?;
    let prefix = descriptor.prefix.verify(round.prober.uplink.network()).ok();
    let is_there = prefix == Some(&RoutedPrefix::of(descriptor.contact.address.ip()));
    if is_there && descriptor.prefix.tag() == relay.tag {
        Ok(descriptor)
    } else {
        Err(ProbeStatus::WrongAddress)
    }
}
