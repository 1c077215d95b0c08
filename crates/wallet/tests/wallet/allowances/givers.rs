//! A giver's decisions hold, and what she is told of her gifts adds up.

use tollgate_wallet::{GiftRequest, Origin, PaymentError, RequestId, SINGLES};

use super::*;

impl World {
    /// Checks that the giver's history explains her balance, apart from fees.
    async fn assert_history_adds_up(&self) {
        let giver = self.giver().await;
        let movements = [giver.history(&[]), giver.campaign_history().await.unwrap()].concat();
        let listed = movements.iter().fold(FUNDS, |balance, movement| match movement.event {
            Event::Gave { amount } => balance - amount,
            Event::Redeemed { amount } => balance + amount,
            _ => balance,
        });
        assert!(listed.0.abs_diff(self.balance(&self.giver).0) < AMOUNT.0 / 4, "{movements:#?}");
    }

    async fn act(&self, key: &SecretKey, action: Action) {
        let uplink = self.chain.uplink();
        uplink.submit(uplink.sign_order(key, action).await.unwrap()).await.unwrap();
    }

    /// The holder spends a gift without moving it first.
    async fn lock_all(&self, gift: Gift) {
        let terms = LockTerms {
            tag: Digest::ZERO,
            to: self.holder.id(),
            amount: AMOUNT - Amount(FEE),
            hash: Preimage([1; 32]).hash(),
            expires: Epoch(1000),
        };
        self.act(&gift.key(), Action::Swap(SwapAction::Lock(terms))).await;
    }

    /// Runs a giver's work, and kills it just before it first sends anything but a question.
    async fn stop_in_time<T>(&self, work: impl AsyncFnOnce(Wallet) -> T) {
        let uplink = self.chain.uplink_with(|request| match request.transaction() {
            Some(Transaction::Account(_) | Transaction::Gifts(_)) => Fate::LoseRequest,
            _ => Fate::Answer,
        });
        let giver = Self::account(&self.giver, self.givers_folder.path(), uplink).await;
        assert!(timeout(Duration::from_secs(5), work(giver)).await.is_err());
    }
}

fn single(amount: Amount) -> GiftRequest {
    GiftRequest { id: RequestId::random(), amount, origin: Origin::KeepsId, invitation: None }
}

#[tokio::test(start_paused = true)]
async fn a_cap_holds_for_the_links_of_a_campaign_that_is_finished_afterwards() {
    let count = (Transaction::MAX_BATCHES * Transaction::MAX_ITEMS + 1) as u32;
    let order = Order { amount: Amount(FEE), ..order(count) };
    let world = World::new();
    for allowed in [0, 1] {
        let sets = AtomicUsize::new(0);
        let uplink = world.chain.uplink_with(move |request| match request.transaction() {
            Some(Transaction::Account(_)) if sets.fetch_add(1, Relaxed) >= allowed => {
                Fate::LoseRequest
            }
            _ => Fate::Answer,
        });
        let giver = World::account(&world.giver, world.givers_folder.path(), uplink).await;
        give(giver, order.clone()).await.unwrap_err();
        let capped = world.giver().await.cap_allowances(NAME, Some(order.amount)).await;
        assert_eq!(capped.is_ok(), allowed > 0, "there is nothing to cap until some links renew");
    }
    world.giver().await.pay_for(NAME).await.unwrap();
    let sent = world.chain.log().into_iter().rev().find_map(|sent| match sent {
        Transaction::Account(order) => Some(order.unverified().action.clone()),
        _ => None,
    });
    let Some(Action::Allowance(AllowanceAction::Set { serials, terms })) = sent else { panic!() };
    assert_eq!((serials.len(), terms.max_periods), (1, Some(1)));
    assert_eq!(cap(&world.giver().await).await, Some(order.amount));
}

#[tokio::test(start_paused = true)]
async fn a_givers_history_has_each_returned_allowance_once_on_any_machine() {
    let mut world = World::new();
    let gifts = give(world.giver().await, order(4)).await.unwrap();
    world.giver().await.redeem(gifts[0]).await.unwrap();
    world.assert_history_adds_up().await;
    world.giver().await.revoke_allowances(NAME, Some(&[1, 2, 3])).await.unwrap();
    world.assert_history_adds_up().await;
    world.giver().await.reclaim_gifts(NAME).await.unwrap();
    world.assert_history_adds_up().await;

    world.givers_folder = tempdir().unwrap();
    world.giver().await.order_gifts(order(4)).await.unwrap();
    assert_eq!(states(&world.giver().await).await, [State::Returned; 4]);
    world.assert_history_adds_up().await;
}

#[tokio::test(start_paused = true)]
async fn gifts_that_a_revocation_alone_has_returned_are_listed_so() {
    let mut world = World::with_holder(2).await;
    world.givers_folder = tempdir().unwrap();
    let giver = world.giver().await;
    giver.revoke_unlisted_allowances().await.unwrap();
    giver.order_gifts(order(2)).await.unwrap();
    assert_eq!(states(&giver).await, [State::Revoked, State::Returned]);
    drop(giver);
    world.assert_history_adds_up().await;
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_an_earlier_release_has_returned_stays_so_when_its_command_is_repeated() {
    let mut world = World::with_holder(2).await;
    world.givers_folder = tempdir().unwrap();
    world.giver().await.revoke_unlisted_allowances().await.unwrap();
    world.giver().await.order_gifts(order(2)).await.unwrap();
    // Release 30d6a837 revoked by number as this one revokes what is unlisted.
    let path = world.givers_folder.path().join("wallet.campaigns");
    let lines = std::fs::read_to_string(&path).unwrap();
    let named = lines.replace(r#""campaign":null"#, &format!(r#""campaign":"{NAME}""#));
    assert_ne!(named, lines);
    std::fs::write(path, named).unwrap();

    let giver = world.giver().await;
    giver.revoke_allowances(NAME, Some(&[1, 2])).await.unwrap();
    assert_eq!(states(&giver).await, [State::Revoked, State::Returned]);
    drop(giver);
    world.assert_history_adds_up().await;
}

#[tokio::test(start_paused = true)]
async fn a_gift_that_its_holder_has_kept_is_never_listed_as_returned() {
    for is_by_number in [false, true] {
        let world = World::new();
        let gifts = give(world.giver().await, order(2)).await.unwrap();
        let key = gifts[0].key();
        world.act(&key, Action::Transfer { to: world.giver.id(), amount: Amount(1) }).await;
        world.move_all(&key, &world.holder);
        world.lock_all(gifts[1]).await;
        let giver = world.giver().await;
        match is_by_number {
            true => giver.revoke_allowances(NAME, Some(&[1, 2])).await.unwrap(),
            false => giver.reclaim_gifts(NAME).await.unwrap(),
        };
        // The ledger forgets the gifts' empty accounts.
        sleep(20 * EPOCH).await;
        assert_eq!(states(&giver).await, [State::Revoked; 2]);
        let summary = giver.gifts(NAME).await.unwrap().summary();
        assert_eq!(summary.allowance.unwrap().paid, AMOUNT + AMOUNT);
        drop(giver);
        world.assert_history_adds_up().await;
    }
}

/// It needs a new rule of the ledger. See journal/returned-gifts.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a kept gift is listed as returned")]
async fn a_kept_gift_that_was_revoked_as_unlisted_is_not_listed_as_returned() {
    let mut world = World::new();
    world.lock_all(give(world.giver().await, order(1)).await.unwrap()[0]).await;
    world.givers_folder = tempdir().unwrap();
    let giver = world.giver().await;
    giver.revoke_unlisted_allowances().await.unwrap();
    giver.order_gifts(order(1)).await.unwrap();
    assert_eq!(states(&giver).await, [State::Revoked]);
    sleep(20 * EPOCH).await;
    assert_eq!(states(&giver).await, [State::Revoked], "a kept gift is listed as returned");
}

#[tokio::test(start_paused = true)]
async fn a_single_gift_of_which_its_giver_got_only_the_crumbs_is_not_listed_as_returned() {
    let world = World::new();
    let giver = world.giver().await;
    let gift = giver.give(&single(AMOUNT)).await.unwrap().gift;
    let amount = AMOUNT - Amount(4 * FEE);
    world.act(&gift.key(), Action::Transfer { to: world.holder.id(), amount }).await;
    giver.redeem(gift).await.unwrap();
    assert_eq!(giver.gifts(SINGLES).await.unwrap().summary().returned, 0);
}

#[tokio::test(start_paused = true)]
async fn a_single_gift_that_the_ledger_would_forget_is_refused() {
    let world = World::new();
    let giver = world.giver().await;
    let refused = giver.give(&single(Amount(100))).await;
    assert!(matches!(refused, Err(PaymentError::TinyGift(_))), "{refused:?}");
    giver.give(&single(Denomination::SMALLEST.value())).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_lost_reclaim_of_single_gifts_is_made_again_by_a_wallet_that_is_not_running() {
    let world = World::new();
    let gift = world.giver().await.give(&single(AMOUNT)).await.unwrap().gift;
    let before = world.chain.backup();
    world.giver().await.reclaim_gifts(SINGLES).await.unwrap();
    world.chain.restart_from(&before);
    world.giver().await.follow_ledger().await.unwrap();
    assert_eq!(world.balance(&gift.key()), Amount::ZERO);
    assert_eq!(world.giver().await.gifts(SINGLES).await.unwrap().summary().returned, 1);
    world.assert_history_adds_up().await;
}

#[tokio::test(start_paused = true)]
async fn a_decision_that_was_stopped_in_time_is_not_carried_out_by_a_later_restart() {
    let world = World::with_holder(2).await;
    let before = world.chain.backup();
    let limit = Some(Amount(5 * AMOUNT.0));
    world.giver().await.cap_allowances(NAME, limit).await.unwrap();
    world.stop_in_time(async |giver| giver.cap_allowances(NAME, None).await).await;
    world.stop_in_time(async |giver| giver.revoke_allowances(NAME, Some(&[1])).await).await;
    world.stop_in_time(async |giver| giver.reclaim_gifts(NAME).await).await;
    assert_eq!(states(&world.giver().await).await, [State::Taken, State::Waiting]);
    world.chain.restart_from(&before);
    let giver = world.giver().await;
    assert_eq!(states(&giver).await, [State::Taken, State::Waiting]);
    assert_eq!(cap(&giver).await, limit);
}

#[tokio::test(start_paused = true)]
async fn a_lost_revocation_applies_to_gifts_that_another_machine_has_paid_for_again() {
    let world = World::new();
    world.chain.uplink().tip().await.unwrap();
    let before = world.chain.backup();
    give(world.giver().await, order(2)).await.unwrap();
    world.giver().await.revoke_allowances(NAME, Some(&[2])).await.unwrap();
    world.chain.restart_from(&before);
    assert_eq!(states(&world.giver().await).await, [State::Empty; 2]);
    let folder = tempdir().unwrap();
    let other = World::account(&world.giver, folder.path(), world.chain.uplink()).await;
    give(other, order(2)).await.unwrap();
    assert_eq!(states(&world.giver().await).await, [State::Waiting, State::Returned]);
}

#[tokio::test(start_paused = true)]
async fn a_giver_is_told_what_her_account_lacks_for_the_next_period() {
    let world = World::with_holder(2).await;
    let shortfall = async || {
        let summaries = world.giver().await.gift_summaries().await.unwrap();
        summaries[0].allowance.unwrap().shortfall
    };
    assert_eq!(shortfall().await, None);
    world.move_all(&world.giver, &SecretKey::generate());
    assert_eq!(shortfall().await, Some(AMOUNT + Amount(FEE)));
}

#[tokio::test(start_paused = true)]
async fn a_payment_and_a_revocation_are_known_to_be_lost_though_the_restart_reuses_their_eras_number()
 {
    for (is_restarted_before, is_old_history) in [(false, false), (false, true), (true, false)] {
        let mut world = World::new();
        let params = world.chain.network().params().clone();
        let heir = Chain::start(params, &[(world.giver.id(), FUNDS)]);
        give(world.giver().await, order(1)).await.unwrap();
        let backup = world.chain.backup();
        sleep(Duration::from_secs(1)).await;
        if is_restarted_before {
            world.giver().await.refresh().await.unwrap();
            world.chain.restart_from(&world.chain.backup());
        } else {
            (0..2).for_each(|_| world.chain.begin_era());
        }
        let pay = async |giver: Wallet, to| {
            let payment = giver.payment(RequestId::named("order-1"));
            payment.send(to, AMOUNT, Origin::KeepsId).await.unwrap().is_repeat
        };
        pay(world.giver().await, world.holder.id()).await;
        world.giver().await.revoke_allowances(NAME, Some(&[1])).await.unwrap();
        heir.restart_from(&backup);
        let era = heir.network().era();
        assert_eq!(era, world.chain.network().era());
        world.chain = heir;
        if is_old_history {
            let path = world.givers_folder.path().join("wallet.history");
            let mut lines = String::new();
            for line in std::fs::read_to_string(&path).unwrap().trim().lines() {
                let mut line: serde_json::Value = line.parse().unwrap();
                line.as_object_mut().unwrap().remove("checksum");
                if let Some(block) = line.get_mut("confirmation").and_then(|it| it.as_object_mut())
                {
                    block.remove("log");
                    block.insert("era".into(), serde_json::json!(era));
                }
                lines += &format!("\n{line}");
            }
            std::fs::write(path, lines).unwrap();
        }
        assert!(world.giver().await.history(&[]).iter().all(|it| it.is_lost));
        assert!(!pay(world.giver().await, world.holder.id()).await);
        assert_eq!(world.balance(&world.holder), AMOUNT);
        assert_eq!(states(&world.giver().await).await, [State::Returned]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_listing_after_a_restart_does_not_call_an_undone_gift_taken() {
    let mut world = World::new();
    let heir = Chain::start(world.chain.network().params().clone(), &[(world.giver.id(), FUNDS)]);
    world.chain.uplink().tip().await.unwrap();
    let backup = world.chain.backup();
    world.giver().await.give(&single(AMOUNT)).await.unwrap();
    // Its first answer is what tells this wallet of the restart.
    let stale = world.chain.network().detached();
    heir.restart_from(&backup);
    world.chain = heir;
    let uplink = Uplink::new(stale, vec![world.chain.clone()]);
    let giver = World::account(&world.giver, world.givers_folder.path(), uplink).await;
    let row = giver.gifts(SINGLES).await.unwrap().rows(None).next().unwrap();
    assert_eq!(row.state, State::Empty);
}
