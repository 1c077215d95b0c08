//! The real draw and estimator, against a model of Driftway's 400 probers. Run with `--nocapture` for the table.
//!
//! The ring's probers sign anything for friends, and take honest relays' bytes without signing. Its relays
//! see the draw, stall their users, lose nothing to TCP, and give each link to its luckiest identities.

use tollgate_protocol::census::{FEWEST_PLACES, Offset, PLACES, StakeArc};
use tollgate_protocol::{Amount, Digest, ProberId, Rate, RelayId, RosterProber};

use super::figure;

const PROBERS: usize = 400;
const CENSUSES: u64 = 200;
/// A link's shaped rate, and its payload, which is what a perfect score would be.
const LINK: u64 = 1_000_000;
const PAYLOAD: u64 = 955_000;

/// One census, in which the first probers are the ring's.
struct Model {
    randomness: Digest,
    arcs: Vec<StakeArc>,
    ring: usize,
    rolls: u64,
}

impl Model {
    fn new(seed: u64, ring_percent: usize) -> Self {
        let prober = |index| {
            RosterProber::new(ProberId(Digest::of("prober", &index).0), Amount(1), Rate::ZERO)
        };
        let randomness = Digest::of("beacon", &seed);
        let arcs = StakeArc::draw(&Vec::from_iter((0..PROBERS).map(prober)), randomness);
        Self { randomness, arcs, ring: PROBERS * ring_percent / 100, rolls: 0 }
    }

    fn roll(&mut self) -> Digest {
        self.rolls += 1;
        Digest::of("roll", &(self.randomness, self.rolls))
    }

    fn below(&mut self, bound: u64) -> u64 {
        u64::from_le_bytes(self.roll().prefix()) % bound
    }

    /// How many of a new relay's places the ring holds, and how many the 2% of probers that are down.
    fn draw(&mut self) -> (usize, usize) {
        let offset = Offset::of(self.randomness, RelayId(self.roll().0));
        let held = |arcs: &[StakeArc]| arcs.iter().map(|arc| arc.places(offset).len()).sum();
        (held(&self.arcs[..self.ring]), held(&self.arcs[self.ring..][..PROBERS / 50]))
    }

    /// What one link with so many identities is dealt by.
    fn ring_link(&mut self, identities: usize) -> u64 {
        let mut friends = Vec::from_iter((0..identities).map(|_| self.draw().0));
        friends.sort_unstable();
        let mut left = PAYLOAD;
        let mut dealt = 0;
        while let Some(friends) =
            friends.pop().filter(|&friends| left > 0 || friends >= FEWEST_PLACES)
        {
            let feed = |fed: usize| {
                let mut places = [0; PLACES];
                places[..friends].fill(u32::MAX);
                places[friends..][..fed].fill((PAYLOAD / fed as u64) as u32);
                figure(&places).0
            };
            let best = (1..=PLACES - friends).map(feed).max().unwrap_or(u64::MAX);
            let spent = left.min(PAYLOAD * PAYLOAD / best);
            dealt += if friends >= FEWEST_PLACES { PAYLOAD } else { spent * best / PAYLOAD };
            left -= spent;
        }
        dealt
    }

    /// What an honest relay is dealt by. Its users take up to 1/8, TCP loses up to 5%, and 2% of its sinks
    /// cannot reach it. Each of the ring's takes the 1.1 s in 16 that it need not sign for.
    fn honest(&mut self) -> u64 {
        let (hostile, down) = self.draw();
        let fed = (hostile + down..PLACES).filter(|_| self.below(50) > 0).count();
        let room =
            (PAYLOAD - self.below(PAYLOAD / 8) - self.below(PAYLOAD / 20)).min(PAYLOAD / 16 * 15);
        let room = room - PAYLOAD * hostile as u64 / PLACES as u64 * 11 / 160;
        let mut places = [0; PLACES];
        places[..fed].fill((room / fed.max(FEWEST_PLACES) as u64) as u32);
        figure(&places).0.min(PAYLOAD)
    }
}

/// Each census's figures in thousandths of the link, in order.
fn sample(ring_percent: usize, each: usize, figure: impl Fn(&mut Model) -> u64) -> Vec<u64> {
    let mut all = Vec::new();
    for seed in 0..CENSUSES {
        let mut model = Model::new(seed, ring_percent);
        all.extend((0..each).map(|_| figure(&mut model) * 1_000 / LINK));
    }
    all.sort_unstable();
    all
}

/// The mean over censuses of what a ring of 4 links is dealt by.
fn ring(percent: usize, identities: usize) -> u64 {
    let all =
        sample(percent, 1, |model| (0..4).map(|_| model.ring_link(identities)).sum::<u64>() / 4);
    let mean = all.iter().sum::<u64>() / CENSUSES;
    let [p95, worst] = [all[all.len() * 95 / 100], all[all.len() - 1]];
    println!(
        "{percent}% of stake, {identities} prefixes: mean {mean}, 95th percentile {p95}, worst {worst}"
    );
    mean
}

#[test]
fn one_link_is_dealt_about_one_and_a_half_times_itself_in_any_number_of_prefixes() {
    for (identities, most) in [(10, 1_500), (70, 1_650), (300, 1_650)] {
        assert!((1_300..=most).contains(&ring(10, identities)));
    }
}

#[test]
fn a_ring_gains_with_its_stake_and_without_any_only_by_stalling_its_users() {
    assert!(ring(0, 10).abs_diff(PAYLOAD * 7 / 6 / 1_000) <= 1);
    for (percent, most) in [(5, 1_350), (15, 1_700), (20, 2_000)] {
        assert!(ring(percent, 10) <= most);
    }
}

#[test]
fn a_tenth_of_the_stake_that_signs_for_nothing_cuts_hardly_any_honest_relay() {
    for percent in [0, 10, 20] {
        let all = sample(percent, 50, Model::honest);
        let [p1, p5, p50] =
            [1, 5, 50].map(|percentile| all[all.len() * percentile / 100] * LINK / PAYLOAD);
        println!("{percent}% of stake: percentiles 1, 5 and 50 of the score are {p1}, {p5}, {p50}");
        let least = if percent <= 10 { 940 } else { 800 };
        assert!(p5 >= least && p50 == 1_000);
    }
}
