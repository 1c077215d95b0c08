//! A validator that lacks old history serves while it backfills, and keeps only so many epochs' rows.

use std::fs;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use tollgate_engine::wire::{Interceptor, Topic, Transport};
use tollgate_protocol::rpc::RpcError;
use tollgate_protocol::{
    Amount, Denomination, Epoch, Note, Purchase, Reclaim, SecretKey, Transaction, ValidatorId,
};
use tollgate_uplink::CallError;
use tollgate_validator::wire::{Fetch, PeerMessage};
use tollgate_validator::{History, Hooks};

use crate::rig::{Rig, eventually};

/// While it is set, loses requests for epoch 0 and for the first chunk of each file of nullifiers.
struct NoBackfill(AtomicBool);

impl Interceptor for NoBackfill {
    fn outgoing(&self, topic: Topic, to: &[ValidatorId], body: Bytes, wire: &Arc<dyn Transport>) {
        let is_backfill = match (topic, PeerMessage::decode(&body)) {
            (Topic::Application, Ok(PeerMessage::Ask(_, fetch))) => match fetch {
                // An empty span names a run, such as the archive's, which comes with the snapshot.
                Fetch::Nullifiers { span, offset: 0 } => span.start < span.end,
                Fetch::Epoch { epoch: Epoch(0), .. } | Fetch::Summaries { first: Epoch(0), .. } => {
                    true
                }
                _ => false,
            },
            _ => false,
        };
        if !(is_backfill && self.0.load(Relaxed)) {
            wire.send(topic, to, body);
        }
    }
}

/// Reclaims a note by way of one validator, and returns what that added to the user's balance.
async fn reclaim(rig: &Rig, validator: usize, (note, key): &(Note, SecretKey)) -> Amount {
    let balance = async || {
        eventually("a read", async || rig.uplink.account(rig.user.id()).await.ok()).await.balance
    };
    let before = balance().await;
    let reclaim = reclaim_of(rig, &(*note, key.clone()));
    eventually("an answer", async || rig.through(validator).submit(reclaim.clone()).await.ok())
        .await;
    balance().await - before
}

fn reclaim_of(rig: &Rig, (note, key): &(Note, SecretKey)) -> Transaction {
    Transaction::Reclaim(Reclaim::new(
        rig.network.id(),
        rig.user.id(),
        &[(note.era.into(), key.clone())],
    ))
}

/// Validators in era 1, and two notes of era 0, of which the first is spent.
async fn with_a_past_era() -> (Rig, [(Note, SecretKey); 2]) {
    let mut rig = Rig::new(2_000, 1);
    for validator in 0..4 {
        rig.start(validator);
    }
    let notes = [rig.note().await, rig.note().await];
    rig.buy(&notes[0], Purchase::Pass).await;
    rig.begin_era().await;
    rig.flush_past_eras().await;
    (rig, notes)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_past_eras_file_that_every_validator_has_lost_delays_only_the_reclaims_that_need_it() {
    let (mut rig, [spent, unspent]) = with_a_past_era().await;
    let files = |rig: &Rig, validator| {
        let files = fs::read_dir(rig.data(validator).join("notes")).unwrap().flatten();
        Vec::from_iter(
            files.map(|file| file.path()).filter(|path| path.to_string_lossy().contains("/0-")),
        )
    };
    rig.halt().await;
    let backup =
        Vec::from_iter(files(&rig, 0).into_iter().map(|path| (fs::read(&path).unwrap(), path)));
    (0..5)
        .flat_map(|validator| files(&rig, validator))
        .for_each(|path| fs::remove_file(path).unwrap());
    let config = rig.config(0);
    let export = || crate::rig::export(&config, false).map(drop);
    std::thread::scope(|threads| threads.spawn(export).join().unwrap()).unwrap();

    (0..5).for_each(|validator| rig.start(validator));
    rig.buy_pass().await;
    let waiting = rig.through(1).submit(reclaim_of(&rig, &unspent)).await;
    assert_eq!(waiting.err(), Some(CallError::Unanswered(RpcError::CatchingUp)));
    rig.buy_pass().await;

    rig.stop(0).await;
    backup.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    rig.start(0);
    assert_eq!(reclaim(&rig, 0, &spent).await, Amount::ZERO);
    assert_eq!(reclaim(&rig, 0, &unspent).await, Denomination::LARGEST.value());
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_that_would_have_to_guess_what_a_reclaim_paid_needs_a_declared_loss() {
    let (mut rig, [_, unspent]) = with_a_past_era().await;
    rig.stop(0).await;
    let earlier = tempfile::tempdir().unwrap();
    crate::idle::copy_missing(rig.data(0), earlier.path().into());
    rig.start(0);
    reclaim(&rig, 0, &unspent).await;
    rig.halt().await;
    // As if the log had halted before its next snapshot.
    fs::remove_dir_all(rig.data(0).join("snapshots")).unwrap();
    crate::idle::copy_missing(earlier.path().into(), rig.data(0));
    fs::remove_dir_all(rig.data(0).join("reads")).ok();
    for file in fs::read_dir(rig.data(0).join("notes")).unwrap().flatten() {
        if file.file_name().to_string_lossy().starts_with("0-") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    let config = rig.config(0);
    let export = move || crate::rig::export(&config, false);
    let refusal = std::thread::spawn(export).join().unwrap().err().map(|why| why.to_string());
    rig.finish().await;
    assert!(refusal.as_ref().is_some_and(|why| why.contains("read notes/0-")), "{refusal:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wiped_validator_refuses_a_double_spend_before_it_has_the_old_nullifiers() {
    let (mut rig, [spent, unspent]) = with_a_past_era().await;
    let is_cold = rig.validator(0).status().epoch.plus(6);
    rig.stop(3).await;
    fs::remove_dir_all(rig.data(3)).unwrap();
    rig.settle(0, is_cold.0).await;
    let snapshots = rig.metric(0, "snapshots_total").await;
    let is_pruned = async || {
        let later = rig.metric(0, "snapshots_total").await >= snapshots + 2;
        (later && (0..3).all(|peer| rig.oldest_snapshot(peer) > Some(100))).then_some(())
    };
    eventually("the log to be pruned", is_pruned).await;

    let cut = Arc::new(NoBackfill(AtomicBool::new(true)));
    rig.set_history(3, History { recent_epochs: NonZeroU64::MIN, ..History::default() });
    rig.start_with(3, Hooks { interceptor: Some(cut.clone()), ..Hooks::default() });
    eventually("it to answer", async || rig.validator(3).status().caught_up.then_some(())).await;
    let seen_by_it = async || {
        eventually("a read", async || rig.through(3).account(rig.user.id()).await.ok())
            .await
            .balance
    };
    let before = seen_by_it().await;
    let sent_to_it = rig.through(3).submit(reclaim_of(&rig, &spent)).await;
    assert_eq!(sent_to_it.err(), Some(CallError::Unanswered(RpcError::CatchingUp)));
    assert_eq!(reclaim(&rig, 0, &spent).await, Amount::ZERO);
    assert_eq!(seen_by_it().await, before);
    assert_eq!(reclaim(&rig, 0, &unspent).await, Denomination::LARGEST.value());
    assert_eq!(seen_by_it().await, before + Denomination::LARGEST.value());
    assert_eq!(rig.get(3, "/v1/supply").await.unwrap()["where"]["notes"], 0);
    assert!(rig.metric(3, "borrowed_pages_total").await > 0);
    assert!(rig.validator(3).status().backfilling);
    assert_eq!(rig.http(3, "GET /v1/epochs/0", &[]).await.0, 503);

    cut.0.store(false, Relaxed);
    eventually("the backfill", async || (!rig.validator(3).status().backfilling).then_some(()))
        .await;
    assert_eq!(rig.get(3, "/v1/epochs/0").await, rig.get(0, "/v1/epochs/0").await);
    let borrowed = rig.metric(3, "borrowed_pages_total").await;
    assert_eq!(reclaim(&rig, 3, &spent).await, Amount::ZERO);
    assert_eq!(rig.metric(3, "borrowed_pages_total").await, borrowed);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_rows_are_pruned_and_are_fetched_again_while_any_peer_has_them() {
    let mut rig = Rig::started(1_000).await;
    rig.settle(0, 3).await;
    let summary = rig.get(0, "/v1/epochs/0").await;
    let rows =
        async |rig: &Rig, validator| rig.http(validator, "GET /v1/epochs/0/payouts", &[]).await.0;
    let prune = async |rig: &mut Rig, validator| {
        rig.settle(validator, 3).await;
        let file = rig.data(validator).join("epochs/0");
        eventually("the file", async || file.exists().then_some(())).await;
        rig.stop(validator).await;
        rig.set_history(
            validator,
            History { recent_epochs: NonZeroU64::MIN, max_bytes: 0, ..History::default() },
        );
        rig.start(validator);
        eventually("pruning", async || (!file.exists()).then_some(())).await;
        // Until then it may still have the rows in its cache.
        rig.stop(validator).await;
        rig.start(validator);
    };
    let lose_epochs = async |rig: &mut Rig| {
        rig.stop(3).await;
        fs::remove_dir_all(rig.data(3).join("epochs")).unwrap();
        rig.start(3);
        assert_eq!(rig.get(3, "/v1/epochs/0").await, summary);
    };
    // The first snapshot is from epoch 0, whose rows a replay would make again for as long as that is kept.
    for validator in 0..4 {
        let has_snapshots =
            async || (rig.metric(validator, "snapshots_total").await >= 3).then_some(());
        eventually("two snapshots after those epochs", has_snapshots).await;
    }
    prune(&mut rig, 0).await;
    prune(&mut rig, 1).await;
    assert_eq!(rig.get(1, "/v1/epochs/0").await, summary);
    assert_eq!(rows(&rig, 1).await, 410);
    lose_epochs(&mut rig).await;
    assert_eq!(rows(&rig, 3).await, 200);
    prune(&mut rig, 2).await;
    lose_epochs(&mut rig).await;
    assert_eq!(rows(&rig, 3).await, 410);
    rig.finish().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_explorers_front_page_shows_no_figures_from_the_moment_that_the_quorum_is_lost() {
    let mut rig = Rig::started(600_000).await;
    let front_page = async |rig: &Rig| {
        let (status, page) = rig.http(0, "GET /", &[]).await;
        (status, String::from_utf8(page).unwrap().contains("In accounts"))
    };
    eventually("the figures", async || (front_page(&rig).await == (200, true)).then_some(())).await;
    rig.stop(2).await;
    rig.stop(3).await;
    assert_eq!(front_page(&rig).await, (503, false));
    rig.finish().await;
}
