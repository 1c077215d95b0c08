//! Times the ledger's part in a census of 200,000 relays by 2,000 probers, beside an epoch with none.
//!
//! A tenth of the probers report nothing, and every relay appeals against them. No signature is checked.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::{Block, Event, Executed, Ledger, Preload};
use tollgate_protocol::census::*;
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;

const RELAYS: u64 = 200_000;
const PROBERS: u64 = 2_000;
const SPEED: Rate = Rate::mbps(70);

struct Timed {
    ledger: Ledger,
    network: Network,
    height: u64,
    now: Timestamp,
}

fn main() {
    let authority = Authority::new(Params::for_epoch_ms(600_000), Vec::new());
    let network = authority.network().clone();
    let mut timed = Timed { ledger: found(&network), network, height: 0, now: Timestamp(0) };
    let mut has_census = false;
    loop {
        timed.now = timed.now.plus_ms(1_000);
        let (executed, took) = timed.block(Vec::new());
        for event in executed.events {
            match event {
                Event::Settled(settlement) => {
                    let bytes = codec::encode(&settlement.measurements).len() as u64;
                    println!(
                        "epoch {} settled in {took:.2?}, with {} of rows",
                        settlement.summary.epoch,
                        ByteCount(bytes)
                    );
                    if has_census {
                        return println!(
                            "{}",
                            settlement.measurements[0]
                                .census
                                .explanation(Some(SPEED), settlement.payouts[0].dealt_bps)
                        );
                    }
                }
                Event::Frozen(roster) => {
                    timed
                        .run("draw", vec![Transaction::Beacon(authority.certify(roster.beacon()))]);
                    has_census = timed.ledger.census().is_some();
                    if has_census {
                        census(&mut timed, &roster);
                    }
                }
                _ => {}
            }
        }
    }
}

impl Timed {
    fn block(&mut self, transactions: Vec<Transaction>) -> (Executed, Duration) {
        self.height += 1;
        let block = Block {
            height: self.height,
            time: self.now,
            drained: true,
            transactions: &Transaction::check_prevalidated(&self.network, transactions),
        };
        let began = Instant::now();
        (self.ledger.execute(&block), began.elapsed())
    }

    fn run(&mut self, name: &str, transactions: Vec<Transaction>) {
        let bytes = ByteCount(codec::encode(&transactions).len() as u64);
        let took: Duration = transactions.chunks(256).map(|part| self.block(part.to_vec()).1).sum();
        println!("  {name}: {took:.2?} for {} transactions of {bytes}", transactions.len());
    }
}

fn found(network: &Network) -> Ledger {
    let mut preload = Preload::new(network);
    for prober in 0..PROBERS {
        preload.prober(
            ProberId(Digest::of("prober", &prober).0),
            network.params().prober_stake,
            Rate::mbps(12_000),
        );
    }
    for number in 0..RELAYS {
        let relay = RelayId(Digest::of("relay", &number).0);
        preload.relay(relay, SPEED, AddressTag(u128::from(number).to_be_bytes()));
        preload.score(relay, SPEED);
    }
    let mut bytes = Vec::new();
    preload.finish().write(&mut bytes).expect("memory takes any write");
    Ledger::restore(network, &*bytes).expect("it was just written").0
}

fn census(timed: &mut Timed, roster: &Roster) {
    let epoch = roster.epoch;
    let count = timed.ledger.census().expect("the epoch has one");
    let tickets =
        Vec::from_iter(roster.probers.iter().filter_map(|prober| count.ticket(epoch, prober.id)));
    let offsets = Vec::from_iter(
        roster.relays.iter().map(|relay| Offset::of(tickets[0].randomness, relay.id)),
    );
    let place = Rate(SPEED.0 / PLACES as u64);
    let mut totals = Vec::new();
    let mut denied = vec![Vec::new(); offsets.len()];
    for (index, ticket) in tickets.iter().enumerate() {
        let key = ticket.prober.key();
        let mut places_bps = Vec::new();
        for relay in
            (0..offsets.len()).filter(|&relay| !ticket.arc.places(offsets[relay]).is_empty())
        {
            if index % 10 > 0 {
                places_bps.push((relay as u32, place.0 as u32));
                continue;
            }
            let tally =
                Tally { epoch, relay: roster.relays[relay].id, bytes: place.over_ms(16_000) };
            denied[relay].push(ProberTally {
                key: unsigned(key, TallyKey { epoch, key }),
                tally: unsigned(key, tally),
            });
        }
        let reports = CensusReport::of_totals(epoch, SinkState::HadRoom, places_bps).into_iter();
        totals.extend(reports.map(|report| Transaction::Census(unsigned(key, report))));
    }
    timed.run("totals", totals);
    let read = |relay: &RosterRelay| Transaction::query(Query::Counted(epoch, relay.id));
    timed.run("reads", roster.relays.iter().map(read).collect());
    let appeal = |(relay, tallies): (&RosterRelay, _)| {
        Transaction::Census(unsigned(
            relay.id.key(),
            CensusReport { epoch, findings: Findings::Appeals(tallies) },
        ))
    };
    timed.run("appeals", roster.relays.iter().zip(denied).map(appeal).collect());
}

fn unsigned<T: BorshSerialize + BorshDeserialize>(signer: PublicKey, statement: T) -> Signed<T> {
    borsh::from_slice(&codec::encode(&(signer, statement, Signature([0; 64]))))
        .expect("a signed statement is these three")
}
