//! A simulated machine's two faces: a [`Host`] for our code, and a runtime for Commonware's.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime};

use commonware_runtime::{BlobVersion, Clock, Error, Spawner, Storage, Supervisor, deterministic};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::RngExt;
use tollgate_protocol::Timestamp;

use super::START;
use super::disk::{Disk, OpenFile};
use crate::overlay::Overlay;
use crate::{Host, Priority};

/// One life of a machine. Once halted, it starts nothing, and its timers never fire.
pub(super) struct SimulatedHost {
    context: Mutex<Option<deterministic::Context>>,
    clock_error_ms: Arc<AtomicI64>,
    work_times: WorkTimes,
    last_seen: Mutex<Duration>,
}

/// How long a piece of work takes at each [`Priority`].
pub(super) type WorkTimes = Arc<Mutex<[Duration; 3]>>;

/// The deterministic runtime, with one machine's disk in place of its storage.
pub(super) type WithDisk = Overlay<deterministic::Context, (Disk, Arc<SimulatedHost>)>;

impl SimulatedHost {
    pub fn new(
        context: deterministic::Context,
        clock_error_ms: Arc<AtomicI64>,
        work_times: WorkTimes,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: Mutex::new(Some(context)),
            clock_error_ms,
            work_times,
            last_seen: Mutex::default(),
        })
    }

    pub fn halt(&self) {
        self.context.lock().take();
    }

    pub fn context(&self) -> Option<deterministic::Context> {
        Some(self.context.lock().as_ref()?.child("task"))
    }
}

impl Host for SimulatedHost {
    fn now(&self) -> Timestamp {
        let true_ms = (START + self.uptime()).as_millis() as u64;
        Timestamp(true_ms.saturating_add_signed(self.clock_error_ms.load(Ordering::Relaxed)))
    }

    fn uptime(&self) -> Duration {
        let mut last = self.last_seen.lock();
        if let Some(context) = &*self.context.lock() {
            *last = context
                .current()
                .duration_since(SystemTime::UNIX_EPOCH + START)
                .unwrap_or_default();
        }
        *last
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        match &*self.context.lock() {
            Some(context) => context.sleep(duration).boxed(),
            None => std::future::pending().boxed(),
        }
    }

    fn random(&self) -> [u8; 32] {
        self.context.lock().as_mut().map(RngExt::random).unwrap_or_default()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        if let Some(context) = self.context() {
            context.spawn(|_| task);
        }
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(Box::pin(async { work() }));
    }

    fn spawn_at(&self, priority: Priority, work: Box<dyn FnOnce() + Send>) {
        let takes = self.work_times.lock()[priority as usize];
        if takes.is_zero() {
            return self.spawn_blocking(work);
        }
        self.spawn(self.sleep(takes).map(|()| work()).boxed());
    }
}

impl Storage for WithDisk {
    type Blob = OpenFile;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(OpenFile, u64, BlobVersion), Error> {
        let (disk, host) = &self.own;
        let (file, size) = disk.open(host.clone(), partition, name).await?;
        Ok((file, size, *versions.end()))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.own.0.unlink(partition, name)
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.own.0.scan(partition)
    }
}

impl Clock for WithDisk {
    fn current(&self) -> SystemTime {
        self.inner.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<> {
        self.inner.sleep_until(deadline)
    }
}

impl governor::clock::Clock for WithDisk {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl governor::clock::ReasonablyRealtime for WithDisk {}
