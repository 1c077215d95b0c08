//! Tells probes from users by what a relay can see, with boosted decision trees.
//!
//! Reports name their channels, so once an epoch is over a relay that can read the log knows which
//! of its flows were probes. Those are the labels. What it has learnt of an address or a destination
//! is only ever taken from epochs before the flow that is being judged.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;

use gbdt::config::Config;
use gbdt::decision_tree::Data;
use gbdt::gradient_boost::GBDT;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use crate::scenario::Signal;

/// A channel's traffic at one moment, as its relay sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FlowSample {
    /// Which relay, by its place in the population.
    pub relay: usize,
    /// The same for every flow sample of one channel.
    pub flow: u64,
    /// When, in epochs.
    pub epoch: f64,
    /// Whether it was a prober's. The relay may look only after the epoch.
    pub probe: bool,
    /// Where it came from.
    pub address: IpAddr,
    /// Where it was going.
    pub destination: String,
    /// The channel's deposit, and its age in seconds when it was first used.
    pub payer: [f32; 2],
    /// Seconds since the channel's first stream and since its last byte; its streams so far and
    /// still open; its bytes down and up; and this stream's bytes down and up.
    pub shape: [f32; 8],
}

/// A trained relay.
pub struct Classifier {
    signals: Vec<Signal>,
    place_counts: PlaceCounts,
    trees: GBDT,
    threshold: f32,
}

impl Classifier {
    /// Enough to learn from in about a second.
    const MAX_OF_A_KIND: usize = 3_000;
    /// A score needs most probes at full speed from end to end, so few may be missed.
    const MISSED_PROBES: f64 = 0.05;

    /// Learns from past flow samples, if they have both kinds. With no signals named, it uses them all.
    /// Addresses and destinations are remembered only where `pooled` relays saw them.
    pub fn train(
        past: &[FlowSample],
        signals: &[Signal],
        pooled: impl Fn(usize) -> bool,
    ) -> Option<Self> {
        let mut place_counts = PlaceCounts::default();
        let mut kinds = [Vec::new(), Vec::new()];
        for flow_samples in by_epoch(past).into_values() {
            for flow_sample in &flow_samples {
                kinds[usize::from(flow_sample.probe)].push(features(
                    flow_sample,
                    &place_counts,
                    signals,
                ));
            }
            for sample in flow_samples.into_iter().filter(|sample| pooled(sample.relay)) {
                place_counts.learn(sample);
            }
        }
        let mut samples = Vec::new();
        for (kind, label) in kinds.iter_mut().zip([0.0, 1.0]) {
            kind.shuffle(&mut rand::rng());
            kind.truncate(Self::MAX_OF_A_KIND);
            let weight = Self::MAX_OF_A_KIND as f32 / kind.len() as f32;
            samples.extend(
                kind.iter().map(|row| Data::new_training_data(row.clone(), weight, label, None)),
            );
        }
        let mut config = Config::new();
        config.set_feature_size(kinds[0].first()?.len());
        config.set_max_depth(5);
        config.set_min_leaf_size(8);
        config.set_iterations(40);
        config.set_shrinkage(0.2);
        let mut trees = GBDT::new(&config);
        kinds[1].first()?;
        trees.fit(&mut samples);

        let [_, probes] = kinds;
        let mut scores =
            trees.predict(&probes.into_iter().map(|row| Data::new_test_data(row, None)).collect());
        scores.sort_by(f32::total_cmp);
        let threshold = scores[(scores.len() as f64 * Self::MISSED_PROBES) as usize];
        Some(Self { signals: signals.into(), place_counts, trees, threshold })
    }

    /// Whether to treat this as a probe.
    pub fn suspects(&self, flow_sample: &FlowSample) -> bool {
        self.score(flow_sample) >= self.threshold
    }

    fn score(&self, flow_sample: &FlowSample) -> f32 {
        let features = features(flow_sample, &self.place_counts, &self.signals);
        self.trees.predict(&vec![Data::new_test_data(features, None)])[0]
    }
}

/// The chance that a probe's flow scores above a user's, among flows that began after the middle of
/// the run, for a classifier trained on those before.
pub fn auc(all: &[FlowSample], signals: &[Signal], pooled: impl Fn(usize) -> bool) -> Option<f64> {
    let probed = || all.iter().filter(|sample| sample.probe).map(|sample| sample.epoch);
    let middle = ((probed().reduce(f64::min)? + probed().reduce(f64::max)?) / 2.0).round();
    let (past, held_out): (Vec<_>, Vec<_>) =
        all.iter().cloned().partition(|sample| sample.epoch < middle);
    let mut classifier = Classifier::train(&past, signals, &pooled)?;
    let trained_on: std::collections::HashSet<_> = past.iter().map(|sample| sample.flow).collect();
    let mut flows = HashMap::<_, (f64, f64)>::new();
    for flow_samples in by_epoch(&held_out).into_values() {
        for flow_sample in flow_samples.iter().filter(|sample| !trained_on.contains(&sample.flow)) {
            let (sum, count) = flows.entry((flow_sample.flow, flow_sample.probe)).or_default();
            *sum += f64::from(classifier.score(flow_sample));
            *count += 1.0;
        }
        for sample in flow_samples.into_iter().filter(|sample| pooled(sample.relay)) {
            classifier.place_counts.learn(sample);
        }
    }
    let scores = |probe| {
        let kind = flows.iter().filter(|((_, is_probe), _)| *is_probe == probe);
        kind.map(|(_, (sum, count))| sum / count).collect::<Vec<_>>()
    };
    let probes = scores(true);
    let mut users = scores(false);
    users.sort_by(f64::total_cmp);
    let beaten = |&probe: &f64| {
        users.partition_point(|&user| user < probe) + users.partition_point(|&user| user <= probe)
    };
    let halves: usize = probes.iter().map(beaten).sum();
    crate::measures::ratio(halves as f64 / 2.0, (probes.len() * users.len()) as f64)
}

/// How often users, and how often probes, have been seen at each place.
#[derive(Default)]
struct PlaceCounts(HashMap<String, [f32; 2]>);

impl PlaceCounts {
    fn learn(&mut self, flow_sample: &FlowSample) {
        for place in places(flow_sample) {
            self.0.entry(place).or_default()[usize::from(flow_sample.probe)] += 1.0;
        }
    }

    /// From -1 for a place of users alone to 1 for one of probes, and 0 for a new one.
    fn leaning(&self, place: &str) -> f32 {
        self.0.get(place).map_or(0.0, |[users, probes]| (probes - users) / (probes + users))
    }
}

/// The address, its /24 and its /16, and the destination.
fn places(flow_sample: &FlowSample) -> [String; 4] {
    let address = flow_sample.address.to_string();
    let prefix = |parts| address.split('.').take(parts).collect::<Vec<_>>().join(".");
    [prefix(4), prefix(3), prefix(2), format!("to {}", flow_sample.destination)]
}

fn features(flow_sample: &FlowSample, place_counts: &PlaceCounts, signals: &[Signal]) -> Vec<f32> {
    let leanings = places(flow_sample).map(|place| place_counts.leaning(&place));
    let all = [
        (Signal::SourceAddress, &leanings[..3]),
        (Signal::Destination, &leanings[3..]),
        (Signal::PayerHistory, &flow_sample.payer),
        (Signal::FlowShape, &flow_sample.shape),
        (Signal::TimeInEpoch, &[flow_sample.epoch.fract() as f32]),
    ];
    let seen = |(signal, values): (Signal, &[f32])| {
        let heeded = signals.is_empty() || signals.contains(&signal);
        values.iter().map(move |&value| if heeded { value } else { 0.0 }).collect::<Vec<_>>()
    };
    all.into_iter().flat_map(seen).collect()
}

fn by_epoch(flow_samples: &[FlowSample]) -> BTreeMap<u64, Vec<&FlowSample>> {
    let mut epochs = BTreeMap::<_, Vec<_>>::new();
    for sample in flow_samples.iter() {
        epochs.entry(sample.epoch as u64).or_default().push(sample);
    }
    epochs
}

#[cfg(test)]
mod tests {
    use rand::RngExt;

    use super::*;
    use crate::rng_seed::RngSeed;

    /// Flows that are alike in everything, until the probes are given a tell.
    fn flows(tell: impl Fn(&mut FlowSample)) -> Vec<FlowSample> {
        let stream = &mut RngSeed(1).prng("flows", 0);
        let flow = |flow| {
            let mut flow_sample = FlowSample {
                relay: 0,
                flow,
                epoch: stream.random_range(0.0..6.0),
                probe: flow % 3 == 0,
                address: stream.random::<[u8; 4]>().into(),
                destination: "origin".into(),
                payer: stream.random(),
                shape: stream.random(),
            };
            if flow_sample.probe {
                tell(&mut flow_sample);
            }
            flow_sample
        };
        (0..4_000).map(flow).collect()
    }

    #[test]
    fn probes_that_look_like_users_are_told_no_better_than_by_chance() {
        let auc = auc(&flows(|_| ()), &[], |_| true).unwrap();
        assert!((0.43..0.57).contains(&auc), "{auc}");
    }

    #[test]
    fn each_signal_gives_away_a_probe_that_is_careless_of_it_and_no_other_signal_does() {
        let tells: [(_, fn(&mut FlowSample)); 5] = [
            (Signal::SourceAddress, |sample| {
                sample.address = [11, 32, 7, sample.flow as u8].into()
            }),
            (Signal::Destination, |sample| sample.destination = "speed test".into()),
            (Signal::PayerHistory, |sample| sample.payer[1] = 0.0),
            (Signal::FlowShape, |sample| sample.shape[3] = 8.0),
            (Signal::TimeInEpoch, |sample| sample.epoch = sample.epoch.floor() + 0.5),
        ];
        for (place, (signal, tell)) in tells.into_iter().enumerate() {
            let flows = flows(tell);
            let other = tells[(place + 1) % tells.len()].0;
            assert!(auc(&flows, &[signal], |_| true).unwrap() > 0.95, "{signal:?}");
            assert!(auc(&flows, &[other], |_| true).unwrap() < 0.6, "{other:?}");
        }
    }
}
