//! A week of ten-minute epochs with the real draw, lottery and scorer, in which cheats choose when to
//! have a fast link. Run it with `--nocapture` for the figures.
//!
//! Each cheat has a link of 10 Mbps and one of 80 on call. It claims 80, and a token bucket lets its slow
//! link pass every short probe. One prober in ten colludes: it reports 80 for cheats, and 0 for others.

use std::sync::LazyLock;

use tollgate_protocol::testing::Authority;
use tollgate_protocol::{AddressTag, Amount, Digest, RosterProber, RosterRelay, SecretKey};

use super::*;

const EPOCHS: u64 = 7 * 144;
const PREFIXES_PER_TACTIC: usize = 20;
const SLOW: Rate = Rate::mbps(10);
const FAST: Rate = Rate::mbps(80);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Tactic {
    Honest,
    /// Fast when pulls are ordered, and when the roster's scrutiny of it is over `tolerated`.
    OnCall {
        tolerated: u8,
        when_caught: WhenCaught,
    },
    /// Makes its prefix, and so its neighbours, take as many pulls as it can: fast until it has passed
    /// two pulls, and then slow for one.
    Erratic,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum WhenCaught {
    Stays,
    NewKey,
    NewPrefix,
}

/// One operator's relay.
struct Operator {
    tactic: Tactic,
    relay: RosterRelay,
    pulls_passed: u64,
    totals: Totals,
}

/// Sums over epochs.
#[derive(Clone, Copy, Default)]
struct Totals {
    epochs: u64,
    fast_epochs: u64,
    score_bps: u64,
    pulls: u64,
}

impl Totals {
    /// The mean score, in percent of the mean link.
    fn score_percent(&self) -> u64 {
        let link_bps = self.fast_epochs * FAST.0 + (self.epochs - self.fast_epochs) * SLOW.0;
        100 * self.score_bps / link_bps
    }

    /// Milliseconds of pulls in a mean epoch.
    fn pull_ms(&self) -> u64 {
        self.pulls * params().pull_ms / self.epochs
    }
}

static WEEK: LazyLock<BTreeMap<Tactic, Totals>> = LazyLock::new(run_week);

fn params() -> Params {
    Params::for_epoch_ms(600_000)
}

fn on_call(when_caught: WhenCaught) -> impl Iterator<Item = Tactic> {
    (0..=3).map(move |tolerated| Tactic::OnCall { tolerated, when_caught })
}

fn operators() -> Vec<Operator> {
    let cheats = [WhenCaught::Stays, WhenCaught::NewKey, WhenCaught::NewPrefix].map(on_call);
    let tactics = [Tactic::Honest, Tactic::Erratic].into_iter().chain(cheats.into_iter().flatten());
    let mut operators = Vec::new();
    for tactic in tactics {
        for _ in 0..PREFIXES_PER_TACTIC {
            let seed = Digest::of("operator", &(operators.len() as u64));
            let claim = if tactic == Tactic::Honest { SLOW } else { FAST };
            let relay = RosterRelay::new(RelayId(seed.0), claim, AddressTag(seed.prefix()));
            operators.push(Operator { tactic, relay, pulls_passed: 0, totals: Totals::default() });
        }
    }
    operators
}

fn run_week() -> BTreeMap<Tactic, Totals> {
    let params = params();
    let authority = Authority::new(params.clone(), Vec::new());
    let keys = (0..10).map(|seed| SecretKey::from_seed([seed; 32]));
    let keys: BTreeMap<ProberId, _> = keys.map(|key| (key.id(), key)).collect();
    let probers: Vec<_> = keys.keys().map(|&id| RosterProber::new(id, Amount(1), FAST)).collect();
    let colluder = probers[0].id;
    let mut operators = operators();
    let mut scorer = Scorer::default();
    for epoch in (1..=EPOCHS).map(Epoch) {
        operators.sort_by_key(|operator| operator.relay.id);
        let relays = operators.iter().map(|operator| operator.relay).collect();
        let roster = scorer.freeze(
            &params,
            Version::NEWEST,
            Roster { epoch, relays, probers: probers.clone() },
        );
        scorer.draw(&params, &authority.certify(roster.beacon())).unwrap();
        let draw = scorer.committees().unwrap().clone();
        for (&prober, key) in &keys {
            scorer.lotteries.insert(prober, Lottery::enter(key, draw.randomness()));
        }
        for (operator, listed) in operators.iter().zip(&roster.relays) {
            for prober in draw.committee(draw.group_of(listed.id).unwrap()) {
                let pull_bps = match operator.tactic {
                    Tactic::Honest if prober == colluder => Rate::ZERO,
                    _ if prober == colluder || operator.is_fast(listed) => FAST,
                    _ => SLOW,
                };
                let report = Report {
                    relay: listed.id,
                    bps: listed.claim,
                    status: ProbeStatus::Measured,
                    pull_bps: Some(pull_bps),
                };
                scorer.report(&params, prober, epoch, &report).unwrap();
            }
        }
        let rows = scorer.settle(&params, Version::NEWEST).measurements;
        for ((operator, listed), row) in operators.iter_mut().zip(&roster.relays).zip(&rows) {
            operator.read(listed, row);
        }
    }
    summarise(&operators)
}

impl Operator {
    fn is_fast(&self, listed: &RosterRelay) -> bool {
        match self.tactic {
            Tactic::Honest => false,
            Tactic::OnCall { tolerated, .. } => listed.pulls > 0 || listed.scrutiny > tolerated,
            Tactic::Erratic => self.pulls_passed < 2,
        }
    }

    /// Counts an epoch, and reacts to its row.
    fn read(&mut self, listed: &RosterRelay, row: &Measurement) {
        let pulls: Vec<_> = row.reports.iter().filter_map(|report| report.pull_bps).collect();
        self.totals.epochs += 1;
        self.totals.fast_epochs += u64::from(self.is_fast(listed));
        self.totals.score_bps += row.capacity_bps.unwrap_or_default().0;
        self.totals.pulls += pulls.len() as u64;
        if !pulls.contains(&SLOW) {
            self.pulls_passed += pulls.len() as u64;
            return;
        }
        self.pulls_passed = 0;
        let Tactic::OnCall { when_caught, .. } = self.tactic else { return };
        let seed = Digest::of("next key", &self.relay.id);
        if when_caught != WhenCaught::Stays {
            self.relay.id = RelayId(seed.0);
        }
        if when_caught == WhenCaught::NewPrefix {
            self.relay.tag = AddressTag(seed.prefix());
        }
    }
}

fn summarise(operators: &[Operator]) -> BTreeMap<Tactic, Totals> {
    let mut sums = BTreeMap::<_, Totals>::new();
    for Operator { tactic, totals, .. } in operators {
        let sum = sums.entry(*tactic).or_default();
        sum.epochs += totals.epochs;
        sum.fast_epochs += totals.fast_epochs;
        sum.score_bps += totals.score_bps;
        sum.pulls += totals.pulls;
    }
    for (tactic, sum) in &sums {
        println!(
            "{tactic:?}: fast in {} epochs of 1000; scores {}% of its slow link and {}% of its mean link; {} ms of pulls an epoch",
            1000 * sum.fast_epochs / sum.epochs,
            100 * sum.score_bps / sum.epochs / SLOW.0,
            sum.score_percent(),
            sum.pull_ms(),
        );
    }
    sums
}

#[test]
fn a_fast_link_on_call_scores_under_two_and_a_half_times_the_mean_link_even_with_new_keys() {
    for tactic in on_call(WhenCaught::Stays).chain(on_call(WhenCaught::NewKey)) {
        assert!(WEEK[&tactic].score_percent() < 250, "{tactic:?}");
    }
}

#[test]
fn an_honest_relay_keeps_its_score_for_few_pulls_though_a_tenth_of_them_are_lies() {
    let honest = WEEK[&Tactic::Honest];
    assert!(honest.score_percent() >= 97 && honest.pull_ms() < 2_700);
}

#[test]
fn an_erratic_relay_costs_its_prefix_a_bounded_number_of_pulls() {
    assert!(WEEK[&Tactic::Erratic].pull_ms() < 6_000);
}

/// The bound that the threat model states. The goal of 125% is missed: see journal/bugs/bug-n43-inflated-scores.md.
#[test]
fn a_fast_link_on_call_that_keeps_its_key_scores_at_most_220_percent_of_the_mean_link() {
    assert_a_link_on_call_scores_at_most(220);
}

/// Open: journal/bugs/bug-n43-inflated-scores.md.
#[test]
#[should_panic(expected = "of its mean link")]
fn a_fast_link_on_call_scores_within_a_quarter_of_the_mean_link() {
    assert_a_link_on_call_scores_at_most(125);
}

fn assert_a_link_on_call_scores_at_most(most_percent: u64) {
    for tactic in on_call(WhenCaught::Stays) {
        let percent = WEEK[&tactic].score_percent();
        assert!(percent <= most_percent, "{tactic:?} scores {percent}% of its mean link");
    }
}
