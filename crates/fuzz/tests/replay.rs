//! Every input that ever broke a target, and a sample of mutations that needs no fuzzer.

use std::fs;
use std::path::Path;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tollgate_fuzz::TARGETS;
use tollgate_protocol::codec::most_memory;

#[test]
fn nothing_that_was_found_comes_back() {
    let findings = Path::new(env!("CARGO_MANIFEST_DIR")).join("findings");
    for target in TARGETS {
        for finding in fs::read_dir(findings.join(target.name)).into_iter().flatten().flatten() {
            println!("{}", finding.path().display());
            target.feed(&fs::read(finding.path()).unwrap());
        }
    }
}

#[test]
fn every_target_takes_its_seeds_garbled_and_cut() {
    for target in TARGETS {
        let seeds = (target.seeds)();
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        seeds.iter().for_each(|seed| _ = target.feed(seed));
        for _ in 0..200 {
            let mut input = seeds.choose(&mut rng).unwrap().clone();
            for _ in 0..rng.random_range(1..4) {
                let place = rng.random_range(0..input.len());
                input[place] = *[0, 1, 127, 255, rng.random()].choose(&mut rng).unwrap();
            }
            input.truncate(rng.random_range(0..8 * input.len()));
            target.feed(&input);
        }
    }
}

/// Zeros are the shortest items of most lists, such as `None`.
#[test]
fn no_list_in_a_message_takes_more_memory_than_its_length_allows() {
    const ITEMS: u32 = 200_000;
    let decoders = ["request", "reply", "peer_message", "engine"];
    for target in TARGETS.iter().filter(|target| decoders.contains(&target.name)) {
        for seed in (target.seeds)() {
            for place in 0..seed.len().min(400) {
                let mut input = [&seed[..place], &ITEMS.to_le_bytes()].concat();
                input.resize(input.len() + 2 * ITEMS as usize, 0);
                let peak = target.feed(&input);
                assert!(
                    peak <= 2 * most_memory(input.len()),
                    "{}, at {place}: {peak}",
                    target.name
                );
            }
        }
    }
}
