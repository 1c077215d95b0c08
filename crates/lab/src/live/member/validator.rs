//! A validator's process.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use tollgate_protocol::{Action, HostingList, Motion, SecretKey};
use tollgate_uplink::{Backoff, Uplink};
use tollgate_validator::{Config, Hooks};

use super::MemberContext;
use crate::attack::{Attacker, Liar};
use crate::live::Observation;
use crate::live::address::Owner;
use crate::live::setup::{API_PORT, PEER_PORT, Setup};
use crate::population::Member;
use crate::rng_seed::portion;

/// Runs the validator in this place until `stop`.
pub async fn run(
    context: &MemberContext,
    index: usize,
    stop: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let list = hosting_list(&context.setup)?;
    let handle = tollgate_validator::start(&config(context)?, hooks(context))?;
    tokio::spawn(Attacker::run_alongside(context.clone()));
    let ready = async {
        if index >= context.setup.scenario.size.settlement_nodes {
            stand(context, index).await;
        }
        while !handle.validator().status().caught_up {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        context.answering();
        if !list.is_empty() {
            let vote = Action::Vote(vec![Motion::HostingList(list)]);
            place(context.uplink(), context.key(), vote).await;
        }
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

/// What `--tune hosting.…` sets.
#[derive(Default, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Hosting {
    /// The share of the ring's relays whose addresses the validators vote onto the hosting list.
    listed_share: f64,
}

fn hosting_list(setup: &Setup) -> anyhow::Result<HostingList> {
    let Hosting { listed_share } = setup.spec.tune("hosting", Hosting::default())?;
    let relays = &setup.all.relays;
    let ring = Vec::from_iter((0..relays.len()).filter(|&index| !relays[index].traits.honest()));
    let listed =
        setup.scenario.rng_seed.pick("hosting", 0, ring.clone(), portion(listed_share, ring.len()));
    let address = |index| IpAddr::from(Owner::Member(Member::Relay(index), 0).address()).into();
    Ok(HostingList::new(listed.into_iter().map(address))?)
}

/// Puts a liar around the validator, which does nothing unless the scenario turns it.
fn hooks(context: &MemberContext) -> Hooks {
    let reporter = context.clone();
    let tell =
        Arc::new(move |attack_event| reporter.observe(&Observation::AttackEvent(attack_event)));
    let liar = Liar::new(
        context.setup.network.clone(),
        context.key(),
        context.setup.scenario.size.relays,
        tell,
    );
    let context = context.clone();
    let turning = liar.clone();
    let interceptor = liar.interceptor();
    tokio::spawn(async move {
        let adversary = match context.adversary() {
            Some(adversary) => adversary,
            None => context.turned().await,
        };
        context.timetable().await.reach(adversary.from).await;
        turning.turn(adversary);
    });
    Hooks {
        interceptor: Some(interceptor),
        api: Some(Box::new(move |api| liar.front(api))),
        ..Hooks::default()
    }
}

fn config(context: &MemberContext) -> anyhow::Result<Config> {
    let any = |port| (Ipv4Addr::UNSPECIFIED, port).into();
    let config = Config {
        key: context.setup.home(context.member).join("validator.key"),
        data: context.data(),
        genesis_snapshot: Some(context.setup.out.join(Setup::SNAPSHOT)),
        workers: std::num::NonZeroUsize::new(super::validator_threads()),
        witnesses: context.setup.witnesses().appointment()?,
        ..Config::new(&context.setup.out, any(PEER_PORT), any(API_PORT))
    };
    if !config.key.exists() {
        tollgate_platform::files::write_key(&config.key, &context.key())?;
    }
    context.setup.spec.tune("validator", config)
}

/// Bonds a validator that was not among the founders, and has the others approve it.
async fn stand(context: &MemberContext, index: usize) {
    let stake = context.setup.network.params().validator_stake;
    let endpoint = context.setup.endpoints[index].clone();
    place(context.uplink(), context.key(), Action::Validator { stake, endpoint }).await;
    // Earlier newcomers vote too, since the founders alone may no longer be a quorum.
    for earlier in 0..index {
        let key = context.setup.key(Member::Validator(earlier));
        tokio::spawn(place(context.uplink(), key, Action::Approve(context.key().id())));
    }
}

async fn place(uplink: Uplink, key: SecretKey, action: Action) {
    let mut backoff = Backoff::default();
    let order = async || uplink.submit(uplink.sign_order(&key, action.clone()).await?).await;
    while order().await.is_err() {
        backoff.pause().await;
    }
}
