//! Commands that are killed, suspended, unanswered or run at once, each at a chosen moment.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tollgate_ledger::{Block, Ledger};
use tollgate_protocol::rpc::{self, Reply, Request, Response};
use tollgate_protocol::testing::Authority;
use tollgate_protocol::{Allocation, Params};
use tollgate_uplink::Route;
use tollgate_wallet::Gift;

use super::*;
use crate::wallet::fund;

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
    authority: Authority,
    key: SecretKey,
    folder: tempfile::TempDir,
    fate: Mutex<Fate>,
    /// With its height and time.
    ledger: Mutex<(Ledger, u64, Timestamp)>,
    /// A validator's copy of every account transaction.
    kept: Mutex<Vec<Transaction>>,
}

impl World {
    fn new() -> Arc<Self> {
        let key = SecretKey::generate();
        let funds = vec![Allocation { account: key.id(), amount: FUNDS }];
        let authority = Authority::new(Params::for_epoch_ms(EPOCH_MS), funds);
        let ledger = Mutex::new((Ledger::new(authority.network()), 0, clock::now()));
        let folder = tempfile::tempdir().unwrap();
        let fate = Mutex::new(Fate::Answered);
        Arc::new(Self { authority, key, folder, fate, ledger, kept: Mutex::default() })
    }

    fn run(&self, transaction: Transaction, after_ms: u64) -> Response {
        let network = self.authority.network();
        let (ledger, height, time) = &mut *self.ledger.lock();
        *height += 1;
        *time = time.plus_ms(after_ms);
        let mut executed = ledger.execute(&Block {
            height: *height,
            time: *time,
            proposer: network.genesis().validators[0],
            committee: 1,
            backlog: false,
            transactions: &Transaction::check_all(network, vec![transaction]),
        });
        Response::Proof(self.authority.prove(executed.outcomes.remove(0), executed.checkpoint))
    }

    /// Runs the ledger until it has forgotten every transaction so far.
    fn outlive_transactions(&self) {
        let epoch = || self.ledger.lock().0.checkpoint().unwrap().epoch;
        let forgotten = epoch().plus(AccountTx::LIFE_EPOCHS + 3);
        while epoch() < forgotten {
            assert!(self.ledger.lock().1 < 1000, "epochs do not pass");
            self.run(Transaction::query(Query::Accounts(vec![FRIEND])), EPOCH_MS / 20);
        }
    }

    fn replay(&self) {
        for transaction in self.kept.lock().iter() {
            self.run(transaction.clone(), 1);
        }
    }

    fn balance(&self, account: AccountId) -> Amount {
        self.ledger.lock().0.account(account).balance
    }

    fn network(&self) -> NetworkId {
        self.authority.network().id()
    }

    fn key_file(&self) -> PathBuf {
        self.folder.path().join("wallet.key")
    }

    fn uplink(self: &Arc<Self>, fate: Fate) -> Uplink {
        *self.fate.lock() = fate;
        Uplink::new(self.authority.network().clone(), vec![self.clone()])
    }

    async fn send(
        self: &Arc<Self>,
        fate: Fate,
        to: AccountId,
        amount: Amount,
    ) -> anyhow::Result<()> {
        let uplink = self.uplink(fate);
        let mut orders = Orders::take_turn(&uplink, &self.key_file()).await?;
        let event = Event::Sent { amount, to };
        orders.submit(&self.key, Action::Transfer { to, amount }, event).await.map(drop)
    }

    /// Kills a command that has sent its transaction, and is waiting for the answer.
    async fn kill_a_send(self: &Arc<Self>, fate: Fate) {
        timeout(Duration::from_secs(5), self.send(fate, FRIEND, AMOUNT)).await.unwrap_err();
        assert!(!self.kept.lock().is_empty());
    }

    /// What `send-list` would say of a line for that payment.
    async fn check_list(self: &Arc<Self>) -> anyhow::Result<()> {
        self.check_equal_lines(1).await
    }

    async fn check_equal_lines(self: &Arc<Self>, count: usize) -> anyhow::Result<()> {
        let uplink = self.uplink(Fate::Answered);
        let lines = list::parse(&format!("{FRIEND} {}B\n", AMOUNT.0).repeat(count))?;
        Orders::take_turn(&uplink, &self.key_file()).await?.begin_list(&lines, false).await
    }

    /// What `send-list` does with a line for each of these.
    async fn send_list(self: &Arc<Self>, payees: &[AccountId], again: bool) -> anyhow::Result<()> {
        let uplink = self.uplink(Fate::Answered);
        let lines: Vec<_> = payees.iter().map(|to| format!("{to} {}B", AMOUNT.0)).collect();
        let lines = list::parse(&lines.join("\n"))?;
        let mut orders = Orders::take_turn(&uplink, &self.key_file()).await?;
        orders.begin_list(&lines, again).await?;
        for line in lines {
            let payment = Action::Transfer { to: line.to.account, amount: line.amount };
            orders.submit(&self.key, payment, line.event()).await?;
        }
        Ok(())
    }

    /// What `wallet history` does first.
    async fn look_at_history(self: &Arc<Self>) {
        let uplink = self.uplink(Fate::Answered);
        Orders::take_turn(&uplink, &self.key_file()).await.unwrap().settle().await.unwrap();
    }
}

#[async_trait]
impl Route for World {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let Ok(Request::Submit(transaction)) = rpc::decode_request(&request) else { panic!() };
        let mut fate = Fate::Answered;
        if matches!(transaction, Transaction::Account(_)) {
            self.kept.lock().push(transaction.clone());
            fate = *self.fate.lock();
        }
        let response = (fate != Fate::RequestLost).then(|| self.run(transaction, 1));
        if fate == Fate::Suspended {
            self.outlive_transactions();
            *self.fate.lock() = Fate::Answered;
        }
        // So two commands at once would both read the nonce before either had used it.
        sleep(Duration::from_millis(100)).await;
        let response = response.filter(|_| fate == Fate::Answered).ok_or(RpcError::Unreachable)?;
        Ok(rpc::encode(&Reply::Ok(response)).into())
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
        let told = world.check_equal_lines(2).await.unwrap_err().to_string();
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
    world.kill_a_send(Fate::AnswerLost).await;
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
    world.kill_a_send(Fate::AnswerLost).await;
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
    let lines = list::parse(&format!("{FRIEND} {}B\n", AMOUNT.0).repeat(2)).unwrap();
    let history = history::last_day(&world.key_file(), world.network(), clock::now()).unwrap();
    let told = list::ensure_unsent(&lines, &history).unwrap_err().to_string();
    assert!(told.contains("last day: 1;") && told.ends_with("so keep them: 2"), "{told}");
}

#[tokio::test(start_paused = true)]
async fn a_list_that_is_resumed_too_late_to_tell_names_the_line_as_doubtful() {
    let world = World::new();
    world.kill_a_send(Fate::AnswerLost).await;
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
        world.kill_a_send(Fate::AnswerLost).await;
        if is_forgotten {
            world.outlive_transactions();
        }
        if is_listed {
            world.check_list().await.unwrap_err();
        } else {
            world.look_at_history().await;
        }
        if !is_forgotten {
            let entry = history::read(&world.key_file(), world.network()).unwrap().pop().unwrap();
            let time_ms = Timestamp(entry.time_ms.0 - 2 * history::DAY_MS);
            history::append(&world.key_file(), &Entry { time_ms, ..entry }).unwrap();
        }
        let told = world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap_err().to_string();
        assert!(told.contains("run this again"), "{told}");
        assert_eq!(world.balance(FRIEND), AMOUNT);
        world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
        assert_eq!(world.balance(FRIEND), AMOUNT + AMOUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_a_killed_command_took_is_not_called_spent_after_another_command() {
    let world = World::new();
    let gift = Gift::new(AMOUNT);
    world.send(Fate::Answered, gift.account(), AMOUNT).await.unwrap();
    let take = async {
        let uplink = world.uplink(Fate::AnswerLost);
        let mut orders = Orders::take_turn(&uplink, &world.key_file()).await?;
        let payment = Action::Transfer { to: world.key.id(), amount: AMOUNT };
        orders.submit(&gift.key(), payment, Event::Redeemed { amount: AMOUNT }).await
    };
    timeout(Duration::from_secs(5), take).await.unwrap_err();
    world.check_list().await.unwrap();
    for taken in [Some(AMOUNT), None] {
        let uplink = world.uplink(Fate::Answered);
        let mut orders = Orders::take_turn(&uplink, &world.key_file()).await.unwrap();
        assert_eq!(orders.taken_from(gift.account()).await.unwrap(), taken);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_a_killed_command_took_long_ago_is_not_blamed_on_another() {
    let world = World::new();
    let gift = Gift::new(AMOUNT);
    world.send(Fate::Answered, gift.account(), AMOUNT).await.unwrap();
    let take = async {
        let uplink = world.uplink(Fate::AnswerLost);
        let mut orders = Orders::take_turn(&uplink, &world.key_file()).await?;
        let payment = Action::Transfer { to: world.key.id(), amount: AMOUNT };
        orders.submit(&gift.key(), payment, Event::Redeemed { amount: AMOUNT }).await
    };
    timeout(Duration::from_secs(5), take).await.unwrap_err();
    world.outlive_transactions();
    let uplink = world.uplink(Fate::Answered);
    let mut orders = Orders::take_turn(&uplink, &world.key_file()).await.unwrap();
    let error = orders.taken_from(gift.account()).await.unwrap_err();
    assert!(matches!(error.downcast_ref(), Some(WalletError::UnconfirmedGift)), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_a_killed_command_never_took_is_taken_at_the_next_try() {
    let world = World::new();
    let gift = Gift::new(AMOUNT);
    world.send(Fate::Answered, gift.account(), AMOUNT).await.unwrap();
    let take = async |fate| {
        let uplink = world.uplink(fate);
        let mut orders = Orders::take_turn(&uplink, &world.key_file()).await?;
        let payment = Action::Transfer { to: world.key.id(), amount: AMOUNT };
        orders.submit(&gift.key(), payment, Event::Redeemed { amount: AMOUNT }).await
    };
    timeout(Duration::from_secs(5), take(Fate::RequestLost)).await.unwrap_err();
    world.outlive_transactions();
    let before = world.balance(world.key.id());
    take(Fate::Answered).await.unwrap();
    world.replay();
    assert_eq!(world.balance(world.key.id()), before + AMOUNT);

    let uplink = world.uplink(Fate::Answered);
    let mut orders = Orders::take_turn(&uplink, &world.key_file()).await.unwrap();
    assert_eq!(orders.taken_from(gift.account()).await.unwrap(), None);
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
    let send = async |name| {
        let uplink = world.uplink(Fate::Answered);
        let mut orders = Orders::take_turn(&uplink, &world.folder.path().join(name)).await?;
        let payment = Action::Transfer { to: FRIEND, amount: AMOUNT };
        orders.submit(&world.key, payment, Event::Sent { amount: AMOUNT, to: FRIEND }).await
    };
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
    let uplink = world.uplink(Fate::Answered);
    let pay = async |from: &SecretKey, to, amount| {
        let mut orders = Orders::take_turn(&uplink, &world.folder.path().join("other.key")).await?;
        orders.submit(from, Action::Transfer { to, amount }, Event::Sent { amount, to }).await
    };
    let payer = SecretKey::generate();
    pay(&world.key, gift.id(), AMOUNT).await.unwrap();
    pay(&gift, payer.id(), AMOUNT).await.unwrap();
    let told = pay(&payer, FRIEND, AMOUNT).await.unwrap_err().to_string();
    assert!(told.contains("could still take effect"), "{told}");
    pay(&world.key, payer.id(), Amount(100 << 20)).await.unwrap();
    world.replay();
    pay(&payer, FRIEND, AMOUNT).await.unwrap();
    assert_eq!(world.balance(FRIEND), AMOUNT);
}

#[tokio::test(start_paused = true)]
async fn a_send_that_was_suspended_past_its_expiry_does_not_say_that_nothing_was_changed() {
    let world = World::new();
    let told = world.send(Fate::Suspended, FRIEND, AMOUNT).await.unwrap_err().to_string();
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
    let gift = Gift::new(AMOUNT);
    let error = fund(gift, &world.uplink(Fate::AnswerLost), &world.key, &world.key_file()).await;
    let told = format!("{:#}", error.unwrap_err());
    assert_eq!(world.balance(gift.account()), AMOUNT);
    assert_eq!(told.parse(), Ok(gift));
    assert!(told.contains("wallet.gifts"), "{told}");
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sent_that_could_not_be_recorded() {
    let world = World::new();
    let uplink = world.uplink(Fate::Answered);
    let mut orders = Orders::take_turn(&uplink, &world.key_file()).await.unwrap();
    std::fs::create_dir(world.key_file().with_extension("history")).unwrap();
    let payment = Action::Transfer { to: FRIEND, amount: AMOUNT };
    orders.submit(&world.key, payment, Event::Other).await.unwrap_err();
    assert!(world.kept.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_list_is_refused_though_it_was_first_sent_while_the_machines_clock_was_days_behind() {
    let world = World::new();
    let ahead = clock::now().plus_ms(2 * history::DAY_MS);
    world.ledger.lock().2 = ahead;
    world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
    let entry = history::read(&world.key_file(), world.network()).unwrap().pop().unwrap();
    assert!(entry.time_ms >= ahead, "it will seem two days old once the clock is set");
}

#[tokio::test(start_paused = true)]
async fn a_list_is_refused_though_the_machines_clock_has_jumped_days_ahead() {
    let world = World::new();
    let behind = Timestamp(clock::now().0 - 2 * history::DAY_MS);
    world.ledger.lock().2 = behind;
    world.send(Fate::Answered, FRIEND, AMOUNT).await.unwrap();
    let entry = history::read(&world.key_file(), world.network()).unwrap().pop().unwrap();
    history::append(&world.key_file(), &Entry { time_ms: behind, ..entry }).unwrap();
    world.check_list().await.unwrap_err();
}
