//! Joining by a link, through relays that may be blocked or may lie.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tollgate_client::{Access, Client, Config, Hooks, StartError};
use tollgate_platform::files::{self, FolderLock};
use tollgate_protocol::rpc::{self, RpcError};
use tollgate_protocol::{Contact, NetworkId, Params, RelayId, SecretKey, Transaction};
use tollgate_testkit::loopback::{TcpListener, listen};
use tollgate_testkit::simulated;
use tollgate_uplink::Route;
use tollgate_wallet::{Gift, Introduction, Invitation, Wallet, WalletError};

use crate::exposure::command;
use crate::world::{GIFT, World, until};

#[simulated]
async fn an_invited_user_can_invite_another_and_come_back_with_no_link() {
    let world = World::new(&[false, true, false]).await;
    let client = world.client(world.config(), 1).await;
    world.fetch(&client, 1000).await.unwrap();
    let passed_on = client.invitation().unwrap();
    assert!(passed_on.relays[0].exit && passed_on.relays.len() == 3 && passed_on.gift.is_none());
    until("the gift to be out of its giver's reach", || {
        world.chain.ledger(|ledger| ledger.account(world.gift.account())).balance.0 == 0
    })
    .await;
    client.stop().await.unwrap();
    drop(client);
    let client = world.client(Config { invite: None, ..world.config() }, 1).await;
    world.fetch(&client, 1000).await.unwrap();
    let balance = client.wallet().refresh().await.unwrap();
    assert!(balance.total().0 > GIFT.0 - (16 << 20), "{balance:?}");
}

#[simulated]
async fn a_wiped_client_finds_its_money_though_its_invitation_is_spent() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    world.fetch(&client, 1000).await.unwrap();
    until("the gift to be moved", || {
        world.chain.ledger(|ledger| ledger.account(world.gift.account())).balance.0 == 0
    })
    .await;
    client.stop().await.unwrap();
    let empty = tempfile::tempdir().unwrap();
    let client = world.client(Config { data: empty.path().into(), ..world.config() }, 1).await;
    world.fetch(&client, 1000).await.unwrap();
    let balance = client.wallet().refresh().await.unwrap();
    assert!(balance.total().0 > GIFT.0 - (16 << 20), "{balance:?}");
}

#[simulated]
async fn a_spent_invitation_is_named() {
    let mut world = World::new(&[true]).await;
    let first = world.client(world.config(), 1).await;
    until("the gift to be taken", || {
        world.chain.ledger(|ledger| ledger.account(world.gift.account())).balance.0 == 0
    })
    .await;
    let config = world.config();
    let folder = tempfile::tempdir().unwrap();
    world.key = SecretKey::generate();
    let error = world.try_client(Config { data: folder.path().into(), ..config }).await.err();
    assert!(matches!(error, Some(StartError::Wallet(WalletError::SpentGift))), "{error:?}");
    world.fetch(&first, 1000).await.unwrap();
}

#[simulated]
async fn a_wallet_that_is_restored_with_no_credit_starts_with_a_spent_invitation() {
    let world = World::new(&[true]).await;
    let _first = world.client(world.config(), 1).await;
    until("the gift to be taken", || {
        world.chain.ledger(|ledger| ledger.account(world.gift.account())).balance.0 == 0
    })
    .await;
    let folder = tempfile::tempdir().unwrap();
    let key = folder.path().join("wallet.key");
    let config = Config { data: folder.path().join("data"), key, ..world.config() };
    files::write_key(&config.key, &SecretKey::generate()).unwrap();
    Wallet::restore_later(&config.data).unwrap();
    // As by a start that was cut off, which takes up the request.
    let key = files::read_key(&config.key).unwrap();
    Wallet::open(key, &config.data, world.chain.uplink()).unwrap().stop().await.unwrap();
    until("the folder's lock", || FolderLock::take(&config.data).is_ok()).await;
    let restored = Client::start(config).await.unwrap();
    assert_eq!(restored.wallet().balance().total().0, 0);
}

#[simulated]
async fn no_other_client_can_use_a_key_that_a_failing_join_will_set_aside() {
    let world = World::new(&[true]).await;
    let _first = world.client(world.config(), 1).await;
    until("the gift to be taken", || {
        world.chain.ledger(|ledger| ledger.account(world.gift.account())).balance.0 == 0
    })
    .await;
    let folder = tempfile::tempdir().unwrap();
    let key = folder.path().join("wallet.key");
    let config =
        |name| Config { data: folder.path().join(name), key: key.clone(), ..world.config() };
    let mut failing = Box::pin(Client::start(config("failing")));
    std::future::poll_fn(|cx| {
        assert!(failing.as_mut().poll(cx).is_pending(), "it did not wait for the ledger");
        if key.exists() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    let invite = world.config().invite.map(|invitation| Invitation { gift: None, ..invitation });
    let other = Client::start(Config { invite, ..config("other") }).await;
    assert!(matches!(other, Err(StartError::File(error)) if error.is_in_use()));
    assert!(failing.await.is_err());
}

#[simulated]
async fn a_key_that_appears_during_a_join_is_kept_and_gets_the_gift() {
    let world = World::new(&[true]).await;
    let config = Config { key: world.folder.path().join("wallet.key"), ..world.config() };
    let mut start = Box::pin(Client::start(config.clone()));
    tokio::select! {
        biased;
        _ = &mut start => panic!("it did not wait for its relays"),
        () = async {} => assert!(!config.key.exists()),
    }
    files::write_key(&config.key, &world.key).unwrap();
    Wallet::restore_later(&config.data).unwrap();
    let client = start.await.unwrap();
    assert_eq!(files::read_key(&config.key).unwrap().public(), world.key.public());
    assert_eq!(client.wallet().account(), world.key.id());
    world.fetch(&client, 1000).await.unwrap();
}

#[simulated]
async fn a_join_that_brought_no_credit_leaves_the_folder_free_for_a_seed_phrase() {
    let world = World::new(&[true]).await;
    let first = world.client(world.config(), 1).await;
    let folder = tempfile::tempdir().unwrap();
    let key = folder.path().join("wallet.key");
    let config = Config { data: folder.path().join("data"), key: key.clone(), ..world.config() };

    let mut dead_end = config.clone();
    dead_end.invite.as_mut().unwrap().relays[0].contact.address.set_port(1);
    let error = Client::start(dead_end).await.err();
    assert!(matches!(error, Some(StartError::Unanswered(_))) && !key.exists(), "{error:?}");

    until("the gift to be taken", || {
        world.chain.ledger(|ledger| ledger.account(world.gift.account())).balance.0 == 0
    })
    .await;
    first.stop().await.unwrap();
    let error = Client::start(config.clone()).await.err();
    assert!(matches!(error, Some(StartError::Wallet(WalletError::SpentGift))), "{error:?}");
    assert!(!key.exists() && !Access::has_joined(&config.data));
    let names = std::fs::read_dir(folder.path()).unwrap().map(|entry| entry.unwrap().file_name());
    assert_eq!(names.filter(|name| name.to_string_lossy().contains("key.unused")).count(), 1);

    until("the folder's lock", || FolderLock::take(&config.data).is_ok()).await;
    files::write_key(&key, &world.key).unwrap();
    let restored = Client::start(config).await.unwrap();
    world.fetch(&restored, 1000).await.unwrap();
    assert_eq!(files::read_key(&key).unwrap().public(), world.key.public());
}

#[simulated]
async fn a_foreign_invitation_is_named_and_costs_nothing() {
    let world = World::new(&[true]).await;
    let invite = world
        .config()
        .invite
        .map(|invitation| Invitation { network: NetworkId([1; 32]), ..invitation });
    let config = Config { invite, ..world.config() };
    assert!(matches!(world.try_client(config.clone()).await, Err(StartError::ForeignRelays)));
    let own = Some((world.chain.network().clone(), Vec::new()));
    let started =
        Client::start_with(config.clone(), world.key.clone(), own, Hooks::default()).await;
    assert!(matches!(started, Err(StartError::ForeignInvitation { .. })));
    assert_eq!(world.chain.ledger(|ledger| ledger.account(world.gift.account())).balance, GIFT);
    assert!(!Access::has_joined(&config.data) && Wallet::saved_owner(&config.data).is_none());
}

#[simulated]
async fn a_relay_of_another_network_in_the_link_cannot_pass_its_genesis_or_its_ledger_off() {
    let world = World::new(&[true]).await;
    let other = World::new(&[true]).await;
    let mut config = world.config();
    config.invite.as_mut().unwrap().relays.insert(0, other.relays[0].introduction.clone());
    let client = world.client(config, 1).await;
    world.fetch(&client, 100_000).await.unwrap();
    assert_eq!(client.status().network, world.chain.network().id());
    assert!(client.wallet().channels().iter().all(|channel| channel.relay == world.relays[0].id()));
}

/// Alters one byte in some of its answers.
struct Liar(Arc<dyn Route>);

#[async_trait]
impl Route for Liar {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let mut reply = self.0.exchange(request).await?.to_vec();
        let place = rand::random_range(0..reply.len());
        reply[place] ^= u8::from(rand::random_bool(0.3));
        Ok(reply.into())
    }
}

#[simulated]
async fn altered_answers_only_delay_a_newcomer() {
    let world = World::new(&[true, true]).await;
    let others = world.chain.ledger(|ledger| ledger.supply()).accounts - GIFT;
    let hooks = Hooks { route: Some(Arc::new(|route| Arc::new(Liar(route)))), ..Hooks::default() };
    let client = Client::start_with(world.config(), world.key.clone(), None, hooks).await.unwrap();
    world.fetch(&client, 100_000).await.unwrap();
    until("the wallet and the ledger to agree", || {
        let balance = client.wallet().balance();
        let supply = world.chain.ledger(|ledger| ledger.supply());
        balance.free() == supply.notes + supply.accounts - others
            && balance.total() + supply.fees + tollgate_protocol::Amount(100_008) == GIFT
    })
    .await;
}

#[simulated]
async fn a_user_whose_relays_have_moved_comes_back_by_the_one_contact_that_still_works() {
    let mut world = World::new(&[true, false]).await;
    let client = world.client(world.config(), 1).await;
    world.fetch(&client, 1000).await.unwrap();
    client.stop().await.unwrap();
    drop(client);

    // The only exit has moved. Besides it and a relay that is no exit, the user holds 30 dead contacts.
    let mut config = world.config();
    let known = world.relays[0].introduction.contact.clone();
    world.move_relay(known.relay).await;
    let dead = |number| {
        let address = ([127, 0, 0, 1], if number == 0 { 443 } else { 1 }).into();
        let contact = Contact { relay: RelayId([number; 32]), address, ..known.clone() };
        Introduction { contact, exit: true }
    };
    config.invite.as_mut().unwrap().relays = (0..30).map(dead).collect();
    let passed_on = command(&config, None).await.invitation().unwrap();
    assert!(passed_on.relays.iter().any(|relay| relay.contact.is_on_https_port()));

    let client = world.client(config, 1).await;
    world.fetch(&client, 1000).await.unwrap();
}

#[simulated]
async fn a_client_with_credit_starts_without_the_ledger_whatever_gift_its_invitation_has() {
    let world = World::under(Params::for_epoch_ms(600_000), &[true]).await;
    let client = world.client(world.config(), 1).await;
    client.stop().await.unwrap();
    drop(client);
    let mut config = world.config();
    config.invite.as_mut().unwrap().gift = Some(Gift::new(GIFT));
    until("the folder's lock", || FolderLock::take(&config.data).is_ok()).await;

    struct Silent;
    #[async_trait]
    impl Route for Silent {
        async fn exchange(&self, _: Bytes) -> Result<Bytes, RpcError> {
            std::future::pending().await
        }
    }
    let hooks = Hooks { route: Some(Arc::new(|_| Arc::new(Silent))), ..Hooks::default() };
    let start = Client::start_with(config, world.key.clone(), None, hooks);
    let client = timeout(Duration::from_secs(60), start).await.unwrap().unwrap();
    world.fetch(&client, 1000).await.unwrap();
}

#[simulated]
async fn a_key_whose_gift_got_no_answer_makes_way_for_a_phrase_unless_it_has_credit() {
    struct Down;
    #[async_trait]
    impl Route for Down {
        async fn exchange(&self, _: Bytes) -> Result<Bytes, RpcError> {
            Err(RpcError::Unreachable)
        }
    }
    let world = World::new(&[true]).await;
    let folder = tempfile::tempdir().unwrap();
    let config = Config { key: folder.path().join("wallet.key"), ..world.config() };
    let unused = SecretKey::generate();
    files::write_key(&config.key, &unused).unwrap();
    let hooks = Hooks { route: Some(Arc::new(|_| Arc::new(Down))), ..Hooks::default() };
    assert!(Client::start_with(config.clone(), unused, None, hooks).await.is_err());
    assert!(Access::unfinished_join(&config.data).is_some(), "an outage cost the invitation");
    until("the folder's lock", || FolderLock::take(&config.data).is_ok()).await;
    Client::set_unused_key_aside(&config.home().take_soon().await.unwrap(), &config).await.unwrap();
    assert!(!config.key.exists());

    files::write_key(&config.key, &world.gift.key()).unwrap();
    Client::set_unused_key_aside(&config.home().take_soon().await.unwrap(), &config).await.unwrap();
    world.fetch(&Client::start(config).await.unwrap(), 1000).await.unwrap();
}

#[simulated]
async fn a_key_is_not_set_aside_while_its_gifts_transfer_may_still_run() {
    struct Holding(Arc<dyn Route>, mpsc::UnboundedSender<Transaction>);
    #[async_trait]
    impl Route for Holding {
        async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
            match rpc::decode_request(&request).unwrap().transaction() {
                Some(transfer @ Transaction::Account(_)) => _ = self.1.send(transfer.clone()),
                _ => return self.0.exchange(request).await,
            }
            Err(RpcError::Unreachable)
        }
    }
    let world = World::under(Params::for_epoch_ms(600_000), &[true]).await;
    let config = Config { key: world.folder.path().join("wallet.key"), ..world.config() };
    files::write_key(&config.key, &world.key).unwrap();
    let (hold, mut held) = mpsc::unbounded_channel();
    let route = move |route| Arc::new(Holding(route, hold.clone())) as Arc<dyn Route>;
    let hooks = Hooks { route: Some(Arc::new(route)), ..Hooks::default() };
    let transfer = tokio::select! {
        biased;
        transfer = held.recv() => transfer.unwrap(),
        _ = Client::start_with(config.clone(), world.key.clone(), None, hooks) => panic!("it ended"),
    };
    until("the folder's lock", || FolderLock::take(&config.data).is_ok()).await;
    Client::set_unused_key_aside(&config.home().take_soon().await.unwrap(), &config).await.unwrap();

    world.chain.uplink().submit(transfer).await.unwrap();
    assert!(config.key.exists(), "the gift went to a key that was set aside");
    world.fetch(&Client::start(config).await.unwrap(), 1000).await.unwrap();
}

#[simulated]
async fn a_client_whose_record_is_damaged_or_lost_starts_without_the_ledger() {
    let world = World::new(&[true]).await;
    let config = Config { key: world.folder.path().join("wallet.key"), ..world.config() };
    files::write_key(&config.key, &world.key).unwrap();
    world.client(config.clone(), 1).await.stop().await.unwrap();
    for is_lost in [false, true] {
        until("the folder's lock", || FolderLock::take(&config.data).is_ok()).await;
        world.ledger_up.send_replace(false);
        let started = if is_lost {
            std::fs::remove_dir_all(&config.data).unwrap();
            Client::start_again(&config.home().take_soon().await.unwrap(), config.clone()).await
        } else {
            std::fs::write(config.data.join("wallet"), "junk").unwrap();
            Client::start(config.clone()).await
        };
        let client = started.unwrap();
        world.ledger_up.send_replace(true);
        until("its credit to be found", || client.wallet().known_balance().is_some()).await;
        assert!(client.wallet().balance().total().0 > GIFT.0 - (16 << 20));
        world.fetch(&client, 1000).await.unwrap();
        client.stop().await.unwrap();
    }
}

/// Relays that are at the address of this listener, and so refuse a dial once it is dropped, or else hang.
fn dead_relays(world: &World, at: &TcpListener, numbers: Range<u8>) -> Vec<Introduction> {
    let address = at.local_addr().unwrap();
    let known = &world.relays[0].introduction.contact;
    let contact = |number| Contact { relay: RelayId([number; 32]), address, ..known.clone() };
    numbers.map(|number| Introduction { contact: contact(number), exit: true }).collect()
}

#[simulated]
async fn a_command_reaches_the_ledger_by_the_one_contact_that_is_not_blocked() {
    let world = World::new(&[true]).await;
    let blocked = listen();
    let mut config = world.config();
    config.invite.as_mut().unwrap().relays.extend(dead_relays(&world, &blocked, 0..7));
    let network = world.chain.network().clone();
    let command = async || {
        let folder = tempfile::tempdir().unwrap();
        let config = Config { data: folder.path().into(), ..config.clone() };
        command(&config, Some(&network)).await.uplink().tip().await
    };
    futures::future::try_join_all((0..12).map(|_| command())).await.unwrap();
}

#[simulated]
async fn a_command_reaches_the_ledger_by_the_one_contact_that_is_not_cut_off_from_it() {
    let world = World::new(&[true; 4]).await;
    world.relays[1..].iter().for_each(|member| member.is_cut_off.store(true, Relaxed));
    let config = world.config();
    let network = world.chain.network().clone();
    let command = async || {
        let folder = tempfile::tempdir().unwrap();
        let config = Config { data: folder.path().into(), ..config.clone() };
        command(&config, Some(&network)).await.uplink().tip().await
    };
    futures::future::try_join_all((0..12).map(|_| command())).await.unwrap();
}

#[simulated]
async fn a_commands_invitation_does_not_name_only_relays_that_the_client_has_found_dead() {
    let world = World::new(&[true]).await;
    let mut config = world.config();
    config.invite.as_mut().unwrap().relays.extend(dead_relays(&world, &listen(), 0..7));
    let client = world.client(config.clone(), 1).await;
    until("every dead relay to be tried", || client.status().avoided.len() == 7).await;
    world.fetch(&client, 1000).await.unwrap();
    client.stop().await.unwrap();
    drop(client);
    until("the folder's lock", || FolderLock::take(&config.data).is_ok()).await;
    let access = command(&config, None).await;
    for _ in 0..20 {
        assert_eq!(access.invitation().unwrap().relays[0].contact.relay, world.relays[0].id());
    }
}

#[simulated]
async fn an_invitation_names_a_relay_that_works_among_many_that_are_untried() {
    let world = World::new(&[true]).await;
    let client = world.client(world.config(), 1).await;
    world.fetch(&client, 1000).await.unwrap();
    let blocked = listen();
    let mut config = world.config();
    config.invite.as_mut().unwrap().relays = dead_relays(&world, &blocked, 0..7);
    // The last place is then taken by the rule for port 443.
    config.invite.as_mut().unwrap().relays[0].contact.address.set_port(443);
    client.introduce(&config.invite.unwrap()).unwrap();
    for _ in 0..100 {
        let relays = client.invitation().unwrap().relays;
        assert!(relays[0].exit && relays.iter().any(|it| it.contact.is_on_https_port()));
        assert!(relays.iter().any(|it| it.contact.relay == world.relays[0].id()));
    }
}
