//! How far the log is known to have come, and who has said so since the start.
//!
//! A start, the standing and the export all ask here. A certificate counts whoever shows it. Who a caller is
//! decides only whether her having nothing newer counts too.

use std::collections::BTreeMap;

use tollgate_protocol::{
    Boundary, Certified, Network, Remembered, ValidatorList, WitnessId, Witnesses, codec,
};

use crate::recovery::testimony::{Memory, Tally};
use crate::storage::disk::{Disk, LIST_FILE};

/// The furthest certificates that it has been shown and has not reached. Whoever showed them may be away next time.
pub const REMEMBERED_FILE: &str = "committee/remembered";

/// What a validator knows of the log from outside its data folder.
#[derive(Clone, Copy, Debug, Default)]
pub struct Prior {
    /// A height that the log has reached.
    pub listed: u64,
    /// Whether the record of that height is damaged.
    pub is_list_damaged: bool,
}

/// Whether enough of some group have testified.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Heard {
    /// The group is empty.
    Nobody,
    TooFew,
    #[default]
    Enough,
}

pub struct Hearing {
    /// Its `listed` rises with each certified list or snapshot that this validator has saved or a peer offers.
    prior: Prior,
    /// The height of the newest certified list of validators that anyone has shown it.
    shown: u64,
    /// Genuine, and the furthest that anyone has testified to.
    pub remembered: Remembered,
    /// [`REMEMBERED_FILE`] is there, and cannot be read or checked.
    pub has_forgotten: bool,
    /// The witnesses that have testified, and what each remembers.
    pub heard: BTreeMap<WitnessId, Memory>,
}

/// The end of the last era, if that was on the present log. The log has come so far.
pub fn era_start(network: &Network) -> Option<Boundary> {
    let era = network.newest_era();
    (era.number > network.origin().number).then_some(era.start)
}

/// The certified list of validators on a disk. It blocks.
pub fn saved_list(network: &Network, disk: &dyn Disk) -> Option<Certified<ValidatorList>> {
    let bytes = disk.load(LIST_FILE)?;
    let saved = codec::decode_stored::<Certified<ValidatorList>>(&bytes).ok();
    saved.filter(|list| list.verify(network).is_ok())
}

impl Hearing {
    /// It blocks.
    pub fn open(prior: Prior, network: &Network, disk: &dyn Disk) -> Self {
        let remembered = disk.read(REMEMBERED_FILE, 0, usize::MAX).and_then(|bytes| {
            codec::decode_stored::<Remembered>(&bytes).ok()?.verify(network).ok()
        });
        let saved = saved_list(network, disk).map_or(0, |list| list.unverified().height);
        Self {
            prior: Prior { listed: prior.listed.max(saved), ..prior },
            shown: 0,
            has_forgotten: remembered.is_none() && disk.exists(REMEMBERED_FILE),
            remembered: remembered.unwrap_or_default(),
            heard: BTreeMap::new(),
        }
    }

    /// How far the log has come, by this validator's own files and its peers' snapshots.
    pub fn listed(&self, network: &Network) -> u64 {
        self.prior.listed.max(era_start(network).map_or(0, |start| start.height))
    }

    /// The same, by every certificate that it has seen.
    pub fn known_height(&self, network: &Network) -> u64 {
        self.listed(network).max(self.shown).max(self.remembered.height())
    }

    /// Whether it once knew of a height that it cannot read back.
    pub fn is_damaged(&self) -> bool {
        self.prior.is_list_damaged || self.has_forgotten
    }

    pub fn see_height(&mut self, certified: u64) {
        self.prior.listed = self.prior.listed.max(certified);
    }

    /// Takes the height of a list that was shown on the public port.
    pub fn see_shown(&mut self, certified: u64) {
        self.shown = self.shown.max(certified);
    }

    /// A damaged list has been replaced with one of this height.
    pub fn mend_list(&mut self, certified: u64) {
        self.see_height(certified);
        self.prior.is_list_damaged = false;
    }

    /// Whether those who know, of a list whose quorum has cosigned the block `cosigned`, are enough.
    pub fn of_witnesses(&self, witnesses: &Witnesses, cosigned: u64) -> Heard {
        let tally = Tally::new(witnesses, &self.heard, cosigned);
        Heard::of(witnesses, tally.suffices(tally.knowing.len()))
    }

    /// The same for a log's first witnesses, which may be empty because they are new. So it is also enough that every
    /// one has answered. An empty one never stands in for one that is away.
    pub fn of_new_witnesses(&self, witnesses: &Witnesses) -> Heard {
        let has_everyone = witnesses.iter().all(|witness| self.heard.contains_key(&witness));
        Heard::of(witnesses, has_everyone || self.of_witnesses(witnesses, 0) == Heard::Enough)
    }
}

impl Heard {
    fn of(witnesses: &Witnesses, is_enough: bool) -> Self {
        if witnesses.is_empty() {
            Self::Nobody
        } else if is_enough {
            Self::Enough
        } else {
            Self::TooFew
        }
    }
}
