//! Holds a mapped port or a place at a rendezvous relay, and gets the same one back whenever it is lost.
//!
//! It never asks the ledger, so users who hold the relay's contact get through in a partition too.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_protocol::IpPrefix;
use tollgate_transport::TunnelError;
use tollgate_uplink::Backoff;

use super::{Host, Way, standby};

/// Resolves when a way that is open has been lost.
type Lasting = BoxFuture<'static, ()>;

/// A rendezvous that rests shakes hands and then hangs up, which costs it some of its quota.
const LONGEST_PAUSE_WHEN_REFUSED: Duration = Duration::from_secs(600);
/// A way that is lost sooner than this was as good as refused.
const SHORTEST_STAY: Duration = Duration::from_secs(5);

/// Why a way did not open.
enum Failure {
    Unreached,
    Refused,
}

/// Works until its last clone is dropped.
#[derive(Clone)]
pub(super) struct Holder {
    /// Nothing until the first try has ended.
    is_open: watch::Receiver<Option<bool>>,
    _running: Arc<DropGuard>,
}

impl Holder {
    /// Takes over a way that is open already, or else opens it.
    pub fn start(relay: &Host, way: Way, lasting: Option<Lasting>) -> Self {
        let (tell, is_open) = watch::channel(None);
        let dropped = CancellationToken::new();
        let host = relay.clone();
        let open = move || reopen(host.clone(), way);
        let work = dropped.clone().run_until_cancelled_owned(hold(open, lasting, tell));
        relay.server.tasks.spawn(work);
        Self { is_open, _running: Arc::new(dropped.drop_guard()) }
    }

    pub async fn is_open(&self) -> bool {
        self.is_open.clone().wait_for(Option::is_some).await.is_ok_and(|open| *open == Some(true))
    }

    pub async fn lost(&self) {
        let _ = self.is_open.clone().wait_for(|open| *open == Some(false)).await;
    }
}

async fn hold<F: Future<Output = Result<Lasting, Failure>>>(
    mut open: impl FnMut() -> F,
    mut lasting: Option<Lasting>,
    is_open: watch::Sender<Option<bool>>,
) {
    let first_refusal = Backoff::between(Duration::from_millis(100), LONGEST_PAUSE_WHEN_REFUSED);
    let mut refused = first_refusal.clone();
    let mut unreached = Backoff::default();
    loop {
        let opened = match lasting.take() {
            None => open().await,
            Some(first) => Ok(first),
        };
        let mut was_refused = matches!(opened, Err(Failure::Refused));
        if let Ok(lasting) = opened {
            let began = Instant::now();
            is_open.send_replace(Some(true));
            lasting.await;
            was_refused = began.elapsed() < SHORTEST_STAY;
            if !was_refused {
                refused = first_refusal.clone();
            }
        }
        is_open.send_replace(Some(false));
        if was_refused { refused.pause().await } else { unreached.pause().await }
    }
}

async fn reopen(relay: Host, way: Way) -> Result<Lasting, Failure> {
    if let Some(rendezvous) = way.via {
        return match standby::start(relay, rendezvous).await {
            Ok(lasting) => Ok(lasting.boxed()),
            Err(TunnelError::Unreachable(_) | TunnelError::Silent) => Err(Failure::Unreached),
            Err(_) => Err(Failure::Refused),
        };
    }
    if relay.mapper.map(IpPrefix::of(way.address.ip())).await != Some(way.address) {
        return Err(Failure::Unreached);
    }
    Ok(relay.mapper.keep(way.address).boxed())
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    async fn dials_in_an_hour(outcome: fn() -> Result<Lasting, Failure>) -> u32 {
        let mut dials = 0;
        let open = || {
            dials += 1;
            ready(outcome())
        };
        let holding = hold(open, None, watch::Sender::default());
        tokio::time::timeout(Duration::from_secs(3600), holding).await.ok();
        dials
    }

    #[tokio::test(start_paused = true)]
    async fn a_rendezvous_that_rests_is_seldom_dialled_and_one_that_is_down_is_soon_found_again() {
        assert!(dials_in_an_hour(|| Ok(ready(()).boxed())).await < 30);
        assert!(dials_in_an_hour(|| Err(Failure::Refused)).await < 30);
        assert!(dials_in_an_hour(|| Err(Failure::Unreached)).await >= 1200);
    }
}
