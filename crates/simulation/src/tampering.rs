//! Relays that throttle, or that carry a planted bug in their outgoing connections.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_relay::{Dial, Internet, PayingClient};
use tollgate_transport::{Denial, Target, Transport};

use crate::bugs::Bug;
use crate::traffic;
use crate::validators::Validators;

/// Where in a download the exits' bugs strike.
const STRIKES_AT: usize = 300_000;

/// A relay's outgoing connections, tampered with.
pub struct Tampering {
    pub honest: Internet,
    pub validators: Arc<Validators>,
    pub bug: Option<Bug>,
    pub throttle: Option<Arc<Throttle>>,
}

/// Holds all users' downloads together to one rate.
pub struct Throttle {
    mbps: f64,
    busy_until: Mutex<Instant>,
}

impl Throttle {
    pub fn new(mbps: f64) -> Arc<Self> {
        Arc::new(Self { mbps, busy_until: Mutex::new(Instant::now()) })
    }

    async fn pass(&self, bytes: usize) {
        // Timers fire late, so a little unused time is carried over.
        let earliest = Instant::now() - Duration::from_millis(20);
        let due = {
            let mut busy_until = self.busy_until.lock();
            let time = Duration::from_secs_f64(bytes as f64 * 8e-6 / self.mbps);
            *busy_until = earliest.max(*busy_until) + time;
            *busy_until
        };
        sleep_until(due).await;
    }
}

#[async_trait]
impl Dial for Tampering {
    async fn dial(
        &self,
        client: PayingClient,
        target: &Target,
    ) -> Result<Box<dyn Transport>, Denial> {
        if self.bug == Some(Bug::RelayNeedsQuorum) && !self.validators.chain.has_quorum() {
            return Err(Denial::Busy);
        }
        let onward = self.honest.dial(client, target).await?;
        if !matches!(target, Target::Host { port: traffic::PORT, .. }) {
            return Ok(onward);
        }
        let (near, far) = tokio::io::duplex(16 << 10);
        tokio::spawn(forward(far, onward, self.bug, self.throttle.clone()));
        Ok(Box::new(near))
    }
}

async fn forward(
    user: DuplexStream,
    site: Box<dyn Transport>,
    bug: Option<Bug>,
    throttle: Option<Arc<Throttle>>,
) -> std::io::Result<()> {
    let (mut from_user, mut to_user) = tokio::io::split(user);
    let (mut from_site, mut to_site) = tokio::io::split(site);
    let download = async {
        let mut buffer = [0; 8 << 10];
        let mut forwarded = 0;
        while let size @ 1.. = from_site.read(&mut buffer).await? {
            if (forwarded..forwarded + size).contains(&STRIKES_AT) {
                match bug {
                    Some(Bug::ExitFlipsABit) => buffer[0] ^= 1,
                    Some(Bug::ExitTruncates) => break,
                    Some(Bug::ExitHangs) => sleep(Duration::MAX).await,
                    _ => {}
                }
            }
            if let Some(throttle) = &throttle {
                throttle.pass(size).await;
            }
            to_user.write_all(&buffer[..size]).await?;
            forwarded += size;
        }
        to_user.shutdown().await
    };
    tokio::try_join!(download, tokio::io::copy(&mut from_user, &mut to_site)).map(drop)
}
