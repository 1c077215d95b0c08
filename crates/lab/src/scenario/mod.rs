//! The scenario format: a world and what happens in it, never a protocol.
//!
//! Time is in epochs unless a name ends in `_s` or `_ms`. A file that is not TOML, or lacks the form
//! asked for, is an error. A key, kind or target that the lab does not know is not: the rest is acted
//! out, and what is unknown is listed in [`Scenario::not_run`], so that it never counts as passed.

mod adversary;
mod distribution;
mod event;
mod supported;
mod tables;
mod target;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

pub use self::adversary::*;
pub use self::distribution::*;
pub use self::event::*;
pub use self::tables::*;
pub use self::target::*;
use crate::rng_seed::{RngSeed, portion};

/// A scenario, in one of its forms.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// For people.
    pub name: String,
    /// Fixes every choice that the lab makes.
    pub rng_seed: RngSeed,
    /// How long it runs, not counting the quiet epochs in which it drains.
    pub epochs: u64,
    /// Promises hold throughout, targets only after this many epochs.
    pub warmup_epochs: u64,
    /// How it is acted out.
    pub form: Form,
    /// How big it is in that form.
    pub size: Size,
    /// Where everyone is.
    pub network: Geography,
    /// What relays are like.
    pub relays: Volunteers,
    /// What users ask for. There is at least one class.
    pub traffic: Traffic,
    /// How users come and go.
    pub sessions: Sessions,
    /// Who colludes.
    pub ring: Ring,
    /// What happens, within its epochs.
    pub events: Vec<Event>,
    /// Who cheats.
    pub adversaries: Vec<Adversary>,
    /// In a truthful control, those who would have cheated.
    pub reformed: Vec<Adversary>,
    /// What counts as good.
    pub targets: Targets,
    /// What the file asks for and this scenario lacks.
    pub not_run: Vec<String>,
}

/// A way to act a scenario out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Form {
    /// Real nodes and real bytes, over links shaped by the kernel.
    Live,
    /// Real validators under synthetic load.
    Full,
}

/// Changes to a scenario, from the command line.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct Changes {
    /// Run for this many epochs instead.
    #[arg(long)]
    pub epochs: Option<u64>,
    /// Multiply users, relays, probers and demand by this.
    #[arg(long, value_name = "FRACTION")]
    pub scale: Option<f64>,
    /// Replace a key of the file, as in `--set live.epoch_s=20`.
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
}

/// `[targets]`.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Targets {
    /// The payout wait is lifted for epochs that end in these spans.
    #[serde(default)]
    pub wait_exempt: Vec<(f64, f64)>,
    /// Under `NAME_min`, `NAME_max` or bare `NAME`.
    #[serde(flatten)]
    bounds: BTreeMap<String, f64>,
}

/// One target.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bound<'a> {
    /// What it bounds.
    pub measure: &'a str,
    /// At what value.
    pub limit: f64,
    /// Whether from below.
    pub least: bool,
}

/// Why a file is no scenario.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum BadScenario {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("the scenario has no [{0}] table")]
    NoSuchForm(Form),
    #[error("`{0}` is not KEY=VALUE, with a dotted key and a TOML value")]
    BadSetting(String),
    #[error("{0}")]
    Senseless(&'static str),
}

#[derive(Deserialize)]
struct File {
    name: String,
    seed: u64,
    epochs: u64,
    #[serde(default)]
    warmup_epochs: u64,
    live: Option<Size>,
    full: Option<Size>,
    #[serde(default)]
    network: Geography,
    #[serde(default)]
    relays: Volunteers,
    #[serde(default)]
    traffic: Traffic,
    #[serde(default)]
    sessions: Sessions,
    #[serde(default)]
    ring: Ring,
    #[serde(default)]
    events: Vec<Table>,
    #[serde(default)]
    adversaries: Vec<Table>,
    #[serde(default)]
    targets: Targets,
}

impl Scenario {
    /// Scaling keeps at least a committee's worth of probers, or no score could be given.
    const FEWEST_PROBERS: usize = 9;

    /// Reads one form of a scenario file.
    pub fn parse(text: &str, form: Form, changes: &Changes) -> Result<Self, BadScenario> {
        let mut table: Table = text.parse()?;
        for setting in &changes.set {
            apply(&mut table, setting)?;
        }
        let mut not_run = Vec::new();
        weed::<Size>(&mut table, "live", &mut not_run);
        weed::<Size>(&mut table, "full", &mut not_run);
        weed::<Geography>(&mut table, "network", &mut not_run);
        weed::<Volunteers>(&mut table, "relays", &mut not_run);
        weed::<Traffic>(&mut table, "traffic", &mut not_run);
        weed::<Sessions>(&mut table, "sessions", &mut not_run);
        weed::<Ring>(&mut table, "ring", &mut not_run);
        weed::<Targets>(&mut table, "targets", &mut not_run);
        let mut file: File = lenient(table, "the file", &mut not_run)?;
        let size = if form == Form::Live { file.live } else { file.full };
        if file.traffic.classes.is_empty() {
            file.traffic.classes.push(Class::default());
        }
        file.traffic.load.sort_by(|a, b| a.0.total_cmp(&b.0));
        let epochs = changes.epochs.unwrap_or(file.epochs);
        let mut scenario = Self {
            name: file.name,
            rng_seed: RngSeed(file.seed),
            epochs,
            warmup_epochs: file.warmup_epochs.min(epochs.saturating_sub(1)),
            form,
            size: size.ok_or(BadScenario::NoSuchForm(form))?,
            network: file.network,
            relays: file.relays,
            traffic: file.traffic,
            sessions: file.sessions,
            ring: file.ring,
            events: kinds(file.events, "event", Event::COMMON_KEYS, &mut not_run),
            adversaries: kinds(file.adversaries, "adversary", Adversary::COMMON_KEYS, &mut not_run),
            reformed: Vec::new(),
            targets: file.targets,
            not_run,
        };
        scenario.check()?;
        scenario.scale(changes.scale.unwrap_or(1.0));
        scenario.drop_what_cannot_happen(epochs == file.epochs);
        Ok(scenario)
    }

    /// The same world, in which nothing happens and nobody cheats.
    pub fn control(&self) -> Self {
        Self { events: Vec::new(), adversaries: Vec::new(), ..self.clone() }
    }

    /// The same world and events, in which each cheat's link really is what it offered, and it says so.
    pub fn truthful_control(&self) -> Self {
        Self { adversaries: Vec::new(), reformed: self.adversaries.clone(), ..self.clone() }
    }

    /// The epochs for which targets hold: from the end of the warm-up to the last busy one.
    pub fn judged(&self) -> Range<usize> {
        self.warmup_epochs as usize..self.epochs as usize
    }

    fn check(&self) -> Result<(), BadScenario> {
        let online = self.traffic.online_share;
        let classes = &self.traffic.classes;
        let rules = [
            (self.epochs > 0, "epochs must be at least 1"),
            (self.size.epoch_s >= 1.0, "epoch_s must be at least 1"),
            (self.size.settlement_nodes > 0, "settlement_nodes must be at least 1"),
            (
                self.size.witnesses <= tollgate_protocol::Witnesses::MAX,
                "there are too many witnesses",
            ),
            (online > 0.0 && online <= 1.0, "online_share must be above 0, and at most 1"),
            (classes.iter().any(|class| class.users > 0.0), "some class must have users"),
            (classes.iter().all(|class| class.object_kb > 0.0), "object_kb must be above 0"),
        ];
        let broken = rules.into_iter().find(|(holds, _)| !holds);
        broken.map_or(Ok(()), |(_, rule)| Err(BadScenario::Senseless(rule)))
    }

    fn scale(&mut self, by: f64) {
        let size = &mut self.size;
        size.users = portion(by, size.users);
        size.relays = portion(by, size.relays);
        size.probers = portion(by, size.probers).max(size.probers.min(Self::FEWEST_PROBERS));
        size.idle_channels = portion(by, size.idle_channels);
        size.offered_mbps *= by;
    }
}

impl Form {
    /// The least and the most that a relay claims, in megabits a second.
    pub fn claims_mbps(self) -> (f64, f64) {
        match self {
            Self::Live => (5.0, 250.0),
            Self::Full => (20.0, 1000.0),
        }
    }
}

impl fmt::Display for Form {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if *self == Self::Live { "live" } else { "full" })
    }
}

impl Targets {
    /// Every target.
    pub fn bounds(&self) -> impl Iterator<Item = Bound<'_>> {
        self.bounds.iter().map(|(key, &limit)| match key.strip_suffix("_min") {
            Some(measure) => Bound { measure, limit, least: true },
            None => Bound { measure: key.strip_suffix("_max").unwrap_or(key), limit, least: false },
        })
    }

    /// Whether any target bounds this measure.
    pub fn need(&self, measure: &str) -> bool {
        self.bounds().any(|bound| bound.measure == measure)
    }

    /// Whether the payout wait counts for this epoch.
    pub fn waits_for(&self, epoch: u64) -> bool {
        let end = (epoch + 1) as f64;
        !self.wait_exempt.iter().any(|&(from, to)| (from..=to).contains(&end))
    }
}

impl Bound<'_> {
    /// Whether a value is within it.
    pub fn admits(&self, value: f64) -> bool {
        if self.least { value >= self.limit } else { value <= self.limit }
    }
}

/// Applies one `dotted.key=value` to a table.
pub fn apply(table: &mut Table, setting: &str) -> Result<(), BadScenario> {
    let bad = || BadScenario::BadSetting(setting.to_owned());
    let (path, value) = setting.split_once('=').ok_or_else(bad)?;
    let value = value.trim().parse().unwrap_or_else(|_| Value::String(value.to_owned()));
    let mut keys = path.trim().split('.');
    let last = keys.next_back().ok_or_else(bad)?;
    let parent = keys.try_fold(table, |table, key| {
        table.entry(key).or_insert_with(|| Table::new().into()).as_table_mut()
    });
    parent.ok_or_else(bad)?.insert(last.to_owned(), value);
    Ok(())
}

/// Takes out of one table the keys whose values make no sense, so that they get their defaults.
fn weed<T: DeserializeOwned>(file: &mut Table, name: &str, not_run: &mut Vec<String>) {
    let Some(table) = file.get_mut(name).and_then(Value::as_table_mut) else { return };
    table.retain(|key, value| {
        let alone = T::deserialize(Table::from_iter([(key.to_owned(), value.clone())]));
        alone.map_err(|error| not_run.push(format!("{name}.{key}: {}", error.message()))).is_ok()
    });
}

fn lenient<T: DeserializeOwned>(
    table: Table,
    place: &str,
    not_run: &mut Vec<String>,
) -> Result<T, toml::de::Error> {
    serde_ignored::deserialize(table, |path| {
        not_run.push(format!("{place}: unknown key {}", path.to_string().replace("?.", "")));
    })
}

/// Reads tables that have a `kind`. Serde's own tagging would swallow unknown keys, so each table is
/// first reshaped to `{ common keys, name, kind = { KIND = { the other keys } } }`.
fn kinds<T: DeserializeOwned>(
    tables: Vec<Table>,
    what: &str,
    common: &[&str],
    not_run: &mut Vec<String>,
) -> Vec<T> {
    let mut read = Vec::new();
    for (place, mut own) in tables.into_iter().enumerate() {
        let kind = own.remove("kind").and_then(|kind| kind.as_str().map(str::to_owned));
        let kind = kind.unwrap_or_default();
        let place = format!("{what} {} ({kind})", place + 1);
        let mut table: Table = common.iter().filter_map(|key| own.remove_entry(*key)).collect();
        table.insert("name".to_owned(), kind.clone().into());
        table.insert("kind".to_owned(), Table::from_iter([(kind, own.into())]).into());
        match lenient(table, &place, not_run) {
            Ok(item) => read.push(item),
            Err(error) => not_run.push(format!("{place}: {}", error.message())),
        }
    }
    read
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) fn shipped(name: &str, form: Form) -> Result<Scenario, BadScenario> {
        let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
        Scenario::parse(&std::fs::read_to_string(path).unwrap(), form, &Changes::default())
    }

    pub(crate) fn live(rest: &str) -> Scenario {
        let text = format!("name = 'test'\nseed = 1\nepochs = 6\n[live]\n{rest}");
        Scenario::parse(&text, Form::Live, &Changes::default()).unwrap()
    }

    #[test]
    fn every_shipped_scenario_is_understood_in_full() {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
        for file in std::fs::read_dir(folder).unwrap() {
            let path = file.unwrap().path();
            let name = path.file_stem().unwrap().to_str().unwrap();
            let scenario = shipped(name, Form::Live).or_else(|_| shipped(name, Form::Full));
            assert_eq!(scenario.unwrap().not_run, [""; 0], "in {name}");
        }
    }

    #[test]
    fn strange_keys_kinds_and_targets_are_listed_and_the_rest_still_runs() {
        let scenario = live(
            "moons = 2\n[relays]\nqueue_ms = { dist = 'pareto', shape = 2 }
             [[events]]\nkind = 'earthquake'\nat = 1\ntarget = 'relays'
             [[events]]\nkind = 'kill'\nat = 1\ntarget = 'martians'
             [[events]]\nkind = 'slow_disk'\nat = 2\ntarget = 'relays'\nsync_ms = 5\nnoise = 1
             [[events]]\nkind = 'partition'\nat = 3\nsides = [['atlantis'], ['rest']]
             [[events]]\nkind = 'kill'\nat = 8\ntarget = 'relays'",
        );
        assert_eq!(scenario.events.len(), 1);
        let strangers =
            ["queue_ms", "moons", "earthquake", "martians", "noise", "atlantis", "last epoch"];
        assert_eq!(scenario.not_run.len(), strangers.len());
        for (line, stranger) in scenario.not_run.iter().zip(strangers) {
            assert!(line.contains(stranger), "{line}");
        }
    }

    #[test]
    fn a_partition_with_one_bare_side_cuts_it_from_the_rest() {
        let scenario = live("[[events]]\nkind = 'partition'\nat = 1\nsides = ['probers']");
        let EventKind::Partition { sides, .. } = &scenario.events[0].kind else { panic!() };
        let rest = Party::Region(Party::REST.to_owned());
        assert_eq!(*sides, [[Party::Target(Target::Probers)], [rest]]);
    }

    #[test]
    fn the_command_line_can_shrink_and_edit_a_scenario() {
        let text = "name = 'x'\nseed = 1\nepochs = 9\n[live]\nusers = 100\nprobers = 20";
        let set = vec!["live.epoch_s=20".to_owned(), "relays.nat=cone".to_owned()];
        let changes = Changes { epochs: Some(2), scale: Some(0.1), set };
        let Scenario { epochs, size, .. } = Scenario::parse(text, Form::Live, &changes).unwrap();
        assert_eq!((epochs, size.users, size.probers, size.epoch_s), (2, 10, 9, 20.0));
        let full = Scenario::parse(text, Form::Full, &changes);
        assert!(matches!(full, Err(BadScenario::NoSuchForm(Form::Full))));
    }

    #[test]
    fn load_follows_its_points_and_holds_level_beyond_them() {
        let traffic = live("[traffic]\nload = [[4, 3], [2, 1]]").traffic;
        assert_eq!([0.0, 3.0, 9.0].map(|epoch| traffic.load_at(epoch)), [1.0, 2.0, 3.0]);
    }
}
