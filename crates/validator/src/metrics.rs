//! What a validator counts.

use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tollgate_ledger::Ledger;
use tollgate_protocol::rpc::{Reply, RpcError};
use tollgate_protocol::{Body, Checked, Checkpoint, Verified};

macro_rules! metrics {
    ($($name:ident: $kind:ty = $help:literal,)*) => {
        pub struct Metrics {
            $(pub $name: $kind,)*
            block_seconds: Histogram,
        }

        impl Default for Metrics {
            fn default() -> Self {
                let block_seconds = Histogram::new(exponential_buckets(0.001, 4.0, 7));
                Self { $($name: Default::default(),)* block_seconds }
            }
        }

        impl Metrics {
            pub fn registry(&self) -> Registry {
                let mut registry = Registry::with_prefix("tollgate_validator");
                $(registry.register(stringify!($name), $help, self.$name.clone());)*
                registry.register("block_seconds", "Executing a block", self.block_seconds.clone());
                registry
            }
        }
    };
}

metrics! {
    height: Gauge = "The last block executed",
    settled_epochs: Gauge = "How many epochs have settled",
    settling_block_microseconds: Gauge = "Executing the block that last settled one",
    channels: Gauge = "Channels in the ledger",
    idle_channels: Gauge = "Those of them that are on disk, or soon to be",
    idle_channel_bytes: Gauge = "The size of their files",
    accounts: Gauge = "Accounts in the ledger",
    nullifiers: Gauge = "Nullifiers of notes issued and spent that are in memory",
    flushed_nullifiers: Gauge = "Those that are on disk",
    nullifier_bytes: Gauge = "The size of their files",
    missing_segments: Gauge = "Files of nullifiers that are still to be fetched",
    missing_epochs: Gauge = "Settled epochs that are still to be fetched",
    borrowed_pages: Counter = "Pages of nullifiers that were read from a peer, for want of the file",
    transactions: Counter = "Transactions executed",
    receipts: Counter = "Receipts in those, of which some were logged twice",
    batches: Counter = "Batches executed",
    batch_bytes: Counter = "Their length",
    vouched_batches: Counter = "Batches whose signatures were not checked here, since a quorum had",
    queued: Gauge = "Transactions that wait to be checked",
    pooled_bytes: Gauge = "Batches that wait to be ordered",
    full_windows: Counter = "Times that users' work waited for a block, since so much was in the log",
    forgeries: Counter = "Transactions that came with a forged signature",
    paid_requests: Counter = "Requests that were paid for with work",
    paid_connections: Counter = "Connections that were paid for with work",
    hang_ups: Counter = "Connections that were dropped for taking too much time or memory",
    refused_connections: Counter = "Connections that were refused for want of a socket",

    fetched_batches: Counter = "Batches that had to be asked for",
    snapshots: Counter = "Certified snapshots written or fetched",
    minted: Counter = "Blind notes signed for those who asked here",
    mint_rounds: Counter = "The rounds in which those were signed together",
    mint_window: Gauge = "How many notes may be on their way from a request to its signatures",
    known_relays: Gauge = "Relays whose address is known",
    connections: Gauge = "Open connections to the public port",
    replies: Family<[(&'static str, &'static str); 1], Counter> = "Requests, by what came of them",
}

impl Metrics {
    pub fn executed(&self, ledger: &Ledger, tip: &Checkpoint, transactions: usize, took: Duration) {
        let census = ledger.record_counts();
        self.height.set(tip.height as i64);
        let settled = tip.settled.map_or(0, |epoch| epoch.next().0 as i64);
        if self.settled_epochs.set(settled) + 1 == settled {
            self.settling_block_microseconds.set(took.as_micros() as i64);
        }
        self.channels.set(census.channels as i64);
        self.idle_channels.set(census.idle_channels as i64);
        self.accounts.set(census.accounts as i64);
        self.nullifiers.set(census.nullifiers as i64);
        self.transactions.inc_by(transactions as u64);
        self.block_seconds.observe(took.as_secs_f64());
    }

    pub fn count_receipts<'a>(&self, transactions: impl Iterator<Item = &'a Verified<Checked>>) {
        for checked in transactions {
            if let Ok(Body::Claims { receipts, .. }) = &checked.body {
                self.receipts.inc_by(receipts.len() as u64);
            }
        }
    }

    pub fn answered(&self, reply: &Reply) {
        let result = match reply {
            Ok(_) => "answered",
            Err(RpcError::Busy) => "busy",
            Err(RpcError::MintBehind) => "mint_behind",
            Err(RpcError::WorkRequired(_)) => "work_required",
            Err(RpcError::CatchingUp) => "catching_up",
            Err(RpcError::NotYet) => "not_yet",
            Err(RpcError::NotFound) => "not_found",
            Err(_) => "refused",
        };
        self.replies.get_or_create(&[("result", result)]).inc();
    }
}
