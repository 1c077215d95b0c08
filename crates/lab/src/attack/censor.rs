//! A censor who wants the list of relays, against the real directory and the real draw.
//!
//! It has two ways in. Its clients buy passes, and its one seat locates each relay that it is drawn
//! for. No validators run: a test authority certifies for them, which changes nothing that it learns.

use std::collections::HashSet;
use std::process::ExitCode;

use anyhow::Context;
use rand::RngExt;
use rayon::prelude::*;
use tollgate_directory::{Directory, DirectorySecret};
use tollgate_protocol::merkle::Tree;
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;

use crate::dice::Dice;
use crate::scenario::lognormal;

/// The network that it is up against, and its means.
#[derive(Clone, Debug, clap::Args)]
pub struct Censor {
    /// How many relays there are.
    #[arg(long, default_value_t = 40_000)]
    relays: usize,
    /// How many seats there are, of equal stake, one of them the censor's.
    #[arg(long, default_value_t = 400)]
    seats: usize,
    /// How many clients the censor runs.
    #[arg(long, default_value_t = 1_000)]
    clients: usize,
    /// How many passes each of them buys.
    #[arg(long, default_value_t = 256)]
    passes: usize,
    /// The share of relays that are replaced in an hour.
    #[arg(long, default_value_t = 0.05)]
    churn_per_hour: f64,
}

const EPOCHS_AN_HOUR: u64 = 6;

impl Censor {
    /// Prints what it has learnt, as it goes.
    pub fn run(&self) -> anyhow::Result<ExitCode> {
        let authority =
            Authority::new(Params::for_epoch_ms(3_600_000 / EPOCHS_AN_HOUR), Vec::new());
        let stream = &mut Dice(1).stream("censor", 0);
        let score = |_| Rate((70e6 * lognormal(0.9, stream)).clamp(20e6, 1e9) as u64);
        let scores: Vec<_> = (0..self.relays).map(score).collect();
        self.buy_passes(&authority, &scores)?;
        self.sit(authority.network().params(), &scores);
        Ok(ExitCode::SUCCESS)
    }

    /// It buys them all at once, so no relay leaves meanwhile.
    fn buy_passes(&self, authority: &Authority, scores: &[Rate]) -> anyhow::Result<()> {
        let (network, now) = (authority.network(), Timestamp(0));
        let (directory, rows) = directory(authority, scores)?;
        let all: Rate = scores.iter().copied().sum();
        let mut known = HashSet::new();
        println!("passes each  credit each  relays known  of capacity");
        for bought in 1..=self.passes {
            let keys: Vec<_> = (0..self.clients).map(|_| SecretKey::generate()).collect();
            let pass = |key: &SecretKey| Outcome {
                transaction: Digest::ZERO,
                fact: Fact::Pass(key.public()),
            };
            let outcomes: Vec<_> = keys.iter().map(pass).collect();
            let tree = Tree::new(&outcomes);
            let block = Checkpoint {
                height: 1,
                time: now,
                epoch: Epoch(0),
                epoch_ends: now,
                settled: None,
                outcomes: tree.root(),
            };
            let block = authority.certify(block);
            let discover = |(place, (key, outcome))| {
                let pass = Proof::new(outcome, tree.path(place)?, block.clone());
                directory.discover(&Signed::new(network.id(), key, Discover { pass }), now).ok()
            };
            let shown: Option<Vec<_>> =
                keys.par_iter().zip(outcomes).enumerate().map(discover).collect();
            known.extend(
                shown
                    .context("a pass was refused")?
                    .iter()
                    .flatten()
                    .map(Signed::signer::<RelayId>),
            );
            if bought.is_power_of_two() {
                let listed = rows.iter().filter(|row| known.contains(&row.relay));
                let capacity: Rate = listed.filter_map(|row| row.capacity_bps).sum();
                let credit = Amount(network.params().pass_fee.0 * bought as u64);
                let (count, capacity) =
                    (percent(known.len() as u64, scores.len() as u64), percent(capacity.0, all.0));
                println!("{bought:>11}  {credit:>11}  {count:>12}  {capacity:>11}");
            }
        }
        Ok(())
    }

    fn sit(&self, params: &Params, scores: &[Rate]) {
        let seat =
            |_| RosterSeat::new(SeatId(rand::random()), params.seat_stake, Rate::mbps(1_000));
        let mut seats: Vec<_> = (0..self.seats).map(seat).collect();
        seats.sort_by_key(|seat| seat.id);
        let newcomer =
            |claim| RosterRelay::new(RelayId(rand::random()), claim, AddressTag(rand::random()));
        let mut relays: Vec<_> = scores.iter().copied().map(newcomer).collect();
        let mut known = HashSet::new();
        println!("\nhours with one seat  relays known, of those there now");
        for epoch in 1..=24 * EPOCHS_AN_HOUR {
            let leaves = || rand::rng().random_bool(self.churn_per_hour / EPOCHS_AN_HOUR as f64);
            relays.iter_mut().filter(|_| leaves()).for_each(|relay| *relay = newcomer(relay.claim));
            relays.sort_by_key(|relay| relay.id);
            let roster =
                Roster { epoch: Epoch(epoch), relays: relays.clone(), seats: seats.clone() };
            let draw = Draw::new(params, roster, Digest(rand::random()));
            known.extend(
                draw.duties(seats[0].id).flat_map(|(group, _)| draw.members(group)).map(|it| it.id),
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

/// A directory of relays with these scores, two in five of them exits.
fn directory(authority: &Authority, scores: &[Rate]) -> anyhow::Result<(Directory, Vec<Payout>)> {
    let (network, address) = (authority.network(), ([192, 0, 2, 1], 443).into());
    let mut directory = Directory::new(network.clone());
    directory.unlock(&authority.certify(DirectorySecret));
    let (prefix, mut rows) = (authority.certify(Prefix::of([192, 0, 2, 1].into())), Vec::new());
    for (place, &score) in scores.iter().enumerate() {
        let key = SecretKey::generate();
        let contact = Contact {
            relay: key.id(),
            address,
            pin: Digest::ZERO,
            knock: Knock([0; 16]),
            via: None,
        };
        let descriptor = Descriptor {
            contact,
            exit: (place % 5 < 2).then(Default::default),
            prefix: prefix.clone(),
            serial: 1,
        };
        directory.announce(Signed::new(network.id(), &key, descriptor), |_| true, Timestamp(0))?;
        rows.push(Payout {
            relay: key.id(),
            signed_bytes: ByteCount::ZERO,
            probe_bytes: ByteCount::ZERO,
            returned_bytes: ByteCount::ZERO,
            paid_bytes: ByteCount::ZERO,
            burned_bytes: ByteCount::ZERO,
            held_bytes: ByteCount::ZERO,
            spare_cap_bytes: ByteCount::ZERO,
            amount: Amount::ZERO,
            fee: Amount::ZERO,
            capacity_bps: Some(score),
            measured_epoch: Some(Epoch(0)),
        });
    }
    directory.settle(&rows, |_| true, Timestamp(0));
    Ok((directory, rows))
}

fn percent(part: u64, whole: u64) -> String {
    format!("{:.1}%", 100.0 * part as f64 / whole as f64)
}
