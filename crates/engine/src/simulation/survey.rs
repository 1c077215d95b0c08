//! Runs one story under many seeds.

use std::ops::Range;
use std::panic::{RefUnwindSafe, catch_unwind};

use rayon::prelude::*;

/// Tells a story once for each seed, on all cores, and gives `sum_up` the results of those that
/// passed, if any did. The seeds are `usual`, unless `TOLLGATE_SEEDS` names others, as in `0..2000`.
///
/// # Panics
/// At the end, with the seeds that failed.
pub fn survey<T: Send>(
    usual: Range<u64>,
    story: impl Fn(u64) -> T + Sync + RefUnwindSafe,
    sum_up: impl FnOnce(Vec<T>),
) {
    let seeds = std::env::var("TOLLGATE_SEEDS").map_or(usual, |range| {
        let parse = |(first, end): (&str, &str)| Some(first.parse().ok()?..end.parse().ok()?);
        range.split_once("..").and_then(parse).expect("TOLLGATE_SEEDS looks like 0..2000")
    });
    let tell = |seed| {
        catch_unwind(|| story(seed))
            .map_err(|_| seed)
            .inspect_err(|_| println!("seed {seed} failed"))
    };
    let results: Vec<_> = seeds.clone().into_par_iter().map(tell).collect();
    let failed: Vec<u64> =
        results.iter().filter_map(|result| result.as_ref().err().copied()).collect();
    let passed: Vec<T> = results.into_iter().flatten().collect();
    println!("seeds {seeds:?}: {} passed, {} failed", passed.len(), failed.len());
    if !passed.is_empty() {
        sum_up(passed);
    }
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}
