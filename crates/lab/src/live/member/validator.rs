//! A validator's process.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use tollgate_protocol::{Action, SecretKey};
use tollgate_uplink::{Backoff, Uplink};
use tollgate_validator::{Config, Hooks};

use super::Part;
use crate::attack::{Liar, Rogue};
use crate::live::Note;
use crate::live::cast::{API_PORT, Cast, PEER_PORT};
use crate::population::Member;

/// Runs the validator in this place until `stop`.
pub async fn run(part: &Part, index: usize, stop: impl Future<Output = ()>) -> anyhow::Result<()> {
    let handle = tollgate_validator::start(&config(part)?, hooks(part))?;
    tokio::spawn(Rogue::moonlight(part.clone()));
    let ready = async {
        if index >= part.cast.scenario.size.settlement_nodes {
            stand(part, index).await;
        }
        while !handle.validator().status().caught_up {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        part.answering();
        std::future::pending().await
    };
    tokio::select! {
        () = stop => {}
        () = ready => {}
        why = handle.stopped() => bail!(why),
    }
    handle.stop().await;
    Ok(())
}

/// Puts a liar around the validator, which does nothing unless the scenario turns it.
fn hooks(part: &Part) -> Hooks {
    let teller = part.clone();
    let tell = Arc::new(move |deed| teller.note(&Note::Deed(deed)));
    let liar =
        Liar::new(part.cast.network.clone(), part.key(), part.cast.scenario.size.relays, tell);
    let part = part.clone();
    let turning = liar.clone();
    let courier = liar.courier();
    tokio::spawn(async move {
        let adversary = match part.adversary() {
            Some(adversary) => adversary,
            None => part.turned().await,
        };
        part.timetable().await.reach(adversary.from).await;
        turning.turn(adversary);
    });
    Hooks {
        courier: Some(courier),
        api: Some(Box::new(move |api| liar.front(api))),
        ..Hooks::default()
    }
}

fn config(part: &Part) -> anyhow::Result<Config> {
    let any = |port| (Ipv4Addr::UNSPECIFIED, port).into();
    let config = Config {
        key: part.cast.home(part.member).join("validator.key"),
        data: part.data(),
        genesis_snapshot: Some(part.cast.out.join(Cast::SNAPSHOT)),
        workers: std::num::NonZeroUsize::new(super::validator_threads()),
        ..Config::new(&part.cast.out, any(PEER_PORT), any(API_PORT))
    };
    if !config.key.exists() {
        tollgate_platform::files::write_key(&config.key, &part.key())?;
    }
    part.cast.script.tune("validator", config)
}

/// Bonds a validator that was not among the founders, and has the others approve it.
async fn stand(part: &Part, index: usize) {
    let stake = part.cast.network.params().validator_stake;
    let endpoint = part.cast.endpoints[index].clone();
    place(part.uplink(), part.key(), Action::Validator { stake, endpoint }).await;
    // Earlier newcomers vote too, since the founders alone may no longer be a quorum.
    for earlier in 0..index {
        let key = part.cast.key(Member::Validator(earlier));
        tokio::spawn(place(part.uplink(), key, Action::Approve(part.key().id())));
    }
}

async fn place(uplink: Uplink, key: SecretKey, action: Action) {
    let mut backoff = Backoff::default();
    let order = async || uplink.submit(uplink.sign_order(&key, action.clone()).await?).await;
    while order().await.is_err() {
        backoff.pause().await;
    }
}
