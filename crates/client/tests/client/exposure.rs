//! With two hops, whoever has seen the user's address must not become her exit, however they saw it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tollgate_client::{
    Access, Client, Config, Hooks, Hops, HopsSource, StartError, start_dial_log,
};
use tollgate_platform::files::{self, FolderLock};
use tollgate_platform::home::Home;
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{Contact, Network, RelayId, Rendezvous};
use tollgate_testkit::{Chain, simulated};
use tollgate_transport::Target;
use tollgate_uplink::Route;
use tollgate_wallet::Wallet;

use crate::world::{World, until};

/// A command's way to the ledger, while no client is running.
pub async fn command(config: &Config, network: Option<&Network>) -> Access {
    let home = if config.key.exists() { config.home() } else { Home::within(&config.data) };
    let given = network.map(|network| (network.clone(), Vec::new()));
    Access::find(&home.take_soon().await.unwrap(), config, given, None).await.unwrap()
}

/// It is there only in the tests that write it. In the others, a lost folder takes everything with it.
fn key_file(world: &World) -> PathBuf {
    world.folder.path().join("wallet.key")
}

/// As `found --key` does.
fn make_key(world: &World, file: &Path) {
    files::write_key(file, &world.key).unwrap();
    start_dial_log(file, world.key.id()).unwrap();
}

/// A configuration whose invitation names only these of the world's relays.
fn invited_to(world: &World, relays: &[usize], data: &str, hops: Hops) -> Config {
    let data = world.folder.path().join(data);
    let mut config = Config { key: key_file(world), data, hops, ..world.config() };
    let introduction = |&number: &usize| world.relays[number].introduction.clone();
    config.invite.as_mut().unwrap().relays = relays.iter().map(introduction).collect();
    config
}

/// The exit of a client that would draw relay 1, if it may, and not relay 2. Relay 0 is no exit.
/// However slow that one is, the greeting leaves the last one `invited` undialled.
async fn exit_with_two_hops(world: &World, invited: [usize; 3], data: &str) -> RelayId {
    let config = invited_to(world, &invited, data, Hops::Two);
    let shunned = world.relays[2].id();
    let weight = move |relay| if relay == shunned { 1e-12 } else { 1.0 };
    let hooks = Hooks { weight: Some(Arc::new(weight)), ..Hooks::default() };
    let client = Client::start_with(config, world.key.clone(), None, hooks).await.unwrap();
    world.fetch(&client, 1000).await.unwrap();
    // A first hop is given targets too, which are relays.
    let is_site = |target: &Target| matches!(target, Target::Host { .. });
    let has_fetched =
        |number: usize| world.relays[number].conduct.targets.lock().iter().any(is_site);
    world.relays[if has_fetched(1) { 1 } else { 2 }].id()
}

#[simulated]
async fn a_wallet_command_never_dials_the_exit_of_a_client_that_was_started_with_two_hops() {
    let world = World::new(&[false, true]).await;
    let client = world.client(Config { hops: Hops::Two, ..world.config() }, 1).await;
    world.fetch(&client, 1000).await.unwrap();
    client.stop().await.unwrap();
    drop(client);
    until("its tasks to end", || FolderLock::take(&world.config().data).is_ok()).await;
    let ask = async || {
        command(&Config { invite: None, ..world.config() }, None).await.uplink().tip().await
    };
    ask().await.unwrap();
    *world.relays[0].wire.barred.lock() = Some([127, 0, 0, 1].into());
    assert!(ask().await.is_err(), "only the exit could have answered");
}

#[simulated]
async fn a_relay_that_a_command_dialled_before_two_hops_were_chosen_is_not_the_exit() {
    let world = World::new(&[false, true, true]).await;
    let config = invited_to(&world, &[1], "data", Hops::Auto);
    std::fs::create_dir(&config.data).unwrap();
    command(&config, None).await;
    assert_eq!(exit_with_two_hops(&world, [0, 1, 2], "data").await, world.relays[2].id());
}

#[simulated]
async fn a_relay_at_which_a_lost_folder_had_a_channel_is_not_the_exit() {
    let world = World::new(&[false, true, true]).await;
    let config = invited_to(&world, &[1], "lost", Hops::One);
    let only = world.relays[1].id();
    let weight = move |relay| f64::from(relay == only);
    let hooks = Hooks { weight: Some(Arc::new(weight)), ..Hooks::default() };
    let client = Client::start_with(config.clone(), world.key.clone(), None, hooks).await.unwrap();
    world.fetch(&client, 1000).await.unwrap();
    client.stop().await.unwrap();
    drop(client);
    until("its tasks to end", || FolderLock::take(&config.data).is_ok()).await;
    world.relays[1].conduct.targets.lock().clear();
    assert_eq!(exit_with_two_hops(&world, [0, 1, 2], "new").await, world.relays[2].id());
}

#[simulated]
async fn a_relay_that_a_lost_folder_only_dialled_is_not_the_exit() {
    let world = World::new(&[false, true, true]).await;
    make_key(&world, &key_file(&world));
    assert_a_dial_is_remembered(&world, "new").await;
}

#[simulated]
async fn a_relay_that_was_only_dialled_since_a_backup_of_the_folder_is_not_the_exit() {
    let world = World::new(&[false, true, true]).await;
    make_key(&world, &key_file(&world));
    command(&invited_to(&world, &[0], "old", Hops::Two), None).await;
    assert_a_dial_is_remembered(&world, "old").await;
}

#[simulated]
async fn a_relay_that_a_lost_device_only_dialled_is_not_the_exit() {
    let world = World::new(&[false, true, true]).await;
    let config = restore_after_a_dial(&world).await;
    for _ in 0..2 {
        let error = world.try_client(config.clone()).await.err().expect("it saw the address");
        assert!(matches!(error, StartError::RestoredWithoutDials(_)), "{error}");
        // One hop is allowed, and the log that it starts must not pass for a complete one.
        let one_hop = world.try_client(invited_to(&world, &[0], "new", Hops::Auto)).await;
        one_hop.unwrap().stop().await.unwrap();
        until("its tasks to end", || FolderLock::take(&config.data).is_ok()).await;
        std::fs::remove_file(config.data.join("restored")).ok();
    }
}

#[simulated]
async fn a_relay_that_a_lost_device_only_dialled_is_not_the_exit_of_a_copied_key() {
    let world = World::new(&[false, true, true]).await;
    dial_from_a_lost_device(&world).await;
    let started = world.try_client(invited_to(&world, &[0, 2, 1], "new", Hops::Two)).await;
    let error = started.err().expect("it saw the address");
    assert!(matches!(error, StartError::RestoredWithoutDials(_)), "{error}");
}

#[simulated]
async fn two_hops_last_until_the_user_chooses_or_sets_otherwise() {
    use Hops::{Auto, One, Two};
    use HopsSource::{ChosenOver, Settings};
    let world = World::new(&[false, true]).await;
    for (hops, hops_source, used) in [
        (Two, ChosenOver(Auto), Two),
        (Auto, Settings, Two),
        (Auto, Settings, Two),
        (Auto, ChosenOver(Auto), Auto),
        (Auto, Settings, Auto),
        (Two, ChosenOver(One), Two),
        (One, Settings, Two),
        (Two, Settings, Two),
        (One, Settings, One),
    ] {
        let client = world.client(Config { hops, hops_source, ..world.config() }, 0).await;
        assert_eq!(client.hops(), used, "{hops:?} from {hops_source:?}");
        client.stop().await.unwrap();
        drop(client);
        until("its tasks to end", || FolderLock::take(&world.config().data).is_ok()).await;
    }
}

#[simulated]
async fn a_restored_phrase_has_two_hops_once_the_old_devices_log_is_copied() {
    let world = World::new(&[false, true, true]).await;
    let config = restore_after_a_dial(&world).await;
    assert!(world.try_client(config).await.is_err());
    let log = world.folder.path().join("lost.dialled");
    std::fs::copy(log, key_file(&world).with_extension("dialled")).unwrap();
    assert_eq!(exit_with_two_hops(&world, [0, 2, 1], "new").await, world.relays[2].id());
}

#[simulated]
async fn a_restored_phrase_has_two_hops_for_good_once_its_user_accepts_the_risk() {
    let world = World::new(&[false, true, true]).await;
    let config = restore_after_a_dial(&world).await;
    for accept_lost_dials in [true, false] {
        let client = world.client(Config { accept_lost_dials, ..config.clone() }, 1).await;
        client.stop().await.unwrap();
        drop(client);
        until("its tasks to end", || FolderLock::take(&config.data).is_ok()).await;
    }
}

/// Dials relay 1, and leaves only the key. The device's log is now `lost.dialled`.
async fn dial_from_a_lost_device(world: &World) {
    make_key(world, &key_file(world));
    command(&invited_to(world, &[1], "lost", Hops::Two), None).await;
    let log = key_file(world).with_extension("dialled");
    std::fs::rename(&log, log.with_file_name("lost.dialled")).unwrap();
}

/// The settings of a new device, which was given the phrase of a lost one.
async fn restore_after_a_dial(world: &World) -> Config {
    dial_from_a_lost_device(world).await;
    let config = invited_to(world, &[0, 2, 1], "new", Hops::Two);
    Wallet::restore_later(&config.data).unwrap();
    config
}

async fn assert_a_dial_is_remembered(world: &World, next_folder: &str) {
    command(&invited_to(world, &[1], "lost", Hops::Two), None).await;
    assert_the_dialled_relay_is_not_the_exit(world, next_folder).await;
}

async fn assert_the_dialled_relay_is_not_the_exit(world: &World, folder: &str) {
    let exit = exit_with_two_hops(world, [0, 2, 1], folder).await;
    assert_eq!(exit, world.relays[2].id(), "it saw the address");
}

#[simulated]
async fn a_lost_folder_does_not_cost_a_user_her_only_exit() {
    let world = World::new(&[false, true]).await;
    make_key(&world, &key_file(&world));
    for data in ["lost", "new"] {
        let client = world.client(invited_to(&world, &[0, 1], data, Hops::Two), 1).await;
        until("any recovery to end", || client.wallet().known_balance().is_some()).await;
        world.fetch(&client, 1000).await.unwrap();
        client.stop().await.unwrap();
        assert!(
            client
                .wallet()
                .channels()
                .iter()
                .all(|channel| { channel.open || channel.relay == world.relays[0].id() })
        );
    }
}

/// A way to the ledger that brings no answer once a relay has a channel.
struct DeafOnceOpened(Arc<dyn Route>, Arc<Chain>, RelayId);

#[async_trait]
impl Route for DeafOnceOpened {
    async fn exchange(&self, request: Bytes) -> Result<Bytes, RpcError> {
        let Self(route, chain, relay) = self;
        let answer = route.exchange(request).await;
        if chain.ledger(|ledger| ledger.channel_count(*relay)) > 0 {
            std::future::pending::<()>().await;
        }
        answer
    }
}

#[simulated]
async fn a_channel_that_opened_as_the_client_was_killed_does_not_cost_a_recovery_its_only_exit() {
    let world = World::new(&[false, true]).await;
    make_key(&world, &key_file(&world));
    let exit = world.relays[1].id();
    let chain = world.chain.clone();
    let deafen =
        move |route| Arc::new(DeafOnceOpened(route, chain.clone(), exit)) as Arc<dyn Route>;
    let hooks = Hooks { route: Some(Arc::new(deafen)), ..Hooks::default() };
    let config = invited_to(&world, &[0, 1], "lost", Hops::Two);
    let client = Client::start_with(config, world.key.clone(), None, hooks).await.unwrap();
    until("the exit's channel", || world.chain.ledger(|ledger| ledger.channel_count(exit)) > 0)
        .await;
    assert!(client.wallet().channels().iter().all(|channel| channel.relay != exit));
    drop(client);

    let client = world.client(invited_to(&world, &[0, 1], "new", Hops::Two), 0).await;
    let is_recovered = || client.wallet().channels().iter().any(|channel| channel.relay == exit);
    until("the recovery", || client.wallet().known_balance().is_some() && is_recovered()).await;
    world.fetch(&client, 1000).await.unwrap();
}

#[simulated]
async fn a_hidden_channel_that_an_old_log_does_not_expect_still_costs_its_exit() {
    let world = World::new(&[false, true]).await;
    let client = world.client(invited_to(&world, &[0, 1], "lost", Hops::Two), 1).await;
    client.stop().await.unwrap();
    drop(client);
    let client = world.client(invited_to(&world, &[0, 1], "new", Hops::Two), 0).await;
    until("the recovery", || client.wallet().known_balance().is_some()).await;
    let error = world.fetch(&client, 1000).await.expect_err("a lost log may have had its dial");
    assert!(error.starts_with("no private exit"), "{error}");
}

#[simulated]
async fn a_user_who_accepts_lost_dials_keeps_an_exit_that_she_only_reached_by_a_first_hop() {
    for (old_hops, is_second_hop_only) in [(Hops::Two, false), (Hops::Auto, true)] {
        let mut world = World::new(&[false]).await;
        world.second_hop_only = is_second_hop_only;
        world.add_wired(1, true).await;
        let client = world.client(invited_to(&world, &[0, 1], "lost", old_hops), 1).await;
        world.fetch(&client, 1000).await.unwrap();
        let exit = world.relays[1].id();
        let used = client.wallet().channels().into_iter().find(|it| it.relay == exit).unwrap().id;
        client.stop().await.unwrap();
        drop(client);
        let config = invited_to(&world, &[0, 1], "new", Hops::Two);
        let client = world.client(Config { accept_lost_dials: true, ..config }, 0).await;
        until("the recovery", || client.wallet().known_balance().is_some()).await;
        world.fetch(&client, 1000).await.unwrap();
        assert!(client.wallet().channels().iter().all(|it| it.id != used || !it.open));
    }
}

#[simulated]
async fn an_exit_that_was_dialled_while_the_client_was_off_is_not_shown_its_channel_again() {
    let mut world = World::new(&[false, true]).await;
    let config = invited_to(&world, &[0, 1], "data", Hops::Two);
    let client = world.client(config.clone(), 1).await;
    world.fetch(&client, 1000).await.unwrap();
    let exit = world.relays[1].id();
    let used = client.wallet().channels().into_iter().find(|it| it.relay == exit).unwrap().id;
    client.stop().await.unwrap();
    drop(client);
    // With no list of relays, a command greets the one that its invitation names.
    until("its tasks to end", || FolderLock::take(&config.data).is_ok()).await;
    std::fs::remove_file(config.data.join("relays")).unwrap();
    command(&invited_to(&world, &[1], "data", Hops::Two), None).await;
    world.add_wired(2, true).await;
    let client = world.client(invited_to(&world, &[0, 1, 2], "data", Hops::Two), 0).await;
    let is_open = || client.wallet().channels().iter().any(|it| it.id == used && it.open);
    until("the channel to be given up", || !is_open()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_network_of_one_exit_and_one_relay_behind_it_carries_nothing_and_the_client_says_why() {
    let mut world = World::new(&[true]).await;
    world.add_hidden().await;
    let client = world.client(Config { hops: Hops::Two, ..world.config() }, 0).await;
    let error = world.fetch(&client, 1000).await.expect_err("her exit has seen her address");
    assert!(error.starts_with("no private exit"), "{error}");
    assert_eq!(client.status().trouble, Some(error));
    world.add_wired(2, true).await;
    while world.fetch(&client, 1000).await.is_err() {}
    // A first fetch rides behind the channel's proof, and may end before the status shows its path.
    until("its path to be shown", || !client.status().paths.is_empty()).await;
    assert_eq!(world.exit_of(&client).id(), world.relays[2].id());
}

/// Nothing can dial without the key's ownership. A hard link stands for a key whose folder is read-only.
#[cfg(unix)]
#[simulated]
async fn no_command_or_second_client_can_dial_beside_a_client_by_any_name_of_its_key() {
    let world = World::new(&[false, true]).await;
    let path = |name| world.folder.path().join(name);
    make_key(&world, &path("vault.key"));
    std::os::unix::fs::symlink(path("vault.key"), key_file(&world)).unwrap();
    std::os::unix::fs::symlink(path("vault.key"), path("second.key")).unwrap();
    std::os::unix::fs::symlink(key_file(&world), path("chained.key")).unwrap();
    std::fs::hard_link(path("vault.key"), path("hard.key")).unwrap();
    let client = world.client(invited_to(&world, &[0, 1], "data", Hops::Two), 1).await;
    world.fetch(&client, 1000).await.unwrap();

    for name in ["wallet.key", "vault.key", "second.key", "chained.key", "hard.key"] {
        let config = Config { key: path(name), ..invited_to(&world, &[1], "other", Hops::Auto) };
        assert!(config.home().take().unwrap_err().is_in_use(), "{name}");
        let error = Client::start(config).await.err().expect("her exit has seen her address");
        assert!(error.to_string().contains("another Tollgate process"), "{error}");
    }
    world.fetch(&client, 1000).await.unwrap();
}

#[cfg(unix)]
#[simulated]
async fn a_command_in_another_folder_dials_nothing_that_a_stopped_client_would_not_learn_of() {
    let world = World::new(&[false, true]).await;
    let path = |name| world.folder.path().join(name);
    make_key(&world, &path("vault.key"));
    // This is in the way even for root, whom no permissions stop.
    std::fs::create_dir(path("vault.key.home")).unwrap();
    // Her files are beside the link already, and so stay there.
    std::fs::write(key_file(&world).with_extension("history"), "").unwrap();
    std::os::unix::fs::symlink(path("vault.key"), key_file(&world)).unwrap();
    let config = invited_to(&world, &[1], "command", Hops::Auto);
    let found = Access::find(&config.home().take().unwrap(), &config, None, None).await;
    let error = found.err().expect("her exit has seen her address");
    assert!(error.to_string().contains("no relay is dialled"), "{error}");
}

#[simulated]
#[should_panic(expected = "an exit that saw nothing was given up")]
async fn a_relay_that_falsely_names_an_exit_as_its_rendezvous_does_not_cost_that_exit() {
    for (named, why) in
        [(0, "the true name cost an exit"), (1, "an exit that saw nothing was given up")]
    {
        let world = World::new(&[false, true, true, false]).await;
        let mut config = invited_to(&world, &[3, 0], "data", Hops::Two);
        let Contact { address, pin, bridge_secret, disguise, .. } =
            world.relays[0].introduction.contact;
        let via =
            Rendezvous { relay: world.relays[named].id(), address, pin, bridge_secret, disguise };
        config.invite.as_mut().unwrap().relays[0].contact.via = Some(via);
        command(&config, None).await;
        let exit = exit_with_two_hops(&world, [0, 2, 1], "data").await;
        assert_eq!(exit, world.relays[1].id(), "{why}");
    }
}

#[simulated]
async fn a_dialled_relay_is_not_the_exit_though_every_copy_of_the_log_is_damaged() {
    let world = World::new(&[false, true, true]).await;
    let config = invited_to(&world, &[1], "data", Hops::Two);
    command(&config, None).await;
    for name in ["dialled", "wallet.dialled"] {
        std::fs::write(config.data.join(name), [0xff; 64]).unwrap();
    }
    for _ in 0..2 {
        let started = world.try_client(invited_to(&world, &[0, 2, 1], "data", Hops::Two)).await;
        let error = started.err().expect("the exit has seen the address").to_string();
        assert!(error.contains("wallet.dialled.damaged"), "{error}");
        // A command starts a new log, which must not pass for a whole one.
        command(&invited_to(&world, &[0], "data", Hops::Auto), None).await;
    }
    for name in ["dialled.damaged", "wallet.dialled.damaged"] {
        std::fs::remove_file(config.data.join(name)).unwrap();
    }
    exit_with_two_hops(&world, [0, 2, 1], "data").await;
}

#[simulated]
async fn an_exit_is_not_shown_its_two_hop_channel_by_a_start_with_fewer_hops() {
    for hops in [Hops::Auto, Hops::One] {
        let world = World::new(&[false, true]).await;
        let client = world.client(invited_to(&world, &[0, 1], "data", Hops::Two), 1).await;
        world.fetch(&client, 1000).await.unwrap();
        client.stop().await.unwrap();
        let exit = world.relays[1].id();
        let hidden = client.wallet().channels().into_iter().find(|it| it.relay == exit).unwrap();
        drop(client);

        let client = world.client(invited_to(&world, &[0, 1], "data", hops), 1).await;
        world.fetch(&client, 1000).await.unwrap();
        // A relay closes every channel that it was shown by a client that leaves.
        client.leave().await.unwrap();
        tokio::time::sleep(Duration::from_secs(60)).await;
        let is_open = world.chain.ledger(|ledger| ledger.channel_count(exit)) > 0;
        let now = client.wallet().channels().into_iter().find(|it| it.id == hidden.id).unwrap();
        assert!(
            is_open && now.signed_bytes == hidden.signed_bytes,
            "the exit can tie her address to her past sites"
        );
    }
}

#[simulated]
async fn a_session_that_has_shown_a_two_hop_channel_is_not_resumed_directly() {
    let world = World::new(&[false, true]).await;
    let client = world.client(Config { hops: Hops::Two, ..world.config() }, 1).await;
    client.stop().await.unwrap();
    drop(client);
    let user = Some([127, 0, 0, 7].into());
    *world.relays[1].wire.barred.lock() = user;
    let client = world.client(Config { source: user, invite: None, ..world.config() }, 1).await;
    world.fetch(&client, 1000).await.unwrap();
    let _held = client.connect("localhost", world.origin.port()).await.unwrap();
    *world.relays[1].wire.barred.lock() = None;
    for _ in 0..24 {
        tokio::time::sleep(Duration::from_secs(5)).await;
        world.fetch(&client, 1000).await.unwrap();
        assert_eq!(client.status().paths[0].hops.len(), 2, "the exit has seen both");
    }
}

#[simulated]
async fn a_two_hop_user_who_starts_with_default_hops_in_a_halt_is_served() {
    let world = World::new(&[false, true]).await;
    world.client(Config { hops: Hops::Two, ..world.config() }, 1).await.stop().await.unwrap();
    world.ledger_up.send_replace(false);
    let client = world.client(Config { invite: None, ..world.config() }, 0).await;
    let began = tokio::time::Instant::now();
    while let Err(error) = world.fetch(&client, 1000).await {
        assert!(began.elapsed() < Duration::from_secs(60), "{error}");
    }
}

#[simulated]
async fn a_two_hop_channel_is_not_used_beside_one_that_was_shown_with_the_address() {
    let world = World::new(&[false, true]).await;
    let user = Some([127, 0, 0, 7].into());
    let mut totals = Vec::new();
    for (hops, barred) in [(Hops::Two, None), (Hops::Auto, None), (Hops::Auto, user)] {
        *world.relays[1].wire.barred.lock() = barred;
        let client = world.client(Config { hops, source: user, ..world.config() }, 1).await;
        world.fetch(&client, 1000).await.unwrap();
        client.stop().await.unwrap();
        let mut hidden = client.wallet().channels();
        hidden.retain(|it| client.wallet().lane_of(it.id) == Some(tollgate_wallet::Lane::Hidden));
        totals.push(hidden[0].signed_bytes);
    }
    assert_eq!(totals[1], totals[0]);
    assert_eq!(totals[2], totals[0], "one session has shown both");
}

#[simulated]
async fn a_channel_that_two_hops_took_over_is_never_shown_with_the_address() {
    let world = World::new(&[false, true]).await;
    let exit = world.relays[1].id();
    let client = world.client(Config { hops: Hops::Two, ..world.config() }, 1).await;
    let wallet = client.wallet();
    let hidden = wallet.open_to(exit);
    let size = tollgate_wallet::ChannelSize::FIRST;
    let earlier = wallet.open_channel(exit, size).await.unwrap().key.id();
    hidden.iter().for_each(|channel| wallet.give_back(channel.key.id()));
    client.stop().await.unwrap();
    drop(client);

    let mut totals = Vec::new();
    for hops in [Hops::Two, Hops::One] {
        let client = world.client(Config { hops, ..world.config() }, 1).await;
        world.fetch(&client, 1000).await.unwrap();
        client.stop().await.unwrap();
        let channels = client.wallet().channels();
        totals.push(channels.iter().find(|it| it.id == earlier).unwrap().signed_bytes.0);
    }
    assert!(totals[0] > 0);
    assert_eq!(totals[1], totals[0], "it was shown on a direct connection");
}
