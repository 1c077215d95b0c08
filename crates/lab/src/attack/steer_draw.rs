//! Grinds keys, join times and stake splits, to get the ring's probers onto its relays' committees.
//!
//! All that a relay brings to the draw is its tag, so that is what it grinds, under the only
//! randomness that it can know in time: the last epoch's. The ring's probers also declare the largest
//! links there are, since slow probers are passed over.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Context;
use tollgate_protocol::{
    Action, AddressTag, Draw, Epoch, Params, ProberId, Rate, Role, Roster, RosterRelay, SecretKey,
};

use super::{AttackEvent, Attacker, MODEST_RATE};
use crate::scenario::{Attack, Scenario};

/// The link that one of the ring's probers declares.
pub fn declared_link(scenario: &Scenario, true_link: Rate) -> Rate {
    let steers = scenario
        .adversaries
        .iter()
        .any(|adversary| matches!(adversary.kind, Attack::SteerDraw { .. }));
    if steers { Rate::mbps(1_000_000) } else { true_link }
}

/// Of so many random tags, the one whose committee would have had the most ring probers in this
/// draw, and how many.
fn grind(
    params: &Params,
    known: &Draw,
    relay: RosterRelay,
    ring: &BTreeSet<ProberId>,
    tries: u64,
) -> Option<(AddressTag, usize)> {
    let relays = (0..tries).map(|_| RosterRelay { tag: AddressTag(rand::random()), ..relay });
    let roster = Roster { relays: relays.collect(), ..known.roster().clone() };
    let trial = Draw::new(params, roster, known.randomness());
    let held = |group| trial.committee(group).filter(|prober| ring.contains(prober)).count();
    trial.groups().iter().map(|group| (group.tag, held(group))).max_by_key(|&(_, held)| held)
}

/// Registers a new relay with the best tag at the last moment, and sees what committee it gets.
pub(super) async fn round(attacker: &Attacker, tries: Option<u64>) -> anyhow::Result<()> {
    let uplink = attacker.uplink();
    let network = attacker.network.clone();
    let key = SecretKey::generate();
    let order = async |key, action| uplink.submit(uplink.sign_order(key, action).await?).await;
    let known = uplink.draw(uplink.tip().await?.epoch).await?.verify(&network)?;
    let stake = network.params().relay_stake;
    let relay = RosterRelay::new(key.id(), MODEST_RATE, AddressTag([0; 16]));
    let ring = attacker.ring_probers.clone();
    let search = move || grind(network.params(), &known, relay, &ring, tries.unwrap_or(10_000));
    let (tag, hoped) = tokio::task::spawn_blocking(search).await?.context("it made no tries")?;

    order(&attacker.key, Action::Transfer { to: key.id(), amount: stake }).await?;
    attacker.before_epoch_ends(Duration::from_secs(1)).await?;
    let joined = order(&key, Action::Relay { stake, claim: MODEST_RATE, tag }).await?.checkpoint;
    let next = joined.settled.map_or(Epoch(1), |settled| settled.plus(2));
    let draw = uplink.draw(next).await;
    order(&key, Action::Unbond(Role::Relay)).await?;
    let draw = draw?.verify(&attacker.network)?;
    let committee: Vec<_> =
        draw.committee(draw.group_of(key.id()).context("it was late")?).collect();
    let got = committee.iter().filter(|prober| attacker.ring_probers.contains(prober)).count();
    (attacker.tell)(AttackEvent::Ground { places: committee.len(), hoped, got });
    Ok(())
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::{Amount, Digest, RelayId, RosterProber};

    use super::*;

    #[test]
    fn grinding_captures_a_draw_known_in_advance_and_gains_nothing_on_a_fresh_beacon() {
        let params = Params::for_epoch_ms(60_000);
        let prober = |byte| RosterProber::new(ProberId([byte; 32]), Amount(1), Rate::mbps(100));
        let probers: Vec<_> = (0..200).map(prober).collect();
        let ring: BTreeSet<_> = probers.iter().step_by(10).map(|prober| prober.id).collect();
        let relay = RosterRelay::new(RelayId([0; 32]), Rate::mbps(50), AddressTag([0; 16]));
        let draw = |tag, beacon| {
            let relays = vec![RosterRelay { tag, ..relay }];
            let roster = Roster { epoch: Epoch(0), relays, probers: probers.clone() };
            Draw::new(&params, roster, Digest([beacon; 32]))
        };
        let held = |draw: Draw| {
            draw.committee(&draw.groups()[0]).filter(|prober| ring.contains(prober)).count()
        };
        let (tag, _) = grind(&params, &draw(relay.tag, 0), relay, &ring, 100_000).unwrap();
        assert!(held(draw(tag, 0)) >= 5);
        let fresh: usize = (1..=250).map(|beacon| held(draw(tag, beacon))).sum();
        assert!(fresh < 250 * 9 * 14 / 100, "{fresh} of 2250 places");
    }
}
