//! How long a user is kept waiting for the ledger.

use std::time::Duration;

use tokio::time::Instant;
use tollgate_protocol::rpc::RpcError;
use tollgate_uplink::{Backoff, CallError};

use crate::error::WalletError;

/// Repeats a call for a while, unless the ledger itself refuses it. A rate limit passes by itself, and
/// shows that someone is there, so it is waited out for much longer than silence is.
pub async fn retry<T, E, F>(call: impl Fn() -> F) -> Result<T, WalletError>
where
    F: Future<Output = Result<T, E>>,
    E: Into<WalletError>,
{
    const TIMEOUT: Duration = Duration::from_secs(20);
    const RATE_LIMIT_TIMEOUT: Duration = Duration::from_secs(600);
    let began = Instant::now();
    let mut deadline = began + TIMEOUT;
    let mut backoff = Backoff::default();
    loop {
        let error = match call().await.map_err(E::into) {
            Err(error) if error.is_unanswered() => error,
            outcome => return outcome,
        };
        let now = Instant::now();
        if matches!(
            error,
            WalletError::Ledger(CallError::Unanswered(RpcError::Busy | RpcError::MintBehind))
        ) {
            deadline = (now + TIMEOUT).min(began + RATE_LIMIT_TIMEOUT);
        }
        if now >= deadline {
            return Err(error);
        }
        backoff.pause().await;
    }
}

/// Repeats a long call for as long as each spell of [retries](retry) changes its `progress`.
pub async fn retry_while_advancing<T, F>(
    call: impl Fn() -> F,
    progress: impl Fn() -> usize,
) -> Result<T, WalletError>
where
    F: Future<Output = Result<T, WalletError>>,
{
    loop {
        let before = progress();
        match retry(&call).await {
            Err(error) if error.is_unanswered() && progress() != before => {}
            outcome => return outcome,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::sleep;

    use super::*;

    /// Retries a call that fails in this way for so many seconds.
    async fn outlasts(error: RpcError, seconds: u64) -> bool {
        let over = Instant::now() + Duration::from_secs(seconds);
        let call = async || {
            if Instant::now() < over { Err(CallError::from(error.clone())) } else { Ok(()) }
        };
        retry(call).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_rate_limit_is_waited_out_for_minutes_and_silence_for_seconds() {
        assert!(outlasts(RpcError::Busy, 300).await && !outlasts(RpcError::Busy, 700).await);
        assert!(outlasts(RpcError::Unreachable, 10).await);
        assert!(!outlasts(RpcError::Unreachable, 30).await);
    }

    /// A search of 5 steps, which is cut off after each, and cannot get beyond step `reachable`.
    async fn finishes(reachable: usize) -> bool {
        let done = Cell::new(0);
        let search = async || {
            sleep(Duration::from_secs(25)).await;
            done.set(reachable.min(done.get() + 1));
            if done.get() < 5 { Err(CallError::from(RpcError::Unreachable).into()) } else { Ok(()) }
        };
        retry_while_advancing(search, || done.get()).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_search_that_is_cut_off_is_repeated_for_as_long_as_it_advances() {
        assert!(finishes(5).await);
        assert!(!finishes(3).await);
    }
}
