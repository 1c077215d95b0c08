//! A real or a simulated clock.

use std::time::Duration;

use futures::future::BoxFuture;

/// The time since any fixed origin, and a way to wait.
pub struct Clock {
    pub(crate) now: Box<dyn Fn() -> Duration + Send + Sync>,
    pub(crate) sleep: Box<dyn Fn(Duration) -> BoxFuture<'static, ()> + Send + Sync>,
}

impl Clock {
    /// One that is made of these two.
    pub fn new(
        now: impl Fn() -> Duration + Send + Sync + 'static,
        sleep: impl Fn(Duration) -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) -> Self {
        Self { now: Box::new(now), sleep: Box::new(sleep) }
    }

    /// Tokio's.
    pub fn tokio() -> Self {
        let origin = tokio::time::Instant::now();
        Self::new(move || origin.elapsed(), |length| Box::pin(tokio::time::sleep(length)))
    }
}
