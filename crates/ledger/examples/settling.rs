//! Times the blocks that settle an epoch and draw the next. Every relay's payout waits for the first.
//!
//! It takes the number of relays, which is Driftway's by default. After that, `unaided` leaves all the work to the blocks.
//!
//! Each relay is probed by its whole committee and saves one receipt. The root that is printed
//! depends on every row, so it shows whether a change to the ledger has changed any.

use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_ledger::{Block, Chore, Event, Executed, Ledger, Preload};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;

const RELAYS: u64 = 40_000;
const RELAYS_PER_PROBER: u64 = 100;
const EPOCHS: u64 = 3;
const EPOCH_S: u64 = 600;
const SPEED: Rate = Rate::mbps(70);
const PROBE_BYTES: ByteCount = ByteCount(4 << 20);

fn main() {
    let authority = Authority::new(Params::for_epoch_ms(EPOCH_S * 1000), Vec::new());
    let network = authority.network();
    let relays =
        std::env::args().nth(1).map_or(RELAYS, |it| it.parse().expect("a number of relays"));
    let is_aided = std::env::args().nth(2).is_none();
    let mut ledger = found(network, relays);
    let mut transactions = Vec::new();
    for second in 0.. {
        let block = Block {
            height: second + 1,
            time: Timestamp(second * 1000),
            drained: true,
            transactions: &Transaction::check_prevalidated(
                network,
                std::mem::take(&mut transactions),
            ),
        };
        let began = Instant::now();
        let Executed { events, .. } = ledger.execute(&block);
        let took = began.elapsed();
        let beside = |name, chore: Option<Chore>| {
            let began = Instant::now();
            if let Some(chore) = chore.filter(|_| is_aided) {
                chore.run();
                println!("  {name} beside the log: {:.0?}", began.elapsed());
            }
        };
        beside("a chore", is_aided.then(|| ledger.next_chore()).flatten());
        if took.as_millis() > 10 && events.is_empty() && block.transactions.is_empty() {
            println!("  an empty block: {took:.0?}");
        }
        for event in events {
            match event {
                Event::Frozen(roster) => {
                    let beacon = authority.certify(roster.beacon());
                    beside("the draw", ledger.draw_ahead(&beacon));
                    transactions.push(Transaction::Beacon(beacon));
                }
                Event::Drawn(_) => {
                    println!("  the draw's block: {took:.0?}");
                    transactions = traffic(network, &ledger);
                }
                Event::Settled(settlement) => {
                    let EpochSummary { epoch, .. } = settlement.summary;
                    println!("epoch {epoch}: {took:.0?}, root {:.12}", settlement.summary.root());
                    if epoch.next() == Epoch(EPOCHS) {
                        return;
                    }
                }
            }
        }
    }
}

fn found(network: &Network, relays: u64) -> Ledger {
    let params = network.params();
    let mut preload = Preload::new(network);
    for prober in 0..relays / RELAYS_PER_PROBER {
        preload.prober(key("prober", prober).into(), params.prober_stake, Rate::mbps(1000));
    }
    for number in 0..relays {
        let relay = key("relay", number).into();
        preload.relay(relay, SPEED, AddressTag(u128::from(number).to_be_bytes()));
        preload.score(relay, SPEED);
        let terms = |id, epoch| ChannelTerms {
            id,
            relay,
            deposit: ByteCount(1 << 30),
            expires: params.expiry(epoch),
        };
        preload.channel(terms(user(relay).id(), Epoch(0)));
        for epoch in (0..EPOCHS).map(Epoch) {
            for place in 0..params.committee_size as usize {
                preload.channel(terms(probe_channel(epoch, relay, place), epoch));
            }
        }
    }
    let mut bytes = Vec::new();
    preload.finish().write(&mut bytes).expect("memory takes any write");
    Ledger::restore(network, &*bytes).expect("it was just written").0
}

/// All of an epoch's claims and reports. As in the lab, 4 probes in 9 are still open when disclosed.
fn traffic(network: &Network, ledger: &Ledger) -> Vec<Transaction> {
    let draw = ledger.draw().expect("it was just drawn");
    let epoch = draw.roster().epoch;
    let mut transactions = Vec::new();
    for group in draw.groups() {
        for &RosterRelay { id: relay, .. } in draw.members(group) {
            let channels = (0..).map(|place| probe_channel(epoch, relay, place));
            let total = ByteCount((epoch.0 + 1) << 26);
            let receipts = vec![*Receipt::sign(network.id(), &user(relay), total)];
            let close = channels.clone().take(5).collect();
            transactions
                .push(Transaction::Claims(unsigned(relay.key(), Claims { receipts, close })));
            for (place, (prober, channel)) in
                draw.committee(group).zip(channels.clone()).enumerate()
            {
                let pull_bps = group.orders_pull(place).then_some(SPEED);
                let report = Report { relay, bps: SPEED, status: ProbeStatus::Measured, pull_bps };
                let signature = Signature([0; 64]);
                let disclosed = ProbeChannel {
                    receipt: Receipt { channel, total: PROBE_BYTES, signature },
                    signature,
                    delivery: Some(unsigned(relay.key(), Delivery { channel, bytes: PROBE_BYTES })),
                };
                let reports = Reports {
                    epoch,
                    ticket: None,
                    reports: vec![report],
                    channels: vec![disclosed],
                };
                transactions.push(Transaction::Reports(unsigned(prober.key(), reports)));
            }
            let close = channels.take(group.committee.len()).collect();
            let claims = Claims { receipts: Vec::new(), close };
            transactions.push(Transaction::Claims(unsigned(relay.key(), claims)));
        }
    }
    transactions
}

fn key(role: &str, number: u64) -> PublicKey {
    PublicKey(Digest::of(role, &number).0)
}

fn user(relay: RelayId) -> SecretKey {
    SecretKey::from_seed(relay.0)
}

fn probe_channel(epoch: Epoch, relay: RelayId, place: usize) -> ChannelId {
    ChannelId(Digest::of("probe", &(epoch, relay, place)).0)
}

fn unsigned<T: BorshSerialize + BorshDeserialize>(signer: PublicKey, statement: T) -> Signed<T> {
    borsh::from_slice(&codec::encode(&(signer, statement, Signature([0; 64]))))
        .expect("a signed statement is these three")
}
