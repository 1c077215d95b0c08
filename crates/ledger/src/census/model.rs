//! The real draw and estimator, against a model of Driftway's 400 probers. Run with `--nocapture` for the table.
//!
//! The ring's probers sign anything for friends, and take honest relays' bytes without signing. Its relays
//! see the draw, stall their users, lose nothing to TCP, and give each link to its luckiest identities.

use tollgate_protocol::census::{FEWEST_PLACES, Offset, PLACES, StakeArc, figure};
use tollgate_protocol::{Amount, Digest, ProberId, Rate, RelayId, RosterProber};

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

/// The ring's tenth of the stake is in `ring` bonds, beside `honest` equal probers.
#[test]
fn attack_split_stake() {
    for (honest, ring) in [(360, 4), (360, 40), (360, 400), (360, 1600), (36, 40), (36, 400)] {
        for identities in [10, 70, 300] {
            let mut all = Vec::new();
            let mut tail = Vec::new();
            for seed in 0..CENSUSES {
                let mut model = Model::new(seed, 10);
                let prober = |index: usize| {
                    let stake = if index < ring { 1_440_000 / ring } else { 9 * 1_440_000 / honest };
                    RosterProber::new(ProberId(Digest::of("prober", &index).0), Amount(stake as u64), Rate::ZERO)
                };
                model.arcs = StakeArc::draw(&Vec::from_iter((0..honest + ring).map(prober)), model.randomness);
                model.ring = ring;
                all.push((0..4).map(|_| model.ring_link(identities)).sum::<u64>() / 4);
                tail.extend((0..20).map(|_| model.honest() * 1000 / PAYLOAD));
            }
            all.sort_unstable();
            tail.sort_unstable();
            println!("{honest} honest, ring in {ring} bonds, {identities} prefixes: mean {} p95 {} worst {}; honest p5 {}", all.iter().sum::<u64>() / CENSUSES / 1000, all[190] / 1000, all[199] / 1000, tail[200]);
        }
    }
}

/// Flow level. Rates are in units of one prober's share of all real capacity. The ring has a tenth of that.
#[test]
fn attack_fill_in_turns() {
    for (stake, quarters) in [(40, 1), (40, 4), (0, 1), (0, 4)] {
        let voids = |link: f64| {
            let mut full = 0;
            for _ in 0..quarters {
                let open = (PROBERS - stake - full) as f64;
                let honest = 0.9 * PROBERS as f64 * 15.0 / 16.0 / open;
                let lacks = 0.8 * link - honest;
                if lacks <= 0.0 { return true; }
                full += (0.1 * PROBERS as f64 / lacks) as usize;
                if 4 * (stake + full) > PROBERS { return true; }
            }
            false
        };
        let safe = (100..1000).map(|it| f64::from(it) / 100.0).find(|&link| !voids(link));
        println!("ring has {stake} of 400 probers, fills in {quarters} quarters: probers need {safe:?} x share");
    }
}
