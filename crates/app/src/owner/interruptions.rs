//! Commands that are killed, suspended, unanswered or run at once, each at a chosen moment.

mod absences;
mod model;
mod old_payments;
mod restores;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use serde_json::json;
use tokio::time::{sleep, timeout};
use tollgate_platform::clock;
use tollgate_protocol::rpc::{self, Response, RpcError};
use tollgate_protocol::*;
use tollgate_testkit::{Chain, Pace};
use tollgate_uplink::{Route, Uplink};
use tollgate_wallet::{
    Gift, GiftRequest, Kind, Movement, Order, Origin, Outcome, RequestId, Transfer, Usage, Wallet,
};

use super::{Caller, Home, LedgerAccess, Owner, Reply, Report, Request, files, take_over};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const FRIEND: AccountId = AccountId([1; 32]);
const OTHER: AccountId = AccountId([2; 32]);
const AMOUNT: Amount = Amount(5 << 20);
const FUNDS: Amount = Amount(1 << 30);
const EPOCH_MS: u64 = 60_000;

/// What becomes of account transactions. Reads always work.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Answered,
    RequestLost,
    AnswerLost,
    /// The next one runs, and its sender hears nothing until it has expired.
    Suspended,
}

struct World {
    chain: Arc<Chain>,
    key: SecretKey,
    folder: tempfile::TempDir,
    fate: Mutex<Fate>,
    /// A validator's copy of every account transaction.
    kept: Mutex<Vec<Transaction>>,
}

impl World {
    fn new() -> Arc<Self> {
        Self::at(clock::now())
    }

    fn at(ledgers_time: Timestamp) -> Arc<Self> {
        Self::founded(ledgers_time, |authority| authority)
    }

    fn founded(
        ledgers_time: Timestamp,
        adapt: fn(testing::Authority) -> testing::Authority,
    ) -> Arc<Self> {
        let key = SecretKey::generate();
        let funds = vec![Allocation { account: key.id(), amount: FUNDS }];
        let chain = Chain::new(
            adapt(testing::Authority::new(Params::for_epoch_ms(EPOCH_MS), funds)),
            Pace::Manual,
        );
        *chain.start.lock() = ledgers_time;
        chain.run_until(|_| true);
        let folder = tempfile::tempdir().unwrap();
        files::write_key(&folder.path().join("wallet.key"), &key).unwrap();
        let fate = Mutex::new(Fate::Answered);
        Arc::new(Self { chain, key, folder, fate, kept: Mutex::default() })
    }

    /// Runs the ledger until it has forgotten every transaction so far.
    fn outlive_transactions(&self) {
        let forgotten = self.checkpoint().epoch.plus(AccountTx::LIFE_EPOCHS + 3);
        self.chain.run_until(|checkpoint| checkpoint.epoch >= forgotten);
    }

    fn checkpoint(&self) -> Checkpoint {
        self.chain.ledger(|ledger| ledger.checkpoint()).unwrap()
    }

    fn replay(&self) {
        for transaction in self.kept.lock().iter() {
            self.chain.submit(transaction.clone());
        }
    }

    fn balance(&self, account: AccountId) -> Amount {
        self.chain.ledger(|ledger| ledger.account(account)).balance
    }

    fn key_file(&self) -> PathBuf {
        self.folder.path().join("wallet.key")
    }

    fn uplink(self: &Arc<Self>, fate: Fate) -> Uplink {
        *self.fate.lock() = fate;
        Uplink::new(self.chain.network().clone(), vec![self.clone()])
    }

    /// A command with this key, which is in a file of this name.
    fn command_as(self: &Arc<Self>, fate: Fate, name: &str, key: &SecretKey) -> Arc<Caller> {
        let home = Home::of(&self.folder.path().join(name), None);
        Caller::new(home, key.clone(), None, LedgerAccess::Given(self.uplink(fate))).unwrap()
    }

    /// Runs a command, and returns its reply with what it reported.
    async fn command(
        self: &Arc<Self>,
        fate: Fate,
        request: Request,
    ) -> anyhow::Result<(Reply, Vec<Report>)> {
        run(self.command_as(fate, "wallet.key", &self.key), request).await
    }

    /// Starts what a client or a prober would.
    async fn start_owner(self: &Arc<Self>, fate: Fate) -> (Wallet, Owner) {
        let ownership = take_over(&Home::of(&self.key_file(), None)).await.unwrap();
        let data = self.folder.path().join("data");
        Owner::with_wallet(&ownership, self.key.clone(), &data, &self.uplink(fate)).unwrap()
    }

    async fn run_client_until_it_has_notes(self: &Arc<Self>) {
        let (wallet, owner) = self.start_owner(Fate::Answered).await;
        wallet.expect(Usage::Client { has_two_lanes: false });
        while wallet.balance().notes == Amount::ZERO {
            sleep(Duration::from_millis(1)).await;
        }
        wallet.stop().await.unwrap();
        drop((wallet, owner));
    }

    async fn send(
        self: &Arc<Self>,
        fate: Fate,
        to: AccountId,
        amount: Amount,
    ) -> anyhow::Result<()> {
        self.command(fate, transfer(to, amount)).await.map(drop)
    }

    /// What the command says has arrived.
    async fn redeem(self: &Arc<Self>, fate: Fate, gift: Gift) -> anyhow::Result<Option<Amount>> {
        Ok(match self.command(fate, Request::Redeem { link: gift.to_string() }).await?.1[..] {
            [Report::Redeemed(amount)] => Some(amount),
            _ => None,
        })
    }

    /// Gives every line of the history this date.
    fn redate(&self, time: Timestamp) {
        let path = self.key_file().with_extension("history");
        let mut lines = String::new();
        for line in std::fs::read_to_string(&path).unwrap().trim().lines() {
            let mut line: serde_json::Value = line.parse().unwrap();
            line["time_ms"] = time.0.into();
            if let Some(asked) = line.get_mut("asked_ms") {
                *asked = time.0.into();
            }
            line.as_object_mut().unwrap().remove("checksum");
            lines += &format!("\n{line}");
        }
        std::fs::write(path, lines).unwrap();
    }

    /// Kills a command that has sent its transaction, and is waiting for the answer.
    async fn kill_a_send(self: &Arc<Self>, fate: Fate) {
        timeout(Duration::from_secs(5), self.send(fate, FRIEND, AMOUNT)).await.unwrap_err();
        assert!(!self.kept.lock().is_empty());
    }

    async fn assert_a_repeat_is_refused_once(self: &Arc<Self>) {
        let told = self.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap_err().to_string();
        assert!(told.contains("run this again"), "{told}");
        assert_eq!(self.balance(FRIEND), AMOUNT);
        self.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
        assert_eq!(self.balance(FRIEND), AMOUNT + AMOUNT);
    }

    /// Runs a list that has a line for that payment.
    async fn check_list(self: &Arc<Self>) -> anyhow::Result<()> {
        self.send_list(&[FRIEND], false).await
    }

    async fn send_list(self: &Arc<Self>, payees: &[AccountId], again: bool) -> anyhow::Result<()> {
        self.command(Fate::Answered, list(payees, again)).await.map(drop)
    }

    /// Kills a list once so many of its lines have run, before the answer to the last.
    async fn kill_a_list(self: &Arc<Self>, payees: &[AccountId], again: bool, after: usize) {
        let sent = self.kept.lock().len() + after;
        tokio::select! {
            ended = self.send_list(payees, again) => panic!("{ended:?}"),
            () = self.until_sent(sent) => {}
        }
    }

    async fn until_sent(&self, count: usize) {
        while self.kept.lock().len() < count {
            sleep(Duration::from_millis(1)).await;
        }
    }

    async fn look_at_history(self: &Arc<Self>) -> Vec<Movement> {
        let (reply, _) =
            self.command(Fate::Answered, Request::History { data: None }).await.unwrap();
        let Reply::History { movements, .. } = reply else { panic!() };
        movements
    }
}

async fn run(caller: Arc<Caller>, request: Request) -> anyhow::Result<(Reply, Vec<Report>)> {
    let mut reports = Vec::new();
    let show = |report| {
        reports.push(report);
        Ok(())
    };
    let reply = caller.ask_and_show(request, show).await;
    caller.finish().await;
    Ok((reply?, reports))
}

fn days_ago(days: u64) -> Timestamp {
    Timestamp(clock::now().0 - days * DAY_MS)
}

fn transfer(to: AccountId, amount: Amount) -> Request {
    Request::Send { request: RequestId::random(), to, amount, origin: Origin::Command }
}

fn rent(amount: Amount) -> Request {
    Request::Send { request: RequestId::named("rent"), to: FRIEND, amount, origin: Origin::KeepsId }
}

fn gift() -> Request {
    let id = RequestId::random();
    Request::Give(GiftRequest { id, amount: AMOUNT, origin: Origin::Command, invitation: None })
}

fn batch(name: Option<&str>) -> Request {
    Request::GiveMany(Order {
        name: name.map_or_else(Order::new_name, String::from),
        is_named: name.is_some(),
        kind: Kind::Gift,
        amount: AMOUNT,
        count: 1,
        labels: Vec::new(),
        life_ms: None,
        allowance: None,
    })
}

fn list(payees: &[AccountId], again: bool) -> Request {
    let lines = (1..).zip(payees).map(|(line, &to)| Transfer { line, to, amount: AMOUNT });
    Request::SendList { lines: lines.collect(), again, run: None }
}

#[async_trait]
impl Route for World {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let (transaction, respond): (_, fn(_) -> _) = match rpc::decode_request(&request) {
            Ok(rpc::Request::Submit(transaction)) => (transaction, Response::Proof),
            Ok(rpc::Request::Withdraw(transaction)) => {
                (transaction, |proof| Response::Withdrawn(proof, Vec::new()))
            }
            _ => {
                let tip = Response::Tip(self.chain.authority.certify(self.checkpoint()));
                return Ok(rpc::encode(&rpc::Reply::Ok(tip)).into());
            }
        };
        let mut fate = Fate::Answered;
        if matches!(transaction, Transaction::Account(_)) {
            self.kept.lock().push(transaction.clone());
            fate = *self.fate.lock();
        }
        let response = (fate != Fate::RequestLost).then(|| respond(self.chain.submit(transaction)));
        if fate == Fate::Suspended {
            self.outlive_transactions();
            *self.fate.lock() = Fate::Answered;
        }
        // So two commands at once would both read the nonce before either had used it.
        sleep(Duration::from_millis(100)).await;
        let response = response.filter(|_| fate == Fate::Answered).ok_or(RpcError::Unreachable)?;
        Ok(rpc::encode(&rpc::Reply::Ok(response)).into())
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_was_killed_names_the_line_that_ran_unheard() {
    let world = World::new();
    world.kill_a_send(Fate::AnswerLost).await;
    let told = world.check_list().await.unwrap_err().to_string();
    assert!(told.contains("already sent in the last day: 1;"), "{told}");
}

#[tokio::test(start_paused = true)]
async fn a_line_that_was_paid_on_another_network_is_not_named_as_sent() {
    let (rehearsal, world) = (World::new(), World::new());
    rehearsal.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
    let [from, to] = [&rehearsal, &world].map(|it| it.key_file().with_extension("history"));
    std::fs::copy(from, to).unwrap();
    rehearsal.check_list().await.unwrap_err();
    world.check_list().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_line_that_runs_after_it_was_named_as_unsent_is_not_paid_again() {
    for is_list in [true, false] {
        let world = World::new();
        world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
        world.kill_a_send(Fate::RequestLost).await;
        let told = world.send_list(&[FRIEND; 2], false).await.unwrap_err().to_string();
        assert!(told.ends_with("so keep them: 2"), "{told}");
        world.replay();
        world.look_at_history().await;
        if is_list {
            world.send_list(&[FRIEND], true).await.unwrap();
        } else {
            world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
        }
        assert_eq!(world.balance(FRIEND), AMOUNT + AMOUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn a_line_that_was_named_as_sent_is_paid_twice_if_that_is_asked_for() {
    let world = World::new();
    world.kill_a_send(Fate::AnswerLost).await;
    world.check_list().await.unwrap_err();
    world.send_list(&[FRIEND], true).await.unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT + AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn one_refusal_names_the_lines_that_were_sent_and_those_that_may_have_been() {
    let world = World::new();
    world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
    world.kill_an_old_send();
    world.outlive_transactions();
    let told = world.send_list(&[OTHER, FRIEND, OTHER], false).await.unwrap_err().to_string();
    for part in ["in the last day: 1;", "no longer remembers: 2;", "so keep them: 3"] {
        assert!(told.contains(part), "{told}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_payment_that_was_killed_is_not_made_a_third_time_after_a_refusal() {
    let world = World::new();
    world.send_list(&[FRIEND], false).await.unwrap();
    world.kill_a_send(Fate::AnswerLost).await;
    let told = world.check_list().await.unwrap_err().to_string();
    world.send_list(&[FRIEND], true).await.unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT + AMOUNT);
    assert!(told.ends_with("more than once already: 1"), "{told}");
}

#[tokio::test(start_paused = true)]
async fn a_send_that_is_repeated_after_a_list_named_it_asks_before_it_pays_again() {
    let world = World::new();
    world.kill_a_send(Fate::AnswerLost).await;
    world.check_list().await.unwrap_err();
    let told = world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap_err().to_string();
    assert!(told.contains("run this again"), "{told}");
    assert_eq!(world.balance(FRIEND), AMOUNT);
    world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT + AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn a_list_asks_about_a_doubtful_line_before_it_pays_any_other() {
    let world = World::new();
    world.kill_an_old_send();
    world.outlive_transactions();
    let told = world.send_list(&[OTHER, FRIEND], true).await.unwrap_err().to_string();
    assert!(told.contains("run this again"), "{told}");
    world.send_list(&[OTHER, FRIEND], true).await.unwrap();
    assert_eq!([OTHER, FRIEND].map(|payee| world.balance(payee)), [AMOUNT, AMOUNT + AMOUNT]);
}

#[tokio::test(start_paused = true)]
async fn of_two_equal_lines_only_the_one_that_was_paid_is_named_as_sent() {
    let world = World::new();
    world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
    let told = world.send_list(&[FRIEND; 2], false).await.unwrap_err().to_string();
    assert!(told.contains("last day: 1;") && told.ends_with("so keep them: 2"), "{told}");
}

#[tokio::test(start_paused = true)]
async fn a_list_that_is_resumed_too_late_to_tell_names_the_line_as_doubtful() {
    let world = World::new();
    world.kill_an_old_send();
    world.outlive_transactions();
    let told = world.check_list().await.unwrap_err().to_string();
    assert!(told.contains("may have been paid"), "{told}");
}

#[tokio::test(start_paused = true)]
async fn a_send_that_is_repeated_after_a_kill_pays_once_and_the_next_pays_again() {
    for fate in [Fate::RequestLost, Fate::AnswerLost] {
        let world = World::new();
        world.kill_a_send(fate).await;
        world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
        world.replay();
        assert_eq!(world.balance(FRIEND), AMOUNT);
        world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
        assert_eq!(world.balance(FRIEND), AMOUNT + AMOUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn a_send_that_is_repeated_after_other_commands_pays_once_and_the_next_pays_again() {
    let world = World::new();
    world.kill_a_send(Fate::AnswerLost).await;
    world.look_at_history().await;
    world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
    world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT);
    world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT + AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn a_send_that_is_repeated_after_a_lists_refusal_and_another_payment_is_not_paid_unasked() {
    let world = World::new();
    world.kill_a_send(Fate::AnswerLost).await;
    world.check_list().await.unwrap_err();
    world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
    let told = world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap_err().to_string();
    assert!(told.contains("run this again"), "{told}");
    assert_eq!(world.balance(FRIEND), AMOUNT);
    world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT + AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn a_send_that_may_be_a_repeat_or_a_second_payment_is_refused_once() {
    for (is_forgotten, is_listed) in [(true, false), (false, false), (true, true), (false, true)] {
        let world = World::new();
        if is_forgotten {
            world.kill_an_old_send();
            world.outlive_transactions();
        } else {
            world.kill_a_send(Fate::AnswerLost).await;
        }
        if is_listed {
            world.check_list().await.unwrap_err();
        } else {
            world.look_at_history().await;
        }
        if !is_forgotten {
            world.redate(days_ago(2));
        }
        world.assert_a_repeat_is_refused_once().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_a_killed_command_took_is_not_called_spent_after_another_command() {
    let world = World::new();
    let gift = Gift::new(AMOUNT);
    world.send(Fate::Answered, gift.account(), AMOUNT).await.unwrap();
    timeout(Duration::from_secs(5), world.redeem(Fate::AnswerLost, gift)).await.unwrap_err();
    world.check_list().await.unwrap();
    for taken in [Some(AMOUNT), None] {
        assert_eq!(world.redeem(Fate::Answered, gift).await.unwrap(), taken);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_a_killed_command_took_long_ago_is_not_blamed_on_another() {
    let world = World::new();
    let gift = Gift::new(AMOUNT);
    world.send(Fate::Answered, gift.account(), AMOUNT).await.unwrap();
    let order = world.sign_unnamed(&gift.key(), world.key.id());
    let redeemed = json!({ "event": "redeemed", "gift": gift.to_string() });
    world.record_pending(&order, RequestId::of_gift(gift.account()), redeemed);
    world.chain.submit(Transaction::Account(order));
    world.outlive_transactions();
    let told = world.redeem(Fate::Answered, gift).await.unwrap_err().to_string();
    assert!(told.contains("cut off while taking it"), "{told}");
}

#[tokio::test(start_paused = true)]
async fn a_payment_with_an_id_is_made_once_whether_or_not_a_restart_loses_it() {
    for is_nonce_taken in [false, true] {
        let world = World::new();
        let send = async |to: AccountId| {
            let request = RequestId::named(&to.to_string());
            let send = Request::Send { request, to, amount: AMOUNT, origin: Origin::KeepsId };
            world.command(Fate::Answered, send).await.unwrap();
        };
        send(OTHER).await;
        let backup = world.chain.backup();
        send(FRIEND).await;
        world.chain.restart_from(&backup);
        assert_eq!(world.balance(FRIEND), Amount::ZERO);
        assert!(world.chain.ledger(|ledger| ledger.account(AccountId([99; 32]))).is_unused());
        if is_nonce_taken {
            world.send(Fate::Answered, AccountId([3; 32]), AMOUNT).await.unwrap();
        }
        let history = world.look_at_history().await;
        let lost = Vec::from_iter(history.iter().filter(|it| it.is_lost).map(|it| it.outcome));
        assert_eq!(lost, [Outcome::NotDone]);
        for payee in [FRIEND, OTHER, FRIEND] {
            send(payee).await;
            world.replay();
            assert_eq!([FRIEND, OTHER].map(|it| world.balance(it)), [AMOUNT; 2]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_payment_that_has_since_expired_is_neither_called_done_nor_made_again() {
    let world = World::new();
    let request = RequestId::named("rent");
    let send = || Request::Send { request, to: FRIEND, amount: AMOUNT, origin: Origin::KeepsId };
    let backup = world.chain.backup();
    world.pay_unnamed(request);
    world.command(Fate::Answered, send()).await.unwrap();
    world.chain.restart_from(&backup);
    world.replay();
    world.outlive_transactions();
    let told = world.command(Fate::Answered, send()).await.map(drop).unwrap_err();
    assert!(format!("{told:#}").contains("may have taken effect"), "{told:#}");
    assert_eq!(world.balance(FRIEND), Amount::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_payment_that_was_signed_twice_on_the_word_of_lost_blocks_is_made_once() {
    let world = World::new();
    let request = RequestId::named("rent");
    let send = || Request::Send { request, to: FRIEND, amount: AMOUNT, origin: Origin::KeepsId };
    let backup = world.chain.backup();
    let first = world.command(Fate::RequestLost, send());
    assert!(timeout(Duration::from_secs(5), first).await.is_err());
    let kept = world.kept.lock().len();
    world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
    world.kept.lock().truncate(kept);
    world.command(Fate::Answered, send()).await.unwrap();
    world.chain.restart_from(&backup);
    for _ in 0..2 {
        world.replay();
        world.command(Fate::Answered, send()).await.unwrap();
        assert_eq!(world.balance(FRIEND), AMOUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_a_restart_has_undone_is_taken_again() {
    let world = World::new();
    let gift = Gift::new(AMOUNT);
    world.send(Fate::Answered, gift.account(), AMOUNT).await.unwrap();
    let backup = world.chain.backup();
    assert_eq!(world.redeem(Fate::Answered, gift).await.unwrap(), Some(AMOUNT));
    world.chain.restart_from(&backup);
    for taken in [Some(AMOUNT), None] {
        assert_eq!(world.redeem(Fate::Answered, gift).await.unwrap(), taken);
    }
    assert_eq!(world.balance(gift.account()), Amount::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_a_killed_command_never_took_is_taken_at_the_next_try() {
    let world = World::new();
    let gift = Gift::new(AMOUNT);
    world.send(Fate::Answered, gift.account(), AMOUNT).await.unwrap();
    let take = |fate| world.redeem(fate, gift);
    timeout(Duration::from_secs(5), take(Fate::RequestLost)).await.unwrap_err();
    world.outlive_transactions();
    let before = world.balance(world.key.id());
    take(Fate::Answered).await.unwrap();
    world.replay();
    assert_eq!(world.balance(world.key.id()), before + AMOUNT);
    assert_eq!(take(Fate::Answered).await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn as_many_sends_succeed_as_are_paid_though_the_end_of_one_cannot_be_recorded() {
    let world = World::new();
    let file = world.key_file().with_extension("history");
    let aside = world.folder.path().join("aside");
    let fill_the_disk = async {
        while world.kept.lock().is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        std::fs::rename(&file, &aside).unwrap();
        std::fs::create_dir(&file).unwrap();
    };
    let (first, ()) = tokio::join!(world.send(Fate::Answered, FRIEND, AMOUNT), fill_the_disk);
    std::fs::remove_dir(&file).unwrap();
    std::fs::rename(&aside, &file).unwrap();
    let second = world.send(Fate::Answered, FRIEND, AMOUNT).await;
    let successes = [first, second].into_iter().flatten().count() as u64;
    assert_eq!((world.balance(FRIEND), successes), (AMOUNT, 1));
}

#[tokio::test(start_paused = true)]
async fn equal_sends_from_two_copies_of_a_key_are_both_paid() {
    let world = World::new();
    let send =
        |name| run(world.command_as(Fate::Answered, name, &world.key), transfer(FRIEND, AMOUNT));
    tokio::try_join!(send("one.key"), send("other.key")).unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT + AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn another_payment_takes_the_place_of_one_that_never_arrived() {
    let world = World::new();
    world.kill_a_send(Fate::RequestLost).await;
    world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
    world.replay();
    assert_eq!([FRIEND, OTHER].map(|payee| world.balance(payee)), [Amount::ZERO, AMOUNT]);
    world.check_list().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_refused_transfer_that_a_validator_runs_later_is_not_paid_again() {
    let world = World::new();
    // Taking all of it needs a fee, once it has come by a free transfer.
    let gift = SecretKey::generate();
    let pay = async |from: &SecretKey, to, amount| {
        run(world.command_as(Fate::Answered, "other.key", from), transfer(to, amount))
            .await
            .map(drop)
    };
    let payer = SecretKey::generate();
    pay(&world.key, gift.id(), AMOUNT).await.unwrap();
    pay(&gift, payer.id(), AMOUNT).await.unwrap();
    let told = pay(&payer, FRIEND, AMOUNT).await.unwrap_err().to_string();
    assert!(told.contains("nothing was changed"), "{told}");
    pay(&world.key, payer.id(), Amount(100 << 20)).await.unwrap();
    world.replay();
    assert_eq!(world.balance(FRIEND), Amount::ZERO);
    pay(&payer, FRIEND, AMOUNT).await.unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn an_unnamed_send_that_expired_unanswered_does_not_say_that_nothing_was_changed() {
    let world = World::new();
    world.pay_unnamed(RequestId::named("rent"));
    world.outlive_transactions();
    let told = world.command(Fate::Answered, rent(AMOUNT)).await.err().unwrap().to_string();
    assert_eq!(world.balance(FRIEND), AMOUNT);
    assert!(told.contains("may have taken effect") && !told.contains("nothing"), "{told}");
}

#[tokio::test(start_paused = true)]
async fn two_equal_sends_at_once_are_both_paid() {
    let world = World::new();
    let send = || world.send(Fate::Answered, FRIEND, AMOUNT);
    tokio::try_join!(send(), send()).unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT + AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn a_gift_whose_answer_is_lost_has_its_link_in_the_error() {
    let world = World::new();
    let request = gift();
    let told = world.command(Fate::AnswerLost, request).await.err().unwrap().to_string();
    assert_eq!(world.balance(told.parse::<Gift>().unwrap().account()), AMOUNT);
    assert!(told.contains("wallet.gifts"), "{told}");
}

#[tokio::test(start_paused = true)]
async fn a_running_client_does_not_show_credit_that_a_killed_command_pays_late() {
    let world = World::new();
    let (wallet, _owner) = world.start_owner(Fate::Answered).await;
    assert_eq!(wallet.refresh().await.unwrap().total(), FUNDS);
    let shown = || wallet.known_balance().map(|balance| balance.total());
    for (round, is_followed) in (1..).zip([true, false, true]) {
        let killed = world.send(Fate::RequestLost, FRIEND, Amount(round * AMOUNT.0));
        timeout(Duration::from_secs(5), killed).await.unwrap_err();
        let before = world.balance(FRIEND);
        world.replay();
        assert_eq!(world.balance(FRIEND), before + Amount(round * AMOUNT.0));
        wallet.review().await;
        assert!(
            shown().is_none_or(|shown| shown == world.balance(world.key.id())),
            "{:?}",
            shown()
        );
        if is_followed {
            world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
        } else {
            *world.fate.lock() = Fate::Answered;
            sleep(Duration::from_secs(10)).await;
        }
        assert_eq!(shown(), Some(world.balance(world.key.id())));
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sent_that_could_not_be_recorded() {
    let world = World::new();
    let _owner = world.start_owner(Fate::Answered).await;
    let file = world.key_file().with_extension("history");
    std::fs::create_dir(&file).unwrap();
    let told = world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap_err().to_string();
    assert!(world.kept.lock().is_empty() && told.starts_with("nothing was sent"), "{told}");
    std::fs::remove_dir(file).unwrap();
    assert_eq!(world.look_at_history().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_list_is_refused_though_it_was_first_sent_while_the_machines_clock_was_days_behind() {
    let ahead = clock::now().plus_ms(2 * DAY_MS);
    let world = World::at(ahead);
    world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
    let entry = world.look_at_history().await[0];
    assert!(entry.time_ms >= ahead, "it will seem two days old once the clock is set");
}

#[tokio::test(start_paused = true)]
async fn a_list_is_refused_though_the_machines_clock_has_jumped_days_ahead() {
    let behind = days_ago(2);
    let world = World::at(behind);
    world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
    world.redate(behind);
    world.check_list().await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_transfer_that_was_said_to_have_changed_nothing_never_runs() {
    let world = World::new();
    let told = world.send(Fate::Answered, FRIEND, FUNDS + AMOUNT).await.unwrap_err().to_string();
    assert!(told.ends_with("nothing was changed") && world.kept.lock().is_empty(), "{told}");
}

#[tokio::test(start_paused = true)]
async fn a_payment_with_an_id_is_made_once_however_often_and_late_it_is_asked_for() {
    let world = World::new();
    let pay = async |fate, id, amount| {
        let request = RequestId::named(id);
        world
            .command(fate, Request::Send { request, to: FRIEND, amount, origin: Origin::KeepsId })
            .await
            .map(drop)
    };
    pay(Fate::RequestLost, "order 17", AMOUNT).await.unwrap_err();
    // This takes its nonce, so it is signed again.
    world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
    pay(Fate::AnswerLost, "order 17", AMOUNT).await.unwrap_err();
    for _ in 0..2 {
        pay(Fate::Answered, "order 17", AMOUNT).await.unwrap();
        world.replay();
        world.outlive_transactions();
    }
    let told = pay(Fate::Answered, "order 17", AMOUNT + AMOUNT).await.unwrap_err().to_string();
    assert!(told.contains("used for another payment"), "{told}");
    assert_eq!(world.balance(FRIEND), AMOUNT);
    pay(Fate::Answered, "order 18", AMOUNT).await.unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT + AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn a_list_that_is_killed_at_any_line_is_finished_by_the_same_command() {
    let payees = [FRIEND, OTHER, FRIEND];
    for after in 1..=3 {
        let world = World::new();
        for (again, runs) in [(false, 1), (true, 2)] {
            world.kill_a_list(&payees, again, after).await;
            world.send_list(&payees, again).await.unwrap();
            world.send_list(&payees, false).await.unwrap_err();
            world.replay();
            assert_eq!([OTHER, FRIEND].map(|it| world.balance(it).0 / AMOUNT.0), [runs, 2 * runs]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_is_killed_and_then_edited_goes_on_and_pays_no_line_twice() {
    const NEW: AccountId = AccountId([3; 32]);
    let edited = [NEW, FRIEND, FRIEND, OTHER];
    for (after, again) in [(1, false), (2, false), (2, true), (3, false)] {
        let world = World::new();
        world.kill_a_list(&[OTHER, FRIEND, FRIEND], again, after).await;
        world.kill_a_list(&[OTHER, NEW, FRIEND, FRIEND], again, 1).await;
        world.send_list(&edited, again).await.unwrap();
        for list in [&edited[..], &[OTHER, FRIEND, FRIEND]] {
            world.send_list(list, false).await.unwrap_err();
        }
        world.replay();
        assert_eq!([OTHER, FRIEND, NEW].map(|it| world.balance(it).0 / AMOUNT.0), [1, 2, 1]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_was_killed_goes_on_though_an_edited_copy_has_been_refused() {
    const NEW: AccountId = AccountId([3; 32]);
    let world = World::new();
    world.kill_a_list(&[OTHER, FRIEND, NEW], false, 2).await;
    let told = world.send_list(&[FRIEND, NEW], false).await.unwrap_err().to_string();
    assert!(told.contains("already sent in the last day: 1;"), "{told}");
    world.send_list(&[OTHER, FRIEND, NEW], false).await.unwrap();
    assert_eq!([OTHER, FRIEND, NEW].map(|it| world.balance(it)), [AMOUNT; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_list_that_was_killed_days_ago_names_its_paid_lines_and_pays_none_twice() {
    let world = World::new();
    world.kill_a_list(&[FRIEND, OTHER, FRIEND], false, 2).await;
    world.look_at_history().await;
    world.redate(days_ago(3));
    let told = world.send_list(&[FRIEND, OTHER, FRIEND], false).await.unwrap_err().to_string();
    assert!(told.contains("was cut short: 1, 2;"), "{told}");
}

#[tokio::test(start_paused = true)]
async fn two_lists_at_once_do_not_both_pay_a_line_that_they_share() {
    let world = World::new();
    let (one, other) =
        tokio::join!(world.send_list(&[OTHER, FRIEND], false), world.send_list(&[FRIEND], false));
    assert!(one.is_ok() != other.is_ok(), "{one:?} {other:?}");
    assert_eq!(world.balance(FRIEND), AMOUNT);
}

async fn kill_after(life_ms: u64, owner: impl Sized) -> anyhow::Result<()> {
    sleep(Duration::from_millis(life_ms)).await;
    drop(owner);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn commands_whose_owner_is_killed_at_any_moment_each_pay_once() {
    for life_ms in (0..600).step_by(25) {
        let world = World::new();
        let owner = world.start_owner(Fate::Answered).await;
        let kill = kill_after(life_ms, owner);
        let send = || world.send(Fate::Answered, FRIEND, AMOUNT);
        tokio::try_join!(kill, send(), send(), send(), world.send_list(&[OTHER; 2], true)).unwrap();
        world.replay();
        assert_eq!([FRIEND, OTHER].map(|it| world.balance(it).0 / AMOUNT.0), [3, 2], "{life_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_list_holds_up_neither_a_payment_nor_a_clients_start_and_its_withdrawals() {
    let world = World::new();
    let others = async {
        world.until_sent(2).await;
        world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
        let (wallet, owner) = world.start_owner(Fate::Answered).await;
        world.until_sent(12).await;
        wallet.expect(Usage::Client { has_two_lanes: false });
        while wallet.balance().notes == Amount::ZERO {
            sleep(Duration::from_millis(10)).await;
        }
        assert!(world.balance(OTHER).0 < 30 * AMOUNT.0);
        assert!(take_over(&Home::of(&world.key_file(), None)).await.unwrap_err().is_in_use());
        owner
    };
    let (listed, _owner) =
        tokio::join!(world.command(Fate::Answered, list(&[OTHER; 60], false)), others);
    assert_eq!((listed.unwrap().1.len(), world.balance(OTHER).0), (60, 60 * AMOUNT.0));
}

#[tokio::test(start_paused = true)]
async fn an_owner_does_nothing_for_a_caller_who_lacks_its_key() {
    let world = World::new();
    let _owner = world.start_owner(Fate::Answered).await;
    let stranger = world.command_as(Fate::Answered, "wallet.key", &SecretKey::generate());
    let told = run(stranger, transfer(FRIEND, AMOUNT)).await.err().unwrap().to_string();
    assert!(told.contains("is not the key") && world.kept.lock().is_empty(), "{told}");
}

#[tokio::test(start_paused = true)]
async fn a_command_gives_up_on_an_owner_that_is_suspended() {
    let world = World::new();
    let _deaf = Home::of(&world.key_file(), None).take().unwrap().listen().unwrap();
    let told = world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap_err().to_string();
    assert!(told.contains("does not answer"), "{told}");
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_is_repeated_after_a_kill_is_paid_once_and_the_next_is_new() {
    for (fate, is_late) in [
        (Fate::RequestLost, false),
        (Fate::AnswerLost, false),
        (Fate::RequestLost, true),
        (Fate::AnswerLost, true),
    ] {
        let world = World::new();
        assert!(timeout(Duration::from_secs(5), world.command(fate, gift())).await.is_err());
        if is_late {
            world.outlive_transactions();
        }
        for made in [1, 2] {
            world.command(Fate::Answered, gift()).await.unwrap();
            world.replay();
            assert_eq!((FUNDS - world.balance(world.key.id())).0 / AMOUNT.0, made);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn equal_commands_whose_owner_is_killed_share_neither_links_nor_a_run() {
    for request in [|| batch(None), gift, || list(&[FRIEND], true)] {
        for life_ms in (0..600).step_by(50) {
            let world = World::new();
            let owner = world.start_owner(Fate::Answered).await;
            let kill = kill_after(life_ms, owner);
            let ask = || world.command(Fate::Answered, request());
            tokio::try_join!(kill, ask(), ask(), ask()).unwrap();
            assert_eq!((FUNDS - world.balance(world.key.id())).0 / AMOUNT.0, 3, "{life_ms}");
        }
    }
}

#[tokio::test]
async fn a_client_starts_while_a_command_is_still_collecting() {
    let world = World::new();
    world.run_client_until_it_has_notes().await;

    // This mint signs nothing, so the command waits.
    let ownership = take_over(&Home::of(&world.key_file(), None)).await.unwrap();
    let data = world.folder.path().join("data");
    let uplink = world.uplink(Fate::RequestLost);
    let collect = super::collect_stopped(ownership, world.key.clone(), &data, uplink, None);
    let start = async {
        sleep(Duration::from_millis(500)).await;
        world.start_owner(Fate::Answered).await
    };
    let (collected, (wallet, _owner)) = tokio::join!(collect, start);
    assert!(collected.unwrap_err().to_string().contains("has taken the wallet over"));
    assert_eq!(wallet.balance().total(), FUNDS);
}
