//! Following a restart of the network. Its new log has other keys, passes and block heights, so a node starts afresh.

use tokio::runtime::Runtime;
use tollgate_protocol::{Network, NetworkId};

/// Why a node has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ended {
    /// It was told to, or its work is done.
    ForGood,
    /// It has followed the network to a new log.
    ByRestart,
}

/// Runs a node, and again after each restart. Each run has its own runtime, so that no task outlives it.
pub fn run_across(
    runtime: impl Fn() -> std::io::Result<Runtime>,
    mut node: impl AsyncFnMut() -> anyhow::Result<Ended>,
) -> anyhow::Result<()> {
    while runtime()?.block_on(node())? == Ended::ByRestart {}
    Ok(())
}

/// Waits for the signal to stop, or until the network leaves this log.
pub async fn until_ended(
    stop: impl Future<Output = ()>,
    network: &Network,
    log: NetworkId,
) -> Ended {
    tokio::select! {
        biased;
        () = stop => Ended::ForGood,
        () = network.leave(log) => {
            tracing::warn!(era = %network.origin().number, "the network was restarted; starting again on its new log");
            Ended::ByRestart
        }
    }
}
