//! Following the network's setting for where paths begin, which validators can change by vote.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_platform::files;
use tollgate_protocol::{Entry, Epoch, Network, NetworkId, Query, Transaction, TxResult, Version};
use tollgate_uplink::Uplink;

use crate::path::Paths;

const FILE: &str = "entry";
const FORMAT: u32 = 1;

/// The ledger's last answer.
#[derive(BorshSerialize, BorshDeserialize)]
struct Saved {
    network: NetworkId,
    entry: Entry,
    epoch: Epoch,
}

/// The setting as last heard, or else the founders'.
pub(crate) fn last_known(data: &Path, network: &Network) -> Entry {
    load(data, network).map_or(network.genesis().policy.entry, |saved| saved.entry)
}

/// Asks once in a channel's life. The setting decides the user's bill, so only a certified answer will do.
pub(crate) async fn follow(data: PathBuf, uplink: Uplink, paths: Arc<Paths>) {
    let network = uplink.network();
    let params = network.params();
    let mut due = load(&data, network).map(|saved| params.expiry(saved.epoch));
    loop {
        paths.until(|| paths.is_ready().then_some(())).await;
        let tip = uplink.latest().filter(|tip| tip.version >= Version::FOURTH);
        if tip.is_some_and(|tip| Some(tip.epoch) >= due)
            && let Ok(answer) = uplink.submit(Transaction::query(Query::Entry)).await
            && let TxResult::Entry(entry) = answer.result
        {
            paths.set_entry(entry);
            let saved = Saved { network: network.id(), entry, epoch: answer.checkpoint.epoch };
            due = Some(params.expiry(saved.epoch));
            let file = data.join(FILE);
            // If it is not saved, the next start only asks again.
            tollgate_runtime::spawn_blocking(move || files::save(&file, FORMAT, &saved)).await.ok();
        }
        paths.rest.sleep(Duration::from_millis(params.epoch_ms)).await;
    }
}

fn load(data: &Path, network: &Network) -> Option<Saved> {
    let saved: Saved = files::load(&data.join(FILE), FORMAT).ok()??;
    (saved.network == network.id()).then_some(saved)
}
