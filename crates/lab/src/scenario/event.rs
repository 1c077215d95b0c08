//! Things that happen to the world.

use serde::Deserialize;
use tollgate_protocol::Timestamp;

use super::{Party, Target};

/// One `[[events]]` table.
#[derive(Clone, Debug, Deserialize)]
pub struct Event {
    /// What happens.
    pub kind: EventKind,
    /// The kind as the file spells it.
    pub name: String,
    /// When, in epochs.
    pub at: f64,
    /// Added to `at`.
    #[serde(default)]
    pub offset_s: f64,
    /// How long until it is undone.
    pub for_epochs: Option<f64>,
    /// To whom.
    pub target: Option<Target>,
    /// To how many of them: by default all, or one where the target is a rule that picks.
    pub share: Option<f64>,
}

/// An event's kind, with the keys that belong to it.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the fields are the file's keys, which each variant explains")]
pub enum EventKind {
    /// SIGKILL, then a restart.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// A kill that loses unsynced writes. With `boot_clock`, the clock is then wrong for 30 s.
    PowerLoss { boot_clock: Option<toml::Value> },
    /// Every sync takes this long.
    SlowDisk { sync_ms: f64 },
    /// Writes fail.
    DiskFull,
    /// A restart, untold, from an old copy.
    RollbackDisk { back_epochs: f64 },
    /// A restart with no data.
    WipeDisk,
    /// A restart with 4 KiB blocks garbled.
    CorruptDisk { blocks: Option<usize> },
    /// One wallet runs on two devices.
    Clone,
    /// Sides cannot reach each other, though users still reach relays, and relays the internet. With
    /// `one_way`, only what a side sends to later sides is lost. With `flap_s`, it comes and goes.
    Partition {
        #[serde(default, deserialize_with = "sides")]
        sides: Vec<Vec<Party>>,
        // Off by default, since a plain partition cuts both ways. Set it to test a side that hears
        // but is not heard; it has no gain to measure. See journal/live-lab.md.
        #[serde(default)]
        one_way: bool,
        flap_s: Option<f64>,
    },
    /// Offline. Afterwards all come back within `return_within_s`.
    Disconnect { return_within_s: Option<f64> },
    /// Cut from validators only.
    DisconnectFromSettlement,
    /// Users cannot reach these relays; probers can.
    BlockFromUsers,
    /// `share` times the population arrives over `for_epochs`, and stays.
    Join,
    /// Links slow down to this share of their speed.
    ThrottleLinks { factor: f64 },
    /// A clock jumps.
    ClockStep { step_epochs: f64 },
    /// A new reader verifies the settled epochs from the network file alone.
    AuditFromScratch,
}

impl EventKind {
    /// How long a machine that has lost its clock takes to hear of the right time.
    pub const BOOT_CLOCK_S: f64 = 30.0;

    /// How far ahead its victims' clocks are for that long. In `boot_clock` a number is seconds, and
    /// anything else a dead battery, which puts the clock back from `now` to 1970.
    pub fn boot_clock_error_s(&self, now: Timestamp) -> f64 {
        let Self::PowerLoss { boot_clock: Some(boot_clock) } = self else { return 0.0 };
        match *boot_clock {
            toml::Value::Boolean(false) => 0.0,
            toml::Value::Integer(seconds) if seconds != 0 => seconds as f64,
            toml::Value::Float(seconds) if seconds != 0.0 => seconds,
            _ => 60.0 - (now.0 / 1_000) as f64,
        }
    }

    /// Whether it can only be done to a file system of the victim's own.
    pub fn needs_a_file_system(&self) -> bool {
        matches!(self, Self::PowerLoss { .. } | Self::DiskFull)
    }

    /// Whether, without `for_epochs`, it goes on for good. Otherwise it is over at once.
    pub fn lasts(&self) -> bool {
        use EventKind::*;
        match self {
            Disconnect { return_within_s } => return_within_s.is_none(),
            Kill | PowerLoss { .. } | RollbackDisk { .. } | WipeDisk | CorruptDisk { .. } => false,
            Join | AuditFromScratch => false,
            _ => true,
        }
    }

    /// For how long after it is undone some of its victims stay away.
    pub fn linger_s(&self) -> f64 {
        if let Self::Disconnect { return_within_s: Some(seconds) } = *self { seconds } else { 0.0 }
    }

    /// Whether its victims stop serving anyone meanwhile.
    pub fn interrupts(&self) -> bool {
        use EventKind::*;
        let restarts = matches!(self, RollbackDisk { .. } | WipeDisk | CorruptDisk { .. });
        restarts || matches!(self, Kill | Pause | PowerLoss { .. } | DiskFull | Disconnect { .. })
    }

    /// Whether it leaves nodes running, but out of the validators' reach.
    pub fn cuts_settlement(&self) -> bool {
        matches!(self, Self::Partition { .. } | Self::DisconnectFromSettlement)
    }
}

impl Event {
    /// An epoch that no run reaches.
    pub const NEVER: f64 = 1e5;
    pub(super) const COMMON_KEYS: &[&str] = &["at", "offset_s", "for_epochs", "target", "share"];

    /// The leader that it names, as its target or on a side of its partition.
    pub fn leader(&self) -> Option<Target> {
        let EventKind::Partition { sides, .. } = &self.kind else {
            return self.target.filter(|target| target.is_leader());
        };
        sides.iter().flatten().find_map(|party| match party {
            Party::Target(target) if target.is_leader() => Some(*target),
            _ => None,
        })
    }

    /// When it happens, in epochs of this length.
    pub fn starts(&self, epoch_s: f64) -> f64 {
        self.at + self.offset_s / epoch_s
    }

    /// When it is over. Without `for_epochs`, a restart is immediate and anything else is for good.
    pub fn undone(&self, epoch_s: f64) -> f64 {
        let otherwise = if self.kind.lasts() { Self::NEVER } else { self.starts(epoch_s) };
        self.ends(epoch_s).unwrap_or(otherwise)
    }

    /// When it is undone, if the file says.
    pub fn ends(&self, epoch_s: f64) -> Option<f64> {
        Some(self.starts(epoch_s) + self.for_epochs?)
    }
}

/// A side of one party needs no brackets.
fn sides<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Vec<Vec<Party>>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Side {
        Many(Vec<Party>),
        One(Party),
    }
    let parties = |side| match side {
        Side::Many(parties) => parties,
        Side::One(party) => vec![party],
    };
    Ok(Vec::deserialize(from)?.into_iter().map(parties).collect())
}
