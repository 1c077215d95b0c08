//! What the scenario does to the validators: to their processes, and to the paths between them.
//!
//! When validators are on other hosts, every host works through the same list by its own clock, and
//! does what falls to the validator that it runs.

use std::time::Duration;

use tollgate_checker::system_time;
use tollgate_protocol::{Endpoint, Timestamp};

use super::weather::{self, Weather, hits_validators};
use super::world::Cast;
use crate::population::Member;
use crate::rig::{Lies, Paths, Rig};
use crate::scenario::{Attack, Event, Happening, Target};

/// How often [`Faults::act`] should be called.
pub const TICK: Duration = Duration::from_millis(100);

pub struct Faults {
    /// Places in the scenario's events, each with whom it hit once it has begun.
    pending: Vec<(usize, Option<Vec<usize>>)>,
    paths: Vec<Paths>,
    /// Validators that are back and do not answer yet, and since when.
    rejoining: Vec<(usize, f64)>,
    /// How many epochs each that came back took to answer again.
    pub rejoins: Vec<f64>,
}

/// Runs this host's validator through the scenario, until it is stopped.
pub async fn serve(cast: &Cast, rig: &mut Rig) -> anyhow::Result<()> {
    let weather = Weather::new(cast, begin(cast, rig).await?, &mut Vec::new());
    let mut faults = Faults::new(cast, rig);
    loop {
        faults.act(cast, &weather, rig).await?;
        tokio::time::sleep(TICK).await;
    }
}

/// Starts this host's validators, waits for all, and returns the time of the first block.
pub async fn begin(cast: &Cast, rig: &mut Rig) -> anyhow::Result<Timestamp> {
    liars(cast).try_for_each(|(place, lies)| rig.corrupt(place, &lies))?;
    (0..rig.endpoints.len()).try_for_each(|place| rig.start(place, &Paths::default()))?;
    let status = rig.ready().await?;
    let first = Timestamp(status.epoch_ends_ms.0 - cast.params.epoch_ms);
    let late = status.epoch.0 > 0 || system_time().ms_since(first) > cast.params.epoch_ms / 2;
    anyhow::ensure!(!late, "the validators began half an epoch before the load was ready");
    Ok(first)
}

/// The validators that lie, by their places. As the lead goes round, any one is the leader.
pub fn liars(Cast { scenario, all, .. }: &Cast) -> impl Iterator<Item = (usize, Lies)> {
    let adversaries = scenario.adversaries.iter().zip(&all.groups);
    let lying = adversaries.filter_map(|(adversary, group)| {
        let Attack::LyingSettlementNode { acts, victim_share } = adversary.kind.clone() else {
            return None;
        };
        let (name, from, relays) = (adversary.name.clone(), adversary.from, all.relays.len());
        let lies = Lies { name, from, acts, victim_share, relays };
        let count = if adversary.target == Target::Leader { 1 } else { usize::MAX };
        let validators = group.iter().filter(|it| matches!(it, Member::Validator(_))).take(count);
        Some(validators.map(move |&it| (weather::index(it), lies.clone())))
    });
    lying.flatten()
}

impl Faults {
    pub fn new(cast: &Cast, rig: &Rig) -> Self {
        let hits = |(_, event): &(usize, &Event)| {
            hits_validators(event.target)
                && matches!(event.kind, Happening::Kill | Happening::Pause | Happening::WipeDisk)
        };
        let events = cast.scenario.events.iter().enumerate().filter(hits);
        Self {
            pending: events.map(|(place, _)| (place, None)).collect(),
            paths: vec![Paths::default(); rig.endpoints.len()],
            rejoining: Vec::new(),
            rejoins: Vec::new(),
        }
    }

    /// Does what has fallen due. It fails if a validator has died by itself.
    pub async fn act(
        &mut self,
        cast: &Cast,
        weather: &Weather,
        rig: &mut Rig,
    ) -> anyhow::Result<()> {
        let (now, epoch_s) = (weather.now(), cast.scenario.size.epoch_s);
        for (place, hit) in std::mem::take(&mut self.pending) {
            let event = &cast.scenario.events[place];
            match hit {
                None if now >= event.starts(epoch_s) => {
                    let victims = victims(cast, rig, place).await;
                    for &victim in &victims {
                        eprintln!("{now:6.2}  {:?}: validator {victim}", event.kind);
                        match event.kind {
                            Happening::Pause => rig.freeze(victim, true),
                            Happening::WipeDisk => rig.wipe(victim)?,
                            _ => rig.kill(victim),
                        }
                    }
                    self.pending.push((place, Some(victims)));
                }
                Some(victims) if event.ends(epoch_s).is_none_or(|ends| now >= ends) => {
                    for victim in victims {
                        rig.freeze(victim, false);
                        rig.start(victim, &self.paths[victim])?;
                        self.rejoining.push((victim, now));
                    }
                }
                _ => self.pending.push((place, hit)),
            }
        }
        for (victim, since) in std::mem::take(&mut self.rejoining) {
            match rig.status(victim).await {
                Some(status) if status.caught_up => self.rejoins.push(weather.now() - since),
                _ => self.rejoining.push((victim, since)),
            }
        }
        self.shape(weather, rig);
        rig.check()
    }

    fn shape(&mut self, weather: &Weather, rig: &mut Rig) {
        for (place, known) in self.paths.iter_mut().enumerate() {
            let path = |(to, endpoint): (usize, &Endpoint)| {
                let from = Member::Validator(place);
                let open = weather.carries(from, Member::Validator(to), weather.now());
                (endpoint.id, open.then(|| weather.distance(from, to) / 2))
            };
            let paths = Paths(rig.endpoints.iter().enumerate().map(path).collect());
            if paths != *known {
                rig.shape(place, &paths);
                *known = paths;
            }
        }
    }
}

/// Hosts could not agree on who leads at some moment, since that changes with every block. So there
/// the leader is the validator that the scenario's dice pick, whose turn is at most a second away.
async fn victims(Cast { scenario, all, .. }: &Cast, rig: &Rig, event: usize) -> Vec<usize> {
    if rig.local
        && scenario.events[event].target == Some(Target::Leader)
        && let Some(leader) = rig.status(0).await.and_then(|status| status.leader)
        && let Some(place) = rig.endpoints.iter().position(|it| it.id == leader)
    {
        return vec![place];
    }
    all.victims(scenario, event).into_iter().map(weather::index).collect()
}
