//! A censor who wants the list of relays, against the directory's real dealing and the real draw.
//!
//! It has two ways in. Its clients buy passes, and its one prober locates each relay that it is drawn
//! for. No validators run, and nothing is signed, which changes nothing that it learns.

use std::collections::HashSet;
use std::net::Ipv4Addr;
use std::process::ExitCode;

use rand::RngExt;
use rayon::prelude::*;
use tollgate_directory::Dealer;
use tollgate_protocol::testing::payout;
use tollgate_protocol::*;

use crate::rng_seed::RngSeed;
use crate::scenario::lognormal;

/// The network that it is up against, and its means.
#[derive(Clone, Debug, clap::Args)]
pub struct Censor {
    /// How many relays there are.
    #[arg(long, default_value_t = 40_000)]
    relays: usize,
    /// How many probers there are, of equal stake, one of them the censor's.
    #[arg(long, default_value_t = 400)]
    probers: usize,
    /// How many clients the censor runs.
    #[arg(long, default_value_t = 1_000)]
    clients: usize,
    /// How many passes each of them buys.
    #[arg(long, default_value_t = 256)]
    passes: usize,
    /// The share of relays that are replaced in an hour.
    #[arg(long, default_value_t = 0.05)]
    churn_per_hour: f64,
    /// The share of each relay's score that users' traffic fills.
    #[arg(long, default_value_t = 0.1)]
    load: f64,
}

const EPOCHS_AN_HOUR: u64 = 6;

impl Censor {
    /// Prints what it has learnt, as it goes.
    pub fn run(&self) -> anyhow::Result<ExitCode> {
        let params = Params::for_epoch_ms(3_600_000 / EPOCHS_AN_HOUR);
        let stream = &mut RngSeed(1).prng("censor", 0);
        let score = |_| Rate((70e6 * lognormal(0.9, stream)).clamp(20e6, 1e9) as u64);
        let scores: Vec<_> = (0..self.relays).map(score).collect();
        self.buy_passes(&params, &scores);
        self.sit(&params, &scores);
        Ok(ExitCode::SUCCESS)
    }

    /// It buys them all at once, so no relay leaves meanwhile.
    fn buy_passes(&self, params: &Params, scores: &[Rate]) {
        let (dealer, rows) = self.dealer(params, scores);
        let all: Rate = scores.iter().copied().sum();
        let mut known = HashSet::new();
        println!("passes each  credit each  relays known  of capacity");
        for bought in 1..=self.passes {
            let deal = |_| dealer.deal(PublicKey(rand::random()), |_| true);
            known.extend((0..self.clients).into_par_iter().flat_map_iter(deal).collect::<Vec<_>>());
            if bought.is_power_of_two() {
                let listed = rows.iter().filter(|row| known.contains(&row.relay));
                let capacity: Rate = listed.filter_map(|row| row.capacity_bps).sum();
                let credit = Amount(params.pass_fee.0 * bought as u64);
                let count = percent(known.len() as u64, scores.len() as u64);
                let capacity = percent(capacity.0, all.0);
                println!("{bought:>11}  {credit:>11}  {count:>12}  {capacity:>11}");
            }
        }
    }

    /// A dealer of relays with these scores, each in an address block of its own, two in five of them exits.
    fn dealer(&self, params: &Params, scores: &[Rate]) -> (Dealer, Vec<Payout>) {
        let mut dealer = Dealer::new(Digest(rand::random()));
        let mut rows = Vec::new();
        for (place, score) in (0u32..).zip(scores) {
            let relay = RelayId(rand::random());
            dealer.insert(
                relay,
                RoutedPrefix::of(Ipv4Addr::from_bits(place << 16).into()),
                place % 5 < 2,
            );
            let traffic = Rate((score.0 as f64 * self.load) as u64);
            rows.push(payout(relay, Some(*score), traffic.over_ms(params.epoch_ms)));
        }
        dealer.settle(&rows, params.epoch_ms, |_| true);
        (dealer, rows)
    }

    fn sit(&self, params: &Params, scores: &[Rate]) {
        let prober =
            |_| RosterProber::new(ProberId(rand::random()), params.prober_stake, Rate::mbps(1_000));
        let mut probers: Vec<_> = (0..self.probers).map(prober).collect();
        probers.sort_by_key(|prober| prober.id);
        let newcomer =
            |claim| RosterRelay::new(RelayId(rand::random()), claim, AddressTag(rand::random()));
        let mut relays: Vec<_> = scores.iter().copied().map(newcomer).collect();
        let mut known = HashSet::new();
        println!("\nhours with one prober  relays known, of those there now");
        for epoch in 1..=24 * EPOCHS_AN_HOUR {
            let leaves = || rand::rng().random_bool(self.churn_per_hour / EPOCHS_AN_HOUR as f64);
            for relay in relays.iter_mut().filter(|_| leaves()) {
                *relay = newcomer(relay.claim);
            }
            relays.sort_by_key(|relay| relay.id);
            let roster =
                Roster { epoch: Epoch(epoch), relays: relays.clone(), probers: probers.clone() };
            let draw = Draw::new(params, roster, Digest(rand::random()));
            known.extend(
                draw.duties(probers[0].id)
                    .flat_map(|(group, _)| draw.members(group))
                    .map(|member| member.id),
            );
            if epoch % EPOCHS_AN_HOUR == 0 && [1, 3, 6, 12, 24].contains(&(epoch / EPOCHS_AN_HOUR))
            {
                let listed = relays.iter().filter(|relay| known.contains(&relay.id)).count();
                println!(
                    "{:>19}  {:>12}",
                    epoch / EPOCHS_AN_HOUR,
                    percent(listed as u64, relays.len() as u64)
                );
            }
        }
    }
}

fn percent(part: u64, whole: u64) -> String {
    format!("{:.1}%", 100.0 * part as f64 / whole as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Open: see `journal/bugs/bug-j82-censors-and-floods.md`.
    #[test]
    #[should_panic(expected = "the censor has listed most relays")]
    fn a_censor_with_fewer_passes_than_there_are_relays_lists_under_half() {
        let censor = Censor {
            relays: 400,
            probers: 4,
            clients: 1,
            passes: 320,
            churn_per_hour: 0.0,
            load: 0.1,
        };
        let scores = vec![Rate::mbps(70); censor.relays];
        let (dealer, _) = censor.dealer(&Params::for_epoch_ms(600_000), &scores);
        let deal = |_| dealer.deal(PublicKey(rand::random()), |_| true);
        let known: HashSet<_> = (0..censor.passes).flat_map(deal).collect();
        assert!(known.len() < censor.relays / 2, "the censor has listed most relays");
    }
}
