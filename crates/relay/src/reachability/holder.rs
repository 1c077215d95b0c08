//! Holds a mapped port or a place at a rendezvous relay, and gets the same one back whenever it is lost.
//!
//! It never asks the ledger, so users who hold the relay's contact get through in a partition too.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};
use tollgate_protocol::IpPrefix;
use tollgate_uplink::Backoff;

use super::{Host, Way, standby};

/// Resolves when a way that is open has been lost.
type Lasting = BoxFuture<'static, ()>;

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
        let work =
            dropped.clone().run_until_cancelled_owned(hold(relay.clone(), way, lasting, tell));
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

async fn hold(
    relay: Host,
    way: Way,
    mut lasting: Option<Lasting>,
    is_open: watch::Sender<Option<bool>>,
) {
    let mut backoff = Backoff::default();
    loop {
        let opened = match lasting.take() {
            None => reopen(&relay, way).await,
            first => first,
        };
        if let Some(lasting) = opened {
            is_open.send_replace(Some(true));
            lasting.await;
        }
        is_open.send_replace(Some(false));
        backoff.pause().await;
    }
}

async fn reopen(relay: &Host, way: Way) -> Option<Lasting> {
    if let Some(rendezvous) = way.via {
        return standby::start(relay.clone(), rendezvous).await.ok().map(FutureExt::boxed);
    }
    let outside = relay.mapper.map(IpPrefix::of(way.address.ip())).await?;
    (outside == way.address).then(|| relay.mapper.clone().keep(outside).boxed())
}
