//! Payments that a release from before version 3 made. The ledger still takes their transfers, and forgets them.

use serde_json::Value;

use super::*;

impl World {
    /// A network that ran before version 3, and was founded so many days ago.
    fn upgraded(days: u64) -> Arc<Self> {
        Self::founded(days_ago(days), testing::Authority::with_predecessor)
    }

    pub(super) fn sign_unnamed(&self, key: &SecretKey, to: AccountId) -> Signed<AccountTx> {
        let nonce = self.chain.ledger(|ledger| ledger.account(key.id())).next_nonce;
        let valid_through = self.checkpoint().epoch.plus(AccountTx::LIFE_EPOCHS);
        let action = Action::Transfer { to, amount: AMOUNT };
        Signed::new(self.chain.network().id(), key, AccountTx { nonce, valid_through, action })
    }

    /// Adds the line that such a release wrote before it sent a transfer.
    pub(super) fn record_pending(
        &self,
        order: &Signed<AccountTx>,
        request: RequestId,
        mut line: Value,
    ) {
        line["time_ms"] = json!(clock::now());
        line["amount"] = json!(AMOUNT);
        line["outcome"] = json!(Outcome::Pending);
        line["order"] = json!(self.encode(order));
        line["id"] = json!(Transaction::Account(order.clone()).digest());
        line["version"] = json!(1);
        line["request"] = json!(request);
        line["is_unreported"] = json!(true);
        self.append(&line);
    }

    /// Pays the friend, and is killed before the answer.
    pub(super) fn pay_unnamed(&self, request: RequestId) {
        let order = self.sign_unnamed(&self.key, FRIEND);
        self.record_pending(&order, request, json!({ "event": "sent", "to": FRIEND }));
        self.kept.lock().push(Transaction::Account(order.clone()));
        self.chain.submit(Transaction::Account(order));
    }

    pub(super) fn kill_an_old_send(&self) {
        self.pay_unnamed(RequestId::random());
    }

    /// Makes the history's last line, a transfer to the friend that never arrived, one of such a release.
    pub(super) fn unname_pending_transfer(&self) {
        let history = String::from_utf8(self.back_up()).unwrap();
        let mut line: Value = history.lines().last().unwrap().parse().unwrap();
        line["order"] = json!(self.encode(&self.sign_unnamed(&self.key, FRIEND)));
        line.as_object_mut().unwrap().retain(|name, _| name != "checksum" && name != "serial");
        self.append(&line);
    }

    fn encode(&self, order: &Signed<AccountTx>) -> String {
        hex::encode(codec::encode(&(self.chain.network().id(), order)))
    }

    fn append(&self, line: &Value) {
        self.restore(&[self.back_up(), format!("\n{line}").into()].concat());
    }

    /// Pays the rent, and goes back to the history from before that.
    fn pay_rent_and_lose_the_record(&self) {
        let backup = self.back_up();
        self.pay_unnamed(RequestId::named("rent"));
        self.restore(&backup);
    }

    fn run_until_now(&self) {
        let query = Transaction::query(Query::Accounts(vec![FRIEND]));
        self.chain.block(clock::now().ms_since(self.checkpoint().time), query);
    }

    async fn assert_rent_is_refused_until_confirmed(self: &Arc<Self>) {
        for request in [rent(AMOUNT), rent(AMOUNT), list(&[FRIEND], false), Request::CheckHistory] {
            let told = self.command(Fate::Answered, request).await.err().map(|it| it.to_string());
            assert_eq!(self.times_paid(FRIEND), 1, "it was paid again, unasked");
            assert!(told.unwrap().contains("`tollgate wallet confirm-history`"));
        }
        self.command(Fate::Answered, Request::ConfirmHistory).await.unwrap();
        self.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
        assert_eq!(self.times_paid(FRIEND), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_wallet_asks_before_it_pays_an_id_or_a_list_on_a_ledger_without_names() {
    for has_backup in [false, true] {
        let world = World::upgraded(0);
        if has_backup {
            world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
        }
        world.pay_rent_and_lose_the_record();
        world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
        world.assert_rent_is_refused_until_confirmed().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_relay_asks_before_it_pays_an_id_on_a_ledger_without_names() {
    let world = World::upgraded(0);
    let uplink = world.uplink(Fate::Answered);
    let stake = uplink.network().params().relay_stake;
    let bond = Action::Relay { stake, claim: Rate::mbps(1), tag: AddressTag([0; 16]) };
    uplink.submit(uplink.sign_order(&world.key, bond).await.unwrap()).await.unwrap();
    world.pay_rent_and_lose_the_record();
    world.assert_rent_is_refused_until_confirmed().await;
}

#[tokio::test(start_paused = true)]
async fn a_relay_sells_under_no_new_id_until_its_history_is_confirmed() {
    use tollgate_swap::{Sale, SwapError};
    let world = World::upgraded(0);
    let home = Home::of(&world.key_file(), None);
    let uplink = world.uplink(Fate::Answered);
    let customer = crate::owner::customer_of_node(world.key.clone(), &uplink, &home);
    let [token, to] = [1, 2].map(|byte| ChainAddress([byte; 20]));
    let sale = Sale { token, min_price: "1".parse().unwrap(), to, exchange: None };
    let refused = customer.sell("march", AMOUNT, sale).await.unwrap_err();
    assert!(refused.to_string().contains("confirm-history"), "{refused}");
    assert_eq!(crate::Cause::of(&refused.into()), crate::Cause::Conflict);
    world.command(Fate::Answered, Request::ConfirmHistory).await.unwrap();
    assert!(matches!(customer.sell("march", AMOUNT, sale).await, Err(SwapError::NoNode)));
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_an_earlier_release_has_run_on_asks_before_it_pays_an_id() {
    for is_from_phrase in [false, true] {
        let world = World::upgraded(0);
        let data = world.folder.path().join("data");
        world.pay_rent_and_lose_the_record();
        if is_from_phrase {
            Wallet::restore_later(&data).unwrap();
        }
        world.run_client_until_it_has_notes().await;
        // Earlier releases wrote no such file.
        std::fs::remove_file(data.join("totals")).unwrap();
        let _client = world.start_owner(Fate::Answered).await;
        world.assert_rent_is_refused_until_confirmed().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_of_over_a_week_ago_does_not_hide_that_a_restored_wallet_is_behind() {
    for days in [0, 8] {
        let world = World::upgraded(days);
        world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
        world.pay_rent_and_lose_the_record();
        world.chain.restart_from(&world.chain.backup());
        world.run_until_now();
        world.assert_rent_is_refused_until_confirmed().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_nonce_that_an_old_device_has_used_raises_a_question_after_a_week_too() {
    let world = World::upgraded(8);
    world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
    world.redate(days_ago(8));
    world.run_until_now();
    world.pay_rent_and_lose_the_record();
    world.assert_rent_is_refused_until_confirmed().await;
}

#[tokio::test(start_paused = true)]
async fn an_id_that_an_old_device_pays_after_the_confirmation_is_not_paid_again() {
    let world = World::upgraded(0);
    world.send(Fate::Answered, OTHER, AMOUNT).await.unwrap();
    world.command(Fate::Answered, Request::ConfirmHistory).await.unwrap();
    world.pay_rent_and_lose_the_record();
    assert_eq!(world.times_paid(FRIEND), 0, "the ledger has taken a payment that it will forget");
    world.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
    world.pay_rent_and_lose_the_record();
    assert_eq!(world.times_paid(FRIEND), 1, "it was paid again, unasked");
}

#[tokio::test(start_paused = true)]
async fn no_history_is_confirmed_while_the_ledger_would_still_take_an_old_devices_payment() {
    let world = World::founded(days_ago(0), |it| it.founded_at(Version::THIRD).with_predecessor());
    let refused = world.command(Fate::Answered, Request::ConfirmHistory).await.err().unwrap();
    assert!(refused.to_string().contains("version 4"), "{refused}");
    world.pay_rent_and_lose_the_record();
    assert!(world.command(Fate::Answered, rent(AMOUNT)).await.is_err());
    assert_eq!(world.times_paid(FRIEND), 1);
}

#[tokio::test(start_paused = true)]
async fn a_restart_that_undoes_the_confirmation_has_it_asked_for_again() {
    let world = World::upgraded(0);
    let backup = world.chain.backup();
    world.command(Fate::Answered, Request::ConfirmHistory).await.unwrap();
    world.chain.restart_from(&backup);
    world.pay_rent_and_lose_the_record();
    world.assert_rent_is_refused_until_confirmed().await;
}

#[tokio::test(start_paused = true)]
async fn an_id_that_the_history_has_is_reported_as_paid_before_and_after_the_confirmation() {
    let world = World::upgraded(0);
    world.pay_unnamed(RequestId::named("rent"));
    for _ in 0..2 {
        let (_, reports) = world.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
        assert!(matches!(reports[..], [Report::Sent { is_repeat: true, .. }]));
        world.command(Fate::Answered, Request::ConfirmHistory).await.unwrap();
    }
    assert_eq!(world.times_paid(FRIEND), 1);
    assert_eq!(world.look_at_history().await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn the_confirmation_is_in_later_backups_and_not_in_earlier_ones() {
    let world = World::upgraded(0);
    world.pay_unnamed(RequestId::random());
    let earlier = world.back_up();
    world.command(Fate::Answered, Request::ConfirmHistory).await.unwrap();
    let later = world.back_up();
    for (backup, is_paid) in [(earlier, false), (later, true)] {
        world.restore(&backup);
        assert_eq!(world.send_list(&[OTHER], false).await.is_ok(), is_paid);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gift_waits_for_the_confirmation_only_if_an_earlier_release_can_have_had_its_id() {
    let world = World::upgraded(0);
    let (wallet, _owner) = world.start_owner(Fate::Answered).await;
    let give = async |id| {
        let asked = GiftRequest { id, amount: AMOUNT, origin: Origin::KeepsId, invitation: None };
        wallet.give(&asked).await.is_ok()
    };
    assert!(give(RequestId::of_form("token")).await);
    assert!(!give(RequestId::named("ali")).await);
    // A client says this of a key that it has just made.
    wallet.assume_new_key();
    assert!(give(RequestId::named("ali")).await);
}

#[tokio::test(start_paused = true)]
async fn an_id_with_no_name_that_a_restart_undid_is_paid_with_no_question() {
    let world = World::upgraded(0);
    let backup = world.chain.backup();
    world.pay_unnamed(RequestId::named("rent"));
    world.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
    world.chain.restart_from(&backup);
    world.command(Fate::Answered, Request::ConfirmHistory).await.unwrap();
    world.command(Fate::Answered, rent(AMOUNT)).await.unwrap();
    assert_eq!(world.times_paid(FRIEND), 1);
}
