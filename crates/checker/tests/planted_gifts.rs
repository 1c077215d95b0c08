//! Two readings of a batch of gifts, with one bug planted between them at a time.

#![allow(clippy::unwrap_used, reason = "a helper that fails is a test that fails")]

use tollgate_checker::{Breach, Recorder};
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;

fn batch(taken: u8, closed: Option<u64>) -> Option<BatchState> {
    let terms = GiftTerms { amount: Amount(1), last_epoch: None, is_stake: false };
    let closed = closed.map(Epoch);
    Some(BatchState { terms, opened: Epoch(0), closed, count: 2, taken: vec![taken] })
}

fn is_caught(readings: [Option<BatchState>; 2]) -> bool {
    let authority = Authority::default();
    let recorder = Recorder::in_memory_by(|| Timestamp(1));
    for (height, reading) in (1..).zip(readings) {
        let checkpoint = Checkpoint {
            height,
            time: Timestamp(height),
            epoch: Epoch(0),
            epoch_ends: Timestamp(60_000),
            settled: None,
            outcomes: Digest::ZERO,
            version: Version::SECOND,
            upgrade_at: None,
        };
        let query = Transaction::query(Query::Gifts(vec![Digest::ZERO]));
        let outcome =
            Outcome { transaction: query.digest(), result: TxResult::Gifts(vec![reading]) };
        let reply = Ok(Response::Proof(authority.prove(outcome, checkpoint)));
        recorder.reply(authority.network(), recorder.now(), &Request::Submit(query), &reply);
    }
    let violations = recorder.check(authority.network()).unwrap();
    violations.iter().any(|violation| violation.breach == Breach::Unconserved)
}

#[test]
fn a_batch_that_forgets_a_taker_or_pays_out_after_it_has_closed_is_caught() {
    assert!(!is_caught([None, batch(0b01, None)]));
    assert!(!is_caught([batch(0b01, None), batch(0b11, Some(0))]));
    assert!(is_caught([batch(0b01, None), batch(0b10, Some(0))]));
    assert!(is_caught([batch(0b01, Some(0)), batch(0b11, Some(0))]));
    assert!(is_caught([batch(0b01, Some(0)), None]));
}
