//! Sweeps over when outages begin, how long they last and how closely they follow each other.
//!
//! Times are in 160ths of an epoch, and the ledger makes a block in each in which it runs. Catch-up is
//! counted as the lab counts it: the time that the ledger runs between an outage and its backlog's payout.

use super::*;

const EPOCH: u64 = 160;
/// Those of the lab, and of a real network.
const EPOCHS_MS: [u64; 2] = [20_000, 600_000];
/// How long after an outage's first block relays hand in their backlog.
const RETURN_MS: u64 = 4_500;
/// From the shortest that is an outage in the lab.
const LENGTHS: [u64; 5] = [41, 56, 100, 170, 800];

/// What came of some outages.
#[derive(Debug, Default)]
struct Night {
    /// For each outage.
    catch_ups: Vec<u64>,
    /// Each settled epoch, and for how long the ledger had run between its draw and its end.
    settled: Vec<(Span, u64)>,
}

/// In turn, lets the ledger run and then stops it for so long.
fn night(params: &Params, outages: &[(u64, u64)]) -> Night {
    let mut clock = Clock::default();
    let mut night = Night::default();
    let tick_ms = params.epoch_ms / EPOCH;
    let mut time = Timestamp(0);
    let mut height = 0;
    let mut to_measure = 0;
    // When each outage healed, and the epoch in which its backlog counts once it is handed in.
    let mut backlogs: Vec<(u64, Option<Epoch>)> = Vec::new();
    for &(runs, stops) in outages.iter().chain(&[(3 * EPOCH, 0)]) {
        for ran in 0..runs {
            let may_settle = clock.closing(params).is_some();
            clock.advance(params, time);
            if ran * tick_ms >= RETURN_MS {
                backlogs.iter_mut().for_each(|(_, it)| _ = it.get_or_insert(clock.claiming()));
            }
            to_measure += u64::from(clock.grace.as_ref().is_none_or(|grace| time < grace.of.end));
            if may_settle && let Some(span) = clock.conclude(params) {
                let paid = backlogs.extract_if(.., |(_, epoch)| *epoch == Some(span.epoch));
                night.catch_ups.extend(paid.map(|(healed, _)| height - healed));
                night.settled.push((span, std::mem::take(&mut to_measure)));
            }
            height += 1;
            time = time.plus_ms(tick_ms);
        }
        time = time.plus_ms(stops * tick_ms);
        backlogs.push((height, None));
    }
    assert_eq!(night.catch_ups.len(), outages.len(), "{outages:?}");
    night
}

/// How many blocks it takes to settle the first epoch: its own, a grace's, and the one that ends it.
fn settled(epoch_ms: u64) -> u64 {
    EPOCH + (Params::for_epoch_ms(epoch_ms).grace_ms * EPOCH).div_ceil(epoch_ms) + 1
}

/// Every series of so many outages. The first is any that does not leave every epoch to settle
/// on time. Each of the others begins within `spacing` of the healing before it.
fn series(epoch_ms: u64, count: usize, spacing: u64, step: usize) -> Vec<Vec<(u64, u64)>> {
    let each = |runs: std::ops::Range<u64>| {
        runs.step_by(step).flat_map(|runs| LENGTHS.map(|stops| (runs, stops)))
    };
    let first = each(EPOCH + 1..2 * EPOCH + 1)
        .filter(|(runs, stops)| *runs < settled(epoch_ms) || runs + stops > 13 * EPOCH / 8);
    let mut all: Vec<_> = first.map(|outage| vec![outage]).collect();
    for _ in 1..count {
        let longer = |it: &Vec<_>, next| [&it[..], &[next]].concat();
        all =
            all.iter().flat_map(|start| each(1..spacing).map(|next| longer(start, next))).collect();
    }
    all
}

/// The median and the longest catch-up in hundredths of an epoch, having checked what no outage may change.
fn catch_up(epoch_ms: u64, series: &[Vec<(u64, u64)>]) -> (u64, u64) {
    let params = Params::for_epoch_ms(epoch_ms);
    let slowest = |outages: &Vec<_>| {
        let Night { catch_ups, settled } = night(&params, outages);
        for pair in settled.windows(2) {
            let (before, _) = pair[0];
            let (span, to_measure) = pair[1];
            assert!(span.start == before.end && span.length_ms() >= epoch_ms, "{outages:?}");
            assert!(to_measure >= EPOCH / 8, "a burst of epochs: {outages:?}");
        }
        catch_ups.into_iter().max()
    };
    let mut all: Vec<_> =
        series.iter().filter_map(slowest).map(|ticks| 100 * ticks / EPOCH).collect();
    all.sort_unstable();
    (all[all.len() / 2], all[all.len() - 1])
}

#[test]
fn wherever_an_outage_falls_its_backlog_is_paid_within_three_fifths_of_an_epoch() {
    assert_eq!(EPOCHS_MS.map(|ms| catch_up(ms, &series(ms, 1, 0, 1))), [(43, 58), (16, 38)]);
}

#[test]
fn an_outage_that_heals_early_in_an_epoch_makes_no_payout_late() {
    let params = Params::for_epoch_ms(EPOCHS_MS[0]);
    for runs in settled(params.epoch_ms)..13 * EPOCH / 8 - LENGTHS[0] {
        let Night { settled, .. } = night(&params, &[(runs, LENGTHS[0])]);
        assert!(settled.iter().all(|(span, _)| span.length_ms() == params.epoch_ms), "{runs}");
    }
}

#[test]
fn a_second_outage_before_the_first_is_settled_leaves_both_paid_within_an_epoch() {
    assert_eq!(
        EPOCHS_MS.map(|ms| catch_up(ms, &series(ms, 2, 3 * EPOCH / 4, 5))),
        [(54, 85), (28, 73)]
    );
}

#[test]
fn a_third_outage_adds_little_unless_it_leaves_relays_no_time_to_return() {
    assert_eq!(
        EPOCHS_MS.map(|ms| catch_up(ms, &series(ms, 3, 3 * EPOCH / 4, 17))),
        [(56, 106), (33, 80)]
    );
}

#[test]
fn outages_that_follow_closely_share_one_extension() {
    assert_eq!(
        EPOCHS_MS.map(|ms| catch_up(ms, &series(ms, 4, EPOCH / 4, 37))),
        [(60, 83), (33, 73)]
    );
}

#[test]
fn the_last_of_several_outages_is_paid_within_an_epoch_of_its_end() {
    for epoch_ms in EPOCHS_MS {
        let params = Params::for_epoch_ms(epoch_ms);
        for outages in series(epoch_ms, 3, 3 * EPOCH / 4, 34) {
            assert!(night(&params, &outages).catch_ups[2] <= EPOCH, "{outages:?}");
        }
    }
}

// An open bug: journal/bugs/bug-n47-backlog-behind-later-outages.md.
#[test]
#[should_panic(expected = "a backlog waited over an epoch")]
fn a_backlog_is_paid_within_an_epoch_though_more_outages_follow() {
    let outages = [(161, 41), (52, 41), (35, 41)];
    let Night { catch_ups, .. } = night(&Params::for_epoch_ms(EPOCHS_MS[0]), &outages);
    assert!(catch_ups.iter().all(|ticks| *ticks <= 167), "past today's bound: {catch_ups:?}");
    assert!(catch_ups.iter().all(|ticks| *ticks <= EPOCH), "a backlog waited over an epoch");
}
