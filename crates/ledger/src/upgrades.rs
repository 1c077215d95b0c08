//! When the next protocol version takes effect.
//!
//! A member *signals* in a block that it leads, as in BIP 9. Signals are counted when an epoch settles,
//! and then forgotten, so a validator that is downgraded, dead or gone stops counting by itself.
//!
//! - While a quorum signals, a switch is announced for `notice_epochs` after the first such epoch.
//!   So `f` members can neither force a switch nor prevent it.
//! - If every member signals, it is announced for the end of the next epoch instead. A mere quorum gets
//!   no such haste: `f` of it may be lying, and the log would halt until the honest rest had upgraded.
//! - The switch happens only if the count that announced it still holds when it is due.

use std::collections::BTreeMap;

use tollgate_protocol::{Epoch, Params, ValidatorId, Version};

use crate::validators::Validators;

state! {
    /// The version in force, and the support for the next.
    #[derive(Default)]
    pub struct Upgrades {
        version: Version,
        /// The first epoch of the next version, if a switch is announced.
        upgrade_at: Option<Epoch>,
        /// A quorum has signalled in this epoch, and in each that has settled since.
        quorum_since: Option<Epoch>,
        /// Who has signalled a later version since the last count, and which.
        signals: BTreeMap<ValidatorId, Version>,
    }
}

impl Upgrades {
    /// With this version in force, and no support yet for the next.
    pub fn at(version: Version) -> Self {
        Self { version, ..Self::default() }
    }

    /// The version of the oldest epoch that is not settled.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The first epoch of the next version, if a switch is announced.
    pub fn upgrade_at(&self) -> Option<Epoch> {
        self.upgrade_at
    }

    /// The newest version that a validator is counted for.
    pub fn signal_of(&self, id: ValidatorId) -> Version {
        self.signals.get(&id).copied().unwrap_or(self.version)
    }

    /// Replaces a member's signal. One for no later version withdraws it.
    pub fn signal(&mut self, id: ValidatorId, version: Version) {
        if version > self.version {
            self.signals.insert(id, version);
        } else {
            self.signals.remove(&id);
        }
    }

    /// Counts the signals of an epoch that has settled.
    pub fn count(&mut self, params: &Params, settled: Epoch, validators: &Validators) {
        let signals = std::mem::take(&mut self.signals);
        let is_ready = |id: &ValidatorId| signals.contains_key(id);
        let announced = self.upgrade_at.take();
        if !validators.has_quorum(is_ready) {
            self.quorum_since = None;
            return;
        }
        let coming = settled.next();
        let notice_ends =
            self.quorum_since.get_or_insert(settled).next().plus(params.notice_epochs);
        let is_unanimous = validators.needed().all(|id| is_ready(&id));
        if announced == Some(coming) && (is_unanimous || coming >= notice_ends) {
            *self = Self::at(self.version.next());
        } else if is_unanimous {
            self.upgrade_at = Some(coming.next());
        } else {
            self.upgrade_at = Some(notice_ends);
        }
    }

    /// Keeps the version, and forgets what an earlier committee had said of the next.
    pub fn restart(&mut self) {
        *self = Self::at(self.version);
    }
}
