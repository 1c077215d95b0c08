//! A quorum of a past committee comes back with old or empty disks. See
//! journal/bugs/bug-n81-founders-begin-a-second-log.md.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tollgate_config::network_file::LocalNetwork;
use tollgate_protocol::rpc::{self, Reply, Response};
use tollgate_protocol::{Action, Epoch, Role, SecretKey, ValidatorList};
use tollgate_uplink::Uplink;
use tollgate_validator::{Config, ExportError, Hooks, Shortfall, Standing, StartError};

use crate::rig::{Rig, eventually};

const NEWCOMER: usize = 4;

/// A stopped network, in which a newcomer has replaced founder 3, and a channel's total has since gone from 100
/// to 200. The other founders have the disks that they had before all that.
async fn rolled_back(keeps_lists: bool) -> (Rig, SecretKey) {
    roll_back(Rig::new(2_000, 1), keeps_lists).await
}

async fn roll_back(mut rig: Rig, keeps_lists: bool) -> (Rig, SecretKey) {
    (0..=NEWCOMER).for_each(|validator| rig.start(validator));
    rig.bond_relay().await;
    let channel = rig.open_channel().await;
    rig.save(&channel, 100).await;
    for founder in 0..3 {
        assert_eq!(rig.saved(founder, &channel).await, Some(100));
    }
    for founder in 0..3 {
        rig.stop(founder).await;
    }
    for founder in 0..3 {
        let data = rig.data(founder);
        let copy = Command::new("cp").arg("-r").arg(&data).arg(data.with_extension("old")).status();
        assert!(copy.unwrap().success());
        rig.start(founder);
    }

    let stake = rig.network.params().validator_stake;
    let endpoint = rig.endpoints[NEWCOMER].clone();
    let newcomer = endpoint.id;
    rig.order(&rig.keys[NEWCOMER], Action::Validator { stake, endpoint }).await;
    for founder in &rig.keys[..3] {
        rig.order(founder, Action::Approve(newcomer)).await;
    }
    let sits_among = async |size| {
        let status = rig.validator(NEWCOMER).status();
        (status.committee.len() == size && status.voting).then_some(())
    };
    eventually("the newcomer to vote", async || sits_among(5).await).await;
    rig.order(&rig.keys[3], Action::Unbond(Role::Validator)).await;
    eventually("the founder to leave", async || sits_among(4).await).await;
    rig.stop(3).await;
    let epoch = rig.save(&channel, 200).await;
    rig.settle(NEWCOMER, epoch).await;

    for founder in (0..3).filter(|_| keeps_lists) {
        let config = rig.config(founder);
        let _following = Uplink::following(&config.network, None, &config.data).unwrap();
        let has_newcomer = async || {
            let file = LocalNetwork::load(&config.network, None).unwrap();
            file.endpoints.iter().any(|member| member.id == newcomer).then_some(())
        };
        eventually("the list beside the network file", has_newcomer).await;
    }
    for validator in [0, 1, 2, NEWCOMER] {
        rig.stop(validator).await;
    }
    for data in (0..3).map(|founder| rig.data(founder)) {
        fs::remove_dir_all(&data).unwrap();
        fs::rename(data.with_extension("old"), data).unwrap();
    }
    rig.await_log();
    (rig, channel)
}

async fn assert_goes_on_from_the_last_state(rig: Rig, channel: &SecretKey) {
    for validator in [0, 1, 2, NEWCOMER] {
        assert_eq!(rig.saved(validator, channel).await, Some(200));
    }
    rig.save(channel, 300).await;
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn founders_with_empty_disks_are_found_by_a_member_that_they_never_knew() {
    let (mut rig, channel) = rolled_back(false).await;
    (0..3).for_each(|founder| fs::remove_dir_all(rig.data(founder)).unwrap());
    [NEWCOMER, 0, 1, 2].into_iter().for_each(|validator| rig.start(validator));
    assert_goes_on_from_the_last_state(rig, &channel).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn founders_with_old_and_empty_disks_are_shown_the_list_before_they_confirm_each_other() {
    let (mut rig, channel) = rolled_back(false).await;
    fs::remove_dir_all(rig.data(2)).unwrap();
    [NEWCOMER, 0, 1, 2].into_iter().for_each(|validator| rig.start(validator));
    assert_goes_on_from_the_last_state(rig, &channel).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn founders_with_old_disks_and_a_newer_list_wait_for_its_members() {
    let (mut rig, channel) = rolled_back(true).await;
    (0..3).for_each(|founder| rig.start(founder));
    // They would confirm each other after 3 s.
    sleep(Duration::from_secs(10)).await;
    assert!((0..3).all(|founder| !rig.validator(founder).status().voting), "old disks are voting");
    rig.start(NEWCOMER);
    assert_goes_on_from_the_last_state(rig, &channel).await;
}

/// See journal/bugs/bug-n129-height-of-the-saved-list.md.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn founders_with_old_disks_that_move_still_find_the_members_of_their_list() {
    let (mut rig, channel) = rolled_back(true).await;
    rig.relocate(&[0, 1, 2]);
    // Each start writes the list anew, and the newcomer must outlast that.
    for founder in 0..3 {
        rig.start(founder);
        rig.follow_committee(founder).unwrap();
        rig.stop(founder).await;
    }
    [NEWCOMER, 0, 1, 2].into_iter().for_each(|validator| rig.start(validator));
    let answer = timeout(Duration::from_secs(40), rig.saved(0, &channel)).await;
    rig.finish().await;
    assert_eq!(answer.expect("they never caught up"), Some(200));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_that_have_heard_a_longer_forks_list_go_on_after_they_restart() {
    let mut rig = Rig::new(2_000, 0);
    let forks_reply = Arc::new(OnceLock::<Vec<u8>>::new());
    let reply = forks_reply.clone();
    let answer = async move || reply.get().cloned().unwrap_or_default();
    let api = Box::new(|_| Router::new().fallback(answer));
    rig.start_with(3, Hooks { api: Some(api), ..Hooks::default() });
    (0..3).for_each(|member| rig.start(member));
    rig.bond_relay().await;
    let channel = rig.open_channel().await;
    let all_vote =
        async || (0..3).all(|member| rig.validator(member).status().voting).then_some(());
    eventually("every member to vote", all_vote).await;

    // A fork has the same keys, so its list is as well certified as any.
    let members = rig.network.genesis().validators.clone();
    let list = ValidatorList { epoch: Epoch(1 << 20), height: 1 << 30, members, endpoints: vec![] };
    let sign = |member| rig.validator(member).engine().sign(list.clone());
    let list = join_all((0..3).map(sign)).await.remove(0);
    forks_reply.set(rpc::encode(&Reply::Ok(Response::Validators(list.into(), vec![])))).unwrap();
    for member in 0..3 {
        let _following = rig.follow_committee(member).unwrap();
        let saved = async || LocalNetwork::load(&rig.config(member).network, None).unwrap().height;
        let height =
            eventually("a height", async || Some(saved().await).filter(|&it| it > 0)).await;
        assert!(height < 1 << 30, "it saved the fork's height");
    }
    for member in 0..4 {
        rig.stop(member).await;
    }
    (0..4).for_each(|member| rig.start(member));
    rig.save(&channel, 100).await;
    rig.finish().await;
}

/// See journal/bugs/bug-n136-list-in-the-data-folder.md.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_that_cannot_write_beside_their_network_file_still_wait_after_losing_their_data() {
    let mut rig = Rig::started(2_000).await;
    // Not even root can write a file in the place of a folder.
    let block = |file: &Path| fs::create_dir(file.with_extension("validators.toml")).unwrap();
    (0..4).for_each(|member| block(&rig.config(member).network));
    block(&rig.config(3).key.with_added_extension("list"));
    assert!(matches!(rig.follow_committee(3), Err(StartError::NoList(_))));
    for member in 0..3 {
        let _following = rig.follow_committee(member).unwrap();
        let Config { network, key, .. } = rig.config(member);
        let list = key.with_added_extension("validators.toml");
        let height = || LocalNetwork::load(&network, Some(&list)).unwrap().height;
        eventually("a height", async || (height() > 0).then_some(())).await;
    }
    for member in 0..4 {
        rig.stop(member).await;
    }
    for member in 0..3 {
        fs::remove_dir_all(rig.data(member)).unwrap();
        rig.start(member);
    }
    // They would confirm each other after 3 s.
    sleep(Duration::from_secs(10)).await;
    assert!((0..3).all(|member| !rig.validator(member).status().voting), "empty disks are voting");
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_past_quorum_with_old_copies_of_everything_waits_though_nobody_else_can_reach_it() {
    let mut rig = Rig::new(2_000, 1);
    let configs = rig.name_witnesses();
    let start_witnesses =
        || configs.each_ref().map(|config| tollgate_witness::start(config).unwrap());
    let witnesses = start_witnesses();
    let (mut rig, channel) = roll_back(rig, false).await;
    for witness in witnesses {
        witness.run_until(async {}).await.unwrap();
    }
    (0..3).for_each(|founder| rig.start(founder));
    let answer = timeout(Duration::from_secs(100), rig.saved(0, &channel)).await;
    assert!(answer.is_err(), "a past quorum answered from its old state: {answer:?}");
    let _witnesses = start_witnesses();
    rig.start(NEWCOMER);
    assert_goes_on_from_the_last_state(rig, &channel).await;
}

/// A stopped network with no witnesses, whose every disk lacks the last receipt. The relay has the file `head`.
async fn all_rolled_back() -> (Rig, SecretKey) {
    let mut rig = Rig::started(2_000).await;
    let channel = rig.open_channel().await;
    rig.save(&channel, 100).await;
    for validator in 0..4 {
        rig.stop(validator).await;
    }
    for validator in 0..4 {
        let data = rig.data(validator);
        let copy = Command::new("cp").arg("-r").arg(&data).arg(data.with_extension("old")).status();
        assert!(copy.unwrap().success());
        rig.start(validator);
    }
    rig.save(&channel, 200).await;
    let file = rig.file("head");
    // The first write may have only the last answer's checkpoint.
    let has_head = async {
        let first = eventually("a write", async || fs::read(&file).ok()).await;
        eventually("a head", async || (fs::read(&file).ok()? != first).then_some(())).await;
    };
    tokio::select! {
        () = rig.uplink.remember(&file, Some(rig.relay.clone())) => {}
        () = has_head => {}
    }
    for validator in 0..4 {
        rig.stop(validator).await;
        fs::remove_dir_all(rig.data(validator)).unwrap();
        fs::rename(rig.data(validator).with_extension("old"), rig.data(validator)).unwrap();
    }
    (rig, channel)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_no_witnesses_a_relay_that_has_restarted_too_shows_old_disks_its_head() {
    let (rig, _) = all_rolled_back().await;
    let relay = Uplink::direct(rig.network.clone(), &rig.endpoints, None);
    tokio::spawn(relay.remember(&rig.file("head"), Some(rig.relay.clone())));
    let start = |validator| {
        let config = Config { awaits_log: true, ..rig.config(validator) };
        tollgate_validator::start(&config, Hooks::default()).unwrap()
    };
    let handles = [0, 1, 2, 3].map(start);
    let standings = || handles.each_ref().map(|handle| handle.validator().standing());
    eventually("all to wait", async || (standings() == [Standing::RolledBack; 4]).then_some(()))
        .await;
    for (validator, handle) in handles.into_iter().enumerate() {
        let status = handle.validator().status();
        handle.stop().await;
        assert!(!status.voting && status.height < known_to_an_export(&rig.config(validator)));
    }
}

/// The height for want of which an export of this disk is refused.
fn known_to_an_export(config: &Config) -> u64 {
    match crate::rig::export(config, false).map(drop) {
        Err(StartError::Export(ExportError::Undeclared(Shortfall::Behind { known, .. }))) => known,
        other => panic!("{other:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_was_off_while_the_ledger_went_back_says_so() {
    let (mut rig, channel) = all_rolled_back().await;
    let lost = rig.uplink.latest().unwrap().height;
    (0..4).for_each(|validator| rig.start(validator));
    assert_eq!(rig.saved(0, &channel).await, Some(100));
    let has_outrun = async || (rig.validator(0).status().height > lost + 40).then_some(());
    eventually("the fork to outrun the lost log", has_outrun).await;
    let user = Uplink::direct(rig.network.clone(), &rig.endpoints, None);
    tokio::spawn(user.remember(&rig.file("head"), None));
    eventually("an alarm", async || user.went_back()).await;
    rig.finish().await;
}

fn damage_list(rig: &Rig, member: usize) {
    fs::write(rig.config(member).network.with_extension("validators.toml"), "damaged").unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_past_quorum_with_old_disks_and_damaged_lists_waits_though_nobody_else_can_reach_it() {
    let (mut rig, channel) = rolled_back(true).await;
    (0..3).for_each(|founder| damage_list(&rig, founder));
    // The first start must leave the second as much to go by.
    for seconds in [100, 10] {
        (0..3).for_each(|founder| rig.start(founder));
        let _following = [0, 1, 2].map(|founder| rig.follow_committee(founder).unwrap());
        // They would confirm each other after 3 s.
        let answer = timeout(Duration::from_secs(seconds), rig.saved(0, &channel)).await;
        assert!(answer.is_err(), "a past quorum answered from its old state: {answer:?}");
        for founder in 0..3 {
            assert!(!rig.validator(founder).status().voting, "old disks are voting");
            rig.stop(founder).await;
        }
    }
    [0, 1, 2, NEWCOMER].into_iter().for_each(|validator| rig.start(validator));
    assert_goes_on_from_the_last_state(rig, &channel).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_has_mended_its_list_waits_no_longer_for_one_that_is_dead() {
    goes_on_once_its_list_is_mended(1).await;
}

/// A list's height is that of its term's start.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_has_mended_its_list_in_the_first_term_waits_no_longer() {
    goes_on_once_its_list_is_mended(0).await;
}

async fn goes_on_once_its_list_is_mended(least_height: u64) {
    let mut rig = Rig::started(2_000).await;
    let channel = rig.open_channel().await;
    rig.stop(3).await;
    rig.save(&channel, 100).await;
    let _peer = rig.follow_committee(1).unwrap();
    let is_listed = || {
        let list = LocalNetwork::load(&rig.config(1).network, None).unwrap();
        list.epoch.0 > 0 && list.height >= least_height
    };
    eventually("a certified list", async || is_listed().then_some(())).await;
    rig.stop(0).await;
    damage_list(&rig, 0);
    rig.start(0);
    let _following = rig.follow_committee(0).unwrap();
    eventually("it to vote", async || rig.validator(0).status().voting.then_some(())).await;
    rig.save(&channel, 200).await;
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_whole_committee_with_damaged_lists_goes_on_after_a_power_cut_and_mends_them() {
    let mut rig = Rig::started(2_000).await;
    let channel = rig.open_channel().await;
    for member in 0..4 {
        rig.stop(member).await;
        damage_list(&rig, member);
    }
    rig.await_log();
    (0..4).for_each(|member| rig.start(member));
    let _following = rig.follow_committee(0).unwrap();
    rig.save(&channel, 100).await;
    let height = || LocalNetwork::load(&rig.config(0).network, None).unwrap().height;
    eventually("a height", async || (height() > 0).then_some(())).await;
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_knows_of_the_height_in_the_list_beside_the_network_file() {
    let rig = Rig::new(2_000, 0);
    let config = rig.config(0);
    let listed = LocalNetwork::load(&config.network, None).unwrap();
    listed.save_endpoints(listed.epoch, 255, &listed.endpoints).unwrap();
    assert_eq!(known_to_an_export(&config), 255);
}
