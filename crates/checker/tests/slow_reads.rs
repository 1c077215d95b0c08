//! A read and an acknowledgement land in one block, the read first. Whether a later sight of that
//! answer is stale depends on when, and by whom, the question was made up.

use std::cell::Cell;

use tempfile::TempDir;
use tollgate_checker::{Breach, Entry, ReadSource, Recorder};
use tollgate_protocol::rpc::{Request, Response};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::*;

#[test]
fn a_read_that_a_relay_forwards_late_dates_from_when_its_user_asked() {
    let run = Run::new();
    let query = query();
    send(&run.user, &query, ACKNOWLEDGED_MS - 2_500);
    run.read(&run.relay, &query, ACKNOWLEDGED_MS + 600);
    run.read(&run.relay, &query, ACKNOWLEDGED_MS + 1_000);
    run.read(&run.user, &query, ACKNOWLEDGED_MS + 1_500);
    assert!(!run.lost_a_receipt());
}

#[test]
fn a_new_question_that_gets_the_old_answer_has_lost_a_receipt() {
    let run = Run::new();
    send(&run.user, &query(), ACKNOWLEDGED_MS - 2_500);
    run.read(&run.relay, &query(), ACKNOWLEDGED_MS + 600);
    assert!(run.lost_a_receipt());
}

#[test]
fn a_node_that_reuses_an_answered_question_has_lost_a_receipt() {
    let run = Run::new();
    let query = query();
    run.read(&run.user, &query, ACKNOWLEDGED_MS - 100);
    assert!(!run.lost_a_receipt());
    run.read(&run.user, &query, ACKNOWLEDGED_MS + 600);
    assert!(run.lost_a_receipt());
}

#[test]
fn an_early_question_answered_low_from_a_later_block_has_lost_a_receipt() {
    let mut run = Run::new();
    let query = query();
    send(&run.user, &query, ACKNOWLEDGED_MS - 2_500);
    run.answers_at += 1;
    run.read(&run.relay, &query, ACKNOWLEDGED_MS + 600);
    assert!(run.lost_a_receipt());
}

/// Reads are linearizable, so a validator that is behind the others must wait or refuse.
#[test]
fn a_validator_that_shows_less_than_was_acknowledged_before_it_was_asked_has_lost_a_receipt() {
    for (asked_ms, is_lost) in [(ACKNOWLEDGED_MS - 100, false), (ACKNOWLEDGED_MS + 600, true)] {
        let run = Run::new();
        run.show(0, 1_000, asked_ms);
        assert_eq!(run.lost_a_receipt(), is_lost);
    }
}

#[test]
fn so_has_one_that_shows_less_than_another_had_shown() {
    for (asked_ms, is_lost) in [(1_100, false), (1_800, true)] {
        let run = Run::new();
        run.show(0, 2_000, 1_000);
        run.show(1, 1_000, asked_ms);
        assert_eq!(run.lost_a_receipt(), is_lost);
    }
}

const CHANNEL: ChannelId = ChannelId([1; 32]);
const ACKNOWLEDGED_MS: u64 = 10_000;

thread_local! {
    static NOW_MS: Cell<u64> = const { Cell::new(0) };
}

struct Run {
    authority: Authority,
    user: Recorder,
    relay: Recorder,
    answers_at: u64,
    _folder: TempDir,
}

impl Run {
    fn new() -> Self {
        let folder = tempfile::tempdir().expect("there is room");
        let recorder = |name| Recorder::create(folder.path(), name, || Timestamp(NOW_MS.get()));
        let [user, relay] = ["user", "relay"].map(|name| recorder(name).expect("there is room"));
        let channel = CHANNEL;
        let total = ByteCount(2_000);
        let height = 831;
        user.signed(channel, total);
        let saved = Entry::Saved { channel, total, epoch: Epoch(0), height };
        relay.record_at(Timestamp(ACKNOWLEDGED_MS), vec![saved]);
        let authority = Authority::new(Params::for_epoch_ms(60_000), Vec::new());
        Self { authority, user, relay, answers_at: height, _folder: folder }
    }

    /// Sends the question, and is told the total from before the acknowledgement.
    fn read(&self, by: &Recorder, query: &Transaction, at_ms: u64) {
        let id = CHANNEL;
        let relay = RelayId([2; 32]);
        let terms = ChannelTerms { id, relay, deposit: ByteCount(5_000), expires: Epoch(144) };
        let state = ChannelState { terms, saved: ByteCount(1_000), closed: false };
        let result = TxResult::Channels(vec![Some(state)]);
        let checkpoint = Checkpoint {
            height: self.answers_at,
            time: Timestamp(ACKNOWLEDGED_MS),
            epoch: Epoch(0),
            epoch_ends: Timestamp(60_000),
            settled: None,
            outcomes: Digest::ZERO,
            version: Version::SECOND,
            upgrade_at: None,
        };
        let outcome = Outcome { transaction: query.digest(), result };
        let reply = Ok(Response::Proof(self.authority.prove(outcome, checkpoint)));
        let request = send(by, query, at_ms);
        NOW_MS.set(at_ms + 200);
        by.reply(self.authority.network(), Timestamp(at_ms), &request, &reply);
    }

    /// One validator's JSON shows a total, 200 ms after it was asked.
    fn show(&self, validator: u8, total: u64, asked_ms: u64) {
        let read = Entry::Read {
            channel: CHANNEL,
            saved: Some(ByteCount(total)),
            epoch: Epoch(0),
            asked: Timestamp(asked_ms),
            by: ReadSource::Validator(ValidatorId([validator; 32])),
            query_id: None,
        };
        self.user.record_at(Timestamp(asked_ms + 200), vec![read]);
    }

    fn lost_a_receipt(&self) -> bool {
        let violations = self.user.check(self.authority.network()).expect("it was just written");
        violations.iter().any(|violation| violation.breach == Breach::LostReceipt)
    }
}

fn query() -> Transaction {
    Transaction::query(Query::Channels(vec![CHANNEL]))
}

fn send(by: &Recorder, query: &Transaction, at_ms: u64) -> Request {
    let request = Request::Submit(query.clone());
    NOW_MS.set(at_ms);
    by.request(Authority::default().network(), &request);
    request
}
