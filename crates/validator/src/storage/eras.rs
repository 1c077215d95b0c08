//! A validator's own copy of the eras. Its snapshots and epochs cannot be checked without them.

use std::sync::Arc;

use tollgate_protocol::{Network, SavedEras, codec};

use crate::storage::disk::Disk;

pub const FILE: &str = "committee/eras";

/// Has the network follow the eras on this disk, and returns those. It blocks.
///
/// They are checked again, so a damaged file only has them fetched from peers.
pub fn restore(network: &Network, disk: &dyn Disk) -> SavedEras {
    let bytes = disk.load(FILE).unwrap_or_default();
    let saved = codec::decode_stored(&bytes).unwrap_or_default();
    network.restore(&saved);
    saved
}

/// The same, and it saves every later one there.
pub fn keep(network: &Network, disk: Arc<dyn Disk>) {
    let saved = restore(network, &*disk);
    let save = move |eras: &SavedEras| disk.write(FILE, &codec::encode(eras));
    let known = network.saved_eras();
    if known != saved {
        save(&known);
    }
    network.save_with(save);
}
