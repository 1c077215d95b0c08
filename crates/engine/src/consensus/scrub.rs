//! Reads back every record of the log, to find out whether a failure was the files' fault.
//!
//! A log is set aside only on this evidence. A bug would strike every validator at once, and if they all
//! set their logs aside, the blocks since the last snapshot would be on nobody's disk.

use std::collections::BTreeSet;

use bytes::BufMut;
use commonware_codec::{Buf, EncodeSize, Read, Write};
use commonware_cryptography::blake3::Digest;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_storage::archive::{Archive, MultiArchive, prunable};
use commonware_storage::translator::EightCap;

use super::archive::{CACHE_SECTION_ITEMS, archive_config};
use super::memory::{Memory, replay};
use super::{FORMAT, Runtime, page_cache};
use crate::failure::Failure;
use crate::shared::Shared;

/// Checks the stores among these partitions. Nothing else may have them open.
pub(crate) async fn scrub<E: Runtime>(
    context: E,
    shared: &Shared,
    partitions: &[String],
) -> Result<(), Failure> {
    let pages = page_cache();
    Memory::open(context.child("memory"), shared).await?;
    for name in ["finalizations", "blocks"] {
        read_all(&context, archive_config(&pages, &shared.position.get(), name, ())).await?;
    }
    // Any of a cache's three folders may be the one that is left.
    let caches = partitions.iter().filter_map(|name| {
        let (cache, _) = name.rsplit_once('-')?;
        cache.contains("-cache-cache-").then_some(cache)
    });
    for cache in BTreeSet::from_iter(caches) {
        read_all(&context, cache_config(shared, &pages, cache)).await?;
    }
    for partition in partitions {
        if partition.starts_with(&format!("{FORMAT}-votes-")) {
            replay(&context, &pages, partition.clone(), drop).await?;
        } else if partition.ends_with("-metadata") {
            // Such a store keeps two copies and mends itself, unless a file's header is bad.
            for file in context.scan(partition).await.map_err(Failure::of_storage)? {
                context.open(partition, &file).await.map_err(Failure::of_storage)?;
            }
        }
    }
    Ok(())
}

/// One of the archives in which the marshal keeps blocks and certificates that are not final yet.
fn cache_config(shared: &Shared, pages: &CacheRef, name: &str) -> prunable::Config<EightCap, ()> {
    prunable::Config {
        metadata_partition: format!("{name}-metadata"),
        key_partition: format!("{name}-key"),
        value_partition: format!("{name}-value"),
        items_per_section: CACHE_SECTION_ITEMS,
        ..archive_config(pages, &shared.position.get(), name, ())
    }
}

async fn read_all<E: Runtime>(
    context: &E,
    config: prunable::Config<EightCap, ()>,
) -> Result<(), Failure> {
    let archive = prunable::Archive::<_, _, Digest, Skipped>::init(context.child("store"), config);
    let archive = archive.await.map_err(Failure::of_storage)?;
    let ranges: Vec<_> = archive.ranges().collect();
    for index in ranges.into_iter().flat_map(|(first, last)| first..=last) {
        archive.get_all(index).await.map_err(Failure::of_storage)?;
    }
    Ok(())
}

/// A record of any type. The archive has verified its checksum before it is decoded.
struct Skipped;

impl Read for Skipped {
    type Cfg = ();

    fn read_cfg(record: &mut impl Buf, (): &()) -> Result<Self, commonware_codec::Error> {
        record.advance(record.remaining());
        Ok(Self)
    }
}

impl Write for Skipped {
    fn write(&self, _: &mut impl BufMut) {}
}

impl EncodeSize for Skipped {
    fn encode_size(&self) -> usize {
        0
    }
}
