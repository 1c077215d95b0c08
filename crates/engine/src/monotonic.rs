//! Commonware's Tokio runtime, with a clock that never steps, and a [`PreAuth`] before its listener.
//!
//! Commonware times its timeouts and rate limits by the wall clock. Set that back ten minutes, and
//! a validator believes that it has used up ten minutes of every allowance, and falls silent.
//! Nothing in Commonware needs the date, so it is given one that only ever ticks. Blocks take their
//! time from the [`Host`](crate::Host).

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use commonware_runtime::tokio::Context;
use commonware_runtime::{BlobVersion, Clock, Error, Network, Resolver, SinkOf, Storage, StreamOf};

use crate::net::{Guarded, PreAuth};
use crate::overlay::Overlay;

/// Where the clock starts: far enough from 1970 for anything to be subtracted from it.
const START: Duration = Duration::from_secs(1 << 30);

pub(crate) type Monotonic = Overlay<Context, Additions>;

#[derive(Clone)]
pub(crate) struct Additions {
    started: Instant,
    pub preauth: Arc<PreAuth>,
}

impl Monotonic {
    pub fn new(inner: Context, preauth: PreAuth) -> Self {
        Self { inner, own: Additions { started: Instant::now(), preauth: Arc::new(preauth) } }
    }
}

impl Clock for Monotonic {
    fn current(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + START + self.own.started.elapsed()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(deadline.duration_since(self.current()).unwrap_or_default())
    }
}

impl governor::clock::Clock for Monotonic {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for Monotonic {}

impl Storage for Monotonic {
    type Blob = <Context as Storage>::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.inner.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.inner.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.inner.scan(partition).await
    }
}

impl Network for Monotonic {
    type Listener = Guarded<<Context as Network>::Listener>;

    async fn bind(&self, socket: SocketAddr) -> Result<Self::Listener, Error> {
        self.own.preauth.clone().guard(self.inner.bind(socket).await?)
    }

    async fn dial(&self, socket: SocketAddr) -> Result<(SinkOf<Self>, StreamOf<Self>), Error> {
        self.inner.dial(socket).await
    }
}

impl Resolver for Monotonic {
    async fn resolve(&self, host: &str) -> Result<Vec<IpAddr>, Error> {
        self.inner.resolve(host).await
    }
}
