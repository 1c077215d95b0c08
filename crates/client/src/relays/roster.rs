//! The relays that a client knows, as it keeps them on disk.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Contact, Descriptor, Discover, ExitPolicy, Rate, RelayId, Signed};
use tollgate_session::paths::History;
use tollgate_wallet::Introduction;

use super::dial_log::DialLog;
use crate::relays::FailureReason;

/// A relay's weight when a client draws one from those that it knows.
///
/// It is the same for every scored relay. The directory has already dealt them by score, and beyond
/// that a score can be faked, so a relay has to earn its traffic by delivering.
pub fn choice_weight(score: Option<Rate>) -> f64 {
    /// Enough for a new network, or a new relay, to get started.
    const UNSCORED: f64 = 0.25;
    if score.is_some() { 1.0 } else { UNSCORED }
}

/// The part of a roster that is kept on disk.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Known {
    pub relays: BTreeMap<RelayId, Entry>,
    /// Asking again is free, and brings new addresses and scores.
    pub passes: Vec<Signed<Discover>>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub contact: Contact,
    /// `None` if it is no exit. One known only from an invitation is taken to allow everything.
    pub exit: Option<ExitPolicy>,
    pub score: Option<Rate>,
    /// Of its descriptor. One known only from an invitation has none.
    pub serial: Option<u64>,
    pub history: History,
    #[borsh(skip)]
    pub is_in_use: bool,
    /// Why its last session ended, unless another has been funded since.
    #[borsh(skip)]
    pub avoided: Option<FailureReason>,
}

impl Entry {
    pub fn is_general_exit(&self) -> bool {
        self.exit.as_ref().is_some_and(ExitPolicy::is_general)
    }
}

pub(crate) struct RelayTable {
    pub known: Known,
    pub dial_log: Option<DialLog>,
}

impl RelayTable {
    const MAX_RELAYS: usize = 64;
    const MAX_PASSES: usize = 3;

    /// What is known of a relay at first hand.
    pub fn history(&self, entry: &Entry) -> History {
        let is_logged = self.dial_log.as_ref().is_some_and(|log| log.contains(entry.contact.relay));
        History { is_dialled: entry.history.is_dialled || is_logged, ..entry.history }
    }

    /// Takes someone's word for a relay, unless the relay's own is known.
    pub fn introduce(&mut self, Introduction { contact, exit }: Introduction) {
        if self.known.relays.get(&contact.relay).is_none_or(|entry| entry.serial.is_none()) {
            self.insert(contact, exit.then(ExitPolicy::default));
        }
    }

    /// Takes a verified listing, and says whether it gives something new to try.
    pub fn learn(&mut self, descriptor: &Descriptor, score: Option<Rate>) -> bool {
        let old = self.known.relays.get(&descriptor.contact.relay);
        if old.is_some_and(|old| old.serial > Some(descriptor.serial)) {
            return false;
        }
        let is_new =
            old.is_none_or(|old| old.contact != descriptor.contact || old.exit != descriptor.exit);
        let entry = self.insert(descriptor.contact.clone(), descriptor.exit.clone());
        entry.serial = Some(descriptor.serial);
        entry.score = score;
        is_new
    }

    /// Takes a relay's word that it is no exit, over any descriptor but a newer one.
    pub fn forget_exit(&mut self, relay: RelayId) {
        if let Some(entry) = self.known.relays.get_mut(&relay) {
            entry.exit = None;
            entry.serial = entry.serial.map(|serial| serial.saturating_add(1));
        }
    }

    pub fn keep_pass(&mut self, pass: Signed<Discover>) {
        self.known.passes.insert(0, pass);
        self.known.passes.truncate(Self::MAX_PASSES);
    }

    fn insert(&mut self, contact: Contact, exit: Option<ExitPolicy>) -> &mut Entry {
        let relays = &mut self.known.relays;
        if relays.len() >= Self::MAX_RELAYS && !relays.contains_key(&contact.relay) {
            let unused = relays.values().filter(|entry| !entry.is_in_use);
            let worst = unused.min_by_key(|entry| (entry.avoided.is_none(), entry.score));
            if let Some(worst) = worst.map(|entry| entry.contact.relay) {
                relays.remove(&worst);
            }
        }
        let entry = relays.entry(contact.relay).or_insert_with(|| Entry {
            contact: contact.clone(),
            exit: None,
            score: None,
            serial: None,
            history: History::default(),
            is_in_use: false,
            avoided: None,
        });
        entry.contact = contact;
        entry.exit = exit;
        entry
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn introduction(number: u8, exit: bool) -> Introduction {
        use tollgate_protocol::{BridgeSecret, Contact, Digest, RelayId};
        let contact = Contact {
            relay: RelayId([number; 32]),
            address: ([192, 0, 2, number], 443).into(),
            pin: Digest([number; 32]),
            bridge_secret: BridgeSecret([number; 16]),
            disguise: Default::default(),
            via: None,
        };
        Introduction { contact, exit }
    }

    #[test]
    fn the_roster_stays_bounded_and_keeps_what_is_in_use() {
        let mut roster = RelayTable { known: Known::default(), dial_log: None };
        roster.insert(introduction(0, true).contact, None).is_in_use = true;
        (1..200).for_each(|number| roster.introduce(introduction(number, false)));
        assert_eq!(roster.known.relays.len(), RelayTable::MAX_RELAYS);
        assert!(roster.known.relays.contains_key(&RelayId([0; 32])));
    }
}
