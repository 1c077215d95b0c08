//! The settings that a relay runs with: those of its file, and those of the command line over them.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use clap::Args;
use tokio::sync::Notify;
use tollgate_relay::{Config, Relay};

#[derive(Args, Clone, Copy)]
pub struct Overrides {
    /// Where clients connect.
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// Where to serve the page and the metrics.
    #[arg(long, value_name = "ADDRESS")]
    api: Option<SocketAddr>,
    /// The speed to claim, in megabits a second.
    #[arg(long, value_name = "MBPS")]
    claim_mbps: Option<f64>,
    /// The speed to hold all traffic to.
    #[arg(long, value_name = "MBPS")]
    limit_mbps: Option<f64>,
}

pub struct Settings {
    path: PathBuf,
    overrides: Overrides,
    /// The file, as it was last read.
    pub file: Config,
    /// Told when the owner's page has saved the file.
    pub saved: Arc<Notify>,
}

impl Settings {
    pub fn new(path: PathBuf, file: Config, overrides: Overrides) -> Self {
        Self { path, overrides, file, saved: Arc::default() }
    }

    /// Takes the file as it is now, and returns what to run with. A speed that has changed there is the owner's
    /// later word, so it replaces the command line's.
    pub fn update(&mut self, file: Config) -> Config {
        let Overrides { listen, api, claim_mbps, limit_mbps } = &mut self.overrides;
        if file.claim_mbps != self.file.claim_mbps {
            *claim_mbps = None;
            limit_mbps.take_if(|limit| *limit > file.claim_mbps);
        }
        self.file = file.clone();
        Config {
            listen: listen.unwrap_or(file.listen),
            api: api.or(file.api),
            claim_mbps: claim_mbps.unwrap_or(file.claim_mbps),
            limit_mbps: limit_mbps.or(file.limit_mbps),
            ..file
        }
    }

    /// Gives a relay its new limits whenever they are saved. It returns when a change needs a restart.
    pub async fn follow(&mut self, relay: &Relay) {
        loop {
            self.saved.notified().await;
            match Config::load(&self.path) {
                Ok(file) if self.file.with_limits_of(&file) != file => return,
                Ok(file) => {
                    if let Err(error) = relay.change_limits(&self.update(file)) {
                        tracing::warn!("the limits stay as they were: {error}");
                    }
                }
                Err(error) => tracing::warn!("the limits stay as they were: {error}"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Rate;

    use super::*;

    #[test]
    fn a_speed_that_is_saved_later_replaces_that_of_the_command_line() {
        let file = |claim_mbps, paused| Config { claim_mbps, paused, ..Config::default() };
        let overrides =
            Overrides { listen: None, api: None, claim_mbps: Some(80.0), limit_mbps: Some(90.0) };
        let mut settings = Settings::new(PathBuf::new(), file(50.0, false), overrides);
        let speeds = |config: Config| [config.claim(), config.limit()];
        assert_eq!(speeds(settings.update(file(50.0, true))), [80, 90].map(Rate::mbps));
        assert_eq!(speeds(settings.update(file(5.0, false))), [5, 5].map(Rate::mbps));
    }
}
