//! How evenly users load relays, for three ways of choosing among those that a pass shows.
//!
//! `cargo run --release --example relay_choice`. The figures are in `journal/relay-choice.md`.

use rand::distr::Distribution;
use rand::distr::weighted::{Error, WeightedIndex};
use rand::seq::IndexedRandom;
use tollgate_client::choice_weight;
use tollgate_protocol::{Discover, Params, Rate};

const USERS: usize = 2_000_000;

fn main() -> Result<(), Error> {
    let params = Params::for_epoch_ms(600_000);
    let rules: [(&str, &dyn Fn(f64) -> f64); 3] = [
        ("evenly", &|_| 1.0),
        ("by the root", &|score| choice_weight(&params, Some(Rate(score as u64)))),
        ("by score", &|score| score),
    ];
    println!("relays  choice        busiest  idlest  served at 80% load");
    for relays in [4, 6, 20, 80, 1000] {
        // Driftway's range, 20 Mbps to 1 Gbps, with as many relays in each octave.
        let score = |place| 20e6 * 50f64.powf(f64::from(place) / f64::from(relays - 1));
        let scores: Vec<f64> = (0..relays).map(score).collect();
        for (name, rule) in rules {
            let loads = loads(&scores, rule)?;
            // Taken over tenths of the range, since single small relays are mostly noise.
            let tenths = loads
                .chunks(loads.len().div_ceil(10))
                .map(|it| it.iter().sum::<f64>() / it.len() as f64);
            let (idlest, busiest) =
                tenths.fold((f64::MAX, 0f64), |(low, high), it| (low.min(it), high.max(it)));
            let served = loads.iter().zip(&scores).map(|(load, score)| score * load.min(1.0 / 0.8));
            let served = 100.0 * served.sum::<f64>() / scores.iter().sum::<f64>();
            println!("{relays:>6}  {name:<12} {busiest:>8.2} {idlest:>7.2}  {served:.1}%");
        }
    }
    Ok(())
}

/// Each relay's share of users over its share of the capacity.
fn loads(scores: &[f64], rule: &dyn Fn(f64) -> f64) -> Result<Vec<f64>, Error> {
    let (directory, mut dice) = (WeightedIndex::new(scores)?, rand::rng());
    let (total, mut loads) = (scores.iter().sum::<f64>(), vec![0.0; scores.len()]);
    for _ in 0..USERS {
        let mut shown = Vec::new();
        while shown.len() < Discover::RELAYS {
            let relay = directory.sample(&mut dice);
            shown.extend(Some(relay).filter(|it| !shown.contains(it)));
        }
        let chosen = *shown.choose_weighted(&mut dice, |relay| rule(scores[*relay]))?;
        loads[chosen] += total / scores[chosen] / USERS as f64;
    }
    Ok(loads)
}
