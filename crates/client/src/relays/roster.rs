//! The relays that a client knows, as it keeps them on disk.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{
    Contact, Descriptor, Discover, Epoch, ExitPolicy, PublicKey, Rate, RelayId, Timestamp,
    is_public,
};
use tollgate_session::paths::{EndCause, History, PassCounts};
use tollgate_wallet::{Introduction, Pass};

use super::dial_log::DialLog;
use crate::relays::FailureReason;
use crate::relays::longevity::{ABSENCE_MS, Sightings};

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
    /// The newest comes first. Asking again is free, and brings new addresses and scores.
    pub passes: Vec<Pass>,
    /// How many of the newest showed no relay that was not known, so that a restart does not try again.
    pub fruitless_passes: u32,
    /// The latest that the client had seen, so that after a start it seals nothing to an older gateway key.
    pub epoch: Epoch,
    /// The file has these counts after the rest.
    #[borsh(skip)]
    pub passes_without_path: PassCounts,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    /// The one to try next.
    pub contact: Contact,
    /// When an invitation disagrees with what is known, either may be old or false, so they are tried in turn.
    other: Option<Contact>,
    /// Whether `contact` is the invitation's, and `other` what was known.
    is_swapped: bool,
    /// `None` if it is no exit. One known only from an invitation is taken to allow everything.
    pub exit: Option<ExitPolicy>,
    pub score: Option<Rate>,
    /// Of its descriptor. One known only from an invitation has none.
    pub serial: Option<u64>,
    listed: Listed,
    pub history: History,
    /// Whether it holds a channel that can be used.
    pub is_prepaid: bool,
    pub standing: Standing,
    #[borsh(skip)]
    pub is_in_use: bool,
    /// Why its last session ended, unless another has been funded since.
    #[borsh(skip)]
    pub avoided: Option<FailureReason>,
    /// The passes that have shown it in this run.
    #[borsh(skip)]
    shown_by: BTreeSet<PublicKey>,
}

/// Whether the client's passes show a relay. The first two are encoded as format 1's `Option` was.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
enum Listed {
    /// It is known only from an invitation.
    Never,
    Still(Sightings),
    Formerly(Sightings),
}

/// What a client has seen of a relay in this run, saved for the commands that run beside it or after it.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Standing {
    /// It has a direct session that answers.
    Working,
    Unknown,
    /// It is [avoided](Entry::avoided).
    Failed,
}

impl Known {
    /// A copy for the disk, which has no [`Entry::avoided`]. A standing follows that only at the next plan, and
    /// a stop may come first.
    pub fn to_save(&self, epoch: Epoch) -> Self {
        let mut known = Self { epoch, ..self.clone() };
        for entry in known.relays.values_mut() {
            if entry.standing == Standing::Unknown && entry.avoided.is_some() {
                entry.standing = Standing::Failed;
            }
        }
        known
    }
}

impl Entry {
    fn sightings(&self) -> Option<Sightings> {
        match self.listed {
            Listed::Never => None,
            Listed::Still(sightings) | Listed::Formerly(sightings) => Some(sightings),
        }
    }

    /// Whether the client's passes have stopped showing it.
    pub fn is_displaced(&self) -> bool {
        matches!(self.listed, Listed::Formerly(_))
    }

    /// The chance that it can be reached at `then`. Behind NAT, its rendezvous has to last as well.
    fn survival(&self, then: Timestamp) -> f64 {
        let own = self.sightings().map_or(0.0, |sightings| sightings.survival(then));
        if self.contact.via.is_some() { own * own } else { own }
    }

    /// The address that was heard of last. Unlike the contact's, it does not change with each failure.
    pub fn newest_address(&self) -> SocketAddr {
        self.other.as_ref().filter(|_| !self.is_swapped).unwrap_or(&self.contact).address
    }

    pub fn handle_failure(&mut self, why: &FailureReason) {
        if why.may_have_moved() || self.is_swapped {
            self.swap();
        }
        self.avoided = Some(why.clone());
    }

    fn swap(&mut self) {
        if let Some(other) = &mut self.other {
            std::mem::swap(&mut self.contact, other);
            self.is_swapped = !self.is_swapped;
        }
    }

    /// Whether there is only a stranger's word for it, and nothing to lose with it.
    fn is_hearsay(&self) -> bool {
        self.sightings().is_none() && !self.is_prepaid
    }

    pub fn has_failed(&self) -> bool {
        self.avoided.is_some() || self.standing == Standing::Failed
    }

    pub fn is_second_hop_only(&self) -> bool {
        self.exit.as_ref().is_some_and(ExitPolicy::is_second_hop_only)
    }

    pub fn is_general_exit(&self) -> bool {
        self.exit.as_ref().is_some_and(ExitPolicy::is_general)
    }
}

pub(crate) struct RelayTable {
    pub known: Known,
    pub dial_log: DialLog,
}

impl RelayTable {
    /// Whether a relay can be dialled, and another exit is known that has not been.
    pub fn can_spare_exit(&self, relay: RelayId) -> bool {
        let relays = &self.known.relays;
        let is_other_exit = |(&id, entry): (&RelayId, &Entry)| {
            id != relay && entry.exit.is_some() && !self.history(entry).is_dialled
        };
        relays.get(&relay).is_some_and(|entry| !entry.is_second_hop_only())
            && relays.iter().any(is_other_exit)
    }

    /// A seized device gives away no more than this. As many approved exits are kept apart, since their addresses are no secret.
    const MAX_RELAYS: usize = 32;
    /// In a full table, invitations' relays displace others only until they are this many.
    const MAX_INTRODUCED: usize = Self::MAX_RELAYS / 4;
    /// A pass is what brings a relay's new address, so there are enough for a full table.
    const MAX_PASSES: usize = Self::MAX_RELAYS / Discover::RELAYS;
    /// At 5% churn an hour, one of 16 contacts outlasts two days with probability 1 - (1 - e^-2.4)^16 = 0.78.
    const WANTED_WORKING: f64 = 16.0;

    /// Whether too few contacts are likely to be working for one to outlast an absence.
    pub fn needs_spares(&self, now: Timestamp) -> bool {
        let contacts = self.known.relays.values().filter(|entry| !entry.is_second_hop_only());
        let working: f64 = contacts.map(|entry| entry.survival(now)).sum();
        working < Self::WANTED_WORKING
    }

    /// When a pass last showed a relay, to within an epoch.
    pub fn last_listed(&self) -> Option<Timestamp> {
        self.known.relays.values().filter_map(|entry| Some(entry.sightings()?.last)).max()
    }

    /// What is known of a relay at first hand.
    pub fn history(&self, entry: &Entry) -> History {
        let is_logged = self.dial_log.contains(entry.contact.relay);
        History { is_dialled: entry.history.is_dialled || is_logged, ..entry.history }
    }

    /// The known relay that sees a dial of this one as its rendezvous.
    pub fn rendezvous_of(&self, entry: &Entry) -> Option<&Entry> {
        self.known.relays.get(&entry.contact.via?.relay)
    }

    /// Whether a dial of this relay would be seen by an exit that has not seen the address yet.
    pub fn shows_address_to_an_exit(&self, entry: &Entry) -> bool {
        let mut witnesses = [entry].into_iter().chain(self.rendezvous_of(entry));
        witnesses.any(|relay| relay.exit.is_some() && !self.history(relay).is_dialled)
    }

    /// The relays that may be dialled only to reach the ledger.
    pub fn dialable(&self, spares_exits: bool) -> Vec<Entry> {
        let spares_exits = spares_exits && self.known.relays.len() > 1;
        let is_dialable = |relay: &&Entry| {
            let is_banned =
                relay.avoided.as_ref().is_some_and(|why| why.cause() == EndCause::Cheated);
            !(is_banned
                || relay.is_second_hop_only()
                || spares_exits && self.shows_address_to_an_exit(relay))
        };
        self.known.relays.values().filter(is_dialable).cloned().collect()
    }

    /// Takes someone's word for a relay, beside what is known of it.
    pub fn introduce(&mut self, Introduction { contact, exit }: Introduction) {
        let exit = exit.then(ExitPolicy::default);
        let Some(entry) = self.known.relays.get_mut(&contact.relay) else {
            self.insert(contact, exit);
            return;
        };
        if entry.serial.is_none() {
            entry.exit = entry.exit.take().or(exit);
        }
        if entry.contact == contact || entry.other.as_ref() == Some(&contact) {
            return;
        }
        // An earlier invitation's word gives way to this one, unless it has turned out to be right.
        if entry.is_swapped && entry.avoided.is_some() {
            entry.swap();
        }
        entry.other = Some(contact);
        entry.is_swapped = false;
        if entry.avoided.is_some() || entry.is_hearsay() {
            entry.swap();
        }
    }

    /// A dial that was not for a session has failed.
    pub fn handle_unreachable(&mut self, contact: &Contact) {
        let entry = self.known.relays.get_mut(&contact.relay);
        if let Some(entry) = entry.filter(|entry| entry.contact == *contact && !entry.is_in_use) {
            entry.swap();
        }
    }

    /// Takes a verified listing, and says whether it gives something new to try.
    pub fn learn(&mut self, descriptor: &Descriptor, score: Option<Rate>, now: Timestamp) -> bool {
        let old = self.known.relays.get(&descriptor.contact.relay);
        if old.is_some_and(|old| old.serial > Some(descriptor.serial)) {
            return false;
        }
        // An uncertified address is only for reaching credit that is there already, and never leads from
        // the internet into the user's own network.
        let may_follow = |old: &Entry| {
            let [from, to] =
                [&old.contact, &descriptor.contact].map(|it| is_public(it.address.ip()));
            old.is_prepaid && (to || !from)
        };
        if descriptor.prefix.is_none() && !old.is_some_and(may_follow) {
            return false;
        }
        // A descriptor that was known already is no reason to drop an invitation's address.
        let same = old.filter(|old| old.serial == Some(descriptor.serial) && old.other.is_some());
        let contacts = same.map(|old| (old.contact.clone(), old.other.clone(), old.is_swapped));
        let contacts = contacts.filter(|(contact, other, _)| {
            *contact == descriptor.contact || other.as_ref() == Some(&descriptor.contact)
        });
        let is_new = contacts.is_none()
            && old
                .is_none_or(|old| old.contact != descriptor.contact || old.exit != descriptor.exit);
        // A serial is the time of an announcement, in the relay's own word.
        let last = Timestamp(descriptor.serial).min(now);
        let earlier =
            old.filter(|old| old.contact == descriptor.contact).and_then(Entry::sightings);
        let first = earlier.map_or(now, |earlier| earlier.first);
        if old.is_none() {
            self.known.fruitless_passes = 0;
        }
        let entry = self.insert(descriptor.contact.clone(), descriptor.exit.clone());
        entry.listed = Listed::Still(Sightings { first, last });
        entry.serial = Some(descriptor.serial);
        entry.score = score;
        if let Some(contacts) = contacts {
            (entry.contact, entry.other, entry.is_swapped) = contacts;
        }
        is_new
    }

    /// Notes which relays the client's passes have stopped showing, and says whether that is news.
    pub fn displace(&mut self, is_gone: impl Fn(&Entry) -> bool) -> bool {
        let mut is_news = false;
        for entry in self.known.relays.values_mut().filter(|entry| is_gone(entry)) {
            if let Listed::Still(sightings) = entry.listed {
                entry.listed = Listed::Formerly(sightings);
                is_news = true;
            }
        }
        is_news
    }

    /// Takes a relay's word that it is no exit, over any descriptor but a newer one.
    pub fn forget_exit(&mut self, relay: RelayId) {
        if let Some(entry) = self.known.relays.get_mut(&relay) {
            entry.exit = None;
            entry.serial = entry.serial.map(|serial| serial.saturating_add(1));
        }
    }

    pub fn keep_pass(&mut self, pass: Pass) {
        self.known.passes.insert(0, pass);
        while self.known.passes.len() > Self::MAX_PASSES {
            let keys = Vec::from_iter(self.known.passes.iter().map(Pass::key));
            let place = self.least_needed(&keys);
            self.known.passes.remove(place);
            for entry in self.known.relays.values_mut() {
                entry.shown_by.remove(&keys[place]);
            }
        }
    }

    pub fn handle_shown(&mut self, relay: RelayId, pass: PublicKey) {
        if let Some(entry) = self.known.relays.get_mut(&relay) {
            entry.shown_by.insert(pass);
        }
    }

    /// The oldest of these passes that is not the only way to find a prepaid relay, should that move.
    fn least_needed(&self, passes: &[PublicKey]) -> usize {
        let is_needed = |pass| {
            self.known.relays.values().any(|it| it.is_prepaid && it.shown_by.iter().eq([pass]))
        };
        (1..passes.len()).rfind(|&place| !is_needed(&passes[place])).unwrap_or(passes.len() - 1)
    }

    fn insert(&mut self, contact: Contact, exit: Option<ExitPolicy>) -> &mut Entry {
        let latest = self.last_listed().map(|time| time.0);
        let relays = &mut self.known.relays;
        let is_second_hop_only = exit.as_ref().is_some_and(ExitPolicy::is_second_hop_only);
        let alike =
            relays.values().filter(|entry| entry.is_second_hop_only() == is_second_hop_only);
        let others = alike.filter(|entry| entry.contact.relay != contact.relay);
        if others.clone().count() >= Self::MAX_RELAYS {
            let unused = others.filter(|entry| !entry.is_in_use);
            let then = Timestamp(latest.unwrap_or(0).saturating_add(ABSENCE_MS));
            let introduced = relays.values().filter(|entry| entry.is_hearsay()).count();
            // A few of invitations' relays stay until they fail. Positive floats sort as their bits do.
            let worst = unused.min_by_key(|entry| {
                let is_surplus = entry.is_hearsay() && introduced >= Self::MAX_INTRODUCED;
                let worth = (entry.sightings().is_none(), entry.survival(then).to_bits());
                (entry.is_prepaid, !is_surplus, entry.avoided.is_none(), worth)
            });
            if let Some(worst) = worst.map(|entry| entry.contact.relay) {
                relays.remove(&worst);
            }
        }
        let entry = relays.entry(contact.relay).or_insert_with(|| Entry {
            contact: contact.clone(),
            other: None,
            is_swapped: false,
            is_prepaid: false,
            exit: None,
            score: None,
            serial: None,
            listed: Listed::Never,
            history: History::default(),
            standing: Standing::Unknown,
            is_in_use: false,
            avoided: None,
            shown_by: BTreeSet::new(),
        });
        entry.contact = contact;
        entry.other = None;
        entry.is_swapped = false;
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

    fn empty_table() -> RelayTable {
        let folder = tempfile::tempdir().unwrap();
        let owner = tollgate_platform::home::Home::within(folder.path()).take().unwrap();
        let dial_log = DialLog::load(&owner, folder.path(), None).unwrap();
        RelayTable { known: Known::default(), dial_log }
    }

    #[test]
    fn a_failure_is_saved_though_no_plan_has_followed_it() {
        let mut table = empty_table();
        table.insert(introduction(0, true).contact, None).handle_failure(&FailureReason::Slow);
        table.introduce(introduction(1, true));
        let saved = borsh::to_vec(&table.known.to_save(Epoch(0))).unwrap();
        let Known { relays, .. } = borsh::from_slice(&saved).unwrap();
        assert_eq!(Vec::from_iter(relays.values().map(Entry::has_failed)), [true, false]);
    }

    #[test]
    fn the_only_pass_that_shows_a_prepaid_relay_outlasts_newer_ones() {
        let mut table = empty_table();
        let relay = RelayId([0; 32]);
        let passes = Vec::from_iter((1..=9).map(|number| RelayId([number; 32]).key()));
        table.insert(introduction(0, true).contact, None).is_prepaid = true;
        table.handle_shown(relay, passes[8]);
        assert_eq!(table.least_needed(&passes), 7);
        table.handle_shown(relay, passes[2]);
        assert_eq!(table.least_needed(&passes), 8);
    }

    #[test]
    fn any_number_of_invitations_displace_few_relays_and_none_that_is_prepaid() {
        let mut table = empty_table();
        table.insert(introduction(0, true).contact, None).is_prepaid = true;
        table.known.relays.values_mut().for_each(|it| it.avoided = Some(FailureReason::Slow));
        (1..32).for_each(|number| see(&mut table, number, 0, 100));
        (100..200).for_each(|number| table.introduce(introduction(number, true)));
        assert!(table.known.relays.contains_key(&RelayId([0; 32])));
        assert_eq!(table.known.relays.keys().filter(|id| id.0[0] < 100).count(), 24);
    }

    #[test]
    fn an_uncertified_address_is_taken_only_for_a_prepaid_relay_and_does_not_lead_home() {
        let mut table = empty_table();
        let at = |address: [u8; 4]| Contact {
            address: (address, 443).into(),
            ..introduction(1, true).contact
        };
        let follows = |table: &mut RelayTable, address| {
            let moved = Descriptor { contact: at(address), exit: None, prefix: None, serial: 1 };
            table.learn(&moved, None, Timestamp(1));
            table.known.relays.values().any(|entry| entry.contact == moved.contact)
        };
        assert!(!follows(&mut table, [81, 9, 0, 1]));
        table.insert(at([81, 2, 3, 4]), None);
        assert!(!follows(&mut table, [81, 9, 0, 1]));
        table.insert(at([81, 2, 3, 4]), None).is_prepaid = true;
        assert!(!follows(&mut table, [192, 168, 1, 1]) && !follows(&mut table, [127, 0, 0, 1]));
        assert!(follows(&mut table, [81, 9, 0, 1]));
    }

    #[test]
    fn an_invitation_with_a_false_address_does_not_lose_the_true_one() {
        let mut table = empty_table();
        see(&mut table, 1, 0, 100);
        let known = introduction(1, true).contact;
        let other = Contact { address: ([192, 0, 2, 99], 443).into(), ..known.clone() };
        table.introduce(Introduction { contact: other.clone(), exit: true });
        for expected in [&known, &other, &known] {
            let entry = &table.known.relays[&known.relay];
            assert_eq!((&entry.contact, entry.newest_address()), (expected, other.address));
            table.handle_unreachable(expected);
        }
    }

    #[test]
    fn the_roster_stays_bounded_and_keeps_what_is_in_use() {
        let mut roster = empty_table();
        roster.insert(introduction(0, true).contact, None).is_in_use = true;
        (1..200).for_each(|number| roster.introduce(introduction(number, false)));
        assert_eq!(roster.known.relays.len(), RelayTable::MAX_RELAYS);
        assert!(roster.known.relays.contains_key(&RelayId([0; 32])));
    }

    const HOUR_MS: u64 = 3_600_000;

    fn see(table: &mut RelayTable, number: u8, first_hour: u64, last_hour: u64) {
        let [first, last] = [first_hour, last_hour].map(|hour| Timestamp(hour * HOUR_MS));
        let entry = table.insert(introduction(number, false).contact, None);
        entry.listed = Listed::Still(Sightings { first, last });
    }

    #[test]
    fn a_contact_that_has_lasted_outstays_newer_ones_until_it_has_long_been_unseen() {
        let mut table = empty_table();
        see(&mut table, 0, 0, 100);
        for number in 1..100 {
            see(&mut table, number, 124, 124);
        }
        assert!(table.known.relays.contains_key(&RelayId([0; 32])));
        for number in 100..200 {
            see(&mut table, number, 1000, 1000);
        }
        assert!(!table.known.relays.contains_key(&RelayId([0; 32])));
    }

    #[test]
    fn a_relay_that_passes_stop_showing_stays_displaced_after_a_restart_but_an_invited_one_is_not()
    {
        let mut table = empty_table();
        see(&mut table, 0, 0, 1);
        see(&mut table, 1, 0, 1);
        table.introduce(introduction(2, true));
        table.displace(|entry| entry.contact.relay != RelayId([0; 32]));
        let saved = borsh::to_vec(&table.known.to_save(Epoch(0))).unwrap();
        let Known { relays, .. } = borsh::from_slice(&saved).unwrap();
        assert_eq!(Vec::from_iter(relays.values().map(Entry::is_displaced)), [false, true, false]);
    }

    #[test]
    fn a_full_table_takes_all_of_a_new_invitation() {
        let mut table = empty_table();
        for number in 0..32 {
            see(&mut table, number, 0, 100);
        }
        for number in 100..103 {
            table.introduce(introduction(number, false));
        }
        assert!((100..103).all(|number| table.known.relays.contains_key(&RelayId([number; 32]))));
    }

    #[test]
    fn a_table_that_needs_no_spares_makes_a_return_after_two_days_likely() {
        let mut table = empty_table();
        let mut numbers = 0..=u8::MAX;
        for hour in 0..7 * 24 {
            while table.needs_spares(Timestamp(hour * HOUR_MS)) {
                see(&mut table, numbers.next().unwrap(), hour, hour);
            }
            let back = Timestamp(hour * HOUR_MS + ABSENCE_MS);
            let all_dead: f64 =
                table.known.relays.values().map(|entry| 1.0 - entry.survival(back)).product();
            assert!(all_dead < 0.25, "{all_dead} at hour {hour}");
        }
    }

    /// Open: see `journal/bugs/bug-manual-1-16-uncertified-address.md`.
    #[test]
    #[should_panic(expected = "the client will dial it")]
    fn a_prepaid_relay_and_one_validator_cannot_name_a_third_partys_address() {
        let mut table = empty_table();
        let known = introduction(1, true).contact;
        table.insert(known.clone(), None).is_prepaid = true;
        let contact = Contact { address: ([81, 9, 0, 1], 443).into(), ..known.clone() };
        table.learn(
            &Descriptor { contact, exit: None, prefix: None, serial: 1 },
            None,
            Timestamp(1),
        );
        assert_eq!(table.known.relays[&known.relay].contact, known, "the client will dial it");
    }
}
