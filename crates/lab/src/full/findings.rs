//! What each generator host found, and the report that the first makes of it all.

use serde::{Deserialize, Serialize};

use super::setup::Setup;
use crate::attack::{self, AttackEvent};
use crate::generator::Strain;
use crate::measures::{Histories, RelayHistory, quantile, ratio};
use crate::report::{Measures, Report};
use crate::rig::Reading;

/// One host's share of a run.
#[derive(Serialize, Deserialize)]
pub struct Findings {
    /// Its relays, each with its place in the population.
    pub histories: Vec<(usize, RelayHistory)>,
    pub counts: Counts,
    /// One for each of its newcomers.
    pub first_byte_s: Vec<f64>,
    pub catch_up_epochs: Option<f64>,
    pub attack_events: Vec<AttackEvent>,
    pub strain: Strain,
    /// Those that stand for its relays' own connections.
    pub handshakes: u64,
    pub violations: Vec<String>,
}

/// What its members have done.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Counts {
    pub receipts: u64,
    pub claimed: u64,
    /// By users and by probers.
    pub opened: u64,
    /// By users.
    pub given_back: u64,
    pub passes: u64,
    pub announcements: u64,
    pub reports: u64,
    pub refusals: u64,
    pub carried_bytes: u64,
    pub late_wakings: u64,
}

/// Reports all but the measures that follow from the histories, and returns those. The validators were read as
/// the run began, and as it ended.
pub fn report(
    setup: &Setup,
    hosts: Vec<Findings>,
    validators: [Reading; 2],
    report: &mut Report,
) -> Histories {
    let Setup { scenario, all, .. } = setup;
    let counts: Vec<_> = hosts.iter().map(|host| host.counts).collect();
    report_load(setup, &counts, validators, &mut report.measures);
    report.measures.set("handshakes", hosts.iter().map(|host| host.handshakes).sum::<u64>() as f64);
    Strain::report(&Vec::from_iter(hosts.iter().map(|host| host.strain)), report);
    let mut seen = vec![RelayHistory::default(); all.relays.len()];
    let mut first_byte_s = Vec::new();
    let mut attack_events = Vec::new();
    for host in hosts {
        for (index, history) in host.histories {
            seen[index] = history;
        }
        first_byte_s.extend(host.first_byte_s);
        attack_events.extend(host.attack_events);
        report.measures.raise("catch_up_epochs", host.catch_up_epochs);
        // Every host checks what is about no one relay.
        for violation in host.violations {
            if !report.violations.contains(&violation) {
                report.violations.push(violation);
            }
        }
    }
    report.measures.set("new_user_first_byte_p95_s", quantile(&first_byte_s, 0.95));
    attack::apply_offers(&attack_events, &mut seen);
    let place_of = |relay| setup.relay_keys.get(&relay).map(|(index, _)| *index);
    attack::mark_ignored(&attack_events, place_of, &mut seen);
    attack::judge(scenario, all, &seen, setup.params.fee_ppm, &attack_events, report);
    seen
}

fn report_load(
    Setup { scenario, .. }: &Setup,
    hosts: &[Counts],
    [before, after]: [Reading; 2],
    measures: &mut Measures,
) {
    let total = |count: fn(&Counts) -> u64| hosts.iter().map(count).sum::<u64>() as f64;
    let busy_s = scenario.epochs as f64 * scenario.size.epoch_s;
    let opened = total(|counts| counts.opened);
    let claimed = total(|counts| counts.claimed);
    measures.set("receipts_per_s", total(|counts| counts.receipts) / busy_s);
    measures.set("receipts_claimed", claimed);
    measures.set("carried_gbps", total(|counts| counts.carried_bytes) * 8e-9 / busy_s);
    measures.set("channels_opened", opened);
    measures.set("channels_given_back", total(|counts| counts.given_back));
    measures.set("passes_bought", total(|counts| counts.passes));
    measures.set("announcements", total(|counts| counts.announcements));
    measures.set("wallet_refusals", total(|counts| counts.refusals));
    measures.set("logged_twice_share", after.logged_twice_share(claimed));
    measures.set("nullifiers_per_channel", ratio(after.nullifiers(), opened));
    measures.set("validator_peak_cores", after.peak_cores());
    after.report(&before, measures);
}
