//! A restart of a network that has channels on disk alone.

use std::fs;
use std::path::PathBuf;

use crate::rig::{Rig, eventually};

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
    let export = move || tollgate_validator::export(&config, &config.data.join("handover"), true);
    let exported = std::thread::spawn(export).join().unwrap();
    rig.finish().await;
    if let Err(error) = exported {
        panic!("no way to restart: {error}");
    }
}
