//! Channels alone in Commonware's authenticated store, used as its authors advise: reads staged for
//! a whole block, four threads, a 512 MiB cache, one commit a block, and the log pruned.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Instant;

use anyhow::{Context as _, ensure};
use commonware_cryptography::Sha256;
use commonware_parallel::Rayon;
use commonware_runtime::buffer::paged::{CacheRef, page_size};
use commonware_runtime::tokio::{self, Context};
use commonware_runtime::{Runner, Strategizer, Supervisor};
use commonware_storage::journal::contiguous::fixed;
use commonware_storage::merkle::{full, mmr};
use commonware_storage::qmdb::any::batch::Slot;
use commonware_storage::qmdb::any::{FixedConfig, unordered};
use commonware_storage::qmdb::floor::Proportional;
use commonware_storage::translator::EightCap;
use commonware_utils::sequence::FixedBytes;
use commonware_utils::{NZU64, NZUsize};
use rayon::prelude::*;

use crate::Figures;
use crate::traffic::{BLOCK, Traffic};

/// The same 32 bytes of id and 32 of state as in the table. The saved total comes first.
type Bytes = FixedBytes<32>;
type Db = unordered::fixed::Db<mmr::Family, Context, Bytes, Bytes, Sha256, EightCap, Rayon>;

pub fn run(traffic: &Traffic, dir: &Path) -> anyhow::Result<Figures> {
    let runner = || tokio::Runner::new(tokio::Config::new().with_storage_directory(dir));
    let blocks = runner().start(|context| execute(context, traffic))?;
    runner().start(async |context| {
        let start = Instant::now();
        let db = open(context).await?;
        let restart = start.elapsed();
        for channels in traffic.used().chunks(BLOCK) {
            let keys = keys(traffic, channels);
            let states = db.get_many(&keys.iter().collect::<Vec<_>>()).await?;
            let expected = channels.iter().map(|&channel| Some(state(traffic.totals[channel])));
            ensure!(states.into_iter().eq(expected), "a channel came back with the wrong total");
        }
        Ok(Figures { blocks, restart })
    })
}

async fn execute(context: Context, traffic: &Traffic) -> anyhow::Result<Vec<crate::Lap>> {
    let mut db = open(context).await?;
    for channels in (0..traffic.totals.len()).collect::<Vec<_>>().chunks(10 * BLOCK) {
        let keys = keys(traffic, channels).into_iter();
        let batch = keys.fold(db.new_batch(), |batch, key| batch.write(key, Some(state(0))));
        let batch = batch.merkleize(&db, None, &mut Proportional).await?;
        db = db.apply_batch(batch).await?.commit().await?;
    }
    let mut blocks = Vec::new();
    for (height, receipts) in traffic.receipts.chunks(BLOCK).enumerate() {
        let newest: BTreeMap<_, _> = receipts.iter().map(|&(it, sum)| (it as usize, sum)).collect();
        let keys = keys(traffic, &newest.keys().copied().collect::<Vec<_>>());
        let lap = crate::stopwatch();
        let (states, staged) = db.new_batch().stage(&keys.iter().collect::<Vec<_>>(), &db).await?;
        let raise = |(old, &total): (Option<Bytes>, _)| {
            Ok(Slot::Put(old.context("a channel is missing")?.max(state(total))))
        };
        let slots = states.into_iter().zip(newest.values()).map(raise);
        let slots = slots.collect::<anyhow::Result<_>>()?;
        let batch = staged.merkleize(slots, Vec::new(), None, &db, &mut Proportional).await?;
        db = db.apply_batch(batch).await?.commit().await?;
        if height % 50 == 49 {
            let boundary = db.sync_boundary();
            db = db.prune(boundary).await?;
        }
        blocks.push(lap());
    }
    db.sync().await?;
    Ok(blocks)
}

async fn open(context: Context) -> anyhow::Result<Db> {
    let page_cache = CacheRef::new(page_size(4096), NZUsize!(1 << 17));
    let (items_per_blob, buffer) = (NZU64!(1 << 20), NZUsize!(2 << 20));
    let config = FixedConfig {
        merkle_config: full::Config {
            journal_partition: "tree".into(),
            metadata_partition: "peaks".into(),
            items_per_blob,
            write_buffer: buffer,
            replay_buffer: buffer,
            strategy: context.strategy(NZUsize!(4)),
            page_cache: page_cache.clone(),
        },
        journal_config: fixed::Config {
            partition: "log".into(),
            items_per_blob,
            page_cache,
            write_buffer: buffer,
            replay_buffer: buffer,
        },
        translator: EightCap,
        init_cache: Some(NZUsize!(1 << 23)),
        init_buffer: buffer,
        init_concurrency: (),
    };
    Ok(Db::init(context.child("store"), config, None).await?)
}

fn keys(traffic: &Traffic, channels: &[usize]) -> Vec<Bytes> {
    channels.par_iter().map(|&channel| Bytes::new(traffic.id(channel).0)).collect()
}

fn state(saved: u64) -> Bytes {
    let mut bytes = [0; 32];
    bytes[..8].copy_from_slice(&saved.to_be_bytes());
    Bytes::new(bytes)
}
