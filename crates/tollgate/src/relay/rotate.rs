//! `tollgate relay rotate`: a new secret, which is not done until the validators have it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use tokio::time::{sleep, timeout};
use tollgate_app::output::Output;
use tollgate_platform::files;
use tollgate_relay::Config;
use tollgate_uplink::{Uplink, find_validators};

use super::limits;

/// How often a running relay looks for a new secret in its configuration.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A relay that is restarting outranks a try with its own announcement.
const TRIES: usize = 3;
const PUBLISH_TIMEOUT: Duration = Duration::from_secs(60);

pub async fn run(path: &Path, config: Config, output: Output) -> anyhow::Result<()> {
    let secret_generation = tollgate_relay::new_secret_generation();
    let value = toml_edit::value(i64::from(secret_generation));
    limits::edit(path, [("secret_generation", Some(value))])?;
    let config = Config { secret_generation, ..config };
    let published = timeout(PUBLISH_TIMEOUT, publish(&config)).await;
    published.unwrap_or_else(|timed_out| Err(timed_out.into())).with_context(|| {
        format!(
            "{} has a new secret, but too few validators have confirmed it. A relay that is set up again from \
             its key could get the old one back, so rotate again once they can be reached",
            path.display()
        )
    })?;
    output.show(
        &serde_json::json!({ "secret_generation": secret_generation }),
        "The relay has a new secret, and restarts if it is running. Invitations that name it will no longer reach it.",
    )
}

/// Resolves once the configuration has another secret than this one.
pub async fn until_rotated(path: PathBuf, secret_generation: u32) {
    loop {
        sleep(LOOK_EVERY).await;
        let path = path.clone();
        let read = tokio::task::spawn_blocking(move || Config::load(&path)).await;
        if matches!(read, Ok(Ok(config)) if config.secret_generation != secret_generation) {
            return;
        }
    }
}

async fn publish(config: &Config) -> anyhow::Result<()> {
    let key = match files::read_key(&config.key) {
        // It has never run.
        Err(error) if error.is_missing() => return Ok(()),
        key => key?,
    };
    let (network, endpoints) = find_validators(&config.network, config.uplink_source()).await?;
    let uplink = Uplink::direct(network, &endpoints, config.uplink_source());
    let mut outcome = Ok(());
    for _ in 0..TRIES {
        // A running relay goes on announcing the old secret until it has looked.
        sleep(2 * LOOK_EVERY).await;
        outcome = tollgate_relay::publish_secret(config, &key, &uplink).await;
        if outcome.is_ok() {
            break;
        }
    }
    Ok(outcome?)
}
