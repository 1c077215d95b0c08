//! A network's first epochs, with the real draw, timetables and scorer. Run it with `--nocapture` for the
//! figures.
//!
//! There are 100 relays to a prober, as at the design target. A probe reads the link, or all that it asked for
//! or had room for. A tenth of the probers call every pull failed.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand_distr::{Distribution, LogNormal};
use tollgate_ledger::Scorer;
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{
    AddressTag, Amount, Digest, Epoch, Params, ProbeStatus, Rate, RelayId, Report, Roster,
    RosterProber, RosterRelay, SecretKey, Version,
};

use crate::Plan;

const PROBERS: usize = 20;
const RELAYS: usize = 100 * PROBERS;

/// The percentage of relays that score over 0.9 of their links, after each of two epochs of probing.
fn launch(epoch_ms: u64, mut relay_mbps: impl FnMut() -> f64, prober_mbps: [u64; 2]) -> [usize; 2] {
    let params = Params::for_epoch_ms(epoch_ms);
    let authority = Authority::new(params.clone(), Vec::new());
    let keys = Vec::from_iter((0..PROBERS as u8).map(|seed| SecretKey::from_seed([seed; 32])));
    let link = |prober: usize| Rate::mbps(prober_mbps[prober % 2]);
    let prober = |index: usize| RosterProber::new(keys[index].id(), Amount(1), link(index));
    let relay = |index| {
        let seed = Digest::of("relay", &(index as u64));
        let claim = Rate((1e6 * relay_mbps()) as u64);
        RosterRelay::new(RelayId(seed.0), claim, AddressTag(seed.prefix()))
    };
    let mut relays = Vec::from_iter((0..RELAYS).map(relay));
    let mut probers = Vec::from_iter((0..PROBERS).map(prober));
    relays.sort_by_key(|relay| relay.id);
    probers.sort_by_key(|prober| prober.id);

    let mut scorer = Scorer::default();
    [1, 2].map(Epoch).map(|epoch| {
        let roster = Roster { epoch, relays: relays.clone(), probers: probers.clone() };
        let roster = scorer.freeze(&params, Version::NEWEST, roster);
        scorer.draw(&params, &authority.certify(roster.beacon())).unwrap();
        let draw = scorer.committees().unwrap().clone();
        for (index, key) in keys.iter().enumerate() {
            for probe in Plan::new(&params, &draw, key, 8_000, |_| true).probes {
                let relay = probe.relays[0];
                let most = if probe.is_narrowed { relay.expected } else { relay.ceiling() };
                let bps = relay.claim.min(most).min(link(index));
                let is_liar = index < PROBERS / 10;
                let pull_bps = probe.pull.map(|_| if is_liar { Rate::ZERO } else { bps });
                let read = Report { relay: relay.id, bps, status: ProbeStatus::Measured, pull_bps };
                scorer.report(&params, key.id(), epoch, &probe.report(read)).unwrap();
            }
        }
        let scored = scorer.settle(&params, Version::NEWEST);
        let rows = scored.measurements.iter();
        let whole = rows.filter(|row| row.capacity_bps > Some(Rate(row.claim_bps.0 / 10 * 9)));
        let whole = whole.count();
        println!("epoch {epoch}: {} of {RELAYS} scored, {whole} in full", scored.scores.len());
        100 * whole / RELAYS
    })
}

fn links(median: f64, sigma: f64, min: f64, max: f64) -> impl FnMut() -> f64 {
    let mut rng = StdRng::seed_from_u64(0);
    let distribution = LogNormal::new(median.ln(), sigma).unwrap();
    move || distribution.sample(&mut rng).clamp(min, max)
}

#[test]
fn nine_in_ten_of_driftways_relays_have_a_whole_score_after_two_epochs() {
    let whole = launch(600_000, links(70.0, 0.9, 20.0, 1000.0), [300, 1000]);
    assert!(whole[1] >= 90, "{whole:?}");
}

#[test]
fn so_have_those_of_the_forty_thousand_scenario() {
    let whole = launch(300_000, links(10.0, 0.6, 5.0, 50.0), [150, 150]);
    assert!(whole[1] >= 90, "{whole:?}");
}
