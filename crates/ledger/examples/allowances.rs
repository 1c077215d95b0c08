//! What two million allowances take of a validator's memory and of its snapshots. It runs on Linux.

#![allow(clippy::unwrap_used, reason = "a measurement that fails should stop")]

use tollgate_ledger::{Block, Ledger};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;

const BATCHES: u32 = 2_000_000u32.div_ceil(Transaction::MAX_ITEMS as u32);

fn main() {
    let giver = SecretKey::generate();
    let funds = Allocation { account: giver.id(), amount: Amount(1 << 60) };
    let authority = Authority::new(Params::for_epoch_ms(600_000), vec![funds]);
    let network = authority.network();
    let mut ledger = Ledger::new(network);
    // No signature is checked, so one stands for every gift's.
    let run = |ledger: &mut Ledger, transaction| {
        let height = ledger.checkpoint().map_or(1, |last| last.height + 1);
        let transactions = &Transaction::check_vouched(network, vec![transaction]);
        let block = Block { height, time: Timestamp(height), drained: false, transactions };
        assert!(!matches!(ledger.execute(&block).outcomes[0].result, TxResult::Refused(_)));
    };
    let consent = giver.sign(network.id(), &Consent { to: giver.id() });
    let mut serials = Vec::from_iter((0..BATCHES).map(|batch| Digest::of("serial", &batch)));
    serials.sort();
    for &serial in &serials {
        let key = |place| (PublicKey(Digest::of("gift", &(serial, place as u32)).0), consent);
        let terms = GiftTerms { amount: Amount(2 << 30), last_epoch: None, is_stake: false };
        let batch = Some(GiftBatch { terms, keys: (0..Transaction::MAX_ITEMS).map(key).collect() });
        let tx = GiftTx { valid_through: Epoch(1), serial, batch };
        run(&mut ledger, Transaction::Gifts(Signed::new(network.id(), &giver, tx)));
    }
    let before = sizes(&ledger);
    for (nonce, serials) in (0..).zip(serials.chunks(Transaction::MAX_BATCHES)) {
        let terms = AllowanceTerms { every_ms: 30 * 86_400_000, max_periods: None };
        let action = Action::Allowance(AllowanceAction::Set { serials: serials.to_vec(), terms });
        let tx = AccountTx { nonce, valid_through: Epoch(1), action };
        run(&mut ledger, Transaction::Account(Signed::new(network.id(), &giver, tx)));
    }
    let count = BATCHES as usize * Transaction::MAX_ITEMS;
    for ((name, before), after) in ["memory", "snapshot"].iter().zip(before).zip(sizes(&ledger)) {
        let added = after - before;
        println!("{name}: {} MB for {count}, {} bytes each", added / 1_000_000, added / count);
    }
}

/// The resident memory and the snapshot's length, in bytes.
fn sizes(ledger: &Ledger) -> [usize; 2] {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    let resident_kib: usize = line.split_whitespace().nth(1).unwrap().parse().unwrap();
    let mut snapshot = Vec::new();
    ledger.snapshot().write(&mut snapshot).unwrap();
    [resident_kib * 1024, snapshot.len()]
}
