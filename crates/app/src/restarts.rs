//! Following a restart of the network. Its new log has other keys, passes and block heights, so a node starts afresh.

use tokio::runtime::Runtime;
use tollgate_platform::process;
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
    // A run hears the signal to stop only while it serves. This hears one that comes as it winds up for a restart.
    let mut stop = None;
    let mut run = async || {
        if let Some(stop) = &mut stop {
            return tokio::select! {
                biased;
                () = stop => Ok(Ended::ForGood),
                () = std::future::ready(()) => node().await,
            };
        }
        // The node begins to listen first, so that no signal is caught here alone.
        let listen = async { stop = process::stop_signal().ok().map(Box::pin) };
        tokio::join!(biased; node(), listen).0
    };
    while runtime()?.block_on(run())? == Ended::ByRestart {}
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

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_told_to_stop_while_it_winds_up_for_a_restart_does_not_start_again()
    -> anyhow::Result<()> {
        let mut runs = 0;
        run_across(Runtime::new, async || {
            runs += 1;
            if runs > 1 {
                return Ok(Ended::ForGood);
            }
            // It serves for a while first.
            tokio::task::yield_now().await;
            let delivered = process::stop_signal()?;
            std::process::Command::new("sh").args(["-c", "kill $PPID"]).status()?;
            delivered.await;
            Ok(Ended::ByRestart)
        })?;
        assert_eq!(runs, 1);
        Ok(())
    }
}
