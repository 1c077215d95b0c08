//! A restart of a network that has channels on disk alone.

use std::fs;
use std::path::PathBuf;

use tollgate_protocol::Epoch;
use tollgate_validator::{ExportError, StartError};

use crate::rig::{Rig, eventually};

pub fn copy_missing(from: PathBuf, to: PathBuf) {
    std::process::Command::new("cp").arg("-an").arg(from.join(".")).arg(to).output().unwrap();
}

fn files_of_idle_channels(rig: &Rig, validator: usize) -> Vec<PathBuf> {
    let files = fs::read_dir(rig.data(validator).join("notes")).into_iter().flatten().flatten();
    let files = files.filter(|file| file.file_name().to_string_lossy().starts_with("channels-"));
    files.map(|file| file.path()).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_network_restarts_without_a_file_of_idle_channels_that_every_survivor_has_lost() {
    let mut rig = Rig::started(2_000).await;
    rig.open_channel().await;
    let flushed = async || files_of_idle_channels(&rig, 0).pop();
    eventually("the channel to be flushed", flushed).await;
    let snapshots = async || rig.metric(0, "snapshots_total").await;
    let enough = snapshots().await + 2;
    eventually("snapshots without it", async || (snapshots().await >= enough).then_some(())).await;
    for validator in 0..4 {
        rig.stop(validator).await;
    }
    for file in files_of_idle_channels(&rig, 0) {
        fs::remove_file(file).unwrap();
    }
    let config = rig.config(0);
    let export = move || crate::rig::export(&config, true);
    let exported = std::thread::spawn(export).join().unwrap();
    rig.finish().await;
    if let Err(error) = exported {
        panic!("no way to restart: {error}");
    }
}

/// The epoch that counted the receipt, and the last one settled in an export that lacks this folder too.
async fn export_after_a_claim_on_a_lost_channel(
    also_lost: Option<&str>,
) -> (Option<Epoch>, Result<Option<Epoch>, StartError>) {
    let mut rig = Rig::started(2_000).await;
    let channel = rig.open_channel().await;
    eventually("the channel to be flushed", async || files_of_idle_channels(&rig, 0).pop()).await;
    let snapshots = async || rig.metric(0, "snapshots_total").await;
    let enough = snapshots().await + 2;
    eventually("snapshots without it", async || (snapshots().await >= enough).then_some(())).await;
    rig.stop(0).await;
    let earlier = tempfile::tempdir().unwrap();
    copy_missing(rig.data(0), earlier.path().into());
    rig.start(0);

    let claims = rig.claims(&rig.relay, vec![rig.receipt(&channel, 100)]);
    eventually("a claim", async || rig.through(0).submit(claims.clone()).await.ok()).await;
    let epoch = Some(rig.validator(0).status().epoch);
    let is_settled = async || (rig.validator(0).status().settled_epoch > epoch).then_some(());
    eventually("its epoch", is_settled).await;
    rig.stop(0).await;
    // As if the log had halted before its next snapshot.
    fs::remove_dir_all(rig.data(0).join("snapshots")).unwrap();
    copy_missing(earlier.path().into(), rig.data(0));
    for file in files_of_idle_channels(&rig, 0) {
        fs::remove_file(file).unwrap();
    }
    if let Some(folder) = also_lost {
        fs::remove_dir_all(rig.data(0).join(folder)).unwrap();
    }
    let config = rig.config(0);
    let export = move || crate::rig::export(&config, true);
    let exported = std::thread::spawn(export).join().unwrap();
    rig.finish().await;
    (epoch, exported.map(|handover| handover.checkpoint().settled))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_keeps_an_epoch_that_counted_a_receipt_of_a_lost_channel() {
    let (epoch, settled) = export_after_a_claim_on_a_lost_channel(None).await;
    assert!(settled.unwrap() >= epoch, "the export has undone a settled epoch");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_export_that_cannot_keep_a_settled_epoch_is_refused_even_with_a_declared_loss() {
    let (_, settled) = export_after_a_claim_on_a_lost_channel(Some("reads")).await;
    assert!(matches!(settled, Err(StartError::Export(ExportError::Diverged(_)))), "{settled:?}");
}
