//! The ledger remembers no payment that was made under version 2, or by a release of that version. The only sign that
//! a history has missed one is a nonce of the account's which it cannot explain.

use std::collections::BTreeSet;

use tollgate_protocol::{AccountId, AccountState, EraNumber, Network, Timestamp};

use super::{DAY_MS, Entry, Event, Outbox, Outcome, RequestId, is_remembered};

/// For how long repeats of payments with no names are expected, after the first named one or a restart.
const REPEATS_MS: u64 = 7 * DAY_MS;

/// Why a history may lack a payment that had no name.
pub(crate) enum Gap {
    /// The account has used a nonce that the history does not have.
    Unexplained,
    /// A restart has raised the account's nonce, so the ledger no longer shows how far it had come.
    Restart,
}

impl Outbox {
    /// Why this request may have been paid with no name, by a transaction that is not among these. Another device may
    /// still run an earlier release after the first of these that has a name.
    pub fn unnamed_gap(
        &self,
        request: RequestId,
        (signer, next_nonce): (AccountId, u64),
        network: &Network,
        now: Timestamp,
    ) -> Option<Gap> {
        let mut first_named = next_nonce;
        let mut known = BTreeSet::new();
        for entry in self.entries().filter(|entry| entry.outcome != Outcome::NotDone) {
            let Some(order) = entry.order.as_ref().filter(|it| signer == it.signer()) else {
                continue;
            };
            known.insert(order.unverified().nonce);
            if is_remembered(order) {
                if now.ms_since(entry.time) > REPEATS_MS {
                    return None;
                }
                first_named = first_named.min(order.unverified().nonce);
            }
        }
        let is_noted = |request| self.get(request).is_some_and(|it| it.outcome != Outcome::NotDone);
        let has_gap_before = |end: u64| {
            let first = end - end % AccountState::NONCES_PER_LOG;
            let inherited =
                (first..=end).chain([u64::MAX]).rfind(|end| is_noted(inheritance(*end)));
            (inherited.unwrap_or(first)..end)
                .any(|nonce| !known.contains(&nonce) && !is_noted(withdrawal(nonce)))
        };
        let log = next_nonce / AccountState::NONCES_PER_LOG;
        let is_earlier_log = first_named / AccountState::NONCES_PER_LOG < log;
        if has_gap_before(next_nonce) || is_earlier_log && has_gap_before(first_named) {
            return Some(Gap::Unexplained);
        }
        let restart = network.era_at(EraNumber(log)).filter(|era| era.restart.is_some())?;
        let was_undone = self.get(request).is_some_and(|entry| entry.is_lost);
        (now.ms_since(restart.start.time) <= REPEATS_MS && !was_undone).then_some(Gap::Restart)
    }

    /// Notes that the user is being asked about a request that has no transaction. It says `false` if she just was.
    pub fn ask_once(&mut self, request: RequestId, now: Timestamp) -> bool {
        let question = RequestId::of("question", &request.0);
        if self.get(question).is_some_and(|entry| entry.was_just_asked_about(now)) {
            return false;
        }
        let entry = Entry::new(question.0, question, now, Event::Other);
        self.put(Entry { outcome: Outcome::NotDone, asked: Some(now), ..entry });
        true
    }

    /// Notes a nonce that moves notes, and says whether that is news. None is needed once gaps are no longer looked for.
    pub fn handle_withdrawal(&mut self, nonce: u64, now: Timestamp) -> bool {
        let is_old_and_named = |entry: &Entry| {
            entry.outcome == Outcome::Done
                && entry.serial.is_some()
                && now.ms_since(entry.time) > REPEATS_MS
        };
        let is_new = self.get(withdrawal(nonce)).is_none_or(|it| it.outcome == Outcome::NotDone)
            && !self.entries().any(is_old_and_named);
        if is_new {
            self.note(withdrawal(nonce), Outcome::Done);
        }
        is_new
    }

    /// A payment may have taken that nonce.
    pub fn handle_refused_withdrawal(&mut self, nonce: u64) {
        self.note(withdrawal(nonce), Outcome::NotDone);
    }

    /// Takes the nonces before `end` as explained, for an earlier release that noted no withdrawals.
    pub fn inherit_nonces(&mut self, end: u64) {
        if self.get(inheritance(end)).is_none() {
            self.note(inheritance(end), Outcome::Done);
        }
    }

    fn note(&mut self, request: RequestId, outcome: Outcome) {
        self.put(Entry {
            outcome,
            ..Entry::new(request.0, request, Timestamp::default(), Event::Other)
        });
    }
}

fn withdrawal(nonce: u64) -> RequestId {
    RequestId::of("withdrawal", &nonce)
}

fn inheritance(end: u64) -> RequestId {
    RequestId::of("inherited nonces", &end)
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::testing::Authority;
    use tollgate_protocol::{AccountTx, Action, Amount, Digest, Epoch, SecretKey, Signed};
    use tollgate_testkit::{Chain, Pace};

    use super::*;

    const PAID_AT: Timestamp = Timestamp(100 * DAY_MS);

    /// A history that has only a named payment with this nonce.
    struct History(Outbox, SecretKey, Authority);

    impl History {
        fn new(nonce: u64) -> Self {
            let (key, authority) = (SecretKey::generate(), Authority::default());
            let (to, amount) = (AccountId([1; 32]), Amount(1));
            let action = Action::NamedTransfer { to, amount, name: Digest::ZERO };
            let order = AccountTx { nonce, valid_through: Epoch(0), action };
            let request = RequestId::named("first");
            let entry = Entry {
                order: Some(Signed::new(authority.network().id(), &key, order)),
                outcome: Outcome::Done,
                serial: Some(0),
                ..Entry::new(request.0, request, PAID_AT, Event::Sent { amount, to })
            };
            Self(Outbox::new([entry], None), key, authority)
        }

        fn asks(&self, next_nonce: u64, days_later: u64) -> bool {
            let now = Timestamp(PAID_AT.0 + days_later * DAY_MS);
            let signer = (self.1.id(), next_nonce);
            self.0.unnamed_gap(RequestId::named("rent"), signer, self.2.network(), now).is_some()
        }
    }

    #[test]
    fn a_nonce_that_an_old_device_has_used_since_the_first_named_payment_raises_a_question() {
        let history = History::new(0);
        assert!(!history.asks(1, 6));
        assert!(history.asks(2, 6));
    }

    /// See `journal/bugs/bug-handover-3-old-device-pays-an-id.md`.
    #[test]
    #[should_panic(expected = "it would be paid again, unasked")]
    fn a_nonce_that_an_old_device_has_used_raises_a_question_after_a_week_too() {
        assert!(History::new(0).asks(2, 8), "it would be paid again, unasked");
    }

    #[test]
    fn withdrawals_are_noted_for_as_long_as_they_would_raise_a_question() {
        let mut history = History::new(0);
        assert!(history.0.handle_withdrawal(1, Timestamp(PAID_AT.0 + 6 * DAY_MS)));
        assert!(!history.asks(2, 6));
        assert!(!history.0.handle_withdrawal(2, Timestamp(PAID_AT.0 + 8 * DAY_MS)));
    }

    #[test]
    fn a_gap_before_a_named_payment_outlasts_a_restart() {
        assert!(!History::new(0).asks(AccountState::NONCES_PER_LOG, 1));
        assert!(History::new(1).asks(AccountState::NONCES_PER_LOG, 1));
    }

    #[test]
    fn a_restart_after_a_named_payment_may_hide_what_an_old_device_paid_in_between() {
        let History(outbox, key, authority) = History::new(0);
        let chain = Chain::new(authority, Pace::Manual);
        *chain.start.lock() = PAID_AT;
        chain.run_until(|_| true);
        chain.restart_from(&chain.backup());
        let signer = (key.id(), chain.ledger(|ledger| ledger.account(key.id())).next_nonce);
        let gap = |days_later: u64| {
            let now = Timestamp(PAID_AT.0 + days_later * DAY_MS);
            outbox.unnamed_gap(RequestId::named("rent"), signer, chain.network(), now)
        };
        assert!(matches!(gap(6), Some(Gap::Restart)), "it would be paid again, unasked");
        assert!(gap(8).is_none());
    }
}
